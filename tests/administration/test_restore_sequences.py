"""Restores and reconciles that are interrupted, repeated, or overlapped by other callers."""

import asyncio
import contextlib
import itertools
import random
import shutil
import time

import pytest

from dpsplit.accountant.ledger import BudgetPlan
from dpsplit.administration.operator_client import Enrollment, open_operator_client
from dpsplit.administration.recovery.backup_file import write_backup
from dpsplit.administration.recovery.restore import choose_reconciliation_path, reconcile_store
from dpsplit.administration.recovery.restore_plan import RestoreOptions
from dpsplit.common.errors import ConflictError, UnavailableError
from dpsplit.protocol.identity import Role
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.store import remote_backend, service
from dpsplit.store.interface import COMPLETE_KEY, Transaction
from dpsplit.store.server import reset_store
from dpsplit.store.sqlite_backend import SqliteBackend, create_database
from dpsplit.transport.network import Network
from tests.support.accountant import SMALL_PLAN, DeviceRun, enroll_devices, open_operator
from tests.support.backups import create_backup, replace_store, run_restore
from tests.support.deployment import Deployment
from tests.support.store import open_store, serve_account_roles, serve_store

LARGE_PLAN = BudgetPlan(feature_budget=10**16, training_budget=10**7, planned_frame_count=10**10)


class CommitHookNetwork(Network):
    """Awaits `on_commit(request)` before each write."""

    def __init__(self, on_commit):
        super().__init__()
        self.on_commit = on_commit

    async def exchange(self, endpoint, method_name, request, send):
        if method_name == "store_commit":
            await self.on_commit(request)
        return await send()


async def run_reconcile(deployment, *, is_forced=True, **runtime_options):
    runtime = deployment.build_runtime(Role.OPERATOR, **runtime_options)
    options = RestoreOptions(is_change_log_lost=True)
    return await reconcile_store(runtime, choose_reconciliation_path(runtime), options, is_forced=is_forced)


async def interrupt_reconcile(deployment, commit_count):
    """Cancel a reconcile after `commit_count` writes. Return False if it needs no more."""
    commit_indexes = itertools.count()

    async def cancel_task(request):
        if next(commit_indexes) >= commit_count:
            task.cancel()
            raise TimeoutError

    task = asyncio.create_task(run_reconcile(deployment, network=CommitHookNetwork(cancel_task)))
    await asyncio.wait([task])
    return task.cancelled() or not task.result()


async def test_reconcile_that_is_interrupted_at_each_write_is_completed_by_its_repeat(deployment, backup_path):
    log_path = deployment.build_runtime(Role.OPERATOR).data_directory / "changes.jsonl"
    async with serve_store(deployment), open_store(deployment) as store:
        expected_keys = {key for key in await store.scan_prefix("") if not key.startswith("store/")}
        for commit_count in itertools.count():
            log_path.unlink()  # otherwise the recent enrolments would be repeated
            if not await interrupt_reconcile(deployment, commit_count):
                break
            await run_reconcile(deployment, is_forced=commit_count % 2 == 0)
            assert (await store.scan_prefix("")).keys() >= expected_keys
    assert commit_count >= 7


async def test_reconcile_serves_no_store_that_awaits_its_restore(deployment, backup_path):
    reset_store(deployment.configuration, "store-0")
    async with serve_store(deployment):
        with pytest.raises(ConflictError, match="dpsplit restore"):
            await run_reconcile(deployment)


async def test_reset_store_takes_only_log_entries(deployment, backup_path):
    reset_store(deployment.configuration, "store-0")
    async with serve_store(deployment):
        with pytest.raises(ConflictError, match="dpsplit restore"):
            await enroll_devices(deployment, ["a"], LARGE_PLAN)
        async with open_operator_client(deployment.build_runtime(Role.OPERATOR), allows_rollback=True) as operator:
            await operator.log_action(operator.build_action("issue_certificate", ""))
            with pytest.raises(ConflictError, match="dpsplit restore"):
                await operator.enroll_devices({"c": Enrollment(bytes(32), LARGE_PLAN)})
        result = await run_restore(deployment, backup_path)
    assert (result.device_count, result.repeated_action_count) == (2, 1)


async def test_command_that_overlaps_a_reconcile_changes_nothing(deployment, backup_path):
    async with serve_store(deployment), open_operator(deployment) as operator:
        account = (await operator.read_accounts())["a"]
        assert await interrupt_reconcile(deployment, commit_count=3)
        with pytest.raises(ConflictError, match="during this command"):
            await operator.enroll_devices({"a": Enrollment(account.key_digest, LARGE_PLAN)})
        await run_reconcile(deployment)
        assert (await operator.read_accounts())["a"].feature_budget == account.feature_budget


