"""The DuckDB instance of a process, and helpers that pass values to its queries."""

import functools
import glob
import json
import os
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import TypeVar

import duckdb

from dpsplit.common.errors import UnavailableError

ResultT = TypeVar("ResultT")

READ_ERRORS = OSError, duckdb.IOException
_MEMORY_LIMIT = "2GB"
MAX_READ_ATTEMPT_COUNT = 4


def build_settings() -> dict[str, str | bool | int | float | list[str]]:
    """Such an instance downloads no extension, and caches no bytes beyond their verification."""
    return {
        "threads": len(os.sched_getaffinity(0)),
        "memory_limit": _MEMORY_LIMIT,
        "autoinstall_known_extensions": False,
        "autoload_known_extensions": False,
        "enable_external_file_cache": False,
        "python_enable_replacements": False,
    }


@functools.cache
def _open_database() -> duckdb.DuckDBPyConnection:
    """It writes no temporary file."""
    return duckdb.connect(config=build_settings() | {"temp_directory": ""})


def limit_threads(thread_count: int) -> None:
    """By default, this process's queries use every available core."""
    _open_database().execute(f"SET threads = {thread_count}")


def repeat_read(read: Callable[[], ResultT]) -> ResultT:
    """Return `read()`, which is repeated if the writer replaces one of its files meanwhile."""
    for _ in range(MAX_READ_ATTEMPT_COUNT):
        try:
            return read()
        except READ_ERRORS as error:
            cause = str(error)
    raise UnavailableError(f"the hourly sums cannot be read: {cause}")


def open_cursor() -> duckdb.DuckDBPyConnection:
    """Return a connection with temporary tables of its own."""
    cursor = _open_database().cursor()
    cursor.execute("SET enable_progress_bar = false")
    return cursor


def quote_text(text: str) -> str:
    """Return an SQL literal. DuckDB's literals have no escape but the doubled quote."""
    return "'" + text.replace("'", "''") + "'"


def format_scan(paths: Iterable[Path]) -> str:
    """Return a table function that reads `paths`. DuckDB would expand a pattern, and parse KEY=VALUE in a path."""
    names = ", ".join(quote_text(glob.escape(str(path))) for path in paths)
    return f"read_parquet([{names}], hive_partitioning = false)"


def format_list(values: Sequence[object], type_name: str) -> str:
    """Return an SQL list. One JSON text converts far faster than a Python list."""
    return f"from_json({quote_text(json.dumps(values))}, '[\"{type_name}\"]')"


def create_table(cursor: duckdb.DuckDBPyConnection, name: str, /, **columns: tuple[str, Sequence[object]]) -> None:
    """Create a temporary table of `columns`, each a type and values."""
    lists = (f"unnest({format_list(values, type_name)}) AS {column}" for column, (type_name, values) in columns.items())
    cursor.execute(f"CREATE OR REPLACE TEMP TABLE {name} AS SELECT {', '.join(lists)}")
