"""Reads the position of a stopped member's disk, by running `etcd --force-new-cluster` on a copy of it."""

import asyncio
import contextlib
import re
import shutil
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

from dpsplit.common.errors import UnavailableError
from dpsplit.common.files import lock_directory
from dpsplit.store.etcd.backend import EPOCH_KEY, read_through_log
from dpsplit.store.etcd.directory import MemberDirectory
from dpsplit.store.etcd.messages import Lineage, Position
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
# etcd's answer on a learner's disk. No write is acknowledged on account of such a disk.
_LEARNER_MESSAGE = b"removed all voters"
_CAUSE_PATTERN = re.compile(rb'^panic: .*|(?<="level":"fatal",).*', re.MULTILINE)


class DiskContent(NamedTuple):
    position: Position
    lineage: Lineage


async def inspect_disk(
    directory: MemberDirectory, lock_descriptor: int, *, is_writable: bool = True
) -> DiskContent | None:
    """Make the member's most recent data its etcd directory, and describe it. Return None without such data.

    If the member's own disk is full or not `is_writable`, the copy is made in the system's temporary directory.
    """
    with contextlib.ExitStack() as stack:
        copy_directory = directory.path
        has_more_space = shutil.disk_usage(tempfile.gettempdir()).free > shutil.disk_usage(directory.path).free
        if not is_writable or (has_more_space and not directory.has_space_for_copy()):
            copy_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="dpsplit-store-")))
            lock_descriptor = stack.enter_context(lock_directory(copy_directory, "another inspection"))
        content = await _inspect_data(directory.etcd_path, copy_directory, lock_descriptor)
        kept_content = await _inspect_data(directory.kept_path, copy_directory, lock_descriptor)
    if kept_content and (content is None or kept_content.position > content.position):
        await asyncio.to_thread(directory.restore_kept_data)
        return kept_content
    await asyncio.to_thread(directory.discard_kept_data)
    return content


async def wait_for_position(process: EtcdProcess) -> Position:
    """Return the position of a starting cluster of one member. etcd applies every later log entry.

    A killed etcd's database can be ahead of the commit index at which `--force-new-cluster` cuts the log. etcd skips
    each new entry up to the database's index without a reply, so no request here waits for an earlier one.
    """
    deadline_s = time.monotonic() + START_TIMEOUT_S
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
                raise UnavailableError(f"etcd did not start within {START_TIMEOUT_S:g} s")
    finally:
        for request in requests:
            request.cancel()
        await asyncio.gather(*requests, return_exceptions=True)
    raise UnavailableError(f"etcd exited with status {exit_status}")


async def _read_lineage(process: EtcdProcess) -> Lineage:
    response = await read_through_log(process, [key.encode() for key in (COMPLETE_KEY, UPTIME_KEY, MIN_VERSION_KEY)])
    completions, uptimes, versions = (result.response_range.kvs for result in response.responses)
    restore_version = decode_record(MIN_VERSION_KEY, versions[0].value, int) if versions else 0
    has_served = bool(completions and (uptimes or versions))
    return Lineage(response.header.cluster_id, bool(completions), has_served, restore_version)


async def _inspect_data(path: Path, copy_directory: Path, lock_descriptor: int) -> DiskContent | None:
    if not (path / "member" / "wal").exists():
        return None
    copy_path = copy_directory / "inspected"
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(asyncio.to_thread, shutil.rmtree, copy_path, ignore_errors=True)
        await asyncio.to_thread(_copy_data, path, copy_path)
        log_file = stack.enter_context(tempfile.TemporaryFile(dir=copy_directory))  # noqa: SIM115
        process = EtcdProcess(copy_path, lock_descriptor, _COPY_OPTIONS, log_file)
        stack.push_async_callback(process.stop)
        try:
            position = await wait_for_position(process)
            # No learner can join a cluster that was forced from an empty log.
            return DiskContent(position, await _read_lineage(process)) if position.revision > _EMPTY_REVISION else None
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
    result = run_program("cp", "--recursive", "--sparse=always", "--", str(path), str(copy_path))
    if result.returncode:
        raise UnavailableError(f"cannot copy {path}: {result.stderr[:500]}")
