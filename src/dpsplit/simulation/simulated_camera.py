"""An open-loop frame source: the capture schedule never waits for the device."""

import asyncio
import time
from collections.abc import Callable

from dpsplit.data.frame_bank import BankCamera
from dpsplit.data.frames import FRAME_RATE_HZ
from dpsplit.device.frames import Frame
from dpsplit.protocol.datagrams import DEADLINE_MS
from dpsplit.simulation.fleet import count_frames_before
from dpsplit.simulation.recorder import Recorder

# The event loop rounds a delay to whole milliseconds, and a frame must not be handed over before its capture time.
_TIMER_RESOLUTION_S = 0.001


def get_scene_index(timestamp_s: float) -> int:
    return round(timestamp_s * FRAME_RATE_HZ)


class SimulatedCamera:
    """Frame n is due at `phase_s + n / fps`. The scene advances in real time, whatever `fps` is.

    A frame is skipped, and recorded as such, only if this process first runs after the frame's deadline.
    """

    def __init__(
        self,
        scene: BankCamera,
        recorder: Recorder,
        submit_frame: Callable[[Frame], None],
        *,
        phase_s: float,
        fps: float,
    ) -> None:
        self._scene = scene
        self._recorder = recorder
        self._submit_frame = submit_frame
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
        try:
            if not self._skip_expired_frames() and time.monotonic() >= captured_at_s:
                scene_index = get_scene_index(timestamp_s)
                pixels, labels = self._scene.get_frame(scene_index), self._scene.get_labels(scene_index)
                frame = Frame(self._frame_index, timestamp_s, captured_at_s, pixels, labels)
                self._frame_index += 1
                self._recorder.record_capture(frame, self._scene.get_ignore_regions(scene_index))
                self._submit_frame(frame)
        except Exception as error:
            self._finished.set_exception(error)
        else:
            self._schedule_capture()
