"""A deployment from `init` whose servers are processes, with scripted edge workers in the test's own process."""

import asyncio
import contextlib
import functools
import time

import aiohttp

from dpsplit.counts.clients.feed_client import call_feed_service
from dpsplit.counts.feed.camera_setups import list_actions
from dpsplit.counts.queries.cameras import apply_layouts
from dpsplit.counts.reporting.edge_feed import EdgeFeed
from dpsplit.counts.reporting.exchange import FeedCommand
from dpsplit.launcher.feed_setup import build_feed_service_table
from dpsplit.launcher.initialization import build_deployment_table, initialize_deployment
from dpsplit.launcher.processes import Launcher
from dpsplit.launcher.roles import ServerProgram
from dpsplit.protocol.control_room_messages import LIST_CAMERAS, QUERY_COUNTS, CamerasRequest, CountsRequest
from dpsplit.protocol.identity import Role
from dpsplit.store.client import connect_store
from dpsplit.transport.rpc_server import serve_methods
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.authority import Authority
from dpsplit.trust.enrollment import build_default_plan, enroll_local_devices
from tests.support.command import run_command_async
from tests.support.deployment import wait_until
from tests.support.feed import LAYOUT, WALK, ScriptedWorker
from tests.support.noise import seed_noise

DEFAULT_ROLES = (Role.STORE, Role.ACCOUNTANT, Role.FEED)


@functools.cache
def compile_worker_kernels():
    """With a cold cache, a worker's first frame blocks the event loop for longer than the servers' timeouts."""
    worker = ScriptedWorker()
    with seed_noise("compilation"):  # so that the test's noise does not depend on the order of the tests
        worker.add_frames(WALK)
    worker.feed.run_command(FeedCommand(0), [])


async def poll_until(fetch_value, predicate=bool, timeout_s=90):
    deadline_s = time.monotonic() + timeout_s
    while not predicate(value := await fetch_value()):
        assert time.monotonic() < deadline_s, f"the value is still {value!r} after {timeout_s} s"
        await asyncio.sleep(0.1)
    return value


@contextlib.asynccontextmanager
async def run_in_background(coroutine):
    task = asyncio.create_task(coroutine)
    try:
        yield
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


async def run_edge_feed(runtime, exchange, wrap_handler=lambda handler: handler):
    """Run the part of an edge that serves the feed."""
    feed = EdgeFeed(runtime)
    async with serve_methods(runtime, {method: wrap_handler(handler) for method, handler in feed.handlers.items()}):
        await feed.run_forever(exchange)


class ControlRoom:
    def __init__(self, directory, overrides=None, *, service_names=("feed",), partitions=None, configuration=None):
        """`partitions` has the services that do not hold every camera. `configuration` is of an existing deployment."""
        self.directory, self._runtimes = directory, []
        tables = [build_feed_service_table(name, (partitions or {}).get(name)) for name in service_names]
        overrides = {"feed_services": tables} | (overrides or {})
        self.configuration = configuration or initialize_deployment(
            directory, build_deployment_table(edge_count=2) | overrides
        )
        self.launcher = Launcher(ServerProgram, [str(directory)], directory / "logs")
        self.operator, self.monitor = self.build_runtime(Role.OPERATOR), self.build_runtime(Role.MONITOR)

    def build_runtime(self, role, name=None, **options):
        name = name or role.value
        if not (directory := self.configuration.get_credentials_directory(role, name)).exists():
            Authority(self.directory / "authority").issue_credentials(directory, role, name, ["127.0.0.1"])
        self._runtimes.append(Runtime(self.configuration, role, name, **options))
        return self._runtimes[-1]

    @contextlib.asynccontextmanager
    async def run_servers(self, roles=DEFAULT_ROLES):
        async with self.launcher:
            try:
                await self.launcher.start_servers(self.configuration, lambda role, _: role in roles)
                yield self
            finally:
                for runtime in self._runtimes:
                    await runtime.client.close()

    async def enroll_devices(self, *device_ids, plan=None, layout=LAYOUT):
        plans = dict.fromkeys(device_ids, plan or build_default_plan(self.configuration))
        await enroll_local_devices(self.operator, Authority(self.directory / "authority"), plans)
        if layout:
            await apply_layouts(self.operator, dict.fromkeys(device_ids, layout))

    async def kill_server(self, role=Role.FEED, name="feed"):
        await self.launcher.processes[role, name].kill()

    async def start_server(self, role=Role.FEED, name="feed"):
        await (await self.launcher.start_process(role, name)).wait_until_ready()

    @contextlib.asynccontextmanager
    async def run_scripted_edge(
        self, name="edge-0", worker=None, *, has_layout=True, wrap_handler=lambda handler: handler, **runtime_options
    ):
        compile_worker_kernels()
        worker, runtime = worker or ScriptedWorker(), self.build_runtime(Role.EDGE, name, **runtime_options)
        async with run_in_background(run_edge_feed(runtime, worker.exchange, wrap_handler)):
            await wait_until(lambda: worker.layouts or not has_layout)
            yield worker

    async def call_method(self, method, request):
        return await call_feed_service(self.monitor, method, request)

    async def run_command(self, *arguments, **options):
        return await run_command_async(self.directory, *arguments, **options)

    async def list_actions(self):
        async with connect_store(self.operator) as store:
            return await list_actions(store)

    async def fetch_camera(self, device_id="camera"):
        return (await self.call_method(LIST_CAMERAS, CamerasRequest([device_id]))).cameras[0]

    async def count_crossings(self, device_id="camera"):
        response = await self.call_method(QUERY_COUNTS, CountsRequest([0, 2**30], device_id))
        return sum(series.values[0] or 0 for series in response.series if series.kind == "line")

    async def fetch_metrics(self, endpoint=None):
        url, context = (
            f"https://127.0.0.1:{(endpoint or self.configuration.feed_services[0]).port}/metrics",
            self.monitor.credentials.client_context,
        )
        async with aiohttp.ClientSession() as session, session.get(url, ssl=context) as response:
            return await response.text()
