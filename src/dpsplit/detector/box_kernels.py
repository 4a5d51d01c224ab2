"""What the kernels on boxes share. A box is a float32 row that starts with (x0, y0, x1, y1)."""

import math
from typing import Any

import numpy as np
from numba import types
from numpy import float32

from dpsplit.detector.compilation import Array, compile_inline, describe_input

ROWS = describe_input(types.float32, 2)
# A box's fields are its corners, and the inverse of its area's square root.
FIELD_COUNT = 5


@compile_inline
def ramp_value(value: float, limits: tuple[Any, Any]) -> float:
    """Rise from 0 to 1 between `limits`. With float32 arguments, a loop of it takes twice the lanes."""
    slope = float32(1) / (limits[1] - limits[0])
    return min(max((value - limits[0]) * slope, float32(0)), float32(1))  # type: ignore[return-value]


@compile_inline
def measure_area(boxes: Array, index: int) -> float:
    return float((boxes[index, 2] - boxes[index, 0]) * (boxes[index, 3] - boxes[index, 1]))


@compile_inline
def measure_intersection(boxes: Array, index: int, other_boxes: Array, other_index: int) -> float:
    width = min(boxes[index, 2], other_boxes[other_index, 2]) - max(boxes[index, 0], other_boxes[other_index, 0])
    height = min(boxes[index, 3], other_boxes[other_index, 3]) - max(boxes[index, 1], other_boxes[other_index, 1])
    return float(max(width, float32(0)) * max(height, float32(0)))


@compile_inline
def gather_fields(boxes: Array, indexes: Array) -> Array:
    """Return float32[FIELD_COUNT, len(indexes)]. A loop over its columns vectorizes."""
    fields = np.empty((FIELD_COUNT, len(indexes)), float32)
    for position, index in enumerate(indexes):
        for axis in range(4):
            fields[axis, position] = boxes[index, axis]
        area = max(boxes[index, 2] - boxes[index, 0], 0) * max(boxes[index, 3] - boxes[index, 1], 0)
        fields[4, position] = 1 / math.sqrt(area + 1e-6)
    return fields


@compile_inline
def read_fields(fields: Array, position: int) -> tuple[float, ...]:
    return fields[0, position], fields[1, position], fields[2, position], fields[3, position], fields[4, position]


@compile_inline
def measure_overlap(box: tuple[float, ...], fields: Array, position: int) -> float:
    """Return the intersection of `box` and a column of `fields`, relative to the geometric mean of their areas."""
    width = max(min(box[2], fields[2, position]) - max(box[0], fields[0, position]), float32(0))
    height = max(min(box[3], fields[3, position]) - max(box[1], fields[1, position]), float32(0))
    overlap: float = width * height * box[4] * fields[4, position]
    return overlap


@compile_inline
def is_row_finite(rows: Array, index: int) -> bool:
    is_finite = True
    for column in range(rows.shape[1]):
        is_finite &= math.isfinite(rows[index, column])
    return is_finite


@compile_inline
def order_by_score(candidates: Array, min_score: float) -> Array:
    """Return the indexes of the finite rows with at least `min_score`, by descending score.

    The insertion sort is stable, and takes linear time on the network's output, which has this order already.
    """
    indexes = np.empty(len(candidates), np.int64)
    count = 0
    for index in range(len(candidates)):
        if is_row_finite(candidates, index) and candidates[index, 4] >= float32(min_score):
            position = count
            while position and candidates[indexes[position - 1], 4] < candidates[index, 4]:
                indexes[position] = indexes[position - 1]
                position -= 1
            indexes[position] = index
            count += 1
    return indexes[:count]
