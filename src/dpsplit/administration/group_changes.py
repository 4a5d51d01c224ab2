"""An operator's changes to the groups' settings. Each one signs a fleet statement with a new table.

A home edge and a pause follow the labels, so every change of rules or labels resolves them again. A version stays with
the cameras that got it, because a camera that left its group could otherwise be assigned an earlier version.
"""

import asyncio
import collections
import functools
import logging
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from dpsplit.accountant.records import ACCOUNT_PREFIX
from dpsplit.administration.operator_client import OperatorClient
from dpsplit.common.errors import InvalidInputError
from dpsplit.counts.clients.label_client import LabelTable, decode_table, parse_selector
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.protocol.groups import (
    DeviceKeys,
    GroupTable,
    Rule,
    Selector,
    SettingKind,
    compute_device_keys,
    encode_table,
)
from dpsplit.store.label_records import EMPTY_SNAPSHOT, read_label_snapshot
from dpsplit.store.records import iterate_current_pages
from dpsplit.transport.rpc_client import retry_unavailable

SET_ACTION = "set_group"
REMOVE_ACTION = "remove_group"
UPDATE_ACTION = "update_groups"  # after a change of labels

Members = dict[Rule, DeviceKeys]

_logger = logging.getLogger(__name__)


def build_selector(conditions: list[str]) -> Selector:
    """Return the selector of `conditions`, each of the form KEY=VALUE, whatever their order."""
    selector = parse_selector(conditions)
    for key, values in selector.items():
        if "" in values:
            raise InvalidInputError(f"--label {key}= has no value; a group has the cameras with a label's value")
    return tuple((key, tuple(sorted(values))) for key, values in sorted(selector.items()))


def describe_selector(selector: Selector) -> str:
    return ", ".join(f"{key}={value}" for key, values in selector for value in values) or "all cameras"


def describe_setting(rule: Rule) -> str:
    if rule.model:
        return f"version {rule.model.version}" + (f" on {rule.percent:g}%" if rule.percent < 100 else "")
    return f"home edge {rule.home_edge}" if rule.kind is SettingKind.EDGE else "paused"


class LabelIndex:
    """Selects cameras by their labels, with one pass over the fleet for each key, however many rules use it."""

    def __init__(self, table: LabelTable) -> None:
        self.table = table
        self._device_ids = list(table.labels_by_device)
        self._rows_by_key: dict[str, dict[str, list[int]]] = {}

    @functools.cached_property
    def _keys(self) -> DeviceKeys:
        return compute_device_keys(self._device_ids)

    def check_selector(self, selector: Selector) -> None:
        """Raise InvalidInputError if `selector` has a misspelling, or selects no camera."""
        self.table.select_devices({key: set(values) for key, values in selector}, ())
        if selector and not len(self._select_rows(selector)):
            raise InvalidInputError(f"no camera has all of the labels {describe_selector(selector)}")

    def select_keys(self, selector: Selector) -> DeviceKeys:
        return self._keys[self._select_rows(selector)]

    def select_devices(self, selector: Selector) -> list[str]:
        return [self._device_ids[row] for row in self._select_rows(selector).tolist()]

    def _select_rows(self, selector: Selector) -> NDArray[np.intp]:
        is_selected = np.ones(len(self._device_ids), np.bool_)
        for key, values in selector:
            if key not in self._rows_by_key:
                self._rows_by_key[key] = collections.defaultdict(list)
                for row, labels in enumerate(self.table.labels_by_device.values()):
                    self._rows_by_key[key][labels.get(key, "")].append(row)
            has_value = np.zeros_like(is_selected)
            for value in values:
                has_value[self._rows_by_key[key][value]] = True
            is_selected &= has_value
        return is_selected.nonzero()[0]


