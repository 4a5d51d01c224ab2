"""Hedging and takeovers of the device's state machine, on a mock clock, against two modelled edges."""

import heapq
import itertools
import math
import random

import pytest

from dpsplit.device import transitions
from dpsplit.protocol.datagrams import REPLY_STRUCT, REQUEST_STRUCT, EdgeState, Kind, Status
from tests.device.test_state_machine import FPS, World

PRIMARY, STANDBY = 1, 2
STEP_COUNT = 8  # per frame


class TwoEdges:
    """`get_delay_s(session_number, time_s)` is the time until a request's reply arrives, from the request's time."""

    def __init__(self, round_trip_s, **options):
        self.world, self._replies, self._order = World(**options).go_online(), [], itertools.count()
        self.world.open_session(is_standby=True)
        self._request_count = 0
        self.actions = []
        self.get_reply_fields = lambda session_number, header: {}
        self.start_s = 0
        self.search_times_s = []
        self.run_frames(2 * FPS, lambda *_: round_trip_s)
        self.world.requests, self._request_count, self._outcome_count = [], 0, len(self.world.outcomes)
        self.start_s = self.world.now_s
        self.takeover_times_s = []
        self.search_times_s = []

    def run_frames(self, count, get_delay_s):
        world = self.world
        for step in range(STEP_COUNT * count):
            if step % (STEP_COUNT * FPS) == 0 and world.machine.budget.needs_reservation:
                world.receive_grant(world.reserve_budget())
            if step % STEP_COUNT == 0:
                world.capture_frame()
            world.advance_clock(1 / FPS / STEP_COUNT)
            for request in world.requests[self._request_count :]:
                self.request = request
                arrival_s = world.now_s + get_delay_s(request[0], world.now_s)
                heapq.heappush(self._replies, (arrival_s, next(self._order), request))
            self._request_count = len(world.requests)
            while self._replies and self._replies[0][0] <= world.now_s:
                request = heapq.heappop(self._replies)[2]
                world.answer_request(request, **self.get_reply_fields(*request[:2]))
            if world.list_actions(transitions.PromoteStandby):
                self.takeover_times_s.append(world.now_s - self.start_s)
            if world.list_actions(transitions.FindSession):
                self.search_times_s.append(world.now_s - self.start_s)
            self.actions += world.actions
            world.actions.clear()

    def count_lost_frames(self):
        return sum(outcome.reason is not None for outcome in self.world.outcomes[self._outcome_count :])

    def measure_overhead_share(self, session_numbers=(PRIMARY, STANDBY)):
        """Return the share of all bytes that those sessions send beside the releases to the primary."""

        def get_size_bytes(body):
            return REQUEST_STRUCT.size + REPLY_STRUCT.size + 2 * 51 + len(body)  # with IPv4, UDP and encryption

        sizes = [((number, header.kind), get_size_bytes(body)) for number, header, body in self.world.requests]
        overheads = [size for key, size in sizes if key != (PRIMARY, Kind.RELEASE) and key[0] in session_numbers]
        return sum(overheads) / sum(size for _, size in sizes)


@pytest.mark.parametrize("round_trip_s", [0, 0.02, 0.05, 0.1])
def test_standby_takes_over_from_a_silent_edge_within_half_a_second(round_trip_s):
    edges = TwoEdges(round_trip_s)
    edges.run_frames(2 * FPS, lambda number, _: math.inf if number == PRIMARY else round_trip_s)
    assert edges.takeover_times_s == [pytest.approx(0.38, abs=0.08)]
    assert edges.count_lost_frames() <= 3
    releases = [(number, header) for number, header, _ in edges.world.requests if header.kind == Kind.RELEASE]
    epochs = [header.session_epoch for number, header in releases if number == STANDBY]
    assert epochs == sorted(epochs) and set(epochs) == {0, 2}


def test_outage_of_the_device_network_causes_no_takeover():
    edges = TwoEdges(0.03)
    edges.run_frames(FPS, lambda *_: math.inf)
    edges.run_frames(3 * FPS, lambda number, _: 0.03 if number == PRIMARY else 0.005)
    assert not edges.takeover_times_s


