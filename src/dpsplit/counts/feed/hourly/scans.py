"""DuckDB's part of a query: sums over the periods that files of hourly sums supply.

A first scan lists the cameras' sets of series, which gives the result's rows. Further scans sum each hour's column by
subject, series and day. NumPy then adds the hours into the query's intervals, and a set's time to each of its series.
"""

import collections
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import duckdb
import numpy as np
from numpy.typing import NDArray

from dpsplit.counts.feed.hourly import engine, rows
from dpsplit.counts.feed.hourly.plans import QueryPlan
from dpsplit.counts.feed.hourly.rows import HOUR_COLUMNS, MEASURE_BIT_COUNT, MEASURE_FIELDS, SeriesSet
from dpsplit.protocol.count_sums import (
    OBJECT_TICKS_PER_S,
    UNION_OPERATORS,
    Measures,
    SeriesFilter,
    SeriesKey,
    SeriesSums,
    check_value_count,
    create_measures,
    merge_shape,
)

_MAX_COPIED_CAMERA_COUNT = 200  # up to which one scan copies the cameras' rows for the later ones
_SCAN_ROW_COUNT = 200_000  # the result's rows times the days of one scan, which bounds its memory
_MEASURE_MASK = (1 << MEASURE_BIT_COUNT) - 1
_FLAG_INDEX = list(MEASURE_FIELDS).index("flag_bits")


class PartialSums(NamedTuple):
    sums: SeriesSums
    camera_series: dict[str, list[SeriesSet]]  # by device: its selected series, in sets that may overlap


class _Segments(NamedTuple):
    """A segment is the rows with one `start`: a day's whole hours, or the second parts of its divided hours."""

    start_minutes: list[int]
    interval_indexes: NDArray[np.intp]  # by segment and hour; -1 where the query does not take that period


def sum_periods(
    plan: QueryPlan,
    subjects: Mapping[str, str],
    series_filter: SeriesFilter,
    *,
    merges_shapes: bool = False,
    interval_count: int,
    max_value_count: int,
) -> PartialSums:
    """Sum each camera of `subjects` into its subject. Raise InvalidInputError beyond `max_value_count` values."""
    if not (plan.files and subjects):
        return PartialSums(SeriesSums([], [], create_measures(0, interval_count)), {})
    with engine.open_cursor() as cursor:
        scan = _Scan(cursor, plan, subjects, series_filter)
        camera_set_ids, sets = scan.list_sets()
        layout = _ResultLayout(subjects, camera_set_ids, sets, merges_shapes=merges_shapes)
        check_value_count(layout.series_row_count * interval_count, max_value_count)
        measures = create_measures(len(layout.row_indexes), interval_count)
        if layout.row_indexes:
            scan.add_values(measures, layout)
    camera_series = {name: [sets[set_id] for set_id in set_ids] for name, set_ids in camera_set_ids.items()}
    return PartialSums(layout.build_sums(measures), camera_series)


