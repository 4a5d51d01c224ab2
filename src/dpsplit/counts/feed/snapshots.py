"""Starts an empty database from one snapshot of a peer's, so that it need not read a day of reports from the edges.

A snapshot has the numbers of the stored reports, and the rows of the hours that the edges may still have reports of:
the last ones, and the last of each absent edge. Later reports add to these exactly. Until a snapshot's last page is
stored, `partial_snapshot` marks it as one to which no report may be added. Closed hours come newest first, each
followed by its coverage, so that the service can answer for them meanwhile.
"""

import asyncio
import functools
import json
import logging
import secrets
import sqlite3
from collections.abc import Callable, Generator, Iterable
from pathlib import Path
from typing import Any, Literal

import numpy as np
from msgspec import Struct

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.counts.feed import count_records, count_tables, database
from dpsplit.counts.feed.state_thread import StateThread
from dpsplit.protocol.count_messages import REPORT_RETENTION_S, ShapeNames
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Count
from dpsplit.protocol.method import Method
from dpsplit.protocol.partitions import Partition
from dpsplit.transport.rpc_client import DEFAULT_TIMEOUT_S, RpcClient

_HOUR_COUNT = REPORT_RETENTION_S // 3600 + 1
_PAGE_ROW_COUNT = 20_000
_TARGET_PAGE_BYTES = 2**22
_PAGE_TIMEOUT_S = 30
_COUNT_TABLES = ("pending_counts", "recent_counts", "archived_counts")
_CLEARED_TABLES = (*_COUNT_TABLES, "claim_log", "evicted_claims", "gaps", "relayed_reports", "partial_snapshot")
_SELECT_HOURS = """
    SELECT hour FROM coverage WHERE hour >= ? UNION
    SELECT max(hour) FROM coverage WHERE (edge, run_id) IN (SELECT edge, run_id FROM runs WHERE rowid IN
    (SELECT max(rowid) FROM runs GROUP BY edge)) GROUP BY edge
"""
_IN_ARRAY = "IN (SELECT value FROM json_each(?))"
_SELECT_RECENT_COUNTS = "SELECT minute, layout_id, CAST(records AS BLOB), checksum FROM recent_counts WHERE"

Table = Literal[
    "class_sets", "layouts", "late_hours", "gaps", "claim_log", "evicted_claims",
    "pending_counts", "recent_counts", "archived_counts", "relayed_reports", "runs", "coverage",
]  # fmt: skip

_logger = logging.getLogger(__name__)


class SnapshotRequest(Struct, frozen=True):
    partition: Partition
    cursor: Count = 0  # of the previous page, which can be used once; 0 starts a snapshot


class SnapshotPage(Struct):
    tables: dict[Table, list[list[Any]]]
    cursor: Count  # 0 in the last page


READ_SNAPSHOT = Method("read_snapshot", SnapshotRequest, SnapshotPage, [Role.FEED], max_response_bytes=2**28)


