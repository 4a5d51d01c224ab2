"""Open-loop load whose datagrams are encrypted beforehand, so that one core can overload a worker.

Replies keep the kernel's timestamps, and are decrypted afterwards. Devices neither retry nor back off.
"""

import ctypes
import socket
import time
from collections.abc import Sequence
from typing import NamedTuple

from dpsplit.protocol import datagrams
from dpsplit.protocol.datagrams import ENVELOPE_STRUCT, REPLY_STRUCT, REQUEST_STRUCT, Kind, ReplyHeader, RequestHeader
from dpsplit.protocol.messages import SessionTicket

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from edge_load.workload import Workload

UNANSWERED = -1
_FIRST_RELEASE_COUNTER = 2**20  # heartbeats use the lower ones
_ROW_BYTES = 352  # exceeds every request and reply of the packaged model
_TICK_S = 0.0005
_DRAIN_S = 1.2
_MAX_CALL_SIZE = 256
_SO_RCVBUFFORCE = 33
_SO_TIMESTAMPNS = 35
# The words of an `mmsghdr`.
_NAME, _NAME_LENGTH, _VECTOR, _VECTOR_COUNT, _CONTROL, _CONTROL_LENGTH, _FLAGS, _LENGTH = range(8)

_libc = ctypes.CDLL(None)
_libc.recvmmsg.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_uint, ctypes.c_int, ctypes.c_void_p]
_libc.sendmmsg.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_uint, ctypes.c_int]


class Schedule(NamedTuple):
    """One item per release, in the order of `send_times_s`."""

    send_times_s: np.ndarray
    device_indexes: np.ndarray
    frame_indexes: np.ndarray
    remaining_times_ms: np.ndarray


class Outcome(NamedTuple):
    """One item per release of the schedule. Times count from its start."""

    sent_times_s: np.ndarray
    reply_times_s: np.ndarray
    statuses: np.ndarray
    bodies: list[bytes]


class _Session:
    def __init__(self, ticket: SessionTicket) -> None:
        self.ticket = ticket
        self.cipher = AESGCM(ticket.key)
        self.address_token = 0

    def seal_request(self, counter: int, header: RequestHeader, body: bytes = b"") -> bytes:
        envelope = ENVELOPE_STRUCT.pack(datagrams.PROTOCOL_VERSION, self.ticket.session_id, counter)
        plaintext = REQUEST_STRUCT.pack(*header._replace(address_token=self.address_token)) + body
        return envelope + self.cipher.encrypt(datagrams.NONCE_PREFIX + envelope, plaintext, None)

    def open_reply(self, datagram: bytes) -> tuple[ReplyHeader, bytes]:
        nonce = datagrams.NONCE_PREFIX + datagram[: ENVELOPE_STRUCT.size]
        plaintext = self.cipher.decrypt(nonce, datagram[ENVELOPE_STRUCT.size :], None)
        return ReplyHeader._make(REPLY_STRUCT.unpack_from(plaintext)), plaintext[REPLY_STRUCT.size :]


class _Messages:
    def __init__(self, count: int) -> None:
        self.rows = np.ones((count, _ROW_BYTES), np.uint8)  # not zeros, whose pages would fault during the run
        self.names = np.ones((count, 8), ">u2")
        self.controls = np.ones((count, 4), np.int64)
        self.vectors = np.column_stack([_get_addresses(self.rows), np.full(count, _ROW_BYTES)])
        self.headers = np.zeros((count, 8), np.int64)
        self.headers[:, _NAME] = _get_addresses(self.names)
        self.headers[:, _NAME_LENGTH] = self.names.strides[0]
        self.headers[:, _VECTOR] = _get_addresses(self.vectors)
        self.headers[:, _VECTOR_COUNT] = 1
        self.addresses = range(self.headers.ctypes.data, 2**63, self.headers.strides[0])


def _get_addresses(array: np.ndarray) -> np.ndarray:
    return array.ctypes.data + array.strides[0] * np.arange(len(array))


