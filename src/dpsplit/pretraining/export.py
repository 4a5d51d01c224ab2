"""Exports the inference graphs. They hold no weights, so one set serves every model of an architecture."""

import json
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import onnx
import torch
import torch.nn.functional as F
from torch import Tensor

from dpsplit.detector import graphs
from dpsplit.detector.edge_head import is_head_weight
from dpsplit.detector.geometry import MAX_OFFSET, MIN_SCORE, OUTPUT_SHAPE, POSITION_COUNT
from dpsplit.detector.model import CAMERA_TYPES
from dpsplit.detector.replies import CANDIDATE_COUNT, CONTEXT_SIZE, CONTEXT_START, REPLY_SIZE, SCORE_STEPS, SIGNED_STEPS
from dpsplit.pretraining.device_layers import CELL_VALUE_COUNT
from dpsplit.pretraining.gradient_export import export_gradient_graph
from dpsplit.pretraining.layers import CANDIDATE_NAMES, flatten_positions, select_candidates
from dpsplit.pretraining.model_files import collect_weights
from dpsplit.pretraining.network import Architecture, CameraNetwork
from dpsplit.pretraining.onnx_export import call_with_weights, export_function
from dpsplit.privacy.projection import GRID_SHAPE

Arrays = Mapping[str, Tensor]


def export_graphs(directory: Path, *, class_count: int, architecture: Architecture | None = None) -> None:
    """Write what `load_graphs(directory)` reads."""
    directory.mkdir(parents=True, exist_ok=True)
    networks = {
        camera_type: CameraNetwork(
            architecture or Architecture(), class_count=class_count, is_fixed=camera_type == "fixed", max_cost=1
        )
        for camera_type in CAMERA_TYPES
    }
    for camera_type, network in networks.items():
        models = _export_device_graphs(network) | {
            "head": _export_head(network),
            "gradient": export_gradient_graph(network),
        }
        for name, model in models.items():
            graphs.get_graph_path(directory, camera_type, name).write_bytes(model.SerializeToString())
    index = {
        "format_version": graphs.FORMAT_VERSION,
        "class_slot_count": network.fusion.slot_count,
        "state_size": POSITION_COUNT * network.head.state_width + CONTEXT_SIZE,
        "weights": {name: [value.dtype.name, value.shape] for name, value in collect_weights(networks).items()},
    }
    (directory / graphs.INDEX_FILE_NAME).write_text(json.dumps(index) + "\n")


def _export_with_weights(
    network: CameraNetwork,
    function: Callable[[Arrays], Sequence[Tensor]],
    inputs: Arrays,
    output_names: Sequence[str],
    batched_names: Sequence[str] = (),
) -> onnx.ModelProto:
    weights = network.state_dict()

    def call_function(arrays: Arrays) -> Sequence[Tensor]:
        return call_with_weights(network, {name: arrays[name] for name in weights}, lambda: function(arrays))

    return export_function(call_function, {**inputs, **weights}, output_names, batched_names=batched_names)


