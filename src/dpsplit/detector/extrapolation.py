"""Candidates for a frame on which a slow board does not run the network. journal/weak-board.md has their accuracy."""

import numpy as np

from dpsplit.detector.frames import Boxes
from dpsplit.privacy.emission import compute_overlaps, compute_ramp

# Each pair is the start and the end of a ramp, so that the result is continuous in the candidates.
_OVERLAP_RANGE, _SCORE_RANGE, _SUPPORT_RANGE = (0.2, 1.0), (0.15, 0.65), (0.001, 0.1)


def extrapolate_candidates(earlier: Boxes, latest: Boxes, factor: float) -> Boxes:
    """Move each box of `latest` by `factor` times the displacement of the boxes that overlap it, since `earlier`."""
    mean_boxes, supports = [], []
    for rows in (earlier, latest):
        weights = compute_ramp(compute_overlaps(latest, rows), _OVERLAP_RANGE) ** 2
        weights *= compute_ramp(rows[:, 4], _SCORE_RANGE)
        supports.append(weights.sum(1, keepdims=True))
        mean_boxes.append(weights @ rows[:, :4] / (supports[-1] + 1e-9))
    candidates = latest.copy()
    candidates[:, :4] += factor * (mean_boxes[1] - mean_boxes[0]) * compute_ramp(np.minimum(*supports), _SUPPORT_RANGE)
    return candidates
