"""`dpsplit feed`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from dpsplit.cli.backup import merge_counts
from dpsplit.cli.operator import build_operator_runtime
from dpsplit.cli.option_groups import add_option_groups
from dpsplit.cli.output import ConfigurationOption, JsonOption, print_json

if TYPE_CHECKING:
    from dpsplit.transport.runtime import Runtime

app = typer.Typer(help="Add a feed service, or back up and restore only its counts.", no_args_is_help=True)
FileArgument = Annotated[Path, typer.Argument(metavar="FILE")]
NameOption = Annotated[
    str | None, typer.Option(help="The service's name. [default: the one whose credentials are on this machine]")
]


@app.command("init")
def initialize_service(
    configuration_path: ConfigurationOption = Path(),
    name: Annotated[str | None, typer.Option(help="The name of a further service.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Add a feed service to a deployment: whichever of its settings and credentials are missing."""
    from dpsplit.configuration.deployment import get_deployment_directory
    from dpsplit.launcher.feed_setup import add_feed_service
    from dpsplit.launcher.initialization import AUTHORITY_DIRECTORY_NAME

    authority_directory = get_deployment_directory(configuration_path) / AUTHORITY_DIRECTORY_NAME
    _print_paths(add_feed_service(configuration_path, authority_directory, name), as_json=as_json)


@app.command("backup")
def create_backup(
    path: FileArgument,
    configuration_path: ConfigurationOption = Path(),
    name: NameOption = None,
    as_json: JsonOption = False,
) -> None:
    """Copy one service's counts and incidents to a new file, also while it runs. `dpsplit backup` has the lines too."""
    from dpsplit.feed.database import write_backup

    write_backup(_get_database_path(configuration_path, name), path)
    _print_paths([path], as_json=as_json)


@app.command("restore")
@add_option_groups(runtime=build_operator_runtime)
def restore_counts(
    path: FileArgument,
    *,
    configuration_path: Path,
    runtime: "Runtime",
    name: NameOption = None,
    as_json: JsonOption = False,
) -> None:
    """Merge the counts of a `dpsplit backup` into the services', or install a `feed backup` as a missing database."""
    import zipfile

    from dpsplit.feed.database import restore_backup

    if zipfile.is_zipfile(path):
        _print_paths([_get_database_path(configuration_path, merge_counts(runtime, path))], as_json=as_json)
    else:
        restore_backup(database_path := _get_database_path(configuration_path, name), path)
        _print_paths([database_path], as_json=as_json)


def _get_database_path(configuration_path: Path, name: str | None) -> Path:
    from dpsplit.configuration.deployment import load_configuration
    from dpsplit.feed.database import FILE_NAME
    from dpsplit.launcher.device_runtime import resolve_name
    from dpsplit.protocol.identity import Role

    configuration = load_configuration(configuration_path)
    endpoint = configuration.get_endpoint(Role.FEED, resolve_name(configuration, Role.FEED, name))
    return configuration.get_data_directory(Role.FEED, endpoint.name) / FILE_NAME


def _print_paths(paths: list[Path], *, as_json: bool) -> None:
    if as_json:
        print_json({"written": list(map(str, paths))})
    else:
        print("\n".join(f"wrote {path}" for path in paths) or "nothing is missing")
