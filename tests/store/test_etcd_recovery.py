"""Real etcd members with a foreign, reset, full, slow or diverged disk, and with a new address."""

import asyncio
import contextlib
import copy
import functools
import hashlib
import os
import shutil
import signal
import subprocess

import psutil
import pytest
from aetcd import rpc
from msgspec.structs import replace

from dpsplit.administration.statement_publisher import list_configured_addresses
from dpsplit.common.errors import UnavailableError
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.fleet_statement import FleetStatement, sign_fleet_statement
from dpsplit.protocol.identity import Role
from dpsplit.store.client import find_leader_name
from dpsplit.store.etcd.directory import MemberDirectory
from dpsplit.store.etcd.inspection import wait_for_position
from dpsplit.store.etcd.process import PEER_SOCKET_NAME, EtcdProcess
from dpsplit.store.interface import COMPLETE_KEY, ROLLBACK_KEY, Transaction
from dpsplit.store.remote_backend import GET_ENTRIES
from dpsplit.store.server import reset_store
from dpsplit.transport.rpc_client import retry_unavailable
from tests.store.test_etcd_maintenance import write_configuration
from tests.support.command import run_command_async
from tests.support.deployment import wait_until
from tests.support.edge_cluster import poll_until
from tests.support.faulty_members import (
    run_member_with_closed_peer_port,
    run_member_with_full_disk,
    run_member_with_full_host,
    run_member_with_full_host_and_memory,
    run_member_with_little_space,
    run_member_with_slow_copy,
    run_member_with_start_events,
    run_member_with_switchable_latency,
)
from tests.support.store import open_store
from tests.support.store_cluster import CounterLoad, manage_members, start_members, wait_until_ready

pytestmark = pytest.mark.slow


@pytest.fixture
def deployment_options():
    return {"store_kind": "etcd"}


@pytest.fixture
async def members(deployment):
    async with manage_members(deployment) as members:
        yield members


@pytest.fixture
async def store(deployment):
    async with open_store(deployment) as store:
        yield store


async def kill_members(members):
    await asyncio.gather(*(member.kill() for member in members))


async def write_values(store, values):
    await retry_unavailable(lambda: store.commit_transaction(Transaction({}, values)))


async def read_value(store, key):
    entry = await retry_unavailable(lambda: store.get_entry(key))
    return entry and entry.value


async def test_disk_from_before_a_restore_is_set_aside(deployment, members, store, tmp_path):
    for _ in range(2):  # gives the first store a higher epoch than the second
        await start_members(members)
        await write_values(store, {"accounts/0": b"before"})
        await kill_members(members)
    old_disk = await members[2].copy_disk(tmp_path / "old")
    for member in members:
        reset_store(deployment.configuration, member.name)
    await start_members(members)
    await write_values(store, {"accounts/0": b"after", COMPLETE_KEY: b""})
    await kill_members(members)
    members[2].replace_disk(old_disk)
    await start_members(members)
    assert await read_value(store, "accounts/0") == b"after"
    assert list(members[2].directory.glob("replaced-*/etcd/member/snap/db"))


@pytest.mark.parametrize("is_running", [False, True])
async def test_current_disks_outlast_a_rolled_back_one(members, store, tmp_path, is_running):
    disks = {}
    for value in b"old", b"current":
        await start_members(members)
        await write_values(store, {"accounts/0": value})
        await kill_members(members)
        disks[value] = [await member.copy_disk(tmp_path / f"{value.decode()}-{member.name}") for member in members]
    for member, disk in zip(members, disks[b"old"], strict=True):
        member.replace_disk(disk)
    for _ in range(2):  # gives the copy a higher epoch than the current disks
        await kill_members(members)
        await start_members(members)
        await write_values(store, {ROLLBACK_KEY: b"a device holds a later grant"})
    if is_running:  # the first current disk returns while the other two members serve the copy
        await members[0].kill()
        members[0].replace_disk(disks[b"current"][0])
        await start_members(members[:1])
        [disks[b"current"][0]] = [path.rename(tmp_path / "kept") for path in members[0].directory.glob("replaced-*")]
    await kill_members(members)
    for member, disk in zip(members[:2], disks[b"current"], strict=False):
        member.replace_disk(disk)
    await start_members(members)
    assert await read_value(store, "accounts/0") == b"current"
    assert list(members[2].directory.glob("replaced-*/etcd/member/snap/db"))


