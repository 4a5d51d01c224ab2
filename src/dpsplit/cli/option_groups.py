"""Lets several commands share one declaration of a group of options."""

import inspect
from collections.abc import Callable
from typing import Any

Command = Callable[..., None]


def add_option_groups(**builders: Callable[..., object]) -> Callable[[Command], Command]:
    """Replace each named parameter of a command with its builder's options. The command gets the builder's result.

    An earlier parameter with the name of one of those options gets that option's value.
    """
    groups = {name: inspect.signature(build_value).parameters for name, build_value in builders.items()}

    def wrap_command(command: Command) -> Command:
        own_parameters = inspect.signature(command).parameters

        def run_command(**values: Any) -> None:
            values |= {name: builders[name](**{key: values[key] for key in group}) for name, group in groups.items()}
            command(**{name: values[name] for name in own_parameters})

        options: dict[str, inspect.Parameter] = {}
        for name, parameter in own_parameters.items():
            options |= groups.get(name, {name: parameter})
        parameters = [option.replace(kind=option.KEYWORD_ONLY) for option in options.values()]
        run_command.__doc__ = command.__doc__
        run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
        run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
        return run_command

    return wrap_command
