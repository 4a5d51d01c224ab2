"""The likelihood of a payload under each gallery entry, from the probability of every single cell.

Unlike the features of `evidence`, it loses nothing where an object has several candidate boxes or close neighbours.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.cell_grid import FRAME_SIZE, SHAPE_STEPS, CellGrid, States, compute_dither, compute_sizes
from dpsplit.privacy.emission import JITTER_DEVIATIONS

_MAX_CELL_PROBABILITY = 0.97


class Sources(NamedTuple):
    """The candidates of one frame, for all entries."""

    entry_indexes: NDArray[np.intp]
    states: States
    class_indexes: NDArray[np.intp]
    probabilities: NDArray[np.float64]


def compute_deviations(states: States) -> States:
    return np.concatenate([compute_sizes(states[:, 2:]), np.ones((len(states), 2))], 1) * JITTER_DEVIATIONS


def compute_cell_probabilities(sources: Sources, entry_count: int, grid: CellGrid, sequence: int) -> States:
    """Return the probability that a cell is in the clean value, by entry and cell."""
    dither, deviations = compute_dither(sequence), compute_deviations(sources.states)
    shapes = grid.shapes.reshape(grid.class_count, -1, 2)
    shape_counts = np.rint(np.ptp(shapes[0], 0) / SHAPE_STEPS).astype(np.intp) + 1
    steps = (sources.states[:, 2:] - shapes[sources.class_indexes, 0]) / SHAPE_STEPS + dither[2:]
    offsets, shape_masses = _spread_mass(steps, deviations[:, 2:] / SHAPE_STEPS, shape_counts[::-1], row_axis=0)
    anchors = sources.class_indexes[:, None] * shapes.shape[1] + offsets
    steps = sources.states[:, None, :2].clip(0, FRAME_SIZE) / grid.strides[anchors] + dither[:2]
    offsets, masses = _spread_mass(
        steps, deviations[:, None, :2] / grid.strides[anchors], grid.position_counts[anchors], row_axis=1
    )
    indexes = (sources.entry_indexes[:, None] * grid.cell_count + grid.start_indexes[anchors])[..., None] + offsets
    masses *= (sources.probabilities[:, None] * shape_masses)[..., None]
    sums = np.bincount(indexes.ravel(), masses.ravel(), entry_count * grid.cell_count)
    return np.asarray(sums, np.float64).reshape(entry_count, -1)


def compute_log_likelihoods(presences: NDArray[np.floating], probabilities: States) -> States:
    """Return a value for each row of `presences` and each entry. Both arrays have one column per cell."""
    probabilities = np.minimum(probabilities, _MAX_CELL_PROBABILITY)
    return presences @ np.log(probabilities / (1 - probabilities)).T + np.log1p(-probabilities).sum(1)


def _spread_mass(
    steps: States, deviations: States, counts: NDArray[np.intp], *, row_axis: int
) -> tuple[NDArray[np.intp], States]:
    """Return the 3 x 3 nearest cells of a table of `counts` (columns, rows), and a normal distribution's mass in each.

    `steps` and `deviations` are in cells, along a last axis whose index `row_axis` stands for the table's rows.
    """
    indexes = np.floor(steps)[..., None] + (-1, 0, 1)
    limits = (indexes[..., 1:] - steps[..., None]) / deviations[..., None]
    # This is within 0.0004 of the normal distribution function.
    masses = np.diff(0.5 + 0.5 * np.tanh(0.7979 * limits + 0.0357 * limits**3), prepend=0, append=1)
    rows = indexes[..., row_axis, :, None].clip(0, counts[..., 1, None, None] - 1)
    columns = indexes[..., 1 - row_axis, None, :].clip(0, counts[..., 0, None, None] - 1)
    offsets, shape = (rows * counts[..., 0, None, None] + columns).astype(np.intp), (*steps.shape[:-1], 9)
    return offsets.reshape(shape), (masses[..., row_axis, :, None] * masses[..., 1 - row_axis, None, :]).reshape(shape)
