"""The server CPU time of one round against Flower's SecAgg+, and the time to commit a round of 40,000 uploads.

`server_cpu_s` and `flower_server_cpu_s` have the same scope: the servers' aggregation work, without transport.
`cluster_cpu_s` is everything that the running edges, accountant, aggregation helper, coordinator and store spend from a
round's opening to its commit, with TLS handshakes, durable charges, polling and the validation of the new model.
Flower needs no second, non-colluding party; dpsplit does.

Flower pins other library versions. Install the `benchmark` extra, or name another interpreter with --flower-python.
"""

import argparse
import asyncio
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from dpsplit.common.files import write_file_atomically
from dpsplit.common.parallel import count_cores
from dpsplit.configuration.deployment import CONFIGURATION_FILE_NAME
from dpsplit.detector.model import load_packaged_model
from dpsplit.launcher.initialization import OPERATOR_NAME, initialize_synthetic_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.launcher.processes import Launcher
from dpsplit.launcher.roles import raise_open_file_limit
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.authority import AUTHORITY_DIRECTORY_NAME, Authority
from dpsplit.trust.enrollment import build_default_plan, enroll_local_devices

import round_load
from round_aggregation import measure_aggregation

INVITED_COUNT, UPLOAD_COUNT = 300, 210
# Each secret needs a majority of its shares. With 21 shares, a round at 30% dropout almost never completes.
FLOWER_SHARE_COUNT, FLOWER_THRESHOLD = 51, 26
BENCHMARK_DIRECTORY = Path(__file__).resolve().parent


def check_sum(contributor_count, upload_count, noise_ratio):
    if contributor_count != upload_count or not 0.95 < noise_ratio < 1.05:
        raise SystemExit(f"wrong sum: {contributor_count} of {upload_count} uploads, noise ratio {noise_ratio}")


