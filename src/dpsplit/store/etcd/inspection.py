"""Reads the position of a stopped member's disk, by running `etcd --force-new-cluster` on a copy of it."""

import asyncio
import contextlib
import re
import shutil
import tempfile
import time
from pathlib import Path

from dpsplit.common.errors import UnavailableError
from dpsplit.store.etcd.backend import EPOCH_KEY, read_through_log
from dpsplit.store.etcd.directory import MemberDirectory
from dpsplit.store.etcd.messages import Position
from dpsplit.store.etcd.process import PEER_SOCKET_NAME, EtcdProcess, Options, run_program

START_TIMEOUT_S = 120.0
_POLL_INTERVAL_S = 0.02
_EMPTY_REVISION = 1
# Without peer credentials or a peer port, the copy reaches no other member.
_COPY_OPTIONS: Options = {"force-new-cluster": "true", "listen-peer-urls": f"unix://{PEER_SOCKET_NAME}"}
# etcd's answer on a learner's disk. No write is acknowledged on account of such a disk.
_LEARNER_MESSAGE = b"removed all voters"
_CAUSE_PATTERN = re.compile(rb'^panic: .*|(?<="level":"fatal",).*', re.MULTILINE)


async def inspect_disk(directory: MemberDirectory, lock_descriptor: int) -> Position | None:
    """Make the member's most recent data its etcd directory, and return its position. Return None without such data."""
    position = await _inspect_data(directory.etcd_path, lock_descriptor)
    kept_position = await _inspect_data(directory.kept_path, lock_descriptor)
    if kept_position and (position is None or kept_position > position):
        await asyncio.to_thread(directory.restore_kept_data)
        return kept_position
    await asyncio.to_thread(directory.discard_kept_data)
    return position


async def wait_for_position(process: EtcdProcess) -> Position:
    """Return the position of a starting cluster of one member."""
    deadline_s = time.monotonic() + START_TIMEOUT_S
    while (exit_status := process.get_exit_status()) is None:
        with contextlib.suppress(UnavailableError):
            response = await read_through_log(process, [EPOCH_KEY])
            items = response.responses[0].response_range.kvs
            return Position(int(items[0].value) if items else 0, response.header.revision)
        if time.monotonic() > deadline_s:
            raise UnavailableError(f"etcd did not start within {START_TIMEOUT_S:g} s")
        await asyncio.sleep(_POLL_INTERVAL_S)
    raise UnavailableError(f"etcd exited with status {exit_status}")


async def _inspect_data(path: Path, lock_descriptor: int) -> Position | None:
    if not (path / "member" / "wal").exists():
        return None
    copy_path = path.with_name("inspected")
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(asyncio.to_thread, shutil.rmtree, copy_path, ignore_errors=True)
        await asyncio.to_thread(_copy_data, path, copy_path)
        log_file = stack.enter_context(tempfile.TemporaryFile(dir=path.parent))  # noqa: SIM115
        process = EtcdProcess(copy_path, lock_descriptor, _COPY_OPTIONS, log_file)
        stack.push_async_callback(process.stop)
        try:
            position = await wait_for_position(process)
            # No learner can join a cluster that was forced from an empty log.
            return position if position.revision > _EMPTY_REVISION else None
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
