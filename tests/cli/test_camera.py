import json
import os
import subprocess
import threading

import numpy as np
import psutil
import pytest

from dpsplit.detector.metrics import compute_accuracy
from dpsplit.detector.model import build_model, load_packaged_model
from dpsplit.device.source.video import parse_source, probe_source, read_frames
from dpsplit.scenes.clips import SceneSettings, render_clip
from dpsplit.scenes.sprites import CLASS_NAMES
from tests.support.command import read_results, run_command, start_command, wait_for_text
from tests.support.video import OFFLOADED_DURATION_S, RTSP_PASSWORD, RtspServer, write_test_pattern, write_video

RESULT_KEYS = {"device_id", "frame_index", "timestamp", "source", "reason", "model_version", "latency_ms", "boxes"}


def test_dashcam_needs_no_option_and_each_frame_has_boxes_in_source_pixels(tmp_path):
    clip = render_clip(SceneSettings(seed=3, frame_count=15 * OFFLOADED_DURATION_S, condition="day", is_moving=True))
    # Twice the size, less 8 rows at the top and at the bottom, which the letterbox fills with padding.
    images = clip.frames.repeat(2, axis=1).repeat(2, axis=2)[:, 8:-8]
    video_path, output_path = write_video(tmp_path / "street.mp4", images), tmp_path / "results.jsonl"
    options = ("--min-score", 0, "--annotated-video", tmp_path / "boxes.mp4", "--json")
    process = run_command("detect", video_path, "--output", output_path, *options)
    summary = json.loads(process.stdout)
    results = read_results(output_path)
    assert [result["frame_index"] for result in results] == list(range(len(clip.frames)))
    assert all(set(result) == RESULT_KEYS and result["model_version"] == 1 for result in results)
    assert summary["offloaded_count"] == sum(result["source"] == "offloaded" for result in results) > 0
    rows = [
        [
            [
                box["x0"] / 2,
                box["y0"] / 2 + 4,
                box["x1"] / 2,
                box["y1"] / 2 + 4,
                box["score"],
                CLASS_NAMES.index(box["class_name"]),
            ]
            for box in result["boxes"]
        ]
        for result in results
    ]
    detections = [np.array(boxes, np.float32).reshape(-1, 6) for boxes in rows]
    assert compute_accuracy(detections, clip.labels, clip.ignore_regions, class_names=CLASS_NAMES).map50 > 0.5
    annotated = probe_source(parse_source(str(tmp_path / "boxes.mp4")))
    assert annotated.letterbox.source_width == 512
    assert annotated.duration_s == pytest.approx(OFFLOADED_DURATION_S, abs=0.1)
    assert {path.stat().st_mode & 0o077 for path in (output_path, tmp_path / "boxes.mp4")} == {0}


def test_detect_refuses_unsafe_arguments_and_keeps_existing_files(tmp_path):
    video_path, output_path = write_test_pattern(tmp_path / "street.mp4"), tmp_path / "results.jsonl"
    output_path.write_text("earlier results")
    (tmp_path / "other.toml").write_text("source_width = 160\nsource_height = 90\nface_size_pixels = 9\n")
    content = video_path.read_bytes()
    for options, message in [
        (("--output", output_path, "--calibration", tmp_path / "other.toml"), "started with 160 x 90"),
        (("--output", output_path, "--face-size", 24), "dpsplit budget open"),
        (("--output", output_path, "--feed-output", output_path), "would overwrite"),
        (("--output", video_path), "would overwrite"),
    ]:
        assert message in run_command("detect", video_path, *options, expected_status=2).stderr
    assert (video_path.read_bytes(), output_path.read_text()) == (content, "earlier results")


@pytest.mark.parametrize("command", [("serve", "device"), ("detect",)])
def test_device_uses_the_calibration_beside_its_configuration_without_an_option(tmp_path, command):
    (tmp_path / "calibration.toml").write_text("source_width = 160\nsource_height = 90\n")
    options = ("--config", tmp_path, "--output", tmp_path / "results.jsonl")
    arguments = (*command, write_test_pattern(tmp_path / "street.mp4"), *options)
    assert "started with 160 x 90" in run_command(*arguments, expected_status=2).stderr


def test_resolution_change_ends_detection_before_a_larger_frame_is_used(tmp_path):
    parts = [write_test_pattern(tmp_path / f"{size}.ts", size=size, duration_s=1) for size in ("160x90", "320x180")]
    video_path, output_path = tmp_path / "joined.ts", tmp_path / "results.jsonl"
    video_path.write_bytes(b"".join(part.read_bytes() for part in parts))
    result = run_command("detect", video_path, "--output", output_path, expected_status=2)
    assert "the source has 320 x 180" in result.stderr
    widths = [frame.image.shape[1] for frame in read_frames(parse_source(str(video_path)), None, threading.Event())]
    assert len(read_results(output_path)) == widths.index(320) > 0


