"""Makes training clips of still photographs: tiles of them, pasted objects, and the motion that a camera would see.

A photograph has no background and no previous frame. Both are composed by erasing and shifting its objects' pixels.
"""

import functools
import math
from collections.abc import Sequence
from typing import NamedTuple

import cv2
import numpy as np
from cv2.typing import MatLike

from dpsplit.detector.frames import INPUT_SCALE, Boxes, LabelledFrame, Pixels
from dpsplit.detector.overlap import compute_iou
from dpsplit.scenes.sprites import CYCLIST, PEDESTRIAN, VEHICLE
from dpsplit.scenes.street import imaging
from dpsplit.scenes.street.camera import IMAGE_HEIGHT, IMAGE_SIZE, IMAGE_WIDTH, sample_log_uniform
from dpsplit.tools.pretraining.clips import TrainingClip, crop_boxes, scale_boxes

_MAX_OBJECT_COUNT = 254
_MIN_LABEL_SIZE_PIXELS, _MIN_FRACTION_IN_VIEW, _MIN_UNCOVERED_FRACTION = 9, 0.3, 0.3
_MIN_CUTOUT_HEIGHT_PIXELS, _MAX_CUTOUT_SIZE_PIXELS = 36, 256
_CLASS_MIXES = (
    (1, 0, 0),
    (0.7, 0.2, 0.1),
    (0.35, 0.3, 0.35),
    (0.4, 0.5, 0.1),
    (0.5, 0.5, 0),
    (0.05, 0.05, 0.9),
    (0, 0, 1),
)
_EFFECT_COUNT = 96
_MIN_PORTRAIT_WIDTH_PIXELS = 64
_PORTRAIT_PROBABILITY = 0.12  # of a collage with near people
_OTHER_RIDER_PROBABILITY = 0.4  # of a pasted cyclist with the upper body of a pedestrian
_CYCLIST_PHOTOGRAPH_WEIGHT = 4  # how much more often a photograph with a cyclist is drawn
_MOVING_CAMERA_PROBABILITY = 0.5  # of a camera that shakes or drives
_SHAKING_CAMERA_PROBABILITY = 0.11
_SHORT_DRIVE_PROBABILITY = 0.65  # of a driving camera whose background still resembles the frame
# Of a moving camera whose objects move with the scene. Otherwise the motion planes give each object's outline away.
_RIGID_SCENE_PROBABILITY = 0.55


class Photograph(NamedTuple):
    """Boxes are rows of (class, x0, y0, x1, y1) in pixels. `instances` has 1 + the index of each pixel's label."""

    pixels: Pixels
    labels: Boxes
    ignore_regions: Boxes
    instances: Pixels


def cut_out_objects(photographs: Sequence[Photograph]) -> list[list[Pixels]]:
    """Return by packaged class the RGBA images of the objects that are whole: inside the image, and not occluded."""
    cutouts: list[list[Pixels]] = [[], [], []]
    for pixels, labels, _, instances in photographs:
        for index, (class_index, *box) in enumerate(labels.tolist()):
            mask = (instances == index + 1).astype(np.uint8)
            left, top, width, height = cv2.boundingRect(mask)
            is_inside = min(left, top, mask.shape[1] - left - width, mask.shape[0] - top - height) > 2
            overlap = compute_iou(np.array(box), np.array([left, top, left + width, top + height], float))
            if not is_inside or height < _MIN_CUTOUT_HEIGHT_PIXELS or overlap < 0.8:
                continue
            min_fill, min_aspect = {PEDESTRIAN: (0.4, 2.0), CYCLIST: (0.3, 0.7), VEHICLE: (0.65, 0.3)}[int(class_index)]
            if np.count_nonzero(mask) > min_fill * width * height and height > min_aspect * width:
                area = np.s_[top : top + height, left : left + width]
                scale = min(1, _MAX_CUTOUT_SIZE_PIXELS / max(width, height))
                image = cv2.resize(
                    np.dstack([pixels[area], 255 * mask[area]]), None, None, scale, scale, cv2.INTER_AREA
                )
                cutouts[int(class_index)].append(np.asarray(image))
    return cutouts


