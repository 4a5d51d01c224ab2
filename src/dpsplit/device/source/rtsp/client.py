"""Sets up one RTSP session with RTP inside its TCP or TLS connection, keeps it alive, and reads its access units."""

import collections
import contextlib
import http
import math
import re
import select
import socket
import ssl
import string
import struct
import time
import urllib.parse
from collections.abc import Callable, Iterator

from dpsplit.common.errors import InvalidInputError
from dpsplit.device.source.rtsp.access_units import AccessUnit
from dpsplit.device.source.rtsp.authentication import Authenticator
from dpsplit.device.source.rtsp.depacketizer import Depacketizer
from dpsplit.device.source.rtsp.description import VideoTrack, find_video_track
from dpsplit.device.source.rtsp.messages import InterleavedPacket, Message, MessageParser, RtspError, parse_number
from dpsplit.device.source.source import PasswordRefusedError

_DEFAULT_PORTS = {"rtsp": 554, "rtsps": 322}
_MAX_REDIRECT_COUNT = 5
_MAX_ATTEMPT_COUNT = 3  # of a request: without credentials, with them, and with a renewed nonce
_MAX_EARLY_PACKET_COUNT = 1024  # that precede the response to PLAY
_POLL_INTERVAL_S = 0.25
_RECEIVE_SIZE_BYTES = 2**16  # more than a TLS record, so that no byte stays in the TLS layer
_DEFAULT_SESSION_TIMEOUT_S = 60
_KEEP_ALIVES_PER_TIMEOUT = 5
_MAX_KEEP_ALIVE_INTERVAL_S = 5  # some cameras have a shorter timeout than they state
_GOODBYE_TIMEOUT_S = 0.5  # after an RTCP BYE, which some cameras send although they continue
_SO_TIMESTAMPNS = 35  # of Linux
_TIMESPEC_STRUCT = struct.Struct("ll")
_MAX_QUEUE_TIME_S = 60  # a longer one is a step of the wall clock
_UNSUPPORTED_TRANSPORT_STATUS = 461
_SENDER_REPORT_TYPE = 200
_GOODBYE_TYPE = 203
# An empty RTCP receiver report, and the source description that must follow it (RFC 3550, 6.1)
_RECEIVER_REPORT = b"\x80\xc9\0\x01dpsp" + b"\x81\xca\0\x04dpsp\x01\x07dpsplit\0\0\0"


class OtherCodecError(Exception):
    """The description has no track of H.264 or H.265."""


class InvalidUrlError(InvalidInputError):
    """The URL, or that of a redirect, is malformed or unsafe."""


class _RedirectError(Exception):
    def __init__(self, location: str) -> None:
        self.location = location


