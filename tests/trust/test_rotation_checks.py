"""A step of a rotation knows which hosts hold which keys."""

import pytest

from dpsplit.common.errors import PermissionDeniedError
from dpsplit.protocol.budget_messages import Grant
from dpsplit.protocol.edge_messages import ANNOUNCE_EDGE, EdgeListing
from dpsplit.protocol.identity import Role
from dpsplit.protocol.signatures import Signer, verify_statement
from dpsplit.rounds.coordinator.registry import Registry
from dpsplit.trust.authority import Authority
from dpsplit.trust.certificate_requests import renew_local_credentials
from dpsplit.trust.rotation import advance_rotation, list_lagging_hosts
from tests.support.command import run_command_async
from tests.support.edge_cluster import poll_until
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.trust.test_concurrent_operators import copy_operator_directory, open_client, restart_store


async def test_host_renewed_by_an_old_authority_counts_as_lagging(fleet, tmp_path):
    await fleet.enroll_device()
    old_authority = Authority(copy_operator_directory(fleet, tmp_path / "old") / "authority")
    async with open_client(fleet) as client:
        current_authority = await advance_rotation(client, fleet.deployment.authority, "start")
    hosts = {"store store-0", "accountant accountant-0", "device camera"}
    for authority, expected_hosts in (old_authority, hosts), (current_authority, set()):
        renew_local_credentials(fleet.configuration, authority)
        await fleet.stop_servers()
        await fleet.start_servers()
        incarnation = (await fleet.read_account()).incarnation
        async with fleet.run_device(fleet.build_runtime(fleet.directory, Role.DEVICE, "camera")):
            await poll_until(fleet.read_account, lambda account: account.incarnation > incarnation)  # noqa: B023
        async with open_client(fleet) as client:
            assert hosts.intersection(await list_lagging_hosts(client, current_authority.rotation)) == expected_hosts


async def test_edge_that_only_its_announcement_lists_counts_as_lagging(fleet, monkeypatch):
    monkeypatch.setattr("dpsplit.transport.edge_list.LISTING_LIFETIME_S", 600)
    edge, listing = fleet.deployment.build_runtime(Role.EDGE, "edge-9"), EdgeListing("edge-9", "127.0.0.1", 1, 0, 1)
    await edge.client.call_method(fleet.configuration.accountants[0], ANNOUNCE_EDGE, listing, timeout_s=60)
    async with open_client(fleet) as client:
        authority = await advance_rotation(client, fleet.deployment.authority, "start")
        names = await list_lagging_hosts(client, authority.rotation)
    assert [name for name in names if name.startswith("edge")] == ["edge edge-0", "edge edge-1", "edge edge-9"]


async def test_finish_fails_while_a_revoked_server_holds_the_new_signing_key(fleet):
    for name in "early", "late":
        fleet.deployment.build_runtime(Role.ACCOUNTANT, name)

    async def run_step(step, **options):
        result = await fleet.run_command("rotate", step, "--force", "--yes", "--json", **options)
        await restart_store(fleet)
        return result

    for step, name in ("start", "early"), ("switch", "late"):
        await run_step(step)
        await fleet.run_command("revoke", name, "--role", "accountant")
    for _ in range(2):
        assert (await run_step("finish", expected_status=1))["revoked_key_holders"] == ["accountant late"]
    for step in "start", "switch", "finish":
        assert not (await run_step(step))["revoked_key_holders"]


@pytest.mark.parametrize("copied_step", ["start", "switch"])
async def test_finish_with_another_copy_names_a_server_that_was_revoked_after_switch(fleet, tmp_path, copied_step):
    options, other_directory = ("--force", "--yes", "--json"), tmp_path / "other"
    for step, name in ("start", "early"), ("switch", "late"):
        await fleet.run_command("rotate", step, *options)
        await restart_store(fleet)
        if step == copied_step:
            copy_operator_directory(fleet, other_directory)
        Authority(fleet.directory / "authority").issue_credentials(tmp_path / name, Role.ACCOUNTANT, name)
        await fleet.run_command("revoke", name, "--role", "accountant")
    await fleet.run_command("revoke", "early", "--role", "accountant")
    await run_command_async(other_directory, "rotate", "switch", *options)
    result = await run_command_async(other_directory, "rotate", "finish", *options, expected_status=1)
    assert result["revoked_key_holders"] == ["accountant late"]


async def test_version_stays_valid_if_no_coordinator_has_run_between_switch_and_finish(fleet):
    for step in "start", "switch", "finish":
        await fleet.run_command("rotate", step, "--force", "--yes")
        await restart_store(fleet)
    credentials = fleet.build_runtime(fleet.directory, Role.COORDINATOR, "coordinator-0").credentials
    async with open_client(fleet) as client:
        (summary,) = await Registry(client.store, credentials).list_versions(1)
    assert summary.is_verified


async def test_revoked_device_is_not_renewed(fleet):
    for arguments in ("request", "bus-1"), ("sign", "bus-1.csr"), ("install", "bus-1.bundle"):
        await fleet.run_command("enroll", *arguments)
    await fleet.run_command("revoke", "bus-1")
    paths = fleet.directory / "bus-1.bundle", fleet.directory / "credentials/device/bus-1/certificate.pem"
    contents = [path.read_bytes() for path in paths]
    for arguments in ("enroll", "renew"), ("enroll", "renew", "bus-1.bundle"), ("rotate", "start", "bus-1.bundle"):
        assert "its key is revoked" in await fleet.run_command(*arguments)
        assert [path.read_bytes() for path in paths] == contents


@pytest.mark.xfail(reason="bug 764: a revoked accountant keeps its role's signing key", raises=OpenBugError)
async def test_grant_of_a_revoked_accountant_is_refused(fleet):
    signer = Signer(fleet.deployment.build_runtime(Role.ACCOUNTANT, "stolen").credentials)
    await fleet.run_command("revoke", "stolen", "--role", "accountant")
    trust = fleet.deployment.build_runtime(Role.EDGE).credentials.trust
    try:
        grant = verify_statement(signer.sign_statement(Grant("camera", 1, 10**12)), Grant, trust)
    except PermissionDeniedError:
        grant = None
    with expect_open_bug():
        assert grant is None
