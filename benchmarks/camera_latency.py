"""Capture-to-result latency of RTSP cameras, on a clock that the device does not control.

    python -m benchmarks.camera_latency --video vtest.avi --work-directory latency --fps 15 --round-trip-ms 60 90 110

It uses only the command line and the `--output` format, so `--command` can name any version. All runs on loopback:

- GStreamer's RTSP server plays footage in which each result's own boxes identify its frame.
- A relay sees the first RTP packet of every frame. The capture time of frame n is n / fps plus the least delay of
  those packets. It excludes a real camera's exposure and encoding, and includes the delays that the options add.
- Other relays add the round trip to the edge's ports.
- A result's time is that at which a process that does nothing else reads its line from a named pipe.

A frame is on time if its result is `offloaded` and appears within 150 ms. Shares count min(fps, 15) frames per second,
so a frame without a result is not on time. The device runs on the last cores, and all else on the others. One line of
JSON is printed for each frame rate and round trip.
"""

import argparse
import asyncio
import bisect
import collections
import contextlib
import gc
import json
import os
import re
import secrets
import selectors
import shlex
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
from benchmarks.camera_rig import result_reader
from benchmarks.camera_rig.clips import CODE_COUNT, CODECS, RTSP_SERVER_SOURCE, encode_clip, read_frame_code
from benchmarks.camera_rig.relays import RELAY_HOST, CameraRelay, ServerRelay

DEADLINE_MS = 150
FLEET_FPS = 15
WARM_UP_S = 10
START_TIMEOUT_S = 60
MIN_RELEASE_BYTES = 150  # no heartbeat is this long


def list_process_tree(pid):
    process = psutil.Process(pid)
    return [process, *process.children(recursive=True)]


def list_server_ports(pid, protocol):
    """Return the loopback ports on which the process tree of `pid` listens."""
    sockets = [each for process in list_process_tree(pid) for each in process.net_connections(protocol)]
    return {each.laddr.port for each in sockets if not each.raddr and each.laddr.ip == "127.0.0.1"}


def read_cpu_times_s(processes):
    return [time.clock_gettime(~process.pid << 3 | 2) for process in processes]  # as clock_getcpuclockid(3) does


def identify_frames(results, camera, fps):
    """Give each result the number and capture time of the latest frame with its code that the device had received.

    The boxes of a frame without the network can lag behind the marker, and then name an earlier result's frame. Such a
    result is numbered from its predecessor and the two frame indexes.
    """
    previous = None
    origin_s = min(time_s - number / fps for number, time_s in camera.start_times_s.items() if number > fps)
    end_times_s, numbers = zip(*sorted((time_s, number) for number, time_s in camera.end_times_s.items()), strict=True)
    for result in results:
        position = bisect.bisect(end_times_s, result["read_at_s"])
        latest_number = max(numbers[max(0, position - 4) : position], default=0)
        code = read_frame_code(result)
        if code is None:
            continue
        number = latest_number - (latest_number - code) % CODE_COUNT
        if previous and number <= previous["number"]:
            step = round((result["frame_index"] - previous["frame_index"]) * max(fps / FLEET_FPS, 1))
            number = min(previous["number"] + step, latest_number)
            result["is_inferred"] = True
        if number in camera.first_byte_times_s:
            previous = result
            result["number"] = number
            result["captured_at_s"] = origin_s + number / fps
            result["true_latency_ms"] = 1000 * (result["read_at_s"] - result["captured_at_s"])
            result["board_latency_ms"] = 1000 * (result["read_at_s"] - camera.first_byte_times_s[number])


def compute_percentile(values, fraction):
    return round(sorted(values)[min(int(fraction * len(values)), len(values) - 1)], 1) if values else None


