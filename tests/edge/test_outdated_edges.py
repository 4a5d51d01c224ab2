"""Edges that lack the serving version, because they are cut off from the coordinators."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.rounds import ApprovalSettings
from dpsplit.detector.model import load_packaged_model
from dpsplit.device.link.models import HeldModel, ModelUpdater
from dpsplit.edge.balancing import Balancer
from dpsplit.edge.model_cache import ModelCache
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import GET_MODEL, GetModelRequest, GetModelResponse, ModelVersion
from dpsplit.protocol.signatures import Signer
from tests.support.approval import build_trained_model, serve_model, sign_model
from tests.support.deployment import wait_until
from tests.support.edge_cluster import EdgeCluster


async def test_device_keeps_no_standby_that_knows_a_rollbacks_weights_by_their_earlier_number(tmp_path, monkeypatch):
    monkeypatch.setattr("dpsplit.device.link.edge_link.STANDBY_DELAY_S", 0.1)
    monkeypatch.setattr("dpsplit.device.link.edge_link._MAX_STANDBY_DELAY_S", 0.5)
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster, cluster.run_device() as running:
        link = running.device.driver._link
        await wait_until(lambda: link._standby)
        cluster.networks["edge-1"].unreachable_roles.update([Role.COORDINATOR, Role.EDGE])
        await serve_model(cluster.deployment, source_version=1)
        await running.detect_until(lambda result: result.model_version == 2)
        await wait_until(lambda: link._standby is None and link.edge and link.edge.name == "edge-0")
        cluster.networks["edge-1"].unreachable_roles.clear()
        await wait_until(lambda: link._standby)


async def test_device_closes_a_silent_standby_before_it_names_a_rollback(tmp_path, monkeypatch):
    monkeypatch.setattr("dpsplit.device.link.edge_link.STANDBY_DELAY_S", 0.1)
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster, cluster.run_device() as running:
        link, standbys = running.device.driver._link, []
        await wait_until(lambda: running.device.driver.models.is_current)
        standby = await wait_until(lambda: link._standby)
        cluster.networks["edge-1"].unreachable_roles.update([Role.COORDINATOR, Role.EDGE])
        standby.channel = Mock(close=standby.channel.close)  # Every probe is lost.
        monkeypatch.setattr(running.device.driver.models, "_on_change", lambda *_: standbys.append(link._standby))
        await serve_model(cluster.deployment, source_version=1)
        await wait_until(lambda: standbys)
        assert standbys == [None]


async def test_edge_is_unhealthy_while_a_camera_holds_a_later_approval(tmp_path):
    async with EdgeCluster(tmp_path).run_servers() as cluster:
        deployment, lost_model = cluster.deployment, build_trained_model()
        await serve_model(deployment, build_trained_model(1).content)
        await cluster.wait_for_edge_status(lambda status: status.latest_version == 2 and not status.problems)
        device = await cluster.enroll_device()
        forged_approval = replace(sign_model(deployment, lost_model.digest, 99), signature=bytes(64))
        await device.client.call_method(
            cluster.configuration.edges[0], GET_MODEL, GetModelRequest(1, held_approval=forged_approval)
        )
        held = HeldModel(lost_model, 1, serial=3, approval=sign_model(deployment, lost_model.digest, 3))
        link = Mock(edge=cluster.configuration.edges[0], require_version=AsyncMock())
        updater = ModelUpdater(device, held, link=link, load_model=AsyncMock(), on_change=Mock())
        task = asyncio.create_task(updater.follow_versions(2))
        await wait_until(lambda: link.leave_edge.called)
        status = await cluster.wait_for_status(lambda status: True)
        assert not status["is_healthy"]
        assert "cameras hold approval 3, and give local results while version 2 serves" in str(status["servers"])
        await serve_model(deployment, source_version=2)
        await cluster.wait_for_edge_status(lambda status: status.latest_version == 3 and not status.problems)
        updater.observe_version(3)
        await wait_until(lambda: updater.is_current)
        task.cancel()


@pytest.mark.parametrize("settings", [None, ApprovalSettings(public_key="11" * 32)], ids=["no key", "another key"])
async def test_edge_is_unhealthy_if_it_cannot_verify_the_serving_approval(tmp_path, settings):
    async with EdgeCluster(tmp_path).run_servers() as cluster:
        await cluster.stop_server("edge-0")
        await cluster.start_server(Role.EDGE, "edge-0", cluster.configuration.model_copy(update={"approval": settings}))
        await cluster.wait_for_edge_status(lambda status: status.latest_version == 1 and not status.problems)
        await serve_model(cluster.deployment, build_trained_model().content)
        await cluster.wait_for_edge_status(lambda status: status.latest_version == 2)
        status_code, text = await cluster.get_health_response(cluster.configuration.edges[0])
        assert status_code == 503
        assert "the approval of version 2 is not signed by this edge's approval.public_key" in text
        await cluster.open_session(await cluster.enroll_device())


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
    assert reply.latest_version == 2


@pytest.mark.parametrize("cause", ["neither installed here nor approved", "does not have its signed digest"])
async def test_edge_loads_no_unapproved_or_altered_model_from_a_peer(deployment, cause):
    model, runtime = build_trained_model(), deployment.build_runtime(Role.EDGE)
    signer = Signer(deployment.build_runtime(Role.COORDINATOR).credentials)
    statement = signer.sign_statement(ModelVersion(2, model.digest, 1, "round"))
    content = model.content if "approved" in cause else load_packaged_model().content
    runtime.client.call_method = AsyncMock(return_value=GetModelResponse(statement, content))
    cache = ModelCache(runtime, AsyncMock())
    with pytest.raises(DpsplitError, match=cause):
        await cache.load_from_peer(deployment.configuration.edges[0])
    assert cache.latest_version == 0
