"""Candidates for a frame on which a slow board does not run the network. journal/shifted-candidates.md has the figures.

Each candidate of the latest detection is a template, which is searched for in the new frame. The search returns a
weighted mean of all displacements, and overlapping candidates share their results. No maximum, association or order is
used, because it would turn another face into other boxes (see `emission`). No state outlasts a detection.
"""

import math

import numpy as np
from numba import types
from numpy import float32, int32, uint8, uint16

from dpsplit.detector.box_kernels import ROWS, measure_overlap, ramp_value
from dpsplit.detector.compilation import Array, compile_inline, compile_kernel, describe_input
from dpsplit.detector.frames import Boxes, Pixels

# A template has this many samples in each direction.
_TEMPLATE_SIZE = 8
# It covers this fraction of its box's sides, which omits most of the background and a standing person's head.
_TEMPLATE_FRACTION = 0.7
# The least distance between two samples, in box coordinates.
_MIN_PITCH = 0.7
# The search extends this many samples to each side of the predicted position.
_SEARCH_RADIUS = 4
_WINDOW_SIZE = _TEMPLATE_SIZE + 2 * _SEARCH_RADIUS
# The search also tries these changes of the log size.
_LOG_SCALES = (-0.12, 0.0, 0.12)
# A sample's absolute difference counts up to this, so that a partly hidden object still matches.
_MAX_DIFFERENCE = 64
# Sensor noise gives about this difference, so a perfect match has it too.
_NOISE_DIFFERENCE = 2
# The log cost of a squared sample of distance from the prediction, and of a change of the size.
_DISTANCE_PENALTY = 0.006
_SCALE_PENALTY = 0.15
# Each pair is the start and the end of a ramp of one candidate's share in another's displacement.
_SCORE_RANGE = (0.15, 0.65)
_OVERLAP_RANGE = (0.2, 1.0)
# After uneven timestamps, the predicted displacement is at most this multiple of the latest one.
_MAX_PREDICTION_FACTOR = 3.0

# A displacement's index is its offset into the flattened window, so all are compared in one vectorized loop.
_OFFSET_COUNT = (2 * _SEARCH_RADIUS + 1) * _WINDOW_SIZE


def _list_hypotheses() -> tuple[Array, Array]:
    """Return rows of x, y and log scale, and the fixed-point factor of each one's cost. Rows wrap into invalid ones."""
    scale_indexes, rows, columns = np.indices((len(_LOG_SCALES), 2 * _SEARCH_RADIUS + 1, _WINDOW_SIZE)).reshape(3, -1)
    hypotheses = np.array([columns - _SEARCH_RADIUS, rows - _SEARCH_RADIUS, np.take(_LOG_SCALES, scale_indexes)])
    penalties = _DISTANCE_PENALTY * (hypotheses[:2] ** 2).sum(0) + _SCALE_PENALTY * (hypotheses[2] != 0)
    factors = np.where(columns <= 2 * _SEARCH_RADIUS, 2**10 * np.exp(penalties), 2**18)
    return hypotheses.astype(float32), np.rint(factors).astype(int32)


_HYPOTHESES, _COST_FACTORS = _list_hypotheses()


@compile_inline
def _sample_square(
    plane: Array, center: tuple[float, float], pitch: tuple[float, float], size: int, columns: Array, samples: Array
) -> None:
    """Write `size` x `size` samples. One outside of `plane` repeats the border."""
    height, width = plane.shape
    for index in range(size):
        columns[index] = min(max(int(center[0] + (index + 0.5 - size / 2) * pitch[0]), 0), width - 1)
    for row_index in range(size):
        row = min(max(int(center[1] + (row_index + 0.5 - size / 2) * pitch[1]), 0), height - 1)
        for index in range(size):
            samples[row_index * size + index] = plane[row, columns[index]]


@compile_inline
def _compare_template(template: Array, window: Array, costs: Array) -> None:
    for offset in range(_OFFSET_COUNT):
        costs[offset] = _NOISE_DIFFERENCE * _TEMPLATE_SIZE**2
    for row in range(_TEMPLATE_SIZE):
        for offset in range(_OFFSET_COUNT):
            cost = costs[offset]
            for column in range(_TEMPLATE_SIZE):
                expected = template[row * _TEMPLATE_SIZE + column]
                value = window[offset + row * _WINDOW_SIZE + column]
                cost = uint16(cost + min(uint8(max(value, expected) - min(value, expected)), uint8(_MAX_DIFFERENCE)))
            costs[offset] = cost