async def test_stale_disk_beside_two_reset_ones_is_an_error(deployment, members, store):
    await start_members(members)
    await members[2].kill()
    await write_values(store, {"accounts/0": b"1"})
    await kill_members(members)
    for member in members[:2]:
        reset_store(deployment.configuration, member.name)
    for member in members:
        member.start()
    await wait_until(lambda: members[0].is_ready() or not members[0].process.is_alive(), timeout_s=120)
    assert "the store is missing" in members[0].get_events()[-1]


async def test_initialized_disk_does_not_complete_a_restore(deployment, members, store, tmp_path):
    initialized_disk = await members[2].copy_disk(tmp_path / "initialized")
    for member in members:
        reset_store(deployment.configuration, member.name)
    await start_members(members)
    await members[2].kill()
    members[2].replace_disk(initialized_disk)
    await start_members(members[2:])
    assert await read_value(store, COMPLETE_KEY) is None


async def test_database_far_ahead_of_its_log_restarts(members, store, tmp_path):
    await start_members(members)
    await kill_members(members)
    directory = MemberDirectory(members[0].directory)
    log_path, copy_path = directory.etcd_path / "member" / "wal", tmp_path / "wal"
    with directory.hold_lock() as lock_descriptor:
        options = {"force-new-cluster": "true", "listen-peer-urls": f"unix://{PEER_SOCKET_NAME}"}
        process = EtcdProcess(directory.etcd_path, lock_descriptor, options)
        await wait_for_position(process)
        shutil.copytree(log_path, copy_path, ignore=shutil.ignore_patterns("*.tmp"))
        for index in range(300):
            await process.send_request(rpc.PutRequest(key=b"accounts/0", value=b"%d" % index))
        await process.send_request(rpc.HashRequest())  # commits the database
        await process.stop()
    shutil.rmtree(log_path)
    copy_path.rename(log_path)
    await start_members(members)
    await members[0].kill()
    assert await read_value(store, "accounts/0") == b"299"


async def test_learner_that_does_not_catch_up_is_replaced(members, store):
    await start_members(members)
    await write_values(store, {"accounts/0": b"1"})
    await members[2].kill()
    await write_values(store, {"accounts/0": b"2"})
    await kill_members(members)
    members[2].run_member = run_member_with_closed_peer_port
    members[2].start()
    for member in members[:2]:
        member.start({"learner_started": signal.SIGKILL})
    await wait_until(lambda: "learner_started" in members[2].get_events(), timeout_s=120)
    [waiting] = [member for member in members[:2] if "voter_started" not in member.get_events()]
    await waiting.kill()
    waiting.start()
    await wait_until_ready(members[:2])
    assert not members[2].is_ready()
    assert await read_value(store, "accounts/0") == b"2"


@pytest.mark.parametrize("run_member", [run_member_with_full_disk, run_member_with_full_host_and_memory])
async def test_two_members_restart_from_the_disk_of_a_third_that_is_full(deployment, members, store, run_member):
    await start_members(members)
    await members[1].kill()
    await write_values(store, {"accounts/0": b"1"})
    await kill_members(members)
    members[0].replace_disk()
    members[2].run_member = run_member
    members[2].start()
    await start_members(members[:2])
    assert await read_value(store, "accounts/0") == b"1"
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((client := deployment.build_runtime(Role.OPERATOR).client).close)
        with pytest.raises(UnavailableError, match="No space left on device"):
            await client.call_method(deployment.configuration.store.members[2], GET_ENTRIES, ["accounts/0"])


