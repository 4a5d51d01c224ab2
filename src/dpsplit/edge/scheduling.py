"""Which queued releases the next chunk runs, and which are refused. No I/O.

Each pass visits the queue three times, by arrival:

1. The edge's own district's releases that can still be on time, behind those that the pass has already counted.
2. The same for other districts' sessions, standby sessions, and those with a late release.
3. All others, which only the feed needs. They fill the rest of the chunk, and wait for up to FEED_DEADLINE_S.

The head takes a session's releases only in order. So a timely release waits behind a late one of its session, for up
to half of its time. If it then goes first, the earlier ones are refused.

A saturated worker lets no late release wait, and refuses a timely one as soon as it cannot be served within its
deadline and `max_wait_s`.
"""

from typing import NamedTuple

import numpy as np

from dpsplit.edge import admission, request_queue
from dpsplit.edge.compilation import compile_inline, copy_items
from dpsplit.edge.reporting.exchange import Releases
from dpsplit.edge.request_queue import MAX_WAITING_COUNT, WAITING, RequestQueue, add_event, set_status
from dpsplit.edge.secure_socket import REQUEST_HEADER_BYTES
from dpsplit.protocol.datagrams import FEED_DEADLINE_S, Status
from dpsplit.tracking.compilation import Array, Record

# A chunk's replies leave together, and the socket is read between chunks. The fixed cost is about 3% of this.
_CHUNK_DURATION_S = 0.002
# Refusals after the deadline per pass, in chunk sizes, since sending a whole burst's would delay timely releases.
_LATE_REFUSAL_FACTOR = 2
_BUSY_LATE_REFUSAL_FACTOR = 0.25  # if those have filled the chunk


class Limits(NamedTuple):
    frame_duration_s: float
    max_wait_s: float
    is_saturated: bool
    has_unread_requests: bool  # they may be timely, so the chunk takes no late release


class SchedulerArrays(NamedTuple):
    queue: RequestQueue
    sessions: Array
    models: Array
    chunk: Releases


@compile_inline
def _add_to_chunk(arrays: SchedulerArrays, slot: int) -> None:
    queue, chunk = arrays.queue, arrays.chunk
    entry, header = queue.entries[slot], queue.headers[slot]
    row = queue.counts[0].chunk_size
    queue.counts[0].chunk_size += 1
    entry.state = request_queue.IN_CHUNK
    entry.chunk_row = row
    chunk.session_ids[row] = entry.session_id
    chunk.sequences[row] = header.sequence
    chunk.timestamps_ms[row] = header.timestamp_ms
    chunk.costs[row] = header.cost
    chunk.versions[row] = entry.model_version
    chunk.is_counted[row] = header.session_epoch > 0
    copy_items(chunk.payloads[row], queue.plaintexts[slot, REQUEST_HEADER_BYTES:][: entry.body_bytes])


@compile_inline
def _take_release(arrays: SchedulerArrays, slot: int, now_s: float) -> None:
    """No release is evidence twice. A chunk has one specification, so a release of another one keeps waiting."""
    queue = arrays.queue
    entry, header, counts = queue.entries[slot], queue.headers[slot], queue.counts[0]
    session = arrays.sessions[entry.session_id]
    status, model_index = admission.check_release(session, header, entry.body_bytes, arrays.models)
    if status != Status.OK.value:  # an earlier release has raised the spend, or the model has been dropped
        set_status(entry, status)
        add_event(queue, request_queue.REFUSAL_EVENT, slot)
        return
    model = arrays.models[model_index]
    if session.skipped_pass == counts.pass_number or (counts.chunk_size and model.spec_index != counts.spec_index):
        session.skipped_pass = counts.pass_number
        return
    counts.spec_index = model.spec_index
    entry.model_version = model.version
    relation = admission.record_release(session, header, now_s)
    if relation == admission.NEWEST:
        _add_to_chunk(arrays, slot)
    elif relation == admission.REPEATED:
        entry.state = request_queue.REPEATED
    elif entry.is_in_order:  # a timely release has gone first
        set_status(entry, Status.DEADLINE.value)
    else:
        entry.state = request_queue.REORDERED
        add_event(queue, request_queue.REORDERING_EVENT, slot)


