"""The imported positions: one NumPy archive for each UTC day, whose CRC-32 reveals damage."""

import contextlib
import fnmatch
import io
import os
import zipfile
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import DpsplitError
from dpsplit.common.files import create_service_directory, inherit_directory_owner, lock_directory, open_file_atomically
from dpsplit.configuration.deployment import Configuration

DAY_S = 86400
STEPS_PER_DEGREE = 1_000_000
FIX_DTYPE = np.dtype([("second", "<i4"), ("latitude", "<i4"), ("longitude", "<i4")])
_FORMAT_VERSION = 1
_FILE_PATTERN = "[0-9][0-9][0-9][0-9]-[0-9][0-9]-[0-9][0-9].npz"

Tracks = dict[str, NDArray[np.void]]  # by vehicle: its fixes, in the order of their distinct seconds of the day


class _DamagedFileError(DpsplitError):
    pass


def get_directory(configuration: Configuration) -> Path:
    return configuration.data_directory / "positions"


def list_days(directory: Path) -> list[int]:
    """Raise OSError if `directory` exists and cannot be read. `Path.glob` would find no file in it."""
    names = fnmatch.filter(os.listdir(directory), _FILE_PATTERN) if os.path.isdir(directory) else []  # noqa: PTH112, PTH208
    return sorted(int(np.datetime64(Path(name).stem, "D").astype(int)) for name in names)


def read_tracks(directory: Path, day: int) -> Tracks:
    path = _get_path(directory, day)
    try:
        return decode_tracks(path.read_bytes(), path)
    except FileNotFoundError:
        return {}
    except OSError as error:
        raise DpsplitError(f"{path} cannot be read: {error.strerror}") from error


def read_verified_content(directory: Path, day: int) -> bytes:
    path = _get_path(directory, day)
    content = path.read_bytes()
    decode_tracks(content, path)
    return content


def decode_tracks(content: bytes, path: Path) -> Tracks:
    """`path` names the source of `content` in errors."""
    try:
        with np.load(io.BytesIO(content)) as archive:
            if archive["format_version"] != _FORMAT_VERSION:
                raise DpsplitError(f"{path} is of a later release")
            return dict(zip(archive["vehicles"].tolist(), np.split(archive["fixes"], archive["ends"]), strict=False))
    except (OSError, ValueError, KeyError, EOFError, RuntimeError, zipfile.BadZipFile) as error:
        step = "run `dpsplit feed restore FILE`, or delete it and import again"
        raise _DamagedFileError(f"{path} is damaged: {error}; {step}") from error


def add_tracks(directory: Path, day: int, new_tracks: Tracks) -> None:
    """A new fix replaces a stored one of its vehicle and second. The caller holds the directory's lock."""
    _write_tracks(directory, day, _merge_tracks(read_tracks(directory, day), new_tracks))


def restore_tracks(directory: Path, day: int, saved_tracks: Tracks) -> None:
    """Add a backup's fixes. A stored fix stays, since it can be a later correction. A damaged file is replaced."""
    create_service_directory(directory)
    with lock_directory(directory, "an import"):
        with contextlib.suppress(_DamagedFileError):
            saved_tracks = _merge_tracks(saved_tracks, read_tracks(directory, day))
        _write_tracks(directory, day, saved_tracks)


def _merge_tracks(earlier_tracks: Tracks, later_tracks: Tracks) -> Tracks:
    tracks = earlier_tracks | later_tracks
    for vehicle in earlier_tracks.keys() & later_tracks.keys():
        fixes = np.concatenate([later_tracks[vehicle], earlier_tracks[vehicle]])
        tracks[vehicle] = fixes[np.unique(fixes["second"], return_index=True)[1]]
    return tracks


def delete_positions(directory: Path, start_s: int, end_s: int) -> int:
    """Return the number of deleted positions."""
    if not directory.is_dir():
        return 0
    deleted_count = 0
    with lock_directory(directory, "an import"):
        for day in range(start_s // DAY_S, (end_s - 1) // DAY_S + 1):
            tracks = read_tracks(directory, day)
            kept_tracks = {}
            for vehicle, fixes in tracks.items():
                first, last = fixes["second"].searchsorted([start_s - day * DAY_S, end_s - day * DAY_S]).tolist()
                deleted_count += last - first
                if last - first < len(fixes):
                    kept_tracks[vehicle] = np.delete(fixes, slice(first, last))
            if tracks:
                _write_tracks(directory, day, kept_tracks)
    return deleted_count


def _write_tracks(directory: Path, day: int, tracks: Tracks) -> None:
    path = _get_path(directory, day)
    if not tracks:
        path.unlink(missing_ok=True)
        return
    with open_file_atomically(path) as file:
        np.savez(
            file,
            format_version=_FORMAT_VERSION,
            vehicles=np.array(list(tracks), np.str_),
            ends=np.cumsum([len(fixes) for fixes in tracks.values()], dtype=np.int64),
            fixes=np.frombuffer(b"".join([fixes.tobytes() for fixes in tracks.values()]), FIX_DTYPE),
        )
    inherit_directory_owner(path)


def _get_path(directory: Path, day: int) -> Path:
    return directory / f"{np.datetime64(day, 'D')}.npz"
