"""Numba's options for this package. Compiled functions allocate nothing, so they need no reference counts."""

import ctypes
from typing import Any

import llvmlite.binding
from numba import types

from dpsplit.common.compilation import build_cached_compiler, build_inline_compiler

_OPTIONS: dict[str, Any] = {"_nrt": False, "error_model": "numpy"}
_SOURCE_PATTERNS = (
    "edge/admission.py",
    "edge/batch_*.py",
    "common/edge_compilation.py",
    "edge/load.py",
    "edge/request_queue.py",
    "edge/scheduling.py",
    "edge/secure_socket.py",
    "edge/sessions.py",
    "counts/reporting/frame_gaps.py",
    "counts/reporting/recent_replies.py",
    "counts/reporting/stream_totals.py",
    "counts/reporting/watched_rows.py",
    "protocol/camera_layout.py",
    "protocol/datagrams.py",
    "protocol/feed_messages.py",
    "counts/tracking/*.py",
)

compile_cached = build_cached_compiler(_SOURCE_PATTERNS, **_OPTIONS)
compile_inline = build_inline_compiler(**_OPTIONS)


def bind_symbol(library: ctypes.CDLL, name: str, *argument_types: types.Type) -> Any:
    """Return a C function with an `int` result. Numba can cache a caller of a named symbol, but not one of ctypes."""
    llvmlite.binding.add_symbol(name, ctypes.cast(getattr(library, name), ctypes.c_void_p).value)
    return types.ExternalFunction(name, types.int32(*argument_types))


@compile_inline
def copy_items(destination: Any, source: Any) -> None:
    """Numba's assignment to a slice may allocate."""
    for index in range(len(source)):
        destination[index] = source[index]
