"""A backup: a ZIP archive with pages of the store and of the counts, and a header with their SHA-256 digests.

A backup with a base leaves out what earlier files of its directory hold: the unchanged hours of counts and
days of vehicle positions, and the weights and manifests of old versions.
"""

import contextlib
import hashlib
import logging
import zipfile
from collections.abc import AsyncIterator, Iterable, Iterator
from pathlib import Path

import msgspec

from dpsplit.accountant.records import ACCOUNT_PREFIX
from dpsplit.common.errors import ConflictError, DpsplitError, InvalidInputError, NotFoundError, UnavailableError
from dpsplit.common.files import open_file_atomically
from dpsplit.counts.clients.feed_client import group_services, map_partitions
from dpsplit.counts.feed.camera_setups import CAMERA_PREFIX
from dpsplit.counts.feed.hourly.files import check_content
from dpsplit.counts.maintenance.backup import merge_count_pages, read_count_pages
from dpsplit.counts.maintenance.hourly_files import merge_hourly_files, read_hourly_files
from dpsplit.counts.queries.positions import day_files
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.control_room_messages import TOKEN_PREFIX
from dpsplit.protocol.count_messages import Coverage, HourPage
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import ServingVersion
from dpsplit.protocol.partitions import Partition
from dpsplit.protocol.sum_messages import MAX_HOURLY_FILE_BYTES, HourlyContent
from dpsplit.rounds.coordinator.registry import VERSION_PREFIX, VersionRecord
from dpsplit.store.blobs import get_blob
from dpsplit.store.etcd.references import BLOB_KEY_PATTERN
from dpsplit.store.interface import (
    COMPLETE_KEY,
    LATEST_VERSION_KEY,
    MODEL_BLOB_PREFIX,
    ROLLBACK_KEY,
    SERVING_VERSION_KEY,
    Entry,
    Store,
)
from dpsplit.store.records import (
    build_key,
    decode_record,
    iterate_current_pages,
    read_latest_entry,
    read_record,
    read_restore_marker,
    read_serving_entry,
    verify_checksum,
)
from dpsplit.transport.runtime import Runtime

FORMAT_VERSION = 3  # version 1 has no counts, and version 2 neither partitions nor a base
_HEADER_NAME = "header.json"
_STORE_DIRECTORY = "pages"
_COUNTS_DIRECTORY = "counts"
_HOURLY_DIRECTORY = "hourly"
_POSITIONS_DIRECTORY = "positions"
_MAX_MEMBER_BYTES = 2**23
_MAX_HEADER_BYTES = 2**27
_OPEN_HOUR_COUNT = 2  # the last hours of a base can change while their coverage stays
# A backup holds at least this many of the latest versions, most of whose whole files have then become deltas. An
# earlier file is used only if it adds as many, so five years of default rounds need 64 files.
FILE_VERSION_COUNT = 4096

_logger = logging.getLogger(__name__)


class _Versioned(msgspec.Struct, frozen=True):
    format_version: int


class _SavedHour(msgspec.Struct, frozen=True, array_like=True):
    coverage_digest: str
    file_name: str  # of the backup that has its pages; "" for the header's own


class _SavedDay(msgspec.Struct, frozen=True, array_like=True):
    sha256: str
    size_bytes: int
    file_name: str  # of the backup that has its positions; "" for the header's own


class VersionFile(msgspec.Struct, frozen=True):
    """An earlier backup, which holds the blobs of the versions from `first_version` to before `end_version`."""

    name: str
    sha256: str
    first_version: int
    end_version: int


