"""Collects every frame, and the cells of a recent release, of the cameras that someone watches."""

import itertools

import numpy as np
from numpy.typing import NDArray

from dpsplit.counts.reporting import watched_rows
from dpsplit.counts.reporting.exchange import round_boxes
from dpsplit.counts.reporting.stream_table import Stream
from dpsplit.detector.frames import Boxes
from dpsplit.detector.replies import decode_reply
from dpsplit.detector.spec import ModelSpec
from dpsplit.privacy.accounting import COST_PER_EPSILON
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.feed_messages import FeedBox, FeedTrack, FramePart, ReleasePicture, TrackedFrame

# Releases are converted in groups of this many. One by one, each takes several times as long, with cold caches.
CONVERSION_ROW_COUNT = 32
_PART_FRAME_COUNT = 128


def _build_boxes(boxes: Boxes, class_names: tuple[str, ...]) -> list[FeedBox]:
    return [FeedBox(class_names[index], score, box) for box, score, index in round_boxes(boxes)]


def _build_picture(spec: ModelSpec, payload: NDArray[np.uint8], sequence: int, cost: int) -> ReleasePicture:
    layout = spec.layout
    cells = layout.decode_payload(payload[: layout.get_level(cost).payload_size_bytes].tobytes())
    return ReleasePicture(_build_boxes(layout.grid.decode_boxes(cells, sequence), spec.class_names))


class WatchedCameras:
    """Rows in `arrays` name only their session, so call `convert_rows` before changing a watched Stream."""

    def __init__(self, streams: dict[int, Stream], is_watched: NDArray[np.bool_], max_chunk_size: int) -> None:
        self.arrays = watched_rows.create_arrays(CONVERSION_ROW_COUNT + max_chunk_size)
        self._streams = streams
        self._is_watched = is_watched  # by session
        # By session and sequence: the frames that wait for their tracks, each with its class names.
        self._waiting_frames: dict[int, dict[int, tuple[TrackedFrame, tuple[str, ...]]]] = {}
        self._frames: list[TrackedFrame] = []
        self._pictures: dict[str, ReleasePicture] = {}

    def set_watched(self, session_id: int, is_watched: bool) -> None:
        if is_watched != (session_id in self._waiting_frames):
            self.convert_rows()
            self._is_watched[session_id] = is_watched
            if is_watched:
                self._waiting_frames[session_id] = {}
            else:
                del self._waiting_frames[session_id]

    def add_untracked_release(self, session_id: int, sequence: int, timestamp_ms: int, cost: int, version: int) -> None:
        if session_id in self._waiting_frames:
            self.convert_rows()
            self._frames.append(self._build_frame(session_id, sequence, timestamp_ms, cost, version))

    def convert_rows(self) -> None:
        arrays = self.arrays
        release_count, frame_count, track_count = arrays.row_counts.item()
        if release_count:
            self._convert_releases(arrays.releases[:release_count])
        if frame_count:
            self._convert_frames(arrays.frames[:frame_count], arrays.tracks[:track_count])
        arrays.row_counts[0] = 0

    def take_parts(self) -> list[bytes]:
        self.convert_rows()
        device_frames: dict[str, list[TrackedFrame]] = {}
        for frame in self._frames:
            device_frames.setdefault(frame.device_id, []).append(frame)
        parts = [
            FramePart(frames[start : start + _PART_FRAME_COUNT], device_id=device_id)
            for device_id, frames in device_frames.items()
            for start in range(0, len(frames), _PART_FRAME_COUNT)
        ]
        parts += [FramePart([], {device_id: picture}, device_id) for device_id, picture in self._pictures.items()]
        self._frames, self._pictures = [], {}
        return list(map(encode_message, parts))

    def _convert_releases(self, rows: NDArray[np.void]) -> None:
        replies = zip(rows["reply"], rows["reply_size_bytes"].tolist(), strict=True)
        reply_boxes = [decode_reply(reply[:size_bytes].tobytes()).boxes for reply, size_bytes in replies]
        boxes = iter(round_boxes(np.concatenate(reply_boxes)))
        columns = (rows[name].tolist() for name in ("session_id", "sequence", "timestamp_ms", "cost", "version"))
        for row, (session_id, sequence, timestamp_ms, cost, version) in enumerate(zip(*columns, strict=True)):
            spec = self._streams[session_id].spec
            assert spec is not None
            frame = self._build_frame(session_id, sequence, timestamp_ms, cost, version)
            own_boxes = itertools.islice(boxes, len(reply_boxes[row]))
            frame.boxes = [FeedBox(spec.class_names[index], score, box) for box, score, index in own_boxes]
            self._waiting_frames[session_id][sequence] = frame, spec.class_names
            if frame.device_id not in self._pictures:
                self._pictures[frame.device_id] = _build_picture(spec, rows["payload"][row], sequence, cost)

    def _convert_frames(self, rows: NDArray[np.void], tracks: NDArray[np.void]) -> None:
        track_rows = zip(round_boxes(tracks["box"]), tracks["track_id"].tolist(), strict=True)
        for session_id, sequence, track_count in rows.tolist():
            own_rows = list(itertools.islice(track_rows, track_count))
            if waiting := self._waiting_frames[session_id].pop(sequence, None):
                frame, names = waiting
                frame.tracks = [
                    FeedTrack(names[index], score, box, track_id) for (box, score, index), track_id in own_rows
                ]
                self._frames.append(frame)

    def _build_frame(self, session_id: int, sequence: int, timestamp_ms: int, cost: int, version: int) -> TrackedFrame:
        stream = self._streams[session_id]
        return TrackedFrame(
            device_id=stream.device_id,
            incarnation=stream.incarnation,
            sequence=sequence,
            timestamp_ms=timestamp_ms,
            model_version=version,
            boxes=[],
            tracks=[],
            epsilon=cost / COST_PER_EPSILON,
        )
