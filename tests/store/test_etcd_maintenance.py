"""Upgrades, a full database and an unreadable disk, with real etcd members."""

import asyncio
import functools
import itertools
import os
import sqlite3
import subprocess
from pathlib import Path

import pytest
import tomli_w

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.monitoring.status import StatusPoller
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.rounds.coordinator.server import run_coordinator
from dpsplit.store.etcd.directory import MemberDirectory, MemberState
from dpsplit.store.etcd.messages import collect_statuses
from dpsplit.store.interface import MAX_VALUE_BYTES, Transaction
from dpsplit.store.server import initialize_store, run_store
from dpsplit.transport.rpc_client import retry_unavailable
from tests.support.command import run_command_async
from tests.support.deployment import run_role
from tests.support.edge_cluster import poll_until
from tests.support.store import open_store, serve_store
from tests.support.store_cluster import CounterLoad, manage_members, start_members

ETCD = {"store_kind": "etcd"}


def find_etcd_directory(minor_version):
    for directory in os.get_exec_path():
        path = Path(directory, "etcd")
        if path.exists() and f"Version: {minor_version}.".encode() in subprocess.check_output([path, "--version"]):
            return directory
    pytest.skip(f"this test needs etcd {minor_version} somewhere on PATH")


def write_configuration(deployment):
    table = deployment.configuration.model_dump(mode="json", exclude_unset=True)
    (deployment.directory / "dpsplit.toml").write_text(tomli_w.dumps(table))


def set_quota(deployment, quota_mib):
    settings = deployment.configuration.store.model_copy(update={"quota_mib": quota_mib})
    deployment.configuration = deployment.configuration.model_copy(update={"store": settings})
    write_configuration(deployment)


async def kill_members(members):
    await asyncio.gather(*(member.kill() for member in members))


async def wait_for_status(deployment, predicate):
    return await poll_until(StatusPoller(deployment.build_runtime(Role.MONITOR)).poll_servers, predicate)


async def put_large_value(store, key):
    """A commit may time out on a loaded machine, and this one can be repeated."""
    await retry_unavailable(lambda: store.commit_transaction(Transaction({}, {key: bytes(MAX_VALUE_BYTES)})))


async def write_large_values(store, count):
    for _ in range(count):
        await store.commit_transaction(Transaction({}, {"accounts/large": bytes(MAX_VALUE_BYTES)}))


@pytest.mark.parametrize("deployment_options", [ETCD])
@pytest.mark.parametrize("has_lost_disk", [False, True])
async def test_members_of_two_minor_versions_restart_together(deployment, has_lost_disk):
    old_directory, new_directory = map(find_etcd_directory, ("3.4", "3.5"))
    async with manage_members(deployment) as members, open_store(deployment, Role.ACCOUNTANT) as store:
        for member, directory in zip(members, [new_directory, old_directory, old_directory], strict=True):
            member.program_directory, member.snapshot_count = directory, 50
        await start_members(members)
        async with CounterLoad(store) as load:
            await load.wait_for_progress()
            if has_lost_disk:  # the last writes are then only on the member with the newer etcd
                await members[1].kill()
            await load.wait_for_progress(20)
            await kill_members(members)
            if has_lost_disk:
                members[2].replace_disk()
            await start_members(members)
            await load.wait_for_progress()
            await kill_members(members)
            for member in members:
                member.program_directory = new_directory
            await start_members(members)
            await load.wait_for_progress()


@pytest.mark.parametrize("deployment_options", [ETCD])
async def test_data_of_a_later_etcd_is_refused_and_kept(deployment):
    runtime = deployment.build_runtime(Role.STORE)
    initialize_store(deployment.configuration, runtime.name)
    directory = MemberDirectory(runtime.data_directory)
    directory.write_state(state := MemberState(phase="voter", etcd_version=(3, 6, 4)))
    with pytest.raises(InvalidInputError, match=r"last served with etcd 3\.6\.4"):
        await run_store(runtime)
    assert directory.read_state() == state


@pytest.mark.parametrize("deployment_options", [ETCD])
async def test_full_store_warns_first_serves_backups_and_recovers(deployment):
    set_quota(deployment, 16)
    async with manage_members(deployment) as members, open_store(deployment, Role.ACCOUNTANT) as store:
        await start_members(members)
        async with run_role(run_coordinator, deployment.build_runtime(Role.COORDINATOR)):  # a backup needs a model
            await RegistryClient(deployment.build_runtime(Role.OPERATOR)).list_versions()
        assert MemberDirectory(members[0].directory).read_state().etcd_version >= (3, 4)
        # Distinct keys, which no automatic compaction frees.
        keys = [f"accounts/{index}" for index in range(70)]
        async with open_store(deployment) as operator_store:
            for index, key in enumerate(keys):
                await put_large_value(operator_store, f"large/{key}")
                if index == 40:
                    await wait_for_status(deployment, lambda status: "of store.quota_mib" in str(status["warnings"]))
                    await store.commit_transaction(Transaction({}, {"accounts/small": b""}))
            await kill_members(members)
            await start_members(members)
            await wait_for_status(deployment, lambda status: str(status["servers"]).count("store compact") == 3)
            with pytest.raises(UnavailableError, match=r"above store\.quota_mib = 16"):
                await write_large_values(store, 1)
            assert await retry_unavailable(lambda: store.get_entry("accounts/large")) is None
            await run_command_async(deployment.directory, "backup", "full.backup")
            for key in keys:
                deletion = Transaction({}, deletes=[f"large/{key}"])
                await retry_unavailable(functools.partial(operator_store.commit_transaction, deletion))
        paths = [member.directory / "etcd/member/snap/db" for member in members]
        used_block_counts = [path.stat().st_blocks for path in paths]
        await run_command_async(deployment.directory, "store", "compact")
        assert all(path.stat().st_blocks < count / 2 for path, count in zip(paths, used_block_counts, strict=True))
        await retry_unavailable(lambda: write_large_values(store, 1))


