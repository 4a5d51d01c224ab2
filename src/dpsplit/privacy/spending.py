"""What one camera may spend, and the token bucket that enforces it."""

import functools
import math
from dataclasses import dataclass

from dpsplit.common.flat_objects import FlatObject, declare_fields
from dpsplit.privacy.levels import LEVEL_COSTS


@dataclass(frozen=True, kw_only=True)
class SpendingLimits:
    """A release costs at most `cap`, and those of any t seconds of source time at most `burst + rate_per_s * t`.

    `guarantees.compute_limits` derives them from a profile.
    """

    fps: float
    cap: int
    rate_per_s: int
    burst: int

    @functools.cached_property
    def levels(self) -> tuple[int, ...]:
        """The costs that a release can have, in ascending order."""
        return tuple(cost for cost in LEVEL_COSTS if cost <= self.cap)

    def compute_max_spend(self, duration_s: float) -> float:
        return self.burst + self.rate_per_s * duration_s


@declare_fields
class TokenBucket(FlatObject):
    """Enforces `SpendingLimits` on the timestamps of the source, however fast its frames arrive.

    A new bucket is empty, so the limits hold across restarts without a disk or a wall clock. The exception is its first
    release at the lowest level, whose tokens accrue during the restart.
    """

    _cap: int
    _rate_per_s: int
    _burst: int
    _token_count: int
    _timestamp_s: float  # of the latest frame

    def __init__(self, limits: SpendingLimits) -> None:
        self._cap = limits.cap
        self._rate_per_s = limits.rate_per_s
        self._burst = limits.burst
        self._token_count = limits.levels[0]
        self._timestamp_s = -math.inf

    def add_frame(self, timestamp_s: float) -> int:
        """Add the tokens of the time since the latest frame, and return the largest cost that this frame may have."""
        previous_s = timestamp_s if self._timestamp_s == -math.inf else self._timestamp_s
        if not math.isfinite(timestamp_s) or timestamp_s < previous_s:
            raise ValueError(f"timestamp_s must be finite and not decrease, got {timestamp_s} after {previous_s}")
        self._timestamp_s = timestamp_s
        new_token_count = math.floor(self._rate_per_s * (timestamp_s - previous_s))
        self._token_count = min(self._burst, self._token_count + new_token_count)
        return self._get_max_cost()

    def spend_tokens(self, cost: int) -> None:
        if not 0 <= cost <= self._get_max_cost():
            raise ValueError(f"cost must be between 0 and {self._get_max_cost()}, got {cost}")
        self._token_count -= cost

    def _get_max_cost(self) -> int:
        return min(self._token_count, self._cap)
