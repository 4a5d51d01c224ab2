"""The duration of the operator's commands with many accounts, with real processes on this machine.

python benchmarks/store_large_fleet.py [--account-count 400000] [--store etcd] --json
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from dpsplit.accountant.records import get_account_key
from dpsplit.administration.operator_client import open_operator_client
from dpsplit.common.tasks import run_concurrently
from dpsplit.configuration.deployment import load_configuration
from dpsplit.migrations.frozen_ledger import FROZEN_CAPS
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Role
from dpsplit.store.interface import MAX_TRANSACTION_KEY_COUNT, Transaction
from dpsplit.transport.runtime import Runtime

import uvloop

COMMAND = (sys.executable, "-m", "dpsplit")


async def write_earlier_accounts(directory, account_count):
    """Write accounts of format version 2, each with a default budget and a frame count of its own."""
    runtime = Runtime(load_configuration(directory), Role.OPERATOR, "operator")
    frame_count = runtime.configuration.fleet.planned_frame_count
    fields = {"format_version": 2, "training_budget": 8_000_000, "planned_frame_count": frame_count}
    fields["feature_budget"] = 3 * FROZEN_CAPS["balanced"] * frame_count
    starts = iter(range(0, account_count, MAX_TRANSACTION_KEY_COUNT))

    async def write_batches():
        for start in starts:
            indexes = range(start, min(start + MAX_TRANSACTION_KEY_COUNT, account_count))
            accounts = [
                fields | {"device_id": f"bus-{i}", "key_digest": b"%32d" % i, "earlier_frame_count": i} for i in indexes
            ]
            puts = {get_account_key(account["device_id"]): encode_message(account) for account in accounts}
            await client.store.commit_transaction(Transaction({}, puts))

    async with open_operator_client(runtime) as client:
        await run_concurrently(*(write_batches() for _ in range(8)))


def measure_commands(directory, store_kind, account_count):
    durations_s = {}

    def run_command(name, *arguments):
        started_at_s = time.monotonic()
        output = subprocess.run(
            [*COMMAND, *name.split(), *arguments, "--json"], cwd=directory, stdout=subprocess.PIPE
        ).stdout
        durations_s.setdefault(f"{name.replace(' ', '_')}_s", []).append(round(time.monotonic() - started_at_s, 1))
        print(durations_s, file=sys.stderr)
        return json.loads(output)

    run_command("init", ".", "--store", store_kind, "--detection-only")
    with subprocess.Popen([*COMMAND, "up", directory], stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as servers:
        try:
            next(line for line in servers.stdout if b"are ready" in line)
            uvloop.run(write_earlier_accounts(directory, account_count))
            assert len(run_command("budget open", "--all", "--yes")["changed"]) == account_count
            arguments = ("--all", "--lifetime-years", "7", "--reason", "benchmark", "--yes")
            assert len(run_command("budget raise", *arguments)["changed"]) == account_count
            for index in range(3):
                assert run_command("backup", f"{index}.backup")["key_count"] > account_count
            assert run_command("status")["budgets"]["device_count"] == account_count
            assert len(run_command("budget show")["devices"]) == account_count
        finally:
            servers.terminate()
    assert run_command("restore", "2.backup")["device_count"] == account_count
    return durations_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--account-count", type=int, default=400_000)
    parser.add_argument("--store", choices=["sqlite", "etcd"], default="etcd")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        result = measure_commands(Path(directory), arguments.store, arguments.account_count)
    print(json.dumps(result, indent=None if arguments.json else 2))


if __name__ == "__main__":
    main()
