"""A secret offset of near boxes that changes slowly. No bound depends on it.

A near head moves its person's box by up to a tenth of its size. The 150 releases of an appearance average fresh jitter
down to a fiftieth, whereas this offset stays. journal/door-leak.md has the measurements.
"""

import math
from typing import TypeAlias

import numpy as np
from numba import types
from numpy.typing import NDArray

from dpsplit.detector.compilation import Array, compile_inline, compile_kernel, describe_input
from dpsplit.privacy.cell_grid import FRAME_WIDTH
from dpsplit.privacy.randomness import draw_uniforms

# By column of the picture, the offsets of a state, with x and y relative to the box's width and height.
Drift: TypeAlias = NDArray[np.float64]

# The deviations of a box's left, top, right and bottom. A head hardly moves the bottom, whose position is counted.
SIDE_DEVIATIONS = np.array([0.1, 0.16, 0.1, 0.05])
# The correlation of two offsets falls to 1/e in this time.
CORRELATION_TIME_S = 20.0
# The offsets change at this interval, by a fifth of their deviation.
_STEP_INTERVAL_S = 0.4
# The columns drift independently, so that an accomplice's known box does not reveal the offset of a neighbour's.
COLUMN_COUNT = 5
NO_DRIFT = np.zeros((COLUMN_COUNT, 4))
# From the sides' offsets to those of x, y, the log extent and the log aspect ratio, to the first order.
_STATE_MATRIX = np.array([[0.5, 0, -0.5, -1], [0, 0.5, -0.5, 1], [0.5, 0, 0.5, 1], [0, 0.5, 0.5, -1]])


@compile_inline
def convert_to_normal(uniform: float, other_uniform: float) -> float:
    """Return a standard normal value, by the Box-Muller transform."""
    return math.sqrt(-2 * math.log(uniform)) * math.cos(2 * math.pi * other_uniform)


@compile_kernel(describe_input(types.float64, 2), types.float64, describe_input(types.float64, 3), is_short=True)
def _advance_drift(drift: Array, correlation: float, uniforms: Array) -> Array:
    advanced = np.zeros((COLUMN_COUNT, 4))
    for column in range(COLUMN_COUNT):
        for side in range(4):
            normal = convert_to_normal(uniforms[column, side, 0], uniforms[column, side, 1])
            for axis in range(4):
                advanced[column, axis] += normal * SIDE_DEVIATIONS[side] * _STATE_MATRIX[side, axis]
        for axis in range(4):
            innovation = math.sqrt(1 - correlation**2) * advanced[column, axis]
            advanced[column, axis] = correlation * drift[column, axis] + innovation
    return advanced


class DriftProcess:
    """An Ornstein-Uhlenbeck process. It reads no pixels, and no stored secret determines it."""

    def __init__(self) -> None:
        self._drift = NO_DRIFT
        self._timestamp_s = -math.inf

    def draw_drift(self, timestamp_s: float) -> Drift:
        elapsed_s = abs(timestamp_s - self._timestamp_s)
        if elapsed_s >= _STEP_INTERVAL_S:
            correlation = math.exp(-elapsed_s / CORRELATION_TIME_S)
            self._drift = _advance_drift(self._drift, correlation, draw_uniforms(COLUMN_COUNT, 4, 2))
            self._timestamp_s = timestamp_s
        return self._drift


@compile_kernel(describe_input(types.float64, 2), types.float64, is_short=True)
def interpolate_drift(drift: Array, x: float) -> Array:
    """Return the offsets at the horizontal position `x`. Their variance is the same between two columns as in one."""
    offsets = np.zeros(4)
    for column in range(len(drift)):
        weight = math.cos(min(abs(x * ((COLUMN_COUNT - 1) / FRAME_WIDTH) - column), 1) * (math.pi / 2))
        for axis in range(4):
            offsets[axis] += weight * drift[column, axis]
    return offsets
