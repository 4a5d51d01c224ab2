"""A device's primary and standby sessions: each release's transmissions, and the standby's takeover. No I/O.

A release carries an epoch to one session only, so no two edges count it. Every transmission has the same payload.
`run_timers` derives what is due from the present state, so that it may run early, late or twice.
"""

import math
import random

from dpsplit.common.flat_objects import FlatObject, declare_fields
from dpsplit.device.link.budget import Budget
from dpsplit.device.link.edge_session import EdgeSession
from dpsplit.device.link.edge_trial import Request, State, Trial
from dpsplit.device.link.move_policy import MIN_SILENCE_S, MovePolicy
from dpsplit.device.link.overload_backoff import OverloadBackoff
from dpsplit.device.link.pending_slot import PendingSlot
from dpsplit.device.link.release_log import ReleaseLog
from dpsplit.device.transitions import (
    Action,
    CloseSession,
    FollowAnnouncement,
    PromoteStandby,
    ReportStatement,
    SessionOpened,
)
from dpsplit.protocol.datagrams import (
    DEADLINE_MS,
    STANDBY_HEARTBEAT_INTERVAL_S,
    EdgeState,
    Kind,
    ReplyHeader,
    Status,
)
from dpsplit.protocol.timeliness import Outcome

MAX_TRANSMISSION_COUNT = 3
# A session ends after this long without a reply. A device keeps releasing through a shorter stall of its link, whose
# frames then reach the feed. An edge keeps a silent session for 5 s.
MAX_SILENCE_S = 3.0
# While the primary answers, the device's link works, and a silent standby ends sooner.
_MAX_STANDBY_SILENCE_S = 1.0
# Either takes at least this many timeouts and unanswered heartbeats. A pause of this process sends none of the latter.
_MIN_TIMEOUT_COUNT = 4
_MIN_UNANSWERED_COUNT = 3
_CHECK_INTERVAL_S = 0.5
_STEADY_CHECK_INTERVAL_S = 1.0
_TRIAL_CHECK_INTERVAL_S = 0.05
# A trial without a release in this time probes with heartbeats.
_PROBE_INTERVAL_S = 0.09
# Silence may be the device's own link, where a hedge only lengthens the queue. So until the standby has answered, a
# hedge needs credit, of which each timely release earns a fraction.
_HEDGE_FRACTION = 0.005
_MAX_HEDGE_CREDIT = 6.0
_RELEASE_KIND = Kind.RELEASE.value
_OK_STATUS = Status.OK.value
_STOPPED_STATUS = Status.STOPPED.value
_SHEDDING_STATE = EdgeState.SHEDDING.value


