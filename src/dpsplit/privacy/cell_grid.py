"""The cells that stand for boxes: a grid over class, size, shape and position.

A box's state is (x, y, log extent, log aspect ratio). The extent is the square root of the area, and the aspect ratio
is the width divided by the height. Each anchor (class, extent, aspect ratio) has its own grid of positions, whose
strides are proportional to its size.
"""

from collections.abc import Sequence
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

States: TypeAlias = NDArray[np.float64]

# The coordinate system of all boxes.
FRAME_WIDTH, FRAME_HEIGHT = 256, 192
FRAME_SIZE = np.array([FRAME_WIDTH, FRAME_HEIGHT], np.float64)
SHAPE_STEPS = np.array([0.45, 0.8])  # of the log extent and the log aspect ratio
MAX_LOG_ASPECT = 2.0
_SHAPE_COUNTS = (9, 3)
_SHAPE_MATRIX, _SIZE_MATRIX = np.array([[0.5, 1], [0.5, -1]]), np.array([[1, 1], [0.5, -0.5]])
_MIN_LOG_EXTENT = np.log(8)
_RELATIVE_STRIDE, _MIN_STRIDE = 0.55, 4.0
# The increments of a low-discrepancy sequence in four dimensions, in units of 2^-32.
_DITHER_INCREMENTS = (1.1673039782614187 ** -np.arange(1.0, 5) * 2**32).astype(np.uint64)
_DITHER_INTEGERS = tuple(_DITHER_INCREMENTS.tolist())
_EXTENT_STEP, _ASPECT_STEP = SHAPE_STEPS.tolist()


def compute_states(boxes: NDArray[np.floating]) -> States:
    """Convert rows that start with (x0, y0, x1, y1). A side counts as at least 1."""
    log_sizes = np.log(np.maximum(boxes[:, 2:4] - boxes[:, :2], 1))
    return np.concatenate([(boxes[:, :2] + boxes[:, 2:4]) / 2, log_sizes @ _SHAPE_MATRIX], 1)


def compute_sizes(log_shapes: NDArray[np.floating]) -> NDArray[np.floating]:
    """Convert rows of (log extent, log aspect ratio) to (width, height)."""
    return np.exp(log_shapes @ _SIZE_MATRIX)


def compute_dither(sequence: int | NDArray[np.uint64]) -> NDArray[np.float64]:
    """Return the grid's public offset in cells, along a last axis. It decorrelates the frames' quantisation errors."""
    fractions = (np.asarray(sequence, np.uint64)[..., None] * _DITHER_INCREMENTS).astype(np.uint32)
    return fractions.astype(np.float64) * 2.0**-32


def compute_scalar_dither(sequence: int) -> tuple[float, float, float, float]:
    """Return `compute_dither(sequence)`, without arrays."""
    x, y, extent, aspect = _DITHER_INTEGERS
    step = 2.0**-32
    mask = 2**32 - 1
    return (
        (sequence * x & mask) * step,
        (sequence * y & mask) * step,
        (sequence * extent & mask) * step,
        (sequence * aspect & mask) * step,
    )


def _clip(value: float, max_value: float) -> float:
    return (value if value < max_value else max_value) if value > 0 else 0


def locate_cell(
    state: Sequence[float], class_index: int, dither: Sequence[float], min_shapes: Any, anchor_rows: Any
) -> int:
    """Return the cell of one state. The last two arguments are the attributes of a `CellGrid`."""
    extent_count, aspect_count = _SHAPE_COUNTS
    class_index = int(_clip(class_index, len(min_shapes) - 1))
    min_shape = min_shapes[class_index]
    extent_index = int(_clip((state[2] - min_shape[0]) / _EXTENT_STEP + dither[2], extent_count - 1))
    aspect_index = int(_clip((state[3] - min_shape[1]) / _ASPECT_STEP + dither[3], aspect_count - 1))
    anchor = (class_index * extent_count + extent_index) * aspect_count + aspect_index
    start_index, column_count, x_stride, y_stride = anchor_rows[anchor]
    row = int(_clip(state[1], FRAME_HEIGHT) / y_stride + dither[1])
    return int(start_index + row * column_count) + int(_clip(state[0], FRAME_WIDTH) / x_stride + dither[0])


class CellGrid:
    """`log_aspects` has each class's typical log aspect ratio. The arrays have one row per anchor."""

    def __init__(self, log_aspects: tuple[float, ...]) -> None:
        if not log_aspects or not all(abs(value) <= MAX_LOG_ASPECT for value in log_aspects):
            raise ValueError(f"log_aspects must have one value within {MAX_LOG_ASPECT} per class, got {log_aspects}")
        self.class_count = len(log_aspects)
        min_shapes = np.array([(_MIN_LOG_EXTENT, value - SHAPE_STEPS[1]) for value in log_aspects])
        self.class_indexes, *shape_indexes = np.indices((self.class_count, *_SHAPE_COUNTS)).reshape(3, -1)
        self.shapes = min_shapes[self.class_indexes] + np.column_stack(shape_indexes) * SHAPE_STEPS
        self.strides = np.maximum(_RELATIVE_STRIDE * compute_sizes(self.shapes), _MIN_STRIDE)
        self.position_counts = np.ceil(FRAME_SIZE / self.strides).astype(np.intp) + 1  # columns and rows
        cell_counts = self.position_counts.prod(1)
        self.start_indexes, self.cell_count = np.cumsum(cell_counts) - cell_counts, int(cell_counts.sum())
        self.min_shapes: list[list[float]] = min_shapes.tolist()
        columns = self.start_indexes, self.position_counts[:, 0], *self.strides.T
        self.anchor_rows = list(zip(*(column.tolist() for column in columns), strict=True))

    def encode_states(self, states: States, class_indexes: NDArray[np.intp], sequence: int) -> NDArray[np.intp]:
        """Return the cell of each state. A state beyond the grid gets the nearest cell, and NaN the first one."""
        return np.array(self.list_cells(states, class_indexes, sequence), np.intp)

    def list_cells(self, states: States, class_indexes: NDArray[np.intp], sequence: int) -> list[int]:
        """For the few objects of one frame, this loop takes a third of the time of NumPy's operations."""
        dither = compute_scalar_dither(int(sequence))
        return [
            locate_cell(state, class_index, dither, self.min_shapes, self.anchor_rows)
            for state, class_index in zip(states.tolist(), class_indexes.tolist(), strict=True)
        ]

    def decode_cells(self, cell_indexes: NDArray[np.intp], sequence: int) -> tuple[States, NDArray[np.intp]]:
        """Return the state at the middle of each cell, and its anchor."""
        offsets = 0.5 - compute_dither(sequence)
        anchors = self.start_indexes.searchsorted(cell_indexes, "right") - 1
        rows, columns = np.divmod(cell_indexes - self.start_indexes[anchors], self.position_counts[anchors, 0])
        positions = (np.column_stack([columns, rows]) + offsets[:2]) * self.strides[anchors]
        return np.concatenate([positions, self.shapes[anchors] + offsets[2:] * SHAPE_STEPS], 1), anchors

    def decode_boxes(self, cell_indexes: NDArray[np.intp], sequence: int) -> NDArray[np.float32]:
        """Return a row of (x0, y0, x1, y1, 1, class index) for each cell."""
        states, anchors = self.decode_cells(cell_indexes, sequence)
        centers, half_sizes = states[:, :2], compute_sizes(states[:, 2:]) / 2
        columns = centers - half_sizes, centers + half_sizes, np.ones(len(states)), self.class_indexes[anchors]
        return np.column_stack(columns).astype(np.float32)
