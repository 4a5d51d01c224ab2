"""Runs one camera's slots in the link: it reads the cells that are there, and gives them to the driver."""

import asyncio
import contextvars
import math
import time
from collections.abc import Callable
from typing import NamedTuple

from dpsplit.device import link_messages
from dpsplit.device.frames import Camera, Reason
from dpsplit.device.link.driver import CallAt, Cancellable, Driver
from dpsplit.device.link.mailbox import FrameMailbox, can_carry_request
from dpsplit.device.link.models import HeldModel
from dpsplit.device.link.slot_schedules import (
    FILE_LOOKAHEAD_COUNT,
    CallSlots,
    FileSlots,
    LiveSlots,
    RequestReader,
    SlotSchedule,
)
from dpsplit.device.transitions import DeliverResult, FrameExpected, SlotDue
from dpsplit.privacy.release import CleanCells
from dpsplit.transport.runtime import Runtime

_MIN_CLOCK_STEP_S = 5.0  # a step of the headers' timestamps ends the edge's tracks
_MAX_DEFERRED_AGE_S = 0.12  # since the capture; a later `SlotStarted` could follow its frame's local result
_CAPACITY_POLL_INTERVAL_S = 0.02
_MAX_CAPACITY_WAIT_S = 10.0  # of a recording, for an obstacle to offloading to pass
_MAX_SERVICE_START_DELAY_S = 2.0
_TRANSIENT_REASONS = (Reason.STARTING, Reason.EDGE_UNREACHABLE, Reason.BUDGET_UNAVAILABLE)


class LinkPort(NamedTuple):
    """How a `SlotRunner` reaches the half of the device that holds the frames."""

    send_message: Callable[[object], None]
    defer_message: Callable[[object], None]  # sends it with the next one, which saves that half a wake-up
    read_messages: Callable[[], None]  # passes the queued messages to `SlotRunner.handle_message`
    # The cells are read this long before their release leaves, so that its time does not show what they were.
    noise_allowance_s: float
    announce_release: Callable[[float], None]  # takes the time of each release, as soon as it is known
    # Takes the time at which the link began to read a slot's messages and cells, once they are noised.
    finish_clean_work: Callable[[float], None] = lambda start_s: None


def build_schedule(camera: Camera) -> SlotSchedule:
    if camera.plan is not None:
        return FileSlots(camera.plan, is_real_time=not camera.is_recording)
    return CallSlots(1 / camera.view.fps) if camera.awaits_results else LiveSlots()


