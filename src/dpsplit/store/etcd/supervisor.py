"""Starts an etcd member so that it never votes with an old or empty disk, and serves the store through it.

A restarted member cannot tell whether its disk is current. If the other two have a quorum, it discards its disk and
rejoins as a learner. If no member has a quorum, the first supervisor waits for all three, stops them, and forces a new
cluster from the most recent disk, which the others join as learners. journal/unmodified-etcd.md has the argument.
"""

import asyncio
import functools
import logging
import time
from collections.abc import Collection, Mapping, Sequence

from dpsplit.common.errors import ConflictError, DpsplitError, InvalidInputError, UnavailableError
from dpsplit.common.events import Ready
from dpsplit.common.tasks import run_concurrently
from dpsplit.configuration.endpoints import StoreEndpoint
from dpsplit.protocol.method import Method
from dpsplit.store.etcd import messages
from dpsplit.store.etcd.agreement import AgreementChecker
from dpsplit.store.etcd.archive import Archive
from dpsplit.store.etcd.archiving_backend import ArchivingBackend
from dpsplit.store.etcd.backend import PROBE_KEY, EtcdBackend
from dpsplit.store.etcd.directory import MemberDirectory
from dpsplit.store.etcd.inspection import START_TIMEOUT_S
from dpsplit.store.etcd.member import LocalMember
from dpsplit.store.etcd.messages import MemberStatus, collect_statuses, list_voter_urls
from dpsplit.store.etcd.peer_guard import PeerGuard
from dpsplit.store.etcd.restart_plan import find_damaged_name, plan_restart
from dpsplit.store.etcd.slow_leader import answer_ping, watch_disk_latency, watch_link_latency
from dpsplit.store.etcd.space import clear_space_alarms, compact_history
from dpsplit.store.etcd.versions import check_data_version
from dpsplit.store.interface import Transaction
from dpsplit.store.service import StoreService
from dpsplit.transport.rpc_server import Handlers, serve_methods
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import follow_returned_members

_SERVING_POLL_INTERVAL_S = 0.25
_RECOVERY_POLL_INTERVAL_S = 0.05
_EXIT_DELAY_S = 0.5
_STOP_TIMEOUT_S = 20.0
_MEMBERSHIP_TIMEOUT_S = 5.0
_ELECTION_TIMEOUT_S = 60.0
_COPY_TIMEOUT_S = 1800.0
_FIRST_LEARNER_TIMEOUT_S = 15.0
_FIRST_SINGLE_VOTER_TIMEOUT_S = 60.0

_logger = logging.getLogger(__name__)


async def run_supervisor(runtime: Runtime) -> None:
    assert isinstance(runtime.endpoint, StoreEndpoint)
    directory = MemberDirectory(runtime.data_directory)
    with directory.hold_lock() as lock_descriptor:
        member = LocalMember(runtime, directory, lock_descriptor)
        guard = PeerGuard(runtime, member)
        await member.check_etcd_version()
        backend = EtcdBackend(member.get_serving_process)
        archive = Archive(directory.path, runtime.configuration.store.quota_mib * 2**20)
        archiving_backend = ArchivingBackend(backend, archive, runtime)
        service = StoreService(archiving_backend, runtime)
        agreement = AgreementChecker(runtime, member, backend)

        async def list_scanned_revisions(*_: object) -> list[int]:
            return backend.list_scanned_revisions()

        handlers: Handlers = {
            **service.handlers,
            **archive.handlers,
            messages.GET_MEMBER_STATUS: member.get_status,
            messages.PING_MEMBER: answer_ping,
            messages.LIST_SCANNED_REVISIONS: list_scanned_revisions,
            messages.STOP_MEMBER: member.stop_member,
            messages.INSPECT_MEMBER: member.inspect_member,
            messages.INSPECT_CALLER_DISK: member.inspect_caller_disk,
            messages.SET_DISK_ASIDE: member.set_disk_aside,
            messages.COMPUTE_DIGEST: agreement.compute_digest,
            messages.COMPUTE_DISK_DIGEST: member.compute_disk_digest,
            messages.COMPUTE_DISK_CHECKSUM: member.compute_disk_checksum,
            messages.READ_DISK: member.read_disk,
            messages.COPY_DISK: member.copy_disk,
            messages.COMPACT_MEMBER: member.compact_member,
            messages.START_MEMBER: member.start_voter,
            messages.ADMIT_LEARNER: member.admit_learner,
            messages.PROMOTE_LEARNER: member.promote_learner,
        }

        async def serve_member() -> None:
            await guard.is_listening.wait()
            async with serve_methods(
                runtime, handlers, check_health=service.check_health, check_caller=member.check_caller
            ):
                supervisor = _Supervisor(runtime, member, service)
                await run_concurrently(
                    supervisor.supervise_member(),
                    service.write_heartbeats(),
                    archiving_backend.sweep_archive(),
                    agreement.compare_members(),
                    compact_history(member.get_serving_process, lambda: messages.collect_scanned_revisions(runtime)),
                    watch_disk_latency(runtime, member),
                    watch_link_latency(runtime, member),
                    guard.remove_revoked_members(),
                    follow_returned_members(runtime),
                )

        try:
            await run_concurrently(guard.run_proxy(), serve_member())
        finally:
            await member.stop_process()


