"""Each session's latest replies, so that a retried release gets its own reply again."""

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.edge_compilation import compile_inline, copy_items
from dpsplit.counts.tracking.compilation import Array, Record
from dpsplit.counts.tracking.records import build_dtype
from dpsplit.counts.tracking.vector import prefetch_bytes
from dpsplit.detector.replies import MAX_REPLY_SIZE_BYTES

_SLOT_COUNT = 4  # the releases within one deadline, at up to 26 frames/s
_NO_SEQUENCE = -1
_PREFETCHED_BYTES = 64
_REPLY_DTYPE = build_dtype(sequence=np.int64, size_bytes=np.int32, content=(np.uint8, MAX_REPLY_SIZE_BYTES))


def create_replies(session_count: int) -> NDArray[np.void]:
    return np.zeros((session_count, _SLOT_COUNT), _REPLY_DTYPE)


def clear_session(replies: NDArray[np.void], session_id: int) -> None:
    replies["sequence"][session_id] = _NO_SEQUENCE


def read_reply(replies: NDArray[np.void], session_id: int, sequence: int) -> bytes:
    """Return the stored reply to the session's newest release, `sequence`."""
    reply = replies[session_id, sequence % _SLOT_COUNT]
    content: bytes = reply["content"][: reply["size_bytes"]].tobytes()
    return content


@compile_inline
def get_slot(replies: Array, session_id: int, sequence: int) -> Record:
    """Return the record that holds the reply to `sequence`, if its own `sequence` is that."""
    return replies[session_id, sequence % _SLOT_COUNT]


@compile_inline
def prefetch_slot(replies: Array, session_id: int, sequence: int) -> None:
    """Prefetch the first bytes of `get_slot`, which hold most replies."""
    prefetch_bytes(np.int64(replies[session_id, sequence % _SLOT_COUNT :].ctypes.data), _PREFETCHED_BYTES)


@compile_inline
def store_reply(replies: Array, session_id: int, sequence: int, content: Array) -> None:
    """The reply to a reordered release does not replace that to a later one."""
    reply = get_slot(replies, session_id, sequence)
    if sequence > reply.sequence:
        reply.sequence = sequence
        reply.size_bytes = len(content)
        copy_items(reply.content, content)
