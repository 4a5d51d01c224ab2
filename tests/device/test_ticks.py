import math

import numpy as np
import pytest

from dpsplit.camera.video_schedule import FramePlan, SourceClock
from dpsplit.configuration.privacy import MAX_FPS
from dpsplit.device.link_messages import StartTicks
from dpsplit.device.pacing import Pacing
from dpsplit.device.ticker import IDLE_TIMEOUT_S, Ticker

PLAN = FramePlan(np.arange(0, 2000, 2), np.arange(1000) / 120)


def start_ticker(plan, period_s):
    ticker = Ticker(plan, wall_offset_s=0)
    ticker.start_ticks(StartTicks(100, period_s, 0.04))
    return ticker


def take_ticks(ticker, count, *, has_frames=True):
    ticks = []
    while len(ticks) < count and (now_s := ticker.request_at_s) < math.inf and (tick := ticker.take_tick(now_s)):
        ticks.append(tick)
        if has_frames:
            ticker.record_encoded_frame(now_s)
    return ticks


def test_recording_has_one_tick_per_planned_frame_and_is_no_faster_than_a_restore_assumes():
    ticks = take_ticks(start_ticker(PLAN, 0.001), 2000)
    assert [(tick.frame_index, tick.timestamp_s) for tick in ticks] == list(zip(*PLAN, strict=True))
    assert np.diff([tick.captured_at_s for tick in ticks]) == pytest.approx(1 / MAX_FPS)


@pytest.mark.parametrize("plan", [None, PLAN], ids=["live", "recorded"])
def test_ticks_are_the_same_without_frames_until_the_idle_timeout(plan):
    ticks = take_ticks(start_ticker(plan, 0.1), 100, has_frames=False)
    assert len(ticks) == pytest.approx(IDLE_TIMEOUT_S / 0.1, abs=1)
    assert ticks == take_ticks(start_ticker(plan, 0.1), len(ticks))


def test_paused_link_keeps_the_phase_of_a_live_source_and_every_frame_of_a_recording():
    assert start_ticker(None, 0.1).take_tick(130.03).captured_at_s == pytest.approx(130.1)
    tick = start_ticker(PLAN, 0.1).take_tick(130.03)
    assert (tick.frame_index, tick.captured_at_s) == (0, pytest.approx(130.07))


def observe_frames(pacing, times_s):
    changes = [pacing.observe_live_frame(time_s, time_s) for time_s in times_s[1:]]
    return [change.period_s for change in changes if change]


def test_live_period_follows_a_lasting_change_of_rate_and_no_single_stall():
    pacing, times_s = Pacing(period_s=1 / 15, lead_s=0.04), np.arange(300) / 15
    pacing.restart_ticks(0)
    assert observe_frames(pacing, np.delete(times_s, range(100, 120))) == []
    assert observe_frames(pacing, 20 + np.arange(100) / 5)[-1] == pytest.approx(1 / 5)
    assert observe_frames(pacing, 40 + times_s)[-1] == pytest.approx(1 / 15)


@pytest.mark.parametrize(("fps", "slower_fps"), [(15, 14.2), (10, 9.3), (5, 4.3), (2, 1.8)])
def test_live_period_follows_a_small_slowdown(fps, slower_fps):
    periods_s = observe_frames(Pacing(period_s=1 / fps, lead_s=0.04), np.arange(300) / slower_fps)
    assert periods_s == [pytest.approx(1 / slower_fps)]


@pytest.mark.parametrize("fps", [1, 2, 4, 10, 15])
@pytest.mark.parametrize("rate_factor", [1.1, 1.25, 1.5, 5 / 3, 2.5])
def test_live_period_stays_if_the_intervals_are_uneven(fps, rate_factor):
    times_s = np.ceil(np.arange(600) * rate_factor - 1e-9) / (fps * rate_factor)
    assert observe_frames(Pacing(period_s=1 / fps, lead_s=0.04), times_s) == []


