import itertools

import pytest
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.privacy.profiles import Profile
from dpsplit.privacy.token_bucket import TokenBucket

PROFILE = Profile(cap=16, rate=5, burst=40)


@given(st.lists(st.tuples(st.sampled_from(["idle", "spend", "restart"]), st.integers(1, 25)), max_size=8))
def test_every_window_is_within_the_appearance_cost(phases):
    bucket, costs = TokenBucket(PROFILE), []
    for action, frame_count in phases:
        bucket = TokenBucket(PROFILE) if action == "restart" else bucket
        for _ in range(frame_count):
            costs.append(bucket.add_frame() * (action != "idle"))
            bucket.spend_tokens(costs[-1])
    totals = list(itertools.accumulate(costs, initial=0))
    for start, end in itertools.combinations(range(len(totals)), 2):
        assert totals[end] - totals[start] <= min(16 * (end - start), 5 * (end - start) + 40)


def test_bucket_starts_empty_and_refuses_more_than_it_holds():
    bucket = TokenBucket(PROFILE)
    assert bucket.add_frame() == PROFILE.rate
    with pytest.raises(ValueError, match="between 0 and 5"):
        bucket.spend_tokens(6)
