"""Writes files of hourly sums, in a child process of the feed service.

A new file takes each hour from the best source: the stored minutes if they have more, or else the file with the most
reports, among the one that it replaces and those that a peer or a backup has supplied.
"""

import datetime
import itertools
import os
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import duckdb
import numpy as np
from msgspec import structs

from dpsplit.common.errors import DpsplitError
from dpsplit.common.files import create_private_directory, synchronize_directory
from dpsplit.feed import database
from dpsplit.feed.count_queries import MinuteReader, list_cameras
from dpsplit.feed.hourly import engine, files
from dpsplit.feed.hourly.files import FileKey, FileMetadata, HourlyDirectory, HourlyFile, HourVersion
from dpsplit.feed.hourly.plans import plan_minutes
from dpsplit.protocol.count_sums import Measures, SeriesKey, SeriesSums, get_measure_dtype
from dpsplit.protocol.partitions import Partition

_TEMPORARY_NAME = "unfinished.tmp"
# A query of one camera decodes one row group of each day.
_PARQUET_OPTIONS = "FORMAT parquet, COMPRESSION zstd, PARQUET_VERSION v2, ROW_GROUP_SIZE 61440"
_MEASURE_COLUMNS = ", ".join(
    f"{name} {'DOUBLE' if get_measure_dtype(name) is np.float64 else 'INTEGER'}" for name in Measures._fields
)
_KEY_COLUMNS = ", ".join(f"{name} VARCHAR" for name in SeriesKey._fields)
_COLUMNS = f"device_id VARCHAR, start TIMESTAMPTZ, duration_s INTEGER, {_KEY_COLUMNS}, {_MEASURE_COLUMNS}"


def write_files(data_directory: Path, partition: Partition, keys: Sequence[FileKey], hours: range) -> None:
    """Bring the files of `keys` up to date. Only `hours` are derived, since the others are open or expire."""
    directory = HourlyDirectory(data_directory / files.DIRECTORY_NAME, partition)
    incoming_directory = HourlyDirectory(directory.path / files.INCOMING_DIRECTORY_NAME, partition)
    create_private_directory(directory.path)
    with database.open_reader(data_directory / database.FILE_NAME) as connection:
        device_ids = sorted(list_cameras(connection), key=files.get_shard)
    shard_ids = {shard: list(items) for shard, items in itertools.groupby(device_ids, files.get_shard)}
    problems = []
    for key in keys:
        selection = range(key.day, key.day + 1), [key.shard]
        own_files = list(filter(directory.verify_file, directory.list_files(*selection)))
        incoming_files = list(filter(incoming_directory.verify_file, incoming_directory.list_files(*selection)))
        try:
            with engine.open_cursor(thread_count=1) as cursor:
                builder = FileBuilder(cursor, directory, key)
                builder.add_files([*reversed(own_files), *incoming_files])
                for hour in filter(hours.__contains__, key.hours):
                    try:
                        builder.derive_hour(data_directory / database.FILE_NAME, hour, shard_ids.get(key.shard, []))
                    except DpsplitError as error:  # damaged minutes must not keep other hours from their files
                        problems.append(str(error))
                path = builder.write_file()
        except (OSError, duckdb.Error) as error:
            raise DpsplitError(f"cannot write to {directory.path}: {error}") from error
        for file in (*own_files, *incoming_files):
            if file.path != path:
                file.path.unlink(missing_ok=True)
    if problems:
        raise DpsplitError(problems[0])


def get_split_minute(hour: int) -> int:
    """Return the minute of `hour` at which an hour of this machine's time zone starts, such as 30 in India."""
    return -datetime.datetime.fromtimestamp(3600 * hour).minute % 60


