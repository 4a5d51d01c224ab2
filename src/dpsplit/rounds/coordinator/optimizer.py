"""The server optimiser: the fleet's mean update plus an anchor from public data, at a rate set by the noise. No I/O."""

import numpy as np
from numpy.typing import NDArray

ANCHOR_WEIGHT = 0.2
# The coefficients shrink by this fraction at the full rate, so that noise cannot accumulate.
DECAY_FRACTION = 0.015
# The noise of the mean, in clip norms, at which `rounds.step_size` applies: that of 1,500 devices at rho 0.25.
REFERENCE_NOISE_SIGMA = 0.00133
_STEP_SCALE = 50.0  # the change of the coefficients per clip norm, at a `rounds.step_size` of 1
_NOISE_EXPONENT = 0.75
_MAX_NOISE_FACTOR = 3.0
_FIRST_NOISE_MULTIPLIER = 8**0.5  # of the default schedule


def compute_rate(
    *, noise_sigma: float, noise_multiplier: float, round_index: int, planned_round_count: int | None
) -> float:
    """Return the fraction of `rounds.step_size` to apply. It falls to zero in the second half of a planned schedule.

    As budgets run low and `noise_multiplier` grows, the rate falls with its square. Late rounds then add little noise
    to what the early ones have learned.
    """
    rate = min((REFERENCE_NOISE_SIGMA / noise_sigma) ** _NOISE_EXPONENT, _MAX_NOISE_FACTOR)
    rate *= min(1, _FIRST_NOISE_MULTIPLIER / noise_multiplier) ** (2 - _NOISE_EXPONENT)
    if planned_round_count is None or round_index >= planned_round_count:
        return rate
    return rate * min(1, 2 * (1 - round_index / planned_round_count))


def propose_step(
    coefficients: NDArray[np.floating],
    fleet_update: NDArray[np.floating],
    anchor_update: NDArray[np.floating],
    *,
    step_size: float,
    rate: float,
) -> NDArray[np.floating]:
    """Return the change of `coefficients`. Both updates are means, in clip norms.

    `anchor_update` is the parent's update on public data, less the base model's. It resists a change in the public
    loss, and does not fit the public data.
    """
    update = fleet_update + ANCHOR_WEIGHT * anchor_update
    return -rate * (_STEP_SCALE * step_size * update + DECAY_FRACTION * coefficients)
