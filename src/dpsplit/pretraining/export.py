"""Converts the network to and from a model file, and exports its ONNX graphs."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import onnx
import torch
from torch import Tensor

from dpsplit.common.errors import InvalidInputError
from dpsplit.detector.background import FEATURE_COUNT
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, INPUT_SHAPE
from dpsplit.detector.geometry import BOX_VALUE_COUNT
from dpsplit.detector.gradients import FrameLabels, build_targets
from dpsplit.detector.graphs import GRADIENT_FILE_NAME, NETWORK_FILE_NAME, write_graph_index
from dpsplit.detector.model import Model, Weights, check_model_format
from dpsplit.pretraining.network import INPUT_RANGES, TRAINABLE_LAYERS, DetectorNetwork, count_class_slots
from dpsplit.pretraining.onnx_export import call_with_weights, declare_constants, decompose_gradients, export_function
from dpsplit.pretraining.quantized_arithmetic import QuantizedArithmetic, QuantizedMap

_INPUT_SHAPES = {
    "image": (1, INPUT_SHAPE[0] // 4, INPUT_SHAPE[1] // 4, 16 * INPUT_SHAPE[2]),
    "motion": (1, FRAME_HEIGHT // 4, FRAME_WIDTH // 4, 16 * FEATURE_COUNT),
}


def extract_weights(network: DetectorNetwork) -> Weights:
    """Return the weights of a model without a basis. They run as int8, so they are stored as float16."""
    state = network.fold_normalization().state_dict()
    return {name: weight.half().contiguous().numpy() for name, weight in state.items()}


def load_network(model: Model, class_names: Sequence[str]) -> DetectorNetwork:
    """Return the network of `model` for `class_names`. A name that it knows, in any letter case, keeps its outputs."""
    check_model_format(model)
    network, weights = DetectorNetwork(count_class_slots(len(class_names))), model.compute_network_weights()
    indexes = {name.casefold(): BOX_VALUE_COUNT + index for index, name in enumerate(model.class_names)}
    rows = {row: row for row in range(BOX_VALUE_COUNT)} | {
        row: indexes[name.casefold()]
        for row, name in enumerate(class_names, BOX_VALUE_COUNT)
        if name.casefold() in indexes
    }
    for name, weight in network.state_dict().items():
        if name not in weights or weights[name].shape[1:] != weight.shape[1:]:
            raise InvalidInputError(
                f"the initial model has another architecture: it lacks {name} of {tuple(weight.shape)}"
            )
        if name.endswith((".output.weight", ".output.bias")):
            weight[list(rows)] = torch.tensor(weights[name][list(rows.values())])
        else:
            weight.copy_(torch.tensor(weights[name]))
    network.disable_unused_classes(len(class_names))
    return network


def export_graphs(output_directory: Path, *, class_count: int = 1) -> None:
    """Write what `load_graphs` reads, for models with as many class outputs as one with `class_count` classes."""
    network = DetectorNetwork(count_class_slots(class_count)).eval()

    def run_network(arrays: Mapping[str, Tensor]) -> Sequence[Tensor]:
        maps = (QuantizedMap(arrays[name], value_range) for name, value_range in INPUT_RANGES.items())
        replacements = {name: arrays[name] for name in weights}
        return [call_with_weights(network, replacements, lambda: network(QuantizedArithmetic(), *maps).codes)]

    weights, no_boxes = extract_weights(network), torch.empty(0, 5).numpy()
    inputs = {name: torch.zeros(shape, dtype=torch.uint8) for name, shape in _INPUT_SHAPES.items()}
    targets = {name: torch.tensor(array) for name, array in build_targets(FrameLabels(no_boxes, no_boxes)).items()}
    example = inputs | targets | {"negative_weights": torch.ones(network.class_slot_count)}
    output_directory.mkdir(parents=True, exist_ok=True)
    network_graph = export_function(run_network, inputs | network.state_dict(), ["predictions"])
    for value in (*network_graph.graph.input, *network_graph.graph.output):
        if value.name not in weights:  # a camera passes only the rows that its picture covers
            value.type.tensor_type.shape.dim[1].dim_param = f"{value.name}_length"
    onnx.save(declare_constants(network_graph, weights), output_directory / NETWORK_FILE_NAME)
    onnx.save(_export_gradient_graph(network, example), output_directory / GRADIENT_FILE_NAME)
    write_graph_index(
        output_directory, weights, class_slot_count=network.class_slot_count, trainable_layers=TRAINABLE_LAYERS
    )


def _export_gradient_graph(network: DetectorNetwork, inputs: Mapping[str, Tensor]) -> onnx.ModelProto:
    """Return the graph of `network.compute_loss(inputs)`, and of each layer's gradient as (outputs, inputs + 1)."""
    weights = network.state_dict()
    names = [f"{layer}.{part}" for layer in TRAINABLE_LAYERS for part in ("weight", "bias")]

    @torch.enable_grad()
    def compute_outputs(arrays: dict[str, Tensor]) -> Sequence[Tensor]:
        trainable = {name: arrays[name].detach().requires_grad_() for name in names}
        replacements = {name: arrays[name] for name in weights} | trainable
        loss = call_with_weights(network, replacements, lambda: network.compute_loss(arrays))
        parts = torch.autograd.grad(loss, list(trainable.values()))
        matrices = [
            torch.cat([weight.flatten(1), bias[:, None]], 1)
            for weight, bias in zip(parts[::2], parts[1::2], strict=True)
        ]
        return loss.detach(), *matrices

    arrays = {**inputs, **weights}
    output_names = ["loss", *(f"{layer}.gradient" for layer in TRAINABLE_LAYERS)]
    return export_function(decompose_gradients(compute_outputs, arrays), arrays, output_names)
