"""An edge's workers: their replacement when one fails, and the assignment of each device's session to one of them."""

import asyncio
import collections
import logging
import math
import secrets
import time
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

import msgspec

from dpsplit.common.errors import DpsplitError, FencedError, InvalidInputError, NoSpareCapacityError, UnavailableError
from dpsplit.common.parallel import count_cores
from dpsplit.common.tasks import log_progress, run_concurrently, sleep_until_tick
from dpsplit.configuration.endpoints import EdgeEndpoint
from dpsplit.counts.reporting.exchange import FeedCommand
from dpsplit.detector.model import Model, check_model_format
from dpsplit.edge import worker_messages
from dpsplit.edge.release_statistics import ReleaseStatistics
from dpsplit.edge.served_models import ServedModels
from dpsplit.edge.worker_client import WorkerClient, spawn_worker
from dpsplit.edge.worker_messages import GroupState, LoadModel
from dpsplit.edge.worker_state import MAX_STALL_S, WorkerState
from dpsplit.privacy.profiles import PROFILE_EPSILONS, get_profile
from dpsplit.protocol.budget_messages import Grant
from dpsplit.protocol.datagrams import NO_VIDEO_REASON, get_digest_prefix
from dpsplit.protocol.edge_messages import COMPILATION_NOTICE
from dpsplit.protocol.fleet_statement import FleetStatement
from dpsplit.protocol.identity import Identity
from dpsplit.protocol.messages import OpenSessionRequest, SessionTicket
from dpsplit.transport.runtime import Runtime

# A worker that has stalled for this long is killed and replaced.
REPLACEMENT_STALL_S = 6.0
_START_TIMEOUT_S = 600.0  # the first start compiles the head
REPORT_INTERVAL_S = 0.25  # that of the feed's commands, so both share a message
_RESTART_DELAY_S = 0.5
_FEED_TIMEOUT_S = 0.2
_EXPIRY_CHECK_INTERVAL_S = 1.0
_MAX_UPDATE_COSTS = {name: get_profile(name).max_update_cost for name in PROFILE_EPSILONS}

_logger = logging.getLogger(__name__)


class _Assignment(NamedTuple):
    worker: WorkerState
    session_id: int
    incarnation: int
    key_digest: bytes
    max_update_cost: int
    expires_at_s: float  # of the device's certificate
    configured_home_edge: str
    minimum_version: int
    group_state: GroupState


class _Run(NamedTuple):
    """Orders a device's runs. A restore can repeat an incarnation's number."""

    restore_version: int
    incarnation: int


