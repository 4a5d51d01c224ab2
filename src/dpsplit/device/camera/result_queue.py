"""Joins a camera's frames with the outcomes of their slots, and labels each result.

A frame is *detected* when it enters, *started* once the link has named its slot, and *decided* by the slot's outcome
or by its own timer. Each frame gets one result, in order. A result is `offloaded` only within the deadline, which
counts from the frame's true capture.
"""

import asyncio
import collections
import dataclasses
import math
import time
from collections.abc import Callable

from dpsplit.detector.boxes import fuse_reply
from dpsplit.detector.frames import Boxes
from dpsplit.device.camera.frame_processor import ProcessedFrame
from dpsplit.device.camera.results import discard_reply
from dpsplit.device.frames import DetectionResult, Reason
from dpsplit.device.link.driver import CallAt, Cancellable
from dpsplit.device.link_messages import SlotStarted
from dpsplit.device.transitions import DeliverResult
from dpsplit.protocol.datagrams import DEADLINE_MS

_OUTPUT_TIME_S = 0.002  # from the expiry of a frame's timer to its result
# The local result starts earlier by this multiple of the longest recent delay of a timer, up to the maximum.
_TIMER_DELAY_FACTOR = 1.5
_MAX_ADVANCE_S = 0.012
_ADVANCE_HALF_LIFE_S = 60.0
_MAX_UNMATCHED_COUNT = 4096  # slots whose frames have not come yet
_SINGLE_SLOT_REASONS = (Reason.RATE_LIMITED, Reason.EDGE_OVERLOADED, Reason.REPEATED_FRAME, Reason.DEVICE_OVERLOADED)


@dataclasses.dataclass(slots=True)
class _PendingFrame:
    processed: ProcessedFrame
    captured_at_s: float  # infinite while a recording's frame has no slot
    slot: SlotStarted | None = None
    outcome: DeliverResult | None = None


def _call_at(time_s: float, callback: Callable[[], None]) -> Cancellable:
    return asyncio.get_running_loop().call_later(time_s - time.monotonic(), callback)


