"""`dpsplit budget`."""

import dataclasses
import math
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from dpsplit.cli.adapter import CommandGroup, OptionGroup
from dpsplit.cli.confirmation import YesOption, confirm_changes
from dpsplit.cli.operator import (
    BudgetGroup,
    ConfigurationOption,
    CsvOption,
    DevicesArgument,
    OperatorRuntime,
    ReasonOption,
    run_with_client,
    select_devices,
)
from dpsplit.cli.output import (
    Result,
    describe_changes,
    format_guarantees,
    format_number,
    format_table,
)
from dpsplit.common.errors import InvalidInputError

if TYPE_CHECKING:
    from dpsplit.accountant.ledger import Account, BudgetPlan
    from dpsplit.accountant.plan_changes import PlanChanges

app = CommandGroup("Plan, read, open and raise privacy budgets.")

_MAX_TABLE_ROW_COUNT = 50


@app.command("plan")
def plan_budgets(options: BudgetGroup, configuration_path: ConfigurationOption = Path()) -> Result:
    """Print one device's budgets, every epsilon and its monthly bandwidth. This needs no deployment."""
    from dpsplit.configuration.deployment import CONFIGURATION_FILE_NAME, load_configuration
    from dpsplit.launcher.local_configuration import build_local_table, parse_table
    from dpsplit.monitoring.budget_report import describe_plan

    has_deployment = configuration_path != Path() or Path(CONFIGURATION_FILE_NAME).exists()
    configuration = (
        load_configuration(configuration_path) if has_deployment else parse_table(build_local_table(), Path())
    )
    plan = describe_plan(configuration, options)
    sizes = {name: f"{size_bytes / 1e9:.2f} GB" for name, size_bytes in plan["monthly_bytes"].items()}
    lines = [
        f"Profile {plan['profile']}, {plan['fps']:g} frames/s, {plan['hours_per_day']:g} hours a day, "
        f"{plan['lifetime_years']:g} years: {plan['planned_frame_count']:,} frames",
        f"Budgets: epsilon {format_number(plan['feature_epsilon'])} for features "
        f"({format_number(plan['feature_hours'])} hours at the cap), "
        f"rho {format_number(plan['training_rho'])} for training\n",
        *format_guarantees(plan["guarantees"]),
        f"\nPer device and month: {sizes['releases']} of releases up, {sizes['replies']} of replies down, "
        f"and about {sizes['models']} of model versions down",
    ]
    return Result(plan, lines)


@app.command("show")
def list_accounts(runtime: OperatorRuntime, device_ids: DevicesArgument = None, csv_path: CsvOption = None) -> Result:
    """Print spend and an exhaustion forecast, by default for every device, earliest exhaustion first."""
    from dpsplit.accountant.summary import describe_account

    devices = select_devices(device_ids, csv_path) if device_ids or csv_path else None
    accounts = run_with_client(runtime, lambda client: client.read_accounts(devices))
    rows = [describe_account(account, runtime.configuration) for account in accounts.values()]
    rows.sort(
        key=lambda row: (row["state"] == "revoked", math.inf if (days := row["forecast_days_left"]) is None else days)
    )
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
    cells = ([row["device_id"], row["state"], *(format_number(row[key]) for key in columns)] for row in shown_rows)
    lines = list(format_table(["Device", "State", *columns.values()], cells))
    if len(shown_rows) < len(rows):
        lines.append(f"and {len(rows) - len(shown_rows):,} more; name them, or use --json")
    return Result({"devices": rows}, lines)


@dataclasses.dataclass
class _Selection:
    options: BudgetGroup
    device_ids: DevicesArgument = None
    csv_path: CsvOption = None
    is_whole_fleet: Annotated[
        bool, typer.Option("--all", help="Every device that is not revoked, exhausted or given a budget of its own.")
    ] = False


SelectionGroup = Annotated[_Selection, OptionGroup(_Selection)]


@app.command("open")
def open_budgets(
    selection: SelectionGroup, runtime: OperatorRuntime, reason: ReasonOption = "", is_confirmed: YesOption = False
) -> Result:
    """Open feature budgets in epsilon for cameras that an earlier release enrolled. Each keeps its own plan."""
    from dpsplit.accountant.plan_changes import plan_openings
    from dpsplit.monitoring.budget_preview import describe_openings

    if selection.options.training_rho is not None:
        raise InvalidInputError("--training-rho: training budgets carry over; use `dpsplit budget raise`")
    accounts, plans, note = _plan_changes(runtime, selection, plan_openings, "opened")
    if plans:
        confirm_changes(
            f"These cameras ({len(plans):,}) will release under the guarantees below, which cannot be undone. The "
            "bound for a whole frame becomes stronger, and that for a face weaker. Earlier spend stays on record, "
            "and training budgets stay as they are.",
            describe_openings(runtime.configuration, accounts, plans),
            is_confirmed=is_confirmed,
        )
    changed_ids = run_with_client(runtime, lambda client: client.open_budgets(plans, previewed=accounts, reason=reason))
    return describe_changes("opened", changed_ids, len(accounts), note)


@app.command("raise")
def raise_budgets(
    selection: SelectionGroup, runtime: OperatorRuntime, reason: ReasonOption, is_confirmed: YesOption = False
) -> Result:
    """Raise budgets to new totals, after a preview. Each device keeps its own plan, and higher totals stay."""
    from dpsplit.accountant.budget_options import BudgetOptions
    from dpsplit.accountant.plan_changes import plan_raises
    from dpsplit.monitoring.budget_preview import describe_raises

    if selection.options == BudgetOptions() and not selection.csv_path:
        raise InvalidInputError("give a new total: --lifetime-years, --feature-epsilon or --training-rho")
    accounts, plans, note = _plan_changes(runtime, selection, plan_raises, "raised")
    if plans:
        confirm_changes(
            f"Devices to change: {len(plans):,}. A higher total weakens the lifetime guarantee, and cannot be undone.",
            describe_raises(runtime.configuration, accounts, plans),
            is_confirmed=is_confirmed,
        )
    changed_ids = run_with_client(
        runtime, lambda client: client.raise_budgets(plans, previewed=accounts, reason=reason)
    )
    return describe_changes("raised", changed_ids, len(accounts), note)


def _plan_changes(
    runtime: OperatorRuntime, selection: _Selection, plan_changes: "Callable[..., PlanChanges]", verb: str
) -> "tuple[dict[str, Account], dict[str, BudgetPlan], str]":
    """Return the selected accounts, the plans of those that change, and a note on those that `--all` skips."""
    from dpsplit.monitoring.budget_preview import describe_devices

    options, is_named = selection.options, not selection.is_whole_fleet
    if sum(map(bool, (selection.device_ids, selection.csv_path, selection.is_whole_fleet))) != 1:
        raise InvalidInputError("give exactly one of device names, --csv and --all")
    if options.changes_usage and not is_named:
        raise InvalidInputError("--all keeps each device's own --profile, --fps and --hours-per-day; name the devices")
    devices = select_devices(selection.device_ids, selection.csv_path, options) if is_named else None
    accounts = run_with_client(runtime, lambda client: client.read_accounts(devices))
    if devices is None:
        accounts = {device_id: account for device_id, account in accounts.items() if not account.is_revoked}
        devices = dict.fromkeys(accounts, options)
    plans, skipped_ids = plan_changes(runtime.configuration, accounts, devices, is_named=is_named)
    notes = (f"Not {verb} unless named, because {cause}: {describe_devices(ids)}" for cause, ids in skipped_ids.items())
    return accounts, plans, "\n".join(notes)
