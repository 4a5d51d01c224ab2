import pytest
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.device.source.rtsp.access_units import MAX_NAL_UNIT_COUNT, MAX_UNIT_BYTES
from dpsplit.device.source.rtsp.depacketizer import Depacketizer
from dpsplit.device.source.rtsp.messages import RtspError
from dpsplit.device.source.rtsp.nal_units import H264, H265, join_nal_units
from tests.support.rtsp_camera import FRAME_TICKS, build_packet, encode_pictures, packetize_pictures

CODECS = st.sampled_from([H264, H265])
PERIOD_S = 1 / 15


def depacketize_groups(groups, codec=H264, **options):
    """Return the units that each picture's packets complete."""
    depacketizer = Depacketizer({96: codec}, [], **options)
    return [
        [unit for packet in group for unit in depacketizer.add_packet(packet, index * PERIOD_S)]
        for index, group in enumerate(groups)
    ]


def check_prompt_pictures(groups, pictures, codec=H264, **options):
    """Every picture is whole, and from the third on it is returned with its own last packet."""
    results = depacketize_groups(groups, codec, **options)
    units = [unit for result in results for unit in result]
    assert [unit.headers + unit.slices for unit in units] == [nal_units for _, nal_units in pictures]
    assert not any(unit.follows_loss for unit in units)
    assert [result[-1].stamp.arrived_at_s for result in results[2:]] == [i * PERIOD_S for i in range(2, len(groups))]
    return units


def replace_field(packet, offset, size_bytes, value):
    return packet[:offset] + (value % 256**size_bytes).to_bytes(size_bytes) + packet[offset + size_bytes :]


def renumber_packets(groups, first_number=0, step=1):
    numbers = iter(range(first_number, 10**6, step)) if step else iter(lambda: first_number, None)
    return [[replace_field(packet, 2, 2, next(numbers)) for packet in group] for group in groups]


@given(CODECS, st.sampled_from(["", "slices=2"]), st.sampled_from(["last", "each", "none"]), st.integers(20, 1500))
def test_pictures_are_prompt_with_any_marker_bits(codec, parameters, markers, size_bytes):
    pictures = encode_pictures(codec, parameters)[:14]
    units = check_prompt_pictures(
        packetize_pictures(codec, pictures, markers=markers, size_bytes=size_bytes), pictures, codec
    )
    assert [unit.stamp.timestamp - units[0].stamp.timestamp for unit in units] == [i * FRAME_TICKS for i in range(14)]


@pytest.mark.parametrize("markers", ["each", "none"])
def test_varying_slice_counts_wait_for_the_next_picture(markers):
    pictures = encode_pictures(H264, "slice-max-size=150")[3:]
    units = [
        unit for result in depacketize_groups(packetize_pictures(H264, pictures, markers=markers)) for unit in result
    ]
    assert [unit.headers + unit.slices for unit in units] == [nal_units for _, nal_units in pictures[:-1]]


@given(CODECS, st.sampled_from(["last", "each", "none"]), st.sets(st.integers(0, 100), min_size=1, max_size=4))
def test_lost_packets_give_no_partial_picture_and_no_unmarked_loss(codec, markers, lost_indexes):
    pictures = encode_pictures(codec, "slices=2")[:25]
    groups = packetize_pictures(codec, pictures, markers=markers, first_timestamp=0)
    packets = [packet for group in groups for packet in group]
    results = depacketize_groups([[packet] for i, packet in enumerate(packets) if i not in lost_indexes], codec)
    previous_index = None
    for unit in (unit for result in results for unit in result):
        index = unit.stamp.timestamp // FRAME_TICKS
        assert unit.slices == pictures[index][1][-2:]
        assert previous_index in (None, index - 1) or unit.follows_loss
        previous_index = index
    assert previous_index >= len(pictures) - 2


@pytest.mark.parametrize("codec", [H264, H265])
@pytest.mark.parametrize("described_codec", [H264, H265])
def test_aggregation_packets(codec, described_codec):
    pictures = encode_pictures(codec, "slices=2")
    header = b"\x78" if codec is H264 else b"\x60\x01"
    joined = [
        (number, [header + b"".join(len(each).to_bytes(2) + each for each in units)]) for number, units in pictures
    ]
    check_prompt_pictures(packetize_pictures(codec, joined, size_bytes=60_000), pictures, described_codec)


@pytest.mark.parametrize(("prefix_size_bytes", "size_bytes"), [(0, 60_000), (4, 200)])
def test_start_codes_inside_a_payload(prefix_size_bytes, size_bytes):
    joined = [(number, [join_nal_units(units)[prefix_size_bytes:]]) for number, units in encode_pictures()]
    check_prompt_pictures(packetize_pictures(H264, joined, size_bytes=size_bytes), encode_pictures())


