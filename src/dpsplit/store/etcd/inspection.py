"""Reads the position and content of a stopped member's disk, by running `etcd --force-new-cluster` on it.

That changes no position, and every later use of a disk has that option too. So etcd opens the disk itself, and stays
open for the comparison and to become the first voter. It opens a copy if it might fill the disk or upgrade its format.
"""

import asyncio
import contextlib
import hashlib
import os
import re
import shutil
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path
from typing import IO, Any

from aetcd import rpc

from dpsplit.common.errors import UnavailableError
from dpsplit.common.files import lock_directory
from dpsplit.protocol.codec import encode_message
from dpsplit.store.etcd.backend import EPOCH_HISTORY_KEY, EPOCH_KEY, EtcdBackend, read_through_log
from dpsplit.store.etcd.directory import MemberDirectory, compute_read_timeout_s
from dpsplit.store.etcd.disk_copy import download_disk
from dpsplit.store.etcd.messages import DiskContent, DiskPart, EpochStart, Lineage, Position
from dpsplit.store.etcd.process import PEER_SOCKET_NAME, EtcdProcess, Options, run_program
from dpsplit.store.interface import COMPLETE_KEY, MIN_VERSION_KEY
from dpsplit.store.records import decode_record
from dpsplit.store.rollback import UPTIME_KEY

START_TIMEOUT_S = 120.0
_POLL_INTERVAL_S = 0.02
_MAX_REQUESTS_PER_POLL = 8
_EMPTY_REVISION = 1
# Without peer credentials or a peer port, the copy reaches no other member.
_COPY_OPTIONS: Options = {"force-new-cluster": "true", "listen-peer-urls": f"unix://{PEER_SOCKET_NAME}"}
# The proxy of the peer port does not know this socket, so no other member reaches an open disk.
_HIDDEN_SOCKET_NAME = "hidden-peer:0"
_MIN_SNAPSHOT_COUNT = 3  # etcd ignores a snapshot file until its log names it, so the latest ones may not count
_MEMORY_DIRECTORY = Path("/dev/shm")
# etcd's answer on a learner's disk. No write is acknowledged on account of such a disk.
_LEARNER_MESSAGE = b"removed all voters"
_CAUSE_PATTERN = re.compile(rb'^panic: .*|(?<="level":"fatal",).*', re.MULTILINE)


InspectData = Callable[[Path], Awaitable[DiskContent | None]]


class OpenDisk:
    """An etcd that runs on the member's own disk, as a cluster of one that serves nobody."""

    def __init__(self, directory: MemberDirectory, lock_descriptor: int, peer_options: Options) -> None:
        self._directory = directory
        self.has_started_from_snapshot = has_snapshots(directory)
        options = peer_options | _COPY_OPTIONS | {"listen-peer-urls": f"unix://{_HIDDEN_SOCKET_NAME}"}
        self.process = EtcdProcess(directory.etcd_path, lock_descriptor, options)

    async def read_content(self) -> DiskContent | None:
        """Afterwards this etcd calls no other member. `--force-new-cluster` can leave a learner, so that is removed."""
        content = await _read_content(self.process)
        for member in await self.process.list_members():
            if member.is_learner:
                await self.process.send_request(rpc.MemberRemoveRequest(ID=member.member_id))
        return content

    async def compute_checksum(self, revision: int) -> bytes:
        """Return etcd's CRC-32C of every entry at `revision`, and of the history since its latest compaction."""
        timeout_s = START_TIMEOUT_S + self.process.read_timeout_s
        response = await self.process.send_request(rpc.HashKVRequest(revision=revision), timeout_s)
        return encode_message((response.compact_revision, response.hash))

    def accept_peers(self) -> None:
        (self._directory.path / _HIDDEN_SOCKET_NAME).rename(self._directory.path / PEER_SOCKET_NAME)


def has_snapshots(directory: MemberDirectory) -> bool:
    return len(list((directory.etcd_path / "member" / "snap").glob("*.snap"))) >= _MIN_SNAPSHOT_COUNT


