"""Raises keep each device's own plan, and forecasts follow its own plan and spend."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from dpsplit.accountant import ledger, records
from dpsplit.accountant.budget_options import BudgetOptions
from dpsplit.accountant.plan_changes import plan_openings, plan_raises
from dpsplit.accountant.summary import build_device_record
from dpsplit.common.errors import InvalidInputError
from dpsplit.privacy.profiles import get_profile
from dpsplit.protocol.account_messages import CameraSettings
from dpsplit.protocol.budget_messages import Grant
from dpsplit.protocol.codec import decode_message, encode_message

CAP = get_profile("balanced").cap


@pytest.fixture
def configuration(deployment):
    return deployment.configuration


def build_account(configuration, device_id="bus", **options):
    plan = BudgetOptions(**options).build_plan(configuration.privacy, configuration.fleet)
    return ledger.create_account(device_id, bytes(32), plan)


def raise_budgets(configuration, accounts, *, is_named=False, **options):
    accounts = {account.device_id: account for account in accounts}
    plans, _ = plan_raises(
        configuration, accounts, dict.fromkeys(accounts, BudgetOptions(**options)), is_named=is_named
    )
    return {device_id: ledger.raise_budget(accounts[device_id], plan) for device_id, plan in plans.items()}


def test_raise_of_the_fleet_keeps_each_plan_and_revives_no_device(configuration):
    school = build_account(configuration, "school", profile="strict", fps=5, lifetime_years=4)
    capped = build_account(configuration, "capped", feature_epsilon=3000, training_rho=0)
    spent = replace(school, device_id="spent", feature_spend=school.feature_budget)
    accounts = [school, capped, spent, build_account(configuration, lifetime_years=7)]
    raised = raise_budgets(configuration, accounts, lifetime_years=5)
    assert list(raised) == ["school"]
    assert raised["school"].feature_budget == school.feature_budget * 5 // 4
    assert not raise_budgets(configuration, raised.values(), lifetime_years=5)
    assert "capped" not in raise_budgets(configuration, accounts, training_rho=9)
    named = raise_budgets(configuration, [capped, spent], is_named=True, lifetime_years=10)
    assert (named["capped"].feature_budget, named["spent"].feature_budget) == (
        6_000_000,
        school.feature_budget * 10 // 4,
    )


def test_forecast_follows_the_plan_of_the_device(configuration):
    shop = build_account(configuration, fps=1, hours_per_day=8, lifetime_years=5)
    record = build_device_record(shop, configuration)
    assert record.planned_days_left == 5 * 365 <= record.forecast_days_left
    assert record.remaining_hours == pytest.approx(shop.feature_budget / CAP / 3600)
    faster_shop = replace(shop, settings=CameraSettings("balanced", CAP, 150 * CAP, 10, "0.3.0"))
    assert build_device_record(faster_shop, configuration).planned_days_left == 5 * 365 / 10


@pytest.mark.parametrize("planned_fps, fps", [(15, 25), (15, 60), (30, 30)])
def test_forecast_above_the_full_rate_follows_the_token_bucket(configuration, planned_fps, fps):
    account = build_account(configuration, fps=planned_fps, lifetime_years=5)
    account = replace(account, settings=CameraSettings("balanced", CAP, 150 * CAP, fps, "0.3.0"))
    record = build_device_record(account, configuration)
    assert 5 * 365 <= record.remaining_hours / 24 <= 5.5 * 365
    assert record.forecast_days_left == pytest.approx(record.remaining_hours / 24)


def test_forecast_of_a_small_budget_counts_the_unspent_grant(configuration):
    account = build_account(configuration, feature_epsilon=6000)
    assert 0 < build_device_record(account, configuration).forecast_days_left < 0.01
    total = account.feature_budget
    account = replace(account, nonce=b"run", feature_spend=total, incarnation_total=total, incarnation_spend=total // 2)
    assert build_device_record(account, configuration).state == "active"
    record = build_device_record(replace(account, incarnation_spend=total), configuration)
    assert (record.state, record.forecast_days_left) == ("exhausted", 0)


def test_forecast_is_steady_in_the_first_minutes(configuration):
    account = build_account(configuration)
    frame_count = 10 * 60 * 15
    later_account = replace(account, feature_spend=frame_count * CAP // 4, earlier_frame_count=frame_count)
    days, later_days = (
        build_device_record(item, configuration).forecast_days_left for item in (account, later_account)
    )
    assert later_days == pytest.approx(days, abs=2)


def test_forecast_follows_the_spend_of_a_quiet_camera(configuration):
    account, frame_count = build_account(configuration), 100 * 15 * 86400
    account = replace(account, feature_spend=frame_count * CAP // 4, earlier_frame_count=frame_count)
    expected_days = 100 * account.unreserved_budget / account.feature_spend
    assert build_device_record(account, configuration).forecast_days_left == pytest.approx(expected_days, rel=0.01)


def test_reported_settings_of_format_2_stay_in_the_frozen_ledger(configuration):
    settings = ["strict", 88_000, 13_000_000, 5.0, "fixed", [20.0, 40.0, 640, 480], "0.2.0"]
    fields = {"format_version": 2, "device_id": "bus", "key_digest": b"", "settings": settings}
    fields |= {"feature_budget": 400_000 * 1000, "training_budget": 7, "planned_frame_count": 1000}
    account = records.decode_record("key", msgpack.encode(fields | {"earlier_frame_count": 1000}), ledger.Account)
    assert records.decode_record("key", encode_message(account), ledger.Account) == account
    assert msgpack.decode(encode_message(account.frozen.settings)) == settings
    assert not plan_openings(configuration, {"bus": account}, {"bus": BudgetOptions()}, is_named=False).plans
    with pytest.raises(InvalidInputError, match="lifetime of device bus has ended"):
        plan_openings(configuration, {"bus": account}, {"bus": BudgetOptions()}, is_named=True)
    revoked_accounts = {"bus": replace(account, is_revoked=True)}
    with pytest.raises(InvalidInputError, match="device bus is revoked"):
        plan_openings(configuration, revoked_accounts, {"bus": BudgetOptions(lifetime_years=9)}, is_named=True)


def test_grant_in_the_earlier_unit_is_not_a_grant():
    with pytest.raises(InvalidInputError, match="total_milliepsilon"):
        decode_message(msgpack.encode({"device_id": "bus", "incarnation": 1, "cumulative_total": 5}), Grant)


@pytest.mark.parametrize("options", [{}, {"lifetime_years": 5}, {"lifetime_years": 1}])
def test_named_device_gets_a_stricter_profile_although_no_total_grows(configuration, options):
    account = build_account(configuration, lifetime_years=5)
    [changed] = raise_budgets(configuration, [account], is_named=True, profile="strict", **options).values()
    assert changed == replace(account, usage=replace(account.usage, profile="strict"))
    assert not raise_budgets(configuration, [changed], is_named=True, profile="strict", **options)
