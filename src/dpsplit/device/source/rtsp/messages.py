"""Splits the bytes of an RTSP connection into interleaved packets and text messages (RFC 2326, 4 and 10.12).

Packets are taken out first, wherever they are, and messages are searched for in the remaining bytes. So a packet
inside a response damages neither, and the parser finds the next packet after a truncated one.
"""

import re
from typing import NamedTuple

from dpsplit.common.errors import UnavailableError

MAX_MESSAGE_BYTES = 2**16  # of a head, and of a body
_PACKET_HEADER_BYTES = 4
_MAX_START_LINE_BYTES = 2048
_START_LINE_PATTERN = re.compile(rb"(RTSP|HTTP)/\d\.\d +(\d{3})|([A-Z_]{3,20}) \S{1,2000} RTSP/\d\.\d")
_HEAD_END_PATTERN = re.compile(rb"\n\r?\n")


class RtspError(UnavailableError):
    """The text never quotes the URL or the server, since either may hold the password."""


class InterleavedPacket(NamedTuple):
    channel: int
    content: bytes


class Message(NamedTuple):
    status: int  # 0 in a request from the server
    method: str  # empty in a response
    headers: list[tuple[str, str]]  # with lower-case names
    body: str

    def get_header(self, name: str) -> str:
        return next(iter(self.list_headers(name)), "")

    def list_headers(self, name: str) -> list[str]:
        return [value for each_name, value in self.headers if each_name == name]


class MessageParser:
    def __init__(self) -> None:
        self.channels = (0, 1)  # of the session's RTP and RTCP packets
        self._pending = b""  # the start of a packet
        self._text = b""
        self._is_at_boundary = True  # the last byte has ended a packet or a message

    def parse_bytes(self, content: bytes) -> list[InterleavedPacket | Message]:
        content = self._pending + content
        items: list[InterleavedPacket | Message] = []
        offset = 0
        while offset < len(content):
            start = content.find(b"$", offset)
            if start != offset:
                text_end = len(content) if start < 0 else start
                items += self._parse_text(content[offset:text_end])
                offset = text_end
                continue
            header = content[offset : offset + _PACKET_HEADER_BYTES + 1]
            if not (self._is_at_boundary or self._may_start_packet(header)):
                items += self._parse_text(b"$")
                offset += 1
                continue
            end = offset + _PACKET_HEADER_BYTES + int.from_bytes(header[2:4])
            if end > len(content):
                break
            items.append(InterleavedPacket(header[1], content[offset + _PACKET_HEADER_BYTES : end]))
            offset = end
        self._pending = content[offset:]
        return items

    def _may_start_packet(self, header: bytes) -> bool:
        """Require the session's channel and RTP version 2, as far as `header` has arrived."""
        return (len(header) < 2 or header[1] in self.channels) and (len(header) < 5 or header[4] >> 6 == 2)

    def _parse_text(self, text: bytes) -> list[Message]:
        self._text += text
        messages = []
        while message := self._take_message():
            messages.append(message)
        self._is_at_boundary = not self._text
        return messages

    def _take_message(self) -> Message | None:
        start_line = _START_LINE_PATTERN.search(self._text)
        if not start_line:
            self._text = self._text[self._text.rfind(b"\n") + 1 :][-_MAX_START_LINE_BYTES:]
            return None
        if start_line[1] == b"HTTP":
            raise RtspError("its port answers with HTTP, not RTSP")
        text = self._text = self._text[start_line.start() :]
        head_end = _HEAD_END_PATTERN.search(text, 0, MAX_MESSAGE_BYTES)
        if not head_end:
            if len(text) >= MAX_MESSAGE_BYTES:
                raise RtspError(f"the headers of a message exceed {MAX_MESSAGE_BYTES} bytes")
            return None
        headers = _parse_headers(text[: head_end.start()].decode("latin-1"))
        message = Message(int(start_line[2] or 0), (start_line[3] or b"").decode(), headers, "")
        body_size_bytes = parse_number(r"^(\d+)", message.get_header("content-length")) or 0
        if body_size_bytes > MAX_MESSAGE_BYTES:
            raise RtspError(f"the body of a message exceeds {MAX_MESSAGE_BYTES} bytes")
        end = head_end.end() + body_size_bytes
        if end > len(text):
            return None
        self._text = text[end:]
        return message._replace(body=text[head_end.end() : end].decode("latin-1"))


def parse_number(pattern: str, text: str, base: int = 10) -> int | None:
    """Return the number in the first group of `pattern`. Its digits after the twentieth are ignored."""
    match = re.search(pattern, text, re.IGNORECASE | re.ASCII)
    return int(match[1][:20], base) if match else None


def _parse_headers(head: str) -> list[tuple[str, str]]:
    lines = re.sub(r"\n[ \t]", " ", head.replace("\r", "")).split("\n")[1:]
    fields = (line.partition(":") for line in lines)
    return [(name.strip().lower(), value.strip()) for name, _, value in fields]
