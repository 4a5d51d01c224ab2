"""An operator's changes to accounts and to the fleet policy. Each is logged in the transaction that makes it.

An operator writes to the store directly, so accountants need no write access to the policy or the log. Every change
is idempotent: an interrupted command is completed by repeating it.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import operator
import secrets
import time
from collections.abc import AsyncIterator, Callable, Collection, Mapping
from typing import Any, NamedTuple

from msgspec.structs import replace

from dpsplit.accountant import ledger, records
from dpsplit.accountant.ledger import Account, BudgetPlan
from dpsplit.administration.change_log import (
    Confirmation,
    append_change,
    append_chunks,
    list_change_logs,
    list_trailing_changes,
    read_last_confirmation,
)
from dpsplit.administration.statement_publisher import (
    StatementChange,
    StoredStatement,
    list_servers,
    poll_highest_statement,
    read_stored_statement,
    sign_successor,
)
from dpsplit.common.errors import ConflictError, InvalidInputError
from dpsplit.common.tasks import run_concurrently
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.privacy.accounting import COST_PER_EPSILON
from dpsplit.protocol.account_messages import OperatorAction, check_reason
from dpsplit.protocol.fleet_statement import MAX_CALL_CHUNK_COUNT, SignedFleetStatement
from dpsplit.store.client import connect_store
from dpsplit.store.interface import (
    ABSENT_REVISION,
    COMPLETE_KEY,
    MAX_TRANSACTION_KEY_COUNT,
    ROLLBACK_KEY,
    Entry,
    Store,
    Transaction,
)
from dpsplit.store.records import READ_CHUNK_SIZE, encode_record
from dpsplit.store.rollback import describe_rollback
from dpsplit.store.statement_records import HEADER_KEY, encode_chunks, encode_statement, split_revocations
from dpsplit.transport.rpc_client import retry_unavailable
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import push_statement

_CONFLICT_TIMEOUT_S = 60
_CONCURRENT_BATCH_COUNT = 32
_MAX_SHOWN_ERROR_COUNT = 5
_BATCH_DEVICE_COUNT = MAX_TRANSACTION_KEY_COUNT - 2  # the log entry and `COMPLETE_KEY` take one key each
_LOGGED_FIELDS = ("key_digest", "is_revoked", "training_budget", "planned_frame_count")

_INCOMPLETE_MESSAGE = "the store was reset, and takes this command once `dpsplit restore` has completed"

_Transition = Callable[[str, Account | None], Account]

_logger = logging.getLogger(__name__)


class Enrollment(NamedTuple):
    key_digest: bytes
    plan: BudgetPlan
    certificate_expires_at_s: int = 0


@contextlib.asynccontextmanager
async def open_operator_client(runtime: Runtime, *, allows_rollback: bool = False) -> AsyncIterator["OperatorClient"]:
    try:
        async with connect_store(runtime) as store:
            client = OperatorClient(runtime, store)
            if (evidence := await retry_unavailable(client.detect_rollback)) and not allows_rollback:
                raise ConflictError(describe_rollback(evidence))
            if not (client.completion_revision or allows_rollback):
                raise ConflictError(_INCOMPLETE_MESSAGE)
            if not evidence and client.completion_revision:
                await client.confirm_trailing_changes()
            yield client
    finally:
        await runtime.client.close()


class OperatorClient:
    """Methods that change accounts validate every device before they write, and return the devices that changed."""

    def __init__(self, runtime: Runtime, store: Store) -> None:
        self.runtime = runtime
        self.store = store
        self.restore_version = 0
        self.completion_revision: int | None = None  # of `COMPLETE_KEY`; None until `detect_rollback` has read it

    async def detect_rollback(self) -> str | None:
        """Compare the store with this machine's change logs. Return the evidence if it was rolled back."""
        mark, completion, versions = await asyncio.gather(
            self.store.get_entry(ROLLBACK_KEY), self.store.get_entry(COMPLETE_KEY), records.read_versions(self.store)
        )
        self.restore_version, self.completion_revision = versions.restore_version, records.get_revision(completion)
        if mark or not completion:
            return mark.value.decode() if mark else None
        for path in list_change_logs(self.runtime.configuration):
            if (
                (confirmation := read_last_confirmation(path))
                and confirmation.deployment_id == self.runtime.credentials.trust.deployment_id
                and confirmation.restore_version >= self.restore_version
                and not await self.store.get_entry(confirmation.key)
            ):
                await self.store.report_rollback(evidence := f"it lacks the last change in {path}")
                return evidence
        return None

    def confirm_change(self, log_key: str) -> None:
        deployment_id = self.runtime.credentials.trust.deployment_id
        append_change(self.runtime, {}, Confirmation(log_key, deployment_id, self.restore_version))

    async def confirm_trailing_changes(self) -> None:
        """A repeat of an interrupted command finds nothing to change, but its success must outlast a restore too."""
        changes = await asyncio.to_thread(list_trailing_changes, self.runtime)
        keys = [key for change in changes for key in change.puts if key.startswith(records.ACTION_PREFIX)]
        entries = await retry_unavailable(lambda: asyncio.gather(*map(self.store.get_entry, keys)))
        for key in itertools.compress(keys, entries):
            await asyncio.to_thread(self.confirm_change, key)

    async def read_accounts(self, device_ids: Collection[str] | None = None) -> dict[str, Account]:
        """Return the accounts of `device_ids`, which must be enrolled, or all accounts."""
        if device_ids is None:
            return await retry_unavailable(lambda: records.read_accounts(self.store))
        return _apply_transition(await self._read_entries(device_ids), _require_account)

    async def read_existing_accounts(self, device_ids: Collection[str]) -> dict[str, Account]:
        """Return the accounts of those of `device_ids` that are enrolled."""
        entries = await self._read_entries(device_ids)
        return _apply_transition({name: entry for name, entry in entries.items() if entry}, _require_account)

    async def check_enrolled(self, device_ids: Collection[str]) -> None:
        """Raise InvalidInputError unless all of `device_ids` have an account. No account is decoded."""
        entries = await self._read_entries(sorted(device_ids))
        _apply_transition({name: None for name, entry in entries.items() if entry is None}, _require_account)

    async def read_statement(self, *, accepts_unverified: bool = False) -> StoredStatement:
        """Bring `runtime.fleet` up to the highest statement of the store and of every server that answers.

        No single one is believed: the store may have been restored, and any server may be compromised.
        """
        await poll_highest_statement(self.runtime, restore_version=self.restore_version)
        return await retry_unavailable(
            lambda: read_stored_statement(self.runtime, self.store, accepts_unverified=accepts_unverified)
        )

    async def change_statement(self, action: OperatorAction, **fields: Any) -> None:
        """Sign, store and log a statement with the `fields` of a `StatementChange`, and send it to every server."""
        # A server that the change removes is told too.
        servers = await self._commit_statement(action, StatementChange(**fields)) + list_servers(self.runtime)
        if lagging_servers := await push_statement(self.runtime, servers):
            _logger.warning(
                "these servers have not confirmed the change, and apply it once they reach another server: %s",
                ", ".join(server.name for server in lagging_servers),
            )

    async def read_actions(self) -> list[OperatorAction]:
        """Return the log in time order, with the entries of one command merged."""
        actions: dict[str, OperatorAction] = {}
        entries = await retry_unavailable(lambda: self.store.scan_prefix(records.ACTION_PREFIX))
        entries |= await retry_unavailable(lambda: self.store.scan_prefix(records.MODEL_ACTION_PREFIX))
        for key, entry in entries.items():
            action = records.decode_record(key, entry.value, OperatorAction)
            actions.setdefault(action.action_id, action).changes.update(action.changes)
        return sorted(actions.values(), key=lambda action: action.time_s)

    async def enroll_devices(
        self, enrollments: Mapping[str, Enrollment], *, replace_keys: bool = False, reason: str = ""
    ) -> list[str]:
        """Open the missing accounts. An existing account keeps its budgets and spend, whatever its new plan says.

        With `replace_keys` every device must have an account, which moves to the new key; the old key is revoked.
        """
        await retry_unavailable(lambda: read_stored_statement(self.runtime, self.store))

        def enroll_device(device_id: str, account: Account | None) -> Account:
            key_digest, plan, expires_at_s = enrollments[device_id]
            if key_digest in self.runtime.fleet.revoked_device_keys:
                raise InvalidInputError(f"the key of device {device_id} is revoked; generate a new key")
            if account and account.key_digest == key_digest:
                return account
            if replace_keys:
                account = ledger.replace_key(_require_account(device_id, account), key_digest)
            elif account:
                raise InvalidInputError(
                    f"device {device_id} is enrolled with another key; --replace moves its account to a new board"
                )
            account = account or ledger.create_account(device_id, key_digest, plan)
            return replace(
                account, certificate_expires_at_s=expires_at_s, admitted_until_s=expires_at_s, credential_number=0
            )

        action = self.build_action("replace_board" if replace_keys else "enroll", reason)
        return await self._update_accounts(enrollments, enroll_device, action)

    async def revoke_devices(self, device_ids: Collection[str], *, reason: str = "") -> list[str]:
        """A revoked account is written again, so that no delayed commit of an earlier command takes effect."""
        unrevoked_ids = set()

        def revoke_device(device_id: str, account: Account | None) -> Account:
            if (account := _require_account(device_id, account)).is_revoked:
                return ledger.fence_incarnation(account)
            unrevoked_ids.add(device_id)
            return ledger.revoke_device(account)

        written_ids = await self._update_accounts(device_ids, revoke_device, self.build_action("revoke", reason))
        return [device_id for device_id in written_ids if device_id in unrevoked_ids]

    async def open_budgets(
        self, plans: Mapping[str, BudgetPlan], *, previewed: Mapping[str, Account] | None = None, reason: str = ""
    ) -> list[str]:
        transition = _build_plan_transition(ledger.open_budget, plans, previewed)
        return await self._update_accounts(plans, transition, self.build_action("open_budget", reason))

    async def raise_budgets(
        self, plans: Mapping[str, BudgetPlan], *, previewed: Mapping[str, Account] | None = None, reason: str = ""
    ) -> list[str]:
        """Raise each device's totals to those of its plan. A total that is higher already stays."""
        transition = _build_plan_transition(ledger.raise_budget, plans, previewed)
        return await self._update_accounts(plans, transition, self.build_action("raise_budget", reason))

    async def set_offloading_stopped(self, is_stopped: bool, *, reason: str = "") -> None:
        """A switch is written even if it has that value, so that no delayed commit of an earlier command follows."""
        action = self.build_action("stop_offloading" if is_stopped else "resume_offloading", reason)
        await self.change_statement(action, is_offloading_stopped=is_stopped, is_forced=True)

    async def set_training_paused(self, is_paused: bool, *, reason: str = "") -> None:
        action = self.build_action("pause_rounds" if is_paused else "resume_rounds", reason)
        await self.change_statement(action, is_training_paused=is_paused, is_forced=True)

    async def log_action(self, action: OperatorAction, puts: Mapping[str, bytes] | None = None) -> None:
        """Log an action that changes no account, such as signing a server's certificate, and write `puts` with it."""
        await self.commit_change(Transaction({}, {**(puts or {}), **build_log_put(action)}))

    def build_action(self, name: str, reason: str) -> OperatorAction:
        check_reason(reason)
        return OperatorAction(
            action_id=secrets.token_hex(8),
            time_s=self.runtime.get_wall_time_s(),
            operator=self.runtime.name,
            action=name,
            reason=reason,
        )

    async def commit_change(self, transaction: Transaction) -> bool:
        """Return whether the comparisons held. They include that the store is the one that this client has read.

        A store that awaits its restore takes only log entries, such as that of the operator who is to restore it.
        """
        if not self.completion_revision:
            await retry_unavailable(self.detect_rollback)
        puts, completion_revision = transaction.puts, self.completion_revision or ABSENT_REVISION
        [log_key] = (key for key in puts if key.startswith(records.ACTION_PREFIX))
        if not completion_revision and len(puts) > 1:
            raise ConflictError(_INCOMPLETE_MESSAGE)
        transaction = Transaction({**transaction.expected_revisions, COMPLETE_KEY: completion_revision}, puts)
        await asyncio.to_thread(append_change, self.runtime, puts, awaits_confirmation=True)
        if await retry_unavailable(lambda: self.store.commit_transaction(transaction)):
            await asyncio.to_thread(self.confirm_change, log_key)
            return True
        # A repeat of a commit that took effect fails its comparison. The caller then finds nothing to change.
        if await retry_unavailable(lambda: self.store.get_entry(log_key)):
            await asyncio.to_thread(self.confirm_change, log_key)
        await retry_unavailable(self.detect_rollback)
        if self.completion_revision != completion_revision:
            raise ConflictError("the store was reset or restored during this command; repeat the command")
        return False

    async def _commit_statement(self, action: OperatorAction, change: StatementChange) -> list[Endpoint]:
        """Return the servers before the change. The store's comparison gives each number to one statement."""
        while True:
            stored, servers = await self.read_statement(), list_servers(self.runtime)
            signed = sign_successor(self.runtime, stored, change, restore_version=self.restore_version)
            if signed is None:
                return servers
            await self._write_chunks(signed, stored.chunk_digests)
            puts = encode_statement(signed) | build_log_put(action)
            if await self.commit_change(Transaction({HEADER_KEY: stored.revision}, puts)):
                await self.runtime.fleet.adopt_statement(signed)
                return servers

    async def _write_chunks(self, signed: SignedFleetStatement, stored_digests: Collection[bytes]) -> None:
        """Log the chunks of `signed`, and store those that are not in `stored_digests`."""
        chunks = split_revocations(signed)
        await asyncio.to_thread(append_chunks, self.runtime, chunks)
        digests = list(chunks.keys() - set(stored_digests))
        for start in range(0, len(digests), MAX_CALL_CHUNK_COUNT):
            puts = encode_chunks({digest: chunks[digest] for digest in digests[start : start + MAX_CALL_CHUNK_COUNT]})
            await retry_unavailable(functools.partial(self.store.commit_transaction, Transaction({}, puts)))

    async def _revoke_replaced_keys(
        self, entries: Mapping[str, Entry | None], transition: _Transition, action: OperatorAction
    ) -> None:
        """This precedes the accounts' writes, which a device could delay by writing its own without pause."""
        key_digests = set()
        for device_id, entry in entries.items():
            if account := _decode_entry(device_id, entry):
                new_account = transition(device_id, account)
                # An accountant can write `is_revoked`, so only the command `revoke` signs it.
                if action.action == "revoke" or new_account.key_digest != account.key_digest:
                    key_digests.add(account.key_digest)
        if not key_digests <= self.runtime.fleet.revoked_device_keys:
            await self.change_statement(action, revoked_device_keys=key_digests)

    async def _read_entries(self, device_ids: Collection[str]) -> dict[str, Entry | None]:
        names = list(device_ids)
        entries: dict[str, Entry | None] = {}
        for start in range(0, len(names), READ_CHUNK_SIZE):
            chunk = names[start : start + READ_CHUNK_SIZE]
            entries |= await retry_unavailable(functools.partial(records.read_account_entries, self.store, chunk))
        return entries

    async def _update_accounts(
        self, device_ids: Collection[str], transition: _Transition, action: OperatorAction
    ) -> list[str]:
        entries = await self._read_entries(device_ids)
        new_accounts = _apply_transition(entries, transition)
        changed_ids = [name for name, entry in entries.items() if new_accounts[name] != _decode_entry(name, entry)]
        await self._revoke_replaced_keys(entries, transition, action)
        # The first change signs a deployment's first statement, with the unsigned revocations of an earlier release.
        if changed_ids and not await retry_unavailable(lambda: self.store.get_entry(HEADER_KEY)):
            await push_statement(self.runtime, await self._commit_statement(action, StatementChange()))
        batch_starts = iter(range(0, len(changed_ids), _BATCH_DEVICE_COUNT))

        async def commit_batches() -> None:
            for start in batch_starts:
                batch = {name: entries[name] for name in changed_ids[start : start + _BATCH_DEVICE_COUNT]}
                await self._commit_batch(batch, transition, action)

        await run_concurrently(*(commit_batches() for _ in range(_CONCURRENT_BATCH_COUNT)))
        return changed_ids

    async def _commit_batch(
        self, entries: dict[str, Entry | None], transition: _Transition, action: OperatorAction
    ) -> None:
        deadline_s = time.monotonic() + _CONFLICT_TIMEOUT_S
        while transaction := _build_transaction(entries, transition, action):
            if time.monotonic() > deadline_s:
                raise ConflictError(f"the accounts of {list(entries)} kept changing for {_CONFLICT_TIMEOUT_S} s")
            if await self.commit_change(transaction):
                return
            entries = await self._read_entries(entries)
            await self._revoke_replaced_keys(entries, transition, action)


