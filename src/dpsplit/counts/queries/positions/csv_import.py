"""Reads an operator's CSV file of vehicle positions. A month of a fleet has gigabytes, so DuckDB reads the rows.

Python parses only the distinct vehicles, minutes and unusual coordinates. DuckDB's own casts would ignore an offset or
a "PM" in silence.
"""

import contextlib
import csv
import functools
import glob
import gzip
import shutil
import zlib
import zoneinfo
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import duckdb
import numpy as np

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import create_service_directory, lock_directory
from dpsplit.common.spreadsheets import find_header, unescape_cell
from dpsplit.counts.feed.hourly.engine import build_settings, create_table, quote_text
from dpsplit.counts.queries.positions import day_files
from dpsplit.counts.queries.positions.day_files import DAY_S, FIX_DTYPE, STEPS_PER_DEGREE
from dpsplit.counts.queries.positions.timestamps import DateOrder, parse_minute
from dpsplit.protocol import labels

MAX_VEHICLE_COUNT = 100_000
MAX_DAY_COUNT = 400
_MAX_DISTINCT_TEXT_COUNT = 2_000_000  # of minutes, and of coordinates that are no plain numbers
_MAX_CONFLICT_FRACTION = 0.05
_MAX_SAME_SECOND_STEPS = STEPS_PER_DEGREE // 1000  # about 100 m
_MIN_TIME_S = 946_684_800  # the year 2000
_HEADER_SEARCH_BYTES = 2**18
# By field: the names of its column without separators, the preferred one first.
COLUMN_NAMES = {
    "vehicle": ("vehicle", "vehicleid", "vehicleref", "vehiclenumber", "vehicleno", "bus", "busid", "fleetnumber"),
    "time": ("timestamp", "datetime", "recordedattime", "recordedat", "eventtimestamp", "gpstime", "time", "utctime"),
    "latitude": ("latitude", "positionlatitude", "gpslatitude", "gpslat"),
    "longitude": ("longitude", "positionlongitude", "gpslongitude", "gpslon"),
}
FIELD_NAMES = (*COLUMN_NAMES, "date")
_ABSENT_TEXTS = "('', '-', 'null', 'none', 'nan', 'na', 'n/a', '#n/a', '\\n')"
# A timestamp becomes the text of its minute, and its seconds. A Unix time has only seconds.
_ADD_ROWS = """
    INSERT INTO texts SELECT vehicle,
        CASE WHEN unix_time IS NOT NULL THEN NULL
            WHEN has_seconds THEN left(time, colon + 2) || ltrim(substr(time, colon + 6), '.,0123456789')
            ELSE time END,
        CASE WHEN unix_time >= 1e11 THEN unix_time / 1000 WHEN unix_time IS NOT NULL THEN unix_time
            WHEN has_seconds THEN try_cast(substr(time, colon + 4, 2) AS DOUBLE) ELSE 0 END,
        latitude, CASE WHEN latitude IS NULL THEN latitude_text END,
        longitude, CASE WHEN longitude IS NULL THEN longitude_text END
    FROM (
        SELECT *, strpos(time, ':') AS colon,
            substr(time, colon + 3, 3) BETWEEN ':00' AND ':60' AND colon > 0
                AND try_cast(substr(time, colon + 4, 2) AS UTINYINT) IS NOT NULL AS has_seconds,
            CASE WHEN colon = 0 AND try_cast(replace(time, ',', '.') AS DOUBLE) BETWEEN 1e9 AND 1e13
                AND NOT contains(lower(time), 'e') THEN replace(time, ',', '.')::DOUBLE END AS unix_time,
            parse_degrees(latitude_text, 90) AS latitude, parse_degrees(longitude_text, 180) AS longitude
        FROM cells
    ) WHERE latitude IS NOT NULL OR latitude_text != $header_cell AND (vehicle || time || latitude_text) != ''
"""
_SCHEMA = f"""
    CREATE MACRO to_steps(degrees, max_degrees) AS
        CASE WHEN abs(degrees) <= max_degrees THEN round(degrees * {STEPS_PER_DEGREE})::INTEGER END;
    CREATE MACRO parse_degrees(text, max_degrees) AS to_steps(try_cast(replace(text, ',', '.') AS DOUBLE), max_degrees);
    CREATE TABLE texts (
        vehicle VARCHAR, minute VARCHAR, seconds DOUBLE,
        latitude INTEGER, latitude_text VARCHAR, longitude INTEGER, longitude_text VARCHAR
    );
"""
_CREATE_FIXES = """
    CREATE TABLE fixes AS SELECT vehicles.value AS vehicle_index,
        floor(CASE WHEN minute IS NULL THEN seconds ELSE minutes.value + seconds END)::BIGINT AS time_s,
        coalesce(latitude, latitudes.value) AS latitude, coalesce(longitude, longitudes.value) AS longitude
    FROM texts LEFT JOIN vehicles ON vehicle = vehicles.text LEFT JOIN minutes ON minute = minutes.text
    LEFT JOIN latitudes ON latitude_text = latitudes.text LEFT JOIN longitudes ON longitude_text = longitudes.text
"""
_HAS_POSITION = "coalesce(latitude != 0 OR longitude != 0, false) AND latitude + longitude IS NOT NULL"
_IS_COMPLETE = f"{_HAS_POSITION} AND vehicle_index IS NOT NULL AND time_s IS NOT NULL"


