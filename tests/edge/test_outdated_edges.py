"""Edges that lack the serving version, because they are cut off from the coordinators."""

import asyncio

import pytest

from dpsplit.edge.balancing import Balancer
from dpsplit.protocol.identity import Role
from tests.support.approval import build_trained_model, serve_model
from tests.support.deployment import wait_until
from tests.support.edge_cluster import EdgeCluster
from tests.support.open_bugs import OpenBugError, expect_open_bug


async def test_device_keeps_no_standby_that_knows_a_rollbacks_weights_by_their_earlier_number(tmp_path, monkeypatch):
    monkeypatch.setattr("dpsplit.device.edge_link.STANDBY_DELAY_S", 0.1)
    monkeypatch.setattr("dpsplit.device.edge_link._MAX_STANDBY_DELAY_S", 0.5)
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster, cluster.run_device() as running:
        link = running.device.driver._link
        await wait_until(lambda: link._standby)
        cluster.networks["edge-1"].unreachable_roles.add(Role.COORDINATOR)
        await serve_model(cluster.deployment, source_version=1)
        await running.detect_until(lambda result: result.model_version == 2)
        await wait_until(lambda: link._standby is None and link.edge and link.edge.name == "edge-0")
        cluster.networks["edge-1"].unreachable_roles.clear()
        await wait_until(lambda: link._standby)


@pytest.mark.xfail(reason="bug 519: devices stay on an outdated edge while the others are full", raises=OpenBugError)
async def test_devices_of_an_outdated_edge_learn_of_a_version_although_other_edges_are_full(tmp_path, monkeypatch):
    monkeypatch.setattr(Balancer, "compute_spare_frame_rate", lambda balancer: 0)
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster:
        await cluster.wait_for_edge_status(lambda status: status.latest_version == 1)
        cluster.networks["edge-0"].unreachable_roles.add(Role.COORDINATOR)
        await serve_model(cluster.deployment, build_trained_model().content)
        await cluster.wait_for_edge_status(lambda status: status.latest_version == 2, cluster.configuration.edges[1])
        session, loop = await cluster.open_session(await cluster.enroll_device()), asyncio.get_running_loop()
        end_s = loop.time() + cluster.configuration.rounds.interval_s
        reply = await session.release_until(lambda reply: loop.time() > end_s)
    with expect_open_bug():
        assert reply.latest_version == 2 or reply.should_move
