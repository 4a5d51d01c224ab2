"""Which requests are valid, and when a release's deadline is. No I/O."""

import numpy as np

from dpsplit.common.edge_compilation import compile_cached, compile_inline
from dpsplit.counts.tracking.compilation import Array, Record
from dpsplit.edge.secure_socket import add_to_window
from dpsplit.edge.sessions import MAX_REQUEST_RATE
from dpsplit.protocol.datagrams import Kind, Status
from dpsplit.protocol.timeliness import OUTCOME_COUNT

RATE_WINDOW_S = 1.0
MAX_REQUEST_COUNT = round(MAX_REQUEST_RATE * RATE_WINDOW_S)  # per session and window
# A session that sends this many requests in one window is closed, so that it no longer costs a reply each.
FLOOD_REQUEST_COUNT = 4 * MAX_REQUEST_COUNT
# How a release relates to those that its session has run.
NEWEST, REORDERED, REPEATED = range(3)
_SEQUENCE_LIMIT = 2**62  # the feed stores sequences as signed 64-bit integers
_MAX_HOLD_S = 5.0  # a session ends after so long a silence, so a longer delay is a step of its timestamps
_MAX_OFFSET_STEP_S = 0.1  # per release; it covers jitter, and a source that runs slower than its timestamps


@compile_inline
def check_release(session: Record, header: Record, body_bytes: int, models: Array) -> tuple[int, int]:
    """Return the release's status, and the index of its model."""
    for model_index in range(len(models)):
        if models[model_index].digest_prefix == header.digest_prefix:
            break
    else:
        return Status.UNKNOWN_MODEL.value, 0
    model = models[model_index]
    has_payload_size = False
    for level_index, cost in enumerate(model.costs):
        has_payload_size |= cost == header.cost and model.payload_sizes[level_index] == body_bytes
    if not has_payload_size or header.sequence >= np.uint64(_SEQUENCE_LIMIT):
        return Status.MALFORMED.value, 0
    cost, spend = np.uint64(header.cost), header.cumulative_spend
    is_new = np.int64(header.sequence) > session.last_sequence
    if not cost <= spend <= session.covered_total or (is_new and spend - cost < session.last_spend):
        return Status.NOT_COVERED.value, 0
    return Status.OK.value, model_index


@compile_inline
def check_request(session: Record, header: Record, body_bytes: int, models: Array, now_s: float) -> int:
    """Record the request's arrival, and return its status. That of a release is OK if the head may run it."""
    session.last_seen_s = now_s
    session.has_request = True
    session.request_count += 1
    if session.request_count > MAX_REQUEST_COUNT:
        return Status.RATE_LIMITED.value
    if header.session_epoch and not session.epoch:
        session.epoch = header.session_epoch
        session.is_standby = False
    if header.kind == Kind.RELEASE.value:
        session.late_percent = header.late_percent
        session.round_trip_ms = header.round_trip_ms
        session.outcome_counts[np.int64(header.sequence) % OUTCOME_COUNT] = header.outcome_count
        return check_release(session, header, body_bytes, models)[0]
    if header.kind == Kind.CLOSE.value:
        session.last_seen_s = -np.inf
    elif header.kind != Kind.HEARTBEAT.value and header.kind != Kind.IDLE_REASON.value:
        return Status.MALFORMED.value
    return Status.OK.value


@compile_cached
def compute_deadline(session: Record, timestamp_ms: int, remaining_ms: int, arrival_s: float) -> float:
    """Return when the reply must leave. `remaining_ms` omits any time for which a stalled link has held the release.

    A deadline follows its capture by a constant time, so a session's deadlines differ from its timestamps by a
    constant offset. The usual offset rises no faster than the time between arrivals, which is short within a burst.
    A release with a larger one has been held for the difference.
    """
    deadline_s = arrival_s + remaining_ms / 1000
    offset_s = deadline_s - timestamp_ms / 1000
    step_s = min(max(0.0, arrival_s - session.last_arrival_s), _MAX_OFFSET_STEP_S)
    hold_s: float = offset_s - session.deadline_offset_s - step_s
    if not 0 < hold_s < _MAX_HOLD_S:
        hold_s = 0.0
    session.last_arrival_s = arrival_s
    session.deadline_offset_s = offset_s - hold_s
    return deadline_s - hold_s


@compile_cached
def record_release(session: Record, header: Record, now_s: float) -> int:
    """Return NEWEST, REORDERED or REPEATED. Only the newest releases may reach the head."""
    sequence = np.int64(header.sequence)
    is_new, session.sequence_bits = add_to_window(session.last_sequence, session.sequence_bits, sequence)
    if sequence <= session.last_sequence:
        return REORDERED if is_new else REPEATED
    session.last_release_s = now_s
    session.last_sequence = sequence
    session.last_spend = header.cumulative_spend
    return NEWEST
