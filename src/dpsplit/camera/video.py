"""Decodes video files, RTSP streams and V4L2 devices. No message names an RTSP address, which may hold a password."""

import collections
import contextlib
import errno
import hashlib
import itertools
import logging
import math
import os
import re
import ssl
import struct
import threading
import time
import warnings
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO, Literal, NamedTuple

import av
import numpy as np
from av.video.reformatter import VideoReformatter
from numpy.typing import NDArray

from dpsplit.camera.frame_history import FileSegmentMatcher, FrameHistory, KeyframeOwners, SegmentHistory
from dpsplit.camera.video_schedule import (
    STALL_TIMEOUT_S,
    BacklogError,
    LiveSchedule,
    RecordedSchedule,
    compute_peak_fps,
    sort_packet_times,
)
from dpsplit.common.errors import DpsplitError, InvalidInputError, UnavailableError
from dpsplit.detector.frames import Letterbox, Pixels

MAX_PIXEL_COUNT = 8192 * 4352  # the largest frame of H.264 and H.265
KEYFRAME_TIMEOUT_S = 600
_KEYFRAME_MESSAGE_DELAY_S = 3
_MAX_DIGEST_FRAME_COUNT = 300
_SPARSE_DIGEST_ROW_COUNT = 64
_FILE_PREFIX_BYTES = 2**16
_DURATION_TOLERANCE_S = 2
_SAME_END_TOLERANCE_S = 0.01
# FFmpeg ignores the RTP marker bit, so it returns a frame of these codecs only when the next one begins.
_PARSED_CODEC_NAMES = ("h264", "hevc", "mpeg4")
_MAX_HELD_PACKET_COUNT = 32  # by a decoder that reorders frames
_OPEN_TIMEOUT_S = 10
_RECONNECT_DELAY_S = 1
# After successive refusals of the password. Cameras lock an account after about five in half an hour.
_REFUSAL_DELAYS_S = (10, 60, 600, 1800)
_SENDER_REPORT_STRUCT = struct.Struct("IQ")  # the start of FFmpeg's `AVRTCPSenderReport`: the source and the NTP time
_HIDDEN_PTS = -(2**62)  # marks a frame that an edit list hides
_POLL_INTERVAL_S = 0.005
_TRANSPOSED, _ROWS_REVERSED, _COLUMNS_REVERSED = 1, 2, 4  # the bits of an orientation
_DEFAULT_FPS = 25
_FORMAT_NAMES = {"file": None, "rtsp": "rtsp", "v4l2": "v4l2"}
_OPTIONS = {
    # FFmpeg gets an open file and no protocol, so a playlist cannot add frames that the file's digest does not cover.
    # PyAV's default `genpts` gives B-frames in AVI and ASF presentation timestamps in decoding order.
    # `merge_pmt_versions` follows a transport stream whose video moves to another packet identifier.
    "file": {"protocol_whitelist": "none", "fflags": "-genpts", "merge_pmt_versions": "1"},
    # Over UDP, a lost packet would copy one frame's pixels into later frames.
    "rtsp": {"rtsp_transport": "tcp", "allowed_media_types": "video", "analyzeduration": "200000", "tls_verify": "1"},
    # A blocking read of a stalled camera ignores every timeout and signal.
    "v4l2": {"fflags": f"+{av.container.Flags.non_block.value}"},
}

_DECODER_OPTIONS = {"max_pixels": str(2 * MAX_PIXEL_COUNT)}  # FFmpeg counts the padding of rows too

_logger = logging.getLogger(__name__)


class FileReplacedError(DpsplitError):
    """A path holds another recording than the one that was identified."""


class TruncatedRecordingError(DpsplitError):
    """Two successive playbacks of an RTSP recording have ended at the same time, which is not its stated end."""


class RecordingIdentity(NamedTuple):
    digest: bytes  # of the first two distinct pictures that the file stores. Remuxing or appending keeps it.
    hidden_frame_count: int  # the stored frames that an edit list hides


