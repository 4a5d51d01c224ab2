import itertools

import pytest
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.device.source.rtsp.messages import MAX_MESSAGE_BYTES, InterleavedPacket, MessageParser, RtspError
from tests.support.rtsp_camera import build_packet, format_response, interleave_packet

RESPONSE = format_response(200, "Session: 1$2", body="v=0\r\ns=$5\r\n")
PACKETS = st.builds(InterleavedPacket, st.integers(0, 1), st.binary(max_size=40).map(lambda tail: b"\x80" + tail))


def parse_chunks(content, cuts=()):
    parser = MessageParser()
    bounds = [0, *sorted(cut % (len(content) + 1) for cut in cuts), len(content)]
    return [item for start, end in itertools.pairwise(bounds) for item in parser.parse_bytes(content[start:end])]


@given(st.lists(PACKETS | st.none(), max_size=8), st.lists(st.integers(0, 999), max_size=30))
def test_items_do_not_depend_on_segment_boundaries(items, cuts):
    content = b"".join(interleave_packet(item.content, item.channel) if item else RESPONSE for item in items)
    (response,) = parse_chunks(RESPONSE)
    assert (response.status, response.get_header("session"), response.body) == (200, "1$2", "v=0\r\ns=$5\r\n")
    assert parse_chunks(content, cuts) == [item or response for item in items]


@given(PACKETS, st.integers(0, len(RESPONSE) - 1))
def test_packet_inside_a_response_damages_neither(packet, offset):
    content = RESPONSE[:offset] + interleave_packet(packet.content, packet.channel) + RESPONSE[offset:]
    assert parse_chunks(content) == [packet, *parse_chunks(RESPONSE)]


def test_parser_recovers_from_a_truncated_packet():
    packets = [build_packet(b"$\xff" * 100, number, 0) for number in range(5)]
    content = interleave_packet(packets[0])[:91] + b"".join(map(interleave_packet, packets[1:])) + RESPONSE
    *items, response = parse_chunks(content)
    assert [item.content for item in items[1:]] == packets[2:]
    assert response.status == 200


def test_lenient_syntax():
    (message,) = parse_chunks(b"\r\n\0RTSP/1.0 200\ncontent-LENGTH:2 \nPublic: A,\n\tB\nno colon\n\nab\r\n")
    assert (message.get_header("public"), message.body) == ("A, B", "ab")


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (b"RTSP/1.0 200 OK\r\n" + b"a: b\r\n" * MAX_MESSAGE_BYTES, "headers of a message exceed"),
        (b"RTSP/1.0 200 OK\r\nContent-Length: " + b"9" * 9999 + b"\r\n\r\n", "body of a message exceeds"),
        (b"HTTP/1.1 400 Bad Request\r\n", "answers with HTTP"),
    ],
    ids=["head", "body", "http"],
)
def test_refused_messages(content, cause):
    with pytest.raises(RtspError, match=cause):
        parse_chunks(content)
