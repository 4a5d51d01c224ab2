"""One batch through a worker: read and check the requests, run a chunk through the head, and answer or refuse.

Compiled passes do the work for each frame. Python sees only the rare events: a takeover, a grant, an invalid request.
"""

import contextlib
import re
import time

import msgspec
import numpy as np

from dpsplit.common.compilation import bind_arguments
from dpsplit.common.errors import DpsplitError
from dpsplit.counts.reporting.worker_feed import WorkerFeed
from dpsplit.edge import admission, batch_kernel, request_queue
from dpsplit.edge.load import LoadEstimator
from dpsplit.edge.scheduling import SchedulerArrays
from dpsplit.edge.secure_socket import REQUEST_HEADER_BYTES, SecureSocket
from dpsplit.edge.served_models import ServedModels
from dpsplit.edge.sessions import SessionTable
from dpsplit.edge.worker_messages import LoadModel, SetAnnouncement
from dpsplit.protocol.budget_messages import Grant
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.datagrams import (
    IDLE_REASON_PATTERN,
    MAX_EDGE_LATENCY_MS,
    REQUEST_STRUCT,
    Kind,
    RequestHeader,
    Status,
)
from dpsplit.protocol.signatures import Signed, Trust, verify_statement

_MAX_MISSING_PREFIX_COUNT = 16


class DetectionService:
    def __init__(self, secure_socket: SecureSocket, table: SessionTable, trust: Trust, feed: WorkerFeed) -> None:
        self._table = table
        self._trust = trust
        self._feed = feed
        self._models = ServedModels()
        self._queue = request_queue.create_queue()
        self.load = LoadEstimator()
        self.waiting_count = 0  # releases that a later batch serves
        self.missing_digest_prefixes: set[int] = set()
        self.flooding_session_ids: set[int] = set()
        self.promoted_session_ids: list[int] = []
        self.status_counts = np.zeros(len(Status), np.int64)
        self.latency_counts = np.zeros(MAX_EDGE_LATENCY_MS + 1, np.int64)
        self._arrays = batch_kernel.BatchArrays(
            secure=secure_socket.secure_arrays,
            scheduler=SchedulerArrays(self._queue, table.records, self._models.records, feed.chunk),
            announcement=np.zeros(1, batch_kernel.ANNOUNCEMENT_DTYPE),
            replies=feed.output.replies,
            reply_sizes=feed.output.reply_sizes,
            recent_replies=feed.replies,
            status_counts=self.status_counts,
            latency_counts=self.latency_counts,
        )
        self._start_batch = bind_arguments(batch_kernel.start_batch, self._arrays)
        self._finish_batch = bind_arguments(batch_kernel.finish_batch, self._arrays)

    def add_model(self, model: LoadModel) -> None:
        self._models.add_model(model)
        self._feed.add_spec(model.spec)
        self._arrays = self._arrays._replace(scheduler=self._arrays.scheduler._replace(models=self._models.records))
        self._start_batch = bind_arguments(batch_kernel.start_batch, self._arrays)

    def set_announcement(self, announcement: SetAnnouncement) -> None:
        self._arrays.announcement[0] = msgspec.structs.astuple(announcement)

    def serve_batch(self) -> int:
        """Return the number of new requests. Call this again at once while `waiting_count` is positive."""
        load = self.load
        now_s = time.monotonic()
        frame_duration_s = 1 / load.compute_max_frame_rate(now_s)
        request_count, live_count, event_count, chunk_size, spec_index, longest_wait_s = self._start_batch(
            now_s, time.time(), frame_duration_s, load.max_chunk_size, load.max_wait_s, load.is_saturated(now_s)
        )
        if event_count:
            self._handle_events(event_count)
        if chunk_size:
            self._feed.process_chunk(chunk_size, self._models.specs[spec_index])
        release_count, missed_count, self.waiting_count = self._finish_batch(time.monotonic())
        load.record_chunk(chunk_size, release_count, missed_count)
        load.record_backlog(longest_wait_s, now_s)
        load.record_queue(self.waiting_count, live_count - chunk_size, now_s)
        return request_count

    def _handle_events(self, event_count: int) -> None:
        queue = self._queue
        for kind, slot in queue.events[:event_count].tolist():
            entry = queue.entries[slot]
            session_id = int(entry["session_id"])
            header = RequestHeader._make(REQUEST_STRUCT.unpack_from(queue.plaintexts[slot]))
            if kind == request_queue.TAKEOVER_EVENT:
                self._feed.start_stream(session_id, header.session_epoch)
                self.promoted_session_ids.append(session_id)
            elif kind == request_queue.MESSAGE_EVENT:
                body = queue.plaintexts[slot, REQUEST_HEADER_BYTES:][: entry["body_bytes"]]
                self._read_control_message(session_id, header, body.tobytes())
            elif kind == request_queue.REFUSAL_EVENT:
                self._record_refusal(session_id, header, Status(entry["status"]))
            elif header.session_epoch:
                version = int(entry["model_version"])
                self._feed.add_reordered_release(session_id, header.sequence, header.timestamp_ms, header.cost, version)

    def _read_control_message(self, session_id: int, header: RequestHeader, body: bytes) -> None:
        if header.kind == Kind.HEARTBEAT:
            self._accept_grant(session_id, body)
        elif re.fullmatch(IDLE_REASON_PATTERN, body):
            self._table.set_idle_reason(session_id, body.decode())

    def _accept_grant(self, session_id: int, body: bytes) -> None:
        """Raise the session's covered total. Any other grant leaves it as it is, which the reply shows."""
        session, covered_totals = self._table.sessions[session_id], self._table.records["covered_total"]
        with contextlib.suppress(DpsplitError):
            grant = verify_statement(decode_message(body, Signed), Grant, self._trust)
            if (grant.device_id, grant.incarnation) == (session.device_id, session.incarnation):
                covered_totals[session_id] = max(int(covered_totals[session_id]), grant.cumulative_total)

    def _record_refusal(self, session_id: int, header: RequestHeader, status: Status) -> None:
        if status is Status.UNKNOWN_MODEL and len(self.missing_digest_prefixes) < _MAX_MISSING_PREFIX_COUNT:
            self.missing_digest_prefixes.add(header.digest_prefix)
        if header.kind == Kind.RELEASE:
            self._table.set_idle_reason(session_id, f"refused_{status.name.lower()}")
        if self._table.records["request_count"][session_id] > admission.FLOOD_REQUEST_COUNT:
            self.flooding_session_ids.add(session_id)
