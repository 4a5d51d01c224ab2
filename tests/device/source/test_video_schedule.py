import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.common.errors import UnavailableError
from dpsplit.device.source.video_schedule import STALL_TIMEOUT_S, WARM_UP_S, LiveSchedule, RecordedSchedule
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.profiles import get_profile
from dpsplit.privacy.spending import TokenBucket
from tests.support.open_bugs import OpenBugError, expect_open_bug

START_S = 1000.0


def admit_frames(times_s, arrivals_s, *, fps=15, schedule=None):
    """Return the indexes of one connection's frames."""
    schedule = schedule or LiveSchedule(fps)
    schedule.start_connection(arrivals_s[0])
    return [index for pair in zip(times_s, arrivals_s, strict=True) if (index := schedule.admit_frame(*pair))]


def test_source_that_stalls_and_repeats_its_last_frame_gives_one_release():
    times_s = np.arange(90) / 15
    moving_indexes = admit_frames(times_s[:30], START_S + times_s[:30])
    assert moving_indexes
    assert admit_frames(np.minimum(times_s, times_s[29]), START_S + times_s) == moving_indexes


def test_frames_that_a_server_replays_on_each_connection_are_not_released():
    schedule, cached_times_s = LiveSchedule(15), np.arange(30) / 15
    for start_s in (START_S, START_S + 10):
        assert admit_frames(cached_times_s, start_s + np.arange(30) * 0.005, schedule=schedule) == []
    schedule.start_connection(START_S + 20)
    assert schedule.admit_frame(0, START_S + 20 + 2 * WARM_UP_S) is None


@pytest.mark.parametrize(
    ("time_s", "delay_s", "message"),
    [(10, STALL_TIMEOUT_S + 0.1, "not advanced"), (None, 6, "not advanced"), (0, 0.1, "reset"), (10.1, 3, "late")],
)
def test_stall_reset_and_backlog_end_the_connection(time_s, delay_s, message):
    schedule, times_s = LiveSchedule(15), np.arange(151) / 15
    admit_frames(times_s, START_S + times_s, schedule=schedule)
    with pytest.raises(UnavailableError, match=message):
        schedule.admit_frame(time_s, START_S + 10 + delay_s)


def test_growing_link_delay_passes_no_more_frames_per_second_of_source_time():
    times_s = np.arange(12 * 30) / 30
    frame_indexes = admit_frames(times_s, START_S + times_s + np.clip(times_s - 2, 0, None) * 0.199)
    assert frame_indexes == admit_frames(times_s, START_S + times_s)
    assert len(frame_indexes) == 11 * 15


@pytest.mark.parametrize("source_fps", [5, 12.5, 15, 25, 29.97, 60])
def test_rate_is_the_lower_of_the_source_and_the_device(source_fps):
    times_s = (np.arange(round(61 * source_fps)) / source_fps).round(3)
    assert len(admit_frames(times_s, START_S + times_s)) == pytest.approx(60 * min(source_fps, 15), abs=1)


@pytest.mark.parametrize(("fps", "sensor_fps"), [(15, 25), (10, 25), (12, 30), (20, 30), (14.98, 25)])
@pytest.mark.parametrize("first_index", range(6))
def test_frames_at_uneven_intervals_all_pass_at_their_mean_rate(fps, sensor_fps, first_index):
    times_s = np.round(np.arange(first_index, 1800) / fps * sensor_fps) / sensor_fps
    recorded, max_fps = RecordedSchedule(round(fps)), round(fps)
    assert sum(recorded.admit_frame(time_s, 1 / fps) is None for time_s in times_s) < 18
    assert len(admit_frames(times_s, START_S + times_s, fps=max_fps)) > len(times_s) - max_fps - 18


