"""The procedures of a store member, and the backend that calls them on whichever member answers."""

import asyncio
import contextlib
import functools
import math
import random
import time
from typing import Annotated, NamedTuple

from msgspec import Meta

from dpsplit.common.errors import DpsplitError, NoSpareCapacityError, UnavailableError
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.method import Method, RequestT, ResponseT
from dpsplit.protocol.partitions import Partition
from dpsplit.store.access import MAX_KEY_BYTES
from dpsplit.store.backend import MAX_BATCH_ITEM_COUNT, NO_SNAPSHOT, TARGET_BATCH_BYTES, Page
from dpsplit.store.interface import MAX_TRANSACTION_KEY_COUNT, MAX_VALUE_BYTES, Entry, Transaction
from dpsplit.transport.rpc_client import (
    DEFAULT_TIMEOUT_S,
    RETRY_TIMEOUT_S,
    ContentionError,
    generate_backoff_delays,
    retry_unavailable,
)
from dpsplit.transport.runtime import Runtime

_CLIENT_ROLES = (Role.ACCOUNTANT, Role.COORDINATOR, Role.FEED, Role.OPERATOR)
_MAX_ENTRY_BYTES = 2 * MAX_KEY_BYTES + MAX_VALUE_BYTES + 64
_FAILOVER_TIMEOUT_S = 1.0
_READ_RETRY_PERIOD_S = 2.5
_RETRY_DELAY_S = 0.05
_MIN_BYTES_PER_S = 2**20
_BALANCE_INTERVAL_S = 5.0
_BALANCE_TIMEOUT_S = 0.25
PARTITION_SCAN_TIMEOUT_S = 120.0  # the scan that is running, and then the caller's

_Keys = Annotated[list[str], Meta(max_length=MAX_BATCH_ITEM_COUNT)]
_Transactions = Annotated[list[Transaction], Meta(max_length=MAX_BATCH_ITEM_COUNT)]


class ScanRequest(NamedTuple):
    prefix: str
    after_key: str
    snapshot_id: Annotated[int, Meta(ge=NO_SNAPSHOT, le=2**63 - 1)]


class PartitionScanRequest(NamedTuple):
    prefix: str
    partition: Partition


GET_ENTRIES = Method(
    "store_get",
    _Keys,
    list[Entry | None],
    _CLIENT_ROLES,
    max_request_bytes=MAX_BATCH_ITEM_COUNT * (MAX_KEY_BYTES + 8),
    max_response_bytes=MAX_BATCH_ITEM_COUNT * _MAX_ENTRY_BYTES,
)
COMMIT_TRANSACTIONS = Method(
    "store_commit",
    _Transactions,
    list[int | None],
    _CLIENT_ROLES,
    max_request_bytes=2 * TARGET_BATCH_BYTES + MAX_TRANSACTION_KEY_COUNT * _MAX_ENTRY_BYTES,
)
SCAN_PAGE = Method("store_scan", ScanRequest, Page, _CLIENT_ROLES, max_response_bytes=2 * TARGET_BATCH_BYTES)
SCAN_PARTITION = Method(
    "store_scan_partition", PartitionScanRequest, dict[str, Entry], [Role.FEED], max_response_bytes=2**29
)
REPORT_ROLLBACK = Method("store_report_rollback", str, Empty, [Role.ACCOUNTANT, Role.OPERATOR])  # takes the evidence


