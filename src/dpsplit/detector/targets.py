"""What each position of the grid should predict. Pretraining and the devices' training in rounds share this."""

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import Boxes
from dpsplit.detector.geometry import BASE_SIZE, GRID

# A target is (shift x, shift y, width, height, class), and these classes mean that there is no box to predict.
TARGET_SIZE = 5
BACKGROUND, IGNORED = -1, -2


def assign_targets(labels: Boxes, ignore_regions: Boxes) -> NDArray[np.float32]:
    """Return float32[5, positions]. A position near the centres of several boxes predicts the nearest."""
    centers = GRID.compute_centers()
    targets = np.tile(np.array([0, 0, *BASE_SIZE, BACKGROUND], np.float32), (len(centers), 1))
    boxes = np.concatenate([labels, ignore_regions])
    boxes[len(labels) :, 0] = IGNORED
    if len(boxes):
        sizes = np.maximum(boxes[:, 3:] - boxes[:, 1:3], 1)
        shifts = (boxes[:, 1:3] + boxes[:, 3:]).T[:, None] / 2 - centers.T[..., None]
        strides = np.array(GRID.strides, np.float32)
        radii = np.clip(0.2 * sizes, (8, 0.5 * strides[1] + 4), (12, 16)).T[:, None]
        distances = np.where((np.abs(shifts) < radii).all(0), np.abs(shifts[0]) + 0.4 * np.abs(shifts[1]), np.inf)
        (positions,) = np.nonzero(np.isfinite(distances).any(1))
        indexes = distances[positions].argmin(1)
        targets[positions] = np.column_stack([shifts[:, positions, indexes].T, sizes[indexes], boxes[indexes, 0]])
    return targets.T
