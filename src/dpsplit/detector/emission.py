"""Chooses a frame's clean cells from the detector's candidates. No bound depends on it.

Its job is to keep a small change of the picture, such as another face, from changing the cells' distribution by much.
A score threshold or greedy suppression would turn such a change into a different set of boxes. So overlapping
candidates suppress each other in a random order and at a random overlap, a survivor is emitted with a probability
that is smooth in the score, and its box gets secret jitter.

Close to the camera, another head is no small change. The detector can take it for an object of its own, and it changes
its person's score, class and box. So a near box suppresses those of its head and torso, is emitted at a lower score,
takes the majority's class more often, and drifts. journal/door-leak.md has the gain of each.
"""

import functools
import math
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numba import types
from numpy import float32
from numpy.typing import NDArray

from dpsplit.detector.box_kernels import ROWS, order_by_score, ramp_value
from dpsplit.detector.compilation import Array, compile_inline, compile_kernel, describe_input
from dpsplit.detector.drift import NO_DRIFT, Drift, convert_to_normal, interpolate_drift
from dpsplit.privacy.cell_grid import FRAME_HEIGHT, FRAME_WIDTH, States
from dpsplit.privacy.emission import JITTER_DEVIATIONS, EmittedObjects, encode_objects
from dpsplit.privacy.layout import COVERED_STATUS, MIN_OBJECT_COUNTS, MOVED_STATUS, STILL_WEIGHT, ReleaseLayout
from dpsplit.privacy.levels import MAX_CELL_COUNT
from dpsplit.privacy.randomness import draw_uniforms
from dpsplit.privacy.release import CleanCells

MIN_CANDIDATE_SCORE = 0.15
MAX_CANDIDATE_COUNT = 160
SCORE_RANGE = (0.25, 0.65)  # the emission probability rises from 0 to 1
OVERLAP_RANGE = (0.45, 0.7)  # the probability that two candidates compete rises from 0 to 1
NEAR_EXTENT_RANGE = (45.0, 75.0)  # a box's nearness rises from 0 to 1
_NEAR_FULL_SCORE = 0.55  # replaces the end of `SCORE_RANGE` for a near box
_NEAR_CLASS_EXPONENT = 3  # a near candidate's weight is multiplied by this power of its class's share of the weights
# A candidate is suppressed as a part of a body by the product of these ramps, and of a head's or a torso's.
_BODY_EXTENT_RANGE = (35.0, 55.0)
_BODY_SCORE_RANGE = (0.22, 0.32)
_WIDE_BODY_RANGE = (1.1, 1.5)  # width / height, at which it falls: a wide box is a vehicle or a shadow
_PART_OFFSET_RANGE = (0.2, 0.32)  # from the body's middle, relative to its width, at which it falls
_PART_EXTENT_RANGE = (21.0, 27.0)
_PART_INSIDE_RANGE = (0.5, 0.75)  # the share of its area that lies in the body's box
_PART_ASPECT_RANGE = (0.35, 0.45)  # width / height; a person further back is narrower
_HEAD_CLEARANCE_RANGE = (0.1, 0.25)  # from its bottom to the body's, relative to the body's height
_TORSO_CLEARANCE_RANGE = (0.15, 0.27)  # from the body's top to its own, relative to the body's height
_TORSO_WIDTH_RANGE = (0.6, 0.75)  # relative to the body's
_TORSO_SCORE_RANGE = (0.5, 0.7)  # the body's score, relative to its own
_SMALL_EXTENT = 10  # The grid hardly separates smaller objects, so their share of a full clip falls steeply.
_JITTER_UNIFORM_COUNT = 8  # of one object: two for each component of its state
_MAX_CORNERS = (FRAME_WIDTH, FRAME_HEIGHT) * 2

_VALUES = describe_input(types.float64, 1)
_TABLE = describe_input(types.float64, 2)


class Emissions(NamedTuple):
    """The distribution of a frame's cells. Each array has one row per candidate."""

    states: States
    jitter_deviations: States
    drift_scales: States  # by which the observation's drift is multiplied
    class_indexes: NDArray[np.intp]
    weights: NDArray[np.float64]  # among competitors, the chance to survive is proportional to it
    rivalries: NDArray[np.float32]  # for each pair, the probability that both compete
    probabilities: NDArray[np.float64]  # that a survivor is emitted
    stillness: NDArray[np.float64]


