"""Turns RTP packets into access units, each of which holds one picture.

`SourceFilter` selects the packets of one sender. `Depacketizer` extracts their NAL units and detects lost packets.
`AccessUnitBuilder` groups the NAL units, and returns a picture as soon as it is known to be complete.
"""

import collections
import math
import struct
from typing import NamedTuple

from dpsplit.device.source.rtsp.access_units import MAX_UNIT_BYTES, AccessUnit, AccessUnitBuilder, Stamp
from dpsplit.device.source.rtsp.messages import RtspError
from dpsplit.device.source.rtsp.nal_units import H264, H265, Codec, split_nal_units

_HEADER_STRUCT = struct.Struct(">BBHII")
_SOURCE_TIMEOUT_S = 0.5  # of silence, after which the packets of another SSRC continue the stream
_MAX_HELD_PACKET_COUNT = 256  # of another SSRC
_RECENT_PACKET_COUNT = 32  # among which a duplicate is recognised
_FRAGMENT_START_BIT = 0x80
_FRAGMENT_END_BIT = 0x40


class RtpPacket(NamedTuple):
    payload_type: int
    sequence_number: int
    timestamp: int
    ssrc: int
    has_marker: bool
    payload: bytes
    arrived_at_s: float


def parse_rtp_packet(content: bytes, arrived_at_s: float) -> RtpPacket | None:
    """Return None unless `content` is an RTP packet (RFC 3550, 5.1)."""
    if len(content) < _HEADER_STRUCT.size or content[0] >> 6 != 2:
        return None
    flags, marker_and_type, sequence_number, timestamp, ssrc = _HEADER_STRUCT.unpack_from(content)
    start = _HEADER_STRUCT.size + 4 * (flags & 0x0F)  # after the contributing sources
    if flags & 0x10:  # a header extension
        start += 4 + 4 * int.from_bytes(content[start + 2 : start + 4])
    padding_size_bytes = content[-1] if flags & 0x20 else 0
    payload = content[start : max(0, len(content) - padding_size_bytes)]
    has_marker = marker_and_type >= 0x80
    return RtpPacket(marker_and_type & 0x7F, sequence_number, timestamp, ssrc, has_marker, payload, arrived_at_s)


class SourceFilter:
    """Follows one SSRC. A server may mix in another session's packets, or change its SSRC when its encoder restarts."""

    def __init__(self, announced_ssrc: int | None) -> None:
        self._announced_ssrc = announced_ssrc  # often wrong, so it only has precedence
        self._ssrc: int | None = None
        self._heard_at_s = -math.inf
        self._held_packets = collections.deque[RtpPacket](maxlen=_MAX_HELD_PACKET_COUNT)

    def select_packets(self, packet: RtpPacket) -> list[RtpPacket]:
        is_silent = packet.arrived_at_s > self._heard_at_s + _SOURCE_TIMEOUT_S
        if packet.ssrc not in (self._ssrc, self._announced_ssrc) and not is_silent:
            self._held_packets.append(packet)
            return []
        packets = [each for each in self._held_packets if each.ssrc == packet.ssrc]
        self._held_packets.clear()
        self._ssrc = packet.ssrc
        self._heard_at_s = packet.arrived_at_s
        return [*packets, packet]


