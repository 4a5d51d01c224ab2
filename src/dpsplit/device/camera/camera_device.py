"""A device behind a real camera. This process does the pixel work, and its link process talks to the servers.

Data flows one way. The thread that holds a frame detects it at once, and the event loop passes its objects to the
link, which takes what is there at each slot. The link's answers only decide the frame's result.
"""

import asyncio
import contextlib
import functools
import logging
import math
import threading
import time
from collections.abc import Callable, Coroutine
from typing import Any

import numpy as np

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.parallel import count_cores
from dpsplit.common.tasks import run_concurrently, wait_with_timeout
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.images import PlanarImage
from dpsplit.device import link_messages
from dpsplit.device.camera.frame_processor import FrameProcessor, ProcessedFrame
from dpsplit.device.camera.link_connection import LinkConnection
from dpsplit.device.camera.live_timing import LiveTiming, round_anchor_s
from dpsplit.device.camera.model_work import ModelWork
from dpsplit.device.camera.network_selector import NetworkSelector
from dpsplit.device.camera.result_queue import ResultQueue
from dpsplit.device.frames import Camera, DetectionResult, Frame, Reason
from dpsplit.device.link.driver import lock_device_key
from dpsplit.device.link.link_process import OpenCamera
from dpsplit.device.link.models import load_first_model
from dpsplit.device.link.slot_schedules import FILE_LOOKAHEAD_COUNT, MIN_PERIOD_S
from dpsplit.device.problem_log import ProblemLog
from dpsplit.device.source.video_schedule import SlotAssignment, StartedSlot
from dpsplit.device.transitions import DeliverResult
from dpsplit.privacy.guarantees import FULL_RATE_FPS
from dpsplit.protocol.feed_messages import TrackedFrame
from dpsplit.transport.runtime import Runtime

_ONLINE_TIMEOUT_S = 20
_STOP_TIMEOUT_S = 15
_LAST_RESULT_TIMEOUT_S = 120
_BENCHMARK_FRAME_COUNT = 12
_LIVE_BENCHMARK_FRAME_COUNT = 3  # a wrong choice of the network lasts only 2 s
_DECODING_ALLOWANCE_PER_PIXEL_S = 1e-8
_MIN_GAP_S = 1.0  # after which the slots are sent before the frame is detected
_MIN_CALL_LEAD_S = 0.036  # from a call of the Python interface to its slot
_MAX_CALL_LEAD_S = 0.1
_MAX_PAUSE_FRACTION = 0.6  # of a period, from a capture to its deferred network

# Only the board can name this cause: a repetition depends on the pixels, so its release is that of a missed slot.
_REPEATED_FRAMES_MESSAGE = (
    "the source repeats frames that this device has already read; they are not released again, their time is missing "
    "from the counts, and the servers report them as late_frames"
)

_logger = logging.getLogger(__name__)
# Cameras that start together would each miss the caches of graphs and sessions, and keep a copy.
_load_lock = threading.Lock()


