"""What edges report to the feed service, and the frames that it serves. All of it derives from releases."""

from typing import Annotated, Literal

from msgspec import Meta, Raw, Struct

from dpsplit.protocol.camera_layout import MAX_LINE_COUNT, MAX_ZONE_COUNT
from dpsplit.protocol.identity import Role
from dpsplit.protocol.layout_table import BUCKET_COUNT
from dpsplit.protocol.messages import CameraDescription, Count, Name
from dpsplit.protocol.method import Method

REPORT_INTERVAL_S = 0.25
SUMMARY_INTERVAL_S = 1  # divides a minute
MAX_REPORT_BYTES = 8 * 2**20
LIVENESS_INTERVAL_S = 5

Corners = tuple[float, float, float, float]
ClassIndex = Annotated[int, Meta(ge=0, le=255)]
SmallCount = Annotated[int, Meta(ge=0, lt=2**31)]
# These admit any clock, also a wrong one: a value out of range makes the service drop the whole part.
UnixTime = Annotated[float, Meta(gt=-(2**40), lt=2**40)]
Minute = Annotated[int, Meta(gt=-(2**40), lt=2**40)]
ViewState = Literal["clear", "moved", "covered", "crowded", "low_level", "low_frame_rate"]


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


class Crossing(Struct, array_like=True, gc=False):
    """A track passed a line between the releases `first_sequence` and `sequence`. A stream is one edge session."""

    device_id: Name
    incarnation: Count
    stream_id: Count
    first_sequence: Count
    sequence: Count
    time_s: UnixTime  # when the release of `sequence` arrived
    minute: Minute  # in which it was tracked, since the Unix epoch
    model_version: Count
    layout_id: Count
    line_index: Annotated[int, Meta(ge=0, lt=MAX_LINE_COUNT)]
    class_index: ClassIndex
    direction_index: Annotated[int, Meta(ge=0, le=1)]
    track_id: Count
    session_epoch: Count = 0


class Occupancy(Struct, array_like=True, gc=False):
    zone_index: Annotated[int, Meta(ge=0, lt=MAX_ZONE_COUNT)]
    class_index: ClassIndex
    total_count: SmallCount  # summed over frames
    max_count: SmallCount


class StreamSummary(Struct, array_like=True, gc=False):
    """The frames of one stream since its previous summary. They share a minute, a layout and class names."""

    device_id: Name
    incarnation: Count
    stream_id: Count
    time_s: UnixTime
    duration_s: UnixTime
    frame_count: SmallCount
    last_sequence: Count
    last_release_time_s: UnixTime
    model_version: Count
    layout_id: Count
    minute: Minute
    observed_seconds: Annotated[int, Meta(ge=0, lt=2**60)]  # bit i: counting ran during second i of `minute`
    observed_frame_count: SmallCount
    occupancies: list[Occupancy]
    view_state: ViewState
    idle_reason: Annotated[str, Meta(max_length=32)]
    is_closed: bool
    camera: CameraDescription | None  # absent once the feed service has it
    session_epoch: Count = 0


class ReportPart(Struct):
    class_names: dict[int, tuple[str, ...]]  # by model version
    crossings: list[Crossing] = []
    summaries: list[StreamSummary] = []
    frames: list[TrackedFrame] = []  # of watched cameras
    pictures: dict[str, ReleasePicture] = {}


class LayoutUpdate(Struct, array_like=True, gc=False):
    device_id: str
    layout_id: int
    layout: bytes  # an encoded CameraLayout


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


class LivenessReport(Struct):
    run_id: Count
    wall_time_s: UnixTime
    feed_time_s: UnixTime | None  # the time of the feed service that the edge last followed
    layout_digests: bytes | None  # of the edge's LayoutTable; None if another service supplies it
    streams: list[StreamLiveness]
    frame_parts: list[Raw]  # encoded ReportPart values


class LivenessResponse(Struct):
    time_s: UnixTime
    layout_buckets: dict[Annotated[int, Meta(ge=0, lt=BUCKET_COUNT)], bytes] | None  # None unless they are current
    watched_device_ids: list[str]
    moved_device_ids: list[str]  # whose lines no operator has checked since their cameras were moved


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