def cut_out_portraits(photographs: Sequence[Photograph]) -> list[Pixels]:
    """Return the RGBA images of the large people whose upper body is whole."""
    portraits = []
    for pixels, labels, _, instances in photographs:
        for index in np.flatnonzero(labels[:, 0] == PEDESTRIAN):
            mask = (instances == index + 1).astype(np.uint8)
            left, top, width, height = cv2.boundingRect(mask)
            is_inside = min(left, top, mask.shape[1] - left - width) > 2
            is_large = width >= _MIN_PORTRAIT_WIDTH_PIXELS and height > 0.7 * width
            is_upright = top + height > 0.97 * len(mask) or height > 2 * width
            if is_inside and is_large and is_upright and mask.sum() > 0.48 * width * height:
                area = np.s_[top : top + height, left : left + width]
                portraits.append(np.dstack([pixels[area], 255 * mask[area]]))
    return portraits


@functools.cache
def _get_effects(index: int) -> imaging.ImagingEffects:
    return imaging.ImagingEffects(np.random.default_rng(index), is_night=index % 8 == 0)


class _Collage:
    """A frame under construction, with its predecessor and its background. Boxes are in input pixels."""

    def __init__(self, generator: np.random.Generator) -> None:
        self._generator = generator
        self.frame = self.previous = self.background = np.zeros((IMAGE_HEIGHT, IMAGE_WIDTH, 3), np.uint8)
        self.instances = np.zeros((IMAGE_HEIGHT, IMAGE_WIDTH), np.uint8)
        self.labels: list[list[float]] = []
        self.ignore_regions: list[list[float]] = []
        self._pixel_counts: list[int] = []
        self._moving_probability = generator.choice([0, 0.5, 0.9, 1], p=(0.08, 0.27, 0.35, 0.3))
        self._speed = sample_log_uniform(generator, 0.015, 0.15)  # in object heights per frame

    def draw_tile(self, photograph: Photograph, area: tuple[int, int, int, int], *, avoids_objects: bool) -> None:
        """Fill `area` (x0, y0, x1, y1) with a random crop."""
        generator, size = self._generator, np.subtract(area[2:], area[:2])
        source_size = np.array(photograph.instances.shape[::-1])
        crop_size = size * np.exp(generator.normal(0, 0.07, 2))
        zoom = generator.uniform(1.5, 3.5) if avoids_objects else 2.5 ** (generator.random() ** 2)
        crop_size = np.maximum(crop_size * (source_size / crop_size).min() / zoom, 1).astype(int)
        corners = (generator.random((6 if avoids_objects else 1, 2)) * (source_size - crop_size)).astype(int)
        crops = [np.s_[top : top + crop_size[1], left : left + crop_size[0]] for left, top in corners]
        index = int(np.argmin([np.count_nonzero(photograph.instances[crop][::8, ::8]) for crop in crops]))
        target = np.s_[area[1] : area[3], area[0] : area[2]]
        is_smoothed = crop_size[0] > 1.5 * size[0] and generator.random() < 0.7
        interpolation = cv2.INTER_AREA if is_smoothed else cv2.INTER_LINEAR
        self.frame[target] = cv2.resize(photograph.pixels[crops[index]], size.tolist(), interpolation=interpolation)
        boxes = np.concatenate([photograph.labels, photograph.ignore_regions])
        boxes[:, 1:] = (boxes[:, 1:] - np.tile(corners[index], 2)) * np.tile(size / crop_size, 2) + area[:2] * 2
        boxes, fractions = crop_boxes(boxes, area)
        new_numbers = np.zeros(256, np.uint8)
        for number, (box, fraction) in enumerate(zip(boxes.tolist(), fractions, strict=True), 1):
            if number <= min(len(photograph.labels), _MAX_OBJECT_COUNT) and self._add_label(box, fraction):
                new_numbers[number] = len(self.labels)
            elif fraction > 0:
                self.ignore_regions.append(box)
        numbers = cv2.resize(photograph.instances[crops[index]], size.tolist(), interpolation=cv2.INTER_NEAREST_EXACT)
        self.instances[target] = cv2.LUT(numbers, new_numbers)

    def _add_label(self, box: list[float], fraction_in_view: float) -> bool:
        is_large = max(box[3] - box[1], box[4] - box[2]) >= _MIN_LABEL_SIZE_PIXELS
        if is_label := is_large and fraction_in_view > _MIN_FRACTION_IN_VIEW and len(self.labels) < _MAX_OBJECT_COUNT:
            self.labels.append(box)
        return is_label

    def _count_pixels(self) -> list[int]:
        return cv2.calcHist([self.instances], [0], None, [256], [0, 256]).ravel()[1 : len(self.labels) + 1].tolist()

    def _sample_step(self, height: float) -> tuple[int, int]:
        """Return the displacement of a moving object since the previous frame. Some have just stopped."""
        step = self._generator.normal(0, self._speed * height * (self._generator.random() > 0.12), 2) * (1, 0.5)
        return round(step[0]), round(step[1])

    def move_objects(self, filler: MatLike) -> None:
        """Compose the background, which has `filler` in place of the tiles' moving objects, and the previous frame."""
        is_moving = self._generator.random(256) < self._moving_probability
        is_moving[0] = False
        self._pixel_counts = self._count_pixels()
        moving_mask = cv2.LUT(self.instances, is_moving.astype(np.uint8))
        self.background = np.asarray(cv2.copyTo(filler, moving_mask, self.frame.copy()))
        self.previous = self.background.copy()
        for index in np.flatnonzero(is_moving[1 : len(self.labels) + 1]):
            _, left, top, right, bottom = map(round, self.labels[index])
            area, (step_x, step_y) = np.s_[top:bottom, left:right], self._sample_step(bottom - top)
            alpha = (self.instances[area] == index + 1).astype(np.float32)
            _blend_image(self.previous, self.frame[area], alpha, left + step_x, top + step_y)

    def paste_objects(self, cutouts: Sequence[Sequence[Pixels]], count: int) -> None:
        """Paste objects whose size grows towards the bottom, alone or in groups, with shadows."""
        generator = self._generator
        weights = np.array(_CLASS_MIXES[generator.integers(len(_CLASS_MIXES))]) + 1e-9
        weights *= [len(images) > 0 for images in cutouts]
        middle_height = sample_log_uniform(generator, 14, min(340, 480 / math.sqrt(count)))
        slope, squash = generator.uniform(0, 1.8), 1 - 0.35 * generator.random() ** 2
        tilt_degrees = 9.0
        if generator.random() < 0.25 and self._moving_probability > 0.5:  # From above, people are short and tilted.
            middle_height, squash = sample_log_uniform(generator, 13, 50), generator.uniform(0.35, 0.7)
            slope, tilt_degrees = 0.3 * slope, 50.0
            weights = weights * (1, 0.5, 0.1) + (weights > 0) * (0.4, 0, 0)
        shadow = (generator.uniform((0, -1.2, -0.4), (0.6, 1.2, 0.4)) * (generator.random() < 0.5)).tolist()
        positions = generator.uniform((-10, 20), (IMAGE_WIDTH + 10, IMAGE_HEIGHT + 0.4 * middle_height), (count, 2))
        for index in np.flatnonzero(generator.random(count) < generator.uniform(0, 0.6)):
            positions[index] = positions[index - 1] + generator.normal(0, (0.5, 0.15), 2) * middle_height
        for x, bottom in positions[positions[:, 1].argsort()]:
            class_index = int(generator.choice(len(cutouts), p=weights / weights.sum()))
            image = cutouts[class_index][int(generator.integers(len(cutouts[class_index])))]
            if class_index == CYCLIST and cutouts[PEDESTRIAN] and generator.random() < _OTHER_RIDER_PROBABILITY:
                image = _replace_rider(image, cutouts[PEDESTRIAN][int(generator.integers(len(cutouts[PEDESTRIAN])))])
            height = max(9, middle_height * (1 + slope * (bottom / IMAGE_HEIGHT - 0.55)) * generator.lognormal(0, 0.1))
            cutout = _transform_cutout(generator, image, min(height, 2.5 * len(image)), squash, tilt_degrees)
            self._paste_object(cutout, class_index, round(x - cutout.shape[1] / 2), round(bottom) - len(cutout), shadow)

    def paste_portraits(self, portraits: Sequence[Pixels]) -> None:
        """Paste one to three near people at the lower border. Some show only their head and shoulders."""
        generator = self._generator
        for height in np.sort(generator.uniform(110, 370, generator.choice([1, 1, 2, 3]))):
            image = portraits[int(generator.integers(len(portraits)))]
            image = image[: round(image.shape[1] * generator.uniform(0.75, 2.2))]
            cutout = _transform_cutout(generator, image, height, 1, 3.0)
            left = int(generator.integers(IMAGE_WIDTH)) - cutout.shape[1] // 2
            self._paste_object(cutout, PEDESTRIAN, left, IMAGE_HEIGHT - round(0.95 * len(cutout)), (0, 0, 0))

    def _paste_object(self, image: MatLike, class_index: int, left: int, top: int, shadow: Sequence[float]) -> None:
        colors, alpha, (height, width) = image[..., :3], image[..., 3] / np.float32(255), image.shape[:2]
        is_moving = self._generator.random() < max(self._moving_probability, 0.3)
        step_x, step_y = self._sample_step(height) if is_moving else (0, 0)
        layers = [(self.frame, 0, 0), (self.previous, step_x, step_y), *[(self.background, 0, 0)] * (not is_moving)]
        shadow_alpha, shadow_x, shadow_y = _project_shadow(alpha, shadow, is_flat=class_index == VEHICLE)
        for layer, shift_x, shift_y in layers:
            if shadow[0]:
                black = np.zeros((*shadow_alpha.shape, 3), np.uint8)
                _blend_image(layer, black, shadow_alpha, left + shift_x + shadow_x, top + shift_y + shadow_y)
            _blend_image(layer, colors, alpha, left + shift_x, top + shift_y)
        box = np.array([[class_index, left, top, left + width, top + height]], np.float32)
        (box,), (fraction,) = crop_boxes(box, (0, 0, *IMAGE_SIZE))
        if self._add_label(box.tolist(), fraction):
            target, source = _find_overlap(alpha, left, top)
            is_opaque = alpha[source] > 0.5
            self.instances[target][is_opaque] = len(self.labels)
            self._pixel_counts.append(int(is_opaque.sum()))
        elif fraction > 0:
            self.ignore_regions.append(box.tolist())

    def paste_distractors(self, texture: MatLike) -> None:
        """Paste patches and patches of light that are no objects, so that neither a seam nor a change implies one."""
        generator = self._generator
        for _ in range(generator.poisson(1.5)):
            width, height = (round(sample_log_uniform(generator, 8, 130)) for _ in range(2))
            corners = generator.integers(np.subtract(IMAGE_SIZE, (width, height)), size=(2, 2))
            left, top, source_left, source_top = corners.ravel().tolist()
            outline = generator.normal(0.3, 1, generator.integers(3, 9, 2)).astype(np.float32)
            alpha = np.asarray(cv2.resize(np.pad(outline, 1, constant_values=-1), (width, height)) * 6).clip(0, 1)
            colors = texture[source_top : source_top + height, source_left : source_left + width]
            if generator.random() < 0.4:
                area = np.s_[top : top + height, left : left + width]
                colors = cv2.convertScaleAbs(self.frame[area], alpha=generator.lognormal(0, 0.4))
            if self.instances[top : top + height, left : left + width].any():
                continue
            # It is in the background only, or in the frames only, or in all.
            for layer in [[self.background], [self.frame, self.previous], self._list_layers()][generator.integers(3)]:
                _blend_image(layer, colors, alpha, left, top)

    def draw_caption(self) -> None:
        """Draw a camera's caption, whose clock differs from the background's."""
        generator, digits = self._generator, self._generator.integers(10**6, 10**10, 3)
        x, y = generator.integers((-20, 10), (IMAGE_WIDTH - 60, IMAGE_HEIGHT)).tolist()
        scale, thickness = generator.uniform(0.4, 1.1), int(generator.integers(1, 3))
        for layer, clock in zip(self._list_layers(), digits[[1, 1, 2]], strict=True):
            for color, width in (((0, 0, 0), thickness + 3), ((235, 235, 235), thickness)):
                cv2.putText(layer, f"CAM {digits[0]} {clock}", (x, y), cv2.FONT_HERSHEY_SIMPLEX, scale, color, width)

    def _list_layers(self) -> list[Pixels]:
        return [self.frame, self.previous, self.background]

    def build_frame(self) -> LabelledFrame:
        """Return the frame in box coordinates. An object that others mostly cover is ignored, and unnumbered."""
        labels, regions = (np.array(rows, np.float32).reshape(-1, 5) for rows in (self.labels, self.ignore_regions))
        is_kept = np.ones(len(labels), bool)
        if self._pixel_counts:
            is_kept = np.array(self._count_pixels()) >= _MIN_UNCOVERED_FRACTION * np.array(self._pixel_counts)
        new_numbers = np.zeros(256, np.uint8)
        new_numbers[1 : len(labels) + 1] = is_kept.cumsum() * is_kept
        self.instances = np.asarray(cv2.LUT(self.instances, new_numbers))
        boxes = (labels[is_kept], np.concatenate([regions, labels[~is_kept]]))
        return LabelledFrame(self.frame, *(scale_boxes(rows, 1 / INPUT_SCALE) for rows in boxes))


