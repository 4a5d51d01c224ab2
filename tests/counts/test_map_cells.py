"""Vehicles' counts by map cell: the join, and the command, the API and the page that give it."""

import asyncio
import csv
import json
import urllib.parse

import aiohttp
import numpy as np
import pandas as pd
import pytest
from playwright.async_api import expect

from dpsplit.counts.feed import count_records, database, minute_queries
from dpsplit.counts.feed.count_writer import CountWriter
from dpsplit.counts.queries.positions.day_files import FIX_DTYPE
from dpsplit.counts.queries.positions.map_cells import NO_CELL, Grid
from dpsplit.protocol import count_messages
from dpsplit.protocol.count_messages import ShapeNames
from dpsplit.protocol.identity import Role
from dpsplit.protocol.partitions import Partition
from dpsplit.protocol.sum_messages import MinutesRequest
from tests.support.browser import PHONE_VIEWPORT, list_overflowing_elements, open_page, requires_chromium
from tests.support.page import get_part, serve_page
from tests.support.stored_counts import CLASS_NAMES, START_MINUTE

GRID = Grid(500)
HEIGHT = 500 / 111_195  # of a cell, in degrees
ROW = 11_500
FIRST_MINUTE = START_MINUTE - 2  # so the counts span midnight
# By camera: the cyclists of each observed minute.
CYCLIST_COUNTS = {"front": [6, 12, 0, 5], "rear": [0, 6, 1], "other": [3], "lost": [7], "fixed": [100]}
LABELS = "device_id,vehicle,route\nfront,V1,=1\nrear,V1,=1\nother,V2,2\nlost,V3,2\nfixed,,2\n"
# V1 stands in ROW for a minute, drives through the next two rows in one minute, and stands there until its fixes end.
FIXES = [("V1", 0, 0.5), ("V1", 59, 0.5), ("V1", 60, 0.7), ("V1", 66, 1.0), ("V1", 80, 2.0), ("V1", 130, 2.5)]
FIXES += [("V1", 180, 2.5), ("V2", 0, 0.1), ("V2", 60, 0.2), ("V9", 0, 0.1)]


def sample_rows(days, minutes=range(2)):
    """`days` list each fix's second, and its latitude in rows."""
    tracks = [
        {"bus": np.array([(second, round(1e6 * HEIGHT * row), 1000) for second, row in fixes], FIX_DTYPE)}
        if fixes
        else {}
        for fixes in days
    ]
    cells = GRID.sample_cells(tracks, "bus", minutes).tolist()
    return [None if cell == NO_CELL else int(GRID.describe_cell(cell)[0].split("_")[1]) for cell in cells]


def test_a_vehicle_is_in_a_cell_only_between_two_plausible_fixes():
    assert sample_rows([[], [(10, -1), (70, 2)], []]) == [None, -1, -1, 0, 0, 1, 1, *[None] * 5]
    assert sample_rows([[], [(0, 0.5), (121, 0.5)], []]) == [None] * 12
    with_outlier = [(0, 0.5), (30, 0.5), (60, 20), (90, 0.5), (120, 0.5)]
    assert sample_rows([[], with_outlier, []]) == [0, 0, 0, *[None] * 6, 0, 0, 0]
    assert sample_rows([[(86_390, 3.5)], [(20, 3.5)], []]) == [3, 3, *[None] * 10]
    assert sample_rows([[], [(86_380, 3.5)], [(10, 3.5)]], range(1439, 1440)) == [*[None] * 4, 3, 3]


@pytest.mark.parametrize("size_m", [100, 500, 100_000])
def test_each_position_lies_in_the_outline_of_its_cell_which_is_square(size_m):
    grid, generator = Grid(size_m), np.random.default_rng(0)
    latitudes, longitudes = generator.uniform([-90, -180], [90, 180], (2000, 2)).T
    for latitude, longitude, cell in zip(latitudes, longitudes, grid.find_cells(latitudes, longitudes), strict=True):
        (west, south), _, (east, north), *_ = grid.build_outline(grid.describe_cell(int(cell))[0])
        assert south - 1e-6 <= latitude <= north + 1e-6
        assert west - 1e-6 <= longitude <= east + 1e-6
        if abs(latitude) < 65 and abs(longitude) < 175:
            width_m = (east - west) * 111_195 * np.cos(np.radians((south + north) / 2))
            assert [width_m, (north - south) * 111_195] == pytest.approx([size_m, size_m], rel=0.021)


def store_tracks(connection, device_ids):
    names, class_set_id = ShapeNames((), (), has_events=True), count_records.compute_class_set_id(CLASS_NAMES)
    with database.run_transaction(connection):
        writer = CountWriter(connection)
        writer.add_class_set(class_set_id, CLASS_NAMES)
        for device_id in device_ids:
            writer.add_layout(layout_id := count_records.compute_layout_id(device_id, names), device_id, names)
            for minute, count in enumerate(CYCLIST_COUNTS[device_id], FIRST_MINUTE):
                values = [
                    (0, 300, 2**60 - 1),
                    (count_messages.get_event_series(count_messages.TRACK_EVENT, 1), count, 0),
                ]
                values += [(count_messages.get_flag_series("crowded"), 30, 2**30 - 1)] * (count == 12)
                rows = [(layout_id, minute, class_set_id, *item) for item in values]
                writer.add_records(np.array(rows, count_records.RECORD_DTYPE))
        writer.write_changes(0)


