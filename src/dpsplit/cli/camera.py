"""`dpsplit detect` and `dpsplit serve device`."""

import collections
import gc
import logging
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from dpsplit.cli.output import ConfigurationOption, JsonOption, print_json, stderr_console
from dpsplit.cli.source_options import (
    CameraTypeOption,
    FaceSizesOption,
    SourceArgument,
    check_outputs,
    parse_source_argument,
)
from dpsplit.common.errors import DpsplitError

if TYPE_CHECKING:
    from collections.abc import Callable
    from contextlib import AbstractAsyncContextManager

    from dpsplit.device.frames import DetectionResult
    from dpsplit.device.video_pipeline import VideoJob
    from dpsplit.launcher.device_runtime import DeviceRuntime

CalibrationOption = Annotated[
    Path | None,
    typer.Option("--calibration", help="Masks. [default: calibration.toml beside the configuration, if it exists]"),
]
DeviceOption = Annotated[
    str | None, typer.Option("--name", help="The device. [default: the one whose credentials are on this machine]")
]
EdgeOption = Annotated[
    str | None, typer.Option("--edge", envvar="DPSPLIT_EDGE", help="The district's edge, if there are several.")
]
FpsOption = Annotated[
    float | None,
    typer.Option(min=0.1, max=60, help="The most frames per second. [default: all of a file, fleet.fps of a camera]"),
]
MinScoreOption = Annotated[float, typer.Option(min=0, max=1, help="Boxes with a lower score are left out.")]
ProfileOption = Annotated[str | None, typer.Option(help="strict, balanced or accurate. [default: balanced]")]
ModelOption = Annotated[
    Path | None, typer.Option("--model", exists=True, dir_okay=False, help="The initial model. [default: packaged]")
]
FeedOutputOption = Annotated[
    Path | None,
    typer.Option("--feed-output", help="Gets what the servers learn: boxes and tracks, one line of JSON per frame."),
]
_DEFAULT_MIN_SCORE = 0.25


