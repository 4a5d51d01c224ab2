"""A server's listeners: mutual TLS 1.3 for its procedures, `/healthz` and `/metrics`, and UDP for small calls."""

import asyncio
import contextlib
import functools
import logging
import math
import re
import secrets
import socket
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from typing import Any

import prometheus_client
from cryptography import x509

from dpsplit.common.errors import (
    CallerRefusedError,
    DpsplitError,
    InvalidInputError,
    PermissionDeniedError,
    UnavailableError,
)
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.common.version import get_software_version
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.datagrams import PROTOCOL_VERSION
from dpsplit.protocol.fleet_statement import (
    GET_CHUNKS,
    GET_STATEMENT,
    GET_STATEMENT_NUMBER,
    PUSH_CHUNKS,
    PUSH_STATEMENT,
)
from dpsplit.protocol.health_messages import GET_HEALTH, HEALTH_CHECK_TIMEOUT_S, LIST_OUTDATED_DEVICES, ServerHealth
from dpsplit.protocol.identity import Identity, Role, read_identity
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.method import Method
from dpsplit.transport import statement_relay
from dpsplit.transport.binding import bind_sockets
from dpsplit.transport.caller_limits import CallerLimits
from dpsplit.transport.certificate_validity import EXPIRY_WARNING_S, CallerCertificates, OwnValidity
from dpsplit.transport.datagram_server import DatagramServer
from dpsplit.transport.http_connection import HttpConnection, RequestHead, Response
from dpsplit.transport.listener import accept_connections, open_listeners
from dpsplit.transport.retry_schedule import RetrySchedule
from dpsplit.transport.rpc_client import ERROR_CODE_HEADER, KEEPALIVE_TIMEOUT_S, MAX_ERROR_BYTES
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.tls_stream import TlsStream

Handler = Callable[[Identity, Any], Awaitable[Any]]
Handlers = Mapping[Method[Any, Any], Handler]

# A client's open connection keeps TLS buffers that grow with its largest response, and a device has little memory.
_MAX_KEEPALIVE_RESPONSE_BYTES = 2**16
# The server keeps an idle connection this much longer than the client, which then sends no request on a closing one.
_KEEPALIVE_MARGIN_S = 30
_EXPIRY_LOG_INTERVAL_S = 3600
# Every feed service polls every server each second, and a check calls the store. So they share one within this time.
_SHARED_CHECK_LIFETIME_S = 0.9
_PATH_PATTERN = re.compile(r"/v([0-9]{1,4})/(\w{1,64})")

_logger = logging.getLogger(__name__)


@contextlib.asynccontextmanager
async def serve_methods(
    runtime: Runtime,
    handlers: Handlers,
    *,
    registry: prometheus_client.CollectorRegistry | None = None,
    check_health: Callable[[], Awaitable[object]] | None = None,
    check_caller: Callable[[Identity], None] | None = None,
    retry_schedule: RetrySchedule | None = None,
) -> AsyncIterator[None]:
    """Serve `handlers` on the runtime's endpoint inside the `with` block.

    A handler takes the caller's identity and the decoded request, and runs to its end even if the caller disconnects.
    A handler, `check_caller` and `check_health` report failure by raising a DpsplitError.
    """
    registry = registry or prometheus_client.CollectorRegistry()
    server = _Server(runtime, handlers, registry, check_health, check_caller)
    with contextlib.ExitStack() as stack:
        address = runtime.endpoint.bind_host, runtime.endpoint.bind_port
        listeners = list(map(stack.enter_context, await asyncio.to_thread(open_listeners, *address)))
        coroutines = [accept_connections(item, server.serve_connection) for item in listeners]
        if any(method.uses_datagrams for method in handlers):
            udp_sockets = await asyncio.to_thread(bind_sockets, *address, socket.SOCK_DGRAM)
            datagram_server = DatagramServer(runtime.credentials, server.answer_datagram_call, registry, retry_schedule)
            coroutines.append(datagram_server.serve_sockets(list(map(stack.enter_context, udp_sockets))))
        tasks = [runtime.health.start_task(coroutine) for coroutine in (*coroutines, server.log_certificate_expiry())]
        try:
            await statement_relay.synchronize_server(runtime)
            tasks.append(runtime.health.start_task(statement_relay.follow_statement_on_server(runtime)))
            yield
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)


