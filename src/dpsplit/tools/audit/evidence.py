"""Reduces an appearance's real releases to the statistics that depend on the gallery entry.

A row is one object in one frame. Its features are its probability of being emitted times the offset of its box, in
deviations of the jitter, and its probability for each class. The likelihood of a payload is almost linear in them. The
gradient of its logarithm, divided by the Fisher information, therefore estimates them with the least possible variance.
"""

from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.emission import Emissions, Observation, compute_order_rates, select_cells
from dpsplit.detector.frames import Boxes
from dpsplit.detector.overlap import compute_iou
from dpsplit.privacy.cell_grid import SHAPE_STEPS, compute_sizes
from dpsplit.privacy.layout import ReleaseLayout
from dpsplit.privacy.levels import Level
from dpsplit.privacy.release import create_release
from dpsplit.tools.audit.copies import Copy
from dpsplit.tools.audit.likelihood import (
    Sources,
    compute_cell_probabilities,
    compute_deviations,
    compute_log_likelihoods,
)

Values: TypeAlias = NDArray[np.float64]

STATE_SIZE = 4
_MAX_ROW_COUNT = 450
_MIN_MEAN_PROBABILITY = 0.003
_MIN_MEMBER_IOU = 0.45
_OVERLAP_QUANTILES = (0.125, 0.375, 0.625, 0.875)
_LOGISTIC_SLOPE = 1.702  # of the logistic function that is nearest to the normal distribution function
_MIN_INFORMATION = 0.01
_NEWTON_STEP_COUNT = 6
_TYPICAL_INFORMATION = 0.35  # of one cell about an offset, where the jitter alone would leave 1


class Evidence(NamedTuple):
    """Trial t shows entry t modulo the size of the gallery."""

    frame_indexes: NDArray[np.intp]  # by row
    states: Values  # by row
    features: dict[Copy, Values]  # by entry, row and feature
    estimates: Values  # by trial, row and feature
    informations: Values  # by row and feature
    # By prediction (the copy's own, and one scaled to the camera's mean over the entries), payload and entry. The
    # payloads are the trials', and then the expected one of each true entry.
    log_likelihoods: dict[Copy, Values]


def compute_sent_probabilities(emissions: Emissions, max_cell_count: int) -> Values:
    """Return each candidate's probability to survive its competitors, be emitted, and pass the clip."""
    totals = [(emissions.rivalries > quantile) @ emissions.weights for quantile in _OVERLAP_QUANTILES]
    probabilities = emissions.probabilities * (emissions.weights / np.array(totals)).mean(0)
    if probabilities.sum() <= max_cell_count:
        return probabilities
    # The order is that of exponential times. Newton's method finds the time by which the clip is full on average.
    rates, time = compute_order_rates(emissions), 0.0
    for _ in range(_NEWTON_STEP_COUNT):
        remainders = probabilities * np.exp(-rates * time)
        time += (max_cell_count - (probabilities - remainders).sum()) / (remainders @ rates)
    return probabilities * -np.expm1(-rates * time)


def compute_boxes(states: Values) -> Values:
    half_sizes = compute_sizes(states[:, 2:]) / 2
    return np.concatenate([states[:, :2] - half_sizes, states[:, :2] + half_sizes], 1)


def collect_evidence(
    candidates: dict[Copy, list[list[Boxes]]], *, layout: ReleaseLayout, costs: list[int], trial_count: int
) -> Evidence:
    """`candidates` are by entry and frame. The rows that tell the entries apart best are kept."""
    entry_count, frames = len(candidates["camera"]), []
    for index in np.flatnonzero(costs).tolist():
        level = layout.get_level(costs[index])
        sources = {copy: _list_sources([entry[index] for entry in rows], level) for copy, rows in candidates.items()}
        states = _find_objects(sources["camera"], entry_count)
        features = {copy: _sum_features(entry, states, entry_count, layout) for copy, entry in sources.items()}
        observations = [build_observation(entry[index]) for entry in candidates["camera"]]
        cells = [
            release_cells(observations[trial % entry_count], layout, level.cost, index + 1)
            for trial in range(trial_count)
        ]
        means = features["camera"].mean(0)
        gradients = _compute_gradients(cells, states, means[:, STATE_SIZE:], layout, level, index + 1)
        gradients -= gradients.mean(0)  # The cells of neighbours bias them, which an attacker can simulate and remove.
        informations = (gradients**2).mean(0) + _MIN_INFORMATION
        estimates = means + gradients / informations
        likelihoods = _score_payloads(cells, sources, entry_count, layout, level, index + 1)
        frames.append(Evidence(np.full(len(states), index), states, features, estimates, informations, likelihoods))
    features = {copy: np.concatenate([frame.features[copy] for frame in frames], 1) for copy in candidates}
    informations = np.concatenate([frame.informations for frame in frames])
    rows = np.sort((features["camera"].var(0) * informations).sum(1).argsort()[-_MAX_ROW_COUNT:])
    return Evidence(
        np.concatenate([frame.frame_indexes for frame in frames])[rows],
        np.concatenate([frame.states for frame in frames])[rows],
        {copy: values[:, rows] for copy, values in features.items()},
        np.concatenate([frame.estimates for frame in frames], 1)[:, rows],
        informations[rows],
        {copy: np.sum([frame.log_likelihoods[copy] for frame in frames], 0) for copy in candidates},
    )


