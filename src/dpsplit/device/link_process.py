"""The process that holds a camera's sockets, timers and noise. Its parent holds the frames.

It does not watch its parent's socket, because a server could time the wake-ups. It reads that socket at times of its
own schedule, and its writes never block.
"""

import asyncio
import collections
import contextlib
import gc
import logging
import math
import threading
import time
from dataclasses import dataclass

from dpsplit.clients.feed_client import FeedReader
from dpsplit.common.child_process import ParentConnection, pack_message
from dpsplit.common.errors import DpsplitError
from dpsplit.common.tasks import run_concurrently, wait_with_timeout
from dpsplit.configuration.deployment import Configuration
from dpsplit.device import link_messages, transitions
from dpsplit.device.driver import Driver
from dpsplit.device.frames import Camera, Reason
from dpsplit.device.jitter_selector import JitterSelector
from dpsplit.device.models import HeldModel
from dpsplit.device.offload_queue import NOISE_ALLOWANCE_S, RELEASE_OFFSET_S
from dpsplit.device.ticker import Ticker
from dpsplit.privacy.levels import LEVEL_COSTS
from dpsplit.privacy.release import create_release
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime

_POLL_INTERVAL_S = 0.02
# For this long before a release, the parent gets no message: the pixel work that it starts could delay the release.
_QUIET_INTERVAL_S = 0.008
# Orders a timer after the driver's timer for the same time.
_TIMER_MARGIN_S = 0.0001
_MAX_CAPACITY_WAIT_S, _MAX_SERVICE_START_DELAY_S = 10.0, 2.0
_MAX_FEED_START_DELAY_S = 5.0
_TRANSIENT_REASONS = (Reason.STARTING, Reason.EDGE_UNREACHABLE, Reason.BUDGET_UNAVAILABLE)

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class LinkOptions:
    configuration: Configuration
    device_id: str
    camera: Camera
    home_edge: str
    held: HeldModel
    reads_feed: bool
    log_level: int


def run_link(parent: ParentConnection, options: LinkOptions) -> None:
    async def run_process() -> None:
        parent.socket.setblocking(False)
        await _LinkProcess(parent, options).run()

    create_release(None, cost=LEVEL_COSTS[0], layout=options.held.model.spec.layout)  # a first call is slow
    gc.freeze()
    with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(JitterSelector())) as runner:
        runner.run(run_process())


class _ParentWriter(logging.Handler):
    """Sends messages and log records to the parent. What does not fit the socket waits for the next call."""

    def __init__(self, parent: ParentConnection) -> None:
        super().__init__()
        self._socket = parent.socket
        self._backlog = bytearray()
        self._backlog_lock = threading.RLock()  # the threads that write files log too
        self._release_times_s: collections.deque[float] = collections.deque()

    def emit(self, record: logging.LogRecord) -> None:
        self.send_message(logging.LogRecord(record.name, record.levelno, "", 0, self.format(record), None, None))

    def send_message(self, message: object) -> None:
        with self._backlog_lock:
            self._backlog += pack_message(message)
        self.send_backlog()

    def pause_before_release(self, release_at_s: float) -> None:
        """Queue the messages of the `_QUIET_INTERVAL_S` before `release_at_s`, and send them after the release."""

        def resume_sending() -> None:
            self._release_times_s.popleft()
            self.flush_backlog()

        self._release_times_s.append(release_at_s)
        asyncio.get_running_loop().call_at(release_at_s + _TIMER_MARGIN_S, resume_sending)

    def send_backlog(self) -> None:
        if not self._release_times_s or time.monotonic() < self._release_times_s[0] - _QUIET_INTERVAL_S:
            self.flush_backlog()

    def flush_backlog(self) -> None:
        with self._backlog_lock, contextlib.suppress(BlockingIOError, ConnectionError):
            while self._backlog:
                del self._backlog[: self._socket.send(self._backlog)]


