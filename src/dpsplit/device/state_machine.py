"""One camera's frame logic, without I/O: an input and the time go in, and actions come out.

Each `SlotDue` is charged, noised and queued in one step, and later gives one `DeliverResult`. Pixels enter only as the
return value of `SlotDue.get_cells`, which reaches the mechanism and nothing else. Whether that value is None changes
only the payload: every header, size, cost, outcome and transmission time is the same.
"""

import math
import random

from dpsplit.detector.replies import get_activity
from dpsplit.device import transitions
from dpsplit.device.budget import Budget
from dpsplit.device.events import CostChosen, ReleaseCreated, ScoresObserved, StatusObserved
from dpsplit.device.frames import Reason
from dpsplit.device.offload_queue import REPLY_TIMEOUT_S, OffloadQueue
from dpsplit.device.pending_slot import PendingSlot
from dpsplit.device.session_pair import SessionPair
from dpsplit.device.transitions import DatagramReceived, SlotDue, TimerExpired
from dpsplit.privacy.controller import NoiseController
from dpsplit.privacy.layout import STATUS_INTERVAL
from dpsplit.privacy.release import create_release
from dpsplit.privacy.spending import SpendingLimits, TokenBucket
from dpsplit.protocol.datagrams import (
    NO_VIDEO_REASON,
    REPLY_STRUCT,
    REQUEST_PREFIX_STRUCT,
    TIMESTAMP_MODULUS,
    Kind,
    get_digest_prefix,
)

MAX_SLOT_DELAY_S = 0.135  # a slot whose release would leave this much too late has none
_MIN_IDLE_DURATION_S = 2.0  # and at least three frames
_IDLE_REPORT_INTERVAL_S = 2.0
_RESERVE_CHECK_INTERVAL_S = 2.0  # a live source's reserve lasts for at least 10 s
_MAX_TIMER_DELAY_S = 0.5  # if an announced slot does not come
_RELEASE_KIND = Kind.RELEASE.value
_REPLY_HEADER_BYTES = REPLY_STRUCT.size
_pack_prefix = REQUEST_PREFIX_STRUCT.pack