class BackupHeader(_Versioned, frozen=True):
    """Every page was read after `started_at_s`."""

    started_at_s: float
    deployment_id: bytes = msgspec.field(name="accountant_key")
    key_count: int
    page_count: int
    sha256: str
    count_page_count: int = 0
    counts_sha256: str = hashlib.sha256().hexdigest()
    counts_problem: str | None = None  # why the counts are incomplete
    saved_hours: dict[str, dict[int, _SavedHour]] = {}  # by partition and hour
    earlier_files: dict[str, str] = {}  # the `counts_sha256` of each other file that this header names
    hourly_files: dict[str, str] = {}  # by file of hourly sums: the backup that has it; "" for the header's own
    position_days: dict[int, _SavedDay] = {}
    latest_version: int = 0  # committed before any page was read
    restore_version: int = 0  # the store's `RestoreMarker.min_version`
    version_files: list[VersionFile] = []  # in ascending order

    @property
    def has_counts(self) -> bool:
        return bool(self.count_page_count or self.earlier_files or self.hourly_files or self.position_days)


async def write_backup(
    runtime: Runtime, store: Store, path: Path, *, includes_counts: bool = True, base_path: Path | None = None
) -> BackupHeader:
    """Back up a running store. `path` appears complete and durable, or not at all."""
    if path.exists():
        raise InvalidInputError(f"{path} exists; a backup never replaces a file")
    base = _read_base(runtime, base_path, path) if base_path else None
    started_at_s = runtime.get_wall_time_s()
    if (completion := await store.get_entry(COMPLETE_KEY)) is None:
        raise ConflictError("the store is incomplete: complete its restore first")
    if not (await store.get_entry(LATEST_VERSION_KEY) or await store.get_entry(ROLLBACK_KEY)):
        raise ConflictError(f"the store has no key {LATEST_VERSION_KEY}: start a coordinator once")
    latest_version, _ = await read_latest_entry(store)
    restore_version = (await read_restore_marker(store)).min_version
    version_files = []
    if base and base_path and base.restore_version == restore_version:  # a restore can add old versions
        version_files = _list_version_files(base_path, base)
    digest, key_count, page_count = hashlib.sha256(), 0, 0
    with open_file_atomically(path, is_exclusive=True) as file, zipfile.ZipFile(file, "w") as archive:
        async for entries in _iterate_pages(store, version_files[-1].end_version if version_files else 0):
            page = encode_message(
                {key: entry.value for key, entry in entries.items() if not key.startswith(TOKEN_PREFIX)}
            )
            archive.writestr(_get_page_name(_STORE_DIRECTORY, page_count), page)
            digest.update(page)
            key_count, page_count = key_count + len(entries), page_count + 1
        if await store.get_entry(COMPLETE_KEY) != completion:
            raise ConflictError("the store was reset or reconciled during the backup; repeat the backup")
        deployment_id = runtime.credentials.trust.deployment_id
        header = BackupHeader(FORMAT_VERSION, started_at_s, deployment_id, key_count, page_count, digest.hexdigest())
        header = msgspec.structs.replace(
            header, latest_version=latest_version, restore_version=restore_version, version_files=version_files
        )
        if includes_counts:
            setups, _ = await store.read_page(CAMERA_PREFIX, "")
            header = await _write_counts(runtime, archive, header, base, has_layouts=bool(setups))
        archive.writestr(_HEADER_NAME, msgspec.json.encode(header))
    return header


