"""Datagrams and TCP segments on routes that change, differ by direction, or drop large packets.

Each case runs this file as a program in network namespaces of its own.
"""

import asyncio
import contextlib
import ctypes
import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from dpsplit.protocol import datagrams
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import SessionTicket
from dpsplit.protocol.method import Method
from dpsplit.transport.datagram_channel import DatagramChannel
from dpsplit.transport.rpc_server import serve_methods
from dpsplit.transport.udp_sockets import enlarge_buffers
from tests.support.deployment import Deployment

UDP_ECHO = Method("udp_echo", bytes, bytes, [Role.DEVICE], uses_datagrams=True)
TCP_ECHO = Method("tcp_echo", bytes, bytes, [Role.DEVICE], max_request_bytes=2**17, max_response_bytes=2**17)
CLONE_NEWNET = 0x40000000
libc = ctypes.CDLL(None)


def run_shell(command):
    subprocess.run(["sh", "-ec", command], check=True)


class TwoHosts:
    """A server and a device, joined by the links 10.1.0.0/24 and 10.2.0.0/24. This thread stays on the device."""

    def __init__(self, directory):
        self._server = os.open("/proc/self/ns/net", os.O_RDONLY)
        assert libc.unshare(CLONE_NEWNET) == 0
        self._device = os.open("/proc/self/ns/net", os.O_RDONLY)
        server_path = f"/proc/{os.getpid()}/fd/{self._server}"
        for index in 1, 2:
            run_shell(f"ip link add device{index} type veth peer name server{index} netns {server_path}")
        self._configure_links("device", 2)
        with self.enter_server():
            self._configure_links("server", 1)
        self.deployment = Deployment(directory)

    def _configure_links(self, name, host_number):
        run_shell("ip link set lo up; echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter")
        run_shell("echo 1 > /proc/sys/net/ipv4/conf/all/arp_ignore; echo 2 > /proc/sys/net/ipv4/conf/all/arp_announce")
        for index in 1, 2:
            run_shell(f"ip address add 10.{index}.0.{host_number}/24 dev {name}{index}; ip link set {name}{index} up")

    @contextlib.contextmanager
    def enter_server(self):
        assert libc.setns(self._server, CLONE_NEWNET) == 0
        yield
        assert libc.setns(self._device, CLONE_NEWNET) == 0

    async def call_echo(self, method, body):
        async def echo_request(caller, request):
            return request

        runtime = self.deployment.build_runtime(Role.ACCOUNTANT)
        endpoint = runtime.endpoint.model_copy(update={"host": "10.1.0.1", "listen_host": "0.0.0.0"})
        runtime.configuration = runtime.configuration.model_copy(update={"accountants": (endpoint,)})
        async with contextlib.AsyncExitStack() as stack:
            with self.enter_server():  # the threads that bind the sockets start here
                await stack.enter_async_context(serve_methods(runtime, {method: echo_request}))
            device = self.deployment.build_runtime(Role.DEVICE, "bus")
            assert await device.client.call_method(endpoint, method, body, timeout_s=20) == body
        await self.deployment.close()


async def check_return_route(hosts):
    run_shell("ip address add 10.9.0.1/32 dev lo; ip route add 10.1.0.1/32 dev device1 src 10.9.0.1")
    with hosts.enter_server():
        run_shell("ip route add default via 10.2.0.2")
    await hosts.call_echo(UDP_ECHO, b"a")


async def check_large_packet_loss(hosts):
    """No segmentation offload, so that the filter sees the packets of a real link."""
    run_shell("ip link set device1 gso_max_segs 1")
    with hosts.enter_server():
        run_shell("ip link set server1 gso_max_segs 1; nft add table ip test")
        for hook in "input", "output":
            run_shell(f"nft add chain ip test {hook} '{{ type filter hook {hook} priority 0; }}'")
            run_shell(f"nft add rule ip test {hook} meta length gt {datagrams.MAX_DATAGRAM_BYTES + 28} drop")
    await hosts.call_echo(TCP_ECHO, os.urandom(50_000))


async def check_address_change(hosts, command):
    with hosts.enter_server():
        edge_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    edge_socket.bind(("10.1.0.1", 7000))
    ticket = SessionTicket(1, AESGCM.generate_key(256), 7000)
    channel = DatagramChannel("10.1.0.1", ticket, lambda message: None, lambda: None)

    async def count_sends_until(source_address):
        for send_count in range(1, 100):
            channel.send_message(b"a")
            await asyncio.sleep(0.05)
            with contextlib.suppress(BlockingIOError):
                while edge_socket.recvfrom(2000)[1][0] != source_address:
                    pass
                return send_count
        raise AssertionError(f"no datagram came from {source_address}")

    await count_sends_until("10.1.0.2")
    run_shell(command)
    assert await count_sends_until("10.1.0.7") <= 5


CHECKS = {
    "return_route": check_return_route,
    "large_packet_loss": check_large_packet_loss,
    "lost_address": lambda hosts: check_address_change(
        hosts, "ip address flush dev device1; ip address add 10.1.0.7/24 dev device1"
    ),
    "preferred_address": lambda hosts: check_address_change(
        hosts, "ip address add 10.1.0.7/24 dev device1; ip route add 10.1.0.1/32 dev device1 src 10.1.0.7"
    ),
}


@pytest.mark.parametrize("name", CHECKS)
def test_route(name, tmp_path):
    if subprocess.run("unshare -rn sh -c 'ip link && nft list tables'", shell=True, capture_output=True).returncode:
        pytest.skip("needs iproute2, nftables and unprivileged network namespaces")
    command = ["unshare", "-rn", sys.executable, "-m", "tests.transport.test_routes", name, tmp_path]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)


def test_capped_buffer_is_logged(caplog):
    class UnprivilegedSocket(socket.socket):
        def setsockopt(self, level, option, value):
            if option not in (socket.SO_RCVBUF, socket.SO_SNDBUF):
                raise PermissionError
            super().setsockopt(level, option, value)

    limit_bytes = int(Path("/proc/sys/net/core/rmem_max").read_text())
    with UnprivilegedSocket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
        enlarge_buffers(udp_socket, 2**16)
        assert not caplog.text
        enlarge_buffers(udp_socket, limit_bytes + 1)
        assert f"set net.core.rmem_max to at least {limit_bytes + 1}" in caplog.text


if __name__ == "__main__":
    asyncio.run(CHECKS[sys.argv[1]](TwoHosts(Path(sys.argv[2]))))
