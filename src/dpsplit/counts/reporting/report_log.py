"""An edge's file of its last 24 hours of reports, and of the layouts with which it counts after a restart."""

import contextlib
import itertools
import logging
import math
import secrets
import sqlite3
import time
from collections.abc import Callable, Generator, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Literal

from dpsplit.common import sqlite_files
from dpsplit.common.errors import UnavailableError
from dpsplit.common.files import create_private_directory
from dpsplit.counts.reporting import report_minutes
from dpsplit.protocol.count_messages import (
    REPORT_RETENTION_S,
    NumberedReport,
    ReadReportsRequest,
    ReadReportsResponse,
    ReportKey,
)
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition, find_missing_partition, parse_partition

FILE_NAME = "reports.sqlite"
FORMAT_VERSION = 1
_APPLICATION_ID = int.from_bytes(b"dprl")
_DELETION_STEP_ROW_COUNT = 60
_READ_ERROR_TIMEOUT_S = 600  # after which an unreadable report counts as damaged, unless writes have failed too
_MAX_READ_INTERVAL_S = 60
_MIN_RETRY_INTERVAL_S = 1  # between two failed reads of skipped reports
_RETRY_PAUSE_FACTOR = 100  # times the duration of the failed read, since a bad sector can block the disk for seconds
_RETRY_STEP_ROW_COUNT = 200
_GAP_SCAN_INTERVAL_S = 60  # for a gap without a readable report
_SCHEMA = f"""
    BEGIN;
    PRAGMA application_id = {_APPLICATION_ID};
    PRAGMA user_version = {FORMAT_VERSION};
    -- `uptime_s` is the running time of all of this edge's processes, so that no wall clock can expire a report.
    CREATE TABLE reports (
        position INTEGER PRIMARY KEY AUTOINCREMENT, run_id INTEGER, number INTEGER, uptime_s REAL, content BLOB
    );
    CREATE INDEX reports_by_run ON reports (run_id, number);
    CREATE TABLE layout_buckets (bucket_index INTEGER PRIMARY KEY, content BLOB NOT NULL);
    CREATE TABLE state (published_position INTEGER NOT NULL, tail BLOB NOT NULL);
    INSERT INTO state VALUES (0, x'');
    COMMIT;
"""
# A file of the same format version may lack these tables. publication_rights.py describes the grants.
_CONTEXT_SCHEMA = "CREATE TABLE IF NOT EXISTS context (row_index INTEGER PRIMARY KEY, content BLOB NOT NULL)"
# `state` has the `published_position` of ALL_CAMERAS. Each partition has its own table of grants.
_POSITIONS_SCHEMA = "CREATE TABLE IF NOT EXISTS positions (partition TEXT PRIMARY KEY, published_position INTEGER)"
_GRANTS_SCHEMA = """
    CREATE TABLE IF NOT EXISTS {} (
        run_id INTEGER, number INTEGER, owner INTEGER, PRIMARY KEY (run_id, number)
    ) WITHOUT ROWID
"""

_logger = logging.getLogger(__name__)


def _get_grants_table(partition: Partition) -> str:
    return "grants" if partition == ALL_CAMERAS else f'"grants {partition}"'


