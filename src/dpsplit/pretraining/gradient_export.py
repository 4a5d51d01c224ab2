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
from dpsplit.detector.replies import CONTEXT_CHANNEL_COUNT, CONTEXT_SIZE, MAX_CONTEXT, SIGNED_STEPS
from dpsplit.pretraining.loss import compute_detection_loss
from dpsplit.pretraining.network import CameraNetwork
from dpsplit.pretraining.onnx_export import call_with_weights, export_function


def compute_window_loss(network: CameraNetwork, arrays: dict[str, Tensor]) -> Tensor:
    """Return the loss of the device's layers on frames of one camera, with the edge's context but no candidates."""
    encoder, frame_count = network.encoder, len(arrays["pixels"])
    weight, biases, color_weight = encoder.fold_first_layer(arrays["reference"])
    products = (arrays["pixels"].float() @ weight + biases).flatten(0, 1)
    context = arrays["context"].reshape(1, -1, CONTEXT_CHANNEL_COUNT) * (MAX_CONTEXT / SIGNED_STEPS)
    _, hidden = encoder.encode_cells(products, context.expand(frame_count, -1, -1), color_weight)
    reply_maps = torch.zeros(frame_count, 4 + network.fusion.slot_count, *OUTPUT_SHAPE)
    return compute_detection_loss(network.compute_device_predictions(hidden, reply_maps), arrays["targets"])


def export_gradient_graph(network: CameraNetwork) -> onnx.ModelProto:
    weights = network.state_dict()
    trainable_names = [name for name in sorted(weights) if TRAINABLE_PATTERN.match(name)]
    inputs = {
        "pixels": torch.zeros(WINDOW_FRAME_COUNT, CELL_COUNT, CELL_VALUE_COUNT, dtype=torch.uint8),
        "reference": torch.zeros(CELL_COUNT, CELL_VALUE_COUNT, dtype=torch.uint8),
        "context": torch.zeros(CONTEXT_SIZE, dtype=torch.int8),
        "targets": torch.zeros(WINDOW_FRAME_COUNT, POSITION_COUNT, TARGET_SIZE),
        **weights,
    }

    def compute_outputs(arrays: dict[str, Tensor]) -> Sequence[Tensor]:
        trainable = {name: arrays[name].detach().requires_grad_() for name in trainable_names}
        replacements = {name: arrays[name] for name in weights} | trainable
        loss = call_with_weights(network, replacements, lambda: compute_window_loss(network, arrays))
        gradients = torch.autograd.grad(loss, list(trainable.values()))
        return torch.cat([part.flatten() for part in gradients]), loss.detach()

    decompositions = dict(torch.export.default_decompositions())
    decompositions[torch.ops.aten.convolution_backward.default] = _decompose_convolution_backward
    decompositions[torch.ops.aten.threshold_backward.default] = _decompose_relu_backward
    decompositions[torch.ops.aten.empty_permuted.default] = lambda size, _, **options: torch.zeros(size, **options)
    traced = make_fx(compute_outputs, decomposition_table=decompositions)(inputs)
    return export_function(traced, inputs, ["gradient", "loss"])


def _decompose_relu_backward(gradient: Tensor, outputs: Tensor, threshold: float) -> Tensor:
    """A product with a mask, since ONNX Runtime's Where is several times slower."""
    return gradient * (outputs > threshold).float()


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