@dataclass(frozen=True)
class Observation:
    """All that the mechanism takes from one frame. `candidates` are rows of (x0, y0, x1, y1, score, class index)."""

    candidates: NDArray[np.float32]
    covered_probability: float = 0.0
    moved_probability: float = 0.0
    stillness: NDArray[np.float32] | float = 0.0  # by candidate, from 0 for a moving object to 1 for a standing one
    is_slow: bool = False  # the small network runs, or the network has recently skipped many frames
    drift: Drift = field(default_factory=NO_DRIFT.copy, repr=False)  # from the camera's `DriftProcess`
    score_gains: NDArray[np.float32] | float = 0.0  # by candidate, from the camera's `CloseupMonitor`

    @property
    def raised_candidates(self) -> NDArray[np.float32]:
        """The candidates with the scores by which they are emitted."""
        candidates = np.array(self.candidates, float32)
        candidates[:, 4] += self.score_gains
        return candidates

    @functools.cached_property
    def emissions(self) -> Emissions:
        return compute_emissions(self.raised_candidates, self.stillness)


@compile_inline
def _select_candidates(candidates: Array, stillness: Array) -> Array:
    """Return the best finite candidates, in their order, as columns of (x0, y0, x1, y1, score, class, stillness)."""
    is_selected = np.zeros(len(candidates), np.bool_)
    count = 0
    for index in order_by_score(candidates, MIN_CANDIDATE_SCORE):
        if count < MAX_CANDIDATE_COUNT and candidates[index, 4] > float32(MIN_CANDIDATE_SCORE):
            is_selected[index] = math.isfinite(stillness[index])
            count += is_selected[index]
    fields = np.empty((7, count), float32)
    count = 0
    for index in range(len(candidates)):
        if is_selected[index]:
            for axis in range(4):
                fields[axis, count] = min(max(candidates[index, axis], 0), _MAX_CORNERS[axis])
            fields[4, count] = min(candidates[index, 4], 1)
            fields[5, count] = int(min(max(candidates[index, 5], 0), 2**15))
            fields[6, count] = min(max(stillness[index], 0), 1)
            count += 1
    return fields


@compile_inline
def _measure_part(fields: Array, index: int, body: int) -> float:
    """Return, from 0 to 1, how well a candidate within `body` fits its head or its torso.

    A separate object in front of `body` reaches as far down as it, and is usually narrower.
    """
    body_width = max(fields[2, body] - fields[0, body], 1)
    body_height = max(fields[3, body] - fields[1, body], 1)
    head_share = ramp_value((fields[3, body] - fields[3, index]) / body_height, _HEAD_CLEARANCE_RANGE)
    torso_share = ramp_value((fields[1, index] - fields[1, body]) / body_height, _TORSO_CLEARANCE_RANGE)
    torso_share *= ramp_value((fields[2, index] - fields[0, index]) / body_width, _TORSO_WIDTH_RANGE)
    torso_share *= ramp_value(fields[4, body] / fields[4, index], _TORSO_SCORE_RANGE)
    offset = abs(fields[0, index] + fields[2, index] - fields[0, body] - fields[2, body]) / (2 * body_width)
    return max(head_share, torso_share) * (1 - ramp_value(offset, _PART_OFFSET_RANGE))


@compile_inline
def _compare_candidates(fields: Array) -> tuple[Array, Array, Array]:
    """Return the rivalries, each candidate's extent, and its score's margin, less its share of being a body part."""
    count = fields.shape[1]
    inverse_roots = np.empty(count, float32)  # of the areas
    extents = np.empty(count, float32)  # a side counts as at least 1 here
    heights = np.empty(count, float32)
    body_shares = np.empty(count, float32)
    for index in range(count):
        width = fields[2, index] - fields[0, index]
        height = fields[3, index] - fields[1, index]
        inverse_roots[index] = 1 / math.sqrt(max(width, 0) * max(height, 0) + 1e-6)
        heights[index] = max(height, 1)
        extents[index] = math.sqrt(max(width, 1) * heights[index])
        body_shares[index] = ramp_value(extents[index], _BODY_EXTENT_RANGE)
        body_shares[index] *= ramp_value(fields[4, index], _BODY_SCORE_RANGE)
        body_shares[index] *= 1 - ramp_value(width / heights[index], _WIDE_BODY_RANGE)
    rivalries = np.empty((count, count), float32)
    overlaps = np.empty(count, float32)
    margins = np.empty(count)
    for index in range(count):
        x0, y0, x1, y1 = fields[0, index], fields[1, index], fields[2, index], fields[3, index]
        for other in range(count):
            width = max(min(x1, fields[2, other]) - max(x0, fields[0, other]), float32(0))
            height = max(min(y1, fields[3, other]) - max(y0, fields[1, other]), float32(0))
            overlaps[other] = width * height * inverse_roots[index] * inverse_roots[other]
            rivalries[index, other] = ramp_value(overlaps[other], OVERLAP_RANGE)
        rivalries[index, index] = 1
        part_share = 0.0
        for body in range(count):
            if body_shares[body] and overlaps[body]:
                inside_share = ramp_value(overlaps[body] * extents[body] / extents[index], _PART_INSIDE_RANGE)
                part_share = max(part_share, body_shares[body] * inside_share * _measure_part(fields, index, body))
        part_share *= ramp_value(max(x1 - x0, 1) / heights[index], _PART_ASPECT_RANGE)
        part_share *= ramp_value(extents[index], _PART_EXTENT_RANGE)
        margins[index] = (fields[4, index] - MIN_CANDIDATE_SCORE) * (1 - part_share)
    return rivalries, extents, margins


