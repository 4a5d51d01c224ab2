"""Decodes video files, RTSP streams and V4L2 devices. No message names an RTSP address, which may hold a password."""

import contextlib
import hashlib
import logging
import math
import re
import ssl
import threading
import time
from collections.abc import Generator, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, NamedTuple

import av
import numpy as np

from dpsplit.data.frames import Letterbox, Pixels
from dpsplit.data.video_schedule import STALL_TIMEOUT_S, LiveSchedule, RecordedSchedule
from dpsplit.protocol.errors import DpsplitError, InvalidInputError, UnavailableError

_OPEN_TIMEOUT_S = 10
_RECONNECT_DELAY_S = 1
_DEFAULT_FPS = 25
_FORMAT_NAMES = {"file": None, "rtsp": "rtsp", "v4l2": "v4l2"}
_OPTIONS = {
    # A playlist must not make the decoder open a network address.
    "file": {"protocol_whitelist": "file"},
    # Over UDP, a lost packet would copy one frame's pixels into later frames.
    "rtsp": {"rtsp_transport": "tcp", "allowed_media_types": "video", "analyzeduration": "200000", "tls_verify": "1"},
    "v4l2": {},
}

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, repr=False)
class VideoSource:
    kind: Literal["file", "rtsp", "v4l2"]
    address: str
    max_read_fps: float = math.inf  # the most frames of a file per second of real time

    @property
    def is_live(self) -> bool:
        return self.kind != "file"

    def __repr__(self) -> str:
        return "the RTSP source" if self.kind == "rtsp" else self.address

    def compute_digest(self) -> bytes | None:
        """Return the identifier of a recording, which does not depend on its path. A live source has none."""
        if self.is_live:
            return None
        with Path(self.address).open("rb") as file:
            return hashlib.file_digest(file, "sha256").digest()


class SourceFrame(NamedTuple):
    """An upright RGB image in source pixels. `due_at_s` is when a live frame is handed over, on `time.monotonic`."""

    frame_index: int
    timestamp_s: float
    due_at_s: float | None
    image: Pixels
    letterbox: Letterbox


class VideoProperties(NamedTuple):
    letterbox: Letterbox
    fps: float
    duration_s: float | None


def parse_source(text: str) -> VideoSource:
    if match := re.match(r"([A-Za-z][A-Za-z0-9+.-]*)://(.*)", text.strip()):
        if (scheme := match[1].lower()) in ("rtsp", "rtsps"):
            return VideoSource("rtsp", f"{scheme}://{match[2]}")
        raise InvalidInputError(f"a source is a file, an rtsp:// or rtsps:// URL or a V4L2 device, got {scheme}://")
    path = Path(text)
    if path.is_char_device():
        return VideoSource("v4l2", text)
    if not path.is_file():
        # A mistyped URL may hold a password.
        raise InvalidInputError(f"{re.sub(r'^.*@', '...@', text.partition('?')[0])}: no such video file or device")
    return VideoSource("file", text)


def probe_source(source: VideoSource) -> VideoProperties:
    """Decode one frame, or raise an error that says why the source is unusable."""
    with _open_stream(source) as stream:
        for frame in _decode_frames(source, stream):
            duration = None if source.is_live else stream.container.duration  # type: ignore[attr-defined]
            return VideoProperties(_convert_frame(stream, frame)[1], _get_fps(stream), duration and duration / 1e6)
    raise InvalidInputError(f"{source}: no frame can be decoded")


def read_frames(source: VideoSource, fps: float | None, stop: threading.Event) -> Generator[SourceFrame]:
    """Yield each frame at most once, at most `fps` per second, until the file ends or `stop` is set.

    A live source needs an `fps`, and is opened again whenever it fails. Only timestamps decide which frames pass.
    """
    if not source.is_live:
        yield from _read_recorded_frames(source, RecordedSchedule(fps), stop)
        return
    assert fps is not None
    schedule, last_message = LiveSchedule(fps), None
    while not stop.is_set():
        try:
            for frame in _read_connection(source, schedule, stop):
                last_message = None
                yield frame
        except DpsplitError as error:
            if str(error) != last_message:
                last_message = str(error)
                _logger.warning("%s; reconnecting", last_message)
        stop.wait(_RECONNECT_DELAY_S)


