"""The directory of hourly sums: its files' names, checksums and versions. docs/counts.md describes their columns.

A file holds one UTC day of one shard of the cameras. Shards keep a camera's year small enough to verify for each query.
A file never changes: its name ends with its checksum, and a new file replaces it. The Parquet footer records from which
version of its minutes each hour was derived, so a query can tell the hours that a late report has outdated.
"""

import base64
import datetime
import functools
import itertools
import json
import logging
import os
import re
import sqlite3
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal, NamedTuple

import xxhash
from msgspec import Struct

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.protocol.partitions import Partition, hash_device
from dpsplit.store.records import decode_record, encode_record

DIRECTORY_NAME = "hourly"
INCOMING_DIRECTORY_NAME = "incoming"  # for files of a peer or a backup, until they are merged
SHARD_COUNT = 16
DAMAGED_SUFFIX = ".damaged"
_NAME_PATTERN = re.compile(r"([0-9]{4}-[0-9]{2}-[0-9]{2})\.(0[0-9]|1[0-5])\.([0-9a-f]{16})\.parquet")
_EPOCH_DATE = datetime.date(1970, 1, 1)
# Parquet puts its key-value metadata near the file's end. No Parquet reader gets a file before it is verified.
_METADATA_PATTERN = re.compile(rb"dpsplit:([A-Za-z0-9+/=]+);")
_METADATA_SEARCH_BYTES = 8192
# The pages of one export read the same files, which then stay in the kernel's cache.
_VERIFICATION_LIFETIME_S = 60
_READ_CHUNK_BYTES = 2**20
_MIN_THREADED_FILE_COUNT = 40
_MAX_THREAD_COUNT = 8

_logger = logging.getLogger(__name__)


class FileKey(NamedTuple):
    day: int  # since the Unix epoch
    shard: int

    @property
    def hours(self) -> range:
        return range(24 * self.day, 24 * self.day + 24)


class HourVersion(Struct, frozen=True, array_like=True, gc=False):
    """The state of an hour's minutes. Report counts compare among the replicas of one partition."""

    report_count: int
    database_id: int
    change_number: int  # of that database; 0 if it has the hour only as a copy
    split_minute: int = 0  # in a file: where the hour is divided in two, since a local hour starts there

    def list_boundaries(self, hour: int) -> list[int]:
        """Return the minutes since the Unix epoch that delimit the hour's one or two periods."""
        return sorted({60 * hour, 60 * hour + self.split_minute, 60 * hour + 60})

    def includes(self, stored: "HourVersion | None") -> bool:
        """Return whether sums of this version lack nothing that the `stored` minutes have."""
        if stored is None or self.report_count != stored.report_count:
            return stored is None or self.report_count > stored.report_count
        if self.database_id != stored.database_id:
            return not stored.change_number
        return self.change_number == stored.change_number


class FileMetadata(Struct, frozen=True):
    partition: Partition
    generation: int  # one more than that of the file that this one replaces
    versions: dict[int, HourVersion]  # by hour since the Unix epoch
    format_version: Literal[1] = 1

    def get_versions(self, partition: Partition) -> dict[int, HourVersion]:
        """Another partition has counted other reports, so its hours stand only until this one has their minutes."""
        if partition == self.partition:
            return self.versions
        return {hour: HourVersion(0, 0, 0, version.split_minute) for hour, version in self.versions.items()}


class HourlyFile(NamedTuple):
    path: Path
    key: FileKey
    metadata: FileMetadata


def get_shard(device_id: str) -> int:
    return hash_device(device_id) % SHARD_COUNT


def list_shards(partition: Partition) -> list[int]:
    return [shard for shard in range(SHARD_COUNT) if partition.overlaps(Partition(shard, SHARD_COUNT))]


def has_all_cameras(source: Partition, target: Partition, shard: int) -> bool:
    """Return whether the `shard` of a service of `source` has every camera that the one of `target` has."""
    return shard in list_shards(target) and (source.contains(target) or source.contains(Partition(shard, SHARD_COUNT)))


def build_name(key: FileKey, checksum: str) -> str:
    return f"{_EPOCH_DATE + datetime.timedelta(days=key.day)}.{key.shard:02d}.{checksum}.parquet"


@functools.lru_cache(maxsize=2**16)
def parse_name(name: str) -> FileKey | None:
    match = _NAME_PATTERN.fullmatch(name)
    try:
        return FileKey((datetime.date.fromisoformat(match[1]) - _EPOCH_DATE).days, int(match[2])) if match else None
    except ValueError:
        return None


def compute_checksum(path: Path) -> str:
    digest = xxhash.xxh3_64()
    with path.open("rb", buffering=0) as file:
        for chunk in iter(functools.partial(file.read, _READ_CHUNK_BYTES), b""):
            digest.update(chunk)
    return digest.hexdigest()


def check_content(name: str, content: bytes) -> tuple[FileKey, FileMetadata]:
    """Return the key and the metadata of a file that has arrived, or raise InvalidInputError."""
    key = parse_name(name)
    metadata = _decode_metadata(content[-_METADATA_SEARCH_BYTES:])
    if key is None or metadata is None or name != build_name(key, xxhash.xxh3_64_hexdigest(content)):
        raise InvalidInputError(f"{name[:80]!r} is no file of hourly sums, or differs from the checksum in its name")
    return key, metadata


