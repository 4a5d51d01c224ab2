"""The `store` role."""

import contextlib
import errno
from pathlib import Path

from dpsplit.common.errors import ConflictError, DpsplitError, InvalidInputError
from dpsplit.common.events import Ready
from dpsplit.common.files import create_service_directory, inherit_directory_owner, lock_directory
from dpsplit.configuration.deployment import Configuration
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.protocol.identity import Role
from dpsplit.store.etcd.directory import REPLACED_PREFIX, MemberDirectory, MemberState, create_replaced_directory
from dpsplit.store.rollback import clear_witness, get_witness_path, open_witnesses
from dpsplit.store.service import StoreService
from dpsplit.store.sqlite_backend import DATABASE_FILE_NAME, SqliteBackend, create_database
from dpsplit.transport.fleet_state import STATEMENT_FILE_NAME
from dpsplit.transport.listener import open_listener
from dpsplit.transport.rpc_server import serve_methods
from dpsplit.transport.runtime import Runtime

_EXIT_TIMEOUT_S = 5.0  # the etcd of a killed supervisor holds the lock until it has exited


def initialize_store(configuration: Configuration, name: str, *, awaits_restore: bool = False) -> None:
    """Create the empty state of the member `name`. Existing state is never replaced."""
    configuration.get_endpoint(Role.STORE, name)
    directory = configuration.get_data_directory(Role.STORE, name)
    create_service_directory(directory)
    if paths := _list_state_paths(directory):
        raise InvalidInputError(f"{paths[0]} exists; a new store needs an empty directory")
    if awaits_restore:
        clear_witness(get_witness_path(configuration, name))
    else:
        get_witness_path(configuration, name).unlink(missing_ok=True)
    if configuration.store.kind == "etcd":
        MemberDirectory(directory).write_state(MemberState(phase="new", awaits_restore=awaits_restore))
    else:
        create_database(directory / DATABASE_FILE_NAME, awaits_restore=awaits_restore)
    for path in _list_state_paths(directory):
        inherit_directory_owner(path)


def reset_store(configuration: Configuration, name: str) -> Path | None:
    """Give the stopped member `name` an empty state that awaits a restore. Return the path of its old state."""
    kept_path = set_store_aside(configuration, name)
    initialize_store(configuration, name, awaits_restore=True)
    return kept_path


def set_store_aside(configuration: Configuration, name: str) -> Path | None:
    """Move the state of the stopped member `name`, if it has any, into a subdirectory, and return that."""
    if is_member_running(configuration.get_endpoint(Role.STORE, name)):
        raise ConflictError(f"the store member {name} is running; stop it first")
    directory, kept_path = configuration.get_data_directory(Role.STORE, name), None
    if paths := _list_state_paths(directory):
        # A starting member has opened its files before its port.
        with lock_directory(directory, f"the store member {name}; stop it first", timeout_s=_EXIT_TIMEOUT_S):
            # The directory may be a mount point, so its content moves, and stays on the same disk.
            kept_path = create_replaced_directory(directory)
            for path in paths:
                path.rename(kept_path / path.name)
    return kept_path


def is_member_running(endpoint: Endpoint) -> bool:
    """Return whether the port of a member on this machine is in use. Raise if its address is not this machine's."""
    try:
        open_listener(endpoint.bind_host, endpoint.bind_port).close()
    except DpsplitError as error:
        if getattr(error.__cause__, "errno", None) != errno.EADDRINUSE:
            raise
        return True
    return False


async def run_store(runtime: Runtime) -> None:
    """Serve this member until cancelled."""
    if runtime.configuration.store.kind == "etcd":
        # gRPC does not survive a fork, so only this process imports it.
        from dpsplit.store.etcd.supervisor import run_supervisor

        await run_supervisor(runtime)
    else:
        with contextlib.ExitStack() as stack:
            if runtime.data_directory.is_dir():  # otherwise the backend names the missing database
                stack.enter_context(lock_directory(runtime.data_directory, "another store process or a reset"))
            await _run_sqlite_server(runtime)


def _list_state_paths(directory: Path) -> list[Path]:
    kept_names = (REPLACED_PREFIX, "lost+found", STATEMENT_FILE_NAME)  # no reset may undo a revocation
    return [path for path in directory.glob("*") if not path.name.startswith(kept_names)]


async def _run_sqlite_server(runtime: Runtime) -> None:
    async with contextlib.aclosing(SqliteBackend(runtime.data_directory / DATABASE_FILE_NAME)) as backend:
        witness_path = get_witness_path(runtime.configuration, runtime.name)
        with open_witnesses(witness_path, runtime.credentials.trust.deployment_id) as witnesses:
            service = StoreService(backend, runtime, witnesses)
            await service.check_witness()
            async with serve_methods(runtime, service.handlers, check_health=service.check_health):
                runtime.emit_event(Ready())
                await service.write_heartbeats()
