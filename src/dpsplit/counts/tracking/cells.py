"""Decodes a release into cells, and finds the cells in a range of position and extent through bit masks."""

import functools
import math
from typing import NamedTuple

import numpy as np

from dpsplit.counts.tracking.compilation import Array, Record, compile_inline
from dpsplit.counts.tracking.vector import Vector, create_vector, load_vector, store_vector
from dpsplit.detector.head_settings import HeadSettings
from dpsplit.privacy.cell_grid import FRAME_HEIGHT, FRAME_WIDTH, SHAPE_STEPS, compute_sizes
from dpsplit.privacy.emission import JITTER_DEVIATIONS
from dpsplit.privacy.layout import STATUS_COUNT, ReleaseLayout

WORD_BITS = 64
MAX_WORD_COUNT = 9
MAX_CELL_COUNT = MAX_WORD_COUNT * WORD_BITS
VECTOR_DTYPE = np.dtype((np.float32, 4))  # of a state: x, y, log extent and log aspect ratio
_BLOCK_CELL_COUNT = 64  # a table by cell would not stay in the processor's caches between batches
_BIN_COUNT = 64
_BINS_PER_UNIT = (_BIN_COUNT / FRAME_WIDTH, _BIN_COUNT / FRAME_HEIGHT, 10.0)
MASK_SHAPE = (MAX_WORD_COUNT, len(_BINS_PER_UNIT), _BIN_COUNT + 1)

_ANCHOR_DTYPE = np.dtype(
    [
        ("origin", VECTOR_DTYPE),
        ("steps", VECTOR_DTYPE),
        ("variance", VECTOR_DTYPE),  # of a cell's middle about the object: quantisation, jitter and the detector
        ("volume", np.float32),
        ("birth_probability", np.float32),  # that a new object has one given cell of this anchor
        ("extent", np.float32),
        ("class_index", np.int32),
        ("start_index", np.uint32),
        ("end_index", np.uint32),
        ("column_count", np.uint32),
    ]
)
CELL_DTYPE = np.dtype(
    [
        ("mean", VECTOR_DTYPE),
        ("anchor_index", np.int32),
        ("clutter_density", np.float32),  # of decoys and false detections
        ("birth_density", np.float32),  # of objects without a track
        ("track_density", np.float32),
        ("parent_density", np.float32),  # the largest part of `birth_density`
        ("parent_index", np.int32),  # the candidate that it comes from, or -1
    ]
)


class GridTables(NamedTuple):
    anchors: Array
    anchor_indexes: Array  # of the first cell of each block
    cell_count: int
    index_size_bytes: int
    class_count: int


@functools.lru_cache(maxsize=16)
def build_grid_tables(layout: ReleaseLayout, settings: HeadSettings) -> GridTables:
    grid = layout.grid
    anchors, cell_counts = np.zeros(len(grid.shapes), _ANCHOR_DTYPE), grid.position_counts.prod(1)
    anchors["origin"][:, 2:], anchors["steps"][:, :2], anchors["steps"][:, 2:] = grid.shapes, grid.strides, SHAPE_STEPS
    scales = np.column_stack([compute_sizes(grid.shapes), np.ones_like(grid.shapes)])
    relative_variances = JITTER_DEVIATIONS**2 + np.square(settings.detector_deviations)
    anchors["variance"] = anchors["steps"] ** 2 / 12 + scales**2 * relative_variances
    anchors["volume"], anchors["extent"] = anchors["steps"].prod(1), np.exp(grid.shapes[:, 0])
    extent_distances = (grid.shapes[:, 0] - settings.birth_log_extent) / settings.birth_log_extent_deviation
    aspect_distances = (grid.shapes[:, 1] - np.take(layout.log_aspects, grid.class_indexes)) / SHAPE_STEPS[1]
    priors = np.exp(-(extent_distances**2) / 2 - aspect_distances**2) + 1e-9
    anchors["birth_probability"] = priors / priors.sum() / cell_counts
    anchors["class_index"], anchors["start_index"] = grid.class_indexes, grid.start_indexes
    anchors["end_index"] = grid.start_indexes + cell_counts
    anchors["column_count"] = grid.position_counts[:, 0]
    anchor_indexes = np.arange(len(anchors), dtype=np.uint16).repeat(cell_counts)[::_BLOCK_CELL_COUNT].copy()
    return GridTables(anchors, anchor_indexes, int(grid.cell_count), layout.index_dtype.itemsize, grid.class_count)


