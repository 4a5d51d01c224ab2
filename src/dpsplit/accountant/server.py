"""The accountant: a stateless shell that applies ledger transitions to the store by compare-and-swap.

Every reply derives from an account that was read linearizably, or committed, while the request was in progress.
Replicas therefore need no coordination, and a restart loses nothing.
"""

import asyncio
import contextlib
import gc
import time
from collections.abc import Awaitable, Callable
from typing import Literal, TypeVar

from cryptography import x509

from dpsplit.accountant import ledger, records
from dpsplit.accountant.fleet_reader import FleetReader
from dpsplit.accountant.lease_clock import LeaseClock
from dpsplit.accountant.ledger import Account
from dpsplit.common.errors import (
    BudgetExhaustedError,
    DpsplitError,
    InvalidInputError,
    PermissionDeniedError,
    UnavailableError,
)
from dpsplit.common.events import Event, Ready
from dpsplit.common.tasks import run_concurrently
from dpsplit.privacy.accounting import compute_update_cost
from dpsplit.protocol import budget_messages, messages
from dpsplit.protocol.account_messages import GET_FLEET_SUMMARY, LIST_DEVICES
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.datagrams import NO_EDGE_KEY, compute_edge_key
from dpsplit.protocol.edge_messages import ANNOUNCE_EDGE, LIST_EDGES
from dpsplit.protocol.fleet_statement import CERTIFICATE_ERRORS, is_certified
from dpsplit.protocol.identity import Identity, read_identity
from dpsplit.protocol.signatures import Signed, Signer, StatementT, verify_statement
from dpsplit.store.batching import Batcher
from dpsplit.store.client import connect_store
from dpsplit.store.interface import ABSENT_REVISION, Store, Transaction
from dpsplit.store.records import encode_record
from dpsplit.store.rollback import describe_rollback
from dpsplit.transport.edge_list import EdgeList
from dpsplit.transport.retry_schedule import RetrySchedule
from dpsplit.transport.rpc_server import Handlers, serve_methods
from dpsplit.transport.runtime import Runtime

_MAX_COMMIT_ATTEMPT_COUNT = 16
# The default of 700 takes 6% of the CPU in a fleet's start, and 100,000 keeps 16 MiB of garbage.
_GC_THRESHOLD_OBJECT_COUNT = 10_000
_POLL_INTERVAL_S = 1.0
# A store call costs more than a renewal. Without this limit, each renewal would be a batch of its own.
_MIN_STORE_BATCH_INTERVAL_S = 0.025

_RequestT = TypeVar("_RequestT")
_ValueT = TypeVar("_ValueT")


class ChargeCommitted(Event, frozen=True):
    device_id: str
    kind: Literal["feature", "training"]


async def run_accountant(runtime: Runtime) -> None:
    gc.set_threshold(_GC_THRESHOLD_OBJECT_COUNT)
    async with connect_store(runtime, min_batch_interval_s=_MIN_STORE_BATCH_INTERVAL_S) as store:
        accountant = _Accountant(runtime, store)
        edge_list = EdgeList()
        retry_schedule = RetrySchedule()
        fleet_reader = FleetReader(runtime, store, retry_schedule)
        handlers: Handlers = {
            ANNOUNCE_EDGE: edge_list.announce_edge,
            LIST_EDGES: edge_list.list_edges,
            budget_messages.OPEN_INCARNATION: _make_retryable(accountant.open_incarnation),
            budget_messages.CLOSE_INCARNATION: _make_retryable(accountant.close_incarnation),
            budget_messages.RESERVE_BUDGET: _make_retryable(accountant.reserve_budget),
            budget_messages.CHARGE_UPDATE: _make_retryable(accountant.charge_update),
            budget_messages.PRESENT_CERTIFICATE: _make_retryable(accountant.accept_certificate),
            GET_FLEET_SUMMARY: fleet_reader.get_fleet_summary,
            LIST_DEVICES: fleet_reader.list_devices,
        }
        async with serve_methods(
            runtime, handlers, check_health=accountant.read_revision, retry_schedule=retry_schedule
        ):
            runtime.emit_event(Ready())
            await run_concurrently(accountant.follow_store(), fleet_reader.refresh_scans(), store.balance_members())


