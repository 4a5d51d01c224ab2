import asyncio
import contextlib

import pytest

from dpsplit.common.tasks import run_until_cancelled, wait_with_timeout


@pytest.mark.parametrize("iteration_count", range(4))
async def test_cancellation_is_kept_when_the_awaitable_ends_at_the_same_time(iteration_count):
    event = asyncio.Event()

    async def wait_for_event_and_sleep():
        await wait_with_timeout(event.wait(), 60)
        await asyncio.sleep(1)

    task = asyncio.create_task(wait_for_event_and_sleep())
    await asyncio.sleep(0.01)
    event.set()
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled()


async def test_result_distinguishes_a_timeout_from_completion():
    assert await wait_with_timeout(asyncio.sleep(0), 60)
    assert not await wait_with_timeout(asyncio.Event().wait(), 0.01)


async def test_cancellation_outlasts_an_error_that_a_task_raises_at_the_same_time():
    has_started = asyncio.Event()

    async def fail_when_cancelled():
        has_started.set()
        try:
            await asyncio.Event().wait()
        finally:
            raise ValueError("revoked")

    async def go_on_after_error():
        with contextlib.suppress(ValueError):
            await run_until_cancelled(fail_when_cancelled())

    task = asyncio.create_task(go_on_after_error())
    await has_started.wait()
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled()
