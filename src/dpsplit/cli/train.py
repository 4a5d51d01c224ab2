"""`dpsplit train` and `dpsplit export-graphs`."""

import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from dpsplit.cli.model_options import require_module
from dpsplit.cli.output import build_progress_printer, print_note, stderr_console
from dpsplit.cli.source_options import CameraTypeOption, FaceSizesOption, check_outputs
from dpsplit.common.errors import InvalidInputError

if TYPE_CHECKING:
    from dpsplit.detector.datasets.dataset import Dataset
    from dpsplit.detector.graphs import Graphs
    from dpsplit.detector.model import Model
    from dpsplit.tools.pretraining.optimization import Progress

# One network serves every camera and profile, so these options are accepted and have no effect.
_UnusedOption = Annotated[list[str] | None, typer.Option("--profile", "--camera", hidden=True)]


def train_model(
    output: Annotated[Path, typer.Option(help="The model file.")],
    further_videos: Annotated[
        list[Path] | None, typer.Argument(metavar="[VIDEO]...", help="More files for --video.")
    ] = None,
    data: Annotated[
        Path | None, typer.Option(help="A YOLO data.yaml or COCO .json. The model gets its classes.")
    ] = None,
    video: Annotated[
        list[Path] | None,
        typer.Option(help="Unlabelled footage that may become public. A pretrained teacher labels it."),
    ] = None,
    photographs: Annotated[
        Path | None, typer.Option(help="A directory of unlabelled photographs, used as the packaged weights' were.")
    ] = None,
    init: Annotated[str, typer.Option(help="A model file, packaged, or none for an ImageNet backbone.")] = "packaged",
    seed: Annotated[int, typer.Option(min=0, max=2**32 - 1)] = 0,
    minutes: Annotated[float, typer.Option(help="The length of the schedule.")] = 10,
    processes: Annotated[int, typer.Option(min=1, help="Train on at most this many CPU cores.")] = 8,
    resume: Annotated[
        bool, typer.Option("--resume", help="Continue an interrupted run with the same options.")
    ] = False,
    graphs: Annotated[Path | None, typer.Option(help="Also write the ONNX graphs to this directory.")] = None,
    _unused_values: _UnusedOption = None,
    _face_sizes: FaceSizesOption = None,
    _is_fixed: CameraTypeOption = None,
) -> None:
    """Train an initial model on public data, by default on synthetic scenes. The data gets no privacy guarantee."""
    video_paths = [*(video or ()), *(further_videos or ())]
    if not 0 < minutes < float("inf"):
        raise InvalidInputError(f"--minutes must be positive, got {minutes}")
    if further_videos and not video:
        raise InvalidInputError(f"{further_videos[0]}: video files follow --video")
    if sum(map(bool, (data, video, photographs))) > 1:
        raise InvalidInputError("--data, --video and --photographs cannot be combined")
    require_module("torch")
    if video or photographs:
        require_module("transformers")
    from dpsplit.common.files import write_file_atomically
    from dpsplit.detector.datasets.dataset import load_dataset
    from dpsplit.detector.model import load_initial_model
    from dpsplit.tools.pretraining.collages import build_collage_sampler
    from dpsplit.tools.pretraining.photographs import label_photographs
    from dpsplit.tools.pretraining.replicas import get_launched_replica
    from dpsplit.tools.pretraining.sources import build_footage_source, build_packaged_source
    from dpsplit.tools.pretraining.training import TrainingSettings, build_spec, train_network
    from dpsplit.tools.pretraining.video_labels import label_videos

    initial_model = None if init == "none" else load_initial_model(None if init == "packaged" else Path(init))
    output.parent.mkdir(parents=True, exist_ok=True)
    check_outputs([output], [data, *video_paths])
    checkpoint_path = output.with_name(f"{output.name}.checkpoint")
    if resume and not checkpoint_path.is_file():
        raise InvalidInputError(f"{checkpoint_path}: no such file, so there is no run to resume")
    with tempfile.TemporaryDirectory() as image_directory:
        dataset = load_dataset(data, "train") if data else None
        spec = build_spec(dataset, initial_model)
        if video_paths:
            dataset = label_videos(video_paths, Path(image_directory), build_progress_printer("labelling frames"))
            counts = ", ".join(f"{name} {count}" for name, count in dataset.count_labels().items())
            stderr_console.print(f"the teacher's labels: {counts}", soft_wrap=True)
        collages = None
        if photographs:
            collages = build_collage_sampler(
                label_photographs(photographs, build_progress_printer("labelling photographs"))
            )
        settings = TrainingSettings(
            duration_s=60 * minutes,
            source=build_footage_source(dataset) if dataset else build_packaged_source(collages),
            spec=spec,
            graphs=_prepare_graphs(graphs, len(spec.class_names)),
            initial_model=initial_model,
            checkpoint_path=checkpoint_path,
            seed=seed,
            process_count=processes,
            initial_class_names=_match_classes(dataset, initial_model) if data and dataset and initial_model else (),
        )
        model = train_network(settings, _print_progress, resume=resume)
    if get_launched_replica().index == 0:
        write_file_atomically(output, model.content)
        stderr_console.print(f"wrote {output}", soft_wrap=True)
    checkpoint_path.unlink(missing_ok=True)


def export_model_graphs(
    directory: Path,
    class_count: Annotated[int, typer.Option(min=1, max=128, help="The number of the model's classes.")] = 3,
) -> None:
    """Write the ONNX graphs of the networks. They hold no weights."""
    require_module("onnxscript")
    from dpsplit.tools.pretraining.export import export_graphs

    export_graphs(directory, class_count=class_count)
    stderr_console.print(f"wrote the graphs to {directory}", soft_wrap=True)


def _prepare_graphs(directory: Path | None, class_count: int) -> "Graphs":
    from dpsplit.detector.graphs import load_graphs

    if directory is not None:
        export_model_graphs(directory, class_count)
    graphs = load_graphs(directory)
    if class_count > graphs.class_slot_count:
        raise InvalidInputError(
            f"the data set has {class_count} classes, and the packaged graphs have {graphs.class_slot_count} class "
            f"outputs; add --graphs DIRECTORY, and set model.graph_directory to it"
        )
    return graphs


def _match_classes(dataset: "Dataset", initial_model: "Model") -> tuple[str, ...]:
    from dpsplit.detector.graphs import load_graphs
    from dpsplit.tools.pretraining.class_matching import match_class_names

    try:
        load_graphs().check_model(initial_model)
    except InvalidInputError:  # A model with its own graphs is matched by name alone.
        return ()
    source_names = match_class_names(dataset, initial_model, load_graphs())
    for name, source_name in zip(dataset.class_names, source_names, strict=True):
        if name != source_name:
            print_note(f"the class {name} starts from the initial model's {source_name}")
    return source_names


def _print_progress(progress: "Progress") -> None:
    losses = (
        f"{name}: detection loss {detection_loss:.1f}, identity loss {identity_loss:.2f}"
        for name, (detection_loss, identity_loss) in progress.losses.items()
    )
    stderr_console.print(f"{progress.fraction:6.1%} of the schedule; {'; '.join(losses)}", soft_wrap=True)
