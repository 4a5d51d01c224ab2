"""A fleet on a virtual clock: the product's devices and balancers, with modelled workers and networks.

`DeviceStateMachine`, `EdgeLink`, `Balancer`, `WorkerState` and `EdgeList` are the product's. A run depends only on its
seed. A worker is a queue with a fixed capacity, and so is the control process, which by default needs no time.
"""

import asyncio
import collections
import contextlib
import gc
import logging
import math
import random
import selectors
import statistics
from types import SimpleNamespace
from unittest import mock

import numpy as np

from dpsplit.common.errors import NoSpareCapacityError, UnavailableError
from dpsplit.common.tasks import sleep_until_tick
from dpsplit.configuration.endpoints import EdgeEndpoint
from dpsplit.detector.model import load_packaged_model
from dpsplit.device import transitions
from dpsplit.device.link.edge_link import EdgeLink
from dpsplit.device.link.state_machine import DeviceStateMachine
from dpsplit.edge.balancing import Balancer
from dpsplit.edge.worker_messages import SetAdvertisement, WorkerReport
from dpsplit.edge.worker_pool import REPORT_INTERVAL_S
from dpsplit.edge.worker_state import WorkerState
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.profiles import get_profile
from dpsplit.protocol.budget_messages import ReserveBudgetResponse
from dpsplit.protocol.datagrams import (
    MAX_EDGE_LATENCY_MS,
    REPLY_STRUCT,
    REQUEST_STRUCT,
    EdgeState,
    Kind,
    ReplyHeader,
    RequestHeader,
    Status,
)
from dpsplit.protocol.edge_messages import ANNOUNCE_EDGE
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import GET_CALL_KEY
from dpsplit.protocol.signatures import Signed
from dpsplit.transport.datagram_server import MAX_QUEUE_TIME_S
from dpsplit.transport.edge_list import EdgeList
from tests.support.camera_description import CAMERA

FPS = 15
RELEASE_WAIT_S = 0.025
_GRANTED_TOTAL = 2**60
_BATCH_WAIT_S = 0.004
_MAX_BACKLOG_S = 0.025
_MAX_HOST_BACKLOG_S = 0.2
_PRESENCE_TIMEOUT_S = 2.0
_MAX_TIMEOUT_EXTENSION_S = 6.0
_PROBE_COST = 0.1  # in handshakes
_SILENT_LIST_DURATION_S = 21.0  # three accountants, once timeouts have raised the client's estimate of the round trip
_TARGET_UTILIZATION = 0.8
_UTILIZATION_MARGIN = 0.05


class _VirtualSelector(selectors.SelectSelector):
    now_s = 0.0

    def select(self, timeout=None):
        self.now_s += timeout
        return []


class Link:
    """A device's network. `get_delay_s(edge, time_s)` adds to a round trip, and is infinite for a loss."""

    def __init__(self, min_round_trip_s=0.03, max_round_trip_s=0.08):
        self.round_trips_s = min_round_trip_s, max_round_trip_s
        self.get_delay_s = lambda edge, time_s: 0
        self.stalled_until_s = 0

    def draw_round_trip_s(self, edge, now_s):
        stall_s = max(0, self.stalled_until_s - now_s)
        return stall_s + random.uniform(*self.round_trips_s) + self.get_delay_s(edge, now_s)