class _LinkProcess:
    """Issues the ticks, and holds each frame's cells back until a fixed time before its release."""

    def __init__(self, parent: ParentConnection, options: LinkOptions) -> None:
        self._parent = parent
        self._writer = _ParentWriter(parent)
        logging.basicConfig(level=options.log_level, handlers=[self._writer], format="%(message)s")
        self._options = options
        self._loop = asyncio.get_running_loop()
        self._runtime = Runtime(options.configuration, Role.DEVICE, options.device_id)
        self._driver = Driver(
            self._runtime,
            options.camera,
            options.held,
            home_edge=options.home_edge,
            send_message=self._send_message,
            read_messages=self._read_messages,
        )
        self._ticker = Ticker(
            options.camera.plan,
            wall_offset_s=time.time() - time.monotonic(),
            is_real_time=not options.camera.is_recording,
        )
        self._feed = FeedReader(self._runtime) if options.reads_feed else None
        self._answers: dict[int, transitions.FrameEncoded] = {}
        self._due_answers: collections.deque[tuple[float, int]] = collections.deque()
        self._has_outcome = asyncio.Event()
        self._last_served_release: tuple[int, int] | None = None
        self._capacity_timeout_s = _MAX_CAPACITY_WAIT_S if options.camera.is_recording else _MAX_SERVICE_START_DELAY_S
        self._is_stopping = False

    async def run(self) -> None:
        tasks = [asyncio.create_task(coroutine) for coroutine in (self._run_driver(), self._report_online_state())]
        if self._feed:
            tasks.append(asyncio.create_task(self._feed.run(self._writer.send_message)))

        async def run_source() -> None:
            await self._issue_ticks()
            await self._wait_for_outcomes()
            if self._feed and self._last_served_release:
                await self._feed.wait_for_frame(*self._last_served_release)
            for task in tasks:
                task.cancel()

        try:
            await run_concurrently(run_source(), *(asyncio.wait_for(task, None) for task in tasks))
            await self._driver.close_incarnation()
        finally:
            await self._runtime.client.close()
            self._parent.socket.setblocking(True)
            self._writer.flush_backlog()

    async def _run_driver(self) -> None:
        """Open no session before the edges forward this camera's frames, since the feed would lack the first ones."""
        if self._feed:
            with contextlib.suppress(DpsplitError):  # `_report_online_state` reports it
                await wait_with_timeout(self._feed.start(), _MAX_FEED_START_DELAY_S)
        await self._driver.run()

    def _send_message(self, message: object) -> None:
        self._writer.send_message(message)
        if isinstance(message, transitions.EncodeFrame) and message.release_cost:
            self._answers[message.tick_number] = transitions.FrameEncoded(message.tick_number, None)
            due_at_s = message.captured_at_s + RELEASE_OFFSET_S - NOISE_ALLOWANCE_S
            self._due_answers.append((due_at_s, message.tick_number))
            self._loop.call_at(due_at_s, self._collect_answers, due_at_s)
            self._writer.pause_before_release(message.captured_at_s + RELEASE_OFFSET_S)
        elif isinstance(message, transitions.DeliverResult):
            self._has_outcome.set()
            if message.reports_miss:
                self._ticker.observe_reported_miss(message.tick_number)
            if message.sequence is not None:
                self._ticker.observe_statuses(message.statuses, message.sequence, message.tick_number)
            if message.is_served and message.sequence is not None:
                self._last_served_release = message.incarnation, message.sequence

    def _collect_answers(self, due_at_s: float) -> None:
        """After a stall of this process, several are due, and the next timer sends all their releases."""
        self._read_messages()
        while self._due_answers and self._due_answers[0][0] <= max(due_at_s, time.monotonic()):
            self._driver.handle_input(self._answers.pop(self._due_answers.popleft()[1]))

    def _read_messages(self) -> None:
        self._writer.send_backlog()
        for message in self._parent.read_messages(is_blocking=False):
            match message:
                case transitions.FrameEncoded():
                    self._ticker.record_encoded_frame(time.monotonic())
                    if message.tick_number in self._answers:
                        self._answers[message.tick_number] = message
                case link_messages.StartTicks():
                    self._ticker.start_ticks(message)
                case link_messages.StopTicks():
                    self._is_stopping = True
                case _:
                    self._driver.handle_message(message)
        self._is_stopping |= self._parent.is_closed

    async def _report_online_state(self) -> None:
        try:
            await self._driver.wait_until_online()
            if self._feed:
                await self._feed.start()
        except DpsplitError as error:
            self._writer.send_message(link_messages.LinkOnline(error))
        else:
            self._writer.send_message(link_messages.LinkOnline(None))

    async def _issue_ticks(self) -> None:
        ticker = self._ticker
        while not (self._is_stopping or ticker.is_finished):
            request_at_s = ticker.request_at_s
            await asyncio.sleep(_POLL_INTERVAL_S if request_at_s == math.inf else request_at_s - time.monotonic())
            self._read_messages()
            if self._is_stopping or request_at_s == math.inf or ticker.request_at_s != request_at_s:
                continue
            if self._options.camera.plan is not None:
                await self._wait_for_capacity(ticker.next_frame_index)
            ticker.observe_wall_offset(time.time() - time.monotonic())
            if (tick := ticker.take_tick(time.monotonic())) is None:
                self._writer.send_message(link_messages.TicksPaused())
                continue
            self._driver.handle_input(tick)
            if self._options.camera.awaits_results:
                # An edge could otherwise delay its reply until the boxes' decoding time decides the next tick.
                await self._wait_for_outcomes()
                self._read_messages()
                ticker.delay_request(time.monotonic())

    async def _wait_for_outcomes(self) -> None:
        while self._driver.machine.has_pending_ticks:
            self._has_outcome.clear()
            await self._has_outcome.wait()

    async def _wait_for_capacity(self, frame_index: int) -> None:
        """Delay a recording until a transient obstacle to offloading has passed. A service delays only its start."""
        self._driver.handle_input(transitions.FrameExpected(frame_index))
        timeout_at_s = time.monotonic() + self._capacity_timeout_s
        while self._driver.machine.find_local_reason(frame_index) in _TRANSIENT_REASONS and not self._is_stopping:
            if time.monotonic() >= timeout_at_s:
                self._capacity_timeout_s = 0  # an outage delays the source once, not at every frame
                return
            await asyncio.sleep(_POLL_INTERVAL_S)
            self._read_messages()
        self._capacity_timeout_s = _MAX_CAPACITY_WAIT_S if self._options.camera.is_recording else 0
