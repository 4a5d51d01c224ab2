"""Default rounds in a large fleet: `python -m benchmarks.large_round [--device-count 400000] [--edge-count 160]`.

The store, an accountant, the coordinators and the aggregation helper are real processes. Each edge runs only its round
procedures and its model cache, reports an uneven district as online, and builds its invited devices' uploads itself.
Times are in seconds from the multiple of the interval at which the previous round has closed.
"""

import argparse
import asyncio
import concurrent.futures
import contextlib
import json
import multiprocessing
import sys
import tempfile
import time
import types
from pathlib import Path

from dpsplit.administration.operator_client import Enrollment
from dpsplit.common.errors import ConflictError
from dpsplit.configuration.deployment import load_configuration
from dpsplit.edge.federation import EdgeFederation
from dpsplit.launcher.initialization import initialize_synthetic_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.launcher.roles import raise_open_file_limit
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.round_messages import SEND_UPLOAD
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.transport.rpc_server import serve_methods
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.enrollment import build_default_plan

import numpy as np
import uvloop
from benchmarks.control_plane import Servers, call_operator
from tests.support.rounds import UploadFactory

DISTRICT_SKEW = 0.5
POLL_INTERVAL_S = 0.2


async def run_edge(configuration, name, device_ids, factory, end_s):
    """Return the wall time at which the edge had its invitations of each round, and each version as a parent."""
    runtime = Runtime(configuration, Role.EDGE, name)
    federation = EdgeFederation(
        runtime,
        get_online_devices=lambda: device_ids,
        on_model=lambda *_: asyncio.sleep(0),
        on_invitations=lambda: None,
    )
    times_s, uploaded = {}, set()

    async def send_uploads():
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if district_sum := federation._district_sum:
                for device_id in sorted(district_sum.invited_ids.intersection(device_ids)):
                    if (district_sum, device_id) not in uploaded:
                        uploaded.add((district_sum, device_id))
                        upload = await asyncio.to_thread(factory.build_upload, district_sum.round, device_id)
                        with contextlib.suppress(ConflictError):  # the round has closed
                            await federation.handlers[SEND_UPLOAD](Identity(Role.DEVICE, device_id, b""), upload)
                        await asyncio.sleep(POLL_INTERVAL_S)

    async with serve_methods(runtime, federation.handlers):
        tasks = [asyncio.create_task(item) for item in (federation.models.follow_registry(), send_uploads())]
        while time.time() < end_s:
            await asyncio.sleep(POLL_INTERVAL_S)
            times_s.setdefault(f"invited_{federation._round_number}", time.time())
            times_s.setdefault(f"parent_{getattr(federation.models._parent, 'number', 0)}", time.time())
        for task in tasks:
            assert task.cancel(), task.exception()
    await runtime.client.close()
    return times_s


def run_edges(directory, districts, end_s):
    async def run_all():
        configuration = load_configuration(directory)

        def build_runtime(role):
            return Runtime(configuration, role, configuration.get_endpoints(role)[0].name)

        factory = UploadFactory(types.SimpleNamespace(configuration=configuration, build_runtime=build_runtime))
        return await asyncio.gather(*(run_edge(configuration, *item, factory, end_s) for item in districts))

    raise_open_file_limit()
    return uvloop.run(run_all())


def run_rounds(directory, options):
    table = build_local_table(edge_count=options.edge_count, accountant_count=3, store_kind="etcd")
    configuration = initialize_synthetic_deployment(directory, table | {"rounds": {"interval_s": options.interval_s}})
    device_ids = np.array([f"camera-{index}" for index in range(options.device_count)])
    shares = np.arange(1, options.edge_count + 1) ** -DISTRICT_SKEW
    indexes = np.random.default_rng(0).choice(len(shares), len(device_ids), p=shares / shares.sum())
    districts = [(edge.name, device_ids[indexes == index].tolist()) for index, edge in enumerate(configuration.edges)]
    enrollments = dict.fromkeys(device_ids.tolist(), Enrollment(bytes(32), build_default_plan(configuration)))
    count = options.process_count
    with (
        contextlib.closing(Servers(directory, 1)) as servers,
        concurrent.futures.ProcessPoolExecutor(count, multiprocessing.get_context("spawn")) as pool,
    ):
        for role in Role.STORE, Role.ACCOUNTANT, Role.AGGREGATION_HELPER, Role.COORDINATOR:
            for endpoint in configuration.get_endpoints(role):
                servers.start_server(role.replace("_", "-"), endpoint.name)
        uvloop.run(call_operator(configuration, lambda client: client.enroll_devices(enrollments)))
        start_s, start_cpu_s = time.time(), servers.measure_cpu_s("coordinator")
        end_s = (start_s // options.interval_s + 3.5) * options.interval_s
        futures = [pool.submit(run_edges, directory, districts[index::count], end_s) for index in range(count)]
        edge_times_s = [times_s for future in futures for times_s in future.result()]
        cores = (servers.measure_cpu_s("coordinator") - start_cpu_s) / (time.time() - start_s)
        outcomes = uvloop.run(
            call_operator(configuration, lambda client: RegistryClient(client.runtime).list_outcomes())
        )

    def summarize_times(key, origin_s):
        times_s = [times_s[key] - origin_s for times_s in edge_times_s if key in times_s]
        return len(times_s), np.percentile(times_s or [np.nan], [50, 90, 100]).round(1).tolist()

    rounds = []
    for outcome in outcomes:
        closed_at_s = outcome.ended_at_s // options.interval_s * options.interval_s
        rounds.append(
            {
                "state": outcome.reason or outcome.state,
                "invited_count": outcome.invited_count,
                "contributor_count": outcome.contributor_count,
                "ended_s": round(outcome.ended_at_s - closed_at_s, 1),
                "edges_with_next_round": summarize_times(f"invited_{outcome.round_number + 1}", closed_at_s),
                "edges_with_version": summarize_times(f"parent_{outcome.version}", closed_at_s),
            }
        )
    return {"options": vars(options), "coordinator_cores": round(cores, 2), "rounds": rounds}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--device-count", type=int, default=400_000)
    parser.add_argument("--edge-count", type=int, default=160)
    parser.add_argument("--process-count", type=int, default=8, help="for the edges")
    parser.add_argument("--interval-s", type=int, default=90)
    with tempfile.TemporaryDirectory(prefix="dpsplit-") as directory:
        report = run_rounds(Path(directory), parser.parse_args())
    print(json.dumps(report))
    sys.exit(not any(item["state"] == "committed" for item in report["rounds"]))


if __name__ == "__main__":
    main()
