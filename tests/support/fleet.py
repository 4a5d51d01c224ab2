"""The servers of `dpsplit init` in the test's event loop, driven through the operator's commands."""

import asyncio
import contextlib

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.deployment import load_configuration
from dpsplit.launcher.initialization import build_deployment_table, initialize_deployment
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.trust.authority import Authority
from tests.support.command import run_command_async
from tests.support.detection import DetectionCluster, RecordingNetwork


class Fleet(DetectionCluster):
    def __init__(self, tmp_path):
        super().__init__(tmp_path / "unused")
        self.directory = tmp_path / "fleet"
        self.configuration = initialize_deployment(
            self.directory, build_deployment_table(is_detection_only=True, edge_count=2)
        )
        self.deployment.configuration = self.configuration
        self.deployment.authority = Authority(self.directory / "authority")
        roles = dict.fromkeys([Role.STORE, Role.ACCOUNTANT, Role.COORDINATOR, *Role])
        self.endpoints = [endpoint for role in roles for endpoint in self.configuration.get_endpoints(role)]

    async def run_command(self, *arguments, **options):
        return await run_command_async(self.directory, *arguments, **options)

    async def start_servers(self):
        for endpoint in self.endpoints:
            await self.start_server(endpoint.role, endpoint.name)

    async def stop_servers(self):
        for name in reversed(list(self._servers)):
            await self.stop_server(name)

    def build_runtime(self, directory, role, name):
        """Return a runtime with the credentials that `directory` holds now."""
        runtime = self.deployment.build_runtime(Role.MONITOR, network=RecordingNetwork())
        runtime.configuration, runtime.role, runtime.name = load_configuration(directory), role, name
        return runtime


@contextlib.asynccontextmanager
async def run_fleet(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((fleet := Fleet(tmp_path)).deployment.close)
        stack.push_async_callback(fleet.stop_servers)
        await fleet.start_servers()
        yield fleet


async def wait_until_refused(runtime, endpoint):
    async with asyncio.timeout(60):
        while True:
            try:
                await runtime.client.call_method(endpoint, GET_HEALTH, Empty())
            except DpsplitError as error:
                if "revoked" in str(error):
                    return
            await asyncio.sleep(0.1)
