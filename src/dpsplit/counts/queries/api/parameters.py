"""The API's query parameters. The same table checks a request and forms the OpenAPI description."""

import re
from collections.abc import Mapping
from typing import Any, NamedTuple, get_args

from multidict import MultiMapping

from dpsplit.common.errors import InvalidInputError
from dpsplit.counts.queries.count_reports import MAX_GROUP_KEY_COUNT
from dpsplit.counts.queries.positions.cell_reports import DEFAULT_CELL_SIZE_M
from dpsplit.protocol.control_room_messages import EventKind
from dpsplit.protocol.identity import NAME_PATTERN

_BOOLEAN_VALUES = {"true": True, "false": False}
_SCHEMA_TYPES: dict[type, str] = {str: "string", bool: "boolean", int: "integer"}
_TIME_TEXT = "An ISO 8601 time, Unix seconds or milliseconds, or an age such as 7d."


class Parameter(NamedTuple):
    """The type of `default` is the parameter's: a text, a Boolean, an integer, or a tuple if it can be repeated."""

    default: str | bool | int | tuple[()]
    description: str
    example: object = None
    choices: tuple[str, ...] = ()
    item_pattern: str = "."  # only describes a repeated one; the query checks it, with a clearer message

    def build_schema(self) -> dict[str, Any]:
        if isinstance(self.default, tuple):
            return {"type": "array", "items": {"type": "string", "pattern": self.item_pattern}}
        if self.choices:
            return {"type": "string", "enum": [self.default, *self.choices]}
        return {"type": _SCHEMA_TYPES[type(self.default)], "default": self.default}


_SELECTION_PARAMETERS = {
    "device": Parameter((), "Only these cameras.", item_pattern=NAME_PATTERN.replace(r"\Z", "$")),
    "label": Parameter(
        (),
        "KEY=VALUE. A camera needs one of the given values of every given key. An empty value stands for no label.",
        ["district=north"],
        item_pattern="^[^=]+=",
    ),
}
COUNT_PARAMETERS = _SELECTION_PARAMETERS | {
    "group_by": Parameter(
        (), f"Sum the cameras that have the same values of these labels, up to {MAX_GROUP_KEY_COUNT}.", ["district"]
    ),
    "sum": Parameter(False, "Sum all selected cameras."),
    "total": Parameter(False, "As `sum`, and also over all lines and directions, and over all zones."),
    "kind": Parameter("", "Tracks, movements or visits, in place of lines and zones.", choices=get_args(EventKind)),
    "line": Parameter("", "Only the line or zone of this name."),
    "since": Parameter("", f"{_TIME_TEXT} By default, the start of the day.", "7d"),
    "until": Parameter("", f"{_TIME_TEXT} By default, now."),
    "interval": Parameter("15m", "The length of a row's interval, in m, h, d or w.", "1h"),
    "time_zone": Parameter(
        "UTC", "The IANA zone of days, of `start`, and of times without an offset.", "Europe/Berlin"
    ),
}
CELL_PARAMETERS = {name: item for name, item in COUNT_PARAMETERS.items() if name not in ("sum", "total", "kind")} | {
    "cell_size": Parameter(DEFAULT_CELL_SIZE_M, "The side of a cell, in meters."),
    "line": Parameter("", "The crossings of the line of this name, in place of tracks."),
    "interval": Parameter("", "The length of a row's interval, in m, h, d or w. By default, the whole period.", "1d"),
}
CAMERA_PARAMETERS = _SELECTION_PARAMETERS | {
    "alerts": Parameter(False, "Only cameras with an alert."),
}


def parse_parameters(query: MultiMapping[str], parameters: Mapping[str, Parameter]) -> dict[str, Any]:
    """Return every parameter's value. An unknown one is an error, since ignoring it would widen the query."""
    if unknown_names := sorted(set(query) - set(parameters)):
        raise InvalidInputError(
            f"unknown parameter {unknown_names[0][:80]!r}; the parameters are {', '.join(parameters)}"
        )
    values: dict[str, Any] = {}
    for name, parameter in parameters.items():
        texts = query.getall(name, [])
        if isinstance(parameter.default, tuple):
            values[name] = texts
        elif len(texts) > 1:
            raise InvalidInputError(f"{name} takes one value, but is given {len(texts)} times")
        elif not texts:
            values[name] = parameter.default
        elif parameter.choices and texts[0] not in (parameter.default, *parameter.choices):
            raise InvalidInputError(f"{name} must be one of {', '.join(parameter.choices)}, got {texts[0][:80]!r}")
        elif isinstance(parameter.default, str):
            values[name] = texts[0] or parameter.default
        elif not isinstance(parameter.default, bool):
            if not re.fullmatch("[0-9]{1,9}", texts[0]):
                raise InvalidInputError(f"{name} must be a whole number, got {texts[0][:80]!r}")
            values[name] = int(texts[0])
        elif texts[0].lower() in _BOOLEAN_VALUES:
            values[name] = _BOOLEAN_VALUES[texts[0].lower()]
        else:
            raise InvalidInputError(f"{name} must be true or false, got {texts[0][:80]!r}")
    return values
