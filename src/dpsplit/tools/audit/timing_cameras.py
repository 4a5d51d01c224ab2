"""The cameras of the timing audit. Each shows one of two images in every frame, as a secret bit decides."""

import asyncio
import dataclasses
import gc
import itertools
import logging
import math
import os
import threading
import time
from collections.abc import Callable, Generator
from pathlib import Path
from typing import Literal, NamedTuple, TypeAlias

import av
import uvloop

from dpsplit.api import Detector
from dpsplit.common.child_process import ParentConnection
from dpsplit.common.tasks import run_concurrently
from dpsplit.configuration.deployment import load_configuration
from dpsplit.detector.frames import INPUT_SCALE, Pixels
from dpsplit.device.camera.link_connection import run_with_link
from dpsplit.device.camera.result_files import LineFile
from dpsplit.device.camera.results import FrameResult, ResultFormat
from dpsplit.device.camera.video_pipeline import VideoJob, VideoPipeline
from dpsplit.device.device import Device
from dpsplit.device.frames import Camera, DetectionResult, Frame, Reason
from dpsplit.device.source.calibration import Calibration
from dpsplit.device.source.picture import PictureBuilder
from dpsplit.device.source.video import SourceFrame, VideoSource, probe_source
from dpsplit.device.source.video_schedule import LiveSchedule
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime

# The control does its pixel work and its results in the event loop of its sockets, and has no limit on class names.
SourceKind: TypeAlias = Literal["live", "file", "api", "control"]

DEVICE_ID, _EDGE_NAME = "camera", "edge-0"
_CONTROL_NAME_FACTOR = 100


class SlotRecord(NamedTuple):
    frame_number: int  # the index of the frame's secret bit
    is_missed: bool


@dataclasses.dataclass(frozen=True)
class SecretCamera:
    kind: SourceKind
    directory: Path  # of the deployment
    calibration: Calibration
    images: tuple[Pixels, Pixels]
    secret_bits: list[int]
    fps: float
    output_path: Path | None
    duration_s: float
    device_ids: list[str]  # the first is `DEVICE_ID`
    cores: list[int]
    phase_step_s: float  # from a frame of one device to that of the next


@dataclasses.dataclass(frozen=True, kw_only=True)
class _FileJob(VideoJob):
    duration_s: float
    phase_s: float  # of a live source's frames, within a second of the monotonic clock

    def read_frames(self, fps: float | None, stop: threading.Event) -> Generator[SourceFrame]:
        """End after `duration_s`, however slowly the board processes the file."""
        ends_at_s = time.monotonic() + self.duration_s
        yield from itertools.takewhile(lambda _: time.monotonic() < ends_at_s, super().read_frames(fps, stop))


class _LiveJob(_FileJob):
    def read_frames(self, fps: float | None, stop: threading.Event) -> Generator[SourceFrame]:
        """Decode the recording in real time, as that of a network camera is."""
        start_s = math.ceil(time.monotonic()) + self.phase_s
        stop.wait(start_s - time.monotonic())
        pictures = PictureBuilder(0)
        schedule = LiveSchedule(self.properties.fps)
        schedule.start_connection(start_s)
        with av.open(self.source.address) as container:
            for index, frame in enumerate(container.decode(video=0)):
                time_s = index / self.properties.fps
                if schedule.admit_frame(time_s, time.monotonic(), arrived_at_s=start_s + time_s) is not None:
                    yield SourceFrame(
                        index,
                        time.time(),
                        schedule.source_time_s,
                        pictures.build_picture(frame, 1),
                        captured_at_s=start_s + time_s,
                        assignment=schedule.assignment,
                    )
                idle_s = max(0, start_s + (index + 1) / self.properties.fps - time.monotonic())
                schedule.add_idle_time(idle_s)
                if stop.wait(idle_s):
                    return


