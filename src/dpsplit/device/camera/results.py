"""A frame's result as users see it: named classes, and boxes in source pixels."""

import dataclasses
import time
from collections.abc import Sequence
from typing import Literal, NamedTuple

from dpsplit.detector.boxes import NO_TRACK
from dpsplit.detector.frames import Boxes, Letterbox
from dpsplit.detector.replies import TRACK_ID_MODULUS, list_track_ids
from dpsplit.device.frames import DetectionResult, Reason
from dpsplit.protocol.datagrams import DEADLINE_MS

# From a capture to the last time at which an offloaded result is handed over. The rest is for its reader.
HANDOVER_TIMEOUT_S = DEADLINE_MS / 1000 - 0.0015


class Box(NamedTuple):
    """Corners in source pixels."""

    class_name: str
    score: float
    x0: float
    y0: float
    x1: float
    y1: float
    track_id: int | None = None  # of the edge's track, if the result is offloaded and one follows this object


@dataclasses.dataclass(frozen=True, kw_only=True)
class FrameResult:
    """One frame's result. `boxes` derive from the clean frame, so they must stay on the device."""

    device_id: str
    frame_index: int
    timestamp: float  # seconds since a recording's start, or Unix time for a live source
    source: Literal["offloaded", "local"]
    reason: Reason | None  # why the result is local
    model_version: int | None
    latency_ms: float
    boxes: tuple[Box, ...]


def discard_reply(result: DetectionResult) -> DetectionResult:
    """Return the local result of a frame whose offloaded one would be late."""
    boxes = result.boxes.copy()
    boxes[:, -1] = NO_TRACK
    return result._replace(source="local", reason=Reason.TIMEOUT, boxes=boxes, reply=None)


def finalize_result(result: FrameResult, captured_at_s: float) -> FrameResult:
    """Return `result` with its latency and label at this moment. Call this as the last step before the user gets it."""
    latency_s = max(time.monotonic() - captured_at_s, 0)
    if result.source == "offloaded" and latency_s > HANDOVER_TIMEOUT_S:
        boxes = tuple(box._replace(track_id=None) for box in result.boxes)
        result = dataclasses.replace(result, source="local", reason=Reason.TIMEOUT, boxes=boxes)
    return dataclasses.replace(result, latency_ms=round(1000 * latency_s, 2))


@dataclasses.dataclass(frozen=True)
class ResultFormat:
    device_id: str
    letterbox: Letterbox
    min_score: float

    def convert_result(self, result: DetectionResult, timestamp: float) -> FrameResult:
        return FrameResult(
            device_id=self.device_id,
            frame_index=result.frame_index,
            timestamp=round(timestamp, 6),
            source=result.source,
            reason=result.reason,
            model_version=result.model_version,
            latency_ms=round(result.latency_ms, 2),
            boxes=self.convert_boxes(result.boxes, result.class_names, result.reply),
        )

    def convert_boxes(self, boxes: Boxes, class_names: Sequence[str], reply: bytes | None = None) -> tuple[Box, ...]:
        """Convert rows of (x0, y0, x1, y1, score, class index, track identifier), except those outside the image.

        A row has the low bits of its identifier, and `reply` the whole one.
        """
        track_ids = {each % TRACK_ID_MODULUS: each for each in list_track_ids(reply)} if reply else {}
        converted = []
        for x0, y0, x1, y1, score, class_index, track_id in boxes.tolist():
            if score < self.min_score or not class_index < len(class_names):
                continue
            corners = self.map_corners((x0, y0, x1, y1))
            if corners:
                whole_id = None if track_id == NO_TRACK else track_ids.get(track_id, int(track_id))
                converted.append(Box(class_names[int(class_index)], round(1000 * score) / 1000, *corners, whole_id))
        return tuple(converted)

    def map_corners(self, corners: Sequence[float]) -> tuple[float, float, float, float] | None:
        """Return one box in source pixels, or None if it has no area there."""
        x0, y0, x1, y1 = self.letterbox.map_box_to_source(corners)
        rounded = round(10 * x0) / 10, round(10 * y0) / 10, round(10 * x1) / 10, round(10 * y1) / 10
        return rounded if rounded[0] < rounded[2] and rounded[1] < rounded[3] else None
