"""Runs the links of one process's precomputed devices in batches, each event at its own time.

A device does not see how late its process is: its clock shows the time of the slot, the reply or the timer, and
`SharedSocket` subtracts the lag from the simulated round trip. A lag beyond that round trip lengthens it. After one
stall, a slot is skipped only if it lags by more than `MAX_STALL_S`. While batches keep lagging, the limit is
`max_lag_s`, which leaves the other slots time for their replies. A timer runs at most `max_lag_s` ago.

Procedure calls and rounds run as tasks of the event loop. A batch that is due precedes each step of a task, so a burst
of them delays no frame by more than one step.
"""

import asyncio
import bisect
import math
import time
from collections.abc import Callable, Coroutine
from typing import Any

from dpsplit.device.device import RELEASE_WAIT_S
from dpsplit.device.link.offload_queue import REPLY_TIMEOUT_S
from dpsplit.tools.simulation import compiled_links, shared_socket
from dpsplit.tools.simulation.compiled_links import CompiledLinks
from dpsplit.tools.simulation.fault_table import FaultTable
from dpsplit.tools.simulation.precomputed_devices import EventClock, PrecomputedDevice
from dpsplit.tools.simulation.recorded_events import LagMeasured
from dpsplit.tools.simulation.scenario import NetworkSettings
from dpsplit.tools.simulation.shared_socket import SharedSocket
from dpsplit.tools.simulation.simulated_camera import MAX_LAG_S

# A request that leaves later than this gets no timely reply from an edge that takes its usual p90.
MAX_STALL_S = REPLY_TIMEOUT_S - RELEASE_WAIT_S - 0.008
_MIN_TIMEOUT_MARGIN_S = 0.01  # above the longest round trip
_MIN_LAG_LIMIT_S = 0.04
_MAX_RETRY_COUNT = 32  # after one stall
_LAG_REPORT_INTERVAL_S = 5.0


def choose_max_lag_s(network: NetworkSettings, frame_rate: float) -> float:
    """Return how late a process of `frame_rate` may keep starting its slots.

    A release that leaves after its session's timeout is sent again. A dense process allows few of those, since their
    cost would delay the next ones as much.
    """
    timeout_s = (network.round_trip_ms + network.jitter_ms) / 1000 + _MIN_TIMEOUT_MARGIN_S
    return min(MAX_LAG_S, max(_MIN_LAG_LIMIT_S, timeout_s) + _MAX_RETRY_COUNT / frame_rate)


def compile_kernels() -> None:
    """Call this before the fork, so that all processes share the machine code."""
    for kernel in (compiled_links.run_events, shared_socket.send_requests):
        kernel.compile("(int64,)")  # type: ignore[union-attr]


class _HookedCoroutine(Coroutine[Any, Any, Any]):
    """Calls `before_step` whenever its task resumes."""

    __slots__ = ("_before_step", "_coroutine")

    def __init__(self, coroutine: Coroutine[Any, Any, Any], before_step: Callable[[], None]) -> None:
        self._coroutine = coroutine
        self._before_step = before_step

    def send(self, value: Any) -> Any:
        self._before_step()
        return self._coroutine.send(value)

    def throw(self, *arguments: Any) -> Any:
        self._before_step()
        try:
            return self._coroutine.throw(*arguments)
        finally:
            del arguments  # the exception's traceback refers to this frame

    def close(self) -> None:
        self._coroutine.close()

    def __await__(self) -> Any:
        return self._coroutine.__await__()