class _Server:
    def __init__(
        self,
        runtime: Runtime,
        handlers: Handlers,
        registry: prometheus_client.CollectorRegistry,
        check_health: Callable[[], Awaitable[object]] | None,
        check_caller: Callable[[Identity], None] | None,
    ) -> None:
        self._context = runtime.credentials.server_context
        self._identity = runtime.credentials.identity
        self._credential_number = runtime.credentials.trust.number
        self._fleet = runtime.fleet
        self._health = runtime.health
        self._get_wall_time_s = runtime.get_wall_time_s
        self._outdated_devices: dict[str, int] = {}
        self._validity = OwnValidity(runtime.credentials)
        self._instance_id = secrets.token_hex(8)
        self._started_at_s = time.monotonic()
        self._limits = CallerLimits()
        self._healthy_at_s = -math.inf  # the start of the latest check, if that has passed
        self._caller_certificates = CallerCertificates()
        handlers = {
            GET_HEALTH: self._get_health,
            LIST_OUTDATED_DEVICES: self._list_outdated_devices,
            GET_STATEMENT: functools.partial(statement_relay.serve_statement, runtime.fleet),
            GET_STATEMENT_NUMBER: functools.partial(statement_relay.serve_statement_number, runtime.fleet),
            GET_CHUNKS: functools.partial(statement_relay.serve_chunks, runtime.fleet),
            PUSH_CHUNKS: functools.partial(statement_relay.accept_chunks, runtime.fleet),
            PUSH_STATEMENT: functools.partial(statement_relay.accept_statement, runtime.fleet),
            **handlers,
        }
        self._routes = {method.path: (method, handler) for method, handler in handlers.items()}
        self._registry = registry
        self._check_health = check_health
        self._check_caller = check_caller
        prometheus_client.ProcessCollector(registry=registry)
        prometheus_client.Gauge(
            "dpsplit_certificate_expiry_timestamp_seconds",
            "When the server's certificate or its authority's expires",
            registry=registry,
        ).set(self._validity.expires_at_s)
        self._request_counter = prometheus_client.Counter(
            "dpsplit_requests", "Procedure calls by outcome", ["method", "code"], registry=registry
        )

    async def log_certificate_expiry(self) -> None:
        while True:
            if problem := self._validity.find_problem(margin_s=EXPIRY_WARNING_S):
                _logger.warning("%s", problem)
            remaining_s = self._validity.expires_at_s + 1 - time.time()
            await asyncio.sleep(remaining_s if 0 < remaining_s < _EXPIRY_LOG_INTERVAL_S else _EXPIRY_LOG_INTERVAL_S)

    async def serve_connection(self, tcp_socket: socket.socket) -> None:
        with contextlib.suppress(OSError), tcp_socket:
            address = tcp_socket.getpeername()[0]
            with contextlib.closing(TlsStream(tcp_socket, self._context)) as stream:
                try:
                    with self._limits.hold_connection(None, stream):
                        caller, expires_at_s = _parse_certificate(await stream.run_handshake())
                except ssl.SSLCertVerificationError as error:
                    self._caller_certificates.record_rejection(address, error)
                    return
                self._caller_certificates.record_handshake(caller, expires_at_s)
                with self._limits.hold_connection(caller, stream):
                    await self._serve_requests(HttpConnection(stream), caller, expires_at_s)

    async def _serve_requests(self, connection: HttpConnection, caller: Identity, expires_at_s: float) -> None:
        while True:
            head = await connection.read_head(KEEPALIVE_TIMEOUT_S + _KEEPALIVE_MARGIN_S)
            if time.time() > expires_at_s:  # a connection in regular use never repeats its handshake
                return
            await connection.send_response(await self._answer_request(connection, head, caller))
            await connection.discard_body()

    async def answer_datagram_call(self, caller: Identity, path: str, body: bytes) -> bytes:
        """Nothing is recorded under the caller's name until the handler has checked that name against its key."""
        method, handler = self._routes.get(path, (None, None))
        if method is None or handler is None or not method.uses_datagrams:
            raise UnavailableError(f"{self._identity.role} {self._identity.name} does not serve {path[:80]} over UDP")
        code = "OK"
        try:
            self._authorize_caller(caller, method)
            response = encode_message(await handler(caller, decode_message(body, method.request_type)))
            if method is not GET_STATEMENT_NUMBER:  # which checks no name
                self._outdated_devices.pop(caller.name, None)
            return response
        except DpsplitError as error:
            code = error.code
            raise
        except Exception:
            _logger.exception("the handler of %s failed", path)
            code = DpsplitError.code
            raise UnavailableError(f"{path} failed; see the server's log") from None
        finally:
            self._request_counter.labels(method.name, code).inc()

    async def _answer_request(self, connection: HttpConnection, head: RequestHead, caller: Identity) -> Response:
        """The body is read only after the caller and the size are accepted."""
        method, handler = self._routes.get(head.path, (None, None))
        try:
            if method is None or handler is None:
                self._check_version(head.path, caller)
                self._authorize_caller(caller)
                return await self._serve_monitoring(head.path, caller)
            if caller.role is Role.DEVICE:
                self._outdated_devices.pop(caller.name, None)
            self._authorize_caller(caller, method)
            if caller.role not in method.callers:
                raise PermissionDeniedError(f"the role {caller.role} may not call {method.name}")
            if head.body_size_bytes > method.max_request_bytes:
                raise InvalidInputError(
                    f"{method.name} takes at most {method.max_request_bytes} bytes, got {head.body_size_bytes}"
                )
            with self._limits.hold_body(caller, head.body_size_bytes):
                request = decode_message(await connection.read_body(), method.request_type)
                self._authorize_caller(caller, method)  # it may have been revoked while the body arrived
                body, code = encode_message(await handler(caller, request)), "OK"
            is_last = caller.role is Role.DEVICE and len(body) > _MAX_KEEPALIVE_RESPONSE_BYTES
            response = Response(body, headers={"Connection": "close"} if is_last else {})
        except DpsplitError as error:
            response, code = _build_error_response(error), error.code
        except Exception:
            if connection.has_unread_body:
                raise
            _logger.exception("the handler of %s failed", head.path)
            # The outcome is unknown, and the exception's text is not for the caller.
            response = _build_error_response(UnavailableError(f"{head.path} failed; see the server's log"))
            code = DpsplitError.code
        self._request_counter.labels(method.name if method else "", code).inc()
        return response

    def _authorize_caller(self, caller: Identity, method: Method[Any, Any] | None = None) -> None:
        if method and method.allows_revoked_peer:
            return
        if self._fleet.is_revoked(self._identity):
            raise UnavailableError(f"the certificate of {self._identity.role} {self._identity.name} is revoked")
        if self._fleet.is_revoked(caller):
            raise CallerRefusedError(f"the certificate of {caller.role} {caller.name} is revoked")
        if self._check_caller:
            self._check_caller(caller)

    def _check_version(self, path: str, caller: Identity) -> None:
        """The refusal is an UnavailableError, so that a caller of any release logs it and tries another server."""
        if (match := _PATH_PATTERN.fullmatch(path)) and (version := int(match[1])) != PROTOCOL_VERSION:
            outdated = caller if version < PROTOCOL_VERSION else self._identity
            if outdated.role is Role.DEVICE and not self._fleet.is_revoked(caller):
                self._outdated_devices[caller.name] = version
            raise UnavailableError(
                f"{self._identity.role} {self._identity.name} speaks protocol version {PROTOCOL_VERSION}, and does not "
                f"serve {match[2]} in version {version}; upgrade dpsplit on {outdated.name}"
            )

    async def _list_outdated_devices(self, caller: Identity, request: Empty) -> dict[str, int]:
        return self._outdated_devices

    async def _find_problem(self, *, max_age_s: float = 0.0) -> str | None:
        if problem := self._validity.find_problem():
            return problem
        if self._health.problems:
            return "; ".join(self._health.problems.values())[:MAX_ERROR_BYTES]
        started_at_s = time.monotonic()
        if self._check_health is None or started_at_s < self._healthy_at_s + max_age_s:
            return None
        self._healthy_at_s = -math.inf
        try:
            if not await wait_with_timeout(self._check_health(), HEALTH_CHECK_TIMEOUT_S):
                return f"the health check did not end within {HEALTH_CHECK_TIMEOUT_S:g} s"
        except DpsplitError as error:
            return str(error)[:MAX_ERROR_BYTES]
        self._healthy_at_s = started_at_s
        return None

    async def _get_health(self, caller: Identity, request: Empty) -> ServerHealth:
        return ServerHealth(
            problem=await self._find_problem(max_age_s=_SHARED_CHECK_LIFETIME_S if caller.role is Role.FEED else 0),
            instance_id=self._instance_id,
            uptime_s=time.monotonic() - self._started_at_s,
            software_version=get_software_version(),
            certificate_expires_at_s=self._validity.expires_at_s,
            caller_expiry_times_s=self._caller_certificates.get_first_expiry_times_s()
            | self._health.peer_expiry_times_s,
            rejected_handshakes=self._caller_certificates.get_rejections(),
            credential_number=self._credential_number,
            statement_number=self._fleet.statement.number,
            outdated_device_count=len(self._outdated_devices),
            link_problems=self._health.link_problems,
            wall_time_s=self._get_wall_time_s(),
        )

    async def _serve_monitoring(self, path: str, caller: Identity) -> Response:
        if path not in ("/healthz", "/metrics"):
            raise InvalidInputError(f"this server has no procedure at {path!r}")
        if caller.role not in (Role.MONITOR, Role.OPERATOR):
            raise PermissionDeniedError(f"the role {caller.role} may not read {path}")
        if path == "/metrics":
            headers = {"Content-Type": prometheus_client.CONTENT_TYPE_LATEST}
            return Response(prometheus_client.generate_latest(self._registry), headers=headers)
        if problem := await self._find_problem():
            raise UnavailableError(problem)
        return Response(b"ok\n", headers={"Content-Type": "text/plain"})


def _parse_certificate(der_bytes: bytes) -> tuple[Identity, float]:
    """Return the certified identity, and the Unix time at which the certificate expires."""
    certificate = x509.load_der_x509_certificate(der_bytes)
    return read_identity(certificate), certificate.not_valid_after_utc.timestamp()


def _build_error_response(error: DpsplitError) -> Response:
    return Response(str(error).encode()[:MAX_ERROR_BYTES], error.http_status, {ERROR_CODE_HEADER: error.code})
