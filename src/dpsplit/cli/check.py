"""`dpsplit check`."""

from pathlib import Path
from typing import Annotated

import typer

from dpsplit.cli.output import JsonOption, print_json, stdout_console


def check_recorded_run(
    directory: Annotated[Path, typer.Argument(help="The output directory of a simulation, or its history directory.")],
    as_json: JsonOption = False,
) -> None:
    """Check a recorded history again. The exit status is 1 if a promise is violated, or a host was lost."""
    from dpsplit.tools.simulation.checker import check_history
    from dpsplit.tools.simulation.history import RUN_FILE_NAME
    from dpsplit.tools.simulation.layout import HISTORY_DIRECTORY_NAME
    from dpsplit.tools.simulation.report import build_promise_table
    from dpsplit.tools.simulation.report.content import build_report

    history_directory = directory if (directory / RUN_FILE_NAME).exists() else directory / HISTORY_DIRECTORY_NAME
    report = build_report(check_history(history_directory))
    if as_json:
        print_json(report)
    else:
        stdout_console.print(build_promise_table(report))
        for violation in report["violations"]:
            stdout_console.print(f"{violation['condition']}: {violation['detail']}")
    raise typer.Exit(1 if report["violations"] or report["lost_hosts"] else 0)
