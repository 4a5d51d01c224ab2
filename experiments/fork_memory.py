"""Fills the free blocks of the heap before a fork. It saved 0.1 MiB per device; see journal/fork-server.md."""

import ctypes
import gc
from collections.abc import Callable

_SMALL_OBJECT_SIZES = range(512, 0, -16)
_MALLOC_SIZES = (2**16 - 8, 2**12 - 8, *range(1032, 8, -16))
# Consecutive addresses over this many bytes show that an allocator has no older free block of that size left.
_FRESH_RUN_BYTES = 2**15
_MAX_HEADER_BYTES = 16


def freeze_heap() -> None:
    """Exempt the existing objects from garbage collection, and occupy the free blocks between them.

    A collection in a child would write to every page that holds an inherited object. A child's first allocations would
    take the scattered free blocks, and copy one page for each.
    """
    gc.freeze()
    for allocate, sizes in (
        (ctypes.pythonapi.PyObject_Malloc, _SMALL_OBJECT_SIZES),
        (ctypes.CDLL(None).malloc, _MALLOC_SIZES),
    ):
        allocate.restype = ctypes.c_size_t
        for size_bytes in sizes:
            _occupy_free_blocks(allocate, size_bytes)


def _occupy_free_blocks(allocate: Callable[[int], int], size_bytes: int) -> None:
    previous_address = run_bytes = 0
    # The bound ends the loop under an allocator that never returns consecutive addresses.
    for _ in range(2**24 // max(size_bytes, 256)):
        address = allocate(size_bytes)
        # Python's allocator starts each 16 KiB pool with a header.
        is_consecutive = 0 < address - previous_address <= 2 * size_bytes + 4 * _MAX_HEADER_BYTES
        previous_address, run_bytes = address, (run_bytes + size_bytes) * is_consecutive
        if run_bytes >= _FRESH_RUN_BYTES + 4 * size_bytes:
            return
