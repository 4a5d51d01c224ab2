"""Encoded test pictures, their RTP packets, and a scriptable RTSP camera on loopback."""

import base64
import contextlib
import functools
import socket
import struct
import threading
from fractions import Fraction

import av
import numpy as np

from dpsplit.device.source.rtsp.nal_units import H264, split_nal_units

FRAME_TICKS = 6000  # 15 frames/s
KEYFRAME_INTERVAL = 10
PASSWORD = "p@ss:wörd"


@functools.cache
def encode_pictures(codec=H264, parameters="", frame_count=40, size=(128, 128)):
    """Return (number, NAL units) in decoding order. A picture's mean luma is 20 + 4 * number."""
    library = "x264" if codec is H264 else "x265"
    defaults = f"keyint={KEYFRAME_INTERVAL}:scenecut=0:bframes=0:repeat-headers=1:open-gop=0"
    defaults += "" if codec is H264 else ":log-level=none:info=0:pools=1:frame-threads=1"
    encoder = av.CodecContext.create(f"lib{library}", "w")
    encoder.width, encoder.height = size
    encoder.pix_fmt = "yuv420p"
    encoder.time_base = Fraction(1, 15)
    encoder.framerate = 15
    encoder.thread_count = 1
    encoder.options = {"preset": "superfast", f"{library}-params": f"{defaults}:{parameters}".strip(":")}
    noise = np.random.default_rng(0).integers(-12, 13, (size[1] * 3 // 2, size[0]))
    packets = []
    for number in range(frame_count):
        frame = av.VideoFrame.from_ndarray((noise + 20 + 4 * number).astype(np.uint8), format="yuv420p")
        frame.pts = number
        packets += encoder.encode(frame)
    return [(packet.pts, split_nal_units(bytes(packet))) for packet in packets + encoder.encode(None)]


def read_number(frame):
    return round((frame.to_ndarray()[: frame.height].mean() - 20) / 4)


def fragment_unit(codec, unit, size_bytes):
    if len(unit) <= size_bytes:
        return [unit]
    header = bytes([unit[0] & ~codec.type_mask | codec.fragment_type << codec.type_shift])
    header += unit[1 : codec.header_size_bytes]
    starts = range(codec.header_size_bytes, len(unit), size_bytes)
    return [
        header
        + bytes([0x80 * (start == starts[0]) | 0x40 * (start == starts[-1]) | codec.get_type(unit)])
        + unit[start : start + size_bytes]
        for start in starts
    ]


def build_packet(payload, sequence_number, timestamp, *, has_marker=False, payload_type=96, ssrc=7):
    fields = (0x80, 0x80 * has_marker | payload_type, sequence_number % 2**16, timestamp % 2**32, ssrc)
    return struct.pack(">BBHII", *fields) + payload


def packetize_pictures(codec, pictures, *, markers="last", size_bytes=200, first_timestamp=2**32 - 20_000, ssrc=7):
    """Return a list of packets for each picture. `markers` is "last", "each" (NAL unit) or "none". Counters wrap."""
    sequence_number = 2**16 - 20
    groups = []
    for number, units in pictures:
        groups.append([])
        for unit in units:
            payloads = fragment_unit(codec, unit, size_bytes)
            is_marked = markers == "each" or (markers == "last" and unit is units[-1])
            for index, payload in enumerate(payloads, 1):
                sequence_number += 1
                timestamp = first_timestamp + number * FRAME_TICKS
                has_marker = is_marked and index == len(payloads)
                groups[-1].append(build_packet(payload, sequence_number, timestamp, has_marker=has_marker, ssrc=ssrc))
    return groups


def interleave_packet(packet, channel=0):
    return struct.pack(">cBH", b"$", channel, len(packet)) + packet


def format_response(status=200, *headers, body=""):
    return "\r\n".join([f"RTSP/1.0 {status} Text", *headers, f"Content-Length: {len(body)}", "", body]).encode()


class MockCamera:
    """Sends `stream` at once after PLAY. `answer(method, url, headers)` can return bytes that replace a response."""

    def __init__(self, answer=lambda *request: None, *, stream=None, session_lines="", tls_context=None):
        pictures = encode_pictures()
        packets = [packet for group in packetize_pictures(H264, pictures) for packet in group]
        self.stream = b"".join(map(interleave_packet, packets)) if stream is None else stream
        parameter_sets = ",".join(base64.b64encode(unit).decode() for unit in pictures[0][1][:2])
        self.description = (
            f"v=0\r\n{session_lines}m=video 0 RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\n"
            f"a=fmtp:96 sprop-parameter-sets={parameter_sets}\r\na=control:video\r\n"
        )
        self.session_timeout_s = 60
        self.closes_after = ()  # methods
        self.requests = []
        self.report_count = 0
        self._answer = answer
        self._tls_context = tls_context
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"{'rtsps' if tls_context else 'rtsp'}://127.0.0.1:{self._listener.getsockname()[1]}/street"
        self.url = self.address.replace("://", "://viewer:p%40ss%3Aw%C3%B6rd@")

    @property
    def methods(self):
        return [method for method, _, _ in self.requests]

    def __enter__(self):
        threading.Thread(target=self._accept_connections, daemon=True).start()
        return self

    def __exit__(self, *exception):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._serve_connection, args=[self._listener.accept()[0]], daemon=True).start()

    def _serve_connection(self, connection):
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.enter_context(connection)
            if self._tls_context:
                connection = stack.enter_context(self._tls_context.wrap_socket(connection, server_side=True))
            self.connection = connection
            for request in self._read_requests(stack.enter_context(connection.makefile("rb"))):
                self.requests.append(request)
                response = self._answer(*request)
                connection.sendall(self._build_response(request[0]) if response is None else response)
                if request[0] in self.closes_after:
                    return

    def _read_requests(self, file):
        while first_byte := file.read(1):
            if first_byte == b"$":
                file.read(int.from_bytes(file.read(3)[1:]))
                self.report_count += 1
                continue
            method, url, _ = (first_byte + file.readline()).decode().split(" ", 2)
            lines = iter(lambda: file.readline().decode().strip(), "")
            yield method, url, dict(line.split(": ", 1) for line in lines)

    def _build_response(self, method):
        if method == "DESCRIBE":
            return format_response(200, f"Content-Base: {self.address}/", body=self.description)
        if method == "SETUP":
            session = f"Session: 42;timeout={self.session_timeout_s}"
            return format_response(200, session, "Transport: RTP/AVP/TCP;unicast;interleaved=0-1")
        if method == "PLAY":
            return format_response() + self.stream
        return format_response(200, "Public: OPTIONS, DESCRIBE, SETUP, PLAY, SET_PARAMETER, GET_PARAMETER")
