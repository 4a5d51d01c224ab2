"""The check of a candidate model on public data. It reads no device data, so it costs no privacy."""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from dpsplit.data.datasets import Dataset, load_dataset, map_box_classes
from dpsplit.data.frames import Clip
from dpsplit.data.scenes import SceneSettings, derive_unseen_seed, render_clip
from dpsplit.data.sprites import CLASS_NAMES
from dpsplit.detector.gradients import compute_loss
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.protocol.configuration import RoundSettings
from dpsplit.protocol.errors import InvalidInputError

STEP_FRACTIONS = (1.0, 0.5, 0.25)
LOSS_TOLERANCE = 0.05
CLIP_COUNT = 16


def load_validation_clips(settings: RoundSettings, class_names: Sequence[str]) -> list[Clip]:
    """Return the operator's data, or else synthetic daylight clips. Their number is fixed, to bound a round's close."""
    frame_count = settings.training_frame_count
    if settings.validation_data:
        return _sample_clips(load_dataset(settings.validation_data), class_names, frame_count)
    if not {name.casefold() for name in class_names} & set(CLASS_NAMES):
        raise InvalidInputError(
            f"the model's classes {list(class_names)} are not in the synthetic scenes: set rounds.validation_data"
        )
    clips = []
    for index in range(CLIP_COUNT):
        seed = derive_unseen_seed("round validation", 0, index)
        clip = render_clip(SceneSettings(seed=seed, frame_count=frame_count, is_moving=index % 2 == 1))
        clips.append(replace(clip, labels=[map_box_classes(boxes, CLASS_NAMES, class_names) for boxes in clip.labels]))
    return clips


def _sample_clips(dataset: Dataset, class_names: Sequence[str], frame_count: int) -> list[Clip]:
    mapped_dataset = dataset.map_classes(class_names)
    if not mapped_dataset.count_labels():
        raise InvalidInputError(
            f"rounds.validation_data = {str(dataset.path)!r}: no label has a class of the model, {list(class_names)}"
        )
    windows = [
        sequence.select_frames(start, start + frame_count)
        for sequence in mapped_dataset.sequences
        for start in range(0, len(sequence.images), frame_count)
    ]
    clip_count = round(CLIP_COUNT * frame_count / np.mean([len(window.images) for window in windows]))
    return [window.load_clip() for window in windows[:: math.ceil(len(windows) / clip_count)]]


def compute_validation_loss(graphs: Graphs, model: Model, clips: Sequence[Clip], cost: int) -> float:
    """Return the mean loss. Every model meets the same simulated noise, so differences are due to the weights."""
    losses = [
        compute_loss(graphs, model, clip.frames, clip.reference, clip.labels, cost, seed=index)
        for index, clip in enumerate(clips)
    ]
    return float(np.mean(losses))


def choose_step_fraction(compute_loss_at: Callable[[float], float], *, parent_loss: float, base_loss: float) -> float:
    """Return the largest fraction of the step that does not regress, or 0. A NaN loss regresses.

    The tolerance is relative to the base model, not to the parent, so that small regressions cannot accumulate.
    """
    max_loss = max(parent_loss, base_loss * (1 + LOSS_TOLERANCE))
    return next((fraction for fraction in STEP_FRACTIONS if compute_loss_at(fraction) <= max_loss), 0.0)
