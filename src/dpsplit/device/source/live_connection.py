"""One connection to a live source, which yields every picture that it decodes.

H.264 and H.265 over RTSP use the client in `dpsplit.device.source.rtsp`. Other codecs and V4L2 use FFmpeg.
"""

import abc
import contextlib
import logging
import math
import ssl
import statistics
import struct
import threading
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

import av

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.device.source import containers
from dpsplit.device.source.nominal_rate import TimestampSteps
from dpsplit.device.source.picture import Picture, PictureBuilder
from dpsplit.device.source.rtsp.access_units import Stamp
from dpsplit.device.source.rtsp.client import InvalidUrlError, OtherCodecError, RtspClient
from dpsplit.device.source.rtsp.decoder import DecodedFrame, UnitDecoder
from dpsplit.device.source.rtsp.messages import RtspError
from dpsplit.device.source.rtsp.nal_units import H264
from dpsplit.device.source.source import PasswordRefusedError, VideoProperties, VideoSource, check_frame_size
from dpsplit.device.source.time_axis import TimeAxis
from dpsplit.device.source.video_schedule import STALL_TIMEOUT_S

KEYFRAME_TIMEOUT_S = 600
_KEYFRAME_MESSAGE_DELAY_S = 3
_LOSS_MESSAGE_INTERVAL_S = 60
_PROBE_FRAME_COUNT = 9  # whose intervals give the rate
_MAX_PROBE_DURATION_S = 1  # for a slow camera
_MAX_JITTER_FACTOR = 1.9  # of the median interval; a longer one is a gap
_RATE_TOLERANCE = 0.1  # within which a measured rate confirms the stated one
_SENDER_REPORT_STRUCT = struct.Struct("IQ")  # the start of FFmpeg's `AVRTCPSenderReport`: the source and the NTP time

_logger = logging.getLogger(__name__)


class LivePicture(NamedTuple):
    picture: Picture
    time_s: float  # see `TimeAxis`
    timestamp_s: float  # as the source has sent it
    arrived_at_s: float  # of the first byte, on `time.monotonic`
    idle_s: float  # for which the reader has waited for data since the previous picture
    is_entry_point: bool  # a recording of the stream can begin here
    is_reordered: bool  # the stream has B-frames, so its frames wait in the decoder


class LiveConnection(abc.ABC):
    """A subclass sets these attributes, and keeps them current while it decodes."""

    duration_s: float | None  # of a recording
    stated_fps = 0.0
    _tick_s: float  # the unit of timestamps
    _pixel_aspect_ratio = 1.0
    _idle_s = 0.0  # in total
    _is_reordered = False

    def __init__(self, source: VideoSource, stop: threading.Event) -> None:
        self.on_sender_report: Callable[[float, float], None] = lambda ntp_time_s, arrived_at_s: None
        self.played_s = 0.0  # between the timestamps of the first compressed frame and the latest picture
        self._source = source
        self._stop = stop

    def read_pictures(self) -> Iterator[LivePicture]:
        """End if the source ends or stalls, if its packets stop decoding, or if `stop` is set."""
        pictures = PictureBuilder(self._source.orientation)
        axis = TimeAxis()
        opened_at_s = time.monotonic()
        decoded_at_s = math.inf
        message_delay_s = _KEYFRAME_MESSAGE_DELAY_S
        reported_idle_s = 0.0
        first_timestamp = None
        for stamp, frames in self._decode_packets():
            if self._stop.is_set():
                return
            if first_timestamp is None:
                first_timestamp = stamp.timestamp
            for frame, (timestamp, arrived_at_s), is_entry_point in frames:
                timestamp_s = timestamp * self._tick_s
                self.played_s = (timestamp - first_timestamp) * self._tick_s
                yield LivePicture(
                    pictures.build_picture(frame, self._pixel_aspect_ratio),
                    axis.convert_timestamp(timestamp_s, arrived_at_s),
                    timestamp_s,
                    arrived_at_s,
                    self._idle_s - reported_idle_s,
                    is_entry_point,
                    self._is_reordered,
                )
                reported_idle_s = self._idle_s
                decoded_at_s = time.monotonic()
            if time.monotonic() > decoded_at_s + STALL_TIMEOUT_S:
                return
            waited_s = time.monotonic() - opened_at_s if decoded_at_s == math.inf else 0
            if waited_s > KEYFRAME_TIMEOUT_S:
                raise UnavailableError(f"{self._source} has sent no keyframe in {KEYFRAME_TIMEOUT_S} s")
            if waited_s > message_delay_s:
                _logger.warning("%s: waiting for a keyframe, for %d s so far", self._source, waited_s)
                message_delay_s *= 2

    @abc.abstractmethod
    def _decode_packets(self) -> Iterator[tuple[Stamp, list[DecodedFrame]]]:
        """Yield the stamp of each compressed frame, and the frames that the decoder returns for it."""


