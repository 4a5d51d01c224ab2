"""The feed service at full size: `python -m benchmarks.feed_cost`, with Mosquitto installed.

Synthetic workers hand crossings and summaries to the edges' real reporting code. Districts and the cameras' rates of
crossings follow power laws, and every camera has two lines and a zone. Each camera changes its session once a minute.
The edges begin with a backlog on their disks. The service starts under the full load, drains the backlog, and then
answers queries. At the end, every camera's stored count must equal what its worker produced.
"""

import argparse
import asyncio
import contextlib
import functools
import gc
import itertools
import json
import multiprocessing
import os
import random
import secrets
import shutil
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from dpsplit.common.errors import UnavailableError
from dpsplit.common.tasks import run_concurrently
from dpsplit.configuration.deployment import load_configuration
from dpsplit.configuration.endpoints import get_partition
from dpsplit.counts.clients.feed_client import call_any_service
from dpsplit.counts.clients.sum_client import fetch_group_sums
from dpsplit.counts.feed import count_records, database
from dpsplit.counts.feed.count_writer import CountWriter
from dpsplit.counts.feed.hourly.files import FileKey, list_shards
from dpsplit.counts.feed.hourly.writer import write_files
from dpsplit.counts.feed.layout_supply import MAX_BROADCAST_CAMERA_COUNT
from dpsplit.counts.queries.cameras import apply_layouts
from dpsplit.counts.reporting.exchange import (
    OCCUPANCY_DTYPE,
    STREAM_SUMMARY_DTYPE,
    Crossing,
    FeedCommand,
    FeedOutput,
    Summaries,
)
from dpsplit.counts.reporting.layout_copy import LayoutCopy
from dpsplit.counts.reporting.report_builder import ReportBuilder
from dpsplit.counts.reporting.report_log import ReportLog
from dpsplit.launcher.initialization import build_deployment_table
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.launcher.roles import raise_open_file_limit
from dpsplit.protocol import count_messages
from dpsplit.protocol.camera_layout import CameraLayout, Line
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.control_room_messages import (
    GET_LAYOUTS,
    LIST_CAMERAS,
    QUERY_COUNTS,
    CamerasRequest,
    CountsRequest,
    LayoutsRequest,
)
from dpsplit.protocol.feed_messages import LIVENESS_INTERVAL_S, StreamLiveness
from dpsplit.protocol.identity import Role
from dpsplit.protocol.partitions import Partition
from dpsplit.protocol.sum_messages import SumsRequest
from dpsplit.scenes.sprites import CLASS_NAMES
from dpsplit.tools.simulation.feed_observer import LAYOUT
from dpsplit.transport.rpc_client import retry_unavailable
from dpsplit.transport.runtime import Runtime

import numpy as np
import psutil
import uvloop
from benchmarks.count_queries import enroll_fleet
from tests.support.broker import serve_broker, subscribe_to_topic
from tests.support.control_room import DEFAULT_ROLES, ControlRoom, poll_until, run_edge_feed

FPS = 15
SKEW = 0.5
EDGE_GC_THRESHOLD = 50_000  # as in an edge's control process
PARTITION_CAMERA_COUNT = 50_000
BURST_INTERVAL_S = 6
LINE_CHANGE_COUNT = 5
MAX_FINAL_QUERY_COUNT = 5
MAX_CAMERA_CROSSINGS_PER_S = 10
SESSION_DURATION_S = 60
TAKEOVER_DURATION_S = 6
MONTH_HOUR_COUNT = 720
MONTH_CAMERA_COUNT = 10
SHAPE_NAMES = count_messages.get_shape_names(LAYOUT)
STORED_LAYOUT = encode_message(decode_message(encode_message(LAYOUT), CameraLayout))  # with floats only
NAMES_BY_VERSION = {1: tuple(CLASS_NAMES)}


