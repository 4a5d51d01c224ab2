"""`dpsplit train` and `dpsplit export-graphs`."""

import tempfile
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from dpsplit.cli.model_options import require_module
from dpsplit.cli.output import build_progress_printer, stderr_console
from dpsplit.cli.source_options import check_outputs
from dpsplit.common.errors import InvalidInputError

if TYPE_CHECKING:
    from dpsplit.datasets.dataset import Dataset

_REPORT_INTERVAL_S = 10


def train_model(
    output: Annotated[Path, typer.Option(help="The model file.")],
    further_videos: Annotated[
        list[Path] | None, typer.Argument(metavar="[VIDEO]...", help="More files for --video.")
    ] = None,
    data: Annotated[
        Path | None, typer.Option(help="A YOLO data.yaml or COCO .json. Default: synthetic scenes.")
    ] = None,
    video: Annotated[
        list[Path] | None,
        typer.Option(help="Unlabelled footage that may become public. A pretrained teacher labels it."),
    ] = None,
    init: Annotated[str, typer.Option(help="A model file, packaged, or none.")] = "packaged",
    seed: Annotated[int, typer.Option(min=0, max=2**32 - 1)] = 0,
    minutes: Annotated[float, typer.Option(help="End the schedule within this time.")] = 10,
    processes: Annotated[int, typer.Option(min=1, help="Train on at most this many CPU cores.")] = 8,
    graphs: Annotated[Path | None, typer.Option(help="Also write the ONNX graphs to this directory.")] = None,
) -> None:
    """Train an initial model on public data. The data gets no privacy guarantee."""
    video_paths = [*(video or ()), *(further_videos or ())]
    if not minutes > 0:
        raise InvalidInputError(f"--minutes must be positive, got {minutes}")
    if video_paths and (data or not video):
        raise InvalidInputError(f"{video_paths[0]}: video files follow --video, and cannot be combined with --data")
    require_module("torch")
    from dpsplit.common.files import write_file_atomically
    from dpsplit.detector.model import load_initial_model
    from dpsplit.pretraining.clips import sample_procedural_clip
    from dpsplit.pretraining.footage import FootageClips
    from dpsplit.pretraining.training import TrainingSettings, train_network

    initial_model = None if init == "none" else load_initial_model(None if init == "packaged" else Path(init))
    output.parent.mkdir(parents=True, exist_ok=True)
    check_outputs([output], [data, *video_paths])
    print_losses = _build_loss_printer()
    with tempfile.TemporaryDirectory() as image_directory:
        dataset = _load_footage(data, video_paths, Path(image_directory))
        settings = TrainingSettings(
            duration_s=60 * minutes,
            source=FootageClips(dataset).sample_clip if dataset else sample_procedural_clip,
            initial_model=initial_model,
            seed=seed,
            process_count=processes,
        )
        model = train_network(settings, lambda step: print_losses(step.fraction, {step.stage: step.loss}))
    write_file_atomically(output, model.content)
    stderr_console.print(f"wrote {output}", soft_wrap=True)
    if graphs:
        export_model_graphs(graphs)


def export_model_graphs(directory: Path) -> None:
    """Write the ONNX graphs of the network. They hold no weights."""
    require_module("onnxscript")
    from dpsplit.pretraining.export import export_graphs
    from dpsplit.pretraining.network import DetectorNetwork

    export_graphs(DetectorNetwork(), directory)
    stderr_console.print(f"wrote the graphs to {directory}", soft_wrap=True)


def _load_footage(data: Path | None, video_paths: list[Path], image_directory: Path) -> "Dataset | None":
    from dpsplit.datasets.dataset import load_dataset
    from dpsplit.pretraining.video_labels import label_videos, probe_videos

    if not video_paths:
        return load_dataset(data, "train") if data else None
    require_module("transformers")
    dataset = label_videos(probe_videos(video_paths), image_directory, build_progress_printer("labelling frames"))
    counts = ", ".join(f"{name} {count}" for name, count in dataset.count_labels().items())
    stderr_console.print(f"the teacher's labels: {counts}", soft_wrap=True)
    return dataset


def _build_loss_printer() -> Callable[[float, Mapping[Any, float | None]], None]:
    start_time = report_time = time.monotonic()

    def print_losses(progress: float, losses: Mapping[Any, float | None]) -> None:
        nonlocal report_time
        if time.monotonic() - report_time >= _REPORT_INTERVAL_S:
            report_time = time.monotonic()
            text = ", ".join(part if loss is None else f"{part} loss {loss:.3f}" for part, loss in losses.items())
            stderr_console.print(f"{progress:4.0%} after {report_time - start_time:.0f} s, {text}", soft_wrap=True)

    return print_losses