async def inspect_disk(
    directory: MemberDirectory, lock_descriptor: int, *, is_writable: bool = True
) -> DiskContent | None:
    with _open_copy_directory(directory, lock_descriptor, is_writable=is_writable) as target:
        return await select_recent_data(directory, lambda path: _inspect_data(path, *target))


async def inspect_remote_disk(
    directory: MemberDirectory, lock_descriptor: int, fetch_part: Callable[[int, int], Awaitable[DiskPart | None]]
) -> DiskContent | None:
    """Describe another member's data, from a download that is deleted afterwards."""
    path = directory.discarded_path / "etcd"
    try:
        await asyncio.to_thread(shutil.rmtree, path.parent, ignore_errors=True)
        path.parent.mkdir(mode=0o700)
        await download_disk(fetch_part, path)
        with _open_copy_directory(directory, lock_descriptor, is_writable=True) as target:
            return await _inspect_data(path, *target)
    finally:
        await asyncio.to_thread(shutil.rmtree, path.parent, ignore_errors=True)


async def select_recent_data(directory: MemberDirectory, inspect_data: InspectData) -> DiskContent | None:
    """Make the member's most recent data its etcd directory, and describe it. Return None without such data."""
    content, kept_content = [
        await inspect_data(path) if (path / "member" / "wal").exists() else None
        for path in (directory.etcd_path, directory.kept_path)
    ]
    if kept_content and (content is None or kept_content.position > content.position):
        await asyncio.to_thread(directory.restore_kept_data)
        return kept_content
    await asyncio.to_thread(directory.discard_kept_data)
    return content


@contextlib.asynccontextmanager
async def open_disk_copy(
    directory: MemberDirectory, lock_descriptor: int, *, is_writable: bool
) -> AsyncIterator[EtcdProcess]:
    with _open_copy_directory(directory, lock_descriptor, is_writable=is_writable) as target:
        async with _run_copy(directory.etcd_path, *target) as (process, _):
            await wait_for_position(process)
            yield process


async def compute_digest(process: EtcdProcess, revision: int) -> bytes:
    """Return a digest of every entry at `revision`. Raise UnavailableError if the disk has compacted that revision."""
    digest, after_key = hashlib.sha256(), ""
    backend = EtcdBackend(lambda: process)
    with contextlib.suppress(UnicodeDecodeError):  # a damaged key ends the digest early, so that it differs
        while True:
            page = await backend.scan_page("", after_key, revision)
            for after_key, entry in page.entries.items():
                digest.update(encode_message((after_key, entry.revision, entry.value)))
            if page.is_last:
                break
    return digest.digest()


async def wait_for_position(process: EtcdProcess) -> Position:
    """Return the position of a starting cluster of one member. etcd applies every later log entry.

    A killed etcd's database can be ahead of the commit index at which `--force-new-cluster` cuts the log. etcd skips
    each new entry up to the database's index without a reply, so no request here waits for an earlier one.
    """
    timeout_s = START_TIMEOUT_S + process.read_timeout_s
    deadline_s = time.monotonic() + timeout_s
    requests: set[asyncio.Task[Any]] = set()
    try:
        while (exit_status := process.get_exit_status()) is None:
            for _ in range(min(len(requests) + 1, _MAX_REQUESTS_PER_POLL)):
                requests.add(asyncio.create_task(read_through_log(process, [EPOCH_KEY])))
            await asyncio.sleep(_POLL_INTERVAL_S)
            for request in [request for request in requests if request.done()]:
                requests.remove(request)
                with contextlib.suppress(UnavailableError):
                    response = request.result()
                    items = response.responses[0].response_range.kvs
                    return Position(int(items[0].value) if items else 0, response.header.revision)
            if time.monotonic() > deadline_s:
                raise UnavailableError(f"etcd did not start within {timeout_s:.0f} s")
    finally:
        for request in requests:
            request.cancel()
        await asyncio.gather(*requests, return_exceptions=True)
    raise UnavailableError(f"etcd exited with status {exit_status}")


async def read_epoch_starts(process: EtcdProcess) -> tuple[EpochStart, ...]:
    items = (await read_through_log(process, [EPOCH_HISTORY_KEY])).responses[0].response_range.kvs
    return decode_record(repr(EPOCH_HISTORY_KEY), items[0].value, tuple[EpochStart, ...]) if items else ()