class ReportLog:
    """Its methods block, and serve one thread at a time."""

    def __init__(self, directory: Path, get_monotonic_time_s: Callable[[], float] = time.monotonic) -> None:
        create_private_directory(directory)
        self._path, self._get_monotonic_time_s = directory / FILE_NAME, get_monotonic_time_s
        self._path.touch(0o600)
        connection, format_version = sqlite_files.connect_file(self._path, _APPLICATION_ID, FORMAT_VERSION)
        with sqlite_files.translate_errors(self._path), contextlib.ExitStack() as stack:
            self._connection = stack.enter_context(contextlib.closing(connection))
            sqlite_files.prepare_writes(connection)
            if not format_version:
                connection.executescript(_SCHEMA)
            query = "SELECT uptime_s FROM reports ORDER BY position DESC LIMIT 1"
            (uptime_s,) = connection.execute(query).fetchone() or (0,)
            published_position, tail = connection.execute("SELECT * FROM state").fetchone()
            table_names = {name for (name,) in connection.execute("SELECT name FROM sqlite_master")}
            self._published_positions: dict[Partition, int] = {ALL_CAMERAS: published_position}
            if "positions" in table_names:
                rows = connection.execute("SELECT * FROM positions")
                self._published_positions |= {parse_partition(text): position for text, position in rows}
            self.layout_buckets: dict[int, bytes] = dict(connection.execute("SELECT * FROM layout_buckets"))
            query = "SELECT run_id, max(number) FROM reports GROUP BY run_id ORDER BY min(position)"
            self._last_numbers: dict[int, int] = dict(connection.execute(query))  # by run, oldest first
            self.context = b""
            if "context" in table_names:
                (self.context,) = connection.execute("SELECT content FROM context").fetchone()
            self._saved_owners: dict[Partition, dict[ReportKey, int]] = {}
            for name in table_names:
                if name.startswith("grants"):
                    partition = parse_partition(name.removeprefix("grants").strip() or str(ALL_CAMERAS))
                    rows = connection.execute(f"SELECT * FROM {_get_grants_table(partition)}")
                    self._saved_owners[partition] = {row[:2]: row[2] for row in rows}
            stack.pop_all()
        # By partition and run: the last report that any replica has stored.
        self._stored_numbers: dict[Partition, dict[int, int]] = {}
        self._uptime_offset_s = uptime_s - get_monotonic_time_s()
        self._tail, self._offers = b"", list[NumberedReport]()
        self._skipped_positions: dict[int, None] = {}  # in the order of their next reads
        self._retry_time_s = -math.inf
        self._gap_scan_times_s: dict[tuple[int, int, int], float] = {}  # of the next scan, by run and range
        self._gap_requests: dict[int, ReadReportsRequest] = {}  # each service's latest, by its `publisher_id`
        self._read_error_times_s: dict[int, tuple[float, float]] = {}  # the first and the last, by position
        if tail:  # of the previous process; it has no totals, so it is harmless in a run of its own
            with contextlib.suppress(UnavailableError):
                self.write_changes([NumberedReport(secrets.randbits(52), 1, tail)], b"", {})

    def write_changes(
        self,
        reports: Sequence[NumberedReport],
        tail: bytes,
        layout_buckets: Mapping[int, bytes],
        context: bytes = b"",
        owners: Mapping[Partition, Mapping[ReportKey, int]] | None = None,
    ) -> None:
        """Append durably, and delete expired reports. On a full disk, the oldest that a service has make room."""
        uptime_s = self._get_monotonic_time_s() + self._uptime_offset_s
        with sqlite_files.translate_errors(self._path):
            try:
                with self._connection:
                    self._connection.execute("BEGIN")
                    self._delete_oldest_reports(uptime_s - REPORT_RETENTION_S)
                    rows = [(report.run_id, report.number, uptime_s, report.content) for report in reports]
                    self._connection.executemany("INSERT INTO reports VALUES (NULL, ?, ?, ?, ?)", rows)
                    report_minutes.add_reports(self._connection, reports)
                    self._connection.executemany("REPLACE INTO layout_buckets VALUES (?, ?)", layout_buckets.items())
                    self._connection.execute("UPDATE state SET tail = ?", [tail])
                    for partition, partition_owners in (owners or {}).items():
                        self._write_owners(partition, partition_owners, "REPLACE")
                    if context not in (b"", self.context):
                        self._connection.execute(_CONTEXT_SCHEMA)
                        self._connection.execute("REPLACE INTO context VALUES (0, ?)", [context])
            except sqlite3.DatabaseError as error:
                self._read_error_times_s.clear()
                if error.sqlite_errorcode == sqlite3.SQLITE_FULL:
                    self._delete_stored_reports()
                raise
        self._tail, self.context = tail, context or self.context
        self._last_numbers |= {report.run_id: report.number for report in reports}

    def read_reports(self, request: ReadReportsRequest, publisher_id: int = 0) -> ReadReportsResponse:
        """The first read of a report by a service that can publish grants its crossings to `publisher_id`.

        A skipped report is granted too, so that it has a publisher once it can be read.
        """
        reports, size_bytes, remaining_count = [], 0, 0
        stored_numbers = request.stored_numbers
        partition, inherited_keys = request.partition, []
        partition_numbers = self._stored_numbers.setdefault(partition, {})
        published_position = max(item for other, item in self._published_positions.items() if other.contains(partition))
        is_new_publisher = request.can_publish and partition not in self._published_positions
        with sqlite_files.translate_errors(self._path):
            if is_new_publisher:  # it has stored reports beyond those that the partition's predecessor has published
                query = "SELECT position, run_id, number FROM reports WHERE position > ?"
                for position, run_id, number in self._connection.execute(query, [published_position]).fetchall():
                    if number <= stored_numbers.get(run_id, 0):
                        inherited_keys.append((run_id, number))
                        published_position = position
            for run_id, last_number in self._last_numbers.items():
                number = stored_numbers.get(run_id, 0)
                partition_numbers[run_id] = max(number, partition_numbers.get(run_id, 0))
                if number >= last_number:
                    continue
                with contextlib.closing(self._select_reports(run_id, number)) as rows:
                    for row in rows:
                        if size_bytes >= request.target_size_bytes:
                            remaining_count += last_number - row[1] + 1
                            break
                        position, number, content = row
                        should_publish = request.can_publish and position > published_position
                        reports.append(NumberedReport(run_id, number, content, should_publish))
                        size_bytes += len(content)
            if reports and reports[-1].should_publish:
                published_position = position
                self._offers = [item for item in reports if item.should_publish]
            if is_new_publisher or (reports and reports[-1].should_publish):
                self._published_positions[partition] = published_position
                transfers = dict.fromkeys(inherited_keys, -publisher_id)
                if transfers:
                    self._saved_owners = self._saved_owners | {partition: transfers}
                with contextlib.suppress(sqlite3.OperationalError):  # a full disk must not keep counts from leaving
                    grants = {(item.run_id, item.number): publisher_id for item in self._offers}
                    self._save_grants(partition, transfers | grants)
        reports = [report for report in reports if report.content]
        response = ReadReportsResponse(reports, remaining_count, b"" if remaining_count or not reports else self._tail)
        self._add_late_reports(request, response)
        if remaining_count and not response.late_reports:
            numbers = {**stored_numbers} | {report.run_id: report.number for report in reports}
            response.first_unread_minute = report_minutes.read_first_minute(
                self._connection, self._last_numbers, numbers
            )
        return response

    def take_offers(self) -> list[NumberedReport]:
        """Return the reports that the last read has granted, once. Skipped ones have no content."""
        offers, self._offers = self._offers, []
        return offers

    def read_listed_reports(self, keys: Iterable[ReportKey], target_size_bytes: int) -> list[NumberedReport]:
        """Return the first reports of `keys`, with `should_publish`. A deleted or skipped one has no content."""
        reports, size_bytes = [], 0
        for run_id, number in keys:
            if size_bytes >= target_size_bytes:
                break
            with (
                sqlite_files.translate_errors(self._path),
                contextlib.closing(self._select_reports(run_id, number - 1)) as rows,
            ):
                _, found_number, content = next(rows, (0, 0, b""))
            content = content if found_number == number else b""
            reports.append(NumberedReport(run_id, number, content, should_publish=True))
            size_bytes += len(content)
        return reports

    def take_saved_owners(self) -> dict[Partition, dict[ReportKey, int]]:
        """Return the previous process's grants, and a new partition's transfers, once."""
        owners, self._saved_owners = self._saved_owners, {}
        return owners

    def get_last_numbers(self) -> dict[int, int]:
        """Return the last number of each run. This reads no file, so any thread may call it."""
        return self._last_numbers.copy()

    def count_unread_reports(self, stored_numbers: Mapping[int, int]) -> int:
        """This reads no file, so any thread may call it."""
        last_numbers = self._last_numbers.copy()
        return sum(max(0, number - stored_numbers.get(run_id, 0)) for run_id, number in last_numbers.items())

    def close(self) -> None:
        self._connection.close()

    def _save_grants(self, partition: Partition, owners: Mapping[ReportKey, int]) -> None:
        """A read waits for no `fsync`. The next report makes this durable, and a power loss only repeats offers."""
        self._connection.execute("PRAGMA synchronous = NORMAL")
        try:
            with self._connection:
                self._connection.execute("BEGIN")
                position = self._published_positions[partition]
                if partition == ALL_CAMERAS:
                    self._connection.execute("UPDATE state SET published_position = ?", [position])
                else:
                    self._connection.execute(_POSITIONS_SCHEMA)
                    self._connection.execute("REPLACE INTO positions VALUES (?, ?)", [str(partition), position])
                self._write_owners(partition, owners, "IGNORE")  # a read from memory may have granted them
        finally:
            self._connection.execute("PRAGMA synchronous = FULL")

    def _write_owners(
        self, partition: Partition, owners: Mapping[ReportKey, int], on_conflict: Literal["IGNORE", "REPLACE"]
    ) -> None:
        if owners:
            table = _get_grants_table(partition)
            self._connection.execute(_GRANTS_SCHEMA.format(table))
            rows = [(*key, owner) for key, owner in owners.items() if owner]
            self._connection.executemany(f"INSERT OR {on_conflict} INTO {table} VALUES (?, ?, ?)", rows)
            keys = [key for key, owner in owners.items() if not owner]
            self._connection.executemany(f"DELETE FROM {table} WHERE run_id = ? AND number = ?", keys)

    def _select_reports(self, run_id: int, after_number: int) -> Generator[tuple[int, int, bytes]]:
        """Yield positions, numbers and contents. A skipped row has no content, so that later ones can still be read."""
        query = "SELECT position, number FROM reports WHERE run_id = ? AND number > ? ORDER BY number"  # from the index
        with contextlib.closing(self._connection.execute(query, [run_id, after_number])) as rows:
            follows_bad_sector = False
            for position, number in rows:
                content = b""
                try:
                    content = self._read_content(position)
                except sqlite3.DatabaseError as error:
                    if error.sqlite_errorcode == sqlite3.SQLITE_IOERR_READ:
                        duration_s = self._record_read_error(position)
                        if not (follows_bad_sector := follows_bad_sector or duration_s > _READ_ERROR_TIMEOUT_S):
                            raise
                    elif error.sqlite_errorcode != sqlite3.SQLITE_CORRUPT:
                        raise
                if content:
                    follows_bad_sector = False
                    self._read_error_times_s.pop(position, None)
                    if position in self._skipped_positions:
                        del self._skipped_positions[position]
                        self._gap_scan_times_s.clear()
                elif position not in self._skipped_positions:
                    self._skipped_positions[position] = None
                    _logger.error("%s: skipping the damaged report %d of run %d", self._path, number, run_id)
                yield position, number, content

    def _read_content(self, position: int) -> bytes:
        with sqlite_files.detect_read_errors():
            query = "SELECT CAST(content AS BLOB) FROM reports WHERE position = ?"
            (content,) = self._connection.execute(query, [position]).fetchone() or (None,)
        return content or b""

    def _add_late_reports(self, request: ReadReportsRequest, response: ReadReportsResponse) -> None:
        """Add the readable reports of the request's gaps. All services get the same, and no error delays new ones."""
        self._gap_requests[request.publisher_id] = request
        if request.gaps:
            self._retry_skipped_reports()
        now_s, size_bytes = self._get_monotonic_time_s(), 0
        self._gap_scan_times_s = {key: time_s for key, time_s in self._gap_scan_times_s.items() if time_s > now_s}
        for run_id, gaps in request.gaps.items():
            for first_number, last_number in gaps:
                key = run_id, first_number, min(last_number, request.stored_numbers.get(run_id, 0))
                if key in self._gap_scan_times_s:
                    continue
                is_empty = True
                with contextlib.suppress(sqlite3.DatabaseError), contextlib.closing(self._select_gap(*key)) as reports:
                    for report in reports:
                        if size_bytes >= request.target_size_bytes:
                            response.remaining_count += key[2] - report.number + 1
                            return
                        response.late_reports.append(report)
                        is_empty, size_bytes = False, size_bytes + len(report.content)
                if is_empty:
                    self._gap_scan_times_s[key] = now_s + _GAP_SCAN_INTERVAL_S

    def _select_gap(self, run_id: int, first_number: int, last_number: int) -> Generator[NumberedReport]:
        """After one failed read, the remaining rows are left to `_retry_skipped_reports`."""
        query = "SELECT position, number FROM reports WHERE run_id = ? AND number BETWEEN ? AND ? ORDER BY number"
        with contextlib.closing(self._connection.execute(query, [run_id, first_number, last_number])) as rows:
            has_failed = False
            for position, number in rows:
                if position in self._skipped_positions:
                    continue
                try:
                    if not has_failed and (content := self._read_content(position)):
                        yield NumberedReport(run_id, number, content)
                except sqlite3.DatabaseError:
                    has_failed = True
                if has_failed:
                    self._skipped_positions[position] = None

    def _retry_skipped_reports(self) -> None:
        """Read skipped reports in turn, until one fails. One that has expired is no longer retried."""
        if self._get_monotonic_time_s() < self._retry_time_s:
            return
        for position in list(itertools.islice(self._skipped_positions, _RETRY_STEP_ROW_COUNT)):
            start_s = self._get_monotonic_time_s()
            del self._skipped_positions[position]
            try:
                if self._read_content(position):
                    self._gap_scan_times_s.clear()
            except sqlite3.DatabaseError:
                self._skipped_positions[position], end_s = None, self._get_monotonic_time_s()
                self._retry_time_s = end_s + max(_MIN_RETRY_INTERVAL_S, _RETRY_PAUSE_FACTOR * (end_s - start_s))
                return

    def _record_read_error(self, position: int) -> float:
        """Return for how long the reads of `position` have failed. Time without a read proves nothing."""
        now_s = self._get_monotonic_time_s()
        first_s, last_s = self._read_error_times_s.get(position, (now_s, now_s))
        first_s = first_s if now_s < last_s + _MAX_READ_INTERVAL_S else now_s
        self._read_error_times_s[position] = first_s, now_s
        return now_s - first_s

    def _delete_stored_reports(self) -> None:
        def is_stored(row: tuple[int, int, int]) -> bool:
            _, run_id, number = row
            return not find_missing_partition(item for item in self._stored_numbers if has_report(item, run_id, number))

        def has_report(partition: Partition, run_id: int, number: int) -> bool:
            requests = [
                item
                for item in self._gap_requests.values()
                if item.partition == partition and number <= item.stored_numbers.get(run_id, 0)
            ]
            is_in_gaps = bool(requests) and all(item.is_in_gap(run_id, number) for item in requests)
            return number <= self._stored_numbers[partition].get(run_id, 0) and not is_in_gaps

        query = "SELECT position, run_id, number FROM reports ORDER BY position LIMIT ?"
        rows = self._connection.execute(query, [_DELETION_STEP_ROW_COUNT]).fetchall()
        if stored_rows := list(itertools.takewhile(is_stored, rows)):
            self._connection.execute("DELETE FROM reports WHERE position <= ?", [stored_rows[-1][0]])

    def _delete_oldest_reports(self, max_uptime_s: float) -> None:
        self._connection.execute(
            "DELETE FROM reports WHERE position IN (SELECT position FROM reports ORDER BY position LIMIT ?) "
            "AND uptime_s < ?",
            [_DELETION_STEP_ROW_COUNT, max_uptime_s],
        )
