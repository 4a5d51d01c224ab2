"""Publishes an edge's detections to the district feed."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence

import msgspec

from dpsplit.detector.replies import decode_reply
from dpsplit.edge.worker_messages import DeviceReply
from dpsplit.protocol.feed import FeedBox, FeedFrame, FeedMessage, connect_broker, get_feed_topic
from dpsplit.protocol.runtime import Runtime

MAX_MESSAGE_FRAME_COUNT = 100


async def run_feed(
    runtime: Runtime,
    collect_replies: Callable[[], Awaitable[list[DeviceReply]]],
    get_class_names: Callable[[], Sequence[str]],
) -> None:
    """Publish each device's newest detections once per interval, until cancelled. Without a [feed] table, return.

    Nothing is queued for a slow or absent broker: an interval is dropped while the previous one is unsent. The feed
    takes at most half of this process's time, so a large district gets longer intervals, and sessions still open.
    """
    settings = runtime.configuration.feed
    if settings is None:
        return
    topic = get_feed_topic(settings, runtime.name)
    with connect_broker(settings, runtime.credentials) as client:
        collected_at_s = time.monotonic()
        while True:
            await asyncio.sleep(collected_at_s + settings.interval_s - time.monotonic())
            collected_at_s = time.monotonic()
            replies = await collect_replies()
            if not client.is_connected() or client.want_write():
                continue
            time_s, class_names = runtime.get_wall_time_s(), dict(enumerate(get_class_names()))
            # An edge without devices publishes an empty message, which tells it from an edge that is down.
            for start in range(0, len(replies) or 1, MAX_MESSAGE_FRAME_COUNT):
                chunk, start_cpu_s = replies[start : start + MAX_MESSAGE_FRAME_COUNT], time.thread_time()
                frames = [_build_frame(reply, class_names, settings.min_score) for reply in chunk]
                client.publish(topic, msgspec.json.encode(FeedMessage(1, runtime.name, time_s, frames)))
                await asyncio.sleep(time.thread_time() - start_cpu_s)


def _build_frame(reply: DeviceReply, class_names: dict[int, str], min_score: float) -> FeedFrame:
    boxes = [
        FeedBox(
            class_names.get(int(class_index), "unknown"),
            round(score, 3),
            (round(x0, 1), round(y0, 1), round(x1, 1), round(y1, 1)),
        )
        for x0, y0, x1, y1, score, class_index in decode_reply(reply.reply).tolist()
        if score >= min_score
    ]
    return FeedFrame(reply.device_id, reply.incarnation, reply.sequence, reply.timestamp_ms, boxes)