class RecordedLoad:
    """All sessions share one socket on the loopback interface. Call `send_heartbeats` until `run_schedule`."""

    def __init__(self) -> None:
        self._sessions: list[_Session] = []
        self._sessions_by_address: dict[tuple[int, int], _Session] = {}  # by the worker's port and the identifier
        self._heartbeat_count = 0
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, 2**26)

    def add_session(self, ticket: SessionTicket) -> None:
        self._sessions.append(_Session(ticket))
        self._sessions_by_address[ticket.datagram_port, ticket.session_id] = self._sessions[-1]

    def send_heartbeats(self) -> None:
        """Keep the sessions open, and learn their address tokens from the replies to the previous call."""
        while True:
            try:
                datagram, (_, port) = self._socket.recvfrom(_ROW_BYTES, socket.MSG_DONTWAIT)
            except BlockingIOError:
                break
            session = self._sessions_by_address[port, ENVELOPE_STRUCT.unpack_from(datagram)[1]]
            session.address_token = session.open_reply(datagram)[0].address_token
        self._heartbeat_count += 1
        header = RequestHeader(Kind.HEARTBEAT, 0, session_epoch=1)
        for session in self._sessions:
            address = "127.0.0.1", session.ticket.datagram_port
            self._socket.sendto(session.seal_request(self._heartbeat_count, header), address)

    def send_standby_heartbeats(self, count: int) -> None:
        """Send a heartbeat without an epoch for each of the next `count` sessions in turn."""
        for _ in range(count if self._sessions else 0):
            self._send_standby_heartbeat(self._sessions[self._heartbeat_count % len(self._sessions)])

    def add_standby_session(self, ticket: SessionTicket) -> None:
        self.add_session(ticket)
        self._send_standby_heartbeat(self._sessions[-1])

    def _send_standby_heartbeat(self, session: _Session) -> None:
        self._heartbeat_count += 1
        datagram = session.seal_request(self._heartbeat_count, RequestHeader(Kind.HEARTBEAT, 0))
        self._socket.sendto(datagram, ("127.0.0.1", session.ticket.datagram_port))

    def record_schedule(self, workload: Workload, schedule: Schedule) -> None:
        count = len(schedule.send_times_s)
        self._schedule = schedule
        self._requests = _Messages(count)
        self._replies = _Messages(count + len(self._sessions) + _MAX_CALL_SIZE)
        self._replies.headers[:, _CONTROL] = _get_addresses(self._replies.controls)
        self._replies.headers[:, _CONTROL_LENGTH] = self._replies.controls.strides[0]
        self._rows: dict[tuple[_Session, int], int] = {}  # by session and sequence
        ports = np.array([session.ticket.datagram_port for session in self._sessions])
        self._requests.names[:] = socket.htons(socket.AF_INET), 0, 0x7F00, 1, 0, 0, 0, 0
        self._requests.names[:, 1] = ports[schedule.device_indexes]
        content = memoryview(self._requests.rows).cast("B")
        columns = (column.tolist() for column in schedule[1:])
        for row, (device_index, frame_index, remaining_ms) in enumerate(zip(*columns, strict=True)):
            session = self._sessions[device_index]
            header, release = workload.get_release(device_index, frame_index)
            header = header._replace(remaining_ms=remaining_ms)
            datagram = session.seal_request(_FIRST_RELEASE_COUNTER + frame_index, header, release.payload)
            content[row * _ROW_BYTES : row * _ROW_BYTES + len(datagram)] = datagram
            self._requests.vectors[row, 1] = len(datagram)
            self._rows[session, header.sequence] = row

    def run_schedule(self) -> None:
        descriptor = self._socket.fileno()
        times_s = self._schedule.send_times_s
        self._sent_times_s = np.zeros(len(times_s))
        self._start_s = time.time()  # the clock of the kernel's timestamps
        self._reply_count = sent_count = 0
        while (now_s := time.time() - self._start_s) < times_s[-1] + _DRAIN_S:
            due_count = min(int(times_s.searchsorted(now_s)) - sent_count, _MAX_CALL_SIZE)
            if due_count:
                self._sent_times_s[sent_count : sent_count + due_count] = now_s
                sent_count += max(0, _libc.sendmmsg(descriptor, self._requests.addresses[sent_count], due_count, 0))
            if due_count < _MAX_CALL_SIZE:
                address = self._replies.addresses[self._reply_count]
                call_count = _libc.recvmmsg(descriptor, address, _MAX_CALL_SIZE, socket.MSG_DONTWAIT, None)
                self._reply_count += max(0, call_count)
                if call_count < _MAX_CALL_SIZE:
                    time.sleep(_TICK_S)

    def read_outcome(self) -> Outcome:
        count = len(self._sent_times_s)
        outcome = Outcome(self._sent_times_s, np.full(count, np.inf), np.full(count, UNANSWERED), [b""] * count)
        replies = self._replies
        times_s = replies.controls[:, 2] + replies.controls[:, 3] / 1e9 - self._start_s
        ports: Sequence[int] = replies.names[:, 1].tolist()
        for index, size_bytes in enumerate(replies.headers[: self._reply_count, _LENGTH].tolist()):
            datagram = replies.rows[index, :size_bytes].tobytes()
            session = self._sessions_by_address[ports[index], ENVELOPE_STRUCT.unpack_from(datagram)[1]]
            header, body = session.open_reply(datagram)
            if header.kind == Kind.RELEASE:
                row = self._rows[session, header.sequence]
                outcome.reply_times_s[row] = times_s[index]
                outcome.statuses[row] = header.status
                outcome.bodies[row] = body
        return outcome

    def close(self) -> None:
        self._socket.close()