class _ResultLayout:
    """Numbers the targets, which are the result's keys and then the sets, and the pairs of a subject and a target."""

    def __init__(
        self,
        subjects: Mapping[str, str],
        camera_set_ids: Mapping[str, list[int]],
        sets: Mapping[int, SeriesSet],
        *,
        merges_shapes: bool,
    ) -> None:
        key_targets: dict[SeriesKey, int] = {}
        stored_targets = {
            key: key_targets.setdefault(merge_shape(key) if merges_shapes else key, len(key_targets))
            for key in dict.fromkeys(key for keys in sets.values() for key in keys)
        }
        self._keys = list(key_targets)
        set_targets = {set_id: len(key_targets) + index for index, set_id in enumerate(sets)}
        # By `series_id`, without its measure.
        self.targets = {rows.compute_series_id(key): target for key, target in stored_targets.items()} | set_targets
        self._subjects = list(dict.fromkeys(subjects.values()))
        subject_indexes = {subject: index for index, subject in enumerate(self._subjects)}
        pairs = dict.fromkeys(
            (subject_indexes[subjects[name]], set_id) for name, set_ids in camera_set_ids.items() for set_id in set_ids
        )
        self.row_indexes: dict[tuple[int, int], int] = {}  # by subject and target
        self._series_rows = [
            self.row_indexes.setdefault((subject, stored_targets[key]), len(self.row_indexes))
            for subject, set_id in pairs
            for key in sets[set_id]
        ]
        self.series_row_count = len(self.row_indexes)
        set_rows = [
            self.row_indexes.setdefault((subject, set_targets[set_id]), len(self.row_indexes))
            for subject, set_id in pairs
        ]
        self._set_rows = np.repeat(set_rows, [len(sets[set_id]) for _, set_id in pairs])  # as `_series_rows`
        codes = np.array([subject << 32 | target for subject, target in self.row_indexes], np.int64)
        self._order = codes.argsort()
        self._sorted_codes = codes[self._order]

    def find_rows(self, subjects: NDArray[np.integer], targets: NDArray[np.integer]) -> NDArray[np.intp]:
        return self._order[self._sorted_codes.searchsorted(subjects.astype(np.int64) << 32 | targets)]

    def build_sums(self, measures: Measures) -> SeriesSums:
        """Give each set's time to its series, and drop the rows of the sets."""
        interval_count = measures.total.shape[1]
        batch_size = 1 + _SCAN_ROW_COUNT // interval_count
        for start in range(0, len(self._series_rows), batch_size):
            series_rows = np.array(self._series_rows[start : start + batch_size])
            cells = (series_rows[:, None] * interval_count + np.arange(interval_count)).ravel()
            for name in rows.TIME_MEASURES:
                array = getattr(measures, name)
                UNION_OPERATORS[name].at(
                    array.ravel(), cells, array[self._set_rows[start : start + batch_size]].ravel()
                )
        pairs = list(self.row_indexes)[: self.series_row_count]
        return SeriesSums(
            [self._subjects[subject] for subject, _ in pairs],
            [self._keys[target] for _, target in pairs],
            Measures._make(array[: self.series_row_count] for array in measures),
        )


