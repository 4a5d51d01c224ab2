"""Groups NAL units into pictures, and finds the end of a picture without waiting for the next one.

The first slice of the next picture is the only certain end, and it comes a frame period later. The builder compares
two earlier signs with that end, for every picture, and uses one of them as long as it has never been wrong:

1. The RTP marker bit. Some cameras never set it, and some set it on every slice.
2. The number of slices, if all pictures have had the same.

No sign is used before two pictures have confirmed it, nor for a keyframe before another keyframe has.
Timestamps delimit nothing: cameras repeat them, and give parameter sets those of other pictures.
"""

import collections
from typing import NamedTuple

from dpsplit.device.source.rtsp.messages import RtspError
from dpsplit.device.source.rtsp.nal_units import Codec

MAX_UNIT_BYTES = 2**24
MAX_NAL_UNIT_COUNT = 4096  # of one picture
_CONFIRMATION_COUNT = 2  # of pictures
_RECENT_STEP_COUNT = 4
MAX_STEP_FACTOR = 1.5  # of the shortest recent step between timestamps, below which no picture fits in between


class Stamp(NamedTuple):
    timestamp: int  # in ticks of the RTP clock
    arrived_at_s: float  # of the first byte, on `time.monotonic`


class AccessUnit(NamedTuple):
    codec: Codec
    headers: list[bytes]  # the parameter sets and SEI that precede the slices
    slices: list[bytes]
    stamp: Stamp  # of the first slice
    is_keyframe: bool
    follows_loss: bool  # a picture to which it may refer is missing
    has_guessed_end: bool = False  # only the number of its slices has ended it, so more may follow

    @property
    def is_entry_point(self) -> bool:
        return self.is_keyframe or any(map(self.codec.is_recovery_point, self.headers))


class _EndSigns:
    def __init__(self) -> None:
        self._picture_count = 0
        self._has_keyframe = False
        self._has_missing_marker = False
        self._has_early_marker = False
        self._slice_counts: set[int] = set()

    def record_picture(self, slice_count: int, marked_slice_count: int, *, is_keyframe: bool) -> None:
        """Take a picture whose end is certain. Its first marker bit came after `marked_slice_count` slices, or 0."""
        self._picture_count += 1
        self._has_keyframe |= is_keyframe
        self._has_missing_marker |= marked_slice_count == 0
        self._has_early_marker |= 0 < marked_slice_count < slice_count
        self._slice_counts.add(slice_count)

    @property
    def has_faulty_markers(self) -> bool:
        return self._has_early_marker or self._has_missing_marker

    def is_complete(self, slice_count: int, *, has_marker: bool, is_keyframe: bool) -> bool:
        if self._picture_count < _CONFIRMATION_COUNT or (is_keyframe and not self._has_keyframe):
            return False
        if has_marker and not self._has_early_marker:
            return True
        return self.has_faulty_markers and self._slice_counts == {slice_count}


class AccessUnitBuilder:
    def __init__(self, codec: Codec, parameter_sets: list[bytes]) -> None:
        self.codec = codec
        self._signs = _EndSigns()
        self._units: list[AccessUnit] = []
        self._headers = [unit for unit in parameter_sets if codec.get_type(unit) in codec.parameter_set_types]
        self._size_bytes = 0  # since the picture's first slice
        self._picture: AccessUnit | None = None  # until the next one begins. None after a loss.
        self._is_returned = False
        self._marked_slice_count = 0
        self._previous_picture: AccessUnit | None = None
        self._steps = collections.deque[int](maxlen=_RECENT_STEP_COUNT)
        self._has_gap = False  # in the sequence numbers, after a complete picture
        self._has_loss = False

    def take_units(self) -> list[AccessUnit]:
        units = self._units
        self._units = []
        return units

    def add_nal_unit(self, unit: bytes, stamp: Stamp) -> None:
        codec = self.codec
        unit_type = codec.get_type(unit)
        if len(unit) <= codec.header_size_bytes:
            return
        if unit_type in codec.parameter_set_types or unit_type == codec.sei_type:
            self._headers.append(unit)
        elif unit_type in codec.slice_types:
            self._add_slice(unit, stamp)
        self._size_bytes += len(unit)
        nal_unit_count = len(self._headers) + (len(self._picture.slices) if self._picture else 0)
        if self._size_bytes > MAX_UNIT_BYTES or nal_unit_count > MAX_NAL_UNIT_COUNT:
            raise RtspError(f"a frame exceeds {MAX_UNIT_BYTES} bytes or {MAX_NAL_UNIT_COUNT} NAL units")

    def end_packet(self, *, has_marker: bool) -> None:
        if self._picture:
            slice_count = len(self._picture.slices)
            if has_marker and not self._marked_slice_count:
                self._marked_slice_count = slice_count
            if self._signs.is_complete(slice_count, has_marker=has_marker, is_keyframe=self._picture.is_keyframe):
                self.finish_picture(has_guessed_end=self._signs.has_faulty_markers)

    def record_gap(self, *, is_inside_unit: bool) -> None:
        """Take a gap in the sequence numbers. Between two pictures, it may be a restart of the numbers."""
        if self._picture and self._is_returned and not is_inside_unit:
            self._has_gap = True
        else:
            self._has_loss = True
        if self._picture and not self._is_returned:  # the next keyframe may not repeat these parameter sets
            headers = self._picture.headers
            self._headers[:0] = [unit for unit in headers if self.codec.get_type(unit) != self.codec.sei_type]
        self._picture = None

    def finish_picture(self, *, has_guessed_end: bool = False) -> None:
        picture = self._picture
        if not picture or self._is_returned:
            return
        self._is_returned = True
        previous = self._previous_picture
        self._previous_picture = picture
        # A decoder would apply the residual of a picture twice if a server sends it twice.
        if previous and previous.stamp.timestamp == picture.stamp.timestamp and previous.slices == picture.slices:
            return
        self._units.append(picture._replace(slices=list(picture.slices), has_guessed_end=has_guessed_end))

    def _add_slice(self, unit: bytes, stamp: Stamp) -> None:
        if self.codec.is_first_slice(unit):
            self._start_picture(unit, stamp)
        elif self._picture:
            self._picture.slices.append(unit)
            self._has_loss |= self._is_returned  # a sign was wrong, and the decoder has only a part of the picture
        else:
            self._has_loss = True

    def _start_picture(self, unit: bytes, stamp: Stamp) -> None:
        if picture := self._picture:
            self._signs.record_picture(len(picture.slices), self._marked_slice_count, is_keyframe=picture.is_keyframe)
            self.finish_picture()
        if self._previous_picture:
            step = stamp.timestamp - self._previous_picture.stamp.timestamp
            self._has_loss |= self._has_gap and not 0 < step < MAX_STEP_FACTOR * min(self._steps, default=0)
            self._steps.append(step)
        is_keyframe = self.codec.get_type(unit) in self.codec.keyframe_types
        self._picture = AccessUnit(self.codec, self._headers, [unit], stamp, is_keyframe, self._has_loss)
        self._headers = []
        self._size_bytes = 0
        self._is_returned = False
        self._marked_slice_count = 0
        self._has_gap = False
        self._has_loss = False