@dataclass(frozen=True, repr=False)
class VideoSource:
    kind: Literal["file", "rtsp", "v4l2"]
    address: str
    capture_size: tuple[int, int] | None = None  # the width and height requested from a V4L2 driver
    identity: RecordingIdentity | None = None  # that a file must have while it is read
    history_path: Path | None = None  # stores an RTSP source's `FrameHistory`, or a file's `KeyframeOwners`
    other_history_path: Path | None = None  # the `history_path` of the other one of those kinds, which is only read
    orientation: int | None = None  # of every frame, so that masks stay on their pixels; by default the first frame's
    max_fps: float = 0  # up to which the rate follows a live source that becomes faster
    has_min_interval: bool = False  # see `LiveSchedule`
    may_loop: bool = True  # if False, a file's segment is repeated also under new timestamps
    on_backlog: Callable[[], object] | None = None  # called in the reading thread, before it reconnects

    @property
    def is_live(self) -> bool:
        return self.kind != "file"

    def __repr__(self) -> str:
        return "the RTSP source" if self.kind == "rtsp" else self.address


class SourceFrame(NamedTuple):
    """An upright RGB image in source pixels."""

    frame_index: int
    timestamp_s: float  # since a file's start, or Unix time for a live source
    source_time_s: float  # on the source's own time axis, which no network delay changes
    image: Pixels
    letterbox: Letterbox
    is_repeated: bool = False  # an earlier connection or segment has delivered it; this derives from pixels
    fps: float = 0  # the present rate of a live source's schedule
    arrived_at_s: float = math.inf  # of a live frame, on `time.monotonic`, before its decoding and any backlog
    clock_ratio: float = 1  # see `SourceClock`
    held_s: float = 0  # before `arrived_at_s`, while FFmpeg had the frame's data and waited for later frames


class VideoProperties(NamedTuple):
    letterbox: Letterbox
    fps: float  # of a file, at least the mean rate during any one appearance
    duration_s: float | None  # a live source has one only if it plays a recording
    nominal_fps: float
    frame_times_s: Sequence[float | None] = ()  # of a file's packets, in presentation order
    orientation: int = 0


class _EntryPoints:
    """The frames at which a copy can begin. With periodic intra refresh, only their packets are marked as keyframes."""

    def __init__(self) -> None:
        self._timestamps = collections.deque[int](maxlen=2)
        self._follows_key_packet = False  # a container without an index marks every packet

    def record_packet(self, packet: "av.Packet[Any]") -> "av.Packet[Any]":
        if packet.is_keyframe and not self._follows_key_packet and packet.pts is not None:
            self._timestamps.append(packet.pts)
        self._follows_key_packet = packet.is_keyframe
        return packet

    def has_frame(self, frame: av.VideoFrame) -> bool:
        return frame.key_frame or frame.pts in self._timestamps


def parse_source(text: str) -> VideoSource:
    if match := re.match(r"([A-Za-z][A-Za-z0-9+.-]*)://(.*)", text.strip()):
        if (scheme := match[1].lower()) in ("rtsp", "rtsps"):
            # FFmpeg would take the user name for the host, and send it the rest of the password as a path.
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


def read_first_image(source: VideoSource) -> tuple[Pixels, Letterbox, int]:
    """Return the upright image, its geometry, and the orientation that has made it upright."""
    with _open_stream(source) as stream:
        return _decode_first_image(source, stream)


def probe_source(source: VideoSource) -> VideoProperties:
    """Decode one frame and read a file's timestamps, or raise an error that says why the source is unusable."""
    with _open_stream(source) as stream:
        _, letterbox, orientation = _decode_first_image(source, stream)
        if source.is_live:
            fps = _get_fps(stream)
            return VideoProperties(letterbox, fps, _get_duration_s(stream) or None, fps, orientation=orientation)
    with _open_stream(source) as stream:
        late_packets = _find_late_packets(stream)
    with _open_stream(source) as stream:
        duration_s = _get_duration_s(stream)
        frame_times_s, nominal_fps = (
            sort_packet_times(list(_read_packet_times_s(stream, late_packets))),
            _get_fps(stream),
        )
    fps = compute_peak_fps(frame_times_s, nominal_fps)
    return VideoProperties(letterbox, fps, duration_s, nominal_fps, frame_times_s, orientation)