def _find_overlap(image: MatLike, left: int, top: int) -> tuple[tuple[slice, slice], tuple[slice, slice]]:
    """Return the area of the frame that `image` covers at (`left`, `top`), and the same area of `image`."""
    x0, y0 = max(left, 0), max(top, 0)
    x1, y1 = max(x0, min(left + image.shape[1], IMAGE_WIDTH)), max(y0, min(top + len(image), IMAGE_HEIGHT))
    return np.s_[y0:y1, x0:x1], np.s_[y0 - top : y1 - top, x0 - left : x1 - left]


def _blend_image(layer: Pixels, colors: MatLike, alpha: MatLike, left: int, top: int) -> None:
    target, source = _find_overlap(alpha, left, top)
    if (weights := alpha[source]).size:
        layer[target] = cv2.blendLinear(colors[source], layer[target], weights, 1 - weights)


def _replace_rider(cyclist: Pixels, pedestrian: Pixels) -> Pixels:
    """Return `cyclist` with the head and chest of `pedestrian`, so that few cyclists teach more than their clothes."""
    row_count = round(0.35 * len(cyclist))
    chest = pedestrian[: round(0.4 * len(pedestrian))]
    width = int(np.clip(chest.shape[1] * row_count / len(chest), 1, cyclist.shape[1]))
    columns = np.flatnonzero(cyclist[row_count, :, 3] > 127)
    if not len(columns) or len(columns) > 1.5 * width:  # The rider is not upright.
        return cyclist
    left = int(np.clip(columns.mean() - width / 2, 0, cyclist.shape[1] - width))
    image = cyclist.copy()
    image[:row_count, :, 3] = 0
    image[:row_count, left : left + width] = cv2.resize(chest, (width, row_count), interpolation=cv2.INTER_AREA)
    return image


