"""What operators set for each camera, and the log of their changes. The store holds both, for every feed service."""

import asyncio
import contextlib
import itertools
import secrets
from collections.abc import Mapping, Sequence
from typing import Any, Literal

import msgspec
from msgspec import Struct

from dpsplit.common.errors import ConflictError, DpsplitError
from dpsplit.common.tasks import run_concurrently
from dpsplit.protocol.account_messages import OperatorAction, check_reason
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.control_room_messages import AlertKind, ChangeRequest
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition
from dpsplit.store.interface import ABSENT_REVISION, MAX_VALUE_BYTES, Entry, Store, Transaction
from dpsplit.store.records import decode_record, encode_record, read_entries, read_record, verify_checksum

CAMERA_PREFIX = "feed/cameras/"
ACTION_PREFIX = "feed/actions/"
LAYOUT_ACTION = "set_lines_and_zones"
# Each change rewrites the next of its partition's keys, which services poll. A single key would serialise the changes.
CHANGE_PREFIX, _CHANGE_KEY_COUNT = "feed/changes/", 64
_MAX_HISTORY_DEVICE_COUNT = 64  # per key
_TRANSACTION_CAMERA_COUNT = 16  # the largest layouts then fit one entry of the log
_CONCURRENT_TRANSACTION_COUNT = 8

_key_indexes = itertools.count(secrets.randbelow(_CHANGE_KEY_COUNT))


class CameraSetup(Struct):
    layout: CameraLayout = CameraLayout()
    acknowledged_at_s: dict[AlertKind, float] = {}  # an alert that began by then is hidden
    changed_at_s: float = 0.0  # it rises with each change, whatever the clock does
    format_version: Literal[1] = 1
    moved_at_s: float = 0.0  # when the camera last began to report the state `moved`


class _Change(Struct, array_like=True):
    token: bytes
    device_ids: list[str]


class _History(Struct):
    """The value of a key of CHANGE_PREFIX."""

    changes: list[_Change]  # its latest, oldest first


def _get_change_prefix(partition: Partition) -> str:
    """The bits of the index follow, lowest first, so the keys of a partition's parts have its prefix too."""
    return CHANGE_PREFIX + "".join(str(partition.index >> bit & 1) for bit in range(partition.count.bit_length() - 1))


async def read_change_entries(store: Store, partition: Partition) -> dict[str, Entry]:
    """Return the keys of CHANGE_PREFIX that the services of any overlapping partition write."""
    prefix = _get_change_prefix(partition)
    prefixes = [prefix, *(f"{prefix[:length]}-" for length in range(len(CHANGE_PREFIX), len(prefix)))]
    return {
        key: entry for part in await asyncio.gather(*map(store.scan_prefix, prefixes)) for key, entry in part.items()
    }


def find_changed_devices(old_entries: Mapping[str, Entry], new_entries: Mapping[str, Entry]) -> set[str] | None:
    """Return the devices that have changed between two reads of CHANGE_PREFIX, or None if any may have."""
    if old_entries.keys() - new_entries.keys():
        return None
    device_ids = set()
    for key, entry in new_entries.items():
        if entry != old_entries.get(key):
            old_changes, changes = _decode_changes(key, old_entries.get(key)), _decode_changes(key, entry)
            tokens = [change.token for change in changes[:-1]]
            if not old_changes or old_changes[-1].token not in tokens:  # as after a restore
                return None
            for change in changes[tokens.index(old_changes[-1].token) + 1 :]:
                device_ids.update(change.device_ids)
    return device_ids


def _decode_changes(key: str, entry: Entry | None) -> list[_Change]:
    """An absent key has the first change of every history. A value of an earlier release is a token."""
    if entry is None:
        return [_Change(b"", [])]
    try:
        return decode_record(key, entry.value, _History).changes
    except DpsplitError:
        return [_Change(entry.value, [])]


