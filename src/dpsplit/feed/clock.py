"""The time of counts, and the time by which they expire. Neither trusts one machine's wall clock. No I/O."""

import math
import statistics
import time
from collections.abc import Callable, Mapping
from typing import NamedTuple

from msgspec import Struct

from dpsplit.protocol.feed_messages import Duration, UnixTime
from dpsplit.protocol.identity import Role

_VOTE_LIFETIME_S = 10
_ABSENT_VOTE_LIFETIME_S = 86400  # in the median, so that an outage gives no wrong clock a majority
_MAX_CORRECTION_S = 2
_STEP_CONFIRMATION_S = 30
_MAX_UPDATE_INTERVAL_S = 2  # the rest of a longer interval is a pause of this process, and confirms no step
# Against running time. After a day without the service, deletion is back on schedule within three hours.
_MAX_RETENTION_CLOCK_RATE = 10
_MAX_CONFLICT_DURATION_S = 2 * _STEP_CONFIRMATION_S


class ClockState(Struct, frozen=True):
    wall_time_s: UnixTime
    feed_time_s: UnixTime
    age_s: Duration  # since the service's start or the last step of its time


class _PeerVote(NamedTuple):
    """Times are monotonic, and offsets are added to such times."""

    time_s: float
    wall_offset_s: float
    feed_offset_s: float
    stepped_at_s: float


