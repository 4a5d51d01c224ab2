"""A device behind a real camera. This process does the pixel work, and its link process talks to the servers."""

import asyncio
import collections
import contextlib
import logging
import math
import time
from collections.abc import Callable, Coroutine
from typing import Any

import numpy as np

from dpsplit.common.child_process import ChildProcess, start_child
from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.tasks import run_concurrently, wait_with_timeout
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import INPUT_SCALE
from dpsplit.detector.graphs import load_graphs
from dpsplit.device import link_messages
from dpsplit.device.camera_state import CameraStateMachine, SourceKind
from dpsplit.device.driver import lock_device_key
from dpsplit.device.frames import Camera, DetectionResult, Frame
from dpsplit.device.link_process import LinkOptions, run_link
from dpsplit.device.model_work import ModelWork
from dpsplit.device.models import load_first_model
from dpsplit.device.pacing import CALL_LEAD_S, LIVE_REQUEST_LEAD_S, MIN_LIVE_LEAD_S, RECORDED_LEAD_TICK_COUNT, Pacing
from dpsplit.device.ticker import MIN_PERIOD_S
from dpsplit.protocol.feed_messages import TrackedFrame
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime

_ONLINE_TIMEOUT_S = 20
_STOP_TIMEOUT_S = 15
_LINK_TIMEOUT_S = 60
_BENCHMARK_FRAME_COUNT = 12
_DECODING_ALLOWANCE_PER_PIXEL_S = 1e-8
_MAX_LEAD_PERIOD_S = 0.25  # a longer lead would hold so many unsent releases that a slow file could not renew its grant

_logger = logging.getLogger(__name__)


