"""A planner's query, as the command, the API and the page take it, and its rows: by camera, or summed over groups."""

import asyncio
import contextlib
import csv
import io
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterable, Iterator, Sequence
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta, Struct, structs

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.spreadsheets import escape_cell
from dpsplit.counts.clients.label_client import LabelReader, LabelTable, parse_selector
from dpsplit.counts.clients.sum_client import fetch_group_sums
from dpsplit.counts.queries import counts
from dpsplit.counts.queries.cameras import fetch_cameras
from dpsplit.counts.queries.counts import CountRow, EventRow
from dpsplit.protocol import labels
from dpsplit.protocol.control_room_messages import (
    DEFAULT_SERIES_KINDS,
    MAX_INTERVAL_COUNT,
    CamerasRequest,
    CountsRequest,
    CountsResponse,
    EventKind,
    SeriesKind,
)
from dpsplit.protocol.count_sums import GroupSums, build_series
from dpsplit.protocol.feed_messages import SmallCount
from dpsplit.protocol.sum_messages import SumsRequest
from dpsplit.transport.runtime import Runtime

MAX_GROUP_KEY_COUNT = 8
MAX_REPORT_ROW_COUNT = 500_000  # of a document in memory
# What a document may cost each partition, as cameras times the hours that are summed from minutes.
MAX_MINUTE_CAMERA_HOUR_COUNT = 400_000
# A label has the same column in every kind of row.
_RESERVED_COLUMNS = (*CountRow.__struct_fields__[1:], *EventRow.__struct_fields__[1:], "camera_count")
_CALL_VALUE_COUNT = 500_000  # of the groups that one call sums, if they have `_TYPICAL_SERIES_COUNT` rows each
_TYPICAL_SERIES_COUNT = 16