class _Supervisor:
    def __init__(self, runtime: Runtime, member: LocalMember, service: StoreService) -> None:
        self._runtime = runtime
        self._member = member
        self._service = service
        self._is_ready = False
        self._serving_run_id: int | None = None
        self._restart_count = 0
        self._disagreement = ""
        self._election_deadline_s = time.monotonic() + _ELECTION_TIMEOUT_S
        self._single_voter_timeout_s = _FIRST_SINGLE_VOTER_TIMEOUT_S
        self._progressed_at_s = time.monotonic()
        self._learner_timeout_s = _FIRST_LEARNER_TIMEOUT_S
        self._learner_deadline_s: float | None = None

    @property
    def _endpoints(self) -> Sequence[StoreEndpoint]:
        return messages.get_member_endpoints(self._runtime)

    @property
    def _others(self) -> Sequence[StoreEndpoint]:
        return [endpoint for endpoint in self._endpoints if endpoint.name != self._runtime.name]

    async def supervise_member(self) -> None:
        while True:
            try:
                if await self._member.reap_exited_process():
                    await asyncio.sleep(_EXIT_DELAY_S)
                status = await self._member.get_status()
                if blocked_name := await self._find_blocked_voter(status):
                    await self._restart_cluster(blocked_name)
                elif not status.has_quorum:
                    await self._advance_recovery(status)
                elif status.is_voter:
                    self._service.space_problem = _describe_space_problem(status)
                    await self._record_quorum(status.run_id)
                    await asyncio.sleep(_SERVING_POLL_INTERVAL_S)
                else:
                    self._election_deadline_s = time.monotonic() + _ELECTION_TIMEOUT_S
                    self._log_state("the member waits for a second voter")
                    await self._stop_superseded_voter(status)
            except InvalidInputError:
                raise
            except (DpsplitError, OSError) as error:
                self._log_state(f"recovery is retried: {error}")
            await asyncio.sleep(_RECOVERY_POLL_INTERVAL_S)

    async def _record_quorum(self, run_id: int) -> None:
        self._election_deadline_s = time.monotonic() + _ELECTION_TIMEOUT_S
        self._restart_count, self._learner_timeout_s = 0, _FIRST_LEARNER_TIMEOUT_S
        self._log_state("the member serves")
        if run_id != self._serving_run_id:
            backend = EtcdBackend(self._member.get_serving_process)
            await clear_space_alarms(self._member.get_serving_process())
            # This puts the commit of the member's promotion on two disks.
            await backend.commit_transactions([Transaction({}, {PROBE_KEY.decode(): b""})])
            await self._member.record_voter(run_id)
            self._serving_run_id = run_id
        if not self._is_ready:
            self._is_ready = True
            self._runtime.emit_event(Ready())
        await self._service.refresh_state()

    async def _find_blocked_voter(self, own_status: MemberStatus) -> str:
        """On the first supervisor, return the only voter if nobody has joined it within a timeout, which doubles."""
        if own_status.is_voter or self._runtime.name != self._endpoints[0].name:
            self._progressed_at_s, self._single_voter_timeout_s = time.monotonic(), _FIRST_SINGLE_VOTER_TIMEOUT_S
        if time.monotonic() < self._progressed_at_s + self._single_voter_timeout_s:
            return ""
        self._progressed_at_s = time.monotonic()
        statuses = await collect_statuses(self._runtime, self._endpoints)
        if len(statuses) == len(self._endpoints):
            for endpoint, status in statuses.items():
                if status.has_quorum and not status.is_voter:
                    self._single_voter_timeout_s *= 2
                    return endpoint.name
        return ""

    async def _stop_superseded_voter(self, own_status: MemberStatus) -> None:
        if _is_superseded(own_status, (await collect_statuses(self._runtime, self._others)).values()):
            await self._member.stop_run(own_status.run_id)

    async def _advance_recovery(self, own_status: MemberStatus) -> None:
        statuses = await collect_statuses(self._runtime, self._others)
        voter = _choose_voter(own_status, statuses)
        if own_status.run_id != self._member.run_id:
            return
        for endpoint, status in statuses.items():
            check_data_version(status.etcd_version, f"the member {endpoint.name} has")
        if voter is not None or len(statuses) < len(self._others):
            self._election_deadline_s = time.monotonic() + _ELECTION_TIMEOUT_S
        if voter is None:
            self._learner_deadline_s = None
        if voter is not None:
            learner_ids = {member.member_id for member in statuses[voter].members if member.is_learner}
            if own_status.is_running:
                if own_status.learner_id is not None:
                    await self._request_promotion(own_status, voter, statuses[voter])
            elif self._can_join(any(status.learner_id in learner_ids for status in statuses.values())):
                await self._rejoin_as_learner(own_status.run_id, voter, statuses[voter])
        elif absent_names := [endpoint.name for endpoint in self._others if endpoint not in statuses]:
            self._log_state(f"no member has a quorum; waiting for {' and '.join(absent_names)}")
        elif self._runtime.name == self._endpoints[0].name and (
            not _can_elect_leader([own_status, *statuses.values()]) or time.monotonic() > self._election_deadline_s
        ):
            await self._restart_cluster()

    def _can_join(self, has_other_learner: bool) -> bool:
        """etcd allows one learner, so this member replaces one that is not promoted within a timeout.

        The timeout doubles each time, so that one of two slow learners finishes.
        """
        if has_other_learner:
            self._learner_deadline_s = self._learner_deadline_s or time.monotonic() + self._learner_timeout_s
            if time.monotonic() < self._learner_deadline_s:
                return False
            self._learner_timeout_s *= 2
        self._learner_deadline_s = None
        return True

    async def _rejoin_as_learner(self, run_id: int, voter: StoreEndpoint, voter_status: MemberStatus) -> None:
        await self._member.check_disk()
        self._log_state("the member rejoins as a learner")
        await self._member.check_etcd_version()
        check_data_version(voter_status.etcd_version, f"the member {voter.name} has")
        request = messages.AdmitRequest(voter_status.run_id, voter_status.members, self._member.peer_url)
        admission = await self._runtime.client.call_method(
            voter, messages.ADMIT_LEARNER, request, timeout_s=_MEMBERSHIP_TIMEOUT_S
        )
        self._member.learner_id = admission.member_id
        try:
            await self._wait_until_applied(voter, admission.members)
            await self._member.start_learner(run_id, admission.members, is_closed=voter_status.is_closed)
        except BaseException:
            self._member.learner_id = None
            raise

    async def _wait_until_applied(self, voter: StoreEndpoint, members: tuple[messages.Member, ...]) -> None:
        """A joining etcd takes its identifier from any voter. One that lags would name the removed predecessor."""
        voters = self._others if len(list_voter_urls(members)) > 1 else [voter]
        deadline_s = time.monotonic() + 2 * _MEMBERSHIP_TIMEOUT_S
        while True:
            statuses = (await collect_statuses(self._runtime, voters)).values()
            if sum(status.members == members for status in statuses) == len(voters):
                return
            if time.monotonic() > deadline_s or not all(status.is_running for status in statuses):
                raise UnavailableError("a voter has not applied this member's admission")
            await asyncio.sleep(_RECOVERY_POLL_INTERVAL_S)

    async def _request_promotion(self, status: MemberStatus, voter: StoreEndpoint, voter_status: MemberStatus) -> None:
        """The leader refuses until the learner's log has nearly reached its own."""
        member = next((member for member in voter_status.members if member.member_id == status.learner_id), None)
        if member is None:  # another member's admission has removed this learner
            await self._member.stop_run(status.run_id)
        elif member.is_learner:
            request = messages.PromoteRequest(voter_status.run_id, member.member_id)
            await self._runtime.client.call_method(voter, messages.PROMOTE_LEARNER, request)

    async def _restart_cluster(self, blocked_name: str = "") -> None:
        """Every member stops before any disk is read, so that no write is acknowledged afterwards."""
        self._log_state("no member has a quorum; restarting from the most recent disk")
        call_method = self._runtime.client.call_method
        await asyncio.sleep(_EXIT_DELAY_S if self._restart_count else 0)
        self._restart_count += 1
        stop_request = messages.StopRequest(self._member.peer_url)
        stops = {
            endpoint.name: await call_method(endpoint, messages.STOP_MEMBER, stop_request, timeout_s=_STOP_TIMEOUT_S)
            for endpoint in self._endpoints
        }
        epoch = 1 + max(stop.epoch for stop in stops.values())
        timeout_s = START_TIMEOUT_S + max(stop.read_timeout_s for stop in stops.values())
        min_etcd_version = min(stop.etcd_version for stop in stops.values())

        async def inspect_member(endpoint: StoreEndpoint) -> messages.DiskReport:
            request = messages.InspectRequest(stops[endpoint.name].run_id, epoch, min_etcd_version)
            return await call_method(endpoint, messages.INSPECT_MEMBER, request, timeout_s=timeout_s)

        reports = dict(zip(stops, await asyncio.gather(*map(inspect_member, self._endpoints)), strict=True))

        async def hash_disk(
            method: Method[messages.DiskDigestRequest, bytes], name: str, revision: int
        ) -> bytes | None:
            endpoint = next(endpoint for endpoint in self._endpoints if endpoint.name == name)
            request = messages.DiskDigestRequest(stops[name].run_id, revision, reports[name].is_writable)
            try:
                return await call_method(endpoint, method, request, timeout_s=timeout_s)
            except ConflictError:  # its supervisor has restarted
                raise
            except DpsplitError as error:  # the revision is compacted
                _logger.warning("%s has failed for %s at revision %d: %s", method.name, name, revision, error)
                return None

        damaged_name = await find_damaged_name(
            reports,
            plan_restart(reports, blocked_name),
            functools.partial(hash_disk, messages.COMPUTE_DISK_CHECKSUM),
            functools.partial(hash_disk, messages.COMPUTE_DISK_DIGEST),
        )
        if damaged_name:
            self._disagreement = f"the disk of the etcd member {damaged_name} disagrees with the other two"
            _logger.error("%s", self._disagreement)
        source_name, name, foreign_names = plan_restart(reports, blocked_name, damaged_name)
        for endpoint in self._endpoints:
            if endpoint.name in foreign_names:
                run_id = stops[endpoint.name].run_id
                await call_method(endpoint, messages.SET_DISK_ASIDE, run_id, timeout_s=_STOP_TIMEOUT_S)
        endpoint = next(endpoint for endpoint in self._endpoints if endpoint.name == name)
        if name != source_name:
            self._log_state(f"{name} restarts from a copy of the disk of {source_name}")
            copy_request = messages.CopyRequest(stops[name].run_id, source_name, stops[source_name].run_id)
            await call_method(endpoint, messages.COPY_DISK, copy_request, timeout_s=max(timeout_s, _COPY_TIMEOUT_S))
        awaits_restore = any(report.awaits_restore for report in reports.values())
        position = reports[source_name].position
        request = messages.StartRequest(stops[name].run_id, epoch, position, awaits_restore, self._disagreement)
        await call_method(endpoint, messages.START_MEMBER, request, timeout_s=timeout_s)
        self._disagreement = ""
        self._progressed_at_s = time.monotonic()
        self._election_deadline_s = time.monotonic() + _ELECTION_TIMEOUT_S

    def _log_state(self, message: str) -> None:
        if message != self._member.recovery_state:
            self._member.recovery_state = message
            _logger.info("%s", message)


