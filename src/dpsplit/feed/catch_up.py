"""Reads every edge's reports, and copies from other feed services their incidents and the counts that no edge has.

A service cannot tell that its disk is old or new, so every start is the same: it answers for counts only after it
has all that the edges and its peers hold, or has failed to reach them.
"""

import asyncio
import functools
import itertools
import logging
import math
import time
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from typing import NoReturn

from dpsplit.clients.feed_client import fetch_hour
from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.feed import count_copies
from dpsplit.feed.count_writer import StoredReport
from dpsplit.feed.state_thread import StateThread
from dpsplit.protocol.count_messages import (
    READ_COVERAGE,
    READ_HOUR,
    READ_INCIDENTS,
    READ_REPORTS,
    Coverage,
    CoverageRequest,
    HourPage,
    NumberedReport,
    ReadReportsRequest,
)
from dpsplit.protocol.identity import Role
from dpsplit.store.batching import Batcher
from dpsplit.transport.rpc_client import DEFAULT_TIMEOUT_S
from dpsplit.transport.runtime import Runtime

_POLL_INTERVAL_S = 0.25
_GROUP_COMMIT_INTERVAL_S = 0.05
_TARGET_COMMIT_BYTES = 2**19
_MAX_QUERY_DELAY_S = 0.5
_MAX_COPY_DELAY_S = 2  # a client turns to the peer before this has passed
_MAX_START_WAIT_S = DEFAULT_TIMEOUT_S + 0.5
_MAX_EDGE_WAIT_S = 2 * DEFAULT_TIMEOUT_S + 0.5  # a slow edge's running poll, and one that begins after the query
# The size and timeout of a read. A large one hides an edge's delay; a short one soon shows that an edge is down.
_POLL_LIMITS, _BACKLOG_LIMITS = (2**16, DEFAULT_TIMEOUT_S), (2**20, 15)
_PEER_INTERVAL_S = 1
_PAGE_TIMEOUT_S = 10
_OPEN_MINUTE_DURATION_S = 75
_COPY_PAUSE_FACTOR = 3  # while only a peer reaches an edge, its hour is copied again and again

_logger = logging.getLogger(__name__)


@dataclass
class _ReadProgress:
    settled_at_s: float = -math.inf  # all that the server held at this monotonic time is stored, or it was unreachable
    read_at_s: float = -math.inf  # the last `settled_at_s` at which the server was reachable
    is_reachable: bool = True
    remaining_count: int = 0  # an edge's unread reports, or the hours that are still being copied from a peer
    is_queried: asyncio.Event = field(default_factory=asyncio.Event)  # a query waits for a poll that has yet to begin


