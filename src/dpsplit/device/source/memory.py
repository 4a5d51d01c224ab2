"""Keeps the raw frames in a process's memory out of swap, and that memory small."""

import contextlib
import ctypes
import logging
import resource
from pathlib import Path

SWAPS_PATH = Path("/proc/swaps")
_MCL_CURRENT, _MCL_FUTURE, _MCL_ONFAULT = 1, 2, 4
_M_ARENA_MAX = -8  # a parameter of glibc's `mallopt`

_logger = logging.getLogger(__name__)


def share_one_heap() -> None:
    """Call it before threads start. By default each has a heap that keeps its freed memory, 13 MiB per camera."""
    ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)


def lock_memory() -> bool:
    """Lock each page once it is used, and return whether that is permitted. A child process must call this again."""
    limits = resource.getrlimit(resource.RLIMIT_MEMLOCK)
    # Under a finite limit a later allocation would fail. With a limit of 0, only CAP_IPC_LOCK permits the call.
    soft_limit = limits[1] if limits[1] == resource.RLIM_INFINITY else 0
    resource.setrlimit(resource.RLIMIT_MEMLOCK, (soft_limit, limits[1]))
    if not (is_locked := ctypes.CDLL(None).mlockall(_MCL_CURRENT | _MCL_FUTURE | _MCL_ONFAULT) == 0):
        resource.setrlimit(resource.RLIMIT_MEMLOCK, limits)
    return is_locked


def protect_frames() -> None:
    """Lock the memory, or warn if the machine swaps to a disk."""
    if lock_memory():
        return
    with contextlib.suppress(OSError):
        if any(not line.startswith("/dev/zram") for line in SWAPS_PATH.read_text().splitlines()[1:]):
            _logger.warning("raw frames can reach swap; turn swap off, or run with `ulimit -l unlimited`")
