"""Publishes an edge's newest detections and tracks to the MQTT broker."""

import asyncio
import functools
import itertools
import time
from typing import NoReturn

import numpy as np

from dpsplit.configuration.endpoints import FeedSettings
from dpsplit.counts.clients.mqtt import FeedFrame, FeedMessage, connect_broker
from dpsplit.counts.reporting.exchange import TRACK_DTYPE, FeedOutput, LatestFrame, round_boxes
from dpsplit.detector.replies import decode_reply
from dpsplit.protocol.feed_messages import FeedBox, FeedTrack
from dpsplit.transport.runtime import Runtime

MAX_MESSAGE_FRAME_COUNT = 100


class DetectionPublisher:
    """While `needs_snapshot` is set, the caller asks the workers for one, and passes it to `add_snapshot`."""

    def __init__(self, runtime: Runtime, settings: FeedSettings) -> None:
        self._runtime, self._settings = runtime, settings
        self._snapshots: asyncio.Queue[list[FeedOutput]] = asyncio.Queue()
        self.needs_snapshot = False

    def add_snapshot(self, outputs: list[FeedOutput]) -> None:
        self.needs_snapshot = False
        self._snapshots.put_nowait(outputs)

    async def publish_forever(self) -> NoReturn:
        """Nothing is queued for a slow or absent broker: an interval is dropped while the previous one is unsent.

        Publishing takes at most half of this process, so a large district gets longer intervals.
        """
        runtime, settings = self._runtime, self._settings
        topic = f"{settings.topic_prefix}/detections/{runtime.name}"
        with connect_broker(settings, runtime.credentials, runtime.health, fleet=runtime.fleet) as client:
            while True:
                await asyncio.sleep(-time.monotonic() % settings.interval_s)
                if not client.is_connected() or client.want_write():
                    continue
                self.needs_snapshot = True
                outputs = await self._snapshots.get()
                latest_frames = [frame for output in outputs for frame in output.snapshot]
                class_names = {version: names for output in outputs for version, names in output.class_names.items()}
                build_message = functools.partial(FeedMessage, 1, runtime.name, runtime.get_wall_time_s())
                # An edge without devices publishes an empty message, which tells it from an edge that is down.
                for start in range(0, len(latest_frames) or 1, MAX_MESSAGE_FRAME_COUNT):
                    chunk, start_cpu_s = latest_frames[start : start + MAX_MESSAGE_FRAME_COUNT], time.thread_time()
                    client.publish_items(topic, _build_frames(chunk, class_names, settings.min_score), build_message)
                    await asyncio.sleep(time.thread_time() - start_cpu_s)


def _build_frames(
    chunk: list[LatestFrame], class_names: dict[int, tuple[str, ...]], min_score: float
) -> list[FeedFrame]:
    """All frames' boxes are rounded in one call, since NumPy's cost is mostly per call."""
    reply_boxes = [decode_reply(latest.reply).boxes for latest in chunk]
    reply_boxes = [boxes[boxes[:, 4] >= min_score] for boxes in reply_boxes]
    box_rows = iter(round_boxes(np.concatenate([np.empty((0, 6), np.float32), *reply_boxes])))
    tracks = np.frombuffer(b"".join(latest.tracks for latest in chunk), TRACK_DTYPE)
    track_rows, frames = zip(round_boxes(tracks["box"]), tracks["track_id"].tolist(), strict=True), []
    for latest, boxes in zip(chunk, reply_boxes, strict=True):
        names, own_boxes = class_names[latest.model_version], itertools.islice(box_rows, len(boxes))
        own_tracks = itertools.islice(track_rows, len(latest.tracks) // TRACK_DTYPE.itemsize)
        frame = FeedFrame(
            device_id=latest.device_id,
            incarnation=latest.incarnation,
            sequence=latest.sequence,
            timestamp_ms=latest.timestamp_ms,
            boxes=[FeedBox(names[index], score, box) for box, score, index in own_boxes],
            model_version=latest.model_version,
            tracked_sequence=latest.tracked_sequence,
            tracks=[FeedTrack(names[index], score, box, track_id) for (box, score, index), track_id in own_tracks],
            is_recorded=latest.is_recorded,
        )
        frames.append(frame)
    return frames
