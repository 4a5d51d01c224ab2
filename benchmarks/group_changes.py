"""Runs `dpsplit groups` against a simulated fleet, whose history is then checked: `python -m benchmarks.group_changes`.

Each time runs from a command's start until the feed shows its effect on 95% and on all of the affected cameras.
"""

import argparse
import asyncio
import json
import math
import os
import re
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from dpsplit.configuration.deployment import load_configuration
from dpsplit.counts.queries.cameras import fetch_cameras
from dpsplit.protocol.control_room_messages import CamerasRequest, CameraStatus
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.fleet import Fleet
from dpsplit.tools.simulation.layout import Layout
from dpsplit.tools.simulation.scenario import load_scenario
from dpsplit.transport.runtime import Runtime

import tomli_w
import uvloop
from tests.support.approval import build_trained_model
from tests.support.command import COMMAND, run_command_async

_POLL_INTERVAL_S = 1.0
_STEP_TIMEOUT_S = 120


class Operator:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.monitor = Runtime(load_configuration(directory), Role.MONITOR, "monitor")
        self.pinned_version = 0
        self.steps: dict[str, dict[str, float | None]] = {}

    async def run_command(self, *arguments: object) -> Any:
        return await run_command_async(self._directory, *arguments)

    async def time_step(
        self, name: str, arguments: list[object], expected_count: int, has_changed: Callable[[CameraStatus], bool]
    ) -> None:
        start_s = time.monotonic()
        settings = (await self.run_command("groups", *arguments, "--json"))["settings"]
        self.pinned_version = max(self.pinned_version, *(item["version"] or 0 for item in settings))
        step: dict[str, float | None] = {
            "command_s": round(time.monotonic() - start_s, 1),
            "p95_s": None,
            "all_s": None,
        }
        while step["all_s"] is None and time.monotonic() < start_s + _STEP_TIMEOUT_S:
            cameras = (await fetch_cameras(self.monitor, CamerasRequest())).cameras
            count = sum(map(has_changed, cameras))
            assert count <= expected_count, f"{name} has changed {count} cameras, not {expected_count}"
            for key, fraction in ("p95_s", 0.95), ("all_s", 1):
                if step[key] is None and count >= fraction * expected_count:
                    step[key] = round(time.monotonic() - start_s, 1)
            step["camera_count"] = count
            await asyncio.sleep(_POLL_INTERVAL_S)
        self.steps[name] = step
        print(name, step, file=sys.stderr)


async def change_groups(directory: Path, device_ids: list[str], moved_ids: set[str]) -> dict[str, Any]:
    operator = Operator(directory)
    rows = (f"{device_id},{'south' if device_id in moved_ids else 'north'}\n" for device_id in device_ids)
    (directory / "labels.csv").write_text("".join(["device_id,depot\n", *rows]))
    (directory / "new.safetensors").write_bytes(build_trained_model().content)
    await operator.run_command("labels", "import", "labels.csv")
    label = "--label", "depot=south"
    await operator.time_step(
        "move",
        ["set", *label, "--edge", "edge-1"],
        len(moved_ids),
        lambda camera: camera.device_id in moved_ids and (camera.edge, camera.state) == ("edge-1", "offloading"),
    )
    await operator.time_step(
        "version",
        ["set", "--model", "new.safetensors", "--percent", 1],
        math.ceil(len(device_ids) / 100),
        lambda camera: camera.model_version == operator.pinned_version,
    )
    await operator.time_step(
        "pause", ["set", *label, "--pause"], len(moved_ids), lambda camera: camera.idle_reason == "offloading_stopped"
    )
    await operator.time_step(
        "resume",
        ["remove", *label, "--pause"],
        len(moved_ids),
        lambda camera: camera.device_id in moved_ids and camera.state == "offloading",
    )
    await operator.time_step(
        "rollback",
        ["remove", "--version"],
        len(device_ids),
        lambda camera: (camera.model_version or 0) > operator.pinned_version,
    )
    await operator.monitor.client.close()
    return {"steps": operator.steps}


def read_run_time_s(log_path: Path) -> int:
    """Return the time of the simulation's latest line of progress."""
    return max(map(int, re.findall(r"^ *(\d+) s ", log_path.read_text(), re.MULTILINE)), default=0)


async def run_benchmark(options: argparse.Namespace) -> dict[str, Any]:
    layout = Layout(options.output_dir / "run")
    fleet = {"device_count": options.cameras, "precomputed_fraction": 1 - 2 / options.cameras, "fps": options.fps}
    table = {"seed": 46, "duration_s": options.duration_s, "fleet": fleet | {"district_skew": 2, "clip_count": 8}}
    table |= {
        "cluster": {"edge_count": 2, "round_interval_s": options.round_interval_s},
        "network": {"round_trip_ms": 30, "jitter_ms": 20},
    }
    options.output_dir.mkdir(parents=True)
    (scenario_path := options.output_dir / "scenario.toml").write_text(tomli_w.dumps(table))
    devices = [device for process in Fleet(load_scenario(scenario_path)).processes for device in process.devices]
    moved_ids = set(sorted(device.device_id for device in devices if device.district == 0)[: options.moved])
    assert len(moved_ids) == options.moved, f"the first district has only {len(moved_ids)} cameras"
    log_path = options.output_dir / "simulate.log"
    with log_path.open("w") as log:
        arguments = "simulate", scenario_path, "--output-dir", layout.output_directory
        process = await asyncio.create_subprocess_exec(*COMMAND, *arguments, stdout=log, stderr=log)
    os.nice(19)  # a real operator's commands take no CPU time from the servers
    try:
        while read_run_time_s(log_path) < options.start_s:
            assert process.returncode is None, f"the simulation has ended; see {log_path}"
            await asyncio.sleep(_POLL_INTERVAL_S)
        result = await change_groups(layout.deployment_directory, [item.device_id for item in devices], moved_ids)
        result["finished_at_s"] = read_run_time_s(log_path)
        await process.wait()
    finally:
        if process.returncode is None:
            process.terminate()
            await process.wait()
    report = json.loads((layout.output_directory / "report.json").read_text())
    return result | {key: report[key] for key in ("violations", "crashes", "versions", "frames", "local_reasons")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-dir", type=Path, required=True)
    parser.add_argument("--cameras", type=int, default=1500)
    parser.add_argument("--moved", type=int, default=1000)
    parser.add_argument("--fps", type=float, default=15)
    parser.add_argument("--start-s", type=float, default=25)
    parser.add_argument("--duration-s", type=float, default=300)
    parser.add_argument("--round-interval-s", type=float, default=600)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    print(json.dumps(uvloop.run(run_benchmark(options)), indent=None if options.json else 1))


if __name__ == "__main__":
    main()
