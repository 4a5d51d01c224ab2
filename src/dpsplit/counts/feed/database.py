"""The feed service's SQLite file: its schema, its format version, and copies of it."""

import contextlib
import functools
import logging
import secrets
import sqlite3
from collections.abc import Iterator
from pathlib import Path

from dpsplit.common import files, sqlite_files
from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.migrations import feed_database
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition

FILE_NAME = "feed.sqlite"
FORMAT_VERSION = 3
DELETION_STEP_ROW_COUNT = 2000  # per table and maintenance pass
_APPLICATION_ID = int.from_bytes(b"dpfd")
_RESERVE_NAME, _RESERVE_BYTES = "reserve", 2**17
_SERVICE = "a running feed service"
_SUBJECT = "the feed's database"
# Tables that exist already are those of format version 1, which `feed_database` has not set aside.
_SCHEMA = f"""
    PRAGMA application_id = {_APPLICATION_ID};
    PRAGMA user_version = {FORMAT_VERSION};
    CREATE TABLE layouts (
        layout_id INTEGER PRIMARY KEY, device_id TEXT NOT NULL, names BLOB NOT NULL, is_current INTEGER NOT NULL
    );
    CREATE INDEX layouts_of_devices ON layouts (device_id);
    CREATE TABLE class_sets (class_set_id INTEGER NOT NULL UNIQUE, class_names BLOB NOT NULL);
    -- count_tables.py describes these four. All are ordered by time, so that writes and deletions touch few pages.
    CREATE TABLE pending_counts (
        shard INTEGER, min_minute INTEGER, max_minute INTEGER, records BLOB NOT NULL, checksum INTEGER
    );
    CREATE INDEX pending_counts_by_shard ON pending_counts (shard);
    CREATE TABLE recent_counts (minute INTEGER, layout_id INTEGER, records BLOB NOT NULL, checksum INTEGER);
    CREATE INDEX recent_counts_by_minute ON recent_counts (minute, layout_id);
    CREATE TABLE IF NOT EXISTS archived_counts (hour INTEGER, layout_id INTEGER, records BLOB NOT NULL);
    CREATE INDEX IF NOT EXISTS archived_counts_by_hour ON archived_counts (hour, layout_id);
    CREATE TABLE copied_counts (hour INTEGER, layout_id INTEGER, records BLOB NOT NULL, UNIQUE (hour, layout_id));
    -- How many reports of each run have counts in each hour: stored here, and included in the copies.
    CREATE TABLE coverage (
        change_number INTEGER PRIMARY KEY AUTOINCREMENT, hour INTEGER, edge TEXT, run_id INTEGER,
        stored_count INTEGER, copied_count INTEGER, UNIQUE (hour, edge, run_id)
    );
    -- A run is never forgotten, since an edge may return with its reports at any time. The latest has the last rowid.
    CREATE TABLE runs (edge TEXT, run_id INTEGER, number INTEGER, min_trusted_number INTEGER, UNIQUE (edge, run_id));
    CREATE TABLE claim_log (claims BLOB NOT NULL);
    CREATE TABLE retention_clock (time_s REAL);
    INSERT INTO retention_clock VALUES (NULL);
    -- Copies of the cameras' setups, and the log of format version 1. The service adds those that the store lacks.
    CREATE TABLE store_entries (key TEXT PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS cameras (device_id TEXT PRIMARY KEY, record BLOB NOT NULL) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS servers (
        role TEXT, name TEXT, instance_id TEXT, seen_at_s REAL, PRIMARY KEY (role, name)
    );
    CREATE TABLE IF NOT EXISTS incidents (
        incident_id INTEGER PRIMARY KEY, role TEXT, name TEXT, kind TEXT, description TEXT, start_s REAL, end_s REAL
    );
    CREATE INDEX IF NOT EXISTS incidents_by_subject ON incidents (role, name, end_s);
    CREATE INDEX IF NOT EXISTS incidents_by_end ON incidents (end_s);
    CREATE INDEX IF NOT EXISTS server_incidents ON incidents (start_s) WHERE role != 'device';
"""
# A file of the same format version may lack these tables. report_queue.py describes the first two.
_QUEUE_COLUMNS = """
    position INTEGER PRIMARY KEY AUTOINCREMENT, time_s REAL, edge TEXT, run_id INTEGER, number INTEGER,
    crossing_count INTEGER, content BLOB NOT NULL
"""
_OPTIONAL_SCHEMA = f"""
    CREATE TABLE IF NOT EXISTS unpublished_reports ({_QUEUE_COLUMNS});
    CREATE TABLE IF NOT EXISTS relayed_reports ({_QUEUE_COLUMNS});
    CREATE INDEX IF NOT EXISTS relayed_reports_by_run ON relayed_reports (run_id, number);
    CREATE INDEX IF NOT EXISTS unpublished_reports_by_run ON unpublished_reports (run_id, number);
    -- For each run of which a peer has relayed reports: the last number that was read from its edge.
    CREATE TABLE IF NOT EXISTS relayed_runs (run_id INTEGER PRIMARY KEY, edge_number INTEGER);
    -- report_gaps.py describes this table.
    CREATE TABLE IF NOT EXISTS gaps (
        run_id INTEGER, first_number INTEGER, last_number INTEGER, min_trusted_number INTEGER,
        PRIMARY KEY (run_id, first_number)
    ) WITHOUT ROWID;
    -- crossing_claims.py describes this table. A row spans the claims from its first to its last sequence.
    CREATE TABLE IF NOT EXISTS evicted_claims (
        device_key INTEGER, last_incarnation INTEGER, last_sequence INTEGER,
        first_incarnation INTEGER, first_sequence INTEGER, minute INTEGER, claims BLOB NOT NULL
    );
    CREATE INDEX IF NOT EXISTS evicted_claims_by_device ON evicted_claims (device_key, last_incarnation, last_sequence);
    -- snapshots.py describes this table.
    CREATE TABLE IF NOT EXISTS partial_snapshot (peer_name TEXT);
    -- peer_grants.py describes this table.
    CREATE TABLE IF NOT EXISTS peer_grants (
        publisher_id INTEGER, run_id INTEGER, first_number INTEGER, last_number INTEGER
    );
    CREATE TABLE IF NOT EXISTS identity AS SELECT abs(random() >> 12) AS database_id;
    -- The time of the service's last maintenance pass, and the times in which it was stopped or paused.
    CREATE TABLE IF NOT EXISTS running_time AS SELECT max(seen_at_s) AS time_s FROM servers;
    CREATE TABLE IF NOT EXISTS service_outages (start_s REAL, end_s REAL);
    -- `store_entries` has every change of the cameras' setups up to this time.
    CREATE TABLE IF NOT EXISTS setups_time AS SELECT 0.0 AS time_s;
    -- The hours that have received late reports, each with the retention time of its latest one.
    CREATE TABLE IF NOT EXISTS late_hours (hour INTEGER PRIMARY KEY, time_s REAL);
"""
_PARTITION_SCHEMA = "CREATE TABLE IF NOT EXISTS stored_partition AS SELECT '{}' AS text;"
_WRITER_SETTINGS = "PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 8192;"

