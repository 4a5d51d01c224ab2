"""The CPU time that simulated devices take per frame, over a whole run: grants, sessions and records included."""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO_TEMPLATE = """
seed = 1
duration_s = {duration_s}
cluster = {{edge_count = {edge_count}, accountant_count = 3, round_interval_s = {round_interval_s}}}
network = {{round_trip_ms = 30, jitter_ms = 50}}

[fleet]
device_count = {device_count}
precomputed_fraction = {precomputed_fraction}
fps = {fps}
district_skew = 0.5
activity_skew = 0.8
clip_count = 16
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device-count", type=int, default=600)
    parser.add_argument("--edge-count", type=int, default=2)
    parser.add_argument("--precomputed-fraction", type=float, default=1.0)
    parser.add_argument("--fps", type=float, default=15)
    parser.add_argument("--round-interval-s", type=float, default=3600)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        scenario_path = Path(directory, "scenario.toml")
        scenario_path.write_text(SCENARIO_TEMPLATE.format(**vars(arguments)))
        command = [sys.executable, "-m", "dpsplit", "simulate", scenario_path, "--output-dir", f"{directory}/run"]
        report = json.loads(subprocess.run([*command, "--json"], stdout=subprocess.PIPE, check=True).stdout)
    keys = ("frames", "phases_ms", "cpu_microseconds_per_frame")
    metrics = {key: report[key] for key in keys} | {"first_session_s": report["milestones_s"]["first_session"]}
    print(json.dumps(metrics, indent=None if arguments.json else 1))


if __name__ == "__main__":
    main()
