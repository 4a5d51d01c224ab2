"""Which devices an edge asks to move, and where to. No I/O.

Every edge plans alone, from the listings of all edges. Each takes only its share of another's spare capacity, so the
plans fit together without an agreement. A device moves for one of two reasons:

- Its worker has an excess. Devices of other districts leave first. Moves that are under way count against the excess,
  so an edge sheds that much and no more.
- Its home edge has spare capacity again, and is stable. The device itself never asks that edge.

An edge is unstable after an excess or repeated outages. It is then offered only if no stable edge has spare capacity,
and takes only an excess that lasts. Edges that all stall now and then would otherwise pass their devices around.

A request is only an offer: the device probes the other edge first. journal/sessions-and-moves.md has the measurements.
"""

import collections
import dataclasses
import enum
import itertools
import math
import random
import statistics
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

from dpsplit.edge.worker_messages import SetAdvertisement
from dpsplit.protocol.datagrams import compute_edge_key
from dpsplit.protocol.edge_messages import EdgeListing

# A device that has not moved within this time may be unable to, so another one is asked in its place.
MOVE_TIMEOUT_S = 2.0
# A move shows in its target's listing after this time. Until then, it counts against that edge's spare capacity.
# It exceeds `MOVE_TIMEOUT_S`.
_LISTING_DELAY_S = 2.5
# A listing shows an edge's load of up to this long before its announcement.
_MEASUREMENT_DELAY_S = 0.35
# A device is asked to return to its home edge at most this often, and not earlier after its arrival. That
# exceeds the time for which it refuses an edge that has failed it once.
RETURN_INTERVAL_S = 20.0
# An edge is unstable for this time after an excess, and after its second outage. A shared host's capacity varies by
# more than the margin between spare capacity and an excess, so the same devices would move back and forth.
RETURN_DELAY_S = 120.0
# The time doubles with each incident that starts within `_INCIDENT_MEMORY_S` of its end.
_MAX_RETURN_DELAY_S = 960.0
_INCIDENT_MEMORY_S = 300.0
_MIN_INCIDENT_INTERVAL_S = 10.0  # incidents that are closer together count as one
_MIN_DELAYING_EXCESS_RATE = 1000  # frames/s; a smaller excess is no incident
_LASTING_EXCESS_S = 4.0
# Devices return at this fraction of their home edge's capacity per `_LISTING_DELAY_S`.
_MAX_RETURN_FRACTION = 0.2
# No device returns to an edge whose median device misses this share of its deadlines. Most such trials would fail.
_MAX_RETURN_LATE_PERCENT = 20
# The length of the table from which a worker's sessions take their offers.
_OFFER_COUNT = 256
# A device decodes a reply more quickly if it repeats the last offer.
_OFFER_LIFETIME_S = 5.0
# An edge lags if its median device misses this many more percent of its deadlines than those of the median edge.
_MIN_LAG_PERCENT = 5
# A shorter lag may be a stall of the devices' network.
_MIN_LAG_DURATION_S = 2.0
# After a lag, the load that an edge accepts grows quadratically, and reaches its capacity after a time that doubles
# with each lag that interrupts the growth.
_MIN_LAG_RECOVERY_S = 300.0
_MAX_LAG_RECOVERY_S = 4800.0
# Lags that are closer together count as one.
_MIN_LAG_INTERVAL_S = 10.0


class MoveReason(enum.StrEnum):
    """Why an edge asks a device to move."""

    LOAD = "load"  # the worker's utilization is above its target, or it refuses releases
    SLOW_WORKER = "slow_worker"  # it stalls repeatedly, or misses deadlines
    HOST_LIMIT = "host_limit"  # the edge's devices are later than other edges'
    OUTDATED_MODEL = "outdated_model"
    RETURN = "return"


@dataclasses.dataclass(slots=True)
class Placement:
    """A session on a worker."""

    fps: float
    home_edge: str
    arrived_at_s: float  # when the session opened, or when it became the device's primary one
    asked_at_s: float = -math.inf  # to move
    target_edge: str = ""
    is_reassigned: bool = False  # a group has changed its home during this session, so it awaits no stability


