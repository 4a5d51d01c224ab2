"""The inputs of a device's state machine, and the actions that it returns. Times are on the monotonic clock."""

import math
from collections.abc import Callable
from typing import TypeAlias

from msgspec import Struct

from dpsplit.common.events import Event
from dpsplit.device.frames import Reason
from dpsplit.device.link.edge_trial import State
from dpsplit.privacy.layout import ReleaseLayout
from dpsplit.privacy.release import CleanCells
from dpsplit.protocol.budget_messages import ReserveBudgetRequest, ReserveBudgetResponse
from dpsplit.protocol.datagrams import NO_EDGE_KEY


class Input(Struct, frozen=True):
    """What the driver gives to the state machine."""


class Command(Struct, frozen=True):
    """What the state machine asks the driver to do."""


Action: TypeAlias = Command | Event


class SlotDue(Input, frozen=True):
    """One slot of the source's schedule. No field but `get_cells` depends on pixels."""

    frame_index: int  # rises with each slot
    timestamp_s: float  # on the source's time axis, for the token bucket
    captured_at_s: float  # predicted; the deadline counts from it
    send_at_s: float  # a release leaves at this time, or at once if it has passed
    # Takes the release's sequence number and cost, and returns its clean cells, or None if the frame is missing.
    get_cells: Callable[[int, int], CleanCells | None]
    clock_offset_s: float = 0.0  # the header's timestamp is `timestamp_s` plus this
    grace_s: float = 0.0  # a reply is still delivered this long after the predicted deadline
    next_slot_s: float = -math.inf  # the caller expects to give the next slot by then, which saves a timer


class FrameExpected(Input, frozen=True):
    """The next frame of a recorded source, which the accountant must reserve for this run."""

    frame_index: int


class DatagramReceived(Input, frozen=True):
    session_number: int
    plaintext: bytes


class TimerExpired(Input, frozen=True):
    pass


class SessionOpened(Input, frozen=True):
    """The session replaces the primary or the standby one."""

    session_number: int
    is_standby: bool = False
    edge_key: int = NO_EDGE_KEY
    response_time_s: float = 0.05  # of the session's first heartbeat
    address_token: int = 0  # of its reply


class SessionClosed(Input, frozen=True):
    session_number: int


class EdgeFailed(Input, frozen=True):
    """The primary session's edge has a fault that no datagram shows."""

    fault: str


class IncarnationOpened(Input, frozen=True):
    incarnation: int
    first_frame_index: int  # earlier runs may have released the frames of a recorded source below this


class IncarnationEnded(Input, frozen=True):
    is_final: bool  # the accountant has refused the device, so this run opens no further incarnation


class GrantReceived(Input, frozen=True):
    request: ReserveBudgetRequest
    response: ReserveBudgetResponse
    granted_total: int  # of the verified grant
    lease_ends_at_s: float  # on the clock that counts suspended time; another board may be admitted from then on


class ModelLoaded(Input, frozen=True):
    version: int | None  # None if a later version may exist, so that the model produces no release
    digest: bytes
    layout: ReleaseLayout


class DeliverResult(Command, frozen=True):
    """The outcome of a slot: a `reason` or a `reply`. Outcomes are in order, and depend on no pixel."""

    frame_index: int
    reason: Reason | None
    reply: bytes | None
    incarnation: int
    sequence: int | None  # of the slot's release, if it has one
    model_version: int | None
    cost: int = 0


class SendDatagram(Command, frozen=True):
    plaintext: bytes
    session_number: int


class CloseSession(Command, frozen=True):
    """The edge has stopped answering."""

    session_number: int


class PromoteStandby(Command, frozen=True):
    """The standby session has replaced the primary one. `fault` is None if that one's edge has asked for the move."""

    fault: str | None
    state: State  # in which the device has left


class FindSession(Command, frozen=True):
    """Replace the standby by a session with this edge, or for `NO_EDGE_KEY` with the first one that answers."""

    edge_key: int


class EndSearch(Command, frozen=True):
    """The session of the last `FindSession` is no longer needed."""


class ReportStatement(Command, frozen=True):
    number: int  # of the fleet statement that a session's edge holds


class ReserveBudget(Command, frozen=True):
    pass


class ReplayGap(Command, frozen=True):
    """The `ReleaseLog` has a gap."""


class FollowAnnouncement(Command, frozen=True):
    latest_version: int
    invited_round: int