_connect = functools.partial(sqlite_files.connect_file, application_id=_APPLICATION_ID, max_version=FORMAT_VERSION)
_logger = logging.getLogger(__name__)


@contextlib.contextmanager
def open_reader(path: Path) -> Iterator[sqlite3.Connection]:
    """Yield a connection that reads one snapshot of durable data."""
    connection, format_version = _connect(path)
    with contextlib.closing(connection):
        if format_version == 2:
            with sqlite_files.translate_errors(path):
                connection.executescript(f"PRAGMA temp_store = MEMORY; {feed_database.VERSION_2_VIEWS}")
        elif format_version != FORMAT_VERSION:
            raise UnavailableError(f"{path} has format version {format_version}; start the feed service to upgrade it")
        with run_transaction(connection):
            yield connection


@contextlib.contextmanager
def open_writer(path: Path, partition: Partition = ALL_CAMERAS) -> Iterator[sqlite3.Connection]:
    """Yield the only writing connection, after creating a missing database or upgrading an old one."""
    sqlite_files.require_sqlite((3, 35), "the feed service", needs_json=True)
    files.create_service_directory(path.parent)
    with files.lock_directory(path.parent, _SERVICE):
        path.touch(0o600)
        connection, format_version = _connect(path)
        with contextlib.closing(connection):
            with sqlite_files.translate_errors(path):
                sqlite_files.prepare_writes(connection)
                connection.executescript(_WRITER_SETTINGS)
                if not format_version:
                    _logger.info("creating %s; it receives the counts that the edges and other services hold", path)
                    connection.executescript(f"BEGIN; {_SCHEMA} {_PARTITION_SCHEMA.format(partition)} COMMIT;")
                elif format_version == 2:
                    statements = f"{feed_database.UPGRADE_VERSION_2} PRAGMA user_version = {FORMAT_VERSION};"
                    connection.executescript(f"BEGIN; {statements} COMMIT;")
                elif format_version == 1:
                    with connection:
                        connection.executescript(f"BEGIN; {feed_database.SET_ASIDE_TABLES} {_SCHEMA}")
                        feed_database.convert_tables(connection)
                connection.executescript(f"BEGIN; {_OPTIONAL_SCHEMA} {_PARTITION_SCHEMA.format(ALL_CAMERAS)} COMMIT;")
                (stored_partition,) = connection.execute("SELECT text FROM stored_partition").fetchone()
            if stored_partition != str(partition):
                raise InvalidInputError(
                    f'{path} holds partition "{stored_partition}", but the service has partition = "{partition}"; '
                    "a service keeps its partition, so add one with another name (docs/control-room.md)"
                )
            yield connection


