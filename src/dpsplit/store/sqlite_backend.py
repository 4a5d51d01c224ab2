"""A store in a local SQLite file, with group commit and snapshots for paged scans."""

import asyncio
import concurrent.futures
import contextlib
import logging
import secrets
import sqlite3
import tempfile
from collections.abc import Iterator
from pathlib import Path

from dpsplit.common import sqlite_files
from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.common.files import write_file_atomically
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.store.access import PREFIX_END
from dpsplit.store.backend import ENTRY_OVERHEAD_BYTES, NEW_SNAPSHOT, NO_SNAPSHOT, TARGET_BATCH_BYTES, Page
from dpsplit.store.batching import Batcher
from dpsplit.store.interface import ABSENT_REVISION, COMPLETE_KEY, Entry, Transaction

FORMAT_VERSION = 1
DATABASE_FILE_NAME = "store.sqlite"
_APPLICATION_ID = 0
_MIN_SQLITE_VERSION = (3, 24)  # for ON CONFLICT
_SCHEMA = f"""
    CREATE TABLE entries (key TEXT PRIMARY KEY, revision INTEGER NOT NULL, value BLOB NOT NULL);
    CREATE TABLE counter (revision INTEGER NOT NULL);
    INSERT INTO counter VALUES (1);
    PRAGMA user_version = {FORMAT_VERSION};
"""
_PUT_ENTRY = "INSERT INTO entries VALUES (?1, ?2, ?3) ON CONFLICT (key) DO UPDATE SET revision = ?2, value = ?3"
_MAX_IDLE_WAL_BYTES = 16 * 2**20
_MAX_GROUP_REQUEST_COUNT = 32
_CLOSE_TIMEOUT_S = 10.0
_HEALTH_TIMEOUT_S = 1.5
# An open snapshot keeps the write-ahead log from being reset.
_SNAPSHOT_IDLE_TIMEOUT_S = 10.0
_MAX_SNAPSHOT_COUNT = 64

_logger = logging.getLogger(__name__)


def create_database(path: Path, *, awaits_restore: bool = False) -> None:
    """Create the file atomically. Not every Python has `Connection.serialize`."""
    sqlite_files.require_sqlite(_MIN_SQLITE_VERSION, "the store")
    completion = "" if awaits_restore else f"INSERT INTO entries VALUES ('{COMPLETE_KEY}', 1, x'');"
    with tempfile.NamedTemporaryFile() as file:
        with contextlib.closing(sqlite3.connect(file.name)) as connection:
            connection.executescript(f"PRAGMA synchronous = OFF; {_SCHEMA} {completion}")
        write_file_atomically(path, file.read())


