"""The inputs of a device's state machine, and the actions that it returns. Times are on the monotonic clock."""

from typing import TypeAlias

from msgspec import Struct

from dpsplit.common.events import Event
from dpsplit.device.frames import Reason
from dpsplit.privacy.layout import ReleaseLayout
from dpsplit.privacy.release import CleanCells
from dpsplit.protocol.budget_messages import ReserveBudgetRequest, ReserveBudgetResponse


class Input(Struct, frozen=True):
    """What the driver gives to the state machine."""


class Command(Struct, frozen=True):
    """What the state machine asks the driver to do."""


Action: TypeAlias = Command | Event


class FrameDue(Input, frozen=True):
    """One tick of the source's schedule. It may precede `captured_at_s`, which is the tick's time."""

    frame_index: int
    timestamp_s: float
    captured_at_s: float
    clock_step_s: float = 0.0  # of the wall clock since the run's start; only the header's timestamp includes it


class FrameExpected(Input, frozen=True):
    """The next frame of a recorded source, which the accountant must reserve for this run."""

    frame_index: int


class FrameEncoded(Input, frozen=True):
    """The answer to `EncodeFrame`, and the only input that derives from pixels. None stands for a missed tick."""

    tick_number: int
    clean_cells: CleanCells | None


class DatagramReceived(Input, frozen=True):
    session_number: int
    plaintext: bytes


class TimerExpired(Input, frozen=True):
    pass


class SessionOpened(Input, frozen=True):
    """The session replaces the primary or the standby one."""

    session_number: int
    is_standby: bool = False


class SessionClosed(Input, frozen=True):
    session_number: int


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


class EncodeFrame(Command, frozen=True):
    """Encode the frame of a tick. A `release_cost` of 0 means that it has no release."""

    tick_number: int
    captured_at_s: float
    release_cost: int
    sequence: int
    is_training_frame: bool
    reserved_indexes: range | None  # the frames of a recorded source that this run alone may use
    # A result needs these if the frame's deadline precedes the tick's outcome.
    reason: Reason | None = None
    incarnation: int = 0
    model_version: int | None = None


class DeliverResult(Command, frozen=True):
    """The outcome of a tick: a `reason` or a `reply`. Outcomes follow the order of the ticks."""

    tick_number: int
    reason: Reason | None
    reply: bytes | None
    incarnation: int
    sequence: int | None
    model_version: int | None
    cost: int = 0
    reports_miss: bool = False  # that of the `Release`, which is noised, unlike `reason`
    is_served: bool = False  # the edge has replied in time; unlike `reason` and `reply`, it shows no missed tick
    statuses: tuple[int, ...] = ()  # those of the `Release`, which are noised


class SendDatagram(Command, frozen=True):
    plaintext: bytes
    session_number: int


class CloseSession(Command, frozen=True):
    """The edge has stopped answering."""

    session_number: int


class PromoteStandby(Command, frozen=True):
    """The standby session has replaced the primary one, whose edge has the `fault`."""

    fault: str


class LeaveEdge(Command, frozen=True):
    """Keep the session until another edge answers. `fault` is None if the edge itself has asked the device to move."""

    fault: str | None


class ReserveBudget(Command, frozen=True):
    pass


class FollowAnnouncement(Command, frozen=True):
    latest_version: int
    invited_round: int
