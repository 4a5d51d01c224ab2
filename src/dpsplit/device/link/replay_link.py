"""Uploads the segments of a `ReleaseLog` to the edge of the primary session, one at a time and below live traffic.

A device calls only an edge whose replies invite it. The edge's permit admits an upload, and gives the time from which
its releases are dated. A segment stays on the device until a feed service has stored the report with its counts. If
another edge or run answers before, it is sent again.
"""

import asyncio
import logging
import math
import random
import time
from collections.abc import Callable
from typing import NamedTuple, NoReturn

from msgspec import structs

from dpsplit.common.errors import DpsplitError, InvalidInputError, UnavailableError
from dpsplit.common.tasks import run_concurrently
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.device.link.board import get_suspended_s
from dpsplit.device.link.release_log import SEAL_INTERVAL_S
from dpsplit.device.link.state_machine import DeviceStateMachine
from dpsplit.device.problem_log import ProblemLog
from dpsplit.protocol.datagrams import MAX_REPLAY_INVITATION, EdgeState
from dpsplit.protocol.messages import CameraDescription
from dpsplit.protocol.replay_messages import (
    MAX_REPLAY_AGE_S,
    REPLAY_SEGMENT,
    REQUEST_REPLAY_PERMIT,
    PermitRequest,
    ReplayRequest,
    ReportPosition,
    Segment,
)
from dpsplit.transport.rpc_client import generate_backoff_delays
from dpsplit.transport.runtime import Runtime

# The upload's rate, in multiples of the rate at which the segment's releases were created.
_MAX_SPEED = 32.0
_FIRST_SPEED = 8.0  # about 130 kbit/s at 15 frames/s
_MIN_SPEED = 2.0
_SPEED_INCREASE_FACTOR = 1.5
_MIN_BYTE_RATE = 8000
# An upload that lengthens the live releases' round trip by this much has filled a queue, so the speed is halved.
# Above the first speed, that upload is also abandoned.
_MAX_ROUND_TRIP_INCREASE_S = 0.02
_ROUND_TRIP_POLL_INTERVAL_S = 0.1
# A permit that took longer would misdate the releases by up to that time.
_MAX_PERMIT_DURATION_S = 3.0
_PROCESSING_TIMEOUT_S = 20.0
_FIRST_RETRY_DELAY_S = 4.0  # by which a feed service has usually stored a segment
_MAX_RETRY_DELAY_S = 30.0
_EDGE_POLL_INTERVAL_S = 4.0
_MIN_IDLE_DURATION_S = 2.0  # and at least three frames

_logger = logging.getLogger(__name__)


class _AcceptedSegment(NamedTuple):
    segment: Segment
    position: ReportPosition


def _get_boot_time_s() -> float:
    """Return the time on the clock of `DeviceStateMachine.log_release`."""
    return time.monotonic() + round(get_suspended_s())


