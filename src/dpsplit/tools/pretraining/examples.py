"""Turns training clips into the arrays that the network trains on, as a camera's letterbox and warp would."""

import functools
from collections.abc import Iterator, Sequence
from typing import NamedTuple, TypeAlias

import cv2
import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.background import BackgroundModel, reduce_frame
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_RATE_HZ, FRAME_WIDTH, INPUT_SCALE, PADDING_VALUE, Boxes, Pixels
from dpsplit.detector.targets import assign_targets
from dpsplit.detector.view import CameraView
from dpsplit.detector.warp import SecretWarp
from dpsplit.scenes.sprites import CLASS_NAMES, CYCLIST, PEDESTRIAN, VEHICLE
from dpsplit.tools.pretraining.clips import ClipSource, TrainingClip, crop_boxes

# "image" and "motion" are planes, "identities" marks heads and plates, and "targets" is that of `assign_targets`.
Example: TypeAlias = dict[str, NDArray[np.generic]]
_WARP_COUNT = 24
_HISTORY_INTERVAL_S = 5.0
_MIN_FRACTION_IN_VIEW = 0.35
_SUBPIXEL_BITS = 3
_MIN_NEAR_HEIGHT = 40  # of a person whose head is measured in the mask, in box coordinates
_HEAD_ASPECT = 1.3  # height / width


class IdentityRegion(NamedTuple):
    """The ellipse of a likely head or plate, in box coordinates."""

    is_plate: bool
    x: float
    y: float
    half_width: float
    half_height: float


class ObservedFrame(NamedTuple):
    """The planes of a warped frame. `previous` and `background` are in box coordinates, and gave its `motion`."""

    image: Pixels
    previous: Pixels
    background: Pixels
    motion: Pixels
    identity_regions: list[IdentityRegion]
    targets: NDArray[np.float32]


@functools.cache
def _get_warp(index: int) -> SecretWarp:
    """Index 0 is no warp."""
    return SecretWarp(CameraView(fps=FRAME_RATE_HZ, warp_secret=bytes([index]) * 32 if index else None))


def _sample_bounds(generator: np.random.Generator) -> tuple[int, int, int, int]:
    """Return the area that a source of some aspect ratio fills."""
    margin_x, margin_y = ((0, 0), (0, 24), (0, int(generator.integers(40))), (int(generator.integers(70)), 0))[
        generator.choice(4, p=(0.6, 0.3, 0.06, 0.04))
    ]
    return margin_x, margin_y, FRAME_WIDTH - margin_x, FRAME_HEIGHT - margin_y


def _measure_head_height(instances: Pixels, number: int, top: float, estimate: float) -> float:
    """Return the height that follows from the width of object `number` at the level of its eyes."""
    for _ in range(2):
        row = min(round((top + 0.4 * estimate) * INPUT_SCALE), len(instances) - 1)
        estimate = min(_HEAD_ASPECT * np.count_nonzero(instances[row] == number) / INPUT_SCALE, 1.4 * estimate)
    return estimate


def list_identity_regions(
    generator: np.random.Generator, labels: Boxes, instances: Pixels | None, class_names: Sequence[str]
) -> list[IdentityRegion]:
    """Return the likely heads and plates. An object of a custom class may have both."""
    regions = []
    for number, (class_index, left, top, right, bottom) in enumerate(labels.tolist(), 1):
        x, width, height = (left + right) / 2, right - left, bottom - top
        name = class_names[int(class_index)].casefold()
        if name not in (CLASS_NAMES[PEDESTRIAN], CLASS_NAMES[CYCLIST]):
            plate_x = x + width * generator.uniform(-0.42, 0.42) * (generator.random() < 0.5)
            radius = min(width, height) * generator.uniform(0.13, 0.24)
            plate_y = top + height * generator.normal(0.72, 0.04)
            regions.append(IdentityRegion(True, plate_x, plate_y, radius, 0.45 * radius))
        if name != CLASS_NAMES[VEHICLE]:
            is_cyclist = name == CLASS_NAMES[CYCLIST]
            # A wide box has only the upper part of a person.
            size = max(height / 6.3, min(0.36 * width, 0.3 * height) * (not is_cyclist))
            if instances is not None and not is_cyclist and height > _MIN_NEAR_HEIGHT:
                size = np.clip(_measure_head_height(instances, number, top, size), size, 0.6 * height)
            size *= generator.uniform(0.9, 1.2)
            half_width = (1.1 if is_cyclist and instances is None else 0.45) * size
            if instances is not None:
                rows = instances[round(top * INPUT_SCALE) : round((top + 0.7 * size) * INPUT_SCALE) + 1]
                columns = np.nonzero(rows == number)[1]
                x = (columns.mean() + 0.5) / INPUT_SCALE if len(columns) else x
            x += generator.normal(0, 0.07 * size)
            regions.append(IdentityRegion(False, x, top + 0.47 * size, half_width, 0.56 * size))
    return regions


