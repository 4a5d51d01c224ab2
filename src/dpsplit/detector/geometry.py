"""The output grid, and the conversions between boxes in pixels and the values that the network predicts there."""

import math
import operator
from collections.abc import Iterable, Sequence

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
# A score, a class index, a position and four offsets.
Candidate = tuple[float, int, int, Sequence[float]]

_MIN_LOGIT = float(np.log(MIN_SCORE / (1 - MIN_SCORE)))
_MAX_CANDIDATE_COUNT = 96
_FRAME_CORNERS = (FRAME_WIDTH, FRAME_HEIGHT) * 2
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
    """Return `select_boxes` of a head's offsets, of shape (4, positions), and logits, of shape (classes, positions)."""
    flat_logits, flat_offsets = logits.ravel(), offsets.ravel().data
    indexes = (flat_logits >= _MIN_LOGIT).nonzero()[0].tolist()
    get_logit = flat_logits.data.__getitem__
    indexes.sort(key=get_logit, reverse=True)
    candidates = []
    for index in indexes[:_MAX_CANDIDATE_COUNT]:
        class_index, position = divmod(index, POSITION_COUNT)
        score = 1 / (1 + math.exp(-get_logit(index)))
        candidates.append((score, class_index, position, flat_offsets[position::POSITION_COUNT].tolist()))
    return select_boxes(candidates)


def select_boxes(candidates: Iterable[Candidate]) -> NDArray[np.float32]:
    """Return rows of (x0, y0, x1, y1, score, class) after greedy non-maximum suppression within each class.

    The candidates come in descending order of score. A box is the score-weighted mean of those that it suppresses.
    With a few dozen candidates and cold caches, this loop is faster than NumPy; see journal/device-cpu.md.
    """
    clusters: list[tuple[int, float, float, float, float, float, float, list[float]]] = []
    for score, class_index, position, offsets in candidates:
        shift_x, shift_y, log_width, log_height = [
            offset if -MAX_OFFSET < offset < MAX_OFFSET else math.copysign(MAX_OFFSET, offset) for offset in offsets
        ]
        row, column = divmod(position, OUTPUT_SHAPE[1])
        width, height = ANCHOR_SIZE_PIXELS * math.exp(log_width), ANCHOR_SIZE_PIXELS * math.exp(log_height)
        x0 = (column + 0.5 + shift_x) * OUTPUT_STRIDE_PIXELS - width / 2
        y0 = (row + 0.5 + shift_y) * OUTPUT_STRIDE_PIXELS - height / 2
        x1, y1, area, weight = x0 + width, y0 + height, width * height, score * score
        votes = [weight * x0, weight * y0, weight * x1, weight * y1, weight]
        is_suppressed = False
        for kept_class_index, left, top, right, bottom, kept_area, _, sums in clusters:
            if kept_class_index == class_index and left < x1 and x0 < right and top < y1 and y0 < bottom:
                intersection = (min(x1, right) - max(x0, left)) * (min(y1, bottom) - max(y0, top))
                if intersection > MAX_OVERLAP * (area + kept_area - intersection):
                    sums[:], is_suppressed = map(operator.add, sums, votes), True
        if not is_suppressed:
            clusters.append((class_index, x0, y0, x1, y1, area, score, votes))
    values: list[float] = []
    for class_index, *_, score, (*corner_sums, weight) in clusters:
        values += [min(max(total / weight, 0), limit) for total, limit in zip(corner_sums, _FRAME_CORNERS, strict=True)]
        values += score, class_index
    return np.array(values, np.float32).reshape(-1, 6)
