"""Keeps the private memory of thousands of device processes small. See journal/fork-server.md."""

import asyncio
import ctypes
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# After these events, the buffers of a model download or of an upload are free.
RELEASE_EVENTS = ("model_activated", "upload_sent")
_M_ARENA_MAX = -8
_MFD_CLOEXEC = 1

_c_library = ctypes.CDLL(None, use_errno=True)
_is_glibc = hasattr(_c_library, "malloc_trim")


def create_memory_file(name: str) -> Path:
    """Return the path of a new file in memory. Some builds of Python, such as conda-forge's, lack `os.memfd_create`."""
    if (descriptor := _c_library.memfd_create(name.encode(), _MFD_CLOEXEC)) < 0:
        raise OSError(ctypes.get_errno(), f"memfd_create failed for {name}")
    return Path(f"/proc/{os.getpid()}/fd/{descriptor}")


def limit_threads() -> None:
    """Call this before the process starts a thread."""
    # The event loop would wait for the interpreter lock behind the norm proof of each of its devices.
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
    os.environ["UV_THREADPOOL_SIZE"] = "1"  # libuv would start four threads for the first address look-up.
    if _is_glibc:
        _c_library.mallopt(_M_ARENA_MAX, 1)  # `malloc_trim` cannot shrink the heaps of other threads.


def release_free_memory() -> None:
    if _is_glibc:
        asyncio.get_running_loop().call_soon(_c_library.malloc_trim, 0)
