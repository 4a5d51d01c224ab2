"""The feed's work in an edge's control process.

Counts go to the edge's disk, from which each feed service reads at its own pace. Liveness and watched frames are sent
to every service of their partition at once, so no backlog of counts delays them.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

import msgspec
import numpy as np

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.events import Event
from dpsplit.common.tasks import run_concurrently, run_for_each, sleep_until_tick, wait_with_timeout
from dpsplit.configuration.endpoints import Endpoint, get_partition
from dpsplit.counts.reporting.detection_publisher import DetectionPublisher
from dpsplit.counts.reporting.edge_clock import ClockState, EdgeClock
from dpsplit.counts.reporting.exchange import FeedCommand, FeedOutput, LayoutUpdate, SegmentJob, Summaries
from dpsplit.counts.reporting.flag_history import FlagHistory
from dpsplit.counts.reporting.layout_copy import LayoutCopy, LayoutSubscription
from dpsplit.counts.reporting.liveness_queue import LivenessQueue, distribute_items
from dpsplit.counts.reporting.report_builder import ReportBuilder
from dpsplit.counts.reporting.report_outbox import ReportOutbox
from dpsplit.counts.tracking.scene_states import MOVED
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
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition, select_outermost
from dpsplit.protocol.replay_messages import ReportPosition
from dpsplit.transport.rpc_server import Handlers
from dpsplit.transport.runtime import Runtime

_REPORT_PHASE_S = REPORT_INTERVAL_S + 0.05  # the summaries of a second have arrived by then
# One exchange with the workers, the next report, and a poll of each feed service.
_FLUSH_DURATION_S = COUNT_REPORT_INTERVAL_S + 3 * REPORT_INTERVAL_S
# A camera reports one turn for under 70 s (detector/view_state.py), and a further turn only prolongs that state.
_MAX_MOVE_DURATION_S = 72
_MAX_CROSSING_DELAY_S = 1.8  # from a release to its report; counts are current within 2 s
_MAX_EXPECTED_WRITE_DURATION_S = 0.1
# With several partitions, a service gets nothing urgent in most intervals. Each doubling of the partitions lets the
# edge skip one more report in a row, up to this many. A changed line waits for those.
_MAX_SKIPPED_LIVENESS_COUNT = 3
_MAX_LAYOUTS_AGE_S = 1e9  # that of an edge without layouts
_LAYOUT_DELAY_S = 2.0  # from a request for a layout to the answer that has it, if the camera has one
_EMPTY_LAYOUT = encode_message(CameraLayout())

_logger = logging.getLogger(__name__)


class CrossingsFound(Event, frozen=True):
    device_ids: list[str]  # one for each crossing, before it is reported
    event_device_ids: list[str]  # likewise for each track, movement and visit


class SegmentCounted(Event, frozen=True):
    """A replayed segment's crossings and events, before they are reported."""

    device_id: str
    incarnation: int
    first_sequence: int
    sent_sequences: list[int]  # that have left in a session too
    crossing_sequences: list[int]
    event_sequences: list[int]


class _SavedContext(msgspec.Struct):
    """What an edge has learnt from the feed services, and needs if it restarts while none answers."""

    moved_device_ids: list[str]
    layouts_time_s: float | None = None  # the wall time at which the store last had the edge's layouts
    clock: ClockState | None = None


