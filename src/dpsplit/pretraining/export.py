"""Converts the network to and from a model file, and exports its ONNX graphs."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import onnx
import torch
from torch import Tensor

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH
from dpsplit.detector.geometry import CLASS_COUNT
from dpsplit.detector.graphs import GRADIENT_FILE_NAME, NETWORK_FILE_NAME, load_graphs, write_graph_index
from dpsplit.detector.model import Model, build_model
from dpsplit.detector.network import build_targets
from dpsplit.detector.spec import DEFAULT_LOG_ASPECTS, DEFAULT_PRIORITY_CLASS, ModelSpec
from dpsplit.detector.training_sample import FrameLabels
from dpsplit.pretraining.gradient_graph import export_gradient_graph
from dpsplit.pretraining.network import FEATURE_RANGE, TRAINABLE_LAYERS, DetectorNetwork
from dpsplit.pretraining.onnx_export import declare_constants, export_with_weights
from dpsplit.pretraining.quantized_arithmetic import QuantizedArithmetic, QuantizedMap
from dpsplit.scenes.sprites import CLASS_NAMES


def build_base_model(network: DetectorNetwork, metadata: Mapping[str, Any]) -> Model:
    """Return a model without a basis. Its weights run as int8, so they are stored as float16."""
    weights = {name: weight.half().numpy() for name, weight in network.state_dict().items()}
    spec = ModelSpec(class_names=CLASS_NAMES, priority_class=DEFAULT_PRIORITY_CLASS, log_aspects=DEFAULT_LOG_ASPECTS)
    return build_model(weights, spec, metadata)


def load_network(model: Model) -> DetectorNetwork:
    load_graphs().check_model(model)
    network = DetectorNetwork()
    network.load_state_dict({name: torch.tensor(value) for name, value in model.compute_network_weights().items()})
    return network


def export_graphs(network: DetectorNetwork, output_directory: Path) -> None:
    """Write what `load_graphs` reads. It depends on the architecture alone, not on the weights."""

    def run_network(arrays: Mapping[str, Tensor]) -> Sequence[Tensor]:
        return [network(QuantizedArithmetic(), QuantizedMap(arrays["features"], FEATURE_RANGE)).codes]

    weights, no_boxes = build_base_model(network, {}).weights, torch.empty(0, 5).numpy()
    shape = (1, FRAME_HEIGHT // 4, FRAME_WIDTH // 4, network.stem.in_channels)
    inputs = {"features": torch.zeros(shape, dtype=torch.uint8)}
    targets = {name: torch.tensor(array) for name, array in build_targets(FrameLabels(no_boxes, no_boxes)).items()}
    example = inputs | targets | {"negative_weights": torch.ones(CLASS_COUNT)}
    output_directory.mkdir(parents=True, exist_ok=True)
    network_graph = export_with_weights(network, run_network, inputs, ["predictions"])
    onnx.save(declare_constants(network_graph, weights), output_directory / NETWORK_FILE_NAME)
    onnx.save(export_gradient_graph(network, example, TRAINABLE_LAYERS), output_directory / GRADIENT_FILE_NAME)
    write_graph_index(output_directory, weights, class_slot_count=CLASS_COUNT, trainable_layers=TRAINABLE_LAYERS)
