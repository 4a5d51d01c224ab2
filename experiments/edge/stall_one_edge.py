"""Runs the scenario `steady` on five edges, and stops the workers of the first one for a part of every period.

Usage: stall_one_edge.py CAMERA_COUNT STALL_MS PERIOD_MS. journal/edge-stalls.md has the results.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from dpsplit.configuration.deployment import load_configuration
from dpsplit.tools.simulation import duty_cycle

LINK_FAULTS_PATH = Path(__file__).parents[2] / "benchmarks" / "link_faults.py"
DURATION_S = 40
INTERVAL_S = 5


def wait_for_worker(simulation: psutil.Process, directory: Path) -> psutil.Process:
    """Return the first edge's worker, once the devices are being started."""
    while simulation.status() != psutil.STATUS_ZOMBIE and not (directory / "logs" / "devices.log").exists():
        time.sleep(0.5)
    port = load_configuration(directory / "deployment").edges[0].port
    process_id = next(item.pid for item in psutil.net_connections("tcp") if item.laddr.port == port)
    return psutil.Process(process_id).children()[0]


def main() -> None:
    camera_count, stall_ms, period_ms = map(int, sys.argv[1:])
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name) / "output"
        assignments = [
            f"duration_s={DURATION_S}",
            f"fleet={{device_count={camera_count},precomputed_fraction=1,clip_count=4,has_steady_grants=true}}",
            "fleet.district_skew=0",
            "cluster={edge_count=5,edge_worker_count=1,accountant_count=1,round_interval_s=600}",
            "network={round_trip_ms=30,jitter_ms=20}",
        ]
        command = [sys.executable, LINK_FAULTS_PATH, "steady", *assignments, "--output-directory", directory]
        simulation = psutil.Popen(command, stdout=subprocess.DEVNULL)
        arguments = (period_ms - stall_ms) / 1000, period_ms / 1000, wait_for_worker(simulation, directory).pid
        with subprocess.Popen([sys.executable, duty_cycle.__file__, *map(str, arguments)], stdin=subprocess.PIPE):
            simulation.wait()
        report = json.loads((directory / "report.json").read_text())
    seconds = report["by_second"]
    intervals = [slice(start_s, start_s + INTERVAL_S) for start_s in range(0, DURATION_S, INTERVAL_S)]
    percents = [round(100 * sum(seconds["offloaded"][item]) / sum(seconds["eligible"][item]), 2) for item in intervals]
    rates = report["edges"]["edge-0"]["served_by_second"][2::INTERVAL_S]
    print(f"stall {stall_ms}/{period_ms}", len(report["violations"]), percents, rates, sum(seconds["opened_sessions"]))


if __name__ == "__main__":
    main()
