"""The labels of a device's training frames, and the update computed from them."""

from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.datasets.dataset import read_input_labels
from dpsplit.detector.frames import Boxes, Letterbox, Pixels
from dpsplit.detector.gradients import FrameLabels, FramePair, GradientFunction, TrainingSample, build_examples
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.network import Network
from dpsplit.detector.spec import NetworkName
from dpsplit.detector.teacher import label_frames
from dpsplit.privacy.update_mechanism import UpdateMechanism


class TrainingFrame(NamedTuple):
    """A masked input frame of the network, with the one before it."""

    previous_pixels: Pixels
    pixels: Pixels
    frame_index: int
    labels: Boxes | None


@dataclass(frozen=True)
class UpdateSource:
    """The constants from which a device computes its updates."""

    graphs: Graphs
    label_directory: Path | None
    letterbox: Letterbox
    network_name: NetworkName = "large"  # the one that the board can afford

    def compute_update(
        self, model: Model, frames: list[TrainingFrame], mechanism: UpdateMechanism
    ) -> NDArray[np.int64]:
        """Return the clipped gradient of `frames`. Unless every frame has labels, the base model labels them.

        A board that runs the large network trains both with its labels, and any other trains only the small one.
        `model` may be unapproved, so it shares no state with the network that feeds the mechanism.
        """
        is_small = self.network_name == "small" and "small" in model.network_names
        network_names: tuple[NetworkName, ...] = ("small",) if is_small else model.network_names
        teacher = Network(self.graphs, model.build_base_model().select_network(network_names[0]))
        pairs = [FramePair(frame.previous_pixels, frame.pixels) for frame in frames]
        candidates = [self._find_labels(frame, model) for frame in frames]
        labels = [FrameLabels(boxes, boxes[:0]) for boxes in candidates if boxes is not None]
        if is_self_labelled := len(labels) < len(frames):
            labels = label_frames(teacher, pairs)
        _, gradient = GradientFunction(self.graphs, model, network_names).compute_gradient(
            build_examples(teacher, TrainingSample(pairs, labels)), protects_priority_class=is_self_labelled
        )
        return mechanism.clip_update(gradient)

    def _find_labels(self, frame: TrainingFrame, model: Model) -> Boxes | None:
        """A label file is in YOLO format, and is named for the frame's index. An empty one means no object."""
        if frame.labels is not None or self.label_directory is None:
            return frame.labels
        path = self.label_directory / f"{frame.frame_index}.txt"
        return read_input_labels(path, len(model.class_names), self.letterbox) if path.exists() else None
