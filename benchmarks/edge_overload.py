"""Measure one worker at several loads, with devices that back off, while it runs for only a part of every 10 ms.

The highest `on_time_frames_per_s` is its capacity. The worker runs on the first core that this process may use, the
other servers on the second, and the load generators on the rest.
"""

import argparse
import asyncio
import dataclasses
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from dpsplit.tools.simulation import duty_cycle

import psutil

from edge_load.dpsplit_edge import serve_edges
from edge_load.generator import run_trial
from edge_load.workload import TRAFFIC_NAMES, Workload, build_workload

PERIOD_S = 0.01
ROUND_TRIP_MS = 55


async def measure_worker(arguments: argparse.Namespace, workload: Workload, directory: Path, rate: float) -> dict:
    worker_core, control_core, *generator_cores = arguments.cores
    os.sched_setaffinity(0, [control_core])
    async with serve_edges(directory, [[control_core, worker_core]], has_control_core=True) as connector:
        worker_ids = [worker.pid for worker in psutil.Process(connector.process_group_ids[0]).children()]
        limiter_arguments = arguments.cpu_fraction * PERIOD_S, PERIOD_S, *worker_ids * (arguments.cpu_fraction < 1)
        command = [sys.executable, "-IS", duty_cycle.__file__, *map(str, limiter_arguments)]
        limiter = await asyncio.create_subprocess_exec(*command, stdin=subprocess.PIPE)
        trial = await asyncio.to_thread(
            run_trial,
            connector,
            workload,
            frames_per_s=rate,
            duration_s=arguments.duration_s,
            cores=generator_cores,
            has_backoff=True,
            round_trip_ms=ROUND_TRIP_MS,
        )
        await limiter.communicate(b"\n")
    return dataclasses.asdict(trial)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rates", type=float, nargs="+", help="offered frames/s")
    parser.add_argument("--cpu-fraction", type=float, default=0.15)
    parser.add_argument("--traffic", choices=TRAFFIC_NAMES, default="uneven")
    parser.add_argument("--duration-s", type=float, default=8, help="measured seconds per rate")
    arguments = parser.parse_args()
    arguments.cores = sorted(os.sched_getaffinity(0))
    if len(arguments.cores) < 3:
        parser.error("the benchmark needs at least 3 cores")
    workload = build_workload(arguments.traffic)
    for rate in arguments.rates:
        with tempfile.TemporaryDirectory() as directory:
            result = asyncio.run(measure_worker(arguments, workload, Path(directory) / "deployment", rate))
        print(json.dumps(result), flush=True)
        if result["wrong_reply_count"]:
            raise SystemExit("the edge's replies differ from the head's")


if __name__ == "__main__":
    main()
