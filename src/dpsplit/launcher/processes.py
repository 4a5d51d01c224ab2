"""Starts, signals and stops the processes of a cluster on this machine. None outlives the calling process."""

import asyncio
import collections
import contextlib
import itertools
import logging
import os
import shutil
import signal
import time
from collections.abc import AsyncIterator, Callable, Container, Iterable, Sequence
from pathlib import Path
from typing import Any, NoReturn, Self

import psutil

from dpsplit.common.child_process import start_child
from dpsplit.common.errors import DpsplitError, build_error
from dpsplit.common.events import Ready
from dpsplit.common.tasks import log_progress, run_concurrently, wait_with_timeout
from dpsplit.configuration.deployment import Configuration, get_deployment_directory, load_configuration
from dpsplit.launcher import fork_server
from dpsplit.launcher.fork_server import Notification, StartRequest
from dpsplit.launcher.roles import SERVER_ROLES, START_STAGES, ServerProgram
from dpsplit.protocol.edge_messages import COMPILATION_NOTICE
from dpsplit.protocol.identity import Role

START_TIMEOUT_S = 180
STOP_TIMEOUT_S = 10
_MAX_LOG_BYTES = 2**26
_RESTART_DELAY_S = 1
_SLOW_START_S = 15  # a server that compiles nothing is then probably blocked, as by a closed store
_OWN_ROLES = frozenset(SERVER_ROLES) - {Role.AGGREGATION_HELPER}  # another party runs the helper
# Cameras and servers are separate machines in a deployment. On one machine, thousands of devices would starve a server.
_DEVICE_NICENESS = 5

_logger = logging.getLogger(__name__)


def rotate_logs(directory: Path) -> None:
    """Copy each log above `_MAX_LOG_BYTES` to NAME.1 and empty it, since its writers keep it open."""
    for path in directory.glob("*.log"):
        with contextlib.suppress(OSError):
            if path.stat().st_size > _MAX_LOG_BYTES:
                shutil.copy(path, path.with_name(f"{path.name}.1"))
                os.truncate(path, 0)


class Process:
    """One run of a role, with its descendants: they form a process group. `exit_code` is set once all are gone."""

    def __init__(self, role: Role, name: str, log_path: Path) -> None:
        self.role, self.name, self.log_path = role, name, log_path
        self.process_id: int | None = None
        self.exit_code: int | None = None
        self.is_ready = False
        self.error: DpsplitError | None = None
        self._changed = asyncio.Event()

    def send_signal(self, signal_number: int) -> None:
        if self.process_id is not None and self.exit_code is None:
            fork_server.signal_group(self.process_id, signal_number)

    async def wait_until_started(self) -> None:
        await self._wait_until(lambda: self.process_id is not None)

    async def wait_until_ready(self, timeout_s: float = START_TIMEOUT_S) -> None:
        """Raise the process's own error if it exits first."""
        await wait_with_timeout(self._wait_until(lambda: self.is_ready), timeout_s)
        if self.exit_code is not None:
            raise self.build_exit_error()
        if not self.is_ready:
            raise DpsplitError(f"{self.role} {self.name} was not ready within {timeout_s:g} s; see {self.log_path}")

    async def wait_until_exited(self) -> None:
        await self._wait_until(lambda: False)

    async def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        await self.wait_until_exited()

    async def stop(self, timeout_s: float = STOP_TIMEOUT_S) -> None:
        """Ask the role's main process to end, and kill the group if it still runs after `timeout_s`."""
        if self.process_id is not None and self.exit_code is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.process_id, signal.SIGTERM)
        self.send_signal(signal.SIGCONT)
        await wait_with_timeout(self.wait_until_exited(), timeout_s)
        await self.kill()

    def build_exit_error(self) -> DpsplitError:
        cause = self.error or DpsplitError(f"exit code {self.exit_code}")
        return type(cause)(f"{self.role} {self.name} stopped: {cause}; see {self.log_path}")

    def apply_notification(self, kind: str, values: dict[str, Any]) -> None:
        if kind == fork_server.STARTED:
            self.process_id = values["process_id"]
        elif kind == Ready.name:
            self.is_ready = True
        elif kind == fork_server.FAILED:
            self.error = build_error(values["code"], values["message"])
        elif kind == fork_server.EXITED:
            self.exit_code = values["exit_code"]
        self._changed.set()

    async def _wait_until(self, predicate: Callable[[], bool]) -> None:
        while self.exit_code is None and not predicate():
            self._changed.clear()
            await self._changed.wait()


