"""A live frame's 150 ms count from its capture. The clock is a mock."""

import math
import time

import numpy as np
import pytest

from dpsplit.camera.video_schedule import LiveSchedule
from dpsplit.device.camera_state import SourceKind
from dpsplit.device.frames import Frame, Reason
from dpsplit.device.link_messages import StartTicks, TicksPaused
from dpsplit.device.offload_queue import RELEASE_OFFSET_S
from dpsplit.device.pacing import LIVE_LEAD_S, MIN_LIVE_LEAD_S
from dpsplit.device.ticker import Ticker
from dpsplit.device.transitions import DeliverResult, EncodeFrame, FrameEncoded
from dpsplit.privacy.emission import Observation
from dpsplit.protocol.datagrams import Kind
from tests.device.test_camera_state import LIMITS, Camera
from tests.device.test_failover import FPS, PRIMARY, TwoEdges
from tests.device.test_state_machine import World
from tests.support.open_bugs import OpenBugError, expect_open_bug

PIXELS = np.zeros((192, 256, 3), np.uint8)


@pytest.fixture
def camera(monkeypatch):
    camera = Camera(SourceKind.LIVE)
    camera.now_s = 1000.001  # the first tick is rounded up, so this gives the longest planned wait
    monkeypatch.setattr(time, "monotonic", lambda: camera.now_s)
    return camera


def run_source(
    camera, arrivals_s, *, fps=15, response_time_s=0.03, backlog_at_s=math.inf, timestamps_s=None, is_dropped=False
):
    """Run the camera against the shipped ticker and an edge that answers every release, in steps of 2 ms.

    The mechanism keeps each release's first cell, or none if `is_dropped`, and adds no decoy.
    """
    ticker, machine, start_s = Ticker(None, wall_offset_s=0), camera.machine, camera.now_s
    machine._pacing.period_s = machine._pacing._min_period_s = 1 / fps
    machine._pacing.lead_s, outcomes, message_count = MIN_LIVE_LEAD_S, [], 0
    cells, layout = {}, machine.detector.model.spec.layout
    for elapsed_s in np.arange(0, arrivals_s[-1] + 0.5, 0.002):
        camera.now_s = now_s = start_s + elapsed_s
        if elapsed_s >= backlog_at_s:
            backlog_at_s = math.inf
            machine.hold_ticks()
        while camera.frame_count < len(arrivals_s) and arrivals_s[camera.frame_count] <= elapsed_s:
            index, camera.frame_count = camera.frame_count, camera.frame_count + 1
            timestamp_s = index / fps if timestamps_s is None else timestamps_s[index]
            machine.submit_frame(Frame(index, timestamp_s, now_s, PIXELS))
        for message in camera.messages[message_count:]:
            match message:
                case StartTicks():
                    ticker.start_ticks(message)
                case _:
                    ticker.record_encoded_frame(now_s)
                    cells[message.tick_number] = message.clean_cells
        message_count = len(camera.messages)
        if ticker.request_at_s <= now_s and (tick := ticker.take_tick(now_s)):
            number = tick.frame_index + 1
            machine.handle_message(EncodeFrame(number, tick.captured_at_s, LIMITS.levels[0], number, False, None))
            reply_at_s = tick.captured_at_s + RELEASE_OFFSET_S
            reply_at_s += response_time_s(elapsed_s) if callable(response_time_s) else response_time_s
            outcomes.append((reply_at_s, DeliverResult(number, None, b"", 1, number, 1)))
        if ticker.request_at_s == math.inf and elapsed_s > 1:
            machine.handle_message(TicksPaused())
        if outcomes and outcomes[0][0] <= now_s:
            machine.handle_message(outcome := outcomes.pop(0)[1])
            if (kept_cells := cells.pop(outcome.tick_number, None)) is not None and not is_dropped:
                statuses = kept_cells[:1] - layout.grid.cell_count
                ticker.observe_statuses(statuses[statuses >= 0].tolist(), outcome.sequence, outcome.tick_number)
        machine.expire_frames(now_s)
    assert [result.frame_index for result in camera.results] == list(range(len(arrivals_s)))
    assert max(result.latency_ms for result in camera.results) <= 150
    return np.array([result.source == "offloaded" for result in camera.results])


