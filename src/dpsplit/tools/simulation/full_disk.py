"""A full disk, as a file size limit of zero: every write to a regular file fails. It needs no privilege."""

import contextlib
import errno
import resource
from collections.abc import Callable
from typing import TypeVar

import psutil

ResultT = TypeVar("ResultT")


def set_disk_state(process_id: int, *, is_full: bool) -> None:
    """Apply the state to a process and its descendants. Later descendants inherit it."""
    with contextlib.suppress(psutil.NoSuchProcess):
        for process in (parent := psutil.Process(process_id), *parent.children(recursive=True)):
            with contextlib.suppress(ProcessLookupError):
                _set_size_limit(process.pid, is_full=is_full)


def write_history(write: Callable[[], ResultT]) -> ResultT:
    """Call `write`, with the limit lifted if it is in force: the history is not on the simulated disk."""
    try:
        return write()
    except OSError as error:
        if error.errno != errno.EFBIG:
            raise
    _set_size_limit(0, is_full=False)
    try:
        return write()
    finally:
        _set_size_limit(0, is_full=True)


def _set_size_limit(process_id: int, *, is_full: bool) -> None:
    hard_limit = resource.prlimit(process_id, resource.RLIMIT_FSIZE)[1]
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, (0 if is_full else hard_limit, hard_limit))
