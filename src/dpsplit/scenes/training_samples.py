"""Training samples from labelled clips."""

from dpsplit.detector.frames import INPUT_SCALE, Clip, Letterbox
from dpsplit.detector.gradients import FrameLabels, FramePair, TrainingSample
from dpsplit.scenes.clips import Condition, SceneSettings, render_clip

SAMPLE_CLIP_LENGTH = 62
_PAIR_COUNT = 4


def select_training_sample(clip: Clip) -> TrainingSample:
    """Return pairs of consecutive frames, spread over `clip`. A still image is paired with itself."""
    indexes = range(len(clip.frames) - 1, -1, -max(1, (len(clip.frames) - 2) // (_PAIR_COUNT - 1)))[:_PAIR_COUNT][::-1]
    letterbox = Letterbox(*clip.frames.shape[2:0:-1])
    return TrainingSample(
        [
            FramePair(
                *(letterbox.resize_image(frame, INPUT_SCALE) for frame in clip.frames[[max(index - 1, 0), index]])
            )
            for index in indexes
        ],
        [FrameLabels(clip.labels[index], clip.ignore_regions[index]) for index in indexes],
    )


def render_training_sample(seed: int, *, is_moving: bool, condition: Condition = "day") -> TrainingSample:
    return select_training_sample(render_clip(SceneSettings(seed, SAMPLE_CLIP_LENGTH, condition, is_moving)))
