"""Reads a sequence parameter set (SPS), and rewrites it so that the decoder returns each picture at once.

An SPS states how many pictures may be reordered, and the decoder holds that many even if the stream reorders none.
FFmpeg has no option against that. The field names are those of H.264 (7.3.2.1, E.1) and H.265 (7.3.2.2, 7.3.3).
"""

from typing import NamedTuple

from dpsplit.device.source.rtsp.bits import BitReader, build_unit, encode_golombs
from dpsplit.device.source.rtsp.nal_units import H264, Codec

_MAX_SIZE_BYTES = 4096
_MAX_COUNTER_BITS = 16
_H264_CHROMA_PROFILES = (44, 83, 86, 100, 110, 118, 122, 128, 134, 135, 138, 139, 244)
_H265_PROFILE_BITS = 88
_H265_LEVEL_BITS = 8
_EXTENDED_ASPECT_RATIO = 255


class SequenceParameters(NamedTuple):
    width: int  # before cropping
    height: int
    unit_without_reordering: bytes
    frame_number_size_bits: int = 0  # of H.264's frame_num, or 0 if a gap in it means no loss
    order_count_size_bits: int = 0  # of H.265's slice_pic_order_cnt_lsb


def parse_sequence_parameters(codec: Codec, unit: bytes) -> SequenceParameters | None:
    """Return None if `unit` is malformed."""
    if len(unit) > _MAX_SIZE_BYTES:
        return None
    reader = BitReader(unit)
    try:
        reader.read_bits(8 * codec.header_size_bytes)
        return _parse_h264(reader) if codec is H264 else _parse_h265(reader)
    except EOFError:
        return None


def _parse_h264(reader: BitReader) -> SequenceParameters:
    profile = reader.read_bits(8)
    reader.read_bits(16)  # constraint flags and level_idc
    reader.read_golomb()  # seq_parameter_set_id
    if profile in _H264_CHROMA_PROFILES:
        _skip_h264_chroma_fields(reader)
    frame_number_size_bits = min(reader.read_golomb() + 4, _MAX_COUNTER_BITS)
    order_count_type = reader.read_golomb()
    if order_count_type == 0:
        reader.read_golomb()  # log2_max_pic_order_cnt_lsb_minus4
    elif order_count_type == 1:
        reader.read_bits(1)
        reader.skip_golombs(2)
        reader.skip_golombs(reader.read_golomb())  # offset_for_ref_frame
    reference_count = reader.read_golomb()
    if reader.read_bits(1):  # gaps_in_frame_num_value_allowed_flag
        frame_number_size_bits = 0
    width = 16 * (reader.read_golomb() + 1)
    height = 16 * (reader.read_golomb() + 1)
    if not reader.read_bits(1):  # frame_mbs_only_flag
        height *= 2
        reader.read_bits(1)
    reader.read_bits(1)  # direct_8x8_inference_flag
    reader.skip_golombs(4 * reader.read_bits(1))  # frame cropping
    if reader.read_bits(1):  # vui_parameters_present_flag
        _skip_h264_vui(reader)
        prefix = reader.bits[: reader.position]
    else:
        prefix = reader.bits[: reader.position - 1] + "1" + "0" * 8
    # bitstream_restriction_flag, no limits on vectors or sizes, max_num_reorder_frames = 0, max_dec_frame_buffering
    restriction = "11" + encode_golombs(0, 0, 15, 15, 0, reference_count)
    return SequenceParameters(width, height, build_unit(prefix + restriction + "1"), frame_number_size_bits)


def _skip_h264_chroma_fields(reader: BitReader) -> None:
    is_444 = reader.read_golomb() == 3  # chroma_format_idc
    reader.read_bits(is_444)
    reader.skip_golombs(2)  # bit depths
    reader.read_bits(1)
    if not reader.read_bits(1):  # seq_scaling_matrix_present_flag
        return
    for list_index in range(12 if is_444 else 8):
        scale = 8
        for _ in range(reader.read_bits(1) * (16 if list_index < 6 else 64)):
            code = reader.read_golomb()
            scale = (scale + ((code + 1) // 2 if code % 2 else -code // 2)) % 256
            if not scale:
                break


def _skip_h264_vui(reader: BitReader) -> None:
    """Stop before bitstream_restriction_flag."""
    if reader.read_bits(1) and reader.read_bits(8) == _EXTENDED_ASPECT_RATIO:
        reader.read_bits(32)
    reader.read_bits(reader.read_bits(1))  # overscan
    if reader.read_bits(1):  # video_signal_type_present_flag
        reader.read_bits(4)
        reader.read_bits(24 * reader.read_bits(1))
    reader.skip_golombs(2 * reader.read_bits(1))  # chroma sample locations
    reader.read_bits(65 * reader.read_bits(1))  # timing
    has_hrd_parameters = False
    for _ in ("nal", "vcl"):
        if reader.read_bits(1):
            has_hrd_parameters = True
            buffer_count = reader.read_golomb() + 1
            reader.read_bits(8)
            for _ in range(buffer_count):
                reader.skip_golombs(2)
                reader.read_bits(1)
            reader.read_bits(20)
    reader.read_bits(has_hrd_parameters + 1)  # low_delay_hrd_flag and pic_struct_present_flag


def _parse_h265(reader: BitReader) -> SequenceParameters:
    reader.read_bits(4)  # sps_video_parameter_set_id
    sub_layer_count = reader.read_bits(3)  # sps_max_sub_layers_minus1
    reader.read_bits(1 + _H265_PROFILE_BITS + _H265_LEVEL_BITS)
    sub_layer_sizes_bits = [
        _H265_PROFILE_BITS * reader.read_bits(1) + _H265_LEVEL_BITS * reader.read_bits(1)
        for _ in range(sub_layer_count)
    ]
    if sub_layer_count:
        reader.read_bits(2 * (8 - sub_layer_count) + sum(sub_layer_sizes_bits))
    reader.read_golomb()  # sps_seq_parameter_set_id
    reader.read_bits(reader.read_golomb() == 3)  # chroma_format_idc and separate_colour_plane_flag
    width = reader.read_golomb()
    height = reader.read_golomb()
    reader.skip_golombs(4 * reader.read_bits(1))  # the conformance window
    reader.skip_golombs(2)  # bit depths
    order_count_size_bits = min(reader.read_golomb() + 4, _MAX_COUNTER_BITS)
    ordering_count = 1 + sub_layer_count * reader.read_bits(1)
    bits = reader.bits[: reader.position]
    for _ in range(ordering_count):
        bits += encode_golombs(reader.read_golomb(), 0, 0)  # sps_max_dec_pic_buffering_minus1 stays
        reader.skip_golombs(2)  # sps_max_num_reorder_pics and sps_max_latency_increase_plus1
    unit = build_unit(bits + reader.bits[reader.position :].rstrip("0"))
    return SequenceParameters(width, height, unit, order_count_size_bits=order_count_size_bits)
