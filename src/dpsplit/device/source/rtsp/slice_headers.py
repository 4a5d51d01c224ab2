"""Compares the counters in the first slices of two successive pictures (H.264, 7.3.3, and H.265, 7.3.6.1).

They show what FFmpeg's decoders do not report. A malformed header shows nothing.
"""

from dpsplit.device.source.rtsp.bits import BitReader
from dpsplit.device.source.rtsp.nal_units import H265
from dpsplit.device.source.rtsp.sequence_parameters import SequenceParameters

_MAX_PREFIX_BYTES = 12  # up to the end of either counter
_H264_REFERENCE_MASK = 0x60  # nal_ref_idc
_H265_IDR_TYPES = (19, 20)


def is_h264_reference_missing(parameters: SequenceParameters, previous_slice: bytes, next_slice: bytes) -> bool:
    """`next_slice` is not of a keyframe. FFmpeg conceals a missing picture of H.264 without any sign."""

    def read_frame_number(unit: bytes) -> int:
        reader = BitReader(unit[1:_MAX_PREFIX_BYTES])
        reader.skip_golombs(3)  # first_mb_in_slice, slice_type and pic_parameter_set_id
        return reader.read_bits(parameters.frame_number_size_bits)

    try:
        step = read_frame_number(next_slice) - read_frame_number(previous_slice)
    except EOFError:
        return False
    max_step = 1 if previous_slice[0] & _H264_REFERENCE_MASK else 0
    return step % 2**parameters.frame_number_size_bits > max_step


def is_h265_out_of_order(parameters: SequenceParameters, pps: bytes, previous_slice: bytes, next_slice: bytes) -> bool:
    """Return whether the picture of `next_slice`, which is no keyframe, is shown before the previous one."""

    def read_order_count(unit: bytes) -> int:
        if H265.get_type(unit) in _H265_IDR_TYPES:
            return 0
        reader = BitReader(unit[H265.header_size_bytes : _MAX_PREFIX_BYTES])
        reader.read_bits(1 + (H265.get_type(unit) in H265.keyframe_types))  # two flags in a keyframe
        reader.read_golomb()  # slice_pic_parameter_set_id
        reader.read_bits(extra_bit_count)
        reader.read_golomb()  # slice_type
        reader.read_bits(output_flag_count)
        return reader.read_bits(parameters.order_count_size_bits)

    try:
        pps_reader = BitReader(pps[H265.header_size_bytes : _MAX_PREFIX_BYTES])
        pps_reader.skip_golombs(2)  # the identifiers of the PPS and the SPS
        pps_reader.read_bits(1)  # dependent_slice_segments_enabled_flag
        output_flag_count = pps_reader.read_bits(1)
        extra_bit_count = pps_reader.read_bits(3)
        step = read_order_count(next_slice) - read_order_count(previous_slice)
    except EOFError:
        return False
    modulus = 2**parameters.order_count_size_bits
    return step % modulus > modulus // 2
