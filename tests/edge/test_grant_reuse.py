"""A faulty device states a cumulative spend that it has already used in an earlier session."""

import pytest

from dpsplit.protocol.datagrams import Status
from tests.support.edge_cluster import EdgeCluster
from tests.support.open_bugs import OpenBugError, expect_open_bug

SERVED_SPEND = 10**12


async def reopen_session(cluster, device, edge_index):
    """Return a session whose stated spend starts at 0 again."""
    session = await cluster.open_session(device, cluster.configuration.edges[edge_index])
    session.first_spend = 0
    return session


async def enroll_device_with_spend(cluster):
    session = await cluster.open_session(device := await cluster.enroll_device())
    session.first_spend = SERVED_SPEND
    await session.release_until(lambda reply: reply.status == Status.OK)
    return device


async def test_edge_refuses_a_spend_that_it_has_served_in_an_earlier_session(tmp_path):
    async with EdgeCluster(tmp_path).run_servers() as cluster:
        device = await enroll_device_with_spend(cluster)
        session = await reopen_session(cluster, device, 0)
        await session.release_until(lambda reply: reply.status == Status.NOT_COVERED)
        session = await reopen_session(cluster, device, 0)
        assert (await session.release_until(lambda _: True)).status == Status.NOT_COVERED
        session.first_spend = 2 * SERVED_SPEND
        await session.release_until(lambda reply: reply.status == Status.OK)


@pytest.mark.xfail(reason="bug 765: an edge knows no other edge's served spend", raises=OpenBugError)
async def test_edge_refuses_a_spend_that_another_edge_has_served(tmp_path):
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster:
        session = await reopen_session(cluster, await enroll_device_with_spend(cluster), 1)
        reply = await session.release_until(lambda reply: reply.status in (Status.OK, Status.NOT_COVERED))
    with expect_open_bug():
        assert reply.status == Status.NOT_COVERED
