"""Procedure calls over HTTP and mutual TLS 1.3, or as datagrams."""

import asyncio
import contextlib
import contextvars
import functools
import logging
import math
import random
import re
import socket
import struct
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

import aiohttp
from aiohttp.connector import Connection
from cryptography import x509
from yarl import URL

from dpsplit.common.errors import (
    CallerRefusedError,
    DpsplitError,
    InvalidInputError,
    PermissionDeniedError,
    UnavailableError,
    build_error,
)
from dpsplit.configuration.endpoints import Endpoint, is_valid_host
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES
from dpsplit.protocol.identity import Identity, Role, read_identity
from dpsplit.protocol.method import Method, RequestT, ResponseT
from dpsplit.transport.certificate_validity import OwnValidity
from dpsplit.transport.credentials import Credentials
from dpsplit.transport.datagram_client import DatagramClient
from dpsplit.transport.fleet_state import FleetState
from dpsplit.transport.network import Network
from dpsplit.transport.resolver import HttpResolver, is_awaiting_first_answer

ERROR_CODE_HEADER = "Dpsplit-Error"
DEFAULT_TIMEOUT_S = 3.0
MAX_ERROR_BYTES = 4096
KEEPALIVE_TIMEOUT_S = 15
RETRY_TIMEOUT_S = 10

_HEDGE_DELAY_S = 1.5
_MAX_SOCKET_TIMEOUT_MS = 2**31 - 1
_CLIENT_ROLES = (Role.DEVICE, Role.OPERATOR, Role.MONITOR)
# A timeout is the server's time. It is extended by this many round trips, which a call on a new TLS connection takes.
_ROUND_TRIP_COUNT = 3
# A timeout doubles the estimated round trip within these bounds (Karn's algorithm), until a reply gives a new one.
_MIN_BACKOFF_ROUND_TRIP_S = 0.1
_MAX_ROUND_TRIP_S = 2.0
# A device's TCP segments are no larger than its datagrams, since a path may drop larger packets in silence.
_MAX_SEGMENT_BYTES = MAX_DATAGRAM_BYTES + 8 - 20  # the UDP header for the TCP header
_SO_MAX_PACING_RATE = 47
_UNLIMITED_RATE = -1
_ZERO_LINGER = struct.pack("ii", 1, 0)  # a close then discards what the kernel has not sent

_ServerT = TypeVar("_ServerT")

_logger = logging.getLogger(__name__)


class ContentionError(UnavailableError):
    """A call has failed while its server was working for other commands, so a repeat will succeed."""


@dataclass
class _Call:
    allows_revoked_peer: bool
    timeout_s: float
    byte_rate: int | None = None
    server: Identity | None = None
    paced_transport: asyncio.Transport | None = None

    def discard_paced_request(self) -> None:
        """A plain close would go on sending it, for many seconds."""
        if self.paced_transport is not None:
            with contextlib.suppress(OSError, AttributeError):  # its socket is closed or None
                tcp_socket = self.paced_transport.get_extra_info("socket")
                tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _ZERO_LINGER)
                self.paced_transport.abort()


# aiohttp passes no argument of a request on to its connector.
_current_call: contextvars.ContextVar[_Call] = contextvars.ContextVar("current_call")


@functools.lru_cache(maxsize=1024)
def _read_server_identity(der_bytes: bytes) -> Identity:
    return read_identity(x509.load_der_x509_certificate(der_bytes))


def _create_device_socket(address_info: aiohttp.AddrInfoType) -> socket.socket:
    tcp_socket = socket.socket(*address_info[:3])
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, _MAX_SEGMENT_BYTES)
    return tcp_socket


class _Connector(aiohttp.TCPConnector):
    """Refuses a revoked server before each request is sent, on new and on pooled connections."""

    def __init__(self, credentials: Credentials, fleet: FleetState, **options: Any) -> None:
        super().__init__(ssl=credentials.client_context, **options)
        self._fleet = fleet

    async def connect(self, *arguments: Any, **options: Any) -> Connection:
        connection = await super().connect(*arguments, **options)
        call = _current_call.get()
        transport = connection.transport
        if transport is None or (tls := transport.get_extra_info("ssl_object")) is None:
            connection.close()
            raise ConnectionResetError("the server closed the connection")
        call.server = server = _read_server_identity(tls.getpeercert(True))
        if self._fleet.is_revoked(server) and not call.allows_revoked_peer:
            connection.close()
            raise ConnectionAbortedError(f"the certificate of {server.role} {server.name} is revoked")
        # The kernel retransmits after a close too, so an abandoned request would arrive after the calls that follow it.
        timeout_ms = math.ceil(min(max(1000 * call.timeout_s, 1), _MAX_SOCKET_TIMEOUT_MS))
        try:
            tcp_socket = transport.get_extra_info("socket")
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)
            tcp_socket.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, call.byte_rate or _UNLIMITED_RATE)
        except (OSError, AttributeError) as error:  # the transport is closing, and its socket is closed or None
            connection.close()
            raise ConnectionResetError("the server closed the connection") from error
        call.paced_transport = transport if call.byte_rate else None
        return connection


