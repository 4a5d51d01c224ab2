"""The compiled passes before and after the head: from the socket to a chunk, and from its replies to the socket."""

from typing import NamedTuple

import numpy as np

from dpsplit.common.edge_compilation import compile_cached, compile_inline, copy_items
from dpsplit.counts.reporting import recent_replies
from dpsplit.counts.tracking.compilation import Array, Record
from dpsplit.counts.tracking.records import build_dtype
from dpsplit.counts.tracking.vector import prefetch_rows
from dpsplit.edge import admission, batch_socket, request_queue, scheduling, secure_socket
from dpsplit.edge.batch_cipher import NONCE_BYTES
from dpsplit.edge.request_queue import WAITING, add_event, set_status
from dpsplit.edge.scheduling import Limits, SchedulerArrays
from dpsplit.edge.secure_socket import REQUEST_HEADER_BYTES, SecureArrays
from dpsplit.protocol.datagrams import FEED_DEADLINE_S, MAX_EDGE_LATENCY_MS, EdgeState, Kind, Status

# A faster reply is never late through the edge's fault, however little time the network has left for it.
_MIN_LATE_LATENCY_S = 0.05

# The fields of worker_messages.SetAnnouncement.
ANNOUNCEMENT_DTYPE = build_dtype(
    latest_version=np.int64,
    is_offloading_stopped=np.bool_,
    statement_number=np.int64,
    is_edge_stopping=np.bool_,
    replay_invitation=np.int64,
)


class BatchArrays(NamedTuple):
    secure: SecureArrays
    scheduler: SchedulerArrays
    announcement: Array  # one record
    replies: Array  # of the chunk
    reply_sizes: Array
    recent_replies: Array
    status_counts: Array  # of the releases
    latency_counts: Array  # of the served releases, by millisecond


@compile_inline
def _is_stopped(arrays: BatchArrays, entry: Record) -> bool:
    return bool(arrays.announcement[0].is_offloading_stopped or arrays.scheduler.sessions[entry.session_id].is_paused)


@compile_inline
def _check_entry(arrays: BatchArrays, slot: int, now_s: float) -> None:
    """Leave only a valid release waiting."""
    queue = arrays.scheduler.queue
    entry, header = queue.entries[slot], queue.headers[slot]
    session = arrays.scheduler.sessions[entry.session_id]
    is_release = header.kind == Kind.RELEASE.value
    previous_epoch = session.epoch
    status = admission.check_request(session, header, entry.body_bytes, arrays.scheduler.models, now_s)
    is_valid = status == Status.OK.value
    if session.epoch != previous_epoch:
        add_event(queue, request_queue.TAKEOVER_EVENT, slot)
    if is_valid and not is_release and entry.body_bytes:
        add_event(queue, request_queue.MESSAGE_EVENT, slot)
    set_status(entry, Status.STOPPED.value if _is_stopped(arrays, entry) else status)
    if not is_valid or (is_release and entry.status != Status.OK.value):
        add_event(queue, request_queue.REFUSAL_EVENT, slot)
    elif is_release:
        entry.state = WAITING
        entry.deadline_s = admission.compute_deadline(
            session, header.timestamp_ms, header.remaining_ms, entry.arrival_s
        )
        queue.counts[0].live_count += entry.deadline_s > entry.arrival_s
        entry.sequence = header.sequence
        entry.is_behind_backlog = False
        entry.is_in_order = entry.sequence > session.highest_sequence
        session.highest_sequence = max(session.highest_sequence, entry.sequence)


@compile_inline
def _queue_requests(arrays: BatchArrays, datagram_count: int, now_s: float, wall_time_s: float) -> int:
    """Return the number of authentic requests."""
    secure, queue = arrays.secure, arrays.scheduler.queue
    counts = queue.counts[0]
    previous_count: int = counts.entry_count
    for index in range(datagram_count):
        session_id = secure.request_envelopes[index].session_id
        prefetch_rows(secure.peers, session_id, session_id + 1)
        prefetch_rows(arrays.scheduler.sessions, session_id, session_id + 1)
    for index in range(datagram_count):
        secure_socket.prefetch_cipher(secure, min(index + 1, datagram_count - 1))
        size_bytes = secure_socket.open_request(secure, index)
        if not size_bytes:
            continue
        slot = queue.slots[counts.entry_count]
        counts.entry_count += 1
        copy_items(queue.plaintexts[slot], secure.socket.incoming_rows[index, NONCE_BYTES:][:size_bytes])
        entry, envelope = queue.entries[slot], secure.request_envelopes[index]
        # The kernel stamps with the wall clock. A step of that clock can misjudge only the datagrams then queued.
        age_s = max(0.0, wall_time_s - batch_socket.get_wall_time_s(secure.socket.incoming[index]))
        entry.arrival_s = entry.deadline_s = now_s - age_s
        entry.session_id = envelope.session_id
        entry.counter = envelope.counter
        entry.key_number = secure.peers[envelope.session_id].key_number
        entry.body_bytes = size_bytes - REQUEST_HEADER_BYTES
        _check_entry(arrays, slot, now_s)
    return int(counts.entry_count - previous_count)


