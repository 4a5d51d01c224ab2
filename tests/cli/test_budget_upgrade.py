"""Each earlier release writes a ledger and a backup, whose feature budgets this release freezes and opens anew."""

import json
import subprocess
import sys

import pytest

from dpsplit.configuration.deployment import load_configuration
from dpsplit.privacy.accounting import COST_PER_EPSILON
from dpsplit.privacy.profiles import get_profile
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime
from tests.support.accountant import DeviceRun
from tests.support.command import COMMAND, run_command, run_init_command, start_command, wait_for_text
from tests.support.releases import FIRST_RELEASE_COMMIT, SECOND_RELEASE_COMMIT, extract_release

ENROLLMENTS = {
    "bus": (),
    "spent": (),
    "stolen": (),
    "school": ("--profile", "strict", "--fps", 5),
    "shop": ("--fps", 1, "--hours-per-day", 8),
    "capped": ("--feature-rho", 3000),
}
SOURCE_ID, FRAME_LIMIT = bytes(32), 77
# Runs in the earlier release, and charges accounts through its own accountant.
SPENDING_PROGRAM = f"""
import asyncio, sys
from pathlib import Path
from tests.support.accountant import DeviceRun
from dpsplit.protocol.identity import Role
from dpsplit.{{0}} import Runtime
from dpsplit.{{1}} import load_configuration

async def spend_budgets():
    for name, total in ("bus", 5_000_000), ("spent", 2**62):
        run = DeviceRun(Runtime(load_configuration(Path(sys.argv[1])), Role.DEVICE, name))
        await run.open_incarnation({SOURCE_ID})
        await run.reserve_budget(total, 1000, source_id={SOURCE_ID}, frame_limit={FRAME_LIMIT})

asyncio.run(spend_budgets())
"""
MODULE_NAMES = {
    FIRST_RELEASE_COMMIT: ("protocol.runtime", "protocol.configuration"),
    SECOND_RELEASE_COMMIT: ("transport.runtime", "configuration.deployment"),
}


def read_rows(directory, **options):
    result = run_command("budget", "show", *ENROLLMENTS, "--json", cwd=directory, **options)
    return {row["device_id"]: row for row in json.loads(result.stdout)["devices"]}


def select_column(rows, key):
    return {device_id: row[key] for device_id, row in rows.items()}


@pytest.fixture(params=MODULE_NAMES)
def earlier_deployment(request, tmp_path):
    """The directory of a stopped deployment with the file `earlier.backup`, and the rows of its `budget show`."""
    directory, earlier = tmp_path / "fleet", extract_release(request.param, tmp_path)
    run_init_command(directory, **earlier)
    with start_command("up", directory, log_path=directory / "up.log", **earlier):
        wait_for_text(directory / "up.log", "are ready")
        for name, options in ENROLLMENTS.items():
            run_command("enroll", "local", name, *options, cwd=directory, **earlier)
        program = SPENDING_PROGRAM.format(*MODULE_NAMES[request.param])
        subprocess.run([sys.executable, "-c", program, directory], cwd=tmp_path, check=True, **earlier)
        run_command("revoke", "stolen", cwd=directory, **earlier)
        run_command("backup", "earlier.backup", cwd=directory, **earlier)
        return directory, read_rows(directory, **earlier)


async def reserve_budget(directory, name):
    """Return the first frame that a new run may release, its grant, and whether its budget is closed."""
    run = DeviceRun(Runtime(load_configuration(directory), Role.DEVICE, name))
    frame_limit = (await run.open_incarnation(SOURCE_ID)).frame_limit
    total, response = await run.reserve_budget(64_000)
    await run.runtime.client.close()
    return frame_limit, total, response.is_closed


async def test_earlier_ledger_is_frozen_and_each_budget_opens_with_its_own_plan(earlier_deployment):
    directory, earlier_rows = earlier_deployment
    with start_command("up", directory, log_path=directory / "up.log"):
        wait_for_text(directory / "up.log", "are ready")
        assert await reserve_budget(directory, "bus") == (FRAME_LIMIT, 0, True)
        assert (
            "budget open bus"
            in run_command(
                "budget",
                "raise",
                "bus",
                "--lifetime-years",
                9,
                "--reason",
                "test",
                "-y",
                cwd=directory,
                expected_status=2,
            ).stderr
        )
        preview = run_command("budget", "open", "--all", cwd=directory, expected_status=2, input="").stderr
        assert "school: profile strict" in preview and "Before" in preview and "--yes" in preview
        assert set(select_column(read_rows(directory), "state").values()) == {"closed", "revoked"}

        assert (
            "`dpsplit budget open`: 5"
            in subprocess.run([*COMMAND, "status"], cwd=directory, capture_output=True, text=True).stdout  # noqa: ASYNC221 (no server runs in this event loop)
        )
        result = run_command("budget", "open", "--all", "--yes", "--json", cwd=directory)
        assert sorted(json.loads(result.stdout)["changed"]) == ["bus", "school", "shop"]
        assert "exhausted: spent" in result.stderr and "earlier budget: capped" in result.stderr
        assert await reserve_budget(directory, "bus") == (FRAME_LIMIT, 64_000, False)
        assert await reserve_budget(directory, "spent") == (FRAME_LIMIT, 0, True)
        run_command("budget", "open", "capped", "--training-rho", 99, "--yes", cwd=directory, expected_status=2)
        (directory / "fleet.csv").write_text("device_id,training_rho\ncapped,99\nbus,99\n")
        run_command("budget", "open", "--csv", "fleet.csv", "--yes", cwd=directory)
        rows = read_rows(directory)
    for key in "feature_rho", "feature_rho_spent", "training_rho", "training_rho_spent":
        assert select_column(rows, key) == select_column(earlier_rows, key)
    assert rows["shop"]["planned_days_left"] == pytest.approx(5 * 365)
    frame_counts = {"bus": 15 * 86400 * 5 * 365, "school": 5 * 86400 * 5 * 365, "shop": 8 * 3600 * 5 * 365}
    for name, frame_count in frame_counts.items():
        cap_epsilon = get_profile("strict" if name == "school" else "balanced").cap / COST_PER_EPSILON
        assert 1 < rows[name]["feature_epsilon"] / (cap_epsilon * frame_count) < 1.2
    assert rows["capped"]["feature_epsilon"] * COST_PER_EPSILON // get_profile("balanced").cap == 2850

    run_command("restore", "earlier.backup", cwd=directory)
    with start_command("up", directory, log_path=directory / "up.log"):
        wait_for_text(directory / "up.log", "are ready")
        restored_rows = read_rows(directory)
    assert select_column(restored_rows, "feature_epsilon") == select_column(rows, "feature_epsilon")
    assert restored_rows["bus"]["feature_epsilon_spent"] > rows["bus"]["feature_epsilon_spent"] > 0
    assert restored_rows["bus"]["feature_rho_spent"] == earlier_rows["bus"]["feature_rho_spent"] == 5
    assert select_column(restored_rows, "state").items() >= {"spent": "closed", "stolen": "revoked"}.items()
