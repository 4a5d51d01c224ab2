"""The one way in which a device leaves an edge: a trial that its standby session wins. No I/O.

A device with a primary session is in one of these states, of which the first that applies holds.

    SILENT    The primary has answered nothing that was sent since an overdue request.
    FAULTY    Its edge is stopping, or does not supply a model.
    REFUSING  It answers, but has served no release for two windows.
    ASKED     Its edge has asked the device to move.
    LATE      It has missed deadlines for several seconds, and its edge does not know why.
    STEADY    None of these.

Each state but STEADY runs a trial. A probe sends a request to both sessions at the same instant, so a delay of the
device's own link, which is shared by all its datagrams, affects both alike and favours neither. The standby gains a
point when it is better, and loses three when it is worse or fails too. It takes over at the state's `required_score`.
journal/sessions-and-moves.md has the measurements.
"""

import enum
import math
from typing import NamedTuple

from msgspec import Struct

# Of two timely replies, one is better if it is earlier by this much.
_MIN_ADVANTAGE_S = 0.02
# Of two late replies, one is better if it is earlier by this much, which exceeds the usual jitter.
_MIN_LATE_ADVANTAGE_S = 0.07
_LOSS_SCORE = -3.0
# The standby has lost the trial below this score.
_MIN_SCORE = -0.5
# The same for a move that the edge has asked for. One late reply must not keep the device there for many seconds.
_MIN_ASKED_SCORE = _MIN_SCORE + _LOSS_SCORE
# After a trial that moves nothing, the next one waits this long for each probe. That bounds what lateness adds.
_HEARTBEAT_COST_S = 2.0
_MAX_HEARTBEAT_COST_S = 8.0
_HEDGE_COST_S = 5.0


class State(enum.Enum):
    STEADY = enum.auto()
    SILENT = enum.auto()
    FAULTY = enum.auto()
    REFUSING = enum.auto()
    ASKED = enum.auto()
    LATE = enum.auto()


class Rules(NamedTuple):
    required_score: float
    tie_score: float
    min_hedged_score: float  # below it, the standby gets a heartbeat in place of a copy of the release
    needs_releases: bool  # heartbeats alone cannot show that the standby is better
    is_urgent: bool  # the trial outlasts a loss, and a standby that is missing or silent is replaced at once


RULES = {
    State.SILENT: Rules(3, tie_score=0, min_hedged_score=-math.inf, needs_releases=False, is_urgent=True),
    State.FAULTY: Rules(1, tie_score=1, min_hedged_score=-math.inf, needs_releases=False, is_urgent=True),
    State.REFUSING: Rules(3, tie_score=0, min_hedged_score=-math.inf, needs_releases=True, is_urgent=False),
    State.ASKED: Rules(2, tie_score=1, min_hedged_score=-math.inf, needs_releases=False, is_urgent=False),
    State.LATE: Rules(8, tie_score=-0.05, min_hedged_score=1.5, needs_releases=True, is_urgent=False),
}


class Request(NamedTuple):
    session_number: int
    is_release: bool
    sequence: int


class _Probe(Struct, gc=False):
    primary_request: Request
    standby_request: Request
    deadline_s: float
    timeout_at_s: float


class Trial:
    def __init__(self, state: State, now_s: float) -> None:
        self.state = state
        self.rules = RULES[state]
        self.probed_at_s = now_s
        self.score = 0.0
        self._heartbeat_count = 0
        self._hedge_count = 0
        self.has_standby_answered = False
        self._probes: list[_Probe] = []
        self._served_times_s: dict[Request, float] = {}  # infinite for a refusal

    @property
    def is_won(self) -> bool:
        return self.score >= self.rules.required_score

    @property
    def is_lost(self) -> bool:
        return self.score < (_MIN_ASKED_SCORE if self.state is State.ASKED else _MIN_SCORE)

    @property
    def cost_s(self) -> float:
        return min(self._heartbeat_count * _HEARTBEAT_COST_S, _MAX_HEARTBEAT_COST_S) + self._hedge_count * _HEDGE_COST_S

    def change_standby(self) -> None:
        self.score = 0.0
        self.has_standby_answered = False
        self._probes.clear()
        self._served_times_s.clear()

    def add_probe(
        self, primary: Request, standby: Request, *, deadline_s: float, timeout_s: float, now_s: float
    ) -> None:
        self._probes.append(_Probe(primary, standby, deadline_s, max(deadline_s, now_s + timeout_s)))
        self.probed_at_s = now_s
        self._hedge_count += standby.is_release
        self._heartbeat_count += not standby.is_release

    def record_reply(self, request: Request, now_s: float, *, is_served: bool) -> None:
        if any(request in (probe.primary_request, probe.standby_request) for probe in self._probes):
            self._served_times_s.setdefault(request, now_s if is_served else math.inf)

    def score_probes(self, now_s: float) -> None:
        times_s = self._served_times_s
        while self._probes and not self.is_won and not self.is_lost:
            probe = self._probes[0]
            if now_s < probe.timeout_at_s and not (
                probe.primary_request in times_s and probe.standby_request in times_s
            ):
                return
            del self._probes[0]
            primary_s = times_s.pop(probe.primary_request, math.inf)
            standby_s = times_s.pop(probe.standby_request, math.inf)
            self.score += self._compare_replies(primary_s, standby_s, probe.deadline_s)
            if self.rules.is_urgent:
                self.score = max(0.0, self.score)

    def _compare_replies(self, primary_s: float, standby_s: float, deadline_s: float) -> float:
        """Take the times at which the two sessions served a probe."""
        is_slower = standby_s > primary_s + _MIN_ADVANTAGE_S
        is_late = standby_s > deadline_s
        if standby_s == math.inf or (is_late and is_slower):
            return _LOSS_SCORE
        # In the other states the device has a reason to leave, so any edge will do that costs it no deadline.
        is_much_faster = primary_s > standby_s + _MIN_LATE_ADVANTAGE_S
        if self.state is State.LATE and ((is_late and not is_much_faster) or is_slower):
            return _LOSS_SCORE
        is_better = primary_s > standby_s + _MIN_ADVANTAGE_S or (primary_s > deadline_s and not is_late)
        return 1 if is_better else self.rules.tie_score
