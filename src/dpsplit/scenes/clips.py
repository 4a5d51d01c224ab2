"""Synthetic street clips. `build_scene` describes a clip, `render_scene` composites it, and `render_clip` does both."""

import functools
import math
import random
from dataclasses import dataclass, replace
from typing import Literal, TypeAlias

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, Boxes, Clip, Pixels
from dpsplit.scenes.backgrounds import BLOCK_WIDTH, render_background
from dpsplit.scenes.canary_pixels import plant_canary
from dpsplit.scenes.sprites import render_sprite
from dpsplit.scenes.tracks import SCORED_MARGIN, Track, TrackSampler

Condition: TypeAlias = Literal["day", "night", "rain", "fog"]
FIRST_UNSEEN_SEED = 2**40
MAX_CAMERA_SPEED = 6.0
RAIN_STREAK_PROBABILITY, RAIN_STREAK_LENGTH, RAIN_STREAK_BRIGHTNESS = 0.03, 8, 45
_MAX_BLOCK_COUNT = 8
_FRAME_VALUE_COUNT = FRAME_HEIGHT * FRAME_WIDTH * 3
_CONDITION_GAINS = {"night": (0.6, 0.42, 0.2), "fog": (0.4, 0.4, 0.4)}
_CONDITION_OFFSETS = {"fog": 125.0}


@dataclass(frozen=True)
class SceneSettings:
    """`activity` is the expected fraction of frames with an object in view.

    `condition` and `has_canary` change nothing else in the clip.
    """

    seed: int
    frame_count: int
    condition: Condition = "day"
    is_moving: bool = False
    activity: float = 1.0
    has_canary: bool = False
    object_count: int | None = None  # in view at an `activity` of 1; by default 1 to 5


@dataclass(frozen=True)
class Lighting:
    """pixel = clip(gain * color + offset + noise_scale * N(0, 1) + rain streaks). The arrays are float32[3]."""

    gain: NDArray[np.float32]
    offset: NDArray[np.float32]
    noise_scale: NDArray[np.float32]
    has_rain: bool


@dataclass(frozen=True)
class Scene:
    """Frame t is `background[:, camera_lefts[t]:][:, :256]`, then the sprites of `tracks` in order, then `lighting`."""

    settings: SceneSettings
    background: Pixels
    camera_lefts: NDArray[np.int64]
    tracks: list[Track]
    lighting: Lighting

    def select_frame(self, index: int) -> "Scene":
        """Return a scene whose only frame shows what frame `index` does, with sensor noise of its own."""
        tracks = [
            replace(track, center_x=track.center_x + track.speed * index, first_phase=track.compute_phase(index))
            for track in self.tracks
        ]
        settings = replace(self.settings, seed=self.settings.seed + index, frame_count=1)
        return replace(self, settings=settings, camera_lefts=self.camera_lefts[[index]], tracks=tracks)


def derive_unseen_seed(purpose: str, seed: int, index: int) -> int:
    """Return a scene seed outside the range that pretraining uses, independent for different arguments."""
    return random.Random(f"{purpose} {seed} {index}").randrange(FIRST_UNSEEN_SEED, 2**62)


def sample_lighting(generator: random.Random, condition: Condition) -> Lighting:
    haze = 0.5 * generator.random() ** 2
    white_balance = np.array([generator.uniform(0.85, 1.15) for _ in range(3)], np.float32)
    condition_gain = np.array(_CONDITION_GAINS.get(condition, (1, 1, 1)), np.float32)
    return Lighting(
        gain=(condition_gain * white_balance * generator.uniform(0.35, 1.1) * (1 - haze)).astype(np.float32),
        offset=condition_gain * 180 * haze + _CONDITION_OFFSETS.get(condition, 0.0),
        noise_scale=condition_gain * generator.uniform(0, 8),
        has_rain=condition == "rain",
    )


def build_scene(settings: SceneSettings) -> Scene:
    generator = random.Random(2 * settings.seed + settings.is_moving)
    background_seed, horizon_y = generator.getrandbits(64), FRAME_HEIGHT * generator.uniform(0.3, 0.5)
    lighting = sample_lighting(generator, settings.condition)
    generator.random()  # This unused draw keeps each seed's scene equal to the one on which it was scored.
    camera_speed = generator.uniform(-MAX_CAMERA_SPEED, MAX_CAMERA_SPEED) if settings.is_moving else 0.0

    camera_lefts = np.floor(camera_speed * np.arange(settings.frame_count)).astype(np.int64)
    camera_lefts += (BLOCK_WIDTH - FRAME_WIDTH) // 2 - camera_lefts.min()
    block_count = math.ceil((camera_lefts.max() + FRAME_WIDTH) / BLOCK_WIDTH)
    background = render_background(background_seed, horizon_y, min(block_count, _MAX_BLOCK_COUNT))
    if block_count > _MAX_BLOCK_COUNT:
        camera_lefts %= background.shape[1]
        background = np.concatenate([background, background[:, :FRAME_WIDTH]], axis=1)

    sampler = TrackSampler(generator, horizon_y, camera_speed)
    tracks = sampler.sample_traffic(settings.frame_count, settings.activity, settings.object_count)
    return Scene(settings, background, camera_lefts, tracks, lighting)


