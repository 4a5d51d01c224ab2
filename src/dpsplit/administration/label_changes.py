"""An operator's changes to labels. Like every change, each is logged, and a restore repeats it."""

import asyncio
import collections
import secrets
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from dpsplit.accountant.records import get_revision
from dpsplit.administration.group_changes import GroupEditor
from dpsplit.administration.operator_client import OperatorClient, build_log_put
from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol import labels
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.protocol.labels import LabelBucket, Labels
from dpsplit.store.backend import TARGET_BATCH_BYTES
from dpsplit.store.interface import MAX_TRANSACTION_KEY_COUNT, MAX_VALUE_BYTES, Entry, Transaction
from dpsplit.store.label_records import LABEL_ACTION, LABEL_VERSION_KEY, get_bucket_key
from dpsplit.store.records import decode_record, encode_record
from dpsplit.transport.rpc_client import retry_unavailable

# The log entry, `COMPLETE_KEY` and `LABEL_VERSION_KEY` take one key each.
_BATCH_BUCKET_COUNT = MAX_TRANSACTION_KEY_COUNT - 3


class _BucketWrite(NamedTuple):
    key: str
    expected_revision: int
    value: bytes
    changed_ids: list[str]
    new_ids: list[str]  # those of `changed_ids` that had no label


async def set_labels(client: OperatorClient, changes: Mapping[str, Labels], *, reason: str = "") -> list[str]:
    """Set the labels in `changes`, remove those with an empty value, and return the devices that changed.

    Every device is validated before the first write. An interrupted call is completed by repeating it.
    """
    action = client.build_action(LABEL_ACTION, reason)
    changes_by_key = _split_buckets(changes)
    writes = await _plan_writes(client, changes_by_key)
    await client.check_enrolled({device_id for write in writes for device_id in write.new_ids})
    changed_ids = sorted(device_id for write in writes for device_id in write.changed_ids)
    while writes:
        conflicting_keys = []
        for batch in _split_batches(writes):
            if not await client.commit_change(_build_transaction(batch, action)):
                conflicting_keys += [write.key for write in batch]
        writes = await _plan_writes(client, {key: changes_by_key[key] for key in conflicting_keys})
    await GroupEditor(client, reason).follow_labels()
    return changed_ids


async def check_label_changes(client: OperatorClient, changes: Mapping[str, Labels]) -> None:
    """Raise InvalidInputError if `changes` would exceed a limit. The devices need not be enrolled yet."""
    await _plan_writes(client, _split_buckets(changes))


def _split_buckets(changes: Mapping[str, Labels]) -> dict[str, dict[str, Labels]]:
    changes_by_index = collections.defaultdict[int, dict[str, Labels]](dict)
    for device_id, device_changes in changes.items():
        changes_by_index[labels.get_bucket_index(device_id)][device_id] = device_changes
    return {get_bucket_key(index): changes_by_index[index] for index in sorted(changes_by_index)}


async def _plan_writes(client: OperatorClient, changes_by_key: Mapping[str, dict[str, Labels]]) -> list[_BucketWrite]:
    entries = await retry_unavailable(lambda: asyncio.gather(*map(client.store.get_entry, changes_by_key)))

    def build_writes() -> list[_BucketWrite]:
        writes = map(_build_write, changes_by_key, entries, changes_by_key.values())
        return [write for write in writes if write.changed_ids]

    return await asyncio.to_thread(build_writes)


def _build_write(key: str, entry: Entry | None, changes: Mapping[str, Labels]) -> _BucketWrite:
    bucket = decode_record(key, entry.value, LabelBucket) if entry else LabelBucket(0, labels.compress_labels({}))
    labels_by_device = labels.decompress_labels(bucket.content)
    changed_ids = []
    new_ids = []
    for device_id, device_changes in changes.items():
        old_labels = labels_by_device.pop(device_id, {})
        new_labels = {name: value for name, value in (old_labels | device_changes).items() if value}
        if new_labels:
            labels_by_device[device_id] = new_labels
        if new_labels != old_labels:
            labels.check_labels(device_id, new_labels)
            changed_ids.append(device_id)
            if not old_labels:
                new_ids.append(device_id)
    value = encode_record(LabelBucket(bucket.version + 1, labels.compress_labels(labels_by_device)))
    if len(value) > MAX_VALUE_BYTES:
        raise InvalidInputError(
            f"the labels of {len(labels_by_device):,} cameras that share a record would take {len(value):,} bytes "
            f"compressed; the limit is {MAX_VALUE_BYTES:,}, so remove long labels"
        )
    return _BucketWrite(key, get_revision(entry), value, changed_ids, new_ids)


def _split_batches(writes: list[_BucketWrite]) -> Iterator[list[_BucketWrite]]:
    batch: list[_BucketWrite] = []
    for write in writes:
        if len(batch) == _BATCH_BUCKET_COUNT or sum(len(item.value) for item in batch) >= TARGET_BATCH_BYTES:
            yield batch
            batch = []
        batch.append(write)
    yield batch


def _build_transaction(writes: list[_BucketWrite], action: OperatorAction) -> Transaction:
    """The log names one device of each transaction, since a whole fleet's names would be larger than its labels."""
    changed_ids = [device_id for write in writes for device_id in write.changed_ids]
    logged_action = replace(action, changes={min(changed_ids): {"further_devices": len(changed_ids) - 1}})
    puts = {write.key: write.value for write in writes} | {LABEL_VERSION_KEY: secrets.token_bytes(16)}
    return Transaction({write.key: write.expected_revision for write in writes}, puts | build_log_put(logged_action))
