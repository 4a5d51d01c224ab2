"""A device's datagram calls are authenticated, encrypted and fresh, and need no connection."""

import asyncio
import contextlib
import dataclasses
import socket
import time
from unittest import mock

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PublicKey
from hypothesis import given, settings, strategies

from dpsplit.common.errors import InvalidInputError, PermissionDeniedError, UnavailableError
from dpsplit.protocol import datagram_calls
from dpsplit.protocol.datagram_calls import ReplyKind
from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import GET_CALL_KEY, Empty
from dpsplit.protocol.method import Method
from dpsplit.transport import datagram_client, datagram_server
from dpsplit.transport.network import Network
from dpsplit.transport.retry_schedule import RetrySchedule
from dpsplit.transport.rpc_server import serve_methods
from dpsplit.transport.udp_sockets import connect_udp_socket
from tests.support.deployment import Deployment, wait_until

ECHO = Method("echo", bytes, bytes, [Role.DEVICE], uses_datagrams=True)
TIMEOUT_S = 60


class EchoServer:
    def __init__(self, deployment, role=Role.ACCOUNTANT):
        self.callers = []
        self.retry_schedule = None
        self.is_running = asyncio.Event()
        self.runtime = deployment.build_runtime(role)
        self.endpoint = deployment.configuration.accountants[0].model_copy(update={"port": self.runtime.endpoint.port})
        self.is_running.set()

    async def echo_request(self, caller, request):
        self.callers.append(caller)
        await self.is_running.wait()
        if request == b"deny":
            raise PermissionDeniedError("denied")
        return bytes(MAX_DATAGRAM_BYTES) if request == b"amplify" else request

    def serve_requests(self):
        return serve_methods(self.runtime, {ECHO: self.echo_request}, retry_schedule=self.retry_schedule)


@pytest.fixture
def call_keys(monkeypatch):
    """Every call key that a server of this test creates."""
    keys = []

    class RecordedKey(datagram_server.CallKey):
        def __init__(self, credentials):
            super().__init__(credentials)
            keys.append(self)

    monkeypatch.setattr(datagram_server, "CallKey", RecordedKey)
    return keys


@pytest.fixture
async def server(deployment, call_keys):
    async with (server := EchoServer(deployment)).serve_requests():
        yield server


@pytest.fixture
def device(deployment):
    return deployment.build_runtime(Role.DEVICE, "bus")


async def call_echo(device, endpoint, body=b"a", timeout_s=TIMEOUT_S):
    return await device.client.call_method(endpoint, ECHO, body, timeout_s=timeout_s)


async def exchange_datagram(endpoint, datagram):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as udp_socket:
        udp_socket.connect((endpoint.host, endpoint.port))
        udp_socket.send(datagram)
        return await asyncio.get_running_loop().sock_recv(udp_socket, 2**16)


@contextlib.asynccontextmanager
async def relay_datagrams(endpoint, datagrams, edit_reply=lambda reply: [reply]):
    """Yield the endpoint of a relay to `endpoint`, which appends both directions' datagrams to `datagrams`."""
    loop = asyncio.get_running_loop()

    class Relay(asyncio.DatagramProtocol):
        def datagram_received(self, datagram, address):
            async def relay_datagram():
                datagrams.extend((datagram, await exchange_datagram(endpoint, datagram)))
                for reply in edit_reply(datagrams[-1]):
                    transport.sendto(reply, address)

            self.task = loop.create_task(relay_datagram())

    transport, _ = await loop.create_datagram_endpoint(Relay, local_addr=("127.0.0.1", 0))
    with contextlib.closing(transport):
        yield endpoint.model_copy(update={"port": transport.get_extra_info("sockname")[1]})


async def record_call(device, server):
    """Return the request and the reply of a successful call."""
    datagrams = []
    async with relay_datagrams(server.endpoint, datagrams) as endpoint:
        assert await call_echo(device, endpoint, b"plain text") == b"plain text"
    return datagrams[-2:]


def flip_bit(datagram, index):
    return datagram[:index] + bytes([datagram[index] ^ 1]) + datagram[index + 1 :]


async def test_call_identifies_both_ends(server, device):
    response = await device.client.call_identified_method(server.endpoint, ECHO, b"\x80\0", timeout_s=TIMEOUT_S)
    assert response == (server.runtime.credentials.identity, b"\x80\0")
    assert server.callers == [device.credentials.identity]


async def test_errors_reach_the_caller(server, device):
    with pytest.raises(PermissionDeniedError, match="denied"):
        await call_echo(device, server.endpoint, b"deny")
    with pytest.raises(InvalidInputError, match="the limit is"):
        await call_echo(device, server.endpoint, bytes(1100))
    with pytest.raises(UnavailableError, match="does not serve /v9/echo"):
        await device.client.call_method(server.endpoint, dataclasses.replace(ECHO, version=9), b"", timeout_s=TIMEOUT_S)


