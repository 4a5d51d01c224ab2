"""The layers that run on the device: the cell encoder, the local head, and the fusion with the edge's reply."""

import itertools
import math

import torch
import torch.nn.functional as F
from torch import Tensor, nn

from dpsplit.detector.geometry import CELL_VALUE_COUNT, OUTPUT_SHAPE
from dpsplit.detector.replies import CONTEXT_CHANNEL_COUNT
from dpsplit.pretraining.layers import (
    build_convolution,
    build_linear,
    build_output_layer,
    build_position_bias,
    count_class_slots,
)

_CONTEXT_WIDTH = 32
_OPPONENT_COLORS = ((1.0, 1, 1), (1, 0, -1), (1, -2, 1))


def _build_whitening(mean_deviations: tuple[float, float], detail_deviations: tuple[float, float]) -> Tensor:
    """Return the cosine transform of a cell in opponent colours, divided by typical (luma, chroma) magnitudes."""
    cosines = torch.cos(torch.arange(4)[:, None] * (torch.arange(4) + 0.5) * math.pi / 4)
    colors = torch.tensor(_OPPONENT_COLORS)
    basis = F.normalize(torch.kron(torch.kron(cosines, cosines), colors))
    deviations = torch.tensor([mean_deviations, *[detail_deviations] * 15])[:, [0, 1, 1]]
    return basis / deviations.reshape(-1, 1)


class CellEncoder(nn.Module):
    """Encodes each cell from its own pixels, the same cell of the reference image, and the edge's context for its row.

    No operation mixes the pixels of two cells: the feature guarantee depends on that. The first three channels of the
    context estimate the row's usual colour minus the reference. For a moving camera, whose reference is plain gray,
    that estimate is the only image of the background.
    """

    frame_whitening: Tensor
    difference_whitening: Tensor
    context_colors: Tensor

    def __init__(self, *, widths: tuple[int, ...], channel_count: int, is_fixed: bool) -> None:
        super().__init__()
        self.is_fixed = is_fixed
        mean_deviations = (80, 30) if is_fixed else (160, 60)
        colors = torch.tensor(_OPPONENT_COLORS) * torch.tensor([[70], [20], [10]]) / (4 if is_fixed else 1)
        self.register_buffer("frame_whitening", _build_whitening((250, 80), (30, 25)), persistent=False)
        self.register_buffer("difference_whitening", _build_whitening(mean_deviations, (40, 30)), persistent=False)
        self.register_buffer("context_colors", F.pad(colors, (0, 0, 0, CONTEXT_CHANNEL_COUNT - 3)), persistent=False)
        self.frame_layer = build_linear(CELL_VALUE_COUNT, widths[0], gain=1)
        self.difference_layer = nn.Linear(CELL_VALUE_COUNT, widths[0], bias=False)
        nn.init.normal_(self.difference_layer.weight, std=0.2)
        self.context_input = nn.Linear(CONTEXT_CHANNEL_COUNT, _CONTEXT_WIDTH, bias=False)
        self.context_position = build_position_bias(_CONTEXT_WIDTH)
        self.context_output = build_linear(_CONTEXT_WIDTH, widths[0], gain=0.5)
        self.hidden_layers = nn.ModuleList(itertools.starmap(build_linear, itertools.pairwise(widths)))
        self.output = build_linear(widths[-1], channel_count, gain=0.6)

    def compute_first_weights(self) -> tuple[Tensor, Tensor, Tensor]:
        """Return the first layer's matrices for the pixels, their difference from the reference, and the context."""
        difference_weight = self.difference_layer.weight @ self.difference_whitening
        color_weight = -self.context_colors @ difference_weight.unflatten(1, (-1, 3)).sum(1).T
        return (self.frame_layer.weight @ self.frame_whitening).T, difference_weight.T, color_weight

    def fold_first_layer(self, reference: Tensor) -> tuple[Tensor, Tensor, Tensor]:
        """Return the matrix for uint8 pixels, the biases with `reference` folded in, and the context's matrix."""
        frame_weight, difference_weight, color_weight = self.compute_first_weights()
        weight = frame_weight + difference_weight
        biases = -128 * weight.sum(0)
        if self.is_fixed:
            biases = biases - (reference.float() - 128) @ difference_weight
        return weight, biases, color_weight

    def encode_cells(self, products: Tensor, context: Tensor, color_weight: Tensor) -> tuple[Tensor, Tensor]:
        """Return the cells and the local head's input, with one row for each cell of each frame, as `products` has.

        `context` has shape (frames, 12, channels).
        """
        row_biases = self.context_output((self.context_input(context) + self.context_position).relu())
        # Repeating the biases lengthens the innermost loop of the broadcast, which makes it several times faster.
        row_biases = (
            (row_biases + context @ color_weight + self.frame_layer.bias)
            .reshape(-1, 1, products.shape[1])
            .repeat(1, 1, 16)
        )
        hidden = (
            (products.reshape(len(row_biases), 16, -1) + row_biases.to(products.dtype)).relu().reshape(products.shape)
        )
        for layer in self.hidden_layers:
            hidden = layer(hidden).relu()
        return self.output(hidden), hidden

    def forward(self, pixels: Tensor, reference: Tensor, context: Tensor) -> tuple[Tensor, Tensor]:
        """`pixels` and `reference` are rows of `split_into_cells`, less 128."""
        frame_weight, difference_weight, color_weight = self.compute_first_weights()
        if self.is_fixed:
            products = torch.addmm(pixels @ frame_weight, pixels - reference, difference_weight)
        else:
            products = pixels @ (frame_weight + difference_weight)
        return self.encode_cells(products, context, color_weight)


