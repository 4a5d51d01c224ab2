"""The thread that writes a camera's outputs, so that a stalled disk or pipe delays no frame."""

import threading
from collections.abc import Callable
from queue import SimpleQueue

from dpsplit.device.priority import request_result_priority

MAX_BACKLOG_COUNT = 4096  # of writes


class OutputThread:
    """Runs writes in order. Unlike an executor, it has no future and no condition for each, which saves CPU time."""

    def __init__(self, *, has_priority: bool) -> None:
        self._has_priority = has_priority
        self._writes = SimpleQueue[Callable[[], None] | None]()
        self._error: Exception | None = None
        self._thread = threading.Thread(target=self._run_writes, name="output", daemon=True)

    @property
    def is_full(self) -> bool:
        return self._writes.qsize() >= MAX_BACKLOG_COUNT

    def start(self) -> None:
        self._thread.start()

    def queue_write(self, write: Callable[[], None]) -> None:
        self._writes.put(write)

    def finish_writes(self) -> None:
        """Wait for the queued writes, and end the thread."""
        self._writes.put(None)
        self._thread.join()

    def raise_error(self) -> None:
        """Raise the error of the first write that has failed."""
        if self._error is not None:
            raise self._error

    def _run_writes(self) -> None:
        if self._has_priority:
            request_result_priority()
        for write in iter(self._writes.get, None):
            try:
                write()
            except Exception as error:
                self._error = self._error or error
