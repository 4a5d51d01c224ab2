"""Paths on which a revoked key is still accepted."""

import asyncio
import contextlib

import aiohttp
import pytest
from msgspec.structs import replace

from dpsplit.common.errors import DpsplitError
from dpsplit.pki.revocation import revoke_credentials
from dpsplit.protocol.datagrams import Status
from dpsplit.protocol.fleet_statement import PUSH_STATEMENT
from dpsplit.protocol.identity import Role
from tests.pki.test_fleet_statement import read_statement, sign_as
from tests.support.accountant import open_operator
from tests.support.edge_cluster import EdgeCluster, PartitionedNetwork
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.store_cluster import manage_members, start_members


@pytest.mark.xfail(reason="bug 405: etcd's peer port knows no revocation", raises=OpenBugError)
@pytest.mark.parametrize("deployment_options", [{"store_kind": "etcd"}])
async def test_peer_port_refuses_a_revoked_store_member(deployment):
    endpoint, _, revoked_endpoint = deployment.configuration.store.members
    context = deployment.build_runtime(Role.STORE, revoked_endpoint.name).credentials.client_context

    async def is_admitted():
        with contextlib.suppress(aiohttp.ClientError):
            url = f"https://{endpoint.host}:{endpoint.peer_port}/members"
            async with aiohttp.ClientSession() as session, session.get(url, ssl=context) as response:
                return response.ok
        return False

    async with manage_members(deployment) as members:
        await start_members(members)
        assert await is_admitted()
        async with open_operator(deployment) as operator:
            await revoke_credentials(operator, deployment.authority, Role.STORE, [revoked_endpoint.name])
        is_revoked_key_admitted = await is_admitted()
    with expect_open_bug():
        assert not is_revoked_key_admitted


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
