"""`dpsplit offloading` and `dpsplit rounds`: the two fleet-wide switches."""

from pathlib import Path

import typer

from dpsplit.cli import operator
from dpsplit.cli.operator import DEFAULT_OPERATOR, OperatorOption, ReasonOption
from dpsplit.cli.output import ConfigurationOption, JsonOption, print_json

offloading_app = typer.Typer(help="Stop or resume offloading in the whole fleet.", no_args_is_help=True)
rounds_app = typer.Typer(help="Pause or resume training rounds.", no_args_is_help=True)


def switch_offloading(
    context: typer.Context,
    reason: ReasonOption = "",
    configuration_path: ConfigurationOption = Path(),
    operator_name: OperatorOption = DEFAULT_OPERATOR,
    as_json: JsonOption = False,
) -> None:
    is_stopped = context.info_name == "stop"
    runtime = operator.build_operator_runtime(configuration_path, operator_name)
    operator.run_with_client(runtime, lambda client: client.set_offloading_stopped(is_stopped, reason=reason))
    if as_json:
        print_json({"is_offloading_stopped": is_stopped})
    else:
        print("offloading is stopped; devices use their local model" if is_stopped else "offloading is running")


def switch_rounds(
    context: typer.Context,
    reason: ReasonOption = "",
    configuration_path: ConfigurationOption = Path(),
    operator_name: OperatorOption = DEFAULT_OPERATOR,
    as_json: JsonOption = False,
) -> None:
    is_paused = context.info_name == "pause"
    runtime = operator.build_operator_runtime(configuration_path, operator_name)
    operator.run_with_client(runtime, lambda client: client.set_training_paused(is_paused, reason=reason))
    if as_json:
        print_json({"is_training_paused": is_paused})
    else:
        print("rounds are paused; an open round still closes" if is_paused else "rounds are not paused")


offloading_app.command("stop", help="Make every edge refuse releases, and raise no grant.")(switch_offloading)
offloading_app.command("resume", help="End a stop.")(switch_offloading)
rounds_app.command("pause", help="Open no further round.")(switch_rounds)
rounds_app.command("resume", help="End a pause.")(switch_rounds)
