"""`dpsplit budget`."""

import math
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from dpsplit.cli.confirmation import YesOption, confirm_changes
from dpsplit.cli.operator import (
    CsvOption,
    DevicesArgument,
    ReasonOption,
    build_budget_options,
    build_operator_runtime,
    run_with_client,
    select_devices,
)
from dpsplit.cli.option_groups import add_option_groups
from dpsplit.cli.output import (
    ConfigurationOption,
    JsonOption,
    format_number,
    print_changes,
    print_guarantees,
    print_json,
    print_table,
    stderr_console,
)
from dpsplit.common.errors import InvalidInputError

if TYPE_CHECKING:
    from dpsplit.accountant.budget_options import BudgetOptions
    from dpsplit.accountant.ledger import Account, BudgetPlan
    from dpsplit.accountant.plan_changes import PlanChanges
    from dpsplit.transport.runtime import Runtime

app = typer.Typer(help="Plan, read, open and raise privacy budgets.", no_args_is_help=True)

_MAX_TABLE_ROW_COUNT = 50

AllOption = Annotated[
    bool, typer.Option("--all", help="Every device that is not revoked, exhausted or given a budget of its own.")
]


@app.command("plan")
@add_option_groups(options=build_budget_options)
def print_plan(
    *,
    options: "BudgetOptions",
    configuration_path: ConfigurationOption = Path(),
    as_json: JsonOption = False,
) -> None:
    """Print one device's budgets, every epsilon and its monthly bandwidth. This needs no deployment."""
    from dpsplit.configuration.deployment import CONFIGURATION_FILE_NAME, load_configuration
    from dpsplit.launcher.local_configuration import build_local_table, parse_table
    from dpsplit.monitoring.budget_report import describe_plan

    has_deployment = configuration_path != Path() or Path(CONFIGURATION_FILE_NAME).exists()
    configuration = (
        load_configuration(configuration_path) if has_deployment else parse_table(build_local_table(), Path())
    )
    plan = describe_plan(configuration, options)
    if as_json:
        print_json(plan)
        return
    print(
        f"Profile {plan['profile']}, {plan['fps']:g} frames/s, {plan['hours_per_day']:g} hours a day, "
        f"{plan['lifetime_years']:g} years: {plan['planned_frame_count']:,} frames\n"
        f"Budgets: epsilon {format_number(plan['feature_epsilon'])} for features "
        f"({format_number(plan['feature_hours'])} hours at the cap), "
        f"rho {format_number(plan['training_rho'])} for training\n"
    )
    print_guarantees(plan["guarantees"])
    sizes = {name: f"{size_bytes / 1e9:.2f} GB" for name, size_bytes in plan["monthly_bytes"].items()}
    print(
        f"\nPer device and month: {sizes['releases']} of releases up, {sizes['replies']} of replies down, "
        f"and about {sizes['models']} of model versions down"
    )


@app.command("show")
@add_option_groups(runtime=build_operator_runtime)
def print_accounts(
    *, device_ids: DevicesArgument = None, csv_path: CsvOption = None, runtime: "Runtime", as_json: JsonOption = False
) -> None:
    """Print spend and an exhaustion forecast, by default for every device, earliest exhaustion first."""
    from dpsplit.accountant.summary import describe_account

    devices = select_devices(device_ids, csv_path) if device_ids or csv_path else None
    accounts = run_with_client(runtime, lambda client: client.read_accounts(devices))
    rows = [describe_account(account, runtime.configuration) for account in accounts.values()]
    rows.sort(
        key=lambda row: (row["state"] == "revoked", math.inf if (days := row["forecast_days_left"]) is None else days)
    )
    if as_json:
        print_json({"devices": rows})
        return
    shown_rows = rows if devices else rows[:_MAX_TABLE_ROW_COUNT]
    columns = {
        "feature_epsilon_spent": "Feature epsilon",
        "feature_epsilon": "of",
        "remaining_hours": "Hours at the cap",
        "training_rho_spent": "Training rho",
        "training_rho": "of",
        "planned_days_left": "Days planned",
        "forecast_days_left": "Days forecast",
    }
    if any(row["feature_rho"] is not None for row in shown_rows):
        columns |= {"feature_rho_spent": "Frozen rho", "feature_rho": "of"}
    print_table(
        ["Device", "State", *columns.values()],
        ([row["device_id"], row["state"], *(format_number(row[key]) for key in columns)] for row in shown_rows),
    )
    if len(shown_rows) < len(rows):
        print(f"and {len(rows) - len(shown_rows):,} more; name them, or use --json")


