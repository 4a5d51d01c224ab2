"""Takes from the other feed services what this one has missed of the cameras: in an outage, or from a cut-off edge."""

import asyncio
import math
import time
from collections.abc import Callable, Iterable

from msgspec import Struct

from dpsplit.common.errors import DpsplitError
from dpsplit.common.tasks import run_concurrently, run_for_each, wait_with_timeout
from dpsplit.configuration.endpoints import Endpoint, get_partition
from dpsplit.counts.feed.cameras import CameraCopy
from dpsplit.counts.feed.state_thread import StateThread
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import Name
from dpsplit.protocol.method import Method
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition
from dpsplit.transport.runtime import Runtime

_POLL_INTERVAL_S = 1
_EDGE_TIMEOUT_S = 3
_STATE_POLL_INTERVAL_S, _MAX_STATE_POLL_COUNT = 0.1, 70


class CameraCopiesRequest(Struct, frozen=True):
    edge_names: list[Name] | None = None  # None selects all cameras
    partition: Partition = ALL_CAMERAS


class CameraCopiesResponse(Struct):
    copies: dict[Name, CameraCopy]
    is_resuming: bool  # the service has missed time as well


READ_CAMERAS = Method(
    "read_cameras",
    CameraCopiesRequest,
    CameraCopiesResponse,
    [Role.FEED],
    max_request_bytes=2**16,
    max_response_bytes=2**27,
)


class CameraCopies:
    def __init__(self, runtime: Runtime, thread: StateThread, list_edge_names: Callable[[], Iterable[str]]) -> None:
        self._runtime, self._thread, self._list_edge_names = runtime, thread, list_edge_names
        self._started_at_s = time.monotonic()
        self._report_times_s: dict[str, tuple[float, float]] = {}  # by edge: the first and last of its latest series
        self._failed_peers: set[str] = set()
        self._copied_resumptions_s: dict[str, float] = {}  # by peer: `resumed_at_s` at the last copy of all cameras

    def record_report(self, edge_name: str) -> None:
        first_s, last_s = self._report_times_s.get(edge_name, (0, -math.inf))
        now_s = time.monotonic()
        self._report_times_s[edge_name] = first_s if now_s < last_s + _EDGE_TIMEOUT_S else now_s, now_s

    def list_silent_edges(self, min_duration_s: float = _EDGE_TIMEOUT_S) -> list[str]:
        """Return the edges that have sent no liveness report for `min_duration_s`."""
        min_time_s, default_times_s = time.monotonic() - min_duration_s, (0, self._started_at_s)
        names = self._list_edge_names()
        return [name for name in names if self._report_times_s.get(name, default_times_s)[1] < min_time_s]

    def has_reported_for(self, edge_name: str, duration_s: float) -> bool:
        first_s, last_s = self._report_times_s.get(edge_name, (0, 0))
        return last_s - first_s > duration_s and time.monotonic() < last_s + _EDGE_TIMEOUT_S

    def may_be_outdated(self) -> bool:
        return bool(self._failed_peers and self.list_silent_edges())

    async def read_cameras(self, caller: Identity, request: CameraCopiesRequest) -> CameraCopiesResponse:
        table, now_s = self._thread.state.table, self._thread.state.get_time_s()
        copies = await self._thread.run_function(lambda: table.copy_cameras(request.edge_names, now_s))
        copies = {device_id: item for device_id, item in copies.items() if request.partition.has_device(device_id)}
        return CameraCopiesResponse(copies, table.is_resuming(now_s))

    async def wait_until_current(self) -> None:
        """After a start or a pause, give the peers and the edges some seconds to supply what was missed."""
        peers = filter(self._needs_all_cameras, self._runtime.fleet.get_endpoints(Role.FEED))
        await wait_with_timeout(run_concurrently(*map(self._copy_cameras, peers)), _POLL_INTERVAL_S)
        for _ in range(_MAX_STATE_POLL_COUNT):
            if not self._thread.state.table.has_unconfirmed_silence(self._thread.state.get_time_s()):
                return
            await asyncio.sleep(_STATE_POLL_INTERVAL_S)

    async def run_forever(self) -> None:
        await run_for_each(self._runtime.fleet.get_endpoints(Role.FEED), self._follow_peer)

    async def _follow_peer(self, peer: Endpoint) -> None:
        try:
            while self._is_peer(peer):
                if self._needs_all_cameras(peer) or self.list_silent_edges():
                    await self._copy_cameras(peer)
                await asyncio.sleep(_POLL_INTERVAL_S)
        finally:
            self._failed_peers.discard(peer.name)

    def _is_peer(self, service: Endpoint) -> bool:
        return service.name != self._runtime.name and get_partition(service).contains(self._thread.state.partition)

    def _needs_all_cameras(self, peer: Endpoint) -> bool:
        state = self._thread.state
        is_copied = self._copied_resumptions_s.get(peer.name) == state.table.resumed_at_s
        return self._is_peer(peer) and not is_copied and state.table.is_resuming(state.get_time_s())

    async def _copy_cameras(self, peer: Endpoint) -> None:
        """A peer that has missed time as well supplies only the cameras that are unknown here."""
        state, needs_all = self._thread.state, self._needs_all_cameras(peer)
        table, request = (
            state.table,
            CameraCopiesRequest(None if needs_all else self.list_silent_edges(), state.partition),
        )
        resumed_at_s = table.resumed_at_s
        try:
            response = await self._runtime.client.call_method(peer, READ_CAMERAS, request)
        except DpsplitError:  # the watch of servers reports a peer's outage
            self._failed_peers.add(peer.name)
            return

        def merge_cameras() -> None:
            copies = response.copies
            if needs_all and response.is_resuming:
                known_ids = {name for name, camera in table.cameras.items() if camera.record.summary_time_s}
                copies = {name: copies[name] for name in copies.keys() - known_ids}
            table.merge_cameras(copies, state.get_time_s(), has_missed_time=needs_all)

        await self._thread.run_function(merge_cameras)
        self._failed_peers.discard(peer.name)
        if needs_all:
            self._copied_resumptions_s[peer.name] = resumed_at_s
