"""The MQTT packets that the broker's proxy reads: a client's CONNECT, and a reader's requests and what it is sent."""

import asyncio
import contextlib
import socket
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.identity import Role

# Mosquitto has one limit for a reader's queued crossings and its unsent detections, so the proxy limits the second.
MAX_UNSENT_BYTES = 2**26
MAX_QUEUED_BYTES = 2**28
_MAX_BUFFERED_BYTES = 2**16  # of QoS 0, in the transport and in the kernel, where no packet can overtake them
_CONNECT_TYPE, _QOS_0_PUBLISH_TYPE = 0x10, 0x30
SUBSCRIBE_TYPE, UNSUBSCRIBE_TYPE = 8, 10  # the high four bits of the header
SUBACK_HEADER, UNSUBACK_HEADER = 0x90, 0xB0
_MAX_CONNECT_BYTES = 2**19
_MAX_VARINT_BYTES, _CONTINUATION_BIT = 4, 0x80
_CLEAN_START_FLAG, _WILL_FLAG, _PASSWORD_FLAG, _USER_NAME_FLAG = 0x02, 0x04, 0x40, 0x80
_PROPERTIES_VERSION = 5
_REQUEST_FLAGS = 0x02
_PACKET_ID = b"\x00\x01"  # Mosquitto only echoes it, so it need not be unused
_DISCONNECT_PACKET = b"\xe0\x00"


class Connect(NamedTuple):
    packet: bytes
    version: int


class Subscription(NamedTuple):
    topic_filter: bytes
    options: int = 0  # with the QoS
    identifier: int = 0


async def rewrite_connect_packet(role: Role, reader: asyncio.StreamReader, socket_path: Path) -> Connect:
    """Return the client's CONNECT with `role` as the user name, or raise InvalidInputError or IncompleteReadError.

    That name ends the packet, and Mosquitto refuses surplus bytes, so no malformed packet can pass another name.
    Mosquitto saves no session that began with Clean Start. So if that session has an expiry interval, the earlier one
    is discarded through `socket_path`, and the flag is cleared.
    """
    packet_type, size = (await reader.readexactly(1))[0], await _read_varint(reader)
    if packet_type != _CONNECT_TYPE or size > _MAX_CONNECT_BYTES:
        raise InvalidInputError(f"its first packet is not a CONNECT of at most {_MAX_CONNECT_BYTES} bytes")
    fields = _open_fields(await reader.readexactly(size))
    protocol_name = await _read_string(fields)
    version, flags, *keepalive = await fields.readexactly(4)
    if flags & _WILL_FLAG and role is not Role.MONITOR:  # Mosquitto would publish it after a revocation
        raise InvalidInputError("its CONNECT packet has a will")
    properties = await _read_properties(fields, version)
    client_id, will = await _read_string(fields), b""
    if client_id and role is not Role.MONITOR:  # or a publisher could discard a reader's session
        client_id = b"dpsplit-%b-%b" % (role.encode(), client_id[:1000])
    if flags & _WILL_FLAG:
        will = await _read_properties(fields, version)
        will += _encode_string(await _read_string(fields)) + _encode_string(await _read_string(fields))
    if flags & _CLEAN_START_FLAG and _has_session_expiry(properties):
        flags &= ~_CLEAN_START_FLAG
        if client_id:
            await set_session_expiry(socket_path, client_id, role.encode(), 0)
    body = _encode_string(protocol_name) + bytes([version, flags & ~_PASSWORD_FLAG | _USER_NAME_FLAG, *keepalive])
    body += properties + _encode_string(client_id) + will + _encode_string(role.encode())
    return Connect(encode_packet(packet_type, body), version)


async def decode_subscriptions(packet_type: int, body: bytes, version: int) -> list[Subscription]:
    """Return the filters of a SUBSCRIBE or an UNSUBSCRIBE."""
    fields, subscriptions = _open_fields(body[2:]), []
    properties = _decode_properties(packet_type, await _read_properties(fields, version))
    [identifier, *_] = getattr(properties, "SubscriptionIdentifier", [0])
    while not fields.at_eof():
        topic_filter = await _read_string(fields)
        options = (await fields.readexactly(1))[0] if packet_type == SUBSCRIBE_TYPE else 0
        subscriptions.append(Subscription(topic_filter, options, identifier))
    return subscriptions


def encode_subscriptions(packet_type: int, subscriptions: Sequence[Subscription], version: int) -> bytes:
    """Return a SUBSCRIBE or an UNSUBSCRIBE, with the subscription identifier of the first of `subscriptions`."""
    properties = Properties(packet_type)
    if subscriptions[0].identifier:
        properties.SubscriptionIdentifier = subscriptions[0].identifier
    fields = [_PACKET_ID, properties.pack() if version == _PROPERTIES_VERSION else b""]
    for topic_filter, options, _ in subscriptions:
        fields += _encode_string(topic_filter), bytes([options] if packet_type == SUBSCRIBE_TYPE else [])
    return encode_packet(packet_type << 4 | _REQUEST_FLAGS, b"".join(fields))


