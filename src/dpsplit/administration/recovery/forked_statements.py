"""Detects and merges the branches of the fleet statement that arise when a rolled-back store reuses its numbers."""

import contextlib
import functools
import itertools
from collections.abc import Iterable, Mapping, Sequence, Set
from typing import NamedTuple

from msgspec.structs import replace

from dpsplit.administration.change_log import Change
from dpsplit.administration.group_changes import add_pauses
from dpsplit.administration.recovery.logged_changes import CLOCK_MARGIN_S, RESTORE_ACTION, decode_actions
from dpsplit.administration.statement_publisher import (
    StatementChange,
    StoredStatement,
    is_possible_successor,
    poll_highest_statement,
    sign_successor,
)
from dpsplit.common.errors import ConflictError, PermissionDeniedError
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.protocol.fleet_statement import FleetStatement, SignedFleetStatement
from dpsplit.protocol.statement_chunks import Chunks, collect_device_keys, join_statement
from dpsplit.store.interface import ABSENT_REVISION
from dpsplit.store.statement_records import HEADER_KEY, decode_chunks, decode_statement
from dpsplit.transport.runtime import Runtime

# By field of the statement: the actions that set and clear it.
_SWITCH_ACTIONS = {
    "is_offloading_stopped": ("stop_offloading", "resume_offloading"),
    "is_training_paused": ("pause_rounds", "resume_rounds"),
}


class LoggedStatement(NamedTuple):
    body: FleetStatement
    action: OperatorAction | None  # None for a stored statement that no change log has
    is_lost: bool = False  # it has committed, and the backup lacks its log entry


class StatementFork(NamedTuple):
    highest: SignedFleetStatement
    change: StatementChange  # adds the other branches to `highest`


def decode_logged_statements(puts: Mapping[str, bytes]) -> dict[str, LoggedStatement]:
    """Return the statement of one change by the key of its log entry. A retry has the key of the failed attempt."""
    if HEADER_KEY not in puts or (signed := decode_statement(puts)) is None:
        return {}
    return {key: LoggedStatement(signed.decode_body(), action) for key, action in decode_actions(puts).items()}


def find_statement_fork(
    runtime: Runtime,
    values: Mapping[str, bytes],
    changes: Sequence[Change],
    *,
    logged_statements: Mapping[str, LoggedStatement],
    committed_keys: Set[str],
) -> StatementFork | None:
    """Return None unless the committed statements of the backup's `values` and of `changes` are on several branches."""
    new_actions, new_statements = {}, {}
    for change in changes:
        if HEADER_KEY in change.puts and (signed := decode_statement(change.puts)):
            for key, action in decode_actions(change.puts).items():
                if key not in values:
                    new_actions[key], new_statements[key] = action, signed
    lost = {key: signed for key, signed in new_statements.items() if key in committed_keys}
    if not lost:
        return None
    history = [item for key, item in logged_statements.items() if key in values]
    history += [LoggedStatement(signed.decode_body(), new_actions[key], is_lost=True) for key, signed in lost.items()]
    committed = list(lost.values())
    if HEADER_KEY in values and (stored := decode_statement(values)):
        with contextlib.suppress(PermissionDeniedError):  # a store can invent a statement, which must not get signed
            if all(item.body != stored.decode_body() for item in history):
                runtime.fleet.verify_signature(stored)
                history.append(LoggedStatement(stored.decode_body(), None))
            committed.insert(0, stored)
    chunks = decode_chunks(values)
    if (fork_number := _find_fork_number(history, committed, chunks)) is None:
        return None

    statements = [*committed, *(signed for key, signed in new_statements.items() if key not in lost)]
    bodies = [signed.decode_body() for signed in statements]
    highest = max(reversed(statements), key=lambda signed: signed.decode_body().number)
    branches = [item for item in history if item.body.number >= fork_number]
    actions = [*decode_actions(values).values(), *new_actions.values()]
    branch_bodies = [highest.decode_body(), *(body for body in bodies if body.number >= fork_number)]
    is_offloading_stopped, is_training_paused = (
        any(getattr(body, field) for body in branch_bodies) and not _is_switch_cleared(field, branches, actions)
        for field in _SWITCH_ACTIONS
    )
    publications = [
        (item.action.time_s, item.body) for item in branches if item.action and item.action.action == "publish_servers"
    ]
    latest_rotation = max(reversed(bodies), key=lambda body: body.credential_number)
    merged_change = StatementChange(
        revoked_device_keys=collect_device_keys(statements, chunks),
        revoked_credential_keys={key for body in bodies for key in body.revoked_credential_keys},
        servers=max(publications, key=lambda item: item[0])[1].servers if publications else None,
        retired_servers=tuple(server for body in bodies for server in body.retired_servers),
        is_offloading_stopped=is_offloading_stopped,
        is_training_paused=is_training_paused,
        min_approval_serial=max(body.min_approval_serial for body in bodies),
        credential_number=latest_rotation.credential_number,
        key_set_id=latest_rotation.key_set_id,
        change_groups=functools.partial(
            add_pauses, [signed.groups for signed in statements if signed.decode_body().number >= fork_number]
        ),
        is_forced=True,
    )
    return StatementFork(join_statement(highest, chunks), merged_change)