class _RtspConnection(LiveConnection):
    def __init__(self, source: VideoSource, stop: threading.Event, client: RtspClient) -> None:
        super().__init__(source, stop)
        self.duration_s = client.track.duration_s
        self._tick_s = 1 / client.track.clock_rate_hz
        self._client = client

    def _decode_packets(self) -> Iterator[tuple[Stamp, list[DecodedFrame]]]:
        self._client.on_sender_report = self.on_sender_report
        decoder = UnitDecoder(H264)
        unit = None
        has_frame = False
        warn_at_s = 0.0
        with _convert_client_errors(self._source):
            for unit in self._client.read_units(STALL_TIMEOUT_S):
                if unit.codec is not decoder.codec:
                    decoder = UnitDecoder(unit.codec)
                frames = decoder.decode_unit(unit)
                if has_frame and (decoder.has_loss or decoder.has_error) and time.monotonic() > warn_at_s:
                    cause = "it has dropped packets" if decoder.has_loss else "they cannot be decoded"
                    _logger.warning("%s: skipping damaged frames: %s", self._source, cause)
                    warn_at_s = time.monotonic() + _LOSS_MESSAGE_INTERVAL_S
                for each in frames:
                    check_frame_size(self._source, each.frame.width, each.frame.height)
                if unit.headers or unit.is_keyframe or not has_frame:  # only these can activate another SPS
                    self.stated_fps = float(decoder.context.framerate)
                    self._pixel_aspect_ratio = float(decoder.context.sample_aspect_ratio or 1)
                has_frame |= bool(frames)
                if unit.is_keyframe and not has_frame and decoder.parameters:
                    check_frame_size(self._source, decoder.parameters.width, decoder.parameters.height)
                self._idle_s = self._client.idle_s
                self._is_reordered = decoder.is_reordered
                yield unit.stamp, frames
        if unit is None and not self._stop.is_set():
            raise UnavailableError(f"{self._source} has accepted a session, but has sent no video over TCP")
        if unit and self.duration_s:
            yield unit.stamp, decoder.flush_frames()


class _FfmpegConnection(LiveConnection):
    def __init__(self, source: VideoSource, stop: threading.Event, stream: av.VideoStream) -> None:
        super().__init__(source, stop)
        self.duration_s = containers.get_duration_s(stream) or None
        self.stated_fps = containers.get_fps(stream)
        self._tick_s = float(stream.time_base)
        self._stream = stream

    def _decode_packets(self) -> Iterator[tuple[Stamp, list[DecodedFrame]]]:
        decoder = containers.PacketDecoder(self._source, self._stream)
        stamp = Stamp(0, time.monotonic())
        start_s = time.monotonic()
        # A server may end a recording with either error.
        with contextlib.suppress(*((av.ExitError, ConnectionError) if self.duration_s else ())):
            for packet in containers.demux_packets(self._stream):
                # FFmpeg returns a frame of MPEG-4 only when the next one begins.
                arrived_at_s = start_s if self._stream.codec_context.name == "mpeg4" else time.monotonic()
                stamp = Stamp(stamp.timestamp if packet.pts is None else packet.pts, time.monotonic())
                # At the timeout, FFmpeg returns the packet that it has held. That one is no backlog.
                if stamp.arrived_at_s >= start_s + STALL_TIMEOUT_S:
                    return
                self._idle_s += stamp.arrived_at_s - start_s
                if packet.has_sidedata("rtcp_sr"):
                    ntp_time = _SENDER_REPORT_STRUCT.unpack_from(bytes(packet.get_sidedata("rtcp_sr")))[1]
                    self.on_sender_report(ntp_time / 2**32, stamp.arrived_at_s)
                frames = [
                    DecodedFrame(frame, Stamp(frame.pts or stamp.timestamp, arrived_at_s), frame.key_frame)
                    for frame in decoder.decode_packet(packet)
                ]
                self._pixel_aspect_ratio = containers.get_pixel_aspect_ratio(self._stream)
                yield stamp, frames
                start_s = time.monotonic()


