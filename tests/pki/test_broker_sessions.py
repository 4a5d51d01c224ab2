"""What `dpsplit serve broker` keeps for a reader that is away or slow."""

import asyncio
import contextlib
import os
import ssl
import struct

import psutil
import pytest
from paho.mqtt import client as mqtt
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.endpoints import FeedSettings
from dpsplit.launcher import broker, mqtt_packets, session_file
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.identity import Role
from tests.pki.test_broker import CROSSINGS_TOPIC, DETECTIONS_TOPIC, connect_client, start_broker
from tests.support.broker import requires_mosquitto
from tests.support.deployment import wait_until
from tests.support.open_bugs import OpenBugError, expect_open_bug

pytestmark = requires_mosquitto

SHARED_FILTER = f"$share/billing/{CROSSINGS_TOPIC}"


@pytest.fixture
def settings(fleet):
    return FeedSettings(port=next(generate_free_ports()), topic_prefix="city")


@contextlib.asynccontextmanager
async def open_session(
    fleet, settings, role=Role.MONITOR, *, protocol=mqtt.MQTTv311, expiry_s=3600, clean_start=False, topic_filter="#"
):
    """Yield a client with a persistent session and the user name of another role, and the payloads that it receives."""
    options, properties = {}, Properties(PacketTypes.CONNECT)
    if protocol == mqtt.MQTTv5:
        properties.SessionExpiryInterval = expiry_s
        options = {"clean_start": clean_start, "properties": properties}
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
        client.subscribe(topic_filter, 1)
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


async def test_clean_start_discards_a_session_and_the_new_one_outlasts_a_restart(fleet, settings):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings, protocol=mqtt.MQTTv5)
        await publish_crossings(fleet, settings, ["discarded"])
        async with open_session(fleet, settings, protocol=mqtt.MQTTv5, clean_start=True) as (_, payloads):
            assert not payloads
        await publish_crossings(fleet, settings, ["before"])
    async with start_broker(fleet, settings):
        await publish_crossings(fleet, settings, ["after"])
        assert await read_queued_payloads(fleet, settings, protocol=mqtt.MQTTv5) == ["before", "after"]


async def test_expiring_session_keeps_its_backlog_in_order_across_restarts(fleet, settings):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings, protocol=mqtt.MQTTv5)
    for start_index in 0, 100, 200:
        async with start_broker(fleet, settings):
            await publish_crossings(fleet, settings, map(str, range(start_index, start_index + 100)))
    async with start_broker(fleet, settings):
        assert await read_queued_payloads(fleet, settings, protocol=mqtt.MQTTv5) == list(map(str, range(300)))


async def test_loaded_session_expires(fleet, settings):
    expiry_s = 3
    async with contextlib.AsyncExitStack() as stack, start_broker(fleet, settings):
        await stack.enter_async_context(open_session(fleet, settings, protocol=mqtt.MQTTv5, expiry_s=expiry_s))
    async with start_broker(fleet, settings):
        await publish_crossings(fleet, settings, ["expired"])
        await asyncio.sleep(expiry_s + 2)  # Mosquitto compares whole seconds
        assert await read_queued_payloads(fleet, settings, protocol=mqtt.MQTTv5) == []


@pytest.fixture
def database_path(fleet):
    return fleet.deployment.build_runtime(Role.MONITOR, "feed-broker").data_directory / session_file.FILE_NAME


def break_hard_link(path):
    """Make `path` a save that the broker has not checked yet."""
    content = path.read_bytes()
    path.unlink()
    path.write_bytes(content)


def corrupt_header(path):
    with path.open("r+b") as file:
        file.write(b"\x01")


@pytest.mark.parametrize(
    "damage_file",
    [corrupt_header, lambda path: os.truncate(path, 0), lambda path: os.truncate(path, path.stat().st_size - 1)],
    ids=["header", "empty", "truncated"],
)
async def test_damaged_file_is_replaced_by_the_previous_save(fleet, settings, database_path, damage_file, caplog):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
    async with start_broker(fleet, settings):
        await publish_crossings(fleet, settings, ["before"])
    async with start_broker(fleet, settings):
        await publish_crossings(fleet, settings, ["unsaved"])
    break_hard_link(database_path)
    damage_file(database_path)
    async with start_broker(fleet, settings):
        await publish_crossings(fleet, settings, ["after"])
        assert [item for item in await read_queued_payloads(fleet, settings) if item != "unsaved"] == [
            "before",
            "after",
        ]
    assert f"{database_path} is incomplete or damaged" in caplog.text


async def test_periodic_save_becomes_the_previous_save(fleet, settings, database_path, monkeypatch):
    monkeypatch.setattr(broker, "_SAVE_INTERVAL_S", 1)
    previous_path = database_path.with_suffix(".db.previous")
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
        await publish_crossings(fleet, settings, ["periodic"])
        await wait_until(lambda: previous_path.exists() and b"periodic" in previous_path.read_bytes())
    database_path.unlink()
    database_path.touch()  # as after a save on a full disk
    session_file.link_complete_save(database_path.parent)
    async with start_broker(fleet, settings):
        assert await read_queued_payloads(fleet, settings) == ["periodic"]


