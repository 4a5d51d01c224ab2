"""An edge's control process: every procedure call. Detection itself runs in the workers."""

import asyncio
import collections
import dataclasses
import gc
import time

import prometheus_client

from dpsplit.common.errors import NoSpareCapacityError, PermissionDeniedError, UnavailableError
from dpsplit.common.events import Ready
from dpsplit.common.tasks import run_concurrently, run_with_shutdown, sleep_until_tick
from dpsplit.counts.reporting.edge_feed import EdgeFeed
from dpsplit.edge.balancing import Balancer
from dpsplit.edge.dependency import Dependency
from dpsplit.edge.federation import EdgeFederation
from dpsplit.edge.metrics import EdgeCollector
from dpsplit.edge.missed_statement import MissedStatement
from dpsplit.edge.model_cache import ModelCache
from dpsplit.edge.pinned_models import PinnedModels
from dpsplit.edge.replay_service import ReplayService
from dpsplit.edge.worker_pool import WorkerPool
from dpsplit.protocol import budget_messages, messages
from dpsplit.protocol.datagrams import Status
from dpsplit.protocol.edge_messages import GET_EDGE_STATUS, MAX_LISTED_IDLE_COUNT, EdgeStatus
from dpsplit.protocol.fleet_statement import REPORT_STATEMENT
from dpsplit.protocol.health_messages import Problem
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.signatures import Signed, verify_statement
from dpsplit.protocol.timeliness import Outcome
from dpsplit.transport.certificate_validity import OwnValidity
from dpsplit.transport.rpc_server import Handlers, serve_methods
from dpsplit.transport.runtime import Runtime

_SOURCE_CHECK_INTERVAL_S = 0.125
_START_POLL_INTERVAL_S = 0.02
# A large district's report allocates tens of thousands of tuples, so the default of 700 causes full collections.
_GC_THRESHOLD_OBJECT_COUNT = 50_000


async def run_edge(runtime: Runtime) -> None:
    """Serve until cancelled. An edge takes the fleet statement and the models from other servers."""
    gc.set_threshold(_GC_THRESHOLD_OBJECT_COUNT)
    edge = _Edge(runtime)
    await run_with_shutdown(edge.serve_forever(), edge.shut_down)


