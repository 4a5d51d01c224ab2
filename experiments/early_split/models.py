"""A thin local detector, shallow encoders, the Gaussian release, and heavy tails. Strides refer to 512 x 384 pixels."""

import math

import torch
import torch.nn.functional as F
from torch import nn

from dpsplit.tools.pretraining.arithmetic import Arithmetic
from dpsplit.tools.pretraining.depthwise import convolve_depthwise

OUTPUT_COUNT, HISTORY_COUNT = 7, 3
# Each is sigma and the frame's clip norm. A norm of 28 never applies, because a frame has 768 cells.
MECHANISMS = [(0, 28), (0.125, 28), (0.25, 28), (0.5, 28), (1, 28), (0.2, 8), (0.2, 4), (0.2, 2), (0.2, 1.04)]


class Layer(nn.Module):
    """A convolution, a batch normalisation that folds into it, and optionally a ReLU."""

    def __init__(self, inputs, outputs, size=1, stride=1, groups=1, has_activation=True, gain=1.0):
        super().__init__()
        self.convolution = nn.Conv2d(inputs, outputs, size, stride, (size - 1) // 2, groups=groups, bias=False)
        self.normalization, self.has_activation = nn.BatchNorm2d(outputs, momentum=0.03), has_activation
        nn.init.constant_(self.normalization.weight, gain)

    def forward(self, maps):
        layer = self.convolution
        if layer.groups > 1 and self.training and not maps.is_cuda:
            maps = convolve_depthwise(maps, layer.weight, None, layer.stride[0])
        else:
            maps = layer(maps)
        maps = self.normalization(maps)
        return F.relu(maps, inplace=True) if self.has_activation else maps


class Residual(nn.Sequential):
    def forward(self, maps):
        return maps + super().forward(maps)


def build_bottleneck(width, hidden, size):
    """A depthwise convolution (none for `size` 1), an expansion and a projection."""
    layers = [Layer(width, width, size, groups=width, has_activation=False)] if size > 1 else []
    return Residual(*layers, Layer(width, hidden), Layer(hidden, width, has_activation=False, gain=0.4))


def build_dense_block(width):
    return Residual(Layer(width, width, 3), Layer(width, width, 3, has_activation=False, gain=0.4))


def upsample(maps):
    return Arithmetic().upsample(maps)


class Outputs(nn.Module):
    """The product's three grids, with 4 box values and 3 classes."""

    def __init__(self, *widths):
        super().__init__()
        self.layers = nn.ModuleList(nn.Conv2d(width, OUTPUT_COUNT, 1) for width in widths)
        for layer in self.layers:
            nn.init.normal_(layer.weight, std=0.01)
            layer.bias.data = torch.tensor([0.0] * 4 + [-5.0] * 3)

    def forward(self, *levels):
        return torch.cat([layer(maps).flatten(2) for layer, maps in zip(self.layers, levels, strict=False)], 2).float()


class ThinDetector(nn.Module):
    """`forward` returns the predictions and the features at stride 16."""

    def __init__(self, fine=24, middle=40, coarse=72, coarse_count=3, history=0):
        super().__init__()
        self.width = middle
        self.stem = nn.Sequential(
            Layer(112, fine), Layer(fine, fine, 3, groups=fine, has_activation=False), Layer(fine, fine)
        )
        self.middle = nn.Sequential(
            Layer(fine, middle, 2, 2), build_bottleneck(middle, 2 * middle, 3), build_bottleneck(middle, 2 * middle, 3)
        )
        self.coarse = nn.Sequential(
            Layer(middle, coarse, 2, 2), *(build_bottleneck(coarse, 2 * coarse, 5) for _ in range(coarse_count))
        )
        self.coarse_upsampling = Layer(coarse, 4 * middle, has_activation=False, gain=0.7)
        self.fusion = build_bottleneck(middle, 2 * middle, 5)
        self.middle_upsampling, self.fine_lateral = (
            Layer(middle, 4 * 16, has_activation=False),
            Layer(fine, 16, has_activation=False),
        )
        self.fine = nn.Sequential(nn.ReLU(), Layer(16, 16, 3, groups=16, has_activation=False), Layer(16, 16))
        self.middle_hidden, self.coarse_hidden = Layer(middle, 32), Layer(coarse, 64)
        self.outputs = Outputs(16, 32, 64)

    def forward(self, inputs, has_head=True):
        fine = self.stem(inputs)
        middle = self.middle(fine)
        coarse = self.coarse(middle)
        middle = self.fusion(middle + upsample(self.coarse_upsampling(coarse)))
        if not has_head:
            return None, middle
        fine = self.fine(self.fine_lateral(fine) + upsample(self.middle_upsampling(middle)))
        return self.outputs(fine, self.middle_hidden(middle), self.coarse_hidden(coarse)), middle


class ShallowEncoder(nn.Sequential):
    """`size` 1 gives a receptive field of 32 pixels, and 3 gives one of 96."""

    width = 64

    def __init__(self, size):
        super().__init__(
            Layer(112, 32),
            build_bottleneck(32, 64, 3),
            Layer(32, 64, 2, 2),
            build_bottleneck(64, 128, size),
            build_bottleneck(64, 128, size),
        )

    def forward(self, inputs, has_head=True):
        return None, super().forward(inputs)


class DenseTail(nn.Module):
    def __init__(self, inputs, middle=64, coarse=96, depth=1):
        super().__init__()
        self.width = middle
        self.middle = nn.Sequential(Layer(inputs, middle, 3), *(build_dense_block(middle) for _ in range(depth)))
        self.coarse = nn.Sequential(Layer(middle, coarse, 3, 2), *(build_dense_block(coarse) for _ in range(depth + 1)))
        self.coarse_upsampling = Layer(coarse, 4 * middle, has_activation=False, gain=0.7)
        self.fusion = nn.Sequential(*(build_dense_block(middle) for _ in range(depth)))
        self.middle_upsampling, self.fine = Layer(middle, 4 * 32), Layer(32, 16, 3)
        self.middle_hidden, self.coarse_hidden = Layer(middle, 64), Layer(coarse, 64)
        self.outputs = Outputs(16, 64, 64)

    def forward(self, maps, modulate_maps):
        middle = self.middle[1:](modulate_maps(self.middle[0](maps)))
        coarse = self.coarse(middle)
        middle = self.fusion(middle + upsample(self.coarse_upsampling(coarse)))
        fine = self.fine(upsample(self.middle_upsampling(middle)))
        return self.outputs(fine, self.middle_hidden(middle), self.coarse_hidden(coarse)), middle


class PackagedTail(nn.Module):
    """An adapter, and the packaged network from its second block at stride 16 on."""

    width = 64

    def __init__(self, inputs):
        super().__init__()
        from dpsplit.detector.model import load_packaged_model
        from dpsplit.tools.pretraining.network import DetectorNetwork

        network = DetectorNetwork()
        network.load_state_dict(
            {name: torch.tensor(value) for name, value in load_packaged_model().compute_network_weights().items()}
        )
        self.adapter = nn.Sequential(
            Layer(inputs, 64, 3), build_dense_block(64), Layer(64, 96, has_activation=False, gain=0.5)
        )
        self.fine_adapter = Layer(96, 4 * 64, has_activation=False, gain=0.3)
        self.pretrained = nn.ModuleDict(
            {name: getattr(network, name) for name in ("coarse_blocks", "coarse", "middle", "fine")}
        )
        self.pretrained["middle_blocks"] = network.middle_blocks[1:]

    def forward(self, maps, modulate_maps):
        arithmetic, parts, stages = (
            Arithmetic(),
            self.pretrained,
            [self.adapter[1:](modulate_maps(self.adapter[0](maps)))],
        )
        for name in ("middle_blocks", "coarse_blocks"):
            maps = stages[-1]
            for block in parts[name]:
                maps = block(arithmetic, maps)
            stages.append(maps)
        maps, coarse = parts["coarse"](arithmetic, stages[2], None)
        features, middle = parts["middle"](arithmetic, stages[1], maps)
        _, fine = parts["fine"](arithmetic, upsample(self.fine_adapter(stages[0])), features)
        return torch.cat([level[:, :OUTPUT_COUNT].flatten(2) for level in (fine, middle, coarse)], 2).float(), features


class Detector(nn.Module):
    """A cell is non-negative, with a norm of at most 1. Its rho is 1 / sigma^2, a frame's (frame_norm / sigma)^2.

    With `sweep`, one model serves all of `MECHANISMS`. Each has its own gains and biases around the release, and
    `mechanism_indexes` selects one for each frame.
    """

    def __init__(
        self,
        encoder="thin",
        tail=None,
        channels=4,
        levels=7,
        sigma=0.0,
        frame_norm=28.0,
        history=HISTORY_COUNT,
        sweep=False,
        **_,
    ):
        super().__init__()
        self.levels, self.history, self.mechanism_indexes = (
            levels,
            history if tail else 0,
            torch.zeros(1, dtype=torch.long),
        )
        self.register_buffer(
            "mechanisms", torch.tensor(MECHANISMS if sweep else [(sigma, frame_norm)]).float(), persistent=False
        )
        self.encoder = {
            "thin": ThinDetector,
            "thin_wide": lambda: ThinDetector(16, 32, 96, 3),
            "thin_fine": lambda: ThinDetector(32, 40, 56, 3),
            "large": lambda: ThinDetector(64, 96, 160, 4),
            "field32": lambda: ShallowEncoder(1),
            "field96": lambda: ShallowEncoder(3),
        }[encoder]()
        self.tail = self.modulations = None
        if tail:
            inputs = channels * (1 + HISTORY_COUNT)
            self.bottleneck = nn.Sequential(
                Layer(self.encoder.width, 32), Layer(32, channels, has_activation=False, gain=0.35)
            )
            nn.init.constant_(self.bottleneck[1].normalization.bias, 0.2)
            self.tail = {
                "dense": lambda: DenseTail(inputs),
                "heavy": lambda: DenseTail(inputs, 96, 160, 2),
                "packaged": lambda: PackagedTail(inputs),
            }[tail]()
        if sweep:
            self.modulations = nn.ParameterList(
                torch.zeros(len(MECHANISMS), 2, width) for width in (32, channels, inputs, 64)
            )
            self.modulations[1].data[:, 1] = -0.25 * (28 / self.mechanisms[:, 1:]).log().clamp(max=2)
            self.modulations[2].data[:, 0] = -0.5 * (1 + (self.mechanisms[:, :1] / 0.3) ** 2).log()
        self.hint = nn.Conv2d((self.tail or self.encoder).width, 64, 1)

    def select_rows(self, table, frame_count):
        return table[self.mechanism_indexes.to(table.device).repeat(frame_count // len(self.mechanism_indexes))]

    def modulate_maps(self, index, maps):
        if self.modulations is None:
            return maps
        log_gains, biases = self.select_rows(self.modulations[index], len(maps))[..., None, None].unbind(1)
        return torch.addcmul(biases.to(maps.dtype), maps, log_gains.exp().to(maps.dtype))

    def encode(self, inputs, has_head=False):
        """Return the local predictions, if any, and the clipped features."""
        predictions, maps = self.encoder(inputs, has_head)
        return predictions, self.compute_cells(self.bottleneck[0](maps))

    def compute_cells(self, hidden):
        cells = F.softplus(self.modulate_maps(1, self.bottleneck[1](self.modulate_maps(0, hidden)).float()), 8)
        cells = cells * cells.square().sum(1, keepdim=True).clamp(min=1).rsqrt()
        frame_norms = self.select_rows(self.mechanisms, len(cells))[:, 1, None, None, None]
        return cells * (cells.square().sum((1, 2, 3), keepdim=True) / frame_norms**2).clamp(min=1).rsqrt()

    def release(self, cells):
        """Add the noise, and quantise to `levels` values. 0 levels means no quantisation."""
        sigma = self.select_rows(self.mechanisms, len(cells))[:, 0, None, None, None]
        cells = cells + sigma * torch.randn(cells.shape, device=cells.device)
        if not self.levels:
            return cells
        low, high = -1.0 * sigma, 0.9 + 0.9 * sigma
        step = (high - low) / (self.levels - 1)
        limited = cells.clamp(low - step / 2, high + step / 2)
        return limited + (low + step * ((cells - low) / step).round().clamp(0, self.levels - 1) - limited).detach()

    def run_tail(self, releases):
        """`releases` lists the current release, and then the earlier ones."""
        releases = releases + [torch.zeros_like(releases[0])] * (1 + HISTORY_COUNT - len(releases))
        maps = self.modulate_maps(2, torch.cat(releases, 1) * 3).contiguous(memory_format=torch.channels_last)
        return self.tail(maps, lambda hidden: self.modulate_maps(3, hidden))


def convert_inputs(codes, dtype=torch.bfloat16):
    """Map uint8 (frames, 48, 64, 128) to (frames, 112, 48, 64)."""
    return codes[..., :112].to(dtype).sub_(96).mul_(1 / 64).permute(0, 3, 1, 2)


def count_mmac(model):
    """Return the millions of multiply-accumulates of the device and of the edge."""
    totals, hooks = [0, 0], []
    for name, layer in model.named_modules():
        if isinstance(layer, nn.Conv2d):

            def add_count(layer, _, output, is_edge=name.startswith("tail")):  # noqa: B008
                totals[is_edge] += output[0].numel() * layer.weight[0].numel() / 1e6

            hooks.append(layer.register_forward_hook(add_count))
    inputs = torch.zeros(1, 112, 48, 64)
    with torch.no_grad():
        model.eval()
        model.run_tail([model.encode(inputs, True)[1]]) if model.tail else model.encoder(inputs)
    [hook.remove() for hook in hooks]
    return [round(total, 1) for total in totals]


def convert_rho(rho, delta=1e-6):
    """Return the exact epsilon of a Gaussian mechanism."""
    from scipy import optimize, special

    mu = math.sqrt(2 * rho)

    def compute_excess(epsilon):
        return (
            special.ndtr(mu / 2 - epsilon / mu) - math.exp(epsilon + special.log_ndtr(-mu / 2 - epsilon / mu)) - delta
        )

    return optimize.brentq(compute_excess, 0, rho + 10 * mu + 10)