def test_reply_later_than_the_deadline_after_the_capture_is_not_offloaded(camera):
    camera.submit_frame()
    camera.issue_request()
    camera.now_s += 0.17
    camera.machine.handle_message(DeliverResult(1, None, b"", 1, 1, 1))
    (result,) = camera.results
    assert result.source == "local"


def test_slow_board_gives_a_local_result_in_time_and_still_releases_the_frame(camera):
    camera.machine._pacing.lead_s = 0.1
    camera.machine.handle_message(EncodeFrame(1, camera.now_s + 0.1, 8000, 7, False, None, None, 3, 1))
    camera.machine.submit_frame(Frame(0, 0, camera.now_s, PIXELS, age_s=0.06))
    camera.now_s = camera.machine.timer_s
    camera.machine.expire_frames(camera.now_s)
    camera.machine.handle_message(DeliverResult(1, None, b"", 3, 7, 1))
    (result,), (answer,) = camera.results, camera.list_answers()
    assert (result.reason, result.latency_ms) == (Reason.TIMEOUT, pytest.approx(145))
    assert (result.incarnation, result.sequence, result.cost, result.model_version) == (3, 7, 8000, 1)
    assert answer.clean_cells is not None


@pytest.mark.parametrize("source_kind", [SourceKind.LIVE, SourceKind.CALLS])
@pytest.mark.parametrize("has_request", [False, True])
def test_stalled_link_delays_no_result(source_kind, has_request):
    camera = Camera(source_kind)
    if has_request:
        camera.issue_request()
    camera.submit_frame()
    camera.machine.expire_frames(camera.now_s + 0.13)
    assert not camera.results
    camera.machine.expire_frames(camera.now_s + 0.146)
    assert [result.source for result in camera.results] == ["local"]


@pytest.mark.parametrize("fps", [1, 3, 5, 10, 15, 30])
@pytest.mark.parametrize("first_delay_s", [0, 0.03, 0.06, 0.09, 0.12, 0.2])
def test_source_meets_the_deadline_at_any_phase_of_its_first_frame(camera, fps, first_delay_s):
    arrivals_s = np.maximum(np.arange(25 * fps) / fps, first_delay_s)
    is_offloaded = run_source(camera, arrivals_s, fps=fps)[18 * fps :]
    assert is_offloaded.all()


def test_frames_meet_the_deadline_again_after_a_stall_and_the_ticks_do_not_move(camera):
    arrivals_s = np.arange(150) / 15
    arrivals_s[30:34] = arrivals_s[33]
    assert run_source(camera, arrivals_s)[40:].all()
    assert sum(isinstance(message, StartTicks) for message in camera.messages) == 1


@pytest.mark.parametrize("fps", [10, 15])
def test_frames_meet_the_deadline_after_a_server_has_sent_its_cache_at_twice_the_rate(camera, fps):
    indexes = np.arange(15 * fps)
    assert run_source(camera, np.maximum(indexes / 2, indexes - 3 * fps) / fps, fps=fps)[13 * fps :].all()


@pytest.mark.parametrize(("clock_ratio", "response_time_s"), [(1, 0.083), (0.999, 0.033), (1.001, 0.033)])
@pytest.mark.parametrize("keyframe_delay_s", [0, 0.08])
def test_camera_offloads_despite_a_long_round_trip_or_drift(camera, clock_ratio, response_time_s, keyframe_delay_s):
    indexes = np.arange(1200)
    arrivals_s = np.maximum.accumulate(indexes / 15 * clock_ratio + keyframe_delay_s * (indexes % 30 == 29))
    is_offloaded = run_source(camera, arrivals_s, response_time_s=response_time_s)[60:]
    assert is_offloaded.mean() > (0.93 if keyframe_delay_s else 0.99)


