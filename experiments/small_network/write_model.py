"""Writes a model file with the networks of a checkpoint, and the basis in which rounds train."""

import argparse
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from train_on_gpu import CLASS_COUNT, build_source, load_modules

from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import build_model, join_networks, load_model
from dpsplit.pretraining.export import extract_weights
from dpsplit.pretraining.training import finish_model

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("checkpoint", type=Path)
parser.add_argument("output", type=Path)
parser.add_argument("--initial-model", type=Path, required=True, help="has the settings, and the large network to keep")
parser.add_argument("--photographs", type=Path, help="the basis is estimated on them; default: no basis")
parser.add_argument("--replace-large", action="store_true", help="take the checkpoint's large network")
arguments = parser.parse_args()

initial_model = load_model(arguments.initial_model)
spec = replace(initial_model.spec, trainable_layers=())
modules = load_modules(arguments.initial_model, arguments.checkpoint)
networks = [modules["large"], modules["small"]]
if arguments.photographs is None:
    modules["small"].disable_unused_classes(CLASS_COUNT)
    model = build_model(extract_weights(networks), spec, {})
else:
    source = build_source(arguments.photographs)
    model = finish_model(networks if arguments.replace_large else networks[1:], spec, load_graphs(), source)
    if not arguments.replace_large:
        model = join_networks([initial_model.select_network("large"), model])
arguments.output.write_bytes(model.content)
print(f"{len(model.content):,} bytes, {np.size(model.get_trainable_vector()):,} coefficients")