@contextlib.contextmanager
def reserve_start_space(directory: Path) -> Iterator[None]:
    """SQLite deletes its shared memory file when it closes, and cannot read without room for a new one."""
    path = directory / _RESERVE_NAME
    with contextlib.suppress(OSError):
        path.unlink()
    try:
        yield
    finally:
        with contextlib.suppress(OSError):
            path.write_bytes(secrets.token_bytes(_RESERVE_BYTES))


@contextlib.contextmanager
def run_transaction(connection: sqlite3.Connection) -> Iterator[None]:
    with sqlite_files.translate_errors(_SUBJECT), connection:
        connection.execute("BEGIN")
        yield


def write_backup(path: Path, backup_path: Path) -> None:
    """Copy one snapshot of the database, also while the service runs."""
    if backup_path.exists():
        raise InvalidInputError(f"{backup_path} exists; a backup never replaces a file")
    _copy_database(path, backup_path)


def restore_backup(path: Path, backup_path: Path) -> None:
    """Install a backup. An existing database is never replaced.

    The servers' last answers are left out, since each later restart would be dated from the backup's time.
    """
    files.create_service_directory(path.parent)
    with files.lock_directory(path.parent, _SERVICE):
        if existing_paths := sorted(path.parent.glob(f"{path.name}*")):
            raise InvalidInputError(f"{existing_paths[0]} exists; move the directory {path.parent} away first")
        _copy_database(backup_path, path, "DELETE FROM servers")


def _copy_database(source_path: Path, target_path: Path, statement: str = "") -> None:
    """`statement` changes the copy before it gets its name."""
    if not (source_path.is_file() and source_path.stat().st_size):
        raise InvalidInputError(f"{source_path}: expected a feed service's database, got no file or an empty one")
    with (
        contextlib.closing(_connect(source_path)[0]) as source,
        files.open_file_atomically(target_path, is_exclusive=True),
    ):
        temporary_path = files.get_temporary_path(target_path.resolve())
        with sqlite_files.translate_errors(target_path):
            # The file is locked already, and on NFS that lock would exclude SQLite's own.
            source.execute("VACUUM INTO ?", [uri := f"{temporary_path.as_uri()}?nolock=1"])
            if statement:
                with contextlib.closing(sqlite3.connect(uri, uri=True)) as target:
                    target.executescript(f"PRAGMA journal_mode = OFF; {statement}")
        files.inherit_directory_owner(temporary_path)
