"""The held capacity of one server, in any release's checkout: `python compare_releases.py edge|mosec [TRAFFIC]`.

It runs the functions of that checkout's `benchmarks/edge_capacity.py`, with the server on the first core that this
process may use, and the generators on the others. Releases before 0.2 have one kind of traffic.
"""

import argparse
import asyncio
import contextlib
import inspect
import json
import os
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path("benchmarks").resolve()))

from edge_load import dpsplit_edge, generator, search, workload

MOSEC_SETTINGS = ((32, 3), (128, 10), (256, 20))
HELD_FRACTIONS = (0.94, 0.85, 0.72, 0.55)
TRIALS = []


class Tester(search.Tester):
    async def measure_rate(self, name, connect, frames_per_s, **options):
        """Wrong replies are counted in the result, and do not end the run."""
        options |= {"frames_per_s": frames_per_s, "duration_s": self.duration_s, "cores": self.generator_cores}
        TRIALS.append(trial := await asyncio.to_thread(generator.run_trial, connect, self.workload, **options))
        print(name, trial, file=sys.stderr)
        return trial


@contextlib.asynccontextmanager
async def serve_core(core, mosec_setting):
    """Run mosec, or without a setting an edge."""
    serve_edge = getattr(dpsplit_edge, "serve_edge", lambda path, group: dpsplit_edge.serve_edges(path, [group]))
    with tempfile.TemporaryDirectory() as directory:
        if mosec_setting:
            from edge_load.mosec_server import serve_mosec

            server = serve_mosec([core], *mosec_setting)
        else:
            server = serve_edge(Path(directory) / "deployment", [core])
        async with server as connect:
            yield connect


async def measure_server(name, traffic, hold_s):
    (core, *generator_cores), releases = sorted(os.sched_getaffinity(0)), workload.build_workload(*traffic)
    os.sched_setaffinity(0, generator_cores)
    roofline = workload.measure_inference_rate(releases, **({} if traffic else {"duration_s": 1}))
    result = {"server": name, "traffic": traffic, "roofline": round(roofline), "trials": [], "held": 0}
    capacities, is_mosec = {}, name == "mosec"
    for setting in MOSEC_SETTINGS if is_mosec else [None]:
        async with serve_core(core, setting) as connect:
            capacities[setting] = await Tester(releases, generator_cores, 3).search_capacity(
                name, connect, low=0, high=roofline / 3 if is_mosec else roofline, step_count=5 if is_mosec else 6
            )
    setting, tester = max(capacities, key=capacities.get), Tester(releases, generator_cores, hold_s)
    result["short"] = capacities[setting]
    async with serve_core(core, setting) as connect:
        for fraction in HELD_FRACTIONS if result["short"] else ():
            trial = await tester.measure_rate(name, connect, fraction * result["short"])
            result["trials"].append((trial.offered_frames_per_s, trial.on_time_fraction))
            if trial.on_time_fraction >= search.MIN_ON_TIME_FRACTION:
                result["held"] = trial.offered_frames_per_s
                break
        if result["held"] and not is_mosec:
            options = (
                {"has_backoff": True} if "has_backoff" in inspect.signature(generator.run_trial).parameters else {}
            )
            result["overload"] = (
                await tester.measure_rate(name, connect, 2 * result["held"], **options)
            ).on_time_frames_per_s
    return result | {"wrong_reply_count": sum(trial.wrong_reply_count for trial in TRIALS)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("server", choices=["edge", "mosec"])
    parser.add_argument("traffic", nargs="*")
    parser.add_argument("--hold-s", type=float, default=60)
    arguments = parser.parse_args()
    print(json.dumps(asyncio.run(measure_server(arguments.server, arguments.traffic, arguments.hold_s))))
