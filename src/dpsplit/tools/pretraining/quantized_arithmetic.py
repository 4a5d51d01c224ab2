"""Exports the network's operations with uint8 activations and int8 weights, in channels-last layout."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from dpsplit.tools.pretraining.arithmetic import HIDDEN_RANGE, LOGIT_RANGE, Arithmetic, Range
from dpsplit.tools.pretraining.onnx_export import apply_unfolded_operator

# Without VNNI, x86 sums two products of uint8 and int8 in a saturating int16: 2 x 255 x 64 still fits.
_MAX_WEIGHT_CODE = 64


class QuantizedMap(NamedTuple):
    codes: Tensor  # uint8, of shape (frames, rows, columns, channels)
    value_range: Range


def _get_step(value_range: Range) -> float:
    return (value_range.high - value_range.low) / 255


def _build_parameters(value_range: Range) -> tuple[Tensor, Tensor]:
    """Return the scale and the zero point, as ONNX operators take them."""
    step = _get_step(value_range)
    return torch.tensor(step), torch.tensor(round(-value_range.low / step), dtype=torch.uint8)


def _apply_operator(
    name: str,
    maps: Sequence[QuantizedMap],
    output_range: Range,
    shape: Sequence[int],
    *,
    weights: Sequence[Tensor] = (),
    biases: Sequence[Tensor] = (),
    **attributes: Any,
) -> QuantizedMap:
    arguments = [argument for codes, value_range in maps for argument in (codes, *_build_parameters(value_range))]
    arguments += [*weights, *_build_parameters(output_range), *biases]
    codes = torch.onnx.ops.symbolic(
        f"com.microsoft::{name}", arguments, attributes, dtype=torch.uint8, shape=shape, version=1
    )
    return QuantizedMap(codes, output_range)


class QuantizedArithmetic(Arithmetic):
    """Emits ONNX Runtime's quantised operators. The graph quantises its weights, which a session folds at its start."""

    def convolve(self, layer: nn.Conv2d, maps: QuantizedMap, output_range: Range = HIDDEN_RANGE) -> QuantizedMap:
        assert layer.bias is not None
        weight, bias = layer.weight, layer.bias
        scales = weight.abs().flatten(1).amax(1).clamp(min=1e-4) / _MAX_WEIGHT_CODE
        weights = (weight / scales.reshape(-1, 1, 1, 1)).round().to(torch.int8)
        biases = (bias / (scales * _get_step(maps.value_range))).round().int()
        sizes = [-(-size // stride) for size, stride in zip(maps.codes.shape[1:3], layer.stride, strict=True)]
        return _apply_operator(
            "QLinearConv",
            [maps],
            output_range,
            (maps.codes.shape[0], *sizes, len(weight)),
            weights=[weights, scales, torch.tensor(0, dtype=torch.int8)],
            biases=[biases],
            channels_last=1,
            strides=list(layer.stride),
            pads=[*layer.padding, *layer.padding],
            group=layer.groups,
        )

    def compute_logits(self, layer: nn.Conv2d, maps: QuantizedMap) -> QuantizedMap:
        return self.convolve(layer, maps, LOGIT_RANGE)

    def add(self, first: QuantizedMap, second: QuantizedMap, output_range: Range = HIDDEN_RANGE) -> QuantizedMap:
        return _apply_operator("QLinearAdd", [first, second], output_range, first.codes.shape)

    def crop_rows(self, maps: QuantizedMap, reference: QuantizedMap) -> QuantizedMap:
        """The graph reads the row count when it runs, because a camera passes only the rows of its picture."""
        end = apply_unfolded_operator("Shape", [reference.codes], torch.int64, [1], start=1, end=2)
        arguments = [maps.codes, torch.tensor([0]), end, torch.tensor([1])]
        return maps._replace(codes=apply_unfolded_operator("Slice", arguments, torch.uint8, maps.codes.shape))

    def upsample(self, maps: QuantizedMap) -> QuantizedMap:
        frame_count, _, column_count, channel_count = maps.codes.shape
        order = torch.arange(2 * column_count).reshape(-1, 2).T.flatten()  # Gather is faster than Transpose
        blocks = maps.codes.reshape(-1, 2 * column_count, channel_count // 2).index_select(1, order)
        shape = (frame_count, -1, 2 * column_count, channel_count // 4)
        return maps._replace(codes=blocks.reshape(shape))

    def join_positions(self, levels: Sequence[QuantizedMap]) -> QuantizedMap:
        frame_count, *_, channel_count = levels[0].codes.shape
        parts = [maps.codes.reshape(frame_count, -1, channel_count) for maps in levels]
        return levels[0]._replace(codes=torch.cat(parts, 1))
