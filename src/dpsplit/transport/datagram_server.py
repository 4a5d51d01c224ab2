"""A server's end of the calls in `protocol/datagram_calls.py`, on the UDP port with the number of its TCP port.

Overload costs no throughput: a request that has waited too long in the socket's buffer is dropped before any
cryptography, one whose caller has stopped waiting reaches no handler, and a retransmission is answered from memory.
A request for the call key is always answered, so that callers can tell an overloaded server from a dead one.
A server with a `RetrySchedule` defers a request instead of dropping it, and does so before its socket's buffer fills.
"""

import asyncio
import collections
import socket
import struct
import time
from collections.abc import Awaitable, Callable
from typing import Any, cast

import prometheus_client
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.protocol import datagram_calls
from dpsplit.protocol.datagram_calls import OpenedRequest, Result, SignedKey
from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES
from dpsplit.protocol.identity import Identity, Role
from dpsplit.transport.credentials import Credentials
from dpsplit.transport.retry_schedule import RetrySchedule
from dpsplit.transport.udp_sockets import enlarge_buffers

# The caller has proved that it holds its key. Every handler must check that this key is the named device's.
CallHandler = Callable[[Identity, str, bytes], Awaitable[bytes]]

# Bounds the store's queue too: the calls of 16 accountants take it under the second after which a client fails over.
MAX_RUNNING_COUNT = 512
MAX_RUNNING_COUNT_PER_KEY = 8
# The kernel doubles this, and then holds about 1,800 requests, which take under a second to answer.
RECEIVE_BUFFER_BYTES = 2**21
# Other tasks run after this many calls.
_MAX_READ_COUNT = 64
_MAX_SKIPPED_COUNT = 2048  # consecutive ones that start no call
# Under overload every request waits about this long, so a caller's two exchanges and a commit fit into its timeout.
MAX_QUEUE_TIME_S = 0.5
# With this limit, the socket's buffer passes a burst of 18,000 requests a second.
MAX_UNDEFERRED_QUEUE_TIME_S = 0.1
# A signature serves every device that asks within this time, which shortens their deadlines by as much.
_SIGNATURE_LIFETIME_MS = 100
_CLEANUP_INTERVAL_S = 1.0
_IP_PKTINFO = 8
_PACKET_INFO_OPTIONS = {
    socket.AF_INET: (socket.IPPROTO_IP, _IP_PKTINFO),
    socket.AF_INET6: (socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO),
}
_SO_TIMESTAMPNS = 35
_TIMESPEC_STRUCT = struct.Struct("@ll")
_ANCILLARY_BYTES = socket.CMSG_SPACE(_TIMESPEC_STRUCT.size) + socket.CMSG_SPACE(20)


class CallKey:
    """A server's call key, and the requests that it has accepted under that key."""

    def __init__(self, credentials: Credentials) -> None:
        self.private_key = X25519PrivateKey.generate()
        self._credentials = credentials
        self._created_at_s = time.monotonic()
        self._signed = self._sign_key()
        # By request identifier: the deadline, and the reply, which is empty while the handler runs.
        self.replies: dict[bytes, tuple[int, bytes]] = {}

    @property
    def age_ms(self) -> int:
        return int(1000 * (time.monotonic() - self._created_at_s))

    def get_signed_key(self) -> SignedKey:
        if self.age_ms > self._signed.age_ms + _SIGNATURE_LIFETIME_MS:
            self._signed = self._sign_key()
        return self._signed

    def forget_expired_requests(self) -> None:
        age_ms = self.age_ms
        self.replies = {key: entry for key, entry in self.replies.items() if entry[0] >= age_ms}

    def _sign_key(self) -> SignedKey:
        credentials = self._credentials
        public_key = self.private_key.public_key().public_bytes_raw()
        return datagram_calls.sign_call_key(
            credentials.private_key, credentials.certificate_der, public_key, self.age_ms
        )


