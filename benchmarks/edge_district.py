"""Measure the CPU time of an edge's control process and workers while it serves a whole district.

Every camera has two lines and a zone, and some are watched. After a steady phase, devices download one part of
the model, and then send an upload, as fast as the edge allows. Last, another district's devices offload here too.
The edge runs on the first cores that this process may use, and the generators on the last ones.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import json
import os
import sys
import tempfile
import time
from pathlib import Path

from dpsplit.counts.clients.feed_client import call_feed_service
from dpsplit.counts.queries.cameras import apply_layouts
from dpsplit.launcher.initialization import OPERATOR_NAME
from dpsplit.launcher.roles import run_until_terminated
from dpsplit.privacy.aggregation.masking import VerifiedRound
from dpsplit.protocol import round_messages
from dpsplit.protocol.budget_messages import Receipt
from dpsplit.protocol.edge_messages import GET_EDGE_STATUS
from dpsplit.protocol.feed_messages import READ_FRAMES, ReadFramesRequest
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import GET_MODEL, Empty, GetModelRequest, RoundParameters
from dpsplit.protocol.signatures import Signer
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.authority import AUTHORITY_DIRECTORY_NAME, Authority
from dpsplit.trust.enrollment import build_default_plan, enroll_local_devices

import numpy as np
import psutil

from edge_load.dpsplit_edge import EdgeConnector, serve_edges
from edge_load.generator import MEAN_FPS, WARMUP_S, run_trial
from edge_load.workload import ACTIVITY_SKEWS, LAYOUT, Workload, build_workload

UPLOAD_VALUE_COUNT = 22_792
CONCURRENT_DEVICE_COUNT = 32
POLL_INTERVAL_S, START_TIMEOUT_S = 0.5, 90


class District:
    """Makes the calls of an operator, a coordinator and `camera_count` devices."""

    def __init__(self, connector: EdgeConnector, camera_count: int) -> None:
        self._connector, configuration = connector, connector.configuration
        self._edge, self._control_process = configuration.edges[0], psutil.Process(connector.process_group_ids[0])
        self._operator = Runtime(configuration, Role.OPERATOR, OPERATOR_NAME)
        self._coordinator = Runtime(configuration, Role.COORDINATOR, configuration.coordinators[0].name)
        accountant = Runtime(configuration, Role.ACCOUNTANT, configuration.accountants[0].name)
        self._accountant_signer = Signer(accountant.credentials)
        self._devices = [Runtime(configuration, Role.DEVICE, f"device-{index}") for index in range(camera_count)]
        parameters = RoundParameters(1, 1, bytes(32), UPLOAD_VALUE_COUNT, 1.0, 2.0, camera_count)
        signed_parameters = Signer(self._coordinator.credentials).sign_statement(parameters)
        self._round = VerifiedRound(signed_parameters, accountant.credentials.trust)
        # An edge's work does not depend on the values, so all devices share one masked update.
        self._update = self._round.mask_update(
            "device", np.zeros(UPLOAD_VALUE_COUNT, np.int64), helper_key=os.urandom(32)
        )
        self.phases: dict[str, dict[str, float]] = {}

    async def enroll_cameras(self, camera_count: int) -> None:
        device_ids = [f"device-{index}" for index in range(camera_count)]
        plans = dict.fromkeys(device_ids, build_default_plan(self._connector.configuration))
        await enroll_local_devices(
            self._operator, Authority(self._connector.directory / AUTHORITY_DIRECTORY_NAME), plans
        )
        await apply_layouts(self._operator, dict.fromkeys(device_ids, LAYOUT))

    async def watch_cameras(self, camera_count: int) -> None:
        requests = [ReadFramesRequest(device.name) for device in self._devices[:camera_count]]
        while True:
            for index, request in enumerate(requests):
                response = await call_feed_service(self._operator, READ_FRAMES, request, timeout_s=30)
                requests[index] = ReadFramesRequest(request.device_id, response.cursor)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def get_status(self):
        return await self._operator.client.call_method(self._edge, GET_EDGE_STATUS, Empty(), timeout_s=30)

    async def wait_for_sessions(self, session_count: int) -> None:
        async with asyncio.timeout(START_TIMEOUT_S):
            while (await self.get_status()).session_count < session_count:  # noqa: ASYNC110
                await asyncio.sleep(POLL_INTERVAL_S)

    async def download_models(self) -> None:
        async def download_model(device: Runtime) -> None:
            await device.client.call_method(self._edge, GET_MODEL, GetModelRequest(1), timeout_s=30)

        await self._run_devices(download_model)

    async def run_round(self) -> None:
        device_ids = [device.name for device in self._devices]
        announcement = round_messages.RoundAnnouncement(self._round.signed_parameters, 600)
        request = round_messages.SyncEdgeRequest(1, 1, announcement, b"", device_ids, 0)
        await self._coordinator.client.call_method(self._edge, round_messages.SYNC_EDGE, request, timeout_s=30)
        values, commitment, sealed_seed = self._update
        upload_digest = round_messages.compute_upload_digest(commitment, sealed_seed)

        async def send_upload(device: Runtime) -> None:
            await device.client.call_method(self._edge, round_messages.GET_ROUND, 1, timeout_s=30)
            receipt = Receipt(device.name, 1, self._round.signed_parameters.digest, upload_digest)
            signature = self._accountant_signer.sign_statement(receipt).signature
            header = round_messages.UploadHeader(device.name, commitment, sealed_seed, signature)
            upload = round_messages.Upload(1, header, values)
            await device.client.call_method(self._edge, round_messages.SEND_UPLOAD, upload, timeout_s=30)

        await self._run_devices(send_upload)
        sum_request = round_messages.SumUploadsRequest(1, device_ids)
        await self._coordinator.client.call_method(self._edge, round_messages.SUM_UPLOADS, sum_request, timeout_s=30)

    async def measure_phase(self, name: str, work) -> None:
        """Await `work`. The delays of status requests show for how long the control process was blocked."""
        processes, delays_s = [self._control_process, *self._control_process.children()], []

        async def poll_status() -> None:
            while True:
                sent_at_s = time.monotonic()
                await self.get_status()
                delays_s.append(time.monotonic() - sent_at_s)
                await asyncio.sleep(POLL_INTERVAL_S)

        async def read_counters():
            status = await self.get_status()
            cpu_times_s = np.array([sum(process.cpu_times()[:2]) for process in processes])
            return time.monotonic(), cpu_times_s, np.array(status.latency_counts), sum(status.release_counts.values())

        print(f"phase {name}", file=sys.stderr)
        start, task = await read_counters(), asyncio.create_task(poll_status())
        await work
        task.cancel()
        differences = (last - first for first, last in zip(start, await read_counters(), strict=True))
        duration_s, cpu_times_s, latency_counts, release_count = differences
        self.phases[name] = {
            "duration_s": round(duration_s, 1),
            "frames_per_s": round(release_count / duration_s),
            "refused_fraction": round(1 - latency_counts.sum() / release_count, 5),
            "hold_p99_ms": int(latency_counts.cumsum().searchsorted(0.99 * latency_counts.sum())),
            "control_core_fraction": round(cpu_times_s[0] / duration_s, 3),
            "control_us_per_frame": round(cpu_times_s[0] / release_count * 1e6, 1),
            "worker_us_per_frame": round(cpu_times_s[1:].sum() / release_count * 1e6, 1),
            "max_status_delay_ms": round(1000 * max(delays_s)),
            "control_resident_mib": round(self._control_process.memory_info().rss / 2**20),
        }
        print(json.dumps(self.phases[name]), file=sys.stderr)

    async def close_clients(self) -> None:
        await self._operator.client.close()
        await self._coordinator.client.close()

    async def _run_devices(self, run_device) -> None:
        devices = iter(self._devices)

        async def run_share() -> None:
            for device in devices:
                await run_device(device)
                await device.client.close()

        await asyncio.gather(*(run_share() for _ in range(CONCURRENT_DEVICE_COUNT)))


async def measure_district(arguments: argparse.Namespace, workload: Workload, directory: Path) -> dict[str, object]:
    cores = sorted(os.sched_getaffinity(0))
    edge_cores, other_cores = cores[: arguments.edge_core_count], cores[arguments.edge_core_count :]
    os.sched_setaffinity(0, other_cores)

    def start_load(connector: EdgeConnector, device_count: int, duration_s: float) -> asyncio.Future:
        options = {"frames_per_s": device_count * arguments.fps, "duration_s": duration_s, "cores": other_cores}
        options |= {"device_count": device_count, "round_trip_ms": arguments.round_trip_ms}
        return asyncio.create_task(asyncio.to_thread(run_trial, connector, workload, **options))

    async with serve_edges(directory, [edge_cores], has_control_core=True, has_feed=True) as connector:
        district = District(connector, min(arguments.caller_count, arguments.camera_count))
        total_count = arguments.camera_count + arguments.guest_count
        await district.enroll_cameras(total_count)
        watcher = asyncio.create_task(district.watch_cameras(arguments.watched_count))
        loads = [start_load(connector, arguments.camera_count, arguments.duration_s)]
        await district.wait_for_sessions(arguments.camera_count)
        await asyncio.sleep(2 * WARMUP_S)
        await district.measure_phase("steady", asyncio.sleep(15))
        await district.measure_phase("downloads", district.download_models())
        await district.measure_phase("uploads", district.run_round())
        guest_connector = dataclasses.replace(connector, first_device_index=arguments.camera_count)
        loads.append(start_load(guest_connector, arguments.guest_count, 10))
        await district.measure_phase("guest_sessions", district.wait_for_sessions(total_count))
        await district.measure_phase("guests", asyncio.sleep(8))
        if loads[0].done():
            raise SystemExit(f"the phases outlasted the load: raise --duration-s above {arguments.duration_s:g}")
        watcher.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await watcher
        await district.close_clients()
        own_trial, guest_trial = map(dataclasses.asdict, await asyncio.gather(*loads))
    return {"phases": district.phases, "district": own_trial, "guests": guest_trial}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--json", action="store_true", help="print one JSON object on stdout")
    parser.add_argument("--traffic", choices=ACTIVITY_SKEWS, default="busy")
    parser.add_argument("--camera-count", type=int, default=4700)
    parser.add_argument("--guest-count", type=int, default=500, help="cameras of another district")
    parser.add_argument("--caller-count", type=int, default=1500, help="cameras that download and upload")
    parser.add_argument("--watched-count", type=int, default=32)
    parser.add_argument("--fps", type=float, default=MEAN_FPS, help="the cameras' mean")
    parser.add_argument("--round-trip-ms", type=int, default=50, help="subtracted from the time that a release has")
    parser.add_argument("--edge-core-count", type=int, default=8, help="for the control process and the workers")
    parser.add_argument("--duration-s", type=float, default=90, help="of the district's load")
    arguments = parser.parse_args()
    if not 2 <= arguments.edge_core_count < len(os.sched_getaffinity(0)):
        parser.error("--edge-core-count must be at least 2, and leave a core for the generators")
    workload = build_workload(arguments.traffic)
    with tempfile.TemporaryDirectory() as directory:
        result = run_until_terminated(measure_district(arguments, workload, Path(directory) / "deployment"))
    print(json.dumps(result, indent=None if arguments.json else 2))


if __name__ == "__main__":
    main()
