"""A planner's queries at full size: `python -m benchmarks.count_queries --data-directory DIR`.

The first run creates a deployment in DIR, and later runs reuse it. Its cameras are enrolled and labelled, and each has
two lines and a zone. Rates and districts follow power laws and a daily cycle, buses stop at night, and some time is
missing or flagged. The product's writer stores a month of hourly sums for the fleet, and a year for one shard, which
is all that a query of one of its cameras reads. The queries end with the 59 minutes of an open hour, which is their
worst case. The data ends two days ahead, so that this hour stays open, and DIR can be reused until then. Every answer
is compared with totals that the generator has kept.
"""

import argparse
import asyncio
import csv
import io
import json
import multiprocessing
import os
import secrets
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from dpsplit.administration.operator_client import Enrollment, open_operator_client
from dpsplit.configuration.deployment import load_configuration
from dpsplit.counts.feed import count_records, count_tables, database
from dpsplit.counts.feed.count_queries import MinuteReader
from dpsplit.counts.feed.count_writer import CountWriter
from dpsplit.counts.feed.hourly import engine, files
from dpsplit.counts.feed.hourly.plans import plan_minutes
from dpsplit.counts.feed.hourly.writer import FileBuilder, write_files
from dpsplit.counts.queries.api.server import run_api
from dpsplit.counts.queries.cameras import apply_layouts
from dpsplit.launcher.processes import Launcher
from dpsplit.launcher.roles import ServerProgram
from dpsplit.protocol import count_messages
from dpsplit.protocol.count_sums import OBJECT_TICKS_PER_S, Measures, SeriesKey, SeriesSums
from dpsplit.protocol.identity import Role
from dpsplit.protocol.partitions import ALL_CAMERAS
from dpsplit.scenes.sprites import CLASS_NAMES
from dpsplit.tools.simulation.feed_observer import LAYOUT
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.enrollment import build_default_plan

import aiohttp
import numpy as np
import psutil
import uvloop
from tests.support.command import run_command_async
from tests.support.control_room import DEFAULT_ROLES, ControlRoom, run_in_background
from tests.support.deployment import wait_until

SKEW = 0.5
CROSSINGS_PER_CAMERA_S = 7000 / 40_000
DISTRICT_COUNT = 24
MONTH_DAY_COUNT = 30
YEAR_DAY_COUNT = 365
YEAR_SHARD = 0
OPEN_MINUTE_COUNT = 59
SHAPE_NAMES = count_messages.get_shape_names(LAYOUT)
EXPECTED_FILE_NAME = "expected.npz"


class Fleet(NamedTuple):
    device_ids: np.ndarray
    rates_per_s: np.ndarray
    districts: np.ndarray
    is_bus: np.ndarray
    shards: np.ndarray


def build_fleet(camera_count: int) -> Fleet:
    generator = np.random.default_rng(0)
    rates = generator.permutation((np.arange(camera_count) + 1.0) ** -SKEW)
    shares = (np.arange(DISTRICT_COUNT) + 1.0) ** -SKEW
    device_ids = np.array([f"camera-{index:06d}" for index in range(camera_count)])
    return Fleet(
        device_ids,
        np.minimum(10, rates * CROSSINGS_PER_CAMERA_S / rates.mean()),
        generator.choice(DISTRICT_COUNT, camera_count, p=shares / shares.sum()),
        generator.random(camera_count) < 0.25,
        np.array([files.get_shard(name) for name in device_ids.tolist()]),
    )


def format_labels(fleet: Fleet) -> str:
    """Fixed cameras lie along streets that leave their district's centre. Buses have no position."""
    generator = np.random.default_rng(1)
    centres = generator.normal(0, 0.07, (DISTRICT_COUNT, 2))[fleet.districts]
    angles = generator.integers(9, size=len(centres)) * 2 * np.pi / 9 + fleet.districts
    offsets = generator.exponential(0.015, (len(centres), 1)) * np.stack([np.sin(angles), np.cos(angles)], 1)
    positions = (centres + offsets + generator.normal(0, 0.001, centres.shape)) * [1, 1.6] + [52.5, 13.4]
    lines = ["device_id,site,route,vehicle,district,latitude,longitude"]
    for index, (name, district, is_bus) in enumerate(zip(fleet.device_ids, fleet.districts, fleet.is_bus, strict=True)):
        cells = f",{index % 300},bus-{index},d{district},," if is_bus else f"site-{index // 4},,,d{district},"
        lines.append(f"{name},{cells}" + ("" if is_bus else "{:.5f},{:.5f}".format(*positions[index])))
    return "\n".join(lines)


