"""The device's state machine on a mock clock, against a modelled accountant and a hostile network."""

import collections
import itertools
import math
from unittest import mock

import msgspec
import numpy as np
import pytest
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, precondition, rule

from dpsplit.common.events import Event
from dpsplit.detector.model import load_packaged_model
from dpsplit.device import transitions
from dpsplit.device.events import ReleaseCreated
from dpsplit.device.frames import Reason
from dpsplit.device.link import state_machine
from dpsplit.device.link.budget import FIRST_GRANT_S, STEADY_AGE_S
from dpsplit.device.link.edge_trial import State
from dpsplit.device.link.offload_queue import REPLY_TIMEOUT_S
from dpsplit.device.link.session_pair import MAX_TRANSMISSION_COUNT
from dpsplit.device.link.state_machine import DeviceStateMachine
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.levels import MAX_CELL_COUNT
from dpsplit.privacy.profiles import get_profile
from dpsplit.protocol.budget_messages import MAX_GRANT_S, MIN_LEASE_S, ReserveBudgetResponse
from dpsplit.protocol.datagrams import (
    REPLY_STRUCT,
    REQUEST_STRUCT,
    TIMESTAMP_MODULUS,
    EdgeState,
    Kind,
    ReplyHeader,
    RequestHeader,
    Status,
)
from dpsplit.protocol.signatures import Signed

FPS = 15
WAIT_S = 0.015  # from a capture to its release
LIMITS = compute_limits(get_profile("balanced"), fps=FPS)
LAYOUT = load_packaged_model().spec.layout
MODEL = transitions.ModelLoaded(1, bytes(32), LAYOUT)
CLEAN_CELLS = np.arange(1000, 1000 + MAX_CELL_COUNT, dtype=np.int32)


def parse_datagram(action):
    header = RequestHeader._make(REQUEST_STRUCT.unpack_from(action.plaintext))
    return header, action.plaintext[REQUEST_STRUCT.size :]


def describe_public_part(action):
    """Return what a server can observe of `action`, apart from the payload's noised values."""
    if isinstance(action, transitions.SendDatagram):
        header, body = parse_datagram(action)
        return header, len(body) if header.kind == Kind.RELEASE else body
    return type(action) if isinstance(action, Event) else action


