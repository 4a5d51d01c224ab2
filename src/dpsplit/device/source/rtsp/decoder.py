"""Decodes access units, and holds no picture unless the stream has shown that it reorders them.

The decoder starts with an SPS that allows no reordering. When a picture turns out to be out of order, a new decoder
with the camera's own SPS takes over for the rest of the connection.
"""

import collections
import contextlib
import functools
from typing import Any, NamedTuple

import av

from dpsplit.device.source.rtsp.access_units import MAX_STEP_FACTOR, AccessUnit, Stamp
from dpsplit.device.source.rtsp.nal_units import H264, Codec, join_nal_units
from dpsplit.device.source.rtsp.sequence_parameters import SequenceParameters, parse_sequence_parameters
from dpsplit.device.source.rtsp.slice_headers import is_h264_reference_missing, is_h265_out_of_order
from dpsplit.device.source.source import DECODER_OPTIONS

_MAX_PARAMETER_SET_COUNT = 32
_MAX_PARAMETER_SET_BYTES = 2**16
_MAX_HELD_UNIT_COUNT = 34  # 16 reordered frames of two fields, and the present one
_MAX_REPLAY_UNIT_COUNT = 8  # from an entry point. B-frames begin within these; otherwise the next entry point counts.


class DecodedFrame(NamedTuple):
    frame: av.VideoFrame
    stamp: Stamp
    is_entry_point: bool