@compile_cached
def start_batch(
    arrays: BatchArrays,
    now_s: float,
    wall_time_s: float,
    frame_duration_s: float,
    max_chunk_size: int,
    max_wait_s: float,
    is_saturated: bool,
) -> tuple[int, int, int, int, int, float]:
    """Read the socket, and select a chunk.

    Return the numbers of new requests, of new releases with time left and of events, the chunk's size and
    specification, and the longest wait of the timely releases that remain.
    """
    queue = arrays.scheduler.queue
    counts = queue.counts[0]
    counts.event_count = counts.live_count = 0
    for slot in queue.slots[: counts.entry_count]:
        entry = queue.entries[slot]
        if entry.key_number != arrays.secure.peers[entry.session_id].key_number:
            entry.state = request_queue.DROPPED
        elif _is_stopped(arrays, entry):
            set_status(entry, Status.STOPPED.value)
    datagram_count, has_more = batch_socket.receive_datagrams(arrays.secure.socket)
    request_count = _queue_requests(arrays, datagram_count, now_s, wall_time_s)
    limits = Limits(frame_duration_s, max_chunk_size, max_wait_s, is_saturated, has_more)
    longest_wait_s = scheduling.select_chunk(arrays.scheduler, limits, now_s)
    return request_count, counts.live_count, counts.event_count, counts.chunk_size, counts.spec_index, longest_wait_s


@compile_inline
def _start_reply(arrays: BatchArrays, entry: Record, header: Record) -> int:
    """Write the reply's body, and return its header's index. If a body cannot be sent, change the entry's status."""
    body = arrays.replies[0, :0]
    if entry.state == request_queue.IN_CHUNK:
        body = arrays.replies[entry.chunk_row, : arrays.reply_sizes[entry.chunk_row]]
    elif entry.state == request_queue.REORDERED:
        recent_replies.store_reply(arrays.recent_replies, entry.session_id, entry.sequence, body)
    elif entry.state == request_queue.REPEATED:
        stored = recent_replies.get_slot(arrays.recent_replies, entry.session_id, entry.sequence)
        if stored.sequence == entry.sequence:
            body = stored.content[: stored.size_bytes]
        else:
            entry.status = Status.DEADLINE.value
    if not secure_socket.is_reply_allowed(arrays.secure.peers[entry.session_id], header, entry.body_bytes, len(body)):
        entry.status = Status.UNVERIFIED_ADDRESS.value
        body = body[:0]
    return secure_socket.start_reply(arrays.secure, entry.session_id, entry.counter, body)


@compile_inline
def _add_reply(arrays: BatchArrays, entry: Record, header: Record, latency_ms: int) -> None:
    session, announcement = arrays.scheduler.sessions[entry.session_id], arrays.announcement[0]
    index = _start_reply(arrays, entry, header)
    reply = arrays.secure.reply_headers[index]
    reply.kind = header.kind
    reply.sequence = header.sequence
    reply.status = entry.status
    reply.edge_latency_ms = latency_ms
    reply.covered_total = session.covered_total
    reply.latest_version = session.pinned_version if session.pinned_version else announcement.latest_version
    reply.invited_round = session.invited_round
    reply.edge_state = EdgeState.STOPPING.value if announcement.is_edge_stopping else session.edge_state
    reply.statement_number = announcement.statement_number
    reply.replay_invitation = announcement.replay_invitation
    reply.offered_edge_key = session.offered_edge_key
    secure_socket.seal_reply(arrays.secure, index)


@compile_cached
def finish_batch(arrays: BatchArrays, now_s: float) -> tuple[int, int, int]:
    """Answer every request that no longer waits.

    Return the number of answered releases, how many of them the worker has refused for load or kept for too long, and
    the number of releases that still wait.
    """
    queue = arrays.scheduler.queue
    release_count = missed_count = 0
    for slot in queue.slots[: queue.counts[0].entry_count]:
        entry, header = queue.entries[slot], queue.headers[slot]
        if entry.state in (WAITING, request_queue.DROPPED):
            continue
        latency_ms = max(0, min(int((now_s - entry.arrival_s) * 1000), MAX_EDGE_LATENCY_MS))
        _add_reply(arrays, entry, header, latency_ms)
        if header.kind == Kind.RELEASE.value:
            release_count += 1
            arrays.status_counts[entry.status] += 1
            arrays.latency_counts[latency_ms] += entry.status == Status.OK.value
            is_late = entry.arrival_s < entry.deadline_s < now_s and now_s - entry.arrival_s > _MIN_LATE_LATENCY_S
            is_late &= not entry.is_behind_backlog
            is_expired = now_s - entry.arrival_s > FEED_DEADLINE_S
            missed_count += is_late or is_expired or entry.status == Status.OVERLOADED.value
    batch_socket.send_datagrams(arrays.secure.socket)
    request_queue.remove_finished_entries(queue)
    return release_count, missed_count, queue.counts[0].entry_count
