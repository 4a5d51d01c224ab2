"""The store's operations on the local etcd member.

They avoid two defects of released etcd versions, which journal/dependency-assumptions.md describes.

`--force-new-cluster` drops every log entry that a disk does not know to be committed. So no result is returned before a
later entry has committed in the same term, which puts the commit index on two disks (journal/unmodified-etcd.md).
"""

import bisect
import contextlib
import time
from collections.abc import AsyncIterator, Callable
from typing import Any

from aetcd import rpc

from dpsplit.common.errors import UnavailableError
from dpsplit.store.access import PREFIX_END
from dpsplit.store.backend import ENTRY_OVERHEAD_BYTES, NEW_SNAPSHOT, NO_SNAPSHOT, TARGET_BATCH_BYTES, Page
from dpsplit.store.batching import Batcher
from dpsplit.store.etcd.process import EtcdProcess
from dpsplit.store.etcd.references import BLOB_KEY_PATTERN, get_value_size
from dpsplit.store.interface import MODEL_BLOB_PREFIX, Entry, Transaction
from dpsplit.store.records import build_key

HISTORY_RETENTION_S = 60.0  # also the longest pause of a scan
# No client can name these keys, and no scan includes them.
PROBE_KEY = PREFIX_END.encode()
EPOCH_KEY = PROBE_KEY + b"epoch"
EPOCH_HISTORY_KEY = PROBE_KEY + b"history"
_PROMOTION_KEY = PROBE_KEY + b"promotion"
# etcd limits a range by key count only, so a page starts with few keys and continues while their values are small.
_RANGE_KEY_COUNTS = (8, 64, 512, 2048, 2048)
_FULL_PAGE_BYTES = TARGET_BATCH_BYTES * 3 // 4
# etcd visits every key of a range, whatever its limit. A scan therefore ends each range at a known key.
_BOUNDARY_INTERVAL = 2048
_BOUNDARY_COUNT = 16
# etcd loads the values of a `keys_only` range too, so among the blobs a range ends after this many versions instead.
_BLOB_BOUNDARY_VERSION_COUNT = 1024
_BLOB_RANGE = (MODEL_BLOB_PREFIX.encode(), (MODEL_BLOB_PREFIX + PREFIX_END).encode())