class RemoteBackend:
    """Repeats a read on the other members. Never repeats a transaction, whose comparisons would then fail.

    With several members, an attempt has a short timeout. It grows once every member has exceeded it.
    """

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._client = runtime.client
        self._endpoints = runtime.fleet.get_endpoints(Role.STORE)
        self._index = random.randrange(len(self._endpoints))
        self._is_member_confirmed = False
        self._timeout_count = 0
        self._refused_at_s = -math.inf  # when a busy member last refused a bulk call

    @property
    def _is_replicated(self) -> bool:
        return len(self._endpoints) > 1

    async def get_entries(self, keys: list[str]) -> list[Entry | None]:
        return await self._read_from_any_member(GET_ENTRIES, keys)

    async def commit_transactions(self, transactions: list[Transaction]) -> list[int | None]:
        if self._is_replicated and not self._is_member_confirmed:
            await self.get_entries([])
        encodable = [Transaction(dict(t.expected_revisions), dict(t.puts), list(t.deletes)) for t in transactions]
        size_bytes = sum(len(value) for transaction in transactions for value in transaction.puts.values())
        return await self._call_member(COMMIT_TRANSACTIONS, encodable, size_bytes)

    async def scan_page(self, prefix: str, after_key: str, snapshot_id: int) -> Page:
        request = ScanRequest(prefix, after_key, snapshot_id)
        read_page = functools.partial(self._read_from_any_member, SCAN_PAGE, request, TARGET_BATCH_BYTES)
        # A stall of the store must not discard the minutes of work that a command, such as a backup, has done.
        return await (
            retry_unavailable(read_page) if after_key and self._runtime.role is Role.OPERATOR else read_page()
        )

    async def scan_partition(self, prefix: str, partition: Partition) -> dict[str, Entry]:
        """Its timeout is long, so a member that stops answering other reads meanwhile ends it."""
        await self.get_entries([])
        endpoint, request = self._endpoints[self._index], PartitionScanRequest(prefix, partition)
        call = asyncio.create_task(
            self._client.call_method(endpoint, SCAN_PARTITION, request, timeout_s=PARTITION_SCAN_TIMEOUT_S)
        )
        try:
            while not (await asyncio.wait([call], timeout=_FAILOVER_TIMEOUT_S))[0]:
                await self._client.call_method(endpoint, GET_ENTRIES, [])
            return call.result()
        finally:
            call.cancel()

    async def balance_members(self) -> None:
        """Return to this server's own member whenever that answers promptly, until cancelled.

        Otherwise the servers of a role would stay on the member that served first, or on which a failover ended.
        """
        runtime = self._runtime
        while True:
            await asyncio.sleep(_BALANCE_INTERVAL_S)
            rank = sum(endpoint.name < runtime.name for endpoint in runtime.fleet.get_endpoints(runtime.role))
            if (index := rank % len(self._endpoints)) != self._index:
                with contextlib.suppress(DpsplitError):
                    await self._client.call_method(
                        self._endpoints[index], GET_ENTRIES, [], timeout_s=_BALANCE_TIMEOUT_S
                    )
                    self._index = index

    async def report_rollback(self, evidence: str) -> None:
        await self._read_from_any_member(REPORT_ROLLBACK, evidence)

    async def check_health(self) -> None:
        await self.commit_transactions([])

    async def _read_from_any_member(
        self, method: Method[RequestT, ResponseT], request: RequestT, size_bytes: int = 0
    ) -> ResponseT:
        deadline_s = time.monotonic() + _READ_RETRY_PERIOD_S
        while True:
            try:
                return await self._call_member(method, request, size_bytes)
            except UnavailableError:
                if not self._is_replicated or time.monotonic() > deadline_s:
                    raise
            await asyncio.sleep(_RETRY_DELAY_S)

    async def _call_member(self, method: Method[RequestT, ResponseT], request: RequestT, size_bytes: int) -> ResponseT:
        """Wait, without a time limit, while other commands fill the member. A refused call has had no effect."""
        delays_s = generate_backoff_delays(first_delay_s=_RETRY_DELAY_S)
        while True:
            try:
                return await self._send_request(method, request, size_bytes)
            except NoSpareCapacityError:
                self._refused_at_s = time.monotonic()
                await asyncio.sleep(next(delays_s))

    async def _send_request(self, method: Method[RequestT, ResponseT], request: RequestT, size_bytes: int) -> ResponseT:
        self._index %= len(self._endpoints)
        index, timeout_s = self._index, DEFAULT_TIMEOUT_S
        if self._is_replicated:
            timeout_s = min(timeout_s, _FAILOVER_TIMEOUT_S * (1 + self._timeout_count // len(self._endpoints)))
        timeout_s += size_bytes / _MIN_BYTES_PER_S
        started_at_s = time.monotonic()
        try:
            response = await self._client.call_method(self._endpoints[index], method, request, timeout_s=timeout_s)
        except UnavailableError as error:
            if index == self._index:
                self._index = (index + 1) % len(self._endpoints)
                self._is_member_confirmed = False
                self._timeout_count += time.monotonic() - started_at_s > _FAILOVER_TIMEOUT_S / 2
            is_busy = started_at_s < self._refused_at_s + RETRY_TIMEOUT_S
            error_type = ContentionError if is_busy else UnavailableError
            raise error_type(f"the store is unavailable: {error}") from error
        self._is_member_confirmed |= index == self._index
        if time.monotonic() - started_at_s < _FAILOVER_TIMEOUT_S / 2:
            self._timeout_count = 0
        return response
