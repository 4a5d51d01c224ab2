"""Publishes one MQTT event for each stored crossing. An edge gives each report's events to one service only."""

import functools

from dpsplit.protocol.camera_layout import DIRECTIONS
from dpsplit.protocol.count_messages import CountReport, ShapeNames, decode_camera, get_line_series
from dpsplit.transport.mqtt import CrossingMessage, FeedClient, FeedCrossing

_Labels = dict[int, tuple[str, str, str]]  # the line, class and direction of each series


def publish_crossings(broker: FeedClient, topic_prefix: str, edge_name: str, report: CountReport) -> None:
    """Raise KeyError if an event names a line or class that its stream lacks."""
    events, crossings = report.crossings, []
    streams = report.streams.take(events["stream_index"])
    times_s = (60_000 * streams["minute"].astype(int) + events["time_ms"]) / 1000
    columns = events["stream_index"], streams["class_set_index"], events["series"], events["track_id"], times_s
    for index, class_set_index, series, track_id, time_s, incarnation, sequence in zip(
        *(column.tolist() for column in (*columns, streams["incarnation"], events["sequence"])), strict=True
    ):
        device_id, labels = _describe_camera(report.cameras[index], report.class_sets[class_set_index])
        line, class_name, direction = labels[series]
        crossings.append(FeedCrossing(device_id, line, class_name, direction, track_id, time_s, incarnation, sequence))
    build_message = functools.partial(CrossingMessage, 1, edge_name)
    broker.publish_items(f"{topic_prefix}/crossings/{edge_name}", crossings, build_message)


@functools.lru_cache(maxsize=2**19)
def _describe_camera(camera: bytes, class_names: tuple[str, ...]) -> tuple[str, _Labels]:
    device_id, names = decode_camera(camera)
    return device_id, _label_series(names, class_names)


@functools.lru_cache(maxsize=2**10)
def _label_series(names: ShapeNames, class_names: tuple[str, ...]) -> _Labels:
    return {
        get_line_series(line_index, class_index, direction_index): (line, class_name, direction)
        for line_index, line in enumerate(names.lines)
        for class_index, class_name in enumerate(class_names)
        for direction_index, direction in enumerate(DIRECTIONS)
    }
