"""The secret of a camera's warp. It must outlast every restart: an observer could average over several warps."""

import contextlib
import hmac
import logging
import os
import secrets
import tempfile
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import (
    get_state_directory,
    inherit_directory_owner,
    read_small_file,
    synchronize_directory,
    write_file_atomically,
)
from dpsplit.transport.credentials import HOST_KEY_PREAMBLE

MACHINE_ID_PATH = Path("/etc/machine-id")
_SECRET_SIZE_BYTES = 32
_FILE_NAME, _SALT_FILE_NAME = "warp-secret-1", "warp-salt-1"  # the number is the format's version
_VOLATILE_FILE_SYSTEMS = ("overlay", "ramfs", "tmpfs")

_logger = logging.getLogger(__name__)


def derive_warp_secret(key_path: Path) -> bytes:
    """Return the secret of an enrolled device. Renewals and rotations certify the same key again.

    The operator's machine may hold a copy of a key that `enroll request` has not generated. The secret of such a key
    also depends on a salt that this board draws and keeps beside it, and on the board's machine ID, unless that is a
    mount, which systemd replaces at every boot.
    """
    key, message = load_pem_private_key(content := read_small_file(key_path), None), b"dpsplit/1/warp"
    assert isinstance(key, EllipticCurvePrivateKey)
    if not content.startswith(HOST_KEY_PREAMBLE.strip()):
        if not os.path.ismount(MACHINE_ID_PATH):
            with contextlib.suppress(FileNotFoundError, PermissionError):
                message += read_small_file(MACHINE_ID_PATH).strip()
        message += _load_salt(key_path.with_name(_SALT_FILE_NAME))
    return hmac.digest(key.private_numbers().private_value.to_bytes(32), message, "sha256")


def load_temporary_warp_secret() -> bytes:
    """Return the secret that all temporary clusters of this user share, since each of them has a new key."""
    path = get_state_directory() / _FILE_NAME
    try:
        if not path.exists():
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            _create_secret(path)
        return _read_secret(path)
    except (OSError, ValueError) as error:
        raise InvalidInputError(
            f"{path}: cannot keep the camera's secret ({error}); set XDG_STATE_HOME to a writable, lasting directory"
        ) from error


def _load_salt(path: Path) -> bytes:
    """Return no salt where none would outlast a reboot, since each new one would give a new warp."""
    if not path.exists():
        try:
            if (file_system := _find_file_system(path)) in _VOLATILE_FILE_SYSTEMS:
                raise OSError(f"its file system is {file_system}")
            _create_secret(path)
        except OSError as error:
            _logger.warning(
                "%s cannot be kept (%s), so whoever has a copy of the key can compute the warp's secret; "
                "enrol this camera with `dpsplit enroll request`",
                path,
                error,
            )
            return b""
    try:
        return _read_secret(path)
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"{path}: cannot read the camera's secret ({error})") from error


def _find_file_system(path: Path) -> str:
    device_number = path.parent.stat().st_dev
    for line in Path("/proc/self/mountinfo").read_text().splitlines():
        if line.split()[2] == f"{os.major(device_number)}:{os.minor(device_number)}":
            return line.partition(" - ")[2].split()[0]
    return "unknown"


def _create_secret(path: Path) -> None:
    with tempfile.TemporaryDirectory(dir=path.parent) as directory_name:
        write_file_atomically(new_path := Path(directory_name, path.name), secrets.token_bytes(_SECRET_SIZE_BYTES))
        with contextlib.suppress(FileExistsError):  # another process was first
            path.hardlink_to(new_path)
    inherit_directory_owner(path)
    synchronize_directory(path.parent)


def _read_secret(path: Path) -> bytes:
    if len(secret := read_small_file(path)) != _SECRET_SIZE_BYTES:
        raise InvalidInputError(f"{path}: a secret has {_SECRET_SIZE_BYTES} bytes, got {len(secret)}")
    return secret
