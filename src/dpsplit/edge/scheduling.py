"""Which queued releases the next chunk runs, and which are refused. No I/O.

The head takes a session's releases only in order, so a late release and all that follow it form the session's
backlog. Each pass fills the chunk in this order, and by arrival within each step:

1. The edge's own district's releases that can still be on time, behind those that the pass has already counted.
2. The same for other districts' and standby sessions, and each short backlog that ends with a timely release.
3. The other backlogs, which wait for up to FEED_DEADLINE_S. Each runs whole, so that its camera is on time again.

A saturated worker keeps no backlog: a timely release goes first, and the earlier ones are refused. It also refuses a
timely release as soon as that cannot be served within its deadline and `max_wait_s`.
"""

from typing import NamedTuple

from dpsplit.common.edge_compilation import compile_inline, copy_items
from dpsplit.counts.reporting.exchange import Releases
from dpsplit.counts.tracking.compilation import Array, Record
from dpsplit.edge import admission, request_queue
from dpsplit.edge.load import CHUNK_DURATION_S
from dpsplit.edge.request_queue import MAX_WAITING_COUNT, WAITING, RequestQueue, add_event, set_status
from dpsplit.edge.secure_socket import REQUEST_HEADER_BYTES
from dpsplit.protocol.datagrams import FEED_DEADLINE_S, Status

# Refusals after the deadline per pass, in chunk sizes, since sending a whole burst's would delay timely releases.
_LATE_REFUSAL_FACTOR = 2
_BUSY_LATE_REFUSAL_FACTOR = 0.25  # if those have filled the chunk
# Each pass also scans the queue, so a saturated worker refuses at least this fraction of it. A long one cannot stand.
_MIN_REFUSED_QUEUE_FRACTION = 1 / 16
# A backlog of up to this many releases is short. Jitter or a pause of the worker causes it, and not a stalled link.
_MAX_SHORT_BACKLOG_COUNT = 3


class Limits(NamedTuple):
    frame_duration_s: float  # by which a release delays the next
    max_chunk_size: int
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
    elif entry.is_in_order:  # a saturated worker has run a later release
        set_status(entry, Status.DEADLINE.value)
    else:
        entry.state = request_queue.REORDERED
        add_event(queue, request_queue.REORDERING_EVENT, slot)


@compile_inline
def _is_late(entry: Record, wait_s: float, limits: Limits, now_s: float) -> bool:
    """A saturated worker allows for this pass and the next, at its measured speed, so that a refusal is timely too."""
    margin_s = 2 * limits.max_chunk_size * limits.frame_duration_s if limits.is_saturated else CHUNK_DURATION_S
    return bool(now_s + wait_s + margin_s > entry.deadline_s)


@compile_inline
def _add_to_backlog(session: Record, entry: Record, pass_number: int, is_late: bool) -> None:
    if session.backlog_pass != pass_number:
        session.backlog_pass = pass_number
        session.backlog_count = 0
    else:
        entry.is_behind_backlog = True
    session.backlog_count += 1
    session.has_timely_end = not is_late
    entry.backlog_pass = pass_number


@compile_inline
def _is_backlog_urgent(session: Record, entry: Record, position: int, limits: Limits, now_s: float) -> bool:
    """Return whether `entry`, which is in the backlog of `session`, ranks as a timely release."""
    if limits.is_saturated:
        return position * limits.frame_duration_s > max(CHUNK_DURATION_S, (entry.deadline_s - now_s) / 2)
    return bool(session.has_timely_end and session.backlog_count <= _MAX_SHORT_BACKLOG_COUNT)


