"""The data directory of an etcd member."""

import shutil
import tempfile
import time
from contextlib import AbstractContextManager
from pathlib import Path

import msgspec
from msgspec.structs import replace

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import lock_directory, read_small_file, synchronize_directory, write_file_atomically
from dpsplit.store.etcd.messages import Phase
from dpsplit.store.etcd.versions import Version

FORMAT_VERSION = 2
REPLACED_PREFIX = "replaced-"
_LOG_FILE_BYTES = 64 * 10**6  # which etcd preallocates at its start
_MIN_READ_RATE_BYTES_PER_S = 5 * 10**6


class MemberState(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    phase: Phase | None = None  # None in a directory that was found empty
    awaits_restore: bool = False
    epoch: int = 0  # the latest that a restart of the cluster has proposed
    etcd_version: Version = ()  # with which the member last served


class _FirstMemberState(msgspec.Struct, frozen=True):
    is_new: bool


def create_replaced_directory(directory: Path) -> Path:
    return Path(tempfile.mkdtemp(prefix=time.strftime(f"{REPLACED_PREFIX}%Y%m%d-%H%M%S-"), dir=directory))


def compute_read_timeout_s(*paths: Path) -> float:
    """Return the time to add to the timeout of a step that copies or opens the data in `paths`."""
    return sum(map(_compute_size_bytes, paths)) / _MIN_READ_RATE_BYTES_PER_S


def _compute_size_bytes(path: Path) -> int:
    return sum(512 * file_path.stat().st_blocks for file_path in path.rglob("*"))


class MemberDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.etcd_path = path / "etcd"
        # The earlier data of a member that joins a single voter. Until that is done, it may be the second copy.
        self.kept_path = path / "etcd-kept"
        self.discarded_path = path / "discarded"  # whatever a crash leaves here is deleted with the next data
        self._state_path = path / "member.json"

    def hold_lock(self) -> AbstractContextManager[int]:
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.path.chmod(0o700)  # the permissions of this directory protect etcd's Unix sockets
        return lock_directory(self.path, "another supervisor or etcd process")

    def read_state(self) -> MemberState:
        try:
            content = read_small_file(self._state_path)
            state = msgspec.json.decode(content, type=MemberState)
            if state.format_version == 1:
                is_new = msgspec.json.decode(content, type=_FirstMemberState).is_new
                return MemberState(phase="new" if is_new else "voter", awaits_restore=state.awaits_restore)
        except FileNotFoundError:
            return MemberState()
        except (ValueError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"{self._state_path}: {error}") from error
        if state.format_version != FORMAT_VERSION:
            raise InvalidInputError(
                f"{self._state_path}: format_version must be at most {FORMAT_VERSION}, got {state.format_version}"
            )
        return state

    def write_state(self, state: MemberState) -> None:
        write_file_atomically(self._state_path, msgspec.json.encode(state))

    def prepare_join(self, *, keeps_data: bool) -> None:
        """Leave an empty etcd directory. If two voters hold every write, a restart does not count it as lost."""
        if not keeps_data:
            self.write_state(replace(self.read_state(), phase="learner"))
        if keeps_data and self.etcd_path.exists() and not self.kept_path.exists():
            self.etcd_path.rename(self.kept_path)
        self.discard_etcd_data()

    def has_space_for_copy(self, target_path: Path) -> bool:
        size_bytes = max(map(_compute_size_bytes, (self.etcd_path, self.kept_path)))
        return shutil.disk_usage(target_path).free > size_bytes + _LOG_FILE_BYTES

    def set_etcd_data_aside(self) -> Path:
        """Move the etcd directory into a new subdirectory, and return that."""
        replaced_path = create_replaced_directory(self.path)
        write_file_atomically(replaced_path / self._state_path.name, msgspec.json.encode(self.read_state()))
        self.etcd_path.rename(replaced_path / self.etcd_path.name)
        synchronize_directory(replaced_path)
        synchronize_directory(self.path)
        return replaced_path

    def restore_kept_data(self) -> None:
        self._discard_data(self.etcd_path)
        self.kept_path.rename(self.etcd_path)
        synchronize_directory(self.path)

    def discard_kept_data(self) -> None:
        self._discard_data(self.kept_path)

    def discard_etcd_data(self) -> None:
        self._discard_data(self.etcd_path)
        self.etcd_path.mkdir(mode=0o700)
        synchronize_directory(self.path)

    def _discard_data(self, path: Path) -> None:
        """A crash leaves all of the data or none."""
        shutil.rmtree(self.discarded_path, ignore_errors=True)
        if path.exists():
            path.rename(self.discarded_path)
            synchronize_directory(self.path)
            shutil.rmtree(self.discarded_path)