@app.command("open")
@add_option_groups(options=build_budget_options, runtime=build_operator_runtime)
def open_budgets(
    *,
    device_ids: DevicesArgument = None,
    csv_path: CsvOption = None,
    is_whole_fleet: AllOption = False,
    options: "BudgetOptions",
    reason: ReasonOption = "",
    is_confirmed: YesOption = False,
    runtime: "Runtime",
    as_json: JsonOption = False,
) -> None:
    """Open feature budgets in epsilon for cameras that an earlier release enrolled. Each keeps its own plan."""
    from dpsplit.accountant.plan_changes import plan_openings
    from dpsplit.monitoring.budget_preview import describe_openings

    accounts, plans, skipped_ids = _plan_changes(runtime, plan_openings, device_ids, csv_path, is_whole_fleet, options)
    if plans:
        confirm_changes(
            f"These cameras ({len(plans):,}) will release under the guarantees below, which cannot be undone. The "
            "bound for a whole frame becomes stronger, and that for a face weaker. Earlier spend stays on record.",
            describe_openings(runtime.configuration, accounts, plans),
            is_confirmed=is_confirmed,
        )
    changed_ids = run_with_client(runtime, lambda client: client.open_budgets(plans, reason=reason))
    _print_result("opened", changed_ids, len(accounts), skipped_ids, as_json=as_json)


@app.command("raise")
@add_option_groups(options=build_budget_options, runtime=build_operator_runtime)
def raise_budgets(
    *,
    reason: ReasonOption,
    device_ids: DevicesArgument = None,
    csv_path: CsvOption = None,
    is_whole_fleet: AllOption = False,
    options: "BudgetOptions",
    is_confirmed: YesOption = False,
    runtime: "Runtime",
    as_json: JsonOption = False,
) -> None:
    """Raise budgets to new totals, after a preview. Each device keeps its own plan, and higher totals stay."""
    from dpsplit.accountant.budget_options import BudgetOptions
    from dpsplit.accountant.plan_changes import plan_raises
    from dpsplit.monitoring.budget_preview import describe_raises

    if options == BudgetOptions() and not csv_path:
        raise InvalidInputError("give a new total: --lifetime-years, --feature-epsilon or --training-rho")
    accounts, plans, skipped_ids = _plan_changes(runtime, plan_raises, device_ids, csv_path, is_whole_fleet, options)
    if plans:
        confirm_changes(
            f"The lifetime guarantee of {len(plans):,} devices will become weaker, which cannot be undone.",
            describe_raises(runtime.configuration, accounts, plans),
            is_confirmed=is_confirmed,
        )
    changed_ids = run_with_client(runtime, lambda client: client.raise_budgets(plans, reason=reason))
    _print_result("raised", changed_ids, len(accounts), skipped_ids, as_json=as_json)


def _plan_changes(
    runtime: "Runtime",
    plan_changes: "Callable[..., PlanChanges]",
    device_ids: list[str] | None,
    csv_path: Path | None,
    is_whole_fleet: bool,
    options: "BudgetOptions",
) -> "tuple[dict[str, Account], dict[str, BudgetPlan], dict[str, list[str]]]":
    """Return the selected accounts, the plans of those that change, and those that `--all` skips."""
    if sum(map(bool, (device_ids, csv_path, is_whole_fleet))) != 1:
        raise InvalidInputError("give exactly one of device names, --csv and --all")
    if is_whole_fleet and options.changes_usage:
        raise InvalidInputError("--all keeps each device's own --profile, --fps and --hours-per-day; name the devices")
    selection = None if is_whole_fleet else select_devices(device_ids, csv_path, options)
    accounts = run_with_client(runtime, lambda client: client.read_accounts(selection))
    if selection is None:
        accounts = {device_id: account for device_id, account in accounts.items() if not account.is_revoked}
        selection = dict.fromkeys(accounts, options)
    return accounts, *plan_changes(runtime.configuration, accounts, selection, is_named=not is_whole_fleet)


def _print_result(
    verb: str, changed_ids: list[str], selected_count: int, skipped_ids: dict[str, list[str]], *, as_json: bool
) -> None:
    from dpsplit.monitoring.budget_preview import describe_devices

    for reason, device_ids in skipped_ids.items():
        stderr_console.print(
            f"Not {verb} unless named, because {reason}: {describe_devices(device_ids)}", soft_wrap=True
        )
    print_changes(verb, changed_ids, selected_count, as_json=as_json)
