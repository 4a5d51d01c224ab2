"""The one record of a slot, from its decision until its outcome and its last reply."""

import ctypes
import math
from typing import TYPE_CHECKING, Annotated

from dpsplit.common.flat_objects import FlatObject, declare_fields
from dpsplit.device.frames import Reason
from dpsplit.device.transitions import DeliverResult
from dpsplit.privacy.release import Release

if TYPE_CHECKING:
    from dpsplit.device.link.edge_session import EdgeSession


@declare_fields
class PendingSlot(FlatObject):
    """A slot without a `reason` has a `release`. Every transmission repeats it, and the header's fields below."""

    frame_index: int
    sequence: int
    digest_prefix: Annotated[int, ctypes.c_uint64]
    cost: int
    cumulative_spend: int
    timestamp_ms: int
    timer_s: float  # at first the time of the transmission; infinite once the slot has its outcome
    deadline_s: float  # of the reply, as the release states it to the edge
    timeout_at_s: float  # ends the wait for the reply
    is_sent: bool  # the sessions have it, and they set the remaining fields
    sent_at_s: float
    transmission_count: int
    is_hedged: bool
    is_retried: bool  # in the owner's session
    is_scored: bool  # it is in the owner's window, or was sent too late to belong there
    incarnation: int
    model_version: int | None
    reason: Reason | None
    release: Release | None
    reply: bytes | None
    owner: "EdgeSession | None"  # the session that got it first, and counts it
    hedge: "EdgeSession | None"  # another session whose reply is awaited

    def __init__(self, frame_index: int, incarnation: int, model_version: int | None) -> None:
        self.frame_index = frame_index
        self.timer_s = math.inf
        self.incarnation = incarnation
        self.model_version = model_version
        self.reason = None
        self.release = None
        self.reply = None
        self.owner = None
        self.hedge = None

    def mark_sent(self, now_s: float) -> None:
        self.is_sent = True
        self.sent_at_s = now_s
        self.timer_s = self.timeout_at_s

    def build_outcome(self, reason: Reason | None) -> DeliverResult:
        return DeliverResult(
            self.frame_index, reason, self.reply, self.incarnation, self.sequence or None, self.model_version, self.cost
        )
