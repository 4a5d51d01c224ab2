"""Measures how long a fleet that starts at one instant takes until every device holds a grant.

Each device has its own certificate, TLS context and connection, and uses the production timeouts, failover and
backoff. Devices share a few load processes, and each accountant is pinned to one core that they do not use. Afterwards
every grant is verified, and compared with the store.
"""

import argparse
import asyncio
import concurrent.futures
import contextlib
import gc
import json
import multiprocessing
import os
import re
import secrets
import sys
import tempfile
import time
from pathlib import Path

from dpsplit.accountant.client import Enrollment, open_operator_client
from dpsplit.common.errors import UnavailableError
from dpsplit.common.files import write_files_atomically
from dpsplit.common.parallel import count_cores
from dpsplit.configuration.deployment import load_configuration
from dpsplit.launcher.initialization import AUTHORITY_DIRECTORY_NAME, OPERATOR_NAME, initialize_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.launcher.processes import Launcher
from dpsplit.launcher.roles import ServerProgram, raise_open_file_limit
from dpsplit.pki.authority import Authority
from dpsplit.pki.enrollment import build_default_plan
from dpsplit.protocol import budget_messages
from dpsplit.protocol.identity import Role, read_identity
from dpsplit.protocol.signatures import verify_statement
from dpsplit.transport.network import Network
from dpsplit.transport.rpc_client import ReplicaClient
from dpsplit.transport.runtime import Runtime

import numpy as np
import uvloop

TARGET_S = 30
TIMEOUT_S = 90
FIRST_BLOCK_FRAME_COUNT = 150
START_DELAY_S = 1
# The headers that the production client sends.
REQUEST_HEAD = (
    b"POST /v2/%b HTTP/1.1\r\nHost: 127.0.0.1:%d\r\nAccept: */*\r\nAccept-Encoding: gzip, deflate\r\n"
    b"User-Agent: Python/3 aiohttp/3\r\nContent-Length: %d\r\nContent-Type: application/octet-stream\r\n\r\n"
)
CONTENT_LENGTH_PATTERN = re.compile(rb"Content-Length: (\d+)")

_runtimes: list[Runtime] = []


class Connection(asyncio.Protocol):
    """An HTTP/1.1 connection with one request at a time."""

    def __init__(self):
        self.buffer = b""
        self.response = asyncio.get_running_loop().create_future()

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.buffer += data
        head, separator, body = self.buffer.partition(b"\r\n\r\n")
        if separator and len(body) == int(CONTENT_LENGTH_PATTERN.search(head)[1]) and not self.response.done():
            self.buffer = b""
            self.response.set_result((int(head.split()[1]), body))

    def connection_lost(self, error):
        if not self.response.done():
            self.response.set_result((None, b""))


class LightNetwork(Network):
    """Replaces the HTTP client below the production retry logic. With aiohttp, retries saturate the load processes."""

    def __init__(self):
        self.context = None
        self.call_count = 0
        self.connections = {}

    async def exchange(self, endpoint, method_name, request, send):
        self.call_count += 1
        loop, connection = asyncio.get_running_loop(), self.connections.pop(endpoint.name, None)
        if connection is None or connection.transport.is_closing():
            _, connection = await loop.create_connection(
                Connection, endpoint.host, endpoint.port, ssl=self.context, server_hostname=endpoint.role.server_name
            )
        try:
            connection.response = loop.create_future()
            connection.transport.write(REQUEST_HEAD % (method_name.encode(), endpoint.port, len(request)) + request)
            status, body = await connection.response
        except asyncio.CancelledError:
            connection.transport.abort()
            raise
        self.connections[endpoint.name] = connection
        if status in (None, UnavailableError.http_status):
            raise UnavailableError(f"status {status}")
        assert status == 200, body
        return body


def prepare_devices(directory: Path, device_ids: list[str]) -> dict[str, bytes]:
    """In a load process: issue and load the devices' credentials, and return their key digests."""
    raise_open_file_limit()
    configuration, authority = load_configuration(directory), Authority(directory / AUTHORITY_DIRECTORY_NAME)
    key_digests, contents = {}, {}
    for device_id in device_ids:
        path = configuration.get_credentials_directory(Role.DEVICE, device_id)
        certificate, device_contents = authority.build_credentials(path, Role.DEVICE, device_id)
        key_digests[device_id] = read_identity(certificate).key_digest
        contents |= device_contents
    write_files_atomically(contents)
    for device_id in device_ids:
        _runtimes.append(Runtime(configuration, Role.DEVICE, device_id, LightNetwork()))
        _runtimes[-1].network.context = _runtimes[-1].credentials.client_context
    gc.disable()  # a real device does not pause for the garbage of thousands of others
    return key_digests


async def start_device(runtime: Runtime, total: int):
    accountants = ReplicaClient(runtime.client, runtime.configuration.accountants)
    nonce, response = secrets.token_bytes(32), budget_messages.OpenIncarnationResponse(False, 0, 0)
    while not response.is_opened:
        request = budget_messages.OpenIncarnationRequest(response.incarnation, nonce)
        response = await accountants.call_until_answered(budget_messages.OPEN_INCARNATION, request)
    request = budget_messages.ReserveBudgetRequest(response.incarnation, total, 0)
    return (await accountants.call_until_answered(budget_messages.RESERVE_BUDGET, request)).grant, time.monotonic()


