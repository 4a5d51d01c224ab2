"""Records a deployment under one schedule. Usage: record_history.py OUTPUT_DIRECTORY SCHEDULE SEED [VIDEO]

With VIDEO, two `dpsplit serve device` processes read that file beside the scripted cameras.
"""

import asyncio
import contextlib
import json
import random
import sys
import time
from pathlib import Path

import msgspec
from cluster import ACCOUNTANTS, COORDINATORS, DPSPLIT, EDGES, FEEDS, SCRIPT_DIRECTORY, STORES, Cluster

from dpsplit.common.errors import DpsplitError
from dpsplit.protocol.account_messages import LIST_DEVICES, ListDevicesRequest
from dpsplit.protocol.control_room_messages import QUERY_COUNTS, CountsRequest
from dpsplit.protocol.identity import Role
from dpsplit.protocol.round_messages import GET_MANIFEST, LIST_VERSIONS, PageRequest
from dpsplit.transport.runtime import Runtime

COUNTING_CAMERAS = [f"counting-{index}" for index in range(12)]
FAULTY_CAMERAS = [f"faulty-{index}" for index in range(3)]
TRAINING_CAMERAS = [f"training-{index}" for index in range(210)]
LOW_BUDGET_CAMERAS = [f"limited-{index}" for index in range(3)]
VIDEO_CAMERAS = ["video-0", "video-1"]
PARTIAL_ACTIONS = ("pause", "throttle", "partition", "drop_input", "drop_output", "lose_some", "delay")
DISK_ACTIONS = ("kill", "wipe", "rollback")


async def start_fleet(cluster, video_path, has_rounds):
    for name in cluster.commands:
        cluster.start_process(name)
    await cluster.retry_command(
        "enroll", "local", *COUNTING_CAMERAS, *FAULTY_CAMERAS, *TRAINING_CAMERAS, *VIDEO_CAMERAS
    )
    await cluster.retry_command("enroll", "local", *LOW_BUDGET_CAMERAS, "--feature-epsilon", 8000)
    layout = {"lines": [{"name": "middle", "points": [[0.5, 1], [0.5, 0]]}]}
    lines = {"format_version": 1, "cameras": dict.fromkeys(COUNTING_CAMERAS + FAULTY_CAMERAS, layout)}
    (path := cluster.directory / "lines.json").write_text(json.dumps(lines))
    await cluster.retry_command("lines", "import", path)
    await cluster.retry_command("status")
    script = [sys.executable, str(SCRIPT_DIRECTORY / "cameras.py"), "."]
    commands = {name: [*script, "10", name] for name in FAULTY_CAMERAS}
    commands |= {"counting": [*script, "10", *COUNTING_CAMERAS], "limited": [*script, "10", *LOW_BUDGET_CAMERAS]}
    if has_rounds:
        commands |= {f"training-{index}": [*script, "1", *TRAINING_CAMERAS[index::7]] for index in range(7)}
        commands["approver"] = ["nice", DPSPLIT, "models", "approve", "--watch"]
    for name, edge in zip(VIDEO_CAMERAS if video_path else (), EDGES, strict=False):
        commands[name] = [DPSPLIT, "serve", "device", video_path, "--name", name, "--edge", edge, "--fps", "5"]
    cluster.commands |= commands
    for name in commands:
        cluster.start_process(name)
    await asyncio.sleep(20)
    for name in (*STORES, *EDGES, *FEEDS, *FAULTY_CAMERAS, *(VIDEO_CAMERAS if video_path else ())):
        await cluster.copy_disk(name)


async def record_answer(cluster, runtime, endpoint, method, request, kind):
    start_s = time.monotonic()
    response = await runtime.client.call_method(endpoint, method, request, timeout_s=10)
    cluster.append_record(endpoint.name, kind, start_s, msgspec.to_builtins(response, builtin_types=[bytes]))
    return response


