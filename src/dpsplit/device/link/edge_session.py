"""One session of a device with an edge: what the device has measured of it, and its heartbeats. No I/O."""

import ctypes
import math
from typing import Annotated

from dpsplit.common.flat_objects import FlatObject, declare_fields
from dpsplit.device.link.budget import Budget
from dpsplit.device.link.pending_slot import PendingSlot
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
    STANDBY_HEARTBEAT_INTERVAL_S,
    EdgeState,
    Kind,
    ReplyHeader,
    RequestHeader,
    Status,
)
from dpsplit.protocol.timeliness import OUTCOME_COUNT, OUTCOME_MODULUS, Outcome

# The least time between two heartbeats of which the first has no reply.
HEARTBEAT_RETRY_S = 0.25
_BUSY_LATE_PERCENT = 5  # above which a device defers a download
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
_RELEASE_KIND = Kind.RELEASE.value
# A late reply is attributed to the phase that exceeds its usual limit the most.
_MAX_NETWORK_TIME_S = 0.11
_MAX_EDGE_TIME_S = 0.015
_MIN_REMAINING_TIME_S = 0.1  # from a transmission to its deadline; a short round trip lets a slot wait this long


def _find_slowest_phase(slot: PendingSlot, edge_latency_ms: int, now_s: float) -> int:
    """Return the `Outcome` of a late reply. The edge's latency is capped, so at the cap it is the cause."""
    edge_time_s = edge_latency_ms * 0.001
    edge_excess_s = edge_time_s - _MAX_EDGE_TIME_S
    link_excess_s = now_s - slot.sent_at_s - edge_time_s - _MAX_NETWORK_TIME_S
    board_excess_s = _MIN_REMAINING_TIME_S - (slot.deadline_s - slot.sent_at_s)
    if edge_latency_ms == MAX_EDGE_LATENCY_MS or edge_excess_s > max(link_excess_s, board_excess_s):
        return Outcome.EDGE.value
    return Outcome.LINK.value if link_excess_s > board_excess_s else Outcome.BOARD.value


def encode_request(header: RequestHeader, body: bytes) -> bytes:
    return REQUEST_STRUCT.pack(*header) + body


@declare_fields
class Window(FlatObject):
    """The outcomes of a primary session's releases during about a second."""

    ends_at_s: float
    timely_count: int
    late_count: int  # served after the deadline
    shed_count: int  # refused for load, which the edge knows of
    failed_count: int  # unanswered at the deadline, or refused for another reason

    @property
    def outcome_count(self) -> int:
        return self.timely_count + self.late_count + self.shed_count + self.failed_count

    def is_complete(self, now_s: float) -> bool:
        return now_s >= self.ends_at_s and self.outcome_count >= _MIN_WINDOW_OUTCOME_COUNT

    def reset_counts(self, now_s: float) -> None:
        self.ends_at_s = now_s + _WINDOW_DURATION_S
        self.timely_count = 0
        self.late_count = 0
        self.shed_count = 0
        self.failed_count = 0


