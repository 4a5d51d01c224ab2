"""One UDP socket for all sessions of a process of precomputed devices, which it encrypts and sends in batches.

It stands in for `DatagramChannel`, and has the same datagrams. The socket is not connected, so a device gets no "port
unreachable" error, and notices a killed edge as it would a dead host: by its silence.
"""

import asyncio
import functools
import socket
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.compilation import build_cached_compiler
from dpsplit.edge.batch_cipher import NONCE_BYTES, create_context, decrypt_row, encrypt_row, free_context
from dpsplit.edge.batch_socket import MAX_CALL_SIZE, MessageBuffers
from dpsplit.protocol.datagrams import (
    EDGE_COUNTER_BIT,
    ENVELOPE_DTYPE,
    MAX_DATAGRAM_BYTES,
    NONCE_PREFIX,
    PROTOCOL_VERSION,
    TAG_BYTES,
    ReplayWindow,
)
from dpsplit.protocol.messages import SessionTicket
from dpsplit.transport.udp_sockets import enlarge_buffers

_BUFFER_BYTES = 2**22
_ENVELOPE_START = len(NONCE_PREFIX)
_OVERHEAD_BYTES = ENVELOPE_DTYPE.itemsize + TAG_BYTES
_MAX_PLAINTEXT_BYTES = MAX_DATAGRAM_BYTES - _OVERHEAD_BYTES
# The columns of a session's row. `_PEER` is the first word of a `sockaddr_in`: the family, the port and the address.
_CONTEXT, _PEER, _SESSION_ID, _COUNTER = range(4)
_FAMILY_BITS = 0xFFFF  # of that word; a session's key has its identifier in their place

_compile = build_cached_compiler(["edge/batch_cipher.py", "protocol/datagrams.py"])
_resolve_host = functools.cache(socket.gethostbyname)


@_compile
def _encrypt_messages(
    sessions: NDArray[np.int64],
    indexes: NDArray[np.int64],
    sizes: NDArray[np.int64],
    content: NDArray[np.uint8],
    rows: NDArray[np.uint8],
    row_sizes: NDArray[np.uint64],
    addresses: NDArray[np.int64],
) -> None:
    """Make row i the datagram of the next `sizes[i]` bytes of `content`, for the session `indexes[i]`."""
    scratch = np.empty(1, np.int32)
    start = 0
    for position in range(len(indexes)):
        session = sessions[indexes[position]]
        row = rows[position]
        size = sizes[position]
        session[_COUNTER] += 1
        envelope = row[_ENVELOPE_START:NONCE_BYTES].view(ENVELOPE_DTYPE)[0]
        envelope["protocol_version"] = PROTOCOL_VERSION
        envelope["session_id"] = session[_SESSION_ID]
        envelope["counter"] = session[_COUNTER]
        for offset in range(size):
            row[np.uint64(NONCE_BYTES + offset)] = content[np.uint64(start + offset)]
        start += size
        if not encrypt_row(session[_CONTEXT], row, size, scratch):
            raise RuntimeError("OpenSSL cannot encrypt a datagram")
        row_sizes[position] = size + _OVERHEAD_BYTES
        addresses[position, 0] = session[_PEER]


@_compile
def _decrypt_messages(
    sessions: NDArray[np.int64],
    sorted_keys: NDArray[np.int64],
    sorted_indexes: NDArray[np.int64],
    rows: NDArray[np.uint8],
    row_sizes: NDArray[np.uint32],
    addresses: NDArray[np.int64],
    count: int,
    content: NDArray[np.uint8],
    messages: NDArray[np.int64],
) -> int:
    """Append each authentic reply to `content`, and its session, counter and end to `messages`. Return their count."""
    scratch = np.empty(1, np.int32)
    message_count = 0
    end = 0
    for position in range(count):
        row = rows[position]
        size = row_sizes[position] - _OVERHEAD_BYTES
        envelope = row[_ENVELOPE_START:NONCE_BYTES].view(ENVELOPE_DTYPE)[0]
        key = addresses[position, 0] & ~_FAMILY_BITS | envelope["session_id"]
        key_index = np.searchsorted(sorted_keys, key)
        if size < 0 or key_index == len(sorted_keys) or sorted_keys[key_index] != key:
            continue
        index = sorted_indexes[key_index]
        if envelope["counter"] & EDGE_COUNTER_BIT and decrypt_row(sessions[index, _CONTEXT], row, size, scratch):
            for offset in range(size):
                content[np.uint64(end + offset)] = row[np.uint64(NONCE_BYTES + offset)]
            end += size
            messages[0, message_count] = index
            messages[1, message_count] = envelope["counter"] ^ EDGE_COUNTER_BIT
            messages[2, message_count] = end
            message_count += 1
    return message_count


class SharedChannel:
    """One session. A message leaves with the others of the event loop's present iteration."""

    __slots__ = ("_socket", "index", "key", "on_message", "replay_window")

    def __init__(
        self, shared_socket: "SharedSocket", index: int, key: int, on_message: Callable[[bytes], None]
    ) -> None:
        self._socket = shared_socket
        self.index = index  # negative once the channel is closed
        self.key = key
        self.on_message = on_message
        self.replay_window = ReplayWindow()

    def send_message(self, plaintext: bytes) -> None:
        if len(plaintext) > _MAX_PLAINTEXT_BYTES:
            raise ValueError(f"plaintext must have at most {_MAX_PLAINTEXT_BYTES} bytes, got {len(plaintext)}")
        if self.index >= 0:
            shared_socket = self._socket
            if not shared_socket.unsent_indexes:
                shared_socket.loop.call_soon(shared_socket.send_messages)
            shared_socket.unsent_indexes.append(self.index)
            shared_socket.unsent_plaintexts.append(plaintext)

    def change_address(self, address_number: int) -> None:
        self._socket.change_address(address_number)

    def close(self) -> None:
        if self.index >= 0:
            self._socket.close_channel(self)


