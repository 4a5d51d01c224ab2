"""The two places at which the broker's proxy reads MQTT packets: a client's CONNECT, and what a reader is sent."""

import asyncio
import contextlib
from pathlib import Path

from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.identity import Role

# Mosquitto has one limit for a reader's queued crossings and its unsent detections, so the proxy limits the second.
MAX_UNSENT_BYTES = 2**26
MAX_QUEUED_BYTES = 2**28
_CONNECT_TYPE, _QOS_0_PUBLISH_TYPE = 0x10, 0x30
_MAX_CONNECT_BYTES = 2**19
_MAX_VARINT_BYTES, _CONTINUATION_BIT = 4, 0x80
_CLEAN_START_FLAG, _WILL_FLAG, _PASSWORD_FLAG, _USER_NAME_FLAG = 0x02, 0x04, 0x40, 0x80
_PROPERTIES_VERSION = 5
_DISCONNECT_PACKET = b"\xe0\x00"


async def rewrite_connect_packet(role: Role, reader: asyncio.StreamReader, socket_path: Path) -> bytes:
    """Return the client's CONNECT with `role` as the user name, or raise InvalidInputError or IncompleteReadError.

    That name ends the packet, and Mosquitto refuses surplus bytes, so no malformed packet can pass another name.
    Mosquitto saves no session that began with Clean Start. So if that session has an expiry interval, the earlier one
    is discarded through `socket_path`, and the flag is cleared.
    """
    packet_type, size = (await reader.readexactly(1))[0], await _read_varint(reader)
    if packet_type != _CONNECT_TYPE or size > _MAX_CONNECT_BYTES:
        raise InvalidInputError(f"its first packet is not a CONNECT of at most {_MAX_CONNECT_BYTES} bytes")
    fields = asyncio.StreamReader()
    fields.feed_data(await reader.readexactly(size))
    fields.feed_eof()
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
    return bytes([packet_type]) + _encode_varint(len(body)) + body


async def set_session_expiry(socket_path: Path, client_id: bytes, user_name: bytes, interval_s: int) -> None:
    """Connect and disconnect as `client_id`, and acknowledge no message. An `interval_s` of 0 discards the session."""
    properties = Properties(PacketTypes.CONNECT)
    properties.SessionExpiryInterval = interval_s
    flags = _USER_NAME_FLAG | (0 if interval_s else _CLEAN_START_FLAG)
    body = _encode_string(b"MQTT") + bytes([_PROPERTIES_VERSION, flags, 0, 0]) + properties.pack()
    body += _encode_string(client_id) + _encode_string(user_name)
    reader, writer = await asyncio.open_unix_connection(socket_path)
    with contextlib.closing(writer):
        writer.write(bytes([_CONNECT_TYPE]) + _encode_varint(len(body)) + body + _DISCONNECT_PACKET)
        await reader.read()


def _has_session_expiry(encoded_properties: bytes) -> bool:
    properties = Properties(PacketTypes.CONNECT)
    with contextlib.suppress(Exception):  # paho's error types differ between its releases
        properties.unpack(encoded_properties)  # Mosquitto refuses what is malformed
    return bool(getattr(properties, "SessionExpiryInterval", 0))


async def forward_packets(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Never wait for a slow client. It loses messages of QoS 0, and Mosquitto awaits its acknowledgement of others."""
    with contextlib.suppress(asyncio.IncompleteReadError):
        while True:
            packet_type, size = (await reader.readexactly(1))[0], await _read_varint(reader)
            body = await reader.readexactly(size)
            if writer.is_closing():
                return
            if (unsent_bytes := writer.transport.get_write_buffer_size()) > MAX_UNSENT_BYTES + 2 * MAX_QUEUED_BYTES:
                writer.transport.abort()
            elif unsent_bytes <= MAX_UNSENT_BYTES or packet_type != _QOS_0_PUBLISH_TYPE:
                writer.write(bytes([packet_type]) + _encode_varint(size) + body)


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
