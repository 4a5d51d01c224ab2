"""Rejected attempts at a moving camera's feed that finds people. journal/moving-camera-feed.md has their results.

Each `use_` function changes a trained `MovingNetwork` in place, and returns the clip source for its `FeedTrainer`.
"""

import math

import torch
from torch import nn

from dpsplit.detector.moving.geometry import OUTPUT_SHAPE
from dpsplit.privacy.regions import FACE_REGION
from dpsplit.tools.pretraining.moving.projection import NormalizedProjection


class PositionContextEncoder(nn.Module):
    """Each cell also reads 4 values that the edge derives from its state around that cell: 768 more reply bytes."""

    def __init__(self, encoder, head):
        super().__init__()
        self.encoder, self.context_colors, self.state = encoder, encoder.context_colors, None
        self.summary = nn.Sequential(
            nn.Conv2d(head.state_width, 32, 3, padding=1), nn.ReLU(), nn.Conv2d(32, 4, 3, padding=1), nn.Tanh()
        )
        self.biases = nn.Linear(4, encoder.pixel_layer.out_features, bias=False)
        nn.init.zeros_(self.biases.weight)
        head.register_forward_hook(lambda _, __, outputs: setattr(self, "state", outputs[1]))

    def forward(self, pixels, context):
        encoder, frame_count = self.encoder, len(context)
        products = (pixels @ (encoder.pixel_layer.weight @ encoder.whitening).T).unflatten(0, (-1, *OUTPUT_SHAPE, 16))
        rows = encoder.context_output((encoder.context_input(context) + encoder.context_position).relu())
        rows = rows + encoder.context_layer(context) + encoder.pixel_layer.bias
        summaries = self.summary(self.state).permute(0, 2, 3, 1).repeat(frame_count // len(self.state), 1, 1, 1)
        has_history = context.flatten(1).any(1)[:, None, None, None]
        biases = rows[:, :, None] + self.biases(summaries * has_history)
        hidden = (products + biases[:, :, :, None].to(products.dtype)).relu().flatten(0, 3)
        return encoder.output(encoder.hidden_layers[0](hidden).relu())


class NonNegativeProjection(NormalizedProjection):
    """Cells in the non-negative part of the unit ball are at most sqrt(2) apart, and 8 classes can all be that far."""

    def compute_normalized_weight(self):
        return super().compute_normalized_weight() * math.sqrt(2)

    def forward(self, cells, cell_gains, normalized_weight):
        return super().forward(cells.relu(), cell_gains, normalized_weight)


def use_position_context(network, source):
    network.encoder = PositionContextEncoder(network.encoder, network.head)
    network.register_forward_pre_hook(lambda _, arguments: setattr(network.encoder, "state", arguments[1].state))
    return source


@torch.no_grad()
def use_non_negative_cells(network, source):
    output, weight = network.encoder.output, network.projection.weight
    output.weight, output.bias = (nn.Parameter(torch.cat([part, -part])) for part in (output.weight, output.bias))
    network.projection = NonNegativeProjection(cell_channel_count=8, output_count=5, kernel_size=12, region=FACE_REGION)
    network.projection.weight.copy_(torch.cat([weight, -weight], 1))
    return source


def use_people_only(network, source):
    """Drop the vehicles' labels, so that the whole sensitivity serves pedestrians and cyclists."""

    def sample_clip(generator, frame_count):
        clip = source(generator, frame_count)
        return clip._replace(
            frames=[frame._replace(labels=frame.labels[frame.labels[:, 0] < 2]) for frame in clip.frames]
        )

    return sample_clip


def use_lagged_labels(network, source):
    """Predict the boxes of 4 frames earlier."""

    def sample_clip(generator, frame_count):
        clip = source(generator, frame_count)
        frames = [
            clip.frames[max(index - 4, 0)]._replace(pixels=frame.pixels) for index, frame in enumerate(clip.frames)
        ]
        return clip._replace(frames=frames)

    return sample_clip
