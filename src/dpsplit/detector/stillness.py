"""Which candidates stand still. A street's parked cars must neither fill a release nor keep its level at the cap."""

import math

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import Boxes
from dpsplit.privacy.emission import compute_overlaps, compute_ramp

_SNAPSHOT_COUNT, _SNAPSHOT_INTERVAL_S = 5, 1.0
_MAX_SNAPSHOT_BOX_COUNT = 64
# Each pair is the start and the end of a ramp. A parked car lies beyond the ends, so its plate changes nothing.
_SCORE_RANGE, _OVERLAP_RANGE = (0.2, 0.3), (0.65, 0.85)
_MATCH_RANGE = (0.45, 0.75)  # the fraction of the snapshots that have a box in the same position


class StillnessMonitor:
    """Compares the candidates with snapshots of the last seconds. Only the timestamps decide which frames those are."""

    def __init__(self) -> None:
        self._snapshots = np.zeros((_SNAPSHOT_COUNT, _MAX_SNAPSHOT_BOX_COUNT, 5), np.float32)  # boxes and weights
        self._snapshot_s, self._box_count = -math.inf, 1

    def measure_candidates(self, candidates: Boxes, timestamp_s: float) -> NDArray[np.float32]:
        """Return a value from 0 to 1 for each candidate. Among competitors, the highest one counts."""
        is_valid = (candidates[:, 4] > _SCORE_RANGE[0]) & np.isfinite(candidates).all(1)
        rows, stillness = candidates[is_valid, :5].clip(-1e3, 1e3), np.zeros(len(candidates), np.float32)
        rows[:, 4] = compute_ramp(rows[:, 4], _SCORE_RANGE)
        if timestamp_s < self._snapshot_s:
            self._snapshots[:] = 0
        if len(rows):
            earlier = self._snapshots[:, : self._box_count].reshape(-1, 5)
            supports = compute_ramp(compute_overlaps(earlier, rows), _OVERLAP_RANGE) * earlier[:, 4:]
            matches = supports.reshape(_SNAPSHOT_COUNT, -1, len(rows)).max(1).mean(0)
            stillness[is_valid] = compute_ramp(matches, _MATCH_RANGE) * rows[:, 4]
        if abs(timestamp_s - self._snapshot_s) >= _SNAPSHOT_INTERVAL_S:
            rows = rows[(-candidates[is_valid, 4]).argsort()[:_MAX_SNAPSHOT_BOX_COUNT]]
            self._snapshots = np.roll(self._snapshots, 1, 0)
            self._snapshots[0], self._snapshots[0, : len(rows)] = 0, rows
            self._snapshot_s, self._box_count = timestamp_s, max(1, int(self._snapshots.any(2).sum(1).max()))
        return stillness
