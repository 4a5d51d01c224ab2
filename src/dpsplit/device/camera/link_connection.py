"""The camera's process's end of its link process, which all of its cameras share."""

import asyncio
import contextlib
import itertools
import logging
import sys
import time
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

from dpsplit.common.child_process import ChildProcess, start_child
from dpsplit.common.errors import DpsplitError
from dpsplit.common.tasks import run_concurrently
from dpsplit.device.link.link_process import OpenCamera, run_link
from dpsplit.device.priority import THREAD_SWITCH_INTERVAL_S, prioritize_results

_LINK_TIMEOUT_S = 60

_logger = logging.getLogger(__name__)


class LinkConnection:
    """Each message is a pair of a camera's number and its content."""

    def __init__(self, child: ChildProcess) -> None:
        self._child = child
        self._handlers: dict[int, Callable[[object], None]] = {}
        self._numbers = itertools.count()
        self._message_at_s = 0.0
        # A cancellation does not reach these tasks, so that the cameras can still close their runs.
        self.tasks = [asyncio.create_task(self._read_messages()), asyncio.create_task(self._watch_link())]

    @contextlib.contextmanager
    def open_camera(
        self, options: OpenCamera, on_message: Callable[[object], None]
    ) -> Iterator[Callable[[object], None]]:
        """Start a camera's run in the link, and yield the function that sends it a message."""
        number = next(self._numbers)
        self._handlers[number] = on_message
        self._child.send_message((number, options))
        try:
            yield lambda message: self._child.send_message((number, message))
        finally:
            del self._handlers[number]

    async def wait_for_event(self, event: asyncio.Event, timeout_s: float) -> None:
        """Return after `timeout_s` too, and at once if the link has ended or hangs."""
        waiter = asyncio.create_task(event.wait())
        try:
            await asyncio.wait([waiter, *self.tasks], timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
        finally:
            waiter.cancel()

    async def _read_messages(self) -> None:
        """Raise DpsplitError when the link ends."""
        async for number, message in self._child.read_messages():
            self._message_at_s = time.monotonic()
            if type(message) is logging.LogRecord:
                logging.getLogger(message.name).handle(message)
            elif number in self._handlers:
                self._handlers[number](message)
        raise DpsplitError("the device's link process has ended")

    async def _watch_link(self) -> None:
        """Count intervals, not time, so that a pause of both processes is not taken for a hang of the link."""
        silent_interval_count = 0
        while silent_interval_count <= _LINK_TIMEOUT_S:
            checked_at_s = time.monotonic()
            await asyncio.sleep(1)
            silent_interval_count = 0 if self._message_at_s > checked_at_s else silent_interval_count + 1
        raise DpsplitError(f"the device's link process has not answered for {_LINK_TIMEOUT_S} s")


async def run_with_link(
    function: Callable[[LinkConnection], Coroutine[Any, Any, object]], *, is_live: bool = True
) -> None:
    """Run `function` beside a link process. If that process ends or hangs, cancel it and raise DpsplitError.

    With `is_live`, this thread precedes the threads that detect, so that they delay neither cells nor results.
    """

    async def run_function() -> None:
        try:
            with prioritize_results() if is_live else contextlib.nullcontext():
                await function(link)
        finally:
            for task in link.tasks:
                task.cancel()

    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    async with start_child(run_link, _logger.getEffectiveLevel()) as child:
        link = LinkConnection(child)
        await run_concurrently(run_function(), *(asyncio.wait_for(asyncio.shield(task), None) for task in link.tasks))
