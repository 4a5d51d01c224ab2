"""A worker's heads, and each session's history under them."""

import itertools

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.edge_head import MAX_GAP_MS, EdgeHead, get_head_digest
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.edge.sessions import MAX_SESSION_COUNT, SessionTable
from dpsplit.protocol.datagrams import get_digest_prefix

MAX_MODEL_COUNT = 16


class Inference:
    """Versions that share their head's weights share one head, so a round's new version keeps every history."""

    def __init__(self, graphs: Graphs, table: SessionTable) -> None:
        self._graphs = graphs
        self._table = table
        self._numbers = itertools.count(1)
        self._heads: dict[int, tuple[bytes, EdgeHead]] = {}
        self._head_numbers_by_prefix: dict[int, int] = {}
        # One set of graphs gives every head the same sizes.
        self.payload_size = 0
        self._states = np.zeros((0, 0), np.uint8)
        self.latest_replies = np.zeros((0, 0), np.uint8)

    def add_model(self, model: Model) -> None:
        head_digest = get_head_digest(model)
        number = next((number for number, (digest, _) in self._heads.items() if digest == head_digest), None)
        if number is None:
            number, head = next(self._numbers), EdgeHead(self._graphs, model)
            self._heads[number] = head_digest, head
            if not self.payload_size:
                self.payload_size = head.payload_size
                self._states = np.zeros((MAX_SESSION_COUNT, len(head.initial_state)), np.uint8)
                self.latest_replies = np.zeros((MAX_SESSION_COUNT, head.reply_size), np.uint8)
        prefix = get_digest_prefix(model.digest)
        entries = [entry for entry in self._head_numbers_by_prefix.items() if entry[0] != prefix]
        self._head_numbers_by_prefix = dict([*entries, (prefix, number)][-MAX_MODEL_COUNT:])
        self._heads = {number: self._heads[number] for number in self._head_numbers_by_prefix.values()}

    def get_head_numbers(self, digest_prefixes: NDArray[np.uint64]) -> NDArray[np.int64]:
        """Return the number of each model's head, or 0 where the worker does not hold the model."""
        get_number = self._head_numbers_by_prefix.get
        return np.array([get_number(prefix, 0) for prefix in digest_prefixes.tolist()], np.int64)

    def run_head(
        self, head_number: int, session_ids: NDArray[np.intp], headers: NDArray[np.void], payloads: NDArray[np.uint8]
    ) -> NDArray[np.uint8]:
        """Return the replies to releases of distinct sessions.

        A retried or reordered release is answered from the current history and does not change it, so that no release
        is counted as evidence twice.
        """
        table, (_, head) = self._table, self._heads[head_number]
        timestamps_ms = headers["timestamp_ms"].astype(np.int64)
        gaps_ms = np.abs(timestamps_ms.astype(np.float64) - table.last_timestamp_ms[session_ids])
        states = self._states.take(session_ids, axis=0)
        has_no_history = table.head_number[session_ids] != head_number
        states[has_no_history], gaps_ms[has_no_history] = head.initial_state, MAX_GAP_MS
        replies = head.compute_replies(
            payloads,
            headers["cost"].astype(np.int64),
            np.minimum(gaps_ms, MAX_GAP_MS).astype(np.float32),
            table.is_fixed_camera[session_ids],
            states,
        )
        is_new = headers["sequence"] > table.last_sequence[session_ids]
        selection = slice(None) if is_new.all() else is_new
        new_ids = session_ids[selection]
        self._states[new_ids] = states[selection]
        self.latest_replies[new_ids] = replies[selection]
        table.has_new_reply[new_ids] = True
        table.head_number[new_ids] = head_number
        table.last_sequence[new_ids] = headers["sequence"][selection]
        table.last_spend[new_ids] = headers["cumulative_spend"][selection]
        table.last_timestamp_ms[new_ids] = timestamps_ms[selection]
        return replies
