"""The fixed, integer part of the feature path: clipping each cell, and the strided convolution that pools the cells."""

import math

import numpy as np
from numpy.typing import NDArray

CELL_SIZE_PIXELS = 4
GRID_SHAPE = (48, 64)
CELL_NORM_STEPS = 2**12
_MAX_WEIGHT_STEPS = 2**15
_MAX_CHANNEL_COUNT = 32
_MAX_KERNEL_SIZE = 32
# The float32 norm of up to 32 channels and the products below have a relative error under 2^-18.
_CLIPPED_NORM_STEPS = np.float32(CELL_NORM_STEPS * (1 - 2**-16))
_ONES = np.ones(_MAX_CHANNEL_COUNT, np.float32)


@np.errstate(all="ignore")
def clip_cells(cells: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return integer-valued vectors of L2 norm at most `CELL_NORM_STEPS`, each computed from its own cell alone.

    A cell whose norm is not finite becomes zero.
    """
    vectors = cells.reshape(-1, cells.shape[-1])
    squared_norms = np.square(vectors).dot(_ONES[: cells.shape[-1]])
    scales = _CLIPPED_NORM_STEPS / np.sqrt(np.maximum(squared_norms, _ONES[:1]))
    clipped: NDArray[np.float32] = scales.repeat(cells.shape[-1]).reshape(cells.shape)
    clipped *= cells
    clipped[~np.isfinite(clipped)] = 0
    return np.trunc(clipped, clipped)


class Projection:
    """A convolution with integer weights and zero padding of (kernel size - stride) / 2.

    Its products and sums are integers below 2^42, so float64 arithmetic computes them exactly, in any order.
    """

    def __init__(self, weights: NDArray[np.floating], *, stride: int) -> None:
        """Round `weights`, of shape (output channels, cell channels, kernel size, kernel size), to 16 bits."""
        if weights.ndim != 4 or weights.shape[2] != weights.shape[3] or not weights.size:
            raise ValueError(f"projection weights must have shape (outputs, channels, size, size), got {weights.shape}")
        output_count, channel_count, kernel_size, _ = weights.shape
        if max(output_count, channel_count) > _MAX_CHANNEL_COUNT or kernel_size > _MAX_KERNEL_SIZE:
            raise ValueError(f"projection weights of shape {weights.shape} exceed 32 channels or a kernel size of 32")
        if stride < 1 or GRID_SHAPE[0] % stride or GRID_SHAPE[1] % stride or kernel_size % (2 * stride) != stride:
            raise ValueError(
                f"stride {stride} must divide {GRID_SHAPE}, and kernel size {kernel_size} must be an odd multiple of it"
            )
        if not np.isfinite(weights).all():
            raise ValueError("projection weights must be finite")
        largest_weight = float(np.abs(weights).max()) or 1.0
        self.weights = np.rint(weights.astype(np.float64) / largest_weight * _MAX_WEIGHT_STEPS)
        self.stride = stride
        self.padding = (kernel_size - stride) // 2
        self.output_shape = (GRID_SHAPE[0] // stride, GRID_SHAPE[1] // stride, output_count)
        span = kernel_size // stride
        blocks = self.weights.reshape(output_count, channel_count, span, stride, span, stride)
        self._block_matrix = blocks.transpose(3, 5, 1, 2, 4, 0).reshape(stride * stride * channel_count, -1)
        self._output_indexes = self._index_outputs(span)

    def project_cells(self, clipped_cells: NDArray[np.float32]) -> NDArray[np.int64]:
        """Return the convolution of the output of `clip_cells`, flattened in (row, column, channel) order."""
        row_count, column_count, _ = self.output_shape
        block_grid = clipped_cells.reshape(row_count, self.stride, column_count, -1).transpose(0, 2, 1, 3)
        blocks = block_grid.astype(np.float64, order="C").reshape(row_count, column_count, -1)
        terms = blocks @ self._block_matrix  # One product per row is too small for BLAS to wake its threads.
        return np.bincount(self._output_indexes, terms.ravel())[1:].astype(np.int64)

    def _index_outputs(self, span: int) -> NDArray[np.intp]:
        """For each product of a block of cells and a block of a kernel, return the output that it adds to.

        Blocks have the size of the stride. Outputs count from 1, and 0 stands for those beyond the border.
        """
        indexes = 1 + np.arange(math.prod(self.output_shape)).reshape(self.output_shape)
        padded_indexes = np.pad(indexes, [(span // 2,), (span // 2,), (0,)])
        windows = np.lib.stride_tricks.sliding_window_view(padded_indexes, (span, span, self.output_shape[2]))
        return windows[..., ::-1, ::-1, :].flatten()