class _Scan:
    def __init__(
        self,
        cursor: duckdb.DuckDBPyConnection,
        plan: QueryPlan,
        subjects: Mapping[str, str],
        series_filter: SeriesFilter,
    ) -> None:
        self._series_filter = series_filter
        self._summed_sections = sorted({rows.TIME_SECTION, *map(rows.get_section, series_filter.kinds)})
        self._cursor = cursor
        self._plan = plan
        self._device_ids = list(subjects)
        self._segments = _build_segments(plan.periods)
        subject_indexes = {subject: index for index, subject in enumerate(dict.fromkeys(subjects.values()))}
        engine.create_table(
            cursor,
            "cameras",
            device_id=("VARCHAR", self._device_ids),
            device_index=("INTEGER", list(range(len(subjects)))),
            subject_index=("INTEGER", [subject_indexes[subject] for subject in subjects.values()]),
        )
        engine.create_table(
            cursor,
            "segments",
            start_us=("BIGINT", [60_000_000 * minute for minute in self._segments.start_minutes]),
            segment_index=("INTEGER", list(range(len(self._segments.start_minutes)))),
            taken_hours=("INTEGER", ((self._segments.interval_indexes >= 0) @ (1 << np.arange(24))).tolist()),
        )
        self._is_copied = False
        if len(subjects) <= _MAX_COPIED_CAMERA_COUNT:
            columns = (
                f"section, series_id, series, {', '.join(HOUR_COLUMNS)}, device_index, subject_index, segment_index"
            )
            source = f"{self._format_source()} WHERE section IN {[*self._summed_sections, rows.EXTREME_SECTION]}"
            cursor.execute(f"CREATE TEMP TABLE copied_rows AS SELECT {columns} FROM {source}")
            self._is_copied = True

    def _format_source(self, days: Sequence[int] | None = None) -> str:
        """Return a table of the cameras' rows that have a taken hour. The range of names skips other row groups."""
        if self._is_copied:
            return "copied_rows"
        paths = [path for day in days or self._plan.files for path in self._plan.files[day]]
        first_name, last_name = map(engine.quote_text, (min(self._device_ids), max(self._device_ids)))
        return f"""(
            FROM {engine.format_scan(paths)} JOIN cameras USING (device_id) JOIN segments ON epoch_us(start) = start_us
            WHERE device_id BETWEEN {first_name} AND {last_name} AND hours & taken_hours != 0
        )"""

    def list_sets(self) -> tuple[dict[str, list[int]], dict[int, SeriesSet]]:
        """Return each camera's sets that have a selected series, and the selected series of each of those sets."""
        condition = f"section = {rows.EXTREME_SECTION} AND series_id & {_MEASURE_MASK} = {_FLAG_INDEX}"
        self._cursor.execute(f"""
            CREATE TEMP TABLE members AS
            SELECT device_index, series_id >> {MEASURE_BIT_COUNT} AS set_id, any_value(series) AS series
            FROM {self._format_source()} WHERE {condition} GROUP BY ALL
        """)
        texts = self._cursor.execute("SELECT set_id, any_value(series) FROM members GROUP BY ALL ORDER BY 1").fetchall()
        sets = {
            set_id: tuple(filter(self._series_filter.accepts, rows.decode_series_set(text))) for set_id, text in texts
        }
        sets = {set_id: keys for set_id, keys in sets.items() if keys}
        camera_set_ids = collections.defaultdict[str, list[int]](list)
        query = "SELECT device_index, set_id FROM members ORDER BY ALL"
        for device_index, set_id in self._cursor.execute(query).fetchall():
            if set_id in sets:
                camera_set_ids[self._device_ids[device_index]].append(set_id)
        return camera_set_ids, sets

    def add_values(self, measures: Measures, layout: _ResultLayout) -> None:
        engine.create_table(
            self._cursor,
            "targets",
            id=("BIGINT", list(layout.targets)),
            target=("INTEGER", list(layout.targets.values())),
        )
        sums = ", ".join(f"sum({column})::BIGINT AS {column}" for column in HOUR_COLUMNS)
        extremes = ", ".join(
            f"if(measure_index = {_FLAG_INDEX}, bit_or({column}), max({column}))::BIGINT AS {column}"
            for column in HOUR_COLUMNS
        )
        for days in self._split_days(len(layout.row_indexes)):
            for aggregates, selected_sections in (sums, self._summed_sections), (extremes, [rows.EXTREME_SECTION]):
                result = self._cursor.execute(f"""
                    SELECT subject_index, target, segment_index, series_id & {_MEASURE_MASK} AS measure_index,
                        {aggregates}
                    FROM {self._format_source(days)} JOIN targets ON series_id >> {MEASURE_BIT_COUNT} = id
                    WHERE section IN {selected_sections} GROUP BY subject_index, target, segment_index, measure_index
                """).fetchnumpy()
                self._add_hours(measures, layout, {name: np.asarray(column) for name, column in result.items()})

    def _split_days(self, row_count: int) -> Iterator[Sequence[int] | None]:
        days = list(self._plan.files)
        day_count = len(days) if self._is_copied else 1 + _SCAN_ROW_COUNT // row_count
        return (days[start : start + day_count] for start in range(0, len(days), day_count))

    def _add_hours(self, measures: Measures, layout: _ResultLayout, result: Mapping[str, NDArray[np.int64]]) -> None:
        row_indexes = layout.find_rows(result["subject_index"], result["target"])
        values = np.stack([result[column] for column in HOUR_COLUMNS], 1)
        for measure_index, (measure, field) in enumerate(MEASURE_FIELDS.items()):
            is_selected = result["measure_index"] == measure_index
            intervals = self._segments.interval_indexes[result["segment_index"][is_selected]]
            array = getattr(measures, field)
            cells = (row_indexes[is_selected, None] * array.shape[1] + intervals)[intervals >= 0]
            taken_values = values[is_selected][intervals >= 0]
            scaled_values = taken_values / OBJECT_TICKS_PER_S if measure == "object_ticks" else taken_values
            UNION_OPERATORS[field].at(array.ravel(), cells, scaled_values)


def _build_segments(periods: Mapping[int, int]) -> _Segments:
    minutes = np.array(list(periods))
    hours = minutes // 60 % 24
    start_minutes, segment_indexes = np.unique(minutes - 60 * hours, return_inverse=True)
    interval_indexes = np.full((len(start_minutes), 24), -1)
    interval_indexes[segment_indexes, hours] = list(periods.values())
    return _Segments(start_minutes.tolist(), interval_indexes)
