"""A UDP socket that receives and sends many datagrams per system call, as rows of NumPy arrays (64-bit Linux)."""

import ctypes
import itertools
import logging
import socket
import time
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES, NONCE_PREFIX
from dpsplit.transport.binding import bind_sockets

MAX_BATCH_SIZE = 4096
MAX_CALL_SIZE = 1024  # UIO_MAXIOV
_BUFFER_BYTES = 8 * 2**20
_SO_SNDBUFFORCE, _SO_RCVBUFFORCE = 32, 33
_IP_PKTINFO = 8
_SO_TIMESTAMPNS = 35
_ADDRESS_BYTES = 28  # sockaddr_in6
_ADDRESS_WORD_COUNT = 4

_VECTOR_DTYPE = np.dtype([("base", "u8"), ("length", "u8")])
# Two control messages: the timestamp and, on a wildcard socket, the packet information.
_CONTROL_DTYPE = np.dtype([("cmsghdr", "V16"), ("seconds", "i8"), ("nanoseconds", "i8"), ("packet_info", "u4", 10)])
_PACKET_INFO_OFFSET = 32
_MSGHDR_DTYPE = np.dtype(
    [
        ("name", "u8"),
        ("name_length", "u4"),
        ("vector", "u8"),
        ("vector_count", "u8"),
        ("control", "u8"),
        ("control_length", "u8"),
        ("flags", "i4"),
    ],
    align=True,
)
_MMSGHDR_DTYPE = np.dtype([("header", _MSGHDR_DTYPE), ("length", "u4")], align=True)

_libc = ctypes.CDLL(None, use_errno=True)
_libc.recvmmsg.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_uint, ctypes.c_int, ctypes.c_void_p]
_libc.sendmmsg.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_uint, ctypes.c_int]
_logger = logging.getLogger(__name__)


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


def _get_row_addresses(array: NDArray[np.generic]) -> NDArray[np.int64]:
    return array.ctypes.data + array.strides[0] * np.arange(len(array))


class MessageBuffers:
    """Rows of `NONCE_PREFIX` and a datagram, and the `mmsghdr` array that points at them."""

    def __init__(self) -> None:
        self.rows = np.zeros((MAX_BATCH_SIZE, len(NONCE_PREFIX) + MAX_DATAGRAM_BYTES), np.uint8)
        self.vectors = np.zeros(MAX_BATCH_SIZE, _VECTOR_DTYPE)
        self.vectors["base"] = _get_row_addresses(self.rows) + len(NONCE_PREFIX)
        self.vectors["length"] = MAX_DATAGRAM_BYTES
        entries = np.zeros(MAX_BATCH_SIZE, _MMSGHDR_DTYPE)
        self.headers, self.lengths = entries["header"], entries["length"]
        self.headers["vector"], self.headers["vector_count"] = _get_row_addresses(self.vectors), 1
        self.addresses = np.zeros((MAX_BATCH_SIZE, _ADDRESS_WORD_COUNT), np.int64)  # each row's `sockaddr`
        self.headers["name"] = _get_row_addresses(self.addresses)
        self.headers["name_length"] = _ADDRESS_BYTES
        self._address = entries.ctypes.data

    def receive_rows(self, descriptor: int, start: int, max_count: int) -> int:
        """Fill at most `MAX_CALL_SIZE` rows from `start` without blocking, and return their number."""
        address = self._address + start * _MMSGHDR_DTYPE.itemsize
        return max(0, _libc.recvmmsg(descriptor, address, max_count, socket.MSG_DONTWAIT, None))

    def send_rows(self, descriptor: int, start: int, end: int) -> None:
        while start < end:
            address = self._address + start * _MMSGHDR_DTYPE.itemsize
            sent_count = _libc.sendmmsg(descriptor, address, min(end - start, MAX_CALL_SIZE), socket.MSG_DONTWAIT)
            start += max(sent_count, 1)  # skips a datagram that has no route, or that the buffer cannot hold


