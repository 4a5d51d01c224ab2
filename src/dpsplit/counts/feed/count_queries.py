"""Sums stored counts over intervals. Lines, zones and classes of equal names form one series across layouts."""

import collections
import functools
import itertools
import json
import sqlite3
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.names import normalize_name
from dpsplit.counts.feed import count_records
from dpsplit.counts.feed.count_copies import read_class_sets
from dpsplit.counts.feed.count_records import Records, compute_layout_id, join_records
from dpsplit.counts.feed.count_tables import RecordReader
from dpsplit.counts.feed.hourly.files import HourlyDirectory, get_shard
from dpsplit.counts.feed.hourly.plans import QueryPlan, plan_query
from dpsplit.counts.feed.hourly.scans import sum_periods
from dpsplit.protocol import count_messages
from dpsplit.protocol.camera_layout import DIRECTIONS, MAX_ZONE_COUNT, CameraLayout
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.control_room_messages import CountsRequest, CountsResponse
from dpsplit.protocol.count_messages import FLAGS, KIND_MASK, SECONDS_KIND, SERIES_COUNT, ZONE_KIND, ShapeNames
from dpsplit.protocol.count_sums import (
    ALL_SERIES,
    OBJECT_TICKS_PER_S,
    Measures,
    SeriesFilter,
    SeriesKey,
    SeriesSums,
    SumAccumulator,
    build_series,
    create_measures,
)

MAX_CAMERA_VALUE_COUNT = 5_000_000
_PAGE_VALUE_COUNT = 400_000
_PAGE_CAMERA_HOUR_COUNT = 2000
_BATCH_CAMERA_HOUR_COUNT = 400  # whose records stay in the processor's cache
_TYPICAL_SERIES_COUNT = 16
_EMPTY_NAMES = count_messages.get_shape_names(CameraLayout())
# A record belongs to one row, so visits take their time from a copy of the occupancy, under this unused offset.
_VISIT_TIME_OFFSET = count_messages.get_zone_series(MAX_ZONE_COUNT, 0) - count_messages.get_zone_series(0, 0)

# The encoded names of a layout's shapes, and the class names, under which some records were counted.
_Source = tuple[bytes, tuple[str, ...]]


class _Plan(NamedTuple):
    """How a camera's sources form its rows. The rows of a group exist in the same sources, so share observed time."""

    keys: list[SeriesKey]  # by row
    row_groups: list[int]
    group_count: int
    source_rows: list[tuple[list[int], list[int]]]  # by source: its series, and their rows
    source_groups: list[list[int]]


class _Minutes(NamedTuple):
    """The time that one frame stands for in each minute, so that a change of the frame rate biases no mean."""

    keys: NDArray[np.int64]  # group << 32 | minute, in ascending order, and then a sentinel
    frame_durations_s: NDArray[np.float64]