class World:
    """Runs a machine and checks each action. Its twin gets the same inputs, but never a frame's values.

    Both get the same payloads, since a later cost may depend on an earlier release.
    """

    def __init__(self, *, is_recorded=False, rank=0.0):
        self.rank = rank
        self.now_s, self.is_recorded = 1000.0, is_recorded
        self.incarnation = self.session_number = self.frame_limit = self.frame_index = 0
        self.granted_totals = collections.Counter()
        self.payloads, self.frame_costs = {}, {}
        self.restart_process()

    def restart_process(self):
        with mock.patch("random.random", return_value=self.rank):
            self.machine, self.twin = (
                DeviceStateMachine(MODEL, LIMITS, is_recorded=self.is_recorded, now_s=self.now_s) for _ in range(2)
            )
        self.slots, self.outcomes, self.requests, self.actions = [], [], [], []
        self.releases, self.transmission_counts, self.answers = {}, collections.Counter(), set()
        self.lease_ends_at_s, self.session_numbers, self.counting_sessions = -math.inf, set(), {}

    def go_online(self):
        self.open_incarnation()
        self.receive_grant(self.reserve_budget())
        self.open_session()
        return self

    def open_incarnation(self):
        self.incarnation += 1
        self.give_input(transitions.IncarnationOpened(self.incarnation, self.frame_limit))

    def reserve_budget(self, max_total=math.inf):
        request = self.machine.budget.build_request(None)
        total = max(self.granted_totals[request.incarnation], min(request.cumulative_total, max_total))
        self.granted_totals[request.incarnation], self.frame_limit = total, max(self.frame_limit, request.frame_limit)
        response = ReserveBudgetResponse(Signed(b"", b""), 10**15 if max_total == math.inf else 0, 1)
        return transitions.GrantReceived(request, response, total, self.now_s + MIN_LEASE_S)

    def receive_grant(self, grant):
        self.lease_ends_at_s = max(self.lease_ends_at_s, grant.lease_ends_at_s)
        self.give_input(grant)

    def open_session(self, *, is_standby=False):
        self.session_number += 1
        self.session_numbers.add(self.session_number)
        self.give_input(transitions.SessionOpened(self.session_number, is_standby, self.session_number, 0.0))

    def capture_frame(self, *, age_s=0.0, is_encoded=True, **options):
        timestamp_s = self.frame_index / FPS if self.is_recorded else self.now_s
        captured_at_s, cells = self.now_s - age_s, CLEAN_CELLS if is_encoded else None
        self.slots.append(
            transitions.SlotDue(
                self.frame_index, timestamp_s, captured_at_s, captured_at_s + WAIT_S, lambda *_: cells, **options
            )
        )
        self.frame_index += 1
        self.give_input(self.slots[-1])

    def answer_request(self, request, status=Status.OK, body=b"\0", edge_latency_ms=0, **fields):
        session_number, header, _ = request
        if header.kind == Kind.RELEASE and status == Status.OK:
            self.answers.add((header.sequence, body))
        reply = REPLY_STRUCT.pack(
            *ReplyHeader(header.kind, header.sequence, status, edge_latency_ms, 2**60, 1, 0, **fields)
        )
        self.give_input(transitions.DatagramReceived(session_number, reply + body))

    def advance_clock(self, duration_s):
        """Expire each timer at its time."""
        end_s = self.now_s + duration_s
        while self.machine.timer_s <= end_s:
            self.now_s = max(self.now_s, self.machine.timer_s)
            self.give_input(transitions.TimerExpired())
            assert self.machine.timer_s > self.now_s, "the expired timer is still due"
        self.now_s = end_s
        for slot in self.slots[len(self.outcomes) :][:1]:
            assert self.now_s < slot.captured_at_s + REPLY_TIMEOUT_S + slot.grace_s

    def run_frames(self, count, *, status=Status.OK, round_trip_s=0.0, **options):
        """Answer each heartbeat, and each release with `status` unless that is None."""
        replies = collections.deque()
        for step in range(20 * count):
            request_count = len(self.requests)
            if step % 20 == 0:
                self.capture_frame(**options)
            self.advance_clock(1 / FPS / 20)
            replies.extend((self.now_s + round_trip_s, request) for request in self.requests[request_count:])
            while replies and replies[0][0] <= self.now_s:
                request = replies.popleft()[1]
                if (reply_status := status if request[1].kind == Kind.RELEASE else Status.OK) is not None:
                    self.answer_request(request, reply_status)

    def request_training_frames(self, duration_s):
        for machine in (self.machine, self.twin):
            machine.training_times_s[:] = [self.now_s + duration_s * index / 4 for index in range(4)]

    def list_actions(self, action_type):
        return [action for action in self.actions if isinstance(action, action_type)]

    def give_input(self, event, clock_error_s=0.0):
        actions = self.machine.handle_input(event, self.now_s + clock_error_s)
        if isinstance(event, transitions.SlotDue):
            event = msgspec.structs.replace(event, get_cells=lambda *_: None)
        create_release = state_machine.create_release
        state_machine.create_release = lambda *_, **__: self.machine.latest_slot.release
        try:
            twin_actions = self.twin.handle_input(event, self.now_s + clock_error_s)
        finally:
            state_machine.create_release = create_release
        assert list(map(describe_public_part, actions)) == list(map(describe_public_part, twin_actions))
        assert self.machine.timer_s == self.twin.timer_s
        self.actions += actions
        for action in actions:
            match action:
                case ReleaseCreated():
                    self.check_cost(action.release.cost)
                    assert self.releases.setdefault(action.sequence, action) is action
                case transitions.SendDatagram():
                    self.check_datagram(action.session_number, *parse_datagram(action))
                case transitions.DeliverResult():
                    self.check_outcome(action)
                case transitions.CloseSession():
                    self.session_numbers.remove(action.session_number)

    def check_cost(self, cost):
        slot = self.slots[-1]
        assert slot.frame_index not in self.frame_costs
        assert cost <= LIMITS.cap and self.now_s < self.lease_ends_at_s
        self.frame_costs[slot.frame_index] = slot.timestamp_s, cost
        timestamps_s, costs = zip(*reversed(self.frame_costs.values()), strict=True)
        for timestamp_s, total in zip(timestamps_s, itertools.accumulate(costs), strict=True):
            assert total <= LIMITS.burst + LIMITS.rate_per_s * (slot.timestamp_s - timestamp_s) + 1

    def check_datagram(self, session_number, header, body):
        assert session_number in self.session_numbers
        self.requests.append((session_number, header, body))
        if header.kind == Kind.RELEASE:
            created = self.releases[header.sequence]
            earlier = [item for item in self.releases.values() if item.incarnation == created.incarnation]
            spend = sum(item.release.cost for item in earlier if item.sequence <= header.sequence)
            assert spend <= header.cumulative_spend <= self.granted_totals[created.incarnation]
            assert created.incarnation == self.incarnation
            assert self.payloads.setdefault(created.frame_index, (header[:6], body)) == (header[:6], body)
            assert header.cost == created.release.cost == self.frame_costs[created.frame_index][1]
            counting_session = self.counting_sessions.setdefault(header.sequence, session_number)
            assert (header.session_epoch > 0) == (counting_session == session_number)
            self.transmission_counts[header.sequence] += 1
            assert self.transmission_counts[header.sequence] <= MAX_TRANSMISSION_COUNT

    def check_outcome(self, outcome):
        slot = self.slots[len(self.outcomes)]
        self.outcomes.append(outcome)
        assert outcome.frame_index == slot.frame_index
        assert (outcome.reason is None) != (outcome.reply is None)
        if outcome.reason is None:
            assert (outcome.sequence, outcome.reply) in self.answers
            assert self.releases[outcome.sequence].frame_index == slot.frame_index


