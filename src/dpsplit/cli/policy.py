"""`dpsplit offloading`, `dpsplit rounds` and `dpsplit fleet`: the commands that sign a fleet statement."""

from typing import TYPE_CHECKING, Annotated

import typer

from dpsplit.cli.confirmation import YesOption, confirm_changes
from dpsplit.cli.control_room import run_calls
from dpsplit.cli.operator import ReasonOption, build_operator_runtime, run_with_client
from dpsplit.cli.option_groups import add_option_groups
from dpsplit.cli.output import JsonOption, print_json, print_table

if TYPE_CHECKING:
    from dpsplit.administration.operator_client import OperatorClient
    from dpsplit.protocol.fleet_statement import ServerAddress
    from dpsplit.transport.runtime import Runtime

offloading_app = typer.Typer(help="Stop or resume offloading in the whole fleet.", no_args_is_help=True)
rounds_app = typer.Typer(help="Pause or resume training rounds.", no_args_is_help=True)
fleet_app = typer.Typer(
    help="Show the signed fleet statement, or publish the servers' addresses.", no_args_is_help=True
)


def _add_switch_command(app: typer.Typer, name: str, description: str, message: str) -> None:
    is_offloading, is_set = app is offloading_app, name != "resume"

    @app.command(name, help=description)
    @add_option_groups(runtime=build_operator_runtime)
    def change_switch(*, reason: ReasonOption = "", runtime: "Runtime", as_json: JsonOption = False) -> None:
        async def commit_switch(client: "OperatorClient") -> None:
            set_switch = client.set_offloading_stopped if is_offloading else client.set_training_paused
            await set_switch(is_set, reason=reason)

        run_with_client(runtime, commit_switch, allows_rollback=is_set)
        if as_json:
            print_json({"is_offloading_stopped" if is_offloading else "is_training_paused": is_set})
        else:
            print(message)


_add_switch_command(
    offloading_app,
    "stop",
    "Make every edge refuse releases, and raise no grant.",
    "offloading is stopped; devices use their local model",
)
_add_switch_command(offloading_app, "resume", "End a stop.", "offloading is running")
_add_switch_command(rounds_app, "pause", "Open no further round.", "rounds are paused; an open round still closes")
_add_switch_command(rounds_app, "resume", "End a pause.", "rounds are not paused")


@fleet_app.command("show")
@add_option_groups(runtime=build_operator_runtime)
def print_statement(*, runtime: "Runtime", as_json: JsonOption = False) -> None:
    """Print the highest statement of this machine and of the servers that answer, and the number that each holds."""
    from dpsplit.administration.statement_publisher import list_servers
    from dpsplit.transport.statement_relay import poll_servers

    async def read_numbers() -> list[tuple[str, str, str, int | None]]:
        await poll_servers(runtime, list_servers(runtime))  # this can add servers
        numbers = await poll_servers(runtime, servers := list_servers(runtime))
        return [(item.role, item.name, f"{item.host}:{item.port}", numbers.get(item)) for item in servers]

    rows, fleet = run_calls(runtime, read_numbers()), runtime.fleet
    if not fleet.statement.number:
        typer.echo(
            "note: no statement exists. Revocations and switches of an earlier release apply, but are listed here only "
            "after `dpsplit fleet publish`",
            err=True,
        )
    summary = {
        "number": fleet.statement.number,
        "revoked_device_count": len(fleet.revoked_device_keys),
        "revoked_credential_count": len(fleet.revoked_credential_keys),
        "is_offloading_stopped": fleet.statement.is_offloading_stopped,
        "is_training_paused": fleet.statement.is_training_paused,
        "min_approval_serial": fleet.statement.min_approval_serial,
    }
    if as_json:
        columns = ("role", "name", "address", "number")
        print_json(summary | {"servers": [dict(zip(columns, row, strict=True)) for row in rows]})
    else:
        print(*(f"{name}: {value}" for name, value in summary.items()), sep="\n", end="\n\n")
        print_table(["Role", "Name", "Address", "Number"], ((*row, "-" if n is None else n) for *row, n in rows))


@fleet_app.command("publish")
@add_option_groups(runtime=build_operator_runtime)
def publish_servers(
    *,
    accepts_unverified: Annotated[
        bool, typer.Option("--unverified", help="Continue from a stored statement whose signature is not valid.")
    ] = False,
    is_confirmed: YesOption = False,
    reason: ReasonOption = "",
    runtime: "Runtime",
    as_json: JsonOption = False,
) -> None:
    """Tell every server and camera to use the servers of this machine's configuration."""
    from dpsplit.administration.statement_publisher import list_configured_addresses

    fleet, servers = runtime.fleet, list_configured_addresses(runtime.configuration)

    async def publish_statement(client: "OperatorClient") -> None:
        await client.read_statement(accepts_unverified=accepts_unverified)
        published = fleet.statement.servers or servers
        changes = [f"remove {_describe_server(server)}" for server in published if server not in servers]
        changes += [f"add {_describe_server(server)}" for server in servers if server not in published]
        if accepts_unverified:
            changes.append(
                f"sign statement {fleet.statement.number} again without verifying it: it revokes "
                f"{len(fleet.revoked_device_keys)} devices and {len(fleet.revoked_credential_keys)} other keys"
            )
        if changes:
            confirm_changes("Every server and camera will apply these changes:", changes, is_confirmed=is_confirmed)
        await client.change_statement(client.build_action("publish_servers", reason), servers=servers, is_forced=True)

    run_with_client(runtime, publish_statement)
    if as_json:
        print_json({"number": fleet.statement.number})
    else:
        print(f"published statement {fleet.statement.number} with {len(servers)} servers")


def _describe_server(server: "ServerAddress") -> str:
    return f"{server.role} {server.name} at {server.host}:{server.port}"
