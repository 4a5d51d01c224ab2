"""Where the approval key is, and what the privacy report says about it."""

import pytest

from tests.support.command import run_command
from tests.support.open_bugs import OpenBugError, expect_open_bug


async def test_privacy_report_names_an_approval_key_in_the_deployments_directory(fleet, tmp_path):
    report = await fleet.run_command("privacy-report", "--json", "--output", "report.html")
    assert "on no server" not in str(report["claims"])
    for text in str(report["warnings"]), (fleet.directory / "report.html").read_text():
        assert "approval key is still in" in text
    (fleet.directory / "approval").rename(tmp_path / "approver")
    assert not (await fleet.run_command("privacy-report", "--json"))["warnings"]


@pytest.mark.xfail(reason="bug 406: init writes the approval key beside the servers' keys", raises=OpenBugError)
def test_init_leaves_no_approval_key_in_the_servers_directory(tmp_path):
    run_command("init", tmp_path)
    with expect_open_bug():
        assert not (tmp_path / "approval/key.pem").exists()