class RtspClient:
    """The constructor returns once the stream plays. Every method can raise `RtspError` or `OSError`.

    `is_stopped` is polled while the client waits. If it returns True, the wait ends like a timeout.
    """

    def __init__(self, url: str, *, timeout_s: float, is_stopped: Callable[[], bool]) -> None:
        self.on_sender_report: Callable[[float, float], None] = lambda ntp_time_s, arrived_at_s: None
        self.idle_s = 0.0  # the total time spent waiting for data
        self._is_stopped = is_stopped
        self._timeout_s = timeout_s
        self._deadline_s = time.monotonic() + timeout_s
        self._credentials = ("", "")
        self._request_count = 0
        self._session = ""
        self._socket = socket.socket()
        try:
            self._follow_redirects(url)
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        """Without TEARDOWN, a camera may count the session against its limit until the session's timeout."""
        with self._socket, contextlib.suppress(OSError):
            if self._session:
                self._socket.setblocking(False)
                self._send_request("TEARDOWN", self._url)
        self._session = ""

    def read_units(self, stall_timeout_s: float) -> Iterator[AccessUnit]:
        """End when the server closes the connection, or completes no picture for `stall_timeout_s`."""
        self._deadline_s = time.monotonic() + stall_timeout_s
        with contextlib.suppress(ConnectionError, TimeoutError, ssl.SSLEOFError):
            while True:
                item = self._receive_item()
                if isinstance(item, Message):
                    self._handle_keep_alive_response(item)
                elif item.channel == self._parser.channels[0]:
                    for unit in self._depacketizer.add_packet(item.content, self._arrived_at_s):
                        yield unit
                        self._deadline_s = time.monotonic() + stall_timeout_s
                elif item.channel == self._parser.channels[1]:
                    self._handle_control_packet(item.content)
        yield from self._depacketizer.flush_units()

    # Setting up

    def _follow_redirects(self, url: str) -> None:
        for _ in range(_MAX_REDIRECT_COUNT + 1):
            self._set_url(url)
            try:
                self._connect_socket()
                self._start_session()
                return
            except _RedirectError as redirect:
                self.close()
                url = redirect.location
            if url.startswith("/"):
                url = f"{self._scheme}://{urllib.parse.urlsplit(self._url).netloc}{url}"
            if self._scheme == "rtsps" and not url.lower().startswith("rtsps://"):
                raise InvalidUrlError("it redirects from rtsps:// to an unencrypted address")
        raise RtspError(f"it redirects more than {_MAX_REDIRECT_COUNT} times")

    def _set_url(self, url: str) -> None:
        try:
            parts = urllib.parse.urlsplit(url)
            self._address = (parts.hostname or "", parts.port or _DEFAULT_PORTS[parts.scheme])
            if not self._address[0].encode("idna"):
                raise ValueError
        except (KeyError, ValueError):  # its text may hold a part of the password
            raise InvalidUrlError("its URL or redirect is not rtsp://HOST[:PORT] or rtsps://HOST[:PORT]") from None
        if parts.username is not None:
            user = urllib.parse.unquote_to_bytes(parts.username).decode("latin-1")
            self._credentials = (user, urllib.parse.unquote_to_bytes(parts.password or "").decode("latin-1"))
        self._authenticator = Authenticator(*self._credentials)
        self._scheme = parts.scheme
        path = url.partition(f"//{parts.netloc}")[2]
        self._url = f"{parts.scheme}://{parts.netloc.rpartition('@')[2]}{path}"
        self._url = urllib.parse.quote(self._url, safe=string.punctuation)

    def _connect_socket(self) -> None:
        self._socket.close()
        self._socket = socket.create_connection(self._address, self._timeout_s)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        if self._scheme == "rtsps":
            self._socket = ssl.create_default_context().wrap_socket(self._socket, server_hostname=self._address[0])
        self._poller = select.poll()
        self._poller.register(self._socket, select.POLLIN)
        self._parser = MessageParser()
        self._items = collections.deque[InterleavedPacket | Message]()
        self._early_packets = collections.deque[InterleavedPacket](maxlen=_MAX_EARLY_PACKET_COUNT)
        self._has_response = False
        self._keep_alive_at_s = math.inf

    def _start_session(self) -> None:
        public_methods = self._call_method("OPTIONS", self._url).get_header("public").upper()
        response = _check_status("DESCRIBE", self._call_method("DESCRIBE", self._url, {"Accept": "application/sdp"}))
        content_base = response.get_header("content-base") or response.get_header("content-location")
        track = find_video_track(response.body, self._url, content_base)
        if track is None:
            raise OtherCodecError
        self.track: VideoTrack = track
        self._url = track.session_url
        self._set_up_track()
        self._early_packets.clear()
        _check_status("PLAY", self._call_method("PLAY", self._url, {"Range": "npt=0.000-"}))
        self._items.extendleft(reversed(self._early_packets))
        # Cameras differ in which request renews a session, so the client takes turns with the harmless ones.
        offered_methods = [method for method in ("GET_PARAMETER", "SET_PARAMETER") if method in public_methods]
        self._keep_alive_methods = collections.deque(["OPTIONS", *offered_methods[:1]])
        self._keep_alive_attempt_count = 0  # of the request that awaits its response
        self._keep_alive_at_s = time.monotonic() + self._keep_alive_interval_s

    def _set_up_track(self) -> None:
        track = self.track
        response = self._call_method("SETUP", track.setup_url, {"Transport": "RTP/AVP/TCP;unicast;interleaved=0-1"})
        transport = response.get_header("transport")
        is_udp = re.search("(?i)port=|multicast|UDP", transport) and not re.search("(?i)TCP|interleaved", transport)
        if response.status == _UNSUPPORTED_TRANSPORT_STATUS or is_udp:
            raise RtspError("it offers RTP only over UDP; enable RTP over TCP (interleaved) in the camera's settings")
        if response.status // 100 != 2:
            raise RtspError(f"{_describe_status('SETUP', response)}; it must allow RTP over TCP, and one more session")
        channel = min(parse_number(r"interleaved *= *(\d+)", transport) or 0, 254)
        self._parser.channels = (channel, channel + 1)
        ssrc = parse_number(r"ssrc *= *(?:0x)?([0-9a-f]+)", transport, 16)
        self._depacketizer = Depacketizer(track.codecs, track.parameter_sets, ssrc)
        timeout_s = parse_number(r"timeout *= *(\d+)", response.get_header("session")) or _DEFAULT_SESSION_TIMEOUT_S
        self._keep_alive_interval_s = min(timeout_s / _KEEP_ALIVES_PER_TIMEOUT, _MAX_KEEP_ALIVE_INTERVAL_S)

    def _call_method(self, method: str, url: str, headers: dict[str, str] | None = None) -> Message:
        for _ in range(_MAX_ATTEMPT_COUNT):
            response = self._exchange_messages(method, url, headers or {})
            if not self._needs_repetition(response):
                break
        # With an accepted password, status 403 has another cause, such as the camera's limit of sessions.
        is_forbidden = response.status == 403 and method != "OPTIONS" and not self._authenticator.is_password_accepted
        if response.status == 401 or is_forbidden:
            advice = "" if self._authenticator.has_credentials else ", and the URL has no USER:PASSWORD@"
            raise PasswordRefusedError(_describe_status(method, response) + advice)
        if response.status // 100 == 3 and response.get_header("location"):
            raise _RedirectError(response.get_header("location"))
        if response.status // 100 == 2 and method != "PLAY":  # some servers assign a session before SETUP
            self._session = response.get_header("session").partition(";")[0].strip() or self._session
        return response

    def _exchange_messages(self, method: str, url: str, headers: dict[str, str]) -> Message:
        try:
            self._send_request(method, url, headers)
            while isinstance(item := self._receive_item(), InterleavedPacket):
                self._early_packets.append(item)
        except (ConnectionError, ssl.SSLEOFError):
            if method == "PLAY" or not self._has_response:
                raise
            self._connect_socket()  # a server may close the connection after a response, as after a challenge
            return self._exchange_messages(method, url, headers)
        self._has_response = True
        return item

    def _needs_repetition(self, response: Message) -> bool:
        if response.status == 401:
            return self._authenticator.accept_challenge(response.list_headers("www-authenticate"))
        if response.status != 403:
            self._authenticator.record_success()
        return False

    # Playing

    def _send_keep_alive(self) -> None:
        self._keep_alive_at_s = time.monotonic() + self._keep_alive_interval_s
        self._keep_alive_attempt_count = 1
        header = struct.pack(">cBH", b"$", self._parser.channels[1], len(_RECEIVER_REPORT))
        self._socket.sendall(header + _RECEIVER_REPORT)
        if self._keep_alive_methods:
            self._keep_alive_methods.rotate()
            self._send_request(self._keep_alive_methods[0], self._url)

    def _handle_keep_alive_response(self, response: Message) -> None:
        """Only the end of the packets ends a session. A method whose password is refused is not used again."""
        if not (self._keep_alive_methods and self._keep_alive_attempt_count):
            return
        if self._needs_repetition(response) and self._keep_alive_attempt_count < _MAX_ATTEMPT_COUNT:
            self._keep_alive_attempt_count += 1
            self._send_request(self._keep_alive_methods[0], self._url)
            return
        self._keep_alive_attempt_count = 0
        if response.status in (401, 403):
            self._keep_alive_methods.popleft()

    def _handle_control_packet(self, content: bytes) -> None:
        while len(content) >= 4:
            if content[1] == _SENDER_REPORT_TYPE and len(content) >= 16:
                self.on_sender_report(int.from_bytes(content[8:16]) / 2**32, self._arrived_at_s)
            elif content[1] == _GOODBYE_TYPE:
                self._deadline_s = min(self._deadline_s, time.monotonic() + _GOODBYE_TIMEOUT_S)
            content = content[4 + 4 * int.from_bytes(content[2:4]) :]

    # The connection

    def _send_request(self, method: str, url: str, headers: dict[str, str] | None = None) -> None:
        """The headers have the order of LIVE555's, on which some servers depend."""
        self._request_count += 1
        url = url.replace(" ", "%20")  # a server may state its base URL with spaces
        all_headers = {
            "CSeq": str(self._request_count),
            "Authorization": self._authenticator.build_header(method, url),
            "User-Agent": "dpsplit",
            **(headers or {}),
            "Session": self._session,
        }
        self._send_message(f"{method} {url} RTSP/1.0", all_headers)

    def _send_message(self, start_line: str, headers: dict[str, str]) -> None:
        lines = [start_line, *(f"{name}: {value}" for name, value in headers.items() if value)]
        self._socket.sendall("\r\n".join([*lines, "", ""]).encode("latin-1"))

    def _receive_item(self) -> InterleavedPacket | Message:
        """Return the next packet or final response, and answer the server's own requests."""
        while True:
            while not self._items:
                self._items += self._parser.parse_bytes(self._receive_bytes())
            item = self._items.popleft()
            if isinstance(item, InterleavedPacket) or item.status >= 200:
                return item
            if item.method:
                is_probe = item.method in ("OPTIONS", "GET_PARAMETER", "SET_PARAMETER")
                start_line = "RTSP/1.0 200 OK" if is_probe else "RTSP/1.0 501 Not Implemented"
                self._send_message(start_line, {"CSeq": item.get_header("cseq"), "Session": self._session})

    def _receive_bytes(self) -> bytes:
        is_readable = False
        while not is_readable:
            now_s = time.monotonic()
            if now_s > self._deadline_s or self._is_stopped():
                raise TimeoutError
            if now_s >= self._keep_alive_at_s:
                self._send_keep_alive()
            is_readable = bool(self._poller.poll(1000 * _POLL_INTERVAL_S))
            self.idle_s += time.monotonic() - now_s
        self._arrived_at_s = self._peek_arrival_time_s()
        content = self._socket.recv(_RECEIVE_SIZE_BYTES)
        if not content:
            raise ConnectionResetError(0, "it has closed the connection")
        return content

    def _peek_arrival_time_s(self) -> float:
        """Return when the kernel received the oldest unread segment. This thread may have been busy since then."""
        control_size_bytes = socket.CMSG_SPACE(_TIMESPEC_STRUCT.size)
        for _, _, content in socket.socket.recvmsg(self._socket, 1, control_size_bytes, socket.MSG_PEEK)[1]:
            seconds, nanoseconds = _TIMESPEC_STRUCT.unpack(content)
            queue_time_s = time.time() - seconds - nanoseconds / 1e9
            if 0 < queue_time_s < _MAX_QUEUE_TIME_S:
                return time.monotonic() - queue_time_s
        return time.monotonic()


def _check_status(method: str, response: Message) -> Message:
    if response.status // 100 != 2:
        raise RtspError(_describe_status(method, response))
    return response


def _describe_status(method: str, response: Message) -> str:
    phrases = {status.value: status.phrase for status in http.HTTPStatus} | {453: "Not Enough Bandwidth"}
    return f"it answers {method} with status {response.status} {phrases.get(response.status, '')}".rstrip()
