import asyncio
import contextlib
import hashlib

import pytest
from msgspec.structs import replace

from dpsplit.administration.operator_client import Enrollment
from dpsplit.common.errors import InvalidInputError, NoSpareCapacityError, PermissionDeniedError
from dpsplit.protocol.identity import Role
from dpsplit.store import service
from dpsplit.store.interface import Transaction
from dpsplit.transport.network import Network
from tests.support.accountant import SMALL_PLAN, open_operator
from tests.support.deployment import wait_until
from tests.support.store import open_store


class LossyNetwork(Network):
    """Fails every third commit: alternately before it is sent, and after it took effect."""

    commit_count = 0

    async def exchange(self, endpoint, method_name, request, send):
        if "commit" not in method_name:
            return await send()
        self.commit_count += 1
        if self.commit_count % 3 != 1:
            return await send()
        if self.commit_count % 2:
            await send()
        raise ConnectionResetError("the connection was reset")


def build_enrollments(count):
    return {f"car-{i}": Enrollment(hashlib.sha256(b"%d" % i).digest(), SMALL_PLAN) for i in range(count)}


async def test_bulk_changes_are_complete_and_logged_once_despite_lost_commits(deployment, operator):
    enrollments, network = build_enrollments(600), LossyNetwork()
    async with open_operator(deployment, network=network) as client:
        assert await client.enroll_devices(enrollments, reason="depot") == list(enrollments)
        assert await client.enroll_devices(enrollments) == []
        await client.revoke_devices(list(enrollments)[:40])
        await client.set_offloading_stopped(True)
    assert network.commit_count >= 4  # both kinds of failure occurred
    accounts = await operator.read_accounts(enrollments)
    assert [account.is_revoked for account in accounts.values()] == [True] * 40 + [False] * 560
    actions = await operator.read_actions()
    assert [(action.action, len(action.changes)) for action in actions] == [
        ("enroll", 2),
        ("enroll", 600),
        ("revoke", 40),
        ("stop_offloading", 0),
    ]
    assert (actions[1].reason, actions[1].changes["car-7"]["feature_epsilon"]) == ("depot", "1")


class RefusalCountingNetwork(Network):
    refusal_count = 0

    async def exchange(self, endpoint, method_name, request, send):
        try:
            return await send()
        except NoSpareCapacityError:
            self.refusal_count += 1
            raise


async def test_enrolment_waits_for_a_busy_store_that_still_takes_small_changes(deployment, operator, monkeypatch):
    enrollments = build_enrollments(100)
    network = RefusalCountingNetwork()
    monkeypatch.setattr(service, "_MAX_BULK_CALL_COUNT", 0)
    async with open_operator(deployment, network=network) as client:
        task = asyncio.create_task(client.enroll_devices(enrollments))
        await wait_until(lambda: network.refusal_count >= 3)
        await operator.set_offloading_stopped(True)
        assert not task.done()
        monkeypatch.setattr(service, "_MAX_BULK_CALL_COUNT", 1)
        assert await task == list(enrollments)
    assert len(await operator.read_accounts(enrollments)) == len(enrollments)


async def test_one_refused_device_leaves_every_account_and_the_log_unchanged(operator):
    state = (await operator.read_accounts(), await operator.read_actions())
    with pytest.raises(InvalidInputError, match="bus is enrolled with another key"):
        await operator.enroll_devices(build_enrollments(50) | {"bus": Enrollment(bytes(32), SMALL_PLAN)})
    with pytest.raises(InvalidInputError, match="ferry is not enrolled"):
        await operator.revoke_devices(["bus", "ferry"])
    with pytest.raises(InvalidInputError, match="car-0 is not enrolled"):
        await operator.enroll_devices(build_enrollments(1), replace_keys=True)
    with pytest.raises(InvalidInputError, match="reason"):
        await operator.revoke_devices(["bus"], reason="first line\nforged line")
    assert (await operator.read_accounts(), await operator.read_actions()) == state


async def test_enrolling_again_restores_neither_budget_nor_a_revoked_key(device_run, operator):
    await device_run.reserve_budget(800)
    larger_plan = replace(SMALL_PLAN, feature_budget=5000)
    enrollments = {"bus": Enrollment(device_run.runtime.credentials.identity.key_digest, larger_plan)}
    assert await operator.enroll_devices(enrollments) == []
    await operator.revoke_devices(["bus"])
    for replace_keys in (False, True):
        with pytest.raises(InvalidInputError, match="revoked"):
            await operator.enroll_devices(enrollments, replace_keys=replace_keys)
    await operator.enroll_devices({"bus": Enrollment(bytes(32), larger_plan)}, replace_keys=True)
    account = (await operator.read_accounts())["bus"]
    assert (account.feature_spend, account.feature_budget, account.is_revoked) == (800, 1000, False)


async def test_raise_keeps_a_charge_that_commits_between_its_read_and_its_write(deployment, device_run, operator):
    class InterleavingNetwork(Network):
        async def exchange(self, endpoint, method_name, request, send):
            if "commit" in method_name and (await operator.read_accounts())["bus"].feature_spend == 0:
                await device_run.reserve_budget(700)
            return await send()

    async with open_operator(deployment, network=InterleavingNetwork()) as client:
        assert await client.raise_budgets({"bus": replace(SMALL_PLAN, feature_budget=2000)}) == ["bus"]
    assert await operator.raise_budgets({"bus": SMALL_PLAN}) == []
    account = (await operator.read_accounts())["bus"]
    assert (account.feature_spend, account.feature_budget) == (700, 2000)
    assert [action.action for action in await operator.read_actions()] == ["enroll", "raise_budget"]


async def test_device_cannot_prevent_its_revocation_by_writing_its_account(deployment, device_run, operator):
    class InterleavingNetwork(Network):
        async def exchange(self, endpoint, method_name, request, send):
            with contextlib.suppress(PermissionDeniedError):
                await device_run.reserve_budget(1)
            return await send()

    async with open_operator(deployment, network=InterleavingNetwork()) as client:
        assert await client.revoke_devices(["bus"]) == ["bus"]
    assert (await operator.read_accounts())["bus"].is_revoked


@pytest.mark.parametrize("key", ["actions/forged", "policy/switches"])
async def test_accountant_cannot_write_the_log_or_the_policy(deployment, operator, key):
    async with open_store(deployment, Role.ACCOUNTANT) as store:
        with pytest.raises(PermissionDeniedError):
            await store.commit_transaction(Transaction({}, {key: b""}))