def mark_identities(generator: np.random.Generator, regions: Sequence[IdentityRegion]) -> Pixels:
    """Return a mask of `regions` and of areas elsewhere, so that a repainted area is no sign of an object."""
    mask = np.zeros((FRAME_HEIGHT, FRAME_WIDTH), np.uint8)
    ellipses = [region[1:] for region in regions] + [
        (*generator.uniform(0, mask.shape[::-1]), *generator.uniform(1, 1.4, 2) * 9 ** generator.random())
        for _ in range(3)
    ]
    for x, y, *radii in ellipses:
        if min(x, y) < 0:
            continue
        center, axes = (
            [max(0, round(value * 2**_SUBPIXEL_BITS)) for value in pair]
            for pair in ((x - 0.5, y - 0.5), np.subtract(radii, 0.3))
        )
        cv2.ellipse(mask, center, axes, 0, 0, 360, (1,), cv2.FILLED, shift=_SUBPIXEL_BITS)
    return mask


def observe_clip(
    generator: np.random.Generator, clip: TrainingClip, class_names: Sequence[str]
) -> Iterator[ObservedFrame]:
    """Yield one frame for each pair of `clip`."""
    warp, bounds = _get_warp(int(generator.integers(-3, _WARP_COUNT).clip(0))), _sample_bounds(generator)
    left, top, right, bottom = (INPUT_SCALE * bound for bound in bounds)
    # A source with fewer pixels than the input is enlarged by repeating pixels.
    scale = generator.uniform(0.45, 0.9) if generator.random() < 0.15 else 1
    background = BackgroundModel()

    def observe_frame(pixels: Pixels, timestamp_s: float) -> tuple[Pixels, Pixels]:
        if scale < 1:
            reduced = cv2.resize(pixels, None, None, scale, scale)
            pixels = np.asarray(cv2.resize(reduced, pixels.shape[1::-1], interpolation=cv2.INTER_NEAREST_EXACT))
        planes = warp.transform_frame(np.array(cv2.split(pixels), np.uint8).transpose(1, 2, 0)).transpose(2, 0, 1)
        planes[:, :top] = planes[:, bottom:] = planes[..., :left] = planes[..., right:] = PADDING_VALUE
        return planes, background.compute_features(planes.transpose(1, 2, 0), timestamp_s)

    for index, pixels in enumerate(clip.history):
        observe_frame(pixels, index * _HISTORY_INTERVAL_S)
    timestamp_s = (len(clip.history) - 1) * _HISTORY_INTERVAL_S  # Frames at this time do not enter the background.
    for previous_pixels, frame in clip.pairs:
        previous, _ = observe_frame(previous_pixels, timestamp_s)
        image, motion = observe_frame(frame.pixels, timestamp_s)
        boxes, fractions = crop_boxes(np.concatenate([frame.labels, frame.ignore_regions]), bounds)
        is_label = (fractions > _MIN_FRACTION_IN_VIEW) & (np.arange(len(boxes)) < len(frame.labels))
        yield ObservedFrame(
            image,
            reduce_frame(previous.transpose(1, 2, 0)),
            background.median,
            motion,
            list_identity_regions(generator, frame.labels, clip.instances, class_names),
            assign_targets(boxes[is_label], boxes[~is_label & (fractions > 0)]),
        )


def build_examples(generator: np.random.Generator, clip: TrainingClip, class_names: Sequence[str]) -> Iterator[Example]:
    """Yield one example for each pair of `clip`."""
    for frame in observe_clip(generator, clip, class_names):
        identities = mark_identities(generator, frame.identity_regions)
        yield {"image": frame.image, "motion": frame.motion, "identities": identities, "targets": frame.targets}


def generate_examples(
    source: ClipSource, generator: np.random.Generator, class_names: Sequence[str] = CLASS_NAMES
) -> Iterator[Example]:
    while True:
        yield from build_examples(generator, source(generator), class_names)