class GroupEditor:
    def __init__(self, client: OperatorClient, reason: str = "") -> None:
        self.client = client
        self._reason = reason
        self._snapshot = EMPTY_SNAPSHOT
        self.labels = LabelIndex(LabelTable({}))

    @property
    def table(self) -> GroupTable:
        return self.client.runtime.fleet.groups

    async def read_state(self) -> None:
        """Bring `table` and `labels` up to date."""
        await self.client.read_statement()
        await self._read_labels()

    def find_rule(self, selector: Selector, kind: SettingKind) -> Rule | None:
        return next((rule for rule in self.table.rules if (rule.selector, rule.kind) == (selector, kind)), None)

    async def list_devices(self, selector: Selector) -> list[str]:
        """Return the cameras that `selector` selects now. An empty one selects every enrolled camera."""
        if selector:
            return self.labels.select_devices(selector)

        async def scan_accounts() -> list[str]:
            pages = iterate_current_pages(self.client.store, ACCOUNT_PREFIX)
            return [key.removeprefix(ACCOUNT_PREFIX) async for entries in pages for key in entries]

        return await retry_unavailable(scan_accounts)

    async def set_rules(self, rules: Members, check_members: Callable[[Members], None] = lambda _: None) -> None:
        """Replace the rules of the same selector and kind. Only the keys of a version's rule are used."""

        def add_rules(members: Members) -> Members:
            check_members(members)
            replaced = {(rule.selector, rule.kind) for rule in rules}
            return {rule: keys for rule, keys in members.items() if (rule.selector, rule.kind) not in replaced} | rules

        await self._commit_change(self._build_action(SET_ACTION, list(rules)), add_rules)

    async def remove_rules(self, rules: list[Rule]) -> None:
        """A rule that another command has replaced meanwhile stays."""
        await self._commit_change(
            self._build_action(REMOVE_ACTION, rules),
            lambda members: {rule: keys for rule, keys in members.items() if rule not in rules},
        )

    async def follow_labels(self) -> None:
        """Sign a new table if the labels select other cameras than those of the present one."""
        await self.client.read_statement()
        if any(rule.kind is not SettingKind.VERSION for rule in self.table.rules):
            await self._read_labels()
            if self.is_outdated():
                await self._commit_change(self._build_action(UPDATE_ACTION, []), lambda members: members)

    def is_outdated(self) -> bool:
        return self._encode_members(self.table.list_members()) != self.table.content

    def _build_action(self, name: str, rules: list[Rule]) -> OperatorAction:
        action = self.client.build_action(name, self._reason)
        if rules:
            action.changes["group"] = {
                "labels": describe_selector(rules[0].selector),
                "setting": " and ".join(map(describe_setting, rules)),
            }
        return action

    async def _read_labels(self) -> bool:
        """Return whether the labels have changed."""
        snapshot = await retry_unavailable(lambda: read_label_snapshot(self.client.store, self._snapshot))
        if snapshot.version == self._snapshot.version:
            return False
        self.labels = LabelIndex(await asyncio.to_thread(decode_table, snapshot.contents or []))
        self._snapshot = snapshot
        return True

    def _encode_members(self, members: Members) -> bytes:
        return encode_table(
            {rule: keys if rule.model else self.labels.select_keys(rule.selector) for rule, keys in members.items()}
        )

    async def _commit_change(self, action: OperatorAction, change_members: Callable[[Members], Members]) -> None:
        """A change of labels reads the statement after its write, and this reads the labels after its own.

        So of two concurrent commands, at least one sees the other's change.
        """
        await self._read_labels()
        previous_table = self.table
        await self.client.change_statement(
            action,
            change_groups=lambda table: self._encode_members(change_members(table.list_members())),
            is_forced=True,
        )
        if resumed_count := _count_resumed_devices(previous_table, self.table):
            _logger.warning("cameras that are no longer paused, because their labels have changed: %d", resumed_count)
        if await self._read_labels():
            await self.follow_labels()


def add_pauses(contents: list[bytes], table: GroupTable) -> bytes:
    """Return `table` with every pause of the tables in `contents`, whose order is unknown after a fork."""
    members = table.list_members()
    pauses = {rule.selector: rule for rule in members if rule.kind is SettingKind.PAUSE}
    for content in contents:
        for rule, keys in GroupTable(content).list_members().items():
            if rule.kind is SettingKind.PAUSE:
                merged_rule = pauses.setdefault(rule.selector, rule)
                members[merged_rule] = np.union1d(members.get(merged_rule, keys), keys)
    return encode_table(members)


def _list_paused_keys(members: Members) -> DeviceKeys:
    paused = [keys for rule, keys in members.items() if rule.kind is SettingKind.PAUSE]
    return np.concatenate([np.zeros(0, np.uint64), *paused])


def _count_resumed_devices(previous: GroupTable, current: GroupTable) -> int:
    """Return how many cameras have left a pause whose rule remains."""
    selectors = {rule.selector for rule in current.rules if rule.kind is SettingKind.PAUSE}
    earlier_members = {rule: keys for rule, keys in previous.list_members().items() if rule.selector in selectors}
    return len(np.setdiff1d(_list_paused_keys(earlier_members), _list_paused_keys(current.list_members())))