async def test_leader_with_a_slow_disk_hands_over(deployment, members):
    await start_members(members)
    find_leader = functools.partial(find_leader_name, deployment.build_runtime(Role.OPERATOR))
    leader_name = await poll_until(find_leader, bool)
    [supervisor] = [psutil.Process(member.process.pid) for member in members if member.name == leader_name]
    command = ["strace", "-fqq", "-o/dev/null", "-etrace=fsync,fdatasync", "-einject=fsync,fdatasync:delay_enter=300ms"]
    with subprocess.Popen([*command, *(f"-p{item.pid}" for item in (supervisor, *supervisor.children()))]) as tracer:  # noqa: ASYNC220
        try:
            assert await poll_until(find_leader, lambda name: name not in (None, leader_name))
        finally:
            tracer.kill()


async def test_leader_with_a_slow_link_hands_over(deployment, members):
    for member in members:
        member.run_member = run_member_with_switchable_latency
    await start_members(members)
    find_leader = functools.partial(find_leader_name, deployment.build_runtime(Role.OPERATOR))
    leader_name = await poll_until(find_leader, bool)
    next(member.directory / "slow" for member in members if member.name == leader_name).touch()
    assert await poll_until(find_leader, lambda name: name not in (None, leader_name))


async def test_members_that_disagree_close_the_store(deployment, members, store):
    value, damaged_value = b"spend of 9000000", b"spend of 1000000"
    await start_members(members)
    await write_values(store, {"accounts/0": value + bytes(2**16)})
    path = members[1].directory / "etcd/member/snap/db"

    async def damage_value_and_read_evidence():
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            content, offset = file.read(), 0
            while not list(members[1].directory.glob("replaced-*")) and (offset := content.find(value, offset + 1)) > 0:
                file.seek(offset)
                file.write(damaged_value)
        return await read_value(store, ROLLBACK_KEY)

    await asyncio.sleep(5)  # two comparisons of equal members
    assert await read_value(store, ROLLBACK_KEY) is None
    assert b"disagrees with" in await poll_until(damage_value_and_read_evidence, bool)
    await wait_until(lambda: list(members[1].directory.glob("replaced-*/etcd")))
    await wait_until(path.exists, timeout_s=120)
    await wait_until(lambda: MemberDirectory(members[1].directory).read_state().phase == "voter", timeout_s=120)
    client, endpoint = deployment.build_runtime(Role.OPERATOR).client, deployment.configuration.store.members[1]
    [entry] = await retry_unavailable(lambda: client.call_method(endpoint, GET_ENTRIES, ["accounts/0"]))
    await client.close()
    assert entry.value.startswith(value)


async def test_member_rejoins_at_a_new_peer_port_while_the_others_run(deployment, members, store):
    await start_members(members)
    async with CounterLoad(store) as load:
        await load.wait_for_progress()
        await members[2].kill()
        *others, moved = (settings := deployment.configuration.store).members
        moved = moved.model_copy(update={"peer_port": next(generate_free_ports())})
        settings = settings.model_copy(update={"members": (*others, moved)})
        members[2]._configuration = deployment.configuration.model_copy(update={"store": settings})
        await start_members(members[2:])
        children = psutil.Process(members[0].process.pid).children()
        [etcd_process] = [child for child in children if child.name() == "etcd"]
        join_count = members[0].get_events().count("learner_started")
        etcd_process.kill()  # its supervisor still has the earlier configuration
        await wait_until(lambda: members[0].get_events().count("learner_started") > join_count, timeout_s=120)
        await wait_until(lambda: MemberDirectory(members[0].directory).read_state().phase == "voter", timeout_s=120)
        await members[1].kill()
        await load.wait_for_progress()


