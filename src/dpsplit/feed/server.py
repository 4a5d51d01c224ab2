"""The feed service: it stores the edges' reports, publishes crossings, and answers the control room."""

import asyncio
import contextlib
import gc
import itertools
import secrets
import sys
import time
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn, TypeVar

import prometheus_client

from dpsplit.clients.device_list import fetch_device_records
from dpsplit.common.errors import DpsplitError, PermissionDeniedError, UnavailableError
from dpsplit.common.events import Ready
from dpsplit.common.tasks import run_concurrently
from dpsplit.configuration.endpoints import FeedServiceEndpoint
from dpsplit.feed import camera_setups, count_copies, count_queries, database, operators
from dpsplit.feed.camera_setups import CameraSetup
from dpsplit.feed.cameras import list_alert_kinds
from dpsplit.feed.catch_up import CatchUp
from dpsplit.feed.clock import FeedClock
from dpsplit.feed.count_writer import StoredReport
from dpsplit.feed.crossing_publisher import CrossingPublisher
from dpsplit.feed.events import CrossingsStored
from dpsplit.feed.incidents import IncidentLog
from dpsplit.feed.live_frames import LiveFrames
from dpsplit.feed.metrics import FleetCollector
from dpsplit.feed.server_watch import watch_servers
from dpsplit.feed.setup_follower import SetupFollower
from dpsplit.feed.state import FeedState
from dpsplit.feed.state_thread import StateThread
from dpsplit.protocol import control_room_messages as messages
from dpsplit.protocol import count_messages, feed_messages
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.count_messages import CoverageRequest, CoverageResponse, HourPage
from dpsplit.protocol.feed_messages import (
    FramePart,
    LivenessReport,
    LivenessResponse,
    ReadFramesRequest,
    ReadFramesResponse,
)
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import Empty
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
# SQLite releases the interpreter lock for each row, and the default interval of 5 ms would then stall the state thread.
_THREAD_SWITCH_INTERVAL_S = 0.0005
_GC_THRESHOLD_OBJECT_COUNT = 50_000

ResultT = TypeVar("ResultT")


async def run_feed_service(runtime: Runtime) -> None:
    endpoint, clock = runtime.endpoint, FeedClock(runtime.get_wall_time_s)
    assert isinstance(endpoint, FeedServiceEndpoint)
    sys.setswitchinterval(_THREAD_SWITCH_INTERVAL_S)
    gc.set_threshold(_GC_THRESHOLD_OBJECT_COUNT)
    with contextlib.ExitStack() as stack:
        connection = stack.enter_context(database.open_writer(runtime.data_directory / database.FILE_NAME))
        state = FeedState(connection, endpoint.retention_days, clock.get_time_s)
        thread = StateThread(state, stack.enter_context(ThreadPoolExecutor(1)))
        async with connect_store(runtime) as store:
            await _FeedService(runtime, thread, clock, store).serve_forever()


