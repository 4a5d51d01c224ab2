"""The recurrent head that runs on the edge. It reads releases only."""

import torch
import torch.nn.functional as F
from torch import Tensor, nn

from dpsplit.detector.replies import CONTEXT_CHANNEL_COUNT
from dpsplit.pretraining.layers import build_convolution, build_output_layer, build_position_bias

CONDITION_COUNT = 2


class RecurrentHead(nn.Module):
    """A gated convolutional recurrence around a two-level feature pyramid, and a row-wise one for the context."""

    def __init__(
        self, *, value_count: int, class_count: int, state_width: int = 32, width: int = 48, output_width: int = 32
    ) -> None:
        super().__init__()
        self.state_width = state_width
        self.input = build_convolution(state_width + value_count + CONDITION_COUNT, width, 3)
        self.position = build_position_bias(width)
        self.downsampling = build_convolution(width, width, 3, stride=2)
        self.coarse = build_convolution(width, width, 3, gain=0.7)
        self.summary = build_convolution(width, width, gain=0.3)
        self.upsampling = build_convolution(width, 4 * width, gain=0.5)
        self.hidden = build_convolution(width, output_width, 3)
        self.update = build_convolution(width + output_width, 2 * state_width, gain=0.7)
        self.update.get_parameter("bias").data[:state_width] = torch.linspace(-3, 1, state_width)
        self.output = build_output_layer(output_width, class_count)
        self.row_input = build_convolution(value_count + CONDITION_COUNT + CONTEXT_CHANNEL_COUNT + output_width, 32)
        self.row_update = build_convolution(32, 2 * CONTEXT_CHANNEL_COUNT, 3, gain=0.5)
        self.row_update.get_parameter("bias").data[:CONTEXT_CHANNEL_COUNT] = -1.5

    def forward(self, inputs: Tensor, state: Tensor, context: Tensor) -> tuple[Tensor, Tensor, Tensor]:
        """Return the predictions, the next state and the next context. State and context lie in [-1, 1]."""
        features = self.input(torch.cat([state, inputs], 1))
        features = (features + self.position.to(features.dtype)).relu()
        hidden = self.compute_hidden(features)
        gates, candidates = self.update(torch.cat([features, hidden], 1)).chunk(2, 1)
        state = torch.lerp(state, candidates.tanh(), gates.sigmoid())
        return self.output(hidden), state, self.update_context(inputs, hidden, context)

    def compute_hidden(self, features: Tensor) -> Tensor:
        coarse = self.downsampling(features).relu()
        coarse = (coarse + self.coarse(coarse) + self.summary(coarse.mean((2, 3), keepdim=True))).relu()
        return self.hidden(features + F.pixel_shuffle(self.upsampling(coarse), 2)).relu()

    def update_context(self, inputs: Tensor, hidden: Tensor, context: Tensor) -> Tensor:
        rows = torch.cat([2 * inputs.mean(3, keepdim=True), hidden.mean(3, keepdim=True), context], 1)
        gates, candidates = self.row_update(self.row_input(rows).relu()).chunk(2, 1)
        return torch.lerp(context, candidates.tanh(), gates.sigmoid())
