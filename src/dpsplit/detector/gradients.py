"""Training without PyTorch: the detection loss and its gradient come from an ONNX graph."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import FRAME_RATE_HZ, Boxes, Pixels
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.network import Arrays, Network, convert_inputs
from dpsplit.detector.spec import NetworkName
from dpsplit.detector.targets import assign_targets

_PAIR_INTERVAL_S = 5.0


class FrameLabels(NamedTuple):
    """Rows of (class, x0, y0, x1, y1). An object in `ignore_regions` may be reported or not."""

    boxes: Boxes
    ignore_regions: Boxes


class FramePair(NamedTuple):
    """Two consecutive frames of `INPUT_SHAPE`. The first one shows the network what moves in the second."""

    previous_pixels: Pixels
    pixels: Pixels


class TrainingSample(NamedTuple):
    """Pairs of one camera, some seconds apart, and the labels of each pair's second frame."""

    pairs: Sequence[FramePair]
    labels: Sequence[FrameLabels]


def compute_inputs(network: Network, pairs: Sequence[FramePair]) -> list[Arrays]:
    """Return the inputs of each pair's second frame, from a motion state that has seen only `pairs`."""
    for index, pair in enumerate(pairs):  # An earlier timestamp restarts the motion state.
        network.observe_frame(pair.previous_pixels, index * _PAIR_INTERVAL_S)
    inputs = []
    for index, pair in enumerate(pairs, len(pairs)):
        network.observe_frame(pair.previous_pixels, index * _PAIR_INTERVAL_S)
        inputs.append(network.observe_frame(pair.pixels, index * _PAIR_INTERVAL_S + 1 / FRAME_RATE_HZ))
    return inputs


def build_targets(labels: FrameLabels) -> Arrays:
    """Return the gradient graph's inputs that describe one frame's labels."""
    return {"targets": np.ascontiguousarray(assign_targets(*labels)[None])}


def build_examples(network: Network, sample: TrainingSample) -> list[Arrays]:
    """Return the gradient graph's inputs and targets for each frame. They do not depend on the network's weights."""
    inputs = compute_inputs(network, sample.pairs)
    return [arrays | build_targets(labels) for arrays, labels in zip(inputs, sample.labels, strict=True)]


class GradientFunction:
    """The losses of a model's networks, and their gradient. `network_names` selects some, by default all."""

    def __init__(self, graphs: Graphs, model: Model, network_names: Sequence[NetworkName] = ()) -> None:
        self._graphs = graphs
        self._model = model
        self._network_names = network_names or model.network_names
        self._weights = model.compute_network_weights()

    def compute_layer_gradients(
        self, example: Arrays, *, protects_priority_class: bool = False
    ) -> tuple[list[float], dict[str, NDArray[np.float32]]]:
        """Return each network's loss of one frame, and each trainable layer's gradient as (outputs, inputs + 1).

        With `protects_priority_class`, that class's logit gets a gradient only where the label has that class. A
        teacher misses more cyclists than anything else, and would teach the network to miss them too.
        """
        negative_weights = np.ones(self._graphs.class_slot_count, np.float32)
        if protects_priority_class and self._model.spec.priority_class_index is not None:
            negative_weights[self._model.spec.priority_class_index] = 0
        losses = []
        gradients: dict[str, NDArray[np.float32]] = {}
        for network_name in self._network_names:
            session = self._graphs.load_gradient_session(network_name)
            arrays = self._weights | convert_inputs(example, network_name) | {"negative_weights": negative_weights}
            loss, *matrices = session.run(None, {node.name: arrays[node.name] for node in session.get_inputs()})
            losses.append(float(loss))
            gradients.update(zip(self._graphs.list_trainable_layers([network_name]), matrices, strict=True))
        return losses, gradients

    def compute_gradient(
        self, examples: Sequence[Arrays], *, protects_priority_class: bool = False
    ) -> tuple[NDArray[np.float64], NDArray[np.float32]]:
        """Return each network's mean loss of `examples`, and their sum's gradient in the trainable vector.

        The gradient is zero in the coefficients of a network that is not selected.
        """
        losses, gradients = zip(
            *(
                self.compute_layer_gradients(arrays, protects_priority_class=protects_priority_class)
                for arrays in examples
            ),
            strict=True,
        )
        parts = [
            basis.left.T @ np.mean([matrices[layer] for matrices in gradients], 0) @ basis.right
            if layer in gradients[0]
            else np.zeros(basis.coefficient_shape, np.float32)
            for layer, basis in self._model.get_bases().items()
        ]
        return np.mean(losses, 0), np.concatenate(parts, axis=None)
