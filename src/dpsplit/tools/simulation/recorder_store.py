"""Reduces a call of the store to what it shows about each key."""

import math
import random
import zlib
from collections.abc import Iterator

from dpsplit.accountant.ledger import Account
from dpsplit.accountant.records import ACCOUNT_PREFIX
from dpsplit.protocol.codec import decode_message
from dpsplit.store.backend import NEW_SNAPSHOT, NO_SNAPSHOT, Page
from dpsplit.store.interface import ABSENT_REVISION, Entry, Transaction
from dpsplit.store.remote_backend import COMMIT_TRANSACTIONS, GET_ENTRIES, SCAN_PAGE
from dpsplit.tools.simulation.recorded_events import KeyAccess, StoreAnswered

# Only the chunks of blobs are ever deleted, which resets a key's revision. Their readers verify a digest.
_BLOB_KEY_PART = "/blobs/"
_MAX_PAGE_ENTRY_COUNT = 16


def describe_store_call(method_name: str, request: bytes, response: bytes, started_at_s: float) -> StoreAnswered | None:
    """Return None for a call of another server, and for one that shows nothing about any key."""
    if method_name == GET_ENTRIES.name:
        keys = decode_message(request, GET_ENTRIES.request_type)
        entries = dict(zip(keys, decode_message(response, GET_ENTRIES.response_type), strict=True))
        accesses = [_describe_read(key, entry) for key, entry in entries.items()]
    elif method_name == COMMIT_TRANSACTIONS.name:
        transactions = decode_message(request, COMMIT_TRANSACTIONS.request_type)
        revisions = decode_message(response, COMMIT_TRANSACTIONS.response_type)
        accesses = [
            access
            for transaction, revision in zip(transactions, revisions, strict=True)
            if revision is not None
            for access in _describe_commit(transaction, revision)
        ]
    elif method_name == SCAN_PAGE.name:
        page = decode_message(response, Page).entries
        keys = random.sample(list(page), min(len(page), _MAX_PAGE_ENTRY_COUNT))
        accesses = [_describe_read(key, page[key]) for key in keys]
        if decode_message(request, SCAN_PAGE.request_type).snapshot_id not in (NEW_SNAPSHOT, NO_SNAPSHOT):
            started_at_s = -math.inf  # The snapshot is older than this call.
    else:
        return None
    accesses = [access for access in accesses if _BLOB_KEY_PART not in access.key]
    return StoreAnswered(started_at_s, accesses) if accesses else None


def _describe_read(key: str, entry: Entry | None) -> KeyAccess:
    return KeyAccess(key, entry.revision, zlib.crc32(entry.value)) if entry else KeyAccess(key, ABSENT_REVISION)


def _describe_commit(transaction: Transaction, revision: int) -> Iterator[KeyAccess]:
    for key in transaction.expected_revisions.keys() - transaction.puts.keys():
        yield KeyAccess(key, transaction.expected_revisions[key])
    for key, value in transaction.puts.items():
        counters = (0, 0, 0, 0)
        if key.startswith(ACCOUNT_PREFIX):
            account = decode_message(value, Account)
            counters = (account.feature_spend, account.training_spend, account.incarnation, account.last_round_number)
        yield KeyAccess(key, revision, zlib.crc32(value), True, transaction.expected_revisions.get(key, -1), counters)
