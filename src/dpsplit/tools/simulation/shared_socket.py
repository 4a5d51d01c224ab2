"""One UDP socket for all sessions of a process of precomputed devices, with their links' delays. It is compiled.

It stands in for `DatagramChannel`, and has the same datagrams. The socket is not connected, so a device gets no "port
unreachable" error, and notices a killed edge as it would a dead host: by its silence.

A request has a due time: the time of its event plus its simulated round trip. It leaves with the next batch, and its
reply is held for what then remained until that time, from the kernel's time of arrival on. The device thus waits for
the round trip plus the true response time, however late its process runs. Only a request that leaves after its due
time waits longer.
"""

import asyncio
import ctypes
import functools
import math
import socket
import time
from collections.abc import Callable
from typing import Annotated, Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.edge_compilation import copy_items
from dpsplit.common.flat_objects import ArrayOf, FlatObject, declare_fields
from dpsplit.counts.tracking.vector import prefetch_bytes
from dpsplit.edge import batch_socket
from dpsplit.edge.batch_cipher import (
    CONTEXT_SPAN_BYTES,
    NONCE_BYTES,
    create_context,
    decrypt_row,
    encrypt_row,
    free_context,
)
from dpsplit.edge.batch_socket import MAX_CALL_SIZE, MessageBuffers
from dpsplit.edge.secure_socket import add_to_window
from dpsplit.protocol.datagrams import (
    EDGE_COUNTER_BIT,
    ENVELOPE_STRUCT,
    MAX_DATAGRAM_BYTES,
    NONCE_PREFIX,
    PROTOCOL_VERSION,
    REPLY_STRUCT,
    TAG_BYTES,
    Envelope,
    Kind,
    ReplyHeader,
)
from dpsplit.protocol.messages import SessionTicket
from dpsplit.tools.simulation.compiled_library import compile_entry_point
from dpsplit.tools.simulation.compiled_objects import build_cast, get_object_id
from dpsplit.tools.simulation.compiler import build_packer, build_unpacker, interpret_function
from dpsplit.transport.udp_sockets import enlarge_buffers

# A longer round trip delays the request, as it does for a full device.
MAX_ADVANCE_S = 0.25
_BUFFER_BYTES = 2**22
_ENVELOPE_START = len(NONCE_PREFIX)
_OVERHEAD_BYTES = ENVELOPE_STRUCT.size + TAG_BYTES
MAX_PLAINTEXT_BYTES = MAX_DATAGRAM_BYTES - _OVERHEAD_BYTES
_FAMILY_BITS = 0xFFFF  # of the first word of a `sockaddr_in`; a session's key has its identifier in their place
_MAX_UNSENT_COUNT = 64  # of compiled code, whose first request must not wait for a long batch
_HOLD_COUNT = 32  # of a session's latest requests
_RELEASE_KIND = Kind.RELEASE.value

Bytes = NDArray[np.uint8]
Rows = Annotated[Bytes, ArrayOf(np.uint8, 2)]
Integers = Annotated[NDArray[np.int64], ArrayOf(np.int64)]
Floats = Annotated[NDArray[np.float64], ArrayOf(np.float64)]
_Headers = Annotated[NDArray[np.void], ArrayOf(batch_socket._MMSGHDR_DTYPE)]
_Messages = Annotated[NDArray[np.void], ArrayOf(batch_socket._MESSAGE_DTYPE)]
_Peers = Annotated[NDArray[np.int64], ArrayOf(np.int64, 2)]

_resolve_host = functools.cache(socket.gethostbyname)
_pack_envelope = build_packer(ENVELOPE_STRUCT)
_unpack_envelope = build_unpacker(ENVELOPE_STRUCT, Envelope)
unpack_reply = build_unpacker(REPLY_STRUCT, ReplyHeader)


