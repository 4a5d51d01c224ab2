"""Messages between an edge's control process and its workers. A worker answers each command, in order.

Commands and answers travel in lists, so that many of them share a system call.
"""

from msgspec import Struct

from dpsplit.counts.reporting.exchange import FeedCommand
from dpsplit.detector.spec import ModelSpec
from dpsplit.protocol.messages import CameraDescription
from dpsplit.protocol.signatures import Trust


class Start(Struct):
    host: str
    port: int
    trust: Trust


class GroupState(Struct, frozen=True, array_like=True):
    """What the device's groups change in the replies of its session."""

    is_paused: bool = False
    pinned_version: int = 0  # announced in place of the serving version, unless it is 0


class AddSession(Struct):
    session_id: int
    key: bytes
    device_id: str
    incarnation: int
    covered_total: int
    camera: CameraDescription
    is_from_other_district: bool
    invited_round: int
    is_standby: bool = False
    group_state: GroupState = GroupState()


class RemoveSessions(Struct):
    session_ids: list[int]


class RaiseSpend(Struct):
    """An earlier session of the same run has been served up to `cumulative_spend`."""

    session_id: int
    cumulative_spend: int


class SetInvitations(Struct):
    session_ids: list[int]
    round_numbers: list[int]


class SetGroupStates(Struct):
    session_ids: list[int]
    states: list[GroupState]
    are_from_other_district: list[bool]


class LoadModel(Struct, frozen=True):
    version: int
    digest_prefix: int
    spec: ModelSpec


class SetAnnouncement(Struct):
    latest_version: int
    is_offloading_stopped: bool
    statement_number: int = 0
    is_edge_stopping: bool = False
    replay_invitation: int = 0


class SetAdvertisement(Struct):
    """What the replies of a worker tell its devices, until the next such command."""

    has_spare_capacity: bool
    offered_edge_keys: list[int] = []  # a session gets the item at its identifier, modulo their number
    target_keys: dict[int, int] = {}  # by the identifier of each session that must move: the edge that it is offered
    fleet_utilization: float = 0.0


class CollectReport(Struct):
    pass


Command = (
    AddSession
    | RemoveSessions
    | RaiseSpend
    | SetInvitations
    | SetGroupStates
    | LoadModel
    | SetAnnouncement
    | SetAdvertisement
    | CollectReport
    | FeedCommand
)


class WorkerReport(Struct):
    # Since the last report.
    closed_session_ids: list[int] = []
    closed_session_spends: list[int] = []  # the cumulative spend of each one's newest served release
    promoted_session_ids: list[int] = []  # those that have received their epoch
    unreached_session_count: int = 0  # closed without any datagram
    missing_digest_prefixes: list[int] = []
    status_counts: list[int] = []
    latency_counts: list[int] = []
    outcome_counts: list[float] = []  # estimated frames, by `Outcome`
    dropped_request_count: int = 0  # by the kernel, from a full socket buffer
    dropped_reply_count: int = 0  # which the kernel refused: a full socket buffer, or no route
    # At present.
    has_reached_session: bool = False
    active_session_count: int = 0
    other_district_session_count: int = 0
    idle_reasons: dict[str, str] = {}  # by device
    frame_rate: float = 0.0  # of the present primary sessions: the declared or the measured one, whichever is higher
    late_percent: int = 0  # the median of what the active sessions state
    late_percent_sum: int = 0  # of the same
    round_trips_ms: bytes = b""  # that the active sessions state, as uint16; 0 before a measurement
    small_network_count: int = 0  # of the active sessions
    max_frame_rate: float = 0.0  # the capacity
    spare_frame_rate: float = 0.0  # negative if devices should move
    slowness: str = ""  # why the worker is slow
