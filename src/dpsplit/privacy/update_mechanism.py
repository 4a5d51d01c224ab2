"""Clipping and noise for model updates, on an integer grid."""

import math
from dataclasses import dataclass
from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.sampler import sample_discrete_gaussian

FULL_SIGMA_STEPS = 2**13
MIN_CONTRIBUTOR_COUNT = 200
_MIN_SHARE_SIGMA_STEPS = 2
_MAX_SUM_STEPS = 2**31 - 1
_NOISE_HEADROOM_SIGMA_COUNT = 40


@dataclass(frozen=True, kw_only=True)
class UpdateMechanism:
    """The distributed discrete Gaussian mechanism of one round.

    The grid is chosen so that the full noise, `noise_multiplier * clip_norm`, is at most `FULL_SIGMA_STEPS`. The sum
    carries that noise twice: once from the devices' shares together with the coordinator's dropout noise, and once from
    the aggregation helper. Either alone makes the sum 1 / (2 z^2)-zCDP for one device's whole update.
    """

    clip_norm: float
    noise_multiplier: float
    planned_count: int

    def __post_init__(self) -> None:
        if not 0 < self.clip_norm < math.inf:
            raise ValueError(f"clip_norm must be finite and positive, got {self.clip_norm}")
        if not 0 < self.noise_multiplier <= FULL_SIGMA_STEPS:
            raise ValueError(f"noise_multiplier must be in (0, {FULL_SIGMA_STEPS}], got {self.noise_multiplier}")
        if not MIN_CONTRIBUTOR_COUNT <= self.planned_count <= self.max_contributor_count:
            raise ValueError(
                f"planned_count must be between {MIN_CONTRIBUTOR_COUNT} and {self.max_contributor_count} at "
                f"noise_multiplier {self.noise_multiplier}, got {self.planned_count}"
            )

    @property
    def clip_steps(self) -> int:
        return math.floor(FULL_SIGMA_STEPS / Fraction(self.noise_multiplier))

    @property
    def share_sigma_steps(self) -> int:
        return max(_MIN_SHARE_SIGMA_STEPS, math.ceil(FULL_SIGMA_STEPS / math.sqrt(max(self.planned_count, 1))))

    @property
    def max_contributor_count(self) -> int:
        """The most updates whose sum, with 40 standard deviations of noise, fits a signed 32-bit integer."""
        count_without_noise = _MAX_SUM_STEPS // self.clip_steps
        max_sigma = math.sqrt(count_without_noise * self.share_sigma_steps**2 + 3 * FULL_SIGMA_STEPS**2)
        return (_MAX_SUM_STEPS - math.ceil(_NOISE_HEADROOM_SIGMA_COUNT * max_sigma)) // self.clip_steps

    def clip_update(self, update: NDArray[np.floating]) -> NDArray[np.int64]:
        """Return `update` in grid steps, with an L2 norm of at most `clip_steps`. Non-finite values become zero."""
        values = np.nan_to_num(update.astype(np.float64), nan=0, posinf=0, neginf=0)
        values /= max(float(np.abs(values).max(initial=0)), self.clip_norm)  # keeps the norm below from overflowing
        values *= self.clip_steps / max(float(np.linalg.norm(values)), 1)
        while True:
            steps = np.rint(values).astype(np.int64)
            if int(steps @ steps) <= self.clip_steps**2:
                return steps
            values *= 0.99

    def add_noise_share(self, clipped_update: NDArray[np.int64]) -> NDArray[np.int64]:
        """Add one device's share of the noise. A share protects nothing alone: the result leaves only under a mask."""
        return clipped_update + sample_discrete_gaussian(sigma=self.share_sigma_steps, count=len(clipped_update))

    def sample_dropout_noise(self, *, contributor_count: int, value_count: int) -> NDArray[np.int64]:
        """Return noise with at least the variance that the shares of `contributor_count` devices lack."""
        missing_variance = FULL_SIGMA_STEPS**2 - contributor_count * self.share_sigma_steps**2
        if missing_variance <= 0:
            return np.zeros(value_count, np.int64)
        sigma = max(_MIN_SHARE_SIGMA_STEPS, math.isqrt(missing_variance - 1) + 1)
        return sample_discrete_gaussian(sigma=sigma, count=value_count)

    def sample_full_noise(self, *, value_count: int) -> NDArray[np.int64]:
        return sample_discrete_gaussian(sigma=FULL_SIGMA_STEPS, count=value_count)
