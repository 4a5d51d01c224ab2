"""Reads the four tables of counts as one, and moves counts from table to table as they age.

A commit appends its records to `pending_counts`, unsorted. After a minute they are summed into one row of
`recent_counts` for each layout, and after their hour these become one compressed row of `archived_counts`. So no
crossing costs a row of its own. `copied_counts` holds the hours that came from another service or from a backup.

Uncompressed rows have a CRC-32. A damaged row is never summed or dropped: it fails its reads until it expires.
"""

import binascii
import contextlib
import json
import sqlite3
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import numpy as np

from dpsplit.common.errors import InvalidInputError
from dpsplit.counts.feed import count_records
from dpsplit.counts.feed.count_records import SHARD_COUNT, Records
from dpsplit.counts.feed.database import DELETION_STEP_ROW_COUNT

_ARCHIVE_DELAY_MINUTES = 3
_ARCHIVE_STEP_LAYOUT_COUNT = 100
_IN_ARRAY = "IN (SELECT value FROM json_each(?))"
_CHECKED_COLUMNS = "CAST(records AS BLOB), checksum"  # one flipped bit makes a blob a text
_CHECKSUM_CHUNK_BYTES = 5 * 1024
_DAMAGED_RECORDS = b"damaged"  # an archived row that cannot be decompressed
CHECKSUM_PROBLEM = "a row of counts differs from its checksum"

_PendingRecords = dict[tuple[int, int, int], Records]  # by shard, start hour and end hour
_shared_records: dict[sqlite3.Connection, _PendingRecords] = {}


@contextlib.contextmanager
def share_pending_records(connection: sqlite3.Connection) -> Iterator[None]:
    """Within the block, which must lie in one transaction, the readers of `connection` read each shard once."""
    _shared_records[connection] = {}
    try:
        yield
    finally:
        del _shared_records[connection]


def _is_intact(content: bytes, checksum: int | None) -> bool:
    """zlib releases the interpreter lock for a larger chunk, and a busy service returns it only after a delay."""
    if len(content) <= _CHECKSUM_CHUNK_BYTES:
        return checksum is None or checksum == zlib.crc32(content)
    value = 0
    for start in range(0, len(content), _CHECKSUM_CHUNK_BYTES):
        value = zlib.crc32(content[start : start + _CHECKSUM_CHUNK_BYTES], value)
    return checksum in (None, value)


def join_intact_rows(rows: Iterable[tuple[bytes, int | None]]) -> bytes:
    """Like a decoder's, the error has a cause, which tells it from that of an invalid request."""
    contents = []
    for content, checksum in rows:
        if not _is_intact(content, checksum):
            raise InvalidInputError(f"malformed records of counts: {CHECKSUM_PROBLEM}") from ValueError(
                CHECKSUM_PROBLEM
            )
        contents.append(content)
    return b"".join(contents)