def wait_for_source(source: VideoSource) -> VideoProperties:
    """Probe a source until it answers. A refused password is an error, unless systemd would try it again at once."""
    last_message, refusal_delays_s = None, _generate_refusal_delays()
    while True:
        try:
            return probe_source(source)
        except UnavailableError as error:
            if _is_password_refused(error) and os.environ.get("SYSTEMD_EXEC_PID") != str(os.getpid()):
                raise
            delay_s, last_message = _report_failure(error, last_message, refusal_delays_s), str(error)
        time.sleep(delay_s)


def _is_password_refused(error: DpsplitError) -> bool:
    return bool(re.search(r"Server returned 40[13]", str(error)))


def _generate_refusal_delays() -> Iterator[float]:
    return itertools.chain(_REFUSAL_DELAYS_S, itertools.repeat(_REFUSAL_DELAYS_S[-1]))


def _report_failure(error: DpsplitError, last_message: str | None, refusal_delays_s: Iterator[float]) -> float:
    """Log why a connection has failed, and return the delay before the next one."""
    if _is_password_refused(error):
        delay_s = next(refusal_delays_s)
        _logger.warning("%s; check the password; reconnecting in %g s", error, delay_s)
        return delay_s
    if str(error) != last_message:
        _logger.warning("%s; reconnecting", error)
    return _RECONNECT_DELAY_S


def identify_recording(source: VideoSource) -> RecordingIdentity:
    """The digest reads the decoder's output, which neither a container's color space nor its edit list changes."""
    with _open_stream(source) as stream:
        packets = (av.Packet(bytes(packet)) if packet.is_discard else packet for packet in _demux_packets(stream))
        digest = _combine_first_digests(map(_compute_picture_digest, _decode_frames(source, stream, packets)))
    with _open_stream(source) as stream:
        hidden_frame_count = 0
        with contextlib.suppress(av.FFmpegError, OSError):  # `read_frames` raises it after the preceding frames
            for packet in _demux_packets(stream):
                hidden_frame_count += packet.is_discard
    return RecordingIdentity(digest, hidden_frame_count)


def compute_rgb_digest(source: VideoSource) -> bytes:
    """Return the digest under which releases 0.2 and 0.3 stored the frame limit of a file."""
    with _open_stream(source) as stream:
        reformatter = VideoReformatter()
        images = (_convert_to_rgb(frame, reformatter, "rgb24").to_ndarray() for frame in _decode_frames(source, stream))
        return _combine_first_digests(hashlib.sha256(image.tobytes()).digest() for image in images)


def compute_file_digest(source: VideoSource) -> bytes:
    with Path(source.address).open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def read_frames(source: VideoSource, fps: float | None, stop: threading.Event) -> Generator[SourceFrame]:
    """Yield each frame at most once, at most `fps` per second, until the file ends or `stop` is set.

    A live source needs an `fps`, and is opened again whenever it fails. Only timestamps decide which frames pass.
    """
    if not source.is_live:
        yield from _read_recorded_frames(source, RecordedSchedule(fps), stop)
        return
    assert fps is not None
    schedule, last_message = LiveSchedule(fps, source.max_fps, has_min_interval=source.has_min_interval), None
    refusal_delays_s, end_times_s = _generate_refusal_delays(), collections.deque[float](maxlen=1)
    files = FileSegmentMatcher(source.other_history_path) if source.other_history_path else None
    with contextlib.closing(FrameHistory(source.history_path)) as history:
        while not stop.is_set():
            try:
                for frame in _read_connection(source, schedule, history, files, stop, end_times_s):
                    if last_message:
                        last_message, refusal_delays_s = None, _generate_refusal_delays()
                    yield frame
                return
            except TruncatedRecordingError:
                raise
            except DpsplitError as error:
                if isinstance(error, BacklogError) and source.on_backlog:
                    source.on_backlog()
                delay_s, last_message = _report_failure(error, last_message, refusal_delays_s), str(error)
            stop.wait(delay_s)


