import asyncio
import types

import pytest

from dpsplit.tools.simulation import start_pacer


@pytest.mark.parametrize(("lag_s", "expected_count"), [(0, 100), (0.1, 1)])
def test_devices_start_only_while_the_process_keeps_up(monkeypatch, lag_s, expected_count):
    clock = types.SimpleNamespace(time_s=0.0, start_count=0)

    async def sleep(delay_s):
        clock.time_s += delay_s + lag_s + 1e-9
        if clock.time_s > 3:
            raise TimeoutError

    async def start_devices():
        pacer = start_pacer.StartPacer()
        for _ in range(100):
            await pacer.wait_for_turn()
            clock.start_count += 1

    async def run_for_three_seconds():
        await asyncio.gather(start_devices(), return_exceptions=True)

    monkeypatch.setattr(start_pacer, "time", types.SimpleNamespace(monotonic=lambda: clock.time_s))
    monkeypatch.setattr(start_pacer, "asyncio", types.SimpleNamespace(sleep=sleep, Lock=asyncio.Lock))
    asyncio.run(run_for_three_seconds())
    assert clock.start_count == expected_count
