"""Writes a model file with the large network of a model, and the small one of a checkpoint."""

import argparse
from pathlib import Path

import numpy as np
import torch
from distillation import load_checkpoint
from msgspec.structs import replace
from pack_photographs import read_photographs
from render_examples import build_source

from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import build_model, join_networks, load_model
from dpsplit.tools.pretraining.export import extract_weights
from dpsplit.tools.pretraining.quantized_arithmetic import _MAX_WEIGHT_CODE
from dpsplit.tools.pretraining.training import finish_model


@torch.no_grad()
def round_frozen_weights(network):
    """Give the float weights the int8 graph's values, so that gradients see the network that runs.

    The layers that rounds train stay, because on the grid any change below half a step would have no effect.
    """
    for name, layer in network.named_modules():
        if isinstance(layer, torch.nn.Conv2d) and name not in network.trainable_layers:
            weight = layer.weight.half().float()
            steps = weight.abs().amax((1, 2, 3), keepdim=True).clamp(min=1e-4) / _MAX_WEIGHT_CODE
            layer.weight.copy_((weight / steps).round() * steps)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("checkpoint", type=Path)
parser.add_argument("output", type=Path)
parser.add_argument("--initial-model", type=Path, required=True, help="has the settings, and the large network")
parser.add_argument("--photographs", type=Path, help="to estimate the rounds' basis; without, only the small network")
arguments = parser.parse_args()

initial_model = load_model(arguments.initial_model)
spec = replace(initial_model.spec, trainable_layers=())
network = load_checkpoint(arguments.checkpoint)
round_frozen_weights(network)
if arguments.photographs is None:
    network.disable_unused_classes(len(spec.class_names))
    model = build_model(extract_weights([network]), spec, {})
else:
    source = build_source(arguments.photographs, read_photographs(arguments.photographs))
    model = finish_model([network], spec, load_graphs(), source)
    model = join_networks([initial_model.select_network("large"), model])
arguments.output.write_bytes(model.content)
print(f"{len(model.content):,} bytes, {np.size(model.get_trainable_vector()):,} coefficients")
