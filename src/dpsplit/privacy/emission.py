"""Chooses a frame's clean cells from the detector's candidates. No bound depends on it.

Its job is to keep a small change of the picture, such as another face, from changing the cells' distribution by much.
A score threshold or greedy suppression would turn such a change into a different set of boxes. So overlapping
candidates suppress each other in a random order and at a random overlap, a survivor is emitted with a probability
that is smooth in the score, and its box gets secret jitter.

Close to the camera, another head is no small change. The detector can take it for an object of its own, and it changes
its person's score, class and box. So a near box suppresses the boxes of its head, is emitted at a lower score, takes
the majority's class more often, and drifts. journal/door-leak.md has the gain of each.
"""

import bisect
import functools
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.cell_grid import FRAME_HEIGHT, FRAME_WIDTH, States, compute_sizes, compute_states
from dpsplit.privacy.drift import NO_DRIFT, Drift, interpolate_drift
from dpsplit.privacy.layout import (
    COVERED_STATUS,
    MIN_OBJECT_COUNTS,
    MOVED_STATUS,
    SLOW_PHASE,
    SLOW_STATUS,
    STATUS_INTERVAL,
    STILL_WEIGHT,
    ReleaseLayout,
)
from dpsplit.privacy.levels import MAX_CELL_COUNT
from dpsplit.privacy.randomness import draw_normals, draw_uniforms
from dpsplit.privacy.release import NO_CELL, CleanCells

# The jitter's deviations: of x and y relative to the width and height, of the log extent, and of the log aspect ratio.
JITTER_DEVIATIONS = np.array([0.12, 0.12, 0.108, 0.216])
MIN_CANDIDATE_SCORE = 0.15
MAX_CANDIDATE_COUNT = 160
SCORE_RANGE = (0.25, 0.65)  # the emission probability rises from 0 to 1
OVERLAP_RANGE = (0.45, 0.7)  # the probability that two candidates compete rises from 0 to 1
NEAR_EXTENT_RANGE = (45.0, 75.0)  # a box's nearness rises from 0 to 1
_NEAR_FULL_SCORE = 0.45  # replaces the end of `SCORE_RANGE` for a near box
_NEAR_CLASS_EXPONENT = 3  # a near candidate's weight is multiplied by this power of its class's share of the weights
# A head's candidate is suppressed by the product of these ramps.
_BODY_EXTENT_RANGE = (35.0, 55.0)
_BODY_SCORE_RANGE = (0.22, 0.32)
_HEAD_INSIDE_RANGE = (0.5, 0.75)  # the share of its area that lies in the body's box
_HEAD_CLEARANCE_RANGE = (0.1, 0.25)  # from its bottom to the body's, relative to the body's height
_HEAD_ASPECT_RANGE = (0.35, 0.45)  # width / height; a person further back is narrower
_SMALL_EXTENT = 10  # The grid hardly separates smaller objects, so their share of a full clip falls steeply.
_NO_CELLS = [NO_CELL] * MAX_CELL_COUNT
_MAX_CORNERS = np.array((FRAME_WIDTH, FRAME_HEIGHT) * 2)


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


class EmittedObjects(NamedTuple):
    """One draw from `Emissions`: the status, and at most `MAX_CELL_COUNT` jittered boxes in the order of emission."""

    status: int
    states: States
    class_indexes: NDArray[np.intp]
    is_slow: bool = False


@dataclass(frozen=True)
class Observation:
    """All that the mechanism takes from one frame. `candidates` are rows of (x0, y0, x1, y1, score, class index)."""

    candidates: NDArray[np.float32]
    covered_probability: float = 0.0
    moved_probability: float = 0.0
    stillness: NDArray[np.float32] | float = 0.0  # by candidate, from 0 for a moving object to 1 for a standing one
    is_slow: bool = False  # the network has recently skipped many frames
    drift: Drift = field(default_factory=NO_DRIFT.copy, repr=False)  # from the camera's `DriftProcess`

    @functools.cached_property
    def emissions(self) -> Emissions:
        return compute_emissions(self.candidates, self.stillness)