async def retire_members(deployment, moved_members, informed_members):
    """Save a statement that has moved `moved_members` to another host."""
    credentials = deployment.build_runtime(Role.OPERATOR).credentials
    addresses, names = list_configured_addresses(deployment.configuration), [member.name for member in moved_members]
    retired = tuple(address for address in addresses if address.role is Role.STORE and address.name in names)
    statement = FleetStatement(
        deployment_id=credentials.trust.deployment_id,
        number=1,
        servers=tuple(replace(address, host="127.0.0.2") if address in retired else address for address in addresses),
        retired_servers=retired,
        revoked_devices_digest=hashlib.sha256().digest(),
    )
    signed = sign_fleet_statement(statement, b"", credentials.private_key, credentials.certificate_der)
    for member in informed_members:
        await deployment.build_runtime(Role.STORE, member.name).fleet.adopt_statement(signed)


@pytest.mark.parametrize("returned_indexes", [[0], [1], [0, 1, 2]])
async def test_members_return_to_retired_addresses(deployment, members, store, returned_indexes):
    await start_members(members)
    await write_values(store, {"accounts/0": b"1"})
    await kill_members(members)
    await retire_members(deployment, [members[index] for index in returned_indexes], members)
    await start_members(members)
    assert await read_value(store, "accounts/0") == b"1"


@pytest.mark.parametrize("first_informed_index", [0, 2])
async def test_earlier_hosts_do_not_restart_the_third_member(deployment, members, first_informed_index):
    await start_members(members)
    await kill_members(members)
    await retire_members(deployment, members[:2], members[first_informed_index:])
    for member in members:
        member.start()
    await wait_until(lambda: members[0].is_ready() or members[0].get_events().count("member_stopped") > 8, 120)
    assert "member_stopped" not in members[2].get_events()


async def test_compaction_continues_after_a_member_that_is_down(deployment, members, store):
    write_configuration(deployment)
    await start_members(members)
    await members[0].kill()
    await write_values(store, {"accounts/0": b"1"})
    output = await run_command_async(deployment.directory, "store", "compact", expected_status=1)
    assert f"{members[2].name} uses" in output
    assert f"{members[0].name} was not compacted" in output


async def test_members_with_little_space_restart(members, store):
    await start_members(members)
    await write_values(store, {"accounts/0": b"1"})
    await kill_members(members)
    for member in members:
        member.run_member = run_member_with_little_space
    await start_members(members)
    assert await read_value(store, "accounts/0") == b"1"


async def test_only_voter_that_no_learner_reaches_is_replaced(members, store):
    await start_members(members)
    await members[2].kill()
    await write_values(store, {"accounts/0": b"1"})
    await kill_members(members)
    members[1].replace_disk()
    members[0].run_member = run_member_with_closed_peer_port
    for member in members:
        member.start()
    await wait_until(lambda: all(member.is_ready() for member in members[1:]), timeout_s=300)
    assert await read_value(store, "accounts/0") == b"1"


async def test_damaged_value_does_not_outlast_a_restart(deployment, members, store):
    value = b"spend of 9000000"
    await start_members(members)
    await write_values(store, {"accounts/0": value})
    client = deployment.build_runtime(Role.OPERATOR).client
    for endpoint in deployment.configuration.store.members:  # every disk gets the value, and a later commit
        await retry_unavailable(functools.partial(client.call_method, endpoint, GET_ENTRIES, ["accounts/0"]))
    await client.close()
    await kill_members(members)
    directory = MemberDirectory(members[0].directory)
    with directory.hold_lock() as lock_descriptor:
        options = {"force-new-cluster": "true", "listen-peer-urls": f"unix://{PEER_SOCKET_NAME}"}
        process = EtcdProcess(directory.etcd_path, lock_descriptor, options)
        await wait_for_position(process)
        for _ in range(10):  # makes this disk the most recent one
            await process.send_request(rpc.PutRequest(key=b"accounts/0", value=value))
        await process.send_request(rpc.HashRequest())  # commits the database
        await process.stop()
    path = directory.etcd_path / "member/snap/db"
    path.write_bytes(path.read_bytes().replace(value, b"spend of 1000000"))
    await start_members(members)
    assert await read_value(store, "accounts/0") == value
    assert b"disagrees with" in await read_value(store, ROLLBACK_KEY)
    assert list(members[0].directory.glob("replaced-*/etcd/member/snap/db"))


