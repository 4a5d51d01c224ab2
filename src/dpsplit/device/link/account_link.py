"""A device's calls to the accountants: it opens an incarnation, reserves budget, and renews its lease."""

import asyncio
import contextlib
import logging
import math
import random
import secrets
import time
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from dpsplit.common.errors import DpsplitError, PermissionDeniedError, UnavailableError
from dpsplit.common.files import read_small_file, write_file_atomically
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.configuration.privacy import PrivacySettings
from dpsplit.device import transitions
from dpsplit.device.frames import Camera
from dpsplit.device.link.board import BoardRecord, HardwareLock, get_suspended_s, read_board_record
from dpsplit.device.link.budget import Budget, compute_grant_s
from dpsplit.device.problem_log import ProblemLog
from dpsplit.device.spend_record import SpendRecord
from dpsplit.privacy.profiles import PROFILE_EPSILONS
from dpsplit.protocol import budget_messages
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.method import Method, RequestT, ResponseT
from dpsplit.protocol.signatures import Signed, verify_statement
from dpsplit.transport.credentials import describe_expiry
from dpsplit.transport.datagram_client import CallDeferredError
from dpsplit.transport.rpc_client import generate_backoff_delays
from dpsplit.transport.runtime import Runtime

GRANT_FILE_NAME = "grant-1.msgpack"  # the number is the format's version
_FRAME_LIMIT_FILE_NAME = "frame-limit-1-{}.txt"
_MAX_RETRY_DELAY_S = 30.0
_LEASE_RETRY_DELAY_S = 5.0
_LOST_LEASE_S = budget_messages.MAX_GRANT_S + 5.0  # with a margin for the rates of the clocks
# A restore skips at least 60 version numbers. Every device then opens a new run, so their calls are spread.
_MIN_RESTORE_VERSION_GAP, _RESTORE_RENEWAL_SPREAD_S = 30, 60.0
_RETURN_RETRY_SPREAD_S = 20.0
_CLOSE_TIMEOUT_S = 1.0
_WRITE_TIMEOUT_S = 3.0
# A fleet that starts together spreads its first renewals from 7 to 20 s. The later ones inherit that spread.
_MAX_RENEWAL_ADVANCE_S = 13.0
_MAX_RENEWAL_INTERVAL_S, _RENEWAL_LEASE_FRACTION = 300.0, 0.4
_SUSPENSION_POLL_INTERVAL_S = 5.0
_UNSENT_POLL_INTERVAL_S = 0.02
_RESUME_POLL_INTERVAL_S = 1.0
# Once every accountant has failed, a device waits for this share of the time that its grant still lasts.
_RETRY_SLACK_FRACTION = 1 / 3
_MAX_BACKOFF_DELAY_S = 4.0
# A move to the next accountant costs a request for its key. Without moves, a slow one would keep its whole share.
_DEFERRAL_MOVE_PROBABILITY = 0.25
_MIN_DEFERRAL_LIMIT_S = 1.0
# A device does not know its fleet's size, but edges grow with it. So the attempts of all stay below 30,000 a second.
_MAX_BACKOFF_DELAY_S_PER_EDGE = 0.1

_logger = logging.getLogger(__name__)


def delete_oldest_frame_limits(directory: Path) -> None:
    """Leave room for one more within `MAX_SOURCE_COUNT`. An account holds no more, so older ones are another's."""
    paths = sorted(directory.glob(_FRAME_LIMIT_FILE_NAME.format("*")), key=lambda path: -path.stat().st_mtime_ns)
    for path in paths[budget_messages.MAX_SOURCE_COUNT - 1 :]:
        path.unlink()


class _SavedGrant(Signed, frozen=True):
    """The content of the grant's file. Only a board without a serial number records itself."""

    board: BoardRecord | None = None


class _Reservation(NamedTuple):
    request: budget_messages.ReserveBudgetRequest
    response: budget_messages.ReserveBudgetResponse
    sent_at_s: float  # the boot time at which the answered attempt started