class CountQuery(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`labels` are conditions of the form KEY=VALUE. `group_by`, `is_summed` and `is_total` each select sums."""

    boundaries: Annotated[list[SmallCount], Meta(min_length=2, max_length=MAX_INTERVAL_COUNT + 1)]
    device_ids: list[str] = []
    labels: list[str] = []
    group_by: list[str] = []
    is_summed: bool = False
    is_total: bool = False
    shape_name: str | None = None
    kind: EventKind | None = None  # None selects lines and zones
    cell_size_m: int | None = None  # selects a CellReport


class RowPage(NamedTuple):
    """Some rows, which are not yet built."""

    row_count: int
    list_rows: Callable[[], Sequence[CountRow | EventRow | dict[str, Any]]]
    format_csv: Callable[[], bytes]


class CountReport:
    def __init__(
        self,
        runtime: Runtime,
        label_reader: LabelReader,
        query: CountQuery,
        now_s: float,
        utc_offsets_minutes: tuple[int, ...] | None = None,
    ) -> None:
        """Rows have the times of `utc_offsets_minutes`, by interval, or else those of the machine's time zone."""
        if utc_offsets_minutes is not None and (
            len(utc_offsets_minutes) != len(query.boundaries) - 1 or max(map(abs, utc_offsets_minutes)) >= 1440
        ):
            raise InvalidInputError("utc_offsets_minutes must list one offset of less than a day per interval")
        self._runtime = runtime
        self._label_reader = label_reader
        self._query = query
        self._row_arguments = query.boundaries, now_s, utc_offsets_minutes
        self._max_minute_camera_hour_count: int | None = None
        self._selector = parse_selector(query.labels)
        self._group_keys = list(dict.fromkeys(labels.check_key(labels.normalize_key(key)) for key in query.group_by))
        if len(self._group_keys) > MAX_GROUP_KEY_COUNT:
            raise InvalidInputError(f"a query groups by at most {MAX_GROUP_KEY_COUNT} keys, got {len(query.group_by)}")
        self._is_summed = bool(query.group_by or query.is_summed or query.is_total)
        if query.kind == "track" and query.shape_name is not None:
            raise InvalidInputError(f"the kind track has no line or zone, got {query.shape_name!r}")
        self._kinds: tuple[SeriesKind, ...] = (query.kind,) if query.kind else DEFAULT_SERIES_KINDS
        self.columns: Sequence[str] = (EventRow if query.kind else CountRow).__struct_fields__
        if self._is_summed:
            sum_columns = (*self.columns[1:], "camera_count")
            self.columns = (*name_label_columns(self._group_keys, _RESERVED_COLUMNS), *sum_columns)

    def format_csv_header(self) -> bytes:
        """The byte order mark makes spreadsheets read the file as UTF-8."""
        return "\ufeff".encode() + format_csv([self.columns])

    async def build_document(self, *, is_csv: bool) -> bytes:
        """Return all rows as CSV or as a JSON array."""
        pages = await self.fetch_document_pages()

        def format_pages() -> bytes:
            if is_csv:
                return b"".join([format_csv([self.columns]), *(page.format_csv() for page in pages)])
            return b"[" + b",".join(msgspec.json.encode(page.list_rows())[1:-1] for page in pages) + b"]"

        return await asyncio.to_thread(format_pages)

    async def fetch_document_pages(self) -> list[RowPage]:
        """Raise InvalidInputError as soon as the rows exceed a limit."""
        self._max_minute_camera_hour_count = MAX_MINUTE_CAMERA_HOUR_COUNT
        pages = []
        row_count = 0
        async with contextlib.aclosing(self.fetch_pages()) as all_pages:
            async for page in all_pages:
                pages.append(page)
                row_count += page.row_count
                if row_count > MAX_REPORT_ROW_COUNT:
                    raise InvalidInputError(
                        f"the result has over {MAX_REPORT_ROW_COUNT:,} rows; select fewer cameras, sum them, or choose "
                        "a longer interval. `dpsplit counts --csv FILE` has no limit"
                    )
        return pages

    async def fetch_pages(self) -> AsyncGenerator[RowPage, None]:
        """Yield pages that each have a row."""
        table = LabelTable({})
        if self._selector or set(self._group_keys) - {labels.DEVICE_KEY}:
            table = await self._label_reader.fetch_table()
        table.check_keys(self._group_keys)
        device_ids = await self._select_devices(table)
        pages = self._fetch_group_pages(table, device_ids) if self._is_summed else self._fetch_camera_pages(device_ids)
        async for page in pages:
            if page.row_count:
                yield page

    async def _select_devices(self, table: LabelTable) -> list[str] | None:
        """Return None for the whole fleet. Its names are fetched only if a camera without labels needs its own."""
        named_ids = self._query.device_ids
        needs_all_names = labels.DEVICE_KEY in self._group_keys and not self._selector
        candidate_ids: Iterable[str] = table.labels_by_device
        if len(named_ids) == 1 and not (self._is_summed or self._selector):
            return named_ids  # its query checks that it is enrolled
        if named_ids or needs_all_names or (self._selector and all("" in item for item in self._selector.values())):
            response = await fetch_cameras(self._runtime, CamerasRequest(named_ids or None))
            candidate_ids = [camera.device_id for camera in response.cameras]
        elif not self._selector:
            return None
        return await asyncio.to_thread(table.select_devices, self._selector, list(candidate_ids))

    async def _fetch_camera_pages(self, device_ids: list[str] | None) -> AsyncIterator[RowPage]:
        request = CountsRequest(self._query.boundaries, shape_name=self._query.shape_name, kinds=self._kinds)
        async for response in counts.fetch_counts(self._runtime, request, device_ids=device_ids):
            yield self._build_camera_page(response)

    def _build_camera_page(self, response: CountsResponse) -> RowPage:
        def format_rows() -> bytes:
            if self._query.kind:
                return format_csv(map(structs.astuple, counts.generate_rows(response, *self._row_arguments)))
            return counts.format_csv_rows(response, *self._row_arguments)

        return RowPage(
            len(response.series) * (len(self._query.boundaries) - 1),
            lambda: list(counts.generate_rows(response, *self._row_arguments)),
            format_rows,
        )

    async def _fetch_group_pages(self, table: LabelTable, device_ids: list[str] | None) -> AsyncIterator[RowPage]:
        """In the whole fleet, the cameras without labels are in the group whose values are all empty."""
        query = self._query
        selected_ids = table.labels_by_device if device_ids is None else device_ids
        device_values = await asyncio.to_thread(
            lambda: {device_id: table.get_values(device_id, self._group_keys) for device_id in selected_ids}
        )
        default_values = [("",) * len(self._group_keys)] if device_ids is None else []
        all_values = sorted({*device_values.values(), *default_values})
        batch_size = 1 + _CALL_VALUE_COUNT // (_TYPICAL_SERIES_COUNT * len(query.boundaries))
        has_series = False
        for start in range(0, len(all_values), batch_size):
            indexes = {values: index for index, values in enumerate(all_values[start : start + batch_size])}
            default_group = indexes.get(default_values[0]) if default_values else None
            groups = {
                device_id: indexes.get(values)
                for device_id, values in device_values.items()
                if indexes.get(values) != default_group
            }
            request = SumsRequest(
                query.boundaries,
                groups,
                default_group,
                query.shape_name,
                query.is_total,
                max_minute_camera_hour_count=self._max_minute_camera_hour_count,
                kinds=self._kinds,
            )
            result = await fetch_group_sums(self._runtime, request)
            has_series = has_series or bool(result.sums.keys)
            yield self._build_group_page(result, list(indexes))
        counts.check_shape_exists(query.shape_name, has_series=has_series)

    def _build_group_page(self, result: GroupSums, group_values: list[tuple[str, ...]]) -> RowPage:
        return RowPage(
            len(result.sums.keys) * (len(self._query.boundaries) - 1),
            lambda: [dict(zip(self.columns, row, strict=True)) for row in self._generate_sums(result, group_values)],
            lambda: format_csv(self._generate_sums(result, group_values)),
        )

    def _generate_sums(self, result: GroupSums, group_values: list[tuple[str, ...]]) -> Iterator[tuple[Any, ...]]:
        """Yield the cells of each row, by group and then by time. Each of a row's series has its interval's time."""
        boundaries, now_s, utc_offsets_minutes = self._row_arguments
        _, durations_s = counts.describe_intervals(tuple(boundaries), int(now_s), utc_offsets_minutes)
        group_members: dict[str, list[tuple[int, int]]] = {}
        for group, *members in zip(
            result.sums.subjects, result.camera_counts.tolist(), result.series_counts.tolist(), strict=True
        ):
            group_members.setdefault(group, []).append((members[0], members[1]))
        rows = counts.generate_rows(CountsResponse(list(build_series(result.sums)), None), *self._row_arguments)
        for group, row_members in group_members.items():
            values = [value or None for value in group_values[int(group)]]
            for duration_s in durations_s:
                for (camera_count, series_count), row in zip(row_members, rows, strict=False):
                    row.missing_s = max(0, series_count * duration_s - row.observed_s)
                    yield *values, *structs.astuple(row)[1:], camera_count


def name_label_columns(keys: Sequence[str], other_columns: Sequence[str]) -> list[str]:
    """Return a column name for each key. A key such as `line`, which another column has, gets the prefix `label_`."""
    names: list[str] = []
    for key in keys:
        name = key
        while name in other_columns or name in names or (name != key and name in keys):
            name = f"label_{name}"
        names.append(name)
    return names


def format_csv(rows: Iterable[Iterable[object]]) -> bytes:
    file = io.StringIO()
    csv.writer(file).writerows([escape_cell(cell) if isinstance(cell, str) else cell for cell in row] for row in rows)
    return file.getvalue().encode()
