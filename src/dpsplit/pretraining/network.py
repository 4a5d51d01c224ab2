"""The whole split detector for one kind of camera, with simulated noise between its two halves."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

import torch
from torch import Tensor, nn

from dpsplit.detector.geometry import CELL_COUNT, MAX_OFFSET, MIN_SCORE, OUTPUT_SHAPE
from dpsplit.detector.replies import CONTEXT_CHANNEL_COUNT, MAX_LOGIT, REPLY_SCORE_GAIN
from dpsplit.pretraining.arithmetic import STATE_RANGE, Arithmetic
from dpsplit.pretraining.device_layers import CellEncoder, Fusion, LocalHead
from dpsplit.pretraining.edge_layers import RecurrentHead
from dpsplit.pretraining.layers import flatten_positions
from dpsplit.pretraining.projection import NormalizedProjection
from dpsplit.privacy.accounting import COST_PER_RHO
from dpsplit.privacy.certificate import FACE_REGION, Region

FRAME_INTERVAL_MS = 1000 / 15
# The typical magnitude of a released value, and its largest, in units of the sensitivity.
_SIGNAL_DEVIATION, _SIGNAL_RANGE = 0.35, 2.5
_PLANE_COUNT = 3


@dataclass(frozen=True)
class Architecture:
    """A model of another architecture than the default needs its own graphs."""

    encoder_widths: tuple[int, ...] = (24, 16)
    cell_channel_count: int = 4
    value_count: int = 5
    kernel_size: int = 12
    local_widths: tuple[int, int, int] = (24, 24, 24)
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


class Outputs(NamedTuple):
    """The edge's predictions by (time, camera); the encoder's hidden layer and the context at each group's end."""

    edge: Tensor
    hidden: Tensor
    contexts: Tensor
    memory: Memory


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
        self.head = architecture.build_head(
            input_count=architecture.value_count + _PLANE_COUNT, class_count=class_count
        )

    def create_memory(self, camera_count: int) -> Memory:
        state = self.max_cost.new_zeros(camera_count, *OUTPUT_SHAPE, self.head.state_width).permute(0, 3, 1, 2)
        return Memory(state, state.new_zeros(camera_count, CONTEXT_CHANNEL_COUNT, OUTPUT_SHAPE[0], 1))

    def compute_input_factors(self, costs: Tensor, gaps_ms: Tensor) -> tuple[Tensor, Tensor]:
        """Return each release's factor, which weights it by its precision, and its planes: weight, time gap and row."""
        variances, min_variance = (COST_PER_RHO / 2 / cost + _SIGNAL_DEVIATION**2 for cost in (costs, self.max_cost))
        weights = (min_variance / variances).clamp(max=1).reshape(-1, 1, 1, 1)
        gaps = (gaps_ms / FRAME_INTERVAL_MS).clamp(1, 16).log().reshape(-1, 1, 1, 1) * 0.7
        rows = torch.linspace(-1, 1, OUTPUT_SHAPE[0], device=costs.device)[:, None]
        planes = torch.cat(torch.broadcast_tensors(1 - weights, gaps, rows), 1)
        return weights * (0.6 * min_variance.rsqrt()), planes

    def forward(self, sequences: Sequences, memory: Memory, projection_weight: Tensor, *, group_size: int) -> Outputs:
        """Run the encoder, the simulated mechanism and the head over `sequences`.

        A group's frames are encoded with one context, which imitates replies that are 1 to `group_size` frames old.
        """
        state, context = memory
        camera_count, arithmetic = len(state), Arithmetic()
        factors, planes = self.compute_input_factors(sequences.costs.flatten(), sequences.gaps_ms.flatten())
        noise = sequences.noise.flatten(0, 1) * (COST_PER_RHO / 2 / sequences.costs).sqrt().reshape(-1, 1, 1, 1)
        keep_masks = sequences.has_history[..., None, None, None].to(state.dtype)
        predictions, hidden_layers, contexts = [], [], []
        for start in range(0, len(keep_masks), group_size):
            group, rows = (
                slice(start, start + group_size),
                slice(start * camera_count, (start + group_size) * camera_count),
            )
            group_contexts = context * ((1 - keep_masks[group]).cumsum(0) == 0)
            cells, hidden = self.encoder(
                sequences.pixels[group].flatten(0, 2),
                sequences.references[group].flatten(0, 2),
                group_contexts.flatten(0, 1)[..., 0].mT,
            )
            hidden_layers.append(hidden[-camera_count * CELL_COUNT :])
            values = self.projection(cells, projection_weight).clamp(-_SIGNAL_RANGE, _SIGNAL_RANGE) + noise[rows]
            inputs = torch.cat([values * factors[rows], planes[rows].expand(-1, -1, *OUTPUT_SHAPE)], 1)
            inputs = inputs.clamp(*STATE_RANGE).to(state.dtype, memory_format=torch.channels_last)
            for frame_inputs, keep_mask in zip(inputs.split(camera_count), keep_masks[group], strict=True):
                prediction, state, context = self.head(arithmetic, frame_inputs, state * keep_mask, context * keep_mask)
                predictions.append(prediction)
            contexts.append(context)
        offsets, logits = torch.cat(predictions).float().split([4, self.fusion.slot_count], 1)
        edge = torch.cat([offsets * (MAX_OFFSET / MAX_LOGIT), logits], 1).unflatten(0, (-1, camera_count))
        return Outputs(edge, torch.cat(hidden_layers), torch.cat(contexts)[..., 0].mT, Memory(state, context))

    def compute_device_predictions(self, hidden: Tensor, reply_maps: Tensor) -> Tensor:
        """Return predictions of shape (frames, positions, channels). They are local where `reply_maps` is zero."""
        return flatten_positions(torch.cat(self.fusion(self.local(hidden), reply_maps), 1))


def build_reply_maps(edge_predictions: Tensor) -> Tensor:
    """Keep what a reply carries: the offsets and the best class's score, where that score is high enough."""
    offsets, scores = edge_predictions[:, :4], edge_predictions[:, 4:].sigmoid()
    best_scores = scores.amax(1, keepdim=True)
    return torch.cat([offsets, REPLY_SCORE_GAIN * scores * (scores >= best_scores)], 1) * (best_scores >= MIN_SCORE)