class RpcClient:
    """A pool of connections. A server is accepted only if its certificate names the endpoint's role."""

    def __init__(self, credentials: Credentials, network: Network, fleet: FleetState) -> None:
        self._credentials = credentials
        self._fleet = fleet
        self._validity = OwnValidity(credentials)
        self._network = network
        self._datagrams = DatagramClient(credentials, fleet)
        self._sessions: dict[Role, aiohttp.ClientSession] = {}
        self._round_trip_s = 0.0  # from datagram calls, so only a device has one

    async def call_method(
        self,
        endpoint: Endpoint,
        method: Method[RequestT, ResponseT],
        request: RequestT,
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        byte_rate: int | None = None,
    ) -> ResponseT:
        """Make one attempt. Raise the server's error, or UnavailableError if no answer arrives in `timeout_s`.

        The kernel paces a request over TLS to at most `byte_rate` bytes per second. Such a request ends with its call.
        """
        call = self.call_identified_method(endpoint, method, request, timeout_s=timeout_s, byte_rate=byte_rate)
        return (await call)[1]

    async def call_identified_method(
        self,
        endpoint: Endpoint,
        method: Method[RequestT, ResponseT],
        request: RequestT,
        *,
        timeout_s: float,
        byte_rate: int | None = None,
    ) -> tuple[Identity | None, ResponseT]:
        """Like `call_method`, and also return the identity of the server."""
        timeout_s += _ROUND_TRIP_COUNT * self._round_trip_s
        body = encode_message(request)
        call = _Call(method.allows_revoked_peer, timeout_s, byte_rate)
        send_request = self._send_datagram_request if method.uses_datagrams else self._post_request
        send = functools.partial(send_request, endpoint, method, body, call)
        started_at_s = time.monotonic()
        try:
            async with asyncio.timeout(timeout_s):
                response = await self._network.exchange(endpoint, method.name, body, send)
            if method.uses_datagrams:
                self._round_trip_s = min(time.monotonic() - started_at_s, _MAX_ROUND_TRIP_S)
        except asyncio.CancelledError:
            call.discard_paced_request()
            raise
        except (OSError, aiohttp.ClientError) as error:
            call.discard_paced_request()
            if method.uses_datagrams and isinstance(error, TimeoutError):
                self._round_trip_s = min(max(2 * self._round_trip_s, _MIN_BACKOFF_ROUND_TRIP_S), _MAX_ROUND_TRIP_S)
            # In TLS 1.3, a client whose certificate is rejected often sees only a closed connection.
            source = " from DNS" if is_awaiting_first_answer(endpoint.host) else ""
            cause = self._validity.find_problem() or str(error) or f"no answer{source} within {round(timeout_s, 2):g} s"
            address = f"{endpoint.host}:{endpoint.port}{' (UDP)' if method.uses_datagrams else ''}"
            raise UnavailableError(
                f"{method.name} on {endpoint.role} {endpoint.name} at {address} failed: {cause}"
            ) from error
        except CallerRefusedError as error:
            if self._credentials.identity.role in _CLIENT_ROLES:
                raise
            # To this server's own callers, its refusal is an outage, and never a verdict on them.
            raise UnavailableError(f"{endpoint.role} {endpoint.name} refuses this server: {error}") from error
        try:
            return call.server, decode_message(response, method.response_type)
        except InvalidInputError as error:  # the server is at fault, not the request
            raise UnavailableError(f"{method.name} on {endpoint.role} {endpoint.name} failed: {error}") from error

    async def close(self) -> None:
        while self._sessions:
            await self._sessions.popitem()[1].close()

    def _get_session(self, server_role: Role) -> aiohttp.ClientSession:
        if server_role not in self._sessions:
            connector = _Connector(
                self._credentials,
                self._fleet,
                resolver=HttpResolver(),
                use_dns_cache=False,
                socket_factory=_create_device_socket if self._credentials.identity.role is Role.DEVICE else None,
                limit=0,
                limit_per_host=256,
                keepalive_timeout=KEEPALIVE_TIMEOUT_S,
            )
            self._sessions[server_role] = aiohttp.ClientSession(
                connector=connector,
                cookie_jar=aiohttp.DummyCookieJar(),
                timeout=aiohttp.ClientTimeout(),
                auto_decompress=False,
            )
        return self._sessions[server_role]

    async def _send_datagram_request(
        self, endpoint: Endpoint, method: Method[RequestT, ResponseT], body: bytes, call: _Call
    ) -> bytes:
        call.server, response = await self._datagrams.send_request(endpoint, method, body, timeout_s=call.timeout_s)
        return response

    async def _post_request(
        self, endpoint: Endpoint, method: Method[RequestT, ResponseT], body: bytes, call: _Call
    ) -> bytes:
        _current_call.set(call)
        if not is_valid_host(endpoint.host):  # a statement of an earlier release can hold any text
            raise ConnectionError(f"the host {endpoint.host!r} is not valid")
        url = URL.build(scheme="https", host=endpoint.host, port=endpoint.port, path=method.path)
        async with self._get_session(endpoint.role).post(
            url, data=body, server_hostname=endpoint.role.server_name, allow_redirects=False
        ) as response:
            max_size_bytes = method.max_response_bytes if response.ok else MAX_ERROR_BYTES
            if response.content_length is None or response.content_length > max_size_bytes:
                raise DpsplitError(
                    f"the response to {method.name} has {response.content_length} bytes; the limit is {max_size_bytes}"
                )
            content = await response.read()
        if not response.ok:
            code = response.headers.get(ERROR_CODE_HEADER, UnavailableError.code)
            raise build_error(code, content.decode(errors="replace"))
        return content