class ReplayLink:
    def __init__(
        self,
        runtime: Runtime,
        machine: DeviceStateMachine,
        *,
        get_edge: Callable[[], Endpoint | None],
        get_camera: Callable[[], CameraDescription],
    ) -> None:
        self._runtime = runtime
        self._machine = machine
        self._log = machine.log
        self._get_edge = get_edge
        self._get_camera = get_camera
        self._problems = ProblemLog(_logger)
        self._has_gap = asyncio.Event()
        self._has_segments = asyncio.Event()
        self._segments = self._log.segments  # to which `_accepted` belongs; the log replaces them when it discards
        self._accepted: list[_AcceptedSegment] = []
        self._speed = _FIRST_SPEED
        self._min_approval_serial = runtime.fleet.min_approval_serial
        runtime.fleet.add_listener(self._follow_statement)

    def report_gap(self) -> None:
        self._has_gap.set()

    async def replay_gaps(self) -> None:
        """Run until cancelled. Without a gap, it sets no timer and makes no call."""
        await run_concurrently(self._seal_gaps(), self._upload_gaps())

    def _follow_statement(self) -> None:
        """A withdrawal of approvals may concern the weights of any queued release."""
        fleet = self._runtime.fleet
        if fleet.statement.is_offloading_stopped or fleet.min_approval_serial > self._min_approval_serial:
            self._log.discard_releases()
        self._min_approval_serial = fleet.min_approval_serial

    async def _seal_gaps(self) -> NoReturn:
        """The random interval keeps this work away from the slots' times."""
        log = self._log
        while True:
            await self._has_gap.wait()
            idle_duration_s = max(_MIN_IDLE_DURATION_S, 3 / self._machine.budget.limits.fps)
            newest_sequence = log.newest_sequence
            released_at_s = time.monotonic()
            while not log.end_alert():
                await asyncio.sleep(SEAL_INTERVAL_S * random.uniform(0.5, 1))
                if log.newest_sequence != newest_sequence:
                    newest_sequence = log.newest_sequence
                    released_at_s = time.monotonic()
                log.seal_segments(is_idle=time.monotonic() > released_at_s + idle_duration_s)
                if log.queued_count:
                    self._has_segments.set()
            self._has_gap.clear()

    async def _upload_gaps(self) -> NoReturn:
        while True:
            await self._has_segments.wait()
            self._speed = _FIRST_SPEED
            delays_s = generate_backoff_delays(first_delay_s=_FIRST_RETRY_DELAY_S, max_delay_s=_MAX_RETRY_DELAY_S)
            while self._log.queued_count:
                edge = await self._wait_for_invitation()
                while edge and await self._try_edge(edge):
                    delays_s = generate_backoff_delays(
                        first_delay_s=_FIRST_RETRY_DELAY_S, max_delay_s=_MAX_RETRY_DELAY_S
                    )
                    edge = self._find_ready_edge() if self._segments else None
                await asyncio.sleep(next(delays_s) if self._log.queued_count else 0)
            self._has_segments.clear()

    async def _wait_for_invitation(self) -> Endpoint | None:
        """Return the edge to ask, or None if the queue has been discarded."""
        while self._log.queued_count:
            edge = self._find_ready_edge()
            primary = self._machine.sessions.primary
            if edge and primary and random.random() * MAX_REPLAY_INVITATION < primary.replay_invitation:
                return edge
            await asyncio.sleep(1 if edge else _EDGE_POLL_INTERVAL_S * random.uniform(0.5, 1))
        return None

    def _find_ready_edge(self) -> Endpoint | None:
        """Return the primary session's edge, if that invites replays, answers, and has refused no release for load.

        Without its lease, this run may have been replaced by another board's. A statement that the device has yet to
        fetch may end the replay.
        """
        now_s = time.monotonic()
        sessions = self._machine.sessions
        primary = sessions.primary
        if primary is None or not primary.replay_invitation:
            return None
        if primary.edge_state >= EdgeState.SHEDDING or primary.is_overdue(now_s):
            return None
        if (self._runtime.fleet.reported_number or 0) > self._runtime.fleet.statement.number:
            return None
        if sessions.backoff and not sessions.backoff.has_recovered(now_s):
            return None
        return self._get_edge() if now_s < self._machine.budget.lease_ends_at_s else None

    async def _try_edge(self, edge: Endpoint) -> bool:
        """Return whether the edge has accepted a segment."""
        if self._segments is not self._log.segments:
            self._segments = self._log.segments
            self._accepted = []
        grant = self._machine.budget.grant
        assert grant is not None, "the end of an incarnation discards its releases"
        requested_at_s = _get_boot_time_s()
        try:
            request = PermitRequest(grant, has_segment=bool(self._segments))
            permit = await self._runtime.client.call_method(edge, REQUEST_REPLAY_PERMIT, request)
            permitted_at_s = _get_boot_time_s()
            if permit.is_stopped:
                self._log.discard_releases()
            if self._segments is not self._log.segments:
                return False
            self._confirm_segments(permit.stored_position)
            is_timely = permitted_at_s < requested_at_s + _MAX_PERMIT_DURATION_S
            if permit.permit_time_s is None or not (is_timely and self._segments):
                return False
            await self._replay_segment(edge, permit.permit_time_s, permitted_at_s)
        except DpsplitError as error:
            self._problems.log_problem(f"the replay of {self._log.queued_count} releases waits: {error}")
            return False
        return True

    def _confirm_segments(self, stored: ReportPosition) -> None:
        accepted = self._accepted
        self._accepted = []
        for item in accepted:
            if item.position.run_id != stored.run_id:
                self._segments.appendleft(item.segment)
            elif item.position.number <= stored.number:
                self._log.remove_segment(item.segment)
            else:
                self._accepted.append(item)
        if accepted and not self._log.queued_count:
            _logger.info("the feed has stored every replayed release")

    async def _replay_segment(self, edge: Endpoint, permit_time_s: float, permitted_at_s: float) -> None:
        """A segment that fails goes last, so that it blocks no other."""
        segment = self._segments.popleft()
        releases = segment.read_releases().copy()
        releases["time_s"] = (releases["time_s"] - permitted_at_s).round(3)
        grant = self._machine.budget.grant
        assert grant is not None
        try:
            if releases["time_s"][0] < -MAX_REPLAY_AGE_S:
                raise InvalidInputError(f"they are older than {MAX_REPLAY_AGE_S} s")
            dated_segment = structs.replace(segment, releases=releases.tobytes())
            request = ReplayRequest(grant, self._get_camera(), permit_time_s, dated_segment)
            position = await self._send_request(edge, request, len(releases) / self._machine.budget.limits.fps)
        except InvalidInputError as error:
            _logger.error("%d releases are not replayed: %s", segment.counted_release_count, error)
            if self._segments is self._log.segments:
                self._log.remove_segment(segment)
        except DpsplitError:
            self._segments.append(segment)
            raise
        else:
            self._accepted.append(_AcceptedSegment(segment, position))

    async def _send_request(self, edge: Endpoint, request: ReplayRequest, duration_s: float) -> ReportPosition:
        """The kernel paces the upload, so a live release waits behind few of its packets."""
        size_bytes = len(request.segment.releases) + len(request.segment.payloads)
        byte_rate = max(_MIN_BYTE_RATE, math.ceil(self._speed * size_bytes / duration_s))
        timeout_s = _PROCESSING_TIMEOUT_S + 2 * size_bytes / byte_rate
        call = asyncio.ensure_future(
            self._runtime.client.call_method(edge, REPLAY_SEGMENT, request, timeout_s=timeout_s, byte_rate=byte_rate)
        )
        primary = self._machine.sessions.primary
        max_round_trip_s = (primary.round_trip_s if primary else 0) + _MAX_ROUND_TRIP_INCREASE_S
        has_delayed_releases = False
        try:
            while not call.done():
                if self._segments is not self._log.segments:
                    raise UnavailableError("the queue was discarded during an upload")
                await asyncio.wait([call], timeout=_ROUND_TRIP_POLL_INTERVAL_S)
                has_delayed_releases |= primary is None or primary.round_trip_s > max_round_trip_s
                if has_delayed_releases and self._speed > _FIRST_SPEED and not call.done():
                    self._speed = max(self._speed / 2, _FIRST_SPEED)
                    raise UnavailableError(f"an upload at {byte_rate} bytes/s has delayed the live releases")
        finally:
            call.cancel()
        speed = self._speed / 2 if has_delayed_releases else self._speed * _SPEED_INCREASE_FACTOR
        self._speed = min(max(speed, _MIN_SPEED), _MAX_SPEED)
        return call.result()
