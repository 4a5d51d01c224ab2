"""The fixed subsets of the cameras of which each feed service holds one. No I/O."""

import functools
import re
import zlib
from collections.abc import Iterable
from typing import Annotated

from msgspec import Meta, Struct

MAX_PARTITION_COUNT = 256
_TEXT_PATTERN = re.compile(r"([0-9]{1,3})/([0-9]{1,3})")


def hash_device(device_id: str) -> int:
    """Stored counts depend on this function, so it never changes."""
    return zlib.crc32(device_id.encode())


class Partition(Struct, frozen=True, array_like=True, order=True):
    """The cameras whose hash is `index` modulo `count`. Of two partitions that overlap, one contains the other."""

    index: Annotated[int, Meta(ge=0)]
    count: Annotated[int, Meta(ge=1, le=MAX_PARTITION_COUNT)]

    def __post_init__(self) -> None:
        if not (0 <= self.index < self.count <= MAX_PARTITION_COUNT and self.count.bit_count() == 1):
            raise ValueError(
                f"partition must be INDEX/COUNT, with COUNT a power of two up to {MAX_PARTITION_COUNT} and INDEX "
                f"from 0 to COUNT - 1, got '{self}'"
            )

    def __str__(self) -> str:
        return f"{self.index}/{self.count}"

    def has_device(self, device_id: str) -> bool:
        return self.count == 1 or hash_device(device_id) % self.count == self.index

    def contains(self, other: "Partition") -> bool:
        return other.count >= self.count and other.index % self.count == self.index

    def overlaps(self, other: "Partition") -> bool:
        return self.contains(other) or other.contains(self)


ALL_CAMERAS = Partition(0, 1)


@functools.lru_cache(maxsize=2 * MAX_PARTITION_COUNT)
def parse_partition(text: str) -> Partition:
    """Raise ValueError unless `text` is like "3/8"."""
    match = _TEXT_PATTERN.fullmatch(text)
    if not match:
        raise ValueError(f'partition must be INDEX/COUNT, such as "3/8", got {text!r}')
    return Partition(int(match[1]), int(match[2]))


def select_outermost(partitions: Iterable[Partition]) -> list[Partition]:
    """Return the distinct partitions that no other one contains, in order. They are disjoint."""
    return list(_select_outermost(frozenset(partitions)))


@functools.lru_cache(maxsize=16)
def _select_outermost(partitions: frozenset[Partition]) -> list[Partition]:
    return sorted(
        item for item in partitions if not any(other != item and other.contains(item) for other in partitions)
    )


def find_missing_partition(partitions: Iterable[Partition]) -> Partition | None:
    """Return a partition whose cameras are in none of `partitions`, or None if these hold every camera."""
    distinct = set(partitions)
    count = max((item.count for item in distinct), default=1)
    candidates = (Partition(index, count) for index in range(count))
    return next((item for item in candidates if not any(other.contains(item) for other in distinct)), None)
