"""Training clips from labelled footage of fixed cameras."""

import numpy as np

from dpsplit.common.errors import InvalidInputError
from dpsplit.datasets.dataset import Dataset
from dpsplit.datasets.labelled_images import LabelledImage, read_image
from dpsplit.detector.frames import INPUT_SCALE, Letterbox
from dpsplit.pretraining.clips import CLIP_LENGTH, HISTORY_TIMES_S, TrainingClip, sample_procedural_clip
from dpsplit.scenes.sprites import CLASS_NAMES
from dpsplit.scenes.street.scene import LabelledFrame

_MIN_SEQUENCE_LENGTH = CLIP_LENGTH + len(HISTORY_TIMES_S)


class FootageClips:
    """Every second clip is procedural, so that the network keeps the classes and conditions that the footage lacks."""

    def __init__(self, dataset: Dataset) -> None:
        if unknown_names := [name for name in dataset.count_labels() if name.casefold() not in CLASS_NAMES]:
            raise InvalidInputError(
                f"{dataset.path}: the network has the classes {', '.join(CLASS_NAMES)}, got {unknown_names[0]!r}"
            )
        self._sequences = dataset.map_classes(CLASS_NAMES).sequences
        for sequence in self._sequences:
            if len(sequence.images) < _MIN_SEQUENCE_LENGTH:
                raise InvalidInputError(
                    f"{sequence.images[0].path}: a fixed camera's sequence needs at least {_MIN_SEQUENCE_LENGTH} "
                    f"consecutive frames, got {len(sequence.images)}"
                )

    def sample_clip(self, seed: int) -> TrainingClip:
        """The history is the frames before the clip, cyclically."""
        if seed % 2 == 0:
            return sample_procedural_clip(seed)
        generator, lengths = np.random.default_rng(seed), np.array([len(entry.images) for entry in self._sequences])
        sequence = self._sequences[generator.choice(len(lengths), p=lengths / lengths.sum())]
        images, start = sequence.images, int(generator.integers(len(sequence.images) - CLIP_LENGTH + 1))
        history_rate_hz = min(sequence.frame_rate_hz, (len(images) - CLIP_LENGTH) / -HISTORY_TIMES_S[0])
        history = [_read_frame(images[start + min(-1, int(time_s * history_rate_hz))]) for time_s in HISTORY_TIMES_S]
        frames = list(map(_read_frame, images[start : start + CLIP_LENGTH]))
        return TrainingClip(history, frames, 1 / sequence.frame_rate_hz)


def _read_frame(entry: LabelledImage) -> LabelledFrame:
    image = read_image(entry.path)
    letterbox = Letterbox(*image.size)
    labels, ignore_regions = map(letterbox.map_labels_to_input, (entry.labels, entry.ignore_regions))
    return LabelledFrame(letterbox.resize_image(image, INPUT_SCALE), labels, ignore_regions)
