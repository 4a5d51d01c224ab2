"""Which releases of a batch a worker runs, and in which order. No I/O."""

import itertools

import numpy as np
from numpy.typing import NDArray

from dpsplit.edge.sessions import SessionTable
from dpsplit.protocol.datagrams import Kind, Status

RATE_WINDOW_S = 1.0
# Per session and window. A device at 60 frames/s that retries every release stays below the limit.
MAX_REQUEST_COUNT = 200
# A session that sends this many requests in one window is closed, so that it no longer costs a reply each.
FLOOD_REQUEST_COUNT = 4 * MAX_REQUEST_COUNT


def check_requests(
    table: SessionTable,
    session_ids: NDArray[np.intp],
    headers: NDArray[np.void],
    *,
    has_head: NDArray[np.bool_],
    has_payload_size: NDArray[np.bool_],
) -> NDArray[np.uint8]:
    """Return each request's status: OK for a heartbeat, and for a release that the head may run."""
    costs, spends = headers["cost"], headers["cumulative_spend"]
    is_new = headers["sequence"] > table.last_sequence[session_ids]
    earlier_spends = table.last_spend[session_ids] * is_new
    is_covered = (spends <= table.covered_total[session_ids]) & (costs <= spends) & (spends - costs >= earlier_spends)
    statuses = np.full(len(session_ids), Status.OK, np.uint8)
    statuses[~is_covered] = Status.NOT_COVERED
    statuses[~has_payload_size | (costs == 0)] = Status.MALFORMED
    statuses[~has_head] = Status.UNKNOWN_MODEL
    statuses[headers["kind"] != Kind.RELEASE] = Status.MALFORMED
    statuses[headers["kind"] == Kind.HEARTBEAT] = Status.OK
    statuses[table.request_count[session_ids] > MAX_REQUEST_COUNT] = Status.RATE_LIMITED
    return statuses


def select_releases(table: SessionTable, session_ids: NDArray[np.intp], *, max_count: int) -> NDArray[np.bool_]:
    """Select `max_count` releases of an overload: the edge's own district first, then the newest."""
    order = np.lexsort((-np.arange(len(session_ids)), table.is_guest[session_ids]))
    is_selected = np.zeros(len(session_ids), np.bool_)
    is_selected[order[:max_count]] = True
    return is_selected


def split_into_chunks(
    table: SessionTable, session_ids: NDArray[np.intp], head_numbers: NDArray[np.int64], *, max_chunk_size: int
) -> list[NDArray[np.intp]]:
    """Return indexes into the arguments, in the order of service: the edge's own district first, then by arrival.

    A chunk has one head, and no session twice, because a release reads the history that the previous one wrote.
    """
    count = len(session_ids)
    by_session = session_ids.argsort(kind="stable")
    sorted_ids = session_ids[by_session]
    repeat_counts = np.empty(count, np.int64)
    repeat_counts[by_session] = np.arange(count) - sorted_ids.searchsorted(sorted_ids)
    group_keys = repeat_counts << 32 | head_numbers
    order = np.lexsort((group_keys, table.is_guest[session_ids]))
    sorted_keys = group_keys[order]
    group_starts = [0, *((sorted_keys[1:] != sorted_keys[:-1]).nonzero()[0] + 1).tolist(), count]
    return [
        order[start : min(start + max_chunk_size, group_end)]
        for group_start, group_end in itertools.pairwise(group_starts)
        for start in range(group_start, group_end, max_chunk_size)
    ]
