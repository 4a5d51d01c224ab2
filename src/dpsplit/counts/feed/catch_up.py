"""Reads every edge's reports, and copies from other feed services their incidents and the counts that no edge has.

A service cannot tell that its disk is old or new, so every start is the same: it answers for counts only after it
has all that the edges and its peers hold of those hours, or has failed to reach them. Its peers are the services whose
partitions contain its own.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import math
import time
import zlib
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from typing import NoReturn

from msgspec import structs

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.common.tasks import run_concurrently, wait_with_timeout
from dpsplit.configuration.endpoints import Endpoint, get_partition
from dpsplit.counts.clients.feed_client import fetch_hour
from dpsplit.counts.feed import count_copies, snapshots
from dpsplit.counts.feed.count_writer import StoredReport
from dpsplit.counts.feed.hour_queue import HourQueue
from dpsplit.counts.feed.state_thread import StateThread
from dpsplit.protocol.count_messages import (
    COUNT_REPORT_INTERVAL_S,
    READ_COVERAGE,
    READ_HOUR,
    READ_INCIDENTS,
    READ_RELAYED_REPORTS,
    READ_REPORTS,
    Coverage,
    CoverageRequest,
    GrantRange,
    HourPage,
    NumberedReport,
    NumberRange,
    ReadReportsRequest,
    ReportKey,
)
from dpsplit.protocol.identity import Role
from dpsplit.protocol.method import Method, RequestT, ResponseT
from dpsplit.protocol.report_partitions import select_partition
from dpsplit.store.batching import Batcher
from dpsplit.transport.rpc_client import DEFAULT_TIMEOUT_S
from dpsplit.transport.runtime import Runtime

_POLL_INTERVAL_S = 0.25
_REPORT_MARGIN_S = 0.03  # after the time at which an edge expects its next report
_GROUP_COMMIT_INTERVAL_S = 0.05
_TARGET_COMMIT_BYTES = 2**19
_MAX_QUERY_DELAY_S = 0.5
_MAX_COPY_DELAY_S = 2  # a client turns to the peer before this has passed
_TIMEOUT_MARGIN_S = 0.5
_MAX_START_WAIT_S = DEFAULT_TIMEOUT_S + _TIMEOUT_MARGIN_S
_MAX_EDGE_WAIT_S = 2 * DEFAULT_TIMEOUT_S + 0.5  # a slow edge's running poll, and one that begins after the query
# The size and timeout of a read. A large one hides an edge's delay; a short one soon shows that an edge is down.
_POLL_LIMITS, _BACKLOG_LIMITS = (2**16, DEFAULT_TIMEOUT_S), (2**20, 15)
_PEER_INTERVAL_S = 1
_ABSENT_EDGE_INTERVAL_S = 1
_MAX_POLLS_PER_S = 200
# With more edges, each is polled once per report, and a query relies on those polls (journal/count-partitions.md).
_MAX_QUERIED_EDGE_COUNT = 16
_MAX_REPORT_WAIT_S = COUNT_REPORT_INTERVAL_S / 2 + 0.1  # an edge announces the optional report between two regular ones
_PAGE_TIMEOUT_S = 10
_OPEN_MINUTE_DURATION_S = 75
_MAX_PEER_POLL_AGE_S = 10
_MAX_RELAYED_RUN_COUNT = 200
_MAX_INLINE_HOUR_COUNT = 2  # a peer's further hours are copied beside its polls
_ALL_HOURS = range(2**31)
_COPY_PAUSE_FACTOR = 3  # while only a peer reaches an edge, its hour is copied again and again

_logger = logging.getLogger(__name__)


@dataclass
class _ReadProgress:
    settled_at_s: float = -math.inf  # all that the server held at this monotonic time is stored, or it was unreachable
    read_at_s: float = -math.inf  # the last `settled_at_s` at which the server was reachable
    is_reachable: bool = True
    answered_at_s: float = field(default_factory=time.monotonic)  # of an edge; at first, when it became known
    error: str = ""  # of an edge's latest failed poll
    remaining_count: int = 0  # an edge's unread reports
    # An edge's counts before this minute are stored, as far as it held them at this monotonic time.
    first_unread_minute: int = 0
    first_unread_at_s: float = -math.inf
    overdue_at_s: float = -math.inf  # by which an edge's next regular poll has ended, unless either side is slow
    is_queried: asyncio.Event = field(default_factory=asyncio.Event)  # a query waits for a poll that has yet to begin


class CatchUp:
    def __init__(
        self,
        runtime: Runtime,
        thread: StateThread,
        *,
        is_publisher_ready: Callable[[], bool],
        on_stored: Callable[[str, StoredReport], None],
    ) -> None:
        self._runtime, self._thread, self._on_stored = runtime, thread, on_stored
        self._is_publisher_ready = is_publisher_ready
        self._edge_failed_at_s = time.monotonic()  # a peer may have reports from before it that no edge supplies
        self._peer_restarted_at_s = -math.inf  # when a peer's new process, which may have lost counts, was last noticed
        self._edges: dict[str, _ReadProgress] = {}
        self._has_server_list, self._has_started = False, False
        self._peers: dict[str, _ReadProgress] = {}
        self._hour_queues: dict[str, HourQueue] = {}  # by peer
        self._hour_lock = asyncio.Lock()  # so that two peers do not supply the same hour
        self._progress = asyncio.Event()
        self._batcher = Batcher(self._store_reports, _count_batch_items, max_running_count=1, max_wait_s=math.inf)

    @functools.cached_property
    def publisher_id(self) -> int:
        return self._thread.state.database_id ^ zlib.crc32(self._runtime.name.encode())

    async def copy_snapshot(self) -> None:
        """This must end before any server is followed."""
        peers = filter(self._is_peer, list(self._runtime.fleet.get_endpoints(Role.FEED)))
        await snapshots.copy_snapshot(self._runtime.client, self._thread, peers, self._thread.state.partition)

    def expect_servers(self, endpoints: Iterable[Endpoint]) -> None:
        """Declare servers for which `follow_server` runs, so that the start waits for them."""
        for endpoint in endpoints:
            if endpoint.role is Role.EDGE:
                self._edges.setdefault(endpoint.name, _ReadProgress())
            elif self._is_peer(endpoint):
                self._peers.setdefault(endpoint.name, _ReadProgress())
        self._has_server_list, self._thread.state.has_peers = True, bool(self._peers)
        self._signal_progress()

    async def follow_server(self, endpoint: Endpoint) -> None:
        if endpoint.role is Role.EDGE:
            await self._follow_edge(endpoint)
        elif self._is_peer(endpoint):
            queue = self._get_hour_queue(endpoint)
            copy_hour = functools.partial(self._copy_lacking_hour, endpoint)
            await run_concurrently(self._follow_peer(endpoint), queue.copy_forever(copy_hour, self._signal_progress))

    async def recover_grants(self) -> NoReturn:
        """Publish from the relay what a peer has left, once neither that peer nor its edge confirms the grant.

        A pause of this process counts as one interval. No time counts while a long copy delays the polls of a peer.
        """
        state = self._thread.state
        while True:
            await asyncio.sleep(_PEER_INTERVAL_S)
            min_time_s = time.monotonic() - _MAX_PEER_POLL_AGE_S
            if self._is_publisher_ready() and self._are_settled(self._peers.values(), min_time_s):
                state.peer_grants.add_elapsed_time(_PEER_INTERVAL_S)
            with contextlib.suppress(UnavailableError):  # logged, and shown as this server's health
                while grant := state.peer_grants.find_abandoned_grant():
                    if not await self._queue_granted_reports(grant):
                        state.peer_grants.remove_grant(grant)

    async def _queue_granted_reports(self, grant: GrantRange) -> int:
        return await self._thread.run_transaction(lambda _: self._thread.state.queue_granted_reports(grant))

    def count_remaining_reports(self) -> int:
        return sum(edge.remaining_count for edge in self._edges.values())

    def list_current_edges(self) -> set[str]:
        """Return the edges of whose reports all but the last seconds are stored."""
        min_time_s = time.monotonic() - _MAX_EDGE_WAIT_S
        return {name for name, edge in self._edges.items() if edge.read_at_s > min_time_s}

    def is_edge_on_schedule(self, edge_name: str) -> bool:
        """Return whether the edge has answered its last poll, and no later one is overdue."""
        edge = self._edges.get(edge_name)
        return edge is not None and edge.is_reachable and time.monotonic() < edge.overdue_at_s

    def list_edge_names(self) -> list[str]:
        return list(self._edges)

    def list_unread_edges(self, min_duration_s: float) -> dict[str, str]:
        """Return the latest error of each edge whose polls have failed for over `min_duration_s`."""
        min_time_s, edges = time.monotonic() - min_duration_s, self._edges.items()
        return {name: edge.error for name, edge in edges if not edge.is_reachable and edge.answered_at_s < min_time_s}

    def get_started_publisher_id(self) -> int:
        """Return 0 during the start, in which a service may lack some of the reports that it has to publish."""
        return self.publisher_id if self._has_started else 0

    def has_backlog(self) -> bool:
        return not self._are_settled(self._edges.values(), 0) or self.count_remaining_reports() > 0

    def may_lack_counts(self) -> bool:
        """Return whether an unreachable peer may have reports that an edge has failed to supply."""
        return any(not peer.is_reachable and peer.read_at_s < self._edge_failed_at_s for peer in self._peers.values())

    async def wait_for_counts(self, start_minute: int, end_minute: int, *, is_immediate: bool = False) -> bool:
        """Wait until a query of these minutes may be answered, and return whether a peer may have further counts.

        With `is_immediate`, the caller has made sure of that before, or merges the answers of all replicas.
        """
        if self._thread.state.is_copying_snapshot and await self._has_hours_of_peers(
            start_minute, end_minute, is_partial=True
        ):
            return True
        if await self._wait_for_minutes(start_minute, end_minute, is_immediate=is_immediate):
            return True  # so that the client also asks a peer that this service does not reach
        await (self.wait_for_start() if is_immediate else self.wait_until_current())
        hours = range(start_minute // 60, (end_minute + 59) // 60)
        if not is_immediate:
            await self.wait_for_hours(hours)
        queues = self._hour_queues.values()
        has_queued_hours = any(item.list_hours(hours, has_failed=flag) for item in queues for flag in (False, True))
        return has_queued_hours or self.may_lack_counts()

    async def wait_for_hours(self, hours: range = _ALL_HOURS) -> None:
        """Raise UnavailableError while a reachable peer has yet to supply some of `hours`."""

        def count_hours() -> int:
            queues = [queue for name, queue in self._hour_queues.items() if self._peers[name].is_reachable]
            return len({hour for queue in queues for hour in queue.list_hours(hours, has_failed=False)})

        if not await wait_with_timeout(self._wait_until(lambda: not count_hours()), _MAX_COPY_DELAY_S):
            raise UnavailableError(f"the feed service is copying counts from its peer: {count_hours():,} hours remain")

    def has_failed_hours(self) -> bool:
        """Return whether a reachable peer fails to supply an hour."""
        queues = [queue for name, queue in self._hour_queues.items() if self._peers[name].is_reachable]
        return any(queue.list_hours(_ALL_HOURS, has_failed=True) for queue in queues)

    async def wait_for_start(self) -> None:
        """Raise UnavailableError unless the service has caught up since its start, or does so within some seconds."""
        if not await wait_with_timeout(self._wait_until(lambda: self._has_started), _MAX_START_WAIT_S):
            count = self.count_remaining_reports()
            detail = f"{count:,} reports remain on the edges" if count else "it asks the edges and its peers"
            raise UnavailableError(
                f"the feed service is catching up after its start: {self._thread.write_error or detail}"
            )

    async def wait_until_current(self) -> None:
        """Return once every report that any service may have answered from is stored, so that no count decreases.

        A peer may hold reports that an edge no longer supplies, also one that answers with a new disk. So the wait
        lasts until a poll of a hung edge has failed, and until the peers have been read. For a single service, the
        time of a backlog appears as missing.

        Raises:
            UnavailableError: A peer may have returned counts that are not here.
        """
        start_s, edges, peers = time.monotonic(), self._edges.values(), self._peers.values()
        await self.wait_for_start()
        for peer in peers:
            peer.is_queried.set()
        if await self._wait_for_regular_polls(start_s):
            return
        timeout_s = _MAX_EDGE_WAIT_S if peers else _MAX_QUERY_DELAY_S
        is_current = await wait_with_timeout(self._wait_for_servers(edges, start_s), timeout_s)
        if peers and not (is_current and await self._wait_for_copies(start_s)):
            raise UnavailableError("the feed service is catching up on counts that another service may have returned")
        if peers and not any(server.is_reachable for server in (*edges, *peers)):
            raise UnavailableError("the feed service reaches no edge and no other service, so its counts may be old")

    async def _wait_for_regular_polls(self, start_s: float) -> bool:
        """Return whether a large fleet's counts are current without a further poll of every edge.

        Some edge of many is nearly always late. It gets a short time, after which its last seconds appear as missing.
        That is safe only for reports that no peer can have returned before its restart.
        """
        if len(self._edges) <= _MAX_QUERIED_EDGE_COUNT or self.count_remaining_reports():
            return False
        peers = self._peers.values()
        late_edges = [edge for edge in self._edges.values() if edge.overdue_at_s <= start_s]
        await wait_with_timeout(self._wait_for_servers(late_edges, start_s), _MAX_QUERY_DELAY_S)
        await wait_with_timeout(self._wait_until(lambda: self._are_settled(peers, start_s)), _MAX_START_WAIT_S)
        has_counts_of_peers = all(peer.read_at_s >= start_s for peer in peers)
        has_counts_of_peers &= self._are_settled(self._edges.values(), self._peer_restarted_at_s)
        return has_counts_of_peers and not self.count_remaining_reports()

    async def _wait_for_minutes(self, start_minute: int, end_minute: int, *, is_immediate: bool) -> bool:
        """Return True during a backlog that lies after these minutes, once no reachable peer has more of them.

        With `is_immediate`, a query waits only for the start.
        """
        start_s, edges = time.monotonic(), self._edges.values()

        def is_before_backlog() -> bool:
            minutes = [edge.first_unread_minute for edge in edges if edge.remaining_count]
            return bool(minutes) and end_minute <= min(minutes)

        def are_stored() -> bool:
            return all(
                self._are_settled([edge], start_s)
                or (edge.first_unread_at_s >= start_s and end_minute <= edge.first_unread_minute)
                for edge in edges
            )

        if (self._has_started and (is_immediate or not self._peers)) or not is_before_backlog():
            return False
        for edge in edges:
            edge.is_queried.set()
        await wait_with_timeout(self._wait_until(lambda: are_stored() or not is_before_backlog()), _MAX_EDGE_WAIT_S)
        if not (self._has_server_list and are_stored() and is_before_backlog()):
            return False
        return await self._has_hours_of_peers(start_minute, end_minute, is_partial=False)

    async def _has_hours_of_peers(self, start_minute: int, end_minute: int, *, is_partial: bool) -> bool:
        """With `is_partial`, no edge has been read, so every peer must answer, and have read the edges itself."""
        hours = start_minute // 60, (end_minute - 1) // 60
        peers = filter(self._is_peer, self._runtime.fleet.get_endpoints(Role.FEED))
        return all(await asyncio.gather(*(self._has_peer_hours(peer, hours, is_partial=is_partial) for peer in peers)))

    async def _has_peer_hours(self, peer: Endpoint, hours: NumberRange, *, is_partial: bool) -> bool:
        """The last copied hours may have yet to be copied again, which their coverage does not show."""
        try:
            response = await self._call_peer(peer, READ_COVERAGE, CoverageRequest(hours=hours))
        except DpsplitError:
            return not is_partial
        if is_partial and response.has_backlog:
            return False

        def has_hours() -> bool:
            connection, min_hour = self._thread.state.connection, max(hours[0], self._thread.state.get_min_hour())
            items = [item for item in response.items if min_hour <= item.hour <= hours[1]]
            is_copied = any(min_hour <= hour <= hours[1] for hour in count_copies.list_last_copied_hours(connection))
            return not (is_copied or count_copies.find_lacking_coverage(connection, items))

        return await self._thread.run_function(has_hours)

    async def _wait_for_copies(self, time_s: float) -> bool:
        """The poll of a hung peer fails within the first wait. A peer that was unreachable may return in the second."""

        def are_read(servers: dict[str, _ReadProgress]) -> bool:
            return all(item.is_reachable and item.settled_at_s >= time_s for item in servers.values())

        def is_done() -> bool:
            return are_read(self._peers) or (
                are_read(self._edges) and all(item.settled_at_s >= time_s for item in peers)
            )

        peers = self._peers.values()
        await wait_with_timeout(self._wait_until(lambda: self._are_settled(peers, time_s)), _MAX_START_WAIT_S)
        end_s = time_s + (_MAX_QUERY_DELAY_S if are_read(self._edges) else _MAX_COPY_DELAY_S)
        await wait_with_timeout(self._wait_until(is_done), max(_POLL_INTERVAL_S, end_s - time.monotonic()))
        return self._are_settled(peers, time_s)

    async def _follow_edge(self, endpoint: Endpoint) -> NoReturn:
        progress, tail = self._edges.setdefault(endpoint.name, _ReadProgress()), b""
        numbers = await self._thread.run_function(lambda: self._thread.state.read_stored_numbers(endpoint.name))
        can_publish = self._runtime.configuration.feed is not None
        transferred_keys: list[ReportKey] = []
        max_wait_s = 0.0
        while True:
            max_wait_s = 0.0 if progress.is_queried.is_set() else max_wait_s
            progress.is_queried.clear()
            size_bytes, timeout_s = _BACKLOG_LIMITS if progress.remaining_count else _POLL_LIMITS
            start_s, is_ready = time.monotonic(), self._is_publisher_ready()
            next_poll_s = start_s + _POLL_INTERVAL_S
            gaps = {key: item for key, item in self._thread.state.gaps.items() if key in numbers}
            unpublished_numbers = self._thread.state.unpublished_numbers
            unpublished = {key: unpublished_numbers[key] for key in numbers if key in unpublished_numbers}
            request = ReadReportsRequest(
                can_publish,
                size_bytes,
                numbers,
                self.publisher_id,
                is_ready,
                unpublished,
                transferred_keys,
                gaps,
                self._thread.state.partition,
                max_wait_s,
            )
            max_wait_s = 0.0
            try:
                response = await self._runtime.client.call_method(endpoint, READ_REPORTS, request, timeout_s=timeout_s)
            except DpsplitError as error:
                progress.is_reachable, progress.remaining_count, progress.error = False, 0, str(error)
                self._edge_failed_at_s = time.monotonic()
                if start_s > progress.answered_at_s + _MAX_PEER_POLL_AGE_S:
                    next_poll_s = start_s + _ABSENT_EDGE_INTERVAL_S
                if tail and await self._submit_reports(endpoint.name, tail):
                    tail = b""
            else:
                progress.is_reachable, progress.remaining_count = True, response.remaining_count
                progress.answered_at_s = time.monotonic()
                if response.next_report_delay_s is not None and not response.transferred_reports:
                    delay_s = min(response.next_report_delay_s, COUNT_REPORT_INTERVAL_S)
                    next_poll_s = time.monotonic() + delay_s + _REPORT_MARGIN_S
                    if len(self._edges) > _MAX_QUERIED_EDGE_COUNT and not response.remaining_count:
                        max_wait_s = _MAX_REPORT_WAIT_S
                self._thread.state.peer_grants.record_edge_grants(response.last_numbers, response.peer_grants)
                transferred_keys, transferred_reports = [], response.transferred_reports
                if transferred_reports and await self._submit_reports(endpoint.name, transferred_reports):
                    transferred_keys = [(report.run_id, report.number) for report in transferred_reports]
                reports = [*response.late_reports, *response.reports]
                if reports and not await self._submit_reports(endpoint.name, reports):
                    await asyncio.sleep(_POLL_INTERVAL_S)
                    continue
                if response.reports:
                    tail = response.tail
                    numbers |= {report.run_id: report.number for report in response.reports}
                progress.first_unread_minute, progress.first_unread_at_s = response.first_unread_minute, start_s
                if progress.remaining_count:
                    self._signal_progress()
            if not progress.remaining_count:
                progress.settled_at_s = start_s
                progress.overdue_at_s = next_poll_s + max_wait_s + _POLL_INTERVAL_S
                if progress.is_reachable:
                    progress.read_at_s = start_s
                self._signal_progress()
                # Every query asks every edge, so a steady stream of queries shares fewer polls.
                pause_s = min(len(self._edges) / _MAX_POLLS_PER_S, _POLL_INTERVAL_S, next_poll_s - time.monotonic())
                await asyncio.sleep(
                    max(_GROUP_COMMIT_INTERVAL_S, pause_s) if progress.is_reachable else _POLL_INTERVAL_S
                )
                await wait_with_timeout(progress.is_queried.wait(), next_poll_s - time.monotonic())

    async def _follow_peer(self, peer: Endpoint) -> NoReturn:
        """Fetch the peer's reports that no edge supplies. Copy the hours of those that it no longer relays."""
        request, offered, state = CoverageRequest(), dict[tuple[int, str, int], Coverage](), self._thread.state
        # A camera that changed edges in a minute has counts here and in the copy, until a copy has that whole minute.
        # Either service may have ended before that, so the last copies are repeated after each one's start.
        repeat_until_s: dict[int, float] = {}
        progress, incident_id = self._peers.setdefault(peer.name, _ReadProgress()), 0
        while True:
            progress.is_queried.clear()
            pause_s, poll_start_s = _POLL_INTERVAL_S, time.monotonic()
            try:
                request = structs.replace(request, run_ids=state.peer_grants.list_run_ids())
                response = await self._call_peer(peer, READ_COVERAGE, request)
                progress.is_reachable = True
                state.peer_grants.record_peer_queue(
                    response.publisher_id, response.unpublished_numbers, response.stored_numbers
                )
                is_new_instance = response.instance_id != request.instance_id
                if is_new_instance:
                    self._peer_restarted_at_s = time.monotonic()
                    offered, incident_id = {}, 0
                    list_hours = functools.partial(count_copies.list_last_copied_hours, state.connection)
                    for hour in await self._thread.run_function(list_hours):
                        repeat_until_s[hour] = time.monotonic() + _OPEN_MINUTE_DURATION_S * self._is_hour_open(hour)
                request = CoverageRequest(response.instance_id, response.change_number)
                offered |= {(item.hour, item.edge, item.run_id): item for item in response.items}
                items = await self._fetch_reports(peer, list(offered.values()))
                start_s = time.monotonic()
                hours: dict[int, list[Coverage]] = {hour: [] for hour in repeat_until_s if not response.has_backlog}
                for item in items:
                    hours.setdefault(item.hour, []).append(item)
                    if self._is_hour_open(item.hour):
                        repeat_until_s[item.hour] = start_s + _OPEN_MINUTE_DURATION_S
                is_many = len(hours) > _MAX_INLINE_HOUR_COUNT
                queued_hours = {hour: hours.pop(hour) for hour in list(hours) if is_many and hour not in repeat_until_s}
                self._get_hour_queue(peer).add_hours(queued_hours, is_complete=is_new_instance)
                offered = {(item.hour, item.edge, item.run_id): item for item in items if item.hour in hours}
                for hour in sorted(hours, reverse=True):
                    await self._copy_hour(peer, hour, hours[hour])
                if not response.has_backlog:
                    repeat_until_s = {hour: time_s for hour, time_s in repeat_until_s.items() if time_s > start_s}
                pause_s = min(_COPY_PAUSE_FACTOR * (time.monotonic() - start_s), _OPEN_MINUTE_DURATION_S)
                incident_id = await self._copy_incidents(peer, incident_id)
                progress.read_at_s = poll_start_s
            except DpsplitError:  # the watch of servers reports a peer's outage
                progress.is_reachable = False
            progress.settled_at_s = poll_start_s
            self._signal_progress()
            await asyncio.sleep(min(pause_s, _POLL_INTERVAL_S))
            await wait_with_timeout(progress.is_queried.wait(), pause_s + _PEER_INTERVAL_S)

    async def _call_peer(
        self,
        peer: Endpoint,
        method: Method[RequestT, ResponseT],
        request: RequestT,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> ResponseT:
        """A failure long after the timeout shows a pause of this process, and says nothing of the peer."""
        start_s = time.monotonic()
        try:
            return await self._runtime.client.call_method(peer, method, request, timeout_s=timeout_s)
        except UnavailableError:
            if time.monotonic() < start_s + timeout_s + _TIMEOUT_MARGIN_S:
                raise
        return await self._runtime.client.call_method(peer, method, request, timeout_s=timeout_s)

    async def _fetch_reports(self, peer: Endpoint, items: list[Coverage]) -> list[Coverage]:
        """Store the reports of `items` that the edges or the peer still have, and return the items that lack others.

        Unlike copied sums, which merge by their maximum, reports add exactly to those that are here.
        """
        state = self._thread.state

        async def find_lacking_items() -> list[Coverage]:
            current_items = [item for item in items if item.hour >= state.get_min_hour()]
            find_items = functools.partial(count_copies.find_lacking_coverage, state.connection, current_items)
            return await self._thread.run_function(find_items)

        if not (items := await find_lacking_items()):
            return []
        edges = [self._edges[name] for name in {item.edge for item in items} & self._edges.keys()]
        await self._wait_for_servers(edges, time.monotonic())
        if not (items := await find_lacking_items()):  # the peer has merely stored them first
            return []
        await self._wait_for_servers(self._edges.values(), time.monotonic())
        while items := await find_lacking_items():
            run_ids = [item.run_id for item in sorted(items, key=lambda item: item.hour)[-_MAX_RELAYED_RUN_COUNT:]]
            numbers = await self._thread.run_function(functools.partial(state.read_run_numbers, run_ids))
            reports = []
            with contextlib.suppress(DpsplitError):  # the hours are then copied as sums
                reports = await self._call_peer(peer, READ_RELAYED_REPORTS, numbers)
            if get_partition(peer) != state.partition:
                reports = await asyncio.to_thread(self._select_own_cameras, reports)
            for _, report in reports:
                if report.publisher_id != self.publisher_id:
                    report.publisher_id = 0
            batches = [
                self._submit_reports(edge_name, [report for _, report in group])
                for edge_name, group in itertools.groupby(reports, lambda item: item[0])
            ]
            await asyncio.gather(*batches)
            if await self._thread.run_function(functools.partial(state.read_run_numbers, run_ids)) == numbers:
                break
        return items

    def _select_own_cameras(self, reports: list[tuple[str, NumberedReport]]) -> list[tuple[str, NumberedReport]]:
        """The replicas of the peer's larger partition publish these reports."""
        partition = self._thread.state.partition
        return [
            (name, structs.replace(item, content=select_partition(item.content, partition), should_publish=False))
            for name, item in reports
        ]

    def _get_hour_queue(self, peer: Endpoint) -> HourQueue:
        self._peers.setdefault(peer.name, _ReadProgress())
        return self._hour_queues.setdefault(peer.name, HourQueue(peer.name))

    async def _copy_lacking_hour(self, peer: Endpoint, hour: int, items: list[Coverage]) -> None:
        state = self._thread.state
        async with self._hour_lock:
            lacking_items = await self._thread.run_function(
                lambda: count_copies.find_lacking_coverage(state.connection, items)
            )
            if lacking_items and hour >= state.get_min_hour():
                await self._copy_hour(peer, hour, items)

    async def _copy_hour(self, peer: Endpoint, hour: int, items: list[Coverage]) -> None:
        read_page = functools.partial(self._call_peer, peer, READ_HOUR, timeout_s=_PAGE_TIMEOUT_S)
        async for page in fetch_hour(read_page, hour, items, self._thread.state.partition):
            await self.merge_hour(page)

    async def _copy_incidents(self, peer: Endpoint, after_id: int) -> int:
        """Copy one page, so that a long list does not delay the start. Return the identifier to continue from."""
        page = await self._call_peer(peer, READ_INCIDENTS, after_id)
        if not page.incidents:
            return after_id
        await self.merge_hour(page)
        return page.incidents[-1].incident_id

    async def merge_hour(self, page: HourPage) -> None:
        await self._thread.run_transaction(lambda _: self._thread.state.merge_hour(page))

    def _is_hour_open(self, hour: int) -> bool:
        return 3600 * (hour + 1) > self._thread.state.get_time_s() - _OPEN_MINUTE_DURATION_S

    def _is_peer(self, endpoint: Endpoint) -> bool:
        is_other_service = endpoint.role is Role.FEED and endpoint.name != self._runtime.name
        return is_other_service and get_partition(endpoint).contains(self._thread.state.partition)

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