async def test_save_just_before_a_stop_becomes_the_previous_save(fleet, settings, database_path, monkeypatch):
    monkeypatch.setattr(broker, "_SAVE_INTERVAL_S", 1)
    monkeypatch.setattr(session_file, "_POLL_INTERVAL_S", 3600)
    run_mosquitto = broker._run_mosquitto

    @contextlib.asynccontextmanager
    async def run_with_empty_last_save(*arguments):
        try:
            async with run_mosquitto(*arguments) as process:
                yield process
        finally:
            database_path.unlink()
            database_path.touch()

    monkeypatch.setattr(broker, "_run_mosquitto", run_with_empty_last_save)
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
        await publish_crossings(fleet, settings, ["periodic"])
        await wait_until(lambda: database_path.exists() and b"periodic" in database_path.read_bytes())
    monkeypatch.setattr(broker, "_run_mosquitto", run_mosquitto)
    async with start_broker(fleet, settings):
        assert await read_queued_payloads(fleet, settings) == ["periodic"]


async def test_broker_starts_if_both_saves_are_damaged(fleet, settings, database_path, caplog):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
    corrupt_header(database_path.with_suffix(".db.previous.gz"))
    corrupt_header(database_path)
    async with start_broker(fleet, settings):
        assert await read_queued_payloads(fleet, settings) == []
    assert "every reader's session is lost" in caplog.text


async def test_file_stays_if_mosquitto_fails_for_another_reason(fleet, settings, database_path, monkeypatch):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
    content = database_path.read_bytes()
    monkeypatch.setattr(broker, "_SAVE_INTERVAL_S", "1\nunknown_option 1")
    with pytest.RaisesGroup(pytest.RaisesExc(DpsplitError, match="mosquitto has exited")):
        async with start_broker(fleet, settings):
            await asyncio.Event().wait()
    assert database_path.read_bytes() == content


@pytest.mark.parametrize(("size", "last_chunk_type", "is_complete"), [(4096, 2, False), (4096, 5, True), (99, 2, True)])
def test_file_that_ends_at_a_block_boundary_needs_a_subscription(tmp_path, size, last_chunk_type, is_complete):
    (path := tmp_path / "file").write_bytes(struct.pack(">19xIII", 6, last_chunk_type, size - 31).ljust(size))
    assert (session_file.read_expiring_sessions(path) is not None) == is_complete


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


async def test_crossing_overtakes_the_detections_that_wait_for_a_slow_reader(fleet, settings):
    credentials = fleet.deployment.build_runtime(Role.MONITOR).credentials
    context = credentials.build_context(ssl.PROTOCOL_TLS_CLIENT, credentials.authority_path)
    async with start_broker(fleet, settings), connect_client(fleet, settings, Role.EDGE) as (edge, _):
        reader, writer = await asyncio.open_connection(settings.host, settings.port, ssl=context)
        with contextlib.closing(writer):
            writer.write(b"\x10\x0c\x00\x04MQTT\x04\x02\x00\x00\x00\x00" + b"\x82\x06\x00\x01\x00\x01#\x01")
            await reader.readexactly(9)  # CONNACK and SUBACK
            for index in range(60):
                edge.publish(DETECTIONS_TOPIC, bytes(2**20) + b"<%d>" % index)
                await edge.deliver_payloads([("denied", [b""])])
            await publish_crossings(fleet, settings, ["crossing event"])
            content = bytearray()
            while b"<59>" not in content[-100:]:
                content += await asyncio.wait_for(reader.read(2**20), 60) or pytest.fail("the connection has ended")
    offsets = [content.index(b"<%d>" % index) for index in range(60)]
    assert offsets == sorted(offsets)
    assert 0 <= content.find(b"crossing event") < offsets[-1]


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


@pytest.mark.parametrize("damaged_part", [b"mosquitto db", b"acknowledged"], ids=["header", "payload"])
async def test_queue_outlasts_damage_to_its_file(fleet, settings, database_path, damaged_part):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
    async with start_broker(fleet, settings):
        await publish_crossings(fleet, settings, ["acknowledged"])
    content = database_path.read_bytes()
    assert damaged_part in content
    database_path.write_bytes(content.replace(damaged_part, damaged_part.capitalize()))
    async with start_broker(fleet, settings):
        assert await read_queued_payloads(fleet, settings) == ["acknowledged"]


@pytest.mark.parametrize("file_name", ["mosquitto.db", "mosquitto.db.previous.gz"])
@pytest.mark.parametrize(
    "damage_content",
    [lambda _: b"", lambda content: content[:-9], lambda content: content[:60] + b"damage" + content[66:]],
    ids=["empty", "truncated", "overwritten"],
)
async def test_only_save_outlasts_damage_to_one_file(fleet, settings, database_path, file_name, damage_content):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
        await publish_crossings(fleet, settings, ["acknowledged"])
    path = database_path.with_name(file_name)
    path.write_bytes(damage_content(path.read_bytes()))
    async with start_broker(fleet, settings):
        assert await read_queued_payloads(fleet, settings) == ["acknowledged"]


