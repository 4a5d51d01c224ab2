"""The API's query parameters. The same table checks a request and forms the OpenAPI description."""

import zoneinfo
from collections.abc import Mapping
from typing import Any, NamedTuple, get_args

from multidict import MultiMapping

from dpsplit.common.errors import InvalidInputError
from dpsplit.monitoring.count_reports import MAX_GROUP_KEY_COUNT
from dpsplit.protocol.control_room_messages import EventKind
from dpsplit.protocol.identity import NAME_PATTERN

_BOOLEAN_VALUES = {"true": True, "false": False}
_TIME_TEXT = "An ISO 8601 time, Unix seconds or milliseconds, or an age such as 7d."


class Parameter(NamedTuple):
    """The type of `default` is the parameter's: a text, a Boolean, or a tuple for one that can be repeated."""

    default: str | bool | tuple[()]
    description: str
    example: object = None
    choices: tuple[str, ...] = ()
    item_pattern: str = "."  # only describes a repeated one; the query checks it, with a clearer message

    def build_schema(self) -> dict[str, Any]:
        if isinstance(self.default, tuple):
            return {"type": "array", "items": {"type": "string", "pattern": self.item_pattern}}
        if self.choices:
            return {"type": "string", "enum": [self.default, *self.choices]}
        return {"type": "boolean" if isinstance(self.default, bool) else "string", "default": self.default}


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
        elif texts[0].lower() in _BOOLEAN_VALUES:
            values[name] = _BOOLEAN_VALUES[texts[0].lower()]
        else:
            raise InvalidInputError(f"{name} must be true or false, got {texts[0][:80]!r}")
    return values


def parse_time_zone(name: str) -> zoneinfo.ZoneInfo:
    try:
        return zoneinfo.ZoneInfo("UTC" if name.lower() == "utc" else name)
    except (zoneinfo.ZoneInfoNotFoundError, ValueError, OSError):
        raise InvalidInputError(f"time_zone must be an IANA name such as Europe/Berlin, got {name[:80]!r}") from None
