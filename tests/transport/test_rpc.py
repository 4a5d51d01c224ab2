import asyncio
import contextlib
import ctypes
import dataclasses
import os
import re
import socket
import ssl
import struct
import time
from unittest.mock import Mock

import aiohttp
import pytest
import uvloop

from dpsplit.common.errors import (
    ConflictError,
    DpsplitError,
    InvalidInputError,
    PermissionDeniedError,
    UnavailableError,
)
from dpsplit.monitoring.status import StatusPoller
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.health_messages import GET_HEALTH, LIST_OUTDATED_DEVICES
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.method import Method
from dpsplit.transport import caller_limits, rpc_server, tls_stream
from dpsplit.transport.http_connection import MAX_HEAD_BYTES
from dpsplit.transport.rpc_client import ReplicaClient
from dpsplit.transport.rpc_server import serve_methods
from dpsplit.trust import authority
from dpsplit.trust.authority import CERTIFICATE_LIFETIME_DAYS
from tests.support.deployment import Deployment, wait_until

ECHO = Method("echo", bytes, bytes, [Role.DEVICE], max_request_bytes=100, max_response_bytes=100)
ECHO_REQUEST = b"POST /v3/echo HTTP/1.1\r\nHost: server\r\nContent-Length: 3\r\n\r\n\xc4\x01!"
ECHO_RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n\xc4\x07camera!"


async def handle_echo(caller, request):
    if request == b"conflict":
        raise ConflictError("round 3 is closed")
    if request == b"crash":
        raise KeyError("secret")
    if request == b"block":
        await asyncio.sleep(600)
    return caller.name.encode() + request


@pytest.fixture
async def endpoint(deployment):
    runtime = deployment.build_runtime(Role.ACCOUNTANT)
    async with serve_methods(runtime, {ECHO: handle_echo}):
        yield runtime.endpoint


@pytest.fixture
def client(deployment):
    return deployment.build_runtime(Role.DEVICE, "camera").client


@contextlib.asynccontextmanager
async def open_stream(deployment, endpoint):
    context = deployment.build_runtime(Role.DEVICE, "camera").credentials.client_context
    reader, writer = await asyncio.open_connection(endpoint.host, endpoint.port, ssl=context)
    try:
        yield reader, writer
    finally:
        writer.transport.abort()


async def test_handler_receives_the_certified_identity(endpoint, client):
    assert await client.call_method(endpoint, ECHO, b"!", timeout_s=30) == b"camera!"


async def test_error_keeps_its_type_and_message(endpoint, client):
    with pytest.raises(ConflictError, match="round 3 is closed"):
        await client.call_method(endpoint, ECHO, b"conflict", timeout_s=30)


async def test_timeout_is_reported_as_unavailable(endpoint, client):
    with pytest.raises(UnavailableError, match="no answer within"):
        await client.call_method(endpoint, ECHO, b"block", timeout_s=0.2)


@contextlib.contextmanager
def drop_incoming_packets(connection):
    attach_filter, detach_filter = 26, 27  # SO_ATTACH_FILTER and SO_DETACH_FILTER
    program = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # BPF_RET: accept 0 bytes
    connection.setsockopt(socket.SOL_SOCKET, attach_filter, struct.pack("HP", 1, ctypes.addressof(program)))
    yield
    connection.setsockopt(socket.SOL_SOCKET, detach_filter, 0)


