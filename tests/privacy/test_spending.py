import itertools

import pytest
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.privacy.guarantees import compute_guarantees, compute_limits
from dpsplit.privacy.profiles import get_profile
from dpsplit.privacy.spending import TokenBucket

PROFILE = get_profile("balanced")
LIMITS = compute_limits(PROFILE, fps=15)


@given(st.lists(st.tuples(st.sampled_from(["idle", "spend", "restart"]), st.floats(0, 0.3)), max_size=40))
def test_spend_of_every_interval_is_within_the_limits(steps):
    bucket, timestamp_s, spends = TokenBucket(LIMITS), 0.0, []
    for action, interval_s in steps:
        if action == "restart":
            bucket, timestamp_s = TokenBucket(LIMITS), timestamp_s + 0.5 / LIMITS.fps
        timestamp_s += interval_s
        cost = bucket.add_frame(timestamp_s) * (action != "idle")
        bucket.spend_tokens(cost)
        spends.append((timestamp_s, cost))
    for start, end in itertools.combinations_with_replacement(range(len(spends)), 2):
        total = sum(cost for _, cost in spends[start : end + 1])
        assert total <= LIMITS.burst + LIMITS.rate_per_s * (spends[end][0] - spends[start][0]) + 1e-6


def test_camera_at_its_frame_rate_sustains_the_cap():
    bucket, costs = TokenBucket(LIMITS), []
    for index in range(3000):
        costs.append(bucket.add_frame(1.8e9 + index / 15))
        bucket.spend_tokens(costs[-1])
    assert costs[0] == LIMITS.levels[0]
    assert min(costs[1:]) > 0.9999 * LIMITS.cap


def test_bucket_refuses_more_than_it_holds_and_a_decreasing_timestamp():
    bucket = TokenBucket(LIMITS)
    with pytest.raises(ValueError, match="cost must be between"):
        bucket.spend_tokens(bucket.add_frame(5) + 1)
    with pytest.raises(ValueError, match="not decrease"):
        bucket.add_frame(4)


@pytest.mark.parametrize(("name", "epsilon"), [("strict", 8), ("balanced", 32), ("accurate", 64)])
@pytest.mark.parametrize("fps", [0.01, 0.5, 1, 7, 15, 29.97, 60, 1000])
def test_no_frame_rate_spends_more_than_15_caps_per_second(name, epsilon, fps):
    for rate_fraction, burst_frame_count in [(1, 2), (0.5, 75), (1, 10_000), (0.125, 0)]:
        profile = get_profile(name, rate_fraction=rate_fraction, burst_frame_count=burst_frame_count)
        guarantees = compute_guarantees(compute_limits(profile, fps=fps), feature_budget=0, training_budget=0)
        assert guarantees["frame"][:2] == (epsilon, 0)
        assert guarantees["appearance"].epsilon <= 152.02 * epsilon
