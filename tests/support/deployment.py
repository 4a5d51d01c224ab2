"""A configuration with free ports and a certificate authority, from which a test builds runtimes of any role."""

import asyncio
import contextlib
import time

from dpsplit.common.events import Ready
from dpsplit.launcher.local_configuration import build_local_table, parse_table
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.approval_key import create_approval_key, format_public_key
from dpsplit.trust.authority import Authority
from dpsplit.trust.helper_keys import HelperKeys, initialize_helper, write_helper_certificate


class Deployment:
    def __init__(self, directory, *, overrides=None, **table_options):
        self.directory, self.helper_keys = directory, HelperKeys()
        table = build_local_table(**table_options)
        table["aggregation_helper"]["public_keys"] = self.helper_keys.format_public_keys()
        self.approval_key = create_approval_key(directory / "approval")
        table["approval"] = {"public_key": format_public_key(self.approval_key)}
        self.configuration = parse_table(table | (overrides or {}), directory)
        self.authority = Authority.create(directory / "authority")
        self._runtimes = []

    def build_runtime(self, role, name=None, **options):
        """Return a runtime of `role`, by default its first configured server, and issue its credentials if needed."""
        name = name or next((endpoint.name for endpoint in self.configuration.get_endpoints(role)), role.value)
        directory = self.configuration.get_credentials_directory(role, name)
        if role is Role.AGGREGATION_HELPER and not directory.exists():
            initialize_helper(self.directory, name, self.helper_keys)
            write_helper_certificate(self.authority, self.configuration)
        elif not directory.exists():
            self.authority.issue_credentials(directory, role, name, ["127.0.0.1"])
        self._runtimes.append(Runtime(self.configuration, role, name, **options))
        return self._runtimes[-1]

    async def close(self):
        for runtime in self._runtimes:
            await runtime.client.close()


@contextlib.asynccontextmanager
async def run_role(run_function, runtime):
    """Run `run_function(runtime)` as a task from its ready event to the end of the block."""
    ready, on_event = asyncio.get_running_loop().create_future(), runtime.on_event

    def observe_event(event):
        if isinstance(event, Ready) and not ready.done():
            ready.set_result(None)
        on_event(event)

    runtime.on_event = observe_event
    task = asyncio.create_task(run_function(runtime))
    try:
        await asyncio.wait([task, ready], return_when=asyncio.FIRST_COMPLETED)
        if task.done():
            task.result()
        yield task
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


async def wait_until(predicate, timeout_s=60):
    deadline_s = time.monotonic() + timeout_s
    while not (value := predicate()):
        assert time.monotonic() < deadline_s, f"the predicate stayed false for {timeout_s} s"
        await asyncio.sleep(0.01)
    return value
