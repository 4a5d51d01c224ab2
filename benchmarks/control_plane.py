"""Runs a fleet's budget traffic against real accountants and a real store, through one fault or at one request rate.

Each device has its own certificate, and runs the production `AccountLink` and `Budget` while it spends the cap at 15
frames/s. Devices share a few processes, and write no file. `--core-fraction` limits each accountant's CPU, so that a
small fleet stands for a large one: 5,000 devices at 0.125 load an accountant as 40,000 do on a whole core. At the end,
every grant that a device received is compared with the store.

Scenarios:
  double_fault  one accountant is killed, the store is paused for 8 s, and another accountant gets half its CPU
  outage        every accountant is killed for `--outage-s`
  replacement   each accountant in turn is killed and started again
  restart       every device restarts at one instant
  power_loss    as `restart`, and every accountant and store member returns `--outage-s` later
  rate          devices renew at `--rate` requests/s in all, open loop
"""

import argparse
import asyncio
import collections
import concurrent.futures
import contextlib
import gc
import json
import logging
import multiprocessing
import random
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from dpsplit.administration.operator_client import Enrollment, open_operator_client
from dpsplit.common.errors import UnavailableError
from dpsplit.common.files import write_files_atomically
from dpsplit.configuration.deployment import load_configuration
from dpsplit.detector.view import CameraView
from dpsplit.device import transitions
from dpsplit.device.frames import Camera
from dpsplit.device.link import account_link
from dpsplit.device.link.budget import Budget
from dpsplit.launcher.initialization import OPERATOR_NAME, initialize_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.launcher.roles import raise_open_file_limit
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.protocol.budget_messages import RESERVE_BUDGET
from dpsplit.protocol.identity import Role, read_identity
from dpsplit.transport.network import Network
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.authority import AUTHORITY_DIRECTORY_NAME, Authority
from dpsplit.trust.enrollment import build_default_plan

import numpy as np
import psutil
import uvloop

FPS = 15
CAMERA = Camera(view=CameraView(fps=FPS, warp_secret=bytes(32)))
STEADY_AGE_S, RENEWAL_INTERVAL_S = 3600, 260
SLICE_COUNT = 20  # per second
SHOWN_SECOND_COUNT = 120
STORE_PAUSE_S = 8
QUOTA_INTERVAL_S, MAX_CREDIT_S = 0.005, 0.01
START_RATE_PER_S = 1000  # of devices for each accountant, before the measurement

# `dpsplit serve`, with an accountant's queues and its rate of store calls scaled like its CPU.
SERVER_PROGRAM = """
import runpy, sys
from dpsplit.accountant import server
from dpsplit.transport import datagram_server, retry_schedule
scale = float(sys.argv.pop(1))
server._MIN_STORE_BATCH_INTERVAL_S /= scale
datagram_server.RECEIVE_BUFFER_BYTES = round(datagram_server.RECEIVE_BUFFER_BYTES * scale)
datagram_server.MAX_RUNNING_COUNT = round(datagram_server.MAX_RUNNING_COUNT * max(scale, 0.5))
datagram_server._MAX_READ_COUNT = round(datagram_server._MAX_READ_COUNT * scale)
retry_schedule.RETRY_RATE_PER_S *= scale
runpy.run_module("dpsplit", run_name="__main__")
"""

_devices = []
_counts = collections.Counter()


class CountingNetwork(Network):
    async def exchange(self, endpoint, method_name, request, send):
        _counts["calls"] += 1
        response = await send()
        _counts["answers"] += 1
        return response