def _read_base(runtime: Runtime, base_path: Path, path: Path) -> BackupHeader:
    """Return the base's header with the closed hours whose files still exist, and with its own file among those."""
    header = read_header(base_path)
    if header.deployment_id != runtime.credentials.trust.deployment_id:
        raise InvalidInputError(f"{base_path} is a backup of another deployment")
    if base_path.absolute().parent.resolve() != path.absolute().parent.resolve():
        raise InvalidInputError(f"the base {base_path} must be in the directory of {path}, where a restore seeks it")
    _verify_pages(base_path, _COUNTS_DIRECTORY, header.count_page_count, header.counts_sha256)
    files = {base_path.name: header.counts_sha256}
    for name, digest in header.earlier_files.items():
        try:
            _read_earlier_header(base_path, name, digest)
            files[name] = digest
        except InvalidInputError as error:
            _logger.warning("%s; its hours are read again", error)
    end_hour = header.started_at_s // 3600 + 1 - _OPEN_HOUR_COUNT
    saved_hours = {
        partition: {
            hour: _SavedHour(item.coverage_digest, item.file_name or base_path.name)
            for hour, item in hours.items()
            if hour < end_hour and (item.file_name or base_path.name) in files
        }
        for partition, hours in header.saved_hours.items()
    }
    for item in _read_hourly_files(base_path, [name for name, source in header.hourly_files.items() if not source]):
        check_content(item.name, item.content)
    hourly_files = {name: source or base_path.name for name, source in header.hourly_files.items()}
    hourly_files = {name: source for name, source in hourly_files.items() if source in files}
    position_days = {}
    for day, saved_day in header.position_days.items():
        if not saved_day.file_name:
            _read_positions(base_path, day, saved_day)
        if (source := saved_day.file_name or base_path.name) in files:
            position_days[day] = msgspec.structs.replace(saved_day, file_name=source)
    return msgspec.structs.replace(
        header, saved_hours=saved_hours, earlier_files=files, hourly_files=hourly_files, position_days=position_days
    )


def _list_version_files(base_path: Path, base: BackupHeader) -> list[VersionFile]:
    """Return the base's files up to the first that is missing, and the base itself if it adds enough versions."""
    files = []
    try:
        for file in base.version_files:
            _read_version_file_header(base_path, file)
            files.append(file)
        first_version = files[-1].end_version if files else 0
        end_version = base.latest_version - FILE_VERSION_COUNT
        if end_version - first_version >= FILE_VERSION_COUNT:
            _verify_pages(base_path, _STORE_DIRECTORY, base.page_count, base.sha256)
            files.append(VersionFile(base_path.name, base.sha256, first_version, end_version))
    except InvalidInputError as error:
        _logger.warning("%s; its versions are read again", error)
    return files


def _read_version_file_header(path: Path, file: VersionFile) -> BackupHeader:
    header = read_header(path.parent / file.name)
    if header.sha256 != file.sha256:
        raise InvalidInputError(f"{path.parent / file.name} is not the backup on which {path} is based")
    return header


def verify_version_file(path: Path, file: VersionFile) -> None:
    """Raise InvalidInputError unless `file`, which the backup `path` names, is intact."""
    page_count = _read_version_file_header(path, file).page_count
    _verify_pages(path.parent / file.name, _STORE_DIRECTORY, page_count, file.sha256)


def read_version_pages(path: Path, file: VersionFile) -> Iterator[dict[str, bytes]]:
    """Yield the blobs for which the backup `path` names `file`."""
    versions = range(file.first_version, file.end_version)
    for page in read_pages(path.parent / file.name, range(_read_version_file_header(path, file).page_count)):
        matches = filter(None, map(BLOB_KEY_PATTERN.match, page))
        yield {match.string: page[match.string] for match in matches if int(match[2]) in versions}


def _read_earlier_header(path: Path, name: str, counts_sha256: str) -> BackupHeader:
    header = read_header(path.parent / name)
    if header.counts_sha256 != counts_sha256:
        raise InvalidInputError(f"{path.parent / name} is not the backup on which {path} is based")
    return header