def list_visible_frames(track: Track, frame_count: int) -> NDArray[np.int64]:
    entry_time, exit_time = track.compute_visible_times()
    frame_indexes = np.arange(int(max(entry_time, 0)), int(min(exit_time + 1, frame_count)))
    lefts = track.compute_lefts(frame_indexes)
    return frame_indexes[(lefts < FRAME_WIDTH) & (lefts + track.appearance.width > 0)]


def compute_labels(scene: Scene) -> tuple[list[Boxes], list[Boxes]]:
    """Return each frame's labels and ignore regions. An object is ignored while its centre is near or past a border."""
    frame_count = scene.settings.frame_count
    labels: list[list[tuple[int, ...]]] = [[] for _ in range(frame_count)]
    ignore_regions: list[list[tuple[int, ...]]] = [[] for _ in range(frame_count)]
    for track in scene.tracks:
        appearance, frame_indexes = track.appearance, list_visible_frames(track, frame_count)
        entry_time, exit_time = track.compute_crossing_times(SCORED_MARGIN)
        top, bottom = max(track.top, 0), min(track.top + appearance.height, FRAME_HEIGHT)
        for index, left in zip(frame_indexes.tolist(), track.compute_lefts(frame_indexes).tolist(), strict=True):
            row = (appearance.class_index, max(left, 0), top, min(left + appearance.width, FRAME_WIDTH), bottom)
            (labels if entry_time <= index < exit_time else ignore_regions)[index].append(row)
    return (
        [np.array(rows, np.float32).reshape(-1, 5) for rows in labels],
        [np.array(rows, np.float32).reshape(-1, 5) for rows in ignore_regions],
    )


@functools.cache
def _get_noise_pool() -> NDArray[np.float32]:
    """Sensor noise is a window at a random offset of this pool: drawing it per frame would dominate rendering."""
    return np.random.default_rng(0).standard_normal(8 * _FRAME_VALUE_COUNT, np.float32)


def _apply_lighting(frames: Pixels, lighting: Lighting, seed: int) -> None:
    generator = np.random.default_rng(seed % 2**64)
    gain, offset, noise_scale = (
        np.tile(channel_values, FRAME_WIDTH)
        for channel_values in (lighting.gain, lighting.offset, lighting.noise_scale)
    )
    noise_pool = _get_noise_pool()
    noise_starts = generator.integers(len(noise_pool) - _FRAME_VALUE_COUNT, size=len(frames))
    values, noise = np.empty((2, FRAME_HEIGHT, FRAME_WIDTH * 3), np.float32)
    for frame, start in zip(frames.reshape(-1, *values.shape), noise_starts, strict=True):
        np.multiply(frame, gain, out=values)
        values += offset
        values += np.multiply(noise_pool[start : start + _FRAME_VALUE_COUNT].reshape(values.shape), noise_scale, noise)
        if lighting.has_rain:
            bands = values.reshape(-1, RAIN_STREAK_LENGTH, FRAME_WIDTH, 3)
            band_indexes, columns = np.nonzero(generator.random((len(bands), FRAME_WIDTH)) < RAIN_STREAK_PROBABILITY)
            bands[band_indexes, :, columns] += RAIN_STREAK_BRIGHTNESS
        frame[:] = np.clip(values, 0, 255, out=values)


def render_frames(scene: Scene) -> Pixels:
    frame_count = scene.settings.frame_count
    placements: list[list[tuple[Image.Image, tuple[int, int]]]] = [[] for _ in range(frame_count)]
    for track in scene.tracks:
        frame_indexes = list_visible_frames(track, frame_count)
        lefts, phases = track.compute_lefts(frame_indexes).tolist(), [*map(track.compute_phase, frame_indexes.tolist())]
        sprites = {phase: Image.fromarray(render_sprite(track.appearance, phase)) for phase in set(phases)}
        for index, left, phase in zip(frame_indexes, lefts, phases, strict=True):
            placements[index].append((sprites[phase], (left, track.top)))

    background = Image.fromarray(scene.background)
    frames = np.empty((frame_count, FRAME_HEIGHT, FRAME_WIDTH, 3), np.uint8)
    for frame, camera_left, frame_placements in zip(frames, scene.camera_lefts.tolist(), placements, strict=True):
        image = background.crop((camera_left, 0, camera_left + FRAME_WIDTH, FRAME_HEIGHT))
        for sprite, position in frame_placements:
            image.paste(sprite, position, sprite)
        frame[:] = np.asarray(image)
    _apply_lighting(frames, scene.lighting, scene.settings.seed)
    if scene.settings.has_canary:
        plant_canary(frames)
    return frames


def render_scene(scene: Scene) -> Clip:
    return Clip(render_frames(scene), *compute_labels(scene))


def render_clip(settings: SceneSettings) -> Clip:
    """Return the same clip for the same `settings`, at 15 frames/s."""
    return render_scene(build_scene(settings))
