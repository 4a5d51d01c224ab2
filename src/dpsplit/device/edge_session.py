"""One session of a device with an edge: what the device has measured of it, and its heartbeats. No I/O."""

import math

from msgspec import Struct

from dpsplit.device.budget import Budget
from dpsplit.device.transitions import Action, SendDatagram, SessionOpened
from dpsplit.privacy.release import Release
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.datagrams import (
    DEADLINE_MS,
    HEARTBEAT_INTERVAL_S,
    MAX_EDGE_LATENCY_MS,
    MAX_ROUND_TRIP_MS,
    NO_EDGE_KEY,
    REQUEST_STRUCT,
    REQUEST_SUFFIX_STRUCT,
    STANDBY_HEARTBEAT_INTERVAL_S,
    EdgeState,
    Kind,
    ReplyHeader,
    RequestHeader,
)

# The least time between two heartbeats of which the first has no reply.
HEARTBEAT_RETRY_S = 0.25
# The gain of the estimators, and the timeout's multiple of the deviation, are TCP's (RFC 6298).
_SMOOTHING_FACTOR = 1 / 8
_DEVIATION_FACTOR = 4.0
_MIN_TIMEOUT_MARGIN_S = 0.02
# The estimates stay at most this far above their latest sample, so that they recover at once from a stall.
_MAX_TIMEOUT_FACTOR = 3.0
_MAX_TIMEOUT_EXCESS_S = 0.15
_MAX_ROUND_TRIP_EXCESS_S = 0.04
# A window ends after this time, if it has this many outcomes.
_WINDOW_DURATION_S = 0.9
_MIN_WINDOW_OUTCOME_COUNT = 3
_MAX_UNANSWERED_HEARTBEAT_COUNT = 32  # whose times are kept
_pack_suffix = REQUEST_SUFFIX_STRUCT.pack


class Window(Struct, gc=False):
    """The outcomes of a primary session's releases during about a second."""

    ends_at_s: float
    timely_count: int = 0
    late_count: int = 0  # served after the deadline
    shed_count: int = 0  # refused for load, which the edge knows of
    failed_count: int = 0  # unanswered at the deadline, or refused for another reason


