"""A device behind a real camera. This process does the pixel work, and its link process talks to the servers."""

import asyncio
import collections
import contextlib
import dataclasses
import logging
import math
import time
from collections.abc import Callable, Coroutine
from typing import Any

import numpy as np

from dpsplit.camera.video_schedule import FramePlan
from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.tasks import run_concurrently, wait_with_timeout
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import INPUT_SCALE
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import Model
from dpsplit.device import link_messages, transitions
from dpsplit.device.child_process import start_child
from dpsplit.device.driver import lock_device_key
from dpsplit.device.frame_processor import FrameProcessor, build_update_source, compute_update_in_child
from dpsplit.device.frames import Camera, DetectionResult, Frame, Reason
from dpsplit.device.link_process import LinkOptions, run_link
from dpsplit.device.models import load_first_model
from dpsplit.device.offload_queue import RELEASE_OFFSET_S
from dpsplit.device.pacing import LIVE_LEAD_S, RECORDED_LEAD_TICK_COUNT, Pacing
from dpsplit.device.ticker import MIN_PERIOD_S
from dpsplit.protocol.feed_messages import TrackedFrame
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime

_ONLINE_TIMEOUT_S = 20
_STOP_TIMEOUT_S = 15
_LINK_TIMEOUT_S = 60
_MAX_QUEUE_DELAY_S = 0.2
_BENCHMARK_FRAME_COUNT = 12
_DECODING_ALLOWANCE_PER_PIXEL_S = 1e-8

_logger = logging.getLogger(__name__)


@dataclasses.dataclass(frozen=True, kw_only=True)
class CameraOptions:
    camera: Camera
    edge_name: str | None = None  # may be omitted if the deployment has one edge
    plan: FramePlan | None = None  # None for a live source
    awaits_results: bool = False  # the source gives a frame only after the previous frame's result
    on_feed_frame: Callable[[TrackedFrame], None] | None = None


