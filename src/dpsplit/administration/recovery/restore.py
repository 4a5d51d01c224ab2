"""Loads a backup into a store that was reset for it. Until the last write, that store serves operators only."""

import asyncio
import itertools
import logging
import os
import secrets
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from dpsplit.accountant import records
from dpsplit.administration.change_log import append_change, append_chunks
from dpsplit.administration.model_changes import merge_model_changes
from dpsplit.administration.operator_client import OperatorClient, build_log_put, open_operator_client
from dpsplit.administration.recovery.account_restoration import (
    LostPeriod,
    decode_accounts,
    decode_snapshots,
    merge_changes,
    restore_accounts,
)
from dpsplit.administration.recovery.backup_file import read_pages, read_version_pages, write_backup
from dpsplit.administration.recovery.fenced_writer import SOURCE_PATH_KEY, start_fenced_writer
from dpsplit.administration.recovery.forked_statements import sign_merged_statement
from dpsplit.administration.recovery.logged_changes import CLOCK_MARGIN_S, RESTORE_ACTION
from dpsplit.administration.recovery.restore_plan import (
    RestoreOptions,
    RestorePlan,
    is_copied_key,
    plan_restore,
)
from dpsplit.administration.recovery.round_restoration import (
    build_restore_marker,
    compute_max_planned_cost,
    compute_min_number,
    count_rounds,
)
from dpsplit.administration.statement_publisher import list_servers
from dpsplit.common.errors import ConflictError
from dpsplit.common.events import Event
from dpsplit.common.files import create_private_directory
from dpsplit.configuration.deployment import Configuration
from dpsplit.privacy.update_mechanism import MIN_CONTRIBUTOR_COUNT
from dpsplit.protocol.budget_messages import MAX_GRANT_S
from dpsplit.rounds.coordinator.round_log import RoundLog
from dpsplit.store.interface import COMPLETE_KEY, MODEL_BLOB_PREFIX, ROLLBACK_KEY, Transaction
from dpsplit.store.records import encode_record, iterate_current_pages, read_latest_entry, read_serving_entry
from dpsplit.store.service import STATE_LIFETIME_S
from dpsplit.store.statement_records import (
    HEADER_KEY,
    decode_statement,
    encode_chunks,
    encode_statement,
    list_statements,
    split_revocations,
)
from dpsplit.transport.rpc_client import retry_unavailable
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import push_statement

_logger = logging.getLogger(__name__)


class BackupLoaded(Event, frozen=True):
    """The store has the backup's models and rounds, and no account yet."""


@dataclass(frozen=True, kw_only=True)
class RestoreResult:
    charged_duration_s: float
    device_count: int
    max_feature_charge: int
    max_training_charge: int
    feature_exhausted_count: int
    training_exhausted_count: int
    closed_count: int
    repeated_action_count: int
    repeated_model_count: int  # imports and rollbacks after the backup
    lost_model_count: int  # those of them whose weights an earlier release did not log
    first_version: int
    source_version: int  # whose weights `first_version` gets
    unapproved_version: int | None  # the latest version, if it is another
    first_round_number: int
    unconfirmed_actions: list[str]  # logged, but not known to have committed


async def restore_backup(runtime: Runtime, plan: RestorePlan) -> RestoreResult:
    """An interrupted restore leaves the store closed to the other roles, and starts over when it is repeated."""
    async with open_operator_client(runtime, allows_rollback=True) as client:
        return await _load_backup(client, plan)


def choose_reconciliation_path(runtime: Runtime) -> Path:
    return runtime.data_directory / f"rolled-back-{secrets.token_hex(4)}.backup"


async def reconcile_store(
    runtime: Runtime, path: Path, options: RestoreOptions, *, is_forced: bool = False
) -> RestoreResult:
    """Write a backup of a rolled-back store to `path`, and restore it. A repeat continues from the first backup."""
    async with open_operator_client(runtime, allows_rollback=True) as client:
        if client.completion_revision:
            return await _load_backup(client, await _begin_reconcile(client, path, options, is_forced=is_forced))
        if (source := await retry_unavailable(lambda: client.store.get_entry(SOURCE_PATH_KEY))) is None:
            raise ConflictError("the store is incomplete, so it cannot be reconciled; run `dpsplit restore FILE`")
        if not (path := Path(os.fsdecode(source.value))).exists():
            raise ConflictError(
                f"an interrupted reconcile has saved the store in {path}, which this machine lacks; repeat "
                "`dpsplit reconcile` on the machine that has it, or run `dpsplit restore` with a copy of it"
            )
        return await _load_backup(client, await asyncio.to_thread(plan_restore, runtime, path, options))