@declare_fields
class SessionPair(FlatObject):
    _actions: list[Action]
    _log: ReleaseLog
    policy: MovePolicy
    _trial: Trial | None  # the policy's
    primary: EdgeSession | None
    standby: EdgeSession | None
    backoff: OverloadBackoff | None  # once the primary's edge has refused a release
    # The releases that their owner has not answered, in order: before the session's timeout, and after it.
    pending: list[PendingSlot]
    overdue: list[PendingSlot]
    is_stopped: bool
    # As the primary's edge has announced them.
    _latest_version: int
    _invited_round: int
    _hedge_credit: float
    _check_at_s: float
    timer_s: float  # when `run_timers` is next due

    def __init__(self, budget: Budget, log: ReleaseLog, actions: list[Action]) -> None:
        self._budget = budget
        self._log = log
        self._actions = actions
        self.policy = MovePolicy(actions, rank=random.random())
        self._trial = None
        self.primary = None
        self.standby = None
        self.backoff = None
        self._epoch = 0
        self.pending = []
        self.overdue = []
        self._hedge_credit = _MAX_HEDGE_CREDIT
        self._check_at_s = math.inf
        self.timer_s = math.inf

    @property
    def state(self) -> State:
        return self._trial.state if self._trial else State.STEADY

    def open_session(self, opened: SessionOpened, now_s: float) -> None:
        session = EdgeSession(opened, self._budget, self._actions, now_s)
        if opened.is_standby:
            self.standby = session
            self.policy.change_standby()
            session.send_heartbeat(now_s)
        else:
            self._replace_primary(session, now_s)
        self.run_timers(now_s)

    def close_session(self, number: int, now_s: float) -> None:
        if self.standby and self.standby.number == number:
            self.standby = None
        elif self.primary and self.primary.number == number:
            if self.standby:
                self._promote_standby("it answers no datagram", now_s)
            else:
                self.policy.change_primary(self.primary, now_s)
                self.primary = None
                self._trial = None
        self.run_timers(now_s)

    def leave_edge(self, fault: str, now_s: float) -> None:
        """Move as soon as another edge answers."""
        if self.primary:
            self.policy.report_fault(fault, now_s)
            self.run_timers(now_s)

    def discard_releases(self) -> None:
        """Send none of the earlier releases again."""
        self.pending.clear()
        self.overdue.clear()

    def present_grant(self, now_s: float) -> None:
        for session in filter(None, (self.primary, self.standby)):
            session.send_heartbeat(now_s)
        self.run_timers(now_s)

    def send_release(self, slot: PendingSlot, now_s: float) -> None:
        """Without a session, the release waits for one until its deadline."""
        self.pending.append(slot)
        primary = self.primary
        if primary is None:
            return
        slot.owner = primary
        slot.transmission_count = 1
        slot.is_scored = now_s >= slot.deadline_s
        self.timer_s = min(self.timer_s, now_s + primary.timeout_s)
        primary.send_release(slot, primary.epoch, now_s)
        if self._trial:
            self._probe_with_release(self._trial, slot, now_s)

    def count_withheld_slot(self, outcome: int) -> None:
        """Count a slot that has no release, although the budget allows one."""
        primary = self.primary
        if primary is not None:
            primary.count_outcome(outcome)

    def receive_reply(self, number: int, header: ReplyHeader, now_s: float) -> bool:
        """Return whether the reply decides a release's outcome.

        A refusal does not while another edge may serve the release.
        """
        primary = self.primary
        session = primary if primary and primary.number == number else self.standby
        if session and session.number != number:
            session = None
        if session:
            if not self.is_routine_header(session, header):
                self._follow_header(session, header, now_s)
            session.receive_header(header, now_s)
        is_decided = self._settle_request(number, session, header, now_s)
        if session and session is primary and primary is self.primary:
            self.update_usual_state(primary, header, has_trial=self._trial is not None)
        return is_decided

    def is_routine_header(self, session: EdgeSession, header: ReplyHeader) -> bool:
        """Return whether `header` serves a request, and announces nothing new."""
        return (
            header.status == _OK_STATUS
            and header.edge_state < _SHEDDING_STATE
            and header.statement_number == session.statement_number
            and (session is not self.primary or not (self.is_stopped or self._is_new_announcement(header)))
        )

    def _is_new_announcement(self, header: ReplyHeader) -> bool:
        return header.latest_version != self._latest_version or header.invited_round != self._invited_round

    def update_usual_state(self, primary: EdgeSession, header: ReplyHeader, *, has_trial: bool) -> None:
        is_served = header.status == _OK_STATUS and header.edge_state < _SHEDDING_STATE
        is_answered = not primary.unanswered_heartbeat_count and primary.silent_since_s == math.inf
        primary.is_usual = is_served and is_answered and not has_trial

    def _follow_header(self, session: EdgeSession, header: ReplyHeader, now_s: float) -> None:
        if header.statement_number > session.statement_number:
            self._actions.append(ReportStatement(header.statement_number))
        if session is self.primary:
            self.is_stopped = header.status == _STOPPED_STATUS
            if self.is_stopped:
                self._log.discard_releases()
            if self._is_new_announcement(header):
                self._latest_version = header.latest_version
                self._invited_round = header.invited_round
                self._actions.append(FollowAnnouncement(header.latest_version, header.invited_round))
            if header.status == Status.OVERLOADED:
                self.backoff = self.backoff or OverloadBackoff()
                self.backoff.observe_refusal(now_s)

    def _settle_request(self, number: int, session: EdgeSession | None, header: ReplyHeader, now_s: float) -> bool:
        is_release = header.kind == _RELEASE_KIND
        if is_release and session and header.status == Status.UNVERIFIED_ADDRESS:
            slot = self._find_release(header.sequence)
            if slot and self._transmit_again(slot, session, now_s):  # with the token of this reply
                return False
        is_decided = is_release and self._settle_release(number, header, now_s)
        trial = self._trial
        if trial:
            self._record_probe_reply(trial, number, session, header, now_s)
        if trial or header.edge_state >= _SHEDDING_STATE:
            self.run_timers(now_s)
        elif self.primary:
            self._update_timer(self.primary)
        return is_decided

    def _record_probe_reply(
        self, trial: Trial, number: int, session: EdgeSession | None, header: ReplyHeader, now_s: float
    ) -> None:
        is_served = header.status in (_OK_STATUS, _STOPPED_STATUS)
        if session and session is self.standby:
            trial.has_standby_answered = True
            is_served = is_served and self.policy.accepts_edge_state(header.edge_state)
        trial.record_reply(Request(number, header.kind == _RELEASE_KIND, header.sequence), now_s, is_served=is_served)

    def _find_release(self, sequence: int) -> PendingSlot | None:
        for slots in (self.pending, self.overdue):
            for slot in slots:
                if slot.sequence == sequence:
                    return slot
        return None

    def _settle_release(self, number: int, header: ReplyHeader, now_s: float) -> bool:
        is_served = header.status == _OK_STATUS
        slot = self._find_release(header.sequence)
        if slot is None or slot.owner is None:
            return True
        if slot.owner.number != number:
            if slot.hedge and slot.hedge.number == number and not is_served:
                slot.hedge = None
            return is_served
        (self.pending if slot in self.pending else self.overdue).remove(slot)
        slot.owner.score_reply(slot, header, now_s)
        if is_served:
            self._log.mark_served(slot.sequence)
        return is_served or slot.hedge is None

    def run_timers(self, now_s: float) -> None:
        primary = self.primary
        if primary is None:
            self.timer_s = math.inf
            return
        self._expire_releases(primary, now_s)
        silent_session = self._find_silent_session(primary, now_s)
        if silent_session:
            self.close_session(silent_session.number, now_s)
            self._actions.append(CloseSession(silent_session.number))
            return
        if self.score_window(primary, now_s):
            self._actions.append(ReportStatement(primary.statement_number))
        trial = self.policy.update_trial(primary, self.standby, now_s)
        self._trial = trial
        if trial or primary.silent_since_s < math.inf:
            primary.is_usual = False
        if trial and self.standby and self.policy.should_promote(primary, now_s):
            self._promote_standby(self.policy.describe_departure(primary, now_s), now_s)
            self.run_timers(now_s)
            return
        if trial and self.standby:
            self._advance_trial(trial, primary, self.standby, now_s)
        # The silence after one lost datagram needs no heartbeat.
        if (trial or not primary.is_overdue(now_s)) and primary.is_heartbeat_due(now_s):
            primary.send_heartbeat(now_s)
        if self.standby and self.standby.is_heartbeat_due(now_s):
            self.standby.send_heartbeat(now_s)
        if trial:
            self._check_at_s = now_s + _TRIAL_CHECK_INTERVAL_S
        else:
            self.schedule_check(primary, now_s)
        self._update_timer(primary)

    def score_window(self, primary: EdgeSession, now_s: float) -> bool:
        """Return whether the primary's window has ended."""
        window = primary.window
        if not window.is_complete(now_s):
            return False
        is_silent = now_s > primary.answered_request_s + 2 * primary.timeout_s + _CHECK_INTERVAL_S
        self.policy.observe_window(window, is_silent=is_silent)
        self._hedge_credit = min(self._hedge_credit + _HEDGE_FRACTION * window.timely_count, _MAX_HEDGE_CREDIT)
        primary.end_window(now_s)
        return True

    def schedule_check(self, primary: EdgeSession, now_s: float) -> None:
        """Choose the time of the next check without a trial."""
        silence_starts_at_s = primary.silent_since_s + max(primary.timeout_s, MIN_SILENCE_S)
        self._check_at_s = min(now_s + self._choose_check_interval_s(primary, now_s), silence_starts_at_s)

    def _choose_check_interval_s(self, primary: EdgeSession, now_s: float) -> float:
        """While releases flow and the standby is idle, only the windows need a check."""
        standby = self.standby
        if not primary.is_usual or now_s > primary.sent_at_s + _CHECK_INTERVAL_S / 2:
            return _CHECK_INTERVAL_S
        if standby is None:
            return _STEADY_CHECK_INTERVAL_S
        is_idle = now_s + _CHECK_INTERVAL_S < standby.sent_at_s + STANDBY_HEARTBEAT_INTERVAL_S
        return _STEADY_CHECK_INTERVAL_S if is_idle and standby.silent_since_s == math.inf else _CHECK_INTERVAL_S

    def _update_timer(self, primary: EdgeSession) -> None:
        oldest_sent_at_s = self.pending[0].sent_at_s if self.pending else math.inf
        self.timer_s = min(self._check_at_s, oldest_sent_at_s + primary.timeout_s)

    def _expire_releases(self, primary: EdgeSession, now_s: float) -> None:
        """Retry each overdue release that can still be on time. Keep the others for a late reply's round trip."""
        while self.pending and now_s >= self.pending[0].sent_at_s + primary.timeout_s:
            slot = self.pending.pop(0)
            self.overdue.append(slot)
            if slot.owner is primary:
                if slot.sent_at_s > primary.answered_request_s:
                    primary.silent_since_s = min(primary.silent_since_s, slot.sent_at_s)
                if slot.transmission_count == 1 and now_s + primary.round_trip_s < slot.deadline_s:
                    self._transmit_again(slot, primary, now_s)
        for slot in self.overdue.copy():
            if slot.owner is primary and not slot.is_scored and now_s > slot.deadline_s:
                slot.is_scored = True
                primary.window.failed_count += 1
            if now_s > slot.sent_at_s + max(MAX_SILENCE_S, _MIN_TIMEOUT_COUNT * primary.timeout_s):
                self.overdue.remove(slot)
                if slot.owner is primary:
                    primary.count_outcome(Outcome.LINK.value)

    def _find_silent_session(self, primary: EdgeSession, now_s: float) -> EdgeSession | None:
        for session in (self.standby, primary):
            if session and session.unanswered_heartbeat_count >= _MIN_UNANSWERED_COUNT:
                is_link_working = primary.answered_request_s > session.silent_since_s + _MAX_STANDBY_SILENCE_S / 2
                max_silence_s = _MAX_STANDBY_SILENCE_S if is_link_working else MAX_SILENCE_S
                timeout_s = max(session.timeout_s, primary.timeout_s)
                if now_s >= session.silent_since_s + max(max_silence_s, _MIN_TIMEOUT_COUNT * timeout_s):
                    return session
        return None

    def _advance_trial(self, trial: Trial, primary: EdgeSession, standby: EdgeSession, now_s: float) -> None:
        if not self.policy.can_probe(standby, now_s):
            return
        if trial.state is State.SILENT:
            for slot in self._list_rescuable_releases(standby, now_s):
                self._probe_with_release(trial, slot, now_s)
        is_probe_due = now_s >= trial.probed_at_s + _PROBE_INTERVAL_S or (trial.rules.is_urgent and not trial.cost_s)
        if is_probe_due and not trial.rules.needs_releases and standby.silent_since_s == math.inf:
            trial.add_probe(
                Request(primary.number, False, primary.send_heartbeat(now_s)),
                Request(standby.number, False, standby.send_heartbeat(now_s)),
                deadline_s=now_s + DEADLINE_MS / 1000,
                timeout_s=max(primary.timeout_s, standby.timeout_s),
                now_s=now_s,
            )

    def _probe_with_release(self, trial: Trial, slot: PendingSlot, now_s: float) -> None:
        primary = self.primary
        standby = self.standby
        if primary is None or standby is None or not self.policy.can_probe(standby, now_s):
            return
        if trial.state is State.SILENT and not trial.has_standby_answered:
            if self._hedge_credit < 1:
                return
            self._hedge_credit -= 1
        if trial.score >= trial.rules.min_hedged_score and self._transmit_again(slot, standby, now_s):
            standby.silent_since_s = min(standby.silent_since_s, now_s)
            standby_request = Request(standby.number, True, slot.sequence)
        else:
            standby_request = Request(standby.number, False, standby.send_heartbeat(now_s))
        trial.add_probe(
            Request(primary.number, True, slot.sequence),
            standby_request,
            deadline_s=slot.deadline_s,
            timeout_s=max(primary.timeout_s, standby.timeout_s),
            now_s=now_s,
        )

    def _list_rescuable_releases(self, session: EdgeSession, now_s: float) -> list[PendingSlot]:
        """Return the unanswered releases that `session` has not received, and could still serve on time."""
        return [
            slot
            for slot in (*self.overdue, *self.pending)
            if now_s + session.round_trip_s < slot.deadline_s and slot.transmission_count < MAX_TRANSMISSION_COUNT
            if not slot.is_hedged and slot.owner is not session
        ]

    def _transmit_again(self, slot: PendingSlot, session: EdgeSession, now_s: float) -> bool:
        if slot.transmission_count == MAX_TRANSMISSION_COUNT:
            return False
        slot.transmission_count += 1
        if slot.owner is None:
            slot.owner = session
            slot.sent_at_s = now_s
        elif slot.owner is session:
            slot.is_retried = True
        else:
            slot.hedge = session
            slot.is_hedged = True
        epoch = session.epoch if slot.owner is session else 0
        session.send_release(slot, epoch, now_s)
        return True

    def _promote_standby(self, fault: str | None, now_s: float) -> None:
        standby = self.standby
        assert standby is not None
        self.standby = None
        self._actions.append(PromoteStandby(fault, self.state))
        self._replace_primary(standby, now_s)

    def _replace_primary(self, session: EdgeSession, now_s: float) -> None:
        self.policy.change_primary(self.primary, now_s)
        self.primary = session
        self.backoff = None
        self._trial = None
        self._epoch += 1
        session.start_epoch(self._epoch, now_s)
        for slot in self._list_rescuable_releases(session, now_s):
            self._transmit_again(slot, session, now_s)
