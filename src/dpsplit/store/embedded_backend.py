"""The store of an aggregation helper that another party operates: a SQLite file that only its own process opens."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from dpsplit.protocol.errors import InvalidInputError
from dpsplit.protocol.runtime import Runtime
from dpsplit.store.backend import Page
from dpsplit.store.client import StoreClient, connect_store
from dpsplit.store.interface import Entry, Transaction
from dpsplit.store.sqlite_database import DATABASE_FILE_NAME, Database

ResultT = TypeVar("ResultT")


class EmbeddedBackend:
    """One thread runs every operation, so each is atomic. A scan is one page."""

    def __init__(self, path: Path) -> None:
        if not path.exists():
            raise InvalidInputError(f"{path}: the store is missing; mount the disk on which `dpsplit init-helper` ran")
        self._database = Database(path)
        self._database.prepare_writes()
        self._executor = ThreadPoolExecutor(1)

    async def get_entries(self, keys: list[str]) -> list[Entry | None]:
        return await self._run_operation(lambda: self._database.get_entries(keys))

    async def commit_transactions(self, transactions: list[Transaction]) -> list[int | None]:
        return await self._run_operation(lambda: self._database.commit_batches([transactions])[0])

    async def scan_page(self, prefix: str, after_key: str, snapshot_id: int) -> Page:
        def scan_prefix() -> Page:
            entries, is_last = self._database.scan_page(prefix, after_key)
            while not is_last:
                next_entries, is_last = self._database.scan_page(prefix, next(reversed(entries)))
                entries |= next_entries
            return Page(entries, snapshot_id, is_last)

        return await self._run_operation(scan_prefix)

    async def close(self) -> None:
        await self._run_operation(self._database.close)
        self._executor.shutdown()

    async def _run_operation(self, operation: Callable[[], ResultT]) -> ResultT:
        return await asyncio.wrap_future(self._executor.submit(operation))


def connect_helper_store(runtime: Runtime) -> StoreClient:
    """A helper that has its own store never uses the fleet's, whatever a configuration file says."""
    path, helper = runtime.data_directory / DATABASE_FILE_NAME, runtime.configuration.aggregation_helper
    if path.exists() or (helper and helper.public_keys):
        return StoreClient(EmbeddedBackend(path), runtime.role)
    return connect_store(runtime)
