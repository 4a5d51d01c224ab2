"""Measure an edge's latency and CPU time per frame under one load: steady, in phase, with stalled links, or too high.

Every camera has two lines and a zone, some are watched, and round trips are 30 to 80 ms. As many other cameras hold
standby sessions. The workers run on the first cores that this process may use, the generator on the last, and the
other processes between them. It needs root.
"""

import argparse
import asyncio
import json
import math
import os
import tempfile
import time
from pathlib import Path

from dpsplit.launcher.roles import run_until_terminated
from dpsplit.privacy.update_mechanism import MIN_CONTRIBUTOR_COUNT
from dpsplit.protocol.datagrams import DEADLINE_MS, STANDBY_HEARTBEAT_INTERVAL_S, Status

import numpy as np
import psutil

from edge_district import District
from edge_load.dpsplit_edge import serve_edges
from edge_load.recorded_load import UNANSWERED, Outcome, RecordedLoad, Schedule
from edge_load.workload import CAMERA, TRAFFIC_NAMES, Workload, build_workload, count_wrong_replies

WARM_UP_S = 4.0
DEVICE_DURATION_MS = 25  # from the capture to the release
ROUND_TRIPS_MS = (30, 80)
STALL_DURATION_S = 1.0
STALL_INTERVAL_S = 4.0
CHECKED_CAMERA_COUNT = 32
CONCURRENT_CALL_COUNT = 32
STANDBY_TICK_S = 0.01


def build_schedule(arguments: argparse.Namespace) -> tuple[Schedule, np.ndarray, np.ndarray]:
    """Also return the time at which each release arrives without a stall, and whether its camera has stalls."""
    random = np.random.default_rng()
    frame_count = int((WARM_UP_S + arguments.duration_s) * CAMERA.fps)
    device_indexes, frame_indexes = np.divmod(np.arange(arguments.camera_count * frame_count), frame_count)
    phases = random.random(arguments.camera_count) * (not arguments.in_phase)
    due_times_s = (frame_indexes + phases[device_indexes]) / CAMERA.fps
    has_stalls = (random.random(arguments.camera_count) < arguments.stalled_fraction)[device_indexes]
    stall_ages_s = (due_times_s - WARM_UP_S) % STALL_INTERVAL_S
    is_held = has_stalls & (due_times_s >= WARM_UP_S) & (stall_ages_s < STALL_DURATION_S)
    times_s = np.where(is_held, (due_times_s - stall_ages_s).round(6) + STALL_DURATION_S, due_times_s)
    remaining_times_ms = DEADLINE_MS - DEVICE_DURATION_MS - random.integers(*ROUND_TRIPS_MS, arguments.camera_count)
    order = times_s.argsort(kind="stable")
    columns = times_s, device_indexes, frame_indexes, remaining_times_ms[device_indexes]
    return Schedule(*(column[order] for column in columns)), due_times_s[order], has_stalls[order]


def summarize_releases(schedule: Schedule, outcome: Outcome, due_times_s: np.ndarray, is_selected: np.ndarray) -> dict:
    """A deadline counts from the time at which the release was due, and a latency from when it was sent."""
    statuses = outcome.statuses[is_selected]
    is_timely = ((outcome.reply_times_s - due_times_s) * 1000 <= schedule.remaining_times_ms)[is_selected]
    latencies_ms = (outcome.reply_times_s - outcome.sent_times_s)[is_selected][statuses == Status.OK] * 1000
    p50_ms, p99_ms, p999_ms = np.percentile(latencies_ms, [50, 99, 99.9]).round(1).tolist()
    return {
        "on_time_fraction": round(float(np.mean(is_timely & (statuses == Status.OK))), 5),
        "late_answer_fraction": round(float(np.mean(~is_timely & (statuses == Status.OK))), 5),
        "timely_refusal_fraction": round(float(np.mean(is_timely & (statuses > Status.OK))), 5),
        "late_refusal_fraction": round(float(np.mean(~is_timely & (statuses > Status.OK))), 5),
        "unanswered_fraction": round(float(np.mean(statuses == UNANSWERED)), 5),
        "p50_ms": p50_ms,
        "p99_ms": p99_ms,
        "p999_ms": p999_ms,
    }


def check_replies(workload: Workload, schedule: Schedule, outcome: Outcome, camera_count: int) -> dict:
    """A lost reply hides whether the edge ran the release, so a camera is checked only up to its first one."""
    checked_count = wrong_count = 0
    for device_index in np.random.default_rng().permutation(camera_count)[:CHECKED_CAMERA_COUNT].tolist():
        rows = np.flatnonzero(schedule.device_indexes == device_index)
        rows = rows[np.logical_and.accumulate(outcome.statuses[rows] != UNANSWERED)]
        rows = rows[outcome.statuses[rows] == Status.OK]
        answers = [(int(schedule.frame_indexes[row]), outcome.bodies[row]) for row in rows]
        checked_count += len(answers)
        wrong_count += count_wrong_replies(workload, device_index, answers, CAMERA.fps)
    return {"checked_reply_count": checked_count, "wrong_reply_count": wrong_count}


def read_cpu_times(control_process: psutil.Process) -> np.ndarray:
    """Return the seconds of the control process and of its workers. The scheduler's count is exact, unlike ticks."""

    def read_cpu_time(process: psutil.Process) -> float:
        paths = Path(f"/proc/{process.pid}/task").glob("*/schedstat")
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e9

    return np.array([read_cpu_time(control_process), sum(map(read_cpu_time, control_process.children()))])


