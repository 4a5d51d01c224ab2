"""The product's head without its transport and its feed, for the competing servers."""

from dpsplit.counts.tracking.head import Head, compile_head
from dpsplit.detector.model import load_packaged_model
from dpsplit.protocol.datagrams import (
    MAX_SESSION_COUNT,
    REPLY_STRUCT,
    REQUEST_STRUCT,
    Kind,
    ReplyHeader,
    RequestHeader,
    Status,
)

from edge_load.workload import REORDERED_KIND, reset_session, run_head


class HeadService:
    def __init__(self) -> None:
        self._spec, self._head = load_packaged_model().spec, Head(MAX_SESSION_COUNT)
        self._last_sequences: dict[int, int] = {}
        compile_head(self._spec)

    def answer_releases(self, session_ids: list[int], plaintexts: list[bytes]) -> list[bytes]:
        """A session's identifier is its device's index. A trial's first release has the timestamp 0."""
        headers = [RequestHeader._make(REQUEST_STRUCT.unpack_from(plaintext)) for plaintext in plaintexts]
        indexes = []
        for index, (session_id, header) in enumerate(zip(session_ids, headers, strict=True)):
            if not header.timestamp_ms or session_id not in self._last_sequences:
                reset_session(self._head, session_id, header.sequence)
                self._last_sequences[session_id] = 0
            if header.sequence > self._last_sequences[session_id]:
                self._last_sequences[session_id] = header.sequence
                indexes.append(index)
        rows = [(session_ids[index], headers[index], plaintexts[index][REQUEST_STRUCT.size :]) for index in indexes]
        bodies = dict(
            zip(indexes, run_head(self._head, self._spec, *zip(*rows, strict=True)) if rows else (), strict=True)
        )
        # HTTP connections can reorder a device's releases.
        kinds = [Kind.RELEASE if index in bodies else REORDERED_KIND for index in range(len(headers))]
        return [
            REPLY_STRUCT.pack(*ReplyHeader(kind, header.sequence, Status.OK, 0, 0, 0, 0)) + bodies.get(index, b"")
            for index, (kind, header) in enumerate(zip(kinds, headers, strict=True))
        ]
