"""Measure the CPU time of an edge's control process as one of many edges, with many feed services.

The edge, its workers and the accountants are real. This process stands in for the other edges, which announce
themselves, and for the feed services, which make a real service's calls and store nothing. Every camera has two lines
and a zone. The control process runs on the first core that this process may use.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import sys
import tempfile
import time
from pathlib import Path

from dpsplit.common.tasks import run_concurrently
from dpsplit.configuration.endpoints import get_partition
from dpsplit.launcher.feed_setup import build_feed_service_table
from dpsplit.launcher.initialization import initialize_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.launcher.processes import run_servers
from dpsplit.launcher.roles import run_until_terminated
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.count_messages import READ_REPORTS, ReadReportsRequest, decompress_report
from dpsplit.protocol.edge_messages import ANNOUNCE_EDGE, EdgeListing
from dpsplit.protocol.feed_messages import REPORT_LIVENESS, LivenessReport, LivenessResponse
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import Empty
from dpsplit.transport.rpc_server import serve_methods
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.authority import AUTHORITY_DIRECTORY_NAME, Authority

import numpy as np
import psutil

from edge_latency import read_cpu_times
from edge_load.dpsplit_edge import EdgeConnector
from edge_load.generator import WARMUP_S, run_trial
from edge_load.workload import LAYOUT, build_workload

ANNOUNCEMENT_INTERVAL_S = 2.0
MAX_HEALTH_POLLS_PER_S = 16
REPORT_MARGIN_S = 0.03
MAX_REPORT_WAIT_S = 0.6
MAX_OFFSET_COUNT = 32
SETTLING_S = 6.0


class FeedStandIn:
    def __init__(self, runtime: Runtime, peer_names: list[str], watched_ids: list[str]) -> None:
        self._runtime = runtime
        self._edge = runtime.configuration.edges[0]
        self._partition = get_partition(runtime.endpoint)
        self._offsets_s = {name: random.gauss(0, 0.001) for name in peer_names[:MAX_OFFSET_COUNT]}
        self._watched_ids = list(filter(self._partition.has_device, watched_ids))
        self._layout = encode_message(LAYOUT)
        self._health_interval_s = 1 + len(peer_names) // MAX_HEALTH_POLLS_PER_S
        self._supplied_ids: set[str] = set()
        self.call_count = 0
        self.crossing_count = 0
        self.live_ids: set[str] = set()

    async def run_forever(self) -> None:
        async with serve_methods(self._runtime, {REPORT_LIVENESS: self._report_liveness}):
            await run_concurrently(self._read_reports(), self._check_health())

    async def _report_liveness(self, caller: Identity, report: LivenessReport) -> LivenessResponse:
        self.call_count += 1
        self.live_ids.update(stream.device_id for stream in report.streams)
        new_ids = report.layout_checksums.keys() - self._supplied_ids
        self._supplied_ids |= new_ids
        layouts = dict.fromkeys(new_ids, self._layout) if report.needs_layouts else None
        return LivenessResponse(
            time.time(), layouts, self._watched_ids, [], edge_offsets_s=self._offsets_s, subscription_id=1
        )

    async def _read_reports(self) -> None:
        numbers: dict[int, int] = {}
        publisher_id = random.randrange(1, 2**52)
        while True:
            request = ReadReportsRequest(
                stored_numbers=numbers,
                publisher_id=publisher_id,
                partition=self._partition,
                max_wait_s=MAX_REPORT_WAIT_S,
            )
            response = await self._runtime.client.call_method(self._edge, READ_REPORTS, request, timeout_s=30)
            self.call_count += 1
            for report in response.reports:
                numbers[report.run_id] = report.number
                self.crossing_count += len(decompress_report(report.content).crossings)
            if not response.remaining_count:
                await asyncio.sleep(response.next_report_delay_s + REPORT_MARGIN_S)

    async def _check_health(self) -> None:
        while True:
            await asyncio.sleep(self._health_interval_s * random.uniform(0.9, 1.1))
            await self._runtime.client.call_method(self._edge, GET_HEALTH, Empty(), timeout_s=30)
            self.call_count += 1


async def announce_peer(runtime: Runtime) -> None:
    listing = EdgeListing(runtime.name, "127.0.0.1", 1, 10_000, 1, frame_rate=10_000, max_frame_rate=40_000)
    while True:
        await asyncio.sleep(ANNOUNCEMENT_INTERVAL_S * random.uniform(0.8, 1.2))
        for accountant in runtime.fleet.primary_accountants:
            await runtime.client.call_method(accountant, ANNOUNCE_EDGE, listing, timeout_s=30)


async def measure_control(arguments: argparse.Namespace, directory: Path) -> dict[str, float]:
    control_core, *other_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    table = build_local_table(accountant_count=3, worker_count=arguments.worker_count)
    table["feed_services"] = [
        build_feed_service_table(f"feed-{replica}-{index}", f"{index}/{arguments.partition_count}")
        for replica in range(2)
        for index in range(arguments.partition_count)
    ]
    configuration = await asyncio.to_thread(initialize_deployment, directory, table | {"rounds": {"enabled": False}})
    peer_names = [f"peer-{index}" for index in range(arguments.peer_count)]
    authority = Authority(directory / AUTHORITY_DIRECTORY_NAME)
    for name in peer_names:
        authority.issue_credentials(configuration.get_credentials_directory(Role.EDGE, name), Role.EDGE, name)
    peers = [Runtime(configuration, Role.EDGE, name) for name in peer_names]
    runtimes = [Runtime(configuration, Role.FEED, service.name) for service in configuration.feed_services]
    watched_ids = [f"device-{index}" for index in range(arguments.watched_count)]
    services = [FeedStandIn(runtime, peer_names, watched_ids) for runtime in runtimes]
    workload = build_workload("uneven")
    async with run_servers(directory, [Role.STORE, Role.ACCOUNTANT, Role.COORDINATOR, Role.EDGE]) as launcher:
        process = psutil.Process(launcher.processes[Role.EDGE, configuration.edges[0].name].process_id)
        for thread in process.threads():
            os.sched_setaffinity(thread.id, [control_core])
        stand_ins = asyncio.create_task(
            run_concurrently(*map(FeedStandIn.run_forever, services), *map(announce_peer, peers))
        )
        load = asyncio.create_task(
            asyncio.to_thread(
                run_trial,
                EdgeConnector(directory, configuration, [process.pid]),
                workload,
                frames_per_s=arguments.camera_count * arguments.fps,
                duration_s=arguments.duration_s + 2 * SETTLING_S,
                cores=other_cores[-2:],
                device_count=arguments.camera_count,
            )
        )
        while len(set().union(*(service.live_ids for service in services))) < arguments.camera_count:
            done, _ = await asyncio.wait([stand_ins, load], timeout=0.2, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                raise SystemExit(f"the load ended before every camera was reported: {task.exception()!r}")
        await asyncio.sleep(WARMUP_S + SETTLING_S)

        def read_counters() -> np.ndarray:
            call_count = sum(service.call_count for service in services)
            crossing_count = sum(service.crossing_count for service in services) / 2
            return np.array([time.monotonic(), *read_cpu_times(process), call_count, crossing_count])

        print(f"measuring process {process.pid}", file=sys.stderr)
        start_counters = read_counters()
        await asyncio.sleep(arguments.duration_s)
        duration_s, control_s, workers_s, call_count, crossing_count = (read_counters() - start_counters).tolist()
        trial = await load
        stand_ins.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await stand_ins
        for runtime in (*peers, *runtimes):
            await runtime.client.close()
    if trial.wrong_reply_count:
        raise SystemExit("the edge's replies differ from the head's")
    return {
        "control_ms_per_s": round(1000 * control_s / duration_s, 1),
        "workers_ms_per_s": round(1000 * workers_s / duration_s, 1),
        "feed_calls_per_s": round(call_count / duration_s),
        "crossings_and_events_per_s": round(crossing_count / duration_s),
        "on_time_fraction": trial.on_time_fraction,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--camera-count", type=int, default=5000)
    parser.add_argument("--fps", type=float, default=2, help="the cameras' mean")
    parser.add_argument("--watched-count", type=int, default=2)
    parser.add_argument("--worker-count", type=int, default=6)
    parser.add_argument("--partition-count", type=int, default=16, help="each has two feed services")
    parser.add_argument("--peer-count", type=int, default=79)
    parser.add_argument("--duration-s", type=float, default=15, help="measured seconds")
    arguments = parser.parse_args()
    if len(os.sched_getaffinity(0)) < 3:
        parser.error("the benchmark needs at least 3 cores")
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(run_until_terminated(measure_control(arguments, Path(directory) / "deployment"))))


if __name__ == "__main__":
    main()
