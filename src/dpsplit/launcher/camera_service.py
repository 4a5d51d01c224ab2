"""Runs several enrolled cameras in one process, and starts each one again by itself after a failure."""

import asyncio
import dataclasses
import gc
import logging
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import NamedTuple, TypeVar

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.common.parallel import count_cores
from dpsplit.common.tasks import run_concurrently
from dpsplit.configuration.cameras import CameraSettings
from dpsplit.device.camera.link_connection import LinkConnection, run_with_link
from dpsplit.device.camera.video_pipeline import StaleJobError, VideoJob, VideoPipeline, open_source
from dpsplit.device.source.reconnection import ReconnectionBackoff
from dpsplit.device.source.source import TruncatedRecordingError, parse_source
from dpsplit.launcher.device_runtime import open_device_runtime

ResultT = TypeVar("ResultT")

_RESTART_DELAY_S = 5  # as in the unit of a single device

_logger = logging.getLogger(__name__)


class ServedCamera(NamedTuple):
    settings: CameraSettings
    configuration_path: Path
    calibration_path: Path | None
    edge_name: str | None
    cameras_per_core: float = 1.0


async def run_cameras(cameras: Sequence[ServedCamera]) -> None:
    """Return when every source has ended. Raise DpsplitError if a file or a recording has not played to its end."""

    async def run_camera(camera: ServedCamera, link: LinkConnection) -> None:
        if not await _supervise_camera(camera._replace(cameras_per_core=cameras_per_core), link):
            failed_names.append(camera.settings.name)

    cameras_per_core = max(1.0, len(cameras) / count_cores())
    failed_names: list[str] = []
    await run_with_link(lambda link: run_concurrently(*(run_camera(camera, link) for camera in cameras)))
    if failed_names:
        raise DpsplitError(f"these cameras have failed: {', '.join(failed_names)}")


async def _supervise_camera(camera: ServedCamera, link: LinkConnection) -> bool:
    """Return whether the source has played to its end. A live camera is tried for ever."""
    name = camera.settings.name
    is_file = Path(camera.settings.source).is_file() if "://" not in camera.settings.source else False
    last_message = ""
    while True:
        try:
            job = await _wait_for_job(camera)
            async with open_device_runtime(camera.configuration_path, name) as (runtime, warp_secret):
                pipeline = await asyncio.to_thread(VideoPipeline, runtime, job, lambda _: None, warp_secret=warp_secret)
                gc.freeze()  # a full collection of the imported modules' objects would delay every camera
                await pipeline.run(link)
            return True
        except Exception as error:
            # A recording that is played again would be charged again.
            is_final = isinstance(error, TruncatedRecordingError) or (is_file and not isinstance(error, StaleJobError))
            if str(error) != last_message:
                action = "this camera has stopped" if is_final else f"starting it again every {_RESTART_DELAY_S} s"
                _logger.error("%s: %s; %s", name, error, action, exc_info=not isinstance(error, DpsplitError | OSError))
            if is_final:
                return False
            last_message = str(error)
        await asyncio.sleep(_RESTART_DELAY_S)


async def _wait_for_job(camera: ServedCamera) -> VideoJob:
    """Probe the source until it answers. A refused password is tried again too, since the other cameras go on."""
    settings = camera.settings
    source = dataclasses.replace(parse_source(settings.source), camera_name=settings.name)
    backoff = ReconnectionBackoff()
    while True:
        try:
            opened_source = await _call_in_daemon_thread(lambda: open_source(source, camera.calibration_path))
            break
        except UnavailableError as error:
            await asyncio.sleep(backoff.record_failure(error))
    return VideoJob(
        *opened_source,
        is_service=True,
        min_score=settings.min_score,
        edge_name=camera.edge_name,
        max_fps=settings.fps,
        network=settings.network,
        cameras_per_core=camera.cameras_per_core,
        label_directory=settings.label_directory,
        output_path=settings.output,
        feed_path=settings.feed_output,
    )


async def _call_in_daemon_thread(function: Callable[[], ResultT]) -> ResultT:
    """A probe can wait minutes for a keyframe, and an executor's thread would delay the exit for as long."""

    def call_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    future = Future[ResultT]()
    future.set_running_or_notify_cancel()
    threading.Thread(target=call_function, daemon=True).start()
    return await asyncio.wrap_future(future)
