"""Typed records and numbered blobs in a store.

Blobs lie under the number of their round or version. Numbers are never reused, so even a stale server can delete the
blobs of a finished number without harming a later one.
"""

from typing import Literal, TypeVar

from msgspec import Struct

from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.errors import DpsplitError, InvalidInputError
from dpsplit.store.blobs import delete_keys
from dpsplit.store.interface import ABSENT_REVISION, Store

RecordT = TypeVar("RecordT")

RESTORE_KEY = "rounds/restore"


class RestoreMarker(Struct, frozen=True):
    """Written by a restore from a backup: lower numbers may have been used by records that the backup lacks."""

    min_version: int = 1
    min_round_number: int = 1
    format_version: Literal[1] = 1


def build_key(prefix: str, number: int) -> str:
    return f"{prefix}{number:012d}/"


def decode_record(key: str, value: bytes, record_type: type[RecordT]) -> RecordT:
    try:
        return decode_message(value, record_type)
    except InvalidInputError as error:
        raise DpsplitError(f"the store's key {key} has an unknown format: {error}") from error


async def read_record(store: Store, key: str, record_type: type[RecordT]) -> tuple[RecordT | None, int]:
    """Return the record, or None if the key is absent, and the revision that a transaction must expect."""
    entry = await store.get_entry(key)
    return (decode_record(key, entry.value, record_type), entry.revision) if entry else (None, ABSENT_REVISION)


async def read_restore_marker(store: Store) -> RestoreMarker:
    marker, _ = await read_record(store, RESTORE_KEY, RestoreMarker)
    return marker or RestoreMarker()


async def delete_earlier_blobs(store: Store, prefix: str, number: int) -> None:
    """Delete everything under `prefix` whose number is below `number`."""
    await delete_keys(store, prefix, lambda key: key < build_key(prefix, number))
