"""A paced request waits in the sender's buffers, which a plain close would still send."""

import asyncio
import contextlib

import pytest

from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.method import Method

BODY_BYTES = 2**24  # more than the kernel's buffers hold, so no timing decides whether it has arrived
UPLOAD = Method("upload", bytes, Empty, [Role.DEVICE], max_request_bytes=2 * BODY_BYTES)


async def test_cancelled_call_resets_its_connection(deployment):
    edge = deployment.build_runtime(Role.EDGE)
    endpoint = edge.endpoint
    client = deployment.build_runtime(Role.DEVICE).client
    connections = asyncio.Queue()
    server = await asyncio.start_server(
        lambda *streams: connections.put_nowait(streams),
        endpoint.host,
        endpoint.port,
        ssl=edge.credentials.server_context,
    )
    with contextlib.closing(server):
        call = asyncio.create_task(
            client.call_method(endpoint, UPLOAD, bytes(BODY_BYTES), timeout_s=600, byte_rate=10**6)
        )
        reader, writer = await connections.get()
        await reader.readexactly(1000)
        call.cancel()
        with contextlib.closing(writer), pytest.raises(ConnectionResetError):
            await reader.read()
