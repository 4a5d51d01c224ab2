import functools

import numpy as np
import pytest
from PIL import Image, ImageDraw

from dpsplit.counts.reporting.edge_feed import _MAX_MOVE_DURATION_S
from dpsplit.detector.frames import INPUT_SHAPE, Letterbox
from dpsplit.detector.view import CameraView, expand_frame
from dpsplit.detector.view_state import ViewMonitor
from dpsplit.scenes.clips import SceneSettings, render_clip
from tests.support.open_bugs import OpenBugError, expect_open_bug

INTERVAL_S = 4 / 15
NOISE = np.random.default_rng(0).normal(0, 4, (400, 512, 1)).astype(np.float32)


@functools.cache
def render_frames(*, is_moving):
    frames = render_clip(SceneSettings(seed=3, frame_count=120, is_moving=is_moving)).frames[::4]
    return [expand_frame(frame) for frame in (*frames, *frames[::-1])]


def add_noise(levels, index):
    return np.broadcast_to((levels + NOISE[index % 16 :][:384]).clip(0, 255).astype(np.uint8), INPUT_SHAPE)


def switch_to_night(frame, index):
    return add_noise(8 + 90 * (frame @ np.float32([[0.7], [0.2], [0.1]]) / 255) ** 1.5, index)


def cover_lens(frame, index):
    return add_noise(np.linspace(70, 150, 512)[:, None], index)


def turn_camera(frame, index):
    return np.roll(frame, (24, 30), (0, 1))


def shake_camera(frame, index):
    return np.roll(frame, (index * 5 % 7 - 3, index * 3 % 7 - 3), (0, 1))


def park_truck(frame, index):
    return np.concatenate([turn_camera(frame, index)[:, :250], frame[:, 250:]], 1)


def keep_frame(frame, index):
    return frame


def observe_stages(*stages, is_moving=False, **view_fields):
    """Return rows of (covered, moved) for each stage, which is a duration and a function of a frame and its index."""
    monitor = ViewMonitor(CameraView(fps=15, warp_secret=None, **view_fields))
    frames, indexes, results = render_frames(is_moving=is_moving), iter(range(10**6)), []
    for duration_s, change_frame in stages:
        rows = []
        for _, index in zip(range(round(duration_s / INTERVAL_S)), indexes, strict=False):
            monitor.observe_frame(change_frame(frames[index % len(frames)], index), index * INTERVAL_S)
            rows.append((monitor.covered_probability, monitor.moved_probability))
        results.append(np.array(rows))
    return results


@pytest.mark.parametrize("change_frame", [switch_to_night, shake_camera, park_truck])
def test_night_mode_wind_and_traffic_give_no_alert(change_frame):
    assert not np.concatenate(observe_stages((20, keep_frame), (30, change_frame), (10, keep_frame))).any()


def test_covered_camera_is_reported_for_as_long_as_it_is_covered_and_is_not_moved_afterwards():
    _, covered, uncovered = observe_stages((20, keep_frame), (100, cover_lens), (10, keep_frame))
    assert (covered[20:] == (1, 0)).all() and not uncovered.any()
    assert (observe_stages((10, cover_lens))[0][20:] == (1, 0)).all()


def test_date_overlay_does_not_hide_a_cover_at_the_start_or_after_a_slow_fade():
    def draw_overlay(frame, brightness):
        image = Image.fromarray((frame * brightness).astype(np.uint8))
        ImageDraw.Draw(image).text((10, 10), "2027-01-09 Sat 17:20:31", "white", font_size=20)
        ImageDraw.Draw(image).text((380, 330), "Camera 01", "white", font_size=20)
        return np.asarray(image)

    assert (observe_stages((30, lambda frame, _: draw_overlay(frame, 0)))[0][20:, 0] == 1).all()
    (faded,) = observe_stages((120, lambda frame, index: draw_overlay(frame, max(0, 1 - index / 350))))
    assert not faded[:200, 0].any() and (faded[-50:, 0] == 1).all()