def _transform_cutout(
    generator: np.random.Generator, image: Pixels, height: float, squash: float, tilt_degrees: float
) -> MatLike:
    """Scale, mirror, tilt and tint an RGBA image, and crop it to its opaque pixels."""
    width = height * image.shape[1] / len(image) * generator.lognormal(0, 0.07) / squash
    resized = cv2.resize(image, (max(3, round(width)), round(height)), interpolation=cv2.INTER_AREA)
    resized = cv2.flip(resized, 1) if generator.random() < 0.5 else resized
    gains = generator.lognormal(-0.05, 0.22) * generator.lognormal(0, 0.06, 3)
    channel_order = generator.permutation(3) if generator.random() < 0.25 else range(3)
    resized = cv2.transform(resized, np.diag([*gains, 1])[:, [*channel_order, 3]])
    if generator.random() < 0.35:
        margin = 1 + max(resized.shape) // 3
        padded = cv2.copyMakeBorder(resized, margin, margin, margin, margin, cv2.BORDER_REPLICATE)
        padded[..., 3] = np.pad(resized[..., 3], margin)
        rotation = cv2.getRotationMatrix2D((padded.shape[1] / 2, len(padded) / 2), generator.normal(0, tilt_degrees), 1)
        rotated = cv2.warpAffine(padded, rotation, padded.shape[1::-1])
        left, top, column_count, row_count = cv2.boundingRect((rotated[..., 3] > 40).astype(np.uint8))
        return rotated[top : top + row_count, left : left + column_count] if row_count else resized
    return resized