class DatagramServer:
    def __init__(
        self,
        credentials: Credentials,
        handle_call: CallHandler,
        registry: prometheus_client.CollectorRegistry,
        retry_schedule: RetrySchedule | None = None,
    ) -> None:
        self._retry_schedule = retry_schedule
        self._credentials = credentials
        self._handle_call = handle_call
        self._key = CallKey(credentials)
        self._free_slots = asyncio.Semaphore(MAX_RUNNING_COUNT)
        self._running_counts: collections.Counter[bytes] = collections.Counter()  # by the digest of the caller's key
        self._dropped_reply_counter = prometheus_client.Counter(
            "dpsplit_dropped_call_replies", "Replies to datagram calls that could not be sent", registry=registry
        )

    async def serve_sockets(self, udp_sockets: list[socket.socket]) -> None:
        """Answer the calls that reach `udp_sockets` until cancelled."""
        async with asyncio.TaskGroup() as task_group:
            for udp_socket in udp_sockets:
                task_group.create_task(self._read_socket(udp_socket, task_group))
            while True:
                await asyncio.sleep(_CLEANUP_INTERVAL_S)
                self._key.forget_expired_requests()
                if self._key.age_ms >= 1000 * datagram_calls.CALL_KEY_LIFETIME_S:
                    self._key = CallKey(self._credentials)

    async def _read_socket(self, udp_socket: socket.socket, task_group: asyncio.TaskGroup) -> None:
        udp_socket.setblocking(False)
        enlarge_buffers(udp_socket, RECEIVE_BUFFER_BYTES)
        udp_socket.setsockopt(*_PACKET_INFO_OPTIONS[udp_socket.family], True)
        udp_socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, True)
        loop = asyncio.get_running_loop()
        is_readable = asyncio.Event()
        while True:
            is_readable.clear()
            loop.add_reader(udp_socket.fileno(), is_readable.set)
            try:
                await is_readable.wait()
            finally:
                loop.remove_reader(udp_socket.fileno())
            for _ in range(_MAX_READ_COUNT):
                if self._retry_schedule is None:  # without a free slot, requests wait in the socket's buffer
                    await self._free_slots.acquire()
                    self._free_slots.release()
                try:
                    request, packet_info, address = self._receive_recent_call(udp_socket)
                except BlockingIOError:
                    break
                await self._free_slots.acquire()
                task_group.create_task(self._answer_request(udp_socket, request, packet_info, address))

    def _receive_recent_call(self, udp_socket: socket.socket) -> tuple[bytes, list[tuple[int, int, bytes]], Any]:
        """Return the first new call that is neither dropped nor deferred, its packet information and its source.

        Answer the datagrams before it that need no cryptography. Raise BlockingIOError if there is no such call among
        the next `_MAX_SKIPPED_COUNT`. The kernel stamps with the wall clock, so a step drops the calls then queued.
        """
        for _ in range(_MAX_SKIPPED_COUNT):
            request, ancillary_data, _, address = udp_socket.recvmsg(MAX_DATAGRAM_BYTES + 1, _ANCILLARY_BYTES)
            (_, _, timestamp), *packet_info = ancillary_data  # the socket's own level precedes that of IP
            seconds, nanoseconds = _TIMESPEC_STRUCT.unpack(timestamp)
            reply = self._find_reply(request)
            if reply is None:
                reply = self._shed_request(request, queue_time_s=time.time() - seconds - nanoseconds / 1e9)
            if reply is None:
                return request, packet_info, address
            self._send_reply(udp_socket, reply, packet_info, address)
        raise BlockingIOError

    def _shed_request(self, request: bytes, *, queue_time_s: float) -> bytes | None:
        """Return a deferral, no bytes to drop the request, or None to run it."""
        if self._retry_schedule is None:
            return b"" if queue_time_s > MAX_QUEUE_TIME_S else None
        if queue_time_s <= MAX_UNDEFERRED_QUEUE_TIME_S and not self._free_slots.locked():
            return None
        delay_ms = int(1000 * self._retry_schedule.reserve_delay_s(time.monotonic()))
        return datagram_calls.build_deferral(cast(bytes, datagram_calls.read_request_id(request)), delay_ms)

    async def _answer_request(
        self, udp_socket: socket.socket, request: bytes, packet_info: list[tuple[int, int, bytes]], address: Any
    ) -> None:
        try:
            reply = await self._build_reply(request)
        finally:
            self._free_slots.release()
        self._send_reply(udp_socket, reply, packet_info, address)

    def _send_reply(
        self, udp_socket: socket.socket, reply: bytes, packet_info: list[tuple[int, int, bytes]], address: Any
    ) -> None:
        if len(reply) > MAX_DATAGRAM_BYTES:  # the size of every request that gets a reply
            self._dropped_reply_counter.inc()
        elif reply:
            try:
                udp_socket.sendmsg([reply], [_clear_interface(*item) for item in packet_info], 0, address)
            except OSError:  # a full buffer, or no route
                self._dropped_reply_counter.inc()

    def _find_reply(self, request: bytes) -> bytes | None:
        """Return None for a new call, and no bytes if `request` gets no reply."""
        request_id = datagram_calls.read_request_id(request)
        if request_id is None:
            return b""
        key = self._key
        if request_id in key.replies:
            return key.replies[request_id][1]
        if datagram_calls.is_key_request(request):
            return datagram_calls.build_key_reply(request_id, key.get_signed_key())
        return None

    async def _build_reply(self, request: bytes) -> bytes:
        reply = self._find_reply(request)  # a copy of it may have been read just before
        if reply is not None:
            return reply
        key = self._key
        request_id = cast(bytes, datagram_calls.read_request_id(request))
        try:
            opened = datagram_calls.open_request(key.private_key, request)
        except datagram_calls.REJECTION_ERRORS:
            return datagram_calls.build_key_reply(request_id, key.get_signed_key())
        deadline_ms = opened.call.deadline_ms
        if not 0 <= deadline_ms - key.age_ms <= datagram_calls.MAX_REQUEST_LIFETIME_MS:
            return datagram_calls.seal_reply(request_id, opened.reply_key, Result(key.age_ms, is_expired=True))
        key.replies[request_id] = deadline_ms, b""
        try:
            body = await self._run_handler(opened)
            result = Result(key.age_ms, body=body)
        except DpsplitError as error:
            message = str(error).encode()[: datagram_calls.MAX_ERROR_BYTES]
            result = Result(key.age_ms, error_code=error.code, body=message)
        reply = datagram_calls.seal_reply(request_id, opened.reply_key, result)
        key.replies[request_id] = deadline_ms, reply
        return reply

    async def _run_handler(self, opened: OpenedRequest) -> bytes:
        key_digest, _, call = opened
        if self._running_counts[key_digest] >= MAX_RUNNING_COUNT_PER_KEY:
            raise UnavailableError(f"device {call.device_id} has {MAX_RUNNING_COUNT_PER_KEY} calls in progress")
        self._running_counts[key_digest] += 1
        try:
            return await self._handle_call(Identity(Role.DEVICE, call.device_id, key_digest), call.path, call.body)
        finally:
            self._running_counts[key_digest] -= 1
            if not self._running_counts[key_digest]:
                del self._running_counts[key_digest]


def _clear_interface(level: int, kind: int, packet_info: bytes) -> tuple[int, int, bytes]:
    """Keep the address that the request had as the reply's source, and let the routing table choose the interface.

    The interface index starts an `in_pktinfo`, and ends an `in6_pktinfo`: ip(7) and RFC 3542.
    """
    no_index = bytes(4)
    return level, kind, no_index + packet_info[4:] if level == socket.IPPROTO_IP else packet_info[:16] + no_index