async def sign_merged_statement(runtime: Runtime, fork: StatementFork, *, restore_version: int) -> SignedFleetStatement:
    """Return a statement with the content of all branches, and a number above each of theirs."""
    fleet, change = runtime.fleet, fork.change
    await poll_highest_statement(runtime, restore_version=restore_version)
    if fleet.statement.number > fork.highest.decode_body().number:  # no change log has it, so its order is unknown
        change = change._replace(
            servers=None,
            is_offloading_stopped=change.is_offloading_stopped or None,
            is_training_paused=change.is_training_paused or None,
            key_set_id=change.key_set_id if change.credential_number > fleet.statement.credential_number else b"",
        )
    else:
        fleet.assume_statement(fork.highest)
    if runtime.credentials.identity.is_listed(fleet.revoked_credential_keys.union(change.revoked_credential_keys)):
        raise ConflictError(
            f"the fleet statement has forked, and one branch revokes the key of operator {runtime.name}, which "
            "therefore cannot sign their merge; repeat this command as another operator"
        )
    signed = sign_successor(runtime, StoredStatement(None, ABSENT_REVISION), change, restore_version=restore_version)
    assert signed is not None
    return signed


def _find_fork_number(
    history: Iterable[LoggedStatement], committed: Sequence[SignedFleetStatement], chunks: Chunks
) -> int | None:
    """Return the lowest number of a statement that a later one cannot descend from. No clock is consulted."""
    numbers = []
    for earlier, later in itertools.pairwise(sorted(history, key=lambda item: item.body.number)):
        has_reused_number = earlier.body.number == later.body.number and earlier.body != later.body
        if (earlier.is_lost or later.is_lost) and (has_reused_number or _has_dropped_switch(earlier, later)):
            numbers.append(earlier.body.number)
    highest = max(committed, key=lambda signed: signed.decode_body().number)
    device_keys = collect_device_keys([highest], chunks)
    credential_keys = set(highest.decode_body().revoked_credential_keys)
    for signed in committed:
        body = signed.decode_body()
        other_digests = tuple(set(signed.revoked_chunks).difference(highest.revoked_chunks))
        other_keys = collect_device_keys([replace(signed, revoked_chunks=other_digests)], chunks)
        if not (other_keys <= device_keys and credential_keys >= set(body.revoked_credential_keys)):
            numbers.append(body.number)
    return min(numbers, default=None)


def _has_dropped_switch(earlier: LoggedStatement, later: LoggedStatement) -> bool:
    """A branch whose numbers have jumped at a restore shares no number with the other branch."""
    if later.action is None or not is_possible_successor(earlier.body.number, later.body.number):
        return False
    has_earlier_groups = earlier.body.groups_digest in (later.body.groups_digest, later.body.replaced_groups_digest)
    if earlier.body.has_paused_group and not has_earlier_groups and later.action.action != RESTORE_ACTION:
        return True
    return any(
        getattr(earlier.body, field) > getattr(later.body, field) and later.action.action not in (name, RESTORE_ACTION)
        for field, (_, name) in _SWITCH_ACTIONS.items()
    )


def _is_switch_cleared(field: str, branches: Iterable[LoggedStatement], actions: Iterable[OperatorAction]) -> bool:
    """Return whether a resume in `branches` follows every stop in `actions`, even if the operators' clocks differ."""
    stop_name, resume_name = _SWITCH_ACTIONS[field]
    stops = [action for action in actions if action.action == stop_name]
    resumes = [item.action for item in branches if item.action and item.action.action == resume_name]
    return any(
        all(resume.time_s > stop.time_s + (0 if stop.operator == resume.operator else CLOCK_MARGIN_S) for stop in stops)
        for resume in resumes
    )
