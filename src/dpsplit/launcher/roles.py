"""The entry point of each server role, and the set-up that every process of a cluster shares."""

import asyncio
import logging
import pkgutil
import resource
import signal
from collections.abc import Awaitable, Callable, Coroutine
from pathlib import Path
from typing import Any, TypeVar

import uvloop

from dpsplit.common.errors import DpsplitError
from dpsplit.common.event_loop import handle_loop_exception
from dpsplit.common.events import Event, Ready
from dpsplit.common.tasks import TERMINATION_MESSAGE
from dpsplit.configuration.deployment import load_configuration
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime

ResultT = TypeVar("ResultT")

_logger = logging.getLogger(__name__)

# Each stage needs only the stages before it.
START_STAGES = (
    (Role.STORE,),
    (Role.ACCOUNTANT, Role.AGGREGATION_HELPER, Role.COORDINATOR, Role.FEED),
    (Role.EDGE,),
)
SERVER_ROLES = tuple(role for stage in START_STAGES for role in stage)
_ENTRY_POINT_NAMES = {
    Role.STORE: "dpsplit.store.server:run_store",
    Role.ACCOUNTANT: "dpsplit.accountant.server:run_accountant",
    Role.AGGREGATION_HELPER: "dpsplit.rounds.aggregation_helper.server:run_aggregation_helper",
    Role.COORDINATOR: "dpsplit.rounds.coordinator.server:run_coordinator",
    Role.FEED: "dpsplit.counts.feed.server:run_feed_service",
    Role.EDGE: "dpsplit.edge.server:run_edge",
}


def load_entry_point(role: Role) -> Callable[[Runtime], Awaitable[None]]:
    return pkgutil.resolve_name(_ENTRY_POINT_NAMES[role])


async def run_server(runtime: Runtime) -> None:
    """Run the server that `runtime` names until cancelled."""
    try:
        await load_entry_point(runtime.role)(runtime)
    finally:
        await runtime.client.close()


class ServerProgram:
    """The launcher's program for a cluster without simulation. Each start reads the configuration file again."""

    def __init__(self, configuration_path: str) -> None:
        self._configuration_path = Path(configuration_path)
        configuration = load_configuration(self._configuration_path)
        for role in SERVER_ROLES:
            if configuration.get_endpoints(role):
                load_entry_point(role)

    async def run_process(self, role: Role, name: str, notify: Callable[..., None]) -> None:
        def on_event(event: Event) -> None:
            if isinstance(event, Ready):
                notify(Ready.name)

        await run_server(Runtime(load_configuration(self._configuration_path), role, name, on_event=on_event))


def run_until_terminated(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT | None:
    """Run `coroutine` on uvloop. The first SIGTERM or SIGINT cancels it, and the result is then None.

    Any other cancellation raises DpsplitError, so that a process never reports success after an unrequested stop.
    """
    received_signals: list[signal.Signals] = []

    async def run_coroutine() -> ResultT | None:
        asyncio.get_running_loop().set_exception_handler(handle_loop_exception)
        task = asyncio.create_task(coroutine)

        def cancel_task(signal_number: signal.Signals) -> None:
            _logger.info("received %s, and stops", signal_number.name)
            received_signals.append(signal_number)
            if not task.cancelling():
                task.cancel(TERMINATION_MESSAGE)

        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, cancel_task, signal_number)
        try:
            return await task
        except asyncio.CancelledError as error:
            if received_signals:
                return None
            _logger.exception("unexpected cancellation")
            raise DpsplitError("the main task was cancelled without SIGTERM or SIGINT") from error

    raise_open_file_limit()
    return uvloop.run(run_coroutine())


def raise_open_file_limit() -> None:
    """A server holds one socket per connected device, and the usual soft limit is 1,024."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def configure_logging(process_name: str) -> None:
    log_format = f"%(asctime)s {process_name} %(levelname)s %(name)s: %(message)s"
    logging.basicConfig(level=logging.INFO, format=log_format, force=True)
