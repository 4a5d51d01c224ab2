"""The procedures of the SQLite store's server, and the backend that calls them."""

from typing import Annotated, NamedTuple

from msgspec import Meta

from dpsplit.protocol.messages import Count
from dpsplit.protocol.method import Method
from dpsplit.protocol.runtime import Runtime
from dpsplit.store.access import MAX_KEY_BYTES, READ_PREFIXES
from dpsplit.store.backend import MAX_BATCH_ITEM_COUNT, TARGET_BATCH_BYTES, Page
from dpsplit.store.interface import MAX_TRANSACTION_KEY_COUNT, MAX_VALUE_BYTES, Entry, Transaction

_MAX_ENTRY_BYTES = 2 * MAX_KEY_BYTES + MAX_VALUE_BYTES + 64
_BATCH_LIMIT = Meta(max_length=MAX_BATCH_ITEM_COUNT)


class GetRequest(NamedTuple):
    keys: Annotated[list[str], _BATCH_LIMIT]


class CommitRequest(NamedTuple):
    transactions: Annotated[list[Transaction], _BATCH_LIMIT]


class ScanRequest(NamedTuple):
    prefix: str
    after_key: str
    snapshot_id: Count


GET_ENTRIES = Method(
    "store_get",
    GetRequest,
    list[Entry | None],
    READ_PREFIXES,
    max_request_bytes=MAX_BATCH_ITEM_COUNT * (MAX_KEY_BYTES + 8),
    max_response_bytes=MAX_BATCH_ITEM_COUNT * _MAX_ENTRY_BYTES,
)
COMMIT_TRANSACTIONS = Method(
    "store_commit",
    CommitRequest,
    list[int | None],
    READ_PREFIXES,
    max_request_bytes=2 * TARGET_BATCH_BYTES + MAX_TRANSACTION_KEY_COUNT * _MAX_ENTRY_BYTES,
)
SCAN_PAGE = Method("store_scan", ScanRequest, Page, READ_PREFIXES, max_response_bytes=2 * TARGET_BATCH_BYTES)


class SqliteBackend:
    def __init__(self, runtime: Runtime) -> None:
        self._client = runtime.client
        self._endpoint = runtime.configuration.store.members[0]

    async def get_entries(self, keys: list[str]) -> list[Entry | None]:
        return await self._client.call_method(self._endpoint, GET_ENTRIES, GetRequest(keys))

    async def commit_transactions(self, transactions: list[Transaction]) -> list[int | None]:
        encodable = [Transaction(dict(t.expected_revisions), dict(t.puts), list(t.deletes)) for t in transactions]
        return await self._client.call_method(self._endpoint, COMMIT_TRANSACTIONS, CommitRequest(encodable))

    async def scan_page(self, prefix: str, after_key: str, snapshot_id: int) -> Page:
        return await self._client.call_method(self._endpoint, SCAN_PAGE, ScanRequest(prefix, after_key, snapshot_id))

    async def close(self) -> None:
        """The connections belong to the runtime's client."""