class Edge:
    """`capacity` is the worker's, and `host_capacity` that of a queue which the worker cannot see, in cameras."""

    def __init__(self, fleet, name, capacity):
        self._fleet = fleet
        self.endpoint = EdgeEndpoint(name=name, port=1)
        self.name = name
        self.capacity = capacity
        self.host_capacity = math.inf
        self.is_stopping = False
        self.is_stalling = False
        self.handshake_duration_s = 0
        self.sessions = {}
        self._busy_until_s = self._host_busy_until_s = self._calls_end_s = self._paused_until_s = 0
        self.start()

    def start(self):
        self.is_alive = True
        for session in self.sessions.values():
            session.is_open = False
        self.sessions = {}
        self._advertisement = SetAdvertisement(has_spare_capacity=True)
        self._worker = WorkerState(SimpleNamespace(send_command=self._set_advertisement, run_command=self._report), 1)
        runtime = SimpleNamespace(
            name=self.name,
            endpoint=self.endpoint,
            client=SimpleNamespace(call_method=self._announce),
            fleet=SimpleNamespace(get_endpoints=lambda role: [None], primary_accountants=[None]),
            configuration=SimpleNamespace(rounds=SimpleNamespace(interval_s=600)),
        )
        self._statistics = SimpleNamespace(latency_counts=np.zeros(MAX_EDGE_LATENCY_MS + 1, np.int64))
        pool = SimpleNamespace(list_serving_workers=lambda: [self._worker], statistics=self._statistics)
        self._balancer = Balancer(runtime, pool, SimpleNamespace(latest_version=1))
        self._tasks = [asyncio.create_task(self._collect_reports()), asyncio.create_task(self._run_balancer())]

    def kill(self):
        self.is_alive = False
        for task in self._tasks:
            task.cancel()

    async def pause_repeatedly(self, stolen_fraction, mean_pause_s):
        """Pauses and the times between them are exponentially distributed."""
        while True:
            await asyncio.sleep(random.expovariate(stolen_fraction / (1 - stolen_fraction) / mean_pause_s))
            pause_s = random.expovariate(1 / mean_pause_s)
            self._paused_until_s = self._fleet.now_s + pause_s
            await asyncio.sleep(pause_s)

    @property
    def camera_count(self):
        return sum(camera.link.edge is self.endpoint for camera in self._fleet.cameras)

    def queue_call(self, *, is_probe):
        """Return the time until the control process has answered a call, which is infinite if it drops that."""
        wait_s = max(0, self._calls_end_s - self._fleet.now_s)
        if not self.is_alive or (wait_s > MAX_QUEUE_TIME_S and not is_probe):
            return math.inf
        self._calls_end_s = self._fleet.now_s + wait_s + self.handshake_duration_s * (_PROBE_COST if is_probe else 1)
        return wait_s

    def open_session(self, camera, request):
        if self.is_stopping:
            raise UnavailableError("the edge is stopping")
        if request.is_optional and self._worker.planned_frame_rate + FPS > 0.85 * self.capacity * FPS:
            raise NoSpareCapacityError("the edge is full")
        for session in self.sessions.values():
            if session.camera is camera:
                session.is_open = False
        session_id = self._worker.allocate_session_id(camera.name, request)
        self._fleet.opened_count += 1
        self._fleet.reason_counts[request.reason.value] += 1
        self.sessions[session_id] = session = SimpleNamespace(
            id=session_id, camera=camera, is_open=True, is_standby=request.is_standby, late_percent=0
        )
        session.seen_at_s = self._fleet.now_s
        return session

    def answer_request(self, session, header, now_s):
        """Return the time that the request spends on this host and the reply, or None."""
        if not (self.is_alive and session.is_open):
            return None
        host_delay_s = max(0, self._host_busy_until_s - now_s)
        if host_delay_s > _MAX_HOST_BACKLOG_S:
            return None
        self._host_busy_until_s = now_s + host_delay_s + 1 / (self.host_capacity * FPS)
        session.seen_at_s = now_s
        session.is_standby &= not header.session_epoch
        session.is_open = header.kind != Kind.CLOSE
        status = Status.OK
        latency_s = random.uniform(0, _BATCH_WAIT_S) + max(0, self._paused_until_s - now_s)
        if header.kind == Kind.RELEASE:
            session.late_percent = header.late_percent
            # Scaled down, a worker's time per frame is long. Only the work that a burst leaves waiting counts.
            frame_duration_s = 1 / (self.capacity * FPS)
            backlog_s = max(0, self._busy_until_s - now_s)
            status = Status.OVERLOADED if backlog_s > _MAX_BACKLOG_S + 20 * frame_duration_s else Status.OK
            if status == Status.OK:
                self._busy_until_s = now_s + backlog_s + frame_duration_s
                latency_s += max(0, backlog_s - 20 * frame_duration_s)
        advertisement = self._advertisement
        offered_keys = advertisement.offered_edge_keys or [0]
        offered_key = advertisement.target_keys.get(session.id, offered_keys[session.id % len(offered_keys)])
        state = EdgeState.OPEN if advertisement.has_spare_capacity else EdgeState.FULL
        state = EdgeState.SHEDDING if session.id in advertisement.target_keys else state
        state = EdgeState.STOPPING if self.is_stopping else state
        latency_ms = min(int(latency_s * 1000), MAX_EDGE_LATENCY_MS)
        self._statistics.latency_counts[latency_ms] += header.kind == Kind.RELEASE and status == Status.OK
        fields = header.kind, header.sequence, status, latency_ms, _GRANTED_TOTAL, 1, 0, state, 0, 0
        return host_delay_s + latency_s, REPLY_STRUCT.pack(*ReplyHeader(*fields, offered_key))

    def _set_advertisement(self, command):
        self._advertisement = command

    async def _announce(self, accountant, method, listing):
        assert method is ANNOUNCE_EDGE
        if not self._fleet.has_accountant:
            raise UnavailableError("no accountant answers")
        return await self._fleet.edge_list.announce_edge(SimpleNamespace(name=self.name), listing)

    async def _run_balancer(self):
        await asyncio.sleep(random.random())
        await self._balancer.run_forever()

    async def _collect_reports(self):
        while True:
            report = await self._worker.collect_report(max_stall_s=1)
            for session_id in report.closed_session_ids:
                self._worker.release_session_id(session_id)
            await sleep_until_tick(REPORT_INTERVAL_S)

    async def _report(self, command, max_stall_s):
        now_s = self._fleet.now_s
        for session in self.sessions.values():
            session.is_open &= now_s < session.seen_at_s + (25 if session.is_standby else 5)
        closed_ids = [session.id for session in self.sessions.values() if not session.is_open]
        self.sessions = {session.id: session for session in self.sessions.values() if session.is_open}
        primaries = [session for session in self.sessions.values() if not session.is_standby]
        active = [session for session in primaries if now_s < session.seen_at_s + _PRESENCE_TIMEOUT_S]
        excess_count = len(active) - _TARGET_UTILIZATION * self.capacity
        margin_count = _UTILIZATION_MARGIN * self.capacity
        spare_count = -excess_count if excess_count > margin_count else max(0, -excess_count - margin_count)
        return WorkerReport(
            closed_session_ids=closed_ids,
            promoted_session_ids=[session.id for session in primaries],
            active_session_count=len(active),
            other_district_session_count=sum(session.camera.link._home_edge != self.name for session in active),
            frame_rate=len(active) * FPS,
            late_percent=int(statistics.median([session.late_percent for session in active] or [0])),
            late_percent_sum=sum(session.late_percent for session in active),
            max_frame_rate=self.capacity * FPS,
            spare_frame_rate=(-len(active) if self.is_stalling else spare_count) * FPS,
        )


