"""The noise levels of a release, and the epsilon of each.

A release is a set of cells. Every cell is a decoy with probability q. With probability 1 - g, at most m true cells
are added. For any true cells, an output's probability lies between g and g + (1 - g) / q^m times its probability
under decoys alone. The ratio of these limits bounds the ratio for any two videos:

    epsilon = ln(1 + (1 - g) / (g q^m)), with delta 0.

g and q are multiples of 2^-16, so that the bound can be compared with the cost in rational arithmetic.
"""

import bisect
import decimal
import functools
import math
from dataclasses import dataclass
from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.accounting import COST_PER_EPSILON

PROBABILITY_STEPS = 2**16
MAX_CELL_COUNT = 10
COUNT_DRAW_BYTES = 32  # of the uniform integer that decides how many indexes a release draws
_DECIMAL_DIGIT_COUNT = 120  # the rounding errors stay far below the 78 digits of that integer
# By epsilon: m for a grid of ordinary size, and g. journal/release-levels.md compares other values.
_PARAMETERS = {8: (1, 0.2), 16: (2, 0.1), 32: (4, 0.03), 64: (MAX_CELL_COUNT, 0.03)}
LEVEL_COSTS = tuple(epsilon * COST_PER_EPSILON for epsilon in _PARAMETERS)
# A larger grid lowers m, and thereby q, until a release has at most this many decoys on average.
_MAX_MEAN_DECOY_COUNT = 240
_MAX_PAYLOAD_BYTES = 1120
_SLOT_MARGIN_DEVIATIONS = 2.5
_EXPONENTIAL_MARGIN = 1 - Fraction(1, 2**40)  # exceeds the relative error of `math.exp`


@dataclass(frozen=True, kw_only=True)
class Level:
    """The mechanism over `cell_count` cells at one `cost`. It cannot be constructed with less noise than that."""

    cost: int
    cell_count: int
    max_cell_count: int
    dropout_threshold: int
    decoy_threshold: int

    def __post_init__(self) -> None:
        if not satisfies_cost(self.cost, self.max_cell_count, self.dropout_threshold, self.decoy_threshold):
            raise ValueError(f"the privacy loss of {self} exceeds its cost")

    @property
    def dropout_probability(self) -> float:
        return self.dropout_threshold / PROBABILITY_STEPS

    @property
    def decoy_probability(self) -> float:
        return self.decoy_threshold / PROBABILITY_STEPS

    @functools.cached_property
    def index_count(self) -> int:
        """The power of two below which decoys are drawn, so that random bits give a uniform index."""
        return 1 << (self.cell_count - 1).bit_length()

    @property
    def draw_count_limits(self) -> tuple[bytes, ...]:
        return tabulate_draw_counts(self.index_count, self.decoy_threshold)

    @functools.cached_property
    def index_mask(self) -> NDArray[np.uint32]:
        return np.array(self.index_count - 1, np.uint32)

    @functools.cached_property
    def index_limit(self) -> NDArray[np.uint32]:
        """`cell_count` as an array, which NumPy need not convert for each release."""
        return np.array(self.cell_count, np.uint32)

    @functools.cached_property
    def index_dtype(self) -> np.dtype[np.unsignedinteger]:
        """The type of a payload's slots. Its largest value is no cell's index, and marks an empty slot."""
        return np.dtype("<u2" if self.cell_count < 2**16 else "<u4")

    @functools.cached_property
    def slot_count(self) -> int:
        decoy_count = self.cell_count * self.decoy_probability
        slot_count = self.max_cell_count + math.ceil(decoy_count + _SLOT_MARGIN_DEVIATIONS * math.sqrt(decoy_count))
        return min(slot_count, _MAX_PAYLOAD_BYTES // self.index_dtype.itemsize)

    @functools.cached_property
    def payload_size_bytes(self) -> int:
        return self.slot_count * self.index_dtype.itemsize


@functools.cache
def tabulate_draw_counts(index_count: int, decoy_threshold: int) -> tuple[bytes, ...]:
    """Return the distribution function of the Poisson number of draws after which each index is a decoy with rate q.

    Each index is then drawn a Poisson number of times, with the mean -ln(1 - q), so it is absent with probability
    1 - q. Entry k is the probability of at most k draws, as a big-endian fraction of `COUNT_DRAW_BYTES`.
    """
    scale = 256**COUNT_DRAW_BYTES
    limits: list[bytes] = []
    with decimal.localcontext(prec=_DECIMAL_DIGIT_COUNT):
        mean = -index_count * (1 - decimal.Decimal(decoy_threshold) / PROBABILITY_STEPS).ln()
        probability = (-mean).exp()
        total = probability
        while (limit := int(total * scale)) < scale - 1:
            limits.append(limit.to_bytes(COUNT_DRAW_BYTES))
            probability *= mean / len(limits)
            total += probability
    return tuple(limits)


def satisfies_cost(cost: int, max_cell_count: int, dropout_threshold: int, decoy_threshold: int) -> bool:
    """Compare the bound with the cost in rational arithmetic."""
    if not (0 < dropout_threshold <= PROBABILITY_STEPS and 0 < decoy_threshold < PROBABILITY_STEPS):
        return False
    dropout, decoy = Fraction(dropout_threshold, PROBABILITY_STEPS), Fraction(decoy_threshold, PROBABILITY_STEPS)
    max_ratio = Fraction(math.exp(cost / COST_PER_EPSILON)) * _EXPONENTIAL_MARGIN
    return 1 + (1 - dropout) / (dropout * decoy**max_cell_count) <= max_ratio


def build_level(*, cost: int, cell_count: int, max_cell_count: int, dropout_probability: float) -> Level:
    """Return the level with the fewest decoys that `cost` allows."""
    dropout_threshold = round(dropout_probability * PROBABILITY_STEPS)
    decoy_threshold = bisect.bisect(
        range(PROBABILITY_STEPS),
        False,
        key=lambda threshold: satisfies_cost(cost, max_cell_count, dropout_threshold, threshold),
    )
    return Level(
        cost=cost,
        cell_count=cell_count,
        max_cell_count=max_cell_count,
        dropout_threshold=dropout_threshold,
        decoy_threshold=decoy_threshold,
    )


def build_levels(cell_count: int) -> dict[int, Level]:
    """Return each level by its cost."""
    levels = {}
    for cost, (largest_count, dropout_probability) in zip(LEVEL_COSTS, _PARAMETERS.values(), strict=True):
        for max_cell_count in range(largest_count, 0, -1):
            levels[cost] = build_level(
                cost=cost, cell_count=cell_count, max_cell_count=max_cell_count, dropout_probability=dropout_probability
            )
            if cell_count * levels[cost].decoy_probability <= _MAX_MEAN_DECOY_COUNT:
                break
    return levels
