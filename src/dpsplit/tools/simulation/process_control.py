"""Keeps each local process in the state that the faults in force require, and restarts one that crashes."""

import asyncio
import contextlib
import shutil
import signal
import subprocess
import sys
from collections.abc import AsyncIterator, Callable, Sequence
from pathlib import Path
from typing import Literal

import psutil

from dpsplit.launcher.processes import Launcher, Process
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation import duty_cycle
from dpsplit.tools.simulation.full_disk import set_disk_state

_CRASH_RESTART_DELAY_S = 1
_STOP_TIMEOUT_S = 2
_CPU_PERIOD_S = 0.2
_WORKER_PERIOD_S = 0.01  # so short that a worker loses capacity, and notices no stall
_WAKE_UP_SAMPLE_S = 0.1


class ProcessController:
    """The process is down while any fault holds it down, and paused while any holds it paused."""

    def __init__(self, launcher: Launcher, role: Role, name: str, data_directories: Sequence[Path]) -> None:
        self.role, self.name = role, name
        self.is_exit_expected = False
        self._launcher = launcher
        self._data_directories = data_directories
        self._hold_counts = {"down": 0, "paused": 0, "disk_full": 0}
        self._has_had_full_disk = False
        self._lock = asyncio.Lock()

    @property
    def process(self) -> Process | None:
        return self._launcher.processes.get((self.role, self.name))

    async def apply_state(self) -> None:
        async with self._lock:
            process = self.process
            if self._hold_counts["down"]:
                if process is not None:
                    self.is_exit_expected = True
                    await process.kill()
                return
            if process is None or process.exit_code is not None:
                self.is_exit_expected = False
                process = await self._launcher.start_process(self.role, self.name)
            process.send_signal(signal.SIGSTOP if self._hold_counts["paused"] else signal.SIGCONT)
            self._has_had_full_disk |= bool(self._hold_counts["disk_full"])
            if self._has_had_full_disk and process.process_id is not None:
                set_disk_state(process.process_id, is_full=bool(self._hold_counts["disk_full"]))

    @contextlib.asynccontextmanager
    async def pause_worker(self) -> AsyncIterator[None]:
        """Stop the edge's worker that wakes most often, since others may hold no session. The edge may replace it."""
        workers = []
        with contextlib.suppress(psutil.NoSuchProcess):
            counts = {worker: worker.num_ctx_switches().voluntary for worker in self._list_workers()}
            await asyncio.sleep(_WAKE_UP_SAMPLE_S)
            workers = sorted(counts, key=lambda worker: counts[worker] - worker.num_ctx_switches().voluntary)[:1]
            for worker in workers:
                worker.suspend()
        try:
            yield
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                for worker in workers:
                    worker.resume()

    @contextlib.asynccontextmanager
    async def limit_workers(self, cpu_fraction: float) -> AsyncIterator[None]:
        """Let the edge's present workers run for only `cpu_fraction` of every `_WORKER_PERIOD_S`."""
        process_ids = []
        with contextlib.suppress(psutil.NoSuchProcess):
            process_ids = [worker.pid for worker in self._list_workers()]
        arguments = map(str, (cpu_fraction * _WORKER_PERIOD_S, _WORKER_PERIOD_S, *process_ids))
        # An interrupt of the terminal must not end it while the workers are stopped.
        program = await asyncio.create_subprocess_exec(
            sys.executable, "-IS", duty_cycle.__file__, *arguments, stdin=subprocess.PIPE, start_new_session=True
        )
        try:
            yield
        finally:
            await program.communicate(b"\n")

    def _list_workers(self) -> list[psutil.Process]:
        process = self.process
        if process is None or process.process_id is None or process.exit_code is not None:
            return []
        children = psutil.Process(process.process_id).children(recursive=True)
        return [child for child in children if child.net_connections("udp")]

    @contextlib.asynccontextmanager
    async def hold_state(self, state: Literal["down", "paused", "disk_full"]) -> AsyncIterator[None]:
        """If the block ends by cancellation, the process stays in `state` until the next `apply_state`."""
        self._hold_counts[state] += 1
        try:
            await self.apply_state()
            yield
        finally:
            self._hold_counts[state] -= 1
        await self.apply_state()

    @contextlib.asynccontextmanager
    async def limit_cpu(self, cpu_fraction: float) -> AsyncIterator[None]:
        """Let the process and its descendants run for only `cpu_fraction` of every `_CPU_PERIOD_S`."""

        async def alternate_states() -> None:
            while not has_ended.is_set():
                async with self.hold_state("paused"):
                    await asyncio.sleep((1 - cpu_fraction) * _CPU_PERIOD_S)
                await asyncio.sleep(cpu_fraction * _CPU_PERIOD_S)

        has_ended = asyncio.Event()
        async with asyncio.TaskGroup() as task_group:
            task_group.create_task(alternate_states())
            yield
            has_ended.set()

    async def restart_after_crash(self) -> None:
        await asyncio.sleep(_CRASH_RESTART_DELAY_S)
        await self.apply_state()

    async def wait_until_stopped(self) -> None:
        """Wait for a process that is about to stop itself. A SIGCONT that came first would leave it stopped."""
        if (process := self.process) is None or process.process_id is None:
            return
        with contextlib.suppress(psutil.NoSuchProcess, TimeoutError):
            async with asyncio.timeout(_STOP_TIMEOUT_S):
                while psutil.Process(process.process_id).status() != psutil.STATUS_STOPPED:  # noqa: ASYNC110
                    await asyncio.sleep(0.005)

    async def wait_until_serving(self) -> None:
        """Wait for the current run, or a later one, to be ready."""
        while not ((process := self.process) and process.is_ready and process.exit_code is None):  # noqa: ASYNC110
            await asyncio.sleep(0.05)

    async def copy_disk(self, snapshot_directory: Path) -> None:
        """Copy the data directories. A database's server is paused meanwhile, so that its files agree."""

        def copy_directories() -> None:
            for directory in filter(Path.exists, self._data_directories):
                with contextlib.suppress(shutil.Error):  # It lists sockets, and files that vanished.
                    shutil.copytree(directory, snapshot_directory / directory.name, dirs_exist_ok=True)

        async with self.hold_state("paused") if self.role in (Role.STORE, Role.FEED) else contextlib.nullcontext():
            await self._run_exclusively(copy_directories)

    async def replace_disk(self, snapshot_directory: Path | None) -> None:
        """Replace the data directories of the stopped process with their copies, or with empty ones."""

        def replace_directories() -> None:
            for directory in self._data_directories:
                if directory.exists():
                    shutil.rmtree(directory)
                if snapshot_directory and (snapshot_directory / directory.name).exists():
                    (snapshot_directory / directory.name).rename(directory)
                directory.mkdir(mode=0o700, parents=True, exist_ok=True)

        await self._run_exclusively(replace_directories)

    async def _run_exclusively(self, function: Callable[[], None]) -> None:
        """A thread cannot be cancelled, so the lock stays held until it has ended."""

        async def run_thread() -> None:
            async with self._lock:
                await asyncio.to_thread(function)

        await asyncio.shield(run_thread())
