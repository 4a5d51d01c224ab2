"""Hosts that each have a network namespace and an ext4 image, and the faults that a run can apply to them.

A power loss kills a host's processes and shuts its file system down without a flush, so unsynced writes are dropped.
The host then gets a new boot ID, an empty /dev/shm and a monotonic clock that starts again.
"""

import asyncio
import contextlib
import fcntl
import os
import pickle
import shutil
import signal
import struct
import subprocess
import sys
import time
import uuid
from pathlib import Path

import dpsplit
from dpsplit.launcher.initialization import initialize_synthetic_deployment

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
RECORD_DIRECTORY = Path("/run/records")
STORES = "store-0", "store-1", "store-2"
EDGES = "edge-0", "edge-1", "edge-2"
ACCOUNTANTS = "accountant-0", "accountant-1"
COORDINATORS = "coordinator-0", "coordinator-1"
FEEDS = "feed-0", "feed-1", "feed-2", "feed-3"  # the even ones hold partition 0/2
SERVERS = *STORES, *ACCOUNTANTS, *COORDINATORS, "helper-0", *FEEDS, *EDGES
ROUND_INTERVAL_S = 40
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def run_shell(script):
    return subprocess.check_output(["sh", "-ec", script], text=True)


def append_record(*record):
    """One write per record, because several threads call this."""
    with (RECORD_DIRECTORY / "harness").open("ab", buffering=0) as file:
        file.write(pickle.dumps((time.time(), *record)))


def enter_namespaces():
    """Execute this program again, so that its mounts, interfaces and firewall rules are private."""
    if "PROMISE_CHECK_RECORDS" not in os.environ:
        os.environ["PROMISE_CHECK_RECORDS"] = str(RECORD_DIRECTORY)
        os.execvp("unshare", ["unshare", "--net", "--mount", "--propagation=private", sys.executable, "-u", *sys.argv])
    run_shell(f"mount -t tmpfs tmpfs /run; mount --make-shared /run; mkdir {RECORD_DIRECTORY}")
    run_shell("ip link set lo up; sysctl -qw net.ipv4.ip_forward=1")


