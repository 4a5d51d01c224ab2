"""A depthwise convolution with fast gradients on a CPU.

oneDNN has no vectorised kernel for the gradients of strided or 5 x 5 depthwise convolutions. Written as forward
convolutions, they are 5 to 20 times faster (journal/moving-camera-network.md).
"""

from typing import Any

import torch
import torch.nn.functional as F
from torch import Tensor
from torch.nn.grad import conv2d_weight


def convolve_depthwise(inputs: Tensor, weight: Tensor, bias: Tensor | None, stride: int) -> Tensor:
    """The height and the width of `inputs` must be multiples of `stride`."""
    return _DepthwiseFunction.apply(
        inputs, weight.to(inputs.dtype), None if bias is None else bias.to(inputs.dtype), stride
    )


class _DepthwiseFunction(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, inputs: Tensor, weight: Tensor, bias: Tensor | None, stride: int) -> Tensor:
        context.save_for_backward(inputs, weight)
        context.stride = stride
        return F.conv2d(inputs, weight, bias, stride, weight.shape[2] // 2, groups=len(weight))

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor, Tensor, Tensor | None, None]:
        (inputs, weight), stride = context.saved_tensors, context.stride
        channel_count, size = len(weight), weight.shape[2]
        dilated_gradient = gradient
        if stride > 1:
            dilated_gradient = torch.zeros_like(inputs)
            dilated_gradient[:, :, ::stride, ::stride] = gradient
        input_gradient = F.conv2d(dilated_gradient, weight.flip(2, 3), padding=size // 2, groups=channel_count)
        bias_gradient = gradient.sum((0, 2, 3)) if context.needs_input_grad[2] else None
        if size == 3:
            weight_gradient = conv2d_weight(inputs, weight.shape, gradient, stride, 1, groups=channel_count)
            return input_gradient, weight_gradient, bias_gradient, None
        # Each channel of each image is one group, whose kernel is its own output gradient.
        planes, kernels = inputs.permute(2, 3, 0, 1).flatten(2)[None].permute(0, 3, 1, 2), gradient.flatten(0, 1)
        products = F.conv2d(planes, kernels[:, None], padding=size // 2, dilation=stride, groups=len(kernels))
        return input_gradient, products[0, :, :size, :size].reshape(-1, *weight.shape).sum(0), bias_gradient, None
