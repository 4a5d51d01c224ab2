import asyncio
import contextlib
import itertools
import re
import signal
import ssl
import struct
import threading
import traceback

import av
import numpy as np
import pytest

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.detector.frames import encode_png
from dpsplit.device.source.video import VideoSource, parse_source, probe_source, read_frames
from dpsplit.protocol.identity import Role
from dpsplit.trust.authority import Authority
from tests.support.video import RTSP_PASSWORD, RtspServer, run_ffmpeg, write_test_pattern, write_video


def read_file(path, fps=None):
    return list(read_frames(parse_source(str(path)), fps, threading.Event()))


def test_every_frame_of_a_file_is_decoded_exactly(tmp_path):
    images = np.random.default_rng(0).integers(0, 256, (7, 33, 51, 3), np.uint8)
    frames = read_file(write_video(tmp_path / "noise.mkv", images, fps=12.5))
    assert [frame.frame_index for frame in frames] == list(range(7))
    assert [frame.timestamp_s for frame in frames] == pytest.approx(np.arange(7) / 12.5)
    assert np.array_equal([frame.image for frame in frames], images)


def test_identical_images_with_distinct_timestamps_are_distinct_frames(tmp_path):
    assert len(read_file(write_video(tmp_path / "still.mkv", np.zeros((5, 16, 16, 3), np.uint8)))) == 5


def test_repeated_timestamp_in_a_file_gives_one_frame(tmp_path):
    path = write_test_pattern(tmp_path / "stalled.mkv", options=("-bsf:v", r"setts=ts=if(gt(N\,9)\,PREV_OUTDTS\,TS)"))
    assert len(read_file(path)) == 10


def test_frame_keeps_its_index_at_a_lower_rate(tmp_path):
    path = write_test_pattern(tmp_path / "fast.mp4", fps=30)
    assert [frame.frame_index for frame in read_file(path, fps=10)] == list(range(0, 60, 3))


@pytest.mark.parametrize("name", ["raw.h264", "a: b%d?.ts", "mpeg4.avi", "motion.mjpeg"])
def test_containers_and_unusual_names_are_read(tmp_path, name):
    write_test_pattern(tmp_path / f"source.{name.rpartition('.')[2]}").rename(tmp_path / name)
    timestamps = [frame.timestamp_s for frame in read_file(tmp_path / name)]
    assert len(timestamps) == 30
    assert timestamps[0] == 0
    assert min(np.diff(timestamps)) > 0


def test_time_continues_across_a_timestamp_reset_in_a_file(tmp_path):
    path = write_test_pattern(tmp_path / "joined.ts")
    path.write_bytes(path.read_bytes() * 2)
    assert [frame.timestamp_s for frame in read_file(path)] == pytest.approx(np.arange(60) / 15, abs=1e-3)


@pytest.mark.parametrize("rotation", [90, 180, 270])
def test_rotated_video_is_upright_as_ffmpeg_shows_it(tmp_path, rotation):
    images = np.random.default_rng(0).integers(0, 256, (2, 32, 48, 3), np.uint8)
    stored_path, rotated_path = write_video(tmp_path / "stored.mp4", images), tmp_path / "rotated.mp4"
    run_ffmpeg("-i", stored_path, "-c", "copy", "-metadata:s:v", f"rotate={rotation}", rotated_path)
    run_ffmpeg("-i", rotated_path, "-f", "rawvideo", "-pix_fmt", "rgb24", tmp_path / "expected.rgb")
    frames = read_file(rotated_path)
    assert frames[0].image.tobytes() != images[0].tobytes()
    assert b"".join(frame.image.tobytes() for frame in frames) == (tmp_path / "expected.rgb").read_bytes()


@pytest.mark.parametrize("matrix", [(-1, 0, 0, 1), (1, 0, 0, -1), (0, 1, 1, 0), (0, -1, -1, 0), (0, 0, 0, 0)])
def test_mirroring_or_singular_display_matrix_is_applied_as_by_ffmpeg(tmp_path, matrix):
    path = write_video(tmp_path / "mirrored.mp4", np.random.default_rng(0).integers(0, 256, (2, 32, 48, 3), np.uint8))
    content = bytearray(path.read_bytes())
    struct.pack_into(">2i4x2i", content, content.rindex(b"tkhd") + 44, *(value << 16 for value in matrix))
    path.write_bytes(content)
    run_ffmpeg("-i", path, "-f", "rawvideo", "-pix_fmt", "rgb24", tmp_path / "expected.rgb")
    assert b"".join(frame.image.tobytes() for frame in read_file(path)) == (tmp_path / "expected.rgb").read_bytes()


