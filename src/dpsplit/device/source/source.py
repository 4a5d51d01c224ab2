"""The address of a video source, and the values that its readers return. No message names an RTSP address."""

import dataclasses
import math
import re
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Literal, NamedTuple

from dpsplit.common.errors import DpsplitError, InvalidInputError, UnavailableError
from dpsplit.detector.frames import Letterbox, Pixels
from dpsplit.device.source.picture import Picture
from dpsplit.device.source.video_schedule import SlotAssignment, StartedSlot

MAX_PIXEL_COUNT = 8192 * 4352  # the largest frame of H.264 and H.265
DECODER_OPTIONS = {"max_pixels": str(2 * MAX_PIXEL_COUNT)}  # FFmpeg counts the padding of rows too


class PasswordRefusedError(UnavailableError):
    """A camera has answered 401 or 403. A prompt retry could lock its account."""


class FileReplacedError(DpsplitError):
    """A path holds another recording than the one that was identified."""


class TruncatedRecordingError(DpsplitError):
    """Two successive playbacks of an RTSP recording have ended at the same time, which is not its stated end."""


class RecordingIdentity(NamedTuple):
    digest: bytes  # of the first two distinct pictures that the file stores. Remuxing or appending keeps it.
    hidden_frame_count: int  # the stored frames that an edit list hides


@dataclasses.dataclass(frozen=True, repr=False)
class VideoSource:
    kind: Literal["file", "rtsp", "v4l2"]
    address: str
    camera_name: str = dataclasses.field(default="", kw_only=True)  # for messages, if a process runs several cameras
    capture_size: tuple[int, int] | None = None  # the width and height requested from a V4L2 driver
    identity: RecordingIdentity | None = None  # that a file must have while it is read
    history_path: Path | None = None  # stores an RTSP source's `FrameHistory`, or a file's `KeyframeOwners`
    other_history_path: Path | None = None  # the `history_path` of the other one of those kinds, which is only read
    orientation: int | None = None  # of every frame, so that masks stay on their pixels; by default the first frame's
    max_fps: float = 0  # up to which the rate follows a live source that becomes faster
    has_min_interval: bool = False  # see `LiveSchedule`
    may_loop: bool = True  # if False, a file's segment is repeated also under new timestamps
    on_backlog: Callable[[SlotAssignment], object] | None = None  # called in the reading thread, before it reconnects
    can_raise_rate: Callable[[], bool] | None = None  # see `LiveSchedule`
    get_started_slot: Callable[[], StartedSlot | None] | None = None  # see `LiveSchedule`

    @property
    def is_live(self) -> bool:
        return self.kind != "file"

    def __repr__(self) -> str:
        if self.kind != "rtsp":
            return self.address
        return f"the RTSP source of {self.camera_name}" if self.camera_name else "the RTSP source"


class SourceFrame(NamedTuple):
    frame_index: int
    timestamp_s: float  # since a file's start, or Unix time for a live source
    source_time_s: float  # on the source's own time axis, which no network delay changes
    picture: Picture
    is_repeated: bool = False  # an earlier connection or segment has delivered it; this derives from pixels
    fps: float = 0  # the present rate of a live source's schedule
    captured_at_s: float = math.inf  # on `time.monotonic`, when a live frame's first byte arrived or was due
    assignment: SlotAssignment | None = None  # of a live frame

    @property
    def letterbox(self) -> Letterbox:
        return self.picture.letterbox

    @property
    def image(self) -> Pixels:
        """The upright RGB image in source pixels, which each access converts again."""
        return self.picture.to_rgb()


class VideoProperties(NamedTuple):
    letterbox: Letterbox
    fps: float  # of a file, at least the mean rate during any one appearance
    duration_s: float | None  # a live source has one only if it plays a recording
    nominal_fps: float
    frame_times_s: Sequence[float | None] = ()  # of a file's packets, in presentation order
    orientation: int = 0


def parse_source(text: str) -> VideoSource:
    if match := re.match(r"([A-Za-z][A-Za-z0-9+.-]*)://(.*)", text.strip()):
        if (scheme := match[1].lower()) in ("rtsp", "rtsps"):
            # A client would take the user name for the host, and send it the rest of the password as a path.
            if re.match(r"[^/?#:\[]*:[^/?#]*[/?#].*@", match[2]):
                raise InvalidInputError(
                    "write /, ? and # in an RTSP password as %2F, %3F and %23, and @ in its path as %40"
                )
            return VideoSource("rtsp", f"{scheme}://{match[2]}")
        raise InvalidInputError(f"a source is a file, an rtsp:// or rtsps:// URL or a V4L2 device, got {scheme}://")
    path = Path(text)
    if path.is_char_device():
        return VideoSource("v4l2", text)
    if not path.is_file():
        # A mistyped URL may hold a password.
        name = "the source" if re.search(r"\?.*@", text) else re.sub(r"^.*@", "...@", text.partition("?")[0])
        raise InvalidInputError(f"{name}: no such video file or device")
    return VideoSource("file", text)


def check_frame_size(source: VideoSource, width: int, height: int) -> None:
    if width * height > MAX_PIXEL_COUNT:
        raise InvalidInputError(f"{source}: a frame has {width} x {height} pixels; the limit is 8192 x 4352") from None
