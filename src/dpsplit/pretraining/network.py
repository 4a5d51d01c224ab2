"""The device's network in PyTorch."""

import math
from collections.abc import Mapping

import torch
from torch import Tensor, nn

from dpsplit.detector.background import FEATURE_COUNT
from dpsplit.detector.geometry import PREDICTION_SIZE
from dpsplit.pretraining.arithmetic import RESIDUAL_RANGE, Arithmetic, Map, Range
from dpsplit.pretraining.loss import compute_detection_losses

TRAINABLE_LAYERS = (
    "stem",
    "fine_downsampling",
    "middle_downsampling",
    "middle_input",
    "middle",
    "middle_upsampling",
    "hidden",
    "output",
)
FEATURE_RANGE = Range(-1, 2)  # of the codes 0 to 255 of the network's input
_INITIAL_LOGIT = -4.0


def build_convolution(
    input_count: int,
    output_count: int,
    kernel_size: int = 1,
    *,
    stride: int = 1,
    gain: float = math.sqrt(2),
    bias: float | Tensor = 0.0,
) -> nn.Conv2d:
    layer = nn.Conv2d(input_count, output_count, kernel_size, stride, kernel_size // 2)
    nn.init.normal_(layer.weight, std=gain / math.sqrt(layer.weight[0].numel()))
    layer.get_parameter("bias").data[:] = bias
    return layer


def convert_features(codes: Tensor, dtype: torch.dtype) -> Tensor:
    """Map uint8 (frames, rows, columns, channels) to the network's floating-point input."""
    return (codes.to(dtype) * ((FEATURE_RANGE.high - FEATURE_RANGE.low) / 255) + FEATURE_RANGE.low).permute(0, 3, 1, 2)


def _add_upsampled(arithmetic: Arithmetic, layer: nn.Conv2d, coarse: Map, fine: Map) -> Map:
    return arithmetic.add(fine, arithmetic.upsample(arithmetic.convolve(layer, coarse, RESIDUAL_RANGE)))


class DetectorNetwork(nn.Module):
    """A feature pyramid on one clean frame's differences to its background, stacked in blocks of 4 x 4 pixels."""

    def __init__(self) -> None:
        super().__init__()
        self.stem = build_convolution(16 * FEATURE_COUNT, 32, gain=1)
        self.fine_downsampling = build_convolution(32, 32, 3, stride=2)
        self.middle_downsampling = build_convolution(32, 64, 3, stride=2)
        self.middle_input = build_convolution(64, 64, 3)
        self.coarse_downsampling = build_convolution(64, 96, 3, stride=2)
        self.coarse = nn.ModuleList(build_convolution(96, 96, 3) for _ in range(2))
        self.coarse_upsampling = build_convolution(96, 4 * 64, gain=0.5)
        self.middle = build_convolution(64, 64, 3)
        self.middle_upsampling = build_convolution(64, 4 * 32, gain=0.5)
        self.hidden = build_convolution(32, 32, 3)
        biases = torch.tensor([0.0] * 4 + [_INITIAL_LOGIT] * (PREDICTION_SIZE - 4))
        self.output = build_convolution(32, PREDICTION_SIZE, gain=0.1, bias=biases)

    def forward(self, arithmetic: Arithmetic, features: Map) -> Map:
        fine = arithmetic.convolve(self.fine_downsampling, arithmetic.convolve(self.stem, features))
        middle = arithmetic.convolve(self.middle_input, arithmetic.convolve(self.middle_downsampling, fine))
        coarse = arithmetic.convolve(self.coarse_downsampling, middle)
        for layer in self.coarse:
            assert isinstance(layer, nn.Conv2d)
            coarse = arithmetic.convolve(layer, coarse)
        middle = arithmetic.convolve(self.middle, _add_upsampled(arithmetic, self.coarse_upsampling, coarse, middle))
        hidden = arithmetic.convolve(self.hidden, _add_upsampled(arithmetic, self.middle_upsampling, middle, fine))
        return arithmetic.compute_logits(self.output, hidden)

    def compute_loss(self, arrays: Mapping[str, Tensor]) -> Tensor:
        """Return the loss of one example of `detector.gradients`."""
        predictions = self(Arithmetic(), convert_features(arrays["features"], torch.float32)).flatten(2)
        return compute_detection_losses(predictions, arrays["targets"], arrays["negative_weights"][:, None]).sum()