async def set_session_expiry(
    socket_path: Path, client_id: bytes, user_name: bytes, interval_s: int, subscriptions: Iterable[Subscription] = ()
) -> None:
    """Connect, subscribe and disconnect as `client_id`, and acknowledge no message.

    An `interval_s` of 0 discards the session.
    """
    properties = Properties(PacketTypes.CONNECT)
    properties.SessionExpiryInterval = interval_s
    flags = _USER_NAME_FLAG | (0 if interval_s else _CLEAN_START_FLAG)
    body = _encode_string(b"MQTT") + bytes([_PROPERTIES_VERSION, flags, 0, 0]) + properties.pack()
    body += _encode_string(client_id) + _encode_string(user_name)
    reader, writer = await asyncio.open_unix_connection(socket_path)
    with contextlib.closing(writer):
        requests = b"".join(encode_subscriptions(SUBSCRIBE_TYPE, [item], _PROPERTIES_VERSION) for item in subscriptions)
        writer.write(encode_packet(_CONNECT_TYPE, body) + requests + _DISCONNECT_PACKET)
        await reader.read()


def _has_session_expiry(encoded_properties: bytes) -> bool:
    return bool(getattr(_decode_properties(PacketTypes.CONNECT, encoded_properties), "SessionExpiryInterval", 0))


def _decode_properties(packet_type: int, encoded_properties: bytes) -> Properties:
    properties = Properties(packet_type)
    with contextlib.suppress(Exception):  # paho's error types differ between its releases
        properties.unpack(encoded_properties)  # Mosquitto refuses what is malformed
    return properties


async def forward_packets(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, accept_packet: Callable[[int], bool] = lambda _: True
) -> None:
    """Never wait for a slow client. It loses messages of QoS 0, and Mosquitto awaits its acknowledgement of others.

    Other packets overtake the messages of QoS 0 that wait, so that detections delay no crossing and no PINGRESP.
    """
    waiting_packets, waiting_bytes = asyncio.Queue[bytes](), 0

    async def send_waiting_packets() -> None:
        nonlocal waiting_bytes
        with contextlib.suppress(OSError, RuntimeError):  # uvloop raises the second for a closed transport
            while True:
                await writer.drain()
                writer.write(packet := await waiting_packets.get())
                waiting_bytes -= len(packet)

    writer.transport.set_write_buffer_limits(_MAX_BUFFERED_BYTES)
    with contextlib.suppress(OSError):
        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, _MAX_BUFFERED_BYTES)
    task = asyncio.create_task(send_waiting_packets())
    try:
        while True:
            packet_type, body = await read_packet(reader)
            if not accept_packet(packet_type):
                continue
            packet = encode_packet(packet_type, body)
            if writer.is_closing():
                return
            if (unsent_bytes := writer.transport.get_write_buffer_size()) > MAX_UNSENT_BYTES + 2 * MAX_QUEUED_BYTES:
                writer.transport.abort()
            elif packet_type != _QOS_0_PUBLISH_TYPE:
                writer.write(packet)
            elif unsent_bytes + waiting_bytes <= MAX_UNSENT_BYTES:
                waiting_packets.put_nowait(packet)
                waiting_bytes += len(packet)
    except asyncio.IncompleteReadError:
        while not (waiting_packets.empty() or writer.is_closing()):
            writer.write(waiting_packets.get_nowait())
    finally:
        task.cancel()


async def read_packet(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    """Return the first byte of the header, and the body."""
    return (await reader.readexactly(1))[0], await reader.readexactly(await _read_varint(reader))


def encode_packet(header: int, body: bytes) -> bytes:
    return bytes([header]) + _encode_varint(len(body)) + body


def _open_fields(body: bytes) -> asyncio.StreamReader:
    fields = asyncio.StreamReader()
    fields.feed_data(body)
    fields.feed_eof()
    return fields


async def _read_properties(reader: asyncio.StreamReader, version: int) -> bytes:
    """Return them with their length."""
    if version != _PROPERTIES_VERSION:
        return b""
    return _encode_varint(size := await _read_varint(reader)) + await reader.readexactly(size)


async def _read_string(reader: asyncio.StreamReader) -> bytes:
    return await reader.readexactly(int.from_bytes(await reader.readexactly(2)))


def _encode_string(content: bytes) -> bytes:
    return len(content).to_bytes(2) + content


async def _read_varint(reader: asyncio.StreamReader) -> int:
    value = 0
    for index in range(_MAX_VARINT_BYTES):
        [byte] = await reader.readexactly(1)
        value |= (byte & ~_CONTINUATION_BIT) << 7 * index
        if not byte & _CONTINUATION_BIT:
            return value
    raise InvalidInputError(f"a length in its packet has more than {_MAX_VARINT_BYTES} bytes")


def _encode_varint(value: int) -> bytes:
    remainder, digit = divmod(value, _CONTINUATION_BIT)
    return bytes([digit | _CONTINUATION_BIT]) + _encode_varint(remainder) if remainder else bytes([digit])