class SqliteBackend:
    """One thread writes. Reads run on the event loop, and see a commit only after its fsync."""

    def __init__(self, path: Path) -> None:
        if not path.exists():
            raise InvalidInputError(f"{path}: the store is missing; mount its disk, or run `dpsplit restore`")
        sqlite_files.require_sqlite(_MIN_SQLITE_VERSION, "the store")
        self._path = path
        self._writer = self._connect()
        with self._translate_errors():
            sqlite_files.prepare_writes(self._writer)
            self._writer.executescript(f"PRAGMA journal_size_limit = {_MAX_IDLE_WAL_BYTES};")
        self._reader = self._connect()
        self._executor = concurrent.futures.ThreadPoolExecutor(1)
        self._batcher = Batcher(self._commit_group, max_item_count=_MAX_GROUP_REQUEST_COUNT, max_running_count=1)
        self._snapshots: dict[int, tuple[sqlite3.Connection, asyncio.TimerHandle]] = {}
        self._write_error = ""

    async def get_entries(self, keys: list[str]) -> list[Entry | None]:
        query = f"SELECT key, value, revision FROM entries WHERE key IN ({','.join('?' * len(keys))})"
        with self._translate_errors():
            entries = {key: Entry(value, revision) for key, value, revision in self._reader.execute(query, keys)}
        return [entries.get(key) for key in keys]

    async def commit_transactions(self, transactions: list[Transaction]) -> list[int | None]:
        return await self._batcher.submit_item(transactions)

    async def scan_page(self, prefix: str, after_key: str, snapshot_id: int) -> Page:
        if snapshot_id == NO_SNAPSHOT:
            return self._read_page(self._reader, prefix, after_key, NO_SNAPSHOT)
        if snapshot_id == NEW_SNAPSHOT:
            if len(self._snapshots) >= _MAX_SNAPSHOT_COUNT:
                raise UnavailableError(f"the store already serves {_MAX_SNAPSHOT_COUNT} scans")
            with self._translate_errors():
                snapshot_id, connection = 1 + secrets.randbits(62), self._connect()
                connection.execute("BEGIN")  # fixes what it reads, from its next read until it is closed
        elif snapshot_id in self._snapshots:
            connection, timer = self._snapshots[snapshot_id]
            timer.cancel()
        else:
            raise UnavailableError(f"the snapshot of the scan of {prefix!r} has expired")
        timer = asyncio.get_running_loop().call_later(_SNAPSHOT_IDLE_TIMEOUT_S, self._close_snapshot, snapshot_id)
        self._snapshots[snapshot_id] = connection, timer
        page = self._read_page(connection, prefix, after_key, snapshot_id)
        if page.is_last:
            self._close_snapshot(snapshot_id)
        return page

    async def check_health(self) -> None:
        if not await wait_with_timeout(self.commit_transactions([]), _HEALTH_TIMEOUT_S):
            raise UnavailableError(f"{self._path}: a write has taken over {_HEALTH_TIMEOUT_S:g} s; check its disk")
        if self._write_error:
            raise UnavailableError(self._write_error)

    async def aclose(self) -> None:
        await self._batcher.close()
        for snapshot_id in list(self._snapshots):
            self._close_snapshot(snapshot_id)
        self._reader.close()
        closing = asyncio.wrap_future(self._executor.submit(self._writer.close))
        self._executor.shutdown(wait=False)
        if not await wait_with_timeout(closing, _CLOSE_TIMEOUT_S):
            _logger.error("%s: a write has not ended within %g s", self._path, _CLOSE_TIMEOUT_S)

    async def _commit_group(self, batches: list[list[Transaction]]) -> list[list[int | None]]:
        try:
            results = await asyncio.wrap_future(self._executor.submit(self._write_batches, batches))
        except UnavailableError as error:
            if not self._write_error:
                _logger.error("%s", error)
            self._write_error = str(error)
            raise
        if any(transaction.puts for batch in batches for transaction in batch):
            self._write_error = ""
        return results

    def _write_batches(self, batches: list[list[Transaction]]) -> list[list[int | None]]:
        """Apply the transactions in order, with one fsync for all of them."""
        with self._translate_errors(), self._writer:
            self._writer.execute("BEGIN IMMEDIATE")
            (self._revision,) = self._writer.execute("SELECT revision FROM counter").fetchone()
            results = [[self._apply_transaction(transaction) for transaction in batch] for batch in batches]
            self._writer.execute("UPDATE counter SET revision = ?1 WHERE revision != ?1", [self._revision])
        return results

    def _apply_transaction(self, transaction: Transaction) -> int | None:
        execute = self._writer.execute
        for key, expected_revision in transaction.expected_revisions.items():
            row = execute("SELECT revision FROM entries WHERE key = ?", [key]).fetchone()
            if (row[0] if row else ABSENT_REVISION) != expected_revision:
                return None
        self._revision += bool(transaction.puts or transaction.deletes)
        for key, value in transaction.puts.items():
            execute(_PUT_ENTRY, [key, self._revision, value])
        for key in transaction.deletes:
            execute("DELETE FROM entries WHERE key = ?", [key])
        return self._revision

    def _read_page(self, connection: sqlite3.Connection, prefix: str, after_key: str, snapshot_id: int) -> Page:
        query = "SELECT key, value, revision FROM entries WHERE key >= ? AND key < ? ORDER BY key"
        bounds = max(prefix, after_key + " " if after_key else ""), prefix + PREFIX_END
        entries: dict[str, Entry] = {}
        size_bytes = 0
        with self._translate_errors(), contextlib.closing(connection.execute(query, bounds)) as rows:
            for key, value, revision in rows:
                if size_bytes >= TARGET_BATCH_BYTES:
                    return Page(entries, snapshot_id, is_last=False)
                entries[key] = Entry(value, revision)
                size_bytes += len(key) + len(value) + ENTRY_OVERHEAD_BYTES
        return Page(entries, snapshot_id, is_last=True)

    def _connect(self) -> sqlite3.Connection:
        connection, version = sqlite_files.connect_file(self._path, _APPLICATION_ID, FORMAT_VERSION)
        if version != FORMAT_VERSION:
            connection.close()
            raise InvalidInputError(f"{self._path}: the format version must be {FORMAT_VERSION}, got {version}")
        return connection

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        """Once the store serves, a damaged file is an outage to its callers, and no fault of their requests."""
        try:
            yield
        except (sqlite3.Error, InvalidInputError) as error:
            raise UnavailableError(f"{self._path}: {error}; check the free space and the health of its disk") from error

    def _close_snapshot(self, snapshot_id: int) -> None:
        connection, timer = self._snapshots.pop(snapshot_id)
        timer.cancel()
        connection.close()
