"""A planner's query by map cell: it joins the minutes of the vehicles' cameras with the imported positions."""

import asyncio
import collections
import functools
import itertools
import math
from collections.abc import AsyncGenerator, Iterable, Sequence
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct, structs

from dpsplit.common.errors import InvalidInputError
from dpsplit.counts.clients.label_client import LabelReader, LabelTable
from dpsplit.counts.clients.sum_client import fetch_minutes
from dpsplit.counts.queries import counts
from dpsplit.counts.queries.count_reports import (
    MAX_REPORT_ROW_COUNT,
    CountQuery,
    CountReport,
    RowPage,
    format_csv,
    name_label_columns,
)
from dpsplit.counts.queries.positions import day_files
from dpsplit.counts.queries.positions.cell_sums import MAX_SLICE_COUNT, CellAccumulator, CellSum
from dpsplit.counts.queries.positions.map_cells import NO_CELL, Grid
from dpsplit.protocol.count_sums import FLAG_TEXTS
from dpsplit.protocol.labels import VEHICLE_KEY
from dpsplit.protocol.sum_messages import MAX_MINUTE_COUNT, CameraMinutes, MinutesRequest
from dpsplit.transport.runtime import Runtime

DEFAULT_CELL_SIZE_M = 500
MIN_CELL_SIZE_M = 100
MAX_CELL_SIZE_M = 100_000
MAX_DAY_COUNT = 400
MAX_DOCUMENT_CAMERA_HOUR_COUNT = 1_000_000
_MAX_COMMAND_ROW_COUNT = 2_000_000
_REQUEST_CAMERA_COUNT = 1000
_CONCURRENT_REQUEST_COUNT = 4
_MAX_NAMED_VEHICLE_COUNT = 5


class CellRow(Struct, gc=False):
    """The row without a `cell` has the time in which the vehicles' positions are unknown. See CountRow."""

    cell: str | None
    latitude: float | None  # of the cell's center
    longitude: float | None
    start: str
    class_name: str
    direction: str | None
    count: float | None
    count_per_hour: float | None  # of `observed_s`
    observed_s: float
    missing_s: float
    flagged_s: float
    flags: str