async def test_call_takes_one_round_trip_once_the_key_is_known(server, device):
    datagrams = []
    async with relay_datagrams(server.endpoint, datagrams) as endpoint:
        for _ in range(3):
            await call_echo(device, endpoint, b"plain text")
    assert len(set(datagrams[::2])) == 4
    assert not any(b"plain text" in datagram or b"bus" in datagram[:40] for datagram in datagrams)
    assert all(len(reply) <= len(request) for request, reply in zip(datagrams[::2], datagrams[1::2], strict=True))


async def test_reply_larger_than_its_request_is_not_sent(server, device):
    with pytest.raises(UnavailableError, match="no answer"):
        await call_echo(device, server.endpoint, b"amplify", timeout_s=1)
    assert server.callers


async def test_only_a_key_request_is_answered_after_waiting_in_the_buffer(server, device, call_keys):
    old_call, _ = await record_call(device, server)
    new_call, _ = await record_call(device, server)
    call_keys[0].replies.clear()
    key_request = datagram_calls.build_key_request()
    with connect_udp_socket(server.endpoint.host, server.endpoint.port) as udp_socket:
        udp_socket.send(old_call)
        udp_socket.send(key_request)
        time.sleep(datagram_server.MAX_QUEUE_TIME_S + 0.1)  # noqa: ASYNC251 (the server shares this event loop)
        udp_socket.send(new_call)
        for request in key_request, new_call:
            reply = await asyncio.get_running_loop().sock_recv(udp_socket, MAX_DATAGRAM_BYTES)
            assert datagram_calls.read_reply_id(reply) == datagram_calls.read_request_id(request)


async def test_probe_fetches_the_call_key_and_reaches_no_handler(server, device):
    datagrams = []
    async with relay_datagrams(server.endpoint, datagrams) as endpoint:
        for _ in range(2):
            await device.client.call_method(endpoint, GET_CALL_KEY, Empty(), timeout_s=TIMEOUT_S)
        assert not server.callers and all(map(datagram_calls.is_key_request, datagrams[::2]))
        datagrams.clear()
        await call_echo(device, endpoint)
    assert not any(map(datagram_calls.is_key_request, datagrams[::2]))


async def test_altered_request_reaches_no_handler(server, device, call_keys):
    request, _ = await record_call(device, server)
    call_keys[0].replies.clear()
    for index in 1, 20, 60, 110, 200, MAX_DATAGRAM_BYTES - 1:
        assert (await exchange_datagram(server.endpoint, flip_bit(request, index)))[0] == ReplyKind.SIGNED_KEY
    assert len(server.callers) == 1


async def test_altered_reply_is_ignored(server, device):
    def add_forgeries(reply):
        forgeries = [flip_bit(reply, index) for index in (1, 40, len(reply) - 1)] + [b"", reply[:33]]
        return [*forgeries, reply] if reply[0] == ReplyKind.RESULT else [reply]

    async with relay_datagrams(server.endpoint, [], add_forgeries) as endpoint:
        assert await call_echo(device, endpoint) == b"a"


async def test_replay_reaches_no_handler(deployment, device, call_keys):
    server = EchoServer(deployment)
    async with server.serve_requests():
        request, reply = await record_call(device, server)
        call_keys[0].forget_expired_requests()
        assert await exchange_datagram(server.endpoint, request) == reply
        call_keys[0]._created_at_s -= datagram_calls.MAX_REQUEST_LIFETIME_MS / 1000
        call_keys[0].forget_expired_requests()
        assert not call_keys[0].replies
        reply_key = datagram_calls.open_request(call_keys[0].private_key, request).reply_key
        assert datagram_calls.open_reply(reply_key, await exchange_datagram(server.endpoint, request)).is_expired
    async with server.serve_requests():
        assert (await exchange_datagram(server.endpoint, request))[0] == ReplyKind.SIGNED_KEY
    assert len(server.callers) == 1


async def test_server_cannot_forward_a_request(server, device, call_keys):
    request, _ = await record_call(device, server)
    context = datagram_calls._REQUEST_CONTEXT
    plaintext = datagram_calls._SUITE.decrypt(request[1:], call_keys[0].private_key, context)
    other_key = datagram_server.CallKey(server.runtime.credentials).private_key
    forwarded = request[:1] + datagram_calls._SUITE.encrypt(plaintext, other_key.public_key(), context)
    with pytest.raises(datagram_calls.InvalidSignature):
        datagram_calls.open_request(other_key, forwarded)


