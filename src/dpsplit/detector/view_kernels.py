"""The arithmetic of `ViewMonitor` on tiles. A tile is a row of float32 values, one per pixel of the thumbnail."""

import math

import numpy as np
from numba import types

from dpsplit.detector.box_kernels import ROWS, ramp_value
from dpsplit.detector.compilation import Array, compile_inline, compile_kernel, describe_input

# The contrast that gives an edge half of its full strength, in levels of brightness. A sensor's noise gives up to 2.
_HALF_EDGE_CONTRAST = 10
# Each pair is the start and the end of a ramp. This one is of the deviation of the edge strengths in a tile.
_DETAIL_RANGE = (0.08, 0.15)
_CORRELATION_RANGE = (0.45, 0.75)
# The contrast to the screen from which a tile has a part of a message.
_MARK_CONTRAST_RANGE = (3.0, 6.0)


@compile_kernel(ROWS, describe_input(types.int64, 2), is_short=True)
def measure_edges(thumbnail: Array, tile_indexes: Array) -> Array:
    """Return edge strengths between 0 and 1, less each tile's mean. A smooth gradient of light has none.

    `tile_indexes` are flat indexes into `thumbnail[1:-1, 1:-1]`.
    """
    tiles = np.empty(tile_indexes.shape, np.float32)
    inner_width = np.uint32(thumbnail.shape[1] - 2)
    for tile_index, indexes in enumerate(tile_indexes):
        total = 0.0
        for offset, index in enumerate(indexes):
            row = np.uint32(index) // inner_width + 1
            column = np.uint32(index) % inner_width + 1
            center = 2 * thumbnail[row, column]
            contrast = abs(thumbnail[row - 1, column] + thumbnail[row + 1, column] - center)
            contrast += abs(thumbnail[row, column - 1] + thumbnail[row, column + 1] - center)
            tiles[tile_index, offset] = contrast**2 / (contrast**2 + _HALF_EDGE_CONTRAST**2)
            total += tiles[tile_index, offset]
        for offset in range(len(indexes)):
            tiles[tile_index, offset] -= total / len(indexes)
    return tiles


@compile_inline
def _multiply_tiles(tiles: Array, other_tiles: Array, index: int) -> float:
    total = 0.0
    for offset in range(tiles.shape[1]):
        total += tiles[index, offset] * other_tiles[index, offset]
    return total


@compile_inline
def _measure_tile_detail(tiles: Array, index: int) -> float:
    return ramp_value(math.sqrt(_multiply_tiles(tiles, tiles, index) / tiles.shape[1]), _DETAIL_RANGE)


@compile_kernel(ROWS, describe_input(types.boolean, 1), is_short=True)
def measure_detail(tiles: Array, is_selected: Array) -> float:
    """Return the fraction of the selected tiles that have detail."""
    total = count = 0.0
    for index in range(len(tiles)):
        total += is_selected[index] * _measure_tile_detail(tiles, index)
        count += is_selected[index]
    return total / count


@compile_kernel(ROWS, ROWS, is_short=True)
def measure_match(tiles: Array, old_tiles: Array) -> float:
    """Return the fraction of the tiles with detail in both pictures that have it at the same positions."""
    # Half a matching tile is the prior, so that pictures without common detail do not count as different.
    matching_weight = total_weight = 0.5
    for index in range(len(tiles)):
        norm = math.sqrt(_multiply_tiles(tiles, tiles, index) * _multiply_tiles(old_tiles, old_tiles, index) + 1e-9)
        weight = _measure_tile_detail(tiles, index) * _measure_tile_detail(old_tiles, index)
        matching_weight += weight * ramp_value(_multiply_tiles(tiles, old_tiles, index) / norm, _CORRELATION_RANGE)
        total_weight += weight
    return matching_weight / total_weight


@compile_kernel(types.float32[:, ::1], ROWS, types.float64, is_short=True)
def blend_tiles(average: Array, tiles: Array, weight: float) -> None:
    """Move `average` by `weight` of its distance to `tiles`."""
    for index in range(len(tiles)):
        for offset in range(tiles.shape[1]):
            average[index, offset] += weight * (tiles[index, offset] - average[index, offset])


@compile_kernel(ROWS, ROWS, is_short=True)
def measure_largest_change(tiles: Array, old_tiles: Array) -> float:
    change = 0.0
    for index in range(len(tiles)):
        for offset in range(tiles.shape[1]):
            change = max(change, abs(tiles[index, offset] - old_tiles[index, offset]))
    return change


@compile_kernel(ROWS, describe_input(types.int64, 1), types.float64, is_short=True)
def count_stray_marks(levels: Array, tile_rows: Array, screen_level: float) -> float:
    """Return how many tiles differ from `screen_level`, outside of the two adjacent rows with the most such tiles.

    `tile_rows` has each tile's row, in ascending order.
    """
    row_marks = np.zeros(tile_rows[-1] + 1)
    for index in range(len(levels)):
        contrast = 0.0
        for offset in range(levels.shape[1]):
            contrast = max(contrast, abs(levels[index, offset] - screen_level))
        row_marks[tile_rows[index]] += ramp_value(contrast, _MARK_CONTRAST_RANGE)
    total = message_marks = 0.0
    for row in range(1, len(row_marks)):
        total += row_marks[row]
        message_marks = max(message_marks, row_marks[row - 1] + row_marks[row])
    return float(total + row_marks[0] - message_marks)
