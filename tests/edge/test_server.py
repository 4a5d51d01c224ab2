import asyncio
import time

import aiohttp
import pytest
from msgspec import structs

from dpsplit.common.errors import FencedError, PermissionDeniedError, UnavailableError
from dpsplit.protocol import budget_messages, messages
from dpsplit.protocol.edge_messages import GET_EDGE_STATUS
from dpsplit.protocol.identity import Role
from dpsplit.protocol.signatures import Signed, Signer
from tests.support.accountant import describe_key
from tests.support.camera_description import CAMERA
from tests.support.detection import DetectionCluster


@pytest.fixture
async def cluster(tmp_path):
    async with DetectionCluster(tmp_path, worker_count=2).run_servers() as cluster:
        yield cluster


def sign_grant(cluster, device_id, incarnation=1, role=Role.ACCOUNTANT, **fields):
    key = describe_key(cluster.deployment.build_runtime(Role.DEVICE, device_id))
    return Signer(cluster.deployment.build_runtime(role).credentials).sign_statement(
        budget_messages.Grant(device_id, incarnation, 10, **{"key": key} | fields)
    )


async def open_session(cluster, runtime, grant):
    request = messages.OpenSessionRequest(grant, "edge-0", CAMERA)
    return await runtime.client.call_method(
        cluster.configuration.edges[0], messages.OPEN_SESSION, request, timeout_s=30
    )


async def wait_for_status(cluster, predicate):
    client, edge = cluster.deployment.build_runtime(Role.MONITOR).client, cluster.configuration.edges[0]
    async with asyncio.timeout(60):
        while True:
            if predicate(await client.call_method(edge, GET_EDGE_STATUS, messages.Empty(), timeout_s=30)):
                return
            await asyncio.sleep(0.1)


async def test_session_needs_the_callers_own_current_grant(cluster):
    runtime = await cluster.enroll_device()
    grant = sign_grant(cluster, "camera", incarnation=2)
    for invalid_grant in (
        sign_grant(cluster, "other"),
        sign_grant(cluster, "other", key=describe_key(runtime)),
        sign_grant(cluster, "camera", key=describe_key(cluster.deployment.build_runtime(Role.DEVICE, "other"))),
        sign_grant(cluster, "camera", key=structs.replace(describe_key(runtime), expires_at_s=int(time.time()) - 1)),
        sign_grant(cluster, "camera", key=None),
        sign_grant(cluster, "camera", role=Role.COORDINATOR),
        Signed(grant.body, b""),
    ):
        with pytest.raises(PermissionDeniedError):
            await open_session(cluster, runtime, invalid_grant)
    await open_session(cluster, runtime, grant)
    with pytest.raises(FencedError):
        await open_session(cluster, runtime, sign_grant(cluster, "camera", incarnation=1))


async def test_restarted_edge_refuses_a_revoked_device(cluster):
    runtime = await cluster.enroll_device()
    async with cluster.open_operator() as operator:
        await operator.revoke_devices(["camera"])
    await cluster.stop_server("edge-0")
    await cluster.start_server(Role.EDGE, "edge-0")
    with pytest.raises(PermissionDeniedError, match="revoked"):
        await open_session(cluster, runtime, sign_grant(cluster, "camera"))


async def test_edge_opens_no_session_before_it_has_read_the_revocations(cluster):
    runtime, grant, error_text = await cluster.enroll_device(), sign_grant(cluster, "camera"), ""
    for name in ("edge-0", "accountant-0"):
        await cluster.stop_server(name)
    async with asyncio.timeout(60), asyncio.TaskGroup() as task_group:
        task_group.create_task(cluster.start_server(Role.EDGE, "edge-0"))
        while "waiting for the fleet statement" not in error_text:
            await asyncio.sleep(0.05)
            with pytest.raises(UnavailableError) as error:
                await open_session(cluster, runtime, grant)
            error_text = str(error.value)
        await cluster.start_server(Role.ACCOUNTANT, "accountant-0")
    await open_session(cluster, runtime, grant)


async def test_few_sessions_share_a_worker_and_expire_when_idle(cluster):
    await wait_for_status(cluster, lambda status: status.spare_frame_rate > 0)
    runtimes = [cluster.deployment.build_runtime(Role.DEVICE, f"camera-{index}") for index in range(8)]
    _, *tickets = await asyncio.gather(
        wait_for_status(cluster, lambda status: status.idle_session_count > 0 == status.session_count),
        *(open_session(cluster, runtime, sign_grant(cluster, runtime.name)) for runtime in runtimes),
    )
    assert len({ticket.datagram_port for ticket in tickets}) == 1
    assert len({ticket.key for ticket in tickets}) == 8
    await wait_for_status(cluster, lambda status: status.idle_session_count == 0)


async def test_metrics_count_answered_releases(cluster):
    async with cluster.run_device() as running:
        await running.detect_until_offloaded()
        await wait_for_status(cluster, lambda status: status.release_counts["ok"] == sum(status.latency_counts) > 0)
    context = cluster.deployment.build_runtime(Role.MONITOR).credentials.client_context
    url = f"https://127.0.0.1:{cluster.configuration.edges[0].port}/metrics"
    async with aiohttp.ClientSession() as session, session.get(url, ssl=context) as response:
        metrics = dict(line.rsplit(" ", 1) for line in (await response.text()).splitlines() if line[0] != "#")
    assert (
        float(metrics['dpsplit_edge_releases_total{status="ok"}'])
        == float(metrics["dpsplit_edge_hold_seconds_count"])
        > 0
    )
