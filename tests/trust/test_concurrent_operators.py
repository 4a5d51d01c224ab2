"""A command commits only against the statement and the authority that it has read."""

import asyncio
import shutil
from unittest import mock

import pytest
from msgspec.structs import replace

from dpsplit.administration.operator_client import Enrollment, open_operator_client
from dpsplit.cli import budget, policy
from dpsplit.common.errors import ConflictError, InvalidInputError
from dpsplit.protocol.fleet_statement import sign_fleet_statement
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import push_statement
from dpsplit.trust.authority import Authority
from dpsplit.trust.enrollment import build_default_plan
from dpsplit.trust.revocation import revoke_credentials
from dpsplit.trust.rotation import advance_rotation
from tests.support.command import run_command_async


def copy_operator_directory(fleet, destination):
    return shutil.copytree(fleet.directory, destination, ignore=shutil.ignore_patterns("data"))


async def restart_store(fleet):
    await fleet.stop_servers()
    await fleet.start_server(Role.STORE, fleet.endpoints[0].name)


def open_client(fleet):
    return open_operator_client(Runtime(fleet.configuration, Role.OPERATOR, "operator"))


async def test_operator_with_a_retired_key_signs_no_statement(fleet, tmp_path):
    await fleet.run_command("rotate", "start")
    await restart_store(fleet)
    lagging_directory = copy_operator_directory(fleet, tmp_path / "lagging")
    for step in "switch", "finish":
        await fleet.run_command("rotate", step, "--force", "--yes")
    assert "missed a step" in await run_command_async(lagging_directory, "rounds", "pause", expected_status=1)


async def test_operator_does_not_replace_a_statement_that_only_the_servers_can_verify(fleet, tmp_path):
    lagging_directory = copy_operator_directory(fleet, tmp_path / "lagging")
    await run_command_async(lagging_directory, "rounds", "pause")
    await fleet.run_command("rotate", "start")
    await restart_store(fleet)
    await fleet.run_command("rotate", "switch", "--force", "--yes")
    await fleet.run_command("offloading", "stop")
    assert "cannot verify" in await run_command_async(lagging_directory, "rounds", "resume", expected_status=1)
    async with open_client(fleet) as client:
        assert (await client.read_statement()).signed.decode_body().is_offloading_stopped


async def test_server_does_not_confirm_another_statement_with_its_number(fleet):
    async with open_client(fleet) as client:
        await client.set_training_paused(True)
        state, credentials = client.runtime.fleet, client.runtime.credentials
        statement = replace(state.statement, is_offloading_stopped=True)
        state.assume_statement(
            sign_fleet_statement(statement, b"", credentials.private_key, credentials.certificate_der)
        )
        assert await push_statement(client.runtime, fleet.endpoints[:1]) == fleet.endpoints[:1]


async def test_concurrent_commands_start_one_rotation(fleet):
    await asyncio.gather(*(fleet.run_command("rotate", "start") for _ in range(2)))
    await fleet.run_command("enroll", "renew")
    async with open_client(fleet) as client:
        assert [item.action for item in await client.read_actions()].count("start_rotation") == 1


async def test_old_copy_of_the_authority_neither_enrolls_nor_rotates(fleet, tmp_path):
    old_directory = copy_operator_directory(fleet, tmp_path / "old")
    await fleet.run_command("rotate", "start")
    await run_command_async(old_directory, "enroll", "request", "bus-1")
    for arguments in ("enroll", "sign", "bus-1.csr"), ("enroll", "local", "bus-2"), ("rotate", "start"):
        assert "old copy" in await run_command_async(old_directory, *arguments, expected_status=1)
    await run_command_async(old_directory, "rotate", "start", "--force")
    assert "old copy" in await fleet.run_command("rotate", "start", expected_status=1)


async def test_interrupted_rotation_continues_with_its_published_keys(fleet, monkeypatch):
    authority = Authority(fleet.directory / "authority")
    monkeypatch.setattr(authority, "write_rotation", lambda *_: None)
    async with open_client(fleet) as client:
        assert (await advance_rotation(client, authority, "start")).number == 1
    await fleet.run_command("rotate", "start")
    assert Authority(authority.directory).newest_key_set_id == client.runtime.fleet.statement.key_set_id


