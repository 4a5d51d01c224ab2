"""A device's end of the calls in `protocol/datagram_calls.py`."""

import asyncio
import contextlib
import functools
import itertools
import random
import socket
import time
from dataclasses import dataclass
from typing import Any, cast

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ec

from dpsplit.common.errors import UnavailableError, build_error
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.protocol import datagram_calls
from dpsplit.protocol.budget_messages import PRESENT_CERTIFICATE, UNKNOWN_CERTIFICATE_TEXT
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.datagram_calls import Deferral, Result, SignedKey
from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES
from dpsplit.protocol.fleet_statement import CERTIFICATE_ERRORS, is_certified
from dpsplit.protocol.identity import Identity, Role, read_identity
from dpsplit.protocol.messages import GET_CALL_KEY, Empty
from dpsplit.protocol.method import Method
from dpsplit.transport.credentials import Credentials
from dpsplit.transport.fleet_state import FleetState
from dpsplit.transport.resolver import resolve_host
from dpsplit.transport.udp_sockets import connect_udp_socket

# One each for the call key, its replacement, a correction of the server's clock, and the result.
_MAX_EXCHANGE_COUNT = 4
# TCP's initial retransmission timeout (RFC 6298). A server answers a copy from memory.
_RETRANSMISSION_INTERVAL_S = 1.0
# Each interval is shorter by up to this share, so that devices that start together do not repeat together.
_RETRANSMISSION_JITTER = 0.25
_MAX_REQUEST_LIFETIME_S = datagram_calls.MAX_REQUEST_LIFETIME_MS / 1000 / 2
_MIN_REPETITION_TIME_S = 2.0  # a deferred request is repeated within its call if this much of the timeout remains
_PROBE_COUNT = 4
_PROBE_TIMEOUT_S = 1


class CallDeferredError(UnavailableError):
    """An overloaded server has not opened the request, and its `delay_s` is too long for the call's timeout."""

    def __init__(self, message: str, delay_s: float = 0.0) -> None:
        super().__init__(message)
        self.delay_s = delay_s


@dataclass(slots=True)
class _Server:
    """What a device remembers of a server."""

    identity: Identity | None = None
    call_key: bytes = b""
    key_created_at_s: float = 0.0  # on this device's monotonic clock, and never earlier than the true time
    address_index: int = 0


class DatagramClient:
    def __init__(self, credentials: Credentials, fleet: FleetState) -> None:
        self._credentials = credentials
        self._fleet = fleet
        self._servers: dict[Endpoint, _Server] = {}

    async def send_request(
        self, endpoint: Endpoint, method: Method[Any, Any], body: bytes, *, timeout_s: float
    ) -> tuple[Identity, bytes]:
        """Return the server's identity and response, or raise its DpsplitError or an OSError.

        The caller applies the timeout.
        """
        if time.time() > self._credentials.expires_at_s:  # no edge would admit it, so its grant would be forfeited
            raise ConnectionAbortedError("the device's certificate has expired")
        server = self._servers.setdefault(endpoint, _Server())
        deadline_s = time.monotonic() + timeout_s
        addresses = await resolve_host(endpoint.host)
        for remaining_count in reversed(range(len(addresses))):
            address_index = server.address_index
            server.address_index += 1  # after a timeout, the next call starts with another address
            try:
                with connect_udp_socket(addresses[address_index % len(addresses)], endpoint.port) as udp_socket:
                    fetch_result = functools.partial(self._fetch_result, udp_socket, endpoint.role, server, deadline_s)
                    identity, result = await fetch_result(method, body)
                    if result.error_code and result.body == UNKNOWN_CERTIFICATE_TEXT.encode():
                        certificate = encode_message(self._credentials.certificate_der)
                        identity, result = await fetch_result(PRESENT_CERTIFICATE, certificate)
                        if not result.error_code:
                            identity, result = await fetch_result(method, body)
                server.address_index = address_index
                break
            except OSError:
                if not remaining_count:
                    raise
        if result.error_code:
            raise build_error(result.error_code, result.body.decode(errors="replace"))
        return identity, result.body

    async def _fetch_result(
        self,
        udp_socket: socket.socket,
        role: Role,
        server: _Server,
        deadline_s: float,
        method: Method[Any, Any],
        body: bytes,
    ) -> tuple[Identity, Result]:
        exchange_count = 0
        while exchange_count < _MAX_EXCHANGE_COUNT:
            identity = server.identity
            call_key = server.call_key  # a concurrent call may replace both
            if identity is None or method is GET_CALL_KEY or self._find_refusal(identity, method):
                reply = await _exchange_datagrams(udp_socket, datagram_calls.build_key_request())
            else:
                request_deadline_s = min(deadline_s, time.monotonic() + _MAX_REQUEST_LIFETIME_S)
                deadline_ms = max(0, int(1000 * (request_deadline_s - server.key_created_at_s)))
                call = datagram_calls.Call(self._credentials.identity.name, method.path, deadline_ms, body)
                try:
                    request, reply_key = datagram_calls.seal_request(self._credentials.private_key, call_key, call)
                except ValueError as error:
                    server.identity = None
                    raise ConnectionAbortedError(f"the server's call key is invalid: {error}") from error
                reply = await _exchange_datagrams(udp_socket, request, reply_key)
            if isinstance(reply, Deferral):
                delay_s = max(reply.delay_ms, datagram_calls.MIN_DEFERRAL_MS) / 1000
                if time.monotonic() + delay_s + _MIN_REPETITION_TIME_S > deadline_s:
                    raise CallDeferredError(f"the {role} is overloaded, and has deferred a call", delay_s)
                await asyncio.sleep(delay_s)
                continue
            exchange_count += 1
            key_created_at_s = time.monotonic() - reply.age_ms / 1000
            if isinstance(reply, SignedKey):
                new_identity = _verify_server(reply, role, self._credentials.authority_pem)
                if refusal := self._find_refusal(new_identity, method):
                    raise ConnectionAbortedError(refusal)
                server.identity = new_identity
                server.call_key = reply.call_key
                server.key_created_at_s = key_created_at_s
                if method is GET_CALL_KEY:
                    return new_identity, Result(reply.age_ms, body=encode_message(Empty()))
                continue
            if server.call_key == call_key and (reply.is_expired or key_created_at_s < server.key_created_at_s):
                server.key_created_at_s = key_created_at_s
            if not reply.is_expired:
                return cast(Identity, identity), reply
            if time.monotonic() > deadline_s:  # a process that lags sees the reply before its timeout
                raise TimeoutError
        raise ConnectionAbortedError(f"the server accepted none of {_MAX_EXCHANGE_COUNT} datagrams")

    def _find_refusal(self, server: Identity, method: Method[Any, Any]) -> str | None:
        if self._fleet.is_revoked(server) and not method.allows_revoked_peer:
            return f"the certificate of {server.role} {server.name} is revoked"
        if time.time() >= server.expires_at_s:
            return f"the certificate of {server.role} {server.name} has expired"
        return None


