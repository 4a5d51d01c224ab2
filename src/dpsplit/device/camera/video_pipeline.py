"""Runs a video source through a device, and writes the outputs. One thread decodes and detects, and one writes."""

import asyncio
import collections
import contextlib
import ctypes
import dataclasses
import functools
import logging
import threading
import time
from collections.abc import AsyncIterator, Callable, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.detector.frames import Pixels
from dpsplit.detector.spec import NetworkChoice
from dpsplit.device.camera.annotated_video import check_video_path, start_annotator
from dpsplit.device.camera.camera_device import CameraDevice
from dpsplit.device.camera.link_connection import LinkConnection, run_with_link
from dpsplit.device.camera.output_thread import MAX_BACKLOG_COUNT, OutputThread
from dpsplit.device.camera.result_files import FeedLines, LineFile
from dpsplit.device.camera.results import ResultFormat, discard_reply
from dpsplit.device.frames import Camera, DetectionResult, Frame
from dpsplit.device.problem_log import ProblemLog
from dpsplit.device.source import video
from dpsplit.device.source.calibration import Calibration, build_calibration, load_calibration
from dpsplit.device.source.video_schedule import FramePlan, count_absent_frames, plan_frames
from dpsplit.device.transitions import DeliverResult
from dpsplit.migrations.recording_digests import compute_rgb_digest
from dpsplit.protocol.feed_messages import TrackedFrame
from dpsplit.transport.runtime import Runtime

_HISTORY_FILE_NAMES = {"rtsp": "frame-history-1.bin", "file": "keyframe-history-1.bin"}  # with the format's version
_OUTPUT_POLL_INTERVAL_S = 0.05
_STOP_WRITE_TIMEOUT_S = 5
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3

_logger = logging.getLogger(__name__)


class StaleJobError(DpsplitError):
    """A job's file was replaced before any frame was used, so a new job can take its place."""


def _retain_freed_memory() -> None:
    """By default glibc returns each frame's buffers to the kernel, which costs 600 page faults per frame."""
    for parameter in (_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD):
        ctypes.CDLL(None).mallopt(parameter, 2**25)


def open_source(
    source: video.VideoSource, calibration_path: Path | None, *, is_service: bool = False
) -> tuple[video.VideoSource, video.VideoProperties, Calibration]:
    """Check a source against its calibration file, if it has one. No server starts, and no output is opened."""
    if not source.is_live:
        # This precedes every other read, so the decoder's check of it covers them all.
        source = dataclasses.replace(source, identity=video.identify_recording(source))
    probe_source = video.wait_for_source if is_service else video.probe_source
    if calibration_path is None:
        properties = probe_source(source)
        return source, properties, build_calibration(properties.letterbox)
    calibration = load_calibration(calibration_path)
    # A V4L2 driver returns to its default size after a reboot or a reconnection.
    source = dataclasses.replace(source, capture_size=(calibration.source_width, calibration.source_height))
    if source.is_live:  # a stream need not state its orientation in every connection
        source = dataclasses.replace(source, orientation=calibration.orientation)
    properties = probe_source(source)
    calibration.check_geometry(properties.letterbox)
    if calibration.masks and calibration.orientation not in (None, properties.orientation):
        raise InvalidInputError(
            f"{source} is rotated or mirrored against the source of {calibration_path}, so the masks would cover other "
            "pixels; calibrate it again"
        )
    return source, properties, calibration


@dataclasses.dataclass(frozen=True)
class VideoJob:
    source: video.VideoSource
    properties: video.VideoProperties
    calibration: Calibration
    _: dataclasses.KW_ONLY
    # A service plays a file in real time, appends to its outputs, outlasts their failure, and waits for no server.
    is_service: bool
    min_score: float
    edge_name: str | None = None
    max_fps: float | None = None
    max_frame_count: int | None = None
    label_directory: Path | None = None
    network: NetworkChoice = "auto"
    cameras_per_core: float = 1.0
    output_path: Path | None = None
    feed_path: Path | None = None
    video_path: Path | None = None

    def __post_init__(self) -> None:
        if self.video_path:
            check_video_path(self.video_path)

    @property
    def is_recording(self) -> bool:
        """Whether the frames have no time of day. A service plays a recording as a camera."""
        return not self.is_service and (not self.source.is_live or self.properties.duration_s is not None)

    def read_frames(self, fps: float | None, stop: threading.Event) -> Generator[video.SourceFrame]:
        return video.read_frames(self.source, fps, stop)

    @functools.cached_property
    def plan(self) -> FramePlan | None:
        if self.source.is_live:
            return None
        plan = plan_frames(self.properties.frame_times_s, nominal_fps=self.properties.nominal_fps, max_fps=self.max_fps)
        return FramePlan(plan.frame_indexes[: self.max_frame_count], plan.timestamps_s[: self.max_frame_count])