async def _begin_reconcile(
    client: OperatorClient, path: Path, options: RestoreOptions, *, is_forced: bool
) -> RestorePlan:
    """Save the store in `path`. One transaction then marks the store as incomplete, and records that path."""
    runtime, store = client.runtime, client.store
    if is_forced:
        await retry_unavailable(lambda: store.report_rollback(f"operator {runtime.name} reported it"))
    keys = (ROLLBACK_KEY, COMPLETE_KEY, HEADER_KEY)
    entries = await retry_unavailable(lambda: asyncio.gather(*map(store.get_entry, keys)))
    revisions = dict(zip(keys, map(records.get_revision, entries), strict=True))
    if not revisions[ROLLBACK_KEY]:
        raise ConflictError("the store has detected no rollback, so there is nothing to reconcile without --force")
    if len(runtime.configuration.store.members) > 1:
        await asyncio.sleep(1.1 * STATE_LIFETIME_S)  # until no member serves another role
    create_private_directory(path.parent)
    await retry_unavailable(lambda: write_backup(runtime, store, path, includes_counts=False))
    plan = await asyncio.to_thread(plan_restore, runtime, path, options)
    closure = Transaction(revisions, {SOURCE_PATH_KEY: os.fsencode(path.absolute())}, [COMPLETE_KEY])
    await retry_unavailable(lambda: store.commit_transaction(closure))
    source = await retry_unavailable(lambda: store.get_entry(SOURCE_PATH_KEY))
    if source is None or source.value != closure.puts[SOURCE_PATH_KEY]:
        raise ConflictError("another command has changed the store meanwhile; repeat `dpsplit reconcile`")
    return plan


