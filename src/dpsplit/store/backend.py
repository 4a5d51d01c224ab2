"""The batched operations that each kind of store implements."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol

from dpsplit.store.interface import Entry, Transaction

MAX_BATCH_ITEM_COUNT = 256
# A batch or a page ends with the item that takes it past this size.
TARGET_BATCH_BYTES = 2**20
ENTRY_OVERHEAD_BYTES = 32
NEW_SNAPSHOT = 0
NO_SNAPSHOT = -1  # like NEW_SNAPSHOT, but no further page is read from it


class Page(NamedTuple):
    entries: dict[str, Entry]
    snapshot_id: int
    is_last: bool


class Backend(Protocol):
    async def get_entries(self, keys: list[str]) -> Sequence[Entry | None]: ...

    async def commit_transactions(self, transactions: list[Transaction]) -> Sequence[int | None]:
        """Commit each transaction on its own. None names a key that an earlier one of `transactions` writes."""

    async def scan_page(self, prefix: str, after_key: str, snapshot_id: int) -> Page:
        """Return the first keys above `after_key`, from the snapshot of an earlier page or from `NEW_SNAPSHOT`."""

    async def check_health(self) -> None:
        """Raise UnavailableError if writes fail or stall."""