def store_open_hour(path: Path, fleet: Fleet, hour: int) -> tuple[list[SeriesKey], np.ndarray]:
    """Store every camera's minutes. Return a camera's series, and each one's crossings."""
    generator = np.random.default_rng(2)
    classes = range(len(CLASS_NAMES))
    line_series = [
        count_messages.get_line_series(line, item, way) for item in classes for line in (0, 1) for way in (0, 1)
    ]
    zone_series = [count_messages.get_zone_series(0, item) for item in classes]
    event_series = [
        count_messages.get_event_series(kind, item, *shapes)
        for item in classes
        for kind, shapes in (
            (count_messages.TRACK_EVENT, ()),
            (count_messages.VISIT_EVENT, ()),
            (count_messages.MOVEMENT_EVENT, (0, 1)),
            (count_messages.MOVEMENT_EVENT, (1, 0)),
        )
    ]
    series = np.array([count_messages.OBSERVATION_SERIES, *sorted(line_series + zone_series + event_series)])
    class_set_id = count_records.compute_class_set_id(CLASS_NAMES)
    crossing_counts = np.zeros(len(fleet.device_ids), np.int64)
    with database.open_writer(path) as connection, database.run_transaction(connection):
        writer = CountWriter(connection)
        writer.add_class_set(class_set_id, tuple(CLASS_NAMES))
        writer.set_current_layouts(dict.fromkeys(fleet.device_ids.tolist(), SHAPE_NAMES))
        layout_ids = np.array(
            [count_records.compute_layout_id(name, SHAPE_NAMES) for name in fleet.device_ids.tolist()]
        )
        for minute in range(OPEN_MINUTE_COUNT):
            totals = generator.poisson(
                60 * fleet.rates_per_s[:, None] / len(line_series), (len(layout_ids), len(series))
            )
            totals[:, 0] = 300
            crossing_counts += totals[:, np.isin(series, line_series)].sum(1)
            camera_indexes, series_indexes = totals.nonzero()
            records = np.zeros(len(camera_indexes), count_records.RECORD_DTYPE)
            records["layout_id"] = layout_ids[camera_indexes]
            records["class_set_id"] = class_set_id
            records["minute"] = 60 * hour + minute
            records["series"] = series[series_indexes]
            records["total"] = totals[camera_indexes, series_indexes]
            records["peak"] = np.where(series_indexes, np.isin(records["series"], zone_series), 2**60 - 1)
            writer.add_records(records)
            writer.write_changes(0)
            for shard in range(count_records.SHARD_COUNT):
                count_tables.sum_pending_counts(connection, shard, on_damage=lambda: None)
        writer.add_coverage(hour, "history", 1, stored_count=1)
        boundaries = np.array([60 * hour, 60 * hour + 60])
        reader = MinuteReader(connection, [plan_minutes(*boundaries.tolist())])
        sums, _ = next(reader.sum_cameras(fleet.device_ids[:1].tolist(), boundaries))
    return sums.keys, crossing_counts


def write_day(path: Path, camera_count: int, keys: list[SeriesKey], key: files.FileKey) -> np.ndarray:
    """Write one file. Return its cameras' crossings and observed seconds, by camera and hour."""
    fleet = build_fleet(camera_count)
    generator = np.random.default_rng(key)
    (indexes,) = (fleet.shards == key.shard).nonzero()
    shape = len(indexes), 24
    observed_s = np.where(generator.random(shape) < 0.15, generator.integers(1, 3600, shape), 3600)
    observed_s[fleet.is_bus[indexes], :5] = 0
    observed_s[generator.random(len(indexes)) < 0.02] = 0
    flagged_s = np.where(generator.random(shape) < 0.2, generator.integers(observed_s + 1), 0)
    cycle = 1 - 0.8 * np.cos(np.arange(24) * np.pi / 12)
    means = (fleet.rates_per_s[indexes, None] * cycle * observed_s / 12)[:, None]
    totals = generator.poisson(means, (len(indexes), len(keys), 24))
    is_line, is_zone, is_visit = (
        np.array([item.kind == kind for item in keys])[:, None] for kind in ("line", "zone", "visit")
    )
    object_seconds = (
        np.round(totals * generator.uniform(1, 3, totals.shape) * OBJECT_TICKS_PER_S)
        / OBJECT_TICKS_PER_S
        * (is_zone | is_visit)
    )
    peaks = np.ceil(np.sqrt(totals) / 2).astype(np.int64) * is_zone
    flag_bits = (flagged_s > 0) << generator.integers(2, 7, shape)
    times = (np.broadcast_to(item[:, None], totals.shape) for item in (observed_s, observed_s, flagged_s, flag_bits))
    measures = Measures(totals * ~is_zone, peaks, object_seconds, *times)
    engine.limit_threads(1)
    with engine.open_cursor() as cursor:
        builder = FileBuilder(cursor, files.HourlyDirectory(path, ALL_CAMERAS), key)
        builder.add_versions(dict.fromkeys(key.hours, files.HourVersion(1, 0, 0)))
        arrays = Measures._make(array.reshape(-1, 24) for array in measures)
        sums = SeriesSums(fleet.device_ids[indexes].repeat(len(keys)).tolist(), keys * len(indexes), arrays)
        builder.add_sums(sums, 1440 * key.day, arrays.observed_s > 0)
        builder.write_file()
    return np.array([(totals * is_line).sum(1), observed_s], np.int32)


