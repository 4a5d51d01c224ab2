"""`dpsplit feed`."""

from pathlib import Path
from typing import Annotated

import typer

from dpsplit.cli.adapter import CommandGroup
from dpsplit.cli.operator import (
    ConfigurationGroup,
    ConfigurationOption,
    MonitorRuntime,
    OperatorRuntime,
    ServerNameOption,
    run_calls,
)
from dpsplit.cli.output import Result

app = CommandGroup("Add a feed service, back up and restore only its counts, or export its hourly sums.")
FileArgument = Annotated[Path, typer.Argument(metavar="FILE")]


@app.command("init")
def initialize_service(
    configuration_path: ConfigurationOption = Path(),
    name: Annotated[str | None, typer.Option(help="The name of a further service.")] = None,
    partition_count: Annotated[
        int | None, typer.Option("--partitions", help="Add a service for each of this many partitions: 2, 4, 8, ...")
    ] = None,
    partition_texts: Annotated[
        list[str] | None, typer.Option("--partition", metavar="3/8", help="Add a service for this one; repeatable.")
    ] = None,
    host: Annotated[str | None, typer.Option(help="The new services' host. [default: this machine]")] = None,
    port: Annotated[int | None, typer.Option(help="With --host, the first of their consecutive ports.")] = None,
) -> Result:
    """Add a feed service to a deployment: whichever of its settings and credentials are missing."""
    from dpsplit.launcher.feed_setup import add_feed_service, parse_partitions

    partitions = parse_partitions(partition_texts or [], partition_count)
    return _describe_paths(*add_feed_service(configuration_path, name, partitions, host=host, port=port))


@app.command("backup")
def create_backup(path: FileArgument, configuration: ConfigurationGroup, name: ServerNameOption = None) -> Result:
    """Copy one service's counts and incidents to a new file, also while it runs. `dpsplit backup` has the lines too."""
    from dpsplit.counts.feed.database import write_backup

    write_backup(_get_database_path(configuration, name), path)
    return _describe_paths(path)


@app.command("restore")
def restore_database(path: FileArgument, runtime: OperatorRuntime, name: ServerNameOption = None) -> Result:
    """Merge the counts of a `dpsplit backup` into the services', or install a `feed backup` as a missing database."""
    import zipfile

    from dpsplit.counts.feed.database import restore_backup

    if zipfile.is_zipfile(path):
        from dpsplit.administration.recovery.backup_file import restore_counts

        name = run_calls(runtime, restore_counts(runtime, path))
        return Result({"merged_into": name}, f"merged the counts into those of {name}")
    database_path = _get_database_path(runtime.configuration, name)
    restore_backup(database_path, path)
    return _describe_paths(database_path)


@app.command("export-sums")
def export_sums(directory: Annotated[Path, typer.Argument(file_okay=False)], runtime: MonitorRuntime) -> Result:
    """Copy the Parquet files of hourly sums, and labels.csv, to a directory. A repetition fetches only the changes."""
    from dpsplit.common.files import write_file_atomically
    from dpsplit.counts.clients.label_client import LabelReader
    from dpsplit.counts.maintenance.hourly_files import export_hourly_files
    from dpsplit.trust.device_table import format_label_table

    paths = run_calls(runtime, export_hourly_files(runtime, directory))
    table = run_calls(runtime, LabelReader(runtime).fetch_table())
    content = format_label_table(table.keys, dict(sorted(table.labels_by_device.items())))
    write_file_atomically(labels_path := directory / "labels.csv", content)
    text = f"wrote {labels_path} and {len(paths):,} Parquet files"
    return Result({"written": list(map(str, [*paths, labels_path]))}, text)


def _get_database_path(configuration: ConfigurationGroup, name: str | None) -> Path:
    from dpsplit.counts.feed.database import FILE_NAME
    from dpsplit.launcher.device_runtime import resolve_name
    from dpsplit.protocol.identity import Role

    endpoint = configuration.get_endpoint(Role.FEED, resolve_name(configuration, Role.FEED, name))
    return configuration.get_data_directory(Role.FEED, endpoint.name) / FILE_NAME


def _describe_paths(*paths: Path) -> Result:
    return Result({"written": list(map(str, paths))}, [f"wrote {path}" for path in paths] or "nothing is missing")
