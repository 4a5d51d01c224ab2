"""The output grid, and the conversions between boxes in pixels and the values that the network predicts there."""

import numpy as np
from numpy.typing import NDArray

from dpsplit.data.frames import FRAME_HEIGHT, FRAME_WIDTH
from dpsplit.privacy.projection import CELL_SIZE_PIXELS, GRID_SHAPE

FRAME_SHAPE = (FRAME_HEIGHT, FRAME_WIDTH, 3)
PROJECTION_STRIDE = 4
OUTPUT_STRIDE_PIXELS = PROJECTION_STRIDE * CELL_SIZE_PIXELS
OUTPUT_SHAPE = (GRID_SHAPE[0] // PROJECTION_STRIDE, GRID_SHAPE[1] // PROJECTION_STRIDE)
POSITION_COUNT = OUTPUT_SHAPE[0] * OUTPUT_SHAPE[1]
# A box is predicted as four offsets: its centre minus the position's, in strides, and log(size / anchor size).
ANCHOR_SIZE_PIXELS = 48.0
MAX_OFFSET = 2.5
POSITION_CENTERS = ((np.indices(OUTPUT_SHAPE)[::-1].reshape(2, -1).T + 0.5) * OUTPUT_STRIDE_PIXELS).astype(np.float32)
TARGET_SIZE = 6
MIN_SCORE = 0.03
MAX_OVERLAP = 0.45

_MIN_LOGIT = float(np.log(MIN_SCORE / (1 - MIN_SCORE)))
_MAX_CANDIDATE_COUNT = 96
_FRAME_CORNERS = np.array([FRAME_WIDTH, FRAME_HEIGHT] * 2, np.float32)
CELL_COUNT = GRID_SHAPE[0] * GRID_SHAPE[1]
CELL_VALUE_COUNT = CELL_SIZE_PIXELS**2 * 3
# The network holds cells by output position, and a position's 16 cells by quadrant. This is each one's grid index.
_GRID_INDEXES = (
    np.arange(CELL_COUNT).reshape(OUTPUT_SHAPE[0], 2, 2, OUTPUT_SHAPE[1], 2, 2).transpose(0, 3, 1, 4, 2, 5).ravel()
)
_NETWORK_INDEXES = _GRID_INDEXES.argsort().reshape(GRID_SHAPE)
_PIXEL_ROW_INDEXES = (
    np.arange(CELL_COUNT * CELL_SIZE_PIXELS)
    .reshape(GRID_SHAPE[0], CELL_SIZE_PIXELS, -1)
    .transpose(0, 2, 1)
    .reshape(CELL_COUNT, -1)
)[_GRID_INDEXES]


def split_into_cells(frames: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Rearrange frames of shape (..., 192, 256, 3) to (..., 3072, 48): each cell's pixels, and no others."""
    leading_shape = frames.shape[:-3]
    pixel_rows = frames.reshape(*leading_shape, -1, CELL_SIZE_PIXELS * 3)
    return pixel_rows.take(_PIXEL_ROW_INDEXES, axis=-2, mode="clip").reshape(*leading_shape, CELL_COUNT, -1)


def arrange_on_grid(cells: NDArray[np.float32]) -> NDArray[np.float32]:
    """Rearrange rows in the order of `split_into_cells` to shape (..., 48, 64, channels)."""
    return cells.take(_NETWORK_INDEXES, axis=-2, mode="clip")


def assign_targets(
    labels: NDArray[np.float32], ignore_regions: NDArray[np.float32] | None = None
) -> NDArray[np.float32]:
    """Return (class, four offsets, is scored) for each position, from rows of (class, x0, y0, x1, y1).

    A position predicts the nearest box whose centre is within one stride. Where there is none, the class is -1.
    """
    targets = np.zeros((POSITION_COUNT, TARGET_SIZE), np.float32)
    targets[:, 0] = -1
    for boxes, is_scored in ((ignore_regions, 0), (labels, 1)):
        if boxes is None or not len(boxes):
            continue
        shifts = ((boxes[:, 1:3] + boxes[:, 3:5]) / 2 - POSITION_CENTERS[:, None]) / OUTPUT_STRIDE_PIXELS
        distances = np.maximum(np.abs(shifts[..., 0]), np.abs(shifts[..., 1]))
        positions = np.flatnonzero((distances < 1).any(axis=1))
        nearest = distances[positions].argmin(axis=1)
        sizes = np.maximum(boxes[nearest, 3:5] - boxes[nearest, 1:3], 1)
        targets[positions, 0] = boxes[nearest, 0]
        targets[positions, 1:3] = shifts[positions, nearest]
        targets[positions, 3:5] = np.clip(np.log(sizes / ANCHOR_SIZE_PIXELS), -MAX_OFFSET, MAX_OFFSET)
        targets[positions, 5] = is_scored
    return targets


def decode_predictions(offsets: NDArray[np.float32], logits: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return `select_boxes` of a head's output: offsets of shape (4, positions), logits of shape (classes, positions)."""
    class_indexes, positions = np.nonzero(logits >= _MIN_LOGIT)
    candidate_logits = logits[class_indexes, positions]
    order = candidate_logits.argsort()[: -_MAX_CANDIDATE_COUNT - 1 : -1]
    positions, scores = positions[order], 1 / (1 + np.exp(-candidate_logits[order]))
    candidate_offsets = np.fmax(np.fmin(offsets.T[positions], MAX_OFFSET), -MAX_OFFSET)
    return select_boxes(positions, candidate_offsets, scores, class_indexes[order])


def select_boxes(
    positions: NDArray[np.integer],
    offsets: NDArray[np.float32],
    scores: NDArray[np.float32],
    class_indexes: NDArray[np.integer],
) -> NDArray[np.float32]:
    """Return rows of (x0, y0, x1, y1, score, class) after greedy non-maximum suppression within each class.

    The candidates come in descending order of score. A box is the score-weighted mean of those that it suppresses.
    """
    count = len(scores)
    boxes = np.empty((count, 6), np.float32)
    if not count:
        return boxes
    centers = POSITION_CENTERS[positions] + offsets[:, :2] * OUTPUT_STRIDE_PIXELS
    half_sizes = np.exp(offsets[:, 2:]) * (ANCHOR_SIZE_PIXELS / 2)
    np.subtract(centers, half_sizes, out=boxes[:, :2])
    np.add(centers, half_sizes, out=boxes[:, 2:4])
    boxes[:, 4], boxes[:, 5] = scores, class_indexes
    starts, ends = boxes.T[:2], boxes.T[2:4]
    extents = np.minimum(ends[:, :, None], ends[:, None]) - np.maximum(starts[:, :, None], starts[:, None])
    np.maximum(extents, 0, out=extents)
    intersections = extents[0] * extents[1]
    areas = intersections.diagonal()
    is_overlapping = intersections * (1 + 1 / MAX_OVERLAP) > areas[:, None] + areas
    is_overlapping &= class_indexes[:, None] == class_indexes
    kept_indexes, suppressed_bits = [], 0
    for index, row in enumerate(np.packbits(is_overlapping, axis=1, bitorder="little")):
        if not suppressed_bits >> index & 1:
            kept_indexes.append(index)
            suppressed_bits |= int.from_bytes(row, "little")
    votes = is_overlapping[kept_indexes] * (scores * scores)
    kept_boxes = boxes[kept_indexes]
    corners = votes @ boxes[:, :4] / votes.sum(axis=1, keepdims=True)
    np.minimum(np.maximum(corners, 0), _FRAME_CORNERS, out=kept_boxes[:, :4])
    return kept_boxes