def test_pause_of_the_device_causes_no_takeover():
    edges = TwoEdges(0.05)
    edges.run_frames(1, lambda *_: 0.07)
    edges.world.now_s += 5
    edges.run_frames(FPS, lambda *_: 0.05)
    assert not edges.takeover_times_s


@pytest.mark.parametrize("loss_fraction", [0, 0.01, 0.03])
def test_lossy_link_causes_no_takeover_and_little_overhead(loss_fraction):
    edges, generator = TwoEdges(0.04), random.Random(0)
    edges.run_frames(60 * FPS, lambda *_: math.inf if generator.random() < loss_fraction else 0.04)
    assert not edges.takeover_times_s and not edges.search_times_s
    assert edges.measure_overhead_share() < 0.02
    assert edges.measure_overhead_share([STANDBY]) < 0.01


def get_throttled_delay_s(time_s):
    """The edge runs for the first half of every 210 ms, which is no multiple of the frame interval."""
    return 0.06 + (-time_s % 0.21 if time_s % 0.21 > 0.105 else 0)


def test_standby_takes_over_from_a_slow_edge():
    edges = TwoEdges(0.06)
    edges.run_frames(10 * FPS, lambda number, time_s: get_throttled_delay_s(time_s) if number == PRIMARY else 0.06)
    assert len(edges.takeover_times_s) == 1 and edges.takeover_times_s[0] < 5


def test_equally_slow_standby_does_not_take_over():
    edges = TwoEdges(0.06)
    edges.run_frames(30 * FPS, lambda _, time_s: get_throttled_delay_s(time_s))
    assert edges.count_lost_frames() > FPS and not edges.takeover_times_s


def test_few_devices_move_between_edges_that_miss_deadlines_independently():
    def has_takeover(seed):
        def get_delay_s(session_number, time_s):
            is_stalled = random.Random(f"{seed}/{session_number}/{time_s // 0.14}").random() < 0.3
            return 0.2 if is_stalled else 0.04

        edges = TwoEdges(0.04)
        edges.run_frames(15 * FPS, get_delay_s)
        return bool(edges.takeover_times_s)

    assert sum(map(has_takeover, range(40))) < 4


def test_lasting_lateness_opens_no_session_and_adds_little_traffic():
    edges = TwoEdges(0.06)
    edges.run_frames(100 * FPS, lambda _, time_s: get_throttled_delay_s(time_s))
    assert not edges.search_times_s and not edges.takeover_times_s
    assert edges.measure_overhead_share() < 0.05


def test_overload_that_has_passed_moves_no_device():
    edges = TwoEdges(0.06)
    edges.run_frames(20 * FPS, lambda _, time_s: get_throttled_delay_s(time_s))
    edges.run_frames(50 * FPS, lambda *_: 0.06)
    assert edges.count_lost_frames() > 3 * FPS and not edges.search_times_s


def test_device_leaves_a_late_edge_within_ten_seconds_after_failed_trials():
    edges = TwoEdges(0.06)
    edges.run_frames(35 * FPS, lambda _, time_s: get_throttled_delay_s(time_s))
    assert not edges.takeover_times_s
    edges.run_frames(10 * FPS, lambda number, time_s: get_throttled_delay_s(time_s) if number == PRIMARY else 0.06)
    assert edges.takeover_times_s


def test_standby_that_is_timely_only_for_heartbeats_does_not_take_over():
    edges = TwoEdges(0.06)
    edges.get_reply_fields = lambda number, header: (
        {"status": Status.OVERLOADED} if number == STANDBY and header.kind == Kind.RELEASE else {}
    )
    edges.run_frames(30 * FPS, lambda number, time_s: get_throttled_delay_s(time_s) if number == PRIMARY else 0.06)
    assert not edges.takeover_times_s


