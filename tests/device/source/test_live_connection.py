import itertools
import threading

import pytest

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.device.source.live_connection import open_connection
from dpsplit.device.source.rtsp.nal_units import H264
from dpsplit.device.source.source import TruncatedRecordingError
from dpsplit.device.source.stream_repetitions import StreamRepetitions
from dpsplit.device.source.video import parse_source, probe_source, read_frames
from tests.support.rtsp_camera import MockCamera, encode_pictures, interleave_packet, packetize_pictures
from tests.support.video import RtspServer, write_test_pattern

GOODBYE = interleave_packet(b"\x81\xcb\0\1\0\0\0\7", 1)


def build_stream(pictures, **options):
    groups = packetize_pictures(H264, pictures, **options)
    return b"".join(interleave_packet(packet) for group in groups for packet in group)


@pytest.mark.parametrize(("step", "expected_fps"), [(1, 15), (1.04, 15), (1.5, 10), (0.5, 30)])
def test_rate_is_that_of_the_timestamps(step, expected_fps):
    groups = packetize_pictures(H264, encode_pictures())
    packets = (
        packet[:4] + round(index * step * 6000).to_bytes(4) + packet[8:]
        for index, group in enumerate(groups)
        for packet in group
    )
    with MockCamera(stream=b"".join(map(interleave_packet, packets))) as camera:
        assert probe_source(parse_source(camera.url)).fps == expected_fps


@pytest.mark.parametrize("ending", ["close", "goodbye", "silence"])
@pytest.mark.parametrize("time_range", ["0-2.7", "60-62.7"])
def test_recording_ends_without_a_reconnection(monkeypatch, ending, time_range):
    if ending == "silence":
        monkeypatch.setattr("dpsplit.device.source.live_connection.STALL_TIMEOUT_S", 0.5)
    with MockCamera(session_lines=f"a=range:npt={time_range}\r\n") as camera:
        camera.stream += GOODBYE * (ending == "goodbye")
        camera.closes_after = ("PLAY",) if ending == "close" else ()
        list(read_frames(parse_source(camera.url), 15, threading.Event()))
    assert camera.methods.count("PLAY") == 1


def test_recording_that_ends_early_twice_is_an_error(monkeypatch):
    monkeypatch.setattr("dpsplit.device.source.reconnection._RECONNECT_DELAY_S", 0)
    with MockCamera(session_lines="a=range:npt=0-10\r\n") as camera:
        camera.closes_after = ("PLAY",)
        with pytest.raises(TruncatedRecordingError, match=r"states a duration of 10 s, but has ended twice at 2\.6 s"):
            list(read_frames(parse_source(camera.url), 15, threading.Event()))


@pytest.mark.parametrize("first_repeated_number", [0, 30])
def test_frames_that_a_connection_sends_again_are_repeated(first_repeated_number):
    pictures = encode_pictures()
    repeated_pictures = pictures[first_repeated_number:]
    with MockCamera(stream=build_stream(pictures + repeated_pictures)) as camera:
        source = parse_source(camera.url)
        repetitions = StreamRepetitions(source)
        with open_connection(source, threading.Event()) as connection:
            live_pictures = itertools.islice(connection.read_pictures(), len(pictures + repeated_pictures))
            verdicts = list(map(repetitions.record_picture, live_pictures))
    assert verdicts == [False] * len(pictures) + [True] * len(repeated_pictures)


def test_session_without_video_names_the_transport():
    with MockCamera(stream=GOODBYE) as camera, pytest.raises(UnavailableError, match="no video over TCP"):
        probe_source(parse_source(camera.url))


def test_oversized_stream_is_refused_with_its_size():
    # A Baseline SPS for 1000 x 1000 macroblocks
    sps = int(
        "0110011101000010" + "0" * 8 + "00011110" + "11011010" + "0" + ("0" * 9 + "1111101000") * 2 + "110010000", 2
    )
    pictures = [(number, [sps.to_bytes(11), *units[1:]]) for number, units in encode_pictures()[::10]]
    with MockCamera(stream=build_stream(pictures)) as camera, pytest.raises(InvalidInputError, match="16000 x 16000"):
        probe_source(parse_source(camera.url))


def test_motion_jpeg_is_read_by_ffmpeg(tmp_path):
    options = ("-c:v", "mjpeg", "-pix_fmt", "yuvj420p", "-huffman", "default", "-force_duplicated_matrix", 1)
    path = write_test_pattern(tmp_path / "street.mov", size="320x176", fps=10, duration_s=30, options=options)
    with RtspServer(path, payloader="rtpjpegpay") as server:
        source = parse_source(server.url)
        with open_connection(source, threading.Event()) as connection:
            pictures = list(itertools.islice(connection.read_pictures(), 5))
    assert [each.time_s for each in pictures] == pytest.approx([0, 0.1, 0.2, 0.3, 0.4], abs=0.01)
    assert pictures[-1].picture.to_rgb().shape == (176, 320, 3)