async def _read_content(process: EtcdProcess) -> DiskContent | None:
    position = await wait_for_position(process)
    # No learner can join a cluster that was forced from an empty log.
    return DiskContent(position, await _read_lineage(process)) if position.revision > _EMPTY_REVISION else None


async def _read_lineage(process: EtcdProcess) -> Lineage:
    response = await read_through_log(process, [key.encode() for key in (COMPLETE_KEY, UPTIME_KEY, MIN_VERSION_KEY)])
    completions, uptimes, versions = (result.response_range.kvs for result in response.responses)
    restore_version = decode_record(MIN_VERSION_KEY, versions[0].value, int) if versions else 0
    has_served = bool(completions and (uptimes or versions))
    epoch_starts = await read_epoch_starts(process)
    return Lineage(response.header.cluster_id, bool(completions), has_served, restore_version, epoch_starts)


@contextlib.contextmanager
def _open_copy_directory(
    directory: MemberDirectory, lock_descriptor: int, *, is_writable: bool
) -> Iterator[tuple[Path, int]]:
    """Yield a locked directory and its descriptor: the member's own, else a temporary one on disk, else in memory."""
    temporary_paths = [path for path in (Path(tempfile.gettempdir()), _MEMORY_DIRECTORY) if os.access(path, os.W_OK)]
    status = directory.path.stat()
    prefix = f"dpsplit-store-{status.st_dev}-{status.st_ino}-"
    for path in temporary_paths:
        for abandoned_path in path.glob(f"{prefix}*"):  # of a killed supervisor
            shutil.rmtree(abandoned_path, ignore_errors=True)
    paths = temporary_paths if temporary_paths and not is_writable else [directory.path, *temporary_paths]
    path = next(filter(directory.has_space_for_copy, paths), max(paths, key=lambda path: shutil.disk_usage(path).free))
    if path == directory.path:
        yield path, lock_descriptor
        return
    with (
        tempfile.TemporaryDirectory(prefix=prefix, dir=path) as name,
        lock_directory(Path(name), "another inspection") as descriptor,
    ):
        yield Path(name), descriptor


@contextlib.asynccontextmanager
async def _run_copy(
    path: Path, copy_directory: Path, lock_descriptor: int
) -> AsyncIterator[tuple[EtcdProcess, IO[bytes]]]:
    """Yield an etcd that runs on a copy of `path`, and its log."""
    copy_path = copy_directory / "inspected"
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(asyncio.to_thread, shutil.rmtree, copy_path, ignore_errors=True)
        await asyncio.to_thread(_copy_data, path, copy_path)
        log_file = stack.enter_context(tempfile.TemporaryFile(dir=copy_directory))  # noqa: SIM115
        process = EtcdProcess(copy_path, lock_descriptor, _COPY_OPTIONS, log_file)
        stack.push_async_callback(process.stop)
        yield process, log_file


async def _inspect_data(path: Path, copy_directory: Path, lock_descriptor: int) -> DiskContent | None:
    async with _run_copy(path, copy_directory, lock_descriptor) as (process, log_file):
        try:
            return await _read_content(process)
        except UnavailableError as error:
            log_file.seek(0)
            if _LEARNER_MESSAGE in (log := log_file.read(2**20)):
                return None
            cause = _CAUSE_PATTERN.search(log)
            raise UnavailableError(
                f"cannot read a copy of {path}: {error}, and logged "
                f"{(cause[0] if cause else log)[:500].decode(errors='replace')!r}. The disk has "
                f"{shutil.disk_usage(path).free:,} free bytes. If that is enough, and only this member is affected, "
                f"stop it and run `dpsplit store rejoin {path.parent.name}`"
            ) from error


def _copy_data(path: Path, copy_path: Path) -> None:
    """`cp` skips the 64 MB that etcd preallocates for each log file."""
    shutil.rmtree(copy_path, ignore_errors=True)
    command = "cp", "--recursive", "--sparse=always", "--", str(path), str(copy_path)
    result = run_program(*command, extra_timeout_s=compute_read_timeout_s(path))
    if result.returncode:
        raise UnavailableError(f"cannot copy {path}: {result.stderr[:500]}")
