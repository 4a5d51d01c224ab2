"""Training clips: the frames that a camera saw in the last 36 s, then consecutive labelled frames."""

from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple, TypeAlias

import cv2
import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_RATE_HZ, FRAME_WIDTH, PADDING_VALUE, Boxes
from dpsplit.scenes.clips import Condition, SceneSettings, build_scene, render_scene
from dpsplit.scenes.street.camera import (
    IMAGE_HEIGHT,
    IMAGE_WIDTH,
    sample_log_uniform,
)
from dpsplit.scenes.street.imaging import shift_image
from dpsplit.scenes.street.scene import LabelledFrame, StreetScene

CLIP_LENGTH = 80
_CLIP_START_S = 36.0
HISTORY_TIMES_S = np.r_[np.linspace(-_CLIP_START_S, -7, 29), np.linspace(-6, -0.5, 11)]  # from the clip's first frame
_SYNTHETIC_CLIP_PERIOD = 5
_WIDESCREEN_PADDING_ROW_COUNT = 48


class TrainingClip(NamedTuple):
    history: list[LabelledFrame]
    frames: list[LabelledFrame]
    gap_s: float
    is_stylized: bool = False  # Its objects look unlike those in use, so finding still ones would not transfer.


ClipSource: TypeAlias = Callable[[int], TrainingClip]  # from a seed


def list_frame_times(gap_s: float) -> NDArray[np.float64]:
    """Return the times of a clip's history and frames, in seconds from its first frame."""
    return np.r_[HISTORY_TIMES_S, gap_s * np.arange(CLIP_LENGTH)]


def sample_procedural_clip(seed: int) -> TrainingClip:
    """Return a procedural street or, for every fifth seed, one of the simulator's synthetic scenes by day."""
    return _sample_street_clip(seed) if seed % _SYNTHETIC_CLIP_PERIOD else sample_synthetic_clip(seed)


def _sample_street_clip(seed: int) -> TrainingClip:
    generator = np.random.default_rng([seed, 1])
    frame_rate_ranges = ((0.96, 6), (6, 16), (16, 30))
    gap_s = 1 / sample_log_uniform(generator, *frame_rate_ranges[generator.choice(3, p=(0.2, 0.74, 0.06))])
    scene = StreetScene(seed, _CLIP_START_S + CLIP_LENGTH * gap_s)
    history = [scene.render_frame(time_s) for time_s in _CLIP_START_S + HISTORY_TIMES_S]
    frames = [scene.render_frame(_CLIP_START_S + index * gap_s) for index in range(CLIP_LENGTH)]
    if generator.random() < 0.2:  # The view shifted after some of the history.
        shift = generator.normal(0, sample_log_uniform(generator, 0.3, 15), 2)
        for frame in history[: generator.integers(len(history)) + 1]:
            frame.pixels[:] = shift_image(frame.pixels, *shift)
    if generator.random() < 0.12:  # The automatic exposure changes faster than the background's gain follows.
        times_s = list_frame_times(gap_s)
        offsets = (times_s[:, None] - generator.choice(times_s, 2)) / generator.uniform(0.4, 2, 2)
        for frame, gain in zip(history + frames, np.exp(-(offsets**2)) @ generator.uniform(-0.3, 0.2, 2), strict=True):
            frame.pixels[:] = cv2.convertScaleAbs(frame.pixels, alpha=1 + gain)
    if generator.random() < 0.35:
        history, frames = ([_crop_to_widescreen(frame) for frame in part] for part in (history, frames))

    return TrainingClip(history, frames, gap_s, is_stylized=True)


def _crop_to_widescreen(frame: LabelledFrame) -> LabelledFrame:
    frame.pixels[:_WIDESCREEN_PADDING_ROW_COUNT] = frame.pixels[-_WIDESCREEN_PADDING_ROW_COUNT:] = PADDING_VALUE
    top = _WIDESCREEN_PADDING_ROW_COUNT * FRAME_HEIGHT / IMAGE_HEIGHT
    bounds = (0, top, FRAME_WIDTH, FRAME_HEIGHT - top)
    return LabelledFrame(frame.pixels, *crop_labels(frame.labels, frame.ignore_regions, bounds))


def crop_labels(labels: Boxes, ignore_regions: Boxes, bounds: tuple[float, ...]) -> tuple[Boxes, Boxes]:
    """Clip the boxes to `bounds`, (x0, y0, x1, y1). A label that loses 60% of its area becomes an ignore region."""
    boxes = np.concatenate([labels, ignore_regions])
    full_sizes = boxes[:, 3:] - boxes[:, 1:3]
    boxes[:, 1:] = boxes[:, 1:].clip(bounds[:2] * 2, bounds[2:] * 2)
    fractions = ((boxes[:, 3:] - boxes[:, 1:3]) / full_sizes).prod(1)
    is_scored = (fractions > 0.4) & (np.arange(len(boxes)) < len(labels))
    return boxes[is_scored], boxes[~is_scored & (fractions > 0)]


def sample_synthetic_clip(seed: int, condition: Condition = "day") -> TrainingClip:
    def render_frame(time_s: float) -> LabelledFrame:
        index = round((_CLIP_START_S + time_s) * FRAME_RATE_HZ)
        tracks = [
            replace(track, center_x=center_x, first_phase=track.first_phase + index * track.is_animated)
            for track in scene.tracks
            if abs((center_x := track.center_x + track.speed * index) - FRAME_WIDTH / 2) < FRAME_WIDTH
        ]
        settings = replace(scene.settings, seed=seed + index, frame_count=1)
        clip = render_scene(replace(scene, settings=settings, camera_lefts=scene.camera_lefts[:1], tracks=tracks))
        pixels = cv2.resize(clip.frames[0], (IMAGE_WIDTH, IMAGE_HEIGHT), interpolation=cv2.INTER_NEAREST)
        return LabelledFrame(np.asarray(pixels, np.uint8), clip.labels[0], clip.ignore_regions[0])

    generator = np.random.default_rng([seed, 1])
    stride = int(generator.choice([1, 3, 7, 15], p=(0.88, 0.06, 0.03, 0.03)))
    frame_count = int(_CLIP_START_S * FRAME_RATE_HZ) + CLIP_LENGTH * stride
    scene = build_scene(SceneSettings(seed, frame_count, condition, activity=min(1, generator.uniform(0.3, 2))))
    frames = list(map(render_frame, list_frame_times(stride / FRAME_RATE_HZ)))
    history, frames = frames[:-CLIP_LENGTH], frames[-CLIP_LENGTH:]
    return TrainingClip(history, frames, stride / FRAME_RATE_HZ)
