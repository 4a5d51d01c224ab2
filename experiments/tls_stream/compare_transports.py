"""The design that lost: detection over one mutual TLS stream per device. See journal/detection-transport.md.

Usage: PYTHONPATH=benchmarks python experiments/tls_stream/compare_transports.py [FRAMES_PER_S]
Without a rate it searches each transport's capacity. With one it runs that rate, for use on a lossy loopback.
"""

import asyncio
import contextlib
import multiprocessing
import os
import struct
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from edge_load.dpsplit_edge import EdgeConnector, serve_edges
from edge_load.head_service import HeadService
from edge_load.search import Tester
from edge_load.workload import build_workload, measure_inference_rate

from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.launcher.roles import run_until_terminated
from dpsplit.protocol.datagrams import Kind
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime

LENGTH_STRUCT = struct.Struct("<H")
HELLO_STRUCT = struct.Struct("<I")
BATCH_INTERVAL_S = 0.005


class FramedStream(asyncio.Protocol):
    def __init__(self, on_message):
        self.on_message, self._buffer = on_message, b""

    def connection_made(self, transport):
        self._transport = transport

    def send_message(self, message):
        if not self._transport.is_closing():
            self._transport.write(LENGTH_STRUCT.pack(len(message)) + message)

    def data_received(self, data):
        buffer = self._buffer + data
        while len(buffer) >= 2 and len(buffer) >= (end := 2 + LENGTH_STRUCT.unpack_from(buffer)[0]):
            self.on_message(buffer[2:end])
            buffer = buffer[end:]
        self._buffer = buffer


async def serve_streams(configuration, port):
    service, queue = HeadService(), []

    def accept_stream():
        def receive_hello(message):
            (session_id,) = HELLO_STRUCT.unpack(message)
            stream.on_message = lambda message: (
                message[0] == Kind.RELEASE and queue.append((stream, session_id, message))
            )

        stream = FramedStream(receive_hello)
        return stream

    loop = asyncio.get_running_loop()
    context = Runtime(configuration, Role.EDGE, configuration.edges[0].name).credentials.server_context
    await loop.create_server(accept_stream, "127.0.0.1", port, ssl=context, backlog=4096)
    while True:
        start_s = loop.time()
        if queue:
            streams, session_ids, messages = zip(*queue, strict=True)
            queue.clear()
            for stream, reply in zip(streams, service.answer_releases(list(session_ids), messages), strict=True):
                stream.send_message(reply)
        await asyncio.sleep(max(0, start_s + BATCH_INTERVAL_S - loop.time()))


def run_stream_server(configuration, port, core):
    os.sched_setaffinity(0, {core})
    run_until_terminated(serve_streams(configuration, port))


@dataclass(frozen=True)
class StreamConnector:
    edge: EdgeConnector
    port: int

    async def __call__(self, device_index, on_reply):
        _, stream = await asyncio.get_running_loop().create_connection(
            lambda: FramedStream(on_reply),
            "127.0.0.1",
            self.port,
            ssl=self.edge.build_runtime(device_index).credentials.client_context,
            server_hostname=Role.EDGE.server_name,
        )
        stream.send_message(HELLO_STRUCT.pack(device_index))
        return stream.send_message


@contextlib.asynccontextmanager
async def start_stream_server(edge, core):
    port = next(generate_free_ports())
    process = multiprocessing.get_context("spawn").Process(
        target=run_stream_server, args=(edge.configuration, port, core)
    )
    process.start()
    try:
        await asyncio.sleep(3)
        yield StreamConnector(edge, port)
    finally:
        process.kill()


async def compare_transports(directory):
    workload, (core, *other_cores) = build_workload("busy"), sorted(os.sched_getaffinity(0))
    tester, roofline = Tester(workload, other_cores[-4:], 4), measure_inference_rate(workload)
    os.sched_setaffinity(0, other_cores)
    async with serve_edges(directory, [[core]]) as edge, start_stream_server(edge, core) as streams:
        for _ in range(3):
            for name, connect in (("datagrams", edge), ("streams", streams)):
                if len(sys.argv) > 1:
                    await tester.measure_rate(name, connect, float(sys.argv[1]))
                else:
                    print(
                        name,
                        await tester.search_capacity(
                            name, connect, low=0.3 * roofline, high=1.1 * roofline, step_count=5
                        ),
                    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(compare_transports(Path(temporary_directory)))
