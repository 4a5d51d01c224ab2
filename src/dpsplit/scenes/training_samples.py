"""Training samples from labelled clips."""

from collections.abc import Callable, Sequence
from typing import TypeVar

from dpsplit.detector.frames import LabelledFrame
from dpsplit.detector.gradients import FrameLabels, FramePair, TrainingSample
from dpsplit.detector.view import expand_frame
from dpsplit.scenes.clips import Condition, SceneSettings, render_clip

FrameT = TypeVar("FrameT")
SAMPLE_CLIP_LENGTH = 62
_PAIR_COUNT = 4


def select_training_sample(frames: Sequence[FrameT], read_frame: Callable[[FrameT], LabelledFrame]) -> TrainingSample:
    """Return pairs of consecutive frames, spread over `frames`. A still image is paired with itself."""
    pairs, labels = [], []
    for index in range(len(frames) - 1, -1, -max(1, (len(frames) - 2) // (_PAIR_COUNT - 1)))[:_PAIR_COUNT][::-1]:
        frame = read_frame(frames[index])
        pairs.append(FramePair(read_frame(frames[max(index - 1, 0)]).pixels, frame.pixels))
        labels.append(FrameLabels(frame.labels, frame.ignore_regions))
    return TrainingSample(pairs, labels)


def render_training_sample(seed: int, *, is_moving: bool, condition: Condition = "day") -> TrainingSample:
    clip = render_clip(SceneSettings(seed, SAMPLE_CLIP_LENGTH, condition, is_moving))
    frames = list(map(LabelledFrame, clip.frames, clip.labels, clip.ignore_regions))
    return select_training_sample(frames, lambda frame: frame._replace(pixels=expand_frame(frame.pixels)))
