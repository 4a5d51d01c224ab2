"""A user's own Mosquitto, which terminates TLS itself."""

import asyncio
import contextlib
import getpass
import json
import shutil
from pathlib import Path

import pytest

from dpsplit.counts.broker.mosquitto import find_mosquitto
from dpsplit.counts.clients.mqtt import connect_broker
from dpsplit.protocol.identity import Role
from tests.support.deployment import wait_until

MOSQUITTO_PATH = find_mosquitto()
requires_mosquitto = pytest.mark.skipif(not MOSQUITTO_PATH, reason="mosquitto is not installed")

_ACCESS_RULES_PATH = Path(__file__).with_name("broker.acl")


@contextlib.asynccontextmanager
async def serve_broker(deployment, directory, credentials=None, *, extra_settings=""):
    """`credentials` hold the broker's certificate. Clients always need one of `deployment`."""
    own_credentials = deployment.build_runtime(Role.MONITOR, "feed-broker").credentials
    credentials = credentials or own_credentials
    shutil.copy(_ACCESS_RULES_PATH, directory / "access.acl")
    (directory / "mosquitto.conf").write_text(
        f"user {getpass.getuser()}\n"
        f"listener {deployment.configuration.feed.port} 127.0.0.1\n"
        f"cafile {own_credentials.authority_path}\n"
        f"certfile {credentials.certificate_path}\n"
        f"keyfile {credentials.key_path}\n"
        "tls_version tlsv1.3\n"
        "require_certificate true\n"
        "use_identity_as_username true\n"
        f"acl_file {directory / 'access.acl'}\n"
        f"{extra_settings}\n"
    )
    process = await asyncio.create_subprocess_exec(
        MOSQUITTO_PATH, "-c", directory / "mosquitto.conf", stderr=asyncio.subprocess.PIPE
    )
    try:
        while not (line := await process.stderr.readline()).endswith(b" running\n"):
            assert line, "mosquitto did not start"
        yield process
    finally:
        process.kill()
        await process.communicate()


@contextlib.asynccontextmanager
async def subscribe_to_topic(deployment, topic, role=Role.MONITOR, *, decode_payload=json.loads):
    """Yield the client, and a list that receives the topic's messages."""
    messages, is_subscribed = [], asyncio.Event()
    with connect_broker(deployment.configuration.feed, deployment.build_runtime(role).credentials) as client:
        client.on_message = lambda _client, _data, message: messages.append(decode_payload(message.payload))
        client.on_subscribe = lambda *_: is_subscribed.set()
        await wait_until(client.is_connected)
        client.subscribe(topic)
        await wait_until(is_subscribed.is_set)
        yield client, messages