class SharedSocket:
    """Construct it inside the event loop, after the fork."""

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self.unsent_indexes: list[int] = []
        self.unsent_plaintexts: list[bytes] = []
        self._incoming = MessageBuffers()
        self._outgoing = MessageBuffers()
        self._outgoing_sizes = self._outgoing.vectors["length"]
        self._content = np.empty(MAX_CALL_SIZE * MAX_DATAGRAM_BYTES, np.uint8)
        self._messages = np.empty((3, MAX_CALL_SIZE), np.int64)
        self._sessions = np.zeros((0, 4), np.int64)
        self._channels: list[SharedChannel | None] = []  # by the index of their rows in `_sessions`
        self._free_indexes: list[int] = []
        self._indexes_by_key: dict[int, int] = {}
        self._lookup_table: tuple[NDArray[np.int64], NDArray[np.int64]] | None = None
        self._address_number = 0
        self._socket = self._open_socket()

    def open_channel(
        self, host: str, ticket: SessionTicket, on_message: Callable[[bytes], None], on_broken: Callable[[], None]
    ) -> SharedChannel:
        if not self._free_indexes:
            added_count = max(64, len(self._channels))
            self._free_indexes = list(range(len(self._channels), len(self._channels) + added_count))
            self._channels += [None] * added_count
            self._sessions = np.pad(self._sessions, ((0, added_count), (0, 0)))
        address = socket.AF_INET.to_bytes(2, "little") + ticket.datagram_port.to_bytes(2)
        peer = int.from_bytes(address + socket.inet_aton(_resolve_host(host)), "little", signed=True)
        channel = SharedChannel(self, self._free_indexes.pop(), peer & ~_FAMILY_BITS | ticket.session_id, on_message)
        self._sessions[channel.index] = (create_context(ticket.key), peer, ticket.session_id, 0)
        self._channels[channel.index] = channel
        self._indexes_by_key[channel.key] = channel.index  # the worker has ended any earlier session of this key
        self._lookup_table = None
        return channel

    def close_channel(self, channel: SharedChannel) -> None:
        self.send_messages()
        if self._indexes_by_key.get(channel.key) == channel.index:
            del self._indexes_by_key[channel.key]
            self._lookup_table = None
        free_context(int(self._sessions[channel.index, _CONTEXT]))
        self._channels[channel.index] = None
        self._free_indexes.append(channel.index)
        channel.index = -1

    def change_address(self, address_number: int) -> None:
        if address_number > self._address_number:
            self._address_number = address_number
            new_socket = self._open_socket()
            self.close()
            self._socket = new_socket

    def close(self) -> None:
        self.loop.remove_reader(self._socket.fileno())
        self._socket.close()

    def send_messages(self) -> None:
        buffers = self._outgoing
        while self.unsent_indexes:
            indexes = self.unsent_indexes[:MAX_CALL_SIZE]
            plaintexts = self.unsent_plaintexts[:MAX_CALL_SIZE]
            del self.unsent_indexes[:MAX_CALL_SIZE], self.unsent_plaintexts[:MAX_CALL_SIZE]
            _encrypt_messages(
                self._sessions,
                np.array(indexes, np.int64),
                np.fromiter(map(len, plaintexts), np.int64, len(indexes)),
                np.frombuffer(b"".join(plaintexts), np.uint8),
                buffers.rows,
                self._outgoing_sizes,
                buffers.addresses,
            )
            buffers.send_rows(self._socket.fileno(), 0, len(indexes))

    def _open_socket(self) -> socket.socket:
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        enlarge_buffers(udp_socket, _BUFFER_BYTES)
        self.loop.add_reader(udp_socket.fileno(), self._receive_messages)
        return udp_socket

    def _receive_messages(self) -> None:
        buffers = self._incoming
        count = buffers.receive_rows(self._socket.fileno(), 0, MAX_CALL_SIZE)
        if self._lookup_table is None:
            keys = np.fromiter(self._indexes_by_key, np.int64)
            order = keys.argsort()
            self._lookup_table = keys[order], np.fromiter(self._indexes_by_key.values(), np.int64)[order]
        count = _decrypt_messages(
            self._sessions,
            *self._lookup_table,
            buffers.rows,
            buffers.lengths,
            buffers.addresses,
            count,
            self._content,
            self._messages,
        )
        if not count:
            return
        indexes, counters, ends = self._messages[:, :count].tolist()
        content = self._content[: ends[-1]].tobytes()
        start = 0
        for channel, counter, end in zip([self._channels[index] for index in indexes], counters, ends, strict=True):
            if channel is not None and channel.replay_window.accept_counter(counter):
                channel.on_message(content[start:end])
            start = end


def compile_kernels() -> None:
    """Call this before the fork, so that all processes share the machine code."""

    async def use_socket() -> None:
        shared_socket = SharedSocket()
        buffers = shared_socket._outgoing
        indexes = np.zeros(0, np.int64)
        content = np.frombuffer(b"", np.uint8)
        sizes = shared_socket._outgoing_sizes
        _encrypt_messages(shared_socket._sessions, indexes, indexes, content, buffers.rows, sizes, buffers.addresses)
        shared_socket._receive_messages()
        shared_socket.close()

    asyncio.run(use_socket())
