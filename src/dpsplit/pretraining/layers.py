"""Layers that the device and edge networks share."""

import math

import torch
from torch import Tensor, nn

from dpsplit.detector.geometry import MAX_OFFSET, OUTPUT_SHAPE
from dpsplit.detector.replies import CANDIDATE_COUNT

CANDIDATE_NAMES = ("positions", "offsets", "scores", "class_indexes")
MIN_CLASS_SLOT_COUNT = 8
_INITIAL_LOGIT, _UNUSED_CLASS_LOGIT = -4.0, -30.0


def count_class_slots(class_count: int) -> int:
    """Graphs have at least 8 class outputs, so that the packaged ones serve any model with up to 8 classes."""
    return max(class_count, MIN_CLASS_SLOT_COUNT)


def build_convolution(
    input_count: int, output_count: int, kernel_size: int = 1, *, stride: int = 1, gain: float = math.sqrt(2)
) -> nn.Conv2d:
    layer = nn.Conv2d(input_count, output_count, kernel_size, stride, (kernel_size - 1) // 2)
    nn.init.normal_(layer.weight, std=gain / math.sqrt(layer.weight[0].numel()))
    nn.init.zeros_(layer.get_parameter("bias"))
    return layer


def build_output_layer(input_count: int, class_count: int, extra_count: int = 0) -> nn.Conv2d:
    """Return the layer that predicts 4 offsets, the class logits and `extra_count` further values at each position."""
    slot_count = count_class_slots(class_count)
    layer = build_convolution(input_count, 4 + slot_count + extra_count, gain=0.05)
    bias = layer.get_parameter("bias").data
    bias[4 : 4 + slot_count] = _UNUSED_CLASS_LOGIT
    bias[4 : 4 + class_count] = _INITIAL_LOGIT
    return layer


def build_position_bias(channel_count: int) -> nn.Parameter:
    """Return a learned bias for each output row: an object's size follows its row."""
    return nn.Parameter(torch.linspace(-0.3, 0.3, OUTPUT_SHAPE[0])[:, None] * torch.randn(channel_count, 1, 1))


def flatten_positions(maps: Tensor) -> Tensor:
    """Rearrange (frames, channels, rows, columns) to (frames, positions, channels)."""
    return maps.permute(0, 2, 3, 1).flatten(1, 2)


def select_candidates(predictions: Tensor) -> tuple[Tensor, Tensor, Tensor, Tensor]:
    """Return `CANDIDATE_NAMES` for the best positions of each frame, in descending order of score."""
    logits = predictions[..., 4:]
    best_logits, positions = logits.amax(-1).topk(CANDIDATE_COUNT)
    candidates = predictions.gather(1, positions[..., None].expand(-1, -1, predictions.shape[-1]))
    offsets = candidates[..., :4].clamp(-MAX_OFFSET, MAX_OFFSET)
    return positions, offsets, best_logits.sigmoid(), candidates[..., 4:].argmax(-1)
