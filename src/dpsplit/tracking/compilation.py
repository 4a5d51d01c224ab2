"""Numba's options for this package. Compiled functions allocate nothing, so they need no reference counts.

They use no assignment expression, whose value Numba can fail to type.
"""

from collections.abc import Callable
from typing import Any, TypeAlias, TypeVar

import numba

from dpsplit.common.compilation import build_cached_compiler

# An element of a structured array, whose fields compiled code reads as attributes.
Record: TypeAlias = Any
Array: TypeAlias = Any
_Function = TypeVar("_Function", bound=Callable[..., Any])

_OPTIONS: dict[str, Any] = {"_nrt": False, "error_model": "numpy", "fastmath": {"contract", "arcp", "nsz"}}
_INLINE_OPTIONS: dict[str, Any] = {"forceinline": True, "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
_SOURCE_PATTERNS = ("tracking/*.py", "detector/replies.py", "privacy/layout.py", "privacy/cell_grid.py")


def compile_inline(function: _Function) -> _Function:
    """Compile a function that only compiled code calls."""
    compiled: _Function = numba.njit(**_OPTIONS, **_INLINE_OPTIONS)(function)
    return compiled


compile_cached = build_cached_compiler(_SOURCE_PATTERNS, **_OPTIONS)
