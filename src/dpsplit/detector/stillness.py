"""Which candidates stand still. A street's parked cars must neither fill a release nor keep its level at the cap."""

import math

import numpy as np
from numba import types
from numpy.typing import NDArray

from dpsplit.detector.box_kernels import FIELD_COUNT, ROWS, gather_fields, measure_overlap, order_by_score, ramp_value
from dpsplit.detector.compilation import Array, compile_kernel
from dpsplit.detector.frames import Boxes

_SNAPSHOT_COUNT, _SNAPSHOT_INTERVAL_S = 5, 1.0
_MAX_SNAPSHOT_BOX_COUNT = 64
_WEIGHT_COLUMN = FIELD_COUNT
# Each pair is the start and the end of a ramp. A parked car lies beyond the ends, so its plate changes nothing.
_SCORE_RANGE, _OVERLAP_RANGE = (0.2, 0.3), (np.float32(0.65), np.float32(0.85))
_MATCH_RANGE = (0.45, 0.75)  # the fraction of the snapshots that have a box in the same position


@compile_kernel(ROWS, types.float32[:, :, ::1], types.int64, is_short=True)
def _measure_stillness(candidates: Array, snapshots: Array, replaced_index: int) -> Array:
    """Afterwards store the best candidates in the snapshot `replaced_index`, unless that is negative."""
    indexes = order_by_score(candidates, _SCORE_RANGE[0])
    fields = gather_fields(candidates, indexes)
    supports = np.zeros((len(snapshots), len(indexes)), np.float32)
    for snapshot_index in range(len(snapshots)):
        for row in range(snapshots.shape[1]):
            box = snapshots[snapshot_index, row]
            weight = box[_WEIGHT_COLUMN]
            if not weight:
                break
            box_fields = (box[0], box[1], box[2], box[3], box[4])
            for position in range(len(indexes)):
                support = ramp_value(measure_overlap(box_fields, fields, position), _OVERLAP_RANGE) * weight
                supports[snapshot_index, position] = max(supports[snapshot_index, position], support)
    stillness = np.zeros(len(candidates), np.float32)
    for position, index in enumerate(indexes):
        total = 0.0
        for snapshot_index in range(len(snapshots)):
            total += supports[snapshot_index, position] / len(snapshots)
        stillness[index] = ramp_value(total, _MATCH_RANGE) * ramp_value(candidates[index, 4], _SCORE_RANGE)
    if replaced_index >= 0:
        for row in range(snapshots.shape[1]):
            snapshots[replaced_index, row, _WEIGHT_COLUMN] = 0
            if row < len(indexes):
                for column in range(FIELD_COUNT):
                    snapshots[replaced_index, row, column] = fields[column, row]
                snapshots[replaced_index, row, _WEIGHT_COLUMN] = ramp_value(candidates[indexes[row], 4], _SCORE_RANGE)
    return stillness


class StillnessMonitor:
    """Compares the candidates with snapshots of the last seconds. Only the timestamps decide which frames those are."""

    def __init__(self) -> None:
        # Rows of a box's fields and its weight, by descending weight.
        self._snapshots = np.zeros((_SNAPSHOT_COUNT, _MAX_SNAPSHOT_BOX_COUNT, FIELD_COUNT + 1), np.float32)
        self._snapshot_s = -math.inf
        self._snapshot_index = 0

    def measure_candidates(self, candidates: Boxes, timestamp_s: float) -> NDArray[np.float32]:
        """Return a value from 0 to 1 for each candidate. Among competitors, the highest one counts."""
        if timestamp_s < self._snapshot_s:
            self._snapshots[:] = 0
        replaced_index = -1
        if abs(timestamp_s - self._snapshot_s) >= _SNAPSHOT_INTERVAL_S:
            self._snapshot_s = timestamp_s
            replaced_index = self._snapshot_index = (self._snapshot_index + 1) % _SNAPSHOT_COUNT
        rows = np.ascontiguousarray(candidates, np.float32)
        stillness: NDArray[np.float32] = _measure_stillness(rows, self._snapshots, replaced_index)
        return stillness