@pytest.mark.parametrize("clock_ratio", [0.999, 1, 1.001])
@pytest.mark.parametrize("keyframe_delay_s", [0, 0.08])
def test_camera_behind_80_ms_offloads_despite_drift_and_late_keyframes(camera, clock_ratio, keyframe_delay_s):
    """The first frame is a keyframe too."""
    indexes = np.arange(1200)
    arrivals_s = np.maximum.accumulate(indexes / 15 * clock_ratio + keyframe_delay_s * (indexes % 30 == 0))
    is_offloaded = run_source(camera, arrivals_s, response_time_s=0.083)[60:]
    assert is_offloaded.mean() > (0.93 if keyframe_delay_s else 0.99)


@pytest.mark.parametrize("first_index", [0, 1, 2])
def test_camera_of_25_frames_per_second_offloads_behind_80_ms(camera, first_index):
    """Its frames pass at intervals of 80, 80 and 40 ms. The response takes 90 ms with the decoding and the edge."""
    arrivals_s = np.ceil(np.arange(first_index, 300) * 25 / 15 - 1e-9) / 25
    arrivals_s -= arrivals_s[0]
    is_offloaded = run_source(camera, arrivals_s, response_time_s=0.09, timestamps_s=arrivals_s)[60:]
    assert is_offloaded.mean() > 0.99


@pytest.mark.parametrize(("fps", "response_time_s"), [(5, 0.033), (15, 0.083)])
def test_camera_offloads_at_every_phase_of_its_drift(camera, fps, response_time_s):
    is_offloaded = run_source(camera, np.arange(100 * fps) / fps * 1.002, fps=fps, response_time_s=response_time_s)
    assert is_offloaded.mean() > 0.95


@pytest.mark.xfail(reason="bug 862: frames that arrive unevenly wait too long for their ticks", raises=OpenBugError)
@pytest.mark.parametrize(("fps", "delays_s"), [(5, [0] * 9 + [0.08]), (15, [2 / 15, 1 / 15, 0])], ids=["late", "burst"])
def test_camera_offloads_frames_that_arrive_unevenly(camera, fps, delays_s):
    is_offloaded = run_source(camera, np.arange(60 * fps) / fps + np.resize(delays_s, 60 * fps), fps=fps)[30 * fps :]
    assert len(camera.list_answers()) > 0.9 * 60 * fps
    with expect_open_bug():
        assert is_offloaded.mean() > 0.89


def test_wait_that_a_short_round_trip_allowed_ends_when_the_round_trip_grows(camera):
    arrivals_s = np.arange(150) / 15
    arrivals_s[30] += 0.05
    is_offloaded = run_source(camera, arrivals_s, response_time_s=lambda time_s: 0.01 if time_s < 5 else 0.07)
    assert is_offloaded[:70].all() and is_offloaded[90:].all()


def test_decoder_that_gives_a_few_frames_per_connection_does_not_change_the_period(camera):
    for index in range(60):
        camera.now_s = 1000 + index // 3 * 5 + index % 3 / 15
        if index % 3 == 0:
            camera.machine.hold_ticks()
            camera.machine.handle_message(EncodeFrame(index + 1, camera.now_s - 1, 0, 0, False, None))
        camera.machine.submit_frame(Frame(index, camera.now_s, camera.now_s, PIXELS))
    assert {message.period_s for message in camera.messages if isinstance(message, StartTicks)} == {1 / 15}


def test_queued_frame_whose_time_has_ended_is_still_released(camera):
    camera.machine.submit_frame(Frame(0, 0, camera.now_s, PIXELS, age_s=0.5))
    camera.machine.expire_frames(camera.now_s)
    assert [result.source for result in camera.results] == ["local"]
    camera.issue_request(is_training_frame=True)
    camera.deliver_outcome()
    (answer,) = camera.list_answers()
    assert answer.clean_cells is not None and len(camera.results) == 1


@pytest.mark.parametrize("fps", [1, 2, 3, 5])
def test_slow_source_keeps_its_releases_after_a_slow_detection(camera, fps):
    camera.machine._allowance_s = 0.1
    is_offloaded = run_source(camera, np.arange(20 * fps) / fps, fps=fps)
    assert len(camera.list_answers()) >= 20 * fps - 2
    assert is_offloaded[10 * fps :].all()