class FileBuilder:
    def __init__(self, cursor: duckdb.DuckDBPyConnection, directory: HourlyDirectory, key: FileKey) -> None:
        self._cursor = cursor
        self._directory = directory
        self._key = key
        self._generation = 0
        self._versions: dict[int, HourVersion] = {}
        self._sources: dict[int, HourlyFile | None] = {}  # by hour; None stands for the table `derived`
        cursor.execute(f"CREATE TEMP TABLE derived ({_COLUMNS})")

    def add_files(self, source_files: Iterable[HourlyFile]) -> None:
        """Of two files with equally many reports of an hour, the earlier one supplies it."""
        for file in source_files:
            self._generation = max(self._generation, file.metadata.generation + 1)
            for hour, version in file.metadata.get_versions(self._directory.partition).items():
                if hour not in self._versions or version.report_count > self._versions[hour].report_count:
                    self._versions[hour] = version
                    self._sources[hour] = file

    def derive_hour(self, database_path: Path, hour: int, device_ids: list[str]) -> None:
        """Sum the hour's minutes, unless a file has all of them. One snapshot gives the sums and their version."""
        with database.open_reader(database_path) as connection:
            version = files.read_stored_versions(connection, range(hour, hour + 1)).get(hour)
            if version is None or (hour in self._versions and self._versions[hour].includes(version)):
                return
            version = structs.replace(version, split_minute=get_split_minute(hour))
            parts = []
            for start, end in itertools.pairwise(version.list_boundaries(hour)):
                reader = MinuteReader(connection, [plan_minutes(start, end)])
                batches = reader.sum_cameras(device_ids, np.array([start, end]), has_current_layouts=False)
                parts += [(sums, [start, end]) for sums, _ in batches]
        self.add_versions({hour: version})
        for sums, boundaries in parts:
            self.add_sums(sums, boundaries)

    def add_versions(self, versions: Mapping[int, HourVersion]) -> None:
        """Declare hours whose rows `add_sums` supplies."""
        self._versions |= versions
        self._sources |= dict.fromkeys(versions)

    def add_sums(self, sums: SeriesSums, boundaries: Sequence[int]) -> None:
        device_indexes = {name: index for index, name in enumerate(dict.fromkeys(sums.subjects))}
        key_indexes = {key: index for index, key in enumerate(dict.fromkeys(sums.keys))}
        engine.create_key_table(self._cursor, list(key_indexes))
        columns: dict[str, tuple[str, Sequence[object]]] = {
            "device_id": ("VARCHAR", list(device_indexes)),
            "device_index": ("INTEGER", [*device_indexes.values()]),
        }
        engine.create_table(self._cursor, "devices", columns)
        interval_count = len(boundaries) - 1
        arrays = {
            "device_index": np.array([device_indexes[name] for name in sums.subjects], np.int32).repeat(interval_count),
            "key_index": np.array([key_indexes[key] for key in sums.keys], np.int32).repeat(interval_count),
            "start_us": np.tile(60_000_000 * np.array(boundaries[:-1], np.int64), len(sums.keys)),
            "duration_s": np.tile(60 * np.diff(boundaries), len(sums.keys)),
        }
        self._cursor.register("sums", arrays | {name: item.ravel() for name, item in sums.measures._asdict().items()})
        self._cursor.execute(f"""
            INSERT INTO derived
            SELECT device_id, make_timestamptz(start_us), duration_s, {engine.KEY_COLUMNS},
                {", ".join(Measures._fields)}
            FROM sums JOIN devices USING (device_index) JOIN keys USING (key_index)
        """)

    def write_file(self) -> Path | None:
        """Return the durable file, or None if no source has an hour. A file that has every hour is kept as it is."""
        source_files = {file.path if file else None: file for file in self._sources.values()}
        if not source_files:
            return None
        only_file = next(iter(source_files.values())) if len(source_files) == 1 else None
        if only_file:
            path = only_file.path.replace(self._directory.path / only_file.path.name)
        else:
            temporary_path = self._directory.path / _TEMPORARY_NAME
            self._copy_rows(temporary_path, source_files.values())
            with temporary_path.open("rb") as content:
                os.fsync(content.fileno())
            name = files.build_name(self._key, files.compute_checksum(temporary_path))
            path = temporary_path.replace(self._directory.path / name)
        synchronize_directory(self._directory.path)
        return path

    def _copy_rows(self, path: Path, source_files: Iterable[HourlyFile | None]) -> None:
        """`is_first` marks one row of each series of a camera, so that a query lists them without reading the rest."""
        selections = ["FROM derived"]
        for file in filter(None, source_files):
            hours = [hour for hour, source in self._sources.items() if source is file]
            selections.append(f"""
                SELECT * EXCLUDE (is_first) FROM {engine.format_scan([file.path])}
                WHERE epoch_us(start) // 3600000000 IN {hours}
            """)
        metadata = FileMetadata(self._directory.partition, self._generation, dict(sorted(self._versions.items())))
        series_columns = f"device_id, {engine.KEY_COLUMNS}"
        self._cursor.execute(f"""
            COPY (
                SELECT *, start = min(start) OVER (PARTITION BY {series_columns}) AS is_first
                FROM ({" UNION ALL ".join(selections)}) ORDER BY {series_columns}, start
            ) TO {engine.quote_text(str(path))}
            ({_PARQUET_OPTIONS}, USE_TMP_FILE false, KV_METADATA {{versions: '{files.encode_metadata(metadata)}'}})
        """)
