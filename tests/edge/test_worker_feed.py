import msgspec
import numpy as np
import pytest

from dpsplit.counts.feed.live_frames import MAX_WATCHED_COUNT
from dpsplit.counts.reporting.exchange import FeedCommand, FeedOutput, LayoutUpdate
from dpsplit.counts.reporting.liveness_queue import LivenessQueue
from dpsplit.privacy.layout import COVERED_STATUS, MIN_OBJECT_COUNTS, MOVED_STATUS
from dpsplit.protocol.camera_layout import CameraLayout, Line
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.feed_messages import FramePart
from tests.support.feed import FIXED_CAMERA, FPS, LAYOUT, SPEC, WALK, ScriptedWorker, build_boxes, build_payload
from tests.support.reports import list_summaries

START_MINUTE = 30_000_000
# A vehicle that appears at the left border, where it has just passed a line.
ENTRY = [build_boxes([])] * 2 * FPS + [
    np.array([[max(0, x - 70), 80, x, 120, 0.9, 2]], np.float32) for x in (*range(50, 70, 4), *range(70, 175, 3))
]
ENTRY_LAYOUT = CameraLayout((Line("gate", ((0.06, 1), (0.06, 0))),))


class Harness:
    """One watched camera on a simulated clock."""

    def __init__(self, layout=LAYOUT, **options):
        self.time_s, self.frames, self.crossings, self.summaries = 0.01, [], [], []
        self.pictures, self.liveness, self.layout = [], [], encode_message(layout)
        self.layout_id = 7
        self.worker = ScriptedWorker(get_time_s=lambda: self.time_s, **options)
        self.collect_output()

    def add_frames(self, frames, **options):
        for boxes in frames:
            self.worker.add_frame(boxes, **options)
            self.collect_output()
            self.time_s += 1 / FPS

    def collect_output(self, delay_s=0):
        self.time_s += delay_s
        command = FeedCommand(60 * START_MINUTE, [LayoutUpdate("camera", self.layout_id, self.layout)], ["camera"])
        output = decode_message(self.worker.feed.run_command(command), FeedOutput)
        for content in output.frame_parts:
            part = decode_message(content, FramePart)
            self.frames += part.frames
            self.pictures += part.pictures.values()
        self.crossings += output.crossings
        self.summaries += list_summaries(output.summaries)
        self.liveness += output.liveness

    def list_observed_seconds(self):
        self.collect_output(delay_s=10)
        items = (
            (item, second) for item in self.summaries for second in range(60) if item.observed_seconds >> second & 1
        )
        return sorted({60 * (item.minute - START_MINUTE) + second for item, second in items})


@pytest.mark.parametrize("is_closed", [False, True])
def test_every_release_enters_once_with_the_tracks_of_its_own_frame(is_closed):
    harness = Harness()
    harness.add_frames(WALK[:40])
    if is_closed:
        harness.worker.feed.close_sessions([0])
    harness.collect_output(delay_s=0 if is_closed else 3)
    assert [frame.sequence for frame in harness.frames] == list(range(1001, 1041))
    assert {frame.epsilon for frame in harness.frames} == {32}
    for frame, picture, boxes in list(zip(harness.frames, harness.pictures, WALK, strict=False))[8:]:
        (reply_box,), (track,), (cell,) = frame.boxes, frame.tracks, picture.cells
        np.testing.assert_allclose([reply_box.box, track.box], boxes[[0, 0], :4], atol=7)
        assert (
            build_payload(np.array([[*cell.box, 1, 0]]), frame.sequence)[:2] == build_payload(boxes, frame.sequence)[:2]
        )
    assert [(item.layout_id, item.direction_index, item.track_id) for item in harness.crossings] == [(7, 0, 1001)]


def test_tracks_outlast_a_version_with_the_same_classes_and_frames_keep_their_own_classes():
    harness, structs = Harness(), msgspec.structs
    other_spec = structs.replace(SPEC, class_names=tuple("abcde"), priority_class=None, log_aspects=(-0.7,) * 5)
    harness.add_frames(WALK[:10])
    harness.add_frames(WALK[10:20], version=2, spec=structs.replace(SPEC, priority_class=None))
    harness.add_frames([build_boxes([(100, 100)], class_index=4)] * 10, version=3, spec=other_spec)
    harness.add_frames(WALK[10:20], version=4)
    harness.collect_output(delay_s=3)
    assert [frame.model_version for frame in harness.frames] == np.repeat([1, 2, 3, 4], 10).tolist()
    names = {(frame.model_version, box.class_name) for frame in harness.frames for box in frame.boxes + frame.tracks}
    assert names == {(1, "pedestrian"), (2, "pedestrian"), (3, "e"), (4, "pedestrian")}
    assert len({frame.tracks[0].track_id for frame in harness.frames[3:20]}) == 1