@compile_inline
def _average_hypotheses(costs: Array) -> tuple[float32, float32, float32]:
    """Weight each hypothesis by the -24th power of its cost."""
    min_cost = int32(2**31 - 1)
    for index in range(len(_COST_FACTORS)):
        min_cost = min(min_cost, int32(costs[index] * _COST_FACTORS[index]))
    x = y = log_scale = total = float32(0)
    for index in range(len(_COST_FACTORS)):
        # The lower limit avoids subnormal numbers, which are slow.
        ratio = max(float32(min_cost) / float32(int32(costs[index] * _COST_FACTORS[index])), float32(0.1))
        weight = ratio * ratio * ratio
        for _ in range(3):
            weight *= weight
        x += weight * _HYPOTHESES[0, index]
        y += weight * _HYPOTHESES[1, index]
        log_scale += weight * _HYPOTHESES[2, index]
        total += weight
    return x / total, y / total, log_scale / total


@compile_kernel(describe_input(types.uint8, 2), describe_input(types.uint8, 2), ROWS, types.float32[:, ::1], types.f8)
def _shift_boxes(reference: Array, plane: Array, candidates: Array, motions: Array, prediction_factor: float) -> Array:
    """Update `motions`, the rows of (x, y, log scale) since `reference`, and return the candidates in `plane`."""
    columns = np.empty(_WINDOW_SIZE, uint16)
    template = np.empty(_TEMPLATE_SIZE**2, uint8)
    window = np.zeros(_WINDOW_SIZE**2 + _TEMPLATE_SIZE, uint8)
    costs = np.empty(len(_COST_FACTORS), uint16)
    sums = np.zeros((len(candidates), 4))  # of the weighted corrections of `motions`, and of the weights
    for index in range(len(candidates)):
        box = candidates[index]
        for axis in range(3):
            motions[index, axis] *= prediction_factor
        if not box[4] > _SCORE_RANGE[0]:
            continue
        center = ((box[0] + box[2]) / 2, (box[1] + box[3]) / 2)
        x_pitch = max(_TEMPLATE_FRACTION / _TEMPLATE_SIZE * (box[2] - box[0]), _MIN_PITCH)
        y_pitch = max(_TEMPLATE_FRACTION / _TEMPLATE_SIZE * (box[3] - box[1]), _MIN_PITCH)
        scale = math.exp(motions[index, 2])
        predicted_center = (center[0] + motions[index, 0], center[1] + motions[index, 1])
        _sample_square(plane, predicted_center, (x_pitch * scale, y_pitch * scale), _WINDOW_SIZE, columns, window)
        for scale_index in range(len(_LOG_SCALES)):
            factor = math.exp(-_LOG_SCALES[scale_index])
            _sample_square(reference, center, (x_pitch * factor, y_pitch * factor), _TEMPLATE_SIZE, columns, template)
            _compare_template(template, window, costs[scale_index * _OFFSET_COUNT :])
        x, y, log_scale = _average_hypotheses(costs)
        for other in range(len(candidates)):
            overlap = measure_overlap(candidates, index, candidates, other)
            if overlap > _OVERLAP_RANGE[0]:
                weight = ramp_value(overlap, _OVERLAP_RANGE) ** 2 * ramp_value(box[4], _SCORE_RANGE)
                sums[other, 0] += weight * x * x_pitch * scale
                sums[other, 1] += weight * y * y_pitch * scale
                sums[other, 2] += weight * log_scale
                sums[other, 3] += weight
    shifted = candidates.copy()
    for index in range(len(candidates)):
        for axis in range(3):
            motions[index, axis] += sums[index, axis] / (sums[index, 3] + 1e-3)
        motions[index, 2] = min(max(motions[index, 2], -1), 1)
        for axis in range(2):
            growth = (candidates[index, 2 + axis] - candidates[index, axis]) / 2 * math.expm1(motions[index, 2])
            shifted[index, axis] += motions[index, axis] - growth
            shifted[index, 2 + axis] += motions[index, axis] + growth
    return shifted


class CandidateShifter:
    """Follows one detection through the frames after it. A frame is uint8[3, rows, columns] in box coordinates."""

    def __init__(self, candidates: Boxes, frame: Pixels, timestamp_s: float) -> None:
        self._candidates = candidates
        self._frame = frame
        self._detected_at_s = timestamp_s
        self._motions = np.zeros((len(candidates), 3), float32)
        self.timestamp_s = timestamp_s

    def shift_candidates(self, frame: Pixels, timestamp_s: float) -> Boxes:
        """Return the detection's candidates, in its order, at their positions in `frame`."""
        previous_age_s = max(self.timestamp_s - self._detected_at_s, 1e-9)
        factor = min((timestamp_s - self._detected_at_s) / previous_age_s, _MAX_PREDICTION_FACTOR)
        self.timestamp_s = timestamp_s
        candidates: Boxes = _shift_boxes(self._frame[1], frame[1], self._candidates, self._motions, factor)
        return candidates