@pytest.mark.parametrize("run_coroutine", [asyncio.run, uvloop.run])
def test_request_is_not_retransmitted_after_its_timeout(deployment, monkeypatch, run_coroutine):
    requests, streams = [], []
    run_handshake = tls_stream.TlsStream.run_handshake
    monkeypatch.setattr(tls_stream.TlsStream, "run_handshake", lambda self: streams.append(self) or run_handshake(self))

    async def record_request(caller, request):
        requests.append(request)
        return request

    async def call_across_outage():
        runtime, client = deployment.build_runtime(Role.ACCOUNTANT), deployment.build_runtime(Role.DEVICE, "bus").client
        async with serve_methods(runtime, {ECHO: record_request}), contextlib.aclosing(Mock(aclose=client.close)):
            await client.call_method(runtime.endpoint, ECHO, b"first", timeout_s=30)
            with drop_incoming_packets(streams[0]._socket):
                with pytest.raises(UnavailableError):
                    await client.call_method(runtime.endpoint, ECHO, b"abandoned", timeout_s=0.3)
                await asyncio.sleep(0.9)
            await client.call_method(runtime.endpoint, ECHO, b"later", timeout_s=30)
            await asyncio.sleep(2.5)  # the kernel's next retransmission is due within this time

    run_coroutine(call_across_outage())
    assert requests == [b"first", b"later"]


async def test_other_role_is_refused(deployment, endpoint):
    with pytest.raises(PermissionDeniedError, match="edge may not call echo"):
        await deployment.build_runtime(Role.EDGE).client.call_method(endpoint, ECHO, b"", timeout_s=30)


async def test_oversized_messages_are_refused_in_both_directions(endpoint, client):
    with pytest.raises(InvalidInputError, match="at most 100 bytes"):
        await client.call_method(endpoint, ECHO, bytes(200), timeout_s=30)
    with pytest.raises(DpsplitError, match="the limit is 100"):
        await client.call_method(endpoint, ECHO, bytes(95), timeout_s=30)


async def test_refusal_reaches_a_client_whose_request_exceeds_the_socket_buffers(endpoint, client):
    with pytest.raises(InvalidInputError, match="at most 100 bytes"):
        await client.call_method(endpoint, ECHO, bytes(2**20 - 8), timeout_s=30)
    assert await client.call_method(endpoint, ECHO, b"", timeout_s=30) == b"camera"


async def test_unexpected_exception_is_logged_and_reported_as_unavailable(endpoint, client, caplog):
    with pytest.raises(UnavailableError) as error:
        await client.call_method(endpoint, ECHO, b"crash", timeout_s=30)
    assert "secret" in caplog.text and "secret" not in str(error.value)