class Launcher:
    """An asynchronous context manager that runs processes of `program_type(*arguments)`, a `fork_server.Program`.

    The program is constructed once, so its processes share whatever it imports and loads. `on_notification` receives
    each notification of a process, including `fork_server.EXITED`.
    """

    def __init__(
        self,
        program_type: Callable[..., fork_server.Program],
        arguments: Sequence[str],
        log_directory: Path,
        on_notification: Callable[[Process, str, dict[str, Any]], None] | None = None,
    ) -> None:
        self.processes: dict[tuple[Role, str], Process] = {}  # the latest run of each name
        self.niceness_by_role = dict.fromkeys(Role, 0) | {Role.DEVICE: _DEVICE_NICENESS}
        self._program_arguments = [f"{program_type.__module__}:{program_type.__qualname__}", *arguments]
        self.log_directory = log_directory
        self.on_notification = on_notification
        self._processes_by_token: dict[int, Process] = {}
        self._tokens = itertools.count(fork_server.FORK_SERVER_TOKEN + 1)
        self._reaped_cpu_seconds: dict[Role, float] = collections.defaultdict(float)
        self._error: DpsplitError | None = None

    async def __aenter__(self) -> Self:
        self.log_directory.mkdir(parents=True, exist_ok=True)
        log_path, self._stack = str(self.log_directory / "fork-server.log"), contextlib.AsyncExitStack()
        server_context = start_child(fork_server.run_fork_server, log_path, *self._program_arguments)
        self._server = await self._stack.enter_async_context(server_context)
        self._reader_task = asyncio.create_task(self._read_notifications())
        return self

    async def __aexit__(self, *exception: object) -> None:
        try:
            for role in (Role.DEVICE, *reversed(SERVER_ROLES)):
                await self.stop_processes(process for process in self.processes.values() if process.role is role)
        finally:
            async with self._stack:
                self._server.close_input()
                await self._reader_task

    async def start_process(self, role: Role, name: str) -> Process:
        """Fork the process, and return it before it is ready. An earlier run of that name must have exited."""
        is_device = role is Role.DEVICE
        process = Process(role, name, self.log_directory / ("devices.log" if is_device else f"{role}-{name}.log"))
        request = StartRequest(next(self._tokens), role, name, str(process.log_path), self.niceness_by_role[role])
        if not self._reader_task.done():
            self.processes[role, name] = self._processes_by_token[request.token] = process
            self._server.send_message(request)
            await process.wait_until_started()
        if process.process_id is None:
            raise self._error or DpsplitError(f"the fork server stopped; see {self.log_directory}/fork-server.log")
        return process

    async def start_servers(
        self, configuration: Configuration, is_selected: Callable[[Role, str], bool] = lambda role, name: True
    ) -> None:
        """Start the configured servers in dependency order, and return when all are ready."""
        for stage in START_STAGES:
            keys = [(role, endpoint.name) for role in stage for endpoint in configuration.get_endpoints(role)]
            await wait_until_all_ready([await self.start_process(*key) for key in keys if is_selected(*key)])

    async def stop_processes(self, processes: Iterable[Process], timeout_s: float = STOP_TIMEOUT_S) -> None:
        await asyncio.gather(*(process.stop(timeout_s) for process in processes if process.exit_code is None))

    async def restart_exited_processes(self) -> NoReturn:
        """Restart each process that exits, and bound the logs, until cancelled."""
        while True:
            await asyncio.sleep(_RESTART_DELAY_S)
            await asyncio.to_thread(rotate_logs, self.log_directory)
            for process in [process for process in self.processes.values() if process.exit_code is not None]:
                _logger.warning("restarting: %s", process.build_exit_error())
                await self.start_process(process.role, process.name)

    def list_group_members(self) -> list[tuple[Role, psutil.Process]]:
        """Return every running operating-system process of the cluster, with its role."""
        roles_by_group = {process.process_id: process.role for process in list(self._processes_by_token.values())}
        members = []
        for process_id in psutil.pids():
            with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
                if role := roles_by_group.get(os.getpgid(process_id)):
                    members.append((role, psutil.Process(process_id)))
        return members

    def measure_cpu_seconds(self) -> dict[Role, float]:
        """Return the CPU time by role since the start, of running and of ended processes, descendants included."""
        cpu_seconds = collections.defaultdict(float, self._reaped_cpu_seconds)
        for role, member in self.list_group_members():
            with contextlib.suppress(psutil.NoSuchProcess):
                cpu_seconds[role] += sum(member.cpu_times()[:4])
        return dict(cpu_seconds)

    async def _read_notifications(self) -> None:
        """Return when the fork server has ended, and its children too: it or their parent-death signal kills them."""
        with contextlib.suppress(DpsplitError):
            async for notification in self._server.read_messages():
                self._dispatch_notification(notification)
        for token, process in list(self._processes_by_token.items()):
            process.send_signal(signal.SIGKILL)
            self._dispatch_notification(Notification(token, fork_server.EXITED, {"exit_code": -signal.SIGKILL}))

    def _dispatch_notification(self, notification: Notification) -> None:
        kind, values = notification.kind, notification.values
        if notification.token == fork_server.FORK_SERVER_TOKEN:
            self._error = build_error(values["code"], values["message"])
            return
        process = self._processes_by_token[notification.token]
        process.apply_notification(kind, values)
        if kind == fork_server.REAPED:
            self._reaped_cpu_seconds[process.role] += values["cpu_s"]
        elif kind == fork_server.EXITED:
            del self._processes_by_token[notification.token]
        if self.on_notification:
            self.on_notification(process, kind, values)


