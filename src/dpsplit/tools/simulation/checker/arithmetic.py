"""The checker's own costs, limits and spend sums. None of it calls `dpsplit.privacy`, on purpose."""

import math
from fractions import Fraction
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.profiles import Profile

COST_PER_EPSILON = 10**3
COST_PER_RHO = 10**6
_FULL_RATE_FPS = 15
_LOWEST_EPSILON = 8


def compute_release_cost(*, max_cell_count: int, dropout_probability: float, decoy_probability: float) -> float:
    odds = (1 - dropout_probability) / dropout_probability
    return COST_PER_EPSILON * math.log1p(odds / decoy_probability**max_cell_count)


def compute_upload_cost(noise_multiplier: float) -> int:
    return math.ceil(COST_PER_RHO / (2 * Fraction(noise_multiplier) ** 2))


def compute_window_excesses(costs: NDArray[np.number], allowances: NDArray[np.number]) -> NDArray[np.float64]:
    """For each frame, return the largest excess over the windows of frames that end at it.

    The excess is the window's total cost, less the `allowances` that accrued before each of its frames but the first.
    """
    prefix_sums = np.cumsum(costs - allowances, dtype=np.float64)
    return prefix_sums - np.minimum.accumulate(prefix_sums - costs)


class Limits(NamedTuple):
    cap: int
    rate_per_s: int
    burst: int
    min_cost: int = _LOWEST_EPSILON * COST_PER_EPSILON


def derive_limits(profile: Profile, fps: float) -> Limits:
    """The rate has one unit per frame beyond the profile's share of the cap, which the bucket's rounding takes."""
    rate_per_s = math.ceil((profile.cap * profile.rate_fraction + 1) * min(fps, _FULL_RATE_FPS))
    return Limits(profile.cap, rate_per_s, profile.cap * max(1, profile.burst_frame_count))
