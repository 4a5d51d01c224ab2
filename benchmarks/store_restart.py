"""Times concurrent enrolments of a large fleet, and a restart of all three etcd members with its accounts.

python benchmarks/store_restart.py DIRECTORY [--device-count 400000] [--command-count 62]

If DIRECTORY does not exist, concurrent commands enrol the fleet. Each camera then gets a record with the size of its
lines, each account is written twice as by a start and a renewal, and all members are killed. The restart runs on a copy
of DIRECTORY, and every account is checked afterwards.
"""

import argparse
import asyncio
import concurrent.futures
import contextlib
import functools
import json
import multiprocessing
import subprocess
import tempfile
import time
from pathlib import Path

from dpsplit.accountant import ledger, records
from dpsplit.administration.operator_client import Enrollment, open_operator_client
from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.deployment import load_configuration
from dpsplit.launcher.initialization import OPERATOR_NAME, initialize_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.protocol.identity import Role
from dpsplit.store.interface import Transaction
from dpsplit.store.records import encode_record
from dpsplit.transport.rpc_client import retry_unavailable
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.enrollment import build_default_plan

import uvloop

from control_plane import Servers, call_operator
from large_control_plane import GRANT_COST, build_call, get_device_id

BATCH_KEY_COUNT = 128
WRITER_COUNT = 6
LINE_RECORD_BYTES = 150


@contextlib.contextmanager
def run_members(directory):
    with contextlib.closing(Servers(directory, 1)) as servers:
        for member in load_configuration(directory).store.members:
            servers.start_server(member.role, member.name)
        yield


def build_enrollments(configuration, indexes):
    plan = build_default_plan(configuration)
    return {get_device_id(index): Enrollment(b"%32d" % index, plan, 2**32) for index in indexes}


def run_enrollment(directory, indexes):
    """In a process of its own: make one attempt, and return its error, or ""."""
    configuration = load_configuration(directory)

    async def enroll_devices():
        async with open_operator_client(Runtime(configuration, Role.OPERATOR, OPERATOR_NAME)) as client:
            await client.enroll_devices(build_enrollments(configuration, indexes))

    try:
        uvloop.run(enroll_devices())
    except DpsplitError as error:
        return str(error)
    return ""


async def write_records(enrollments, client):
    accounts = {}
    for index, (device_id, (key_digest, plan, _)) in enumerate(enrollments.items()):
        _, request = build_call(index, True)
        account = ledger.open_incarnation(ledger.create_account(device_id, key_digest, plan), request)
        accounts[records.get_account_key(device_id)] = encode_record(
            ledger.reserve_budget(account, request.reservation)
        )
    lines = {f"feed/benchmark/{device_id}": bytes(LINE_RECORD_BYTES) for device_id in enrollments}

    async def write_batches(items, starts):
        for start in starts:
            batch = [Transaction({}, {key: value}) for key, value in items[start : start + BATCH_KEY_COUNT]]
            await retry_unavailable(functools.partial(client.store.backend.commit_transactions, batch))

    for values in lines, accounts, accounts:
        items = list(values.items())
        starts = iter(range(0, len(items), BATCH_KEY_COUNT))
        await asyncio.gather(*(write_batches(items, starts) for _ in range(WRITER_COUNT)))


def fill_store(directory, options, report):
    configuration = initialize_deployment(directory, build_local_table(store_kind="etcd"))
    count = options.command_count
    with (
        run_members(directory),
        concurrent.futures.ProcessPoolExecutor(count, multiprocessing.get_context("spawn")) as pool,
    ):
        uvloop.run(call_operator(configuration, lambda client: client.read_statement()))
        start_s = time.monotonic()
        ranges = [range(index, options.device_count, count) for index in range(count)]
        report["enrollment_errors"] = list(filter(None, pool.map(run_enrollment, [directory] * count, ranges)))
        report["enrollment_s"] = round(time.monotonic() - start_s, 1)
        enrollments = build_enrollments(configuration, range(options.device_count))
        uvloop.run(call_operator(configuration, functools.partial(write_records, enrollments)))


def measure_restart(directory, options, report):
    configuration = load_configuration(directory)
    report["database_mb"] = max(path.stat().st_size for path in directory.rglob("snap/db")) // 10**6
    start_s = time.monotonic()
    with run_members(directory):
        uvloop.run(call_operator(configuration, lambda client: client.store.get_entry(records.ACCOUNT_PREFIX)))
        report["restart_s"] = round(time.monotonic() - start_s, 1)
        accounts = uvloop.run(call_operator(configuration, lambda client: client.read_accounts()))
    assert [account.feature_spend for account in accounts.values()] == [GRANT_COST] * options.device_count


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--device-count", type=int, default=400_000)
    parser.add_argument("--command-count", type=int, default=62, help="that enrol the fleet together")
    options = parser.parse_args()
    directory = options.directory.resolve()
    report = {}
    try:
        if not directory.exists():
            directory.mkdir()
            fill_store(directory, options, report)
        with tempfile.TemporaryDirectory(dir=directory.parent) as copy_name:
            subprocess.run(["cp", "--archive", "--sparse=always", f"{directory}/.", copy_name], check=True)
            subprocess.run(["sync", "--file-system", copy_name], check=True)
            measure_restart(Path(copy_name), options, report)
    finally:
        print(json.dumps(report))


if __name__ == "__main__":
    main()
