import math

import numpy as np
import pytest

from dpsplit.edge.stall_limit import StallLimit
from dpsplit.protocol.edge_messages import EdgeListing


def build_peers(*stall_percents):
    return [EdgeListing("edge", "host", 1, 0, 1, stall_percent=percent) for percent in stall_percents]


@pytest.mark.parametrize(
    ("latency_ms", "percent", "duration_s", "is_overloaded", "is_shedding"),
    [
        (40, 3, 10, False, True),
        (39, 50, 60, False, False),
        (200, 100, 2, False, False),
        (200, 100, 5, False, True),
        (200, 100, 60, True, False),
    ],
)
def test_only_lasting_long_waits_without_an_overload_shed_load(
    latency_ms, percent, duration_s, is_overloaded, is_shedding
):
    limit = StallLimit()
    latency_counts = np.zeros(256, np.int64)
    limit.observe_latencies(latency_counts, 0, is_overloaded=False)
    for second in range(1, 1 + duration_s):
        latency_counts[[3, latency_ms]] += 100 - percent, percent
        limit.observe_latencies(latency_counts, second, is_overloaded=is_overloaded)
    limit.observe_listings(build_peers(0, 0, 0))
    assert (limit.compute_spare_frame_rate(1000) < 0) == is_shedding


def test_edge_offers_capacity_again_only_well_below_the_limit():
    limit = StallLimit()
    rates = []
    for limit.stall_percent in (1.0, 3.0, 1.0, 0.7):
        limit.observe_listings(build_peers(0, 0.375, 4))
        rates.append(limit.compute_spare_frame_rate(1000))
    assert rates == [math.inf, -100, 0, math.inf]


@pytest.mark.parametrize(("duration_s", "expected_rate"), [(120, 0), (240, math.inf)])
def test_emptied_edge_offers_capacity_again_after_some_minutes(duration_s, expected_rate):
    limit = StallLimit()
    limit.stall_percent = 1.5
    for second in range(duration_s):
        limit.observe_latencies(np.zeros(256, np.int64), second, is_overloaded=False)
        limit.observe_listings(build_peers(0, 0, 0))
    assert limit.compute_spare_frame_rate(0) == expected_rate


def test_two_peers_do_not_show_what_is_usual():
    limit = StallLimit()
    limit.stall_percent = 5
    limit.observe_listings(build_peers(0, 0))
    assert limit.compute_spare_frame_rate(1000) == math.inf
