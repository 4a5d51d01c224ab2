"""The coordinator's public data, and the check of a candidate model on it. Neither costs any privacy."""

import random
import threading
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.datasets.dataset import Dataset, map_box_classes
from dpsplit.detector.datasets.labelled_images import LabelledImage
from dpsplit.detector.gradients import FrameLabels, TrainingSample, build_examples
from dpsplit.detector.network import Arrays, Network
from dpsplit.detector.teacher import label_frames
from dpsplit.scenes.clips import derive_unseen_seed
from dpsplit.scenes.sprites import CLASS_NAMES
from dpsplit.scenes.training_samples import SAMPLE_CLIP_LENGTH, render_training_sample, select_training_sample

STEP_FRACTIONS = (1.0, 0.5, 0.25)
LOSS_TOLERANCE = 0.15
_EXAMPLE_STEP = 2  # A frame's gradient takes about 70 ms, and each round's close waits for the validation.


class PublicData:
    """Samples for one base model: the operator's `dataset`, or else synthetic scenes in daylight.

    If the data labels none of the model's classes, the base model's own teacher labels it.
    """

    def __init__(self, base_network: Network, dataset: Dataset | None) -> None:
        self._network = base_network
        self._examples: dict[int, list[Arrays]] = {}
        self._lock = threading.Lock()
        class_names = base_network.model.class_names
        self._has_labels = bool({name.casefold() for name in class_names} & set(CLASS_NAMES))
        self._windows = []
        if dataset:
            dataset = dataset.map_classes(class_names)
            self._has_labels = bool(dataset.count_labels())
            self._windows = [
                sequence.images[start : start + SAMPLE_CLIP_LENGTH]
                for sequence in dataset.sequences
                for start in range(0, len(sequence.images), SAMPLE_CLIP_LENGTH)
            ]
            random.Random(0).shuffle(self._windows)

    def load_examples(self, index: int) -> list[Arrays]:
        with self._lock:
            if index not in self._examples:
                sample = self._load_sample(index)
                if not self._has_labels:
                    sample = sample._replace(labels=label_frames(self._network, sample.pairs))
                self._examples[index] = build_examples(self._network, sample)[::-_EXAMPLE_STEP]
        return self._examples[index]

    def _load_sample(self, index: int) -> TrainingSample:
        if self._windows:
            return select_training_sample(self._windows[index % len(self._windows)], LabelledImage.read_frame)
        sample = render_training_sample(derive_unseen_seed("public data", 0, index), is_moving=index % 2 == 1)
        class_names = self._network.model.class_names
        labels = [
            FrameLabels(*(map_box_classes(boxes, CLASS_NAMES, class_names) for boxes in entry))
            for entry in sample.labels
        ]
        return sample._replace(labels=labels)


def choose_step_fraction(
    compute_loss_at: Callable[[float], NDArray[np.float64]],
    *,
    parent_loss: NDArray[np.float64],
    base_loss: NDArray[np.float64],
) -> float:
    """Return the largest fraction of the step at which no network's loss regresses, or 0. A NaN loss regresses.

    The tolerance is relative to the base model, not to the parent, so that small regressions cannot accumulate.
    """
    max_loss = np.maximum(parent_loss, base_loss * (1 + LOSS_TOLERANCE))
    return next((fraction for fraction in STEP_FRACTIONS if np.all(compute_loss_at(fraction) <= max_loss)), 0.0)
