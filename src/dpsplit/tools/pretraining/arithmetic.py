"""The operations of the network. Each has a fixed output range, so its int8 form needs no calibration."""

from collections.abc import Sequence
from typing import Any, NamedTuple, TypeAlias

import torch
import torch.nn.functional as F
from torch import nn

from dpsplit.detector.geometry import MAX_LOGIT

# A float tensor of shape (frames, channels, rows, columns) in training, and a quantised one during export.
Map: TypeAlias = Any


class Range(NamedTuple):
    """The values from `low` to `high`. As uint8 they have a step of (high - low) / 255."""

    low: float
    high: float


def build_signed_range(limit: float) -> Range:
    """Return the range whose uint8 code 128 is zero, and whose code 255 is `limit`."""
    return Range(-limit * 128 / 127, limit)


HIDDEN_RANGE = Range(0, 6)
RESIDUAL_RANGE = build_signed_range(6)
LOGIT_RANGE = build_signed_range(MAX_LOGIT)


class Arithmetic:
    """The floating-point form, for training. `QuantizedArithmetic` exports the same operations."""

    def convolve(self, layer: nn.Conv2d, maps: Map, output_range: Range = HIDDEN_RANGE) -> Map:
        """Apply `layer` and clamp. With the default range, the clamp is the activation function."""
        return F.hardtanh(layer(maps), *output_range)

    def compute_logits(self, layer: nn.Conv2d, maps: Map) -> Map:
        """Apply `layer`. Only the quantised form clamps, to `LOGIT_RANGE`: in training a clamp would stop gradients."""
        return layer(maps)

    def add(self, first: Map, second: Map, output_range: Range = HIDDEN_RANGE) -> Map:
        return F.hardtanh(first + second, *output_range)

    def crop_rows(self, maps: Map, reference: Map) -> Map:
        """Return as many of the first rows of `maps` as `reference` has."""
        return maps[:, :, : reference.shape[2]]

    def upsample(self, maps: Map) -> Map:
        """Turn the quarters of the channels into the positions of a block of 2 x 2."""
        blocks = maps.permute(0, 2, 3, 1).unflatten(3, (2, -1)).transpose(2, 3)
        return blocks.reshape(len(maps), 2 * maps.shape[2], 2 * maps.shape[3], -1).permute(0, 3, 1, 2)

    def join_positions(self, levels: Sequence[Map]) -> Map:
        """Return (frames, channels, positions) of maps of one range. The quantised form has its channels last."""
        return torch.cat([maps.flatten(2) for maps in levels], 2)
