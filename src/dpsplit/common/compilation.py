"""Numba functions whose machine code stays on disk. Without a usable cache, each process compiles them again."""

import contextlib
import functools
import hashlib
import inspect
import logging
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

import numba
import numpy as np
from numba.core.caching import FunctionCache

_Result = TypeVar("_Result")
_Function = TypeVar("_Function", bound=Callable[..., Any])

_PACKAGE_DIRECTORY = Path(__file__).parents[1]
_INLINE_OPTIONS: dict[str, Any] = {"forceinline": True, "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
_SCALAR_TYPES = {int: numba.int64, float: numba.float64, bool: numba.boolean}

_array_types: dict[tuple[object, ...], Any] = {}
_logger = logging.getLogger(__name__)


class _RecoveringCache(FunctionCache):
    """Numba raises for a damaged file or a full disk, although it can compile the function again."""

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        try:
            overload = super().load_overload(sig, target_context)
        except Exception as error:  # unpickling damaged data can raise any type
            _logger.warning("the compilation cache in %s is damaged, and is rebuilt: %r", self.cache_path, error)
            with contextlib.suppress(OSError):
                self.flush()
            return None
        if overload is None:
            _log_compilation()
        return overload

    def save_overload(self, sig: Any, data: Any) -> None:
        try:
            super().save_overload(sig, data)
        except Exception as error:  # it reads the index first
            _logger.warning("cannot write the compilation cache in %s: %r", self.cache_path, error)


@functools.cache
def _log_compilation() -> None:
    _logger.info("compiling for this processor, which can take minutes; later starts use the cache")


@functools.cache
def _log_missing_cache() -> None:
    _logger.warning(
        "no directory for the compilation cache is writable, so every start compiles; "
        "set NUMBA_CACHE_DIR to a writable directory"
    )


def build_cached_compiler(source_patterns: Sequence[str], **options: Any) -> Callable[[_Function], _Function]:
    """Return a decorator like `numba.njit(cache=True, **options)`.

    Numba's cache notices changes only in a function's own file, so its name includes a digest of `source_patterns`:
    the files of its callees and constants, relative to the `dpsplit` package.
    """
    paths: list[Path] = []
    for pattern in source_patterns:
        matching_paths = sorted(_PACKAGE_DIRECTORY.glob(pattern))
        if not matching_paths:  # a renamed file would otherwise leave outdated machine code in use
            raise ValueError(f"the source pattern {pattern!r} matches no file in {_PACKAGE_DIRECTORY}")
        paths += matching_paths
    digest = hashlib.sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()[:12]

    def compile_function(function: _Function) -> _Function:
        function.__qualname__ += f"_{digest}"
        compiled: Any = numba.njit(**options)(function)
        try:
            compiled._cache = _RecoveringCache(function)  # as `cache=True` does with a `FunctionCache`
        except RuntimeError:  # none of Numba's locators has a writable directory
            _log_missing_cache()
        return compiled

    return compile_function


def build_inline_compiler(**options: Any) -> Callable[[_Function], _Function]:
    """Return a decorator for functions that only compiled code calls. They are cached as parts of their callers."""
    compile_function: Callable[[_Function], _Function] = numba.njit(**options, **_INLINE_OPTIONS)
    return compile_function


def _find_type(value: Any) -> Any:
    """Return `numba.typeof(value)`, which takes about a millisecond for each array of records."""
    if isinstance(value, tuple):
        return numba.types.BaseTuple.from_types(list(map(_find_type, value)), type(value))
    if not isinstance(value, np.ndarray):
        return numba.typeof(value)
    key = value.dtype, value.ndim, value.flags.c_contiguous, value.flags.f_contiguous, value.flags.writeable
    if key not in _array_types:
        _array_types[key] = numba.typeof(value)
    return _array_types[key]


def bind_arguments(function: Callable[..., _Result], *arguments: object) -> Callable[..., _Result]:
    """Compile `function` for its first `arguments`, like `functools.partial` without Numba's dispatch at each call.

    The remaining parameters must be annotated as int, float or bool. With cold processor caches, the dispatch takes
    about 1 microsecond per array, and a record that is not in an array takes 80 (journal/edge-batch-cost.md).
    """
    dispatcher: Any = function
    parameters = list(inspect.signature(dispatcher.py_func).parameters.values())[len(arguments) :]
    signature = (*map(_find_type, arguments), *(_SCALAR_TYPES[parameter.annotation] for parameter in parameters))
    return functools.partial(dispatcher.compile(signature), *arguments)