@declare_fields
class SharedChannel(FlatObject):
    device_index: int
    _context: int
    _peer: int  # the first word of a `sockaddr_in`: the family, the port and the address
    _session_id: int
    _counter: int
    _highest_counter: int
    _seen_bits: int
    # How long the reply to each request is held, by the request's kind and sequence.
    _hold_keys: Annotated[list[int], ctypes.c_int64 * _HOLD_COUNT]
    _holds_s: Annotated[list[float], ctypes.c_double * _HOLD_COUNT]
    _max_hold_s: float

    def __init__(
        self,
        shared_socket: "SharedSocket",
        device_index: int,
        host: str,
        ticket: SessionTicket,
        on_message: Callable[[bytes], None],
    ) -> None:
        address = socket.AF_INET.to_bytes(2, "little") + ticket.datagram_port.to_bytes(2)
        self._peer = int.from_bytes(address + socket.inet_aton(_resolve_host(host)), "little", signed=True)
        self._session_id = ticket.session_id
        self._context = create_context(ticket.key)
        self._seen_bits = 1
        self._socket = shared_socket
        self.device_index = device_index
        self.key = self._peer & ~_FAMILY_BITS | ticket.session_id
        self.on_message = on_message

    @property
    def address_number(self) -> int:
        return self._socket.address_number

    def send_message(self, plaintext: bytes) -> None:
        """The caller has applied the delay, so the message leaves in the event loop's present iteration."""
        self.send_early(plaintext, -math.inf)
        self._socket.schedule_flush()

    def send_early(self, plaintext: bytes, due_at_s: float) -> None:
        if self._context:
            self._socket.add_message(self, plaintext, due_at_s)

    @interpret_function
    def deliver_message(self, plaintext: Any) -> None:
        self.on_message(plaintext)

    def change_address(self, address_number: int) -> None:
        self._socket.change_address(address_number)

    def close(self) -> None:
        if self._context:
            self._socket.remove_channel(self)
            free_context(self._context)
            self._context = 0

    def prefetch_state(self) -> None:
        prefetch_bytes(self._context, CONTEXT_SPAN_BYTES)
        hold_keys: Any = self._hold_keys
        prefetch_bytes(np.int64(hold_keys.ctypes.data), 2 * hold_keys.nbytes)  # `_holds_s` follows it

    def encrypt_request(self, row: Bytes, size: int, hold_s: float, scratch: Any) -> None:
        """A repeated request keeps the longer hold, since a reply may answer either."""
        key = _compute_hold_key(row)
        index = key % _HOLD_COUNT
        self._holds_s[index] = max(hold_s, self._holds_s[index]) if self._hold_keys[index] == key else hold_s
        self._hold_keys[index] = key
        self._max_hold_s = max(self._max_hold_s, hold_s)
        self._counter += 1
        _pack_envelope(row, _ENVELOPE_START, (PROTOCOL_VERSION, self._session_id, self._counter))
        if not encrypt_row(self._context, row, size, scratch):
            raise RuntimeError("OpenSSL cannot encrypt a datagram")

    def decrypt_reply(self, row: Bytes, size: int, counter: int, scratch: Any) -> bool:
        """Return whether the reply is authentic and new."""
        if not (counter & EDGE_COUNTER_BIT and decrypt_row(self._context, row, size, scratch)):
            return False
        counter ^= EDGE_COUNTER_BIT
        is_new, self._seen_bits = add_to_window(self._highest_counter, self._seen_bits, counter)
        self._highest_counter = max(self._highest_counter, counter)
        return bool(is_new)

    def get_hold_s(self, row: Bytes) -> float:
        key = _compute_hold_key(row)
        return self._holds_s[key % _HOLD_COUNT] if self._hold_keys[key % _HOLD_COUNT] == key else self._max_hold_s


def _compute_hold_key(row: Bytes) -> int:
    """A request starts with the same two fields as its reply."""
    header = unpack_reply(row, NONCE_BYTES)
    return int(2 * header.sequence + (header.kind == _RELEASE_KIND))


cast_channel = build_cast(SharedChannel)


