"""A camera's traffic in 30 days at 15 frames/s: `unshare -rn python -m benchmarks.camera_traffic [VIDEO OPTION...]`.

`dpsplit detect` runs with the options in a network namespace of its own, and the kernel counts the IP bytes of its only
interface from 30 s of video on. Without a video, a fixed and a moving camera see synthetic streets that are 80% empty,
and busy ones. One device cannot run a round, so the bytes of rounds are calculated, for a device that is invited every
ten minutes.
"""

import argparse
import asyncio
import json
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.model_delta import estimate_delta_size
from dpsplit.launcher.initialization import initialize_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.launcher.processes import run_servers
from dpsplit.scenes.clips import SceneSettings, render_clip

import numpy as np
import psutil
from tests.support.command import read_results
from tests.support.video import write_video

FPS, MONTH_S, ROUND_INTERVAL_S = 15, 30 * 86_400, 600
WARM_UP_FRAME_COUNT, SYNTHETIC_FRAME_COUNT = 30 * FPS, 210 * FPS
SERVER_ADDRESS, CAMERA_ADDRESS = "192.0.2.1", "192.0.2.2"
STREETS = {
    f"{motion}_{traffic}": {"is_moving": motion == "moving", "activity": activity}
    for motion in ("fixed", "moving")
    for traffic, activity in (("quiet", 0.2), ("busy", 1))
}
ETHERNET_HEADER_BYTES = 14
UPLOAD_BYTES_PER_VALUE, TCP_OVERHEAD_FACTOR = 8, 1.1  # with the proof; with handshakes, headers and acknowledgements
CAMERA_SCRIPT = f"""
ip link add camera gso_max_segs 1 type veth peer name servers gso_max_segs 1 netns $PPID
ip address add {CAMERA_ADDRESS} peer {SERVER_ADDRESS} dev camera
ip link set camera up
nsenter -n -t $PPID sh -ec 'ip link set servers up; ip route add {CAMERA_ADDRESS} dev servers'
exec "$@"
"""


def measure_camera(directory: Path, detect_arguments: list) -> dict[str, float]:
    output_path, command, samples = directory / "results.jsonl", [sys.executable, "-m", "dpsplit"], []
    subprocess.run([*command, "enroll", "local", "camera", "--config", directory], check=True, stdout=sys.stderr)
    command += ["detect", *detect_arguments, "--config", directory, "--output", output_path]
    with subprocess.Popen(["unshare", "-n", "sh", "-ec", CAMERA_SCRIPT, "sh", *command], stdout=sys.stderr) as process:
        while process.poll() is None:
            frame_count = output_path.read_bytes().count(b"\n") if output_path.exists() else 0
            if frame_count >= WARM_UP_FRAME_COUNT and (
                counters := psutil.net_io_counters(pernic=True, nowrap=False).get("servers")
            ):
                sent_bytes = counters.bytes_recv - ETHERNET_HEADER_BYTES * counters.packets_recv
                received_bytes = counters.bytes_sent - ETHERNET_HEADER_BYTES * counters.packets_sent
                samples.append((frame_count, sent_bytes, received_bytes))
            time.sleep(0.2)
    if process.returncode or len(samples) < 2:
        raise SystemExit(f"detect failed, or the video has fewer than {WARM_UP_FRAME_COUNT} frames")
    frame_count, sent_bytes, received_bytes = np.subtract(samples[-1], samples[0]).tolist()
    model, results = load_packaged_model(), read_results(output_path)[WARM_UP_FRAME_COUNT:]
    round_bytes = TCP_OVERHEAD_FACTOR * (
        estimate_delta_size(model) + UPLOAD_BYTES_PER_VALUE * len(model.get_trainable_vector())
    )
    sizes_gb = {
        "sent_gb": sent_bytes / frame_count * FPS * MONTH_S / 1e9,
        "received_gb": received_bytes / frame_count * FPS * MONTH_S / 1e9,
        "rounds_gb": round_bytes * MONTH_S / ROUND_INTERVAL_S / 1e9,
    }
    offloaded_fraction = np.mean([result["source"] == "offloaded" for result in results])
    metrics = sizes_gb | {"total_gb": sum(sizes_gb.values()), "offloaded_fraction": offloaded_fraction}
    return {name: round(value, 3) for name, value in metrics.items()}


async def measure_traffic(directory: Path, detect_arguments: list) -> dict[str, float]:
    table = build_local_table() | {"rounds": {"enabled": False}}
    for endpoint in (*table["edges"], *table["accountants"]):
        endpoint["host"] = SERVER_ADDRESS
    await asyncio.to_thread(initialize_deployment, directory, table)
    async with run_servers(directory):
        return await asyncio.to_thread(measure_camera, directory, detect_arguments)


def measure_synthetic_street(directory: Path, seed: int, *, is_moving: bool, activity: float) -> dict[str, float]:
    clip = render_clip(SceneSettings(seed, SYNTHETIC_FRAME_COUNT, is_moving=is_moving, activity=activity))
    arguments = [write_video(directory.with_suffix(".mkv"), clip.frames)]
    occupied_fraction = round(np.mean([len(labels) > 0 for labels in clip.labels[WARM_UP_FRAME_COUNT:]]), 3)
    return asyncio.run(measure_traffic(directory, arguments)) | {"occupied_fraction": occupied_fraction}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--json", action="store_true", help="print one JSON object on stdout")
    parser.add_argument("--seed", type=int, default=1, help="of the synthetic streets")
    parser.add_argument(
        "detect_arguments", nargs=argparse.REMAINDER, help="a video at 15 frames/s, and options of detect"
    )
    arguments = parser.parse_args()
    if any(item.family == socket.AF_INET for items in psutil.net_if_addrs().values() for item in items):
        parser.error("the benchmark needs an empty network namespace; run it with `unshare -rn`")
    subprocess.run(["sh", "-ec", f"ip link set lo up; ip address add {SERVER_ADDRESS} dev lo"], check=True)
    with tempfile.TemporaryDirectory() as directory:
        if arguments.detect_arguments:
            report = asyncio.run(measure_traffic(Path(directory), arguments.detect_arguments))
        else:
            report = {
                name: measure_synthetic_street(Path(directory) / name, arguments.seed, **options)
                for name, options in STREETS.items()
            }
    print(json.dumps(report, indent=None if arguments.json else 2))


if __name__ == "__main__":
    main()
