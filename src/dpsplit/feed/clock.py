"""The time of counts, and the time by which they expire. Neither trusts one machine's wall clock. No I/O."""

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

    def get_time_s(self) -> float:
        return self._get_monotonic_time_s() + self._offset_s

    def add_vote(self, edge_name: str, wall_time_s: float, feed_time_s: float | None) -> None:
        """A service that has just started continues the time that the edges had from it, or from another."""
        now_s = self._get_monotonic_time_s()
        if not self._votes and feed_time_s is not None and abs(feed_time_s - self.get_time_s()) > _MAX_CORRECTION_S:
            self._offset_s = feed_time_s - now_s
        self._votes[edge_name] = now_s, wall_time_s - now_s

    def update_time(self) -> None:
        """Call this about every second. The clock's own time breaks a tie."""
        now_s = self._get_monotonic_time_s()
        offsets_s = [offset_s for time_s, offset_s in self._votes.values() if now_s - time_s < _VOTE_LIFETIME_S]
        offsets_s.append(own_offset_s := self._get_wall_time_s() - now_s)
        target_s = statistics.median(offsets_s if len(offsets_s) % 2 else [*offsets_s, self._offset_s])
        if abs(target_s - own_offset_s) <= _MAX_CORRECTION_S:  # votes arrive with a delay
            target_s = own_offset_s
        self._disagreement_s += min(now_s - self._updated_at_s, _MAX_UPDATE_INTERVAL_S)
        self._updated_at_s = now_s
        if abs(target_s - self._offset_s) <= _MAX_CORRECTION_S or self._disagreement_s > _STEP_CONFIRMATION_S:
            self._offset_s, self._disagreement_s = target_s, 0.0


def advance_retention_time(time_s: float, now_s: float, elapsed_s: float) -> float:
    """Move towards `now_s` at a bounded rate, so that no wrong clock expires what is stored at once."""
    max_step_s = _MAX_RETENTION_CLOCK_RATE * elapsed_s
    return time_s + min(max(now_s - time_s, -max_step_s), max_step_s)