class CameraDevice:
    """Any thread may construct it. Each submitted frame gives one call of `on_result` in the event loop, in order."""

    _loop: asyncio.AbstractEventLoop
    _send_message: Callable[[object], None]

    def __init__(
        self,
        runtime: Runtime,
        camera: Camera,
        on_result: Callable[[DetectionResult], None],
        *,
        edge_name: str | None = None,
        log_prefix: str = "",
        on_feed_frame: Callable[[TrackedFrame], None] | None = None,
        on_late_release: Callable[[int, DeliverResult], None] | None = None,
    ) -> None:
        configuration = runtime.configuration
        edge_names = [edge.name for edge in configuration.edges]
        if edge_name is None and len(edge_names) > 1:
            raise InvalidInputError(f"name the edge of this device's district, one of {edge_names}")
        self._runtime = runtime
        self._camera = camera
        self._on_result = on_result
        self._on_feed_frame = on_feed_frame
        with _load_lock:
            graphs = load_graphs(configuration.model.graph_directory)
            held, detector = load_first_model(runtime, lambda model: CameraDetector(graphs, model, camera.view))
        self._options = OpenCamera(
            configuration=configuration,
            device_id=runtime.name,
            camera=camera,
            home_edge=edge_name or edge_names[0],
            held=held,
            reads_feed=on_feed_frame is not None,
            log_prefix=log_prefix,
        )
        is_live = camera.plan is None and not camera.awaits_results
        frame_count = _LIVE_BENCHMARK_FRAME_COUNT if is_live else _BENCHMARK_FRAME_COUNT
        benchmark_detector = CameraDetector(graphs, held.model, camera.view)
        if camera.network != "auto":
            detector.network.preferred_name = benchmark_detector.network.preferred_name = camera.network
        self._work_s = _measure_work_s(benchmark_detector, frame_count)
        selector = None
        if camera.network == "auto" and (is_live or not camera.is_recording):  # A recording's frames can wait.
            selector = NetworkSelector(
                large_time_s=self._work_s / 2, fps=camera.view.fps, cameras_per_core=camera.cameras_per_core
            )
        self._processor = FrameProcessor(detector, log_prefix, selector, has_one_core=count_cores() == 1)
        self._model_work = ModelWork(self._processor, graphs, camera, lambda message: self._send_message(message))
        self._call_lead_s = min(max(_MIN_CALL_LEAD_S, self._work_s), _MAX_CALL_LEAD_S)
        self._hold_time_s = self._call_lead_s / 4 if camera.awaits_results else 0
        self._results = ResultQueue(
            self._deliver_result,
            has_capture_times=is_live or (camera.awaits_results and not camera.is_recording),
            hold_time_s=self._hold_time_s,
            on_late_release=on_late_release,
        )
        self._problems = ProblemLog(_logger)
        self._is_online = asyncio.Event()
        self._is_closed = asyncio.Event()
        self._has_result = asyncio.Event()
        self._refusal: DpsplitError | None = None
        self._link_error: DpsplitError | None = None
        self._has_asked_accountant = self._has_accountant = self._has_ended = False
        # Of a live source:
        self._timing = LiveTiming(camera.cameras_per_core)
        self.started_slot: StartedSlot | None = None  # the latest one; any thread may read it
        self._read_times_s: dict[int, float] = {}  # of the slots that await their outcome, by number
        self._previous_frame_s = -math.inf
        # Of a file:
        self._file_position = 0
        self._frame_permits = threading.Semaphore(0)
        # Of the Python interface:
        self._are_slots_paused = True
        self._message_at_s = -math.inf

    async def run_with_producer(self, link: LinkConnection, coroutine: Coroutine[Any, Any, object]) -> None:
        """Run the device until `coroutine`, which submits the frames, ends. Raise any error of its link."""

        async def raise_link_error() -> None:
            await self._is_closed.wait()
            if self._link_error is not None:
                raise self._link_error

        async def run_producer() -> None:
            await coroutine
            self._send_message(link_messages.CloseCamera())
            if not await wait_with_timeout(self._is_closed.wait(), _STOP_TIMEOUT_S):
                self._close_link()

        self._loop = asyncio.get_running_loop()
        with (
            contextlib.closing(coroutine),
            lock_device_key(self._runtime),
            link.open_camera(self._options, self._handle_message) as self._send_message,
        ):
            try:
                await run_concurrently(run_producer(), raise_link_error())
            finally:
                self._send_message(link_messages.CloseCamera())
                await link.wait_for_event(self._is_closed, _STOP_TIMEOUT_S)
                self._close_link()
                self._has_ended = True
                for task in self._model_work.tasks:
                    task.cancel()
                await asyncio.gather(*self._model_work.tasks, return_exceptions=True)

    async def wait_until_online(self) -> None:
        """Return after a timeout too, because frames can get local results. Raise if the accountant refuses."""
        if not await wait_with_timeout(self._is_online.wait(), _ONLINE_TIMEOUT_S):
            _logger.warning("offloading has not started in %d s; results are local until it does", _ONLINE_TIMEOUT_S)
        if self._refusal is not None:
            raise self._refusal

    async def wait_for_results(self) -> None:
        while self._results.has_pending_frames:
            self._has_result.clear()
            if not await wait_with_timeout(self._has_result.wait(), _LAST_RESULT_TIMEOUT_S):
                return

    def poll_accountant(self) -> bool:
        """Return whether an accountant has answered since the first call, so that a new run would get a grant."""
        if not self._has_asked_accountant:
            self._has_asked_accountant = True
            self._call_in_loop(self._send_message, link_messages.RenewGrant())
        return self._has_accountant

    def observe_output_time(self, duration_s: float) -> None:
        """Take the time from a call of `on_result` until the user had that result. Any thread may call this."""
        self._timing.observe_output_time(duration_s)

    def plan_slots(self, assignment: SlotAssignment) -> None:
        """Give the link the planned slots that it lacks. The thread that submits the frames may call this."""
        self._call_in_loop(self._send_slots, assignment)

    def submit_frame(self, frame: Frame) -> None:
        """Detect a frame in the calling thread, which is not the event loop's. A file's frame first waits its turn."""
        slot_number = None
        if self._camera.plan is not None:
            slot_number = self._wait_for_file_slot()
        elif self._camera.awaits_results:
            # The wait that a low `fps` adds is the caller's own rate limit, and no part of the deadline.
            rate_wait_s = max(0, 1 / self._camera.view.fps - 1 / FULL_RATE_FPS)
            frame = frame._replace(captured_at_s=frame.captured_at_s + rate_wait_s, rate_wait_s=rate_wait_s)
            self._call_in_loop(self._start_calls, time.monotonic())
        elif frame.assignment is not None:
            if frame.timestamp_s > self._previous_frame_s + _MIN_GAP_S:  # the link may have no slot left
                self.plan_slots(frame.assignment)
            self._previous_frame_s = frame.timestamp_s
            slot_number = frame.assignment.slot.number if frame.assignment.slot else None
        processed = self._processor.process_frame(frame, slot_number)
        self._call_in_loop(self._pass_frame, processed)
        if processed.is_deferred:
            if self._camera.cameras_per_core > 1:  # the other cameras' keyframes may still have to reach their slots
                pause_s = min(self._timing.max_wait_s, _MAX_PAUSE_FRACTION / self._camera.view.fps)
                time.sleep(max(frame.captured_at_s + pause_s - time.monotonic(), 0))
            self._call_in_loop(self._results.replace_frame, self._processor.detect_deferred_frame(processed))

    def _call_in_loop(self, function: Callable[..., None], *arguments: object) -> None:
        with contextlib.suppress(RuntimeError):  # the loop is closed, and this thread has outlasted the run
            self._loop.call_soon_threadsafe(function, *arguments)

    def _wait_for_file_slot(self) -> int | None:
        """Return the number of the next frame's slot. A damaged file can have more frames than its plan."""
        assert self._camera.plan is not None
        numbers = self._camera.plan.frame_indexes
        position = self._file_position
        self._file_position += 1
        if position == 0:
            letterbox = self._camera.view.letterbox
            work_s = self._work_s + _DECODING_ALLOWANCE_PER_PIXEL_S * letterbox.source_width * letterbox.source_height
            # A service may share its board, and `work_s` would then show the other cameras' pixel work.
            period_s = max(work_s, MIN_PERIOD_S) if self._camera.is_recording else 1 / self._camera.view.fps
            self._call_in_loop(self._send_message, link_messages.StartFile(period_s, FILE_LOOKAHEAD_COUNT * work_s))
        if not self._is_closed.is_set():
            self._frame_permits.acquire()
        return int(numbers[position]) if position < len(numbers) else None

    def _start_calls(self, called_at_s: float) -> None:
        if self._are_slots_paused:
            self._are_slots_paused = False
            self._send_message(link_messages.StartCalls(round_anchor_s(called_at_s), self._call_lead_s))

    def _send_slots(self, assignment: SlotAssignment) -> None:
        plan = self._timing.build_plan(assignment)
        if plan is not None:
            self._send_message(plan)

    def _pass_frame(self, processed: ProcessedFrame) -> None:
        if self._has_ended:
            return
        frame = processed.frame
        assignment = frame.assignment
        has_slot = processed.slot_number is not None or self._camera.awaits_results
        if has_slot:
            timing = self._timing.observe_frame(assignment, time.monotonic()) if assignment else None
            if self._camera.awaits_results:
                timing = link_messages.SlotTiming(frame.captured_at_s - frame.rate_wait_s)
            self._send_message(processed.build_message(timing))
        if assignment is not None:
            self._send_slots(assignment)
            self._timing.is_overloaded = self._processor.detector.is_skipping
            self._processor.max_delay_s = self._timing.max_wait_s
            self._results.min_timeout_s = self._timing.reply_time_s
            self._results.unstarted_reason = Reason.TIMEOUT if self._timing.is_late else Reason.DEVICE_OVERLOADED
            if self._timing.is_camera_late:
                self._problems.log_problem(self._options.log_prefix + _describe_late_frames(assignment))
        if frame.is_repeated:
            self._problems.log_problem(self._options.log_prefix + _REPEATED_FRAMES_MESSAGE)
        self._results.add_frame(processed, has_slot=has_slot)

    def _deliver_result(self, result: DetectionResult) -> None:
        self._has_result.set()
        if not self._camera.awaits_results:
            self._on_result(result)
            return
        # The time of the caller's next frame must not show how long these boxes took.
        delay_s = max(self._message_at_s, self._results.expired_at_s) + self._hold_time_s - time.monotonic()
        self._loop.call_later(delay_s, functools.partial(self._on_result, result))

    def _handle_message(self, message: object) -> None:
        self._message_at_s = time.monotonic()
        match message:
            case DeliverResult():
                self._handle_outcome(message)
            case link_messages.SlotStarted():
                self._handle_slot(message)
            case link_messages.RequestFrames():
                self._frame_permits.release(message.frame_count)
            case link_messages.SlotsPaused():
                self._are_slots_paused = True
                if self._results.has_pending_frames:
                    self._start_calls(time.monotonic())
            case link_messages.LinkOnline():
                self._refusal = message.error
                self._is_online.set()
            case link_messages.GrantRenewed():
                self._has_accountant = True
            case link_messages.CameraClosed():
                self._link_error = message.error
                self._close_link()
            case TrackedFrame() if self._on_feed_frame:
                self._on_feed_frame(message)
            case _:
                self._model_work.handle_message(message)

    def _handle_outcome(self, outcome: DeliverResult) -> None:
        read_at_s = self._read_times_s.pop(outcome.frame_index, None)
        self._results.handle_outcome(outcome)
        if read_at_s is not None and outcome.reply is not None:
            self._timing.observe_responses([time.monotonic() - read_at_s])

    def _handle_slot(self, slot: link_messages.SlotStarted) -> None:
        self.started_slot = StartedSlot(slot.time_s, slot.captured_at_s)
        self._read_times_s[slot.outcome.frame_index] = slot.read_at_s
        self._results.handle_slot(slot)
        if self._camera.plan is not None:
            self._frame_permits.release()

    def _close_link(self) -> None:
        self._is_closed.set()
        self._frame_permits.release()
        self._results.close_link()


def _measure_work_s(detector: CameraDetector, frame_count: int) -> float:
    """Return twice the time of a synthetic image, which shows the board's speed and load, and no frame's content."""
    letterbox = detector.view.letterbox
    image = PlanarImage.from_rgb(np.full((letterbox.source_height, letterbox.source_width, 3), 100, np.uint8))
    durations_s = []
    for index in range(2 + frame_count):
        start_s = time.monotonic()
        observation = detector.observe_frame(image, timestamp_s=index / detector.view.fps)
        detector.draw_objects(observation)
        detector.decode_result(observation, None)
        durations_s.append(time.monotonic() - start_s)
    detector.shift_observation(image, timestamp_s=len(durations_s) / detector.view.fps)  # loads its kernels
    return 2 * float(np.mean(durations_s[2:]))


def _describe_late_frames(assignment: SlotAssignment) -> str:
    if assignment.is_reordered:
        cause = "the camera sends them out of order; turn off its B-frames, or choose its baseline profile"
    else:
        cause = (
            "they arrive unevenly or take long to decode; turn off the camera's smoothing or stream buffer, "
            "or lower its resolution or bit rate"
        )
    return f"frames are counted, but their results are local and can be late, because {cause}"
