"""`dpsplit labels`."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from dpsplit.cli.adapter import CommandGroup
from dpsplit.cli.operator import MonitorRuntime, OperatorRuntime, ReasonOption, run_calls, run_with_client
from dpsplit.cli.output import JsonOption, Result, describe_changes, print_json
from dpsplit.common.errors import InvalidInputError

app = CommandGroup("Import and export the cameras' labels, such as site, route, district and position.")

LabelOption = Annotated[
    list[str] | None,
    typer.Option(
        "--label",
        metavar="KEY=VALUE",
        help="Only cameras with this label. Repeat it for other values of a key, or for further keys.",
    ),
]


@app.command("import")
def import_labels(
    path: Annotated[Path, typer.Argument(metavar="FILE.csv", help="A device_id column, and any others as labels.")],
    runtime: OperatorRuntime,
    reason: ReasonOption = "",
) -> Result:
    """Set the file's labels. An empty cell removes its label. Other cameras and other labels stay."""
    from dpsplit.administration.label_changes import set_labels
    from dpsplit.trust.device_table import read_label_table

    changes = read_label_table(path)
    try:
        changed_ids = run_with_client(runtime, lambda client: set_labels(client, changes, reason=reason))
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from error
    return describe_changes("changed", changed_ids, len(changes))


@app.command("export")
def export_labels(runtime: MonitorRuntime, conditions: LabelOption = None, as_json: JsonOption = False) -> None:
    """Print the labels as the CSV file that `labels import` reads."""
    from dpsplit.counts.clients.label_client import LabelReader, parse_selector
    from dpsplit.trust.device_table import format_label_table

    selector = parse_selector(conditions or ())
    table = run_calls(runtime, LabelReader(runtime).fetch_table())
    device_ids = sorted(table.select_devices(selector, table.labels_by_device))
    labels_by_device = {device_id: table.labels_by_device[device_id] for device_id in device_ids}
    if as_json:
        print_json({"labels": labels_by_device})
    else:
        sys.stdout.buffer.write(format_label_table(table.keys, labels_by_device))
