"""Numba's options for this package. Compiled functions allocate nothing, so they need no reference counts.

They use no assignment expression, whose value Numba can fail to type.
"""

import hashlib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeAlias, TypeVar

import numba

# An element of a structured array, whose fields compiled code reads as attributes.
Record: TypeAlias = Any
Array: TypeAlias = Any
_Function = TypeVar("_Function", bound=Callable[..., Any])

_OPTIONS: dict[str, Any] = {"_nrt": False, "error_model": "numpy", "fastmath": {"contract", "arcp", "nsz"}}
_INLINE_OPTIONS: dict[str, Any] = {"forceinline": True, "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
_PACKAGE_DIRECTORY = Path(__file__).parents[1]
_SOURCE_PATTERNS = ("tracking/*.py", "detector/replies.py", "privacy/layout.py", "privacy/cell_grid.py")


def compile_inline(function: _Function) -> _Function:
    """Compile a function that only compiled code calls."""
    compiled: _Function = numba.njit(**_OPTIONS, **_INLINE_OPTIONS)(function)
    return compiled


def build_cached_compiler(source_patterns: Sequence[str], **options: Any) -> Callable[[_Function], _Function]:
    """Return a decorator for functions that Python calls, which keeps their machine code on disk.

    Numba's cache notices changes only in a function's own file, so its name includes a digest of `source_patterns`,
    the files of its callees and constants.
    """
    paths = [path for pattern in source_patterns for path in sorted(_PACKAGE_DIRECTORY.glob(pattern))]
    digest = hashlib.sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()[:12]

    def compile_function(function: _Function) -> _Function:
        function.__qualname__ += f"_{digest}"
        compiled: _Function = numba.njit(cache=True, **options)(function)
        return compiled

    return compile_function


compile_cached = build_cached_compiler(_SOURCE_PATTERNS, **_OPTIONS)