class District:
    """Stands in for an edge's workers. `totals` has each camera's crossings so far."""

    def __init__(self, device_ids: list[str], rates_per_s: np.ndarray) -> None:
        self.device_ids, self.totals = device_ids, np.zeros(len(device_ids), np.int64)
        self._rates_per_s, self._generator = rates_per_s, np.random.default_rng()
        self._first_stream_ids = np.array([count_messages.create_stream_id(0) for _ in device_ids])
        self._phases_s = self._generator.integers(SESSION_DURATION_S, size=len(device_ids))
        self._layout_ids: dict[str, int] = {}
        self._second = self._first_second = 0
        self.is_counting = True
        self.line_times: Any = None  # a queue that gets the time at which a changed line of this district arrives
        self._own_ids, self._unannounced_ids = set(device_ids), device_ids

    def _find_sessions(self, second: int) -> tuple[np.ndarray, np.ndarray]:
        """Return the epoch of each camera's session, and its age in seconds."""
        return np.divmod(second % 10**7 + self._phases_s, SESSION_DURATION_S)

    def build_second(self, second: int, incarnation: int, layout_id: int) -> tuple[list[Crossing], Summaries]:
        counts, minute, sequence = self._generator.poisson(self._rates_per_s), second // 60, second % 10**7 * FPS
        self.totals += counts
        indexes = np.arange(len(counts)).repeat(counts)
        values = self._generator.integers((FPS, 2, len(CLASS_NAMES), 2, 5000), size=(len(indexes), 5)).tolist()
        epochs, ages_s = self._find_sessions(second)
        streams = list(zip(epochs.tolist(), (self._first_stream_ids + epochs).tolist(), strict=True))
        first_sequences = (sequence - np.minimum(20, FPS * ages_s)).tolist()
        crossings = [
            Crossing(
                *(self.device_ids[index], incarnation, *streams[index], layout_id, minute, 1),
                *(second + offset / FPS, first_sequences[index], sequence + offset, *rest),
            )
            for index, (offset, *rest) in zip(indexes.tolist(), values, strict=True)
        ]
        rows = np.zeros(len(counts), STREAM_SUMMARY_DTYPE)
        for name, column in {
            "incarnation": incarnation,
            "session_epoch": epochs,
            "stream_id": self._first_stream_ids + epochs,
            "layout_id": layout_id,
            "minute": minute,
            "model_version": 1,
            "time_s": second + 1,
            "duration_s": 1,
            "frame_count": FPS,
            "observed_seconds": 1 << second % 60,
            "observed_frame_count": 5,
            "occupancy_count": counts > 0,
            "is_takeover": ages_s < TAKEOVER_DURATION_S,
        }.items():
            rows[name] = column
        occupancies = np.zeros(np.count_nonzero(counts), OCCUPANCY_DTYPE)
        occupancies["max_count"] = counts[counts > 0]
        occupancies["total_count"] = 5 * occupancies["max_count"]
        occupancies["class_index"] = (second + occupancies["max_count"]) % 3
        return crossings, Summaries(self.device_ids, bytearray(rows.data), bytearray(occupancies.data))

    def write_backlog(
        self, directory: Path, end_minute: int, minute_count: int, layout_buckets: dict[int, bytes]
    ) -> None:
        """One minute of reports is repeated, with later minutes and sequences."""
        builder, reports = ReportBuilder({1: SHAPE_NAMES}), []
        for second in range(60 * (end_minute - minute_count), 60 * (end_minute - minute_count + 1)):
            crossings, summaries = self.build_second(second, 1, 1)
            for crossing in crossings:
                builder.add_crossing(crossing, NAMES_BY_VERSION)
            builder.add_summaries(summaries, NAMES_BY_VERSION)
            reports.append(builder.take_report())
        self.totals *= minute_count
        run_id = secrets.randbits(52)
        with contextlib.closing(ReportLog(directory)) as log:
            log.write_changes([], b"", layout_buckets)
            for index in range(minute_count):
                contents = enumerate(map(count_messages.compress_report, reports), 1 + 60 * index)
                log.write_changes([count_messages.NumberedReport(run_id, *item) for item in contents], b"", {})
                for report in reports:
                    for name in ("minute", "session_epoch", "stream_id"):
                        report.streams[name] += 1
                    for array, last_name in ((report.streams, "last_sequence"), (report.crossings, "sequence")):
                        array["first_sequence"] += 60 * FPS
                        array[last_name] += 60 * FPS

    async def exchange(self, command: FeedCommand) -> list[bytes]:
        for item in command.layouts:
            is_own = item.layout_id and item.device_id in self._own_ids
            if is_own and self._layout_ids.setdefault(item.device_id, item.layout_id) != item.layout_id:
                self.line_times.put(time.monotonic())
        new_ids, self._unannounced_ids = self._unannounced_ids, []
        output, now = (
            FeedOutput(new_ids, NAMES_BY_VERSION, [], Summaries(), [], [], []),
            int(time.monotonic() + command.clock_offset_s),
        )
        if self.is_counting and (self._first_second or len(self._layout_ids) == len(self.device_ids)):
            self._first_second, self._second = self._first_second or now, self._second or now
            for second in range(self._second, now):  # the schedule is fixed, however late this call is
                crossings, summaries = self.build_second(second, 2, self._layout_ids[self.device_ids[0]])
                output.crossings += crossings
                output.summaries.extend(summaries)
                state = second + 1, second + 1, FPS, 1, "clear", "", False, 4 / 3, FPS
                streams = list(zip(self.device_ids, summaries.rows["stream_id"].tolist(), strict=True))
                if (second - self._first_second) % LIVENESS_INTERVAL_S:  # a new session's first liveness leaves at once
                    streams = [streams[index] for index in (self._find_sessions(second)[1] == 0).nonzero()[0]]
                output.liveness += [StreamLiveness(*stream, *state) for stream in streams]
            self._second = max(now, self._second)
        return [encode_message(output)]


