"""The feed at full size: `python -m benchmarks.feed_cost DATA_DIRECTORY`, with Mosquitto installed.

Every frame of every camera passes through an edge worker's feed, a real feed service and a real broker. The head does
not run: cameras replay its recorded answers to PETS, or to the same street without people, each from its own offset.
Districts and the chance that a camera is busy follow power laws. Every camera has two lines and a zone.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import secrets
import tempfile
import time
from pathlib import Path
from typing import Any

from dpsplit.accountant.client import Enrollment, open_operator_client
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.edge.feed import run_feed
from dpsplit.edge.feed_exchange import FeedCommand
from dpsplit.edge.feed_queue import FeedBatch
from dpsplit.edge.worker_feed import WorkerFeed
from dpsplit.evaluation.pipeline import SplitDetector
from dpsplit.feed import count_records, database
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.monitoring.cameras import apply_layouts
from dpsplit.pki.enrollment import build_default_plan
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.control_room_messages import LIST_CAMERAS, QUERY_COUNTS, CamerasRequest, CountsRequest
from dpsplit.protocol.datagrams import REQUEST_DTYPE
from dpsplit.protocol.feed_messages import READ_FRAMES, LayoutUpdate, ReadFramesRequest
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import CameraDescription
from dpsplit.simulation.feed_observer import LAYOUT
from dpsplit.transport.runtime import Runtime

import numpy as np
import psutil
import uvloop
from benchmarks.feed_accuracy import CALIBRATION, FIRST_SCORED_INDEX, Footage, answer_frames
from prometheus_client.parser import text_string_to_metric_families
from tests.support.broker import serve_broker, subscribe_to_topic
from tests.support.control_room import ControlRoom, run_in_background

FPS = 15
BATCH_SIZE = 50
DISTRICT_SKEW = 0.5
MAX_PROCESS_CAMERA_COUNT = 1700  # a larger district has several processes, and each reports as an edge
WARM_UP_DURATION_S, DRAIN_DURATION_S = 10, 15
MONTH_HOUR_COUNT = 720
SAMPLE_COUNT = 10
CAMERA = CameraDescription(
    "fixed", CALIBRATION.build_view(FPS).region_sizes, 768, 576, 1, FPS, DEFAULT_PROFILE_NAME, "0"
)


class Recording:
    """The answers to a busy street, followed by as many to an empty one."""

    def __init__(self, detector: SplitDetector, data_directory: Path) -> None:
        footage, self.spec = Footage(data_directory), detector.model.spec
        scenes = footage.frames, map(footage.build_empty_frame, range(len(footage.frames)))
        answers = [answer for frames in scenes for answer in list(answer_frames(detector, frames))[FIRST_SCORED_INDEX:]]
        _, costs, *contents = zip(*answers, strict=True)
        self.costs, self.frame_count = np.array(costs), len(answers) // 2
        self.arrays = [np.frombuffer(b"".join(rows), np.uint8).reshape(len(answers), -1) for rows in contents]


class District:
    def __init__(
        self,
        recording: Recording,
        device_ids: list[str],
        is_busy: np.ndarray,
        feed: WorkerFeed,
        batch_size: int = BATCH_SIZE,
    ) -> None:
        self._recording, self._is_busy, self.feed = recording, is_busy, feed
        self._offsets = np.random.default_rng().integers(2 * recording.frame_count, size=len(device_ids))
        self.batches = np.array_split(np.arange(len(device_ids)), max(1, len(device_ids) // batch_size))
        for session_id, device_id in enumerate(device_ids):
            feed.open_session(session_id, device_id, 1, CAMERA)

    def build_batch(self, session_ids: np.ndarray, frame_index: int) -> FeedBatch:
        """The recording runs forwards and backwards."""
        recording, count = self._recording, len(session_ids)
        period = 2 * recording.frame_count - 2
        rows = abs((self._offsets[session_ids] + frame_index) % period - period // 2)
        rows += recording.frame_count * ~self._is_busy[session_ids]
        headers = np.zeros(count, REQUEST_DTYPE)
        headers["sequence"], headers["timestamp_ms"] = 10_000 + frame_index, frame_index * 1000 // FPS
        headers["cost"] = recording.costs[rows]
        sessions = session_ids, headers, np.ones(count, np.intp), np.full(count, frame_index == 0)
        arrays = (array.take(rows, 0) for array in recording.arrays)
        return FeedBatch(recording.spec.class_names, recording.spec.get_network("fixed"), *sessions, *arrays)


def choose_busy_cameras(count: int) -> np.ndarray:
    """Camera i is busy with a probability proportional to (i + 1)^-0.5, and about a fifth are."""
    generator = np.random.default_rng(0)
    return generator.permutation(generator.random(count) < 0.105 * ((np.arange(count) + 1) / count) ** -0.5)


def measure_worker(detector: SplitDetector, recording: Recording, is_busy: np.ndarray) -> dict[str, float]:
    """Return the CPU time per frame of the feed and of the head, which alternate as in a worker."""
    time_s, device_ids = 0.0, [f"camera-{index}" for index in range(len(is_busy))]
    district, head = District(recording, device_ids, is_busy, WorkerFeed(lambda: time_s)), detector.heads["fixed"]
    layouts = [LayoutUpdate(device_id, 1, encode_message(LAYOUT)) for device_id in device_ids]
    for start in range(0, len(layouts), BATCH_SIZE):
        district.feed.exchange(encode_message(FeedCommand(0, layouts[start : start + BATCH_SIZE])))
    states, frame_count = np.tile(head.create_state(CAMERA.region_sizes), (2 * BATCH_SIZE, 1)), 5 * FPS
    cpu_s = {"head_us": 0.0, "feed_us": 0.0}
    for frame_index in range(frame_count):
        time_s = (frame_index + 1) / FPS
        for session_ids in district.batches:
            batch, start_s = district.build_batch(session_ids, frame_index), time.process_time()
            gaps_ms = np.full(len(session_ids), 1000 / FPS, np.float32)
            head.compute_outputs(
                batch.payloads, batch.headers["cost"].astype(np.int64), gaps_ms, states[: len(session_ids)]
            )
            cpu_s["head_us"] += (middle_s := time.process_time()) - start_s
            district.feed.add_batch(batch)
            if session_ids[0] == 0 and frame_index % 4 == 2:
                district.feed.exchange(encode_message(FeedCommand(0)))
            cpu_s["feed_us"] += time.process_time() - middle_s
    return {name: round(1e6 * value / frame_count / len(is_busy), 1) for name, value in cpu_s.items()}


def run_edge(
    configuration: Any, name: str, arguments: tuple[Any, ...], duration_s: float, barrier: Any, results: Any
) -> None:
    """Offer frames on a fixed schedule, and report how far the district fell behind it."""
    district = District(*arguments, WorkerFeed(), 4 * BATCH_SIZE)

    async def exchange(content: bytes) -> list[bytes]:
        return [district.feed.exchange(content)]

    async def replay_frames() -> None:
        async with run_in_background(run_feed(Runtime(configuration, Role.EDGE, name), exchange)):
            await asyncio.to_thread(barrier.wait)
            start_s, delays_s = time.monotonic(), []
            for frame_index in range(round(duration_s * FPS)):
                for batch_index, session_ids in enumerate(district.batches):
                    due_s = start_s + (frame_index + batch_index / len(district.batches)) / FPS
                    await asyncio.sleep(due_s - time.monotonic())
                    district.feed.add_batch(district.build_batch(session_ids, frame_index))
                delays_s.append(time.monotonic() - due_s)
            results.put(float(np.quantile(delays_s, 0.99)))
            await asyncio.Future()

    uvloop.run(replay_frames())


def fill_history(path: Path, class_names: tuple[str, ...]) -> None:
    """Give the first cameras a month with every series in every minute, and all cameras an hour to archive."""
    hour, generator = int(time.time() // 3600) - 2, np.random.default_rng(0)
    series = [count_records.OBSERVATION_SERIES]
    for class_index in range(len(class_names)):
        series += [count_records.get_zone_series(0, class_index)]
        series += [
            count_records.get_line_series(line, class_index, direction) for line in (0, 1) for direction in (0, 1)
        ]
    with database.open_writer(path) as connection, database.run_transaction(connection):
        connection.execute("INSERT INTO class_sets VALUES (1, ?)", [encode_message(class_names)])
        layout_ids = connection.execute(
            "SELECT layout_id FROM layouts ORDER BY device_id LIMIT ?", [SAMPLE_COUNT]
        ).fetchall()
        for past_hour in range(hour - MONTH_HOUR_COUNT, hour):
            minutes, codes = (array.ravel() for array in np.meshgrid(60 * past_hour + np.arange(60), series))
            for (layout_id,) in layout_ids:
                totals, peaks = generator.poisson(20, len(codes)), np.where(codes, 3, 2**60 - 1)
                content = count_records.compress_records(np.array([minutes, codes * 0 + 1, codes, totals, peaks]))
                connection.execute("INSERT INTO archived_counts VALUES (?, ?, ?)", [past_hour, layout_id, content])
        for minute in range(60 * hour, 60 * hour + 60):
            rows = "SELECT ?, layout_id, 1, value, abs(random() % 9), 1 FROM layouts CROSS JOIN json_each(?)"
            connection.execute(f"INSERT INTO recent_counts {rows}", [minute, json.dumps(sorted(series[:3]))])


async def measure_queries(room: ControlRoom, device_ids: list[str]) -> dict[str, float]:
    durations_s: dict[str, float] = {}
    month = list(range(int(time.time() // 60) - 60 * MONTH_HOUR_COUNT, int(time.time() // 60) + 1))
    for index, device_id in enumerate(device_ids[:SAMPLE_COUNT]):
        for name, method, request in (
            ("max_search_s", LIST_CAMERAS, CamerasRequest(search=f"{index}7 fixed", limit=50)),
            ("max_month_by_15_minutes_s", QUERY_COUNTS, CountsRequest(month[::15], device_id)),
            ("max_month_by_minute_s", QUERY_COUNTS, CountsRequest(month, device_id)),
        ):
            start_s = time.monotonic()
            await room.call_method(method, request)
            durations_s[name] = max(durations_s.get(name, 0), round(time.monotonic() - start_s, 2))
            await asyncio.sleep(1)
    return durations_s


async def watch_camera(room: ControlRoom, device_id: str, duration_s: float) -> float:
    """Poll as a page does, and return the fraction of the sequences between the first and the last that arrived."""
    cursor, sequences, end_s = 0, [], time.monotonic() + duration_s
    while time.monotonic() < end_s:
        response = await room.call_method(READ_FRAMES, ReadFramesRequest(device_id, cursor))
        cursor = response.cursor
        sequences += [frame.sequence for frame in response.frames]
        await asyncio.sleep(0.5)
    return len(sequences) / (1 + np.ptp(sequences)) if sequences else 0


async def measure_fleet(recording: Recording, directory: Path, options: argparse.Namespace) -> dict[str, Any]:
    room = ControlRoom(directory, {"feed": {"port": next(generate_free_ports())}})
    device_ids, is_busy = (
        [f"camera-{index:05}" for index in range(options.cameras)],
        choose_busy_cameras(options.cameras),
    )
    shares = ((np.arange(options.edges) + 1.0) ** -DISTRICT_SKEW).cumsum()
    districts = np.split(np.arange(options.cameras), (shares[:-1] / shares[-1] * options.cameras).astype(int))
    districts = [
        part for members in districts for part in np.array_split(members, 1 + len(members) // MAX_PROCESS_CAMERA_COUNT)
    ]
    context = multiprocessing.get_context("spawn")
    barrier, results, edges = context.Barrier(len(districts) + 1), context.Queue(), []
    duration_s, edge_configuration = (
        WARM_UP_DURATION_S + options.duration,
        room.configuration.model_copy(update={"feed": None}),
    )

    def measure_latencies(payload: bytes) -> list[float]:
        now_s = time.time()
        return [now_s - crossing["time_s"] for crossing in json.loads(payload)["crossings"]]

    async with (
        serve_broker(room, directory),
        room.run_servers(),
        subscribe_to_topic(room, "dpsplit/crossings/+", decode_payload=measure_latencies) as (_, messages),
    ):
        async with open_operator_client(room.operator) as client:
            plan = build_default_plan(room.configuration)
            await client.enroll_devices({name: Enrollment(secrets.token_bytes(32), plan) for name in device_ids})
        start_s = time.monotonic()
        await apply_layouts(room.operator, dict.fromkeys(device_ids, LAYOUT))
        metrics: dict[str, Any] = {"import_lines_s": round(time.monotonic() - start_s, 1)}
        await room.kill_server()
        await asyncio.to_thread(
            fill_history, database.get_database_path(room.configuration), recording.spec.class_names
        )
        await room.start_server()
        for index, members in enumerate(districts):
            name = room.build_runtime(Role.EDGE, f"edge-{index}").name
            district = recording, [device_ids[member] for member in members], is_busy[members]
            edges.append(
                context.Process(
                    target=run_edge,
                    args=(edge_configuration, name, district, duration_s, barrier, results),
                    daemon=True,
                )
            )
        await asyncio.gather(*(asyncio.to_thread(edge.start) for edge in edges))
        await asyncio.sleep(DRAIN_DURATION_S)  # the edges fetch the layouts
        await asyncio.to_thread(barrier.wait)
        await asyncio.sleep(WARM_UP_DURATION_S)
        service = psutil.Process(room.launcher.processes[Role.FEED, "feed"].process_id)
        start_s, start_cpu_s, start_bytes = (
            time.monotonic(),
            sum(service.cpu_times()[:2]),
            service.io_counters().write_bytes,
        )
        watches = (watch_camera(room, device_id, options.duration) for device_id in device_ids[-options.watched :])
        query_durations, *watched_fractions = await asyncio.gather(measure_queries(room, device_ids), *watches)
        metrics |= query_durations | {"min_watched_frame_fraction": min(watched_fractions)}
        elapsed_s = time.monotonic() - start_s
        metrics["service_cores"] = round((sum(service.cpu_times()[:2]) - start_cpu_s) / elapsed_s, 2)
        metrics["service_memory_mb"] = service.memory_info().rss // 10**6
        metrics["service_written_mb_per_s"] = round(
            (service.io_counters().write_bytes - start_bytes) / elapsed_s / 1e6, 1
        )
        metrics["load_average"] = round(os.getloadavg()[0])
        metrics["worst_district_delay_p99_s"] = round(max([await asyncio.to_thread(results.get) for _ in edges]), 2)
        await asyncio.sleep(DRAIN_DURATION_S)
        samples = [
            item for family in text_string_to_metric_families(await room.fetch_metrics()) for item in family.samples
        ]
        for edge in edges:
            edge.kill()
    latencies_s = np.concatenate(messages)
    return metrics | {
        "offered_frames": round(duration_s * FPS) * options.cameras,
        "tracked_frames": sum(int(item.value) for item in samples if item.name == "dpsplit_feed_frames_total"),
        "stored_crossings": sum(int(item.value) for item in samples if item.name == "dpsplit_feed_crossings_total"),
        "published_crossings": len(latencies_s),
        "crossing_latency_s": dict(
            zip(("p50", "p99", "max"), np.quantile(latencies_s, [0.5, 0.99, 1]).round(2), strict=True)
        ),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="as for feed_accuracy.py")
    parser.add_argument("--cameras", type=int, default=40_000, help="0 measures only one worker")
    parser.add_argument("--edges", type=int, default=24)
    parser.add_argument("--watched", type=int, default=128, help="cameras of one district with an open live view")
    parser.add_argument("--duration", type=float, default=60, help="seconds")
    options = parser.parse_args()
    detector = SplitDetector(load_graphs(), load_packaged_model(DEFAULT_PROFILE_NAME))
    recording = Recording(detector, options.data_directory)
    traffic = {"uneven": choose_busy_cameras(600), "all_busy": np.ones(600, np.bool_)}
    metrics = {name: measure_worker(detector, recording, is_busy) for name, is_busy in traffic.items()}
    if options.cameras:
        with tempfile.TemporaryDirectory() as directory:
            metrics["fleet"] = uvloop.run(measure_fleet(recording, Path(directory), options))
    print(json.dumps(metrics))


if __name__ == "__main__":
    main()
