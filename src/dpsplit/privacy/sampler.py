"""Exact sampling of the discrete Gaussian distribution, by inversion of its cumulative distribution function (CDF).

A sample is the integer k with CDF(k - 1) <= u < CDF(k), for a uniform real u. The first 64 bits of u almost always
decide k. If they lie within the table's error of a boundary, or in a tail beyond the table, the sampler draws more
bits of u and tabulates the CDF at higher precision. No outcome is approximated or truncated: the total-variation error
is zero, and sampling adds nothing to delta.
"""

import bisect
import decimal
import functools
import itertools
import secrets

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.randomness import draw_bytes

MAX_SIGMA = 2**15
_GUARD_BIT_COUNT = 96
_GUIDE_BIT_COUNT = 17
_BOUNDARY_MARGIN = 3  # exceeds the table's error of 2 units


def tabulate_cdf(sigma: int, bit_count: int) -> list[int]:
    """Return 2^bit_count * CDF(k), with an error below 2, for k from -radius - 1 to radius.

    The radius is where the weights exp(-k^2 / (2 sigma^2)) fall below 2^-(bit_count + 32), so the omitted mass is far
    below one unit. The weights follow a fixed-point recurrence, whose error grows at most with the cube of the radius
    and stays within the guard bits.
    """
    precision = bit_count + _GUARD_BIT_COUNT
    with decimal.localcontext(prec=precision):
        ratio = int((decimal.Decimal(-1) / (2 * sigma * sigma)).exp() * (1 << precision))
    ratio_step = ratio * ratio >> precision
    weights = [1 << precision]
    while weights[-1] >> (_GUARD_BIT_COUNT - 32):
        weights.append(weights[-1] * ratio >> precision)
        ratio = ratio * ratio_step >> precision
    total = 2 * sum(weights) - weights[0]
    partial_sums = itertools.accumulate(itertools.chain([0], reversed(weights), weights[1:]))
    return [(partial_sum << bit_count) // total for partial_sum in partial_sums]


def refine_sample(sigma: int, prefix: int, bit_count: int) -> int:
    """Return the sample of a uniform real whose first `bit_count` bits are `prefix`, drawing further bits as needed."""
    while True:
        prefix = prefix << bit_count | secrets.randbits(bit_count)
        bit_count *= 2
        cdf = tabulate_cdf(sigma, bit_count)
        index = bisect.bisect(cdf, prefix)
        if cdf[index - 1] + _BOUNDARY_MARGIN <= prefix <= cdf[index] - _BOUNDARY_MARGIN:
            return index - len(cdf) // 2


class _InversionTable:
    """The 64-bit CDF without its far tails, and a guide from a prefix's leading bits to a candidate interval."""

    def __init__(self, sigma: int) -> None:
        cdf = tabulate_cdf(sigma, 64)
        first_index = bisect.bisect(cdf, 2**10)
        self.boundaries = np.array(cdf[first_index : len(cdf) - first_index], np.uint64)
        self.first_sample = first_index + 1 - len(cdf) // 2
        bucket_starts = np.arange(2**_GUIDE_BIT_COUNT, dtype=np.uint64) << np.uint64(64 - _GUIDE_BIT_COUNT)
        self.guide = self.search_intervals(bucket_starts).astype(np.int32)
        self.upper_boundaries = self.boundaries[1:]

    def search_intervals(self, prefixes: NDArray[np.uint64]) -> NDArray[np.intp]:
        return self.boundaries[1:-2].searchsorted(prefixes, "right")

    def find_undecided_indexes(self, prefixes: NDArray[np.uint64], intervals: NDArray[np.intp]) -> NDArray[np.intp]:
        """Return the indexes of the prefixes that are not inside their interval by the margin."""
        is_above = prefixes > self.upper_boundaries.take(intervals) - _BOUNDARY_MARGIN
        return (is_above | (prefixes < self.boundaries.take(intervals) + _BOUNDARY_MARGIN)).nonzero()[0]


_build_table = functools.lru_cache(maxsize=4)(_InversionTable)


def invert_prefixes(sigma: int, prefixes: NDArray[np.uint64]) -> NDArray[np.int64]:
    """Return the samples of the uniform reals whose first 64 bits are `prefixes`."""
    table = _build_table(sigma)
    intervals = table.guide.take((prefixes >> (64 - _GUIDE_BIT_COUNT)).view(np.int64)).astype(np.intp)
    intervals += prefixes >= table.upper_boundaries.take(intervals)
    indexes = table.find_undecided_indexes(prefixes, intervals)
    searched_prefixes = prefixes[indexes]
    intervals[indexes] = searched_intervals = table.search_intervals(searched_prefixes)
    samples = intervals + table.first_sample
    for index in indexes[table.find_undecided_indexes(searched_prefixes, searched_intervals)].tolist():
        samples[index] = refine_sample(sigma, int(prefixes[index]), 64)
    return samples


def sample_discrete_gaussian(*, sigma: int, count: int, key: bytes | None = None) -> NDArray[np.int64]:
    """Return `count` independent integers, each k with probability proportional to exp(-k^2 / (2 sigma^2)).

    A secret 32-byte `key` repeats the samples. It must never serve two different clean values.
    """
    if not 1 <= sigma <= MAX_SIGMA:
        raise ValueError(f"sigma must be between 1 and {MAX_SIGMA}, got {sigma}")
    return invert_prefixes(sigma, np.frombuffer(draw_bytes(8 * count, key), np.uint64, count))
