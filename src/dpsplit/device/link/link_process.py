"""The process that holds the cameras' sockets, timers and noise. Its parent holds the frames.

It does not watch its parent's socket, because a server could time the wake-ups. It reads that socket at times of its
own schedule, and its writes never block.
"""

import asyncio
import contextlib
import contextvars
import functools
import gc
import heapq
import logging
import sys
import threading
import time
from dataclasses import dataclass

from dpsplit.common.child_process import ParentConnection, describe_failure, pack_message
from dpsplit.common.errors import DpsplitError
from dpsplit.common.tasks import run_concurrently, wait_with_timeout
from dpsplit.configuration.deployment import Configuration
from dpsplit.counts.clients.feed_client import FeedReader
from dpsplit.device import link_messages
from dpsplit.device.frames import Camera
from dpsplit.device.link.grant_advance import advance_grant
from dpsplit.device.link.jitter_selector import MAX_WAKE_DELAY_S, JitterSelector
from dpsplit.device.link.models import HeldModel
from dpsplit.device.link.slot_runner import LinkPort, SlotRunner, build_schedule
from dpsplit.device.priority import LINK_PRIORITY, THREAD_SWITCH_INTERVAL_S, request_real_time_priority
from dpsplit.privacy.levels import LEVEL_COSTS
from dpsplit.privacy.release import create_release
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime

_POLL_INTERVAL_S = 0.02  # while a message can start a slot
_ALIVE_INTERVAL_S = 0.5  # between two messages that only show that the link runs
_NOISE_TIME_S = 0.001  # from the latest wake-up for a slot to its release
# Pixel work cannot delay a link with real-time priority, but it still takes the link's caches.
_REAL_TIME_WAKE_DELAY_S = 0.0005
# Without that priority, the parent gets no message for this long before a release, since it could start pixel work.
_QUIET_INTERVAL_S = 0.008
_TIMER_MARGIN_S = 0.0001  # orders a timer after the driver's timer for the same time
_MAX_FEED_START_DELAY_S = 5.0

# Names the camera in the log records of its tasks and timers, if the process runs several.
_log_prefix = contextvars.ContextVar("log_prefix", default="")


@dataclass(frozen=True, kw_only=True)
class OpenCamera:
    """The first message of a camera's run."""

    configuration: Configuration
    device_id: str
    camera: Camera
    home_edge: str
    held: HeldModel
    reads_feed: bool
    log_prefix: str


def run_link(parent: ParentConnection, log_level: int) -> None:
    async def run_process() -> None:
        parent.socket.setblocking(False)
        writer = _ParentWriter(parent, quiet_interval_s=0 if is_real_time else _QUIET_INTERVAL_S)
        logging.basicConfig(level=log_level, handlers=[writer], format="%(message)s")
        await _LinkProcess(parent, writer, noise_allowance_s=wake_delay_s + _NOISE_TIME_S).run()

    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    is_real_time = request_real_time_priority(LINK_PRIORITY)
    wake_delay_s = _REAL_TIME_WAKE_DELAY_S if is_real_time else MAX_WAKE_DELAY_S
    with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(JitterSelector(wake_delay_s))) as runner:
        runner.run(run_process())


class _ParentWriter(logging.Handler):
    """Sends messages and log records to the parent. What does not fit the socket waits for the next call."""

    def __init__(self, parent: ParentConnection, *, quiet_interval_s: float) -> None:
        super().__init__()
        self._socket = parent.socket
        self._quiet_interval_s = quiet_interval_s
        self._backlog = bytearray()
        self._deferred_content = b""
        self._backlog_lock = threading.RLock()  # the threads that write files log too
        self._due_times_s: list[float] = []  # a heap of the releases that are noised and have not left
        self.next_release_s = float("inf")  # of the next slot of any camera

    def emit(self, record: logging.LogRecord) -> None:
        text = _log_prefix.get() + self.format(record)
        self.send_message(None, logging.LogRecord(record.name, record.levelno, "", 0, text, None, None))

    @property
    def has_due_release(self) -> bool:
        return bool(self._due_times_s)

    def send_message(self, camera_number: int | None, message: object) -> None:
        with self._backlog_lock:
            self._backlog += self._deferred_content + pack_message((camera_number, message))
            self._deferred_content = b""
        if not self.has_due_release and time.monotonic() < self.next_release_s - self._quiet_interval_s:
            self.flush_backlog()

    def defer_message(self, camera_number: int, message: object) -> None:
        """Send `message` before the next one, deferred or not."""
        with self._backlog_lock:
            self._backlog += self._deferred_content
            self._deferred_content = pack_message((camera_number, message))

    def pause_until_release(self, release_at_s: float) -> None:
        """Queue the messages until the release of that time has left."""
        heapq.heappush(self._due_times_s, release_at_s)
        asyncio.get_running_loop().call_at(release_at_s + _TIMER_MARGIN_S, self._resume_sending)

    def flush_backlog(self) -> None:
        with self._backlog_lock, contextlib.suppress(BlockingIOError, ConnectionError):
            while self._backlog:
                del self._backlog[: self._socket.send(self._backlog)]

    def _resume_sending(self) -> None:
        heapq.heappop(self._due_times_s)
        self.flush_backlog()


