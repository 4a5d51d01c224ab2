"""Some x86 processors are far slower on subnormal floats. Hostile weights could produce them for chosen pixels."""

import ctypes
import platform
from collections.abc import Callable
from typing import Any, TypeVar

_Result = TypeVar("_Result")
_Environment = ctypes.c_uint32 * 8  # fenv_t on x86-64, which ends with the MXCSR register
_FLUSH_TO_ZERO_BIT = 1 << 15
_DENORMALS_ARE_ZERO_BIT = 1 << 6
_IS_X86_64 = platform.machine() == "x86_64"

_libc = ctypes.PyDLL(None)


def call_without_subnormals(function: Callable[..., _Result], *arguments: Any) -> _Result:
    """On x86-64, treat subnormals as zero in this thread during the call. `function` must not run a mechanism."""
    if not _IS_X86_64:
        return function(*arguments)
    environment = _Environment()
    _libc.fegetenv(environment)
    original_register = environment[-1]
    environment[-1] = original_register | _FLUSH_TO_ZERO_BIT | _DENORMALS_ARE_ZERO_BIT
    _libc.fesetenv(environment)
    try:
        return function(*arguments)
    finally:
        environment[-1] = original_register
        _libc.fesetenv(environment)
