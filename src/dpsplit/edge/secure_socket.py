"""The edge's end of every datagram session of one worker: authentication, replay protection and encryption."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.edge.batch_cipher import NONCE_BYTES, create_context, decrypt_row, encrypt_row, free_context
from dpsplit.edge.batch_socket import BatchSocket
from dpsplit.edge.compilation import compile_cached
from dpsplit.edge.sessions import MAX_SESSION_COUNT
from dpsplit.protocol.datagrams import (
    EDGE_COUNTER_BIT,
    ENVELOPE_DTYPE,
    NONCE_PREFIX,
    PROTOCOL_VERSION,
    REPLAY_WINDOW_SIZE,
    REPLY_DTYPE,
    REQUEST_DTYPE,
    TAG_BYTES,
)

_OVERHEAD_BYTES = ENVELOPE_DTYPE.itemsize + TAG_BYTES
_MIN_REQUEST_BYTES = _OVERHEAD_BYTES + REQUEST_DTYPE.itemsize
_REPLY_HEADER_BYTES = REPLY_DTYPE.itemsize
_KEY_DTYPE = np.dtype([("context", np.intp), ("highest_counter", np.int64), ("counter_bits", np.int64)])


class Requests(NamedTuple):
    """A batch's datagrams, one per row. The rows in `indexes` are authentic, and valid until the next batch."""

    indexes: NDArray[np.intp]
    session_ids: NDArray[np.intp]
    headers: NDArray[np.void]
    bodies: NDArray[np.uint8]
    body_sizes: NDArray[np.int64]
    arrival_times_s: NDArray[np.float64]


def _view_records(rows: NDArray[np.uint8], offset: int, dtype: np.dtype[np.void]) -> NDArray[np.void]:
    return rows[:, offset : offset + dtype.itemsize].view(dtype)[:, 0]


@compile_cached
def add_to_window(highest: int, bits: int, number: Any) -> tuple[bool, int]:
    """Return whether `number` is new, and the window's next bits. Bit i is set if `highest - i` has been seen.

    A number below the window counts as seen.
    """
    age = highest - number
    if age < 0:
        return True, (bits << -age if -age < REPLAY_WINDOW_SIZE else 0) | 1
    if age >= REPLAY_WINDOW_SIZE or bits >> age & 1:
        return False, bits
    return True, bits | 1 << age


@compile_cached
def _decrypt_requests(
    keys: Any, rows: NDArray[np.uint8], envelopes: Any, sizes: NDArray[np.int64], scratch: NDArray[np.int32]
) -> NDArray[np.intp]:
    is_authentic = np.zeros(len(sizes), np.bool_)
    for index, size in enumerate(sizes):
        envelope = envelopes[index]
        if size < _MIN_REQUEST_BYTES or envelope.protocol_version != PROTOCOL_VERSION:
            continue
        if envelope.session_id >= len(keys) or envelope.counter >= EDGE_COUNTER_BIT:
            continue
        key, counter = keys[envelope.session_id], np.int64(envelope.counter)
        is_new, bits = add_to_window(key.highest_counter, key.counter_bits, counter)
        if key.context and is_new and decrypt_row(key.context, rows[index], size - _OVERHEAD_BYTES, scratch):
            key.highest_counter, key.counter_bits = max(key.highest_counter, counter), bits
            is_authentic[index] = True
    return is_authentic.nonzero()[0]


@compile_cached
def _encrypt_replies(
    keys: Any,
    indexes: NDArray[np.intp],
    request_envelopes: Any,
    bodies: NDArray[np.uint8],
    body_sizes: NDArray[np.int64],
    rows: NDArray[np.uint8],
    envelopes: Any,
    scratch: NDArray[np.int32],
) -> NDArray[np.int64]:
    sizes = np.zeros(len(indexes), np.int64)
    for position, index in enumerate(indexes):
        envelopes[position] = request_envelopes[index]
        envelope, row, size = envelopes[position], rows[position], _REPLY_HEADER_BYTES + body_sizes[position]
        envelope.counter |= EDGE_COUNTER_BIT
        for offset in range(body_sizes[position]):
            row[NONCE_BYTES + _REPLY_HEADER_BYTES + offset] = bodies[position, offset]
        if encrypt_row(keys[envelope.session_id].context, row, size, scratch):
            sizes[position] = size + _OVERHEAD_BYTES
    return sizes


class SecureSocket:
    def __init__(self, host: str, port: int) -> None:
        self._socket = BatchSocket(host, port)
        self.sockets = self._socket.sockets
        self._keys, self._scratch = np.zeros(MAX_SESSION_COUNT, _KEY_DTYPE), np.zeros(1, np.int32)
        incoming_rows, outgoing_rows = self._socket.incoming_rows, self._socket.outgoing_rows
        self._request_envelopes = _view_records(incoming_rows, len(NONCE_PREFIX), ENVELOPE_DTYPE)
        self._request_headers = _view_records(incoming_rows, NONCE_BYTES, REQUEST_DTYPE)
        self._request_bodies = incoming_rows[:, NONCE_BYTES + REQUEST_DTYPE.itemsize :]
        self._reply_envelopes = _view_records(outgoing_rows, len(NONCE_PREFIX), ENVELOPE_DTYPE)
        self.reply_headers = _view_records(outgoing_rows, NONCE_BYTES, REPLY_DTYPE)

    def add_key(self, session_id: int, key: bytes) -> None:
        self.remove_key(session_id)
        self._keys[session_id] = create_context(key), 0, 1  # counters start at 1

    def remove_key(self, session_id: int) -> None:
        free_context(int(self._keys["context"][session_id]))
        self._keys["context"][session_id] = 0

    def receive_requests(self) -> Requests:
        """Read every queued datagram, and drop those that are short, unauthentic, replayed or of no session."""
        lengths, arrival_times_s = self._socket.receive_batch()
        sizes, envelopes = lengths.astype(np.int64), self._request_envelopes
        return Requests(
            indexes=_decrypt_requests(self._keys, self._socket.incoming_rows, envelopes, sizes, self._scratch),
            session_ids=envelopes["session_id"][: len(sizes)].astype(np.intp),
            headers=self._request_headers,
            bodies=self._request_bodies,
            body_sizes=sizes - _MIN_REQUEST_BYTES,
            arrival_times_s=arrival_times_s,
        )

    def send_replies(self, indexes: NDArray[np.intp], bodies: NDArray[np.uint8], body_sizes: NDArray[np.int64]) -> None:
        """Answer the request `indexes[i]` with `reply_headers[i]` and `bodies[i]`. Each gets at most one reply.

        A reply's nonce is its request's with the edge's bit set. The replay window accepts a counter once, so no nonce
        repeats under a key.
        """
        rows, envelopes = self._socket.outgoing_rows, self._reply_envelopes
        sizes = _encrypt_replies(
            self._keys, indexes, self._request_envelopes, bodies, body_sizes, rows, envelopes, self._scratch
        )
        self._socket.send_batch(indexes, sizes)
