"""A device's calls to an accountant are authenticated, encrypted and fresh, and need no connection."""

import asyncio
import contextlib
import dataclasses
import socket
import time
import types

import pytest
from cryptography.exceptions import InvalidTag

from dpsplit.common.errors import InvalidInputError, PermissionDeniedError, UnavailableError
from dpsplit.protocol import datagram_calls
from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES
from dpsplit.protocol.identity import Role
from dpsplit.protocol.method import Method
from dpsplit.transport import datagram_server
from dpsplit.transport.rpc_server import serve_methods
from tests.support.deployment import Deployment, wait_until

ECHO = Method("echo", bytes, bytes, [Role.DEVICE], uses_datagrams=True)
TIMEOUT_S = 60


class EchoServer:
    def __init__(self, deployment, role=Role.ACCOUNTANT):
        self.clock_offset_s, self.callers, self.is_running = 0, [], asyncio.Event()
        self.runtime = deployment.build_runtime(role, get_wall_time_s=lambda: time.time() + self.clock_offset_s)
        self.endpoint = deployment.configuration.accountants[0].model_copy(update={"port": self.runtime.endpoint.port})
        self.is_running.set()

    async def echo_request(self, caller, request):
        self.callers.append(caller)
        await self.is_running.wait()
        if request == b"deny":
            raise PermissionDeniedError("denied")
        return request

    def serve_requests(self):
        return serve_methods(self.runtime, {ECHO: self.echo_request})


@pytest.fixture
async def server(deployment):
    async with (server := EchoServer(deployment)).serve_requests():
        yield server


@pytest.fixture
def device(deployment):
    return deployment.build_runtime(Role.DEVICE, "bus")


async def exchange_datagram(endpoint, datagram):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as udp_socket:
        udp_socket.connect((endpoint.host, endpoint.port))
        udp_socket.send(datagram)
        return await asyncio.get_running_loop().sock_recv(udp_socket, 2**16)


@contextlib.asynccontextmanager
async def relay_datagrams(endpoint, datagrams):
    """Yield the endpoint of a relay to `endpoint`, which appends both directions' datagrams to `datagrams`."""
    loop = asyncio.get_running_loop()

    class Relay(asyncio.DatagramProtocol):
        def datagram_received(self, datagram, address):
            async def relay_datagram():
                datagrams.extend((datagram, await exchange_datagram(endpoint, datagram)))
                transport.sendto(datagrams[-1], address)

            self.task = loop.create_task(relay_datagram())

    transport, _ = await loop.create_datagram_endpoint(Relay, local_addr=("127.0.0.1", 0))
    with contextlib.closing(transport):
        yield endpoint.model_copy(update={"port": transport.get_extra_info("sockname")[1]})


async def test_call_proves_the_key_of_the_device_and_returns_the_result_or_the_error(server, device):
    assert await device.client.call_method(server.endpoint, ECHO, b"\x80\0", timeout_s=TIMEOUT_S) == b"\x80\0"
    assert server.callers == [device.credentials.identity]
    with pytest.raises(PermissionDeniedError, match="denied"):
        await device.client.call_method(server.endpoint, ECHO, b"deny", timeout_s=TIMEOUT_S)
    with pytest.raises(InvalidInputError, match="the limit is"):
        await device.client.call_method(server.endpoint, ECHO, bytes(1100), timeout_s=TIMEOUT_S)
    with pytest.raises(UnavailableError, match="does not serve /v9/echo"):
        await device.client.call_method(server.endpoint, dataclasses.replace(ECHO, version=9), b"", timeout_s=TIMEOUT_S)


