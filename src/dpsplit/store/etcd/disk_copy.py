"""Copies a stopped member's etcd data to another member."""

import asyncio
import os
import shutil
import zlib
from collections.abc import Awaitable, Callable
from pathlib import Path

from dpsplit.common.files import synchronize_directory
from dpsplit.store.etcd.messages import DISK_PART_BYTES, DiskPart

_FILE_PATTERNS = ("member/snap/db", "member/snap/*.snap", "member/snap/*.snap.db", "member/wal/*.wal")


def read_disk_part(etcd_path: Path, file_index: int, offset_bytes: int) -> DiskPart | None:
    """Return None after the last file. Compression removes the zeros that etcd preallocates for each log file."""
    paths = sorted(path for pattern in _FILE_PATTERNS for path in etcd_path.glob(pattern))
    if file_index >= len(paths):
        return None
    with paths[file_index].open("rb") as file:
        content = os.pread(file.fileno(), DISK_PART_BYTES, offset_bytes)
    return DiskPart(str(paths[file_index].relative_to(etcd_path)), zlib.compress(content, 1))


async def download_disk(fetch_part: Callable[[int, int], Awaitable[DiskPart | None]], path: Path) -> None:
    """Create the directory `path` durably. A crash leaves all of it or nothing."""
    partial_path = path.with_name("downloaded")
    await asyncio.to_thread(shutil.rmtree, partial_path, ignore_errors=True)
    directories = [partial_path / name for name in ("", "member", "member/snap", "member/wal")]
    for directory in directories:
        directory.mkdir(mode=0o700)
    file_index = offset_bytes = 0
    while part := await fetch_part(file_index, offset_bytes):
        size_bytes = await asyncio.to_thread(_append_part, partial_path / part.path, part.compressed_content)
        is_last = size_bytes < DISK_PART_BYTES
        file_index, offset_bytes = (file_index + 1, 0) if is_last else (file_index, offset_bytes + size_bytes)
    for directory in directories:
        await asyncio.to_thread(synchronize_directory, directory)
    partial_path.rename(path)
    await asyncio.to_thread(synchronize_directory, path.parent)


def _append_part(path: Path, compressed_content: bytes) -> int:
    content = zlib.decompressobj().decompress(compressed_content, DISK_PART_BYTES)
    with path.open("ab") as file:
        if content.strip(b"\0"):
            file.write(content)
            file.flush()
        else:
            file.truncate(file.tell() + len(content))
        os.fsync(file.fileno())
    return len(content)