def _combine_first_digests(image_digests: Iterable[bytes]) -> bytes:
    distinct_digests: dict[bytes, None] = {}
    for digest in itertools.islice(image_digests, _MAX_DIGEST_FRAME_COUNT):
        distinct_digests[digest] = None
        if len(distinct_digests) == 2:
            break
    return hashlib.sha256(b"".join(distinct_digests)).digest()


def _compute_sparse_digest(frame: av.VideoFrame) -> bytes:
    return hashlib.sha256(_read_sparse_rows(frame).tobytes()).digest()


def _compute_picture_digest(frame: av.VideoFrame) -> bytes:
    return hashlib.sha256(_read_rows(frame, 1).tobytes()).digest()


def _read_sparse_rows(frame: av.VideoFrame) -> NDArray[np.uint8]:
    return _read_rows(frame, math.ceil(frame.height / _SPARSE_DIGEST_ROW_COUNT))


def _read_rows(frame: av.VideoFrame, row_step: int) -> NDArray[np.uint8]:
    """Read the first plane, without the padding of its rows."""
    plane, pixel_format = frame.planes[0], frame.format
    bit_count = pixel_format.padded_bits_per_pixel
    if pixel_format.is_planar:
        bit_count = 8 * math.ceil(pixel_format.components[0].bits / 8)
    if plane.line_size < 0:  # a bottom-up bitmap
        return np.frombuffer(frame.to_ndarray(format="gray16le").tobytes(), np.uint8)
    rows = np.frombuffer(plane, np.uint8).reshape(-1, plane.line_size)  # type: ignore[call-overload]
    return rows[::row_step, : frame.width * bit_count // 8]


def _read_recorded_frames(
    source: VideoSource, schedule: RecordedSchedule, stop: threading.Event
) -> Iterator[SourceFrame]:
    with _open_file(source) as file, contextlib.ExitStack() as stack:
        with _open_stream(source, file) as stream:
            late_packets = _find_late_packets(stream)
        file.seek(0)
        stream = stack.enter_context(_open_stream(source, file))
        period_s, reformatter, checked_prefix = 1 / _get_fps(stream), VideoReformatter(), None
        orientation, history, previous_time_s = source.orientation, FrameHistory(None), -math.inf
        path, identity = source.history_path, source.identity
        owners = KeyframeOwners(path, identity.digest) if path and identity else None
        segments = SegmentHistory(owners, may_loop=source.may_loop)
        stream_history, frame_index = FrameHistory(source.other_history_path, is_read_only=True), -1
        stream_history.start_connection(is_recording=True)
        entry_points = _EntryPoints()
        packets = map(_mark_hidden_packet, map(entry_points.record_packet, _demux_in_order(stream, late_packets)))
        for frame in _decode_frames(source, stream, packets):
            if stop.is_set():
                return
            time_s, digest = _get_recorded_time_s(frame), _compute_sparse_digest(frame)
            is_repeated = segments.record_frame(
                _read_sparse_rows(frame), digest, is_keyframe=entry_points.has_frame(frame)
            )
            is_repeated |= stream_history.record_frame(digest, is_keyframe=frame.key_frame)
            if frame.pts == _HIDDEN_PTS:
                continue
            frame_index += 1
            orientation = _choose_orientation(frame, orientation)
            # A rename leaves the open file as it is, but `cp` overwrites its content.
            if source.identity and (prefix := os.pread(file.fileno(), _FILE_PREFIX_BYTES, 0)) != checked_prefix:
                _check_identity(source, file)
                checked_prefix = prefix
            if time_s is not None:  # joined segments may overlap
                if time_s < previous_time_s:
                    history.start_connection(is_recording=True)
                previous_time_s = time_s
                is_repeated |= history.record_frame(digest + b"%f" % time_s, is_keyframe=frame.key_frame)
            if (timestamp_s := schedule.admit_frame(time_s, period_s)) is not None:
                image, letterbox = _convert_frame(stream, frame, reformatter, orientation)
                yield SourceFrame(frame_index, timestamp_s, timestamp_s, image, letterbox, is_repeated)


def _mark_hidden_packet(packet: "av.Packet[Any]") -> "av.Packet[Any]":
    """Make the decoder output a frame that an edit list hides. A trimmed copy is recognised by its hidden keyframe."""
    if not packet.is_discard:
        return packet
    copy: av.Packet[Any] = av.Packet(bytes(packet))
    copy.pts, copy.dts, copy.time_base, copy.is_keyframe = _HIDDEN_PTS, packet.dts, packet.time_base, packet.is_keyframe
    for side_data in packet.iter_sidedata():
        copy.set_sidedata(side_data)
    return copy


def _check_identity(source: VideoSource, file: BinaryIO) -> None:
    with contextlib.suppress(InvalidInputError):
        if identify_recording(VideoSource("file", f"/proc/self/fd/{file.fileno()}")) == source.identity:
            return
    raise FileReplacedError(f"{source} was replaced by another recording while it was read")


def _read_connection(
    source: VideoSource,
    schedule: LiveSchedule,
    history: FrameHistory,
    files: FileSegmentMatcher | None,
    stop: threading.Event,
    end_times_s: collections.deque[float],
) -> Iterator[SourceFrame]:
    """Return if `stop` is set, or at the end of a recording whose duration the server has stated.

    `end_times_s` holds the timestamp at which an earlier connection to such a recording has ended.
    """
    read_at_s, first_time_s = math.inf, math.inf
    data_times_s = collections.deque[tuple[int | None, float]](maxlen=_MAX_HELD_PACKET_COUNT)  # by `pts`

    def read_packets() -> Iterator["av.Packet[av.VideoStream]"]:
        nonlocal read_at_s, first_time_s
        start_s = time.monotonic()
        is_parsed = source.kind == "rtsp" and stream.codec_context.name in _PARSED_CODEC_NAMES
        end_errors = (av.ExitError, ConnectionError) if duration_s else ()  # a server may end a recording with either
        with contextlib.suppress(*end_errors):
            for packet in _demux_packets(stream):
                previous_read_at_s, read_at_s = read_at_s, time.monotonic()
                # At the timeout, FFmpeg returns the packet that it has held. That one is no backlog.
                if stop.is_set() or read_at_s >= start_s + STALL_TIMEOUT_S:
                    return
                schedule.add_idle_time(read_at_s - start_s)
                data_times_s.append((packet.pts, min(previous_read_at_s, read_at_s) if is_parsed else read_at_s))
                if packet.pts is not None:
                    first_time_s = min(first_time_s, packet.pts * float(packet.time_base))
                if packet.has_sidedata("rtcp_sr"):
                    ntp_time = _SENDER_REPORT_STRUCT.unpack_from(bytes(packet.get_sidedata("rtcp_sr")))[1]
                    schedule.clock.observe_report(ntp_time / 2**32, read_at_s)
                yield packet
                start_s = time.monotonic()

    with _open_stream(source) as stream:
        duration_s, reformatter, time_s, is_repeated = _get_duration_s(stream), VideoReformatter(), None, False
        schedule.start_connection(time.monotonic())
        history.start_connection(is_recording=bool(duration_s))
        orientation = source.orientation
        entry_points = _EntryPoints()
        for frame in _decode_frames(source, stream, map(entry_points.record_packet, read_packets())):
            orientation = _choose_orientation(frame, orientation)
            if source.kind == "rtsp":
                digest = _compute_sparse_digest(frame)
                was_repeated, is_repeated = is_repeated, history.record_frame(digest, is_keyframe=frame.key_frame)
                if files:
                    is_repeated |= files.match_frame(
                        _read_sparse_rows(frame),
                        digest,
                        is_keyframe=entry_points.has_frame(frame),
                        is_recording=bool(duration_s),
                    )
                if is_repeated and not was_repeated:
                    _logger.warning(
                        "%s repeats frames of an earlier connection or file, which are not released again", source
                    )
            # The next run could not recognise this recording.
            is_withheld = is_repeated or (bool(duration_s) and history.has_write_failed)
            time_s, held_s = frame.time, read_at_s - dict(data_times_s).get(frame.pts, read_at_s)
            if (frame_index := schedule.admit_frame(time_s, time.monotonic(), held_s=held_s)) is not None:
                image, letterbox = _convert_frame(stream, frame, reformatter, orientation)
                yield SourceFrame(
                    frame_index,
                    time.time(),
                    schedule.source_time_s,
                    image,
                    letterbox,
                    is_withheld,
                    schedule.fps,
                    min(read_at_s, schedule.arrived_at_s),
                    schedule.clock.sustained_ratio,
                    held_s,
                )
    if stop.is_set():
        return
    if duration_s and time_s:
        # The timestamps of a part of a recording may count from the start of the whole.
        if any(abs(time_s - start_s - duration_s) < _DURATION_TOLERANCE_S for start_s in (0, first_time_s)):
            _logger.info("%s has played its recording of %g s to the end", source, duration_s)
            return
        if end_times_s and abs(time_s - end_times_s[0]) < _SAME_END_TOLERANCE_S:
            raise TruncatedRecordingError(
                f"{source} states a duration of {duration_s:g} s, but has ended twice at {time_s - first_time_s:.1f} s"
            )
        end_times_s.append(time_s)
    raise UnavailableError(f"{source} has ended or stalled")


def _open_file(source: VideoSource) -> BinaryIO:
    try:
        return Path(source.address).open("rb")
    except OSError as error:
        raise InvalidInputError(f"{source}: {error.strerror}") from None


@contextlib.contextmanager
def _open_stream(source: VideoSource, file: BinaryIO | None = None) -> Iterator[av.VideoStream]:
    warnings.filterwarnings("ignore", ".*merge_pmt_versions")  # only one demuxer has that option
    if source.kind == "rtsp":
        os.environ.pop("http_proxy", None)  # FFmpeg's TLS would take the raw stream off the camera's private link
    try:
        with contextlib.ExitStack() as stack:
            url_or_file = source.address if source.is_live else file or stack.enter_context(_open_file(source))
            with _check_ffmpeg_log(source):
                container = av.open(
                    url_or_file,
                    "r",
                    format=_FORMAT_NAMES[source.kind],
                    options=_DECODER_OPTIONS,
                    container_options=_build_options(source),
                    timeout=(_OPEN_TIMEOUT_S, STALL_TIMEOUT_S) if source.is_live else None,
                )
                stack.enter_context(container)
            stream = container.streams.best("video")
            if not isinstance(stream, av.VideoStream):
                raise InvalidInputError(f"{source}: has no video stream")
            if stream.codec_context is None:
                raise InvalidInputError(f"{source}: FFmpeg has no decoder for its video stream")
            _check_frame_size(source, stream.codec_context.width, stream.codec_context.height)
            stream.codec_context.options = dict(_DECODER_OPTIONS)
            yield stream
    except (av.FFmpegError, OSError) as error:
        # FFmpeg's own message and exception chain hold the address.
        cause = "no data within the timeout" if isinstance(error, av.ExitError) else error.strerror
        if not source.is_live and isinstance(error, av.InvalidDataError | av.ArgumentError):
            cause = f"{cause}; expected one video file, and not a playlist"
        raise (UnavailableError if source.kind == "rtsp" else InvalidInputError)(f"{source}: {cause}") from None


@contextlib.contextmanager
def _check_ffmpeg_log(source: VideoSource) -> Iterator[None]:
    """Refuse an oversized frame, and a redirect from TLS to plain RTSP. FFmpeg reports both only in its log."""
    log_level = av.logging.get_level()
    with av.logging.Capture(local=False) as records:
        av.logging.set_skip_repeated(False)
        av.logging.set_level(av.logging.INFO)
        try:
            yield
        finally:
            av.logging.set_level(log_level)
            for _, _, message in records:
                if match := re.match(r"Picture size (\d+)x(\d+) exceeds", message):
                    _check_frame_size(source, int(match[1]), int(match[2]))
                if source.address.startswith("rtsps://") and re.search("Redirecting to (?!rtsps://)", message):
                    raise InvalidInputError(f"{source} redirects from rtsps:// to an unencrypted address") from None


def _check_frame_size(source: VideoSource, width: int, height: int) -> None:
    if width * height > MAX_PIXEL_COUNT:
        raise InvalidInputError(f"{source}: a frame has {width} x {height} pixels; the limit is 8192 x 4352") from None


def _build_options(source: VideoSource) -> dict[str, str]:
    if source.kind == "v4l2" and source.capture_size:
        return _OPTIONS["v4l2"] | {"video_size": "{}x{}".format(*source.capture_size)}
    # Without `ca_file`, PyAV's wheel trusts only /etc/pki/tls/cert.pem, which Debian does not have.
    authority_path = source.address.startswith("rtsps://") and ssl.get_default_verify_paths().cafile
    return _OPTIONS[source.kind] | ({"ca_file": authority_path} if authority_path else {})


def _demux_packets(stream: av.VideoStream) -> Iterator["av.Packet[av.VideoStream]"]:
    """Repeat a read after EAGAIN, which a V4L2 device returns between its frames, and a file within damaged data."""
    container, read_at_s = stream.container, time.monotonic()
    while True:
        try:
            for packet in container.demux(stream):  # type: ignore[attr-defined]
                yield packet
                read_at_s = time.monotonic()
            return
        except BlockingIOError:
            if time.monotonic() > read_at_s + STALL_TIMEOUT_S:
                raise TimeoutError(errno.ETIMEDOUT, "its data has stalled") from None
            if "v4l2" in container.format.name:
                time.sleep(_POLL_INTERVAL_S)


def _find_late_packets(stream: av.VideoStream) -> list["av.Packet[Any]"]:
    """Return the packets of a transport stream that FFmpeg delivers after later ones, in the order of the file.

    It holds the last packet before a change of the identifier until that identifier returns, or the file ends.
    """
    late_packets, max_position = [], -1
    with contextlib.suppress(av.FFmpegError, OSError):  # `read_frames` raises it after the preceding frames
        for packet in _demux_packets(stream) if stream.container.format.name == "mpegts" else ():
            if packet.pos is not None and packet.pos < max_position:
                late_packets.append(packet)
            max_position = max(max_position, packet.pos or 0)
    return sorted(late_packets, key=lambda packet: packet.pos or 0)


def _demux_in_order(stream: av.VideoStream, late_packets: Sequence["av.Packet[Any]"]) -> Iterator["av.Packet[Any]"]:
    """Move the result of `_find_late_packets`, for an earlier pass over the same file, to its positions."""
    remaining_packets, late_positions = list(late_packets), {packet.pos for packet in late_packets}
    for packet in _demux_packets(stream):
        while remaining_packets and (remaining_packets[0].pos or 0) < (packet.pos or 0):
            yield remaining_packets.pop(0)
        if packet.pos not in late_positions:
            yield packet


def _decode_frames(
    source: VideoSource, stream: av.VideoStream, packets: Iterable["av.Packet[Any]"] | None = None
) -> Iterator[av.VideoFrame]:
    """End at the end of the stream, or when a live source's packets have given no further frame for a timeout."""
    is_damaged, opened_at_s, decoded_at_s = False, time.monotonic(), math.inf
    message_delay_s = _KEYFRAME_MESSAGE_DELAY_S
    for packet in packets or _demux_packets(stream):
        try:
            for frame in stream.decode(packet):
                _check_frame_size(source, frame.width, frame.height)
                yield frame
                decoded_at_s = time.monotonic()
        except MemoryError:
            raise  # skipping a valid frame would give the later ones other indexes than in another run
        except av.FFmpegError:  # decoders report damaged data with many codes
            if not is_damaged:
                _logger.warning("%s: skipping damaged frames", source)
            is_damaged = True
        if source.is_live and time.monotonic() > decoded_at_s + STALL_TIMEOUT_S:
            return
        if source.is_live and decoded_at_s == math.inf:
            if (waited_s := time.monotonic() - opened_at_s) > KEYFRAME_TIMEOUT_S:
                raise UnavailableError(f"{source} has sent no keyframe in {KEYFRAME_TIMEOUT_S} s")
            if waited_s > message_delay_s:
                _logger.warning("%s: waiting for a keyframe, for %d s so far", source, waited_s)
                message_delay_s *= 2


def _decode_first_image(source: VideoSource, stream: av.VideoStream) -> tuple[Pixels, Letterbox, int]:
    if (frame := next(_decode_frames(source, stream), None)) is None:
        raise (UnavailableError if source.kind == "rtsp" else InvalidInputError)(f"{source}: no frame can be decoded")
    orientation = _choose_orientation(frame, source.orientation)
    return *_convert_frame(stream, frame, VideoReformatter(), orientation), orientation


def _get_duration_s(stream: av.VideoStream) -> float | None:
    duration = stream.container.duration  # type: ignore[attr-defined]
    return duration and duration / av.time_base


def _get_fps(stream: av.VideoStream) -> float:
    return float(stream.guessed_rate or stream.average_rate or _DEFAULT_FPS)


def _read_packet_times_s(stream: av.VideoStream, late_packets: Sequence["av.Packet[Any]"]) -> Iterator[float | None]:
    presentation_times, decoding_times = [], []
    with contextlib.suppress(av.FFmpegError, OSError):  # `read_frames` raises it after the preceding frames
        for packet in _demux_in_order(stream, late_packets):
            if packet.size:
                presentation_times.append(packet.pts)
                decoding_times.append(packet.dts)
    for timestamp in decoding_times if None in presentation_times else presentation_times:
        yield None if timestamp is None else timestamp * float(stream.time_base)


def _get_recorded_time_s(frame: av.VideoFrame) -> float | None:
    """AVI and ASF store no presentation timestamps. The packet that outputs a frame has its time as the DTS."""
    return frame.dts * float(frame.time_base) if frame.pts is None and frame.dts is not None else frame.time


def _convert_to_rgb(frame: av.VideoFrame, reformatter: VideoReformatter, format_name: str) -> av.VideoFrame:
    # The default, bilinear interpolation of chroma would carry a masked area's color into neighboring rows.
    return reformatter.reformat(frame, format=format_name, interpolation="POINT", threads=1)


def _choose_orientation(frame: av.VideoFrame, fixed_orientation: int | None) -> int:
    if fixed_orientation is not None or (display_matrix := frame.side_data.get("DISPLAYMATRIX")) is None:
        return fixed_orientation or 0
    # Unlike `frame.rotation`, the matrix includes mirroring.
    matrix = np.frombuffer(bytes(display_matrix), np.int32).reshape(3, 3)[:2, :2]
    if is_transposed := abs(matrix[0, 1]) > abs(matrix[0, 0]):
        matrix = matrix[::-1]
    return int(
        _TRANSPOSED * is_transposed + _ROWS_REVERSED * (matrix[1, 1] < 0) + _COLUMNS_REVERSED * (matrix[0, 0] < 0)
    )


def _convert_frame(
    stream: av.VideoStream, frame: av.VideoFrame, reformatter: VideoReformatter, orientation: int
) -> tuple[Pixels, Letterbox]:
    green, blue, red = (
        np.ndarray((frame.height, frame.width), np.uint8, plane, strides=(plane.line_size, 1))  # type: ignore[arg-type]
        for plane in _convert_to_rgb(frame, reformatter, "gbrp").planes
    )
    image = np.array([red, green, blue]).transpose(1, 2, 0)
    pixel_aspect_ratio = float(stream.sample_aspect_ratio or stream.codec_context.sample_aspect_ratio or 1)
    if orientation & _TRANSPOSED:
        image, pixel_aspect_ratio = image.swapaxes(0, 1), pixel_aspect_ratio**-1
    image = image[:: -1 if orientation & _ROWS_REVERSED else 1, :: -1 if orientation & _COLUMNS_REVERSED else 1]
    return image, Letterbox(image.shape[1], image.shape[0], pixel_aspect_ratio)
