"""The choice of the version that devices detect with. Each device checks that choice itself."""

import asyncio
import contextlib
from collections.abc import Callable

from dpsplit.common.errors import ConflictError, InvalidInputError, PermissionDeniedError, UnavailableError
from dpsplit.detector.model import Model, load_initial_model
from dpsplit.migrations.packaged_models import EARLIER_PACKAGED_DIGESTS
from dpsplit.protocol.messages import ServingVersion
from dpsplit.rounds.clients.approval_policy import check_approval, is_installed_model
from dpsplit.rounds.coordinator.registry import Candidate, Registry
from dpsplit.store.interface import Store
from dpsplit.store.records import read_restore_marker
from dpsplit.transport.runtime import Runtime


class Serving:
    def __init__(
        self, runtime: Runtime, store: Store, registry: Registry, load_usable_model: Callable[[bytes], Model]
    ) -> None:
        self._runtime, self._store, self._registry = runtime, store, registry
        self._configuration, self._load_usable_model = runtime.configuration, load_usable_model

    async def commit_initial_model(self) -> None:
        """Commit one if no version exists. The packaged model also follows one of an earlier release.

        The rounds of those releases trained only encoders, so such a model's descendants are followed too.
        """
        model_path = self._configuration.model.path
        if latest_version := await self._registry.read_latest_version():
            base_version = (await self._registry.read_unverified_version(latest_version)).base_version
            # A restore without an operator's change log can lack the base of a later rollback.
            bases = await self._registry.read_unverified_versions([base_version])
            digest = bases[0].statement.digest if bases else b""
            if digest.hex() not in EARLIER_PACKAGED_DIGESTS or self._configuration.model.graph_directory:
                return
            model_path = None
        content = load_initial_model(model_path).content
        await asyncio.to_thread(self._load_usable_model, content)
        candidate = Candidate(parent_version=latest_version, content=content, origin="base")
        await self._registry.commit_version(candidate, self._runtime.get_wall_time_s())

    async def skip_lost_versions(self) -> None:
        """After a restore, clients may hold later versions than the store. Commit its weights again above those.

        The serving weights come first, with their approval. The latest ones follow if they differ.
        """
        min_version = (await read_restore_marker(self._store)).min_version
        if min_version == 1:
            return
        serving = await self._registry.read_serving_version()
        if 0 < (latest_version := await self._registry.read_latest_version()) < min_version:
            await self._commit_again(latest_version, serving if serving.version else ServingVersion(latest_version))
        if not 0 < serving.version < min_version:
            return
        first = (await self._registry.read_version(min_version)).statement
        source, parent = [
            (await self._registry.read_unverified_version(version)).statement
            for version in (serving.version, first.parent_version)
        ]
        if source.digest == first.digest:
            with contextlib.suppress(PermissionDeniedError):  # The backup predates a rotation.
                if parent.digest != first.digest:
                    await self._commit_again(min_version, ServingVersion(parent.version))
            with contextlib.suppress(ConflictError):
                await self._registry.replace_serving_version(serving, ServingVersion(min_version, serving.approval))

    async def serve_installed_model(self) -> None:
        """Until the first approval, the latest version serves if it is the packaged model or `model.path`."""
        serving = await self._registry.read_serving_version()
        if serving.approval is None and (version := await self._registry.read_latest_version()) > serving.version:
            statement = (await self._registry.read_version(version)).statement
            if statement.origin != "round" and is_installed_model(self._configuration, statement.digest):
                with contextlib.suppress(ConflictError):
                    await self._registry.replace_serving_version(serving, ServingVersion(version))

    async def serve_version(self, request: ServingVersion) -> None:
        """Store an approval. A repeat changes nothing."""
        if (serving := await self._registry.read_serving_version()) == request:
            return
        serial, previous_serial = await self._check_approval(request), 0
        with contextlib.suppress(PermissionDeniedError):  # The approval key or the graphs have been replaced.
            previous_serial = await self._check_approval(serving) if serving.version else 0
        if request.version < serving.version or serial <= previous_serial:
            raise InvalidInputError(
                f"version {request.version} with serial number {serial} cannot follow version {serving.version} with "
                f"{previous_serial}; to return to earlier weights, use `dpsplit models rollback`"
            )
        await self._registry.replace_serving_version(serving, request)

    async def check_health(self) -> None:
        serving = await self._registry.read_serving_version()
        if serving.version < (await read_restore_marker(self._store)).min_version:
            raise UnavailableError("no version serves, so cameras give local results; run `dpsplit models approve`")
        await self._check_approval(serving)

    async def _check_approval(self, serving: ServingVersion) -> int:
        digest = (await self._registry.read_version(serving.version)).statement.digest
        return check_approval(self._configuration, digest, serving.approval)

    async def _commit_again(self, parent_version: int, source: ServingVersion) -> None:
        """Under a retired key, installed or approved weights are still verified, but their manifest is not."""
        try:
            candidate = await self._registry.build_rollback(parent_version, source.version)
        except PermissionDeniedError as error:
            statement = (await self._registry.read_unverified_version(source.version)).statement
            try:
                check_approval(self._configuration, statement.digest, source.approval)
            except PermissionDeniedError:
                raise error from None
            content = await self._registry.read_content(statement)
            candidate = Candidate(parent_version=parent_version, content=content, origin="base")
        await self._registry.commit_version(candidate, self._runtime.get_wall_time_s())
