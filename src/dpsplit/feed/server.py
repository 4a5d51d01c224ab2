"""The feed service: it stores the edges' reports, publishes crossings, and answers the control room."""

import asyncio
import contextlib
import functools
import gc
import itertools
import secrets
import sys
import time
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from sqlite3 import Connection
from typing import NoReturn, TypeVar

import prometheus_client

from dpsplit.common.errors import DpsplitError, PermissionDeniedError, UnavailableError
from dpsplit.common.events import Ready
from dpsplit.common.tasks import run_concurrently
from dpsplit.feed import count_queries, database, layouts, operators
from dpsplit.feed.events import CrossingsStored
from dpsplit.feed.incidents import IncidentLog
from dpsplit.feed.live_frames import LiveFrames
from dpsplit.feed.metrics import FleetCollector
from dpsplit.feed.server_watch import watch_servers
from dpsplit.feed.state import FeedState, StoredReport
from dpsplit.feed.state_thread import StateThread
from dpsplit.protocol import control_room_messages as messages
from dpsplit.protocol import feed_messages
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.feed_messages import FeedReport, ReadFramesRequest, ReadFramesResponse, ReportAcknowledgement
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import Empty
from dpsplit.store.batching import Batcher
from dpsplit.transport.device_list import fetch_device_records
from dpsplit.transport.feed_client import get_feed_endpoint
from dpsplit.transport.mqtt import CrossingMessage, FeedClient, connect_broker
from dpsplit.transport.rpc_client import DEFAULT_TIMEOUT_S
from dpsplit.transport.rpc_server import Handlers, serve_methods
from dpsplit.transport.runtime import Runtime

_GROUP_COMMIT_INTERVAL_S = 0.05
_MAINTENANCE_INTERVAL_S = 1
_METRICS_INTERVAL_S = 5
_ACCOUNT_READS_PER_S = 2000
_MAX_CONCURRENT_QUERY_COUNT = 2
_MAX_QUERY_WAIT_S = 2
# SQLite releases the interpreter lock for each row, and the default interval of 5 ms would then stall the state thread.
_THREAD_SWITCH_INTERVAL_S = 0.0001
_GC_THRESHOLD_OBJECT_COUNT = 50_000

ResultT = TypeVar("ResultT")


async def run_feed_service(runtime: Runtime) -> None:
    configuration = runtime.configuration
    sys.setswitchinterval(_THREAD_SWITCH_INTERVAL_S)
    gc.set_threshold(_GC_THRESHOLD_OBJECT_COUNT)
    with contextlib.ExitStack() as stack:
        connection = stack.enter_context(database.open_writer(database.get_database_path(configuration)))
        state = FeedState(connection, get_feed_endpoint(configuration).retention_days, runtime.get_wall_time_s)
        thread = StateThread(state, stack.enter_context(ThreadPoolExecutor(1)))
        broker = (
            stack.enter_context(connect_broker(configuration.feed, runtime.credentials)) if configuration.feed else None
        )
        await _FeedService(runtime, thread, broker).serve_forever()


