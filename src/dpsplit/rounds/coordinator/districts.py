"""The leader's connection to the edges: it announces rounds, and learns who is online and who has uploaded."""

import asyncio
import collections
import contextlib
import logging
import math
import time
from dataclasses import dataclass, field

from dpsplit.common.errors import DpsplitError
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.privacy.aggregation.masking import VerifiedRound
from dpsplit.protocol.edge_messages import LIST_EDGES, EdgeListing
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.round_messages import (
    MAX_ROUND_DEVICE_COUNT,
    MAX_VERIFIER_SHARE_COUNT,
    SYNC_EDGE,
    RoundAnnouncement,
    SyncEdgeRequest,
)
from dpsplit.rounds.coordinator.planning import compute_poll_interval
from dpsplit.rounds.coordinator.upload_table import UploadTable
from dpsplit.transport.edge_list import merge_edges
from dpsplit.transport.rpc_client import ReplicaClient
from dpsplit.transport.runtime import Runtime

_EDGE_LIST_INTERVAL_S = 3
# A large district lists its devices only this often, and at least ten times per round interval.
_DEVICE_LIST_INTERVAL_S = 10
_LARGE_DISTRICT_DEVICE_COUNT = 1000

_logger = logging.getLogger(__name__)


@dataclass
class _Cursor:
    """How much of a round an edge and the leader have exchanged since the edge chose `epoch`."""

    epoch: bytes = b""
    invited_count: int = 0
    header_count: int = 0


@dataclass
class OpenRound:
    """What the leader knows of the open round. `closes_at_s` is on the monotonic clock; `invited_ids` only grows."""

    round: VerifiedRound
    closes_at_s: float
    invited_ids: list[str]
    table: UploadTable = field(default_factory=UploadTable)
    cursors: dict[str, _Cursor] = field(default_factory=dict)
    uploads_lost_at_s: float = -math.inf

    @property
    def remaining_s(self) -> float:
        return max(0.0, self.closes_at_s - time.monotonic())

    def remove_edge(self, edge_name: str) -> None:
        """Assume that the edge has lost its uploads. If it has not, it lists them all again."""
        if self.cursors.pop(edge_name, _Cursor()).header_count:
            self.uploads_lost_at_s = time.monotonic()
        self.table.remove_edge(edge_name)


