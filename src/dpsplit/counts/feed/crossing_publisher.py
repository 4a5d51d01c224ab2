"""Publishes one MQTT event for each stored crossing. An edge gives each report's events to one service only."""

import asyncio
import functools
import logging
import time
from collections.abc import AsyncIterator, Callable
from typing import TypeVar

from dpsplit.common.child_process import ParentConnection, start_child
from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.counts.clients.mqtt import CrossingMessage, FeedClient, FeedCrossing, connect_broker, encode_items
from dpsplit.counts.feed.report_queue import QueuedReport
from dpsplit.counts.feed.state_thread import StateThread
from dpsplit.protocol.camera_layout import DIRECTIONS
from dpsplit.protocol.count_messages import CountReport, decode_camera, decompress_report, split_line_series
from dpsplit.transport.runtime import Runtime

_POLL_INTERVAL_S = 0.5
_REFUSAL_RETRY_INTERVAL_S = 2
_STOP_TIMEOUT_S = 2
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
        self.problem = ""  # the broker's latest refusal, while any refused report is queued
        self._has_refusal = False  # in the latest page
        self._refused_payloads: dict[int, list[bytes]] = {}  # by position, of reports that the broker took in part
        self.has_reports = asyncio.Event()
        self._page_lock = asyncio.Lock()  # held from a page's first message until its deletion

    async def finish_page(self) -> None:
        """Wait for the page in flight, which the next start would repeat, and begin no other."""
        await wait_with_timeout(self._page_lock.acquire(), _STOP_TIMEOUT_S)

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
                async for reports in self._read_pages(self._broker):
                    for _, edge_name, _, content in reports:
                        child.send_message((edge_name, content, self._broker.get_max_payload_bytes(prefix + edge_name)))
                    batches = {}
                    for position, edge_name, crossing_count, _ in reports:
                        batches[position] = prefix + edge_name, (payloads := await anext(results))
                        if not payloads:
                            self._on_dropped(edge_name, crossing_count)
                    async with self._page_lock:
                        positions = await self._deliver_batches(self._broker, batches)
                        await self._retry_transaction(functools.partial(queue.delete_listed_reports, positions))

    async def _read_pages(self, broker: FeedClient) -> AsyncIterator[list[QueuedReport]]:
        """Yield each new report once. Those that stay queued were refused, and are retried in turn between new ones."""
        queue = self._thread.state.unpublished_reports
        sent_position = retry_position = 0
        retry_time_s = 0.0
        while True:
            await _wait_for_connection(broker)
            self.has_reports.clear()
            if self.problem and time.monotonic() >= retry_time_s:
                read_page = functools.partial(queue.read_oldest_reports, retry_position, sent_position)
                if reports := await self._retry_transaction(read_page):
                    yield reports
                    if self._has_refusal:
                        retry_time_s = time.monotonic() + _REFUSAL_RETRY_INTERVAL_S
                elif not retry_position:
                    self.problem, self._refused_payloads = "", {}
                retry_position = reports[-1].position if reports else 0
            elif reports := await self._retry_transaction(functools.partial(queue.read_oldest_reports, sent_position)):
                sent_position = reports[-1].position
                yield reports
            else:
                await wait_with_timeout(self.has_reports.wait(), _POLL_INTERVAL_S)

    async def _deliver_batches(self, broker: FeedClient, batches: dict[int, tuple[str, list[bytes]]]) -> list[int]:
        """Publish the topic and payloads of each position, and return the positions without a refusal."""
        for position in batches.keys() & self._refused_payloads.keys():
            batches[position] = batches[position][0], self._refused_payloads[position]
        await _wait_for_connection(broker)
        refusals = await broker.deliver_payloads(list(batches.values()))
        self._has_refusal = bool(refusals)
        if refusals:
            topic, _, reason = refusals[0]
            problem = f"the MQTT broker refuses crossings: {reason} for {topic}; check its access rules and quotas"
            if not self.problem:
                _logger.error("%s", problem)
            self.problem = problem
        refused_messages, delivered_positions = {refusal[:2] for refusal in refusals}, []
        for position, (topic, payloads) in batches.items():
            if not (refused_payloads := [payload for payload in payloads if (topic, payload) in refused_messages]):
                delivered_positions.append(position)
            elif len(refused_payloads) < len(payloads):
                self._refused_payloads[position] = refused_payloads
        return delivered_positions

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
        device_id, names = decode_camera(report.cameras[index])
        line_index, class_index, direction_index = split_line_series(series)
        labels = names.lines[line_index], report.class_sets[class_set_index][class_index], DIRECTIONS[direction_index]
        crossings.append(FeedCrossing(device_id, *labels, track_id, time_s, incarnation, sequence))
    return crossings
