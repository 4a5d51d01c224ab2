"""The coordinator's parsed and checked copies of committed versions."""

import asyncio
from collections.abc import Callable

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.detector.model import Model
from dpsplit.rounds.coordinator.registry import Registry

_MAX_ENTRY_COUNT = 3


class ModelCache:
    def __init__(self, registry: Registry, load_usable_model: Callable[[bytes], Model]) -> None:
        self._registry = registry
        self._load_usable_model = load_usable_model
        self._entries: dict[int, Model | str] = {}  # a model or an error message, the least recently used first
        self._lock = asyncio.Lock()

    async def load_model(self, version: int) -> Model:
        """Return the model of `version`, or raise UnavailableError if it cannot run, as after an upgrade."""
        if version not in self._entries:
            content = await self._registry.read_content((await self._registry.read_version(version)).statement)
            async with self._lock:
                if version not in self._entries:
                    self._entries[version] = await asyncio.to_thread(self._check_content, content)
        self._entries[version] = entry = self._entries.pop(version)
        for unused_version in list(self._entries)[:-_MAX_ENTRY_COUNT]:
            del self._entries[unused_version]
        if isinstance(entry, str):
            raise UnavailableError(
                f"version {version} cannot run: {entry}. `dpsplit models export {version}` writes its file. "
                "Offloading and rounds resume after `dpsplit models import packaged`, or the import of one that runs"
            )
        return entry

    def _check_content(self, content: bytes) -> Model | str:
        try:
            return self._load_usable_model(content)
        except InvalidInputError as error:
            return str(error)
