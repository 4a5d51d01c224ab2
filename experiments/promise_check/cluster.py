"""A deployment of `dpsplit serve` processes on loopback, and the faults that a run can apply to them."""

import asyncio
import contextlib
import json
import os
import pickle
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from dpsplit.launcher.initialization import initialize_synthetic_deployment
from dpsplit.launcher.local_configuration import build_local_table, generate_free_ports

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
DPSPLIT = str(Path(sys.executable).with_name("dpsplit"))
STORES, EDGES = (tuple(f"{role}-{index}" for index in range(3)) for role in ("store", "edge"))
ACCOUNTANTS, COORDINATORS, FEEDS = ((f"{role}-0", f"{role}-1") for role in ("accountant", "coordinator", "feed"))
ROUND_INTERVAL_S = 30
THROTTLE_PERIOD_S = 0.2


class Cluster:
    def __init__(self, directory):
        self.directory, self.deployment_directory = directory, directory / "deployment"
        for name in ("records", "logs", "snapshots", "deployment"):
            (directory / name).mkdir(parents=True)
        ports = generate_free_ports()
        table = build_local_table(edge_count=len(EDGES), accountant_count=len(ACCOUNTANTS), store_kind="etcd")
        table["feed_services"] = [{"name": name, "port": next(ports), "page_port": next(ports)} for name in FEEDS]
        table["rounds"] = {"interval_s": ROUND_INTERVAL_S}
        self.configuration = initialize_synthetic_deployment(self.deployment_directory, table)
        self.commands = {
            name: [DPSPLIT, "serve", name.split("-")[0].replace("helper", "aggregation-helper"), "--name", name]
            for name in (*STORES, *ACCOUNTANTS, *COORDINATORS, "helper-0", *FEEDS, *EDGES)
        }
        self.processes, self.link_faults = {}, []
        self.environment = os.environ | {
            "PYTHONPATH": f"{SCRIPT_DIRECTORY / 'hooks'}:{SCRIPT_DIRECTORY.parents[1] / 'src'}",
            "PROMISE_CHECK_DIRECTORY": str(directory),
            "OPENBLAS_NUM_THREADS": "1",
        }
        self.write_link_faults()

    def append_record(self, *record):
        with (self.directory / "records" / "harness").open("ab") as file:
            pickle.dump((time.monotonic(), *record), file)

    def start_process(self, name):
        with (self.directory / "logs" / name).open("ab") as log:
            self.processes[name] = subprocess.Popen(
                self.commands[name],
                cwd=self.deployment_directory,
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def send_signal(self, name, signal_number, *, is_group=True):
        with contextlib.suppress(ProcessLookupError):
            (os.killpg if is_group else os.kill)(self.processes[name].pid, signal_number)

    def kill_process(self, name):
        if (status := self.processes[name].poll()) is not None:
            self.append_record(name, "exited", status)
        self.send_signal(name, signal.SIGKILL)
        self.processes.pop(name).wait()

    async def run_command(self, *arguments):
        """Run and record an operator's command, and return whether it succeeded."""
        start_s = time.monotonic()
        process = await asyncio.create_subprocess_exec(
            DPSPLIT,
            *map(str, arguments),
            cwd=self.deployment_directory,
            env=self.environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        output = (await process.communicate())[0].decode()
        self.append_record("operator", "command", arguments, start_s, process.returncode, output)
        print(f"{arguments[:3]}: status {process.returncode}, {time.monotonic() - start_s:.1f} s: {output[-300:]!r}")
        return process.returncode == 0

    async def retry_command(self, *arguments):
        for _ in range(8):
            if await self.run_command(*arguments):
                return
            await asyncio.sleep(3)
        raise RuntimeError(f"dpsplit {arguments[:3]} failed 8 times")

    def get_data_directory(self, name):
        role = name.split("-")[0]
        return self.deployment_directory / "data" / (role if role in ("store", "edge", "feed") else "device") / name

    def write_link_faults(self):
        (path := self.directory / "links.new").write_text(json.dumps(self.link_faults))
        path.replace(self.directory / "links.json")

    async def copy_disk(self, name):
        """Take the snapshot to which `rollback` returns."""
        self.send_signal(name, signal.SIGSTOP)
        await asyncio.sleep(0.05)
        shutil.rmtree(snapshot := self.directory / "snapshots" / name, ignore_errors=True)
        self.get_data_directory(name).mkdir(parents=True, exist_ok=True)
        await asyncio.to_thread(shutil.copytree, self.get_data_directory(name), snapshot, ignore=list_sockets)
        self.send_signal(name, signal.SIGCONT)

    async def apply_fault(self, name, action, duration_s, peer=""):
        """`peer` limits a link fault to the processes whose names start with it."""
        start_s = time.monotonic()
        if action in ("kill", "wipe", "rollback"):
            self.kill_process(name)
            await asyncio.sleep(duration_s)
            if action != "kill" and self.get_data_directory(name).exists():
                shutil.rmtree(self.get_data_directory(name))
            if action == "rollback":
                shutil.copytree(self.directory / "snapshots" / name, self.get_data_directory(name))
            self.start_process(name)
        elif action in ("pause", "pause_parent"):
            self.send_signal(name, signal.SIGSTOP, is_group=action == "pause")
            await asyncio.sleep(duration_s)
            self.send_signal(name, signal.SIGCONT)
        elif action == "throttle":
            while time.monotonic() < start_s + duration_s:
                self.send_signal(name, signal.SIGSTOP)
                await asyncio.sleep(0.85 * THROTTLE_PERIOD_S)
                self.send_signal(name, signal.SIGCONT)
                await asyncio.sleep(0.15 * THROTTLE_PERIOD_S)
        else:
            await self.apply_link_fault(name, action, duration_s, peer)
        self.append_record(name, "fault", action, start_s, peer)

    async def apply_link_fault(self, name, action, duration_s, peer):
        directions = {"drop_output": [(name, peer)], "drop_input": [(peer, name)]}
        faults = [
            {
                "sender": sender,
                "receiver": receiver,
                "loss_probability": {"lose_some": 0.3, "delay": 0, "long_delay": 0}.get(action, 1),
                "delay_range_s": {"delay": (0, 0.8), "long_delay": (1.1, 1.3)}.get(action, (0, 0)),
                "is_datagram_only": action == "drop_datagrams",
            }
            for sender, receiver in directions.get(action, [(name, peer), (peer, name)])
        ]
        self.link_faults += faults
        self.write_link_faults()
        await asyncio.sleep(duration_s)
        for fault in faults:
            self.link_faults.remove(fault)
        self.write_link_faults()


def list_sockets(directory, names):
    return [name for name in names if Path(directory, name).is_socket()]