@pytest.mark.xfail(reason="bug 880: only its copy reveals damage to a saved payload", raises=OpenBugError)
async def test_queue_outlasts_damage_to_its_file_without_the_copy(fleet, settings, database_path):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
        await publish_crossings(fleet, settings, ["acknowledged"])
    database_path.with_suffix(".db.previous.gz").unlink()
    database_path.write_bytes(database_path.read_bytes().replace(b"acknowledged", b"Acknowledged"))
    async with start_broker(fleet, settings):
        payloads = await read_queued_payloads(fleet, settings)
    with expect_open_bug():
        assert payloads == ["acknowledged"]


async def test_shared_subscription_outlasts_a_restart(fleet, settings):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings, topic_filter=SHARED_FILTER)
        await publish_crossings(fleet, settings, ["before"])
    async with start_broker(fleet, settings):
        await publish_crossings(fleet, settings, ["after"])
        payloads = await read_queued_payloads(fleet, settings)
    assert payloads == ["before", "after"]


@pytest.mark.parametrize("protocol", [mqtt.MQTTv31, mqtt.MQTTv311, mqtt.MQTTv5])
async def test_resumed_session_keeps_its_shared_subscription(fleet, settings, protocol):
    async with contextlib.AsyncExitStack() as stack:
        await stack.enter_async_context(start_broker(fleet, settings))
        await create_session(fleet, settings, protocol=protocol, topic_filter=SHARED_FILTER)
        for _ in range(2):
            await stack.aclose()
            await stack.enter_async_context(start_broker(fleet, settings))
        await publish_crossings(fleet, settings, ["queued"])
        async with open_session(fleet, settings, protocol=protocol, topic_filter="unused") as (_, payloads):
            await publish_crossings(fleet, settings, ["live"])
            await wait_until(lambda: "live" in payloads, timeout_s=20)
    assert payloads == ["queued", "live"]


@pytest.mark.parametrize("ending", ["unsubscribe", "clean_start"])
async def test_ended_shared_subscription_does_not_return(fleet, settings, ending):
    options = {"protocol": mqtt.MQTTv5, "topic_filter": "unused"}
    async with start_broker(fleet, settings):
        await create_session(fleet, settings, protocol=mqtt.MQTTv5, topic_filter=SHARED_FILTER)
        async with open_session(fleet, settings, clean_start=ending == "clean_start", **options) as (client, _):
            if ending == "unsubscribe":
                client.unsubscribe(SHARED_FILTER)
            await wait_until(client.publish(CROSSINGS_TOPIC, "forged", 1).is_published)
    async with start_broker(fleet, settings):
        await publish_crossings(fleet, settings, ["unexpected"])
        assert await read_queued_payloads(fleet, settings, protocol=mqtt.MQTTv5) == []


async def test_reader_gets_one_reply_per_request(fleet, settings):
    credentials = fleet.deployment.build_runtime(Role.MONITOR).credentials
    context = credentials.build_context(ssl.PROTOCOL_TLS_CLIENT, credentials.authority_path)
    connect, ping = b"\x10\x0d\x00\x04MQTT\x04\x00\x00\x00\x00\x01r", b"\xc0\x00"
    subscribe = b"\x82\x13\x00\x07\x00\x01a\x00\x00\x0a$share/g/#\x01"
    unsubscribe = b"\xa2\x0e\x00\x09\x00\x0a$share/g/#"
    invalid_subscribe = b"\x82\x10\x00\x08\x00\x0b$share/g/#a\x01"
    async with start_broker(fleet, settings), connect_client(fleet, settings, Role.FEED):
        for request, expected in (
            (subscribe + ping, b"\x20\x02\x00\x00" + b"\x90\x04\x00\x07\x00\x01" + b"\xd0\x00"),
            (unsubscribe + ping, b"\x20\x02\x01\x00" + b"\xb0\x02\x00\x09" + b"\xd0\x00"),
        ):
            reader, writer = await asyncio.open_connection(settings.host, settings.port, ssl=context)
            with contextlib.closing(writer):
                writer.write(connect + request)
                assert await reader.readexactly(len(expected)) == expected
                writer.write(invalid_subscribe)
                assert await reader.read() == b""


async def test_copy_does_not_replace_a_later_save(fleet, settings, monkeypatch):
    async with start_broker(fleet, settings):
        await create_session(fleet, settings)
    with monkeypatch.context() as patch:
        patch.setattr(session_file, "link_complete_save", lambda _: None)  # as if it were killed before the copy
        async with start_broker(fleet, settings):
            await publish_crossings(fleet, settings, ["later"])
    async with start_broker(fleet, settings):
        assert await read_queued_payloads(fleet, settings) == ["later"]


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