class CameraDevice:
    """Connects a `CameraStateMachine` to the link process and to the callers that await results."""

    _link: ChildProcess

    def __init__(
        self,
        runtime: Runtime,
        camera: Camera,
        edge_name: str | None = None,
        on_feed_frame: Callable[[TrackedFrame], None] | None = None,
    ) -> None:
        configuration, view = runtime.configuration, camera.view
        edge_names = [edge.name for edge in configuration.edges]
        if edge_name is None and len(edge_names) > 1:
            raise InvalidInputError(f"name the edge of this device's district, one of {edge_names}")
        self._home_edge = configuration.get_endpoint(Role.EDGE, edge_name or edge_names[0]).name
        self._runtime = runtime
        self._camera = camera
        self._on_feed_frame = on_feed_frame
        self._graphs = graphs = load_graphs(configuration.model.graph_directory)
        self._first_model, detector = load_first_model(runtime, lambda model: CameraDetector(graphs, model, view))
        self._pacing = self._build_pacing()
        live_kind = SourceKind.CALLS if camera.awaits_results else SourceKind.LIVE
        self._machine = CameraStateMachine(
            detector,
            configuration.privacy.build_profile(),
            self._pacing,
            live_kind if camera.plan is None else SourceKind.FILE,
            send_message=lambda message: self._link.send_message(message),
            on_result=self._set_result,
            get_time_s=time.monotonic,
            is_recording=camera.is_recording and (camera.plan is not None or camera.awaits_results),  # else a stream
        )
        self._model_work = ModelWork(self._machine, graphs, camera)
        self._results: collections.deque[asyncio.Future[DetectionResult]] = collections.deque()
        self._has_no_frames = asyncio.Event()
        self._is_online = asyncio.Event()
        self._has_asked_accountant = self._has_accountant = False
        self._refusal: DpsplitError | None = None
        self._message_at_s = self._submitted_at_s = self._expired_at_s = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._timer_s = math.inf

    async def run_with_producer(self, coroutine: Coroutine[Any, Any, object]) -> None:
        """Run the device until `coroutine`, which submits the frames, ends."""
        options = LinkOptions(
            configuration=self._runtime.configuration,
            device_id=self._runtime.name,
            camera=self._camera,
            home_edge=self._home_edge,
            held=self._first_model,
            reads_feed=self._on_feed_frame is not None,
            log_level=_logger.getEffectiveLevel(),
        )

        async def run_producer() -> None:
            try:
                await coroutine
            finally:
                self._link.send_message(link_messages.StopTicks())
                await asyncio.wait([reader], timeout=_STOP_TIMEOUT_S)
                for task in (tasks := [reader, *self._model_work.tasks]):
                    task.cancel()
                await asyncio.wait(tasks)

        with contextlib.closing(coroutine), lock_device_key(self._runtime):
            async with start_child(run_link, options) as self._link:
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

    def hold_ticks(self) -> None:
        self._machine.hold_ticks()

    def poll_accountant(self) -> bool:
        """Return whether an accountant has answered since the first call, so that a new run would get a grant."""
        if not self._has_asked_accountant:
            self._has_asked_accountant = True
            self._link.send_message(link_messages.RenewGrant())
        return self._has_accountant

    async def submit_frame(self, frame: Frame) -> asyncio.Future[DetectionResult]:
        """Queue a frame, whose `captured_at_s` is the present time. A recording's frame first waits for the last."""
        if self._camera.plan is not None and self._machine.has_queued_frames:
            self._has_no_frames.clear()
            await self._has_no_frames.wait()
        self._results.append(result := asyncio.get_running_loop().create_future())
        self._submitted_at_s = time.monotonic()
        self._machine.submit_frame(frame)
        self._set_timer()
        return result

    def _set_timer(self) -> None:
        """The deadline is kept in this process, so that it holds while the link process stalls."""

        def expire_frames() -> None:
            self._expired_at_s, self._timer_s = time.monotonic(), math.inf
            self._machine.expire_frames(max(timer_s, self._expired_at_s))
            self._set_timer()

        if (timer_s := self._machine.timer_s) < self._timer_s:
            if self._timer:
                self._timer.cancel()
            self._timer_s = timer_s
            self._timer = asyncio.get_running_loop().call_later(timer_s - time.monotonic(), expire_frames)

    def _build_pacing(self) -> Pacing:
        """Suit the schedule to the board's speed and load, which are measured on a synthetic image."""
        view = self._camera.view
        detector, letterbox, fps = CameraDetector(self._graphs, self._first_model.model, view), view.letterbox, view.fps
        image, durations_s = np.full((letterbox.source_height, letterbox.source_width, 3), 100, np.uint8), []
        for index in range(2 + _BENCHMARK_FRAME_COUNT):
            start_s = time.monotonic()
            observation = detector.observe_frame(letterbox.resize_image(image, INPUT_SCALE), timestamp_s=index / fps)
            detector.decode_result(observation, None)
            durations_s.append(time.monotonic() - start_s)
        allowance_s = 2 * float(np.mean(durations_s[2:]))
        if self._camera.plan is None:
            min_lead_s = CALL_LEAD_S if self._camera.awaits_results else MIN_LIVE_LEAD_S
            lead_s = min(max(min_lead_s, allowance_s), LIVE_REQUEST_LEAD_S / 2)
            request_lead_s = lead_s if self._camera.awaits_results else LIVE_REQUEST_LEAD_S
            return Pacing(period_s=1 / fps, lead_s=lead_s, min_request_lead_s=request_lead_s)
        min_period_s = MIN_PERIOD_S if self._camera.is_recording else max(MIN_PERIOD_S, 1 / fps)
        work_s = allowance_s + _DECODING_ALLOWANCE_PER_PIXEL_S * image[..., 0].size
        lead_s = RECORDED_LEAD_TICK_COUNT * max(min(min_period_s, _MAX_LEAD_PERIOD_S), work_s)
        return Pacing(period_s=max(min_period_s, work_s), lead_s=lead_s)

    def _set_result(self, result: DetectionResult) -> None:
        def resolve_future() -> None:
            if self._results and not (future := self._results.popleft()).done():
                future.set_result(result)

        if not self._camera.awaits_results:
            resolve_future()
            return
        # The time of the caller's next frame must not show how long these boxes took.
        asyncio.get_running_loop().call_later(
            max(self._message_at_s, self._expired_at_s) + self._pacing.lead_s / 3 - time.monotonic(), resolve_future
        )

    async def _watch_link(self, reader: asyncio.Task[None]) -> None:
        """Count intervals, not time, so that a pause of both processes is not taken for a hang of the link."""
        silent_interval_count = 0
        while not (await asyncio.wait([reader], timeout=1))[0]:
            is_awaited = self._results or self._machine.is_link_silent or self._submitted_at_s > self._message_at_s
            is_silent = is_awaited and time.monotonic() > self._message_at_s + 1
            silent_interval_count = silent_interval_count + 1 if is_silent else 0
            if self._camera.plan is None and silent_interval_count > 1 + 2 * self._pacing.period_s:
                self._machine.handle_silence(has_link_ended=False)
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
        self._machine.handle_silence(has_link_ended=True)
        self._has_no_frames.set()

    def _handle_message(self, message: object) -> None:
        self._message_at_s = time.monotonic()
        self._machine.handle_message(message)
        self._set_timer()
        self._model_work.handle_message(message)
        if not self._machine.has_queued_frames:
            self._has_no_frames.set()
        match message:
            case link_messages.LinkOnline():
                self._refusal = message.error
                self._is_online.set()
            case link_messages.GrantRenewed():
                self._has_accountant = True
            case TrackedFrame() if self._on_feed_frame:
                self._on_feed_frame(message)
            case logging.LogRecord():
                logging.getLogger(message.name).handle(message)
