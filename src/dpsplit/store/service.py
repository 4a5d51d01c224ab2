"""Serves a backend to the other roles, each within its own key prefixes."""

import asyncio
import collections
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Iterator, Sequence

from dpsplit.common.errors import CallerRefusedError, DpsplitError, NoSpareCapacityError, UnavailableError
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.fleet_statement import GET_STATEMENT, StatementRequest, StatementResponse
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.partitions import MAX_PARTITION_COUNT, hash_device
from dpsplit.store import access, remote_backend
from dpsplit.store.backend import Backend, Page
from dpsplit.store.batching import Batcher
from dpsplit.store.client import StoreClient
from dpsplit.store.interface import ABSENT_REVISION, COMPLETE_KEY, MIN_VERSION_KEY, ROLLBACK_KEY, Entry, Transaction
from dpsplit.store.records import decode_record
from dpsplit.store.rollback import UPTIME_KEY, Uptime, Witness, describe_rollback, record_heartbeat
from dpsplit.store.statement_records import HEADER_KEY, POLICY_PREFIX, read_whole_statement
from dpsplit.transport.rpc_server import Handlers
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import serve_statement

STATE_LIFETIME_S = 1.0  # for which a member may still serve after another has closed the store
_HEARTBEAT_INTERVAL_S = 5.0
# An operator's call with more keys is a bulk call. A smaller one, such as a stop of offloading, is never refused.
_MAX_SMALL_CALL_KEY_COUNT = 16
_MAX_BULK_CALL_COUNT = 4  # as many reads, or commits, as one command runs at a time

_logger = logging.getLogger(__name__)