class FileFormat(NamedTuple):
    time_zone: zoneinfo.ZoneInfo | None = None  # of the times without an offset
    date_order: DateOrder | None = None
    columns: Mapping[str, str] = {}  # by field: the name of its column, if COLUMN_NAMES lacks it


@dataclass
class ImportSummary:
    """Each row is imported, or counted once under the reason for which it is skipped."""

    position_count: int = 0
    vehicle_count: int = 0
    first_time_s: int = 0
    last_time_s: int = 0
    latitudes: list[float] = field(default_factory=list)  # the lowest and the highest
    longitudes: list[float] = field(default_factory=list)
    skipped_counts: dict[str, int] = field(default_factory=dict)  # by reason


def import_positions(paths: Sequence[Path], file_format: FileFormat, directory: Path, now_s: float) -> ImportSummary:
    """Add the files' positions to `directory`, after all are checked. Repeating an import changes nothing."""
    create_service_directory(directory)
    with (
        lock_directory(directory, "another import"),
        _create_staging_directory(directory) as staging_directory,
        _open_database(staging_directory) as database,
    ):
        for path in paths:
            try:
                _add_file(database, path, file_format.columns, staging_directory)
            except (OSError, EOFError, zlib.error, csv.Error, InvalidInputError) as error:
                raise InvalidInputError(f"{path}: {error}") from error
        try:
            vehicles = _parse_texts(database, file_format)
            summary, days = _summarize_fixes(database, now_s)
            conflict_count = 0
            for day in days:
                tracks, day_conflict_count = _read_day(database, day, vehicles)
                day_files.add_tracks(staging_directory, day, tracks)
                conflict_count += day_conflict_count
            _record_conflicts(summary, conflict_count)
        except InvalidInputError as error:
            raise InvalidInputError(f"{', '.join(map(str, paths[:3]))}{', ...' * (len(paths) > 3)}: {error}") from error
        for day in days:
            day_files.add_tracks(directory, day, day_files.read_tracks(staging_directory, day))
    return summary


@contextlib.contextmanager
def _create_staging_directory(directory: Path) -> Iterator[Path]:
    """The system's temporary directory may be in memory. An import that was killed has left its own."""
    path = directory / "import"
    shutil.rmtree(path, ignore_errors=True)
    path.mkdir()
    try:
        yield path
    finally:
        shutil.rmtree(path)


@contextlib.contextmanager
def _open_database(directory: Path) -> Iterator[duckdb.DuckDBPyConnection]:
    settings = build_settings() | {"preserve_insertion_order": False}
    try:
        with duckdb.connect(directory / "import.duckdb", config=settings) as database:
            database.execute(f"SET enable_progress_bar = false; {_SCHEMA}")
            yield database
    except (duckdb.IOException, duckdb.OutOfMemoryException, duckdb.TransactionException) as error:
        raise OSError(f"{directory}: {error}") from error


def _add_file(
    database: duckdb.DuckDBPyConnection, path: Path, chosen_names: Mapping[str, str], staging_directory: Path
) -> None:
    """DuckDB's strict mode refuses mixed line ends and lines of spaces, so such a file is read from a clean copy.

    Its lenient mode would drop every row after an unclosed quote without an error.
    """
    if not path.is_file():
        raise InvalidInputError("expected a regular file")
    with contextlib.suppress(duckdb.InvalidInputException):
        return _insert_rows(database, path, chosen_names)
    copy_path = staging_directory / "copy.csv"
    open_file = gzip.open if path.suffix == ".gz" else open
    with open_file(path, "rt", encoding="latin-1") as file, copy_path.open("w", encoding="latin-1") as copy:
        copy.writelines(line if line.strip(" \t\n") else "\n" for line in file)
    try:
        _insert_rows(database, copy_path, chosen_names)
    except duckdb.InvalidInputException as error:
        problem = str(error).removeprefix("Invalid Input Error: ").split("Possible ")[0]
        raise InvalidInputError(" ".join(problem.split())[:400]) from error


