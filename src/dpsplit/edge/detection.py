"""One batch through a worker: read, check, run the head, and answer or refuse every request."""

import contextlib
import re
import time
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import DpsplitError
from dpsplit.edge import admission
from dpsplit.edge.compilation import compile_cached
from dpsplit.edge.load import LoadEstimator
from dpsplit.edge.reporting.exchange import Releases
from dpsplit.edge.reporting.worker_feed import WorkerFeed
from dpsplit.edge.secure_socket import Requests, SecureSocket
from dpsplit.edge.served_models import ServedModels
from dpsplit.edge.sessions import SessionTable
from dpsplit.edge.worker_messages import SetAnnouncement
from dpsplit.protocol.budget_messages import Grant
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.datagrams import (
    DEADLINE_MS,
    FEED_DEADLINE_S,
    IDLE_REASON_PATTERN,
    MAX_EDGE_LATENCY_MS,
    EdgeState,
    Kind,
    Status,
)
from dpsplit.protocol.signatures import Signed, Trust, verify_statement

_DEADLINE_MARGIN_S = 0.002
# A faster reply is never late through the edge's fault, however little time the network has left for it.
_MIN_LATE_LATENCY_MS = 50
_MAX_MISSING_PREFIX_COUNT = 16
_RELEASE_KIND = Kind.RELEASE.value  # NumPy takes ten times as long to compare with an enumeration's member
_NO_BODIES = np.zeros((0, 0), np.uint8)


@compile_cached
def _write_reply_headers(
    replies: Any,
    requests: Requests,
    indexes: NDArray[np.intp],
    statuses: NDArray[np.int64],
    sessions: Any,
    latest_version: int,
    statement_number: int,
    is_edge_stopping: bool,
    now_s: float,
    status_counts: NDArray[np.int64],
    latency_counts: NDArray[np.int64],
) -> int:
    """Add the releases to both counts, and return how many of them the edge has served late or refused for load."""
    missed_count = 0
    for position, index in enumerate(indexes):
        reply, request, session = replies[position], requests.headers[index], sessions[requests.session_ids[index]]
        status, latency_ms = statuses[index], int((now_s - requests.arrival_times_s[index]) * 1000)
        reply.kind, reply.sequence, reply.status = request.kind, request.sequence, status
        reply.edge_latency_ms = max(0, min(latency_ms, MAX_EDGE_LATENCY_MS))
        reply.covered_total, reply.latest_version = session.covered_total, latest_version
        reply.invited_round = session.invited_round
        reply.edge_state = EdgeState.STOPPING.value if is_edge_stopping else session.edge_state
        reply.statement_number = statement_number
        reply.offered_edge_key = session.offered_edge_key
        if request.kind == _RELEASE_KIND:
            status_counts[status] += 1
            latency_counts[reply.edge_latency_ms] += status == Status.OK.value
            is_late = latency_ms > max(request.remaining_ms, _MIN_LATE_LATENCY_MS)
            missed_count += is_late or status == Status.OVERLOADED.value
    return missed_count