@declare_fields
class EdgeSession(FlatObject):
    """Sends nothing from the frame path but a `Release`. A session whose `epoch` is 0 is a standby."""

    _budget: Budget
    _actions: list[Action]
    number: int
    epoch: int
    # As the edge's latest reply stated them.
    edge_state: int
    offered_edge_key: int
    replay_invitation: int
    address_token: int
    covered_total: Annotated[int, ctypes.c_uint64]
    statement_number: Annotated[int, ctypes.c_uint64]
    # The response time includes the time on the edge, and the round trip does not.
    round_trip_s: float
    _response_time_s: float
    _deviation_s: float
    timeout_s: float
    sent_at_s: float  # of the latest request
    answered_request_s: float  # when the newest answered request was sent
    silent_since_s: float  # when the oldest overdue release or unanswered heartbeat after that one was sent
    window: Window
    is_usual: bool  # its latest reply served a request, and nothing has needed a heartbeat or a trial since
    _outcome_counts: Annotated[list[int], ctypes.c_int64 * OUTCOME_COUNT]
    # What requests state. These change only at a window's end.
    _round_trip_ms: int
    _late_percent: int
    _stated_outcome_counts: Annotated[list[int], ctypes.c_int64 * OUTCOME_COUNT]
    _heartbeat_sequence: int
    _heartbeat_sent_at_s: float
    unanswered_heartbeat_count: int  # the used length of the next two
    _unanswered_sequences: Annotated[list[int], ctypes.c_int64 * _MAX_UNANSWERED_HEARTBEAT_COUNT]
    _unanswered_times_s: Annotated[list[float], ctypes.c_double * _MAX_UNANSWERED_HEARTBEAT_COUNT]

    def __init__(self, opened: SessionOpened, budget: Budget, actions: list[Action], now_s: float) -> None:
        self._budget = budget
        self._actions = actions
        self.number = opened.session_number
        self.edge_key = opened.edge_key
        self.edge_state = EdgeState.OPEN
        self.offered_edge_key = NO_EDGE_KEY
        self.address_token = opened.address_token
        self.round_trip_s = opened.response_time_s
        self._response_time_s = opened.response_time_s
        self._deviation_s = opened.response_time_s / 4
        self.timeout_s = opened.response_time_s + max(opened.response_time_s, _MIN_TIMEOUT_MARGIN_S)
        self.sent_at_s = now_s
        self.answered_request_s = -math.inf
        self.silent_since_s = math.inf
        self.window = Window()
        self.window.reset_counts(now_s)
        self._heartbeat_sent_at_s = -math.inf

    @property
    def is_covered(self) -> bool:
        """Whether the edge has acknowledged the device's grant."""
        return self.covered_total >= self._budget.granted_total

    def is_overdue(self, now_s: float) -> bool:
        return now_s >= self.silent_since_s + self.timeout_s

    def start_epoch(self, epoch: int, now_s: float) -> None:
        self.epoch = epoch
        self.window.reset_counts(now_s)
        self.send_heartbeat(now_s)

    def send_release(self, slot: PendingSlot, epoch: int, now_s: float) -> None:
        release = slot.release
        if type(release) is not Release:
            raise TypeError(f"only a Release may be sent, got {type(release).__name__}")
        self._send_request(self.start_release(slot, epoch, now_s), release.payload)

    def start_release(self, slot: PendingSlot, epoch: int, now_s: float) -> RequestHeader:
        """The header states the time that the network's round trip leaves for the edge."""
        self.sent_at_s = now_s
        remaining_ms = min(max(0, int((slot.deadline_s - now_s - self.round_trip_s) * 1000.0)), DEADLINE_MS)
        return RequestHeader(
            _RELEASE_KIND,
            slot.sequence,
            slot.digest_prefix,
            slot.cost,
            slot.cumulative_spend,
            slot.timestamp_ms,
            epoch,
            remaining_ms,
            self.address_token,
            self._round_trip_ms,
            self._late_percent,
            self._stated_outcome_counts[slot.sequence % OUTCOME_COUNT],
        )

    def send_heartbeat(self, now_s: float) -> int:
        """Ask for a reply, and present the grant if the edge has not acknowledged it. Return the sequence number."""
        body = b"" if self.is_covered else self._encode_grant()
        return self.send_control_message(Kind.HEARTBEAT, body, now_s)

    def _encode_grant(self) -> bytes:
        return encode_message(self._budget.grant)

    def send_control_message(self, kind: Kind, body: bytes, now_s: float) -> int:
        self._send_request(self.start_control_message(kind, now_s), body)
        return self._heartbeat_sequence

    def start_control_message(self, kind: int, now_s: float) -> RequestHeader:
        self._heartbeat_sequence += 1
        if self.unanswered_heartbeat_count < _MAX_UNANSWERED_HEARTBEAT_COUNT:
            self._unanswered_sequences[self.unanswered_heartbeat_count] = self._heartbeat_sequence
            self._unanswered_times_s[self.unanswered_heartbeat_count] = now_s
            self.unanswered_heartbeat_count += 1
        self._heartbeat_sent_at_s = now_s
        self.is_usual = False
        self.sent_at_s = now_s
        self.silent_since_s = min(self.silent_since_s, now_s)
        return RequestHeader(kind, self._heartbeat_sequence, 0, 0, 0, 0, self.epoch, 0, self.address_token, 0, 0, 0)

    def _send_request(self, header: RequestHeader, body: bytes) -> None:
        self._actions.append(SendDatagram(encode_request(header, body), self.number))

    def is_heartbeat_due(self, now_s: float) -> bool:
        """A session whose releases are answered needs none."""
        if self.is_overdue(now_s) or not self.is_covered:
            retry_interval_s = min(max(HEARTBEAT_RETRY_S, self.timeout_s), 2 * HEARTBEAT_INTERVAL_S)
            return now_s >= self._heartbeat_sent_at_s + retry_interval_s
        return now_s >= self.sent_at_s + (HEARTBEAT_INTERVAL_S if self.epoch else STANDBY_HEARTBEAT_INTERVAL_S)

    def receive_header(self, header: ReplyHeader, now_s: float) -> None:
        self.silent_since_s = math.inf
        self.covered_total = header.covered_total
        self.edge_state = header.edge_state
        self.address_token = header.address_token
        self.statement_number = header.statement_number
        self.offered_edge_key = header.offered_edge_key
        self.replay_invitation = header.replay_invitation
        if self.unanswered_heartbeat_count:
            self._settle_heartbeats(header, now_s)

    def _settle_heartbeats(self, header: ReplyHeader, now_s: float) -> None:
        """Forget the heartbeat that `header` answers, and those before the newest answered request."""
        sequences = self._unanswered_sequences
        times_s = self._unanswered_times_s
        for index in range(self.unanswered_heartbeat_count):
            if header.kind != _RELEASE_KIND and header.sequence == sequences[index]:
                self._record_response(times_s[index], header.edge_latency_ms, now_s)
                times_s[index] = -math.inf
        kept_count = 0
        for index in range(self.unanswered_heartbeat_count):
            if times_s[index] >= self.answered_request_s:
                sequences[kept_count] = sequences[index]
                times_s[kept_count] = times_s[index]
                kept_count += 1
        self.unanswered_heartbeat_count = kept_count

    def score_reply(self, slot: PendingSlot, header: ReplyHeader, now_s: float) -> None:
        """Take the first reply to a release that this session owns."""
        if slot.is_retried:
            self._record_ambiguous_response(slot.sent_at_s, now_s)
        else:
            self._record_response(slot.sent_at_s, header.edge_latency_ms, now_s)
        self._count_reply(slot, header, now_s)
        window = self.window
        if header.status == Status.OK and now_s > slot.deadline_s:
            window.late_count += 1
            window.failed_count -= slot.is_scored and window.failed_count > 0
        elif header.status == Status.OK:
            window.timely_count += 1
        elif header.status == Status.OVERLOADED or header.status == Status.DEADLINE:
            window.shed_count += 1
        elif not slot.is_scored:
            window.failed_count += 1

    def count_outcome(self, outcome: int) -> None:
        self._outcome_counts[outcome] += 1

    def _count_reply(self, slot: PendingSlot, header: ReplyHeader, now_s: float) -> None:
        if header.status == Status.STOPPED:  # an operator's stop is no fault
            return
        if header.status != Status.OK:
            self.count_outcome(Outcome.EDGE.value)
        elif now_s <= slot.deadline_s:
            self.count_outcome(Outcome.ON_TIME.value)
        else:
            self.count_outcome(_find_slowest_phase(slot, header.edge_latency_ms, now_s))

    def _record_response(self, sent_at_s: float, edge_latency_ms: int, now_s: float) -> None:
        """Take the reply to a request that was sent only once in this session."""
        self.answered_request_s = max(self.answered_request_s, sent_at_s)
        sample_s = now_s - sent_at_s
        error_s = sample_s - self._response_time_s
        self._response_time_s += _SMOOTHING_FACTOR * error_s
        self._deviation_s += _SMOOTHING_FACTOR * (abs(error_s) - self._deviation_s)
        timeout_s = self._response_time_s + max(_DEVIATION_FACTOR * self._deviation_s, _MIN_TIMEOUT_MARGIN_S)
        self.timeout_s = min(timeout_s, _MAX_TIMEOUT_FACTOR * sample_s + _MAX_TIMEOUT_EXCESS_S)
        if edge_latency_ms < MAX_EDGE_LATENCY_MS:
            sample_s -= edge_latency_ms * 0.001
            round_trip_s = self.round_trip_s + _SMOOTHING_FACTOR * (sample_s - self.round_trip_s)
            self.round_trip_s = min(round_trip_s, sample_s + _MAX_ROUND_TRIP_EXCESS_S)

    def _record_ambiguous_response(self, sent_at_s: float, now_s: float) -> None:
        """The reply may answer either transmission. A longer timeout lets the next request measure (Karn's rule)."""
        self.answered_request_s = max(self.answered_request_s, sent_at_s)
        self.timeout_s = max(self.timeout_s, now_s - sent_at_s + _MIN_TIMEOUT_MARGIN_S)

    def is_busy(self) -> bool:
        """Return whether the edge has no room for background work, or the session's recent frames were late."""
        return not self.replay_invitation or self._late_percent > _BUSY_LATE_PERCENT

    def end_window(self, now_s: float) -> None:
        """State the result of the complete window in the following requests, and start the next."""
        window = self.window
        self._late_percent = 100 - 100 * window.timely_count // window.outcome_count
        self._round_trip_ms = min(max(1, round(self.round_trip_s * 1000)), MAX_ROUND_TRIP_MS)
        for outcome in range(OUTCOME_COUNT):
            self._stated_outcome_counts[outcome] = self._outcome_counts[outcome] % OUTCOME_MODULUS
        window.reset_counts(now_s)
