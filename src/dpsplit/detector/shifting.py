"""Candidates for a frame on which a slow board does not run the network. journal/shifted-candidates.md has the figures.

Each candidate of the latest detection is a template, which is searched for in the new frame. The search returns a
weighted mean of all displacements, and overlapping candidates share their results. No maximum, association or order is
used, because it would turn another face into other boxes (see `emission`). For the same reason, samples are
interpolated, and a box that may hold a head is matched more softly. No state outlasts a detection.
"""

import math

import numpy as np
from numba import types
from numpy import float32, int32, uint8, uint16, uint32

from dpsplit.detector.box_kernels import ROWS, gather_fields, measure_overlap, ramp_value, read_fields
from dpsplit.detector.compilation import Array, compile_inline, compile_kernel, describe_input
from dpsplit.detector.frames import Boxes, Pixels

# A template has this many samples in each direction.
_TEMPLATE_SIZE = 8
# It covers this fraction of its box's sides, which omits most of the background.
_TEMPLATE_FRACTION = 0.7
# Over this range of width / height, a box's uprightness falls from 1 to 0. An upright box may hold a head.
_UPRIGHT_ASPECT_RANGE = (0.65, 0.95)
# The template of an upright box omits this further fraction of the height, at its top.
_HEAD_FRACTION = 0.16
# The least distance between two samples, in box coordinates.
_MIN_PITCH = 0.7
# The fractional bits of a sample's position.
_POSITION_BIT_COUNT = 8
# The search extends this many samples to each side of the predicted position.
_SEARCH_RADIUS = 4
_WINDOW_SIZE = _TEMPLATE_SIZE + 2 * _SEARCH_RADIUS
# The changes of the log size that the search tries. An upright box keeps its size, whose estimate depends on the head.
_LOG_SCALES = (0.0, -0.12, 0.12)
# A sample's absolute difference counts up to this, so that a partly hidden object still matches.
_MAX_DIFFERENCE = 64
# Sensor noise gives about this difference, so a perfect match has it too.
_NOISE_DIFFERENCE = 2
# An upright box adds this to each difference, which makes the weights of its displacements smoother in the pixels.
_UPRIGHT_DIFFERENCE = 8
# The log cost of a squared sample of distance from the prediction, and of a change of the size.
_DISTANCE_PENALTY = 0.006
_SCALE_PENALTY = 0.15
# The start and the end of the ramp of a candidate's share in the displacements of those that it overlaps.
_SCORE_RANGE = (0.15, 0.45)
# After uneven timestamps, the predicted displacement is at most this multiple of the latest one.
_MAX_PREDICTION_FACTOR = 3.0

# A displacement's index is its offset into the flattened window, so all are compared in one vectorized loop.
_OFFSET_COUNT = (2 * _SEARCH_RADIUS + 1) * _WINDOW_SIZE

_PLANE = describe_input(types.uint8, 2)


def _list_hypotheses() -> tuple[Array, Array]:
    """Return rows of x, y and log scale, and the factor of each one's cost. Rows wrap into invalid displacements."""
    scale_indexes, rows, columns = np.indices((len(_LOG_SCALES), 2 * _SEARCH_RADIUS + 1, _WINDOW_SIZE)).reshape(3, -1)
    hypotheses = np.array([columns - _SEARCH_RADIUS, rows - _SEARCH_RADIUS, np.take(_LOG_SCALES, scale_indexes)])
    penalties = _DISTANCE_PENALTY * (hypotheses[:2] ** 2).sum(0) + _SCALE_PENALTY * (hypotheses[2] != 0)
    return hypotheses.astype(float32), np.where(columns <= 2 * _SEARCH_RADIUS, np.exp(penalties), 200).astype(float32)


_HYPOTHESES, _COST_FACTORS = _list_hypotheses()


@compile_inline
def _measure_uprightness(box: Array) -> float:
    return 1 - ramp_value((box[2] - box[0]) / max(box[3] - box[1], 1), _UPRIGHT_ASPECT_RANGE)


@compile_inline
def _locate_sample(center: float, pitch: float, index: float, plane_size: int) -> tuple[int32, int32]:
    """Return the first of the two nearest pixels, and the weight of the second. A sample outside repeats the border."""
    position = int32(min(max((center + index * pitch - 0.5) * 2**_POSITION_BIT_COUNT, 0), 2**30))
    position = min(position, int32((plane_size - 1 << _POSITION_BIT_COUNT) - 1))
    return int32(position >> _POSITION_BIT_COUNT), int32(position & 2**_POSITION_BIT_COUNT - 1)


