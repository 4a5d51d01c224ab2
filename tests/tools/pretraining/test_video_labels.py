import itertools
from unittest import mock

import av
import numpy as np
import pytest
import torch

from dpsplit.common.errors import InvalidInputError
from dpsplit.detector.model import load_model, load_packaged_model
from dpsplit.tools.pretraining import teacher, video_labels
from tests.support.video import run_ffmpeg
from tests.tools.pretraining.test_training import run_training


def write_video(path, frame_count, color=255):
    """Write 30 frames/s of a box that moves right by 2 pixels per frame."""
    with av.open(path, "w") as container:
        stream = container.add_stream("mpeg4", 30, width=512, height=288)
        for index in range(frame_count):
            image = np.zeros((288, 512, 3), np.uint8)
            image[100:200, 2 * index : 2 * index + 40] = color
            container.mux(stream.encode(av.VideoFrame.from_ndarray(image)))
        container.mux(stream.encode())
    return path


def detect_white_box(image):
    bounds = image.convert("L").point(lambda value: value > 128).getbbox()
    return np.array([[*np.divide(bounds, image.size * 2), 0.9, 2]] if bounds else [], np.float32).reshape(-1, 6)


@pytest.fixture
def box_teacher(monkeypatch):
    monkeypatch.setattr(teacher, "load_teacher", lambda: None)
    monkeypatch.setattr(teacher, "detect_objects", detect_white_box)


def test_long_footage_is_labelled_in_evenly_spaced_windows(tmp_path, box_teacher, monkeypatch):
    for name, value in {"MAX_FRAME_COUNT": 48, "WINDOW_FRAME_COUNT": 24, "_MAX_HEIGHT_PIXELS": 200}.items():
        monkeypatch.setattr(video_labels, name, value)
    dataset = video_labels.label_videos([write_video(tmp_path / "a.mp4", 200)], tmp_path)
    assert [(len(video.images), video.frame_rate_hz) for video in dataset.sequences] == [(24, 15), (24, 15)]
    np.testing.assert_allclose(dataset.sequences[1].images[3].read_frame().labels, [(2, 106, 74, 126, 124)], atol=1.5)


@pytest.mark.parametrize(
    ("frame_counts", "expected_windows"),
    [
        ([20] * 10, [(2, 10), (4, 10), (6, 10), (8, 10)]),
        ([2] * 6 + [188], [(2, 1), (4, 1), (6, 24)]),
        ([20, 70], [(0, 10), (1, 35)]),
    ],
    ids=["short segments", "mixed lengths", "below the limit"],
)
def test_frame_limit_applies_to_all_files_together(tmp_path, box_teacher, monkeypatch, frame_counts, expected_windows):
    monkeypatch.setattr(video_labels, "MAX_FRAME_COUNT", 48)
    monkeypatch.setattr(video_labels, "WINDOW_FRAME_COUNT", 24)
    paths = [write_video(tmp_path / f"{index}.mp4", count) for index, count in enumerate(frame_counts)]
    sequences = video_labels.label_videos(paths, tmp_path).sequences
    assert [(int(video.images[0].path.parent.name), len(video.images)) for video in sequences] == expected_windows


def test_frame_limit_applies_to_a_stream_without_a_duration(tmp_path, box_teacher, monkeypatch):
    monkeypatch.setattr(video_labels, "MAX_FRAME_COUNT", 48)
    monkeypatch.setattr(video_labels, "WINDOW_FRAME_COUNT", 24)
    run_ffmpeg("-i", write_video(tmp_path / "a.mp4", 200), "-preset", "ultrafast", path := tmp_path / "a.h264")
    assert [len(video.images) for video in video_labels.label_videos([path], tmp_path).sequences] == [24, 24]


def test_command_trains_on_a_video(tmp_path, box_teacher, monkeypatch):
    clock = mock.Mock(monotonic=itertools.count(step=0.25).__next__)  # eight steps on any machine
    monkeypatch.setattr("dpsplit.tools.pretraining.optimization.time", clock)
    run_training("--video", write_video(tmp_path / "a.mp4", 250), "--minutes", 0.03, "--output", tmp_path / "model")
    weights = load_model(tmp_path / "model").get_base_weights()
    weights = {name: weight for name, weight in weights.items() if name.endswith(".weight")}
    assert not any(np.array_equal(weight, load_packaged_model().weights[name]) for name, weight in weights.items())


def test_footage_without_objects_is_refused(tmp_path, box_teacher):
    with pytest.raises(InvalidInputError, match="finds no pedestrian, cyclist or vehicle in 3 frames"):
        run_training("--video", write_video(tmp_path / "a.mp4", 6, color=0), "--output", tmp_path / "model")


def test_person_above_a_bicycle_becomes_one_cyclist():
    rider, bicycle, bystander = (0.4, 0.2, 0.5, 0.6), (0.35, 0.4, 0.55, 0.7), (0.53, 0.3, 0.6, 0.7)
    corners = torch.tensor([rider, bicycle, bystander, bystander])
    scores = torch.tensor([(0.9, 0, 0), (0, 0.8, 0), (0.7, 0, 0), (0.6, 0, 0)])
    labels, ignore_regions = teacher.split_detections(teacher.merge_detections(corners, *scores.T))
    np.testing.assert_allclose(labels, [(1, 0.35, 0.2, 0.55, 0.7)])
    np.testing.assert_allclose(ignore_regions, [(0, *bystander)])
