"""What operators ask of the feed service: counts, cameras, incidents, and changes to lines and zones."""

import hashlib
from typing import Annotated, Literal

from msgspec import Meta, Struct

from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.feed_messages import NetworkName, SmallCount
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Count, Empty, Name
from dpsplit.protocol.method import Method, RequestT, ResponseT
from dpsplit.protocol.timeliness import LocalReason

MAX_INTERVAL_COUNT = 50_000
MAX_PAGE_SIZE = 10_000
TOKEN_PREFIX = "feed/tokens/"  # in the store; a backup omits it, so that no restore revives a token
API_TOKEN_START = "dpsplit_"  # by which a scanner for secrets can find one
_MAX_REQUEST_BYTES = 2**21
_MAX_RESPONSE_BYTES = 128 * 2**20

CameraState = Literal[
    "offloading", "idle", "silent", "parked", "exhausted", "closed", "revoked", "outdated", "never_seen"
]
AlertKind = Literal[
    "covered",
    "moved",
    "crowded",
    "low_level",
    "low_frame_rate",
    "weak_tracks",
    "slow_board",
    "slow_link",
    "slow_edge",
    "late_frames",
    "silent",
    "exhausted",
    "closed",
    "outdated",
    "certificate",
]
PageSize = Annotated[int, Meta(ge=0, le=MAX_PAGE_SIZE)]


EventKind = Literal["track", "movement", "visit"]
SeriesKind = Literal["line", "zone", EventKind]
DEFAULT_SERIES_KINDS: tuple[SeriesKind, ...] = ("line", "zone")


class CountsRequest(Struct, frozen=True):
    """Interval i is from `boundaries[i]` to `boundaries[i + 1]`, in minutes since the Unix epoch."""

    boundaries: Annotated[list[SmallCount], Meta(min_length=2, max_length=MAX_INTERVAL_COUNT + 1)]
    device_id: Name | None = None  # None: every device from `first_device_id` on, as far as one response reaches
    shape_name: str | None = None
    first_device_id: str = ""
    is_merged: bool = False  # the caller merges several services' answers, so this one need not be current
    device_ids: Annotated[list[Name], Meta(max_length=MAX_PAGE_SIZE)] | None = None  # restricts "every device"
    kinds: tuple[SeriesKind, ...] = DEFAULT_SERIES_KINDS


class CountSeries(Struct):
    """One value per interval: a zone's mean occupancy, or else a count. It is None where nothing was observed."""

    device_id: str
    kind: SeriesKind
    name: str  # of the line, the zone or a movement's first line; empty for tracks
    class_name: str
    direction: str | None  # of a line; for a movement, the name of its second line
    observed_s: list[int]
    values: list[int | float | None]
    max_values: list[int | None] | None  # of a zone
    flagged_s: list[int] = []  # the observed seconds in which counts are unreliable; empty if no interval has a flag
    flags: list[str] = []  # likewise: the reasons for flagged or missing time, separated by spaces
    mean_dwell_s: list[float | None] = []  # of visits; None without any


class CountsResponse(Struct):
    series: list[CountSeries]
    next_device_id: str | None
    may_be_outdated: bool = False  # another service, which this one cannot reach, may have further counts


class Alert(Struct, frozen=True, gc=False):
    kind: AlertKind
    since_s: float
    description: str


class CameraStatus(Struct, kw_only=True):
    """A field is None until a server has learnt it. Times are Unix times."""

    device_id: str
    state: CameraState
    idle_reason: str | None
    alerts: list[Alert]
    last_release_at_s: float | None
    releases_per_s: float
    edge: str | None
    is_edge_unreachable: bool = False  # so `state` and `releases_per_s` are those of its last report
    # The next three cover the last 20 to 25 s of the camera's session.
    on_time_fraction: float | None = None
    local_fractions: dict[LocalReason, float] | None = None
    round_trip_ms: int | None = None
    network: NetworkName | None = None
    model_version: int | None
    software_version: str | None
    profile: str | None
    aspect_ratio: float | None
    certificate_expires_at_s: float | None
    feature_epsilon_spent: float | None
    feature_epsilon: float | None
    remaining_hours: float | None  # at the highest spend that the cap and the frame rate allow
    runs_out_at_s: float | None


