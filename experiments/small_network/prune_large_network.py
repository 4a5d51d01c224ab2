"""Writes the small network's starting weights: the large network's most useful channels, refitted layer by layer.

The large network reads the small one's image here. Each dense layer is the least-squares fit of its counterpart's
output to the input that it really gets, so that it also corrects the errors of the layers before it.
"""

import argparse
import math
from pathlib import Path

import safetensors.torch
import torch
import torch.nn.functional as F
from render_examples import ExampleBuffer

from dpsplit.detector.geometry import BOX_VALUE_COUNT, LOG_SIZE_GAIN
from dpsplit.detector.model import load_model
from dpsplit.tools.pretraining.arithmetic import HIDDEN_RANGE, Arithmetic
from dpsplit.tools.pretraining.export import load_network
from dpsplit.tools.pretraining.network import SmallNetwork, convert_codes

EXAMPLE_COUNT = 256
MAX_ROW_COUNT = 60_000  # of a regression
RIDGE = 1e-3  # relative to the mean variance of a layer's inputs
# The large network's module for each of the small one's, where the names differ.
COUNTERPARTS = {
    "stem": "stem_input",
    "coarse_blocks": "middle_blocks",
    "context_blocks": "coarse_blocks",
    "context_lateral": "coarse.lateral",
    "context_fusion": "coarse.fusion",
    "coarse": "middle",
    "middle": "fine",
}
NEW_MODULES = ("motion_input", "fine")  # without a counterpart


class RecordingArithmetic(Arithmetic):
    def __init__(self):
        self.outputs, self.inputs = {}, {}

    def convolve(self, layer, maps, output_range=HIDDEN_RANGE):
        return F.hardtanh(self.compute_logits(layer, maps), *output_range)

    def compute_logits(self, layer, maps):
        self.inputs[layer] = maps
        self.outputs[layer] = layer(maps)
        return self.outputs[layer]


class FittingArithmetic(RecordingArithmetic):
    """Fits each layer of `expected_outputs` just before it runs."""

    def __init__(self, expected_outputs):
        super().__init__()
        self.expected_outputs = expected_outputs

    def compute_logits(self, layer, maps):
        if layer in self.expected_outputs:
            fit_layer(layer, maps, self.expected_outputs[layer])
        return layer(maps)


def list_rows(maps):
    return maps.flatten(2).transpose(1, 2).flatten(0, 1)


def fit_layer(layer, maps, expected):
    inputs = list_rows(F.unfold(maps, layer.kernel_size, padding=layer.padding, stride=layer.stride))
    indexes = torch.randperm(len(inputs))[:MAX_ROW_COUNT]
    inputs, expected = inputs[indexes], list_rows(expected)[indexes]
    centered = inputs - inputs.mean(0)
    gram = (centered.T @ centered).double()
    gram += RIDGE * gram.diagonal().mean() * torch.eye(len(gram))
    weight = torch.linalg.solve(gram, (centered.T @ expected).double()).float()
    layer.weight.copy_(weight.T.view_as(layer.weight))
    layer.bias.copy_(expected.mean(0) - inputs.mean(0) @ weight)
    print(f"{layer}: {(centered @ weight).var(0).sum() / expected.var(0).sum():.2f} of the variance")


def select_channels(maps, reader, count):
    """Greedily select the channels of `maps` that explain most of the variance of the output of the layer `reader`."""
    covariance = list_rows(maps).T.cov().double()
    weight = reader.weight.transpose(0, 1).flatten(1).T.double()
    indexes = []
    for _ in range(count):
        gains = (weight @ covariance).square().sum(0) / (covariance.diagonal() + 1e-6)
        gains[indexes] = -1
        indexes.append(int(gains.argmax()))
        column = covariance[:, indexes[-1]]
        covariance = covariance - column.outer(column) / (column[indexes[-1]] + 1e-9)
    return torch.tensor(indexes)


