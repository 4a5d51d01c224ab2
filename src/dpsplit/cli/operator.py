"""Options and set-up that the commands of a deployment share."""

import functools
from collections.abc import Awaitable, Callable, Coroutine
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer

from dpsplit.cli.adapter import OptionGroup
from dpsplit.common.errors import InvalidInputError

if TYPE_CHECKING:
    from dpsplit.accountant.budget_options import BudgetOptions
    from dpsplit.administration.operator_client import OperatorClient
    from dpsplit.configuration.deployment import Configuration
    from dpsplit.transport.runtime import Runtime

ResultT = TypeVar("ResultT")

ConfigurationOption = Annotated[
    Path,
    typer.Option("--config", envvar="DPSPLIT_CONFIG", help="The configuration file, or the directory that holds it."),
]
ReasonOption = Annotated[str, typer.Option(help="One line for the log of operator actions.")]
DevicesArgument = Annotated[list[str] | None, typer.Argument(metavar="[DEVICE]...", show_default=False)]
CsvOption = Annotated[
    Path | None,
    typer.Option(
        "--csv",
        help="A table with a device_id column, and budget options. An enrolment takes other columns as labels.",
    ),
]
ServerNameOption = Annotated[
    str | None, typer.Option(help="The server's name. [default: the one whose credentials are on this machine]")
]


def _build_budget_options(
    profile: Annotated[
        str | None, typer.Option(help="The profile whose rate sizes the budget. [default: privacy.profile]")
    ] = None,
    fps: Annotated[float | None, typer.Option(help="Frames per second. [default: fleet.fps]")] = None,
    hours_per_day: Annotated[
        float | None, typer.Option(help="Operating hours per day. [default: fleet.hours_per_day]")
    ] = None,
    lifetime_years: Annotated[
        float | None, typer.Option(help="The total lifetime. [default for a new account: fleet.lifetime_years]")
    ] = None,
    feature_epsilon: Annotated[
        float | None, typer.Option(help="The total feature budget, instead of the derived one.")
    ] = None,
    training_rho: Annotated[float | None, typer.Option(help="The total training budget.")] = None,
    feature_rho: Annotated[str | None, typer.Option(hidden=True)] = None,
) -> "BudgetOptions":
    from dpsplit.accountant.budget_options import FEATURE_RHO_MESSAGE, parse_budget_options

    if feature_rho is not None:
        raise InvalidInputError(f"--feature-rho {feature_rho}: {FEATURE_RHO_MESSAGE}")
    return parse_budget_options(profile, fps, hours_per_day, lifetime_years, feature_epsilon, training_rho)


def read_configuration(configuration_path: ConfigurationOption = Path()) -> "Configuration":
    from dpsplit.configuration.deployment import load_configuration

    return load_configuration(configuration_path)


BudgetGroup = Annotated["BudgetOptions", OptionGroup(_build_budget_options)]
ConfigurationGroup = Annotated["Configuration", OptionGroup(read_configuration)]


def build_operator_runtime(
    configuration: ConfigurationGroup,
    operator_name: Annotated[
        str, typer.Option("--operator", envvar="DPSPLIT_OPERATOR", help="The name of the operator's credentials.")
    ] = "operator",
) -> "Runtime":
    from dpsplit.protocol.identity import Role
    from dpsplit.transport.runtime import Runtime

    return Runtime(configuration, Role.OPERATOR, operator_name)


def build_monitor_runtime(
    configuration: ConfigurationGroup,
    monitor_name: Annotated[str, typer.Option("--name", help="The name of the monitor's credentials.")] = "monitor",
) -> "Runtime":
    from dpsplit.protocol.identity import Role
    from dpsplit.transport.runtime import Runtime

    return Runtime(configuration, Role.MONITOR, monitor_name)


OperatorRuntime = Annotated["Runtime", OptionGroup(build_operator_runtime)]
MonitorRuntime = Annotated["Runtime", OptionGroup(build_monitor_runtime)]


def run_calls(runtime: "Runtime", calls: Coroutine[Any, Any, ResultT]) -> ResultT:
    import asyncio

    import uvloop

    from dpsplit.common.event_loop import handle_loop_exception
    from dpsplit.transport.statement_relay import refresh_statement

    async def await_calls() -> ResultT:
        asyncio.get_running_loop().set_exception_handler(handle_loop_exception)
        try:
            await refresh_statement(runtime)
            return await calls
        finally:
            calls.close()  # it has not started if the credentials are unreadable
            await runtime.client.close()

    return uvloop.run(await_calls())


def run_with_client(
    runtime: "Runtime", operation: Callable[["OperatorClient"], Awaitable[ResultT]], *, allows_rollback: bool = False
) -> ResultT:
    from dpsplit.administration.operator_client import open_operator_client

    async def run_operation() -> ResultT:
        async with open_operator_client(runtime, allows_rollback=allows_rollback) as client:
            return await operation(client)

    return run_calls(runtime, run_operation())


def select_devices(
    device_ids: list[str] | None,
    csv_path: Path | None,
    options: "BudgetOptions | None" = None,
    *,
    has_labels: bool = False,
) -> dict[str, "BudgetOptions"]:
    """Return the named devices, or those of the CSV file. A value in the file overrides the one in `options`."""
    from dpsplit.accountant.budget_options import BudgetOptions
    from dpsplit.protocol.identity import check_name
    from dpsplit.trust.device_table import read_device_table

    options = options or BudgetOptions()
    if bool(device_ids) == bool(csv_path):
        raise InvalidInputError("give either names or --csv")
    if csv_path:
        apply_defaults = functools.cache(lambda row: row.apply_defaults(options))
        rows = read_device_table(csv_path, has_labels=has_labels)
        return {device_id: apply_defaults(row) for device_id, row in rows.items()}
    return dict.fromkeys(map(check_name, device_ids or ()), options)
