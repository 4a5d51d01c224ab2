"""Forwards mutual TLS connections, unchanged, to a local program that knows no revocation."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable

from cryptography import x509

from dpsplit.protocol.identity import Identity, read_identity
from dpsplit.transport.listener import open_listeners

_CHUNK_BYTES = 2**18

Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class TlsProxy:
    def __init__(
        self,
        *,
        connect_program: Callable[[Identity, asyncio.StreamReader], Awaitable[Streams | None]],
        is_revoked: Callable[[Identity], bool],
        max_unsent_bytes: int | None = None,
    ) -> None:
        """`connect_program` returns a client's connection to the program, or None to refuse that client.

        With `max_unsent_bytes`, the program never waits for a client, and one that falls that far behind is dropped.
        """
        self._connect_program = connect_program
        self._is_revoked = is_revoked
        self._max_unsent_bytes = max_unsent_bytes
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
            client = read_identity(x509.load_der_x509_certificate(certificate))
            self._clients[writer] = client
            try:
                if streams := await self._connect_program(client, reader):
                    program_reader, program_writer = streams
                    await asyncio.gather(
                        _copy_stream(reader, program_writer, None),
                        _copy_stream(program_reader, writer, self._max_unsent_bytes),
                    )
            finally:
                del self._clients[writer]


async def _copy_stream(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, max_unsent_bytes: int | None
) -> None:
    # uvloop raises RuntimeError for a write to a closed transport.
    with contextlib.closing(writer), contextlib.suppress(OSError, RuntimeError):
        while (content := await reader.read(_CHUNK_BYTES)) and not writer.is_closing():
            writer.write(content)
            if max_unsent_bytes is None:
                await writer.drain()
            elif writer.transport.get_write_buffer_size() > max_unsent_bytes:
                writer.transport.abort()
                return