@pytest.mark.parametrize("deployment_options", [ETCD])
async def test_rounds_stop_while_accountants_can_still_write(deployment, monkeypatch):
    monkeypatch.setattr("dpsplit.rounds.coordinator.store_space._POLL_INTERVAL_S", 0.1)
    monkeypatch.setattr("dpsplit.rounds.coordinator.leader.compute_poll_interval", lambda interval_s: 0.1)
    set_quota(deployment, 32)
    monitor = deployment.build_runtime(Role.MONITOR)
    async with (
        serve_store(deployment),
        open_store(deployment) as operator_store,
        open_store(deployment, Role.ACCOUNTANT) as store,
        run_role(run_coordinator, deployment.build_runtime(Role.COORDINATOR)),
    ):
        registry = RegistryClient(monitor)
        await poll_until(registry.get_status, lambda status: "devices are online" in status.idle_reason)
        for index in itertools.count():
            await put_large_value(operator_store, f"large/{index}")
            statuses = await collect_statuses(monitor, deployment.configuration.store.members)
            if max(status.used_bytes for status in statuses.values()) > 0.86 * 32 * 2**20:
                break
            await asyncio.sleep(0.05 * (index > 80))
        await poll_until(registry.get_status, lambda status: "85% of store.quota_mib" in status.idle_reason)
        health = await monitor.client.call_method(deployment.configuration.coordinators[0], GET_HEALTH, Empty())
        assert "raise the quota" in health.problem
        await retry_unavailable(lambda: store.commit_transaction(Transaction({}, {"accounts/small": b""})))


@pytest.mark.parametrize("deployment_options", [ETCD])
async def test_alarm_of_etcd_own_quota_ends_with_a_restart(deployment):
    async with manage_members(deployment) as members, open_store(deployment, Role.ACCOUNTANT) as store:
        for member in members:
            member.etcd_options = {"quota-backend-bytes": 2**21}  # as an earlier release set it, but smaller
        await start_members(members)
        await store.commit_transaction(Transaction({}, {"accounts/kept": b"1"}))
        with pytest.raises(UnavailableError, match="space exceeded"):
            for _ in range(200):  # etcd 3.5 counts only a write that is not nested, which a deletion adds
                await write_large_values(store, 1)
                await store.commit_transaction(Transaction({}, deletes=["accounts/absent"]))
        await kill_members(members)
        for member in members:
            member.etcd_options = {}
        await start_members(members)
        assert (await retry_unavailable(lambda: store.get_entry("accounts/kept"))).value == b"1"
        await retry_unavailable(lambda: write_large_values(store, 1))


@pytest.mark.parametrize("deployment_options", [ETCD])
async def test_unreadable_disk_is_named_and_its_member_rejoins(deployment):
    write_configuration(deployment)
    async with manage_members(deployment) as members, open_store(deployment, Role.ACCOUNTANT) as store:
        for member in members:
            member.snapshot_count = 20
        await start_members(members)
        async with CounterLoad(store) as load:
            await load.wait_for_progress(30)
            await kill_members(members)
            (damaged := members[1]).directory.joinpath("etcd/member/snap/db").unlink()
            for member in members:
                member.start()
            command = f"dpsplit store rejoin {damaged.name}"
            status = await wait_for_status(deployment, lambda status: command in str(status["servers"]))
            [error] = [server["error"] for server in status["servers"] if server["name"] == damaged.name]
            assert "panic" in error or "fatal" in error or "snapshot" in error
            await damaged.kill()
            assert "--yes" in await run_command_async(deployment.directory, *command.split()[1:], expected_status=2)
            await run_command_async(deployment.directory, *command.split()[1:], "--yes")
            await start_members([damaged])
            await load.wait_for_progress()
        assert list(damaged.directory.glob("replaced-*/etcd/member/wal/*.wal"))


async def test_store_needs_no_serialize_method(deployment, monkeypatch):
    class ConnectionWithoutSerialize(sqlite3.Connection):
        serialize = None

    connect = sqlite3.connect
    monkeypatch.setattr(
        sqlite3,
        "connect",
        lambda *arguments, **options: connect(*arguments, factory=ConnectionWithoutSerialize, **options),
    )
    async with serve_store(deployment), open_store(deployment) as store:
        assert await store.commit_transaction(Transaction({}, {"key": b"value"}))


def test_old_sqlite_is_refused_by_name(deployment, monkeypatch):
    monkeypatch.setattr(sqlite3, "sqlite_version_info", (3, 22, 0))
    with pytest.raises(InvalidInputError, match=r"the store needs SQLite 3\.24 or later"):
        initialize_store(deployment.configuration, deployment.configuration.store.members[0].name)