def add_extensions(packet):
    return [b"\xb1" + packet[1:12] + b"CSRC" + b"\xab\xac\0\1ABCD" + packet[12:] + b"\xff\xff\3"]


def add_other_payload_type(packet):
    return [packet, replace_field(packet, 1, 1, 50)[:12] + b"\x41\xff\xff"]


def add_other_source(packet):
    return [packet, build_packet(b"\x41\xff\xff", 999, 5, has_marker=True, ssrc=8)]


def use_single_fragment(packet):
    is_fragment = packet[12] & 31 == 28
    return [
        packet if is_fragment else packet[:12] + bytes([packet[12] & 0xE0 | 28, 0xC0 | packet[12] & 31]) + packet[13:]
    ]


def clear_later_fragment_types(packet):
    is_later = packet[12] & 31 == 28 and packet[13] < 0x80
    return [replace_field(packet, 13, 1, packet[13] & 0x40) if is_later else packet]


@pytest.mark.parametrize(
    "convert_packet",
    [
        add_extensions,
        add_other_payload_type,
        add_other_source,
        use_single_fragment,
        clear_later_fragment_types,
        pytest.param(lambda packet: [packet, packet], id="duplicate"),
        pytest.param(lambda packet: [b"", packet, b"\0" * 20], id="not_rtp"),
        pytest.param(lambda packet: [replace_field(packet, 4, 4, 5)], id="constant_timestamp"),
        pytest.param(lambda packet: [replace_field(packet, 4, 4, int.from_bytes(packet[2:4]))], id="packet_timestamps"),
        pytest.param(lambda packet: [replace_field(packet, 1, 1, 0xE0)], id="marker_on_every_packet"),
    ],
)
def test_packet_quirks(convert_packet):
    groups = packetize_pictures(H264, encode_pictures())
    check_prompt_pictures(
        [[each for old in group for each in convert_packet(old)] for group in groups], encode_pictures()
    )


@pytest.mark.parametrize("markers", ["last", "none"])
def test_parameter_sets_with_the_previous_timestamp_and_a_marker(markers):
    groups = packetize_pictures(H264, encode_pictures(), markers=markers)
    for index in range(2):
        groups[10][index] = (
            groups[10][index][:1] + b"\xe0" + groups[10][index][2:4] + groups[9][0][4:12] + groups[10][index][12:]
        )
    units = check_prompt_pictures(groups, encode_pictures())
    assert units[10].stamp.timestamp - units[9].stamp.timestamp == FRAME_TICKS


@pytest.mark.parametrize(("first_number", "step"), [(40_000, 1), (0, 0)])
def test_sequence_numbers_that_restart_or_stop_are_no_loss(first_number, step):
    groups = packetize_pictures(H264, encode_pictures())
    check_prompt_pictures(groups[:15] + renumber_packets(groups[15:], first_number, step), encode_pictures())


def test_picture_that_is_sent_twice_is_returned_once():
    groups = packetize_pictures(H264, encode_pictures())
    results = depacketize_groups(renumber_packets(groups[:6] + groups[5:8]))
    assert [len(result) for result in results[5:]] == [1, 0, 1, 1]


def test_new_source_continues_a_silent_one_without_a_lost_picture():
    pictures = encode_pictures()
    groups = packetize_pictures(H264, pictures[:10]) + packetize_pictures(H264, pictures[10:], ssrc=8)
    units = [unit for result in depacketize_groups(groups) for unit in result]
    assert [unit.headers + unit.slices for unit in units] == [nal_units for _, nal_units in pictures]


def test_announced_source_displaces_a_stale_session():
    groups = packetize_pictures(H264, encode_pictures())
    stale_packet = build_packet(b"\x0c\xff", 1, 1, ssrc=8)
    results = depacketize_groups([[stale_packet, *group] for group in groups], ssrc=7)
    assert sum(map(len, results)) == len(groups)


@pytest.mark.parametrize(("codec", "described_codec"), [(H265, H264), (H264, H265)])
def test_description_that_names_the_other_codec(codec, described_codec):
    check_prompt_pictures(packetize_pictures(codec, encode_pictures(codec)), encode_pictures(codec), described_codec)


@pytest.mark.parametrize(
    ("first_payload", "payload", "count"),
    [
        (b"\x7c\x85\x88", b"\x7c\x05" + b"a" * 60_000, MAX_UNIT_BYTES // 60_000 + 1),
        (b"\x65\x88", b"\x65\x01" + b"a" * 60_000, MAX_UNIT_BYTES // 60_000 + 1),
        (b"\x68\x01", b"\x68\x01", MAX_NAL_UNIT_COUNT),
    ],
    ids=["fragments", "slices", "headers"],
)
def test_size_limits(first_payload, payload, count):
    with pytest.raises(RtspError, match="a frame exceeds"):
        depacketize_groups([(build_packet(payload if i else first_payload, i, 0) for i in range(count + 1))])