def summarize_stage(results, stage, *, fps, camera_count, release_times_s):
    start_s = stage["start_s"]
    end_s = stage["end_s"]
    rows = [each for each in results if start_s <= each.get("captured_at_s", each["read_at_s"]) < end_s]
    known = [each for each in rows if "number" in each]
    latencies_ms = [each["true_latency_ms"] for each in known]
    offloaded = [each for each in known if each["source"] == "offloaded"]
    on_time = {(each["device_id"], each["number"]) for each in offloaded if each["true_latency_ms"] <= DEADLINE_MS}
    frame_count = max(len(rows), camera_count * (int((end_s - start_s) * min(fps, FLEET_FPS)) - 1))
    # A reply needs the round trip, so a result's release is the last one that left at least that long before it.
    sent_times_s = (
        release_times_s[bisect.bisect(release_times_s, each["read_at_s"] - stage["round_trip_ms"] / 1000) - 1]
        for each in offloaded
    )
    waits_ms = [1000 * (sent_s - each["captured_at_s"]) for sent_s, each in zip(sent_times_s, offloaded, strict=True)]
    cpu_times_s = zip(stage["start_cpu_s"], stage["end_cpu_s"], strict=True)
    return {
        "fps": fps,
        "round_trip_ms": stage["round_trip_ms"],
        "frame_count": frame_count,
        "unidentified_count": len(rows) - len({(each["device_id"], each["number"]) for each in known}),
        "inferred_count": sum("is_inferred" in each for each in known),
        "on_time_percent": round(100 * len(on_time) / frame_count, 2),
        "p50_ms": compute_percentile(latencies_ms, 0.5),
        "p99_ms": compute_percentile(latencies_ms, 0.99),
        "max_ms": compute_percentile(latencies_ms, 1),
        "capture_to_send_ms": [compute_percentile(waits_ms, each) for each in (0.5, 0.99) if camera_count == 1],
        # These two count from the frame's first byte, as the deadline does.
        "late_offloaded_count": sum(each["board_latency_ms"] > DEADLINE_MS for each in offloaded),
        "late_result_count": sum(each["board_latency_ms"] > DEADLINE_MS for each in known),
        "reported_error_p50_ms": compute_percentile(
            [row["latency_ms"] - row["board_latency_ms"] for row in known], 0.5
        ),
        "reasons": collections.Counter(each["reason"] for each in rows if each["reason"]),
        "cpu_ms_per_frame": [round(1000 * (end - start) / frame_count, 2) for start, end in cpu_times_s],
    }


@contextlib.contextmanager
def start_process(command, **options):
    process = subprocess.Popen(list(map(str, command)), **options)
    try:
        yield process
    finally:
        process.send_signal(signal.SIGTERM)
        try:
            process.wait(20)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()


async def read_results(pipe, results):
    """Take the output of `result_reader`. `results` has a list for each camera."""
    reader = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), pipe)
    while line := await reader.readline():
        read_at_s, content = line.split(maxsplit=1)
        result = {"read_at_s": float(read_at_s), "parsed_at_s": time.monotonic()} | json.loads(content)
        results[result["device_id"]].append(result)


def build_device_command(arguments, directory, urls):
    """`urls` has each camera's source by its name."""
    command = ["taskset", "-c", arguments.device_cores, *(arguments.device_command or arguments.command), "serve"]
    options = ["--config", directory / "device.toml"]
    if len(urls) == 1:
        [(name, url)] = urls.items()
        return [*command, "device", url, *options, "--name", name, "--output", directory / f"{name}.jsonl"]
    tables = (
        f'[[cameras]]\nname = "{name}"\nsource = "{url}"\noutput = "{directory / name}.jsonl"\n'
        for name, url in urls.items()
    )
    (directory / "cameras.toml").write_text("".join(tables))
    return [*command, "cameras", directory / "cameras.toml", *options]


