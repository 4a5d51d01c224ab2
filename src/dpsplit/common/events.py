"""Events, which mark points in a protocol for a launcher, a simulation or a test."""

import re
from typing import Any, ClassVar

import msgspec


class Event(msgspec.Struct, frozen=True):
    """`name`, the class name in snake case, is used in histories and scenario files."""

    name: ClassVar[str]

    def __init_subclass__(cls) -> None:
        cls.name = re.sub(r"(?<=.)(?=[A-Z])", "_", cls.__name__).lower()

    def get_values(self) -> dict[str, Any]:
        return msgspec.structs.asdict(self)


class Ready(Event, frozen=True):
    """The process has finished starting."""
