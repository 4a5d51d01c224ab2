"""Training samples from the synthetic scenes."""

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, INPUT_SCALE, Letterbox
from dpsplit.detector.training_sample import FrameLabels, FramePair, TrainingSample
from dpsplit.scenes.clips import Condition, SceneSettings, render_clip

_PAIR_COUNT, _PAIR_STRIDE = 4, 20


def render_training_sample(seed: int, *, is_moving: bool, condition: Condition = "day") -> TrainingSample:
    clip = render_clip(SceneSettings(seed, (_PAIR_COUNT - 1) * _PAIR_STRIDE + 2, condition, is_moving))
    indexes, letterbox = range(1, len(clip.frames), _PAIR_STRIDE), Letterbox(FRAME_WIDTH, FRAME_HEIGHT)
    return TrainingSample(
        [
            FramePair(*(letterbox.resize_image(frame, INPUT_SCALE) for frame in clip.frames[index - 1 : index + 1]))
            for index in indexes
        ],
        [FrameLabels(clip.labels[index], clip.ignore_regions[index]) for index in indexes],
    )
