"""A UDP socket through which compiled code receives and sends many datagrams per system call (64-bit Linux)."""

import ctypes
import socket
import struct
from typing import NamedTuple

import numpy as np
from numba import types
from numpy.typing import NDArray

from dpsplit.common.compilation import bind_arguments
from dpsplit.common.edge_compilation import bind_symbol, compile_cached, compile_inline, copy_items
from dpsplit.counts.tracking.compilation import Array, Record
from dpsplit.counts.tracking.records import build_dtype
from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES, NONCE_PREFIX
from dpsplit.transport.binding import bind_sockets
from dpsplit.transport.udp_sockets import enlarge_buffers

MAX_CALL_SIZE = 1024  # UIO_MAXIOV
_BUFFER_BYTES = 8 * 2**20
_IP_PKTINFO = 8
_SO_TIMESTAMPNS = 35
_SO_MEMINFO = 55
_MEMINFO_STRUCT = struct.Struct("32xI")  # SK_MEMINFO_DROPS
_MSG_DONTWAIT = socket.MSG_DONTWAIT.value
_ADDRESS_BYTES = 28  # sockaddr_in6
_CONTROL_BYTES = 72  # two control messages: the timestamp and, on a wildcard socket, the packet information

# A route is what a reply needs of its request, as 32-bit words: the packet information, the source, and the socket.
_ADDRESS_START = 10
_DESCRIPTOR_INDEX = _ADDRESS_START + _ADDRESS_BYTES // 4
ROUTE_DTYPE = np.dtype((np.int32, _DESCRIPTOR_INDEX + 1))
_MESSAGE_DTYPE = build_dtype(
    base=np.int64,  # this and the next are the `iovec`
    length=np.int64,
    control=(np.int64, 2),  # the control messages extend into `route`
    seconds=np.int64,
    nanoseconds=np.int64,
    route=ROUTE_DTYPE,
)
_MMSGHDR_DTYPE = build_dtype(
    name=np.int64,
    name_length=np.int32,
    vector=np.int64,
    vector_count=np.int64,
    control=np.int64,
    control_length=np.int64,
    flags=np.int64,
    length=np.uint32,
)
_COUNTS_DTYPE = build_dtype(unsent_count=np.int64, dropped_count=np.int64)

_libc = ctypes.CDLL(None)
_receive_messages = bind_symbol(_libc, "recvmmsg", types.int32, types.intp, types.int32, types.int32, types.intp)
_send_messages = bind_symbol(_libc, "sendmmsg", types.int32, types.intp, types.int32, types.int32)


class _PacketInfo(NamedTuple):
    """The socket option and the control message of `in_pktinfo` or `in6_pktinfo`."""

    level: int
    option: int
    size_bytes: int
    interface_word_index: int


_PACKET_INFOS = {
    socket.AF_INET: _PacketInfo(socket.IPPROTO_IP, _IP_PKTINFO, 32, 4),
    socket.AF_INET6: _PacketInfo(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 40, 8),
}


class SocketArrays(NamedTuple):
    descriptors: Array
    incoming: Array
    incoming_headers: Array
    incoming_rows: Array
    outgoing: Array
    outgoing_headers: Array
    outgoing_rows: Array
    counts: Array  # one record
    interface_word_index: int  # in a route


def _get_addresses(array: NDArray[np.generic]) -> NDArray[np.int64]:
    return array.ctypes.data + array.strides[0] * np.arange(len(array))


@compile_inline
def _get_header_address(headers: Array, index: int) -> int:
    return int(np.intp(headers.ctypes.data) + index * headers.itemsize)


@compile_cached
def _receive_rows(headers: Array, descriptor: int, start: int, max_count: int) -> int:
    """Fill rows from `start` without blocking, and return their number."""
    return int(max(0, _receive_messages(descriptor, _get_header_address(headers, start), max_count, _MSG_DONTWAIT, 0)))


@compile_cached
def _send_rows(headers: Array, descriptor: int, start: int, end: int) -> int:
    """Return the number of dropped datagrams: those without a route, and those that the buffer cannot hold."""
    dropped_count = 0
    while start < end:
        sent_count = _send_messages(descriptor, _get_header_address(headers, start), end - start, _MSG_DONTWAIT)
        dropped_count += sent_count < 1
        start += max(sent_count, 1)
    return dropped_count


class MessageBuffers:
    """Rows of `NONCE_PREFIX` and a datagram, and the `mmsghdr` array that points at them."""

    def __init__(self, control_field: str = "control", control_length: int = 0) -> None:
        self.rows = np.zeros((MAX_CALL_SIZE, len(NONCE_PREFIX) + MAX_DATAGRAM_BYTES), np.uint8)
        self.messages = np.zeros(MAX_CALL_SIZE, _MESSAGE_DTYPE)
        self.vectors = self.messages[["base", "length"]]
        self.vectors["base"] = _get_addresses(self.rows) + len(NONCE_PREFIX)
        self.vectors["length"] = MAX_DATAGRAM_BYTES
        self.addresses = self.messages["route"][:, _ADDRESS_START:].view(np.int64)  # each row's `sockaddr`
        self.headers = np.zeros(MAX_CALL_SIZE, _MMSGHDR_DTYPE)
        self.headers["name"] = _get_addresses(self.addresses)
        self.headers["name_length"] = _ADDRESS_BYTES
        self.headers["vector"] = _get_addresses(self.vectors)
        self.headers["vector_count"] = 1
        self.headers["control"] = _get_addresses(self.messages[control_field])
        self.headers["control_length"] = control_length
        self.lengths = self.headers["length"]  # of the received datagrams
        self.receive_rows = bind_arguments(_receive_rows, self.headers)
        self.send_rows = bind_arguments(_send_rows, self.headers)


