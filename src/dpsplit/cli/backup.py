"""`dpsplit backup`, `dpsplit restore`, `dpsplit reconcile` and `dpsplit reset-store`."""

import dataclasses
import datetime
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from dpsplit.cli.confirmation import YesOption, confirm_changes
from dpsplit.cli.control_room import run_calls
from dpsplit.cli.operator import (
    ReasonOption,
    build_operator_runtime,
    run_with_client,
)
from dpsplit.cli.option_groups import add_option_groups
from dpsplit.cli.output import (
    ConfigurationOption,
    JsonOption,
    format_number,
    print_json,
    stderr_console,
)
from dpsplit.common.errors import DpsplitError

if TYPE_CHECKING:
    from dpsplit.administration.restore import RestoreResult
    from dpsplit.administration.restore_plan import RestoreOptions
    from dpsplit.transport.runtime import Runtime


@add_option_groups(runtime=build_operator_runtime)
def create_backup(
    *,
    path: Annotated[Path, typer.Argument(metavar="FILE", help="The file to create.")],
    omits_counts: Annotated[
        bool, typer.Option("--without-counts", help="For a large fleet's frequent backups of its accounts and lines.")
    ] = False,
    runtime: "Runtime",
    as_json: JsonOption = False,
) -> None:
    """Write a consistent backup of the accounts, models, lines and counts to a file."""
    from dpsplit.administration.backup_file import write_backup
    from dpsplit.transport.rpc_client import retry_unavailable

    header = run_with_client(
        runtime,
        lambda client: retry_unavailable(
            lambda: write_backup(runtime, client.store, path, includes_counts=not omits_counts)
        ),
    )
    size_bytes = path.stat().st_size
    if as_json:
        print_json(
            {
                "path": str(path),
                "size_bytes": size_bytes,
                "key_count": header.key_count,
                "started_at_s": header.started_at_s,
            }
        )
    else:
        print(f"{path}: {header.key_count:,} keys, {size_bytes:,} bytes")
    if header.counts_problem:
        raise DpsplitError(f"{path} holds the store, but its counts are incomplete: {header.counts_problem}")


def _build_restore_options(
    max_fps: Annotated[float, typer.Option(help="The highest frame rate of any device.")] = 60,
    is_change_log_lost: Annotated[
        bool, typer.Option("--change-log-lost", help="Proceed although an operator's change log is missing.")
    ] = False,
    reason: ReasonOption = "",
    is_confirmed: YesOption = False,
) -> "RestoreOptions":
    from dpsplit.administration.restore_plan import RestoreOptions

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


@add_option_groups(options=_build_restore_options, runtime=build_operator_runtime)
def restore_store(
    *,
    path: Annotated[Path, typer.Argument(metavar="FILE", help="A file that `dpsplit backup` wrote.")],
    stopped_at: Annotated[
        datetime.datetime | None,
        typer.Option(
            formats=["%Y-%m-%dT%H:%M:%S%z"],
            metavar="2031-05-17T09:30:00Z",
            help="When the old store last served. Later time is not charged. [default: now]",
        ),
    ] = None,
    options: "RestoreOptions",
    configuration_path: Path,
    runtime: "Runtime",
    as_json: JsonOption = False,
) -> None:
    """Load a backup into a new store, and charge every device the most that it can have spent since."""
    from dpsplit.administration.restore import restore_backup
    from dpsplit.administration.restore_plan import plan_restore

    options = dataclasses.replace(options, stopped_at_s=stopped_at.timestamp() if stopped_at else None)
    plan = plan_restore(runtime, path, options)
    for log_path in plan.change_log_paths:
        stderr_console.print(f"Repeating the operator's changes since the backup from {log_path}", soft_wrap=True)
    result = _run_restore(runtime, configuration_path, lambda: restore_backup(runtime, plan), resets_data=True)
    _print_result(result, as_json)
    if plan.header.count_page_count:
        try:
            stderr_console.print(f"The counts are merged into those of {merge_counts(runtime, path)}.")
        except DpsplitError as error:
            step = f"start a feed service, and run `dpsplit feed restore {path}`"
            raise DpsplitError(f"the store is restored, but not the counts ({error}); {step}") from error


def merge_counts(runtime: "Runtime", path: Path) -> str:
    """Return the name of the feed service that took the backup's counts."""
    from dpsplit.administration.backup_file import restore_counts

    return run_calls(runtime, restore_counts(runtime, path))


