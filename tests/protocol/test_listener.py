import asyncio
import contextlib
import socket

import pytest

from dpsplit.protocol import listener
from dpsplit.protocol.identity import Role
from tests.support.deployment import wait_until


@pytest.mark.parametrize("excess_count", [0, 50])
async def test_only_an_overloaded_server_closes_old_connections_and_it_keeps_the_newest(deployment, excess_count):
    served_count = listener.MIN_OVERLOAD_QUEUE_LENGTH
    context, protocols = deployment.build_runtime(Role.ACCOUNTANT).credentials.server_context, []

    def create_protocol():
        protocols.append(asyncio.Protocol())
        return protocols[-1]

    def is_closed(client):
        try:
            return client.recv(1, socket.MSG_DONTWAIT) == b""
        except BlockingIOError:
            return False

    with listener.open_listener("127.0.0.1", 0) as server, contextlib.ExitStack() as stack:
        address = server.getsockname()
        clients = [stack.enter_context(socket.create_connection(address)) for _ in range(excess_count + served_count)]
        await asyncio.sleep(1.2 * listener.MAX_QUEUE_WAIT_MS / 1000)
        task = asyncio.create_task(listener.accept_connections(server, create_protocol, context))
        await wait_until(lambda: len(protocols) >= served_count)
        task.cancel()
        await asyncio.wait([task])
        assert list(map(is_closed, clients)) == [True] * excess_count + [False] * served_count