def list_queries(cluster):
    configuration, minute = cluster.configuration, int(time.time() // 60)
    counts_request = CountsRequest(list(range(minute - 1, minute + 40)))
    return [
        *((endpoint, QUERY_COUNTS, counts_request, "counts") for endpoint in configuration.feed_services),
        *((endpoint, LIST_DEVICES, ListDevicesRequest(), "accounts") for endpoint in configuration.accountants),
        *((endpoint, LIST_VERSIONS, PageRequest(), "versions") for endpoint in configuration.coordinators),
    ]


async def poll_server(cluster, runtime, query):
    while True:
        with contextlib.suppress(DpsplitError):
            await record_answer(cluster, runtime, *query)
        await asyncio.sleep(random.uniform(0, 1 if query[-1] == "counts" else 4))


async def inject_faults(cluster, seed, names, actions, max_gap_s, duration_s=180):
    """Faults of one call never overlap, and those of concurrent calls do."""
    generator, end_s = random.Random(f"{seed}{names}"), time.monotonic() + duration_s
    while time.monotonic() < end_s:
        name = generator.choice([name for name in names if name in cluster.processes])
        await cluster.apply_fault(name, generator.choice(actions), generator.choice((0.3, 1, 2, 4, 8)))
        await asyncio.sleep(generator.uniform(max_gap_s / 2, max_gap_s))


async def run_mixed_faults(cluster, seed):
    """Every role fails at once. No edge loses its disk, so every count keeps a copy."""
    await asyncio.gather(
        inject_faults(cluster, seed, STORES, (*PARTIAL_ACTIONS, *DISK_ACTIONS, "pause_parent"), 40),
        inject_faults(cluster, seed, ACCOUNTANTS, (*PARTIAL_ACTIONS, "kill", "kill"), 8),
        inject_faults(cluster, seed, (*COORDINATORS, "helper-0"), (*PARTIAL_ACTIONS, "kill", "kill"), 12),
        inject_faults(cluster, seed, EDGES, (*PARTIAL_ACTIONS, "kill", "kill", "pause_parent", "drop_datagrams"), 12),
        inject_faults(cluster, seed, FEEDS, (*PARTIAL_ACTIONS, *DISK_ACTIONS * 2), 12),
        inject_faults(cluster, seed, (*FAULTY_CAMERAS, *VIDEO_CAMERAS), (*PARTIAL_ACTIONS, *DISK_ACTIONS * 3), 4),
        inject_faults(cluster, seed, ["limited"], ["kill"], 60),
    )


async def run_feed_faults(cluster, seed):
    """One edge or feed service fails at a time, so no returned count may ever decrease."""
    actions = (*PARTIAL_ACTIONS, *DISK_ACTIONS * 2, "pause_parent", "drop_datagrams")
    await inject_faults(cluster, seed, (*EDGES, *FEEDS), actions, 16)
    for action in ("partition", "delay", "drop_output"):
        await cluster.apply_fault("edge-0", action, 10, peer="feed-1")
        await asyncio.sleep(5)


async def run_statements(cluster, seed):
    """Each fault lasts through a revocation and a stop, after which an edge returns with an old disk."""
    generator = random.Random(seed)
    fault_lists = (
        [],
        [(name, "kill", 16) for name in ACCOUNTANTS],
        [("operator", "partition", 16, "edge"), ("accountant-0", "pause", 16)],
        [("edge-1", "partition", 16, "operator"), ("edge-1", "partition", 16, "accountant")],
        [(generator.choice(STORES), "pause", 16)],
    )
    for name, faults in zip(COUNTING_CAMERAS, fault_lists, strict=False):
        tasks = asyncio.gather(*(cluster.apply_fault(*fault) for fault in faults))
        await cluster.run_command("revoke", name)
        await asyncio.sleep(4)
        await cluster.run_command("offloading", "stop")
        await asyncio.sleep(3)
        await cluster.apply_fault("edge-0", generator.choice(DISK_ACTIONS[1:]), 0.3)
        await asyncio.gather(tasks, asyncio.sleep(10))
        await cluster.run_command("offloading", "resume")
        await asyncio.sleep(12)


async def run_restore(cluster, seed):
    """The store and both feed services lose their disks after a backup and a revocation."""
    await asyncio.sleep(50 + random.Random(seed).uniform(0, 20))
    await cluster.retry_command("backup", backup_path := cluster.directory / "backup")
    await cluster.run_command("revoke", COUNTING_CAMERAS[0])
    await inject_faults(cluster, seed, FAULTY_CAMERAS, DISK_ACTIONS, 4, duration_s=40)
    start_s, names = time.monotonic(), (*STORES, *FEEDS, *ACCOUNTANTS, *COORDINATORS)
    for name in names:
        cluster.kill_process(name)
    for name in STORES:
        await cluster.retry_command("reset-store", name)
        cluster.start_process(name)
    for name in FEEDS:
        cluster.get_data_directory(name).rename(cluster.directory / f"lost-{name}")
        cluster.start_process(name)
    await cluster.retry_command("restore", backup_path, "--yes")
    for name in (*ACCOUNTANTS, *COORDINATORS):
        cluster.start_process(name)
    for name in names:
        cluster.append_record(name, "fault", "wipe", start_s, "")
    await inject_faults(cluster, seed, FAULTY_CAMERAS, DISK_ACTIONS, 4, duration_s=60)


async def run_outage(cluster, seed):
    """L6 in real time: 15 minutes of running, then 10 without a control plane, in which each edge restarts."""

    async def restart_edges():
        for name in random.Random(seed).sample(EDGES, len(EDGES)):
            await asyncio.sleep(140)
            await cluster.apply_fault(name, "kill", 5)

    await asyncio.sleep(885)
    names = (*STORES, *ACCOUNTANTS, *COORDINATORS)
    await asyncio.gather(restart_edges(), *(cluster.apply_fault(name, "kill", 600) for name in names))


async def run_copy_faults(cluster, seed):
    """Edges lose their disks while a feed service has a fault, so that service needs its peer's copies."""
    await asyncio.gather(
        inject_faults(cluster, seed, EDGES, DISK_ACTIONS, 16),
        inject_faults(cluster, seed, FEEDS, ("kill", "kill", "pause", "partition"), 10),
    )


async def run_lag_faults(cluster, seed):
    """Slow links keep both feed services behind an edge, or each behind the other, also while one is killed."""
    first, second, third = random.Random(seed).sample(EDGES, len(EDGES))
    for faults in (
        [(first, "long_delay", 25, "feed")],
        [(first, "partition", 20, "feed-0"), (second, "partition", 20, "feed-1")],
        [(second, "long_delay", 20, "feed-0"), ("feed-1", "kill", 15)],
        [(first, "kill", 15), (third, "kill", 15)],
        [("feed-0", "long_delay", 20)],
        [(third, "long_delay", 20)],
    ):
        await asyncio.gather(*(cluster.apply_fault(*fault) for fault in faults))
        await asyncio.sleep(10)


def delay_synchronizations(cluster):
    """An acknowledgement that did not wait for its `fsync` would then precede the end of that call."""
    for name in (*STORES, *EDGES, *FEEDS, "helper-0"):
        options = "-ff --seccomp-bpf -ttt -T -y -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=25ms"
        cluster.commands[name][:0] = ["strace", *options.split(), "-o", cluster.directory / "logs" / f"{name}.trace"]


SCHEDULES = {
    "copies": run_copy_faults,
    "lag": run_lag_faults,
    "slow_disks": lambda cluster, seed: asyncio.sleep(50),
    "mixed": run_mixed_faults,
    "feed": run_feed_faults,
    "statements": run_statements,
    "restore": run_restore,
    "outage": run_outage,
}


async def record_history(directory, schedule, seed, video_path=None):
    cluster = Cluster(directory)
    runtime, queries = Runtime(cluster.configuration, Role.OPERATOR, "operator"), list_queries(cluster)
    if schedule == "slow_disks":
        delay_synchronizations(cluster)
    cluster.append_record("harness", "wall_offset", time.time() - time.monotonic())
    try:
        await start_fleet(cluster, video_path, has_rounds=schedule in ("mixed", "restore", "slow_disks"))
        tasks = [asyncio.create_task(poll_server(cluster, runtime, query)) for query in queries]
        cluster.append_record("harness", "schedule_started", schedule)
        await SCHEDULES[schedule](cluster, seed)
        cluster.append_record("harness", "schedule_ended")
        await asyncio.sleep(25)
        for name in [name for name in cluster.processes if name not in (*STORES, *ACCOUNTANTS, *COORDINATORS)]:
            if name not in (*EDGES, *FEEDS):
                cluster.kill_process(name)
        await asyncio.sleep(8)
        for task in tasks:
            task.cancel()
        cluster.append_record("harness", "final_read_started")
        for query in queries:
            response = await record_answer(cluster, runtime, *query)
        for version in (msgspec.msgpack.decode(summary.statement.body) for summary in response):
            if version["origin"] == "round":
                await record_answer(cluster, runtime, queries[-1][0], GET_MANIFEST, version["version"], "manifest")
    finally:
        for name in list(cluster.processes):
            cluster.kill_process(name)
        await runtime.client.close()


if __name__ == "__main__":
    asyncio.run(record_history(Path(sys.argv[1]).resolve(), *sys.argv[2:]))