class DeviceRules(RuleBasedStateMachine):
    @initialize(is_recorded=st.booleans())
    def start_device(self, is_recorded):
        self.world, self.delayed_grants = World(is_recorded=is_recorded).go_online(), []
        self.world.run_frames(3)
        assert self.world.outcomes[-1].reason is None

    @rule(age_s=st.sampled_from([0, 0, -0.3, 0.1, 0.2]), is_encoded=st.booleans())
    def capture_frame(self, age_s, is_encoded):
        self.world.capture_frame(age_s=age_s, is_encoded=is_encoded)

    @rule(count=st.integers(1, 5), status=st.sampled_from([None, *Status]), round_trip_s=st.floats(0, 0.2))
    def run_frames(self, count, status, round_trip_s):
        self.world.run_frames(count, status=status, round_trip_s=round_trip_s)

    @rule(duration_s=st.sampled_from([0.001, 0.02, 0.07, 0.5, 3]))
    def advance_clock(self, duration_s):
        self.world.advance_clock(duration_s)

    @rule(step_s=st.sampled_from([-3600, -0.1, 0.05, 0.2, 100]))
    def step_clock(self, step_s):
        self.world.now_s += max(step_s, 0)
        self.world.give_input(transitions.TimerExpired(), min(step_s, 0))

    @precondition(lambda self: self.world.requests)
    @rule(
        age=st.integers(1, 6),
        status=st.sampled_from([Status.OK, Status.OK, Status.OVERLOADED, Status.UNVERIFIED_ADDRESS, 255]),
        body=st.binary(),
        edge_state=st.sampled_from([*EdgeState, 255]),
        offered_key=st.integers(0, 3),
    )
    def answer_any_request(self, age, status, body, edge_state, offered_key):
        request = self.world.requests[-age:][0]
        self.world.answer_request(request, status, body, edge_state=edge_state, offered_edge_key=offered_key)

    @rule()
    def report_fault(self):
        self.world.give_input(transitions.EdgeFailed("a fault"))

    @rule(plaintext=st.binary(max_size=REPLY_STRUCT.size - 1))
    def receive_truncated_datagram(self, plaintext):
        self.world.give_input(transitions.DatagramReceived(self.world.session_number, plaintext))

    @rule(age=st.integers(0, 2), is_replaced=st.booleans())
    def lose_session(self, age, is_replaced):
        self.world.session_numbers.discard(self.world.session_number - age)
        self.world.give_input(transitions.SessionClosed(self.world.session_number - age))
        if is_replaced:
            self.world.open_session()

    @rule()
    def open_standby_session(self):
        self.world.open_session(is_standby=True)

    @rule(max_total=st.sampled_from([math.inf, 3 * LIMITS.cap]), is_delayed=st.booleans())
    def reserve_budget(self, max_total, is_delayed):
        self.delayed_grants.append(self.world.reserve_budget(max_total))
        while self.delayed_grants and not is_delayed:
            self.world.receive_grant(self.delayed_grants.pop())

    @rule()
    def fence_incarnation(self):
        self.world.give_input(transitions.IncarnationEnded(is_final=False))
        self.world.open_incarnation()

    @rule(replayed_count=st.integers(0, 5), skips_reserved_frames=st.booleans())
    def restart_process(self, replayed_count, skips_reserved_frames):
        world, self.delayed_grants = self.world, []
        replayed_slots = world.slots[max(0, len(world.slots) - replayed_count) :]
        world.now_s += 0.5
        world.restart_process()
        world.go_online()
        for slot in replayed_slots:
            world.slots.append(slot)
            world.give_input(slot)
        if skips_reserved_frames:
            world.frame_index = max(world.frame_index, world.frame_limit)
            world.give_input(transitions.FrameExpected(world.frame_index))
            world.receive_grant(world.reserve_budget())

    @rule(version=st.sampled_from([None, 2, 3]))
    def change_model(self, version):
        self.world.give_input(msgspec.structs.replace(MODEL, version=version, digest=bytes([version or 0]) * 32))

    @rule()
    def request_training_frames(self):
        self.world.request_training_frames(1.0)

    def teardown(self):
        if hasattr(self, "world"):
            self.world.advance_clock(1)
            assert len(self.world.outcomes) == len(self.world.slots)


