"""The preview and the prompt of every command that weakens a guarantee."""

import sys
from collections.abc import Iterable
from typing import Annotated

import typer

from dpsplit.common.errors import DpsplitError, InvalidInputError

YesOption = Annotated[bool, typer.Option("--yes", "-y", help="Apply the listed changes without asking.")]


def confirm_changes(summary: str, changes: Iterable[str] = (), *, is_confirmed: bool) -> None:
    """Print `summary` and one line per change on stderr, and return only if the user agrees or passed `--yes`.

    Raises:
        InvalidInputError: `--yes` is missing and stdin is no terminal.
        DpsplitError: The user declined.
    """
    print(summary, *(f"  {change}" for change in changes), sep="\n", file=sys.stderr)
    if is_confirmed:
        return
    if not sys.stdin or not sys.stdin.isatty():
        raise InvalidInputError("nothing was changed: stdin is no terminal, so pass --yes to apply the changes above")
    print("Continue? [y/N] ", end="", file=sys.stderr, flush=True)
    if sys.stdin.readline().strip().lower() not in ("y", "yes"):
        raise DpsplitError("nothing was changed")