class EtcdBackend:
    """`get_process` returns the running member, or raises UnavailableError."""

    def __init__(self, get_process: Callable[[], EtcdProcess]) -> None:
        self._get_process = get_process
        self._durable_revision: tuple[EtcdProcess | None, int] = (None, 0)
        self._boundary_keys: list[bytes] = []
        self._scan_times_s: dict[int, float] = {}  # by snapshot: when a scan last continued from it
        self._snapshot_batcher = Batcher(self._create_snapshots, max_running_count=2)

    async def get_entries(self, keys: list[str]) -> list[Entry | None]:
        process = self._get_process()
        response = await read_through_log(process, [key.encode() for key in keys])
        matches = [result.response_range.kvs for result in response.responses]
        entries = [Entry(items[0].value, items[0].mod_revision) if items else None for items in matches]
        revision = max((entry.revision if entry else response.header.revision for entry in entries), default=0)
        await self._make_durable(process, response.header, revision)
        return entries

    async def commit_transactions(self, transactions: list[Transaction]) -> list[int | None]:
        request = rpc.TxnRequest()
        for transaction in transactions:
            _encode_transaction(transaction, request.success.add().request_txn)
        if any(transaction.deletes for transaction in transactions):
            # Before 3.4.32, a crash during compaction can lose a latest revision that holds only deletions.
            request.success.add().request_put.key = PROBE_KEY
        process = self._get_process()
        response = await process.send_request(request)
        await self._make_durable(process, response.header, response.header.revision)
        results = response.responses[: len(transactions)]
        return [response.header.revision if result.response_txn.succeeded else None for result in results]

    async def scan_page(self, prefix: str, after_key: str, snapshot_id: int) -> Page:
        """A snapshot is an etcd revision, so any member can continue the scan."""
        process = self._get_process()
        has_applied_snapshot = snapshot_id in (NEW_SNAPSHOT, NO_SNAPSHOT)
        if has_applied_snapshot:
            process, snapshot_id = await self._snapshot_batcher.submit_item(None)
        else:
            self._scan_times_s[snapshot_id] = time.monotonic()
        entries: dict[str, Entry] = {}
        start_key, end_key = max(prefix, after_key + "\0").encode(), (prefix + PREFIX_END).encode()
        size_bytes = range_index = 0
        was_range_empty = False  # a restore skips any number of versions
        while start_key < end_key and range_index < len(_RANGE_KEY_COUNTS) and size_bytes < _FULL_PAGE_BYTES:
            key_count = _RANGE_KEY_COUNTS[range_index]
            if entries:  # as many as are likely to fill the page
                key_count = min(key_count, 1 + len(entries) * (TARGET_BATCH_BYTES - size_bytes) // size_bytes)
            boundary_index = bisect.bisect(self._boundary_keys, start_key) + 1
            blob_boundaries = [key for key in _BLOB_RANGE if key > start_key]
            match = BLOB_KEY_PATTERN.match(start_key.decode())
            if match and not was_range_empty:
                version_key = build_key(match[1], int(match[2]) + _BLOB_BOUNDARY_VERSION_COUNT).encode()
                blob_boundaries += [version_key] if version_key > start_key else []  # unless it has more digits
            range_end = min([end_key, *blob_boundaries, *self._boundary_keys[boundary_index : boundary_index + 1]])
            request = rpc.RangeRequest(key=start_key, range_end=range_end, limit=key_count, revision=snapshot_id)
            request.serializable = has_applied_snapshot  # otherwise etcd first waits until it has caught up
            response = await process.send_request(request)
            has_applied_snapshot = True
            if response.count > 4 * _BOUNDARY_INTERVAL and not _BLOB_RANGE[0] <= start_key < _BLOB_RANGE[1]:
                await self._read_boundaries(process, request, response.count)
            for item in response.kvs:
                if size_bytes >= TARGET_BATCH_BYTES:
                    return Page(entries, snapshot_id, is_last=False)
                key = item.key.decode()
                entries[key] = Entry(item.value, item.mod_revision)
                size_bytes += len(key) + get_value_size(key, item.value) + ENTRY_OVERHEAD_BYTES
            start_key = response.kvs[-1].key + b"\0" if response.more else range_end
            was_range_empty = not response.kvs
            range_index += not was_range_empty
        return Page(entries, snapshot_id, is_last=start_key >= end_key)

    def list_scanned_revisions(self) -> list[int]:
        """Return the snapshots that scans have read within `HISTORY_RETENTION_S`, and forget the others."""
        min_time_s = time.monotonic() - HISTORY_RETENTION_S
        self._scan_times_s = {key: time_s for key, time_s in self._scan_times_s.items() if time_s > min_time_s}
        return list(self._scan_times_s)

    async def check_health(self) -> None:
        await self.get_entries([])

    async def _create_snapshots(self, items: list[None]) -> list[tuple[EtcdProcess, int]]:
        """Scans that start together share one entry of the log. Return the process and its revision for each."""
        process = self._get_process()
        header = (await read_through_log(process, [])).header
        await self._make_durable(process, header, header.revision)
        return [(process, header.revision)] * len(items)

    async def _make_durable(self, process: EtcdProcess, header: Any, revision: int) -> None:
        """Return once two disks know that `revision`, which the response with `header` shows, is committed."""
        if self._durable_revision[0] is process and revision <= self._durable_revision[1]:
            return
        response = await read_through_log(process, [_PROMOTION_KEY])
        if response.responses[0].response_range.kvs:
            # One of the two may not know yet that it has become a voter, and a learner's disk restarts no cluster.
            response = await read_through_log(process, [])
        if response.header.raft_term != header.raft_term:
            raise UnavailableError("etcd elected a new leader during the request")
        self._durable_revision = (process, header.revision)

    async def _read_boundaries(self, process: EtcdProcess, request: Any, key_count: int) -> None:
        """Divide the start of the range of `request`, which has `key_count` keys."""
        request.keys_only, request.limit = True, min(_BOUNDARY_INTERVAL * _BOUNDARY_COUNT, key_count // 2)
        items = (await process.send_request(request)).kvs
        new_keys = (item.key for item in items[_BOUNDARY_INTERVAL::_BOUNDARY_INTERVAL])
        self._boundary_keys = sorted({*self._boundary_keys, *new_keys})


@contextlib.asynccontextmanager
async def announce_promotion(process: EtcdProcess, member_id: int) -> AsyncIterator[None]:
    """Mark the part of the log in which `member_id` may be promoted. After an error, the mark stays."""
    value = b"%d" % member_id
    await process.send_request(rpc.PutRequest(key=_PROMOTION_KEY, value=value))
    yield
    request = rpc.TxnRequest()
    request.compare.add(key=_PROMOTION_KEY, target=rpc.Compare.VALUE, result=rpc.Compare.EQUAL, value=value)
    request.success.add().request_delete_range.key = _PROMOTION_KEY
    request.success.add().request_put.key = PROBE_KEY
    await process.send_request(request)


async def read_through_log(process: EtcdProcess, keys: list[bytes]) -> Any:
    """Read `keys` in a transaction that a quorum commits. The member has then applied every earlier log entry.

    From 3.4.20 to 3.4.41, etcd's own linearizable reads can be stale after a process was paused.
    """
    request = rpc.TxnRequest()
    for key in keys:
        request.success.add().request_range.key = key
    # Without a comparison this branch never runs, but etcd classifies the transaction as a write.
    request.failure.add().request_delete_range.key = PROBE_KEY
    return await process.send_request(request)


def _encode_transaction(transaction: Transaction, request: Any) -> None:
    request.SetInParent()
    for key, revision in transaction.expected_revisions.items():
        request.compare.add(key=key.encode(), target=rpc.Compare.MOD, result=rpc.Compare.EQUAL, mod_revision=revision)
    for key, value in transaction.puts.items():
        put = request.success.add().request_put
        put.key, put.value = key.encode(), value
    for key in transaction.deletes:
        request.success.add().request_delete_range.key = key.encode()
