"""An edge's copy of the committed models."""

import asyncio
import contextlib
import hashlib
import logging
import time
from collections.abc import Awaitable, Callable

from dpsplit.common.errors import DpsplitError, InvalidInputError, NotFoundError, UnavailableError
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.detector.model import Model, parse_model
from dpsplit.edge.dependency import Dependency
from dpsplit.edge.model_transfers import ModelTransfers, OfferedModel
from dpsplit.protocol.approval import verify_approval
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import GET_MODEL, GetModelRequest, GetModelResponse, ModelVersion
from dpsplit.protocol.model_download import ModelDownload
from dpsplit.protocol.signatures import Signed
from dpsplit.rounds.clients.approval_policy import check_approval
from dpsplit.rounds.clients.model_file import ModelFileWriter, StoredModel, read_model_file
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.transport.runtime import Runtime

_MAX_POLL_INTERVAL_S = 2.0
_MODEL_FETCH_INTERVAL_S = 0.1
_MAX_REQUESTED_MODEL_COUNT = 8
_REQUESTED_LOAD_INTERVAL_S = 0.2  # any device can ask for a load

_logger = logging.getLogger(__name__)


class ModelCache:
    """Holds the serving version and the open round's parent. Devices get the first once `on_model` has returned."""

    def __init__(self, runtime: Runtime, on_model: Callable[[int, Model], Awaitable[None]]) -> None:
        self._runtime = runtime
        self._registry = RegistryClient(runtime)
        self._on_model = on_model
        self._serving: OfferedModel | None = None
        self._parent: OfferedModel | None = None
        self.pinned_offers: dict[int, OfferedModel] = {}  # by version; `PinnedModels` sets them
        self._parent_version = self._registry_version = self._held_serial = 0
        self._unverified_version = 0  # the last version with an approval, unless the configured key has signed that
        self._transfers = ModelTransfers()
        self.dependency = Dependency(Role.COORDINATOR, "the serving model")
        self._is_outdated = asyncio.Event()
        self._writer = ModelFileWriter(runtime)
        self._serving_lock = asyncio.Lock()
        self._requested_prefixes: set[int] = set()
        self._next_request_at_s = 0.0

    @property
    def latest_version(self) -> int:
        """The newest version that devices detect with."""
        return self._serving.number if self._serving else 0

    def observe_registry(self, latest_version: int, *, is_parent: bool) -> None:
        """Take the latest committed version, and whether an open round trains it."""
        parent_version = latest_version if is_parent else self._parent_version
        if (latest_version, parent_version) != (self._registry_version, self._parent_version):
            self._registry_version, self._parent_version = latest_version, parent_version
            self._is_outdated.set()

    def request_model(self, digest_prefix: int) -> None:
        if len(self._requested_prefixes) < _MAX_REQUESTED_MODEL_COUNT:
            self._requested_prefixes.add(digest_prefix)
            self._is_outdated.set()

    async def get_model(self, caller: Identity, request: GetModelRequest) -> GetModelResponse:
        """Continue the request's transfer if it is still held, and otherwise start one."""
        if not self._transfers.has_transfer(digest := request.transfer_digest):
            if request.is_parent:
                offer = self._get_offer(self._parent, request.minimum_version)
            else:
                offer = self.get_detection_offer(caller, request.minimum_version)
            if request.held_approval and not request.is_parent and offer is self._serving:
                self._held_serial = max(self._held_serial, self._verify_serial(request.held_approval))
            digest = await self._transfers.start_transfer(offer, request.cached_digest)
        return self._transfers.get_part(digest, request)

    def describe_approval_problem(self) -> str:
        """A restore can bring back an approval below that of the cameras, which refuse it.

        An edge with another key cannot notice that, and refuses the versions of its peers.
        """
        if self._unverified_version:
            return (
                f"the approval of version {self._unverified_version} is not signed by this edge's approval.public_key; "
                "restart the edge with the approver's [approval] table, or run `dpsplit models approve` if it has that"
            )
        if (
            self._held_serial
            and self._serving
            and (serial := self._verify_serial(self._serving.approval)) < self._held_serial
        ):
            return (
                f"cameras hold approval {self._held_serial}, and give local results while version "
                f"{self._serving.number} serves with approval {serial}; run `dpsplit models approve`"
            )
        return ""

    def _verify_serial(self, approval: Signed | None) -> int:
        """Return 0 unless the configured key has signed `approval`."""
        with contextlib.suppress(DpsplitError):
            if approval and (settings := self._runtime.configuration.approval):
                return verify_approval(approval, bytes.fromhex(settings.public_key)).serial
        return 0

    def get_detection_offer(self, caller: Identity, minimum_version: int) -> OfferedModel:
        """Return the version of the caller's group, or else the serving one. Raise UnavailableError if it is absent."""
        is_device = caller.role is Role.DEVICE
        if is_device and (version := self._runtime.fleet.find_pinned_version(caller.name, minimum_version)):
            if version in self.pinned_offers:
                return self.pinned_offers[version]
            if version != self.latest_version:
                raise UnavailableError(f"this edge lacks version {version}, which the group of {caller.name} has")
        return self._get_offer(self._serving, minimum_version)

    def _get_offer(self, offer: OfferedModel | None, minimum_version: int) -> OfferedModel:
        if offer is None or offer.number < minimum_version:
            self._is_outdated.set()
            number = offer.number if offer else 0
            raise UnavailableError(f"this edge has version {number}, not yet {max(minimum_version, 1)}")
        return offer

    async def follow_registry(self) -> None:
        """Poll for the serving version. Hints and requests shorten the wait, to at most 10 passes a second."""
        poll_interval_s = min(self._runtime.configuration.rounds.interval_s / 20, _MAX_POLL_INTERVAL_S)
        while True:
            self._is_outdated.clear()
            try:
                await self._load_serving_model()
                self.dependency.record_success()
                if self._parent_version > (self._parent.number if self._parent else 0):
                    self._parent = await self.fetch_offer(self._parent_version, None)
            except DpsplitError as error:
                self.dependency.record_failure(error)
                if not self.dependency.has_answered:
                    await self._load_stored_model()
            if self._requested_prefixes and time.monotonic() >= self._next_request_at_s:
                await self._load_requested_model(self._requested_prefixes.pop())
            await asyncio.sleep(_MODEL_FETCH_INTERVAL_S)
            if self.dependency.has_answered and not self._requested_prefixes:
                await wait_with_timeout(self._is_outdated.wait(), poll_interval_s)

    async def _load_serving_model(self) -> None:
        serving = await self._registry.get_serving_version()
        if not serving.version:
            raise NotFoundError("no version serves; see `dpsplit models list`")
        if self._serving and (serving.version, serving.approval) == (self._serving.number, self._serving.approval):
            # During a rotation, the coordinator's signature changes, and devices will stop accepting the earlier one.
            is_rotating = Role.COORDINATOR in self._runtime.credentials.trust.rotation_keys
            if not is_rotating or await self._registry.get_signed_version(serving.version) == self._serving.version:
                return
        if serving.version >= self.latest_version:
            await self._serve_offer(await self.fetch_offer(serving.version, serving.approval), is_new=True)

    async def load_from_peer(self, peer: Endpoint) -> None:
        """Serve the later version of another edge. That edge is not trusted, so the approval is checked too."""
        download, response = ModelDownload(None), None
        while response is None:
            request = download.build_request(self.latest_version + 1)
            response = download.add_part(await self._runtime.client.call_method(peer, GET_MODEL, request))
        stored = StoredModel(response.version, response.content, response.approval)
        offer = await asyncio.to_thread(self.verify_offer, stored)
        check_approval(self._runtime.configuration, offer.model.digest, offer.approval)
        if offer.number > self.latest_version:
            await self._serve_offer(offer, is_new=True)

    async def _load_stored_model(self) -> None:
        """An edge that restarts while no coordinator answers serves the version on its disk."""
        try:
            offer = self.verify_offer(await asyncio.to_thread(read_model_file, self._runtime))
            await self._serve_offer(offer, is_new=False)
            self.dependency.has_answered = True
        except FileNotFoundError:
            pass
        except (OSError, ValueError, DpsplitError) as error:
            _logger.debug("the stored model is ignored: %s", error)

    def verify_offer(self, stored: StoredModel) -> OfferedModel:
        statement = self._registry.verify_version(stored.version)
        if hashlib.sha256(stored.content).digest() != statement.digest:
            raise InvalidInputError(f"version {statement.version} does not have its signed digest")
        return OfferedModel(statement.version, stored.version, stored.approval, parse_model(stored.content))

    async def _serve_offer(self, offer: OfferedModel, *, is_new: bool) -> None:
        """Downloads from a coordinator and from a peer can finish in either order."""
        async with self._serving_lock:
            if offer.number < self.latest_version:
                return
            await self._on_model(offer.number, offer.model)
            self._transfers.add_model(offer.model)
            self._serving, self._held_serial = offer, 0  # A camera that still refuses it asks again.
            if offer.approval:
                self._unverified_version = 0 if self._verify_serial(offer.approval) else offer.number
            if is_new:
                await self._writer.save_model(StoredModel(offer.version, offer.model.content, offer.approval))

    async def _load_requested_model(self, digest_prefix: int) -> None:
        """Load an earlier version that some device still runs. A later one would be announced without an approval."""
        with contextlib.suppress(DpsplitError):  # each refusal with UNKNOWN_MODEL repeats the request
            if self.latest_version:
                signed = await self._registry.get_signed_version(self.latest_version, digest_prefix)
                statement = self._registry.verify_version(signed)
                await self._on_model(statement.version, await self._fetch_model(statement))
                self._requested_prefixes.discard(digest_prefix)
                self._next_request_at_s = time.monotonic() + _REQUESTED_LOAD_INTERVAL_S

    async def fetch_offer(self, version: int, approval: Signed | None) -> OfferedModel:
        statement = self._registry.verify_version(signed := await self._registry.get_signed_version(version))
        return OfferedModel(statement.version, signed, approval, await self._fetch_model(statement))

    async def _fetch_model(self, statement: ModelVersion) -> Model:
        if (model := self._transfers.find_model(statement.digest)) is None:
            model = await asyncio.to_thread(parse_model, await self._registry.get_content(statement))
        self._transfers.add_model(model)
        return model
