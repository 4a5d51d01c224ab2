"""Real etcd members lose no acknowledged write. `CounterLoad` fails on the first read that misses one."""

import asyncio
import contextlib
import functools
import os
import shutil
import signal

import grpc
import pytest
from aetcd import rpc

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.launcher.initialization import build_deployment_table, initialize_deployment
from dpsplit.protocol.identity import Role
from dpsplit.store.client import find_leader_name
from dpsplit.store.etcd.backend import PROBE_KEY
from dpsplit.store.etcd.directory import MemberDirectory
from dpsplit.store.etcd.inspection import wait_for_position
from dpsplit.store.etcd.member import LocalMember
from dpsplit.store.etcd.messages import StartRequest
from dpsplit.store.etcd.process import PEER_SOCKET_NAME, EtcdProcess
from dpsplit.store.interface import Transaction
from dpsplit.store.remote_backend import GET_ENTRIES
from dpsplit.store.server import run_store
from dpsplit.transport.rpc_client import retry_unavailable
from tests.support.command import COMMAND
from tests.support.deployment import wait_until
from tests.support.store import open_store
from tests.support.store_cluster import CounterLoad, is_unlocked, manage_members, start_members, wait_until_ready


@pytest.fixture
def deployment_options():
    return {"store_kind": "etcd"}


@pytest.fixture
async def members(deployment):
    async with manage_members(deployment) as members:
        yield members


@pytest.fixture
async def store(deployment):
    async with open_store(deployment, Role.ACCOUNTANT) as store:
        yield store


async def kill_members(members):
    await asyncio.gather(*(member.kill() for member in members))


async def wait_for_event(members, event):
    return await wait_until(lambda: next((member for member in members if event in member.get_events()), None))


@pytest.mark.parametrize(("disk", "stale_index"), [("empty", 0), ("initialised", 1), ("old", 2)])
async def test_stale_and_lagging_members_form_no_quorum(members, store, tmp_path, disk, stale_index):
    stale, lagging, current = members[stale_index:] + members[:stale_index]
    copies = {"empty": None, "initialised": await stale.copy_disk(tmp_path / "initialised")}
    for member in members:
        member.snapshot_count = 50 if disk == "old" else None
    await start_members(members)
    async with CounterLoad(store) as load:
        await load.wait_for_progress()
        copies["old"] = await stale.copy_disk(tmp_path / "old")
        await lagging.kill()
        await load.wait_for_progress(100)
        current.send_signal(signal.SIGSTOP)
        await stale.kill()
        stale.replace_disk(copies[disk])
        stale.start()
        lagging.start()
        with pytest.raises(UnavailableError):
            await store.get_entry("accounts/0")
        current.send_signal(signal.SIGCONT)
        await wait_until_ready(members)
        await load.wait_for_progress()


async def test_reads_and_scans_are_committed_to_the_log(members, store):
    async def read_last_index():
        indexes = []
        for member in members:
            with contextlib.chdir(member.directory):
                async with grpc.aio.insecure_channel(
                    "unix:client:0", [("grpc.default_authority", "localhost")]
                ) as channel:
                    indexes.append((await rpc.MaintenanceStub(channel).Status(rpc.StatusRequest())).raftIndex)
        return max(indexes)

    await start_members(members)
    first_index, repetition_count = await read_last_index(), 100
    for _ in range(repetition_count):
        await retry_unavailable(lambda: store.get_entry("accounts/0"))
        await retry_unavailable(lambda: store.scan_prefix("accounts/"))
    assert await read_last_index() >= first_index + 2 * repetition_count


async def test_wiped_leader_rejoins_without_stopping_the_others(deployment, members, store):
    await start_members(members)
    async with CounterLoad(store) as load:
        await load.wait_for_progress()
        while not (leader_name := await find_leader_name(deployment.build_runtime(Role.OPERATOR))):
            pass
        (leader,) = [member for member in members if member.name == leader_name]
        await leader.kill()
        await load.wait_for_progress()
        leader.replace_disk()
        await start_members([leader])
        assert leader.get_events() == ["member_wiped", "learner_started", "ready"]
        await next(member for member in members if member is not leader).kill()
        await load.wait_for_progress()


@pytest.mark.parametrize("event", ["voter_started", "learner_added", "learner_started", "learner_promoted"])
async def test_first_voter_can_lose_its_disk_at_each_step_of_a_restart(members, store, event):
    await start_members(members)
    async with CounterLoad(store) as load:
        await members[2].kill()
        await load.wait_for_progress()
        await kill_members(members)
        for member in members:
            member.start({event: signal.SIGKILL})
        await wait_for_event(members, event)
        await kill_members(members)
        (await wait_for_event(members, "voter_started")).replace_disk()
        await start_members(members)
        await load.wait_for_progress()


@pytest.mark.parametrize("event", ["member_removed", "learner_added", "learner_promoted"])
async def test_admitting_voter_can_lose_its_disk_at_each_step_of_a_rejoin(members, store, event):
    for member in members:
        member.start({event: signal.SIGKILL}, first_event="member_removed")
    await wait_until_ready(members)
    async with CounterLoad(store) as load:
        await load.wait_for_progress()
        await members[2].kill()
        members[2].start()
        voter = await wait_for_event(members, "member_removed")
        await wait_until(lambda: not voter.process.is_alive())
        await kill_members(members)
        voter.replace_disk()
        await start_members(members)
        await load.wait_for_progress()


