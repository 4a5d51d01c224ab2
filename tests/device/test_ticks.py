import math

import numpy as np
import pytest

from dpsplit.camera.video_schedule import FramePlan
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
    changes = [
        pacing.observe_live_frame(time_s, time_s, follows_empty_tick=interval_s > 1.2 * pacing.period_s)
        for time_s, interval_s in zip(times_s[1:], np.diff(times_s), strict=True)
    ]
    return [change.period_s for change in changes if change]


def test_live_period_follows_a_lasting_change_of_rate_and_no_single_stall():
    pacing, times_s = Pacing(period_s=1 / 15, lead_s=0.04), np.arange(300) / 15
    pacing.restart_ticks(0)
    assert observe_frames(pacing, np.delete(times_s, range(100, 120))) == []
    assert observe_frames(pacing, 20 + np.arange(100) / 5)[-1] == pytest.approx(1 / 5)
    assert observe_frames(pacing, 40 + times_s)[-1] == pytest.approx(1 / 15)


@pytest.mark.parametrize("frame_duration_s", [0.025, 0.05, 0.1])
def test_recording_catches_up_after_one_slowdown_whatever_its_frames_take(frame_duration_s):
    pacing, ticker = Pacing(period_s=0.02, lead_s=0.24), Ticker(PLAN, wall_offset_s=0)
    ticker.start_ticks(pacing.restart_ticks(0))
    now_s, ticks, schedules, missed_indexes = 0.0, [], [], []
    for index in range(400):
        while len(ticks) <= index or ticker.request_at_s <= now_s + frame_duration_s:
            now_s = now_s if len(ticks) > index else max(now_s, ticker.request_at_s)
            ticks += take_ticks(ticker, 1)
        now_s += frame_duration_s
        if now_s > ticks[index].captured_at_s:
            missed_indexes.append(index)
            if schedule := pacing.observe_missed_tick(ticks[index].captured_at_s, now_s):
                schedules.append(schedule)
                ticker.start_ticks(schedule)
    assert len(missed_indexes) < 70
    assert len(schedules) == 1
    assert frame_duration_s < pacing.period_s < 2 * frame_duration_s


def test_recording_slows_down_once_for_a_run_of_missed_ticks_and_not_for_rare_ones():
    pacing = Pacing(period_s=0.02, lead_s=0.24)
    assert not any(pacing.observe_missed_tick(time_s, time_s + 0.01) for time_s in range(100))
    changes = [pacing.observe_missed_tick(200 + index * 0.02, 201) for index in range(50)]
    assert [change.period_s for change in changes if change] == [0.03]