def run_devices(start_s: float, total: int) -> tuple[list[float], int, float]:
    """In a load process: return each served device's delay, the number of calls made, and the CPU time used."""

    async def run_all_devices():
        await asyncio.sleep(start_s - time.monotonic())
        tasks = [asyncio.create_task(start_device(runtime, total)) for runtime in _runtimes]
        await asyncio.wait(tasks, timeout=TIMEOUT_S)
        results = [(runtime, *task.result()) for runtime, task in zip(_runtimes, tasks, strict=True) if task.done()]
        for task in tasks:
            task.cancel()
        cpu_s = time.process_time()
        for runtime in _runtimes:
            for connection in runtime.network.connections.values():
                connection.transport.abort()
        return results, cpu_s

    start_cpu_s = time.process_time()
    results, end_cpu_s = uvloop.run(run_all_devices())
    for runtime, grant, _ in results:
        statement = verify_statement(grant, budget_messages.Grant, runtime.credentials.trust)
        assert statement == budget_messages.Grant(runtime.name, 1, total), statement
    call_count = sum(runtime.network.call_count for runtime in _runtimes)
    return [end_s - start_s for _, _, end_s in results], call_count, end_cpu_s - start_cpu_s


def occupy_core(core: int) -> None:
    os.sched_setaffinity(0, [core])
    os.setsid()  # the scheduler may divide a core by session
    while multiprocessing.parent_process().is_alive():
        sum(range(10**6))


async def measure_start(directory: Path, options: argparse.Namespace) -> dict:
    table = build_local_table(accountant_count=options.accountant_count, store_kind=options.store)
    configuration = initialize_deployment(directory, table)
    device_ids = [f"device-{index}" for index in range(options.device_count)]
    total = configuration.privacy.build_profile().cap * FIRST_BLOCK_FRAME_COUNT
    context, loop = multiprocessing.get_context("spawn"), asyncio.get_running_loop()
    pools = [concurrent.futures.ProcessPoolExecutor(1, context) for _ in range(options.process_count)]
    async with (
        Launcher(ServerProgram, [str(directory)], directory / "logs") as launcher,
        contextlib.AsyncExitStack() as stack,
    ):
        await launcher.start_servers(configuration, lambda role, _: role in (Role.STORE, Role.ACCOUNTANT))
        operator = await stack.enter_async_context(
            open_operator_client(Runtime(configuration, Role.OPERATOR, OPERATOR_NAME))
        )
        parts = await asyncio.gather(
            *(
                loop.run_in_executor(pool, prepare_devices, directory, device_ids[index :: len(pools)])
                for index, pool in enumerate(pools)
            )
        )
        plan = build_default_plan(configuration)
        await operator.enroll_devices({name: Enrollment(key, plan) for part in parts for name, key in part.items()})
        process_ids = [launcher.processes[Role.ACCOUNTANT, item.name].process_id for item in configuration.accountants]
        print(f"starting {len(device_ids)} devices; accountant process IDs:", *process_ids, file=sys.stderr)
        for process_id, core in zip(process_ids, options.accountant_cores, strict=True):
            os.sched_setaffinity(process_id, [core])
            for _ in range(options.competitor_count):
                context.Process(target=occupy_core, args=[core], daemon=True).start()
        start_cpu_seconds, start_s = launcher.measure_cpu_seconds(), time.monotonic() + START_DELAY_S
        results = await asyncio.gather(*(loop.run_in_executor(pool, run_devices, start_s, total) for pool in pools))
        cpu_seconds = {role: value - start_cpu_seconds[role] for role, value in launcher.measure_cpu_seconds().items()}
        accounts = (await operator.read_accounts()).values()
    for pool in pools:
        pool.shutdown()
    delays_s = np.concatenate([result[0] for result in results])
    return {
        "device_count": len(device_ids),
        "store": options.store,
        "accountant_count": options.accountant_count,
        "granted_count": len(delays_s),
        "exactly_charged_count": sum((item.incarnation, item.feature_spend) == (1, total) for item in accounts),
        "all_granted_s": float(delays_s.max()) if len(delays_s) == len(device_ids) else None,
        "median_s": float(np.median(delays_s)) if len(delays_s) else None,
        "target_s": TARGET_S,
        "calls_per_device": sum(result[1] for result in results) / len(device_ids),
        "cpu_seconds": cpu_seconds | {"device": sum(result[2] for result in results)},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device-count", type=int, default=40_000)
    parser.add_argument("--accountant-count", type=int, default=3)
    parser.add_argument("--store", choices=["etcd", "sqlite"], default="etcd")
    parser.add_argument("--process-count", type=int, default=max(1, count_cores() - 8))
    parser.add_argument("--competitor-count", type=int, default=0, help="busy processes on each accountant's core")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    options.accountant_cores = cores[: options.accountant_count]
    os.sched_setaffinity(0, cores[options.accountant_count :])
    with tempfile.TemporaryDirectory(prefix="dpsplit-") as directory:
        result = uvloop.run(measure_start(Path(directory), options))
    print(json.dumps(result, indent=None if options.json else 2))
    sys.exit(not result["granted_count"] == result["exactly_charged_count"] == options.device_count)


if __name__ == "__main__":
    main()
