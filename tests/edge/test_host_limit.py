import math

import pytest

from dpsplit.edge.host_limit import HostLimit
from tests.edge.test_move_planner import build_listing


@pytest.mark.parametrize(
    ("own_fields", "peer_percent", "late_duration_s", "expected_spare_rate"),
    [
        ({}, 0, 3, -450),
        ({}, 0, 1.5, math.inf),
        ({}, 40, 30, math.inf),
        ({}, 33, 30, math.inf),
        ({"excess_frame_rate": 1}, 0, 30, math.inf),
        ({"frame_rate": 1000}, 0, 30, math.inf),
    ],
    ids=["lag", "stall", "all_edges_late", "all_edges_late_unequally", "worker_overloaded", "median_load"],
)
def test_only_a_lasting_unexplained_lag_of_a_busy_edge_sheds_load(
    own_fields, peer_percent, late_duration_s, expected_spare_rate
):
    limit = HostLimit()
    for index in range(round(4 * late_duration_s) + 20):
        is_late = index >= 20
        own = build_listing("own", mean_late_percent=40 * is_late, **{"frame_rate": 3000} | own_fields)
        limit.observe_listings(own, [build_listing("peer", mean_late_percent=peer_percent * is_late)], index / 4)
    assert limit.compute_spare_frame_rate(3000, index / 4) == pytest.approx(expected_spare_rate, abs=5)
    assert limit.compute_spare_frame_rate(3000, 1800) > 0
