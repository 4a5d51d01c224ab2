"""Runs this checkout's `benchmarks/edge_latency.py` on the edge of the checkout in the working directory.

Usage: `python compare_latency.py WORKLOAD_DIRECTORY [OPTION]...`, with the Python of that checkout. First run this
checkout with the option `--record`, which stores the releases that all checkouts get. `--capacity` runs a short
form of that checkout's `edge_capacity.py` on busy streets, and then 1.6 times the result with devices that back off.
Protocol version 2 has no address token, and its benchmarks have no `open_session`.
"""

import asyncio
import os
import pickle
import sys
import tempfile
import types
from pathlib import Path

sys.path.insert(0, str(Path("benchmarks").resolve()))

from edge_load import dpsplit_edge, search, workload

from dpsplit.detector.model import load_packaged_model
from dpsplit.protocol import datagrams
from dpsplit.transport.network import Network

BENCHMARK_DIRECTORY = Path(__file__).resolve().parents[2] / "benchmarks"
build_new_workload = workload.build_workload


def load_workload(traffic):
    path = WORKLOAD_DIRECTORY / f"{traffic}.pickle"
    if not path.exists():
        recordings = build_new_workload(traffic).recordings
        clips = [[{"cost": item.cost, "payload": item.payload} for item in clip.releases] for clip in recordings]
        path.write_bytes(pickle.dumps(clips))
    clips = [[types.SimpleNamespace(**fields) for fields in clip] for clip in pickle.loads(path.read_bytes())]
    model = load_packaged_model()
    recordings = [workload.Recording(clip, 1.0) for clip in clips]
    return workload.Workload(model.spec, datagrams.get_digest_prefix(model.digest), recordings)


def load_module(name):
    path = BENCHMARK_DIRECTORY / f"{name.replace('.', '/')}.py"
    source = path.read_text()
    if datagrams.PROTOCOL_VERSION == 2:
        source = source.replace("address_token=self.address_token", "").replace("[0].address_token", "")
    sys.modules[name] = module = types.ModuleType(name)
    exec(compile(source, path, "exec"), module.__dict__)
    return module


async def measure_capacity():
    core, *generator_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, generator_cores)
    tester = search.Tester(load_workload("busy"), generator_cores, 3)
    with tempfile.TemporaryDirectory() as directory:
        async with dpsplit_edge.serve_edges(Path(directory) / "deployment", [[core]]) as connect:
            capacity = await tester.search_capacity("edge", connect, low=8000, high=56_000, step_count=5)
            trial = await tester.measure_rate("overload", connect, 1.6 * capacity, has_backoff=True)
    print(capacity, *vars(trial).values())


if __name__ == "__main__":
    WORKLOAD_DIRECTORY = Path(sys.argv.pop(1))
    workload.build_workload = load_workload
    workload.TRAFFIC_NAMES = ("uneven", "busy", "crowded")
    if sys.argv[1:] == ["--record"]:
        for traffic in workload.TRAFFIC_NAMES:
            load_workload(traffic)
        sys.exit()
    if sys.argv[1:] == ["--capacity"]:
        sys.exit(asyncio.run(measure_capacity()))
    if datagrams.PROTOCOL_VERSION == 2:
        Network.open_channel = lambda _, __, ticket, *___: types.SimpleNamespace(send_message=ticket)
        dpsplit_edge.EdgeConnector.open_session = lambda connector, index: connector(index, None)
    load_module("edge_load.recorded_load")
    load_module("edge_latency").main()
