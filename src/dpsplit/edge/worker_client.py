"""The control process's handle on one worker process."""

import asyncio
import collections
import contextlib
import logging
import os
import pkgutil
from collections.abc import AsyncIterator, Callable
from typing import Any

from dpsplit.common.child_process import ChildLostError, ChildProcess, ParentConnection, start_child
from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.common.events import Event
from dpsplit.common.tasks import sleep_until_tick
from dpsplit.edge.worker_messages import Command, Start

# glibc would return each chunk's arrays to the kernel, and the next chunk would fault their pages in again.
# Huge pages would save 3% of the worker's time, but in a virtual machine one's first use can take 100 ms.
_MALLOC_ENVIRONMENT = {
    "MALLOC_MMAP_THRESHOLD_": str(2**25),
    "MALLOC_TRIM_THRESHOLD_": str(2**27),
    "NUMPY_MADVISE_HUGEPAGE": "0",
}
_WATCHDOG_INTERVAL_S = 0.25

_logger = logging.getLogger(__name__)


class WorkerCrashed(Event, frozen=True):
    """A worker has ended with an exception."""


class WorkerClient:
    def __init__(self, child: ChildProcess) -> None:
        self._child = child
        self._end_reason = ""
        self._answers: collections.deque[asyncio.Future[Any]] = collections.deque()
        self._unsent_commands: list[Start | Command] = []
        # For how long a command has waited without any answer. A pause of this process does not count.
        self.stall_duration_s = 0.0

    def send_command(self, command: Start | Command) -> asyncio.Future[Any]:
        """Queue `command`. Commands run in the order of these calls. The answer is cancelled if the worker ends."""
        self._answers.append(asyncio.get_running_loop().create_future())
        if self._end_reason:
            self._answers[-1].cancel()
        else:
            if not self._unsent_commands:
                asyncio.get_running_loop().call_soon(self._send_commands)
            self._unsent_commands.append(command)
        return self._answers[-1]

    def _send_commands(self) -> None:
        self._child.send_message(self._unsent_commands)
        self._unsent_commands = []

    async def run_command(self, command: Start | Command, *, max_stall_s: float) -> Any:
        """Return the answer. Raise UnavailableError if the worker ends or stalls; it may still run the command."""
        future = self.send_command(command)
        while not future.done():
            if self.stall_duration_s >= max_stall_s:
                raise UnavailableError(f"the process did not answer for {max_stall_s:g} s")
            await asyncio.wait([future], timeout=_WATCHDOG_INTERVAL_S)
        if future.cancelled():
            raise UnavailableError(self._end_reason)
        return future.result()

    async def read_answers(self, on_event: Callable[[Event], None]) -> None:
        try:
            async for answers in self._child.read_messages():
                for answer in answers:
                    self._answers.popleft().set_result(answer)
                self.stall_duration_s = 0.0
        except UnavailableError as error:
            self._end_reason = str(error)
        except DpsplitError as error:
            if not isinstance(error, ChildLostError):
                on_event(WorkerCrashed())
        finally:
            self._end_reason = self._end_reason or "the process has ended"
            for future in self._answers:
                future.cancel()

    async def measure_stalls(self) -> None:
        while True:
            await sleep_until_tick(_WATCHDOG_INTERVAL_S)
            is_waiting = len(self._answers) > len(self._unsent_commands)
            self.stall_duration_s += _WATCHDOG_INTERVAL_S * is_waiting


@contextlib.asynccontextmanager
async def spawn_worker(on_event: Callable[[Event], None]) -> AsyncIterator[WorkerClient]:
    """Run a worker process, which waits for `Start`, inside the `with` block."""
    async with start_child(_run_worker, environment=_MALLOC_ENVIRONMENT | os.environ) as child:
        client = WorkerClient(child)
        with contextlib.ExitStack() as stack:
            for coroutine in (client.read_answers(on_event), client.measure_stalls()):
                stack.callback(asyncio.create_task(coroutine).cancel)
            yield client


def _run_worker(parent: ParentConnection) -> None:
    """Only the child imports the compiler."""
    try:
        pkgutil.resolve_name("dpsplit.edge.worker:run_worker")(parent)
    except Exception as error:
        if not isinstance(error, UnavailableError):
            _logger.exception("the worker has failed")
        raise
