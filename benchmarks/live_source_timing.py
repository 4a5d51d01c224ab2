"""A live source's reconnection times: `python -m benchmarks.live_source_timing [--size 640x360]`.

GStreamer's RTSP server sends H.264 at 15 frames/s through a loopback relay, which delays or closes the connection.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import tempfile
import threading
import time
import urllib.parse
from pathlib import Path

from dpsplit.device.source.video import parse_source, read_frames

import numpy as np
from tests.support.video import RtspServer, write_test_pattern

FPS = 15


class Relay:
    """Applies `next_fault` to the server's next bytes: a delay in seconds, or "close"."""

    def __init__(self, server_port):
        self.server_port, self.next_fault, self.connection_times_s = server_port, None, []

    async def handle_connection(self, client_reader, client_writer):
        self.connection_times_s.append(time.monotonic())
        reader, writer = await asyncio.open_connection("127.0.0.1", self.server_port)
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.gather(
                self.forward_bytes(client_reader, writer, is_from_server=False),
                self.forward_bytes(reader, client_writer, is_from_server=True),
            )

    async def forward_bytes(self, reader, writer, *, is_from_server):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(2**16):
                if is_from_server and (fault := self.next_fault):
                    self.next_fault = None
                    if fault == "close":
                        return
                    await asyncio.sleep(fault)
                writer.write(data)
                await writer.drain()


def read_times(frames, frame_count):
    return [time.monotonic() for _ in itertools.islice(frames, frame_count)]


def measure_outage(frames, relay, fault):
    read_times(frames, FPS)
    relay.next_fault, start_s = fault, time.monotonic()
    times_s = read_times(frames, 3 * FPS)
    return {
        "fault": fault,
        "reconnected_after_s": [round(time_s - start_s, 2) for time_s in relay.connection_times_s if time_s > start_s],
        "max_frame_gap_s": round(np.diff(times_s, prepend=start_s).max(), 2),
    }


def run_measurements(source, relay):
    with contextlib.closing(read_frames(source, FPS, threading.Event())) as frames:
        for fault in ["close", 1.5, 2.5, 60] * 3:
            print(json.dumps(measure_outage(frames, relay, fault)))


async def serve_relay(url):
    relay = Relay(urllib.parse.urlsplit(url).port)
    async with await asyncio.start_server(relay.handle_connection, "127.0.0.1") as server:
        relay_url = url.replace(f":{relay.server_port}/", f":{server.sockets[0].getsockname()[1]}/")
        await asyncio.to_thread(run_measurements, parse_source(relay_url), relay)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", default="640x360")
    with tempfile.TemporaryDirectory(prefix="dpsplit-") as directory:
        path = write_test_pattern(Path(directory) / "pattern.mp4", size=parser.parse_args().size, duration_s=60)
        with RtspServer(path) as server:
            asyncio.run(serve_relay(server.url))


if __name__ == "__main__":
    main()
