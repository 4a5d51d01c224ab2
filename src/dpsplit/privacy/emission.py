"""Encodes a frame's objects as its clean cells. `detector.emission` chooses them, and no bound depends on either."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.cell_grid import States
from dpsplit.privacy.layout import SLOW_PHASE, SLOW_STATUS, STATUS_INTERVAL, ReleaseLayout
from dpsplit.privacy.levels import MAX_CELL_COUNT
from dpsplit.privacy.release import NO_CELL, CleanCells

# The jitter's deviations: of x and y relative to the width and height, of the log extent, and of the log aspect ratio.
JITTER_DEVIATIONS = np.array([0.12, 0.12, 0.108, 0.216])
_NO_CELLS = [NO_CELL] * MAX_CELL_COUNT


class EmittedObjects(NamedTuple):
    """The status, and at most `MAX_CELL_COUNT` jittered boxes in the order of emission."""

    status: int
    states: States
    class_indexes: NDArray[np.intp]
    is_slow: bool = False


def encode_objects(objects: EmittedObjects, *, layout: ReleaseLayout, sequence: int) -> CleanCells:
    cells = [] if sequence % STATUS_INTERVAL else [layout.grid.cell_count + objects.status]
    if objects.is_slow and sequence % STATUS_INTERVAL == SLOW_PHASE:
        cells.append(layout.grid.cell_count + SLOW_STATUS)
    if len(objects.states):
        cells += layout.grid.list_cells(objects.states, objects.class_indexes, sequence)
    return np.array((cells + _NO_CELLS)[:MAX_CELL_COUNT], np.int32)
