"""Edges that answer but cannot do all of their job."""

import asyncio
import contextlib
import dataclasses
import time

import psutil
import pytest

from dpsplit.common.errors import NoSpareCapacityError, UnavailableError
from dpsplit.configuration.endpoints import EdgeEndpoint
from dpsplit.detector.model import load_packaged_model
from dpsplit.edge import balancing, dependency, worker_pool
from dpsplit.edge.model_cache import ModelCache
from dpsplit.edge.worker_state import WorkerState
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.datagrams import EdgeState, Kind, Status
from dpsplit.protocol.edge_messages import LIST_EDGES, LISTING_LIFETIME_S
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from tests.support.approval import serve_model
from tests.support.command import is_running
from tests.support.edge_cluster import TIMEOUT_S, EdgeCluster, poll_until


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(dependency, "MAX_STALENESS_S", 0)
    monkeypatch.setattr(balancing, "_POLL_INTERVAL_S", 0.2)


def find_worker(session):
    (worker,) = (
        process
        for process in psutil.Process().children()
        if any(item.laddr.port == session.ticket.datagram_port for item in process.net_connections("udp"))
    )
    return worker


async def commit_next_version(cluster):
    model = load_packaged_model()
    model = model.replace_trainable_vector(model.get_trainable_vector() + 0.001)
    await serve_model(cluster.deployment, model.content)
    return model


def get_errors(status):
    servers = [server for server in status["servers"] if server["role"] not in (Role.FEED, Role.AGGREGATION_HELPER)]
    return {server["name"]: server["error"] for server in servers if server["error"]}


async def test_policies_and_versions_apply_while_a_worker_is_stopped(tmp_path, monkeypatch):
    monkeypatch.setattr(worker_pool, "REPLACEMENT_STALL_S", 600)
    async with EdgeCluster(tmp_path, worker_count=2).run_servers() as cluster, cluster.open_operator() as operator:
        device = await cluster.enroll_device()
        find_worker(await cluster.open_session(device)).suspend()
        status = await cluster.wait_for_status(lambda status: "edge-0" in get_errors(status))
        assert "does not answer" in get_errors(status)["edge-0"]
        assert await cluster.get_health_response(cluster.configuration.edges[0]) == (503, get_errors(status)["edge-0"])
        model = await commit_next_version(cluster)
        session = await cluster.open_session(device)
        await session.release_until(lambda reply: (reply.status, reply.latest_version) == (Status.OK, 2), model)
        await operator.set_offloading_stopped(True)
        await session.release_until(lambda reply: reply.status == Status.STOPPED)
        await operator.set_offloading_stopped(False)
        await session.release_until(lambda reply: reply.status == Status.OK)
        await operator.revoke_devices([device.name])
        await poll_until(session.send_release, lambda reply: reply is None)


@pytest.mark.parametrize("inject_fault", [psutil.Process.suspend, psutil.Process.kill])
async def test_failed_worker_is_replaced_by_one_with_the_model(tmp_path, inject_fault):
    async with EdgeCluster(tmp_path).run_servers() as cluster:
        device = await cluster.enroll_device()
        inject_fault(worker := find_worker(await cluster.open_session(device)))
        with pytest.raises(UnavailableError, match="worker"):
            await cluster.open_session(device)
        await cluster.wait_for_edge_status(lambda status: status.replaced_worker_count and not status.problems)
        assert not is_running(worker.pid)
        reply = await (await cluster.open_session(device)).release_until(lambda reply: reply.status != Status.DEADLINE)
        assert (reply.status, reply.latest_version) == (Status.OK, 1)


