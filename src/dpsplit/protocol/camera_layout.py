"""A camera's counting lines and zones. Points are (x, y) fractions of its picture, from the top left corner."""

from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from dpsplit.common.names import normalize_name

MAX_LINE_COUNT = 16
MAX_ZONE_COUNT = 8
MAX_ZONE_POINT_COUNT = 24
MAX_NAME_LENGTH = 64
# A forward crossing passes from the left of the line to its right, as seen from its first point towards its second.
DIRECTIONS = ("forward", "backward")
_MIN_EXTENT = 0.01

Fraction = Annotated[float, Meta(ge=0, le=1)]
Point = tuple[Fraction, Fraction]
ShapeName = Annotated[str, Meta(min_length=1, max_length=MAX_NAME_LENGTH)]


class Line(Struct, frozen=True, forbid_unknown_fields=True):
    name: ShapeName
    points: tuple[Point, Point]

    def __post_init__(self) -> None:
        (x0, y0), (x1, y1) = self.points
        if max(abs(x1 - x0), abs(y1 - y0)) < _MIN_EXTENT:
            raise ValueError(f"the points of line {self.name!r} must be at least {_MIN_EXTENT} apart")


class Zone(Struct, frozen=True, forbid_unknown_fields=True):
    name: ShapeName
    points: Annotated[tuple[Point, ...], Meta(min_length=3, max_length=MAX_ZONE_POINT_COUNT)]

    def __post_init__(self) -> None:
        offsets = [(x - self.points[0][0], y - self.points[0][1]) for x, y in self.points]
        if not any(abs(x0 * y1 - x1 * y0) >= _MIN_EXTENT**2 for x0, y0 in offsets for x1, y1 in offsets):
            raise ValueError(f"the points of zone {self.name!r} enclose no area")


class CameraLayout(Struct, frozen=True, forbid_unknown_fields=True):
    lines: Annotated[tuple[Line, ...], Meta(max_length=MAX_LINE_COUNT)] = ()
    zones: Annotated[tuple[Zone, ...], Meta(max_length=MAX_ZONE_COUNT)] = ()

    def __post_init__(self) -> None:
        names = [line.name for line in self.lines] + [zone.name for zone in self.zones]
        for name in names:
            if not name.isprintable() or name != name.strip():
                raise ValueError(f"a name must be printable, without surrounding spaces, got {name!r}")
            if names.count(name) > 1:
                raise ValueError(f"the names of a camera's lines and zones must be distinct, got {name!r} twice")


def normalize_layout(layout: CameraLayout) -> CameraLayout:
    """Return a layout that a user has entered with its names in NFC, or raise msgspec.ValidationError.

    Decoding does not do this, because a stored layout can have both spellings of a name.
    """
    shapes: dict[str, tuple[Line | Zone, ...]] = {"lines": layout.lines, "zones": layout.zones}
    table = {
        kind: [{"name": normalize_name(shape.name), "points": shape.points} for shape in items]
        for kind, items in shapes.items()
    }
    return msgspec.convert(table, CameraLayout)
