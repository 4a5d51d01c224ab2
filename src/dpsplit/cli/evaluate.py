"""`dpsplit evaluate`, and the options that `dpsplit audit` shares with it."""

import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer
from rich.table import Table

from dpsplit.cli.output import JsonOption, print_json, stdout_console
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, PROFILE_EPSILONS, Profile, ProfileName, build_profile
from dpsplit.protocol.errors import InvalidInputError

if TYPE_CHECKING:
    from dpsplit.data.datasets import Dataset
    from dpsplit.data.parallel import ProgressCallback
    from dpsplit.detector.evaluation_pipeline import SplitDetector
    from dpsplit.privacy.certificate import Region

_PROGRESS_INTERVAL_S = 5
_MIN_EPSILON, _MAX_EPSILON = 0.1, 1e6

ProfileOption = Annotated[ProfileName, typer.Option(help="The privacy profile.")]
ModelOption = Annotated[Path | None, typer.Option(help="A model file. Default: the profile's packaged model.")]
GraphsOption = Annotated[Path | None, typer.Option(help="The graph directory of a model with its own architecture.")]
DataOption = Annotated[Path | None, typer.Option(help="A YOLO data.yaml or a COCO .json. Default: synthetic scenes.")]
SplitOption = Annotated[str | None, typer.Option(help="The key of data.yaml. Default: the first of val, test, train.")]
FaceSizeOption = Annotated[
    int | None,
    typer.Option(
        min=1, help="The largest face, in pixels of the source images. Default: 13 pixels of the detector input."
    ),
]
SeedOption = Annotated[int, typer.Option(help="Selects the synthetic scenes. It never reaches the noise.")]


def build_progress_printer(description: str) -> "ProgressCallback":
    printed_at_s = time.monotonic()

    def print_progress(finished_count: int, total_count: int) -> None:
        nonlocal printed_at_s
        if time.monotonic() > printed_at_s + _PROGRESS_INTERVAL_S or finished_count == total_count:
            print(f"{description}: {finished_count}/{total_count}", file=sys.stderr)
            printed_at_s = time.monotonic()

    return print_progress


def compute_region(face_size: int | None, dataset: "Dataset | None") -> "Region":
    """Return the region that a camera would protect, for a face of `face_size` source pixels in every image."""
    from dpsplit.data.calibration import build_face_region

    return build_face_region(dataset.scale_region_size(face_size) if dataset and face_size else face_size or 0)


def load_detector(model: Path | str, graph_directory: Path | None, region: "Region") -> "SplitDetector":
    """`model` is the path of a file, or the name of a packaged model."""
    from dpsplit.detector.evaluation_pipeline import SplitDetector
    from dpsplit.detector.graphs import load_graphs
    from dpsplit.detector.model import load_model, load_packaged_model

    if isinstance(model, str):
        return SplitDetector(load_graphs(), load_packaged_model(model), region)
    graphs, loaded_model = load_graphs(graph_directory), load_model(model)
    try:
        return SplitDetector(graphs, loaded_model, region)
    except InvalidInputError as error:
        raise InvalidInputError(f"{model}: {error}") from error


def describe_guarantees(detector: "SplitDetector", profile: Profile) -> dict[str, dict[str, Any]]:
    """Return each unit's feature guarantee at the default budget, for the camera type that has the weaker one."""
    from dpsplit.detector.device_network import build_camera_mechanisms
    from dpsplit.privacy.guarantees import compute_guarantees
    from dpsplit.protocol.configuration import FleetSettings

    fleet = FleetSettings()
    guarantees = compute_guarantees(
        profile,
        build_camera_mechanisms(detector.graphs, detector.model, detector.region),
        fps=fleet.fps,
        feature_budget=profile.rate * fleet.planned_frame_count,
        training_budget=0,
    )
    return {name: guarantee._asdict() for name, guarantee in guarantees.items() if name != "training"}


def print_guarantees(guarantees: dict[str, dict[str, Any]]) -> None:
    for guarantee in guarantees.values():
        stdout_console.print(f"epsilon {guarantee['epsilon']:.4g} for {guarantee['unit']}")


def _format_fraction(value: float | None) -> str:
    return "-" if value is None else f"{value:.3f}"


