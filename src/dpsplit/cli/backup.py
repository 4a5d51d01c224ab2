"""`dpsplit backup`, `dpsplit restore`, `dpsplit reconcile` and `dpsplit reset-store`."""

import dataclasses
import datetime
import functools
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from dpsplit.cli.adapter import OptionGroup
from dpsplit.cli.confirmation import YesOption, confirm_changes
from dpsplit.cli.operator import (
    ConfigurationGroup,
    ConfigurationOption,
    OperatorRuntime,
    ReasonOption,
    run_calls,
    run_with_client,
)
from dpsplit.cli.output import JsonOption, Result, format_number, print_note
from dpsplit.common.errors import DpsplitError

if TYPE_CHECKING:
    from dpsplit.administration.recovery.restore import RestoreResult
    from dpsplit.administration.recovery.restore_plan import RestoreOptions


def create_backup(
    path: Annotated[Path, typer.Argument(metavar="FILE", help="The file to create.")],
    runtime: OperatorRuntime,
    omits_counts: Annotated[
        bool, typer.Option("--without-counts", help="For a large fleet's frequent backups of its accounts and lines.")
    ] = False,
    base_path: Annotated[
        Path | None,
        typer.Option(
            "--base",
            metavar="FILE",
            help="The last backup of the same kind. Its old versions and unchanged hours are left out, so keep it.",
        ),
    ] = None,
) -> Result:
    """Write a consistent backup of the accounts, models, lines, counts and this machine's vehicle positions."""
    from dpsplit.administration.recovery.backup_file import write_backup
    from dpsplit.transport.rpc_client import retry_unavailable

    write_file = functools.partial(
        write_backup, runtime, path=path, includes_counts=not omits_counts, base_path=base_path
    )
    header = run_with_client(runtime, lambda client: retry_unavailable(lambda: write_file(client.store)))
    size_bytes, problem = path.stat().st_size, header.counts_problem
    earlier_names = list(dict.fromkeys([*header.earlier_files, *(file.name for file in header.version_files)]))
    return Result(
        {
            "path": str(path),
            "size_bytes": size_bytes,
            "key_count": header.key_count,
            "started_at_s": header.started_at_s,
            "earlier_files": earlier_names,
            "position_day_count": len(header.position_days),
        },
        f"{path}: {header.key_count:,} keys, {size_bytes:,} bytes"
        + f", with vehicle positions of {len(header.position_days):,} days" * bool(header.position_days)
        + f"; a restore also needs {', '.join(earlier_names)}" * bool(earlier_names),
        note=problem and f"error: {path} holds the store, but its counts are incomplete: {problem}",
        has_failed=bool(problem),
    )


def _build_restore_options(
    max_fps: Annotated[float, typer.Option(help="The highest frame rate of any device.")] = 60,
    is_change_log_lost: Annotated[
        bool, typer.Option("--change-log-lost", help="Proceed although an operator's change log is missing.")
    ] = False,
    reason: ReasonOption = "",
    is_confirmed: YesOption = False,
) -> "RestoreOptions":
    from dpsplit.administration.recovery.restore_plan import RestoreOptions

    if is_change_log_lost:
        changes = (
            "A device that was revoked or replaced after the backup may be accepted again.",
            "A device that is enrolled or opened again gets a full budget, whatever it has spent.",
            "Later raises and model imports are lost, and `offloading stop` may be undone.",
        )
        confirm_changes(
            "Without a change log, its actions since the backup are lost:", changes, is_confirmed=is_confirmed
        )
    return RestoreOptions(max_fps=max_fps, is_change_log_lost=is_change_log_lost, reason=reason)


RestoreGroup = Annotated["RestoreOptions", OptionGroup(_build_restore_options)]


def restore_store(
    path: Annotated[Path, typer.Argument(metavar="FILE", help="A file that `dpsplit backup` wrote.")],
    options: RestoreGroup,
    runtime: OperatorRuntime,
    stopped_at: Annotated[
        datetime.datetime | None,
        typer.Option(
            formats=["%Y-%m-%dT%H:%M:%S%z"],
            metavar="2031-05-17T09:30:00Z",
            help="When the old store last served. Later time is not charged. [default: now]",
        ),
    ] = None,
    are_versions_lost: Annotated[
        bool, typer.Option("--versions-lost", help="Proceed although an earlier backup with old versions is missing.")
    ] = False,
    configuration_path: ConfigurationOption = Path(),
    as_json: JsonOption = False,
) -> None:
    """Load a backup into a new store, and charge every device the most that it can have spent since."""
    from dpsplit.administration.recovery.backup_file import restore_counts
    from dpsplit.administration.recovery.restore import restore_backup
    from dpsplit.administration.recovery.restore_plan import plan_restore

    stopped_at_s = stopped_at.timestamp() if stopped_at else None
    options = dataclasses.replace(options, stopped_at_s=stopped_at_s, are_versions_lost=are_versions_lost)
    plan = plan_restore(runtime, path, options)
    for log_path in plan.change_log_paths:
        print_note(f"Repeating the operator's changes since the backup from {log_path}")
    result = _run_restore(runtime, configuration_path, lambda: restore_backup(runtime, plan), resets_data=True)
    result.print_output(as_json=as_json)
    if plan.header.counts_problem and not plan.header.has_counts:
        print_note(f"{path} holds no counts: {plan.header.counts_problem}")
    if plan.header.has_counts:
        print_note(f"Merging the counts. If this is interrupted, run `dpsplit feed restore {path}`.")
        try:
            print_note(f"The counts are merged into those of {run_calls(runtime, restore_counts(runtime, path))}.")
        except DpsplitError as error:
            step = f"start a feed service, and run `dpsplit feed restore {path}`"
            raise DpsplitError(f"the store is restored, but not the counts ({error}); {step}") from error


