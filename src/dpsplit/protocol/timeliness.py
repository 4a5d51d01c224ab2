"""How many frames are offloaded before their deadline, and why the others are not.

A device counts the outcomes of its slots from the times of its own messages. It counts a slot that its frame has missed
like any other, since that depends on the pixels. The edge estimates those from the releases' noised cells.
"""

import enum
from typing import Annotated, Literal, TypeAlias, get_args

from msgspec import Meta, Struct

# A release states one cumulative counter: that of `Outcome(sequence % OUTCOME_COUNT)`, modulo OUTCOME_MODULUS.
OUTCOME_COUNT = 4
OUTCOME_MODULUS = 2**16
# A camera or a district is late while its on-time fraction stays below its limit.
MIN_CAMERA_ON_TIME_FRACTION = 0.9
MIN_DISTRICT_ON_TIME_FRACTION = 0.95

LocalReason: TypeAlias = Literal["link", "edge", "board"]
LOCAL_REASONS: tuple[LocalReason, ...] = get_args(LocalReason)
_Count = Annotated[int, Meta(ge=0, lt=2**31)]


class Outcome(enum.IntEnum):
    """The values after the first have the order of `LOCAL_REASONS`."""

    ON_TIME = 0
    LINK = 1
    EDGE = 2
    BOARD = 3


class Timeliness(Struct, array_like=True, gc=False):
    """The recent frames of a camera or a district, by `Outcome`."""

    on_time_count: _Count
    link_count: _Count
    edge_count: _Count
    board_count: _Count
    round_trip_ms: _Count  # of a district: the median; 0 if it is unknown
    late_reason: LocalReason | None  # the most frequent reason, while the camera or the district is late

    @property
    def frame_count(self) -> int:
        return self.on_time_count + self.link_count + self.edge_count + self.board_count

    def compute_on_time_fraction(self) -> float:
        return round(self.on_time_count / max(1, self.frame_count), 4)

    def compute_local_fractions(self) -> dict[LocalReason, float]:
        counts = self.link_count, self.edge_count, self.board_count
        frame_count = max(1, self.frame_count)
        return {reason: round(count / frame_count, 4) for reason, count in zip(LOCAL_REASONS, counts, strict=True)}
