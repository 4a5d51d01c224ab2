"""Publishes one MQTT event for each stored crossing. An edge gives each report's events to one service only."""

import asyncio
import functools
import logging
from collections.abc import Callable
from typing import TypeVar

from dpsplit.clients.mqtt import CrossingMessage, FeedClient, FeedCrossing, connect_broker, encode_items
from dpsplit.common.child_process import ParentConnection, start_child
from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.feed.state_thread import StateThread
from dpsplit.protocol.camera_layout import DIRECTIONS
from dpsplit.protocol.count_messages import CountReport, decode_camera, decompress_report, split_line_series
from dpsplit.transport.runtime import Runtime

_POLL_INTERVAL_S = 0.5
_REFUSAL_RETRY_INTERVAL_S = 2
_SUBSCRIPTION_DELAY_S = 3  # for the readers of a restarted broker, which keeps nothing for them

ResultT = TypeVar("ResultT")

_logger = logging.getLogger(__name__)


class CrossingPublisher:
    """Events stay in the database until the broker has acknowledged them.

    A child process encodes them, which costs as much as storing them and would halve a backlog's drain.
    """

    def __init__(self, thread: StateThread, on_dropped: Callable[[str, int], None]) -> None:
        self._thread, self._on_dropped = thread, on_dropped
        self._broker: FeedClient | None = None
        self.problem = ""  # the broker's refusal of the oldest events
        self.has_reports = asyncio.Event()

    def is_ready(self) -> bool:
        """Return whether the events of a new report would be published at once."""
        return bool(self._broker and self._broker.is_connected() and not (self._thread.write_error or self.problem))

    async def run_forever(self, runtime: Runtime) -> None:
        if not (settings := runtime.configuration.feed):
            return
        queue, prefix = self._thread.state.unpublished_reports, f"{settings.topic_prefix}/crossings/"
        with connect_broker(
            settings, runtime.credentials, runtime.health, is_required=True, fleet=runtime.fleet
        ) as self._broker:
            async with start_child(_encode_crossings) as child:
                results = child.read_messages()
                while True:
                    await _wait_for_connection(self._broker)
                    self.has_reports.clear()
                    if not (reports := await self._retry_transaction(queue.read_oldest_reports)):
                        await wait_with_timeout(self.has_reports.wait(), _POLL_INTERVAL_S)
                        continue
                    batches = []
                    for _, edge_name, _, content in reports:
                        child.send_message((edge_name, content, self._broker.get_max_payload_bytes(prefix + edge_name)))
                    for _, edge_name, crossing_count, _ in reports:
                        batches.append((prefix + edge_name, payloads := await anext(results)))
                        if not payloads:
                            self._on_dropped(edge_name, crossing_count)
                    await self._deliver_batches(self._broker, batches, reports[-1].position)
                    await self._retry_transaction(functools.partial(queue.delete_reports, reports[-1].position))

    async def _deliver_batches(self, broker: FeedClient, batches: list[tuple[str, list[bytes]]], position: int) -> None:
        """Repeat the refused payloads until the broker takes them, or the reports up to `position` have expired."""
        has_report = functools.partial(self._thread.state.unpublished_reports.has_report, position)
        await _wait_for_connection(broker)
        while refusals := await broker.deliver_payloads(batches):
            is_queued = await self._retry_transaction(has_report)
            if not is_queued:
                break
            topic, _, reason = refusals[0]
            problem = f"the MQTT broker refuses crossings: {reason} for {topic}; check its access rules and quotas"
            if not self.problem:
                _logger.error("%s", problem)
            self.problem, batches = problem, [(topic, [payload]) for topic, payload, _ in refusals]
            await asyncio.sleep(_REFUSAL_RETRY_INTERVAL_S)
            await _wait_for_connection(broker)
        self.problem = ""

    async def _retry_transaction(self, operation: Callable[[], ResultT]) -> ResultT:
        while True:
            try:
                return await self._thread.run_transaction(lambda _: operation())
            except UnavailableError:  # logged, and shown as this server's health
                await asyncio.sleep(_POLL_INTERVAL_S)


async def _wait_for_connection(broker: FeedClient) -> None:
    while not broker.is_connected():
        await asyncio.sleep(_POLL_INTERVAL_S)
        if broker.is_connected() and broker.has_reconnected:
            await asyncio.sleep(_SUBSCRIPTION_DELAY_S)


def _encode_crossings(parent: ParentConnection) -> None:
    for edge_name, content, max_size_bytes in parent.read_messages():
        build_message = functools.partial(CrossingMessage, 1, edge_name)
        try:
            payloads = encode_items(_list_crossings(decompress_report(content)), build_message, max_size_bytes)
        except (IndexError, InvalidInputError):  # an event names a line or class that its stream lacks, or is damaged
            payloads = []
        parent.send_message(payloads)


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