@given(st.lists(st.floats(0.001, 0.2), max_size=300))
def test_no_intervals_pass_more_frames_than_periods(intervals_s):
    schedule = RecordedSchedule(15)
    times_s = np.array([time_s for time_s in np.cumsum(intervals_s) if schedule.admit_frame(time_s, 1) is not None])
    excesses = np.arange(len(times_s)) - 15 * times_s
    assert (excesses - np.minimum.accumulate(excesses) <= 1 + 1e-9).all()


@given(st.lists(st.tuples(st.floats(-2, 2), st.floats(0, 1)), max_size=200))
def test_indexes_and_source_times_rise_for_any_timestamps(steps):
    schedule, time_s, now_s, previous = LiveSchedule(15), 0.0, START_S, (-1, 0)
    schedule.start_connection(now_s)
    for time_step_s, clock_step_s in steps:
        time_s, now_s = time_s + time_step_s, now_s + clock_step_s
        try:
            frame_index = schedule.admit_frame(time_s, now_s)
        except UnavailableError:
            schedule.start_connection(now_s)
            continue
        if frame_index is not None:
            assert frame_index > previous[0] and schedule.source_time_s > previous[1]
            assert -1 < frame_index - schedule.source_time_s * 15 < 2
            previous = frame_index, schedule.source_time_s


@pytest.mark.parametrize("delivered_fps", [24.9, 21, 5])
def test_growing_delay_is_a_backlog_only_if_the_decoder_does_not_wait_for_the_source(delivered_fps):
    def count_frames(idle_s):
        (schedule := LiveSchedule(25)).start_connection(START_S)
        frame_count = 0
        for index in range(15_000):
            schedule.add_idle_time(idle_s)
            frame_count += schedule.admit_frame(index / 25, START_S + index / delivered_fps) is not None
        return frame_count

    assert count_frames(idle_s=1 / delivered_fps - 0.01) >= 15_000 - 25
    with pytest.raises(UnavailableError, match="late"):
        count_frames(idle_s=0.00001)


def test_rate_rises_once_with_the_source_up_to_the_maximum():
    schedule, rates, indexes = LiveSchedule(3, 15), set(), []
    schedule.start_connection(START_S)
    for time_s in [*np.arange(39) / 3, *(13 + np.arange(25 * 15) / 25)]:
        indexes.append(schedule.admit_frame(time_s, START_S + time_s))
        rates.add(schedule.fps)
    assert rates == {3, 15} and sum(map(bool, indexes[-25:])) == 15
    assert min(np.diff(list(filter(None, indexes)))) > 0


@pytest.mark.parametrize(("source_fps", "expected_fps"), [(15, 15), (20, 10), (25, 12.5), (29.97, 14.985), (30, 15)])
def test_burst_of_one_cap_pays_for_every_frame_that_passes(source_fps, expected_fps):
    limits = compute_limits(get_profile("balanced", burst_frame_count=1), fps=15)
    schedule, bucket, costs = LiveSchedule(15, has_min_interval=True), TokenBucket(limits), []
    schedule.start_connection(START_S)
    for time_s in np.arange(61 * source_fps) / source_fps:
        if schedule.admit_frame(time_s, START_S + time_s):
            costs.append(bucket.add_frame(schedule.source_time_s))
            bucket.spend_tokens(costs[-1])
    assert set(costs[1:]) == {limits.cap} and len(costs) == pytest.approx(60 * expected_fps, abs=2)


def list_reconnection_times_s(intervals_s, get_report_time_s=None):
    """Return the source's times at which frames that arrive at these intervals end a connection."""
    (schedule := LiveSchedule(25)).start_connection(START_S)
    times_s = []
    for index, (interval_s, now_s) in enumerate(zip(intervals_s, START_S + np.cumsum(intervals_s), strict=True)):
        schedule.add_idle_time(interval_s)
        try:
            if get_report_time_s and index % 125 == 0:
                schedule.clock.observe_report(get_report_time_s(index / 25, now_s), now_s)
            schedule.admit_frame(index / 25, now_s)
        except UnavailableError:
            times_s.append(index / 25)
            schedule.start_connection(now_s)
    return times_s


