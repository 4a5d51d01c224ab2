"""Everything that a restore reads and checks before it changes any store."""

import heapq
import itertools
import logging
import math
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from dpsplit.accountant import records
from dpsplit.administration.change_log import CHANGE_LOG_FILE_NAME, Change, list_change_logs, read_changes
from dpsplit.administration.recovery.backup_file import (
    BackupHeader,
    VersionFile,
    read_header,
    read_verified_pages,
    verify_version_file,
)
from dpsplit.administration.recovery.forked_statements import (
    LoggedStatement,
    StatementFork,
    decode_logged_statements,
    find_statement_fork,
)
from dpsplit.administration.recovery.logged_changes import (
    CLOCK_MARGIN_S,
    decode_actions,
    find_unlogged_operators,
    read_lost_changes,
    select_changes,
)
from dpsplit.common.errors import InvalidInputError
from dpsplit.configuration.privacy import MAX_FPS
from dpsplit.protocol.account_messages import OperatorAction, check_reason
from dpsplit.protocol.statement_chunks import index_chunks
from dpsplit.store.interface import LABEL_PREFIX, ROLLBACK_KEY
from dpsplit.store.records import RESTORE_KEY, RestoreMarker, decode_record
from dpsplit.store.rollback import UPTIME_KEY, Uptime, record_heartbeat
from dpsplit.store.statement_records import CHUNK_PREFIX, decode_statement, encode_chunks, list_statements
from dpsplit.transport.runtime import Runtime

_FEED_ACTION_PREFIX = "feed/actions/"
_REWRITTEN_PREFIXES = (
    records.ACCOUNT_PREFIX,
    *records.LOG_PREFIXES,
    "policy/",
    CHUNK_PREFIX,
    LABEL_PREFIX,
    "store/",
    RESTORE_KEY,
)
_OBSOLETE_PREFIX = "answers/"  # release 0.1 let the aggregation helper use the fleet's store

Interval = tuple[float, float]

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class RestoreOptions:
    max_fps: float = MAX_FPS
    stopped_at_s: float | None = None
    is_change_log_lost: bool = False
    are_versions_lost: bool = False
    reason: str = ""


@dataclass(frozen=True, kw_only=True)
class RestorePlan:
    path: Path
    header: BackupHeader
    options: RestoreOptions
    values: dict[str, bytes]  # those that the restore rewrites
    copied_page_indexes: list[int]  # of the pages that hold other values, which can be too many for memory
    version_files: list[VersionFile]  # the intact ones of the header's
    earlier_intervals: list[Interval]  # in which a rolled-back store may have lost writes, before its backup
    change_log_paths: list[Path]
    changes: list[Change]
    possible_changes: list[Change]  # also those that are left out, but may have committed and allowed more spend
    unconfirmed_actions: list[str]  # a description of each
    restore_times_s: dict[int, float]  # of the logged restores, by their first version
    statement_fork: StatementFork | None


def is_copied_key(key: str) -> bool:
    return not key.startswith((*_REWRITTEN_PREFIXES, _OBSOLETE_PREFIX))


def plan_restore(runtime: Runtime, path: Path, options: RestoreOptions) -> RestorePlan:
    header = read_header(path)
    _check_options(runtime, path, header, options)
    values: dict[str, bytes] = {}
    copied_page_indexes, feed_actions = [], {}
    for index, page in enumerate(read_verified_pages(path, header)):
        values.update(item for item in page.items() if item[0].startswith(_REWRITTEN_PREFIXES))
        for key, action in decode_actions(page, _FEED_ACTION_PREFIX).items():
            feed_actions[key] = replace(action, changes={})
        if any(map(is_copied_key, page)):
            copied_page_indexes.append(index)
    actions = decode_actions(values)
    log_paths = list_change_logs(runtime.configuration)
    earlier_intervals = _list_gaps(values, actions, log_paths, header.started_at_s) if ROLLBACK_KEY in values else []
    intervals = [*earlier_intervals, (header.started_at_s - CLOCK_MARGIN_S, math.inf)]
    logged_actions: dict[str, OperatorAction] = {}
    logged_statements: dict[str, LoggedStatement] = {}
    restore_times_s = {
        int(action.changes["store"]["first_version"]): action.time_s
        for action in actions.values()
        if "first_version" in action.changes.get("store", {})
    }
    committed_keys, lost_keys, marker = set(actions), set(), RestoreMarker(min_version=0)
    if RESTORE_KEY in values:
        marker = decode_record(RESTORE_KEY, values[RESTORE_KEY], RestoreMarker)
    chunks = dict(runtime.fleet.chunks)
    for change in itertools.chain.from_iterable(map(read_changes, log_paths)):
        chunks |= index_chunks(change.chunks)
        logged_actions |= decode_actions(change.puts, records.LOG_PREFIXES)
        logged_statements |= decode_logged_statements(change.puts)
        if (confirmation := change.confirmation) and confirmation.deployment_id == header.deployment_id:
            committed_keys.add(confirmation.key)
            if confirmation.key not in values and confirmation.restore_version >= marker.min_version:
                lost_keys.add(confirmation.key)
            if version := confirmation.restore_version:
                restore_times_s[version] = min(change.time_s, restore_times_s.get(version, math.inf))

    if (unreadable_keys := lost_keys - logged_actions.keys()) and not options.is_change_log_lost:
        raise InvalidInputError(
            f"a change log in {runtime.data_directory.parent} confirms the action {min(unreadable_keys)}, which the "
            "backup lacks, but its own line is damaged or missing; copy an intact log there, or pass "
            "--change-log-lost and repeat the lost actions"
        )

    def is_recent(time_s: float) -> bool:
        return any(start_s <= time_s <= end_s + CLOCK_MARGIN_S for start_s, end_s in intervals)

    # Unlike a sort, the merge keeps the order of each log's lines if its clock has stepped back.
    logs = (read_lost_changes(item, lost_keys, is_recent) for item in log_paths)
    possible_changes = list(heapq.merge(*logs, key=lambda change: change.time_s))
    heads = list_statements([values, *(change.puts for change in possible_changes)])
    digests = {digest for head in heads for digest in head.revoked_chunks}
    values |= encode_chunks({digest: chunks[digest] for digest in digests.intersection(chunks)})
    changes, unconfirmed_actions = select_changes(possible_changes, committed_keys, values, actions.values())
    _check_stop_time(
        options, [change for change in changes if not lost_keys.isdisjoint(change.puts)], runtime.get_wall_time_s()
    )
    statement = decode_statement(values)
    unlogged_operators = find_unlogged_operators(
        runtime.configuration,
        stored_actions=decode_actions(values, records.MODEL_ACTION_PREFIX) | actions | feed_actions,
        logged_actions=logged_actions,
        log_paths=log_paths,
        revoked_keys=statement.decode_body().revoked_credential_keys if statement else (),
    )
    if (unlogged_operators or not log_paths) and not options.is_change_log_lost:
        raise InvalidInputError(
            f"{runtime.data_directory.parent} holds no change log of {unlogged_operators or 'any operator'} that "
            "reaches back to the backup, so a device that was revoked later would be accepted again; copy each "
            f"NAME/{CHANGE_LOG_FILE_NAME} there (an empty file if that operator's machine has never written one), or "
            "pass --change-log-lost and repeat the lost actions"
        )
    return RestorePlan(
        path=path,
        header=header,
        options=options,
        values=values,
        copied_page_indexes=copied_page_indexes,
        version_files=_select_version_files(path, header, options),
        earlier_intervals=earlier_intervals,
        change_log_paths=log_paths,
        changes=changes,
        possible_changes=possible_changes,
        unconfirmed_actions=unconfirmed_actions,
        restore_times_s=restore_times_s,
        statement_fork=find_statement_fork(
            runtime, values, changes, logged_statements=logged_statements, committed_keys=committed_keys
        ),
    )


