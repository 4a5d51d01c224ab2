"""Checks `mosquitto.db`, and keeps the previous complete save, because Mosquitto ignores a failed write.

The layout is that of Mosquitto's `persist.h`, format 6: a header, and chunks with a type and a length.
"""

import asyncio
import gzip
import hashlib
import logging
import os
import shutil
import struct
import threading
import time
import zlib
from pathlib import Path
from typing import NamedTuple

from dpsplit.common.files import open_file_atomically, synchronize_directory
from dpsplit.launcher.mqtt_packets import Subscription

FILE_NAME = "mosquitto.db"
_PREVIOUS_NAME, _DAMAGED_NAME, _LINK_NAME = (f"{FILE_NAME}.{suffix}" for suffix in ("previous", "damaged", "link"))
_COPY_NAME = f"{_PREVIOUS_NAME}.gz"  # gzip adds the checksum that Mosquitto's format lacks
_HEADER, _CHUNK_HEADER = struct.Struct(">19xI"), struct.Struct(">II")
_EXPIRY_TIME, _CLIENT_FIELDS = struct.Struct("=q"), struct.Struct(">8xI2xH2xH")
_SUBSCRIPTION_FIELDS = struct.Struct(">IHHBB2x")
_FORMAT_VERSION, _SUBSCRIPTION_CHUNK, _CLIENT_CHUNK = 6, 5, 6
UNLIMITED_INTERVAL_S = 2**32 - 1
_BLOCK_BYTES = 4096
_POLL_INTERVAL_S = 1.0

_link_lock = threading.Lock()
_logger = logging.getLogger(__name__)


class ExpiringSession(NamedTuple):
    client_id: bytes
    user_name: bytes
    remaining_s: int


def read_expiring_sessions(
    path: Path, subscriptions: list[tuple[bytes, Subscription]] | None = None
) -> list[ExpiringSession] | None:
    """Return the sessions with a finite expiry interval, or None if the file is truncated or malformed.

    Each saved subscription is appended to `subscriptions`, with its client identifier.
    """
    sessions, chunk_type = [], 0
    with path.open("rb") as file:
        offset, file_size = _HEADER.size, os.fstat(file.fileno()).st_size
        try:
            if _HEADER.unpack(file.read(_HEADER.size)) != (_FORMAT_VERSION,):
                return []  # only Mosquitto can check another format
            while offset < file_size:
                chunk_type, size = _CHUNK_HEADER.unpack(file.read(_CHUNK_HEADER.size))
                if (offset := offset + _CHUNK_HEADER.size + size) > file_size:
                    return None
                if chunk_type == _CLIENT_CHUNK and (session := _decode_session(file.read(size))):
                    sessions.append(session)
                if chunk_type == _SUBSCRIPTION_CHUNK and subscriptions is not None:
                    subscriptions.append(_decode_subscription(file.read(size)))
                file.seek(offset)
        except struct.error:
            return None
    # A full disk ends the file at a block boundary, which can also be a chunk boundary. Subscriptions come last.
    return sessions if chunk_type == _SUBSCRIPTION_CHUNK or (chunk_type and file_size % _BLOCK_BYTES) else None


def _decode_session(chunk: bytes) -> ExpiringSession | None:
    [expiry_time], (interval_s, id_size, name_size) = _EXPIRY_TIME.unpack_from(chunk), _CLIENT_FIELDS.unpack_from(chunk)
    if interval_s == UNLIMITED_INTERVAL_S:
        return None
    remaining_s = expiry_time - int(time.time()) if expiry_time else interval_s  # 0 for a connected client
    names = chunk[len(chunk) - id_size - name_size :]
    return ExpiringSession(names[:id_size], names[id_size:], max(0, min(remaining_s, interval_s)))


def _decode_subscription(chunk: bytes) -> tuple[bytes, Subscription]:
    identifier, id_size, filter_size, qos, options = _SUBSCRIPTION_FIELDS.unpack_from(chunk)
    names = chunk[len(chunk) - id_size - filter_size :]
    return names[:id_size], Subscription(names[id_size:], qos | options, identifier)


def repair_previous_save(directory: Path) -> None:
    """Rewrite the previous save in place if it differs from its intact copy.

    `mosquitto.db` is a link to the same file unless it is a later save, which the copy therefore never replaces.
    """
    path, copy_path = directory / _PREVIOUS_NAME, directory / _COPY_NAME
    try:
        with gzip.open(copy_path) as copy, path.open("r+b") as file:
            digest = hashlib.file_digest(copy, "sha256").digest()  # raises for a wrong checksum
            if not copy.tell() or hashlib.file_digest(file, "sha256").digest() == digest:
                return
            copy.seek(0)
            file.seek(0)
            shutil.copyfileobj(copy, file)
            file.truncate()
        synchronize_directory(path)
        _logger.error("%s was damaged, and is restored from %s", path, _COPY_NAME)
    except FileNotFoundError:
        pass
    except (OSError, EOFError, zlib.error) as error:
        _logger.warning("cannot check or restore %s with %s: %s", path, _COPY_NAME, error)


def replace_damaged_file(directory: Path) -> None:
    """Rename `mosquitto.db`, and put the previous save in its place if there is one."""
    path, previous_path, damaged_path = (directory / name for name in (FILE_NAME, _PREVIOUS_NAME, _DAMAGED_NAME))
    damaged_path.unlink(missing_ok=True)
    path.rename(damaged_path)
    if previous_path.exists():
        previous_path.rename(path)
    result = "the previous save is used" if path.exists() else "every reader's session is lost"
    _logger.error("%s is incomplete or damaged, and is renamed to %s: %s", path, _DAMAGED_NAME, result)


def link_complete_save(directory: Path) -> None:
    """Make `mosquitto.db` the previous save and copy it, unless it is incomplete. The link needs no free block."""
    path, previous_path, link_path = (directory / name for name in (FILE_NAME, _PREVIOUS_NAME, _LINK_NAME))
    try:
        with _link_lock:
            link_path.unlink(missing_ok=True)
            if previous_path.exists() and path.samefile(previous_path):
                return
            link_path.hardlink_to(path)  # Mosquitto can replace `path` during the check
            if read_expiring_sessions(link_path) is None:
                _logger.error("%s was not saved completely; check the free space on its disk", path)
                link_path.unlink()
            else:
                (directory / _COPY_NAME).unlink(missing_ok=True)  # an outdated copy would revert the new save
                synchronize_directory(directory)
                link_path.replace(previous_path)
                synchronize_directory(directory)
                _write_copy(previous_path, directory / _COPY_NAME)
    except FileNotFoundError:
        pass
    except OSError as error:
        _logger.warning("cannot keep a link to %s, or a copy of it: %s", path, error)


def _write_copy(path: Path, copy_path: Path) -> None:
    with path.open("rb") as file, open_file_atomically(copy_path) as output, gzip.open(output, "wb", 1) as copy:
        shutil.copyfileobj(file, copy)


async def follow_saves(directory: Path) -> None:
    """Link each periodic save, until cancelled."""
    checked_time_ns = None
    while True:
        await asyncio.sleep(_POLL_INTERVAL_S)
        try:
            saved_time_ns = (directory / FILE_NAME).stat().st_mtime_ns
        except OSError:
            continue
        if saved_time_ns != checked_time_ns:
            checked_time_ns = saved_time_ns
            await asyncio.to_thread(link_complete_save, directory)
