"""Combines concurrent calls into batches, without delaying a call that has no concurrent one."""

import asyncio
import collections
import itertools
import math
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Generic, TypeVar

from dpsplit.common.errors import UnavailableError

DEFAULT_MAX_WAIT_S = 3.0
_MAX_BURST_BATCH_COUNT = 32

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


class Batcher(Generic[ItemT, ResultT]):
    """An item joins only a batch that starts after its submission, so batching preserves linearizability.

    `count_batch_items` returns how many of the oldest `max_item_count` items form the next batch, at least one. After a
    burst, batches start `min_interval_s` apart, so that a steady stream of items does not cost one call each.
    """

    def __init__(
        self,
        run_batch: Callable[[list[ItemT]], Awaitable[Sequence[ResultT]]],
        count_batch_items: Callable[[Iterable[ItemT]], int] = lambda items: len(list(items)),
        *,
        max_item_count: int | None = None,
        max_running_count: int,
        max_wait_s: float = DEFAULT_MAX_WAIT_S,
        min_interval_s: float = 0.0,
    ) -> None:
        self._run_batch = run_batch
        self._count_batch_items = count_batch_items
        self._max_item_count = max_item_count
        self._max_running_count = max_running_count
        self._max_wait_s = max_wait_s
        self._min_interval_s = min_interval_s
        self._next_start_s = -math.inf
        self._queue: collections.deque[tuple[ItemT, asyncio.Future[ResultT], float]] = collections.deque()
        self._tasks: set[asyncio.Task[None]] = set()
        self._running_count = 0
        self._is_task_starting = False

    async def submit_item(self, item: ItemT) -> ResultT:
        loop = asyncio.get_running_loop()
        future = loop.create_future()
        self._queue.append((item, future, loop.time() + self._max_wait_s))
        self._start_task()
        return await future

    async def close(self) -> None:
        while self._queue:
            _fail_future(self._queue.popleft()[1], UnavailableError("the store connection was closed"))
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start_task(self) -> None:
        if self._queue and not self._is_task_starting and self._running_count < self._max_running_count:
            self._is_task_starting = True
            task = asyncio.create_task(self._run_next_batch())
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    async def _run_next_batch(self) -> None:
        loop = asyncio.get_running_loop()
        if (delay_s := self._next_start_s - loop.time()) > 0:
            await asyncio.sleep(delay_s)
        self._is_task_starting, now_s = False, loop.time()
        while self._queue and (self._queue[0][1].done() or self._queue[0][2] < now_s):
            message = f"the store is unavailable: a request was queued for over {self._max_wait_s:g} s"
            _fail_future(self._queue.popleft()[1], UnavailableError(message))
        if not self._queue:
            return
        oldest_items = (item for item, _, _ in itertools.islice(self._queue, self._max_item_count))
        batch = [self._queue.popleft() for _ in range(self._count_batch_items(oldest_items))]
        if not self._queue:  # a full batch delays no other
            earliest_start_s = now_s - _MAX_BURST_BATCH_COUNT * self._min_interval_s
            self._next_start_s = max(self._next_start_s, earliest_start_s) + self._min_interval_s
        self._running_count += 1
        self._start_task()
        try:
            results = await self._run_batch([item for item, _, _ in batch])
            for (_, future, _), result in zip(batch, results, strict=True):
                if not future.done():
                    future.set_result(result)
        except BaseException as error:
            cause = error if isinstance(error, Exception) else UnavailableError("the store connection was closed")
            for _, future, _ in batch:
                _fail_future(future, cause)
        finally:
            self._running_count -= 1
            self._start_task()


def _fail_future(future: asyncio.Future[ResultT], error: Exception) -> None:
    if not future.done():
        # Callers that shared one instance would each extend its traceback.
        future.set_exception(type(error)(*error.args))