class Device:
    def __init__(self, configuration, device_id):
        self.runtime = Runtime(configuration, Role.DEVICE, device_id, CountingNetwork())
        self.limits = compute_limits(configuration.privacy.build_profile(), fps=FPS)
        self.task = self.budget = self.link = None
        self.granted_totals = {}

    def prepare_run(self, age_s):
        """Build what a new process would. It has the previous run's grant, as if from its disk."""
        budget = Budget(self.limits, fps=FPS, is_recorded=False)
        budget.initial_age_s = age_s

        def handle_input(event):
            if isinstance(event, transitions.IncarnationOpened):
                budget.incarnation = event.incarnation
                return
            is_first_grant = budget.grant is None
            budget.accept_grant(event)
            self.granted_totals[budget.incarnation] = budget.granted_total
            if is_first_grant and age_s:  # spreads the renewals of a fleet that has run for long
                budget.spend_cost(int(random.uniform(0, RENEWAL_INTERVAL_S) * FPS) * self.limits.cap)

        link = account_link.AccountLink(
            self.runtime, CAMERA, budget, handle_input=handle_input, on_stricter_settings=lambda privacy: None
        )
        if self.link:
            link._stored_grant, link._stored_incarnation = self.link._stored_grant, self.budget.incarnation
        self.next_run = budget, link

    def start_run(self):
        async def run_link():
            await self.link.open_incarnation(None)
            await self.link.maintain_reservation()

        if self.task:
            self.task.cancel()
            self.runtime.client._datagrams._servers.clear()  # a new process fetches the certificates again
        self.budget, self.link = self.next_run
        self.task = asyncio.create_task(run_link())

    def spend_second(self, now_s):
        """Return whether the device could release this second's frames."""
        budget, cost = self.budget, FPS * self.limits.cap
        is_offloading = budget.unspent_grant >= cost and now_s < budget.lease_ends_at_s
        budget.frame_count += FPS
        budget.spend_cost(cost * is_offloading)
        if budget.needs_reservation:
            self.link.request_reservation()
        return is_offloading

    async def renew_once(self):
        self.budget.spent_total += self.limits.cap
        endpoint = random.choice(self.runtime.configuration.accountants)
        with contextlib.suppress(UnavailableError):
            await self.runtime.client.call_method(endpoint, RESERVE_BUDGET, self.budget.build_request(None))


def prepare_devices(directory, device_ids):
    """In a load process: issue the devices' credentials, and return their key digests."""
    raise_open_file_limit()
    logging.disable(logging.WARNING)
    configuration, authority = load_configuration(directory), Authority(directory / AUTHORITY_DIRECTORY_NAME)
    key_digests, contents = {}, {}
    for device_id in device_ids:
        path = configuration.get_credentials_directory(Role.DEVICE, device_id)
        certificate, device_contents = authority.build_credentials(path, Role.DEVICE, device_id)
        key_digests[device_id] = read_identity(certificate).key_digest
        contents |= device_contents
    write_files_atomically(contents)
    _devices.extend(Device(configuration, device_id) for device_id in device_ids)
    return key_digests


def run_devices(options, barrier):
    """In a load process: return one row of counts for each second, and the total granted to each device."""

    async def skip_write(*arguments):
        pass

    async def run_seconds():
        asyncio.to_thread = skip_write
        for index, device in enumerate(_devices):
            device.prepare_run(STEADY_AGE_S)
            device.start_run()
            if index % SLICE_COUNT == 0:
                await asyncio.sleep(SLICE_COUNT * options.process_count / START_RATE_PER_S / options.accountant_count)
        for device in _devices:
            await device.link.has_grant.wait()
            device.prepare_run(0)
        gc.disable()  # a real device does not pause for the garbage of thousands of others
        await asyncio.get_running_loop().run_in_executor(None, barrier.wait)
        rows, tasks, start_s = [], set(), time.monotonic()
        for second in range(options.duration_s):
            _counts.clear()
            if options.scenario in ("restart", "power_loss") and second == options.fault_s:
                for device in _devices:
                    device.start_run()
            for index in range(SLICE_COUNT):
                await asyncio.sleep((due_s := start_s + second + (index + 1) / SLICE_COUNT) - time.monotonic())
                now_s = time.monotonic()
                _counts["lag_s"] = max(_counts["lag_s"], now_s - due_s)
                if options.scenario != "rate":
                    _counts["offloading"] += sum(device.spend_second(now_s) for device in _devices[index::SLICE_COUNT])
                    continue
                for device in random.sample(_devices, round(options.rate / options.process_count / SLICE_COUNT)):
                    tasks.add(task := asyncio.create_task(device.renew_once()))
                    task.add_done_callback(tasks.discard)
            rows.append([_counts[name] for name in ("offloading", "calls", "answers", "lag_s")])
        assert not any(device.task.done() for device in _devices), "a device was refused"
        return rows, {device.runtime.name: sum(device.granted_totals.values()) for device in _devices}

    return uvloop.run(run_seconds())


