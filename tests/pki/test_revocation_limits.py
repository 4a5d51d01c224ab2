"""Paths on which a revoked key is still accepted."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from dpsplit.common.errors import DpsplitError
from dpsplit.protocol.datagrams import Status
from dpsplit.protocol.fleet_statement import PUSH_STATEMENT
from dpsplit.protocol.identity import Role
from tests.pki.test_fleet_statement import read_statement, sign_as
from tests.support.accountant import open_operator
from tests.support.edge_cluster import EdgeCluster, PartitionedNetwork
from tests.support.open_bugs import OpenBugError, expect_open_bug


@pytest.mark.xfail(reason="bug 418: a later statement replaces the revocations", raises=OpenBugError)
async def test_stolen_operator_key_cannot_undo_a_revocation(fleet):
    stolen, revoked = (fleet.deployment.build_runtime(Role.OPERATOR, name) for name in ("stolen", "revoked"))
    await fleet.run_command("revoke", "revoked", "--role", "operator")
    state = await read_statement(fleet, "edge-0")
    assert state.is_revoked(revoked.credentials.identity)
    signed = sign_as(stolen, replace(state.statement, number=state.min_new_number, revoked_credential_keys=()))
    with contextlib.suppress(DpsplitError):
        await stolen.client.call_method(fleet.configuration.edges[0], PUSH_STATEMENT, signed, timeout_s=60)
    state = await read_statement(fleet, "edge-0")
    with expect_open_bug():
        assert state.is_revoked(revoked.credentials.identity)


@pytest.mark.xfail(reason="bug 419: an edge that reaches no server serves until the grant ends", raises=OpenBugError)
async def test_partitioned_edge_stops_serving_a_revoked_device(tmp_path):
    async with EdgeCluster(tmp_path).run_servers() as cluster:
        device, network = await cluster.enroll_device(), PartitionedNetwork()
        network.unreachable_roles.add(Role.EDGE)
        for name, server_network in cluster.networks.items():
            server_network.unreachable_roles.update(Role if name == "edge-0" else [Role.EDGE])
        await cluster.wait_for_edge_status(lambda status: "partitioned" in str(status.problems))
        async with open_operator(cluster.deployment, network=network) as operator:
            await operator.revoke_devices(["camera"])
        await asyncio.sleep(3)  # three polls of the statement
        reply = None
        with contextlib.suppress(DpsplitError):
            session = await cluster.open_session(device)
            reply = await session.release_until(lambda item: item.status not in (Status.DEADLINE, Status.OVERLOADED))
    with expect_open_bug():
        assert reply is None or reply.status != Status.OK