def _project_shadow(alpha: MatLike, shadow: Sequence[float], *, is_flat: bool) -> tuple[MatLike, int, int]:
    """Return the opacity of an object's shadow and its offset. `shadow` is (opacity, x and y of the top's shadow)."""
    (height, width), (opacity, reach_x, reach_y) = alpha.shape, shadow
    if is_flat or not opacity:
        return alpha * np.float32(opacity), round(0.25 * reach_x * height), round(0.08 * height)
    reach_x, reach_y = reach_x * height, math.copysign(max(abs(reach_y), 0.1), reach_y) * height
    left, top = min(0, reach_x), min(0, reach_y)
    matrix = np.array([[1, -reach_x / height, reach_x - left], [0, -reach_y / height, reach_y - top]])
    projected = cv2.warpAffine(alpha, matrix, (math.ceil(width + abs(reach_x)), math.ceil(abs(reach_y))))
    return projected * np.float32(opacity), round(left), round(height + top) - 1


def _blur_image(image: MatLike, width: int, height: int) -> MatLike:
    return cv2.resize(cv2.resize(image[::2, ::2], (width, height), interpolation=cv2.INTER_AREA), IMAGE_SIZE)


def _move_camera(generator: np.random.Generator, image: MatLike, deviation: float) -> MatLike:
    """Shift and zoom `image` by about `deviation` pixels."""
    center, zoom = generator.uniform(0.3, 0.7, 2) * IMAGE_SIZE, math.exp(generator.normal(0, deviation / 200))
    matrix = np.array(cv2.getRotationMatrix2D(center.tolist(), generator.normal(0, deviation / 20), zoom), float)
    matrix[:, 2] += generator.normal(0, deviation, 2) * (1, 0.5)
    return cv2.warpAffine(image, matrix, IMAGE_SIZE, borderMode=cv2.BORDER_REFLECT)