class BatchSocket:
    """One socket for each address of `host`. A reply leaves from the address at which its request arrived."""

    def __init__(self, host: str, port: int) -> None:
        self.sockets = bind_sockets(host, port, socket.SOCK_DGRAM)
        for datagram_socket in self.sockets:
            datagram_socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
            _enlarge_buffers(datagram_socket)
        self._packet_info = _request_packet_info(self.sockets[0])
        self._incoming, self._outgoing = MessageBuffers(), MessageBuffers()
        self._descriptors = np.zeros(MAX_BATCH_SIZE, np.int32)
        self._controls = np.zeros(MAX_BATCH_SIZE, _CONTROL_DTYPE)
        self._incoming.headers["control"] = _get_row_addresses(self._controls)
        self._incoming.headers["control_length"] = _CONTROL_DTYPE.itemsize
        self._outgoing.headers["control_length"] = self._packet_info.size_bytes if self._packet_info else 0
        self.incoming_rows, self.outgoing_rows = self._incoming.rows, self._outgoing.rows

    def receive_batch(self) -> tuple[NDArray[np.uint32], NDArray[np.float64]]:
        """Fill `incoming_rows` without blocking. Return each datagram's size, and its arrival on `time.monotonic`."""
        count = 0
        for position, datagram_socket in enumerate(self.sockets, start=1):
            descriptor, max_count = datagram_socket.fileno(), MAX_BATCH_SIZE * position // len(self.sockets)
            while count < max_count:
                call_size = min(max_count - count, MAX_CALL_SIZE)
                call_count = self._incoming.receive_rows(descriptor, count, call_size)
                self._descriptors[count : count + call_count] = descriptor
                count += call_count
                if call_count < call_size:
                    break
        self._incoming.headers["name_length"][:count] = _ADDRESS_BYTES  # the kernel has written the actual lengths
        controls = self._controls[:count]
        # The kernel stamps with the wall clock. A step of that clock can misjudge only the datagrams then queued.
        ages_s = np.maximum(time.time() - controls["seconds"] - controls["nanoseconds"] * 1e-9, 0)
        if self._packet_info:  # the routing table chooses a reply's interface
            controls["packet_info"][:, self._packet_info.interface_word_index] = 0
        return self._incoming.lengths[:count], time.monotonic() - ages_s

    def send_batch(self, incoming_indexes: NDArray[np.intp], sizes: NDArray[np.int64]) -> None:
        """Send `sizes[i]` bytes of outgoing row i to the source of incoming row `incoming_indexes[i]`."""
        count, sent_count, headers = len(incoming_indexes), 0, self._outgoing.headers
        self._outgoing.vectors["length"][:count] = sizes
        headers["name"][:count] = self._incoming.headers["name"][incoming_indexes]
        if self._packet_info:
            headers["control"][:count] = self._incoming.headers["control"][incoming_indexes] + _PACKET_INFO_OFFSET
        for descriptor, group in itertools.groupby(self._descriptors[incoming_indexes].tolist()):
            end = sent_count + len(list(group))
            self._outgoing.send_rows(descriptor, sent_count, end)
            sent_count = end


def _request_packet_info(datagram_socket: socket.socket) -> _PacketInfo | None:
    """Make a wildcard socket report each datagram's local address. Without it, replies leave from the primary one."""
    if datagram_socket.getsockname()[0] not in ("0.0.0.0", "::"):
        return None
    packet_info = _PACKET_INFOS[datagram_socket.family]
    datagram_socket.setsockopt(packet_info.level, packet_info.option, 1)
    return packet_info


def _enlarge_buffers(datagram_socket: socket.socket) -> None:
    for option, privileged_option in ((socket.SO_RCVBUF, _SO_RCVBUFFORCE), (socket.SO_SNDBUF, _SO_SNDBUFFORCE)):
        try:
            datagram_socket.setsockopt(socket.SOL_SOCKET, privileged_option, _BUFFER_BYTES)
        except PermissionError:
            datagram_socket.setsockopt(socket.SOL_SOCKET, option, _BUFFER_BYTES)
    size_bytes = min(
        datagram_socket.getsockopt(socket.SOL_SOCKET, item) for item in (socket.SO_RCVBUF, socket.SO_SNDBUF)
    )
    if size_bytes < _BUFFER_BYTES:
        _logger.warning(
            "a socket buffer has %d bytes; above 2,000 frames/s per worker, "
            "set net.core.rmem_max and net.core.wmem_max to %d",
            size_bytes,
            _BUFFER_BYTES,
        )
