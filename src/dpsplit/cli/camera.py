"""`dpsplit detect` and `dpsplit serve device`."""

import collections
import dataclasses
import functools
import gc
import logging
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal, ParamSpec, TypeVar

import typer

from dpsplit.cli.adapter import OptionGroup
from dpsplit.cli.operator import ConfigurationOption
from dpsplit.cli.output import Result, print_note, stderr_console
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

    from dpsplit.device.camera.video_pipeline import VideoJob
    from dpsplit.device.frames import DetectionResult
    from dpsplit.launcher.device_runtime import DeviceRuntime

ParametersT = ParamSpec("ParametersT")
ResultT = TypeVar("ResultT")

ProfileOption = Annotated[str | None, typer.Option(help="strict, balanced or accurate. [default: balanced]")]
ModelOption = Annotated[
    Path | None, typer.Option("--model", exists=True, dir_okay=False, help="The initial model. [default: packaged]")
]


@dataclasses.dataclass
class _CameraOptions:
    source_text: SourceArgument
    calibration_path: Annotated[
        Path | None,
        typer.Option("--calibration", help="Masks. [default: calibration.toml beside the configuration, if it exists]"),
    ] = None
    device_id: Annotated[
        str | None, typer.Option("--name", help="The device. [default: the one whose credentials are on this machine]")
    ] = None
    edge_name: Annotated[
        str | None, typer.Option("--edge", envvar="DPSPLIT_EDGE", help="The district's edge, if there are several.")
    ] = None
    feed_path: Annotated[
        Path | None,
        typer.Option(
            "--feed-output", help="Gets what the servers learn: boxes and tracks, one line of JSON per frame."
        ),
    ] = None
    fps: Annotated[
        float | None,
        typer.Option(
            min=0.1, max=60, help="The most frames per second. [default: all of a file, fleet.fps of a camera]"
        ),
    ] = None
    min_score: Annotated[float, typer.Option(min=0, max=1, help="Boxes with a lower score are left out.")] = 0.25
    network: Annotated[
        Literal["auto", "small", "large"],
        typer.Option(help="auto is the large network, or the small one while the board is too slow for a camera."),
    ] = "auto"
    face_size_texts: FaceSizesOption = None
    is_fixed: CameraTypeOption = None

    def build_job(self, configuration_path: Path | None, model_path: Path | None = None, **fields: Any) -> "VideoJob":
        """Open the source, after checking that no output overwrites an input. `fields` are those of `VideoJob`."""
        source = parse_source_argument(self.source_text)
        from dpsplit.device.camera.video_pipeline import VideoJob, open_source
        from dpsplit.device.source.calibration import find_calibration
        from dpsplit.device.source.memory import protect_frames

        calibration_path = self.calibration_path or find_calibration(configuration_path)
        output_paths = [fields["output_path"], fields.get("video_path"), self.feed_path]
        check_outputs(output_paths, [Path(source.address), calibration_path, model_path])
        protect_frames()
        return VideoJob(
            *open_source(source, calibration_path, is_service=fields["is_service"]),
            min_score=self.min_score,
            edge_name=self.edge_name,
            max_fps=self.fps,
            network=self.network,
            feed_path=self.feed_path,
            **fields,
        )


CameraGroup = Annotated[_CameraOptions, OptionGroup(_CameraOptions)]


def _retry_stale_job(command: "Callable[ParametersT, ResultT]") -> "Callable[ParametersT, ResultT]":
    """Run `command` once more if a recorder has replaced its file while the device started."""

    @functools.wraps(command)
    def run_command(*arguments: ParametersT.args, **options: ParametersT.kwargs) -> ResultT:
        try:
            return command(*arguments, **options)
        except DpsplitError as error:
            from dpsplit.device.camera.video_pipeline import StaleJobError

            if not isinstance(error, StaleJobError):
                raise
            print_note(f"note: {error}; starting again with the new one")
        return command(*arguments, **options)

    return run_command


