"""The feed service: it stores the edges' reports, publishes crossings, and answers the control room."""

import asyncio
import collections
import contextlib
import functools
import gc
import itertools
import logging
import secrets
import sqlite3
import sys
import time
from collections.abc import Awaitable, Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn, TypeVar

import prometheus_client

from dpsplit.accountant.device_list import fetch_device_records
from dpsplit.common.errors import DpsplitError, InvalidInputError, PermissionDeniedError, UnavailableError
from dpsplit.common.events import Ready
from dpsplit.common.tasks import run_concurrently, run_with_shutdown, wait_with_timeout
from dpsplit.configuration.endpoints import FeedServiceEndpoint, get_partition
from dpsplit.counts.feed import (
    camera_setups,
    count_copies,
    count_queries,
    count_tables,
    database,
    group_workers,
    operators,
)
from dpsplit.counts.feed.api_tokens import check_api_token
from dpsplit.counts.feed.camera_copies import READ_CAMERAS, CameraCopies
from dpsplit.counts.feed.camera_setups import CameraSetup
from dpsplit.counts.feed.cameras import list_seen_alert_kinds
from dpsplit.counts.feed.catch_up import CatchUp
from dpsplit.counts.feed.count_writer import StoredReport
from dpsplit.counts.feed.crossing_publisher import CrossingPublisher
from dpsplit.counts.feed.edge_offsets import EdgeOffsets
from dpsplit.counts.feed.events import CrossingsStored
from dpsplit.counts.feed.hourly.engine import repeat_read
from dpsplit.counts.feed.hourly.maintenance import HourlyMaintenance
from dpsplit.counts.feed.incidents import IncidentLog
from dpsplit.counts.feed.label_copy import LabelCopy
from dpsplit.counts.feed.live_frames import LiveFrames
from dpsplit.counts.feed.liveness_order import LivenessOrder
from dpsplit.counts.feed.metrics import FleetCollector
from dpsplit.counts.feed.query_batches import QueryBatches, WaitingQuery
from dpsplit.counts.feed.report_queue import ReportQueue
from dpsplit.counts.feed.server_watch import watch_servers
from dpsplit.counts.feed.setup_follower import SetupFollower
from dpsplit.counts.feed.snapshots import READ_SNAPSHOT, SnapshotPage, SnapshotReaders, SnapshotRequest
from dpsplit.counts.feed.state import FeedState, read_run_numbers
from dpsplit.counts.feed.state_thread import StateThread
from dpsplit.protocol import control_room_messages as messages
from dpsplit.protocol import count_messages, feed_messages, sum_messages
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.count_messages import CoverageRequest, CoverageResponse, HourPage, NumberedReport
from dpsplit.protocol.feed_messages import (
    FramePart,
    LivenessReport,
    LivenessResponse,
    ReadFramesRequest,
    ReadFramesResponse,
)
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.labels import READ_LABELS
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.partitions import Partition
from dpsplit.protocol.sum_messages import MinutesRequest, MinutesResponse, SumsRequest, SumsResponse
from dpsplit.store.client import connect_store
from dpsplit.store.interface import Store
from dpsplit.transport.rpc_server import Handlers, serve_methods
from dpsplit.transport.runtime import Runtime

_MAINTENANCE_INTERVAL_S = 1
_MIN_HANG_DURATION_S = 5
_METRICS_INTERVAL_S = 5
_ACCOUNT_READS_PER_S = 2000
_MAX_CONCURRENT_QUERY_COUNT = 2
_MAX_QUERY_WAIT_S = 2
_MAX_SETUP_WAIT_S = 2
_MAX_LINK_OUTAGE_S = 10
_MAX_LAYOUTS_AGE_S = 2e9  # that of a copy whose time is unknown
_MAX_LINK_PROBLEM_COUNT, _MAX_LINK_ERROR_LENGTH = 64, 300  # so that they fit into a health response
# SQLite releases the interpreter lock for each row, and the default interval of 5 ms would then stall the state thread.
_THREAD_SWITCH_INTERVAL_S = 0.0005
_GC_THRESHOLD_OBJECT_COUNT = 50_000