class EdgeFeed:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime, self._outbox = runtime, ReportOutbox(runtime.data_directory)
        self.handlers: Handlers = {count_messages.READ_REPORTS: lambda _, request: self._read_reports(request)}
        self._queues: dict[Endpoint, LivenessQueue] = {}
        self._services: list[Endpoint] = []  # from which `_partitions` derives
        self._partitions = [ALL_CAMERAS]
        self._layouts = LayoutCopy()
        # The monotonic times at which the store last had the saved layouts, and since then those of each partition.
        self._saved_read_at_s: float | None = None
        self._read_times_s: dict[Partition, float] = {}
        self._unsent_layout_ids: set[str] = set()
        self._moved_ids: set[str] = set()  # whose last move is not acknowledged
        # By device: the stream whose latest frames have the state `moved`, and when it last reported a move.
        self._moving_streams: dict[str, tuple[int, float]] = {}
        self._flag_history = FlagHistory()
        self._clock = EdgeClock(runtime.get_wall_time_s, time.monotonic)
        self._is_loaded = asyncio.Event()
        self._report_due_at_s = 0.0  # the monotonic time at which the next or the current report is built
        self._write_duration_s = 0.0
        self._is_report_written = asyncio.Event()  # a new event follows each report
        self._loaded_at_s = time.monotonic()
        self._layout_ids = {_EMPTY_LAYOUT: 0}
        self._shape_names: dict[int, ShapeNames] = {}
        self._builder = ReportBuilder(self._shape_names)
        # One replica at a time supplies a partition's layouts, so that a lagging one cannot undo another's.
        self._sources: dict[Partition, Endpoint] = {}
        self._stored_positions: dict[Partition, ReportPosition] = {}  # the highest that a service has stated
        self._layout_request_times_s: dict[str, float] = {}  # of the devices that replay, and have no known layout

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
        """Wait for the last counts of closed sessions to leave."""
        self._builder.is_flushing = True
        await asyncio.sleep(_FLUSH_DURATION_S if self._builder.has_counted else 0)

    def read_clock_offset_s(self) -> float:
        return self._clock.read_offset_s()

    def request_layout(self, device_id: str) -> bool:
        """Return whether this edge has the device's layout, or a service has had the time to supply one."""
        if device_id in self._layouts.layouts or not self._queues:
            return True
        self._layouts.request_layouts([device_id])
        requested_at_s = self._layout_request_times_s.setdefault(device_id, time.monotonic())
        read_times_s = [time_s for partition, time_s in self._read_times_s.items() if partition.has_device(device_id)]
        return any(time_s > requested_at_s + _LAYOUT_DELAY_S for time_s in read_times_s)

    def build_layout_update(self, device_id: str) -> LayoutUpdate:
        content = self._layouts.layouts.get(device_id, _EMPTY_LAYOUT)
        if content not in self._layout_ids:
            self._layout_ids[content] = layout_id = len(self._layout_ids)
            self._shape_names[layout_id] = count_messages.get_shape_names(decode_message(content, CameraLayout))
        return LayoutUpdate(device_id, self._layout_ids[content], content)

    def add_replay(self, job: SegmentJob, output: FeedOutput) -> ReportPosition:
        """Put a segment's counts into one report, and return that. Its flags are past, and end no present alert."""
        device_id = job.layout.device_id
        segment = job.segment
        self._runtime.emit_event(
            SegmentCounted(
                device_id,
                job.incarnation,
                segment.first_counted_sequence,
                (segment.start_sequence + segment.read_releases()["is_sent"].nonzero()[0]).tolist(),
                [crossing.sequence for crossing in output.crossings],
                [event.sequence for event in output.events],
            )
        )
        rows = output.summaries.rows
        is_moved = np.logical_or.accumulate((rows["frame_count"] > 0) & (rows["state"] == MOVED))
        rows["starts_move"] = np.diff(is_moved, prepend=False)
        rows["is_move_pending"] = is_moved | (device_id in self._moved_ids)
        for stream_id in set(rows["stream_id"].tolist()):
            self._builder.add_replay_range(stream_id, segment.first_counted_sequence, segment.last_counted_sequence)
        if is_moved.any():
            self._moved_ids.add(device_id)
        self._add_counts(output)
        position = self._outbox.next_position
        return position if self._builder.has_due_records else ReportPosition(position.run_id, 0)

    def get_stored_position(self, device_id: str) -> ReportPosition:
        """Return the last report that a service of the device has stored. Without services, each counts as stored."""
        position = self._outbox.next_position
        numbers = [
            stored.number
            for partition, stored in self._stored_positions.items()
            if stored.run_id == position.run_id and partition.has_device(device_id)
        ]
        return ReportPosition(position.run_id, max(numbers, default=0)) if self._queues else position

    async def _load_saved_state(self) -> None:
        buckets, content = await self._outbox.read_saved_state()
        self._layouts.load_buckets(buckets)
        self._loaded_at_s = time.monotonic()
        if not buckets:
            self._saved_read_at_s = self._loaded_at_s - _MAX_LAYOUTS_AGE_S
        with contextlib.suppress(InvalidInputError):  # the context of a new disk is empty
            context = decode_message(content, _SavedContext)
            self._moved_ids = set(context.moved_device_ids)
            if context.clock:
                self._clock.restore_state(context.clock)
            if context.layouts_time_s is not None:
                self._saved_read_at_s = min(context.layouts_time_s - self._clock.state.offset_s, self._loaded_at_s)
        self._is_loaded.set()

    async def _read_reports(self, request: ReadReportsRequest) -> ReadReportsResponse:
        await self._is_loaded.wait()
        self._record_stored_position(request)
        if request.max_wait_s and not self._outbox.has_new_report(request.stored_numbers):
            await wait_with_timeout(self._is_report_written.wait(), request.max_wait_s)
        if request.partition not in self._list_partitions():  # its cameras' other services publish their crossings
            request = msgspec.structs.replace(request, can_publish=False)
        next_report_s = self._report_due_at_s + self._write_duration_s  # of a report that this read may miss
        response = await self._outbox.read_reports(request)
        response.next_report_delay_s = max(0.0, next_report_s - time.monotonic())
        return response

    def _record_stored_position(self, request: ReadReportsRequest) -> None:
        run_id = self._outbox.next_position.run_id
        number = request.stored_numbers.get(run_id, 0)
        previous = self._stored_positions.get(request.partition)
        if previous is None or previous.run_id != run_id or previous.number < number:
            self._stored_positions[request.partition] = ReportPosition(run_id, number)

    def _list_partitions(self) -> list[Partition]:
        """Return the partitions whose services answer clients."""
        services = list(self._runtime.fleet.get_endpoints(Role.FEED))
        if services != self._services:
            self._services = services
            self._partitions = select_outermost(map(get_partition, services)) or [ALL_CAMERAS]
        return self._partitions

    def _get_read_time_s(self, partition: Partition) -> float | None:
        times_s = [time_s for other, time_s in self._read_times_s.items() if other.contains(partition)]
        return max(times_s) if times_s else self._saved_read_at_s

    def _encode_context(self) -> bytes:
        context = _SavedContext(sorted(self._moved_ids), clock=self._clock.state)
        times_s = [time_s for time_s in map(self._get_read_time_s, self._list_partitions()) if time_s is not None]
        if times_s:  # the latest, so that no service's older copy replaces any partition's after a restart
            context.layouts_time_s = max(times_s) + self._clock.state.offset_s
        return encode_message(context)

    def _mark_moves(self, summaries: Summaries) -> None:
        rows = summaries.rows
        device_ids = summaries.device_ids
        rows["is_move_pending"] = list(map(self._moved_ids.__contains__, device_ids)) if self._moved_ids else False
        moving_ids = {*self._moving_streams, *(device_ids[index] for index in np.flatnonzero(rows["state"] == MOVED))}
        for index in itertools.compress(itertools.count(), map(moving_ids.__contains__, device_ids)):
            self._follow_move(device_ids[index], rows[index])

    def _follow_move(self, device_id: str, summary: np.void) -> None:
        stream_id, moved_at_s = self._moving_streams.get(device_id, (None, 0.0))
        was_moving = stream_id == summary["stream_id"]
        is_same_move = was_moving and abs(summary["time_s"] - moved_at_s) < _MAX_MOVE_DURATION_S
        if summary["frame_count"] and summary["state"] == MOVED and not is_same_move:
            summary["starts_move"] = True
            self._moving_streams[device_id] = int(summary["stream_id"]), float(summary["time_s"])
            self._moved_ids.add(device_id)
        elif summary["state"] != MOVED and was_moving:
            del self._moving_streams[device_id]
        summary["is_move_pending"] = device_id in self._moved_ids

    def _build_command(self, *, needs_snapshot: bool) -> FeedCommand:
        layouts = list(map(self.build_layout_update, self._unsent_layout_ids))
        self._unsent_layout_ids = set()
        watched_ids = sorted({name for queue in self._queues.values() for name in queue.watched_device_ids})
        return FeedCommand(self._clock.read_offset_s(), layouts, watched_ids, needs_snapshot)

    def _add_output(self, output: FeedOutput) -> None:
        self._unsent_layout_ids.update(output.new_device_ids)
        self._layouts.request_layouts(output.new_device_ids)
        if output.crossings or output.events:
            crossing_device_ids = [crossing.device_id for crossing in output.crossings]
            self._runtime.emit_event(CrossingsFound(crossing_device_ids, [event.device_id for event in output.events]))
        if output.summaries.device_ids:
            self._mark_moves(output.summaries)
            self._flag_history.mark_ended_flags(output.summaries)
        self._add_counts(output)
        distribute_items(self._queues.values(), output.liveness, output.frame_parts)

    def _add_counts(self, output: FeedOutput) -> None:
        skew_flags = ["clock_skew"] if self._clock.is_skewed() else []

        @functools.cache  # the items of one batch share their time
        def list_clock_flags(time_s: float) -> list[str]:
            return [*skew_flags, "clock_step"] if self._clock.is_repeated(time_s) else skew_flags

        self._builder.add_summaries(output.summaries, output.class_names, list_clock_flags)
        for crossing in output.crossings:
            self._builder.add_crossing(crossing, output.class_names, list_clock_flags(crossing.time_s))
        for event in output.events:
            self._builder.add_event(event, output.class_names, list_clock_flags(event.time_s))

    async def _write_reports(self) -> NoReturn:
        """The tracks of a slow camera lag by up to 1 s, so its crossings may need a report between two regular ones."""
        half_interval_s = COUNT_REPORT_INTERVAL_S / 2
        while True:
            delay_s = (_REPORT_PHASE_S - time.monotonic() - self._clock.state.offset_s) % COUNT_REPORT_INTERVAL_S
            await self._sleep_until_report(time.monotonic() + delay_s)
            next_report_s = time.monotonic() + COUNT_REPORT_INTERVAL_S
            await self._write_report()
            await self._sleep_until_report(next_report_s - half_interval_s)
            if (
                next_report_s + self._clock.state.offset_s - self._builder.oldest_crossing_time_s
                > _MAX_CROSSING_DELAY_S
            ):
                await self._write_report()

    async def _sleep_until_report(self, time_s: float) -> None:
        self._report_due_at_s = time_s
        await asyncio.sleep(time_s - time.monotonic())

    async def _write_report(self) -> None:
        start_s = time.monotonic()
        report = self._builder.take_report()
        await self._outbox.add_report(report, self._builder.build_tail(), self._encode_context())
        self._write_duration_s = min(time.monotonic() - start_s, _MAX_EXPECTED_WRITE_DURATION_S)
        self._is_report_written.set()
        self._is_report_written = asyncio.Event()

    async def _serve_liveness(self, endpoint: Endpoint) -> None:
        partition = get_partition(endpoint)
        self._queues[endpoint] = LivenessQueue(partition=partition)
        subscription = LayoutSubscription(partition)
        self._layouts.subscriptions.append(subscription)
        try:
            await self._send_liveness(endpoint, self._queues[endpoint], subscription)
        finally:
            del self._queues[endpoint]
            self._layouts.subscriptions.remove(subscription)
            self._release_source(endpoint)

    async def _send_liveness(
        self, endpoint: Endpoint, queue: LivenessQueue, subscription: LayoutSubscription
    ) -> NoReturn:
        while True:
            sent_at_s = time.monotonic()
            report = LivenessReport(
                run_id=self._outbox.run_id,
                clock_offset_s=self._clock.compute_difference_s(endpoint.name),
                streams=queue.take_streams(),
                frame_parts=list(map(msgspec.Raw, queue.take_frame_parts())),
                uptime_s=sent_at_s - self._loaded_at_s,
                subscription_id=subscription.subscription_id,
                layout_checksums={} if queue.has_failed else self._layouts.take_checksums(subscription),
                has_more_checksums=bool(subscription.unsent_ids),
                needs_layouts=self._can_supply_layouts(endpoint),
            )
            try:
                response = await self._runtime.client.call_method(endpoint, REPORT_LIVENESS, report)
                self._apply_response(endpoint, response, sent_at_s)
                queue.record_answer(response.watched_device_ids)
                if response.subscription_id != subscription.subscription_id:
                    self._layouts.restart_subscription(subscription, response.subscription_id)
                    if not report.subscription_id:  # an edge that starts needs its layouts at once
                        continue
            except DpsplitError as error:
                if not queue.has_failed:
                    _logger.warning("counts wait on this edge's disk until %s answers: %s", endpoint.name, error)
                queue.record_failure(report.streams)
                subscription.add_devices(report.layout_checksums)
                self._release_source(endpoint)
            await asyncio.sleep(sent_at_s + REPORT_INTERVAL_S - time.monotonic())
            for _ in range(min(subscription.partition.count.bit_length() - 1, _MAX_SKIPPED_LIVENESS_COUNT)):
                if not (subscription.unsent_ids or queue.is_urgent()):
                    await asyncio.sleep(REPORT_INTERVAL_S)

    def _can_supply_layouts(self, endpoint: Endpoint) -> bool:
        partition = get_partition(endpoint)
        return self._sources.get(partition, endpoint) == endpoint and partition in self._list_partitions()

    def _release_source(self, endpoint: Endpoint) -> None:
        self._sources = {partition: source for partition, source in self._sources.items() if source != endpoint}

    def _apply_response(self, endpoint: Endpoint, response: LivenessResponse, sent_at_s: float) -> None:
        self._clock.record_answer(endpoint.name, response.time_s, response.edge_offsets_s, sent_at_s)
        answering_names = {item.name for item, queue in self._queues.items() if not queue.has_failed}
        self._clock.retain_services({endpoint.name, *answering_names})
        if not self._can_supply_layouts(endpoint):
            return
        partition = get_partition(endpoint)
        if response.layouts is not None and response.layouts_age_s is None:
            self._sources[partition] = endpoint
        else:
            self._release_source(endpoint)
        if response.has_all_moves:
            self._moved_ids = set(itertools.filterfalse(partition.has_device, self._moved_ids))
        self._moved_ids.update(response.moved_device_ids)
        if response.layouts is not None:
            self._apply_layouts(partition, response.layouts, response.layouts_age_s, sent_at_s)

    def _apply_layouts(
        self, partition: Partition, layouts: dict[str, bytes], age_s: float | None, sent_at_s: float
    ) -> None:
        """A service that cannot read the store states the `age_s` of its copy, which must not replace a newer one.

        The age of this edge's saved copy derives from its wall clock, so a skewed clock keeps that copy.
        """
        read_at_s = self._get_read_time_s(partition)
        is_age_known = age_s is not None and not (self._layouts.layouts and self._clock.is_skewed())
        if age_s is None:
            self._read_times_s[partition] = sent_at_s
        elif is_age_known and read_at_s is not None and read_at_s <= time.monotonic() - age_s:
            self._read_times_s[partition] = max(read_at_s, sent_at_s - age_s)
        else:
            layouts = {device_id: layouts[device_id] for device_id in layouts if device_id not in self._layouts.layouts}
        self._unsent_layout_ids.update(layouts)
        self._outbox.add_layout_buckets(self._layouts.update_layouts(layouts))