def encode_metadata(metadata: FileMetadata) -> str:
    return f"dpsplit:{base64.b64encode(encode_record(metadata)).decode()};"


def _decode_metadata(footer: bytes) -> FileMetadata | None:
    try:
        return decode_record("", base64.b64decode(_METADATA_PATTERN.findall(footer)[-1]), FileMetadata)
    except (IndexError, ValueError, DpsplitError):
        return None


def read_stored_versions(connection: sqlite3.Connection, hours: range) -> dict[int, HourVersion]:
    """Return the version of each of `hours` that the database has."""
    query = """
        SELECT (SELECT database_id FROM identity), json_group_array(json(item)) FROM (
            SELECT json_array(hour, sum(max(stored_count, copied_count)), max(change_number), max(stored_count)) AS item
            FROM coverage WHERE hour >= ? AND hour < ? GROUP BY hour
        )
    """
    database_id, text = connection.execute(query, [hours.start, hours.stop]).fetchone()
    return {
        hour: HourVersion(report_count, database_id, change_number if stored_count else 0)
        for hour, report_count, change_number, stored_count in json.loads(text)
    }


class HourlyDirectory:
    """Several threads and the writer's process can use one directory at once."""

    def __init__(self, path: Path, partition: Partition) -> None:
        self.path = path
        self.partition = partition
        self.has_damaged_files = False  # as of the last listing or verification
        self._files: dict[str, HourlyFile] = {}  # by name
        self._verifications: dict[str, tuple[int, float]] = {}  # by name: the file's change time, and the time

    def list_names(self) -> list[str]:
        try:
            names = os.listdir(self.path)  # noqa: PTH208
        except FileNotFoundError:
            names = []
        self.has_damaged_files = any(name.endswith(DAMAGED_SUFFIX) for name in names)
        return names

    def list_files(self, days: range | None = None, shards: Iterable[int] = range(SHARD_COUNT)) -> list[HourlyFile]:
        """Return the files of `days` and `shards`, unverified. A crash can leave several for one key."""
        names = self.list_names()
        if len(self._files) > 2 * len(names):
            self._files = {}
            self._verifications = {}
        selected_shards = set(shards)
        files = []
        for name in names:
            key = parse_name(name)
            if key and key.shard in selected_shards and (days is None or key.day in days):
                try:
                    files.append(self._files.get(name) or self._open_file(name, key))
                except FileNotFoundError:
                    if name not in self.list_names():  # its replacement is missing from `names`
                        return self.list_files(days, selected_shards)
        return sorted(filter(None, files), key=lambda file: (file.key, file.metadata.generation))

    def find_files(
        self, days: range | None = None, shards: Iterable[int] = range(SHARD_COUNT)
    ) -> dict[FileKey, HourlyFile]:
        """Return the latest file of each key, unverified."""
        return {file.key: file for file in self.list_files(days, shards)}

    def list_damaged_files(self) -> dict[Path, FileKey]:
        names = (name for name in self.list_names() if name.endswith(DAMAGED_SUFFIX))
        keys = {self.path / name: parse_name(name.removesuffix(DAMAGED_SUFFIX)) for name in names}
        return {path: key for path, key in keys.items() if key}

    def select_intact_files(self, files: Sequence[HourlyFile]) -> list[HourlyFile]:
        """Verify `files`. Reading and hashing release the interpreter lock, so many files take several threads."""
        if len(files) < _MIN_THREADED_FILE_COUNT:
            return list(filter(self.verify_file, files))
        with ThreadPoolExecutor(min(_MAX_THREAD_COUNT, len(os.sched_getaffinity(0)))) as executor:
            return list(itertools.compress(files, executor.map(self.verify_file, files)))

    def verify_file(self, file: HourlyFile) -> bool:
        """Return whether `file` is intact, and otherwise quarantine it. Raise FileNotFoundError if it was replaced."""
        name = file.path.name
        changed_at_ns = file.path.stat().st_ctime_ns
        verified_change_ns, verified_at_s = self._verifications.get(name, (0, 0.0))
        if changed_at_ns == verified_change_ns and time.monotonic() < verified_at_s + _VERIFICATION_LIFETIME_S:
            return True
        if name != build_name(file.key, compute_checksum(file.path)):
            self._quarantine_file(file.path)
            return False
        self._verifications[name] = changed_at_ns, time.monotonic()
        return True

    def _open_file(self, name: str, key: FileKey) -> HourlyFile | None:
        path = self.path / name
        with path.open("rb") as content:
            content.seek(max(0, content.seek(0, os.SEEK_END) - _METADATA_SEARCH_BYTES))
            metadata = _decode_metadata(content.read())
        if metadata is None:
            self._quarantine_file(path)
            return None
        self._files[name] = file = HourlyFile(path, key, metadata)
        return file

    def _quarantine_file(self, path: Path) -> None:
        _logger.error("%s is damaged; it is derived or copied again if its minutes or a peer's file exist", path)
        path.rename(path.with_name(path.name + DAMAGED_SUFFIX))
        self.has_damaged_files = True
