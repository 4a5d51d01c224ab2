"""Slots between their release and their outcome: the timed transmission and the deadline. No I/O."""

import math

from dpsplit.common.flat_objects import FlatObject, declare_fields
from dpsplit.device.frames import Reason
from dpsplit.device.link.pending_slot import PendingSlot
from dpsplit.device.link.session_pair import SessionPair
from dpsplit.device.transitions import Action
from dpsplit.protocol.datagrams import DEADLINE_MS, Status

# A reply must arrive this long after the capture. The rest of the deadline is for the delivery of the result.
REPLY_TIMEOUT_S = DEADLINE_MS / 1000 - 0.004
_REFUSAL_REASONS = {status.value: Reason[f"REFUSED_{status.name}"] for status in Status if status is not Status.OK}


@declare_fields
class OffloadQueue(FlatObject):
    """Gives exactly one outcome for each slot added, in order, by its own timer if no reply arrives."""

    _sessions: SessionPair
    _actions: list[Action]
    slots: list[PendingSlot]

    def __init__(self, sessions: SessionPair, actions: list[Action]) -> None:
        self._sessions = sessions
        self._actions = actions
        self.slots = []

    def add_slot(self, slot: PendingSlot, now_s: float) -> None:
        self.slots.append(slot)
        if slot.reason is not None:
            self._deliver_outcomes()
        elif slot.timer_s <= now_s < slot.timeout_at_s:
            self._send_slot(slot, now_s)
        elif slot.timer_s <= now_s:
            self.run_timers(now_s)

    def compute_unsent_cost(self) -> int:
        return sum(slot.release.cost for slot in self.slots if slot.release and not slot.is_sent)

    def run_timers(self, now_s: float) -> None:
        for slot in self.slots:
            if slot.timer_s <= now_s and not slot.is_sent:
                self._send_slot(slot, now_s)
            if slot.timer_s <= now_s:
                slot.reason = Reason.TIMEOUT if self._sessions.primary else Reason.EDGE_UNREACHABLE
                slot.timer_s = math.inf
        self._deliver_outcomes()

    def receive_reply(self, sequence: int, status: int, body: bytes, now_s: float) -> None:
        for slot in self.slots:
            if slot.sequence == sequence and slot.is_sent and slot.timer_s < math.inf:
                if status:
                    slot.reason = self._get_refusal_reason(status)
                elif now_s > slot.timeout_at_s:
                    slot.reason = Reason.TIMEOUT
                else:
                    slot.reply = body
                slot.timer_s = math.inf
                self._deliver_outcomes()
                return

    def flush_slots(self) -> None:
        """End an incarnation: the slots that still wait get local results, and none of its releases is sent again."""
        self._sessions.discard_releases()
        for slot in self.slots:
            if slot.timer_s < math.inf:
                slot.reason = Reason.OFFLOADING_STOPPED
                slot.timer_s = math.inf
        self._deliver_outcomes()

    def _get_refusal_reason(self, status: int) -> Reason:
        return _REFUSAL_REASONS.get(status, Reason.REFUSED_MALFORMED)

    def _send_slot(self, slot: PendingSlot, now_s: float) -> None:
        slot.mark_sent(now_s)
        self._sessions.send_release(slot, now_s)

    def _deliver_outcomes(self) -> None:
        slots = self.slots
        while slots and slots[0].timer_s == math.inf:
            slot = slots.pop(0)
            self._actions.append(slot.build_outcome(slot.reason))
