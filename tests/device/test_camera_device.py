"""A camera's two processes against real servers."""

import asyncio
import contextlib
import itertools
import math
import shutil
import signal
import subprocess
import sys
import time
from unittest import mock

import av
import numpy as np
import psutil
import pytest

from dpsplit.common.errors import DpsplitError
from dpsplit.counts.feed.cameras import ALERT_DESCRIPTIONS
from dpsplit.detector.frames import INPUT_SHAPE
from dpsplit.detector.model import load_packaged_model
from dpsplit.device.camera.camera_device import CameraDevice
from dpsplit.device.camera.frame_processor import FrameProcessor
from dpsplit.device.camera.link_connection import run_with_link
from dpsplit.device.camera.video_pipeline import StaleJobError, VideoJob, VideoPipeline
from dpsplit.device.frames import Camera, Frame, Reason
from dpsplit.device.link.slot_runner import SlotRunner
from dpsplit.device.source.calibration import Calibration
from dpsplit.device.source.picture import PictureBuilder
from dpsplit.device.source.video import (
    RecordingIdentity,
    SourceFrame,
    VideoProperties,
    VideoSource,
    parse_source,
    probe_source,
)
from dpsplit.device.source.video_schedule import LiveSchedule
from dpsplit.protocol.identity import Role
from tests.support.approval import serve_model
from tests.support.deployment import wait_until
from tests.support.detection import DetectionCluster
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.releases import extract_release
from tests.support.video import OFFLOADED_DURATION_S, RtspServer, run_ffmpeg, write_test_pattern

CALIBRATION = Calibration(source_width=320, source_height=180)


@pytest.fixture
async def cluster(tmp_path):
    async with DetectionCluster(tmp_path).run_servers() as cluster:
        yield cluster


async def detect_file(cluster, path, on_result=lambda result: None, **options):
    source, results = parse_source(str(path)), []
    job = VideoJob(source, probe_source(source), CALIBRATION, **{"is_service": False, "min_score": 0.25} | options)
    runtime = await cluster.enroll_device()
    await VideoPipeline(runtime, job, lambda item: (results.append(item), on_result(item)), warp_secret=b"a").run()
    return results


@contextlib.asynccontextmanager
async def run_live_camera(cluster):
    """Yield the list of results, and the task that runs the device."""

    async def produce_frames():
        start_s, pixels, schedule = time.monotonic(), np.zeros(INPUT_SHAPE, np.uint8), LiveSchedule(15)
        for index in itertools.count(-1):
            time_s = start_s + index / 15
            await asyncio.sleep(time_s - time.monotonic())
            schedule.add_idle_time(1 / 15)
            if schedule.admit_frame(time_s, time_s) is not None:
                frame = Frame(index, schedule.source_time_s, time_s, pixels, assignment=schedule.assignment)
                await asyncio.to_thread(device.submit_frame, frame)

    camera, results = Camera(view=CALIBRATION.build_view(fps=15, warp_secret=b"a")), []
    device = CameraDevice(await cluster.enroll_device(), camera, results.append)
    task = asyncio.create_task(run_with_link(lambda link: device.run_with_producer(link, produce_frames())))
    try:
        await wait_until(lambda: task.done() or (results and results[-1].source == "offloaded"))
        yield results, task
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


def find_link_process():
    [process] = [child for child in psutil.Process().children() if "run_link" in " ".join(child.cmdline())]
    return process


async def test_remuxed_or_extended_recording_is_not_released_again(cluster, tmp_path):
    path = write_test_pattern(tmp_path / "street.mp4")
    run_ffmpeg("-i", path, "-c", "copy", tmp_path / "remuxed.ts")
    (tmp_path / "appended.mp4").write_bytes(path.read_bytes() + b"\0")
    (tmp_path / "extended.ts").write_bytes((tmp_path / "remuxed.ts").read_bytes() * 2)
    assert any(result.sequence for result in await detect_file(cluster, path))
    for name, frame_count in (("remuxed.ts", 30), ("appended.mp4", 30), ("extended.ts", 60)):
        reasons = [result.reason for result in await detect_file(cluster, tmp_path / name)]
        assert reasons == [Reason.REPEATED_FRAME] * frame_count
    other_path = write_test_pattern(tmp_path / "other.mp4", duration_s=1, options=("-vf", "hflip"))
    assert any(result.sequence for result in await detect_file(cluster, other_path))