async def test_lost_reply_is_resent_without_a_second_execution(server, device, monkeypatch):
    monkeypatch.setattr(datagram_client, "_RETRANSMISSION_INTERVAL_S", 0.05)
    seen_kinds = set()

    def drop_first_copy(reply):
        is_first = reply[0] not in seen_kinds
        seen_kinds.add(reply[0])
        return [] if is_first else [reply]

    async with relay_datagrams(server.endpoint, [], drop_first_copy) as endpoint:
        assert await call_echo(device, endpoint) == b"a"
    assert len(server.callers) == 1


@pytest.mark.parametrize("clock_step_s", [-600, 600])
async def test_device_corrects_its_estimate_of_the_clock(server, device, call_keys, clock_step_s):
    call_keys[0]._created_at_s -= 1000
    await call_echo(device, server.endpoint)
    call_keys[0]._created_at_s += clock_step_s
    assert await call_echo(device, server.endpoint) == b"a"
    assert len(server.callers) == 2


async def test_untrusted_or_revoked_server_is_refused(deployment, server, device, tmp_path):
    (other_directory := tmp_path / "other").mkdir()
    other_deployment = Deployment(other_directory)
    for other in EchoServer(deployment, Role.EDGE), EchoServer(other_deployment):
        async with other.serve_requests():
            with pytest.raises(UnavailableError, match="no accountant's certificate of a trusted authority"):
                await call_echo(device, other.endpoint)
    await other_deployment.close()
    await call_echo(device, server.endpoint)
    device.fleet.revoked_credential_keys = {server.runtime.credentials.identity.key_digest}
    with pytest.raises(UnavailableError, match="accountant-0 is revoked"):
        await call_echo(device, server.endpoint)
    assert len(server.callers) == 1


async def test_device_follows_a_server_that_is_replaced_at_the_same_address(deployment, device):
    for _ in range(2):
        async with (server := EchoServer(deployment)).serve_requests():
            assert await call_echo(device, server.endpoint) == b"a"
        with pytest.raises(UnavailableError, match=r"\(UDP\) failed: .*refused"):
            await call_echo(device, server.endpoint)
        directory = server.runtime.credentials.directory
        directory.rename(directory.with_name(server.runtime.credentials.identity.key_digest.hex()))


async def test_one_device_cannot_take_every_slot(deployment, server, device):
    server.is_running.clear()
    runtimes = [device] * (datagram_server.MAX_RUNNING_COUNT_PER_KEY + 3)
    runtimes.append(deployment.build_runtime(Role.DEVICE, "tram"))
    calls = [asyncio.create_task(call_echo(runtime, server.endpoint)) for runtime in runtimes]
    await wait_until(lambda: len(server.callers) + sum(call.done() for call in calls) == len(calls))
    server.is_running.set()
    results = await asyncio.gather(*calls, return_exceptions=True)
    assert (sum(isinstance(result, UnavailableError) for result in results), results[-1]) == (3, b"a")


async def test_server_without_a_free_slot_defers_calls_and_opens_none(deployment, device, monkeypatch):
    monkeypatch.setattr(datagram_server, "MAX_RUNNING_COUNT", 1)
    monkeypatch.setattr(datagram_server, "MAX_UNDEFERRED_QUEUE_TIME_S", TIMEOUT_S)
    server = EchoServer(deployment)
    monkeypatch.setattr(datagram_client, "_MIN_REPETITION_TIME_S", 2 * TIMEOUT_S)
    server.retry_schedule = RetrySchedule()
    server.is_running.clear()
    async with server.serve_requests():
        running_call = asyncio.create_task(call_echo(device, server.endpoint))
        await wait_until(lambda: server.callers)
        with monkeypatch.context() as patch, pytest.raises(datagram_client.CallDeferredError) as error:
            patch.setattr(datagram_calls, "open_request", None)
            await call_echo(deployment.build_runtime(Role.DEVICE, "tram"), server.endpoint)
        assert 0 < error.value.delay_s < 1
        server.is_running.set()
        assert await running_call == await call_echo(device, server.endpoint) == b"a"
    assert len(server.callers) == 2


async def test_call_that_has_waited_in_the_buffer_is_deferred_and_repeated(deployment, device, monkeypatch):
    monkeypatch.setattr(datagram_server, "MAX_UNDEFERRED_QUEUE_TIME_S", -TIMEOUT_S)
    server = EchoServer(deployment)
    server.retry_schedule = mock.Mock(**{"reserve_delay_s.return_value": 0.01})
    async with server.serve_requests():
        call = asyncio.create_task(call_echo(device, server.endpoint))
        await wait_until(lambda: server.retry_schedule.reserve_delay_s.call_count > 10)
        assert not server.callers
        monkeypatch.setattr(datagram_server, "MAX_UNDEFERRED_QUEUE_TIME_S", TIMEOUT_S)
        assert await call == b"a"


