"""The decoy mechanism: the only code that turns values of a frame into bytes that may leave the device."""

from dataclasses import InitVar, dataclass
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.layout import STATUS_COUNT, ReleaseLayout
from dpsplit.privacy.levels import Level
from dpsplit.privacy.randomness import draw_bytes, draw_uniforms

# `MAX_CELL_COUNT` cell indexes, of which the clip keeps the first ones. An index outside the grid is no cell.
CleanCells: TypeAlias = NDArray[np.int32]

NO_CELL = -1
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

    None stands for a missed tick, whose payload holds decoys and its reserved cell. It takes the same operations.
    """
    level, missed_cells = layout.get_level(cost), layout.missed_cells
    cell_indexes = sample_cells(missed_cells if clean_cells is None else clean_cells, level)
    reports_miss = len(cell_indexes) > 0 and cell_indexes.item(-1) == layout.cell_count
    first_index, last_cells = layout.grid.cell_count, cell_indexes[-STATUS_COUNT - 1 :].tolist()
    statuses = tuple(cell - first_index for cell in last_cells if first_index <= cell < layout.cell_count)
    return Release(encode_payload(cell_indexes, level), cost, reports_miss, _CONSTRUCTION_TOKEN, statuses)


def sample_cells(clean_cells: CleanCells, level: Level) -> NDArray[np.intp]:
    """Return the released cells in ascending order. Until they are drawn, no branch or size depends on a clean value.

    The guarantee depends on this function alone. What follows it reads only its result.
    """
    count = level.cell_count
    draws = np.frombuffer(draw_bytes(2 * count + 2), np.uint16, count + 1)
    is_released = draws < level.decoy_threshold
    # The last draw decides the dropout. Its entry is no cell, and takes the indexes that must have no effect.
    indexes = np.minimum(clean_cells[: level.max_cell_count].astype(np.uint32), count)
    is_released[np.where(draws[count] < level.dropout_threshold, count, indexes)] = True
    return is_released[:count].nonzero()[0]


def encode_payload(cell_indexes: NDArray[np.intp], level: Level) -> bytes:
    """Fill the level's slots. About one release in 200 has more cells than slots, and keeps a random subset."""
    if len(cell_indexes) > level.slot_count:
        cell_indexes = np.sort(cell_indexes[draw_uniforms(len(cell_indexes)).argsort()[: level.slot_count]])
    return cell_indexes.astype(level.index_dtype).tobytes().ljust(level.payload_size_bytes, b"\xff")