async def test_datagrams_are_encrypted_and_an_altered_or_expired_one_reaches_no_handler(server, device):
    async with relay_datagrams(server.endpoint, datagrams := []) as endpoint:
        for _ in range(2):
            await device.client.call_method(endpoint, ECHO, b"plain text", timeout_s=TIMEOUT_S)
    assert len(datagrams) == 6  # the certificate is fetched once
    assert not any(b"plain text" in datagram for datagram in datagrams[2:])
    request = datagrams[-2]
    for index in 0, 5, 20, 60, 110, MAX_DATAGRAM_BYTES - 1:
        altered = request[:index] + bytes([request[index] ^ 1]) + request[index + 1 :]
        reply = await exchange_datagram(server.endpoint, altered)
        expected_kind = datagram_calls.ReplyKind.SIGNED_KEY if index else datagram_calls.ReplyKind.CERTIFICATE
        assert reply[0] == expected_kind and len(reply) <= len(altered)
    server.clock_offset_s = datagram_calls.MAX_REQUEST_LIFETIME_S
    assert (await exchange_datagram(server.endpoint, request))[0] == datagram_calls.ReplyKind.EXPIRED
    assert len(server.callers) == 2


@pytest.mark.parametrize("clock_offset_s", [-86400, 3 * 86400])
async def test_clocks_need_not_agree(server, device, clock_offset_s):
    for server.clock_offset_s in clock_offset_s, 0:
        assert await device.client.call_method(server.endpoint, ECHO, b"a", timeout_s=TIMEOUT_S) == b"a"
    assert len(server.callers) == 2


async def test_server_of_another_role_or_authority_or_with_a_revoked_key_is_refused(
    deployment, server, device, tmp_path
):
    (other_directory := tmp_path / "other").mkdir()
    other_deployment = Deployment(other_directory)
    for other in EchoServer(deployment, Role.EDGE), EchoServer(other_deployment):
        async with other.serve_requests():
            with pytest.raises(UnavailableError, match="no accountant's certificate of a trusted authority"):
                await device.client.call_method(other.endpoint, ECHO, b"", timeout_s=TIMEOUT_S)
    await other_deployment.close()
    await device.client.call_method(server.endpoint, ECHO, b"", timeout_s=TIMEOUT_S)
    device.fleet.revoked_credential_keys = {server.runtime.credentials.identity.key_digest}
    with pytest.raises(UnavailableError, match="accountant-0 is revoked"):
        await device.client.call_method(server.endpoint, ECHO, b"", timeout_s=TIMEOUT_S)
    assert len(server.callers) == 1


async def test_device_follows_a_server_that_is_replaced_at_the_same_address(deployment, device):
    for _ in range(2):
        async with (server := EchoServer(deployment)).serve_requests():
            assert await device.client.call_method(server.endpoint, ECHO, b"a", timeout_s=TIMEOUT_S) == b"a"
        with pytest.raises(UnavailableError, match=r"\(UDP\) failed: .*refused"):
            await device.client.call_method(server.endpoint, ECHO, b"a", timeout_s=TIMEOUT_S)
        directory = server.runtime.credentials.directory
        directory.rename(directory.with_name(server.runtime.credentials.identity.key_digest.hex()))


async def test_one_device_cannot_take_every_slot(deployment, server, device):
    server.is_running.clear()
    calls = [
        asyncio.create_task(runtime.client.call_method(server.endpoint, ECHO, b"a", timeout_s=TIMEOUT_S))
        for runtime in [device] * (datagram_server.MAX_RUNNING_COUNT_PER_KEY + 3)
        + [deployment.build_runtime(Role.DEVICE, "tram")]
    ]
    await wait_until(lambda: len(server.callers) + sum(call.done() for call in calls) == len(calls))
    server.is_running.set()
    results = await asyncio.gather(*calls, return_exceptions=True)
    assert (sum(isinstance(result, UnavailableError) for result in results), results[-1]) == (3, b"a")


async def test_reply_comes_from_the_address_that_the_device_used(deployment, device):
    server = EchoServer(deployment)
    listening = server.endpoint.model_copy(update={"listen_host": "0.0.0.0"})
    server.runtime.configuration = deployment.configuration.model_copy(update={"accountants": (listening,)})
    async with server.serve_requests():
        endpoint = server.endpoint.model_copy(update={"host": "127.0.0.2"})
        assert await device.client.call_method(endpoint, ECHO, b"a", timeout_s=TIMEOUT_S) == b"a"


