"""What `dpsplit serve broker` keeps for a reader that is away or slow."""

import asyncio
import contextlib
import ssl
from pathlib import Path

import psutil
import pytest
from paho.mqtt import client as mqtt
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.endpoints import FeedSettings
from dpsplit.counts.broker import mosquitto
from dpsplit.counts.broker import service as broker
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.identity import Role
from tests.support.broker import requires_mosquitto
from tests.support.deployment import wait_until
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.trust.test_broker import CROSSINGS_TOPIC, DETECTIONS_TOPIC, connect_client, start_broker

pytestmark = requires_mosquitto

# Commit 2e39289c saved this file, with the session "billing" and its queued crossing "saved".
RELEASED_SESSION_PATH = Path(__file__).with_name("mosquitto-2e39289c.db")


@pytest.fixture
def settings(fleet):
    return FeedSettings(port=next(generate_free_ports()), topic_prefix="city")


@contextlib.asynccontextmanager
async def open_session(fleet, settings, *, protocol=mqtt.MQTTv311):
    """Yield a client with a persistent session and the user name of another role, and the payloads that it receives."""
    options, properties = {}, Properties(PacketTypes.CONNECT)
    if protocol == mqtt.MQTTv5:
        properties.SessionExpiryInterval = 3600
        options = {"clean_start": False, "properties": properties}
    client = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2, "billing", None if options else False, protocol=protocol)
    payloads, subscriptions = [], []
    client.on_message = lambda _client, _data, message: payloads.append(message.payload.decode())
    client.on_subscribe = lambda *_: subscriptions.append(True)
    client.tls_set_context(fleet.deployment.build_runtime(Role.MONITOR).credentials.client_context)
    client.username_pw_set("feed", "password")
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


@contextlib.asynccontextmanager
async def open_stream(fleet, settings, role):
    credentials = fleet.deployment.build_runtime(role).credentials
    context = credentials.build_context(ssl.PROTOCOL_TLS_CLIENT, credentials.authority_path)
    reader, writer = await asyncio.open_connection(settings.host, settings.port, ssl=context)
    with contextlib.closing(writer):
        yield reader, writer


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
        assert await read_queued_payloads(fleet, settings) == expected_payloads


def encode_connect_packet(client_id, *, properties=b"", flags=0x02, version=5):
    body = b"\x00\x04MQTT" + bytes([version, flags, 0, 0, len(properties)]) + properties
    body += len(client_id).to_bytes(2) + client_id
    return bytes([0x10, len(body)]) + body


@pytest.mark.parametrize(
    ("packet", "cause"),
    [
        (encode_connect_packet(b"billing"), "must start with 'dpsplit'"),
        (encode_connect_packet(b"billing", properties=b"\x15\x00\x07dpsplit"), "must start with 'dpsplit'"),
        (encode_connect_packet(b"dpsplit", version=4), "must use MQTT 5"),
        (encode_connect_packet(b"dpsplit", flags=0x06), "has a will"),
        (b"\x10\x80\x01" + bytes(128), "at most 127 bytes"),
        (b"\x10\x07\x00\x04MQTT\x05", "must use MQTT 5"),
    ],
    ids=["identifier", "prefix in a property", "version", "will", "long", "truncated"],
)
async def test_publisher_cannot_end_the_session_of_a_reader(fleet, settings, caplog, packet, cause):
    caplog.set_level("INFO")
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
        await publish_crossings(fleet, settings, ["queued"])
        async with open_stream(fleet, settings, Role.EDGE) as (reader, writer):
            writer.write(packet)
            assert await reader.read() == b""
        assert await read_queued_payloads(fleet, settings) == ["queued"]
    assert cause in caplog.text


@pytest.mark.parametrize("protocol", [mqtt.MQTTv31, mqtt.MQTTv311, mqtt.MQTTv5])
async def test_session_outlasts_a_restart_and_keeps_queueing(fleet, settings, protocol):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings, protocol=protocol)
        await publish_crossings(fleet, settings, ["before"])
    async with start_broker(fleet, settings):
        await publish_crossings(fleet, settings, ["after"])
        assert await read_queued_payloads(fleet, settings, protocol=protocol) == ["before", "after"]


async def test_expiring_session_keeps_its_backlog_in_order_across_restarts(fleet, settings):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings, protocol=mqtt.MQTTv5)
    for start_index in 0, 100, 200:
        async with start_broker(fleet, settings):
            await publish_crossings(fleet, settings, map(str, range(start_index, start_index + 100)))
    async with start_broker(fleet, settings):
        assert await read_queued_payloads(fleet, settings, protocol=mqtt.MQTTv5) == list(map(str, range(300)))


