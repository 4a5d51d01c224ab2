"""Opens and closes a device's sessions. `SessionPair` decides which of them serves, and when another one is needed.

One search runs at a time, for the first of these needs:

1. A primary session, if there is none.
2. The session that `FindSession` has asked for. It replaces the standby.
3. A standby session, if there is none. After a move, that is the one which the move's target had replaced.

A search tries the edge that the current one offers and the home edge, then the others. `edge_search` runs it.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import math
import random
import time
from collections.abc import Callable, Iterator

from msgspec import Struct, structs

from dpsplit.common.errors import DpsplitError, InvalidInputError, PermissionDeniedError, UnavailableError
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.device import transitions
from dpsplit.device.link.edge_search import EdgeDirectory, EdgeSearch
from dpsplit.device.link.edge_session import HEARTBEAT_RETRY_S
from dpsplit.device.link.edge_trial import State
from dpsplit.device.link.state_machine import DeviceStateMachine
from dpsplit.device.problem_log import ProblemLog
from dpsplit.protocol import datagrams, messages
from dpsplit.protocol.datagrams import NO_EDGE_KEY, Kind, ReplyHeader, RequestHeader, compute_edge_key
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import SessionReason
from dpsplit.transport.network import Channel
from dpsplit.transport.rpc_client import generate_backoff_delays
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import refresh_statement

_GRANT_REQUEST_INTERVAL_S = 20.0
# An edge that has answered a probe and is slow to open a session has a queue, and so will the next one.
_OPEN_TIMEOUT_S = 5.0
# An edge has this long, plus twice the time that the session took to open, to answer a heartbeat.
_PROBE_TIMEOUT_S = 1.5
_PROBE_MESSAGE = datagrams.REQUEST_STRUCT.pack(*RequestHeader(Kind.HEARTBEAT, 0))
_HEARTBEAT_KIND = Kind.HEARTBEAT.value
_CLOSE_MESSAGE = datagrams.REQUEST_STRUCT.pack(*RequestHeader(Kind.CLOSE, 0))
# The least time between a search's probes. A device whose edge has just failed uses the short one for a few of them.
_PROBE_INTERVAL_S = 0.25
_URGENT_PROBE_INTERVAL_S = 0.1
_URGENT_PROBE_COUNT = 12
# The head start of a run's first probe. When a fleet starts together, its home edges have a queue.
_FIRST_PROBE_INTERVAL_S = 1.5
# A standby's handshake waits for a random part of this time, so that those of primary sessions come first.
STANDBY_DELAY_S = 1.5
# The time is at least this multiple of the primary's handshakes, which are slow while the edges have queues.
_STANDBY_DELAY_FACTOR = 4
_MAX_STANDBY_DELAY_S = 30.0
# A standby that an offered edge has replaced stays open for this long. An edge keeps it for longer without a heartbeat.
_SUSPENSION_TIMEOUT_S = 2 * datagrams.STANDBY_HEARTBEAT_INTERVAL_S
# By the state in which the device has left its edge, or needs to.
_STATE_REASONS = {
    State.STEADY: SessionReason.SILENCE,  # the edge's host has reported the session's port closed
    State.SILENT: SessionReason.SILENCE,
    State.FAULTY: SessionReason.FAULT,
    State.REFUSING: SessionReason.FAULT,
    State.ASKED: SessionReason.MOVE,
    State.LATE: SessionReason.LATENESS,
}

_logger = logging.getLogger(__name__)


class _Session(Struct):
    number: int
    edge: Endpoint
    identity: Identity | None
    channel: Channel
    latest_version: int = 0  # the highest in the edge's heartbeat replies
    address_token: int = 0  # of the latest of those
    response_time_s: float = 0.0  # of the first


class EdgeLink:
    """Holds a primary session, and a standby one with another edge. Each starts once its edge answers a datagram."""

    def __init__(
        self,
        runtime: Runtime,
        *,
        home_edge: str,
        camera: messages.CameraDescription,
        machine: DeviceStateMachine,
        handle_input: Callable[[transitions.Input], None],
        on_session: Callable[[], None],
        request_grant: Callable[[], None] = lambda: None,
    ) -> None:
        """`on_session` is called after each change of the primary session."""
        self._runtime = runtime
        self._home_edge = home_edge
        self.camera = camera
        self._budget = machine.budget
        self._sessions = machine.sessions
        self._log = machine.log
        self._handle_input = handle_input
        self._on_session = on_session
        self._request_grant = request_grant
        self._next_grant_request_s = -math.inf
        self._problems = ProblemLog(_logger)
        self._directory = EdgeDirectory(runtime)
        self._session_numbers = itertools.count(1)
        self._primary: _Session | None = None
        self._standby: _Session | None = None
        self._suspended: _Session | None = None  # a former standby, which the state machine no longer knows
        self._standby_delay_s = STANDBY_DELAY_S  # before the next search for a standby
        self._standby_reason = SessionReason.FIRST_STANDBY  # of that search
        self._requested_key: int | None = None  # of the `FindSession` that is being served
        self._has_need_changed = asyncio.Event()
        self._response_time_s: float | None = None  # of the latest session's first heartbeat
        self._handshake_duration_s = 0.0  # of the attempts to open a primary session, since the last one started
        self._minimum_version = 0
        self._required_version = 0

    @property
    def edge(self) -> Endpoint | None:
        return self._primary.edge if self._primary else None

    async def check_home_edge(self) -> None:
        """Raise InvalidInputError unless the configuration or the fleet statement names the home edge."""

        def list_names() -> list[str]:
            edges = *self._runtime.configuration.edges, *self._runtime.fleet.get_endpoints(Role.EDGE)
            return list(dict.fromkeys(edge.name for edge in edges))

        if self._home_edge not in list_names():
            await refresh_statement(self._runtime)
        if self._home_edge not in list_names():
            raise InvalidInputError(
                f"the configuration has no edge named {self._home_edge!r}, and no server that answers has published "
                f"one; the edges are {list_names()}"
            )

    async def maintain_session(self, minimum_version: int) -> None:
        """Hold sessions, with edges that have `minimum_version`, until cancelled. The budget must have a grant."""
        self._minimum_version = minimum_version
        try:
            while True:
                self._has_need_changed.clear()
                async with asyncio.TaskGroup() as task_group:
                    search = task_group.create_task(self._meet_need())
                    await self._has_need_changed.wait()
                    search.cancel()
        finally:
            for session in filter(None, (self._standby, self._primary)):
                self._close_channel(session)
            if self._suspended:
                self._suspended.channel.close()
                self._suspended = None

    def perform_command(self, command: transitions.Command) -> None:
        match command:
            case transitions.CloseSession():
                self._close_session(command.session_number)
            case transitions.PromoteStandby():
                self._standby_reason = _STATE_REASONS[command.state]
                self._promote_standby(command.fault)
            case transitions.FindSession():
                self._request_session(command.edge_key)
            case transitions.EndSearch():
                self._request_session(None)
            case transitions.ReportStatement():
                self._runtime.fleet.report_number(command.number)

    def send_datagram(self, datagram: transitions.SendDatagram) -> None:
        session = self._primary
        if session is None or session.number != datagram.session_number:
            session = self._find_session(datagram.session_number)
        if session:
            session.channel.send_message(datagram.plaintext)

    def _request_session(self, edge_key: int | None) -> None:
        """Replace the standby by a session with this edge, or with any for `NO_EDGE_KEY`. None ends that search."""
        self._requested_key = edge_key
        self._has_need_changed.set()

    def _close_session(self, session_number: int, fault: str = "it answers no datagram") -> None:
        session = self._find_session(session_number)
        if session:
            self._problems.log_problem(f"the session with {session.edge.name} has ended: {fault}")
            self._directory.record_failure(session.edge)
            self._close_channel(session)

    def _promote_standby(self, fault: str | None) -> None:
        standby = self._standby
        assert standby is not None
        if self._primary:
            self._directory.record_failure(self._primary.edge)
            if fault:
                self._problems.log_problem(f"{standby.edge.name} takes over from {self._primary.edge.name}: {fault}")
        self._standby = None
        self._replace_primary(standby)

    def leave_edge(self, fault: str) -> None:
        """Move to another edge, if one answers."""
        if self._primary:
            self._problems.log_problem(f"leaving {self._primary.edge.name} if another edge answers: {fault}")
            self._handle_input(transitions.EdgeFailed(fault))

    async def require_version(self, version: int) -> None:
        """Return once no session's edge may lack `version`. It would name an earlier version of the same weights."""

        def list_unconfirmed_sessions() -> list[_Session]:
            return [item for item in (self._standby, self._primary) if item and item.latest_version < version]

        self._required_version = version
        timeout_at_s = time.monotonic() + _PROBE_TIMEOUT_S + 2 * (self._response_time_s or 0)
        while list_unconfirmed_sessions() and time.monotonic() < timeout_at_s:
            for session in list_unconfirmed_sessions():
                session.channel.send_message(_PROBE_MESSAGE)
            await asyncio.sleep(HEARTBEAT_RETRY_S)
        for session in list_unconfirmed_sessions():
            self._close_session(session.number, f"it has not confirmed version {version}")

    def close_revoked_sessions(self) -> None:
        for session in filter(None, (self._standby, self._primary)):
            if session.identity and self._runtime.fleet.is_revoked(session.identity):
                self._close_channel(session)

    def _find_session(self, number: int) -> _Session | None:
        if self._primary and self._primary.number == number:
            return self._primary
        return self._standby if self._standby and self._standby.number == number else None

    def _close_channel(self, session: _Session) -> None:
        """The device's state machine answers the end of a primary session with the promotion of any standby."""
        session.channel.close()
        if session is self._primary:
            self._primary = None
        else:
            self._standby = None
            self._standby_delay_s = 0.0  # the heartbeats' phases have already spread the searches
            self._standby_reason = SessionReason.LOST_STANDBY
        if self._primary is None or self._requested_key is None:  # a search for a replacement goes on
            self._has_need_changed.set()
        self._handle_input(transitions.SessionClosed(session.number))

    def _retire_session(self, session: _Session | None) -> None:
        """Free the edge's capacity once the datagrams that are in flight have arrived."""

        def close_channel(channel: Channel) -> None:
            channel.send_message(_CLOSE_MESSAGE)
            channel.close()

        if session:
            asyncio.get_running_loop().call_later(datagrams.DEADLINE_MS / 1000, close_channel, session.channel)

    def _suspend_standby(self) -> None:
        """Keep the standby's session, so that a move to the edge that replaces it opens no second one."""

        def end_suspension() -> None:
            if self._suspended is session:
                self._suspended = None
                self._retire_session(session)

        session = self._standby
        if session:
            self._retire_session(self._suspended)
            self._suspended = session
            self._standby = None
            asyncio.get_running_loop().call_later(_SUSPENSION_TIMEOUT_S, end_suspension)

    def _resume_standby(self) -> None:
        session = self._suspended
        if session is None or self._primary is None:
            return
        self._suspended = None
        is_revoked = session.identity and self._runtime.fleet.is_revoked(session.identity)
        if is_revoked or session.latest_version < self._required_version:
            self._retire_session(session)
        else:
            self._start_session(session, is_standby=True)

    def _replace_primary(self, session: _Session) -> None:
        self._retire_session(self._primary)
        self._primary = session
        queue_delay_s = min(_STANDBY_DELAY_FACTOR * self._handshake_duration_s, _MAX_STANDBY_DELAY_S)
        self._standby_delay_s = max(STANDBY_DELAY_S, queue_delay_s)
        self._handshake_duration_s = 0.0
        self._on_session()
        self._request_session(None)

    def _start_session(self, session: _Session, *, is_standby: bool) -> None:
        self._response_time_s = session.response_time_s
        is_standby = is_standby and self._primary is not None  # the primary may just have ended
        if is_standby:
            self._retire_session(self._standby)
            self._standby = session
            self._request_session(None)
        else:
            self._standby_reason = SessionReason.FIRST_STANDBY
            self._replace_primary(session)
        edge_key = compute_edge_key(session.edge.name)
        self._handle_input(
            transitions.SessionOpened(
                session.number, is_standby, edge_key, session.response_time_s, session.address_token
            )
        )

    async def _meet_need(self) -> None:
        if self._primary is None:
            async with asyncio.TaskGroup() as task_group:
                listing_task = task_group.create_task(self._directory.follow_accountants())
                await self._search_edges(is_urgent=True)
                listing_task.cancel()
        elif self._requested_key == NO_EDGE_KEY:
            await self._search_edges(is_urgent=True)
        elif self._requested_key is not None:
            await self._accept_offer(self._requested_key)
            self._requested_key = None
        if self._standby is None and not self._has_need_changed.is_set():
            self._resume_standby()
        if self._standby is None and not self._has_need_changed.is_set():
            await asyncio.sleep(self._standby_delay_s * random.uniform(0.2, 1))
            await self._search_edges(is_urgent=False)

    async def _accept_offer(self, edge_key: int) -> None:
        """A full edge refuses. An edge that offers itself has another worker, and ends the present session."""
        edge = await self._find_edge(edge_key)
        if edge and self._primary:
            is_standby = edge.name != self._primary.edge.name
            reason = SessionReason.RETURN if is_standby and edge.name == self._home_edge else SessionReason.OFFER
            session = await self._try_edge(edge, is_standby=is_standby, reason=reason)
            if session:
                if is_standby:
                    self._suspend_standby()
                self._start_session(session, is_standby=is_standby)

    async def _search_edges(self, *, is_urgent: bool) -> None:
        """Return once a session has started."""
        is_standby = self._primary is not None
        reason = self._choose_reason(is_urgent=is_urgent)

        async def open_session(edge: Endpoint) -> Callable[[], None] | None:
            session = await self._try_edge(edge, is_standby=is_standby, reason=reason)
            return functools.partial(self._start_session, session, is_standby=is_standby) if session else None

        async def list_candidates() -> list[Endpoint]:
            if not is_urgent:  # the offered edge may be new
                await self._find_edge(self._get_offered_key())
            return self._list_candidates()

        search = EdgeSearch(
            self._runtime,
            self._directory,
            open_session=open_session,
            on_failure=functools.partial(self._log_failure, is_routine=is_standby),
            home_edge=None if is_standby else self._directory.find_edge(self._get_home_key()),
        )
        delays_s = generate_backoff_delays()
        if not is_urgent:
            delays_s = generate_backoff_delays(first_delay_s=2 * STANDBY_DELAY_S, max_delay_s=_MAX_STANDBY_DELAY_S)
        intervals_s = self._generate_probe_intervals(is_urgent=is_urgent)
        await search.run_passes(list_candidates, intervals_s=intervals_s, delays_s=delays_s)

    def _choose_reason(self, *, is_urgent: bool) -> SessionReason:
        if self._primary is None:
            return SessionReason.START if self._response_time_s is None else SessionReason.OUTAGE
        return _STATE_REASONS[self._sessions.state] if is_urgent else self._standby_reason

    def _generate_probe_intervals(self, *, is_urgent: bool) -> Iterator[float]:
        if self._response_time_s is None:
            yield _FIRST_PROBE_INTERVAL_S
        elif is_urgent:
            yield from [_URGENT_PROBE_INTERVAL_S] * _URGENT_PROBE_COUNT
        yield from itertools.repeat(max(_PROBE_INTERVAL_S, (self._response_time_s or 0) / 2))

    def _get_home_key(self) -> int:
        return self._runtime.fleet.reported_home_edge_key or compute_edge_key(self._home_edge)

    def _get_offered_key(self) -> int:
        return self._sessions.primary.offered_edge_key if self._sessions.primary else NO_EDGE_KEY

    def _list_candidates(self) -> list[Endpoint]:
        return self._directory.list_candidates(
            preferred_keys=[self._get_offered_key(), self._get_home_key()],
            excluded_names=[session.edge.name for session in (self._primary, self._standby) if session],
        )

    async def _find_edge(self, edge_key: int) -> Endpoint | None:
        """Return the offered edge. The current one knows its address, if no statement has published that yet."""
        if self._primary and edge_key != NO_EDGE_KEY and self._directory.find_edge(edge_key) is None:
            await self._directory.fetch_listings_from_edge(self._primary.edge)
        return self._directory.find_edge(edge_key)

    def _log_failure(self, edge: Endpoint, error: Exception, *, is_routine: bool) -> None:
        if is_routine:  # an edge that is down, or that the device has just left, refuses a standby
            _logger.info("no standby session with %s: %s", edge.name, error)
        else:
            self._problems.log_problem(f"no session with {edge.name}: {error}")

    async def _try_edge(self, edge: Endpoint, *, is_standby: bool, reason: SessionReason) -> _Session | None:
        self._directory.record_failure(edge)
        if self._suspended and self._suspended.edge == edge:  # an edge holds one session per device
            self._retire_session(self._suspended)
            self._suspended = None
        is_optional = reason in (SessionReason.OFFER, SessionReason.RETURN)
        started_at_s = time.monotonic()
        ticket = None
        try:
            identity, ticket = await self._request_ticket(
                edge, is_standby=is_standby, is_optional=is_optional, reason=reason
            )
            timeout_s = _PROBE_TIMEOUT_S + 2 * (time.monotonic() - started_at_s)
            session = await self._open_channel(edge, identity, ticket, timeout_s=timeout_s)
        except (DpsplitError, OSError) as error:
            self._log_failure(edge, error, is_routine=is_standby and not is_optional and ticket is None)
            return None
        finally:
            self._handshake_duration_s += (time.monotonic() - started_at_s) * (self._primary is None)
        self._directory.record_success(edge)
        return session

    async def _request_ticket(
        self, edge: Endpoint, *, is_standby: bool, is_optional: bool, reason: SessionReason
    ) -> tuple[Identity | None, messages.SessionTicket]:
        assert self._budget.grant is not None
        request = messages.OpenSessionRequest(
            grant=self._budget.grant,
            home_edge=self._home_edge,
            camera=structs.replace(self.camera, is_in_gap=self._primary is None and self._log.is_unanswered),
            minimum_version=max(self._minimum_version, self._required_version),
            is_optional=is_optional,
            is_standby=is_standby,
            joins_rounds=not self._runtime.configuration.rounds_disabled_reason,
            reason=reason,
        )
        try:
            return await self._runtime.client.call_identified_method(
                edge, messages.OPEN_SESSION, request, timeout_s=_OPEN_TIMEOUT_S
            )
        except PermissionDeniedError:  # a rotation may have retired the key that signed the grant
            if time.monotonic() >= self._next_grant_request_s:
                self._next_grant_request_s = time.monotonic() + _GRANT_REQUEST_INTERVAL_S
                self._request_grant()
            raise

    async def _open_channel(
        self, edge: Endpoint, identity: Identity | None, ticket: messages.SessionTicket, *, timeout_s: float
    ) -> _Session:
        loop = asyncio.get_running_loop()
        number = next(self._session_numbers)
        has_answered = asyncio.Event()

        def receive_message(plaintext: bytes) -> None:
            if plaintext and plaintext[0] == _HEARTBEAT_KIND and len(plaintext) == datagrams.REPLY_STRUCT.size:
                header = ReplyHeader._make(datagrams.REPLY_STRUCT.unpack(plaintext))
                self._runtime.fleet.report_number(header.statement_number)
                session.latest_version = max(session.latest_version, header.latest_version)
                session.address_token = header.address_token
                has_answered.set()
            self._handle_input(transitions.DatagramReceived(number, plaintext))

        def report_broken_channel() -> None:
            """A send can call this while the driver performs actions."""
            loop.call_soon(self._close_session, number)

        channel = self._runtime.network.open_channel(edge, ticket, receive_message, report_broken_channel)
        session = _Session(number, edge, identity, channel)
        started_at_s = time.monotonic()
        with contextlib.ExitStack() as stack:
            stack.callback(channel.close)
            while not has_answered.is_set():
                if time.monotonic() > started_at_s + timeout_s:
                    raise UnavailableError(f"UDP port {ticket.datagram_port} of {edge.host} does not answer")
                channel.send_message(_PROBE_MESSAGE)
                await wait_with_timeout(has_answered.wait(), HEARTBEAT_RETRY_S)
            if session.latest_version < self._required_version:  # raised during the handshake
                raise UnavailableError(f"{edge.name} lacks version {self._required_version}")
            stack.pop_all()
        session.response_time_s = time.monotonic() - started_at_s
        return session
