"""The one record of a slot, from its decision until its outcome and its last reply."""

import math

from msgspec import Struct

from dpsplit.device.edge_session import EdgeSession
from dpsplit.device.frames import Reason
from dpsplit.device.transitions import DeliverResult
from dpsplit.privacy.release import Release


class PendingSlot(Struct, eq=False, gc=False):
    """A slot without a `reason` has a `release`, which every transmission repeats with the same `header_prefix`."""

    frame_index: int
    incarnation: int
    model_version: int | None
    reason: Reason | None = None
    sequence: int = 0
    header_prefix: bytes = b""
    release: Release | None = None
    timer_s: float = math.inf  # at first the time of the transmission; infinite once the slot has its outcome
    deadline_s: float = 0.0  # of the reply, as the release states it to the edge
    timeout_at_s: float = 0.0  # ends the wait for the reply
    reply: bytes | None = None
    is_sent: bool = False  # the sessions have it, and they set the remaining fields
    sent_at_s: float = 0.0
    owner: EdgeSession | None = None  # the session that got it first, and counts it
    hedge: EdgeSession | None = None  # another session whose reply is awaited
    transmission_count: int = 0
    is_hedged: bool = False
    is_retried: bool = False  # in the owner's session
    is_scored: bool = False  # it is in the owner's window, or was sent too late to belong there

    def build_outcome(self, reason: Reason | None) -> DeliverResult:
        cost = self.release.cost if self.release else 0
        return DeliverResult(
            self.frame_index, reason, self.reply, self.incarnation, self.sequence or None, self.model_version, cost
        )
