"""`init` of releases 0.1 and 0.2 recorded its keys neither in the authority nor in the store's log."""

import shutil
from unittest import mock

import pytest

from dpsplit.protocol.identity import Role, compute_name_digest
from dpsplit.transport.credentials import Credentials
from dpsplit.trust.authority import Authority
from dpsplit.trust.certificate_requests import renew_local_credentials
from tests.trust.test_fleet_statement import read_statement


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


@pytest.mark.parametrize("has_second_key", [True, False])
async def test_revocation_covers_a_key_that_was_moved_before_the_upgrade(fleet, tmp_path, has_second_key):
    directory, authority = fleet.directory / "credentials/monitor/monitor", fleet.deployment.authority
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(Authority, "_record_expiry", lambda *_: False)  # the certificate of an earlier release
        authority.issue_credentials(directory, Role.MONITOR, "monitor")
    shutil.rmtree(fleet.directory / "authority/certified-1")
    shutil.move(directory, moved_directory := tmp_path / "laptop")
    if has_second_key:
        authority.issue_credentials(tmp_path / "second-key", Role.MONITOR, "monitor")
    await fleet.run_command("revoke", "monitor", "--role", "monitor")
    assert (await read_statement(fleet, "edge-0")).is_revoked(Credentials(moved_directory).identity)

    shutil.copytree(moved_directory, directory, dirs_exist_ok=True)
    assert "monitor/certificate.pem: not renewed" in await fleet.run_command("enroll", "renew")
    shutil.rmtree(directory)
    for arguments in ("request", "monitor"), ("sign", "monitor.csr"):
        await fleet.run_command("enroll", *arguments, "--role", "monitor")
    await fleet.run_command("enroll", "install", "monitor.bundle")
    assert not (await read_statement(fleet, "edge-0")).is_revoked(Credentials(directory).identity)


async def test_renewal_from_a_read_only_copy_keeps_a_successor_outside_its_names_revocation(deployment, monkeypatch):
    directory = deployment.build_runtime(Role.MONITOR).credentials.directory
    revoked_keys = frozenset([compute_name_digest(Role.MONITOR, "monitor")])
    deployment.authority.add_revocations(revoked_keys)
    shutil.rmtree(deployment.authority.directory / "certified-1")
    monkeypatch.setattr("dpsplit.trust.authority.write_files_atomically", mock.Mock(side_effect=PermissionError))
    assert renew_local_credentials(deployment.configuration, deployment.authority) == 1
    assert not Credentials(directory).identity.is_listed(revoked_keys)
