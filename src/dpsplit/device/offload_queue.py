"""Slots between their release and their outcome: the timed transmission and the deadline. No I/O."""

import collections
import math

from msgspec import Struct

from dpsplit.device.frames import Reason
from dpsplit.device.session_pair import SessionPair
from dpsplit.device.transitions import Action, DeliverResult
from dpsplit.privacy.release import Release
from dpsplit.protocol.datagrams import DEADLINE_MS, ReplyHeader, RequestHeader, Status

# A reply must arrive this long after the capture. The rest of the deadline is for the delivery of the result.
REPLY_TIMEOUT_S = DEADLINE_MS / 1000 - 0.004
_REFUSAL_REASONS = {status.value: Reason[f"REFUSED_{status.name}"] for status in Status if status is not Status.OK}


class PendingSlot(Struct, eq=False, gc=False):
    """A slot without a `reason` has a `header` and a `release`, which every transmission repeats."""

    frame_index: int
    incarnation: int
    model_version: int | None
    reason: Reason | None = None
    header: RequestHeader | None = None
    release: Release | None = None
    timer_s: float = math.inf  # at first the time of the transmission; infinite once the slot has its outcome
    deadline_s: float = 0.0  # of the reply, as the release states it to the edge
    timeout_at_s: float = 0.0  # ends the wait for the reply
    reply: bytes | None = None
    is_sent: bool = False

    def build_outcome(self, reason: Reason | None) -> DeliverResult:
        sequence = self.header.sequence if self.header else None
        cost = self.header.cost if self.header else 0
        return DeliverResult(self.frame_index, reason, self.reply, self.incarnation, sequence, self.model_version, cost)


class OffloadQueue:
    """Gives exactly one outcome for each slot added, in order, by its own timer if no reply arrives."""

    def __init__(self, sessions: SessionPair, actions: list[Action]) -> None:
        self._sessions = sessions
        self._actions = actions
        self.slots: collections.deque[PendingSlot] = collections.deque()

    def add_slot(self, slot: PendingSlot, now_s: float) -> None:
        self.slots.append(slot)
        if slot.reason is not None:
            self._deliver_outcomes()
        elif slot.timer_s <= now_s:
            self.run_timers(now_s)

    def compute_unsent_cost(self) -> int:
        return sum(slot.header.cost for slot in self.slots if slot.header and not slot.is_sent)

    def run_timers(self, now_s: float) -> None:
        for slot in self.slots:
            if slot.timer_s > now_s:
                continue
            assert slot.header is not None and slot.release is not None
            slot.timer_s = slot.timeout_at_s
            if not slot.is_sent:
                slot.is_sent = True
                self._sessions.send_release(slot.header, slot.release, slot.deadline_s, now_s)
            if now_s >= slot.timer_s:
                slot.reason = Reason.TIMEOUT if self._sessions.primary else Reason.EDGE_UNREACHABLE
                slot.timer_s = math.inf
        self._deliver_outcomes()

    def receive_reply(self, header: ReplyHeader, body: bytes, now_s: float) -> None:
        for slot in self.slots:
            if slot.is_sent and slot.timer_s < math.inf and slot.header and slot.header.sequence == header.sequence:
                break
        else:
            return
        if header.status != Status.OK:
            slot.reason = _REFUSAL_REASONS.get(header.status, Reason.REFUSED_MALFORMED)
        elif now_s > slot.timeout_at_s:
            slot.reason = Reason.TIMEOUT
        else:
            slot.reply = body
        slot.timer_s = math.inf
        self._deliver_outcomes()

    def flush_slots(self) -> None:
        """End an incarnation: the slots that still wait get local results, and none of its releases is sent again."""
        self._sessions.discard_releases()
        for slot in self.slots:
            if slot.timer_s < math.inf:
                slot.reason = Reason.OFFLOADING_STOPPED
                slot.timer_s = math.inf
        self._deliver_outcomes()

    def _deliver_outcomes(self) -> None:
        while self.slots and self.slots[0].timer_s == math.inf:
            slot = self.slots.popleft()
            self._actions.append(slot.build_outcome(slot.reason))