async def test_outdated_edge_is_named_and_asks_its_devices_to_move(tmp_path):
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster:
        device = await cluster.enroll_device()
        cluster.networks["edge-0"].unreachable_roles.update([Role.COORDINATOR, Role.EDGE])
        await commit_next_version(cluster)
        with pytest.raises(UnavailableError, match="has version 1, not yet 2"):
            await cluster.open_session(device, minimum_version=2)
        status = await cluster.wait_for_status(lambda status: list(get_errors(status)) == ["edge-0"])
        assert "cannot fetch the serving model: " in get_errors(status)["edge-0"]
        session = await cluster.open_session(device)
        await session.release_until(lambda reply: reply.edge_state == EdgeState.SHEDDING and reply.status == Status.OK)
        with pytest.raises(NoSpareCapacityError, match="is unhealthy: cannot fetch the serving model"):
            await cluster.open_session(device, is_optional=True)
        cluster.networks["edge-0"].unreachable_roles.clear()
        await session.release_until(lambda reply: reply.edge_state != EdgeState.SHEDDING)
        await cluster.wait_for_status(lambda status: not get_errors(status))


async def test_edge_whose_download_stalls_asks_its_devices_to_move(tmp_path, monkeypatch):
    fetch_model = ModelCache._fetch_model

    async def stall_first_edge(cache, statement):
        if cache._runtime.name == "edge-0" and statement.version > 1:
            await asyncio.Event().wait()
        return await fetch_model(cache, statement)

    monkeypatch.setattr(ModelCache, "_fetch_model", stall_first_edge)
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster:
        cluster.networks["edge-0"].unreachable_roles.add(Role.EDGE)
        session = await cluster.open_session(await cluster.enroll_device())
        await commit_next_version(cluster)
        await session.release_until(lambda reply: reply.edge_state == EdgeState.SHEDDING and reply.status == Status.OK)
        with pytest.raises(NoSpareCapacityError, match=r"is unhealthy: \w"):
            await cluster.open_session(await cluster.enroll_device("other"), is_optional=True)


async def test_edges_ask_no_device_to_move_during_an_outage_of_the_control_plane(tmp_path):
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster:
        device = await cluster.enroll_device()
        session = await cluster.open_session(device)
        for name in ("edge-0", "edge-1"):
            cluster.networks[name].unreachable_roles.update([Role.ACCOUNTANT, Role.COORDINATOR])
        end_s, replies = time.monotonic() + LISTING_LIFETIME_S + 2, []
        while time.monotonic() < end_s:
            replies.append(await session.release_until(lambda reply: reply.status == Status.OK))
            await asyncio.sleep(0.1)
        assert not any(reply.edge_state == EdgeState.SHEDDING for reply in replies)


async def test_edge_starts_with_a_version_that_it_cannot_run_and_names_the_cause(tmp_path, monkeypatch):
    load_model = worker_pool.WorkerPool.load_model

    async def load_outdated_first_version(pool, version, model):
        await load_model(pool, version, dataclasses.replace(model, format_version=2) if version == 1 else model)

    monkeypatch.setattr(worker_pool.WorkerPool, "load_model", load_outdated_first_version)
    async with EdgeCluster(tmp_path).run_servers() as cluster:
        code, text = await cluster.get_health_response(cluster.configuration.edges[0])
        assert code == 503 and "format_version = 2" in text
        await commit_next_version(cluster)
        await cluster.wait_for_edge_status(lambda status: status.latest_version == 2 and not status.problems)


async def test_full_edge_asks_devices_to_move_once_an_added_edge_has_spare_capacity(tmp_path, monkeypatch):
    apply_report = WorkerState.apply_report

    def apply_report_of_slow_worker(worker, report):
        if report.frame_rate:
            report.spare_frame_rate = -report.frame_rate
        apply_report(worker, report)

    async def list_edge_names():
        listings = await device.client.call_method(accountant, LIST_EDGES, Empty(), timeout_s=TIMEOUT_S)
        assert all(listing.max_frame_rate > listing.spare_frame_rate for listing in listings if listing.frame_rate)
        return sorted(listing.name for listing in listings)

    monkeypatch.setattr(WorkerState, "apply_report", apply_report_of_slow_worker)
    async with EdgeCluster(tmp_path).run_servers() as cluster:
        device, accountant = await cluster.enroll_device(), cluster.configuration.accountants[0]
        session = await cluster.open_session(device)
        moving = asyncio.create_task(session.release_until(lambda reply: reply.edge_state == EdgeState.SHEDDING))
        await cluster.wait_for_edge_status(lambda status: status.session_count and not status.spare_frame_rate)
        with pytest.raises(NoSpareCapacityError, match="no spare capacity"):
            await cluster.open_session(await cluster.enroll_device("other"), is_optional=True)
        await asyncio.sleep(1)
        assert not moving.done()
        edges = (EdgeEndpoint(name="added", port=next(generate_free_ports()), worker_count=1),)
        await cluster.start_server(Role.EDGE, "added", cluster.configuration.model_copy(update={"edges": edges}))
        await moving
        assert await list_edge_names() == ["added", "edge-0"]
        await cluster.wait_for_status(lambda status: len(status["districts"]) == 2)
        await cluster.stop_server("added")
        await poll_until(list_edge_names, lambda names: names == ["edge-0"])


