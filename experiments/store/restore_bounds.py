"""Three tighter bounds for a restore, each against a device whose disk is lost with the store.

It runs the product's ledger, device budget and restore on a simulated clock.
journal/bugs/bug-128-restore-overcharges.md has the results.
"""

import secrets

from msgspec.structs import replace

from dpsplit.accountant import ledger
from dpsplit.administration.recovery.account_restoration import AccountSnapshot, LostPeriod, restore_accounts
from dpsplit.configuration.privacy import MAX_FPS, PrivacySettings
from dpsplit.device.link.budget import Budget
from dpsplit.device.transitions import GrantReceived
from dpsplit.privacy.profiles import get_profile
from dpsplit.privacy.spending import SpendingLimits
from dpsplit.protocol.account_messages import CameraSettings
from dpsplit.protocol.budget_messages import MAX_GRANT_S, OpenIncarnationRequest, ReserveBudgetResponse
from dpsplit.protocol.signatures import Signed

CAP, LIVE_FPS, LOST_S, SOURCE_ID = get_profile("balanced").cap, 15, 3600, bytes(32)
PLAN = ledger.BudgetPlan(feature_budget=10**16, training_budget=0, planned_frame_count=10**10)
BACKUP = replace(
    ledger.create_account("bus", bytes(32), PLAN), weakest_settings=CameraSettings("balanced", 1, 1, LIVE_FPS, "0.3.0")
)


def read_file(*, fps, run_s=LOST_S, max_granted_fps=None):
    """Return the indexes of the frames that leave the device in `LOST_S`, if it restarts every `run_s`."""
    account, indexes = BACKUP, []
    for start_s in range(0, LOST_S, run_s):
        account = ledger.open_incarnation(account, OpenIncarnationRequest(account.incarnation, secrets.token_bytes(32)))
        budget = Budget(SpendingLimits(fps=fps, cap=CAP, rate_per_s=CAP * fps, burst=CAP), fps=fps, is_recorded=True)
        budget.incarnation, budget.next_frame_index = account.incarnation, account.frame_limits.get(SOURCE_ID, 0)
        for index in range(run_s * fps):
            if budget.needs_reservation:
                request = budget.build_request(SOURCE_ID)
                if max_granted_fps:  # the prototype of an accountant that enforces the enrolled rate
                    allowance = int(CAP * max_granted_fps * (start_s + index / fps + MAX_GRANT_S))
                    max_total = account.incarnation_total + allowance - account.feature_spend
                    request = replace(request, cumulative_total=min(request.cumulative_total, max_total))
                account = ledger.reserve_budget(account, request)
                response = ReserveBudgetResponse(Signed(b"", b""), account.unreserved_budget, 0)
                budget.accept_grant(GrantReceived(request, response, account.incarnation_total, 0))
            if budget.unspent_grant >= CAP:
                budget.spend_cost(CAP)
                indexes.append(budget.next_frame_index)
            budget.next_frame_index += 1
    return indexes


def count_charged_frames(max_fps):
    period = LostPeriod(
        elapsed_s=LOST_S, active_s=LOST_S, max_fps=max_fps, round_count=0, max_update_cost=0, last_round_number=0
    )
    return restore_accounts([BACKUP], [AccountSnapshot(BACKUP)], period, PrivacySettings())[0].feature_spend // CAP


if __name__ == "__main__":
    print(f"charged frames: {count_charged_frames(MAX_FPS)} now, {count_charged_frames(LIVE_FPS)} at the live rate")
    for fps in 30, 60:
        released, enforced = (len(read_file(fps=fps, max_granted_fps=rate)) for rate in (None, LIVE_FPS))
        print(f"a file at {fps} frames/s releases {released} frames, or {enforced} if the accountant limits the rate")
    limit = count_charged_frames(MAX_FPS)
    for run_s in LOST_S, 10:
        count = sum(index >= limit for index in read_file(fps=60, run_s=run_s))
        print(f"with runs of {run_s} s, {count} released frames lie above a restored frame limit of {limit}")
