"""The most that a camera may spend under a profile, derived again from docs/privacy.md."""

import math
from typing import NamedTuple

from dpsplit.privacy.profiles import Profile
from dpsplit.simulation.checker.arithmetic import COST_PER_EPSILON

_FULL_RATE_FPS = 15
_LOWEST_EPSILON = 8


class Limits(NamedTuple):
    cap: int
    rate_per_s: int
    burst: int
    min_cost: int = _LOWEST_EPSILON * COST_PER_EPSILON


def derive_limits(profile: Profile, fps: float) -> Limits:
    """The rate has one unit per frame beyond the profile's share of the cap, which the bucket's rounding takes."""
    rate_per_s = math.ceil((profile.cap * profile.rate_fraction + 1) * min(fps, _FULL_RATE_FPS))
    return Limits(profile.cap, rate_per_s, profile.cap * max(1, profile.burst_frame_count))
