"""The keys and encodings of accounts and of the operators' log in the store.

Accountants can write accounts only. The log lies under a prefix that only an operator can write.
"""

import asyncio
import random
from collections.abc import AsyncIterator, Collection, Mapping, Sequence
from typing import NamedTuple, TypeVar, cast

import msgspec

from dpsplit.accountant.ledger import FORMAT_VERSION, Account
from dpsplit.common.errors import DpsplitError
from dpsplit.migrations.frozen_ledger import EarlierAccount, freeze_account
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.store import records as store_records
from dpsplit.store.interface import ABSENT_REVISION, MIN_VERSION_KEY, ROUND_KEY, Entry, Store
from dpsplit.store.records import READ_CHUNK_SIZE

ACCOUNT_PREFIX = "accounts/"
ACTION_PREFIX = "actions/"
MODEL_ACTION_PREFIX = "models/actions/"  # written by the coordinator, which commits an operator's model
LOG_PREFIXES = (ACTION_PREFIX, MODEL_ACTION_PREFIX)


class RecordHeader(msgspec.Struct):
    format_version: int


RecordT = TypeVar("RecordT", bound=Account | OperatorAction)


def get_account_key(device_id: str) -> str:
    return ACCOUNT_PREFIX + device_id


def get_revision(entry: Entry | None) -> int:
    return entry.revision if entry else ABSENT_REVISION


def read_format_version(key: str, value: bytes) -> int:
    return store_records.decode_record(key, value, RecordHeader).format_version


def decode_record(key: str, value: bytes, record_type: type[RecordT]) -> RecordT:
    format_version = read_format_version(key, value)
    max_version = FORMAT_VERSION if record_type is Account else 1
    if not 1 <= format_version <= max_version:
        raise DpsplitError(
            f"the store's record {key} has format_version {format_version}; this release reads up to {max_version}"
        )
    if record_type is Account and format_version < FORMAT_VERSION:
        return cast(RecordT, freeze_account(store_records.decode_record(key, value, EarlierAccount)))
    return store_records.decode_record(key, value, record_type)


def decode_account(device_id: str, entry: Entry) -> Account:
    return decode_record(get_account_key(device_id), entry.value, Account)


def decode_entries(entries: Mapping[str, Entry]) -> list[Account]:
    return [decode_record(key, entry.value, Account) for key, entry in entries.items()]


async def iterate_accounts(store: Store) -> AsyncIterator[list[Account]]:
    async for entries in store_records.iterate_current_pages(store, ACCOUNT_PREFIX):
        yield decode_entries(entries)


async def read_accounts(store: Store) -> dict[str, Account]:
    return {account.device_id: account async for accounts in iterate_accounts(store) for account in accounts}


async def read_account_entries(store: Store, device_ids: Sequence[str]) -> dict[str, Entry | None]:
    entries = await store_records.read_entries(store, list(map(get_account_key, device_ids)))
    return dict(zip(device_ids, entries, strict=True))


async def sample_training_budgets(
    store: Store, device_ids: Collection[str], *, min_budget: int, payer_count: int
) -> dict[str, int]:
    """Return the remaining training budgets of random `device_ids`, in the order of those. A revoked device has 0.

    The sample grows until at least `payer_count` devices have `min_budget`, or until it holds them all.
    """
    shuffled_ids = random.sample(list(device_ids), len(device_ids))
    budgets: dict[str, int] = {}
    for start in range(0, len(shuffled_ids), READ_CHUNK_SIZE):
        entries = await read_account_entries(store, shuffled_ids[start : start + READ_CHUNK_SIZE])
        for device_id, entry in entries.items():
            account = decode_account(device_id, entry) if entry else None
            budgets[device_id] = account.remaining_training_budget if account and not account.is_revoked else 0
            payer_count -= budgets[device_id] >= min_budget
        if payer_count <= 0:
            break
    return {device_id: budgets[device_id] for device_id in device_ids if device_id in budgets}


class StoredVersions(NamedTuple):
    required_version: int  # the highest that a device can hold, or 0 if none is committed
    restore_version: int  # the first version after the latest restore, or 0
    serving_version: int  # which a new run must hold before its first release


async def read_versions(store: Store) -> StoredVersions:
    (latest_version, _), (min_version, _), (serving, _) = await asyncio.gather(
        store_records.read_latest_entry(store),
        store_records.read_record(store, MIN_VERSION_KEY, int),
        store_records.read_serving_entry(store),
    )
    serving_version = max(serving.version, min_version or 0)
    return StoredVersions(max(latest_version, min_version or 0), min_version or 0, serving_version)


class _RoundHeader(msgspec.Struct):
    round_number: int


async def read_round_number(store: Store) -> int:
    """Return the number of the latest round that a coordinator has opened, or 0."""
    header, _ = await store_records.read_record(store, ROUND_KEY, _RoundHeader)
    return header.round_number if header else 0