class Districts:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self.edges: dict[str, Endpoint] = {}
        self._expected_names: set[str] = set()
        self._failed_names: set[str] = set()
        self._locks: dict[str, asyncio.Lock] = collections.defaultdict(asyncio.Lock)
        self._change_events: dict[str, asyncio.Event] = collections.defaultdict(asyncio.Event)
        self._online_ids: dict[str, list[str]] = {}  # has the edges that answered their last call
        self._update_limits: dict[str, dict[str, int]] = {}
        self._listed_at_s: dict[str, float] = {}  # when each edge last listed its devices
        self.max_update_cost = runtime.configuration.privacy.build_profile().max_update_cost
        self._latest_version = 0
        self._round_number = 0
        self._open_round: OpenRound | None = None

    def list_unreachable_edges(self) -> list[str]:
        return sorted(self._failed_names & self._expected_names)

    def has_called_every_edge(self) -> bool:
        return self._expected_names <= self._online_ids.keys() | self._failed_names

    def has_large_district(self, payer_count: int) -> bool:
        """Return whether one edge alone has `payer_count` devices without a limit. This visits no device."""
        return any(len(ids) - len(self._update_limits[name]) >= payer_count for name, ids in self._online_ids.items())

    def get_update_limits(self, selected_ids: set[str] | None = None) -> dict[str, int]:
        """Return the most that each online device, or each of `selected_ids`, would pay for an upload."""
        return {
            device_id: self._update_limits[edge_name].get(device_id, self.max_update_cost)
            for edge_name, device_ids in self._online_ids.items()
            for device_id in (device_ids if selected_ids is None else selected_ids.intersection(device_ids))
        }

    def announce_state(self, latest_version: int, round_number: int, open_round: OpenRound | None) -> None:
        """Tell the edges at once. Without `open_round`, they discard the uploads of `round_number`."""
        if (latest_version, round_number) != (self._latest_version, self._round_number) or (
            open_round is not self._open_round
        ):
            self._latest_version, self._round_number, self._open_round = latest_version, round_number, open_round
            for event in self._change_events.values():
                event.set()

    async def follow_edges(self) -> None:
        """Follow the configured edges, and those that announce themselves to the accountants."""
        listings = list[EdgeListing]()
        accountants = ReplicaClient(self._runtime.client, self._runtime.fleet.primary_accountants)
        async with asyncio.TaskGroup() as task_group:
            while True:
                edges = {
                    edge.name: edge for edge in merge_edges(self._runtime.fleet.get_endpoints(Role.EDGE), listings)
                }
                for name in edges.keys() - self.edges.keys():
                    task_group.create_task(self._follow_edge(name))
                self.edges |= edges
                self._expected_names = set(edges)
                await asyncio.sleep(_EDGE_LIST_INTERVAL_S)
                with contextlib.suppress(DpsplitError):
                    listings = await accountants.call_method(LIST_EDGES, Empty())

    async def sync_reachable_edges(self) -> None:
        """On return, the open round's table has every upload that a reachable edge held at the call."""

        async def sync_if_reachable(edge: Endpoint) -> None:
            async with self._locks[edge.name]:
                if edge.name in self._online_ids:
                    await self._sync_edge(edge)

        await asyncio.gather(
            *(sync_if_reachable(edge) for edge in self.edges.values() if edge.name in self._online_ids)
        )

    async def _follow_edge(self, name: str) -> None:
        change_event = self._change_events[name]
        while True:
            change_event.clear()
            async with self._locks[name]:
                if name in self._expected_names or name in self._online_ids:
                    await self._sync_edge(self.edges[name])
            await wait_with_timeout(
                change_event.wait(), compute_poll_interval(self._runtime.configuration.rounds.interval_s)
            )

    async def _sync_edge(self, edge: Endpoint) -> None:
        for _ in range(MAX_ROUND_DEVICE_COUNT // MAX_VERIFIER_SHARE_COUNT):
            if await self._fetch_uploads(edge) < MAX_VERIFIER_SHARE_COUNT:
                return

    def _is_device_list_recent(self, edge_name: str) -> bool:
        if len(self._online_ids.get(edge_name, ())) < _LARGE_DISTRICT_DEVICE_COUNT:
            return False
        interval_s = min(_DEVICE_LIST_INTERVAL_S, self._runtime.configuration.rounds.interval_s / 10)
        return time.monotonic() < self._listed_at_s[edge_name] + interval_s

    async def _fetch_uploads(self, edge: Endpoint) -> int:
        """Exchange state with `edge` once, and return the number of uploads that it listed."""
        open_round = self._open_round
        cursor = open_round.cursors.setdefault(edge.name, _Cursor()) if open_round else _Cursor()
        request = SyncEdgeRequest(
            self._latest_version,
            self._round_number,
            RoundAnnouncement(open_round.round.signed_parameters, open_round.remaining_s) if open_round else None,
            cursor.epoch,
            open_round.invited_ids[cursor.invited_count :] if open_round else [],
            cursor.header_count,
            self.max_update_cost,
            self._is_device_list_recent(edge.name),
        )
        try:
            response = await self._runtime.client.call_method(edge, SYNC_EDGE, request)
        except DpsplitError as error:
            self._failed_names.add(edge.name)
            if self._online_ids.pop(edge.name, None) is not None:
                _logger.warning("%s", error)
            if open_round:
                open_round.remove_edge(edge.name)
            return 0
        self._failed_names.discard(edge.name)
        if not request.omits_devices:
            self._online_ids[edge.name], self._update_limits[edge.name] = response.online_ids, response.update_limits
            self._listed_at_s[edge.name] = time.monotonic()
        if open_round is None or open_round.cursors.get(edge.name) is not cursor:
            return 0
        if cursor.epoch and cursor.epoch != response.edge_epoch:
            open_round.remove_edge(edge.name)
            self._change_events[edge.name].set()
            return 0
        cursor.epoch = response.edge_epoch
        cursor.invited_count += len(request.invited_ids)
        cursor.header_count += len(response.uploads)
        open_round.table.add_uploads(edge.name, response.uploads, response.rejected_ids)
        return len(response.uploads)
