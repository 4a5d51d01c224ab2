"""Training clips from the procedural streets and from the simulator's scenes."""

from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple, TypeAlias

import numpy as np

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_RATE_HZ, INPUT_SCALE, Boxes, LabelledFrame, Pixels
from dpsplit.detector.view import expand_frame
from dpsplit.scenes.clips import FIRST_UNSEEN_SEED, Condition, SceneSettings, build_scene, render_scene
from dpsplit.scenes.sprites import VEHICLE
from dpsplit.scenes.street.camera import sample_log_uniform
from dpsplit.scenes.street.imaging import shift_image
from dpsplit.scenes.street.scene import StreetScene
from dpsplit.scenes.tracks import Track

PAIR_COUNT = 10
_DURATION_S = 40.0
# Fog is absent, as a condition that the weights have not seen and that rounds can learn.
_CONDITIONS: tuple[Condition, ...] = ("day", "day", "day", "night", "rain")


class TrainingClip(NamedTuple):
    """`history` is what the background model has seen. A pair is a labelled frame and its predecessor.

    `instances`, if known, has 1 + the index of the label at each pixel of a clip's only pair.
    """

    history: list[Pixels]
    pairs: list[tuple[Pixels, LabelledFrame]]
    instances: Pixels | None = None


ClipSource: TypeAlias = Callable[[np.random.Generator], TrainingClip]


def _render_clip(
    generator: np.random.Generator, render_frame: Callable[[float], LabelledFrame], gap_s: float
) -> TrainingClip:
    """Some histories are short, as after a start: objects then leave copies of themselves in the background."""
    history_count = generator.choice([1, 3, 5, 7], p=(0.08, 0.17, 0.45, 0.3))
    history = [render_frame(time_s).pixels for time_s in generator.uniform(0, _DURATION_S, history_count)]
    times_s = np.linspace(gap_s, _DURATION_S, PAIR_COUNT)
    return TrainingClip(history, [(render_frame(time_s - gap_s).pixels, render_frame(time_s)) for time_s in times_s])


def sample_street_clip(generator: np.random.Generator, background: LabelledFrame | None = None) -> TrainingClip:
    """Return a procedural street, or its traffic in front of `background`, whose own objects are ignored."""
    seed, is_overhead = int(generator.integers(FIRST_UNSEEN_SEED)), generator.random() < 0.3
    scene = StreetScene(seed, _DURATION_S, background and background.pixels, is_overhead=is_overhead)
    frame_rate_ranges_hz = ((0.96, 6), (6, 16), (16, 30))
    gap_s = 1 / sample_log_uniform(generator, *frame_rate_ranges_hz[generator.choice(3, p=(0.12, 0.82, 0.06))])
    history, pairs, _ = _render_clip(generator, scene.render_frame, gap_s)
    if generator.random() < 0.15:  # The camera shakes, or its view has shifted.
        deviation = sample_log_uniform(generator, 0.3, 10)
        history = [np.asarray(shift_image(pixels, *generator.normal(0, deviation, 2))) for pixels in history]
        pairs = [
            (np.asarray(shift_image(pixels, *generator.normal(0, deviation / 3, 2))), frame) for pixels, frame in pairs
        ]
    if background is not None:
        regions = np.concatenate([background.labels, background.ignore_regions])
        pairs = [
            (pixels, frame._replace(ignore_regions=np.r_[frame.ignore_regions, regions])) for pixels, frame in pairs
        ]
    return TrainingClip(history, pairs)


def sample_synthetic_clip(generator: np.random.Generator) -> TrainingClip:
    """Return one of the simulator's scenes, from a fixed or a moving camera. Some of its people are near."""

    def render_frame(time_s: float) -> LabelledFrame:
        clip = render_scene(scene.select_frame(round(time_s * FRAME_RATE_HZ)))
        return LabelledFrame(expand_frame(clip.frames[0]), clip.labels[0], clip.ignore_regions[0])

    seed, condition = int(generator.integers(FIRST_UNSEEN_SEED)), _CONDITIONS[generator.integers(len(_CONDITIONS))]
    frame_count = round(_DURATION_S * FRAME_RATE_HZ) + 1
    scene = build_scene(SceneSettings(seed, frame_count, condition, is_moving=generator.random() < 0.45))
    if generator.random() < 0.6:
        scene = replace(scene, tracks=[_enlarge_person(generator, track) for track in scene.tracks])
    return _render_clip(generator, render_frame, generator.choice([1, 3, 7], p=(0.9, 0.07, 0.03)) / FRAME_RATE_HZ)


def _enlarge_person(generator: np.random.Generator, track: Track) -> Track:
    appearance, height = track.appearance, int(generator.integers(90, FRAME_HEIGHT))
    if appearance.class_index == VEHICLE or generator.random() < 0.35:
        return track
    appearance = replace(appearance, width=appearance.width * height // appearance.height, height=height)
    return replace(track, appearance=appearance, top=int(generator.integers(min(60, FRAME_HEIGHT + 8 - height))))


def crop_boxes(boxes: Boxes, bounds: tuple[float, ...]) -> tuple[Boxes, Boxes]:
    """Return `boxes` clipped to `bounds` (x0, y0, x1, y1), and the fraction of each one's area that remains."""
    clipped = boxes.copy()
    clipped[:, 1:] = boxes[:, 1:].clip(bounds[:2] * 2, bounds[2:] * 2)
    return clipped, ((clipped[:, 3:] - clipped[:, 1:3]) / np.maximum(boxes[:, 3:] - boxes[:, 1:3], 1e-6)).prod(1)


def scale_boxes(boxes: Boxes, factor: float = INPUT_SCALE) -> Boxes:
    """Scale the corners of rows of (class, x0, y0, x1, y1): by default from box coordinates to input pixels."""
    return boxes * np.array([1, *[factor] * 4], np.float32)
