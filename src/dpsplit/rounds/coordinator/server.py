"""A coordinator's process. Each one serves the registry from the store, and the elected one runs the rounds."""

import asyncio
import contextlib
import functools
import logging
import secrets

import prometheus_client

from dpsplit.accountant.records import MODEL_ACTION_PREFIX
from dpsplit.common.errors import ConflictError, DpsplitError, FencedError, NotFoundError, UnavailableError
from dpsplit.common.events import Ready
from dpsplit.common.tasks import run_concurrently
from dpsplit.privacy.aggregation import events
from dpsplit.protocol import round_messages
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.datagrams import get_digest_prefix
from dpsplit.protocol.identity import Identity
from dpsplit.protocol.messages import Empty, ServingVersion
from dpsplit.protocol.round_messages import (
    CommitModelRequest,
    CoordinatorStatus,
    GetVersionRequest,
    Manifest,
    OpenRoundStatus,
    PageRequest,
    RoundOutcome,
)
from dpsplit.protocol.signatures import Signed
from dpsplit.rounds.coordinator.election import Election
from dpsplit.rounds.coordinator.leader import OPERATOR_ABORT_PREFIX, Leader
from dpsplit.rounds.coordinator.model_builder import ModelBuilder
from dpsplit.rounds.coordinator.model_cache import ModelCache
from dpsplit.rounds.coordinator.reachability import Reachability
from dpsplit.rounds.coordinator.registry import Candidate, Registry
from dpsplit.rounds.coordinator.round_backoff import MIN_ABORT_COUNT
from dpsplit.rounds.coordinator.round_log import RoundLog, describe_outcome_faults
from dpsplit.rounds.coordinator.serving import Serving
from dpsplit.store.client import connect_store
from dpsplit.store.interface import Store, Transaction
from dpsplit.transport.rpc_client import generate_backoff_delays
from dpsplit.transport.rpc_server import Handlers, serve_methods
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import synchronize_server

_RESTORE_POLL_INTERVAL_S = 2
_RECENT_OUTCOME_COUNT = 20

_logger = logging.getLogger(__name__)


async def run_coordinator(runtime: Runtime) -> None:
    """Serve until cancelled."""
    async with connect_store(runtime) as store:
        await _Coordinator(runtime, store).serve_requests()