def list_kept_channels(large, small, inputs):
    """Return the kept output channels of each of the large network's layers that loses some."""
    groups = [
        ([large.downsampling], large.appearance, small.downsampling),
        ([large.coarse.lateral], large.coarse.fusion, small.context_lateral),
        ([large.coarse.fusion], large.middle.upsampling, small.context_fusion),
        ([large.middle.lateral], large.middle.fusion, small.coarse.lateral),
        ([large.middle.fusion], large.fine.upsampling, small.coarse.fusion),
    ]
    blocks = zip(
        (*large.middle_blocks, *large.coarse_blocks), (*small.coarse_blocks, *small.context_blocks), strict=True
    )
    groups += [([block.expansion, block.second], block.projection, own.expansion) for block, own in blocks]
    channels = {}
    for layers, reader, own_layer in groups:
        channels |= dict.fromkeys(layers, select_channels(inputs[reader], reader, own_layer.out_channels))
    offsets = large.middle.lateral.out_channels * torch.arange(4)[:, None]
    return channels | {large.middle.upsampling: (offsets + channels[large.middle.lateral]).flatten()}


@torch.no_grad()
def prune_network(large, image, motion):
    small, recording = SmallNetwork().eval(), RecordingArithmetic()
    halved_motion = F.pixel_unshuffle(F.avg_pool2d(F.pixel_shuffle(motion, 4), 2), 4)
    large(recording, image, halved_motion)
    channels = list_kept_channels(large, small, recording.inputs)
    # Each plane's mean in each quarter of a block, which is all that the large network reads at this size.
    quarters = torch.eye(2).repeat_interleave(2, 1) / 2
    small.motion_input.weight.copy_(torch.kron(torch.eye(4), torch.kron(quarters, quarters))[..., None, None])
    small.motion_input.bias.fill_(1)
    expected_outputs = {}
    for name, layer in small.named_modules():
        module_name = name.partition(".")[0]
        if not isinstance(layer, torch.nn.Conv2d) or module_name in NEW_MODULES:
            continue
        counterpart = large.get_submodule(COUNTERPARTS.get(module_name, module_name) + name[len(module_name) :])
        kept = channels.get(counterpart, slice(None))
        if layer.groups > 1:
            layer.load_state_dict({key: value[kept] for key, value in counterpart.state_dict().items()})
        else:
            expected_outputs[layer] = recording.outputs[counterpart][:, kept]
    # The stem replaces two layers. Channels that are never active in the first take the best of the second.
    stem, is_unused = (
        expected_outputs[small.stem],
        (list_rows(recording.inputs[large.stem_output]) > 0).float().mean(0) < 0.02,
    )
    kept = select_channels(recording.inputs[large.downsampling], large.downsampling, int(is_unused.sum()))
    stem[:, is_unused] = recording.outputs[large.stem_output][:, kept]
    # The new grid starts with the middle one's features.
    expected_outputs[small.fine.upsampling] = recording.inputs[large.fine.output][
        :, select_channels(recording.inputs[large.fine.output], large.fine.output, 16).repeat(4)
    ]
    small.fine.lateral.weight.mul_(0.2)
    small.fine.lateral.bias.zero_()
    torch.nn.init.dirac_(small.fine.fusion.weight)
    small.fine.fusion.bias.zero_()
    outputs = F.interpolate(recording.outputs[large.fine.output], scale_factor=2)
    outputs[:, :2] = 0
    outputs[:, 2:BOX_VALUE_COUNT] += math.log(2) / LOG_SIZE_GAIN / 2
    outputs[:, BOX_VALUE_COUNT:] -= 1
    expected_outputs[small.fine.output] = outputs
    small(FittingArithmetic(expected_outputs), image, motion)
    return small


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="a model file with the large network")
    parser.add_argument("buffer_directory", type=Path, help="that of render_examples.py")
    parser.add_argument("checkpoint", type=Path)
    arguments = parser.parse_args()
    model, buffer = load_model(arguments.model), ExampleBuffer(arguments.buffer_directory)
    inputs = (
        convert_codes(torch.tensor(buffer.arrays[name][:EXAMPLE_COUNT]), value_range, torch.float32).permute(0, 3, 1, 2)
        for name, value_range in SmallNetwork.input_ranges.items()
    )
    small = prune_network(load_network(model, "large", model.class_names).eval(), *inputs)
    safetensors.torch.save_file(small.state_dict(), arguments.checkpoint)


if __name__ == "__main__":
    main()
