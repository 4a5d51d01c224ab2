import contextlib
import os

from dpsplit.configuration.endpoints import FeedSettings
from dpsplit.counts.clients.mqtt import connect_broker
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.launcher.roles import raise_open_file_limit
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.transport.rpc_server import serve_methods
from tests.support.broker import requires_mosquitto, serve_broker, subscribe_to_topic
from tests.support.deployment import Deployment, wait_until


@requires_mosquitto
async def test_large_message_is_delivered_with_more_than_1024_open_descriptors(tmp_path):
    deployment = Deployment(tmp_path, overrides={"feed": {"port": next(generate_free_ports())}})
    edge, payload = deployment.build_runtime(Role.EDGE).credentials, os.urandom(2**23)

    def publish_payload():
        if publisher.is_connected() and not publisher.want_write():
            publisher.publish("dpsplit/detections/edge-0", payload)
        return payloads

    raise_open_file_limit()
    async with serve_broker(deployment, tmp_path), contextlib.AsyncExitStack() as stack:
        for _ in range(1024):
            stack.callback(os.close, os.open(os.devnull, os.O_RDONLY))
        _, payloads = await stack.enter_async_context(subscribe_to_topic(deployment, "dpsplit/#", decode_payload=bytes))
        publisher = stack.enter_context(connect_broker(deployment.configuration.feed, edge))
        await wait_until(publish_payload)
    assert payloads[0] == payload


async def test_failed_connection_task_is_a_health_problem(deployment, caplog):
    runtime, monitor = deployment.build_runtime(Role.EDGE), deployment.build_runtime(Role.MONITOR)
    async with serve_methods(runtime, {}):
        with connect_broker(FeedSettings.model_construct(host="127.0..1"), runtime.credentials, runtime.health):
            await wait_until(lambda: "UnicodeError" in caplog.text)
            health = await monitor.client.call_method(runtime.endpoint, GET_HEALTH, Empty())
    assert "maintain_connection ended with UnicodeError" in health.problem


async def test_failed_statement_task_is_a_health_problem(deployment, monkeypatch):
    async def raise_error(runtime):
        raise KeyError("injected")

    monkeypatch.setattr("dpsplit.transport.statement_relay.follow_statement_on_server", raise_error)
    runtime, monitor = deployment.build_runtime(Role.EDGE), deployment.build_runtime(Role.MONITOR)
    async with serve_methods(runtime, {}):
        health = await monitor.client.call_method(runtime.endpoint, GET_HEALTH, Empty())
    assert "injected" in str(health.problem)


@requires_mosquitto
async def test_outage_and_certificate_expiry_of_the_broker_are_reported(tmp_path, monkeypatch):
    monkeypatch.setattr("dpsplit.counts.clients.mqtt._MAX_OUTAGE_S", 0.5)
    deployment = Deployment(tmp_path, overrides={"feed": {"port": next(generate_free_ports())}})
    runtime = deployment.build_runtime(Role.FEED)
    with connect_broker(deployment.configuration.feed, runtime.credentials, runtime.health, is_required=True):
        await wait_until(lambda: "no connection to the feed's broker" in "".join(runtime.health.problems.values()))
        async with serve_broker(deployment, tmp_path):
            await wait_until(lambda: not runtime.health.problems)
    expected_s = deployment.build_runtime(Role.MONITOR, "feed-broker").credentials.expires_at_s
    assert runtime.health.peer_expiry_times_s == {"the MQTT broker": expected_s}
