"""Converts the networks to and from a model file, and exports their ONNX graphs."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import onnx
import torch
from torch import Tensor

from dpsplit.common.errors import InvalidInputError
from dpsplit.detector.geometry import BOX_VALUE_COUNT
from dpsplit.detector.gradients import FrameLabels, build_targets
from dpsplit.detector.graphs import GRADIENT_FILE_NAME, NETWORK_FILE_NAME, get_graph_path, write_graph_index
from dpsplit.detector.model import Model, Weights, check_model_format
from dpsplit.detector.network import INPUT_SHAPES
from dpsplit.detector.spec import NETWORK_PREFIXES, NetworkName
from dpsplit.tools.pretraining.network import NETWORK_TYPES, DetectorNetwork, count_class_slots
from dpsplit.tools.pretraining.onnx_export import (
    call_with_weights,
    declare_constants,
    decompose_gradients,
    export_function,
)
from dpsplit.tools.pretraining.quantized_arithmetic import QuantizedArithmetic, QuantizedMap


def _get_weights(network: DetectorNetwork) -> dict[str, Tensor]:
    """Return the network's tensors under their names in a model file."""
    return network.state_dict(prefix=NETWORK_PREFIXES[network.name])


def _remove_prefix(network: DetectorNetwork, arrays: Mapping[str, Tensor]) -> dict[str, Tensor]:
    """Return the network's weights in `arrays` under their names in its state dictionary."""
    return {name: arrays[NETWORK_PREFIXES[network.name] + name] for name, _ in network.named_parameters()}


def _list_trainable_layers(network: DetectorNetwork) -> list[str]:
    return [NETWORK_PREFIXES[network.name] + layer for layer in network.trainable_layers]


def extract_weights(networks: Sequence[DetectorNetwork]) -> Weights:
    """Return the weights of a model without a basis. They run as int8, so they are stored as float16."""
    return {
        name: weight.half().contiguous().numpy()
        for network in networks
        for name, weight in _get_weights(network.fold_normalization()).items()
    }


def load_network(model: Model, network_name: NetworkName, class_names: Sequence[str]) -> DetectorNetwork:
    """Return a network of `model` for `class_names`. A name that it knows, in any letter case, keeps its outputs."""
    check_model_format(model)
    network = NETWORK_TYPES[network_name](count_class_slots(len(class_names)))
    weights = model.compute_network_weights()
    indexes = {name.casefold(): BOX_VALUE_COUNT + index for index, name in enumerate(model.class_names)}
    rows = {row: row for row in range(BOX_VALUE_COUNT)} | {
        row: indexes[name.casefold()]
        for row, name in enumerate(class_names, BOX_VALUE_COUNT)
        if name.casefold() in indexes
    }
    for name, weight in _get_weights(network).items():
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
    class_slot_count = count_class_slots(class_count)
    networks = [network_type(class_slot_count).eval() for network_type in NETWORK_TYPES.values()]
    no_boxes = torch.empty(0, 5).numpy()
    targets = {name: torch.tensor(array) for name, array in build_targets(FrameLabels(no_boxes, no_boxes)).items()}
    output_directory.mkdir(parents=True, exist_ok=True)
    for network in networks:
        inputs = {name: torch.zeros(shape, dtype=torch.uint8) for name, shape in INPUT_SHAPES[network.name].items()}
        example = inputs | targets | {"negative_weights": torch.ones(class_slot_count)}
        for file_name, graph in (
            (NETWORK_FILE_NAME, _export_network_graph(network, inputs)),
            (GRADIENT_FILE_NAME, _export_gradient_graph(network, example)),
        ):
            onnx.save(graph, get_graph_path(output_directory, network.name, file_name))
    write_graph_index(
        output_directory,
        extract_weights(networks),
        class_slot_count=class_slot_count,
        trainable_layers=tuple(layer for network in networks for layer in _list_trainable_layers(network)),
    )


def _export_network_graph(network: DetectorNetwork, inputs: Mapping[str, Tensor]) -> onnx.ModelProto:
    def run_network(arrays: Mapping[str, Tensor]) -> Sequence[Tensor]:
        maps = (QuantizedMap(arrays[name], value_range) for name, value_range in network.input_ranges.items())
        replacements = _remove_prefix(network, arrays)
        return [call_with_weights(network, replacements, lambda: network(QuantizedArithmetic(), *maps).codes)]

    weights = _get_weights(network)
    model = export_function(run_network, {**inputs, **weights}, ["predictions"])
    for value in (*model.graph.input, *model.graph.output):
        if value.name not in weights:  # a camera passes only the rows that its picture covers
            value.type.tensor_type.shape.dim[1].dim_param = f"{value.name}_length"
    return declare_constants(model, weights)


def _export_gradient_graph(network: DetectorNetwork, inputs: Mapping[str, Tensor]) -> onnx.ModelProto:
    """Return the graph of `network.compute_loss(inputs)`, and of each layer's gradient as (outputs, inputs + 1)."""
    layers = _list_trainable_layers(network)
    names = [f"{layer}.{part}" for layer in layers for part in ("weight", "bias")]

    @torch.enable_grad()
    def compute_outputs(arrays: dict[str, Tensor]) -> Sequence[Tensor]:
        trainable = {name: arrays[name].detach().requires_grad_() for name in names}
        replacements = _remove_prefix(network, arrays | trainable)
        loss = call_with_weights(network, replacements, lambda: network.compute_loss(arrays))
        parts = torch.autograd.grad(loss, list(trainable.values()))
        matrices = [
            torch.cat([weight.flatten(1), bias[:, None]], 1)
            for weight, bias in zip(parts[::2], parts[1::2], strict=True)
        ]
        return loss.detach(), *matrices

    arrays = {**inputs, **_get_weights(network)}
    output_names = ["loss", *(f"{layer}.gradient" for layer in layers)]
    return export_function(decompose_gradients(compute_outputs, arrays), arrays, output_names)
