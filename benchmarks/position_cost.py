"""Counts by map cell for a month of 1,000 buses: `python -m benchmarks.position_cost --data-directory DIR`.

Buses drive loops through a city for 19 hours a day, with stops. Routes and sightings are uneven, and some fixes are
absent. Every sighting has a true position, so the result is checked for its total, and compared cell by cell. The
first run creates the deployment and the CSV file in DIR, and later runs reuse them.
"""

import argparse
import asyncio
import json
import os
import secrets
import time
from pathlib import Path
from typing import Any

from dpsplit.configuration.deployment import load_configuration
from dpsplit.counts.feed import count_records, database
from dpsplit.counts.feed.count_writer import CountWriter
from dpsplit.counts.feed.hourly.engine import quote_text
from dpsplit.counts.queries.api.server import run_api
from dpsplit.counts.queries.positions.map_cells import Grid
from dpsplit.launcher.processes import Launcher
from dpsplit.launcher.roles import ServerProgram
from dpsplit.protocol import count_messages
from dpsplit.protocol.identity import Role
from dpsplit.scenes.sprites import CLASS_NAMES
from dpsplit.transport.runtime import Runtime

import aiohttp
import duckdb
import numpy as np
import psutil
import uvloop
from benchmarks.count_queries import enroll_fleet
from tests.support.command import run_command_async
from tests.support.control_room import DEFAULT_ROLES, ControlRoom, run_in_background
from tests.support.deployment import wait_until

ROUTE_COUNT = 80
SERVICE_HOURS = range(5, 24)
FIX_INTERVAL_S = 30
CRUISING_SPEED_M_PER_S = 8.5  # with the stops, about 20 km/h
SIZES_M = (100, 250, 500, 1000)
TRUTH_FILE_NAME = "truth.json"
NAMES = count_messages.ShapeNames((), (), has_events=True)


def drive_day(route: int, generator: np.random.Generator) -> tuple[np.ndarray, np.ndarray]:
    """Return a bus's meters north and east of the center, in each second of its service."""
    west, south, width, height = np.random.default_rng(route).uniform([-9e3, -9e3, 2e3, 2e3], [0, 0, 9e3, 9e3])
    is_moving = (generator.random(180 * len(SERVICE_HOURS)) < 0.65).repeat(20)
    corners_m = np.cumsum([0, width, height, width, height])
    distances_m = (generator.uniform(0, 1e5) + CRUISING_SPEED_M_PER_S * is_moving.cumsum()) % corners_m[-1]
    north_m = south + np.interp(distances_m, corners_m, [0, 0, height, height, 0])
    return north_m, west + np.interp(distances_m, corners_m, [0, width, width, 0, 0])


