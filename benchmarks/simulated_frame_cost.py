"""The CPU time that the simulator's device processes take per scheduled frame, in the middle of a real simulation."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from dpsplit.simulation.fault_table import FaultTable
from dpsplit.simulation.layout import Layout

import psutil

FPS = 15
WARM_UP_S = 8
SCENARIO_TEMPLATE = """
seed = 1
duration_s = {duration_s}
cluster.round_interval_s = {round_interval_s}
network = {{round_trip_ms = 30, jitter_ms = 20}}

[fleet]
device_count = {device_count}
precomputed_fraction = {precomputed_fraction}
fps = {fps}
activity_skew = 0.8
clip_count = 8
"""


def read_cpu_time_s(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device-count", type=int, default=190)
    parser.add_argument("--precomputed-fraction", type=float, default=1.0)
    parser.add_argument("--round-interval-s", type=float, default=3600)
    parser.add_argument("--measured-s", type=float, default=10)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, layout = Path(directory, "scenario.toml"), Layout(Path(directory, "run"))
        duration_s = WARM_UP_S + arguments.measured_s + 1
        scenario_path.write_text(SCENARIO_TEMPLATE.format(duration_s=duration_s, fps=FPS, **vars(arguments)))
        command = [sys.executable, "-m", "dpsplit", "simulate", scenario_path, "--output-dir", layout.output_directory]
        with psutil.Popen(command, stdout=subprocess.DEVNULL) as simulation:
            while not (layout.table_path.exists() and layout.table_path.stat().st_size):
                if simulation.poll() is not None:
                    sys.exit("the simulation did not start")
                time.sleep(0.5)
            table = FaultTable(layout.table_path)
            while table.get_time_s() < WARM_UP_S and simulation.poll() is None:
                time.sleep(0.1)
            processes = [child for child in simulation.children(recursive=True) if child.name().startswith("camera-")]
            print("device processes:", *(process.pid for process in processes), flush=True)
            start_cpu_s, start_s = read_cpu_time_s(processes), time.monotonic()
            time.sleep(arguments.measured_s)
            cpu_s, elapsed_s = read_cpu_time_s(processes) - start_cpu_s, time.monotonic() - start_s
            print(f"{1000 * cpu_s / (elapsed_s * FPS * arguments.device_count):.3f} ms per frame", flush=True)
        report = json.loads((layout.output_directory / "report.json").read_text())
        print("violations:", report["violations"], "frames:", report["frames"])


if __name__ == "__main__":
    main()
