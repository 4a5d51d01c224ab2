"""Paths on which a revoked key is still accepted."""

import asyncio
import contextlib

import pytest

from dpsplit.administration.operator_client import open_operator_client
from dpsplit.common.errors import (
    CallerRefusedError,
    DpsplitError,
    InvalidInputError,
    PermissionDeniedError,
    UnavailableError,
)
from dpsplit.protocol.datagrams import Status
from dpsplit.protocol.fleet_statement import (
    MAX_REVOKED_CREDENTIAL_COUNT,
    PUSH_STATEMENT,
    REPORT_STATEMENT,
    FleetStatement,
)
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.transport import statement_relay
from dpsplit.trust.revocation import revoke_credentials
from tests.support.accountant import open_operator
from tests.support.edge_cluster import EdgeCluster, PartitionedNetwork
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.trust.test_fleet_statement import read_statement, sign_as


async def test_stolen_operator_key_cannot_undo_a_revocation(fleet):
    stolen, revoked = (fleet.deployment.build_runtime(Role.OPERATOR, name) for name in ("stolen", "revoked"))
    device = await fleet.enroll_device()
    await fleet.run_command("revoke", "camera")
    await fleet.run_command("revoke", "revoked", "--role", "operator")
    statement = (state := await read_statement(fleet, "edge-0")).statement
    omitting = FleetStatement(
        deployment_id=statement.deployment_id, number=state.min_new_number, servers=statement.servers
    )
    edge = fleet.configuration.edges[0]
    await stolen.client.call_method(edge, PUSH_STATEMENT, sign_as(stolen, omitting), timeout_s=60)
    for _ in range(2):  # before and after a restart
        assert (await read_statement(fleet, "edge-0")).statement == omitting
        for caller in revoked, device:
            with pytest.raises(CallerRefusedError):
                await caller.client.call_method(edge, GET_HEALTH, Empty(), timeout_s=60)
        await fleet.stop_server("edge-0")
        await fleet.start_server(Role.EDGE, "edge-0")
    await fleet.run_command("revoke", "stolen", "--role", "operator")
    state = await read_statement(fleet, "edge-0")
    assert state.is_revoked(revoked.credentials.identity) and state.is_revoked(device.credentials.identity)


async def test_stolen_operator_key_is_revoked_before_the_log_names_its_successor(fleet):
    await fleet.run_command("enroll", "operator", "successor", "--revoke", "operator")
    async with open_operator_client(fleet.deployment.build_runtime(Role.OPERATOR, "successor")) as client:
        actions = await client.read_actions()
    assert [(item.action, *item.changes) for item in actions] == [
        ("revoke_certificate", "operator"),
        ("issue_certificate", "successor"),
    ]
    assert "revoked" in await fleet.run_command("rounds", "pause", expected_status=1)


@pytest.mark.xfail(reason="bug 418: an operator's key can fill the list of revoked keys", raises=OpenBugError)
async def test_stolen_operator_key_cannot_block_its_revocation(fleet):
    stolen = fleet.deployment.build_runtime(Role.OPERATOR, "stolen")
    async with open_operator_client(stolen) as client:
        keys = [index.to_bytes(32) for index in range(MAX_REVOKED_CREDENTIAL_COUNT)]
        await client.change_statement(client.build_action("revoke_certificate", ""), revoked_credential_keys=keys)
    async with open_operator(fleet.deployment) as operator:
        with contextlib.suppress(InvalidInputError):
            await revoke_credentials(operator, fleet.deployment.authority, Role.OPERATOR, ["stolen"])
    state = await read_statement(fleet, "edge-0")
    with expect_open_bug():
        assert state.is_revoked(stolen.credentials.identity)


@pytest.mark.xfail(reason="bug 418: an operator's key alone can revoke a server", raises=OpenBugError)
async def test_stolen_operator_key_cannot_revoke_a_server(fleet):
    accountant = fleet.deployment.build_runtime(Role.ACCOUNTANT).credentials.identity
    async with open_operator_client(fleet.deployment.build_runtime(Role.OPERATOR, "stolen")) as client:
        action = client.build_action("revoke_certificate", "")
        await client.change_statement(action, revoked_credential_keys=[accountant.key_digest])
    state = await read_statement(fleet, "edge-0")
    with expect_open_bug():
        assert not state.is_revoked(accountant)


