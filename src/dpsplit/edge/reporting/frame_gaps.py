"""Finds the gaps in a camera's video from the reserved cell of missed ticks, which is noised like any other."""

import numpy as np
from numpy.typing import NDArray

from dpsplit.edge.compilation import compile_cached
from dpsplit.edge.reporting.exchange import Releases
from dpsplit.privacy.layout import ReleaseLayout

# A frame is flagged if this many releases within this distance have the cell. With a decoy probability of at most
# 0.0024, decoys alone give one such frame in 2e8.
_MIN_FLAGGED_MISS_COUNT, _WINDOW_RADIUS = 4, 4
# A flagged frame is in a gap if any window that contains it has this many. The head follows objects through fewer
# (journal/bug-863-slow-board-counts.md).
_MIN_GAP_MISS_COUNT = 6
# Dropout thins out the cells of a long gap, so a wider window that ends at the frame also counts.
_MIN_WIDE_MISS_COUNT, _WIDE_RADIUS = 16, 12
_HISTORY_LENGTH = 62
_HISTORY_MASK = 2**_HISTORY_LENGTH - 1


@compile_cached
def _add_releases(
    histories: NDArray[np.int64], releases: Releases, level_sizes: NDArray[np.int64], index_size: int, missed_index: int
) -> None:
    for row, session_id in enumerate(releases.session_ids):
        end = index = 0
        for level_index in range(len(level_sizes)):
            if level_sizes[level_index, 0] == releases.costs[row]:
                end = level_sizes[level_index, 1]
        for start in range(end - index_size, -1, -index_size):  # only empty slots follow the reserved cell
            index = 0
            for offset in range(index_size):
                index |= int(releases.payloads[row, start + offset]) << 8 * offset
            if index <= missed_index:
                break
        shift = min(max(releases.sequences[row] - histories[session_id, 0], 0), _HISTORY_LENGTH)
        histories[session_id, 0] = releases.sequences[row]
        histories[session_id, 1] = histories[session_id, 1] << shift & _HISTORY_MASK | (index == missed_index)


@compile_cached
def _count_misses(miss_bits: int, age: int, radius: int) -> int:
    """Return the number of missed ticks in the window around the `age`-th release before the newest."""
    miss_count = 0
    for bit_index in range(max(age - radius, 0), min(age + radius + 1, _HISTORY_LENGTH)):
        miss_count += miss_bits >> bit_index & 1
    return miss_count


@compile_cached
def _find_gaps(histories: NDArray[np.int64], frames: NDArray[np.void]) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    is_flagged, is_in_gap = np.zeros(len(frames), np.bool_), np.zeros(len(frames), np.bool_)
    for index, frame in enumerate(frames):
        age, miss_bits = histories[frame.session_id, 0] - frame.sequence, histories[frame.session_id, 1]
        if _count_misses(miss_bits, age, _WINDOW_RADIUS) >= _MIN_FLAGGED_MISS_COUNT:
            is_flagged[index] = True
            is_in_gap[index] = _count_misses(miss_bits, age + _WIDE_RADIUS, _WIDE_RADIUS) >= _MIN_WIDE_MISS_COUNT
            for window_age in range(age - _WINDOW_RADIUS, age + _WINDOW_RADIUS + 1):
                is_in_gap[index] |= _count_misses(miss_bits, window_age, _WINDOW_RADIUS) >= _MIN_GAP_MISS_COUNT
    return is_flagged, is_in_gap


class FrameGaps:
    def __init__(self, session_count: int) -> None:
        # By session: the newest sequence, and bits of which bit i says that the i-th release before it has the cell.
        self._histories = np.zeros((session_count, 2), np.int64)
        self._level_sizes: dict[int, NDArray[np.int64]] = {}  # rows of cost and payload size, by cell count

    def reset_session(self, session_id: int) -> None:
        self._histories[session_id] = 0

    def add_releases(self, releases: Releases, layout: ReleaseLayout) -> None:
        if (cell_count := layout.cell_count) not in self._level_sizes:
            rows = [(cost, level.payload_size_bytes) for cost, level in layout.levels.items()]
            self._level_sizes[cell_count] = np.array(rows, np.int64)
        _add_releases(self._histories, releases, self._level_sizes[cell_count], layout.index_dtype.itemsize, cell_count)

    def find_gaps(self, frames: NDArray[np.void]) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
        """Return which of the tracked `frames` are among many missed ticks, and which are in a gap of their video."""
        return _find_gaps(self._histories, frames)