def run_edges(
    configuration: Any,
    districts: dict[str, District],
    all_device_ids: list[str],
    backlog_minutes: int,
    barrier: Any,
    results: Any,
    line_times: Any,
) -> None:
    """The barrier is passed when the backlogs are written, and when the load ends."""
    sys.setswitchinterval(0.0005)  # each edge's thread would otherwise wait for all others of its process
    gc.set_threshold(EDGE_GC_THRESHOLD * len(districts))
    # An edge that starts polls every other one, which the many edges of one process could not all do at once.
    runtimes = {
        edge.name: Runtime(configuration.model_copy(update={"edges": (edge,)}), Role.EDGE, edge.name)
        for edge in configuration.edges
        if edge.name in districts
    }
    for name, district in districts.items():
        district.line_times = line_times
        if backlog_minutes:
            device_ids = all_device_ids if len(all_device_ids) <= MAX_BROADCAST_CAMERA_COUNT else district.device_ids
            buckets = LayoutCopy().update_layouts(dict.fromkeys(device_ids, STORED_LAYOUT))
            district.write_backlog(runtimes[name].data_directory, int(time.time() // 60), backlog_minutes, buckets)

    async def end_load() -> None:
        await asyncio.sleep(1)
        for _ in range(2):
            await asyncio.to_thread(barrier.wait)
        for district in districts.values():
            district.is_counting = False
        results.put(
            {
                name: total
                for item in districts.values()
                for name, total in zip(item.device_ids, item.totals.tolist(), strict=True)
            }
        )

    uvloop.run(
        run_concurrently(end_load(), *(run_edge_feed(runtimes[name], districts[name].exchange) for name in districts))
    )


def fill_history(path: Path, device_ids: list[str], partition: Partition, hour_count: int) -> None:
    """Give the first cameras a month with every series in every minute, and all an hour with three series."""
    hour, generator = int(time.time() // 3600) - 2, np.random.default_rng(0)
    series = [count_messages.OBSERVATION_SERIES]
    for class_index in range(len(CLASS_NAMES)):
        series += [
            count_messages.get_line_series(line, class_index, direction) for line in (0, 1) for direction in (0, 1)
        ]
        series += [count_messages.get_zone_series(0, class_index)]

    def build_records(hour: int, series: list[int]) -> bytes:
        records = np.zeros(60 * len(series), count_records.RECORD_DTYPE)
        records["minute"], records["series"] = (
            array.ravel() for array in np.meshgrid(60 * hour + np.arange(60), series)
        )
        records["class_set_id"], records["total"] = class_set_id, generator.poisson(20, len(records))
        records["peak"] = np.where(records["series"], 3, 2**60 - 1)
        return count_records.compress_records(records)

    def write_hours(selected_ids: list[str], hours: range, series: list[int]) -> None:
        """The files of hourly sums are derived too, as they would have been in the course of the month."""
        selected_ids = list(filter(partition.has_device, selected_ids))
        with database.open_writer(path, partition) as connection, database.run_transaction(connection):
            writer = CountWriter(connection)
            writer.add_class_set(class_set_id, NAMES_BY_VERSION[1])
            writer.set_current_layouts(dict.fromkeys(selected_ids, SHAPE_NAMES))
            for device_id in selected_ids:
                layout_id = count_records.compute_layout_id(device_id, SHAPE_NAMES)
                rows = [(item, layout_id, build_records(item, series)) for item in hours]
                connection.executemany("INSERT INTO archived_counts VALUES (?, ?, ?)", rows)
            for item in hours:
                writer.add_coverage(item, "history", 1, stored_count=1)
        days = range(hours[0] // 24, hours[-1] // 24 + 1)
        write_files(
            path.parent, partition, [FileKey(*key) for key in itertools.product(days, list_shards(partition))], hours
        )

    class_set_id = count_records.compute_class_set_id(NAMES_BY_VERSION[1])
    write_hours(sorted(device_ids)[:MONTH_CAMERA_COUNT], range(hour - hour_count, hour), series)
    write_hours(device_ids, range(hour, hour + 1), series[:3])


def measure_cpu_s(processes: list[psutil.Process]) -> float:
    return sum(sum(item.cpu_times()[:4]) for process in processes for item in (process, *process.children()))


def count_written_bytes(processes: list[psutil.Process]) -> int:
    return sum(process.io_counters().write_bytes for process in processes)


def describe_durations(durations_s: list[float]) -> dict[str, float]:
    quantiles = np.quantile(durations_s, [0.5, 0.99, 1]).round(2).tolist()
    return dict(zip(("p50", "p99", "max"), quantiles, strict=True)) | {"count": len(durations_s)}


async def measure_drain(room: ControlRoom, device_ids: list[str]) -> dict[str, Any]:
    """Poll the cameras' states until the service answers for counts. States are judged from 15 s after the start."""
    start_s, ages_s, durations_s, offloading_counts = time.monotonic(), [], [], []

    async def watch_states() -> None:
        await asyncio.sleep(15)
        while True:
            called_at_s = time.monotonic()
            request = CamerasRequest(random.sample(device_ids, 200))
            response = await retry_unavailable(functools.partial(room.call_method, LIST_CAMERAS, request))
            durations_s.append(time.monotonic() - called_at_s)
            ages_s.append(max(time.time() - (camera.last_release_at_s or 0) for camera in response.cameras))
            offloading_counts.append(response.state_counts["offloading"])
            await asyncio.sleep(1)

    task = asyncio.create_task(watch_states())
    partitions = set(map(get_partition, room.configuration.feed_services))
    last_ids = {item: next(filter(item.has_device, reversed(device_ids))) for item in partitions}
    while True:
        with contextlib.suppress(UnavailableError):
            await asyncio.gather(*map(room.count_crossings, last_ids.values()))
            break
    drain_s = time.monotonic() - start_s
    while True:  # the start also reads every camera's lines
        with contextlib.suppress(UnavailableError):
            await room.call_method(GET_LAYOUTS, LayoutsRequest(list(last_ids.values())))
            break
    lines_s = time.monotonic() - start_s
    await poll_until(lambda: asyncio.sleep(0, ages_s or task.done()))
    task.cancel()
    return {
        "drain_s": round(drain_s),
        "lines_read_s": round(lines_s),
        "min_offloading_count": min(offloading_counts),
        "max_state_age_s": round(max(ages_s), 1),
        "state_query_s": describe_durations(durations_s),
    }


async def measure_queries(room: ControlRoom, device_ids: list[str], duration_s: float) -> dict[str, Any]:
    """Start queries on a fixed schedule: five a second of a page's usual kinds, and one a month long every 2 s."""
    durations_s: dict[str, list[float]] = {}

    async def time_query(name: str, method: Any, request: Any) -> None:
        start_s = time.monotonic()
        try:
            await room.call_method(method, request)
        except UnavailableError:
            name = "refused"
        durations_s.setdefault(name, []).append(time.monotonic() - start_s)

    async with asyncio.TaskGroup() as group:
        for index in range(round(5 * duration_s)):
            minute, device_id = int(time.time() // 60) + 1, random.choice(device_ids)
            queries = [
                ("hour_by_minute", QUERY_COUNTS, CountsRequest(list(range(minute - 60, minute + 1)), device_id)),
                (
                    "day_by_15_minutes",
                    QUERY_COUNTS,
                    CountsRequest(list(range(minute - 1440, minute + 1, 15)), device_id),
                ),
                ("camera", LIST_CAMERAS, CamerasRequest([device_id])),
                ("search", LIST_CAMERAS, CamerasRequest(search=f"{index % 90 + 10} offloading", limit=50)),
            ]
            month = CountsRequest(
                list(range(minute - 60 * MONTH_HOUR_COUNT, minute + 1, 15)), device_ids[index // 10 % 10]
            )
            query = ("month_by_15_minutes", QUERY_COUNTS, month) if index % 10 == 9 else random.choice(queries)
            group.create_task(time_query(*query))
            await asyncio.sleep(0.2)
    durations_s["all"] = [item for items in durations_s.values() for item in items]
    return {name: describe_durations(items) for name, items in durations_s.items()}


async def measure_bursts(room: ControlRoom, device_ids: list[str], options: argparse.Namespace) -> dict[str, Any]:
    """Query many cameras at once, with the timeout of a simulation's observer."""
    durations_s, refusals = [], []

    async def time_query(device_id: str) -> None:
        start_s, minute = time.monotonic(), int(time.time() // 60)
        try:
            request = CountsRequest(list(range(minute - 12, minute + 2)), device_id)
            await call_any_service(room.monitor, QUERY_COUNTS, request, timeout_s=3)
        except UnavailableError as error:
            refusals.append(error)
        durations_s.append(time.monotonic() - start_s)

    async with asyncio.TaskGroup() as group:
        for _ in range(int(options.duration // BURST_INTERVAL_S)):
            for device_id in device_ids[: options.burst_queries]:
                group.create_task(time_query(device_id))
            await asyncio.sleep(BURST_INTERVAL_S)
    return describe_durations(durations_s) | {"refused": len(refusals)} if durations_s else {}


async def measure_line_changes(room: ControlRoom, device_ids: list[str], line_times: Any) -> dict[str, float]:
    """Return the times from the start of a change until its edge passes it to the workers."""
    durations_s, layout = [], CameraLayout((Line("west", ((0.4, 1), (0.4, 0))), *LAYOUT.lines[1:]), LAYOUT.zones)
    for device_id in random.sample(device_ids, LINE_CHANGE_COUNT):
        start_s = time.monotonic()
        await apply_layouts(room.operator, {device_id: layout})
        durations_s.append(await asyncio.to_thread(line_times.get, timeout=120) - start_s)
        await asyncio.sleep(random.random())
    return describe_durations(durations_s)


async def count_wrong_cameras(room: ControlRoom, expected_totals: dict[str, int], start_minute: int) -> int:
    groups = {device_id: index for index, device_id in enumerate(expected_totals)}
    request = SumsRequest([start_minute, 2**30], groups, merges_shapes=True, kinds=("line",))
    sums = (await fetch_group_sums(room.monitor, request)).sums
    totals = np.bincount(np.array(sums.subjects, np.intp), sums.measures.total[:, 0], len(groups))
    return int((totals != list(expected_totals.values())).sum())


def build_districts(device_ids: list[str], edge_count: int, crossings_per_s: float) -> dict[str, District]:
    generator = np.random.default_rng()
    rates = generator.permutation((np.arange(len(device_ids)) + 1.0) ** -SKEW)
    for _ in range(10):
        rates = np.minimum(rates * crossings_per_s / rates.sum(), MAX_CAMERA_CROSSINGS_PER_S)
    shares = ((np.arange(edge_count) + 1.0) ** -SKEW).cumsum()
    groups = np.split(generator.permutation(len(device_ids)), (shares[:-1] / shares[-1] * len(device_ids)).astype(int))
    return {
        f"edge-{index}": District([device_ids[item] for item in group], rates[group])
        for index, group in enumerate(groups)
    }


def group_districts(districts: dict[str, District], count: int) -> list[dict[str, District]]:
    """Give each process about the same number of cameras. `districts` are in descending order of size."""
    groups: list[dict[str, District]] = [{} for _ in range(count)]
    for name, district in districts.items():
        min(groups, key=lambda group: sum(len(item.device_ids) for item in group.values()))[name] = district
    return groups


def list_partitions(options: argparse.Namespace) -> dict[str, str]:
    """Return the partition of each service, copy after copy."""
    count = options.partitions
    return {f"feed-{copy}-{index}": f"{index}/{count}" for copy in range(options.replicas) for index in range(count)}


def list_devices(options: argparse.Namespace) -> list[str]:
    return [f"camera-{index:05}" for index in range(options.cameras)]


async def create_deployment(directory: Path, options: argparse.Namespace) -> dict[str, Any]:
    """Enroll the cameras, draw their lines, and store their history."""
    overrides = {
        "feed": {"port": next(generate_free_ports())},
        "edges": build_deployment_table(edge_count=options.edges)["edges"],
    }
    partitions, device_ids = list_partitions(options), list_devices(options)
    room = ControlRoom(directory, overrides, service_names=list(partitions), partitions=partitions)
    with ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn")) as executor:
        paths = [directory / "data" / "feed" / name / database.FILE_NAME for name in partitions]
        arguments = (
            paths,
            [device_ids] * len(paths),
            map(get_partition, room.configuration.feed_services),
            [options.history_hours] * len(paths),
        )
        await asyncio.to_thread(list, executor.map(fill_history, *arguments))
    async with room.run_servers(DEFAULT_ROLES[:2]):
        await enroll_fleet(room, device_ids)
        await asyncio.gather(*(room.start_server(name=name) for name in partitions))
        print("enrolled", file=sys.stderr)
        start_s = time.monotonic()
        await apply_layouts(room.operator, dict.fromkeys(device_ids, LAYOUT))
        return {"import_lines_s": round(time.monotonic() - start_s, 1)}


async def measure_fleet(directory: Path, options: argparse.Namespace, metrics: dict[str, Any]) -> dict[str, Any]:
    room = ControlRoom(directory, configuration=load_configuration(directory))
    partitions, device_ids = list_partitions(options), list_devices(options)
    districts, context = (
        build_districts(device_ids, options.edges, options.crossings_per_s),
        multiprocessing.get_context("spawn"),
    )
    barrier, results, start_minute = context.Barrier(options.processes + 1), context.Queue(), int(time.time() // 60)
    line_times = context.Queue()
    configuration, data_directory = room.configuration.model_copy(update={"feed": None}), directory / "data"
    processes = [
        context.Process(
            target=run_edges,
            args=(
                configuration,
                group,
                device_ids,
                options.backlog_minutes,
                barrier,
                results,
                line_times,
            ),
            daemon=True,
        )
        for group in group_districts(districts, options.processes)
    ]

    def describe_message(payload: bytes) -> tuple[int, float]:
        """Return the number of crossings, and the age of the first, without parsing them all."""
        first = json.loads(payload[payload.index(b"[") + 1 : payload.index(b"}") + 1])
        return payload.count(b'"track_id"'), time.time() - first["time_s"]

    async with serve_broker(room, directory), room.run_servers(DEFAULT_ROLES[:2]):
        await asyncio.gather(*(asyncio.to_thread(process.start) for process in processes))
        await asyncio.to_thread(barrier.wait)
        sizes_mb = [sum(path.stat().st_size for path in item.iterdir()) / 1e6 for item in data_directory.glob("edge/*")]
        metrics["backlog_mb"] = {"all_edges": round(sum(sizes_mb)), "largest_edge": round(max(sizes_mb, default=0))}
        await asyncio.gather(*(room.start_server(name=name) for name in partitions))
        service = [
            psutil.Process(room.launcher.processes[Role.FEED, name].process_id)
            for name in list(partitions)[: options.partitions]
        ]
        metrics["drain"] = await measure_drain(room, device_ids) | {"cpu_s": round(measure_cpu_s(service))}
        print(json.dumps(metrics), file=sys.stderr)
        await asyncio.sleep(options.warm_up)
        async with subscribe_to_topic(room, "dpsplit/crossings/+", decode_payload=describe_message) as (_, messages):
            edges = [psutil.Process(process.pid) for process in processes]
            start_edge_cpu_s = measure_cpu_s(edges)
            start_s, start_cpu_s, start_io = time.monotonic(), measure_cpu_s(service), count_written_bytes(service)
            metrics["query_s"], metrics["burst_query_s"] = await asyncio.gather(
                measure_queries(room, device_ids, options.duration), measure_bursts(room, device_ids, options)
            )
            elapsed_s = time.monotonic() - start_s
            metrics["published_per_s"] = round(sum(count for count, _ in messages) / elapsed_s)
            metrics["crossing_latency_s"] = describe_durations([age_s for _, age_s in messages])
        metrics["service_cores"] = round((measure_cpu_s(service) - start_cpu_s) / elapsed_s, 2)
        metrics["service_memory_mb"] = sum(process.memory_info().rss for process in service) // 10**6
        metrics["service_written_mb_per_s"] = round((count_written_bytes(service) - start_io) / elapsed_s / 1e6, 1)
        print(json.dumps(metrics), file=sys.stderr)
        metrics["edge_cores"] = round((measure_cpu_s(edges) - start_edge_cpu_s) / elapsed_s, 1)
        metrics["line_change_s"] = await measure_line_changes(room, device_ids, line_times)
        metrics["partition_count"] = options.partitions
        metrics["load_average"] = round(os.getloadavg()[0])
        await asyncio.to_thread(barrier.wait)
        totals = {name: total for _ in processes for name, total in (await asyncio.to_thread(results.get)).items()}
        metrics["wrong_camera_counts"] = []
        for _ in range(MAX_FINAL_QUERY_COUNT):  # on a saturated machine, the edges' last reports are late
            await asyncio.sleep(3)
            start_s = time.monotonic()
            wrong_count = await count_wrong_cameras(room, totals, start_minute - options.backlog_minutes)
            metrics["wrong_camera_counts"].append(wrong_count)
            if not wrong_count:
                break
        metrics["wrong_camera_count"] = wrong_count
        metrics |= {"fleet_query_s": round(time.monotonic() - start_s, 1), "crossing_count": sum(totals.values())}
        for process in processes:
            process.kill()
    return metrics


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cameras", type=int, default=40_000)
    parser.add_argument("--edges", type=int, help="default: 24 for each 40,000 cameras")
    parser.add_argument("--processes", type=int, help="that run the edges; default: one per 25,000 cameras, at least 6")
    parser.add_argument("--crossings-per-s", type=float, default=21_000)
    parser.add_argument("--backlog-minutes", type=int, default=60, choices=range(61), metavar="0..60")
    parser.add_argument("--duration", type=float, default=120, help="seconds of queries; 0 only enrolls")
    parser.add_argument("--warm-up", type=float, default=0, help="seconds under load between the start and the queries")
    parser.add_argument("--partitions", type=int, help=f"default: one per {PARTITION_CAMERA_COUNT:,} cameras")
    parser.add_argument("--replicas", type=int, default=1, help="of each partition; the costs are those of the first")
    parser.add_argument("--burst-queries", type=int, default=0, help=f"simultaneous ones, every {BURST_INTERVAL_S} s")
    parser.add_argument("--history-hours", type=int, default=MONTH_HOUR_COUNT, help="of the first cameras")
    parser.add_argument("--data-directory", type=Path, help="keeps the enrolled fleet for runs with the same options")
    parser.add_argument("--json", action="store_true", help="the output is always JSON")
    options = parser.parse_args()
    options.edges = options.edges or 24 * max(1, options.cameras // 40_000)
    options.processes = options.processes or max(6, options.cameras // 25_000)
    raise_open_file_limit()
    options.partitions = options.partitions or 1 << ((options.cameras - 1) // PARTITION_CAMERA_COUNT).bit_length()
    with tempfile.TemporaryDirectory() as directory:
        enrolled_directory = (options.data_directory or Path(directory) / "enrolled").resolve()
        metrics = {} if enrolled_directory.exists() else uvloop.run(create_deployment(enrolled_directory, options))
        if options.duration:
            metrics = uvloop.run(
                measure_fleet(shutil.copytree(enrolled_directory, Path(directory) / "run"), options, metrics)
            )
    print(json.dumps(metrics))
    raise SystemExit(metrics.get("wrong_camera_count", 0) > 0)


if __name__ == "__main__":
    main()
