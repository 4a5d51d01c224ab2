"""`dpsplit evaluate`."""

import sys
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer

from dpsplit.cli.model_options import (
    DataOption,
    GraphsOption,
    ModelOption,
    NetworkOption,
    ProfileOption,
    SeedOption,
    SplitOption,
    load_detector,
)
from dpsplit.cli.output import JsonOption, build_progress_printer, print_json, print_table
from dpsplit.cli.source_options import FaceSizesOption
from dpsplit.common.errors import InvalidInputError
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, PROFILE_EPSILONS

if TYPE_CHECKING:
    from dpsplit.detector.datasets.dataset import Dataset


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


def _print_report(report: dict[str, Any]) -> None:
    from dpsplit.tools.evaluation.accuracy import RESULT_NAMES

    split = f" in the split {report['split']}" if report.get("split") else ""
    print(f"{report['image_count']} images, {report['box_count']} boxes{split}")
    keys = ("map50", "cyclist_recall")
    rows = ((name, *(_format_fraction(report[name][key]) for key in keys)) for name in RESULT_NAMES)
    print_table(("Result", "mAP50", "Cyclist recall at 90% precision"), rows)
    print(f"Each release has epsilon {report['epsilon_per_frame']:g} for the whole frame.")


def evaluate_model(
    profile: ProfileOption = DEFAULT_PROFILE_NAME,
    model: ModelOption = None,
    network: NetworkOption = "auto",
    data: DataOption = None,
    split: SplitOption = None,
    condition: Annotated[Literal["day", "night", "rain", "fog"], typer.Option(help="Of the synthetic scenes.")] = "day",
    _face_sizes: FaceSizesOption = None,
    min_height: Annotated[
        float, typer.Option(min=0, max=1, help="Ignore objects below this fraction of the detector input's height.")
    ] = 0,
    seed: SeedOption = 0,
    clip_count: Annotated[int, typer.Option(min=2, help="The number of synthetic clips.")] = 128,
    epsilon: Annotated[float | None, typer.Option(help="Release at this epsilon instead of the profile's.")] = None,
    graphs: GraphsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Measure accuracy through the production mechanism and inference path, with every frame released at the cap."""
    from dpsplit.detector.datasets.dataset import load_dataset
    from dpsplit.detector.frames import FRAME_HEIGHT
    from dpsplit.privacy.accounting import COST_PER_EPSILON
    from dpsplit.privacy.levels import LEVEL_COSTS
    from dpsplit.scenes.sprites import CLASS_NAMES
    from dpsplit.tools.evaluation.accuracy import evaluate_footage
    from dpsplit.tools.evaluation.footage import list_dataset_footage, list_synthetic_footage

    epsilon = PROFILE_EPSILONS[profile] if epsilon is None else epsilon
    if epsilon not in (level_epsilons := [cost // COST_PER_EPSILON for cost in LEVEL_COSTS]):
        raise InvalidInputError(f"--epsilon = {epsilon}: must be one of the levels {level_epsilons}")
    if data and condition != "day":
        raise InvalidInputError(f"--data = {data}: --condition applies only to synthetic scenes")
    dataset = load_dataset(data, split) if data else None
    loaded_graphs, loaded_model = load_detector(model, graphs, network)
    class_names = loaded_model.class_names

    details: dict[str, Any] = {"profile": profile, "network": loaded_model.network_names[0]}
    if dataset:
        dataset, unscored_classes = _select_model_classes(dataset, class_names)
        footage = list_dataset_footage(dataset)
        details |= {"split": dataset.split, "unscored_classes": unscored_classes}
    elif class_names == CLASS_NAMES:
        footage = list_synthetic_footage(seed=seed, clip_count=clip_count, condition=condition)
        details |= {"condition": condition, "seed": seed}
    else:
        raise InvalidInputError(f"{model}: class_names = {list(class_names)}: not the synthetic classes; pass --data")

    cost, on_progress = round(epsilon * COST_PER_EPSILON), build_progress_printer("cameras")
    report = {"epsilon_per_frame": epsilon, **details}
    report |= evaluate_footage(
        loaded_graphs, loaded_model, footage, on_progress, cost=cost, min_height=min_height * FRAME_HEIGHT
    )
    if as_json:
        print_json(report)
    else:
        _print_report(report)
