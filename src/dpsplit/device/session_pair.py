"""A device's primary and standby sessions: retries, hedging, and the standby's takeover. No I/O.

A release carries an epoch to one session only, so no two edges count it. Every transmission has the same payload.
journal/edge-failover.md has the measurements.
"""

import math

from msgspec import Struct

from dpsplit.device.budget import Budget
from dpsplit.device.edge_session import EdgeSession
from dpsplit.device.transitions import Action, CloseSession, LeaveEdge, PromoteStandby
from dpsplit.privacy.release import Release
from dpsplit.protocol.datagrams import (
    DEADLINE_MS,
    REQUEST_STRUCT,
    EdgeState,
    Kind,
    ReplyHeader,
    RequestHeader,
    Status,
)

MAX_TRANSMISSION_COUNT = 3
# Both sessions get heartbeats from `_FIRST_PROBE_S` after an unanswered release. The standby takes over at the time of
# the third or a later one, 0.3 s after that release, if it has answered and the primary has not.
_FIRST_PROBE_S, _PROBE_INTERVAL_S, _MIN_PROBE_COUNT = 0.15, 0.075, 2
# Each release earns this fraction of a hedge. Comparisons leave some hedges for a dead edge.
HEDGE_FRACTION, MAX_HEDGE_COUNT, _RESERVED_HEDGE_COUNT = 0.005, 40, 8
# Releases are hedged for comparison while the primary misses this fraction of the deadlines.
_MIN_MISSED_FRACTION, _MISS_SMOOTHING_FACTOR = 0.05, 1 / 32
# The standby gains a point for each deadline that only it meets, and takes over at `_TAKEOVER_SCORE`. Its own misses
# weigh more, or chance would move the devices of equally loaded edges, whose handshakes then sustain the overload.
_TAKEOVER_SCORE, _MISS_SCORE, _MIN_SCORE = 6, -3, -12
# An edge cannot see a queue in its host's network. If it reports a shorter latency than this, a device without hedges
# compares with heartbeats: the standby takes over once it has answered this many in a row on time, while the primary
# has missed this many of the releases that they were sent with.
_MAX_EDGE_LATENCY_MS, _MIN_TIMELY_HEARTBEAT_COUNT, _MIN_COMPARED_MISS_COUNT = 30, 20, 4
_FAST_COMPARISON_INTERVAL_S, _SLOW_COMPARISON_INTERVAL_S = 0.15, 1.0  # after a timely heartbeat, and a late one
# If that finds no better edge, a device without hedges asks to move once it has
# missed this fraction of a window's releases, and still does. The window is long, so that a passing overload moves
# no device. It doubles after each request, since the device's own link may be the cause.
_MAX_WINDOW_MISSED_FRACTION, _MIN_WINDOW_COUNT, _MAX_WINDOW_COUNT = 0.1, 450, 7200
_MAX_OVERDUE_S = 0.12
_MAX_SENT_COUNT = 16
_MIN_RETRY_MARGIN_S = 0.02
_SMOOTHING_FACTOR = 1 / 8
LIVE_EXTENSION_S = 0.01


def compute_wait_reduction_s(capture_lead_s: float) -> float:
    """Return by how much the device's wait for a reply is shorter than the edge's time."""
    return max(0, capture_lead_s - LIVE_EXTENSION_S)


class _SentRelease(Struct):
    header: RequestHeader
    release: Release
    timeout_at_s: float
    sent_at_s: float
    sessions: list[EdgeSession] = []  # one per transmission; the first one counts the release
    is_on_time: dict[EdgeSession, bool] = {}  # by the sessions that have answered
    is_scored: bool = False
    heartbeat: tuple[int, int] | None = None  # the session's number and the sequence of one sent for comparison
    is_heartbeat_on_time: bool = False


