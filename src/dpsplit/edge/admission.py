"""Which requests of a batch are valid, which releases a worker runs, and in which order. No I/O."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.edge.compilation import compile_cached
from dpsplit.edge.secure_socket import add_to_window
from dpsplit.edge.sessions import MAX_REQUEST_RATE, SessionTable
from dpsplit.protocol.datagrams import Kind, Status

RATE_WINDOW_S = 1.0
MAX_REQUEST_COUNT = round(MAX_REQUEST_RATE * RATE_WINDOW_S)  # per session and window
# A session that sends this many requests in one window is closed, so that it no longer costs a reply each.
FLOOD_REQUEST_COUNT = 4 * MAX_REQUEST_COUNT
# How a release's arrival relates to the earlier ones of its session.
NEWEST, REORDERED, REPEATED = range(3)
_SEQUENCE_LIMIT = 2**62  # the feed stores sequences as signed 64-bit integers


@compile_cached
def _check_release(session: Any, header: Any, body_size: int, models: Any) -> tuple[int, int]:
    for model_index in range(len(models)):
        if models[model_index].digest_prefix == header.digest_prefix:
            break
    else:
        return Status.UNKNOWN_MODEL.value, 0
    model, has_payload_size = models[model_index], False
    for level_index, cost in enumerate(model.costs):
        has_payload_size |= cost == header.cost and model.payload_sizes[level_index] == body_size
    if not has_payload_size or header.sequence >= np.uint64(_SEQUENCE_LIMIT):
        return Status.MALFORMED.value, 0
    cost, spend = np.uint64(header.cost), header.cumulative_spend
    is_new = np.int64(header.sequence) > session.last_sequence
    if not cost <= spend <= session.covered_total or (is_new and spend - cost < session.last_spend):
        return Status.NOT_COVERED.value, 0
    return Status.OK.value, model_index


@compile_cached
def check_requests(
    sessions: Any,
    models: Any,
    indexes: NDArray[np.intp],
    session_ids: NDArray[np.intp],
    headers: Any,
    body_sizes: NDArray[np.int64],
    now_s: float,
) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.intp]]:
    """Record the requests' arrival. Return each row's status and model index, and the rows that raised an epoch.

    The status is OK for a heartbeat, for an idle reason, and for a release that the head may run.
    """
    statuses, model_indexes = np.zeros(len(session_ids), np.int64), np.zeros(len(session_ids), np.int64)
    is_takeover = np.zeros(len(session_ids), np.bool_)
    for index in indexes:
        session, header = sessions[session_ids[index]], headers[index]
        session.last_seen_s, session.has_request = now_s, True
        session.request_count += 1
        if session.request_count > MAX_REQUEST_COUNT:
            statuses[index] = Status.RATE_LIMITED.value
            continue
        if header.session_epoch and not session.epoch:
            session.epoch, session.is_standby, is_takeover[index] = header.session_epoch, False, True
        if header.kind == Kind.RELEASE.value:
            statuses[index], model_indexes[index] = _check_release(session, header, body_sizes[index], models)
            session.late_percent = header.late_percent
        elif header.kind == Kind.CLOSE.value:
            session.last_seen_s = -np.inf
        elif header.kind != Kind.HEARTBEAT.value and header.kind != Kind.IDLE_REASON.value:
            statuses[index] = Status.MALFORMED.value
    return statuses, model_indexes, is_takeover.nonzero()[0]


@compile_cached
def record_releases(
    sessions: Any, indexes: NDArray[np.intp], session_ids: NDArray[np.intp], headers: Any, now_s: float
) -> NDArray[np.int64]:
    """Return NEWEST, REORDERED or REPEATED for each of `indexes`. Only the newest releases may reach the head."""
    arrivals = np.empty(len(indexes), np.int64)
    for position, index in enumerate(indexes):
        session, header = sessions[session_ids[index]], headers[index]
        sequence = np.int64(header.sequence)
        is_new, session.sequence_bits = add_to_window(session.last_sequence, session.sequence_bits, sequence)
        arrivals[position] = REORDERED if is_new else REPEATED
        if sequence > session.last_sequence:
            arrivals[position], session.last_release_s = NEWEST, now_s
            session.last_sequence, session.last_spend = sequence, header.cumulative_spend
            session.remaining_ms = max(session.remaining_ms - 1, header.remaining_ms)
    return arrivals


def _find_guests(table: SessionTable, session_ids: NDArray[np.intp]) -> NDArray[np.bool_]:
    return table.records["is_from_other_district"][session_ids] | table.records["is_standby"][session_ids]


def select_releases(
    table: SessionTable, session_ids: NDArray[np.intp], is_late: NDArray[np.bool_], *, max_count: int
) -> NDArray[np.bool_]:
    """Select `max_count` releases of an overload: timely ones first, then the edge's own district, then the newest."""
    order = np.lexsort((-np.arange(len(session_ids)), _find_guests(table, session_ids), is_late))
    is_selected = np.zeros(len(session_ids), np.bool_)
    is_selected[order[:max_count]] = True
    return is_selected


def split_into_chunks(
    table: SessionTable, session_ids: NDArray[np.intp], spec_indexes: NDArray[np.int64], *, max_chunk_size: int
) -> Iterator[NDArray[np.intp]]:
    """Yield indexes into the arguments, in the order of service: the edge's own district first, then by arrival.

    A chunk has one model specification, and a session's releases stay in their order.
    """
    service_order = _find_guests(table, session_ids).argsort(kind="stable")
    for start in range(0, len(service_order), max_chunk_size):
        indexes = service_order[start : start + max_chunk_size]
        while len(indexes):
            is_deferred = spec_indexes[indexes] != spec_indexes[indexes[0]]
            if is_deferred.any():
                is_earlier_of_session = np.tril(session_ids[indexes, None] == session_ids[indexes])
                is_deferred = (is_earlier_of_session & is_deferred).any(1)
            yield indexes[~is_deferred]
            indexes = indexes[is_deferred]