async def enroll_fleet(room: ControlRoom, device_ids: list[str]) -> None:
    plan = build_default_plan(room.configuration)
    async with open_operator_client(room.operator) as client:
        await client.enroll_devices({name: Enrollment(secrets.token_bytes(32), plan) for name in device_ids})


async def create_deployment(directory: Path, camera_count: int) -> dict[str, float]:
    fleet = build_fleet(camera_count)
    device_ids = fleet.device_ids.tolist()
    (directory / "labels.csv").write_text(format_labels(fleet))
    room = ControlRoom(directory / "deployment")
    async with room.run_servers():
        await enroll_fleet(room, device_ids)
        await apply_layouts(room.operator, dict.fromkeys(device_ids, LAYOUT))
        start_s = time.monotonic()
        await room.run_command("labels", "import", directory / "labels.csv")
        metrics = {"labels_import_s": round(time.monotonic() - start_s, 2)}
    data_directory = room.configuration.get_data_directory(Role.FEED, "feed")
    end_day = int(time.time()) // 86400 + 3
    keys, open_counts = store_open_hour(data_directory / database.FILE_NAME, fleet, 24 * end_day)
    (path := data_directory / files.DIRECTORY_NAME).mkdir(exist_ok=True)
    open_keys = [files.FileKey(end_day, shard) for shard in range(files.SHARD_COUNT)]
    start_s = time.process_time()
    write_files(data_directory, ALL_CAMERAS, open_keys, open_keys[0].hours)
    metrics["derive_hour_cpu_s"] = round(time.process_time() - start_s, 1)
    for file_path in path.iterdir():
        file_path.unlink()
    camera_index = max(np.flatnonzero(fleet.shards == YEAR_SHARD), key=fleet.rates_per_s.__getitem__)
    month = np.zeros((2, DISTRICT_COUNT, MONTH_DAY_COUNT, 24), np.int64)
    year = np.zeros((2, YEAR_DAY_COUNT), np.int64)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn")) as executor:
        futures = {
            (age, shard): executor.submit(write_day, path, camera_count, keys, files.FileKey(end_day - age, shard))
            for age in range(1, YEAR_DAY_COUNT + 1)
            for shard in (range(files.SHARD_COUNT) if age <= MONTH_DAY_COUNT else [YEAR_SHARD])
        }
        for (age, shard), future in futures.items():
            values = future.result()
            (indexes,) = (fleet.shards == shard).nonzero()
            if age <= MONTH_DAY_COUNT:
                np.add.at(month[:, :, -age], (slice(None), fleet.districts[indexes]), values)
            if shard == YEAR_SHARD:
                year[:, -age] = values[:, indexes.searchsorted(camera_index)].sum(1)
    np.savez(
        directory / EXPECTED_FILE_NAME,
        end_day=end_day,
        camera_index=camera_index,
        month=month,
        year=year,
        open_counts=open_counts,
    )
    return metrics


class Query(NamedTuple):
    """`expected` has the crossings, and one line's observed seconds, by group and interval."""

    parameters: dict[str, str]
    expected: np.ndarray


def build_queries(directory: Path) -> dict[str, Query]:
    expected = np.load(directory / EXPECTED_FILE_NAME)
    fleet = build_fleet(len(expected["open_counts"]))
    end_s = 86400 * int(expected["end_day"])
    open_values = np.array([expected["open_counts"], np.full(len(fleet.shards), 60 * OPEN_MINUTE_COUNT)])
    district_values = np.array([np.bincount(fleet.districts, item, DISTRICT_COUNT) for item in open_values], np.int64)
    hours = np.concatenate([expected["month"].reshape(2, DISTRICT_COUNT, -1), district_values[..., None]], 2)
    days = np.concatenate([expected["month"].sum(3), district_values[..., None]], 2)
    year = np.concatenate([expected["year"], open_values[:, expected["camera_index"], None]], 1)
    until = {"until": str(end_s + 60 * OPEN_MINUTE_COUNT)}
    month = until | {"since": str(end_s - 86400 * MONTH_DAY_COUNT), "interval": "1h"}
    camera = {"device": str(fleet.device_ids[expected["camera_index"]]), "since": str(end_s - 86400 * YEAR_DAY_COUNT)}
    district_order = sorted(range(DISTRICT_COUNT), key=str)
    fleet_hours = hours.sum(1, keepdims=True)
    return {
        "camera_year_by_day": Query(until | camera | {"interval": "1d"}, year[:, None]),
        "largest_district_month_by_hour": Query(month | {"label": "district=d0", "group_by": "district"}, hours[:, :1]),
        "fleet_month_by_hour": Query(month | {"sum": "true"}, fleet_hours),
        "fleet_closed_month_by_hour": Query(month | {"sum": "true", "until": str(end_s)}, fleet_hours[..., :-1]),
        "fleet_month_by_district_and_day": Query(
            month | {"group_by": "district", "interval": "1d"}, days[:, district_order]
        ),
    }


