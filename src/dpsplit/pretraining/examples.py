"""Turns training clips into the arrays that the network trains on. No pixel is kept."""

import math
import mmap
from collections.abc import Sequence
from typing import TypeAlias

import cv2
import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from dpsplit.common.parallel import ProgressCallback, map_in_processes
from dpsplit.detector.background import BackgroundModel, stack_blocks
from dpsplit.detector.frames import Boxes
from dpsplit.detector.targets import assign_targets
from dpsplit.pretraining.clips import CLIP_LENGTH, HISTORY_TIMES_S, ClipSource, TrainingClip
from dpsplit.scenes.street.scene import LabelledFrame

# Tensors by name. The first axis of each is the clip.
Examples: TypeAlias = dict[str, Tensor]
_FRAME_COUNT = 8  # per clip


def _ignore_absorbed_objects(
    frame: LabelledFrame, history: Sequence[LabelledFrame], max_absorbed_fraction: float
) -> tuple[Boxes, Boxes]:
    """Ignore each object that was at its position in more than `max_absorbed_fraction` of `history`."""
    earlier_labels = np.concatenate([earlier.labels for earlier in history])
    tolerances = 0.25 * np.tile(frame.labels[:, 3:] - frame.labels[:, 1:3], 2)
    match_counts = (np.abs(frame.labels[:, 1:] - earlier_labels[:, None, 1:]) < tolerances).all(2).sum(0)
    is_absorbed = match_counts > max_absorbed_fraction * len(history)
    return frame.labels[~is_absorbed], np.concatenate([frame.ignore_regions, frame.labels[is_absorbed]])


def _build_arrays(generator: np.random.Generator, clip: TrainingClip) -> dict[str, NDArray[np.generic]]:
    background, features, targets = BackgroundModel(), [], []
    has_history = generator.random() > 0.2
    if has_history:
        for frame, time_s in zip(clip.history, HISTORY_TIMES_S, strict=True):
            background.compute_features(frame.pixels, time_s)
    max_absorbed_fraction = 0.45 if clip.is_stylized else math.inf
    period = CLIP_LENGTH // _FRAME_COUNT
    for index, frame in enumerate(clip.frames):
        if has_history and index % period < period - 2:
            continue
        planes = background.compute_features(frame.pixels, index * clip.gap_s)
        if index % period == period - 1:
            features.append(stack_blocks(planes))
            history = clip.history if has_history else clip.frames[:index]
            targets.append(assign_targets(*_ignore_absorbed_objects(frame, history, max_absorbed_fraction)))
    return {"features": np.array(features), "targets": np.array(targets, np.float16)}


def _build_clip_examples(source: ClipSource, seed: int) -> Examples:
    generator, clip = np.random.default_rng([seed, 2]), source(seed)
    arrays = _build_arrays(generator, clip)
    return {name: torch.from_numpy(array) for name, array in arrays.items()}


def render_examples(source: ClipSource, seeds: range, on_progress: ProgressCallback | None = None) -> Examples:
    """Render one clip per seed on all cores, into memory that forked processes share. A clip takes 2 MB."""
    cv2.setNumThreads(1)
    torch.set_num_threads(1)
    examples = {}
    for name, tensor in _build_clip_examples(source, seeds[0]).items():
        shape = (len(seeds), *tensor.shape)
        buffer = mmap.mmap(-1, math.prod(shape) * tensor.element_size())
        examples[name] = torch.frombuffer(buffer, dtype=tensor.dtype).reshape(shape)

    def store_clip(index: int) -> None:
        for name, tensor in _build_clip_examples(source, seeds[index]).items():
            examples[name][index] = tensor

    list(map_in_processes(store_clip, range(len(seeds)), on_progress))
    return examples