def detect_objects(
    source_text: SourceArgument,
    output_path: Annotated[Path, typer.Option("--output", help="Gets one line of JSON per frame.")],
    face_size_texts: FaceSizesOption = None,
    is_fixed: CameraTypeOption = None,
    calibration_path: CalibrationOption = None,
    video_path: Annotated[
        Path | None, typer.Option("--annotated-video", help="Gets the frames with the device's and the feed's boxes.")
    ] = None,
    feed_path: FeedOutputOption = None,
    configuration_path: Annotated[
        Path | None,
        typer.Option("--config", envvar="DPSPLIT_CONFIG", help="A running deployment. [default: an embedded cluster]"),
    ] = None,
    device_id: DeviceOption = None,
    edge_name: EdgeOption = None,
    profile: ProfileOption = None,
    model_path: ModelOption = None,
    fps: FpsOption = None,
    min_score: MinScoreOption = _DEFAULT_MIN_SCORE,
    max_frame_count: Annotated[int | None, typer.Option("--frames", min=1, help="Stop after this many frames.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Run one device on a video file or stream, and write each frame's result."""
    source = parse_source_argument(source_text)
    from rich.progress import MofNCompleteColumn, Progress

    from dpsplit.camera.calibration import find_calibration
    from dpsplit.device.video_pipeline import VideoJob, open_source
    from dpsplit.launcher.device_runtime import open_device_runtime

    calibration_path = calibration_path or find_calibration(configuration_path)
    check_outputs([output_path, video_path, feed_path], [Path(source.address), calibration_path, model_path])
    job = VideoJob(
        *open_source(source, calibration_path),
        is_service=False,
        min_score=min_score,
        edge_name=edge_name,
        max_fps=fps,
        max_frame_count=max_frame_count,
        output_path=output_path,
        feed_path=feed_path,
        video_path=video_path,
    )
    if configuration_path and not source.is_live:
        stderr_console.print("note: a recording's crossings are not stored in the deployment's counts", highlight=False)
    counts: collections.Counter[str | None] = collections.Counter()

    def count_result(result: "DetectionResult") -> None:
        counts[result.reason] += 1
        progress.advance(task_id)

    runtime_context = open_device_runtime(
        configuration_path,
        device_id,
        profile=profile,
        model_path=model_path,
        fps=min(job.properties.fps, fps or job.properties.fps),
    )
    columns = (*Progress.get_default_columns(), MofNCompleteColumn())
    with Progress(*columns, console=stderr_console, transient=True, disable=not stderr_console.is_terminal) as progress:
        task_id = progress.add_task("frames", total=len(job.plan.frame_indexes) if job.plan else max_frame_count)
        is_complete = _run_job(runtime_context, job, count_result)
    if not (is_complete or source.is_live):
        raise DpsplitError(f"interrupted; {output_path} holds the first {counts.total()} frames")
    local_counts = {str(reason): count for reason, count in counts.most_common() if reason}
    if as_json:
        print_json({"frame_count": counts.total(), "offloaded_count": counts[None], "local_counts": local_counts})
    else:
        reasons = "".join(f", {count} local ({reason})" for reason, count in local_counts.items())
        print(f"{output_path}: {counts.total()} frames, {counts[None]} offloaded{reasons}")


def serve_device(
    source_text: SourceArgument,
    configuration_path: ConfigurationOption = Path(),
    face_size_texts: FaceSizesOption = None,
    is_fixed: CameraTypeOption = None,
    calibration_path: CalibrationOption = None,
    device_id: DeviceOption = None,
    edge_name: EdgeOption = None,
    output_path: Annotated[
        Path | None,
        typer.Option("--output", help="A file on the device. One line of JSON per frame is appended."),
    ] = None,
    feed_path: FeedOutputOption = None,
    label_directory: Annotated[
        Path | None,
        typer.Option(
            exists=True, file_okay=False, help="Holds FRAME_INDEX.txt in YOLO format. [default: the teacher labels]"
        ),
    ] = None,
    fps: FpsOption = None,
    min_score: MinScoreOption = _DEFAULT_MIN_SCORE,
) -> None:
    """Run an enrolled camera: detect, offload and take part in rounds."""
    source = parse_source_argument(source_text)
    from dpsplit.camera.calibration import find_calibration
    from dpsplit.device.video_pipeline import VideoJob, open_source
    from dpsplit.launcher.device_runtime import open_device_runtime

    calibration_path = calibration_path or find_calibration(configuration_path)
    check_outputs([output_path, feed_path], [Path(source.address), calibration_path])
    job = VideoJob(
        *open_source(source, calibration_path),
        is_service=True,
        min_score=min_score,
        edge_name=edge_name,
        max_fps=fps,
        label_directory=label_directory,
        output_path=output_path,
        feed_path=feed_path,
    )
    runtime_context = open_device_runtime(configuration_path, device_id)
    _run_job(runtime_context, job, lambda result: None)


def _run_job(
    runtime_context: "AbstractAsyncContextManager[DeviceRuntime]",
    job: "VideoJob",
    on_result: "Callable[[DetectionResult], None]",
) -> bool:
    """Return whether the source has ended before SIGTERM or SIGINT."""
    from dpsplit.device.video_pipeline import VideoPipeline
    from dpsplit.launcher.roles import configure_logging, run_until_terminated

    async def run_pipeline() -> bool:
        async with runtime_context as (runtime, warp_secret):
            configure_logging(runtime.name)
            logging.getLogger().setLevel(logging.INFO if job.is_service else logging.WARNING)
            pipeline = VideoPipeline(runtime, job, on_result, warp_secret=warp_secret)
            gc.freeze()  # a full collection of the imported modules' objects would miss a tick
            await pipeline.run()
        return True

    return bool(run_until_terminated(run_pipeline()))
