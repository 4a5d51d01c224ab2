"""Objects, visits and movements from scripted tracks."""

import numpy as np
import pytest

from dpsplit.counts.tracking.counting import TrackCounter
from dpsplit.counts.tracking.records import FRAME_DTYPE, MAX_TRACK_COUNT, TRACK_ROW_DTYPE, TrackedFrames
from dpsplit.counts.tracking.scene_states import SCENE_STATES
from dpsplit.detector.frames import Letterbox
from dpsplit.protocol.camera_layout import CameraLayout, Line, Zone
from dpsplit.protocol.count_messages import MOVEMENT_EVENT, TRACK_EVENT, VISIT_EVENT

FPS = 10
LETTERBOX = Letterbox(256, 192)
WEST, MIDDLE, EAST = (Line(f"x {x}", ((x / 256, 1), (x / 256, 0))) for x in (64, 128, 192))
LAYOUT = CameraLayout((WEST, MIDDLE, EAST), (Zone("zone", ((0.375, 0), (0.625, 0), (0.625, 1), (0.375, 1))),))


def build_walk(start_x, end_x, *, track_id=1, y=100, step=2):
    """Return one list of (track_id, x, y, velocity) per frame."""
    step = step if end_x > start_x else -step
    return [[(track_id, x, y, step * FPS)] for x in range(start_x, end_x, step)]


class Camera:
    def __init__(self, layout=LAYOUT, *, first_timestamp_ms=0):
        self.counter = TrackCounter(1)
        self.counter.set_layout(0, layout, LETTERBOX)
        self.events = []
        self._timestamp_ms = first_timestamp_ms

    def add_frames(self, frames, state="clear"):
        for items in frames:
            self._timestamp_ms = (self._timestamp_ms + 1000 // FPS) % 2**32
            frame = np.array([(0, 0, self._timestamp_ms, 0, SCENE_STATES.index(state), 0, len(items))], FRAME_DTYPE)
            tracks = np.zeros(len(items), TRACK_ROW_DTYPE)
            for index, (track_id, x, y, speed) in enumerate(items):
                box = x - 6, y - 30, x + 6, y
                tracks[index] = 0, track_id, 0, box, (speed, 0), 0.9, 0, track_id % MAX_TRACK_COUNT, False, True
            events = self.counter.count_frames(TrackedFrames(frame, tracks)).events
            self.events += events[["kind", "shape_index", "second_line_index"]].tolist()
        return self

    def count_events(self):
        """Return the numbers of tracks and visits, and the movements in order."""
        kinds = [kind for kind, *_ in self.events]
        movements = [tuple(lines) for kind, *lines in self.events if kind == MOVEMENT_EVENT]
        return kinds.count(TRACK_EVENT), kinds.count(VISIT_EVENT), movements


def test_a_walk_has_a_movement_for_each_ordered_pair_of_its_lines():
    camera = Camera().add_frames(build_walk(40, 220) + build_walk(220, 40))
    assert camera.count_events() == (1, 2, [(0, 1), (0, 2), (1, 2), (2, 1), (1, 0), (2, 0)])


@pytest.mark.parametrize("direction", [1, -1])
def test_lines_that_are_crossed_within_one_frame_keep_their_order(direction):
    lines = tuple(Line(f"x {x}", ((x / 256, 1), (x / 256, 0))) for x in (127, 129))
    walk = build_walk(128 - 90 * direction, 128 + 90 * direction, step=20)
    assert Camera(CameraLayout(lines)).add_frames(walk).count_events()[2] == [(0, 1)[::direction]]


@pytest.mark.parametrize("first_timestamp_ms", [0, 2**32 - 3500])
@pytest.mark.parametrize("second_track_id", [2, 1 + MAX_TRACK_COUNT], ids=["other_slot", "same_slot"])
def test_a_broken_track_is_one_object_with_one_visit_and_its_movements(second_track_id, first_timestamp_ms):
    frames = build_walk(40, 104) + [[]] * 6 + build_walk(116, 220, track_id=second_track_id)
    camera = Camera(first_timestamp_ms=first_timestamp_ms).add_frames(frames)
    assert camera.count_events() == (1, 1, [(0, 1), (0, 2), (1, 2)])


@pytest.mark.parametrize(("gap_frame_count", "start_x", "y"), [(6, 116, 180), (6, 20, 100), (40, 104, 100)])
def test_a_distant_or_late_track_is_another_object(gap_frame_count, start_x, y):
    frames = build_walk(70, 104) + [[]] * gap_frame_count + build_walk(start_x, start_x + 30, track_id=2, y=y)
    assert Camera().add_frames(frames).count_events()[0] == 2


def test_no_track_is_joined_in_a_flagged_scene():
    frames = build_walk(40, 104) + [[]] * 6 + build_walk(116, 220, track_id=2)
    assert Camera().add_frames(frames, "crowded").count_events() == (2, 2, [(1, 2)])


def test_people_abreast_are_two_objects():
    frames = [a + b for a, b in zip(build_walk(40, 220), build_walk(40, 220, track_id=2, y=108), strict=True)]
    track_count, visit_count, movements = Camera().add_frames(frames).count_events()
    assert (track_count, visit_count, len(movements)) == (2, 2, 6)


def test_a_standing_or_brief_track_is_no_object():
    frames = [[(1, 110, 100, 0)]] * 100 + [[]] * 50 + build_walk(100, 116, track_id=2, step=4)
    assert Camera().add_frames(frames).count_events() == (0, 0, [])


def test_a_box_that_jitters_on_a_zone_s_border_has_one_visit():
    frames = build_walk(70, 96) + [[(1, 95 + 2 * (index // 4 % 2), 100, 0)] for index in range(100)]
    assert Camera().add_frames(frames).count_events() == (1, 1, [])


def test_a_takeover_counts_only_later_objects_and_later_visits():
    camera = Camera()
    camera.counter.mark_takeover(0)
    present = zip(build_walk(100, 120), build_walk(80, 100, track_id=2, y=170), strict=True)
    camera.add_frames([a + b for a, b in present])
    assert camera.count_events() == (0, 1, [])
    assert camera.add_frames(build_walk(10, 40, track_id=3)).count_events()[0] == 1


@pytest.mark.parametrize(("lines", "expected"), [((EAST, WEST), [(1, 0)]), ((MIDDLE, EAST), [(0, 1)]), ((), [])])
def test_a_changed_layout_keeps_the_movements_of_unchanged_lines_and_starts_no_visit(lines, expected):
    camera = Camera(CameraLayout((WEST,), LAYOUT.zones)).add_frames(build_walk(40, 110))
    zones = Zone("corner", ((0, 0), (0.1, 0), (0, 0.1))), *LAYOUT.zones
    camera.counter.update_layout(0, CameraLayout(lines, zones), LETTERBOX)
    assert camera.add_frames(build_walk(110, 220)).count_events() == (1, 1, expected)


def test_more_objects_than_the_table_holds_are_each_counted_once():
    camera = Camera(CameraLayout())
    for first_id in range(0, 120, MAX_TRACK_COUNT):
        y = 40 + first_id // MAX_TRACK_COUNT * 70
        walks = [build_walk(5 * index, 5 * index + 20, track_id=first_id + index, y=y) for index in range(40)]
        camera.add_frames([[item for (item,) in items] for items in zip(*walks, strict=True)])
    assert camera.count_events()[0] == 120
