"""The device's networks in PyTorch. journal/detector-network.md and small-network.md explain their sizes."""

import copy
import math
from collections.abc import Mapping
from typing import ClassVar, NamedTuple, Self

import torch
from torch import Tensor, nn

from dpsplit.detector.background import FEATURE_COUNT
from dpsplit.detector.geometry import BOX_VALUE_COUNT
from dpsplit.detector.spec import NetworkName
from dpsplit.tools.pretraining.arithmetic import RESIDUAL_RANGE, Arithmetic, Map, Range, build_signed_range
from dpsplit.tools.pretraining.depthwise import convolve_depthwise
from dpsplit.tools.pretraining.loss import compute_detection_losses

_PYRAMID_LAYERS = (
    *(f"{level}.{name}" for level in ("fine", "middle", "coarse") for name in ("fusion", "output")),
    "fine.lateral",
    "middle.lateral",
)
_IMAGE_RANGE = build_signed_range(2)
_MOTION_RANGE = Range(-1, 2)
_INITIAL_LOGIT = -4.5
_UNUSED_LOGIT = -20.0
# ONNX Runtime's fastest convolution kernel needs a multiple of this many output channels.
_CHANNEL_BLOCK_SIZE = 16


class BlockShape(NamedTuple):
    """An inverted bottleneck of MobileNetV4. A kernel size of 0 omits that depthwise convolution."""

    first_kernel_size: int
    hidden_width: int
    second_kernel_size: int
    output_width: int
    stride: int = 1


class LevelShape(NamedTuple):
    """A grid of the feature pyramid. A `hidden_width` of 0 omits the layer before the predictions.

    With `may_have_odd_rows`, the upsampled coarser map can have one more row than this grid, which is dropped.
    """

    width: int
    fusion_kernel_size: int = 3
    hidden_width: int = 0
    may_have_odd_rows: bool = False


class Stages(NamedTuple):
    """The features at the strides of the three grids. `context`, if any, has twice the stride of `coarse`."""

    fine: Map
    middle: Map
    coarse: Map
    context: Map | None = None


def count_class_slots(class_count: int) -> int:
    """Return the number of class outputs: 12 for up to 12 classes, so that the packaged graphs serve those models."""
    return class_count + -(BOX_VALUE_COUNT + class_count) % _CHANNEL_BLOCK_SIZE


def convert_codes(codes: Tensor, value_range: Range, dtype: torch.dtype) -> Tensor:
    """Map the codes 0 to 255 of an input to the values that the int8 graph reads."""
    low, high = value_range
    return codes.to(dtype) * ((high - low) / 255) + low


