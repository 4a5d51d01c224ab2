"""The checker's own convolution, sensitivity bound and spend sums. None of it calls `dpsplit.privacy`, on purpose."""

import itertools
import math
from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

COST_PER_RHO = 10**6
CELL_SIZE_PIXELS = 4
FACE_SIZE_PIXELS = 13


def convolve_cells(
    cells: NDArray[np.floating], weights: NDArray[np.floating], *, stride: int, norm_steps: int
) -> NDArray[np.float64]:
    """Clip each cell to unit norm, scale it to `norm_steps`, truncate, and convolve with zero padding."""
    values = cells.astype(np.float64)
    values[~np.isfinite(values).all(axis=2)] = 0
    values = np.trunc(values * norm_steps / np.maximum(np.linalg.norm(values, axis=2, keepdims=True), 1))
    kernel_size = weights.shape[-1]
    padding = (kernel_size - stride) // 2
    padded = np.pad(values, ((padding, padding), (padding, padding), (0, 0)))
    windows = np.lib.stride_tricks.sliding_window_view(padded, (kernel_size, kernel_size), axis=(0, 1))
    return np.einsum("yxcij,ocij->yxo", windows[::stride, ::stride], weights).ravel()


def bound_sensitivity(
    weights: NDArray[np.floating], *, stride: int, region_pixels: tuple[int, int]
) -> tuple[float, int]:
    """Return how far a region can move the convolution of unit-norm cells, and how many outputs it can move."""
    height, width = ((size + CELL_SIZE_PIXELS - 2) // CELL_SIZE_PIXELS + 1 for size in region_pixels)
    kernel_size = weights.shape[-1]
    canvas = np.pad(weights, ((0, 0), (0, 0), (height, height), (width, width)))
    spectral_norm, output_count = 0.0, 0
    for row_phase, column_phase in itertools.product(range(stride), repeat=2):
        # Each output sees the region at one offset from its kernel, and these offsets are a stride apart.
        rows = [
            canvas[:, :, top : top + height, left : left + width].reshape(len(weights), -1)
            for top in range(1 + row_phase, kernel_size + height, stride)
            for left in range(1 + column_phase, kernel_size + width, stride)
        ]
        matrix = np.concatenate(rows)
        spectral_norm = max(spectral_norm, float(np.linalg.norm(matrix, 2)))
        output_count = max(output_count, len(matrix))
    return 2 * math.sqrt(height * width) * spectral_norm, output_count


def compute_gaussian_cost(*, sensitivity: float, sigma: float) -> float:
    return COST_PER_RHO * sensitivity**2 / (2 * sigma**2)


def compute_upload_cost(noise_multiplier: float) -> int:
    return math.ceil(COST_PER_RHO / (2 * Fraction(noise_multiplier) ** 2))


def compute_window_excesses(costs: NDArray[np.int64], *, rate: int) -> NDArray[np.int64]:
    """For each frame, return the largest total of (cost - rate) over the windows of frames that end at it."""
    prefix_sums = np.concatenate([[0], np.cumsum(costs - rate)])
    return prefix_sums[1:] - np.minimum.accumulate(prefix_sums[:-1])
