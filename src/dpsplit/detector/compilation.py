"""Numba's options for the pixel path. journal/pixel-path.md compares Numba with NumPy and ONNX Runtime.

A kernel has one signature, and is compiled or loaded when its module is imported. So no frame waits for the compiler,
and forked processes share the code. Kernels check no bounds: their callers check the shapes.
"""

from collections.abc import Callable
from typing import Any, TypeAlias, TypeVar

import numba
from numba import types

from dpsplit.common.compilation import build_cached_compiler

Array: TypeAlias = Any
_Function = TypeVar("_Function", bound=Callable[..., Any])

# The files whose functions and constants the kernels of other files use.
_SOURCE_PATTERNS = (
    "detector/compilation.py",
    "detector/*_kernels.py",
    "detector/drift.py",
    "detector/frames.py",
    "privacy/cell_grid.py",
    "privacy/layout.py",
    "privacy/levels.py",
    "detector/images.py",
    "detector/replies.py",
)
# A sum may change its order, which lets LLVM vectorize it. NaN and infinity keep their meaning.
_OPTIONS: dict[str, Any] = {"error_model": "numpy", "fastmath": {"reassoc", "nsz"}, "no_cfunc_wrapper": True}
_INLINE_OPTIONS: dict[str, Any] = {"forceinline": True, "no_cpython_wrapper": True}
_COMPILERS = {nogil: build_cached_compiler(_SOURCE_PATTERNS, nogil=nogil, **_OPTIONS) for nogil in (False, True)}


def describe_input(dtype: Any, dimension_count: int, *, is_contiguous: bool = True) -> Any:
    """Return the type of an array parameter that a kernel only reads. It also accepts a writable array."""
    return types.Array(dtype, dimension_count, "C" if is_contiguous else "A", readonly=True)


def compile_kernel(*parameter_types: Any, is_short: bool = False) -> Callable[[_Function], _Function]:
    """Return a decorator for a function that Python calls with arguments of `parameter_types`.

    A kernel releases the GIL, unless `is_short`: handing the GIL to another camera's thread would then take longer.
    """

    def compile_function(function: _Function) -> _Function:
        kernel: Any = _COMPILERS[not is_short](function)
        kernel.compile(parameter_types)
        kernel.disable_compile()
        compiled: _Function = kernel
        return compiled

    return compile_function


def compile_inline(function: _Function) -> _Function:
    """Compile a function that only kernels call."""
    compiled: _Function = numba.njit(**_INLINE_OPTIONS, **_OPTIONS)(function)
    return compiled