async def _write_counts(
    runtime: Runtime, archive: zipfile.ZipFile, header: BackupHeader, base: BackupHeader | None, *, has_layouts: bool
) -> BackupHeader:
    """The accounts are worth a backup also while no feed service answers."""
    digest, page_count, problems = hashlib.sha256(), 0, []
    saved_hours: dict[str, dict[int, _SavedHour]] = {}

    async def write_partition(partition: Partition) -> None:
        nonlocal page_count
        hours = saved_hours.setdefault(str(partition), {})
        base_hours = base.saved_hours.get(str(partition), {}) if base else {}

        def is_needed(hour: int, coverage: list[Coverage]) -> bool:
            if hour in base_hours and base_hours[hour].coverage_digest == _compute_coverage_digest(coverage):
                hours[hour] = base_hours[hour]
                return False
            return True

        try:
            async for page in read_count_pages(runtime, partition, has_layouts=has_layouts, is_needed=is_needed):
                archive.writestr(_get_page_name(_COUNTS_DIRECTORY, page_count), content := encode_message(page))
                digest.update(content)
                page_count += 1
                if page.coverage:
                    hours[page.hour] = _SavedHour(_compute_coverage_digest(page.coverage), "")
        except DpsplitError as error:
            problems.append(str(error))
            saved_hours[str(partition)] = base_hours | hours

    hourly_files: dict[str, str] = {}
    if runtime.fleet.get_endpoints(Role.FEED):
        await map_partitions(group_services(runtime), write_partition)
        try:
            await _write_hourly_files(runtime, archive, base.hourly_files if base else {}, hourly_files)
        except DpsplitError as error:
            problems = problems or [str(error)]
            hourly_files = (base.hourly_files if base else {}) | hourly_files
    position_days = _write_positions(runtime, archive, base.position_days if base else {}, problems)
    file_names = {item.file_name for hours in saved_hours.values() for item in hours.values()}
    file_names.update(hourly_files.values(), (item.file_name for item in position_days.values()))
    return msgspec.structs.replace(
        header,
        count_page_count=page_count,
        counts_sha256=digest.hexdigest(),
        counts_problem="; ".join(problems) or None,
        saved_hours=saved_hours,
        hourly_files=hourly_files,
        position_days=position_days,
        earlier_files={name: item for name, item in base.earlier_files.items() if name in file_names} if base else {},
    )


async def _write_hourly_files(
    runtime: Runtime, archive: zipfile.ZipFile, base_files: dict[str, str], saved_files: dict[str, str]
) -> None:
    """Add each file that `base_files` lacks to `archive`, and record in `saved_files` which backup has each."""

    def is_needed(name: str) -> bool:
        if name in base_files:
            saved_files[name] = base_files[name]
        return name not in saved_files

    async for item in read_hourly_files(runtime, is_needed):
        archive.writestr(f"{_HOURLY_DIRECTORY}/{item.name}", item.content)
        saved_files[item.name] = ""


def _read_hourly_files(path: Path, names: Iterable[str]) -> Iterator[HourlyContent]:
    with _open_archive(path) as archive:
        for name in names:
            yield HourlyContent(name, _read_member(archive, f"{_HOURLY_DIRECTORY}/{name}", MAX_HOURLY_FILE_BYTES))


def _write_positions(
    runtime: Runtime, archive: zipfile.ZipFile, base_days: dict[int, _SavedDay], problems: list[str]
) -> dict[int, _SavedDay]:
    """Add this machine's days that differ from `base_days`. One that is unreadable keeps the base's positions."""
    directory = day_files.get_directory(runtime.configuration)
    try:
        days = day_files.list_days(directory)
    except OSError as error:
        problems.append(str(error))
        return base_days
    saved_days = {}
    for day in days:
        if day in base_days:
            saved_days[day] = base_days[day]
        try:
            content = day_files.read_verified_content(directory, day)
        except (OSError, DpsplitError) as error:
            problems.append(str(error))
            continue
        digest = hashlib.sha256(content).hexdigest()
        if day not in base_days or base_days[day].sha256 != digest:
            archive.writestr(f"{_POSITIONS_DIRECTORY}/{day}.npz", content)
            saved_days[day] = _SavedDay(digest, len(content), "")
    return saved_days


def _read_positions(path: Path, day: int, saved_day: _SavedDay) -> bytes:
    with _open_archive(path) as archive:
        content = _read_member(archive, f"{_POSITIONS_DIRECTORY}/{day}.npz", saved_day.size_bytes + 1)
    if hashlib.sha256(content).hexdigest() != saved_day.sha256:
        raise InvalidInputError(f"{path}: the positions of day {day} do not have the digest {saved_day.sha256}")
    return content


