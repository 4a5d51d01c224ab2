"""Training on a device without PyTorch: the loss and its gradient come from an ONNX graph."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.geometry import OUTPUT_SHAPE, assign_targets, decode_predictions, split_into_cells
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import NOISE_FREE_COST, Model

WINDOW_FRAME_COUNT = 4
_MIN_LABEL_SCORE = 0.4

Pixels = NDArray[np.uint8]
Boxes = NDArray[np.float32]


def compute_gradient(
    graphs: Graphs,
    model: Model,
    frames: Pixels,
    reference: Pixels | None,
    labels: Sequence[Boxes],
    cost: int,
    *,
    seed: int | None = None,
) -> NDArray[np.float32]:
    """Return the gradient of `compute_loss` for the trainable vector. It is zero for the other camera type's weights.

    `seed` fixes the simulated feature noise, which protects nothing.
    """
    outputs = _run_windows(graphs, model, frames, reference, labels, cost, seed)
    own_gradient = np.mean([output["gradient"] for output in outputs], axis=0)
    other_gradient = np.zeros(len(model.get_trainable_vector()) - len(own_gradient), np.float32)
    return np.concatenate([own_gradient, other_gradient][:: 1 if model.get_camera_type(reference) == "fixed" else -1])


def compute_loss(
    graphs: Graphs,
    model: Model,
    frames: Pixels,
    reference: Pixels | None,
    labels: Sequence[Boxes],
    cost: int,
    *,
    seed: int | None = 0,
) -> float:
    """Return the sum of the edge's, the local and the fused loss on consecutive `frames` released at `cost`."""
    return float(
        np.mean([output["loss"] for output in _run_windows(graphs, model, frames, reference, labels, cost, seed)])
    )


def label_frames(graphs: Graphs, model: Model, frames: Pixels, reference: Pixels | None) -> list[Boxes]:
    """Return each frame's confident detections by the split model without noise, as rows of (class, x0, y0, x1, y1)."""
    no_labels = [np.empty((0, 5), np.float32)] * len(frames)
    outputs = _run_windows(graphs, model, frames, reference, no_labels, NOISE_FREE_COST, 0)
    labels = []
    for index in range(len(frames)):
        predictions = outputs[index // WINDOW_FRAME_COUNT]["predictions"][index % WINDOW_FRAME_COUNT].T
        boxes = decode_predictions(predictions[:4], predictions[4 : 4 + len(model.class_names)])
        labels.append(boxes[boxes[:, 4] >= _MIN_LABEL_SCORE][:, [5, 0, 1, 2, 3]])
    return labels


def _run_windows(
    graphs: Graphs,
    model: Model,
    frames: Pixels,
    reference: Pixels | None,
    labels: Sequence[Boxes],
    cost: int,
    seed: int | None,
) -> list[dict[str, NDArray[Any]]]:
    """Run the graph on each window of frames. A short last window repeats its last frame."""
    camera_type = model.get_camera_type(reference)
    inputs: dict[str, NDArray[Any]] = {
        name: value.astype(np.float32, copy=False) for name, value in model.get_camera_weights(camera_type).items()
    }
    inputs["cost"] = np.array([cost], np.float32)
    if reference is not None:
        inputs["reference"] = split_into_cells(reference)
    generator, outputs = np.random.default_rng(seed), []
    noise_shape = (WINDOW_FRAME_COUNT, 1, len(inputs["projection.weight"]), *OUTPUT_SHAPE)
    for start in range(0, len(frames), WINDOW_FRAME_COUNT):
        indexes = np.arange(start, start + WINDOW_FRAME_COUNT).clip(max=len(frames) - 1)
        inputs["pixels"] = split_into_cells(frames[indexes])
        inputs["targets"] = np.stack([assign_targets(labels[index]) for index in indexes])
        inputs["noise"] = generator.standard_normal(noise_shape, np.float32)
        outputs.append(graphs.get_graph(camera_type, "gradient").compute_outputs(inputs))
    return outputs