async def test_backup_that_overlaps_a_reconcile_writes_no_file(deployment, backup_path):
    class InterleavingNetwork(Network):
        async def exchange(self, endpoint, method_name, request, send):
            if b"accounts/" in request:
                await interrupt_reconcile(deployment, commit_count=3)
            return await send()

    async with serve_store(deployment), open_store(deployment, network=InterleavingNetwork()) as store:
        with pytest.raises(ConflictError, match="during the backup"):
            await write_backup(deployment.build_runtime(Role.OPERATOR), store, path := backup_path.with_name("later"))
    assert not path.exists()


async def test_no_member_shows_an_accountant_the_deletions_of_a_forced_reconcile(tmp_path):
    deployment, entries = Deployment(tmp_path, store_kind="etcd"), []
    runtime = deployment.build_runtime(Role.ACCOUNTANT)

    async def read_each_member(request=None):
        for member in deployment.configuration.store.members:
            with contextlib.suppress(UnavailableError):
                entries.extend(await runtime.client.call_method(member, remote_backend.GET_ENTRIES, ["accounts/a"]))

    async with serve_store(deployment):
        await enroll_devices(deployment, ["a"])
        for _ in range(3):
            await read_each_member()
            await run_reconcile(deployment, network=CommitHookNetwork(read_each_member))
    await deployment.close()
    assert entries and None not in entries


async def test_read_that_is_delayed_into_a_reconcile_is_refused(deployment, tmp_path, monkeypatch):
    class DelayingBackend(SqliteBackend):
        async def get_entries(self, keys):
            if keys == ["accounts/a"]:
                await self.commit_transactions([Transaction({}, deletes=[COMPLETE_KEY])])
            return await super().get_entries(keys)

    monkeypatch.setattr(service, "STATE_LIFETIME_S", 0, raising=False)
    create_database(tmp_path / "store.sqlite")
    async with contextlib.aclosing(DelayingBackend(tmp_path / "store.sqlite")) as backend:
        handlers = service.StoreService(backend, deployment.build_runtime(Role.STORE)).handlers
        caller = deployment.build_runtime(Role.ACCOUNTANT).credentials.identity
        with pytest.raises(UnavailableError, match="reset"):
            await handlers[remote_backend.GET_ENTRIES](caller, ["accounts/a"])


@pytest.mark.parametrize("is_change_log_lost", [False, True])
async def test_numbers_grow_through_any_order_of_restores_and_reconciles(deployment, backup_path, is_change_log_lost):
    paths, generator, delay_s, previous_numbers = [backup_path], random.Random(0), 0, (0, 0, 0)
    clock = {"get_wall_time_s": lambda: time.time() + delay_s}
    for index in range(8):
        delay_s += generator.choice([600, 86_400])
        async with serve_store(deployment), open_store(deployment) as store:
            paths.append(backup_path.with_name(f"{index}.backup"))
            await write_backup(deployment.build_runtime(Role.OPERATOR, **clock), store, paths[-1])
            if is_change_log_lost:
                shutil.rmtree(deployment.configuration.data_directory / "operator")
            result = await run_reconcile(deployment, **clock) if index % 4 == 3 else None
        result = result or await replace_store(
            deployment, generator.choice(paths), delay_s=delay_s, is_change_log_lost=is_change_log_lost
        )
        async with serve_account_roles(deployment, [Role.ACCOUNTANT]):
            response = await DeviceRun(deployment.build_runtime(Role.DEVICE, "a")).open_incarnation()
        numbers = (result.first_version, result.first_round_number, response.incarnation)
        assert all(new > old + 600 / 5 for new, old in zip(numbers, previous_numbers, strict=True)), index
        previous_numbers = numbers


async def test_numbers_exceed_those_of_a_restore_with_a_fast_clock(deployment, backup_path):
    first = await replace_store(deployment, backup_path, delay_s=365 * 86_400)
    second = await replace_store(deployment, backup_path)
    assert second.first_version > first.first_version and second.first_round_number > first.first_round_number


async def test_versions_are_listed_across_the_gap_of_an_old_backup(deployment, tmp_path):
    async with serve_account_roles(deployment):
        await enroll_devices(deployment, ["a"], SMALL_PLAN)
        path = await create_backup(deployment, tmp_path / "backup")
    result = await replace_store(deployment, path, delay_s=10 * 365 * 86_400)
    async with serve_account_roles(deployment):
        versions = await RegistryClient(deployment.build_runtime(Role.OPERATOR)).list_versions()
    assert [statement.version for statement, _ in versions] == [1, result.first_version]
