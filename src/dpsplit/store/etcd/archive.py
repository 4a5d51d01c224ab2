"""One member's archive: a file per value, named by its SHA-256 digest. No file changes or is deleted.

An archive needs no agreement with the others. An old, empty or damaged one only lacks values.
"""

import asyncio
import contextlib
import hashlib
import shutil
import threading
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

from msgspec import Meta

from dpsplit.common.errors import UnavailableError
from dpsplit.common.files import write_files_atomically
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import Digest, Empty
from dpsplit.protocol.method import Method
from dpsplit.store.interface import MAX_VALUE_BYTES
from dpsplit.transport.rpc_server import Handlers

ARCHIVE_DIRECTORY_NAME = "archive"
MAX_CALL_VALUE_COUNT = 32
_MAX_CALL_BYTES = MAX_CALL_VALUE_COUNT * (MAX_VALUE_BYTES + 8)

_Values = Annotated[list[bytes], Meta(max_length=MAX_CALL_VALUE_COUNT)]
_Digests = Annotated[list[Digest], Meta(max_length=MAX_CALL_VALUE_COUNT)]

WRITE_ARCHIVE = Method("store_write_archive", _Values, Empty, [Role.STORE], max_request_bytes=_MAX_CALL_BYTES)
# The response omits the values that the member lacks.
READ_ARCHIVE = Method("store_read_archive", _Digests, _Values, [Role.STORE], max_response_bytes=_MAX_CALL_BYTES)


def index_values(values: Iterable[bytes]) -> dict[bytes, bytes]:
    return {hashlib.sha256(value).digest(): value for value in values}


class Archive:
    """It leaves `reserved_bytes` of its disk free, because etcd stops on a full one, and with it every charge."""

    def __init__(self, member_directory: Path, reserved_bytes: int) -> None:
        self._directory = member_directory / ARCHIVE_DIRECTORY_NAME
        self._reserved_bytes = reserved_bytes
        self._write_lock = threading.Lock()  # all members' sweeps write the same values, through one temporary name
        self.handlers: Handlers = {WRITE_ARCHIVE: self._serve_write, READ_ARCHIVE: self._serve_read}

    async def read_values(self, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        """Return those values whose files are intact, by digest."""
        return await asyncio.to_thread(self._read_files, digests)

    async def write_values(self, values: Iterable[bytes]) -> None:
        """Return once `values` are durable, or raise UnavailableError."""
        try:
            await asyncio.to_thread(self._write_files, values)
        except OSError as error:
            raise UnavailableError(f"cannot write the archive {self._directory}: {error}") from error

    async def _serve_write(self, caller: Identity, values: list[bytes]) -> Empty:
        await self.write_values(values)
        return Empty()

    async def _serve_read(self, caller: Identity, digests: list[bytes]) -> list[bytes]:
        return list((await self.read_values(digests)).values())

    def _read_files(self, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        values = {}
        for digest in digests:
            with contextlib.suppress(OSError):
                value = self._get_path(digest).read_bytes()
                if hashlib.sha256(value).digest() == digest:
                    values[digest] = value
        return values

    def _write_files(self, values: Iterable[bytes]) -> None:
        """An existing file is written again, since a killed process may not have synchronised its directory."""
        free_bytes = shutil.disk_usage(self._directory.parent).free
        if free_bytes < self._reserved_bytes:
            raise OSError(f"its disk has {free_bytes >> 20} MiB free, and store.quota_mib must stay free")
        with self._write_lock:
            write_files_atomically({self._get_path(digest): value for digest, value in index_values(values).items()})

    def _get_path(self, digest: bytes) -> Path:
        return self._directory / digest[:1].hex() / digest.hex()
