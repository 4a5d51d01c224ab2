"""The approval key. It stays on its holder's machine, and only its public half is in the configuration."""

import contextlib
from pathlib import Path

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import get_state_directory, read_small_file, write_files_atomically
from dpsplit.configuration.deployment import Configuration

APPROVAL_DIRECTORY_NAME = "approval"
KEY_FILE_NAME = "key.pem"


def create_approval_key(directory: Path) -> Ed25519PrivateKey:
    if (path := directory / KEY_FILE_NAME).exists():
        raise InvalidInputError(f"{path} exists; a new approval key never replaces an existing one")
    _write_key(path, key := Ed25519PrivateKey.generate())
    return key


def create_user_approval_key(deployment_directory: Path) -> tuple[Ed25519PrivateKey, Path]:
    """Return a new key and its directory, which is not copied, shared or backed up with the servers' files."""
    key = Ed25519PrivateKey.generate()
    directory = get_user_key_directory(format_public_key(key))
    hint = "pass --key-directory, or set XDG_STATE_HOME"
    if directory.resolve().is_relative_to(deployment_directory.resolve()):
        raise InvalidInputError(f"the approval key would be in {directory.parent}, among the servers' files; {hint}")
    try:
        _write_key(directory / KEY_FILE_NAME, key)
    except OSError as error:
        raise InvalidInputError(f"{directory.parent}: cannot write the approval key: {error}; {hint}") from error
    return key, directory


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