def _describe_space_problem(status: MemberStatus) -> str:
    if status.used_bytes <= status.quota_bytes:
        return ""
    return (
        f"the store is above store.quota_mib = {status.quota_bytes >> 20}, so only operators can write; "
        "run `dpsplit store compact`, and if that frees too little, raise the quota"
    )


def _are_clusters_distinct(first: MemberStatus, second: MemberStatus) -> bool:
    first_ids, second_ids = ({member.member_id for member in status.members} for status in (first, second))
    return bool(first_ids and second_ids) and first_ids.isdisjoint(second_ids)


def _is_superseded(status: MemberStatus, statuses: Collection[MemberStatus]) -> bool:
    """Return whether `status` is of an only voter that has missed a restart, in which another host took its place."""
    return not status.is_voter and any(
        other.epoch > status.epoch > 0 or (other.is_voter and _are_clusters_distinct(status, other))
        for other in statuses
    )


def _choose_voter(own_status: MemberStatus, statuses: Mapping[StoreEndpoint, MemberStatus]) -> StoreEndpoint | None:
    for endpoint, status in statuses.items():
        if status.has_quorum and not _is_superseded(status, [own_status, *statuses.values()]):
            return endpoint
    return None


def _can_elect_leader(statuses: Collection[MemberStatus]) -> bool:
    """Return whether most voters of some member's configuration are running, or may be."""
    running_urls = {status.peer_url for status in statuses if status.is_running}
    configurations = [list_voter_urls(status.members) for status in statuses if status.members]
    has_majority = any(2 * len(running_urls.intersection(urls)) > len(urls) for urls in configurations)
    return has_majority or sum(status.is_voter for status in statuses) > 1