class Host:
    def __init__(self, directory, name, subnet, *, has_ethernet):
        self.name = name
        self.subnet = subnet
        self.address = f"10.88.{subnet}.2"
        self.image_path = directory / "disks" / name
        self.log_path = directory / "logs" / name
        self.state_directory = Path("/run/hosts", name)
        self.disk = self.state_directory / "disk"
        self.commands = []
        self.processes = []
        self.disk.mkdir(parents=True)
        run_shell(f"ip netns add {name}; ip -n {name} link set lo up; mkfs.ext4 -q -m0 {self.image_path} 12G")
        if has_ethernet:
            run_shell(
                f"ip link add name v{subnet} type veth peer name eth0 netns {name}; ip link set v{subnet} up;"
                f"ip address add 10.88.{subnet}.1/24 dev v{subnet};"
                f"ip -n {name} address add {self.address}/24 dev eth0;"
                f"ip -n {name} link set eth0 up; ip -n {name} route add 10.88.0.0/16 via 10.88.{subnet}.1"
            )
        self.boot_host()

    def boot_host(self):
        run_shell(f"mount -o loop,commit=600,noauto_da_alloc,noinit_itable {self.image_path} {self.disk}")
        (self.state_directory / "boot_id").write_text(f"{uuid.uuid4()}\n")
        shutil.rmtree(self.state_directory / "shm", ignore_errors=True)
        (self.state_directory / "shm").mkdir()
        self.booted_at_s = int(time.monotonic()) - 10

    def start_command(self, command, **options):
        setup = (
            f"mount --bind {self.state_directory}/shm /dev/shm;"
            f'mount --bind {self.state_directory}/boot_id /proc/sys/kernel/random/boot_id; cd {self.disk}; exec "$@"'
        )
        prefix = f"nsenter --net=/run/netns/{self.name} unshare --mount --propagation=slave --time --fork"
        clocks = f"--monotonic={-self.booted_at_s}", f"--boottime={-self.booted_at_s}"
        paths = [Path(dpsplit.__file__).parents[1]]
        if not self.name.startswith(("store", "accountant", "feed", "edge")):
            paths.append(SCRIPT_DIRECTORY / "hooks")
        environment = os.environ | {
            "PYTHONPATH": ":".join(map(str, paths)),
            "PROMISE_CHECK_RUN": f"{self.name}@{time.time():.3f}",
            "OPENBLAS_NUM_THREADS": "1",
            "XDG_STATE_HOME": str(self.disk / "state"),
        }
        arguments = [*prefix.split(), *clocks, "sh", "-ec", setup, "sh", *map(str, command)]
        return subprocess.Popen(arguments, env=environment, stdin=subprocess.DEVNULL, start_new_session=True, **options)

    def start_services(self):
        with self.log_path.open("a", buffering=1) as log:
            print("==== start", time.strftime("%T"), file=log)
            self.processes = [self.start_command(command, stdout=log, stderr=log) for command in self.commands]
        append_record(self.name, "started")

    def send_signal(self, signal_number):
        """Only this run's processes are in the host's namespace. Return whether there were any."""
        process_ids = run_shell(f"ip netns pids {self.name}").split()
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(process_id), signal_number)
        return bool(process_ids)

    def kill_processes(self):
        for process in self.processes:
            if process.poll() is not None:
                append_record(self.name, "exited", process.returncode)
            process.kill()
        while self.send_signal(signal.SIGKILL):
            time.sleep(0.01)
        for process in self.processes:
            process.wait()
        self.processes = []
        append_record(self.name, "killed")

    def shut_down_disk(self):
        if not self.disk.is_mount():
            raise RuntimeError(f"{self.disk} is not a mount point; its parent's file system must stay up")
        descriptor = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    def reboot_host(self):
        run_shell(f"for _ in $(seq 100); do umount {self.disk} && break; sleep 0.1; done")
        self.boot_host()

    def copy_disk(self):
        """Take the snapshot that the fault `rollback` installs."""
        self.send_signal(signal.SIGSTOP)
        run_shell(f"mkdir -p {self.disk}/data; cp -a --sparse=always {self.disk}/data {self.image_path}.snapshot")
        self.send_signal(signal.SIGCONT)

    def replace_data(self, action):
        shutil.rmtree(self.disk / "data", ignore_errors=True)
        if action == "rollback":
            run_shell(f"cp -a {self.image_path}.snapshot {self.disk}/data")
        run_shell(f"sync -f {self.disk}")


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.hosts = {}
        self.link_rules = []
        for name in ("disks", "logs"):
            (directory / name).mkdir(parents=True)
        self.operator = self.add_host("operator")
        for name in SERVERS:
            self.add_host(name)
        table = {
            "rounds": {"interval_s": ROUND_INTERVAL_S},
            "store": {"kind": "etcd", "members": [self.build_endpoint(name, peer_port=7001) for name in STORES]},
            "accountants": list(map(self.build_endpoint, ACCOUNTANTS)),
            "coordinators": list(map(self.build_endpoint, COORDINATORS)),
            "aggregation_helper": self.build_endpoint("helper-0"),
            "edges": [self.build_endpoint(name, worker_count=1, datagram_port=7100) for name in EDGES],
            "feed_services": [self.build_endpoint(name, partition=f"{int(name[-1]) % 2}/2") for name in FEEDS],
        }
        os.environ["XDG_STATE_HOME"] = str(self.operator.disk / "state")
        initialize_synthetic_deployment(directory / "fleet", table)
        run_shell(f"cp -a {directory}/fleet/. {self.operator.disk}; rm -r {self.operator.disk}/data")
        for name in SERVERS:
            role = name.split("-")[0].replace("helper", "aggregation_helper")
            self.install_files(self.hosts[name], role, [name], directory / "fleet")
            self.hosts[name].commands = [["dpsplit", "serve", role.replace("_", "-")]]
        run_shell(f"sync -f {self.operator.disk}")

    def add_host(self, name, *, has_ethernet=True):
        self.hosts[name] = Host(self.directory, name, len(self.hosts) + 1, has_ethernet=has_ethernet)
        return self.hosts[name]

    def build_endpoint(self, name, **fields):
        return {"name": name, "host": self.hosts[name].address, "port": 7000, **fields}

    def install_files(self, host, role, names, source_directory):
        paths = [f"{parent}/{role}/{name}" for parent in ("credentials", "data") for name in names]
        existing_paths = " ".join(path for path in paths if (source_directory / path).exists())
        run_shell(
            f"cd {source_directory}; cp -a --parents dpsplit.toml {existing_paths} {host.disk}; sync -f {host.disk}"
        )

    async def run_command(self, *arguments):
        """Run and record an operator's command. Return its stdout, or None if it fails."""
        start_s = time.time()
        process = self.operator.start_command(["dpsplit", *arguments], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        output, errors = (text.decode() for text in await asyncio.to_thread(process.communicate))
        append_record("operator", "command", tuple(map(str, arguments)), start_s, process.returncode, output, errors)
        summary = f"status {process.returncode}, {time.time() - start_s:.1f} s: {(output[-150:] + errors[-300:])!r}"
        print(time.strftime("%T"), *arguments[:6], summary)
        return None if process.returncode else output

    async def retry_command(self, *arguments, attempt_count=40):
        for _ in range(attempt_count):
            output = await self.run_command(*arguments)
            if output is not None:
                return output
            await asyncio.sleep(3)
        raise RuntimeError(f"dpsplit {arguments[:3]} failed {attempt_count} times")

    @contextlib.contextmanager
    def cut_links(self, names, action="partition", peer=""):
        """`peer` limits the fault to the hosts whose names start with it."""
        own = "{" + ",".join(self.hosts[name].address for name in names) + "}"
        peers = "{" + ",".join(host.address for host in self.hosts.values() if host.name.startswith(peer)) + "}"
        directions = [f"ip saddr {own} ip daddr {peers}", f"ip saddr {peers} ip daddr {own}"]
        rules = {
            "partition": directions,
            "drop_output": directions[:1],
            "drop_input": directions[1:],
            "drop_datagrams": [f"{rule} ip protocol udp" for rule in directions],
            "lose_packets": [f"{rule} numgen random mod 100 lt 25" for rule in directions],
        }[action]
        self.link_rules += rules
        self.write_link_rules()
        try:
            yield
        finally:
            for rule in rules:
                self.link_rules.remove(rule)
            self.write_link_rules()

    def write_link_rules(self):
        rules = "".join(f"{rule} drop\n" for rule in self.link_rules)
        chain = f"chain links {{\ntype filter hook forward priority 0;\n{rules}}}"
        subprocess.run(
            ["nft", "-f", "-"], input=f"flush ruleset\ntable ip faults {{\n{chain}\n}}\n", text=True, check=True
        )

    async def cut_power(self, durations_s):
        """All hosts of `durations_s` stop at one instant, reset no connection, and return after their own duration."""

        async def restore_power(host):
            with self.cut_links([host.name]):
                await asyncio.to_thread(host.kill_processes)
                await asyncio.sleep(durations_s[host.name])
                await asyncio.to_thread(host.reboot_host)
            host.start_services()
            append_record(host.name, "fault", "power_loss", start_s, "")

        print(time.strftime("%T"), "power loss", durations_s)
        start_s = time.time()
        hosts = [self.hosts[name] for name in durations_s]
        with self.cut_links(durations_s):
            await asyncio.gather(*(asyncio.to_thread(host.send_signal, signal.SIGSTOP) for host in hosts))
            for host in hosts:
                host.shut_down_disk()
            tasks = [asyncio.create_task(restore_power(host)) for host in hosts]
            await asyncio.sleep(0)
        await asyncio.gather(*tasks)

    async def apply_fault(self, name, action, duration_s, peer=""):
        if action == "power_loss":
            await self.cut_power({name: duration_s})
            return
        print(time.strftime("%T"), "fault", name, action, duration_s, peer)
        start_s = time.time()
        host = self.hosts[name]
        if action in ("kill", "wipe", "rollback"):
            await asyncio.to_thread(host.kill_processes)
            await asyncio.sleep(duration_s)
            if action != "kill":
                await asyncio.to_thread(host.replace_data, action)
            host.start_services()
        elif action == "pause":
            await asyncio.to_thread(host.send_signal, signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            await asyncio.to_thread(host.send_signal, signal.SIGCONT)
        else:
            with self.cut_links([name], action, peer):
                await asyncio.sleep(duration_s)
        append_record(name, "fault", action, start_s, peer)
