"""`dpsplit serve broker` gives each role its topics, and a revoked key none."""

import asyncio
import contextlib
import os
import shutil
import tempfile

import psutil
import pytest

from dpsplit.configuration.endpoints import FeedSettings
from dpsplit.counts.broker.service import run_broker
from dpsplit.counts.clients.mqtt import connect_broker
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.identity import Role
from dpsplit.transport.fleet_state import STATEMENT_FILE_NAME
from dpsplit.trust.authority import Authority
from tests.support.broker import requires_mosquitto
from tests.support.command import COMMAND, is_running, run_init_command
from tests.support.deployment import wait_until

pytestmark = requires_mosquitto
DETECTIONS_TOPIC, CROSSINGS_TOPIC = "city/detections/north", "city/crossings/north"


@pytest.fixture
def settings(fleet, caplog):
    caplog.set_level("INFO")
    return FeedSettings(port=next(generate_free_ports()), topic_prefix="city")


@contextlib.asynccontextmanager
async def start_broker(fleet, settings):
    """The broker starts with an empty disk."""
    runtime = fleet.deployment.build_runtime(Role.MONITOR, "feed-broker")
    runtime.configuration = runtime.configuration.model_copy(update={"feed": settings})
    (runtime.data_directory / STATEMENT_FILE_NAME).unlink(missing_ok=True)
    async with asyncio.TaskGroup() as task_group:
        task = task_group.create_task(run_broker(runtime))
        yield
        task.cancel()


@contextlib.asynccontextmanager
async def connect_client(fleet, settings, *identity):
    """Yield a client that has subscribed to every topic, and the payloads that it receives."""
    payloads, is_subscribed = [], asyncio.Event()
    with connect_broker(settings, fleet.deployment.build_runtime(*identity).credentials) as client:
        client.on_message = lambda _client, _data, message: payloads.append(message.payload.decode())
        client.on_subscribe = lambda *_: is_subscribed.set()
        await wait_until(client.is_connected)
        client.subscribe("#")
        await wait_until(is_subscribed.is_set)
        yield client, payloads


async def test_each_role_uses_only_its_own_topics(fleet, settings, caplog):
    async with start_broker(fleet, settings), contextlib.AsyncExitStack() as stack:
        clients, payloads = {}, {}
        for role in Role.MONITOR, Role.EDGE, Role.FEED:
            clients[role], payloads[role] = await stack.enter_async_context(connect_client(fleet, settings, role))
        for role, client in clients.items():
            for topic in DETECTIONS_TOPIC, CROSSINGS_TOPIC:
                await wait_until(client.publish(topic, f"{role} {topic}", 1).is_published)
        await wait_until(lambda: f"feed {CROSSINGS_TOPIC}" in payloads[Role.MONITOR])
        assert payloads.pop(Role.MONITOR) == [f"edge {DETECTIONS_TOPIC}", f"feed {CROSSINGS_TOPIC}"]
        assert not any(payloads.values())
        with connect_broker(settings, fleet.deployment.build_runtime(Role.DEVICE, "bus-1").credentials):
            await wait_until(lambda: "device bus-1 is refused: its role has no access" in caplog.text)


@pytest.mark.parametrize(("role", "name"), [(Role.MONITOR, "laptop"), (Role.EDGE, "edge-1")])
async def test_revocation_ends_an_open_connection_and_outlasts_a_restart(fleet, settings, caplog, role, name):
    refusal = f"{role} {name} is refused: its key is revoked"
    async with start_broker(fleet, settings), connect_client(fleet, settings, role, name) as (client, _):
        await fleet.run_command("revoke", name, "--role", role)
        await wait_until(lambda: refusal in caplog.text)
        assert not client.is_connected()
    caplog.clear()
    async with start_broker(fleet, settings):
        with connect_broker(settings, fleet.deployment.build_runtime(role, name).credentials) as client:
            await wait_until(lambda: refusal in caplog.text)
            async with connect_client(fleet, settings, Role.MONITOR):
                assert not client.is_connected()


@pytest.mark.parametrize("role", [Role.EDGE, Role.FEED])
async def test_publisher_leaves_a_revoked_broker_and_does_not_reconnect(fleet, settings, caplog, role):
    name, refusal = fleet.configuration.get_endpoints(role)[0].name, f"{settings.port}: its key is revoked"
    fleet.deployment.configuration = fleet.configuration.model_copy(update={"feed": settings})
    async with start_broker(fleet, settings):
        await fleet.stop_server(name)
        await fleet.start_server(role, name)
        await wait_until(lambda: "connected to the feed's broker" in caplog.text)
        await fleet.run_command("revoke", "feed-broker", "--role", "monitor")
        await wait_until(lambda: refusal in caplog.text)
        await wait_until(lambda: not list_connections(settings.port))
        await fleet.stop_server(name)
        caplog.clear()
        await fleet.start_server(role, name)
        await wait_until(lambda: refusal in caplog.text and not list_connections(settings.port))
        assert "connected to the feed's broker" not in caplog.text


def list_connections(remote_port):
    return [item for item in psutil.Process().net_connections("tcp") if item.raddr and item.raddr.port == remote_port]


async def test_mosquitto_ends_with_a_killed_broker(tmp_path):
    run_init_command(tmp_path)
    with (tmp_path / "dpsplit.toml").open("a") as file:
        file.write(f"[feed]\nport = {next(generate_free_ports())}\n")
    Authority(tmp_path / "authority").issue_credentials(
        tmp_path / "credentials/monitor/feed-broker", Role.MONITOR, "feed-broker"
    )
    environment = os.environ | {"TMPDIR": tempfile.mkdtemp()}  # a socket's path must be short
    with psutil.Popen([*COMMAND, "serve", "broker"], cwd=tmp_path, env=environment) as broker:
        try:
            [child] = await wait_until(lambda: [item for item in broker.children() if item.name() == "mosquitto"])
        finally:
            broker.kill()
    try:
        await wait_until(lambda: not is_running(child.pid), timeout_s=20)
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            child.kill()
        shutil.rmtree(environment["TMPDIR"])


@pytest.mark.parametrize("will", ["will", "will" * 5000], ids=["short", "long"])
async def test_will_of_a_revoked_edge_reaches_no_monitor(fleet, settings, caplog, will):
    async with (
        start_broker(fleet, settings),
        connect_client(fleet, settings, Role.MONITOR) as (_, payloads),
        connect_client(fleet, settings, Role.FEED) as (publisher, _),
    ):
        with connect_broker(settings, fleet.deployment.build_runtime(Role.EDGE, "edge-1").credentials) as client:
            client.will_set(DETECTIONS_TOPIC, will)
            await wait_until(lambda: client.is_connected() or "edge edge-1 is refused: its" in caplog.text)
            await fleet.run_command("revoke", "edge-1", "--role", "edge")
            await wait_until(lambda: "edge edge-1 is refused: its key is revoked" in caplog.text)
        for payload in "first", "second":  # Mosquitto has handled the closed socket before the second
            publisher.publish(CROSSINGS_TOPIC, payload, 1)
            await wait_until(lambda expected=payload: expected in payloads)
    assert will not in payloads