TestDeviceRules = DeviceRules.TestCase
TestDeviceRules.settings = settings(settings.get_profile("seeded"), max_examples=150, stateful_step_count=60)


def test_missed_slot_sends_a_charged_release_on_time():
    world = World().go_online()
    world.run_frames(3)
    world.capture_frame(is_encoded=False)
    request_count, spent_total = len(world.requests), world.requests[-1][1].cumulative_spend
    world.advance_clock(WAIT_S - 1e-6)
    assert len(world.requests) == request_count
    world.advance_clock(2e-6)
    header = world.requests[-1][1]
    assert header.cumulative_spend == spent_total + header.cost > spent_total
    assert world.releases[header.sequence].clean_cells is None


def test_release_states_the_time_until_the_deadline():
    world = World().go_online()
    world.now_s += 0.2
    world.capture_frame(age_s=0.1)
    assert world.requests[-1][1].remaining_ms == pytest.approx(1000 * (REPLY_TIMEOUT_S - 0.1), abs=1)


@pytest.mark.parametrize(("grace_s", "expected_reason"), [(0, Reason.TIMEOUT), (0.1, None)])
def test_reply_after_the_predicted_deadline_needs_grace(grace_s, expected_reason):
    world = World().go_online()
    world.capture_frame(grace_s=grace_s)
    world.advance_clock(WAIT_S + 1e-6)
    request = world.requests[-1]
    world.advance_clock(0.15)
    world.answer_request(request)
    assert world.outcomes[-1].reason == expected_reason