class SlotRunner:
    """Construct it inside an event loop, and keep `driver.run` running."""

    def __init__(
        self,
        runtime: Runtime,
        camera: Camera,
        held: HeldModel,
        schedule: SlotSchedule,
        port: LinkPort,
        *,
        home_edge: str,
        call_at: CallAt | None = None,
    ) -> None:
        self._schedule = schedule
        self._port = port
        self._is_recording = camera.is_recording
        self._call_at: CallAt = call_at or asyncio.get_running_loop().call_at
        self.driver = Driver(
            runtime,
            camera,
            held,
            home_edge=home_edge,
            send_message=self._forward_message,
            read_messages=port.read_messages,
            switch_model=self._switch_model,
            call_at=call_at,
        )
        self._machine = self.driver.machine
        self._mailbox = FrameMailbox(schedule, self._machine.budget.limits, is_recording=camera.is_recording)
        self._requests = RequestReader()
        self._timer: Cancellable | None = None
        self.timer_s = math.inf
        self.has_exact_times = False  # the slots have their frames' true captures, and headers their timestamps
        self._clock_offset_s = time.time() - time.monotonic()
        self._file_start: link_messages.StartFile | None = None
        self._capacity_timeout_s = _MAX_CAPACITY_WAIT_S if camera.is_recording else _MAX_SERVICE_START_DELAY_S
        self._capacity_timeout_at_s = math.inf
        self._held_outcomes: list[DeliverResult] | None = None  # a list while a slot starts
        self._has_progress = asyncio.Event()  # set by each slot and each outcome
        self._is_ending = asyncio.Event()  # no further slot starts
        if isinstance(schedule, FileSlots) and schedule.is_finished:
            self._is_ending.set()
        self._failure: Exception | None = None
        self._context = contextvars.copy_context()  # of the timers, whichever camera's slot reads the message
        self.last_served_release: tuple[int, int] | None = None  # the incarnation and the sequence

    @property
    def is_live_stream(self) -> bool:
        return isinstance(self._schedule, LiveSlots)

    @property
    def has_periodic_slots(self) -> bool:
        """If False, the owner must poll for messages, since one may start a slot."""
        return self.timer_s < math.inf and not isinstance(self._schedule, CallSlots)

    def handle_message(self, message: object) -> None:
        schedule = self._schedule
        match message:
            case link_messages.FrameDetected():
                self._mailbox.add_frame(message)
                if isinstance(schedule, CallSlots):
                    schedule.record_call(time.monotonic())
            case link_messages.PlanSlots() if isinstance(schedule, LiveSlots):
                schedule.add_slots(message)
                self._set_timer(schedule.read_at_s)
            case link_messages.StartCalls() if isinstance(schedule, CallSlots):
                schedule.start_slots(message)
                self._set_timer(schedule.read_at_s)
            case link_messages.StartFile():
                self._file_start = message
                self._set_timer(time.monotonic())
            case link_messages.CloseCamera():
                self._is_ending.set()
                self._set_timer(math.inf)
            case _:
                self.driver.handle_message(message)

    async def wait_until_finished(self) -> None:
        """Return when the last slot has its outcome."""
        await self._is_ending.wait()
        while self._failure is None and self._machine.has_pending_slots:
            await self._wait_for_progress()
        if self._failure is not None:
            raise self._failure

    async def _wait_for_progress(self) -> None:
        self._has_progress.clear()
        await self._has_progress.wait()

    async def _switch_model(self) -> None:
        schedule = self._schedule
        if isinstance(schedule, CallSlots):  # the caller has no result yet, so its next frame follows the message
            while schedule.read_at_s < math.inf:
                await self._wait_for_progress()
        first_number = schedule.find_unprepared_number() if schedule.read_at_s < math.inf else schedule.next_number
        self._port.send_message(link_messages.LoadCheckedModel(first_number))
        try:
            while schedule.read_at_s < math.inf and schedule.next_number < first_number:
                await self._wait_for_progress()
        except asyncio.CancelledError:  # the incarnation has ended
            self._port.send_message(link_messages.RestoreModel())
            raise

    def _set_timer(self, timer_s: float) -> None:
        if self._is_ending.is_set():
            timer_s = math.inf
        if timer_s == self.timer_s:
            return
        if self._timer is not None:
            self._timer.cancel()
        self.timer_s = timer_s
        self._timer = self._call_at(timer_s, self._expire_timer) if timer_s < math.inf else None

    def _expire_timer(self) -> None:
        start_s = time.monotonic()
        try:
            self._context.run(self._run_due_slot)
            self._port.finish_clean_work(start_s)
        except Exception as error:
            self._failure = error
            self._is_ending.set()
            self._has_progress.set()
            raise

    def _run_due_slot(self) -> None:
        timer_s = self.timer_s
        self._port.read_messages()
        if self.timer_s != timer_s:  # a message has changed the schedule
            return
        self.timer_s = math.inf
        schedule = self._schedule
        now_s = max(time.monotonic(), timer_s)
        if isinstance(schedule, FileSlots):
            if not self._check_capacity(now_s):
                self._set_timer(now_s + _CAPACITY_POLL_INTERVAL_S)
                return
            if self._file_start is not None:
                schedule.start_slots(self._file_start, now_s)
                self._file_start = None
                self._port.send_message(link_messages.RequestFrames(FILE_LOOKAHEAD_COUNT))
        if schedule.read_at_s <= now_s:
            self._start_slot(now_s)
            if isinstance(schedule, FileSlots) and schedule.is_finished:
                self._is_ending.set()
        self._set_timer(schedule.read_at_s)

    def _check_capacity(self, now_s: float) -> bool:
        """Return False while a recording waits for an obstacle to offloading to pass. A service waits only to start."""
        frame_index = self._schedule.next_number
        self.driver.handle_input(FrameExpected(frame_index))
        if self._machine.find_local_reason(frame_index) in _TRANSIENT_REASONS:
            self._capacity_timeout_at_s = min(self._capacity_timeout_at_s, now_s + self._capacity_timeout_s)
            return now_s >= self._capacity_timeout_at_s  # an outage delays the source once, not at every frame
        self._capacity_timeout_s = _MAX_CAPACITY_WAIT_S if self._is_recording else 0
        self._capacity_timeout_at_s = math.inf
        return True

    def _start_slot(self, now_s: float) -> None:
        schedule = self._schedule
        mailbox = self._mailbox
        read_at_s = schedule.read_at_s
        slot = schedule.take_slot(now_s)
        read_at_s = max(read_at_s, slot.captured_at_s)
        send_at_s = read_at_s + self._port.noise_allowance_s
        # The prediction can precede the true capture, which only the camera's process knows, by up to the wait.
        grace_s = 0 if self.has_exact_times else read_at_s - slot.captured_at_s
        mailbox.select_frame(slot)
        self._port.announce_release(send_at_s)
        held_outcomes: list[DeliverResult] = []
        self._held_outcomes = held_outcomes
        next_slot_s = schedule.read_at_s if isinstance(schedule, LiveSlots) else math.inf
        clock_offset_s = self._compute_clock_offset_s(slot.captured_at_s - slot.timestamp_s)
        due = SlotDue(
            slot.number,
            slot.timestamp_s,
            slot.captured_at_s,
            send_at_s,
            self._get_cells,
            clock_offset_s,
            grace_s,
            next_slot_s if next_slot_s < math.inf else -math.inf,
        )
        self.driver.handle_input(due, now_s)
        self._held_outcomes = None
        pending = self._machine.latest_slot
        if pending.release:
            schedule.observe_release(reports_miss=pending.release.reports_miss)
        if pending.release and can_carry_request(pending.sequence):
            status = self._requests.observe_statuses(pending.release.statuses)
            if status is not None:
                schedule.apply_request(status)
        can_wait = next_slot_s < slot.captured_at_s + _MAX_DEFERRED_AGE_S
        (self._port.defer_message if can_wait else self._port.send_message)(
            link_messages.SlotStarted(
                pending.build_outcome(pending.reason or Reason.TIMEOUT),
                slot.captured_at_s,
                self._machine.model.digest,
                mailbox.frame.frame_index if mailbox.frame else None,
                mailbox.is_missed,
                read_at_s,
                slot.timestamp_s,
            )
        )
        self._has_progress.set()
        for outcome in held_outcomes:
            self._port.send_message(outcome)
            # The clock would show how long the cells and the noise took, and a replay states the next slot's time.
            self._observe_outcome(outcome, send_at_s)

    def _compute_clock_offset_s(self, source_offset_s: float) -> float:
        """A header has a file's own timestamp, and otherwise the capture on the wall clock."""
        if self.has_exact_times or isinstance(self._schedule, FileSlots):
            return 0
        clock_offset_s = time.time() - time.monotonic()
        if abs(clock_offset_s - self._clock_offset_s) > _MIN_CLOCK_STEP_S:  # as after a boot without a real-time clock
            self._clock_offset_s = clock_offset_s
        return source_offset_s + self._clock_offset_s

    def _get_cells(self, sequence: int, cost: int) -> CleanCells | None:
        return self._mailbox.build_cells(sequence, cost, self._machine.model, self._machine.budget.reserved_indexes)

    def _forward_message(self, message: object) -> None:
        if type(message) is not DeliverResult:
            self._port.send_message(message)
        elif self._held_outcomes is not None:
            self._held_outcomes.append(message)
        else:
            self._port.send_message(message)
            self._observe_outcome(message, time.monotonic())

    def _observe_outcome(self, outcome: DeliverResult, now_s: float) -> None:
        if outcome.reason is None and outcome.sequence is not None:
            self.last_served_release = outcome.incarnation, outcome.sequence
        if isinstance(self._schedule, CallSlots):
            self._port.read_messages()
            if not self._schedule.follow_outcome(outcome.frame_index, now_s):
                self._port.send_message(link_messages.SlotsPaused())
            self._set_timer(self._schedule.read_at_s)
        self._has_progress.set()
