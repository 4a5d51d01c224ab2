"""The secret of a camera's warp. It must outlast every restart: an observer could average over several warps."""

import contextlib
import hmac
import os
import secrets
import tempfile
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import get_state_directory, read_small_file, write_file_atomically
from dpsplit.transport.credentials import HOST_KEY_PREAMBLE

MACHINE_ID_PATH = Path("/etc/machine-id")
_SECRET_SIZE_BYTES = 32
_FILE_NAME = "warp-secret-1"  # the number is the format's version


def derive_warp_secret(key_path: Path) -> bytes:
    """Return the secret of an enrolled device. Renewals and rotations certify the same key again.

    The operator's machine may hold a copy of a key that `enroll request` has not generated. The secret of such a key
    also depends on the board's random machine ID, unless that is a mount, which systemd replaces at every boot.
    """
    key, message = load_pem_private_key(content := read_small_file(key_path), None), b"dpsplit/1/warp"
    assert isinstance(key, EllipticCurvePrivateKey)
    if not content.startswith(HOST_KEY_PREAMBLE.strip()) and not os.path.ismount(MACHINE_ID_PATH):
        with contextlib.suppress(FileNotFoundError, PermissionError):
            message += read_small_file(MACHINE_ID_PATH).strip()
    return hmac.digest(key.private_numbers().private_value.to_bytes(32), message, "sha256")


def load_temporary_warp_secret() -> bytes:
    """Return the secret that all temporary clusters of this user share, since each of them has a new key."""
    path = get_state_directory() / _FILE_NAME
    try:
        if not path.exists():
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(dir=path.parent) as directory_name:
                write_file_atomically(new_path := Path(directory_name, _FILE_NAME), secrets.token_bytes(32))
                with contextlib.suppress(FileExistsError):  # another process was first
                    path.hardlink_to(new_path)
        secret = read_small_file(path)
    except (OSError, ValueError) as error:
        raise InvalidInputError(
            f"{path}: cannot keep the camera's secret ({error}); set XDG_STATE_HOME to a writable, lasting directory"
        ) from error
    if len(secret) != _SECRET_SIZE_BYTES:
        raise InvalidInputError(f"{path}: a secret has {_SECRET_SIZE_BYTES} bytes, got {len(secret)}")
    return secret