@pytest.mark.xfail(reason="bug 418: a process accepts a statement that omits a missed revocation", raises=OpenBugError)
async def test_process_that_missed_a_revocation_refuses_a_statement_without_it(fleet):
    stolen, revoked = (fleet.deployment.build_runtime(Role.OPERATOR, name) for name in ("stolen", "revoked"))
    offline = fleet.deployment.build_runtime(Role.DEVICE, "offline").fleet
    await fleet.run_command("revoke", "revoked", "--role", "operator")
    state = await read_statement(fleet, "edge-0")
    omitting = FleetStatement(deployment_id=state.statement.deployment_id, number=state.min_new_number)
    with contextlib.suppress(DpsplitError):
        await offline.adopt_statement(sign_as(stolen, omitting))
    with expect_open_bug():
        assert offline.statement != omitting or offline.is_revoked(revoked.credentials.identity)


async def partition_edge(cluster):
    """Cut the edge off from every server, and return an operator's network that does not reach it either."""
    (network := PartitionedNetwork()).unreachable_roles.add(Role.EDGE)
    for name, server_network in cluster.networks.items():
        server_network.unreachable_roles.update(Role if name == "edge-0" else [Role.EDGE])
    await cluster.wait_for_edge_status(lambda status: "partitioned" in str(status.problems))
    return network


@pytest.mark.slow
@pytest.mark.parametrize("is_stop", [False, True], ids=["revocation", "stop"])
async def test_partitioned_edge_learns_from_a_camera_that_it_must_not_serve(tmp_path, monkeypatch, is_stop):
    monkeypatch.setattr(statement_relay, "_DEVICE_POLL_INTERVAL_S", 0.5)
    async with EdgeCluster(tmp_path).run_servers() as cluster, cluster.run_device() as camera:
        await camera.detect_until(lambda result: result.source == "offloaded")
        device = await cluster.enroll_device("stolen")
        network, edge = await partition_edge(cluster), cluster.configuration.edges[0]
        forged = sign_as(device, FleetStatement(number=1000, is_offloading_stopped=True))
        with pytest.raises(PermissionDeniedError):
            await device.client.call_method(edge, REPORT_STATEMENT, forged, timeout_s=60)
        session = await cluster.open_session(device)
        await session.release_until(lambda reply: reply.status == Status.OK)
        async with open_operator(cluster.deployment, network=network) as operator:
            await (operator.set_offloading_stopped(True) if is_stop else operator.revoke_devices(["stolen"]))
        await cluster.wait_for_edge_status(lambda status: "stops offloading or revokes" in str(status.problems))
        await camera.detect_until(lambda result: result.source != "offloaded")
        with pytest.raises(UnavailableError, match="stops offloading or revokes"):
            await cluster.open_session(device)
        await cluster.wait_for_edge_status(lambda status: status.session_count == 0)

        for server_network in cluster.networks.values():
            server_network.unreachable_roles.clear()
        async with open_operator(cluster.deployment) as operator:
            await operator.set_offloading_stopped(False)
        await camera.detect_until(lambda result: result.source == "offloaded")


@pytest.mark.xfail(reason="bug 419: no camera tells a partitioned edge of the revocation", raises=OpenBugError)
async def test_partitioned_edge_stops_serving_a_revoked_device(tmp_path):
    async with EdgeCluster(tmp_path).run_servers() as cluster:
        device, network = await cluster.enroll_device(), await partition_edge(cluster)
        async with open_operator(cluster.deployment, network=network) as operator:
            await operator.revoke_devices(["camera"])
        await asyncio.sleep(3)  # three polls of the statement
        reply = None
        with contextlib.suppress(DpsplitError):
            session = await cluster.open_session(device)
            reply = await session.release_until(lambda item: item.status not in (Status.DEADLINE, Status.OVERLOADED))
    with expect_open_bug():
        assert reply is None or reply.status != Status.OK
