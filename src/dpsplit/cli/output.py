"""Options and output that commands share."""

import datetime
import json
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Annotated, Any, NamedTuple

import typer
from rich.console import Console

from dpsplit.privacy.accounting import format_epsilon

JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON object on stdout.")]

_PROGRESS_INTERVAL_S = 5

# Markup is off, so that names and paths stay text.
stdout_console = Console(markup=False, highlight=False)
stderr_console = Console(markup=False, highlight=False, stderr=True)


def print_json(result: Mapping[str, Any]) -> None:
    print(json.dumps(result, allow_nan=False))


def print_note(text: str) -> None:
    print(text, file=sys.stderr)


class Result(NamedTuple):
    """A command's output: `content` with `--json`, and otherwise `text`, which can be a generator of lines."""

    content: Mapping[str, Any]
    text: str | Iterable[str]
    note: str | None = None  # follows on stderr
    has_failed: bool = False

    def print_output(self, *, as_json: bool) -> None:
        if as_json:
            print_json(self.content)
        else:
            print(self.text if isinstance(self.text, str) else "\n".join(self.text))
        sys.stdout.flush()
        if self.note:
            print_note(self.note)
        if self.has_failed:
            raise typer.Exit(1)


def describe_changes(verb: str, changed_ids: list[str], selected_count: int, note: str | None = None) -> Result:
    unchanged_count = selected_count - len(changed_ids)
    content = {"changed": changed_ids, "unchanged_count": unchanged_count}
    return Result(content, f"{verb}: {len(changed_ids)}; unchanged: {unchanged_count}", note)


def format_table(header: Sequence[str], rows: Iterable[Iterable[object]]) -> Iterator[str]:
    """Yield the lines of aligned columns. No value is wrapped or cut off, whatever the terminal's width."""
    lines = [list(header), *(["-" if value is None else str(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    yield from ("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)


def print_table(header: Sequence[str], rows: Iterable[Iterable[object]]) -> None:
    print("\n".join(format_table(header, rows)))


def format_number(value: float | None) -> str:
    return "-" if value is None else f"{value:,.0f}" if value >= 1000 else f"{value:.3g}"


def format_guarantees(guarantees: Mapping[str, Mapping[str, Any]]) -> Iterator[str]:
    rows = ((format_epsilon(row["epsilon"]), f"{row['delta']:g}", row["unit"]) for row in guarantees.values())
    return format_table(["Epsilon", "Delta", "For any two videos, of"], rows)


def format_on_time(fraction: float | None) -> str:
    return "-" if fraction is None else f"{fraction:.2%}"


def format_local_reasons(fractions: Mapping[Any, float] | None) -> str:
    """Return the reasons that have a share of the frames, the largest first."""
    items = sorted((fractions or {}).items(), key=lambda item: -item[1])
    return ", ".join(f"{reason} {fraction:.2%}" for reason, fraction in items if fraction) or "-"


def format_time(time_s: float) -> str:
    return f"{datetime.datetime.fromtimestamp(time_s, datetime.UTC):%Y-%m-%d %H:%M:%S} UTC"


def build_progress_printer(description: str) -> Callable[[int, int], None]:
    printed_at_s = time.monotonic()

    def print_progress(finished_count: int, total_count: int) -> None:
        nonlocal printed_at_s
        if time.monotonic() > printed_at_s + _PROGRESS_INTERVAL_S or finished_count == total_count:
            print_note(f"{description}: {finished_count}/{total_count}")
            printed_at_s = time.monotonic()

    return print_progress
