"""The product's batching and history code without its transport, for the servers that the edge is compared with."""

from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.edge import admission
from dpsplit.edge.inference import Inference
from dpsplit.edge.sessions import SessionTable
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME
from dpsplit.protocol.datagrams import REPLY_STRUCT, REQUEST_DTYPE, Kind, Status

import numpy as np


class HeadService:
    def __init__(self) -> None:
        self.table = SessionTable()
        self._inference = Inference(load_graphs(), self.table)
        self._inference.add_model(load_packaged_model(DEFAULT_PROFILE_NAME))
        self._dtype = np.dtype([("header", REQUEST_DTYPE), ("payload", "u1", self._inference.payload_size)])

    def answer_releases(self, session_ids: np.ndarray, plaintexts: list[bytes]) -> list[bytes]:
        records = np.frombuffer(b"".join(plaintexts), self._dtype)
        headers, replies = records["header"], [b""] * len(records)
        restarted_ids = session_ids[headers["sequence"] == 1]  # a new trial reuses the identifiers
        self.table.head_number[restarted_ids] = self.table.last_sequence[restarted_ids] = 0
        for chunk in admission.split_into_chunks(
            self.table, session_ids, np.ones_like(session_ids), max_chunk_size=admission.MAX_CHUNK_SIZE
        ):
            is_reordered = (headers["sequence"][chunk] <= self.table.last_sequence[session_ids[chunk]]).tolist()
            bodies = self._inference.run_head(1, session_ids[chunk], headers[chunk], records["payload"][chunk])
            sequences = headers["sequence"][chunk].tolist()
            for index, sequence, flag, body in zip(chunk.tolist(), sequences, is_reordered, bodies, strict=True):
                # HTTP connections can reorder a device's releases. The last field marks those outside the history.
                replies[index] = REPLY_STRUCT.pack(Kind.RELEASE, sequence, Status.OK, 0, 0, 0, flag) + body.tobytes()
        return replies
