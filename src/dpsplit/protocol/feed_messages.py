"""What edges report to the feed service, and the frames that it serves. All of it derives from releases."""

import hashlib
from typing import Annotated, Literal

from msgspec import Meta, Raw, Struct

from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Count, Name
from dpsplit.protocol.method import Method
from dpsplit.protocol.timeliness import Timeliness

REPORT_INTERVAL_S = 0.25
MAX_REPORT_BYTES = 8 * 2**20
LIVENESS_INTERVAL_S = 5
# An edge learns of a watch from one report's acknowledgement, and its workers have it two reports later.
WATCH_REPORT_COUNT = 3
ABSENT_LAYOUT_CHECKSUM = -1
FLAG_HOLD_S = 30  # so that a state which comes and goes is one alert

Corners = tuple[float, float, float, float]
SmallCount = Annotated[int, Meta(ge=0, lt=2**31)]
# This admits any clock, also a wrong one: a value out of range makes the service refuse the whole report.
UnixTime = Annotated[float, Meta(gt=-(2**40), lt=2**40)]
Duration = Annotated[float, Meta(ge=0, lt=2**40)]
ViewState = Literal["clear", "moved", "covered", "crowded", "low_level", "low_frame_rate", "weak_tracks", "slow_board"]
NetworkName = Literal["large", "small"]


def compute_layout_checksum(content: bytes) -> int:
    return int.from_bytes(hashlib.blake2b(content, digest_size=7).digest())


class FeedBox(Struct, gc=False):
    """`box` is (x0, y0, x1, y1) in the detector's 256 x 192 frame."""

    class_name: str
    score: float
    box: Corners


class FeedTrack(FeedBox, gc=False):
    track_id: int


class TrackedFrame(Struct):
    """One release in the feed: the boxes of its reply, and its smoothed tracks."""

    device_id: Name
    incarnation: Count
    sequence: Count
    timestamp_ms: Count
    model_version: Count
    boxes: list[FeedBox]
    tracks: list[FeedTrack]
    epsilon: float


class ReleasePicture(Struct):
    """One release as the boxes of its cells, most of which are decoys."""

    cells: Annotated[list[FeedBox], Meta(max_length=1024)]


class FramePart(Struct):
    """Frames of one watched camera. A part is small, so that an edge can drop the oldest ones for a slow service."""

    frames: list[TrackedFrame] = []
    pictures: dict[str, ReleasePicture] = {}
    device_id: str = ""


class FramePartHeader(Struct):
    """Decodes only what routes a FramePart to its partition."""

    device_id: str


class StreamLiveness(Struct, array_like=True, gc=False):
    """The state of one session at `time_s`."""

    device_id: Name
    stream_id: Count
    time_s: UnixTime
    last_release_time_s: UnixTime
    releases_per_s: float | None  # None after too short a time
    model_version: Count
    view_state: ViewState | None  # None without releases
    idle_reason: Annotated[str, Meta(max_length=32)]
    is_closed: bool
    aspect_ratio: float
    fps: Annotated[float, Meta(gt=0)]
    timeliness: Timeliness | None = None  # None without recent frames
    network: NetworkName | None = None  # None in a session's first seconds, and while many slots are missed


class LivenessReport(Struct):
    run_id: Count
    clock_offset_s: UnixTime | None  # the edge's wall clock minus this service's; None before its first answer
    streams: list[StreamLiveness]
    frame_parts: list[Raw]  # encoded FramePart values
    uptime_s: Duration = 0.0  # since the first report of this run
    subscription_id: Count = 0  # of the previous response; counts/feed/layout_supply.py describes these four
    layout_checksums: dict[str, int] = {}
    has_more_checksums: bool = False
    needs_layouts: bool = False  # false while another replica supplies them


class LivenessResponse(Struct):
    time_s: UnixTime
    layouts: dict[Name, bytes] | None  # some of those that the edge lacks; None if the service cannot tell
    watched_device_ids: list[str]
    moved_device_ids: list[str]  # whose lines no operator has checked since their cameras were moved
    has_all_moves: bool = True  # false while the service lacks the store's setups or this edge's reports
    layouts_age_s: Duration | None = None  # since the service last read the store; None if its layouts are current
    edge_offsets_s: dict[str, UnixTime] = {}  # the last `clock_offset_s` of each other edge
    subscription_id: Count = 0


class ReadFramesRequest(Struct, frozen=True):
    """A request keeps the camera watched for some seconds. `cursor` comes from the previous response."""

    device_id: Name
    cursor: Count = 0
    needs_picture: bool = False


class ReadFramesResponse(Struct):
    is_watched: bool  # every reporting edge forwards the camera's frames
    cursor: Count
    frames: list[TrackedFrame]
    picture: ReleasePicture | None = None


# Served by the feed service.
REPORT_LIVENESS = Method(
    "report_liveness",
    LivenessReport,
    LivenessResponse,
    [Role.EDGE],
    max_request_bytes=MAX_REPORT_BYTES,
    max_response_bytes=16 * 2**20,
)
READ_FRAMES = Method(
    "read_frames",
    ReadFramesRequest,
    ReadFramesResponse,
    [Role.DEVICE, Role.OPERATOR, Role.MONITOR],
    max_response_bytes=4 * 2**20,
)