class CellReport(CountReport):
    def __init__(
        self,
        runtime: Runtime,
        label_reader: LabelReader,
        query: CountQuery,
        now_s: float,
        utc_offsets_minutes: tuple[int, ...] | None = None,
    ) -> None:
        super().__init__(runtime, label_reader, query, now_s, utc_offsets_minutes)
        if query.cell_size_m is None or not MIN_CELL_SIZE_M <= query.cell_size_m <= MAX_CELL_SIZE_M:
            raise InvalidInputError(
                f"the cell size must be {MIN_CELL_SIZE_M} to {MAX_CELL_SIZE_M:,} meters, got {query.cell_size_m}"
            )
        if query.is_total or query.kind not in (None, "track"):
            raise InvalidInputError("cells sum the kind track or one line's crossings, and no total over lines")
        self._minutes = range(query.boundaries[0], min(query.boundaries[-1], math.ceil(now_s / 60)))
        if len(self._minutes) > MAX_DAY_COUNT * MAX_MINUTE_COUNT or (np.diff(query.boundaries) <= 0).any():
            raise InvalidInputError(f"a query by cell takes increasing times within {MAX_DAY_COUNT} days")
        self._grid = Grid(query.cell_size_m)
        directory = day_files.get_directory(runtime.configuration)
        self._read_tracks = functools.lru_cache(maxsize=3)(functools.partial(day_files.read_tracks, directory))
        self.columns = (*name_label_columns(self._group_keys, CellRow.__struct_fields__), *CellRow.__struct_fields__)
        self._subjects: dict[str, tuple[int, str]] = {}  # by camera: its group and its vehicle
        self._placed_vehicles: set[str] = set()
        self._imported_vehicles: set[str] = set()
        self._sums: list[CellSum] = []

    async def fetch_pages(self) -> AsyncGenerator[RowPage, None]:
        table = await self._label_reader.fetch_table()
        table.check_keys([VEHICLE_KEY, *self._group_keys])
        group_values = self._assign_subjects(table, await self._select_devices(table))
        is_document = self._max_minute_camera_hour_count is not None
        camera_hour_count = len(self._subjects) * len(self._minutes) // 60
        if is_document and camera_hour_count > MAX_DOCUMENT_CAMERA_HOUR_COUNT:
            raise InvalidInputError(
                f"the query spans {camera_hour_count:,} camera-hours, and the limit is "
                f"{MAX_DOCUMENT_CAMERA_HOUR_COUNT:,}; `dpsplit counts` has none"
            )
        accumulator = CellAccumulator(MAX_REPORT_ROW_COUNT if is_document else _MAX_COMMAND_ROW_COUNT)
        await self._join_minutes(accumulator)
        self._sums = await asyncio.to_thread(list, accumulator.generate_sums())
        counts.check_shape_exists(self._query.shape_name, has_series=bool(self._sums or not self._minutes))
        rows = await asyncio.to_thread(self._build_rows, group_values)
        if rows:
            yield RowPage(
                len(rows), lambda: [dict(zip(self.columns, row, strict=True)) for row in rows], lambda: format_csv(rows)
            )

    async def build_geojson(self) -> bytes:
        rows = [row for page in await self.fetch_document_pages() for row in await asyncio.to_thread(page.list_rows)]
        return await asyncio.to_thread(self.format_geojson, rows)

    def format_geojson(self, rows: Iterable[Any]) -> bytes:
        """Return one feature for each row. That of a row without a cell has no geometry."""

        @functools.cache
        def build_geometry(cell_name: str | None) -> dict[str, Any] | None:
            return {"type": "Polygon", "coordinates": [self._grid.build_outline(cell_name)]} if cell_name else None

        features = [{"type": "Feature", "geometry": build_geometry(row["cell"]), "properties": row} for row in rows]
        return msgspec.json.encode({"type": "FeatureCollection", "features": features})

    def describe_unplaced_time(self) -> str | None:
        """Return what the fetched rows have in no cell, and its likely cause."""
        unplaced_s = sum(item.observed_s for item in self._sums if item.cell == NO_CELL)
        if not unplaced_s:
            return None
        unplaced_count = sum(item.total for item in self._sums if item.cell == NO_CELL)
        text = (
            f"{unplaced_s / sum(item.observed_s for item in self._sums):.1%} of the observed time, with a count of "
            f"{unplaced_count:,.0f}, has no position, and is in the rows without a cell"
        )
        if not self._imported_vehicles:
            return f"{text}; this machine has no positions of these days: run `dpsplit positions import`"
        vehicles = {vehicle for _, vehicle in self._subjects.values()}
        if vehicles - self._placed_vehicles:
            text += f"; vehicles without any position: {_format_vehicles(vehicles - self._placed_vehicles)}"
            if self._imported_vehicles - vehicles:
                text += (
                    f"; imported vehicles that are not selected: {_format_vehicles(self._imported_vehicles - vehicles)}"
                )
        return text

    def _assign_subjects(self, table: LabelTable, device_ids: Sequence[str] | None) -> list[tuple[str, ...]]:
        """Select the cameras that have a vehicle, and return the values of each group."""
        vehicles = {
            device_id: table.get_values(device_id, [VEHICLE_KEY])[0]
            for device_id in (table.labels_by_device if device_ids is None else device_ids)
        }
        for device_id in self._query.device_ids:
            if vehicles.get(device_id) == "":
                raise InvalidInputError(f"device {device_id} has no label {VEHICLE_KEY}, so it has no positions")
        device_values = {name: table.get_values(name, self._group_keys) for name in vehicles if vehicles[name]}
        if not device_values:
            raise InvalidInputError(f"no selected camera has the label {VEHICLE_KEY}")
        groups = {values: index for index, values in enumerate(sorted(set(device_values.values())))}
        if len(groups) * len(self._query.boundaries) > MAX_SLICE_COUNT:
            raise InvalidInputError(f"the groups times the intervals exceed {MAX_SLICE_COUNT:,}")
        self._subjects = {name: (groups[values], vehicles[name]) for name, values in device_values.items()}
        return list(groups)

    async def _join_minutes(self, accumulator: CellAccumulator) -> None:
        """Each request is of one UTC day. The services read the next ones while this process joins one."""
        device_ids = sorted(self._subjects, key=self._subjects.__getitem__)
        start, end = self._minutes.start, self._minutes.stop
        midnights = range(start - start % MAX_MINUTE_COUNT + MAX_MINUTE_COUNT, end, MAX_MINUTE_COUNT)
        shape_name = self._query.shape_name
        requests = (
            MinutesRequest(
                device_ids[index : index + _REQUEST_CAMERA_COUNT],
                first_minute,
                end_minute - first_minute,
                shape_name,
                "track" if shape_name is None else "line",
            )
            for first_minute, end_minute in itertools.pairwise([start, *midnights, end] if self._minutes else [])
            for index in range(0, len(device_ids), _REQUEST_CAMERA_COUNT)
        )
        tasks = collections.deque[tuple[MinutesRequest, asyncio.Task[list[CameraMinutes]]]]()
        try:
            while True:
                for request in itertools.islice(requests, _CONCURRENT_REQUEST_COUNT - len(tasks)):
                    tasks.append((request, asyncio.create_task(fetch_minutes(self._runtime, request))))
                if not tasks:
                    return
                request, task = tasks.popleft()
                for minutes in await task:
                    await asyncio.to_thread(self._add_minutes, accumulator, request, minutes)
        finally:
            for _, task in tasks:
                task.cancel()
            await asyncio.gather(*(task for _, task in tasks), return_exceptions=True)

    def _add_minutes(self, accumulator: CellAccumulator, request: MinutesRequest, minutes: CameraMinutes) -> None:
        if not minutes.keys:
            return
        minute_range = range(request.first_minute, request.first_minute + request.minute_count)
        day = minute_range.start // MAX_MINUTE_COUNT
        days = [self._read_tracks(day + offset) for offset in (-1, 0, 1)]
        subjects: dict[tuple[int, str], int] = {}
        row_subjects = [subjects.setdefault(self._subjects[name], len(subjects)) for name in minutes.device_ids]
        cells = np.array([self._grid.sample_cells(days, vehicle, minute_range) for _, vehicle in subjects])
        self._imported_vehicles.update(days[1])
        self._placed_vehicles.update(itertools.compress((name for _, name in subjects), (cells != NO_CELL).any(1)))
        boundaries, now_s, _ = self._row_arguments
        slice_indexes = np.add.outer(
            [group * len(boundaries) for group, _ in subjects], np.searchsorted(boundaries[1:], minute_range, "right")
        )
        durations_s = (int(now_s) - 60 * np.array(minute_range)).clip(0, 60)
        accumulator.add_minutes(minutes, row_subjects, cells, slice_indexes, durations_s)

    def _build_rows(self, group_values: list[tuple[str, ...]]) -> list[tuple[Any, ...]]:
        boundaries, now_s, utc_offsets_minutes = self._row_arguments
        starts, _ = counts.describe_intervals(tuple(boundaries), int(now_s), utc_offsets_minutes)
        describe_cell = functools.cache(self._grid.describe_cell)
        rows = []
        for item in self._sums:
            group, interval_index = divmod(item.slice_index, len(boundaries))
            cell_name, latitude, longitude = (None, None, None) if item.cell == NO_CELL else describe_cell(item.cell)
            row = CellRow(
                cell_name,
                latitude,
                longitude,
                starts[interval_index],
                item.key.class_name,
                item.key.direction,
                round(item.total, 2) if item.observed_s or item.total else None,
                round(3600 * item.total / item.observed_s, 2) if item.observed_s else None,
                round(item.observed_s, 1),
                round(max(0.0, item.duration_s - item.observed_s), 1),
                round(item.flagged_s, 1),
                FLAG_TEXTS[item.flag_bits],
            )
            rows.append((*(value or None for value in group_values[group]), *structs.astuple(row)))
        return rows


def _format_vehicles(vehicles: set[str]) -> str:
    names = ", ".join(map(repr, sorted(vehicles)[:_MAX_NAMED_VEHICLE_COUNT]))
    return f"{len(vehicles):,} ({names}{', ...' * (len(vehicles) > _MAX_NAMED_VEHICLE_COUNT)})"