@pytest.mark.parametrize("pixel_format", ["yuv420p", "nv12", "yuyv422", "yuv420p10le"])
def test_conversion_to_rgb_keeps_a_change_inside_its_chroma_blocks(tmp_path, pixel_format):
    images = np.full((2, 64, 64, 3), 128, np.uint8)
    images[1, 24:40, 24:40] = (255, 0, 0)
    options = ("-sws_flags", "neighbor", "-pix_fmt", pixel_format, "-c:v", "rawvideo")
    first, second = read_file(write_video(tmp_path / "square.nut", images, options=options))
    assert np.array_equal((first.image != second.image).any(2), (images[0] != images[1]).any(2))


@pytest.mark.parametrize(("name", "codec"), [("h264.avi", "libx264"), ("xvid.avi", "libxvid"), ("h264.asf", "libx264")])
def test_b_frames_without_presentation_timestamps_keep_their_order(tmp_path, name, codec):
    path = write_test_pattern(tmp_path / name, options=("-c:v", codec, "-bf", 2))
    timestamps = [frame.timestamp_s for frame in read_file(path, fps=15)]
    assert timestamps == pytest.approx(np.arange(len(read_file(path))) / 15, abs=2e-3)


@pytest.mark.parametrize("name", ["motion.mp4", "motion.mkv", "motion.ts"])
def test_fps_of_a_file_is_that_of_its_fastest_appearance(tmp_path, name):
    """The file has 5 frames/s for 30 s, and then 30 frames/s, like that of a recorder with motion detection."""
    options = ("-c:v", "libx264", "-bf", 2)
    path = write_test_pattern(tmp_path / name, size="32x32", fps=15, duration_s=12, options=options)
    assert probe_source(parse_source(str(path))).fps == 15
    options += ("-vf", "settb=1/30,setpts='min(6*N,750+N)'", "-fps_mode", "passthrough", "-enc_time_base", "1/30")
    write_test_pattern(path, size="32x32", fps=5, duration_s=100, options=options)
    assert probe_source(parse_source(str(path))).fps == 30


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("concat.mp4", "ffconcat version 1.0\nfile street.ts\nfile street.ts\n"),
        ("hls.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\nstreet.ts\n#EXT-X-ENDLIST\n"),
    ],
)
def test_playlist_is_refused_because_its_digest_does_not_cover_its_frames(tmp_path, name, text):
    write_test_pattern(tmp_path / "street.ts")
    (tmp_path / name).write_text(text)
    with pytest.raises(InvalidInputError, match=f"{name}.*not a playlist"):
        read_file(tmp_path / name)


def test_file_name_is_not_an_image_sequence_pattern(tmp_path):
    for value, name in enumerate(["%d.png", "1.png", "2.png"]):
        (tmp_path / name).write_bytes(encode_png(np.full((16, 16, 3), value, np.uint8)))
    assert [frame.image.max() for frame in read_file(tmp_path / "%d.png")] == [0]


