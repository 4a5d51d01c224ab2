"""Slots from a source's timestamps to the link's schedule, through the production mechanism, on a mock clock."""

import collections
import math
from typing import NamedTuple
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from dpsplit.detector.model import load_packaged_model
from dpsplit.device.camera.live_timing import LiveTiming
from dpsplit.device.device import MeasuredSlots
from dpsplit.device.link import mailbox as mailbox_module
from dpsplit.device.link.mailbox import FrameMailbox, can_carry_request
from dpsplit.device.link.offload_queue import REPLY_TIMEOUT_S
from dpsplit.device.link.slot_schedules import (
    FILE_LOOKAHEAD_COUNT,
    MAX_WAIT_S,
    MIN_PERIOD_S,
    CallSlots,
    FileSlots,
    LiveSlots,
    RequestReader,
)
from dpsplit.device.link_messages import FrameDetected, PlanSlots, SlotTiming, StartCalls, StartFile
from dpsplit.device.source.slot_plan import Slot
from dpsplit.device.source.time_axis import TimeAxis
from dpsplit.device.source.video_schedule import BacklogError, FramePlan, LiveSchedule, SlotAssignment, StartedSlot
from dpsplit.device.transitions import ModelLoaded
from dpsplit.privacy.emission import EmittedObjects
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.levels import LEVEL_COSTS
from dpsplit.privacy.profiles import get_profile
from dpsplit.privacy.release import create_release
from tests.support.noise import seed_noise

LAYOUT = load_packaged_model().spec.layout
MODEL = ModelLoaded(1, bytes(32), LAYOUT)
OBJECTS = EmittedObjects(0, np.zeros((0, 4)), np.zeros(0, np.intp))
START_S = 1000.003
WORK_S = 0.008


@pytest.fixture(autouse=True)
def seeded_noise():
    with seed_noise("slots"):
        yield


class SlotRecord(NamedTuple):
    number: int
    read_at_s: float
    frame_index: int | None
    has_request: bool


class Link:
    """Runs a schedule as `SlotRunner` does, by default at the lowest level, whose dropout is the highest."""

    def __init__(self, schedule, cost=LEVEL_COSTS[0]):
        self._cost = cost
        self.schedule, self.records, self.requests = schedule, [], RequestReader()
        self.started_slot = None
        self.mailbox = FrameMailbox(schedule, compute_limits(get_profile("accurate"), fps=15), is_recording=False)

    def run_slots(self, until_s):
        while (read_at_s := self.schedule.read_at_s) <= until_s:
            slot, sequence = self.schedule.take_slot(read_at_s), len(self.records) + 1
            self.started_slot = StartedSlot(slot.timestamp_s, slot.captured_at_s)
            self.mailbox.select_frame(slot)
            cells = self.mailbox.build_cells(sequence, self._cost, MODEL, None)
            release = create_release(cells, cost=self._cost, layout=LAYOUT)
            statuses = release.statuses
            self.schedule.observe_release(reports_miss=release.reports_miss)
            if can_carry_request(sequence) and (status := self.requests.observe_statuses(statuses)) is not None:
                self.schedule.apply_request(status)
            has_request = can_carry_request(sequence) and cells is not None and cells[0] >= LAYOUT.grid.cell_count
            frame = self.mailbox.frame
            self.records.append(SlotRecord(slot.number, read_at_s, frame and frame.frame_index, has_request))


