"""When a device runs a trial, when it needs another session for one, and what follows from its end. No I/O.

`edge_trial` names the states. Lateness alone opens no session: a late device probes only the standby that it has.
"""

import math

from dpsplit.common.flat_objects import FlatObject, declare_fields
from dpsplit.device.link.edge_session import HEARTBEAT_RETRY_S, EdgeSession, Window
from dpsplit.device.link.edge_trial import State, Trial
from dpsplit.device.transitions import Action, EndSearch, FindSession
from dpsplit.protocol.datagrams import NO_EDGE_KEY, EdgeState

# One lost datagram is no silence: at 15 frames/s, the next release's reply normally arrives within this time.
MIN_SILENCE_S = 0.12
# A takeover ends the camera's tracks, so hedges alone cover a shorter pause of the edge.
_MIN_TAKEOVER_SILENCE_S = 0.3
# While the primary is silent, the device looks for another edge after this time if it has no standby.
_LONE_SEARCH_DELAY_S = 0.3
# If the standby is silent too, the cause is probably the device's own link, whose stalls are mostly shorter than this.
_SEARCH_DELAY_S = 0.6
# Each of these times is at least this many of the session's timeouts.
_TIMEOUT_COUNT = 3
# A trial that waits for a usable standby ends after this time, and at least twice `_TIMEOUT_COUNT` timeouts.
_MAX_WAIT_S = 3.0
_MIN_HOLD_OFF_S = 2.0
_MAX_HOLD_OFF_S = 60.0
_MAX_MOVE_INTERVAL_S = 120.0
# A device that has found no other edge in this time stays, until the fault is reported again.
_FAULT_LIFETIME_S = 10.0
_MIN_UNSERVED_WINDOW_COUNT = 2
# Devices start a trial after different numbers of late windows, so an edge loses about a sixth of them a second, and
# keeps the rest once it is on time again. The last one leaves within 10 s.
_MIN_LATE_WINDOW_COUNT = 2
_MAX_LATE_WINDOW_COUNT = 7
# A window is late if it misses more than this share of its deadlines, so that single lost datagrams start no trial.
_MAX_MISSED_FRACTION = 0.1
# This many windows without a timely result end the wait after a lost trial, which could otherwise last a minute.
_MAX_MISSED_WINDOW_COUNT = 3
# A device refuses to move to an edge that has failed it, for a time that doubles with each failure.
_MIN_AVOIDANCE_S = 15.0
_MAX_AVOIDANCE_S = 600.0


