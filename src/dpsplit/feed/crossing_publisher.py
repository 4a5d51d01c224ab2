"""Publishes one MQTT event for each stored crossing. An edge gives each report's events to one service only."""

import functools

from dpsplit.protocol.camera_layout import DIRECTIONS
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.count_messages import CountReport, CrossingEvent, split_line_series
from dpsplit.transport.mqtt import CrossingMessage, FeedClient, FeedCrossing


def publish_crossings(broker: FeedClient, topic_prefix: str, edge_name: str, report: CountReport) -> None:
    """Raise InvalidInputError or IndexError if the report's events are malformed."""
    crossings = []
    for stream in report.streams:
        if stream.crossing_count:
            names, class_names = report.names[stream.names_index]
            for event in decode_message(bytes(stream.crossings), list[CrossingEvent]):
                line_index, class_index, direction_index = split_line_series(event.series)
                crossing = FeedCrossing(
                    device_id=stream.device_id,
                    line=names.lines[line_index],
                    class_name=class_names[class_index],
                    direction=DIRECTIONS[direction_index],
                    track_id=event.track_id,
                    time_s=(60_000 * stream.minute + event.time_ms) / 1000,
                    incarnation=stream.incarnation,
                    sequence=event.sequence,
                )
                crossings.append(crossing)
    build_message = functools.partial(CrossingMessage, 1, edge_name)
    broker.publish_items(f"{topic_prefix}/crossings/{edge_name}", crossings, build_message)