class StoreService:
    """A store that awaits a restore, or that was rolled back, serves operators only."""

    def __init__(self, backend: Backend, runtime: Runtime, witnesses: Sequence[Witness] = ()) -> None:
        self._backend = backend
        self._statement_revision: int | None = None
        self._statement_lock = asyncio.Lock()  # concurrent requests would each read every chunk
        self._runtime = runtime
        self._witnesses = witnesses
        self._restore_version = 0
        # An earlier release can have revoked these after the statement on this member's disk was signed.
        self._unsigned_revocations: Sequence[bytes] = ()
        self._refusal = ""
        self.space_problem = ""  # while it is set, only operators add values
        self._state_expires_at_s = 0.0
        self._state_change_count = 0
        self._bulk_call_count = 0
        # Every feed service reads its cameras' setups at its start. Those that start together share one scan.
        self._partition_batcher = Batcher(
            self._scan_partitions, max_running_count=1, max_wait_s=remote_backend.PARTITION_SCAN_TIMEOUT_S
        )
        self.handlers: Handlers = {
            GET_STATEMENT: self._get_statement,
            remote_backend.GET_ENTRIES: self._get_entries,
            remote_backend.COMMIT_TRANSACTIONS: self._commit_transactions,
            remote_backend.SCAN_PAGE: self._scan_page,
            remote_backend.SCAN_PARTITION: self._scan_partition,
            remote_backend.REPORT_ROLLBACK: self._report_rollback,
        }

    async def check_witness(self) -> None:
        """Mark the store as rolled back if it is behind a witness. This must precede every write."""
        await self.refresh_state()
        [revision] = await self._backend.commit_transactions([Transaction({})])
        position = (self._restore_version, revision or ABSENT_REVISION)
        await self._reset_bypassed_witnesses(position)
        witness = next((witness for witness in self._witnesses if position < witness.position), None)
        if witness and not self._refusal:
            evidence = f"it lacks the last write that {witness.path} records"
            await self._report_rollback(self._runtime.credentials.identity, evidence)
        elif self._refusal:
            _logger.warning("%s", self._refusal)

    async def _reset_bypassed_witnesses(self, position: tuple[int, int]) -> None:
        """Reset a second witness that has missed a restore, by a version without one, to a lower restore version.

        Such a store has served after the witness's last write, by this host's clock. A copy from before a restore
        that the witness has seen has not, since that restore wrote the witness.
        """
        for witness in self._witnesses[1:]:
            if 0 < self._restore_version < witness.position[0]:
                [entry] = await self._backend.get_entries([UPTIME_KEY])
                uptime = decode_record(UPTIME_KEY, entry.value, Uptime) if entry else Uptime()
                if witness.written_at_s < uptime.heartbeat_at_s <= time.time():
                    witness.record_position(position, may_decrease=True)

    async def write_heartbeats(self) -> None:
        """Record, until cancelled, that the store is in service."""
        is_start = True
        while True:
            with contextlib.suppress(UnavailableError):
                await self.refresh_state()
                if not self._refusal:
                    [entry] = await self._backend.get_entries([UPTIME_KEY])
                    uptime = decode_record(UPTIME_KEY, entry.value, Uptime) if entry else Uptime()
                    now_s = self._runtime.get_wall_time_s()
                    value = encode_message(record_heartbeat(uptime, now_s=now_s, is_start=is_start or not entry))
                    revisions = {UPTIME_KEY: entry.revision if entry else ABSENT_REVISION}
                    if await self._backend.commit_transactions([Transaction(revisions, {UPTIME_KEY: value})]) != [None]:
                        is_start = False
            await asyncio.sleep(STATE_LIFETIME_S if is_start else _HEARTBEAT_INTERVAL_S)

    async def check_health(self) -> None:
        await self._backend.check_health()
        await self.refresh_state()
        if problem := self._refusal or self.space_problem:
            raise UnavailableError(problem)

    async def refresh_state(self) -> None:
        """Read the keys that decide who is served, which another member may have written."""
        while (now_s := time.monotonic()) >= self._state_expires_at_s or self._refusal:
            change_count = self._state_change_count
            completion, rollback, version, header = await self._backend.get_entries(
                [COMPLETE_KEY, ROLLBACK_KEY, MIN_VERSION_KEY, HEADER_KEY]
            )
            if completion:
                async with self._statement_lock:
                    await self._load_statement(header.revision if header else ABSENT_REVISION, is_current=not rollback)
            else:
                self._statement_revision = None
            if change_count == self._state_change_count:
                self._refusal = _describe_refusal(completion, rollback)
                self._restore_version = decode_record(MIN_VERSION_KEY, version.value, int) if version else 0
                self._state_expires_at_s = now_s + STATE_LIFETIME_S
                return

    async def _load_statement(self, revision: int, *, is_current: bool) -> None:
        fleet = self._runtime.fleet
        if revision != self._statement_revision:
            store = StoreClient(self._backend, Role.OPERATOR)
            values = {key: entry.value for key, entry in (await store.scan_prefix(POLICY_PREFIX)).items()}
            self._unsigned_revocations = ()
            try:
                if signed := await read_whole_statement(store, values, fleet.chunks):
                    if HEADER_KEY not in values:
                        self._unsigned_revocations = signed.decode_body().revoked_credential_keys
                    await fleet.adopt_statement(signed, admits_unsigned=True)
            except UnavailableError:
                raise
            except DpsplitError as error:
                _logger.error("the stored fleet statement is ignored: %s", error)
            self._statement_revision = revision
        # An invalid record, such as one from before a rotation, is no proof that nothing is revoked.
        if is_current and (revision == ABSENT_REVISION or fleet.statement.number):
            fleet.current.set()

    async def _get_statement(self, caller: Identity, request: StatementRequest) -> StatementResponse:
        with contextlib.suppress(UnavailableError):
            await self.refresh_state()
        return await serve_statement(self._runtime.fleet, caller, request)

    def _invalidate_state(self) -> None:
        self._state_change_count += 1
        self._state_expires_at_s = 0.0

    async def _check_caller(self, caller: Identity) -> None:
        await self.refresh_state()
        if self._runtime.fleet.is_revoked(caller) or caller.key_digest in self._unsigned_revocations:
            raise CallerRefusedError(f"the certificate of {caller.role} {caller.name} is revoked")
        if self._refusal and caller.role is not Role.OPERATOR:
            raise UnavailableError(self._refusal)

    @contextlib.asynccontextmanager
    async def _guard_read(self, caller: Identity) -> AsyncIterator[None]:
        """A slow read can overlap a reconcile, and the keys that it misses would look like another rollback."""
        await self._check_caller(caller)
        restore_version, was_serving = self._restore_version, not self._refusal
        yield
        await self._check_caller(caller)
        if was_serving and restore_version != self._restore_version:
            raise UnavailableError("the store was reconciled during the read")

    @contextlib.contextmanager
    def _limit_bulk_calls(self, caller: Identity, key_count: int) -> Iterator[None]:
        """Concurrent commands wait at their callers. A queue here would delay the accountants past their timeout."""
        is_bulk = caller.role is Role.OPERATOR and key_count > _MAX_SMALL_CALL_KEY_COUNT
        if is_bulk and self._bulk_call_count >= _MAX_BULK_CALL_COUNT:
            raise NoSpareCapacityError(f"{self._runtime.name} runs {_MAX_BULK_CALL_COUNT} bulk calls of operators")
        self._bulk_call_count += is_bulk
        try:
            yield
        finally:
            self._bulk_call_count -= is_bulk

    async def _get_entries(self, caller: Identity, keys: list[str]) -> Sequence[Entry | None]:
        with self._limit_bulk_calls(caller, len(keys)):
            for key in keys:
                access.check_key(caller.role, key)
            async with self._guard_read(caller):
                return await self._backend.get_entries(keys)

    async def _commit_transactions(self, caller: Identity, transactions: list[Transaction]) -> Sequence[int | None]:
        with self._limit_bulk_calls(caller, sum(len(item.puts) + len(item.deletes) for item in transactions)):
            return await self._commit_admitted(caller, transactions)

    async def _commit_admitted(self, caller: Identity, transactions: list[Transaction]) -> Sequence[int | None]:
        for transaction in transactions:
            access.check_transaction(caller.role, transaction)
        await self._check_caller(caller)
        if self.space_problem and caller.role is not Role.OPERATOR and any(item.puts for item in transactions):
            raise UnavailableError(self.space_problem)
        witnesses = () if self._refusal else self._witnesses
        revisions = await self._backend.commit_transactions(transactions)
        for witness in witnesses:
            witness.record_position((self._restore_version, max(filter(None, revisions), default=0)))
        if caller.role is Role.OPERATOR and any(HEADER_KEY in item.puts for item in transactions):
            self._invalidate_state()
        for transaction, revision in zip(transactions, revisions, strict=True):
            if revision and self._witnesses and COMPLETE_KEY in transaction.puts:
                await self._record_completion(revision)
        return revisions

    async def _record_completion(self, revision: int) -> None:
        """A restore starts a new history, whose restore version is lower if an earlier clock was wrong."""
        self._invalidate_state()
        with contextlib.suppress(DpsplitError):  # the commit is durable, so its caller must not see a failure
            await self.refresh_state()
            for witness in self._witnesses:
                witness.record_position((self._restore_version, revision), may_decrease=True)

    async def _scan_page(self, caller: Identity, request: remote_backend.ScanRequest) -> Page:
        access.check_prefix(caller.role, request.prefix)
        async with self._guard_read(caller):
            return await self._backend.scan_page(*request)

    async def _scan_partition(self, caller: Identity, request: remote_backend.PartitionScanRequest) -> dict[str, Entry]:
        access.check_prefix(caller.role, request.prefix)
        async with self._guard_read(caller):
            return await self._partition_batcher.submit_item(request)

    async def _scan_partitions(self, requests: list[remote_backend.PartitionScanRequest]) -> list[dict[str, Entry]]:
        results: dict[remote_backend.PartitionScanRequest, dict[str, Entry]] = {request: {} for request in requests}
        for prefix in {request.prefix for request in requests}:
            targets = collections.defaultdict[int, list[dict[str, Entry]]](list)  # by the hash of a device
            for (own_prefix, partition), result in results.items():
                for index in (
                    range(partition.index, MAX_PARTITION_COUNT, partition.count) if own_prefix == prefix else ()
                ):
                    targets[index].append(result)
            async for entries in StoreClient(self._backend, Role.OPERATOR).iterate_pages(prefix):
                for key, entry in entries.items():
                    for result in targets[hash_device(key.removeprefix(prefix)) % MAX_PARTITION_COUNT]:
                        result[key] = entry
        return [results[request] for request in requests]

    async def _report_rollback(self, caller: Identity, evidence: str) -> Empty:
        """The first evidence stays."""
        transaction = Transaction({ROLLBACK_KEY: ABSENT_REVISION}, {ROLLBACK_KEY: evidence.encode()})
        if await self._backend.commit_transactions([transaction]) != [None]:
            _logger.error("%s", describe_rollback(evidence))
        self._invalidate_state()
        return Empty()


def _describe_refusal(completion: Entry | None, rollback: Entry | None) -> str:
    if rollback:
        return describe_rollback(rollback.value.decode())
    return "" if completion else "the store was reset, and serves once `dpsplit restore` has completed"
