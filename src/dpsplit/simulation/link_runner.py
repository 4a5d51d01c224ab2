"""Runs the links of one process's precomputed devices in batches, each event at its own time.

A device does not see how late its process is: its clock shows the time of the slot, the reply or the timer, and
`SharedSocket` subtracts the lag from the simulated round trip. A lag beyond that round trip lengthens it. A slot that
lags by more than `max_lag_s` is skipped, and a timer runs at most that long ago.

The interpreter takes the events that compiled code leaves to it from a queue, for a limited time per batch. Devices
with a fault therefore lag by themselves, and do not delay the healthy ones of their process.
"""

import asyncio
import bisect
import collections
import math
import time
from collections.abc import Sequence
from typing import Any

import numpy as np

from dpsplit.device.device import RELEASE_WAIT_S
from dpsplit.device.transitions import TimerExpired
from dpsplit.flat_objects import get_address
from dpsplit.privacy.levels import MAX_CELL_COUNT
from dpsplit.simulation import compiled_links, shared_socket
from dpsplit.simulation.compiled_links import EXIT_DTYPE, CompiledLinks, Exit
from dpsplit.simulation.fault_table import FaultTable
from dpsplit.simulation.precomputed import LayoutTable
from dpsplit.simulation.precomputed_devices import EventClock, PrecomputedDevice
from dpsplit.simulation.recorded_events import LagMeasured
from dpsplit.simulation.scenario import NetworkSettings
from dpsplit.simulation.shared_socket import MAX_PLAINTEXT_BYTES, SharedSocket
from dpsplit.simulation.simulated_camera import MAX_LAG_S

_MAX_EXIT_COUNT = 256
_MAX_INTERPRETER_TIME_S = 0.005  # per batch
_MIN_TIMEOUT_MARGIN_S = 0.01  # above the longest round trip
_MIN_LAG_LIMIT_S = 0.04
_MAX_RETRY_COUNT = 32  # after one stall
_LAG_REPORT_INTERVAL_S = 5.0
_TIMER_EXPIRED = TimerExpired()


def choose_max_lag_s(network: NetworkSettings, frame_rate: float) -> float:
    """Return how late a process of `frame_rate` may start a slot.

    A release that leaves after its session's timeout is sent again, by the interpreter. A dense process allows few of
    those, since their cost would delay the next ones as much.
    """
    timeout_s = (network.round_trip_ms + network.jitter_ms) / 1000 + _MIN_TIMEOUT_MARGIN_S
    return min(MAX_LAG_S, max(_MIN_LAG_LIMIT_S, timeout_s) + _MAX_RETRY_COUNT / frame_rate)


def compile_kernels() -> None:
    """Call this before the fork, so that all processes share the machine code."""
    for kernel in (compiled_links.run_events, shared_socket.send_requests):
        kernel.compile("(int64,)")  # type: ignore[union-attr]