def compute_emissions(candidates: NDArray[np.float32], stillness: NDArray[np.float32] | float = 0.0) -> Emissions:
    """Accept any values: a row with a value that is not finite is no candidate."""
    rows = np.column_stack([candidates[:, :6], np.broadcast_to(stillness, len(candidates)).astype(np.float32)])
    rows = rows[(rows[:, 4] > MIN_CANDIDATE_SCORE) & np.isfinite(rows).all(1)]
    if len(rows) > MAX_CANDIDATE_COUNT:
        rows = rows[rows[:, 4].argsort()[-MAX_CANDIDATE_COUNT:]]
    boxes = rows[:, :4].clip(0, _MAX_CORNERS).astype(np.float32)
    sizes = np.maximum(boxes[:, 2:] - boxes[:, :2], 1)
    overlaps = compute_overlaps(boxes, boxes)
    margins = np.minimum(rows[:, 4], 1) - MIN_CANDIDATE_SCORE
    margins *= 1 - _compute_head_shares(boxes, sizes, rows[:, 4], overlaps)
    rivalries = compute_ramp(overlaps, OVERLAP_RANGE)
    np.fill_diagonal(rivalries, 1)
    class_indexes = rows[:, 5].clip(0, 2**15).astype(np.intp)
    weights = margins.astype(np.float64) ** 4 + 1e-30
    class_shares = (rivalries * (class_indexes[:, None] == class_indexes)) @ weights / (rivalries @ weights)
    weights = weights * class_shares ** (_NEAR_CLASS_EXPONENT * _compute_nearness(sizes)) + 1e-30
    # Competitors stand for one object, so each takes their weighted mean box and their highest score.
    states = compute_states(rivalries @ (boxes * weights[:, None]) / (rivalries @ weights)[:, None])
    scales = np.concatenate([compute_sizes(states[:, 2:]), np.ones((len(rows), 2))], 1)
    nearness = _compute_nearness(scales[:, :2])
    scores = (rivalries * (margins + MIN_CANDIDATE_SCORE)).max(1, initial=0)
    full_scores = SCORE_RANGE[1] + nearness * (_NEAR_FULL_SCORE - SCORE_RANGE[1])
    probabilities = np.sin(((scores - SCORE_RANGE[0]) / (full_scores - SCORE_RANGE[0])).clip(0, 1) * (np.pi / 2)) ** 2
    return Emissions(
        states=states,
        jitter_deviations=scales * JITTER_DEVIATIONS,
        drift_scales=scales * nearness[:, None],
        class_indexes=class_indexes,
        weights=weights,
        rivalries=rivalries,
        probabilities=probabilities.astype(np.float64),
        stillness=(rivalries * rows[:, 6].clip(0, 1)).max(1, initial=0).astype(np.float64),
    )


def _compute_nearness(sizes: NDArray[np.floating]) -> NDArray[np.float32]:
    return compute_ramp(np.sqrt(sizes.prod(1), dtype=np.float32), NEAR_EXTENT_RANGE)


def _compute_head_shares(
    boxes: NDArray[np.float32], sizes: NDArray[np.float32], scores: NDArray[np.float32], overlaps: NDArray[np.float32]
) -> NDArray[np.float32]:
    """Return, from 0 to 1, how far each candidate is taken for the head of another.

    An object in front of a large one reaches as far down as it. One that ends higher up would be hidden behind it.
    """
    extents = np.sqrt(sizes.prod(1))
    # A row is a head, and a column a body.
    shares = compute_ramp(overlaps * extents / extents[:, None], _HEAD_INSIDE_RANGE)
    shares *= compute_ramp((boxes[:, 3] - boxes[:, 3:]) / sizes[:, 1], _HEAD_CLEARANCE_RANGE)
    shares *= compute_ramp(extents, _BODY_EXTENT_RANGE) * compute_ramp(scores, _BODY_SCORE_RANGE)
    return np.multiply(shares.max(1, initial=0), compute_ramp(sizes[:, 0] / sizes[:, 1], _HEAD_ASPECT_RANGE))


def select_cells(observation: Observation, *, layout: ReleaseLayout, sequence: int) -> CleanCells:
    """Draw the clean value of the release with this `sequence` number. The status comes first, then boxes at random."""
    return encode_objects(draw_objects(observation), layout=layout, sequence=sequence)


