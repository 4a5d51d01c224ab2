"""Relays on loopback that model a camera's link and the round trip to the servers, and time what passes."""

import asyncio
import contextlib
import random
import re
import socket
import struct
import time

RELAY_HOST = "127.0.0.2"
_RTP_CLOCK_HZ = 90_000
_MIN_SLEEP_S = 0.0003
_PHASE_MARGIN_S = 0.005  # for the jitter of the server, whose frames are delayed to a common phase


async def _copy_stream(reader, writer, get_delay_s=lambda: 0):
    with contextlib.suppress(OSError, asyncio.CancelledError):
        while content := await reader.read(65536):
            await asyncio.sleep(get_delay_s())
            writer.write(content)
    writer.close()


class ServerRelay:
    """Adds half of `round_trip_s` in each direction. `sent_datagrams` has the time and size of the devices' ones."""

    def __init__(self):
        self.round_trip_s = 0.0
        self.sent_datagrams = []
        self._loop = asyncio.get_running_loop()

    def relay_udp_port(self, port):
        def forward_datagram(source, destination, address):
            with contextlib.suppress(OSError):
                content, sender = source.recvfrom(65536)
                if destination is None:
                    self.sent_datagrams.append((time.monotonic(), len(content)))
                    if sender not in upstreams:
                        upstreams[sender] = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
                        self._loop.add_reader(upstreams[sender], forward_datagram, upstreams[sender], listener, sender)
                    destination = upstreams[sender]
                self._loop.call_later(self.round_trip_s / 2, destination.sendto, content, address)

        listener = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        upstreams = {}
        listener.bind((RELAY_HOST, port))
        self._loop.add_reader(listener, forward_datagram, listener, None, ("127.0.0.1", port))

    async def relay_tcp_port(self, port):
        async def relay_connection(reader, writer):
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
            streams = (reader, server_writer), (server_reader, writer)
            await asyncio.gather(*(_copy_stream(*each, lambda: self.round_trip_s / 2) for each in streams))

        await asyncio.start_server(relay_connection, RELAY_HOST, port)


class CameraRelay:
    """Records the times of each frame of the latest RTSP connection, by frame number."""

    def __init__(self, arguments, fps, server_port):
        self._arguments = arguments
        self._fps = fps
        self._server_port = server_port
        self.connection_count = 0
        self._clear_times()

    def _clear_times(self):
        self.start_times_s = {}  # before the delays of the camera's link
        self.first_byte_times_s = {}  # when the device could have had it
        self.end_times_s = {}

    async def relay_connection(self, reader, writer):
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", self._server_port)
        queue = asyncio.Queue()
        tasks = [asyncio.create_task(_copy_stream(reader, server_writer))]
        tasks.append(asyncio.create_task(self._send_packets(queue, writer)))
        self._clear_times()
        self.connection_count += 1
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            await self._read_packets(server_reader, queue)
        for task in tasks:
            task.cancel()
        writer.close()

    async def _read_packets(self, reader, queue):
        arguments = self._arguments
        first_timestamp = None
        due_s = 0.0
        while True:
            header, body = await _read_message(reader)
            number = None
            due_s = max(due_s, time.monotonic())
            if header[:2] == b"$\0":
                (timestamp,) = struct.unpack_from(">I", body, 4)
                first_timestamp = timestamp if first_timestamp is None else first_timestamp
                tick_count = (timestamp - first_timestamp) % 2**32
                number = round(tick_count * self._fps / _RTP_CLOCK_HZ)
                if number not in self.start_times_s:
                    due_s = max(due_s, self._start_frame(number))
                timestamp = (first_timestamp + round(tick_count * (1 + arguments.clock_error_ppm / 1e6))) % 2**32
                body = body[:4] + struct.pack(">I", timestamp) + body[8:]
            due_s += 8e-6 * len(body) / arguments.camera_mbit_s
            queue.put_nowait((due_s, header + body, number))

    def _start_frame(self, number):
        """Return when the frame's first packet may leave."""
        arguments = self._arguments
        start_s = time.monotonic()
        if arguments.in_phase and number >= self._fps:
            origin_s = min(self.start_times_s[each] - each / self._fps for each in range(self._fps // 2, self._fps))
            origin_s += _PHASE_MARGIN_S
            start_s = max(start_s, origin_s + -origin_s % (1 / self._fps) + number / self._fps)
        self.start_times_s[number] = start_s
        delay_s = (-(number + 1) % arguments.burst_count) / self._fps
        delay_s += (number % (2 * self._fps) == 0) * arguments.keyframe_delay_ms / 1000
        return start_s + delay_s + random.uniform(0, arguments.jitter_ms / 1000)

    async def _send_packets(self, queue, writer):
        while not writer.is_closing():
            due_s, content, number = await queue.get()
            if due_s > time.monotonic() + _MIN_SLEEP_S:
                await asyncio.sleep(due_s - time.monotonic())
            if number is not None:
                self.end_times_s[number] = time.monotonic()
                self.first_byte_times_s.setdefault(number, self.end_times_s[number])
            writer.write(content)


async def _read_message(reader):
    """Return the header and the body of an interleaved packet or a response, which states no duration."""
    header = await reader.readexactly(4)
    if header[0] == ord("$"):
        return header, await reader.readexactly(int.from_bytes(header[2:], "big"))
    header += await reader.readuntil(b"\r\n\r\n")
    match = re.search(rb"Content-Length: (\d+)", header)
    body = await reader.readexactly(int(match[1]) if match else 0)
    body = re.sub(rb"a=range:npt=\S+", lambda each: b"a=range:npt=now-".ljust(len(each[0])), body)  # keeps the length
    return re.sub(rb"Range: npt=\S+", b"Range: npt=now-", header), body
