"""How soon a slow link, edge or board raises its alert: `python -m benchmarks.late_alerts --video vtest.avi`.

`dpsplit serve device` reads H.264 at 15 frames/s from GStreamer's RTSP server, and offloads to the servers of
`dpsplit up`, through a relay that adds the round trip. The device has the last core. Each stage lasts `--duration-s`,
and the next begins when its alerts have ended. One line of JSON is printed for each stage: the time of each new alert,
what `devices` and `status` say at its end, and the share on time in the device's own results of the last 22 s.

| Stage | Its value |
| --- | --- |
| `link=MS` | The round trip |
| `edge=FRACTION` | The share of every 200 ms in which the edge's workers run |
| `board=FRACTION` | The device's share of its core. It needs the right to use SCHED_FIFO. |
"""

import argparse
import asyncio
import collections
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from dpsplit.common.parallel import map_in_processes
from dpsplit.configuration.deployment import load_configuration
from dpsplit.counts.feed.cameras import LATE_KINDS
from dpsplit.counts.queries.cameras import fetch_cameras
from dpsplit.protocol.control_room_messages import CamerasRequest
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime

from benchmarks.camera_latency import list_process_tree, list_server_ports
from benchmarks.camera_rig.relays import RELAY_HOST, ServerRelay
from benchmarks.device_cost import CORES, FPS, enforce_quota
from tests.support.command import COMMAND, read_results, run_command, start_command, wait_for_text
from tests.support.video import RtspServer, run_ffmpeg

ALERT_KINDS = {*LATE_KINDS.values(), "slow_board", "silent"}
WINDOW_S = 22
MAX_RECOVERY_S = 120
EDGE_PERIOD_S = 0.2


@contextlib.asynccontextmanager
async def inject_fault(stage, arguments, relay, servers, device):
    kind, _, text = stage.partition("=")
    if kind == "link":
        relay.round_trip_s = float(text) / 1000
        yield
        relay.round_trip_s = arguments.round_trip_ms / 1000
    elif kind == "edge":
        edge_port = load_configuration(arguments.directory).edges[0].port
        processes = list_process_tree(servers.pid)
        edge = next(each for each in processes if edge_port in [item.laddr.port for item in each.net_connections()])
        values = float(text) * EDGE_PERIOD_S, EDGE_PERIOD_S, *(worker.pid for worker in edge.children(recursive=True))
        command = [sys.executable, "-m", "dpsplit.tools.simulation.duty_cycle", *map(str, values)]
        process = await asyncio.create_subprocess_exec(*command, stdin=subprocess.PIPE)
        yield
        await process.communicate(b"\n")
    elif kind == "board":
        quota = list_process_tree(device.pid), float(text), arguments.quota_period_ms / 1000
        jobs = map_in_processes(lambda duration_s: enforce_quota(*quota, duration_s), [arguments.duration_s + 5])
        task = asyncio.create_task(asyncio.to_thread(list, jobs))
        yield
        await task
    else:
        raise ValueError(f"a stage must start with link=, edge= or board=, got {stage!r}")


async def fetch_alert_kinds(monitor):
    (camera,) = (await fetch_cameras(monitor, CamerasRequest())).cameras
    return {alert.kind for alert in camera.alerts} & ALERT_KINDS


async def measure_stage(monitor, arguments):
    start_s = time.monotonic()
    earlier_kinds = await fetch_alert_kinds(monitor)
    alert_times_s = {}
    while (elapsed_s := time.monotonic() - start_s) < arguments.duration_s:
        for kind in await fetch_alert_kinds(monitor) - earlier_kinds:
            alert_times_s.setdefault(kind, round(elapsed_s))
        await asyncio.sleep(1)
    min_time_s = time.time() - WINDOW_S
    (camera,) = (await fetch_cameras(monitor, CamerasRequest())).cameras
    results = [row for row in read_results(arguments.directory / "results.jsonl") if row["timestamp"] > min_time_s]
    command = [*COMMAND, "status", "--json", "--config", arguments.directory]
    status = await asyncio.to_thread(subprocess.run, command, capture_output=True)
    reasons = collections.Counter(row["reason"] or "offloaded" for row in results)
    return {
        "alert_times_s": alert_times_s,
        "true_on_time_fraction": round(reasons["offloaded"] / max(1, len(results)), 4),
        "true_reasons": reasons,
        **{key: getattr(camera, key) for key in ("on_time_fraction", "local_fractions", "round_trip_ms", "network")},
        "status_exit_code": status.returncode,
        "district_error": json.loads(status.stdout)["districts"][0]["error"],
        "load_average": round(os.getloadavg()[0], 1),
    }


async def run_stages(arguments, url, servers):
    directory = arguments.directory
    relay = ServerRelay()
    relay.round_trip_s = arguments.round_trip_ms / 1000
    for port in list_server_ports(servers.pid, "udp"):
        relay.relay_udp_port(port)
    for port in list_server_ports(servers.pid, "tcp"):
        await relay.relay_tcp_port(port)
    configuration = (directory / "dpsplit.toml").read_text()
    (directory / "device.toml").write_text(configuration.replace("[[edges]]\n", f'[[edges]]\nhost = "{RELAY_HOST}"\n'))
    monitor = Runtime(load_configuration(directory), Role.MONITOR, "monitor")
    options = "--config", directory / "device.toml", "--name", "camera", "--output", directory / "results.jsonl"
    with start_command("serve", "device", url, *options, log_path=directory / "device.log") as device:
        os.sched_setaffinity(device.pid, CORES[-1:])
        await asyncio.to_thread(wait_for_text, directory / "results.jsonl", '"offloaded"', count=2 * FPS)
        for stage in arguments.stages:
            async with inject_fault(stage, arguments, relay, servers, device):
                report = await measure_stage(monitor, arguments)
            end_s = time.monotonic()
            while await fetch_alert_kinds(monitor) - {"slow_board"} and time.monotonic() < end_s + MAX_RECOVERY_S:  # noqa: ASYNC110
                await asyncio.sleep(1)
            print(json.dumps({"stage": stage, **report, "recovery_s": round(time.monotonic() - end_s)}), flush=True)
    await monitor.client.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--video", type=Path, required=True)
    parser.add_argument("--stages", nargs="+", default=["link=40", "link=140", "edge=0.1", "board=0.1"])
    parser.add_argument("--round-trip-ms", type=float, default=40, help="outside the stages of the link")
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--quota-period-ms", type=float, default=10)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, CORES[:-1] or CORES)
    with tempfile.TemporaryDirectory() as name:
        directory = arguments.directory = Path(name) / "fleet"
        clip_path = Path(name) / "street.mp4"
        duration_s = 60 + len(arguments.stages) * (arguments.duration_s + MAX_RECOVERY_S)
        encoding = "-pix_fmt", "yuv420p", "-preset", "ultrafast", "-bf", 0, "-g", 2 * FPS, "-r", FPS, "-s", "640x360"
        run_ffmpeg("-stream_loop", -1, "-i", arguments.video, "-t", duration_s, *encoding, clip_path)
        run_command("init", directory, "--detection-only", "--key-directory", Path(name) / "key")
        with start_command("up", directory, log_path=directory / "up.log") as servers, RtspServer(clip_path) as camera:
            wait_for_text(directory / "up.log", "the page is at")
            run_command("enroll", "local", "camera", "--config", directory)
            asyncio.run(run_stages(arguments, camera.url, servers))


if __name__ == "__main__":
    main()