def _make_retryable(
    handler: Callable[[Identity, _RequestT], Awaitable[_ValueT]],
) -> Callable[[Identity, _RequestT], Awaitable[_ValueT]]:
    """Report an internal error, such as a damaged record, as UnavailableError. Any other ends a device's offloading."""

    async def handle_request(caller: Identity, request: _RequestT) -> _ValueT:
        try:
            return await handler(caller, request)
        except DpsplitError as error:
            if type(error) is DpsplitError:
                raise UnavailableError(str(error)) from error
            raise

    return handle_request


def _build_shared_reader(read_value: Callable[[], Awaitable[_ValueT]]) -> Batcher[None, _ValueT]:
    """Requests that arrive together share one read."""

    async def read_values(items: list[None]) -> list[_ValueT]:
        return [await read_value()] * len(items)

    return Batcher(read_values, max_running_count=2)


class _Accountant:
    def __init__(self, runtime: Runtime, store: Store) -> None:
        self._runtime = runtime
        self._store = store
        self._signer = Signer(runtime.credentials)
        self._lease_clock = LeaseClock()
        self._stored_round_number = 0
        self._version_batcher = _build_shared_reader(lambda: records.read_versions(store))
        self._round_batcher = _build_shared_reader(lambda: records.read_round_number(store))

    async def read_revision(self) -> int:
        return await self._store.commit_transaction(Transaction({})) or ABSENT_REVISION

    async def follow_store(self) -> None:
        """Keep the lease clock current, until cancelled."""
        while True:
            with contextlib.suppress(DpsplitError):
                self._lease_clock.observe_revision(await self.read_revision(), now_s=time.monotonic())
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def open_incarnation(
        self, caller: Identity, request: budget_messages.OpenIncarnationRequest
    ) -> budget_messages.OpenIncarnationResponse:
        required_version, restore_version, serving_version = await self._version_batcher.submit_item(None)
        if model := self._find_evidence(
            request.stored_version, messages.ModelVersion, lambda model: model.version > required_version
        ):
            await self._report_rollback(
                f"device {caller.name} holds model version {model.version}; the store's latest is {required_version}"
            )

        def is_lease_outdated(account: Account) -> bool:
            """A process that still runs, with a grant of a later run than the backup's, has succeeded its holder."""
            if not (request.is_reopening and account.restored_incarnation and ledger.is_leased(account, request)):
                return False
            grant = self._find_evidence(
                request.stored_grant, budget_messages.Grant, lambda grant: grant.device_id == caller.name
            )
            return grant is not None and grant.incarnation > account.restored_incarnation

        def open_run(account: Account, is_expired: bool) -> Account:
            account = ledger.open_incarnation(
                account,
                request,
                is_lease_expired=is_expired or is_lease_outdated(account),
                restore_version=restore_version,
            )
            reservation = ledger.find_first_reservation(account, request)
            return self._apply_reservation(account, reservation) if reservation else account

        account, is_lease_expired = await self._update_account(
            caller,
            open_run,
            stored_grant=request.stored_grant,
            renews_lease=lambda account: ledger.find_first_reservation(account, request) is not None,
        )
        reservation = ledger.find_first_reservation(account, request)
        source_ids = request.source_id, request.file_id, request.rgb_source_id
        return budget_messages.OpenIncarnationResponse(
            is_opened=account.nonce == request.nonce,
            incarnation=account.incarnation,
            latest_version=self._select_version(caller.name, request.stored_version, serving_version),
            frame_limit=max(account.frame_limits.get(key or b"", 0) for key in source_ids),
            is_leased=ledger.is_leased(account, request) and not (is_lease_expired or is_lease_outdated(account)),
            required_profile=ledger.find_required_profile(account, request),
            restore_version=restore_version,
            reservation=self._build_grant_response(account, reservation) if reservation else None,
        )

    def _select_version(self, device_id: str, stored_version: Signed | None, serving_version: int) -> int:
        """Return the version that a new run must hold. That of its group counts even if it is below the serving one."""
        fleet = self._runtime.fleet
        group_version = fleet.groups.find_settings(device_id).version
        if not group_version:
            return serving_version
        held_version = decode_message(stored_version.body, messages.ModelVersion).version if stored_version else 0
        return fleet.find_pinned_version(device_id, held_version) or max(group_version, serving_version)

    async def close_incarnation(
        self, caller: Identity, request: budget_messages.CloseIncarnationRequest
    ) -> messages.Empty:
        await self._update_account(caller, lambda account, _: ledger.close_incarnation(account, request.incarnation))
        return messages.Empty()

    async def reserve_budget(
        self, caller: Identity, request: budget_messages.ReserveBudgetRequest
    ) -> budget_messages.ReserveBudgetResponse:
        account, _ = await self._update_account(
            caller,
            lambda account, _: self._apply_reservation(account, request),
            stored_grant=request.stored_grant,
            renews_lease=lambda account: True,
        )
        return self._build_grant_response(account, request)

    def _apply_reservation(self, account: Account, request: budget_messages.ReserveBudgetRequest) -> Account:
        fleet = self._runtime.fleet
        is_stopped = fleet.statement.is_offloading_stopped or fleet.groups.find_settings(account.device_id).is_paused
        return ledger.reserve_budget(account, request, is_offloading_stopped=is_stopped)

    def _build_grant_response(
        self, account: Account, request: budget_messages.ReserveBudgetRequest
    ) -> budget_messages.ReserveBudgetResponse:
        grant = budget_messages.Grant(
            account.device_id,
            account.incarnation,
            account.incarnation_total,
            account.restore_version,
            self._runtime.fleet.statement.device_number,
            budget_messages.CertifiedKey.from_digest(account.key_digest, account.admitted_until_s),
        )
        frame_count = account.earlier_frame_count + request.frame_count
        home_edge = self._runtime.fleet.groups.find_settings(account.device_id).home_edge
        return budget_messages.ReserveBudgetResponse(
            grant=self._signer.sign_statement(grant),
            unreserved_budget=account.unreserved_budget,
            remaining_frame_count=max(0, account.planned_frame_count - frame_count),
            is_closed=account.is_closed,
            min_approval_serial=self._runtime.fleet.statement.min_approval_serial,
            feature_spend=account.confirmed_spends[0],
            home_edge_key=compute_edge_key(home_edge) if home_edge else NO_EDGE_KEY,
        )

    async def charge_update(
        self, caller: Identity, request: budget_messages.ChargeUpdateRequest
    ) -> budget_messages.ChargeUpdateResponse:
        trust = self._runtime.credentials.trust
        parameters = verify_statement(request.round_parameters, messages.RoundParameters, trust)
        try:
            cost = compute_update_cost(noise_multiplier=parameters.noise_multiplier)
        except ValueError as error:
            raise InvalidInputError(str(error)) from error
        receipt = budget_messages.Receipt(
            caller.name, parameters.round_number, request.round_parameters.digest, request.upload_digest
        )
        if receipt.round_number > self._stored_round_number:
            self._stored_round_number = await self._round_batcher.submit_item(None)

        def raise_spend(account: Account, _: bool) -> Account:
            return ledger.raise_spend(account, training_spend=request.known_spend)

        try:
            account, _ = await self._update_account(
                caller,
                lambda account, _: ledger.charge_update(
                    raise_spend(account, _), receipt, cost=cost, stored_round_number=self._stored_round_number
                ),
            )
        except BudgetExhaustedError:
            await self._update_account(caller, raise_spend)  # or the coordinator would keep inviting the device
            raise
        signed = self._signer.sign_statement(receipt)
        return budget_messages.ChargeUpdateResponse(signed.body, signed.signature, account.confirmed_spends[1])

    async def accept_certificate(self, caller: Identity, certificate_der: bytes) -> messages.Empty:
        try:
            certificate = x509.load_der_x509_certificate(certificate_der)
            is_own = read_identity(certificate) == caller
        except CERTIFICATE_ERRORS as error:
            raise InvalidInputError(f"the certificate is malformed: {error}") from error
        if not (is_own and is_certified(certificate, self._runtime.credentials.authority_pem)):
            raise UnavailableError(f"no trusted authority has issued this certificate to device {caller.name}")
        expires_at_s = int(certificate.not_valid_after_utc.timestamp())
        await self._update_account(caller, lambda account, _: ledger.record_certificate(account, expires_at_s))
        return messages.Empty()

    async def _report_rollback(self, evidence: str) -> None:
        await self._store.report_rollback(evidence)
        raise UnavailableError(describe_rollback(evidence))

    def _find_evidence(
        self, signed: Signed | None, statement_type: type[StatementT], is_unrecorded: Callable[[StatementT], bool]
    ) -> StatementT | None:
        """Return a statement that the store lacks, if it is genuine. Only such a one costs a signature check."""
        with contextlib.suppress(InvalidInputError, PermissionDeniedError):
            if signed and is_unrecorded(decode_message(signed.body, statement_type)):
                return verify_statement(signed, statement_type, self._runtime.credentials.trust)
        return None

    async def _check_stored_grant(self, device_id: str, account: Account | None, stored_grant: Signed | None) -> None:
        """A grant from before the latest restore is no evidence, because the restore has charged for it."""
        grant = self._find_evidence(
            stored_grant,
            budget_messages.Grant,
            lambda grant: grant.device_id == device_id and not ledger.is_grant_recorded(account, grant),
        )
        if grant and grant.restore_version >= (await self._version_batcher.submit_item(None)).restore_version:
            await self._report_rollback(
                f"device {device_id} holds a grant of {grant.cumulative_total} for incarnation {grant.incarnation}, "
                "which the store lacks"
            )

    async def _update_account(
        self,
        caller: Identity,
        transition: Callable[[Account, bool], Account],
        *,
        stored_grant: Signed | None = None,
        renews_lease: Callable[[Account], bool] = lambda account: False,
    ) -> tuple[Account, bool]:
        """Return `transition(account, is_lease_expired)` once that is durable, and whether the lease had expired."""
        key = records.get_account_key(caller.name)
        fleet = self._runtime.fleet
        await fleet.wait_until_current()
        for _ in range(_MAX_COMMIT_ATTEMPT_COUNT):
            entry = await self._store.get_entry(key)
            account = records.decode_record(key, entry.value, Account) if entry else None
            await self._check_stored_grant(caller.name, account, stored_grant)
            if entry is None or account is None:
                raise PermissionDeniedError(f"device {caller.name} is not enrolled")
            ledger.check_device_key(account, caller.key_digest)
            if fleet.is_revoked(caller):  # the operator's write of the account is still to come
                raise PermissionDeniedError(f"device {caller.name} is revoked")
            lease_s = max(account.lease_s, budget_messages.MIN_LEASE_S)
            is_lease_expired = self._lease_clock.is_expired(entry.revision, lease_s=lease_s)
            new_account = transition(account, is_lease_expired)
            if ledger.needs_certificate(new_account, time.time()):
                raise UnavailableError(budget_messages.UNKNOWN_CERTIFICATE_TEXT)
            if new_account == account and not renews_lease(account):
                return account, is_lease_expired
            if await self._store.commit_transaction(
                Transaction({key: entry.revision}, {key: encode_record(new_account)})
            ):
                self._report_charge(account, new_account)
                return new_account, is_lease_expired
        raise UnavailableError(f"the account of {caller.name} changed during {_MAX_COMMIT_ATTEMPT_COUNT} attempts")

    def _report_charge(self, account: Account, new_account: Account) -> None:
        if new_account.feature_spend > account.feature_spend:
            self._runtime.emit_event(ChargeCommitted(account.device_id, "feature"))
        if new_account.training_spend > account.training_spend:
            self._runtime.emit_event(ChargeCommitted(account.device_id, "training"))
