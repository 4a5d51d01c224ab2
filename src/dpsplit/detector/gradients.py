"""Training without PyTorch: the detection loss and its gradient come from an ONNX graph."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import FRAME_RATE_HZ, Boxes, Pixels
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.network import Arrays, Network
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
    """The loss of one model, and its gradient."""

    def __init__(self, graphs: Graphs, model: Model) -> None:
        self._session, self._model, self._bases = graphs.gradient_session, model, model.get_bases()
        self._weights, self._class_slot_count = model.compute_network_weights(), graphs.class_slot_count
        self._input_names = [node.name for node in self._session.get_inputs()]

    def compute_layer_gradients(
        self, example: Arrays, *, protects_priority_class: bool = False
    ) -> tuple[float, list[NDArray[np.float32]]]:
        """Return the loss of one frame, and each trainable layer's gradient as a matrix of (outputs, inputs + 1).

        With `protects_priority_class`, that class's logit gets a gradient only where the label has that class. A
        teacher misses more cyclists than anything else, and would teach the network to miss them too.
        """
        negative_weights = np.ones(self._class_slot_count, np.float32)
        if protects_priority_class and self._model.spec.priority_class_index is not None:
            negative_weights[self._model.spec.priority_class_index] = 0
        arrays = self._weights | example | {"negative_weights": negative_weights}
        loss, *gradients = self._session.run(None, {name: arrays[name] for name in self._input_names})
        return float(loss), gradients

    def compute_gradient(
        self, examples: Sequence[Arrays], *, protects_priority_class: bool = False
    ) -> tuple[float, NDArray[np.float32]]:
        """Return the mean loss of `examples`, and its gradient with respect to the trainable vector."""
        losses, gradients = zip(
            *(
                self.compute_layer_gradients(arrays, protects_priority_class=protects_priority_class)
                for arrays in examples
            ),
            strict=True,
        )
        parts = [
            (basis.left.T @ np.mean(matrices, 0) @ basis.right).ravel()
            for basis, matrices in zip(self._bases.values(), zip(*gradients, strict=True), strict=True)
        ]
        return float(np.mean(losses)), np.concatenate(parts)
