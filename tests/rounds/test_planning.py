import pytest
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.configuration.rounds import RoundSettings
from dpsplit.device.training.trainer import _MAX_SPREAD_S
from dpsplit.privacy.accounting import COST_PER_RHO, compute_update_cost
from dpsplit.privacy.profiles import DEFAULT_TRAINING_BUDGET, PROFILE_EPSILONS, get_profile
from dpsplit.rounds.coordinator.absences import update_absences
from dpsplit.rounds.coordinator.planning import (
    MIN_UPDATE_COST,
    compute_closing_time,
    compute_grace_period,
    count_replacements,
    plan_round,
)
from tests.support.rounds import list_device_ids

MAX_UPDATE_COST = get_profile("balanced").max_update_cost


def run_plans(budgets, settings, max_round_count):
    """Charge every invited device, and return the plans up to the first round that cannot open."""
    plans = []
    while len(plans) < max_round_count and (
        plan := plan_round(budgets, settings=settings, finished_round_count=len(plans), max_update_cost=MAX_UPDATE_COST)
    ):
        cost = compute_update_cost(noise_multiplier=plan.noise_multiplier)
        for device_id in plan.invited_ids:
            budgets[device_id] -= cost
        plans.append(plan)
    return plans


@given(
    groups=st.lists(st.tuples(st.integers(1, 400), st.integers(0, 400) | st.integers(0, 10**9)), max_size=4),
    profile_name=st.sampled_from(list(PROFILE_EPSILONS)),
    planned_round_count=st.none() | st.integers(1, 100),
    finished_round_count=st.integers(0, 200),
    max_invited_count=st.integers(200, 1000),
)
def test_round_opens_exactly_when_200_devices_can_pay(
    groups, profile_name, planned_round_count, finished_round_count, max_invited_count
):
    budgets = {f"{group}-{index}": budget for group, (count, budget) in enumerate(groups) for index in range(count)}
    settings = RoundSettings(planned_round_count=planned_round_count, max_invited_count=max_invited_count)
    max_update_cost = get_profile(profile_name).max_update_cost
    plan = plan_round(
        budgets, settings=settings, finished_round_count=finished_round_count, max_update_cost=max_update_cost
    )
    assert (plan is not None) == (sum(budget >= MIN_UPDATE_COST for budget in budgets.values()) >= 200)
    if plan:
        invited_budgets = [budgets.pop(device_id) for device_id in plan.invited_ids]
        assert 200 <= len(invited_budgets) <= max_invited_count
        assert min(invited_budgets) >= max(budgets.values(), default=0)
        assert min(invited_budgets) >= compute_update_cost(noise_multiplier=plan.noise_multiplier)
        assert compute_update_cost(noise_multiplier=plan.noise_multiplier) <= max_update_cost


def test_planned_rounds_spend_the_budget_evenly():
    budgets = dict.fromkeys(list_device_ids(250), COST_PER_RHO)
    plans = run_plans(budgets, RoundSettings(planned_round_count=12), 100)
    assert [plan.noise_multiplier for plan in plans] == pytest.approx([6**0.5] * 12, rel=1e-3)
    assert set(budgets.values()) == {0}


def test_default_budget_outlasts_three_hours_of_five_second_rounds():
    budgets = dict.fromkeys(list_device_ids(240), DEFAULT_TRAINING_BUDGET)
    assert len(run_plans(budgets, RoundSettings(), 2160)) == 2160


def test_larger_fleet_pays_less_per_device_for_the_same_rounds():
    def compute_max_spend(device_count):
        budgets = dict.fromkeys(list_device_ids(device_count), DEFAULT_TRAINING_BUDGET)
        run_plans(budgets, RoundSettings(max_invited_count=300), 40)
        return DEFAULT_TRAINING_BUDGET - min(budgets.values())

    assert compute_max_spend(3000) < compute_max_spend(300) / 4


@pytest.mark.parametrize(
    ("wall_time_s", "expected_s"), [(-15, 0), (0, 20), (11.9, 20), (12.1, None), (19.99, None), (20, 40)]
)
def test_round_closes_at_the_next_multiple_and_never_opens_too_late(wall_time_s, expected_s):
    assert compute_closing_time(wall_time_s, 20) == expected_s


@pytest.mark.parametrize(
    ("planned_count", "invited_count", "expected_count", "replacement_count"),
    [
        (1000, 1000, 1000, 0),
        (1000, 1000, 700, 300),
        (700, 1300, 100, 100),
        (1000, 1400, 100, 100),
        (200, 200, 200, 100),
    ],
)
def test_replacements_refill_a_round_within_twice_its_size_and_the_limit(
    planned_count, invited_count, expected_count, replacement_count
):
    assert replacement_count == count_replacements(
        planned_count=planned_count, invited_count=invited_count, expected_count=expected_count, max_invited_count=1500
    )


