import asyncio
import time

import numpy as np
import pytest

from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.fault_table import FaultTable
from dpsplit.tools.simulation.frame_bank import CameraKind, build_frame_bank
from dpsplit.tools.simulation.monitor import follow_idle_time
from dpsplit.tools.simulation.scenario import NetworkSettings
from dpsplit.tools.simulation.simulated_camera import LoadShedder, SimulatedCamera
from dpsplit.tools.simulation.timer_wheel import TimerWheel

HOST_FRAME_RATE = 1000


class ListRecorder:
    def __init__(self):
        self.skipped_indexes = []

    def record_capture(self, frame, ignore_regions):
        pass

    def record_skipped_frames(self, first_index, count):
        self.skipped_indexes += range(first_index, first_index + count)


@pytest.fixture
def shedder(tmp_path):
    table = FaultTable.create(tmp_path / "table", [Role.DEVICE])
    table.header.can_skipping_help = True
    return LoadShedder(table, HOST_FRAME_RATE, NetworkSettings())


def count_skips(shedder, *, delay_s, duration_s):
    return sum(shedder.decide_skip(delay_s) for _ in range(round(duration_s * HOST_FRAME_RATE)))


def test_only_sustained_delay_causes_skips(shedder):
    assert count_skips(shedder, delay_s=0.02, duration_s=5) == 0
    assert count_skips(shedder, delay_s=0.1, duration_s=0.1) == 0
    assert count_skips(shedder, delay_s=0.1, duration_s=2) > HOST_FRAME_RATE
    count_skips(shedder, delay_s=0.002, duration_s=10)
    assert count_skips(shedder, delay_s=0.002, duration_s=5) == 0


@pytest.mark.parametrize(
    ("busy_percent", "frame_cpu_s", "is_skipping"), [(100, 1e6, True), (50, 1e6, False), (100, 0, False)]
)
async def test_frames_are_skipped_only_while_they_saturate_the_cores(
    tmp_path, monkeypatch, busy_percent, frame_cpu_s, is_skipping
):
    table, has_sample = FaultTable.create(tmp_path / "table", [Role.DEVICE]), asyncio.Event()
    monkeypatch.setattr("psutil.cpu_percent", lambda percpu: has_sample.set() or [busy_percent] * 4096)
    task = asyncio.create_task(follow_idle_time(table))
    await asyncio.sleep(0)
    table.header.frame_cpu_s += frame_cpu_s
    await has_sample.wait()
    task.cancel()
    shedder = LoadShedder(table, HOST_FRAME_RATE, NetworkSettings())
    assert (count_skips(shedder, delay_s=0.1, duration_s=5) > 0) == is_skipping


async def test_stalled_device_does_not_move_the_capture_schedule(tmp_path, shedder):
    scene, recorder, frames = build_frame_bank([CameraKind()], seed=0, frame_count=40)[0], ListRecorder(), []

    def submit_frame(frame):
        assert time.monotonic() >= frame.captured_at_s - 1e-6
        frames.append(frame)
        if len(frames) == 1:
            time.sleep(1)

    camera = SimulatedCamera(scene, recorder, submit_frame, shedder, TimerWheel(0.005), phase_s=0.1, fps=5)
    start_s = time.monotonic() + 0.5
    await camera.capture_frames(start_s, 2)
    assert recorder.skipped_indexes
    assert sorted([frame.index for frame in frames] + recorder.skipped_indexes) == list(range(10))
    for frame in frames:
        assert frame.captured_at_s == pytest.approx(start_s + 0.1 + frame.index / 5, abs=1e-6)
        assert np.array_equal(frame.pixels, scene.get_frame(round(frame.timestamp_s * 15)))


@pytest.mark.parametrize("wait_s", [0, 7])
async def test_only_captures_count_as_cpu_time_of_frames(tmp_path, monkeypatch, wait_s):
    table, cpu_times_s = FaultTable.create(tmp_path / "table", [Role.DEVICE]), []
    monkeypatch.setattr(time, "thread_time", lambda: sum(cpu_times_s))
    recorder, shedder = ListRecorder(), LoadShedder(table, HOST_FRAME_RATE, NetworkSettings())

    busy_times_s = []

    def submit_frame(frame):
        busy_times_s.append(frame.assignment.busy_s)
        cpu_times_s.append(1)
        asyncio.get_running_loop().call_soon(cpu_times_s.append, 100)

    scene = build_frame_bank([CameraKind()], seed=0, frame_count=2)[0]
    camera = SimulatedCamera(
        scene, recorder, submit_frame, shedder, TimerWheel(0.005), phase_s=0.1, fps=10, slowdown_factor=3
    )
    camera.get_wait_s = lambda: wait_s * cpu_times_s.count(1)
    await camera.capture_frames(time.monotonic(), 0.6)
    assert table.header.frame_cpu_s == cpu_times_s.count(1)
    assert busy_times_s[0] == 0
    assert set(busy_times_s[1:]) == {3 * (101 + wait_s)}


async def test_error_in_a_frame_ends_the_capture(shedder):
    def submit_frame(frame):
        raise ValueError("invalid frame")

    scene = build_frame_bank([CameraKind()], seed=0, frame_count=2)[0]
    camera = SimulatedCamera(scene, ListRecorder(), submit_frame, shedder, TimerWheel(0.005), phase_s=0, fps=10)
    with pytest.raises(ValueError, match="invalid frame"):
        await camera.capture_frames(time.monotonic(), 60)


async def test_timer_wheel_runs_each_uncancelled_timer_once_and_never_early():
    wheel, expiries, has_finished = TimerWheel(0.005), [], asyncio.Event()
    for index in range(200):
        due_at_s = time.monotonic() + index / 5000
        timer = wheel.call_at(due_at_s, lambda args=(index, due_at_s): expiries.append((*args, time.monotonic())))
        if index % 2:
            timer.cancel()
        if index == 100:
            wheel.call_at(due_at_s, lambda: 1 / 0)
    wheel.call_at(time.monotonic() + 0.1, has_finished.set)
    await has_finished.wait()
    assert sorted(index for index, _, _ in expiries) == list(range(0, 200, 2))
    assert all(time_s >= due_at_s for _, due_at_s, time_s in expiries)