class Servers:
    """The store members and the accountants, as processes of `dpsplit serve`."""

    def __init__(self, directory, scale):
        self.directory, self.scale, self.processes, self.core_fractions = directory, scale, {}, {}
        self._is_stopping = threading.Event()
        self._quota_thread = threading.Thread(target=self._enforce_quotas)
        self._quota_thread.start()

    def start_server(self, role, name):
        command = [sys.executable, "-c", SERVER_PROGRAM, str(self.scale), "serve", role, "--name", name]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = psutil.Popen(command, cwd=self.directory, stdout=log_file, stderr=subprocess.STDOUT)

    def list_processes(self, prefix):
        parents = [process for name, process in self.processes.items() if name.startswith(prefix)]
        return [item for parent in parents for item in (parent, *parent.children(recursive=True))]

    def kill_servers(self, prefix):
        for process in self.list_processes(prefix):
            process.kill()
        for name in [name for name in self.processes if name.startswith(prefix)]:
            self.processes.pop(name).wait()

    def measure_cpu_s(self, prefix):
        return sum(sum(process.cpu_times()[:2]) for process in self.list_processes(prefix))

    def close(self):
        self._is_stopping.set()
        self._quota_thread.join()
        self.kill_servers("")

    def _enforce_quotas(self):
        """Stop an accountant while it has used more CPU than its share. Its first second, for imports, is free."""
        earned_s, ticked_at_s = {}, time.monotonic()
        while not self._is_stopping.wait(QUOTA_INTERVAL_S):
            elapsed_s, ticked_at_s = time.monotonic() - ticked_at_s, time.monotonic()
            for name, fraction in list(self.core_fractions.items()):
                with contextlib.suppress(KeyError, OSError, psutil.Error):
                    process = self.processes[name]
                    cpu_s = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[0]) / 1e9
                    if cpu_s > 1 and fraction < 1:
                        earned = earned_s.get(process.pid, cpu_s) + fraction * elapsed_s
                        earned_s[process.pid] = min(earned, cpu_s + MAX_CREDIT_S)
                        (process.suspend if cpu_s > earned else process.resume)()


def inject_fault(servers, names, options):
    if options.scenario == "double_fault":
        servers.kill_servers(names[0])
        servers.core_fractions[names[1]] /= 2
        for process in (store_processes := servers.list_processes("store")):
            process.suspend()
        time.sleep(STORE_PAUSE_S)
        for process in store_processes:
            process.resume()
    elif options.scenario == "outage":
        servers.kill_servers("accountant")
        time.sleep(options.outage_s)
        for name in names:
            servers.start_server("accountant", name)
    elif options.scenario == "power_loss":
        all_names = list(servers.processes)
        servers.kill_servers("")
        time.sleep(options.outage_s)
        for name in all_names:
            servers.start_server(name.partition("-")[0], name)
    elif options.scenario == "replacement":
        for name in names:
            servers.kill_servers(name)
            servers.start_server("accountant", name)
            time.sleep(options.duration_s / (len(names) + 2))


async def call_operator(configuration, operation):
    while True:
        with contextlib.suppress(UnavailableError):  # the store may still be starting
            async with open_operator_client(Runtime(configuration, Role.OPERATOR, OPERATOR_NAME)) as client:
                return await operation(client)


def count_sent_datagrams():
    """Of all processes in this network namespace."""
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Udp:")
    return int(values[names.index("OutDatagrams")])