class _FeedService:
    def __init__(self, runtime: Runtime, thread: StateThread, broker: FeedClient | None) -> None:
        self._runtime, self._thread, self._broker = runtime, thread, broker
        self._state, self._table = thread.state, thread.state.table
        self._instance_id = secrets.randbits(52)
        self._live_frames = LiveFrames()
        self._query_slots = asyncio.Semaphore(_MAX_CONCURRENT_QUERY_COUNT)
        self._batcher = Batcher(
            self._store_reports, lambda items: len(list(items)), max_running_count=1, max_wait_s=DEFAULT_TIMEOUT_S
        )
        self._registry, self._collector = prometheus_client.CollectorRegistry(), FleetCollector()
        self._registry.register(self._collector)
        self._frame_counter, self._crossing_counter, self._unpublished_counter = (
            prometheus_client.Counter(f"dpsplit_feed_{name}", description, ["edge"], registry=self._registry)
            for name, description in (
                ("frames", "Releases that were tracked"),
                ("crossings", "Crossings that were stored"),
                ("unpublished_crossings", "Stored crossings that the MQTT broker could not take"),
            )
        )

    async def serve_forever(self) -> None:
        connection, read = self._state.connection, self._read_database
        handlers: Handlers = {
            feed_messages.REPORT_FEED: self._report_feed,
            feed_messages.READ_FRAMES: self._read_frames,
            messages.QUERY_COUNTS: self._query_counts,
            messages.LIST_CAMERAS: self._list_cameras,
            messages.CHANGE_CAMERAS: self._change_cameras,
            messages.REVOKE_TOKEN: self._revoke_token,
            messages.ISSUE_TOKEN: lambda caller, _: self._thread.run_transaction(
                functools.partial(operators.issue_token, connection, caller)
            ),
            messages.LIST_INCIDENTS: lambda _, request: read(
                lambda reader: IncidentLog(reader).list_incidents(request)
            ),
            messages.GET_LAYOUTS: self._get_layouts,
            messages.LIST_FEED_ACTIONS: lambda _caller, _request: read(operators.list_actions),
        }
        async with serve_methods(self._runtime, handlers, registry=self._registry, check_health=self._check_health):
            self._runtime.emit_event(Ready())
            await run_concurrently(
                self._maintain_state(), self._follow_accounts(), watch_servers(self._runtime, self._thread)
            )

    async def _check_health(self) -> None:
        if self._thread.write_error:
            raise UnavailableError(str(self._thread.write_error))

    async def _report_feed(self, caller: Identity, report: FeedReport) -> ReportAcknowledgement:
        await asyncio.sleep(-time.monotonic() % _GROUP_COMMIT_INTERVAL_S)
        stored = await self._batcher.submit_item((caller.name, report))
        for part in stored.parts:
            self._live_frames.add_part(part)
            self._frame_counter.labels(caller.name).inc(sum(summary.frame_count for summary in part.summaries))
        if stored.crossings:
            self._runtime.emit_event(CrossingsStored([item for item, _ in stored.crossings]))
            self._crossing_counter.labels(caller.name).inc(len(stored.crossings))
        if stored.crossings and self._broker and (settings := self._runtime.configuration.feed):
            if self._broker.has_capacity():
                topic, crossings = (
                    f"{settings.topic_prefix}/crossings/{caller.name}",
                    [item for _, item in stored.crossings],
                )
                self._broker.publish_items(topic, crossings, functools.partial(CrossingMessage, 1, caller.name))
            else:
                self._unpublished_counter.labels(caller.name).inc(len(stored.crossings))
        watched_ids = self._live_frames.list_watched_devices(caller.name)
        return ReportAcknowledgement(self._instance_id, self._runtime.get_wall_time_s(), stored.layouts, watched_ids)

    async def _store_reports(self, reports: list[tuple[str, FeedReport]]) -> list[StoredReport]:
        return await self._thread.run_transaction(
            lambda now_s: [self._state.store_report(edge_name, report, now_s) for edge_name, report in reports]
        )

    async def _read_frames(self, caller: Identity, request: ReadFramesRequest) -> ReadFramesResponse:
        if caller.role is Role.DEVICE and caller.name != request.device_id:
            raise PermissionDeniedError(f"the device {caller.name} may not read the feed of {request.device_id}")
        if caller.role is Role.DEVICE:
            await self._runtime.fleet.wait_until_current()
        await self._require_devices([request.device_id])
        return self._live_frames.read_frames(request, is_device=caller.role is Role.DEVICE)

    async def _query_counts(self, caller: Identity, request: messages.CountsRequest) -> messages.CountsResponse:
        await self._require_devices([request.device_id] if request.device_id else [])
        response = await self._read_database(lambda reader: count_queries.query_counts(reader, request))
        for device_id in dict.fromkeys(series.device_id for series in response.series):
            if (camera := self._table.cameras.get(device_id)) and camera.record.camera_type == "moving":
                response.moving_device_ids.append(device_id)
        return response

    async def _list_cameras(self, caller: Identity, request: messages.CamerasRequest) -> messages.CamerasResponse:
        await self._require_devices(request.device_ids or [])
        return await self._thread.run_function(
            lambda: self._table.list_cameras(request, self._runtime.get_wall_time_s())
        )

    async def _get_layouts(self, caller: Identity, request: messages.LayoutsRequest) -> dict[str, CameraLayout]:
        await self._require_devices(request.device_ids or [])
        return await self._read_database(lambda reader: layouts.read_layouts(reader, request.device_ids))

    async def _change_cameras(self, caller: Identity, request: messages.ChangeRequest) -> list[str]:
        await self._require_devices([*request.layouts, *request.acknowledged_device_ids])
        revoked_keys = self._runtime.fleet.revoked_credential_keys
        return await self._thread.run_transaction(
            functools.partial(self._state.change_cameras, caller, request, revoked_keys)
        )

    async def _revoke_token(self, caller: Identity, token: str) -> Empty:
        await self._thread.run_transaction(lambda _: operators.revoke_token(self._state.connection, token))
        return Empty()

    async def _read_database(self, query: Callable[[Connection], ResultT]) -> ResultT:
        def run_query() -> ResultT:
            with database.open_reader(database.get_database_path(self._runtime.configuration)) as reader:
                return query(reader)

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
        await self._thread.run_function(lambda: self._table.set_accounts(accounts, self._runtime.get_wall_time_s()))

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

    async def _maintain_state(self) -> None:
        for pass_index in itertools.count():
            with contextlib.suppress(UnavailableError):  # logged, and shown as this server's health
                await self._thread.run_transaction(self._state.run_maintenance)
            if pass_index % (_METRICS_INTERVAL_S // _MAINTENANCE_INTERVAL_S) == 0:
                await self._thread.run_function(lambda: self._collector.update_metrics(self._table))
            await asyncio.sleep(_MAINTENANCE_INTERVAL_S)
