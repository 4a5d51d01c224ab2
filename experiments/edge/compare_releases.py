"""The held capacity of one server, in any release's checkout: `python compare_releases.py edge|mosec [TRAFFIC]`.

It runs the functions of that checkout's `benchmarks/edge_capacity.py` on three servers at a time, so that a comparison
takes minutes. It needs six cores. Releases before 0.2 have one kind of traffic.
"""

import asyncio
import contextlib
import json
import os
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path("benchmarks").resolve()))

from edge_load import dpsplit_edge, generator, search, workload

MOSEC_SETTINGS = ((64, 5), (128, 10), (192, 10))
HELD_FRACTIONS = ((0.98, 0.91, 0.84), (0.77, 0.68, 0.55))
TRIALS = []


class Tester(search.Tester):
    async def measure_rate(self, name, connect, frames_per_s):
        """Wrong replies are counted in the result, and do not end the run."""
        options = {"frames_per_s": frames_per_s, "duration_s": self.duration_s, "cores": self.generator_cores}
        TRIALS.append(trial := await asyncio.to_thread(generator.run_trial, connect, self.workload, **options))
        return trial


async def start_servers(stack, server_name, cores, settings):
    if server_name == "mosec":
        from edge_load.mosec_server import serve_mosec

        servers = [serve_mosec([core], *setting) for core, setting in zip(cores, settings, strict=True)]
    else:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        serve_edge = getattr(dpsplit_edge, "serve_edge", lambda path, group: dpsplit_edge.serve_edges(path, [group]))
        servers = [serve_edge(directory / str(core), [core]) for core in cores]
    return await asyncio.gather(*map(stack.enter_async_context, servers))


async def measure_server(server_name, traffic):
    cores, releases = sorted(os.sched_getaffinity(0)), workload.build_workload(*traffic)
    os.sched_setaffinity(0, cores[3:])
    roofline = workload.measure_inference_rate(releases, **({} if traffic else {"duration_s": 1}))
    result = {"server": server_name, "traffic": traffic, "roofline": round(roofline), "trials": [], "held": 0}

    async def run_trials(duration_s, rates):
        jobs = zip(cores[3:], connectors, rates, strict=False)
        return await asyncio.gather(
            *(Tester(releases, [core], duration_s).measure_rate(server_name, *job) for core, *job in jobs)
        )

    async with contextlib.AsyncExitStack() as stack:
        connectors = await start_servers(stack, server_name, cores[:3], MOSEC_SETTINGS)
        result["short"] = capacities = await asyncio.gather(
            *(
                Tester(releases, [core], 3).search_capacity(
                    server_name, connect, low=0.15 * roofline, high=roofline, step_count=5
                )
                for core, connect in zip(cores[3:], connectors, strict=False)
            )
        )
    capacity, setting = max(zip(capacities, MOSEC_SETTINGS, strict=True))
    async with contextlib.AsyncExitStack() as stack:
        connectors = await start_servers(stack, server_name, cores[:3], [setting] * 3)
        for fractions in HELD_FRACTIONS:
            trials = await run_trials(60, [fraction * capacity for fraction in fractions])
            result["trials"] += [(trial.offered_frames_per_s, trial.on_time_fraction) for trial in trials]
            if held_rates := [rate for rate, fraction in result["trials"] if fraction >= search.MIN_ON_TIME_FRACTION]:
                result["held"] = max(held_rates)
                break
        if server_name == "edge" and result["held"]:
            result["overload"] = [trial.on_time_frames_per_s for trial in await run_trials(5, [2 * result["held"]] * 3)]
    return result | {"wrong_reply_count": sum(trial.wrong_reply_count for trial in TRIALS)}


if __name__ == "__main__":
    print(json.dumps(asyncio.run(measure_server(sys.argv[1], sys.argv[2:]))))
