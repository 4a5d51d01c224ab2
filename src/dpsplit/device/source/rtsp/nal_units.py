"""The NAL unit types of H.264 (Table 7-1) and H.265 (Table 7-1), and their RTP payloads (RFC 6184 and 7798)."""

import re
from collections.abc import Iterable
from typing import NamedTuple

_START_CODE = b"\0\0\1"
_RECOVERY_POINT_TYPE = 6  # of an SEI message


class Codec(NamedTuple):
    name: str  # of FFmpeg's decoder
    header_size_bytes: int
    type_mask: int  # of the header's first byte
    type_shift: int
    slice_types: range
    keyframe_types: range
    parameter_set_types: range
    sps_type: int
    sei_type: int  # of an SEI that precedes its picture
    aggregation_type: int
    fragment_type: int
    # Matches a payload that begins with the first parameter set, alone or aggregated, and none of the other codec.
    signature: re.Pattern[bytes]

    def get_type(self, unit: bytes) -> int:
        return (unit[0] & self.type_mask) >> self.type_shift

    def is_first_slice(self, unit: bytes) -> bool:
        """The first bit of a slice is 1 if first_mb_in_slice is 0, or as first_slice_segment_in_pic_flag."""
        return unit[self.header_size_bytes] >= 0x80

    def is_recovery_point(self, unit: bytes) -> bool:
        """Return whether an SEI lets decoding begin here, as with periodic intra refresh."""
        offset = self.header_size_bytes if self.get_type(unit) == self.sei_type else len(unit)
        while offset + 1 < len(unit) and 0xFF not in unit[offset : offset + 2]:
            if unit[offset] == _RECOVERY_POINT_TYPE:
                return True
            offset += 2 + unit[offset + 1]
        return False


H264 = Codec(
    name="h264",
    header_size_bytes=1,
    type_mask=0x1F,
    type_shift=0,
    slice_types=range(1, 6),
    keyframe_types=range(5, 6),
    parameter_set_types=range(7, 9),
    sps_type=7,
    sei_type=6,
    aggregation_type=24,
    fragment_type=28,
    signature=re.compile(rb"(?s)(?:[\x18\x38\x58\x78]..)?[\x27\x47\x67][\x42\x4d\x58\x64]"),  # an SPS and its profile
)
H265 = Codec(
    name="hevc",
    header_size_bytes=2,
    type_mask=0x7E,
    type_shift=1,
    slice_types=range(32),
    keyframe_types=range(16, 24),
    parameter_set_types=range(32, 35),
    sps_type=33,
    sei_type=39,
    aggregation_type=48,
    fragment_type=49,
    signature=re.compile(rb"(?s)(?:\x60\x01..)?\x40\x01\x0c"),  # a VPS
)


def split_nal_units(content: bytes) -> list[bytes]:
    """Some cameras put start codes, which no NAL unit can contain, where one unit is expected."""
    units = (part.rstrip(b"\0") for part in content.split(_START_CODE))
    return [unit for unit in units if unit]


def join_nal_units(units: Iterable[bytes]) -> bytes:
    """Return a byte stream in the format of Annex B."""
    return (b"\0" + _START_CODE).join([b"", *units])
