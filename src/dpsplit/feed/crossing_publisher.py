"""Publishes one MQTT event for each stored crossing. An edge gives each report's events to one service only."""

import functools
import struct

import msgspec

from dpsplit.protocol.camera_layout import DIRECTIONS
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.count_messages import CountReport, ShapeNames, get_line_series
from dpsplit.transport.mqtt import CrossingMessage, FeedClient, FeedCrossing

_ARRAY_HEADER = struct.Struct(">BI")  # MessagePack's array 32
_ARRAY_TAG = 0xDD


class _Camera(msgspec.Struct, array_like=True, gc=False):
    device_id: str
    names: msgspec.Raw


_decode_cameras = msgspec.msgpack.Decoder(list[_Camera]).decode


def publish_crossings(broker: FeedClient, topic_prefix: str, edge_name: str, report: CountReport) -> None:
    """Raise KeyError if an event names a line or class that its stream lacks."""
    events, crossings = report.crossings, []
    # Decoding a report's cameras together is faster than looking each up in a cache of the whole fleet.
    cameras = _decode_cameras(_ARRAY_HEADER.pack(_ARRAY_TAG, len(report.cameras)) + b"".join(report.cameras))
    streams, previous_index = report.streams.take(events["stream_index"]), None
    times_s = (60_000 * streams["minute"].astype(int) + events["time_ms"]) / 1000
    columns = events["stream_index"], streams["class_set_index"], events["series"], events["track_id"], times_s
    for index, class_set_index, series, track_id, time_s, incarnation, sequence in zip(
        *(column.tolist() for column in (*columns, streams["incarnation"], events["sequence"])), strict=True
    ):
        if index != previous_index:
            device_id, previous_index = cameras[index].device_id, index
            labels = _label_series(bytes(cameras[index].names), report.class_sets[class_set_index])
        line, class_name, direction = labels[series]
        crossings.append(FeedCrossing(device_id, line, class_name, direction, track_id, time_s, incarnation, sequence))
    build_message = functools.partial(CrossingMessage, 1, edge_name)
    broker.publish_items(f"{topic_prefix}/crossings/{edge_name}", crossings, build_message)


@functools.lru_cache(maxsize=2**16)
def _label_series(names: bytes, class_names: tuple[str, ...]) -> dict[int, tuple[str, str, str]]:
    return {
        get_line_series(line_index, class_index, direction_index): (line, class_name, direction)
        for line_index, line in enumerate(decode_message(names, ShapeNames).lines)
        for class_index, class_name in enumerate(class_names)
        for direction_index, direction in enumerate(DIRECTIONS)
    }
