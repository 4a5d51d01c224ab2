"""What goes into a device, and what comes out."""

import enum
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.view import CameraView


@dataclass(frozen=True, kw_only=True, eq=False)
class Camera:
    """The constants of one frame source."""

    view: CameraView
    source_digest: bytes | None = None  # of a recording's first images; None for a live source
    file_digest: bytes | None = None  # of the whole file, by which ledgers of format version 1 identify a recording
    is_recording: bool = False  # a file that is not paced like a camera
    label_directory: Path | None = None


class Frame(NamedTuple):
    index: int  # type: ignore[assignment]
    timestamp_s: float  # on the source's own time axis
    captured_at_s: float  # on `time.monotonic`; the deadline counts from here
    pixels: NDArray[np.uint8]
    labels: NDArray[np.float32] | None = None
    has_source_time: bool = True  # if False, the time of the frame's tick replaces `timestamp_s`


class Reason(enum.StrEnum):
    """Why a result is local. The values that start with `refused_` are the edge's explicit refusals."""

    STARTING = "starting"
    BUDGET_EXHAUSTED = "budget_exhausted"
    BUDGET_CLOSED = "budget_closed"
    BUDGET_UNAVAILABLE = "budget_unavailable"
    EDGE_UNREACHABLE = "edge_unreachable"
    EDGE_OVERLOADED = "edge_overloaded"
    OFFLOADING_STOPPED = "offloading_stopped"
    REPEATED_FRAME = "repeated_frame"
    DEVICE_OVERLOADED = "device_overloaded"
    TIMEOUT = "timeout"
    REFUSED_DEADLINE = "refused_deadline"
    REFUSED_OVERLOADED = "refused_overloaded"
    REFUSED_RATE_LIMITED = "refused_rate_limited"
    REFUSED_UNKNOWN_MODEL = "refused_unknown_model"
    REFUSED_NOT_COVERED = "refused_not_covered"
    REFUSED_MALFORMED = "refused_malformed"
    REFUSED_STOPPED = "refused_stopped"


class DetectionResult(NamedTuple):
    """One frame's result. `boxes` derive from the clean frame, so they must stay on the device."""

    frame_index: int
    timestamp_s: float
    source: Literal["offloaded", "local"]
    reason: Reason | None  # None if offloaded
    model_version: int | None  # None until the device holds a version at least as new as any it has seen
    model_digest: bytes
    latency_ms: float
    boxes: NDArray[np.float32]  # rows of x0, y0, x1, y1, score, class index, and track identifier or -1
    sequence: int | None  # of the frame's release, if there is one
    reply: bytes | None  # the edge's detections, if offloaded
    incarnation: int = 0
    class_names: tuple[str, ...] = ()
    cost: int = 0  # of the frame's release