@pytest.mark.parametrize("link_fraction", [0.5, 0.7, 0.9])
def test_backlog_of_a_slow_link_ends_the_connection(link_fraction):
    sizes = np.where(np.arange(1500) % 50, np.random.default_rng(0).uniform(0.7, 1.3, 1500), 20)
    times_s = list_reconnection_times_s(sizes / sizes.mean() / 25 / link_fraction)
    assert times_s and np.diff([0, *times_s]).max() < 20


def test_slow_clock_with_jitter_stays_connected():
    arrivals_s = np.arange(15_000) / 21 + np.random.default_rng(0).uniform(0, 0.02, 15_000)
    assert list_reconnection_times_s(np.diff(arrivals_s)) == []


def test_link_that_has_caught_up_is_not_taken_for_a_slow_clock_again():
    slow_intervals_s = [1 / 21] * 750
    assert list_reconnection_times_s([*slow_intervals_s, *[0.001] * 150, *slow_intervals_s])


def test_sender_reports_tell_a_backlog_of_frames_of_one_size_from_a_slow_clock():
    intervals_s = [1 / 25 / 0.7] * 1500
    assert np.diff([0, *list_reconnection_times_s(intervals_s, lambda time_s, _: time_s), 60]).max() < 20
    assert list_reconnection_times_s(intervals_s, lambda _, now_s: now_s) == []


def test_step_of_the_wall_clock_in_the_sender_reports_is_no_backlog():
    assert list_reconnection_times_s([1 / 25] * 1500, lambda time_s, _: time_s - 3600 * (time_s > 20)) == []


@pytest.mark.parametrize(
    "get_report_time_s", [lambda time_s, now_s: now_s - 5 * (time_s > 20), lambda *_: 0], ids=["step", "constant"]
)
def test_slow_clock_stays_connected_whatever_its_wall_clock_does(get_report_time_s):
    assert list_reconnection_times_s([1 / 20] * 1500, get_report_time_s) == []


@pytest.mark.xfail(reason="bug 753: without sender reports, frames of one size hide a slow link", raises=OpenBugError)
def test_backlog_of_frames_of_one_size_ends_the_connection():
    times_s = list_reconnection_times_s([1 / 25 / 0.7] * 1500)
    with expect_open_bug():
        assert times_s


@pytest.mark.xfail(reason="bug 815: large keyframes make a slow clock look like a backlog", raises=OpenBugError)
def test_slow_clock_stays_connected_if_its_keyframes_take_several_periods():
    def count_reconnections(keyframe_transfer_s):
        (schedule := LiveSchedule(15)).start_connection(0)
        now_s = reconnection_count = 0
        for index in range(1, 1800):
            previous_s, now_s = now_s, max(now_s, index / 12.7) + (0.025 if index % 15 else keyframe_transfer_s)
            schedule.add_idle_time(now_s - previous_s)
            try:
                schedule.admit_frame(index / 15, now_s)
            except UnavailableError:
                reconnection_count += 1
                schedule.start_connection(now_s)
        return reconnection_count

    assert count_reconnections(0.05) == 0
    with expect_open_bug():
        assert count_reconnections(0.5) == 0


def test_frames_that_share_an_arrival_time_in_a_backlog_do_not_move_the_offset():
    schedule, offsets_s = LiveSchedule(15), set()
    for index in range(60):
        arrived_at_s = START_S + (30 if index in (31, 32) else index) / 15
        schedule.add_idle_time(0 if 30 <= index <= 32 else 0.05)
        if schedule.admit_frame(
            index / 15, max(arrived_at_s, (START_S + 32.5 / 15) * (index >= 30)), arrived_at_s=arrived_at_s
        ):
            offsets_s.add(round(schedule.assignment.offset_s, 4))
    assert len(offsets_s) == 1
