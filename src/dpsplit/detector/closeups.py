"""A person who stays close to the camera is released whatever their score. No bound depends on it.

Such a body enters the background, and its score then lies anywhere from 0.1 to 0.7, depending on the head. The head
would decide how often the body is released, and whether it suppresses the head's own box. So where close-ups persist,
their scores are scaled until the best one is always emitted. journal/door-leak.md has the measurements.
"""

import math

import numpy as np
from numba import types
from numpy.typing import NDArray

from dpsplit.detector.box_kernels import ROWS, is_row_finite, ramp_value
from dpsplit.detector.compilation import Array, compile_kernel
from dpsplit.detector.frames import FRAME_WIDTH, Boxes
from dpsplit.detector.spec import ModelSpec

# People are the class with the lowest typical ln(width / height), if that is below this.
_MAX_PERSON_LOG_ASPECT = -0.3
# Each pair is the start and the end of a ramp. A person's box is a close-up by the product of the first two.
_EXTENT_RANGE = (70.0, 90.0)
_WIDE_RANGE = (1.1, 1.4)  # width / height, at which it falls
_PRESENT_SCORE_RANGE = (0.08, 0.12)  # the frame counts as one with a close-up
_DISTANCE_RANGE = (12.0, 28.0)  # between the middles of two boxes, or of a box and a column, at which it falls
_PRESENCE_RANGE = (0.68, 0.82)  # the share of the recent frames with a close-up; a passing person stays below it
_PRESENCE_TIME_CONSTANT_S = 30.0
# The presence is kept for columns of the picture at this distance.
_COLUMN_STEP = 8
_COLUMN_COUNT = FRAME_WIDTH // _COLUMN_STEP + 1
# The network has no candidate below the first score. The best close-up is raised from 0.02 above it to the second.
_MIN_SCORE = 0.08
_RAISED_SCORE = 0.7
_MIN_MARGIN = 0.02


@compile_kernel(ROWS, types.int64, types.float64[::1], types.float64, is_short=True)
def _compute_gains(candidates: Array, class_index: int, presences: Array, weight: float) -> Array:
    """Add the frame to `presences` with `weight`, and return what each candidate's score gains."""
    closeups = np.empty((len(candidates), 4))  # the index, the middle, the share and the score
    count = 0
    for index in range(len(candidates)):
        if candidates[index, 5] == class_index and is_row_finite(candidates, index):
            width = max(candidates[index, 2] - candidates[index, 0], 1)
            height = max(candidates[index, 3] - candidates[index, 1], 1)
            closeups[count, 0] = index
            closeups[count, 1] = min(max((candidates[index, 0] + candidates[index, 2]) / 2, 0), FRAME_WIDTH)
            closeups[count, 2] = ramp_value(math.sqrt(width * height), _EXTENT_RANGE)
            closeups[count, 2] *= 1 - ramp_value(width / height, _WIDE_RANGE)
            closeups[count, 3] = candidates[index, 4]
            count += closeups[count, 2] > 0
    for column in range(_COLUMN_COUNT):
        presence = 0.0
        for row in closeups[:count]:
            proximity = 1 - ramp_value(abs(row[1] - column * _COLUMN_STEP), _DISTANCE_RANGE)
            presence = max(presence, proximity * row[2] * ramp_value(row[3], _PRESENT_SCORE_RANGE))
        presences[column] += weight * (presence - presences[column])
    gains = np.zeros(len(candidates), np.float32)
    for row in closeups[:count]:
        column = min(int(row[1] / _COLUMN_STEP), _COLUMN_COUNT - 2)
        presence = presences[column] + (row[1] / _COLUMN_STEP - column) * (presences[column + 1] - presences[column])
        best_margin = _MIN_MARGIN
        for other in closeups[:count]:
            proximity = 1 - ramp_value(abs(row[1] - other[1]), _DISTANCE_RANGE)
            best_margin = max(best_margin, proximity * other[2] * (other[3] - _MIN_SCORE))
        margin = max(row[3] - _MIN_SCORE, 0)
        raised_margin = min(margin / best_margin, 1) * (_RAISED_SCORE - _MIN_SCORE)
        gains[int(row[0])] = row[2] * ramp_value(presence, _PRESENCE_RANGE) * max(raised_margin - margin, 0)
    return gains


class CloseupMonitor:
    """A step back of the timestamps restarts it."""

    def __init__(self) -> None:
        self._presences = np.zeros(_COLUMN_COUNT)
        self._age_s = 0.0
        self._timestamp_s = math.inf

    def measure_gains(self, candidates: Boxes, spec: ModelSpec, timestamp_s: float) -> NDArray[np.float32]:
        """Return what the emission adds to each candidate's score."""
        min_log_aspect = min(spec.log_aspects)
        class_index = spec.log_aspects.index(min_log_aspect) if min_log_aspect < _MAX_PERSON_LOG_ASPECT else -1
        elapsed_s = timestamp_s - self._timestamp_s
        self._timestamp_s = timestamp_s
        # Whoever is in the first frame is in the background at once.
        self._age_s = min(self._age_s + elapsed_s, _PRESENCE_TIME_CONSTANT_S) if elapsed_s >= 0 else 0
        weight = min(elapsed_s / self._age_s, 1) if self._age_s else 1
        gains: NDArray[np.float32] = _compute_gains(candidates, class_index, self._presences, weight)
        return gains
