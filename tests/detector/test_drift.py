import math

import numpy as np
import pytest

from dpsplit.detector.drift import CORRELATION_TIME_S, SIDE_DEVIATIONS, DriftProcess, interpolate_drift
from dpsplit.privacy.cell_grid import compute_sizes


def draw_offsets(timestamps_s, xs):
    """Return offsets by process, timestamp, position and component."""
    processes = [DriftProcess() for _ in range(2000)]
    drifts = [[process.draw_drift(timestamp_s) for timestamp_s in timestamps_s] for process in processes]
    return np.array([[[interpolate_drift(drift, x) for x in xs] for drift in row] for row in drifts])


@pytest.mark.parametrize("x", [0, 100, 256])
def test_sides_have_their_deviations_from_the_first_frame(x):
    for offsets in draw_offsets([0, 5], [x])[:, :, 0].transpose(1, 0, 2):
        growths = np.log(compute_sizes(offsets[:, 2:])) / 2
        sides = np.column_stack([offsets[:, :2] - growths, offsets[:, :2] + growths])
        assert sides.std(0) == pytest.approx(SIDE_DEVIATIONS, rel=0.1)


@pytest.mark.parametrize("timestamps_s", [(0, 10), (0, 2, 4, 6, 8, 10), (10, 0)])
def test_correlation_depends_on_time_and_not_on_the_frame_rate(timestamps_s):
    offsets = draw_offsets(timestamps_s, [128])[:, :, 0, 0]
    expected = math.exp(-10 / CORRELATION_TIME_S)
    assert np.corrcoef(offsets[:, 0], offsets[:, -1])[0, 1] == pytest.approx(expected, abs=0.08)


def test_neighbours_drift_independently():
    assert np.corrcoef(draw_offsets([0], [64, 128])[:, 0, :, 0].T)[0, 1] == pytest.approx(0, abs=0.12)
