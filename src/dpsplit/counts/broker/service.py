"""Runs Mosquitto behind a TLS proxy that applies the fleet statement's revocations, also to open connections.

Mosquitto's own revocation list takes serial numbers, where the statement has key digests. The proxy changes no byte.
"""

import asyncio
import functools
import logging
import random

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.files import create_private_directory
from dpsplit.common.tasks import run_concurrently
from dpsplit.counts.broker.mosquitto import ACCESS_RULES, Mosquitto, run_mosquitto
from dpsplit.counts.clients.mqtt import PUBLISHER_ID_PREFIX
from dpsplit.protocol.identity import Identity, Role
from dpsplit.transport.fleet_state import FleetState
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import poll_servers
from dpsplit.transport.tls_proxy import Streams, TlsProxy

# Mosquitto limits a reader's unsent detections only by the count that also limits its queued crossings.
MAX_UNSENT_BYTES = 2**26
_POLL_INTERVAL_S = 1.0
_POLLED_EDGE_COUNT = 2
_CONNECT_TIMEOUT_S = 90
# A publisher's CONNECT packet, by section 3.1 of MQTT 5. Its length has one byte, and its flags announce no will.
_CONNECT_TYPE = 0x10
_MAX_CONNECT_BYTES = 127
_PROTOCOL_HEADER = b"\x00\x04MQTT\x05"
_WILL_FLAG = 0x04

_logger = logging.getLogger(__name__)


async def run_broker(runtime: Runtime, listen_host: str | None = None) -> None:
    """Serve `feed.port` until cancelled. Raise DpsplitError if Mosquitto exits."""
    settings = runtime.configuration.feed
    if settings is None:
        raise InvalidInputError("the configuration has no [feed] table, which gives the broker's host and port")
    create_private_directory(runtime.data_directory)
    async with run_mosquitto(runtime.data_directory, settings.topic_prefix) as mosquitto:
        proxy = TlsProxy(
            connect_program=functools.partial(_connect_client, runtime.fleet, mosquitto),
            is_revoked=runtime.fleet.is_revoked,
            max_unsent_bytes=MAX_UNSENT_BYTES,
        )
        runtime.fleet.add_listener(proxy.abort_revoked_connections)

        async def watch_process() -> None:
            raise DpsplitError(f"mosquitto has exited with status {await mosquitto.process.wait()}")

        async with proxy.serve_port(listen_host or settings.host, settings.port, runtime.credentials.server_context):
            await run_concurrently(watch_process(), _follow_statement(runtime))


async def _follow_statement(runtime: Runtime) -> None:
    """Polls overlap, so that a slow server does not delay the others' replies."""
    fleet = runtime.fleet

    async def poll_statement() -> None:
        edges = list(fleet.get_endpoints(Role.EDGE))
        if fleet.current.is_set():
            edges = random.sample(edges, min(len(edges), _POLLED_EDGE_COUNT))
        if await poll_servers(runtime, [*fleet.get_endpoints(Role.ACCOUNTANT), *edges]) and not fleet.current.is_set():
            fleet.current.set()
            _logger.info("the broker is ready")

    _logger.info("waiting for the fleet statement of an accountant or an edge")
    async with asyncio.TaskGroup() as task_group:
        while True:
            task_group.create_task(poll_statement())
            await asyncio.sleep(_POLL_INTERVAL_S)


async def _connect_client(
    fleet: FleetState, mosquitto: Mosquitto, client: Identity, reader: asyncio.StreamReader
) -> Streams | None:
    try:
        await fleet.wait_until_current()
        if client.role not in ACCESS_RULES:
            raise DpsplitError("its role has no access")
        if fleet.is_revoked(client):
            raise DpsplitError("its key is revoked")
        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            packet = b"" if client.role is Role.MONITOR else await _read_publisher_connect(reader)
    except DpsplitError as error:
        _logger.info("%s %s is refused: %s", client.role, client.name, error)
        return None
    except asyncio.IncompleteReadError:
        return None
    program_reader, program_writer = await mosquitto.open_connection(client.role)
    program_writer.write(packet)
    return program_reader, program_writer


async def _read_publisher_connect(reader: asyncio.StreamReader) -> bytes:
    """Return the first packet, or raise InvalidInputError if it could outlast a revocation or end a reader's session.

    Mosquitto publishes a will once the proxy has dropped a revoked key, and gives a session to whoever names it.
    """
    header = await reader.readexactly(2)
    packet_type, size_bytes = header
    if packet_type != _CONNECT_TYPE or size_bytes > _MAX_CONNECT_BYTES:
        raise InvalidInputError(f"its first packet is not a CONNECT of at most {_MAX_CONNECT_BYTES} bytes")
    body = await reader.readexactly(size_bytes)
    fields = body.removeprefix(_PROTOCOL_HEADER)
    if fields == body or len(fields) < 4:
        raise InvalidInputError("a publisher must use MQTT 5")
    flags, _, _, properties_size_bytes = fields[:4]
    if flags & _WILL_FLAG:
        raise InvalidInputError("its CONNECT packet has a will")
    identifier_field = fields[4 + properties_size_bytes :]
    if not identifier_field[2 : 2 + int.from_bytes(identifier_field[:2])].startswith(PUBLISHER_ID_PREFIX.encode()):
        raise InvalidInputError(f"a publisher's client identifier must start with {PUBLISHER_ID_PREFIX!r}")
    return header + body
