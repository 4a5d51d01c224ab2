"""The mixtures of clips that a training reads: that of the packaged weights, or that of a labelled data set."""

import functools
from collections.abc import Sequence
from typing import Any

import cv2
import numpy as np

from dpsplit.detector.datasets.dataset import Dataset, ImageSequence, map_box_classes
from dpsplit.detector.datasets.labelled_images import LabelledImage
from dpsplit.detector.frames import LabelledFrame
from dpsplit.scenes.sprites import CLASS_NAMES
from dpsplit.tools.pretraining.clips import (
    PAIR_COUNT,
    ClipSource,
    TrainingClip,
    sample_street_clip,
    sample_synthetic_clip,
)
from dpsplit.tools.pretraining.collages import CollageSampler, Photograph
from dpsplit.tools.pretraining.photographs import read_photograph

_CACHED_PHOTOGRAPH_COUNT = 256  # about 300 MB
_HISTORY_DURATION_S, _HISTORY_FRAME_COUNT = 60, 5
_PROCEDURAL_SHARE = 0.3


def _mix_sources(entries: Sequence[tuple[ClipSource, float]]) -> ClipSource:
    """Return a source that draws from each entry's source in proportion to its weight."""
    weights = np.array([weight for _, weight in entries])
    return lambda generator: entries[generator.choice(len(entries), p=weights / weights.sum())][0](generator)


def build_packaged_source(collages: CollageSampler | None = None) -> ClipSource:
    """Return the mixture of the packaged weights, or its procedural part. The weights are shares of the examples."""
    entries: list[tuple[ClipSource, float]] = [(sample_street_clip, 0.08 / PAIR_COUNT)]
    entries.append((sample_synthetic_clip, 0.13 / PAIR_COUNT))
    if collages is not None:
        entries += [(functools.partial(_sample_staged_clip, collages), 0.11 / PAIR_COUNT), (collages.sample_clip, 0.68)]
    return _mix_sources(entries)


def build_footage_source(dataset: Dataset) -> ClipSource:
    """Return the videos of `dataset` as they are, and its stills as collages.

    With only packaged classes, some clips are procedural, so that the network keeps what the data set lacks.
    """
    videos = [sequence for sequence in dataset.sequences if len(sequence.images) > 1]
    stills = [sequence.images[0] for sequence in dataset.sequences if len(sequence.images) == 1]
    entries: list[tuple[ClipSource, float]] = [
        (functools.partial(_sample_video_clip, video), len(video.images) / PAIR_COUNT) for video in videos
    ]
    if stills:
        entries.append((CollageSampler(_LabelledStills(stills)).sample_clip, len(stills)))
    if all(name.casefold() in CLASS_NAMES for name in dataset.class_names):
        image_count = sum(len(sequence.images) for sequence in dataset.sequences)
        weight = image_count * _PROCEDURAL_SHARE / (1 - _PROCEDURAL_SHARE) / PAIR_COUNT
        entries.append((functools.partial(_sample_procedural_clip, dataset.class_names), weight))
    return _mix_sources(entries)


def _sample_staged_clip(collages: CollageSampler, generator: np.random.Generator) -> TrainingClip:
    return sample_street_clip(generator, collages.sample_background(generator))


def _sample_procedural_clip(class_names: Sequence[str], generator: np.random.Generator) -> TrainingClip:
    def map_classes(frame: LabelledFrame) -> LabelledFrame:
        return frame._replace(labels=map_box_classes(frame.labels, CLASS_NAMES, class_names))

    clip = build_packaged_source()(generator)
    return clip._replace(pairs=[(pixels, map_classes(frame)) for pixels, frame in clip.pairs])


def _sample_video_clip(video: ImageSequence, generator: np.random.Generator) -> TrainingClip:
    count = min(len(video.images), max(2, round(_HISTORY_DURATION_S * video.frame_rate_hz)))
    images = video.images[generator.integers(len(video.images) - count + 1) :][:count]
    history = [images[index].read_frame().pixels for index in generator.integers(count, size=_HISTORY_FRAME_COUNT)]
    indexes = generator.integers(1, count, PAIR_COUNT)
    pairs = [(images[index - 1].read_frame().pixels, images[index].read_frame()) for index in indexes]
    return TrainingClip(history, pairs)


class _LabelledStills(Sequence[Photograph]):
    """Decodes an image at its use. The ellipse inside a box stands for the object's pixels."""

    def __init__(self, images: Sequence[LabelledImage]) -> None:
        self._images = images
        self._read_cached_photograph = functools.lru_cache(_CACHED_PHOTOGRAPH_COUNT)(self._read_photograph)

    def __len__(self) -> int:
        return len(self._images)

    def __getitem__(self, index: Any) -> Any:
        return self._read_cached_photograph(index)

    def _read_photograph(self, index: int) -> Photograph:
        photograph = read_photograph(self._images[index])
        for number, (_, x0, y0, x1, y1) in enumerate(photograph.labels[:255].tolist(), 1):
            cv2.ellipse(
                photograph.instances, (((x0 + x1) / 2, (y0 + y1) / 2), (x1 - x0, y1 - y0), 0), (number,), cv2.FILLED
            )
        return photograph
