"""Turns the network's uint8 predictions into box candidates."""

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector import geometry
from dpsplit.detector.frames import Boxes
from dpsplit.detector.geometry import BOX_VALUE_COUNT

_CODE_VALUES = ((np.arange(256) - geometry.ZERO_CODE) * geometry.MAX_LOGIT / geometry.SIGNED_STEPS).astype(np.float32)
_SCORES = 1 / (1 + np.exp(-_CODE_VALUES))


def decode_candidates(codes: NDArray[np.uint8], *, class_count: int, min_score: float, max_count: int) -> Boxes:
    """Return the best pairs of a position and a class in `codes` (positions, values), by descending score."""
    score_codes = codes[:, BOX_VALUE_COUNT : BOX_VALUE_COUNT + class_count].T.ravel()
    (indexes,) = (score_codes >= int(_SCORES.searchsorted(min_score))).nonzero()
    indexes = indexes[score_codes[indexes].argsort(kind="stable")[: -max_count - 1 : -1]]
    classes, positions = np.divmod(indexes, len(codes))
    values, strides = _CODE_VALUES.take(codes[positions, :BOX_VALUE_COUNT]), geometry.STRIDES[positions]
    sizes = geometry.BASE_SIZE * strides * np.exp(geometry.LOG_SIZE_GAIN * values[:, 2:])
    shifts = values[:, :2] * (geometry.BASE_SHIFT * strides + geometry.RELATIVE_SHIFT * sizes)
    corners, scores = geometry.CENTERS[positions] + shifts - sizes / 2, _SCORES.take(score_codes[indexes])
    return np.column_stack([corners, corners + sizes, scores, classes]).astype(np.float32)
