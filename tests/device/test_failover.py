"""Hedging and takeovers of the device's state machine, on a mock clock, against two modelled edges."""

import heapq
import itertools
import math
import random

import pytest

from dpsplit.device import transitions
from dpsplit.protocol.datagrams import REPLY_STRUCT, REQUEST_STRUCT, Kind, ReplyHeader
from tests.device.test_state_machine import FPS, World

PRIMARY, STANDBY = 1, 2
STEP_COUNT = 8  # per frame


class TwoEdges:
    """`get_delay_s(session_number, time_s)` is the time until a request's reply arrives, from the request's time."""

    def __init__(self, round_trip_s, **options):
        self.world, self._replies, self._order = World(**options).go_online(), [], itertools.count()
        self.world.open_session(is_standby=True)
        self._request_count = 0
        self.run_frames(2 * FPS, lambda *_: round_trip_s)
        self.world.requests, self._request_count, self._outcome_count = [], 0, len(self.world.outcomes)
        self.start_s, self.takeover_times_s, self.move_times_s = self.world.now_s, [], []

    def run_frames(self, count, get_delay_s):
        world = self.world
        for step in range(STEP_COUNT * count):
            if step % (STEP_COUNT * FPS) == 0 and world.machine.budget.needs_reservation:
                world.receive_grant(world.reserve_budget())
            if step % STEP_COUNT == 0:
                world.capture_frame()
            world.advance_clock(1 / FPS / STEP_COUNT)
            for request in world.requests[self._request_count :]:
                arrival_s = world.now_s + get_delay_s(request[0], world.now_s)
                heapq.heappush(self._replies, (arrival_s, next(self._order), request))
            self._request_count = len(world.requests)
            while self._replies and self._replies[0][0] <= world.now_s:
                world.answer_request(heapq.heappop(self._replies)[2])
            if world.list_actions(transitions.PromoteStandby):
                self.takeover_times_s.append(world.now_s - self.start_s)
            if world.list_actions(transitions.LeaveEdge):
                self.move_times_s.append(world.now_s - self.start_s)
            world.actions.clear()

    def count_lost_frames(self):
        return sum(outcome.reason is not None for outcome in self.world.outcomes[self._outcome_count :])

    def measure_standby_share(self):
        def get_size_bytes(body):
            return REQUEST_STRUCT.size + REPLY_STRUCT.size + 2 * 51 + len(body)  # with IPv4, UDP and encryption

        sizes = [(number, get_size_bytes(body)) for number, _, body in self.world.requests]
        return sum(size for number, size in sizes if number == STANDBY) / sum(size for _, size in sizes)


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
def test_lossy_link_causes_no_takeover_and_little_standby_traffic(loss_fraction):
    edges, generator = TwoEdges(0.04), random.Random(0)
    edges.run_frames(60 * FPS, lambda *_: math.inf if generator.random() < loss_fraction else 0.04)
    assert not edges.takeover_times_s and not edges.move_times_s
    assert edges.measure_standby_share() < 0.01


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

    assert sum(map(has_takeover, range(40))) < 14


def test_device_without_hedges_asks_ever_less_often_to_leave_a_slow_edge():
    """The standby is as slow, so the comparison spends the hedges. No other edge takes the device."""
    edges = TwoEdges(0.06)
    edges.run_frames(100 * FPS, lambda _, time_s: get_throttled_delay_s(time_s))
    assert edges.move_times_s == pytest.approx([30, 90], abs=3)


def test_overload_that_has_passed_moves_no_device():
    edges = TwoEdges(0.06)
    edges.run_frames(20 * FPS, lambda _, time_s: get_throttled_delay_s(time_s))
    edges.run_frames(50 * FPS, lambda *_: 0.06)
    assert edges.count_lost_frames() > 3 * FPS and not edges.move_times_s


def test_device_without_hedges_leaves_a_late_edge_within_ten_seconds():
    edges = TwoEdges(0.06)
    edges.run_frames(35 * FPS, lambda _, time_s: get_throttled_delay_s(time_s))
    assert not edges.takeover_times_s
    edges.run_frames(10 * FPS, lambda number, time_s: get_throttled_delay_s(time_s) if number == PRIMARY else 0.06)
    assert edges.takeover_times_s


def test_heartbeats_move_no_device_from_an_edge_that_reports_its_own_delay(monkeypatch):
    """A saturated standby can answer heartbeats on time too, and such an edge moves its devices itself."""
    edges = TwoEdges(0.06)
    edges.run_frames(35 * FPS, lambda _, time_s: get_throttled_delay_s(time_s))
    monkeypatch.setattr(
        "tests.device.test_state_machine.ReplyHeader", lambda *fields: ReplyHeader(*fields)._replace(edge_latency_ms=60)
    )
    edges.run_frames(10 * FPS, lambda number, time_s: get_throttled_delay_s(time_s) if number == PRIMARY else 0.06)
    assert not edges.takeover_times_s
