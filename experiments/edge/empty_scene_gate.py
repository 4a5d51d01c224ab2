"""A rejected design: the fixed head skips releases of empty scenes. It misses lone walkers (journal/edge-capacity.md).

To try it, copy this file to src/dpsplit/detector/fixed/ and apply empty_scene_gate.patch.
"""

import math

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.fixed.geometry import HEAD_GRID, LAG_FRAME_COUNT
from dpsplit.detector.replies import MIN_OBJECT_SCORE, SCORE_STEPS

# A scene is empty after this many releases without a candidate of MIN_OBJECT_SCORE.
MIN_EMPTY_RELEASE_COUNT = 8
# The head still runs at this interval, so the lagged boxes miss no frame of an object that it then finds.
EMPTY_SCENE_INTERVAL = LAG_FRAME_COUNT
# It also runs at once if the moving average of any 4 x 4 values exceeds this many standard deviations of its noise.
_MIN_FOREGROUND_DEVIATIONS, _DECAY = 5.0, 0.75

# All zeros is the initial state. `averages` is of each 2 x 2 values, in standard deviations of its noise.
GATE_DTYPE = np.dtype([("averages", "f4", math.prod(HEAD_GRID)), ("empty_count", "i8")])


def select_releases(
    gates: NDArray[np.void], values: NDArray[np.float32], deviations: NDArray[np.float32]
) -> NDArray[np.intp]:
    """Add each release's decoded values to its gate, and return the indexes of those for which the head must run."""
    column_sums = (values[:, ::2] + values[:, 1::2]).reshape(len(values), HEAD_GRID.row_count, 2, -1)
    averages = (column_sums[:, :, 0] + column_sums[:, :, 1]).reshape(len(values), -1)
    averages *= (math.sqrt(1 - _DECAY**2) / 2 / deviations)[:, None]
    averages += _DECAY * gates["averages"]
    gates["averages"] = averages
    sums = averages[:, HEAD_GRID.column_count :] + averages[:, : -HEAD_GRID.column_count]
    has_foreground = (sums[:, 1:] + sums[:, :-1]).max(1) > 2 * _MIN_FOREGROUND_DEVIATIONS
    counts = gates["empty_count"]
    return np.flatnonzero(has_foreground | (counts < MIN_EMPTY_RELEASE_COUNT) | (counts % EMPTY_SCENE_INTERVAL == 0))


def record_scores(gates: NDArray[np.void], max_score_codes: NDArray[np.uint8]) -> None:
    """Take the highest score in each release's two replies, which is 0 for a skipped release."""
    gates["empty_count"] = (gates["empty_count"] + 1) * (max_score_codes < MIN_OBJECT_SCORE * SCORE_STEPS)
