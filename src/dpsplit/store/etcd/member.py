"""The local member, and what the supervisors can ask of it."""

import asyncio
import contextlib
import logging
import secrets
import shutil
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from aetcd import rpc
from msgspec.structs import replace

from dpsplit.common.errors import ConflictError, DpsplitError, PermissionDeniedError, UnavailableError
from dpsplit.configuration.endpoints import StoreEndpoint
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import Empty
from dpsplit.store.etcd import events, messages
from dpsplit.store.etcd.backend import EPOCH_HISTORY_KEY, EPOCH_KEY, announce_promotion, read_through_log
from dpsplit.store.etcd.directory import MemberDirectory, MemberState, compute_read_timeout_s
from dpsplit.store.etcd.disk_copy import download_disk, read_disk_part
from dpsplit.store.etcd.inspection import (
    START_TIMEOUT_S,
    OpenDisk,
    compute_digest,
    has_snapshots,
    inspect_disk,
    inspect_remote_disk,
    open_disk_copy,
    read_epoch_starts,
    select_recent_data,
    wait_for_position,
)
from dpsplit.store.etcd.messages import Member, MemberStatus, list_voter_urls
from dpsplit.store.etcd.process import (
    EtcdProcess,
    Options,
    build_peer_options,
    describe_certificate_problem,
    read_etcd_version,
)
from dpsplit.store.etcd.space import clear_space_alarms, compact_database
from dpsplit.store.etcd.versions import Version, check_data_version
from dpsplit.store.interface import COMPLETE_KEY, ROLLBACK_KEY
from dpsplit.transport.runtime import Runtime

_PROBE_TIMEOUT_S = 1.0
_DISK_PART_TIMEOUT_S = 60.0
# After this time, the status of an admitted member shows that it is joining.
_ADMISSION_PERIOD_S = 2.0
_REVOKED_VOTER_TIMEOUT_S = 15.0  # for a learner to become the second valid voter
_MAX_EPOCH_START_COUNT = 1024

_logger = logging.getLogger(__name__)