def _restore_positions(runtime: Runtime, path: Path, header: BackupHeader, problems: list[str]) -> None:
    directory = day_files.get_directory(runtime.configuration)
    for day, saved_day in header.position_days.items():
        file_path = path.parent / (saved_day.file_name or path.name)
        try:
            tracks = day_files.decode_tracks(_read_positions(file_path, day, saved_day), file_path)
            day_files.restore_tracks(directory, day, tracks)
        except (OSError, DpsplitError) as error:  # the counts are merged nevertheless
            problems.append(str(error))


def _compute_coverage_digest(coverage: list[Coverage]) -> str:
    items = sorted((item.edge, item.run_id, item.report_count) for item in coverage)
    return hashlib.sha256(encode_message(items)).hexdigest()[:16]


async def _iterate_pages(store: Store, first_version: int) -> AsyncIterator[dict[str, Entry]]:
    """Yield one snapshot of everything but the models' blobs and the accounts, which can outlast etcd's history.

    Each account therefore includes every change in the snapshot's log. Repeating a later change is harmless.
    Of the blobs below `first_version`, only those of the serving version are read.
    """
    serving_version = 0
    async for entries in store.iterate_pages("", excluded_prefixes=(ACCOUNT_PREFIX, MODEL_BLOB_PREFIX)):
        if entry := entries.get(SERVING_VERSION_KEY):
            serving_version = decode_record(SERVING_VERSION_KEY, entry.value, ServingVersion).version
        yield _verify_records(entries)
    if serving_version < first_version:
        async for entries in iterate_current_pages(store, build_key(MODEL_BLOB_PREFIX, serving_version)):
            yield entries
    async for entries in _iterate_blobs(store, first_version):
        yield entries
    await _check_serving_weights(store, serving_version)
    async for entries in iterate_current_pages(store, ACCOUNT_PREFIX):
        yield _verify_records(entries)


async def _iterate_blobs(store: Store, first_version: int) -> AsyncIterator[dict[str, Entry]]:
    after_key, is_last = "", False
    while not is_last:
        entries, is_last = await store.read_page(MODEL_BLOB_PREFIX, after_key)
        after_key = next(reversed(entries), "")
        for match in filter(None, map(BLOB_KEY_PATTERN.match, list(entries))):
            if int(match[2]) < first_version:
                del entries[match.string]
                after_key = max(after_key, build_key(match[1], first_version).rstrip("/"))
        yield entries


def _verify_records(entries: dict[str, Entry]) -> dict[str, Entry]:
    """Raise for a damaged record, which no restore could read."""
    for key, entry in entries.items():
        verify_checksum(key, entry.value)
    return entries


async def _check_serving_weights(store: Store, version: int) -> None:
    """Raise UnavailableError if `version` no longer serves, and its weights may have expired before they were read."""
    record, _ = await read_record(store, build_key(VERSION_PREFIX, version), VersionRecord)
    if record and (await read_serving_entry(store))[0].version != version:
        try:
            await get_blob(store, build_key(MODEL_BLOB_PREFIX, version), record.statement.digest)
        except NotFoundError as error:
            raise UnavailableError(f"the weights of version {version} expired during the backup") from error


def read_header(path: Path) -> BackupHeader:
    with _open_archive(path) as archive:
        content = _read_member(archive, _HEADER_NAME, _MAX_HEADER_BYTES)
        format_version = msgspec.json.decode(content, type=_Versioned).format_version
        if not 1 <= format_version <= FORMAT_VERSION:
            raise InvalidInputError(f"{path}: format_version must be 1 to {FORMAT_VERSION}, got {format_version}")
        return msgspec.json.decode(content, type=BackupHeader)


