"""Values of any size, stored in chunks under their SHA-256 digest.

A blob is not written atomically: write it first, then commit the record that names its digest.
"""

import hashlib
from collections.abc import Callable

from dpsplit.common.errors import DpsplitError, NotFoundError
from dpsplit.store.interface import MAX_TRANSACTION_KEY_COUNT, MAX_VALUE_BYTES, Store, Transaction

# Small transactions let other writes pass between the chunks of a large blob.
_TRANSACTION_CHUNK_COUNT = 4


def get_blob_prefix(prefix: str, digest: bytes) -> str:
    return f"{prefix}{digest.hex()}/"


async def put_blob(store: Store, prefix: str, content: bytes) -> bytes:
    """Store `content` durably under `prefix`, such as "models/blobs/", and return its digest. Idempotent.

    A chunk's key ends with its index and the chunk count.
    """
    digest, offsets = hashlib.sha256(content).digest(), range(0, max(len(content), 1), MAX_VALUE_BYTES)
    chunks = [
        (f"{get_blob_prefix(prefix, digest)}{index:06d}-{len(offsets)}", content[offset : offset + MAX_VALUE_BYTES])
        for index, offset in enumerate(offsets)
    ]
    for start in range(0, len(chunks), _TRANSACTION_CHUNK_COUNT):
        await store.commit_transaction(Transaction({}, dict(chunks[start : start + _TRANSACTION_CHUNK_COUNT])))
    return digest


async def get_blob(store: Store, prefix: str, digest: bytes) -> bytes:
    """Return the content with this digest. Raise NotFoundError if it is absent or incomplete."""
    blob_prefix = get_blob_prefix(prefix, digest)
    entries = await store.scan_prefix(blob_prefix)
    if not entries or not next(iter(entries)).endswith(f"-{len(entries)}"):
        raise NotFoundError(f"the store has no complete blob {blob_prefix}")
    content = b"".join(entry.value for entry in entries.values())
    if hashlib.sha256(content).digest() != digest:
        raise DpsplitError(f"the content of the blob {blob_prefix} does not match its digest")
    return content


async def delete_blob(store: Store, prefix: str, digest: bytes) -> None:
    """Delete whichever chunks of the blob exist. Idempotent."""
    await delete_keys(store, get_blob_prefix(prefix, digest), lambda key: True)


async def delete_keys(store: Store, prefix: str, is_obsolete: Callable[[str], bool]) -> None:
    keys = list(filter(is_obsolete, await store.scan_prefix(prefix)))
    for start in range(0, len(keys), MAX_TRANSACTION_KEY_COUNT):
        await store.commit_transaction(Transaction({}, deletes=keys[start : start + MAX_TRANSACTION_KEY_COUNT]))