@add_option_groups(options=_build_restore_options, runtime=build_operator_runtime)
def reconcile_store(
    *,
    is_forced: Annotated[
        bool, typer.Option("--force", help="Reconcile a store that has detected no rollback.")
    ] = False,
    options: "RestoreOptions",
    configuration_path: Path,
    runtime: "Runtime",
    as_json: JsonOption = False,
) -> None:
    """Return a store that was put back from a copy to service, and charge for the time that it has lost."""
    from dpsplit.administration import restore

    path = restore.choose_reconciliation_path(runtime)
    stderr_console.print(f"If this is interrupted after {path} exists, restore that file.", soft_wrap=True)
    result = _run_restore(
        runtime,
        configuration_path,
        lambda: restore.reconcile_store(runtime, path, options, is_forced=is_forced),
        resets_data=False,
    )
    _print_result(result, as_json)


def _run_restore(
    runtime: "Runtime",
    configuration_path: Path,
    restore: Callable[[], Awaitable["RestoreResult"]],
    *,
    resets_data: bool,
) -> "RestoreResult":
    """Run `restore`. A stopped store on this machine is started for it, after a reset if `resets_data`."""
    from dpsplit.configuration.deployment import get_deployment_directory
    from dpsplit.configuration.endpoints import LOOPBACK_HOST
    from dpsplit.launcher.processes import LOG_DIRECTORY_NAME, Launcher, wait_until_all_ready
    from dpsplit.launcher.roles import ServerProgram, run_until_terminated
    from dpsplit.store.server import is_member_running, reset_store
    from dpsplit.transport.credentials import Credentials

    async def restore_with_store() -> "RestoreResult":
        configuration, members = runtime.configuration, runtime.configuration.store.members
        if any(member.host != LOOPBACK_HOST or is_member_running(member) for member in members):
            return await restore()
        for member in members:
            Credentials(configuration.get_credentials_directory(member.role, member.name))  # fails before any reset
        for member in members:
            if resets_data and (kept_path := reset_store(configuration, member.name)):
                stderr_console.print(f"The previous data is kept in {kept_path}", soft_wrap=True)
        log_directory = get_deployment_directory(configuration_path) / LOG_DIRECTORY_NAME
        async with Launcher(ServerProgram, [str(configuration_path.resolve())], log_directory) as launcher:
            await wait_until_all_ready([await launcher.start_process(member.role, member.name) for member in members])
            return await restore()

    if (result := run_until_terminated(restore_with_store())) is None:
        raise DpsplitError("the restore was interrupted; the store serves no other role until it is repeated")
    return result


def _print_result(result: "RestoreResult", as_json: bool) -> None:
    from dpsplit.privacy.accounting import COST_PER_EPSILON, convert_cost_to_rho

    if as_json:
        print_json(dataclasses.asdict(result))
        return
    print(f"Restored {result.device_count:,} accounts, and repeated {result.repeated_action_count:,} later actions.")
    epsilon, rho = result.max_feature_charge / COST_PER_EPSILON, convert_cost_to_rho(result.max_training_charge)
    for name, charge, exhausted_count in (
        ("Feature", f"epsilon {format_number(epsilon)}", result.feature_exhausted_count),
        ("Training", f"rho {format_number(rho)}", result.training_exhausted_count),
    ):
        print(
            f"{name} budgets were charged up to {charge} for "
            f"{result.charged_duration_s:,.0f} s; {exhausted_count:,} are exhausted."
        )
    if result.closed_count:
        print(f"{result.closed_count:,} cameras of an earlier release give local results until `dpsplit budget open`.")
    model = "latest imported model" if result.repeated_model_count > result.lost_model_count else "backup's model"
    print(f"The {model} becomes version {result.first_version}. Start any stopped server.")
    print("Cameras that hold a later approval give local results until `dpsplit models approve`, or its --watch, runs.")
    print("Lines and zones that changed after the backup return from any feed service that has kept its disk.")
    if result.lost_model_count:
        print(f"Repeat the {result.lost_model_count} later model imports or rollbacks in `dpsplit privacy-report`.")


def reset_member(
    name: Annotated[str, typer.Argument(help="The name of this machine's store member, which must be stopped.")],
    configuration_path: ConfigurationOption = Path(),
) -> None:
    """Move a store member's data to a subdirectory, so that it starts empty and waits for `dpsplit restore`."""
    from dpsplit.configuration.deployment import load_configuration
    from dpsplit.store.server import reset_store

    if kept_path := reset_store(load_configuration(configuration_path), name):
        print(f"The previous data is kept in {kept_path}")
    print(f"Start {name}. Once every member is reset and running, run `dpsplit restore`.")
