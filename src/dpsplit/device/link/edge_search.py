"""Finds an edge that answers, at a cost that depends neither on the number of edges nor on how slow they are.

A search probes one edge after another by asking for its call key, which leaves no state on that edge. Probes overlap,
so a silent edge delays the next by one interval. Only an edge that has answered is asked for a session, and one at a
time, so a link that returns gets one handshake per device, and slow edges slow the search down.
journal/edge-search.md has the measurements.
"""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from typing import Any, TypeVar

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.protocol.datagrams import compute_edge_key
from dpsplit.protocol.edge_messages import LIST_EDGES, EdgeListing
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import GET_CALL_KEY, Empty
from dpsplit.transport.edge_list import merge_edges
from dpsplit.transport.rpc_client import ReplicaClient
from dpsplit.transport.runtime import Runtime

_PROBE_TIMEOUT_S = 2.5
# A further probe cancels the oldest one. That bounds the retransmissions, of which each probe has at most one a second.
_MAX_PROBE_COUNT = 8
_HOME_PROBE_TIMEOUT_S = 0.5
_LIST_TIMEOUT_S = 1.0
# The mean time between a device's calls to the accountants for the list of edges. Devices grow with the edges, so a
# fleet without any edge makes about as many of these TLS calls per second as a district has devices, divided by this.
_LIST_INTERVAL_S_PER_EDGE = 2.0
# An edge that has failed, or has asked the device to leave, comes last for this long.
_FAILURE_MEMORY_S = 120.0

_ResultT = TypeVar("_ResultT")
# Opens a session with the edge, and returns the function that starts it, or None after a failure.
OpenSession = Callable[[Endpoint], Coroutine[Any, Any, Callable[[], None] | None]]


def rank_edges(edges: Sequence[Endpoint], *, preferred_keys: Sequence[int]) -> list[Endpoint]:
    """Return the preferred edges, then the others in a random order, which spreads a district evenly over them."""
    ranks = {key: index for index, key in reversed(list(enumerate(preferred_keys)))}
    return sorted(edges, key=lambda edge: ranks.get(compute_edge_key(edge.name), len(preferred_keys) + random.random()))


class EdgeDirectory:
    """The edges that a device knows, and when each last failed it."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._listings: list[EdgeListing] = []  # they name the edges that the fleet statement lacks
        self._failure_times_s: dict[str, float] = {}

    def record_failure(self, edge: Endpoint) -> None:
        self._failure_times_s[edge.name] = time.monotonic()

    def record_success(self, edge: Endpoint) -> None:
        self._failure_times_s.pop(edge.name, None)

    def find_edge(self, edge_key: int) -> Endpoint | None:
        return next((edge for edge in self._list_edges() if compute_edge_key(edge.name) == edge_key), None)

    def list_candidates(self, *, preferred_keys: Sequence[int], excluded_names: Sequence[str]) -> list[Endpoint]:
        """Those that failed recently come last."""
        edges = [edge for edge in self._list_edges() if edge.name not in excluded_names]
        oldest_s = time.monotonic() - _FAILURE_MEMORY_S
        return sorted(
            rank_edges(edges, preferred_keys=preferred_keys),
            key=lambda edge: max(self._failure_times_s.get(edge.name, oldest_s), oldest_s),
        )

    async def fetch_listings_from_edge(self, edge: Endpoint) -> None:
        with contextlib.suppress(DpsplitError):
            call_method = self._runtime.client.call_method
            self._listings = await call_method(edge, LIST_EDGES, Empty(), timeout_s=_LIST_TIMEOUT_S)

    async def follow_accountants(self) -> None:
        """Run while no known edge answers, since all of them may have been replaced."""
        while True:
            await asyncio.sleep(_LIST_INTERVAL_S_PER_EDGE * len(self._list_edges()) * random.uniform(0.5, 1.5))
            accountants = ReplicaClient(self._runtime.client, self._runtime.fleet.primary_accountants)
            with contextlib.suppress(DpsplitError):
                self._listings = await accountants.call_method(LIST_EDGES, Empty(), timeout_s=_LIST_TIMEOUT_S)

    def _list_edges(self) -> list[Endpoint]:
        return merge_edges(self._runtime.fleet.get_endpoints(Role.EDGE), self._listings)


class EdgeSearch:
    """One search, which ends with the first session that opens."""

    def __init__(
        self,
        runtime: Runtime,
        directory: EdgeDirectory,
        *,
        open_session: OpenSession,
        on_failure: Callable[[Endpoint, DpsplitError], None],
        home_edge: Endpoint | None,
    ) -> None:
        """`home_edge` is probed again at the first answer of another edge, which shows that the device's link works."""
        self._runtime = runtime
        self._directory = directory
        self._open_session = open_session
        self._on_failure = on_failure
        self._home_edge = home_edge
        self._task_group = asyncio.TaskGroup()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._probes: dict[Endpoint, asyncio.Task[None]] = {}  # those without an answer, the oldest first
        self._attempt_lock = asyncio.Lock()

    async def run_passes(
        self,
        list_candidates: Callable[[], Awaitable[list[Endpoint]]],
        *,
        intervals_s: Iterator[float],
        delays_s: Iterator[float],
    ) -> None:
        """Return once a session has started. `intervals_s` separate the probes, and `delays_s` the passes."""

        async def start_probes() -> None:
            for delay_s in delays_s:
                for edge in await list_candidates():
                    async with self._attempt_lock:
                        if edge in self._probes:
                            continue
                    if len(self._probes) == _MAX_PROBE_COUNT:
                        self._probes.pop(next(iter(self._probes))).cancel()
                    self._probes[edge] = self._start_task(self._try_edge(edge))
                    await asyncio.wait([self._probes[edge]], timeout=next(intervals_s))
                await asyncio.sleep(delay_s)

        async with self._task_group:
            self._start_task(start_probes())

    def _start_task(self, coroutine: Coroutine[Any, Any, _ResultT]) -> asyncio.Task[_ResultT]:
        task = self._task_group.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _probe_edge(self, edge: Endpoint) -> bool:
        """A probe counts as a failure until a session opens, so a search that is restarted tries other edges first."""
        self._directory.record_failure(edge)
        try:
            await self._runtime.client.call_method(edge, GET_CALL_KEY, Empty(), timeout_s=_PROBE_TIMEOUT_S)
        except DpsplitError as error:
            self._on_failure(edge, error)
            return False
        return True

    async def _try_edge(self, edge: Endpoint) -> None:
        has_answered = await self._probe_edge(edge)
        del self._probes[edge]
        if not has_answered:
            return
        async with self._attempt_lock:
            home_edge = self._home_edge
            self._home_edge = None
            if home_edge and home_edge != edge:
                home_probe = self._start_task(self._probe_edge(home_edge))
                await asyncio.wait([home_probe], timeout=_HOME_PROBE_TIMEOUT_S)
                if home_probe.done() and home_probe.result():
                    await self._attempt_session(home_edge)
            await self._attempt_session(edge)

    async def _attempt_session(self, edge: Endpoint) -> None:
        start_session = await self._open_session(edge)
        if start_session:
            for task in self._tasks:
                task.cancel()
            start_session()
            await asyncio.sleep(0)  # this task is cancelled too
