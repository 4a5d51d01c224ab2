"""One camera's CPU time, memory and results: `python -m benchmarks.device_cost [--video FILE] [--core-fraction 0.2]`.

`dpsplit serve device` reads H.264 at 15 frames/s from GStreamer's RTSP server, and offloads to real servers. Training
is off. Both of its processes share one core, and the servers get the others. `--core-fraction` takes the core from both
whenever they have used that share of a period, as a CPU quota does, and needs the right to use SCHED_FIFO.
`--round-trip-ms` puts a relay before the edge.
"""

import argparse
import asyncio
import collections
import json
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from dpsplit.common.parallel import map_in_processes
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.view import CameraView
from dpsplit.device.priority import LINK_PRIORITY
from dpsplit.device.source.picture import PictureBuilder
from dpsplit.launcher.device_runtime import open_device_runtime
from dpsplit.privacy.emission import encode_objects
from dpsplit.protocol.datagrams import DEADLINE_MS

import av
import numpy as np
import psutil
from benchmarks.camera_latency import list_server_ports
from benchmarks.camera_rig.relays import RELAY_HOST, ServerRelay
from tests.support.command import read_results, start_command, wait_for_text
from tests.support.video import RtspServer, run_ffmpeg

FPS = 15
STAGE_FRAME_COUNT = 5 * FPS
MIN_SLICE_S = 0.0002  # what the device uses beyond its quota is taken from the next period's
CORES = sorted(os.sched_getaffinity(0))


def read_cpu_seconds(processes: list[psutil.Process]) -> list[float]:
    """Read each process's CPU clock, whose identifier Linux derives from the process identifier."""
    return [time.clock_gettime(~process.pid << 3 | 2) for process in processes]


def enforce_quota(processes: list[psutil.Process], core_fraction: float, period_s: float, duration_s: float) -> None:
    """Occupy the device's core from the moment at which its quota is used up. Stop signals would cost it CPU time."""
    os.sched_setaffinity(0, CORES[-1:])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(LINK_PRIORITY + 1))
    start_s = time.monotonic()
    limit_s = sum(read_cpu_seconds(processes))
    for index in range(1, 1 + round(duration_s / period_s)):
        end_s = start_s + index * period_s
        limit_s = min(limit_s, sum(read_cpu_seconds(processes))) + core_fraction * period_s
        while (remaining_s := end_s - time.monotonic()) > 0:
            unused_s = limit_s - sum(read_cpu_seconds(processes))
            if unused_s > 0:
                time.sleep(min(max(unused_s, MIN_SLICE_S), remaining_s))
            else:
                while time.monotonic() < end_s:
                    pass


def run_device(processes: list[psutil.Process], arguments: argparse.Namespace, duration_s: float) -> None:
    if arguments.core_fraction:
        quota = (arguments.core_fraction, arguments.quota_period_ms / 1000)
        list(map_in_processes(lambda each_s: enforce_quota(processes, *quota, each_s), [duration_s]))
    else:
        time.sleep(duration_s)


def measure_stages_ms(path: Path, network_name: str) -> dict[str, float]:
    """Decode and detect at the stream's rate, so that the caches are as cold as a camera's."""
    totals_s = collections.Counter()

    def time_calls(name: str, function: Callable) -> Callable:
        def call_function(*arguments: object) -> object:
            start_s = time.thread_time()
            result = function(*arguments)
            totals_s[name] += time.thread_time() - start_s
            return result

        return call_function

    def process_frame(frame: av.VideoFrame, index: int) -> None:
        observation = detector.observe_frame(builder.build_picture(frame, 1).to_planar_image(), timestamp_s=index / FPS)
        encode_objects(detector.draw_objects(observation), layout=detector.model.spec.layout, sequence=index)
        detector.decode_result(observation, None)

    with av.open(path) as container:
        frames = container.decode(video=0)
        builder = PictureBuilder(None)
        first_frame = next(frames)
        view = CameraView(
            fps=FPS, warp_secret=os.urandom(32), letterbox=builder.build_picture(first_frame, 1).letterbox
        )
        detector = CameraDetector(load_graphs(), load_packaged_model(), view)
        network = detector.network
        network.preferred_name = network_name
        process_frame(first_frame, 0)  # builds the tables
        network.background.add_frame = time_calls("motion_input", network.background.add_frame)
        network.detect_objects = time_calls("network", network.detect_objects)
        for index in range(1, STAGE_FRAME_COUNT + 1):
            time.sleep(1 / FPS)
            time_calls("other_pixel_work", process_frame)(time_calls("decoding", next)(frames), index)
    totals_s["other_pixel_work"] -= totals_s["motion_input"] + totals_s["network"]
    return {f"{name}_ms_per_frame": round(1000 * total_s / STAGE_FRAME_COUNT, 2) for name, total_s in totals_s.items()}