def query_counts(
    connection: sqlite3.Connection, request: CountsRequest, directory: HourlyDirectory | None = None
) -> CountsResponse:
    """Return one page of cameras. Whole hours come from the files of any `directory`, and the rest from minutes."""
    boundaries = check_boundaries(request.boundaries)
    max_device_count = 1 + _PAGE_VALUE_COUNT // (_TYPICAL_SERIES_COUNT * len(boundaries))
    if request.device_id:
        device_ids = [request.device_id]
    else:
        device_ids = list_cameras(connection, request.first_device_id, max_device_count + 1, request.device_ids)
    plans = plan_query(connection, directory, request.boundaries, map(get_shard, device_ids))
    reader = MinuteReader(connection, plans)
    max_device_count = min(max_device_count, 1 + _PAGE_CAMERA_HOUR_COUNT // reader.count_hours())
    layouts = _read_layouts(connection, device_ids[:max_device_count])
    page = _Page(reader.read_records(layouts), read_class_sets(connection), boundaries)
    page_ids: list[str] = []
    for device_id in device_ids[:max_device_count]:
        if page.count_values() >= _PAGE_VALUE_COUNT:
            break
        page.add_camera(device_id, layouts.get(device_id, []), SeriesFilter(request.shape_name, request.kinds))
        page_ids.append(device_id)
    sums = page.build_sums()
    if any(plan.files for plan in plans):
        sums = _add_hourly_sums(sums, plans, page_ids, request)
    return CountsResponse(list(build_series(sums)), next(iter(device_ids[len(page_ids) :]), None))


def _add_hourly_sums(
    sums: SeriesSums, plans: list[QueryPlan], device_ids: list[str], request: CountsRequest
) -> SeriesSums:
    interval_count = len(request.boundaries) - 1
    max_value_count = MAX_CAMERA_VALUE_COUNT + _PAGE_VALUE_COUNT
    accumulator = SumAccumulator(interval_count, max_value_count)
    accumulator.add_sums(sums)
    for plan in plans:
        subjects = {device_id: device_id for device_id in device_ids if get_shard(device_id) in plan.shards}
        series_filter = SeriesFilter(request.shape_name, request.kinds)
        result = sum_periods(
            plan, subjects, series_filter, interval_count=interval_count, max_value_count=max_value_count
        )
        accumulator.add_sums(result.sums)
    subjects_by_row = [subject for subject, _ in accumulator.row_indexes]
    return accumulator.build_sums(sorted(range(len(subjects_by_row)), key=subjects_by_row.__getitem__))


def check_boundaries(boundaries: Sequence[int]) -> NDArray[np.int64]:
    if (np.diff(boundaries) <= 0).any():
        raise InvalidInputError("the boundaries of the intervals must increase")
    return np.array(boundaries)


def list_cameras(
    connection: sqlite3.Connection, first_device_id: str = "", count: int = -1, device_ids: list[str] | None = None
) -> list[str]:
    """Return, in order, up to `count` of the cameras that have had a layout or a state. `device_ids` restricts them."""
    condition = "" if device_ids is None else "AND device_id IN (SELECT value FROM json_each(:device_ids))"
    tables = (f"SELECT device_id FROM {name} WHERE device_id >= :first {condition}" for name in ("layouts", "cameras"))
    selection = f"{' UNION '.join(tables)} ORDER BY 1 LIMIT :count"
    parameters = {"first": first_device_id, "count": count, "device_ids": json.dumps(device_ids)}
    (text,) = connection.execute(f"SELECT json_group_array(device_id) FROM ({selection})", parameters).fetchone()
    return sorted(json.loads(text))


def sort_by_storage(connection: sqlite3.Connection, device_ids: Collection[str]) -> list[str]:
    """Return `device_ids` in the order of their rows of minutes, so that neighbours share the database's pages."""
    selection = f"SELECT device_id FROM layouts ORDER BY is_current, layout_id % {count_records.SHARD_COUNT}, layout_id"
    (text,) = connection.execute(f"SELECT json_group_array(device_id) FROM ({selection})").fetchone()
    positions = {device_id: position for position, device_id in enumerate(json.loads(text))}
    return sorted(device_ids, key=lambda device_id: positions.get(device_id, 0))


class MinuteReader:
    """Reads the minutes that `plans` leave to the database."""

    def __init__(
        self, connection: sqlite3.Connection, plans: Sequence[QueryPlan], *, is_only_thread: bool = False
    ) -> None:
        self._connection = connection
        self._ranges = [
            (plan.shards, start, end, RecordReader(connection, start, end, is_only_thread=is_only_thread))
            for plan in plans
            for start, end in plan.minute_ranges
        ]

    def count_hours(self) -> int:
        """Return about how many stored hours a camera's records span."""
        counts = collections.Counter[int]()
        for shards, _, _, reader in self._ranges:
            counts[shards[0]] += reader.count_hours() - 1
        return 1 + max(counts.values(), default=0)

    def read_records(self, layouts: Mapping[str, list[tuple[int, bytes, int]]]) -> Records:
        shard_layout_ids = collections.defaultdict[int, list[int]](list)
        for device_id, items in layouts.items():
            shard_layout_ids[get_shard(device_id)] += [layout_id for layout_id, *_ in items]
        parts = []
        for shards, start, end, reader in self._ranges:
            if layout_ids := [layout_id for shard in shards for layout_id in shard_layout_ids[shard]]:
                records = reader.read_records(layout_ids)
                parts.append(records.compress((records["minute"] >= start) & (records["minute"] < end)))
        return parts[0] if len(parts) == 1 else join_records(part.data for part in parts)

    def sum_cameras(
        self,
        device_ids: Sequence[str],
        boundaries: NDArray[np.int64],
        *,
        series_filter: SeriesFilter = ALL_SERIES,
        has_current_layouts: bool = True,
    ) -> Iterator[tuple[SeriesSums, NDArray[np.intp]]]:
        """Yield the sums of some cameras at a time, for the intervals that have records, with those intervals' indexes.

        Without `has_current_layouts`, a series appears only if it has records.
        """
        class_sets = read_class_sets(self._connection)
        batch_size = 1 + _BATCH_CAMERA_HOUR_COUNT // self.count_hours()
        for start in range(0, len(device_ids), batch_size):
            layouts = _read_layouts(self._connection, list(device_ids[start : start + batch_size]))
            records = self.read_records(layouts)
            has_records = np.zeros(len(boundaries) - 1, np.bool_)
            has_records[boundaries[1:].searchsorted(records["minute"], "right") if len(records) else 0] = True
            interval_indexes = np.flatnonzero(has_records)
            page = _Page(records, class_sets, np.append(boundaries[interval_indexes], boundaries[-1]))
            for device_id, items in layouts.items():
                if has_current_layouts:
                    page.add_camera(device_id, items, series_filter)
                elif stored_items := [
                    (layout_id, names, 0) for layout_id, names, _ in items if page.has_layout(layout_id)
                ]:
                    page.add_camera(device_id, stored_items, series_filter)
            yield page.build_sums(), interval_indexes


def _read_layouts(connection: sqlite3.Connection, device_ids: list[str]) -> dict[str, list[tuple[int, bytes, int]]]:
    """Return the identifier, names and `is_current` of each device's layouts, the current one first."""
    query = """
        SELECT json_group_array(json_array(device_id, -is_current, layout_id, hex(names))) FROM layouts
        WHERE device_id IN (SELECT value FROM json_each(?))
    """
    layouts: dict[str, list[tuple[int, bytes, int]]] = {}
    (text,) = connection.execute(query, [json.dumps(device_ids)]).fetchone()
    for device_id, is_current, layout_id, names in sorted(json.loads(text)):
        layouts.setdefault(device_id, []).append((layout_id, bytes.fromhex(names), is_current))
    for device_id in device_ids:
        items = layouts.setdefault(device_id, [])
        if not (items and items[0][2]):  # no operator has drawn on this camera, and its tracks still have missing time
            empty_id = compute_layout_id(device_id, _EMPTY_NAMES)
            items[:] = [(empty_id, encode_message(_EMPTY_NAMES), 1), *(item for item in items if item[0] != empty_id)]
    return layouts


@functools.lru_cache(maxsize=1024)
def _build_plan(sources: tuple[_Source, ...], series_filter: SeriesFilter) -> _Plan:
    members: dict[SeriesKey, dict[int, list[int]]] = {}  # the series of each row, by the index of its source
    for source_index, (content, class_names) in enumerate(sources):
        for key, series in _list_series(decode_message(content, ShapeNames), class_names):
            if series_filter.accepts(key):
                members.setdefault(key, {}).setdefault(source_index, []).append(series)
    groups = list(dict.fromkeys(map(tuple, members.values())))
    source_rows = [
        (
            [item for series in members.values() for item in series.get(index, ())],
            [row for row, series in enumerate(members.values()) for _ in series.get(index, ())],
        )
        for index in range(len(sources))
    ]
    source_groups = [[group for group, item in enumerate(groups) if index in item] for index in range(len(sources))]
    row_groups = [groups.index(tuple(series)) for series in members.values()]
    return _Plan(list(members), row_groups, len(groups), source_rows, source_groups)


def _merge_spellings(names: tuple[str, ...]) -> tuple[str, ...]:
    """Return the names in NFC, unless two shapes of one stored layout would then be summed."""
    normalized_names = tuple(map(normalize_name, names))
    return normalized_names if len(set(normalized_names)) == len(names) else names


def _list_series(names: ShapeNames, class_names: tuple[str, ...]) -> Iterator[tuple[SeriesKey, int]]:
    classes = list(enumerate(map(normalize_name, class_names)))
    names = ShapeNames(_merge_spellings(names.lines), _merge_spellings(names.zones), names.has_events)
    for (line_index, line), (class_index, class_name) in itertools.product(enumerate(names.lines), classes):
        for direction_index, direction in enumerate(DIRECTIONS):
            series = count_messages.get_line_series(line_index, class_index, direction_index)
            yield SeriesKey("line", line, class_name, direction), series
    for (zone_index, zone), (class_index, class_name) in itertools.product(enumerate(names.zones), classes):
        yield SeriesKey("zone", zone, class_name, None), count_messages.get_zone_series(zone_index, class_index)
    if names.has_events:
        yield from _list_event_series(names, classes[: count_messages.MAX_EVENT_CLASS_COUNT])


def _list_event_series(names: ShapeNames, classes: list[tuple[int, str]]) -> Iterator[tuple[SeriesKey, int]]:
    get_series = count_messages.get_event_series
    for class_index, class_name in classes:
        yield SeriesKey("track", "", class_name, None), get_series(count_messages.TRACK_EVENT, class_index)
    for (first_index, first), (second_index, second) in itertools.permutations(enumerate(names.lines), 2):
        for class_index, class_name in classes:
            series = get_series(count_messages.MOVEMENT_EVENT, class_index, first_index, second_index)
            yield SeriesKey("movement", first, class_name, second), series
    for (zone_index, zone), (class_index, class_name) in itertools.product(enumerate(names.zones), classes):
        key = SeriesKey("visit", zone, class_name, None)
        yield key, get_series(count_messages.VISIT_EVENT, class_index, zone_index)
        yield key, count_messages.get_zone_series(zone_index, class_index) + _VISIT_TIME_OFFSET


class _Page:
    """The rows of several cameras, which are summed together. Sources, rows and groups are numbered across cameras."""

    def __init__(self, records: Records, class_sets: dict[int, tuple[str, ...]], boundaries: NDArray[np.int64]) -> None:
        self._records, self._class_sets, self._boundaries = records, class_sets, boundaries
        is_start = np.ones(len(records), np.bool_)  # stored rows are long runs of one source
        is_start[1:] = (np.diff(records["layout_id"]) != 0) | (np.diff(records["class_set_id"]) != 0)
        layout_ids, layout_indexes = np.unique(records["layout_id"][is_start], return_inverse=True)
        keys, indexes = np.unique(layout_indexes << 32 | records["class_set_id"][is_start], return_inverse=True)
        self._record_sources = indexes[is_start.cumsum() - 1]
        self._layout_sources: dict[int, list[tuple[int, int]]] = {}  # the source and class set, by layout
        for source, (layout_id, key) in enumerate(zip(layout_ids[keys >> 32].tolist(), keys.tolist(), strict=True)):
            self._layout_sources.setdefault(layout_id, []).append((source, key % 2**32))
        self._source_groups: list[list[int]] = [[] for _ in keys]
        self._series_keys: list[int] = []  # source * SERIES_COUNT + series
        self._series_rows: list[int] = []
        self._rows: list[tuple[str, SeriesKey, int]] = []  # with the group
        self._group_count = 0

    def has_layout(self, layout_id: int) -> bool:
        return layout_id in self._layout_sources

    def count_values(self) -> int:
        return len(self._rows) * (len(self._boundaries) - 1)

    def add_camera(self, device_id: str, layouts: list[tuple[int, bytes, int]], series_filter: SeriesFilter) -> None:
        """The current layout is always a source, so that its series appear as missing if nothing was observed."""
        sources: list[tuple[int | None, _Source]] = []
        for layout_id, names, is_current in layouts:
            items = self._layout_sources.get(layout_id, [])
            sources += [(source, (names, self._class_sets[class_set_id])) for source, class_set_id in items]
            if is_current and self._class_sets and not items:
                sources.append((None, (names, next(reversed(self._class_sets.values())))))
        plan, interval_count = _build_plan(tuple(item for _, item in sources), series_filter), len(self._boundaries) - 1
        if len(plan.keys) * interval_count > MAX_CAMERA_VALUE_COUNT:
            raise InvalidInputError(
                f"{device_id} has {len(plan.keys)} series of {interval_count:,} intervals, and a query returns at most "
                f"{MAX_CAMERA_VALUE_COUNT:,} values per camera; choose a longer interval or one line"
            )
        first_row, first_group = len(self._rows), self._group_count
        for (source, _), (series, rows), groups in zip(sources, plan.source_rows, plan.source_groups, strict=True):
            if source is not None:
                self._series_keys += [source * SERIES_COUNT + item for item in series]
                self._series_rows += [first_row + row for row in rows]
                self._source_groups[source] = [first_group + group for group in groups]
        self._rows += [
            (device_id, key, first_group + group) for key, group in zip(plan.keys, plan.row_groups, strict=True)
        ]
        self._group_count += plan.group_count

    def build_sums(self) -> SeriesSums:
        if not self._rows:
            return SeriesSums([], [], create_measures(0, len(self._boundaries) - 1))
        seconds, minutes = self._sum_seconds()
        (totals, peaks), object_seconds = self._sum_rows(minutes)
        device_ids, keys, groups = map(list, zip(*self._rows, strict=True))
        return SeriesSums(device_ids, keys, Measures(totals, peaks, object_seconds, *seconds[:, groups]))

    def _find_intervals(self, minutes: NDArray[np.integer]) -> NDArray[np.intp]:
        return self._boundaries[1:].searchsorted(minutes, "right")

    def _sum_rows(self, minutes: _Minutes) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
        """Return the totals and the peaks, and the zones' objects summed over time, by row and interval."""
        records, interval_count = self._records, len(self._boundaries) - 1
        sources = self._record_sources
        if any(key.kind == "visit" for _, key, _ in self._rows):
            (zone_indexes,) = (records["series"] & KIND_MASK == ZONE_KIND).nonzero()
            copies = records.take(zone_indexes)
            copies["series"] += _VISIT_TIME_OFFSET
            copies["peak"] = 0
            records = join_records([records.tobytes(), copies.tobytes()])
            sources = np.concatenate([sources, sources[zone_indexes]])
        order = np.argsort(keys := np.array([*self._series_keys, 2**62]))
        record_keys = sources * SERIES_COUNT + records["series"]
        positions = order[keys[order].searchsorted(record_keys)]
        # The last row takes the records of unselected series.
        rows = np.where(keys[positions] == record_keys, np.array([*self._series_rows, 0])[positions], len(self._rows))
        indexes = rows * interval_count + self._find_intervals(records["minute"])
        sums = np.zeros((2, (len(self._rows) + 1) * interval_count), np.int64)
        is_occupancy = records["series"] & KIND_MASK == ZONE_KIND  # its total depends on the frame rate
        np.add.at(sums[0], indexes, records["total"].astype(np.int64) * ~is_occupancy)
        np.maximum.at(sums[1], indexes, records["peak"].astype(np.int64))
        (selected,) = (is_occupancy & (rows < len(self._rows))).nonzero()
        minute_keys = (
            np.array([group for _, _, group in self._rows])[rows[selected]] << 32 | records["minute"][selected]
        )
        positions = minutes.keys.searchsorted(minute_keys)
        durations_s = minutes.frame_durations_s[positions] * (minutes.keys[positions] == minute_keys)
        object_seconds = np.zeros(len(self._rows) * interval_count)
        np.add.at(
            object_seconds,
            indexes[selected],
            np.round(records["total"][selected] * durations_s * OBJECT_TICKS_PER_S) / OBJECT_TICKS_PER_S,
        )
        return sums.reshape(2, -1, interval_count)[:, :-1], object_seconds.reshape(-1, interval_count)

    def _sum_seconds(self) -> tuple[NDArray[np.int64], _Minutes]:
        """Return observed seconds, those of minutes with frames, flagged seconds and FLAGS, by group and interval.

        A second that two edges observed counts once.
        """
        (indexes,) = (self._records["series"] & KIND_MASK == SECONDS_KIND).nonzero()
        sources, sizes = self._record_sources[indexes], np.array([*map(len, self._source_groups)], np.intp)
        counts, all_groups = sizes[sources], np.fromiter(itertools.chain.from_iterable(self._source_groups), np.int64)
        # Each record is repeated for every group of its source.
        groups = all_groups[(sizes.cumsum()[sources] - counts.cumsum()).repeat(counts) + np.arange(counts.sum())]
        records = self._records.take(indexes.repeat(counts))
        keys, key_indexes = np.unique(groups << 32 | records["minute"], return_inverse=True)
        flag_numbers, interval_count = np.minimum(records["series"] >> 2, len(FLAGS) + 1), len(self._boundaries) - 1
        seconds = np.zeros((len(FLAGS) + 2, len(keys)), np.int64)  # observed, each flag, and unknown flags
        np.bitwise_or.at(seconds, (flag_numbers, key_indexes), records["peak"])
        cells = (keys >> 32) * interval_count + self._find_intervals(keys % 2**32)
        sums = np.zeros((4, self._group_count * interval_count), np.int64)
        observed_s, frame_counts = np.bitwise_count(seconds[0]).astype(np.int64), np.zeros(len(keys), np.int64)
        np.add.at(frame_counts, key_indexes, records["total"].astype(np.int64) * (flag_numbers == 0))
        sampled_s = np.maximum(observed_s, 1) * (frame_counts > 0)
        minutes = _Minutes(np.append(keys, 2**62), np.append(sampled_s / np.maximum(frame_counts, 1), 0))
        np.add.at(sums[0], cells, observed_s)
        np.add.at(sums[1], cells, sampled_s)
        np.add.at(sums[2], cells, np.bitwise_count(seconds[0] & np.bitwise_or.reduce(seconds[1:])).astype(np.int64))
        np.bitwise_or.at(sums[3], cells, (1 << np.arange(len(FLAGS))) @ (seconds[1:-1] != 0))
        return sums.reshape(4, -1, interval_count), minutes