class _Coordinator:
    def __init__(self, runtime: Runtime, store: Store) -> None:
        self._runtime = runtime
        self._store = store
        self._registry = Registry(store, runtime.credentials)
        self._log = RoundLog(store)
        self._builder = ModelBuilder(runtime.configuration)
        self._models = ModelCache(self._registry, self._builder.load_usable_model)
        self._serving = Serving(runtime, store, self._registry, self._builder.load_usable_model)
        self._leader: Leader | None = None
        self._repair_error = ""
        self._content_reads: dict[int, asyncio.Task[bytes]] = {}  # by version, while they run

    async def serve_requests(self) -> None:
        handlers: Handlers = {
            round_messages.GET_COORDINATOR_STATUS: self._get_status,
            round_messages.LIST_OUTCOMES: self._list_outcomes,
            round_messages.LIST_VERSIONS: lambda _, request: self._registry.list_versions(request.first_number),
            round_messages.GET_VERSION: self._get_version,
            round_messages.GET_SERVING_VERSION: lambda *_: self._registry.read_serving_version(),
            round_messages.SERVE_VERSION: self._serve_version,
            round_messages.GET_MANIFEST: self._get_manifest,
            round_messages.GET_CONTENT: self._get_content,
            round_messages.COMMIT_MODEL: self._commit_model,
        }
        await self._initialize_registry()
        async with serve_methods(
            self._runtime, handlers, registry=self._build_metrics(), check_health=self._check_health
        ):
            self._runtime.emit_event(Ready())
            await run_concurrently(self._run_elections(), self._follow_restores())

    async def _check_health(self) -> None:
        await self._models.load_model(await self._registry.read_latest_version())
        await self._serving.check_health()
        if self._leader:
            self._leader.check_progress()
            await self._check_outcomes()

    async def _check_outcomes(self) -> None:
        """Raise UnavailableError while rounds keep aborting, since each one is charged."""
        current = await self._log.read_round()
        last_round = current.record.round_number - (not current.record.has_ended) if current else 0
        outcomes = await self._log.list_outcomes(last_round - MIN_ABORT_COUNT + 1, last_round)
        failures = [
            item for item in outcomes if item.state == "aborted" and not item.reason.startswith(OPERATOR_ABORT_PREFIX)
        ]
        oldest_s = self._runtime.get_wall_time_s() - 2 * self._runtime.configuration.rounds.interval_s
        if len(failures) == MIN_ABORT_COUNT and failures[-1].ended_at_s > oldest_s:
            raise UnavailableError(f"the last {len(failures)} rounds aborted, the latest since {failures[-1].reason}")

    async def _initialize_registry(self) -> None:
        delays_s = generate_backoff_delays()
        while True:
            try:
                await self._serving.commit_initial_model()
                await self._repair_registry()
                break
            except UnavailableError as error:
                _logger.warning("waiting for the store: %s", error)
                await synchronize_server(self._runtime)  # the store may have moved
                await asyncio.sleep(next(delays_s))
        try:
            await self._check_health()
        except DpsplitError as error:  # After an upgrade, this names a model or graphs that no longer serve.
            _logger.warning("%s", error)

    async def _repair_registry(self) -> None:
        """A version that cannot be verified needs an operator, so the coordinator serves and its health names it."""
        try:
            await self._registry.renew_signatures()
            await self._serving.skip_lost_versions()
            await self._serving.serve_installed_model()
        except UnavailableError:
            raise
        except DpsplitError as error:
            if str(error) != self._repair_error:
                _logger.warning("%s", error)
            self._repair_error = str(error)

    async def _follow_restores(self) -> None:
        while True:
            await asyncio.sleep(_RESTORE_POLL_INTERVAL_S)
            with contextlib.suppress(UnavailableError):
                await self._repair_registry()

    async def _run_elections(self) -> None:
        if reason := self._runtime.configuration.rounds_disabled_reason:
            _logger.warning("%s", reason)
            return
        reachability = Reachability(self._runtime)
        election = Election(self._store, self._runtime.name, reachability)
        await run_concurrently(reachability.probe_servers(), self._lead_when_elected(election))

    async def _lead_when_elected(self, election: Election) -> None:
        while True:
            await election.acquire_leadership()
            self._leader = Leader(self._runtime, self._store, self._builder, self._models)
            self._runtime.emit_event(events.LeadershipAcquired())
            try:
                await run_concurrently(self._leader.lead_rounds(), election.hold_leadership())
            except FencedError as error:
                _logger.warning("%s", error)
            self._leader = None

    def _build_metrics(self) -> prometheus_client.CollectorRegistry:
        registry = prometheus_client.CollectorRegistry()
        add_gauge = functools.partial(prometheus_client.Gauge, namespace="dpsplit_coordinator", registry=registry)
        add_gauge("is_leader", "1 if this coordinator runs the rounds").set_function(lambda: self._leader is not None)
        add_gauge("round_uploads", "Valid uploads in the open round").set_function(self._count_uploads)
        return registry

    def _count_uploads(self) -> int:
        return self._leader.upload_count if self._leader else 0

    async def _get_status(self, caller: Identity, request: Empty) -> CoordinatorStatus:
        current, latest_version = await self._log.read_round(), await self._registry.read_latest_version()
        last_round = current.record.round_number if current else 0
        outcomes = await self._log.list_outcomes(last_round - _RECENT_OUTCOME_COUNT, last_round)
        open_round, leader = None, self._leader
        if current and (record := current.record).state in ("open", "fixed"):
            open_round = OpenRoundStatus(
                record.round_number,
                record.state,
                record.closes_at_s,
                current.parameters.noise_multiplier,
                record.invited_count,
                record.contributor_count or self._count_uploads(),
            )
        configuration, warnings = self._runtime.configuration, list(describe_outcome_faults(outcomes))
        idle_reason = leader.idle_reason if leader else configuration.rounds_disabled_reason
        if leader:
            warnings += leader.list_warnings()
        elif configuration.rounds.enabled and configuration.aggregation_helper and configuration.rounds_disabled_reason:
            warnings.append(idle_reason)
        serving_version = (await self._registry.read_serving_version()).version
        return CoordinatorStatus(
            leader is not None, latest_version, open_round, idle_reason, outcomes, tuple(warnings), serving_version
        )

    async def _list_outcomes(self, caller: Identity, request: PageRequest) -> list[RoundOutcome]:
        current = await self._log.read_round()
        return await self._log.list_outcomes(request.first_number, current.record.round_number if current else 0)

    async def _get_version(self, caller: Identity, request: GetVersionRequest) -> Signed:
        version = request.version or await self._registry.read_latest_version()
        if request.digest_prefix is None:
            return (await self._registry.read_version(version)).signed_statement
        for record in await self._registry.list_recent_versions(version):
            if get_digest_prefix(record.statement.digest) == request.digest_prefix:
                return (await self._registry.read_version(record.statement.version)).signed_statement
        raise NotFoundError(f"no recent version has the digest prefix {request.digest_prefix:#x}")

    async def _serve_version(self, caller: Identity, request: ServingVersion) -> Empty:
        await self._serving.serve_version(request)
        _logger.info("version %d serves, at the request of %s", request.version, caller.name)
        return Empty()

    async def _get_manifest(self, caller: Identity, version: int) -> Manifest:
        return await self._registry.read_manifest(await self._registry.read_unverified_version(version))

    async def _get_content(self, caller: Identity, version: int) -> bytes:
        """All edges ask for a new version at once, so they share one read of the store."""

        async def read_content() -> bytes:
            try:
                record = await self._registry.read_unverified_version(version)
                return await self._registry.read_content(record.statement)
            finally:
                del self._content_reads[version]

        if version not in self._content_reads:
            self._content_reads[version] = asyncio.create_task(read_content())
        return await asyncio.shield(self._content_reads[version])

    async def _commit_model(self, caller: Identity, request: CommitModelRequest) -> Signed:
        """Commit an import or a rollback with its log entry. A repeat returns the version that the first committed."""
        candidate = Candidate(parent_version=request.parent_version, content=request.content, origin="base")
        if request.source_version:
            candidate = await self._registry.build_rollback(request.parent_version, request.source_version)
        digest = (await asyncio.to_thread(self._builder.load_usable_model, candidate.content)).digest
        version = await self._registry.read_next_version(request.parent_version)
        action = OperatorAction(
            action_id=secrets.token_hex(8),
            time_s=self._runtime.get_wall_time_s(),
            operator=caller.name,
            action="rollback_model" if request.source_version else "import_model",
            reason=request.reason,
            changes={"model": {"version": version, "digest": digest.hex(), "source_version": request.source_version}},
        )
        log_entry = Transaction({}, {MODEL_ACTION_PREFIX + action.action_id: encode_message(action)})
        await self._registry.commit_version(candidate, action.time_s, log_entry)
        for record in await self._registry.read_unverified_versions([version]):
            if (record.statement.origin, record.statement.digest) == (candidate.origin, digest):
                await self._repair_registry()
                return (await self._registry.read_version(version)).signed_statement
        raise ConflictError(f"version {request.parent_version} is not the latest version")