@pytest.mark.parametrize("font_size", [20, 40])
def test_message_in_the_middle_does_not_hide_a_cover_and_a_moving_light_is_no_message(font_size):
    def draw_message(frame, index, speed=0):
        image = Image.fromarray(add_noise(20, index).copy())
        ImageDraw.Draw(image).text((100 + speed * index, 170), "VIDEO LOSS", "white", font_size=font_size)
        return np.asarray(image)

    assert (observe_stages((10, draw_message))[0][20:, 0] == 1).all()
    assert (observe_stages((20, keep_frame), (10, draw_message))[1][20:] == (1, 0)).all()
    assert not observe_stages((10, functools.partial(draw_message, speed=2)))[0][:, 0].any()


@pytest.mark.parametrize("mask", [(0, 0, 256, 150), (0, 0, 226, 192)])
def test_cover_is_found_in_a_visible_strip_without_a_whole_tile(mask):
    def show_detail(frame, index):
        return np.roll(frame, 250, 0)

    uncovered, covered = observe_stages((20, show_detail), (20, cover_lens), masks=(mask,))
    assert not uncovered.any() and (covered[20:] == (1, 0)).all()


def test_turned_camera_is_reported_for_a_minute_and_its_new_view_then_counts():
    _, turned = observe_stages((20, keep_frame), (90, turn_camera))
    assert (turned[30:220] == (0, 1)).all() and not turned[-40:].any()
    assert np.abs(np.diff(turned[:100, 1])).max() < 0.2


@pytest.mark.parametrize("width", [160, 200])
def test_partial_match_with_the_old_view_does_not_prolong_the_report_of_a_turn(width):
    def show_part_of_old_view(frame, index):
        turned_frame = turn_camera(frame, index)
        if index % 75 == 0:
            turned_frame[:, :width] = frame[:, :width]
        return turned_frame

    _, turned = observe_stages((20, keep_frame), (100, show_part_of_old_view))
    assert turned[200, 1] == 1 and not turned[round(70 / INTERVAL_S) :].any()


