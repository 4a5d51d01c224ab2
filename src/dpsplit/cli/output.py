"""Options and output that commands share."""

import datetime
import json
import sys
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Annotated, Any

import typer
from rich.console import Console

from dpsplit.privacy.accounting import format_epsilon as format_epsilon

JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON object on stdout.")]
ConfigurationOption = Annotated[
    Path,
    typer.Option("--config", envvar="DPSPLIT_CONFIG", help="The configuration file, or the directory that holds it."),
]

_PROGRESS_INTERVAL_S = 5

# Markup is off, so that names and paths stay text.
stdout_console = Console(markup=False, highlight=False)
stderr_console = Console(markup=False, highlight=False, stderr=True)


def print_json(result: Mapping[str, Any]) -> None:
    print(json.dumps(result, allow_nan=False))


def print_changes(verb: str, changed_ids: list[str], selected_count: int, *, as_json: bool) -> None:
    unchanged_count = selected_count - len(changed_ids)
    if as_json:
        print_json({"changed": changed_ids, "unchanged_count": unchanged_count})
    else:
        print(f"{verb}: {len(changed_ids)}; unchanged: {unchanged_count}")


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns. No value is wrapped or cut off, whatever the terminal's width."""
    lines = [list(header), *([str(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    print("\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines))


def format_number(value: float | None) -> str:
    return "-" if value is None else f"{value:,.0f}" if value >= 1000 else f"{value:.3g}"


def print_guarantees(guarantees: Mapping[str, Mapping[str, Any]]) -> None:
    rows = ((format_epsilon(row["epsilon"]), f"{row['delta']:g}", row["unit"]) for row in guarantees.values())
    print_table(["Epsilon", "Delta", "For any two videos, of"], rows)


def format_time(time_s: float) -> str:
    return f"{datetime.datetime.fromtimestamp(time_s, datetime.UTC):%Y-%m-%d %H:%M:%S} UTC"


def build_progress_printer(description: str) -> Callable[[int, int], None]:
    printed_at_s = time.monotonic()

    def print_progress(finished_count: int, total_count: int) -> None:
        nonlocal printed_at_s
        if time.monotonic() > printed_at_s + _PROGRESS_INTERVAL_S or finished_count == total_count:
            print(f"{description}: {finished_count}/{total_count}", file=sys.stderr)
            printed_at_s = time.monotonic()

    return print_progress