def test_tenth_of_a_fleet_that_never_uploads_stops_no_round_and_rejoins_after_its_repair():
    budgets, absences = dict.fromkeys(list_device_ids(4000), DEFAULT_TRAINING_BUDGET), {}
    broken_ids, settings = set(list(budgets)[::10]), RoundSettings(max_invited_count=400)
    for index in range(250):
        plan = plan_round(
            budgets, settings=settings, finished_round_count=index, max_update_cost=MAX_UPDATE_COST, absences=absences
        )
        uploaded_ids = set(plan.invited_ids).difference(broken_ids if index < 100 else ())
        assert len(uploaded_ids) >= 300
        cost = compute_update_cost(noise_multiplier=plan.noise_multiplier)
        budgets |= {device_id: budgets[device_id] - cost for device_id in uploaded_ids}
        absences = update_absences(
            absences, invited_ids=plan.invited_ids, uploaded_ids=uploaded_ids, finished_round_count=index + 1
        )
    assert absences == {}


@pytest.mark.parametrize(("device_count", "invited_count"), [(500, 400), (250, 250)])
def test_strict_devices_are_left_out_unless_the_round_needs_them(device_count, invited_count):
    budgets = dict.fromkeys(list_device_ids(device_count), DEFAULT_TRAINING_BUDGET)
    limits = dict.fromkeys(list_device_ids(100), get_profile("strict").max_update_cost)
    plan = plan_round(
        budgets, settings=RoundSettings(), finished_round_count=0, max_update_cost=MAX_UPDATE_COST, update_limits=limits
    )
    cost = compute_update_cost(noise_multiplier=plan.noise_multiplier)
    assert len(plan.invited_ids) == invited_count
    assert all(cost <= limits.get(device_id, MAX_UPDATE_COST) for device_id in plan.invited_ids)


@pytest.mark.parametrize(("strict_count", "invited_count"), [(0, 250), (1, 249), (12, 238), (13, 250)])
def test_a_few_strict_devices_raise_no_other_devices_noise(strict_count, invited_count):
    plan = plan_round(
        dict.fromkeys(list_device_ids(250), DEFAULT_TRAINING_BUDGET),
        settings=RoundSettings(planned_round_count=32),
        finished_round_count=0,
        max_update_cost=MAX_UPDATE_COST,
        update_limits=dict.fromkeys(list_device_ids(strict_count), get_profile("strict").max_update_cost),
    )
    assert len(plan.invited_ids) == invited_count
    assert (plan.noise_multiplier == pytest.approx(2**0.5)) == (strict_count < 13)


@pytest.mark.parametrize("interval_s", [30, 60, 100, 600, 3600])
def test_close_waits_for_the_last_resend_after_a_failover(interval_s):
    resend_spread_s, failover_s = min(interval_s / 10, _MAX_SPREAD_S), 3
    assert compute_grace_period(interval_s) > resend_spread_s + failover_s


@pytest.mark.parametrize("low_budget_count", [1, 4, 40])
def test_nearly_exhausted_devices_raise_no_other_devices_noise(low_budget_count):
    budgets = dict.fromkeys(list_device_ids(213), int(0.3 * COST_PER_RHO))
    budgets |= {f"low-{index}": int(0.0005 * COST_PER_RHO) * (index + 1) for index in range(low_budget_count)}
    plans = run_plans(budgets, RoundSettings(planned_round_count=4), 4)
    assert [plan.noise_multiplier for plan in plans] == pytest.approx([(2 * 0.3 / 4) ** -0.5] * 4, rel=1e-3)
    assert {len(plan.invited_ids) for plan in plans} == {213}


@pytest.mark.parametrize(("low_budget_count", "invited_count", "rho"), [(12, 238, 0.1), (13, 250, 0.06)])
def test_devices_that_can_pay_half_the_charge_lower_it_only_beyond_the_margin(low_budget_count, invited_count, rho):
    budgets = dict.fromkeys(list_device_ids(250), int(0.4 * COST_PER_RHO))
    budgets |= dict.fromkeys(list_device_ids(low_budget_count), int(0.06 * COST_PER_RHO))
    [plan] = run_plans(budgets, RoundSettings(planned_round_count=4), 1)
    assert (len(plan.invited_ids), plan.noise_multiplier) == (invited_count, pytest.approx((2 * rho) ** -0.5))
