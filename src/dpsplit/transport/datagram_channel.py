"""The device's end of an encrypted datagram session."""

import asyncio
import contextlib
import socket
from collections.abc import Callable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from dpsplit.protocol.datagrams import (
    EDGE_COUNTER_BIT,
    ENVELOPE_STRUCT,
    MAX_DATAGRAM_BYTES,
    NONCE_PREFIX,
    TAG_BYTES,
    ReplayWindow,
)
from dpsplit.protocol.messages import SessionTicket
from dpsplit.transport.resolver import resolve_host

_MAX_ADDRESS_COUNT = 8


class DatagramChannel:
    """Delivers each authentic message of the edge at most once, and ignores every other datagram.

    Messages go to every address of the host until one answers. Of those sent before the name is resolved, only the
    last is kept.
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
        self._loop = asyncio.get_running_loop()
        self._connect_task = self._loop.create_task(self._connect_sockets(host, ticket.datagram_port))

    def send_message(self, plaintext: bytes) -> None:
        self._counter += 1
        if self._counter >= EDGE_COUNTER_BIT:  # the key has no unused nonce left
            self._on_broken()
            return
        envelope = ENVELOPE_STRUCT.pack(self._ticket.protocol_version, self._ticket.session_id, self._counter)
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
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        self._sockets.append(udp_socket := socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK))
        udp_socket.connect((address, port))
        self._loop.add_reader(udp_socket.fileno(), self._receive_datagram, udp_socket)

    def _keep_sockets(self, kept_sockets: list[socket.socket]) -> None:
        for udp_socket in set(self._sockets).difference(kept_sockets):
            self._loop.remove_reader(udp_socket.fileno())
            udp_socket.close()
        self._sockets = kept_sockets

    def _send_datagram(self, datagram: bytes) -> None:
        if not self._sockets:
            self._unsent_datagram = datagram
        for udp_socket in self._sockets:
            try:
                udp_socket.send(datagram)
            except ConnectionRefusedError:
                self._on_broken()
            except OSError:
                pass  # A full buffer or a missing route loses the datagram, which retries and heartbeats detect.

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
            self._on_message(plaintext)
