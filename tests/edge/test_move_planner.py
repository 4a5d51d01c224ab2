import collections
import math
import random

import pytest

from dpsplit.edge.move_planner import (
    MOVE_TIMEOUT_S,
    RETURN_DELAY_S,
    RETURN_INTERVAL_S,
    LoadLimit,
    MovePlanner,
    Placement,
    WorkerLoad,
)
from dpsplit.protocol.datagrams import compute_edge_key
from dpsplit.protocol.edge_messages import EdgeListing

FPS = 10


@pytest.fixture(autouse=True)
def seed_random(monkeypatch):
    monkeypatch.setattr("dpsplit.edge.move_planner.random", random.Random(0))


def build_listing(name, *, spare=0, **fields):
    return EdgeListing(name, "host", 1, spare, 1, **{"frame_rate": 1000, "max_frame_rate": 10_000} | fields)


def build_placements(*home_edges):
    return {index: Placement(FPS, home_edge, arrived_at_s=0) for index, home_edge in enumerate(home_edges)}


def plan_moves(planner, placements, peers, now_s, *, excess=0):
    own = build_listing("own", excess_frame_rate=excess)
    (command,) = planner.plan_moves(own, peers, [WorkerLoad(-excess, placements)], now_s)
    return command


def test_excess_moves_guests_first_and_only_once():
    planner = MovePlanner()
    placements = build_placements(*["own"] * 80, *["absent"] * 20)
    peers = [build_listing("other", spare=5000)]
    commands = [
        plan_moves(planner, placements, peers, now_s, excess=30 * FPS) for now_s in (0, 1, 2, 1 + MOVE_TIMEOUT_S)
    ]
    unconfirmed, first, repeated, later = (command.target_keys.keys() for command in commands)
    assert not unconfirmed and len(first) == 30 and first >= set(range(80, 100))
    assert repeated == first and len(later) == 30 and not later & first


def test_hot_edges_share_the_spare_capacity():
    planner = MovePlanner()
    placements = build_placements(*["own"] * 100)
    peers = [build_listing("hot", excess_frame_rate=1500), build_listing("other", spare=400)]
    for now_s in (0, 1, 1.5):
        command = plan_moves(planner, placements, peers, now_s, excess=500)
    assert list(command.target_keys.values()) == [compute_edge_key("other")] * 10


def test_guests_return_only_to_a_home_with_spare_capacity_and_not_at_once():
    placements = build_placements(*["full", "spare", "absent", "own"] * 10)
    peers = [build_listing("full"), build_listing("spare", spare=100)]
    assert not plan_moves(MovePlanner(), placements, peers, RETURN_INTERVAL_S - 1).target_keys
    target_keys = plan_moves(MovePlanner(), placements, peers, RETURN_INTERVAL_S).target_keys
    assert list(target_keys.values()) == [compute_edge_key("spare")] * 5
    assert {placements[index].home_edge for index in target_keys} == {"spare"}


def test_no_guest_returns_soon_after_an_excess_of_its_home():
    planner = MovePlanner()
    placements = build_placements(*["home"] * 10)
    plan_moves(planner, placements, [build_listing("home", excess_frame_rate=1000)], 0)
    peers = [build_listing("home", spare=100)]
    assert not plan_moves(planner, placements, peers, RETURN_DELAY_S - 5).target_keys
    assert len(plan_moves(planner, placements, peers, RETURN_DELAY_S).target_keys) == 10


def test_reassigned_device_needs_spare_capacity_at_its_home_but_no_stability():
    planner = MovePlanner()
    placements = build_placements("home", "home")
    placements[1].is_reassigned = True
    peers = [build_listing("home", excess_frame_rate=1000)]
    assert not plan_moves(planner, placements, peers, RETURN_INTERVAL_S).target_keys
    peers = [build_listing("home", spare=100)]
    assert list(plan_moves(planner, placements, peers, 2 * RETURN_INTERVAL_S).target_keys) == [1]


def test_offers_follow_the_spare_capacity():
    peers = [build_listing("full"), build_listing("small", spare=100), build_listing("large", spare=900)]
    counts = collections.Counter(plan_moves(MovePlanner(), {}, peers, 0).offered_edge_keys)
    assert counts.keys() == {compute_edge_key("small"), compute_edge_key("large")}
    assert counts[compute_edge_key("large")] / counts.total() == pytest.approx(0.9, abs=0.06)


@pytest.mark.parametrize(("peer_percent", "duration_s", "is_limited"), [(0, 3, True), (0, 1, False), (50, 3, False)])
def test_only_a_lasting_lag_behind_other_edges_limits_the_load(peer_percent, duration_s, is_limited):
    limit = LoadLimit()
    peers = [build_listing("other", late_percent=peer_percent)]
    for now_s in (0, duration_s):
        limit.observe_listings(build_listing("own", late_percent=50), peers, now_s)
    assert (limit.compute_max_spare_rate(1000, 10_000, duration_s + 10) < 100) == is_limited
    assert limit.compute_max_spare_rate(1000, 10_000, 600) == math.inf


@pytest.mark.parametrize(("times_s", "unstable_count"), [((1, 2), 0), ((1, 5), 5)])
def test_unstable_edge_takes_only_a_lasting_excess_that_the_stable_ones_cannot(times_s, unstable_count):
    planner = MovePlanner()
    plan_moves(planner, {}, [build_listing("unstable", excess_frame_rate=1000)], 0)
    peers = [build_listing("unstable", spare=5000), build_listing("stable", spare=10 * FPS)]
    placements = build_placements(*["own"] * 100)
    for now_s in times_s:
        command = plan_moves(planner, placements, peers, now_s, excess=15 * FPS)
    assert collections.Counter(command.target_keys.values()) == collections.Counter(
        {compute_edge_key("stable"): 10, compute_edge_key("unstable"): unstable_count}
    )
    assert set(command.offered_edge_keys) == {compute_edge_key("stable")}
    assert planner.request_counts["load"] == sum(planner.request_counts.values()) == 10 + unstable_count


@pytest.mark.parametrize(
    ("other_guest_count", "late_percent", "expected_count"), [(0, 0, 100), (1000, 0, 10), (0, 50, 0)]
)
def test_edge_with_all_guests_takes_all_of_their_homes_spare_capacity(other_guest_count, late_percent, expected_count):
    peers = [build_listing(f"other-{index}", guest_count=other_guest_count) for index in range(9)]
    peers.append(build_listing("home", spare=100 * FPS, late_percent=late_percent))
    command = plan_moves(MovePlanner(), build_placements(*["home"] * 200), peers, RETURN_INTERVAL_S)
    assert len(command.target_keys) == expected_count