class UnitDecoder:
    def __init__(self, codec: Codec) -> None:
        self.codec = codec
        self.is_reordered = False
        self.has_loss = False  # before the latest unit
        self.has_error = False  # in the latest unit, after one that gave a frame
        self.parameters: SequenceParameters | None = None  # of the latest SPS
        self._recent_units = collections.deque[AccessUnit](maxlen=2)
        self._parse_sps = functools.lru_cache(_MAX_PARAMETER_SET_COUNT)(parse_sequence_parameters)
        self._parameter_sets: list[bytes] = []  # in the order of their latest arrival
        self._stamps: dict[int, tuple[Stamp, bool]] = {}  # of the units in the decoder, by their `pts`
        self._unit_count = 0
        self._replay_units: list[tuple[int, AccessUnit]] = []
        self._returned_index = 0  # the `pts` of the latest frame that was returned
        self._is_replaying = False  # until the new decoder has reached that frame
        self._has_frame = False  # from the present decoder
        self.context = self._create_context()

    def decode_unit(self, unit: AccessUnit) -> list[DecodedFrame]:
        """Return frames in presentation order. After a loss, the decoder returns none until it has recovered."""
        self._record_parameter_sets(unit)
        self.has_loss = unit.follows_loss or self._lacks_reference(unit)
        self.has_error = False
        if self.has_loss:
            self._restart_decoder()
        self._recent_units.append(unit)
        self._unit_count += 1
        if unit.is_entry_point:
            self._replay_units = [(self._unit_count, unit)]
        elif 0 < len(self._replay_units) < _MAX_REPLAY_UNIT_COUNT:
            self._replay_units.append((self._unit_count, unit))
        else:
            self._replay_units = []
        frames = self._feed_unit(self._unit_count, unit)
        if not self.is_reordered and self._shows_reordering(unit, frames):
            frames = self._allow_reordering()
        self._has_frame |= bool(frames)
        return self._attach_stamps([each for each in frames or [] if not (unit.has_guessed_end and each.is_corrupt)])

    def flush_frames(self) -> list[DecodedFrame]:
        return self._attach_stamps(self._decode_packet(None) or [])

    def _lacks_reference(self, unit: AccessUnit) -> bool:
        """A relay can drop a picture before it numbers the packets. Faulty frame numbers alone are no loss."""
        if self.codec is not H264 or unit.is_keyframe or len(self._recent_units) < 2 or not self.parameters:
            return False
        earlier, previous = self._recent_units
        previous_step = previous.stamp.timestamp - earlier.stamp.timestamp
        has_gap = unit.stamp.timestamp - previous.stamp.timestamp > MAX_STEP_FACTOR * previous_step
        return has_gap and is_h264_reference_missing(self.parameters, previous.slices[0], unit.slices[0])

    def _shows_reordering(self, unit: AccessUnit, frames: list[av.VideoFrame] | None) -> bool:
        """FFmpeg drops a picture of H.264 that is out of order, and returns one of H.265."""
        if not self._has_frame or frames is None:
            return False
        if self.codec is H264:
            return not frames
        if unit.is_keyframe or not self.parameters:
            return False
        pps = max(reversed(self._parameter_sets), key=self.codec.get_type)  # the latest one
        return is_h265_out_of_order(self.parameters, pps, self._recent_units[0].slices[0], unit.slices[0])

    def _allow_reordering(self) -> list[av.VideoFrame]:
        self.is_reordered = True
        replay_units = self._replay_units
        self._restart_decoder()
        self._is_replaying = any(index == self._returned_index for index, _ in replay_units)
        return [frame for index, unit in replay_units for frame in self._feed_unit(index, unit) or []]

    def _create_context(self) -> av.VideoCodecContext:
        context = av.CodecContext.create(self.codec.name, "r")
        assert isinstance(context, av.VideoCodecContext)
        context.options = dict(DECODER_OPTIONS)
        if self.codec is H264:
            context.thread_count = 1  # with slice threads, FFmpeg does not flag a picture that lacks a slice
        return context

    def _restart_decoder(self) -> None:
        self.context = self._create_context()
        self._has_frame = False
        self._replay_units = []
        self._is_replaying = False

    def _record_parameter_sets(self, unit: AccessUnit) -> None:
        for header in unit.headers:
            if self.codec.get_type(header) != self.codec.sei_type and len(header) <= _MAX_PARAMETER_SET_BYTES:
                # Each type has its own limit, so that PPSs that change do not displace the only SPS.
                same_type = [each for each in self._parameter_sets if each[0] == header[0] and each != header]
                others = [each for each in self._parameter_sets if each[0] != header[0]]
                self._parameter_sets = [*others, *same_type[-_MAX_PARAMETER_SET_COUNT:], header]

    def _feed_unit(self, index: int, unit: AccessUnit) -> list[av.VideoFrame] | None:
        """Return None if the unit is damaged."""
        if not self.context.is_open:
            for parameter_set in sorted(self._parameter_sets, key=self.codec.get_type):
                with contextlib.suppress(av.FFmpegError):  # a packet without a slice is an error, but is parsed
                    self.context.decode(av.Packet(join_nal_units([self._convert_header(parameter_set)])))
            unit = unit._replace(headers=[each for each in unit.headers if each not in self._parameter_sets])
        packet: av.Packet[Any] = av.Packet(join_nal_units([*map(self._convert_header, unit.headers), *unit.slices]))
        packet.pts = index
        self._stamps[index] = (unit.stamp, unit.is_entry_point)
        self._stamps.pop(index - _MAX_HELD_UNIT_COUNT, None)
        return self._decode_packet(packet)

    def _convert_header(self, header: bytes) -> bytes:
        if self.codec.get_type(header) != self.codec.sps_type or len(header) > _MAX_PARAMETER_SET_BYTES:
            return header
        parameters = self._parse_sps(self.codec, header)
        if not parameters:
            return header
        self.parameters = parameters
        return header if self.is_reordered else parameters.unit_without_reordering

    def _decode_packet(self, packet: "av.Packet[Any] | None") -> list[av.VideoFrame] | None:
        try:
            return self.context.decode(packet)
        except av.FFmpegError:  # decoders report damaged data with many codes
            self.has_error |= self._has_frame
            return None

    def _attach_stamps(self, frames: list[av.VideoFrame]) -> list[DecodedFrame]:
        decoded_frames = []
        for frame in frames:
            if self._is_replaying:
                self._is_replaying = frame.pts != self._returned_index and self._returned_index in self._stamps
            elif frame.pts is not None and frame.pts in self._stamps:
                self._returned_index = frame.pts
                decoded_frames.append(DecodedFrame(frame, *self._stamps[frame.pts]))
        return decoded_frames