class VideoPipeline:
    """Any thread may construct it. `on_result` is called for each frame, in the loop or in the output's thread."""

    def __init__(
        self, runtime: Runtime, job: VideoJob, on_result: Callable[[DetectionResult], None], *, warp_secret: bytes
    ) -> None:
        source, fleet_fps = job.source, runtime.configuration.fleet.fps
        if source.is_live and (job.max_fps or 0) > fleet_fps:
            raise InvalidInputError(
                f"--fps {job.max_fps:g} exceeds fleet.fps = {fleet_fps:g}, on which the budgets are based"
            )
        max_fps = job.max_fps or (fleet_fps if source.is_live else job.properties.fps)
        self._fps = min(job.properties.fps, max_fps)
        identity = None if source.is_live else source.identity or video.identify_recording(source)
        history_paths = {kind: runtime.data_directory / name for kind, name in _HISTORY_FILE_NAMES.items()}
        source = dataclasses.replace(
            source,
            identity=identity,
            history_path=history_paths.get(source.kind),
            other_history_path={"rtsp": history_paths["file"], "file": history_paths["rtsp"]}.get(source.kind),
            orientation=job.properties.orientation,
            max_fps=max_fps,
            may_loop=job.is_service,  # it plays a file as a camera
            # A token bucket of one cap cannot pay for a frame that follows its predecessor within a period.
            has_min_interval=runtime.configuration.privacy.build_profile().burst_frame_count <= 1,
        )
        job = dataclasses.replace(job, source=source)
        self._camera = camera = Camera(
            view=job.calibration.build_view(fps=self._fps, warp_secret=warp_secret),
            source_digest=identity.digest if identity else None,
            hidden_frame_count=identity.hidden_frame_count if identity else 0,
            absent_frame_counts=count_absent_frames(job.properties.frame_times_s, job.properties.fps),
            rgb_digest=None if source.is_live else compute_rgb_digest(source),
            file_digest=None if source.is_live else video.compute_file_digest(source),
            is_recording=job.is_recording,
            plan=job.plan,
            label_directory=job.label_directory,
            network=job.network,
            cameras_per_core=job.cameras_per_core,
        )
        self._runtime = runtime
        self._job = job
        self._device: CameraDevice = self._build_device()
        self._frame_count = 0
        self._next_frame: video.SourceFrame | None = None  # the first one at a higher rate
        self._awaited_frames: collections.deque[tuple[float, Pixels | None]] = (
            collections.deque()
        )  # timestamps and images
        self._reader = ThreadPoolExecutor(1, "camera")
        self._stop = threading.Event()
        self._on_result = on_result
        self._format = ResultFormat(runtime.name, camera.view.letterbox, job.min_score)
        self._problems = ProblemLog(_logger)
        self._output = OutputThread(has_priority=source.is_live)
        self._result_lines: LineFile | None = None
        self._feed_lines: FeedLines | None = None
        self._annotate_frame: Callable[[DetectionResult, Pixels | None], None] | None = None

    async def run(self, link: LinkConnection | None = None) -> None:
        """Return when the source has ended, and every output is complete. Without a `link`, start a link process."""

        async def produce_first_frames() -> None:
            if not job.is_service:
                await self._device.wait_until_online()
            await stack.enter_async_context(self._open_outputs())
            await self._produce_frames(frames)

        if link is None:
            await run_with_link(self.run, is_live=self._job.source.is_live)
            return
        _retain_freed_memory()
        job = self._job
        source = dataclasses.replace(
            job.source,
            on_backlog=lambda assignment: self._device.plan_slots(assignment),
            can_raise_rate=lambda: self._device.poll_accountant(),
            get_started_slot=lambda: self._device.started_slot,
        )
        frames = dataclasses.replace(job, source=source).read_frames(
            self._fps if job.source.is_live else job.max_fps, self._stop
        )
        async with contextlib.AsyncExitStack() as stack:
            stack.callback(self._reader.shutdown, wait=False)
            stack.callback(self._reader.submit, frames.close)
            await self._device.run_with_producer(link, produce_first_frames())
            while self._next_frame:
                # A run's limits, grants and sessions are sized for one rate, so a higher rate needs a new run.
                self._fps = self._next_frame.fps
                self._device = await asyncio.to_thread(self._build_device)
                await self._device.run_with_producer(link, self._produce_frames(frames))
        self._output.raise_error()

    def _build_device(self) -> CameraDevice:
        return CameraDevice(
            self._runtime,
            dataclasses.replace(self._camera, view=dataclasses.replace(self._camera.view, fps=self._fps)),
            self._queue_result,
            edge_name=self._job.edge_name,
            on_feed_frame=self._queue_feed_frame if self._job.feed_path else None,
            log_prefix=f"{self._runtime.name}: " if self._job.source.camera_name else "",
            on_late_release=self._queue_late_release,
        )

    @contextlib.asynccontextmanager
    async def _open_outputs(self) -> AsyncIterator[None]:
        def open_lines(path: Path) -> LineFile:
            return stack.enter_context(contextlib.closing(LineFile(path, is_service=job.is_service)))

        job = self._job
        async with contextlib.AsyncExitStack() as stack:
            if job.video_path:
                annotator = start_annotator(job.video_path, job.source, self._format, fps=self._fps)
                self._annotate_frame = await stack.enter_async_context(annotator)
            if job.output_path:
                self._result_lines = open_lines(job.output_path)
            if job.feed_path:
                self._feed_lines = FeedLines(open_lines(job.feed_path), self._format)
            self._output.start()
            stack.push_async_callback(self._finish_writes)
            yield

    async def _finish_writes(self) -> None:
        """A device that is stopped does not wait for a pipe's reader that has stalled."""
        task = asyncio.current_task()
        shutdown = asyncio.to_thread(self._output.finish_writes)
        await (wait_with_timeout(shutdown, _STOP_WRITE_TIMEOUT_S) if task and task.cancelling() else shutdown)

    async def _produce_frames(self, frames: Iterator[video.SourceFrame]) -> None:
        try:
            await asyncio.get_running_loop().run_in_executor(self._reader, self._submit_frames, frames)
        except asyncio.CancelledError:
            self._stop.set()  # the frames that await their slots get local results
            raise
        except video.FileReplacedError as error:
            if self._frame_count:
                raise
            raise StaleJobError(str(error)) from None
        finally:
            if not self._stop.is_set():
                await self._device.wait_for_results()

    def _submit_frames(self, frames: Iterator[video.SourceFrame]) -> None:
        """Return at the last frame, or with `_next_frame` set if the source's rate has risen."""
        job = self._job
        frame = self._next_frame or next(frames, None)
        if frame is not None:
            _logger.info("reading %s at %g frames/s", job.source, self._fps)
        while frame is not None and frame.fps <= self._fps and not self._stop.is_set():
            while self._output.is_full and not (job.source.is_live or self._stop.is_set()):
                self._stop.wait(_OUTPUT_POLL_INTERVAL_S)
            self._output.raise_error()
            self._submit_frame(frame)
            self._frame_count += 1
            frame = None if self._frame_count == job.max_frame_count else next(frames, None)
        self._next_frame = frame

    def _submit_frame(self, frame: video.SourceFrame) -> None:
        job = self._job
        if job.is_service and job.source.is_live and frame.letterbox != job.calibration.letterbox:
            # The exit status is 1, so the service manager starts the device again, which then checks its masks.
            raise DpsplitError(f"{job.source} has changed its frame size; the device must start again")
        job.calibration.check_geometry(frame.letterbox)
        # A file's annotated video is decoded again.
        self._awaited_frames.append((frame.timestamp_s, frame.image if job.video_path and job.source.is_live else None))
        self._device.submit_frame(
            Frame(
                frame.frame_index,
                frame.source_time_s,
                min(frame.captured_at_s, time.monotonic()),
                frame.picture.to_planar_image(),
                is_repeated=frame.is_repeated,
                assignment=frame.assignment,
                is_keyframe=frame.picture.frame.key_frame,
            )
        )

    def _queue_result(self, result: DetectionResult) -> None:
        timestamp_s, image = self._awaited_frames.popleft()
        has_lines = self._result_lines or self._feed_lines
        if not (has_lines and self._queue_write(lambda: self._write_result(result, timestamp_s))):
            self._on_result(result)
        if self._annotate_frame:
            self._annotate_frame(result, image)

    def _queue_late_release(self, frame_index: int, outcome: DeliverResult) -> None:
        if self._feed_lines:
            self._queue_write(functools.partial(self._feed_lines.add_release, frame_index, outcome))

    def _queue_feed_frame(self, frame: TrackedFrame) -> None:
        if self._feed_lines:
            self._queue_write(functools.partial(self._feed_lines.add_feed_frame, frame))

    def _queue_write(self, write: Callable[[], None]) -> bool:
        if self._job.source.is_live and self._output.is_full:
            self._problems.log_problem(f"dropping results: {MAX_BACKLOG_COUNT} already wait for the output")
            return False
        self._output.queue_write(write)
        return True

    def _write_result(self, result: DetectionResult, timestamp_s: float) -> None:
        """A live frame's latency includes the wait for this thread, so its label can still change."""
        if self._result_lines:
            line = self._format.convert_result(result, timestamp_s)
            if self._job.source.is_live:
                line = self._result_lines.write_live_result(line, result.captured_at_s)
                self._device.observe_output_time((line.latency_ms - result.latency_ms) / 1000)
                if line.source != result.source:
                    result = discard_reply(result)
            else:
                self._result_lines.write_result(line)
        if self._feed_lines:
            self._feed_lines.add_result(result)
        self._on_result(result)
