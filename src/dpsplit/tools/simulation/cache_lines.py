"""Hides the latency of the memory that precomputed devices' events read (journal/simulated-frame-cost.md).

A device has about 40 small objects, which leave the processor's caches between its events. An event would wait for them
one after another. A prefetch is only a hint, so an outdated address does no harm.
"""

import asyncio
import ctypes
from collections.abc import Iterator, Sequence
from typing import Annotated, Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.flat_objects import ArrayOf, FlatObject, declare_fields
from dpsplit.counts.tracking.vector import prefetch_bytes

_LINE_BYTES = 64
_MAX_LINE_COUNT = 127  # of one device
_MAX_FIELD_BYTES = 320  # larger objects end with arrays, of which an event reads little
_HUGE_PAGE_BYTES = 2**21
_MADV_COLLAPSE = 25

_advise_memory = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int)(
    ("madvise", ctypes.CDLL(None))
)


@declare_fields
class CacheLines(FlatObject):
    _counts: Annotated[NDArray[np.int64], ArrayOf(np.int64)]
    _addresses: Annotated[NDArray[np.int64], ArrayOf(np.int64, 2)]  # by device

    def __init__(self, device_count: int) -> None:
        self._counts = np.zeros(device_count, np.int64)
        self._addresses = np.zeros((device_count, _MAX_LINE_COUNT), np.int64)

    def set_lines(
        self, device_index: int, root: FlatObject, *, excluded_objects: Sequence[object], addresses: Sequence[int]
    ) -> None:
        """Take `addresses`, and the lines of `root` and of the flat objects and lists that it refers to."""
        lines = dict.fromkeys(addresses)
        for address, size_bytes in _generate_ranges(root, set(map(id, excluded_objects))):
            lines.update(dict.fromkeys(range(address & -_LINE_BYTES, address + size_bytes, _LINE_BYTES)))
        count = min(len(lines), _MAX_LINE_COUNT)
        self._counts[device_index] = count
        self._addresses[device_index, :count] = list(lines)[:count]

    def prefetch_lines(self, device_index: int) -> None:
        """Only compiled code may call this."""
        for address in self._addresses[device_index, : self._counts[device_index]]:
            prefetch_bytes(address & -_LINE_BYTES, 1)

    async def use_huge_pages(self) -> None:
        """Each page takes about 2 ms. Linux before 6.1 refuses, and so does one without free huge pages."""
        for page_address in np.unique(self._addresses & -_HUGE_PAGE_BYTES).tolist():
            _advise_memory(page_address, _HUGE_PAGE_BYTES, _MADV_COLLAPSE)
            await asyncio.sleep(0)


def _generate_ranges(item: Any, visited_ids: set[int]) -> Iterator[tuple[int, int]]:
    if id(item) in visited_ids or not isinstance(item, FlatObject | list):
        return
    visited_ids.add(id(item))
    yield id(item), type(item).__basicsize__
    if isinstance(item, list):
        children = item[:1]
    else:
        structure: Any = item
        yield ctypes.addressof(structure), min(ctypes.sizeof(structure), _MAX_FIELD_BYTES)
        children = [getattr(item, name, None) for name in structure.__slots__]
    for child in children:
        yield from _generate_ranges(child, visited_ids)
