"""DuckDB's part of a query: sums over the periods that files of hourly sums supply."""

import math
from collections.abc import Mapping, Sequence

import duckdb
import numpy as np

from dpsplit.common.names import normalize_name
from dpsplit.feed.hourly import engine
from dpsplit.feed.hourly.plans import QueryPlan
from dpsplit.protocol.count_sums import (
    MERGED_NAME,
    UNION_OPERATORS,
    Measures,
    SeriesFilter,
    SeriesKey,
    SeriesSums,
    check_value_count,
    create_measures,
    get_measure_dtype,
)

_FUNCTION_NAMES = {"add": "sum", "maximum": "max", "bitwise_or": "bit_or"}
_AGGREGATES = ", ".join(
    f"{_FUNCTION_NAMES[operator.__name__]}({name})::{'BIGINT' if get_measure_dtype(name) is np.int64 else 'DOUBLE'} "
    f"AS {name}"
    for name, operator in UNION_OPERATORS.items()
)
_MERGED_KEY_COLUMNS = f"kind, '{MERGED_NAME}' AS name, class_name, NULL::VARCHAR AS direction"


class HourlyScan:
    """The cameras of `subjects`, each summed into its subject, over the periods of `plan`."""

    def __init__(
        self, plan: QueryPlan, subjects: Mapping[str, str], *, series_filter: SeriesFilter, merges_shapes: bool = False
    ) -> None:
        self._plan = plan
        self._device_indexes = {device_id: index for index, device_id in enumerate(subjects)}
        subject_indexes = {subject: index for index, subject in enumerate(dict.fromkeys(subjects.values()))}
        self._subjects = list(subject_indexes)
        self._camera_columns: dict[str, tuple[str, Sequence[object]]] = {
            "device_id": ("VARCHAR", list(subjects)),
            "device_index": ("INTEGER", list(range(len(subjects)))),
            "subject_index": ("INTEGER", [subject_indexes[subject] for subject in subjects.values()]),
        }
        self._key_columns = _MERGED_KEY_COLUMNS if merges_shapes else engine.KEY_COLUMNS
        # The range of names lets DuckDB skip the row groups of other cameras.
        self._condition = f"device_id BETWEEN {engine.quote_text(min(subjects))} AND {engine.quote_text(max(subjects))}"
        self._condition += f" AND list_contains([{', '.join(map(engine.quote_text, series_filter.kinds))}], kind)"
        if series_filter.shape_name is not None:
            content = normalize_name(series_filter.shape_name).encode().hex()
            self._condition += f" AND nfc_normalize(name) = decode(unhex('{content}'))"

    def sum_periods(self, interval_count: int, max_value_count: int) -> SeriesSums:
        """Raise InvalidInputError if the rows times `interval_count` exceed `max_value_count`."""
        if not self._plan.files:
            return SeriesSums([], [], create_measures(0, interval_count))
        with self._open_cursor() as cursor:
            try:
                cursor.execute(f"""
                    CREATE TEMP TABLE cells AS
                    SELECT subject_index, {self._key_columns}, interval_index, {_AGGREGATES}
                    FROM {engine.format_scan(self._plan.files)}
                    JOIN cameras USING (device_id) JOIN periods USING (start) WHERE {self._condition} GROUP BY ALL
                """)
            except duckdb.OutOfMemoryException:
                check_value_count(math.inf, max_value_count)
            row_columns = f"subject_index, {engine.KEY_COLUMNS}"
            rows = cursor.execute(f"SELECT DISTINCT {row_columns} FROM cells ORDER BY ALL").fetchall()
            check_value_count(len(rows) * interval_count, max_value_count)
            cells = cursor.execute(f"""
                SELECT dense_rank() OVER (ORDER BY {row_columns}) - 1 AS row_index, * EXCLUDE ({row_columns}) FROM cells
            """).fetchnumpy()
        measures = create_measures(len(rows), interval_count)
        for name, array in zip(Measures._fields, measures, strict=True):
            array[cells["row_index"], cells["interval_index"]] = cells[name]
        return SeriesSums([self._subjects[row[0]] for row in rows], [SeriesKey(*row[1:]) for row in rows], measures)

    def count_members(
        self, device_ids: Sequence[str], keys: Sequence[SeriesKey]
    ) -> dict[tuple[str, SeriesKey], tuple[int, int]]:
        """Return how many cameras, and how many of their series, each row of the sums has.

        They are those of the periods, and the pairs of `device_ids` and `keys`, which the minutes supply.
        """
        key_indexes = {key: index for index, key in enumerate(dict.fromkeys(keys))}
        arrays = {
            "device_index": np.fromiter(map(self._device_indexes.__getitem__, device_ids), np.int32),
            "key_index": np.fromiter(map(key_indexes.__getitem__, keys), np.int32),
        }
        columns = f"device_id, {engine.KEY_COLUMNS}"
        selections = [f"SELECT {columns} FROM members JOIN keys USING (key_index) JOIN cameras USING (device_index)"]
        for is_whole, condition in ((True, "is_first"), (False, "start IN (SELECT start FROM periods)")):
            paths = [path for path, is_whole_file in self._plan.files.items() if is_whole_file == is_whole]
            if paths:
                selections.append(
                    f"SELECT {columns} FROM {engine.format_scan(paths)} WHERE {condition} AND {self._condition}"
                )
        with self._open_cursor() as cursor:
            cursor.register("members", arrays)
            engine.create_key_table(cursor, list(key_indexes))
            rows = cursor.execute(f"""
                SELECT subject_index, {self._key_columns}, count(DISTINCT device_index), count(*)
                FROM (SELECT DISTINCT * FROM ({" UNION ALL ".join(selections)})) JOIN cameras USING (device_id)
                GROUP BY ALL
            """).fetchall()
        return {(self._subjects[row[0]], SeriesKey(*row[1:-2])): (row[-2], row[-1]) for row in rows}

    def _open_cursor(self) -> duckdb.DuckDBPyConnection:
        cursor = engine.open_cursor()
        engine.create_table(cursor, "cameras", self._camera_columns)
        starts_us = [60_000_000 * minute for minute in self._plan.periods]
        indexes = list(self._plan.periods.values())
        engine.create_table(
            cursor, "times", {"start_us": ("BIGINT", starts_us), "interval_index": ("INTEGER", indexes)}
        )
        cursor.execute("CREATE TEMP TABLE periods AS SELECT make_timestamptz(start_us) AS start, * FROM times")
        return cursor
