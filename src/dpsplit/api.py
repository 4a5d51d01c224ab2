"""The Python interface of one camera: give a frame, get a labelled result."""

import asyncio
import concurrent.futures
import logging
import math
import os
import threading
import time
from pathlib import Path
from typing import Any, Self, TypeVar

import numpy as np

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.detector.frames import Letterbox, Pixels
from dpsplit.detector.images import PlanarImage
from dpsplit.device.camera.camera_device import CameraDevice
from dpsplit.device.camera.link_connection import LinkConnection, run_with_link
from dpsplit.device.camera.results import Box, FrameResult, ResultFormat, finalize_result
from dpsplit.device.frames import Camera, DetectionResult, Frame, Reason
from dpsplit.device.source.calibration import Calibration, Mask, build_calibration, find_calibration, load_calibration
from dpsplit.launcher.device_runtime import open_device_runtime
from dpsplit.privacy.profiles import ProfileName

__all__ = [
    "Box",
    "Calibration",
    "Detector",
    "DpsplitError",
    "FrameResult",
    "InvalidInputError",
    "Mask",
    "Reason",
    "load_calibration",
]

_MAX_LIVE_AGE_S = 300
_MIN_UPTIME_S = 5  # a smaller `timestamp_s` is a position in a recording, also on a machine that has just booted

ResultT = TypeVar("ResultT")

_logger = logging.getLogger(__name__)


def _is_present_time(timestamp_s: float) -> bool:
    is_recent = any(abs(now_s - timestamp_s) < _MAX_LIVE_AGE_S for now_s in (time.time(), time.monotonic()))
    return is_recent and timestamp_s > _MIN_UPTIME_S


