from unittest.mock import Mock

import numpy as np
import pytest

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.view import CameraView
from dpsplit.device.camera.frame_processor import FrameProcessor
from dpsplit.device.camera.network_pacer import MAX_STRIDE, NetworkPacer, Verdict
from dpsplit.device.camera.network_selector import NetworkSelector
from dpsplit.device.frames import Frame
from dpsplit.device.source.video_schedule import LiveSchedule, SlotAssignment
from dpsplit.device.training.training_data import UpdateSource
from dpsplit.privacy.emission import encode_objects
from dpsplit.privacy.levels import MAX_CELL_COUNT
from dpsplit.privacy.update_mechanism import UpdateMechanism
from dpsplit.scenes.clips import SceneSettings, render_clip
from tests.support.detection import get_clip


def build_processor(masks=()):
    view = CameraView(fps=15, warp_secret=None, masks=masks)
    return FrameProcessor(CameraDetector(load_graphs(), load_packaged_model(), view))


def process_frame(processor, index, pixels=None):
    return processor.process_frame(
        Frame(index, index / 15, 0, get_clip().frames[0] if pixels is None else pixels), index
    )


def test_model_applies_from_its_first_slot():
    processor, model = build_processor(), load_packaged_model()
    model = model.replace_trainable_vector(model.get_trainable_vector() + 0.001)
    processor.queue_model(model, 2)
    assert [process_frame(processor, index).model is model for index in range(4)] == [False, False, True, True]


def test_update_depends_only_on_the_unmasked_pixels_of_its_own_frames():
    def compute_update(images):
        processor = build_processor(masks=((33, 81, 90, 150),))
        for index, pixels in enumerate(images):
            processor.collect_training_frames([0] if index == 3 else [])
            process_frame(processor, index, pixels)
        model = processor.detector.model
        value_count = len(model.get_trainable_vector())
        mechanism = UpdateMechanism(clip_norm=1, noise_multiplier=2, planned_count=200, value_count=value_count)
        source = UpdateSource(load_graphs(), None, processor.detector.view.letterbox)
        assert [frame.frame_index for frame in processor.training_frames] == [3]
        return source.compute_update(model, processor.training_frames, mechanism).tolist()

    images = render_clip(SceneSettings(3, 4, "day", True)).frames
    expected_update, other_images = compute_update(images), images.copy()
    other_images[:, 81:150, 33:90] ^= 255
    other_images[:2] = 0
    assert compute_update(other_images) == expected_update
    other_images[:, 81:150, 90:93] ^= 255
    assert compute_update(other_images) != expected_update


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 0, 1e30])
@pytest.mark.parametrize("column", range(6))
def test_any_output_of_the_network_gives_cells_and_boxes(monkeypatch, value, column):
    candidates = np.tile(np.float32([9, 9, 30, 60, 0.9, 0]), (192, 1))
    candidates[:, column] = value
    monkeypatch.setattr("dpsplit.detector.network.decode_candidates", lambda *_, **__: candidates)
    processed = process_frame(build_processor(), 0)
    assert processed.candidates is candidates and np.isfinite(processed.boxes).all()
    assert encode_objects(processed.objects, layout=processed.model.spec.layout, sequence=1).shape == (MAX_CELL_COUNT,)


def run_board(network_s, delays_s, shift_s=0.003, has_one_core=False):
    """Return the share of the frames with the network, and the longest backlog, in the last 20 s of 40."""
    schedule, pacer, free_at_s, rows = LiveSchedule(15), NetworkPacer(has_one_core=has_one_core), 0, []
    arrivals_s = np.maximum.accumulate(np.arange(600) / 15 + delays_s)
    for index, arrived_at_s in enumerate(arrivals_s):
        schedule.add_idle_time(max(0, arrived_at_s - free_at_s))
        free_at_s = max(free_at_s, arrived_at_s)
        if schedule.admit_frame(index / 15, free_at_s, arrived_at_s=arrived_at_s) is not None:
            is_admitted = pacer.judge_frame(schedule.source_time_s, schedule.assignment.busy_s) is Verdict.DETECT
            if is_admitted:
                pacer.record_detection(network_s - shift_s)
            rows.append((is_admitted, free_at_s - arrived_at_s))
            free_at_s += network_s if is_admitted else shift_s
    admitted, backlogs_s = np.transpose(rows[-300:])
    return admitted.mean(), backlogs_s.max()


@pytest.mark.parametrize(("network_s", "expected_share"), [(0.045, 1), (0.1, 0.48), (0.2, 0.24), (0.4, 1 / MAX_STRIDE)])
def test_slow_board_skips_the_network_and_keeps_up(network_s, expected_share):
    share, backlog_s = run_board(network_s, 0)
    assert share == pytest.approx(expected_share, abs=0.02) and backlog_s < max(network_s, 0.01)


@pytest.mark.parametrize(
    ("network_s", "shift_s", "expected_share"), [(0.035, 0.01, 1), (0.03, 0.018, 0.57), (0.05, 0.02, 1 / MAX_STRIDE)]
)
def test_saturated_single_core_leaves_time_for_the_link(network_s, shift_s, expected_share):
    assert run_board(network_s, 0, shift_s=shift_s, has_one_core=True)[0] == pytest.approx(expected_share, abs=0.02)


def list_skipped_indexes(busy_times_s, remaining_times_s, keyframe_interval=30):
    """A detection takes 20 ms."""
    pacer = NetworkPacer()
    for _ in range(5):
        pacer.record_detection(0.02)
    verdicts = [
        pacer.judge_frame(index / 15, busy_s, remaining_s=remaining_s, is_keyframe=index % keyframe_interval == 0)
        for index, (busy_s, remaining_s) in enumerate(np.broadcast(np.resize(busy_times_s, 90), remaining_times_s))
    ]
    return [index for index, verdict in enumerate(verdicts) if verdict is not Verdict.DETECT]