class LiveRun:
    """`delays_s` are the frames' arrivals behind `clock_rate` times their timestamps. A backlog reconnects."""

    def __init__(
        self, times_s, delays_s=0.0, *, fps=15, clock_rate=1.0, work_s=WORK_S, response_time_s=0.095, timestamps_s=None
    ):
        self.link, self.timing = Link(LiveSlots()), LiveTiming()
        schedule = LiveSchedule(fps, get_started_slot=lambda: self.link.started_slot)
        self._response_time_s = response_time_s
        self.timing.observe_responses([response_time_s] * 60)
        self._arrivals_s = np.maximum.accumulate(START_S + clock_rate * np.asarray(times_s) + delays_s)
        self.passed_indexes, ready_at_s = [], 0
        schedule.start_connection(START_S)
        works_s = np.broadcast_to(work_s, len(times_s))
        for index, (time_s, arrived_at_s) in enumerate(zip(times_s, self._arrivals_s, strict=True)):
            schedule.add_idle_time(max(0, arrived_at_s - ready_at_s))
            try:
                is_passed = schedule.admit_frame(
                    time_s,
                    max(ready_at_s, arrived_at_s),
                    arrived_at_s=arrived_at_s,
                    timestamp_s=None if timestamps_s is None else timestamps_s[index],
                )
            except BacklogError:
                self._send_plan(schedule.hold_slots())
                schedule.start_connection(ready_at_s := arrived_at_s)
                continue
            if is_passed:
                self.passed_indexes.append(index)
                ready_at_s = max(ready_at_s, arrived_at_s) + works_s[index]
                self.link.run_slots(ready_at_s)
                self._send_plan(assignment := schedule.assignment)
                if timing := self.timing.observe_frame(assignment, ready_at_s):
                    fields = assignment.slot.number, schedule.source_time_s, MODEL.digest, OBJECTS, timing
                    self.link.mailbox.add_frame(FrameDetected(index, *fields))
        self.link.run_slots(ready_at_s + MAX_WAIT_S)
        self.records = self.link.records

    def _send_plan(self, assignment):
        if plan := self.timing.build_plan(assignment):
            self.link.schedule.add_slots(plan)

    def list_waits_s(self, first_index):
        """Return each frame's time from its arrival to its slot, which is infinite for a missed one."""
        read_times_s = {record.frame_index: record.read_at_s for record in self.records}
        indexes = [index for index in self.passed_indexes if index >= first_index]
        return np.array([read_times_s.get(index, math.inf) - self._arrivals_s[index] for index in indexes])

    def compute_timely_fraction(self, first_index):
        return np.mean(self.list_waits_s(first_index) + self._response_time_s <= REPLY_TIMEOUT_S)

    def compute_released_fraction(self, first_index):
        return np.isfinite(self.list_waits_s(first_index)).mean()

    def compute_request_fraction(self):
        return np.mean([record.has_request for record in self.records[len(self.records) // 2 :]])


def draw_jitter_s(count, scale_s=0.001):
    return np.random.default_rng(0).exponential(scale_s, count)


@pytest.mark.parametrize(
    ("source_fps", "fps"), [(1, 1), (5, 5), (15, 15), (29.97, 30), (60, 60), (16, 15), (25, 15), (30, 15), (25, 2)]
)
def test_wait_settles_just_above_the_work(source_fps, fps):
    count = round(300 * source_fps / min(fps, source_fps))
    run = LiveRun(np.arange(count) / source_fps, draw_jitter_s(count), fps=fps)
    assert len(run.passed_indexes) == pytest.approx(300 - fps, abs=2)
    assert run.compute_timely_fraction(count // 3) > 0.98
    assert np.median(run.list_waits_s(count // 3)) < WORK_S + 0.01
    assert run.compute_request_fraction() < 0.1


@pytest.mark.parametrize("clock_rate", [0.99, 0.9999, 1.001, 1.02, 1.2, 1.5])
def test_slots_follow_a_drifting_clock(clock_rate):
    run = LiveRun(np.arange(1800) / 15, draw_jitter_s(1800), clock_rate=clock_rate)
    assert run.compute_timely_fraction(1200) > 0.98
    assert run.compute_request_fraction() < (0.03 if abs(clock_rate - 1) < 0.002 else 0.25)


def test_frames_of_a_half_speed_clock_are_released():
    """Most of its results are on time only after minutes, since a request moves the slots by at most 32 ms."""
    run = LiveRun(np.arange(1800) / 15, draw_jitter_s(1800), clock_rate=2)
    assert run.compute_released_fraction(1200) > 0.98


@pytest.mark.parametrize("delay_s", [0.08, 0.3, 1.2])
def test_late_frame_loses_only_the_slots_that_pass(delay_s):
    run = LiveRun(np.arange(900) / 15, delay_s * (np.arange(900) % 300 == 200))
    lost_count = np.count_nonzero(run.list_waits_s(100) > 0.04)
    assert 3 <= lost_count <= 3 * math.ceil(delay_s / (1 / 15 - WORK_S))


def test_keyframes_that_are_80_ms_late_cost_only_themselves():
    run = LiveRun(np.arange(900) / 15, draw_jitter_s(900) + 0.08 * (np.arange(900) % 30 == 0))
    assert run.compute_timely_fraction(150) > 0.96


def test_short_round_trip_gives_late_keyframes_their_slots():
    run = LiveRun(np.arange(900) / 15, 0.08 * (np.arange(900) % 30 == 0), response_time_s=0.02)
    assert run.compute_timely_fraction(150) == 1


def test_wait_shrinks_when_the_round_trip_grows():
    timing, schedule, waits_s = LiveTiming(), LiveSchedule(15), []
    for index in range(1, 400):
        timing.observe_responses([0.02 if index < 200 else 0.1])
        if schedule.admit_frame(index / 15, START_S + index / 15):
            ready_at_s = START_S + index / 15 + (WORK_S if index % 30 else 0.09)
            waits_s.append(timing.observe_frame(schedule.assignment, ready_at_s).wait_s)
    assert waits_s[190] > 0.09 and waits_s[208] < 0.02


@pytest.mark.parametrize("delays_s", [(2 / 15, 1 / 15, 0), (4 / 15, 3 / 15, 2 / 15, 1 / 15, 0)], ids=["3", "5"])
def test_frames_in_bursts_are_released_and_reported(delays_s):
    run = LiveRun(np.arange(900) / 15, np.resize(delays_s, 900), work_s=0.001)
    assert run.compute_released_fraction(300) > 0.99
    assert run.timing.is_camera_late


def test_slow_link_to_the_edge_is_not_reported_as_a_late_camera():
    run = LiveRun(np.arange(300) / 15, response_time_s=0.14)
    assert run.compute_released_fraction(100) == 1 and not run.timing.is_camera_late


@pytest.mark.parametrize(
    "times_s",
    [
        np.round(np.arange(900) / 15 * 25) / 25,
        np.arange(900) / 15 + np.random.default_rng(1).normal(0, 0.005, 900),
        np.arange(900) // 3 / 5 + np.arange(900) % 3 / 1000,
        np.delete(np.arange(1000), np.random.default_rng(1).choice(1000, 100, replace=False)) / 15,
    ],
    ids=["15 of 25", "jitter", "bursts", "lost frames"],
)
def test_uneven_timestamps_get_their_slots(times_s):
    run = LiveRun(times_s, response_time_s=0.06, work_s=0.002)
    assert len(run.passed_indexes) > 0.96 * len(times_s)
    assert run.compute_request_fraction() < 0.1
    assert run.compute_released_fraction(300) > 0.98


@pytest.mark.parametrize(("fps", "new_fps"), [(15, 5), (5, 15), (15, 14), (15, 12.5), (2, 15)])
def test_slots_follow_a_change_of_the_frame_rate(fps, new_fps):
    times_s = np.cumsum([1 / fps] * 20 * fps + [1 / new_fps] * 400)
    run = LiveRun(times_s)
    assert len(run.passed_indexes) >= len(times_s) - fps - 5
    assert run.compute_timely_fraction(20 * fps + round(8 * new_fps)) > 0.98
    assert np.diff([record.read_at_s for record in run.records[-100:]]).mean() == pytest.approx(1 / new_fps, rel=0.01)


@pytest.mark.parametrize("duration_s", [1, 3, 8])
def test_variable_frame_rate_keeps_its_slots(duration_s):
    run = LiveRun(np.cumsum(([1 / 15] * 15 * duration_s + [1 / 5] * 5 * duration_s) * (32 // duration_s)))
    assert run.compute_timely_fraction(45 + 15 * (duration_s == 1)) > 0.98


def list_read_times_s(*arguments, **options):
    """Return the times of a `LiveRun`'s slots if no release carries a request. The decoys are the same in each call."""
    with seed_noise("twin"), mock.patch.object(mailbox_module, "can_carry_request", return_value=False):
        return [record.read_at_s for record in LiveRun(*arguments, **options).records]


def assert_same_times(times_s, expected_times_s, *, slot_count):
    assert min(len(times_s), len(expected_times_s)) >= slot_count
    assert times_s[:slot_count] == pytest.approx(expected_times_s[:slot_count], abs=1e-6, rel=0)


@pytest.mark.parametrize(("backlog_s", "new_fps"), [(0.05, 5), (1.9, 5), (4, 15)])
def test_arrival_and_work_times_move_no_slot_without_a_request(backlog_s, new_fps):
    """The longest backlog ends the connection. The comparison outlasts the 30 s that are then planned."""
    times_s = np.cumsum([1 / 15] * 100 + [1 / new_fps] * 600)
    delays_s = draw_jitter_s(700, 0.01) * (times_s > 1.2)
    work_s = np.where(np.arange(700) == 95, backlog_s, WORK_S)
    assert_same_times(list_read_times_s(times_s, delays_s, work_s=work_s), list_read_times_s(times_s), slot_count=650)


def test_arrival_time_moves_no_slot_after_a_timestamp_jump():
    def list_repaired_read_times_s(delay_s):
        axis = TimeAxis()
        arrivals_s = np.maximum.accumulate(indexes / 15 + delay_s * (indexes == 100))
        times_s = np.array(list(map(axis.convert_timestamp, timestamps_s, arrivals_s)))
        return list_read_times_s(times_s, arrivals_s - times_s, timestamps_s=timestamps_s)

    indexes = np.arange(200)
    timestamps_s = indexes / 15 + 0.11 * (indexes >= 100)
    expected_times_s = list_repaired_read_times_s(0)
    assert_same_times(list_repaired_read_times_s(0.03), expected_times_s, slot_count=180)
    delayed_times_s = list_repaired_read_times_s(0.07)
    assert_same_times(delayed_times_s, expected_times_s, slot_count=180)


@pytest.mark.parametrize("clock_rate", [0.95, 1.05])
def test_arrival_times_move_no_slot_after_a_drift(clock_rate):
    times_s = np.arange(1100) / 15
    expected_times_s = list_read_times_s(times_s, clock_rate=clock_rate)
    delayed_times_s = list_read_times_s(times_s, 0.03 * (times_s > 10), clock_rate=clock_rate)
    assert_same_times(delayed_times_s, expected_times_s, slot_count=450)
    assert_same_times(delayed_times_s, expected_times_s, slot_count=950)


def test_backlog_moves_no_slot_of_uneven_timestamps():
    def list_backlog_read_times_s(backlog_s):
        return list_read_times_s(times_s, work_s=np.where(np.arange(300) == 95, backlog_s, WORK_S))

    times_s = np.arange(300) / 15 + np.random.default_rng(1).normal(0, 0.002, 300)
    expected_times_s = list_backlog_read_times_s(WORK_S)
    assert_same_times(list_backlog_read_times_s(1.9), expected_times_s, slot_count=250)
    delayed_times_s = list_backlog_read_times_s(4)
    assert_same_times(delayed_times_s, expected_times_s, slot_count=250)


@given(
    st.lists(st.tuples(st.integers(40, 350), st.floats(-3, 3)), max_size=4),
    st.lists(st.tuples(st.integers(40, 350), st.floats(0, 0.4)), max_size=4),
    st.sampled_from([0, 0.002]),
    st.sampled_from([15, 25]),
    st.sampled_from([0.008, 1.5, 4]),
)
@settings(max_examples=25, deadline=None)
def test_no_mix_of_jumps_delays_and_backlogs_moves_a_slot(jumps, delays, jitter_s, source_fps, backlog_s):
    def list_repaired_read_times_s(delays_s, work_s):
        arrivals_s = np.maximum.accumulate(indexes / source_fps + delays_s)
        times_s = np.array(list(map(TimeAxis().convert_timestamp, timestamps_s, arrivals_s)))
        return list_read_times_s(times_s, arrivals_s - times_s, timestamps_s=timestamps_s, work_s=work_s)

    indexes = np.arange(500)
    timestamps_s = indexes / source_fps + np.random.default_rng(1).normal(0, jitter_s, 500)
    timestamps_s += sum(jump_s * (indexes >= index) for index, jump_s in jumps)
    delays_s = sum(delay_s * (indexes == index) for index, delay_s in delays)
    times_s = list_repaired_read_times_s(delays_s, np.where(indexes == 100, backlog_s, WORK_S))
    assert_same_times(times_s, list_repaired_read_times_s(0, WORK_S), slot_count=270)


def test_source_that_resumes_within_its_connection_takes_no_second_anchor():
    times_s = np.concatenate([np.arange(150), 210 + np.arange(150)]) / 15
    delayed_times_s = list_read_times_s(times_s, 0.05 * (times_s > 5))
    assert_same_times(delayed_times_s, list_read_times_s(times_s), slot_count=300)


@pytest.mark.parametrize("clock_rate", [0.95, 1.05])
def test_frames_find_their_slots_soon_after_a_long_drift_without_requests(clock_rate):
    with mock.patch.object(mailbox_module, "can_carry_request", lambda sequence: sequence > 900 and sequence % 4):
        run = LiveRun(np.arange(1500) / 15, clock_rate=clock_rate)
    assert run.compute_released_fraction(1050) > 0.98
    assert run.compute_timely_fraction(1050) > 0.98


def test_slots_end_soon_after_the_source_and_resume_with_it():
    times_s = np.concatenate([np.arange(150), 210 + np.arange(150)]) / 15
    run = LiveRun(times_s)
    assert np.diff([record.read_at_s for record in run.records]).max() > 1
    assert run.compute_timely_fraction(152) > 0.98


def test_wait_has_an_upper_limit():
    schedule = LiveSlots()
    for _ in range(100):
        schedule.apply_request(8)
    assert schedule.wait_s == MAX_WAIT_S


def test_decoys_rarely_make_a_request():
    reader = RequestReader()
    releases = (create_release(None, cost=LEVEL_COSTS[-1], layout=LAYOUT) for _ in range(10_000))
    assert sum(reader.observe_statuses(release.statuses) is not None for release in releases) <= 3


def run_file(timestamps_s, works_s, *, is_real_time=False, period_s=0.0):
    """Return the slots of a file whose frames take `works_s` each."""
    plan = FramePlan(2 * np.arange(len(timestamps_s)), np.asarray(timestamps_s))
    link, ready_at_s = Link(FileSlots(plan, is_real_time=is_real_time)), 0.0
    link.schedule.start_slots(StartFile(period_s, 0.3), 0)
    for index, work_s in enumerate(np.broadcast_to(works_s, len(timestamps_s))):
        while len(link.records) <= index - FILE_LOOKAHEAD_COUNT:
            ready_at_s = max(ready_at_s, link.schedule.read_at_s)
            link.run_slots(ready_at_s)
        link.run_slots(ready_at_s := ready_at_s + work_s)
        link.mailbox.add_frame(FrameDetected(index, 2 * index, timestamps_s[index], MODEL.digest, OBJECTS))
    link.run_slots(1e9)
    assert [record.number for record in link.records] == plan.frame_indexes.tolist()
    return link.records


def test_file_has_a_fixed_rate_whatever_its_frames_take():
    records = run_file(np.arange(300) / 15, np.random.default_rng(0).uniform(0, 0.025, 300))
    assert np.diff([record.read_at_s for record in records]) == pytest.approx(MIN_PERIOD_S)


@pytest.mark.parametrize("work_s", [0.02, 0.05, 0.3])
def test_file_slows_down_for_a_slow_board(work_s):
    records = run_file(np.arange(1000) / 15, work_s)
    assert collections.Counter(record.frame_index for record in records[100:])[None] < 9
    assert records[-1].read_at_s < 2 * 1000 * work_s


def test_service_returns_to_real_time_after_a_stall():
    timestamps_s = np.round(np.arange(900) / 15 * 25) / 25
    records = run_file(timestamps_s, np.where(np.arange(900) == 50, 3, WORK_S), is_real_time=True, period_s=0.06)
    assert records[-1].read_at_s - records[-151].read_at_s == pytest.approx(10, abs=0.05)


class CallRun:
    """`get_call_time_s` takes a call's index and the time at which the previous call returned."""

    def __init__(self, get_call_time_s, *, response_time_s, cost=LEVEL_COSTS[2], call_count=400):
        schedule = CallSlots(1 / 15)
        link = Link(schedule, cost)
        schedule.start_slots(StartCalls(0, 0.036))
        self.records = link.records
        self.latencies_s = []
        called_at_s = 0.0
        for index in range(call_count):
            while schedule.read_at_s < called_at_s + WORK_S:
                self._run_slot(link, response_time_s)
            schedule.record_call(called_at_s + WORK_S)
            link.mailbox.add_frame(FrameDetected(index, None, None, MODEL.digest, OBJECTS, SlotTiming(called_at_s)))
            returned_at_s = called_at_s + REPLY_TIMEOUT_S
            if schedule.read_at_s < returned_at_s:
                returned_at_s = min(returned_at_s, self._run_slot(link, response_time_s))
            self.latencies_s.append(returned_at_s - called_at_s)
            called_at_s = max(returned_at_s, get_call_time_s(index + 1, returned_at_s))

    def _run_slot(self, link, response_time_s):
        """Return the time of the slot's outcome."""
        read_at_s = link.schedule.read_at_s
        link.run_slots(read_at_s)
        assert link.schedule.follow_outcome(link.records[-1].number, read_at_s + response_time_s)
        return read_at_s + response_time_s

    def compute_timely_fraction(self):
        return np.mean(np.array(self.latencies_s[50:]) < REPLY_TIMEOUT_S - 1e-6)

    def compute_empty_fraction(self):
        return np.mean([record.frame_index is None for record in self.records[len(self.records) // 4 :]])


@pytest.mark.parametrize(("response_time_s", "min_timely_fraction"), [(0.01, 0.99), (0.095, 0.9)])
@pytest.mark.parametrize(
    "get_call_time_s",
    [
        lambda index, returned_at_s: returned_at_s + 0.01,
        lambda index, returned_at_s: returned_at_s + 0.04,
        lambda index, returned_at_s: returned_at_s + 0.3,
        lambda index, returned_at_s: index / 14.99,
        lambda index, returned_at_s: index / 5,
        lambda index, returned_at_s: returned_at_s + (0.5 if index < 40 else 0.01),
    ],
    ids=["fast", "40 ms of work", "300 ms of work", "camera at fps", "camera at 5 fps", "slow and then fast"],
)
def test_slots_follow_a_steady_caller(get_call_time_s, response_time_s, min_timely_fraction):
    run = CallRun(get_call_time_s, response_time_s=response_time_s)
    assert run.compute_timely_fraction() > min_timely_fraction
    assert run.compute_empty_fraction() < 0.15
    assert np.diff([record.read_at_s for record in run.records]).min() > 1 / 15 - 1e-9


def test_uneven_caller_gets_a_slot_within_a_period():
    generator = np.random.default_rng(0)
    run = CallRun(lambda index, returned_at_s: returned_at_s + generator.uniform(0.1, 0.5), response_time_s=0.01)
    assert run.compute_timely_fraction() > 0.9


@pytest.mark.parametrize("response_time_s", [0.01, 0.11])
def test_call_times_move_no_slot_unless_a_cell_passes_the_noise(response_time_s):
    def list_call_read_times_s(work_s):
        """Every release is dropped, so both callers get the same decoys and nothing else."""
        with seed_noise("twin"), mock.patch.object(FrameMailbox, "build_cells", return_value=np.full(10, -1, np.int32)):
            run = CallRun(lambda index, returned_at_s: returned_at_s + work_s, response_time_s=response_time_s)
        return [record.read_at_s for record in run.records]

    expected_times_s = list_call_read_times_s(0.01)
    for work_s in (0.04, 0.3, 0.4, 1.5):
        assert_same_times(list_call_read_times_s(work_s), expected_times_s, slot_count=390)


def test_wait_leaves_time_for_the_results_of_a_cores_other_cameras():
    def choose_timing(cameras_per_core):
        timing = LiveTiming(cameras_per_core)
        timing.observe_responses([0.1] * 60)
        return timing.observe_frame(SlotAssignment(Slot(0, 0), (), 0), 0.03), timing.reply_time_s

    (single, single_timeout_s), (shared, shared_timeout_s) = choose_timing(1), choose_timing(4)
    assert shared.wait_s == single.wait_s
    assert single.max_wait_s - shared.max_wait_s == pytest.approx(0.0045)
    assert shared_timeout_s - single_timeout_s == pytest.approx(0.0045)


@pytest.mark.parametrize(("output_s", "expected_max_wait_s"), [(0.002, 0.066), (0.01, 0.0585)])
def test_wait_leaves_time_for_a_slow_output(output_s, expected_max_wait_s):
    timing = LiveTiming()
    timing.observe_responses([0.08] * 60)
    timing.observe_output_time(output_s)
    max_wait_s = timing.observe_frame(SlotAssignment(Slot(0, 0), (), 0), 0.03).max_wait_s
    assert max_wait_s == pytest.approx(expected_max_wait_s)


@pytest.mark.parametrize(
    ("late_interval", "is_overloaded", "expected_is_late"), [(5, False, True), (5, True, False), (3, True, True)]
)
def test_overloaded_board_keeps_a_timely_wait_up_to_one_late_frame_in_three(
    late_interval, is_overloaded, expected_is_late
):
    timing = LiveTiming()
    timing.is_overloaded = is_overloaded
    timing.observe_responses([0.09] * 60)
    for index in range(200):
        timing.observe_frame(SlotAssignment(Slot(index, 0), (), 0), 0.03 if index % late_interval else 0.1)
    assert timing.is_late == expected_is_late


def test_in_process_device_loads_a_model_for_its_next_frame_after_a_backlog():
    schedule = MeasuredSlots()
    schedule.add_slots(PlanSlots((Slot(0, 0.0), Slot(2, 0.001)), 0.0))
    schedule.take_slot(1.0)
    assert schedule.find_unprepared_number() == 3
    schedule.take_slot(1.0)
    assert schedule.find_unprepared_number() == 3
