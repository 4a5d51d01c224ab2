"""Pixel work that is computed once per clip, ahead of a run, for the devices of `fleet.precomputed_fraction`."""

import ctypes
import functools
import random
from typing import Annotated, Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.flat_objects import ArrayOf, FlatObject, declare_fields
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import FRAME_RATE_HZ
from dpsplit.privacy.cell_grid import compute_scalar_dither, locate_cell
from dpsplit.privacy.emission import EmittedObjects
from dpsplit.privacy.layout import STATUS_INTERVAL, ReleaseLayout
from dpsplit.privacy.levels import MAX_CELL_COUNT, Level
from dpsplit.privacy.release import NO_CELL, CleanCells, limit_cells, sample_cells
from dpsplit.tools.simulation.compiler import freeze_array
from dpsplit.tools.simulation.frame_bank import BankCamera

_Integers = Annotated[NDArray[np.int64], ArrayOf(np.int64)]
_Table = Annotated[NDArray[np.float64], ArrayOf(np.float64, 2)]

DRAW_COUNT = 4
_WARM_UP_STRIDE = 5  # every fifth frame of the clip gives the network its background


def observe_clip(detector: CameraDetector, scene: BankCamera) -> list[EmittedObjects]:
    """Return `DRAW_COUNT` consecutive draws of the objects of each frame of the clip."""
    first_index = next(index for index in range(2 * scene.frame_count) if scene.locate_frame(index) == 0)
    observations = [
        detector.observe_frame(scene.get_frame(first_index + offset), timestamp_s=offset / FRAME_RATE_HZ)
        for offset in (*range(1 - scene.frame_count, 0, _WARM_UP_STRIDE), *range(scene.frame_count))
    ][-scene.frame_count :]
    draws = [detector.draw_objects(observation) for observation in observations for _ in range(DRAW_COUNT)]
    empty_draws = {draw.status: draw for draw in draws if not len(draw.states)}  # one object stays in the cache
    return [draw if len(draw.states) else empty_draws[draw.status] for draw in draws]


@declare_fields
class ClipDraws(FlatObject):
    """The result of `observe_clip` as arrays. The objects of draw i are those from `_starts[i]` to `_starts[i + 1]`."""

    _statuses: _Integers
    _starts: _Integers
    _states: _Table
    _class_indexes: _Integers

    def __init__(self, draws: list[EmittedObjects]) -> None:
        self._statuses = np.array([draw.status for draw in draws], np.int64)
        self._starts = np.cumsum([0, *(len(draw.states) for draw in draws)])
        self._states = np.concatenate([draw.states.reshape(-1, 4) for draw in draws])
        self._class_indexes = np.concatenate([draw.class_indexes for draw in draws])


def choose_draw(scene: BankCamera, timestamp_s: float) -> int:
    return int(DRAW_COUNT * (scene.locate_frame(round(timestamp_s * FRAME_RATE_HZ)) + random.random()))


@declare_fields
class LevelTable(FlatObject):
    """What the mechanism reads of a `Level`, under the same names."""

    cost: int
    cell_count: int
    max_cell_count: int
    dropout_threshold: int
    slot_count: int
    payload_size_bytes: int
    index_mask: Annotated[int, ctypes.c_uint32]
    index_limit: Annotated[int, ctypes.c_uint32]
    draw_count_limits: Annotated[list[list[int]], ArrayOf(np.uint8, 2)]

    def __init__(self, level: Level) -> None:
        for name in self.field_types.keys() - {"draw_count_limits"}:
            setattr(self, name, int(getattr(level, name)))
        self.draw_count_limits = [list(limit) for limit in level.draw_count_limits]


@declare_fields
class LayoutTable(FlatObject):
    """Gives compiled code the releases of one `ReleaseLayout`, by the mechanism's own functions."""

    _grid_cell_count: int
    _min_shapes: _Table
    _anchor_rows: _Table
    _levels: list[LevelTable]
    # Buffers for one release at a time.
    clean_cells: Annotated[CleanCells, ArrayOf(np.int32)]
    _statuses: _Integers

    def __init__(self, layout: ReleaseLayout) -> None:
        self._grid_cell_count = layout.grid.cell_count
        self._min_shapes = np.array(layout.grid.min_shapes)
        self._anchor_rows = np.array(layout.grid.anchor_rows, np.float64)
        self._levels = [LevelTable(level) for level in layout.levels.values()]
        self.clean_cells = np.empty(MAX_CELL_COUNT, np.int32)
        self._statuses = np.empty(max(level.slot_count for level in self._levels), np.int64)

    def get_level(self, cost: int) -> Any:
        for level in self._levels:
            if level.cost == cost:
                return level
        raise ValueError(f"cost must be that of a level, got {cost}")

    def encode_draw(self, draws: ClipDraws, draw_index: int, sequence: int, cells: CleanCells) -> None:
        """Fill `cells` with the result of `encode_objects`."""
        cells.fill(NO_CELL)
        count = 0
        if sequence % STATUS_INTERVAL == 0:
            cells[0] = self._grid_cell_count + draws._statuses[draw_index]
            count = 1
        dither = compute_scalar_dither(sequence)
        start = draws._starts[draw_index]
        for index in range(start, min(draws._starts[draw_index + 1], start + len(cells) - count)):
            state = draws._states[index]
            cells[count] = locate_cell(state, draws._class_indexes[index], dither, self._min_shapes, self._anchor_rows)
            count += 1

    def fill_payload(self, clean_cells: CleanCells, level: Any, payload: NDArray[np.uint8]) -> Any:
        """Fill `payload` as `create_release` would. Return its cells as statuses, which are negative for boxes."""
        cell_indexes = limit_cells(sample_cells(freeze_array(clean_cells), level), level)
        payload.fill(255)
        item_size = level.payload_size_bytes // level.slot_count
        statuses = self._statuses[: len(cell_indexes)]
        for index in range(len(cell_indexes)):
            cell = np.int64(cell_indexes[index])
            statuses[index] = cell - self._grid_cell_count
            for byte_index in range(item_size):
                payload[item_size * index + byte_index] = cell >> 8 * byte_index & 255
        return statuses


get_layout_table = functools.cache(LayoutTable)