@compile_inline
def _weigh_candidates(fields: Array, rivalries: Array, extents: Array, margins: Array) -> Array:
    weights = np.empty(len(margins))
    for index in range(len(margins)):
        total = class_total = 0.0
        for other in range(len(margins)):
            weight = rivalries[index, other] * ((margins[other] * margins[other]) ** 2 + 1e-30)
            total += weight
            class_total += weight if fields[5, other] == fields[5, index] else 0.0
        exponent = _NEAR_CLASS_EXPONENT * ramp_value(extents[index], NEAR_EXTENT_RANGE)
        weights[index] = (margins[index] ** 4 + 1e-30) * (class_total / total) ** exponent + 1e-30
    return weights


@compile_kernel(ROWS, describe_input(types.float32, 1), _VALUES, is_short=True)
def _compute_distribution(candidates: Array, candidate_stillness: Array, jitter_deviations: Array) -> tuple[Array, ...]:
    """Return the fields of `Emissions`."""
    fields = _select_candidates(candidates, candidate_stillness)
    rivalries, extents, margins = _compare_candidates(fields)
    weights = _weigh_candidates(fields, rivalries, extents, margins)
    count = len(weights)
    states = np.empty((count, 4))
    deviations = np.empty((count, 4))
    drift_scales = np.empty((count, 4))
    class_indexes = np.empty(count, np.intp)
    probabilities = np.empty(count)
    stillness = np.empty(count)
    for index in range(count):
        # Competitors stand for one object, so each takes their weighted mean box and their highest score.
        x0 = y0 = x1 = y1 = total = score = shared_stillness = 0.0
        for other in range(count):
            rivalry = rivalries[index, other]
            if rivalry:
                weight = rivalry * weights[other]
                x0 += weight * fields[0, other]
                y0 += weight * fields[1, other]
                x1 += weight * fields[2, other]
                y1 += weight * fields[3, other]
                total += weight
                score = max(score, rivalry * (margins[other] + MIN_CANDIDATE_SCORE))
                shared_stillness = max(shared_stillness, rivalry * fields[6, other])
        width = max((x1 - x0) / total, 1)
        height = max((y1 - y0) / total, 1)
        extent = math.sqrt(width * height)
        nearness = ramp_value(extent, NEAR_EXTENT_RANGE)
        state = ((x0 + x1) / (2 * total), (y0 + y1) / (2 * total), math.log(extent), math.log(width / height))
        for axis, scale in enumerate((width, height, 1.0, 1.0)):
            states[index, axis] = state[axis]
            deviations[index, axis] = scale * jitter_deviations[axis]
            drift_scales[index, axis] = scale * nearness
        full_score = SCORE_RANGE[1] + nearness * (_NEAR_FULL_SCORE - SCORE_RANGE[1])
        probabilities[index] = math.sin(ramp_value(score, (SCORE_RANGE[0], full_score)) * (math.pi / 2)) ** 2
        class_indexes[index] = fields[5, index]
        stillness[index] = shared_stillness
    return states, deviations, drift_scales, class_indexes, weights, rivalries, probabilities, stillness


def compute_emissions(candidates: NDArray[np.float32], stillness: NDArray[np.float32] | float = 0.0) -> Emissions:
    """Accept any values: a row with a value that is not finite is no candidate."""
    rows = np.ascontiguousarray(candidates, float32)
    if rows.ndim != 2 or rows.shape[1] < 6:
        raise ValueError(f"candidates must have at least 6 columns, got the shape {rows.shape}")
    stillness_by_row = np.empty(len(rows), float32)
    stillness_by_row[:] = stillness
    return Emissions(*_compute_distribution(rows, stillness_by_row, JITTER_DEVIATIONS))


@compile_kernel(_TABLE, _VALUES, _VALUES, is_short=True)
def _compute_rates(states: Array, probabilities: Array, stillness: Array) -> Array:
    rates = np.empty(len(states))
    for index in range(len(states)):
        extent = math.exp(states[index, 2])
        motion_weight = 1 - (1 - STILL_WEIGHT) * stillness[index]
        rates[index] = probabilities[index] ** 2 * extent / (1 + (_SMALL_EXTENT / extent) ** 4) * motion_weight + 1e-30
    return rates


