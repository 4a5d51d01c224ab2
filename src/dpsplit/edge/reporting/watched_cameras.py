"""Collects every frame, and the cells of a recent release, of the cameras that someone watches."""

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import Boxes
from dpsplit.detector.replies import decode_reply
from dpsplit.detector.spec import ModelSpec
from dpsplit.edge.reporting.exchange import Releases, round_boxes
from dpsplit.edge.reporting.stream_table import Stream
from dpsplit.privacy.accounting import COST_PER_EPSILON
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.feed_messages import FeedBox, FeedTrack, FramePart, ReleasePicture, TrackedFrame
from dpsplit.tracking.records import TrackedFrames

_PART_FRAME_COUNT = 128


def _build_boxes(boxes: Boxes, class_names: tuple[str, ...]) -> list[FeedBox]:
    return [FeedBox(class_names[index], score, box) for box, score, index in round_boxes(boxes)]


def _build_picture(spec: ModelSpec, payload: NDArray[np.uint8], sequence: int, cost: int) -> ReleasePicture:
    layout = spec.layout
    cells = layout.decode_payload(payload[: layout.get_level(cost).payload_size_bytes].tobytes())
    return ReleasePicture(_build_boxes(layout.grid.decode_boxes(cells, sequence), spec.class_names))


class WatchedCameras:
    def __init__(self, streams: dict[int, Stream], session_count: int) -> None:
        self._streams = streams
        self._is_watched = np.zeros(session_count, np.bool_)
        # By session and sequence: the frames that wait for their tracks, each with its class names.
        self._waiting_frames: dict[int, dict[int, tuple[TrackedFrame, tuple[str, ...]]]] = {}
        self._frames: list[TrackedFrame] = []
        self._pictures: dict[str, ReleasePicture] = {}

    def set_watched(self, session_id: int, is_watched: bool) -> None:
        self._is_watched[session_id] = is_watched
        if is_watched:
            self._waiting_frames.setdefault(session_id, {})
        else:
            self._waiting_frames.pop(session_id, None)

    def add_releases(
        self, releases: Releases, spec: ModelSpec, replies: NDArray[np.uint8], reply_sizes: NDArray[np.int64]
    ) -> None:
        for index in self._list_indexes(releases):
            frame, cost = self._build_frame(releases, index), int(releases.costs[index])
            reply = decode_reply(replies[index, : reply_sizes[index]].tobytes())
            frame.boxes = _build_boxes(reply.boxes, spec.class_names)
            self._waiting_frames[releases.session_ids[index]][frame.sequence] = frame, spec.class_names
            if frame.device_id not in self._pictures:
                self._pictures[frame.device_id] = _build_picture(spec, releases.payloads[index], frame.sequence, cost)

    def add_untracked_releases(self, releases: Releases) -> None:
        self._frames += [self._build_frame(releases, index) for index in self._list_indexes(releases)]

    def add_tracks(self, tracked: TrackedFrames) -> None:
        if not self._waiting_frames:
            return
        frames = tracked.frames[self._is_watched[tracked.frames["session_id"]]]
        for session_id, sequence, start, count in frames[
            ["session_id", "sequence", "track_start", "track_count"]
        ].tolist():
            if waiting := self._waiting_frames[session_id].pop(sequence, None):
                (frame, names), tracks = waiting, tracked.tracks[start : start + count]
                boxes = np.column_stack([tracks["box"], tracks["score"], tracks["class_index"]])
                rows = zip(round_boxes(boxes), tracks["track_id"].tolist(), strict=True)
                frame.tracks = [FeedTrack(names[index], score, box, track_id) for (box, score, index), track_id in rows]
                self._frames.append(frame)

    def take_parts(self) -> list[bytes]:
        starts = range(0, len(self._frames), _PART_FRAME_COUNT)
        parts = [FramePart(self._frames[start : start + _PART_FRAME_COUNT]) for start in starts]
        if self._pictures:
            parts.append(FramePart(pictures=self._pictures))
        self._frames, self._pictures = [], {}
        return list(map(encode_message, parts))

    def _list_indexes(self, releases: Releases) -> list[int]:
        if not self._waiting_frames:
            return []
        return (self._is_watched[releases.session_ids] & releases.is_counted).nonzero()[0].tolist()

    def _build_frame(self, releases: Releases, index: int) -> TrackedFrame:
        stream = self._streams[releases.session_ids[index]]
        return TrackedFrame(
            device_id=stream.device_id,
            incarnation=stream.incarnation,
            sequence=int(releases.sequences[index]),
            timestamp_ms=int(releases.timestamps_ms[index]),
            model_version=int(releases.versions[index]),
            boxes=[],
            tracks=[],
            epsilon=int(releases.costs[index]) / COST_PER_EPSILON,
        )
