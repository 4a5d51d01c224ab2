"""`dpsplit store`: the maintenance of an etcd store."""

from typing import Annotated

import typer

from dpsplit.cli.adapter import CommandGroup
from dpsplit.cli.confirmation import YesOption, confirm_changes
from dpsplit.cli.operator import ConfigurationGroup, OperatorRuntime, run_calls
from dpsplit.common.errors import InvalidInputError, UnavailableError

app = CommandGroup("Maintain an etcd store.")


@app.command("compact")
def compact_members(runtime: OperatorRuntime) -> None:
    """Drop superseded values and shrink each member's file, one member at a time. A running backup starts over."""
    from dpsplit.protocol.identity import Role
    from dpsplit.protocol.messages import Empty
    from dpsplit.store.etcd.messages import COMPACT_MEMBER
    from dpsplit.store.etcd.space import COMPACTION_TIMEOUT_S

    async def compact_each_member() -> None:
        failures = []
        for member in runtime.fleet.get_endpoints(Role.STORE):
            try:
                used_bytes = await runtime.client.call_method(
                    member, COMPACT_MEMBER, Empty(), timeout_s=2 * COMPACTION_TIMEOUT_S
                )
            except UnavailableError as error:
                failures.append(f"{member.name} was not compacted: {error}")
            else:
                print(f"{member.name} uses {used_bytes / 2**20:,.0f} MiB", flush=True)
        if failures:
            raise UnavailableError("; ".join(failures))

    _require_etcd(runtime.configuration)
    run_calls(runtime, compact_each_member())


@app.command("rejoin")
def set_data_aside(
    name: Annotated[str, typer.Argument(help="The name of this machine's member, which must be stopped.")],
    configuration: ConfigurationGroup,
    is_confirmed: YesOption = False,
) -> None:
    """Move a member's unreadable data to a subdirectory, so that it copies the store from the other two."""
    from dpsplit.protocol.identity import Role
    from dpsplit.store.server import set_store_aside

    _require_etcd(configuration)
    configuration.get_endpoint(Role.STORE, name)
    changes = [
        "The store continues from the more recent of the other two disks, and refuses to start if one is empty.",
        "Acknowledged writes can be lost only if one of those two was put back from an old copy.",
    ]
    confirm_changes(f"The data of {name} will no longer count:", changes, is_confirmed=is_confirmed)
    if kept_path := set_store_aside(configuration, name):
        print(f"The previous data is kept in {kept_path}")
    print(f"Start {name}.")


def _require_etcd(configuration: ConfigurationGroup) -> None:
    if configuration.store.kind != "etcd":
        raise InvalidInputError(f'this command needs store.kind = "etcd", got "{configuration.store.kind}"')