def _export_device_graphs(network: CameraNetwork) -> dict[str, onnx.ModelProto]:
    encoder, slot_count = network.encoder, network.fusion.slot_count

    def prepare_constants(arrays: Arrays) -> Sequence[Tensor]:
        """Fold the whitening, the offset of 128 and the reference image into the first layer."""
        weight = encoder.frame_layer.weight @ encoder.frame_whitening
        biases = -128 * weight.sum(1)
        if encoder.is_fixed:
            difference_weight = encoder.difference_layer.weight @ encoder.difference_whitening
            weight, biases = (
                weight + difference_weight,
                biases - F.linear(arrays["reference"].float(), difference_weight),
            )
        return weight.T, biases

    def encode_frame(arrays: Arrays) -> Sequence[Tensor]:
        context = arrays["reply"][CONTEXT_START:].reshape(1, -1, OUTPUT_SHAPE[0], 1) / SIGNED_STEPS
        preactivations = arrays["pixels"].float() @ arrays["pixel_weight"] + arrays["cell_biases"]
        cells, hidden = encoder.encode_cells(preactivations[None], context)
        return cells[0], network.local(hidden)

    def fuse_reply(arrays: Arrays) -> Sequence[Tensor]:
        fields = arrays["reply"][:CONTEXT_START].reshape(-1, CANDIDATE_COUNT).int()
        score_codes, class_indexes, positions = (fields[:3] % 256).split(1)
        scores = score_codes / SCORE_STEPS
        class_scores = (class_indexes == torch.arange(slot_count, dtype=torch.int32)[:, None]) * scores
        is_at_position = (torch.arange(POSITION_COUNT, dtype=torch.int32) == positions.T).float()
        columns = torch.cat([fields[3:] * (MAX_OFFSET / SIGNED_STEPS), class_scores]) * (scores >= MIN_SCORE)
        predictions = network.fusion(arrays["features"], (columns @ is_at_position).reshape(1, -1, *OUTPUT_SHAPE))
        return [values[0] for values in select_candidates(flatten_positions(predictions))]

    pixels, reply = (
        torch.zeros(*GRID_SHAPE, CELL_VALUE_COUNT, dtype=torch.uint8),
        torch.zeros(REPLY_SIZE, dtype=torch.int8),
    )
    constants = dict(zip(("pixel_weight", "cell_biases"), prepare_constants({"reference": pixels}), strict=True))
    encoder_inputs = {"pixels": pixels, "reply": reply, **constants}
    fusion_inputs = {"features": encode_frame(encoder_inputs)[1].contiguous(), "reply": reply}
    return {
        "prepare": _export_with_weights(network, prepare_constants, {"reference": pixels}, list(constants)),
        "encode": _export_with_weights(network, encode_frame, encoder_inputs, ["cells", "features"]),
        "fuse": _export_with_weights(network, fuse_reply, fusion_inputs, CANDIDATE_NAMES),
    }


def _export_head(network: CameraNetwork) -> onnx.ModelProto:
    state_size = POSITION_COUNT * network.head.state_width

    def run_head(arrays: Arrays) -> Sequence[Tensor]:
        values = arrays["values"].unflatten(1, (*OUTPUT_SHAPE, -1)).permute(0, 3, 1, 2)
        state, context = (arrays["states"] / SIGNED_STEPS).split([state_size, CONTEXT_SIZE], 1)
        predictions, state, context = network.head(
            network.prepare_head_inputs(values, arrays["costs"], arrays["gaps_ms"]),
            state.unflatten(1, (-1, *OUTPUT_SHAPE)),
            context.unflatten(1, (-1, OUTPUT_SHAPE[0], 1)),
        )
        positions, offsets, scores, class_indexes = select_candidates(flatten_positions(predictions))
        offset_codes, context_codes = (
            offsets.mT.flatten(1) * (SIGNED_STEPS / MAX_OFFSET),
            context.flatten(1) * SIGNED_STEPS,
        )
        replies = torch.cat(
            [scores * SCORE_STEPS, class_indexes.float(), positions.float(), offset_codes, context_codes], 1
        )
        states = torch.cat([state.flatten(1) * SIGNED_STEPS, context_codes], 1)
        return replies.round().int().to(torch.int8), states.round().to(torch.int8)

    inputs = {
        "values": torch.zeros(2, POSITION_COUNT * len(network.projection.weight)),
        "costs": torch.ones(2),
        "gaps_ms": torch.ones(2),
        "states": torch.zeros(2, state_size + CONTEXT_SIZE, dtype=torch.int8),
    }
    model = _export_with_weights(network, run_head, inputs, ["replies", "next_states"], list(inputs))
    for value in [value for value in model.graph.input if is_head_weight(value.name)]:
        # `EdgeHead` supplies the data of these external initializers.
        model.graph.input.remove(value)
        shape = [axis.dim_value for axis in value.type.tensor_type.shape.dim]
        initializer = model.graph.initializer.add(name=value.name, dims=shape, data_type=onnx.TensorProto.FLOAT)
        initializer.data_location = onnx.TensorProto.EXTERNAL
        initializer.external_data.add(key="location", value=value.name)
    return model
