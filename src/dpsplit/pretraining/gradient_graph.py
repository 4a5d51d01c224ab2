"""Exports a loss and its gradient as one ONNX graph, whose weights are inputs."""

from collections.abc import Mapping, Sequence

import onnx
import torch
import torch.nn.functional as F
from torch import Tensor
from torch.fx.experimental.proxy_tensor import make_fx

from dpsplit.pretraining.network import TRAINABLE_LAYERS, DetectorNetwork
from dpsplit.pretraining.onnx_export import call_with_weights, export_function


def export_gradient_graph(network: DetectorNetwork, inputs: Mapping[str, Tensor]) -> onnx.ModelProto:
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

    decompositions = dict(torch.export.default_decompositions())
    decompositions[torch.ops.aten.convolution_backward.default] = _decompose_convolution_backward
    decompositions[torch.ops.aten.hardtanh_backward.default] = _decompose_clamp_backward
    decompositions[torch.ops.aten.empty_permuted.default] = lambda size, _, **options: torch.zeros(size, **options)
    arrays = {**inputs, **weights}
    output_names = ["loss", *(f"{layer}.gradient" for layer in TRAINABLE_LAYERS)]
    return export_function(make_fx(compute_outputs, decomposition_table=decompositions)(arrays), arrays, output_names)


def _decompose_clamp_backward(gradient: Tensor, inputs: Tensor, low: float, high: float) -> Tensor:
    return gradient * ((inputs > low) & (inputs < high)).float()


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
