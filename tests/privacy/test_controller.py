import pytest
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.detector.emission import Observation, select_cells
from dpsplit.privacy.controller import NoiseController
from dpsplit.privacy.guarantees import compute_default_budget, compute_limits
from dpsplit.privacy.layout import STATUS_INTERVAL
from dpsplit.privacy.profiles import get_profile
from dpsplit.privacy.release import create_release
from dpsplit.privacy.spending import TokenBucket
from tests.support.noise import seed_noise
from tests.support.tracking import SPEC, build_boxes

PROFILE = get_profile("balanced")
LIMITS = compute_limits(PROFILE, fps=15)


def run_controller(scores, *, budget, planned_frame_count):
    controller, bucket, costs = NoiseController(LIMITS), TokenBucket(LIMITS), []
    for frame_index, score in enumerate(scores):
        cost = controller.choose_cost(
            max_cost=min(bucket.add_frame(round(frame_index / 15, 3)), budget),
            remaining_budget=budget,
            remaining_frame_count=planned_frame_count - frame_index,
        )
        bucket.spend_tokens(cost)
        budget -= cost
        costs.append(cost)
        controller.observe_scores(object_score=score)
    return costs


def test_cost_is_low_on_an_empty_street_and_the_cap_for_a_cyclist():
    budget = compute_default_budget(PROFILE, fps=15, frame_count=10**6)
    costs = run_controller([0.0] * 300 + [0.9] * 2000, budget=budget, planned_frame_count=10**6)
    assert sum(costs[200:300]) / 100 <= LIMITS.cap / 4
    assert set(costs[301:]) == {LIMITS.cap}


@pytest.mark.parametrize("score", [0.0, 0.9])
@pytest.mark.parametrize("budget_fraction", [0.3, 0.6, 1])
def test_budget_lasts_the_planned_lifetime(score, budget_fraction):
    costs = run_controller([score] * 3000, budget=int(LIMITS.cap * 3000 * budget_fraction), planned_frame_count=3000)
    assert all(costs[:2995])


@given(st.integers(0, 10**8), st.integers(0, 10**10), st.integers(-5, 10**4))
def test_cost_is_a_level_that_fits(max_cost, budget, frame_count):
    cost = NoiseController(LIMITS).choose_cost(
        max_cost=max_cost, remaining_budget=budget, remaining_frame_count=frame_count
    )
    assert (cost in LIMITS.levels and cost <= max_cost) or (cost == 0 and max_cost < LIMITS.levels[0])


def test_crowd_that_forms_no_tracks_at_the_idle_level_gets_the_cap():
    controller, layout, costs = NoiseController(LIMITS), SPEC.layout, []
    crowd = Observation(build_boxes([(16 + 32 * (index % 8), 20 + 38 * (index // 8)) for index in range(30)]))
    with seed_noise("crowd"):
        for sequence in range(600):
            costs.append(
                controller.choose_cost(max_cost=LIMITS.cap, remaining_budget=10**12, remaining_frame_count=10**6)
            )
            if sequence % STATUS_INTERVAL == 0:
                observation = crowd if sequence >= 200 else Observation(crowd.candidates[:0])
                cells = select_cells(observation, layout=layout, sequence=sequence)
                payload = create_release(cells, cost=costs[-1], layout=layout).payload
                controller.observe_status(statuses=layout.read_status(payload))
    assert sum(costs[50:200]) / 150 < LIMITS.cap / 2
    assert sum(costs[250:]) / 350 > 0.95 * LIMITS.cap


def test_cost_falls_to_half_the_cap_after_an_object_and_later_to_a_quarter():
    costs = run_controller([0.9] * 100 + [0.0] * 300, budget=10**12, planned_frame_count=10**6)
    assert (set(costs[120:260]), set(costs[270:])) == ({LIMITS.cap // 2}, {LIMITS.cap // 4})
