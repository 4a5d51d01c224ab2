"""Records a deployment under one schedule of faults. It needs root, etcd, nft and loop devices.

Usage: record_history.py OUTPUT_DIRECTORY STREAM SCHEDULE SEED, where walks.py has written STREAM.
"""

import asyncio
import contextlib
import datetime
import json
import random
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path

import aiohttp
import msgspec
import tomli_w
from camera_rig import RTSP_PORT
from cluster import (
    ACCOUNTANTS,
    COORDINATORS,
    EDGES,
    FEEDS,
    RECORD_DIRECTORY,
    SCRIPT_DIRECTORY,
    SERVERS,
    STORES,
    Cluster,
    append_record,
    enter_namespaces,
    run_shell,
)

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.deployment import load_configuration
from dpsplit.protocol.account_messages import LIST_DEVICES, ListDevicesRequest
from dpsplit.protocol.control_room_messages import QUERY_COUNTS, CountsRequest
from dpsplit.protocol.identity import Role
from dpsplit.protocol.round_messages import GET_MANIFEST, LIST_VERSIONS, PageRequest
from dpsplit.transport.runtime import Runtime

REAL_CAMERAS = [f"real-{index}" for index in range(4)]
# By host: the frame rate, and the scripted cameras. The host `clone` has a copy of the key of `real-3`.
SCRIPTED_HOSTS = {
    "pole": (10, [f"pole-{index}" for index in range(6)]),
    "bus": (10, [f"bus-{index}" for index in range(6)]),
    "limited": (10, ["limited-0", "limited-1"]),
}
TRAINING_HOSTS = {f"training-{host}": (0.5, [f"training-{index}" for index in range(host, 216, 2)]) for host in (0, 1)}
COUNTING_CAMERAS = [*REAL_CAMERAS, *SCRIPTED_HOSTS["pole"][1], *SCRIPTED_HOSTS["bus"][1]]
LINK_ACTIONS = "partition", "drop_input", "drop_output", "lose_packets"
RESTART_ACTIONS = "kill", "power_loss", "wipe", "rollback"
API_URL = "http://127.0.0.1:8471/v1"


async def write_operator_file(cluster, name, text):
    (cluster.directory / name).write_text(text)
    return cluster.directory / name


async def start_fleet(cluster, stream_path, has_rounds):
    """Return the process of the camera rig."""
    for name in SERVERS:
        cluster.hosts[name].start_services()
    scripted_hosts = SCRIPTED_HOSTS | (TRAINING_HOSTS if has_rounds else {})
    await cluster.retry_command("enroll", "local", *COUNTING_CAMERAS)
    await cluster.retry_command("enroll", "local", *SCRIPTED_HOSTS["limited"][1], "--feature-epsilon", 20_000)
    if has_rounds:
        training_names = [name for _, names in TRAINING_HOSTS.values() for name in names]
        await cluster.retry_command("enroll", "local", *training_names, "--fps", 0.5)
    layout = {"lines": [{"name": "middle", "points": [[0.5, 1], [0.5, 0]]}]}
    lines = json.dumps({"format_version": 1, "cameras": dict.fromkeys(COUNTING_CAMERAS, layout)})
    await cluster.retry_command("lines", "import", await write_operator_file(cluster, "lines.json", lines))
    labels = "device_id,kind,unit,vehicle\n" + "".join(f"{n},{n[:-2]},{n},V-{n}\n" for n in COUNTING_CAMERAS)
    await cluster.retry_command("labels", "import", await write_operator_file(cluster, "labels.csv", labels))
    await cluster.retry_command("status")
    for name, (fps, device_names) in scripted_hosts.items():
        host = cluster.add_host(name)
        cluster.install_files(host, "device", device_names, cluster.operator.disk)
        host.commands = [[sys.executable, SCRIPT_DIRECTORY / "cameras.py", fps, *device_names]]
    boards = {name: name for name in REAL_CAMERAS} | {"clone": REAL_CAMERAS[3]}
    for name, device_name in boards.items():
        host = cluster.add_host(name, has_ethernet=False)
        cluster.install_files(host, "device", [device_name], cluster.operator.disk)
        options = "--edge", EDGES[int(device_name[-1]) % len(EDGES)], "--output", f"/run/{name}.results"
        host.commands = [["dpsplit", "serve", "device", f"rtsp://10.89.{host.subnet}.1:{RTSP_PORT}/street", *options]]
    assignments = [f"{name}={cluster.hosts[name].subnet}" for name in boards]
    rig = await asyncio.create_subprocess_exec(
        sys.executable, SCRIPT_DIRECTORY / "camera_rig.py", "/run", stream_path, *assignments, stdout=subprocess.PIPE
    )
    await rig.stdout.readline()
    if has_rounds:
        cluster.operator.commands = [["nice", "dpsplit", "models", "approve", "--watch"]]
    run_shell(f"sync -f {cluster.operator.disk}")
    for name in ("operator", *scripted_hosts, *REAL_CAMERAS):
        cluster.hosts[name].start_services()
    await asyncio.sleep(45)
    for name in (*STORES, *EDGES, *FEEDS, *REAL_CAMERAS):
        await asyncio.to_thread(cluster.hosts[name].copy_disk)
    return rig


