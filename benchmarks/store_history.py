"""Years of versions in three etcd members: writing, reading, a new member, a restart, backups and a restore.

Charges run during the reading and the replacement. Every value that is read is compared with what was written.
"""

import argparse
import asyncio
import contextlib
import json
import random
import secrets
import shutil
import tempfile
import time
from pathlib import Path

from dpsplit.administration.operator_client import build_log_put
from dpsplit.administration.recovery.backup_file import write_backup
from dpsplit.administration.recovery.fenced_writer import start_fenced_writer
from dpsplit.administration.recovery.restore import restore_backup
from dpsplit.administration.recovery.restore_plan import RestoreOptions, plan_restore
from dpsplit.common.errors import UnavailableError
from dpsplit.launcher.initialization import OPERATOR_NAME, initialize_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.launcher.processes import Launcher
from dpsplit.launcher.roles import ServerProgram
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty, ModelVersion
from dpsplit.protocol.signatures import Signed
from dpsplit.rounds.coordinator.registry import VERSION_PREFIX, VersionRecord
from dpsplit.store.client import connect_store
from dpsplit.store.etcd.messages import collect_statuses
from dpsplit.store.interface import COMPLETE_KEY, LATEST_VERSION_KEY, MODEL_BLOB_PREFIX
from dpsplit.store.records import build_key
from dpsplit.store.server import reset_store
from dpsplit.transport.rpc_client import retry_unavailable
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.enrollment import build_default_plan

import psutil
import uvloop

from store_sizing import ChargeLoad

PAGE_VERSION_COUNT = 90
CHARGES_PER_S = 170  # of 40,000 cameras


def build_values(version, options):
    """Return the blobs that the registry keeps of an expired version."""
    generator = random.Random(version)
    sizes = {"": options.manifest_bytes, "deltas/": options.delta_bytes}
    values = {build_key(f"{MODEL_BLOB_PREFIX}index/", version): b""}
    for part, size_bytes in sizes.items():
        key = f"{build_key(MODEL_BLOB_PREFIX + part, version)}{generator.randbytes(32).hex()}/000000-1"
        values[key] = generator.randbytes(size_bytes)
    return values


async def write_versions(store, options):
    writer = await start_fenced_writer(store)
    statement = ModelVersion(options.version_count, bytes(32), 0, "base", 0, b"", 0)
    await writer.write_values({LATEST_VERSION_KEY: encode_message(Signed(encode_message(statement), b""))})

    def build_page(start):
        values = {}
        for version in range(start, min(start + PAGE_VERSION_COUNT, options.version_count + 1)):
            values |= build_values(version, options)
            statement = ModelVersion(version, bytes(32), version - 1, "round", version, bytes(32), 1500)
            record = VersionRecord(Signed(encode_message(statement), bytes(64)), time.time(), 1, version, 0)
            values[build_key(VERSION_PREFIX, version)] = encode_message(record)
            action = OperatorAction(
                action_id=secrets.token_hex(8), time_s=time.time(), operator=OPERATOR_NAME, action="approve_model"
            )
            action.changes["model"] = {"version": version, "serial": version}
            values |= build_log_put(action)
        return values

    await writer.write_pages(map(build_page, range(1, options.version_count + 1, PAGE_VERSION_COUNT)))
    await writer.commit_last_write({COMPLETE_KEY: b""}, unique_key=COMPLETE_KEY)


async def read_versions(store, options):
    key_count = 0
    after_key = ""
    is_last = False
    while not is_last:
        entries, is_last = await retry_unavailable(lambda key=after_key: store.read_page(MODEL_BLOB_PREFIX, key))
        for key, entry in entries.items():
            version = next(int(part) for part in key.split("/") if len(part) == 12)
            assert entry.value == build_values(version, options)[key], key
        key_count += len(entries)
        after_key = next(reversed(entries), "")
    assert key_count == 3 * options.version_count


async def replace_member(runtime, launcher, endpoint):
    """Return once the member is healthy, with as many files in its archive as it had."""
    directory = runtime.configuration.get_data_directory(Role.STORE, endpoint.name)

    def count_files():
        return sum(1 for _ in directory.glob("archive/*/[0-9a-f]*"))

    file_count = await asyncio.to_thread(count_files)
    await launcher.processes[Role.STORE, endpoint.name].kill()
    await asyncio.to_thread(shutil.rmtree, directory)
    start_s = time.monotonic()
    await (await launcher.start_process(Role.STORE, endpoint.name)).wait_until_ready(600)
    result = {"rejoin_s": round(time.monotonic() - start_s, 1)}
    while True:
        await asyncio.sleep(5)
        health = await retry_unavailable(lambda: runtime.client.call_method(endpoint, GET_HEALTH, Empty()))
        if not health.problem and await asyncio.to_thread(count_files) >= file_count:
            return result | {"archive_copy_s": round(time.monotonic() - start_s, 1)}