@pytest.mark.parametrize(("fps", "new_fps"), [(7.5, 15), (12.5, 15), (15, 5), (5, 10)])
def test_live_period_is_exact_wherever_in_a_window_the_rate_changes(fps, new_fps):
    for frame_count in range(100, 150):
        pacing = Pacing(period_s=1 / 15, lead_s=0.04)
        observe_frames(pacing, np.cumsum([1 / fps] * frame_count + [1 / new_fps] * 200))
        assert pacing.period_s == pytest.approx(1 / new_fps, rel=0.005)


def test_start_after_a_pause_cancels_a_deferred_period():
    (ticker := start_ticker(None, 0.1)).start_ticks(StartTicks(105, 0.5, 0.04, is_deferred=True))
    assert len(take_ticks(ticker, 100, has_frames=False)) < 25
    ticker.start_ticks(StartTicks(103, 0.2, 0.04))
    assert np.diff([tick.captured_at_s for tick in take_ticks(ticker, 30)]) == pytest.approx(0.2)


@pytest.mark.parametrize("frame_duration_s", [0.025, 0.05, 0.1])
def test_recording_catches_up_whatever_its_frames_take(frame_duration_s):
    ticker = Ticker(PLAN, wall_offset_s=0)
    ticker.start_ticks(Pacing(period_s=0.02, lead_s=0.24).restart_ticks(0))
    encoded_at_s, ticks, unreported_numbers, miss_count = 0.0, [], [], 0
    while len(ticks) < 400:
        while unreported_numbers and ticks[unreported_numbers[0] - 1].captured_at_s + 0.03 < ticker.request_at_s:
            ticker.observe_reported_miss(unreported_numbers.pop(0))
        encoded_at_s = max(encoded_at_s, ticker.request_at_s) + frame_duration_s
        ticks += take_ticks(ticker, 1)
        if encoded_at_s > ticks[-1].captured_at_s:
            unreported_numbers.append(len(ticks))
            miss_count += 1
    assert miss_count < 70
    assert frame_duration_s < ticks[-1].captured_at_s - ticks[-2].captured_at_s < 2 * frame_duration_s


@pytest.mark.parametrize(("plan", "expected_period_s"), [(None, 0.02), (PLAN, 0.04)], ids=["live", "recorded"])
def test_only_a_recording_slows_down_and_once_for_a_run_of_reported_misses(plan, expected_period_s):
    def measure_period_s():
        first, second = take_ticks(ticker, 2)
        return second.captured_at_s - first.captured_at_s

    take_ticks(ticker := start_ticker(plan, 0.02), 900)
    for tick_number in range(1, 800, 50):
        ticker.observe_reported_miss(tick_number)
    assert measure_period_s() == pytest.approx(0.02)
    for tick_number in range(850, 900):
        ticker.observe_reported_miss(tick_number)
    assert measure_period_s() == pytest.approx(expected_period_s)
    ticker.start_ticks(StartTicks(200, 0.02, 0.04))
    assert measure_period_s() == pytest.approx(expected_period_s)


def list_real_time_periods_s(is_missed):
    """Play a file of 10 frames/s as a service. `is_missed` takes a tick's number and period."""
    ticker = Ticker(FramePlan(np.arange(6000), np.arange(6000) / 10), wall_offset_s=0, is_real_time=True)
    ticker.start_ticks(StartTicks(100, 0.1, 1.2))
    times_s = [take_ticks(ticker, 1)[0].captured_at_s]
    for tick_number in range(2, 6001):
        times_s.append(take_ticks(ticker, 1)[0].captured_at_s)
        if is_missed(tick_number, times_s[-1] - times_s[-2]):
            ticker.observe_reported_miss(tick_number)
    return np.diff(times_s)


