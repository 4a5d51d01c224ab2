"""The `store` role."""

import asyncio

from dpsplit.protocol.configuration import Configuration
from dpsplit.protocol.errors import InvalidInputError
from dpsplit.protocol.identity import Role
from dpsplit.protocol.rpc_server import serve_methods
from dpsplit.protocol.runtime import READY_EVENT, Runtime
from dpsplit.store.etcd.directory import MemberDirectory
from dpsplit.store.service import build_handlers
from dpsplit.store.sqlite_backend import SqliteBackend
from dpsplit.store.sqlite_database import DATABASE_FILE_NAME, create_database


def initialize_store(configuration: Configuration, name: str) -> None:
    """Create the empty state of the member `name`. Existing state is never replaced."""
    configuration.get_endpoint(Role.STORE, name)
    directory = configuration.get_data_directory(Role.STORE, name)
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise InvalidInputError(f"{directory}: a new store needs an empty directory")
    if configuration.store.kind == "etcd":
        MemberDirectory(directory).write_state(is_new=True)
    else:
        create_database(directory / DATABASE_FILE_NAME)


async def run_store(runtime: Runtime) -> None:
    """Serve this member until cancelled."""
    if runtime.configuration.store.kind == "etcd":
        # gRPC does not survive a fork, so only this process imports it.
        from dpsplit.store.etcd.supervisor import run_supervisor

        await run_supervisor(runtime)
    else:
        await _run_sqlite_server(runtime)


async def _run_sqlite_server(runtime: Runtime) -> None:
    backend = SqliteBackend(runtime.data_directory / DATABASE_FILE_NAME)
    try:
        async with serve_methods(runtime, build_handlers(backend), check_health=backend.check_health):
            runtime.report_event(READY_EVENT)
            await asyncio.Future()
    finally:
        await backend.close()
