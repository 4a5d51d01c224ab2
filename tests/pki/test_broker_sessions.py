"""What `dpsplit serve broker` keeps for a reader that is away or slow."""

import asyncio
import contextlib
import ssl

import psutil
import pytest
from paho.mqtt import client as mqtt
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.endpoints import FeedSettings
from dpsplit.launcher import mqtt_packets
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.identity import Role
from tests.pki.test_broker import CROSSINGS_TOPIC, DETECTIONS_TOPIC, connect_client, start_broker
from tests.support.broker import requires_mosquitto
from tests.support.deployment import wait_until
from tests.support.open_bugs import OpenBugError, expect_open_bug

pytestmark = requires_mosquitto


@pytest.fixture
def settings(fleet):
    return FeedSettings(port=next(generate_free_ports()), topic_prefix="city")


@contextlib.asynccontextmanager
async def open_session(fleet, settings, role=Role.MONITOR, *, protocol=mqtt.MQTTv311):
    """Yield a client with a persistent session and the user name of another role, and the payloads that it receives."""
    options, properties = {}, Properties(PacketTypes.CONNECT)
    if protocol == mqtt.MQTTv5:
        properties.SessionExpiryInterval = 3600
        options = {"clean_start": False, "properties": properties}
    client = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2, "billing", None if options else False, protocol=protocol)
    payloads, subscriptions = [], []
    client.on_message = lambda _client, _data, message: payloads.append(message.payload.decode())
    client.on_subscribe = lambda *_: subscriptions.append(True)
    client.tls_set_context(fleet.deployment.build_runtime(role).credentials.client_context)
    client.username_pw_set("feed", "password")
    if role is Role.MONITOR:
        client.will_set(CROSSINGS_TOPIC, "will")
    client.connect_async(settings.host, settings.port, **options)
    client.loop_start()
    try:
        await wait_until(client.is_connected)
        client.subscribe("#", 1)
        await wait_until(lambda: subscriptions)
        yield client, payloads
    finally:
        client.disconnect()
        await asyncio.to_thread(client.loop_stop)


async def publish_crossings(fleet, settings, payloads):
    async with connect_client(fleet, settings, Role.FEED) as (client, _):
        await client.deliver_payloads([(CROSSINGS_TOPIC, [payload.encode() for payload in payloads])])


async def read_queued_payloads(fleet, settings, **options):
    async with open_session(fleet, settings, **options) as (_, payloads):
        await publish_crossings(fleet, settings, ["last"])
        await wait_until(lambda: "last" in payloads)
    return payloads[:-1]


async def create_session(fleet, settings, **options):
    async with open_session(fleet, settings, **options) as (client, _):
        await wait_until(client.publish(CROSSINGS_TOPIC, "forged", 1).is_published)


async def test_reader_that_is_away_gets_a_long_backlog(fleet, settings):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
        await publish_crossings(fleet, settings, expected_payloads := list(map(str, range(1500))))
        async with open_session(fleet, settings, Role.EDGE) as (_, payloads):  # with the reader's identifier
            assert await read_queued_payloads(fleet, settings) == expected_payloads
        assert not payloads


@pytest.mark.parametrize("protocol", [mqtt.MQTTv31, mqtt.MQTTv311, mqtt.MQTTv5])
async def test_session_outlasts_a_restart_and_keeps_queueing(fleet, settings, protocol):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings, protocol=protocol)
        await publish_crossings(fleet, settings, ["before"])
    async with start_broker(fleet, settings):
        await publish_crossings(fleet, settings, ["after"])
        assert await read_queued_payloads(fleet, settings, protocol=protocol) == ["before", "after"]


async def test_stalled_reader_loses_detections_and_no_crossing(fleet, settings, monkeypatch):
    monkeypatch.setattr(mqtt_packets, "MAX_UNSENT_BYTES", 2**20)
    credentials = fleet.deployment.build_runtime(Role.MONITOR).credentials
    context = credentials.build_context(ssl.PROTOCOL_TLS_CLIENT, credentials.authority_path)
    async with start_broker(fleet, settings), connect_client(fleet, settings, Role.EDGE) as (edge, _):
        reader, writer = await asyncio.open_connection(settings.host, settings.port, ssl=context)
        with contextlib.closing(writer):
            writer.write(b"\x10\x0c\x00\x04MQTT\x04\x02\x00\x00\x00\x00" + b"\x82\x06\x00\x01\x00\x01#\x01")
            await reader.readexactly(9)  # CONNACK and SUBACK
            for _ in range(100):
                edge.publish(DETECTIONS_TOPIC, bytes(2**20))
                await edge.deliver_payloads([("denied", [b""])])
            await publish_crossings(fleet, settings, ["last"])
            content = bytearray()
            while not content.endswith(b"last"):
                content += await asyncio.wait_for(reader.read(2**20), 60) or pytest.fail("the connection has ended")
    assert len(content) < 80 * 2**20


@pytest.mark.xfail(reason="bug 775: Mosquitto drops what exceeds a reader's queue", raises=OpenBugError)
async def test_reader_that_is_further_behind_than_its_queue_loses_nothing(fleet, settings, monkeypatch):
    monkeypatch.setattr(mqtt_packets, "MAX_QUEUED_BYTES", 1000)
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
        await publish_crossings(fleet, settings, ["x" * 100] * 20)
        async with open_session(fleet, settings) as (_, payloads):
            await wait_until(lambda: payloads)
            while "last" not in payloads:
                await publish_crossings(fleet, settings, ["last"])
    with expect_open_bug():
        assert payloads.count("x" * 100) == 20


@pytest.mark.xfail(reason="bug 776: Mosquitto acknowledges a message before it saves it", raises=OpenBugError)
async def test_queue_outlasts_a_crash(fleet, settings):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
    with pytest.RaisesGroup(pytest.RaisesExc(DpsplitError, match="mosquitto has exited")):
        async with start_broker(fleet, settings):
            await publish_crossings(fleet, settings, ["acknowledged"])
            [process] = [child for child in psutil.Process().children() if child.name() == "mosquitto"]
            process.kill()
            await asyncio.Event().wait()
    async with start_broker(fleet, settings):
        payloads = await read_queued_payloads(fleet, settings)
    with expect_open_bug():
        assert payloads == ["acknowledged"]
