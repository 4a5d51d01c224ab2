"""A daily backup, and the rebuild of a lost disk from a peer: `python -m benchmarks.feed_rebuild`.

The last `--hours` have every camera. The rest of `--days` has the coverage of 24 edges and one camera, since a fleet's
90 days take 110 GB. At the end, the rebuilt service's answer for a sample of cameras must equal what was stored.
With `--crossings-per-s`, the edges of `feed_cost.py` report for all cameras during the rebuild.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from dpsplit.common.errors import UnavailableError
from dpsplit.configuration.deployment import load_configuration
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.counts.feed import count_records, database
from dpsplit.counts.feed.count_writer import CountWriter
from dpsplit.counts.queries.cameras import apply_layouts
from dpsplit.launcher.initialization import build_deployment_table
from dpsplit.protocol import count_messages
from dpsplit.protocol.control_room_messages import QUERY_COUNTS, CountsRequest
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.feed_observer import LAYOUT

import numpy as np
import uvloop
from benchmarks.count_queries import enroll_fleet
from benchmarks.feed_cost import NAMES_BY_VERSION, SHAPE_NAMES, SKEW, build_districts, group_districts, run_edges
from tests.support.control_room import ControlRoom, poll_until

EDGE_COUNT = 24
CROSSINGS_PER_CAMERA_MINUTE = 10.5
EDGE_PROCESS_COUNT = 2
SAMPLE_CAMERA_COUNT = 20
CLASS_NAMES = NAMES_BY_VERSION[1]
LINE_SERIES = [count_messages.get_line_series(*item) for item in np.ndindex(2, len(CLASS_NAMES), 2)]
ZONE_SERIES = [count_messages.get_zone_series(0, index) for index in range(len(CLASS_NAMES))]


def write_hours(path: Path, device_ids: list[str], hours: range) -> np.ndarray:
    """Store closed hours, and return each camera's crossings."""
    generator, series = np.random.default_rng(hours[0]), np.array([0, *LINE_SERIES, *ZONE_SERIES])
    rates = (np.arange(len(device_ids)) + 1.0) ** -SKEW
    rates = np.minimum(rates * CROSSINGS_PER_CAMERA_MINUTE / rates.mean(), 600) / len(LINE_SERIES)
    layout_ids = [count_records.compute_layout_id(device_id, SHAPE_NAMES) for device_id in device_ids]
    totals, records = np.zeros(len(device_ids), np.int64), np.zeros(60 * len(series), count_records.RECORD_DTYPE)
    records["series"], records["class_set_id"] = series.repeat(60), count_records.compute_class_set_id(CLASS_NAMES)
    is_line = np.isin(records["series"], LINE_SERIES)
    with database.open_writer(path) as connection, database.run_transaction(connection):
        writer = CountWriter(connection)
        writer.add_class_set(int(records["class_set_id"][0]), CLASS_NAMES)
        writer.set_current_layouts(dict.fromkeys(device_ids, SHAPE_NAMES))
        for hour in hours:
            records["minute"] = 60 * hour + np.arange(len(records)) % 60
            for index in np.argsort(layout_ids).tolist():
                counts = generator.poisson(rates[index], len(records))
                records["total"] = np.where(is_line, counts, 37 * counts)
                records["peak"] = np.where(is_line, 0, counts)
                records["total"][:60], records["peak"][:60] = 300, 2**60 - 1
                content = count_records.compress_records(records.compress(records["total"] > 0))
                connection.execute("INSERT INTO archived_counts VALUES (?, ?, ?)", [hour, layout_ids[index], content])
                totals[index] += counts[is_line].sum()
            for edge_index in range(EDGE_COUNT):
                writer.add_coverage(hour, f"edge-{edge_index}", edge_index + 1, stored_count=3600)
        connection.execute("REPLACE INTO runs VALUES ('edge-0', 1, 1, 0)")
    return totals


async def wait_for_answer(room: ControlRoom, service: Endpoint, request: CountsRequest) -> int:
    while True:
        with contextlib.suppress(UnavailableError):
            response = await room.monitor.client.call_method(service, QUERY_COUNTS, request, timeout_s=60)
            return sum(int(item.values[0] or 0) for item in response.series if item.kind == "line")
        await asyncio.sleep(0.2)


