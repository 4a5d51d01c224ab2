"""The whole split detector for one kind of camera, with simulated noise between its two halves."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

import torch
from torch import Tensor, nn

from dpsplit.detector.geometry import MAX_OFFSET, MIN_SCORE, OUTPUT_SHAPE
from dpsplit.detector.replies import CONTEXT_CHANNEL_COUNT
from dpsplit.pretraining.device_layers import CellEncoder, Fusion, LocalHead
from dpsplit.pretraining.edge_layers import RecurrentHead
from dpsplit.pretraining.layers import flatten_positions
from dpsplit.pretraining.projection import NormalizedProjection
from dpsplit.privacy.accounting import COST_PER_RHO
from dpsplit.privacy.certificate import FACE_REGION, Region

FRAME_INTERVAL_MS = 1000 / 15
# The typical magnitude of a released value, and its largest, in units of the sensitivity.
_SIGNAL_DEVIATION, _SIGNAL_RANGE = 0.35, 2.5


@dataclass(frozen=True)
class Architecture:
    """A model of another architecture than the default needs its own graphs."""

    encoder_widths: tuple[int, ...] = (24, 16)
    cell_channel_count: int = 4
    value_count: int = 5
    kernel_size: int = 12
    local_widths: tuple[int, int, int] = (16, 24, 32)
    build_head: Callable[..., RecurrentHead] = RecurrentHead


class Sequences(NamedTuple):
    """Consecutive frames of several cameras. The first two axes of each tensor are (time, camera)."""

    pixels: Tensor
    references: Tensor
    costs: Tensor
    gaps_ms: Tensor
    has_history: Tensor
    noise: Tensor


class Memory(NamedTuple):
    state: Tensor
    context: Tensor


class CameraNetwork(nn.Module):
    max_cost: Tensor

    def __init__(
        self,
        architecture: Architecture,
        *,
        class_count: int,
        is_fixed: bool,
        max_cost: int,
        region: Region = FACE_REGION,
    ) -> None:
        super().__init__()
        self.register_buffer("max_cost", torch.tensor([float(max_cost)]))
        self.encoder = CellEncoder(
            widths=architecture.encoder_widths, channel_count=architecture.cell_channel_count, is_fixed=is_fixed
        )
        self.projection = NormalizedProjection(
            cell_channel_count=architecture.cell_channel_count,
            output_count=architecture.value_count,
            kernel_size=architecture.kernel_size,
            region=region,
        )
        self.local = LocalHead(input_count=architecture.encoder_widths[-1], widths=architecture.local_widths)
        self.fusion = Fusion(width=architecture.local_widths[1], class_count=class_count)
        self.head = architecture.build_head(value_count=architecture.value_count, class_count=class_count)

    def create_memory(self, camera_count: int) -> Memory:
        state = self.max_cost.new_zeros(camera_count, *OUTPUT_SHAPE, self.head.state_width).permute(0, 3, 1, 2)
        return Memory(state, state.new_zeros(camera_count, CONTEXT_CHANNEL_COUNT, OUTPUT_SHAPE[0], 1))

    def prepare_head_inputs(self, values: Tensor, costs: Tensor, gaps_ms: Tensor) -> Tensor:
        """Weight each release by its precision, and append planes for that weight and for the time gap."""
        variances, min_variance = (COST_PER_RHO / 2 / cost + _SIGNAL_DEVIATION**2 for cost in (costs, self.max_cost))
        weights = (min_variance / variances).clamp(max=1).reshape(-1, 1, 1, 1)
        gaps = (gaps_ms / FRAME_INTERVAL_MS).clamp(1, 16).log().reshape(-1, 1, 1, 1)
        planes = torch.cat([1 - weights, gaps], 1).expand(-1, -1, *OUTPUT_SHAPE)
        return torch.cat([values * (weights * min_variance.rsqrt()), planes], 1)

    def forward(
        self, sequences: Sequences, memory: Memory, projection_weight: Tensor, *, group_size: int
    ) -> tuple[Tensor, Tensor, Memory]:
        """Return the edge's predictions for every frame, and the encoder's hidden layer for each group's last frame.

        The frames of a group are encoded with one context, which imitates replies that are 1 to `group_size` frames old.
        """
        state, context = memory
        camera_count = len(state)
        predictions, hidden_layers = [], []
        for pixels, references, costs, gaps_ms, has_history, noise in zip(
            *(part.split(group_size) for part in sequences), strict=True
        ):
            keep_masks = has_history[..., None, None, None].to(state.dtype)
            contexts = (context * ((1 - keep_masks).cumsum(0) == 0)).flatten(0, 1)
            cells, hidden = self.encoder(pixels.flatten(0, 1), references.flatten(0, 1), contexts)
            hidden_layers.append(hidden[-camera_count:])
            values = self.projection(cells, projection_weight).clamp(-_SIGNAL_RANGE, _SIGNAL_RANGE)
            values = values + noise.flatten(0, 1) * (COST_PER_RHO / 2 / costs).sqrt().reshape(-1, 1, 1, 1)
            inputs = self.prepare_head_inputs(values, costs.flatten(), gaps_ms.flatten())
            inputs = inputs.to(state.dtype, memory_format=torch.channels_last)
            for frame_inputs, keep_mask in zip(inputs.split(camera_count), keep_masks, strict=True):
                prediction, state, context = self.head(frame_inputs, state * keep_mask, context * keep_mask)
                predictions.append(prediction)
        return torch.stack(predictions), torch.cat(hidden_layers), Memory(state, context)

    def predict_on_device(self, hidden: Tensor, edge_predictions: Tensor) -> tuple[Tensor, Tensor]:
        """Return the local and the fused predictions, each of shape (frames, positions, channels)."""
        features, reply_maps = self.local(hidden), build_reply_maps(edge_predictions)
        predictions = self.fusion(
            torch.cat([features, features]), torch.cat([torch.zeros_like(reply_maps), reply_maps])
        )
        local_predictions, fused_predictions = flatten_positions(predictions).chunk(2)
        return local_predictions, fused_predictions


def build_reply_maps(edge_predictions: Tensor) -> Tensor:
    """Keep what a reply carries: the offsets and the best class's score, where that score is high enough."""
    offsets, scores = edge_predictions[:, :4].float(), edge_predictions[:, 4:].float().sigmoid()
    best_scores = scores.detach().amax(1, keepdim=True)
    maps = torch.cat([offsets.clamp(-MAX_OFFSET, MAX_OFFSET), scores * (scores >= best_scores)], 1)
    return maps * (best_scores >= MIN_SCORE)