class CameraDevice:
    """Puts the frames on the link's ticks, in order. A live frame that finds no tick gets a local result."""

    def __init__(self, runtime: Runtime, options: CameraOptions) -> None:
        configuration, view = runtime.configuration, options.camera.view
        edge_names = [edge.name for edge in configuration.edges]
        if options.edge_name is None and len(edge_names) > 1:
            raise InvalidInputError(f"name the edge of this device's district, one of {edge_names}")
        self._home_edge = configuration.get_endpoint(Role.EDGE, options.edge_name or edge_names[0]).name
        self._runtime = runtime
        self._options = options
        self._graphs = load_graphs(configuration.model.graph_directory)
        self._first_model, self._detector = load_first_model(
            runtime, lambda model: CameraDetector(self._graphs, model, view)
        )
        self._processor = FrameProcessor(self._detector, configuration.privacy.build_profile(), self._set_result)
        self._pacing = self._build_pacing()
        self._orders: collections.deque[transitions.EncodeFrame] = collections.deque()
        self._early_outcomes: dict[int, transitions.DeliverResult] = {}  # of the ticks in `_orders`
        self._frames: collections.deque[Frame] = collections.deque()
        self._results: collections.deque[asyncio.Future[DetectionResult]] = collections.deque()
        self._tasks: set[asyncio.Task[None]] = set()
        self._has_no_frames = asyncio.Event()
        self._is_online = asyncio.Event()
        self._refusal: DpsplitError | None = None
        self._outcome_at_s = self._captured_at_s = 0.0  # of the latest frame
        self._message_at_s = 0.0
        self._is_link_stalled = False
        self._is_ticking = self._is_single_tick = self._has_empty_tick = self._has_link_ended = False

    async def run_with_producer(self, coroutine: Coroutine[Any, Any, object]) -> None:
        """Run the device until `coroutine`, which submits the frames, ends."""
        options = LinkOptions(
            configuration=self._runtime.configuration,
            device_id=self._runtime.name,
            camera=self._options.camera,
            home_edge=self._home_edge,
            held=self._first_model,
            plan=self._options.plan,
            awaits_results=self._options.awaits_results,
            reads_feed=self._options.on_feed_frame is not None,
            log_level=_logger.getEffectiveLevel(),
        )

        async def run_producer() -> None:
            try:
                await coroutine
            finally:
                self._link.send_message(link_messages.StopTicks())
                await asyncio.wait([reader], timeout=_STOP_TIMEOUT_S)
                for task in (tasks := [reader, *self._tasks]):
                    task.cancel()
                await asyncio.wait(tasks)

        with contextlib.closing(coroutine), lock_device_key(self._runtime):
            async with start_child(run_link, options, niceness=0) as self._link:
                reader = asyncio.create_task(self._read_link())
                await run_concurrently(
                    run_producer(), self._watch_link(reader), asyncio.wait_for(asyncio.shield(reader), None)
                )

    async def wait_until_online(self) -> None:
        """Return after a timeout too, because frames can get local results. Raise if the accountant refuses."""
        if not await wait_with_timeout(self._is_online.wait(), _ONLINE_TIMEOUT_S):
            _logger.warning("offloading has not started in %d s; results are local until it does", _ONLINE_TIMEOUT_S)
        if self._refusal is not None:
            raise self._refusal

    async def submit_frame(self, frame: Frame) -> asyncio.Future[DetectionResult]:
        """Queue a frame, whose `captured_at_s` is the present time. A recording's frame first waits for the last."""
        if self._options.plan is not None and self._frames:
            self._has_no_frames.clear()
            await self._has_no_frames.wait()
        self._results.append(result := asyncio.get_running_loop().create_future())
        self._frames.append(frame)
        self._match_frames()
        follows_empty_tick, self._has_empty_tick, now_s = self._has_empty_tick, False, frame.captured_at_s
        if self._options.awaits_results:
            is_late = follows_empty_tick and now_s > self._outcome_at_s + self._pacing.lead_s
            start = self._pacing.observe_call(now_s, previous_capture_s=self._captured_at_s, is_late=is_late)
            self._send_schedule(start)
        elif self._options.plan is None:
            self._send_schedule(
                self._pacing.observe_live_frame(frame.timestamp_s, now_s, follows_empty_tick=follows_empty_tick)
            )
        return result

    def _build_pacing(self) -> Pacing:
        """Suit the schedule to the board's speed and load, which are measured on a synthetic image."""
        view = self._options.camera.view
        detector, letterbox, fps = CameraDetector(self._graphs, self._first_model.model, view), view.letterbox, view.fps
        image, durations_s = np.full((letterbox.source_height, letterbox.source_width, 3), 100, np.uint8), []
        for index in range(2 + _BENCHMARK_FRAME_COUNT):
            start_s = time.monotonic()
            observation = detector.observe_frame(letterbox.resize_image(image, INPUT_SCALE), timestamp_s=index / fps)
            detector.decode_result(observation, None)
            durations_s.append(time.monotonic() - start_s)
        allowance_s = 2 * float(np.mean(durations_s[2:]))
        if self._options.plan is None:
            min_lead_s = LIVE_LEAD_S - RELEASE_OFFSET_S * self._options.awaits_results
            return Pacing(period_s=1 / fps, lead_s=min(max(min_lead_s, allowance_s), _MAX_QUEUE_DELAY_S / 2))
        min_period_s = MIN_PERIOD_S if self._options.camera.is_recording else max(MIN_PERIOD_S, 1 / fps)
        period_s = max(min_period_s, allowance_s + _DECODING_ALLOWANCE_PER_PIXEL_S * image[..., 0].size)
        return Pacing(period_s=period_s, lead_s=RECORDED_LEAD_TICK_COUNT * period_s)

    def _send_schedule(self, start: link_messages.StartTicks | None) -> None:
        if start is not None:
            self._is_ticking, self._is_single_tick = True, start.period_s == math.inf
            self._link.send_message(start)

    def _match_frames(self) -> None:
        frames, orders = self._frames, self._orders
        while frames:
            now_s, is_live = time.monotonic(), self._options.plan is None
            if is_live and orders and now_s > orders[0].captured_at_s + RELEASE_OFFSET_S / 3:
                self._early_outcomes.pop(orders.popleft().tick_number, None)
                self._has_empty_tick = True
                self._is_ticking &= not self._is_single_tick
            elif is_live and len(frames) > 1 and now_s > frames[0].captured_at_s + _MAX_QUEUE_DELAY_S:
                self._processor.add_local_frame(frames.popleft()._replace(captured_at_s=now_s), self._get_skip_reason())
            elif orders:
                self._encode_frame(orders.popleft(), frames.popleft())
            elif self._has_link_ended or self._is_link_stalled:
                self._processor.add_local_frame(frames.popleft()._replace(captured_at_s=now_s), self._get_skip_reason())
            else:
                if not self._is_ticking:
                    self._send_schedule(self._pacing.restart_ticks(now_s))
                return
        self._has_no_frames.set()

    def _get_skip_reason(self) -> Reason:
        if self._has_link_ended:
            return Reason.OFFLOADING_STOPPED
        return Reason.DEVICE_OVERLOADED if self._is_online.is_set() else Reason.STARTING

    def _encode_frame(self, order: transitions.EncodeFrame, frame: Frame) -> None:
        timestamp_s = frame.timestamp_s if frame.has_source_time else order.captured_at_s
        self._captured_at_s = order.captured_at_s
        tick_frame = frame._replace(timestamp_s=timestamp_s, captured_at_s=order.captured_at_s)
        self._link.send_message(self._processor.encode_frame(order, tick_frame))
        if outcome := self._early_outcomes.pop(order.tick_number, None):
            self._processor.accept_outcome(outcome)
        pacing, now_s = self._pacing, time.monotonic()
        if self._options.plan is not None:
            if now_s > order.captured_at_s:
                self._send_schedule(pacing.observe_missed_tick(order.captured_at_s, now_s))
        elif min(now_s - frame.captured_at_s, pacing.period_s) > _MAX_QUEUE_DELAY_S and not (
            self._frames or self._options.awaits_results
        ):
            self._send_schedule(pacing.restart_ticks(frame.captured_at_s + pacing.period_s))  # the clocks have drifted

    def _set_result(self, result: DetectionResult) -> None:
        def resolve_future() -> None:
            if self._results and not (future := self._results.popleft()).done():
                future.set_result(result)

        if not self._options.awaits_results:
            resolve_future()
            return
        # The time of the caller's next frame must not show how long these boxes took.
        self._outcome_at_s = self._message_at_s
        asyncio.get_running_loop().call_later(
            self._outcome_at_s + self._pacing.lead_s / 3 - time.monotonic(), resolve_future
        )

    async def _watch_link(self, reader: asyncio.Task[None]) -> None:
        """Count intervals, not time, so that a pause of both processes is not taken for a hang of the link."""
        silent_interval_count = 0
        while not (await asyncio.wait([reader], timeout=1))[0]:
            is_silent = (self._results or self._is_link_stalled) and time.monotonic() > self._message_at_s + 1
            silent_interval_count = silent_interval_count + 1 if is_silent else 0
            if self._options.plan is None and silent_interval_count > 1 + 2 * self._pacing.period_s:
                self._is_link_stalled = True  # live frames get local results until the next message
                self._processor.expire_pending_frames()
                self._match_frames()
            if silent_interval_count > _LINK_TIMEOUT_S:
                reader.cancel()
                raise DpsplitError(f"the device's link process has not answered for {_LINK_TIMEOUT_S} s")

    async def _read_link(self) -> None:
        try:
            async for message in self._link.read_messages():
                self._handle_message(message)
        except BaseException:
            while self._results:
                self._results.popleft().cancel()
            raise
        self._has_link_ended = True
        self._match_frames()

    def _handle_message(self, message: object) -> None:
        self._message_at_s, self._is_link_stalled = time.monotonic(), False
        match message:
            case transitions.EncodeFrame():
                self._orders.append(message)
                self._match_frames()
            case transitions.DeliverResult() if self._orders and message.tick_number >= self._orders[0].tick_number:
                self._early_outcomes[message.tick_number] = message
            case transitions.DeliverResult():
                self._processor.accept_outcome(message)
            case link_messages.TicksPaused():
                self._is_ticking = False
                self._match_frames()
            case link_messages.LinkOnline():
                self._refusal = message.error
                self._is_online.set()
            case link_messages.CheckModel():
                self._start_task(self._check_model(message.model))
            case link_messages.LoadCheckedModel():
                self._detector.load_model(self._checked_model)
            case link_messages.ComputeUpdate():
                self._start_task(self._compute_update(message))
            case link_messages.DiscardTrainingFrames():
                self._processor.discard_training_frames()
            case TrackedFrame() if self._options.on_feed_frame:
                self._options.on_feed_frame(message)
            case logging.LogRecord():
                logging.getLogger(message.name).handle(message)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)

    async def _check_model(self, model: Model) -> None:
        try:
            await asyncio.to_thread(self._detector.prepare_model, model)
        except DpsplitError as error:
            self._link.send_message(link_messages.ModelChecked(model.digest, error))
        else:
            self._checked_model = model
            self._link.send_message(link_messages.ModelChecked(model.digest, None))

    async def _compute_update(self, request: link_messages.ComputeUpdate) -> None:
        source = build_update_source(self._graphs, self._options.camera)
        timeout_s = request.due_at_s - time.monotonic()
        try:
            frames = self._processor.take_training_frames()
            update = await compute_update_in_child(source, request.model, frames, request.mechanism, timeout_s)
        except (DpsplitError, OSError) as error:
            _logger.warning("no update was computed within %.1f s: %r", timeout_s, error)
            return
        await asyncio.sleep(request.due_at_s - time.monotonic())
        self._link.send_message(link_messages.UpdateComputed(request.due_at_s, update))