async def measure_edge(arguments: argparse.Namespace, workload: Workload, directory: Path) -> dict:
    *cores, generator_core = sorted(os.sched_getaffinity(0))
    worker_cores = cores[: arguments.worker_core_count]
    control_core, *other_cores = cores[arguments.worker_core_count :]
    os.sched_setaffinity(0, other_cores or [control_core])
    edge_cores = [control_core, *worker_cores * (arguments.worker_count // len(worker_cores))]
    schedule, due_times_s, has_stalls = build_schedule(arguments)
    load = RecordedLoad()
    standby_load = RecordedLoad()

    async def send_heartbeats() -> None:
        while True:
            load.send_heartbeats()
            await asyncio.sleep(1)

    async def send_standby_heartbeats() -> None:
        heartbeat_count = math.ceil(arguments.camera_count * STANDBY_TICK_S / STANDBY_HEARTBEAT_INTERVAL_S)
        while True:
            standby_load.send_standby_heartbeats(heartbeat_count)
            await asyncio.sleep(STANDBY_TICK_S)

    def run_schedule() -> None:
        os.sched_setaffinity(0, [generator_core])
        load.run_schedule()

    async def measure_cpu_times(work) -> tuple[np.ndarray, object]:
        start_times_s = read_cpu_times(control_process)
        result = await work
        return read_cpu_times(control_process) - start_times_s, result

    async def open_sessions() -> None:
        for start in range(0, arguments.camera_count, CONCURRENT_CALL_COUNT):
            indexes = range(start, min(start + CONCURRENT_CALL_COUNT, arguments.camera_count))
            for ticket in await asyncio.gather(*map(connector.open_session, indexes)):
                load.add_session(ticket)
            calls = (connector.open_session(arguments.camera_count + index, is_standby=True) for index in indexes)
            for ticket in await asyncio.gather(*calls):
                standby_load.add_standby_session(ticket)

    async with serve_edges(directory, [edge_cores], has_control_core=True, has_feed=True) as connector:
        control_process = psutil.Process(connector.process_group_ids[0])
        district = District(connector, max(arguments.watched_count, MIN_CONTRIBUTOR_COUNT))
        await district.enroll_cameras(2 * arguments.camera_count)
        idle_times_s, _ = await measure_cpu_times(asyncio.sleep(3))
        watcher = asyncio.create_task(district.watch_cameras(arguments.watched_count))
        heartbeats = asyncio.create_task(send_heartbeats())
        standby_heartbeats = asyncio.create_task(send_standby_heartbeats())
        opening_times_s, _ = await measure_cpu_times(open_sessions())
        await asyncio.sleep(2.5)
        await asyncio.to_thread(load.record_schedule, workload, schedule)
        heartbeats.cancel()
        generator = asyncio.create_task(asyncio.to_thread(run_schedule))
        await asyncio.sleep(WARM_UP_S)
        start_s = time.monotonic()
        cpu_times_s, _ = await measure_cpu_times(asyncio.sleep(arguments.duration_s))
        frame_count = (time.monotonic() - start_s) * arguments.camera_count * CAMERA.fps
        await generator
        watcher.cancel()
        standby_heartbeats.cancel()
        await district.close_clients()
    load.close()
    standby_load.close()
    outcome = load.read_outcome()
    is_measured = due_times_s >= WARM_UP_S
    result = {"offered_frames_per_s": arguments.camera_count * CAMERA.fps}
    result |= summarize_releases(schedule, outcome, due_times_s, is_measured & ~has_stalls)
    if has_stalls.any():
        result["stalled_cameras"] = summarize_releases(schedule, outcome, due_times_s, is_measured & has_stalls)
    for name, values in (
        ("us_per_frame", cpu_times_s / frame_count * 1e6),
        ("us_per_opened_session", opening_times_s / (2 * arguments.camera_count) * 1e6),
        ("idle_core_percent", idle_times_s / 3 * 100),
    ):
        result[name] = dict(zip(("control", "workers"), values.round(2).tolist(), strict=True))
    lags_ms = (outcome.sent_times_s - schedule.send_times_s)[is_measured & ~has_stalls] * 1000
    result["generator_lag_p99_ms"] = round(float(np.percentile(lags_ms, 99)), 1)
    return result | check_replies(workload, schedule, outcome, arguments.camera_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--json", action="store_true", help="print one JSON object on stdout")
    parser.add_argument("--traffic", choices=TRAFFIC_NAMES, default="uneven")
    parser.add_argument("--camera-count", type=int, default=1700)
    parser.add_argument("--watched-count", type=int, default=8)
    parser.add_argument("--worker-count", type=int, default=1, help="a multiple of --worker-core-count")
    parser.add_argument("--worker-core-count", type=int, default=1)
    parser.add_argument("--in-phase", action="store_true", help="all cameras send at the same instants")
    parser.add_argument(
        "--stalled-fraction", type=float, default=0, help="cameras whose link holds everything for 1 s of every 4"
    )
    parser.add_argument("--duration-s", type=float, default=12, help="measured seconds")
    arguments = parser.parse_args()
    if len(os.sched_getaffinity(0)) < arguments.worker_core_count + 2:
        parser.error("the benchmark needs two cores more than --worker-core-count")
    workload = build_workload(arguments.traffic)
    with tempfile.TemporaryDirectory() as directory:
        result = run_until_terminated(measure_edge(arguments, workload, Path(directory) / "deployment"))
    print(json.dumps(result, indent=None if arguments.json else 2))
    if result["wrong_reply_count"]:
        raise SystemExit("the edge's replies differ from the head's")


if __name__ == "__main__":
    main()
