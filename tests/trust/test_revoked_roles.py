"""A revoked key of each role is refused by every server, by etcd's peer ports and by the broker."""

import asyncio
import contextlib
import ssl

import pytest

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.endpoints import FeedSettings
from dpsplit.counts.broker.service import run_broker
from dpsplit.launcher.feed_setup import build_feed_service_table
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.launcher.roles import load_entry_point
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.trust.revocation import revoke_credentials
from tests.support.accountant import DeviceRun, enroll_devices, open_operator
from tests.support.broker import requires_mosquitto
from tests.support.deployment import Deployment, run_role
from tests.support.edge_cluster import poll_until
from tests.support.page import run_in_background
from tests.support.store_cluster import manage_members, start_members

MQTT_CONNECT_PACKET = b"\x10\x14\x00\x04MQTT\x05\x02\x00\x3c\x00\x00\x07dpsplit"
PEER_REQUEST = b"GET /version HTTP/1.1\r\nHost: member\r\n\r\n"
SERVER_ROLES = Role.ACCOUNTANT, Role.AGGREGATION_HELPER, Role.COORDINATOR, Role.EDGE, Role.FEED


async def is_answered(runtime, port, request):
    context = runtime.credentials.build_context(ssl.PROTOCOL_TLS_CLIENT, runtime.credentials.authority_path)
    reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context)
    with contextlib.closing(writer), contextlib.suppress(OSError):
        writer.write(request)
        return bool(await reader.read(1))
    return False


async def is_refused_as_revoked(runtime, endpoint):
    try:
        await runtime.client.call_method(endpoint, GET_HEALTH, Empty(), timeout_s=60)
    except DpsplitError as error:
        return f"{runtime.role} {runtime.name} is revoked" in str(error)
    return False


@requires_mosquitto
@pytest.mark.slow
async def test_revoked_key_of_each_role_is_refused_everywhere(tmp_path):
    broker_port = next(generate_free_ports())
    deployment = Deployment(tmp_path, store_kind="etcd", overrides={"feed_services": [build_feed_service_table()]})
    configuration, callers = deployment.configuration, {}
    for role in Role:
        directory = configuration.get_credentials_directory(role, "stolen")
        deployment.authority.issue_credentials(directory, role, "stolen")
        callers[role] = deployment.build_runtime(role, "stolen")
    endpoints = [endpoint for role in Role for endpoint in configuration.get_endpoints(role)]
    assert {endpoint.role for endpoint in endpoints} == {Role.STORE, *SERVER_ROLES}
    peer_ports = [member.peer_port for member in configuration.store.members]

    async def list_admissions():
        """Return each pair of a role and a server or port that does not refuse its key."""
        admissions = set()
        for role, caller in callers.items():
            admissions |= {(role, item.name) for item in endpoints if not await is_refused_as_revoked(caller, item)}
            for port, request in (broker_port, MQTT_CONNECT_PACKET), *((port, PEER_REQUEST) for port in peer_ports):
                if await is_answered(caller, port, request):
                    admissions.add((role, port))
        return admissions

    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(deployment.close)
        await start_members(await stack.enter_async_context(manage_members(deployment)))
        for role in SERVER_ROLES:
            for endpoint in configuration.get_endpoints(role):
                runtime = deployment.build_runtime(role, endpoint.name)
                await stack.enter_async_context(run_role(load_entry_point(role), runtime))
        broker = deployment.build_runtime(Role.MONITOR, "feed-broker")
        broker.configuration = configuration.model_copy(update={"feed": FeedSettings(port=broker_port)})
        await stack.enter_async_context(run_in_background(run_broker(broker)))
        await asyncio.wait_for(broker.fleet.current.wait(), 60)
        await enroll_devices(deployment, ["stolen"])
        await (run := DeviceRun(callers[Role.DEVICE])).open_incarnation()
        expected = {(role, endpoint.name) for role in Role for endpoint in endpoints}
        expected |= {(role, broker_port) for role in (Role.EDGE, Role.FEED, Role.MONITOR)}
        expected |= {(Role.STORE, port) for port in peer_ports}
        await poll_until(list_admissions, expected.__eq__)

        async with open_operator(deployment) as operator:
            await operator.revoke_devices(["stolen"])
            for role in set(Role) - {Role.DEVICE}:
                await revoke_credentials(operator, deployment.authority, role, ["stolen"])
        await poll_until(list_admissions, set().__eq__)
        with pytest.raises(DpsplitError, match="revoked"):
            await run.reserve_budget(16_000)
        assert await is_answered(deployment.build_runtime(Role.MONITOR), broker_port, MQTT_CONNECT_PACKET)