async def wait_until_all_ready(processes: Sequence[Process], timeout_s: float = START_TIMEOUT_S) -> None:
    """Raise the error of the first process that fails to become ready."""
    started_at_s = time.monotonic()
    with log_progress(_logger, lambda: describe_wait(processes, time.monotonic() - started_at_s)):
        await run_concurrently(*(process.wait_until_ready(timeout_s) for process in processes))


def describe_wait(processes: Sequence[Process], elapsed_s: float) -> str:
    """Name the servers that are not ready, or return an empty string while their wait is normal."""
    servers = [process for process in processes if process.role is not Role.DEVICE and not process.is_ready]
    edge_names = [server.name for server in servers if server.role is Role.EDGE]
    if edge_names:
        return f"waiting for {', '.join(edge_names)}; {COMPILATION_NOTICE}"
    if servers and elapsed_s >= _SLOW_START_S:
        return f"waiting for {', '.join(server.name for server in servers)}; see {servers[0].log_path}"
    return ""


@contextlib.asynccontextmanager
async def run_servers(configuration_path: Path, roles: Container[Role] = _OWN_ROLES) -> AsyncIterator[Launcher]:
    """Run the servers of `roles` inside the `with` block, which starts when all are ready."""
    configuration = load_configuration(configuration_path)
    log_directory = get_deployment_directory(configuration_path) / "logs"
    async with Launcher(ServerProgram, [str(configuration_path.resolve())], log_directory) as launcher:
        await launcher.start_servers(configuration, lambda role, _: role in roles)
        yield launcher