async def _load_backup(client: OperatorClient, plan: RestorePlan) -> RestoreResult:
    runtime, store, configuration = client.runtime, client.store, client.runtime.configuration
    writer = await start_fenced_writer(store)
    async for entries in iterate_current_pages(store, ""):
        await writer.write_values(dict.fromkeys(entries))
    writer = await start_fenced_writer(store)
    pages = read_pages(plan.path, plan.copied_page_indexes)
    # A member archives an old version's blobs at once only if it has the latest version's number, which precedes them.
    for _, group in itertools.groupby(pages, lambda page: next(iter(page)).startswith(MODEL_BLOB_PREFIX)):
        await writer.write_pages({key: value for key, value in page.items() if is_copied_key(key)} for page in group)
    for file in plan.version_files:
        await writer.write_pages(read_version_pages(plan.path, file))
    await writer.write_values(await merge_model_changes(store, plan.changes))
    snapshots = decode_snapshots(plan.values)
    values = merge_changes({key: plan.values[key] for key in plan.values if not key.startswith("store/")}, plan.changes)
    earlier_accounts = decode_accounts(values)
    runtime.emit_event(BackupLoaded())

    now_s = runtime.get_wall_time_s()
    end_s = plan.options.stopped_at_s or now_s
    intervals = [*plan.earlier_intervals, (plan.header.started_at_s - CLOCK_MARGIN_S, now_s)]
    elapsed_s = sum(end_s - start_s for start_s, end_s in intervals)
    marker, marker_values = await build_restore_marker(
        store,
        earlier_accounts,
        elapsed_s=elapsed_s,
        min_number=compute_min_number(plan.restore_times_s, now_s),
    )
    stored_round = await RoundLog(store).read_round()
    has_round, ordinal = stored_round is not None, stored_round.record.ordinal if stored_round else 0
    # The stored round may still be open, and was planned from the budgets before its own charge.
    finished_round_counts = range(
        max(0, ordinal - 1), ordinal + count_rounds(elapsed_s, configuration.rounds.interval_s)
    )
    training_budgets = {account.device_id: account.training_budget for account in earlier_accounts}
    for change in plan.possible_changes:
        for account in decode_accounts(change.puts):
            training_budgets[account.device_id] = max(
                account.training_budget, training_budgets.get(account.device_id, 0)
            )
    max_update_cost = min(
        compute_max_planned_cost(configuration.rounds, list(training_budgets.values()), finished_round_counts),
        configuration.privacy.build_profile().max_update_cost,
    )
    could_open_rounds = _could_open_rounds(configuration, plan, len(earlier_accounts), has_round=has_round)
    new_model_changes = [
        change
        for change in plan.changes
        if any(key.startswith(records.MODEL_ACTION_PREFIX) and key not in plan.values for key in change.puts)
    ]

    def build_period(until_s: float) -> LostPeriod:
        durations_s = [min(end_s, until_s) - start_s for start_s, end_s in intervals if start_s <= until_s]
        active_s = sum(durations_s)
        breaks_s = [start_s - end_s for (_, end_s), (start_s, _) in itertools.pairwise(intervals) if start_s <= until_s]
        # An import or a rollback aborts the open round, and another can follow in the same interval.
        round_count = count_rounds(active_s, configuration.rounds.interval_s)
        round_count += sum(change.time_s <= until_s for change in new_model_changes)
        return LostPeriod(
            elapsed_s=elapsed_s,
            active_s=active_s,
            grant_s=MAX_GRANT_S + sum(min(MAX_GRANT_S, max(0, break_s)) for break_s in breaks_s),
            max_fps=plan.options.max_fps,
            round_count=round_count if could_open_rounds else has_round,
            max_update_cost=max_update_cost,
            last_round_number=marker.min_round_number - 1,
            first_version=marker.min_version,
        )

    for change in plan.possible_changes:
        covered_period = build_period(min(change.time_s, end_s))
        snapshots += decode_snapshots(change.puts, covered_period)
    accounts = restore_accounts(earlier_accounts, snapshots, period := build_period(end_s), configuration.privacy)
    values |= {records.get_account_key(account.device_id): encode_record(account) for account in accounts}
    await writer.write_values(values | marker_values)

    latest_version, _ = await read_latest_entry(store)
    source_version = (await read_serving_entry(store))[0].version or latest_version
    pairs = list(zip(accounts, earlier_accounts, strict=True))
    result = RestoreResult(
        charged_duration_s=period.active_s,
        device_count=len(accounts),
        max_feature_charge=max((new.feature_spend - old.feature_spend for new, old in pairs), default=0),
        max_training_charge=max((new.training_spend - old.training_spend for new, old in pairs), default=0),
        feature_exhausted_count=sum(not (account.unreserved_budget or account.is_closed) for account in accounts),
        closed_count=sum(account.is_closed and not account.is_revoked for account in accounts),
        training_exhausted_count=sum(not account.remaining_training_budget for account in accounts),
        repeated_action_count=_count_new_actions(plan.values, values),
        repeated_model_count=len(new_model_changes),
        lost_model_count=sum(len(change.puts) == 1 for change in new_model_changes),
        first_version=marker.min_version,
        source_version=source_version,
        unapproved_version=latest_version if latest_version != source_version else None,
        first_round_number=marker.min_round_number,
        unconfirmed_actions=plan.unconfirmed_actions,
    )
    action = client.build_action(RESTORE_ACTION, plan.options.reason)
    action.changes["store"] = {
        "backup_sha256": plan.header.sha256,
        "charged_duration_s": round(result.charged_duration_s),
        "first_version": marker.min_version,
    }
    if evidence := plan.values.get(ROLLBACK_KEY):
        action.changes["store"]["rollback"] = evidence.decode()
    [log_key] = log_put = build_log_put(action)
    # The merged statement is a part of the last write, so no process has it if the restore is interrupted before.
    fork = plan.statement_fork
    merged = await sign_merged_statement(runtime, fork, restore_version=marker.min_version) if fork else None
    chunks = split_revocations(merged)
    await writer.write_values(encode_chunks(chunks))
    append_chunks(runtime, chunks)
    puts = log_put | (encode_statement(merged) if merged else {})
    await writer.commit_last_write({COMPLETE_KEY: b""} | puts, unique_key=log_key)
    append_change(runtime, puts)
    client.restore_version = marker.min_version
    client.confirm_change(log_key)
    if merged:
        await runtime.fleet.adopt_statement(merged)
        await push_statement(runtime, list_servers(runtime))
        _logger.warning(
            "the fleet statement had forked; statement %d has the revocations of all branches, is_offloading_stopped = "
            "%s and is_training_paused = %s; check its servers with `dpsplit fleet show`, and the pauses of "
            "all branches with `dpsplit groups list`",
            runtime.fleet.statement.number,
            runtime.fleet.statement.is_offloading_stopped,
            runtime.fleet.statement.is_training_paused,
        )
    return result


def _could_open_rounds(configuration: Configuration, plan: RestorePlan, account_count: int, *, has_round: bool) -> bool:
    """Return whether a coordinator can have opened a round since the backup. Only whole change logs exclude that."""
    if configuration.rounds_disabled_reason and not has_round:
        return False
    if plan.options.is_change_log_lost:
        return True
    if plan.earlier_intervals:  # the stored statement is of their end, and may have paused the rounds only then
        return account_count >= MIN_CONTRIBUTOR_COUNT
    stored = decode_statement(plan.values)
    # An earlier release's revocation counts as an unsigned statement without a pause, which errs on the safe side.
    statements = [stored, *list_statements(change.puts for change in plan.possible_changes)]
    is_paused = all(signed and signed.decode_body().is_training_paused for signed in statements)
    return account_count >= MIN_CONTRIBUTOR_COUNT and not is_paused


def _count_new_actions(earlier_values: Mapping[str, bytes], values: Mapping[str, bytes]) -> int:
    prefix, new_keys = records.ACTION_PREFIX, values.keys() - earlier_values.keys()
    return len({key.removeprefix(prefix).partition("/")[0] for key in new_keys if key.startswith(prefix)})
