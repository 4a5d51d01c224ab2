"""The device's end of an encrypted datagram session."""

import asyncio
import contextlib
import math
import socket
import time
from collections.abc import Callable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from dpsplit.protocol.datagrams import (
    EDGE_COUNTER_BIT,
    ENVELOPE_STRUCT,
    MAX_DATAGRAM_BYTES,
    NONCE_PREFIX,
    PROTOCOL_VERSION,
    TAG_BYTES,
    ReplayWindow,
)
from dpsplit.protocol.messages import SessionTicket
from dpsplit.transport.resolver import resolve_host
from dpsplit.transport.udp_sockets import connect_udp_socket

_MAX_ADDRESS_COUNT = 8
# After this long without a reply, a send first checks whether the route has another source address.
_SILENCE_S = 0.15


class DatagramChannel:
    """Delivers each authentic message of the edge at most once, and ignores every other datagram.

    Messages go to every address of the host until one answers. Of those sent before the name is resolved, only the
    last is kept. The session survives a change of the device's own address, since the edge follows it.
    """

    def __init__(
        self, host: str, ticket: SessionTicket, on_message: Callable[[bytes], None], on_broken: Callable[[], None]
    ) -> None:
        self._ticket = ticket
        self._cipher = AESGCM(ticket.key)
        self._on_message = on_message
        self._on_broken = on_broken
        self._counter = 0
        self._replay_window = ReplayWindow()
        self._sockets: list[socket.socket] = []
        self._unsent_datagram: bytes | None = None
        self._route_check_due_s = math.inf
        self._loop = asyncio.get_running_loop()
        self._connect_task = self._loop.create_task(self._connect_sockets(host, ticket.datagram_port))

    def send_message(self, plaintext: bytes) -> None:
        self._counter += 1
        if self._counter >= EDGE_COUNTER_BIT:  # the key has no unused nonce left
            self._on_broken()
            return
        envelope = ENVELOPE_STRUCT.pack(PROTOCOL_VERSION, self._ticket.session_id, self._counter)
        self._send_datagram(envelope + self._cipher.encrypt(NONCE_PREFIX + envelope, plaintext, None))

    def close(self) -> None:
        self._connect_task.cancel()
        self._keep_sockets([])

    async def _connect_sockets(self, host: str, port: int) -> None:
        with contextlib.suppress(OSError):
            for address in (await resolve_host(host))[:_MAX_ADDRESS_COUNT]:
                with contextlib.suppress(OSError):  # this host may lack the address family, or a route
                    self._connect_socket(address, port)
        if self._unsent_datagram is not None:
            self._send_datagram(self._unsent_datagram)

    def _connect_socket(self, address: str, port: int) -> None:
        self._add_socket(connect_udp_socket(address, port))

    def _add_socket(self, udp_socket: socket.socket) -> None:
        self._sockets = [*self._sockets, udp_socket]
        self._loop.add_reader(udp_socket.fileno(), self._receive_datagram, udp_socket)

    def _follow_routes(self) -> None:
        """A connected socket keeps its first source address, also after the interface has lost it."""
        for old_socket in self._sockets:
            with contextlib.suppress(OSError):  # there is no route at present
                new_socket = connect_udp_socket(*old_socket.getpeername()[:2])
                if new_socket.getsockname()[0] == old_socket.getsockname()[0]:
                    new_socket.close()
                else:
                    self._keep_sockets([item for item in self._sockets if item is not old_socket])
                    self._add_socket(new_socket)

    def _keep_sockets(self, kept_sockets: list[socket.socket]) -> None:
        for udp_socket in set(self._sockets).difference(kept_sockets):
            self._loop.remove_reader(udp_socket.fileno())
            udp_socket.close()
        self._sockets = kept_sockets

    def _send_datagram(self, datagram: bytes) -> None:
        if not self._sockets:
            self._unsent_datagram = datagram
        now_s = time.monotonic()
        if now_s >= self._route_check_due_s:
            self._follow_routes()
            self._route_check_due_s = math.inf
        self._route_check_due_s = min(self._route_check_due_s, now_s + _SILENCE_S)
        for udp_socket in self._sockets:
            try:
                udp_socket.send(datagram)
            except ConnectionRefusedError:
                self._on_broken()
            except OSError:
                # A full buffer or a missing route loses the datagram, which retries and heartbeats detect.
                self._route_check_due_s = now_s

    def _receive_datagram(self, udp_socket: socket.socket) -> None:
        try:
            datagram = udp_socket.recv(MAX_DATAGRAM_BYTES)
        except BlockingIOError:
            return
        except OSError:
            self._on_broken()
            return
        if len(datagram) < ENVELOPE_STRUCT.size + TAG_BYTES:
            return
        try:
            plaintext = self._cipher.decrypt(
                NONCE_PREFIX + datagram[: ENVELOPE_STRUCT.size], datagram[ENVELOPE_STRUCT.size :], None
            )
        except InvalidTag:
            return
        counter = ENVELOPE_STRUCT.unpack_from(datagram)[-1]
        if counter & EDGE_COUNTER_BIT and self._replay_window.accept_counter(counter ^ EDGE_COUNTER_BIT):
            if len(self._sockets) > 1:
                self._keep_sockets([udp_socket])
            self._route_check_due_s = math.inf
            self._on_message(plaintext)
