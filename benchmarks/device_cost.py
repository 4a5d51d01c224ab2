"""One camera's CPU time, memory and results: `python -m benchmarks.device_cost [--video FILE] [--core-fraction 0.2]`.

`dpsplit serve device` reads H.264 at 15 frames/s from GStreamer's RTSP server, and offloads to real servers. Training
is off. Both of its processes share one core, and the servers get the others. `--core-fraction` stops both whenever they
have used that share of a 100 ms period, as a CPU quota does.
"""

import argparse
import asyncio
import collections
import json
import os
import tempfile
import time
from pathlib import Path

from dpsplit.detector.frames import INPUT_SCALE, Letterbox
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.network import Network
from dpsplit.launcher.device_runtime import open_device_runtime
from dpsplit.protocol.datagrams import DEADLINE_MS

import av
import psutil
from tests.support.command import read_results, start_command, wait_for_text
from tests.support.video import RtspServer, run_ffmpeg

FPS = 15
QUOTA_PERIOD_S = 0.1
CORES = sorted(os.sched_getaffinity(0))


def read_cpu_seconds(processes: list[psutil.Process]) -> list[float]:
    """Read each process's CPU clock, whose identifier Linux derives from the process identifier."""
    return [time.clock_gettime(~process.pid << 3 | 2) for process in processes]


def enforce_quota(processes: list[psutil.Process], core_fraction: float, duration_s: float) -> None:
    start_s, limit_s = time.monotonic(), sum(read_cpu_seconds(processes))
    for index in range(1, 1 + round(duration_s / QUOTA_PERIOD_S)):
        limit_s = min(limit_s, sum(read_cpu_seconds(processes))) + core_fraction * QUOTA_PERIOD_S
        while (remaining_s := start_s + index * QUOTA_PERIOD_S - time.monotonic()) > 0:
            if sum(read_cpu_seconds(processes)) < limit_s:
                time.sleep(0.001)
                continue
            for process in processes:
                process.suspend()
            time.sleep(remaining_s)
            for process in processes:
                process.resume()


def measure_stages_ms(path: Path) -> dict[str, float]:
    """Decode and detect at the stream's rate, so that the caches are as cold as a camera's."""
    totals_s = collections.Counter()
    with av.open(path) as container:
        letterbox = Letterbox(container.streams.video[0].width, container.streams.video[0].height)
        network = Network(load_graphs(), load_packaged_model(), letterbox.content_size[1])
        frames = container.decode(video=0)
        for index in range(5 * FPS):
            time.sleep(1 / FPS)
            start_s = time.thread_time()
            frame = next(frames)
            totals_s["decoding"] += time.thread_time() - start_s
            pixels = letterbox.resize_image(frame.to_ndarray(format="rgb24"), INPUT_SCALE)
            start_s = time.thread_time()
            inputs = network.observe_frame(pixels, index / FPS)
            totals_s["motion_input"] += time.thread_time() - start_s
            start_s = time.thread_time()
            network.detect_objects(inputs)
            totals_s["network"] += time.thread_time() - start_s
    return {f"{name}_ms_per_frame": round(1000 * total_s / (5 * FPS), 2) for name, total_s in totals_s.items()}


def measure_camera(directory: Path, url: str, arguments: argparse.Namespace) -> dict[str, object]:
    output_path = directory / "results.jsonl"
    options = ("--config", directory, "--output", output_path)
    with start_command("serve", "device", url, *options, log_path=directory / "device.log") as process:
        os.sched_setaffinity(process.pid, CORES[-1:])  # its threads and its link process inherit this
        wait_for_text(output_path, '"offloaded"', count=2 * FPS)
        processes = [psutil.Process(process.pid), *psutil.Process(process.pid).children()]
        first_index, start_seconds = len(read_results(output_path)), read_cpu_seconds(processes)
        if arguments.core_fraction:
            enforce_quota(processes, arguments.core_fraction, arguments.duration_s)
        else:
            time.sleep(arguments.duration_s)
        end_seconds, results = read_cpu_seconds(processes), read_results(output_path)[first_index:]
        memory_mib = [round(member.memory_info().rss / 2**20) for member in processes]
    cpu_ms = [
        round(1000 * (end - start) / len(results), 2) for start, end in zip(start_seconds, end_seconds, strict=True)
    ]
    return {
        "cpu_ms_per_frame": dict(zip(("camera_process", "link_process"), cpu_ms, strict=True)),
        "resident_mib": dict(zip(("camera_process", "link_process"), memory_mib, strict=True)),
        "fps": round(len(results) / arguments.duration_s, 2),
        "result_counts": collections.Counter(result["reason"] or "offloaded" for result in results),
        "has_extrapolated": "extrapolated" in (directory / "device.log").read_text(),
        "late_count": sum(result["latency_ms"] > DEADLINE_MS for result in results),
    }


async def run_benchmark(path: Path, arguments: argparse.Namespace) -> dict[str, object]:
    source = ("-stream_loop", -1, "-i", arguments.video) if arguments.video else ("-f", "lavfi", "-i", "testsrc")
    encoding = ("-pix_fmt", "yuv420p", "-preset", "veryfast", "-bf", 0, "-g", 2 * FPS)
    run_ffmpeg(*source, "-t", arguments.duration_s + 30, "-r", FPS, "-s", arguments.size, *encoding, path)
    report = measure_stages_ms(path)
    with RtspServer(path) as server:
        async with open_device_runtime(None, None) as (runtime, _):
            directory = runtime.configuration.credentials_directory.parent
            report |= await asyncio.to_thread(measure_camera, directory, server.url, arguments)
    return report | {"load_average": os.getloadavg()[0]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--json", action="store_true", help="print one JSON object on stdout")
    parser.add_argument("--video", type=Path, help="footage to stream; by default a test pattern")
    parser.add_argument("--size", default="640x360")
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--core-fraction", type=float)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, CORES[:-1] or CORES)
    with tempfile.TemporaryDirectory() as directory:
        report = asyncio.run(run_benchmark(Path(directory) / "street.mp4", arguments))
    print(json.dumps(report, indent=None if arguments.json else 2))


if __name__ == "__main__":
    main()