async def _commit_change(store: Store, partition: Partition, revisions: dict[str, int], puts: dict[str, bytes]) -> bool:
    """Return False if a key of `revisions` has changed, or another change has taken the same key of CHANGE_PREFIX."""
    key = f"{_get_change_prefix(partition)}-{next(_key_indexes) % _CHANGE_KEY_COUNT}"
    entry = await store.get_entry(key)
    device_ids = [item.removeprefix(CAMERA_PREFIX) for item in puts if item.startswith(CAMERA_PREFIX)]
    changes = [*_decode_changes(key, entry), _Change(secrets.token_bytes(8), device_ids)]
    while sum(max(1, len(change.device_ids)) for change in changes[1:]) > _MAX_HISTORY_DEVICE_COUNT:
        del changes[0]
    changes[0].device_ids = []  # a reader that can use the history has applied this change
    revisions = revisions | {key: entry.revision if entry else ABSENT_REVISION}
    return (
        await store.commit_transaction(Transaction(revisions, puts | {key: encode_record(_History(changes))}))
        is not None
    )


def build_time_key(time_s: float) -> str:
    return f"{ACTION_PREFIX}{time_s:018.6f}"


def build_action_key(action: OperatorAction, index: int = 0) -> str:
    return f"{build_time_key(action.time_s)}-{action.action_id}-{index:06d}"


def build_action_put(operator: str, name: str, reason: str, changes: dict[str, Any], now_s: float) -> dict[str, bytes]:
    action = OperatorAction(
        action_id=secrets.token_hex(8), time_s=now_s, operator=operator, action=name, reason=reason, changes=changes
    )
    return {build_action_key(action): encode_record(action)}


async def list_actions(store: Store) -> list[OperatorAction]:
    """Return the log in time order, with the entries of one request merged."""
    actions: dict[tuple[float, str, str], OperatorAction] = {}
    for key, entry in (await store.scan_prefix(ACTION_PREFIX)).items():
        action = decode_record(key, entry.value, OperatorAction)
        actions.setdefault((action.time_s, action.operator, action.action), action).changes.update(action.changes)
    return list(actions.values())


async def read_revisions(store: Store, device_ids: Sequence[str]) -> dict[str, int]:
    """Return the store's revision of each device's setup."""
    entries = await read_entries(store, [CAMERA_PREFIX + device_id for device_id in device_ids])
    return {name: entry.revision if entry else ABSENT_REVISION for name, entry in zip(device_ids, entries, strict=True)}


async def record_move(store: Store, device_id: str, moved_at_s: float, partition: Partition) -> bool:
    """Set `moved_at_s` in the device's setup. Return False if a concurrent change prevented that."""
    setup, revision = await read_record(store, key := CAMERA_PREFIX + device_id, CameraSetup)
    content = encode_record(msgspec.structs.replace(setup or CameraSetup(), moved_at_s=moved_at_s))
    return await _commit_change(store, partition, {key: revision}, {key: content})