@compile_inline
def _sample_square(
    plane: Array, center: tuple[float, float], pitch: tuple[float, float], size: int, columns: Array, samples: Array
) -> None:
    """Write `size` x `size` bilinear samples. `columns` is a buffer of two rows."""
    height, width = plane.shape
    pixels = plane.ravel()
    for index in range(size):
        columns[0, index], columns[1, index] = _locate_sample(center[0], pitch[0], index + 0.5 - size / 2, width)
    for row_index in range(size):
        row, lower_weight = _locate_sample(center[1], pitch[1], row_index + 0.5 - size / 2, height)
        upper_weight = 2**_POSITION_BIT_COUNT - lower_weight
        for index in range(size):
            upper = uint32(row * width + columns[0, index])
            lower = uint32(upper + width)
            left = pixels[upper] * upper_weight + pixels[lower] * lower_weight
            right = pixels[uint32(upper + 1)] * upper_weight + pixels[uint32(lower + 1)] * lower_weight
            total = (left << _POSITION_BIT_COUNT) + (right - left) * columns[1, index]
            samples[row_index * size + index] = total + 2 ** (2 * _POSITION_BIT_COUNT - 1) >> 2 * _POSITION_BIT_COUNT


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
def _average_hypotheses(costs: Array, scale_count: int, uprightness: float) -> tuple[float32, float32, float32]:
    """Weight each hypothesis by the -12th power of its cost, and those of another size also by 1 - `uprightness`."""
    scaled_weight = float32(1 - uprightness)
    extra_cost = float32(uprightness * _UPRIGHT_DIFFERENCE * _TEMPLATE_SIZE**2)
    x = y = log_scale = total = float32(0)
    for index in range(scale_count * _OFFSET_COUNT):
        # The numerator is a typical cost. It keeps the weights within float32's range of normal numbers.
        ratio = float32(2**11) / ((costs[index] + extra_cost) * _COST_FACTORS[index])
        weight = ratio * ratio * ratio
        weight *= weight
        weight *= weight * (float32(1) if index < _OFFSET_COUNT else scaled_weight)
        x += weight * _HYPOTHESES[0, index]
        y += weight * _HYPOTHESES[1, index]
        log_scale += weight * _HYPOTHESES[2, index]
        total += weight
    return x / total, y / total, log_scale / total


@compile_inline
def _share_corrections(candidates: Array, corrections: Array, motions: Array) -> None:
    """Add to each motion the mean of `corrections`, weighted by their last row and by the squared overlap."""
    fields = gather_fields(candidates, np.arange(len(candidates)))
    for index in range(len(candidates)):
        box = read_fields(fields, index)
        x = y = log_scale = 0.0
        total = 1e-3
        for other in range(len(candidates)):
            overlap = measure_overlap(box, fields, other)
            weight = overlap * overlap * corrections[3, other]
            x += weight * corrections[0, other]
            y += weight * corrections[1, other]
            log_scale += weight * corrections[2, other]
            total += weight
        motions[index, 0] += x / total
        motions[index, 1] += y / total
        growth = (1 - _measure_uprightness(candidates[index])) * log_scale / total
        motions[index, 2] = min(max(motions[index, 2] + growth, -1), 1)


@compile_kernel(_PLANE, _PLANE, ROWS, types.float32[:, ::1], types.float64)
def _shift_boxes(reference: Array, plane: Array, candidates: Array, motions: Array, prediction_factor: float) -> Array:
    """Update `motions`, the rows of (x, y, log scale) since `reference`, and return the candidates in `plane`."""
    columns = np.empty((2, _WINDOW_SIZE), int32)
    template = np.empty(_TEMPLATE_SIZE**2, uint8)
    window = np.zeros(_WINDOW_SIZE**2 + _TEMPLATE_SIZE, uint8)
    costs = np.empty(len(_COST_FACTORS), uint16)
    corrections = np.zeros((4, len(candidates)), float32)  # of x, y and the log scale, and their weight
    for index in range(len(candidates)):
        box = candidates[index]
        for axis in range(3):
            motions[index, axis] *= prediction_factor
        if not box[4] > _SCORE_RANGE[0]:
            continue
        width = box[2] - box[0]
        height = box[3] - box[1]
        uprightness = _measure_uprightness(box)
        offset = uprightness * _HEAD_FRACTION / 2 * height  # of the template's centre
        center = ((box[0] + box[2]) / 2, (box[1] + box[3]) / 2 + offset)
        x_pitch = max(_TEMPLATE_FRACTION / _TEMPLATE_SIZE * width, _MIN_PITCH)
        y_pitch = max((_TEMPLATE_FRACTION * height - 2 * offset) / _TEMPLATE_SIZE, _MIN_PITCH)
        scale = math.exp(motions[index, 2])
        predicted_center = (center[0] + motions[index, 0], center[1] + motions[index, 1] + (scale - 1) * offset)
        _sample_square(plane, predicted_center, (x_pitch * scale, y_pitch * scale), _WINDOW_SIZE, columns, window)
        scale_count = len(_LOG_SCALES) if uprightness < 1 else 1
        for scale_index in range(scale_count):
            factor = math.exp(-_LOG_SCALES[scale_index])
            _sample_square(reference, center, (x_pitch * factor, y_pitch * factor), _TEMPLATE_SIZE, columns, template)
            _compare_template(template, window, costs[scale_index * _OFFSET_COUNT :])
        x, y, log_scale = _average_hypotheses(costs, scale_count, uprightness)
        corrections[0, index] = x * x_pitch * scale
        corrections[1, index] = (y * y_pitch - log_scale * offset) * scale
        corrections[2, index] = log_scale
        corrections[3, index] = ramp_value(box[4], _SCORE_RANGE)
    _share_corrections(candidates, corrections, motions)
    shifted = candidates.copy()
    for index in range(len(candidates)):
        relative_growth = math.expm1(motions[index, 2]) / 2
        for axis in range(2):
            growth = (candidates[index, 2 + axis] - candidates[index, axis]) * relative_growth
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