@compile_inline
def _take_timely_releases(arrays: SchedulerArrays, limits: Limits, max_chunk_size: int, now_s: float) -> float:
    """Return the longest time for which a timely release has waited that the chunk has no room for, or 0."""
    queue = arrays.queue
    counts = queue.counts[0]
    pass_number = counts.pass_number
    timely_count = 0
    longest_wait_s = 0.0
    for is_second_visit in (False, True):
        for position in range(counts.entry_count):
            slot = queue.slots[position]
            entry = queue.entries[slot]
            if entry.state != WAITING or entry.timely_pass == pass_number:
                continue
            session = arrays.sessions[entry.session_id]
            wait_s = timely_count * limits.frame_duration_s
            is_late = _is_late(entry, wait_s, limits, now_s)
            is_in_backlog = entry.backlog_pass == pass_number
            if not is_second_visit:
                is_new = entry.sequence > session.last_sequence  # the head runs no retry and no reordered release
                if is_new and (is_late or session.backlog_pass == pass_number):
                    _add_to_backlog(session, entry, pass_number, is_late)
                if is_late or entry.backlog_pass == pass_number or session.is_from_other_district or session.is_standby:
                    continue
            else:
                is_deferred = is_in_backlog and not _is_backlog_urgent(session, entry, position, limits, now_s)
                if is_deferred or (is_late and (limits.is_saturated or entry.sequence <= session.last_sequence)):
                    continue
            timely_count += 1
            if counts.chunk_size < max_chunk_size:
                _take_release(arrays, slot, now_s)
            # In the second visit the past wait counts too, since later releases may go first again.
            elif wait_s + is_second_visit * (now_s - entry.arrival_s) > limits.max_wait_s:
                set_status(entry, Status.OVERLOADED.value)
                timely_count -= 1
            else:
                entry.timely_pass = pass_number
                if not is_in_backlog:  # its wait is no sign of an overload
                    longest_wait_s = max(longest_wait_s, now_s - entry.arrival_s)
    return longest_wait_s


@compile_inline
def _take_backlogs(arrays: SchedulerArrays, max_chunk_size: int, now_s: float) -> None:
    """The oldest backlogs reserve the chunk's free rows. Only the last of them may not fit."""
    queue = arrays.queue
    counts = queue.counts[0]
    free_row_count = max_chunk_size - counts.chunk_size
    for slot in queue.slots[: counts.entry_count]:
        if counts.chunk_size == max_chunk_size:
            return
        entry = queue.entries[slot]
        if entry.state != WAITING or now_s - entry.arrival_s > FEED_DEADLINE_S:
            continue
        session = arrays.sessions[entry.session_id]
        if session.reserved_pass != counts.pass_number and free_row_count > 0:
            session.reserved_pass = counts.pass_number
            free_row_count -= session.backlog_count if session.backlog_pass == counts.pass_number else 1
        if session.reserved_pass == counts.pass_number:
            _take_release(arrays, slot, now_s)


@compile_inline
def _refuse_late_releases(arrays: SchedulerArrays, is_refusing: bool, max_late_count: float, now_s: float) -> None:
    """Refuse the releases that have expired, and with `is_refusing` all that do not wait as timely ones."""
    queue = arrays.queue
    counts = queue.counts[0]
    waiting_count = late_count = 0
    for slot in queue.slots[: counts.entry_count]:
        entry = queue.entries[slot]
        if entry.state != WAITING:
            continue
        is_refused = is_refusing and entry.timely_pass != counts.pass_number
        if is_refused and now_s < entry.deadline_s:
            set_status(entry, Status.OVERLOADED.value)
        elif (is_refused or now_s - entry.arrival_s > FEED_DEADLINE_S) and late_count < max_late_count:
            is_delayed_here = is_refused and entry.arrival_s < entry.deadline_s  # so its device must back off
            set_status(entry, Status.OVERLOADED.value if is_delayed_here else Status.DEADLINE.value)
            late_count += 1
        elif waiting_count == MAX_WAITING_COUNT:
            set_status(entry, Status.OVERLOADED.value)
        waiting_count += entry.state == WAITING


@compile_inline
def select_chunk(arrays: SchedulerArrays, limits: Limits, now_s: float) -> float:
    """Fill the chunk, and set the status of each refused release. Return the result of `_take_timely_releases`."""
    counts = arrays.queue.counts[0]
    counts.pass_number += 1
    counts.chunk_size = 0
    max_chunk_size = min(len(arrays.chunk.session_ids), limits.max_chunk_size)
    longest_wait_s = _take_timely_releases(arrays, limits, max_chunk_size, now_s)
    refusal_factor = _LATE_REFUSAL_FACTOR if counts.chunk_size < max_chunk_size else _BUSY_LATE_REFUSAL_FACTOR
    if not limits.has_unread_requests:
        _take_backlogs(arrays, max_chunk_size, now_s)
    is_refusing = limits.is_saturated and (counts.chunk_size == max_chunk_size or limits.has_unread_requests)
    min_late_count = limits.is_saturated * _MIN_REFUSED_QUEUE_FRACTION * counts.entry_count
    _refuse_late_releases(arrays, is_refusing, max(refusal_factor * max_chunk_size, min_late_count), now_s)
    return longest_wait_s