def test_view_that_changes_twice_a_minute_is_not_moved_forever():
    def change_view(frame, index):
        turn_count = int((index * INTERVAL_S + 10) // 30)
        return np.roll(frame, (24 * turn_count, 30 * turn_count), (0, 1))

    assert not observe_stages((400, change_view))[0][-200:].any()


def test_bus_is_not_moved_when_it_leaves_a_long_stop_or_reaches_the_next():
    frames = render_frames(is_moving=True)
    stages = [(60, lambda *_: frames[0]), (25, keep_frame), (30, lambda *_: frames[15]), (5, keep_frame)]
    assert not np.concatenate(observe_stages(*stages, (30, lambda *_: frames[25]), is_moving=True)).any()


@pytest.mark.parametrize("view_fields", [{"masks": ((0, 0, 256, 192),)}, {"letterbox": Letterbox(704, 2)}])
def test_camera_without_a_visible_tile_has_no_state(view_fields):
    assert not observe_stages((6, cover_lens), **view_fields)[0].any()


def test_bus_is_not_moved_when_it_leaves_its_first_stop_for_a_road_whose_view_changes_slowly():
    def drive_slowly(frame, index):
        return np.roll(turn_camera(render_frames(is_moving=False)[0], index), (index - 112) * 3 // 2, 0)

    assert np.concatenate(observe_stages((30, keep_frame), (30, drive_slowly)))[:, 1].max() < 0.1


def test_turn_is_reported_two_minutes_after_the_view_kept_changing():
    def pan_camera(frame, index):
        return np.roll(frame, (24 * index, 30 * index), (0, 1))

    *_, turned = observe_stages((20, keep_frame), (15, pan_camera), (120, keep_frame), (20, turn_camera))
    assert turned[-1, 1] == 1


def test_bus_that_has_driven_for_a_minute_is_not_moved_after_a_stop_of_minutes():
    frames = render_frames(is_moving=True)
    stages = (60, keep_frame), (200, lambda *_: frames[0]), (3, keep_frame), (20, lambda *_: frames[29])
    assert not np.concatenate(observe_stages(*stages, is_moving=True)).any()


@pytest.mark.xfail(reason="bug 227: a turn that takes over 10 s is not reported", raises=OpenBugError)
def test_slow_turn_is_reported():
    def pan_camera(frame, index):
        return np.roll(frame, (4 * min(index - 150, 56), 5 * min(index - 150, 56)), (0, 1))

    _, turned = observe_stages((40, keep_frame), (150, pan_camera))
    with expect_open_bug():
        assert turned[:, 1].max() > 0.5


@pytest.mark.xfail(reason="bug 227: a bus's first short drive is reported as a turn", raises=OpenBugError)
def test_bus_that_starts_at_a_stop_and_soon_stops_again_is_not_moved():
    frames = render_frames(is_moving=True)
    *_, stopped = observe_stages(
        (16, lambda *_: frames[0]), (8, keep_frame), (20, lambda *_: frames[29]), is_moving=True
    )
    with expect_open_bug():
        assert not stopped[:, 1].any()


def observe_two_turns(fps, delay_s, duration_s=40):
    """Return `moved_probability` in the `duration_s` after a second turn, which follows the first by `delay_s`."""
    monitor, frames = ViewMonitor(CameraView(fps=fps, warp_secret=None)), render_frames(is_moving=False)
    probabilities = []
    for time_s in np.arange(0, 20 + delay_s + duration_s, 1 / fps):
        turn_count = sum(time_s > start_s for start_s in (20, 20 + delay_s))
        frame = frames[int(time_s / INTERVAL_S) % len(frames)]
        monitor.observe_frame(np.roll(frame, (24 * turn_count, 30 * turn_count), (0, 1)), time_s)
        probabilities.append(monitor.moved_probability)
    return np.array(probabilities[-duration_s * fps :])


@pytest.mark.parametrize(("fps", "delay_s"), [(15, 8), (15, 10), (5, 10), (5, 30), (2, 10)])
def test_second_turn_prolongs_the_state_moved_until_the_edge_reports_a_further_move(fps, delay_s):
    probabilities = observe_two_turns(fps, delay_s, duration_s=90)
    assert (probabilities[: _MAX_MOVE_DURATION_S * fps] == 1).all() and probabilities[-1] == 0


def test_turn_in_traffic_is_reported_at_one_frame_per_second():
    assert (observe_two_turns(1, 0)[10:] == 1).all()


@pytest.mark.xfail(reason="bug 208: two close turns of 4 s each read as a drive", raises=OpenBugError)
def test_second_of_two_gradual_turns_is_reported():
    def pan_twice(frame, index):
        step_count = np.clip(index - 75, 0, 14) + np.clip(index - 115, 0, 14)
        return np.roll(frame, (24 * step_count, 30 * step_count), (0, 1))

    probabilities = observe_stages((60, pan_twice))[0][:, 1]
    assert probabilities[:115].max() > 0.5
    with expect_open_bug():
        assert probabilities[-1] > 0.5


@pytest.mark.xfail(reason="bug 227: traffic that fills most of the view reads as a turn", raises=OpenBugError)
def test_standing_traffic_that_fills_most_of_the_view_is_no_turn():
    def add_vehicles(frame, index):
        return np.concatenate([turn_camera(frame, index)[:, :430], frame[:, 430:]], 1)

    _, congested = observe_stages((20, keep_frame), (30, add_vehicles))
    with expect_open_bug():
        assert congested[:, 1].max() < 0.5


def observe_message(get_left, background=add_noise):
    """Return `covered_probability` from 10 s on. `get_left` gives the message's x by frame index, or None."""

    def draw_message(frame, index):
        image = Image.fromarray(background(20, index).copy())
        if (left := get_left(index)) is not None:
            ImageDraw.Draw(image).text((left, 170), "VIDEO LOSS", "white", font_size=40)
        return np.asarray(image)

    return observe_stages((30, draw_message))[0][40:, 0]


@pytest.mark.parametrize("phase_length", [1, 2, 4, 12])
def test_blinking_message_does_not_hide_a_cover(phase_length):
    assert (observe_message(lambda index: 100 if index // phase_length % 2 else None) == 1).all()


def test_jumping_message_does_not_hide_a_cover():
    assert (observe_message(lambda index: index // 4 * 37 % 250) == 1).all()


@pytest.mark.xfail(reason="bug 759: a scrolling message hides a cover", raises=OpenBugError)
def test_scrolling_message_does_not_hide_a_cover():
    probabilities = observe_message(lambda index: 2 * index, lambda level, _: np.full(INPUT_SHAPE, level, np.uint8))
    with expect_open_bug():
        assert (probabilities == 1).all()
