"""Sums stored counts over intervals. Lines, zones and classes of equal names form one series across layouts."""

import functools
import itertools
import json
import sqlite3
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.names import normalize_name
from dpsplit.feed.count_copies import read_class_sets
from dpsplit.feed.count_records import Records
from dpsplit.feed.count_tables import RecordReader
from dpsplit.protocol import count_messages
from dpsplit.protocol.camera_layout import DIRECTIONS
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.control_room_messages import CountsRequest, CountsResponse
from dpsplit.protocol.count_messages import FLAGS, KIND_MASK, SECONDS_KIND, SERIES_COUNT, ZONE_KIND, ShapeNames
from dpsplit.protocol.count_sums import Measures, SeriesKey, SeriesSums, build_series, create_measures

MAX_CAMERA_VALUE_COUNT = 5_000_000
_PAGE_VALUE_COUNT = 400_000
_PAGE_CAMERA_HOUR_COUNT = 2000
_TYPICAL_SERIES_COUNT = 16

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


def query_counts(connection: sqlite3.Connection, request: CountsRequest) -> CountsResponse:
    boundaries = np.array(request.boundaries)
    if (np.diff(boundaries) <= 0).any():
        raise InvalidInputError("the boundaries of the intervals must increase")
    reader = RecordReader(connection, request.boundaries[0], request.boundaries[-1])
    max_device_count = 1 + min(
        _PAGE_CAMERA_HOUR_COUNT // reader.count_hours(), _PAGE_VALUE_COUNT // (_TYPICAL_SERIES_COUNT * len(boundaries))
    )
    device_ids = [request.device_id] if request.device_id else _list_devices(connection, request, max_device_count + 1)
    layouts = _read_layouts(connection, device_ids[:max_device_count])
    records = reader.read_records([layout_id for items in layouts.values() for layout_id, *_ in items])
    records = records.compress((records["minute"] >= boundaries[0]) & (records["minute"] < boundaries[-1]))
    page = _Page(records, read_class_sets(connection), boundaries)
    for index, device_id in enumerate(device_ids):
        if index == max_device_count or page.count_values() >= _PAGE_VALUE_COUNT:
            return CountsResponse(list(build_series(page.build_sums())), device_id)
        page.add_camera(device_id, layouts.get(device_id, []), request.shape_name)
    return CountsResponse(list(build_series(page.build_sums())), None)


def _list_devices(connection: sqlite3.Connection, request: CountsRequest, count: int) -> list[str]:
    selection = "SELECT DISTINCT device_id FROM layouts WHERE device_id >= ? AND names != ? ORDER BY device_id LIMIT ?"
    query = f"SELECT json_group_array(device_id) FROM ({selection})"
    parameters = [request.first_device_id, encode_message(ShapeNames((), ())), count]
    return sorted(json.loads(connection.execute(query, parameters).fetchone()[0]))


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
    return layouts


@functools.lru_cache(maxsize=1024)
def _build_plan(sources: tuple[_Source, ...], shape_name: str | None) -> _Plan:
    members: dict[SeriesKey, dict[int, list[int]]] = {}  # the series of each row, by the index of its source
    for source_index, (content, class_names) in enumerate(sources):
        for key, series in _list_series(decode_message(content, ShapeNames), class_names):
            if shape_name is None or normalize_name(shape_name) == normalize_name(key.name):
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
    names = ShapeNames(_merge_spellings(names.lines), _merge_spellings(names.zones))
    for (line_index, line), (class_index, class_name) in itertools.product(enumerate(names.lines), classes):
        for direction_index, direction in enumerate(DIRECTIONS):
            series = count_messages.get_line_series(line_index, class_index, direction_index)
            yield SeriesKey("line", line, class_name, direction), series
    for (zone_index, zone), (class_index, class_name) in itertools.product(enumerate(names.zones), classes):
        yield SeriesKey("zone", zone, class_name, None), count_messages.get_zone_series(zone_index, class_index)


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

    def count_values(self) -> int:
        return len(self._rows) * (len(self._boundaries) - 1)

    def add_camera(self, device_id: str, layouts: list[tuple[int, bytes, int]], shape_name: str | None) -> None:
        """The current layout is always a source, so that its series appear as missing if nothing was observed."""
        sources: list[tuple[int | None, _Source]] = []
        for layout_id, names, is_current in layouts:
            items = self._layout_sources.get(layout_id, [])
            sources += [(source, (names, self._class_sets[class_set_id])) for source, class_set_id in items]
            if is_current and self._class_sets and not items:
                sources.append((None, (names, next(reversed(self._class_sets.values())))))
        plan, interval_count = _build_plan(tuple(item for _, item in sources), shape_name), len(self._boundaries) - 1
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
        totals[[key.kind == "zone" for key in keys]] = 0  # objects summed over frames, which depend on the frame rate
        return SeriesSums(device_ids, keys, Measures(totals, peaks, object_seconds, *seconds[:, groups]))

    def _find_intervals(self, minutes: NDArray[np.integer]) -> NDArray[np.intp]:
        return self._boundaries[1:].searchsorted(minutes, "right")

    def _sum_rows(self, minutes: _Minutes) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
        """Return the totals and the peaks, and the zones' objects summed over time, by row and interval."""
        records, interval_count = self._records, len(self._boundaries) - 1
        order = np.argsort(keys := np.array([*self._series_keys, 2**62]))
        record_keys = self._record_sources * SERIES_COUNT + records["series"]
        positions = order[keys[order].searchsorted(record_keys)]
        # The last row takes the records of unselected series.
        rows = np.where(keys[positions] == record_keys, np.array([*self._series_rows, 0])[positions], len(self._rows))
        indexes = rows * interval_count + self._find_intervals(records["minute"])
        sums = np.zeros((2, (len(self._rows) + 1) * interval_count), np.int64)
        np.add.at(sums[0], indexes, records["total"].astype(np.int64))
        np.maximum.at(sums[1], indexes, records["peak"].astype(np.int64))
        (selected,) = ((records["series"] & KIND_MASK == ZONE_KIND) & (rows < len(self._rows))).nonzero()
        minute_keys = (
            np.array([group for _, _, group in self._rows])[rows[selected]] << 32 | records["minute"][selected]
        )
        positions = minutes.keys.searchsorted(minute_keys)
        durations_s = minutes.frame_durations_s[positions] * (minutes.keys[positions] == minute_keys)
        object_seconds = np.zeros(len(self._rows) * interval_count)
        np.add.at(object_seconds, indexes[selected], records["total"][selected] * durations_s)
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
