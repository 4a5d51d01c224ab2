"""Runs one scenario of examples/scenarios/load with `dpsplit simulate`, at another size, and prints how it recovers.

For example: python benchmarks/link_faults.py edge_loss fleet.device_count=1000 cluster.edge_count=4
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import tomli_w

SCENARIO_DIRECTORY = Path(__file__).parents[1] / "examples" / "scenarios" / "load"
SHOWN_SECOND_COUNT = 10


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


def compute_percents(counts, totals):
    return [round(100 * count / total, 1) if total else None for count, total in zip(counts, totals, strict=True)]


def summarize_fault(report, start_s, end_s):
    """Return the figures of the seconds from `start_s` to `end_s`."""
    sums = {name: sum(values[start_s:end_s]) for name, values in report["by_second"].items()}
    duration_s = end_s - start_s
    return {
        "on_time_frames_per_s": round(sums["offloaded"] / duration_s),
        "late_or_unanswered_percent": round(100 * sums["late_or_unanswered"] / sums["released"], 2),
        "sessions_per_camera_minute": round(sums["opened_sessions"] / report["device_count"] / duration_s * 60, 3),
    }


def summarize_report(report, scenario):
    seconds = report["by_second"]
    percents = compute_percents(seconds["offloaded"], seconds["eligible"])
    summary = {
        "violations": len(report["violations"]),
        "skipped_frames": report["frames"]["skipped"],
        "idle_cores": round(report["hosts"][0]["cores"]["idle"], 1),
        "first_session_p99_s": report["milestones_s"]["first_session"]["p99"],
        "on_time_percent": round(100 * report["frames"]["offloaded"] / report["frames"]["eligible"], 2),
        "opened_sessions": sum(seconds["opened_sessions"]),
        "session_reasons": report["opened_sessions_by_reason"],
        "first_edge_rates": report["edges"]["edge-0"]["served_by_second"][::5],
        "edge_us_per_frame": report["cpu_microseconds_per_frame"]["edge"],
        "edge_p99_ms": max(edge["edge_ms"]["p99"] or 0 for edge in report["edges"].values()),
    }
    if report["trace"]:
        summary["trace"] = {key: round(value, 4) for key, value in report["trace"].items()}
    if not scenario["faults"]:
        return summary | {"first_percents": percents[:SHOWN_SECOND_COUNT]}
    start_s = scenario["faults"][0]["at_s"]
    end_s = start_s + scenario["faults"][0].get("duration_s", scenario["duration_s"] - start_s)
    other_percents = compute_percents(seconds["unaffected_offloaded"], seconds["unaffected_eligible"])
    later_percents = [item for item in other_percents[start_s : end_s + SHOWN_SECOND_COUNT] if item is not None]
    summary |= {
        "percents_from_1_s_before": percents[max(0, start_s - 1) : start_s + SHOWN_SECOND_COUNT],
        "percents_after": percents[end_s : end_s + SHOWN_SECOND_COUNT],
        "min_percent_of_others": min(later_percents, default=None),
        "max_lost_frames": max(fault["max_device_not_offloaded_count"] for fault in report["faults"]),
        "recovery_s": report["faults"][0]["recovery_s"],
    }
    standby_times_s = [fault["standby_s"]["last"] or math.inf for fault in report["faults"] if "standby_s" in fault]
    if standby_times_s:
        summary["standby_s"] = max(standby_times_s)
    return summary | summarize_fault(report, start_s, end_s)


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
