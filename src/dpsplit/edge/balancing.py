"""An edge announces its load, learns that of the others, and advertises both to its devices.

The listings travel between edges through the accountants, at a rate that no number of devices or moves changes.
"""

import asyncio
import collections
import contextlib
import logging
import math
import random
import time

from msgspec.structs import replace

from dpsplit.common.errors import DpsplitError
from dpsplit.common.tasks import run_concurrently, run_for_each, sleep_until_tick
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.edge.host_limit import HostLimit
from dpsplit.edge.model_cache import ModelCache
from dpsplit.edge.move_planner import LoadLimit, MovePlanner, MoveReason, WorkerLoad
from dpsplit.edge.stall_limit import StallLimit
from dpsplit.edge.worker_pool import REPORT_INTERVAL_S, WorkerPool
from dpsplit.edge.worker_state import WorkerState
from dpsplit.protocol.edge_messages import ANNOUNCE_EDGE, LIST_EDGES, LISTING_LIFETIME_S, EdgeListing
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import Empty
from dpsplit.transport.edge_list import merge_edges
from dpsplit.transport.rpc_server import Handlers
from dpsplit.transport.runtime import Runtime

_ANNOUNCEMENT_INTERVAL_S = 0.5
# An edge whose listing is older has missed several announcements, and is offered to no device.
_MAX_OFFER_AGE_S = 3.0
_EXCESS_ANNOUNCEMENT_INTERVAL_S = 0.2
# A reply lists every edge, so the intervals grow until an accountant gets at most about this many calls a second from
# all edges, and as many again from those with an excess.
_MAX_ANNOUNCEMENT_RATE = 200
_PLAN_DELAY_S = 0.03  # from the request for the workers' reports, which the plan then uses
_POLL_INTERVAL_S = 0.5
_LOG_INTERVAL_S = 10.0
# How long a stopping edge waits for its devices to leave, without and with spare capacity elsewhere.
_MIN_HANDOVER_S = 1.0
_MAX_HANDOVER_S = 5.0
# The fraction of the round interval within which devices must load a version.
_MAX_STALENESS_FRACTION = 0.3
# What fewer devices state shows their own links, and not the edge.
_MIN_STATEMENT_COUNT = 10
_MIN_MEAN_STATEMENT_COUNT = 200  # one device without a link then adds half a point to the mean

_logger = logging.getLogger(__name__)


