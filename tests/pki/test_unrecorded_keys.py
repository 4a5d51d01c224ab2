"""`init` of releases 0.1 and 0.2 recorded its keys neither in the authority nor in the store's log."""

import shutil

import pytest

from dpsplit.protocol.identity import Role
from dpsplit.transport.credentials import Credentials
from tests.pki.test_fleet_statement import read_statement
from tests.support.open_bugs import OpenBugError, expect_open_bug


async def revoke_moved_monitor(fleet, destination):
    """Return whether the revocation of a name with a second key covers the first, whose directory has been moved."""
    shutil.move(fleet.directory / "credentials/monitor/monitor", destination)
    fleet.deployment.authority.issue_credentials(destination.with_name("second-key"), Role.MONITOR, "monitor")
    await fleet.run_command("revoke", "monitor", "--role", "monitor")
    return (await read_statement(fleet, "edge-0")).is_revoked(Credentials(destination).identity)


async def test_revocation_covers_a_key_that_was_moved_after_the_upgrade(fleet, tmp_path):
    shutil.rmtree(fleet.directory / "authority/certified-1")
    await fleet.run_command("enroll", "local", "gate-1")
    assert await revoke_moved_monitor(fleet, tmp_path / "laptop")


@pytest.mark.xfail(reason="bug 761: a key that left the machine before the upgrade is unknown", raises=OpenBugError)
async def test_revocation_covers_a_key_that_was_moved_before_the_upgrade(fleet, tmp_path):
    shutil.rmtree(fleet.directory / "authority/certified-1")
    is_revoked = await revoke_moved_monitor(fleet, tmp_path / "laptop")
    with expect_open_bug():
        assert is_revoked
