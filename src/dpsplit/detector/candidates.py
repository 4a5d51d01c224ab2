"""Turns the network's uint8 predictions into box candidates."""

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector import geometry
from dpsplit.detector.frames import Boxes

_CODE_VALUES = ((np.arange(256) - geometry.ZERO_CODE) * geometry.MAX_LOGIT / geometry.SIGNED_STEPS).astype(np.float32)
_SCORES = 1 / (1 + np.exp(-_CODE_VALUES))
_CENTERS = geometry.GRID.compute_centers()


def decode_candidates(codes: NDArray[np.uint8], *, class_count: int, min_score: float) -> Boxes:
    """Return a row for each position and class of `codes` whose score is at least `min_score`."""
    codes = codes.reshape(-1, geometry.PREDICTION_SIZE)
    positions, classes = (codes[:, 4 : 4 + class_count] >= int(_SCORES.searchsorted(min_score))).nonzero()
    values = _CODE_VALUES.take(codes[positions, :4])
    sizes = geometry.BASE_SIZE * np.exp(geometry.LOG_SIZE_GAIN * values[:, 2:])
    centers = _CENTERS[positions] + values[:, :2] * (geometry.BASE_SHIFT + geometry.RELATIVE_SHIFT * sizes)
    scores = _SCORES.take(codes[positions, 4 + classes])
    return np.column_stack([centers - sizes / 2, centers + sizes / 2, scores, classes]).astype(np.float32)
