"""Detects a store whose directory was replaced by an earlier copy, and bounds the time that it has lost."""

import contextlib
import hashlib
import logging
import os
import struct
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

from msgspec import Struct

from dpsplit.common.files import create_private_directory, get_state_directory, inherit_directory_owner
from dpsplit.configuration.deployment import Configuration

UPTIME_KEY = "store/uptime"
_MAX_GAP_COUNT = 256
_MAX_HEARTBEAT_DISTANCE_S = 30
_WITNESS_FORMAT_VERSION = 1
_WITNESS_STRUCT = struct.Struct("<QQQ")  # format version, restore version, revision
_MAX_TRAILER_BYTES = 4096
_MIN_ORPHAN_AGE_S = 30 * 86_400  # a deployment directory may be renamed or unmounted for a while

_logger = logging.getLogger(__name__)


class Uptime(Struct, frozen=True):
    """`gaps` has the Unix times of the last heartbeat before each start of a member, and of that start.

    A directory is replaced only while its member is stopped, so all that a rollback loses happened within a gap.
    The first gap starts at 0, since the store does not know what preceded it. A late heartbeat ends a gap too: a
    machine can resume from a snapshot, or start with the snapshot's time and have its clock corrected afterwards.
    """

    heartbeat_at_s: float = 0.0
    gaps: tuple[tuple[float, float], ...] = ()
    format_version: Literal[1] = 1


def record_heartbeat(uptime: Uptime, *, now_s: float, is_start: bool) -> Uptime:
    ends_gap = is_start or now_s > uptime.heartbeat_at_s + _MAX_HEARTBEAT_DISTANCE_S
    gaps = [*uptime.gaps, (uptime.heartbeat_at_s, now_s)] if ends_gap else list(uptime.gaps)
    if len(gaps) > _MAX_GAP_COUNT:  # join the two gaps with the least uptime between them
        index = min(range(1, len(gaps) - 1), key=lambda index: gaps[index + 1][0] - gaps[index][1])
        gaps[index : index + 2] = [(gaps[index][0], gaps[index + 1][1])]
    return Uptime(now_s, tuple(gaps))


def get_witness_path(configuration: Configuration, member_name: str) -> Path:
    """The file is outside the stores' directory, so that a copy of that directory does not include it."""
    return configuration.data_directory / f"{member_name}.witness"


class Witness:
    """The latest (restore version, revision) of a SQLite store. It is written after each commit, without `fsync`."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        inherit_directory_owner(path)
        self.written_at_s = os.fstat(self._descriptor).st_mtime  # before this run
        content = os.pread(self._descriptor, _WITNESS_STRUCT.size, 0).ljust(_WITNESS_STRUCT.size, b"\0")
        format_version, restore_version, revision = _WITNESS_STRUCT.unpack(content)
        self.position = (restore_version, revision) if format_version == _WITNESS_FORMAT_VERSION else (0, 0)

    def record_position(self, position: tuple[int, int], *, may_decrease: bool = False) -> None:
        if may_decrease or position > self.position:
            self.position = position
            try:
                os.pwrite(self._descriptor, _WITNESS_STRUCT.pack(_WITNESS_FORMAT_VERSION, *position), 0)
            except OSError as error:  # the commit is durable, so its caller must not see a failure
                _logger.warning("cannot write %s: %s", self.path, error)

    def initialize_trailer(self, default: bytes) -> bytes:
        """Return the bytes that follow the position, which release 0.3 ignores. Write `default` if there are none."""
        if not (trailer := os.pread(self._descriptor, _MAX_TRAILER_BYTES, _WITNESS_STRUCT.size)):
            os.pwrite(self._descriptor, trailer := default, _WITNESS_STRUCT.size)
        return trailer

    def close(self) -> None:
        os.close(self._descriptor)


@contextlib.contextmanager
def open_witnesses(path: Path, deployment_id: bytes) -> Iterator[list[Witness]]:
    """Yield the witness at `path` and, if this user has a writable state directory, a second one there.

    The second outlasts a rollback of the whole deployment directory. Its name derives from `path` and
    `deployment_id`, so it applies neither to a copy at another path nor to another deployment at this one.
    """
    with contextlib.ExitStack() as stack:
        witnesses = [stack.enter_context(contextlib.closing(Witness(path)))]
        try:
            encoded_path, directory = os.fsencode(path.resolve()), get_state_directory() / "witnesses"
            create_private_directory(directory)
            second_path = directory / hashlib.sha256(deployment_id + encoded_path).hexdigest()[:32]
            witnesses.append(stack.enter_context(contextlib.closing(Witness(second_path))))
            witnesses[1].initialize_trailer(encoded_path)
            _delete_orphaned_witnesses(directory)
        except (OSError, RuntimeError) as error:  # RuntimeError: the user has no home directory
            _logger.info("the store has no witness outside %s: %s", path.parent, error)
        yield witnesses


def clear_witness(path: Path) -> None:
    """Prepare for a restore. The second witness stays, and exposes a copy from before it."""
    if not path.exists():
        return
    try:
        with contextlib.closing(Witness(path)) as witness:
            witness.record_position((0, 0), may_decrease=True)
    except OSError:
        path.unlink(missing_ok=True)


def _delete_orphaned_witnesses(directory: Path) -> None:
    """Delete those whose deployment directory is gone, such as a temporary one."""
    for path in directory.iterdir():
        with contextlib.suppress(OSError, ValueError):
            first_path = Path(os.fsdecode(path.read_bytes()[_WITNESS_STRUCT.size :]))
            if not first_path.parent.parent.exists() and path.stat().st_mtime < time.time() - _MIN_ORPHAN_AGE_S:
                path.unlink()


def describe_rollback(evidence: str) -> str:
    return (
        f"the store was rolled back to an earlier copy: {evidence}; it serves nothing until an operator runs "
        "`dpsplit reconcile`, or its current directory is put back on all stopped members"
    )