async def test_successive_revocations_leave_a_majority_of_the_store(fleet):
    authority = fleet.deployment.authority
    async with open_client(fleet) as client:
        await client.set_training_paused(True)
        servers = client.runtime.fleet.statement.servers
        member = next(server for server in servers if server.role is Role.STORE)
        for name in "store-b", "store-c":
            authority.issue_credentials(fleet.directory / name, Role.STORE, name)
            servers += (replace(member, name=name),)
        await client.change_statement(client.build_action("publish_servers", ""), servers=servers)
        await revoke_credentials(client, authority, Role.STORE, ["store-b"])
        with pytest.raises(InvalidInputError, match="without store-b, store-c"):
            await revoke_credentials(client, authority, Role.STORE, ["store-c"])
        authority.issue_credentials(fleet.directory / "new-host", Role.STORE, "store-b")
        with pytest.raises(InvalidInputError, match="without store-b, store-c"):  # no member runs with that key
            await revoke_credentials(client, authority, Role.STORE, ["store-c"])


async def test_publish_applies_no_change_that_its_prompt_did_not_list(fleet, monkeypatch):
    async def publish_edge(name):
        async with open_client(fleet) as client:
            await client.set_training_paused(True)
            servers = client.runtime.fleet.statement.servers
            edge = replace(next(server for server in servers if server.role is Role.EDGE), name=name)
            await client.change_statement(client.build_action("publish_servers", ""), servers=(*servers, edge))

    await publish_edge("listed")
    loop = asyncio.get_running_loop()

    def publish_during_prompt(*_, **__):
        asyncio.run_coroutine_threadsafe(publish_edge("unlisted"), loop).result()

    monkeypatch.setattr(policy, "confirm_changes", publish_during_prompt)
    with pytest.raises(ConflictError, match="nothing was changed"):
        await asyncio.to_thread(policy.fleet_app, ["publish", "--config", str(fleet.directory)], standalone_mode=False)
    assert "unlisted" in await fleet.run_command("fleet", "show")


async def test_raise_does_not_overwrite_a_total_that_was_chosen_during_its_prompt(fleet, monkeypatch):
    await fleet.run_command("enroll", "local", "bus")

    async def read_total():
        return (await fleet.run_command("budget", "show", "--json"))["devices"][0]["feature_epsilon"]

    chosen_total = round(1.1 * await read_total())

    def choose_total(*_, **__):
        arguments = "budget", "raise", "bus", "--feature-epsilon", chosen_total, "--reason", "test", "--yes"
        asyncio.run(fleet.run_command(*arguments))

    monkeypatch.setattr(budget, "confirm_changes", choose_total)
    arguments = ["raise", "--all", "--lifetime-years", "20", "--reason", "test", "--config", str(fleet.directory)]
    with pytest.raises(ConflictError, match="since the preview"):
        await asyncio.to_thread(budget.app, arguments, standalone_mode=False)
    assert await read_total() == chosen_total


async def interrupt_commit(client, monkeypatch, command):
    """Return the transaction that `command` has sent, and that has not arrived."""
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(client.store, "commit_transaction", commit := mock.AsyncMock(side_effect=InterruptedError))
        await command
    return commit.call_args.args[0]


@pytest.mark.parametrize("switch_name", ["offloading_stopped", "training_paused"])
@pytest.mark.parametrize("value", [True, False])
async def test_delayed_commit_does_not_undo_a_confirmed_switch(fleet, monkeypatch, switch_name, value):
    async with open_client(fleet) as client:
        await (set_switch := getattr(client, f"set_{switch_name}"))(value)
        transaction = await interrupt_commit(client, monkeypatch, set_switch(not value))
        await set_switch(value)
        await client.store.commit_transaction(transaction)
        assert getattr((await client.read_statement()).signed.decode_body(), f"is_{switch_name}") is value


async def test_delayed_board_replacement_does_not_undo_a_confirmed_revocation(fleet, monkeypatch):
    await fleet.enroll_device()
    async with open_client(fleet) as client:
        await client.revoke_devices(["camera"])
        enrollments = {"camera": Enrollment(bytes(32), build_default_plan(fleet.configuration))}
        transaction = await interrupt_commit(client, monkeypatch, client.enroll_devices(enrollments, replace_keys=True))
        assert await client.revoke_devices(["camera"]) == []
        await client.store.commit_transaction(transaction)
        assert (await client.read_accounts())["camera"].is_revoked
