"""The store's records of the cameras' labels. Operators write them, and feed services read them."""

from dpsplit.protocol.labels import LabelBucket, LabelSnapshot
from dpsplit.store.interface import LABEL_PREFIX, Store
from dpsplit.store.records import decode_record

BUCKET_PREFIX = f"{LABEL_PREFIX}buckets/"
# Each change writes random bytes to this key, so a reader need not scan the buckets to learn that none has changed.
LABEL_VERSION_KEY = f"{LABEL_PREFIX}version"
LABEL_ACTION = "set_labels"
EMPTY_SNAPSHOT = LabelSnapshot(b"empty", [])


def get_bucket_key(index: int) -> str:
    return f"{BUCKET_PREFIX}{index:04d}"


async def read_label_snapshot(store: Store, known_snapshot: LabelSnapshot) -> LabelSnapshot:
    """Return the current labels, which are `known_snapshot` if that has the current version."""
    if (version_entry := await store.get_entry(LABEL_VERSION_KEY)) is None:
        return EMPTY_SNAPSHOT
    if version_entry.value == known_snapshot.version:
        return known_snapshot
    entries = await store.scan_prefix(LABEL_PREFIX)
    version = entries.pop(LABEL_VERSION_KEY, version_entry).value
    return LabelSnapshot(
        version, [decode_record(key, item.value, LabelBucket).content for key, item in entries.items()]
    )


def select_later_bucket(key: str, first: bytes, second: bytes) -> bytes:
    return max(second, first, key=lambda value: decode_record(key, value, LabelBucket).version)