@_retry_stale_job
def detect_objects(
    camera: CameraGroup,
    output_path: Annotated[Path, typer.Option("--output", help="Gets one line of JSON per frame.")],
    video_path: Annotated[
        Path | None, typer.Option("--annotated-video", help="Gets the frames with the device's and the feed's boxes.")
    ] = None,
    configuration_path: Annotated[
        Path | None,
        typer.Option("--config", envvar="DPSPLIT_CONFIG", help="A running deployment. [default: an embedded cluster]"),
    ] = None,
    profile: ProfileOption = None,
    model_path: ModelOption = None,
    max_frame_count: Annotated[int | None, typer.Option("--frames", min=1, help="Stop after this many frames.")] = None,
) -> Result:
    """Run one device on a video file or stream, and write each frame's result."""
    outputs = {"output_path": output_path, "video_path": video_path}
    job = camera.build_job(configuration_path, model_path, is_service=False, max_frame_count=max_frame_count, **outputs)
    from rich.progress import MofNCompleteColumn, Progress

    from dpsplit.launcher.device_runtime import open_device_runtime

    if model_path and camera.network != "auto":
        from dpsplit.detector.model import load_model

        load_model(model_path).select_network(camera.network)  # raises if the model lacks it
    if configuration_path and job.is_recording:
        print_note("note: a recording's crossings are not stored in the deployment's counts")
    counts: collections.Counter[str | None] = collections.Counter()

    def count_result(result: "DetectionResult") -> None:
        counts[result.reason] += 1
        progress.advance(task_id)

    fps = min(job.properties.fps, camera.fps or job.properties.fps)
    context = open_device_runtime(configuration_path, camera.device_id, profile=profile, model_path=model_path, fps=fps)
    columns = (*Progress.get_default_columns(), MofNCompleteColumn())
    with Progress(*columns, console=stderr_console, transient=True, disable=not stderr_console.is_terminal) as progress:
        task_id = progress.add_task("frames", total=len(job.plan.frame_indexes) if job.plan else max_frame_count)
        is_complete = _run_job(context, job, count_result)
    if not (is_complete or job.source.is_live):
        raise DpsplitError(f"interrupted; {output_path} holds the first {counts.total()} frames")
    local_counts = {str(reason): count for reason, count in counts.most_common() if reason}
    reasons = "".join(f", {count} local ({reason})" for reason, count in local_counts.items())
    content = {"frame_count": counts.total(), "offloaded_count": counts[None], "local_counts": local_counts}
    return Result(content, f"{output_path}: {counts.total()} frames, {counts[None]} offloaded{reasons}")


@_retry_stale_job
def serve_device(
    camera: CameraGroup,
    configuration_path: ConfigurationOption = Path(),
    output_path: Annotated[
        Path | None, typer.Option("--output", help="A file on the device. One line of JSON per frame is appended.")
    ] = None,
    label_directory: Annotated[
        Path | None,
        typer.Option(
            exists=True, file_okay=False, help="Holds FRAME_INDEX.txt in YOLO format. [default: the teacher labels]"
        ),
    ] = None,
) -> None:
    """Run an enrolled camera: detect, offload and take part in rounds."""
    from dpsplit.launcher.roles import configure_logging

    configure_logging("device")  # the following imports compile the kernels, and log that
    job = camera.build_job(
        configuration_path, is_service=True, label_directory=label_directory, output_path=output_path
    )
    from dpsplit.launcher.device_runtime import open_device_runtime

    _run_job(open_device_runtime(configuration_path, camera.device_id), job, lambda result: None)


def _run_job(
    runtime_context: "AbstractAsyncContextManager[DeviceRuntime]",
    job: "VideoJob",
    on_result: "Callable[[DetectionResult], None]",
) -> bool:
    """Return whether the source has ended before SIGTERM or SIGINT."""
    from dpsplit.device.camera.video_pipeline import VideoPipeline
    from dpsplit.launcher.roles import configure_logging, run_until_terminated

    async def run_pipeline() -> bool:
        async with runtime_context as (runtime, warp_secret):
            configure_logging(runtime.name)
            logging.getLogger().setLevel(logging.INFO if job.is_service else logging.WARNING)
            pipeline = VideoPipeline(runtime, job, on_result, warp_secret=warp_secret)
            gc.freeze()  # a full collection of the imported modules' objects would miss a slot
            await pipeline.run()
        return True

    return bool(run_until_terminated(run_pipeline()))
