"""Intersection over union (IoU)."""

import numpy as np
from numpy.typing import NDArray


def compute_iou(boxes: NDArray[np.floating], other_boxes: NDArray[np.floating]) -> NDArray[np.floating]:
    """Return the IoU of boxes whose last axis starts with (x0, y0, x1, y1), with broadcasting. Empty boxes give 0."""
    starts, ends = np.maximum(boxes[..., :2], other_boxes[..., :2]), np.minimum(boxes[..., 2:4], other_boxes[..., 2:4])
    sizes = [np.maximum(array[..., 2:4] - array[..., :2], 1e-9) for array in (boxes, other_boxes)]
    intersections, areas, other_areas = (size[..., 0] * size[..., 1] for size in (np.maximum(ends - starts, 0), *sizes))
    return intersections / (areas + other_areas - intersections)
