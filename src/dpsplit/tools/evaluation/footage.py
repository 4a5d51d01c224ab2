"""The footage of an evaluation: synthetic clips, or the images of a data set, with a warm-up before each camera."""

import functools
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from dpsplit.detector.datasets.dataset import Dataset, ImageSequence
from dpsplit.detector.datasets.labelled_images import LabelledImage, read_image_size
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_RATE_HZ, FRAME_WIDTH, Boxes, Letterbox, Pixels
from dpsplit.detector.view import CameraView
from dpsplit.scenes.clips import Condition, SceneSettings, derive_unseen_seed, render_clip

# A camera runs continuously, so its background and the edge's tracks are filled before any frame is scored, and
# releases follow the last scored frame.
FIXED_WARM_UP_S, MOVING_WARM_UP_S = 30, 8
TRAILING_FRAME_COUNT = 8
_SCORED_FRAME_STEP = 6
_SCORED_FRAMES_PER_CLIP = 6
# A fixed camera's warm-up is long, so one camera provides this many clips in a row.
_CLIPS_PER_FIXED_CAMERA = 4
_CHUNK_IMAGE_COUNT = 300
_CACHED_IMAGE_COUNT = 64  # A warm-up repeats the reference, or the images of a short sequence.


class FootageFrame(NamedTuple):
    """A frame without `labels` is not scored."""

    pixels: Pixels
    labels: Boxes | None = None
    ignore_regions: Boxes = np.empty((0, 5), np.float32)


class Footage(NamedTuple):
    """`is_moving` only sorts the results. With `has_stills`, each frame is unrelated to those before it."""

    view: CameraView
    generate_frames: Callable[[], Iterator[FootageFrame]]
    is_moving: bool = False
    has_stills: bool = False

    def compute_timestamp_s(self, frame_index: int) -> float:
        """The timestamps of stills fall, since a step back resets a detector."""
        return (-frame_index if self.has_stills else frame_index) / self.view.fps


def build_footage_view(index: int = 0, letterbox: Letterbox | None = None, fps: float = FRAME_RATE_HZ) -> CameraView:
    """Return the view of an evaluation's camera. Its warp is as strong as a device's, but no secret."""
    letterbox = letterbox or Letterbox(FRAME_WIDTH, FRAME_HEIGHT)
    return CameraView(fps=fps, warp_secret=index.to_bytes(32), letterbox=letterbox)


def list_synthetic_footage(*, seed: int, clip_count: int, condition: Condition = "day") -> list[Footage]:
    """Return scenes of seeds that pretraining never uses. Half of the clips come from moving cameras."""
    footage = []
    groups = [
        (False, 2 * start, min(_CLIPS_PER_FIXED_CAMERA, (clip_count + 1) // 2 - start))
        for start in range(0, (clip_count + 1) // 2, _CLIPS_PER_FIXED_CAMERA)
    ]
    groups += [(True, index, 1) for index in range(1, clip_count, 2)]
    for is_moving, index, camera_clip_count in groups:
        start = (MOVING_WARM_UP_S if is_moving else FIXED_WARM_UP_S) * FRAME_RATE_HZ
        end = start + (camera_clip_count * _SCORED_FRAMES_PER_CLIP - 1) * _SCORED_FRAME_STEP + 1
        settings = SceneSettings(
            seed=derive_unseen_seed("evaluation", seed, index),
            frame_count=end + TRAILING_FRAME_COUNT,
            condition=condition,
            is_moving=is_moving,
        )
        generate_frames = functools.partial(_render_frames, settings, range(start, end, _SCORED_FRAME_STEP))
        footage.append(Footage(build_footage_view(index), generate_frames, is_moving))
    return footage


def _render_frames(settings: SceneSettings, scored_indexes: range) -> Iterator[FootageFrame]:
    clip = render_clip(settings)
    for index, pixels in enumerate(clip.frames):
        yield FootageFrame(pixels, clip.labels[index] if index in scored_indexes else None, clip.ignore_regions[index])


def list_dataset_footage(dataset: Dataset) -> list[Footage]:
    """Score every image once. Before the first one, a camera sees its reference, or else the images in reverse."""
    sequences = [(sequence, False) for sequence in dataset.sequences if len(sequence.images) > 1]
    if stills := [sequence.images[0] for sequence in dataset.sequences if len(sequence.images) == 1]:
        sequences.append((ImageSequence(stills), True))
    footage = []
    for index, (sequence, has_stills) in enumerate(sequences):
        letterbox = None if has_stills else Letterbox(*read_image_size(sequence.images[0].path))
        view, is_moving = build_footage_view(index, letterbox, sequence.frame_rate_hz), not sequence.is_fixed
        warm_up_count = 0 if has_stills else round((MOVING_WARM_UP_S if is_moving else FIXED_WARM_UP_S) * view.fps)
        for start in range(0, len(sequence.images), _CHUNK_IMAGE_COUNT):
            generate_frames = functools.partial(_read_frames, sequence, start, warm_up_count)
            footage.append(Footage(view, generate_frames, is_moving, has_stills))
    return footage


def _read_frames(sequence: ImageSequence, start: int, warm_up_count: int) -> Iterator[FootageFrame]:
    images, read_frame = sequence.images, functools.lru_cache(_CACHED_IMAGE_COUNT)(LabelledImage.read_frame)
    reference = replace(images[0], path=sequence.reference_path) if sequence.reference_path else None
    period = max(1, 2 * len(images) - 2)
    for index in range(start - warm_up_count, min(start + _CHUNK_IMAGE_COUNT, len(images))):
        frame = read_frame(reference if reference and index < 0 else images[min(index % period, -index % period)])
        yield FootageFrame(*frame) if index >= start else FootageFrame(frame.pixels)
