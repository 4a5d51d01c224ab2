"""What a role may assume of a store. `connect_store(runtime)` in `store/client.py` returns one."""

from collections.abc import AsyncIterator, Collection, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from dpsplit.protocol.partitions import Partition

ABSENT_REVISION = 0
MAX_VALUE_BYTES = 256 * 2**10
MAX_TRANSACTION_KEY_COUNT = 32

# Holds the encoded `Signed` statement of the latest committed `ModelVersion`.
LATEST_VERSION_KEY = "models/latest"
# Holds the `ServingVersion`: the newest version that is approved or installed.
SERVING_VERSION_KEY = "models/serving"
# Holds weights and manifests. They are large, never change, and grow with every round.
MODEL_BLOB_PREFIX = "models/blobs/"
# Holds the latest `RoundRecord`.
ROUND_KEY = "rounds/current"
# Holds the number of the first version after a restore. A device may have seen any lower one, so it waits for this one.
MIN_VERSION_KEY = "policy/min_version"
# Holds the cameras' labels, as `label_records.py` describes.
LABEL_PREFIX = "labels/"
# Holds the digests of the API's tokens, as `token_records.py` describes.
API_TOKEN_PREFIX = "api_tokens/"
# Absent only while a restore is incomplete. A store without this key serves operators only.
COMPLETE_KEY = "store/complete"
# Holds the evidence that the store lacks acknowledged writes. A store with this key serves operators only.
ROLLBACK_KEY = "store/rollback"


class Entry(NamedTuple):
    """`revision` is positive, and changes with every write of the key."""

    value: bytes
    revision: int


@dataclass(frozen=True)
class Transaction:
    """Applies `puts` and `deletes` atomically if every key of `expected_revisions` has that revision."""

    expected_revisions: Mapping[str, int]
    puts: Mapping[str, bytes] = field(default_factory=dict)
    deletes: Collection[str] = ()


class Store(Protocol):
    """Linearizable and durable. Concurrent calls are batched. Each call ends within a few seconds.

    A call that raises UnavailableError may or may not have taken effect.
    """

    async def get_entry(self, key: str) -> Entry | None: ...

    async def scan_prefix(self, prefix: str) -> dict[str, Entry]:
        """Return one consistent snapshot of the keys that start with `prefix`, in key order."""

    async def scan_partition(self, prefix: str, partition: Partition) -> dict[str, Entry]:
        """Like `scan_prefix`, for the keys in which a device of `partition` follows `prefix`. It can take a minute."""

    def iterate_pages(
        self, prefix: str, *, excluded_prefixes: tuple[str, ...] = ...
    ) -> AsyncIterator[dict[str, Entry]]:
        """Yield the result of `scan_prefix` in pages of bounded size, without the keys of `excluded_prefixes`."""

    async def read_page(self, prefix: str, after_key: str) -> tuple[dict[str, Entry], bool]:
        """Return the current entries of the first keys above `after_key`, and whether they are the last of `prefix`."""

    async def commit_transaction(self, transaction: Transaction) -> int | None:
        """Return the new revision of the written keys, or None if a comparison failed and nothing changed."""

    async def report_rollback(self, evidence: str) -> None:
        """Close the store to every role but the operators."""

    async def close(self) -> None: ...