@contextlib.asynccontextmanager
async def run_load(room: ControlRoom, device_ids: list[str], crossings_per_s: float) -> AsyncIterator[None]:
    """Enter the block once the first service has crossings."""
    await apply_layouts(room.operator, dict.fromkeys(device_ids, LAYOUT))
    context = multiprocessing.get_context("spawn")
    districts = build_districts(device_ids, EDGE_COUNT, crossings_per_s)
    arguments = device_ids, 0, context.Barrier(EDGE_PROCESS_COUNT + 1), context.Queue(), context.Queue()
    processes = [
        context.Process(target=run_edges, args=(room.configuration, group, *arguments), daemon=True)
        for group in group_districts(districts, EDGE_PROCESS_COUNT)
    ]
    try:
        await asyncio.gather(*(asyncio.to_thread(process.start) for process in processes))
        request = CountsRequest([int(time.time() // 60), 2**30], districts["edge-0"].device_ids[0])
        await poll_until(lambda: wait_for_answer(room, room.configuration.feed_services[0], request), timeout_s=300)
        yield
    finally:
        for process in processes:
            process.kill()


async def measure_copies(directory: Path, options: argparse.Namespace) -> dict[str, Any]:
    edges = build_deployment_table(edge_count=EDGE_COUNT)["edges"]
    room = ControlRoom(directory, {"edges": edges})
    path, device_ids = (
        directory / "data/feed/feed" / database.FILE_NAME,
        [f"c{index}" for index in range(options.cameras)],
    )
    end_hour = int(time.time() // 3600) - 2 - options.age_hours
    hours, oldest_hour = range(end_hour - options.hours, end_hour), int(time.time() // 3600) - 24 * options.days + 2
    sample_indexes, metrics = range(1, options.cameras, options.cameras // SAMPLE_CAMERA_COUNT), {}
    write_hours(path, device_ids[:1], range(oldest_hour, hours[0]))
    async with room.run_servers((Role.STORE, Role.ACCOUNTANT, Role.COORDINATOR)), contextlib.AsyncExitStack() as stack:
        await room.start_server()
        await room.run_command("backup", "base")
        await room.kill_server()
        totals = await asyncio.to_thread(write_hours, path, device_ids, hours)
        await room.start_server()
        await enroll_fleet(room, device_ids)
        start_s = time.monotonic()
        result = await room.run_command("backup", "daily", "--base", "base", "--json")
        metrics |= {"backup_s": round(time.monotonic() - start_s, 1), "backup_mb": result["size_bytes"] // 10**6}
        await room.run_command("feed", "init", "--name", "second")
        room.configuration = load_configuration(directory)
        if options.crossings_per_s:
            await room.kill_server()  # so that it reads its peer's address
            await room.start_server()
            await stack.enter_async_context(run_load(room, device_ids, options.crossings_per_s))
        second = room.configuration.feed_services[1]
        await room.start_server(name="second")
        start_s = time.monotonic()
        for name, start_hour in ("newest_hour_s", hours[-1]), ("full_hours_s", hours[0]), ("all_hours_s", oldest_hour):
            await wait_for_answer(room, second, CountsRequest([60 * start_hour, 60 * end_hour], device_ids[1]))
            metrics[name] = round(time.monotonic() - start_s, 1)
        metrics["rebuild_s_per_full_hour"] = round(metrics["full_hours_s"] / len(hours), 2)
        requests = [CountsRequest([60 * hours[0], 60 * end_hour], device_ids[index]) for index in sample_indexes]
        counts = [await wait_for_answer(room, second, request) for request in requests]
    return metrics | {"wrong_camera_count": int((totals[sample_indexes] != counts).sum())}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cameras", type=int, default=40_000)
    parser.add_argument("--hours", type=int, default=24, help="that have every camera")
    parser.add_argument("--age-hours", type=int, default=0, help="of the newest; from 25 on, no snapshot has them")
    parser.add_argument("--days", type=int, default=90)
    parser.add_argument("--crossings-per-s", type=float, default=7000, help="0 runs no edge")
    parser.add_argument("--json", action="store_true", help="the output is always JSON")
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(metrics := uvloop.run(measure_copies(Path(directory), parser.parse_args()))))
    raise SystemExit(metrics["wrong_camera_count"] > 0)


if __name__ == "__main__":
    main()