class AccountLink:
    def __init__(
        self,
        runtime: Runtime,
        camera: Camera,
        budget: Budget,
        *,
        handle_input: Callable[[transitions.Input], None],
        on_stricter_settings: Callable[[PrivacySettings], None],
        is_stopped: Callable[[], bool] = lambda: False,
    ) -> None:
        """`is_stopped` returns whether the device's edge answers that offloading is stopped or paused."""
        self._is_stopped = is_stopped
        self._runtime = runtime
        self._camera, self._privacy = camera, runtime.configuration.privacy
        self._on_stricter_settings = on_stricter_settings
        self._write_task: asyncio.Task[None] | None = None
        self._budget = budget
        budget.renewal_advance_s = _MAX_RENEWAL_ADVANCE_S * zlib.crc32(runtime.name.encode()) / 2**32
        budget.get_suspended_s = get_suspended_s
        self._hardware_lock = HardwareLock(runtime.credentials)
        self._started_at_s = time.monotonic()
        self._handle_input = handle_input
        self._accountant_index = random.randrange(2**16)
        self._problems = ProblemLog(_logger)
        self._source_id, self._file_id, self._rgb_source_id = (
            digest and runtime.credentials.compute_keyed_digest(digest)
            for digest in (camera.source_digest, camera.file_digest, camera.rgb_digest)
        )
        self._grant_path = runtime.data_directory / GRANT_FILE_NAME
        self._stored_grant: Signed | None = None  # shows an accountant that its store was rolled back
        self._stored_incarnation = 0  # probably the account's, which saves a call
        self._has_rebooted = False
        with contextlib.suppress(OSError, ValueError, DpsplitError):
            saved = decode_message(read_small_file(self._grant_path), _SavedGrant)
            self._stored_incarnation = decode_message(saved.body, budget_messages.Grant).incarnation
            self._stored_grant = Signed(saved.body, saved.signature)
            if saved.board:
                self._has_rebooted = saved.board.is_earlier_boot(self._read_board_record())
        # With this record, an accountant's false frame limit cannot make a file's frames leave twice.
        self._frame_limit_path, rgb_limit_path = (
            runtime.data_directory / _FRAME_LIMIT_FILE_NAME.format((source_id or b"").hex())
            for source_id in (self._source_id, self._rgb_source_id)
        )
        self._frame_limit = 0
        for path in (self._frame_limit_path, rgb_limit_path):
            with contextlib.suppress(OSError, ValueError):
                self._frame_limit = max(self._frame_limit, int(read_small_file(path)))
        self._spend_record = SpendRecord(runtime, "feature")
        self._is_low = asyncio.Event()
        self._has_link_returned = asyncio.Event()
        self._incarnation = 0
        self._first_reservation: _Reservation | None = None  # of the open incarnation, until it is applied
        self._announced_version = 0
        self._restore_renewal: asyncio.TimerHandle | None = None
        self.has_grant = asyncio.Event()

    def request_reservation(self) -> None:
        self._is_low.set()

    def observe_link_return(self) -> None:
        """Retry a failed call soon, so that the grant also covers the next dead zone."""
        asyncio.get_running_loop().call_later(random.uniform(0, _RETURN_RETRY_SPREAD_S), self._has_link_returned.set)

    def observe_version(self, version: int) -> None:
        """Renew early if an edge's `version` suggests a restore, which can have lost this run's lease."""
        if self._announced_version and version >= self._announced_version + _MIN_RESTORE_VERSION_GAP:
            if self._restore_renewal:
                self._restore_renewal.cancel()
            delay_s = random.uniform(0, _RESTORE_RENEWAL_SPREAD_S)
            self._restore_renewal = asyncio.get_running_loop().call_later(delay_s, self.request_reservation)
        self._announced_version = version or self._announced_version

    async def open_incarnation(self, stored_version: Signed | None) -> int:
        """Fence every earlier run, and return the latest committed version.

        A second call raises FencedError if another process has opened a run since the first.
        """
        credentials = self._runtime.credentials
        self.has_grant.clear()
        request = budget_messages.OpenIncarnationRequest(
            self._incarnation or self._stored_incarnation,
            secrets.token_bytes(32),
            source_id=self._source_id,
            is_reopening=self._incarnation > 0,
            file_id=self._file_id,
            settings=self._camera.build_settings(self._privacy),
            certificate_expires_at_s=credentials.expires_at_s,
            credential_number=credentials.trust.number,
            board_id=credentials.compute_board_id(),
            hardware_id=self._hardware_lock.hardware_id,
            stored_grant=self._stored_grant,
            stored_version=stored_version,
            rgb_source_id=self._rgb_source_id,
            has_rebooted=self._has_rebooted and not self._incarnation,
        )
        # A restore can forget the lease that this board waits for. That lease then ends within `MAX_GRANT_S`.
        leased_restore_version: int | None = None
        lost_lease_ends_at_s, restored_incarnation = math.inf, -1

        def verify_response(response: budget_messages.OpenIncarnationResponse) -> None:
            if response.reservation:
                self._verify_grant(response.reservation, request.expected_incarnation + 1)

        def build_request() -> budget_messages.OpenIncarnationRequest:
            """The first grant grows with the wait for it, so an overloaded accountant gets fewer renewals."""
            nonlocal request
            request = replace(request, reservation=self._build_first_reservation(request.expected_incarnation + 1))
            return request

        while True:
            response, sent_at_s = await self._call_accountants(
                budget_messages.OPEN_INCARNATION, build_request, verify_response
            )
            if response.is_opened:
                self._first_reservation = None
                if request.reservation and response.reservation:
                    self._first_reservation = _Reservation(request.reservation, response.reservation, sent_at_s)
                self._incarnation = response.incarnation
                first_frame_index = max(response.frame_limit, self._frame_limit)
                self._handle_input(transitions.IncarnationOpened(response.incarnation, first_frame_index))
                return response.latest_version
            if (
                PROFILE_EPSILONS.get(response.required_profile or "", math.inf)
                < PROFILE_EPSILONS[self._privacy.profile]
            ):
                _logger.info("using the profile %s, with which this device is enrolled", response.required_profile)
                self._privacy = self._privacy.model_copy(update={"profile": response.required_profile})
                self._on_stricter_settings(self._privacy)
                request = replace(request, settings=self._camera.build_settings(self._privacy))
            if leased_restore_version not in (None, response.restore_version):
                leased_restore_version, restored_incarnation = response.restore_version, response.incarnation
                lost_lease_ends_at_s = time.monotonic() + _LOST_LEASE_S
            if response.is_leased and response.incarnation != restored_incarnation:  # a backup's lease may be shorter
                leased_restore_version, lost_lease_ends_at_s = response.restore_version, math.inf
            is_lease_unknown = time.monotonic() < lost_lease_ends_at_s < math.inf
            if response.is_leased or is_lease_unknown:
                self._problems.log_problem("another board uses this device's key; results are local until it stops")
                await asyncio.sleep(_LEASE_RETRY_DELAY_S * random.uniform(0.5, 1))
            if not is_lease_unknown:  # a request for an incarnation from before the restore opens nothing
                request = replace(request, expected_incarnation=response.incarnation)

    def _build_first_reservation(self, incarnation: int) -> budget_messages.ReserveBudgetRequest | None:
        """That of a recorded source depends on the frame limit in the response."""
        if self._source_id:
            return None
        self._budget.forfeit_grant()  # no incarnation is open, and the new one counts its frames from 0
        return replace(
            self._budget.build_request(None),
            incarnation=incarnation,
            lease_s=self._compute_lease_s(),
            known_spend=self._spend_record.spend,
        )

    async def close_incarnation(self) -> None:
        """End the lease, so that a rebooted or another board can start at once. The run must release nothing more."""
        if self._incarnation:
            request = budget_messages.CloseIncarnationRequest(self._incarnation)
            with contextlib.suppress(DpsplitError):
                call = self._call_accountants(budget_messages.CLOSE_INCARNATION, lambda: request)
                await wait_with_timeout(call, _CLOSE_TIMEOUT_S)

    async def maintain_reservation(self) -> None:
        """Reserve until cancelled. Raise FencedError if a later run exists, and PermissionDeniedError if revoked."""
        budget, delays_s = self._budget, generate_backoff_delays(max_delay_s=_MAX_RETRY_DELAY_S)
        while True:
            while not budget.can_renew:  # noqa: ASYNC110 (the state machine has no events to wait for)
                await asyncio.sleep(_UNSENT_POLL_INTERVAL_S)
            if not self._first_reservation:
                budget.renewal_advance_s = 0
            reservation = self._first_reservation or await self._reserve_budget()
            self._first_reservation = None
            await self._apply_reservation(reservation)
            request = reservation.request
            lease_s = request.lease_s
            interval_s = min(_MAX_RENEWAL_INTERVAL_S, _RENEWAL_LEASE_FRACTION * lease_s) * random.uniform(0.75, 1)
            if budget.granted_total >= request.cumulative_total:
                delays_s = generate_backoff_delays(max_delay_s=_MAX_RETRY_DELAY_S)
            elif not budget.needs_frame_limit:
                # The budget is spent or offloading is stopped. Only an operator changes either, so poll slowly.
                delay_s = next(delays_s) if budget.unreserved_budget else _MAX_RETRY_DELAY_S
                delay_s = min(delay_s, 1) if self._source_id else delay_s * random.uniform(0.75, 1)
                if await wait_with_timeout(self._wait_for_resume(), delay_s):
                    delays_s = generate_backoff_delays(max_delay_s=_MAX_RETRY_DELAY_S)
            if not budget.needs_reservation:
                self._is_low.clear()
                await self._wait_for_renewal(min_lease_s=lease_s - interval_s)

    async def _wait_for_resume(self) -> None:
        """Return once the edge has ended a stop. A run that has started during it has no grant to spend."""
        for is_stopped in (False, True):
            while self._is_stopped() == is_stopped:  # noqa: ASYNC110 (the state machine has no events to wait for)
                await asyncio.sleep(_RESUME_POLL_INTERVAL_S)

    def _compute_lease_s(self) -> int:
        """A young run has a short lease, so that a crash loop delays another board no longer than that."""
        age_s = self._budget.initial_age_s + time.monotonic() - self._started_at_s
        return max(budget_messages.MIN_LEASE_S, int(compute_grant_s(age_s)))

    async def _wait_for_renewal(self, *, min_lease_s: float) -> None:
        while not self._is_low.is_set():
            if (delay_s := self._budget.lease_ends_at_s - min_lease_s - time.monotonic()) <= 0:
                return
            await wait_with_timeout(self._is_low.wait(), min(delay_s, _SUSPENSION_POLL_INTERVAL_S))

    def _verify_grant(self, response: budget_messages.ReserveBudgetResponse, incarnation: int) -> None:
        grant = verify_statement(response.grant, budget_messages.Grant, self._runtime.credentials.trust)
        if (grant.device_id, grant.incarnation) != (self._runtime.name, incarnation):
            raise PermissionDeniedError(f"the accountant returned another run's grant: {grant}")

    async def _reserve_budget(self) -> _Reservation:
        request = replace(
            self._budget.build_request(self._source_id),
            stored_grant=self._stored_grant,
            lease_s=self._compute_lease_s(),
            known_spend=self._spend_record.spend,
        )
        extended_request = replace(request, frame_limit=self._camera.extend_frame_limit(request.frame_limit))
        response, sent_at_s = await self._call_accountants(
            budget_messages.RESERVE_BUDGET,
            lambda: extended_request,
            lambda response: self._verify_grant(response, request.incarnation),
        )
        return _Reservation(request, response, sent_at_s)

    async def _apply_reservation(self, reservation: _Reservation) -> None:
        request, response, sent_at_s = reservation
        frame_limit = self._camera.extend_frame_limit(request.frame_limit)
        self._spend_record.observe_spend(response.feature_spend)
        grant = decode_message(response.grant.body, budget_messages.Grant)
        if frame_limit > self._frame_limit and request.can_release(grant.cumulative_total):
            await self._save_frame_limit(frame_limit)
        lease_ends_at_s = sent_at_s + request.lease_s
        self._runtime.fleet.report_approval_serial(response.min_approval_serial)
        self._runtime.fleet.reported_home_edge_key = response.home_edge_key
        self._handle_input(transitions.GrantReceived(request, response, grant.cumulative_total, lease_ends_at_s))
        self.has_grant.set()
        if response.is_closed:
            self._problems.log_problem(
                f"results are local until an operator runs `dpsplit budget open {self._runtime.name}`"
            )
        self._runtime.fleet.report_number(grant.statement_number)
        if response.grant != self._stored_grant:
            self._stored_grant = response.grant
            await self._save_state("grant", self._write_grant)

    def _write_grant(self) -> None:
        self._spend_record.save_spend()
        grant = self._stored_grant
        assert grant is not None
        board = None if self._hardware_lock.hardware_id else self._read_board_record()
        write_file_atomically(self._grant_path, encode_message(_SavedGrant(grant.body, grant.signature, board)))

    def _read_board_record(self) -> BoardRecord:
        return read_board_record(self._runtime.credentials, self._runtime.data_directory)

    async def _save_frame_limit(self, frame_limit: int) -> None:
        def write_limit() -> None:
            if is_new_source:
                delete_oldest_frame_limits(self._runtime.data_directory)
            write_file_atomically(self._frame_limit_path, b"%d" % frame_limit)

        is_new_source, self._frame_limit = not self._frame_limit, frame_limit
        await self._save_state("frame limit", write_limit)

    async def _save_state(self, name: str, write_file: Callable[[], None]) -> None:
        """No guarantee depends on this disk, so a renewal does not wait for a write that fails or stalls."""

        async def run_write() -> None:
            try:
                await asyncio.to_thread(write_file)
            except OSError as error:
                self._problems.log_problem(f"the {name} is not saved, and offloading continues: {error}")

        if self._write_task is None or self._write_task.done():
            self._write_task = asyncio.create_task(run_write())
            await asyncio.wait([self._write_task], timeout=_WRITE_TIMEOUT_S)
        if not self._write_task.done():
            self._problems.log_problem(f"the {name} is not saved, and offloading continues: the disk has stalled")

    async def _call_accountants(
        self,
        method: Method[RequestT, ResponseT],
        build_request: Callable[[], RequestT],
        verify_response: Callable[[ResponseT], None] | None = None,
    ) -> tuple[ResponseT, float]:
        """Repeat the request until it is answered. Return the response, and the boot time at which its attempt started.

        Each attempt goes to one accountant, and the one after a failure to another. A denial is raised only when every
        accountant has denied the request, so that no single one can end this run.
        """
        runtime = self._runtime
        fleet_delay_s = _MAX_BACKOFF_DELAY_S_PER_EDGE * len(runtime.fleet.get_endpoints(Role.EDGE))
        delays_s = generate_backoff_delays(max_delay_s=max(_MAX_BACKOFF_DELAY_S, fleet_delay_s))
        failure_count, denying_names = 0, set()
        while True:
            if warning := describe_expiry(runtime.credentials.expires_at_s, runtime.get_wall_time_s()):
                self._problems.log_problem(f"{runtime.credentials.certificate_path}: {warning}")
            endpoints = runtime.fleet.get_endpoints(Role.ACCOUNTANT)
            sent_at_s = time.clock_gettime(time.CLOCK_BOOTTIME)
            endpoint = endpoints[self._accountant_index % len(endpoints)]
            try:
                response = await runtime.client.call_method(endpoint, method, build_request())
                if verify_response:
                    verify_response(response)
                return response, sent_at_s
            except CallDeferredError as error:
                self._problems.log_problem(f"retrying: {error}")
                delay_s = self._limit_deferral_s(error.delay_s)
                if random.random() >= _DEFERRAL_MOVE_PROBABILITY:
                    await asyncio.sleep(delay_s)
                    continue
            except (UnavailableError, PermissionDeniedError) as error:
                if isinstance(error, PermissionDeniedError):
                    denying_names.add(endpoint.name)
                    if all(item.name in denying_names for item in endpoints):
                        raise
                self._problems.log_problem(f"retrying: {error}")
                delay_s = next(delays_s)
            self._accountant_index += 1
            failure_count += 1
            if failure_count >= len(endpoints):
                slack_s = self._budget.compute_slack_s(time.monotonic())
                delay_s = max(delay_s, _RETRY_SLACK_FRACTION * slack_s * random.uniform(0.5, 1))
            self._has_link_returned.clear()
            await wait_with_timeout(self._has_link_returned.wait(), delay_s)

    def _limit_deferral_s(self, delay_s: float) -> float:
        """No accountant can defer a renewal until the grant has ended."""
        slack_s = self._budget.compute_slack_s(time.monotonic())
        return min(delay_s, max(_MIN_DEFERRAL_LIMIT_S, _RETRY_SLACK_FRACTION * slack_s)) if slack_s else delay_s