class Camera:
    def __init__(self, fleet, name, home_edge, network):
        self._fleet = fleet
        self._loop = asyncio.get_running_loop()
        self.name = name
        self.network = network
        self.outcomes = []  # the capture time and the reason of each frame
        self.move_times_s = []
        self._probed_names = set()
        self._capture_times_s = collections.deque()
        self._timer = None
        self._timer_s = math.inf
        limits = compute_limits(get_profile("balanced"), fps=FPS)
        model = transitions.ModelLoaded(1, bytes(32), fleet.layout)
        self.machine = machine = DeviceStateMachine(model, limits, is_recorded=False, now_s=0)
        runtime = SimpleNamespace(
            name=name,
            client=SimpleNamespace(call_identified_method=self._open_session, call_method=self._call_method),
            fleet=SimpleNamespace(
                get_endpoints=fleet.get_endpoints,
                report_number=lambda number: None,
                reported_home_edge_key=0,
                primary_accountants=[EdgeEndpoint(name="other", port=1)],
            ),
            network=SimpleNamespace(open_channel=self._open_channel),
            configuration=SimpleNamespace(rounds_disabled_reason=""),
        )
        self.link = EdgeLink(
            runtime,
            home_edge=home_edge.name,
            camera=CAMERA,
            machine=machine,
            handle_input=self.handle_input,
            on_session=lambda: self.move_times_s.append(fleet.now_s),
        )
        self.handle_input(transitions.IncarnationOpened(1, 0))
        response = ReserveBudgetResponse(Signed(b"", b""), 0, 10**9)
        self.handle_input(transitions.GrantReceived(machine.budget.build_request(None), response, _GRANTED_TOTAL, 1e9))
        self.task = asyncio.create_task(self.link.maintain_session(1))
        self._loop.call_later(RELEASE_WAIT_S + random.random() / FPS, self._start_slot, 0)

    @property
    def has_standby(self):
        standby = self.link._standby
        return standby is not None and self._fleet.edges_by_name[standby.edge.name].is_alive

    def count_lost_frames(self, start_s, end_s=math.inf):
        return sum(start_s <= time_s < end_s and reason is not None for time_s, reason in self.outcomes)

    def handle_input(self, event):
        for action in self.machine.handle_input(event, self._fleet.now_s):
            if type(action) is transitions.PromoteStandby:
                self._fleet.departure_counts[action.fault and action.fault.split(" for ")[0]] += 1
            if type(action) is transitions.SendDatagram:
                self.link.send_datagram(action)
            elif type(action) is transitions.DeliverResult:
                self.outcomes.append((self._capture_times_s.popleft(), action.reason))
            elif isinstance(action, transitions.Command):
                self.link.perform_command(action)
        if self.machine.timer_s < self._timer_s:
            if self._timer:
                self._timer.cancel()
            self._timer_s = self.machine.timer_s
            self._timer = self._loop.call_at(self._timer_s + 1e-6, self._expire_timer)

    def _expire_timer(self):
        self._timer_s = math.inf
        self._fleet.timer_count += 1
        self.handle_input(transitions.TimerExpired())

    def _start_slot(self, index):
        now_s = self._fleet.now_s
        self._capture_times_s.append(now_s - RELEASE_WAIT_S)
        self._loop.call_later(1 / FPS, self._start_slot, index + 1)
        self.handle_input(
            transitions.SlotDue(
                index, now_s, now_s - RELEASE_WAIT_S, now_s, lambda *_: None, next_slot_s=now_s + 1 / FPS
            )
        )

    async def _call_method(self, endpoint, method, request, *, timeout_s):
        if method is GET_CALL_KEY:
            self._fleet.probe_count += 1
            await self._reach_edge(self._fleet.edges_by_name[endpoint.name], timeout_s, round_trip_count=1)
            self._probed_names.add(endpoint.name)
            return
        self._fleet.list_count += 1
        if self.network.get_delay_s(None, self._fleet.now_s) == math.inf:
            await asyncio.sleep(_SILENT_LIST_DURATION_S)
        raise UnavailableError("no list")

    async def _reach_edge(self, edge, timeout_s, *, round_trip_count):
        """Wait for that many round trips and the control process's queue, and return the duration of one."""
        timeout_at_s = self._fleet.now_s + timeout_s + _MAX_TIMEOUT_EXTENSION_S * edge.is_alive
        interval_s = 0.5  # until the retransmission, if it is at least 1
        while True:
            round_trip_s = self.network.draw_round_trip_s(edge, self._fleet.now_s)
            wait_s = edge.queue_call(is_probe=round_trip_count == 1) if round_trip_s < math.inf else math.inf
            if wait_s < math.inf:
                await asyncio.sleep(round_trip_count * round_trip_s + wait_s)
                return round_trip_s
            await asyncio.sleep(min(max(1, interval_s) * random.uniform(0.75, 1), timeout_at_s - self._fleet.now_s))
            interval_s *= 2
            if self._fleet.now_s >= timeout_at_s - 1e-6:
                raise UnavailableError("no answer")

    async def _open_session(self, endpoint, method, request, *, timeout_s):
        edge = self._fleet.edges_by_name[endpoint.name]
        self._fleet.attempt_count += 1
        round_trip_count = 0.5 if edge.name in self._probed_names else 1.5  # the first exchange fetches the edge's key
        round_trip_s = await self._reach_edge(edge, timeout_s, round_trip_count=round_trip_count)
        session = edge.open_session(self, request)
        await asyncio.sleep(round_trip_s / 2)
        return None, SimpleNamespace(session=session, datagram_port=1)

    def _open_channel(self, endpoint, ticket, on_message, on_broken):
        fleet = self._fleet
        edge = fleet.edges_by_name[endpoint.name]

        def send_message(plaintext):
            header = RequestHeader._make(REQUEST_STRUCT.unpack_from(plaintext))
            is_hedge = header.kind == Kind.RELEASE and not header.session_epoch
            fleet.datagram_counts["hedge" if is_hedge else Kind(header.kind).name.lower()] += 1
            round_trip_s = self.network.draw_round_trip_s(edge, fleet.now_s)
            return_s = min(round_trip_s, self.network.round_trips_s[1]) / 2
            if round_trip_s < math.inf:
                self._loop.call_later(round_trip_s - return_s, deliver_request, header, return_s)

        def deliver_request(header, return_s):
            if answer := edge.answer_request(ticket.session, header, fleet.now_s):
                self._loop.call_later(answer[0] + return_s, deliver_reply, answer[1])

        def deliver_reply(plaintext):
            if channel.is_open:
                on_message(plaintext)

        channel = SimpleNamespace(send_message=send_message, is_open=True)
        channel.close = lambda: setattr(channel, "is_open", False)
        return channel