class _Edge:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._validity = OwnValidity(runtime.credentials)
        self._missed_statement = MissedStatement(runtime.fleet)
        self._pool = pool = WorkerPool(runtime, lambda digest_prefix: self._models.request_model(digest_prefix))
        self._policy_dependency = Dependency(Role.ACCOUNTANT, "the fleet statement")
        self._federation: EdgeFederation = EdgeFederation(
            runtime,
            get_online_devices=pool.get_online_devices,
            get_update_limits=pool.get_update_limits,
            on_model=pool.load_model,
            on_invitations=lambda: pool.set_invitations(self._federation.get_invited_round),
        )
        self._feed = EdgeFeed(runtime)
        self._replay = ReplayService(
            self._feed,
            pool,
            verify_grant=self._verify_grant,
            is_stopped=self._is_stopped,
        )
        self._models: ModelCache = self._federation.models
        self._pinned_models = PinnedModels(runtime, self._models, pool.load_pinned_models)
        self._balancer = Balancer(runtime, pool, self._models)
        self._opened_session_counts = dict.fromkeys(map(str, messages.SessionReason), 0)

    async def serve_forever(self) -> None:
        registry = prometheus_client.CollectorRegistry()
        registry.register(EdgeCollector(self._build_status))
        handlers: Handlers = {
            messages.OPEN_SESSION: self._open_session,
            REPORT_STATEMENT: self._missed_statement.accept_report,
            GET_EDGE_STATUS: self._get_status,
            **self._federation.handlers,
            **self._feed.handlers,
            **self._replay.handlers,
            **self._balancer.handlers,
        }
        async with serve_methods(
            self._runtime, handlers, registry=registry, check_health=self._check_health, check_caller=self._check_caller
        ):
            await run_concurrently(
                self._pool.run_workers(),
                self._follow_models(),
                self._follow_policy(),
                self._balance_when_ready(),
                self._feed.run_forever(self._pool.exchange_feed),
                self._replay.run_forever(),
            )

    async def shut_down(self) -> None:
        await self._balancer.hand_over_devices()
        self._pool.close_sessions(lambda _: True)
        await self._feed.flush_counts()

    async def _follow_models(self) -> None:
        while len(self._pool.list_serving_workers()) < self._pool.worker_count:  # noqa: ASYNC110
            await asyncio.sleep(_START_POLL_INTERVAL_S)
        await run_concurrently(self._models.follow_registry(), self._pinned_models.follow_groups())

    async def _balance_when_ready(self) -> None:
        """An edge also starts, unhealthy, with a version that it cannot run, so that an operator can replace that."""
        while not (self._runtime.fleet.current.is_set() and self._models.dependency.has_answered):  # noqa: ASYNC110
            await asyncio.sleep(_START_POLL_INTERVAL_S)
        self._runtime.emit_event(Ready())
        await self._balancer.run_forever()

    def _list_problems(self) -> list[Problem]:
        descriptions = [*self._pool.list_problems(), *self._pool.statistics.list_problems(), self._feed.problem]
        descriptions.append(self._models.describe_approval_problem())
        descriptions.append(self._pinned_models.problem)
        descriptions.append(self._missed_statement.find_problem())
        dependencies = self._policy_dependency, self._models.dependency
        return [*map(Problem, filter(None, descriptions)), *filter(None, map(Dependency.find_problem, dependencies))]

    def _describe_problems(self) -> str:
        return "; ".join(problem.description for problem in self._list_problems())

    async def _check_health(self) -> None:
        if description := self._describe_problems():
            raise UnavailableError(description)

    def _find_refusal(self) -> str | None:
        """Return why the devices must move. No feed service can connect to an edge whose certificate has expired."""
        return self._validity.find_problem() or self._missed_statement.find_problem()

    def _check_caller(self, caller: Identity) -> None:
        """An edge serves no device before it knows the revocations."""
        if caller.role is Role.DEVICE and (problem := self._find_refusal()):
            raise UnavailableError(f"the edge {self._runtime.name} cannot serve: {problem}")
        if caller.role is Role.DEVICE and not self._runtime.fleet.current.is_set():
            raise UnavailableError(f"the edge {self._runtime.name} cannot serve: {self._describe_problems()}")

    def _is_stopped(self, device_id: str) -> bool:
        fleet = self._runtime.fleet
        return fleet.statement.is_offloading_stopped or fleet.groups.find_settings(device_id).is_paused

    def _verify_grant(self, caller: Identity, signed_grant: Signed) -> budget_messages.Grant:
        """The caller has proved only that it holds a key. The grant shows whose key that is, and for how long."""
        grant = verify_statement(signed_grant, budget_messages.Grant, self._runtime.credentials.trust)
        if grant.device_id != caller.name or grant.key is None or not grant.key.has_digest(caller.key_digest):
            raise PermissionDeniedError(f"the grant of {grant.device_id} is not for the key of device {caller.name}")
        if grant.key.expires_at_s < time.time():
            raise PermissionDeniedError(f"the certificate that the grant of {caller.name} names has expired")
        return grant

    async def _open_session(self, caller: Identity, request: messages.OpenSessionRequest) -> messages.SessionTicket:
        grant = self._verify_grant(caller, request.grant)
        assert grant.key is not None
        device = dataclasses.replace(caller, expires_at_s=grant.key.expires_at_s)
        self._models.get_detection_offer(caller, request.minimum_version)
        if request.is_optional and self._balancer.is_outdated():
            description = self._describe_problems() or "another edge serves a later version"
            raise NoSpareCapacityError(f"the edge {self._runtime.name} is unhealthy: {description}")
        invited_round = self._federation.get_invited_round(caller.name)
        ticket = await self._pool.open_session(device, grant, request, invited_round=invited_round)
        self._opened_session_counts[request.reason] += 1
        return ticket

    async def _get_status(self, caller: Identity, request: messages.Empty) -> EdgeStatus:
        return self._build_status()

    def _build_status(self) -> EdgeStatus:
        statistics, reports = self._pool.statistics, [worker.report for worker in self._pool.list_serving_workers()]
        idle_reasons = {device_id: reason for report in reports for device_id, reason in report.idle_reasons.items()}
        reason_counts = collections.Counter(idle_reasons.values())
        rarest_first = sorted(idle_reasons.items(), key=lambda item: (reason_counts[item[1]], item))
        return EdgeStatus(
            uptime_s=statistics.duration_s,
            worker_count=len(reports),
            session_count=sum(report.active_session_count for report in reports),
            other_district_session_count=sum(report.other_district_session_count for report in reports),
            latest_version=self._models.latest_version,
            release_counts={status.name.lower(): int(statistics.status_counts[status]) for status in Status},
            latency_counts=statistics.latency_counts.tolist(),
            idle_session_count=len(idle_reasons),
            idle_reason_counts=dict(reason_counts.most_common(MAX_LISTED_IDLE_COUNT)),
            idle_devices=dict(rarest_first[:MAX_LISTED_IDLE_COUNT]),
            spare_frame_rate=self._balancer.compute_spare_frame_rate(),
            replaced_worker_count=statistics.replaced_worker_count,
            dropped_request_count=statistics.dropped_request_count,
            dropped_reply_count=statistics.dropped_reply_count,
            problems=self._list_problems(),
            opened_session_counts=self._opened_session_counts,
            move_request_counts=self._balancer.planner.request_counts,
            outcome_counts={outcome.name.lower(): int(statistics.outcome_counts[outcome]) for outcome in Outcome},
            timeliness=statistics.summarize_outcomes(reports),
            small_network_count=sum(report.small_network_count for report in reports),
        )

    async def _follow_policy(self) -> None:
        """The last known statement stays in force while no accountant answers."""
        fleet = self._runtime.fleet
        fleet.add_listener(self._apply_statement)
        self._apply_statement()
        while True:
            if fleet.source_error:
                self._policy_dependency.record_failure(UnavailableError(fleet.source_error))
            else:
                self._policy_dependency.record_success()
            if self._find_refusal():
                self._pool.close_sessions(lambda _: True)
            await sleep_until_tick(_SOURCE_CHECK_INTERVAL_S)

    def _apply_statement(self) -> None:
        """A revoked edge closes every session, so that its devices move at once."""
        fleet = self._runtime.fleet
        is_revoked = fleet.is_revoked(self._runtime.credentials.identity)
        self._pool.close_sessions(lambda key_digest: is_revoked or key_digest in fleet.revoked_device_keys)
        self._pool.apply_statement(fleet.statement)