def test_a_gap_is_not_observed():
    harness = Harness()
    harness.add_frames(WALK[-1:] * 700)
    harness.collect_output(delay_s=2.5)
    harness.collect_output(delay_s=27.5)
    harness.add_frames(WALK[-1:] * 50)
    assert harness.list_observed_seconds() == [*range(70), *range(100, 105)]


def test_changes_of_a_zone_lose_no_crossing_of_a_line():
    harness = Harness()
    for index, boxes in enumerate(WALK):
        harness.layout_id += 1
        harness.layout = encode_message(CameraLayout(LAYOUT.lines, LAYOUT.zones * (index % 2)))
        harness.add_frames([boxes])
    assert len(harness.crossings) == 1


def test_a_standby_reports_nothing():
    harness = Harness(epoch=0)
    harness.add_frames(WALK, is_counted=False)
    harness.worker.feed.close_sessions([0])
    harness.collect_output()
    assert not harness.frames + harness.crossings + harness.summaries + harness.liveness


@pytest.mark.parametrize(
    ("frames", "layout", "max_missed_s"), [(WALK, LAYOUT, 1), (ENTRY, ENTRY_LAYOUT, 2)], ids=["middle", "border"]
)
def test_no_takeover_counts_a_crossing_twice_or_misses_one_outside_a_short_interval(frames, layout, max_missed_s):
    """The first edge runs on after the takeover, and the second has run the preceding releases as hedges."""
    crossing_counts = []
    for takeover_index in range(5, 40):
        first, second = Harness(layout), Harness(layout, epoch=0)
        first.add_frames(frames[:takeover_index])
        second.add_frames(frames[:takeover_index], is_counted=False)
        second.worker.feed.start_stream(0, 2)
        second.add_frames(frames[takeover_index:])
        for harness in (first, second):
            harness.collect_output(delay_s=3)
        assert [frame.sequence for frame in first.frames + second.frames] == list(range(1001, 1001 + len(frames)))
        assert all(item.session_epoch == 2 and item.first_sequence > 1000 + takeover_index for item in second.crossings)
        crossing_counts.append(len(first.crossings + second.crossings))
    assert max(crossing_counts) == 1 and crossing_counts.count(0) <= max_missed_s * FPS


@pytest.mark.parametrize("step_s", [-60 * START_MINUTE - 1000, -61, 10**10])
def test_a_clock_step_loses_no_frame_or_crossing(step_s):
    harness = Harness()
    harness.add_frames(WALK[:10])
    harness.collect_output(delay_s=step_s)
    harness.add_frames(WALK[10:])
    harness.worker.feed.close_sessions([0])
    harness.collect_output()
    assert sum(summary.frame_count for summary in harness.summaries) == len(WALK) and len(harness.crossings) == 1


def test_a_worker_spreads_many_layouts_over_exchanges_and_loses_nothing():
    device_ids, harness = [f"camera-{index}" for index in range(900)], Harness()
    worker = harness.worker = ScriptedWorker(device_ids, get_time_s=lambda: harness.time_s)
    layouts = [LayoutUpdate(device_id, 7, encode_message(LAYOUT)) for device_id in device_ids]
    worker.feed.run_command(FeedCommand(60 * START_MINUTE, layouts))
    harness.add_frames(WALK[:26])  # the crossing's frame still waits for the smoother
    worker.session_count = 100
    worker.feed.close_sessions(range(100, 900))
    harness.add_frames(WALK[26:])
    assert {item.device_id for item in harness.liveness if item.is_closed} == set(device_ids[100:])
    assert sorted(crossing.device_id for crossing in harness.crossings) == sorted(device_ids)
    for _ in range(2):
        harness.collect_output(delay_s=10)
    assert sum(summary.frame_count for summary in harness.summaries) == 800 * 26 + 100 * len(WALK)


