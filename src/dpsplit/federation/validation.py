"""The check of a candidate model on public data. It reads no device data, so it costs no privacy."""

from collections.abc import Callable, Sequence

import numpy as np

from dpsplit.data.frames import Clip
from dpsplit.data.scenes import SceneSettings, derive_unseen_seed, render_clip
from dpsplit.detector.gradients import compute_loss
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.protocol.configuration import RoundSettings

STEP_FRACTIONS = (1.0, 0.5, 0.25)
LOSS_TOLERANCE = 0.05
CLIP_COUNT = 16


def load_validation_clips(settings: RoundSettings, class_names: Sequence[str]) -> list[Clip]:
    return [
        render_clip(
            SceneSettings(
                seed=derive_unseen_seed("round validation", 0, index),
                frame_count=settings.training_frame_count,
                is_moving=index % 2 == 1,
            )
        )
        for index in range(CLIP_COUNT)
    ]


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
