"""A device's calls to the accountants: it opens an incarnation, reserves budget, and renews its lease."""

import asyncio
import contextlib
import logging
import random
import secrets
import time
import zlib
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from dpsplit.common.errors import DpsplitError, PermissionDeniedError, UnavailableError
from dpsplit.common.files import read_small_file, write_file_atomically
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.device import transitions
from dpsplit.device.budget import Budget
from dpsplit.device.camera_reports import build_camera_settings
from dpsplit.device.frames import Camera
from dpsplit.device.problem_log import ProblemLog
from dpsplit.protocol import budget_messages
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.method import Method, RequestT, ResponseT
from dpsplit.protocol.signatures import Signed, verify_statement
from dpsplit.transport.credentials import describe_expiry
from dpsplit.transport.rpc_client import DEFAULT_TIMEOUT_S, ReplicaClient, generate_backoff_delays
from dpsplit.transport.runtime import Runtime

GRANT_FILE_NAME = "grant-1.msgpack"  # the number is the format's version
_FRAME_LIMIT_FILE_NAME = "frame-limit-1-{}.txt"
_MAX_RETRY_DELAY_S = 30.0
_LEASE_RETRY_DELAY_S = 5.0
_CLOSE_TIMEOUT_S = 1.0
# A timeout closes the connection, and a fleet needs minutes to reconnect. A device with slack therefore waits longer.
_TIMEOUT_SLACK_FRACTION, _MAX_TIMEOUT_S = 0.25, 10.0
_MAX_RENEWAL_ADVANCE_FRACTION = 0.8

_logger = logging.getLogger(__name__)


def delete_oldest_frame_limits(directory: Path) -> None:
    """Leave room for one more within `MAX_SOURCE_COUNT`. An account holds no more, so older ones are another's."""
    paths = sorted(directory.glob(_FRAME_LIMIT_FILE_NAME.format("*")), key=lambda path: -path.stat().st_mtime_ns)
    for path in paths[budget_messages.MAX_SOURCE_COUNT - 1 :]:
        path.unlink()


