"""The sizes of a run's grants: large enough for an outage, and bounded for a restart."""

import pytest
from msgspec.structs import replace

from dpsplit.accountant import ledger
from dpsplit.device.link.budget import FIRST_GRANT_S, STEADY_AGE_S, Budget
from dpsplit.device.transitions import GrantReceived
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.profiles import get_profile
from dpsplit.protocol.budget_messages import MAX_GRANT_S, ReserveBudgetResponse
from dpsplit.protocol.signatures import Signed

PROFILE = get_profile("balanced")


def run_frames(*, fps, duration_s, frame_cost=PROFILE.cap, total_budget=2**60, is_recorded=False):
    """Yield each frame's time, the seconds of frames at the cap that are unspent, and the renewals so far."""
    budget, renewal_count = Budget(compute_limits(PROFILE, fps=fps), fps=fps, is_recorded=is_recorded), 0
    for index in range(round(duration_s * fps)):
        if budget.needs_reservation:
            request, renewal_count = budget.build_request(None), renewal_count + 1
            total = min(total_budget, request.cumulative_total)
            response = ReserveBudgetResponse(Signed(b"", b""), total_budget - total, 0)
            budget.accept_grant(GrantReceived(request, response, total, 0))
        yield index / fps, budget.unspent_grant / PROFILE.cap / fps, renewal_count
        budget.spend_cost(frame_cost)
        budget.frame_count = budget.next_frame_index = index + 1


@pytest.mark.parametrize("fps", [0.1, 1, 15])
@pytest.mark.parametrize("frame_cost", [0, PROFILE.cap // 4, PROFILE.cap])
def test_grant_grows_with_the_run_until_it_covers_ten_minutes_at_the_cap(fps, frame_cost):
    for time_s, unspent_s, renewal_count in run_frames(fps=fps, duration_s=3600, frame_cost=frame_cost):
        assert 0 < unspent_s <= min(MAX_GRANT_S, FIRST_GRANT_S + 2 * time_s) + 1e-6
        assert unspent_s > 600 or time_s < STEADY_AGE_S
        assert unspent_s >= 900 or time_s < 1200
        assert renewal_count <= 12 + time_s / 300


def test_grant_takes_at_most_a_quarter_of_a_small_budget():
    for time_s, unspent_s, _ in run_frames(fps=5, duration_s=1999, total_budget=2000 * 5 * PROFILE.cap):
        assert 0 < unspent_s <= max(FIRST_GRANT_S, (2000 - time_s) / 4) + 1e-6


def test_grant_of_a_file_stays_at_its_first_size():
    assert max(unspent_s for _, unspent_s, _ in run_frames(fps=15, duration_s=600, is_recorded=True)) == FIRST_GRANT_S


def test_lease_runs_on_while_the_board_is_suspended():
    budget = Budget(compute_limits(PROFILE, fps=15), fps=15, is_recorded=False)
    request = budget.build_request(None)
    budget.accept_grant(GrantReceived(request, ReserveBudgetResponse(Signed(b"", b""), 1, 0), 2**40, 1200))
    assert budget.compute_slack_s(100) == 1100
    budget.get_suspended_s = lambda: 1100
    assert (budget.lease_ends_at_s, budget.compute_slack_s(100)) == (100, 0)


@pytest.mark.parametrize("fps", [0.01, 0.1, 0.5, 1, 15])
def test_renewal_waits_while_unsent_releases_would_leave_its_grant_below_the_reserve(fps):
    for unsent_count in range(13):
        budget = Budget(compute_limits(PROFILE, fps=fps), fps=fps, is_recorded=False)
        budget.spent_total = 20 * PROFILE.cap
        budget.get_unsent_cost = lambda count=unsent_count: count * PROFILE.cap
        budget.granted_total = budget.build_request(None).cumulative_total
        assert not (budget.can_renew and budget.needs_reservation)
        assert budget.can_renew or (unsent_count > 0 and fps < 15)


def test_first_renewals_of_a_fleet_are_spread_over_thirteen_seconds():
    def find_first_renewal_s(advance_s):
        budget = Budget(compute_limits(PROFILE, fps=15), fps=15, is_recorded=False)
        budget.renewal_advance_s, budget.granted_total = advance_s, budget.build_request(None).cumulative_total
        while not budget.needs_reservation:
            budget.spend_cost(PROFILE.cap)
            budget.frame_count += 1
        return budget.frame_count / 15

    assert [find_first_renewal_s(13), find_first_renewal_s(0)] == pytest.approx([7, 20], abs=0.1)


@pytest.mark.parametrize(("total_budget_s", "expected_grant_s"), [(10_000, 110), (200, 50), (100, 30), (20, 20)])
def test_first_grant_grows_with_the_wait_within_a_quarter_of_the_budget(total_budget_s, expected_grant_s):
    budget, cost_per_s = Budget(compute_limits(PROFILE, fps=15), fps=15, is_recorded=False), 15 * PROFILE.cap
    for _ in range(2):  # each attempt to open a run starts the count of frames anew
        budget.frame_count += 20 * 15
        budget.forfeit_grant()
    plan = ledger.BudgetPlan(feature_budget=total_budget_s * cost_per_s, training_budget=0, planned_frame_count=1)
    account = replace(ledger.create_account("bus", b"key", plan), nonce=b"nonce")
    account = ledger.reserve_budget(account, budget.build_request(None))
    assert account.feature_spend == expected_grant_s * cost_per_s
    assert ledger.reserve_budget(account, budget.build_request(None)) == account
