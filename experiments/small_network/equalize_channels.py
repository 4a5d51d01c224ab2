"""Scales each channel's activations up to the fixed int8 range, and its consumers' weights down by the same factor.

Another head changes which way the activations round, in its whole receptive field. That noise is a function of the
head, so it leaks. A channel that uses a third of its range has nine times the variance that it needs to have.
"""

import argparse
from pathlib import Path

import distillation
import numpy as np
import torch
from render_examples import OUTPUT_COUNT, ExampleBuffer

from dpsplit.detector.geometry import BOX_VALUE_COUNT
from dpsplit.tools.pretraining.arithmetic import HIDDEN_RANGE, Arithmetic

SCALES = 2 ** torch.linspace(0, 3, 19)
MIN_SCORE = 0.25  # of a position whose outputs count


class ChannelGroup:
    """The maps that must have the same scales, because they are added."""

    def __init__(self):
        self.producers, self.consumers, self.maps = [], [], []


class TracingArithmetic(Arithmetic):
    def __init__(self):
        self.groups = {}  # by map

    def convolve(self, layer, maps, output_range=HIDDEN_RANGE):
        if maps in self.groups:
            self.groups[maps].consumers.append(layer)
        output = super().convolve(layer, maps, output_range)
        self.groups[output] = ChannelGroup()
        self.groups[output].producers.append(layer)
        self.groups[output].maps.append((output, output_range))
        return output

    def compute_logits(self, layer, maps):
        self.groups[maps].consumers.append(layer)
        return layer(maps)

    def add(self, first, second, output_range=HIDDEN_RANGE):
        output = super().add(first, second, output_range)
        group, other = self.groups[first], self.groups[second]
        group.producers += other.producers
        group.maps += [*other.maps, (output, output_range)]
        self.groups[second] = self.groups[output] = group
        return output

    def crop_rows(self, maps, reference):
        return maps

    def upsample(self, maps):
        output = super().upsample(maps)
        group = self.groups.pop(maps)
        group.maps = [(output, group.maps[0][1])]
        self.groups[output] = group
        return output


def compute_errors(maps, gradient, value_range):
    """Return the outputs' variance from rounding and from clipping, by scale and channel."""
    sensitivities = gradient.square() * ((maps > value_range.low) & (maps < value_range.high))
    rounding = sensitivities.sum((0, 2, 3)) * ((value_range.high - value_range.low) / 255 / SCALES[:, None]) ** 2 / 12
    magnitudes, squares = maps.abs(), gradient.square()
    clipping = [(squares * (magnitudes - value_range.high / scale).relu().square()).sum((0, 2, 3)) for scale in SCALES]
    return torch.stack([rounding, torch.stack(clipping)])


def equalize_channels(network, batch, clipping_weight):
    """Return the variance of an output from rounding before and after, and that from the new clipping."""
    arithmetic = TracingArithmetic()
    predictions = network(arithmetic, batch["image"].float(), batch["motion"].float())[:, :OUTPUT_COUNT]
    is_scored = predictions[:, BOX_VALUE_COUNT:].amax(1, keepdim=True).sigmoid() > MIN_SCORE
    projection = (predictions * is_scored * torch.randn_like(predictions)).sum()
    totals = torch.zeros(3)
    groups = set(arithmetic.groups.values())
    all_maps = [maps for group in groups for maps, _ in group.maps]
    gradients = dict(zip(all_maps, torch.autograd.grad(projection, all_maps), strict=True))
    with torch.no_grad():
        for group in groups:
            rounding, clipping = sum(compute_errors(maps, gradients[maps], limits) for maps, limits in group.maps)
            indexes = (rounding + clipping_weight * clipping).argmin(0, keepdim=True)
            totals += torch.stack(
                [rounding[0].sum(), *(each.gather(0, indexes).sum() for each in (rounding, clipping))]
            )
            scales = SCALES[indexes[0]]
            for layer in group.producers:
                row_scales = scales.repeat(layer.out_channels // len(scales))
                layer.weight *= row_scales[:, None, None, None]
                layer.bias *= row_scales
            for layer in group.consumers:
                layer.weight /= scales[:, None, None, None] if layer.groups > 1 else scales[:, None, None]
    return (totals / (OUTPUT_COUNT * is_scored.sum())).tolist()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("buffer_directory", type=Path, help="that of render_examples.py")
    parser.add_argument("initial_checkpoint", type=Path)
    parser.add_argument("checkpoint", type=Path)
    parser.add_argument("--clipping-weight", type=float, default=1, help="below 1 if a training follows")
    parser.add_argument("--example-count", type=int, default=256)
    arguments = parser.parse_args()
    buffers = [ExampleBuffer(arguments.buffer_directory)] * arguments.example_count
    network = distillation.load_checkpoint(arguments.initial_checkpoint)
    batch = distillation.sample_batch(buffers, np.random.default_rng(), 0)
    before, after, clipping = equalize_channels(network, batch, arguments.clipping_weight)
    print(f"an output's variance from rounding falls from {before:.5f} to {after:.5f}; clipping adds {clipping:.5f}")
    distillation.save_checkpoint(network, arguments.checkpoint)


if __name__ == "__main__":
    main()