class CatchUp:
    def __init__(
        self,
        runtime: Runtime,
        thread: StateThread,
        *,
        can_publish: Callable[[], bool],
        on_stored: Callable[[str, StoredReport], None],
    ) -> None:
        self._runtime, self._thread, self._can_publish, self._on_stored = runtime, thread, can_publish, on_stored
        self._edges: dict[str, _ReadProgress] = {}
        self._has_server_list, self._has_started = False, False
        self._peers: dict[str, _ReadProgress] = {}
        self._progress = asyncio.Event()
        self._batcher = Batcher(self._store_reports, _count_batch_items, max_running_count=1, max_wait_s=math.inf)

    def expect_servers(self, endpoints: Iterable[Endpoint]) -> None:
        """Declare servers for which `follow_server` runs, so that the start waits for them."""
        for endpoint in endpoints:
            if endpoint.role is Role.EDGE:
                self._edges.setdefault(endpoint.name, _ReadProgress())
            elif self._is_peer(endpoint):
                self._peers.setdefault(endpoint.name, _ReadProgress())
        self._has_server_list = True
        self._signal_progress()

    async def follow_server(self, endpoint: Endpoint) -> None:
        if endpoint.role is Role.EDGE:
            await self._follow_edge(endpoint)
        elif self._is_peer(endpoint):
            await self._follow_peer(endpoint)

    def count_remaining_reports(self) -> int:
        return sum(edge.remaining_count for edge in self._edges.values())

    def list_current_edges(self) -> set[str]:
        """Return the edges of whose reports all but the last seconds are stored."""
        min_time_s = time.monotonic() - _MAX_EDGE_WAIT_S
        return {name for name, edge in self._edges.items() if edge.read_at_s > min_time_s}

    async def wait_for_start(self) -> None:
        """Raise UnavailableError unless the service has caught up since its start, or does so within some seconds."""
        if not await wait_with_timeout(self._wait_until(lambda: self._has_started), _MAX_START_WAIT_S):
            count = self.count_remaining_reports()
            detail = f"{count:,} reports remain on the edges" if count else "it asks the edges and its peers"
            raise UnavailableError(f"the feed service is catching up after its start: {detail}")

    async def wait_until_current(self) -> None:
        """Return once every report that any service may have answered from is stored, so that no count decreases.

        A peer may hold reports that an edge no longer supplies, so the wait lasts until a poll of a hung edge has
        failed, and until a new copy is stored. For a single service, the time of a backlog appears as missing.

        Raises:
            UnavailableError: A peer may have returned counts that are not here.
        """
        start_s, edges, peers = time.monotonic(), self._edges.values(), self._peers.values()
        await self.wait_for_start()
        timeout_s = _MAX_EDGE_WAIT_S if peers else _MAX_QUERY_DELAY_S
        is_current = await wait_with_timeout(self._wait_for_servers(edges, start_s), timeout_s)
        if is_current and (any(peer.remaining_count for peer in peers) or not all(edge.is_reachable for edge in edges)):
            is_current = await self._wait_for_copies(start_s) or not any(peer.is_reachable for peer in peers)
        if peers and not is_current:
            raise UnavailableError("the feed service is catching up on counts that another service may have returned")
        if peers and not any(server.is_reachable for server in (*edges, *peers)):
            raise UnavailableError("the feed service reaches no edge and no other service, so its counts may be old")

    async def _wait_for_copies(self, time_s: float) -> bool:
        """The poll of a hung peer fails within the first wait. A peer that was unreachable may return in the second."""

        def are_read(servers: dict[str, _ReadProgress]) -> bool:
            return all(item.is_reachable and item.settled_at_s >= time_s for item in servers.values())

        await wait_with_timeout(self._wait_for_servers(self._peers.values(), time_s), _MAX_START_WAIT_S)
        reads = self._wait_until(lambda: are_read(self._edges) or are_read(self._peers))
        return await wait_with_timeout(reads, max(_POLL_INTERVAL_S, time_s + _MAX_COPY_DELAY_S - time.monotonic()))

    async def _follow_edge(self, endpoint: Endpoint) -> NoReturn:
        progress, tail = self._edges.setdefault(endpoint.name, _ReadProgress()), b""
        numbers = await self._thread.run_function(lambda: self._thread.state.read_stored_numbers(endpoint.name))
        position = next(reversed(numbers.items()), (0, 0))
        while True:
            progress.is_queried.clear()
            size_bytes, timeout_s = _BACKLOG_LIMITS if progress.remaining_count else _POLL_LIMITS
            start_s, request = time.monotonic(), ReadReportsRequest(*position, self._can_publish(), size_bytes, numbers)
            try:
                response = await self._runtime.client.call_method(endpoint, READ_REPORTS, request, timeout_s=timeout_s)
            except DpsplitError:
                progress.is_reachable, progress.remaining_count = False, 0
                if tail and await self._submit_reports(endpoint.name, tail):
                    tail = b""
            else:
                progress.is_reachable, progress.remaining_count = True, response.remaining_count
                if response.reports:
                    if not await self._submit_reports(endpoint.name, response.reports):
                        await asyncio.sleep(_POLL_INTERVAL_S)
                        continue
                    position, tail = (response.reports[-1].run_id, response.reports[-1].number), response.tail
                    numbers |= {report.run_id: report.number for report in response.reports}
            if not progress.remaining_count:
                progress.settled_at_s = start_s
                if progress.is_reachable:
                    progress.read_at_s = start_s
                self._signal_progress()
                await asyncio.sleep(_GROUP_COMMIT_INTERVAL_S if progress.is_reachable else _POLL_INTERVAL_S)
                await wait_with_timeout(progress.is_queried.wait(), -time.monotonic() % _POLL_INTERVAL_S)

    async def _follow_peer(self, peer: Endpoint) -> NoReturn:
        """Copy each hour of which the peer has reports that remain absent here after the edges have been read."""
        request, offered, state = CoverageRequest(), dict[tuple[int, str, int], Coverage](), self._thread.state
        # A camera that changed edges in a minute has counts here and in the copy, until a copy has that whole minute.
        # The previous process may have ended before that, so its last copies are repeated.
        copied_hours = await self._thread.run_function(lambda: count_copies.list_last_copied_hours(state.connection))
        repeat_until_s = {
            hour: time.monotonic() + _OPEN_MINUTE_DURATION_S if self._is_hour_open(hour) else 0 for hour in copied_hours
        }
        progress, incident_id = self._peers.setdefault(peer.name, _ReadProgress()), 0
        while True:
            progress.is_queried.clear()
            pause_s, poll_start_s = _POLL_INTERVAL_S, time.monotonic()
            try:
                response = await self._runtime.client.call_method(peer, READ_COVERAGE, request)
                if response.instance_id != request.instance_id:
                    offered, incident_id = {}, 0
                request = CoverageRequest(response.instance_id, response.change_number)
                offered |= {(item.hour, item.edge, item.run_id): item for item in response.items}
                await self._wait_for_servers(self._edges.values(), time.monotonic())
                items = [item for item in offered.values() if item.hour >= state.get_min_hour()]
                find_lacking = functools.partial(count_copies.find_lacking_coverage, state.connection, items)
                items, start_s = await self._thread.run_function(find_lacking), time.monotonic()
                offered = {(item.hour, item.edge, item.run_id): item for item in items}
                hours: dict[int, list[Coverage]] = {hour: [] for hour in repeat_until_s}
                for item in items:
                    hours.setdefault(item.hour, []).append(item)
                    if self._is_hour_open(item.hour):
                        repeat_until_s[item.hour] = start_s + _OPEN_MINUTE_DURATION_S
                await self._copy_hours(peer, hours)
                repeat_until_s = {hour: time_s for hour, time_s in repeat_until_s.items() if time_s > start_s}
                pause_s = min(_COPY_PAUSE_FACTOR * (time.monotonic() - start_s), _OPEN_MINUTE_DURATION_S)
                incident_id = await self._copy_incidents(peer, incident_id)
                progress.is_reachable = True
            except DpsplitError:  # the watch of servers reports a peer's outage
                progress.is_reachable = False
            progress.settled_at_s, progress.remaining_count = poll_start_s, len(repeat_until_s)
            self._signal_progress()
            await asyncio.sleep(pause_s)
            await wait_with_timeout(progress.is_queried.wait(), _PEER_INTERVAL_S)

    async def _copy_hours(self, peer: Endpoint, hours: dict[int, list[Coverage]]) -> None:
        if hours and not self._has_started:
            _logger.info("copying %d hours of counts from %s", len(hours), peer.name)
        read_page = functools.partial(self._runtime.client.call_method, peer, READ_HOUR, timeout_s=_PAGE_TIMEOUT_S)
        for hour in sorted(hours, reverse=True):
            async for page in fetch_hour(read_page, hour, hours[hour]):
                await self.merge_hour(page)

    async def _copy_incidents(self, peer: Endpoint, after_id: int) -> int:
        """Copy one page, so that a long list does not delay the start. Return the identifier to continue from."""
        page = await self._runtime.client.call_method(peer, READ_INCIDENTS, after_id)
        if not page.incidents:
            return after_id
        await self.merge_hour(page)
        return page.incidents[-1].incident_id

    async def merge_hour(self, page: HourPage) -> None:
        state = self._thread.state
        await self._thread.run_transaction(lambda _: count_copies.merge_hour(state.connection, state.counts, page))

    def _is_hour_open(self, hour: int) -> bool:
        return 3600 * (hour + 1) > self._thread.state.get_time_s() - _OPEN_MINUTE_DURATION_S

    def _is_peer(self, endpoint: Endpoint) -> bool:
        return endpoint.role is Role.FEED and endpoint.name != self._runtime.name

    def _are_settled(self, servers: Collection[_ReadProgress], time_s: float) -> bool:
        return self._has_server_list and all(item.settled_at_s >= time_s or not item.is_reachable for item in servers)

    async def _wait_for_servers(self, servers: Collection[_ReadProgress], time_s: float) -> None:
        for server in servers:
            server.is_queried.set()
        await self._wait_until(lambda: self._are_settled(servers, time_s))

    async def _wait_until(self, is_done: Callable[[], bool]) -> None:
        while not is_done():
            await self._progress.wait()

    def _signal_progress(self) -> None:
        if not self._has_started:
            self._has_started = self._are_settled([*self._edges.values(), *self._peers.values()], 0)
        self._progress.set()
        self._progress = asyncio.Event()

    async def _submit_reports(self, edge_name: str, reports: list[NumberedReport] | bytes) -> bool:
        """Return whether they are durable. A failure is logged, and shown as this server's health."""
        await asyncio.sleep(-time.monotonic() % _GROUP_COMMIT_INTERVAL_S)
        try:
            stored_reports = await self._batcher.submit_item((edge_name, reports))
        except UnavailableError:
            return False
        for stored in stored_reports:
            self._on_stored(edge_name, stored)
        return True

    async def _store_reports(self, items: list[tuple[str, list[NumberedReport] | bytes]]) -> list[list[StoredReport]]:
        return await self._thread.run_transaction(lambda _: self._thread.state.store_reports(items))


def _count_batch_items(items: Iterable[tuple[str, list[NumberedReport] | bytes]]) -> int:
    """Bound a commit's duration, so that cameras' states and queries pass between the commits of a backlog."""
    sizes = (len(item) if isinstance(item, bytes) else sum(len(part.content) for part in item) for _, item in items)
    return max(1, sum(total <= _TARGET_COMMIT_BYTES for total in itertools.accumulate(sizes)))
