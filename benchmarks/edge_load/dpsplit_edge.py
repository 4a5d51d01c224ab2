"""The product's edge under test, in a one-machine cluster, and devices' sessions with it."""

import asyncio
import contextlib
import os
import time
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from dpsplit.configuration.deployment import Configuration
from dpsplit.launcher.feed_setup import build_feed_service_table
from dpsplit.launcher.initialization import initialize_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.launcher.processes import run_servers
from dpsplit.protocol import budget_messages, messages
from dpsplit.protocol.identity import Role
from dpsplit.protocol.signatures import Signed, Signer
from dpsplit.transport.network import Network
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.authority import AUTHORITY_DIRECTORY_NAME, Authority

from edge_load.generator import Send
from edge_load.workload import CAMERA


@dataclass(frozen=True)
class EdgeConnector:
    """Each device has its own certificate, handshake, signed grant, session key and UDP socket."""

    directory: Path
    configuration: Configuration
    process_group_ids: list[int]  # by edge
    first_device_index: int = 0

    def build_runtime(self, device_index: int) -> Runtime:
        name = f"device-{self.first_device_index + device_index}"
        credentials_directory = self.configuration.get_credentials_directory(Role.DEVICE, name)
        if not credentials_directory.exists():
            Authority(self.directory / AUTHORITY_DIRECTORY_NAME).issue_credentials(
                credentials_directory, Role.DEVICE, name
            )
        return Runtime(self.configuration, Role.DEVICE, name)

    def sign_grant(self, device: Runtime) -> Signed:
        """Return the grant of a new run, since an edge remembers what the device's previous run has spent."""
        accountant = Runtime(self.configuration, Role.ACCOUNTANT, self.configuration.accountants[0].name)
        key = budget_messages.CertifiedKey.from_digest(
            device.credentials.identity.key_digest, device.credentials.expires_at_s
        )
        grant = budget_messages.Grant(device.name, time.time_ns() // 10**6, 2**60, key=key)
        return Signer(accountant.credentials).sign_statement(grant)

    async def open_session(self, device_index: int, *, is_standby: bool = False) -> messages.SessionTicket:
        runtime, edge = self.build_runtime(device_index), self.configuration.edges[0]
        request = messages.OpenSessionRequest(self.sign_grant(runtime), edge.name, CAMERA, is_standby=is_standby)
        ticket = await runtime.client.call_method(edge, messages.OPEN_SESSION, request, timeout_s=60)
        await runtime.client.close()
        return ticket

    async def __call__(self, device_index: int, on_reply: Callable[[bytes], None]) -> Send:
        ticket = await self.open_session(device_index)
        return Network().open_channel(self.configuration.edges[0], ticket, on_reply, lambda: None).send_message


@contextlib.asynccontextmanager
async def serve_edges(
    directory: Path, core_groups: Sequence[Sequence[int]], *, has_control_core: bool = False, has_feed: bool = False
) -> AsyncIterator[EdgeConnector]:
    """Run one edge per group, with one worker per core. Its control process shares them, or has the first to itself."""
    table = build_local_table(edge_count=len(core_groups))
    for edge, cores in zip(table["edges"], core_groups, strict=True):
        edge["worker_count"] = len(cores) - has_control_core
    table["feed_services"] = [build_feed_service_table()] if has_feed else []
    configuration = await asyncio.to_thread(initialize_deployment, directory, table | {"rounds": {"enabled": False}})
    async with run_servers(directory) as launcher:
        processes = [process for role, process in launcher.list_group_members() if role is Role.EDGE]
        group_ids = {
            item.laddr.port: os.getpgid(process.pid) for process in processes for item in process.net_connections("tcp")
        }
        cores_by_group = {
            group_ids[edge.port]: cores for edge, cores in zip(configuration.edges, core_groups, strict=True)
        }
        for process in processes:
            cores, is_control = cores_by_group[os.getpgid(process.pid)], process.pid in cores_by_group
            if has_control_core:
                cores = cores[:1] if is_control else cores[1:]
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores)
        yield EdgeConnector(directory, configuration, list(cores_by_group))
