"""Opens, demultiplexes and decodes a source with FFmpeg: files, V4L2 devices, and Motion JPEG over RTSP."""

import collections
import contextlib
import errno
import logging
import os
import re
import ssl
import time
import warnings
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, BinaryIO

import av

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.device.source.source import DECODER_OPTIONS, PasswordRefusedError, VideoSource, check_frame_size
from dpsplit.device.source.video_schedule import STALL_TIMEOUT_S

OPEN_TIMEOUT_S = 10
_POLL_INTERVAL_S = 0.005
DEFAULT_FPS = 25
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

_logger = logging.getLogger(__name__)


class EntryPoints:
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


def open_file(source: VideoSource) -> BinaryIO:
    try:
        return Path(source.address).open("rb")
    except OSError as error:
        raise InvalidInputError(f"{source}: {error.strerror}") from None


@contextlib.contextmanager
def open_stream(source: VideoSource, file: BinaryIO | None = None) -> Iterator[av.VideoStream]:
    warnings.filterwarnings("ignore", ".*merge_pmt_versions")  # only one demuxer has that option
    if source.kind == "rtsp":
        os.environ.pop("http_proxy", None)  # FFmpeg's TLS would take the raw stream off the camera's private link
    try:
        with contextlib.ExitStack() as stack:
            url_or_file = source.address if source.is_live else file or stack.enter_context(open_file(source))
            with _check_ffmpeg_log(source):
                container = av.open(
                    url_or_file,
                    "r",
                    format=_FORMAT_NAMES[source.kind],
                    options=DECODER_OPTIONS,
                    container_options=_build_options(source),
                    timeout=(OPEN_TIMEOUT_S, STALL_TIMEOUT_S) if source.is_live else None,
                )
                stack.enter_context(container)
            stream = container.streams.best("video")
            if not isinstance(stream, av.VideoStream):
                raise InvalidInputError(f"{source}: has no video stream")
            if stream.codec_context is None:
                raise InvalidInputError(f"{source}: FFmpeg has no decoder for its video stream")
            check_frame_size(source, stream.codec_context.width, stream.codec_context.height)
            stream.codec_context.options = dict(DECODER_OPTIONS)
            yield stream
    except (av.FFmpegError, OSError) as error:
        # FFmpeg's own message and exception chain hold the address.
        cause = "no data within the timeout" if isinstance(error, av.ExitError) else error.strerror
        if isinstance(error, av.HTTPUnauthorizedError | av.HTTPForbiddenError):
            raise PasswordRefusedError(f"{source}: {cause}") from None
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
                    check_frame_size(source, int(match[1]), int(match[2]))
                if source.address.startswith("rtsps://") and re.search("Redirecting to (?!rtsps://)", message):
                    raise InvalidInputError(f"{source} redirects from rtsps:// to an unencrypted address") from None


def _build_options(source: VideoSource) -> dict[str, str]:
    if source.kind == "v4l2" and source.capture_size:
        return _OPTIONS["v4l2"] | {"video_size": "{}x{}".format(*source.capture_size)}
    # Without `ca_file`, PyAV's wheel trusts only /etc/pki/tls/cert.pem, which Debian does not have.
    authority_path = source.address.startswith("rtsps://") and ssl.get_default_verify_paths().cafile
    return _OPTIONS[source.kind] | ({"ca_file": authority_path} if authority_path else {})


def _copy_next_packet(stream: av.VideoStream) -> "av.Packet[Any] | None":
    """Return None at the end of the stream."""
    with contextlib.closing(stream.container.demux(stream)) as packets:  # type: ignore[attr-defined]
        packet = next(packets)
    if packet.dts is None and not packet.size:
        return None
    copy: av.Packet[Any] = av.Packet(packet.size)
    copy.update(packet)
    copy.stream = stream
    for name in ("time_base", "pts", "dts", "duration", "is_keyframe", "is_corrupt"):
        setattr(copy, name, getattr(packet, name))
    return copy


def _copy_packets(stream: av.VideoStream) -> Iterator["av.Packet[Any]"]:
    """A V4L2 packet, and a raw frame made of it, write to their container when freed, even after it has closed."""
    return iter(lambda: _copy_next_packet(stream), None)


def demux_packets(stream: av.VideoStream) -> Iterator["av.Packet[av.VideoStream]"]:
    """Repeat a read after EAGAIN, which a V4L2 device returns between its frames, and a file within damaged data."""
    container, read_at_s = stream.container, time.monotonic()
    is_v4l2 = "v4l2" in container.format.name
    while True:
        try:
            for packet in _copy_packets(stream) if is_v4l2 else container.demux(stream):  # type: ignore[attr-defined]
                yield packet
                read_at_s = time.monotonic()
            return
        except BlockingIOError:
            if time.monotonic() > read_at_s + STALL_TIMEOUT_S:
                raise TimeoutError(errno.ETIMEDOUT, "its data has stalled") from None
            if is_v4l2:
                time.sleep(_POLL_INTERVAL_S)


class PacketDecoder:
    def __init__(self, source: VideoSource, stream: av.VideoStream) -> None:
        self._source = source
        self._stream = stream
        self._is_damaged = False

    def decode_packet(self, packet: "av.Packet[Any]") -> list[av.VideoFrame]:
        try:
            frames = self._stream.decode(packet)
        except MemoryError:
            raise  # skipping a valid frame would give the later ones other indexes than in another run
        except av.FFmpegError:  # decoders report damaged data with many codes
            if not self._is_damaged:
                _logger.warning("%s: skipping damaged frames", self._source)
            self._is_damaged = True
            return []
        for frame in frames:
            check_frame_size(self._source, frame.width, frame.height)
        return frames


def decode_frames(
    source: VideoSource, stream: av.VideoStream, packets: Iterable["av.Packet[Any]"] | None = None
) -> Iterator[av.VideoFrame]:
    decoder = PacketDecoder(source, stream)
    for packet in packets or demux_packets(stream):
        yield from decoder.decode_packet(packet)


def get_duration_s(stream: av.VideoStream) -> float | None:
    duration = stream.container.duration  # type: ignore[attr-defined]
    return duration and duration / av.time_base


def get_fps(stream: av.VideoStream) -> float:
    return float(stream.guessed_rate or stream.average_rate or DEFAULT_FPS)


def get_pixel_aspect_ratio(stream: av.VideoStream) -> float:
    """The stream states none if no keyframe has arrived while it was opened."""
    return float(stream.sample_aspect_ratio or stream.codec_context.sample_aspect_ratio or 1)