def _select_model_classes(dataset: "Dataset", class_names: tuple[str, ...]) -> tuple["Dataset", list[str]]:
    """Return the labels of the model's classes, and the names of the data set's other classes."""
    mapped_dataset, known_names = dataset.map_classes(class_names), {name.casefold() for name in class_names}
    unscored_names = [name for name in dataset.count_labels() if name.casefold() not in known_names]
    if not mapped_dataset.count_labels():
        raise InvalidInputError(
            f"{dataset.path}: class names = {unscored_names}: the model has only {list(class_names)}. "
            f"Rename the classes, or pass --model with the output of `dpsplit train --data`"
        )
    if unscored_names:
        print(f"not scored, since the model has no such class: {unscored_names}", file=sys.stderr)
    return mapped_dataset, unscored_names


def _print_table(report: dict[str, Any]) -> None:
    from dpsplit.detector.evaluation import RESULT_NAMES

    stdout_console.print(f"{report['image_count']} images, {report['box_count']} boxes")
    table = Table("Result", "mAP50", "Cyclist recall at 90% precision")
    for name in RESULT_NAMES:
        table.add_row(name, _format_fraction(report[name]["map50"]), _format_fraction(report[name]["cyclist_recall"]))
    stdout_console.print(table)
    print_guarantees(report["guarantees"])


def evaluate_model(
    profile: ProfileOption = DEFAULT_PROFILE_NAME,
    model: ModelOption = None,
    data: DataOption = None,
    split: SplitOption = None,
    condition: Annotated[Literal["day", "night", "rain", "fog"], typer.Option(help="Of the synthetic scenes.")] = "day",
    face_size: FaceSizeOption = None,
    seed: SeedOption = 0,
    clip_count: Annotated[int, typer.Option(min=2, help="The number of synthetic clips.")] = 512,
    is_reference_stale: Annotated[
        bool, typer.Option("--stale-reference", help="Synthetic references with 40% lighting drift and moved clutter.")
    ] = False,
    epsilon: Annotated[float | None, typer.Option(help="Release at this epsilon instead of the profile's.")] = None,
    noise_free_model: Annotated[Path | None, typer.Option(help="The model for the noise_free baseline.")] = None,
    local_only_model: Annotated[Path | None, typer.Option(help="The model for the best_local_only baseline.")] = None,
    graphs: GraphsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Measure accuracy through the production mechanism and inference path, with every frame released at the cap."""
    from dpsplit.data.datasets import load_dataset
    from dpsplit.data.sprites import CLASS_NAMES
    from dpsplit.detector.evaluation import Detectors, evaluate_clips, list_dataset_clips, list_synthetic_clips

    if epsilon is not None and not _MIN_EPSILON <= epsilon <= _MAX_EPSILON:
        raise InvalidInputError(f"--epsilon = {epsilon}: must be between {_MIN_EPSILON} and {_MAX_EPSILON:.0f}")
    if data and (condition != "day" or is_reference_stale):
        raise InvalidInputError(f"--data = {data}: --condition and --stale-reference apply only to synthetic scenes")
    limits = build_profile(epsilon=epsilon or PROFILE_EPSILONS[profile])
    dataset = load_dataset(data, split) if data else None
    region = compute_region(face_size, dataset)
    detector = load_detector(model or profile, graphs, region)
    class_names = detector.model.class_names

    details: dict[str, Any] = {"profile": profile, "region_size": region.height}
    if dataset:
        dataset, unscored_classes = _select_model_classes(dataset, class_names)
        clips = list_dataset_clips(dataset)
        details |= {"split": dataset.split, "unscored_classes": unscored_classes}
    elif class_names == CLASS_NAMES:
        clips = list_synthetic_clips(
            seed=seed, clip_count=clip_count, condition=condition, is_reference_stale=is_reference_stale
        )
        details |= {"condition": condition, "seed": seed}
    else:
        raise InvalidInputError(f"{model}: class_names = {list(class_names)}: not the synthetic classes; pass --data")

    def load_baseline(path: Path | None, packaged_name: str) -> "SplitDetector | None":
        if path is None and model and data:
            return None  # A packaged baseline has not been trained on `data`, and would flatter `model`.
        baseline = load_detector(path or packaged_name, graphs, region)
        if baseline.model.class_names != class_names:
            raise InvalidInputError(f"{path}: class_names = {baseline.model.class_names}: expected {class_names}")
        return baseline

    noise_free = load_baseline(noise_free_model, "noise_free") or detector
    detectors = Detectors(detector, limits.cap, noise_free, load_baseline(local_only_model, "local_only"))
    guarantees = describe_guarantees(detector, limits)
    report = {"epsilon_per_frame": guarantees["frame"]["epsilon"], "guarantees": guarantees, **details}
    report |= evaluate_clips(detectors, clips, build_progress_printer("clips"))
    if as_json:
        print_json(report)
    else:
        _print_table(report)
