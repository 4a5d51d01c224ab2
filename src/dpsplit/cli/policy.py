"""`dpsplit offloading`, `dpsplit rounds` and `dpsplit fleet`: the commands that sign a fleet statement."""

from typing import TYPE_CHECKING, Annotated

import typer

from dpsplit.cli.adapter import CommandGroup
from dpsplit.cli.confirmation import YesOption, confirm_changes
from dpsplit.cli.operator import OperatorRuntime, ReasonOption, run_calls, run_with_client
from dpsplit.cli.output import Result, format_table, print_note
from dpsplit.common.errors import ConflictError

if TYPE_CHECKING:
    from dpsplit.administration.operator_client import OperatorClient
    from dpsplit.protocol.fleet_statement import ServerAddress

offloading_app = CommandGroup("Stop or resume offloading in the whole fleet.")
rounds_app = CommandGroup("Pause or resume training rounds.")
fleet_app = CommandGroup("Show the signed fleet statement, or publish the servers' addresses.")


@offloading_app.command("stop")
def stop_offloading(runtime: OperatorRuntime, reason: ReasonOption = "") -> Result:
    """Make every edge refuse releases, and raise no grant."""
    run_with_client(runtime, lambda client: client.set_offloading_stopped(True, reason=reason), allows_rollback=True)
    return Result(
        {"is_offloading_stopped": True},
        "offloading is stopped; cameras give only local results",
    )


@offloading_app.command("resume")
def resume_offloading(runtime: OperatorRuntime, reason: ReasonOption = "") -> Result:
    """End a stop."""
    run_with_client(runtime, lambda client: client.set_offloading_stopped(False, reason=reason))
    return Result({"is_offloading_stopped": False}, "offloading is running")


@rounds_app.command("pause")
def pause_rounds(runtime: OperatorRuntime, reason: ReasonOption = "") -> Result:
    """Open no further round."""
    run_with_client(runtime, lambda client: client.set_training_paused(True, reason=reason), allows_rollback=True)
    return Result({"is_training_paused": True}, "rounds are paused; an open round still closes")


@rounds_app.command("resume")
def resume_rounds(runtime: OperatorRuntime, reason: ReasonOption = "") -> Result:
    """End a pause."""
    run_with_client(runtime, lambda client: client.set_training_paused(False, reason=reason))
    return Result({"is_training_paused": False}, "rounds are not paused")


@fleet_app.command("show")
def read_statement(runtime: OperatorRuntime) -> Result:
    """Print the highest statement of this machine and of the servers that answer, and the number that each holds."""
    from dpsplit.administration.statement_publisher import list_servers
    from dpsplit.transport.statement_relay import poll_servers

    async def read_numbers() -> list[tuple[str, str, str, int | None]]:
        await poll_servers(runtime, list_servers(runtime))  # this can add servers
        numbers = await poll_servers(runtime, servers := list_servers(runtime))
        return [(item.role, item.name, f"{item.host}:{item.port}", numbers.get(item)) for item in servers]

    rows, fleet = run_calls(runtime, read_numbers()), runtime.fleet
    if not fleet.statement.number:
        print_note(
            "note: no statement exists. Revocations and switches of an earlier release apply, but are listed here only "
            "after `dpsplit fleet publish`"
        )
    summary = {
        "number": fleet.statement.number,
        "revoked_device_count": len(fleet.revoked_device_keys),
        "revoked_credential_count": len(fleet.revoked_credential_keys),
        "is_offloading_stopped": fleet.statement.is_offloading_stopped,
        "is_training_paused": fleet.statement.is_training_paused,
        "min_approval_serial": fleet.statement.min_approval_serial,
    }
    columns = ("role", "name", "address", "number")
    table = format_table([column.capitalize() for column in columns], rows)
    lines = [*(f"{name}: {value}" for name, value in summary.items()), "", *table]
    return Result(summary | {"servers": [dict(zip(columns, row, strict=True)) for row in rows]}, lines)


@fleet_app.command("publish")
def publish_servers(
    runtime: OperatorRuntime,
    accepts_unverified: Annotated[
        bool, typer.Option("--unverified", help="Continue from a stored statement whose signature is not valid.")
    ] = False,
    is_confirmed: YesOption = False,
    reason: ReasonOption = "",
) -> Result:
    """Tell every server and camera to use the servers of this machine's configuration."""
    from dpsplit.administration.statement_publisher import (
        find_unsigned_changes,
        list_configured_addresses,
        read_initial_addresses,
    )
    from dpsplit.counts.maintenance.feed_handover import check_feed_handover
    from dpsplit.transport.statement_relay import prefer_configured_store

    fleet, servers = runtime.fleet, list_configured_addresses(runtime.configuration)

    async def publish_statement(client: "OperatorClient") -> None:
        stored = await client.read_statement(accepts_unverified=accepts_unverified)
        initial_servers = read_initial_addresses(runtime)
        published = fleet.statement.servers or initial_servers or servers
        retired_servers = tuple(
            server
            for server in dict.fromkeys(published + initial_servers)
            if server not in servers + fleet.statement.retired_servers
        )
        changes = [f"remove {_describe_server(server)}" for server in retired_servers]
        changes += [f"add {_describe_server(server)}" for server in servers if server not in published]
        changes += await check_feed_handover(runtime, published)
        if accepts_unverified:
            changes.append(
                f"sign statement {fleet.statement.number} again without verifying it: it revokes "
                f"{len(fleet.revoked_device_keys)} devices and {len(fleet.revoked_credential_keys)} other keys"
            )
        if unsigned := find_unsigned_changes(runtime, stored):
            body = unsigned.decode_body()
            changes.append(
                f"sign the store's records of an earlier release: they revoke {len(unsigned.decode_device_keys())} "
                f"devices and {len(body.revoked_credential_keys)} other keys"
                f"{', stop offloading' * body.is_offloading_stopped}{', pause rounds' * body.is_training_paused}"
            )
        if not (fleet.statement.servers or initial_servers):
            print_note("note: no earlier addresses are recorded, so each host keeps the addresses of its own file")
        if changes:
            confirm_changes("Every server and camera will apply these changes:", changes, is_confirmed=is_confirmed)

        def check_listed_servers() -> None:
            if (fleet.statement.servers or servers) not in (published, servers):
                raise ConflictError(
                    "nothing was changed: another command has published servers meanwhile; repeat this one"
                )

        action = client.build_action("publish_servers", reason)
        await client.change_statement(
            action,
            servers=servers,
            retired_servers=retired_servers,
            unsigned=unsigned,
            check_previous=check_listed_servers,
            is_forced=True,
        )

    run_calls(runtime, prefer_configured_store(runtime))
    run_with_client(runtime, publish_statement)
    number = fleet.statement.number
    return Result({"number": number}, f"published statement {number} with {len(servers)} servers")


def _describe_server(server: "ServerAddress") -> str:
    partition = f" for partition {server.partition}" if server.partition.count > 1 else ""
    return f"{server.role} {server.name} at {server.host}:{server.port}{partition}"
