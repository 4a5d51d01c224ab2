"""What an edge tells operators and other servers. Nothing here derives from a clean frame."""

from typing import Annotated

from msgspec import Meta, Struct

from dpsplit.protocol.health_messages import Problem
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Count, Empty, Name
from dpsplit.protocol.method import Method
from dpsplit.protocol.timeliness import Timeliness

COMPILATION_NOTICE = "the first start after an installation compiles the edge's code, which takes about 60 s"
MAX_LISTED_IDLE_COUNT = 20
LISTING_LIFETIME_S = 5.0
_MAX_EDGE_LIST_BYTES = 2**20


class EdgeStatus(Struct, frozen=True):
    """Counts of releases and latencies are cumulative since the edge's start."""

    uptime_s: float
    worker_count: int
    session_count: int  # of the devices that offload
    other_district_session_count: int
    latest_version: int
    release_counts: dict[str, int]  # by the lower-case name of the reply's status
    latency_counts: list[int]  # item i counts the answers that were sent i ms after their release arrived
    idle_session_count: int = 0  # of the devices that are connected and offload nothing
    idle_reason_counts: dict[str, int] = {}
    idle_devices: dict[str, str] = {}  # the reasons of some of them, by device
    spare_frame_rate: int = 0
    replaced_worker_count: int = 0
    dropped_request_count: int = 0  # by the kernel, from a worker's full socket buffer
    dropped_reply_count: int = 0  # which the kernel refused: a full socket buffer, or no route
    problems: list[Problem] = []
    opened_session_counts: dict[str, int] = {}  # by the `SessionReason` that the device has stated
    move_request_counts: dict[str, int] = {}  # by `MoveReason`
    outcome_counts: dict[str, int] = {}  # of frames, by the lower-case name of their `Outcome`
    timeliness: Timeliness | None = None  # None without recent frames
    small_network_count: int = 0  # of the devices that offload


class EdgeListing(Struct, frozen=True, array_like=True):
    """A running edge. `spare_frame_rate` is the additional load, in frames/s, that it offers to take."""

    name: Name
    host: Annotated[str, Meta(pattern=r"^[\w.:%-]{1,253}\Z")]
    port: Annotated[int, Meta(ge=1, le=65535)]
    spare_frame_rate: Count
    latest_version: Count
    frame_rate: Count = 0
    max_frame_rate: Count = 0  # the capacity
    excess_frame_rate: Count = 0  # the load that it needs to shed
    late_percent: Count = 0  # the median of what its devices state
    mean_late_percent: Annotated[float, Meta(ge=0, le=255)] = 0.0  # the same as a mean, or 0 with few devices
    guest_count: Count = 0  # its devices whose home is another edge
    stall_percent: Annotated[float, Meta(ge=0, le=100)] = 0.0  # edge/stall_limit.py describes it
    age_ms: Count = 0  # since the announcement; the accountant sets it


# Served by the accountants.
ANNOUNCE_EDGE = Method(
    "announce_edge", EdgeListing, list[EdgeListing], [Role.EDGE], max_response_bytes=_MAX_EDGE_LIST_BYTES
)
LIST_EDGES = Method("list_edges", Empty, list[EdgeListing], list(Role), max_response_bytes=_MAX_EDGE_LIST_BYTES)
# Served by the edges.
GET_EDGE_STATUS = Method(
    "get_edge_status", Empty, EdgeStatus, [Role.OPERATOR, Role.MONITOR, Role.FEED], max_response_bytes=2**17
)