@pytest.mark.parametrize("status", [None, Status.UNKNOWN_MODEL, Status.NOT_COVERED, Status.MALFORMED])
def test_edge_that_answers_heartbeats_but_serves_no_release_is_left(status):
    def get_delay_s(number, _):
        is_release = edges.request[1].kind == Kind.RELEASE
        return math.inf if status is None and number == PRIMARY and is_release else 0.04

    edges = TwoEdges(0.04, rank=0.99)
    edges.get_reply_fields = lambda number, header: (
        {"status": status} if status and number == PRIMARY and header.kind == Kind.RELEASE else {}
    )
    edges.run_frames(5 * FPS, get_delay_s)
    assert edges.takeover_times_s == [pytest.approx(3, abs=1)]


def test_release_from_a_new_address_is_sent_again_with_the_token():
    edges = TwoEdges(0.04)
    edges.get_reply_fields = lambda number, header: {
        "address_token": 7,
        "status": Status.UNVERIFIED_ADDRESS if header.kind == Kind.RELEASE and header.address_token != 7 else Status.OK,
    }
    edges.run_frames(FPS, lambda *_: 0.04)
    assert edges.count_lost_frames() == 0 and edges.world.requests[-1][1].address_token == 7


def test_requests_state_the_round_trip_and_the_late_share():
    edges = TwoEdges(0.08)
    edges.run_frames(3 * FPS, lambda *_: 0.2 if edges.request[1].sequence % 2 else 0.08)
    *_, header = (header for number, header, _ in edges.world.requests if header.kind == Kind.RELEASE)
    assert 40 <= header.late_percent <= 60 and 100 <= header.round_trip_ms <= 160


@pytest.mark.parametrize(("standby_state", "expected_count"), [(EdgeState.OPEN, 1), (EdgeState.FULL, 0)])
def test_move_to_the_standby_opens_no_session_and_needs_spare_capacity(standby_state, expected_count):
    edges = TwoEdges(0.04)
    edges.get_reply_fields = lambda number, header: {
        "edge_state": EdgeState.SHEDDING if number == PRIMARY else standby_state,
        "offered_edge_key": STANDBY,
    }
    edges.run_frames(2 * FPS, lambda *_: 0.04)
    assert len(edges.takeover_times_s) == expected_count and not edges.search_times_s
    assert edges.count_lost_frames() == 0


def test_device_stays_if_the_offered_edge_would_be_late():
    edges = TwoEdges(0.04)
    edges.get_reply_fields = lambda number, header: (
        {"edge_state": EdgeState.SHEDDING, "offered_edge_key": STANDBY} if number == PRIMARY else {}
    )
    edges.run_frames(10 * FPS, lambda number, _: 0.04 if number == PRIMARY else 0.2)
    assert not edges.takeover_times_s


def test_stall_keeps_both_sessions_and_an_outage_ends_them():
    edges = TwoEdges(0.05)
    end_s = edges.start_s + 2.5
    edges.run_frames(5 * FPS, lambda _, time_s: max(0, end_s - time_s) + 0.05)
    assert edges.world.session_numbers == {PRIMARY, STANDBY} and not edges.takeover_times_s
    assert len(edges.world.releases) == edges.world.frame_index
    edges.run_frames(FPS * 7 // 2, lambda *_: math.inf)
    assert not edges.world.session_numbers


def test_device_without_a_standby_looks_for_an_edge_within_half_a_second():
    edges = TwoEdges(0.05)
    edges.world.give_input(transitions.SessionClosed(STANDBY))
    edges.run_frames(FPS, lambda *_: math.inf)
    assert edges.search_times_s == [pytest.approx(0.4, abs=0.1)]


def test_lost_trial_keeps_no_device_on_an_edge_that_serves_nothing_on_time():
    """The standby wins four hedges, and then is late for a second."""
    edges = TwoEdges(0.06)
    hedge_times_s = []

    def get_delay_s(session_number, time_s):
        if session_number == STANDBY and edges.request[1].kind == Kind.RELEASE:
            hedge_times_s.append(time_s)
        is_standby_late = len(hedge_times_s) > 4 and time_s < hedge_times_s[4] + 1
        return 0.2 if session_number == PRIMARY or is_standby_late else 0.06

    edges.run_frames(12 * FPS, get_delay_s)
    assert len(edges.takeover_times_s) == 1 and hedge_times_s[4] + 1 < edges.start_s + edges.takeover_times_s[0]
    assert edges.takeover_times_s[0] < 10
