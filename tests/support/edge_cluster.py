"""Edges with their servers inside the test's event loop, and sessions that send arbitrary datagrams."""

import asyncio
import contextlib
import itertools
import socket

import aiohttp
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from dpsplit.detector.model import load_packaged_model
from dpsplit.launcher.roles import load_entry_point
from dpsplit.monitoring.status import StatusPoller
from dpsplit.protocol import datagrams, messages
from dpsplit.protocol.budget_messages import Grant
from dpsplit.protocol.datagrams import Kind, ReplyHeader, RequestHeader
from dpsplit.protocol.edge_messages import GET_EDGE_STATUS
from dpsplit.protocol.identity import Role
from dpsplit.protocol.signatures import Signer
from dpsplit.transport.network import Network
from tests.support.accountant import describe_key
from tests.support.camera_description import CAMERA
from tests.support.deployment import run_role
from tests.support.detection import DetectionCluster

COST = 16_000
TIMEOUT_S = 90


async def poll_until(fetch_value, predicate=bool):
    async with asyncio.timeout(TIMEOUT_S):
        while not predicate(value := await fetch_value()):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
    return value


class PartitionedNetwork(Network):
    def __init__(self):
        self.unreachable_roles = set()

    async def exchange(self, endpoint, method_name, request, send):
        if endpoint.role in self.unreachable_roles:
            raise ConnectionRefusedError("partitioned")
        return await send()


class RawSession:
    def __init__(self, ticket, address):
        self.ticket, self.sequence, self.epoch, self._cipher = ticket, 0, 1, AESGCM(ticket.key)
        self.socket = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._address = address
        self.first_spend = self._address_token = 0
        self.fields = {}  # of each request's header

    async def exchange_message(self, kind, body=b"", digest=b""):
        """Return the header of the reply, or None if there is none within a second."""
        self.sequence += 1
        spend = self.first_spend + COST * self.sequence
        header = RequestHeader(kind, self.sequence, datagrams.get_digest_prefix(digest), COST, spend)
        envelope = datagrams.ENVELOPE_STRUCT.pack(datagrams.PROTOCOL_VERSION, self.ticket.session_id, self.sequence)
        header = header._replace(session_epoch=self.epoch, remaining_ms=120, address_token=self._address_token)
        plaintext = datagrams.REQUEST_STRUCT.pack(*header._replace(**self.fields)) + body
        self.socket.sendto(
            envelope + self._cipher.encrypt(datagrams.NONCE_PREFIX + envelope, plaintext, None), self._address
        )
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(1):
                while True:
                    data, size = await asyncio.get_running_loop().sock_recv(self.socket, 2000), len(envelope)
                    plaintext = self._cipher.decrypt(datagrams.NONCE_PREFIX + data[:size], data[size:], None)
                    if (
                        reply := ReplyHeader(*datagrams.REPLY_STRUCT.unpack_from(plaintext))
                    ).sequence == header.sequence:
                        self._address_token = reply.address_token
                        return reply
        return None

    async def send_release(self, model=None):
        model = model or load_packaged_model()
        payload = bytes(model.spec.layout.get_level(COST).payload_size_bytes)
        return await self.exchange_message(Kind.RELEASE, payload, model.digest)

    async def release_until(self, predicate, model=None):
        return await poll_until(lambda: self.send_release(model), lambda reply: reply and predicate(reply))


async def open_raw_session(device, edge, accountant, *, port=None, **fields):
    grant = Signer(accountant.credentials).sign_statement(Grant(device.name, 1, 2**60, key=describe_key(device)))
    request = messages.OpenSessionRequest(grant, "edge-0", CAMERA, **fields)
    ticket = await device.client.call_method(edge, messages.OPEN_SESSION, request, timeout_s=TIMEOUT_S)
    return RawSession(ticket, (edge.host, port or ticket.datagram_port))


class EdgeCluster(DetectionCluster):
    def __init__(self, directory, **table_options):
        super().__init__(directory, **table_options)
        self.networks, self.tasks, self._sockets = {}, {}, contextlib.ExitStack()
        self._first_spends = itertools.count(0, 2**40)  # a device's spend grows across its sessions
        self.monitor = self.deployment.build_runtime(Role.MONITOR)

    async def start_server(self, role, name, configuration=None):
        runtime = self.deployment.build_runtime(
            role, name, network=self.networks.setdefault(name, PartitionedNetwork())
        )
        runtime.configuration = configuration or runtime.configuration
        stack = self._servers[name] = contextlib.AsyncExitStack()
        self.tasks[name] = await stack.enter_async_context(run_role(load_entry_point(role), runtime))

    @contextlib.asynccontextmanager
    async def run_servers(self):
        with self._sockets:
            async with super().run_servers():
                yield self

    async def open_session(self, device, edge=None, *, port=None, **fields):
        edge = edge or self.configuration.edges[0]
        accountant = self.deployment.build_runtime(Role.ACCOUNTANT)
        session = await open_raw_session(device, edge, accountant, port=port, **fields)
        session.first_spend = next(self._first_spends)
        self._sockets.enter_context(session.socket)
        return session

    async def wait_for_edge_status(self, predicate, edge=None):
        edge, client = edge or self.configuration.edges[0], self.monitor.client
        return await poll_until(
            lambda: client.call_method(edge, GET_EDGE_STATUS, messages.Empty(), timeout_s=TIMEOUT_S), predicate
        )

    async def wait_for_status(self, predicate):
        return await poll_until(StatusPoller(self.monitor).poll_servers, predicate)

    async def get_health_response(self, endpoint):
        url, context = f"https://127.0.0.1:{endpoint.port}/healthz", self.monitor.credentials.client_context
        async with aiohttp.ClientSession() as session, session.get(url, ssl=context) as response:
            return response.status, await response.text()