ResultT = TypeVar("ResultT")
_CountsT = TypeVar("_CountsT", bound=messages.CountsResponse | SumsResponse | MinutesResponse)

_logger = logging.getLogger(__name__)


async def run_feed_service(runtime: Runtime) -> None:
    endpoint = runtime.endpoint
    assert isinstance(endpoint, FeedServiceEndpoint)
    partition = get_partition(endpoint)
    sys.setswitchinterval(_THREAD_SWITCH_INTERVAL_S)
    gc.set_threshold(_GC_THRESHOLD_OBJECT_COUNT)
    with contextlib.ExitStack() as stack:
        stack.enter_context(database.reserve_start_space(runtime.data_directory))
        connection = stack.enter_context(database.open_writer(runtime.data_directory / database.FILE_NAME, partition))
        state = FeedState(connection, endpoint.retention_days, runtime.get_wall_time_s, partition)
        thread = StateThread(state, stack.enter_context(ThreadPoolExecutor(1)))
        async with connect_store(runtime) as store:
            await _FeedService(runtime, thread, store).serve_forever()


class _FeedService:
    def __init__(self, runtime: Runtime, thread: StateThread, store: Store) -> None:
        self._runtime = runtime
        self._thread = thread
        self._store = store
        self._edge_offsets = EdgeOffsets()
        self._state, self._table = thread.state, thread.state.table
        self._instance_id = secrets.randbits(52)
        self._publisher = CrossingPublisher(thread, self._count_unpublished_crossings)
        self._catch_up = CatchUp(
            runtime, thread, is_publisher_ready=self._publisher.is_ready, on_stored=self._handle_report
        )
        self._camera_copies = CameraCopies(runtime, thread, self._catch_up.list_edge_names)
        self._snapshots = SnapshotReaders(runtime.data_directory / database.FILE_NAME, self._state.get_time_s)
        self._damage_problem = ""
        # For how long accountants have read the store since this service's read number `_setup_read_count`.
        self._store_outage_s, self._setup_read_count = 0.0, 0
        self._labels = LabelCopy(store, runtime.data_directory)
        self._tokens = operators.OperatorTokens(runtime, store)
        self._hourly = HourlyMaintenance(runtime, thread.state)
        self._aggregator = group_workers.GroupAggregator(runtime.data_directory, self._read_database)
        self._live_frames = LiveFrames()
        self._setups = SetupFollower(store, thread, runtime.name)
        self._moved_ids = self._table.list_moved_devices()
        self._current_edge_names: set[str] = set()  # the edges for which `_moved_ids` is complete
        self._edge_run_ids: dict[str, int] = {}
        self._liveness_orders = collections.defaultdict[str, LivenessOrder](LivenessOrder)  # by edge
        self._query_batches = QueryBatches()
        self._query_slots = asyncio.Semaphore(_MAX_CONCURRENT_QUERY_COUNT)
        self._registry, self._collector = prometheus_client.CollectorRegistry(), FleetCollector()
        self._registry.register(self._collector)
        self._crossing_counter, self._unpublished_counter = (
            prometheus_client.Counter(f"dpsplit_feed_{name}", description, ["edge"], registry=self._registry)
            for name, description in (
                ("crossings", "Crossings that were stored"),
                ("unpublished_crossings", "Stored crossings that expired before the MQTT broker took them"),
            )
        )
        prometheus_client.Gauge(
            "dpsplit_feed_backlog_reports", "Reports that wait on reachable edges", registry=self._registry
        ).set_function(self._catch_up.count_remaining_reports)

    async def serve_forever(self) -> None:
        read = self._read_database
        handlers: Handlers = {
            feed_messages.REPORT_LIVENESS: self._report_liveness,
            feed_messages.READ_FRAMES: self._read_frames,
            count_messages.READ_COVERAGE: self._read_coverage,
            count_messages.READ_HOUR: self._read_hour,
            count_messages.READ_INCIDENTS: lambda _, after_id: read(count_copies.read_incidents, after_id),
            count_messages.READ_RELAYED_REPORTS: lambda _, numbers: read(self._read_relayed_reports, numbers),
            READ_SNAPSHOT: self._read_snapshot,
            READ_CAMERAS: self._camera_copies.read_cameras,
            count_messages.MERGE_HOUR: self._merge_hour,
            messages.QUERY_COUNTS: self._query_counts,
            sum_messages.SUM_COUNTS: self._sum_counts,
            sum_messages.READ_MINUTES: self._read_minutes,
            sum_messages.LIST_HOURLY_FILES: self._hourly.list_files,
            sum_messages.READ_HOURLY_FILE: self._hourly.read_file,
            sum_messages.MERGE_HOURLY_FILE: self._hourly.merge_file,
            messages.LIST_CAMERAS: self._list_cameras,
            messages.CHANGE_CAMERAS: self._change_cameras,
            messages.GET_SETUP_REVISIONS: lambda _, device_ids: camera_setups.read_revisions(self._store, device_ids),
            messages.GET_LAYOUTS: self._get_layouts,
            READ_LABELS: self._labels.read_labels,
            messages.CHECK_API_TOKEN: functools.partial(check_api_token, self._runtime, self._store),
            messages.ISSUE_TOKEN: self._tokens.issue_token,
            messages.SIGN_IN: self._tokens.sign_in,
            messages.CHECK_TOKEN: self._tokens.check_token,
            messages.REVOKE_TOKEN: self._tokens.revoke_token,
            messages.LIST_INCIDENTS: lambda _, request: read(
                lambda reader: IncidentLog(reader).list_incidents(request)
            ),
        }
        async with serve_methods(self._runtime, handlers, registry=self._registry, check_health=self._check_health):
            self._runtime.emit_event(Ready())
            tasks = run_concurrently(
                self._maintain_state(),
                self._publisher.run_forever(self._runtime),
                self._catch_up.recover_grants(),
                self._follow_accounts(),
                self._setups.run_forever(),
                self._labels.run_forever(
                    lambda items: self._thread.run_function(lambda: self._table.set_schedules(items))
                ),
                self._hourly.run_forever(),
                self._camera_copies.run_forever(),
                self._watch_servers(),
            )
            await run_with_shutdown(tasks, self._publisher.finish_page)

    async def _watch_servers(self) -> NoReturn:
        """The acknowledgements that this service has missed decide which of the backlog's time is flagged `moved`."""
        await wait_with_timeout(self._setups.is_first_read_done.wait(), _MAX_SETUP_WAIT_S)
        await watch_servers(self._runtime, self._thread, self._catch_up)

    async def _check_health(self) -> None:
        self._thread.check_progress()
        if self._thread.write_error:
            raise UnavailableError(str(self._thread.write_error))
        if problem := self._damage_problem or self._setups.problem or self._publisher.problem or self._hourly.problem:
            raise UnavailableError(problem)
        self._check_links()
        if self._store_outage_s > _MAX_LINK_OUTAGE_S and self._setups.read_count == self._setup_read_count:
            raise UnavailableError(
                "the service cannot read the store, although the accountants can, so lines, acknowledgements and "
                "sign-ins fail; check its link to the store"
            )
        await self._catch_up.wait_for_start()
        await self._catch_up.wait_for_hours()
        if self._catch_up.has_failed_hours():
            raise UnavailableError("a peer fails to supply some hours of counts, which this service lacks")

    def _check_links(self) -> None:
        """Only an edge that reports is known to be running. `dpsplit status` decides for the others."""
        problems = {
            name: f"{name} reports no camera to this service, and gets no lines and zones from it"
            for name in self._camera_copies.list_silent_edges(_MAX_LINK_OUTAGE_S)
        } | {
            name: f"the counts of {name} cannot be read: {error[:_MAX_LINK_ERROR_LENGTH]}"
            for name, error in self._catch_up.list_unread_edges(_MAX_LINK_OUTAGE_S).items()
        }
        self._runtime.health.link_problems = dict(itertools.islice(problems.items(), _MAX_LINK_PROBLEM_COUNT))
        for name, problem in problems.items():
            if self._camera_copies.has_reported_for(name, _MAX_LINK_OUTAGE_S):
                raise UnavailableError(problem)

    async def _report_liveness(self, caller: Identity, report: LivenessReport) -> LivenessResponse:
        self._thread.check_progress()
        self._liveness_orders[caller.name].accept_report(report.run_id, report.uptime_s, time.monotonic())
        self._camera_copies.record_report(caller.name)
        if report.clock_offset_s is not None:
            self._edge_offsets.record_offset(caller.name, report.clock_offset_s)
        for content in report.frame_parts:
            self._live_frames.add_part(decode_message(bytes(content), FramePart))

        def add_streams() -> None:
            now_s = self._state.get_time_s()
            for stream in report.streams:
                if report.clock_offset_s:  # a camera's state must not depend on its edge's clock
                    stream.time_s -= report.clock_offset_s
                    stream.last_release_time_s -= report.clock_offset_s if stream.last_release_time_s else 0
                self._table.add_stream(caller.name, stream, now_s)

        if report.streams:
            await self._thread.run_function(add_streams)
        if self._edge_run_ids.get(caller.name) != report.run_id:
            with contextlib.suppress(UnavailableError):
                await self._thread.run_transaction(
                    lambda now_s: self._state.incidents.record_first_report(
                        caller.name, str(report.run_id), now_s - report.uptime_s, now_s
                    )
                )
                self._edge_run_ids[caller.name] = report.run_id
        watched_ids = self._live_frames.list_watched_devices(caller.name)
        has_all_moves = caller.name in self._current_edge_names
        moved_ids = self._moved_ids.get(caller.name, [])
        response = LivenessResponse(self._state.get_time_s(), None, watched_ids, moved_ids, has_all_moves)
        response.edge_offsets_s = self._edge_offsets.list_offsets_s(excluded_name=caller.name)
        self._supply_layouts(caller.name, report, response)
        return response

    def _supply_layouts(self, edge_name: str, report: LivenessReport, response: LivenessResponse) -> None:
        supply = self._setups.supply
        if not supply.is_loaded:
            return
        if report.subscription_id and report.subscription_id == supply.get_subscription_id(edge_name):
            supply.record_checksums(edge_name, report.layout_checksums)
            if report.needs_layouts:
                response.layouts = supply.select_due_layouts(
                    edge_name, report.layout_checksums, has_stated_all=not report.has_more_checksums
                )
        else:
            supply.start_subscription(edge_name)
        response.subscription_id = supply.get_subscription_id(edge_name)
        if not self._setups.is_current:
            age_s = self._setups.compute_age_s(is_clock_skewed=self._edge_offsets.is_own_clock_skewed)
            response.layouts_age_s = min(age_s, _MAX_LAYOUTS_AGE_S)

    def _handle_report(self, edge_name: str, stored: StoredReport) -> None:
        if not (count := len(stored.report.crossings)):
            return
        self._runtime.emit_event(CrossingsStored(stored.report))
        self._crossing_counter.labels(edge_name).inc(count)
        if stored.source.should_publish:
            self._publisher.has_reports.set()

    def _count_unpublished_crossings(self, edge_name: str, crossing_count: int) -> None:
        self._unpublished_counter.labels(edge_name).inc(crossing_count)

    async def _read_coverage(self, caller: Identity, request: CoverageRequest) -> CoverageResponse:
        """A peer gets whatever is here, since two services may start together. A backup waits as a query does."""
        if caller.role is not Role.FEED:
            await self._catch_up.wait_until_current()
            await self._catch_up.wait_for_hours()
        change_number = request.change_number if request.instance_id == self._instance_id else 0
        has_backlog = self._catch_up.has_backlog()
        publisher_id = self._catch_up.get_started_publisher_id()

        def read_response(reader: sqlite3.Connection) -> CoverageResponse:
            coverage = count_copies.read_coverage(reader, change_number, request.hours)
            response = CoverageResponse(self._instance_id, *coverage, has_backlog, publisher_id)
            if publisher_id:  # one snapshot, so that no stored report is taken for a published one
                response.unpublished_numbers = ReportQueue(reader, "unpublished_reports").read_first_numbers()
                response.stored_numbers = read_run_numbers(reader, request.run_ids)
            return response

        # A peer takes a refusal for an outage, and then answers without this service's counts. So it waits for no slot.
        return await self._run_query(read_response)

    def _read_relayed_reports(
        self, reader: sqlite3.Connection, numbers: dict[int, int]
    ) -> list[tuple[str, NumberedReport]]:
        reports = ReportQueue(reader, "relayed_reports").read_next_reports(numbers)
        for _, report in reports:
            report.publisher_id = self._state.peer_grants.find_publisher(report.run_id, report.number)
        return reports

    async def _merge_hour(self, caller: Identity, page: HourPage) -> Empty:
        await asyncio.to_thread(count_copies.check_page, page)
        await self._catch_up.merge_hour(page)
        return Empty()

    async def _read_hour(self, caller: Identity, request: count_messages.HourRequest) -> HourPage:
        self._require_partition(request.partition)
        return await self._run_query(count_copies.read_hour, request)

    async def _read_snapshot(self, caller: Identity, request: SnapshotRequest) -> SnapshotPage:
        self._require_partition(request.partition)
        reader = self._snapshots.open_reader(request)
        page = await self._run_reader(lambda: next(reader))
        if page.cursor:
            self._snapshots.keep_reader(page.cursor, reader)
        return page

    def _require_partition(self, partition: Partition) -> None:
        if not self._state.partition.contains(partition):
            raise UnavailableError(f"{self._runtime.name} holds partition {self._state.partition}, not {partition}")

    async def _read_frames(self, caller: Identity, request: ReadFramesRequest) -> ReadFramesResponse:
        if caller.role is Role.DEVICE and caller.name != request.device_id:
            raise PermissionDeniedError(f"the device {caller.name} may not read the feed of {request.device_id}")
        if caller.role is Role.DEVICE:
            await self._runtime.fleet.wait_until_current()
        await self._require_devices([request.device_id])
        return self._live_frames.read_frames(request, is_device=caller.role is Role.DEVICE)

    async def _query_counts(self, caller: Identity, request: messages.CountsRequest) -> messages.CountsResponse:
        await self._require_devices([request.device_id] if request.device_id else [])

        def query_counts(reader: sqlite3.Connection) -> messages.CountsResponse:
            return repeat_read(lambda: count_queries.query_counts(reader, request, self._hourly.directory))

        return await self._read_counts(
            request.boundaries,
            lambda: self._read_database(query_counts, can_batch=request.device_id is not None),
            is_immediate=bool(request.first_device_id or request.is_merged),
        )

    async def _sum_counts(self, caller: Identity, request: SumsRequest) -> SumsResponse:
        services = self._runtime.fleet.get_endpoints(Role.FEED)
        local_partitions = {get_partition(item) for item in services if item.host == self._runtime.endpoint.host}
        partition_count = len(local_partitions | {self._state.partition})
        return await self._read_counts(
            request.boundaries, lambda: self._aggregator.sum_page(request, self._hourly.directory, partition_count)
        )

    async def _read_minutes(self, caller: Identity, request: MinutesRequest) -> MinutesResponse:
        await self._require_devices(request.device_ids)
        boundaries = [request.first_minute, request.first_minute + request.minute_count]
        return await self._read_counts(boundaries, lambda: self._aggregator.read_minutes(request))

    async def _read_counts(
        self, boundaries: list[int], read: Callable[[], Awaitable[_CountsT]], *, is_immediate: bool = False
    ) -> _CountsT:
        """Return `read()` once these minutes may be answered, and state whether another replica may have more."""
        failed_snapshot_count, is_partial = self._state.failed_snapshot_count, self._state.is_copying_snapshot
        may_be_outdated = await self._catch_up.wait_for_counts(boundaries[0], boundaries[-1], is_immediate=is_immediate)
        may_be_outdated = may_be_outdated or self._hourly.may_lack_hours(boundaries[0])
        response = await read()
        if is_partial and failed_snapshot_count != self._state.failed_snapshot_count:
            raise UnavailableError("the feed service has dropped the unfinished snapshot that this query was reading")
        response.may_be_outdated = may_be_outdated or self._hourly.may_lack_hours(boundaries[0])
        return response

    async def _list_cameras(self, caller: Identity, request: messages.CamerasRequest) -> messages.CamerasResponse:
        await self._require_devices(request.device_ids or [])
        await self._camera_copies.wait_until_current()
        response = await self._thread.run_function(lambda: self._table.list_cameras(request, self._state.get_time_s()))
        response.may_be_outdated = self._camera_copies.may_be_outdated()
        return response

    async def _get_layouts(self, caller: Identity, request: messages.LayoutsRequest) -> dict[str, CameraLayout]:
        """Return the layouts of the named devices, or of every device that has a line or a zone."""
        await self._require_devices(request.device_ids or [])
        setups = await self._setups.read_setups()
        if request.device_ids is None:
            return {name: setup.layout for name, setup in setups.items() if setup.layout != CameraLayout()}
        return {name: setups.get(name, CameraSetup()).layout for name in request.device_ids}

    async def _change_cameras(self, caller: Identity, request: messages.ChangeRequest) -> list[str]:
        operator = caller.name
        if caller.role is not Role.OPERATOR:
            operator = (await self._tokens.check_token(caller, request.token or "")).operator
        await self._require_devices([*request.layouts, *request.acknowledged_device_ids])
        if not self._setups.is_current:  # after an upgrade or a restore, the copies must reach the store first
            await self._setups.read_setups()
        alerts = {
            name: list_seen_alert_kinds(self._table.cameras[name], request.seen_alerts.get(name))
            for name in request.acknowledged_device_ids
        }
        changed_ids = await camera_setups.change_cameras(
            self._store, operator, request, alerts, self._state.get_time_s(), self._state.partition
        )
        if alerts:
            await self._setups.read_setups()
        elif len(changed_ids) == 1:  # an import of many would be read again after each of its pages
            self._setups.has_changes.set()
        return changed_ids

    async def _read_database(
        self, query: Callable[..., ResultT], *arguments: object, can_batch: bool = False
    ) -> ResultT:
        """Return `query(connection, *arguments)`, from a snapshot of the durable data."""
        timeout_at_s = time.monotonic() + _MAX_QUERY_WAIT_S
        waiting = WaitingQuery(lambda reader: query(reader, *arguments))
        with self._query_batches.offer_query(waiting) if can_batch else contextlib.nullcontext():
            async with self._query_slots:
                if waiting.result is not None:
                    return waiting.result
                if time.monotonic() > timeout_at_s:  # abandoned queries must not delay those that replace them
                    raise UnavailableError(f"the feed service is busy: a query waited for over {_MAX_QUERY_WAIT_S} s")
                return await self._run_query(self._query_batches.build_batch(waiting) if can_batch else waiting.run)

    async def _run_query(self, query: Callable[..., ResultT], *arguments: object) -> ResultT:
        path = self._runtime.data_directory / database.FILE_NAME

        def run_query() -> ResultT:
            with database.open_reader(path) as reader:
                return query(reader, *arguments)

        return await self._run_reader(run_query)

    async def _run_reader(self, read: Callable[[], ResultT]) -> ResultT:
        """Damaged data is this service's fault, so it raises UnavailableError, on which callers turn to another."""
        try:
            return await asyncio.to_thread(read)
        except InvalidInputError as error:
            if not error.__cause__:  # no decoder has failed, so the request is invalid
                raise
            self._record_damage(str(error.__cause__))
            raise UnavailableError(self._damage_problem) from error

    def _record_damage(self, cause: str) -> None:
        directory = self._runtime.data_directory
        problem = f"the feed's database is damaged: {cause}; stop the service, and move {directory} away"
        if not self._damage_problem:
            _logger.error("%s", problem)
        self._damage_problem = problem

    async def _require_devices(self, device_ids: Collection[str]) -> None:
        """Raise InvalidInputError unless all are enrolled, which may have happened since the accounts were read."""
        for device_id in itertools.filterfalse(self._state.partition.has_device, device_ids):
            raise UnavailableError(
                f"{device_id} is not in partition {self._state.partition} of {self._runtime.name}; "
                "the caller's [[feed_services]] tables differ from the service's"
            )
        if unknown_ids := [device_id for device_id in device_ids if device_id not in self._table.cameras]:
            await self._read_accounts(unknown_ids)

    async def _read_accounts(self, device_ids: list[str] | None) -> None:
        accounts = await fetch_device_records(self._runtime, device_ids, self._state.partition)
        await self._thread.run_function(lambda: self._table.set_accounts(accounts, self._state.get_time_s()))

    async def _follow_accounts(self) -> NoReturn:
        """A small fleet's accounts are read every second, and a large one's less often."""
        while True:
            interval_s = 1 + len(self._table.cameras) * self._state.partition.count / _ACCOUNT_READS_PER_S
            try:
                await self._read_accounts(None)
                self._table.accounts_problem = None
                is_cut_off = self._setups.read_count == self._setup_read_count
                self._store_outage_s = self._store_outage_s + interval_s if is_cut_off else 0
                self._setup_read_count = self._setups.read_count
            except DpsplitError:
                self._store_outage_s = 0
                self._table.accounts_problem = (
                    "The accounts cannot be read, so budgets and certificates may be outdated."
                )
            await asyncio.sleep(interval_s)

    async def _maintain_state(self) -> None:
        """A pass that starts late shows that this service hung, which no poll of its own could see."""
        previous_s = time.monotonic()

        def run_pass(now_s: float) -> list[tuple[str, int]]:
            nonlocal previous_s
            elapsed_s, previous_s = time.monotonic() - previous_s, time.monotonic()
            if elapsed_s > _MIN_HANG_DURATION_S:
                self._state.incidents.record_hang(Role.FEED, self._runtime.name, now_s - elapsed_s, now_s)
            is_skewed = self._edge_offsets.is_own_clock_skewed
            expired_reports = self._state.run_maintenance(now_s, elapsed_s, is_clock_skewed=is_skewed)
            self._moved_ids = self._table.list_moved_devices()
            return expired_reports

        for pass_index in itertools.count():
            edge_names = self._catch_up.list_current_edges() if self._setups.is_current else set()
            try:
                for edge_name, crossing_count in await self._thread.run_transaction(run_pass):
                    self._count_unpublished_crossings(edge_name, crossing_count)
                self._current_edge_names = edge_names
            except UnavailableError:  # logged, and shown as this server's health
                self._current_edge_names = set()
            if self._state.has_damaged_row and not self._damage_problem:
                self._record_damage(count_tables.CHECKSUM_PROBLEM)
            if pass_index % (_METRICS_INTERVAL_S // _MAINTENANCE_INTERVAL_S) == 0:
                await self._thread.run_function(lambda: self._collector.update_metrics(self._table))
            await asyncio.sleep(_MAINTENANCE_INTERVAL_S)
