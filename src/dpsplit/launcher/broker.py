"""Runs Mosquitto behind a TLS proxy that applies the fleet statement's revocations, also to open connections.

Mosquitto's own revocation list takes serial numbers, where the statement has key digests. So it listens only on one
private Unix socket, and the proxy gives each client its role as the user name. A socket per role would not do:
Mosquitto finds a saved session's listener by its port, and queues nothing for a session without one.
"""

import asyncio
import contextlib
import functools
import logging
import os
import random
import shutil
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from dpsplit.common.child_process import build_child_command
from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.files import create_private_directory
from dpsplit.common.tasks import run_concurrently, wait_with_timeout
from dpsplit.launcher import mqtt_packets, session_file
from dpsplit.launcher.shared_subscriptions import ReaderConnection, find_shared_subscriptions
from dpsplit.protocol.identity import Identity, Role
from dpsplit.transport.fleet_state import FleetState
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import poll_servers
from dpsplit.transport.tls_proxy import Forwarding, TlsProxy

_ACCESS_RULES = {Role.EDGE: "write {}/detections/+", Role.FEED: "write {}/crossings/+", Role.MONITOR: "read {}/#"}
_POLL_INTERVAL_S = 1.0
_POLLED_EDGE_COUNT = 2
_CONNECT_TIMEOUT_S = 90
_SOCKET_NAME = "socket"
_SAVE_INTERVAL_S = 60  # each save writes every queue, and serves no client meanwhile
_STOP_TIMEOUT_S = 15
_START_POLL_INTERVAL_S = 0.02
_MAX_QUEUED_COUNT = 2**31 - 1  # so that only the limit in bytes applies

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
        is_started = asyncio.Event()
        proxy, context = _build_proxy(runtime.fleet, directory, is_started), runtime.credentials.server_context
        await stack.enter_async_context(proxy.serve_port(listen_host or settings.host, settings.port, context))
        command = build_child_command(program, "-c", str(_write_settings(directory, settings.topic_prefix)))
        try:
            create_private_directory(state_directory := runtime.data_directory)
            process = await _load_sessions(stack, command, directory, state_directory)
        except OSError as error:
            _logger.warning("the readers' sessions will not outlast a restart: %s", error)
            process = await _load_sessions(stack, command, directory, state_directory := directory)
        is_started.set()

        async def watch_process() -> None:
            raise DpsplitError(f"mosquitto has exited with status {await process.wait()}")

        await run_concurrently(watch_process(), _follow_statement(runtime), session_file.follow_saves(state_directory))


async def _load_sessions(
    stack: contextlib.AsyncExitStack, command: list[str], directory: Path, state_directory: Path
) -> asyncio.subprocess.Process:
    """Start Mosquitto on `stack`, with the latest save in `state_directory` that it can load."""
    path, socket_path = state_directory / session_file.FILE_NAME, directory / _SOCKET_NAME
    await asyncio.to_thread(session_file.repair_previous_save, state_directory)
    exit_callbacks = stack.enter_context(contextlib.ExitStack())  # they run after Mosquitto's last save
    while True:
        saved: list[tuple[bytes, mqtt_packets.Subscription]] = []
        sessions = await asyncio.to_thread(session_file.read_expiring_sessions, path, saved) if path.exists() else []
        if sessions is not None:
            try:
                process = await stack.enter_async_context(_run_mosquitto(command, socket_path, state_directory))
                break
            except DpsplitError:
                if not path.exists():
                    raise
                async with _run_mosquitto(command, socket_path, directory):  # raises unless the file is the cause
                    pass
        session_file.replace_damaged_file(state_directory)
    await asyncio.to_thread(session_file.link_complete_save, state_directory)
    stack.callback(session_file.link_complete_save, state_directory)  # before Mosquitto's last save
    exit_callbacks.callback(session_file.link_complete_save, state_directory)
    shared = find_shared_subscriptions(saved)
    sessions += [
        session_file.ExpiringSession(client_id, Role.MONITOR.encode(), session_file.UNLIMITED_INTERVAL_S)
        for client_id in shared.keys() - {session.client_id for session in sessions}
    ]
    for session in sessions:  # Mosquitto before 2.0.15 starts no expiry timer for a loaded session
        with contextlib.suppress(OSError):  # the caller notices an exit
            await mqtt_packets.set_session_expiry(socket_path, *session, shared.get(session.client_id, ()))
    return process