@pytest.mark.parametrize("round_trip_s", [0.085, 0.115, 0.145, 0.4])
def test_every_frame_is_released_over_a_slow_link_and_the_edge_is_kept(round_trip_s):
    world = World().go_online()
    world.run_frames(100, round_trip_s=round_trip_s)
    assert set(world.payloads) >= set(range(1, 100))
    assert world.outcomes[-1].reason == (None if round_trip_s < 0.12 else Reason.TIMEOUT)
    assert not world.list_actions(transitions.CloseSession) and world.machine.sessions.state is State.STEADY


def test_devices_that_start_together_renew_in_different_frames():
    def count_frames_until_renewal(rank):
        world = World(rank=rank).go_online()
        while not world.list_actions(transitions.ReserveBudget):
            world.run_frames(1)
        return world.frame_index

    assert len(set(map(count_frames_until_renewal, (0, 0.3, 0.6)))) == 3


def test_nothing_is_sent_between_the_noise_and_its_release():
    world = World().go_online()
    world.run_frames(3)
    world.now_s += 0.9  # a heartbeat is overdue
    request_count = len(world.requests)
    world.capture_frame()
    world.give_input(transitions.TimerExpired())
    world.advance_clock(WAIT_S - 1e-6)
    assert len(world.requests) == request_count
    world.advance_clock(2e-6)
    assert world.requests[request_count][1].kind == Kind.RELEASE


def test_announced_slot_replaces_the_timer_unless_it_fails_to_come():
    world = World().go_online()
    world.run_frames(3)
    world.capture_frame(age_s=WAIT_S, next_slot_s=world.now_s + 0.01)
    assert world.now_s + 0.4 < world.machine.timer_s < world.now_s + 1


def test_no_frame_is_released_after_the_lease_until_it_is_renewed():
    world = World().go_online()
    world.now_s += MIN_LEASE_S
    world.run_frames(3)
    assert {outcome.reason for outcome in world.outcomes} == {Reason.BUDGET_UNAVAILABLE}
    world.receive_grant(world.reserve_budget())
    world.run_frames(FPS)
    assert [outcome.reason for outcome in world.outcomes[3:]] == [None] * FPS


def test_training_frames_are_released_too():
    world = World().go_online()
    world.request_training_frames(0.9)
    world.run_frames(FPS)
    assert not world.machine.training_times_s and len(world.releases) == FPS


def test_edge_is_told_that_the_video_has_stopped():
    world = World().go_online()
    world.run_frames(5 * FPS)
    assert all(header.kind != Kind.IDLE_REASON for _, header, _ in world.requests)
    for _ in range(8):
        world.advance_clock(0.5)
        world.answer_request(world.requests[-1])
    assert {body for _, header, body in world.requests if header.kind == Kind.IDLE_REASON} == {b"no_video"}


@pytest.mark.parametrize(("is_recorded", "lead_frame_count"), [(False, 3), (True, 12)])
def test_renewal_reserves_one_grant_beyond_the_releases_that_have_left(is_recorded, lead_frame_count):
    world = World(is_recorded=is_recorded)
    world.machine.budget.initial_age_s = world.twin.budget.initial_age_s = STEADY_AGE_S
    world.go_online().run_frames(5)
    for index in range(lead_frame_count):
        world.capture_frame(age_s=-index / FPS)
    sent_total = max(header.cumulative_spend for _, header, _ in world.requests)
    assert world.machine.budget.spent_total > sent_total
    grant_s = FIRST_GRANT_S if is_recorded else MAX_GRANT_S
    assert world.reserve_budget().granted_total == sent_total + grant_s * FPS * LIMITS.cap


def test_clock_offset_changes_only_the_header():
    world = World().go_online()
    for clock_offset_s in (0, 0, -21_600, -21_600):
        world.capture_frame(clock_offset_s=clock_offset_s)
        world.advance_clock(1 / FPS)
    times_ms = {header.sequence: header.timestamp_ms for _, header, _ in world.requests if header.kind == Kind.RELEASE}
    assert np.diff(list(times_ms.values())) % TIMESTAMP_MODULUS == pytest.approx(
        [1000 / FPS, TIMESTAMP_MODULUS - 21_600_000 + 1000 / FPS, 1000 / FPS], abs=1
    )
