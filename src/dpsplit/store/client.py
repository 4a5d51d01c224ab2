"""The store client of a role."""

import functools
import math
from collections.abc import AsyncIterator, Callable, Iterable
from typing import Any, Self

from dpsplit.protocol.identity import Role
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition
from dpsplit.store import access
from dpsplit.store.backend import (
    ENTRY_OVERHEAD_BYTES,
    MAX_BATCH_ITEM_COUNT,
    NEW_SNAPSHOT,
    NO_SNAPSHOT,
    TARGET_BATCH_BYTES,
    Backend,
)
from dpsplit.store.batching import DEFAULT_MAX_WAIT_S, Batcher
from dpsplit.store.etcd.messages import collect_statuses
from dpsplit.store.interface import Entry, Transaction
from dpsplit.store.remote_backend import RemoteBackend
from dpsplit.transport.runtime import Runtime

_MAX_RUNNING_BATCH_COUNT = 4


class StoreClient:
    """A `Store`. Each call is validated before it joins a batch, so an invalid call fails alone."""

    def __init__(self, backend: Backend, role: Role, *, min_batch_interval_s: float = 0.0) -> None:
        self.backend = backend
        self._role = role
        build_batcher: Callable[..., Batcher[Any, Any]] = functools.partial(
            Batcher,
            max_item_count=MAX_BATCH_ITEM_COUNT,
            max_running_count=_MAX_RUNNING_BATCH_COUNT,
            # A command's batches wait while other commands fill the store, and so do the items behind them.
            max_wait_s=math.inf if role is Role.OPERATOR else DEFAULT_MAX_WAIT_S,
            min_interval_s=min_batch_interval_s,
        )
        self._get_batcher: Batcher[str, Entry | None] = build_batcher(backend.get_entries)
        self._commit_batcher: Batcher[Transaction, int | None] = build_batcher(
            backend.commit_transactions, _count_independent_transactions
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def get_entry(self, key: str) -> Entry | None:
        access.check_key(self._role, key)
        return await self._get_batcher.submit_item(key)

    async def scan_prefix(self, prefix: str) -> dict[str, Entry]:
        return {key: entry async for entries in self.iterate_pages(prefix) for key, entry in entries.items()}

    async def iterate_pages(
        self, prefix: str, *, excluded_prefixes: tuple[str, ...] = ()
    ) -> AsyncIterator[dict[str, Entry]]:
        access.check_prefix(self._role, prefix)
        page = await self.backend.scan_page(prefix, "", NEW_SNAPSHOT)
        while True:
            yield {key: entry for key, entry in page.entries.items() if not key.startswith(excluded_prefixes)}
            if page.is_last:
                return
            last_key = next(reversed(page.entries))
            after_key = next(
                (item + access.PREFIX_END for item in excluded_prefixes if last_key.startswith(item)), last_key
            )
            page = await self.backend.scan_page(prefix, after_key, page.snapshot_id)

    async def read_page(self, prefix: str, after_key: str) -> tuple[dict[str, Entry], bool]:
        access.check_prefix(self._role, prefix)
        page = await self.backend.scan_page(prefix, after_key, NO_SNAPSHOT)
        return page.entries, page.is_last

    async def commit_transaction(self, transaction: Transaction) -> int | None:
        access.check_transaction(self._role, transaction)
        return await self._commit_batcher.submit_item(transaction)

    async def scan_partition(self, prefix: str, partition: Partition) -> dict[str, Entry]:
        if partition == ALL_CAMERAS:
            return await self.scan_prefix(prefix)
        access.check_prefix(self._role, prefix)
        assert isinstance(self.backend, RemoteBackend)
        return await self.backend.scan_partition(prefix, partition)

    async def balance_members(self) -> None:
        assert isinstance(self.backend, RemoteBackend)
        await self.backend.balance_members()

    async def report_rollback(self, evidence: str) -> None:
        assert isinstance(self.backend, RemoteBackend)
        await self.backend.report_rollback(evidence)

    async def close(self) -> None:
        await self._get_batcher.close()
        await self._commit_batcher.close()


def connect_store(runtime: Runtime, *, min_batch_interval_s: float = 0.0) -> StoreClient:
    """Return a client of the configured store. It connects on first use, and reconnects after a failure."""
    return StoreClient(RemoteBackend(runtime), runtime.role, min_batch_interval_s=min_batch_interval_s)


async def find_leader_name(runtime: Runtime) -> str | None:
    """Return the name of the member that orders writes, or None if none that answers is the leader of a quorum."""
    settings = runtime.configuration.store
    if settings.kind == "sqlite":
        return settings.members[0].name
    statuses = await collect_statuses(runtime, settings.members)
    return next((member.name for member, status in statuses.items() if status.is_leader), None)


def _count_independent_transactions(transactions: Iterable[Transaction]) -> int:
    """etcd evaluates a batch's comparisons before its first write, so a batch ends before a key that it wrote."""
    written_keys: set[str] = set()
    count = size_bytes = 0
    for transaction in transactions:
        keys = [*transaction.expected_revisions, *transaction.puts, *transaction.deletes]
        if size_bytes >= TARGET_BATCH_BYTES or not written_keys.isdisjoint(keys):
            break
        written_keys.update(transaction.puts, transaction.deletes)
        size_bytes += sum(len(key) + ENTRY_OVERHEAD_BYTES for key in keys) + sum(map(len, transaction.puts.values()))
        count += 1
    return count