def _select_version_files(path: Path, header: BackupHeader, options: RestoreOptions) -> list[VersionFile]:
    files = []
    for file in header.version_files:
        try:
            verify_version_file(path, file)
            files.append(file)
        except InvalidInputError as error:
            versions = f"versions {file.first_version} to {file.end_version - 1}"
            text = f"{error}. It holds the weights and manifests of {versions}"
            if not options.are_versions_lost:
                raise InvalidInputError(f"{text}; copy it there, or pass --versions-lost") from error
            _logger.warning("%s, which are lost", text)
    return files


def _check_options(runtime: Runtime, path: Path, header: BackupHeader, options: RestoreOptions) -> None:
    if header.deployment_id != runtime.credentials.trust.deployment_id:
        raise InvalidInputError(f"{path}: the backup is of another deployment than {runtime.credentials.directory}")
    now_s, stopped_at_s, fleet_fps = runtime.get_wall_time_s(), options.stopped_at_s, runtime.configuration.fleet.fps
    if now_s < header.started_at_s:
        raise InvalidInputError(
            f"{path}: started_at_s = {header.started_at_s:.0f} is after this machine's time, {now_s:.0f}"
        )
    if stopped_at_s is not None and not header.started_at_s <= stopped_at_s <= now_s:
        raise InvalidInputError(
            f"--stopped-at must lie between {header.started_at_s:.0f} (the backup) and now, got {stopped_at_s:.0f}"
        )
    if not fleet_fps <= options.max_fps < math.inf:
        raise InvalidInputError(f"--max-fps must be at least fleet.fps = {fleet_fps:g}, got {options.max_fps:g}")
    check_reason(options.reason)


def _check_stop_time(options: RestoreOptions, confirmed_changes: Sequence[Change], now_s: float) -> None:
    """Only a store in service changes an account. A time after `now_s` is of a wrong clock, and shows nothing."""
    for change in reversed(confirmed_changes):
        is_later = (options.stopped_at_s or now_s) + CLOCK_MARGIN_S < change.time_s <= now_s
        if is_later and any(key.startswith(records.ACCOUNT_PREFIX) for key in change.puts):
            time_text = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(change.time_s))
            raise InvalidInputError(
                f"--stopped-at must not precede {time_text}, when the store still confirmed an operator's change of an "
                "account; check the time and its zone, or omit the option"
            )


def _list_gaps(
    values: Mapping[str, bytes], actions: Mapping[str, OperatorAction], log_paths: Sequence[Path], now_s: float
) -> list[Interval]:
    """Return the disjoint intervals in which the store was not known to be running, each with the clock margin."""
    uptime = decode_record(UPTIME_KEY, values[UPTIME_KEY], Uptime) if UPTIME_KEY in values else Uptime()
    (_, first_end_s), *gaps = record_heartbeat(uptime, now_s=now_s, is_start=True).gaps
    # The store was current at its latest action before the first gap ended. Without one, nothing precedes the logs.
    action_times_s = [action.time_s for action in actions.values() if action.time_s <= first_end_s]
    log_times_s = [change.time_s for path in log_paths for change in itertools.islice(read_changes(path), 1)]
    first_start_s = max(action_times_s, default=min([first_end_s, *log_times_s]))
    intervals = [(first_start_s - CLOCK_MARGIN_S, first_end_s)]
    for start_s, end_s in gaps:
        start_s = max(start_s - CLOCK_MARGIN_S, min(start_s, intervals[-1][1]))
        intervals.append((start_s, max(start_s, end_s)))
    return intervals