@pytest.mark.parametrize("fps", [1, 2, 5, 15])
@pytest.mark.parametrize("is_dropped", [False, True])
def test_arrival_times_move_the_ticks_only_through_the_releases(camera, monkeypatch, fps, is_dropped):
    tick_times_s, handle_message = [], camera.machine.handle_message

    def record_tick(message):
        tick_times_s.extend([message.captured_at_s] if isinstance(message, EncodeFrame) else [])
        handle_message(message)

    monkeypatch.setattr(camera.machine, "handle_message", record_tick)
    indexes = np.arange(40 * fps)
    run_source(camera, indexes / fps + 0.23 * (indexes > 10 * fps), fps=fps, is_dropped=is_dropped)
    assert np.allclose(np.diff(tick_times_s), 1 / fps) == is_dropped
    assert sum(not isinstance(message, FrameEncoded) for message in camera.messages) == 1


def test_frame_keeps_its_tick_after_a_slow_detection_of_another_frame(camera):
    camera.machine._allowance_s = 0.1
    camera.issue_request()
    camera.submit_frame()
    assert [answer.tick_number for answer in camera.list_answers()] == [1]


def test_frame_takes_the_next_tick_if_its_own_detection_is_slow(camera):
    def observe_frame(pixels, *, timestamp_s):
        camera.now_s += 0.06
        return Observation(detector.candidates)

    (detector := camera.machine.detector).observe_frame = observe_frame
    for number in (1, 2):
        camera.machine.handle_message(EncodeFrame(number, camera.now_s + number / 15 - 0.04, 8000, number, False, None))
    camera.submit_frame()
    assert [answer.tick_number for answer in camera.list_answers()] == [2]


def test_frame_whose_time_ends_before_its_request_has_the_reason_of_the_latest_tick(camera):
    camera.machine.handle_message(EncodeFrame(1, camera.now_s - 1, 0, 0, False, None, Reason.BUDGET_EXHAUSTED))
    camera.submit_frame()
    camera.machine.expire_frames(camera.machine.timer_s)
    assert [result.reason for result in camera.results] == [Reason.BUDGET_EXHAUSTED]


def test_jitter_of_40_ms_costs_few_releases(camera):
    arrivals_s = np.arange(900) / 15 + np.random.default_rng(0).uniform(0, 0.04, 900)
    assert run_source(camera, arrivals_s)[60:].mean() > 0.98
    assert sum(isinstance(message, FrameEncoded) for message in camera.messages) > 0.9 * 900


def test_frames_of_a_link_that_keeps_stalling_are_released_although_they_are_late(camera):
    arrivals_s = np.arange(900).reshape(-1, 15) / 15
    arrivals_s[:, 10:14] = arrivals_s[:, 13:14]
    run_source(camera, arrivals_s.ravel())
    assert sum(isinstance(message, FrameEncoded) for message in camera.messages) > 0.9 * 900


@pytest.mark.parametrize(("backlog_at_s", "start_count"), [(3, 1), (math.inf, 2)])
def test_ticks_continue_while_a_slow_decoder_reconnects(camera, backlog_at_s, start_count):
    """A source that stops for another reason pauses them, and they start again."""
    indexes = np.arange(120)
    assert run_source(camera, (indexes + 90 * (indexes >= 45)) / 15, backlog_at_s=backlog_at_s)[-30:].all()
    assert sum(isinstance(message, StartTicks) for message in camera.messages) == start_count


def test_backlog_of_the_decoder_counts_as_the_age_of_a_frame():
    schedule = LiveSchedule(15)
    for index in range(30):
        schedule.admit_frame(index / 15, 100 + index * 0.08)
    assert schedule.arrived_at_s == pytest.approx(100 + 29 / 15)


def test_link_ends_the_wait_after_the_capture_and_leaves_the_edge_its_time():
    worlds = [World(capture_lead_s=lead_s).go_online() for lead_s in (0, LIVE_LEAD_S)]
    for world in worlds:
        world.capture_frame()
        world.advance_clock(0.15 - LIVE_LEAD_S)
    assert [[outcome.reason for outcome in world.outcomes] for world in worlds] == [[], [Reason.TIMEOUT]]
    for world in worlds:
        world.advance_clock(0.1)
    headers = [[header for _, header, _ in world.requests if header.kind == Kind.RELEASE] for world in worlds]
    assert headers[1][0].remaining_ms == headers[0][0].remaining_ms and len(headers[0]) == len(headers[1]) == 2


