"""The servers' own HTTP code against aiohttp's, behind the same listener and certificates.

Usage: python experiments/http_server/compare_servers.py

Both servers only read a body and return one, so aiohttp's figures omit the limits per caller that it would still need.
"""

import asyncio
import contextlib
import json
import multiprocessing
import tempfile
from pathlib import Path

import aiohttp
import psutil
import uvloop
from aiohttp import web

from dpsplit.protocol.identity import Role
from dpsplit.transport.credentials import Credentials
from dpsplit.transport.http_connection import HttpConnection, Response
from dpsplit.transport.listener import accept_connections, open_listener
from dpsplit.transport.tls_stream import TlsStream
from dpsplit.trust.authority import Authority

# The request's bytes, the response's bytes, whether each call opens a connection, and the number of calls.
CASES = {
    "delta": (50, 45_000, True, 1000),
    "model": (50, 2_000_000, True, 200),
    "upload": (400_000, 50, True, 400),
    "small_call": (200, 200, False, 5000),
}
CONCURRENT_CALL_COUNT = 32
CONTENT = bytes(max(case[1] for case in CASES.values()))


async def serve_own(listener, context):
    async def serve_connection(tcp_socket):
        with contextlib.suppress(OSError), tcp_socket, contextlib.closing(TlsStream(tcp_socket, context)) as stream:
            await stream.run_handshake()
            connection = HttpConnection(stream)
            while True:
                head = await connection.read_head(600)
                await connection.read_body()
                await connection.send_response(Response(CONTENT[: int(head.path[1:])]))

    await accept_connections(listener, serve_connection)


async def serve_aiohttp(listener, context):
    async def answer_request(request):
        await request.read()
        return web.Response(body=CONTENT[: int(request.path[1:])])

    async def serve_connection(tcp_socket):
        with contextlib.suppress(OSError):
            transport, _ = await asyncio.get_running_loop().connect_accepted_socket(server, tcp_socket, ssl=context)
            transport.get_extra_info("ssl_object").getpeercert(binary_form=True)

    server = web.Server(answer_request, access_log=None)
    await accept_connections(listener, serve_connection)


async def send_calls(url, context, request_bytes, response_bytes, is_fresh, call_count):
    async def send_share():
        for _ in range(call_count // CONCURRENT_CALL_COUNT):
            async with session.post(f"{url}/{response_bytes}", data=CONTENT[:request_bytes]) as response:
                assert len(await response.read()) == response_bytes

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context, force_close=is_fresh)) as session:
        await asyncio.gather(*(send_share() for _ in range(CONCURRENT_CALL_COUNT)))
    return call_count // CONCURRENT_CALL_COUNT * CONCURRENT_CALL_COUNT


async def measure_server(process, port, context):
    url = f"https://127.0.0.1:{port}"
    figures = {}
    await send_calls(url, context, 1, 1, True, CONCURRENT_CALL_COUNT)
    for name, case in CASES.items():
        await asyncio.sleep(0.3)  # the server closes the previous case's connections
        start_s = sum(process.cpu_times()[:2])
        call_count = await send_calls(url, context, *case)
        figures[f"{name}_cpu_ms"] = round((sum(process.cpu_times()[:2]) - start_s) / call_count * 1000, 3)
    return figures


def main():
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        authority = Authority.create(directory / "authority")
        authority.issue_credentials(directory / "edge", Role.EDGE, "edge", ["127.0.0.1"])
        authority.issue_credentials(directory / "device", Role.DEVICE, "device")
        server_context = Credentials(directory / "edge").server_context
        client_context = Credentials(directory / "device").client_context
        for serve in [serve_own, serve_aiohttp] * 3:
            with open_listener("127.0.0.1", 0) as listener:
                process = multiprocessing.get_context("fork").Process(
                    target=uvloop.run, args=[coroutine := serve(listener, server_context)]
                )
                process.start()
                coroutine.close()
                port = listener.getsockname()[1]
                figures = uvloop.run(measure_server(psutil.Process(process.pid), port, client_context))
                process.kill()
                process.join()
            print(serve.__name__, json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