class LocalMember:
    """etcd starts only through `start_voter`, after all three members were stopped, or through `start_learner`."""

    def __init__(self, runtime: Runtime, directory: MemberDirectory, lock_descriptor: int) -> None:
        self._runtime = runtime
        self._directory = directory
        self._lock_descriptor = lock_descriptor
        self._peer_urls = {member.name: messages.get_peer_url(member) for member in runtime.configuration.store.members}
        self.peer_url = self._peer_urls[runtime.name]
        self._peers: dict[str, Identity] = {}  # by name: the key with which each member last replicated
        self._revoked_voter_deadlines_s: dict[int, float] = {}  # by member identifier
        self.sync_duration_s: float | None = None
        self.round_trip_s = 0.0
        self._transition_lock = asyncio.Lock()
        self._membership_lock = asyncio.Lock()
        self._process: EtcdProcess | None = None
        self._open_disk: OpenDisk | None = None  # from an inspection until the next change of this stopped member
        self.learner_id: int | None = None  # from this member's admission until it is known to be promoted
        self._is_serving = False
        self._admission_ends_at_s = 0.0
        self._exit_message = ""
        self._shared_path: Path | None = None  # the data that another member inspects, while this one holds its lock
        self._certificate_problem = describe_certificate_problem(runtime)
        self.recovery_state = "the member is starting"
        self.run_id = secrets.randbits(63)
        self.etcd_version: Version = ()
        self._epoch = directory.read_state().epoch

    async def check_etcd_version(self) -> None:
        """Raise unless the installed etcd may open this member's data. An upgrade can replace it at any time."""
        self.etcd_version = await asyncio.to_thread(read_etcd_version)
        check_data_version(self._directory.read_state().etcd_version, "this member last served with")

    def check_caller(self, caller: Identity) -> None:
        if caller.role is Role.STORE and caller.name not in self._peer_urls:
            raise PermissionDeniedError(f"{caller.name} is not one of the members {list(self._peer_urls)}")

    def get_serving_process(self) -> EtcdProcess:
        if self._process is None or not self._is_serving:
            cause = self._certificate_problem + (self._exit_message or f"; {self.recovery_state}")
            raise UnavailableError(f"the etcd member {self._runtime.name} has not caught up with a quorum{cause}")
        return self._process

    async def get_status(self, *_: object) -> MemberStatus:
        process, run_id = self._process, self.run_id
        if process is None:
            return MemberStatus(
                run_id,
                learner_id=self.learner_id,
                etcd_version=self.etcd_version,
                peer_url=self.peer_url,
                epoch=self._epoch,
            )
        has_quorum = is_leader = is_closed = False
        members: tuple[Member, ...] = ()
        used_bytes, quota_bytes = 0, self._runtime.configuration.store.quota_mib * 2**20
        with contextlib.suppress(UnavailableError):
            members = await process.list_members()
            query = rpc.RangeRequest(key=ROLLBACK_KEY.encode())  # needs a voter and a quorum
            is_closed = bool((await process.send_request(query, _PROBE_TIMEOUT_S)).kvs)
            status = await process.send_request(rpc.StatusRequest(), _PROBE_TIMEOUT_S)
            has_quorum, is_leader, used_bytes = True, status.leader == status.header.member_id, status.dbSizeInUse
        if has_quorum and run_id == self.run_id:
            self.learner_id, self._exit_message = None, ""
            self._is_serving |= len(list_voter_urls(members)) > 1  # no admission leaves fewer than two voters
        status = MemberStatus(run_id, True, self._is_serving, has_quorum, is_leader, members, self.learner_id)
        return replace(
            status,
            etcd_version=self.etcd_version,
            used_bytes=used_bytes,
            quota_bytes=quota_bytes,
            peer_url=self.peer_url,
            sync_duration_s=self.sync_duration_s,
            round_trip_s=self.round_trip_s,
            is_closed=is_closed,
            epoch=self._epoch,
        )

    async def reap_exited_process(self) -> bool:
        """Return whether etcd had exited by itself."""
        async with self._transition_lock:
            if self._process is None or (exit_status := self._process.get_exit_status()) is None:
                return False
            path = self._directory.path
            self._exit_message = (
                f"; etcd exited with status {exit_status}, and {path} had {shutil.disk_usage(path).free} free bytes"
            )
            _logger.error("the member stopped%s", self._exit_message)
            await self.stop_process()
            return True

    async def stop_member(self, caller: Identity, request: messages.StopRequest) -> messages.StopResponse:
        self._check_current_host(caller.name, request.peer_url)
        async with self._transition_lock:
            await self.stop_process()
            self._runtime.emit_event(events.MemberStopped())
            read_timeout_s = compute_read_timeout_s(self._directory.etcd_path, self._directory.kept_path)
            epoch = self._directory.read_state().epoch
            return messages.StopResponse(self.run_id, epoch, read_timeout_s, self.etcd_version)

    async def inspect_member(self, caller: Identity, request: messages.InspectRequest) -> messages.DiskReport:
        async with self._lock_stopped_member(request.run_id):
            await self.check_etcd_version()
            state = replace(self._directory.read_state(), epoch=request.epoch)
            self._epoch = request.epoch
            is_writable = await self._try_write_state(state)
            has_ample_space = is_writable and self._directory.has_space_for_copy(self._directory.path)
            # A cluster of one takes its member's minor version, after which no older etcd can use that disk.
            keeps_format = self.etcd_version[:2] == state.etcd_version[:2] == request.min_etcd_version[:2]
            try:
                content = await self._open_own_disk() if has_ample_space and keeps_format else None
                content = content or await self._inspect_disk(is_writable=is_writable, has_ample_space=has_ample_space)
            except (UnavailableError, OSError) as error:
                self._exit_message = f"; {error}"  # `dpsplit status` shows it
                raise UnavailableError(f"{self._runtime.name}: {error}") from error
            self._runtime.emit_event(events.DiskInspected())
            position, lineage = content or (None, None)
            return messages.DiskReport(
                state.phase, position, self.etcd_version, lineage, state.awaits_restore, is_writable, has_ample_space
            )

    async def inspect_caller_disk(self, caller: Identity, run_id: int) -> messages.DiskContent | None:
        async with self._lock_stopped_member(self.run_id):
            fetch_part = self._build_disk_reader(caller.name, run_id)
            return await inspect_remote_disk(self._directory, self._lock_descriptor, fetch_part)

    async def compute_disk_digest(self, caller: Identity, request: messages.DiskDigestRequest) -> bytes:
        async with self._lock_stopped_member(request.run_id, keeps_disk_open=True):
            if self._open_disk:
                return await compute_digest(self._open_disk.process, request.revision)
            async with open_disk_copy(self._directory, self._lock_descriptor, is_writable=request.is_writable) as copy:
                return await compute_digest(copy, request.revision)

    async def compute_disk_checksum(self, caller: Identity, request: messages.DiskDigestRequest) -> bytes:
        """Return no bytes unless the disk is open."""
        async with self._lock_stopped_member(request.run_id, keeps_disk_open=True):
            return await self._open_disk.compute_checksum(request.revision) if self._open_disk else b""

    async def check_disk(self) -> None:
        """Raise unless the disk is writable. A member that cannot start must not take the only learner's slot."""
        async with self._transition_lock:
            if not await self._try_write_state(self._directory.read_state()):
                raise UnavailableError(self._exit_message.removeprefix("; "))

    async def set_disk_aside(self, caller: Identity, run_id: int) -> Empty:
        async with self._lock_stopped_member(run_id):
            await self._set_data_aside()
        return Empty()

    async def read_disk(self, caller: Identity, request: messages.DiskPartRequest) -> messages.DiskPart | None:
        shared_path = self._shared_path if request.run_id == self.run_id else None
        async with contextlib.nullcontext() if shared_path else self._lock_stopped_member(request.run_id):
            path = shared_path or self._directory.etcd_path
            return await asyncio.to_thread(read_disk_part, path, request.file_index, request.offset_bytes)

    async def copy_disk(self, caller: Identity, request: messages.CopyRequest) -> Empty:
        """Replace this member's data by the source's, if this member's etcd can read that and finds it more recent."""
        name = request.source_name
        async with self._lock_stopped_member(request.run_id):
            try:
                await download_disk(self._build_disk_reader(name, request.source_run_id), self._directory.kept_path)
                await inspect_disk(self._directory, self._lock_descriptor)
            except UnavailableError as error:
                await asyncio.to_thread(self._directory.discard_kept_data)
                self._exit_message = f"; it cannot take over the data of {name}, whose etcd is newer: upgrade it"
                raise UnavailableError(f"{self._runtime.name}{self._exit_message} ({error})") from error
        return Empty()

    async def compact_member(self, caller: Identity, _: Empty) -> int:
        await compact_database(process := self.get_serving_process())
        return (await process.send_request(rpc.StatusRequest())).dbSizeInUse

    async def start_voter(self, caller: Identity, request: messages.StartRequest) -> Empty:
        """Start a cluster of this member alone. It serves once another member has become a voter."""
        async with self._lock_stopped_member(request.run_id, keeps_disk_open=True):
            process = await self._create_voter_process(is_empty=not request.position)
            try:
                position = await wait_for_position(process)
                if request.position and position != request.position:
                    raise ConflictError(f"the disk of {self._runtime.name} is at {position}, not {request.position}")
                await clear_space_alarms(process)
                start = messages.EpochStart(max(request.epoch, position.epoch + 1), secrets.randbits(63), position)
                starts = (*await read_epoch_starts(process), start)[-_MAX_EPOCH_START_COUNT:]
                puts = [
                    rpc.PutRequest(key=EPOCH_KEY, value=b"%d" % start.epoch),
                    rpc.PutRequest(key=EPOCH_HISTORY_KEY, value=encode_message(starts)),
                ]
                if not (request.position or request.awaits_restore or self._directory.read_state().awaits_restore):
                    puts.append(rpc.PutRequest(key=COMPLETE_KEY.encode()))
                if request.disagreement:
                    puts.append(rpc.PutRequest(key=ROLLBACK_KEY.encode(), value=request.disagreement.encode()))
                await process.send_request(rpc.TxnRequest(success=[rpc.RequestOp(request_put=put) for put in puts]))
                await self._correct_peer_url(process)
            except BaseException:
                await process.stop()
                raise
            self._process = process
            self._runtime.emit_event(events.VoterStarted())
        return Empty()

    async def start_learner(self, run_id: int, members: tuple[Member, ...], *, is_closed: bool) -> None:
        """Start with an empty disk. Every voter has committed this learner, so each holds every acknowledged write.

        That is false if the store `is_closed`, when this disk may be the current one that an operator has put back.
        """
        async with self._lock_stopped_member(run_id):
            names = {url: name for name, url in self._peer_urls.items()}
            urls = {names.get(item.peer_url, f"{item.member_id:x}"): item.peer_url for item in members}
            options = await asyncio.to_thread(build_peer_options, self._runtime, urls)
            keeps_data = len(list_voter_urls(members)) < 2
            has_served = self._directory.read_state().phase == "voter" and any(self._directory.etcd_path.glob("*"))
            if is_closed and has_served and not keeps_data:
                await self._set_data_aside()
            await asyncio.to_thread(self._directory.prepare_join, keeps_data=keeps_data)
            self._runtime.emit_event(events.MemberWiped())
            self._process = self._create_process(options | {"initial-cluster-state": "existing"})
            self._runtime.emit_event(events.LearnerStarted())

    async def admit_learner(self, caller: Identity, request: messages.AdmitRequest) -> messages.AdmitResponse:
        """Remove the caller's earlier member and any learner, and add the caller as a learner."""
        async with self._membership_lock:
            process = self._get_process(request.run_id)
            peer_url = request.peer_url
            self._check_current_host(caller.name, peer_url)
            await read_through_log(process, [])
            members = await process.list_members()
            voter_urls = list_voter_urls(members)
            named_members = (await process.send_request(rpc.MemberListRequest())).members
            caller_urls = {peer_url, *(item.peerURLs[0] for item in named_members if item.name == caller.name)}
            if any(
                item.name in self._peer_urls.keys() - {caller.name} and peer_url in item.peerURLs
                for item in named_members
            ):
                raise ConflictError(f"{caller.name} cannot join at {peer_url}, which another member uses")
            remaining_count = len(set(voter_urls) - caller_urls)
            if members != request.members or remaining_count < min(2, len(voter_urls)):
                raise ConflictError(f"{caller.name} cannot rejoin the configuration {members}")
            if len(voter_urls) < len(members) and time.monotonic() < self._admission_ends_at_s:
                raise ConflictError("another learner is joining")
            for member in members:
                if member.is_learner or member.peer_url in caller_urls:
                    await process.send_request(rpc.MemberRemoveRequest(ID=member.member_id))
                    self._runtime.emit_event(events.MemberRemoved())
            self.record_peer(caller)
            response = await process.send_request(rpc.MemberAddRequest(peerURLs=[peer_url], isLearner=True))
            self._admission_ends_at_s = time.monotonic() + _ADMISSION_PERIOD_S
            self._runtime.emit_event(events.LearnerAdded())
            return messages.AdmitResponse(response.member.ID, await process.list_members())

    def record_peer(self, peer: Identity) -> None:
        """A revoked key does not displace its successor."""
        if peer.name not in self._peers or not self._runtime.fleet.is_revoked(peer):
            self._peers[peer.name] = peer

    async def remove_revoked_member(self) -> None:
        """Remove another member whose key is revoked. If two voters would not remain, stop replicating to it."""
        async with self._membership_lock:
            names = {name for name, peer in self._peers.items() if self._runtime.fleet.is_revoked(peer)}
            if not (names := names - {self._runtime.name}):
                return
            run_id, process = self.run_id, self.get_serving_process()
            await read_through_log(process, [])
            members = (await process.send_request(rpc.MemberListRequest())).members
            for member in (item for item in members if item.name in names):
                if sum(not item.isLearner for item in members if item.ID != member.ID) >= 2:
                    await process.send_request(rpc.MemberRemoveRequest(ID=member.ID))
                    self._runtime.emit_event(events.MemberRemoved())
                    _logger.warning("the member %s is removed, because its key is revoked", member.name)
                    return
                now_s = time.monotonic()
                if now_s > self._revoked_voter_deadlines_s.setdefault(member.ID, now_s + _REVOKED_VOTER_TIMEOUT_S):
                    _logger.error("this member stops until %s, its only other voter, has a new key", member.name)
                    await self.stop_run(run_id)

    async def promote_learner(self, caller: Identity, request: messages.PromoteRequest) -> Empty:
        async with self._membership_lock:
            process = self._get_process(request.run_id)
            async with announce_promotion(process, request.member_id):
                await process.send_request(rpc.MemberPromoteRequest(ID=request.member_id))
                self._runtime.emit_event(events.LearnerPromoted())
        return Empty()

    async def record_voter(self, run_id: int) -> None:
        """Record that the run `run_id` serves, and discard the member's earlier data."""
        async with self._transition_lock:
            self._get_process(run_id)
            state = replace(
                self._directory.read_state(), phase="voter", awaits_restore=False, etcd_version=self.etcd_version
            )
            await asyncio.to_thread(self._directory.write_state, state)
            await asyncio.to_thread(self._directory.discard_kept_data)

    async def stop_run(self, run_id: int, *, sets_data_aside: bool = False) -> None:
        async with self._transition_lock:
            if run_id == self.run_id:
                await self.stop_process()
                if sets_data_aside:
                    await self._set_data_aside()

    async def stop_process(self) -> None:
        process, self._process = self._process, None
        self.run_id, self.learner_id, self._is_serving = secrets.randbits(63), None, False
        if process is not None:
            await process.stop()
        await self._close_disk()

    async def _open_own_disk(self) -> messages.DiskContent | None:
        """Return None unless the disk has served and etcd can read it. The inspection of a copy finds the cause."""
        directory = self._directory
        has_log = (directory.etcd_path / "member" / "wal").exists()
        if directory.read_state().phase != "voter" or directory.kept_path.exists() or not has_log:
            return None
        self._open_disk = OpenDisk(directory, self._lock_descriptor, await self._build_voter_options())
        with contextlib.suppress(UnavailableError):
            if content := await self._open_disk.read_content():
                return content
        await self._close_disk()
        return None

    async def _close_disk(self) -> None:
        open_disk = self._open_disk
        self._open_disk = None
        if open_disk:
            await open_disk.process.stop()

    async def _build_voter_options(self) -> Options:
        return await asyncio.to_thread(build_peer_options, self._runtime, {self._runtime.name: self.peer_url})

    async def _create_voter_process(self, *, is_empty: bool) -> EtcdProcess:
        open_disk = self._open_disk
        if open_disk and open_disk.has_started_from_snapshot and not is_empty:
            open_disk.accept_peers()
            self._open_disk = None
            self.run_id = secrets.randbits(63)
            return open_disk.process
        await self._close_disk()
        options = await self._build_voter_options()
        if is_empty:
            await asyncio.to_thread(self._directory.discard_etcd_data)
            options["initial-cluster-token"] = secrets.token_hex(8)
        else:
            options["force-new-cluster"] = "true"
            await self._create_snapshots(options)
        return self._create_process(options)

    async def _inspect_disk(self, *, is_writable: bool, has_ample_space: bool) -> messages.DiskContent | None:
        try:
            return await inspect_disk(self._directory, self._lock_descriptor, is_writable=is_writable)
        except (UnavailableError, OSError):
            for endpoint in () if has_ample_space else messages.get_member_endpoints(self._runtime):
                if endpoint.name != self._runtime.name:
                    try:
                        return await select_recent_data(self._directory, partial(self._request_inspection, endpoint))
                    except DpsplitError as error:
                        _logger.warning("%s cannot inspect this member's disk: %s", endpoint.name, error)
            raise

    async def _request_inspection(self, endpoint: StoreEndpoint, path: Path) -> messages.DiskContent | None:
        self._shared_path = path
        try:
            return await self._runtime.client.call_method(
                endpoint,
                messages.INSPECT_CALLER_DISK,
                self.run_id,
                timeout_s=START_TIMEOUT_S + compute_read_timeout_s(path),
            )
        finally:
            self._shared_path = None

    def _build_disk_reader(self, name: str, run_id: int) -> Callable[[int, int], Awaitable[messages.DiskPart | None]]:
        endpoint = next(item for item in messages.get_member_endpoints(self._runtime) if item.name == name)
        return lambda file_index, offset_bytes: self._runtime.client.call_method(
            endpoint,
            messages.READ_DISK,
            messages.DiskPartRequest(run_id, file_index, offset_bytes),
            timeout_s=_DISK_PART_TIMEOUT_S,
        )

    def _check_current_host(self, name: str, peer_url: str) -> None:
        """The earlier host of a moved member must not replace its successor, unless this member has returned too."""
        statement, host = self._runtime.fleet.statement, urlsplit(peer_url).hostname
        is_retired, is_published = (
            any((server.role, server.name, server.host.lower()) == (Role.STORE, name, host) for server in servers)
            for servers in (statement.retired_servers, statement.servers)
        )
        if is_retired and not is_published and name not in self._runtime.fleet.returned_members:
            raise ConflictError(f"the fleet statement has moved {name} away from {host}")

    async def _set_data_aside(self) -> None:
        path = await asyncio.to_thread(self._directory.set_etcd_data_aside)
        _logger.warning("this member's data may not be that of the other two, and is kept in %s", path)

    async def _try_write_state(self, state: MemberState) -> bool:
        try:
            await asyncio.to_thread(self._directory.write_state, state)
        except OSError as error:
            self._exit_message = f"; cannot write to the disk of {self._directory.path}: {error.strerror}"
            return False
        return True

    def _create_process(self, options: Options) -> EtcdProcess:
        self.run_id = secrets.randbits(63)
        return EtcdProcess(self._directory.etcd_path, self._lock_descriptor, options)

    async def _create_snapshots(self, options: Options) -> None:
        """Make learners copy this database: etcd sends no log entry before the snapshot from which it has started.

        A killed etcd may have applied a write whose commit its log lacks. `--force-new-cluster` drops that entry from
        the log only, so a learner that replayed the whole log would number every later revision differently.
        """
        if has_snapshots(self._directory):
            return
        process = EtcdProcess(self._directory.etcd_path, self._lock_descriptor, options | {"snapshot-count": 1})
        try:
            await wait_for_position(process)
            while not has_snapshots(self._directory):
                await read_through_log(process, [])
        finally:
            await process.stop()

    async def _correct_peer_url(self, process: EtcdProcess) -> None:
        """The only voter has another URL if its host changed, its data is a copy, or its log lacks its admission."""
        peer_url = self.peer_url
        for member in sorted(await process.list_members(), key=lambda member: not member.is_learner):
            if member.is_learner and member.peer_url == peer_url:  # etcd keeps the learners of a copied snapshot
                await process.send_request(rpc.MemberRemoveRequest(ID=member.member_id))
            elif not member.is_learner and member.peer_url != peer_url:
                await process.send_request(rpc.MemberUpdateRequest(ID=member.member_id, peerURLs=[peer_url]))

    def _get_process(self, run_id: int) -> EtcdProcess:
        if self._process is None or run_id != self.run_id:
            raise ConflictError(f"the etcd member {self._runtime.name} was stopped since the request was made")
        return self._process

    @contextlib.asynccontextmanager
    async def _lock_stopped_member(self, run_id: int, *, keeps_disk_open: bool = False) -> AsyncIterator[None]:
        async with self._transition_lock:
            if self._process is not None or run_id != self.run_id:
                raise ConflictError(f"the etcd member {self._runtime.name} changed state since the request was made")
            if not keeps_disk_open:
                await self._close_disk()
            yield