def compute_separation(candidates: list[list[Boxes]], layout: ReleaseLayout, level: Level) -> float:
    """Return the mean squared distance, in deviations of the noise, of an entry's releases from the mean of all.

    `candidates` are by entry and frame. This draws no noise, and takes the information of a typical row.
    """
    total = 0.0
    for rows in zip(*candidates, strict=True):
        sources = _list_sources(list(rows), level)
        features = _sum_features(sources, _find_objects(sources, len(rows)), len(rows), layout)
        means, variances = features.mean(0)[:, STATE_SIZE:].clip(0, 1), features.var(0)
        total += (variances[:, :STATE_SIZE].sum(1) * _TYPICAL_INFORMATION / means.sum(1).clip(1e-3)).sum()
        total += (variances[:, STATE_SIZE:] / (means * (1 - means) + level.dropout_probability)).sum()
    return total


def release_cells(observation: Observation, layout: ReleaseLayout, cost: int, sequence: int) -> NDArray[np.intp]:
    """Return the box cells of a payload of the production mechanism."""
    clean_cells = select_cells(observation, layout=layout, sequence=sequence)
    return layout.decode_payload(create_release(clean_cells, cost=cost, layout=layout).payload)


def build_observation(rows: Boxes) -> Observation:
    """`rows` are candidates, with their stillness in an optional seventh column.

    It has no drift, which amounts to telling the informed attackers the drift.
    """
    return Observation(rows[:, :6], stillness=rows[:, 6:].sum(1))


def plant_leak(entries: list[list[Boxes]], max_shift: float) -> list[list[Boxes]]:
    """Return a control: each side of every box moves by up to `max_shift` of its size, in a pattern of the entry."""

    def shift_boxes(rows: Boxes, pattern: Values) -> Boxes:
        return rows + np.pad(np.tile(rows[:, 2:4] - rows[:, :2], 2) * pattern, ((0, 0), (0, 3))).astype(np.float32)

    patterns = np.random.default_rng(0).uniform(-max_shift, max_shift, (len(entries), 4))
    return [[shift_boxes(rows, pattern) for rows in entry] for entry, pattern in zip(entries, patterns, strict=True)]


def _score_payloads(
    cells: list[NDArray[np.intp]],
    sources: dict[Copy, Sources],
    entry_count: int,
    layout: ReleaseLayout,
    level: Level,
    sequence: int,
) -> dict[Copy, Values]:
    clean = {
        copy: compute_cell_probabilities(rows, entry_count, layout.grid, sequence) for copy, rows in sources.items()
    }
    (columns,) = np.any([values.max(0) > level.decoy_probability / 10 for values in clean.values()], 0).nonzero()
    released = {
        copy: (1 - level.dropout_probability) * values[:, columns] + level.decoy_probability
        for copy, values in clean.items()
    }
    presences = np.zeros((len(cells), layout.grid.cell_count), np.bool_)
    presences[np.repeat(np.arange(len(cells)), list(map(len, cells))), np.concatenate(cells)] = True
    rows = np.concatenate([presences[:, columns].astype(np.float64), released["camera"]])
    means = released["camera"].mean(0)
    return {
        copy: np.array([compute_log_likelihoods(rows, values * scale) for scale in (1, means / values.mean(0))])
        for copy, values in released.items()
    }


