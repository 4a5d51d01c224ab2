"""A store in a local SQLite file, with group commit and snapshots for paged scans."""

import asyncio
import concurrent.futures
import logging
import secrets
from pathlib import Path

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.store.backend import NEW_SNAPSHOT, NO_SNAPSHOT, Page
from dpsplit.store.batching import Batcher
from dpsplit.store.interface import Entry, Transaction
from dpsplit.store.sqlite_database import Database

_MAX_GROUP_REQUEST_COUNT = 32
_CLOSE_TIMEOUT_S = 10.0
_HEALTH_TIMEOUT_S = 1.5
# An open snapshot keeps the write-ahead log from being reset.
_SNAPSHOT_IDLE_TIMEOUT_S = 10.0
_MAX_SNAPSHOT_COUNT = 64

_logger = logging.getLogger(__name__)


class SqliteBackend:
    """One thread writes. Reads run on the event loop, and see a commit only after its fsync."""

    def __init__(self, path: Path) -> None:
        if not path.exists():
            raise InvalidInputError(f"{path}: the store is missing; mount its disk, or run `dpsplit restore`")
        self._path = path
        self._writer = Database(path)
        self._writer.prepare_writes()
        self._reader = Database(path)
        self._executor = concurrent.futures.ThreadPoolExecutor(1)
        self._batcher = Batcher(self._commit_group, max_item_count=_MAX_GROUP_REQUEST_COUNT, max_running_count=1)
        self._snapshots: dict[int, tuple[Database, asyncio.TimerHandle]] = {}
        self._write_error = ""

    async def get_entries(self, keys: list[str]) -> list[Entry | None]:
        return self._reader.get_entries(keys)

    async def commit_transactions(self, transactions: list[Transaction]) -> list[int | None]:
        return await self._batcher.submit_item(transactions)

    async def scan_page(self, prefix: str, after_key: str, snapshot_id: int) -> Page:
        if snapshot_id == NO_SNAPSHOT:
            entries, is_last = self._reader.scan_page(prefix, after_key)
            return Page(entries, NO_SNAPSHOT, is_last)
        if snapshot_id == NEW_SNAPSHOT:
            if len(self._snapshots) >= _MAX_SNAPSHOT_COUNT:
                raise UnavailableError(f"the store already serves {_MAX_SNAPSHOT_COUNT} scans")
            snapshot_id, database = 1 + secrets.randbits(62), Database(self._path)
            database.begin_snapshot()
        elif snapshot_id in self._snapshots:
            database, timer = self._snapshots[snapshot_id]
            timer.cancel()
        else:
            raise UnavailableError(f"the snapshot of the scan of {prefix!r} has expired")
        timer = asyncio.get_running_loop().call_later(_SNAPSHOT_IDLE_TIMEOUT_S, self._close_snapshot, snapshot_id)
        self._snapshots[snapshot_id] = database, timer
        entries, is_last = database.scan_page(prefix, after_key)
        if is_last:
            self._close_snapshot(snapshot_id)
        return Page(entries, snapshot_id, is_last)

    async def check_health(self) -> None:
        if not await wait_with_timeout(self.commit_transactions([]), _HEALTH_TIMEOUT_S):
            raise UnavailableError(f"{self._path}: a write has taken over {_HEALTH_TIMEOUT_S:g} s; check its disk")
        if self._write_error:
            raise UnavailableError(self._write_error)

    async def close(self) -> None:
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
            results = await asyncio.wrap_future(self._executor.submit(self._writer.commit_batches, batches))
        except UnavailableError as error:
            if not self._write_error:
                _logger.error("%s", error)
            self._write_error = str(error)
            raise
        if any(transaction.puts for batch in batches for transaction in batch):
            self._write_error = ""
        return results

    def _close_snapshot(self, snapshot_id: int) -> None:
        database, timer = self._snapshots.pop(snapshot_id)
        timer.cancel()
        database.close()
