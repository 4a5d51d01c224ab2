"""Bounded reads of files, and writes after which a crash leaves the old content or the new."""

import contextlib
import ctypes
import errno
import fcntl
import itertools
import os
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

from dpsplit.common.errors import ConflictError

MAX_MODEL_BYTES = 16 * 2**20
_MAX_SMALL_FILE_BYTES = 2**16
# `syncfs` also waits for other programs' writes, so it is faster than an `fsync` per file only for many files.
MIN_SYNCFS_FILE_COUNT = 4096
_RENAME_THREAD_COUNT = 16
_MAX_LINK_COUNT = 1000  # below the limit of every Linux file system
_MAX_SYMBOLIC_LINK_COUNT = 40  # as in Linux


def read_small_file(path: Path) -> bytes:
    """Return a key, certificate, request or bundle, or raise ValueError if the file is too large to be one."""
    return read_bounded_file(path, _MAX_SMALL_FILE_BYTES)


def read_bounded_file(path: Path, max_size_bytes: int) -> bytes:
    """Return the file's content, or raise ValueError if it has more than `max_size_bytes`."""
    with path.open("rb") as file:
        content = file.read(max_size_bytes + 1)
    if len(content) > max_size_bytes:
        raise ValueError(f"the file is larger than {max_size_bytes} bytes")
    return content


def write_file_atomically(path: Path, content: bytes, on_written: Callable[[], None] = lambda: None) -> None:
    """Replace `path` durably with a file that only its owner can read. Concurrent writers are serialised.

    A symbolic link stays, and its target is replaced. A FIFO or device is written directly.
    If root replaces a file of the directory's owner, that user keeps it.
    `on_written` is called before the content is synchronised.
    """
    with open_file_atomically(path) as file:
        file.write(content)
        file.flush()
        on_written()


def write_files_atomically(contents: Mapping[Path, bytes]) -> None:
    """`write_file_atomically` for each path, in order within each directory. Missing directories are created.

    Each step is taken for all files before the next, so that they share the file system's commits. In a large
    batch, equal files of one owner are hard links, which cost no block and no inode to create or to replace.
    """
    directories = {path.parent for path in contents}
    changed_directories = directories.union(*map(_create_directory, sorted(directories, key=str)))
    with _open_synchronizer(directories, len(contents)) as synchronize_paths:
        temporary_paths = _write_temporary_files(contents, directories)
        synchronize_paths(temporary_paths)
        _rename_files(zip(temporary_paths, contents, strict=True), len(contents))
        synchronize_paths(changed_directories)


def _rename_files(renames: Iterable[tuple[Path, Path]], file_count: int) -> None:
    """Replacing a file waits for the disk, so a large batch uses threads. Each directory keeps its order."""
    groups: list[list[tuple[str, str]]] = [
        [] for _ in range(1 if file_count < MIN_SYNCFS_FILE_COUNT else _RENAME_THREAD_COUNT)
    ]
    for source, target in renames:
        groups[hash(target.parts[:-1]) % len(groups)].append((str(source), str(target)))
    with ThreadPoolExecutor(len(groups)) as executor:
        list(executor.map(lambda group: list(itertools.starmap(os.replace, group)), groups))


def _write_temporary_files(contents: Mapping[Path, bytes], directories: Iterable[Path]) -> list[Path]:
    owners = {path: (status.st_dev, status.st_uid) for path in directories for status in [path.stat()]}
    links: dict[object, list[Path]] = {}
    temporary_paths = list(map(get_temporary_path, contents))
    for temporary_path, (path, content) in zip(temporary_paths, contents.items(), strict=True):
        equal_paths = links.setdefault((content, owners[path.parent]), [])
        if len(contents) >= MIN_SYNCFS_FILE_COUNT and len(equal_paths) % _MAX_LINK_COUNT:
            temporary_path.unlink(missing_ok=True)
            temporary_path.hardlink_to(equal_paths[-1])
        else:
            with _open_temporary_file(path) as file:
                file.write(content)
        equal_paths.append(temporary_path)
    return temporary_paths


@contextlib.contextmanager
def _open_synchronizer(directories: Iterable[Path], file_count: int) -> Iterator[Callable[[Iterable[Path]], object]]:
    """Yield a function that makes paths on the file systems of `directories` durable."""
    with contextlib.ExitStack() as stack:
        if file_count < MIN_SYNCFS_FILE_COUNT:
            executor = stack.enter_context(ThreadPoolExecutor())
            yield lambda paths: list(executor.map(synchronize_directory, paths))
            return
        descriptors = []  # `syncfs` reports the write errors since its descriptor was opened.
        for directory in {directory.stat().st_dev: directory for directory in directories}.values():
            descriptors.append(os.open(directory, os.O_RDONLY))
            stack.callback(os.close, descriptors[-1])
        yield lambda _: list(map(_synchronize_file_system, descriptors))


def _synchronize_file_system(descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).syncfs(descriptor):
        raise OSError(ctypes.get_errno(), f"syncfs: {os.strerror(ctypes.get_errno())}")