@contextlib.contextmanager
def open_connection(source: VideoSource, stop: threading.Event) -> Iterator[LiveConnection]:
    client = None
    if source.kind == "rtsp":
        with contextlib.suppress(OtherCodecError), _convert_client_errors(source):
            client = RtspClient(source.address, timeout_s=containers.OPEN_TIMEOUT_S, is_stopped=stop.is_set)
    if client:
        with contextlib.closing(client):
            yield _RtspConnection(source, stop, client)
    else:
        with containers.open_stream(source) as stream:
            yield _FfmpegConnection(source, stop, stream)


def read_first_live_picture(source: VideoSource) -> Picture:
    with open_connection(source, threading.Event()) as connection:
        return _read_first_picture(source, connection.read_pictures()).picture


def probe_live_source(source: VideoSource) -> VideoProperties:
    """The rate is that of the timestamps. An SPS often states none, or the camera's maximum."""
    with open_connection(source, threading.Event()) as connection:
        pictures = connection.read_pictures()
        first = _read_first_picture(source, pictures)
        steps = TimestampSteps()
        intervals_s = steps.list_intervals_s(first.timestamp_s)
        for each in pictures if source.kind == "rtsp" else ():
            intervals_s += steps.list_intervals_s(each.timestamp_s)
            is_long = sum(intervals_s) >= _MAX_PROBE_DURATION_S and len(intervals_s) > 1
            if len(intervals_s) >= _PROBE_FRAME_COUNT or is_long:
                break
    picture = first.picture
    fps = _choose_fps(connection.stated_fps, intervals_s)
    return VideoProperties(picture.letterbox, fps, connection.duration_s, fps, orientation=picture.orientation)


def _choose_fps(stated_fps: float, intervals_s: list[float]) -> float:
    if not intervals_s:
        return stated_fps or containers.DEFAULT_FPS
    # The mean averages jitter, and the median ignores a gap.
    median_s = statistics.median_low(intervals_s)
    fps = 1 / statistics.mean(interval_s for interval_s in intervals_s if interval_s < _MAX_JITTER_FACTOR * median_s)
    return stated_fps if abs(fps - stated_fps) < _RATE_TOLERANCE * stated_fps else round(fps, 2)


def _read_first_picture(source: VideoSource, pictures: Iterator[LivePicture]) -> LivePicture:
    for picture in pictures:
        return picture
    raise (UnavailableError if source.kind == "rtsp" else InvalidInputError)(f"{source}: no frame can be decoded")


@contextlib.contextmanager
def _convert_client_errors(source: VideoSource) -> Iterator[None]:
    try:
        yield
    except (RtspError, PasswordRefusedError, InvalidUrlError) as error:
        raise type(error)(f"{source}: {error}") from None
    except ssl.SSLCertVerificationError as error:
        raise UnavailableError(f"{source}: its certificate is not trusted: {error.verify_message}") from None
    except OSError as error:
        raise UnavailableError(f"{source}: {error.strerror or 'no data within the timeout'}") from None