def _read_recorded_frames(
    source: VideoSource, schedule: RecordedSchedule, stop: threading.Event
) -> Iterator[SourceFrame]:
    with _open_stream(source) as stream:
        period_s, next_read_s = 1 / _get_fps(stream), 0.0
        for frame_index, frame in enumerate(_decode_frames(source, stream)):
            if stop.is_set():
                return
            if (timestamp_s := schedule.admit_frame(frame.time, period_s)) is not None:
                stop.wait(next_read_s - time.monotonic())
                next_read_s = time.monotonic() + 1 / source.max_read_fps
                yield SourceFrame(frame_index, timestamp_s, None, *_convert_frame(stream, frame))


def _read_connection(source: VideoSource, schedule: LiveSchedule, stop: threading.Event) -> Iterator[SourceFrame]:
    with _open_stream(source) as stream:
        schedule.start_connection(time.monotonic())
        for frame in _decode_frames(source, stream):
            if stop.is_set():
                return
            if slot := schedule.admit_frame(frame.time, time.monotonic()):
                timestamp_s = slot.due_at_s + time.time() - time.monotonic()
                yield SourceFrame(slot.frame_index, timestamp_s, slot.due_at_s, *_convert_frame(stream, frame))
    raise UnavailableError(f"{source} has ended or stalled")


@contextlib.contextmanager
def _open_stream(source: VideoSource) -> Iterator[av.VideoStream]:
    try:
        with av.open(
            source.address if source.is_live else f"file:{source.address}",
            format=_FORMAT_NAMES[source.kind],
            container_options=_build_options(source),
            timeout=(_OPEN_TIMEOUT_S, STALL_TIMEOUT_S) if source.is_live else None,
        ) as container:
            stream = container.streams.best("video")
            if not isinstance(stream, av.VideoStream):
                raise InvalidInputError(f"{source}: has no video stream")
            yield stream
    except av.FFmpegError as error:
        # FFmpeg's own message and exception chain hold the address.
        cause = "no data within the timeout" if isinstance(error, av.ExitError) else error.strerror
        raise (UnavailableError if source.kind == "rtsp" else InvalidInputError)(f"{source}: {cause}") from None


def _build_options(source: VideoSource) -> dict[str, str]:
    """Without `ca_file`, PyAV's wheel trusts only /etc/pki/tls/cert.pem, which Debian does not have."""
    authority_path = source.address.startswith("rtsps://") and ssl.get_default_verify_paths().cafile
    return _OPTIONS[source.kind] | ({"ca_file": authority_path} if authority_path else {})


def _decode_frames(source: VideoSource, stream: av.VideoStream) -> Iterator[av.VideoFrame]:
    is_damaged = False
    for packet in stream.container.demux(stream):  # type: ignore[attr-defined]
        try:
            yield from packet.decode()
        except av.InvalidDataError:
            if not is_damaged:
                _logger.warning("%s: skipping damaged frames", source)
            is_damaged = True


def _get_fps(stream: av.VideoStream) -> float:
    return float(stream.guessed_rate or stream.average_rate or _DEFAULT_FPS)


def _convert_frame(stream: av.VideoStream, frame: av.VideoFrame) -> tuple[Pixels, Letterbox]:
    quarter_turn_count = round(frame.rotation / 90) % 4
    image = np.rot90(frame.to_ndarray(format="rgb24"), quarter_turn_count).astype(np.uint8, order="C", copy=False)
    pixel_aspect_ratio = float(stream.sample_aspect_ratio or 1) ** (-1 if quarter_turn_count % 2 else 1)
    return image, Letterbox(image.shape[1], image.shape[0], pixel_aspect_ratio)