class DetectionService:
    def __init__(
        self, secure_socket: SecureSocket, table: SessionTable, models: ServedModels, trust: Trust, feed: WorkerFeed
    ) -> None:
        self._socket = secure_socket
        self._table = table
        self._models = models
        self._trust = trust
        self._feed = feed
        self.load = LoadEstimator()
        self.announcement = SetAnnouncement(latest_version=0, is_offloading_stopped=False)
        self.missing_digest_prefixes: set[int] = set()
        self.flooding_session_ids: set[int] = set()
        self.promoted_session_ids: list[int] = []
        self.status_counts = np.zeros(len(Status), np.int64)
        self.latency_counts = np.zeros(MAX_EDGE_LATENCY_MS + 1, np.int64)

    def compile_kernels(self) -> None:
        """Call each compiled function of `serve_batch` without a request. Call this before any session is added."""
        requests = self._socket.receive_requests()
        indexes, session_ids, headers, _, body_sizes, _ = requests
        sessions, models = self._table.records, self._models.records
        statuses, _, _ = admission.check_requests(sessions, models, indexes, session_ids, headers, body_sizes, 0.0)
        admission.record_releases(sessions, indexes, session_ids, headers, 0.0)
        self._send_replies(requests, indexes, statuses)

    def serve_batch(self) -> int:
        """Answer everything that waits in the socket, and return the number of requests."""
        requests = self._socket.receive_requests()
        indexes, session_ids, headers, _, body_sizes, _ = requests
        if not len(indexes):
            return 0
        statuses, model_indexes, takeover_indexes = admission.check_requests(
            self._table.records, self._models.records, indexes, session_ids, headers, body_sizes, time.monotonic()
        )
        for index in takeover_indexes.tolist():
            self._feed.start_stream(int(session_ids[index]), int(headers["session_epoch"][index]))
            self.promoted_session_ids.append(int(session_ids[index]))
        is_release, is_valid = headers["kind"][indexes] == _RELEASE_KIND, statuses[indexes] == Status.OK.value
        is_admitted = is_release & is_valid & (not self.announcement.is_offloading_stopped)
        if not is_admitted.all():
            for index in indexes[is_valid & ~is_release & (body_sizes[indexes] > 0)].tolist():
                self._read_control_message(requests, index)
            if self.announcement.is_offloading_stopped:
                statuses[:] = Status.STOPPED
            self._record_refusals(requests, indexes[~is_valid | (is_release & ~is_admitted)], statuses)
            self._send_replies(requests, indexes[~is_admitted], statuses)
        if is_admitted.any():
            self._run_releases(requests, indexes[is_admitted], statuses, model_indexes)
        return len(indexes)

    def _read_control_message(self, requests: Requests, index: int) -> None:
        session_id, body = int(requests.session_ids[index]), requests.bodies[index, : requests.body_sizes[index]]
        if requests.headers["kind"][index] == Kind.HEARTBEAT.value:
            self._accept_grant(session_id, body.tobytes())
        elif re.fullmatch(IDLE_REASON_PATTERN, reason := body.tobytes()):
            self._table.set_idle_reason(session_id, reason.decode())

    def _accept_grant(self, session_id: int, body: bytes) -> None:
        """Raise the session's covered total. Any other grant leaves it as it is, which the reply shows."""
        session, covered_totals = self._table.sessions[session_id], self._table.records["covered_total"]
        with contextlib.suppress(DpsplitError):
            grant = verify_statement(decode_message(body, Signed), Grant, self._trust)
            if (grant.device_id, grant.incarnation) == (session.device_id, session.incarnation):
                covered_totals[session_id] = max(int(covered_totals[session_id]), grant.cumulative_total)

    def _record_refusals(self, requests: Requests, indexes: NDArray[np.intp], statuses: NDArray[np.int64]) -> None:
        for index in indexes.tolist():
            session_id, header, status = int(requests.session_ids[index]), requests.headers[index], statuses[index]
            if status == Status.UNKNOWN_MODEL.value and len(self.missing_digest_prefixes) < _MAX_MISSING_PREFIX_COUNT:
                self.missing_digest_prefixes.add(int(header["digest_prefix"]))
            if header["kind"] == _RELEASE_KIND:
                self._table.set_idle_reason(session_id, f"refused_{Status(status).name.lower()}")
            if self._table.records["request_count"][session_id] > admission.FLOOD_REQUEST_COUNT:
                self.flooding_session_ids.add(session_id)

    def _run_releases(
        self,
        requests: Requests,
        indexes: NDArray[np.intp],
        statuses: NDArray[np.int64],
        model_indexes: NDArray[np.int64],
    ) -> None:
        table, load, session_ids, models = self._table, self.load, requests.session_ids, self._models.records
        max_count = load.admit_releases(len(indexes), now_s := time.monotonic())
        deadlines_s = requests.arrival_times_s - _DEADLINE_MARGIN_S
        if load.is_saturated(now_s):
            deadlines_s += np.minimum(requests.headers["remaining_ms"][: len(deadlines_s)], DEADLINE_MS) / 1000
        else:
            deadlines_s += FEED_DEADLINE_S
        if len(indexes) > max_count:
            is_late = deadlines_s[indexes] < now_s
            is_served = admission.select_releases(table, session_ids[indexes], is_late, max_count=max_count)
            indexes = self._refuse_releases(requests, indexes, ~is_served, statuses, Status.OVERLOADED)
        spec_indexes = models["spec_index"][model_indexes]
        for positions in admission.split_into_chunks(
            table, session_ids[indexes], spec_indexes[indexes], max_chunk_size=load.compute_max_chunk_size()
        ):
            chunk = indexes[positions]
            is_late = deadlines_s[chunk] < time.monotonic() + len(chunk) * load.frame_duration_s
            if len(chunk := self._refuse_releases(requests, chunk, is_late, statuses, Status.DEADLINE)):
                self._run_chunk(requests, chunk, statuses, model_indexes)

    def _refuse_releases(
        self,
        requests: Requests,
        indexes: NDArray[np.intp],
        is_refused: NDArray[np.bool_],
        statuses: NDArray[np.int64],
        status: Status,
    ) -> NDArray[np.intp]:
        """Return the indexes of the other releases."""
        if not is_refused.any():
            return indexes
        statuses[indexes[is_refused]] = status
        self._send_replies(requests, indexes[is_refused], statuses)
        return indexes[~is_refused]

    def _run_chunk(
        self, requests: Requests, chunk: NDArray[np.intp], statuses: NDArray[np.int64], model_indexes: NDArray[np.int64]
    ) -> None:
        """No release is evidence twice: a retry gets its stored reply, and a reordered release an empty one."""
        models, headers = self._models.records, requests.headers
        spec = self._models.specs[models["spec_index"][model_indexes[chunk[0]]]]
        arrivals = admission.record_releases(
            self._table.records, chunk, requests.session_ids, headers, time.monotonic()
        )

        def gather_releases(indexes: NDArray[np.intp]) -> Releases:
            return Releases(
                session_ids=requests.session_ids[indexes],
                sequences=headers["sequence"][indexes].astype(np.int64),
                timestamps_ms=headers["timestamp_ms"][indexes].astype(np.int64),
                costs=headers["cost"][indexes].astype(np.int64),
                versions=models["version"][model_indexes[indexes]],
                is_counted=headers["session_epoch"][indexes] > 0,
                payloads=requests.bodies[indexes, : spec.layout.max_payload_size_bytes],
            )

        if len(newest := chunk[arrivals == admission.NEWEST]):
            replies, reply_sizes = self._feed.process_releases(gather_releases(newest), spec)
            self._send_replies(requests, newest, statuses, replies, reply_sizes)
            self.load.record_chunk(len(newest))
        if len(newest) < len(chunk):
            older = chunk[arrivals != admission.NEWEST]
            reordered = gather_releases(chunk[arrivals == admission.REORDERED])
            self._feed.replies.add_empty_replies(reordered.session_ids, reordered.sequences)
            replies, reply_sizes, is_stored = self._feed.replies.find_replies(
                requests.session_ids[older], headers["sequence"][older].astype(np.int64)
            )
            is_repeated = arrivals[arrivals != admission.NEWEST] == admission.REPEATED
            statuses[older[is_repeated & ~is_stored]] = Status.DEADLINE
            self._send_replies(requests, older, statuses, replies, reply_sizes)
            self._feed.add_reordered_releases(reordered)

    def _send_replies(
        self,
        requests: Requests,
        indexes: NDArray[np.intp],
        statuses: NDArray[np.int64],
        bodies: NDArray[np.uint8] = _NO_BODIES,
        body_sizes: NDArray[np.int64] | None = None,
    ) -> None:
        """`statuses` has one item per request of the batch, and the bodies have one per item of `indexes`."""
        self.load.missed_count += _write_reply_headers(
            self._socket.reply_headers,
            requests,
            indexes,
            statuses,
            self._table.records,
            self.announcement.latest_version,
            self.announcement.statement_number,
            self.announcement.is_edge_stopping,
            time.monotonic(),
            self.status_counts,
            self.latency_counts,
        )
        self._socket.send_replies(
            indexes, bodies, np.zeros(len(indexes), np.int64) if body_sizes is None else body_sizes
        )