def run_camera(parent: ParentConnection, camera: SecretCamera) -> dict[int, SlotRecord]:
    """Run the device to the last frame, and return the record of each release that had a frame, by its sequence."""
    records: dict[int, SlotRecord] = {}
    frame_numbers = iter(range(len(camera.secret_bits)))

    def record_result(result: DetectionResult) -> None:
        frame_number = next(frame_numbers) if camera.kind == "api" else result.frame_index
        if result.sequence is not None:
            records[result.sequence] = SlotRecord(frame_number, result.reason == Reason.DEVICE_OVERLOADED)

    os.sched_setaffinity(0, camera.cores)
    logging.basicConfig(level=logging.ERROR)
    gc.freeze()
    if camera.kind == "api":
        _run_api(camera, record_result)
    else:
        runtime = Runtime(load_configuration(camera.directory), Role.DEVICE, DEVICE_ID)
        uvloop.run((_run_control if camera.kind == "control" else _run_pipeline)(runtime, camera, record_result))
    return records


async def _run_pipeline(runtime: Runtime, camera: SecretCamera, on_result: Callable[[DetectionResult], None]) -> None:
    source = VideoSource("file", str(_write_recording(camera)))
    job_type, properties = _FileJob, probe_source(source)
    if camera.kind == "live":
        job_type, source = _LiveJob, VideoSource("v4l2", source.address)
    job = job_type(
        source,
        properties,
        camera.calibration,
        is_service=False,
        min_score=0,
        edge_name=_EDGE_NAME,
        output_path=camera.output_path,
        duration_s=camera.duration_s,
        phase_s=0,
    )
    pipelines = [
        VideoPipeline(
            Runtime(runtime.configuration, Role.DEVICE, device_id),
            dataclasses.replace(job, phase_s=index * camera.phase_step_s),
            on_result if device_id == DEVICE_ID else lambda result: None,
            warp_secret=os.urandom(32),
        )
        for index, device_id in enumerate(camera.device_ids)
    ]
    await run_with_link(lambda link: run_concurrently(*(each.run(link) for each in pipelines)), is_live=source.is_live)


def _write_recording(camera: SecretCamera) -> Path:
    """Write Motion JPEG, whose frames differ in size and decoding time as much as the two images do."""
    path, (height, width, _) = camera.directory / "secret.avi", camera.images[0].shape
    with av.open(path, "w") as container:
        stream = container.add_stream("mjpeg", round(camera.fps), width=width, height=height, pix_fmt="yuvj420p")
        assert isinstance(stream, av.VideoStream)
        contents = [bytes(stream.encode(av.VideoFrame.from_ndarray(image))[0]) for image in camera.images]
        for index, bit in enumerate(camera.secret_bits):
            packet = av.Packet(contents[bit])
            packet.stream, packet.pts, packet.dts, packet.is_keyframe = stream, index, index, True
            container.mux(packet)
    return path


def _run_api(camera: SecretCamera, on_result: Callable[[DetectionResult], None]) -> None:
    class RecordingDetector(Detector):
        def _convert_result(self, result: DetectionResult) -> FrameResult:
            on_result(result)
            return super()._convert_result(result)

    lines = camera.output_path and LineFile(camera.output_path, is_service=False)
    with RecordingDetector(
        camera.calibration, configuration_path=camera.directory, edge_name=_EDGE_NAME, min_score=0
    ) as detector:
        for bit in camera.secret_bits:
            result = detector.detect_frame(camera.images[bit])
            if lines:
                lines.write_result(result)


async def _run_control(runtime: Runtime, camera: SecretCamera, on_result: Callable[[DetectionResult], None]) -> None:
    def write_result(result: DetectionResult) -> None:
        on_result(result)
        if lines:
            result = result._replace(class_names=tuple(name * _CONTROL_NAME_FACTOR for name in result.class_names))
        line = ResultFormat(DEVICE_ID, calibration.letterbox, 0).convert_result(result, 0)
        if lines:
            lines.write_result(line)

    calibration, lines = camera.calibration, camera.output_path and LineFile(camera.output_path, is_service=False)
    inputs = [calibration.letterbox.resize_image(image, INPUT_SCALE) for image in camera.images]
    view = calibration.build_view(fps=camera.fps, warp_secret=None)
    device = Device(runtime, camera=Camera(view=view), on_result=write_result, home_edge=_EDGE_NAME)
    task = asyncio.create_task(device.run())
    await device.wait_until_online()
    for index, bit in enumerate(camera.secret_bits):
        captured_at_s = time.monotonic()
        device.submit_frame(Frame(index, index / camera.fps, captured_at_s, inputs[bit]))
        await asyncio.sleep(captured_at_s + 1 / camera.fps - time.monotonic())
    task.cancel()
    await asyncio.wait([task])
    await runtime.client.close()