async def measure_rate(arguments, fps, clip_path, directory, relay):
    names = [f"camera-{secrets.token_hex(4)}" for _ in range(arguments.camera_count)]
    enroll = [*arguments.command, "enroll", "local", *names, "--config", directory, "--fps", str(min(fps, FLEET_FPS))]
    await asyncio.to_thread(subprocess.run, enroll, check=True, stdout=subprocess.DEVNULL)
    log_path = directory / f"{names[0]}.log"
    results = {name: [] for name in names}
    stages = []
    with contextlib.ExitStack() as stack:
        server_command = ["/usr/bin/python3", "-c", RTSP_SERVER_SOURCE, clip_path, CODECS[arguments.codec][1]]
        server_port = int(stack.enter_context(start_process(server_command, stdout=subprocess.PIPE)).stdout.readline())
        cameras = {name: CameraRelay(arguments, fps, server_port) for name in names}
        urls = {}
        for name, camera in cameras.items():
            listener = await asyncio.start_server(camera.relay_connection, "127.0.0.1", 0)
            urls[name] = f"rtsp://127.0.0.1:{listener.sockets[0].getsockname()[1]}/street"
            os.mkfifo(directory / f"{name}.jsonl")
        reader_command = [sys.executable, result_reader.__file__, *(directory / f"{name}.jsonl" for name in names)]
        reader = stack.enter_context(start_process(reader_command, stdout=subprocess.PIPE))
        reader.stdout.readline()
        stack.callback(asyncio.create_task(read_results(reader.stdout, results)).cancel)
        relay.round_trip_s = arguments.round_trip_ms[0] / 1000
        timeout_at_s = time.monotonic() + START_TIMEOUT_S
        command = build_device_command(arguments, directory, urls)
        device = stack.enter_context(start_process(command, stderr=log_path.open("w")))
        while not all(rows and rows[-1]["reason"] != "starting" for rows in results.values()):
            if device.poll() is not None or time.monotonic() > timeout_at_s:
                sys.exit(f"the device has not started; see {log_path}")
            await asyncio.sleep(0.05)
        processes = list_process_tree(device.pid)
        await asyncio.sleep(WARM_UP_S)
        connection_count = sum(camera.connection_count for camera in cameras.values())
        for round_trip_ms in arguments.round_trip_ms:
            relay.round_trip_s = round_trip_ms / 1000
            await asyncio.sleep(arguments.settle_s)
            stage = {"round_trip_ms": round_trip_ms, "start_s": time.monotonic()}
            stage["start_cpu_s"] = read_cpu_times_s(processes)
            await asyncio.sleep(arguments.duration_s)
            stages.append(stage | {"end_s": time.monotonic(), "end_cpu_s": read_cpu_times_s(processes)})
            await asyncio.sleep(0.3)
        if sum(camera.connection_count for camera in cameras.values()) != connection_count:
            sys.exit(f"the device has reconnected to a camera; see {log_path}")
        memory_mib = [round(process.memory_full_info().pss / 2**20) for process in processes]
        for name, camera in cameras.items():
            identify_frames(results[name], camera, fps)
        device.send_signal(signal.SIGTERM)
        await asyncio.sleep(1)
    rows = [row for each in results.values() for row in each]
    release_times_s = [time_s for time_s, size_bytes in relay.sent_datagrams if size_bytes >= MIN_RELEASE_BYTES]
    for stage in stages:
        summary = summarize_stage(rows, stage, fps=fps, camera_count=len(names), release_times_s=release_times_s)
        print(json.dumps(summary | {"memory_mib": memory_mib}), flush=True)
    if arguments.raw_prefix:
        content = {"stages": stages, "results": rows, "release_times_s": release_times_s}
        await asyncio.to_thread(Path(f"{arguments.raw_prefix}-{fps}.json").write_text, json.dumps(content))


async def measure_rates(arguments, clip_paths, directory, server_pid):
    relay = ServerRelay()
    for port in list_server_ports(server_pid, "udp"):
        relay.relay_udp_port(port)
    for port in list_server_ports(server_pid, "tcp"):
        await relay.relay_tcp_port(port)
    for fps, clip_path in clip_paths.items():
        await measure_rate(arguments, fps, clip_path, directory, relay)


