"""The `store` role."""

from dpsplit.protocol.configuration import Configuration
from dpsplit.protocol.errors import InvalidInputError
from dpsplit.protocol.identity import Role
from dpsplit.protocol.runtime import Runtime
from dpsplit.store.sqlite_database import DATABASE_FILE_NAME, create_database
from dpsplit.store.sqlite_server import run_sqlite_server


def initialize_store(configuration: Configuration, name: str) -> None:
    """Create the empty state of the member `name`. Existing state is never replaced."""
    configuration.get_endpoint(Role.STORE, name)
    directory = configuration.get_data_directory(Role.STORE, name)
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise InvalidInputError(f"{directory}: a new store needs an empty directory")
    create_database(directory / DATABASE_FILE_NAME)


async def run_store(runtime: Runtime) -> None:
    """Serve this member until cancelled."""
    path = runtime.data_directory / DATABASE_FILE_NAME
    if not path.exists():
        raise InvalidInputError(f"{path}: the store is missing; mount its disk, or run `dpsplit restore`")
    await run_sqlite_server(runtime)
