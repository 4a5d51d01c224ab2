"""A fixed camera's pooling, and the bounds on how far a region can move it. No weight comes from a model.

Pooling is a matrix A of non-negative integers, applied to one value in [0, 255] per pixel. If only the pixels of a
set P change, the output therefore moves by at most 255 |A 1_P|, where 1_P is the indicator of P.
"""

import functools
import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from lattice import Lattice
from numpy.typing import NDArray

INPUT_SHAPE = (384, 512)
ROW_STRIDE, COLUMN_STRIDE = 16, 8
OUTPUT_SHAPE = (INPUT_SHAPE[0] // ROW_STRIDE, INPUT_SHAPE[1] // COLUMN_STRIDE)
MAX_PIXEL_VALUE = 255
# The kernels' standard deviations, as fractions of the region size, which is first clipped to this range.
_ROW_DEVIATION, _COLUMN_DEVIATION = 1.25, 0.2
_KERNEL_SIZE_RANGE = (7, 96)
_KERNEL_RADIUS = 2.75  # in standard deviations
_MAX_ROW_WEIGHT_SUM = 2**24 // MAX_PIXEL_VALUE  # keeps the sums over rows exact in float32
_MAX_COLUMN_WEIGHT = 2**20  # keeps the sums over columns below 2^53, and so exact in float64


class RowRegions(NamedTuple):
    sizes: tuple[int, ...]  # the side of the protected square whose top is at each row


class Sensitivity(NamedTuple):
    l2_bound: float
    output_count: int


@dataclass(frozen=True, eq=False)
class Pooling:
    """Output row i applies `row_weights[i]` to the input rows, and slides `column_weights[i]` over the columns."""

    row_weights: NDArray[np.float32]
    column_weights: NDArray[np.float64]

    def pool_pixels(self, values: NDArray[np.uint8]) -> NDArray[np.int64]:
        """Return the exact sums of `values`, which have `INPUT_SHAPE`. Every partial sum is an exact integer."""
        row_sums = np.zeros((OUTPUT_SHAPE[0], INPUT_SHAPE[1]), np.float32)
        for input_rows, output_rows, weights in self._bands:
            row_sums[output_rows] += weights @ values[input_rows].astype(np.float32)
        tap_count = self.column_weights.shape[1]
        padding = (tap_count - COLUMN_STRIDE) // 2
        rows = np.zeros((OUTPUT_SHAPE[0], INPUT_SHAPE[1] + 2 * padding))
        rows[:, padding:-padding] = row_sums
        strides = rows.strides[0], COLUMN_STRIDE * rows.itemsize, rows.itemsize
        windows = np.ndarray((*OUTPUT_SHAPE, tap_count), rows.dtype, rows, strides=strides)
        sums: NDArray[np.float64] = np.vecdot(windows, self.column_weights[:, None])
        return sums.astype(np.int64)

    @functools.cached_property
    def _bands(self) -> list[tuple[slice, slice, NDArray[np.float32]]]:
        """The nonzero blocks of `row_weights`. Each fits the L1 cache, and is too small to wake BLAS's threads."""
        bands = []
        for top in range(0, INPUT_SHAPE[0], ROW_STRIDE):
            input_rows = slice(top, top + ROW_STRIDE)
            if indexes := np.flatnonzero(self.row_weights[:, input_rows].any(axis=1)).tolist():
                output_rows = slice(indexes[0], indexes[-1] + 1)
                bands.append((input_rows, output_rows, self.row_weights[output_rows, input_rows].copy()))
        return bands

    def certify_regions(self, shapes: list[tuple[int, int]], lattice: Lattice) -> tuple[Sensitivity, Sensitivity]:
        """Return the sensitivity to a rectangle of `shapes[row]` whose top is at any row, and to one phase of one."""
        region_norms, phase_norms, output_counts = _compute_norms(self, shapes, lattice).max(axis=1).tolist()
        return Sensitivity(region_norms, int(output_counts)), Sensitivity(phase_norms, int(output_counts))


def build_pooling(regions: RowRegions, lattice: Lattice, phase_ratio: float) -> Pooling:
    """Return Gaussian kernels whose widths follow the region, with a gain for each input row.

    The gains give every row about the same sensitivity. They are lower where one phase of a region would exceed
    `phase_ratio` of that. They affect accuracy alone, since `certify_regions` measures the result.
    """
    sizes = np.minimum(regions.sizes, INPUT_SHAPE[1])
    shapes = [(size, size) for size in sizes.tolist()]
    row_kernels, column_kernels = build_kernels(sizes)
    rows = np.arange(INPUT_SHAPE[0])
    is_covered = (rows[:, None] >= rows) & (rows[:, None] < rows + sizes)  # by input row and top row
    phase_fractions = {shape: lattice.count_phase_points(shape) / math.prod(shape) for shape in set(shapes)}
    excesses = np.maximum(1, np.array([phase_fractions[shape] for shape in shapes]) / phase_ratio)
    gains = np.ones(INPUT_SHAPE[0])
    for is_exact in (False, False, True, False, False):  # An iteration over all phases takes ten times as long.
        pooling = _round_weights(row_kernels * gains, column_kernels)
        region_norms, phase_norms, _ = _compute_norms(pooling, shapes, lattice if is_exact else Lattice(1, 0))
        region_norms = np.maximum(region_norms, 1e-3 * region_norms.max())
        if is_exact:
            excesses = np.maximum(1, phase_norms / region_norms / phase_ratio)
        gains /= (is_covered * (region_norms * excesses)).max(axis=1)
    return _round_weights(row_kernels * gains, column_kernels)


def build_kernels(sizes: NDArray[np.int64]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Each output row follows the region of a person whose centre is at that row, and whose top is 2.3 sizes higher."""
    rows, centers = np.arange(INPUT_SHAPE[0]) + 0.5, (np.arange(OUTPUT_SHAPE[0])[:, None] + 0.5) * ROW_STRIDE
    kernel_sizes = sizes[np.abs(rows + 2.3 * sizes - centers).argmin(axis=1), None].clip(*_KERNEL_SIZE_RANGE)
    row_deviations = np.hypot(_ROW_DEVIATION * kernel_sizes, ROW_STRIDE / 4)
    column_deviations = np.hypot(_COLUMN_DEVIATION * kernel_sizes, COLUMN_STRIDE / 4)
    radius = math.ceil(_KERNEL_RADIUS * column_deviations.max())
    row_kernels, column_kernels = (
        np.exp(-np.square(distances) / 2) * (np.abs(distances) <= _KERNEL_RADIUS)
        for distances in ((rows - centers) / row_deviations, (np.arange(-radius, radius) + 0.5) / column_deviations)
    )
    return row_kernels, column_kernels


def _round_weights(row_weights: NDArray[np.float64], column_weights: NDArray[np.float64]) -> Pooling:
    row_sums = row_weights.sum(axis=1, keepdims=True)
    return Pooling(
        np.floor(row_weights / row_sums * _MAX_ROW_WEIGHT_SUM).astype(np.float32),
        np.rint(column_weights * row_sums / row_sums.max() * _MAX_COLUMN_WEIGHT),
    )


def _compute_norms(pooling: Pooling, shapes: list[tuple[int, int]], lattice: Lattice) -> NDArray[np.float64]:
    """For each top row, return the largest 255 |A 1_P| of its rectangle and of one phase of it, and its output count.

    On an unbounded row of outputs these depend on the left column only modulo the stride. The frame's border only
    removes non-negative terms.
    """
    phases = np.arange(lattice.phase_count)
    row_phases = np.eye(lattice.phase_count)[lattice.compute_phases((INPUT_SHAPE[0], 1))[:, 0]]
    phase_differences = (phases[:, None] - phases) % lattice.phase_count
    sum_columns = functools.lru_cache(maxsize=1)(functools.partial(_sum_columns, pooling, lattice))
    results = []
    for top, (height, width) in enumerate(shapes):
        row_sums = pooling.row_weights[:, top : top + height] @ row_phases[top : top + height]
        is_read = row_sums.any(axis=1)
        # A pixel's phase is the sum of its row's phase and its column's phase.
        sums = row_sums[is_read].take(phase_differences, axis=1) @ sum_columns(width)[is_read]
        phase_sums = sums.reshape(*sums.shape[:2], COLUMN_STRIDE, sums.shape[2] // COLUMN_STRIDE)
        region_sums = phase_sums.sum(axis=1)  # by output row, left column and output column
        results.append(
            (
                MAX_PIXEL_VALUE * math.sqrt(np.einsum("ilj,ilj->l", region_sums, region_sums).max()),
                MAX_PIXEL_VALUE * math.sqrt(np.einsum("iplj,iplj->pl", phase_sums, phase_sums).max()),
                (region_sums > 0).sum(axis=(0, 2)).max(),
            )
        )
    return np.array(results).T


def _sum_columns(pooling: Pooling, lattice: Lattice, width: int) -> NDArray[np.float64]:
    """Return the weight of each phase of `width` columns, by output row, phase, and (left column, output column)."""
    tap_count = pooling.column_weights.shape[1]
    kernel_starts = np.arange(-tap_count // COLUMN_STRIDE, width // COLUMN_STRIDE + 2) * COLUMN_STRIDE
    taps = np.arange(width)[:, None, None] + np.arange(COLUMN_STRIDE)[:, None] - kernel_starts
    weights = np.pad(pooling.column_weights, ((0, 0), (1, 1)))[:, taps.reshape(width, -1).clip(-1, tap_count) + 1]
    sums: NDArray[np.float64] = np.eye(lattice.phase_count)[lattice.compute_phases((1, width))[0]].T @ weights
    return sums
