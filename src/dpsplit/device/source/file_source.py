"""Identifies a video file, and reads its frames."""

import contextlib
import hashlib
import itertools
import math
import os
import threading
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, BinaryIO

import av

from dpsplit.common.errors import InvalidInputError
from dpsplit.device.source.containers import (
    EntryPoints,
    decode_frames,
    demux_packets,
    get_duration_s,
    get_fps,
    get_pixel_aspect_ratio,
    open_file,
    open_stream,
)
from dpsplit.device.source.frame_history import FrameHistory, KeyframeOwners, SegmentHistory
from dpsplit.device.source.picture import Picture, PictureBuilder
from dpsplit.device.source.picture_digests import compute_picture_digest, compute_rows_digest, read_sparse_rows
from dpsplit.device.source.source import FileReplacedError, RecordingIdentity, SourceFrame, VideoProperties, VideoSource
from dpsplit.device.source.video_schedule import RecordedSchedule, compute_peak_fps, sort_packet_times

_MAX_DIGEST_FRAME_COUNT = 300
_FILE_PREFIX_BYTES = 2**16
_HIDDEN_PTS = -(2**62)  # marks a frame that an edit list hides


def read_first_file_picture(source: VideoSource) -> Picture:
    with open_stream(source) as stream:
        for frame in decode_frames(source, stream):
            return PictureBuilder(source.orientation).build_picture(frame, get_pixel_aspect_ratio(stream))
    raise InvalidInputError(f"{source}: no frame can be decoded")


def probe_file(source: VideoSource) -> VideoProperties:
    picture = read_first_file_picture(source)
    with open_stream(source) as stream:
        late_packets = _find_late_packets(stream)
    with open_stream(source) as stream:
        duration_s = get_duration_s(stream)
        frame_times_s = sort_packet_times(list(_read_packet_times_s(stream, late_packets)))
        nominal_fps = get_fps(stream)
    fps = compute_peak_fps(frame_times_s, nominal_fps)
    return VideoProperties(picture.letterbox, fps, duration_s, nominal_fps, frame_times_s, picture.orientation)


def identify_recording(source: VideoSource) -> RecordingIdentity:
    """The digest reads the decoder's output, which neither a container's color space nor its edit list changes."""
    with open_stream(source) as stream:
        packets = (av.Packet(bytes(packet)) if packet.is_discard else packet for packet in demux_packets(stream))
        digest = combine_first_digests(map(compute_picture_digest, decode_frames(source, stream, packets)))
    with open_stream(source) as stream:
        hidden_frame_count = 0
        with contextlib.suppress(av.FFmpegError, OSError):  # `read_frames` raises it after the preceding frames
            for packet in demux_packets(stream):
                hidden_frame_count += packet.is_discard
    return RecordingIdentity(digest, hidden_frame_count)


def compute_file_digest(source: VideoSource) -> bytes:
    with Path(source.address).open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def read_file_frames(source: VideoSource, fps: float | None, stop: threading.Event) -> Iterator[SourceFrame]:
    schedule = RecordedSchedule(fps)
    pictures = PictureBuilder(source.orientation)
    with open_file(source) as file, contextlib.ExitStack() as stack:
        with open_stream(source, file) as stream:
            late_packets = _find_late_packets(stream)
        file.seek(0)
        stream = stack.enter_context(open_stream(source, file))
        period_s = 1 / get_fps(stream)
        checked_prefix = None
        history = FrameHistory(None)
        previous_time_s = -math.inf
        path, identity = source.history_path, source.identity
        owners = KeyframeOwners(path, identity.digest) if path and identity else None
        segments = SegmentHistory(owners, may_loop=source.may_loop)
        stream_history, frame_index = FrameHistory(source.other_history_path, is_read_only=True), -1
        stream_history.start_connection(is_recording=True)
        entry_points = EntryPoints()
        packets = map(_mark_hidden_packet, map(entry_points.record_packet, _demux_in_order(stream, late_packets)))
        for frame in decode_frames(source, stream, packets):
            if stop.is_set():
                return
            time_s = _get_recorded_time_s(frame)
            rows = read_sparse_rows(frame)
            digest = compute_rows_digest(rows)
            is_repeated = segments.record_frame(rows, digest, is_keyframe=entry_points.has_frame(frame))
            is_repeated |= stream_history.record_frame(digest, is_keyframe=frame.key_frame)
            if frame.pts == _HIDDEN_PTS:
                continue
            frame_index += 1
            picture = pictures.build_picture(frame, get_pixel_aspect_ratio(stream))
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
                yield SourceFrame(frame_index, timestamp_s, timestamp_s, picture, is_repeated)


def combine_first_digests(image_digests: Iterable[bytes]) -> bytes:
    distinct_digests: dict[bytes, None] = {}
    for digest in itertools.islice(image_digests, _MAX_DIGEST_FRAME_COUNT):
        distinct_digests[digest] = None
        if len(distinct_digests) == 2:
            break
    return hashlib.sha256(b"".join(distinct_digests)).digest()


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


def _find_late_packets(stream: av.VideoStream) -> list["av.Packet[Any]"]:
    """Return the packets of a transport stream that FFmpeg delivers after later ones, in the order of the file.

    It holds the last packet before a change of the identifier until that identifier returns, or the file ends.
    """
    late_packets, max_position = [], -1
    with contextlib.suppress(av.FFmpegError, OSError):  # `read_frames` raises it after the preceding frames
        for packet in demux_packets(stream) if stream.container.format.name == "mpegts" else ():
            if packet.pos is not None and packet.pos < max_position:
                late_packets.append(packet)
            max_position = max(max_position, packet.pos or 0)
    return sorted(late_packets, key=lambda packet: packet.pos or 0)


def _demux_in_order(stream: av.VideoStream, late_packets: Sequence["av.Packet[Any]"]) -> Iterator["av.Packet[Any]"]:
    """Move the result of `_find_late_packets`, for an earlier pass over the same file, to its positions."""
    remaining_packets, late_positions = list(late_packets), {packet.pos for packet in late_packets}
    for packet in demux_packets(stream):
        while remaining_packets and (remaining_packets[0].pos or 0) < (packet.pos or 0):
            yield remaining_packets.pop(0)
        if packet.pos not in late_positions:
            yield packet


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