def _insert_rows(database: duckdb.DuckDBPyConnection, path: Path, chosen_names: Mapping[str, str]) -> None:
    with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file:
        text = file.read(_HEADER_SEARCH_BYTES).decode("utf-8-sig", errors="replace")
    header = find_header(text, lambda _, cells: len(_find_columns(cells, chosen_names)) >= len(COLUMN_NAMES))
    if header is None:
        raise InvalidInputError(
            "no header row has the columns vehicle, time, latitude and longitude; the file must be CSV in UTF-8, and "
            "--column names other columns, as in --column vehicle=Fahrzeug"
        )
    cells = {name: f"coalesce(trim(c{index}), '')" for name, index in _find_columns(header.cells, chosen_names).items()}
    time = cells["time"]
    if "date" in cells:
        time = f"CASE WHEN strpos({time}, ':') IN (2, 3) THEN {cells['date']} || ' ' || {time} ELSE {time} END"
    columns = ", ".join(f"c{index}: 'VARCHAR'" for index in range(len(header.cells)))
    database.execute(f"""
        CREATE OR REPLACE VIEW cells AS SELECT {cells["vehicle"]} AS vehicle, {time} AS time,
            {cells["latitude"]} AS latitude_text, {cells["longitude"]} AS longitude_text
        FROM read_csv({quote_text(glob.escape(str(path.absolute())))}, auto_detect = false, header = false,
            skip = {header.row_number}, delim = {quote_text(header.delimiter)}, quote = '"', escape = '"',
            columns = {{{columns}}}, hive_partitioning = false,
            compression = '{"gzip" if path.suffix == ".gz" else "none"}')
    """)
    latitude_name = header.cells[_find_columns(header.cells, chosen_names)["latitude"]]
    database.execute(_ADD_ROWS, {"header_cell": latitude_name.strip()})


def _find_columns(cells: Sequence[str], chosen_names: Mapping[str, str]) -> dict[str, int]:
    """Return the index of each field's column. A `date` completes a time of day, and needs all other fields."""
    names = list(map(_normalize_column, cells))
    indexes: dict[str, int] = {}
    for field_name, candidates in (COLUMN_NAMES | {"date": ("date",)}).items():
        candidates = (_normalize_column(chosen_names[field_name]),) if field_name in chosen_names else candidates
        name = next((item for item in candidates if item in names), None)
        if name and (field_name != "date" or len(indexes) == len(COLUMN_NAMES)):
            if names.count(name) > 1:
                raise InvalidInputError(f"the column {cells[names.index(name)]} appears twice")
            indexes[field_name] = names.index(name)
    return indexes


def _normalize_column(text: str) -> str:
    return labels.normalize_key(unescape_cell(text)).replace("_", "").replace(".", "")


def _parse_texts(database: duckdb.DuckDBPyConnection, file_format: FileFormat) -> list[str]:
    """Create the table `fixes`, and return the vehicles by their indexes in it."""
    vehicle_indexes: dict[str, int] = {}

    def parse_column(table: str, column: str, max_count: int, parse_text: Callable[[str], int | None]) -> None:
        query = f"SELECT DISTINCT {column} FROM texts WHERE lower({column}) NOT IN {_ABSENT_TEXTS} ORDER BY 1 LIMIT ?"
        texts = [text for (text,) in database.execute(query, [max_count + 1]).fetchall()]
        values = list(map(parse_text, texts))
        if len(texts) > max_count:
            raise InvalidInputError(f"more than {max_count:,} distinct {table} need parsing; split the file")
        create_table(database, table, text=("VARCHAR", texts), value=("BIGINT", values))

    def parse_vehicle(text: str) -> int | None:
        vehicle = labels.normalize_value(labels.VEHICLE_KEY, unescape_cell(text))
        return vehicle_indexes.setdefault(vehicle, len(vehicle_indexes)) if vehicle else None

    def parse_time(text: str) -> int | None:
        try:
            return parse_minute(unescape_cell(text), file_format.time_zone, file_format.date_order)
        except InvalidInputError as error:
            raise InvalidInputError(f"the time {text[:80]!r}, shown without any seconds: {error}") from None

    def parse_coordinate(key: str, text: str) -> int | None:
        value = labels.normalize_value(key, unescape_cell(text).removeprefix("'"))
        return round(float(value) * STEPS_PER_DEGREE) if value else None

    parse_column("minutes", "minute", _MAX_DISTINCT_TEXT_COUNT, parse_time)
    parse_column("vehicles", "vehicle", MAX_VEHICLE_COUNT, parse_vehicle)
    for key in labels.COORDINATE_LIMITS:
        parse_column(f"{key}s", f"{key}_text", _MAX_DISTINCT_TEXT_COUNT, functools.partial(parse_coordinate, key))
    database.execute(f"{_CREATE_FIXES}; DROP TABLE texts")
    return list(vehicle_indexes)