async def test_log_names_repeated_frames_as_the_cause_of_their_alert(cluster, tmp_path, caplog):
    first_path, second_path = (
        write_test_pattern(tmp_path / f"{name}.ts", duration_s=1, options=("-vf", name)) for name in ("null", "hflip")
    )
    await detect_file(cluster, first_path)
    assert "repeats frames" not in caplog.text
    (joined_path := tmp_path / "joined.ts").write_bytes(second_path.read_bytes() + first_path.read_bytes())
    results = await detect_file(cluster, joined_path)
    assert results[-1].reason is Reason.REPEATED_FRAME
    [message] = [message for message in caplog.messages if "repeats frames" in message]
    assert "late_frames" in message
    assert "repeats earlier frames" in ALERT_DESCRIPTIONS["late_frames"]


async def test_copy_without_the_edit_list_releases_no_frame_again(cluster, tmp_path):
    source_path = write_test_pattern(tmp_path / "source.mp4", fps=1, duration_s=45, options=("-g", 99))
    run_ffmpeg("-ss", 40, "-i", source_path, "-c", "copy", cut_path := tmp_path / "cut.mp4")
    run_ffmpeg("-i", cut_path, "-c", "copy", remuxed_path := tmp_path / "remuxed.mkv")
    results = await detect_file(cluster, cut_path)
    assert len(results) == 5 and any(result.sequence for result in results)
    assert [result.reason for result in await detect_file(cluster, remuxed_path)] == [Reason.REPEATED_FRAME] * 45


async def test_segment_that_is_added_later_moves_no_released_frame_above_the_limit(cluster, tmp_path):
    path = write_test_pattern(tmp_path / "complete.mkv", fps=1, duration_s=60, options=("-g", 5))
    run_ffmpeg("-i", path, "-c", "copy", "-bsf:v", r"noise=drop=between(n\,5\,54)", gap_path := tmp_path / "gap.mkv")
    results = await detect_file(cluster, gap_path)
    assert len(results) == 10 and any(result.sequence for result in results)
    assert [result.reason for result in await detect_file(cluster, path)][55:] == [Reason.REPEATED_FRAME] * 5


@pytest.mark.xfail(reason="bug 871: the frame limit of a file also covers an inserted clip", raises=OpenBugError)
async def test_clip_that_is_inserted_into_a_released_file_is_not_repeated(cluster, tmp_path):
    first, inserted, last = (
        write_test_pattern(tmp_path / f"{name}.ts", options=("-vf", name)).read_bytes()
        for name in ("null", "hflip", "vflip")
    )
    (path := tmp_path / "joined.ts").write_bytes(first + last)
    assert any(result.sequence for result in await detect_file(cluster, path))
    path.write_bytes(first + inserted + last)
    results = await detect_file(cluster, path)
    assert len(results) == 90
    with expect_open_bug():
        assert Reason.REPEATED_FRAME not in {result.reason for result in results[30:60]}


async def test_recording_that_release_0_3_has_charged_is_not_released_again(cluster, tmp_path, monkeypatch):
    path = write_test_pattern(tmp_path / "street.mp4")
    code = "import sys, dpsplit.camera.video as v; print(v.compute_recording_digest(v.parse_source(sys.argv[1])).hex())"
    options = extract_release("bbe796b", tmp_path)
    output = await asyncio.to_thread(subprocess.check_output, [sys.executable, "-c", code, path], text=True, **options)
    with monkeypatch.context() as patch:
        identity = RecordingIdentity(bytes.fromhex(output), 0)
        for module_name in ("video", "file_source"):
            patch.setattr(f"dpsplit.device.source.{module_name}.identify_recording", lambda _: identity)
        assert any(result.sequence for result in await detect_file(cluster, path))
    shutil.rmtree(cluster.configuration.get_data_directory(Role.DEVICE, "camera"))
    assert {result.reason for result in await detect_file(cluster, path)} == {Reason.REPEATED_FRAME}


