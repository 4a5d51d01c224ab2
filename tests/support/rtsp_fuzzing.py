"""Plays arbitrary bytes to the RTSP client, without a network. With atheris installed, this fuzzes it:

python -m tests.support.rtsp_fuzzing CORPUS_DIRECTORY -max_total_time=600
"""

import contextlib
import sys
from pathlib import Path
from unittest import mock

if __name__ == "__main__":
    import atheris

    with atheris.instrument_imports(include=["dpsplit.device.source"]):
        import dpsplit.device.source.live_connection  # noqa: F401

import threading

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.device.source.live_connection import open_connection
from dpsplit.device.source.rtsp import client
from dpsplit.device.source.rtsp.nal_units import H264, H265
from dpsplit.device.source.source import VideoSource
from tests.support.rtsp_camera import encode_pictures, format_response, interleave_packet, packetize_pictures

SECRET = "Passw0rd"


class ScriptedSocket:
    """Stands for every socket, its poller and its TLS context, so that no redirect reaches a host."""

    def __init__(self, content):
        self._content = content
        self._segment_size_bytes = 1 + 37 * (len(content) % 64)

    def recv(self, size_bytes):
        segment = self._content[: self._segment_size_bytes]
        self._content = self._content[self._segment_size_bytes :]
        return segment

    def sendall(self, content):
        assert content[:1] == b"$" or (content.count(b"\r\n\r\n") == 1 and content.count(b"\r") == content.count(b"\n"))

    def __getattr__(self, name):
        return lambda *arguments, **options: self

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        pass


def build_sessions():
    """Return the server's bytes of some valid sessions."""
    challenge = format_response(401, 'WWW-Authenticate: Digest realm="a", nonce="b", qop="auth", algorithm=MD5-sess')
    report = interleave_packet(b"\x80\xc8\0\6" + bytes(24) + b"\x81\xcb\0\1SSRC", 1)
    sessions = []
    for codec, name in ((H264, "H264"), (H265, "H265")):
        for parameters, markers in (("", "last"), ("bframes=2:b-adapt=0", "none")):
            description = (
                f"v=0\r\na=range:npt=0-0:01:02.5\r\nm=video 0 RTP/AVP 96\r\na=rtpmap:96 {name}/90000\r\n"
                "a=fmtp:96 sprop-parameter-sets=Z0IAHtoC,aM48gA==\r\na=control:video\r\n"
            )
            responses = [
                format_response(302, "Location: rtsps://user:a@camera:322/other") if parameters else challenge,
                format_response(200, "Public: GET_PARAMETER"),
                format_response(200, "Content-Base: /street/", body=description),
                format_response(200, "Session: 1;timeout=9", "Transport: RTP/AVP/TCP;interleaved=0-1;ssrc=7"),
                format_response(200),
            ]
            # A redirect discards the rest of its segment.
            responses[0] += b"\n" * 2400 * bool(parameters)
            groups = packetize_pictures(codec, encode_pictures(codec, parameters, 12, (64, 64))[:7], markers=markers)
            packets = [interleave_packet(packet) for group in groups for packet in group]
            sessions.append(b"".join([*responses, *packets, report, b"OPTIONS * RTSP/1.0\r\nCSeq: 1\r\n\r\n"]))
    return sessions


def play_bytes(content):
    """Return the number of pictures. Any error but a DpsplitError without the password is a bug."""
    scripted_socket = ScriptedSocket(content)
    source = VideoSource("rtsp", f"rtsp://viewer:{SECRET}@camera.invalid/street")
    picture_count = 0
    with contextlib.ExitStack() as stack:
        for target in ("socket.create_connection", "select.poll", "ssl.create_default_context"):
            stack.enter_context(mock.patch(target, lambda *arguments: scripted_socket))
        stack.enter_context(mock.patch.object(client.RtspClient, "_peek_arrival_time_s", lambda self: 0.0))
        stack.enter_context(mock.patch("dpsplit.device.source.containers.open_stream", _refuse_other_codec))
        try:
            with open_connection(source, threading.Event()) as connection:
                for live in connection.read_pictures():
                    assert live.picture.to_planar_image().planes[0].size
                    picture_count += 1
        except DpsplitError as error:
            assert SECRET not in str(error)
    return picture_count


def _refuse_other_codec(source):
    raise UnavailableError("FFmpeg would read this stream")


if __name__ == "__main__":
    import logging

    logging.disable()
    for index, session in enumerate(build_sessions()):
        Path(sys.argv[1], f"session-{index}").write_bytes(session)
    atheris.Setup(sys.argv, play_bytes)
    atheris.Fuzz()
