"""A write that begins only before a given time.

In Python, a thread can lose the GIL between its reading of the clock and the system call. With eight cameras in a
process, that took up to 4 ms. Here both calls are in one kernel, which does not hold the GIL.
"""

import errno
import os
import time
from typing import Any

import numba
import numpy as np
from numba import types

from dpsplit.detector.compilation import Array, compile_kernel

_CLOCK_MONOTONIC = time.CLOCK_MONOTONIC
_EXPIRED = -errno.ETIME

_clock_gettime: Any = types.ExternalFunction("clock_gettime", types.int32(types.int32, types.voidptr))
_write: Any = types.ExternalFunction("write", types.intp(types.int32, types.voidptr, types.intp))
_get_errno_pointer: Any = types.ExternalFunction("__errno_location", types.CPointer(types.int32)())


@compile_kernel(types.int64, numba.typeof(b""), types.float64)
def _write_before(descriptor: int, content: Array, expires_at_s: float) -> int:
    """Return the number of written bytes, or a negative error number."""
    buffer = np.frombuffer(content, np.uint8)
    timespec = np.empty(2, np.intp)
    _clock_gettime(_CLOCK_MONOTONIC, timespec.ctypes)
    if timespec[0] + timespec[1] / 1e9 > expires_at_s:
        return _EXPIRED
    size_bytes: int = _write(descriptor, buffer.ctypes, len(buffer))
    return size_bytes if size_bytes >= 0 else -_get_errno_pointer()[0]


def write_before(descriptor: int, content: bytes, expires_at_s: float) -> int | None:
    """Return the number of written bytes, which is 0 for a full pipe, or None after `expires_at_s`."""
    size_bytes = _write_before(descriptor, content, expires_at_s)
    if size_bytes == _EXPIRED:
        return None
    if size_bytes < 0 and -size_bytes not in (errno.EAGAIN, errno.EINTR):
        raise OSError(-size_bytes, os.strerror(-size_bytes))
    return max(size_bytes, 0)
