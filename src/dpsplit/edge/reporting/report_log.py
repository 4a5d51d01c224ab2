"""An edge's file of its last 24 hours of reports, and of the layouts with which it counts after a restart."""

import contextlib
import itertools
import logging
import secrets
import sqlite3
import time
from collections.abc import Callable, Generator, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Literal

from dpsplit.common import sqlite_files
from dpsplit.common.errors import UnavailableError
from dpsplit.common.files import create_private_directory
from dpsplit.protocol.count_messages import (
    REPORT_RETENTION_S,
    NumberedReport,
    ReadReportsRequest,
    ReadReportsResponse,
    ReportKey,
)

FILE_NAME = "reports.sqlite"
FORMAT_VERSION = 1
_APPLICATION_ID = int.from_bytes(b"dprl")
_DELETION_STEP_ROW_COUNT = 60
_READ_ERROR_TIMEOUT_S = 600  # after which an unreadable report counts as damaged, unless writes have failed too
_MAX_READ_INTERVAL_S = 60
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
_GRANTS_SCHEMA = """
    CREATE TABLE IF NOT EXISTS grants (
        run_id INTEGER, number INTEGER, owner INTEGER, PRIMARY KEY (run_id, number)
    ) WITHOUT ROWID
"""

_logger = logging.getLogger(__name__)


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
            self._published_position, tail = connection.execute("SELECT * FROM state").fetchone()
            self.layout_buckets: dict[int, bytes] = dict(connection.execute("SELECT * FROM layout_buckets"))
            query = "SELECT run_id, max(number) FROM reports GROUP BY run_id ORDER BY min(position)"
            self._last_numbers: dict[int, int] = dict(connection.execute(query))  # by run, oldest first
            self.context = b""
            if connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'context'").fetchone():
                (self.context,) = connection.execute("SELECT content FROM context").fetchone()
            self._saved_owners: dict[ReportKey, int] = {}
            if connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'grants'").fetchone():
                self._saved_owners = {row[:2]: row[2] for row in connection.execute("SELECT * FROM grants")}
            stack.pop_all()
        self._stored_numbers: dict[int, int] = {}  # by run: the last report that any service has stored
        self._uptime_offset_s = uptime_s - get_monotonic_time_s()
        self._tail, self._damaged_positions = b"", set[int]()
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
        owners: Mapping[ReportKey, int] | None = None,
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
                    self._connection.executemany("REPLACE INTO layout_buckets VALUES (?, ?)", layout_buckets.items())
                    self._connection.execute("UPDATE state SET tail = ?", [tail])
                    self._write_owners(owners or {}, "REPLACE")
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
        """The first read of a report by a service that can publish grants its crossings to `publisher_id`."""
        reports, size_bytes, remaining_count = [], 0, 0
        stored_numbers = self._get_stored_numbers(request)
        with sqlite_files.translate_errors(self._path):
            for run_id, last_number in self._last_numbers.items():
                number = stored_numbers.get(run_id, 0)
                self._stored_numbers[run_id] = max(number, self._stored_numbers.get(run_id, 0))
                if number >= last_number:
                    continue
                with contextlib.closing(self._select_reports(run_id, number)) as rows:
                    for row in rows:
                        if size_bytes >= request.target_size_bytes:
                            remaining_count += last_number - row[1] + 1
                            break
                        position, number, content = row
                        should_publish = request.can_publish and position > self._published_position
                        reports.append(NumberedReport(run_id, number, content, should_publish))
                        size_bytes += len(content)
            if reports and reports[-1].should_publish:
                self._published_position = position
                with contextlib.suppress(sqlite3.OperationalError):  # a full disk must not keep counts from leaving
                    self._save_grants(
                        {(item.run_id, item.number): publisher_id for item in reports if item.should_publish}
                    )
        return ReadReportsResponse(reports, remaining_count, b"" if remaining_count or not reports else self._tail)

    def read_listed_reports(
        self, keys: Iterable[ReportKey], target_size_bytes: int
    ) -> tuple[list[NumberedReport], list[ReportKey]]:
        """Return the first reports of `keys`, with `should_publish`, and the keys among them that are gone."""
        reports, lost_keys, size_bytes = [], [], 0
        for run_id, number in keys:
            if size_bytes >= target_size_bytes:
                break
            with (
                sqlite_files.translate_errors(self._path),
                contextlib.closing(self._select_reports(run_id, number - 1)) as rows,
            ):
                _, found_number, content = next(rows, (0, 0, b""))
            if found_number == number:
                reports.append(NumberedReport(run_id, number, content, should_publish=True))
                size_bytes += len(content)
            else:
                lost_keys.append((run_id, number))
        return reports, lost_keys

    def take_saved_owners(self) -> dict[ReportKey, int]:
        """Return the previous process's grants, once. This reads no file, so any thread may call it."""
        owners, self._saved_owners = self._saved_owners, {}
        return owners

    def count_unread_reports(self, stored_numbers: Mapping[int, int]) -> int:
        """This reads no file, so any thread may call it."""
        last_numbers = self._last_numbers.copy()
        return sum(max(0, number - stored_numbers.get(run_id, 0)) for run_id, number in last_numbers.items())

    def close(self) -> None:
        self._connection.close()

    def _save_grants(self, owners: Mapping[ReportKey, int]) -> None:
        """A read waits for no `fsync`. The next report makes this durable, and a power loss only repeats offers."""
        self._connection.execute("PRAGMA synchronous = NORMAL")
        try:
            with self._connection:
                self._connection.execute("BEGIN")
                self._connection.execute("UPDATE state SET published_position = ?", [self._published_position])
                self._write_owners(owners, "IGNORE")  # a read from memory may have granted them
        finally:
            self._connection.execute("PRAGMA synchronous = FULL")

    def _write_owners(self, owners: Mapping[ReportKey, int], on_conflict: Literal["IGNORE", "REPLACE"]) -> None:
        if owners:
            self._connection.execute(_GRANTS_SCHEMA)
            rows = [(*key, owner) for key, owner in owners.items() if owner]
            self._connection.executemany(f"INSERT OR {on_conflict} INTO grants VALUES (?, ?, ?)", rows)
            keys = [key for key, owner in owners.items() if not owner]
            self._connection.executemany("DELETE FROM grants WHERE run_id = ? AND number = ?", keys)

    def _select_reports(self, run_id: int, after_number: int) -> Generator[tuple[int, int, bytes]]:
        """Yield positions, numbers and contents. A damaged row leaves a gap, so that later ones can still be read."""
        query = "SELECT position, number FROM reports WHERE run_id = ? AND number > ? ORDER BY number"  # from the index
        with contextlib.closing(self._connection.execute(query, [run_id, after_number])) as rows:
            follows_bad_sector = False
            for position, number in rows:
                content = None
                try:
                    with sqlite_files.detect_read_errors():
                        query = "SELECT CAST(content AS BLOB) FROM reports WHERE position = ?"
                        (content,) = self._connection.execute(query, [position]).fetchone() or (None,)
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
                    yield position, number, content
                elif position not in self._damaged_positions:
                    self._damaged_positions.add(position)
                    _logger.error("%s: skipping the damaged report %d of run %d", self._path, number, run_id)

    def _record_read_error(self, position: int) -> float:
        """Return for how long the reads of `position` have failed. Time without a read proves nothing."""
        now_s = self._get_monotonic_time_s()
        first_s, last_s = self._read_error_times_s.get(position, (now_s, now_s))
        first_s = first_s if now_s < last_s + _MAX_READ_INTERVAL_S else now_s
        self._read_error_times_s[position] = first_s, now_s
        return now_s - first_s

    def _get_stored_numbers(self, request: ReadReportsRequest) -> Mapping[int, int]:
        if request.stored_numbers is not None or request.run_id not in self._last_numbers:
            return request.stored_numbers or {}
        earlier_runs = itertools.takewhile(lambda item: item[0] != request.run_id, self._last_numbers.items())
        return dict(earlier_runs) | {request.run_id: request.number}

    def _delete_stored_reports(self) -> None:
        query = "SELECT position, run_id, number FROM reports ORDER BY position LIMIT ?"
        rows = self._connection.execute(query, [_DELETION_STEP_ROW_COUNT]).fetchall()
        if stored_rows := list(itertools.takewhile(lambda row: row[2] <= self._stored_numbers.get(row[1], 0), rows)):
            self._connection.execute("DELETE FROM reports WHERE position <= ?", [stored_rows[-1][0]])

    def _delete_oldest_reports(self, max_uptime_s: float) -> None:
        self._connection.execute(
            "DELETE FROM reports WHERE position IN (SELECT position FROM reports ORDER BY position LIMIT ?) "
            "AND uptime_s < ?",
            [_DELETION_STEP_ROW_COUNT, max_uptime_s],
        )
