"""Standby sessions, and edges that are slow or revoked, with real workers."""

import asyncio

import psutil
import pytest

from dpsplit.common.errors import InvalidInputError, NoSpareCapacityError, UnavailableError
from dpsplit.common.tasks import TERMINATION_MESSAGE
from dpsplit.configuration.endpoints import EdgeEndpoint
from dpsplit.edge import worker_pool
from dpsplit.edge.balancing import Balancer
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.datagrams import EdgeState, Status
from dpsplit.protocol.fleet_statement import ServerAddress
from dpsplit.protocol.identity import Role
from tests.edge.test_partial_failures import find_worker, get_errors
from tests.support.control_room import run_in_background
from tests.support.deployment import wait_until
from tests.support.detection import RunningDevice
from tests.support.edge_cluster import EdgeCluster


@pytest.fixture
def pools(monkeypatch):
    """The worker pool of each edge that starts."""
    pools, run_workers = [], worker_pool.WorkerPool.run_workers
    monkeypatch.setattr(worker_pool.WorkerPool, "run_workers", lambda pool: pools.append(pool) or run_workers(pool))
    return pools


async def throttle_process(process: psutil.Process):
    try:
        while True:
            process.suspend()
            await asyncio.sleep(0.1)
            process.resume()
            await asyncio.sleep(0.1)
    finally:
        process.resume()


async def test_standby_session_reserves_nothing_and_joins_no_round_until_it_gets_an_epoch(tmp_path, pools):
    async with EdgeCluster(tmp_path).run_servers() as cluster:
        device, (pool,) = await cluster.enroll_device(), pools
        session, (worker,) = await cluster.open_session(device, is_standby=True), pool.list_serving_workers()
        session.epoch = 0
        await session.release_until(lambda reply: reply.status == Status.OK)
        status = await cluster.wait_for_edge_status(lambda status: status.release_counts["ok"])
        assert status.session_count == status.idle_session_count == 0 and not pool.get_online_devices()
        assert worker.report.frame_rate < 15
        session.epoch = 2
        await session.release_until(
            lambda reply: "camera" in pool.get_online_devices() and worker.report.frame_rate >= 15
        )
        with pytest.raises(UnavailableError, match="holds the primary session"):
            await cluster.open_session(device, is_standby=True)


async def test_edge_at_half_its_cpu_is_named_asks_devices_to_move_and_takes_none_back(tmp_path):
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster:
        session = await cluster.open_session(await cluster.enroll_device())
        async with run_in_background(throttle_process(find_worker(session))):
            await session.release_until(lambda reply: reply.edge_state == EdgeState.SHEDDING)
            status = await cluster.wait_for_status(lambda status: "edge-0" in get_errors(status))
            assert "worker 0 is slow" in get_errors(status)["edge-0"]
            with pytest.raises(NoSpareCapacityError):
                await cluster.open_session(await cluster.enroll_device("other"), is_optional=True)
        await cluster.wait_for_edge_status(lambda status: status.spare_frame_rate and not status.problems)


async def test_move_to_the_edge_of_the_standby_opens_no_session(tmp_path):
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster, cluster.run_device() as running:
        link = running.device.driver._link
        await wait_until(lambda: link._standby)
        standby_session = link._standby
        link.leave_edge("a fault")
        await wait_until(lambda: link.edge == standby_session.edge)
        assert link._primary is standby_session
        await running.detect_until_offloaded()


async def test_device_moves_to_an_edge_that_only_its_own_edge_can_name(tmp_path, monkeypatch):
    monkeypatch.setattr(Balancer, "is_outdated", lambda balancer: balancer._runtime.name == "edge-0")
    async with EdgeCluster(tmp_path).run_servers() as cluster, cluster.run_device() as running:
        await running.detect_until_offloaded()
        monkeypatch.delattr("dpsplit.device.link.edge_search.EdgeDirectory.follow_accountants")
        edges = (EdgeEndpoint(name="added", port=next(generate_free_ports()), worker_count=1),)
        await cluster.start_server(Role.EDGE, "added", cluster.configuration.model_copy(update={"edges": edges}))
        link = running.device.driver._link
        await running.detect_until(lambda result: link.edge.name == "added" and result.source == "offloaded")


async def test_device_opens_a_standby_with_an_unpublished_edge_that_starts_later(tmp_path, monkeypatch):
    monkeypatch.setattr("dpsplit.device.link.edge_link.STANDBY_DELAY_S", 0.01)
    monkeypatch.setattr("dpsplit.device.link.edge_link._MAX_STANDBY_DELAY_S", 0.2)
    async with EdgeCluster(tmp_path).run_servers() as cluster, cluster.run_device() as running:
        await running.detect_until_offloaded()
        edges = (EdgeEndpoint(name="added", port=next(generate_free_ports()), worker_count=1),)
        await cluster.start_server(Role.EDGE, "added", cluster.configuration.model_copy(update={"edges": edges}))
        link = running.device.driver._link
        await running.detect_until(lambda result: link._standby and link._standby.edge.name == "added")