def test_file_returns_to_real_time_after_a_passing_overload():
    periods_s = list_real_time_periods_s(lambda tick_number, _: 100 < tick_number < 130)
    assert periods_s[140] == pytest.approx(0.8)
    assert periods_s[600:] == pytest.approx(0.1)


def test_file_on_a_slow_board_rarely_tries_real_time_again():
    assert (list_real_time_periods_s(lambda _, period_s: period_s < 0.15) < 0.15).mean() < 0.01


def test_live_period_follows_a_slow_clock_and_shows_no_arrival_time():
    def list_periods_s(arrivals_s, decoding_s=0.01):
        pacing, clock, changes = Pacing(period_s=1 / 15, lead_s=0.04), SourceClock(), []
        for index, (now_s, interval_s) in enumerate(zip(arrivals_s[1:], np.diff(arrivals_s), strict=True)):
            clock.measure_lag_s(1 / 15, interval_s, idle_s=interval_s - decoding_s)
            changes.append(pacing.observe_live_frame(index / 15, now_s, clock_ratio=clock.sustained_ratio))
        return [change.period_s for change in changes if change]

    arrivals_s = np.arange(900) / 12.7
    (period_s,) = list_periods_s(arrivals_s)
    assert 0.98 / 12.7 < period_s <= 1 / 12.7
    assert list_periods_s(arrivals_s, decoding_s=1 / 12.7) == []
    assert list_periods_s(arrivals_s + np.random.default_rng(0).uniform(0, 0.02, 900)) == [period_s]
    for stall_index in range(40, 100):
        arrivals_s = np.arange(300) / 15
        arrivals_s[stall_index : stall_index + 27] = arrivals_s[stall_index + 27]
        assert list_periods_s(arrivals_s) == []


@pytest.mark.parametrize("first_index", range(400, 440, 7))
@pytest.mark.parametrize(("frame_count", "decoding_s"), [(1, 0.5), (6, 0.1), (60, 0.1)])
def test_backlog_of_the_decoder_does_not_change_the_period_of_a_slow_clock(first_index, frame_count, decoding_s):
    """The clock becomes exact at frame 900."""
    pacing, clock, decoded_at_s, periods_s = Pacing(period_s=1 / 15, lead_s=0.04), SourceClock(), 0, []
    for index, arrival_s in enumerate(np.cumsum([1 / 12.7] * 900 + [1 / 15] * 150)):
        idle_s = max(0, arrival_s - decoded_at_s)
        interval_s = idle_s + (decoding_s if 0 <= index - first_index < frame_count else 0.01)
        decoded_at_s += interval_s
        clock.measure_lag_s(1 / 15, interval_s, idle_s=idle_s)
        pacing.observe_live_frame(index / 15, arrival_s, clock_ratio=clock.sustained_ratio)
        periods_s.append(pacing.period_s)
    assert set(periods_s[150:900]) == {periods_s[150]} and 0.98 / 12.7 < periods_s[150] <= 1 / 12.7
    assert periods_s[-1] == pytest.approx(1 / 15)


def test_service_plays_a_variable_rate_in_real_time():
    timestamps_s = np.concatenate([np.arange(150) / 15, 10 + np.arange(10) * 5, 60 + np.arange(150) / 15]).round(3)
    ticker = Ticker(FramePlan(np.arange(310), timestamps_s), wall_offset_s=0, is_real_time=True)
    ticker.start_ticks(StartTicks(0, 1 / 15, 0.8))
    assert [tick.captured_at_s for tick in take_ticks(ticker, 310)] == pytest.approx(timestamps_s, abs=0.002)


def test_ticks_do_not_depend_on_the_decoding_time():
    def list_schedules(decoding_s):
        pacing, interval_s = Pacing(period_s=1 / 15, lead_s=0.04), max(decoding_s, 1 / 15)
        return [pacing.observe_live_frame(index / 15, index * interval_s) for index in range(150)]

    assert list_schedules(0.08) == list_schedules(0.01)