class WorkerLoad(NamedTuple):
    spare_frame_rate: float  # negative if the worker has an excess
    placements: Mapping[int, Placement]  # of the primary sessions, by identifier
    excess_reason: MoveReason = MoveReason.LOAD


class _Move(NamedTuple):
    asked_at_s: float
    target_edge: str
    session_id: int
    placement: Placement


@dataclasses.dataclass(slots=True)
class _Stability:
    """What an edge remembers of another one's incidents."""

    incident_at_s: float = -math.inf
    delay_s: float = 0.0

    def record_incident(self, now_s: float, *, min_delay_s: float) -> None:
        if now_s >= self.incident_at_s + self.delay_s + _INCIDENT_MEMORY_S:
            self.delay_s = 0.0
        elif now_s >= self.incident_at_s + _MIN_INCIDENT_INTERVAL_S:
            self.delay_s = min(max(2 * self.delay_s, RETURN_DELAY_S), _MAX_RETURN_DELAY_S)
        self.delay_s = max(self.delay_s, min_delay_s)
        self.incident_at_s = now_s


def _draw_edges(available_rates: Mapping[str, float], names: Collection[str]) -> Iterator[str]:
    """Yield `names` in proportion to their rates, which the caller may lower meanwhile, until no rate is positive."""
    while rates := {name: available_rates[name] for name in names if available_rates[name] > 0}:
        for name in random.choices(list(rates), list(rates.values()), k=len(rates)):
            if available_rates[name] > 0:
                yield name


def _generate_candidates(
    placements: Mapping[int, Placement], own_name: str, now_s: float
) -> Iterator[tuple[int, Placement]]:
    """Yield the guests, the edge's own devices, and then those that were asked recently and have stayed."""
    recent_s = now_s - RETURN_INTERVAL_S
    for is_own in (False, True):
        for session_id, placement in placements.items():
            if (placement.home_edge == own_name) == is_own and placement.asked_at_s <= recent_s:
                yield session_id, placement
    stayed = [item for item in placements.items() if recent_s < item[1].asked_at_s <= now_s - MOVE_TIMEOUT_S]
    yield from sorted(stayed, key=lambda item: item[1].asked_at_s)


class LoadLimit:
    """The load at which an edge's devices were last late, for a cause that its workers cannot see.

    A queue in the host's network or hypervisor shows only in what the devices state. They leave such an edge by
    themselves, and this limit keeps it from inviting them back to the same load.
    """

    def __init__(self) -> None:
        self._lagging_since_s = math.inf
        self._lagged_at_s = -math.inf
        self._frame_rate = 0.0
        self._recovery_s = _MIN_LAG_RECOVERY_S

    def observe_listings(self, own: EdgeListing, peers: Sequence[EdgeListing], now_s: float) -> None:
        usual_percent = statistics.median_low([peer.late_percent for peer in peers] or [own.late_percent])
        is_lagging = own.late_percent >= usual_percent + _MIN_LAG_PERCENT
        self._lagging_since_s = min(self._lagging_since_s, now_s) if is_lagging else math.inf
        if now_s >= self._lagging_since_s + _MIN_LAG_DURATION_S:
            if now_s >= self._lagged_at_s + self._recovery_s:
                self._recovery_s = _MIN_LAG_RECOVERY_S
            elif now_s >= self._lagged_at_s + _MIN_LAG_INTERVAL_S:
                self._recovery_s = min(2 * self._recovery_s, _MAX_LAG_RECOVERY_S)
            self._lagged_at_s = now_s
            self._frame_rate = own.frame_rate

    def compute_max_spare_rate(self, frame_rate: float, max_frame_rate: float, now_s: float) -> float:
        recovered_fraction = ((now_s - self._lagged_at_s) / self._recovery_s) ** 2
        if recovered_fraction >= 1:
            return math.inf
        return max(0.0, self._frame_rate + recovered_fraction * max_frame_rate - frame_rate)


