"""Each defect of the accountant, or of a device's spending, violates its condition."""

import pytest
from msgspec.structs import replace

from dpsplit.common.errors import UnavailableError
from dpsplit.device.frames import Reason
from dpsplit.protocol.budget_messages import CHARGE_UPDATE, ChargeUpdateRequest
from dpsplit.tools.simulation.checker import check_history
from tests.support.scripted_history import (
    FIRST_BLOCK,
    LIMITS,
    PLAN,
    ScriptedDevice,
    add_dummy_signature,
    start_device,
)
from tests.support.scripted_round import PARAMETERS


@pytest.mark.parametrize(
    ("feature_spend", "condition", "fragment"),
    [
        (FIRST_BLOCK, "B1", "was granted"),
        (PLAN.feature_budget + 1, "B2", "exceed the budgets"),
        (4 * FIRST_BLOCK, "B5", "was requested"),
        (0, "B7", "its runs spent"),
    ],
)
def test_wrong_stored_spend_is_a_violation(script, assert_violation, feature_spend, condition, fragment):
    with script.record_history():
        device = start_device(script)
        device.reserve_budget()
        device.process_frames(range(2))
        device.change_account(feature_spend=feature_spend)
    assert_violation(condition, fragment)


def test_charge_that_is_missing_from_one_later_reply_is_a_violation(script, assert_violation):
    with script.record_history():
        device = start_device(script)
        device.change_account(feature_spend=0)
        device.reserve_budget()
        device.change_account(feature_spend=2 * FIRST_BLOCK)
    assert_violation("B1", "a reply grants")


def test_release_before_its_grant_is_a_violation(script, assert_violation):
    with script.record_history():
        device = ScriptedDevice(script, "camera")
        device.load_version(1)
        device.process_frames(range(1))
        device.reserve_budget()
    assert_violation("B3", "sequence 1 left before a grant covered it")


@pytest.mark.parametrize(
    ("total", "stored_spend", "condition", "fragment"),
    [
        (LIMITS.cap, LIMITS.cap, "B3", "left before a grant covered it"),
        (FIRST_BLOCK, FIRST_BLOCK - 1, "B1", "was granted"),
    ],
)
def test_grant_of_an_opening_call_is_checked(script, assert_violation, total, stored_spend, condition, fragment):
    with script.record_history():
        device = ScriptedDevice(script, "camera")
        device.open_with_reservation(total)
        device.load_version(1)
        device.process_frames(range(10))
        device.change_account(feature_spend=stored_spend)
    assert_violation(condition, fragment)


def test_crash_loop_is_within_the_forfeit_bound(script):
    with script.record_history():
        for index in range(5):
            start_device(script).process_frames([index])
    assert check_history(script.directory).violations == []


def test_crash_loop_with_larger_blocks_is_a_violation(script, assert_violation):
    with script.record_history():
        for _ in range(5):
            start_device(script).reserve_budget(3 * FIRST_BLOCK + 1)
    assert_violation("B6", "differ by more than")


def test_restart_that_restores_the_budget_is_a_violation(script, assert_violation):
    with script.record_history():
        start_device(script).change_account(feature_spend=0)
        start_device(script)
    assert_violation("B7", "a reply grants")


def test_reused_incarnation_is_a_violation(script, assert_violation):
    with script.record_history():
        start_device(script).change_account(incarnation=0)
        start_device(script)
    assert_violation("B8", "reuses an incarnation")


def test_process_that_opens_a_second_incarnation_has_no_violation(script):
    with script.record_history():
        device = start_device(script)
        device.process_frames(range(3))
        device.open_incarnation()
        device.reserve_budget()
        device.process_frames(range(3, 6))
    assert check_history(script.directory).violations == []


@pytest.mark.parametrize(
    ("is_steady", "excess", "has_violation"), [(True, 0, False), (True, 1, True), (False, 0, True)]
)
def test_only_a_steady_run_may_forfeit_one_long_grant(script, is_steady, excess, has_violation):
    script.run_fields["has_steady_grants"] = is_steady
    with script.record_history():
        start_device(script, plan=replace(PLAN, feature_budget=2**50)).reserve_budget(120 * FIRST_BLOCK + excess)
    assert bool(check_history(script.directory).violations) == has_violation


def test_true_exhaustion_is_counted_and_is_no_violation(script):
    with script.record_history():
        device = start_device(script, plan=replace(PLAN, feature_budget=LIMITS.levels[0] + LIMITS.cap))
        device.process_frames(range(2))
        device.deliver_result(device.capture_frame(2), reason=Reason.BUDGET_EXHAUSTED)
    checked_run = check_history(script.directory)
    assert (checked_run.violations, checked_run.summary.totals["exhausted_device_count"]) == ([], 1)


@pytest.mark.parametrize(("recorded_fraction", "has_violation"), [(0, False), (1, False), (0.5, True)])
def test_training_spend_without_a_receipt_must_equal_the_charges_of_lost_replies(
    script, recorded_fraction, has_violation
):
    request = ChargeUpdateRequest(add_dummy_signature(replace(PARAMETERS, noise_multiplier=2)), bytes(32))
    with script.record_history():
        device = start_device(script)
        device.record_call(CHARGE_UPDATE, request, UnavailableError("no answer"))
        device.change_account(training_spend=int(125_000 * recorded_fraction))
    assert bool(check_history(script.directory).violations) == has_violation
