"""The authentic requests that a worker has read and not yet answered, in the order of their arrival."""

from typing import NamedTuple

import numpy as np

from dpsplit.common.edge_compilation import compile_inline
from dpsplit.counts.tracking.compilation import Array, Record
from dpsplit.counts.tracking.records import build_dtype
from dpsplit.edge.batch_socket import MAX_CALL_SIZE
from dpsplit.edge.secure_socket import view_records
from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES, REQUEST_DTYPE

# Releases beyond this many are refused, so that the next batch fits. It is 1 s of 2,000 cameras.
MAX_WAITING_COUNT = 30 * MAX_CALL_SIZE
_SLOT_COUNT = MAX_WAITING_COUNT + MAX_CALL_SIZE

# An entry's states. It leaves the queue in the pass in which it ceases to be WAITING.
WAITING = 0
WITHOUT_BODY = 1  # its reply is only its status
IN_CHUNK = 2  # the head writes its reply
REPEATED = 3  # a retry, which gets its stored reply
REORDERED = 4  # it arrived after a later release of its session, and gets an empty reply
DROPPED = 5  # its session has been closed

# What compiled code leaves to Python.
TAKEOVER_EVENT, MESSAGE_EVENT, REFUSAL_EVENT, REORDERING_EVENT = range(4)
_MAX_EVENT_COUNT = 2 * _SLOT_COUNT

_ENTRY_DTYPE = build_dtype(
    arrival_s=np.float64,
    deadline_s=np.float64,  # by which its reply must leave
    key_number=np.int64,
    counter=np.int64,
    sequence=np.int64,
    model_version=np.int64,
    timely_pass=np.int64,  # the latest pass in which it waited among the timely releases
    backlog_pass=np.int64,  # the latest pass in which it belonged to its session's backlog
    session_id=np.int32,
    body_bytes=np.int32,
    chunk_row=np.int32,
    state=np.uint8,
    status=np.uint8,
    is_in_order=np.bool_,  # no later release of its session had arrived before it
    is_behind_backlog=np.bool_,  # it has waited for a late release of its session
)
_COUNTS_DTYPE = build_dtype(
    entry_count=np.int64,
    pass_number=np.int64,
    # Of the current pass.
    event_count=np.int64,
    live_count=np.int64,  # of the new releases, those that arrived before their deadline
    chunk_size=np.int64,
    spec_index=np.int64,  # of the chunk
)


class RequestQueue(NamedTuple):
    slots: Array  # a permutation, whose first `entry_count` items are the queue
    entries: Array  # this and the next two are by slot
    plaintexts: Array
    headers: Array  # a view of `plaintexts`
    events: Array  # rows of a kind and a slot
    counts: Array  # one record


def create_queue() -> RequestQueue:
    plaintexts = np.zeros((_SLOT_COUNT, MAX_DATAGRAM_BYTES), np.uint8)
    return RequestQueue(
        slots=np.arange(_SLOT_COUNT),
        entries=np.zeros(_SLOT_COUNT, _ENTRY_DTYPE),
        plaintexts=plaintexts,
        headers=view_records(plaintexts, 0, REQUEST_DTYPE),
        events=np.zeros((_MAX_EVENT_COUNT, 2), np.int64),
        counts=np.zeros(1, _COUNTS_DTYPE),
    )


@compile_inline
def add_event(queue: RequestQueue, kind: int, slot: int) -> None:
    counts = queue.counts[0]
    queue.events[counts.event_count, 0] = kind
    queue.events[counts.event_count, 1] = slot
    counts.event_count += 1


@compile_inline
def set_status(entry: Record, status: int) -> None:
    entry.state = WITHOUT_BODY
    entry.status = status


@compile_inline
def remove_finished_entries(queue: RequestQueue) -> None:
    """The freed slots directly follow the queue, so the next requests reuse memory that is in the caches."""
    counts = queue.counts[0]
    kept_count = 0
    for position in range(counts.entry_count):
        slot = queue.slots[position]
        if queue.entries[slot].state == WAITING:
            queue.slots[position] = queue.slots[kept_count]
            queue.slots[kept_count] = slot
            kept_count += 1
    counts.entry_count = kept_count
