"""An open-loop frame source: the capture schedule never waits for the device."""

import asyncio
import math
import random
import time
from collections.abc import Callable
from dataclasses import dataclass

from dpsplit.detector.frames import FRAME_RATE_HZ
from dpsplit.device.device import RELEASE_WAIT_S
from dpsplit.device.frames import Frame
from dpsplit.device.link.offload_queue import REPLY_TIMEOUT_S
from dpsplit.device.source.video_schedule import SlotAssignment
from dpsplit.tools.simulation.fault_table import FaultTable
from dpsplit.tools.simulation.frame_bank import BankCamera
from dpsplit.tools.simulation.recorder import Recorder
from dpsplit.tools.simulation.scenario import NetworkSettings
from dpsplit.tools.simulation.timer_wheel import TimerWheel

# Shedding starts when over a tenth of the captures wait for a quarter of the slack: a frame waits about four times.
_ONSET_SLACK_FRACTION, _ONSET_CAPTURE_FRACTION = 1 / 4, 0.1
# It then holds the mean wait at this share of the slack.
_TARGET_SLACK_FRACTION = 1 / 18
_MIN_SLACK_S, _EDGE_ALLOWANCE_S = 0.06, 0.03
# A process of precomputed devices that lags by more than this could no longer get a reply in time.
MAX_LAG_S = REPLY_TIMEOUT_S - RELEASE_WAIT_S - _EDGE_ALLOWANCE_S
_MAX_EXCESS = 3
_LEVEL_CHANGE_PER_S = 0.5
_MIN_CONTROL_FRAME_RATE = 100
# The negative range absorbs a short stall without a skip.
_MIN_LEVEL, _MAX_LEVEL = -0.5, 0.95


def get_scene_index(timestamp_s: float) -> int:
    return round(timestamp_s * FRAME_RATE_HZ)


class LoadShedder:
    """Skips frames at random while this host has too little CPU for its fleet (journal/simulator-overload.md).

    Real cameras do not compete for CPU. Simulated ones that do would all miss their deadlines, and test nothing.
    The level integrates the excess delay of the capture timers, and is the probability of a skip where positive.
    """

    def __init__(self, table: FaultTable, host_frame_rate: float, network: NetworkSettings) -> None:
        slack_s = REPLY_TIMEOUT_S - RELEASE_WAIT_S - (network.round_trip_ms + network.jitter_ms) / 1000
        self.slack_s = max(slack_s, _MIN_SLACK_S)
        self.max_delay_s = self.slack_s - _EDGE_ALLOWANCE_S  # a frame that waits longer for its process is skipped
        self._table = table
        self._gain = _LEVEL_CHANGE_PER_S / max(host_frame_rate, _MIN_CONTROL_FRAME_RATE)

    def decide_skip(self, delay_s: float) -> bool:
        """Take the delay of one capture. An update that another process overwrites is merely lost."""
        level, slack_fraction = self._table.header.overload_level, delay_s / self.slack_s
        if not self._table.header.can_skipping_help:
            excess = -1.0
        elif level > 0:
            excess = min(slack_fraction / _TARGET_SLACK_FRACTION - 1, _MAX_EXCESS)
        else:
            excess = _MAX_EXCESS * ((slack_fraction > _ONSET_SLACK_FRACTION) - _ONSET_CAPTURE_FRACTION)
        level = min(max(level + self._gain * excess, _MIN_LEVEL), _MAX_LEVEL)
        self._table.header.overload_level = level
        return random.random() < level

    def record_cpu_time(self, cpu_time_s: float) -> None:
        """Take the CPU time of one capture. Heartbeats and rounds do not count, since a skip saves none of them."""
        self._table.header.frame_cpu_s += cpu_time_s


@dataclass
class SimulatedCamera:
    """Frame n is captured at `phase_s + n / fps`. The scene advances in real time.

    A frame is recorded as skipped if the shedder omits it, or if this process stalls until its reply would be late.
    The device takes its CPU time and that of `get_wait_s`, multiplied by `slowdown_factor`, as its board's busy time.
    On a crowded host it then saves work as a slow board does.
    """

    scene: BankCamera
    recorder: Recorder
    submit_frame: Callable[[Frame], None]
    shedder: LoadShedder
    timers: TimerWheel
    phase_s: float
    fps: float
    slowdown_factor: float = 1
    get_wait_s: Callable[[], float] = lambda: 0.0  # the thread's total wait for a core
    _busy_time_s: float | None = None  # of the thread, at the previous frame

    async def capture_frames(self, start_monotonic_s: float, duration_s: float) -> None:
        """Capture from now until `duration_s`. Frames that were due while no process ran are not this run's."""
        first_due_s = start_monotonic_s + self.phase_s
        max_delay_s = self.shedder.max_delay_s
        index, frame_count = map(self._count_frames_before, (time.monotonic() - start_monotonic_s, duration_s))
        completion = asyncio.get_running_loop().create_future()

        def skip_frames_before(end_index: int) -> None:
            if (skipped_count := min(end_index, frame_count) - index) > 0:
                self.recorder.record_skipped_frames(index, skipped_count)

        def schedule_capture() -> None:
            if index < frame_count:
                self.timers.call_at(first_due_s + index / self.fps, capture_frame)
            else:
                completion.set_result(None)

        def capture_frame() -> None:
            nonlocal index
            if completion.done():
                return
            try:
                now_s = time.monotonic()
                timely_index = math.ceil((now_s - max_delay_s - first_due_s) * self.fps)
                if self.shedder.decide_skip(now_s - self.timers.due_at_s) or timely_index > index:
                    skip_frames_before(max(timely_index, index + 1))
                else:
                    self._submit_frame(index, start_monotonic_s)
                index = max(timely_index, index + 1)
                schedule_capture()
            except Exception as error:
                completion.set_exception(error)

        try:
            schedule_capture()
            await completion
        finally:
            skip_frames_before(self._count_frames_before(time.monotonic() - first_due_s + self.phase_s))

    def _submit_frame(self, index: int, start_monotonic_s: float) -> None:
        timestamp_s = self.phase_s + index / self.fps
        clip, position = self.scene.clip, self.scene.locate_frame(get_scene_index(timestamp_s))
        start_cpu_time_s = time.thread_time()
        busy_time_s = start_cpu_time_s + self.get_wait_s()
        busy_s = 0 if self._busy_time_s is None else self.slowdown_factor * (busy_time_s - self._busy_time_s)
        self._busy_time_s = busy_time_s
        frame = Frame(
            index,
            timestamp_s,
            start_monotonic_s + timestamp_s,
            clip.frames[position],
            clip.labels[position],
            assignment=SlotAssignment(None, (), 0, busy_s),
        )
        self.recorder.record_capture(frame, clip.ignore_regions[position])
        self.submit_frame(frame)
        self.shedder.record_cpu_time(time.thread_time() - start_cpu_time_s)

    def _count_frames_before(self, time_s: float) -> int:
        return max(0, math.ceil((time_s - self.phase_s) * self.fps))