def test_feed_output_has_the_boxes_and_tracks_of_the_released_frames(tmp_path):
    clip = render_clip(SceneSettings(seed=3, frame_count=600, condition="day"))
    video_path = write_video(tmp_path / "street.mp4", clip.frames[::3].repeat(2, axis=1).repeat(2, axis=2), fps=5)
    outputs = ("--output", tmp_path / "results.jsonl", "--feed-output", tmp_path / "feed.jsonl")
    run_command("detect", video_path, *outputs)
    results, feed_frames = read_results(tmp_path / "results.jsonl"), read_results(tmp_path / "feed.jsonl")
    frame_indexes = [frame["frame_index"] for frame in feed_frames]
    assert frame_indexes == sorted(set(frame_indexes))
    assert set(frame_indexes) >= {result["frame_index"] for result in results if result["source"] == "offloaded"}
    assert all(set(frame) == {"frame_index", "model_version", "epsilon", "boxes", "tracks"} for frame in feed_frames)
    assert 32 in {frame["epsilon"] for frame in feed_frames} <= {8, 16, 32}
    box_keys = {"class_name", "score", "x0", "y0", "x1", "y1"}
    assert {frozenset(box) for frame in feed_frames for box in frame["boxes"]} == {frozenset(box_keys)}
    tracks = [track for frame in feed_frames for track in frame["tracks"]]
    assert {frozenset(track) for track in tracks} == {frozenset(box_keys | {"track_id"})}
    assert 192 < max(track["y1"] for track in tracks) <= 384
    result_track_ids = {box["track_id"] for result in results for box in result["boxes"] if "track_id" in box}
    assert result_track_ids & {track["track_id"] for track in tracks}


def test_network_option_selects_the_network_and_is_refused_for_a_model_without_it(tmp_path):
    frames = render_clip(SceneSettings(seed=3, frame_count=60, condition="day")).frames[::3]
    arguments = ("detect", write_video(tmp_path / "street.mp4", frames, fps=5), "--output", tmp_path / "results.jsonl")
    model = load_packaged_model()
    # Its large network finds nothing.
    weights = {
        name: np.full_like(model.weights[name], -20)
        for name in ("fine.output.bias", "middle.output.bias", "coarse.output.bias")
    }
    (tmp_path / "model").write_bytes(build_model(model.weights | weights, model.spec, {}).content)
    run_command(*arguments, "--model", tmp_path / "model", "--network", "small")
    assert any(result["boxes"] for result in read_results(tmp_path / "results.jsonl"))
    (tmp_path / "model").write_bytes(model.select_network("large").content)
    process = run_command(*arguments, "--model", tmp_path / "model", "--network", "small", expected_status=2)
    assert "has no small network" in process.stderr


def test_earlier_calibration_and_options_still_work_and_the_face_size_gives_a_notice(tmp_path):
    (tmp_path / "old.toml").write_text("source_width = 320\nsource_height = 180\nface_size_pixels = 9\n")
    options = ("--calibration", tmp_path / "old.toml", "--fixed")
    arguments = (write_test_pattern(tmp_path / "street.mp4"), "--output", tmp_path / "results.jsonl", "--json")
    result = run_command("detect", *arguments, *options, "--fps", 5, "--frames", 7)
    assert "face sizes are not used" in result.stderr and json.loads(result.stdout)["frame_count"] == 7
    assert [line["frame_index"] for line in read_results(tmp_path / "results.jsonl")] == list(range(0, 21, 3))


def test_rtsp_camera_offloads_across_a_restart_and_shows_no_password(tmp_path):
    output_path, log_path = tmp_path / "results.jsonl", tmp_path / "detect.log"
    with RtspServer(write_test_pattern(tmp_path / "street.mp4", fps=25, duration_s=60)) as server:
        environment = os.environ | {"DPSPLIT_SOURCE": server.url}
        run_command("calibrate", "--mask", "0,0,9,9", "--yes", cwd=tmp_path, env=environment)
        arguments = ("detect", server.url, "--calibration", "calibration.toml", "--output", output_path)
        with start_command(*arguments, log_path=log_path, cwd=tmp_path, stdin=subprocess.DEVNULL) as process:
            wait_for_text(output_path, '"offloaded"', count=5)
            processes = [psutil.Process(process.pid), *psutil.Process(process.pid).children(recursive=True)]
            titles = [" ".join(member.cmdline()) for member in processes]
            server.stop()
            wait_for_text(log_path, "reconnecting")
            offloaded_count = output_path.read_text().count('"offloaded"')
            server.start()
            wait_for_text(output_path, '"offloaded"', count=offloaded_count + 15)
    assert RTSP_PASSWORD not in "".join([*titles, log_path.read_text(), (tmp_path / "calibration.toml").read_text()])
    assert min(np.diff([result["frame_index"] for result in read_results(output_path)])) > 0
    assert not any(member.is_running() for member in processes)
