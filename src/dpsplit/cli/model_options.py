"""Options and set-up that `dpsplit evaluate`, `audit`, `models` and `train` share."""

import importlib.util
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.privacy.profiles import ProfileName

if TYPE_CHECKING:
    from dpsplit.detector.graphs import Graphs
    from dpsplit.detector.model import Model

ProfileOption = Annotated[ProfileName, typer.Option(help="The privacy profile.")]
ModelOption = Annotated[Path | None, typer.Option(help="A model file. Default: the packaged model.")]
NetworkOption = Annotated[
    Literal["auto", "small", "large"], typer.Option(help="The model's network to measure. auto is the large one.")
]
GraphsOption = Annotated[Path | None, typer.Option(help="The graph directory of a model with its own architecture.")]
DataOption = Annotated[Path | None, typer.Option(help="A YOLO data.yaml or a COCO .json. Default: synthetic scenes.")]
SplitOption = Annotated[str | None, typer.Option(help="The key of data.yaml. Default: the first of val, test, train.")]
SeedOption = Annotated[int, typer.Option(help="Selects the synthetic scenes. It never reaches the noise.")]


def load_detector(
    model_path: Path | None, graph_directory: Path | None, network: Literal["auto", "small", "large"] = "auto"
) -> "tuple[Graphs, Model]":
    """Return the packaged graphs and model by default. Unless `network` is auto, the model has only that network."""
    from dpsplit.detector.graphs import load_graphs
    from dpsplit.detector.model import load_initial_model

    graphs, model = load_graphs(graph_directory), load_initial_model(model_path)
    try:
        graphs.check_model(model)
        return graphs, model if network == "auto" else model.select_network(network)
    except InvalidInputError as error:
        raise InvalidInputError(f"{model_path or 'the packaged model'}: {error}") from error


def require_module(name: str) -> None:
    if importlib.util.find_spec(name) is None:
        raise DpsplitError(f"this command needs the package {name}: run `pip install '.[train]'` in a checkout")