class FeedClock:
    """Follows the median wall clock of the feed services and the edges. It takes a step only once that has lasted."""

    def __init__(
        self,
        get_wall_time_s: Callable[[], float],
        get_monotonic_time_s: Callable[[], float] = time.monotonic,
        *,
        is_configured: Callable[[Role, str], bool] = lambda role, name: True,
    ) -> None:
        """An absent server votes only while `is_configured` returns True for its role and name."""
        self._is_configured = is_configured
        self._get_wall_time_s, self._get_monotonic_time_s = get_wall_time_s, get_monotonic_time_s
        self._updated_at_s, self._disagreement_s = get_monotonic_time_s(), 0.0
        self._offset_s = get_wall_time_s() - self._updated_at_s
        self._votes: dict[str, tuple[float, float]] = {}  # the monotonic time and the offset, by edge
        self._is_confirmed = False  # the time continues that of an edge, or most of several clocks have agreed with it
        self._first_vote_at_s, self._resumed_at_s = math.inf, -math.inf
        self._peer_votes: dict[str, _PeerVote] = {}
        self._stepped_at_s = self._updated_at_s
        self._edge_seen_at_s: Mapping[str, float] = {}
        self._peer_seen_at_s: Mapping[str, float] = {}
        self._conflicts: dict[str, float] = {}  # by edge: since which monotonic time it has used another feed time

    def get_time_s(self) -> float:
        return self._get_monotonic_time_s() + self._offset_s

    def get_state(self) -> ClockState:
        return ClockState(self._get_wall_time_s(), self.get_time_s(), self._get_monotonic_time_s() - self._stepped_at_s)

    def is_settled(self, edge_count: int, peer_count: int = 0) -> bool:
        """Return False while the first vote of an edge or of a peer is expected, and may still step the time."""
        waited_s = self._get_monotonic_time_s() - self._first_vote_at_s
        has_all_votes = len(self._votes) >= edge_count and len(self._peer_votes) >= peer_count
        return self._is_confirmed or has_all_votes or waited_s > _STEP_CONFIRMATION_S

    def list_conflicting_edges(self) -> list[str]:
        """Return the edges that have long followed another time: that of a service which sees other clocks."""
        min_time_s = self._get_monotonic_time_s() - _VOTE_LIFETIME_S
        return [
            name
            for name, start_s in self._conflicts.items()
            if self._votes[name][0] > max(min_time_s, start_s + _MAX_CONFLICT_DURATION_S)
        ]

    def expect_votes(self, edge_seen_at_s: Mapping[str, float], peer_seen_at_s: Mapping[str, float]) -> None:
        """Declare the feed time at which each server last answered, before this service's start."""
        self._edge_seen_at_s, self._peer_seen_at_s = edge_seen_at_s, peer_seen_at_s

    def add_peer_vote(self, name: str, state: ClockState, *, wins_tie: bool) -> None:
        """`wins_tie` decides between this service and the peer if their times have about the same age."""
        now_s, is_first_vote = self._get_monotonic_time_s(), name not in self._peer_votes
        stepped_at_s = now_s - state.age_s + (-_MAX_CORRECTION_S if wins_tie else _MAX_CORRECTION_S)
        self._peer_votes[name] = _PeerVote(now_s, state.wall_time_s - now_s, state.feed_time_s - now_s, stepped_at_s)
        if is_first_vote and not self._is_confirmed and now_s - self._first_vote_at_s <= _STEP_CONFIRMATION_S:
            self._take_median(now_s)

    def add_vote(self, edge_name: str, wall_time_s: float, feed_time_s: float | None) -> None:
        """A service that has just started continues the edges' `feed_time_s`, or else takes the median at once."""
        now_s, is_first_vote = self._get_monotonic_time_s(), edge_name not in self._votes
        was_paused = now_s > self._updated_at_s + _MAX_UPDATE_INTERVAL_S or now_s < self._resumed_at_s + 1
        if is_first_vote and feed_time_s is None and was_paused:  # the vote may have waited in a socket
            return
        if feed_time_s is None or abs(feed_time_s - self.get_time_s()) <= _VOTE_LIFETIME_S:
            self._conflicts.pop(edge_name, None)
        elif edge_name not in self._conflicts or now_s > self._votes[edge_name][0] + _VOTE_LIFETIME_S:
            self._conflicts[edge_name] = now_s
        self._votes[edge_name], self._first_vote_at_s = (now_s, wall_time_s - now_s), min(now_s, self._first_vote_at_s)
        if self._is_confirmed or not is_first_vote:
            return
        if feed_time_s is None:
            self._take_median(now_s)
        else:
            self._is_confirmed = True
            if abs(feed_time_s - self.get_time_s()) > _MAX_CORRECTION_S:
                self._set_offset(feed_time_s - now_s, now_s)

    def update_time(self) -> None:
        """Call this about every second."""
        target_s = self._compute_median_offset(now_s := self._get_monotonic_time_s())
        self._disagreement_s += min(now_s - self._updated_at_s, _MAX_UPDATE_INTERVAL_S)
        if now_s > self._updated_at_s + _MAX_UPDATE_INTERVAL_S:
            self._resumed_at_s = now_s
        self._updated_at_s = now_s
        if abs(target_s - self._offset_s) <= _MAX_CORRECTION_S or self._disagreement_s > _STEP_CONFIRMATION_S:
            self._set_offset(target_s, now_s)
            self._disagreement_s = 0.0

    def _set_offset(self, offset_s: float, now_s: float) -> None:
        if abs(offset_s - self._offset_s) > _MAX_CORRECTION_S:
            self._stepped_at_s = now_s
        self._offset_s = offset_s

    def _take_median(self, now_s: float) -> None:
        """Services alone confirm no time, since the edges may have outvoted them."""

        def count_agreeing(offsets_s: list[float]) -> int:
            return sum(abs(offset_s - self._offset_s) <= _MAX_CORRECTION_S for offset_s in offsets_s)

        self._set_offset(self._compute_median_offset(now_s), now_s)
        offsets_s = self._list_offsets(now_s)
        has_majority = 2 * count_agreeing(offsets_s) > len(offsets_s)
        self._is_confirmed = has_majority and count_agreeing(self._list_edge_offsets(now_s)) > 0

    def _list_edge_offsets(self, now_s: float) -> list[float]:
        return [offset_s for time_s, offset_s in self._votes.values() if now_s - time_s < _VOTE_LIFETIME_S]

    def _list_peer_votes(self, now_s: float) -> list[_PeerVote]:
        return [vote for vote in self._peer_votes.values() if now_s - vote.time_s < _VOTE_LIFETIME_S]

    def _list_offsets(self, now_s: float) -> list[float]:
        """Return the offset of this machine's wall clock, and then those of the other servers' last votes."""
        votes = [(Role.EDGE, name, *vote) for name, vote in self._votes.items()]
        votes += [(Role.FEED, name, vote.time_s, vote.wall_offset_s) for name, vote in self._peer_votes.items()]
        offsets_s = [
            offset_s
            for role, name, time_s, offset_s in votes
            if now_s - time_s < _VOTE_LIFETIME_S or self._has_absent_vote(role, name, now_s - time_s)
        ]
        return [self._get_wall_time_s() - now_s, *offsets_s]

    def _count_missing_votes(self) -> int:
        """Count the servers whose votes the previous process would still have, and this one lacks."""
        servers = [(Role.EDGE, *item) for item in self._edge_seen_at_s.items() if item[0] not in self._votes]
        servers += [(Role.FEED, *item) for item in self._peer_seen_at_s.items() if item[0] not in self._peer_votes]
        return sum(self._has_absent_vote(role, name, abs(self.get_time_s() - time_s)) for role, name, time_s in servers)

    def _has_absent_vote(self, role: Role, name: str, age_s: float) -> bool:
        return age_s < _ABSENT_VOTE_LIFETIME_S and self._is_configured(role, name)

    def _compute_median_offset(self, now_s: float) -> float:
        """The services' oldest time breaks a tie. Votes arrive with a delay, so this machine's replaces a close one.

        A service that has lost its edges keeps its time, since they may have outvoted this machine's clock.
        A missing vote counts for a confirmed time.
        """
        offsets_s = self._list_offsets(now_s)
        if self._is_confirmed:
            offsets_s += [self._offset_s] * self._count_missing_votes()
        if self._votes and not self._list_edge_offsets(now_s):
            median_s = self._offset_s
        else:
            peer_times = [(vote.stepped_at_s, vote.feed_offset_s) for vote in self._list_peer_votes(now_s)]
            _, oldest_offset_s = min([(self._stepped_at_s, self._offset_s), *peer_times])
            median_s = statistics.median(offsets_s if len(offsets_s) % 2 else [*offsets_s, oldest_offset_s])
        return offsets_s[0] if abs(median_s - offsets_s[0]) <= _MAX_CORRECTION_S else median_s


def advance_retention_time(time_s: float, now_s: float, elapsed_s: float) -> float:
    """Move towards `now_s` at a bounded rate, so that no wrong clock expires what is stored at once."""
    max_step_s = _MAX_RETENTION_CLOCK_RATE * elapsed_s
    return time_s + min(max(now_s - time_s, -max_step_s), max_step_s)