def compute_order_rates(emissions: Emissions) -> NDArray[np.float64]:
    """Return the rate of each candidate's exponential time, by which the emitted ones are ordered."""
    rates: NDArray[np.float64] = _compute_rates(emissions.states, emissions.probabilities, emissions.stillness)
    return rates


@compile_kernel(_VALUES, ROWS, _VALUES, _VALUES, _VALUES, is_short=True)
def _choose_indexes(weights: Array, rivalries: Array, probabilities: Array, rates: Array, uniforms: Array) -> Array:
    count = len(weights)
    # Of independent exponential times with these rates, each is the earliest in proportion to its rate.
    times = np.empty(count)
    for index in range(count):
        times[index] = -math.log(uniforms[index]) / weights[index]
    indexes = np.empty(count, np.intp)
    order_times = np.empty(count)
    emitted_count = 0
    for index in range(count):
        is_suppressed = False
        for other in range(count):
            is_suppressed |= (rivalries[index, other] > uniforms[2 * count]) & (times[other] < times[index])
        key = uniforms[count + index] / (probabilities[index] + 1e-12)
        if key >= 1 or is_suppressed:
            continue
        # An emitted candidate's key is uniform. In a crowd, this order leaves the near objects enough cells for tracks.
        order_time = -math.log(key) / rates[index]
        position = emitted_count
        while position and order_times[position - 1] > order_time:
            order_times[position] = order_times[position - 1]
            indexes[position] = indexes[position - 1]
            position -= 1
        order_times[position] = order_time
        indexes[position] = index
        emitted_count += 1
    return indexes[:emitted_count]


def draw_emitted_indexes(emissions: Emissions) -> NDArray[np.intp]:
    """Return the emitted candidates, in a random order that favours the probable, large and moving ones."""
    uniforms = draw_uniforms(2 * len(emissions.weights) + 1)
    indexes: NDArray[np.intp] = _choose_indexes(
        emissions.weights, emissions.rivalries, emissions.probabilities, compute_order_rates(emissions), uniforms
    )
    return indexes


@compile_kernel(
    _TABLE, _TABLE, _TABLE, describe_input(types.intp, 1), _VALUES, ROWS, *[_VALUES] * 2, _TABLE, _VALUES, is_short=True
)
def _draw_states(
    states: Array,
    deviations: Array,
    drift_scales: Array,
    class_indexes: Array,
    weights: Array,
    rivalries: Array,
    probabilities: Array,
    stillness: Array,
    drift: Array,
    uniforms: Array,
) -> tuple[int, Array, Array]:
    """Return the status of the object count, and the first objects' classes and states, with drift and jitter.

    `uniforms` has 3 values per candidate, 1 for the overlap, and `_JITTER_UNIFORM_COUNT` per returned object.
    """
    count = len(weights)
    indexes = _choose_indexes(
        weights, rivalries, probabilities, _compute_rates(states, probabilities, stillness), uniforms
    )
    object_count = 0.0
    for index in indexes:
        object_count += STILL_WEIGHT if uniforms[2 * count + 1 + index] < stillness[index] else 1.0
    status = -1
    for min_count in MIN_OBJECT_COUNTS:
        status += object_count >= min_count
    perturbed = np.empty((min(len(indexes), MAX_CELL_COUNT), 4))
    emitted_classes = np.empty(len(perturbed), np.intp)
    for row in range(len(perturbed)):
        index = indexes[row]
        emitted_classes[row] = class_indexes[index]
        offsets = interpolate_drift(drift, states[index, 0])
        for axis in range(4):
            position = 3 * count + 1 + row * _JITTER_UNIFORM_COUNT + 2 * axis
            jitter = convert_to_normal(uniforms[position], uniforms[position + 1]) * deviations[index, axis]
            perturbed[row, axis] = states[index, axis] + offsets[axis] * drift_scales[index, axis] + jitter
    return status, perturbed, emitted_classes


def draw_objects(observation: Observation) -> EmittedObjects:
    emissions = observation.emissions
    count = len(emissions.weights)
    # The last two values are for the view's statuses.
    uniforms = draw_uniforms(3 * count + 1 + _JITTER_UNIFORM_COUNT * min(count, MAX_CELL_COUNT) + 2)
    status, states, class_indexes = _draw_states(*emissions, observation.drift, uniforms)
    if uniforms.item(-1) < observation.covered_probability:
        status = COVERED_STATUS
    elif uniforms.item(-2) < observation.moved_probability:
        status = MOVED_STATUS
    return EmittedObjects(status, states, class_indexes, observation.is_slow)


def select_cells(observation: Observation, *, layout: ReleaseLayout, sequence: int) -> CleanCells:
    """Draw the clean value of the release with this `sequence` number. The status comes first, then boxes at random."""
    return encode_objects(draw_objects(observation), layout=layout, sequence=sequence)
