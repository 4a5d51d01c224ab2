"""The time of counts, and the time by which they expire. Neither trusts one machine's wall clock. No I/O."""

import math
import statistics
import time
from collections.abc import Callable

_VOTE_LIFETIME_S = 10
_MAX_CORRECTION_S = 2
_STEP_CONFIRMATION_S = 30
_MAX_UPDATE_INTERVAL_S = 2  # the rest of a longer interval is a pause of this process, and confirms no step
# Against running time. After a day without the service, deletion is back on schedule within three hours.
_MAX_RETENTION_CLOCK_RATE = 10


class FeedClock:
    """Follows the median of this machine's and the edges' wall clocks. It takes a step only once that has lasted."""

    def __init__(
        self, get_wall_time_s: Callable[[], float], get_monotonic_time_s: Callable[[], float] = time.monotonic
    ) -> None:
        self._get_wall_time_s, self._get_monotonic_time_s = get_wall_time_s, get_monotonic_time_s
        self._updated_at_s, self._disagreement_s = get_monotonic_time_s(), 0.0
        self._offset_s = get_wall_time_s() - self._updated_at_s
        self._votes: dict[str, tuple[float, float]] = {}  # the monotonic time and the offset, by edge
        self._is_confirmed = False  # the time continues that of an edge, or most of several clocks have agreed with it
        self._first_vote_at_s, self._resumed_at_s = math.inf, -math.inf

    def get_time_s(self) -> float:
        return self._get_monotonic_time_s() + self._offset_s

    def is_settled(self, edge_count: int) -> bool:
        """Return False while the first vote of one of `edge_count` edges is expected, and may still step the time."""
        waited_s = self._get_monotonic_time_s() - self._first_vote_at_s
        return self._is_confirmed or len(self._votes) >= edge_count or waited_s > _STEP_CONFIRMATION_S

    def add_vote(self, edge_name: str, wall_time_s: float, feed_time_s: float | None) -> None:
        """A service that has just started continues the edges' `feed_time_s`, or else takes the median at once."""
        now_s, is_first_vote = self._get_monotonic_time_s(), edge_name not in self._votes
        was_paused = now_s > self._updated_at_s + _MAX_UPDATE_INTERVAL_S or now_s < self._resumed_at_s + 1
        if is_first_vote and feed_time_s is None and was_paused:  # the vote may have waited in a socket
            return
        self._votes[edge_name], self._first_vote_at_s = (now_s, wall_time_s - now_s), min(now_s, self._first_vote_at_s)
        if self._is_confirmed or not is_first_vote:
            return
        if feed_time_s is None:
            self._offset_s, offsets_s = self._compute_median_offset(now_s), self._list_offsets(now_s)
            agreeing_count = sum(abs(offset_s - self._offset_s) <= _MAX_CORRECTION_S for offset_s in offsets_s)
            self._is_confirmed = 2 * agreeing_count > len(offsets_s)
        else:
            self._is_confirmed = True
            if abs(feed_time_s - self.get_time_s()) > _MAX_CORRECTION_S:
                self._offset_s = feed_time_s - now_s

    def update_time(self) -> None:
        """Call this about every second."""
        target_s = self._compute_median_offset(now_s := self._get_monotonic_time_s())
        self._disagreement_s += min(now_s - self._updated_at_s, _MAX_UPDATE_INTERVAL_S)
        if now_s > self._updated_at_s + _MAX_UPDATE_INTERVAL_S:
            self._resumed_at_s = now_s
        self._updated_at_s = now_s
        if abs(target_s - self._offset_s) <= _MAX_CORRECTION_S or self._disagreement_s > _STEP_CONFIRMATION_S:
            self._offset_s, self._disagreement_s = target_s, 0.0

    def _list_offsets(self, now_s: float) -> list[float]:
        """Return the offset of this machine's wall clock, and then those of the recent votes."""
        offsets_s = [offset_s for time_s, offset_s in self._votes.values() if now_s - time_s < _VOTE_LIFETIME_S]
        return [self._get_wall_time_s() - now_s, *offsets_s]

    def _compute_median_offset(self, now_s: float) -> float:
        """The clock's own time breaks a tie. Votes arrive with a delay, so this machine's replaces a close one.

        A service that has lost its edges keeps its time, since they may have outvoted this machine's clock.
        """
        offsets_s = self._list_offsets(now_s)
        if self._votes and len(offsets_s) == 1:
            offsets_s.append(self._offset_s)
        median_s = statistics.median(offsets_s if len(offsets_s) % 2 else [*offsets_s, self._offset_s])
        return offsets_s[0] if abs(median_s - offsets_s[0]) <= _MAX_CORRECTION_S else median_s


def advance_retention_time(time_s: float, now_s: float, elapsed_s: float) -> float:
    """Move towards `now_s` at a bounded rate, so that no wrong clock expires what is stored at once."""
    max_step_s = _MAX_RETENTION_CLOCK_RATE * elapsed_s
    return time_s + min(max(now_s - time_s, -max_step_s), max_step_s)
