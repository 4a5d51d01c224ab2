"""Options, set-up and text output that the operator's commands share."""

from __future__ import annotations

import math
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer

from dpsplit.cli.output import print_json
from dpsplit.protocol.errors import InvalidInputError

if TYPE_CHECKING:
    from dpsplit.accountant.client import OperatorClient
    from dpsplit.cluster.budget_options import BudgetOptions
    from dpsplit.protocol.runtime import Runtime

ResultT = TypeVar("ResultT")

OperatorOption = Annotated[
    str, typer.Option("--operator", envvar="DPSPLIT_OPERATOR", help="The name of the operator's credentials.")
]
ReasonOption = Annotated[str, typer.Option(help="One line for the log of operator actions.")]
DevicesArgument = Annotated[list[str] | None, typer.Argument(metavar="[DEVICE]...", show_default=False)]
CsvOption = Annotated[
    Path | None, typer.Option("--csv", help="A table with a device_id column, and budget options as further columns.")
]
BudgetProfileOption = Annotated[
    str | None, typer.Option(help="The profile whose rate sizes the budget. [default: privacy.profile]")
]
FpsOption = Annotated[float | None, typer.Option(help="Frames per second. [default: fleet.fps]")]
HoursOption = Annotated[float | None, typer.Option(help="Operating hours per day. [default: fleet.hours_per_day]")]
YearsOption = Annotated[float | None, typer.Option(help="The planned lifetime. [default: fleet.lifetime_years]")]
FeatureRhoOption = Annotated[float | None, typer.Option(help="The total feature budget, in place of the derived one.")]
TrainingRhoOption = Annotated[float | None, typer.Option(help="The total training budget.")]

DEFAULT_OPERATOR = "operator"


def build_operator_runtime(configuration_path: Path, name: str) -> Runtime:
    from dpsplit.protocol.configuration import load_configuration
    from dpsplit.protocol.identity import Role
    from dpsplit.protocol.runtime import Runtime

    return Runtime(load_configuration(configuration_path), Role.OPERATOR, name)


def run_with_client(runtime: Runtime, operation: Callable[[OperatorClient], Awaitable[ResultT]]) -> ResultT:
    import uvloop

    from dpsplit.accountant.client import open_operator_client

    async def run_operation() -> ResultT:
        async with open_operator_client(runtime) as client:
            return await operation(client)

    return uvloop.run(run_operation())


def select_devices(
    device_ids: list[str] | None, csv_path: Path | None, options: BudgetOptions | None = None
) -> dict[str, BudgetOptions]:
    """Return the named devices, or those of the CSV file. A value in the file overrides the one in `options`."""
    from dpsplit.cluster.budget_options import BudgetOptions
    from dpsplit.cluster.device_table import read_device_table
    from dpsplit.cluster.enrollment import check_name

    options = options or BudgetOptions()
    if bool(device_ids) == bool(csv_path):
        raise InvalidInputError("give either device names or --csv")
    if csv_path:
        return {device_id: row.apply_defaults(options) for device_id, row in read_device_table(csv_path).items()}
    return dict.fromkeys(map(check_name, device_ids or ()), options)


def print_changes(verb: str, changed_ids: list[str], selected_count: int, *, as_json: bool) -> None:
    unchanged_count = selected_count - len(changed_ids)
    if as_json:
        print_json({"changed": changed_ids, "unchanged_count": unchanged_count})
    else:
        print(f"{verb}: {len(changed_ids)}; unchanged: {unchanged_count}")


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns. No value is wrapped or cut off, whatever the terminal's width."""
    lines = [list(header), *([str(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    print("\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines))


def format_number(value: float | None) -> str:
    return "-" if value is None else f"{value:,.0f}" if value >= 1000 else f"{value:.3g}"


def format_epsilon(epsilon: float) -> str:
    """Round upwards, so that the text never states a stronger guarantee than the bound."""
    return f"{math.ceil(epsilon):,}" if epsilon >= 100 else f"{math.ceil(epsilon * 100) / 100:.2f}"


def print_guarantees(guarantees: Mapping[str, Mapping[str, Any]], delta: float) -> None:
    rows = ((format_epsilon(row["epsilon"]), format_number(row["rho"]), row["unit"]) for row in guarantees.values())
    print_table([f"Epsilon (delta {delta:g})", "Rho", "For inputs that differ in"], rows)
