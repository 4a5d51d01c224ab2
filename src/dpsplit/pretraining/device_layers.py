"""The layers that run on the device: the cell encoder, the local head, and the fusion with the edge's reply."""

import math

import torch
import torch.nn.functional as F
from torch import Tensor, nn

from dpsplit.detector.geometry import OUTPUT_SHAPE
from dpsplit.detector.replies import CONTEXT_CHANNEL_COUNT
from dpsplit.pretraining.layers import build_convolution, build_output_layer, build_position_bias, count_class_slots

CELL_VALUE_COUNT = 48
_CONTEXT_WIDTH = 32


def _build_whitening(mean_deviations: tuple[float, float], detail_deviations: tuple[float, float]) -> Tensor:
    """Return the cosine transform of a cell in opponent colours, divided by typical (luma, chroma) magnitudes."""
    cosines = torch.cos(torch.arange(4)[:, None] * (torch.arange(4) + 0.5) * math.pi / 4)
    colors = torch.tensor([[1.0, 1, 1], [1, 0, -1], [1, -2, 1]])
    basis = F.normalize(torch.kron(torch.kron(cosines, cosines), colors))
    deviations = torch.tensor([mean_deviations, *[detail_deviations] * 15])[:, [0, 1, 1]]
    return basis / deviations.reshape(-1, 1)


class CellEncoder(nn.Module):
    """Encodes each cell from its own pixels, the same cell of the reference image, its row, and the edge's context.

    No operation mixes the pixels of two cells: the feature guarantee depends on that.
    """

    frame_whitening: Tensor
    difference_whitening: Tensor

    def __init__(self, *, widths: tuple[int, ...], channel_count: int, is_fixed: bool) -> None:
        super().__init__()
        self.is_fixed = is_fixed
        self.register_buffer("frame_whitening", _build_whitening((250, 80), (30, 25)), persistent=False)
        self.register_buffer("difference_whitening", _build_whitening((80, 30), (40, 30)), persistent=False)
        self.frame_layer = nn.Linear(CELL_VALUE_COUNT, widths[0], bias=False)
        nn.init.normal_(self.frame_layer.weight, std=0.2)
        if is_fixed:
            self.difference_layer = nn.Linear(CELL_VALUE_COUNT, widths[0], bias=False)
            nn.init.normal_(self.difference_layer.weight, std=0.2)
        self.context_input = build_convolution(2 * CONTEXT_CHANNEL_COUNT, _CONTEXT_WIDTH)
        self.context_position = build_position_bias(_CONTEXT_WIDTH)
        self.context_output = build_convolution(_CONTEXT_WIDTH, widths[0], gain=0.5)
        self.hidden_layers = nn.ModuleList(nn.Linear(*pair) for pair in zip(widths, widths[1:], strict=False))
        for layer in self.hidden_layers.children():
            nn.init.kaiming_normal_(layer.get_parameter("weight"))
        self.output = nn.Linear(widths[-1], channel_count)

    def compute_row_biases(self, context: Tensor) -> Tensor:
        """Map a context of shape (frames, channels, 12, 1) to first-layer biases of shape (frames, 12, 1, width)."""
        context = torch.cat([context, context.mean(2, keepdim=True).expand_as(context)], 1)
        hidden = (self.context_input(context) + self.context_position).relu()
        return self.context_output(hidden).permute(0, 2, 3, 1)

    def encode_cells(self, preactivations: Tensor, context: Tensor) -> tuple[Tensor, Tensor]:
        """Return the cells and the local head's input, from the first layer's products of shape (frames, 48, 64, width)."""
        # Repeating the biases lengthens the innermost loop of the broadcast, which makes it several times faster.
        biases = self.compute_row_biases(context).repeat(1, 1, 1, 16)
        bands = preactivations.reshape(len(preactivations), OUTPUT_SHAPE[0], 16, -1)
        hidden = (bands + biases).relu().reshape(preactivations.shape)
        for layer in self.hidden_layers:
            hidden = layer(hidden).relu()
        return self.output(hidden), hidden

    def forward(self, pixels: Tensor, reference: Tensor, context: Tensor) -> tuple[Tensor, Tensor]:
        """`pixels` and `reference` come from `split_into_cells`, less 128."""
        preactivations = F.linear(pixels, self.frame_layer.weight @ self.frame_whitening)
        if self.is_fixed:
            weight = self.difference_layer.weight @ self.difference_whitening
            preactivations = preactivations + F.linear(pixels - reference, weight)
        return self.encode_cells(preactivations, context)


class LocalHead(nn.Module):
    """A small feature pyramid over the encoder's hidden layer. It reads the clean frame, so its output stays local."""

    def __init__(self, *, input_count: int, widths: tuple[int, int, int]) -> None:
        super().__init__()
        fine_width, width, coarse_width = widths
        self.first_reduction = build_convolution(input_count, fine_width, 2, stride=2)
        self.second_reduction = build_convolution(fine_width, width, 2, stride=2)
        self.position = build_position_bias(width)
        self.middle = build_convolution(width, width, 3, gain=0.7)
        self.downsampling = build_convolution(width, coarse_width, 3, stride=2)
        self.coarse = build_convolution(coarse_width, coarse_width, 3, gain=0.7)
        self.upsampling = build_convolution(coarse_width, 4 * width, gain=0.5)

    def forward(self, hidden: Tensor) -> Tensor:
        fine = self.first_reduction(hidden.permute(0, 3, 1, 2)).relu()
        features = (self.second_reduction(fine) + self.position.to(fine.dtype)).relu()
        features = features + self.middle(features).relu()
        coarse = self.downsampling(features).relu()
        coarse = coarse + self.coarse(coarse).relu()
        return features + F.pixel_shuffle(self.upsampling(coarse), 2)


class Fusion(nn.Module):
    """Predicts boxes from the local features and the edge's candidates. With no candidates it is the local detector."""

    def __init__(self, *, width: int, class_count: int) -> None:
        super().__init__()
        self.slot_count = count_class_slots(class_count)
        self.reply_layer = nn.Conv2d(4 + self.slot_count, width, 1, bias=False)
        self.hidden = build_convolution(width, width, 3, gain=0.7)
        self.output = build_output_layer(width, class_count, extra_count=2)

    def forward(self, features: Tensor, reply_maps: Tensor) -> Tensor:
        """`reply_maps` holds each candidate's offsets, and its score in its class's channel; it is zero elsewhere."""
        edge_offsets, edge_scores = reply_maps.split([4, self.slot_count], 1)
        confidences = edge_scores.sum(1, keepdim=True)
        features = (features + self.reply_layer(torch.cat([edge_offsets * confidences, edge_scores], 1) * 4)).relu()
        features = features + self.hidden(features).relu()
        offsets, logits, box_gates, score_gains = self.output(features).float().split([4, self.slot_count, 1, 1], 1)
        offsets = offsets + (edge_offsets - offsets) * box_gates.sigmoid() * (4 * confidences).clamp(max=1)
        return torch.cat([offsets, logits + edge_scores * (score_gains + 1)], 1)
