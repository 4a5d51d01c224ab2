"""What this release infers from the totals that release 0.2 stored."""

import json
import subprocess
import sys

import pytest

from dpsplit.accountant.budget_options import BudgetOptions
from dpsplit.accountant.plan_changes import infer_usage, plan_openings
from dpsplit.migrations.frozen_ledger import FROZEN_CAPS, EarlierAccount, freeze_account
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.releases import SECOND_RELEASE_COMMIT, extract_release

YEAR_FRAME_COUNT = 15 * 86_400 * 365
DEFAULTS_PROGRAM = """
from dpsplit.privacy.guarantees import compute_default_budget
from dpsplit.privacy.profiles import PROFILE_EPSILONS, get_profile

print([
    [compute_default_budget(get_profile(name), fps=fps, frame_count=frame_count), frame_count]
    for name in PROFILE_EPSILONS
    for fps in (0.2, 0.5, 1, 2, 5, 7.5, 10, 15, 25, 29.97, 60)
    for frame_count in [round(fps * 86_400 * 365 * 5)]
])
"""


def build_account(feature_budget, frame_count=YEAR_FRAME_COUNT):
    return freeze_account(
        EarlierAccount(
            format_version=2,
            device_id="bus",
            key_digest=bytes(32),
            feature_budget=feature_budget,
            training_budget=1,
            planned_frame_count=frame_count,
        )
    )


def test_all_opens_every_default_budget_and_no_chosen_one(deployment, tmp_path):
    options = extract_release(SECOND_RELEASE_COMMIT, tmp_path)
    defaults = json.loads(subprocess.check_output([sys.executable, "-c", DEFAULTS_PROGRAM], **options))
    chosen = [[total, count] for budget, count in defaults for total in (budget // 2, budget // 4, 10**6 * count)]
    accounts = {str(plan): build_account(*plan) for plan in defaults + chosen}
    changes = plan_openings(
        deployment.configuration, accounts, dict.fromkeys(accounts, BudgetOptions()), is_named=False
    )
    assert set(changes.plans) == set(map(str, defaults))


@pytest.mark.xfail(reason="bug 132: a camera that 0.2 planned for one year shows five", raises=OpenBugError)
def test_camera_that_was_planned_for_one_year_keeps_its_daily_frames(deployment):
    usage = infer_usage(deployment.configuration, build_account(FROZEN_CAPS["balanced"] * YEAR_FRAME_COUNT))
    with expect_open_bug():
        assert usage.frames_per_day == pytest.approx(YEAR_FRAME_COUNT / 365)
