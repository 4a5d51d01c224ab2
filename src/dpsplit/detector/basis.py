"""The low-rank basis in which rounds train. It whitens gradients, so that clipping and noise treat directions alike.

It is estimated once per base model, from public data. It acts before clipping, so no guarantee depends on its values.
"""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from dpsplit.detector.gradients import GradientFunction, TrainingSample, build_examples
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import COEFFICIENTS_NAME, Model, build_model, join_networks, list_basis_names
from dpsplit.detector.network import Network
from dpsplit.detector.spec import NetworkName

# The eigenvectors that are kept on each side of a layer.
_RANKS: dict[NetworkName, int] = {"large": 64, "small": 24}
# About the norm of the median frame's gradient. The networks share one clip norm, of which the large one keeps 0.93.
_MEDIAN_NORMS: dict[NetworkName, float] = {"large": 1.0, "small": 0.4}
# Added to eigenvalues whose mean is 1. It bounds the gain of a direction that the public data does not constrain.
_DAMPING = 0.1


def attach_basis(graphs: Graphs, model: Model, samples: Sequence[TrainingSample]) -> Model:
    """Return a model that detects as `model` does, and that rounds can train. About 100 `samples` are enough."""
    return join_networks([_attach_basis(graphs, model.select_network(name), samples) for name in model.network_names])


def _attach_basis(graphs: Graphs, model: Model, samples: Sequence[TrainingSample]) -> Model:
    (network_name,) = model.network_names
    rank = _RANKS[network_name]
    layers = graphs.list_trainable_layers(model.network_names)
    function, network = GradientFunction(graphs, model), Network(graphs, model)
    frame_gradients = [
        function.compute_layer_gradients(example)[1].values()
        for sample in samples
        for example in build_examples(network, sample)
    ]
    norms = np.sqrt([sum(np.square(matrix).sum() for matrix in matrices) for matrices in frame_gradients])
    clip_factors = (np.median(norms) / np.maximum(norms, np.median(norms)))[:, None, None]
    factors, squared_norms = [], np.zeros(len(norms))
    for matrices in zip(*frame_gradients, strict=True):
        gradients = clip_factors * np.array(matrices)
        left, right = _compute_whitening(gradients.mT, rank), _compute_whitening(gradients, rank)
        layer_squared_norms = np.square(left.T @ gradients @ right).sum((1, 2))
        # A layer's share of the squared norm grows with the square root of its value count.
        gain = math.sqrt(math.sqrt(left.shape[1] * right.shape[1]) / layer_squared_norms.mean())
        factors.append((left, right, gain))
        squared_norms += gain**2 * layer_squared_norms
    weights = dict(model.get_base_weights())
    if model.get_trainable_vector().any():
        weights = {name: weight.astype(weights[name].dtype) for name, weight in model.compute_network_weights().items()}
    for layer, (left, right, gain) in zip(layers, factors, strict=True):
        side_gain = math.sqrt(_MEDIAN_NORMS[network_name] * gain / math.sqrt(np.median(squared_norms)))
        for name, factor in zip(list_basis_names(layer), (left, right), strict=True):
            weights[name] = (side_gain * factor).astype(np.float16)
    weights[COEFFICIENTS_NAME] = np.zeros(sum(left.shape[1] * right.shape[1] for left, right, _ in factors), np.float16)
    return build_model(weights, replace(model.spec, trainable_layers=layers), model.metadata)


def _compute_whitening(gradients: NDArray[np.floating], rank: int) -> NDArray[np.floating]:
    """Return the leading eigenvectors of the second moment along the last axis, each over its damped deviation."""
    rows = gradients.reshape(-1, gradients.shape[-1])
    eigenvalues, eigenvectors = np.linalg.eigh((rows.T @ rows).astype(np.float64))
    return (eigenvectors / np.sqrt(eigenvalues / eigenvalues.mean() + _DAMPING))[:, -rank:].astype(np.float32)