async def test_deferrals_without_a_delay_do_not_make_a_device_spin(deployment, device, monkeypatch):
    monkeypatch.setattr(datagram_server, "MAX_UNDEFERRED_QUEUE_TIME_S", -TIMEOUT_S)
    server = EchoServer(deployment)
    server.retry_schedule = mock.Mock(**{"reserve_delay_s.return_value": 0})
    async with server.serve_requests():
        started_at_s = time.monotonic()
        call = asyncio.create_task(call_echo(device, server.endpoint))
        await wait_until(lambda: server.retry_schedule.reserve_delay_s.call_count > 3)
        assert server.retry_schedule.reserve_delay_s.call_count <= 2 + 5 * (time.monotonic() - started_at_s)
        monkeypatch.setattr(datagram_server, "MAX_UNDEFERRED_QUEUE_TIME_S", TIMEOUT_S)
        assert await call == b"a"


def test_deferral_above_the_limit_is_rejected():
    with pytest.raises(InvalidInputError):
        datagram_calls.open_reply(b"", datagram_calls.build_deferral(bytes(32), datagram_calls.MAX_DEFERRAL_MS + 1))


async def test_reply_comes_from_the_address_that_the_device_used(deployment, device):
    server = EchoServer(deployment)
    listening = server.endpoint.model_copy(update={"listen_host": "0.0.0.0"})
    server.runtime.configuration = deployment.configuration.model_copy(update={"accountants": (listening,)})
    async with server.serve_requests():
        assert await call_echo(device, server.endpoint.model_copy(update={"host": "127.0.0.2"})) == b"a"


@pytest.mark.parametrize("field", ["call_key", "age_ms"])
async def test_altered_signed_key_is_refused(server, device, call_keys, monkeypatch, field):
    signed = call_keys[0].get_signed_key()
    other_key = datagram_server.CallKey(server.runtime.credentials).get_signed_key().call_key
    fields = {"call_key": signed.call_key, "age_ms": signed.age_ms}
    fields[field] = {"call_key": other_key, "age_ms": signed.age_ms + 10**6}[field]
    forged = datagram_calls.SignedKey(signed.certificate, signature=signed.signature, **fields)
    monkeypatch.setattr(call_keys[0], "get_signed_key", lambda: forged)
    with pytest.raises(UnavailableError, match="has not signed its call key"):
        await call_echo(device, server.endpoint)


async def test_replaced_call_key_opens_no_recorded_call(server, device, call_keys):
    request, _ = await record_call(device, server)
    await call_echo(device, server.endpoint)
    call_keys[0]._created_at_s -= datagram_calls.CALL_KEY_LIFETIME_S
    await wait_until(lambda: len(call_keys) == 2)
    assert await call_echo(device, server.endpoint) == b"a"
    assert len(server.callers) == 3
    with pytest.raises(datagram_calls.InvalidTag):
        datagram_calls.open_request(call_keys[1].private_key, request)


async def test_timeout_grows_to_a_long_round_trip(deployment, server):
    class SlowNetwork(Network):
        async def exchange(self, endpoint, method_name, request, send):
            await asyncio.sleep(0.5)
            return await send()

    device = deployment.build_runtime(Role.DEVICE, "bus", network=SlowNetwork())
    deadline_s = time.monotonic() + TIMEOUT_S
    with pytest.raises(UnavailableError, match=r"no answer within 0\.1 s"):
        await call_echo(device, server.endpoint, timeout_s=0.1)
    while not server.callers:
        assert time.monotonic() < deadline_s
        with contextlib.suppress(UnavailableError):
            await call_echo(device, server.endpoint, timeout_s=0.1)
    assert await call_echo(device, server.endpoint, timeout_s=0.1) == b"a"


@settings(derandomize=True, max_examples=200, deadline=None)
@given(strategies.binary(max_size=300))
def test_arbitrary_plaintext_is_rejected(content):
    key = datagram_calls.X25519PrivateKey.from_private_bytes(bytes(range(32)))
    public_key = X25519PublicKey.from_public_bytes(key.public_key().public_bytes_raw())
    request = b"\3" + datagram_calls._SUITE.encrypt(content, public_key, datagram_calls._REQUEST_CONTEXT)
    with pytest.raises(datagram_calls.REJECTION_ERRORS):
        datagram_calls.open_request(key, request)
    with pytest.raises(datagram_calls.REJECTION_ERRORS):
        datagram_calls.open_reply(bytes(16), bytes([ReplyKind.RESULT]) + content)