class Balancer:
    def __init__(self, runtime: Runtime, pool: WorkerPool, models: ModelCache) -> None:
        self._runtime = runtime
        self._pool = pool
        self._models = models
        self._peers: dict[str, tuple[float, EdgeListing]] = {}  # by name, with the time of the announcement
        self._load_limit = LoadLimit()
        self._host_limit = HostLimit()
        self._stall_limit = StallLimit()
        self.planner = MovePlanner()
        self._is_stopping = False
        self.handlers: Handlers = {LIST_EDGES: self._list_edges}

    async def run_forever(self) -> None:
        accountants = self._runtime.fleet.primary_accountants
        await run_concurrently(
            self._move_devices(),
            self._log_moves(),
            self._follow_peer_versions(),
            run_for_each(accountants, self._announce_edge),
        )

    def is_outdated(self) -> bool:
        """Return whether devices are better served elsewhere. An outage of the control plane is no such reason."""
        version = self._models.latest_version
        if not version:
            return True
        min_time_s = time.monotonic() - LISTING_LIFETIME_S
        is_behind = any(peer.latest_version > version and time_s > min_time_s for time_s, peer in self._peers.values())
        max_age_s = _MAX_STALENESS_FRACTION * self._runtime.configuration.rounds.interval_s
        return is_behind and self._models.dependency.is_stale(max_age_s)

    def compute_spare_frame_rate(self) -> int:
        workers = [] if self._is_stopping or self.is_outdated() else self._pool.list_serving_workers()
        spare_rate = sum(worker.spare_frame_rate for worker in workers if not worker.is_unreachable)
        frame_rate = sum(worker.planned_frame_rate for worker in workers)
        max_frame_rate = sum(worker.report.max_frame_rate for worker in workers)
        now_s = time.monotonic()
        spare_rate = min(spare_rate, max(0.0, self._find_host_spare_rate(frame_rate)[0]))
        return int(min(spare_rate, self._load_limit.compute_max_spare_rate(frame_rate, max_frame_rate, now_s)))

    async def hand_over_devices(self) -> None:
        """Ask every device to leave, and return once all have. The wait is short if no other edge offers capacity."""
        self._is_stopping = True
        start_s = time.monotonic()
        self._pool.announce_stop()
        min_duration_s = _MIN_HANDOVER_S if len(self._runtime.fleet.get_endpoints(Role.EDGE)) > 1 else 0
        while time.monotonic() - start_s < (_MAX_HANDOVER_S if self._sum_spare_rates_of_peers() else min_duration_s):
            reports = [worker.report for worker in self._pool.list_serving_workers()]
            if not any(report.active_session_count or report.idle_reasons for report in reports):
                return
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _list_edges(self, caller: Identity, request: Empty) -> list[EdgeListing]:
        """A device asks when it is offered an edge that the fleet statement lacks."""
        return self._list_peers()

    def _sum_spare_rates_of_peers(self) -> int:
        return sum(peer.spare_frame_rate for peer in self._list_peers())

    def _list_peers(self, max_age_s: float = LISTING_LIFETIME_S) -> list[EdgeListing]:
        now_s = time.monotonic()
        return [
            replace(peer, age_ms=round((now_s - announced_at_s) * 1000))
            for announced_at_s, peer in self._peers.values()
            if now_s < announced_at_s + max_age_s
        ]

    def _find_host_spare_rate(self, frame_rate: float) -> tuple[float, MoveReason]:
        return min(
            (self._host_limit.compute_spare_frame_rate(frame_rate, time.monotonic()), MoveReason.HOST_LIMIT),
            (self._stall_limit.compute_spare_frame_rate(frame_rate), MoveReason.SLOW_WORKER),
        )

    def _find_spare_rates(self, workers: list[WorkerState]) -> list[tuple[float, MoveReason]]:
        """Return each worker's spare frames/s, and the reason in case that is negative.

        All of an outdated edge's load is an excess. The workers share an excess of the host by their load.
        """
        reports = [worker.report for worker in workers]
        if self.is_outdated():
            return [(-report.frame_rate, MoveReason.OUTDATED_MODEL) for report in reports]
        frame_rate = sum(report.frame_rate for report in reports)
        host_rate, host_reason = self._find_host_spare_rate(frame_rate)
        rates = []
        for report in reports:
            if host_rate < 0 and host_rate * report.frame_rate / frame_rate < report.spare_frame_rate:
                rates.append((host_rate * report.frame_rate / frame_rate, host_reason))
            else:
                rates.append((report.spare_frame_rate, MoveReason.SLOW_WORKER if report.slowness else MoveReason.LOAD))
        return rates

    def _build_listing(self) -> EdgeListing:
        endpoint = self._runtime.endpoint
        workers = self._pool.list_serving_workers()
        reports = [worker.report for worker in workers]
        statement_count = sum(report.active_session_count for report in reports)
        late_percent_sum = sum(report.late_percent * report.active_session_count for report in reports)
        mean_late_percent = sum(report.late_percent_sum for report in reports) / max(1, statement_count)
        return EdgeListing(
            endpoint.name,
            endpoint.host,
            endpoint.port,
            spare_frame_rate=self.compute_spare_frame_rate(),
            latest_version=self._models.latest_version,
            frame_rate=round(sum(report.frame_rate for report in reports)),
            max_frame_rate=round(sum(report.max_frame_rate for report in reports)),
            excess_frame_rate=math.ceil(sum(max(0.0, -rate) for rate, _ in self._find_spare_rates(workers))),
            late_percent=late_percent_sum // statement_count if statement_count >= _MIN_STATEMENT_COUNT else 0,
            mean_late_percent=mean_late_percent if statement_count >= _MIN_MEAN_STATEMENT_COUNT else 0.0,
            guest_count=sum(report.other_district_session_count for report in reports),
            stall_percent=self._stall_limit.stall_percent,
        )

    async def _announce_edge(self, accountant: Endpoint) -> None:
        while True:
            listing = self._build_listing()
            with contextlib.suppress(DpsplitError):  # the polling of the policy reports an outage
                self._store_listings(await self._runtime.client.call_method(accountant, ANNOUNCE_EDGE, listing))
            # The calls to different accountants drift apart, so the newest listing at any of them is more recent.
            await asyncio.sleep(self._compute_announcement_interval_s(listing) * random.uniform(0.8, 1.2))

    def _compute_announcement_interval_s(self, own: EdgeListing) -> float:
        if not own.excess_frame_rate:
            return max(_ANNOUNCEMENT_INTERVAL_S, len(self._peers) / _MAX_ANNOUNCEMENT_RATE)
        excess_count = sum(peer.excess_frame_rate > 0 for _, peer in self._peers.values())
        return max(_EXCESS_ANNOUNCEMENT_INTERVAL_S, excess_count / _MAX_ANNOUNCEMENT_RATE)

    def _store_listings(self, listings: list[EdgeListing]) -> None:
        now_s = time.monotonic()
        for peer in listings:
            announced_at_s = now_s - peer.age_ms / 1000
            if peer.name not in self._peers or announced_at_s > self._peers[peer.name][0]:
                self._peers[peer.name] = announced_at_s, peer
        self._peers.pop(self._runtime.name, None)

    async def _follow_peer_versions(self) -> None:
        """An outdated edge moves its devices, so that they join rounds too. If they do not fit, it loads the model."""
        previous_error = ""
        while True:
            await sleep_until_tick(_POLL_INTERVAL_S)
            frame_rate = sum(worker.report.frame_rate for worker in self._pool.list_serving_workers())
            if not self.is_outdated() or self._sum_spare_rates_of_peers() > frame_rate:
                continue
            peers = {
                peer.name: peer for peer in self._list_peers() if peer.latest_version > self._models.latest_version
            }
            edges = merge_edges(self._runtime.fleet.get_endpoints(Role.EDGE), peers.values())
            if edges := [edge for edge in edges if edge.name in peers]:
                try:
                    await self._models.load_from_peer(random.choice(edges))
                except DpsplitError as error:
                    if str(error) != previous_error:
                        _logger.warning("cannot load the serving model from another edge: %s", error)
                    previous_error = str(error)

    async def _log_moves(self) -> None:
        while True:
            earlier_counts = collections.Counter(self.planner.request_counts)
            await sleep_until_tick(_LOG_INTERVAL_S)
            if counts := collections.Counter(self.planner.request_counts) - earlier_counts:
                own = self._build_listing()
                _logger.info(
                    "devices asked to move in the last %g s, by reason: %s; the load is now %d of %d frames/s",
                    _LOG_INTERVAL_S,
                    dict(counts),
                    own.frame_rate,
                    own.max_frame_rate,
                )

    async def _move_devices(self) -> None:
        planner = self.planner
        while True:
            await sleep_until_tick(REPORT_INTERVAL_S)
            await asyncio.sleep(_PLAN_DELAY_S)
            workers = self._pool.list_serving_workers()
            loads = [
                WorkerLoad(rate, worker.primary_placements, reason)
                for worker, (rate, reason) in zip(workers, self._find_spare_rates(workers), strict=True)
            ]
            own = self._build_listing()
            peers = self._list_peers(_MAX_OFFER_AGE_S)
            self._load_limit.observe_listings(own, peers, time.monotonic())
            self._host_limit.observe_listings(own, peers, time.monotonic())
            self._stall_limit.observe_latencies(
                self._pool.statistics.latency_counts,
                time.monotonic(),
                is_overloaded=any(worker.report.spare_frame_rate < 0 for worker in workers),
            )
            self._stall_limit.observe_listings(peers)
            for worker, command in zip(workers, planner.plan_moves(own, peers, loads, time.monotonic()), strict=True):
                worker.client.send_command(command)