class MovePlanner:
    def __init__(self) -> None:
        self._recent_moves: collections.deque[_Move] = collections.deque()
        self._returns_planned_at_s = -math.inf
        self._offered_keys: list[int] = []
        self._offered_names: set[str] = set()
        self._offers_drawn_at_s = -math.inf
        self._stabilities: dict[str, _Stability] = {}  # by peer
        self.request_counts = dict.fromkeys(map(str, MoveReason), 0)
        self._excess_since_s = math.inf
        self._spare_since_s: dict[str, float] = {}  # by peer: since when it has had spare capacity during this excess

    def plan_moves(
        self, own: EdgeListing, peers: Sequence[EdgeListing], workers: Sequence[WorkerLoad], now_s: float
    ) -> list[SetAdvertisement]:
        """Return one command for each of `workers`. `peers` are the other running edges."""
        edges = [own, *peers]
        stable_peers = self._select_stable_peers(peers, now_s)
        total_excess_rate = sum(edge.excess_frame_rate for edge in edges)
        share = own.excess_frame_rate / total_excess_rate if total_excess_rate else 1.0
        available_rates = {name: share * rate for name, rate in self._confirm_spare_rates(own, peers, now_s).items()}
        available_rates[own.name] = own.spare_frame_rate  # of its other workers
        while self._recent_moves and now_s >= self._recent_moves[0].asked_at_s + _LISTING_DELAY_S:
            self._recent_moves.popleft()
        for move in self._recent_moves:
            available_rates[move.target_edge] = available_rates.get(move.target_edge, 0) - move.placement.fps
        self._excess_since_s = min(self._excess_since_s, now_s) if own.excess_frame_rate else math.inf
        stable_names = [own.name, *(peer.name for peer in stable_peers)]
        is_lasting = now_s >= self._excess_since_s + _LASTING_EXCESS_S
        target_rates = available_rates if is_lasting else {name: available_rates[name] for name in stable_names}
        for worker in workers:
            if worker.spare_frame_rate < 0 < max(target_rates.values()):
                self._shed_excess(worker, own.name, stable_names, target_rates, now_s)
        available_rates |= target_rates
        if now_s >= self._returns_planned_at_s + _LISTING_DELAY_S:
            self._returns_planned_at_s = now_s
            self._return_devices(workers, edges, {peer.name for peer in stable_peers}, available_rates, now_s)
        self._update_offers(stable_peers if any(peer.spare_frame_rate for peer in stable_peers) else peers, now_s)
        utilization = sum(edge.frame_rate for edge in edges) / max(1, sum(edge.max_frame_rate for edge in edges))
        return [
            SetAdvertisement(
                has_spare_capacity=min(worker.spare_frame_rate, own.spare_frame_rate) > 0,
                offered_edge_keys=self._offered_keys,
                target_keys={
                    session_id: compute_edge_key(placement.target_edge)
                    for session_id, placement in self._find_moving_placements(worker, now_s).items()
                },
                fleet_utilization=utilization,
            )
            for worker in workers
        ]

    def _find_moving_placements(self, worker: WorkerLoad, now_s: float) -> dict[int, Placement]:
        """Return the worker's sessions that have been asked to move. The cost does not grow with the others."""
        return {
            move.session_id: move.placement
            for move in self._recent_moves
            if now_s < move.asked_at_s + MOVE_TIMEOUT_S and worker.placements.get(move.session_id) is move.placement
        }

    def _select_stable_peers(self, peers: Sequence[EdgeListing], now_s: float) -> list[EdgeListing]:
        """Without any listing, the outage is the accountants'."""
        for name in self._stabilities.keys() - {peer.name for peer in peers} if peers else ():
            self._stabilities[name].record_incident(now_s, min_delay_s=0)
        stable_peers = []
        for peer in peers:
            if peer.name not in self._stabilities:
                self._stabilities[peer.name] = _Stability()
            stability = self._stabilities[peer.name]
            if peer.excess_frame_rate >= _MIN_DELAYING_EXCESS_RATE:
                stability.record_incident(now_s, min_delay_s=RETURN_DELAY_S)
            if now_s >= stability.incident_at_s + stability.delay_s:
                stable_peers.append(peer)
        return stable_peers

    def _confirm_spare_rates(self, own: EdgeListing, peers: Sequence[EdgeListing], now_s: float) -> dict[str, float]:
        """Edges notice the start and the end of a common overload at different times, which must move no device."""
        rates = {peer.name: float(peer.spare_frame_rate) for peer in peers}
        self._spare_since_s = {
            name: self._spare_since_s.get(name, now_s) for name, rate in rates.items() if rate and own.excess_frame_rate
        }
        for peer in peers:
            if now_s - peer.age_ms / 1000 < self._spare_since_s.get(peer.name, -math.inf) + _MEASUREMENT_DELAY_S:
                rates[peer.name] = 0
        return rates

    def _shed_excess(
        self,
        worker: WorkerLoad,
        own_name: str,
        stable_names: list[str],
        available_rates: dict[str, float],
        now_s: float,
    ) -> None:
        moving_placements = self._find_moving_placements(worker, now_s)
        excess_rate = -worker.spare_frame_rate - sum(placement.fps for placement in moving_placements.values())
        if excess_rate <= 0:
            return
        drawn_edges = itertools.chain(
            _draw_edges(available_rates, stable_names), _draw_edges(available_rates, available_rates)
        )
        for session_id, placement in _generate_candidates(worker.placements, own_name, now_s):
            preferred_edges = (name for name in (placement.home_edge, own_name) if available_rates.get(name, 0) > 0)
            target_edge = next(itertools.chain(preferred_edges, drawn_edges), None)
            if excess_rate <= 0 or target_edge is None:
                return
            self._request_move(session_id, placement, target_edge, worker.excess_reason, now_s)
            available_rates[target_edge] -= placement.fps
            excess_rate -= placement.fps

    def _return_devices(
        self,
        workers: Sequence[WorkerLoad],
        edges: Sequence[EdgeListing],
        stable_names: Collection[str],
        available_rates: dict[str, float],
        now_s: float,
    ) -> None:
        """Every other edge may hold devices of a district, so each takes an equal share of its home's spare capacity.

        It takes more if its guests from that district are a larger share of all edges' guests.
        """
        homes = {peer.name: peer for peer in edges[1:] if peer.late_percent < _MAX_RETURN_LATE_PERCENT}
        guests = [
            (session_id, placement)
            for worker in workers
            for session_id, placement in worker.placements.items()
            if placement.home_edge in homes and (placement.is_reassigned or placement.home_edge in stable_names)
        ]
        total_guest_count = max(len(guests), sum(edge.guest_count for edge in edges))
        return_rates = {
            name: min(available_rates[name], _MAX_RETURN_FRACTION * homes[name].max_frame_rate)
            * max(1 / (len(edges) - 1), guest_count / total_guest_count)
            for name, guest_count in collections.Counter(placement.home_edge for _, placement in guests).items()
        }
        for session_id, placement in sorted(guests, key=lambda item: item[1].asked_at_s):
            is_due = now_s >= max(placement.arrived_at_s, placement.asked_at_s) + RETURN_INTERVAL_S
            if is_due and return_rates[placement.home_edge] > 0:
                if return_rates[placement.home_edge] >= random.random() * placement.fps:  # unbiased rounding
                    self._request_move(session_id, placement, placement.home_edge, MoveReason.RETURN, now_s)
                return_rates[placement.home_edge] -= placement.fps

    def _request_move(
        self, session_id: int, placement: Placement, target_edge: str, reason: MoveReason, now_s: float
    ) -> None:
        self.request_counts[reason] += 1
        placement.asked_at_s = now_s
        placement.target_edge = target_edge
        self._recent_moves.append(_Move(now_s, target_edge, session_id, placement))

    def _update_offers(self, peers: Sequence[EdgeListing], now_s: float) -> None:
        spare_rates = {peer.name: peer.spare_frame_rate for peer in peers if peer.spare_frame_rate}
        if spare_rates.keys() != self._offered_names or now_s >= self._offers_drawn_at_s + _OFFER_LIFETIME_S:
            keys = [compute_edge_key(name) for name in spare_rates]
            self._offered_keys = random.choices(keys, list(spare_rates.values()), k=_OFFER_COUNT) if keys else []
            self._offered_names = set(spare_rates)
            self._offers_drawn_at_s = now_s
