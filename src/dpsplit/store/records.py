"""Typed records in a store. An unknown format is an error, never a default value."""

import asyncio
import zlib
from collections.abc import AsyncIterator, Sequence
from typing import Literal, TypeVar

from msgspec import Raw, Struct, msgpack

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.messages import ModelVersion, ServingVersion
from dpsplit.protocol.signatures import Signed
from dpsplit.store.blobs import delete_keys
from dpsplit.store.interface import ABSENT_REVISION, LATEST_VERSION_KEY, SERVING_VERSION_KEY, Entry, Store

RESTORE_KEY = "rounds/restore"
# Of keys that are read at one time. The store's client fails a read that waits too long in its queue.
READ_CHUNK_SIZE = 1024
_CHECKSUM_BYTES = 4
_CHECKSUM_FIELD = {"checksum": bytes(_CHECKSUM_BYTES)}
_CHECKSUM_HEADER = encode_message(_CHECKSUM_FIELD)[1:-_CHECKSUM_BYTES]
_FIELD_DECODER = msgpack.Decoder(dict[str, Raw])

RecordT = TypeVar("RecordT")


class RestoreMarker(Struct, frozen=True):
    """Written by a restore from a backup: lower numbers may have been used by records that the backup lacks."""

    min_version: int = 1
    min_round_number: int = 1
    format_version: Literal[1] = 1


def encode_record(record: Struct) -> bytes:
    """Encode `record` as a map whose last field is the CRC-32 of the preceding bytes. Release 0.3 ignores the field."""
    fields = _FIELD_DECODER.decode(encode_message(record))
    return _append_checksum(encode_message(fields | _CHECKSUM_FIELD)[:-_CHECKSUM_BYTES])


def verify_checksum(key: str, value: bytes) -> None:
    """Raise if `value` has a checksum that does not match. Neither etcd nor SQLite checks its database's pages."""
    content = value[:-_CHECKSUM_BYTES]
    if content.endswith(_CHECKSUM_HEADER) and value != _append_checksum(content):
        raise DpsplitError(f"the store's key {key} is damaged, since its checksum differs; run `dpsplit restore`")


def _append_checksum(content: bytes) -> bytes:
    return content + zlib.crc32(content).to_bytes(_CHECKSUM_BYTES)


def decode_record(key: str, value: bytes, record_type: type[RecordT]) -> RecordT:
    verify_checksum(key, value)
    try:
        return decode_message(value, record_type)
    except InvalidInputError as error:
        raise DpsplitError(f"the store's key {key} has an unknown format: {error}") from error


async def read_record(store: Store, key: str, record_type: type[RecordT]) -> tuple[RecordT | None, int]:
    """Return the record, or None if the key is absent, and the revision that a transaction must expect."""
    entry = await store.get_entry(key)
    return (decode_record(key, entry.value, record_type), entry.revision) if entry else (None, ABSENT_REVISION)


async def read_entries(store: Store, keys: Sequence[str]) -> list[Entry | None]:
    """Return the entry of each of any number of `keys`. They share no snapshot."""
    entries: list[Entry | None] = []
    for start in range(0, len(keys), READ_CHUNK_SIZE):
        entries += await asyncio.gather(*map(store.get_entry, keys[start : start + READ_CHUNK_SIZE]))
    return entries


async def iterate_current_pages(store: Store, prefix: str) -> AsyncIterator[dict[str, Entry]]:
    """Yield the entries of `prefix` in key order. The pages share no snapshot, so the scan has no time limit."""
    after_key, is_last = "", False
    while not is_last:
        entries, is_last = await store.read_page(prefix, after_key)
        after_key = next(reversed(entries), "")
        yield entries


async def read_latest_entry(store: Store) -> tuple[int, int]:
    """Return the latest model version, or 0 if there is none, and the revision of its key."""
    signed, revision = await read_record(store, LATEST_VERSION_KEY, Signed)
    return decode_record(LATEST_VERSION_KEY, signed.body, ModelVersion).version if signed else 0, revision


async def read_serving_entry(store: Store) -> tuple[ServingVersion, int]:
    """Return the serving version, whose number is 0 if there is none, and the revision of its key."""
    serving, revision = await read_record(store, SERVING_VERSION_KEY, ServingVersion)
    return serving or ServingVersion(0), revision


def build_key(prefix: str, number: int) -> str:
    """Return the key of a round or version. No number is reused, so a stale server deletes no later one's blobs."""
    return f"{prefix}{number:012d}/"


async def read_restore_marker(store: Store) -> RestoreMarker:
    marker, _ = await read_record(store, RESTORE_KEY, RestoreMarker)
    return marker or RestoreMarker()


async def delete_earlier_blobs(store: Store, prefix: str, number: int) -> None:
    """Delete everything under `prefix` whose number is below `number`."""
    await delete_keys(store, prefix, lambda key: key < build_key(prefix, number))
