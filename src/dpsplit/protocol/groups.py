"""The settings of groups of cameras, and the table in which the fleet statement carries them to the servers.

An operator resolves each rule's labels into cameras before it signs, so no server needs the labels. The table has the
sorted 64-bit keys of those cameras' names, and for each kind of setting a column with the number of the camera's rule.
"""

import bisect
import enum
import hashlib
from collections.abc import Iterable, Mapping
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.approval import Approval
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.messages import ServingVersion

MAX_RULE_COUNT = 255  # a rule's number is a byte, and 0 stands for none
MAX_TABLE_BYTES = 5 * 2**20  # 11 bytes per camera; the whole statement must fit into one store transaction
_KEY_BYTES = 8

DeviceKeys = NDArray[np.uint64]
Selector = tuple[tuple[str, tuple[str, ...]], ...]  # each label's key with its accepted values, both sorted


class SettingKind(enum.StrEnum):
    EDGE = "edge"
    PAUSE = "pause"
    VERSION = "version"


class Rule(Struct, frozen=True, omit_defaults=True):
    """One setting for the cameras of `selector`. An empty selector stands for all cameras."""

    selector: Selector
    kind: SettingKind
    set_at_s: float
    home_edge: str = ""
    model: ServingVersion | None = None
    percent: float = 100.0  # of the selected cameras, which have `model`


class GroupSettings(NamedTuple):
    home_edge: str = ""
    is_paused: bool = False
    version: int = 0  # 0 if the camera follows the serving version


NO_SETTINGS = GroupSettings()


class _EncodedTable(Struct, frozen=True):
    rules: tuple[Rule, ...] = ()
    keys: bytes = b""
    columns: tuple[bytes, bytes, bytes] = (b"", b"", b"")  # in the order of `SettingKind`
    format_version: Literal[1] = 1


def compute_device_key(device_id: str) -> int:
    return int.from_bytes(hashlib.blake2b(device_id.encode(), digest_size=_KEY_BYTES).digest())


def compute_device_keys(device_ids: Iterable[str]) -> DeviceKeys:
    return np.fromiter(map(compute_device_key, device_ids), np.uint64)


def read_serial(model: ServingVersion) -> int:
    """Return the unverified serial number of the approval, or 0 for an installed model."""
    return decode_message(model.approval.body, Approval).serial if model.approval else 0


def encode_table(members_by_rule: Mapping[Rule, DeviceKeys]) -> bytes:
    """Of several rules of one kind that have a camera, the last one applies."""
    if not members_by_rule:
        return b""
    if len(members_by_rule) > MAX_RULE_COUNT:
        raise InvalidInputError(f"groups can have {MAX_RULE_COUNT} settings in all, got {len(members_by_rule)}")
    keys = np.unique(np.concatenate(list(members_by_rule.values())))
    columns = {kind: np.zeros(len(keys), np.uint8) for kind in SettingKind}
    for number, (rule, members) in enumerate(members_by_rule.items(), start=1):
        columns[rule.kind][keys.searchsorted(members)] = number
    edges, pauses, versions = (column.tobytes() for column in columns.values())
    content = encode_message(
        _EncodedTable(tuple(members_by_rule), keys.astype("<u8").tobytes(), (edges, pauses, versions))
    )
    if len(content) > MAX_TABLE_BYTES:
        raise InvalidInputError(
            f"the settings of {len(keys):,} cameras take {len(content):,} bytes; the limit is {MAX_TABLE_BYTES:,}"
        )
    return content


class GroupTable:
    """An immutable view of a result of `encode_table`. Decoding it does no work per camera."""

    def __init__(self, content: bytes = b"") -> None:
        table = decode_message(content, _EncodedTable) if content else _EncodedTable()
        self.content = content
        self.rules = table.rules
        self.models = {rule.model.version: rule.model for rule in table.rules if rule.model}
        self.serials = {version: read_serial(model) for version, model in self.models.items()}
        self._keys = np.frombuffer(table.keys, "<u8").astype(np.uint64)
        self._key_view = self._keys.data  # `bisect` takes a fifth of the time of a call to NumPy
        self._columns = dict(zip(SettingKind, table.columns, strict=True))
        self._home_edges = ["", *(rule.home_edge for rule in table.rules)]
        self._versions = [0, *(rule.model.version if rule.model else 0 for rule in table.rules)]

    @property
    def has_pause(self) -> bool:
        return any(rule.kind is SettingKind.PAUSE for rule in self.rules)

    def find_settings(self, device_id: str) -> GroupSettings:
        if not self.rules:
            return NO_SETTINGS
        key = compute_device_key(device_id)
        index = bisect.bisect_left(self._key_view, key)
        if index == len(self._key_view) or self._key_view[index] != key:
            return NO_SETTINGS
        edges, pauses, versions = self._columns.values()
        return GroupSettings(self._home_edges[edges[index]], pauses[index] > 0, self._versions[versions[index]])

    def count_devices(self) -> dict[str, int]:
        """Return how many cameras have each kind of setting."""
        return {kind.value: len(column) - column.count(0) for kind, column in self._columns.items()}

    def list_members(self) -> dict[Rule, DeviceKeys]:
        """Return the sorted keys of the cameras to which each rule applies."""
        return {
            rule: self._keys[np.frombuffer(self._columns[rule.kind], np.uint8) == number]
            for number, rule in enumerate(self.rules, start=1)
        }