class Monitor:
    """Queries each server, and the HTTP API. No link fault applies to it."""

    def __init__(self, cluster, token):
        configuration = load_configuration(cluster.directory / "fleet")
        self.runtime = Runtime(configuration, Role.OPERATOR, "operator")
        self.session = aiohttp.ClientSession(headers={"Authorization": f"Bearer {token}"})
        self.first_minute = int(time.time() // 60) - 3
        append_record("harness", "first_minute", self.first_minute)
        request = CountsRequest(list(range(self.first_minute, self.first_minute + 24)), kinds=("line", "track"))
        # A request without names is answered from a scan, which can be older than the request.
        enrolled_names = tuple(path.name for path in (cluster.operator.disk / "credentials/device").iterdir())
        accounts_request = ListDevicesRequest(device_ids=enrolled_names)
        self.queries = [
            *((endpoint, QUERY_COUNTS, request, "counts") for endpoint in configuration.feed_services),
            *((endpoint, LIST_DEVICES, accounts_request, "accounts") for endpoint in configuration.accountants),
            *((endpoint, LIST_VERSIONS, PageRequest(), "versions") for endpoint in configuration.coordinators),
        ]
        period = f"since={60 * self.first_minute}&line=middle"
        self.paths = {
            "api_rows": f"counts?{period}&interval=1m",
            "api_sums": f"counts?{period}&interval=1m&group_by=kind&total=true",
            "api_hours": f"counts?since={self.first_minute // 60 * 3600}&line=middle&interval=1h",
            "api_cells": f"cells?{period}&cell_size=100",
        }

    async def record_answer(self, endpoint, method, request, kind):
        start_s = time.time()
        response = await self.runtime.client.call_method(endpoint, method, request, timeout_s=12)
        append_record(endpoint.name, kind, start_s, msgspec.to_builtins(response, builtin_types=[bytes]))
        return response

    async def record_api_answer(self, kind):
        start_s = time.time()
        async with self.session.get(f"{API_URL}/{self.paths[kind]}") as response:
            if response.status == 200:
                append_record("api", kind, start_s, await response.json())
            else:
                append_record("api", "api_error", start_s, response.status, await response.text())

    async def poll_servers(self):
        async def repeat_query(function, arguments, max_interval_s):
            while True:
                with contextlib.suppress(DpsplitError, aiohttp.ClientError):
                    await function(*arguments)
                await asyncio.sleep(random.uniform(0, max_interval_s))

        await asyncio.gather(
            *(repeat_query(self.record_answer, query, 2 if query[-1] == "counts" else 6) for query in self.queries),
            *(repeat_query(self.record_api_answer, [kind], 3) for kind in ("api_rows", "api_sums", "api_hours")),
        )

    async def read_final_state(self, cluster):
        for query in self.queries:
            if cluster.hosts[query[0].name].processes:
                summaries = await self.record_answer(*query)
        for version in (msgspec.msgpack.decode(summary.statement.body) for summary in summaries):
            if version["origin"] == "round":
                await self.record_answer(self.queries[-1][0], GET_MANIFEST, version["version"], "manifest")
        for kind in self.paths:
            await self.record_api_answer(kind)


async def inject_faults(cluster, seed, names, actions, max_gap_s, *, duration_s=200, durations_s=(0.3, 1, 2, 4, 8)):
    """Faults of one call never overlap, and those of concurrent calls do."""
    generator = random.Random(f"{seed}{names}")
    end_s = time.time() + duration_s
    while time.time() < end_s:
        await cluster.apply_fault(generator.choice(names), generator.choice(actions), generator.choice(durations_s))
        await asyncio.sleep(generator.uniform(max_gap_s / 2, max_gap_s))


async def change_groups(cluster, seed, repeat_count=3):
    """Pause and resume a real and a scripted camera, and move the buses."""
    generator = random.Random(seed)
    selection = "--label", "unit=real-2", "--label", "unit=pole-5"
    for index in range(repeat_count):
        await cluster.retry_command("groups", "set", *selection, "--pause")
        await cluster.retry_command("groups", "set", "--label", "kind=bus", "--edge", generator.choice(EDGES))
        await import_label(cluster, f"pass_{index}")
        await asyncio.sleep(15)
        await cluster.retry_command("groups", "remove", *selection, "--pause")
        await asyncio.sleep(20)


async def import_label(cluster, key):
    text = f"device_id,{key}\n" + "".join(f"{name},{key}\n" for name in COUNTING_CAMERAS)
    await cluster.retry_command("labels", "import", await write_operator_file(cluster, f"{key}.csv", text))


async def run_dead_zones(cluster, seed, duration_s=170):
    await asyncio.gather(
        *(
            inject_faults(
                cluster, seed, [name], LINK_ACTIONS[:3], 30, duration_s=duration_s, durations_s=(2, 8, 25, 45)
            )
            for name in ("real-1", "bus")
        )
    )


async def run_mixed_faults(cluster, seed):
    """Every role fails at once. No edge and only one replica of each partition loses its disk."""
    actions = "pause", *LINK_ACTIONS, "kill", "power_loss", "power_loss"
    await asyncio.gather(
        inject_faults(cluster, seed, STORES, (*actions, *RESTART_ACTIONS * 2), 50),
        inject_faults(cluster, seed, ACCOUNTANTS, actions, 20),
        inject_faults(cluster, seed, (*COORDINATORS, "helper-0"), actions, 60),
        inject_faults(cluster, seed, EDGES, (*actions, "drop_datagrams"), 30),
        inject_faults(cluster, seed, FEEDS[:2], (*actions, *RESTART_ACTIONS * 2), 25),
        inject_faults(cluster, seed, ["real-3"], ("pause", *RESTART_ACTIONS), 45),
        inject_faults(cluster, seed, ["limited"], ["power_loss"], 80),
        run_dead_zones(cluster, seed),
        change_groups(cluster, seed),
    )


async def run_count_faults(cluster, seed):
    """One edge or feed service fails at a time while cameras replay, so no returned count may ever decrease."""
    actions = "pause", "partition", "drop_output", "drop_datagrams", *RESTART_ACTIONS * 2
    await asyncio.gather(
        inject_faults(cluster, seed, (*EDGES, *EDGES, *FEEDS), actions, 26),
        run_dead_zones(cluster, seed),
        change_groups(cluster, seed),
    )


async def record_token_status(token, *, is_valid):
    async with aiohttp.request("GET", f"{API_URL}/cameras", headers={"Authorization": f"Bearer {token}"}) as response:
        append_record("api", "token_status", is_valid, response.status)


async def run_power_losses(cluster, seed):
    """Everything loses power right after an operator's change. Then only the servers do, and the cameras replay."""
    generator = random.Random(seed)
    boards = [name for name, host in cluster.hosts.items() if host.processes and name not in SERVERS]
    for index, names in enumerate(((*SERVERS, *boards), (*SERVERS, "operator"))):
        await asyncio.gather(cluster.apply_fault("bus", "partition", 20), asyncio.sleep(generator.uniform(25, 40)))
        await import_label(cluster, f"before_loss_{index}")
        token = json.loads(await cluster.retry_command("tokens", "create", f"token-{index}", "--json"))["token"]
        await record_token_status(token, is_valid=True)
        await cluster.retry_command("tokens", "revoke", f"token-{index}")
        await record_token_status(token, is_valid=False)
        await cluster.retry_command("revoke", f"pole-{index}")
        await cluster.retry_command("groups", "set", "--label", "unit=real-2", "--pause")
        await cluster.cut_power({name: generator.uniform(8, 14) if name in SERVERS else 2 for name in names})
        await asyncio.sleep(60)
        await record_token_status(token, is_valid=False)
        await cluster.retry_command("groups", "remove", "--label", "unit=real-2", "--pause")


async def run_lease_faults(cluster, seed):
    """A second board with the key of `real-3` runs while that one and the accountants fail. Offloading also stops."""
    shutil.copytree(cluster.directory / "disks/real-3.snapshot", cluster.directory / "disks/clone.snapshot")
    cluster.hosts["clone"].start_services()
    await asyncio.sleep(20)
    await cluster.apply_fault("real-3", "partition", 30)
    await cluster.cut_power(dict.fromkeys(ACCOUNTANTS, 2))
    await cluster.apply_fault("real-3", "power_loss", 5)
    for action in random.Random(seed).choice(RESTART_ACTIONS), "rollback":
        await cluster.apply_fault("clone", action, 1)
        dead_zone = asyncio.create_task(cluster.apply_fault("bus", "partition", 25))
        await asyncio.sleep(10)
        await cluster.retry_command("offloading", "stop")
        await cluster.apply_fault("edge-0", "rollback", 0.3)
        await asyncio.gather(dead_zone, asyncio.sleep(30))
        await cluster.retry_command("offloading", "resume")
        await asyncio.sleep(20)
    for _ in range(3):  # short runs get a short lease, which the next dead zone outlasts
        await cluster.apply_fault("real-3", "kill", 0.3)
        await asyncio.sleep(22)
    dead_zones = asyncio.gather(
        cluster.apply_fault("real-3", "partition", 170), cluster.apply_fault("bus", "partition", 40)
    )
    await asyncio.sleep(20)
    await cluster.retry_command("revoke", "bus-0")
    await asyncio.gather(dead_zones, *(cluster.apply_fault(name, "kill", 15) for name in FEEDS[::2]))


async def run_restore(cluster, seed):
    """The store and all feed services lose their disks after a backup, a revocation, a label and a pause."""
    await asyncio.sleep(random.Random(seed).uniform(20, 40))
    backup_path = cluster.directory / "backup"
    await cluster.retry_command("backup", backup_path)
    await cluster.retry_command("revoke", "pole-0")
    await import_label(cluster, "after_backup")
    await cluster.retry_command("groups", "set", "--label", "unit=real-2", "--pause")
    await cluster.apply_fault("real-3", "wipe", 1)
    await cluster.apply_fault("bus", "partition", 25)
    start_s = time.time()
    names = *STORES, *FEEDS, *ACCOUNTANTS, *COORDINATORS
    for name in names:
        cluster.hosts[name].kill_processes()
    for name in STORES:
        await asyncio.to_thread(cluster.hosts[name].start_command(["dpsplit", "reset-store", name]).wait)
    for name in FEEDS:
        cluster.hosts[name].replace_data("wipe")
    for name in (*STORES, *FEEDS):
        cluster.hosts[name].start_services()
    await cluster.retry_command("restore", backup_path, "--yes", attempt_count=5)
    for name in (*ACCOUNTANTS, *COORDINATORS):
        cluster.hosts[name].start_services()
    for name in names:
        append_record(name, "fault", "wipe", start_s, "")
    await asyncio.sleep(60)
    await cluster.retry_command("groups", "remove", "--label", "unit=real-2", "--pause")


async def run_replay_faults(cluster, seed):
    """Most cameras have short dead zones, while edges and one replica of each partition fail at the same time."""
    await asyncio.gather(
        *(
            inject_faults(cluster, seed, [name], (*LINK_ACTIONS, "partition"), 14, durations_s=(1, 2, 4, 9, 20))
            for name in (*REAL_CAMERAS, "bus", "pole")
        ),
        inject_faults(cluster, seed, EDGES, ("kill", "power_loss", "power_loss", "pause", "partition"), 14),
        inject_faults(cluster, seed, FEEDS[:2], (*RESTART_ACTIONS, "partition"), 16),
    )


async def run_hour_faults(cluster, seed):
    """A dead zone spans the next full hour, and ends after that hour's sums were derived. Start 5 minutes before it."""
    remaining_s = -time.time() % 3600
    await asyncio.sleep(remaining_s - 150)
    await asyncio.gather(*(cluster.apply_fault(name, "partition", 150 + 330) for name in ("real-1", "bus")))
    await asyncio.sleep(25)
    await cluster.cut_power(dict.fromkeys(FEEDS, 1))
    await asyncio.sleep(20)
    await cluster.apply_fault("feed-0", "wipe", 1)


async def run_split(cluster, seed):
    """Partition 0/2 is divided between two new services, which replace its own, while cameras replay."""
    dead_zones = asyncio.create_task(run_dead_zones(cluster, seed, 100))
    await asyncio.sleep(20)
    for index in (0, 2):
        host = cluster.add_host(f"feed-new-{index}")
        options = "--partition", f"{index}/4", "--host", host.address, "--port", 7000
        await cluster.retry_command("feed", "init", "--name", host.name, *options, attempt_count=1)
    for name in ("feed-new-0", "feed-new-2"):
        directories = (cluster.operator.disk / "credentials/feed").glob(f"{name}*")
        cluster.install_files(cluster.hosts[name], "feed", [path.name for path in directories], cluster.operator.disk)
        cluster.hosts[name].commands = [["dpsplit", "serve", "feed"]]
        cluster.hosts[name].start_services()
    await cluster.retry_command("fleet", "publish", "--yes")
    await cluster.apply_fault("feed-new-0", "power_loss", 1)
    await cluster.apply_fault("edge-1", "wipe", 1)
    await cluster.retry_command("status")
    path = cluster.operator.disk / "dpsplit.toml"
    table = tomllib.loads(path.read_text())
    table["feed_services"] = [item for item in table["feed_services"] if item["name"] not in FEEDS[::2]]
    path.write_text(tomli_w.dumps(table))
    await cluster.retry_command("fleet", "publish", "--yes")
    for name in FEEDS[::2]:
        cluster.hosts[name].kill_processes()
    await cluster.cut_power({"feed-new-0": 1, "feed-new-2": 1})
    await dead_zones


async def run_group_versions(cluster, seed):
    """A group gets an earlier version and later follows the fleet again, while its cameras and edges restart."""

    async def change_versions():
        await asyncio.sleep(60)
        await cluster.retry_command("groups", "set", "--label", "kind=real", "--version", 1, attempt_count=5)
        await asyncio.sleep(60)
        await cluster.retry_command("groups", "remove", "--label", "kind=real", "--version", attempt_count=5)

    await asyncio.gather(
        change_versions(),
        inject_faults(cluster, seed, REAL_CAMERAS, (*RESTART_ACTIONS, "partition"), 20),
        inject_faults(cluster, seed, EDGES, RESTART_ACTIONS, 40),
    )


# The function, and whether rounds run.
SCHEDULES = {
    "quiet": (lambda cluster, seed: asyncio.sleep(60), True),
    "mixed": (run_mixed_faults, True),
    "counts": (run_count_faults, False),
    "power": (run_power_losses, True),
    "leases": (run_lease_faults, False),
    "restore": (run_restore, True),
    "replays": (run_replay_faults, False),
    "hour": (run_hour_faults, False),
    "split": (run_split, False),
    "versions": (run_group_versions, True),
}


async def import_positions(cluster, first_minute):
    """The vehicles drive north. Those of the real cameras have no position in every third minute."""
    rows = ["vehicle,time,latitude,longitude"]
    for time_s in range(60 * first_minute, int(time.time()), 20):
        text = datetime.datetime.fromtimestamp(time_s, datetime.UTC).isoformat()
        names = [name for name in COUNTING_CAMERAS if name not in REAL_CAMERAS or time_s // 180 % 3]
        rows += [f"V-{name},{text},{52 + (time_s - 60 * first_minute) * 5e-5:.6f},7.6" for name in names]
    path = await write_operator_file(cluster, "positions.csv", "\n".join(rows))
    command = "dpsplit", "positions", "import", path, "--config", cluster.directory / "fleet"
    await (await asyncio.create_subprocess_exec(*command)).wait()


async def sample_pressure():
    """Record by how much this process wakes late, which shows when its cores are saturated."""
    while True:
        due_s = time.time() + 0.1
        await asyncio.sleep(0.1)
        append_record("harness", "wake_delay", time.time() - due_s)


async def record_history(directory, stream_path, schedule, seed):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    run_schedule, has_rounds = SCHEDULES[schedule]
    cluster = Cluster(directory)
    processes = []
    try:
        processes.append(await start_fleet(cluster, stream_path, has_rounds))
        with (directory / "logs/api").open("w") as log:
            command = "dpsplit", "serve", "api", "--config", directory / "fleet"
            processes.append(await asyncio.create_subprocess_exec(*command, stdout=log, stderr=log))
        token = json.loads(await cluster.retry_command("tokens", "create", "monitor", "--json"))["token"]
        monitor = Monitor(cluster, token)
        tasks = [asyncio.create_task(monitor.poll_servers()), asyncio.create_task(sample_pressure())]
        append_record("harness", "schedule_started", schedule)
        await run_schedule(cluster, seed)
        append_record("harness", "schedule_ended")
        await asyncio.sleep(60)
        await cluster.run_command("status")
        for name, host in cluster.hosts.items():
            if name not in SERVERS and not name.startswith("feed"):
                await asyncio.to_thread(host.kill_processes)
        await import_positions(cluster, monitor.first_minute)
        await asyncio.sleep(12)
        for task in tasks:
            task.cancel()
        append_record("harness", "final_read_started")
        await monitor.read_final_state(cluster)
        await cluster.retry_command("labels", "export", attempt_count=3)
        await monitor.session.close()
        await monitor.runtime.client.close()
    finally:
        for host in cluster.hosts.values():
            host.kill_processes()
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()
        shutil.copytree(RECORD_DIRECTORY, directory / "records")
        shutil.rmtree(directory / "disks")


if __name__ == "__main__":
    enter_namespaces()
    asyncio.run(record_history(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), *sys.argv[3:]))
