"""Keeps an operator's model imports and rollbacks in the change log, so that they outlast a restore."""

from collections.abc import Iterable

from dpsplit.accountant import records
from dpsplit.administration.change_log import Change, append_change
from dpsplit.administration.operator_client import OperatorClient
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.protocol.approval import Approval
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.messages import ServingVersion
from dpsplit.rounds.coordinator.registry import BLOB_PREFIX, VERSION_PREFIX, VersionRecord
from dpsplit.store.blobs import get_blob_prefix
from dpsplit.store.interface import LATEST_VERSION_KEY, SERVING_VERSION_KEY, Store
from dpsplit.store.records import build_key, decode_record, read_latest_entry, read_serving_entry
from dpsplit.transport.rpc_client import retry_unavailable


async def log_model_change(client: OperatorClient, version: int) -> None:
    """Copy `version` to the change log: its weights, then its record, its approval and the coordinator's log entry."""

    async def read_values(prefix: str) -> dict[str, bytes]:
        entries = await retry_unavailable(lambda: client.store.scan_prefix(prefix))
        return {key: entry.value for key, entry in entries.items()}

    puts = await read_values(record_key := build_key(VERSION_PREFIX, version))
    record = decode_record(record_key, puts[record_key], VersionRecord)
    for number, digest in (
        (version, record.statement.digest),
        (record.manifest_version, record.statement.manifest_digest),
    ):
        for key, chunk in (await read_values(get_blob_prefix(build_key(BLOB_PREFIX, number), digest))).items():
            append_change(client.runtime, {key: chunk})
    serving, _ = await retry_unavailable(lambda: read_serving_entry(client.store))
    if serving.version == version:
        puts[SERVING_VERSION_KEY] = encode_message(serving)
    for key, value in (await read_values(records.MODEL_ACTION_PREFIX)).items():
        if records.decode_record(key, value, OperatorAction).changes["model"]["version"] == version:
            append_change(client.runtime, puts | {key: value})
            client.confirm_change(key)
            return
    append_change(client.runtime, puts)  # a round has committed it, and a group is about to get it


async def log_serving_version(client: OperatorClient) -> None:
    """Copy the serving version's approval to the change log. A restore repeats it if it has that version."""
    serving, _ = await retry_unavailable(lambda: read_serving_entry(client.store))
    append_change(client.runtime, {SERVING_VERSION_KEY: encode_message(serving)})


async def merge_model_changes(store: Store, changes: Iterable[Change]) -> dict[str, bytes]:
    """Return the writes that add the logged versions to `store`. The latest and the serving version only increase."""
    (latest_version, _), (serving, _) = await read_latest_entry(store), await read_serving_entry(store)
    values, logged_servings = {}, []
    for key, value in (item for change in changes for item in change.puts.items()):
        if key == SERVING_VERSION_KEY:
            logged_servings.append(decode_record(key, value, ServingVersion))
        elif key.startswith((BLOB_PREFIX, VERSION_PREFIX)) and not await store.get_entry(key):
            values[key] = value
            if key.startswith(VERSION_PREFIX):
                record = decode_record(key, value, VersionRecord)
                if record.statement.version > latest_version:
                    values[LATEST_VERSION_KEY] = encode_message(record.signed_statement)
                    latest_version = record.statement.version
    for logged in sorted(logged_servings, key=_get_approval_order, reverse=True):
        if _get_approval_order(logged) <= _get_approval_order(serving):
            break
        if (key := build_key(VERSION_PREFIX, logged.version)) in values or await store.get_entry(key):
            return values | {SERVING_VERSION_KEY: encode_message(logged)}
    return values


def _get_approval_order(serving: ServingVersion) -> tuple[int, int]:
    serial = decode_record(SERVING_VERSION_KEY, serving.approval.body, Approval).serial if serving.approval else 0
    return serving.version, serial