class Convolution(nn.Conv2d):
    """A convolution whose batch normalisation exists only in a training that starts without a model."""

    def __init__(self, input_count: int, output_count: int, size: int = 1, *, stride: int = 1, groups: int = 1) -> None:
        super().__init__(input_count, output_count, size, stride, (size - 1) // 2, groups=groups)
        self.normalization: nn.BatchNorm2d | None = None

    def fold_weights(self) -> tuple[Tensor, Tensor]:
        """Return the weight and the bias that include the normalisation, with its running statistics."""
        if (norm := self.normalization) is None:
            assert self.bias is not None
            return self.weight, self.bias
        gains = norm.weight * (norm.get_buffer("running_var") + norm.eps).rsqrt()
        return self.weight * gains[:, None, None, None], norm.bias - gains * norm.get_buffer("running_mean")

    def forward(self, maps: Tensor) -> Tensor:
        if self.normalization is not None and self.normalization.training:
            return self.normalization(self._convolve(maps, self.weight, None))
        return self._convolve(maps, *self.fold_weights())

    def _convolve(self, maps: Tensor, weight: Tensor, bias: Tensor | None) -> Tensor:
        if self.groups > 1 and self.training and maps.is_cpu:
            return convolve_depthwise(maps, weight, bias, self.stride[0])
        return self._conv_forward(maps, weight, bias)


class _Block(nn.Module):
    def __init__(self, input_width: int, shape: BlockShape) -> None:
        super().__init__()
        first_size, width, second_size, output_width, stride = shape
        self.first = Convolution(input_width, input_width, first_size, groups=input_width) if first_size else None
        self.expansion = Convolution(input_width, width)
        self.second = Convolution(width, width, second_size, stride=stride, groups=width) if second_size else None
        self.projection = Convolution(width, output_width)
        self._is_residual = stride == 1

    def forward(self, arithmetic: Arithmetic, inputs: Map) -> Map:
        maps = arithmetic.convolve(self.first, inputs, RESIDUAL_RANGE) if self.first else inputs
        maps = arithmetic.convolve(self.expansion, maps)
        maps = arithmetic.convolve(self.second, maps) if self.second else maps
        maps = arithmetic.convolve(self.projection, maps, RESIDUAL_RANGE)
        return arithmetic.add(inputs, maps, RESIDUAL_RANGE) if self._is_residual else maps


class _Level(nn.Module):
    """One grid of the feature pyramid, with its predictions."""

    def __init__(self, input_width: int, shape: LevelShape, coarser_width: int, class_slot_count: int) -> None:
        super().__init__()
        self._may_have_odd_rows = shape.may_have_odd_rows
        self.lateral = Convolution(input_width, shape.width)
        self.upsampling = Convolution(coarser_width, 4 * shape.width) if coarser_width else None
        self.fusion = Convolution(shape.width, shape.width, shape.fusion_kernel_size)
        self.hidden = Convolution(shape.width, shape.hidden_width) if shape.hidden_width else None
        self.output = nn.Conv2d(shape.hidden_width or shape.width, BOX_VALUE_COUNT + class_slot_count, 1)
        nn.init.normal_(self.output.weight, std=0.1 / math.sqrt(self.output.in_channels))
        self.output.bias = nn.Parameter(torch.tensor([0.0] * BOX_VALUE_COUNT + [_INITIAL_LOGIT] * class_slot_count))

    def forward(self, arithmetic: Arithmetic, inputs: Map, coarser: Map | None) -> tuple[Map, Map]:
        """Return the features for the next finer level, and the predictions."""
        if self.upsampling is None:
            maps = arithmetic.convolve(self.lateral, inputs)
        else:
            upsampled = arithmetic.upsample(arithmetic.convolve(self.upsampling, coarser, RESIDUAL_RANGE))
            if self._may_have_odd_rows:
                upsampled = arithmetic.crop_rows(upsampled, inputs)
            maps = arithmetic.add(arithmetic.convolve(self.lateral, inputs, RESIDUAL_RANGE), upsampled)
        maps = arithmetic.convolve(self.fusion, maps)
        hidden = arithmetic.convolve(self.hidden, maps) if self.hidden else maps
        return maps, arithmetic.compute_logits(self.output, hidden)


def _build_stage(input_width: int, *shapes: BlockShape) -> nn.ModuleList:
    widths = [input_width, *(shape.output_width for shape in shapes)]
    return nn.ModuleList(map(_Block, widths, shapes))


def _apply_blocks(arithmetic: Arithmetic, blocks: nn.ModuleList, maps: Map) -> Map:
    for block in blocks:
        maps = block(arithmetic, maps)
    return maps


class DetectorNetwork(nn.Module):
    """Three stages and a feature pyramid. The image and the motion planes are stacked in blocks of 4 x 4 pixels."""

    name: ClassVar[NetworkName]
    input_ranges: ClassVar[Mapping[str, Range]]
    trainable_layers: ClassVar[tuple[str, ...]]  # those that rounds train
    fine: _Level
    middle: _Level
    coarse: _Level

    def __init__(self, class_slot_count: int) -> None:
        super().__init__()
        self.class_slot_count = class_slot_count

    def compute_stages(self, arithmetic: Arithmetic, image: Map, motion: Map) -> Stages:
        raise NotImplementedError

    def forward(self, arithmetic: Arithmetic, image: Map, motion: Map) -> Map:
        """Return (frames, 4 + class slots, positions), with the positions of `detector.geometry`."""
        stages = self.compute_stages(arithmetic, image, motion)
        maps, coarse_predictions = self.coarse(arithmetic, stages.coarse, stages.context)
        maps, middle_predictions = self.middle(arithmetic, stages.middle, maps)
        _, fine_predictions = self.fine(arithmetic, stages.fine, maps)
        return arithmetic.join_positions([fine_predictions, middle_predictions, coarse_predictions])

    def compute_loss(self, arrays: Mapping[str, Tensor]) -> Tensor:
        """Return the loss of one example of `detector.gradients`."""
        inputs = (
            convert_codes(arrays[name], value_range, torch.float32).permute(0, 3, 1, 2)
            for name, value_range in self.input_ranges.items()
        )
        predictions = self(Arithmetic(), *inputs)
        return compute_detection_losses(predictions, arrays["targets"], arrays["negative_weights"][:, None]).sum()

    @torch.no_grad()
    def disable_unused_classes(self, class_count: int) -> None:
        """Make the class slots from `class_count` on add nothing to the loss or to its gradient."""
        for level in (self.fine, self.middle, self.coarse):
            level.output.weight[BOX_VALUE_COUNT + class_count :] = 0
            level.output.get_parameter("bias")[BOX_VALUE_COUNT + class_count :] = _UNUSED_LOGIT

    def list_convolutions(self) -> list[Convolution]:
        return [module for module in self.modules() if isinstance(module, Convolution)]

    def add_normalization(self) -> None:
        for layer in self.list_convolutions():
            layer.normalization = nn.BatchNorm2d(layer.out_channels, momentum=0.02)
            layer.get_parameter("bias").requires_grad_(False)

    def fold_normalization(self) -> Self:
        """Return a copy without batch normalisation, which computes what this network does in evaluation mode."""
        network = copy.deepcopy(self)
        for layer in network.list_convolutions():
            layer.weight, layer.bias = (nn.Parameter(value.detach()) for value in layer.fold_weights())
            layer.normalization = None
        return network


class LargeNetwork(DetectorNetwork):
    """A shortened MobileNetV4 of 524 MMAC.

    The image has 512 x 384 pixels. The motion planes have half that size, and join at the stride of the finest grid.
    """

    name = "large"
    input_ranges: ClassVar = {"image": _IMAGE_RANGE, "motion": _MOTION_RANGE}
    trainable_layers = (*_PYRAMID_LAYERS, "motion_input")

    def __init__(self, class_slot_count: int = count_class_slots(1)) -> None:
        super().__init__(class_slot_count)
        self.stem_input = Convolution(16 * 3, 32)
        self.stem_output = Convolution(32, 32)
        self.downsampling = Convolution(32, 96, 3, stride=2)
        self.appearance = Convolution(96, 64)
        self.motion_input = Convolution(16 * FEATURE_COUNT, 48)
        self.motion_output = Convolution(48, 64)
        self.middle_blocks = _build_stage(
            64, BlockShape(5, 192, 5, 96, 2), *[BlockShape(0, 192, 3, 96)] * 2, BlockShape(3, 384, 0, 96)
        )
        self.coarse_blocks = _build_stage(96, BlockShape(3, 576, 3, 128, 2), BlockShape(5, 512, 5, 128))
        self.coarse = _Level(128, LevelShape(96, hidden_width=64), 0, class_slot_count)
        self.middle = _Level(96, LevelShape(64, hidden_width=64), 96, class_slot_count)
        self.fine = _Level(64, LevelShape(32, hidden_width=64), 64, class_slot_count)

    def compute_stem(self, arithmetic: Arithmetic, image: Map) -> Map:
        return arithmetic.convolve(self.stem_output, arithmetic.convolve(self.stem_input, image))

    def compute_stages(self, arithmetic: Arithmetic, image: Map, motion: Map) -> Stages:
        maps = arithmetic.convolve(self.downsampling, self.compute_stem(arithmetic, image))
        motion = arithmetic.convolve(self.motion_output, arithmetic.convolve(self.motion_input, motion), RESIDUAL_RANGE)
        fine = arithmetic.add(arithmetic.convolve(self.appearance, maps), motion, RESIDUAL_RANGE)
        middle = _apply_blocks(arithmetic, self.middle_blocks, fine)
        return Stages(fine, middle, _apply_blocks(arithmetic, self.coarse_blocks, middle))


class SmallNetwork(DetectorNetwork):
    """The large network with fewer channels, on an image of 256 x 192 pixels: 89 MMAC, for weak boards.

    Each stage therefore has twice the stride of its counterpart. The last one only gives context to the coarse grid,
    and the fine grid has no image features of its own.
    """

    name = "small"
    input_ranges: ClassVar = {"image": _IMAGE_RANGE, "motion": _MOTION_RANGE}
    trainable_layers = (*_PYRAMID_LAYERS, "motion_input", "appearance", "stem")

    def __init__(self, class_slot_count: int = count_class_slots(1)) -> None:
        super().__init__(class_slot_count)
        self.stem = Convolution(16 * 3, 32)
        self.downsampling = Convolution(32, 64, 3, stride=2)
        self.appearance = Convolution(64, 64)
        self.motion_input = Convolution(16 * FEATURE_COUNT, 16)
        self.motion_output = Convolution(16, 64, 2, stride=2)
        self.coarse_blocks = _build_stage(
            64, BlockShape(5, 128, 5, 96, 2), *[BlockShape(0, 128, 3, 96)] * 2, BlockShape(3, 192, 0, 96)
        )
        self.context_blocks = _build_stage(96, BlockShape(3, 256, 3, 128, 2), BlockShape(5, 320, 5, 128))
        self.context_lateral = Convolution(128, 64)
        self.context_fusion = Convolution(64, 64, 3)
        self.coarse = _Level(96, LevelShape(48, may_have_odd_rows=True), 64, class_slot_count)
        self.middle = _Level(64, LevelShape(32), 48, class_slot_count)
        self.fine = _Level(16, LevelShape(16, fusion_kernel_size=1), 32, class_slot_count)

    def compute_stages(self, arithmetic: Arithmetic, image: Map, motion: Map) -> Stages:
        maps = arithmetic.convolve(self.downsampling, arithmetic.convolve(self.stem, image))
        fine = arithmetic.convolve(self.motion_input, motion)
        motion = arithmetic.convolve(self.motion_output, fine, RESIDUAL_RANGE)
        middle = arithmetic.add(arithmetic.convolve(self.appearance, maps), motion, RESIDUAL_RANGE)
        coarse = _apply_blocks(arithmetic, self.coarse_blocks, middle)
        context = arithmetic.convolve(self.context_lateral, _apply_blocks(arithmetic, self.context_blocks, coarse))
        context = arithmetic.convolve(self.context_fusion, context)
        return Stages(fine, middle, coarse, context)


NETWORK_TYPES: Mapping[NetworkName, type[DetectorNetwork]] = {"large": LargeNetwork, "small": SmallNetwork}