def convert_to_degrees(north_m: np.ndarray, east_m: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    return 52.5 + north_m / 111_195, 13.4 + east_m / 67_690


def build_hours(day: int, class_set_id: int, seconds: np.ndarray, generator: np.random.Generator) -> list[bytes]:
    """Return the stored hours of one camera, which has seen a cyclist in each of `seconds`."""
    series = [count_messages.get_event_series(count_messages.TRACK_EVENT, index) for index in range(len(CLASS_NAMES))]
    records = np.zeros((len(SERVICE_HOURS), 1 + len(series), 60), count_records.RECORD_DTYPE)
    records["class_set_id"] = class_set_id
    records["series"] = np.array([count_messages.OBSERVATION_SERIES, *series])[:, None]
    records["minute"] = 1440 * day + 60 * np.array(SERVICE_HOURS)[:, None, None] + np.arange(60)
    records["total"] = generator.poisson(4, records.shape)
    records["total"][:, 0] = 900
    records["peak"][:, 0] = 2**60 - 1
    cyclist_counts = np.bincount(seconds // 60, minlength=60 * len(SERVICE_HOURS)).reshape(-1, 60)
    records["total"][:, 1 + CLASS_NAMES.index("cyclist")] = cyclist_counts
    return [count_records.compress_records(hour[hour["total"] > 0]) for hour in records]


def write_bus(connection: Any, index: int, days: range, truth: dict[int, dict[int, int]]) -> dict[str, np.ndarray]:
    """Store one bus's counts, add its cyclists to `truth`, and return the columns of its fixes."""
    generator = np.random.default_rng([1, index])
    writer, class_set_id = CountWriter(connection), count_records.compute_class_set_id(CLASS_NAMES)
    writer.add_class_set(class_set_id, tuple(CLASS_NAMES))
    writer.add_layout(layout_id := count_records.compute_layout_id(f"bus-{index}", NAMES), f"bus-{index}", NAMES)
    north_m, east_m = drive_day(int(ROUTE_COUNT * generator.random() ** 2), generator)
    # Cyclists are more frequent near the center, and ten times so on every seventh stretch of 300 m.
    is_busy = (north_m // 300 * 3 + east_m // 300) % 7 == 0
    rates_per_s = 0.02 * np.exp(-np.hypot(north_m, east_m) / 6000) * np.where(is_busy, 10, 1)
    fixes, sightings = [], []
    for day in days:
        sightings.append(np.flatnonzero(generator.random(len(north_m)) < rates_per_s))
        contents = build_hours(day, class_set_id, sightings[-1], generator)
        rows = [(24 * day + hour, layout_id, content) for hour, content in zip(SERVICE_HOURS, contents, strict=True)]
        connection.executemany("INSERT INTO archived_counts VALUES (?, ?, ?)", rows)
        seconds = np.arange(generator.integers(FIX_INTERVAL_S), len(north_m), FIX_INTERVAL_S)
        seconds = seconds[(generator.random(len(north_m) // 600) > 0.02)[seconds // 600]]  # outages of ten minutes
        errors_m = generator.normal(0, 8, (2, len(seconds)))
        position = convert_to_degrees(north_m[seconds] + errors_m[0], east_m[seconds] + errors_m[1])
        fixes.append([86400 * day + 3600 * SERVICE_HOURS.start + seconds, *np.round(position, 6)])
    seconds = np.concatenate(sightings)
    for size_m, cell_counts in truth.items():
        cells = Grid(size_m).find_cells(*convert_to_degrees(north_m[seconds], east_m[seconds]))
        for cell, count in np.transpose(np.unique(cells, return_counts=True)).tolist():
            cell_counts[cell] = cell_counts.get(cell, 0) + count
    times_s, latitudes, longitudes = np.concatenate(fixes, 1)
    return {"bus": np.full(len(times_s), index), "time_s": times_s, "latitude": latitudes, "longitude": longitudes}


async def create_deployment(directory: Path, bus_count: int, day_count: int) -> None:
    room, end_day = ControlRoom(directory / "deployment"), int(time.time()) // 86400
    lines = (f"bus-{index},V-{index}\n" for index in range(bus_count))
    (directory / "labels.csv").write_text("device_id,vehicle\n" + "".join(lines))
    async with room.run_servers():
        await enroll_fleet(room, [f"bus-{index}" for index in range(bus_count)])
        await room.run_command("labels", "import", directory / "labels.csv")
    truth: dict[int, dict[int, int]] = {size_m: {} for size_m in SIZES_M}
    path = room.configuration.get_data_directory(Role.FEED, "feed") / database.FILE_NAME
    with database.open_writer(path) as connection, database.run_transaction(connection), duckdb.connect() as table:
        table.execute("CREATE TABLE fixes (bus INTEGER, time_s BIGINT, latitude DOUBLE, longitude DOUBLE)")
        for index in range(bus_count):
            table.register("part", write_bus(connection, index, range(end_day - day_count, end_day), truth))
            table.execute("INSERT INTO fixes SELECT * FROM part")
        table.execute(f"""
            COPY (SELECT 'V-' || bus AS vehicle_id, make_timestamp(time_s * 1000000) AS timestamp, latitude, longitude
            FROM fixes ORDER BY time_s) TO {quote_text(str(directory / "positions.csv"))}
        """)
    cells = {
        size_m: {Grid(size_m).describe_cell(cell)[0]: count for cell, count in cell_counts.items()}
        for size_m, cell_counts in truth.items()
    }
    (directory / TRUTH_FILE_NAME).write_text(json.dumps({"end_day": end_day, "day_count": day_count, "cells": cells}))


def compare_cells(document: dict[str, Any], true_counts: dict[str, int]) -> dict[str, float]:
    """The misplaced fraction is the part of the placed count that would have to move to another cell."""
    rows = [item["properties"] for item in document["features"] if item["properties"]["class_name"] == "cyclist"]
    counts, true_total = {row["cell"]: row["count"] or 0 for row in rows}, sum(true_counts.values())
    assert abs(sum(counts.values()) - true_total) <= 0.005 * len(rows), "the cells do not add up to the counts"
    placed_total = true_total - counts.pop(None, 0)
    errors = [
        counts.get(cell, 0) / placed_total - true_counts.get(cell, 0) / true_total for cell in counts | true_counts
    ]
    return {
        "cell_count": len(counts),
        "unplaced_fraction": round(1 - placed_total / true_total, 4),
        "misplaced_fraction": round(sum(map(abs, errors)) / 2, 4),
    }


async def measure_queries(directory: Path, sizes_m: list[int]) -> dict[str, Any]:
    deployment, truth = directory / "deployment", json.loads((directory / TRUTH_FILE_NAME).read_text())
    start_s, path = time.monotonic(), directory / "positions.csv"
    summary = await run_command_async(deployment, "positions", "import", path, "--time-zone", "UTC", "--json")
    metrics: dict[str, Any] = {
        "import_s": round(time.monotonic() - start_s, 1),
        "position_count": summary["position_count"],
        "csv_mb": path.stat().st_size // 10**6,
        "stored_mb": sum(item.stat().st_size for item in (deployment / "data" / "positions").iterdir()) // 10**6,
    }
    configuration, urls = load_configuration(deployment), list[str]()
    runtime = Runtime(configuration, Role.MONITOR, "monitor")
    api = run_api(runtime, host="127.0.0.1", port=0, tls_context=None, on_ready=urls.append)
    end_s = 86400 * truth["end_day"]
    period = {"since": end_s - 86400 * truth["day_count"], "until": end_s}
    async with Launcher(ServerProgram, [str(deployment)], deployment / "logs") as launcher:
        await launcher.start_servers(configuration, lambda role, _: role in DEFAULT_ROLES)
        service = psutil.Process(launcher.processes[Role.FEED, "feed"].process_id)
        for size_m in sizes_m:
            start_s, start_cpu_s, path = time.monotonic(), sum(service.cpu_times()[:4]), directory / "cells.geojson"
            options = [f"--{name}={value}" for name, value in period.items()]
            await run_command_async(deployment, "counts", *options, "--cell-size", size_m, "--geojson", path)
            metrics[f"command_{size_m}_m"] = {
                "duration_s": round(time.monotonic() - start_s, 1),
                "service_cpu_s": round(sum(service.cpu_times()[:4]) - start_cpu_s, 1),
            } | compare_cells(json.loads(path.read_text()), truth["cells"][str(size_m)])
        token = await run_command_async(deployment, "tokens", "create", secrets.token_hex(4), "--json")
        headers = {"Authorization": f"Bearer {token['token']}"}
        async with run_in_background(api), aiohttp.ClientSession(headers=headers) as session:
            url = (await wait_until(lambda: urls))[0].replace("openapi.json", "cells.geojson")
            for name, parameters in ("api_day", period | {"since": end_s - 86400}), ("api", period):
                start_s = time.monotonic()
                async with session.get(url, params=parameters) as response:
                    assert response.ok, await response.text()
                    document = await response.json(content_type=None)
                metrics[f"{name}_s"] = round(time.monotonic() - start_s, 1)
            compare_cells(document, truth["cells"]["500"])
    return metrics


async def run_benchmark(options: argparse.Namespace) -> dict[str, Any]:
    directory = options.data_directory.resolve()
    if not (directory / TRUTH_FILE_NAME).exists():
        await asyncio.to_thread(directory.mkdir, parents=True, exist_ok=True)
        await create_deployment(directory, options.buses, options.days)
    return {"core_count": len(os.sched_getaffinity(0))} | await measure_queries(directory, options.sizes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, required=True, help="It takes about 6 GB.")
    parser.add_argument("--buses", type=int, default=1000)
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--sizes", type=int, nargs="+", choices=SIZES_M, default=list(SIZES_M), help="in meters")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    print(json.dumps(uvloop.run(run_benchmark(options)), indent=None if options.json else 1))


if __name__ == "__main__":
    main()
