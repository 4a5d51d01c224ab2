"""Publishes one MQTT event for each stored crossing. An edge gives each report's events to one service only."""

import functools
from collections.abc import Callable

from dpsplit.clients.mqtt import CrossingMessage, FeedClient, FeedCrossing, connect_broker, encode_items
from dpsplit.common.child_process import ChildProcess, ParentConnection, start_child
from dpsplit.configuration.endpoints import FeedSettings
from dpsplit.protocol.camera_layout import DIRECTIONS
from dpsplit.protocol.count_messages import CountReport, decode_camera, split_line_series
from dpsplit.transport.runtime import Runtime

_MAX_BACKLOG_BYTES = 2**25


class CrossingPublisher:
    """A child process encodes the events, which costs as much as storing them and would halve a backlog's drain."""

    def __init__(self, settings: FeedSettings | None, on_dropped: Callable[[str, int], None]) -> None:
        self._settings, self._on_dropped = settings, on_dropped
        self._links: tuple[FeedClient, ChildProcess, str] | None = None

    def can_publish(self) -> bool:
        return bool(self._links and self._links[0].is_connected())

    def add_report(self, edge_name: str, report: CountReport, *, should_publish: bool) -> None:
        if not self._links:
            return
        broker, child, prefix = self._links
        if not broker.is_connected() or (should_publish and child.backlog_bytes > _MAX_BACKLOG_BYTES):
            self._on_dropped(edge_name, len(report.crossings))
        elif should_publish:
            child.send_message((edge_name, report, broker.get_max_payload_bytes(prefix + edge_name)))

    async def run_forever(self, runtime: Runtime) -> None:
        if not self._settings:
            return
        with connect_broker(self._settings, runtime.credentials, fleet=runtime.fleet) as broker:
            async with start_child(_encode_crossings) as child:
                self._links = broker, child, (prefix := f"{self._settings.topic_prefix}/crossings/")
                async for edge_name, count, payloads in child.read_messages():
                    if payloads and broker.has_capacity():
                        broker.publish_payloads(prefix + edge_name, payloads)
                    else:
                        self._on_dropped(edge_name, count)


def _encode_crossings(parent: ParentConnection) -> None:
    for edge_name, report, max_size_bytes in parent.read_messages():
        build_message = functools.partial(CrossingMessage, 1, edge_name)
        try:
            payloads = encode_items(_list_crossings(report), build_message, max_size_bytes)
        except IndexError:  # an event names a line or class that its stream lacks
            payloads = []
        parent.send_message((edge_name, len(report.crossings), payloads))


def _list_crossings(report: CountReport) -> list[FeedCrossing]:
    events, crossings = report.crossings, []
    streams = report.streams.take(events["stream_index"])
    times_s = (60_000 * streams["minute"].astype(int) + events["time_ms"]) / 1000
    columns = events["stream_index"], streams["class_set_index"], events["series"], events["track_id"], times_s
    for index, class_set_index, series, track_id, time_s, incarnation, sequence in zip(
        *(column.tolist() for column in (*columns, streams["incarnation"], events["sequence"])), strict=True
    ):
        device_id, names = _decode_camera(report.cameras[index])
        line_index, class_index, direction_index = split_line_series(series)
        labels = names.lines[line_index], report.class_sets[class_set_index][class_index], DIRECTIONS[direction_index]
        crossings.append(FeedCrossing(device_id, *labels, track_id, time_s, incarnation, sequence))
    return crossings


_decode_camera = functools.lru_cache(maxsize=2**19)(decode_camera)