class Detector:
    """A context manager that runs one device: its pixel work in the calling thread, and its link in a process.

    With `configuration_path` it is an enrolled device of that deployment. Without, it starts a temporary cluster on
    this machine with the given `profile` and `model_path`. Entry waits up to 20 s for the device to come online;
    results are labelled `local` for as long as it is not. `fps` is the rate of the calls, by default `fleet.fps`.

    `calibration` defaults to `calibration.toml` beside the configuration. Without either, the first image sets the
    size, and the first call waits for the device instead of entry.

    A deployment stores no counts of a recording. The images are one if `is_recording` is true, or by default if the
    first `timestamp_s` is not within five minutes of `time.time()` or `time.monotonic()`.
    """

    def __init__(
        self,
        calibration: Calibration | None = None,
        *,
        configuration_path: str | os.PathLike[str] | None = None,
        device_id: str | None = None,
        edge_name: str | None = None,
        profile: ProfileName | None = None,
        model_path: str | os.PathLike[str] | None = None,
        min_score: float = 0.25,
        fps: float | None = None,
        is_recording: bool | None = None,
    ) -> None:
        self._is_recording = is_recording
        self._restarted: concurrent.futures.Future[None] = concurrent.futures.Future()
        self._requested_fps = fps
        self._edge_name, self._min_score = edge_name, min_score
        configuration_path = None if configuration_path is None else Path(configuration_path)
        if calibration is None and (calibration_path := find_calibration(configuration_path)):
            calibration = load_calibration(calibration_path)
        self._runtime_context = open_device_runtime(
            configuration_path,
            device_id,
            profile=profile,
            fps=fps,
            model_path=None if model_path is None else Path(model_path),
        )
        self._executor = concurrent.futures.ThreadPoolExecutor(1, "dpsplit")
        self._started: concurrent.futures.Future[None] = concurrent.futures.Future()
        self._calibrated: concurrent.futures.Future[Calibration] = concurrent.futures.Future()
        if calibration is not None:
            self._calibrated.set_result(calibration)
        self._has_runtime: concurrent.futures.Future[None] = concurrent.futures.Future()
        self._stopped: concurrent.futures.Future[None] = concurrent.futures.Future()
        self._result: concurrent.futures.Future[DetectionResult] = concurrent.futures.Future()
        self._lock = threading.Lock()
        self._frame_index = -1
        self._timestamp_s: float | None = None  # of the previous call

    def __enter__(self) -> Self:
        self._run = self._executor.submit(asyncio.run, self._run_device())
        try:
            self._wait_for_result(self._started if self._calibrated.done() else self._has_runtime)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self._stopped.set_result(None)
        self._calibrated.cancel()
        self._executor.shutdown()

    def detect_frame(self, image: Pixels, *, timestamp_s: float | None = None) -> FrameResult:
        """Return the result for an RGB `image` of shape (height, width, 3), which is the same in every call.

        Each call is a new frame and a new release, so pass an image once. Each call waits for the device's next slot.
        The guarantee's durations count in `timestamp_s`, the image's capture time on any clock. The default is the time
        of the call, so give it in every call if the images come from a recording or a queue.
        """
        if not (isinstance(image, np.ndarray) and image.dtype == np.uint8 and image.shape[2:] == (3,)):
            found = f"{image.dtype} {image.shape}" if isinstance(image, np.ndarray) else type(image).__name__
            raise InvalidInputError(f"image must be a uint8 array of shape (height, width, 3), got {found}")
        if not image.size:
            raise InvalidInputError(f"image must have at least one pixel, got shape {image.shape}")
        with self._lock:
            if self._stopped.done() or not self._has_runtime.done():
                raise DpsplitError("detect_frame must be called inside the Detector's `with` block")
            height, width, _ = image.shape
            if not self._calibrated.done():
                self._calibrated.set_result(build_calibration(Letterbox(width, height)))
            self._wait_for_result(self._started)
            calibration = self._calibrated.result()
            calibration.check_geometry(Letterbox(width, height, calibration.pixel_aspect_ratio))
            self._check_timestamp(timestamp_s)
            self._timestamp_s = timestamp_s
            if self._is_recording is None:
                self._is_recording = timestamp_s is not None and not _is_present_time(timestamp_s)
                if self._is_recording:  # an edge learns this when a run opens its session
                    _logger.warning(
                        "timestamp_s = %s is not the present time, so these images are a recording and are not "
                        "counted; pass is_recording=False if they are live",
                        timestamp_s,
                    )
                    self._started = concurrent.futures.Future()
                    self._restarted.set_result(None)
                    self._wait_for_result(self._started)
            called_at_s = time.monotonic()
            self._frame_index = max(self._frame_index + 1, math.floor(called_at_s * self._fps))
            frame = Frame(
                self._frame_index,
                called_at_s if timestamp_s is None else float(timestamp_s),
                called_at_s,
                PlanarImage.from_rgb(image.copy()),  # a training frame can outlast the call
                has_source_time=timestamp_s is not None,
            )
            self._result = concurrent.futures.Future()
            self._device.submit_frame(frame)
            result = self._wait_for_result(self._result)
            return finalize_result(self._convert_result(result), result.captured_at_s)

    def _check_timestamp(self, timestamp_s: float | None) -> None:
        if self._frame_index >= 0 and (timestamp_s is None) != (self._timestamp_s is None):
            raise InvalidInputError(
                f"timestamp_s must be given in every call or in none, got {timestamp_s} after {self._timestamp_s}"
            )
        previous_s = -math.inf if self._timestamp_s is None else self._timestamp_s
        if timestamp_s is not None and not (math.isfinite(timestamp_s) and timestamp_s >= previous_s):
            raise InvalidInputError(
                f"timestamp_s must be finite and not decrease, got {timestamp_s} after {self._timestamp_s}"
            )

    def _wait_for_result(self, future: concurrent.futures.Future[ResultT]) -> ResultT:
        """Raise the device's error if its thread ends first."""
        futures: list[concurrent.futures.Future[Any]] = [future, self._run]
        concurrent.futures.wait(futures, return_when=concurrent.futures.FIRST_COMPLETED)
        if not future.done() or future.cancelled():
            self._run.result()
        return future.result(0)

    async def _run_device(self) -> None:
        async def serve_calls(*end_futures: concurrent.futures.Future[None]) -> None:
            await self._device.wait_until_online()
            self._started.set_result(None)
            await asyncio.wait(list(map(asyncio.wrap_future, end_futures)), return_when=asyncio.FIRST_COMPLETED)

        async def run_devices(link: LinkConnection) -> None:
            for end_futures in ([self._stopped, self._restarted], [self._stopped]):
                if not self._stopped.done():
                    camera = Camera(view=view, awaits_results=True, is_recording=bool(self._is_recording))
                    self._device = CameraDevice(runtime, camera, self._set_result, edge_name=self._edge_name)
                    await self._device.run_with_producer(link, serve_calls(*end_futures))

        async with self._runtime_context as (runtime, warp_secret):
            fleet_fps = runtime.configuration.fleet.fps
            self._fps = fleet_fps if self._requested_fps is None else self._requested_fps
            if not 0 < self._fps <= fleet_fps:
                raise InvalidInputError(f"fps must be above 0 and at most fleet.fps = {fleet_fps:g}, got {self._fps}")
            self._has_runtime.set_result(None)
            await asyncio.wait([asyncio.wrap_future(self._calibrated)])
            if self._calibrated.cancelled():
                return
            view = self._calibrated.result().build_view(fps=self._fps, warp_secret=warp_secret)
            self._format = ResultFormat(runtime.name, view.letterbox, self._min_score)
            await run_with_link(run_devices)

    def _set_result(self, result: DetectionResult) -> None:
        if result.frame_index == self._frame_index:  # otherwise its call has been interrupted
            self._result.set_result(result)

    def _convert_result(self, result: DetectionResult) -> FrameResult:
        offset_s = time.time() - time.monotonic() if self._timestamp_s is None else 0
        return self._format.convert_result(result, result.timestamp_s + offset_s)
