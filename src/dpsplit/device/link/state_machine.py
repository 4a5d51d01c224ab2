"""One camera's frame logic, without I/O: an input and the time go in, and actions come out.

Each `SlotDue` is charged, noised and queued in one step, and later gives one `DeliverResult`. Without a session, its
release enters only the `ReleaseLog`, for as long as that has room. Pixels enter only as the return value of
`SlotDue.get_cells`, which reaches the mechanism and nothing else. Whether that value is None changes only the payload:
every header, size, cost, outcome and transmission time is the same.

The objects are flat (`flat_objects`), so a simulation can compile the methods that each frame needs.
"""

import ctypes
import math
import random
from typing import Annotated, Any

from dpsplit.common.flat_objects import FlatObject, declare_fields
from dpsplit.detector.replies import get_activity
from dpsplit.device import transitions
from dpsplit.device.events import CostChosen, ReleaseCreated, ScoresObserved, StatusObserved
from dpsplit.device.frames import Reason
from dpsplit.device.link.budget import Budget
from dpsplit.device.link.offload_queue import REPLY_TIMEOUT_S, OffloadQueue
from dpsplit.device.link.pending_slot import PendingSlot
from dpsplit.device.link.release_log import ReleaseLog
from dpsplit.device.link.session_pair import SessionPair
from dpsplit.device.transitions import DatagramReceived, SlotDue, TimerExpired
from dpsplit.privacy.controller import NoiseController
from dpsplit.privacy.layout import STATUS_INTERVAL
from dpsplit.privacy.release import create_release
from dpsplit.privacy.spending import SpendingLimits, TokenBucket
from dpsplit.protocol.datagrams import (
    NO_VIDEO_REASON,
    REPLY_STRUCT,
    TIMESTAMP_MODULUS,
    Kind,
    ReplyHeader,
    get_digest_prefix,
)
from dpsplit.protocol.timeliness import Outcome

MAX_SLOT_DELAY_S = 0.135  # a slot whose release would leave this much too late has none
_MIN_IDLE_DURATION_S = 2.0  # and at least three frames
_IDLE_REPORT_INTERVAL_S = 2.0
_RESERVE_CHECK_INTERVAL_S = 2.0  # a live source's reserve lasts for at least 10 s
_MAX_TIMER_DELAY_S = 0.5  # if an announced slot does not come
_REPLY_HEADER_BYTES = REPLY_STRUCT.size