class EdgeSession:
    """Sends nothing from the frame path but a `Release`. A session whose `epoch` is 0 is a standby."""

    __slots__ = (
        "_actions",
        "_budget",
        "_deviation_s",
        "_heartbeat_sent_at_s",
        "_heartbeat_sequence",
        "_heartbeat_times_s",
        "_late_percent",
        "_response_time_s",
        "_round_trip_ms",
        "address_token",
        "answered_request_s",
        "covered_total",
        "edge_key",
        "edge_state",
        "epoch",
        "number",
        "offered_edge_key",
        "round_trip_s",
        "sent_at_s",
        "silent_since_s",
        "statement_number",
        "timely_count",
        "timeout_s",
        "usual_suffix",
        "window",
    )

    def __init__(self, opened: SessionOpened, budget: Budget, actions: list[Action], now_s: float) -> None:
        self._budget = budget
        self._actions = actions
        self.number = opened.session_number
        self.edge_key = opened.edge_key
        self.epoch = 0
        # As the edge's latest reply stated them.
        self.edge_state: int = EdgeState.OPEN
        self.offered_edge_key = NO_EDGE_KEY
        self.address_token = opened.address_token
        self.covered_total = 0
        self.statement_number = 0
        # The response time includes the time on the edge, and the round trip does not.
        self.round_trip_s = opened.response_time_s
        self._response_time_s = opened.response_time_s
        self._deviation_s = opened.response_time_s / 4
        self.timeout_s = opened.response_time_s + max(opened.response_time_s, _MIN_TIMEOUT_MARGIN_S)
        self.sent_at_s = now_s  # of the latest request
        self.answered_request_s = -math.inf  # when the newest answered request was sent
        self.silent_since_s = (
            math.inf
        )  # when the oldest overdue release or unanswered heartbeat after that one was sent
        self.window = Window(now_s + _WINDOW_DURATION_S)
        self.timely_count = 0  # of that window, which gets it at its end
        # The end of the latest reply's header, while a timely reply with the same bytes would change nothing else.
        self.usual_suffix: bytes | None = None
        # What requests state. Both change only at a window's end.
        self._round_trip_ms = 0
        self._late_percent = 0
        self._heartbeat_sequence = 0
        self._heartbeat_sent_at_s = -math.inf
        self._heartbeat_times_s: dict[int, float] = {}  # by sequence, of those without a reply

    @property
    def unanswered_heartbeat_count(self) -> int:
        return len(self._heartbeat_times_s)

    def is_overdue(self, now_s: float) -> bool:
        return now_s >= self.silent_since_s + self.timeout_s

    def start_epoch(self, epoch: int, now_s: float) -> None:
        self.epoch = epoch
        self.window = Window(now_s + _WINDOW_DURATION_S)
        self.send_heartbeat(now_s)

    def send_release(
        self, header_prefix: bytes, release: Release | None, epoch: int, deadline_s: float, now_s: float
    ) -> None:
        """The header states the time that the network's round trip leaves for the edge."""
        if type(release) is not Release:
            raise TypeError(f"only a Release may be sent, got {type(release).__name__}")
        remaining_ms = int((deadline_s - now_s - self.round_trip_s) * 1000.0)
        if not 0 <= remaining_ms <= DEADLINE_MS:
            remaining_ms = 0 if remaining_ms < 0 else DEADLINE_MS
        suffix = _pack_suffix(epoch, remaining_ms, self.address_token, self._round_trip_ms, self._late_percent)
        self._actions.append(SendDatagram(header_prefix + suffix + release.payload, self.number))
        self.sent_at_s = now_s

    def send_heartbeat(self, now_s: float) -> int:
        """Ask for a reply, and present the grant if the edge has not acknowledged it. Return the sequence number."""
        is_covered = self.covered_total >= self._budget.granted_total
        body = b"" if is_covered else encode_message(self._budget.grant)
        return self.send_control_message(Kind.HEARTBEAT, body, now_s)

    def send_control_message(self, kind: Kind, body: bytes, now_s: float) -> int:
        self._heartbeat_sequence += 1
        if len(self._heartbeat_times_s) < _MAX_UNANSWERED_HEARTBEAT_COUNT:
            self._heartbeat_times_s[self._heartbeat_sequence] = now_s
        self._heartbeat_sent_at_s = now_s
        self.usual_suffix = None
        self.sent_at_s = now_s
        self.silent_since_s = min(self.silent_since_s, now_s)
        header = RequestHeader(
            kind, self._heartbeat_sequence, session_epoch=self.epoch, address_token=self.address_token
        )
        self._actions.append(SendDatagram(REQUEST_STRUCT.pack(*header) + body, self.number))
        return self._heartbeat_sequence

    def send_due_heartbeat(self, now_s: float) -> None:
        """A session whose releases are answered needs none."""
        if self.is_overdue(now_s) or self.covered_total < self._budget.granted_total:
            retry_interval_s = min(max(HEARTBEAT_RETRY_S, self.timeout_s), 2 * HEARTBEAT_INTERVAL_S)
            is_due = now_s >= self._heartbeat_sent_at_s + retry_interval_s
        else:
            is_due = now_s >= self.sent_at_s + (HEARTBEAT_INTERVAL_S if self.epoch else STANDBY_HEARTBEAT_INTERVAL_S)
        if is_due:
            self.send_heartbeat(now_s)

    def receive_header(self, header: ReplyHeader, now_s: float) -> None:
        self.silent_since_s = math.inf
        self.covered_total = header.covered_total
        self.edge_state = header.edge_state
        self.address_token = header.address_token
        self.statement_number = header.statement_number
        self.offered_edge_key = header.offered_edge_key
        if self._heartbeat_times_s:
            self._settle_heartbeats(header, now_s)

    def _settle_heartbeats(self, header: ReplyHeader, now_s: float) -> None:
        if header.kind != Kind.RELEASE and header.sequence in self._heartbeat_times_s:
            self.record_response(self._heartbeat_times_s.pop(header.sequence), header.edge_latency_ms, now_s)
        self._heartbeat_times_s = {
            sequence: sent_at_s
            for sequence, sent_at_s in self._heartbeat_times_s.items()
            if sent_at_s >= self.answered_request_s
        }

    def record_response(self, sent_at_s: float, edge_latency_ms: int, now_s: float) -> None:
        """Take the reply to a request that was sent only once in this session."""
        if sent_at_s > self.answered_request_s:
            self.answered_request_s = sent_at_s
        sample_s = now_s - sent_at_s
        error_s = sample_s - self._response_time_s
        self._response_time_s += _SMOOTHING_FACTOR * error_s
        self._deviation_s += _SMOOTHING_FACTOR * (abs(error_s) - self._deviation_s)
        margin_s = _DEVIATION_FACTOR * self._deviation_s
        timeout_s = self._response_time_s + (margin_s if margin_s > _MIN_TIMEOUT_MARGIN_S else _MIN_TIMEOUT_MARGIN_S)
        max_timeout_s = _MAX_TIMEOUT_FACTOR * sample_s + _MAX_TIMEOUT_EXCESS_S
        self.timeout_s = timeout_s if timeout_s < max_timeout_s else max_timeout_s
        if edge_latency_ms < MAX_EDGE_LATENCY_MS:
            sample_s -= edge_latency_ms * 0.001
            round_trip_s = self.round_trip_s + _SMOOTHING_FACTOR * (sample_s - self.round_trip_s)
            max_round_trip_s = sample_s + _MAX_ROUND_TRIP_EXCESS_S
            self.round_trip_s = round_trip_s if round_trip_s < max_round_trip_s else max_round_trip_s

    def record_ambiguous_response(self, sent_at_s: float, now_s: float) -> None:
        """The reply may answer either transmission. A longer timeout lets the next request measure (Karn's rule)."""
        self.answered_request_s = max(self.answered_request_s, sent_at_s)
        self.timeout_s = max(self.timeout_s, now_s - sent_at_s + _MIN_TIMEOUT_MARGIN_S)

    def end_window(self, now_s: float) -> Window | None:
        """Return the window if it is complete, and state its result in the following requests."""
        window = self.window
        window.timely_count = self.timely_count
        outcome_count = window.timely_count + window.late_count + window.shed_count + window.failed_count
        if now_s < window.ends_at_s or outcome_count < _MIN_WINDOW_OUTCOME_COUNT:
            return None
        self._late_percent = 100 - 100 * window.timely_count // outcome_count
        self._round_trip_ms = min(max(1, round(self.round_trip_s * 1000)), MAX_ROUND_TRIP_MS)
        self.window = Window(now_s + _WINDOW_DURATION_S)
        self.timely_count = 0
        return window