def reconcile_store(
    options: RestoreGroup,
    runtime: OperatorRuntime,
    is_forced: Annotated[
        bool, typer.Option("--force", help="Reconcile a store that has detected no rollback.")
    ] = False,
    configuration_path: ConfigurationOption = Path(),
) -> Result:
    """Return a store that was put back from a copy to service, and charge for the time that it has lost."""
    from dpsplit.administration.recovery import restore

    path = restore.choose_reconciliation_path(runtime)
    reconcile = functools.partial(restore.reconcile_store, runtime, path, options, is_forced=is_forced)
    return _run_restore(runtime, configuration_path, reconcile, resets_data=False)


def _run_restore(
    runtime: OperatorRuntime,
    configuration_path: Path,
    restore: Callable[[], Awaitable["RestoreResult"]],
    *,
    resets_data: bool,
) -> Result:
    """Run `restore`. A stopped store on this machine is started for it, after a reset if `resets_data`."""
    from dpsplit.configuration.endpoints import LOOPBACK_HOST
    from dpsplit.launcher.processes import run_servers
    from dpsplit.launcher.roles import run_until_terminated
    from dpsplit.protocol.identity import Role
    from dpsplit.store.server import is_member_running, reset_store
    from dpsplit.transport.credentials import Credentials
    from dpsplit.transport.statement_relay import prefer_configured_store

    async def restore_at_configured_address() -> "RestoreResult":
        if resets_data:
            await prefer_configured_store(runtime)
        return await restore()

    async def restore_with_store() -> "RestoreResult":
        configuration, members = runtime.configuration, runtime.configuration.store.members
        if any(member.host != LOOPBACK_HOST or is_member_running(member) for member in members):
            return await restore_at_configured_address()
        _check_store_is_local(runtime)
        for member in members:
            Credentials(configuration.get_credentials_directory(member.role, member.name))  # fails before any reset
        for member in members:
            if resets_data and (kept_path := reset_store(configuration, member.name)):
                print_note(f"The previous data is kept in {kept_path}")
        async with run_servers(configuration_path, roles=[Role.STORE]):
            return await restore_at_configured_address()

    if (result := run_until_terminated(restore_with_store())) is None:
        raise DpsplitError("the restore was interrupted; the store serves no other role until it is repeated")
    return Result(dataclasses.asdict(result), _describe_restore(result))


def _check_store_is_local(runtime: OperatorRuntime) -> None:
    """A closed port on the loopback address can also be a port forward that is down."""
    from dpsplit.administration.statement_publisher import read_initial_addresses
    from dpsplit.configuration.endpoints import LOOPBACK_HOST
    from dpsplit.protocol.identity import Role
    from dpsplit.store.rollback import get_witness_path

    statement = runtime.fleet.statement  # the first one copies the operator's file, with any forwarded port
    initial_servers = (
        server
        for server in read_initial_addresses(runtime)
        if server not in statement.retired_servers
        and not get_witness_path(runtime.configuration, server.name).exists()  # such a member has run here
    )
    for server in *statement.servers, *initial_servers:
        if server.role is Role.STORE and server.host != LOOPBACK_HOST:
            raise DpsplitError(
                f"no store listens on {LOOPBACK_HOST}, and the fleet has the member {server.name} on {server.host}, so "
                "none is started here and nothing was changed. Start the port forward, or, if the store has moved to "
                "this machine, start it with `dpsplit serve store`, after `dpsplit reset-store` for a restore"
            )


def _describe_restore(result: "RestoreResult") -> Iterator[str]:
    from dpsplit.privacy.accounting import COST_PER_EPSILON, convert_cost_to_rho

    yield f"Restored {result.device_count:,} accounts, and repeated {result.repeated_action_count:,} later actions."
    epsilon, rho = result.max_feature_charge / COST_PER_EPSILON, convert_cost_to_rho(result.max_training_charge)
    for name, charge, exhausted_count in (
        ("Feature", f"epsilon {format_number(epsilon)}", result.feature_exhausted_count),
        ("Training", f"rho {format_number(rho)}", result.training_exhausted_count),
    ):
        yield (
            f"{name} budgets were charged up to {charge} for "
            f"{result.charged_duration_s:,.0f} s; {exhausted_count:,} are exhausted."
        )
    for description in result.unconfirmed_actions:
        yield f"The action {description}; repeat its command if it should apply."
    if result.closed_count:
        yield f"{result.closed_count:,} cameras of an earlier release give local results until `dpsplit budget open`."
    yield f"The model of version {result.source_version} becomes version {result.first_version}."
    if result.unapproved_version:
        yield f"The later model of version {result.unapproved_version} serves after `dpsplit models approve`."
    yield "Start any stopped server."
    yield (
        "Cameras that hold a later approval give local results until `dpsplit models approve`, or its --watch, runs."
    )
    yield "Lines and zones that changed after the backup return from any feed service that has kept its disk."
    if result.lost_model_count:
        yield f"Repeat the {result.lost_model_count} later model imports or rollbacks in `dpsplit privacy-report`."


def reset_member(
    name: Annotated[str, typer.Argument(help="The name of this machine's store member, which must be stopped.")],
    configuration: ConfigurationGroup,
) -> None:
    """Move a store member's data to a subdirectory, so that it starts empty and waits for `dpsplit restore`."""
    from dpsplit.store.server import reset_store

    if kept_path := reset_store(configuration, name):
        print(f"The previous data is kept in {kept_path}")
    print(f"Start {name}. Once every member is reset and running, run `dpsplit restore`.")
