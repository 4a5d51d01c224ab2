"""Publishes one MQTT event for each stored crossing. An edge gives each report's events to one service only."""

import functools

import msgspec

from dpsplit.protocol.camera_layout import DIRECTIONS
from dpsplit.protocol.count_messages import CountReport, CrossingEvent, ShapeNames, get_line_series
from dpsplit.transport.mqtt import CrossingMessage, FeedClient, FeedCrossing

_decode_events = msgspec.msgpack.Decoder(list[CrossingEvent]).decode


def publish_crossings(broker: FeedClient, topic_prefix: str, edge_name: str, report: CountReport) -> None:
    """Raise msgspec.DecodeError or LookupError if the report's events are malformed."""
    crossings, labels_by_names = [], [_label_series(*names) for names in report.names]
    for stream in report.streams:
        if stream.crossing_count:
            device_id, labels, start_ms = stream.device_id, labels_by_names[stream.names_index], 60_000 * stream.minute
            for event in _decode_events(stream.crossings):
                (line, class_name, direction), time_s = labels[event.series], (start_ms + event.time_ms) / 1000
                crossings.append(
                    FeedCrossing(
                        device_id,
                        line,
                        class_name,
                        direction,
                        event.track_id,
                        time_s,
                        stream.incarnation,
                        event.sequence,
                    )
                )
    build_message = functools.partial(CrossingMessage, 1, edge_name)
    broker.publish_items(f"{topic_prefix}/crossings/{edge_name}", crossings, build_message)


@functools.lru_cache(maxsize=2**16)
def _label_series(names: ShapeNames, class_names: tuple[str, ...]) -> dict[int, tuple[str, str, str]]:
    return {
        get_line_series(line_index, class_index, direction_index): (line, class_name, direction)
        for line_index, line in enumerate(names.lines)
        for class_index, class_name in enumerate(class_names)
        for direction_index, direction in enumerate(DIRECTIONS)
    }
