"""Decides whose change logs a restore needs, and which of their changes it repeats."""

from collections import defaultdict
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping, Sequence, Set
from pathlib import Path

from msgspec.structs import replace

from dpsplit.accountant import records
from dpsplit.accountant.ledger import Account
from dpsplit.administration import group_changes
from dpsplit.administration.change_log import Change, read_changes
from dpsplit.configuration.deployment import Configuration
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.protocol.identity import Role
from dpsplit.rounds.coordinator.registry import VERSION_PREFIX, VersionRecord
from dpsplit.store.label_records import LABEL_ACTION
from dpsplit.store.records import decode_record
from dpsplit.store.statement_records import HEADER_KEY, decode_statement
from dpsplit.transport.credentials import KEY_FILE_NAME

RESTORE_ACTION = "restore"
# The largest assumed error between the clocks of the machines that ran `backup`, `restore` and an operator's command.
CLOCK_MARGIN_S = 60
_ACCOUNT_ACTIONS = ("enroll", "replace_board", "revoke", "open_budget", "raise_budget")
# These weaken a guarantee, move servers or replace labels, so they are repeated only if they are known to have
# committed. Any other action may have revoked a key or opened a budget that was then spent, which a restore must not
# forget.
_CONFIRMED_ONLY_ACTIONS = (
    *("raise_budget", "resume_offloading", "resume_rounds", "publish_servers"),
    *(LABEL_ACTION, group_changes.REMOVE_ACTION, group_changes.UPDATE_ACTION),
)


def decode_actions(
    values: Mapping[str, bytes], prefixes: str | tuple[str, ...] = records.ACTION_PREFIX
) -> dict[str, OperatorAction]:
    return {key: records.decode_record(key, values[key], OperatorAction) for key in values if key.startswith(prefixes)}


def read_lost_changes(path: Path, lost_keys: Container[str], is_recent: Callable[[float], bool]) -> Iterator[Change]:
    """Yield the changes of a log that are recent or, whatever the clocks say, belong to a log entry of `lost_keys`."""
    group = []  # a model's weights and its approval precede their log entry
    for change in read_changes(path):
        if change.puts or change.sent_model:
            group.append(change)
        if log_keys := [key for key in change.puts if key.startswith(records.LOG_PREFIXES)]:
            yield from (item for item in group if log_keys[0] in lost_keys or is_recent(item.time_s))
            group = []
    yield from (item for item in group if is_recent(item.time_s))


def _describe_unlogged_models(changes: Sequence[Change]) -> list[str]:
    names: dict[bytes, str] = {}
    for change in changes:
        names.update([change.sent_model] if change.sent_model else [])
        for key, value in change.puts.items():
            if key.startswith(VERSION_PREFIX):
                names.pop(decode_record(key, value, VersionRecord).statement.digest, None)
    return [
        f"commit_model of {name} was never confirmed, and is left out unless the backup has it"
        for name in names.values()
    ]


def _read_statement_number(values: Mapping[str, bytes]) -> int:
    signed = decode_statement(values) if HEADER_KEY in values else None
    return signed.decode_body().number if signed else 0


