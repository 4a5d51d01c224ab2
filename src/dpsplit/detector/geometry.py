"""The outputs of the network, as training and inference share them, and the box candidates that they encode."""

import functools

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, Boxes

# The network predicts on three grids, in this order and each row by row. Distances are in box coordinates.
LEVEL_STRIDES = (4, 8, 16)
LEVEL_SHAPES = tuple((FRAME_HEIGHT // stride, FRAME_WIDTH // stride) for stride in LEVEL_STRIDES)
# A position has two shifts and two log sizes, and then the class logits.
BOX_VALUE_COUNT = 4
# size = BASE_SIZE x stride x exp(LOG_SIZE_GAIN x output)
# shift = output x (BASE_SHIFT x stride + RELATIVE_SHIFT x size)
BASE_SIZE, LOG_SIZE_GAIN = 3.5, 0.35
BASE_SHIFT, RELATIVE_SHIFT = 0.3, 0.06

# The int8 graph's code ZERO_CODE + SIGNED_STEPS stands for MAX_LOGIT.
MAX_LOGIT, SIGNED_STEPS, ZERO_CODE = 6.0, 127, 128
_CODE_VALUES = ((np.arange(256) - ZERO_CODE) * MAX_LOGIT / SIGNED_STEPS).astype(np.float32)
_SCORES = 1 / (1 + np.exp(-_CODE_VALUES))


@functools.cache
def list_positions(top: int = 0, bottom: int = FRAME_HEIGHT) -> list[NDArray[np.float32]]:
    """Return the centre (x, y) and the stride of each position, for an input with the rows from `top` to `bottom`."""
    levels = []
    for stride in LEVEL_STRIDES:
        rows, columns = np.indices(((bottom - top) // stride, FRAME_WIDTH // stride)).reshape(2, -1)
        levels.append(stride * np.column_stack([columns + 0.5, top / stride + rows + 0.5, np.ones(len(rows))]))
    return np.hsplit(np.concatenate(levels).astype(np.float32), [2])


CENTERS, STRIDES = list_positions()


def decode_candidates(
    codes: NDArray[np.uint8],
    *,
    class_count: int,
    min_score: float,
    max_count: int,
    rows: tuple[int, int] = (0, FRAME_HEIGHT),
) -> Boxes:
    """Return the best pairs of a position and a class in `codes` (positions, values), by descending score."""
    score_codes = codes[:, BOX_VALUE_COUNT : BOX_VALUE_COUNT + class_count].T.ravel()
    (indexes,) = (score_codes >= int(_SCORES.searchsorted(min_score))).nonzero()
    indexes = indexes[score_codes[indexes].argsort(kind="stable")[: -max_count - 1 : -1]]
    classes, positions = np.divmod(indexes, len(codes))
    centers, strides = (array[positions] for array in list_positions(*rows))
    values = _CODE_VALUES.take(codes[positions, :BOX_VALUE_COUNT])
    sizes = BASE_SIZE * strides * np.exp(LOG_SIZE_GAIN * values[:, 2:])
    shifts = values[:, :2] * (BASE_SHIFT * strides + RELATIVE_SHIFT * sizes)
    corners, scores = centers + shifts - sizes / 2, _SCORES.take(score_codes[indexes])
    return np.column_stack([corners, corners + sizes, scores, classes]).astype(np.float32)