def build_log_put(action: OperatorAction) -> dict[str, bytes]:
    """Return the write that appends `action` to the log, for the transaction that makes its change."""
    return {f"{records.ACTION_PREFIX}{action.action_id}/{min(action.changes, default='')}": encode_record(action)}


def _build_plan_transition(
    apply_plan: Callable[[Account, BudgetPlan], Account],
    plans: Mapping[str, BudgetPlan],
    previewed: Mapping[str, Account] | None,
) -> _Transition:
    """The transition changes no account whose plan differs from that in `previewed`, from which `plans` derive."""
    get_plan = operator.attrgetter(*ledger.PLAN_TOTAL_NAMES, "usage", "is_revoked")

    def change_plan(device_id: str, account: Account | None) -> Account:
        new_account = apply_plan(_require_account(device_id, account), plans[device_id])
        if previewed and new_account != account and get_plan(account) != get_plan(previewed[device_id]):
            raise ConflictError(f"another command has changed device {device_id} since the preview; repeat this one")
        return new_account

    return change_plan


def _build_transaction(
    entries: Mapping[str, Entry | None], transition: _Transition, action: OperatorAction
) -> Transaction | None:
    expected_revisions, puts, changes = {}, {}, {}
    for device_id, entry in entries.items():
        account = _decode_entry(device_id, entry)
        new_account = transition(device_id, account)
        if new_account == account:
            continue
        new_profile = None
        if account and account.usage and new_account.usage and new_account.usage.profile != account.usage.profile:
            new_profile = new_account.usage.profile
            new_account = replace(new_account, profile_change_count=account.profile_change_count + 1)
        key = records.get_account_key(device_id)
        expected_revisions[key], puts[key] = records.get_revision(entry), encode_record(new_account)
        changes[device_id] = {
            name: value.hex() if isinstance(value, bytes) else value
            for name in _LOGGED_FIELDS
            if (value := getattr(new_account, name)) != getattr(account, name, None)
        }
        if new_profile:
            changes[device_id]["profile"] = new_profile
        if not account or new_account.feature_budget != account.feature_budget:  # `feature_budget` in a log is in rho
            changes[device_id]["feature_epsilon"] = f"{new_account.feature_budget / COST_PER_EPSILON:,.15g}"
    return Transaction(expected_revisions, puts | build_log_put(replace(action, changes=changes))) if puts else None


def _apply_transition(entries: Mapping[str, Entry | None], transition: _Transition) -> dict[str, Account]:
    """Return every new account, or raise one error that describes the first few refused devices."""
    accounts, messages = {}, []
    for device_id, entry in entries.items():
        try:
            accounts[device_id] = transition(device_id, _decode_entry(device_id, entry))
        except InvalidInputError as error:
            messages.append(str(error))
    if messages:
        omitted_count = len(messages) - _MAX_SHOWN_ERROR_COUNT
        suffix = f"; and {omitted_count} more devices" if omitted_count > 0 else ""
        raise InvalidInputError("; ".join(messages[:_MAX_SHOWN_ERROR_COUNT]) + suffix)
    return accounts


def _decode_entry(device_id: str, entry: Entry | None) -> Account | None:
    return records.decode_account(device_id, entry) if entry else None


def _require_account(device_id: str, account: Account | None) -> Account:
    if account is None:
        raise InvalidInputError(f"device {device_id} is not enrolled")
    return account