async def test_first_start_survives_a_kill_at_each_step(members, store):
    for event in "member_stopped", "disk_inspected", "voter_started", "member_wiped", "learner_promoted":
        for member in members:
            member.start({event: signal.SIGKILL})
        await wait_until(lambda: not all(member.process.is_alive() for member in members))
        await kill_members(members)
    await start_members(members)
    assert await store.scan_prefix("accounts/") == {}


@pytest.mark.parametrize("lost_index", [0, 1])
async def test_last_acknowledged_write_is_on_each_of_two_disks(members, store, lost_index):
    await start_members(members)
    await members[2].kill()
    await retry_unavailable(lambda: store.commit_transaction(Transaction({}, {"accounts/last": b"1"})))
    for member in members[:2]:
        member.send_signal(signal.SIGKILL)
    await kill_members(members)
    members[lost_index].replace_disk()
    await start_members(members)
    assert await retry_unavailable(lambda: store.get_entry("accounts/last"))


async def test_members_agree_after_a_restart_from_a_database_that_is_ahead_of_its_log(deployment, members, tmp_path):
    """A killed etcd may have applied a write whose commit its log lacks. The restart drops that entry from the log."""
    await start_members(members)
    await kill_members(members)
    directory = MemberDirectory(members[0].directory)
    log_path, copy_path = directory.etcd_path / "member" / "wal", tmp_path / "wal"
    with directory.hold_lock() as lock_descriptor:
        options = {"force-new-cluster": "true", "listen-peer-urls": f"unix://{PEER_SOCKET_NAME}"}
        process = EtcdProcess(directory.etcd_path, lock_descriptor, options)
        await wait_for_position(process)
        for _ in range(10):  # makes this disk the most recent one
            await process.send_request(rpc.PutRequest(key=PROBE_KEY))
        shutil.copytree(log_path, copy_path, ignore=shutil.ignore_patterns("*.tmp"))
        await process.send_request(rpc.PutRequest(key=b"accounts/0", value=b"1"))
        await process.send_request(rpc.HashRequest())  # commits the database
        await process.stop()
    shutil.rmtree(log_path)
    copy_path.rename(log_path)
    await start_members(members)
    client = deployment.build_runtime(Role.ACCOUNTANT).client
    for endpoint in deployment.configuration.store.members:
        (entry,) = await retry_unavailable(functools.partial(client.call_method, endpoint, GET_ENTRIES, ["accounts/0"]))
        assert entry and entry.value == b"1", endpoint.name
    await client.close()


async def test_store_without_two_disks_is_an_error(members):
    await start_members(members)
    for lost_members in members[1:], members[:1]:
        await kill_members(members)
        for member in lost_members:
            member.replace_disk()
        for member in members:
            member.start()
        await wait_until(lambda: any("the store is missing" in event for event in members[0].get_events()))


async def test_second_disk_lost_before_the_first_has_caught_up_is_an_error(members, store):
    await start_members(members)
    await kill_members(members)
    members[2].replace_disk()
    for member in members:
        member.start({"member_wiped": signal.SIGKILL})
    await wait_for_event(members[2:], "member_wiped")
    await kill_members(members)
    (await wait_for_event(members, "voter_started")).replace_disk()
    for member in members:
        member.start()
    await wait_until(lambda: any("the store is missing" in event for event in members[0].get_events()))


async def test_etcd_does_not_outlive_a_supervisor_that_is_killed_while_starting_it(tmp_path):
    initialize_deployment(tmp_path / "fleet", build_deployment_table(store_kind="etcd"))
    script = f'case "$*" in *data-dir*) kill -KILL $PPID; sleep 1;; esac; exec {shutil.which("setpriv")} "$@"'
    (tmp_path / "setpriv").write_text(f"#!/bin/sh\n{script}\n")
    (tmp_path / "setpriv").chmod(0o700)
    environment = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    command = (*COMMAND, "serve", "store", "--config", tmp_path / "fleet", "--name")
    processes = [await asyncio.create_subprocess_exec(*command, f"store-{i}", env=environment) for i in range(3)]
    try:
        assert await processes[0].wait() == -signal.SIGKILL
        await wait_until(lambda: is_unlocked(tmp_path / "fleet/data/store/store-0"))
    finally:
        for process in processes[1:]:
            process.kill()
            await process.wait()


async def test_missing_binary_gives_the_install_command(deployment, monkeypatch, tmp_path):
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(DpsplitError, match="apt install etcd-server"):
        await run_store(deployment.build_runtime(Role.STORE))


@pytest.mark.parametrize("version", ["3.3.15", "3.4.13"])
async def test_old_etcd_is_refused_before_any_file_changes(deployment, monkeypatch, tmp_path, version):
    runtime, program_path = deployment.build_runtime(Role.STORE), tmp_path / "etcd"
    directory = MemberDirectory(runtime.data_directory)
    directory.etcd_path.mkdir(parents=True)
    (directory.etcd_path / "data").write_text(version)
    running_member = LocalMember(runtime, directory, lock_descriptor=-1)
    program_path.write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
    program_path.chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    request = StartRequest(running_member.run_id, 1, None)
    for coroutine in run_store(runtime), running_member.start_voter(runtime.credentials.identity, request):
        with pytest.raises(DpsplitError, match=f"needs etcd 3.4.14 to 3.5 .* printed 'etcd Version: {version}'"):
            await coroutine
    assert [path.read_text() for path in directory.path.rglob("*") if path.is_file()] == [version]
