"""Running a role's loops side by side."""

import asyncio
import contextlib
import itertools
import logging
import os
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine, Hashable, Iterator
from typing import Any, TypeVar

ItemT = TypeVar("ItemT", bound=Hashable)

TERMINATION_MESSAGE = "terminated"  # of the cancellation that SIGTERM or SIGINT causes
_ITEM_CHECK_INTERVAL_S = 0.5
_PROGRESS_INTERVAL_S = 5
_MIN_TICK_DELAY_S = 0.005  # an event loop rounds its timers, so a task may wake just before its tick
_TICK_PHASE_S = 0.618  # per process identifier, so that the processes of one host wake at different times


async def sleep_until_tick(interval_s: float) -> None:
    """Sleep for about `interval_s` at most. A process's loops whose intervals are multiples then share a wake-up."""
    phase_s = (time.monotonic() + os.getpid() * _TICK_PHASE_S + _MIN_TICK_DELAY_S) % interval_s
    await asyncio.sleep(interval_s - phase_s + _MIN_TICK_DELAY_S)


async def run_concurrently(*coroutines: Coroutine[Any, Any, object]) -> None:
    """Run all to their end. If one raises, cancel the others and raise its error, not a group."""
    try:
        async with asyncio.TaskGroup() as task_group:
            for coroutine in coroutines:
                task_group.create_task(coroutine)
    except ExceptionGroup as group:
        raise group.exceptions[0] from group.exceptions[0].__cause__


async def run_until_cancelled(*coroutines: Coroutine[Any, Any, object]) -> None:
    """Like `run_concurrently`, for a caller that goes on after an error: a simultaneous cancellation takes precedence.

    Python 3.11's `TaskGroup` drops its caller's cancellation if one of its tasks raises.
    """
    caller = asyncio.current_task()
    assert caller is not None
    cancellation_count = caller.cancelling()
    try:
        await asyncio.create_task(run_concurrently(*coroutines))
    except Exception as error:
        if caller.cancelling() > cancellation_count:
            raise asyncio.CancelledError from error
        raise


async def run_with_shutdown(coroutine: Coroutine[Any, Any, object], shut_down: Callable[[], Awaitable[None]]) -> None:
    """Run `coroutine`. After SIGTERM or SIGINT, it keeps running until `shut_down()` has returned."""
    task = asyncio.create_task(coroutine)
    try:
        await asyncio.shield(task)
    except asyncio.CancelledError as error:
        try:
            if TERMINATION_MESSAGE in error.args:
                await shut_down()
        finally:
            task.cancel()
            await task
        raise


async def run_for_each(items: Collection[ItemT], function: Callable[[ItemT], Coroutine[Any, Any, object]]) -> None:
    """Run `function(item)` for as long as `item` is in `items`, which may change. Raise the first error of any."""
    tasks: dict[ItemT, asyncio.Task[object]] = {}
    try:
        async with asyncio.TaskGroup() as task_group:
            while True:
                for item in tasks.keys() - set(items):
                    tasks.pop(item).cancel()
                tasks |= {item: task_group.create_task(function(item)) for item in items if item not in tasks}
                await asyncio.sleep(_ITEM_CHECK_INTERVAL_S)
    except ExceptionGroup as group:
        raise group.exceptions[0] from group.exceptions[0].__cause__


@contextlib.contextmanager
def log_progress(logger: logging.Logger, describe_wait: Callable[[], str]) -> Iterator[None]:
    """While the block lasts, periodically log the elapsed time and `describe_wait()`, unless that is empty."""

    async def log_periodically() -> None:
        for elapsed_s in itertools.count(_PROGRESS_INTERVAL_S, _PROGRESS_INTERVAL_S):
            await asyncio.sleep(_PROGRESS_INTERVAL_S)
            if description := describe_wait():
                logger.warning("%s (%d s)", description, elapsed_s)

    task = asyncio.create_task(log_periodically())
    try:
        yield
    finally:
        task.cancel()


async def wait_with_timeout(awaitable: Awaitable[object], timeout_s: float) -> bool:
    """Return whether `awaitable` ended within `timeout_s`.

    Unlike Python 3.11's `asyncio.wait_for`, it keeps a cancellation that arrives as the awaitable ends.
    """
    try:
        async with asyncio.timeout(timeout_s):
            await awaitable
    except TimeoutError:
        return False
    return True
