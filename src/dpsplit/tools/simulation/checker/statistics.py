"""Tests of noise with proven false-alarm rates.

An observation becomes a quantile of its declared distribution, drawn uniformly within the interval that quantisation
leaves open. If the declaration is true, the quantiles are exactly independent and uniform, whatever the clean values
and the saturation. Every test then applies a finite-sample tail bound, never a normal approximation.
"""

import functools
import math

import numpy as np
from numpy.typing import NDArray

# For one comparison. A run of the full fleet makes fewer than 10^11, so it has a false alarm with probability < 1e-9.
FALSE_ALARM_PROBABILITY = 1e-20
SURPRISAL_LIMIT = -math.log(FALSE_ALARM_PROBABILITY)
QUANTILE_BIN_COUNT = 32
_TAIL_SIGMA_COUNT = 12


@functools.lru_cache(maxsize=16)
def _tabulate_cdf(sigma: float) -> NDArray[np.float64]:
    """Return the probability that a discrete Gaussian sample is strictly below each value, from the lowest on."""
    radius = math.ceil(_TAIL_SIGMA_COUNT * sigma)
    weights = np.exp(-0.5 * (np.arange(-radius, radius + 1) / sigma) ** 2)
    return np.concatenate([[0], np.cumsum(weights) / weights.sum()])


def draw_quantiles(
    lower_limits: NDArray[np.int64], upper_limits: NDArray[np.int64], *, sigma: float, generator: np.random.Generator
) -> NDArray[np.float64]:
    """Return a quantile for each noise value that is known to lie in [lower limit, upper limit)."""
    cdf = _tabulate_cdf(sigma)
    lower, upper = (cdf.take(limits + (len(cdf) - 2) // 2, mode="clip") for limits in (lower_limits, upper_limits))
    return lower + (upper - lower) * generator.random(len(lower))


def count_quantiles(quantiles: NDArray[np.float64]) -> NDArray[np.int64]:
    bins = np.minimum((quantiles * QUANTILE_BIN_COUNT).astype(np.intp), QUANTILE_BIN_COUNT - 1)
    return np.bincount(bins, minlength=QUANTILE_BIN_COUNT)


def is_uniform(bin_counts: NDArray[np.int64]) -> bool:
    """Apply Chernoff's bound to each bin, each lower tail and each central interval."""
    total_count, half_count = int(bin_counts.sum()), QUANTILE_BIN_COUNT // 2
    central_counts = np.cumsum(bin_counts[half_count:] + bin_counts[half_count - 1 :: -1])
    fractions = np.concatenate([bin_counts, np.cumsum(bin_counts)[:-1], central_counts[:-1]]) / max(total_count, 1)
    fractions = np.clip(fractions, 1e-300, 1 - 1e-16)
    widths = [np.ones(QUANTILE_BIN_COUNT), np.arange(1, QUANTILE_BIN_COUNT), 2 * np.arange(1, half_count)]
    expected = np.concatenate(widths) / QUANTILE_BIN_COUNT
    divergences = fractions * np.log(fractions / expected) + (1 - fractions) * np.log((1 - fractions) / (1 - expected))
    return bool(total_count * divergences.max() < SURPRISAL_LIMIT + math.log(2 * len(expected)))


def exceeds_mean(count: float, mean: float) -> bool:
    """Apply Chernoff's bound to the upper tail of a sum of independent values in [0, 1] with at most this `mean`."""
    return count > mean and count * math.log(count / max(mean, 1e-300)) - count + mean > SURPRISAL_LIMIT


def is_below_mean(count: float, mean: float) -> bool:
    """Apply Chernoff's bound to the lower tail of such a sum, with at least this `mean`."""
    return count < mean and count * math.log(max(count, 1) / mean) - count + mean > SURPRISAL_LIMIT


def describe_central_mass(bin_counts: NDArray[np.int64]) -> str:
    quarter_count = QUANTILE_BIN_COUNT // 4
    fraction = bin_counts[quarter_count:-quarter_count].sum() / bin_counts.sum()
    return f"{fraction:.1%} of {bin_counts.sum()} values lie between the declared quartiles"


def has_independent_signs(signs: NDArray[np.bool_]) -> bool:
    """Apply Hoeffding's bound to the sum of products of signs at every lag."""
    count = len(signs)
    spectrum = np.fft.rfft(np.where(signs, 1.0, -1.0), 1 << (2 * count).bit_length())
    sums = np.fft.irfft(np.abs(spectrum) ** 2)[1:count]
    limits = 2 * np.arange(count - 1, 0, -1) * (SURPRISAL_LIMIT + math.log(2 * count))
    return bool((sums**2 < limits).all())


def find_correlated_pair(packed_signs: list[bytes]) -> tuple[int, int] | None:
    """Return two sequences of signs that agree, or disagree, more often than Hoeffding's bound allows."""
    if len(packed_signs) < 2:
        return None
    size_bytes = min(map(len, packed_signs))
    packed = np.frombuffer(b"".join(signs[:size_bytes] for signs in packed_signs), np.uint8).reshape(-1, size_bytes)
    matrix = np.unpackbits(packed, axis=1).astype(np.float32) * 2 - 1
    sums = np.abs(matrix @ matrix.T)
    np.fill_diagonal(sums, 0)
    first_index, second_index = divmod(int(sums.argmax()), len(sums))
    is_correlated = sums[first_index, second_index] ** 2 > 16 * size_bytes * (SURPRISAL_LIMIT + math.log(2))
    return (first_index, second_index) if is_correlated else None


def has_improbable_run(is_hit: NDArray[np.bool_], probability: float) -> bool:
    """Return whether consecutive hits, each of this independent `probability`, are too many to be chance."""
    run_length = np.diff(np.flatnonzero(~is_hit), prepend=-1, append=len(is_hit)).max() - 1
    return bool(-run_length * math.log(probability) > SURPRISAL_LIMIT + math.log(len(is_hit)))


def bound_variance_ratio(value_count: int) -> tuple[float, float]:
    """Return the interval for a mean square of Gaussian values over their variance (Laurent and Massart, 2000)."""
    deviation = math.sqrt(SURPRISAL_LIMIT / value_count)
    return 1 - 2 * deviation, 1 + 2 * deviation + 2 * deviation**2