class _LinkProcess:
    """Runs cameras until the parent closes its socket."""

    def __init__(self, parent: ParentConnection, writer: _ParentWriter, *, noise_allowance_s: float) -> None:
        self._parent = parent
        self._writer = writer
        self._noise_allowance_s = noise_allowance_s
        self._runners: dict[int, SlotRunner] = {}
        self._tasks = asyncio.TaskGroup()

    async def run(self) -> None:
        try:
            async with self._tasks:
                await self._poll_messages()
                for runner in self._runners.values():
                    runner.handle_message(link_messages.CloseCamera())
        except ExceptionGroup as group:
            raise group.exceptions[0] from None
        finally:
            self._parent.socket.setblocking(True)
            self._writer.flush_backlog()

    async def _poll_messages(self) -> None:
        """Each slot reads the messages too. Near a release none is read, since its size would delay that release."""
        alive_at_s = 0.0
        while not self._parent.is_closed:
            if not self._writer.has_due_release and self._find_next_slot_s() > time.monotonic() + _NOISE_TIME_S:
                self._read_messages()
            if time.monotonic() >= alive_at_s:
                alive_at_s = time.monotonic() + _ALIVE_INTERVAL_S
                self._send_message(None, None)
            is_periodic = self._runners and all(runner.has_periodic_slots for runner in self._runners.values())
            await asyncio.sleep(_ALIVE_INTERVAL_S if is_periodic else _POLL_INTERVAL_S)

    def _send_message(self, camera_number: int | None, message: object) -> None:
        self._writer.next_release_s = self._find_next_slot_s() + self._noise_allowance_s
        self._writer.send_message(camera_number, message)

    def _find_next_slot_s(self) -> float:
        return min((runner.timer_s for runner in self._runners.values()), default=float("inf"))

    def _pad_clean_work(self, start_s: float) -> None:
        """Block the loop for a fixed time. Another camera's release may be due, and must not show these cells' cost."""
        if len(self._runners) > 1:
            time.sleep(max(start_s + _NOISE_TIME_S - time.monotonic(), 0))

    def _read_messages(self) -> None:
        for number, message in self._parent.read_messages(is_blocking=False):
            if type(message) is OpenCamera:
                contextvars.Context().run(self._open_camera, number, message)
            elif number in self._runners:
                self._runners[number].handle_message(message)

    def _open_camera(self, number: int, options: OpenCamera) -> None:
        _log_prefix.set(options.log_prefix)
        try:
            self._start_camera(number, options)
        except DpsplitError as error:
            self._send_message(number, link_messages.CameraClosed(error))

    def _start_camera(self, number: int, options: OpenCamera) -> None:
        create_release(None, cost=LEVEL_COSTS[0], layout=options.held.model.spec.layout)  # a first call is slow
        runtime = Runtime(options.configuration, Role.DEVICE, options.device_id)
        port = LinkPort(
            functools.partial(self._send_message, number),
            functools.partial(self._writer.defer_message, number),
            self._read_messages,
            self._noise_allowance_s,
            self._writer.pause_until_release,
            self._pad_clean_work,
        )
        schedule = build_schedule(options.camera)
        runner = SlotRunner(runtime, options.camera, options.held, schedule, port, home_edge=options.home_edge)
        self._runners[number] = runner
        self._tasks.create_task(self._run_camera(number, runtime, FeedReader(runtime) if options.reads_feed else None))
        gc.freeze()  # a full collection would delay the releases

    async def _run_camera(self, number: int, runtime: Runtime, feed: FeedReader | None) -> None:
        async def run_driver() -> None:
            """Open no session before the edges forward this camera's frames, or the feed would lack the first ones."""
            if feed:
                with contextlib.suppress(DpsplitError):  # `report_online_state` reports it
                    await wait_with_timeout(feed.start(), _MAX_FEED_START_DELAY_S)
            await runner.driver.run()

        async def report_online_state() -> None:
            try:
                await runner.driver.wait_until_online()
                if feed:
                    await feed.start()
            except DpsplitError as error:
                send_message(link_messages.LinkOnline(error))
            else:
                send_message(link_messages.LinkOnline(None))

        async def run_slots() -> None:
            await runner.wait_until_finished()
            if feed and runner.last_served_release:
                await feed.wait_for_frame(*runner.last_served_release)
            for task in tasks:
                task.cancel()

        runner = self._runners[number]
        send_message = functools.partial(self._send_message, number)
        tasks = [asyncio.create_task(run_driver()), asyncio.create_task(report_online_state())]
        if feed:
            tasks.append(asyncio.create_task(feed.run(send_message)))
        if runner.is_live_stream:
            advance = advance_grant(
                runner.driver.machine.budget,
                runtime.data_directory,
                is_served=lambda: runner.last_served_release is not None,
                request_reservation=runner.driver.request_reservation,
            )
            tasks.append(asyncio.create_task(advance))
        failure = None
        try:
            await run_concurrently(run_slots(), *(asyncio.wait_for(task, None) for task in tasks))
            await runner.driver.close_incarnation()
        except Exception as error:  # it ends this camera only
            failure = describe_failure(error)
        finally:
            del self._runners[number]
            runner.handle_message(link_messages.CloseCamera())
            await runtime.client.close()
        send_message(link_messages.CameraClosed(failure))
