"""Options and output that commands share."""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any

import typer
from rich.console import Console

JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON object on stdout.")]
ConfigurationOption = Annotated[
    Path,
    typer.Option("--config", envvar="DPSPLIT_CONFIG", help="The configuration file, or the directory that holds it."),
]

# Markup is off, so that names and paths stay text.
stdout_console = Console(markup=False, highlight=False)
stderr_console = Console(markup=False, highlight=False, stderr=True)


def print_json(result: Mapping[str, Any]) -> None:
    print(json.dumps(result, allow_nan=False))
