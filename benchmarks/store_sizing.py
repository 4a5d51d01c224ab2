"""An etcd member's disk and memory under a fleet's charges, and the delay of a charge during a leader change.

Three members run on this machine. One process applies the ledger's transitions to real accounts, open loop, as the
accountants would, and scans all accounts as the status page does. Afterwards every account's spend is checked.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import signal
import tempfile
import time
from pathlib import Path

from dpsplit.accountant import ledger, records
from dpsplit.common.errors import UnavailableError
from dpsplit.launcher.initialization import OPERATOR_NAME, initialize_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.launcher.processes import Launcher
from dpsplit.launcher.roles import ServerProgram
from dpsplit.protocol.budget_messages import OpenIncarnationRequest, Receipt, ReserveBudgetRequest
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Role
from dpsplit.store.client import connect_store, find_leader_name
from dpsplit.store.interface import Transaction
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.enrollment import build_default_plan

import psutil
import uvloop

BLOCK_COST = 10**9
SCAN_INTERVAL_S = 30
FAULT_DURATION_S = 6
RETRY_DELAY_S = 0.05


class ChargeLoad:
    def __init__(self, store, plan, account_count):
        self.store, self.plan = store, plan
        self.charge_counts = [0] * account_count
        self.max_delay_s, self.is_stopped = 0.0, False

    def create_account(self, name):
        """Return an account with an open incarnation and a charged upload, so that every field has its full size."""
        account = ledger.create_account(name, os.urandom(32), self.plan)
        account = ledger.open_incarnation(account, OpenIncarnationRequest(0, os.urandom(32)))
        return ledger.charge_update(account, Receipt(name, 1, os.urandom(32), os.urandom(32)), cost=1)

    async def charge_account(self, index, due_at_s):
        self.charge_counts[index] += 1
        name, request = f"device-{index:06d}", ReserveBudgetRequest(1, self.charge_counts[index] * BLOCK_COST, 10**6)
        key, revision = records.get_account_key(name), None
        while revision is None:
            try:
                entry = await self.store.get_entry(key)
                account = (
                    records.decode_record(key, entry.value, ledger.Account) if entry else self.create_account(name)
                )
                puts = {key: encode_message(ledger.reserve_budget(account, request))}
                revision = await self.store.commit_transaction(Transaction({key: records.get_revision(entry)}, puts))
            except UnavailableError:
                await asyncio.sleep(RETRY_DELAY_S)
        self.max_delay_s = max(self.max_delay_s, time.monotonic() - due_at_s)

    async def scan_accounts(self):
        with contextlib.suppress(UnavailableError):
            await self.store.scan_prefix(records.ACCOUNT_PREFIX)

    async def send_charges(self, charges_per_s):
        start_s = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            for index in itertools.takewhile(lambda _: not self.is_stopped, itertools.count()):
                due_at_s = start_s + index / charges_per_s
                await asyncio.sleep(due_at_s - time.monotonic())
                tasks.create_task(self.charge_account(index % len(self.charge_counts), due_at_s))
                if index % (SCAN_INTERVAL_S * charges_per_s) == 0:
                    tasks.create_task(self.scan_accounts())


async def sample_members(launcher, store_directory, peaks_by_minute):
    """Record the largest member's allocated disk blocks, and the resident memory of its supervisor and etcd."""
    start_s = time.monotonic()
    while True:
        peaks = peaks_by_minute.setdefault(int(time.monotonic() - start_s) // 60 + 1, {"disk_mb": 0, "memory_mb": 0})
        for member in launcher.processes.values():
            with contextlib.suppress(OSError, psutil.Error):  # a member that is restarting
                disk_bytes = sum(512 * path.stat().st_blocks for path in (store_directory / member.name).rglob("*"))
                peaks["disk_mb"] = max(peaks["disk_mb"], disk_bytes // 10**6)
                if member.process_id is not None:
                    supervisor = psutil.Process(member.process_id)
                    memory_bytes = sum(process.memory_info().rss for process in [supervisor, *supervisor.children()])
                    peaks["memory_mb"] = max(peaks["memory_mb"], memory_bytes // 10**6)
        await asyncio.sleep(0.25)


async def measure_leader_change(runtime, launcher, load, signal_number):
    """Return the longest time from a charge's due time to its commit, from the signal until the member has rejoined."""
    leader = launcher.processes[Role.STORE, await find_leader_name(runtime)]
    load.max_delay_s = 0.0
    leader.send_signal(signal_number)
    await asyncio.sleep(FAULT_DURATION_S)
    await leader.kill()
    await (await launcher.start_process(Role.STORE, leader.name)).wait_until_ready()
    await asyncio.sleep(FAULT_DURATION_S)
    return round(load.max_delay_s, 2)


async def measure_members(directory, options):
    configuration = initialize_deployment(directory, build_local_table(store_kind="etcd"))
    runtime = Runtime(configuration, Role.OPERATOR, OPERATOR_NAME)
    result = {"peaks_by_minute": {}, "leader_kill_delay_s": [], "leader_pause_delay_s": []}
    async with (
        Launcher(ServerProgram, [str(directory)], directory / "logs") as launcher,
        connect_store(runtime) as store,
    ):
        await launcher.start_servers(configuration, lambda role, _: role is Role.STORE)
        load = ChargeLoad(store, build_default_plan(configuration), options.account_count)
        store_directory = configuration.data_directory / Role.STORE
        async with asyncio.TaskGroup() as tasks:
            sampler = tasks.create_task(sample_members(launcher, store_directory, result["peaks_by_minute"]))
            tasks.create_task(load.send_charges(options.charges_per_s))
            await asyncio.sleep(options.duration_s)
            result["fault_free_delay_s"] = round(load.max_delay_s, 2)
            for name, signal_number in [("kill", signal.SIGKILL), ("pause", signal.SIGSTOP)] * options.fault_count:
                delay_s = await measure_leader_change(runtime, launcher, load, signal_number)
                result[f"leader_{name}_delay_s"].append(delay_s)
            load.is_stopped = True
            sampler.cancel()
        spends = [account.feature_spend for account in (await records.read_accounts(store)).values()]
        assert spends == [count * BLOCK_COST for count in load.charge_counts if count]
        result["charge_count"] = sum(load.charge_counts)
        result["content_bytes"] = sum(len(key) + len(item.value) for key, item in (await store.scan_prefix("")).items())
    await runtime.client.close()
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--account-count", type=int, default=40_000)
    parser.add_argument("--charges-per-s", type=int, default=1143, help="default: each lease every 35 s")
    parser.add_argument("--duration-s", type=float, default=480, help="before the first fault")
    parser.add_argument("--fault-count", type=int, default=8, help="kills of the leader, and as many pauses")
    with tempfile.TemporaryDirectory(prefix="dpsplit-") as directory:
        print(json.dumps(uvloop.run(measure_members(Path(directory), parser.parse_args()))))


if __name__ == "__main__":
    main()