def select_pending_rows(rows: Iterable[tuple[Any, ...]], layout_ids: np.ndarray) -> list[tuple[Any, ...]]:
    """Return rows of `pending_counts` that have only the records of `layout_ids`."""
    rows = list(rows)
    records = count_records.join_records([join_intact_rows(row[3:] for row in rows)])
    is_member, offset, results = np.isin(records["layout_id"], layout_ids), 0, []
    for row in rows:
        selection = slice(offset, offset + len(row[3]) // records.itemsize)
        content, offset = records[selection].compress(is_member[selection]).tobytes(), selection.stop
        results.append((*row[:3], content, zlib.crc32(content)))
    return results


class RecordReader:
    """Reads the hours that overlap a range of minutes."""

    def __init__(
        self, connection: sqlite3.Connection, start_minute: int, end_minute: int, *, is_only_thread: bool = False
    ) -> None:
        """`is_only_thread` says that no other thread needs the interpreter lock, which allows a faster read."""
        self._execute = connection.execute
        self._is_only_thread = is_only_thread
        self._start_hour, self._end_hour = start_hour, end_hour = start_minute // 60, (end_minute + 59) // 60
        self._keys = {
            "archived_counts": _list_keys(connection, "archived_counts", "hour", start_hour, end_hour),
            "copied_counts": _list_keys(connection, "copied_counts", "hour", start_hour, end_hour),
            "recent_counts": _list_keys(connection, "recent_counts", "minute", 60 * start_hour, 60 * end_hour),
        }
        self._pending_records = _shared_records.get(connection, {})

    def count_hours(self) -> int:
        return 1 + len({*self._keys["archived_counts"], *self._keys["copied_counts"]})

    def read_records(self, layout_ids: Sequence[int]) -> Records:
        """Return records that the caller must still sum."""
        recent_rows = self._select_rows("recent_counts", "minute", layout_ids, "checksum")
        contents: list[bytes | memoryview] = [join_intact_rows((content, value) for value, content in recent_rows)]
        contents.append(count_records.decompress_records(self._select_rows("archived_counts", "hour", layout_ids)).data)
        for shard in {layout_id % SHARD_COUNT for layout_id in layout_ids}:
            pending = self._read_pending_records(shard)
            contents.append(pending.compress(_is_member(pending["layout_id"], layout_ids)).tobytes())
        records = count_records.join_records(contents)
        if not (copied_rows := self._select_rows("copied_counts", "hour", layout_ids)):
            return records
        copied = count_records.decompress_records(copied_rows)
        shared_hours = np.intersect1d(records["minute"] // 60, copied["minute"] // 60)
        is_shared, is_copy_shared = (np.isin(item["minute"] // 60, shared_hours) for item in (records, copied))
        merged = count_records.select_largest_records(
            count_records.sum_records(records.compress(is_shared)), copied.compress(is_copy_shared)
        )
        parts = records.compress(~is_shared), copied.compress(~is_copy_shared), merged
        return count_records.join_records(part.tobytes() for part in parts)

    def read_compressed_rows(self, layout_ids: Sequence[int]) -> list[tuple[int, bytes]]:
        """Return the layout and the content of each archived or copied row."""
        archived_rows = self._select_rows("archived_counts", "hour", layout_ids)
        return archived_rows + self._select_rows("copied_counts", "hour", layout_ids)

    def _select_rows(
        self, table: str, column: str, layout_ids: Sequence[int], result_column: str = "layout_id"
    ) -> list[tuple[int, bytes]]:
        """All rows arrive as one text, since a thread must acquire the interpreter lock again after each row."""
        source = f"FROM {table} WHERE {column} {_IN_ARRAY} AND layout_id {_IN_ARRAY}"
        parameters = [json.dumps(self._keys[table]), json.dumps(layout_ids)]
        if self._is_only_thread:
            return self._execute(f"SELECT {result_column}, CAST(records AS BLOB) {source}", parameters).fetchall()
        query = f"SELECT json_group_array({result_column}), group_concat(hex(records)) {source}"
        identifiers, text = self._execute(query, parameters).fetchone()
        return list(zip(json.loads(identifiers), map(binascii.a2b_hex, text.split(",")), strict=True)) if text else []

    def _read_pending_records(self, shard: int) -> Records:
        key = shard, self._start_hour, self._end_hour
        if key not in self._pending_records:
            query = (
                f"SELECT {_CHECKED_COLUMNS} FROM pending_counts WHERE shard = ? AND max_minute >= ? AND min_minute < ?"
            )
            rows = self._execute(query, [shard, 60 * self._start_hour, 60 * self._end_hour]).fetchall()
            records = count_records.join_records([join_intact_rows(rows)])
            hours = records["minute"] // 60
            is_selected = (hours >= self._start_hour) & (hours < self._end_hour)
            self._pending_records[key] = records if is_selected.all() else records.compress(is_selected)
        return self._pending_records[key]


def _is_member(values: np.ndarray, members: Sequence[int]) -> np.ndarray:
    """`np.isin` without its sort: a table of low bits rejects nearly all other values."""
    if len(members) == 1:
        return values == members[0]
    table = np.zeros(2**20, np.bool_)
    table[np.array(members) % len(table)] = True
    is_member = table[values & len(table) - 1]
    is_member[is_member] = np.isin(values[is_member], members)
    return is_member


def _list_keys(connection: sqlite3.Connection, table: str, column: str, start: int, end: int) -> list[int]:
    """Return the distinct values of an index's first column in a range, with one seek for each."""
    query = f"""
        WITH RECURSIVE keys (value) AS (
            SELECT min({column}) FROM {table} WHERE {column} >= ?1 UNION ALL
            SELECT (SELECT min({column}) FROM {table} WHERE {column} > value) FROM keys WHERE value < ?2
        ) SELECT json_group_array(value) FROM keys WHERE value < ?2
    """
    return json.loads(connection.execute(query, [start, end]).fetchone()[0])


def count_pending_bytes(connection: sqlite3.Connection, shard: int) -> int:
    query = "SELECT total(length(records)) FROM pending_counts WHERE shard = ?"
    return connection.execute(query, [shard]).fetchone()[0]


def sum_pending_counts(connection: sqlite3.Connection, shard: int, on_damage: Callable[[], None]) -> None:
    """Move one shard's pending records into `recent_counts`, under the last minute that each hour has among them."""
    rows = connection.execute(
        f"SELECT rowid, {_CHECKED_COLUMNS} FROM pending_counts WHERE shard = ?", [shard]
    ).fetchall()
    contents = {row_id: content for row_id, content, checksum in rows if _is_intact(content, checksum)}
    if len(contents) < len(rows):
        on_damage()
    records = count_records.sum_records(count_records.join_records(contents.values()))
    hours = records["minute"] // 60
    for hour in np.unique(hours):
        selected = records.compress(hours == hour)
        starts = count_records.find_starts(selected, ["layout_id"])
        offsets, content = (np.append(starts, len(selected)) * selected.itemsize).tolist(), selected.tobytes()
        values = [
            (layout_id, start + 1, end - start, zlib.crc32(content[start:end]))
            for layout_id, start, end in zip(selected["layout_id"][starts].tolist(), offsets, offsets[1:], strict=False)
        ]
        # One statement, since `executemany` must acquire the interpreter lock again after each row.
        connection.execute(
            "INSERT INTO recent_counts SELECT ?, json_extract(value, '$[0]'), "
            "substr(?, json_extract(value, '$[1]'), json_extract(value, '$[2]')), json_extract(value, '$[3]') "
            "FROM json_each(?)",
            [int(selected["minute"].max()), content, json.dumps(values)],
        )
    connection.execute(f"DELETE FROM pending_counts WHERE rowid {_IN_ARRAY}", [json.dumps(list(contents))])


def archive_counts(connection: sqlite3.Connection, minute: int, on_damage: Callable[[], None]) -> bool:
    """Compress the oldest finished hour of some layouts, and return whether there was one."""
    execute = connection.execute
    (oldest_minute,) = execute("SELECT min(minute) FROM recent_counts").fetchone()
    if oldest_minute is None or (hour := oldest_minute // 60) >= (minute - _ARCHIVE_DELAY_MINUTES) // 60:
        return False
    query = "SELECT DISTINCT layout_id FROM recent_counts WHERE minute = ? ORDER BY layout_id LIMIT ?"
    layout_ids = [layout_id for (layout_id,) in execute(query, [oldest_minute, _ARCHIVE_STEP_LAYOUT_COUNT])]
    selection = f"FROM recent_counts WHERE minute {_IN_ARRAY} AND layout_id {_IN_ARRAY}"
    parameters = [json.dumps(list(range(60 * hour, 60 * hour + 60))), json.dumps(layout_ids)]
    contents = []
    for layout_id, content, checksum in execute(f"SELECT layout_id, {_CHECKED_COLUMNS} {selection}", parameters):
        if _is_intact(content, checksum):
            contents.append(content)
        else:
            execute("INSERT INTO archived_counts VALUES (?, ?, ?)", [hour, layout_id, _DAMAGED_RECORDS])
            on_damage()
    records = count_records.join_records(contents)
    for layout_id, layout_records in count_records.split_layouts(count_records.sum_records(records)):
        content = count_records.compress_records(layout_records)
        execute("INSERT INTO archived_counts VALUES (?, ?, ?)", [hour, layout_id, content])
    execute(f"DELETE {selection}", parameters)
    return True


def delete_expired_counts(connection: sqlite3.Connection, min_hour: int) -> None:
    """Delete some of the rows of the hours before `min_hour`, except those whose late reports are newer than that."""
    connection.execute("DELETE FROM late_hours WHERE time_s < ?", [3600 * min_hour])
    condition = "hour < ? AND hour NOT IN (SELECT hour FROM late_hours)"
    for table in ("archived_counts", "copied_counts", "coverage"):
        connection.execute(
            f"DELETE FROM {table} WHERE rowid IN (SELECT rowid FROM {table} WHERE {condition} LIMIT ?)",
            [min_hour, DELETION_STEP_ROW_COUNT],
        )


def delete_damaged_counts(connection: sqlite3.Connection, shard: int, min_hour: int) -> None:
    """Delete the expired rows that `sum_pending_counts` has left."""
    connection.execute("DELETE FROM pending_counts WHERE shard = ? AND max_minute < ?", [shard, 60 * min_hour])