def withhold_signed_key(monkeypatch, **changes):
    """Make the server send its certificate alone, as release 0.3 does, and as the network can forge."""

    def build_certificate_reply(header, signed):
        return datagram_calls.build_certificate_reply(header._replace(format_version=1), signed)

    changes["build_certificate_reply"] = build_certificate_reply
    monkeypatch.setattr(datagram_server, "datagram_calls", types.SimpleNamespace(**vars(datagram_calls) | changes))


@pytest.mark.parametrize("is_key_withheld", [False, True])
async def test_stolen_key_does_not_open_a_recorded_call(server, device, monkeypatch, is_key_withheld):
    if is_key_withheld:
        withhold_signed_key(monkeypatch)
    async with relay_datagrams(server.endpoint, datagrams := []) as endpoint:
        assert await device.client.call_method(endpoint, ECHO, b"plain text", timeout_s=TIMEOUT_S) == b"plain text"
    credentials, opened_calls = server.runtime.credentials, []
    keys = credentials.private_key, datagram_server.generate_ephemeral_key(credentials).private_key
    for request in datagrams[2::2]:
        header = datagram_calls.read_request_header(request)
        with contextlib.suppress(InvalidTag):
            opened_calls.append(datagram_calls.decrypt_request(*keys, header, request)[1])
    expected_calls = [(datagram_calls.EPHEMERAL_KEY_PATH, b"")] if is_key_withheld else []
    assert [(call.path, call.body) for call in opened_calls] == expected_calls


async def test_ephemeral_key_that_another_key_has_signed_is_refused(deployment, device, monkeypatch):
    sign_key = datagram_calls.sign_ephemeral_key
    monkeypatch.setattr(
        datagram_calls, "sign_ephemeral_key", lambda _, *values: sign_key(device.credentials.private_key, *values)
    )
    async with (server := EchoServer(deployment)).serve_requests():
        with pytest.raises(UnavailableError, match="has not signed its ephemeral key"):
            await device.client.call_method(server.endpoint, ECHO, b"a", timeout_s=TIMEOUT_S)


async def test_device_follows_the_replacement_of_the_ephemeral_key(deployment, device, monkeypatch):
    keys, generate_key = [], datagram_server.generate_ephemeral_key

    def record_key(credentials):
        monkeypatch.setattr(datagram_calls, "EPHEMERAL_KEY_LIFETIME_S", 3600 if keys else 2)
        keys.append(generate_key(credentials))
        return keys[-1]

    monkeypatch.setattr(datagram_server, "generate_ephemeral_key", record_key)
    async with (server := EchoServer(deployment)).serve_requests():
        for _ in range(2):
            assert await device.client.call_method(server.endpoint, ECHO, b"a", timeout_s=TIMEOUT_S) == b"a"
            await wait_until(lambda: len(keys) == 2)
    assert len(server.callers) == 2


@pytest.mark.parametrize(("key_lifetime_s", "expected_format_version"), [(3600, 1), (0.5, 2)])
async def test_device_uses_format_1_until_it_finds_the_server_upgraded(
    server, device, monkeypatch, key_lifetime_s, expected_format_version
):
    monkeypatch.setattr(datagram_calls, "EPHEMERAL_KEY_LIFETIME_S", key_lifetime_s)
    async with relay_datagrams(server.endpoint, datagrams := []) as endpoint:
        with monkeypatch.context() as patch:
            withhold_signed_key(patch, EPHEMERAL_KEY_PATH="absent")
            assert await device.client.call_method(endpoint, ECHO, b"a", timeout_s=TIMEOUT_S) == b"a"
        assert datagrams[-2][0] == 1
        await asyncio.sleep(0.5)
        assert await device.client.call_method(endpoint, ECHO, b"a", timeout_s=TIMEOUT_S) == b"a"
    assert datagrams[-2][0] == expected_format_version
