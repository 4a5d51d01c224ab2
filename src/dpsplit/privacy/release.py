"""The decoy mechanism: the only code that turns values of a frame into bytes that may leave the device."""

import bisect
import os
from dataclasses import InitVar, dataclass
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.layout import STATUS_COUNT, ReleaseLayout
from dpsplit.privacy.levels import COUNT_DRAW_BYTES, MAX_CELL_COUNT, Level

# `MAX_CELL_COUNT` cell indexes, of which the clip keeps the first ones. An index outside the grid is no cell.
CleanCells: TypeAlias = NDArray[np.int32]

NO_CELL = -1
_NO_CELLS = np.full(MAX_CELL_COUNT, NO_CELL, np.int32)
_UINT32 = np.dtype(np.uint32)
_CONSTRUCTION_TOKEN = object()


@dataclass(frozen=True, slots=True)
class Release:
    """A payload that is differentially private at `cost`. Only `create_release` constructs one; a retry reuses it."""

    payload: bytes
    cost: int
    reports_miss: bool  # under the same bound as the payload, so the device's schedule may depend on it
    construction_token: InitVar[object]
    statuses: tuple[int, ...] = ()  # the status cells that were drawn, under that bound too

    def __post_init__(self, construction_token: object) -> None:
        if construction_token is not _CONSTRUCTION_TOKEN:
            raise TypeError("a Release is constructed only by create_release")


def create_release(clean_cells: CleanCells | None, *, cost: int, layout: ReleaseLayout) -> Release:
    """Hide `clean_cells` among fresh decoys, at the level of `cost`, which the caller has charged.

    None stands for a missed slot, whose payload holds decoys and its reserved cell. It takes the same operations.
    """
    level = layout.get_level(cost)
    cell_indexes = sample_cells(layout.missed_cells if clean_cells is None else clean_cells, level)
    reports_miss = False
    statuses: tuple[int, ...] = ()
    first_index = layout.grid.cell_count
    if len(cell_indexes) and cell_indexes.item(-1) >= first_index:
        last_cells = cell_indexes[-STATUS_COUNT - 1 :].tolist()
        reports_miss = last_cells[-1] == layout.cell_count
        statuses = tuple(cell - first_index for cell in last_cells if first_index <= cell < layout.cell_count)
    return Release(encode_payload(cell_indexes, level), cost, reports_miss, _CONSTRUCTION_TOKEN, statuses)


def sample_cells(clean_cells: CleanCells, level: Level) -> NDArray[np.uint32]:
    """Return the released cells in ascending order. Until they are drawn, no branch or size depends on a clean value.

    A Poisson number of uniform indexes includes each index independently of all others, so the decoys take about 50
    random values, and not one for each cell. The guarantee depends on this function alone. What follows it reads only
    its result.
    """
    clip_count = level.max_cell_count
    header = os.urandom(2 + COUNT_DRAW_BYTES)
    is_dropped = int(256 * header[0] + header[1] < level.dropout_threshold)
    draw_count = bisect.bisect(level.draw_count_limits, header[2:])
    indexes = np.frombuffer(os.urandom(4 * (draw_count + clip_count + 1)), _UINT32) & level.index_mask
    indexes[draw_count:-1] = (clean_cells, _NO_CELLS)[is_dropped][:clip_count]  # a negative one becomes 2^31 or more
    indexes[-1] = level.cell_count  # no cell, so that each cell has a successor
    indexes.sort()
    end = indexes.searchsorted(level.index_limit)
    cells = indexes[:end]
    distinct_cells: NDArray[np.uint32] = cells[cells != indexes[1 : end + 1]]
    return distinct_cells


def limit_cells(cell_indexes: NDArray[np.integer], level: Level) -> NDArray[np.integer]:
    """About one release in 200 has more cells than slots, and keeps a random subset."""
    if len(cell_indexes) <= level.slot_count:
        return cell_indexes
    ranks = np.frombuffer(os.urandom(4 * len(cell_indexes)), _UINT32).argsort()
    return cell_indexes[ranks < level.slot_count]


def encode_payload(cell_indexes: NDArray[np.integer], level: Level) -> bytes:
    return limit_cells(cell_indexes, level).astype(level.index_dtype).tobytes().ljust(level.payload_size_bytes, b"\xff")
