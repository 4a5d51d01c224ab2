"""The state of a device's session with an edge: heartbeats, round-trip estimates, and the edge's health. No I/O."""

import math

from dpsplit.device.budget import Budget
from dpsplit.device.transitions import Action, CloseSession, LeaveEdge, SendDatagram
from dpsplit.privacy.release import Release
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.datagrams import (
    DEADLINE_MS,
    HEARTBEAT_INTERVAL_S,
    REQUEST_STRUCT,
    Kind,
    ReplyHeader,
    RequestHeader,
    Status,
)

MAX_MISSED_HEARTBEAT_COUNT = 4
# This many unanswered releases show a dead edge as well as two heartbeats do, and save their 0.5 s.
_MIN_MISSED_RELEASE_COUNT = 10
# A host limits its rate of "port unreachable" errors, so most devices detect a killed edge by heartbeats alone.
HEARTBEAT_RETRY_S = 0.25
MAX_UNSERVED_S = 2.0
_MIN_UNSERVED_COUNT = 3
_MIN_RETRY_MARGIN_S = 0.02
_SMOOTHING_FACTOR = 1 / 8


class EdgeSession:
    """Sends nothing from the frame path but a `Release`. Late replies alone never cause a failover."""

    def __init__(self, budget: Budget, actions: list[Action]) -> None:
        self._budget = budget
        self._actions = actions
        self._silent_interval_count = 0
        self._covered_total = 0
        self._heartbeat_sequence = 0
        self._heartbeat_sent_at_s = 0.0
        self._unserved_count = 0
        self._unserved_since_s = 0.0
        self._refusal_status: int | None = None
        self._response_time_s = 0.05
        self._response_deviation_s = 0.01
        self.round_trip_s = 0.0
        self.number: int | None = None  # None without a session
        self.is_stopped = False
        self.timer_s = math.inf

    @property
    def retry_timeout_s(self) -> float:
        return self._response_time_s + max(4 * self._response_deviation_s, _MIN_RETRY_MARGIN_S)

    def open_session(self, number: int, now_s: float) -> None:
        self.number, self._covered_total, self._silent_interval_count, self._unserved_count = number, 0, 0, 0
        self.check_heartbeat(now_s)

    def close_session(self) -> None:
        self.number, self.timer_s = None, math.inf

    def send_release(self, header: RequestHeader, release: Release, timeout_at_s: float, now_s: float) -> None:
        """Send, if a session is open, with the time that remains for the edge after the network's round trip."""
        if not isinstance(release, Release):
            raise TypeError(f"only a Release may be sent, got {type(release).__name__}")
        if self.number is None:
            return
        remaining_ms = min(max(0, int((timeout_at_s - now_s - self.round_trip_s) * 1000)), DEADLINE_MS)
        self._actions.append(
            SendDatagram(REQUEST_STRUCT.pack(*header[:-2], self.number, remaining_ms) + release.payload)
        )
        if not self._unserved_count:
            self._unserved_since_s, self._refusal_status = now_s, None
        self._unserved_count += 1

    def send_heartbeat(self, now_s: float) -> None:
        """Ask for a reply, and present the grant if the edge has not acknowledged it."""
        is_covered = self._covered_total >= self._budget.granted_total
        self.send_control_message(Kind.HEARTBEAT, b"" if is_covered else encode_message(self._budget.grant), now_s)

    def send_control_message(self, kind: Kind, body: bytes, now_s: float) -> None:
        if self.number is not None:
            self._heartbeat_sequence += 1
            self._heartbeat_sent_at_s = now_s
            header = REQUEST_STRUCT.pack(*RequestHeader(kind, self._heartbeat_sequence, session_epoch=self.number))
            self._actions.append(SendDatagram(header + body))

    def check_heartbeat(self, now_s: float) -> None:
        """Count intervals, not time, so that a pause of this process is not taken for the edge's silence."""
        has_missed_releases = self._unserved_count >= _MIN_MISSED_RELEASE_COUNT
        if self._silent_interval_count + 2 * has_missed_releases > MAX_MISSED_HEARTBEAT_COUNT:
            self.close_session()
            self._actions.append(CloseSession())
            return
        if self._silent_interval_count or self._covered_total < self._budget.granted_total:
            self.send_heartbeat(now_s)
        self.timer_s = now_s + (HEARTBEAT_RETRY_S if self._silent_interval_count else HEARTBEAT_INTERVAL_S)
        self._silent_interval_count += 1
        if self._unserved_count >= _MIN_UNSERVED_COUNT and now_s >= self._unserved_since_s + MAX_UNSERVED_S:
            self._unserved_count = 0
            answer = next((status.name.lower() for status in Status if status == self._refusal_status), "none")
            self._actions.append(LeaveEdge(f"it has served no release for {MAX_UNSERVED_S:g} s (answer: {answer})"))

    def receive_header(self, header: ReplyHeader, now_s: float) -> None:
        self._silent_interval_count = 0
        self._covered_total = header.covered_total
        self.is_stopped = header.status == Status.STOPPED
        if header.kind != Kind.RELEASE:
            if header.sequence == self._heartbeat_sequence:
                self.record_response_time(now_s - self._heartbeat_sent_at_s, header)
        elif header.status == Status.OK or self.is_stopped:
            self._unserved_count = 0
        else:
            self._refusal_status = header.status
        if header.should_move:
            self._actions.append(LeaveEdge(None))

    def record_response_time(self, response_time_s: float, header: ReplyHeader) -> None:
        """Take the time from a request's only transmission to its reply."""
        response_time_s = min(response_time_s, DEADLINE_MS / 1000)
        round_trip_s = max(0, response_time_s - header.edge_latency_ms / 1000)
        self.round_trip_s += _SMOOTHING_FACTOR * (round_trip_s - self.round_trip_s)
        error_s = response_time_s - self._response_time_s
        self._response_time_s += _SMOOTHING_FACTOR * error_s
        self._response_deviation_s += _SMOOTHING_FACTOR * (abs(error_s) - self._response_deviation_s)