def run_scenario(directory, options):
    table = build_local_table(
        edge_count=options.edge_count, accountant_count=options.accountant_count, store_kind=options.store
    )
    configuration = initialize_deployment(directory, table)
    names = [endpoint.name for endpoint in configuration.accountants]
    device_ids, context = [f"device-{i}" for i in range(options.device_count)], multiprocessing.get_context("spawn")
    with contextlib.ExitStack() as stack:
        pools = [
            stack.enter_context(concurrent.futures.ProcessPoolExecutor(1, context))
            for _ in range(options.process_count)
        ]
        barrier = stack.enter_context(context.Manager()).Barrier(len(pools) + 1)
        servers = stack.enter_context(contextlib.closing(Servers(directory, options.core_fraction)))
        for endpoint in (*configuration.store.members, *configuration.accountants):
            servers.start_server(endpoint.role, endpoint.name)
        futures = [pool.submit(prepare_devices, directory, device_ids[i :: len(pools)]) for i, pool in enumerate(pools)]
        key_digests = {f"idle-{index}": b"%32d" % index for index in range(options.idle_account_count)}
        key_digests |= collections.ChainMap(*(future.result() for future in futures))
        plan = build_default_plan(configuration)
        enrollments = {name: Enrollment(key_digest, plan) for name, key_digest in key_digests.items()}
        uvloop.run(call_operator(configuration, lambda client: client.enroll_devices(enrollments)))
        futures = [pool.submit(run_devices, options, barrier) for pool in pools]
        barrier.wait(600)
        servers.core_fractions = dict.fromkeys(names, options.core_fraction * options.cpu_share)
        start_cpu_s, start_s = {role: servers.measure_cpu_s(role) for role in ("accountant", "store")}, time.monotonic()
        time.sleep(options.duration_s if options.scenario == "rate" else options.fault_s)
        cores = {
            role: (servers.measure_cpu_s(role) - cpu_s) / (time.monotonic() - start_s)
            for role, cpu_s in start_cpu_s.items()
        }
        start_datagram_count = count_sent_datagrams()
        inject_fault(servers, names, options)
        results = [future.result() for future in futures]
        datagram_count = count_sent_datagrams() - start_datagram_count
        accounts = uvloop.run(call_operator(configuration, lambda client: client.read_accounts()))
    rows = np.array([rows for rows, _ in results])
    (offloading, calls, answers, _), fault_s = rows.sum(0).T, options.fault_s
    totals = collections.ChainMap(*(totals for _, totals in results))
    report = {
        "options": vars(options),
        "steady_cores": {role: round(value, 3) for role, value in cores.items()},
        "calls_per_s_before": round(calls[1:fault_s].mean(), 1),
        "calls_per_s_after": round(calls[fault_s:].mean(), 1),
        "answers_per_s_after": round(answers[fault_s:].mean(), 1),
        "datagrams_per_device_after": round(datagram_count / options.device_count, 1),
        "undercharged_count": sum(accounts[name].feature_spend < total for name, total in totals.items()),
        "max_generator_lag_s": round(rows[..., 3].max(), 2),
    }
    if options.scenario != "rate":
        shares = offloading[fault_s:] / options.device_count
        recovery_s = int(np.flatnonzero(shares < 0.95).max(initial=-1)) + 1
        report |= {
            "mean_share": round(shares.mean(), 5),
            "min_share": round(shares.min(), 5),
            "shares_by_second": shares[:SHOWN_SECOND_COUNT].round(3).tolist(),
            "final_share": round(shares[-1], 5),
            "last_second_below_95_percent": recovery_s if recovery_s < len(shares) else None,
        }
    return report


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=["double_fault", "outage", "replacement", "restart", "power_loss", "rate"])
    parser.add_argument("--edge-count", type=int, default=24, help="configured only; it sets the devices' backoff")
    parser.add_argument("--device-count", type=int, default=5000)
    parser.add_argument("--idle-account-count", type=int, default=0, help="further accounts in the store")
    parser.add_argument("--core-fraction", type=float, default=0.125)
    parser.add_argument("--cpu-share", type=float, default=1, help="of --core-fraction; its queues are not scaled")
    parser.add_argument("--accountant-count", type=int, default=3)
    parser.add_argument("--store", choices=["etcd", "sqlite"], default="etcd")
    parser.add_argument("--process-count", type=int, default=2)
    parser.add_argument("--duration-s", type=int, default=120)
    parser.add_argument("--fault-s", type=int, default=10)
    parser.add_argument("--outage-s", type=int, default=60)
    parser.add_argument("--rate", type=float, default=200)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="dpsplit-") as directory:
        report = run_scenario(Path(directory), options)
    print(json.dumps(report, indent=None if options.json else 2))
    sys.exit(report["undercharged_count"] > 0)


if __name__ == "__main__":
    main()