def test_standby_takes_over_from_an_edge_that_is_late_only_after_the_capture():
    edges = TwoEdges(0.03, capture_lead_s=LIVE_LEAD_S)
    edges.run_frames(5 * FPS, lambda number, _: 0.14 - LIVE_LEAD_S if number == PRIMARY else 0.03)
    assert len(edges.takeover_times_s) == 1


@pytest.mark.parametrize("keyframe_delay_s", [0, 0.1])
def test_period_does_not_depend_on_which_frames_arrive_late(camera, keyframe_delay_s):
    indexes = np.array([index for index in range(300) if index % 45 not in (*range(10, 14), *range(25, 29))])
    arrivals_s = np.maximum.accumulate(indexes / 15 + keyframe_delay_s * (indexes % 45 == 36))
    run_source(camera, arrivals_s, timestamps_s=indexes / 15)
    assert {message.period_s for message in camera.messages if isinstance(message, StartTicks)} == {1 / 15}


@pytest.mark.parametrize("source_fps", [16, 17, 18, 19])
@pytest.mark.parametrize("first_delay_s", [0.02, 0.04, 0.06])
def test_source_slightly_faster_than_the_ticks_does_not_stay_one_tick_late(camera, source_fps, first_delay_s):
    times_s = np.ceil(np.arange(450) * source_fps / 15 - 1e-9) / source_fps
    arrivals_s = np.maximum(times_s * 1.001, first_delay_s)
    is_offloaded = run_source(camera, arrivals_s, response_time_s=0.063, timestamps_s=times_s)
    assert is_offloaded[150:].mean() > 0.99 and len(camera.list_answers()) > 0.97 * len(times_s)


def list_tick_times_s(source_times_s, backlog_s):
    """Return the ticks for a camera whose decoder holds each frame from 2 s on for `backlog_s`."""
    camera, ticker, tick_times_s = Camera(SourceKind.LIVE), Ticker(None, wall_offset_s=0), []
    for index, time_s in enumerate(source_times_s):
        age_s = backlog_s * (time_s > 2)
        camera.now_s = 1000.001 + time_s + age_s
        while (request_at_s := ticker.request_at_s) < camera.now_s:
            ticker.record_encoded_frame(request_at_s)
            tick_times_s.append(ticker.take_tick(request_at_s).captured_at_s)
        camera.machine.submit_frame(Frame(index, time_s, camera.now_s, PIXELS, age_s=age_s))
        while camera.messages:
            ticker.start_ticks(camera.messages.pop(0))
    return [time_s for time_s in tick_times_s if time_s < 1000 + source_times_s[-1]]


@pytest.mark.parametrize("backlog_s", [0.05, 0.5, 1.9])
def test_backlog_of_the_decoder_does_not_move_a_change_of_the_period(backlog_s):
    source_times_s = np.cumsum([0] + [1 / 15] * 60 + [1 / 5] * 60 + [1 / 15] * 180)
    expected_times_s = list_tick_times_s(source_times_s, 0)
    intervals_s = np.diff(expected_times_s)
    assert np.isclose(intervals_s, 1 / 5).sum() > 30 and intervals_s[-30:] == pytest.approx(1 / 15)
    assert intervals_s.min() > 1 / 15 - 1e-9 and intervals_s.max() < 2 / 5
    assert list_tick_times_s(source_times_s, backlog_s) == pytest.approx(expected_times_s, abs=1e-6, rel=0)


@pytest.mark.parametrize("fps", [2, 5, 10])
def test_slow_source_on_a_busy_board_does_not_stay_one_period_late(camera, fps):
    arrivals_s = np.maximum.accumulate(np.arange(400) / fps + np.random.default_rng(0).exponential(0.02, 400))
    assert run_source(camera, arrivals_s, fps=fps)[100:].mean() > 0.9
    assert len(camera.list_answers()) > 0.94 * 400