class SessionPair:
    def __init__(self, budget: Budget, actions: list[Action], capture_lead_s: float) -> None:
        self._wait_reduction_s = compute_wait_reduction_s(capture_lead_s)
        self._budget = budget
        self._actions = actions
        self.primary: EdgeSession | None = None
        self._standby: EdgeSession | None = None
        self._epoch = 0
        self._sent: dict[int, _SentRelease] = {}  # by sequence
        self._response_time_s, self._response_deviation_s, self.round_trip_s = 0.05, 0.01, 0.0
        self._hedge_credit: float = MAX_HEDGE_COUNT
        self._missed_fraction, self._standby_score = 0.0, 0
        self._window_size, self._window_count, self._window_missed_count = _MIN_WINDOW_COUNT, 0, 0
        self._edge_latency_ms = self._compared_at_s = 0.0
        self._timely_heartbeat_count = self._compared_miss_count = 0
        # Since the first release that the primary has not answered.
        self._silent_since_s = self._probe_at_s = self._standby_reply_s = math.inf
        self._probe_count = 0
        self.is_stopped = False

    @property
    def timer_s(self) -> float:
        timer_s = self.primary.timer_s if self.primary else math.inf
        return min(timer_s, self._standby.timer_s, self._probe_at_s) if self._standby else timer_s

    @property
    def retry_timeout_s(self) -> float:
        return self._response_time_s + max(4 * self._response_deviation_s, _MIN_RETRY_MARGIN_S)

    def open_session(self, number: int, now_s: float, *, is_standby: bool) -> None:
        session = EdgeSession(number, self._budget, self._actions)
        if is_standby:
            self._standby, self._standby_score = session, 0
            self._timely_heartbeat_count = self._compared_miss_count = 0
            session.check_heartbeat(now_s, has_standby=True)
        else:
            self._replace_primary(session, now_s)

    def close_session(self, number: int, now_s: float) -> None:
        if self._standby and self._standby.number == number:
            self._standby = None
        elif self.primary and self.primary.number == number:
            self.primary = None
            self._end_silence()
            self._promote_standby("it answers no datagram", now_s)

    def discard_releases(self) -> None:
        """Send none of the earlier releases again."""
        self._sent.clear()

    def present_grant(self, now_s: float) -> None:
        for session in filter(None, (self.primary, self._standby)):
            session.send_heartbeat(now_s)

    def send_release(self, header: RequestHeader, release: Release, timeout_at_s: float, now_s: float) -> None:
        """Without a session, the release waits for one until `timeout_at_s`."""
        self._score_releases(now_s)
        sent = self._sent[header.sequence] = _SentRelease(header, release, timeout_at_s, now_s)
        self._hedge_credit = min(self._hedge_credit + HEDGE_FRACTION, MAX_HEDGE_COUNT)
        if self.primary:
            self._transmit_release(sent, self.primary, now_s)
            is_missing = self._missed_fraction > _MIN_MISSED_FRACTION and self._hedge_credit > _RESERVED_HEDGE_COUNT
            silence_s = now_s - self._silent_since_s  # above the limit, a retry has failed too
            if is_missing or (
                silence_s > 0 and silence_s > min(self.retry_timeout_s + self._response_time_s, _MAX_OVERDUE_S)
            ):
                self._hedge_release(sent, now_s)
            if self._missed_fraction <= _MIN_MISSED_FRACTION or self._edge_latency_ms > _MAX_EDGE_LATENCY_MS:
                self._timely_heartbeat_count = self._compared_miss_count = 0
            elif not is_missing:
                self._compare_by_heartbeat(sent, now_s)

    def _compare_by_heartbeat(self, sent: _SentRelease, now_s: float) -> None:
        interval_s = _FAST_COMPARISON_INTERVAL_S if self._timely_heartbeat_count else _SLOW_COMPARISON_INTERVAL_S
        if self._standby and now_s >= self._compared_at_s + interval_s:
            self._standby.send_heartbeat(now_s)
            self._compared_at_s, sent.heartbeat = now_s, (self._standby.number, self._standby.heartbeat_sequence)

    def retry_release(self, sequence: int, now_s: float) -> None:
        """One unanswered release is probably lost. After an earlier one, the primary has probably failed."""
        sent = self._sent.get(sequence)
        if sent and self.primary and sent.sessions == [self.primary]:
            is_hedged = self._silent_since_s < sent.sent_at_s and self._hedge_release(sent, now_s)
            if not is_hedged:
                self._transmit_release(sent, self.primary, now_s)

    def run_timers(self, now_s: float) -> None:
        if self.primary and self._standby and self._probe_at_s <= now_s:
            if self._probe_count >= _MIN_PROBE_COUNT and self._standby_reply_s <= now_s - _PROBE_INTERVAL_S:
                self._promote_standby(f"it has been silent for {now_s - self._silent_since_s:.1f} s", now_s)
            else:
                self._probe_at_s, self._probe_count = now_s + _PROBE_INTERVAL_S, self._probe_count + 1
                self.primary.send_heartbeat(now_s)
                if self._standby_reply_s == math.inf and not self._is_hedge_pending(now_s):
                    self._standby.send_heartbeat(now_s)
        for session in (self._standby, self.primary):
            if (
                session
                and session.timer_s <= now_s
                and not session.check_heartbeat(now_s, has_standby=bool(self._standby))
            ):
                self.close_session(session.number, now_s)
                self._actions.append(CloseSession(session.number))

    def receive_header(self, number: int, header: ReplyHeader, now_s: float) -> bool:
        """Return whether the reply decides a release's outcome. A refusal does not while another edge may serve it."""
        if (primary := self.primary) and number == primary.number:
            if header.edge_state == EdgeState.STOPPING:
                self._prepare_departure(primary, now_s)
            primary.receive_header(header)
            self._end_silence()
            self.is_stopped = header.status == Status.STOPPED
            if header.kind == Kind.RELEASE:
                latency_ms = header.edge_latency_ms if header.status == Status.OK else DEADLINE_MS
                self._edge_latency_ms += _MISS_SMOOTHING_FACTOR * (latency_ms - self._edge_latency_ms)
            if header.kind != Kind.RELEASE and header.sequence == primary.heartbeat_sequence:
                self._record_response_time(now_s - primary.heartbeat_sent_at_s, header)
        elif self._standby and number == self._standby.number:
            self._standby.receive_header(header)
            for each in self._sent.values():
                if header.kind == Kind.HEARTBEAT and each.heartbeat == (number, header.sequence):
                    is_timely = now_s <= each.timeout_at_s - self._wait_reduction_s
                    each.is_heartbeat_on_time |= is_timely and header.edge_state == EdgeState.OPEN
            if self._silent_since_s < math.inf:
                self._standby_reply_s = min(self._standby_reply_s, now_s)
            if primary and primary.is_edge_stopping and not self._standby.is_edge_stopping:
                self._promote_standby("it is stopping", now_s)
        if header.kind != Kind.RELEASE or not (sent := self._sent.get(header.sequence)):
            return header.kind == Kind.RELEASE
        is_served = header.status == Status.OK
        for session in sent.sessions:
            if session.number == number:
                if session is primary is sent.sessions[0] and sent.sessions.count(session) == 1:
                    self._record_response_time(now_s - sent.sent_at_s, header)
                sent.is_on_time.setdefault(session, is_served and now_s <= sent.timeout_at_s - self._wait_reduction_s)
        return is_served or sent.is_on_time.keys() >= set(sent.sessions)

    def _prepare_departure(self, primary: EdgeSession, now_s: float) -> None:
        """The standby takes over from a stopping edge only once it answers, since its own edge may have restarted."""
        if self._standby is None:
            self._actions.append(LeaveEdge("it is stopping"))
        elif not primary.is_edge_stopping:
            self._standby.start_probe(now_s)

    def _end_silence(self) -> None:
        self._silent_since_s = self._probe_at_s = self._standby_reply_s = math.inf
        self._probe_count = 0

    def _promote_standby(self, fault: str, now_s: float) -> None:
        if standby := self._standby:
            self._standby = None
            self._actions.append(PromoteStandby(fault))
            self._replace_primary(standby, now_s)

    def _replace_primary(self, session: EdgeSession, now_s: float) -> None:
        self.primary, self._epoch = session, self._epoch + 1
        self._window_count = self._window_missed_count = 0
        self._missed_fraction, self._standby_score, self._edge_latency_ms = 0.0, 0, 0.0
        self._timely_heartbeat_count = self._compared_miss_count = 0
        self._end_silence()
        session.start_epoch(self._epoch, now_s)
        for sent in self._sent.values():
            if now_s < sent.timeout_at_s and not sent.is_on_time and session not in sent.sessions:
                self._transmit_release(sent, session, now_s)

    def _is_hedge_pending(self, now_s: float) -> bool:
        return any(now_s < sent.timeout_at_s and self._standby in sent.sessions for sent in self._sent.values())

    def _hedge_release(self, sent: _SentRelease, now_s: float) -> bool:
        if self._standby is None or self._hedge_credit < 1:
            return False
        self._hedge_credit -= 1
        self._transmit_release(sent, self._standby, now_s)
        return True

    def _transmit_release(self, sent: _SentRelease, session: EdgeSession, now_s: float) -> None:
        """The header states the time that remains for the edge after the network's round trip."""
        if len(sent.sessions) == MAX_TRANSMISSION_COUNT:
            return
        if not sent.sessions:
            sent.sent_at_s = now_s
        sent.sessions.append(session)
        remaining_ms = min(max(0, int((sent.timeout_at_s - now_s - self.round_trip_s) * 1000)), DEADLINE_MS)
        epoch = session.epoch if session is sent.sessions[0] else 0
        session.send_release(
            REQUEST_STRUCT.pack(*sent.header[:6], epoch, remaining_ms, session.address_token, 0, 0), sent.release, now_s
        )
        if session is self.primary and self._silent_since_s == math.inf:
            self._silent_since_s, self._probe_at_s = now_s, now_s + _FIRST_PROBE_S

    def _score_releases(self, now_s: float) -> None:
        """Compare the sessions by the releases whose time has passed. Those without a reply stay, for a late one."""
        for sequence, sent in list(self._sent.items()):
            if now_s <= sent.timeout_at_s:
                break
            if not sent.is_scored and sent.sessions and sent.sessions[0] is self.primary:
                sent.is_scored, is_on_time = True, sent.is_on_time.get(sent.sessions[0], False)
                self._missed_fraction += _MISS_SMOOTHING_FACTOR * ((not is_on_time) - self._missed_fraction)
                self._add_to_window(is_on_time=is_on_time)
                if sent.is_heartbeat_on_time:
                    self._timely_heartbeat_count += 1
                    self._compared_miss_count += not is_on_time
                elif sent.heartbeat:
                    self._timely_heartbeat_count = self._compared_miss_count = 0
                if self._standby and self._standby in sent.sessions:
                    score = int(not is_on_time) if sent.is_on_time.get(self._standby) else _MISS_SCORE
                    self._standby_score = max(self._standby_score + score, _MIN_SCORE)
                elif self._missed_fraction < _MIN_MISSED_FRACTION / 2:
                    self._standby_score = 0
            if sent.is_on_time or len(self._sent) > _MAX_SENT_COUNT:
                del self._sent[sequence]
        is_faster = (
            self._timely_heartbeat_count >= _MIN_TIMELY_HEARTBEAT_COUNT
            and self._compared_miss_count >= _MIN_COMPARED_MISS_COUNT
        )
        if self._standby_score >= _TAKEOVER_SCORE or is_faster:
            self._promote_standby("it misses deadlines that the standby meets", now_s)

    def _add_to_window(self, *, is_on_time: bool) -> None:
        self._window_count += 1
        self._window_missed_count += not is_on_time
        if self._window_count < self._window_size:
            return
        if min(self._window_missed_count / self._window_count, self._missed_fraction) <= _MAX_WINDOW_MISSED_FRACTION:
            self._window_size = _MIN_WINDOW_COUNT
        elif self._hedge_credit < _RESERVED_HEDGE_COUNT + _TAKEOVER_SCORE:
            self._actions.append(LeaveEdge(None))
            self._window_size = min(2 * self._window_size, _MAX_WINDOW_COUNT)
        self._window_count = self._window_missed_count = 0

    def _record_response_time(self, response_time_s: float, header: ReplyHeader) -> None:
        """Take the time from a request's only transmission to its reply."""
        response_time_s = min(response_time_s, DEADLINE_MS / 1000)
        round_trip_s = max(0, response_time_s - header.edge_latency_ms / 1000)
        self.round_trip_s += _SMOOTHING_FACTOR * (round_trip_s - self.round_trip_s)
        error_s = response_time_s - self._response_time_s
        self._response_time_s += _SMOOTHING_FACTOR * error_s
        self._response_deviation_s += _SMOOTHING_FACTOR * (abs(error_s) - self._response_deviation_s)
