"""The approval key. It stays on its holder's machine, and only its public half is in the configuration."""

from pathlib import Path

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import read_small_file, write_files_atomically

APPROVAL_DIRECTORY_NAME = "approval"
KEY_FILE_NAME = "key.pem"


def create_approval_key(directory: Path) -> Ed25519PrivateKey:
    if (path := directory / KEY_FILE_NAME).exists():
        raise InvalidInputError(f"{path} exists; a new approval key never replaces an existing one")
    key = Ed25519PrivateKey.generate()
    content = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    write_files_atomically({path: content})
    return key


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
