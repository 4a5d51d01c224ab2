"""The thread that owns the feed service's state, so that neither the disk nor the fleet's size delays its sockets."""

import asyncio
import collections
import logging
import time
from collections.abc import Callable
from concurrent.futures import Executor
from typing import TypeVar

from dpsplit.common.errors import UnavailableError
from dpsplit.counts.feed.state import FeedState

_MAX_DEFERRED_COUNT = 1000
_MIN_HANG_DURATION_S = 10

ResultT = TypeVar("ResultT")

_logger = logging.getLogger(__name__)


class StateThread:
    def __init__(self, state: FeedState, executor: Executor) -> None:
        self.state = state
        self._executor = executor
        self.write_error: UnavailableError | None = None  # of the latest transaction that wrote
        self._call_start_s: float | None = None  # of the running function
        self._deferred: collections.deque[Callable[[float], None]] = collections.deque(maxlen=_MAX_DEFERRED_COUNT)

    def defer_operation(self, operation: Callable[[float], None]) -> None:
        """Run `operation(now_s)` at the start of the next transaction, so that it costs no commit of its own."""
        self._deferred.append(operation)

    def check_progress(self) -> None:
        """Raise UnavailableError if the thread is blocked, as it is by a disk that hangs."""
        start_s = self._call_start_s
        if start_s is not None and time.monotonic() - start_s > _MIN_HANG_DURATION_S:
            raise UnavailableError(
                f"counts cannot be stored: the feed's database has not answered for over {_MIN_HANG_DURATION_S} s; "
                "check the health of its disk"
            )

    async def run_function(self, function: Callable[[], ResultT]) -> ResultT:
        def run_timed() -> ResultT:
            self._call_start_s = time.monotonic()
            try:
                return function()
            finally:
                self._call_start_s = None

        return await asyncio.get_running_loop().run_in_executor(self._executor, run_timed)

    async def run_transaction(self, operation: Callable[[float], ResultT]) -> ResultT:
        """Return the result of `operation(now_s)` once its writes are durable."""

        def run_operation() -> ResultT:
            change_count = self.state.connection.total_changes
            try:
                with self.state.run_transaction() as now_s:
                    while self._deferred:
                        self._deferred.popleft()(now_s)
                    result = operation(now_s)
            except UnavailableError as error:
                if self.write_error is None:
                    _logger.error("%s", error)
                self.write_error = error
                raise
            if self.state.connection.total_changes > change_count:
                self.write_error = None
            return result

        return await self.run_function(run_operation)