@pytest.mark.parametrize(
    ("remaining_s", "keyframe_interval", "expected_indexes"),
    [(0.07, 30, []), (0.05, 30, [30, 60]), (-0.01, 30, [30, 60]), (0.05, 6, []), (0.05, 1, [])],
)
def test_only_a_rare_keyframe_with_little_time_is_deferred(remaining_s, keyframe_interval, expected_indexes):
    assert list_skipped_indexes(0.025, remaining_s, keyframe_interval) == expected_indexes


def test_deferred_keyframe_and_its_successor_get_the_boxes_of_the_network():
    def list_boxes(max_delay_s):
        processor, boxes, deferred_indexes = build_processor(), [], []
        processor.max_delay_s = max_delay_s
        for index, pixels in enumerate(render_clip(SceneSettings(3, 9, "day", True)).frames):
            frame = Frame(index, index / 15, 0, pixels, assignment=SlotAssignment(None, (), 0), is_keyframe=index == 7)
            processed = processor.process_frame(frame, index)
            if processed.is_deferred:
                deferred_indexes.append(index)
                shifted_boxes = processed.boxes.tolist()
                processed = processor.detect_deferred_frame(processed)
                assert processed.boxes.tolist() != shifted_boxes
            boxes.append(processed.boxes.tolist())
        return boxes, deferred_indexes

    expected_boxes, deferred_indexes = list_boxes(np.inf)
    assert not deferred_indexes
    assert list_boxes(0) == (expected_boxes, [7])


@pytest.mark.parametrize(
    ("keyframe_interval", "keyframe_busy_s", "remaining_s", "expected_indexes"),
    [
        (30, 0.15, -0.01, [30, 31, 32]),
        (15, 0.15, -0.01, [30, 45]),
        (5, 0.15, -0.01, []),
        (30, 0.15, 0.01, []),
        (30, 0.06, -0.01, []),
    ],
    ids=["backlog", "short interval", "frequent keyframes", "in time for the slot", "late for another cause"],
)
def test_overloaded_board_drops_a_few_frames_that_are_late_behind_a_keyframe(
    keyframe_interval, keyframe_busy_s, remaining_s, expected_indexes
):
    pacer, dropped_indexes = NetworkPacer(has_one_core=True), []
    for index in range(60):
        is_keyframe = index % keyframe_interval == 0
        busy_s = keyframe_busy_s if is_keyframe else 0.055
        if pacer.judge_frame(index / 15, busy_s, remaining_s=remaining_s, is_keyframe=is_keyframe) is Verdict.DROP:
            dropped_indexes.append(index)
    assert [index for index in dropped_indexes if index >= 30] == expected_indexes


def test_dropped_frame_has_the_previous_boxes_and_releases_nothing(monkeypatch):
    processor = build_processor()
    previous = process_frame(processor, 0)
    monkeypatch.setattr(NetworkPacer, "judge_frame", lambda *_, **__: Verdict.DROP)
    dropped = processor.process_frame(Frame(1, 1 / 15, 0, None, assignment=SlotAssignment(None, (), 0)), 1)
    assert dropped.boxes is previous.boxes and dropped.objects is None
    assert (dropped.frame.index, dropped.slot_number) == (1, 1)


def test_late_frames_skip_the_network_only_behind_a_slow_decoder():
    remaining_times_s = np.full(90, 0.03)
    remaining_times_s[40:43] = 0.01
    busy_times_s = np.full(90, 0.04)
    assert list_skipped_indexes(busy_times_s, remaining_times_s, 100) == []
    busy_times_s[40] = 0.12
    assert list_skipped_indexes(busy_times_s, remaining_times_s, 100) == [40, 41, 42]


@pytest.mark.parametrize(("remaining_s", "expected_stride"), [(0.03, 6), (0.01, MAX_STRIDE)])
def test_overloaded_board_prefers_a_timely_frame_for_the_network(remaining_s, expected_stride):
    detected_indexes = sorted(set(range(40, 90)) - set(list_skipped_indexes(0.06, remaining_s)))
    assert set(np.diff(detected_indexes)) == {expected_stride}


@pytest.mark.parametrize("delay_s", [0.1, 0.5, 1.5])
def test_slow_link_never_skips_the_network(delay_s):
    assert run_board(0.04, delay_s * (np.arange(600) % 30 == 20))[0] == 1


@pytest.mark.parametrize(
    ("model", "small_s", "expected_steps"),
    [
        (load_packaged_model(), 0.03, ["large", "small"]),
        (load_packaged_model(), 0.1, ["large", "small", "skipped"]),
        (load_packaged_model().select_network("large"), 0.03, ["large", "skipped"]),
    ],
)
def test_overloaded_board_takes_the_small_network_before_it_skips_frames(model, small_s, expected_steps):
    detector = Mock(wraps=CameraDetector(load_graphs(), model, CameraView(fps=15, warp_secret=None)))
    detector.network = detector._mock_wraps.network
    processor, steps, busy_s = FrameProcessor(detector, selector=NetworkSelector(large_time_s=0, fps=15)), [], 0
    for index in range(20):
        detector.reset_mock()
        assignment = SlotAssignment(None, (), 0, busy_s)
        processor.process_frame(Frame(index, index / 15, 0, get_clip().frames[0], assignment=assignment), index)
        steps.append("skipped" if detector.shift_observation.called else detector.network.name)
        busy_s = {"large": 0.15, "small": small_s, "skipped": 0}[steps[-1]]
    assert list(dict.fromkeys(steps)) == expected_steps
