"""The DuckDB instance of a process, and the ways in which values reach its queries."""

import functools
import glob
import json
import os
from collections.abc import Iterable, Sequence
from pathlib import Path

import duckdb

from dpsplit.protocol.count_sums import SeriesKey

KEY_COLUMNS = ", ".join(SeriesKey._fields)
_MEMORY_LIMIT = "2GB"


@functools.cache
def _open_database(thread_count: int) -> duckdb.DuckDBPyConnection:
    """It downloads no extension, writes no temporary file, and caches no bytes beyond their verification."""
    settings: dict[str, str | bool | int | float | list[str]] = {
        "threads": thread_count,
        "memory_limit": _MEMORY_LIMIT,
        "temp_directory": "",
        "autoinstall_known_extensions": False,
        "autoload_known_extensions": False,
        "enable_external_file_cache": False,
        "python_enable_replacements": False,
    }
    return duckdb.connect(config=settings)


def open_cursor(thread_count: int | None = None) -> duckdb.DuckDBPyConnection:
    """Return a connection with temporary tables of its own. By default, its queries use every available core."""
    cursor = _open_database(thread_count or len(os.sched_getaffinity(0))).cursor()
    cursor.execute("SET enable_progress_bar = false")
    return cursor


def quote_text(text: str) -> str:
    """Return an SQL literal. DuckDB's literals have no escape but the doubled quote."""
    return "'" + text.replace("'", "''") + "'"


def format_scan(paths: Iterable[Path]) -> str:
    """Return a table function that reads `paths`. DuckDB would expand a pattern, and parse KEY=VALUE in a path."""
    names = ", ".join(quote_text(glob.escape(str(path))) for path in paths)
    return f"read_parquet([{names}], hive_partitioning = false)"


def create_table(
    cursor: duckdb.DuckDBPyConnection, name: str, columns: dict[str, tuple[str, Sequence[object]]]
) -> None:
    """Create a temporary table of `columns`, each a type and values. One JSON text converts far faster than a list."""
    expressions = [
        f"unnest(from_json({quote_text(json.dumps(values))}, '[\"{type_name}\"]')) AS {column}"
        for column, (type_name, values) in columns.items()
    ]
    cursor.execute(f"CREATE OR REPLACE TEMP TABLE {name} AS SELECT {', '.join(expressions)}")


def create_key_table(cursor: duckdb.DuckDBPyConnection, keys: Sequence[SeriesKey]) -> None:
    """Create the table `keys`, with a `key_index` and the fields of a SeriesKey."""
    columns: dict[str, tuple[str, Sequence[object]]] = {
        name: ("VARCHAR", [key[index] for key in keys]) for index, name in enumerate(SeriesKey._fields)
    }
    create_table(cursor, "keys", columns | {"key_index": ("INTEGER", list(range(len(keys))))})