def _list_sources(candidates: list[Boxes], level: Level) -> Sources:
    emissions = [build_observation(rows).emissions for rows in candidates]
    return Sources(
        np.repeat(np.arange(len(emissions)), [len(entry.states) for entry in emissions]),
        np.concatenate([entry.states for entry in emissions]),
        np.concatenate([entry.class_indexes for entry in emissions]),
        np.concatenate([compute_sent_probabilities(entry, level.max_cell_count) for entry in emissions]),
    )


def _find_objects(sources: Sources, entry_count: int) -> Values:
    """Return the mean state of each cluster of candidates."""
    order, objects = (-sources.probabilities).argsort(), []
    states, weights = sources.states[order], sources.probabilities[order]
    while weights.sum() > _MIN_MEAN_PROBABILITY * entry_count:
        boxes = compute_boxes(states)
        is_member = compute_iou(boxes[:1], boxes) > _MIN_MEMBER_IOU
        if weights[is_member].sum() > _MIN_MEAN_PROBABILITY * entry_count:
            objects.append(np.average(states[is_member], 0, weights[is_member]))
        states, weights = states[~is_member], weights[~is_member]
    return np.array(objects).reshape(-1, STATE_SIZE)


def _sum_features(sources: Sources, states: Values, entry_count: int, layout: ReleaseLayout) -> Values:
    features = np.zeros((entry_count, len(states), STATE_SIZE + layout.grid.class_count))
    if len(states):
        ious = compute_iou(compute_boxes(sources.states)[:, None], compute_boxes(states))
        rows, weights = ious.argmax(1), sources.probabilities * (ious.max(1) > _MIN_MEMBER_IOU)
        offsets = (sources.states - states[rows]) / compute_deviations(states)[rows]
        values = np.concatenate([offsets, np.eye(layout.grid.class_count)[sources.class_indexes]], 1)
        np.add.at(features, (sources.entry_indexes, rows), weights[:, None] * values)
    return features


def _compute_gradients(
    cells: list[NDArray[np.intp]],
    states: Values,
    probabilities: Values,
    layout: ReleaseLayout,
    level: Level,
    sequence: int,
) -> Values:
    """Return the gradient of each trial's log likelihood with respect to each object's features."""
    grid, sent_fraction = layout.grid, 1 - level.dropout_probability
    trials = np.repeat(np.arange(len(cells)), list(map(len, cells)))
    centers, anchors = grid.decode_cells(np.concatenate(cells), sequence)
    half_widths = np.concatenate([grid.strides, np.broadcast_to(SHAPE_STEPS, grid.strides.shape)], 1)[anchors] / 2
    shapes = grid.shapes.reshape(grid.class_count, -1, 2)
    is_lowest, is_highest = ((shapes == shapes[:, [index]]).reshape(-1, 2) for index in (0, -1))
    gradients = np.zeros((len(cells), len(states), STATE_SIZE + grid.class_count))
    for row, (state, deviations) in enumerate(zip(states, compute_deviations(states), strict=True)):
        (near,) = (np.abs(centers[:, :2] - state[:2]) < half_widths[:, :2] + 4 * deviations[:2]).all(1).nonzero()
        limits = np.array([centers[near] - half_widths[near], centers[near] + half_widths[near]])
        # A shape beyond the grid gets the outermost cell.
        limits[0, :, 2:][is_lowest[anchors[near]]], limits[1, :, 2:][is_highest[anchors[near]]] = -np.inf, np.inf
        lower, upper = 0.5 + 0.5 * np.tanh(_LOGISTIC_SLOPE / 2 * (limits - state) / deviations)
        ratios, class_indexes = (upper - lower).prod(1) / level.decoy_probability, grid.class_indexes[anchors[near]]
        total = probabilities[row].sum()
        np.add.at(gradients[:, row], (trials[near], STATE_SIZE + class_indexes), ratios)
        likelihoods = 1 + sent_fraction * (gradients[:, row, STATE_SIZE:] @ probabilities[row] - min(total, 1))
        slopes = _LOGISTIC_SLOPE * (lower + upper - 1) * (ratios * probabilities[row, class_indexes] / total)[:, None]
        np.add.at(gradients[:, row, :STATE_SIZE], trials[near], slopes)
        gradients[:, row, STATE_SIZE:] -= 1
        gradients[:, row] *= sent_fraction / likelihoods[:, None]
    return gradients
