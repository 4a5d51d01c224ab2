"""Compiled versions of the library functions that the link's source calls, and that Numba lacks."""

import bisect
import ctypes
import os
import sys
import time
from typing import Any

import llvmlite.binding
import numpy as np
import xxhash
from numba import extending, types

from dpsplit.common.compilation import build_cached_compiler
from dpsplit.tools.simulation.compiler import compile_function

# Every file with a function or a constant that `compile_entry_point` includes.
_SOURCE_PATTERNS = (
    "tools/audit/canary.py",
    "detector/replies.py",
    "device/link/budget.py",
    "device/link/edge_session.py",
    "device/link/move_policy.py",
    "device/link/offload_queue.py",
    "device/link/overload_backoff.py",
    "device/link/pending_slot.py",
    "device/link/release_log.py",
    "device/link/session_pair.py",
    "device/link/state_machine.py",
    "device/transitions.py",
    "edge/batch_cipher.py",
    "edge/batch_socket.py",
    "edge/secure_socket.py",
    "common/flat_objects.py",
    "privacy/*.py",
    "protocol/datagrams.py",
    "protocol/replay_messages.py",
    "protocol/timeliness.py",
    "scenes/canary_pixels.py",
    "tools/simulation/canary_filter.py",
    "tools/simulation/compile*.py",
    "tools/simulation/frame_bank.py",
    "tools/simulation/history_frames.py",
    "tools/simulation/link_delay.py",
    "tools/simulation/precomputed*.py",
    "tools/simulation/shared_socket.py",
)

compile_entry_point = build_cached_compiler(_SOURCE_PATTERNS, error_model="numpy")


def _bind_symbol(library: ctypes.CDLL, name: str, *argument_types: types.Type) -> Any:
    llvmlite.binding.add_symbol(name, ctypes.cast(getattr(library, name), ctypes.c_void_p).value)
    return types.ExternalFunction(name, types.int64(*argument_types))


_libc = ctypes.CDLL(None)
_get_random_bytes = _bind_symbol(_libc, "getrandom", types.intp, types.intp, types.int32)
_get_clock_time = _bind_symbol(_libc, "clock_gettime", types.int32, types.intp)
_hash_bytes = _bind_symbol(ctypes.CDLL(sys.modules["xxhash._xxhash"].__file__), "XXH3_64bits", types.intp, types.intp)


def _read_clock_s(clock_id: int) -> float:
    timespec = np.empty(2, np.int64)
    _get_clock_time(clock_id, np.intp(timespec.ctypes.data))
    return float(timespec[0] + timespec[1] * 1e-9)


def _draw_bytes(size: int) -> Any:
    content = np.empty(size, np.uint8)
    filled_size = 0
    while filled_size < size:  # a signal can interrupt a call
        filled_size += max(0, _get_random_bytes(np.intp(content.ctypes.data) + filled_size, size - filled_size, 0))
    return content


def _is_below(first: Any, second: Any) -> bool:
    """Compare two byte strings of one length."""
    for index in range(len(first)):
        if first[index] != second[index]:
            return bool(first[index] < second[index])
    return False


_compiled_read_clock_s = compile_function(_read_clock_s)
_compiled_is_below = compile_function(_is_below)


@extending.overload(os.urandom, strict=False)
def _overload_urandom(size: Any) -> Any:
    return _draw_bytes


@extending.overload(time.monotonic)
def _overload_monotonic() -> Any:
    return lambda: _compiled_read_clock_s(time.CLOCK_MONOTONIC)


@extending.overload(time.time)
def _overload_time() -> Any:
    return lambda: _compiled_read_clock_s(time.CLOCK_REALTIME)


@extending.overload(xxhash.xxh3_64_intdigest, strict=False)
def _overload_digest(content: Any) -> Any:
    return lambda content: _hash_bytes(np.intp(content.ctypes.data), len(content))


@extending.overload(bisect.bisect, strict=False)
def _overload_bisect(items: Any, value: Any) -> Any:
    is_below = _compiled_is_below if items.ndim == 2 else compile_function(_is_less)

    def search_items(items: Any, value: Any) -> int:
        start = 0
        end = len(items)
        while start < end:
            middle = (start + end) // 2
            if is_below(value, items[middle]):
                end = middle
            else:
                start = middle + 1
        return start

    return search_items


def _sort_by_ranks(items: Any) -> None:
    """For 70 values, these vectorized comparisons take a quarter of the time of a quicksort's branches."""
    values = items.copy()
    ranks = np.zeros(len(values), np.uint32)
    for value in values:
        for index in range(len(values)):
            ranks[np.uint64(index)] += np.uint32(value < values[np.uint64(index)])
    counts = np.zeros(len(values), np.int64)  # equal values have one rank
    for index, rank in enumerate(ranks):
        items[rank + counts[rank]] = values[index]
        counts[rank] += 1


@extending.overload_method(types.Array, "sort_by_ranks", strict=False)  # type: ignore[call-arg]
def _overload_sort(items: Any) -> Any:
    return _sort_by_ranks


def _is_less(first: float, second: float) -> bool:
    return first < second


@extending.overload_method(types.Array, "searchsorted", strict=False)  # type: ignore[call-arg]
def _overload_searchsorted(items: Any, value: Any) -> Any:
    """Only for an integer among integers."""
    return lambda items, value: bisect.bisect(items, np.int64(value) - 1)
