"""`dpsplit positions`."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from dpsplit.cli.adapter import CommandGroup
from dpsplit.cli.operator import ConfigurationGroup
from dpsplit.cli.output import Result, format_time
from dpsplit.common.errors import InvalidInputError

app = CommandGroup("Keep vehicles' positions on this machine, for counts by map cell.")


@app.command("import")
def import_positions(
    paths: Annotated[
        list[Path], typer.Argument(metavar="FILE.csv...", help="The columns vehicle, time, latitude and longitude.")
    ],
    configuration: ConfigurationGroup,
    time_zone: Annotated[
        str | None, typer.Option(help="The zone of times without an offset, such as Europe/Berlin or UTC.")
    ] = None,
    date_order: Annotated[Literal["dmy", "mdy"] | None, typer.Option(help="Of dates such as 01/02/2027.")] = None,
    column_texts: Annotated[
        list[str] | None,
        typer.Option("--column", metavar="FIELD=NAME", help="A column with another name, as in vehicle=Fahrzeug."),
    ] = None,
) -> Result:
    """Add the files' positions to those that are stored. Every row is checked before the first change."""
    import dataclasses
    import time

    from dpsplit.counts.queries.counts import parse_time_zone
    from dpsplit.counts.queries.positions import csv_import, day_files

    columns = {}
    for text in column_texts or ():
        field_name, _, columns[field_name] = text.partition("=")
        if field_name not in csv_import.FIELD_NAMES or not columns[field_name]:
            raise InvalidInputError(
                f"--column must be FIELD=NAME, with one of the fields {', '.join(csv_import.FIELD_NAMES)}, got {text!r}"
            )
    file_format = csv_import.FileFormat(parse_time_zone(time_zone) if time_zone else None, date_order, columns)
    summary = csv_import.import_positions(paths, file_format, day_files.get_directory(configuration), time.time())
    lines = [
        f"imported {summary.position_count:,} positions of {summary.vehicle_count:,} vehicles, from "
        f"{format_time(summary.first_time_s)} to {format_time(summary.last_time_s)}",
        "latitudes {} to {}, longitudes {} to {}".format(*summary.latitudes, *summary.longitudes),
        *(f"skipped {count:,} rows: {reason.replace('_', ' ')}" for reason, count in summary.skipped_counts.items()),
    ]
    return Result(dataclasses.asdict(summary), lines)


@app.command("delete")
def delete_positions(
    configuration: ConfigurationGroup,
    until: Annotated[str, typer.Option(help="A local time such as 2027-01-31T08:00, or an age such as 90d.")],
    since: Annotated[str, typer.Option(help="As --until.")] = "2000-01-01",
) -> Result:
    """Delete the stored positions of a period, such as old ones or those of a wrong import."""
    import time

    from dpsplit.counts.queries.counts import build_boundaries
    from dpsplit.counts.queries.positions import day_files

    start, end = build_boundaries(since=since, until=until, interval=None, now_s=time.time())
    deleted_count = day_files.delete_positions(day_files.get_directory(configuration), 60 * start, 60 * end)
    return Result({"deleted_count": deleted_count}, f"deleted {deleted_count:,} positions")
