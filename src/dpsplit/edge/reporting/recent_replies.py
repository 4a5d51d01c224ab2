"""Each session's latest replies, so that a retried release gets its own reply again."""

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.replies import MAX_REPLY_SIZE_BYTES

_SLOT_COUNT = 4  # the releases within one deadline, at up to 26 frames/s
_NO_SEQUENCE = -1


class RecentReplies:
    def __init__(self, session_count: int) -> None:
        self._replies = np.zeros((session_count * _SLOT_COUNT, MAX_REPLY_SIZE_BYTES), np.uint8)
        self._sizes, self._sequences = np.zeros((2, session_count * _SLOT_COUNT), np.int64)
        self._latest_indexes = np.zeros(session_count, np.int64)

    def clear_session(self, session_id: int) -> None:
        slots = slice(session_id * _SLOT_COUNT, (session_id + 1) * _SLOT_COUNT)
        self._sequences[slots], self._sizes[slots], self._latest_indexes[session_id] = _NO_SEQUENCE, 0, slots.start

    def add_replies(
        self,
        session_ids: NDArray[np.intp],
        sequences: NDArray[np.int64],
        replies: NDArray[np.uint8],
        sizes: NDArray[np.int64],
    ) -> None:
        self._latest_indexes[session_ids] = indexes = _compute_indexes(session_ids, sequences)
        self._sequences[indexes], self._replies[indexes], self._sizes[indexes] = sequences, replies, sizes

    def add_empty_replies(self, session_ids: NDArray[np.intp], sequences: NDArray[np.int64]) -> None:
        """Store the replies of reordered releases, unless they would replace a later one."""
        indexes = _compute_indexes(session_ids, sequences)
        is_later = sequences > self._sequences[indexes]
        self._sequences[indexes[is_later]], self._sizes[indexes[is_later]] = sequences[is_later], 0

    def find_replies(
        self, session_ids: NDArray[np.intp], sequences: NDArray[np.int64]
    ) -> tuple[NDArray[np.uint8], NDArray[np.int64], NDArray[np.bool_]]:
        """Return the replies, their sizes, and whether each is stored. Any other has size 0."""
        indexes = _compute_indexes(session_ids, sequences)
        is_stored = self._sequences[indexes] == sequences
        return self._replies[indexes], self._sizes[indexes] * is_stored, is_stored

    def get_latest_reply(self, session_id: int) -> bytes:
        index = self._latest_indexes[session_id]
        return self._replies[index, : self._sizes[index]].tobytes()


def _compute_indexes(session_ids: NDArray[np.intp], sequences: NDArray[np.int64]) -> NDArray[np.int64]:
    return session_ids * _SLOT_COUNT + sequences % _SLOT_COUNT