async def test_file_that_is_replaced_during_the_start_is_not_released_as_the_old_one(cluster, tmp_path, monkeypatch):
    async def replace_file(device):
        await wait_until_online(device)
        write_test_pattern(tmp_path / "next.mp4", options=("-vf", "hflip")).replace(path)

    path, wait_until_online, results = write_test_pattern(tmp_path / "latest.mp4"), CameraDevice.wait_until_online, []
    monkeypatch.setattr(CameraDevice, "wait_until_online", replace_file)
    with pytest.raises(StaleJobError, match="replaced by another recording"):
        await detect_file(cluster, path, results.append)
    assert results == []


async def test_every_frame_of_a_recording_has_a_result_although_its_pixel_work_stalls(cluster, tmp_path):
    path = write_test_pattern(tmp_path / "street.mp4", duration_s=10 + OFFLOADED_DURATION_S)
    results = await detect_file(cluster, path, lambda result: result.frame_index == 5 and time.sleep(4))
    assert [result.frame_index for result in results] == list(range(150 + 15 * OFFLOADED_DURATION_S))
    assert any(result.reason == Reason.DEVICE_OVERLOADED and result.sequence for result in results)
    assert any(result.source == "offloaded" for result in results[150:])


async def test_service_offloads_without_a_writable_disk_and_logs_why(cluster, tmp_path, caplog):
    data_directory = cluster.configuration.get_data_directory(Role.DEVICE, "camera")
    data_directory.parent.mkdir(parents=True)
    data_directory.touch()
    (output_path := tmp_path / "results.jsonl").symlink_to("/dev/full")
    path = write_test_pattern(tmp_path / "street.mp4", duration_s=8)
    results = await detect_file(cluster, path, is_service=True, output_path=output_path)
    assert len(results) == 15 * 8 and any(result.source == "offloaded" for result in results)
    assert "without a data directory" in caplog.text and "No space left on device" in caplog.text
    assert (await cluster.read_account()).incarnation <= 2  # opened once, and closed


async def test_file_reserves_twenty_seconds_ahead_at_a_low_rate(cluster, tmp_path):
    path = write_test_pattern(tmp_path / "street.mp4", fps=30, duration_s=30)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(FrameProcessor, "process_frame", mock.Mock(side_effect=DpsplitError("first frame")))
        with pytest.raises(DpsplitError, match="first frame"):
            await detect_file(cluster, path, max_fps=1)
    (limit_path,) = cluster.configuration.get_data_directory(Role.DEVICE, "camera").glob("frame-limit-*")
    assert int(limit_path.read_text()) == pytest.approx(20 * 30, abs=20)


async def test_live_camera_follows_a_new_version_and_outlasts_a_pause_of_its_link(cluster):
    model = load_packaged_model()
    model = model.replace_trainable_vector(model.get_trainable_vector() + 0.001)
    async with run_live_camera(cluster) as (results, _):
        await serve_model(cluster.deployment, model.content)
        await wait_until(lambda: (results[-1].source, results[-1].model_version) == ("offloaded", 2))
        (link := find_link_process()).send_signal(signal.SIGSTOP)
        await asyncio.sleep(1)
        link.send_signal(signal.SIGCONT)
        count = len(results)
        await wait_until(lambda: any(result.reply is not None for result in results[count + 20 :]))
    assert [result.frame_index for result in results] == list(range(len(results)))
    assert all(
        (result.model_version == 2) == (result.model_digest == model.digest) for result in results if result.sequence
    )
    assert not link.is_running()


async def test_live_frames_get_local_results_while_the_link_is_stopped(cluster):
    async with run_live_camera(cluster) as (results, _):
        (link := find_link_process()).send_signal(signal.SIGSTOP)
        result_count = len(results)
        await wait_until(lambda: len(results) > result_count + 30)
        assert results[-1].reason == Reason.DEVICE_OVERLOADED
        assert np.median([result.latency_ms for result in results[result_count:]]) < 500  # they do not await the link
        link.send_signal(signal.SIGCONT)
        await wait_until(lambda: results[-1].source == "offloaded")
    assert [result.frame_index for result in results] == list(range(len(results)))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_dead_or_hung_link_process_ends_the_device(cluster, monkeypatch, signal_number):
    with pytest.raises(DpsplitError, match=r"(child|link) process"):
        async with run_live_camera(cluster) as (_, task):
            monkeypatch.setattr("dpsplit.device.camera.link_connection._LINK_TIMEOUT_S", 1)
            find_link_process().send_signal(signal_number)
            await task


