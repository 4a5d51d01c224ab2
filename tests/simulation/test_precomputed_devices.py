import asyncio
import types
from unittest import mock

import pytest

from dpsplit.device.device import RELEASE_WAIT_S
from dpsplit.simulation import precomputed_devices
from dpsplit.simulation.precomputed_devices import SlotSchedule

FPS = 10
PHASES_S = (0.07, 0.01, 0.04)


@pytest.mark.parametrize(("first_time_s", "stall_s"), [(-1, 0), (-1, 0.33), (0.52, 0)])
async def test_each_frame_gets_a_slot_after_the_real_wait_or_is_skipped(monkeypatch, first_time_s, stall_s):
    clock = types.SimpleNamespace(now_s=first_time_s)
    monkeypatch.setattr(precomputed_devices, "time", types.SimpleNamespace(monotonic=lambda: clock.now_s))
    waits_s = []

    def build_device(phase_s):
        indexes = []

        def start_slot(frame_index, timestamp_s, captured_at_s):
            assert captured_at_s == pytest.approx(phase_s + frame_index / FPS)
            waits_s.append(clock.now_s - captured_at_s)
            indexes.append(frame_index)

        recorder = mock.Mock(record_skipped_frames=lambda first, count: indexes.extend(range(first, first + count)))
        plan = types.SimpleNamespace(phase_s=phase_s, fps=FPS)
        return types.SimpleNamespace(plan=plan, recorder=recorder, start_slot=start_slot, indexes=indexes)

    def call_at(time_s, callback):
        clock.now_s = time_s + 1e-6 + stall_s * (len(waits_s) == 4 and clock.now_s < 0.2)
        asyncio.get_running_loop().call_soon(callback)

    devices = list(map(build_device, PHASES_S))
    await SlotSchedule(devices, call_at, max_delay_s=0.05).run_slots(0, 1)
    for device, phase_s in zip(devices, PHASES_S, strict=True):
        assert device.indexes == [index for index in range(FPS) if phase_s + index / FPS >= first_time_s]
    assert RELEASE_WAIT_S <= min(waits_s) <= max(waits_s) <= RELEASE_WAIT_S + 0.05
    assert (len(waits_s) < sum(len(device.indexes) for device in devices)) == bool(stall_s)
