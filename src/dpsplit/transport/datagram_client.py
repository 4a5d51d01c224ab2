"""A device's end of the calls in `protocol/datagram_calls.py`."""

import asyncio
import contextlib
import functools
import itertools
import math
import socket
import struct
import time
from dataclasses import dataclass, field
from typing import cast

from cryptography import x509
from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from dpsplit.common.errors import InvalidInputError, build_error
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.protocol import datagram_calls
from dpsplit.protocol.budget_messages import EXPIRED_CERTIFICATE_TEXT, PRESENT_CERTIFICATE
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.datagram_calls import ReplyKind, Result, SignedKey
from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES
from dpsplit.protocol.fleet_statement import CERTIFICATE_ERRORS, is_certified
from dpsplit.protocol.identity import Identity, read_identity
from dpsplit.transport.credentials import Credentials
from dpsplit.transport.fleet_state import FleetState
from dpsplit.transport.resolver import resolve_host

# One each for the certificate, the server's clock, its ephemeral key and the result.
_MAX_EXCHANGE_COUNT = 4
_PROBE_COUNT, _PROBE_TIMEOUT_S = 4, 1


@dataclass
class _Server:
    """What a device remembers of a server. `clock_offset_s` is the server's time minus the monotonic time."""

    identity: Identity | None = None
    static_secret: bytes = b""
    expires_at_s: float = 0.0
    ephemeral_key: bytes = b""  # empty if the server has none
    ephemeral_key_due_s: float = -math.inf  # the monotonic time from which the device asks for that key again
    clock_offset_s: float = field(default_factory=lambda: time.time() - time.monotonic())
    address_index: int = 0