def test_decoding_error_other_than_invalid_data_does_not_end_a_file(tmp_path):
    path = write_test_pattern(tmp_path / "damaged.avi", options=("-c:v", "mjpeg", "-pix_fmt", "yuvj420p"))
    content = bytearray(path.read_bytes())
    content[content.index(b"\xff\xc0\x00\x11", len(content) // 2) + 11] = 0x33  # unsupported sampling factors
    path.write_bytes(content)
    assert len(read_file(path)) == 29


def test_anamorphic_video_is_letterboxed_at_its_display_aspect(tmp_path):
    path = write_test_pattern(tmp_path / "wide.mp4", size="360x288", options=("-aspect", "16:9"))
    letterbox = probe_source(parse_source(str(path))).letterbox
    assert (letterbox.source_width, letterbox.source_height, letterbox.content_size) == (360, 288, (256, 144))


def test_damaged_packets_do_not_end_a_file(tmp_path):
    path = write_test_pattern(tmp_path / "damaged.mp4")
    content = bytearray(path.read_bytes())
    content[len(content) // 4 : len(content) // 4 + 1500] = b"\xff" * 1500
    path.write_bytes(content)
    frames = read_file(path)
    assert len(frames) < 30
    assert frames[-1].timestamp_s == pytest.approx(29 / 15, abs=1e-3)


def test_unusable_files_name_their_cause(tmp_path):
    (tmp_path / "text.mp4").write_text("no video")
    run_ffmpeg("-f", "lavfi", "-i", "sine=d=0.1", tmp_path / "audio.wav")
    (tmp_path / "empty.mp4").touch()
    messages = {"text.mp4": "Invalid data", "audio.wav": "no video stream", "absent": "no such", "empty.mp4": "Invalid"}
    for name, message in messages.items():
        with pytest.raises(InvalidInputError, match=f"{name}: .*{message}"):
            probe_source(parse_source(str(tmp_path / name)))


def test_character_device_is_opened_as_a_v4l2_camera():
    with pytest.raises(InvalidInputError, match="/dev/null: Inappropriate ioctl"):
        probe_source(parse_source("/dev/null"))


@pytest.mark.parametrize(("size", "message"), [((320, 180), "Inappropriate ioctl"), ((0, 180), "Invalid argument")])
def test_ffmpeg_parses_the_capture_size_before_it_opens_a_v4l2_camera(size, message):
    with pytest.raises(InvalidInputError, match=message):
        probe_source(VideoSource("v4l2", "/dev/null", capture_size=size))


@pytest.mark.parametrize(
    "text",
    [
        "rtsp:/u:PASSWORD@camera/1",
        "u:PASSWORD@camera",
        "http://u:PASSWORD@camera/1",
        "rtsp://u:PASSWORD#@camera",
        "rtsp://u:12/PASSWORD@camera",
    ],
)
def test_mistyped_url_is_refused_without_its_password(text):
    with pytest.raises(InvalidInputError) as error:
        parse_source(text)
    assert "PASSWORD" not in str(error.value)


def test_rtsp_error_holds_no_password(tmp_path):
    with RtspServer(write_test_pattern(tmp_path / "street.mp4")) as server:
        source = parse_source(server.url.replace("viewer", "unknown"))
        with pytest.raises(UnavailableError, match="401") as error:
            probe_source(source)
    assert RTSP_PASSWORD not in "".join(traceback.format_exception(error.value)) + repr(source)


def test_rtsp_source_resumes_after_a_stall_and_a_restart(tmp_path, caplog):
    with (
        RtspServer(write_test_pattern(tmp_path / "street.mp4", fps=30, duration_s=30)) as server,
        contextlib.closing(read_frames(parse_source(server.url), 10, threading.Event())) as frames,
    ):
        frame_indexes = [frame.frame_index for frame in itertools.islice(frames, 3)]

        def read_past_warning(warning_count):
            while caplog.text.count("reconnecting") < warning_count:
                frame_indexes.append(next(frames).frame_index)

        def restart_server(record):
            if len(caplog.records) == 0:
                server.stop()
                server.start()
            return True

        server.process.send_signal(signal.SIGSTOP)
        caplog.handler.addFilter(restart_server)
        try:
            read_past_warning(1)
        finally:
            caplog.handler.removeFilter(restart_server)
        server.stop()
        server.start()
        read_past_warning(2)
    assert min(np.diff(frame_indexes)) > 0
    assert caplog.text.count("reconnecting") >= 2
    assert RTSP_PASSWORD not in caplog.text


def test_rtsp_source_reconnects_when_its_packets_stop_decoding(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr("dpsplit.device.source.live_connection.STALL_TIMEOUT_S", 0.5)
    path = write_test_pattern(tmp_path / "street.mp4", size="64x64", duration_s=120)
    content, stop = bytearray(path.read_bytes()), threading.Event()
    with av.open(path) as container:
        for packet in list(container.demux())[10:-1]:
            content[packet.pos + 5] = 0b11_000100  # a slice header that names an unknown picture parameter set
    path.write_bytes(content)
    monkeypatch.setattr(caplog.handler, "filters", [lambda record: "reconnecting" not in record.msg or stop.set()])
    with RtspServer(path) as server:
        reader = threading.Thread(target=list, args=[read_frames(parse_source(server.url), 15, stop)])
        reader.start()
        has_reconnected = stop.wait(30)
        stop.set()
    reader.join()
    assert has_reconnected and "skipping damaged frames" in caplog.text


@pytest.mark.parametrize(("trusted_name", "expected_requests"), [("issuer", [b"OPTIONS"]), ("other", [])])
async def test_rtsps_sends_a_request_only_to_a_trusted_camera(tmp_path, monkeypatch, trusted_name, expected_requests):
    Authority.create(tmp_path / "other")
    Authority.create(tmp_path / "issuer").issue_credentials(tmp_path, Role.MONITOR, "camera", ["127.0.0.1"])
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / trusted_name / "authority.pem"))
    context, requests = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    context.load_cert_chain(tmp_path / "certificate.pem", tmp_path / "key.pem")

    async def record_request(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            requests.append(await reader.readexactly(len(b"OPTIONS")))

    async with await asyncio.start_server(record_request, "127.0.0.1", ssl=context) as server:
        source = parse_source(f"rtsps://127.0.0.1:{server.sockets[0].getsockname()[1]}/street")
        with pytest.raises(UnavailableError):
            await asyncio.to_thread(probe_source, source)
    assert requests == expected_requests


async def test_rtsps_camera_that_redirects_to_plain_rtsp_is_refused(tmp_path, monkeypatch):
    Authority.create(tmp_path / "issuer").issue_credentials(tmp_path, Role.MONITOR, "camera", ["127.0.0.1"])
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "issuer" / "authority.pem"))
    context, plain_requests = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), bytearray()
    context.load_cert_chain(tmp_path / "certificate.pem", tmp_path / "key.pem")

    async def redirect_request(reader, writer):
        with contextlib.closing(writer):
            sequence = re.search(rb"CSeq: (\d+)", await reader.readuntil(b"\r\n\r\n"))[1]
            url = camera.url.replace(str(camera.port), str(relay.sockets[0].getsockname()[1]))
            writer.write(b"RTSP/1.0 302 Found\r\nCSeq: %b\r\nLocation: %b\r\n\r\n" % (sequence, url.encode()))

    async def copy_stream(reader, writer, record):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while content := await reader.read(2**16):
                record += content
                writer.write(content)

    async def relay_connection(reader, writer):
        camera_reader, camera_writer = await asyncio.open_connection("127.0.0.1", camera.port)
        await asyncio.gather(
            copy_stream(reader, camera_writer, plain_requests), copy_stream(camera_reader, writer, b"")
        )

    with RtspServer(write_test_pattern(tmp_path / "street.mp4")) as camera:
        async with (
            await asyncio.start_server(relay_connection, "127.0.0.1") as relay,
            await asyncio.start_server(redirect_request, "127.0.0.1", ssl=context) as server,
        ):
            source = parse_source(f"rtsps://127.0.0.1:{server.sockets[0].getsockname()[1]}/street")
            with pytest.raises(InvalidInputError, match="redirects from rtsps:// to an unencrypted address"):
                await asyncio.to_thread(probe_source, source)
    assert b"RTSP/1.0" not in plain_requests


