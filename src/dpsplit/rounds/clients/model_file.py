"""The copy of the serving version on the disk of a device or an edge. Its reader verifies it like a download."""

import asyncio
import logging
from collections.abc import Callable
from typing import Literal

from msgspec import Struct

from dpsplit.common.files import MAX_MODEL_BYTES, read_bounded_file, write_file_atomically
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.signatures import Signed
from dpsplit.transport.runtime import Runtime

MODEL_FILE_NAME = "model.msgpack"
_WRITE_TIMEOUT_S = 2.0

_logger = logging.getLogger(__name__)


class StoredModel(Struct, frozen=True):
    version: Signed
    content: bytes
    approval: Signed | None = None
    format_version: Literal[1, 2] = 2


def read_model_file(runtime: Runtime, file_name: str = MODEL_FILE_NAME) -> StoredModel:
    return decode_message(read_bounded_file(runtime.data_directory / file_name, 2 * MAX_MODEL_BYTES), StoredModel)


class ModelFileWriter:
    """Saves the latest model that it was given. A disk that hangs blocks one thread, and delays no later version."""

    def __init__(self, runtime: Runtime, on_written: Callable[[], None] = lambda: None) -> None:
        self._runtime, self._on_written = runtime, on_written
        self._pending: StoredModel | None = None
        self._task: asyncio.Task[None] | None = None

    async def save_model(self, stored: StoredModel) -> None:
        self._pending = stored
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._write_pending_models())
        if not (await asyncio.wait([self._task], timeout=_WRITE_TIMEOUT_S))[0]:
            _logger.warning("%s is not saved after %g s", MODEL_FILE_NAME, _WRITE_TIMEOUT_S)

    async def _write_pending_models(self) -> None:
        while stored := self._pending:
            self._pending = None
            await write_model_file(self._runtime, stored, self._on_written)


async def write_model_file(
    runtime: Runtime,
    stored: StoredModel,
    on_written: Callable[[], None] = lambda: None,
    file_name: str = MODEL_FILE_NAME,
) -> None:
    path = runtime.data_directory / file_name
    try:
        await asyncio.to_thread(path.parent.mkdir, parents=True, exist_ok=True)
        await asyncio.to_thread(write_file_atomically, path, encode_message(stored), on_written)
    except OSError as error:
        _logger.warning("%s is not saved, so the model is downloaded again after a restart: %s", path, error)