class _FeedService:
    def __init__(self, runtime: Runtime, thread: StateThread, clock: FeedClock, store: Store) -> None:
        self._runtime, self._thread, self._clock, self._store = runtime, thread, clock, store
        self._state, self._table = thread.state, thread.state.table
        self._instance_id = secrets.randbits(52)
        self._publisher = CrossingPublisher(
            runtime.configuration.feed, lambda edge_name, count: self._unpublished_counter.labels(edge_name).inc(count)
        )
        self._catch_up = CatchUp(
            runtime, thread, can_publish=self._publisher.can_publish, on_stored=self._handle_report
        )
        self._tokens = operators.OperatorTokens(runtime, store, clock)
        self._live_frames = LiveFrames()
        self._setups = SetupFollower(store, thread, runtime.name)
        self._moved_ids = self._table.list_moved_devices()
        self._current_edge_names: set[str] = set()  # the edges for which `_moved_ids` is complete
        self._edge_run_ids: dict[str, int] = {}
        self._query_slots = asyncio.Semaphore(_MAX_CONCURRENT_QUERY_COUNT)
        self._registry, self._collector = prometheus_client.CollectorRegistry(), FleetCollector()
        self._registry.register(self._collector)
        self._crossing_counter, self._unpublished_counter = (
            prometheus_client.Counter(f"dpsplit_feed_{name}", description, ["edge"], registry=self._registry)
            for name, description in (
                ("crossings", "Crossings that were stored"),
                ("unpublished_crossings", "Stored crossings that the MQTT broker could not take"),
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
            count_messages.READ_HOUR: lambda _, request: read(count_copies.read_hour, request),
            count_messages.READ_INCIDENTS: lambda _, after_id: read(count_copies.read_incidents, after_id),
            count_messages.MERGE_HOUR: self._merge_hour,
            messages.QUERY_COUNTS: self._query_counts,
            messages.LIST_CAMERAS: self._list_cameras,
            messages.CHANGE_CAMERAS: self._change_cameras,
            messages.GET_SETUP_REVISIONS: lambda _, device_ids: camera_setups.read_revisions(self._store, device_ids),
            messages.GET_LAYOUTS: self._get_layouts,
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
            await run_concurrently(
                self._maintain_state(),
                self._keep_time(),
                self._publisher.run_forever(self._runtime),
                self._follow_accounts(),
                self._setups.run_forever(),
                watch_servers(self._runtime, self._thread, self._catch_up),
            )

    async def _check_health(self) -> None:
        self._thread.check_progress()
        if self._thread.write_error:
            raise UnavailableError(str(self._thread.write_error))
        if self._setups.problem:
            raise UnavailableError(self._setups.problem)
        await self._catch_up.wait_for_start()

    async def _report_liveness(self, caller: Identity, report: LivenessReport) -> LivenessResponse:
        self._thread.check_progress()
        self._clock.add_vote(caller.name, report.wall_time_s, report.feed_time_s)
        for content in report.frame_parts:
            self._live_frames.add_part(decode_message(bytes(content), FramePart))

        def add_streams() -> None:
            now_s = self._clock.get_time_s()
            for stream in report.streams:
                self._table.add_stream(caller.name, stream, now_s)

        if report.streams:
            await self._thread.run_function(add_streams)
        if self._edge_run_ids.get(caller.name) != report.run_id:
            with contextlib.suppress(UnavailableError):
                await self._thread.run_transaction(
                    lambda now_s: self._state.incidents.record_start(Role.EDGE, caller.name, str(report.run_id), now_s)
                )
                self._edge_run_ids[caller.name] = report.run_id
        digests = report.layout_digests
        buckets = self._setups.layouts.select_buckets(digests) if digests and self._setups.is_current else None
        watched_ids = self._live_frames.list_watched_devices(caller.name)
        has_all_moves = caller.name in self._current_edge_names
        moved_ids = self._moved_ids.get(caller.name, [])
        is_settled = self._clock.is_settled(len(self._runtime.fleet.get_endpoints(Role.EDGE)))
        return LivenessResponse(self._clock.get_time_s(), buckets, watched_ids, moved_ids, has_all_moves, is_settled)

    def _handle_report(self, edge_name: str, stored: StoredReport) -> None:
        if not (count := len(stored.report.crossings)):
            return
        self._runtime.emit_event(CrossingsStored(stored.report))
        self._crossing_counter.labels(edge_name).inc(count)
        self._publisher.add_report(edge_name, stored.report, should_publish=stored.should_publish)

    async def _read_coverage(self, caller: Identity, request: CoverageRequest) -> CoverageResponse:
        """A peer gets whatever is here, since two services may start together. A backup waits as a query does."""
        if caller.role is not Role.FEED:
            await self._catch_up.wait_until_current()
        change_number = request.change_number if request.instance_id == self._instance_id else 0
        coverage = await self._read_database(count_copies.read_coverage, change_number)
        return CoverageResponse(self._instance_id, *coverage)

    async def _merge_hour(self, caller: Identity, page: HourPage) -> Empty:
        await self._catch_up.merge_hour(page)
        return Empty()

    async def _read_frames(self, caller: Identity, request: ReadFramesRequest) -> ReadFramesResponse:
        if caller.role is Role.DEVICE and caller.name != request.device_id:
            raise PermissionDeniedError(f"the device {caller.name} may not read the feed of {request.device_id}")
        if caller.role is Role.DEVICE:
            await self._runtime.fleet.wait_until_current()
        await self._require_devices([request.device_id])
        return self._live_frames.read_frames(request, is_device=caller.role is Role.DEVICE)

    async def _query_counts(self, caller: Identity, request: messages.CountsRequest) -> messages.CountsResponse:
        await self._require_devices([request.device_id] if request.device_id else [])
        await (self._catch_up.wait_for_start() if request.first_device_id else self._catch_up.wait_until_current())
        return await self._read_database(count_queries.query_counts, request)

    async def _list_cameras(self, caller: Identity, request: messages.CamerasRequest) -> messages.CamerasResponse:
        await self._require_devices(request.device_ids or [])
        return await self._thread.run_function(lambda: self._table.list_cameras(request, self._clock.get_time_s()))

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
        alerts = {name: list_alert_kinds(self._table.cameras[name]) for name in request.acknowledged_device_ids}
        changed_ids = await camera_setups.change_cameras(
            self._store, operator, request, alerts, self._clock.get_time_s()
        )
        if alerts:
            await self._setups.read_setups()
        return changed_ids

    async def _read_database(self, query: Callable[..., ResultT], *arguments: object) -> ResultT:
        """Return `query(connection, *arguments)`, from a snapshot of the durable data."""

        def run_query() -> ResultT:
            with database.open_reader(self._runtime.data_directory / database.FILE_NAME) as reader:
                return query(reader, *arguments)

        timeout_at_s = time.monotonic() + _MAX_QUERY_WAIT_S
        async with self._query_slots:
            if time.monotonic() > timeout_at_s:  # abandoned queries must not delay those that replace them
                raise UnavailableError(f"the feed service is busy: a query waited for over {_MAX_QUERY_WAIT_S} s")
            return await asyncio.to_thread(run_query)

    async def _require_devices(self, device_ids: Collection[str]) -> None:
        """Raise InvalidInputError unless all are enrolled, which may have happened since the accounts were read."""
        if unknown_ids := [device_id for device_id in device_ids if device_id not in self._table.cameras]:
            await self._read_accounts(unknown_ids)

    async def _read_accounts(self, device_ids: list[str] | None) -> None:
        accounts = await fetch_device_records(self._runtime, device_ids)
        await self._thread.run_function(lambda: self._table.set_accounts(accounts, self._clock.get_time_s()))

    async def _follow_accounts(self) -> NoReturn:
        """A small fleet's accounts are read every second, and a large one's less often."""
        while True:
            try:
                await self._read_accounts(None)
                self._table.accounts_problem = None
            except DpsplitError:
                self._table.accounts_problem = (
                    "The accounts cannot be read, so budgets and certificates may be outdated."
                )
            await asyncio.sleep(1 + len(self._table.cameras) / _ACCOUNT_READS_PER_S)

    async def _keep_time(self) -> NoReturn:
        while True:
            await asyncio.sleep(_MAINTENANCE_INTERVAL_S)
            self._clock.update_time()

    async def _maintain_state(self) -> None:
        """A pass that starts late shows that this service hung, which no poll of its own could see."""
        previous_s = time.monotonic()

        def run_pass(now_s: float) -> None:
            nonlocal previous_s
            elapsed_s, previous_s = time.monotonic() - previous_s, time.monotonic()
            if elapsed_s > _MIN_HANG_DURATION_S:
                self._state.incidents.record_hang(Role.FEED, self._runtime.name, now_s - elapsed_s, now_s)
            self._state.run_maintenance(now_s, elapsed_s)
            self._moved_ids = self._table.list_moved_devices()

        for pass_index in itertools.count():
            edge_names = self._catch_up.list_current_edges() if self._setups.is_current else set()
            try:
                await self._thread.run_transaction(run_pass)
                self._current_edge_names = edge_names
            except UnavailableError:  # logged, and shown as this server's health
                self._current_edge_names = set()
            if pass_index % (_METRICS_INTERVAL_S // _MAINTENANCE_INTERVAL_S) == 0:
                await self._thread.run_function(lambda: self._collector.update_metrics(self._table))
            await asyncio.sleep(_MAINTENANCE_INTERVAL_S)