def check_rows(text: str, expected: np.ndarray) -> None:
    sums: dict[tuple[str, str], list[int]] = {}
    for row in csv.DictReader(io.StringIO(text.removeprefix("\ufeff"))):
        values = sums.setdefault((row.get("district", ""), row["start"]), [0, 0])
        values[0] += int(row["count"] or 0)
        if (row["line"], row["class_name"], row["direction"]) == ("west", CLASS_NAMES[0], "forward"):
            values[1] += int(row["observed_s"])
    assert np.array_equal(np.array(list(sums.values())).T, expected.reshape(2, -1)), "an answer is wrong"


async def measure_queries(directory: Path, run_count: int, is_selected: Callable[[str], bool]) -> dict[str, Any]:
    deployment = directory / "deployment"
    configuration = load_configuration(deployment)
    metrics: dict[str, Any] = {}
    urls: list[str] = []
    api = run_api(
        Runtime(configuration, Role.MONITOR, "monitor"),
        host="127.0.0.1",
        port=0,
        tls_context=None,
        on_ready=urls.append,
    )
    async with Launcher(ServerProgram, [str(deployment)], deployment / "logs") as launcher:
        await launcher.start_servers(configuration, lambda role, _: role in DEFAULT_ROLES)
        service = psutil.Process(launcher.processes[Role.FEED, "feed"].process_id)
        hourly_path = configuration.get_data_directory(Role.FEED, "feed") / files.DIRECTORY_NAME
        await run_command_async(deployment, "devices", "--alerts", "--json")
        while service.cpu_percent(1) > 50:  # it reads every account and layout at its start
            pass
        paths = sorted(hourly_path.glob("*.parquet"))[-files.SHARD_COUNT :]
        metrics["mb_per_day"] = round(sum(path.stat().st_size for path in paths) / 1e6, 1)
        token = await run_command_async(deployment, "tokens", "create", secrets.token_hex(4), "--json")
        headers = {"Authorization": f"Bearer {token['token']}"}
        async with run_in_background(api), aiohttp.ClientSession(headers=headers) as session:
            url = (await wait_until(lambda: urls))[0].replace("openapi.json", "counts.csv")

            async def run_through_command(parameters: dict[str, str]) -> str:
                options = [
                    f"--{name.replace('_', '-')}={value}".removesuffix("=true") for name, value in parameters.items()
                ]
                await run_command_async(deployment, "counts", *options, "--csv", directory / "rows.csv")
                return (directory / "rows.csv").read_text()

            async def run_through_api(parameters: dict[str, str]) -> str:
                async with session.get(url, params=parameters) as response:
                    assert response.ok, await response.text()
                    return await response.text()

            for name, query in build_queries(directory).items():
                for _ in range(run_count * is_selected(name)):
                    for interface, run_query in ("command_s", run_through_command), ("api_s", run_through_api):
                        start_s = time.monotonic()
                        start_cpu_s = sum(service.cpu_times()[:4])
                        text = await run_query(query.parameters)
                        times = metrics.setdefault(name, {})
                        times.setdefault(interface, []).append(round(time.monotonic() - start_s, 2))
                        times.setdefault("service_cpu_s", []).append(
                            round(sum(service.cpu_times()[:4]) - start_cpu_s, 1)
                        )
                        check_rows(text, query.expected)
        metrics["service_memory_mb"] = round(service.memory_info().rss / 1e6)
    return metrics


async def run_benchmark(options: argparse.Namespace) -> dict[str, Any]:
    directory = options.data_directory.resolve()
    metrics: dict[str, Any] = {"core_count": len(os.sched_getaffinity(0))}
    if not (directory / EXPECTED_FILE_NAME).exists():
        await asyncio.to_thread(directory.mkdir, parents=True, exist_ok=True)
        metrics |= await create_deployment(directory, options.cameras)
    return metrics | await measure_queries(directory, options.runs, lambda name: options.only in name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, required=True, help="It takes about 5 GB at 40,000 cameras.")
    parser.add_argument("--cameras", type=int, default=40_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--only", default="", help="Only the queries whose names contain this.")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    os.environ["TZ"] = "UTC"  # of the commands and the service, like the API's default
    print(json.dumps(uvloop.run(run_benchmark(options)), indent=None if options.json else 1))


if __name__ == "__main__":
    main()