class VirtualFleet:
    def __init__(self, selector):
        self._selector = selector
        self.layout = load_packaged_model().spec.layout
        self.edge_list = EdgeList()
        self.has_accountant = True
        self.edges = []
        self.edges_by_name = {}
        self.cameras = []
        self.reset_counts()

    @property
    def now_s(self):
        return self._selector.now_s

    def get_endpoints(self, role):
        return [edge.endpoint for edge in self.edges] if role is Role.EDGE else [EdgeEndpoint(name="other", port=1)]

    def reset_counts(self):
        self.opened_count = self.attempt_count = self.probe_count = self.list_count = self.timer_count = 0
        self.reason_counts = collections.Counter()  # of the opened sessions
        self.departure_counts = collections.Counter()  # by fault
        self.datagram_counts = collections.Counter()

    def add_edges(self, count, *, capacity):
        for index in range(len(self.edges), len(self.edges) + count):
            self.edges.append(Edge(self, f"edge-{index}", capacity))
        self.edges_by_name = {edge.name: edge for edge in self.edges}

    def add_cameras(self, edge, count, create_link=Link):
        first_index = len(self.cameras)
        self.cameras += [Camera(self, f"camera-{first_index + index}", edge, create_link()) for index in range(count)]
        return self.cameras[first_index:]

    async def start_districts(self, camera_counts, *, capacity, create_link=Link):
        """Return once every camera has had the time to open its standby session."""
        self.add_edges(len(camera_counts), capacity=capacity)
        districts = [self.add_cameras(*item, create_link) for item in zip(self.edges, camera_counts, strict=True)]
        await asyncio.sleep(4)
        self.reset_counts()
        return districts

    def measure_on_time_fraction(self, start_s, end_s=math.inf, cameras=None):
        outcomes = [item for camera in cameras or self.cameras for item in camera.outcomes]
        return statistics.fmean(reason is None for time_s, reason in outcomes if start_s <= time_s < end_s)


def run_virtual_fleet(scenario, *arguments, seed=0):
    """Return the result of `await scenario(fleet, *arguments)`."""

    async def run_scenario():
        fleet = VirtualFleet(selector)
        asyncio.get_running_loop().set_exception_handler(lambda loop, context: errors.append(context))
        result = await scenario(fleet, *arguments)
        errors.extend(camera.task.exception() for camera in fleet.cameras if camera.task.done())
        assert not errors
        return result

    selector = _VirtualSelector()
    errors = []
    with contextlib.ExitStack() as stack:
        stack.callback(random.setstate, random.getstate())
        random.seed(seed)
        stack.enter_context(mock.patch("time.monotonic", lambda: selector.now_s))
        stack.enter_context(mock.patch("dpsplit.common.tasks._TICK_PHASE_S", 0))  # or ticks depend on the process ID
        stack.callback(logging.disable, logging.NOTSET)
        logging.disable(logging.WARNING)
        stack.callback(gc.enable)
        gc.disable()
        runner = stack.enter_context(asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selector)))
        return runner.run(run_scenario())
