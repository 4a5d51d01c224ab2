"""Measure an edge's on-time frames/s per core, beside mosec and the head's inference-only rate.

The servers run on the first cores that this process may use, and the load generators on the last ones. `runs` has
the results of short trials. The capacities are their medians, lowered until they hold for `--hold-s`.
The searches end at half of the head's rate, since the sockets alone cost about as much as the head.
"""

import argparse
import asyncio
import dataclasses
import json
import os
import statistics
import tempfile
from pathlib import Path

from dpsplit.common.parallel import count_cores

from edge_load.dpsplit_edge import serve_edges
from edge_load.generator import Connect
from edge_load.mosec_server import serve_mosec
from edge_load.search import Tester
from edge_load.workload import ACTIVITY_SKEWS, Workload, build_workload, measure_inference_rate

DISTRICT_FRAMES_PER_S = 71_000
DISTRICT_DEVICE_COUNT = 4_700
DISTRICT_CORE_COUNT = GENERATOR_CORE_COUNT = 8
# (largest batch, longest wait in ms). The setting with the highest throughput is used.
MOSEC_SETTINGS = ((32, 3), (128, 10), (256, 20))


def measure_roofline(workload: Workload, core: int) -> float:
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {core})
    try:
        return measure_inference_rate(workload)
    finally:
        os.sched_setaffinity(0, cores)


async def tune_mosec(tester: Tester, core: int, roofline: float) -> tuple[int, int]:
    capacities = {}
    for setting in MOSEC_SETTINGS:
        async with serve_mosec([core], *setting) as connect:
            capacities[setting] = await tester.search_capacity(
                f"mosec {setting}", connect, low=0, high=roofline / 4, step_count=4
            )
    return max(capacities, key=capacities.__getitem__)


async def measure_traffic(
    arguments: argparse.Namespace, workload: Workload, cores: list[int], directory: Path
) -> dict[str, object]:
    async def measure_capacity(name: str, connect: Connect, roofline: float) -> float:
        return await tester.search_capacity(name, connect, low=0, high=roofline / 2, step_count=arguments.step_count)

    core, *other_cores = cores
    tester = Tester(workload, other_cores[-GENERATOR_CORE_COUNT:], arguments.duration_s)
    os.sched_setaffinity(0, other_cores)
    runs: dict[str, list[float]] = {
        "roofline_frames_per_core_s": [],
        "frames_per_core_s": [],
        "mosec_frames_per_core_s": [],
    }
    mosec_setting = await tune_mosec(tester, core, measure_roofline(workload, core))
    overloads: dict[str, list[object]] = {"overload": [], "overload_with_backoff": []}
    for index in range(arguments.repeat_count):
        runs["roofline_frames_per_core_s"].append(roofline := round(measure_roofline(workload, core)))
        async with serve_edges(directory / f"edge-{index}", [[core]]) as connect:
            runs["frames_per_core_s"].append(capacity := await measure_capacity("dpsplit", connect, roofline))
            for name, trials in overloads.items():
                trial = await tester.measure_rate(
                    name, connect, 2 * (capacity or roofline), has_backoff=name != "overload"
                )
                trials.append(dataclasses.asdict(trial))
        async with serve_mosec([core], *mosec_setting) as connect:
            runs["mosec_frames_per_core_s"].append(await measure_capacity("mosec", connect, roofline))
    result: dict[str, object] = {name: statistics.median(values) for name, values in runs.items()}
    if arguments.hold_s:
        for key, server in (
            ("frames_per_core_s", serve_edges(directory / "held", [[core]])),
            ("mosec_frames_per_core_s", serve_mosec([core], *mosec_setting)),
        ):
            async with server as connect:
                result[key] = await tester.hold_capacity(key, connect, result[key], duration_s=arguments.hold_s)
    result |= {"runs": runs, "mosec_setting": mosec_setting, **overloads}
    result["occupied_fraction"] = statistics.mean(recording.occupied_fraction for recording in workload.recordings)
    result["district"] = None
    if len(other_cores) >= 2 * DISTRICT_CORE_COUNT - 1:
        edge_cores, generator_cores = (
            [core, *other_cores[: DISTRICT_CORE_COUNT - 1]],
            other_cores[-DISTRICT_CORE_COUNT:],
        )
        async with serve_edges(directory / "district", [edge_cores], has_control_core=True) as connect:
            tester = Tester(workload, generator_cores, 4 * arguments.duration_s)
            trial = await tester.measure_rate(
                "district", connect, DISTRICT_FRAMES_PER_S, device_count=DISTRICT_DEVICE_COUNT
            )
        result["district"] = dataclasses.asdict(trial)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--json", action="store_true", help="print one JSON object on stdout")
    parser.add_argument("--duration-s", type=float, default=3, help="measured seconds per trial")
    parser.add_argument("--step-count", type=int, default=6, help="bisection steps per search")
    parser.add_argument("--repeat-count", type=int, default=3, help="alternating searches per server")
    parser.add_argument("--hold-s", type=float, default=60, help="seconds for which a capacity must hold; 0 skips this")
    parser.add_argument(
        "--traffic",
        choices=ACTIVITY_SKEWS,
        nargs="+",
        default=list(ACTIVITY_SKEWS),
        help="the first is at the top level",
    )
    arguments = parser.parse_args()
    if count_cores() < 2:
        parser.error("the benchmark needs at least 2 cores")
    cores, workloads = sorted(os.sched_getaffinity(0)), {name: build_workload(name) for name in arguments.traffic}
    with tempfile.TemporaryDirectory() as directory:
        results = {
            name: asyncio.run(measure_traffic(arguments, workload, cores, Path(directory) / name))
            for name, workload in workloads.items()
        }
    result = {"traffic": arguments.traffic[0], **results.pop(arguments.traffic[0])}
    print(json.dumps(result | results, indent=None if arguments.json else 2))


if __name__ == "__main__":
    main()
