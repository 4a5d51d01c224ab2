"""A revoked etcd member takes no part in replication, and a new key replaces it."""

import asyncio
import contextlib
import shutil
import signal
import ssl

import aiohttp
import psutil
import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.identity import Role
from dpsplit.trust.revocation import revoke_credentials
from tests.store.test_etcd_maintenance import write_configuration
from tests.support.accountant import open_operator
from tests.support.command import run_command_async
from tests.support.deployment import wait_until
from tests.support.store import open_store
from tests.support.store_cluster import CounterLoad, manage_members, start_members, wait_until_ready

pytestmark = pytest.mark.slow


@pytest.fixture
def deployment_options():
    return {"store_kind": "etcd"}


@pytest.fixture
async def members(deployment):
    async with manage_members(deployment) as members:
        await start_members(members)
        yield members


def build_context(deployment, *identity):
    context = deployment.build_runtime(*identity).credentials.client_context
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    return context


async def list_member_names(endpoint, context):
    """Return None if the peer port refuses the key of `context`."""
    with contextlib.suppress(aiohttp.ClientError):
        url = f"https://{endpoint.host}:{endpoint.peer_port}/members"
        async with aiohttp.ClientSession() as session, session.get(url, ssl=context) as response:
            return sorted(member.get("name", "") for member in await response.json())
    return None


async def wait_for_member_names(endpoint, context, expected_names):
    async with asyncio.timeout(60):
        while await list_member_names(endpoint, context) != expected_names:  # noqa: ASYNC110
            await asyncio.sleep(0.05)


async def revoke_member(deployment, member):
    async with open_operator(deployment) as operator:
        return await revoke_credentials(operator, deployment.authority, Role.STORE, [member.name])


async def test_peer_port_refuses_a_revoked_store_member(deployment, members):
    *endpoints, _ = deployment.configuration.store.members
    names = [member.name for member in members]
    valid_context, _, revoked_context = (build_context(deployment, Role.STORE, name) for name in names)
    await wait_for_member_names(endpoints[0], revoked_context, names)
    for role in set(Role) - {Role.STORE, Role.AGGREGATION_HELPER}:
        assert await list_member_names(endpoints[0], build_context(deployment, role)) is None, role
    reader, writer = await asyncio.open_connection(endpoints[0].host, endpoints[0].peer_port, ssl=revoked_context)
    writer.write(b"GET /raft/probing HTTP/1.1\r\nHost: member\r\n\r\n")
    assert b"200 OK" in await reader.readline()
    async with open_store(deployment) as store, CounterLoad(store) as load:
        await revoke_member(deployment, members[2])
        with contextlib.closing(writer), contextlib.suppress(OSError):
            await asyncio.wait_for(reader.read(), 60)
        assert reader.at_eof() or reader.exception()
        for endpoint in endpoints:
            await wait_for_member_names(endpoint, valid_context, names[:2])  # so etcd no longer calls it either
            await wait_for_member_names(endpoint, revoked_context, None)
        await load.wait_for_progress()

        [proxy] = [item for item in psutil.Process(members[0].process.pid).children() if item.name() != "etcd"]
        proxy.kill()
        await wait_until(lambda: not proxy.is_running())
        await wait_for_member_names(endpoints[0], valid_context, names[:2])
        assert await list_member_names(endpoints[0], revoked_context) is None
        await load.wait_for_progress()


async def test_revoked_member_gets_a_new_key_while_the_store_is_down(deployment, members):
    write_configuration(deployment)
    directory, name = deployment.directory, members[2].name
    async with open_store(deployment) as store, CounterLoad(store) as load:
        await load.wait_for_progress()
        await revoke_member(deployment, members[2])
        for member in members[1:]:
            await member.kill()
        members[1].start()
        shutil.rmtree(directory / "credentials/store" / name)
        await run_command_async(directory, "enroll", "request", name, "--role", "store")
        arguments = "enroll", "sign", f"{name}.csr", "--role", "store"
        assert "has not logged them" in await run_command_async(directory, *arguments, expected_status=1)
        await run_command_async(directory, "enroll", "install", f"{name}.bundle")
        members[2].start()
        await wait_until_ready(members)
        await load.wait_for_progress()
        await run_command_async(directory, *arguments)
        assert await revoke_member(deployment, members[0]) == [members[0].name]
        await load.wait_for_progress()


async def test_members_replicate_through_a_rotation_which_ends_the_old_certificates(deployment, members):
    write_configuration(deployment)
    endpoint, names = deployment.configuration.store.members[0], [member.name for member in members]
    old_context = build_context(deployment, Role.STORE, names[1])
    deployment.build_runtime(Role.OPERATOR)
    for step in "start", "switch", "finish":
        await run_command_async(deployment.directory, "rotate", step, "--force", "--yes")
        for member in members:  # each rejoins members that still run with the previous step's credentials
            await member.kill()
            await start_members([member])
            assert "learner_started" in member.get_events()
        old_context.load_verify_locations(deployment.build_runtime(Role.STORE).credentials.authority_path)
        await wait_for_member_names(endpoint, old_context, None if step == "finish" else names)
    async with open_operator(deployment) as operator:
        actions = [item.action for item in await operator.read_actions()]
    assert actions == ["start_rotation", "switch_rotation", "finish_rotation"]


async def test_revocation_that_would_stop_the_store_is_refused(deployment, members):
    await members[2].kill()
    with pytest.raises(InvalidInputError, match=f"{members[2].name} does not serve"):
        await revoke_member(deployment, members[1])
    assert await revoke_member(deployment, members[2]) == [members[2].name]


async def test_member_stops_if_it_cannot_remove_a_revoked_voter(deployment, members):
    """The third member was admitted just after the command's check, and cannot become a voter."""
    await members[2].kill()
    members[2].start({"member_wiped": signal.SIGKILL})
    await wait_until(lambda: not members[2].process.is_alive())
    key_digest = deployment.build_runtime(Role.STORE, members[1].name).credentials.identity.key_digest
    async with open_operator(deployment) as operator:
        action = operator.build_action("revoke_certificate", "")
        await operator.change_statement(action, revoked_credential_keys=[key_digest])
    supervisor = psutil.Process(members[0].process.pid)
    await wait_until(lambda: len(supervisor.children()) == 1)
    assert supervisor.children()[0].name() != "etcd"