class DatagramClient:
    def __init__(self, credentials: Credentials, fleet: FleetState) -> None:
        self._credentials = credentials
        self._fleet = fleet
        self._servers: dict[Endpoint, _Server] = {}

    async def send_request(self, endpoint: Endpoint, path: str, body: bytes, *, timeout_s: float) -> bytes:
        """Return the response, or raise the server's DpsplitError or an OSError. The caller applies the timeout."""
        if time.time() > self._credentials.expires_at_s:  # no edge would admit it, so its grant would be forfeited
            raise ConnectionAbortedError("the device's certificate has expired")
        server = self._servers.setdefault(endpoint, _Server())
        deadline_s = time.monotonic() + min(timeout_s, datagram_calls.MAX_REQUEST_LIFETIME_S / 2)
        addresses = await resolve_host(endpoint.host)
        for remaining_count in reversed(range(len(addresses))):
            address_index = server.address_index
            server.address_index += 1  # after a timeout, the next call starts with another address
            address = addresses[address_index % len(addresses)]
            try:
                with _create_socket(address) as udp_socket:
                    udp_socket.connect((address, endpoint.port))
                    fetch_result = functools.partial(self._fetch_result, udp_socket, endpoint, server, deadline_s)
                    result = await fetch_result(path, body)
                    if result.error_code and result.body == EXPIRED_CERTIFICATE_TEXT.encode():
                        certificate = encode_message(self._credentials.certificate_der)
                        result = await fetch_result(PRESENT_CERTIFICATE.path, certificate)
                        result = result if result.error_code else await fetch_result(path, body)
                server.address_index = address_index
                break
            except OSError:
                if not remaining_count:
                    raise
        if result.error_code:
            raise build_error(result.error_code, result.body.decode(errors="replace"))
        return result.body

    async def _fetch_result(
        self, udp_socket: socket.socket, endpoint: Endpoint, server: _Server, deadline_s: float, path: str, body: bytes
    ) -> Result:
        credentials = self._credentials
        for _ in range(_MAX_EXCHANGE_COUNT):
            header, cipher = datagram_calls.build_request_header(credentials.private_key), None
            needs_key = time.monotonic() >= server.ephemeral_key_due_s
            if server.identity and not self._fleet.is_revoked(server.identity) and time.time() < server.expires_at_s:
                call = datagram_calls.Call(credentials.identity.name, path, deadline_s + server.clock_offset_s, body)
                if needs_key:
                    call = replace(call, path=datagram_calls.EPHEMERAL_KEY_PATH, body=b"")
                try:
                    server_key = b"" if needs_key else server.ephemeral_key
                    cipher, header = datagram_calls.prepare_request(header, server.static_secret, server_key)
                except ValueError as error:
                    server.ephemeral_key_due_s = -math.inf
                    raise ConnectionAbortedError(f"the server's ephemeral key is invalid: {error}") from error
                udp_socket.send(datagram_calls.encrypt_request(cipher, header, call))
            else:
                udp_socket.send(datagram_calls.build_certificate_request(header))
            reply_header, content = await _receive_reply(udp_socket, header.nonce, cipher)
            if isinstance(content, SignedKey):
                self._accept_certificate(endpoint, server, content)
                continue
            server.clock_offset_s = reply_header.time_s - time.monotonic()
            if reply_header.kind == ReplyKind.RESULT:
                if not needs_key:
                    return content
                # A server refuses a key that it has replaced. One without a key may be upgraded.
                server.ephemeral_key = b"" if content.error_code else content.body
                delay_s = math.inf if server.ephemeral_key else datagram_calls.EPHEMERAL_KEY_LIFETIME_S
                server.ephemeral_key_due_s = time.monotonic() + delay_s
        raise ConnectionAbortedError(f"the server accepted none of {_MAX_EXCHANGE_COUNT} datagrams")

    def _accept_certificate(self, endpoint: Endpoint, server: _Server, signed: SignedKey) -> None:
        try:
            certificate = x509.load_der_x509_certificate(signed.certificate)
            identity = read_identity(certificate)
        except CERTIFICATE_ERRORS as error:
            raise ConnectionAbortedError(f"the server's certificate is malformed: {error}") from error
        if identity.role is not endpoint.role or not is_certified(certificate, self._credentials.authority_pem):
            raise ConnectionAbortedError(f"the server has no {endpoint.role}'s certificate of a trusted authority")
        if self._fleet.is_revoked(identity):
            raise ConnectionAbortedError(f"the certificate of {identity.role} {identity.name} is revoked")
        if time.time() >= (expires_at_s := certificate.not_valid_after_utc.timestamp()):
            raise ConnectionAbortedError(f"the certificate of {identity.role} {identity.name} has expired")
        public_key = cast(ec.EllipticCurvePublicKey, certificate.public_key())
        if signed.ephemeral_key:
            try:
                datagram_calls.verify_ephemeral_key(public_key, signed)
            except InvalidSignature as error:
                raise ConnectionAbortedError(
                    f"{identity.role} {identity.name} has not signed its ephemeral key"
                ) from error
        server.static_secret = self._credentials.private_key.exchange(ec.ECDH(), public_key)
        server.identity, server.expires_at_s, server.ephemeral_key = identity, expires_at_s, signed.ephemeral_key
        server.ephemeral_key_due_s = math.inf if signed.ephemeral_key else -math.inf


async def probe_datagram_port(credentials: Credentials, endpoint: Endpoint) -> bool:
    """Return whether the server answers a request for its certificate, which is a device's first datagram."""
    with contextlib.suppress(OSError):
        for address in itertools.islice(itertools.cycle(await resolve_host(endpoint.host)), _PROBE_COUNT):
            header = datagram_calls.build_request_header(credentials.private_key)
            with contextlib.suppress(OSError), _create_socket(address) as udp_socket:
                udp_socket.connect((address, endpoint.port))
                udp_socket.send(datagram_calls.build_certificate_request(header))
                async with asyncio.timeout(_PROBE_TIMEOUT_S):
                    await _receive_reply(udp_socket, header.nonce, None)
                return True
    return False


def _create_socket(address: str) -> socket.socket:
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    return socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)


async def _receive_reply(
    udp_socket: socket.socket, nonce: bytes, cipher: AESGCM | None
) -> tuple[datagram_calls.ReplyHeader, SignedKey | Result]:
    """Return the certificate or the result that answers the request with `nonce`. Ignore every other datagram."""
    while True:
        datagram = await asyncio.get_running_loop().sock_recv(udp_socket, MAX_DATAGRAM_BYTES)
        with contextlib.suppress(struct.error, ValueError, InvalidTag, InvalidInputError):
            header, content = datagram_calls.split_reply(datagram)
            if header.nonce == nonce and (signed := datagram_calls.read_certificate_reply(header, content)):
                return header, signed
            if header.nonce == nonce and cipher:
                return header, datagram_calls.decrypt_reply(cipher, header, content)