@pytest.fixture
def database_path(fleet):
    return fleet.deployment.build_runtime(Role.MONITOR, "feed-broker").data_directory / mosquitto.SESSION_FILE_NAME


async def test_sessions_of_the_earlier_release_open(fleet, settings, database_path):
    database_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    database_path.write_bytes(RELEASED_SESSION_PATH.read_bytes())
    async with start_broker(fleet, settings):
        await publish_crossings(fleet, settings, ["new"])
        assert await read_queued_payloads(fleet, settings) == ["saved", "new"]


async def test_damaged_file_is_named_and_kept(fleet, settings, database_path):
    database_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    content = b"damage" + RELEASED_SESSION_PATH.read_bytes()
    database_path.write_bytes(content)
    with pytest.RaisesGroup(pytest.RaisesExc(DpsplitError, match=f"cannot restore {database_path}")):
        async with start_broker(fleet, settings):
            await asyncio.Event().wait()
    assert database_path.read_bytes() == content


async def test_stalled_reader_is_dropped_and_loses_no_crossing(fleet, settings, monkeypatch):
    monkeypatch.setattr(broker, "MAX_UNSENT_BYTES", 2**20)
    async with start_broker(fleet, settings), connect_client(fleet, settings, Role.EDGE) as (edge, _):
        await create_session(fleet, settings)
        async with open_stream(fleet, settings, Role.MONITOR) as (reader, writer):
            writer.write(b"\x10\x13\x00\x04MQTT\x04\x00\x00\x00\x00\x07billing")
            await reader.readexactly(4)  # CONNACK
            await publish_crossings(fleet, settings, ["unacknowledged"])
            for _ in range(100):
                edge.publish(DETECTIONS_TOPIC, bytes(2**20))
                await edge.deliver_payloads([("denied", [b""])])
            received_bytes = 0
            with contextlib.suppress(ConnectionError, ssl.SSLError):
                while content := await asyncio.wait_for(reader.read(2**20), 60):
                    received_bytes += len(content)
        assert received_bytes < 80 * 2**20
        assert await read_queued_payloads(fleet, settings) == ["unacknowledged"]


async def test_file_stays_if_mosquitto_fails_for_another_reason(fleet, settings, database_path, monkeypatch):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
    content = database_path.read_bytes()
    monkeypatch.setattr(mosquitto, "_SAVE_INTERVAL_S", "1\nunknown_option 1")
    with pytest.RaisesGroup(pytest.RaisesExc(DpsplitError, match="mosquitto has exited")):
        async with start_broker(fleet, settings):
            await asyncio.Event().wait()
    assert database_path.read_bytes() == content


@pytest.mark.xfail(reason="bug 775: Mosquitto drops what exceeds a reader's queue", raises=OpenBugError)
async def test_reader_that_is_further_behind_than_its_queue_loses_nothing(fleet, settings, monkeypatch):
    monkeypatch.setattr(mosquitto, "MAX_QUEUED_BYTES", 1000)
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
        await publish_crossings(fleet, settings, ["x" * 100] * 20)
        async with open_session(fleet, settings) as (_, payloads):
            await wait_until(lambda: payloads)
            while "last" not in payloads:
                await publish_crossings(fleet, settings, ["last"])
    with expect_open_bug():
        assert payloads.count("x" * 100) == 20


@pytest.mark.xfail(reason="bug 776: Mosquitto acknowledges a message that it cannot save", raises=OpenBugError)
async def test_queue_outlasts_a_stop_whose_save_fails(fleet, settings, database_path):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
    async with start_broker(fleet, settings):
        await publish_crossings(fleet, settings, ["acknowledged"])
        database_path.with_suffix(".db.new").mkdir()  # Mosquitto writes each save to this path first
    async with start_broker(fleet, settings):
        payloads = await read_queued_payloads(fleet, settings)
    with expect_open_bug():
        assert payloads == ["acknowledged"]


@pytest.mark.xfail(reason="bug 880: Mosquitto does not notice damage to a saved payload", raises=OpenBugError)
async def test_queue_outlasts_damage_to_its_file(fleet, settings, database_path):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
        await publish_crossings(fleet, settings, ["acknowledged"])
    database_path.write_bytes(database_path.read_bytes().replace(b"acknowledged", b"Acknowledged"))
    async with start_broker(fleet, settings):
        payloads = await read_queued_payloads(fleet, settings)
    with expect_open_bug():
        assert payloads == ["acknowledged"]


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