@pytest.mark.parametrize("options", [{"edge_count": 2}, {"worker_count": 2}], ids=["other_edge", "same_edge"])
async def test_device_moves_from_a_full_worker_to_one_with_spare_capacity(tmp_path, monkeypatch, options):
    apply_report, used_ports = WorkerState.apply_report, []

    def apply_report_of_slow_worker(worker, report):
        if report.frame_rate and worker.datagram_port not in used_ports:
            used_ports.append(worker.datagram_port)
        if worker.datagram_port in used_ports[:1]:
            report.spare_frame_rate = -report.frame_rate
        apply_report(worker, report)

    monkeypatch.setattr(WorkerState, "apply_report", apply_report_of_slow_worker)
    async with EdgeCluster(tmp_path, **options).run_servers() as cluster, cluster.run_device() as running:
        await running.detect_until(lambda result: len(used_ports) == 2 and result.source == "offloaded")


async def test_failover_takes_a_full_edge(tmp_path, monkeypatch):
    monkeypatch.setattr(WorkerState, "has_capacity", lambda *_, **__: False)
    async with EdgeCluster(tmp_path, edge_count=2).run_servers() as cluster:
        await cluster.stop_server("edge-0")
        async with cluster.run_device() as running:
            await running.detect_until_offloaded()


async def test_edge_advertises_forwarded_ports_and_names_one_that_is_not_forwarded(tmp_path):
    async with EdgeCluster(tmp_path).run_servers() as cluster:
        device, (edge,), ports = await cluster.enroll_device(), cluster.configuration.edges, generate_free_ports()
        mapping = {key: next(ports) for key in ("port", "datagram_port", "listen_datagram_port")}
        edges = (edge.model_copy(update=mapping | {"listen_port": edge.port}),)
        await cluster.stop_server(edge.name)
        await cluster.start_server(Role.EDGE, edge.name, cluster.configuration.model_copy(update={"edges": edges}))
        for _ in range(3):
            assert (await cluster.open_session(device)).ticket.datagram_port == mapping["datagram_port"]
        status = await cluster.wait_for_edge_status(lambda status: status.problems)
        assert f"UDP port {mapping['datagram_port']} of 127.0.0.1 is unreachable" in status.problems[0].description
        session = await cluster.open_session(device, port=mapping["listen_datagram_port"])
        await session.release_until(lambda reply: reply.status == Status.OK)
        await cluster.wait_for_edge_status(lambda status: not status.problems)


async def test_camera_that_offloads_nothing_is_named_and_not_counted(tmp_path):
    @contextlib.contextmanager
    def send_repeatedly(send_message):
        task = asyncio.create_task(poll_until(send_message, lambda reply: False))
        yield
        task.cancel()

    async with EdgeCluster(tmp_path).run_servers() as cluster:
        session = await cluster.open_session(await cluster.enroll_device())
        with send_repeatedly(session.send_release):
            await cluster.wait_for_edge_status(lambda status: status.session_count == 1)
        with send_repeatedly(lambda: session.exchange_message(Kind.IDLE_REASON, b"no_video")):
            status = await cluster.wait_for_edge_status(lambda status: status.idle_session_count)
        assert (status.session_count, status.idle_devices) == (0, {"camera": "no_video"})
