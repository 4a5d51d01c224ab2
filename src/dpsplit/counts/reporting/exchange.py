"""The feed's messages between an edge's control process and its workers."""

from typing import NamedTuple

import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from dpsplit.detector.frames import Boxes
from dpsplit.detector.spec import ModelSpec
from dpsplit.protocol.feed_messages import StreamLiveness
from dpsplit.protocol.messages import CameraDescription
from dpsplit.protocol.replay_messages import Segment

TRACK_DTYPE = np.dtype([("track_id", np.int64), ("box", np.float32, 6)])
# The frames of one stream since its previous summary. They share a minute, a layout and class names.
STREAM_SUMMARY_DTYPE = np.dtype(
    [
        *((name, np.int64) for name in ("incarnation", "session_epoch", "stream_id", "layout_id")),  # as in StreamItem
        ("minute", np.int64),
        ("model_version", np.int64),
        ("time_s", np.float64),
        ("duration_s", np.float64),
        ("frame_count", np.int64),
        ("observed_seconds", np.int64),  # bit i: counting ran during second i of `minute`
        ("observed_frame_count", np.int64),
        ("occupancy_count", np.int32),  # its occupancies follow those of the previous summary
        ("state", np.int8),  # an index into SCENE_STATES
        ("is_takeover", np.bool_),  # the stream continues another session's, and its tracks are still new
        ("follows_gap", np.bool_),  # the tracks are new because the video had a gap
        # The control process sets these.
        ("starts_move", np.bool_),  # the device's previous frames had another state than `moved`
        ("is_move_pending", np.bool_),  # no operator has acknowledged the device's last move
        ("ended_flag_bits", np.int32),  # bit i: the device has now been without FLAGS[i] for FLAG_HOLD_S
    ],
    align=True,
)
# `total_count` is summed over frames.
OCCUPANCY_DTYPE = np.dtype([(name, np.int64) for name in ("zone_index", "class_index", "total_count", "max_count")])


class Releases(NamedTuple):
    """Valid releases, one per row. `is_counted` is false for those that their device has sent without an epoch."""

    session_ids: NDArray[np.intp]
    sequences: NDArray[np.int64]
    timestamps_ms: NDArray[np.int64]
    costs: NDArray[np.int64]
    versions: NDArray[np.int64]
    is_counted: NDArray[np.bool_]
    payloads: NDArray[np.uint8]


class LayoutUpdate(Struct, gc=False):
    device_id: str
    layout_id: int
    layout: bytes  # an encoded CameraLayout


class FeedCommand(Struct):
    clock_offset_s: float  # this machine's wall time minus its monotonic time
    layouts: list[LayoutUpdate] = []
    watched_device_ids: list[str] = []
    needs_snapshot: bool = False


class SegmentJob(Struct):
    """A replayed segment that the control process has checked."""

    segment: Segment
    incarnation: int
    camera: CameraDescription
    layout: LayoutUpdate
    time_offset_s: float  # a release's wall time minus its `time_s`
    versions: dict[int, int]  # by digest prefix
    specs: dict[int, ModelSpec]  # by version


class LatestFrame(Struct, array_like=True, gc=False):
    """A device's newest answered release, and its tracks as of the older release `tracked_sequence`."""

    device_id: str
    incarnation: int
    sequence: int
    timestamp_ms: int
    model_version: int
    reply: bytes
    tracked_sequence: int
    tracks: bytes  # TRACK_DTYPE records
    is_recorded: bool = False


class StreamItem(Struct, array_like=True, gc=False):
    """Something that a worker has counted in one stream. A stream is one session that has an epoch."""

    device_id: str
    incarnation: int
    session_epoch: int
    stream_id: int
    layout_id: int
    minute: int  # in which it was tracked, since the Unix epoch
    model_version: int


class Crossing(StreamItem):
    """A track passed a line between the releases `first_sequence` and `sequence`."""

    time_s: float  # when the release of `sequence` arrived
    first_sequence: int
    sequence: int
    line_index: int
    class_index: int
    direction_index: int
    track_id: int


class ObjectEvent(StreamItem):
    """An object has appeared, has entered a zone, or has crossed a second line, by the release `sequence`."""

    time_s: float  # when that release arrived
    sequence: int
    track_id: int
    kind: int  # this and the rest are the arguments of `get_event_series`
    class_index: int
    shape_index: int
    second_line_index: int


class Summaries(Struct, gc=False):
    """Every stream has a summary each second, so summaries travel as arrays, and not as one object each."""

    device_ids: list[str] = []  # by row
    row_bytes: bytearray = field(default_factory=bytearray)
    occupancy_bytes: bytearray = field(default_factory=bytearray)

    @property
    def rows(self) -> NDArray[np.void]:
        return np.frombuffer(self.row_bytes, STREAM_SUMMARY_DTYPE)

    @property
    def occupancies(self) -> NDArray[np.void]:
        return np.frombuffer(self.occupancy_bytes, OCCUPANCY_DTYPE)

    def extend(self, other: "Summaries") -> None:
        self.device_ids += other.device_ids
        self.row_bytes += other.row_bytes
        self.occupancy_bytes += other.occupancy_bytes


class FeedOutput(Struct):
    """A worker's output since its previous one. It travels encoded, which is faster than pickling it."""

    new_device_ids: list[str]  # whose layouts the worker needs
    class_names: dict[int, tuple[str, ...]]  # by model version
    crossings: list[Crossing]
    summaries: Summaries
    liveness: list[StreamLiveness]
    frame_parts: list[bytes]  # encoded FramePart values
    snapshot: list[LatestFrame]
    events: list[ObjectEvent] = []


def round_boxes(boxes: Boxes) -> list[tuple[tuple[float, float, float, float], float, int]]:
    """Return the corners, score and class index of each box, at the precision that the feed publishes."""
    values = boxes.astype(np.float64)
    corners = map(tuple, values[:, :4].round(1).tolist())
    return list(zip(corners, values[:, 4].round(3).tolist(), values[:, 5].astype(np.intp).tolist(), strict=True))