@contextlib.contextmanager
def open_file_atomically(path: Path, *, is_exclusive: bool = False) -> Iterator[BinaryIO]:
    """The streaming form of `write_file_atomically`. `path` is replaced only if the block ends without an error.

    With `is_exclusive`, raise ConflictError if `path` exists or has another writer.
    """
    path = _resolve_links(path)
    if not is_exclusive and (stream := _open_stream(path)):
        with stream:
            yield stream
        return
    with _lock_temporary_file(path, is_blocking=not is_exclusive) as temporary_path:
        try:
            with _open_temporary_file(path) as file:
                yield file
                file.flush()
                os.fsync(file.fileno())
            if is_exclusive and path.exists():
                raise ConflictError(f"{path} exists, and is not replaced")
        except BaseException:
            temporary_path.unlink(missing_ok=True)
            raise
        temporary_path.replace(path)  # from here on, `temporary_path` can belong to the next writer
    synchronize_directory(path.parent)


def _resolve_links(path: Path) -> Path:
    """Return the target of `path`. Root follows another user's link only into a directory of that user."""
    for _ in range(_MAX_SYMBOLIC_LINK_COUNT):
        if not path.is_symlink() or _is_descriptor_path(path):
            return path
        target_path, owner_id = path.parent / path.readlink(), path.lstat().st_uid
        if os.geteuid() == 0 and owner_id != 0 and owner_id != target_path.parent.stat().st_uid:
            raise PermissionError(errno.EACCES, "the symbolic link leads out of its owner's directories", str(path))
        path = target_path
    raise OSError(errno.ELOOP, os.strerror(errno.ELOOP), str(path))


def _is_descriptor_path(path: Path) -> bool:
    return path.name.isdecimal() and path.parent.resolve() == Path("/proc/self/fd").resolve()


def _open_stream(path: Path) -> BinaryIO | None:
    """Open a FIFO, a device or an inherited descriptor, which a rename would not write to. Otherwise return None."""
    if _is_descriptor_path(path):
        return os.fdopen(os.dup(int(path.name)), "wb")
    return path.open("wb") if path.exists() and not path.is_file() else None


@contextlib.contextmanager
def _lock_temporary_file(path: Path, *, is_blocking: bool) -> Iterator[Path]:
    """Yield the temporary path of `path`. Only the holder of its lock writes, renames or removes that file."""
    temporary_path = get_temporary_path(path)
    while True:
        try:
            descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        except OSError as error:
            if not os.path.lexists(temporary_path):
                error.filename = str(path)
            raise
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, descriptor)
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if is_blocking else fcntl.LOCK_NB))
            except BlockingIOError:
                raise ConflictError(f"another process is writing {path}") from None
            stack.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)  # a forked child shares the descriptor
            try:
                if not os.path.samestat(status := os.fstat(descriptor), temporary_path.lstat()):
                    continue
            except FileNotFoundError:  # the previous holder has renamed or removed it
                continue
            if status.st_nlink > 1:  # a crash has left a link to a file in use
                temporary_path.unlink()
                continue
            yield temporary_path
            return


def create_private_directory(path: Path) -> None:
    """Durably create `path` with mode 0700, and its parents, unless it exists."""
    for directory in _create_directory(path):
        synchronize_directory(directory)


def create_service_directory(path: Path) -> None:
    """Like `create_private_directory`. Each directory that root creates belongs to the owner of its parent."""
    for directory in reversed(_list_missing_directories(path)):
        directory.mkdir(mode=0o700 if directory == path else 0o777, exist_ok=True)
        inherit_directory_owner(directory)
        synchronize_directory(directory.parent)
    path.mkdir(exist_ok=True)  # raises if it is no directory


def inherit_directory_owner(path: Path) -> None:
    """If this process is root, give `path` to its directory's owner, so that a service's user can still open it."""
    directory_status = path.parent.stat()
    if os.geteuid() == 0 and directory_status.st_uid != 0:
        os.chown(path, directory_status.st_uid, directory_status.st_gid, follow_symlinks=False)


@contextlib.contextmanager
def lock_directory(path: Path, user: str, *, timeout_s: float = 0) -> Iterator[int]:
    """Yield a locked descriptor of the directory. A child that inherits it holds the lock until it exits."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        deadline_s = time.monotonic() + timeout_s
        while True:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() >= deadline_s:
                    raise ConflictError(f"{path} is in use by {user}") from None
                time.sleep(0.05)
        yield descriptor
    finally:
        os.close(descriptor)


def synchronize_directory(path: Path) -> None:
    """Make the creation, renaming and removal of the directory's entries durable. It also takes a file."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _create_directory(path: Path) -> list[Path]:
    """Return the directories that gained an entry."""
    parents = [directory.parent for directory in _list_missing_directories(path)]
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    return parents


def _list_missing_directories(path: Path) -> list[Path]:
    return list(itertools.takewhile(lambda item: not item.exists(), (path, *path.parents)))


def get_temporary_path(path: Path) -> Path:
    return path.with_name(f".{path.name}.partial")  # one name, so that crashes leave at most one such file


def _open_temporary_file(path: Path) -> BinaryIO:
    temporary_path = get_temporary_path(path)
    if temporary_path.is_file() and temporary_path.lstat().st_nlink > 1:  # a crash has left a link to a file in use
        temporary_path.unlink()
    file = os.fdopen(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW, 0o600), "wb")
    if path.exists() and path.stat().st_uid == path.parent.stat().st_uid:
        inherit_directory_owner(temporary_path)
    return file


def get_state_directory() -> Path:
    """Return the directory of this user's secrets that belong to no deployment's directory."""
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state", "dpsplit")
