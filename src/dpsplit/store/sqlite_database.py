"""The SQLite file of a one-machine store."""

import contextlib
import sqlite3
from collections.abc import Iterable, Iterator
from pathlib import Path

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.common.sqlite_support import require_sqlite, write_new_database
from dpsplit.store.access import PREFIX_END
from dpsplit.store.backend import ENTRY_OVERHEAD_BYTES, TARGET_BATCH_BYTES
from dpsplit.store.interface import ABSENT_REVISION, COMPLETE_KEY, Entry, Transaction

FORMAT_VERSION = 1
DATABASE_FILE_NAME = "store.sqlite"
_MIN_SQLITE_VERSION = (3, 24)  # for ON CONFLICT
_MAX_IDLE_WAL_BYTES = 16 * 2**20
_SCHEMA = f"""
    CREATE TABLE entries (key TEXT PRIMARY KEY, revision INTEGER NOT NULL, value BLOB NOT NULL);
    CREATE TABLE counter (revision INTEGER NOT NULL);
    INSERT INTO counter VALUES (1);
    PRAGMA user_version = {FORMAT_VERSION};
"""


def create_database(path: Path, *, awaits_restore: bool = False) -> None:
    require_sqlite(_MIN_SQLITE_VERSION, "the store")
    completion = "" if awaits_restore else f"INSERT INTO entries VALUES ('{COMPLETE_KEY}', 1, x'');"
    write_new_database(path, _SCHEMA + completion)


class Database:
    """One connection, for one thread at a time. It never creates the file."""

    def __init__(self, path: Path) -> None:
        require_sqlite(_MIN_SQLITE_VERSION, "the store")
        self._path = path
        with self._translate_errors():
            self._connection = sqlite3.connect(
                f"{path.resolve().as_uri()}?mode=rw", uri=True, isolation_level=None, check_same_thread=False
            )

    def prepare_writes(self) -> None:
        """Check the format, and make durable whatever a killed server had written but not synchronised."""
        try:
            (format_version,) = self._connection.execute("PRAGMA user_version").fetchone()
        except sqlite3.OperationalError as error:
            raise UnavailableError(f"{self._path}: {error}") from error
        except sqlite3.DatabaseError as error:
            raise InvalidInputError(f"{self._path}: {error}") from error
        if format_version != FORMAT_VERSION:
            raise InvalidInputError(f"{self._path}: the format version must be {FORMAT_VERSION}, got {format_version}")
        with self._translate_errors():
            self._connection.executescript(f"""
                PRAGMA journal_mode = WAL;
                PRAGMA synchronous = FULL;
                PRAGMA journal_size_limit = {_MAX_IDLE_WAL_BYTES};
                PRAGMA wal_checkpoint(FULL);
            """)

    def begin_snapshot(self) -> None:
        """Fix what this connection reads, from its next read until it is closed."""
        self._connection.execute("BEGIN")

    def get_entries(self, keys: list[str]) -> list[Entry | None]:
        query = f"SELECT key, value, revision FROM entries WHERE key IN ({','.join('?' * len(keys))})"
        with self._translate_errors():
            entries = {key: Entry(value, revision) for key, value, revision in self._connection.execute(query, keys)}
        return [entries.get(key) for key in keys]

    def scan_page(self, prefix: str, after_key: str) -> tuple[dict[str, Entry], bool]:
        """Return the next entries, and whether they are the last."""
        query = "SELECT key, value, revision FROM entries WHERE key >= ? AND key < ? ORDER BY key"
        bounds = max(prefix, after_key + " " if after_key else ""), prefix + PREFIX_END
        entries: dict[str, Entry] = {}
        size_bytes = 0
        with self._translate_errors(), contextlib.closing(self._connection.execute(query, bounds)) as rows:
            for key, value, revision in rows:
                if size_bytes >= TARGET_BATCH_BYTES:
                    return entries, False
                entries[key] = Entry(value, revision)
                size_bytes += len(key) + len(value) + ENTRY_OVERHEAD_BYTES
        return entries, True

    def commit_batches(self, batches: Iterable[Iterable[Transaction]]) -> list[list[int | None]]:
        """Apply the transactions in order, with one fsync for all of them."""
        with self._translate_errors(), self._connection:
            self._connection.execute("BEGIN IMMEDIATE")
            (self._revision,) = self._connection.execute("SELECT revision FROM counter").fetchone()
            results = [[self._apply_transaction(transaction) for transaction in batch] for batch in batches]
            self._connection.execute("UPDATE counter SET revision = ?1 WHERE revision != ?1", [self._revision])
        return results

    def close(self) -> None:
        self._connection.close()

    def _apply_transaction(self, transaction: Transaction) -> int | None:
        execute = self._connection.execute
        for key, expected_revision in transaction.expected_revisions.items():
            row = execute("SELECT revision FROM entries WHERE key = ?", [key]).fetchone()
            if (row[0] if row else ABSENT_REVISION) != expected_revision:
                return None
        self._revision += bool(transaction.puts or transaction.deletes)
        for key, value in transaction.puts.items():
            execute(
                "INSERT INTO entries VALUES (?1, ?2, ?3) ON CONFLICT (key) DO UPDATE SET revision = ?2, value = ?3",
                [key, self._revision, value],
            )
        for key in transaction.deletes:
            execute("DELETE FROM entries WHERE key = ?", [key])
        return self._revision

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.Error as error:
            raise UnavailableError(f"{self._path}: {error}; check the free space and the health of its disk") from error
