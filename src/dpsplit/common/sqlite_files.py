"""SQLite files with a format version, whose errors tell a bad file from a disk that may recover."""

import contextlib
import ctypes
import errno
import sqlite3
from collections.abc import Iterator
from pathlib import Path

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.common.files import synchronize_directory

_WRITER_SETTINGS = f"""
    PRAGMA synchronous = FULL;
    PRAGMA journal_size_limit = {64 * 2**20};
"""


_get_errno_pointer = ctypes.CDLL(None)["__errno_location"]
_get_errno_pointer.restype = ctypes.POINTER(ctypes.c_int)


def require_sqlite(min_version: tuple[int, int], user: str, *, needs_json: bool = False) -> None:
    """Raise unless the library can run the statements of `user`."""
    is_supported = sqlite3.sqlite_version_info >= min_version
    if needs_json:
        try:
            with contextlib.closing(sqlite3.connect(":memory:")) as connection:
                connection.execute("SELECT json('1')")
        except sqlite3.OperationalError:
            is_supported = False
    if not is_supported:
        raise InvalidInputError(
            f"{user} needs SQLite {min_version[0]}.{min_version[1]} or later{' with JSON functions' * needs_json}, but "
            f"this Python uses SQLite {sqlite3.sqlite_version}; install a Python with a newer library"
        )


@contextlib.contextmanager
def detect_read_errors() -> Iterator[None]:
    """SQLite reports a failed read as SQLITE_CORRUPT. Raise OperationalError for it, since the file may be intact.

    Python does not offer `sqlite3_system_errno`, so this reads the thread's `errno`.
    """
    error_number = _get_errno_pointer().contents
    error_number.value = 0
    try:
        yield
    except sqlite3.DatabaseError as error:
        if error_number.value in (errno.EIO, errno.ENXIO) and not isinstance(error, sqlite3.OperationalError):
            read_error = sqlite3.OperationalError("disk I/O error")
            read_error.sqlite_errorcode = sqlite3.SQLITE_IOERR_READ
            raise read_error from error
        raise


@contextlib.contextmanager
def translate_errors(subject: object) -> Iterator[None]:
    """A full or failing disk is UnavailableError, so that the process is restarted. A damaged file is invalid input."""
    try:
        with detect_read_errors():
            yield
    except sqlite3.OperationalError as error:
        raise UnavailableError(f"{subject}: {error}; check the free space and the health of its disk") from error
    except sqlite3.DatabaseError as error:
        raise InvalidInputError(f"{subject}: {error}; move the damaged file's directory away") from error


def connect_file(path: Path, application_id: int, max_version: int) -> tuple[sqlite3.Connection, int]:
    """Open an existing file, and return its format version too, which is 0 if it is empty.

    The connection serves one thread at a time, and begins no transaction by itself.
    """
    uri = f"{path.resolve().as_uri()}?mode=rw"
    query = "SELECT *, (SELECT count(*) FROM sqlite_master) FROM pragma_application_id, pragma_user_version"
    with translate_errors(path), contextlib.ExitStack() as stack:
        connection = sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False)
        stack.callback(connection.close)
        found_id, version, table_count = connection.execute(query).fetchone()
        if not table_count or (found_id == application_id and version <= max_version):
            stack.pop_all()
            return connection, version
    found = f"format version {version}" if found_id == application_id else "another kind of file"
    raise InvalidInputError(f"{path}: expected a database of format version {max_version} or lower, got {found}")


def prepare_writes(connection: sqlite3.Connection) -> None:
    """Also make durable what a killed process had written but not synchronised.

    SQLite reports a refused journal mode and a blocked checkpoint in a result row, and not as an error.
    """
    [(journal_mode,)] = connection.execute("PRAGMA journal_mode = WAL")
    if journal_mode != "wal":
        raise sqlite3.OperationalError(f"journal_mode must be wal, got {journal_mode}; use a local file system")
    connection.executescript(_WRITER_SETTINGS)
    try:
        [(is_blocked, _, _)] = connection.execute("PRAGMA wal_checkpoint(FULL)")  # by another process, such as a backup
    except sqlite3.OperationalError as error:
        if not (is_blocked := error.sqlite_errorcode == sqlite3.SQLITE_FULL):  # a full disk still allows reads
            raise
    if is_blocked:  # closing the log releases no lock, since SQLite has none on it
        _, _, path = connection.execute("PRAGMA database_list").fetchone()
        synchronize_directory(Path(f"{path}-wal"))
        synchronize_directory(Path(path).parent)