class LocalHead(nn.Module):
    """A small feature pyramid over the encoder's hidden layer. It reads the clean frame, so its output stays local."""

    def __init__(self, *, input_count: int, widths: tuple[int, int, int]) -> None:
        super().__init__()
        fine_width, width, coarse_width = widths
        self.first_reduction = build_linear(4 * input_count, fine_width)
        self.second_reduction = build_linear(4 * fine_width, width)
        self.position = build_position_bias(width)
        self.middle = build_convolution(width, width, 3, gain=0.7)
        self.downsampling = build_convolution(width, coarse_width, 3, stride=2)
        self.coarse = build_convolution(coarse_width, coarse_width, 3, gain=0.7)
        self.upsampling = build_convolution(coarse_width, 4 * width, gain=0.5)

    def forward(self, hidden: Tensor) -> Tensor:
        # In the order of `split_into_cells`, a 2 x 2 convolution of stride 2 is a product with four consecutive rows.
        for layer in (self.first_reduction, self.second_reduction):
            hidden = layer(hidden.reshape(-1, layer.in_features)).relu()
        features = hidden.reshape(-1, *OUTPUT_SHAPE, hidden.shape[1]) + self.position[:, None].to(hidden.dtype)
        features = features.permute(0, 3, 1, 2)
        features = features + self.middle(features).relu()
        coarse = self.downsampling(features).relu()
        coarse = coarse + self.coarse(coarse).relu()
        return features + F.pixel_shuffle(self.upsampling(coarse), 2)


class Fusion(nn.Module):
    """Predicts boxes from the local features and the edge's candidates. With no candidates it is the local detector."""

    def __init__(self, *, width: int, class_count: int) -> None:
        super().__init__()
        self.slot_count = count_class_slots(class_count)
        self.reply_layer = build_convolution(4 + self.slot_count, width, gain=1)
        self.hidden = build_convolution(width, width, 3, gain=0.7)
        self.output = build_output_layer(width, class_count, extra_count=1)

    def forward(self, features: Tensor, reply_maps: Tensor) -> tuple[Tensor, Tensor]:
        """Return the offsets and the class logits. `reply_maps` is as `build_reply_map` returns it."""
        features = (features + self.reply_layer(reply_maps)).relu()
        features = features + self.hidden(features).relu()
        offsets, logits, gate_logits = self.output(features).float().split([4, self.slot_count, 1], 1)
        return offsets + (reply_maps[:, :4] - offsets) * gate_logits.sigmoid(), logits
