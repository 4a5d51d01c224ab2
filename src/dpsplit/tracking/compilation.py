"""Numba's options for this package. Compiled functions allocate nothing, so they need no reference counts.

They use no assignment expression, whose value Numba can fail to type.
"""

import contextlib
import hashlib
import logging
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeAlias, TypeVar

import numba
from numba.core.caching import FunctionCache

# An element of a structured array, whose fields compiled code reads as attributes.
Record: TypeAlias = Any
Array: TypeAlias = Any
_Function = TypeVar("_Function", bound=Callable[..., Any])

_OPTIONS: dict[str, Any] = {"_nrt": False, "error_model": "numpy", "fastmath": {"contract", "arcp", "nsz"}}
_INLINE_OPTIONS: dict[str, Any] = {"forceinline": True, "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
_PACKAGE_DIRECTORY = Path(__file__).parents[1]
_SOURCE_PATTERNS = ("tracking/*.py", "detector/replies.py", "privacy/layout.py", "privacy/cell_grid.py")

_logger = logging.getLogger(__name__)


class _RecoveringCache(FunctionCache):
    """Numba raises for a damaged file or a full disk, although it can compile the function again."""

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        try:
            return super().load_overload(sig, target_context)
        except Exception as error:  # unpickling damaged data can raise any type
            _logger.warning("the compilation cache in %s is damaged, and is rebuilt: %r", self.cache_path, error)
            with contextlib.suppress(OSError):
                self.flush()
            return None

    def save_overload(self, sig: Any, data: Any) -> None:
        try:
            super().save_overload(sig, data)
        except Exception as error:  # it reads the index first
            _logger.warning("cannot write the compilation cache in %s: %r", self.cache_path, error)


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
        compiled: Any = numba.njit(**options)(function)
        compiled._cache = _RecoveringCache(function)  # as `cache=True` does with a `FunctionCache`
        return compiled

    return compile_function


compile_cached = build_cached_compiler(_SOURCE_PATTERNS, **_OPTIONS)
