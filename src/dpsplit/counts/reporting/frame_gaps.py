"""Finds gaps in a camera's frames: lost releases, and missed ticks, whose reserved cell is noised like any other."""

import numpy as np

from dpsplit.common.edge_compilation import compile_inline
from dpsplit.counts.tracking.compilation import Array, Record

# A frame is flagged if this many releases within this distance have the cell. With a decoy probability of at most
# 0.0024, decoys alone give one such frame in 2e8.
_MIN_FLAGGED_MISS_COUNT, _WINDOW_RADIUS = 4, 4
# A flagged frame is in a gap if any window that contains it has this many. The head follows objects through fewer
# (journal/bugs/bug-863-slow-board-counts.md).
_MIN_GAP_MISS_COUNT = 6
# Dropout thins out the cells of a long gap, so a wider window that ends at the frame also counts.
_MIN_WIDE_MISS_COUNT, _WIDE_RADIUS = 16, 12
_MIN_FLAGGED_LOSS_COUNT = _MIN_FLAGGED_MISS_COUNT  # of consecutive releases that the head has not run
_HISTORY_LENGTH = 62
_HISTORY_MASK = 2**_HISTORY_LENGTH - 1

# A session's newest sequence, and bits of which bit i says that the i-th release before it has the cell.
SESSION_FIELDS = {"newest_sequence": np.int64, "miss_bits": np.int64}


@compile_inline
def follows_lost_releases(session: Record, sequence: int) -> bool:
    """Return whether the tracks must bridge a gap to reach `sequence`. Call this before `add_release`."""
    return bool(sequence - session.newest_sequence > _MIN_FLAGGED_LOSS_COUNT)


@compile_inline
def add_release(session: Record, sequence: int, payload: Array, index_size_bytes: int, missed_index: int) -> None:
    index = 0
    for start in range(len(payload) - index_size_bytes, -1, -index_size_bytes):
        index = 0
        for offset in range(index_size_bytes):
            index |= int(payload[start + offset]) << 8 * offset
        if index <= missed_index:  # only empty slots follow the reserved cell
            break
    shift = min(max(sequence - session.newest_sequence, 0), _HISTORY_LENGTH)
    session.newest_sequence = sequence
    session.miss_bits = session.miss_bits << shift & _HISTORY_MASK | (index == missed_index)


@compile_inline
def estimate_missed_count(session: Record, level: Record) -> float:
    """Return an unbiased estimate of whether the newest release's tick was missed, given its decoys and dropout."""
    detection_probability = (1 - level.dropout_probability) * (1 - level.decoy_probability)
    return float(((session.miss_bits & 1) - level.decoy_probability) / detection_probability)


@compile_inline
def _count_misses(miss_bits: int, age: int, radius: int) -> int:
    """Return the number of missed ticks in the window around the `age`-th release before the newest."""
    miss_count = 0
    for bit_index in range(max(age - radius, 0), min(age + radius + 1, _HISTORY_LENGTH)):
        miss_count += miss_bits >> bit_index & 1
    return miss_count


@compile_inline
def find_gap(session: Record, sequence: int) -> tuple[bool, bool]:
    """Return whether a tracked frame is among many missed ticks, and whether it is in a gap of its video."""
    age = session.newest_sequence - sequence
    if _count_misses(session.miss_bits, age, _WINDOW_RADIUS) < _MIN_FLAGGED_MISS_COUNT:
        return False, False
    is_in_gap = _count_misses(session.miss_bits, age + _WIDE_RADIUS, _WIDE_RADIUS) >= _MIN_WIDE_MISS_COUNT
    for window_age in range(age - _WINDOW_RADIUS, age + _WINDOW_RADIUS + 1):
        is_in_gap |= _count_misses(session.miss_bits, window_age, _WINDOW_RADIUS) >= _MIN_GAP_MISS_COUNT
    return True, is_in_gap