@declare_fields
class SharedSocket(FlatObject):
    """Construct it after the fork. Only compiled code may call the methods from `add_request` on."""

    _descriptor: int
    _incoming_channels: Integers
    _scratch: Annotated[NDArray[np.int32], ArrayOf(np.int32)]
    _sorted_keys: Integers
    _sorted_channels: Integers  # addresses, as in the other arrays of channels
    _incoming_rows: Rows
    _incoming_messages: _Messages
    _incoming_headers: _Headers
    _incoming_peers: _Peers
    _outgoing_rows: Rows
    _outgoing_messages: _Messages
    _outgoing_headers: _Headers
    _outgoing_peers: _Peers
    _unsent_count: int
    _unsent_channels: Integers
    _unsent_sizes: Integers
    _due_times_s: Floats
    # The held replies are `_reply_indexes[_first_position:_end_position]`, by time. The other indexes are free.
    _reply_indexes: Integers
    _first_position: int
    _end_position: int
    _reply_rows: Rows
    _reply_sizes: Integers
    _reply_channels: Integers
    _reply_times_s: Floats
    # Of the requests with a due time.
    request_count: int
    delayed_count: int  # which left after it
    total_delay_s: float

    def __init__(self, max_reply_count: int) -> None:
        self._scratch = np.zeros(1, np.int32)
        incoming = MessageBuffers("control", batch_socket._CONTROL_BYTES)
        self._incoming_rows = incoming.rows
        self._incoming_messages = incoming.messages
        self._incoming_headers = incoming.headers
        self._incoming_peers = _attach_peers(incoming)
        self._incoming_channels = np.zeros(MAX_CALL_SIZE, np.int64)
        outgoing = MessageBuffers()
        self._outgoing_rows = outgoing.rows
        self._outgoing_messages = outgoing.messages
        self._outgoing_headers = outgoing.headers
        self._outgoing_peers = _attach_peers(outgoing)
        self._outgoing_bytes = outgoing.rows.data.cast("B")
        self._unsent_channels = np.zeros(MAX_CALL_SIZE, np.int64)
        self._unsent_sizes = np.zeros(MAX_CALL_SIZE, np.int64)
        self._due_times_s = np.zeros(MAX_CALL_SIZE)
        self._reply_indexes = np.arange(max_reply_count)
        self._reply_rows = np.zeros((max_reply_count, MAX_PLAINTEXT_BYTES), np.uint8)
        self._reply_sizes = np.zeros(max_reply_count, np.int64)
        self._reply_channels = np.zeros(max_reply_count, np.int64)
        self._reply_times_s = np.zeros(max_reply_count)
        self.channels: dict[int, SharedChannel] = {}  # by address
        self._addresses_by_key: dict[int, int] = {}
        self._has_new_keys = True
        self._is_flush_scheduled = False
        self.address_number = 0
        self._open_socket()

    def open_channel(
        self,
        device_index: int,
        host: str,
        ticket: SessionTicket,
        on_message: Callable[[bytes], None],
        on_broken: Callable[[], None],
    ) -> SharedChannel:
        channel = SharedChannel(self, device_index, host, ticket, on_message)
        self.channels[id(channel)] = channel
        self._addresses_by_key[channel.key] = id(channel)  # the worker has ended any earlier one of this key
        self._has_new_keys = True
        return channel

    def remove_channel(self, channel: SharedChannel) -> None:
        self.flush_messages()
        address = id(channel)
        del self.channels[address]
        if self._addresses_by_key.get(channel.key) == address:
            del self._addresses_by_key[channel.key]
            self._has_new_keys = True
        self._reply_channels[self._reply_channels == address] = 0

    def index_channels(self) -> None:
        """Call this before `receive_replies`."""
        if self._has_new_keys:
            self._has_new_keys = False
            keys = np.fromiter(self._addresses_by_key, np.int64)
            order = keys.argsort()
            self._sorted_keys = keys[order]
            self._sorted_channels = np.fromiter(self._addresses_by_key.values(), np.int64)[order]

    def change_address(self, address_number: int) -> None:
        """The replies that are held were in flight, and are lost."""
        if address_number > self.address_number:
            self.address_number = address_number
            old_socket = self._socket
            self._open_socket()
            old_socket.close()
            self._reply_channels[:] = 0

    def close(self) -> None:
        self._socket.close()

    def add_message(self, channel: SharedChannel, plaintext: bytes, due_at_s: float) -> None:
        if len(plaintext) > MAX_PLAINTEXT_BYTES:
            raise ValueError(f"plaintext must have at most {MAX_PLAINTEXT_BYTES} bytes, got {len(plaintext)}")
        if self._unsent_count == MAX_CALL_SIZE:
            self.flush_messages()
        start = self._append_request(id(channel), len(plaintext), due_at_s) * self._outgoing_rows.shape[1]
        self._outgoing_bytes[start + NONCE_BYTES : start + NONCE_BYTES + len(plaintext)] = plaintext

    def schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            asyncio.get_running_loop().call_soon(self.flush_messages)

    def flush_messages(self) -> None:
        self._is_flush_scheduled = False
        if self._unsent_count:
            send_requests(id(self))

    def _open_socket(self) -> None:
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._socket.setsockopt(socket.SOL_SOCKET, batch_socket._SO_TIMESTAMPNS, 1)
        enlarge_buffers(self._socket, _BUFFER_BYTES)
        self._descriptor = self._socket.fileno()

    def _append_request(self, channel_address: int, size: int, due_at_s: float) -> int:
        index = self._unsent_count
        self._unsent_channels[index] = channel_address
        self._unsent_sizes[index] = size
        self._due_times_s[index] = due_at_s
        self._unsent_count += 1
        return index

    def add_request(self, channel: SharedChannel, size: int, due_at_s: float) -> Bytes:
        """Return the plaintext, which the caller must fill."""
        if self._unsent_count >= _MAX_UNSENT_COUNT:
            self.send_requests()
        channel.prefetch_state()
        index = self._append_request(get_object_id(channel), size, due_at_s)
        return self._outgoing_rows[index, NONCE_BYTES : NONCE_BYTES + size]

    def send_requests(self) -> None:
        now_s = time.monotonic()
        for index in range(self._unsent_count):
            channel = cast_channel(self._unsent_channels[index])
            size = self._unsent_sizes[index]
            hold_s = self._due_times_s[index] - now_s
            channel.encrypt_request(self._outgoing_rows[index], size, max(0.0, hold_s), self._scratch)
            self._outgoing_messages[index]["length"] = size + _OVERHEAD_BYTES
            self._outgoing_peers[index, 0] = channel._peer
            if hold_s > -math.inf:
                self.request_count += 1
                self.delayed_count += hold_s < 0
                self.total_delay_s += max(0.0, -hold_s)
        batch_socket._send_rows(self._outgoing_headers, self._descriptor, 0, self._unsent_count)
        self._unsent_count = 0

    def receive_replies(self) -> None:
        """Hold the replies that have arrived, as far as there is room."""
        indexes = self._reply_indexes
        held_count = self._end_position - self._first_position
        for position in range(held_count if self._first_position else 0):
            free_index = indexes[position]
            indexes[position] = indexes[self._first_position + position]
            indexes[self._first_position + position] = free_index
        self._first_position = 0
        self._end_position = held_count
        while self._end_position < len(indexes):
            max_count = min(MAX_CALL_SIZE, len(indexes) - self._end_position)
            count = batch_socket._receive_rows(self._incoming_headers, self._descriptor, 0, max_count)
            clock_offset_s = -time.time() + time.monotonic()  # in this order, a delay makes no arrival earlier
            channel_ids = self._incoming_channels[:count]
            for index in range(count):
                channel_ids[index] = self._find_channel_id(index)
                prefetch_bytes(channel_ids[index], 1)
            for index in range(count):
                if index + 1 < count and channel_ids[index + 1]:
                    cast_channel(channel_ids[index + 1]).prefetch_state()
                if channel_ids[index]:
                    self._hold_reply(index, clock_offset_s)
            if count < max_count:
                break

    def _find_channel_id(self, incoming_index: int) -> int:
        """Return 0 if the datagram belongs to no channel."""
        envelope = _unpack_envelope(self._incoming_rows[incoming_index], _ENVELOPE_START)
        key = self._incoming_peers[incoming_index, 0] & ~_FAMILY_BITS | envelope.session_id
        key_index = self._sorted_keys.searchsorted(key)
        is_known = key_index < len(self._sorted_keys) and self._sorted_keys[key_index] == key
        return int(self._sorted_channels[key_index]) if is_known else 0

    def _hold_reply(self, incoming_index: int, clock_offset_s: float) -> None:
        row = self._incoming_rows[incoming_index]
        size = int(self._incoming_headers[incoming_index]["length"]) - _OVERHEAD_BYTES
        channel = cast_channel(self._incoming_channels[incoming_index])
        counter = _unpack_envelope(row, _ENVELOPE_START).counter
        if size < 0 or not channel.decrypt_reply(row, size, counter, self._scratch):
            return
        arrived_at_s = batch_socket.get_wall_time_s(self._incoming_messages[incoming_index]) + clock_offset_s
        time_s = arrived_at_s + channel.get_hold_s(row)
        indexes = self._reply_indexes
        position = self._end_position
        index = indexes[position]
        copy_items(self._reply_rows[index], row[NONCE_BYTES : NONCE_BYTES + size])
        self._reply_sizes[index] = size
        self._reply_channels[index] = get_object_id(channel)
        self._reply_times_s[index] = time_s
        while position and self._reply_times_s[indexes[position - 1]] > time_s:
            indexes[position] = indexes[position - 1]
            position -= 1
        indexes[position] = index
        self._end_position += 1

    def get_reply_time_s(self) -> float:
        """Return when the next reply reaches its device."""
        if self._first_position == self._end_position:
            return math.inf
        return float(self._reply_times_s[self._reply_indexes[self._first_position]])

    def get_next_channel_id(self) -> int:
        """Return what `take_reply` would, or 0 if no reply is held."""
        if self._first_position == self._end_position:
            return 0
        return int(self._reply_channels[self._reply_indexes[self._first_position]])

    def take_reply(self) -> tuple[int, Bytes]:
        """Return the channel's `id`, or 0 for a lost reply, and the plaintext, which lasts until `receive_replies`."""
        index = self._reply_indexes[self._first_position]
        self._first_position += 1
        return self._reply_channels[index], self._reply_rows[index, : self._reply_sizes[index]]


def _attach_peers(buffers: MessageBuffers) -> NDArray[np.int64]:
    peers = np.zeros((MAX_CALL_SIZE, 4), np.int64)
    buffers.headers["name"] = peers.ctypes.data + peers.strides[0] * np.arange(MAX_CALL_SIZE)
    return peers


_cast_socket = build_cast(SharedSocket)


@compile_entry_point
def send_requests(socket_address: int) -> None:
    _cast_socket(socket_address).send_requests()
