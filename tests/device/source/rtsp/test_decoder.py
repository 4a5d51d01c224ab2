import numpy as np
import pytest

from dpsplit.device.source.rtsp import sequence_parameters
from dpsplit.device.source.rtsp.decoder import UnitDecoder
from dpsplit.device.source.rtsp.depacketizer import Depacketizer
from dpsplit.device.source.rtsp.nal_units import H264, H265
from dpsplit.protocol.datagrams import DEADLINE_MS
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.rtsp_camera import FRAME_TICKS, encode_pictures, packetize_pictures, read_number

B_FRAMES = "bframes=2:b-adapt=0"


def decode_groups(codec, groups, parameter_sets=(), *, is_reordered=False):
    """Return the decoder, and the frames that each picture's packets give."""
    depacketizer = Depacketizer({96: codec}, list(parameter_sets))
    decoder = UnitDecoder(codec)
    decoder.is_reordered = is_reordered
    return decoder, [
        [
            frame
            for packet in group
            for unit in depacketizer.add_packet(packet, 0)
            for frame in decoder.decode_unit(unit)
        ]
        for group in groups
    ]


def list_numbers(results):
    return [read_number(decoded.frame) for result in results for decoded in result]


def declare_reordering(codec, pictures, monkeypatch):
    """Rewrite each SPS with the product's own writer, so that it allows two reordered pictures."""

    def encode_golombs(*values):
        return original(*values[:-2], 2, max(2, values[-1])) if codec is H264 else original(values[0] + 2, 2, 0)

    def convert_unit(unit):
        is_sps = codec.get_type(unit) == codec.sps_type
        return sequence_parameters.parse_sequence_parameters(codec, unit).unit_without_reordering if is_sps else unit

    original = sequence_parameters.encode_golombs
    with monkeypatch.context() as patches:
        patches.setattr(sequence_parameters, "encode_golombs", encode_golombs)
        return [(number, [convert_unit(unit) for unit in units]) for number, units in pictures]


@pytest.mark.parametrize(
    ("codec", "parameters"),
    [
        (H264, ""),
        (H264, "cabac=0:8x8dct=0:weightp=0"),
        (H264, "cqm=jvt:sar=7/5:overscan=show:colorprim=bt709:chromaloc=1:crop-rect=2,2,2,2"),
        (H264, "nal-hrd=vbr:vbv-maxrate=900:vbv-bufsize=900:interlaced=1"),
        (H265, ""),
        (H265, "hrd=1:vbv-maxrate=900:vbv-bufsize=900:scaling-list=default"),
    ],
)
def test_unused_reordering_holds_no_frame_and_changes_no_pixel(codec, parameters, monkeypatch):
    groups = packetize_pictures(codec, declare_reordering(codec, encode_pictures(codec, parameters), monkeypatch))
    _, held_results = decode_groups(codec, groups, is_reordered=True)
    decoder, results = decode_groups(codec, groups)
    assert [list_numbers([result]) for result in held_results[5:10]] == [[number] for number in range(3, 8)]
    assert [list_numbers([result]) for result in results[5:]] == [[number] for number in range(5, 40)]
    assert np.array_equal(results[20][0].frame.to_ndarray(), held_results[22][0].frame.to_ndarray())
    assert not decoder.is_reordered


