"""Reading and changing the model registry through whichever coordinator answers."""

import contextlib
import hashlib
import math

from dpsplit.common.errors import ConflictError, DpsplitError
from dpsplit.protocol import round_messages
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty, ModelVersion, ServingVersion
from dpsplit.protocol.round_messages import (
    CommitModelRequest,
    CoordinatorStatus,
    GetVersionRequest,
    Manifest,
    PageRequest,
    RoundOutcome,
    VersionSummary,
)
from dpsplit.protocol.signatures import Signed, verify_statement
from dpsplit.transport.rpc_client import ReplicaClient
from dpsplit.transport.runtime import Runtime

_TRANSFER_TIMEOUT_S = 15


class RegistryClient:
    """Checks each statement's signature, and content and manifests against their statement."""

    def __init__(self, runtime: Runtime) -> None:
        self._trust = runtime.credentials.trust
        self._coordinators = ReplicaClient(runtime.client, runtime.fleet.get_endpoints(Role.COORDINATOR))

    def verify_version(self, signed: Signed) -> ModelVersion:
        return verify_statement(signed, ModelVersion, self._trust)

    async def get_status(self) -> CoordinatorStatus:
        return await self._coordinators.call_method(round_messages.GET_COORDINATOR_STATUS, Empty())

    async def get_signed_version(self, version: int = 0, digest_prefix: int | None = None) -> Signed:
        """Return the latest version by default."""
        return await self._coordinators.call_method(
            round_messages.GET_VERSION, GetVersionRequest(version, digest_prefix)
        )

    async def get_version(self, version: int = 0) -> ModelVersion:
        return self.verify_version(await self.get_signed_version(version))

    async def get_serving_version(self) -> ServingVersion:
        """The caller checks its approval."""
        return await self._coordinators.call_method(round_messages.GET_SERVING_VERSION, Empty())

    async def serve_version(self, serving: ServingVersion) -> None:
        await self._coordinators.call_method(round_messages.SERVE_VERSION, serving, timeout_s=_TRANSFER_TIMEOUT_S)

    async def list_versions(
        self, first_version: int = 1, page_count: float = math.inf
    ) -> list[tuple[ModelVersion, VersionSummary]]:
        """A statement is checked only if its summary `is_verified`."""
        versions: list[tuple[ModelVersion, VersionSummary]] = []
        request = PageRequest(first_version)
        while page_count and (page := await self._coordinators.call_method(round_messages.LIST_VERSIONS, request)):
            page_count -= 1
            versions += [(self._read_statement(summary), summary) for summary in page]
            request = PageRequest(versions[-1][0].version + 1)
        return versions

    def _read_statement(self, summary: VersionSummary) -> ModelVersion:
        if summary.is_verified:
            return self.verify_version(summary.statement)
        return decode_message(summary.statement.body, ModelVersion)

    async def list_outcomes(self) -> list[RoundOutcome]:
        outcomes: list[RoundOutcome] = []
        request = PageRequest()
        while page := await self._coordinators.call_method(round_messages.LIST_OUTCOMES, request):
            outcomes += page
            request = PageRequest(page[-1].round_number + 1)
        return outcomes

    async def get_content(self, statement: ModelVersion) -> bytes:
        method = round_messages.GET_CONTENT
        content = await self._coordinators.call_method(method, statement.version, timeout_s=_TRANSFER_TIMEOUT_S)
        if hashlib.sha256(content).digest() != statement.digest:
            raise DpsplitError(f"the weights of version {statement.version} do not match their signed digest")
        return content

    async def get_manifest(self, statement: ModelVersion) -> Manifest:
        method = round_messages.GET_MANIFEST
        manifest = await self._coordinators.call_method(method, statement.version, timeout_s=_TRANSFER_TIMEOUT_S)
        if manifest.digest != statement.manifest_digest:
            raise DpsplitError(f"the manifest of version {statement.version} does not match its signed digest")
        return manifest

    async def commit_model(self, *, reason: str = "", content: bytes = b"", source_version: int = 0) -> ModelVersion:
        """Commit `content` as a base model, or the weights of `source_version`, after whichever version is latest."""
        while True:
            request = CommitModelRequest((await self.get_status()).latest_version, reason, source_version, content)
            with contextlib.suppress(ConflictError):  # a round committed first
                return self.verify_version(
                    await self._coordinators.call_method(
                        round_messages.COMMIT_MODEL, request, timeout_s=_TRANSFER_TIMEOUT_S
                    )
                )