def test_pages_of_minutes_cover_each_camera_once(tmp_path, monkeypatch):
    monkeypatch.setattr(minute_queries, "_PAGE_VALUE_COUNT", 1)
    monkeypatch.setattr("dpsplit.counts.feed.count_queries._BATCH_CAMERA_HOUR_COUNT", 3)
    device_ids, pages = list(CYCLIST_COUNTS), []
    with database.open_writer(tmp_path / database.FILE_NAME) as connection:
        store_tracks(connection, device_ids)
        while device_ids:
            pages.append(
                minute_queries.read_minutes(connection, MinutesRequest(device_ids, FIRST_MINUTE, 4, None, "track"))
            )
            device_ids = device_ids[pages[-1].camera_count :]
    assert len(pages) > 1
    assert sorted(name for page in pages for name in page.device_ids) == sorted([*CYCLIST_COUNTS] * 2)


def summarize_cyclists(rows):
    return {
        row["cell"] and int(row["cell"].split("_")[1]) - ROW: (
            row["count"],
            row["observed_s"],
            row["missing_s"],
            row["flags"],
        )
        for row in rows
        if row["class_name"] == "cyclist"
    }


@requires_chromium
async def test_the_command_the_api_and_the_page_give_the_same_cells_and_the_time_without_a_position(tmp_path):
    def prepare_room(room):
        for index, name in enumerate(("feed", "second")):
            path, partition = (
                room.configuration.get_data_directory(Role.FEED, name) / database.FILE_NAME,
                Partition(index, 2),
            )
            with database.open_writer(path, partition) as connection:
                store_tracks(connection, filter(partition.has_device, CYCLIST_COUNTS))

    (tmp_path / "labels.csv").write_text(LABELS)
    lines = [f"{name},{60 * FIRST_MINUTE + second},{(ROW + row) * HEIGHT},7" for name, second, row in FIXES]
    (tmp_path / "positions.csv").write_text("\n".join(["vehicle_id,timestamp,lat,lon", *lines]))
    period = {"since": 60 * FIRST_MINUTE, "until": 60 * (FIRST_MINUTE + 4)}
    query = ["counts", *(f"--{name}={value}" for name, value in period.items())]
    options = {"service_names": ("feed", "second"), "partitions": {"feed": "0/2", "second": "1/2"}}
    async with serve_page(tmp_path, prepare_room=prepare_room, **options) as (room, url):
        await room.enroll_devices(*CYCLIST_COUNTS, layout=None)
        await room.run_command("labels", "import", "labels.csv")
        assert (await room.run_command("positions", "import", "positions.csv", "--json"))["position_count"] == len(
            FIXES
        )

        output = await room.run_command(*query, "--geojson", "cells.geojson", "--csv", "cells.csv")
        document = json.loads((tmp_path / "cells.geojson").read_text())
        rows = [feature["properties"] for feature in document["features"]]
        assert summarize_cyclists(rows) == {
            None: (5 + 7, 120, 60 + 2 * 180, ""),
            0: (6 + 3 + 18 / 6, 180 + 20, 0, "crowded"),
            1: (18 / 6, 20, 0, "crowded"),
            2: (18 * 4 / 6 + 1, 80 + 120, 0, "crowded"),
        }
        assert "22.2% of the observed time, with a count of 12, has no position" in output
        assert "without any position: 1 ('V3')" in output
        assert [feature["geometry"] is None for feature in document["features"]] == [not row["cell"] for row in rows]
        assert len(list(csv.DictReader((tmp_path / "cells.csv").read_text("utf-8-sig").splitlines()))) == len(rows)

        token = (await room.run_command("tokens", "create", "gis", "--json"))["token"]
        async with aiohttp.ClientSession(url, headers={"Authorization": f"Bearer {token}"}) as session:

            async def fetch_document(path, expected_status=200, **parameters):
                async with session.get(f"v1/{path}", params=period | parameters) as response:
                    assert response.status == expected_status, await response.text()
                    return await response.json(content_type=None)

            features = (await fetch_document("cells.geojson"))["features"]
            assert [item["geometry"] for item in features] == [item["geometry"] for item in document["features"]]
            assert summarize_cyclists(await fetch_document("cells")) == summarize_cyclists(rows)
            address = f"{url}v1/cells.csv?{urllib.parse.urlencode(period)}"
            frame = await asyncio.to_thread(pd.read_csv, address, storage_options=dict(session.headers))
            assert frame.groupby(frame["cell"].isna())["count"].sum().to_dict() == {False: 28, True: 12}
            parts = await fetch_document("cells", group_by="route", interval="2m", cell_size=100_000)
            assert [(row["route"], row["start"][11:16], bool(row["cell"]), row["count"]) for row in parts[::2]] == [
                ("2", "23:58", False, 7),
                ("2", "23:58", True, 3),
                ("2", "00:00", False, None),
                ("=1", "23:58", True, 24),
                ("=1", "00:00", False, 5),
                ("=1", "00:00", True, 1),
            ]
            assert "100 to 100,000" in (await fetch_document("cells", 400, cell_size=10))["error"]
            assert "has no label vehicle" in (await fetch_document("cells", 400, device="fixed"))["error"]
            assert "line or zone named" in (await fetch_document("cells", 400, line="door"))["error"]

        async with open_page(f"{url}#/map") as page:
            await get_part(page, "cellPeriod").select_option(label="Seen by vehicles: last 7 full days")
            await expect(get_part(page, "cellNote")).to_contain_text("22.2% of the observed time, with 12 seen")
            await page.evaluate("new Promise(requestAnimationFrame)")
            await get_part(page, "canvas").click()
            await expect(get_part(page, "selection")).to_contain_text("Cyclist: 3 seen, 540 per hour")
            async with page.expect_download() as download:
                await get_part(page, "cellExport").click()
            assert len(json.loads((await (await download.value).path()).read_text())["features"]) == len(rows)
            await page.set_viewport_size(PHONE_VIEWPORT)
            assert not await list_overflowing_elements(page)