class SnapshotReaders:
    """The snapshots that peers are reading. Each holds a transaction, so an abandoned one is closed."""

    def __init__(self, path: Path, get_time_s: Callable[[], float]) -> None:
        self._path = path
        self._get_time_s = get_time_s
        self._readers: dict[int, Generator[SnapshotPage]] = {}  # by cursor

    def open_reader(self, request: SnapshotRequest) -> Generator[SnapshotPage]:
        if not request.cursor:
            return _generate_pages(self._path, request.partition, int(self._get_time_s() // 3600))
        if request.cursor not in self._readers:
            raise UnavailableError("the snapshot has expired")
        return self._readers.pop(request.cursor)

    def keep_reader(self, cursor: int, reader: Generator[SnapshotPage]) -> None:
        self._readers[cursor] = reader
        asyncio.get_running_loop().call_later(_PAGE_TIMEOUT_S, self._close_reader, cursor)

    def _close_reader(self, cursor: int) -> None:
        if cursor in self._readers:
            self._readers.pop(cursor).close()


def _generate_pages(path: Path, partition: Partition, open_hour: int) -> Generator[SnapshotPage]:
    with database.open_reader(path) as connection:
        execute = connection.execute
        if execute("SELECT 1 FROM partial_snapshot").fetchone():
            raise UnavailableError("the feed service is copying a snapshot itself")
        if not execute("SELECT 1 FROM runs").fetchone():
            raise UnavailableError("the feed service has stored no report")
        yield _build_page("class_sets", execute("SELECT * FROM class_sets ORDER BY rowid"))
        query = "SELECT layout_id, device_id, names, 0 FROM layouts"
        layouts = [row for row in execute(query) if partition.has_device(row[1])]
        layout_ids = {row[0] for row in layouts}
        device_keys = {count_records.compute_layout_id(row[1], ShapeNames((), ())) for row in layouts}
        for start in range(0, len(layouts), _PAGE_ROW_COUNT):
            yield _build_page("layouts", layouts[start : start + _PAGE_ROW_COUNT])
        yield _build_page("late_hours", execute("SELECT * FROM late_hours"))
        yield _build_page("gaps", execute("SELECT * FROM gaps"))
        for rows in _read_batches(execute("SELECT * FROM claim_log ORDER BY rowid")):
            yield _build_page("claim_log", rows)
        for rows in _read_batches(execute("SELECT * FROM evicted_claims")):
            yield _build_page("evicted_claims", [row for row in rows if row[0] in device_keys])
        members = np.fromiter(layout_ids, np.int64, len(layout_ids))
        query = "SELECT shard, min_minute, max_minute, CAST(records AS BLOB), checksum FROM pending_counts"
        for rows in _read_batches(execute(query)):
            yield _build_page("pending_counts", count_tables.select_pending_rows(rows, members))
        hours = [hour for (hour,) in execute(_SELECT_HOURS, [open_hour - _HOUR_COUNT])]
        for hour in sorted(hours, key=lambda hour: (hour >= open_hour, -hour)):
            yield from _generate_hour(connection, hour, layout_ids)
        query = (
            f"{_SELECT_RECENT_COUNTS} minute IN (SELECT minute FROM recent_counts WHERE minute / 60 NOT {_IN_ARRAY})"
        )
        yield from _generate_recent_counts(execute(query, [json.dumps(hours)]), layout_ids)
        if execute("SELECT text FROM stored_partition").fetchone() == (str(partition),):
            # A `crossing_count` above 0 says that the reader does not publish the report.
            query = "SELECT position, time_s, edge, run_id, number, 1, content FROM relayed_reports"
            for rows in _read_batches(execute(query)):
                yield _build_page("relayed_reports", rows)
        last_page = _build_page("runs", execute("SELECT * FROM runs ORDER BY rowid"))
    yield SnapshotPage(last_page.tables, 0)


def _generate_hour(connection: sqlite3.Connection, hour: int, layout_ids: set[int]) -> Generator[SnapshotPage]:
    cursor = connection.execute(f"{_SELECT_RECENT_COUNTS} minute BETWEEN 60 * ?1 AND 60 * ?1 + 59", [hour])
    yield from _generate_recent_counts(cursor, layout_ids)
    query = "SELECT hour, layout_id, CAST(records AS BLOB) FROM archived_counts WHERE hour = ?"
    for rows in _read_batches(connection.execute(query, [hour])):
        rows = [row for row in rows if row[1] in layout_ids]
        count_records.check_compressed_contents(row[2] for row in rows)
        yield _build_page("archived_counts", rows)
    query = "SELECT NULL, hour, edge, run_id, stored_count, 0 FROM coverage WHERE hour = ? AND stored_count > 0"
    yield _build_page("coverage", connection.execute(query, [hour]))


def _generate_recent_counts(cursor: sqlite3.Cursor, layout_ids: set[int]) -> Generator[SnapshotPage]:
    for rows in _read_batches(cursor):
        rows = [row for row in rows if row[1] in layout_ids]
        count_tables.join_intact_rows(row[2:] for row in rows)
        yield _build_page("recent_counts", rows)


def _build_page(table: Table, rows: Iterable[Any]) -> SnapshotPage:
    return SnapshotPage({table: list(rows)}, 1 + secrets.randbits(52))


def _read_batches(cursor: sqlite3.Cursor) -> Generator[list[Any]]:
    rows, size_bytes = [], 0
    for row in cursor:
        rows.append(row)
        size_bytes += sum(len(value) for value in row if isinstance(value, bytes))
        if size_bytes > _TARGET_PAGE_BYTES or len(rows) == _PAGE_ROW_COUNT:
            yield rows
            rows, size_bytes = [], 0
    if rows:
        yield rows


async def copy_snapshot(
    client: RpcClient, thread: StateThread, peers: Iterable[Endpoint], partition: Partition
) -> None:
    """Fill a new database from the first of `peers` that supplies a whole snapshot.

    An old disk takes none even if it is empty, since edges may have granted it reports that it must read and publish.
    """
    connection = thread.state.connection

    def is_empty() -> bool:
        return not any(connection.execute(f"SELECT 1 FROM {name}").fetchone() for name in (*_COUNT_TABLES, "runs"))

    await _delete_partial_snapshot(thread)
    for peer in peers if thread.state.is_new else ():
        try:
            if not await thread.run_transaction(lambda _: is_empty()):
                return
            await _copy_pages(client, thread, peer, partition)
        except DpsplitError as error:
            _logger.info("no snapshot of %s: %s", peer.name, error)
            thread.state.is_copying_snapshot = False
            thread.state.failed_snapshot_count += 1
            await _delete_partial_snapshot(thread)


async def _copy_pages(client: RpcClient, thread: StateThread, peer: Endpoint, partition: Partition) -> None:
    """Each page is read while the previous one is stored."""

    def store_page(page: SnapshotPage, now_s: float) -> None:
        connection = thread.state.connection
        for table, rows in page.tables.items():
            if rows:
                connection.executemany(f"INSERT OR IGNORE INTO {table} VALUES ({','.join('?' * len(rows[0]))})", rows)
        connection.execute("DELETE FROM partial_snapshot")
        if page.cursor:
            connection.execute("INSERT INTO partial_snapshot VALUES (?)", [peer.name])
        else:
            thread.state.reload_counts()

    async def read_page(cursor: int) -> SnapshotPage:
        timeout_s = _PAGE_TIMEOUT_S if cursor else DEFAULT_TIMEOUT_S
        return await client.call_method(peer, READ_SNAPSHOT, SnapshotRequest(partition, cursor), timeout_s=timeout_s)

    page = await read_page(0)
    _logger.info("copying a snapshot of %s", peer.name)
    thread.state.is_copying_snapshot = True
    while page.cursor:
        next_page = asyncio.create_task(read_page(page.cursor))
        try:
            await thread.run_transaction(functools.partial(store_page, page))
            page = await next_page
        finally:
            next_page.cancel()
    await thread.run_transaction(functools.partial(store_page, page))
    thread.state.is_copying_snapshot = False


async def _delete_partial_snapshot(thread: StateThread) -> None:
    """No report may be added to such rows, so this waits for a disk that fails."""
    execute = thread.state.connection.execute

    def delete_rows(_: float) -> None:
        for table in _CLEARED_TABLES:
            execute(f"DELETE FROM {table}")
        execute("DELETE FROM coverage WHERE copied_count = 0")
        execute("UPDATE coverage SET stored_count = 0")
        thread.state.reload_counts()

    while await thread.run_function(lambda: execute("SELECT 1 FROM partial_snapshot").fetchone()):
        try:
            await thread.run_transaction(delete_rows)
        except UnavailableError:  # logged, and shown as this server's health
            await asyncio.sleep(1)
