"""The approval key. It stays on its holder's machine, and only its public half is in the configuration."""

import contextlib
from collections.abc import Callable
from pathlib import Path

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import get_state_directory, read_small_file, write_files_atomically
from dpsplit.configuration.deployment import Configuration

APPROVAL_DIRECTORY_NAME = "approval"
KEY_FILE_NAME = "key.pem"
_HINT = "pass --key-directory, or set XDG_STATE_HOME"


def create_approval_key(directory: Path) -> Ed25519PrivateKey:
    _check_key_absent(directory)
    _write_key(directory / KEY_FILE_NAME, key := Ed25519PrivateKey.generate())
    return key


def create_user_approval_key(deployment_directory: Path) -> tuple[Ed25519PrivateKey, Path]:
    """Return a new key and its directory."""
    key = Ed25519PrivateKey.generate()
    save_approval_key(key, directory := choose_user_key_directory(deployment_directory, format_public_key(key)))
    return key, directory


def choose_user_key_directory(deployment_directory: Path, public_key: str) -> Path:
    """Return a directory that is not copied, shared or backed up with the servers' files."""
    directory = get_user_key_directory(public_key)
    if directory.resolve().is_relative_to(deployment_directory.resolve()):
        raise InvalidInputError(f"the approval key would be in {directory.parent}, among the servers' files; {_HINT}")
    return directory


def choose_approval_key(get_directory: Callable[[str], Path], unused_public_key: str | None) -> Ed25519PrivateKey:
    """Return the key of `unused_public_key` if its directory holds it, or else a new one, which is not saved yet."""
    with contextlib.suppress(InvalidInputError):
        if unused_public_key:
            key = load_approval_key(get_directory(unused_public_key))
            if format_public_key(key) == unused_public_key:
                return key
    key = Ed25519PrivateKey.generate()
    _check_key_absent(get_directory(format_public_key(key)))
    return key


def save_approval_key(key: Ed25519PrivateKey, directory: Path) -> None:
    with contextlib.suppress(InvalidInputError):
        if format_public_key(load_approval_key(directory)) == format_public_key(key):
            return
    _check_key_absent(directory)
    try:
        _write_key(directory / KEY_FILE_NAME, key)
    except OSError as error:
        raise InvalidInputError(f"{directory}: cannot write the approval key: {error}; {_HINT}") from error


def _check_key_absent(directory: Path) -> None:
    with contextlib.suppress(PermissionError):  # which the write reports
        if (path := directory / KEY_FILE_NAME).exists():
            raise InvalidInputError(f"{path} exists; a new approval key never replaces an existing one")


def get_user_key_directory(public_key: str) -> Path:
    return get_state_directory() / APPROVAL_DIRECTORY_NAME / public_key[:16].lower()


def find_key_directory(configuration: Configuration, deployment_directory: Path) -> Path:
    """Return the default directory, which may not exist. Release 0.3 kept the key in `deployment_directory`."""
    with contextlib.suppress(PermissionError):
        if configuration.approval and (path := get_user_key_directory(configuration.approval.public_key)).exists():
            return path
    return deployment_directory / APPROVAL_DIRECTORY_NAME


def _write_key(path: Path, key: Ed25519PrivateKey) -> None:
    content = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    write_files_atomically({path: content})


def load_approval_key(directory: Path) -> Ed25519PrivateKey:
    path = directory / KEY_FILE_NAME
    try:
        key = serialization.load_pem_private_key(read_small_file(path), None)
    except (OSError, TypeError, ValueError) as error:
        raise InvalidInputError(
            f"{path}: cannot read the approval key: {error}; see --key-directory and `dpsplit models create-key`"
        ) from error
    if not isinstance(key, Ed25519PrivateKey):
        raise InvalidInputError(f"{path}: the approval key must be an Ed25519 key")
    return key


def format_public_key(key: Ed25519PrivateKey) -> str:
    return key.public_key().public_bytes_raw().hex()


def format_approval_table(key: Ed25519PrivateKey) -> str:
    return (
        "\n# A camera releases only from its installed model, or from one that this key has signed.\n"
        f'[approval]\npublic_key = "{format_public_key(key)}"\n'
    )
