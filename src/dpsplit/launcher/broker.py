"""Runs Mosquitto behind a TLS proxy that applies the fleet statement's revocations, also to open connections.

Mosquitto's own revocation list takes serial numbers, where the statement has key digests. So it listens only on one
private Unix socket per role, each with that role's access rule.
"""

import asyncio
import contextlib
import logging
import os
import random
import shutil
import tempfile
from pathlib import Path

from cryptography import x509

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.tasks import run_concurrently
from dpsplit.protocol.identity import Identity, Role, read_identity
from dpsplit.transport.listener import open_listeners
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import poll_servers

_ACCESS_RULES = {Role.EDGE: "write {}/detections/+", Role.FEED: "write {}/crossings/+", Role.MONITOR: "read {}/#"}
_POLL_INTERVAL_S = 1.0
_POLLED_EDGE_COUNT = 2
_CHUNK_BYTES = 2**18

_logger = logging.getLogger(__name__)


def find_mosquitto() -> str | None:
    return shutil.which("mosquitto") or shutil.which("mosquitto", path="/usr/sbin")


async def run_broker(runtime: Runtime, listen_host: str | None = None) -> None:
    """Serve `feed.port` until cancelled. Raise DpsplitError if Mosquitto exits."""
    if not (settings := runtime.configuration.feed):
        raise InvalidInputError("the configuration has no [feed] table, which gives the broker's host and port")
    if not (program := find_mosquitto()):
        raise InvalidInputError("mosquitto is not installed; on Debian, run `apt-get install mosquitto`")
    async with contextlib.AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="dpsplit-")))
        proxy = _Proxy(runtime, directory)
        stack.callback(proxy.abort_connections)
        for listener in open_listeners(listen_host or settings.host, settings.port):
            context = runtime.credentials.server_context
            stack.callback((await asyncio.start_server(proxy.serve_connection, sock=listener, ssl=context)).close)
        settings_path = _write_settings(directory, settings.topic_prefix)
        # In its own session, Mosquitto does not receive the terminal's SIGINT before this process.
        process = await asyncio.create_subprocess_exec(program, "-c", settings_path, start_new_session=True)

        async def watch_process() -> None:
            raise DpsplitError(f"mosquitto has exited with status {await process.wait()}")

        try:
            await run_concurrently(watch_process(), _follow_statement(runtime))
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()


def _write_settings(directory: Path, topic_prefix: str) -> Path:
    lines = ["per_listener_settings true", "retain_available false", "connection_messages false"]
    if os.geteuid() == 0:  # Mosquitto would change to a user that cannot open `directory`
        lines.append("user root")
    for role, rule in _ACCESS_RULES.items():
        (directory / f"{role}.acl").write_text(f"topic {rule.format(topic_prefix)}\n")
        lines += [f"listener 0 {directory / role}", "allow_anonymous true", f"acl_file {directory / role}.acl"]
    (path := directory / "mosquitto.conf").write_text("\n".join(lines) + "\n")
    return path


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


class _Proxy:
    def __init__(self, runtime: Runtime, socket_directory: Path) -> None:
        self._fleet = runtime.fleet
        self._socket_directory = socket_directory
        self._clients: dict[asyncio.StreamWriter, Identity] = {}
        self._fleet.add_listener(self._abort_revoked_connections)

    def abort_connections(self) -> None:
        for writer in list(self._clients):
            writer.transport.abort()

    async def serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer):
            certificate = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
            client = self._clients[writer] = read_identity(x509.load_der_x509_certificate(certificate))
            try:
                await self._fleet.wait_until_current()
                if client.role not in _ACCESS_RULES:
                    raise DpsplitError("its role has no access")
                if self._fleet.is_revoked(client):
                    raise DpsplitError("its key is revoked")
                broker_reader, broker_writer = await asyncio.open_unix_connection(self._socket_directory / client.role)
                await asyncio.gather(_forward_stream(reader, broker_writer), _forward_stream(broker_reader, writer))
            except (DpsplitError, OSError) as error:
                _logger.info("%s %s is refused: %s", client.role, client.name, error)
            finally:
                del self._clients[writer]

    def _abort_revoked_connections(self) -> None:
        for writer, client in list(self._clients.items()):
            if self._fleet.is_revoked(client):
                writer.transport.abort()


async def _forward_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    # uvloop raises RuntimeError for a write to a closed transport.
    with contextlib.closing(writer), contextlib.suppress(OSError, RuntimeError):
        while content := await reader.read(_CHUNK_BYTES):
            writer.write(content)
            await writer.drain()