@declare_fields
class DeviceStateMachine(FlatObject):
    """After each input, the driver performs the actions in order, and gives `TimerExpired` at `timer_s`."""

    _actions: list[transitions.Action]
    model: transitions.ModelLoaded
    budget: Budget
    queue: OffloadQueue
    sessions: SessionPair
    log: ReleaseLog
    _bucket: TokenBucket
    controller: NoiseController
    _has_version: bool
    _digest_prefix: Annotated[int, ctypes.c_uint64]
    _is_recorded: bool
    _is_refused: bool
    now_s: float
    _first_capture_s: float
    _frame_index: int
    _timestamp_s: float
    _sequence: int
    _reply_sequence: int
    _reserve_check_interval: int
    _reserve_check_phase: int
    _max_gap_s: float
    _slot_at_s: float
    _next_slot_s: float
    _quiet_until_s: float
    _released_at_s: float
    _idle_reported_at_s: float
    _idle_reason: Reason
    latest_slot: PendingSlot
    training_times_s: list[float]  # the earliest time of each frame that the trainer still needs
    # The latest arguments of `NoiseController.choose_cost`.
    _max_cost: int
    _remaining_budget: int
    _remaining_frame_count: int
    _is_unanswered: bool

    def __init__(
        self, model: transitions.ModelLoaded, limits: SpendingLimits, *, is_recorded: bool, now_s: float
    ) -> None:
        self._actions = []
        self.budget = Budget(limits, fps=limits.fps, is_recorded=is_recorded)
        self.log = ReleaseLog(fps=limits.fps, is_enabled=not is_recorded)
        self.sessions = SessionPair(self.budget, self.log, self._actions)
        self.queue = OffloadQueue(self.sessions, self._actions)
        self.budget.get_unsent_cost = self.queue.compute_unsent_cost
        self._bucket = TokenBucket(limits)
        self.controller = NoiseController(limits)
        self._use_model(model)
        self._is_recorded = is_recorded
        self._is_open = False
        self.now_s = now_s
        self._first_capture_s = -math.inf if is_recorded else now_s  # an earlier run may have released older frames
        self._frame_index = -1
        self._reserve_check_interval = math.ceil(_RESERVE_CHECK_INTERVAL_S * limits.fps)
        # Devices that start together must not renew their grants in the same frame.
        self._reserve_check_phase = int(random.random() * self._reserve_check_interval)
        self._max_gap_s = max(_MIN_IDLE_DURATION_S, 3 / limits.fps)
        self._slot_at_s = now_s
        self._next_slot_s = -math.inf
        self._quiet_until_s = -math.inf
        self._released_at_s = now_s
        self._idle_reported_at_s = now_s
        self._idle_reason = Reason.STARTING
        self.latest_slot = PendingSlot(-1, 0, None)
        self.training_times_s = []

    @property
    def timer_s(self) -> float:
        timer_s = self.sessions.timer_s
        if timer_s < self._quiet_until_s:
            timer_s = self._quiet_until_s
        for slot in self.queue.slots:
            if slot.timer_s < timer_s:
                timer_s = slot.timer_s
        if self.now_s < self._next_slot_s <= timer_s:  # that slot runs the timers, so this one is only a fallback
            fallback_s = self._next_slot_s + _MAX_TIMER_DELAY_S
            return timer_s if timer_s > fallback_s else fallback_s
        return timer_s

    @property
    def has_pending_slots(self) -> bool:
        return bool(self.queue.slots)

    def handle_input(self, event: transitions.Input, now_s: float) -> list[transitions.Action]:
        """Return the actions that `event` causes. A `now_s` below an earlier one counts as that earlier one."""
        self.advance_time(now_s)
        # Each frame has these inputs, and a class pattern takes several times as long as `is`.
        if type(event) is SlotDue:
            self._start_slot(event)
        elif type(event) is DatagramReceived:
            self._receive_datagram(event)
        elif type(event) is TimerExpired:
            self._run_timers(self.now_s)
        else:
            self._handle_control_input(event, self.now_s)
        return self.take_actions()

    def take_actions(self) -> list[transitions.Action]:
        actions = self._actions.copy()
        self._actions.clear()
        return actions

    def advance_time(self, now_s: float) -> float:
        self.now_s = max(self.now_s, now_s)
        return self.now_s

    def _use_model(self, model: transitions.ModelLoaded) -> None:
        self.model = model
        self.log.reserve_payloads(
            max(model.layout.get_level(cost).payload_size_bytes for cost in self.budget.limits.levels)
        )
        self._has_version = model.version is not None
        self._digest_prefix = get_digest_prefix(model.digest)

    def _run_timers(self, now_s: float) -> None:
        if self.queue.slots:
            self.queue.run_timers(now_s)
        if self.sessions.timer_s <= now_s and self._quiet_until_s <= now_s:
            self.sessions.run_timers(now_s)
            self._report_idle_reason()

    def _handle_control_input(self, event: transitions.Input, now_s: float) -> None:
        match event:
            case transitions.SessionOpened():
                self.sessions.open_session(event, now_s)
            case transitions.SessionClosed():
                self.sessions.close_session(event.session_number, now_s)
            case transitions.EdgeFailed():
                self.sessions.leave_edge(event.fault, now_s)
            case transitions.IncarnationOpened():
                self._end_incarnation()
                self._is_open, self.budget.incarnation = True, event.incarnation
                self.budget.first_frame_index = max(self.budget.first_frame_index, event.first_frame_index)
            case transitions.IncarnationEnded():
                self._end_incarnation()
                self._is_refused = event.is_final
            case transitions.GrantReceived():
                is_current = self._is_open and event.request.incarnation == self.budget.incarnation
                if is_current and self.budget.accept_grant(event):
                    self.sessions.present_grant(now_s)
            case transitions.ModelLoaded():
                self._use_model(event)
            case transitions.FrameExpected():
                self.budget.next_frame_index = event.frame_index
                if self.budget.needs_frame_limit:
                    self._actions.append(transitions.ReserveBudget())

    def lower_limits(self, limits: SpendingLimits) -> None:
        """Call this while no incarnation is open."""
        self.budget.set_limits(limits)
        self._bucket = TokenBucket(limits)
        self.controller = NoiseController(limits)

    def suspend_video_timeout(self) -> None:
        """Report no missing video before the next slot. A simulation starts its cameras long after its devices."""
        self._slot_at_s = math.inf

    def find_local_reason(self, frame_index: int) -> Reason | None:
        """Return what prevents the frame's release at present, apart from the rate limits."""
        self.budget.measure_suspension()
        return self._find_obstacle(frame_index)

    def _find_obstacle(self, frame_index: int) -> Reason | None:
        budget = self.budget
        is_grant_spent = budget.granted_total - budget.spent_total < budget.min_cost
        if self._is_refused or self.sessions.is_stopped:
            return Reason.OFFLOADING_STOPPED
        if budget.is_closed:
            return Reason.BUDGET_CLOSED
        if is_grant_spent and budget.is_exhausted:
            return Reason.BUDGET_EXHAUSTED
        if not (self._has_version and budget.has_grant):
            return Reason.STARTING
        if frame_index < budget.first_frame_index:
            return Reason.REPEATED_FRAME
        if is_grant_spent or not budget.is_frame_reserved(frame_index) or not budget.has_lease(self.now_s):
            return Reason.BUDGET_UNAVAILABLE
        return None if self.sessions.primary or self.log.has_room else Reason.EDGE_UNREACHABLE

    def _end_incarnation(self) -> None:
        self._is_open = False
        self.budget.forfeit_grant()
        self.log.discard_releases()
        self.queue.flush_slots()

    def _start_slot(self, due: SlotDue) -> None:
        now_s = self.now_s
        self._next_slot_s = due.next_slot_s
        if due.send_at_s > now_s:  # a datagram that left now would show how long the cells and the noise took
            self._quiet_until_s = due.send_at_s
        elif self.queue.slots or self.sessions.timer_s <= now_s:
            self._run_timers(now_s)
        self.budget.measure_suspension()
        slot = PendingSlot(due.frame_index, self.budget.incarnation, self.model.version)
        self.latest_slot = slot
        slot.reason = self.charge_slot(slot, due)
        if slot.reason is None or slot.reason is Reason.RATE_LIMITED:
            self._report_cost(slot)
        if slot.reason is None:
            self._create_release(slot, due)
            if self.sessions.primary is None:  # only its replay will leave
                slot.reason = Reason.EDGE_UNREACHABLE
                slot.timer_s = math.inf
        if slot.reason is not None:
            self._idle_reason = slot.reason
        self.queue.add_slot(slot, now_s)
        if self.log.needs_alert:
            self.log.start_alert()
            self._actions.append(transitions.ReplayGap())
        if self.needs_reservation(slot):
            self._actions.append(transitions.ReserveBudget())
        if self.training_times_s and self.training_times_s[0] <= now_s:
            del self.training_times_s[0]

    def _report_cost(self, slot: PendingSlot) -> None:
        arguments = {
            "max_cost": self._max_cost,
            "remaining_budget": self._remaining_budget,
            "remaining_frame_count": self._remaining_frame_count,
            "is_unanswered": self._is_unanswered,
        }
        self._actions.append(CostChosen(arguments, slot.cost))

    def needs_reservation(self, slot: PendingSlot) -> bool:
        is_check_due = slot.sequence % self._reserve_check_interval == self._reserve_check_phase
        return (is_check_due or slot.sequence == 0 or self._is_recorded) and self.budget.needs_reservation

    def _create_release(self, slot: PendingSlot, due: SlotDue) -> None:
        model = self.model
        assert model.version is not None
        sequence = slot.sequence
        clean_cells = due.get_cells(sequence, slot.cost)
        release = create_release(clean_cells, cost=slot.cost, layout=model.layout)
        slot.release = release
        self.log_release(slot, due, len(release.payload))[:] = memoryview(release.payload)
        self._actions.append(
            ReleaseCreated(
                due.frame_index,
                slot.incarnation,
                sequence,
                release,
                slot.cumulative_spend,
                clean_cells,
                model.layout,
                model.version,
                model.digest,
            )
        )
        if sequence % STATUS_INTERVAL == 0:
            statuses = model.layout.read_status(release.payload) if release.statuses else ()
            self.controller.observe_status(statuses=statuses)
            self._actions.append(StatusObserved(statuses, sequence))

    def log_release(self, slot: PendingSlot, due: SlotDue, size_bytes: int) -> Any:
        """Return the array for the payload of a charged slot. The log's clock runs while the board is suspended.

        That time counts in whole seconds, since the error of its measurement depends on the board's load.
        """
        time_s = due.captured_at_s + round(self.budget.suspended_s)
        return self.log.add_release(slot, size_bytes, time_s, self.sessions.primary is not None)

    def charge_slot(self, slot: PendingSlot, due: SlotDue) -> Reason | None:
        """Choose the cost of the slot's release, spend it and fill the slot's header, or return why it has none."""
        self._slot_at_s = self.now_s
        self._timestamp_s = max(self._timestamp_s, due.timestamp_s)
        reason = self._choose_cost(slot, due)
        if reason is not None:
            return reason
        self._bucket.spend_tokens(slot.cost)
        slot.cumulative_spend = self.budget.spend_cost(slot.cost)
        self._sequence += 1
        self._released_at_s = self.now_s
        slot.sequence = self._sequence
        slot.digest_prefix = self._digest_prefix
        slot.timestamp_ms = round((due.timestamp_s + due.clock_offset_s) * 1000.0) % TIMESTAMP_MODULUS
        slot.timer_s = due.send_at_s
        slot.deadline_s = due.captured_at_s + REPLY_TIMEOUT_S
        slot.timeout_at_s = slot.deadline_s + due.grace_s
        return None

    def _choose_cost(self, slot: PendingSlot, due: SlotDue) -> Reason | None:
        budget = self.budget
        frame_index = due.frame_index
        if frame_index <= self._frame_index or due.captured_at_s < self._first_capture_s:
            return Reason.REPEATED_FRAME
        self._frame_index = frame_index
        budget.next_frame_index = frame_index
        reason = self._find_obstacle(frame_index)
        if reason is not None and not budget.is_frame_reserved(frame_index):
            return reason  # An earlier run may have spent this frame's tokens.
        max_cost = self._bucket.add_frame(self._timestamp_s)
        self._remaining_frame_count = budget.planned_frame_count - budget.frame_count
        budget.frame_count += 1
        if reason is not None:
            return reason
        if self.now_s > due.send_at_s + MAX_SLOT_DELAY_S:
            self.sessions.count_withheld_slot(Outcome.BOARD.value)
            return Reason.DEVICE_OVERLOADED
        backoff = self.sessions.backoff
        if backoff is not None and not backoff.admit_frame(self.now_s):
            self.sessions.count_withheld_slot(Outcome.EDGE.value)
            return Reason.EDGE_OVERLOADED
        self._max_cost = min(max_cost, budget.unspent_grant)
        self._remaining_budget = budget.remaining_budget
        self._is_unanswered = self.log.is_unanswered
        slot.cost = self.controller.choose_cost(
            max_cost=self._max_cost,
            remaining_budget=self._remaining_budget,
            remaining_frame_count=self._remaining_frame_count,
            is_unanswered=self._is_unanswered,
        )
        return None if slot.cost else Reason.RATE_LIMITED

    def _receive_datagram(self, datagram: DatagramReceived) -> None:
        plaintext = datagram.plaintext
        if len(plaintext) < _REPLY_HEADER_BYTES:
            return
        header = ReplyHeader._make(REPLY_STRUCT.unpack_from(plaintext))
        self._receive_reply(datagram.session_number, header, plaintext[_REPLY_HEADER_BYTES:])

    def _receive_reply(self, session_number: int, header: ReplyHeader, body: bytes) -> None:
        if not self.sessions.receive_reply(session_number, header, self.now_s):
            return
        object_score = get_activity(body)
        if self.observe_reply(header, object_score):
            self._report_score(object_score, header.sequence)
        self.queue.receive_reply(header.sequence, header.status, body, self.now_s)

    def _report_score(self, object_score: float, sequence: int) -> None:
        self._actions.append(ScoresObserved({"object_score": object_score}, sequence))

    def observe_reply(self, header: ReplyHeader, object_score: float) -> bool:
        """Return whether the controller has taken the score, which it does from the newest served release."""
        if header.status or not self._reply_sequence < header.sequence <= self._sequence:
            return False
        self._reply_sequence = header.sequence
        self.controller.observe_scores(object_score=object_score)
        return True

    def _report_idle_reason(self) -> None:
        due_at_s = max(self._released_at_s + self._max_gap_s, self._idle_reported_at_s + _IDLE_REPORT_INTERVAL_S)
        if self.now_s > due_at_s:
            self._idle_reported_at_s = self.now_s
            if self.sessions.primary:
                self.sessions.primary.send_control_message(Kind.IDLE_REASON, self._encode_idle_reason(), self.now_s)

    def _encode_idle_reason(self) -> bytes:
        return (NO_VIDEO_REASON if self.now_s > self._slot_at_s + self._max_gap_s else self._idle_reason).encode()
