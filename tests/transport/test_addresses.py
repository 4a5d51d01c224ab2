"""Hosts with several addresses, and DNS faults. The `check_` functions run in network and mount namespaces."""

import asyncio
import select
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from dpsplit.common.errors import UnavailableError
from dpsplit.edge.batch_socket import BatchSocket, add_datagram, receive_datagrams, send_datagrams
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.transport import resolver
from dpsplit.transport.rpc_server import serve_methods
from tests.support.deployment import wait_until

FILES = {
    "hosts": "10.9.0.2 dual.test\nfd00::2 dual.test\n10.8.0.1 dual.test\n",
    "resolv.conf": "nameserver 10.9.0.1\noptions timeout:30 attempts:1\n",
    "nsswitch.conf": "hosts: files dns\n",
}
SETUP_COMMANDS = [
    "ip link set lo up",
    *(f"ip address add {address} dev lo" for address in ("10.9.0.1/32", "10.9.0.2/32", "fd00::1", "fd00::2")),
    *(f'mount --bind "$0/{name}" /etc/{name}' for name in FILES),
    'exec "$@"',
]


def test_in_namespaces(tmp_path):
    if subprocess.run(["unshare", "-rnm", "true"], capture_output=True, check=False).returncode:
        pytest.skip("this machine does not allow user namespaces")
    for name, text in FILES.items():
        (tmp_path / name).write_text(text)
    command = [
        sys.executable,
        "-m",
        "pytest",
        "-q",
        __file__,
        "-o",
        "python_functions=check_",
        "--basetemp",
        tmp_path / "run",
    ]
    result = subprocess.run(
        ["unshare", "-rnm", "sh", "-c", " && ".join(SETUP_COMMANDS), tmp_path, *command],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
        check=False,
    )
    assert result.returncode == 0, result.stdout + result.stderr


def build_server(deployment, **fields):
    runtime = deployment.build_runtime(Role.ACCOUNTANT)
    accountants = (runtime.endpoint.model_copy(update=fields),)
    runtime.configuration = runtime.configuration.model_copy(update={"accountants": accountants})
    return runtime


@pytest.mark.parametrize(
    ("listen_host", "addresses"),
    [("0.0.0.0", ["10.9.0.1", "10.9.0.2"]), ("::", ["10.9.0.2", "fd00::2"]), ("dual.test", ["10.9.0.2", "fd00::2"])],
)
def check_reply_comes_from_the_address_that_was_called(listen_host, addresses):
    server = BatchSocket(listen_host, 0)
    for batch in ([addresses[0]], [addresses[1]], 2 * addresses):
        clients = []
        for address in batch:
            clients.append(socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM))
            clients[-1].bind(("fd00::1" if ":" in address else "10.9.0.1", 0))
            clients[-1].connect((address, server.sockets[0].getsockname()[1]))
            clients[-1].send(bytes(len(clients)))
        arrays = server.arrays
        for index in reversed(range(receive_datagrams(arrays)[0])):
            add_datagram(arrays, arrays.incoming["route"][index], int(arrays.incoming_headers["length"][index]))
        send_datagrams(arrays)
        for size, client in enumerate(clients, start=1):
            with client:
                assert select.select([client], [], [], 10)[0] and len(client.recv(100)) == size
    for server_socket in server.sockets:
        server_socket.close()


@pytest.mark.parametrize(
    ("listen_host", "host"),
    [
        ("::", "10.9.0.2"),
        ("::", "fd00::2"),
        ("0.0.0.0", "dual.test"),
        ("dual.test", "10.9.0.2"),
        ("dual.test", "fd00::2"),
    ],
)
async def check_call_reaches_the_server(deployment, listen_host, host):
    server, client = (
        build_server(deployment, host=host, listen_host=listen_host),
        deployment.build_runtime(Role.MONITOR).client,
    )
    async with serve_methods(server, {}):
        assert (await client.call_method(server.endpoint, GET_HEALTH, Empty(), timeout_s=30)).problem is None


class NameServer(asyncio.DatagramProtocol):
    address, lost_query_count, query_count = "10.9.0.2", 0, 0

    def connection_made(self, transport):
        self._transport = transport

    def datagram_received(self, query, source):
        self.query_count += 1
        if self.query_count > self.lost_query_count:
            is_a_query = query[-4:-2] == b"\0\1"
            header = query[:2] + bytes.fromhex("8180 0001") + bytes([0, is_a_query, 0, 0, 0, 0])
            record = bytes.fromhex("c00c 0001 0001 00000000 0004") + socket.inet_aton(self.address)
            self._transport.sendto(header + query[12:] + is_a_query * record, source)


@pytest.fixture
async def name_server():
    transport, server = await asyncio.get_running_loop().create_datagram_endpoint(NameServer, ("10.9.0.1", 53))
    yield server
    transport.close()


async def check_lost_query_does_not_cost_the_system_resolvers_timeout(name_server):
    name_server.lost_query_count = 2
    assert await resolver.resolve_host("first.test") == ["10.9.0.2"]


async def check_known_name_needs_no_answer_and_follows_a_change(name_server, monkeypatch):
    monkeypatch.setattr(resolver, "_MAX_AGE_S", 0)
    await resolver.resolve_host("second.test")
    name_server.lost_query_count, name_server.address = name_server.query_count + 2, "10.9.0.1"
    async with asyncio.timeout(0):
        assert await resolver.resolve_host("second.test") == ["10.9.0.2"]
    await wait_until(lambda: name_server.query_count >= name_server.lost_query_count)
    async with asyncio.timeout(25):
        while await resolver.resolve_host("second.test") != ["10.9.0.1"]:  # noqa: ASYNC110
            await asyncio.sleep(0.05)


async def check_timeout_names_dns(deployment, name_server):
    name_server.lost_query_count = 1000
    endpoint = build_server(deployment, host="third.test").endpoint
    with pytest.raises(UnavailableError, match="no answer from DNS"):
        await deployment.build_runtime(Role.MONITOR).client.call_method(endpoint, GET_HEALTH, Empty(), timeout_s=1)
