"""Reading settings files, and writing files so that a crash leaves the old content or the new."""

import contextlib
import os
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, BinaryIO, TypeVar

import pydantic

from dpsplit.protocol.errors import InvalidInputError


class Settings(pydantic.BaseModel):
    """A table of a TOML file. An unknown key is an error."""

    model_config = pydantic.ConfigDict(extra="forbid", frozen=True, allow_inf_nan=False)


def fold_case(value: Any) -> Any:
    return value.strip().lower() if isinstance(value, str) else value


# Annotates a field whose value is one of a few words, in any letter case.
Keyword = pydantic.BeforeValidator(fold_case)
SettingsT = TypeVar("SettingsT", bound=Settings)


def load_settings(path: Path, settings_type: type[SettingsT]) -> SettingsT:
    """Return the TOML file at `path`, or raise InvalidInputError with the file, the key and the value."""
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        return settings_type.model_validate(table, context={"directory": path.resolve().parent})
    except pydantic.ValidationError as error:
        raise InvalidInputError(f"{path}: {describe_validation_error(error)}") from error
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"{path}: {error}") from error


def describe_validation_error(error: pydantic.ValidationError) -> str:
    descriptions = []
    for detail in error.errors():
        key = ".".join(map(str, detail["loc"]))
        value = "" if isinstance(detail["input"], dict) else f" = {detail['input']!r}"
        message = "unknown key" if detail["type"] == "extra_forbidden" else detail["msg"].removeprefix("Value error, ")
        descriptions.append(f"{key}{value}: {message}" if key else message)
    return "; ".join(descriptions)


def write_file_atomically(path: Path, content: bytes, on_written: Callable[[], None] = lambda: None) -> None:
    """Replace `path` durably with a file that only its owner can read. A path has one writer at a time.

    If root replaces a file of the directory's owner, that user keeps it.
    `on_written` is called before the content is synchronised.
    """
    with open_file_atomically(path) as file:
        file.write(content)
        file.flush()
        on_written()


@contextlib.contextmanager
def open_file_atomically(path: Path) -> Iterator[BinaryIO]:
    """The streaming form of `write_file_atomically`. `path` is replaced only if the block ends without an error."""
    temporary_path = path.with_name(f".{path.name}.partial")  # one name, so that crashes leave at most one such file
    descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW, 0o600)
    try:
        with os.fdopen(descriptor, "wb") as file:
            if path.exists() and path.stat().st_uid == path.parent.stat().st_uid:
                inherit_directory_owner(temporary_path)
            yield file
            file.flush()
            os.fsync(descriptor)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    synchronize_directory(path.parent)


def inherit_directory_owner(path: Path) -> None:
    """If this process is root, give `path` to its directory's owner, so that a service's user can still open it."""
    directory_status = path.parent.stat()
    if os.geteuid() == 0 and directory_status.st_uid != 0:
        os.chown(path, directory_status.st_uid, directory_status.st_gid, follow_symlinks=False)


def synchronize_directory(path: Path) -> None:
    """Make the creation, renaming and removal of the directory's entries durable."""
    directory_descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(directory_descriptor)
    finally:
        os.close(directory_descriptor)


def synchronize_tree(directory: Path) -> None:
    """Make `directory` and everything below it durable. `fsync` takes a read-only descriptor of either kind."""
    for path in (*directory.rglob("*"), directory, directory.parent):
        synchronize_directory(path)