@declare_fields
class MovePolicy(FlatObject):
    trial: Trial | None
    _target_key: int | None  # of the request to move that the device follows
    _is_searching: bool
    _fault_expires_at_s: float
    _max_late_count: int
    _late_window_count: int
    _unserved_window_count: int
    _missed_window_count: int  # consecutive ones without a timely result, since the last trial
    _is_edge_overloaded: bool

    def __init__(self, actions: list[Action], rank: float) -> None:
        """`rank` is uniform in [0, 1) across devices. Those of a lower rank leave a late edge first."""
        self._actions = actions
        self.trial = None
        self._fault = ""  # why the device must leave its edge
        self._fault_expires_at_s = -math.inf
        self._max_late_count = _MIN_LATE_WINDOW_COUNT + int(
            rank * (_MAX_LATE_WINDOW_COUNT - _MIN_LATE_WINDOW_COUNT + 1)
        )
        self._target_key = None
        self._is_target_admitted = False  # the standby was opened for that request, so its edge has spare capacity
        self._hold_off_ends_s = dict.fromkeys(State, -math.inf)
        self._avoidances: dict[int, tuple[float, float]] = {}  # by edge key: the end and the duration
        self._moved_at_s = -math.inf  # at an edge's request
        self._move_interval_s = 0.0
        self._is_searching = False

    @property
    def is_idle(self) -> bool:
        return self.trial is None and self._target_key is None and not self._is_searching

    def has_no_cause(self, primary: EdgeSession, now_s: float) -> bool:
        """Return True only if an idle policy would stay so."""
        return (
            now_s < primary.silent_since_s + max(primary.timeout_s, MIN_SILENCE_S)
            and primary.edge_state < EdgeState.SHEDDING
            and now_s >= self._fault_expires_at_s
            and self._unserved_window_count < _MIN_UNSERVED_WINDOW_COUNT
            and self._late_window_count < self._max_late_count
        )

    def change_primary(self, previous: EdgeSession | None, now_s: float) -> None:
        if self.trial and self.trial.state is State.ASKED:
            self._delay_next_request(now_s)
        elif previous:
            self._avoid_edge(previous.edge_key, now_s)
        if now_s < self._fault_expires_at_s:  # the next edge may have the same fault
            self._hold_off_ends_s[State.FAULTY] = now_s + _MIN_HOLD_OFF_S
        self.trial = None
        self._fault_expires_at_s = -math.inf
        self._late_window_count = 0
        self._unserved_window_count = 0
        self._missed_window_count = 0
        self._target_key = None
        self._end_search()

    def report_fault(self, fault: str, now_s: float) -> None:
        self._fault = fault
        self._fault_expires_at_s = now_s + _FAULT_LIFETIME_S

    def change_standby(self) -> None:
        self._is_searching = False
        self._is_target_admitted = True
        if self.trial:
            self.trial.change_standby()

    def observe_window(self, window: Window, *, is_silent: bool) -> None:
        self._is_edge_overloaded = window.shed_count > 0
        self._missed_window_count = 0 if window.timely_count else self._missed_window_count + 1
        if window.outcome_count - window.timely_count > _MAX_MISSED_FRACTION * window.outcome_count:
            self._late_window_count = min(self._late_window_count + 1, self._max_late_count)
        elif self._late_window_count:
            self._late_window_count -= 1
        is_served = window.timely_count or window.late_count or window.shed_count
        self._unserved_window_count = 0 if is_served or is_silent else self._unserved_window_count + 1

    def should_promote(self, primary: EdgeSession, now_s: float) -> bool:
        if self.trial is None or not self.trial.is_won:
            return False
        return self.trial.state is not State.SILENT or now_s >= primary.silent_since_s + _MIN_TAKEOVER_SILENCE_S

    def describe_departure(self, primary: EdgeSession, now_s: float) -> str | None:
        """Return the fault for which the current trial leaves `primary`, or None if its edge has asked for that."""
        assert self.trial is not None
        return {
            State.SILENT: f"it has been silent for {now_s - primary.silent_since_s:.1f} s",
            State.FAULTY: "it is stopping" if primary.edge_state == EdgeState.STOPPING else self._fault,
            State.REFUSING: "it serves no release",
            State.LATE: "it misses deadlines that the standby meets",
        }.get(self.trial.state)

    def can_probe(self, standby: EdgeSession, now_s: float) -> bool:
        """Return whether the current trial may move the device to `standby`, and that session answers."""
        is_target = self._target_key in (None, NO_EDGE_KEY, standby.edge_key)
        is_urgent = self.trial is not None and self.trial.rules.is_urgent
        return (is_target or is_urgent) and not standby.is_overdue(now_s) and not self._is_unusable(standby)

    def accepts_edge_state(self, edge_state: int) -> bool:
        """Return whether the standby's reply with `edge_state` counts as served. A request to move may be outdated."""
        is_asked = self.trial is not None and self.trial.state is State.ASKED
        return edge_state == EdgeState.OPEN or not is_asked or self._is_target_admitted

    def update_trial(self, primary: EdgeSession, standby: EdgeSession | None, now_s: float) -> Trial | None:
        """End a trial that has failed or lost its cause, and return the one that runs from now on."""
        if self.is_idle and self.has_no_cause(primary, now_s):
            return None
        return self._revise_trial(primary, standby, now_s)

    def _revise_trial(self, primary: EdgeSession, standby: EdgeSession | None, now_s: float) -> Trial | None:
        trial = self.trial
        if trial:
            trial.score_probes(now_s)
            if trial.is_lost or self._has_expired(trial, primary, now_s):
                self._abandon_trial(trial, now_s)
        state = self._choose_state(primary, standby, now_s)
        if state is not (self.trial.state if self.trial else State.STEADY):
            self.trial = None if state is State.STEADY else Trial(state, now_s)
        if self.trial and self.trial.rules.is_urgent:
            self._replace_unusable_standby(primary, standby, now_s)
        elif self._is_searching:
            self._end_search()
        return self.trial

    def _choose_state(self, primary: EdgeSession, standby: EdgeSession | None, now_s: float) -> State:
        min_silence_s = max(primary.timeout_s, MIN_SILENCE_S)
        if self.trial and self.trial.state is not State.SILENT:  # a late edge is often silent for a moment
            min_silence_s += primary.timeout_s + HEARTBEAT_RETRY_S
        if now_s >= primary.silent_since_s + min_silence_s:
            return State.SILENT
        if (
            self._hold_off_ends_s[State.FAULTY] <= now_s < self._fault_expires_at_s
            or primary.edge_state == EdgeState.STOPPING
        ):
            return State.FAULTY
        is_refusing = self._unserved_window_count >= _MIN_UNSERVED_WINDOW_COUNT and not primary.window.timely_count
        if standby and is_refusing and now_s >= self._hold_off_ends_s[State.REFUSING]:
            return State.REFUSING
        if primary.edge_state == EdgeState.SHEDDING and self._target_key is None:
            self._follow_request(primary, standby, now_s)
        if self._target_key is not None:
            return State.ASKED
        if self._missed_window_count >= _MAX_MISSED_WINDOW_COUNT:
            self._hold_off_ends_s[State.LATE] = now_s
        if standby and self._late_window_count == self._max_late_count and now_s >= self._hold_off_ends_s[State.LATE]:
            # An overloaded edge chooses which devices leave, unless it knows of no other edge.
            has_no_guide = primary.offered_edge_key == NO_EDGE_KEY and standby.edge_state == EdgeState.OPEN
            if has_no_guide or not self._is_edge_overloaded:
                return State.LATE
        return State.STEADY

    def _follow_request(self, primary: EdgeSession, standby: EdgeSession | None, now_s: float) -> None:
        target_key = primary.offered_edge_key
        avoided_until_s, _ = self._avoidances.get(target_key, (-math.inf, 0))
        if now_s < max(avoided_until_s, self._hold_off_ends_s[State.ASKED]):
            return
        self._target_key = target_key
        self._is_target_admitted = False
        if target_key != NO_EDGE_KEY and not (standby and standby.edge_key == target_key):
            self._actions.append(FindSession(target_key))

    def _is_unusable(self, standby: EdgeSession) -> bool:
        """An edge that is stopping still serves, which a device whose own edge is silent needs."""
        return standby.edge_state == EdgeState.STOPPING and not (self.trial and self.trial.state is State.SILENT)

    def _has_expired(self, trial: Trial, primary: EdgeSession, now_s: float) -> bool:
        max_wait_s = max(_MAX_WAIT_S, 2 * _TIMEOUT_COUNT * primary.timeout_s)
        return not trial.rules.is_urgent and now_s >= trial.probed_at_s + max_wait_s

    def _abandon_trial(self, trial: Trial, now_s: float) -> None:
        self._hold_off_ends_s[trial.state] = now_s + min(max(trial.cost_s, _MIN_HOLD_OFF_S), _MAX_HOLD_OFF_S)
        if trial.state is State.ASKED and self._target_key:
            self._avoid_edge(self._target_key, now_s)
        self._target_key = None
        self._missed_window_count = 0
        self.trial = None

    def _delay_next_request(self, now_s: float) -> None:
        """Edges that all stall now and then would pass their devices around, so each further move waits longer."""
        is_repeated = now_s < self._moved_at_s + self._move_interval_s + _MAX_HOLD_OFF_S
        interval_s = min(max(2 * self._move_interval_s, 2 * _MIN_HOLD_OFF_S), _MAX_MOVE_INTERVAL_S)
        self._move_interval_s = interval_s if is_repeated else 0.0
        self._moved_at_s = now_s
        self._hold_off_ends_s[State.ASKED] = now_s + self._move_interval_s

    def _avoid_edge(self, edge_key: int, now_s: float) -> None:
        ended_at_s, duration_s = self._avoidances.get(edge_key, (-math.inf, 0))
        is_repeated = now_s < ended_at_s + _MAX_AVOIDANCE_S
        duration_s = min(2 * duration_s, _MAX_AVOIDANCE_S) if is_repeated else _MIN_AVOIDANCE_S
        self._avoidances[edge_key] = now_s + duration_s, duration_s

    def _replace_unusable_standby(self, primary: EdgeSession, standby: EdgeSession | None, now_s: float) -> None:
        min_delay_s = _TIMEOUT_COUNT * primary.timeout_s
        if standby is None or self._is_unusable(standby):
            is_silent = self.trial is not None and self.trial.state is State.SILENT
            is_needed = not is_silent or now_s >= primary.silent_since_s + max(_LONE_SEARCH_DELAY_S, min_delay_s)
        else:
            silent_since_s = min(primary.silent_since_s, standby.silent_since_s)
            is_needed = standby.is_overdue(now_s) and now_s >= silent_since_s + max(_SEARCH_DELAY_S, min_delay_s)
        if is_needed and not self._is_searching:
            self._is_searching = True
            self._actions.append(FindSession(NO_EDGE_KEY))
        elif self._is_searching and not is_needed:
            self._end_search()

    def _end_search(self) -> None:
        if self._is_searching:
            self._is_searching = False
            self._actions.append(EndSearch())
