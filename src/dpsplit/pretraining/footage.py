"""Training clips from a labelled data set: its videos as they are, and its stills as collages."""

import functools
import math
from collections.abc import Sequence
from typing import Any

import cv2
import numpy as np

from dpsplit.datasets.dataset import Dataset, ImageSequence, map_box_classes
from dpsplit.datasets.labelled_images import LabelledImage, read_image_size
from dpsplit.detector.frames import LabelledFrame
from dpsplit.pretraining.clips import PAIR_COUNT, ClipSource, TrainingClip
from dpsplit.pretraining.collages import CollageSampler, Photograph
from dpsplit.pretraining.photographs import read_photograph
from dpsplit.pretraining.sources import build_packaged_source, mix_sources
from dpsplit.privacy.cell_grid import MAX_LOG_ASPECT
from dpsplit.scenes.sprites import CLASS_NAMES

_CACHED_PHOTOGRAPH_COUNT = 256  # about 300 MB
_HISTORY_DURATION_S, _HISTORY_FRAME_COUNT = 60, 5
_PROCEDURAL_SHARE = 0.3


def build_footage_source(dataset: Dataset) -> ClipSource:
    """With only packaged classes, some clips are procedural, so that the network keeps what the data set lacks."""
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
    return mix_sources(entries)


def measure_log_aspects(dataset: Dataset) -> tuple[float, ...]:
    """Return each class's median ln(width / height), and 0 for a class without labels."""
    log_aspects: list[list[float]] = [[] for _ in dataset.class_names]
    for sequence in dataset.sequences:
        width, height = read_image_size(sequence.images[0].path)
        for image in sequence.images:
            for class_index, x0, y0, x1, y1 in image.labels.tolist():
                log_aspects[int(class_index)].append(math.log((x1 - x0) * width / ((y1 - y0) * height)))
    medians = np.clip([np.median(values or [0]) for values in log_aspects], -MAX_LOG_ASPECT, MAX_LOG_ASPECT)
    return tuple(medians.round(2).tolist())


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