class AccountLink:
    def __init__(
        self,
        runtime: Runtime,
        camera: Camera,
        budget: Budget,
        *,
        handle_input: Callable[[transitions.Input], None],
        on_revocation: Callable[[], None],
    ) -> None:
        self._runtime = runtime
        self._settings = build_camera_settings(camera, runtime.configuration.privacy)
        self._budget = budget
        if camera.source_digest is None:
            budget.advance_renewals(_MAX_RENEWAL_ADVANCE_FRACTION * zlib.crc32(runtime.name.encode()) / 2**32)
        self._handle_input = handle_input
        self._on_revocation = on_revocation
        self._accountants = ReplicaClient(runtime.client, runtime.configuration.accountants)
        self._problems = ProblemLog(_logger)
        self._source_id, self._file_id = (
            digest and runtime.credentials.compute_keyed_digest(digest)
            for digest in (camera.source_digest, camera.file_digest)
        )
        self._grant_path = runtime.data_directory / GRANT_FILE_NAME
        self._held_grant: Signed | None = None  # shows an accountant that its store was rolled back
        with contextlib.suppress(OSError, ValueError, DpsplitError):
            self._held_grant = decode_message(read_small_file(self._grant_path), Signed)
        # With this record, an accountant's false frame limit cannot make a file's frames leave twice.
        self._frame_limit_path = runtime.data_directory / _FRAME_LIMIT_FILE_NAME.format((self._source_id or b"").hex())
        self._frame_limit = 0
        with contextlib.suppress(OSError, ValueError):
            self._frame_limit = int(read_small_file(self._frame_limit_path))
        self._is_low = asyncio.Event()
        self._incarnation = 0
        self.has_grant = asyncio.Event()

    def request_reservation(self) -> None:
        self._is_low.set()

    async def open_incarnation(self, held_version: Signed | None) -> int:
        """Fence every earlier run, and return the latest committed version.

        A second call raises FencedError if another process has opened a run since the first.
        """
        credentials = self._runtime.credentials
        self.has_grant.clear()
        request = budget_messages.OpenIncarnationRequest(
            self._incarnation,
            secrets.token_bytes(32),
            source_id=self._source_id,
            is_reopening=self._incarnation > 0,
            file_id=self._file_id,
            settings=self._settings,
            certificate_expires_at_s=credentials.expires_at_s,
            board_id=credentials.compute_board_id(),
            held_grant=self._held_grant,
            held_version=held_version,
        )
        while True:
            response, _ = await self._call_accountants(budget_messages.OPEN_INCARNATION, request)
            if response.is_opened:
                self._incarnation = response.incarnation
                first_frame_index = max(response.frame_limit, self._frame_limit)
                self._handle_input(transitions.IncarnationOpened(response.incarnation, first_frame_index))
                return response.latest_version
            if response.is_leased:
                self._problems.log_problem("another board uses this device's key; results are local until it stops")
                await asyncio.sleep(_LEASE_RETRY_DELAY_S)
            request = replace(request, expected_incarnation=response.incarnation)

    async def close_incarnation(self) -> None:
        """End the lease, so that a rebooted or another board can start at once. The run must release nothing more."""
        if self._incarnation:
            request = budget_messages.CloseIncarnationRequest(self._incarnation)
            with contextlib.suppress(DpsplitError):
                call = self._accountants.call_method(budget_messages.CLOSE_INCARNATION, request)
                await wait_with_timeout(call, _CLOSE_TIMEOUT_S)

    async def maintain_reservation(self) -> None:
        """Reserve until cancelled. Raise FencedError if a later run exists, and PermissionDeniedError if revoked."""
        budget, delays_s = self._budget, generate_backoff_delays(max_delay_s=_MAX_RETRY_DELAY_S)
        while True:
            request = replace(budget.build_request(self._source_id), held_grant=self._held_grant)
            await self._reserve_budget(request)
            renewal_at_s = time.monotonic() + budget_messages.LEASE_RENEWAL_S * random.uniform(0.75, 1)
            if budget.granted_total >= request.cumulative_total:
                delays_s = generate_backoff_delays(max_delay_s=_MAX_RETRY_DELAY_S)
            elif not budget.needs_frame_limit:
                # The budget is spent or offloading is stopped. Only an operator changes either, so poll slowly.
                delay_s = next(delays_s) if budget.unreserved_budget else _MAX_RETRY_DELAY_S
                await asyncio.sleep(min(delay_s, 1) if self._source_id else delay_s)
            if not budget.needs_reservation:
                self._is_low.clear()
                await wait_with_timeout(self._is_low.wait(), renewal_at_s - time.monotonic())

    async def _reserve_budget(self, request: budget_messages.ReserveBudgetRequest) -> None:
        credentials = self._runtime.credentials
        response, sent_at_s = await self._call_accountants(budget_messages.RESERVE_BUDGET, request)
        grant = verify_statement(response.grant, budget_messages.Grant, credentials.trust)
        if (grant.device_id, grant.incarnation) != (self._runtime.name, request.incarnation):
            raise PermissionDeniedError(f"the accountant returned another run's grant: {grant}")
        if request.frame_limit > self._frame_limit:
            await self._save_frame_limit(request.frame_limit)
        lease_ends_at_s = sent_at_s + budget_messages.LEASE_S
        self._handle_input(transitions.GrantReceived(request, response, grant.cumulative_total, lease_ends_at_s))
        self.has_grant.set()
        if response.is_closed:
            self._problems.log_problem(
                f"results are local until an operator runs `dpsplit budget open {self._runtime.name}`"
            )
        if not credentials.revoked_key_digests.issuperset(response.revoked_key_digests):
            credentials.revoked_key_digests.update(response.revoked_key_digests)
            self._on_revocation()
        if response.grant != self._held_grant:
            self._held_grant = response.grant
            try:
                await asyncio.to_thread(write_file_atomically, self._grant_path, encode_message(response.grant))
            except OSError as error:
                self._problems.log_problem(f"the grant is not saved, and offloading continues: {error}")

    async def _save_frame_limit(self, frame_limit: int) -> None:
        is_new_source, self._frame_limit = not self._frame_limit, frame_limit
        try:
            if is_new_source:
                await asyncio.to_thread(delete_oldest_frame_limits, self._runtime.data_directory)
            await asyncio.to_thread(write_file_atomically, self._frame_limit_path, b"%d" % frame_limit)
        except OSError as error:
            self._problems.log_problem(f"the frame limit is not saved, and offloading continues: {error}")

    async def _call_accountants(
        self, method: Method[RequestT, ResponseT], request: RequestT
    ) -> tuple[ResponseT, float]:
        """Repeat the request until it is answered. Return the response, and the start time of its attempt."""
        delays_s = generate_backoff_delays()
        while True:
            if warning := describe_expiry(self._runtime.credentials.expires_at_s, self._runtime.get_wall_time_s()):
                self._problems.log_problem(f"{self._runtime.credentials.certificate_path}: {warning}")
            sent_at_s = time.monotonic()
            timeout_s = _TIMEOUT_SLACK_FRACTION * self._budget.compute_slack_s(sent_at_s)
            timeout_s = min(max(timeout_s, DEFAULT_TIMEOUT_S), _MAX_TIMEOUT_S)
            try:
                return await self._accountants.call_method(method, request, timeout_s=timeout_s), sent_at_s
            except UnavailableError as error:
                self._problems.log_problem(f"no accountant serves this device: {error}")
            await asyncio.sleep(next(delays_s))
