"""An open-loop frame source: the capture schedule never waits for the device."""

import asyncio
import random
import time
from collections.abc import Callable

from dpsplit.detector.frames import FRAME_RATE_HZ
from dpsplit.device.frames import Frame
from dpsplit.device.offload_queue import RELEASE_OFFSET_S, REPLY_TIMEOUT_S
from dpsplit.protocol.datagrams import DEADLINE_MS
from dpsplit.scenes.frame_bank import BankCamera
from dpsplit.simulation.fault_table import FaultTable
from dpsplit.simulation.fleet import count_frames_before
from dpsplit.simulation.recorder import Recorder
from dpsplit.simulation.scenario import NetworkSettings

# The event loop rounds a delay to whole milliseconds, and a frame must not be handed over before its capture time.
_TIMER_RESOLUTION_S = 0.001
# Shedding starts when over a tenth of the captures wait for a quarter of the slack: a frame waits about four times.
_ONSET_SLACK_FRACTION, _ONSET_CAPTURE_FRACTION = 1 / 4, 0.1
# It then holds the mean wait at this share of the slack.
_TARGET_SLACK_FRACTION = 1 / 18
_CPU_SAMPLE_INTERVAL_S = 0.05
_MIN_SLACK_S = 0.06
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
        slack_s = REPLY_TIMEOUT_S - RELEASE_OFFSET_S - (network.round_trip_ms + network.jitter_ms) / 1000
        self._slack_s = max(slack_s, _MIN_SLACK_S)
        self._table = table
        self._cpu_s = self._sampled_at_s = 0.0  # of this process
        self._gain = _LEVEL_CHANGE_PER_S / max(host_frame_rate, _MIN_CONTROL_FRAME_RATE)

    def decide_skip(self, delay_s: float) -> bool:
        """Take the delay of one capture. An update that another process overwrites is merely lost."""
        if (now_s := time.monotonic()) > self._sampled_at_s + _CPU_SAMPLE_INTERVAL_S:
            cpu_s = time.thread_time()
            self._table.frame_cpu_s += cpu_s - self._cpu_s if self._sampled_at_s else 0
            self._cpu_s, self._sampled_at_s = cpu_s, now_s
        level, slack_fraction = self._table.overload_level, delay_s / self._slack_s
        if not self._table.can_skipping_help:
            excess = -1.0
        elif level > 0:
            excess = min(slack_fraction / _TARGET_SLACK_FRACTION - 1, _MAX_EXCESS)
        else:
            excess = _MAX_EXCESS * ((slack_fraction > _ONSET_SLACK_FRACTION) - _ONSET_CAPTURE_FRACTION)
        level = min(max(level + self._gain * excess, _MIN_LEVEL), _MAX_LEVEL)
        self._table.overload_level = level
        return random.random() < level


class SimulatedCamera:
    """Frame n is due at `phase_s + n / fps`. The scene advances in real time, whatever `fps` is.

    A frame is skipped, and recorded as such, if this process first runs after its deadline, or if the shedder says so.
    """

    def __init__(
        self,
        scene: BankCamera,
        recorder: Recorder,
        submit_frame: Callable[[Frame], None],
        shedder: LoadShedder,
        *,
        phase_s: float,
        fps: float,
    ) -> None:
        self._scene = scene
        self._recorder = recorder
        self._submit_frame = submit_frame
        self._shedder = shedder
        self._phase_s = phase_s
        self._fps = fps
        self._loop = asyncio.get_running_loop()
        self._finished: asyncio.Future[None] = self._loop.create_future()
        self._start_monotonic_s = 0.0
        self._frame_index = self._frame_count = 0

    async def capture_frames(self, start_monotonic_s: float, duration_s: float) -> None:
        """Capture from now until `duration_s`. Frames that were due while no process ran are not this run's."""
        self._start_monotonic_s = start_monotonic_s
        self._frame_index = self._count_frames_before(time.monotonic() - start_monotonic_s)
        self._frame_count = self._count_frames_before(duration_s)
        self._schedule_capture()
        try:
            await self._finished
        finally:
            self._skip_expired_frames()

    def _count_frames_before(self, time_s: float) -> int:
        return count_frames_before(time_s, phase_s=self._phase_s, fps=self._fps)

    def _schedule_capture(self) -> None:
        if self._frame_index >= self._frame_count:
            self._finished.set_result(None)
            return
        due_s = self._start_monotonic_s + self._phase_s + self._frame_index / self._fps
        self._loop.call_later(due_s - time.monotonic() + _TIMER_RESOLUTION_S, self._capture_frame)

    def _skip_expired_frames(self) -> bool:
        expired_count = self._count_frames_before(time.monotonic() - self._start_monotonic_s - DEADLINE_MS / 1000)
        skipped_count = min(expired_count, self._frame_count) - self._frame_index
        if skipped_count > 0:
            self._recorder.record_skipped_frames(self._frame_index, skipped_count)
            self._frame_index += skipped_count
        return skipped_count > 0

    def _capture_frame(self) -> None:
        if self._finished.done():
            return
        timestamp_s = self._phase_s + self._frame_index / self._fps
        captured_at_s = self._start_monotonic_s + timestamp_s
        delay_s = time.monotonic() - captured_at_s
        try:
            is_shed = delay_s >= 0 and self._shedder.decide_skip(delay_s)
            if delay_s < 0 or (delay_s > DEADLINE_MS / 1000 and self._skip_expired_frames()):
                pass
            elif is_shed:
                self._recorder.record_skipped_frames(self._frame_index, 1)
                self._frame_index += 1
            else:
                self._submit_capture(timestamp_s, captured_at_s)
        except Exception as error:
            self._finished.set_exception(error)
        else:
            self._schedule_capture()

    def _submit_capture(self, timestamp_s: float, captured_at_s: float) -> None:
        scene_index = get_scene_index(timestamp_s)
        pixels, labels = self._scene.get_frame(scene_index), self._scene.get_labels(scene_index)
        frame = Frame(self._frame_index, timestamp_s, captured_at_s, pixels, labels)
        self._frame_index += 1
        self._recorder.record_capture(frame, self._scene.get_ignore_regions(scene_index))
        self._submit_frame(frame)
