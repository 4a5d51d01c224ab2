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
from numpy.typing import NDArray

from dpsplit.common.errors import DpsplitError
from dpsplit.common.files import create_private_directory, synchronize_directory
from dpsplit.counts.feed import database
from dpsplit.counts.feed.count_queries import MinuteReader, list_cameras
from dpsplit.counts.feed.hourly import engine, files
from dpsplit.counts.feed.hourly.files import FileKey, FileMetadata, HourlyDirectory, HourlyFile, HourVersion
from dpsplit.counts.feed.hourly.plans import plan_minutes
from dpsplit.counts.feed.hourly.rows import HOUR_COLUMNS, MAX_VALUE, RowName, build_rows, exceeds_value_range
from dpsplit.protocol.count_sums import SeriesSums
from dpsplit.protocol.partitions import Partition

# A query of one camera decodes one row group of each section and day. Scans of LZ4 take a quarter less
# time than those of Zstandard, for a tenth more disk.
_PARQUET_OPTIONS = "FORMAT parquet, COMPRESSION lz4_raw, PARQUET_VERSION v2, ROW_GROUP_SIZE 8192"
_NAME_TYPES = dict.fromkeys(RowName._fields, "VARCHAR") | {"series_id": "BIGINT", "section": "TINYINT"}
_NAME_COLUMNS = ", ".join(RowName._fields)


def write_files(data_directory: Path, partition: Partition, keys: Sequence[FileKey], hours: range) -> None:
    """Bring the files of `keys` up to date. Only `hours` are derived, since the others are open or expire."""
    directory = HourlyDirectory(data_directory / files.DIRECTORY_NAME, partition)
    incoming_directory = HourlyDirectory(directory.path / files.INCOMING_DIRECTORY_NAME, partition)
    create_private_directory(directory.path)
    engine.limit_threads(1)
    with database.open_reader(data_directory / database.FILE_NAME) as connection:
        device_ids = sorted(list_cameras(connection), key=files.get_shard)
    shard_ids = {shard: list(items) for shard, items in itertools.groupby(device_ids, files.get_shard)}
    problems = []
    for key in keys:
        selection = range(key.day, key.day + 1), [key.shard]
        own_files = list(filter(directory.verify_file, directory.list_files(*selection)))
        incoming_files = list(filter(incoming_directory.verify_file, incoming_directory.list_files(*selection)))
        try:
            with engine.open_cursor() as cursor:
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
        self._name_indexes: dict[RowName, int] = {}
        hour_columns = ", ".join(f"{name} INTEGER DEFAULT 0" for name in HOUR_COLUMNS)
        cursor.execute(f"""
            CREATE TEMP TABLE derived
            (device_id VARCHAR, start TIMESTAMPTZ, name_index INTEGER, hours INTEGER, {hour_columns})
        """)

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
                reader = MinuteReader(connection, [plan_minutes(start, end)], is_only_thread=True)
                batches = reader.sum_cameras(device_ids, np.array([start, end]), has_current_layouts=False)
                parts += [(sums, start) for sums, _ in batches]
        if any(exceeds_value_range(sums.measures) for sums, _ in parts):
            raise DpsplitError(f"hour {hour} has a sum above {MAX_VALUE:,}, which no camera can have counted")
        self.add_versions({hour: version})
        for sums, start in parts:
            self.add_sums(sums, start, np.ones((len(sums.keys), 1), np.bool_))

    def add_versions(self, versions: Mapping[int, HourVersion]) -> None:
        """Declare hours whose rows `add_sums` supplies."""
        self._versions |= versions
        self._sources |= dict.fromkeys(versions)

    def add_sums(self, sums: SeriesSums, start_minute: int, is_present: NDArray[np.bool_]) -> None:
        """Add the periods that start at `start_minute` and at each hour after it, in which series may be absent."""
        first_hour = start_minute // 60 % 24
        hour_indexes = first_hour + np.arange(is_present.shape[1])
        for rows in build_rows(sums, is_present):
            if len(rows.values):
                names = [self._name_indexes.setdefault(name, len(self._name_indexes)) for name in rows.names]
                arrays = {
                    "device_index": rows.device_indexes,
                    "name_index": np.array(names)[rows.name_indexes],
                    "hours": rows.is_present @ (1 << hour_indexes),
                }
                arrays |= {
                    HOUR_COLUMNS[hour]: column.copy() for hour, column in zip(hour_indexes, rows.values.T, strict=True)
                }
                device_list = engine.format_list(rows.device_ids, "VARCHAR")
                self._cursor.register("new_rows", arrays)
                self._cursor.execute(f"""
                    INSERT INTO derived BY NAME
                    SELECT * EXCLUDE (device_index), {device_list}[device_index + 1] AS device_id,
                        make_timestamptz({60_000_000 * (start_minute - 60 * first_hour)}) AS start
                    FROM new_rows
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
            temporary_path = self._directory.path / f".{self._key.day}.{self._key.shard}.tmp"  # a retry replaces it
            self._copy_rows(temporary_path, source_files.values())
            with temporary_path.open("rb") as content:
                os.fsync(content.fileno())
            name = files.build_name(self._key, files.compute_checksum(temporary_path))
            path = temporary_path.replace(self._directory.path / name)
        synchronize_directory(self._directory.path)
        return path

    def _copy_rows(self, path: Path, source_files: Iterable[HourlyFile | None]) -> None:
        """Each source has zeros in the hours that it does not supply, so their sums merge the sources' rows."""
        names = list(self._name_indexes)
        columns = {field: (_NAME_TYPES[field], [getattr(name, field) for name in names]) for field in RowName._fields}
        engine.create_table(self._cursor, "names", name_index=("INTEGER", list(range(len(names)))), **columns)
        key_columns = f"device_id, start, {_NAME_COLUMNS}"
        selections = [
            f"SELECT {key_columns}, hours, {', '.join(HOUR_COLUMNS)} FROM derived JOIN names USING (name_index)"
        ]
        for file in filter(None, source_files):
            is_taken = [self._sources.get(hour) is file for hour in self._key.hours]
            values = ", ".join(name if is_taken[hour] else "0" for hour, name in enumerate(HOUR_COLUMNS))
            hours = f"hours & {sum(1 << hour for hour in range(24) if is_taken[hour])}"
            selections.append(
                f"SELECT {key_columns}, {hours}, {values} FROM {engine.format_scan([file.path])} WHERE {hours} != 0"
            )
        metadata = FileMetadata(self._directory.partition, self._generation, dict(sorted(self._versions.items())))
        sums = ", ".join(f"sum({name})::INTEGER AS {name}" for name in HOUR_COLUMNS)
        self._cursor.execute(f"""
            COPY (
                SELECT {key_columns}, bit_or(hours) AS hours, {sums} FROM ({" UNION ALL ".join(selections)})
                GROUP BY ALL ORDER BY section, device_id, series_id, start
            ) TO {engine.quote_text(str(path))}
            ({_PARQUET_OPTIONS}, USE_TMP_FILE false, KV_METADATA {{versions: '{files.encode_metadata(metadata)}'}})
        """)
