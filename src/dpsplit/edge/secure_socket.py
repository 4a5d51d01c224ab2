"""The edge's end of every datagram session of one worker: authentication, replay protection, addresses and encryption.

Replies go to the source of a session's highest counter, so a session follows its device to another address, and a
delayed datagram does not lead it back. Each new address gets a random token, which only replies to that address carry.
A request that does not echo the token may have a forged source, so its reply must be no larger than itself.
"""

import itertools
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.edge_compilation import compile_inline, copy_items
from dpsplit.counts.tracking.compilation import Array, Record
from dpsplit.counts.tracking.records import build_dtype
from dpsplit.counts.tracking.vector import prefetch_bytes
from dpsplit.edge import batch_cipher, batch_socket
from dpsplit.edge.batch_cipher import NONCE_BYTES
from dpsplit.edge.batch_socket import ROUTE_DTYPE, BatchSocket, SocketArrays
from dpsplit.protocol.datagrams import (
    EDGE_COUNTER_BIT,
    ENVELOPE_DTYPE,
    MAX_SESSION_COUNT,
    NONCE_PREFIX,
    PROTOCOL_VERSION,
    REPLAY_WINDOW_SIZE,
    REPLY_DTYPE,
    REQUEST_DTYPE,
    TAG_BYTES,
)

REQUEST_HEADER_BYTES = REQUEST_DTYPE.itemsize
_REPLY_HEADER_BYTES = REPLY_DTYPE.itemsize
_OVERHEAD_BYTES = ENVELOPE_DTYPE.itemsize + TAG_BYTES
_TOKEN_COUNT = 2**16 - 1  # a device starts with the token 0, which is never valid
_PEER_DTYPE = build_dtype(
    context=np.intp,  # 0 without a session
    key_number=np.int64,  # differs between the sessions that have had this identifier, and is 0 without one
    highest_counter=np.int64,
    counter_bits=np.int64,
    address_token=np.int64,
    route=ROUTE_DTYPE,
)


class SecureArrays(NamedTuple):
    socket: SocketArrays
    peers: Array  # by session
    request_envelopes: Array  # this and the next two are views of the socket's rows
    reply_envelopes: Array
    reply_headers: Array
    scratch: Array


def view_records(rows: NDArray[Any], offset: int, dtype: np.dtype[np.void]) -> NDArray[np.void]:
    return rows[:, offset : offset + dtype.itemsize].view(dtype)[:, 0]


class SecureSocket(BatchSocket):
    def __init__(self, host: str, port: int) -> None:
        super().__init__(host, port)
        self._peers = np.zeros(MAX_SESSION_COUNT, _PEER_DTYPE)
        self._key_numbers = itertools.count(1)
        self.secure_arrays = SecureArrays(
            self.arrays,
            self._peers,
            request_envelopes=view_records(self.arrays.incoming_rows, len(NONCE_PREFIX), ENVELOPE_DTYPE),
            reply_envelopes=view_records(self.arrays.outgoing_rows, len(NONCE_PREFIX), ENVELOPE_DTYPE),
            reply_headers=view_records(self.arrays.outgoing_rows, NONCE_BYTES, REPLY_DTYPE),
            scratch=np.zeros(1, np.int32),
        )

    def add_key(self, session_id: int, key: bytes) -> None:
        self.remove_key(session_id)
        # Counters start at 1, so the counter 0 counts as seen.
        self._peers[session_id] = batch_cipher.create_context(key), next(self._key_numbers), 0, 1, 0, 0

    def remove_key(self, session_id: int) -> None:
        peer = self._peers[session_id]
        batch_cipher.free_context(int(peer["context"]))
        peer["context"] = peer["key_number"] = 0


@compile_inline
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


@compile_inline
def _follow_source(peer: Record, route: Array, scratch: Array) -> None:
    if not batch_socket.have_same_source(peer.route, route):
        is_random = batch_cipher.fill_random_bytes(np.intp(scratch.ctypes.data), scratch.itemsize) == 1
        if not is_random:
            raise RuntimeError("OpenSSL's random generator has failed")
        peer.address_token = 1 + scratch[0] % _TOKEN_COUNT
    copy_items(peer.route, route)


@compile_inline
def prefetch_cipher(arrays: SecureArrays, index: int) -> None:
    """Start to load what `open_request` needs for an incoming row."""
    session_id = arrays.request_envelopes[index].session_id % MAX_SESSION_COUNT
    prefetch_bytes(arrays.peers[session_id].context, batch_cipher.CONTEXT_SPAN_BYTES)


@compile_inline
def open_request(arrays: SecureArrays, index: int) -> int:
    """Decrypt an incoming row. Return the plaintext's size, or 0 for a short, unauthentic or replayed datagram."""
    row = arrays.socket.incoming_rows[index]
    envelope = arrays.request_envelopes[index]
    size_bytes = arrays.socket.incoming_headers[index].length - _OVERHEAD_BYTES
    if size_bytes < REQUEST_HEADER_BYTES or envelope.protocol_version != PROTOCOL_VERSION:
        return 0
    if envelope.session_id >= len(arrays.peers) or envelope.counter >= EDGE_COUNTER_BIT:
        return 0
    peer = arrays.peers[envelope.session_id]
    counter = np.int64(envelope.counter)
    is_new, bits = add_to_window(peer.highest_counter, peer.counter_bits, counter)
    if not (peer.context and is_new and batch_cipher.decrypt_row(peer.context, row, size_bytes, arrays.scratch)):
        return 0
    peer.counter_bits = bits
    if counter > peer.highest_counter:
        peer.highest_counter = counter
        _follow_source(peer, arrays.socket.incoming[index].route, arrays.scratch)
    return int(size_bytes)


@compile_inline
def is_reply_allowed(peer: Record, request: Record, request_body_bytes: int, reply_body_bytes: int) -> bool:
    is_smaller = _REPLY_HEADER_BYTES + reply_body_bytes <= REQUEST_HEADER_BYTES + request_body_bytes
    return bool(is_smaller or request.address_token == peer.address_token)


@compile_inline
def start_reply(arrays: SecureArrays, session_id: int, counter: int, body: Array) -> int:
    """Return an index into `reply_headers`. The caller fills that header, and then calls `seal_reply`.

    A reply's nonce is its request's with the edge's bit set. The replay window accepts a counter once, so no nonce
    repeats under a key as long as each request gets at most one reply, under the key of its own session.
    """
    peer = arrays.peers[session_id]
    index = batch_socket.add_datagram(arrays.socket, peer.route[:], _OVERHEAD_BYTES + _REPLY_HEADER_BYTES + len(body))
    envelope = arrays.reply_envelopes[index]
    envelope.protocol_version = PROTOCOL_VERSION
    envelope.session_id = session_id
    envelope.counter = counter | EDGE_COUNTER_BIT
    arrays.reply_headers[index].address_token = peer.address_token
    copy_items(arrays.socket.outgoing_rows[index, NONCE_BYTES + _REPLY_HEADER_BYTES :], body)
    return index


@compile_inline
def seal_reply(arrays: SecureArrays, index: int) -> None:
    size_bytes = arrays.socket.outgoing[index].length - _OVERHEAD_BYTES
    context = arrays.peers[arrays.reply_envelopes[index].session_id].context
    if not batch_cipher.encrypt_row(context, arrays.socket.outgoing_rows[index], size_bytes, arrays.scratch):
        raise RuntimeError("OpenSSL has failed to encrypt a reply")
