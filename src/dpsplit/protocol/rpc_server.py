"""The mutual TLS 1.3 listener of a server: its procedures, `/healthz` and `/metrics`."""

import asyncio
import contextlib
import functools
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from typing import Any

import prometheus_client
from aiohttp import web
from cryptography import x509

from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.errors import DpsplitError, InvalidInputError, PermissionDeniedError
from dpsplit.protocol.identity import Identity, Role, read_identity
from dpsplit.protocol.listener import accept_connections, open_listener
from dpsplit.protocol.method import Method
from dpsplit.protocol.rpc_client import ERROR_CODE_HEADER, MAX_ERROR_BYTES, get_keepalive_timeout_s
from dpsplit.protocol.runtime import Runtime

Handler = Callable[[Identity, Any], Awaitable[Any]]
Handlers = Mapping[Method[Any, Any], Handler]

_HANDSHAKE_TIMEOUT_S = 10
_BODY_TIMEOUT_S = 60
# An open connection keeps TLS buffers of twice its largest response, and thousands of devices download each model.
_MAX_KEEPALIVE_RESPONSE_BYTES = 2**16
# The server keeps an idle connection this much longer than the client, which then sends no request on a closing one.
_KEEPALIVE_MARGIN_S = 15


@contextlib.asynccontextmanager
async def serve_methods(
    runtime: Runtime,
    handlers: Handlers,
    *,
    registry: prometheus_client.CollectorRegistry | None = None,
    check_health: Callable[[], Awaitable[object]] | None = None,
    check_caller: Callable[[Identity], None] | None = None,
) -> AsyncIterator[None]:
    """Serve `handlers` on the runtime's endpoint inside the `with` block.

    A handler takes the caller's identity and the decoded request, and runs to its end even if the caller disconnects.
    A handler, `check_caller` and `check_health` report failure by raising a DpsplitError.
    """
    router = _Router(handlers, registry or prometheus_client.CollectorRegistry(), check_health, check_caller)
    timeout_s = get_keepalive_timeout_s(runtime.role) + _KEEPALIVE_MARGIN_S
    server = web.Server(router.handle_request, access_log=None, keepalive_timeout=timeout_s, auto_decompress=False)
    context = runtime.credentials.server_context

    async def run_handshake(connection: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await asyncio.get_running_loop().connect_accepted_socket(
                server, connection, ssl=context, ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_S
            )

    with open_listener(runtime.endpoint.bind_host, runtime.endpoint.port) as listener:
        accept_task = asyncio.create_task(accept_connections(listener, run_handshake))
        try:
            yield
        finally:
            accept_task.cancel()
            await asyncio.wait([accept_task])
            server.pre_shutdown()
            await server.shutdown(0.1)


@functools.lru_cache(maxsize=1024)
def _parse_identity(certificate: bytes) -> Identity:
    return read_identity(x509.load_der_x509_certificate(certificate))


class _Router:
    def __init__(
        self,
        handlers: Handlers,
        registry: prometheus_client.CollectorRegistry,
        check_health: Callable[[], Awaitable[object]] | None,
        check_caller: Callable[[Identity], None] | None,
    ) -> None:
        self._routes = {f"/v1/{method.name}": (method, handler) for method, handler in handlers.items()}
        self._registry = registry
        self._check_health = check_health
        self._check_caller = check_caller
        prometheus_client.ProcessCollector(registry=registry)
        self._request_counter = prometheus_client.Counter(
            "dpsplit_requests", "Procedure calls by outcome", ["method", "code"], registry=registry
        )

    async def handle_request(self, request: web.BaseRequest) -> web.Response:
        method, handler = self._routes.get(request.path, (None, None))
        try:
            caller = self._authenticate_caller(request)
            if method is None or handler is None:
                return await self._serve_monitoring(request, caller)
            if caller.role not in method.callers:
                raise PermissionDeniedError(f"the role {caller.role} may not call {method.name}")
            message = decode_message(await _read_body(request, method), method.request_type)
            body, code = encode_message(await handler(caller, message)), "OK"
            response = web.Response(body=body)
            if caller.role is Role.DEVICE and len(body) > _MAX_KEEPALIVE_RESPONSE_BYTES:
                response.force_close()
        except DpsplitError as error:
            body, code = str(error).encode()[:MAX_ERROR_BYTES], error.code
            response = web.Response(status=error.http_status, body=body, headers={ERROR_CODE_HEADER: code})
        self._request_counter.labels(method.name if method else "", code).inc()
        return response

    def _authenticate_caller(self, request: web.BaseRequest) -> Identity:
        ssl_object = request.get_extra_info("ssl_object")
        if ssl_object is None:
            raise PermissionDeniedError("the connection closed before the request was authenticated")
        caller = _parse_identity(ssl_object.getpeercert(binary_form=True))
        if self._check_caller:
            self._check_caller(caller)
        return caller

    async def _serve_monitoring(self, request: web.BaseRequest, caller: Identity) -> web.Response:
        if request.path not in ("/healthz", "/metrics"):
            raise InvalidInputError(f"this server has no procedure at {request.path!r}")
        if caller.role not in (Role.MONITOR, Role.OPERATOR):
            raise PermissionDeniedError(f"the role {caller.role} may not read {request.path}")
        if request.path == "/metrics":
            headers = {"Content-Type": prometheus_client.CONTENT_TYPE_LATEST}
            return web.Response(body=prometheus_client.generate_latest(self._registry), headers=headers)
        if self._check_health:
            await self._check_health()
        return web.Response(text="ok\n")


async def _read_body(request: web.BaseRequest, method: Method[Any, Any]) -> bytes:
    size_bytes = request.content_length
    if size_bytes is None or size_bytes > method.max_request_bytes:
        raise InvalidInputError(f"{method.name} takes at most {method.max_request_bytes} bytes, got {size_bytes}")
    try:
        async with asyncio.timeout(_BODY_TIMEOUT_S):
            return await request.content.readexactly(size_bytes)
    except (OSError, EOFError, web.RequestPayloadError) as error:
        raise InvalidInputError(f"the request to {method.name} ended before its {size_bytes} bytes") from error
