"""The child process that serves `peer_port`, and admits only store members whose keys are not revoked.

etcd's own revocation list takes serial numbers and ends no open connection. The proxy is a separate process, because a
busy supervisor would delay Raft's heartbeats.
"""

import asyncio
import os
import ssl
from pathlib import Path
from typing import NamedTuple

import uvloop

from dpsplit.common.child_process import ParentConnection
from dpsplit.common.event_loop import handle_loop_exception
from dpsplit.protocol.identity import Identity, Role
from dpsplit.transport.credentials import Credentials
from dpsplit.transport.tls_proxy import Streams, TlsProxy


class ProxySettings(NamedTuple):
    host: str
    port: int
    credentials_directory: Path
    socket_path: Path  # on which etcd listens


def run_peer_proxy(parent: ParentConnection, settings: ProxySettings, revoked_keys: frozenset[bytes]) -> None:
    """Send None once the port is open, and then each caller's identity. The parent sends each later `revoked_keys`."""
    context = Credentials(settings.credentials_directory).server_context
    context.minimum_version = ssl.TLSVersion.TLSv1_2  # the highest version of etcd 3.4
    os.chdir(settings.socket_path.parent)  # a socket address has at most 107 bytes
    reported_callers: dict[str, Identity] = {}

    def is_revoked(caller: Identity) -> bool:
        return caller.is_listed(revoked_keys)

    async def connect_etcd(caller: Identity, _: asyncio.StreamReader) -> Streams | None:
        if caller.role is not Role.STORE:
            return None
        reported = reported_callers.get(caller.name)
        if reported is None or (caller != reported and not is_revoked(caller)):
            parent.send_message(caller)
            reported_callers[caller.name] = caller
        return None if is_revoked(caller) else await asyncio.open_unix_connection(settings.socket_path.name)

    async def serve_peers() -> None:
        nonlocal revoked_keys
        loop, has_message = asyncio.get_running_loop(), asyncio.Event()
        loop.set_exception_handler(handle_loop_exception)
        loop.add_reader(parent.socket.fileno(), has_message.set)
        proxy = TlsProxy(connect_program=connect_etcd, is_revoked=is_revoked)
        async with proxy.serve_port(settings.host, settings.port, context):
            parent.send_message(None)
            while not parent.is_closed:
                has_message.clear()
                revoked_keys = [revoked_keys, *parent.read_messages(is_blocking=False)][-1]
                proxy.abort_revoked_connections()
                await has_message.wait()

    uvloop.run(serve_peers())
