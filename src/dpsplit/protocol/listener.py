"""Accepts TLS connections so that a server keeps its full throughput when far more clients connect than it can serve.

In a long first-in, first-out queue every client reaches its timeout just before it is served, and the server completes
nothing. So an overloaded server closes old connections before any handshake, and serves those that still have time.
See journal/fleet-start.md.
"""

import asyncio
import contextlib
import logging
import socket
import ssl
import struct
from collections.abc import Callable

from dpsplit.protocol.errors import DpsplitError

MAX_QUEUE_WAIT_MS = 500
MIN_OVERLOAD_QUEUE_LENGTH = 128
_BACKLOG_SIZE = 1024  # beyond it the kernel drops connection attempts, at no cost to the server
_MAX_HANDSHAKES_PER_S = 3000
# Connections that are accepted together make their requests together, so their store operations share batches.
_MAX_BATCH_CONNECTION_COUNT = 32
_HANDSHAKE_TIMEOUT_S = 10
# Of Linux's tcp_info: tcpi_unacked, which is a listener's queue length, and tcpi_last_data_recv, in milliseconds.
_TCP_INFO_STRUCT = struct.Struct("24xI24xI")

_logger = logging.getLogger(__name__)


def open_listener(host: str, port: int) -> socket.socket:
    try:
        family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        listener = socket.create_server(address, family=family, backlog=_BACKLOG_SIZE)
    except OSError as error:
        raise DpsplitError(f"cannot listen on {host}:{port}: {error}") from error
    listener.setblocking(False)
    return listener


async def accept_connections(
    listener: socket.socket, create_protocol: Callable[[], asyncio.Protocol], context: ssl.SSLContext
) -> None:
    """Accept until cancelled, in batches and at a limited rate, so that established connections keep being served."""
    loop = asyncio.get_running_loop()
    handshake_tasks: set[asyncio.Task[None]] = set()

    async def run_handshake(connection: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await loop.connect_accepted_socket(
                create_protocol, connection, ssl=context, ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_S
            )

    while True:
        accepted_count = 0
        try:
            connection, _ = await loop.sock_accept(listener)
            while True:
                if _is_expired(listener, connection):
                    connection.close()
                else:
                    task = asyncio.create_task(run_handshake(connection))
                    handshake_tasks.add(task)
                    task.add_done_callback(handshake_tasks.discard)
                    accepted_count += 1
                    if accepted_count == _MAX_BATCH_CONNECTION_COUNT:
                        break
                connection, _ = listener.accept()
        except BlockingIOError:
            pass
        except OSError as error:
            _logger.warning("cannot accept a connection: %s", error)
            await asyncio.sleep(0.1)
        await asyncio.sleep(accepted_count / _MAX_HANDSHAKES_PER_S)


def _is_expired(listener: socket.socket, connection: socket.socket) -> bool:
    """A server that was merely paused has old connections too, but a short queue, and closes none."""
    queue_length, _ = _read_tcp_info(listener)
    return queue_length >= MIN_OVERLOAD_QUEUE_LENGTH and _read_tcp_info(connection)[1] > MAX_QUEUE_WAIT_MS


def _read_tcp_info(tcp_socket: socket.socket) -> tuple[int, int]:
    return _TCP_INFO_STRUCT.unpack(tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_STRUCT.size))