class LinkRunner:
    """The devices must have one frame rate, and be in the order of their phases."""

    def __init__(
        self,
        devices: Sequence[PrecomputedDevice],
        socket: SharedSocket,
        clock: EventClock,
        *,
        layout: LayoutTable,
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
        self._phases_s = [device.plan.phase_s for device in devices]
        self._completion = asyncio.Event()
        self._queue: collections.deque[PrecomputedDevice] = collections.deque()
        self._urgent_queue: collections.deque[PrecomputedDevice] = collections.deque()  # those with a slot to send
        self._interpreted_slot_count = 0
        self._longest_lag_s = 0.0
        self._lag_reported_at_s = time.monotonic()
        links = self._links = CompiledLinks()
        links.devices = [device.compiled for device in devices]
        links.timers_s = np.full(len(devices), math.inf)
        links.socket = socket
        links.horizon_s = clock.horizon_s
        links.layout = layout
        links.fault_values = table.values
        links.fault_index = table.locate_link_fault_count(row)
        links.fps = devices[0].plan.fps
        links.release_wait_s = RELEASE_WAIT_S
        links.exits = np.zeros(_MAX_EXIT_COUNT, EXIT_DTYPE)
        links.exit_contents = np.zeros((_MAX_EXIT_COUNT, MAX_PLAINTEXT_BYTES), np.uint8)
        links.exit_cells = np.zeros((_MAX_EXIT_COUNT, MAX_CELL_COUNT), np.int32)

    async def run_batches(self, interval_s: float, offset_s: float) -> None:
        """Run a batch at `offset_s` plus each multiple of `interval_s`, until cancelled."""
        loop = asyncio.get_running_loop()
        failure = loop.create_future()
        timer: asyncio.Handle

        def handle_timer() -> None:
            nonlocal timer
            try:
                self.run_batch(time.monotonic())
            except Exception as error:
                failure.set_exception(error)
            else:  # the event loop rounds a delay to milliseconds, so a timer can expire early
                delay_s = interval_s - (time.monotonic() - offset_s + interval_s / 4) % interval_s + interval_s / 4
                timer = loop.call_later(0 if self._queue else delay_s, handle_timer)

        timer = loop.call_soon(handle_timer)
        try:
            await failure
        finally:
            timer.cancel()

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
            self._longest_lag_s = max(self._longest_lag_s, now_s - links.horizon_s)
        links.horizon_s = now_s
        links.min_timer_s = now_s - self._max_lag_s
        if links.get_slot_time_s() < links.min_timer_s:
            self._skip_slots_before(links.min_timer_s)
        self._socket.change_address(int(self._table.address_numbers[self._row]))
        self._socket.index_channels()
        self._return_devices()
        is_complete = False
        while not is_complete:
            is_complete = compiled_links.run_events(get_address(links))
            if links.exit_count:
                self._queue_exits()
        self._clock.horizon_s = now_s
        if self._queue:
            self._interpret_events(time.monotonic() + _MAX_INTERPRETER_TIME_S)
        self._table.offloaded_counts[self._row] += links.offloaded_count
        links.offloaded_count = 0
        if links.end_slot_number and links.slot_number >= links.end_slot_number and not self._queue:
            self._completion.set()
        elif links.end_slot_number and now_s > self._lag_reported_at_s + _LAG_REPORT_INTERVAL_S:
            self._lag_reported_at_s = now_s
            self._report_lag()

    def _return_devices(self) -> None:
        for device in self._clock.interpreted_devices.values():
            if not device.queued_events:
                self._links.timers_s[device.compiled.index] = device.driver.machine.timer_s
                device.return_link(self._links.layout.layout)
        self._clock.interpreted_devices.clear()

    def _queue_exits(self) -> None:
        links = self._links
        for index, (kind, device_index, time_s, value, size) in enumerate(links.exits[: links.exit_count].tolist()):
            device = self._devices[device_index]
            if kind <= Exit.REPLY:
                if not device.queued_events:
                    self._queue.append(device)
                if kind == Exit.SLOT:
                    self._urgent_queue.append(device)
                if kind == Exit.REPLY:
                    content = links.exit_contents[index, :size].tobytes()
                    device.queued_events.append((kind, time_s, self._socket.channels[value], content))
                else:
                    device.queued_events.append((kind, time_s, value, b""))
            elif kind == Exit.SAMPLE:
                device.record_sample(value, links.exit_contents[index, :size].tobytes(), links.exit_cells[index])
            elif kind == Exit.SCAN:
                device.network.scan_message(links.exit_contents[index, :size].tobytes(), "a datagram")
            elif kind == Exit.RESERVE:
                device.driver.request_reservation()
            elif device.compiled.writer.is_near_end:
                device.compiled.writer.move_window()

    def _interpret_events(self, end_s: float) -> None:
        """A device's turn takes all its events. One at a time, it would always have a next one, and never return."""
        while self._queue and time.monotonic() < end_s:
            device = (self._urgent_queue or self._queue).popleft()
            for event in device.queued_events:
                self._interpret_event(device, *event)
            device.queued_events.clear()
        self._clock.event_time_s = None
        self._socket.flush_messages()

    def _interpret_event(self, device: PrecomputedDevice, kind: int, time_s: float, value: Any, content: bytes) -> None:
        links = self._links
        machine = device.driver.machine
        device.take_link()
        while (timer_s := max(machine.timer_s, links.min_timer_s)) <= time_s:
            self._clock.event_time_s = max(timer_s, machine.now_s)
            device.driver.handle_input(_TIMER_EXPIRED)
        self._clock.event_time_s = max(time_s, machine.now_s)
        if kind == Exit.REPLY:
            value.on_message(content)
        elif kind == Exit.SLOT and time_s < links.min_timer_s:
            device.recorder.record_skipped_frames(value, 1)
        elif kind == Exit.SLOT:
            self._interpreted_slot_count += 1
            self._clock.event_time_s = max(self._clock.event_time_s, device.compiled.control_time_s)
            timestamp_s = links.get_timestamp_s(device.compiled, value)
            device.start_slot(value, timestamp_s, links.start_monotonic_s + timestamp_s)
        elif time_s < links.min_timer_s:  # the timer has waited too long in the queue, and must not wait there again
            self._clock.event_time_s = max(links.min_timer_s, machine.now_s)
            device.driver.handle_input(_TIMER_EXPIRED)

    def _report_lag(self) -> None:
        socket = self._socket
        self._devices[0].recorder.record_event(
            LagMeasured(
                socket.request_count,
                socket.delayed_count,
                socket.total_delay_s,
                self._longest_lag_s,
                self._interpreted_slot_count,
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
