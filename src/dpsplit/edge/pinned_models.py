"""Loads the versions that groups of cameras have in place of the serving one, and keeps them on the edge's disk."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping

from dpsplit.common.errors import DpsplitError
from dpsplit.common.tasks import sleep_until_tick, wait_with_timeout
from dpsplit.detector.model import Model
from dpsplit.edge.model_cache import ModelCache
from dpsplit.edge.model_transfers import OfferedModel
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import ServingVersion
from dpsplit.rounds.clients.model_file import StoredModel, read_model_file, write_model_file
from dpsplit.transport.runtime import Runtime

_FILE_NAME = "pinned-model-{}.msgpack"
_CHECK_INTERVAL_S = 0.25
_DISK_TIMEOUT_S = 2.0


class PinnedModels:
    def __init__(
        self, runtime: Runtime, cache: ModelCache, on_models: Callable[[Mapping[int, Model]], Awaitable[None]]
    ) -> None:
        self._runtime = runtime
        self._cache = cache
        self._on_models = on_models
        self.problem = ""

    async def follow_groups(self) -> None:
        """Each serving version repeats the load, since a worker drops the models that it was given first."""
        loaded_state = None
        while True:
            state = self._runtime.fleet.groups.models, self._cache.latest_version
            if state != loaded_state or self.problem:
                await self._load_models(self._runtime.fleet.groups.models)
                loaded_state = state
            await sleep_until_tick(_CHECK_INTERVAL_S)

    async def _load_models(self, models: Mapping[int, ServingVersion]) -> None:
        offers = {}
        problem = ""
        for version, model in models.items():
            try:
                offer = self._cache.pinned_offers.get(version) or await self._read_offer(model)
                offers[version] = offer._replace(approval=model.approval)
            except DpsplitError as error:
                problem = f"it cannot load version {version}, which a group has: {error}"
        try:
            await self._on_models({version: offer.model for version, offer in offers.items()})
            self._cache.pinned_offers = offers
        except DpsplitError as error:
            problem = f"it cannot load the versions of the groups: {error}"
        self.problem = problem
        await wait_with_timeout(asyncio.to_thread(self._delete_unused_files, models), _DISK_TIMEOUT_S)

    async def _read_offer(self, model: ServingVersion) -> OfferedModel:
        """The file serves while no coordinator answers. During a rotation, its signature may be about to retire."""
        file_name = _FILE_NAME.format(model.version)

        def read_file() -> OfferedModel:
            return self._cache.verify_offer(read_model_file(self._runtime, file_name))

        if Role.COORDINATOR not in self._runtime.credentials.trust.rotation_keys:
            with contextlib.suppress(OSError, ValueError, DpsplitError):
                return await asyncio.wait_for(asyncio.to_thread(read_file), _DISK_TIMEOUT_S)
        offer = await self._cache.fetch_offer(model.version, model.approval)
        stored = StoredModel(offer.version, offer.model.content)
        await wait_with_timeout(write_model_file(self._runtime, stored, file_name=file_name), _DISK_TIMEOUT_S)
        return offer

    def _delete_unused_files(self, models: Mapping[int, ServingVersion]) -> None:
        used_names = {_FILE_NAME.format(version) for version in models}
        with contextlib.suppress(OSError):
            for path in self._runtime.data_directory.glob(_FILE_NAME.format("*")):
                if path.name not in used_names:
                    path.unlink()