async def measure_round(*, invited_count, upload_count, edge_count, accountant_count, interval_s, store_kind):
    table = build_local_table(edge_count=edge_count, accountant_count=accountant_count, store_kind=store_kind)
    table["rounds"] = {"interval_s": interval_s, "max_invited_count": invited_count}
    generator_count = min(max(1, upload_count // 200), count_cores())
    events = asyncio.Queue()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name) / "deployment"
        configuration = initialize_synthetic_deployment(directory, table)
        arguments = map(str, (directory / CONFIGURATION_FILE_NAME, invited_count, upload_count, generator_count))
        async with Launcher(
            round_load.RoundProgram, list(arguments), directory / "logs", lambda _, *event: events.put_nowait(event)
        ) as launcher:
            await launcher.start_servers(configuration)
            plans = dict.fromkeys(
                map(round_load.get_device_id, range(invited_count)), build_default_plan(configuration)
            )
            operator = Runtime(configuration, Role.OPERATOR, OPERATOR_NAME)
            await enroll_local_devices(operator, Authority(directory / AUTHORITY_DIRECTORY_NAME), plans)
            await asyncio.sleep(2)  # until the coordinator has reached every edge
            start_cpu_s = launcher.measure_cpu_seconds()
            write_file_atomically(directory / "origin", str(time.monotonic()).encode())
            steps, finished_count = {}, 0
            while "version_committed" not in steps:
                kind, values = await events.get()
                steps[kind] = values
                if kind == "round_opened":
                    for index in range(generator_count):
                        await launcher.start_process(Role.DEVICE, str(index))
                elif kind == "uploads_sent" and (finished_count := finished_count + 1) == generator_count:
                    (directory / "close").touch()
                elif kind in ("round_aborted", "failed"):
                    raise SystemExit(f"the round failed: {values}")
            end_cpu_s = launcher.measure_cpu_seconds()
    cpu_s = {role.value: round(end_cpu_s[role] - start_s, 3) for role, start_s in start_cpu_s.items()}
    contributor_count, noise_ratio = (
        steps["version_committed"]["contributor_count"],
        steps["sum_unmasked"]["noise_ratio"],
    )
    check_sum(contributor_count, upload_count, noise_ratio)
    result = {
        "upload_count": contributor_count,
        "noise_ratio": round(noise_ratio, 4),
        "cluster_cpu_s": round(sum(cpu_s.values()), 3),
        "cpu_s_by_role": cpu_s,
        "commit_after_close_s": round(steps["version_committed"]["time_s"] - steps["uploads_sent"]["time_s"], 3),
        "step_times_s": {kind: round(step["time_s"], 3) for kind, step in steps.items() if step.get("time_s", -1) >= 0},
    }
    print(f"dpsplit: {result}", file=sys.stderr)
    return result


def measure_flower_round(python_path, value_count):
    """Return the results of every attempt up to the first that completes: Flower halts if a secret lacks shares."""
    counts = (INVITED_COUNT, UPLOAD_COUNT, value_count, FLOWER_SHARE_COUNT, FLOWER_THRESHOLD)
    results = []
    while not results or not results[-1]["is_correct"]:
        process = subprocess.run(
            [python_path, BENCHMARK_DIRECTORY / "flower_round.py", *map(str, counts)], stdout=subprocess.PIPE
        )
        if process.returncode or len(results) == 10:
            raise SystemExit(f"Flower completed no round in {python_path}; see --help")
        results.append(json.loads(process.stdout))
        print(f"flower: {results[-1]}", file=sys.stderr)
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--json", action="store_true")
    parser.add_argument("--repeat-count", type=int, default=1, help="alternating runs, 4 minutes each; 0 skips them")
    parser.add_argument("--flower-python", default=sys.executable)
    parser.add_argument("--large-upload-count", type=int, default=40_000, help="0 skips the large round")
    parser.add_argument("--store", choices=("sqlite", "etcd"), default="sqlite")
    options = parser.parse_args()
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [str(BENCHMARK_DIRECTORY), os.environ.get("PYTHONPATH")]))
    raise_open_file_limit()
    report = {"value_count": len(load_packaged_model().get_trainable_vector())}
    runs, cluster_runs, flower_runs = [], [], []
    for _ in range(options.repeat_count):
        with ProcessPoolExecutor(1) as executor:  # a new process has no cached sampler tables
            runs.append(
                executor.submit(measure_aggregation, INVITED_COUNT, UPLOAD_COUNT, report["value_count"]).result()
            )
        check_sum(UPLOAD_COUNT, UPLOAD_COUNT, runs[-1]["noise_ratio"])
        counts = {"invited_count": INVITED_COUNT, "upload_count": UPLOAD_COUNT, "edge_count": 2, "accountant_count": 1}
        cluster_runs.append(asyncio.run(measure_round(**counts, interval_s=10, store_kind=options.store)))
        flower_runs += measure_flower_round(options.flower_python, report["value_count"])
    if runs:
        report |= {
            "server_cpu_s": statistics.median(run["server_cpu_s"] for run in runs),
            "flower_server_cpu_s": statistics.median(run["server_cpu_s"] for run in flower_runs if run["is_correct"]),
            "cluster_cpu_s": statistics.median(run["cluster_cpu_s"] for run in cluster_runs),
            "runs": runs,
            "flower_runs": flower_runs,
            "cluster_runs": cluster_runs,
        }
    if count := options.large_upload_count:
        counts = {"invited_count": count, "upload_count": count, "edge_count": 24, "accountant_count": 3}
        large_round = asyncio.run(measure_round(**counts, interval_s=600, store_kind=options.store))
        report |= {"large_round_commit_s": large_round["commit_after_close_s"], "large_round": large_round}
    if options.json:
        print(json.dumps(report))
    else:
        print("\n".join(f"{key}: {value}" for key, value in report.items() if isinstance(value, int | float)))


if __name__ == "__main__":
    main()