async def test_restart_opens_each_disk_once(members, store):
    for member in members:
        member.snapshot_count = 10
    await start_members(members)
    async with CounterLoad(store, counter_count=1) as load:
        while any(len(list(member.directory.glob("etcd/member/snap/*.snap"))) < 3 for member in members):
            await load.wait_for_progress()
        await kill_members(members)
        for member in members:
            member.run_member = run_member_with_start_events
        await start_members(members)
        await load.wait_for_progress()
    for member in members:
        events = member.get_events()
        assert events.count("etcd_started") == events.count("disk_inspected") + events.count("learner_started")


async def restart_beside_faulty_member(members, run_member):
    await start_members(members)
    await kill_members(members)
    members[2].run_member = run_member
    for member in members:
        member.start()
    await wait_until(lambda: members[0].is_ready() or members[0].get_events().count("member_stopped") > 2, 120)


async def test_two_members_restart_beside_a_host_that_is_full(members):
    await restart_beside_faulty_member(members, run_member_with_full_host)
    assert members[0].is_ready()


async def test_two_members_restart_beside_a_host_without_room_for_a_copy(members):
    await restart_beside_faulty_member(members, run_member_with_full_host_and_memory)
    assert members[0].is_ready()


async def test_large_store_restarts_from_slow_disks(members):
    await start_members(members)
    await kill_members(members)
    for member in members:
        (MemberDirectory(member.directory).etcd_path / "padding").write_bytes(os.urandom(2**20) * 200)
        member.run_member = run_member_with_slow_copy
        member.start()
    await wait_until(lambda: members[0].is_ready() or members[0].get_events().count("member_stopped") > 2, 120)
    assert members[0].is_ready()


@pytest.mark.parametrize("restart_count", [0, 1, 2])
async def test_only_voter_that_the_others_have_replaced_rejoins(deployment, members, store, tmp_path, restart_count):
    """A member is paused as the only voter, and resumes after the others have restarted with a spare host."""
    await start_members(members)
    await write_values(store, {"accounts/0": b"old"})
    await kill_members(members)
    for member in members:
        member.start({"voter_started": signal.SIGSTOP})
    await wait_until(lambda: any("voter_started" in member.get_events() for member in members), timeout_s=120)
    [paused] = [member for member in members if "voter_started" in member.get_events()]
    others, ports = [member for member in members if member is not paused], generate_free_ports()
    await kill_members(others)
    settings, spare = deployment.configuration.store, copy.copy(paused)
    endpoints = [
        item.model_copy(update={"port": next(ports), "peer_port": next(ports)}) if item.name == paused.name else item
        for item in settings.members
    ]
    moved = deployment.configuration.model_copy(update={"store": settings.model_copy(update={"members": endpoints})})
    spare._configuration = moved.model_copy(update={"data_directory": tmp_path / "spare"})
    spare.directory = spare._configuration.get_data_directory(Role.STORE, spare.name)
    for member in others:
        member._configuration = moved
    try:
        await start_members([spare, *others])
        await write_values(store, {"accounts/0": b"current"})
        event_count = len(others[0].get_events())
        await kill_members([spare, *others[:restart_count]] if restart_count else [])
        for member in others[:restart_count]:
            member._configuration = deployment.configuration
            member.start()
        paused.send_signal(signal.SIGCONT)
        await wait_until(paused.is_ready, timeout_s=180)
        assert await read_value(store, "accounts/0") == b"current"
        assert restart_count or "member_stopped" not in others[0].get_events()[event_count:]
    finally:
        await spare.kill()
