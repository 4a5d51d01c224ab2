import contextlib
import os

from dpsplit.clients.mqtt import connect_broker
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.launcher.roles import raise_open_file_limit
from dpsplit.protocol.identity import Role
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