class WorkerPool:
    """A device has at most one session per edge, which stays on the worker that `_select_worker` has chosen."""

    def __init__(self, runtime: Runtime, request_model: Callable[[int], None]) -> None:
        """`request_model` takes the digest prefix of a model that a release needs and a worker lacks."""
        assert isinstance(runtime.endpoint, EdgeEndpoint)
        self._runtime = runtime
        self._request_model = request_model
        self._endpoint = endpoint = runtime.endpoint
        self.worker_count = endpoint.worker_count or max(1, count_cores() - 1)  # this process needs a core too
        if (port := max(endpoint.datagram_port or 0, endpoint.listen_datagram_port or 0)) + self.worker_count > 2**16:
            raise InvalidInputError(f"{self.worker_count} workers from the datagram port {port} exceed port 65535")
        self.statistics = ReleaseStatistics()
        self._workers: dict[int, WorkerState] = {}  # by index, while they run
        self._failures: dict[int, str] = {}  # by index: why the worker was last replaced
        self._assignments: dict[str, _Assignment] = {}
        self._first_expiry_s = math.inf  # no assignment has an earlier `expires_at_s`
        self._session_runs: dict[WorkerState, dict[int, _Run]] = {}  # by session identifier, until its end is reported
        self._served_spends: dict[str, tuple[_Run, int]] = {}  # by device: of the latest run with a closed session
        self._models = ServedModels()
        self._feed_answers: list[asyncio.Future[bytes]] = []
        self._model_lock = asyncio.Lock()
        self._pinned_versions: Collection[int] = ()  # of groups, which the workers can run
        self._announcement = worker_messages.SetAnnouncement(latest_version=0, is_offloading_stopped=False)

    async def run_workers(self) -> None:
        """Run until cancelled. Raise DpsplitError if a worker's first start fails."""
        await run_concurrently(self._close_expired_sessions(), *map(self._supervise_worker, range(self.worker_count)))

    def list_serving_workers(self) -> list[WorkerState]:
        return [worker for worker in self._workers.values() if not worker.is_stalled]

    def get_online_devices(self) -> Collection[str]:
        assignments = self._assignments.items()
        return {name for name, item in assignments if item.session_id not in item.worker.standby_session_ids}

    def get_update_limits(self) -> dict[str, int]:
        """Return the most that each device would pay for an upload, which is 0 if it cannot make one."""
        return {
            name: 0
            if item.group_state.is_paused or item.worker.report.idle_reasons.get(name) == NO_VIDEO_REASON
            else item.max_update_cost
            for name, item in self._assignments.items()
        }

    def list_problems(self) -> list[str]:
        problems = []
        for index in range(self.worker_count):
            if (worker := self._workers.get(index)) is None:
                state = f"is being replaced: {self._failures[index]}" if index in self._failures else "is starting"
                problems.append(f"worker {index} {state}")
            elif worker.is_stalled:
                problems.append(f"worker {index} does not answer")
            elif worker.report.slowness:
                problems.append(f"worker {index} is slow: {worker.report.slowness}")
            elif worker.is_unreachable:
                problems.append(
                    f"worker {index} gets no datagram from the devices that open sessions: "
                    f"UDP port {worker.datagram_port} of {self._endpoint.host} is unreachable"
                )
        return problems

    async def open_session(
        self, device: Identity, grant: Grant, request: OpenSessionRequest, *, invited_round: int
    ) -> SessionTicket:
        if self._announcement.is_edge_stopping:
            raise UnavailableError(f"the edge {self._runtime.name} is stopping")
        previous = self._assignments.get(device.name)
        if previous and previous.incarnation > grant.incarnation:
            raise FencedError(f"incarnation {grant.incarnation} is older than the session's, {previous.incarnation}")
        is_primary = previous and previous.session_id not in previous.worker.standby_session_ids
        if request.is_standby and is_primary:  # the device may have opened it after sending this request
            raise UnavailableError(f"the edge {self._runtime.name} holds the primary session of {device.name}")
        configured_home_edge = request.home_edge
        home_edge, group_state = self._resolve_groups(device.name, configured_home_edge, request.minimum_version)
        request = msgspec.structs.replace(request, home_edge=home_edge)
        worker = self._select_worker(request)
        session_id = worker.allocate_session_id(device.name, request)
        key = secrets.token_bytes(32)
        if previous:
            self._close_sessions([device.name])
        max_update_cost = _MAX_UPDATE_COSTS.get(request.camera.profile, 0) if request.joins_rounds else 0
        self._assignments[device.name] = _Assignment(
            worker,
            session_id,
            grant.incarnation,
            device.key_digest,
            max_update_cost,
            device.expires_at_s,
            configured_home_edge,
            request.minimum_version,
            group_state,
        )
        self._first_expiry_s = min(self._first_expiry_s, device.expires_at_s)
        command = worker_messages.AddSession(
            session_id=session_id,
            key=key,
            device_id=device.name,
            incarnation=grant.incarnation,
            covered_total=grant.cumulative_total,
            camera=request.camera,
            is_from_other_district=request.home_edge != self._runtime.name,
            invited_round=invited_round,
            is_standby=request.is_standby,
            group_state=group_state,
        )
        self._session_runs.setdefault(worker, {})[session_id] = _Run(grant.restore_version, grant.incarnation)
        try:
            await worker.client.run_command(command, max_stall_s=MAX_STALL_S)
            self._send_served_spend(device.name)
        except UnavailableError as error:
            raise UnavailableError(f"a worker of the edge {self._runtime.name} failed: {error}") from error
        return SessionTicket(session_id, key, worker.datagram_port)

    def close_sessions(self, is_selected: Callable[[bytes], bool]) -> None:
        """`is_selected` takes the digest of a device's key."""
        self._close_sessions([name for name, item in self._assignments.items() if is_selected(item.key_digest)])

    def set_invitations(self, get_invited_round: Callable[[str], int]) -> None:
        for worker in self._workers.values():
            round_numbers = [get_invited_round(device_id) for device_id in worker.device_ids.values()]
            worker.client.send_command(worker_messages.SetInvitations(list(worker.device_ids), round_numbers))

    async def load_model(self, version: int, model: Model) -> None:
        """Announce the version to devices only after every serving worker can run it."""
        await self._add_model(version, model)
        self._update_announcement(latest_version=max(self._announcement.latest_version, version))

    async def load_pinned_models(self, models: Mapping[int, Model]) -> None:
        """Announce each version to the devices of its groups only."""
        for version, model in models.items():
            await self._add_model(version, model)
        self._pinned_versions = set(models)
        self._apply_groups()

    async def _add_model(self, version: int, model: Model) -> None:
        check_model_format(model)
        async with self._model_lock:
            command = LoadModel(version, get_digest_prefix(model.digest), model.spec)
            calls = (worker.client.run_command(command, max_stall_s=MAX_STALL_S) for worker in self._workers.values())
            if None not in await asyncio.gather(*calls, return_exceptions=True):
                raise UnavailableError(f"no worker has loaded version {version} yet")
            self._models.add_model(command)

    def announce_replay_invitation(self, invitation: int) -> None:
        if invitation != self._announcement.replay_invitation:
            self._update_announcement(replay_invitation=invitation)

    def find_model(self, digest_prefix: int) -> LoadModel | None:
        """Return a served model, or request it."""
        model = self._models.commands.get(digest_prefix)
        if model is None:
            self._request_model(digest_prefix)
        return model

    def apply_statement(self, statement: FleetStatement) -> None:
        self._update_announcement(
            is_offloading_stopped=statement.is_offloading_stopped, statement_number=statement.device_number
        )
        self._apply_groups()

    def _resolve_groups(self, device_id: str, home_edge: str, minimum_version: int) -> tuple[str, GroupState]:
        """Return the device's home edge, which is `home_edge` unless a group has another, and its session's state."""
        fleet = self._runtime.fleet
        settings = fleet.groups.find_settings(device_id)
        version = settings.version and fleet.find_pinned_version(device_id, minimum_version)
        is_announced = version in self._pinned_versions or version <= self._announcement.latest_version
        return settings.home_edge or home_edge, GroupState(settings.is_paused, version if is_announced else 0)

    def _apply_groups(self) -> None:
        commands = {worker: worker_messages.SetGroupStates([], [], []) for worker in self._workers.values()}
        for device_id, item in self._assignments.items():
            home_edge, state = self._resolve_groups(device_id, item.configured_home_edge, item.minimum_version)
            placement = item.worker.placements[item.session_id]
            if (home_edge, state) != (placement.home_edge, item.group_state):
                is_primary = item.session_id not in item.worker.standby_session_ids
                placement.is_reassigned |= is_primary and home_edge != placement.home_edge
                placement.home_edge = home_edge
                self._assignments[device_id] = item._replace(group_state=state)
                command = commands[item.worker]
                command.session_ids.append(item.session_id)
                command.states.append(state)
                command.are_from_other_district.append(home_edge != self._runtime.name)
        for worker, command in commands.items():
            if command.session_ids:
                worker.client.send_command(command)

    def announce_stop(self) -> None:
        self._update_announcement(is_edge_stopping=True)

    async def exchange_feed(self, command: FeedCommand) -> list[bytes]:
        """A stalled worker gets every command too, and a later call returns its answers, so that no count is lost."""
        answers = {worker: worker.client.send_command(command) for worker in self._workers.values()}
        self._feed_answers += answers.values()
        if awaited := [answer for worker, answer in answers.items() if not worker.is_stalled]:
            await asyncio.wait(awaited, timeout=_FEED_TIMEOUT_S)
        outputs = [answer.result() for answer in self._feed_answers if answer.done() and not answer.cancelled()]
        self._feed_answers = [answer for answer in self._feed_answers if not answer.done()]
        return outputs

    def _update_announcement(self, **changes: int) -> None:
        self._announcement = msgspec.structs.replace(self._announcement, **changes)
        for worker in self._workers.values():
            worker.client.send_command(self._announcement)

    def _select_worker(self, request: OpenSessionRequest) -> WorkerState:
        if not (workers := self.list_serving_workers()):
            raise UnavailableError(f"the edge {self._runtime.name} cannot serve: {'; '.join(self.list_problems())}")
        workers = [worker for worker in workers if not worker.is_full] or workers
        fps = request.camera.fps
        if request.is_standby and not request.is_optional:  # an optional standby is about to take over
            return min(workers, key=lambda item: (item.is_unreachable, item.rank_standby_load(fps)))
        is_from_other_district = request.home_edge != self._runtime.name
        spare_workers = [
            item for item in workers if item.has_capacity(fps, is_from_other_district=is_from_other_district)
        ]
        if request.is_optional and not (workers := spare_workers):
            raise NoSpareCapacityError(f"the edge {self._runtime.name} has no spare capacity")
        return min(workers, key=lambda item: (item.is_unreachable, item not in spare_workers, item.rank_load(fps)))

    def _close_sessions(self, device_ids: list[str]) -> None:
        session_ids: dict[WorkerState, list[int]] = collections.defaultdict(list)
        for assignment in map(self._assignments.pop, device_ids):
            session_ids[assignment.worker].append(assignment.session_id)
        for worker, own_ids in session_ids.items():
            worker.client.send_command(worker_messages.RemoveSessions(own_ids))

    async def _close_expired_sessions(self) -> None:
        while True:
            await sleep_until_tick(_EXPIRY_CHECK_INTERVAL_S)
            now_s = time.time()
            if self._first_expiry_s < now_s:
                self._close_sessions([name for name, item in self._assignments.items() if item.expires_at_s < now_s])
                self._first_expiry_s = min((item.expires_at_s for item in self._assignments.values()), default=math.inf)

    def _send_served_spend(self, device_id: str) -> None:
        """Make the device's session continue from the spend that its run's closed sessions have reached."""
        if (assignment := self._assignments.get(device_id)) and device_id in self._served_spends:
            run, spend = self._served_spends[device_id]
            if run == self._session_runs[assignment.worker][assignment.session_id]:
                assignment.worker.client.send_command(worker_messages.RaiseSpend(assignment.session_id, spend))

    async def _supervise_worker(self, index: int) -> None:
        has_started = False
        while True:
            try:
                async with spawn_worker(self._runtime.emit_event) as client:
                    worker = await self._start_worker(index, client)
                    has_started = True
                    await self._follow_reports(worker)
            except (DpsplitError, OSError) as error:
                if not has_started:
                    raise DpsplitError(f"worker {index} cannot start: {error}") from error
                _logger.error("replacing worker %d: %s", index, error)
                self._failures[index] = str(error)
            self.statistics.replaced_worker_count += 1
            if failed_worker := self._workers.pop(index, None):
                self._session_runs.pop(failed_worker, None)
            self._assignments = {
                name: item for name, item in self._assignments.items() if item.worker is not failed_worker
            }
            await asyncio.sleep(_RESTART_DELAY_S)

    async def _start_worker(self, index: int, client: WorkerClient) -> WorkerState:
        endpoint = self._endpoint
        first_port = endpoint.listen_datagram_port or endpoint.datagram_port
        trust = self._runtime.credentials.trust
        start = worker_messages.Start(endpoint.bind_host, first_port + index if first_port else 0, trust)
        with log_progress(_logger, lambda: f"worker {index} is starting; {COMPILATION_NOTICE}"):
            bound_port = await client.run_command(start, max_stall_s=_START_TIMEOUT_S)
        async with self._model_lock:
            for command in self._models.commands.values():
                await client.run_command(command, max_stall_s=REPLACEMENT_STALL_S)
            client.send_command(self._announcement)
            port = endpoint.datagram_port + index if endpoint.datagram_port else bound_port
            self._workers[index] = WorkerState(client, port)
        return self._workers[index]

    async def _follow_reports(self, worker: WorkerState) -> None:
        while True:
            report = await worker.collect_report(max_stall_s=REPLACEMENT_STALL_S)
            self.statistics.add_report(report)
            for digest_prefix in report.missing_digest_prefixes:
                self._request_model(digest_prefix)
            for session_id, spend in zip(report.closed_session_ids, report.closed_session_spends, strict=True):
                device_id = worker.release_session_id(session_id)
                if self._assignments.get(device_id, ())[:2] == (worker, session_id):
                    del self._assignments[device_id]
                served_spend = self._session_runs[worker].pop(session_id), spend
                self._served_spends[device_id] = max(served_spend, self._served_spends.get(device_id, served_spend))
                self._send_served_spend(device_id)
            await sleep_until_tick(REPORT_INTERVAL_S)
