"""The feed's messages between an edge's control process and its workers."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from dpsplit.detector.frames import Boxes
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.feed_messages import (
    Crossing,
    FeedBox,
    FeedTrack,
    LayoutUpdate,
    ReportPart,
    StreamSummary,
    TrackedFrame,
)

TRACK_DTYPE = np.dtype([("track_id", np.int64), ("box", np.float32, 6)])
_PART_ITEM_COUNT = 128


class Releases(NamedTuple):
    """Valid releases, one per row. `is_counted` is false for those that their device has sent without an epoch."""

    session_ids: NDArray[np.intp]
    sequences: NDArray[np.int64]
    timestamps_ms: NDArray[np.int64]
    costs: NDArray[np.int64]
    versions: NDArray[np.int64]
    is_counted: NDArray[np.bool_]
    payloads: NDArray[np.uint8]


class FeedCommand(Struct):
    clock_offset_s: float  # the feed service's wall time minus this machine's monotonic time
    layouts: list[LayoutUpdate] = []
    watched_device_ids: list[str] = []
    needs_snapshot: bool = False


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


class FeedOutput(Struct):
    """A worker's output since its previous one. The parts are encoded ReportPart values."""

    new_device_ids: list[str]  # whose layouts the worker needs
    crossing_parts: list[bytes]
    summary_parts: list[bytes]
    frame_parts: list[bytes]
    class_names: dict[int, tuple[str, ...]]
    snapshot: list[LatestFrame]


def encode_parts(
    class_names: dict[int, tuple[str, ...]], field_name: str, items: Sequence[Crossing | StreamSummary | TrackedFrame]
) -> list[bytes]:
    """Return encoded ReportPart values with `items` in the field `field_name`."""
    parts = []
    for start in range(0, len(items), _PART_ITEM_COUNT):
        chunk = items[start : start + _PART_ITEM_COUNT]
        names = {
            version: class_names[version] for version in {item.model_version for item in chunk} & class_names.keys()
        }
        parts.append(encode_message(msgspec.structs.replace(ReportPart(names), **{field_name: chunk})))
    return parts


def build_feed_boxes(boxes: Boxes, class_names: Sequence[str]) -> list[FeedBox]:
    return [FeedBox(class_names[index], score, box) for box, score, index in round_boxes(boxes)]


def build_feed_tracks(boxes: Boxes, track_ids: NDArray[np.int64], class_names: Sequence[str]) -> list[FeedTrack]:
    rows = zip(round_boxes(boxes), track_ids.tolist(), strict=True)
    return [FeedTrack(class_names[index], score, box, track_id) for (box, score, index), track_id in rows]


def round_boxes(boxes: Boxes) -> list[tuple[tuple[float, float, float, float], float, int]]:
    """Return the corners, score and class index of each box, at the precision that the feed publishes."""
    values = boxes.astype(np.float64)
    corners = map(tuple, values[:, :4].round(1).tolist())
    return list(zip(corners, values[:, 4].round(3).tolist(), values[:, 5].astype(np.intp).tolist(), strict=True))
