"""What the store and the feed service need from the SQLite library that Python is linked to."""

import contextlib
import sqlite3
import tempfile
from pathlib import Path

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import write_file_atomically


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


def write_new_database(path: Path, script: str) -> None:
    """Atomically create the database that `script` builds. Not every Python has `Connection.serialize`."""
    with tempfile.NamedTemporaryFile() as file:
        with contextlib.closing(sqlite3.connect(file.name)) as connection:
            connection.executescript(f"PRAGMA synchronous = OFF; {script}")
        write_file_atomically(path, file.read())
