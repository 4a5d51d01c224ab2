"""Cameras that boot slowly, stall, or state their orientation in only some frames."""

import dataclasses
import os
import socket
import subprocess
import sys
import threading
import time
from unittest import mock

import numpy as np
import pytest

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.device.camera.video_pipeline import VideoJob, open_source
from dpsplit.device.source.containers import get_pixel_aspect_ratio
from dpsplit.device.source.video import VideoSource, parse_source, probe_source, read_frames
from dpsplit.device.source.video_schedule import BacklogError, BacklogMonitor, plan_frames
from dpsplit.launcher.local_configuration import generate_free_ports
from tests.support.command import run_command
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.video import RtspServer, run_ffmpeg, write_test_pattern

V4L2_PROGRAM = """
import pathlib, threading
from dpsplit.device.source import containers, video
containers.STALL_TIMEOUT_S = 1
frames = video.read_frames(video.parse_source("/dev/zero"), 10, threading.Event())
next(frames)
pathlib.Path("stall").touch()
while pathlib.Path("stall").exists():
    next(frames)
"""


def read_images(path):
    return np.array([frame.image for frame in read_frames(parse_source(str(path)), None, threading.Event())])


def test_orientation_message_applies_to_every_frame_and_is_part_of_the_calibration(tmp_path):
    stored_path, path = write_test_pattern(tmp_path / "stored.mp4"), tmp_path / "camera.mp4"
    run_ffmpeg("-i", stored_path, "-c", "copy", "-bsf:v", "h264_metadata=display_orientation=insert:rotate=180", path)
    assert np.array_equal(read_images(path), read_images(stored_path)[:, ::-1, ::-1])
    run_command("calibrate", path, "--mask", "0,0,9,9", "--yes", cwd=tmp_path)
    calibration_path = tmp_path / "calibration.toml"
    orientation = open_source(parse_source(str(path)), calibration_path)[1].orientation
    with pytest.raises(InvalidInputError, match="rotated or mirrored"):
        open_source(parse_source(str(stored_path)), calibration_path)
    with RtspServer(stored_path) as server:
        assert open_source(parse_source(server.url), calibration_path)[1].orientation == orientation != 0


def test_stalled_v4l2_camera_is_opened_again(tmp_path, pytestconfig):
    mock_path, library_path = pytestconfig.rootpath / "tests/support/v4l2_mock.c", tmp_path / "v4l2_mock.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, mock_path], check=True)
    (tmp_path / "frame.yuv").write_bytes(bytes(640 * 480 * 2))
    variables = {"LD_PRELOAD": str(library_path), "V4L2_MOCK_DIRECTORY": ".", "V4L2_MOCK_VIDEO": "frame.yuv"}
    variables["MALLOC_PERTURB_"] = "165"  # a use of the closed container then crashes every time
    options = {"cwd": tmp_path, "env": os.environ | variables, "stderr": subprocess.STDOUT, "timeout": 60}
    assert b"stalled; reconnecting" in subprocess.check_output([sys.executable, "-c", V4L2_PROGRAM], **options)


def test_reader_stops_while_it_waits_for_a_keyframe(tmp_path, monkeypatch, caplog):
    path, stop = write_test_pattern(tmp_path / "street.mp4", duration_s=30, options=("-g", 999)), threading.Event()
    content = bytearray(path.read_bytes())
    content[content.index(b"\x65\x88", content.index(b"mdat"))] = 0x0C  # the only keyframe becomes filler data
    path.write_bytes(content)
    monkeypatch.setattr(caplog.handler, "filters", [lambda record: "keyframe" in record.msg and not stop.set()])
    with RtspServer(path) as server:
        assert list(read_frames(parse_source(server.url), 15, stop)) == []
    assert caplog.text.count("waiting for a keyframe") == 1


def test_service_waits_for_a_camera_that_boots_but_not_for_a_refused_password(tmp_path, monkeypatch, caplog, request):
    def start_server(record):
        if not hasattr(server, "process"):
            server.start()
            request.addfinalizer(server.stop)

    server = RtspServer(write_test_pattern(tmp_path / "street.mp4"))
    monkeypatch.setattr(caplog.handler, "filters", [start_server])
    assert open_source(parse_source(server.url), None, is_service=True)[1].letterbox.source_width == 320
    with pytest.raises(UnavailableError, match="401"):
        open_source(parse_source(server.url.replace("viewer", "unknown")), None, is_service=True)


