"""Keeps the weights and manifests of old versions outside etcd, whose quota they would fill in about a year.

A key stays in etcd. Once all members have its value in their archives, a reference replaces that value. Clients never
see a reference: a member resolves it from its own archive, or else from another's. Each member sweeps the keys, to
move the values that have become old and to restore those that its archive lacks. See journal/version-archive.md.
"""

import asyncio
import dataclasses
import logging
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import TypeVar

from dpsplit.common.errors import ConflictError, DpsplitError, InvalidInputError, UnavailableError
from dpsplit.common.tasks import run_concurrently, wait_with_timeout
from dpsplit.configuration.endpoints import StoreEndpoint
from dpsplit.protocol.identity import Role
from dpsplit.store.backend import NO_SNAPSHOT, Backend, Page
from dpsplit.store.client import StoreClient
from dpsplit.store.etcd.archive import MAX_CALL_VALUE_COUNT, READ_ARCHIVE, WRITE_ARCHIVE, Archive, index_values
from dpsplit.store.etcd.messages import get_member_endpoints
from dpsplit.store.etcd.references import BLOB_KEY_PATTERN, encode_reference, get_digest, is_reference
from dpsplit.store.interface import COMPLETE_KEY, MODEL_BLOB_PREFIX, Entry, Transaction
from dpsplit.store.records import read_latest_entry
from dpsplit.transport.runtime import Runtime

# Four weeks of default rounds. The registry replaces most whole files by deltas before then, so few are archived.
RECENT_VERSION_COUNT = 4096
_SWEEP_ROUND_COUNT = 144  # a day of default rounds
_MIN_SWEEP_INTERVAL_S = 600.0
_RETRY_DELAY_S = 5.0
_MIN_ARCHIVED_BYTES = 1024
_CALL_TIMEOUT_S = 0.7  # a client waits 1 s for a member, and 1 s more per MiB
_SWEEP_CALL_TIMEOUT_S = 30.0
_PROBLEM_LABEL = "the archive"

_Item = TypeVar("_Item")
_Put = tuple[str, bytes]  # a key and its value

_logger = logging.getLogger(__name__)


def _split_items(items: Collection[_Item]) -> Iterator[list[_Item]]:
    item_list = list(items)
    for start in range(0, len(item_list), MAX_CALL_VALUE_COUNT):
        yield item_list[start : start + MAX_CALL_VALUE_COUNT]


def _is_archivable(key: str, value: bytes, latest_version: int) -> bool:
    match = BLOB_KEY_PATTERN.match(key)
    is_old = match is not None and int(match[2]) <= latest_version - RECENT_VERSION_COUNT
    return is_old and len(value) >= _MIN_ARCHIVED_BYTES


