"""Exports the device's inference graphs."""

from collections.abc import Mapping, Sequence

import onnx
import torch
from torch import Tensor

from dpsplit.detector.geometry import CELL_COUNT, CELL_VALUE_COUNT, OUTPUT_SHAPE, POSITION_COUNT
from dpsplit.detector.replies import CONTEXT_CHANNEL_COUNT, CONTEXT_SIZE, MAX_CONTEXT, SIGNED_STEPS
from dpsplit.pretraining.network import CameraNetwork
from dpsplit.pretraining.onnx_export import export_with_weights

Arrays = Mapping[str, Tensor]


def export_device_graphs(network: CameraNetwork) -> dict[str, onnx.ModelProto]:
    encoder = network.encoder

    def prepare_constants(arrays: Arrays) -> Sequence[Tensor]:
        return encoder.fold_first_layer(arrays["reference"])

    def encode_frame(arrays: Arrays) -> Sequence[Tensor]:
        context = arrays["context"].reshape(-1, CONTEXT_CHANNEL_COUNT) * (MAX_CONTEXT / SIGNED_STEPS)
        products = torch.addmm(arrays["cell_biases"], arrays["pixels"].float(), arrays["pixel_weight"])
        cells, hidden = encoder.encode_cells(products, context, arrays["color_weight"])
        return cells, network.local(hidden)

    def fuse_reply(arrays: Arrays) -> Sequence[Tensor]:
        predictions = network.fusion(arrays["features"], arrays["reply_map"].reshape(1, -1, *OUTPUT_SHAPE))
        return [maps.reshape(-1, POSITION_COUNT) for maps in predictions]

    pixels = torch.zeros(CELL_COUNT, CELL_VALUE_COUNT, dtype=torch.uint8)
    constant_names = ("pixel_weight", "cell_biases", "color_weight")
    constants = dict(zip(constant_names, prepare_constants({"reference": pixels}), strict=True))
    encoder_inputs = {"pixels": pixels, "context": torch.zeros(CONTEXT_SIZE, dtype=torch.int8), **constants}
    fusion_inputs = {
        "features": encode_frame(encoder_inputs)[1].contiguous(),
        "reply_map": torch.zeros(4 + network.fusion.slot_count, POSITION_COUNT),
    }
    return {
        "prepare": export_with_weights(network, prepare_constants, {"reference": pixels}, constant_names),
        "encode": export_with_weights(network, encode_frame, encoder_inputs, ["cells", "features"]),
        "fuse": export_with_weights(network, fuse_reply, fusion_inputs, ["offsets", "logits"]),
    }