async def restart_members(runtime, launcher, store, *, is_reset=False):
    """Kill all members, and return the seconds from their next start until the store answers."""
    await asyncio.gather(*(process.kill() for process in launcher.processes.values()))
    for member in runtime.configuration.store.members if is_reset else ():
        await asyncio.to_thread(shutil.rmtree, await asyncio.to_thread(reset_store, runtime.configuration, member.name))
    start_s = time.monotonic()
    for member in runtime.configuration.store.members:
        await launcher.start_process(Role.STORE, member.name)
    while True:
        with contextlib.suppress(UnavailableError):
            await store.get_entry(COMPLETE_KEY)
            break
    duration_s = round(time.monotonic() - start_s, 1)
    await asyncio.gather(*(process.wait_until_ready(600) for process in launcher.processes.values()))
    return duration_s


async def measure_backups(runtime, launcher, store, directory, options, result):
    """The restore takes the backup that has a base."""
    base_path = None
    for name in "backup", "later_backup":
        start_s = time.monotonic()
        await write_backup(runtime, store, directory / name, includes_counts=False, base_path=base_path)
        base_path = directory / name
        result |= {f"{name}_s": round(time.monotonic() - start_s, 1), f"{name}_mb": base_path.stat().st_size // 10**6}
    await restart_members(runtime, launcher, store, is_reset=True)
    start_s = time.monotonic()
    await restore_backup(runtime, plan_restore(runtime, base_path, RestoreOptions(is_change_log_lost=True)))
    result["restore_s"] = round(time.monotonic() - start_s, 1)
    await read_versions(store, options)


async def measure_members(directory, options, result):
    configuration = initialize_deployment(directory, build_local_table(store_kind="etcd"))
    for member in configuration.store.members:
        reset_store(configuration, member.name)
    runtime = Runtime(configuration, Role.OPERATOR, OPERATOR_NAME)
    async with (
        Launcher(ServerProgram, [str(directory)], directory / "logs") as launcher,
        connect_store(runtime) as store,
    ):
        await launcher.start_servers(configuration, lambda role, _: role is Role.STORE)
        start_s = time.monotonic()
        await write_versions(store, options)
        result["write_s"] = round(time.monotonic() - start_s, 1)
        statuses = await collect_statuses(runtime, configuration.store.members)
        result["etcd_mb"] = max(status.used_bytes for status in statuses.values()) // 10**6
        load = ChargeLoad(store, build_default_plan(configuration), 1000)
        charge_task = asyncio.create_task(load.send_charges(CHARGES_PER_S))
        start_s = time.monotonic()
        await read_versions(store, options)
        result["read_s"] = round(time.monotonic() - start_s, 1)
        supervisors = [psutil.Process(member.process_id) for member in launcher.processes.values()]
        memory_bytes = [
            sum(part.memory_info().rss - part.memory_info().shared for part in [supervisor, *supervisor.children()])
            for supervisor in supervisors
        ]
        result["member_memory_mb"] = max(memory_bytes) // 10**6
        result["read_charge_delay_s"] = round(load.max_delay_s, 2)
        load.max_delay_s = 0
        result |= await replace_member(runtime, launcher, configuration.store.members[2])
        result["replacement_charge_delay_s"] = round(load.max_delay_s, 2)
        load.is_stopped = True
        await charge_task
        result["restart_s"] = await restart_members(runtime, launcher, store)
        await measure_backups(runtime, launcher, store, directory, options, result)
    await runtime.client.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--version-count", type=int, default=262_800, help="default: five years")
    parser.add_argument("--manifest-bytes", type=int, default=72_000)
    parser.add_argument("--delta-bytes", type=int, default=42_000)
    with tempfile.TemporaryDirectory(prefix="dpsplit-") as directory:
        result = {}
        try:
            uvloop.run(measure_members(Path(directory), parser.parse_args(), result))
        finally:
            print(json.dumps(result))


if __name__ == "__main__":
    main()