class ArchivingBackend:
    """A `Backend` in front of etcd's."""

    def __init__(self, backend: Backend, archive: Archive, runtime: Runtime) -> None:
        self._backend = backend
        self._archive = archive
        self._runtime = runtime
        self._store = StoreClient(backend, Role.OPERATOR)
        self._problems = runtime.health.problems
        self._restore_error = ""  # why the current sweep could not restore a value
        self._is_sweep_due = asyncio.Event()

    async def get_entries(self, keys: list[str]) -> list[Entry | None]:
        entries = zip(keys, await self._backend.get_entries(keys), strict=True)
        resolved_entries = await self._resolve_entries({key: entry for key, entry in entries if entry})
        return [resolved_entries.get(key) for key in keys]

    async def scan_page(self, prefix: str, after_key: str, snapshot_id: int) -> Page:
        page = await self._backend.scan_page(prefix, after_key, snapshot_id)
        return page._replace(entries=await self._resolve_entries(page.entries))

    async def commit_transactions(self, transactions: list[Transaction]) -> Sequence[int | None]:
        """A restore writes faster than a sweep moves, so its old values go to the archives at once."""
        blob_puts = [put for item in transactions for put in item.puts.items() if put[0].startswith(MODEL_BLOB_PREFIX)]
        for key, value in blob_puts:
            if is_reference(key, value):
                raise InvalidInputError(f"the value of {key} has the form of a reference to the archive")
        if blob_puts and not await self._store.get_entry(COMPLETE_KEY):
            timeout_s = _CALL_TIMEOUT_S + sum(len(value) for _, value in blob_puts) / 2**20
            references = await self._archive_old_values(blob_puts, timeout_s)
            if references is None:  # or they would fill the quota until the daily sweep
                self._is_sweep_due.set()
                references = {}
            transactions = [
                dataclasses.replace(item, puts={put[0]: references.get(put, put[1]) for put in item.puts.items()})
                for item in transactions
            ]
        return await self._backend.commit_transactions(transactions)

    async def check_health(self) -> None:
        await self._backend.check_health()

    async def sweep_archive(self) -> None:
        """Sweep at the start and then periodically, until cancelled. The member is unhealthy while it lacks values."""
        interval_s = max(_MIN_SWEEP_INTERVAL_S, _SWEEP_ROUND_COUNT * self._runtime.configuration.rounds.interval_s)
        async with self._store:
            while True:
                self._restore_error = ""
                self._is_sweep_due.clear()
                await self._sweep_keys()
                if not self._restore_error:
                    self._problems.pop(_PROBLEM_LABEL, None)
                delay_s = _MIN_SWEEP_INTERVAL_S if self._restore_error else interval_s
                if await wait_with_timeout(self._is_sweep_due.wait(), delay_s):
                    await asyncio.sleep(_RETRY_DELAY_S)

    async def _sweep_keys(self) -> None:
        after_key = ""
        is_last = False
        while not is_last:
            try:
                page = await self._backend.scan_page(MODEL_BLOB_PREFIX, after_key, NO_SNAPSHOT)
                await self._restore_values(page.entries)
                await self._move_values(page.entries)
            except DpsplitError:  # etcd, or the only member that has a value, is away
                await asyncio.sleep(_RETRY_DELAY_S)
            else:
                after_key = next(reversed(page.entries), "")
                is_last = page.is_last

    async def _restore_values(self, entries: Mapping[str, Entry]) -> None:
        keys_by_digest = _list_referenced_keys(entries)
        missing_digests = keys_by_digest.keys() - await self._archive.read_values(keys_by_digest)
        if not missing_digests:
            return
        if _PROBLEM_LABEL not in self._problems:
            _logger.warning("the archive lacks values of old versions, and copies them from the other members")
        self._problems[_PROBLEM_LABEL] = (
            self._restore_error or "it copies old versions from the other members' archives"
        )
        values, absent_names = await self._fetch_values(missing_digests)
        try:
            await self._archive.write_values(values.values())
        except UnavailableError as error:
            self._record_restore_error(error)
        try:
            _check_values({digest: keys_by_digest[digest] for digest in missing_digests}, values, absent_names)
        except ConflictError as error:
            self._record_restore_error(error)

    def _record_restore_error(self, error: DpsplitError) -> None:
        self._restore_error = str(error)
        self._problems[_PROBLEM_LABEL] = self._restore_error

    async def _move_values(self, entries: Mapping[str, Entry]) -> None:
        puts = [(key, entry.value) for key, entry in entries.items()]
        references = await self._archive_old_values(puts, _SWEEP_CALL_TIMEOUT_S) or {}
        await run_concurrently(
            *(
                self._store.commit_transaction(Transaction({key: entries[key].revision}, {key: reference}))
                for (key, _), reference in references.items()
            )
        )

    async def _archive_old_values(self, puts: Sequence[_Put], timeout_s: float) -> dict[_Put, bytes] | None:
        """Return the references of those `puts` that are old. Return None unless every member has their values."""
        if all(len(value) < _MIN_ARCHIVED_BYTES for _, value in puts):
            return {}
        latest_version, _ = await read_latest_entry(self._store)
        old_puts = [(key, value) for key, value in puts if _is_archivable(key, value, latest_version)]
        client = self._runtime.client
        try:
            for group in _split_items([value for _, value in old_puts]):
                calls = [
                    client.call_method(peer, WRITE_ARCHIVE, group, timeout_s=timeout_s) for peer in self._list_peers()
                ]
                await run_concurrently(self._archive.write_values(group), *calls)
        except DpsplitError:  # they stay in etcd until a later sweep
            return None
        return {(key, value): encode_reference(value) for key, value in old_puts}

    async def _resolve_entries(self, entries: dict[str, Entry]) -> dict[str, Entry]:
        keys_by_digest = _list_referenced_keys(entries)
        if not keys_by_digest:
            return entries
        values = await self._archive.read_values(keys_by_digest)
        fetched_values, absent_names = await self._fetch_values(keys_by_digest.keys() - values.keys())
        values |= fetched_values
        _check_values(keys_by_digest, values, absent_names)
        return {
            key: entry._replace(value=values[get_digest(entry.value)]) if is_reference(key, entry.value) else entry
            for key, entry in entries.items()
        }

    async def _fetch_values(self, digests: set[bytes]) -> tuple[dict[bytes, bytes], list[str]]:
        """Return the values that the other members have, and the names of those that have not answered."""
        values: dict[bytes, bytes] = {}
        absent_names = []
        for peer in self._list_peers():
            try:
                for group in _split_items(digests - values.keys()):
                    response = await self._runtime.client.call_method(peer, READ_ARCHIVE, group)
                    values |= index_values(response)
            except DpsplitError:
                absent_names.append(peer.name)
        return values, absent_names

    def _list_peers(self) -> list[StoreEndpoint]:
        return [endpoint for endpoint in get_member_endpoints(self._runtime) if endpoint.name != self._runtime.name]


def _check_values(keys_by_digest: Mapping[bytes, str], values: Mapping[bytes, bytes], absent_names: list[str]) -> None:
    """Raise if `values` lacks a digest: ConflictError if every member has answered, and otherwise UnavailableError."""
    for digest in keys_by_digest.keys() - values.keys():
        if absent_names:
            raise UnavailableError(f"the value of {keys_by_digest[digest]} awaits {' or '.join(absent_names)}")
        raise ConflictError(
            f"no member's archive has the value of {keys_by_digest[digest]}; restore a backup that holds it"
        )


def _list_referenced_keys(entries: Mapping[str, Entry]) -> dict[bytes, str]:
    return {get_digest(entry.value): key for key, entry in entries.items() if is_reference(key, entry.value)}