@compile_inline
def _must_go_first(entry: Record, position: int, limits: Limits, now_s: float) -> bool:
    remaining_s = entry.deadline_s - now_s
    is_far_behind = position * limits.frame_duration_s > max(_CHUNK_DURATION_S, remaining_s / 2)
    return bool(is_far_behind and (limits.is_saturated or now_s - entry.arrival_s > remaining_s))


@compile_inline
def _take_timely_releases(arrays: SchedulerArrays, limits: Limits, max_chunk_size: int, now_s: float) -> float:
    """Return the longest time for which a timely release has waited that the chunk has no room for, or 0."""
    queue = arrays.queue
    counts = queue.counts[0]
    timely_count = 0
    longest_wait_s = 0.0
    for is_second_visit in (False, True):
        for position in range(counts.entry_count):
            slot = queue.slots[position]
            entry = queue.entries[slot]
            session = arrays.sessions[entry.session_id]
            is_behind_late = session.late_pass == counts.pass_number
            is_secondary = session.is_from_other_district or session.is_standby or is_behind_late
            if entry.state != WAITING or entry.timely_pass == counts.pass_number or is_secondary != is_second_visit:
                continue
            wait_s = timely_count * limits.frame_duration_s
            if now_s + wait_s + _CHUNK_DURATION_S > entry.deadline_s:
                if entry.sequence > session.last_sequence:
                    session.late_pass = counts.pass_number
                continue
            if is_behind_late and not _must_go_first(entry, position, limits, now_s):
                continue
            timely_count += 1
            if counts.chunk_size < max_chunk_size:
                _take_release(arrays, slot, now_s)
            # In the second visit the past wait counts too, since later releases may go first again.
            elif wait_s + is_second_visit * (now_s - entry.arrival_s) > limits.max_wait_s:
                set_status(entry, Status.OVERLOADED.value)
                timely_count -= 1
            else:
                entry.timely_pass = counts.pass_number
                if not is_behind_late:  # its wait is no sign of an overload
                    longest_wait_s = max(longest_wait_s, now_s - entry.arrival_s)
    return longest_wait_s


@compile_inline
def _take_late_releases(arrays: SchedulerArrays, limits: Limits, max_chunk_size: int, now_s: float) -> None:
    queue = arrays.queue
    counts = queue.counts[0]
    factor = _LATE_REFUSAL_FACTOR if counts.chunk_size < max_chunk_size else _BUSY_LATE_REFUSAL_FACTOR
    waiting_count = refused_count = 0
    for slot in queue.slots[: counts.entry_count]:
        entry = queue.entries[slot]
        if entry.state != WAITING:
            continue
        is_refusable = limits.is_saturated and entry.timely_pass != counts.pass_number
        has_room = counts.chunk_size < max_chunk_size and not limits.has_unread_requests
        if is_refusable and not has_room and now_s < entry.deadline_s:
            set_status(entry, Status.OVERLOADED.value)
        elif refused_count < factor * max_chunk_size:
            if now_s - entry.arrival_s > FEED_DEADLINE_S or (is_refusable and not has_room):
                set_status(entry, Status.DEADLINE.value)
            elif has_room:
                _take_release(arrays, slot, now_s)
            refused_count += entry.state not in (WAITING, request_queue.IN_CHUNK)
        if entry.state == WAITING and waiting_count == MAX_WAITING_COUNT:
            set_status(entry, Status.OVERLOADED.value)
        waiting_count += entry.state == WAITING


@compile_inline
def select_chunk(arrays: SchedulerArrays, limits: Limits, now_s: float) -> float:
    """Fill the chunk, and set the status of each refused release. Return the result of `_take_timely_releases`."""
    counts = arrays.queue.counts[0]
    counts.pass_number += 1
    counts.chunk_size = 0
    max_chunk_size = min(len(arrays.chunk.session_ids), int(np.ceil(_CHUNK_DURATION_S / limits.frame_duration_s)))
    longest_wait_s = _take_timely_releases(arrays, limits, max_chunk_size, now_s)
    _take_late_releases(arrays, limits, max_chunk_size, now_s)
    return longest_wait_s