async def change_cameras(
    store: Store,
    operator: str,
    request: ChangeRequest,
    alerts: Mapping[str, Sequence[AlertKind]],
    now_s: float,
    partition: Partition = ALL_CAMERAS,
) -> list[str]:
    """Set the layouts of `request`, acknowledge `alerts`, log both, and return the devices that changed."""
    check_reason(request.reason)

    async def change_group(device_ids: list[str]) -> set[str]:
        keys = [CAMERA_PREFIX + device_id for device_id in device_ids]
        records = await asyncio.gather(*(read_record(store, key, CameraSetup) for key in keys))
        puts, layout_changes, alert_changes = {}, {}, {}
        for device_id, key, (setup, revision) in zip(device_ids, keys, records, strict=True):
            setup = setup or CameraSetup()
            is_stale = request.expected_revisions.get(device_id, revision) != revision
            if (layout := request.layouts.get(device_id, setup.layout)) != setup.layout:
                if request.expected_layouts.get(device_id, setup.layout) != setup.layout:
                    raise ConflictError(
                        f"another operator has changed the lines and zones of {device_id}; load them again"
                    )
                layout_changes[device_id] = _describe_layout(layout)
            if kinds := alerts.get(device_id, ()):
                alert_changes[device_id] = {"alerts": ", ".join(kinds)}
            if kinds or device_id in layout_changes:
                if is_stale:
                    raise ConflictError(f"another request has changed {device_id} meanwhile; repeat the change")
                times_s = setup.acknowledged_at_s | dict.fromkeys(kinds, now_s)
                changed_at_s = max(now_s, setup.changed_at_s + 0.001)
                puts[key] = encode_record(CameraSetup(layout, times_s, changed_at_s, moved_at_s=setup.moved_at_s))
            elif device_id in request.layouts and not is_stale:
                puts[key] = encode_record(setup)  # the new revision invalidates earlier requests that are in transit
        for name, changes in ((LAYOUT_ACTION, layout_changes), ("acknowledge_alerts", alert_changes)):
            if changes:
                puts |= build_action_put(operator, name, request.reason, changes, now_s)
        revisions = {key: revision for key, (_, revision) in zip(keys, records, strict=True)}
        if puts and not await _commit_change(store, partition, revisions, puts):
            return await change_group(device_ids)
        return layout_changes.keys() | alert_changes.keys()

    device_ids, size = sorted(request.layouts.keys() | alerts.keys()), _TRANSACTION_CAMERA_COUNT
    groups = [device_ids[start : start + size] for start in range(0, len(device_ids), size)]
    changed_ids: set[str] = set()

    async def change_groups() -> None:
        while groups:
            changed_ids.update(await change_group(groups.pop()))

    await run_concurrently(*(change_groups() for _ in range(_CONCURRENT_TRANSACTION_COUNT)))
    return sorted(changed_ids)


def _describe_layout(layout: CameraLayout) -> dict[str, str]:
    return {
        "lines": "; ".join(line.name for line in layout.lines) or "none",
        "zones": "; ".join(zone.name for zone in layout.zones) or "none",
        "layout": msgspec.json.encode(layout).decode(),
    }


def _split_large_action(key: str, content: bytes) -> dict[str, bytes]:
    """Release 0.2 logged a request of any size as one entry. Return parts that fit the store, which readers merge."""
    if len(content) <= MAX_VALUE_BYTES or not key.startswith(ACTION_PREFIX):
        return {key: content}
    action, size = decode_record(key, content, OperatorAction), _TRANSACTION_CAMERA_COUNT
    changes = list(action.changes.items())
    return {
        f"{key}-{start:06d}": encode_record(
            msgspec.structs.replace(action, changes=dict(changes[start : start + size]))
        )
        for start in range(0, len(changes), size)
    }


async def restore_entries(
    store: Store,
    copies: Mapping[str, bytes],
    entries: Mapping[str, Entry],
    service_name: str,
    now_s: float,
    partition: Partition = ALL_CAMERAS,
) -> bool:
    """Write the `copies` that the store's `entries` lack or have in an older state. Return whether there were any."""
    copies = dict(part for key, content in copies.items() for part in _split_large_action(key, content).items())
    lost: dict[str, CameraSetup] = {}
    for key, content in copies.items():
        if not key.startswith(CAMERA_PREFIX):
            if key not in entries:
                with contextlib.suppress(DpsplitError):  # a damaged copy of a log entry would stop the store's backups
                    verify_checksum(key, content)
                    lost[key] = CameraSetup()
        elif (entry := entries.get(key)) is None or entry.value != content:
            setup = decode_record(key, content, CameraSetup)
            if entry is None or setup.changed_at_s > decode_record(key, entry.value, CameraSetup).changed_at_s:
                lost[key] = setup
    keys = sorted(lost)
    for start in range(0, len(keys), _TRANSACTION_CAMERA_COUNT):
        puts = {key: copies[key] for key in keys[start : start + _TRANSACTION_CAMERA_COUNT]}
        revisions = {key: entries[key].revision if key in entries else ABSENT_REVISION for key in puts}
        layouts = {key.removeprefix(CAMERA_PREFIX): lost[key].layout for key in puts if lost[key].changed_at_s}
        if changes := {device_id: _describe_layout(layout) for device_id, layout in layouts.items()}:
            puts |= build_action_put(service_name, "restore_lines_and_zones", "", changes, now_s)
        await _commit_change(store, partition, revisions, puts)
    return bool(lost)
