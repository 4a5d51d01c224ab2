"""`dpsplit init`, `dpsplit init-helper` and `dpsplit up`."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from dpsplit.cli.camera import ModelOption, ProfileOption
from dpsplit.cli.control_room import serve_deployment_page
from dpsplit.cli.operator import read_configuration
from dpsplit.cli.output import Result, print_note
from dpsplit.common.errors import InvalidInputError

DirectoryArgument = Annotated[Path, typer.Argument(help="The deployment's directory.")]
_MAX_LOCAL_WORKER_COUNT = 4


def create_deployment(
    directory: DirectoryArgument,
    template_path: Annotated[
        Path | None, typer.Option("--from", help="A configuration file to use as it is, such as a multi-host one.")
    ] = None,
    edge_count: Annotated[int | None, typer.Option("--edges", min=1, max=256, help="[default: 1]")] = None,
    store_kind: Annotated[Literal["sqlite", "etcd"] | None, typer.Option("--store", help="[default: sqlite]")] = None,
    profile: ProfileOption = None,
    model_path: ModelOption = None,
    is_detection_only: Annotated[
        bool, typer.Option("--detection-only", help="Run no training rounds, even once a helper is configured.")
    ] = False,
    key_directory: Annotated[
        Path | None, typer.Option(help="For the approval key. [default: under $XDG_STATE_HOME/dpsplit/approval/]")
    ] = None,
) -> Result:
    """Create a deployment's configuration, certificate authority, server credentials, store and approval key."""
    from dpsplit.common.parallel import count_cores
    from dpsplit.configuration.deployment import CONFIGURATION_FILE_NAME, load_configuration
    from dpsplit.configuration.settings import read_toml_file
    from dpsplit.launcher.initialization import build_deployment_table, initialize_deployment
    from dpsplit.trust.approval_key import choose_user_key_directory

    file_content, key_path = None, None

    def get_key_directory(public_key: str) -> Path:
        nonlocal key_path
        key_path = str(key_directory or choose_user_key_directory(directory, public_key))
        return Path(key_path)

    if template_path is None:
        table = build_deployment_table(
            edge_count=edge_count or 1,
            store_kind=store_kind or "sqlite",
            profile=profile,
            model_path=model_path,
            is_detection_only=is_detection_only,
            worker_count=max(1, min(count_cores() // (2 * (edge_count or 1)), _MAX_LOCAL_WORKER_COUNT)),
        )
    elif edge_count or store_kind or profile or model_path or is_detection_only:
        raise InvalidInputError(f"--from takes every setting from {template_path}, and allows no other option")
    else:
        load_configuration(template_path)
        file_content = template_path.read_bytes()
        table = read_toml_file(template_path)
    initialize_deployment(
        directory,
        table,
        file_content=file_content,
        copies_model=template_path is None,
        get_key_directory=get_key_directory,
    )
    configuration_path = directory / CONFIGURATION_FILE_NAME
    hint = "docs/deployment.md says what each host gets" if template_path else f"next: dpsplit up {directory}"
    if key_path:
        hint = f"the approval key is in {key_path}; back it up, and keep it off the servers\n{hint}"
    values = {"configuration": str(configuration_path), "key_directory": key_path}
    return Result(values, f"created {configuration_path}\n{hint}")


def create_helper(
    directory: DirectoryArgument,
    name: Annotated[str, typer.Option(help="The value of aggregation_helper.name.")] = "helper",
    host: Annotated[str, typer.Option(help="The address at which the coordinators reach this machine.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=1, max=65535)] = 7430,
) -> Result:
    """Create the keys and the store of an aggregation helper, on the machine of the party that operates it."""
    import tomli_w

    from dpsplit.trust.helper_keys import initialize_helper

    public_keys = initialize_helper(directory, name)
    table = tomli_w.dumps(
        {"aggregation_helper": {"name": name, "host": host, "port": port, "public_keys": public_keys}}
    )
    text = f"\n# For every copy of the fleet's dpsplit.toml\n{table.rstrip()}"
    return Result({"name": name, "public_keys": public_keys}, text)


def run_deployment(directory: DirectoryArgument) -> None:
    """Run every server of a one-machine deployment but the helper until Ctrl-C, and restart any that stops."""
    from dpsplit.common.tasks import run_concurrently
    from dpsplit.launcher.processes import run_servers
    from dpsplit.launcher.roles import configure_logging, run_until_terminated

    async def run_cluster() -> None:
        async with run_servers(directory) as launcher:
            server_count, log_directory = len(launcher.processes), launcher.log_directory
            print_note(f"{server_count} servers are ready, with logs in {log_directory}; Ctrl-C stops them")
            configuration = read_configuration(directory)
            if configuration.rounds_disabled_reason:
                print_note(configuration.rounds_disabled_reason)
            await run_concurrently(launcher.restart_exited_processes(), serve_deployment_page(configuration))

    configure_logging("up")
    run_until_terminated(run_cluster())
