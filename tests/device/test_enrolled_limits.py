"""The limits that a device takes from its enrolment, and what it does when they or its disk hold it back."""

import asyncio
import threading

import pytest

from dpsplit.accountant.budget_options import BudgetOptions
from dpsplit.device.link import account_link
from tests.support.deployment import wait_until
from tests.support.detection import DetectionCluster


@pytest.fixture
async def cluster(tmp_path):
    async with DetectionCluster(tmp_path).run_servers() as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("profile", "expected_profile", "cap"), [("strict", "strict", 8000), ("accurate", "balanced", 32000)]
)
async def test_enrolled_profile_lowers_the_limits_and_never_raises_them(cluster, profile, expected_profile, cap):
    plan = BudgetOptions(profile=profile, feature_epsilon=1e12).build_plan(
        cluster.configuration.privacy, cluster.configuration.fleet
    )
    async with cluster.run_device(await cluster.enroll_device(plan=plan), fps=30) as running:
        await running.device.wait_until_online()
        for index in [*range(0, 200, 10), *range(200, 260)]:
            await running.detect_frame(index=index)
    costs, account = [result.cost for result in running.results], await cluster.read_account()
    assert max(costs) == cap and sum(costs[-60:]) <= 32 * cap
    assert (account.weakest_settings.profile, account.weakest_settings.max_frame_cost) == (expected_profile, cap)


async def test_frame_above_the_token_bucket_is_labelled_as_rate_limited(cluster):
    async with cluster.run_device(fps=240) as running:
        await running.detect_until_offloaded()
        result = await running.detect_until(lambda result: result.reason in ("rate_limited", "budget_unavailable"))
    assert (result.reason, result.sequence) == ("rate_limited", None)


async def test_stalled_disk_stops_no_renewal(cluster, monkeypatch):
    is_disk_back = threading.Event()
    monkeypatch.setattr(account_link, "write_file_atomically", lambda *_: is_disk_back.wait())
    try:
        async with cluster.run_device(source_digest=bytes(32)) as running:
            budget = running.device.driver.machine.budget
            for index in (0, 1000, 2000):
                await running.detect_frame(index=index)
                await asyncio.wait_for(wait_until(lambda index=index: index in budget.reserved_indexes), 30)
    finally:
        is_disk_back.set()


async def test_run_that_can_pay_for_no_release_reserves_no_frame_of_a_file(cluster):
    plan = BudgetOptions(feature_epsilon=7).build_plan(cluster.configuration.privacy, cluster.configuration.fleet)
    for _ in range(2):
        async with cluster.run_device(await cluster.enroll_device(plan=plan), source_digest=bytes(32)) as running:
            budget = running.device.driver.machine.budget
            await wait_until(lambda budget=budget: budget.grant is not None)
    assert budget.first_frame_index == 0 and not (await cluster.read_account()).frame_limits