def draw_objects(observation: Observation) -> EmittedObjects:
    indexes = draw_emitted_indexes(emissions := observation.emissions)
    status, indexes = _draw_status(observation, emissions.stillness[indexes]), indexes[:MAX_CELL_COUNT]
    states = emissions.states[indexes]
    states += interpolate_drift(observation.drift, states[:, 0]) * emissions.drift_scales[indexes]
    states += draw_normals(len(indexes), 4) * emissions.jitter_deviations[indexes]
    return EmittedObjects(status, states, emissions.class_indexes[indexes], observation.is_slow)


def encode_objects(objects: EmittedObjects, *, layout: ReleaseLayout, sequence: int) -> CleanCells:
    cells = [] if sequence % STATUS_INTERVAL else [layout.grid.cell_count + objects.status]
    if objects.is_slow and sequence % STATUS_INTERVAL == SLOW_PHASE:
        cells.append(layout.grid.cell_count + SLOW_STATUS)
    if len(objects.states):
        cells += layout.grid.list_cells(objects.states, objects.class_indexes, sequence)
    return np.array((cells + _NO_CELLS)[:MAX_CELL_COUNT], np.int32)


def draw_emitted_indexes(emissions: Emissions) -> NDArray[np.intp]:
    """Return the emitted candidates, in a random order that favours the probable, large and moving ones."""
    if not (count := len(emissions.weights)):
        return np.zeros(0, np.intp)
    uniforms = draw_uniforms(2 * count + 1)
    # Of independent exponential times with these rates, each is the earliest in proportion to its rate.
    times = -np.log(uniforms[:count]) / emissions.weights
    is_suppressed = ((emissions.rivalries > uniforms[-1]) & (times < times[:, None])).any(1)
    keys = uniforms[count:-1] / (emissions.probabilities + 1e-12) + is_suppressed
    (indexes,) = (keys < 1).nonzero()
    # An emitted candidate's key is uniform. In a crowd, this order leaves the near objects enough cells for tracks.
    return indexes[(-np.log(keys[indexes]) / compute_order_rates(emissions)[indexes]).argsort()]


def compute_order_rates(emissions: Emissions) -> NDArray[np.float64]:
    """Return the rate of each candidate's exponential time, by which the emitted ones are ordered."""
    motion_weights = 1 - (1 - STILL_WEIGHT) * emissions.stillness
    extents = np.exp(emissions.states[:, 2])
    return emissions.probabilities**2 * extents / (1 + (_SMALL_EXTENT / extents) ** 4) * motion_weights + 1e-30


def _draw_status(observation: Observation, stillness: NDArray[np.float64]) -> int:
    uniforms = draw_uniforms(2 + len(stillness))
    covered_uniform, moved_uniform = uniforms[:2].tolist()
    if covered_uniform < observation.covered_probability:
        return COVERED_STATUS
    if moved_uniform < observation.moved_probability:
        return MOVED_STATUS
    still_count = np.count_nonzero(uniforms[2:] < stillness)
    return bisect.bisect(MIN_OBJECT_COUNTS, len(stillness) - still_count + STILL_WEIGHT * still_count) - 1


def compute_overlaps(boxes: NDArray[np.float32], other_boxes: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return each pair's intersection, relative to the geometric mean of both areas."""
    first, second = (np.ascontiguousarray(rows[:, :4].T) for rows in (boxes, other_boxes))
    sides = np.maximum(
        np.minimum(first[2:, :, None], second[2:, None]) - np.maximum(first[:2, :, None], second[:2, None]), 0
    )
    extents, other_extents = (np.sqrt(np.maximum(rows[2:] - rows[:2], 0).prod(0) + 1e-6) for rows in (first, second))
    overlaps: NDArray[np.float32] = sides[0] * sides[1] / np.multiply.outer(extents, other_extents)
    return overlaps


def compute_ramp(values: NDArray[np.float32], limits: tuple[float, float]) -> NDArray[np.float32]:
    return np.minimum(np.maximum((values - limits[0]) / (limits[1] - limits[0]), 0), 1)