class LinkRunner:
    """The devices must have one frame rate, and be in the order of their phases."""

    def __init__(
        self,
        devices: list[PrecomputedDevice],
        socket: SharedSocket,
        clock: EventClock,
        *,
        table: FaultTable,
        row: int,
        max_lag_s: float,
    ) -> None:
        self._devices = devices
        self._socket = socket
        self._clock = clock
        self._table = table
        self._row = row
        self._max_lag_s = max_lag_s
        self._is_lagging = False  # in the previous batch
        self._phases_s = [device.plan.phase_s for device in devices]
        self._completion = asyncio.Event()
        self._longest_lag_s = 0.0
        self._lag_reported_at_s = time.monotonic()
        links = self._links = CompiledLinks()
        links.devices = devices
        links.clock = clock
        links.socket = socket
        links.fault_values = table.values
        links.fault_index = table.locate_link_fault_count(row)
        links.partition_index = table.locate_partition_count(row)
        links.fps = devices[0].plan.fps
        links.release_wait_s = RELEASE_WAIT_S

    async def run_batches(self, interval_s: float, offset_s: float) -> None:
        """Run a batch at `offset_s` plus each multiple of `interval_s`, until cancelled.

        Tasks that are created meanwhile get at least a quarter of an interval between two batches.
        """
        loop = asyncio.get_running_loop()
        failure = loop.create_future()
        timer: asyncio.Handle
        due_at_s = 0.0

        def run_due_batch() -> None:
            if time.monotonic() >= due_at_s:
                timer.cancel()
                handle_timer()

        def handle_timer() -> None:
            nonlocal timer, due_at_s
            due_at_s = math.inf
            try:
                self.run_batch(time.monotonic())
            except Exception as error:
                failure.set_exception(error)
            else:  # the event loop rounds a delay to milliseconds, so a timer can expire early
                now_s = time.monotonic()
                delay_s = interval_s - (now_s - offset_s + interval_s / 4) % interval_s + interval_s / 4
                due_at_s = now_s + delay_s
                timer = loop.call_later(delay_s, handle_timer)

        def create_task(loop: asyncio.AbstractEventLoop, coroutine: Any, **options: Any) -> asyncio.Task[Any]:
            return asyncio.Task(_HookedCoroutine(coroutine, run_due_batch), loop=loop, **options)

        timer = loop.call_soon(handle_timer)
        loop.set_task_factory(create_task)
        try:
            await failure
        finally:
            due_at_s = math.inf
            timer.cancel()
            loop.set_task_factory(None)

    async def run_slots(self, start_monotonic_s: float, duration_s: float) -> None:
        """Run from now until `duration_s`. Frames that were due while no process ran are not this run's."""
        self.schedule_slots(start_monotonic_s, duration_s, time.monotonic())
        try:
            await self._completion.wait()
        finally:
            self._skip_slots_before(time.monotonic())
            self._links.end_slot_number = 0
            self._report_lag()

    def schedule_slots(self, start_monotonic_s: float, duration_s: float, now_s: float) -> None:
        links = self._links
        self._socket.request_count = 0
        self._socket.delayed_count = 0
        self._socket.total_delay_s = 0
        links.start_monotonic_s = start_monotonic_s
        links.slot_number = self._count_slots_before(now_s - start_monotonic_s)
        links.end_slot_number = self._count_slots_before(duration_s)

    def run_batch(self, now_s: float) -> None:
        """Handle every event until `now_s`."""
        links = self._links
        if links.end_slot_number:
            self._longest_lag_s = max(self._longest_lag_s, now_s - self._clock.horizon_s)
        links.min_timer_s = now_s - self._max_lag_s
        min_slot_s = links.min_timer_s if self._is_lagging else now_s - MAX_STALL_S
        self._is_lagging = self._clock.horizon_s < links.min_timer_s
        if links.get_slot_time_s() < min_slot_s:
            self._skip_slots_before(min_slot_s)
        self._clock.horizon_s = now_s
        self._socket.change_address(int(self._table.address_numbers[self._row]))
        self._socket.index_channels()
        compiled_links.run_events(id(links))
        if links.end_slot_number and links.slot_number >= links.end_slot_number:
            self._completion.set()
        elif links.end_slot_number and now_s > self._lag_reported_at_s + _LAG_REPORT_INTERVAL_S:
            self._lag_reported_at_s = now_s
            self._report_lag()

    def _report_lag(self) -> None:
        socket = self._socket
        self._devices[0].recorder.record_event(
            LagMeasured(
                socket.request_count,
                socket.delayed_count,
                socket.total_delay_s,
                self._longest_lag_s,
            )
        )

    def _skip_slots_before(self, time_s: float) -> None:
        """Skip the slots whose releases were due before the monotonic `time_s`."""
        links = self._links
        end_number = self._count_slots_before(time_s - links.start_monotonic_s - RELEASE_WAIT_S)
        end_number = min(end_number, links.end_slot_number)
        device_count = len(self._devices)
        for number in range(links.slot_number, min(end_number, links.slot_number + device_count)):
            frame_index, position = divmod(number, device_count)
            self._devices[position].recorder.record_skipped_frames(
                frame_index, math.ceil((end_number - number) / device_count)
            )
        links.slot_number = max(links.slot_number, end_number)

    def _count_slots_before(self, timestamp_s: float) -> int:
        fps = self._links.fps
        frame_index = max(0, math.floor(timestamp_s * fps))
        return frame_index * len(self._devices) + bisect.bisect_left(self._phases_s, timestamp_s - frame_index / fps)
