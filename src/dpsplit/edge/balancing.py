"""An edge announces its spare capacity, learns that of the others, and asks devices to move there.

A device may also move to another worker of the same edge, such as one that has just been replaced.
"""

import asyncio
import contextlib
import logging
import math
import random
import time

from dpsplit.clients.edge_list import merge_edges
from dpsplit.common.errors import DpsplitError
from dpsplit.common.tasks import run_concurrently, run_for_each
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.edge.model_cache import ModelCache
from dpsplit.edge.worker_messages import RequestMoves
from dpsplit.edge.worker_pool import WorkerPool
from dpsplit.protocol.edge_messages import ANNOUNCE_EDGE, LISTING_LIFETIME_S, EdgeListing
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime

_ANNOUNCEMENT_INTERVAL_S = 1.0
_MOVE_INTERVAL_S = 0.5
_MIN_HANDOVER_S, _MAX_HANDOVER_S = 1.0, 5.0
# Of an outdated edge's devices at a time. Each asks an accountant for the list of edges.
_OUTDATED_MOVE_FRACTION = 0.25
# Each step of moves takes seconds, so the fraction rises with shorter rounds, and is 1 at this round interval.
_SINGLE_STEP_INTERVAL_S = 10.0
_MAX_STALENESS_FRACTION = 0.3  # of the round interval, within which devices must load a version

_logger = logging.getLogger(__name__)


class Balancer:
    def __init__(self, runtime: Runtime, pool: WorkerPool, models: ModelCache) -> None:
        self._runtime = runtime
        self._pool = pool
        self._models = models
        self._peers: dict[str, tuple[float, EdgeListing]] = {}
        self._is_stopping = False

    async def run_forever(self) -> None:
        accountants = self._runtime.fleet.get_endpoints(Role.ACCOUNTANT)
        await run_concurrently(
            self._move_devices(), self._follow_peer_versions(), run_for_each(accountants, self._announce_edge)
        )

    def is_outdated(self) -> bool:
        """Return whether devices are better served elsewhere. An outage of the control plane is no such reason."""
        is_behind = any(peer.latest_version > self._models.latest_version for peer in self._list_peers())
        max_age_s = _MAX_STALENESS_FRACTION * self._runtime.configuration.rounds.interval_s
        return not self._models.latest_version or (is_behind and self._models.dependency.is_stale(max_age_s))

    def compute_spare_frame_rate(self) -> int:
        workers = [] if self._is_stopping or self.is_outdated() else self._pool.list_serving_workers()
        return int(sum(worker.spare_frame_rate for worker in workers if not worker.is_unreachable))

    async def hand_over_devices(self) -> None:
        """Ask every device to leave, and return once all have. The wait is short if no other edge offers capacity."""
        self._is_stopping, start_s = True, time.monotonic()
        self._pool.announce_stop()
        min_duration_s = _MIN_HANDOVER_S if len(self._runtime.fleet.get_endpoints(Role.EDGE)) > 1 else 0
        while time.monotonic() - start_s < (_MAX_HANDOVER_S if self._sum_spare_rates_of_peers() else min_duration_s):
            reports = [worker.report for worker in self._pool.list_serving_workers()]
            if not any(report.active_session_count or report.idle_reasons for report in reports):
                return
            await asyncio.sleep(_MOVE_INTERVAL_S)

    def _sum_spare_rates_of_peers(self) -> int:
        return sum(peer.spare_frame_rate for peer in self._list_peers() if peer.name != self._runtime.name)

    def _list_peers(self) -> list[EdgeListing]:
        return [peer for expires_at_s, peer in self._peers.values() if time.monotonic() < expires_at_s]

    async def _announce_edge(self, accountant: Endpoint) -> None:
        endpoint = self._runtime.endpoint
        while True:
            reports = [worker.report for worker in self._pool.list_serving_workers()]
            listing = EdgeListing(
                endpoint.name,
                endpoint.host,
                endpoint.port,
                self.compute_spare_frame_rate(),
                self._models.latest_version,
                round(sum(report.frame_rate for report in reports)),
                round(sum(report.max_frame_rate for report in reports)),
            )
            with contextlib.suppress(DpsplitError):  # the polling of the policy reports an outage
                for peer in await self._runtime.client.call_method(accountant, ANNOUNCE_EDGE, listing):
                    self._peers[peer.name] = time.monotonic() + LISTING_LIFETIME_S, peer
            await asyncio.sleep(_ANNOUNCEMENT_INTERVAL_S)

    async def _follow_peer_versions(self) -> None:
        """An outdated edge moves its devices, so that they join rounds too. If they do not fit, it loads the model."""
        previous_error = ""
        while True:
            await asyncio.sleep(_MOVE_INTERVAL_S)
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

    async def _move_devices(self) -> None:
        round_interval_s = self._runtime.configuration.rounds.interval_s
        drain_fraction = min(1.0, max(_OUTDATED_MOVE_FRACTION, _SINGLE_STEP_INTERVAL_S / round_interval_s))
        while True:
            await asyncio.sleep(_MOVE_INTERVAL_S)
            workers, peers = self._pool.list_serving_workers(), self._list_peers()
            spare_rate = self._sum_spare_rates_of_peers()
            excess_rates = [max(0.0, -worker.report.spare_frame_rate) for worker in workers]
            movable_fraction = min(1.0, (spare_rate + self.compute_spare_frame_rate()) / max(1.0, sum(excess_rates)))
            should_drain = self.is_outdated() and spare_rate > 0
            utilization = sum(peer.frame_rate for peer in peers) / max(1, sum(peer.max_frame_rate for peer in peers))
            for worker, excess_rate in zip(workers, excess_rates, strict=True):
                frame_rate = worker.report.frame_rate
                moved_rate = max(movable_fraction * excess_rate, should_drain * drain_fraction * frame_rate)
                max_frame_rate = frame_rate - moved_rate if moved_rate or should_drain else math.inf
                worker.client.send_command(RequestMoves(max_frame_rate, utilization))