def read_verified_pages(path: Path, header: BackupHeader) -> Iterator[dict[str, bytes]]:
    _verify_pages(path, _STORE_DIRECTORY, header.page_count, header.sha256)
    return read_pages(path, range(header.page_count))


def read_pages(path: Path, indexes: Iterable[int]) -> Iterator[dict[str, bytes]]:
    return (decode_message(content, dict[str, bytes]) for content in _read_contents(path, _STORE_DIRECTORY, indexes))


async def restore_counts(runtime: Runtime, path: Path) -> str:
    """Merge the backup's counts into the feed services, and return their names. No count is lowered or doubled.

    The vehicles' positions are merged into this machine's.
    """
    header = read_header(path)
    if header.deployment_id != runtime.credentials.trust.deployment_id:
        raise InvalidInputError(f"{path} is a backup of another deployment")
    if not header.has_counts:
        cause = header.counts_problem or "nothing had been counted, or it was written with --without-counts"
        raise InvalidInputError(f"{path} holds no counts: {cause}")
    if header.counts_problem:
        _logger.warning("%s holds only a part of the counts: %s", path, header.counts_problem)
    _verify_pages(path, _COUNTS_DIRECTORY, header.count_page_count, header.counts_sha256)
    page_counts, problems = {path: header.count_page_count}, []
    for name, digest in header.earlier_files.items():
        try:
            page_count = _read_earlier_header(path, name, digest).count_page_count
            _verify_pages(path.parent / name, _COUNTS_DIRECTORY, page_count, digest)
            page_counts[path.parent / name] = page_count
        except InvalidInputError as error:
            problems.append(str(error))

    def read_hour_pages() -> Iterator[HourPage]:
        for file_path, page_count in page_counts.items():
            for content in _read_contents(file_path, _COUNTS_DIRECTORY, range(page_count)):
                yield decode_message(content, HourPage)

    _restore_positions(runtime, path, header, problems)
    for file_path in page_counts:  # first, so that no service derives these hours again
        source = "" if file_path == path else file_path.name
        hourly_names = [name for name, item in header.hourly_files.items() if item == source]
        try:
            await merge_hourly_files(runtime, _read_hourly_files(file_path, hourly_names))
        except InvalidInputError as error:
            problems.append(str(error))
    names = await merge_count_pages(runtime, read_hour_pages)
    if problems:
        raise DpsplitError(
            f"the other counts of {path} are merged, but not those of: {'; '.join(dict.fromkeys(problems))}"
        )
    return names


def _verify_pages(path: Path, directory: str, page_count: int, expected_sha256: str) -> None:
    digest = hashlib.sha256()
    for content in _read_contents(path, directory, range(page_count)):
        digest.update(content)
    if digest.hexdigest() != expected_sha256:
        raise InvalidInputError(f"{path}: the {directory} have the digest {digest.hexdigest()}, not {expected_sha256}")


def _read_contents(path: Path, directory: str, indexes: Iterable[int]) -> Iterator[bytes]:
    with _open_archive(path) as archive:
        for index in indexes:
            yield _read_member(archive, _get_page_name(directory, index))


def _read_member(archive: zipfile.ZipFile, name: str, max_size_bytes: int = _MAX_MEMBER_BYTES) -> bytes:
    with archive.open(name) as file:
        content = file.read(max_size_bytes)
    if len(content) == max_size_bytes:
        raise ValueError(f"{name} has {max_size_bytes} bytes or more")
    return content


def _get_page_name(directory: str, index: int) -> str:
    return f"{directory}/{index:06d}.msgpack"


@contextlib.contextmanager
def _open_archive(path: Path) -> Iterator[zipfile.ZipFile]:
    try:
        with zipfile.ZipFile(path) as archive:
            yield archive
    except (OSError, EOFError, KeyError, ValueError, RuntimeError, zipfile.BadZipFile, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: not a readable backup: {error}") from error
