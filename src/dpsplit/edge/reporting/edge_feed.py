"""The feed's work in an edge's control process.

Counts go to the edge's disk, from which each feed service reads at its own pace. Liveness and watched frames are sent
to every service at once, so no backlog of counts delays them.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

import msgspec

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.events import Event
from dpsplit.common.tasks import run_concurrently, run_for_each, sleep_until_tick
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.edge.reporting.detection_publisher import DetectionPublisher
from dpsplit.edge.reporting.exchange import FeedCommand, FeedOutput, LayoutUpdate, StreamSummary
from dpsplit.edge.reporting.flag_history import FlagHistory
from dpsplit.edge.reporting.liveness_queue import LivenessQueue
from dpsplit.edge.reporting.report_builder import ReportBuilder
from dpsplit.edge.reporting.report_dates import ReportDates
from dpsplit.edge.reporting.report_outbox import ReportOutbox
from dpsplit.edge.reporting.saved_context import SavedContext, build_context
from dpsplit.edge.reporting.time_spans import MAX_CORRECTION_S, TimeSpans
from dpsplit.protocol import count_messages
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.count_messages import COUNT_REPORT_INTERVAL_S, ReadReportsRequest, ReadReportsResponse, ShapeNames
from dpsplit.protocol.feed_messages import (
    REPORT_INTERVAL_S,
    REPORT_LIVENESS,
    LivenessReport,
    LivenessResponse,
)
from dpsplit.protocol.identity import Role
from dpsplit.protocol.layout_table import LayoutTable
from dpsplit.transport.rpc_server import Handlers
from dpsplit.transport.runtime import Runtime

_MIN_CLOCK_CORRECTION_S = 0.25
_REPORT_PHASE_S = REPORT_INTERVAL_S + 0.05  # the summaries of a second have arrived by then
# One exchange with the workers, the next report, and a poll of each feed service.
_FLUSH_DURATION_S = COUNT_REPORT_INTERVAL_S + 3 * REPORT_INTERVAL_S
# A camera reports one turn for under 70 s (detector/view_state.py), and a further turn only prolongs that state.
_MAX_MOVE_DURATION_S = 72
_MAX_CROSSING_DELAY_S = 1.8  # from a release to its report; counts are current within 2 s
_MAX_OUTPUT_DELAY_S = 5  # within which the workers have returned all that they dated by a previous offset
_MAX_REBOOT_DURATION_S = 3600  # a longer one may be a wrong clock, whose skipped time no edge has counted
_MAX_LAYOUTS_AGE_S = 1e9  # that of an edge without layouts
_EMPTY_LAYOUT = encode_message(CameraLayout())

_logger = logging.getLogger(__name__)


class CrossingsFound(Event, frozen=True):
    device_ids: list[str]  # one for each crossing, before it is reported


class EdgeFeed:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime, self._outbox = runtime, ReportOutbox(runtime.data_directory)
        self.handlers: Handlers = {count_messages.READ_REPORTS: lambda _, request: self._read_reports(request)}
        self._queues: dict[Endpoint, LivenessQueue] = {}
        self._layouts = LayoutTable()
        self._layouts_read_at_s: float | None = None  # the monotonic time at which the store last had them
        self._unsent_layout_ids: set[str] = set()
        self._moved_ids: set[str] = set()  # whose last move is not acknowledged
        # By device: the stream whose latest frames have the state `moved`, and when it last reported a move.
        self._moving_streams: dict[str, tuple[int, float]] = {}
        self._time_spans, self._flag_history = TimeSpans([]), FlagHistory()
        self._service_time_spans: dict[Endpoint, list[tuple[float, float]]] = {}
        self._has_saved_context = False
        self._dates, self._is_loaded, self._loaded_at_s = ReportDates(), asyncio.Event(), time.monotonic()
        self._shift_s, self._shifted_at_s = 0, -math.inf  # the correction of the clock after a reboot
        self._layout_ids = {_EMPTY_LAYOUT: 0}
        self._shape_names: dict[int, ShapeNames] = {}
        self._builder = ReportBuilder(self._shape_names)
        # One service at a time supplies the layouts and the time, so that a lagging one cannot undo another's.
        self._source: Endpoint | None = None
        self._clock_offset_s, self._is_synchronized = runtime.get_wall_time_s() - time.monotonic(), False

    @property
    def problem(self) -> str | None:
        """Why counts do not reach this edge's disk. They still reach the feed services."""
        return self._outbox.problem

    async def run_forever(self, exchange: Callable[[FeedCommand], Awaitable[list[bytes]]]) -> None:
        """`exchange` passes a command to every live worker's WorkerFeed, and returns the answers."""
        settings = self._runtime.configuration.feed
        publisher = DetectionPublisher(self._runtime, settings) if settings else None
        interval_s = min(REPORT_INTERVAL_S, settings.interval_s) if settings else REPORT_INTERVAL_S

        async def collect_outputs() -> NoReturn:
            while True:
                command = self._build_command(needs_snapshot=bool(publisher and publisher.needs_snapshot))
                outputs = [decode_message(answer, FeedOutput) for answer in await exchange(command)]
                for output in outputs:
                    self._add_output(output)
                if publisher and command.needs_snapshot:
                    publisher.add_snapshot(outputs)
                await sleep_until_tick(interval_s)

        with contextlib.closing(self._outbox):
            await self._load_saved_state()
            await run_concurrently(
                collect_outputs(),
                self._write_reports(),
                run_for_each(self._runtime.fleet.get_endpoints(Role.FEED), self._serve_liveness),
                *([publisher.publish_forever()] if publisher else []),
            )

    async def flush_counts(self) -> None:
        """Wait for the last counts of closed sessions to leave. An edge that has had no line or zone has none."""
        self._builder.is_flushing = True
        await asyncio.sleep(_FLUSH_DURATION_S if self._shape_names else 0)

    async def _load_saved_state(self) -> None:
        buckets, content = await self._outbox.read_saved_state()
        self._layouts.apply_buckets(buckets)
        self._loaded_at_s = time.monotonic()
        if not buckets:
            self._layouts_read_at_s = self._loaded_at_s - _MAX_LAYOUTS_AGE_S
        with contextlib.suppress(InvalidInputError):  # the context is empty until a service has answered
            context = decode_message(content, SavedContext)
            self._moved_ids, self._has_saved_context = set(context.moved_device_ids), True
            max_downtime_s = _MAX_REBOOT_DURATION_S if context.has_rebooted() else math.inf
            self._time_spans = TimeSpans(context.time_spans, max_downtime_s)
            self._clock_offset_s = context.compute_feed_time(self._runtime.get_wall_time_s()) - time.monotonic()
            self._dates.shifts = context.shifts
            if context.layouts_time_s is not None:
                self._layouts_read_at_s = min(context.layouts_time_s - self._clock_offset_s, self._loaded_at_s)
            if context.has_rebooted() or context.undated_run_ids:  # nothing can date the runs of an earlier boot
                earlier_ids = [] if context.has_rebooted() else context.undated_run_ids
                self._dates.undated_run_ids = [*earlier_ids, self._outbox.run_id]
        self._is_loaded.set()

    async def _read_reports(self, request: ReadReportsRequest) -> ReadReportsResponse:
        await self._is_loaded.wait()
        response = await self._outbox.read_reports(request)
        await self._dates.wait_until_dated([*response.reports, *response.late_reports])
        await self._dates.shift_reports([*response.reports, *response.late_reports, *response.transferred_reports])
        response.first_unread_minute = self._dates.shift_first_minute(response.first_unread_minute)
        return response

    def _date_reports(self, shift_s: float) -> None:
        """A service has shown that the time since the reboot was `shift_s` too early."""
        last_number = 0
        if abs(shift_s) > MAX_CORRECTION_S:
            last_number = self._outbox.queue_report(self._builder.take_report(is_complete=True))
            self._time_spans.shift_spans(len(self._dates.undated_run_ids), shift_s)
            self._shift_s, self._shifted_at_s = round(shift_s), time.monotonic()
        self._dates.date_runs(self._shift_s, last_number)

    def _shift_output(self, output: FeedOutput) -> None:
        """Move the crossings that workers have dated before the correction. Their last second stays missing."""
        now_s = time.monotonic() + self._clock_offset_s

        def is_undated(time_s: float) -> bool:
            return abs(time_s + self._shift_s - now_s) < abs(time_s - now_s)

        output.summaries = [summary for summary in output.summaries if not is_undated(summary.time_s)]
        for crossing in output.crossings:
            if is_undated(crossing.time_s):
                crossing.time_s += self._shift_s
                crossing.minute = int(crossing.time_s // 60)

    def _encode_context(self) -> bytes:
        if not (self._is_synchronized or self._has_saved_context):
            return b""
        feed_time_s = time.monotonic() + self._clock_offset_s
        wall_time_s = self._runtime.get_wall_time_s()
        context = build_context(self._moved_ids, feed_time_s, wall_time_s, self._time_spans.spans)
        context.undated_run_ids, context.shifts = self._dates.undated_run_ids, self._dates.shifts
        if self._layouts_read_at_s is not None:
            context.layouts_time_s = self._layouts_read_at_s + self._clock_offset_s
        return encode_message(context)

    def _mark_move(self, summary: StreamSummary) -> None:
        device_id = summary.device_id
        stream_id, moved_at_s = self._moving_streams.get(device_id, (None, 0.0))
        was_moving = stream_id == summary.stream_id
        is_same_move = was_moving and abs(summary.time_s - moved_at_s) < _MAX_MOVE_DURATION_S
        if summary.frame_count and summary.view_state == "moved" and not is_same_move:
            summary.starts_move, self._moving_streams[device_id] = True, (summary.stream_id, summary.time_s)
            self._moved_ids.add(device_id)
        elif summary.view_state != "moved" and was_moving:
            del self._moving_streams[device_id]
        summary.is_move_pending = device_id in self._moved_ids

    def _build_command(self, *, needs_snapshot: bool) -> FeedCommand:
        layouts = []
        while self._unsent_layout_ids:
            device_id = self._unsent_layout_ids.pop()
            content = self._layouts.layouts.get(device_id, _EMPTY_LAYOUT)
            if content not in self._layout_ids:
                self._layout_ids[content] = layout_id = len(self._layout_ids)
                self._shape_names[layout_id] = count_messages.get_shape_names(decode_message(content, CameraLayout))
            layouts.append(LayoutUpdate(device_id, self._layout_ids[content], content))
        watched_ids = sorted({name for queue in self._queues.values() for name in queue.watched_device_ids})
        self._time_spans.record_time(time.monotonic(), self._clock_offset_s)
        return FeedCommand(self._clock_offset_s, layouts, watched_ids, needs_snapshot)

    def _add_output(self, output: FeedOutput) -> None:
        self._unsent_layout_ids.update(output.new_device_ids)
        if time.monotonic() < self._shifted_at_s + _MAX_OUTPUT_DELAY_S:
            self._shift_output(output)
        if output.crossings:
            self._runtime.emit_event(CrossingsFound([crossing.device_id for crossing in output.crossings]))
        service_spans = list(itertools.chain.from_iterable(self._service_time_spans.values()))
        for summary in output.summaries:
            self._mark_move(summary)
            summary.repeats_time = self._time_spans.is_repeated(summary.time_s, service_spans)
            summary.ended_flags = self._flag_history.take_ended_flags(summary)
            self._builder.add_summary(summary, output.class_names)
        for crossing in output.crossings:
            self._builder.add_crossing(crossing, output.class_names)
        for queue in self._queues.values():
            queue.add_streams(output.liveness)
            queue.add_frame_parts(output.frame_parts)

    async def _write_reports(self) -> NoReturn:
        """The tracks of a slow camera lag by up to 1 s, so its crossings may need a report between two regular ones."""
        half_interval_s = COUNT_REPORT_INTERVAL_S / 2
        while True:
            await asyncio.sleep((_REPORT_PHASE_S - time.monotonic() - self._clock_offset_s) % COUNT_REPORT_INTERVAL_S)
            next_report_s = time.monotonic() + COUNT_REPORT_INTERVAL_S
            await self._write_report()
            await asyncio.sleep(next_report_s - half_interval_s - time.monotonic())
            if next_report_s + self._clock_offset_s - self._builder.oldest_crossing_time_s > _MAX_CROSSING_DELAY_S:
                await self._write_report()

    async def _write_report(self) -> None:
        report = self._builder.take_report(is_complete=bool(self._dates.undated_run_ids))  # a tail cannot be shifted
        await self._outbox.add_report(report, self._builder.build_tail(), self._encode_context())

    async def _serve_liveness(self, endpoint: Endpoint) -> None:
        try:
            await self._send_liveness(endpoint, self._queues.setdefault(endpoint, LivenessQueue()))
        finally:
            del self._queues[endpoint]
            self._service_time_spans.pop(endpoint, None)
            self._release_source(endpoint)

    async def _send_liveness(self, endpoint: Endpoint, queue: LivenessQueue) -> NoReturn:
        while True:
            sent_at_s = time.monotonic()
            report = LivenessReport(
                run_id=self._outbox.run_id,
                wall_time_s=self._runtime.get_wall_time_s(),
                feed_time_s=sent_at_s + self._clock_offset_s if self._is_synchronized else None,
                layout_digests=self._layouts.get_digests() if self._source in (None, endpoint) else None,
                streams=queue.take_streams(),
                frame_parts=list(map(msgspec.Raw, queue.take_frame_parts())),
                uptime_s=sent_at_s - self._loaded_at_s,
                layouts_age_s=0.0 if self._layouts_read_at_s is None else sent_at_s - self._layouts_read_at_s,
            )
            try:
                response = await self._runtime.client.call_method(endpoint, REPORT_LIVENESS, report)
                self._apply_response(endpoint, response, sent_at_s)
                queue.record_answer(response.watched_device_ids)
            except DpsplitError as error:
                if not queue.has_failed:
                    _logger.warning("counts wait on this edge's disk until %s answers: %s", endpoint.name, error)
                queue.record_failure(report.streams)
                self._release_source(endpoint)
            await asyncio.sleep(sent_at_s + REPORT_INTERVAL_S - time.monotonic())

    def _release_source(self, endpoint: Endpoint) -> None:
        if self._source == endpoint:
            self._source = None

    def _apply_response(self, endpoint: Endpoint, response: LivenessResponse, sent_at_s: float) -> None:
        self._service_time_spans[endpoint] = response.later_time_spans
        if self._source not in (None, endpoint):
            return
        old_offset_s = self._clock_offset_s
        if response.is_time_settled or not (self._is_synchronized or self._has_saved_context):
            min_offset_s, max_offset_s = response.time_s - time.monotonic(), response.time_s - sent_at_s
            margin_s, self._is_synchronized = _MIN_CLOCK_CORRECTION_S, response.is_time_settled
            if not min_offset_s - margin_s < self._clock_offset_s < max_offset_s + margin_s:
                self._clock_offset_s = min_offset_s
        is_confirmed = abs(response.time_s - time.monotonic() - old_offset_s) <= MAX_CORRECTION_S
        if self._dates.undated_run_ids and (response.is_time_settled or is_confirmed):
            self._date_reports(self._clock_offset_s - old_offset_s)
        is_current = response.layout_buckets is not None and response.layouts_age_s is None
        self._source = endpoint if is_current else None
        self._moved_ids = set(response.moved_device_ids) | (set() if response.has_all_moves else self._moved_ids)
        if response.layout_buckets is not None:
            self._apply_layouts(response.layout_buckets, response.layouts_age_s, sent_at_s)

    def _apply_layouts(self, buckets: dict[int, bytes], age_s: float | None, sent_at_s: float) -> None:
        """A service that cannot read the store states the `age_s` of its copy, which must not replace a newer one."""
        if age_s is None:
            self._layouts_read_at_s = sent_at_s
        elif self._layouts_read_at_s is not None and self._layouts_read_at_s <= time.monotonic() - age_s:
            self._layouts_read_at_s = max(self._layouts_read_at_s, sent_at_s - age_s)
        else:
            return
        if buckets:
            self._unsent_layout_ids |= self._layouts.apply_buckets(buckets)
            self._outbox.add_layout_buckets(buckets)
