"""The process that serves a SQLite store."""

import asyncio
import concurrent.futures
import contextlib
import itertools
import logging
import secrets
from collections.abc import Iterable
from pathlib import Path

from dpsplit.protocol.errors import UnavailableError
from dpsplit.protocol.identity import Identity
from dpsplit.protocol.rpc_server import Handlers, serve_methods
from dpsplit.protocol.runtime import READY_EVENT, Runtime
from dpsplit.store import access, sqlite_client
from dpsplit.store.backend import NEW_SNAPSHOT, Page
from dpsplit.store.batching import Batcher
from dpsplit.store.interface import Entry, Transaction
from dpsplit.store.sqlite_database import DATABASE_FILE_NAME, Database

_MAX_GROUP_REQUEST_COUNT = 32
_MAX_QUEUE_WAIT_S = 3.0
# An open snapshot keeps the write-ahead log from being reset.
_SNAPSHOT_IDLE_TIMEOUT_S = 10.0
_MAX_SNAPSHOT_COUNT = 64

_logger = logging.getLogger(__name__)


async def run_sqlite_server(runtime: Runtime) -> None:
    async with contextlib.aclosing(_Server(runtime.data_directory / DATABASE_FILE_NAME)) as server:
        handlers: Handlers = {
            sqlite_client.GET_ENTRIES: server.get_entries,
            sqlite_client.COMMIT_TRANSACTIONS: server.commit_transactions,
            sqlite_client.SCAN_PAGE: server.scan_page,
        }
        async with serve_methods(runtime, handlers, check_health=server.check_health):
            runtime.report_event(READY_EVENT)
            await asyncio.Future()


class _Server:
    """One thread writes. Reads run on the event loop, and see a commit only after its fsync."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._writer = Database(path)
        self._writer.prepare_writes()
        self._reader = Database(path)
        self._executor = concurrent.futures.ThreadPoolExecutor(1)
        self._batcher = Batcher(self._commit_group, _count_requests, max_running_count=1, max_wait_s=_MAX_QUEUE_WAIT_S)
        self._snapshots: dict[int, tuple[Database, asyncio.TimerHandle]] = {}
        self._write_error = ""

    async def get_entries(self, caller: Identity, request: sqlite_client.GetRequest) -> list[Entry | None]:
        for key in request.keys:
            access.check_key(caller.role, key)
        return self._reader.get_entries(request.keys)

    async def commit_transactions(self, caller: Identity, request: sqlite_client.CommitRequest) -> list[int | None]:
        for transaction in request.transactions:
            access.check_transaction(caller.role, transaction)
        return await self._batcher.submit_item(request.transactions)

    async def scan_page(self, caller: Identity, request: sqlite_client.ScanRequest) -> Page:
        access.check_prefix(caller.role, request.prefix)
        snapshot_id = request.snapshot_id
        if snapshot_id == NEW_SNAPSHOT:
            if len(self._snapshots) >= _MAX_SNAPSHOT_COUNT:
                raise UnavailableError(f"the store already serves {_MAX_SNAPSHOT_COUNT} scans")
            snapshot_id, database = 1 + secrets.randbits(62), Database(self._path)
            database.begin_snapshot()
        elif snapshot_id in self._snapshots:
            database, timer = self._snapshots[snapshot_id]
            timer.cancel()
        else:
            raise UnavailableError(f"the snapshot of the scan of {request.prefix!r} has expired")
        timer = asyncio.get_running_loop().call_later(_SNAPSHOT_IDLE_TIMEOUT_S, self._close_snapshot, snapshot_id)
        self._snapshots[snapshot_id] = database, timer
        entries, is_last = database.scan_page(request.prefix, request.after_key)
        if is_last:
            self._close_snapshot(snapshot_id)
        return Page(entries, snapshot_id, is_last)

    async def check_health(self) -> None:
        if self._write_error:
            raise UnavailableError(self._write_error)

    async def aclose(self) -> None:
        await self._batcher.close()
        self._executor.shutdown()
        for snapshot_id in list(self._snapshots):
            self._close_snapshot(snapshot_id)
        self._reader.close()
        self._writer.close()

    async def _commit_group(self, batches: list[list[Transaction]]) -> list[list[int | None]]:
        try:
            results = await asyncio.wrap_future(self._executor.submit(self._writer.commit_batches, batches))
        except UnavailableError as error:
            if not self._write_error:
                _logger.error("%s", error)
            self._write_error = str(error)
            raise
        self._write_error = ""
        return results

    def _close_snapshot(self, snapshot_id: int) -> None:
        database, timer = self._snapshots.pop(snapshot_id)
        timer.cancel()
        database.close()


def _count_requests(requests: Iterable[list[Transaction]]) -> int:
    return len(list(itertools.islice(requests, _MAX_GROUP_REQUEST_COUNT)))
