"""Exports the graph of the loss and its gradient, so that a device can train without PyTorch."""

from collections.abc import Sequence

import onnx
import torch
import torch.nn.functional as F
from torch import Tensor
from torch.fx.experimental.proxy_tensor import make_fx

from dpsplit.detector.geometry import CELL_COUNT, CELL_VALUE_COUNT, OUTPUT_SHAPE, POSITION_COUNT, TARGET_SIZE
from dpsplit.detector.gradients import WINDOW_FRAME_COUNT
from dpsplit.detector.model import TRAINABLE_PATTERN
from dpsplit.pretraining.layers import flatten_positions
from dpsplit.pretraining.loss import compute_detection_loss
from dpsplit.pretraining.network import FRAME_INTERVAL_MS, CameraNetwork, Sequences
from dpsplit.pretraining.onnx_export import call_with_weights, export_function


def compute_window_loss(network: CameraNetwork, arrays: dict[str, Tensor]) -> tuple[Tensor, Tensor]:
    """Return the loss on consecutive frames of one camera, and the fused predictions."""
    pixels = arrays["pixels"].float()[:, None] - 128
    references = (arrays["reference"].float() - 128).expand_as(pixels)
    ones = torch.ones(len(pixels), 1)
    sequences = Sequences(pixels, references, ones * arrays["cost"], ones * FRAME_INTERVAL_MS, ones, arrays["noise"])
    edge, hidden, _, _ = network(sequences, network.create_memory(1), network.projection.weight, group_size=1)
    edge = edge.flatten(0, 1)
    local, fused = network.predict_on_device(hidden, edge.detach())
    edge_loss, local_loss, fused_loss = (
        compute_detection_loss(predictions, arrays["targets"])
        for predictions in (flatten_positions(edge), local, fused)
    )
    return edge_loss + local_loss + fused_loss, fused


def export_gradient_graph(network: CameraNetwork) -> onnx.ModelProto:
    weights = network.state_dict()
    trainable_names = [name for name in sorted(weights) if TRAINABLE_PATTERN.match(name)]
    inputs = {
        "pixels": torch.zeros(WINDOW_FRAME_COUNT, CELL_COUNT, CELL_VALUE_COUNT, dtype=torch.uint8),
        "reference": torch.zeros(CELL_COUNT, CELL_VALUE_COUNT, dtype=torch.uint8),
        "targets": torch.zeros(WINDOW_FRAME_COUNT, POSITION_COUNT, TARGET_SIZE),
        "noise": torch.zeros(WINDOW_FRAME_COUNT, 1, len(network.projection.weight), *OUTPUT_SHAPE),
        "cost": torch.ones(1),
        **weights,
    }

    def compute_outputs(arrays: dict[str, Tensor]) -> Sequence[Tensor]:
        trainable = {name: arrays[name].detach().requires_grad_() for name in trainable_names}
        replacements = {name: arrays[name] for name in weights} | trainable
        loss, fused = call_with_weights(network, replacements, lambda: compute_window_loss(network, arrays))
        gradients = torch.autograd.grad(loss, list(trainable.values()))
        return torch.cat([part.flatten() for part in gradients]), loss.detach(), fused.detach()

    decompositions = dict(torch.export.default_decompositions())
    decompositions[torch.ops.aten.convolution_backward.default] = _decompose_convolution_backward
    decompositions[torch.ops.aten.empty_permuted.default] = lambda size, _, **options: torch.zeros(size, **options)
    traced = make_fx(compute_outputs, decomposition_table=decompositions)(inputs)
    return export_function(traced, inputs, ["gradient", "loss", "predictions"])


def _decompose_convolution_backward(
    gradient: Tensor,
    inputs: Tensor,
    weight: Tensor,
    bias_sizes: object,
    stride: list[int],
    padding: list[int],
    dilation: list[int],
    is_transposed: bool,
    output_padding: list[int],
    groups: int,
    is_needed: list[bool],
) -> tuple[Tensor | None, Tensor | None, Tensor | None]:
    """Express the gradients as forward convolutions, which ONNX has."""
    if is_transposed or max(dilation) > 1 or (groups > 1 and is_needed[1]):
        raise ValueError("gradients of transposed or dilated convolutions, or of grouped kernels, cannot be exported")
    input_gradient = weight_gradient = None
    if is_needed[0]:
        remainders = [(inputs.shape[axis] + 2 * padding[axis] - weight.shape[axis]) % stride[axis] for axis in (-2, -1)]
        input_gradient = F.conv_transpose2d(gradient, weight, None, stride, padding, remainders, groups)
    if is_needed[1]:
        products = F.conv2d(inputs.transpose(0, 1), gradient.transpose(0, 1), padding=padding, dilation=stride)
        weight_gradient = products.transpose(0, 1)[:, :, : weight.shape[2], : weight.shape[3]]
    return input_gradient, weight_gradient, gradient.sum((0, 2, 3)) if is_needed[2] else None