@contextlib.asynccontextmanager
async def _run_mosquitto(
    command: list[str], socket_path: Path, state_directory: Path
) -> AsyncIterator[asyncio.subprocess.Process]:
    """Yield the process once it has loaded its file and listens. Raise DpsplitError if it exits first."""
    # In its own session, Mosquitto does not receive the terminal's SIGINT before this process.
    # It keeps `mosquitto.db` in its working directory.
    process = await asyncio.create_subprocess_exec(*command, cwd=state_directory, start_new_session=True)
    try:
        while True:
            with contextlib.suppress(OSError):
                (await asyncio.open_unix_connection(socket_path))[1].close()
                break
            if await wait_with_timeout(process.wait(), _START_POLL_INTERVAL_S):
                raise DpsplitError(f"mosquitto has exited with status {process.returncode}")
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.terminate()  # it saves the sessions
            if not await wait_with_timeout(process.wait(), _STOP_TIMEOUT_S):
                process.kill()
        await process.wait()


def _write_settings(directory: Path, topic_prefix: str) -> Path:
    rules = (f"user {role}\ntopic {rule.format(topic_prefix)}\n" for role, rule in _ACCESS_RULES.items())
    (rules_path := directory / "access.acl").write_text("".join(rules))
    lines = [
        "retain_available false",
        "connection_messages false",
        "persistence true",
        f"autosave_interval {_SAVE_INTERVAL_S}",
        f"max_queued_messages {_MAX_QUEUED_COUNT}",
        f"max_queued_bytes {mqtt_packets.MAX_QUEUED_BYTES}",
        "allow_anonymous true",  # which admits a user name without a password
        f"acl_file {rules_path}",
        f"listener 0 {directory / _SOCKET_NAME}",
    ]
    if os.geteuid() == 0:  # Mosquitto would change to a user that cannot open `directory`
        lines.append("user root")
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


async def _read_connect_packet(socket_path: Path, client: Identity, reader: asyncio.StreamReader) -> Forwarding | None:
    try:
        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            packet, version = await mqtt_packets.rewrite_connect_packet(client.role, reader, socket_path)
        if client.role is not Role.MONITOR:
            return Forwarding(packet, copy_responses=mqtt_packets.forward_packets)
        connection = ReaderConnection(version)
        copy_responses = functools.partial(mqtt_packets.forward_packets, accept_packet=connection.accept_response)
        return Forwarding(packet, connection.forward_requests, copy_responses)
    except InvalidInputError as error:
        _logger.info("%s %s is refused: %s", client.role, client.name, error)
    except (asyncio.IncompleteReadError, TimeoutError):
        pass
    return None


def _build_proxy(fleet: FleetState, socket_directory: Path, is_started: asyncio.Event) -> TlsProxy:
    async def choose_socket(client: Identity) -> Path | None:
        try:
            await is_started.wait()
            await fleet.wait_until_current()
            if client.role not in _ACCESS_RULES:
                raise DpsplitError("its role has no access")
            if fleet.is_revoked(client):
                raise DpsplitError("its key is revoked")
        except DpsplitError as error:
            _logger.info("%s %s is refused: %s", client.role, client.name, error)
            return None
        return socket_directory / _SOCKET_NAME

    proxy = TlsProxy(
        choose_socket=choose_socket,
        is_revoked=fleet.is_revoked,
        read_header=functools.partial(_read_connect_packet, socket_directory / _SOCKET_NAME),
    )
    fleet.add_listener(proxy.abort_revoked_connections)
    return proxy