class _CommitEvidence:
    """Shows that an unconfirmed write has failed, because a committed one excludes it."""

    def __init__(
        self, values: Mapping[str, bytes], stored_actions: Iterable[OperatorAction], committed_changes: Sequence[Change]
    ) -> None:
        self._stored_number = _read_statement_number(values)
        self._committed_numbers = {_read_statement_number(change.puts) for change in committed_changes}
        self._stored_actions: dict[str, list[OperatorAction]] = defaultdict(list)
        for action in stored_actions:
            for device_id in action.changes if action.action in _ACCOUNT_ACTIONS else ():
                self._stored_actions[records.get_account_key(device_id)].append(action)
        self._logged_writes: dict[str, list[tuple[OperatorAction, bytes]]] = defaultdict(list)
        for change in committed_changes:
            for action in decode_actions(change.puts).values():
                for key in change.puts:
                    self._logged_writes[key].append((action, change.puts[key]))
        self._logged_actions = {
            (action.action, records.get_account_key(device_id))
            for change in committed_changes
            for action in decode_actions(change.puts).values()
            for device_id in action.changes
        }

    def has_statement_failed(self, change: Change) -> bool:
        """Each number goes to one statement, and a store with that number or a higher one has its log entry."""
        number = _read_statement_number(change.puts)
        return number > 0 and (number <= self._stored_number or number in self._committed_numbers)

    def has_write_failed(self, change: Change, action: OperatorAction, key: str) -> bool:
        """An account is enrolled and opened once. A store with a later write of it has every earlier log entry."""
        stored_actions = self._stored_actions.get(key, [])
        if action.action in ("enroll", "open_budget"):
            is_stored = any(item.action == action.action for item in stored_actions)
            return is_stored or (action.action, key) in self._logged_actions
        if action.action == "replace_board" and key.startswith(records.ACCOUNT_PREFIX):
            key_digest = records.decode_record(key, change.puts[key], Account).key_digest
            stored_actions = stored_actions + [  # a later write would have kept the new key, or replaced it
                item
                for item, value in self._logged_writes.get(key, ())
                if records.decode_record(key, value, Account).key_digest != key_digest
            ]
        return any(
            item.time_s > change.time_s + (0 if item.operator == action.operator else CLOCK_MARGIN_S)
            for item in stored_actions
        )


def select_changes(
    changes: Sequence[Change],
    committed_keys: Set[str],
    values: Mapping[str, bytes],
    stored_actions: Iterable[OperatorAction],
) -> tuple[list[Change], list[str]]:
    """Return the changes to repeat, and a description of each action that may or may not have committed.

    `values` and `stored_actions` are the backup's. `committed_keys` has its log entries and the confirmed ones.
    """
    committed_changes = [change for change in changes if not committed_keys.isdisjoint(change.puts)]
    evidence = _CommitEvidence(values, stored_actions, committed_changes)
    selected_changes, descriptions = [], {}
    for change in changes:
        puts = change.puts
        for log_key, action in decode_actions(puts).items():
            if log_key in committed_keys:
                continue
            puts = {key: value for key, value in puts.items() if not evidence.has_write_failed(change, action, key)}
            if len(puts) == 1 < len(change.puts) or evidence.has_statement_failed(change):
                puts = {}
                continue
            if not change.awaits_confirmation:
                continue
            outcome = "is applied"
            if action.action in _CONFIRMED_ONLY_ACTIONS:
                puts, outcome = {}, "is left out"
            elif HEADER_KEY in puts:
                outcome = "is applied unless a later statement replaces it"
            descriptions[action.action_id] = f"{action.action} by {action.operator} was never confirmed, and {outcome}"
        if puts:
            selected_changes.append(replace(change, puts=puts))
    return selected_changes, [*descriptions.values(), *_describe_unlogged_models(changes)]


def find_unlogged_operators(
    configuration: Configuration,
    *,
    stored_actions: Mapping[str, OperatorAction],
    logged_actions: Mapping[str, OperatorAction],
    log_paths: Collection[Path],
    revoked_keys: Container[bytes],
) -> list[str]:
    """Return the operators who can have acted after the backup, and whose logs are absent or began too late.

    An operator without a logged action needs at least an empty log, unless its key is on this machine.
    """
    last_keys = {
        action.operator: key
        for key, action in sorted(stored_actions.items(), key=lambda item: item[1].time_s)
        # Release 0.1 wrote no restore to a change log.
        if key.startswith(records.ACTION_PREFIX) and action.action != RESTORE_ACTION
    }
    actions = [*stored_actions.values(), *logged_actions.values()]
    names = {action.operator for action in actions if action.action != "restore_lines_and_zones"}
    names.update(
        name
        for action in actions
        for name, fields in action.changes.items()
        if fields.get("role") == Role.OPERATOR and bytes.fromhex(str(fields["key_digest"])) not in revoked_keys
    )
    names -= {action.operator for action in logged_actions.values()} | {path.parent.name for path in log_paths}
    remote_names = {
        name
        for name in names
        if not (configuration.get_credentials_directory(Role.OPERATOR, name) / KEY_FILE_NAME).exists()
    }
    return sorted(remote_names.union(operator for operator, key in last_keys.items() if key not in logged_actions))
