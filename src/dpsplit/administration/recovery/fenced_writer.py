"""Bulk writes that are repeated after a timeout, and whose delayed attempts cannot overwrite later values."""

import asyncio
import functools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

from dpsplit.common.errors import ConflictError
from dpsplit.store.backend import TARGET_BATCH_BYTES
from dpsplit.store.interface import ABSENT_REVISION, COMPLETE_KEY, ROLLBACK_KEY, Store, Transaction
from dpsplit.transport.rpc_client import retry_unavailable

FENCE_KEY = "store/fence"
# Holds the path of the only complete copy of the store, from before a reconcile's first deletion to its last write.
SOURCE_PATH_KEY = "store/reconcile_source"
_CONTROL_KEYS = (FENCE_KEY, SOURCE_PATH_KEY, ROLLBACK_KEY)  # only the last write deletes these
_TRANSACTION_KEY_COUNT = 16
_BATCH_TRANSACTION_COUNT = 64
_FENCED_MESSAGE = "another restore has started to write this store"


@dataclass(frozen=True)
class FencedWriter:
    """Each write compares the revision of `FENCE_KEY`. One writer must not write two values of a key."""

    store: Store
    fence: Mapping[str, int]

    async def write_values(self, values: Mapping[str, bytes | None]) -> None:
        """Write the keys in no particular order, and delete those whose value is None."""
        await self.write_pages([values])

    async def write_pages(self, pages: Iterable[Mapping[str, bytes | None]]) -> None:
        """`write_values` for each page. Concurrent batches would share a slow link, and all exceed their timeouts."""
        for page in pages:
            for keys in _split_batches(page):
                await retry_unavailable(functools.partial(self._commit_batch, self._build_batch(page, keys)))

    async def commit_last_write(self, puts: Mapping[str, bytes], *, unique_key: str) -> None:
        """Write `puts` and remove the fence atomically. No other writer's `puts` may have `unique_key`.

        A retry fails its comparison if the first attempt took effect, so only that key shows the outcome.
        """
        await retry_unavailable(lambda: self.store.commit_transaction(Transaction(self.fence, puts, _CONTROL_KEYS)))
        if not await retry_unavailable(lambda: self.store.get_entry(unique_key)):
            raise ConflictError(_FENCED_MESSAGE)

    def _build_batch(self, values: Mapping[str, bytes | None], keys: Sequence[str]) -> list[Transaction]:
        batch = []
        for start in range(0, len(keys), _TRANSACTION_KEY_COUNT):
            group = keys[start : start + _TRANSACTION_KEY_COUNT]
            puts = {key: value for key in group if (value := values[key]) is not None}
            batch.append(Transaction(self.fence, puts, [key for key in group if key not in puts]))
        return batch

    async def _commit_batch(self, transactions: Sequence[Transaction]) -> None:
        if None in await asyncio.gather(*map(self.store.commit_transaction, transactions)):
            raise ConflictError(_FENCED_MESSAGE)


def _split_batches(values: Mapping[str, bytes | None]) -> Iterator[list[str]]:
    keys, size_bytes = list[str](), 0
    for key, value in values.items():
        if key not in _CONTROL_KEYS:
            keys.append(key)
            size_bytes += len(value or b"")
        if size_bytes >= TARGET_BATCH_BYTES or len(keys) == _BATCH_TRANSACTION_COUNT * _TRANSACTION_KEY_COUNT:
            yield keys
            keys, size_bytes = [], 0
    if keys:
        yield keys


async def start_fenced_writer(store: Store) -> FencedWriter:
    """Return a new writer of a store that is not in service. No write of an earlier one takes effect from then on."""
    transaction = Transaction({COMPLETE_KEY: ABSENT_REVISION}, {FENCE_KEY: b""})
    revision = await retry_unavailable(lambda: store.commit_transaction(transaction))
    if revision is None:
        raise ConflictError(
            "the store is in service, and a restore never overwrites one: stop the servers first, and on several "
            "machines run `dpsplit reset-store` for each member and start it again. If an interrupted restore has "
            "already completed, run `dpsplit feed restore FILE` instead, for its counts"
        )
    return FencedWriter(store, {FENCE_KEY: revision})