@pytest.mark.parametrize("run_coroutine", [asyncio.run, uvloop.run])
def test_large_response_reaches_a_slow_reader_after_another_reader_resets(tmp_path, run_coroutine, caplog):
    deployment, content = Deployment(tmp_path), os.urandom(2**24)
    runtime, body = deployment.build_runtime(Role.ACCOUNTANT), encode_message(content)
    expected_body = encode_message(b"camera" + content)

    async def exchange_messages():
        async with serve_methods(runtime, {dataclasses.replace(ECHO, max_request_bytes=len(body)): handle_echo}):
            for read_size_bytes in (1, len(expected_body)):
                async with open_stream(deployment, runtime.endpoint) as (reader, writer):
                    writer.write(b"POST /v3/echo HTTP/1.1\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))
                    assert b"Connection: close" in await reader.readuntil(b"\r\n\r\n")
                    await asyncio.sleep(0.1)
                    assert await reader.readexactly(read_size_bytes) == expected_body[:read_size_bytes]
        await deployment.close()

    run_coroutine(exchange_messages())
    assert not caplog.records


@pytest.mark.parametrize("record_size_bytes", [1, 50, 1000])
async def test_requests_are_answered_however_records_divide_them(deployment, endpoint, record_size_bytes):
    data = 3 * ECHO_REQUEST
    async with open_stream(deployment, endpoint) as (reader, writer):
        for offset in range(0, len(data), record_size_bytes):
            writer.write(data[offset : offset + record_size_bytes])
        assert await reader.readexactly(3 * len(ECHO_RESPONSE)) == 3 * ECHO_RESPONSE


@pytest.mark.parametrize(
    "header",
    [
        b"Content-Length: -1",
        b"Content-Length: 1\r\nContent-Length: 2",
        b"Transfer-Encoding: chunked",
        b"no colon",
        pytest.param(b"Name: " + b"x" * MAX_HEAD_BYTES, id="oversized"),
    ],
)
async def test_malformed_head_closes_the_connection(deployment, endpoint, header):
    async with open_stream(deployment, endpoint) as (reader, writer):
        writer.write(b"POST /v3/echo HTTP/1.1\r\n%b\r\n\r\n" % header)
        async with asyncio.timeout(30):
            assert await reader.read() == b""


async def test_handler_runs_to_its_end_after_the_caller_disconnects(deployment):
    runtime, barrier = deployment.build_runtime(Role.ACCOUNTANT), asyncio.Barrier(2)

    async def pass_barrier_twice(caller, request):
        await barrier.wait()
        await barrier.wait()

    async with serve_methods(runtime, {ECHO: pass_barrier_twice}), asyncio.timeout(30):
        async with open_stream(deployment, runtime.endpoint) as (_, writer):
            writer.write(ECHO_REQUEST)
            await barrier.wait()
        await asyncio.sleep(0.05)
        await barrier.wait()


async def test_idle_connection_is_closed(deployment, endpoint, monkeypatch):
    monkeypatch.setattr(rpc_server, "_KEEPALIVE_MARGIN_S", 0.05 - rpc_server.KEEPALIVE_TIMEOUT_S)
    async with open_stream(deployment, endpoint) as (reader, _), asyncio.timeout(10):
        assert await reader.read() == b""


async def test_open_connection_is_closed_once_the_certificate_has_expired(deployment, endpoint, monkeypatch):
    expired_at_s = time.time() + (CERTIFICATE_LIFETIME_DAYS + 1) * 86_400
    async with open_stream(deployment, endpoint) as (reader, writer):
        writer.write(ECHO_REQUEST)
        assert await reader.readexactly(len(ECHO_RESPONSE)) == ECHO_RESPONSE
        monkeypatch.setattr(time, "time", lambda: expired_at_s)
        writer.write(ECHO_REQUEST)
        assert await reader.read(1) == b""


async def test_request_of_another_type_is_refused(endpoint, client):
    with pytest.raises(InvalidInputError, match="malformed"):
        await client.call_method(endpoint, dataclasses.replace(ECHO, request_type=int), 7, timeout_s=30)


async def test_server_of_another_role_is_rejected(deployment, endpoint, client):
    edge_endpoint = deployment.configuration.edges[0].model_copy(update={"port": endpoint.port})
    with pytest.raises(UnavailableError, match="certificate"):
        await client.call_method(edge_endpoint, ECHO, b"", timeout_s=30)


@pytest.mark.parametrize("client_kind", ["no_certificate", "other_authority", "tls_1_2"])
async def test_handshake_fails_without_valid_credentials(deployment, endpoint, tmp_path, client_kind):
    credentials = deployment.build_runtime(Role.DEVICE, "camera").credentials
    context = ssl.create_default_context(cafile=credentials.authority_path)
    if client_kind == "other_authority":
        credentials = Deployment(tmp_path / "other").build_runtime(Role.DEVICE, "camera").credentials
    if client_kind != "no_certificate":
        context.load_cert_chain(credentials.certificate_path, credentials.key_path)
    if client_kind == "tls_1_2":
        context.maximum_version = ssl.TLSVersion.TLSv1_2
    async with aiohttp.ClientSession() as session:
        with pytest.raises(aiohttp.ClientConnectionError):
            await session.post(f"https://127.0.0.1:{endpoint.port}/v3/echo", data=b"\xc4\x00", ssl=context)


async def test_replica_client_skips_a_server_that_is_down(deployment, endpoint, client):
    stopped_endpoint = endpoint.model_copy(update={"port": deployment.configuration.edges[0].port})
    replicas = ReplicaClient(client, [stopped_endpoint] * 5 + [endpoint])
    assert await replicas.call_method(ECHO, b"", timeout_s=30) == b"camera"


async def test_replica_client_hedges_a_slow_transfer_and_stays_with_the_faster_server():
    called_names, cancellation = [], asyncio.Event()

    async def call_method(name, method, request, *, timeout_s):
        called_names.append(name)
        if name == called_names[0]:
            try:
                await asyncio.sleep(timeout_s)
            finally:
                cancellation.set()
        return name

    replicas = ReplicaClient(Mock(call_method=call_method), ["a", "b"])
    responses = [await replicas.call_method(ECHO, b"", timeout_s=30) for _ in range(2)]
    assert responses == called_names[1:] and called_names[0] not in responses
    assert cancellation.is_set()


async def test_replica_client_reports_an_outage_with_the_same_text_each_time(deployment, client):
    stopped_endpoint = deployment.configuration.edges[0]
    replicas = ReplicaClient(client, [stopped_endpoint.model_copy(update={"name": name}) for name in ("a", "b")])
    error_texts = set()
    for _ in range(2):
        with pytest.raises(UnavailableError) as error:
            await replicas.call_method(ECHO, b"", timeout_s=30)
        error_texts.add(str(error.value))
    assert len(error_texts) == 1


@pytest.mark.parametrize(("role", "expected_status"), [(Role.MONITOR, 200), (Role.DEVICE, 403)])
async def test_only_monitors_read_metrics_and_health(deployment, endpoint, role, expected_status):
    context = deployment.build_runtime(role).credentials.client_context
    async with aiohttp.ClientSession() as session:
        for path in ("metrics", "healthz"):
            async with session.get(f"https://127.0.0.1:{endpoint.port}/{path}", ssl=context) as response:
                assert response.status == expected_status


async def test_revoked_caller_is_refused_before_its_body(deployment):
    def refuse_caller(caller):
        raise PermissionDeniedError("revoked")

    runtime = deployment.build_runtime(Role.ACCOUNTANT)
    async with (
        serve_methods(runtime, {ECHO: handle_echo}, check_caller=refuse_caller),
        open_stream(deployment, runtime.endpoint) as (reader, writer),
        asyncio.timeout(20),
    ):
        writer.write(ECHO_REQUEST[:-3])
        assert b"403" in await reader.readline()


async def test_incomplete_uploads_are_bounded_and_do_not_displace_other_requests(deployment, client):
    runtime, method = deployment.build_runtime(Role.ACCOUNTANT), dataclasses.replace(ECHO, max_request_bytes=2**22)
    async with serve_methods(runtime, {method: handle_echo}), contextlib.AsyncExitStack() as stack, asyncio.timeout(25):
        readers = []
        for index in range(caller_limits.MAX_DEVICE_CONNECTION_COUNT):
            reader, writer = await stack.enter_async_context(open_stream(deployment, runtime.endpoint))
            writer.write(ECHO_REQUEST + b"POST /v3/echo HTTP/1.1\r\nContent-Length: 4000000\r\n\r\n")
            await reader.readexactly(len(ECHO_RESPONSE))
            assert index < caller_limits.MAX_DEVICE_BODY_COUNT or b"503" in await reader.readline()
            readers.append(reader)
        assert await client.call_method(runtime.endpoint, ECHO, b"", timeout_s=30) == b"camera"
        assert await readers[0].read() == b""


def test_bodies_of_all_devices_are_bounded_together():
    limits, size_bytes = caller_limits.CallerLimits(), caller_limits.MAX_BODY_BYTES_PER_ROLE // 2
    first, second, third = (Identity(Role.DEVICE, name, b"") for name in "abc")
    with limits.hold_body(first, size_bytes), limits.hold_body(Identity(Role.EDGE, "a", b""), size_bytes):
        with limits.hold_body(second, size_bytes), pytest.raises(UnavailableError), limits.hold_body(third, size_bytes):
            pass
        with limits.hold_body(third, size_bytes):
            pass


async def test_revocation_applies_to_open_connections_in_both_directions(deployment):
    server, monitor = deployment.build_runtime(Role.ACCOUNTANT), deployment.build_runtime(Role.MONITOR)
    async with serve_methods(server, {}):
        await monitor.client.call_method(server.endpoint, GET_HEALTH, Empty(), timeout_s=30)
        for holder, revoked, error_type in (
            (server, monitor, PermissionDeniedError),
            (monitor, server, UnavailableError),
        ):
            holder.fleet.revoked_credential_keys = {revoked.credentials.identity.key_digest}
            with pytest.raises(error_type, match=f"{revoked.role} {revoked.name} is revoked"):
                await monitor.client.call_method(server.endpoint, GET_HEALTH, Empty(), timeout_s=30)


async def test_other_protocol_version_is_refused_by_name_and_an_old_device_is_listed(deployment):
    server, device, monitor = map(deployment.build_runtime, (Role.EDGE, Role.DEVICE, Role.MONITOR))
    method = Method("ping", Empty, Empty, [Role.DEVICE])

    async def answer_ping(caller, request):
        return request

    async def list_outdated_devices():
        return await monitor.client.call_method(server.endpoint, LIST_OUTDATED_DEVICES, Empty(), timeout_s=30)

    async with serve_methods(server, {method: answer_ping}):
        for version, name, expected_devices in (4, "edge-0", {}), (2, "device", {"device": 2}):
            with pytest.raises(UnavailableError, match=f"ping in version {version}; upgrade dpsplit on {name}$"):
                other_method = dataclasses.replace(method, version=version)
                await device.client.call_method(server.endpoint, other_method, Empty(), timeout_s=30)
            assert await list_outdated_devices() == expected_devices
        await device.client.call_method(server.endpoint, method, Empty(), timeout_s=30)
        assert await list_outdated_devices() == {}


def build_expiring_runtime(deployment, monkeypatch, role, *, remaining_days):
    with monkeypatch.context() as patch:
        patch.setattr(authority, "CERTIFICATE_LIFETIME_DAYS", remaining_days)
        return deployment.build_runtime(role)


@pytest.mark.parametrize("expired_role", [Role.DEVICE, Role.ACCOUNTANT])
async def test_both_sides_name_an_expired_certificate(deployment, monkeypatch, caplog, expired_role):
    build_expiring_runtime(deployment, monkeypatch, expired_role, remaining_days=-1)
    server, device = deployment.build_runtime(Role.ACCOUNTANT), deployment.build_runtime(Role.DEVICE)
    async with serve_methods(server, {ECHO: handle_echo}):
        with pytest.raises(UnavailableError, match=r"certificate (has )?expired"):
            await device.client.call_method(server.endpoint, ECHO, b"", timeout_s=30)
        await wait_until(lambda: re.search(r"certificate (has )?expired", caplog.text))


async def test_status_warns_before_a_servers_certificate_expires(deployment, monkeypatch):
    async with serve_methods(build_expiring_runtime(deployment, monkeypatch, Role.ACCOUNTANT, remaining_days=20), {}):
        (warning,) = (await StatusPoller(deployment.build_runtime(Role.MONITOR)).poll_servers())["warnings"]
    assert warning.startswith("accountant accountant-0: the certificate expires on")


async def test_health_check_that_hangs_is_a_problem(deployment, monkeypatch):
    monkeypatch.setattr(rpc_server, "HEALTH_CHECK_TIMEOUT_S", 0.01)
    server, client = deployment.build_runtime(Role.ACCOUNTANT), deployment.build_runtime(Role.MONITOR).client
    async with serve_methods(server, {}, check_health=asyncio.Event().wait):
        assert "did not end" in (await client.call_method(server.endpoint, GET_HEALTH, Empty(), timeout_s=30)).problem


def test_client_offers_only_p256_where_python_cannot_select_x25519(deployment, monkeypatch):
    def select_curve(context, name):
        if name == "X25519":
            raise ssl.SSLError("unknown group")
        super(ssl.SSLContext, context).set_ecdh_curve(name)

    monkeypatch.setattr(ssl.SSLContext, "set_ecdh_curve", select_curve, raising=False)
    context, output = deployment.build_runtime(Role.EDGE).credentials.client_context, ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="server").do_handshake()
    supported_groups_extension = bytes.fromhex("000a 0004 0002 0017")
    assert supported_groups_extension in output.read()