class DeviceStateMachine:
    """After each input, the driver performs the actions in order, and gives `TimerExpired` at `timer_s`."""

    __slots__ = (
        "_actions",
        "_bucket",
        "_controller",
        "_digest_prefix",
        "_first_capture_s",
        "_frame_index",
        "_idle_reason",
        "_idle_reported_at_s",
        "_is_open",
        "_is_recorded",
        "_is_refused",
        "_max_gap_s",
        "_next_slot_s",
        "_now_s",
        "_queue",
        "_quiet_until_s",
        "_released_at_s",
        "_reply_sequence",
        "_reserve_check_interval",
        "_reserve_check_phase",
        "_sequence",
        "_slot_at_s",
        "_timestamp_s",
        "budget",
        "latest_slot",
        "model",
        "sessions",
        "training_times_s",
    )

    def __init__(
        self, model: transitions.ModelLoaded, limits: SpendingLimits, *, is_recorded: bool, now_s: float
    ) -> None:
        self._actions: list[transitions.Action] = []
        self.budget = Budget(limits, fps=limits.fps, is_recorded=is_recorded)
        self.sessions = SessionPair(self.budget, self._actions)
        self._queue = OffloadQueue(self.sessions, self._actions)
        self.budget.get_unsent_cost = self._queue.compute_unsent_cost
        self._bucket = TokenBucket(limits)
        self._controller = NoiseController(limits)
        self.model = model
        self._digest_prefix = get_digest_prefix(model.digest)
        self._is_recorded = is_recorded
        self._is_open = False
        self._is_refused = False
        self._now_s = now_s
        self._first_capture_s = -math.inf if is_recorded else now_s  # an earlier run may have released older frames
        self._frame_index = -1
        self._timestamp_s = 0.0
        self._sequence = 0
        self._reply_sequence = 0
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
        self.training_times_s: list[float] = []  # the earliest time of each frame that the trainer still needs

    @property
    def timer_s(self) -> float:
        timer_s = self.sessions.timer_s
        if timer_s < self._quiet_until_s:
            timer_s = self._quiet_until_s
        for slot in self._queue.slots:
            if slot.timer_s < timer_s:
                timer_s = slot.timer_s
        if self._now_s < self._next_slot_s <= timer_s:  # that slot runs the timers, so this one is only a fallback
            fallback_s = self._next_slot_s + _MAX_TIMER_DELAY_S
            return timer_s if timer_s > fallback_s else fallback_s
        return timer_s

    @property
    def has_pending_slots(self) -> bool:
        return bool(self._queue.slots)

    def handle_input(self, event: transitions.Input, now_s: float) -> list[transitions.Action]:
        """Return the actions that `event` causes. A `now_s` below an earlier one counts as that earlier one."""
        if now_s > self._now_s:
            self._now_s = now_s
        # Each frame has these inputs, and a class pattern takes several times as long as `is`.
        if type(event) is SlotDue:
            self._start_slot(event)
        elif type(event) is DatagramReceived:
            self._receive_datagram(event)
        elif type(event) is TimerExpired:
            self._run_timers(self._now_s)
        else:
            self._handle_control_input(event, self._now_s)
        actions = self._actions.copy()
        self._actions.clear()
        return actions

    def _run_timers(self, now_s: float) -> None:
        if self._queue.slots:
            self._queue.run_timers(now_s)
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
                self.model = event
                self._digest_prefix = get_digest_prefix(event.digest)
            case transitions.FrameExpected():
                self.budget.next_frame_index = event.frame_index
                if self.budget.needs_frame_limit:
                    self._actions.append(transitions.ReserveBudget())

    def lower_limits(self, limits: SpendingLimits) -> None:
        """Call this while no incarnation is open."""
        self.budget.set_limits(limits)
        self._bucket = TokenBucket(limits)
        self._controller = NoiseController(limits)

    def suspend_video_timeout(self) -> None:
        """Report no missing video before the next slot. A simulation starts its cameras long after its devices."""
        self._slot_at_s = math.inf

    def find_local_reason(self, frame_index: int) -> Reason | None:
        """Return what prevents the frame's release at present, apart from the rate limits."""
        budget = self.budget
        is_grant_spent = budget.granted_total - budget.spent_total < budget.min_cost
        if self._is_refused or self.sessions.is_stopped:
            return Reason.OFFLOADING_STOPPED
        if budget.is_closed:
            return Reason.BUDGET_CLOSED
        if is_grant_spent and budget.is_exhausted:
            return Reason.BUDGET_EXHAUSTED
        if self.model.version is None or budget.grant is None:
            return Reason.STARTING
        if frame_index < budget.first_frame_index:
            return Reason.REPEATED_FRAME
        is_reserved = not self._is_recorded or frame_index in (budget.reserved_indexes or ())
        if is_grant_spent or not is_reserved or self._now_s >= budget.lease_ends_at_s:
            return Reason.BUDGET_UNAVAILABLE
        return None if self.sessions.primary else Reason.EDGE_UNREACHABLE

    def _end_incarnation(self) -> None:
        self._is_open = False
        self.budget.forfeit_grant()
        self._queue.flush_slots()

    def _start_slot(self, due: SlotDue) -> None:
        now_s = self._now_s
        self._slot_at_s = now_s
        self._next_slot_s = due.next_slot_s
        if due.send_at_s > now_s:  # a datagram that left now would show how long the cells and the noise took
            self._quiet_until_s = due.send_at_s
        elif self._queue.slots or self.sessions.timer_s <= now_s:
            self._run_timers(now_s)
        if due.timestamp_s > self._timestamp_s:
            self._timestamp_s = due.timestamp_s
        budget = self.budget
        slot = PendingSlot(due.frame_index, budget.incarnation, self.model.version)
        self.latest_slot = slot
        cost = self._choose_cost(due)
        if isinstance(cost, int):
            self._create_release(slot, due, cost)
        else:
            slot.reason = cost
            self._idle_reason = cost
        self._queue.add_slot(slot, now_s)
        is_check_due = slot.sequence % self._reserve_check_interval == self._reserve_check_phase
        if (is_check_due or not slot.sequence or self._is_recorded) and budget.needs_reservation:
            self._actions.append(transitions.ReserveBudget())
        if self.training_times_s and self.training_times_s[0] <= now_s:
            del self.training_times_s[0]

    def _create_release(self, slot: PendingSlot, due: SlotDue, cost: int) -> None:
        model = self.model
        assert model.version is not None
        self._bucket.spend_tokens(cost)
        cumulative_spend = self.budget.spend_cost(cost)
        sequence = self._sequence + 1
        self._sequence = sequence
        self._released_at_s = self._now_s
        timestamp_ms = round((due.timestamp_s + due.clock_offset_s) * 1000.0) % TIMESTAMP_MODULUS
        slot.sequence = sequence
        slot.header_prefix = _pack_prefix(
            _RELEASE_KIND, sequence, self._digest_prefix, cost, cumulative_spend, timestamp_ms
        )
        slot.timer_s = due.send_at_s
        slot.deadline_s = due.captured_at_s + REPLY_TIMEOUT_S
        slot.timeout_at_s = slot.deadline_s + due.grace_s if due.grace_s else slot.deadline_s
        clean_cells = due.get_cells(sequence, cost)
        release = create_release(clean_cells, cost=cost, layout=model.layout)
        slot.release = release
        self._actions.append(
            ReleaseCreated(
                due.frame_index,
                slot.incarnation,
                sequence,
                release,
                cumulative_spend,
                clean_cells,
                model.layout,
                model.version,
                model.digest,
            )
        )
        if sequence % STATUS_INTERVAL == 0:
            statuses = model.layout.read_status(release.payload) if release.statuses else ()
            self._controller.observe_status(statuses=statuses)
            self._actions.append(StatusObserved(statuses, sequence))

    def _choose_cost(self, due: SlotDue) -> int | Reason:
        """Return the slot's cost, or the reason why it has no release."""
        budget = self.budget
        frame_index = due.frame_index
        if frame_index <= self._frame_index or due.captured_at_s < self._first_capture_s:
            return Reason.REPEATED_FRAME
        self._frame_index = frame_index
        budget.next_frame_index = frame_index
        reason = self.find_local_reason(frame_index)
        if reason and self._is_recorded and frame_index not in (budget.reserved_indexes or ()):
            return reason  # An earlier run may have spent this frame's tokens.
        max_cost = self._bucket.add_frame(self._timestamp_s)
        remaining_frame_count = budget.planned_frame_count - budget.frame_count
        budget.frame_count += 1
        if reason is not None:
            return reason
        if self._now_s > due.send_at_s + MAX_SLOT_DELAY_S:
            return Reason.DEVICE_OVERLOADED
        backoff = self.sessions.backoff
        if backoff and not backoff.admit_frame(self._now_s):
            return Reason.EDGE_OVERLOADED
        unspent_grant = budget.granted_total - budget.spent_total
        if unspent_grant < max_cost:
            max_cost = unspent_grant
        remaining_budget = unspent_grant + budget.unreserved_budget
        cost = self._controller.choose_cost(
            max_cost=max_cost, remaining_budget=remaining_budget, remaining_frame_count=remaining_frame_count
        )
        arguments = {
            "max_cost": max_cost,
            "remaining_budget": remaining_budget,
            "remaining_frame_count": remaining_frame_count,
        }
        self._actions.append(CostChosen(arguments, cost))
        return cost or Reason.RATE_LIMITED

    def _receive_datagram(self, datagram: DatagramReceived) -> None:
        plaintext = datagram.plaintext
        if len(plaintext) < _REPLY_HEADER_BYTES:
            return
        answer = self.sessions.receive_reply(datagram.session_number, plaintext, self._now_s)
        if answer is None:
            return
        sequence, status = answer
        body = plaintext[_REPLY_HEADER_BYTES:]
        if not status and self._reply_sequence < sequence <= self._sequence:
            self._reply_sequence = sequence
            object_score = get_activity(body)
            self._controller.observe_scores(object_score=object_score)
            self._actions.append(ScoresObserved({"object_score": object_score}, sequence))
        self._queue.receive_reply(sequence, status, body, self._now_s)

    def _report_idle_reason(self) -> None:
        now_s = self._now_s
        if now_s > max(self._released_at_s + self._max_gap_s, self._idle_reported_at_s + _IDLE_REPORT_INTERVAL_S):
            self._idle_reported_at_s = now_s
            reason = NO_VIDEO_REASON if now_s > self._slot_at_s + self._max_gap_s else self._idle_reason
            if self.sessions.primary:
                self.sessions.primary.send_control_message(Kind.IDLE_REASON, reason.encode(), now_s)
