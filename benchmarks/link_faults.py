"""Runs one scenario of examples/scenarios/load with `dpsplit simulate`, at another size, and prints how it recovers.

For example: python benchmarks/link_faults.py edge_loss fleet.device_count=1000 cluster.edge_count=4
"""

import argparse
import json
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import tomli_w

SCENARIO_DIRECTORY = Path(__file__).parents[1] / "examples" / "scenarios" / "load"
SHOWN_SECOND_COUNT = 6


def build_scenario(name, assignments, skipped_s):
    scenario = tomllib.loads((SCENARIO_DIRECTORY / f"{name}.toml").read_text())
    if "trace" in scenario["network"]:
        scenario["network"]["trace"] = str(SCENARIO_DIRECTORY / scenario["network"]["trace"])
    for assignment in assignments:
        for key, value in tomllib.loads(assignment).items():
            scenario[key] = scenario[key] | value if isinstance(value, dict) else value
    edge_count = scenario["cluster"]["edge_count"]
    faults = [fault for fault in scenario.get("faults", []) if fault.get("district", fault.get("index")) < edge_count]
    return scenario | {"faults": [fault | {"at_s": max(0, fault["at_s"] - skipped_s)} for fault in faults]}


def summarize_report(report, scenario):
    seconds = report["by_second"]
    percents = [
        round(100 * count / max(1, total), 1)
        for count, total in zip(seconds["offloaded"], seconds["eligible"], strict=True)
    ]
    event_times_s = {
        fault["at_s"] + offset_s for fault in scenario["faults"] for offset_s in (0, fault.get("duration_s", 0))
    }
    edge_faults = [fault for fault in report["faults"] if fault["role"] == "edge" and fault["action"] == "kill"]
    summary = {
        "violations": len(report["violations"]),
        "skipped_frames": report["frames"]["skipped"],
        "idle_cores": round(report["hosts"][0]["cores"]["idle"], 1),
        "on_time_percent": round(100 * report["frames"]["offloaded"] / report["frames"]["eligible"], 2),
        "first_percents": percents[:SHOWN_SECOND_COUNT],
        "percents_from_1_s_before": {
            time_s: percents[time_s - 1 : time_s + SHOWN_SECOND_COUNT] for time_s in sorted(event_times_s) if time_s
        },
        "sessions_per_camera_by_5_s": [
            round(sum(seconds["opened_sessions"][start : start + 5]) / report["device_count"], 3)
            for start in range(0, len(percents), 5)
        ],
        "late_or_unanswered_percent": round(100 * sum(seconds["late_or_unanswered"]) / sum(seconds["released"]), 2),
        "first_edge_rates": report["edges"]["edge-0"]["served_by_second"][::5],
    }
    if edge_faults:
        summary["max_lost_frames"] = max(fault["max_device_not_offloaded_count"] for fault in edge_faults)
        summary["standby_s"] = max((fault["standby_s"]["last"] or float("inf")) for fault in edge_faults)
        summary["other_districts_rate"] = round(min(fault["other_districts_rate"] or 0 for fault in edge_faults), 4)
    if report["trace"]:
        summary["trace"] = {key: round(value, 4) for key, value in report["trace"].items()}
    return summary


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=sorted(path.stem for path in SCENARIO_DIRECTORY.glob("*.toml")))
    parser.add_argument("assignments", nargs="*", help="lines of TOML that replace the scenario's values")
    parser.add_argument("--skipped-s", type=int, default=0, help="inject the faults this much earlier")
    parser.add_argument("--output-directory", type=Path, help="keep the report and the history here")
    options = parser.parse_args()
    scenario = build_scenario(options.name, options.assignments, options.skipped_s)
    with tempfile.TemporaryDirectory() as directory:
        scenario_path = Path(directory) / "scenario.toml"
        scenario_path.write_text(tomli_w.dumps(scenario))
        output_directory = options.output_directory or Path(directory) / "output"
        command = [
            sys.executable,
            "-m",
            "dpsplit",
            "simulate",
            scenario_path,
            "--output-dir",
            output_directory,
            "--json",
        ]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
    if not process.stdout:
        sys.exit(process.stderr[-400:])
    print(json.dumps({options.name: summarize_report(json.loads(process.stdout), scenario)}, separators=(",", ":")))
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
