"""A secret offset of near boxes that changes slowly. No bound depends on it.

A near head moves its person's box by up to a tenth of its size. The 150 releases of an appearance average fresh jitter
down to a fiftieth, whereas this offset stays. journal/door-leak.md has the measurements.
"""

import math
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.cell_grid import FRAME_WIDTH, States
from dpsplit.privacy.randomness import draw_normals

# By column of the picture, the offsets of a state, with x and y relative to the box's width and height.
Drift: TypeAlias = NDArray[np.float64]

# The deviations of a box's left, top, right and bottom. A head hardly moves the bottom, whose position is counted.
SIDE_DEVIATIONS = np.array([0.1, 0.16, 0.1, 0.05])
# The correlation of two offsets falls to 1/e in this time.
CORRELATION_TIME_S = 20.0
# The columns drift independently, so that an accomplice's known box does not reveal the offset of a neighbour's.
COLUMN_COUNT = 5
NO_DRIFT = np.zeros((COLUMN_COUNT, 4))
# From the sides' offsets to those of x, y, the log extent and the log aspect ratio, to the first order.
_STATE_MATRIX = np.array([[0.5, 0, -0.5, -1], [0, 0.5, -0.5, 1], [0.5, 0, 0.5, 1], [0, 0.5, 0.5, -1]])


class DriftProcess:
    """An Ornstein-Uhlenbeck process. It reads no pixels, and no stored secret determines it."""

    def __init__(self) -> None:
        self._drift = NO_DRIFT
        self._timestamp_s = -math.inf

    def draw_drift(self, timestamp_s: float) -> Drift:
        correlation = math.exp(-abs(timestamp_s - self._timestamp_s) / CORRELATION_TIME_S)
        innovation = (draw_normals(COLUMN_COUNT, 4) * SIDE_DEVIATIONS) @ _STATE_MATRIX
        self._drift = correlation * self._drift + math.sqrt(1 - correlation**2) * innovation
        self._timestamp_s = timestamp_s
        return self._drift


def interpolate_drift(drift: Drift, xs: NDArray[np.float64]) -> States:
    """Return the offsets at the horizontal positions `xs`. Their variance is the same between two columns as in one."""
    distances = np.abs(xs[:, None] * ((COLUMN_COUNT - 1) / FRAME_WIDTH) - np.arange(COLUMN_COUNT))
    offsets: States = np.cos(np.minimum(distances, 1) * (np.pi / 2)) @ drift
    return offsets