class CamerasRequest(Struct, frozen=True):
    """Each word of `search` must occur in a camera's name, edge, profile, software version, state or alert."""

    device_ids: list[Name] | None = None
    search: Annotated[str, Meta(max_length=200)] = ""
    has_alert: bool = False
    offset: Count = 0
    limit: PageSize = MAX_PAGE_SIZE
    after_device_id: str = ""  # if set, it replaces `offset`, which shifts when a camera stops matching


class CamerasResponse(Struct):
    """`cameras` are in the order of their names. The counts by state and alert cover the whole fleet."""

    cameras: list[CameraStatus]
    match_count: int
    state_counts: dict[CameraState, int]
    alert_counts: dict[AlertKind, int]
    accounts_problem: str | None  # why budgets and certificates may be absent or old
    may_be_outdated: bool = False  # neither some edge nor another service reaches this one


class Incident(Struct):
    """A server's outage or restart, or a camera's alert. `end_s` is None while it lasts."""

    incident_id: int
    role: str
    name: str
    kind: str
    description: str
    start_s: float
    end_s: float | None


class IncidentsRequest(Struct, frozen=True):
    """Selects the newest incidents of one device, or by default of all servers."""

    device_id: Name | None = None
    limit: PageSize = 100


class ChangeRequest(Struct, frozen=True):
    """An operator's change. A monitor may forward one with the `token` that an operator obtained."""

    layouts: dict[Name, CameraLayout] = {}
    acknowledged_device_ids: list[Name] = []
    reason: str = ""
    token: str | None = None
    expected_layouts: dict[Name, CameraLayout] = {}  # the change is refused unless these are current
    # From GET_SETUP_REVISIONS. They keep an abandoned copy of this request from overwriting a later change.
    expected_revisions: dict[Name, int] = {}
    # The `since_s` of the alerts that the operator has seen. No other alert of these devices is acknowledged.
    seen_alerts: dict[Name, dict[AlertKind, float]] = {}


class LayoutsRequest(Struct, frozen=True):
    device_ids: list[Name] | None = None


class OperatorToken(Struct, frozen=True):
    token: str
    operator: str
    expires_at_s: float


class SignInRequest(Struct, frozen=True):
    """Exchanges a link's token for `token`, which the browser has drawn. Only that browser can repeat the request."""

    link_token: Annotated[str, Meta(max_length=200)]
    token: Annotated[str, Meta(min_length=32, max_length=200)]


def compute_token_digest(token: str) -> bytes:
    return hashlib.sha256(token.encode()).digest()


def _declare_method(
    name: str, request_type: type[RequestT], response_type: type[ResponseT]
) -> Method[RequestT, ResponseT]:
    return Method(
        name, request_type, response_type, [Role.OPERATOR, Role.MONITOR], _MAX_REQUEST_BYTES, _MAX_RESPONSE_BYTES
    )


QUERY_COUNTS = _declare_method("query_counts", CountsRequest, CountsResponse)
LIST_CAMERAS = _declare_method("list_cameras", CamerasRequest, CamerasResponse)
LIST_INCIDENTS = _declare_method("list_incidents", IncidentsRequest, list[Incident])
GET_LAYOUTS = _declare_method("get_layouts", LayoutsRequest, dict[str, CameraLayout])
GET_SETUP_REVISIONS = _declare_method("get_setup_revisions", list[Name], dict[str, int])
CHANGE_CAMERAS = _declare_method("change_cameras", ChangeRequest, list[str])  # returns the devices that changed
ISSUE_TOKEN = Method("issue_token", Empty, OperatorToken, [Role.OPERATOR])
SIGN_IN = _declare_method("sign_in", SignInRequest, OperatorToken)
CHECK_TOKEN = _declare_method("check_token", str, OperatorToken)
REVOKE_TOKEN = _declare_method("revoke_token", str, Empty)
CHECK_API_TOKEN = Method("check_api_token", bytes, str, [Role.MONITOR])  # takes its digest, and returns its name
