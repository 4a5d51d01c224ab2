"""A faulty device states a cumulative spend that it has already used in an earlier session."""

import pytest

from dpsplit.protocol.datagrams import Status
from tests.support.edge_cluster import EdgeCluster
from tests.support.open_bugs import OpenBugError, expect_open_bug


@pytest.mark.xfail(reason="bug 765: a new session knows no earlier session's spend", raises=OpenBugError)
@pytest.mark.parametrize("second_edge_index", [0, 1])
async def test_new_session_refuses_a_spend_that_was_already_served(tmp_path, second_edge_index):
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster:
        device = await cluster.enroll_device()
        session = await cluster.open_session(device)
        session.sequence = 10**6  # the stated spend is proportional to it
        await session.release_until(lambda reply: reply.status == Status.OK)
        session = await cluster.open_session(device, cluster.configuration.edges[second_edge_index])
        reply = await session.release_until(lambda reply: reply.status in (Status.OK, Status.NOT_COVERED))
    with expect_open_bug():
        assert reply.status == Status.NOT_COVERED
