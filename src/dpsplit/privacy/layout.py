"""What the cells of a model's releases mean: the grid's boxes, followed by the status cells."""

import functools

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.cell_grid import CellGrid
from dpsplit.privacy.levels import MAX_CELL_COUNT, Level, build_levels

# A release whose sequence number is a multiple of this has one status cell, inside the same clip as its boxes.
# In any other release, a status below SLOW_STATUS is a request to the device's own link, and an edge ignores it.
STATUS_INTERVAL = 8
# The first statuses are ranges of the object count, which start at these counts.
MIN_OBJECT_COUNTS = (0, 1, 2, 4, 7, 12, 20, 34)
STILL_WEIGHT = 0.125  # of an object that stands still, in that count and in the order of the clip
COVERED_STATUS = len(MIN_OBJECT_COUNTS)
MOVED_STATUS = COVERED_STATUS + 1
# A board that does not run the network on every frame says so in the releases at SLOW_PHASE of STATUS_INTERVAL.
# Its speed depends on the pixels, so this is a cell inside the clip, and no header.
SLOW_STATUS = MOVED_STATUS + 1
SLOW_PHASE = 4
STATUS_COUNT = SLOW_STATUS + 1


class ReleaseLayout:
    """A payload is its cells in ascending order, then empty slots. Status s is cell `grid.cell_count + s`.

    The mechanism has one further cell, with the index `cell_count`. It stands for a missed tick.
    """

    def __init__(self, log_aspects: tuple[float, ...]) -> None:
        self.log_aspects = log_aspects
        self.grid = CellGrid(log_aspects)
        self.cell_count = self.grid.cell_count + STATUS_COUNT
        self.missed_cells = np.full(MAX_CELL_COUNT, self.cell_count, np.int32)
        self.levels = build_levels(self.cell_count + 1)
        self.max_payload_size_bytes = max(level.payload_size_bytes for level in self.levels.values())
        self.index_dtype = self.levels[min(self.levels)].index_dtype

    def __reduce__(self) -> tuple[object, ...]:
        return get_layout, (self.log_aspects,)

    def get_level(self, cost: int) -> Level:
        if cost not in self.levels:
            raise ValueError(f"cost must be one of {list(self.levels)}, got {cost}")
        return self.levels[cost]

    def decode_payload(self, payload: bytes) -> NDArray[np.intp]:
        """Return the payload's cells that stand for boxes."""
        slots = np.frombuffer(payload, self.index_dtype)
        return slots[slots < self.grid.cell_count].astype(np.intp)

    def read_status(self, payload: bytes) -> tuple[int, ...]:
        """Return the statuses in the payload. Like any other cell, each may be a decoy."""
        statuses = np.frombuffer(payload, self.index_dtype).astype(np.intp) - self.grid.cell_count
        return tuple(statuses[(statuses >= 0) & (statuses < STATUS_COUNT)].tolist())


@functools.lru_cache(maxsize=16)
def get_layout(log_aspects: tuple[float, ...]) -> ReleaseLayout:
    """Return the layout for classes whose typical boxes have these values of ln(width / height)."""
    return ReleaseLayout(log_aspects)