async def test_published_edge_can_be_a_home(tmp_path):
    async with EdgeCluster(tmp_path).run_servers() as cluster:
        edge = EdgeEndpoint(name="added", port=next(generate_free_ports()), worker_count=1)
        with pytest.raises(InvalidInputError, match="no edge named 'added'"):
            await RunningDevice(await cluster.enroll_device("early"), home_edge="added").device.run()
        runtime = await cluster.enroll_device()
        await cluster.start_server(Role.EDGE, "added", cluster.configuration.model_copy(update={"edges": (edge,)}))
        async with cluster.open_operator() as operator:
            servers = (
                *operator.runtime.fleet.statement.servers,
                ServerAddress(Role.EDGE, "added", edge.host, edge.port),
            )
            await operator.change_statement(operator.build_action("publish_servers", ""), servers=servers)
        async with cluster.run_device(runtime, home_edge="added") as running:
            await running.detect_until_offloaded()
            assert running.device.driver._link.edge.name == "added"


@pytest.mark.parametrize("has_standby_restarted", [False, True])
async def test_terminated_edge_serves_until_its_device_has_moved(tmp_path, monkeypatch, caplog, has_standby_restarted):
    monkeypatch.setattr("dpsplit.edge.balancing._MIN_HANDOVER_S", 600)
    monkeypatch.setattr("dpsplit.edge.balancing._MAX_HANDOVER_S", 600)
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster, cluster.run_device() as running:
        link = running.device.driver._link
        await running.detect_until(lambda result: link._standby and result.source == "offloaded")
        edge, other_edge, other_device = link.edge, link._standby.edge, await cluster.enroll_device("other")
        if has_standby_restarted:
            await cluster.stop_server(other_edge.name)
            await cluster.start_server(other_edge.role, other_edge.name)
        await cluster.wait_for_edge_status(lambda status: status.session_count or status.idle_session_count, edge)
        cluster.tasks[edge.name].cancel(TERMINATION_MESSAGE)
        await running.detect_until(lambda result: link.edge == other_edge)
        assert not cluster.tasks[edge.name].done() and "it is stopping" in caplog.text
        with pytest.raises(UnavailableError):
            await cluster.open_session(other_device, edge)
        await wait_until(cluster.tasks[edge.name].cancelled)
        await running.detect_until_offloaded()


async def test_output_that_a_stalled_worker_sends_late_is_not_lost(tmp_path, pools, monkeypatch):
    monkeypatch.setattr(worker_pool, "REPLACEMENT_STALL_S", 600)
    exchange_feed, calls, outputs = worker_pool.WorkerPool.exchange_feed, [], []

    async def record_exchange(pool, content):
        calls.append(content)
        answers = await exchange_feed(pool, content)
        outputs.extend(answers)
        return answers

    monkeypatch.setattr(worker_pool.WorkerPool, "exchange_feed", record_exchange)
    async with EdgeCluster(tmp_path).run_servers() as cluster:
        process = find_worker(await cluster.open_session(await cluster.enroll_device()))
        await wait_until(lambda: outputs)
        unanswered_count = len(calls) - len(outputs)
        process.suspend()
        await wait_until(
            lambda: not pools[0].list_serving_workers() and len(calls) - len(outputs) > unanswered_count + 3
        )
        process.resume()
        await wait_until(lambda: len(calls) - len(outputs) <= unanswered_count)


async def test_device_learns_from_its_standby_that_its_edge_is_revoked(tmp_path, monkeypatch):
    monkeypatch.setattr("dpsplit.device.link.edge_session.STANDBY_HEARTBEAT_INTERVAL_S", 0.5)
    monkeypatch.setattr("dpsplit.transport.statement_relay._DEVICE_POLL_INTERVAL_S", 3600)
    monkeypatch.setattr("dpsplit.edge.server._Edge._apply_statement", apply_statement_unless_revoked)
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster, cluster.run_device() as running:
        link = running.device.driver._link
        await running.detect_until(lambda result: link._standby and result.source == "offloaded")
        revoked_session, standby_session = link._primary, link._standby
        async with cluster.open_operator() as operator:
            action = operator.build_action("revoke_certificate", "")
            await operator.change_statement(action, revoked_credential_keys=[revoked_session.identity.key_digest])
        await wait_until(lambda: running.device.driver._runtime.fleet.is_revoked(revoked_session.identity))
        await running.detect_until_offloaded()
        assert link._primary is standby_session


def apply_statement_unless_revoked(edge):
    """A compromised edge keeps serving."""
    if not edge._runtime.fleet.is_revoked(edge._runtime.credentials.identity):
        edge._pool.apply_statement(edge._runtime.fleet.statement)