def _add_parallax(generator: np.random.Generator, image: MatLike, deviation: float) -> MatLike:
    """Shift random rectangles of `image` by about `deviation` pixels, so that relative motion implies no object."""
    shifted = image.copy()
    for _ in range(generator.poisson(6)):
        width, height = (round(sample_log_uniform(generator, 12, 260)) for _ in range(2))
        left, top = generator.integers(np.subtract(IMAGE_SIZE, (width, height))).tolist()
        step_x, step_y = np.rint(generator.normal(0, 1 + deviation, 2) * (1, 0.3)).astype(int).tolist()
        patch = image[top : top + height, left : left + width]
        target, source = _find_overlap(patch, left + step_x, top + step_y)
        shifted[target] = patch[source]
    return shifted


def _build_driving_background(generator: np.random.Generator, image: MatLike, other_image: MatLike) -> MatLike:
    """Return the median of three earlier views of `image`, or after a long drive a blur of it and of `other_image`."""
    if generator.random() < _SHORT_DRIVE_PROBABILITY:
        deviation = sample_log_uniform(generator, 10, 80)
        first, second, third = (_move_camera(generator, image, deviation) for _ in range(3))
        return cv2.max(cv2.min(first, second), cv2.min(cv2.max(first, second), third))
    weight = generator.uniform(0.2, 0.9)
    blurred = _blur_image(image, round(sample_log_uniform(generator, 3, 30)), 24)
    other_image = _blur_image(other_image, 64, 48) if generator.random() < 0.7 else other_image
    return cv2.addWeighted(blurred, weight, other_image, 1 - weight, 0)