def _summarize_fixes(database: duckdb.DuckDBPyConnection, now_s: float) -> tuple[ImportSummary, list[int]]:
    """Return the summary, and the days that have positions."""
    query = f"""
        SELECT CASE WHEN NOT ({_HAS_POSITION}) THEN 'no_position' WHEN vehicle_index IS NULL THEN 'no_vehicle'
            ELSE 'absent_or_ambiguous_time' END, count(*)
        FROM fixes WHERE NOT ({_IS_COMPLETE}) GROUP BY 1 ORDER BY 1
    """
    skipped_counts = dict(database.execute(query).fetchall())
    query = f"""
        SELECT count(*), count(DISTINCT vehicle_index), min(time_s), max(time_s), [min(latitude), max(latitude)],
            [min(longitude), max(longitude)], list(DISTINCT time_s // {DAY_S})
        FROM fixes WHERE {_IS_COMPLETE}
    """
    ((position_count, vehicle_count, first_s, last_s, *extents, days),) = database.execute(query).fetchall()
    if not position_count:
        raise InvalidInputError("no row has a vehicle, a time and a position")
    for time_s in first_s, last_s:
        if not _MIN_TIME_S <= time_s <= now_s + DAY_S:
            raise InvalidInputError(
                f"the time {np.datetime64(time_s, 's')}Z is before 2000 or in the future; check any --date-order"
            )
    if len(days) > MAX_DAY_COUNT:
        raise InvalidInputError(f"the positions are of {len(days):,} days; the limit is {MAX_DAY_COUNT}")
    latitudes, longitudes = ([steps / STEPS_PER_DEGREE for steps in extent] for extent in extents)
    summary = ImportSummary(position_count, vehicle_count, first_s, last_s, latitudes, longitudes, skipped_counts)
    return summary, sorted(days)


def _read_day(database: duckdb.DuckDBPyConnection, day: int, vehicles: list[str]) -> tuple[day_files.Tracks, int]:
    """Return one position per vehicle and second, and the number of rows whose second has distant positions."""
    query = f"""
        SELECT vehicle_index * {DAY_S} + time_s % {DAY_S} AS key, latitude, longitude FROM fixes
        WHERE time_s BETWEEN {day * DAY_S} AND {day * DAY_S + DAY_S - 1} AND {_IS_COMPLETE} ORDER BY ALL
    """
    columns = {name: np.asarray(column) for name, column in database.execute(query).fetchnumpy().items()}
    (starts,) = np.diff(columns["key"], prepend=-1).nonzero()
    has_conflict = np.zeros(len(starts), np.bool_)
    for name in labels.COORDINATE_LIMITS:
        spreads = np.maximum.reduceat(columns[name], starts) - np.minimum.reduceat(columns[name], starts)
        has_conflict |= spreads > _MAX_SAME_SECOND_STEPS
    conflict_count = int(np.diff(starts, append=len(columns["key"]))[has_conflict].sum())
    starts = starts[~has_conflict]
    fixes = np.empty(len(starts), FIX_DTYPE)
    vehicle_indexes, fixes["second"] = np.divmod(columns["key"][starts], DAY_S)
    for name in labels.COORDINATE_LIMITS:
        fixes[name] = columns[name][starts]
    parts = np.split(fixes, vehicle_indexes.searchsorted(np.arange(1, len(vehicles))))
    return {vehicle: part for vehicle, part in zip(vehicles, parts, strict=True) if len(part)}, conflict_count


def _record_conflicts(summary: ImportSummary, conflict_count: int) -> None:
    if conflict_count > _MAX_CONFLICT_FRACTION * summary.position_count:
        raise InvalidInputError(
            f"{conflict_count:,} of {summary.position_count:,} rows share their vehicle and time with another "
            "position; a spreadsheet may have removed the seconds, or the column of the vehicle does not identify one"
        )
    if conflict_count:
        summary.position_count -= conflict_count
        summary.skipped_counts["conflicting_positions"] = conflict_count