def test_service_does_not_wait_for_a_lost_edge():
    runner = mock.Mock(_is_recording=False, _capacity_timeout_s=2, _capacity_timeout_at_s=math.inf)
    runner._machine.find_local_reason.side_effect = [Reason.STARTING, None, Reason.EDGE_UNREACHABLE]
    assert [SlotRunner._check_capacity(runner, now_s) for now_s in (0, 0.1, 0.2)] == [False, True, True]


@pytest.mark.slow
async def test_live_camera_that_becomes_faster_gets_a_run_at_its_new_rate(cluster, tmp_path):
    results = []
    with RtspServer(write_test_pattern(tmp_path / "street.mp4", duration_s=300)) as server:
        source = parse_source(server.url)
        job = VideoJob(source, probe_source(source)._replace(fps=3), CALIBRATION, is_service=False, min_score=0.25)
        task = asyncio.create_task(
            VideoPipeline(await cluster.enroll_device(), job, results.append, warp_secret=b"a").run()
        )
        try:
            await wait_until(
                lambda: len({result.incarnation for result in results if result.sequence}) > 1, timeout_s=120
            )
            assert (await cluster.read_account()).settings.fps == 15
        finally:
            task.cancel()
            await asyncio.wait([task])
    assert min(np.diff([result.frame_index for result in results])) > 0


async def read_rtsp_results(cluster, directory, fps):
    """Return the results of an H.264 camera, once ten of them have a release."""
    results = []
    with RtspServer(write_test_pattern(directory / "street.mp4", fps=fps, duration_s=300)) as server:
        source = parse_source(server.url)
        job = VideoJob(source, probe_source(source), CALIBRATION, is_service=False, min_score=0.25)
        task = asyncio.create_task(
            VideoPipeline(await cluster.enroll_device(), job, results.append, warp_secret=b"a").run()
        )
        try:
            await wait_until(lambda: sum(result.sequence is not None for result in results) >= 10, timeout_s=120)
        finally:
            task.cancel()
            await asyncio.wait([task])
    return results


@pytest.mark.slow
async def test_result_of_a_slow_rtsp_camera_comes_within_the_deadline(cluster, tmp_path):
    results = await read_rtsp_results(cluster, tmp_path, 3)
    assert np.median([result.latency_ms for result in results]) <= 150
    assert all(result.source == "local" for result in results if result.latency_ms > 150)


async def test_camera_that_becomes_faster_keeps_its_run_until_an_accountant_answers(cluster, monkeypatch):
    monkeypatch.setattr("dpsplit.device.source.video_schedule._RATE_WINDOW_S", 0.5)

    class FasterJob(VideoJob):
        def read_frames(self, fps, stop):
            picture = PictureBuilder(0).build_picture(av.VideoFrame.from_ndarray(np.zeros((180, 320, 3), np.uint8)), 1)
            start_s, index = time.monotonic(), 0
            schedule = LiveSchedule(fps, 10, can_raise_rate=self.source.can_raise_rate)
            while not stop.wait(start_s + index / 10 - time.monotonic()):
                if frame_index := schedule.admit_frame(index / 10, time.monotonic()):
                    fields = {"fps": schedule.fps, "assignment": schedule.assignment}
                    yield SourceFrame(frame_index, 0, schedule.source_time_s, picture, **fields)
                index += 10 // rates[-1]

    def count_releases(incarnation):
        return sum(result.incarnation == incarnation for result in results if result.sequence)

    properties, results, rates = VideoProperties(CALIBRATION.letterbox, 5, None, 5), [], [5]
    job = FasterJob(VideoSource("v4l2", ""), properties, CALIBRATION, is_service=True, min_score=0.25)
    task = asyncio.create_task(
        VideoPipeline(await cluster.enroll_device(), job, results.append, warp_secret=b"a").run()
    )
    try:
        await wait_until(lambda: results and results[-1].sequence)
        incarnation = results[-1].incarnation
        await cluster.stop_server("accountant-0")
        rates.append(10)
        release_count = count_releases(incarnation)
        await wait_until(lambda: count_releases(incarnation) > release_count + 10)
        assert results[-1].incarnation == incarnation
        await cluster.start_server(Role.ACCOUNTANT, "accountant-0")
        await wait_until(lambda: results[-1].sequence and results[-1].incarnation > incarnation, timeout_s=90)
    finally:
        task.cancel()
        await asyncio.wait([task])