class Depacketizer:
    """For RFC 6184 in non-interleaved mode, and RFC 7798 without decoding order numbers.

    `codecs` has the described payload types. The first packet of one of them selects it.
    """

    def __init__(self, codecs: dict[int, Codec], parameter_sets: list[bytes], ssrc: int | None = None) -> None:
        self._codecs = codecs
        self._parameter_sets = parameter_sets
        self._payload_type: int | None = None
        self._filter = SourceFilter(ssrc)
        self._builder = AccessUnitBuilder(H264, [])
        self._recent_packets = collections.deque[RtpPacket](maxlen=_RECENT_PACKET_COUNT)
        self._sequence_number: int | None = None
        self._timestamp: int | None = None  # without wrapping
        self._fragments = bytearray()
        self._fragment_stamp = Stamp(0, 0)  # of the first fragment

    def add_packet(self, content: bytes, arrived_at_s: float) -> list[AccessUnit]:
        """Return the access units that this packet completes."""
        packet = parse_rtp_packet(content, arrived_at_s)
        if not packet:
            return []
        if self._payload_type is None and packet.payload_type in self._codecs:
            self._payload_type = packet.payload_type
            self._builder = AccessUnitBuilder(self._codecs[packet.payload_type], self._parameter_sets)
        if packet.payload_type == self._payload_type:
            for selected_packet in self._filter.select_packets(packet):
                self._add_video_packet(selected_packet)
        elif (
            self._sequence_number == (packet.sequence_number - 1) % 2**16
            and packet.ssrc == self._recent_packets[-1].ssrc
        ):
            self._sequence_number = packet.sequence_number  # a sender numbers all its payload types together
        return self._builder.take_units()

    def flush_units(self) -> list[AccessUnit]:
        """At the end of the stream, return the picture that waits for the next one."""
        if not self._fragments:
            self._builder.finish_picture()
        return self._builder.take_units()

    def _add_video_packet(self, packet: RtpPacket) -> None:
        previous_number = self._sequence_number
        if previous_number is not None and packet.sequence_number != (previous_number + 1) % 2**16:
            if any(each[:-1] == packet[:-1] for each in self._recent_packets):
                return
            if packet.sequence_number != previous_number:  # a sender that does not count can show no loss
                self._builder.record_gap(is_inside_unit=bool(self._fragments))
                self._fragments.clear()
        self._sequence_number = packet.sequence_number
        self._recent_packets.append(packet)
        previous_timestamp = packet.timestamp if self._timestamp is None else self._timestamp
        self._timestamp = previous_timestamp + (packet.timestamp - previous_timestamp + 2**31) % 2**32 - 2**31
        if packet.payload:
            self._add_payload(packet.payload, Stamp(self._timestamp, packet.arrived_at_s))
        if not self._fragments:
            self._builder.end_packet(has_marker=packet.has_marker)

    def _add_payload(self, payload: bytes, stamp: Stamp) -> None:
        other_codec = H264 if self._builder.codec is H265 else H265
        if other_codec.signature.match(payload):  # the SDP names the wrong codec
            self._builder = AccessUnitBuilder(other_codec, self._parameter_sets)
            self._fragments.clear()
        codec = self._builder.codec
        payload_type = codec.get_type(payload)
        if payload_type == codec.fragment_type:
            self._add_fragment(codec, payload, stamp)
            return
        self._finish_fragments()
        if payload_type != codec.aggregation_type:
            self._add_nal_units(payload, stamp)
            return
        offset = codec.header_size_bytes
        while offset + 2 < len(payload):
            end = offset + 2 + int.from_bytes(payload[offset : offset + 2])
            self._add_nal_units(payload[offset + 2 : end], stamp)
            offset = end

    def _add_fragment(self, codec: Codec, payload: bytes, stamp: Stamp) -> None:
        """Only the first fragment's type and timestamp count. Both bits may be set, and the end bit may be missing."""
        if len(payload) <= codec.header_size_bytes:
            return
        fragment_header = payload[codec.header_size_bytes]
        if fragment_header & _FRAGMENT_START_BIT:
            self._finish_fragments()
            self._fragments.append(
                payload[0] & ~codec.type_mask | fragment_header << codec.type_shift & codec.type_mask
            )
            self._fragments += payload[1 : codec.header_size_bytes]
            self._fragment_stamp = stamp
        content = payload[codec.header_size_bytes + 1 :]
        if not self._fragments:
            if content:
                self._builder.record_gap(is_inside_unit=True)
            return
        self._fragments += content
        if len(self._fragments) > MAX_UNIT_BYTES:
            raise RtspError(f"a frame exceeds {MAX_UNIT_BYTES} bytes")
        if fragment_header & _FRAGMENT_END_BIT:
            self._finish_fragments()

    def _finish_fragments(self) -> None:
        if self._fragments:
            self._add_nal_units(bytes(self._fragments), self._fragment_stamp)
            self._fragments.clear()

    def _add_nal_units(self, content: bytes, stamp: Stamp) -> None:
        for unit in split_nal_units(content):
            self._builder.add_nal_unit(unit, stamp)
