"""What each position of the grids should predict. Pretraining and the devices' training in rounds share this."""

import math

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import Boxes
from dpsplit.detector.geometry import CENTERS, LEVEL_SHAPES, LEVEL_STRIDES

# A target is (shift x, shift y, width, height, class), and these classes mean that there is no box to predict.
TARGET_SIZE = 5
BACKGROUND, IGNORED = -1, -2
# By level, the square roots of the areas that it predicts. The ranges overlap, so that one level is always certain.
_EXTENT_RANGES = ((0, 21), (16, 50), (38, math.inf))
_RELATIVE_RADIUS = 0.17


def assign_targets(labels: Boxes, ignore_regions: Boxes) -> NDArray[np.float32]:
    """Return float32[5, positions]. A position near the centres of several boxes predicts the nearest."""
    targets, distances = np.ones((TARGET_SIZE, len(CENTERS)), np.float32), np.full(len(CENTERS), np.inf)
    targets[:2], targets[4] = 0, BACKGROUND
    boxes = np.concatenate([labels, ignore_regions])
    boxes[len(labels) :, 0] = IGNORED
    for class_index, x0, y0, x1, y1 in boxes.tolist():
        x, y, width, height = (x0 + x1) / 2, (y0 + y1) / 2, max(x1 - x0, 1), max(y1 - y0, 1)
        # An ignore region's size is uncertain, so it extends to the adjacent levels.
        extent, margin = math.sqrt(width * height), 1.4 if class_index == IGNORED else 1
        start = 0
        for stride, shape, (low, high) in zip(LEVEL_STRIDES, LEVEL_SHAPES, _EXTENT_RANGES, strict=True):
            if low / margin <= extent < high * margin:
                rows = _list_near_indexes(y, margin * height, stride, shape[0])
                columns = _list_near_indexes(x, margin * width, stride, shape[1])
                positions = (start + rows[:, None] * shape[1] + columns).ravel()
                shifts = (x, y) - CENTERS[positions]
                box_distances = np.abs(shifts) @ (1, 0.5) + (class_index == IGNORED) * stride
                is_nearest = box_distances < distances[positions]
                positions = positions[is_nearest]
                distances[positions], targets[:2, positions] = box_distances[is_nearest], shifts[is_nearest].T
                targets[2:, positions] = [[width], [height], [class_index]]
            start += shape[0] * shape[1]
    return targets


def _list_near_indexes(center: float, size: float, stride: int, count: int) -> NDArray[np.intp]:
    """Return the rows or columns of a grid that are near `center`: at least the two on its sides."""
    index, radius = center / stride - 0.5, max(1, _RELATIVE_RADIUS * size / stride)
    return np.arange(max(0, math.floor(index - radius) + 1), min(count, math.floor(index + radius) + 1))
