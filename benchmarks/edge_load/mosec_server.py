"""The same head and the same per-device history behind mosec, without TLS, authentication, grants or the feed."""

import asyncio
import contextlib
import os
import signal
import struct
import sys
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.datagrams import Kind

from edge_load.generator import MEAN_FPS, TIME_LIMIT_MS, get_relative_rate

DEVICE_STRUCT = struct.Struct("<I")


class _HttpConnection(asyncio.Protocol):
    """One keep-alive connection with one request in flight. A reply of mosec arrives in one segment."""

    def __init__(self, idle_connections: list["_HttpConnection"], on_reply: Callable[[bytes], None]) -> None:
        self._idle_connections, self._on_reply = idle_connections, on_reply

    def connection_made(self, transport: asyncio.Transport) -> None:
        self.transport = transport
        self._idle_connections.append(self)

    def data_received(self, data: bytes) -> None:
        self._idle_connections.append(self)
        if data.startswith(b"HTTP/1.1 200"):
            self._on_reply(data.partition(b"\r\n\r\n")[2])


@dataclass(frozen=True)
class MosecConnector:
    port: int

    async def __call__(self, device_index: int, on_reply: Callable[[bytes], None]):
        idle_connections: list[_HttpConnection] = []
        # Enough connections that a device never waits for one within the time limit.
        for _ in range(2 + int(MEAN_FPS * get_relative_rate(device_index) * TIME_LIMIT_MS / 1000)):
            await asyncio.get_running_loop().create_connection(
                lambda: _HttpConnection(idle_connections, on_reply), "127.0.0.1", self.port
            )
        prefix = DEVICE_STRUCT.pack(device_index)

        def send_request(plaintext: bytes) -> None:
            if plaintext[0] == Kind.RELEASE and idle_connections:
                head = b"POST /inference HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % (
                    len(prefix) + len(plaintext)
                )
                idle_connections.pop().transport.write(head + prefix + plaintext)

        return send_request


@contextlib.asynccontextmanager
async def serve_mosec(cores: Sequence[int], max_batch_size: int, max_wait_ms: int) -> AsyncIterator[MosecConnector]:
    port = next(generate_free_ports())
    process = await asyncio.create_subprocess_exec(
        *("taskset", "-c", ",".join(map(str, cores)), sys.executable, "-c"),
        f"from edge_load.mosec_worker import run_server; run_server({max_batch_size}, {max_wait_ms})",
        *("--address", "127.0.0.1", "--port", str(port), "--capacity", "8192", "--log-level", "error"),
        cwd=Path(__file__).parents[1],
        stdout=sys.stderr,
        start_new_session=True,
    )
    try:
        await asyncio.sleep(6)  # mosec listens before its worker has loaded the model
        yield MosecConnector(port)
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        await process.wait()
