"""What goes into a device, and what comes out."""

import enum
import math
import secrets
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.version import get_software_version
from dpsplit.configuration.privacy import PrivacySettings
from dpsplit.detector.spec import NetworkChoice
from dpsplit.detector.view import CameraView
from dpsplit.device.source.video_schedule import FramePlan, SlotAssignment
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S, compute_limits
from dpsplit.protocol.account_messages import CameraSettings
from dpsplit.protocol.messages import CameraDescription

_MAX_REPORTED_FPS = 1000
_RUN_TAG = secrets.randbits(32)


@dataclass(frozen=True, kw_only=True, eq=False)
class Camera:
    """The constants of one frame source. What it reports to the servers depends on no frame."""

    view: CameraView
    source_digest: bytes | None = None  # of a recording's first images; None for a live source
    file_digest: bytes | None = None  # of the whole file, by which ledgers of format version 1 identify a recording
    rgb_digest: bytes | None = None  # of the first images in RGB, by which releases 0.2 and 0.3 identify a recording
    hidden_frame_count: int = 0  # frames that the file's edit list hides, and that a remuxed copy can show
    absent_frame_counts: NDArray[np.int64] | None = None  # see `count_absent_frames`
    is_recording: bool = False  # its frames have no time of day, so a deployment stores no counts of them
    plan: FramePlan | None = None  # None for a live source
    awaits_results: bool = False  # the source gives a frame only after the previous frame's result
    label_directory: Path | None = None
    network: NetworkChoice = "auto"
    cameras_per_core: float = 1.0  # of its service, and at least 1

    def extend_frame_limit(self, frame_limit: int) -> int:
        """Return a limit that covers the same frames in a copy that also has the hidden and the absent frames."""
        absent_count = 0 if self.absent_frame_counts is None else self.absent_frame_counts[:frame_limit][-1:].sum()
        return frame_limit + self.hidden_frame_count + int(absent_count)

    def build_description(self, privacy: PrivacySettings) -> CameraDescription:
        """Return what an edge needs to open a session."""
        letterbox, fps = self.view.letterbox, min(self.view.fps, _MAX_REPORTED_FPS)
        geometry = letterbox.source_width, letterbox.source_height, letterbox.pixel_aspect_ratio
        return CameraDescription(
            *geometry,
            fps,
            privacy.profile,
            get_software_version(),
            is_recorded=self.is_recording,
            run_tag=_RUN_TAG,
            replays_gaps=self.source_digest is None,
            is_network_large=self.network == "large",
        )

    def build_settings(self, privacy: PrivacySettings) -> CameraSettings:
        """Return what the accountant stores for the privacy report."""
        limits = compute_limits(privacy.build_profile(), fps=self.view.fps)
        return CameraSettings(
            profile=privacy.profile,
            max_frame_cost=limits.cap,
            max_window_cost=math.ceil(limits.compute_max_spend(APPEARANCE_DURATION_S)),
            fps=limits.fps,
            software_version=get_software_version(),
            mask_count=len(self.view.masks),
        )


class Frame(NamedTuple):
    index: int  # type: ignore[assignment]
    timestamp_s: float  # on the source's own time axis
    captured_at_s: float  # on `time.monotonic`, when its first byte reached the board
    pixels: Any  # a `CameraImage`; the link process must not import that type's kernels
    labels: NDArray[np.float32] | None = None
    has_source_time: bool = True  # if False, the time of the frame's slot replaces `timestamp_s` in the token bucket
    is_repeated: bool = False  # the source has delivered it before, so its release holds none of its cells
    assignment: SlotAssignment | None = None  # of a live source's frame
    rate_wait_s: float = 0  # the part of `captured_at_s` that stands for a call's wait for a slot at a low `fps`
    is_keyframe: bool = False  # this depends on pixels, since an encoder may choose keyframes by the scene


class Reason(enum.StrEnum):
    """Why a result is local. The values that start with `refused_` are the edge's explicit refusals."""

    STARTING = "starting"
    BUDGET_EXHAUSTED = "budget_exhausted"
    BUDGET_CLOSED = "budget_closed"
    BUDGET_UNAVAILABLE = "budget_unavailable"
    RATE_LIMITED = "rate_limited"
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
    REFUSED_UNVERIFIED_ADDRESS = "refused_unverified_address"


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
    captured_at_s: float = 0.0  # on `time.monotonic`; `latency_ms` counts from it
