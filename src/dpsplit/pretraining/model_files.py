"""Conversions between PyTorch networks and model files."""

from collections.abc import Mapping

import numpy as np
import torch

from dpsplit.detector.model import CameraType, Model, Weights
from dpsplit.pretraining.network import CameraNetwork
from dpsplit.protocol.errors import InvalidInputError

_CLASS_LAYER_PREFIXES = ("head.output.", "fusion.output.", "fusion.reply_layer.")


@torch.no_grad()
def collect_weights(networks: Mapping[CameraType, CameraNetwork]) -> Weights:
    """Return a model file's weights. The projection has sensitivity 1, and the head has half precision."""
    weights = {}
    for camera_type, network in networks.items():
        for name, value in (
            network.state_dict() | {"projection.weight": network.projection.compute_normalized_weight()}
        ).items():
            weights[f"{camera_type}.{name}"] = (
                value.cpu().numpy().astype(np.float16 if name.startswith("head.") else np.float32)
            )
    return weights


def load_weights(network: CameraNetwork, model: Model, *, has_same_classes: bool = True) -> None:
    """Copy the model's weights into `network`, except for its maximum cost and for the layers of other classes."""
    weights = model.get_camera_weights("fixed" if network.encoder.is_fixed else "moving")
    for name, parameter in network.named_parameters():
        if not has_same_classes and name.startswith(_CLASS_LAYER_PREFIXES):
            continue
        shape = weights[name].shape if name in weights else None
        if shape != tuple(parameter.shape):
            raise InvalidInputError(f"the model's weight {name} has shape {shape}, expected {tuple(parameter.shape)}")
        parameter.data.copy_(torch.tensor(weights[name]))
    # The projection's scale has no effect on the output, but the optimiser's step size assumes this one.
    network.projection.weight.data *= 0.1 / network.projection.weight.data.square().mean().sqrt().clamp(min=1e-12)