def find_unanswered_role(error: UnavailableError) -> Role | None:
    """Return the role of the server that a call has not reached, also if another server has passed that error on."""
    match = re.search(rf"\b\w+ on ({'|'.join(Role)}) \S+ at \S+( \(UDP\))? failed: ", str(error))
    return Role(match[1]) if match else None


class ReplicaClient:
    """Calls whichever of a role's interchangeable servers answers, and stays with it. Calls must be idempotent."""

    def __init__(self, client: RpcClient, endpoints: Sequence[Endpoint]) -> None:
        self._client = client
        self._endpoints = endpoints
        self._index = random.randrange(len(endpoints))

    async def call_method(
        self, method: Method[RequestT, ResponseT], request: RequestT, *, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> ResponseT:
        """Try each server once, for `timeout_s` each. Raise UnavailableError if none answers.

        A denial counts only if no other server accepts the request, so that one server cannot lock a caller out.
        With a `timeout_s` above the default, attempts overlap after `_HEDGE_DELAY_S`, and the first response counts.
        """
        endpoints = list(self._endpoints)
        hedge_delay_s = _HEDGE_DELAY_S if timeout_s > DEFAULT_TIMEOUT_S else None
        if hedge_delay_s:  # Overlapping attempts may share a slow link, so each gets the time of all.
            timeout_s *= len(endpoints)
        indexes = [(self._index + offset) % len(endpoints) for offset in range(len(endpoints))]

        def start_call(index: int) -> Awaitable[ResponseT]:
            self._index = index
            return self._client.call_method(endpoints[index], method, request, timeout_s=timeout_s)

        answer, errors = await hedge_calls(
            indexes, start_call, delay_s=hedge_delay_s, error_types=(UnavailableError, PermissionDeniedError)
        )
        if answer:
            self._index, response = answer
            return response
        denials = [error for error in errors if not isinstance(error, UnavailableError)]
        # A stable text lets callers log an outage once.
        raise denials[-1] if denials else UnavailableError("; ".join(sorted(map(str, errors))))

    async def call_until_answered(
        self, method: Method[RequestT, ResponseT], request: RequestT, *, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> ResponseT:
        """Repeat the same request, with backoff, for as long as every server is unavailable."""
        delays_s, logged_text = generate_backoff_delays(), ""
        while True:
            try:
                return await self.call_method(method, request, timeout_s=timeout_s)
            except UnavailableError as error:
                if str(error) != logged_text:
                    _logger.warning("retrying: %s", logged_text := str(error))
                await asyncio.sleep(next(delays_s))


async def hedge_calls(
    servers: Sequence[_ServerT],
    start_call: Callable[[_ServerT], Awaitable[ResponseT]],
    *,
    delay_s: float | None,
    error_types: tuple[type[Exception], ...] = (UnavailableError,),
) -> tuple[tuple[_ServerT, ResponseT] | None, list[Exception]]:
    """Return the first server to respond and its response, or None, with the errors of `error_types` until then.

    The next server's call starts after such an error, or beside the running calls after `delay_s`.
    """
    remaining_servers, errors = list(servers), list[Exception]()
    calls: dict[asyncio.Future[ResponseT], _ServerT] = {}
    try:
        while remaining_servers or calls:
            if remaining_servers:
                server = remaining_servers.pop(0)
                calls[asyncio.ensure_future(start_call(server))] = server
            timeout_s = delay_s if remaining_servers else None
            done, _ = await asyncio.wait(calls, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            for call in done:
                try:
                    return (calls.pop(call), call.result()), errors
                except error_types as error:
                    errors.append(error)
    finally:
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)
    return None, errors


def generate_backoff_delays(*, first_delay_s: float = 0.2, max_delay_s: float = 3.0) -> Iterator[float]:
    """Yield exponentially growing delays, each drawn from the upper half of its range."""
    delay_s = first_delay_s
    while True:
        yield random.uniform(delay_s / 2, delay_s)
        delay_s = min(2 * delay_s, max_delay_s)


async def retry_unavailable(operation: Callable[[], Awaitable[ResponseT]]) -> ResponseT:
    """Repeat an idempotent `operation` for long enough to outlast a store failover, or any contention."""
    deadline_s, delays_s = time.monotonic() + RETRY_TIMEOUT_S, generate_backoff_delays()
    while True:
        try:
            return await operation()
        except UnavailableError as error:
            if isinstance(error, ContentionError):
                deadline_s = time.monotonic() + RETRY_TIMEOUT_S
            elif time.monotonic() > deadline_s:
                raise
            await asyncio.sleep(next(delays_s))