@pytest.mark.parametrize("fps", [15, 25, 60])
def test_an_unwatched_camera_of_any_rate_has_every_frame_counted_and_its_crossing_on_time(fps):
    harness, camera = Harness(), msgspec.structs.replace(FIXED_CAMERA, fps=fps)
    worker = harness.worker = ScriptedWorker(
        ["unwatched"], get_time_s=lambda: harness.time_s, sequence=2000, camera=camera
    )
    layouts = [LayoutUpdate("unwatched", 7, encode_message(LAYOUT))]
    worker.feed.run_command(FeedCommand(60 * START_MINUTE, layouts))
    worker.add_frames(build_boxes([(68 + 30 * index / fps, 100)]) for index in range(4 * fps))
    worker.feed.close_sessions([0])
    harness.collect_output()
    assert sum(summary.frame_count for summary in harness.summaries) == 4 * fps
    assert [(crossing.sequence - 2001) / fps for crossing in harness.crossings] == [pytest.approx(2.17, abs=0.17)]


def test_a_reused_session_identifier_inherits_no_track_or_line():
    harness = Harness()
    harness.add_frames(WALK[:18])
    harness.worker.feed.close_sessions([0])
    harness.worker.feed.open_session(0, "other", 1, FIXED_CAMERA)
    harness.worker.feed.start_stream(0, 1)
    harness.add_frames(WALK[18:])
    assert len(harness.frames) == 18 and not harness.crossings


@pytest.mark.parametrize(
    ("options", "expected_state"),
    [
        ({"status": COVERED_STATUS}, "covered"),
        ({"status": MOVED_STATUS}, "moved"),
        ({"status": len(MIN_OBJECT_COUNTS) - 1}, "crowded"),
        ({"status": 3, "cost": 8000}, "low_level"),
    ],
)
def test_time_in_which_a_camera_cannot_count_is_flagged_or_missing(options, expected_state):
    harness = Harness()
    harness.add_frames(WALK[:1] * 10 * FPS)
    harness.add_frames(WALK[:1] * 20 * FPS, **options)
    harness.add_frames(WALK[:1] * 30 * FPS)
    states = {
        second: summary.view_state
        for summary in harness.summaries
        for second in range(60)
        if summary.observed_seconds >> second & 1
    }
    assert {states.get(second) for second in (*range(1, 10), *range(50, 55))} == {"clear"}
    is_missing = expected_state in ("covered", "moved")
    assert {states.get(second) for second in range(20, 30)} == {None if is_missing else expected_state}
    assert expected_state in {summary.view_state for summary in harness.summaries}


@pytest.mark.parametrize(("epoch", "expected_count"), [(1, 0), (2, 6)])
def test_only_the_first_seconds_after_a_takeover_are_flagged(epoch, expected_count):
    harness = Harness(epoch=epoch)
    harness.add_frames(WALK * 2)
    flags = [summary.is_takeover for summary in harness.summaries if summary.observed_seconds]
    assert flags[:10] == [True] * expected_count + [False] * (10 - expected_count)
    assert len(harness.crossings) == 2


def test_too_low_a_frame_rate_is_flagged():
    harness = Harness(camera=msgspec.structs.replace(FIXED_CAMERA, fps=1))
    harness.add_frames(WALK[:1] * 100)
    harness.collect_output(delay_s=10)
    assert {summary.view_state for summary in harness.summaries if summary.observed_seconds} == {"low_frame_rate"}


def test_one_report_carries_the_frames_of_as_many_cameras_as_may_be_watched():
    device_ids, queue = [f"camera-{index}" for index in range(MAX_WATCHED_COUNT)], LivenessQueue()
    queue.watched_device_ids = device_ids
    worker = ScriptedWorker(device_ids, get_time_s=lambda: 0)
    worker.feed.run_command(command := FeedCommand(0, watched_device_ids=device_ids))
    for _ in range(8):
        worker.add_frames([build_boxes([(x, 100) for x in range(20, 240, 20)])] * 4)
        queue.add_frame_parts((output := decode_message(worker.feed.run_command(command), FeedOutput)).frame_parts)
        assert queue.take_frame_parts() == output.frame_parts
    assert sum(map(len, output.frame_parts)) > 10**6