class ResultQueue:
    """Without `has_capture_times`, as for a recording, a frame's deadline counts from its slot, and has no timer.

    `on_late_release` takes the index of a frame whose result has preceded its slot, and that slot's outcome.
    `on_result` may hold a result for `hold_time_s`, so a local one starts that much earlier.
    """

    def __init__(
        self,
        on_result: Callable[[DetectionResult], None],
        *,
        has_capture_times: bool,
        has_timer: bool = True,
        hold_time_s: float = 0.0,
        on_late_release: Callable[[int, DeliverResult], None] | None = None,
        get_time_s: Callable[[], float] = time.monotonic,
        call_at: CallAt = _call_at,
    ) -> None:
        self._on_result = on_result
        self._hold_time_s = hold_time_s
        self._on_late_release = on_late_release
        self._get_time_s = get_time_s
        self._call_at = call_at
        self._timer: Cancellable | None = None
        self._timer_s = math.inf
        self.unstarted_reason = Reason.DEVICE_OVERLOADED  # of a frame whose deadline precedes its slot
        self._has_capture_times = has_capture_times
        self._has_timer = has_timer and has_capture_times
        self._pending: collections.deque[_PendingFrame] = collections.deque()
        self._unmatched_slots: dict[int, SlotStarted] = {}  # by number
        self._versions: dict[bytes, int | None] = {}  # by the models' digests
        self._link_reason: Reason | None = Reason.STARTING  # why the latest slots have no release
        self._is_link_closed = False
        self._advance_s = _MAX_ADVANCE_S / 4
        # When the replies are expected. A timer just before them would lose them all, and be hardly any safer.
        self.min_timeout_s = 0.0
        self.expired_at_s = 0.0  # when the timer last expired

    @property
    def has_pending_frames(self) -> bool:
        return bool(self._pending)

    @property
    def timeout_s(self) -> float:
        """From a capture to its local result, unless a reply comes first."""
        return max(DEADLINE_MS / 1000 - _OUTPUT_TIME_S - self._hold_time_s - self._advance_s, self.min_timeout_s)

    def add_frame(self, processed: ProcessedFrame, *, has_slot: bool = True) -> None:
        pending = _PendingFrame(processed, processed.frame.captured_at_s if self._has_capture_times else math.inf)
        self._pending.append(pending)
        if processed.slot_number in self._unmatched_slots:
            self._attach_slot(pending, self._unmatched_slots.pop(processed.slot_number))
        elif self._is_link_closed or not has_slot:
            self._decide_locally(pending)
        self._deliver_results()
        self._set_timer()

    def replace_frame(self, processed: ProcessedFrame) -> None:
        """Take better boxes for the latest frame, unless it has its result already."""
        if self._pending and self._pending[-1].processed.frame is processed.frame:
            self._pending[-1].processed = processed

    def handle_slot(self, slot: SlotStarted) -> None:
        outcome = slot.outcome
        if outcome.reason not in _SINGLE_SLOT_REASONS:
            self._link_reason = None if outcome.sequence else outcome.reason
        if self._versions.get(slot.model_digest, 0) != outcome.model_version:
            self._versions = dict([*self._versions.items()][-1:]) | {slot.model_digest: outcome.model_version}
        for pending in self._pending:
            processed = pending.processed
            is_taken = processed.frame.index == slot.frame_index
            if pending.slot is None and (is_taken or processed.slot_number == outcome.frame_index):
                self._attach_slot(pending, slot)
                self._deliver_results()
                self._set_timer()
                return
        if slot.frame_index is None:
            self._unmatched_slots[outcome.frame_index] = slot
            if len(self._unmatched_slots) > _MAX_UNMATCHED_COUNT:
                del self._unmatched_slots[next(iter(self._unmatched_slots))]
        elif self._on_late_release:
            self._on_late_release(slot.frame_index, outcome)

    def handle_outcome(self, outcome: DeliverResult) -> None:
        for pending in self._pending:
            if pending.slot and pending.slot.outcome.frame_index == outcome.frame_index:
                pending.outcome = pending.outcome or outcome
                self._deliver_results()
                return

    def _set_timer(self) -> None:
        """The timer is not cancelled when its frame gets a reply, since each expiry measures the board's delays."""
        if not (self._has_timer and self._pending):
            return
        timer_s = min(pending.captured_at_s for pending in self._pending) + self.timeout_s
        if timer_s < self._timer_s:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_s = max(timer_s, self._get_time_s())
            self._timer = self._call_at(self._timer_s, self._expire_frames)

    def _expire_frames(self) -> None:
        timer_s = self._timer_s
        self._timer_s = math.inf
        now_s = max(self._get_time_s(), timer_s)
        decayed_s = self._advance_s * 0.5 ** ((now_s - self.expired_at_s) / _ADVANCE_HALF_LIFE_S)
        is_due = False
        for pending in reversed(self._pending):  # reordered frames are captured out of order
            is_due |= pending.captured_at_s + self.timeout_s <= now_s
            if is_due and pending.outcome is None:
                self._decide_locally(pending)
        self._deliver_results()
        delay_s = self._get_time_s() - timer_s
        self._advance_s = max(decayed_s, min(_TIMER_DELAY_FACTOR * delay_s, _MAX_ADVANCE_S))
        self.expired_at_s = now_s
        self._set_timer()

    def close_link(self) -> None:
        """Give every present and later frame a local result."""
        self._is_link_closed = True
        self._link_reason = Reason.OFFLOADING_STOPPED
        for pending in self._pending:
            if pending.outcome is None:
                self._decide_locally(pending)
        self._deliver_results()

    def get_candidates(self, frame_index: int) -> Boxes | None:
        """Return the network's output for a frame that has no result yet."""
        frames = (pending.processed for pending in self._pending)
        return next((each.candidates for each in frames if each.frame.index == frame_index), None)

    def _attach_slot(self, pending: _PendingFrame, slot: SlotStarted) -> None:
        pending.slot = slot
        processed = pending.processed
        if processed.slot_number is None or not self._has_capture_times:  # no later than its slot assumes
            start_s = processed.frame.captured_at_s - processed.frame.rate_wait_s
            pending.captured_at_s = min(pending.captured_at_s, max(slot.captured_at_s, start_s))
        if slot.is_missed or slot.outcome.sequence is None:
            pending.outcome = slot.outcome

    def _decide_locally(self, pending: _PendingFrame) -> None:
        if pending.slot is not None:
            pending.outcome = pending.slot.outcome
        else:
            pending.outcome = DeliverResult(0, self._link_reason or self.unstarted_reason, None, 0, None, None)

    def _deliver_results(self) -> None:
        while self._pending and self._pending[0].outcome is not None:
            self._on_result(self._build_result(self._pending.popleft()))

    def _build_result(self, pending: _PendingFrame) -> DetectionResult:
        outcome = pending.outcome
        assert outcome is not None
        processed = pending.processed
        reason = outcome.reason
        if processed.frame.is_repeated:
            reason = Reason.REPEATED_FRAME
        elif pending.slot and pending.slot.is_missed:
            reason = Reason.DEVICE_OVERLOADED
        reply = outcome.reply if reason is None else None
        boxes = fuse_reply(processed.boxes, reply)
        latency_ms = max((self._get_time_s() - pending.captured_at_s) * 1000, 0)
        has_slot_model = pending.slot is not None and pending.slot.model_digest == processed.model.digest
        result = DetectionResult(
            frame_index=processed.frame.index,
            timestamp_s=processed.frame.timestamp_s,
            source="local" if reply is None else "offloaded",
            reason=reason,
            model_version=outcome.model_version if has_slot_model else self._versions.get(processed.model.digest),
            model_digest=processed.model.digest,
            latency_ms=latency_ms,
            boxes=boxes,
            sequence=outcome.sequence,
            reply=reply,
            incarnation=outcome.incarnation,
            class_names=processed.model.class_names,
            cost=outcome.cost,
            captured_at_s=pending.captured_at_s,
        )
        return discard_reply(result) if reply is not None and latency_ms > DEADLINE_MS else result