@pytest.mark.parametrize("codec", [H264, H265])
def test_b_frames_come_in_presentation_order(codec):
    groups = packetize_pictures(codec, encode_pictures(codec, B_FRAMES), first_timestamp=0)
    decoder, results = decode_groups(codec, groups)
    results.append(decoder.flush_frames())
    assert list_numbers(results) == [0, *range(3, 40)]  # the first reordered frame has left before its B-frames came
    assert [decoded.stamp.timestamp // FRAME_TICKS for result in results for decoded in result] == list_numbers(results)
    assert decoder.is_reordered


@pytest.mark.parametrize("codec", [H264, H265])
@pytest.mark.parametrize(("parameters", "step"), [(B_FRAMES, 1), ("", -1)])
def test_reordering_is_recognised_whatever_the_timestamps(codec, parameters, step):
    pictures = [(step * index, units) for index, (_, units) in enumerate(encode_pictures(codec, parameters))]
    decoder, results = decode_groups(codec, packetize_pictures(codec, pictures))
    assert list_numbers([*results, decoder.flush_frames()])[-37:] == list(range(3, 40))
    assert decoder.is_reordered == bool(parameters)


@pytest.mark.parametrize("codec", [H264, H265])
@pytest.mark.parametrize(("lost_index", "resumed_number"), [(14, 20), (10, 20), (19, 20)])
def test_frames_after_a_loss_are_skipped_up_to_a_keyframe(codec, lost_index, resumed_number):
    groups = packetize_pictures(codec, encode_pictures(codec))
    del groups[lost_index]
    decoder, results = decode_groups(codec, groups)
    assert list_numbers(results) == [*range(lost_index), *range(resumed_number, 40)]
    assert not decoder.is_reordered


@pytest.mark.parametrize("codec", [H264, H265])
def test_picture_that_a_relay_drops_without_a_gap_in_the_sequence_numbers(codec):
    pictures = encode_pictures(codec)
    decoder, results = decode_groups(codec, packetize_pictures(codec, pictures[:14] + pictures[15:]))
    assert list_numbers(results) == [*range(14), *range(20, 40)]
    assert not decoder.is_reordered


@pytest.mark.parametrize("parameters", ["keyint=99", f"keyint=99:{B_FRAMES}"])
def test_gaps_in_the_timestamps_alone_are_no_loss(parameters):
    pictures = [(number + number // 4 * 3, units) for number, units in encode_pictures(H264, parameters)]
    decoder, results = decode_groups(H264, packetize_pictures(H264, pictures))
    assert list_numbers([*results, decoder.flush_frames()])[-37:] == list(range(3, 40))


def list_numbers_around_a_new_slice_count(codec, markers):
    """The number of slices per picture doubles at the keyframe 10."""
    pictures = encode_pictures(codec)[:10] + encode_pictures(codec, "slices=2")[10:]
    if markers == "each":  # with one slice per picture, these markers would be right
        pictures = encode_pictures(codec, "slices=2")[:10] + encode_pictures(codec, "slices=4")[10:]
    decoder, results = decode_groups(codec, packetize_pictures(codec, pictures, markers=markers))
    assert not decoder.is_reordered
    return list_numbers(results)


@pytest.mark.parametrize("markers", ["none", "each"])
def test_first_change_of_the_slice_count_gives_no_partial_picture_of_h264(markers):
    assert list_numbers_around_a_new_slice_count(H264, markers) == [*range(10), *range(20, 39)]


@pytest.mark.xfail(reason="bug 1001: the first picture of H.265 with more slices ends early", raises=OpenBugError)
def test_first_change_of_the_slice_count_gives_no_partial_picture_of_h265():
    numbers = list_numbers_around_a_new_slice_count(H265, "none")
    assert numbers[:10] == list(range(10))
    with expect_open_bug():
        assert numbers == [*range(10), *range(20, 39)]


def test_intra_refresh_recovers_without_a_keyframe():
    groups = packetize_pictures(H264, encode_pictures(H264, "intra-refresh=1:ref=1"))
    del groups[5]
    decoder, results = decode_groups(H264, groups)
    numbers = list_numbers(results)
    assert numbers == [*range(5), *range(numbers[5], 40)] and 10 < numbers[5] <= 20
    assert not decoder.is_reordered


@pytest.mark.parametrize("codec", [H264, H265])
def test_parameter_sets_only_in_the_description_outlast_a_loss(codec):
    pictures = encode_pictures(codec)
    slices = [(number, units[-1:]) for number, units in pictures]
    groups = packetize_pictures(codec, slices[5:])
    del groups[10]
    assert list_numbers(decode_groups(codec, groups, pictures[0][1][:-1])[1]) == [*range(10, 15), *range(20, 40)]


@pytest.mark.parametrize("codec", [H264, H265])
def test_wrong_parameter_sets_in_the_description(codec):
    other_sets = encode_pictures(codec, "", 1, (64, 64))[0][1][:-1]
    for parameter_sets in (other_sets, [unit[:5] for unit in other_sets], [b"\xf3\x51\x07", b"\xc8"]):
        _, results = decode_groups(codec, packetize_pictures(codec, encode_pictures(codec)), parameter_sets)
        assert list_numbers(results) == list(range(40))


@pytest.mark.parametrize("codec", [H264, H265])
def test_trailing_byte_in_the_sps(codec):
    pictures = [
        (number, [unit + b"\x10" * (codec.get_type(unit) == codec.sps_type) for unit in units])
        for number, units in encode_pictures(codec)
    ]
    assert list_numbers(decode_groups(codec, packetize_pictures(codec, pictures))[1]) == list(range(40))


@pytest.mark.xfail(reason="bug 1331: two B-frames take a reference frame past the deadline", raises=OpenBugError)
def test_frames_of_a_stream_with_b_frames_leave_the_decoder_in_time_for_a_reply():
    pictures = encode_pictures(H264, B_FRAMES)
    _, results = decode_groups(H264, packetize_pictures(H264, pictures))
    arrival_indexes = {number: index for index, (number, _) in enumerate(pictures)}
    delays_ms = [
        1000 / 15 * (index - arrival_indexes[number])
        for index, result in enumerate(results)
        for number in list_numbers([result])
    ]
    assert len(delays_ms) > 30
    with expect_open_bug():
        assert np.quantile(delays_ms, 0.8) < DEADLINE_MS - 25