def run_measurement(arguments, clip_paths):
    directory = arguments.work_directory / f"fleet-{os.getpid()}"
    shutil.rmtree(directory, ignore_errors=True)
    initialize = [*arguments.command, "init", directory, "--detection-only", "--key-directory", f"{directory}-key"]
    subprocess.run(initialize, check=True, stdout=subprocess.DEVNULL)
    configuration = (directory / "dpsplit.toml").read_text()
    (directory / "device.toml").write_text(configuration.replace("[[edges]]\n", f'[[edges]]\nhost = "{RELAY_HOST}"\n'))
    log_path = directory / "up.log"
    with (
        log_path.open("w") as log,
        start_process([*arguments.command, "up", directory], stdout=log, stderr=log) as servers,
    ):
        timeout_at_s = time.monotonic() + 5 * START_TIMEOUT_S
        while not re.search(r"https?://", log_path.read_text()):
            if servers.poll() is not None or time.monotonic() > timeout_at_s:
                sys.exit(f"the servers have not started; see {log_path}")
            time.sleep(0.2)
        # epoll would round each delay up to a millisecond.
        with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selectors.SelectSelector())) as runner:
            runner.run(measure_rates(arguments, clip_paths, directory, servers.pid))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--video", type=Path, required=True, help="vtest.avi of Debian's opencv-doc")
    parser.add_argument("--work-directory", type=lambda text: Path(text).resolve(), required=True)
    parser.add_argument("--command", type=shlex.split, default=["dpsplit"])
    parser.add_argument("--device-command", type=shlex.split, help="replaces --command for the device")
    parser.add_argument("--fps", type=int, nargs="+", default=[5, 10, 15, 25, 30])
    parser.add_argument("--round-trip-ms", type=float, nargs="+", default=[0, 60, 90, 110])
    parser.add_argument("--duration-s", type=float, default=20, help="measured time per round trip")
    parser.add_argument("--settle-s", type=float, default=4, help="discarded time after each change of round trip")
    parser.add_argument("--codec", choices=CODECS, default="h264")
    parser.add_argument("--camera-count", type=int, default=1, help="above 1, `serve cameras` runs them")
    parser.add_argument("--core-count", type=int, default=1, help="of the device")
    parser.add_argument("--in-phase", action="store_true", help="all cameras send their frames at the same times")
    parser.add_argument("--camera-mbit-s", type=float, default=100, help="the rate of a camera's link")
    parser.add_argument("--keyframe-delay-ms", type=float, default=0)
    parser.add_argument("--jitter-ms", type=float, default=0, help="a uniform random delay of each frame")
    parser.add_argument("--burst-count", type=int, default=1, help="frames that a camera sends together")
    parser.add_argument("--clock-error-ppm", type=float, default=0, help="of the RTP timestamps; positive is fast")
    parser.add_argument("--raw-prefix", help="write every record to PREFIX-FPS.json")
    arguments = parser.parse_args()
    arguments.work_directory.mkdir(parents=True, exist_ok=True)
    stage_s = arguments.settle_s + arguments.duration_s + 1
    options = {"codec": arguments.codec, "min_duration_s": 30 + WARM_UP_S + len(arguments.round_trip_ms) * stage_s}
    clip_paths = {
        fps: encode_clip(arguments.video, arguments.work_directory, fps=fps, **options) for fps in arguments.fps
    }
    cores = sorted(os.sched_getaffinity(0))
    arguments.device_cores = ",".join(map(str, cores[-arguments.core_count :]))
    os.sched_setaffinity(0, cores[: -arguments.core_count] or cores)
    gc.disable()  # a collection of the results would stall the relays
    run_measurement(arguments, clip_paths)


if __name__ == "__main__":
    main()
