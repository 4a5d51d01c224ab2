import asyncio
import contextlib

import pytest
from paho.mqtt import client as mqtt

from dpsplit.protocol.identity import Role
from tests.support.broker import requires_mosquitto
from tests.support.deployment import wait_until
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.trust.test_broker import CROSSINGS_TOPIC, connect_client, settings, start_broker  # noqa: F401

pytestmark = requires_mosquitto
END_TOPIC = "city/crossings/end"


@contextlib.asynccontextmanager
async def join_group(fleet, broker_settings, name):
    """Yield the payloads of a persistent session that shares `CROSSINGS_TOPIC`, and reads `END_TOPIC` alone."""
    client = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2, name, clean_session=False)
    payloads = []
    subscriptions = []
    client.on_message = lambda _client, _data, message: payloads.append(message.payload.decode())
    client.on_subscribe = lambda *_: subscriptions.append(True)
    client.tls_set_context(fleet.deployment.build_runtime(Role.MONITOR, name).credentials.client_context)
    client.connect_async(broker_settings.host, broker_settings.port)
    client.loop_start()
    try:
        await wait_until(client.is_connected)
        client.subscribe([(f"$share/billing/{CROSSINGS_TOPIC}", 1), (END_TOPIC, 1)])
        await wait_until(lambda: subscriptions)
        yield payloads
    finally:
        client.disconnect()
        await asyncio.to_thread(client.loop_stop)


@pytest.mark.xfail(reason="bug 1181: a revoked reader's session keeps its shared subscription", raises=OpenBugError)
async def test_revoked_reader_takes_no_share_of_the_crossings(fleet, settings, caplog):  # noqa: F811
    async with (
        start_broker(fleet, settings),
        join_group(fleet, settings, "laptop"),
        join_group(fleet, settings, "monitor") as payloads,
    ):
        await fleet.run_command("revoke", "laptop", "--role", "monitor")
        await wait_until(lambda: "monitor laptop is refused: its key is revoked" in caplog.text)
        async with connect_client(fleet, settings, Role.FEED) as (client, _):
            await client.deliver_payloads([(CROSSINGS_TOPIC, [b"crossing"] * 10)])
            await client.deliver_payloads([(END_TOPIC, [b"end"])])
        await wait_until(lambda: "end" in payloads)
    with expect_open_bug():
        assert payloads.count("crossing") == 10