def _verify_server(signed: SignedKey, role: Role, authority_pem: bytes) -> Identity:
    identity, public_key = _verify_certificate(signed.certificate, role, authority_pem)
    try:
        datagram_calls.verify_call_key(public_key, signed)
    except InvalidSignature as error:
        raise ConnectionAbortedError(f"{identity.role} {identity.name} has not signed its call key") from error
    return identity


@functools.lru_cache(maxsize=1024)
def _verify_certificate(content: bytes, role: Role, authority_pem: bytes) -> tuple[Identity, ec.EllipticCurvePublicKey]:
    try:
        certificate = x509.load_der_x509_certificate(content)
        identity = read_identity(certificate)
    except CERTIFICATE_ERRORS as error:
        raise ConnectionAbortedError(f"the server's certificate is malformed: {error}") from error
    if identity.role is not role or not is_certified(certificate, authority_pem):
        raise ConnectionAbortedError(f"the server has no {role}'s certificate of a trusted authority")
    return identity, cast(ec.EllipticCurvePublicKey, certificate.public_key())


async def probe_datagram_port(endpoint: Endpoint) -> bool:
    """Return whether the server answers a request for its call key, which is a device's first datagram."""
    with contextlib.suppress(OSError):
        for address in itertools.islice(itertools.cycle(await resolve_host(endpoint.host)), _PROBE_COUNT):
            with contextlib.suppress(OSError), connect_udp_socket(address, endpoint.port) as udp_socket:
                async with asyncio.timeout(_PROBE_TIMEOUT_S):
                    await _exchange_datagrams(udp_socket, datagram_calls.build_key_request())
                return True
    return False


async def _exchange_datagrams(
    udp_socket: socket.socket, request: bytes, reply_key: bytes = b""
) -> SignedKey | Result | Deferral:
    """Send `request` until its reply arrives, and ignore every other datagram. The interval doubles from the third."""
    request_id = datagram_calls.read_request_id(request)
    sent_count = 0
    while True:
        interval_s = _RETRANSMISSION_INTERVAL_S * 2 ** max(0, sent_count - 1)
        sent_count += 1
        udp_socket.send(request)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(interval_s * random.uniform(1 - _RETRANSMISSION_JITTER, 1)):
                while True:
                    datagram = await asyncio.get_running_loop().sock_recv(udp_socket, MAX_DATAGRAM_BYTES)
                    if datagram_calls.read_reply_id(datagram) == request_id:
                        with contextlib.suppress(*datagram_calls.REJECTION_ERRORS):
                            return datagram_calls.open_reply(reply_key, datagram)