def test_rtsps_ignores_the_proxy_of_the_environment(monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        monkeypatch.setenv("http_proxy", f"http://127.0.0.1:{proxy.getsockname()[1]}")
        monkeypatch.setenv("no_proxy", "")
        with pytest.raises(UnavailableError):
            probe_source(parse_source(f"rtsps://127.0.0.1:{next(generate_free_ports())}/street"))
        proxy.setblocking(False)
        with pytest.raises(BlockingIOError):
            proxy.accept()


def test_aspect_ratio_comes_from_the_decoder_if_no_keyframe_arrived_during_the_probe():
    stream = mock.Mock(sample_aspect_ratio=None, codec_context=mock.Mock(sample_aspect_ratio=12 / 11))
    assert get_pixel_aspect_ratio(stream) == 12 / 11


def test_transport_stream_is_read_beyond_a_change_of_its_packet_identifier(tmp_path):
    parts = [
        write_test_pattern(tmp_path / f"{pid}.ts", duration_s=10, options=("-mpegts_start_pid", pid))
        for pid in (256, 300)
    ]
    (path := tmp_path / "joined.ts").write_bytes(b"".join(part.read_bytes() for part in parts))
    assert len(read_images(path)) == 300


@pytest.mark.parametrize("text", ["rtsp://me@example:top/secret@camera/street", "rtsp:/me:top?secret@camera/street"])
def test_address_with_a_delimiter_in_its_password_is_refused_without_showing_it(text):
    with pytest.raises(InvalidInputError) as error:
        parse_source(text)
    assert "top" not in str(error.value) and "secret" not in str(error.value)


def test_only_a_backlog_is_reported_before_a_reconnection(monkeypatch):
    errors = [UnavailableError("stalled"), BacklogError("late"), InterruptedError]
    monkeypatch.setattr(
        "dpsplit.device.source.live_source.open_connection", open_connection := mock.Mock(side_effect=errors)
    )
    monkeypatch.setattr("dpsplit.device.source.reconnection._RECONNECT_DELAY_S", 0)
    call_counts = []
    source = VideoSource("rtsp", "", on_backlog=lambda _: call_counts.append(open_connection.call_count))
    with pytest.raises(InterruptedError):
        next(read_frames(source, 15, threading.Event()))
    assert call_counts == [2]


@pytest.mark.parametrize("pids", [(256, 300), (256, 300, 256, 400)])
@pytest.mark.parametrize("b_frame_count", [0, 2])
def test_change_of_the_packet_identifier_loses_no_frame(tmp_path, pids, b_frame_count):
    parts = [
        write_test_pattern(
            tmp_path / f"{index}.ts",
            duration_s=10,
            options=("-mpegts_start_pid", pid, "-bf", b_frame_count, "-vf", f"hue=h={60 * index}"),
        )
        for index, pid in enumerate(pids)
    ]
    (path := tmp_path / "joined.ts").write_bytes(b"".join(part.read_bytes() for part in parts))
    assert np.array_equal(read_images(path), np.concatenate([read_images(part) for part in parts]))
    assert len(
        plan_frames(probe_source(parse_source(str(path))).frame_times_s, nominal_fps=15, max_fps=None)[0]
    ) == 150 * len(pids)


def test_gap_of_three_seconds_with_true_timestamps_keeps_the_connection(tmp_path):
    options = ("-vf", "select='not(between(t,3,5.9))'", "-vsync", "passthrough")
    stop = threading.Event()
    stop.wait = mock.Mock(side_effect=AssertionError("the reader reconnects"))
    with RtspServer(write_test_pattern(tmp_path / "street.mp4", duration_s=9, options=options)) as server:
        times_s = [frame.source_time_s for frame in read_frames(parse_source(server.url), 15, stop)]
    assert np.diff(times_s).max() == pytest.approx(3, abs=0.1)


def test_password_that_is_refused_during_a_run_is_tried_at_growing_intervals(tmp_path):
    stop = mock.Mock(is_set=lambda: stop.wait.call_count == 5)
    with RtspServer(write_test_pattern(tmp_path / "street.mp4")) as server:
        assert not list(read_frames(parse_source(server.url.replace("viewer", "unknown")), 15, stop))
    assert [call.args[0] for call in stop.wait.call_args_list] == [10, 60, 600, 1800, 1800]


def test_service_of_systemd_waits_after_a_refused_password_instead_of_restarting(tmp_path, monkeypatch):
    monkeypatch.setenv("SYSTEMD_EXEC_PID", str(os.getpid()))
    with RtspServer(write_test_pattern(tmp_path / "street.mp4")) as server, monkeypatch.context() as patches:
        patches.setattr("dpsplit.device.source.reconnection.time", clock := mock.Mock(wraps=time))
        clock.sleep.side_effect = [None, InterruptedError]
        with pytest.raises(InterruptedError):
            open_source(parse_source(server.url.replace("viewer", "unknown")), None, is_service=True)
    assert [call.args[0] for call in clock.sleep.call_args_list] == [10, 60]


def test_sender_reports_of_an_rtsp_server_reach_the_clock(tmp_path, monkeypatch):
    monkeypatch.setattr(BacklogMonitor, "observe_report", observe_report := mock.Mock())
    with RtspServer(write_test_pattern(tmp_path / "street.mp4", duration_s=60)) as server:
        assert any(observe_report.called for _ in read_frames(parse_source(server.url), 15, threading.Event()))
    ntp_time_s = time.time() + 2_208_988_800
    assert observe_report.call_args.args[0] == pytest.approx(ntp_time_s, abs=30)


@pytest.mark.parametrize("is_service", [False, True])
def test_rtsp_source_with_a_duration_is_a_recording_unless_a_service_plays_it(tmp_path, is_service):
    with RtspServer(write_test_pattern(tmp_path / "street.mp4")) as server:
        job = VideoJob(*open_source(parse_source(server.url), None), is_service=is_service, min_score=0)
    assert job.is_recording != is_service
    assert not dataclasses.replace(job, properties=job.properties._replace(duration_s=None)).is_recording


@pytest.mark.xfail(reason="bug 867: a playback without a stated duration counts as live", raises=OpenBugError)
def test_rtsp_playback_without_a_duration_is_a_recording(tmp_path):
    """The server finds no duration in the header of a fragmented file."""
    path = write_test_pattern(tmp_path / "street.mp4", duration_s=20, options=("-movflags", "empty_moov+skip_trailer"))
    with RtspServer(path) as server:
        job = VideoJob(*open_source(parse_source(server.url), None), is_service=False, min_score=0)
    assert job.properties.duration_s is None
    with expect_open_bug():
        assert job.is_recording
