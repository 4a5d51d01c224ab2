"""Turns functions into Typer commands: expands their option groups, and prints the results that they return."""

import collections
import contextlib
import inspect
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import typer
import typer.core

from dpsplit.cli.output import JsonOption, Result
from dpsplit.common.errors import InvalidInputError

_JSON_PARAMETER = inspect.Parameter("as_json", inspect.Parameter.KEYWORD_ONLY, default=False, annotation=JsonOption)


class OptionGroup(NamedTuple):
    """A parameter of the type `Annotated[T, OptionGroup(build_value)]` stands for the options of `build_value`.

    It receives that function's result. Groups can nest, and parameters with one name are one option.
    """

    build_value: Callable[..., object]


class _StrictCommand(typer.core.TyperCommand):
    """Refuses a repetition of an option that takes one value, of which the parser would keep only the last."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        _, _, parameters = self.make_parser(ctx).parse_args(list(args))
        for parameter, count in collections.Counter(parameters).items():
            if count > 1 and not (parameter.multiple or getattr(parameter, "is_flag", False)):
                raise InvalidInputError(f"{' or '.join(parameter.opts)} takes one value, but is given {count} times")
        return super().parse_args(ctx, args)


class CommandGroup(typer.Typer):
    """Its commands can take option groups. One that returns a `Result` gains the option `--json`."""

    def __init__(self, description: str) -> None:
        super().__init__(
            help=description,
            no_args_is_help=True,
            add_completion=False,
            pretty_exceptions_enable=False,
            rich_markup_mode=None,
        )

    def command(self, name: str | None = None, **settings: Any) -> Callable[[Any], Any]:
        register_command = super().command(name, cls=_StrictCommand, **settings)
        return lambda function: register_command(_adapt_command(function))


def _adapt_command(command: Callable[..., Result | None]) -> Callable[..., None]:
    options = _list_options(command)
    if inspect.signature(command).return_annotation is Result:
        options[_JSON_PARAMETER.name] = _JSON_PARAMETER

    def run_command(**values: Any) -> None:
        # With `--output /dev/stdout` or the like, that stream holds only the file.
        is_redirected = any(isinstance(value, Path) and _is_standard_output(value) for value in values.values())
        with contextlib.redirect_stdout(sys.stderr) if is_redirected else contextlib.nullcontext():
            if result := _call_with_options(command, values):
                result.print_output(as_json=values[_JSON_PARAMETER.name])

    run_command.__doc__ = command.__doc__
    run_command.__annotations__ = {name: option.annotation for name, option in options.items()}
    run_command.__signature__ = inspect.Signature(list(options.values()))  # type: ignore[attr-defined]
    return run_command


def _is_standard_output(path: Path) -> bool:
    """A terminal and `/dev/null` are no files that a program reads."""
    try:
        return os.path.samestat(path.stat(), os.fstat(1)) and not path.is_char_device()
    except OSError:
        return False


def _get_group(parameter: inspect.Parameter) -> OptionGroup | None:
    metadata = getattr(parameter.annotation, "__metadata__", ())
    return next((item for item in metadata if isinstance(item, OptionGroup)), None)


def _list_options(function: Callable[..., object]) -> dict[str, inspect.Parameter]:
    """Return the function's own options, then those of its groups."""
    own_options: dict[str, inspect.Parameter] = {}
    group_options: dict[str, inspect.Parameter] = {}
    for name, parameter in inspect.signature(function).parameters.items():
        if group := _get_group(parameter):
            group_options |= _list_options(group.build_value)
        else:
            own_options[name] = parameter.replace(kind=parameter.KEYWORD_ONLY)
    return own_options | group_options


def _call_with_options(function: Callable[..., Any], values: dict[str, Any]) -> Any:
    arguments = {
        name: _call_with_options(group.build_value, values) if (group := _get_group(parameter)) else values[name]
        for name, parameter in inspect.signature(function).parameters.items()
    }
    return function(**arguments)
