"""Forwards mutual TLS connections to a program that knows no revocation, and listens only on Unix sockets."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import NamedTuple

from cryptography import x509

from dpsplit.protocol.identity import Identity, read_identity
from dpsplit.transport.listener import open_listeners

_CHUNK_BYTES = 2**18

_Copier = Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]]


class Forwarding(NamedTuple):
    """`header` replaces the bytes that were read from the client. A copier replaces the plain copy of its stream."""

    header: bytes = b""
    copy_requests: _Copier | None = None
    copy_responses: _Copier | None = None


class TlsProxy:
    def __init__(
        self,
        *,
        choose_socket: Callable[[Identity], Awaitable[Path | None]],
        is_revoked: Callable[[Identity], bool],
        read_header: Callable[[Identity, asyncio.StreamReader], Awaitable[Forwarding | None]] | None = None,
    ) -> None:
        """`choose_socket` returns the path of a client's Unix socket, or None to refuse that client.

        `read_header` reads from the client, and returns how to forward its connection, or None to refuse it.
        """
        self._read_header = read_header
        self._choose_socket = choose_socket
        self._is_revoked = is_revoked
        self._clients: dict[asyncio.StreamWriter, Identity] = {}

    @contextlib.asynccontextmanager
    async def serve_port(self, host: str, port: int, context: ssl.SSLContext) -> AsyncIterator[None]:
        with contextlib.ExitStack() as stack:
            stack.callback(self._abort_connections, lambda _: True)
            for listener in open_listeners(host, port):
                stack.callback((await asyncio.start_server(self._serve_connection, sock=listener, ssl=context)).close)
            yield

    def abort_revoked_connections(self) -> None:
        self._abort_connections(self._is_revoked)

    def _abort_connections(self, is_selected: Callable[[Identity], bool]) -> None:
        for writer, client in list(self._clients.items()):
            if is_selected(client):
                writer.transport.abort()

    async def _serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # The program may be starting. Python 3.11 logs a traceback for a handler that ends as cancelled.
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            certificate = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
            client = self._clients[writer] = read_identity(x509.load_der_x509_certificate(certificate))
            try:
                if path := await self._choose_socket(client):
                    forwarding = await self._read_header(client, reader) if self._read_header else Forwarding()
                    if forwarding is None:
                        return
                    inner_reader, inner_writer = await asyncio.open_unix_connection(path)
                    inner_writer.write(forwarding.header)
                    await asyncio.gather(
                        _forward_stream(reader, inner_writer, forwarding.copy_requests or _copy_bytes),
                        _forward_stream(inner_reader, writer, forwarding.copy_responses or _copy_bytes),
                    )
            finally:
                del self._clients[writer]


async def _forward_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, copy_stream: _Copier) -> None:
    # uvloop raises RuntimeError for a write to a closed transport.
    with contextlib.closing(writer), contextlib.suppress(OSError, RuntimeError):
        await copy_stream(reader, writer)


async def _copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while content := await reader.read(_CHUNK_BYTES):
        writer.write(content)
        await writer.drain()
