"""Compiled versions of the library functions that the link's source calls, and that Numba lacks."""

import bisect
import ctypes
import os
import sys
import time
from typing import Annotated, Any

import llvmlite.binding
import numpy as np
import xxhash
from llvmlite import ir
from numba import extending, types
from numba.core import cgutils
from numpy.typing import NDArray

from dpsplit.common.compilation import build_cached_compiler
from dpsplit.common.edge_compilation import copy_items
from dpsplit.common.flat_objects import ArrayOf, FlatObject, declare_fields
from dpsplit.edge.batch_cipher import fill_random_bytes
from dpsplit.tools.simulation.compiled_objects import GlobalReference, build_constant, define_intrinsic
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
    "tools/simulation/cache_lines.py",
    "tools/simulation/canary_filter.py",
    "tools/simulation/compile*.py",
    "tools/simulation/frame_bank.py",
    "tools/simulation/history_frames.py",
    "tools/simulation/link_delay.py",
    "tools/simulation/precomputed*.py",
    "tools/simulation/shared_socket.py",
    "counts/tracking/vector.py",
)

_RANDOM_BLOCK_BYTES = 2**14
_ALIGNMENT_BYTES = 4
_LANE_COUNT = 16

compile_entry_point = build_cached_compiler(_SOURCE_PATTERNS, error_model="numpy")


def _bind_symbol(library: ctypes.CDLL, name: str, *argument_types: types.Type) -> Any:
    llvmlite.binding.add_symbol(name, ctypes.cast(getattr(library, name), ctypes.c_void_p).value)
    return types.ExternalFunction(name, types.int64(*argument_types))


_libc = ctypes.CDLL(None)
_get_clock_time = _bind_symbol(_libc, "clock_gettime", types.int32, types.intp)
_hash_bytes = _bind_symbol(ctypes.CDLL(sys.modules["xxhash._xxhash"].__file__), "XXH3_64bits", types.intp, types.intp)


def _read_clock_s(clock_id: int) -> float:
    timespec = np.empty(2, np.int64)
    _get_clock_time(clock_id, np.intp(timespec.ctypes.data))
    return float(timespec[0] + timespec[1] * 1e-9)


@declare_fields
class _RandomPool(FlatObject):
    """Bytes of OpenSSL's generator, each of which is used once. Only a process that forks no more may draw them."""

    _content: Annotated[NDArray[np.uint8], ArrayOf(np.uint8)]
    _remaining_count: int  # in the present half
    _start: int  # of that half

    def __init__(self) -> None:
        self._content = np.empty(2 * _RANDOM_BLOCK_BYTES, np.uint8)

    def draw_bytes(self, size: int) -> Any:
        """The result lasts until another `_RANDOM_BLOCK_BYTES` have been drawn."""
        if size > self._remaining_count:
            self._start = _RANDOM_BLOCK_BYTES - self._start
            address = np.intp(self._content.ctypes.data) + self._start
            if size > _RANDOM_BLOCK_BYTES or fill_random_bytes(address, _RANDOM_BLOCK_BYTES) != 1:
                raise OSError(f"OpenSSL cannot draw {size} random bytes")
            self._remaining_count = _RANDOM_BLOCK_BYTES
        self._remaining_count = (self._remaining_count - size) & -_ALIGNMENT_BYTES
        start = self._start + self._remaining_count
        return self._content[start : start + size]


_random_pool = _RandomPool()
_get_random_pool = build_constant(GlobalReference(__name__, "_random_pool"), _RandomPool)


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
    return lambda size: _get_random_pool().draw_bytes(size)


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


@define_intrinsic
def _count_lower_values(context: Any, values: Any, count: Any, start: Any, ranks: Any) -> Any:
    """For `_LANE_COUNT` of the unsigned 32-bit `values` from `start`, count the lower ones among the first `count`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        lanes_type = ir.VectorType(ir.IntType(32), _LANE_COUNT)
        first_value, first_rank = (
            context.make_array(signature.args[index])(context, builder, arguments[index]).data for index in (0, 3)
        )
        lanes_pointer, ranks_pointer = (
            builder.bitcast(builder.gep(first, [arguments[2]]), lanes_type.as_pointer())
            for first in (first_value, first_rank)
        )
        lanes = builder.load(lanes_pointer, align=4)
        counts = cgutils.alloca_once_value(builder, lanes_type(None))
        with cgutils.for_range(builder, arguments[1]) as loop:
            value = builder.load(builder.gep(first_value, [loop.index]))
            first_lane = builder.insert_element(lanes_type(None), value, ir.IntType(32)(0))
            is_lower = builder.icmp_unsigned(
                "<", builder.shuffle_vector(first_lane, first_lane, lanes_type(None)), lanes
            )
            builder.store(builder.sub(builder.load(counts), builder.sext(is_lower, lanes_type)), counts)
        builder.store(builder.load(counts), ranks_pointer, align=4)
        return context.get_dummy_value()

    return types.none(values, types.int64, types.int64, ranks), generate_code


def _sort_by_ranks(items: Any) -> None:
    """For 70 values, these vectorized comparisons take a tenth of the time of a quicksort's branches."""
    rows = np.zeros((3, len(items) + _LANE_COUNT), np.uint32)
    values = rows[0]
    ranks = rows[1]
    counts = rows[2]
    copy_items(values, items)
    for start in range(0, len(items), _LANE_COUNT):
        _count_lower_values(values, len(items), start, ranks)
    for index in range(len(items)):
        rank = ranks[index]
        items[rank + counts[rank]] = values[index]  # equal values have one rank
        counts[rank] += 1


@extending.overload_method(types.Array, "sort_by_ranks", strict=False)  # type: ignore[call-arg]
def _overload_sort(items: Any) -> Any:
    return _sort_by_ranks if items.dtype == types.uint32 else None


def _is_less(first: float, second: float) -> bool:
    return first < second


@extending.overload_method(types.Array, "searchsorted", strict=False)  # type: ignore[call-arg]
def _overload_searchsorted(items: Any, value: Any) -> Any:
    """Only for an integer among integers."""
    return lambda items, value: bisect.bisect(items, np.int64(value) - 1)
