"""Tells what an interrupted `init` has left from a deployment that has lost its configuration file.

The configuration is written under another name first, and one rename completes the deployment. Until then, each new
directory holds a link to that file, so no directory of another deployment is ever taken for a leftover. The link is a
regular file with the relative path, because FAT has no symbolic links.
"""

import contextlib
import os
import shutil
from collections.abc import Sequence
from pathlib import Path

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import (
    create_private_directory,
    get_temporary_path,
    synchronize_directory,
    write_file_atomically,
)
from dpsplit.configuration.deployment import load_configuration

_SUFFIX = ".incomplete"
_LINK_NAME = ".incomplete-init"


class StagedConfiguration:
    """The caller holds a lock on the directory of `path`."""

    def __init__(self, path: Path, new_directories: Sequence[Path]) -> None:
        self._path, self._staged_path = path, path.with_name(path.name + _SUFFIX)
        self._new_directories = new_directories

    def check_paths(self) -> None:
        """Raise InvalidInputError if a path exists that no interrupted command has left."""
        for path in (self._path, *self._new_directories):
            if path.exists() and not self._is_leftover(path):
                raise InvalidInputError(f"{path} exists; a new deployment never replaces an existing one")

    def read_public_key(self) -> str | None:
        """Return the approval key of the interrupted command, if any."""
        with contextlib.suppress(InvalidInputError):
            approval = load_configuration(self._staged_path).approval
            return approval.public_key if approval else None
        return None

    def write_content(self, content: bytes) -> None:
        write_file_atomically(self._staged_path, content)

    def create_directories(self) -> None:
        self.delete_leftovers()
        for directory in self._new_directories:
            create_private_directory(directory)
            write_file_atomically(directory / _LINK_NAME, self._encode_link(directory))

    def delete_leftovers(self) -> None:
        """The link goes last, so that this can be interrupted too."""
        for directory in filter(self._is_leftover, self._new_directories):
            for path in sorted(directory.iterdir(), key=lambda item: item.name == _LINK_NAME):
                if path.is_dir() and not path.is_symlink():
                    shutil.rmtree(path)
                else:
                    synchronize_directory(directory)
                    path.unlink()
            directory.rmdir()

    def commit_content(self) -> None:
        self._staged_path.rename(self._path)
        synchronize_directory(self._path.parent)
        for directory in self._new_directories:
            (directory / _LINK_NAME).unlink()
            synchronize_directory(directory)

    def _is_leftover(self, path: Path) -> bool:
        if not (self._staged_path.exists() and path.is_dir()) or path.is_symlink():
            return False
        if (link_path := path / _LINK_NAME).is_file():
            return link_path.read_bytes() == self._encode_link(path)
        return all(item == get_temporary_path(link_path) for item in path.iterdir())

    def _encode_link(self, directory: Path) -> bytes:
        return os.fsencode(os.path.relpath(self._staged_path.resolve(), directory.resolve()))