class BatchSocket:
    """One socket for each address of `host`. A reply leaves from the address at which its request arrived."""

    def __init__(self, host: str, port: int) -> None:
        self.sockets = bind_sockets(host, port, socket.SOCK_DGRAM)
        for datagram_socket in self.sockets:
            datagram_socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
            enlarge_buffers(datagram_socket, _BUFFER_BYTES)
        packet_info = _request_packet_info(self.sockets[0])
        incoming = MessageBuffers("control", _CONTROL_BYTES)
        outgoing = MessageBuffers("route", packet_info.size_bytes if packet_info else 0)
        self.arrays = SocketArrays(
            descriptors=np.array([datagram_socket.fileno() for datagram_socket in self.sockets], np.int64),
            incoming=incoming.messages,
            incoming_headers=incoming.headers,
            incoming_rows=incoming.rows,
            outgoing=outgoing.messages,
            outgoing_headers=outgoing.headers,
            outgoing_rows=outgoing.rows,
            counts=np.zeros(1, _COUNTS_DTYPE),
            interface_word_index=packet_info.interface_word_index if packet_info else 0,
        )
        self._reported_drop_count = 0

    def take_drop_counts(self) -> tuple[int, int]:
        """Return how many requests and how many replies the kernel has dropped or refused since the previous call."""
        contents = (item.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO_STRUCT.size) for item in self.sockets)
        drop_count = sum(_MEMINFO_STRUCT.unpack(content)[0] for content in contents)
        counts = (drop_count - self._reported_drop_count) % 2**32, self.arrays.counts["dropped_count"].item()
        self._reported_drop_count = drop_count
        self.arrays.counts["dropped_count"] = 0
        return counts


@compile_inline
def _finish_route(arrays: SocketArrays, index: int, descriptor: int) -> None:
    header = arrays.incoming_headers[index]
    route = arrays.incoming[index].route
    route[arrays.interface_word_index] = 0  # the routing table chooses a reply's interface
    for word_index in range(_ADDRESS_START + header.name_length // 4, _DESCRIPTOR_INDEX):
        route[word_index] = 0
    route[_DESCRIPTOR_INDEX] = descriptor
    header.name_length = _ADDRESS_BYTES  # the kernel has written the actual lengths
    header.control_length = _CONTROL_BYTES


@compile_cached
def receive_datagrams(arrays: SocketArrays) -> tuple[int, bool]:
    """Fill `incoming` without blocking. Return the number of datagrams, and whether more may be queued."""
    count = 0
    has_more = False
    for position, descriptor in enumerate(arrays.descriptors):
        call_size = MAX_CALL_SIZE * (position + 1) // len(arrays.descriptors) - count
        call_count = _receive_rows(arrays.incoming_headers, descriptor, count, call_size)
        for index in range(count, count + call_count):
            _finish_route(arrays, index, descriptor)
        count += call_count
        has_more |= call_count == call_size
    return count, has_more


@compile_inline
def get_wall_time_s(message: Record) -> float:
    """Return when the kernel received an incoming message."""
    return float(message.seconds + message.nanoseconds * 1e-9)


@compile_inline
def have_same_source(route: Array, other_route: Array) -> bool:
    difference = 0
    for index in range(_ADDRESS_START, _DESCRIPTOR_INDEX):
        difference |= route[index] ^ other_route[index]
    return not difference


@compile_cached
def send_datagrams(arrays: SocketArrays) -> None:
    """Send what `add_datagram` has added."""
    counts = arrays.counts[0]
    descriptor = arrays.outgoing[0].route[_DESCRIPTOR_INDEX]
    counts.dropped_count += _send_rows(arrays.outgoing_headers, descriptor, 0, counts.unsent_count)
    counts.unsent_count = 0


@compile_cached
def add_datagram(arrays: SocketArrays, route: Array, size_bytes: int) -> int:
    """Return the index in `outgoing_rows` that the caller must fill before it adds or sends another datagram."""
    counts = arrays.counts[0]
    if counts.unsent_count == MAX_CALL_SIZE or route[_DESCRIPTOR_INDEX] != arrays.outgoing[0].route[_DESCRIPTOR_INDEX]:
        send_datagrams(arrays)
    message = arrays.outgoing[counts.unsent_count]
    copy_items(message.route, route)
    message.length = size_bytes
    counts.unsent_count += 1
    return int(counts.unsent_count - 1)


def _request_packet_info(datagram_socket: socket.socket) -> _PacketInfo | None:
    """Make a wildcard socket report each datagram's local address. Without it, replies leave from the primary one."""
    if datagram_socket.getsockname()[0] not in ("0.0.0.0", "::"):
        return None
    packet_info = _PACKET_INFOS[datagram_socket.family]
    datagram_socket.setsockopt(packet_info.level, packet_info.option, 1)
    return packet_info