@pytest.mark.parametrize(
    ("name", "size"), [("large.mp4", "16000x16000"), ("large.h264", "16000x16000"), ("large.mkv", "8192x4400")]
)
def test_oversized_video_is_refused_with_its_size(tmp_path, name, size):
    run_ffmpeg(
        "-f", "lavfi", "-i", f"color=s={size}", "-frames:v", 1, "-preset", "ultrafast", "-threads", 1, tmp_path / name
    )
    with pytest.raises(InvalidInputError, match=f"{name}: a frame has {size.replace('x', ' x ')} pixels"):
        probe_source(parse_source(str(tmp_path / name)))


def test_wait_for_a_keyframe_is_reported_and_outlasts_the_stall_timeout(tmp_path, monkeypatch, caplog):
    path = write_test_pattern(tmp_path / "street.mp4", size="64x64", duration_s=9, options=("-g", 105))
    content = bytearray(path.read_bytes())
    content[content.index(b"\x65\x88", content.index(b"mdat"))] = 0x0C  # the first keyframe becomes filler data
    path.write_bytes(content)
    with RtspServer(path) as server:
        assert probe_source(parse_source(server.url)).letterbox.source_width == 64
        assert "waiting for a keyframe" in caplog.text
        monkeypatch.setattr("dpsplit.device.source.live_connection.KEYFRAME_TIMEOUT_S", 1)
        with pytest.raises(UnavailableError, match="no keyframe in 1 s"):
            probe_source(parse_source(server.url))