class CollageSampler:
    """`cutouts` and `portraits` are those of `cut_out_objects` and `cut_out_portraits`, or none."""

    def __init__(
        self,
        photographs: Sequence[Photograph],
        cutouts: Sequence[Sequence[Pixels]] = (),
        portraits: Sequence[Pixels] = (),
    ) -> None:
        self._photographs = photographs
        self._cutouts = cutouts if any(map(len, cutouts)) else ()
        self._portraits = portraits

    def _draw_tiles(self, generator: np.random.Generator, side_count: int, *, avoids_objects: bool) -> _Collage:
        collage = _Collage(generator)
        jitter = np.pad(generator.uniform(-0.3, 0.3, (side_count - 1, 2)), ((1, 1), (0, 0)))
        xs, ys = (
            ((np.arange(side_count + 1)[:, None] + jitter) / side_count * IMAGE_SIZE).round().astype(int).T.tolist()
        )
        for row, column in np.ndindex(side_count, side_count):
            photograph = self._photographs[int(generator.integers(len(self._photographs)))]
            area = (xs[column], ys[row], xs[column + 1], ys[row + 1])
            collage.draw_tile(photograph, area, avoids_objects=avoids_objects)
        return collage

    def sample_background(self, generator: np.random.Generator) -> LabelledFrame:
        """Return a frame with few objects."""
        return self._draw_tiles(generator, generator.choice([1, 2]), avoids_objects=True).build_frame()

    def sample_clip(self, generator: np.random.Generator) -> TrainingClip:
        is_staged = bool(self._cutouts) and generator.random() < 0.4
        side_count = generator.choice([1, 2, 3], p=(0.6, 0.4, 0) if is_staged else (0.42, 0.46, 0.12))
        collage = self._draw_tiles(generator, side_count, avoids_objects=is_staged)
        texture = self._draw_tiles(generator, 1, avoids_objects=True)
        other_image = texture.frame if not texture.instances.any() else _blur_image(texture.frame, 32, 24)
        fillers = (
            lambda: other_image,
            lambda: _blur_image(collage.frame, 4, 12),
            lambda: _move_camera(generator, other_image, 9),
        )
        collage.move_objects(fillers[generator.integers(len(fillers))]())
        collage.paste_distractors(other_image)
        if is_staged or (self._cutouts and generator.random() < 0.3):
            collage.paste_objects(self._cutouts, round(sample_log_uniform(generator, 1.5, 36 if is_staged else 6)))
        if self._portraits and generator.random() < _PORTRAIT_PROBABILITY:
            collage.paste_portraits(self._portraits)
        if generator.random() < 0.15:
            collage.draw_caption()
        frame = collage.build_frame()
        background: MatLike = collage.background
        previous: MatLike = collage.previous
        mode = generator.random()
        if mode < _MOVING_CAMERA_PROBABILITY:
            if generator.random() < _RIGID_SCENE_PROBABILITY:
                previous = frame.pixels
                background = frame.pixels
            deviation = sample_log_uniform(generator, 0.5, 16)
            previous = _move_camera(generator, previous, deviation / 2 * (generator.random() > 0.1))
            if mode < _SHAKING_CAMERA_PROBABILITY:
                shifted = [_move_camera(generator, background, deviation) for _ in range(2)]
                background = cv2.addWeighted(shifted[0], 0.5, shifted[1], 0.5, 0)
            else:
                previous = _add_parallax(generator, previous, deviation / 2)
                background = _build_driving_background(generator, background, other_image)
        images = [background, previous, frame.pixels]
        if generator.random() < 0.65:
            effects, time_s = _get_effects(int(generator.integers(_EFFECT_COUNT))), generator.uniform(0, 200)
            times_s = (time_s - generator.uniform(0, 20), time_s, time_s)
            images = [effects.degrade_image(generator, *entry) for entry in zip(images, times_s, strict=True)]
        background, previous, pixels = (np.asarray(image, np.uint8) for image in images)
        return TrainingClip([background], [(previous, frame._replace(pixels=pixels))], collage.instances)


def build_collage_sampler(photographs: Sequence[Photograph]) -> CollageSampler:
    """Return the sampler of photographs with the packaged classes and their objects' masks."""
    with_cyclists = [photograph for photograph in photographs if CYCLIST in photograph.labels[:, 0]]
    weighted_photographs = [*photographs, *with_cyclists * (_CYCLIST_PHOTOGRAPH_WEIGHT - 1)]
    return CollageSampler(weighted_photographs, cut_out_objects(photographs), cut_out_portraits(photographs))
