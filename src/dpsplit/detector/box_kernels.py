"""What the kernels on boxes share. A box is a float32 row that starts with (x0, y0, x1, y1)."""

import math

from numba import types
from numpy import float32

from dpsplit.detector.compilation import Array, compile_inline, describe_input

ROWS = describe_input(types.float32, 2)


@compile_inline
def ramp_value(value: float, limits: tuple[float, float]) -> float:
    """Rise from 0 to 1 between `limits`."""
    return min(max((value - limits[0]) * (1 / (limits[1] - limits[0])), 0.0), 1.0)


@compile_inline
def measure_overlap(boxes: Array, index: int, other_boxes: Array, other_index: int) -> float:
    """Return the intersection of two boxes, relative to the geometric mean of their areas."""
    x0, y0, x1, y1 = boxes[index, 0], boxes[index, 1], boxes[index, 2], boxes[index, 3]
    left, top = other_boxes[other_index, 0], other_boxes[other_index, 1]
    right, bottom = other_boxes[other_index, 2], other_boxes[other_index, 3]
    width = min(x1, right) - max(x0, left)
    height = min(y1, bottom) - max(y0, top)
    if not (width > 0 and height > 0):
        return 0.0
    area = (x1 - x0) * (y1 - y0) + float32(1e-6)
    other_area = (right - left) * (bottom - top) + float32(1e-6)
    return float(width * height / math.sqrt(area * other_area))