def measure_camera(directory: Path, url: str, arguments: argparse.Namespace) -> dict[str, object]:
    output_path = directory / "results.jsonl"
    options = ("--config", directory / "device.toml", "--output", output_path, "--network", arguments.network)
    with start_command("serve", "device", url, *options, log_path=directory / "device.log") as process:
        os.sched_setaffinity(process.pid, CORES[-1:])  # its threads and its link process inherit this
        wait_for_text(output_path, '"offloaded"', count=2 * FPS)
        processes = [psutil.Process(process.pid), *psutil.Process(process.pid).children()]
        run_device(processes, arguments, arguments.settle_s)
        start_seconds = read_cpu_seconds(processes)
        first_index = output_path.read_bytes().count(b"\n")
        run_device(processes, arguments, arguments.duration_s)
        end_seconds = read_cpu_seconds(processes)
        results = read_results(output_path)[first_index:]
        memory_mib = [round(member.memory_info().rss / 2**20) for member in processes]
    cpu_ms = [
        round(1000 * (end - start) / len(results), 2) for start, end in zip(start_seconds, end_seconds, strict=True)
    ]
    return {
        "cpu_ms_per_frame": dict(zip(("camera_process", "link_process"), cpu_ms, strict=True)),
        "resident_mib": dict(zip(("camera_process", "link_process"), memory_mib, strict=True)),
        "fps": round(len(results) / arguments.duration_s, 2),
        "result_counts": collections.Counter(result["reason"] or "offloaded" for result in results),
        "latency_ms": np.percentile([result["latency_ms"] for result in results], (50, 99)).round(1).tolist(),
        "has_skipped_frames": "too slow to detect in every frame" in (directory / "device.log").read_text(),
        "late_count": sum(result["latency_ms"] > DEADLINE_MS for result in results),
    }


async def start_relay(directory: Path, round_trip_s: float) -> None:
    """Write `device.toml`, in which the edge's address is the relay's."""
    relay = ServerRelay()
    relay.round_trip_s = round_trip_s
    for port in list_server_ports(os.getpid(), "udp"):
        relay.relay_udp_port(port)
    for port in list_server_ports(os.getpid(), "tcp"):
        await relay.relay_tcp_port(port)
    configuration = (directory / "dpsplit.toml").read_text()
    (directory / "device.toml").write_text(configuration.replace("[[edges]]\n", f'[[edges]]\nhost = "{RELAY_HOST}"\n'))


async def run_benchmark(path: Path, arguments: argparse.Namespace) -> dict[str, object]:
    source = ("-stream_loop", -1, "-i", arguments.video) if arguments.video else ("-f", "lavfi", "-i", "testsrc")
    encoding = ("-pix_fmt", "yuv420p", "-preset", "veryfast", "-bf", 0, "-g", arguments.keyframe_interval_s * FPS)
    duration_s = arguments.settle_s + arguments.duration_s + 30
    run_ffmpeg(*source, "-t", duration_s, "-r", FPS, "-s", arguments.size, *encoding, path)
    report = measure_stages_ms(path, "small" if arguments.network == "small" else "large")
    with RtspServer(path) as server:
        async with open_device_runtime(None, None) as (runtime, _):
            directory = runtime.configuration.credentials_directory.parent
            await start_relay(directory, arguments.round_trip_ms / 1000)
            report |= await asyncio.to_thread(measure_camera, directory, server.url, arguments)
    return report | {"load_average": os.getloadavg()[0]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--json", action="store_true", help="print one JSON object on stdout")
    parser.add_argument("--video", type=Path, help="footage to stream; by default a test pattern")
    parser.add_argument("--size", default="640x360")
    parser.add_argument("--keyframe-interval-s", type=int, default=2)
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--settle-s", type=float, default=10, help="unmeasured time after the quota's start")
    parser.add_argument("--round-trip-ms", type=float, default=0)
    parser.add_argument("--core-fraction", type=float)
    parser.add_argument("--quota-period-ms", type=float, default=100)
    parser.add_argument("--network", choices=("auto", "small", "large"), default="auto")
    arguments = parser.parse_args()
    os.sched_setaffinity(0, CORES[:-1] or CORES)
    with tempfile.TemporaryDirectory() as directory:
        report = asyncio.run(run_benchmark(Path(directory) / "street.mp4", arguments))
    print(json.dumps(report, indent=None if arguments.json else 2))


if __name__ == "__main__":
    main()
