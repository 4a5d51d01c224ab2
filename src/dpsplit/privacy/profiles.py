"""Named limits on what one device may spend."""

from dataclasses import dataclass
from typing import Literal

from dpsplit.privacy.accounting import COST_PER_EPSILON, COST_PER_RHO, compute_max_cost

ProfileName = Literal["strict", "balanced", "accurate"]

PROFILE_EPSILONS: dict[str, int] = {"strict": 8, "balanced": 32, "accurate": 64}
DEFAULT_PROFILE_NAME: ProfileName = "balanced"
DEFAULT_TRAINING_BUDGET = 8 * COST_PER_RHO
DEFAULT_RATE_FRACTION = 1.0
DEFAULT_BURST_FRAME_COUNT = 2
# The epsilon of one training frame in one round, at the default delta.
_TRAINING_FRAME_EPSILONS = {"strict": 2, "balanced": 8, "accurate": 64}
# Replacing a frame moves an update by up to twice the clip norm, which costs four times the update's own charge.
_TRAINING_FRAME_COST_FACTOR = 4
# The frames of 10 s. A camera with a lower rate may save as many caps as keep its spend in that time at the default's.
_APPEARANCE_FRAME_COUNT = 150


@dataclass(frozen=True, kw_only=True)
class Profile:
    """`cap` bounds the cost of a release, and `max_update_cost` the charge of a round.

    In the long run a camera spends `rate_fraction` of the cap per frame. It can save `burst_frame_count` caps.
    """

    cap: int
    max_update_cost: int
    rate_fraction: float
    burst_frame_count: int


def get_profile(
    name: str, *, rate_fraction: float = DEFAULT_RATE_FRACTION, burst_frame_count: int = DEFAULT_BURST_FRAME_COUNT
) -> Profile:
    if name not in PROFILE_EPSILONS:
        raise ValueError(f"profile must be one of {', '.join(PROFILE_EPSILONS)}, got {name!r}")
    max_burst_count = DEFAULT_BURST_FRAME_COUNT + int(_APPEARANCE_FRAME_COUNT * (1 - rate_fraction))
    return Profile(
        cap=PROFILE_EPSILONS[name] * COST_PER_EPSILON,
        max_update_cost=compute_max_cost(epsilon=_TRAINING_FRAME_EPSILONS[name]) // _TRAINING_FRAME_COST_FACTOR,
        rate_fraction=rate_fraction,
        burst_frame_count=min(burst_frame_count, max_burst_count),
    )
