import asyncio
import socket
import time

import pytest

from dpsplit.tools.simulation.loop_lag import LoopLag


async def test_response_that_waits_behind_a_stall_is_read():
    lag = LoopLag()
    client, server = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    with client, server:
        async with lag.create_timeout(0.3):
            time.sleep(0.4)  # noqa: ASYNC251 (the stall)
            for _ in range(5):
                await asyncio.sleep(0)
            server.send(b"response")
            assert await asyncio.get_running_loop().sock_recv(client, 100) == b"response"


async def test_call_without_a_response_times_out_after_its_delay_and_the_lag():
    lag = LoopLag()
    asyncio.get_running_loop().call_soon(time.sleep, 0.2)
    started_at_s = time.monotonic()
    with pytest.raises(TimeoutError):
        async with lag.create_timeout(0.2):
            await asyncio.Future()
    assert time.monotonic() - started_at_s > 0.3