@compile_inline
def decode_payload(payload: Array, slot_count: int, dither: Vector, grid: GridTables, cells: Array) -> tuple[int, int]:
    """Write the cells that stand for boxes, as `CellGrid.decode_cells` does. Return their count and the status bits.

    Bit STATUS_COUNT is the cell of a missed tick.
    """
    cell_count = status_bits = 0
    for start in range(0, slot_count * grid.index_size_bytes, grid.index_size_bytes):
        index = 0
        for offset in range(grid.index_size_bytes):
            index |= int(payload[start + offset]) << 8 * offset
        if index < grid.cell_count:
            cell = cells[cell_count]
            cell.anchor_index = grid.anchor_indexes[index // _BLOCK_CELL_COUNT]
            while index >= grid.anchors[cell.anchor_index].end_index:
                cell.anchor_index += 1
            anchor = grid.anchors[cell.anchor_index]
            row, column = divmod(np.uint32(index - anchor.start_index), anchor.column_count)
            offsets = create_vector(column, row, 0, 0) + 0.5 - dither
            store_vector(cell.mean, load_vector(anchor.origin) + offsets * load_vector(anchor.steps))
            cell_count += 1
        elif index <= grid.cell_count + STATUS_COUNT:
            status_bits |= 1 << index - grid.cell_count
    return cell_count, status_bits


@compile_inline
def convert_to_index(value: float, count: int) -> int:
    """Return the nearest index below `count`, also for NaN: compiled code checks no bounds."""
    return int(min(value, count - 1)) if value > 0 else 0


@compile_inline
def _find_bin(state: Vector, axis: int) -> int:
    return convert_to_index(state[axis] * _BINS_PER_UNIT[axis], _BIN_COUNT)


@compile_inline
def count_words(cell_count: int) -> int:
    return (cell_count + WORD_BITS - 1) // WORD_BITS


@compile_inline
def index_cells(cells: Array, masks: Array) -> None:
    """Set bit i of `masks[word, axis, b]` if cell `WORD_BITS * word + i` lies below bin b of that axis."""
    for word in range(count_words(len(cells))):
        for axis in range(len(_BINS_PER_UNIT)):
            bins = masks[word, axis]
            for index in range(_BIN_COUNT + 1):
                bins[index] = 0
            for bit in range(min(WORD_BITS, len(cells) - WORD_BITS * word)):
                bins[_find_bin(load_vector(cells[WORD_BITS * word + bit].mean), axis) + 1] |= 1 << bit
            lower_bits = 0
            for index in range(_BIN_COUNT + 1):
                lower_bits |= bins[index]
                bins[index] = lower_bits


@compile_inline
def select_cells(masks: Array, word: int, mean: Vector, radii: Vector) -> int:
    """Return the bits of the word's cells whose position and log extent are within about `radii` of `mean`."""
    bits = -1
    for axis in range(len(_BINS_PER_UNIT)):
        bits &= masks[word, axis, _find_bin(mean + radii, axis) + 1] ^ masks[word, axis, _find_bin(mean - radii, axis)]
    return bits


@compile_inline
def compute_radii(variance: Vector, deviation_count: float) -> Vector:
    return create_vector(math.sqrt(variance[0]), math.sqrt(variance[1]), math.sqrt(variance[2]), 0) * deviation_count


@compile_inline
def compute_cell_probability(residual: Vector, variance: Vector, anchor: Record) -> float:
    """Return the probability that an object falls in a cell, by Student's t with 12 degrees of freedom."""
    distances = residual * residual / variance
    kernel = 1 + (distances[0] + distances[1] + distances[2] + distances[3]) / 12
    probability: float = anchor.volume / (
        33.8 * kernel**8 * math.sqrt(variance[0] * variance[1] * variance[2] * variance[3])
    )
    return probability
