"""Backgrounds, and what light, weather and the camera do to an image."""

import math

import cv2
import numpy as np
from cv2.typing import MatLike

from dpsplit.scenes.street.bodies import sample_color
from dpsplit.scenes.street.camera import IMAGE_HEIGHT, IMAGE_SIZE, IMAGE_WIDTH, sample_log_uniform

UNIT_GAIN_CODE = 128
_CROP_MARGIN = 64
_PADDED_SIZE = (IMAGE_WIDTH + _CROP_MARGIN, IMAGE_HEIGHT + _CROP_MARGIN)


def _sample_smooth_noise(generator: np.random.Generator, grid_size: int, size: tuple[int, int] = IMAGE_SIZE) -> MatLike:
    return cv2.resize(
        generator.standard_normal((grid_size, grid_size), np.float32), size, interpolation=cv2.INTER_CUBIC
    )


def _encode_gains(log_gains: MatLike) -> MatLike:
    return cv2.cvtColor(cv2.convertScaleAbs(np.exp(log_gains), alpha=UNIT_GAIN_CODE), cv2.COLOR_GRAY2RGB)


def apply_gains(image: MatLike, gain_codes: MatLike) -> MatLike:
    return cv2.multiply(image, gain_codes, scale=1 / UNIT_GAIN_CODE)


def crop_at_random(generator: np.random.Generator, padded_image: MatLike, max_offset: int = _CROP_MARGIN) -> MatLike:
    row, column = generator.integers(max_offset, size=2)
    return padded_image[row : row + IMAGE_HEIGHT, column : column + IMAGE_WIDTH]


def sample_object_texture(generator: np.random.Generator) -> MatLike:
    """Return gain codes for `crop_at_random`, which stand for the folds, patterns and reflections on objects."""
    noise = _sample_smooth_noise(generator, int(generator.integers(40, 160)), _PADDED_SIZE)
    return _encode_gains(noise * generator.uniform(0.02, 0.2))


def sample_background(generator: np.random.Generator) -> MatLike:
    """Return a dead-leaves image: overlapping polygons and lines on a grey ground, with texture at three scales."""
    ground = generator.uniform(60, 200) * np.exp(generator.normal(0, 0.04, 3))
    image = np.full((IMAGE_HEIGHT, IMAGE_WIDTH, 3), ground, np.uint8)
    contrast = generator.uniform(0.25, 1)
    for radius in np.sort(np.exp(generator.uniform(1.5, 5.6, generator.integers(8, 120))))[::-1]:
        points = generator.uniform(0, IMAGE_SIZE) + generator.normal(0, radius, (generator.integers(2, 6), 2))
        color = ground + (contrast if radius > 40 else 1) * (np.array(sample_color(generator, 1.1)) - ground)
        cv2.fillConvexPoly(image, cv2.convexHull(points.astype(np.int32)), color.tolist(), cv2.LINE_AA)
    layers = [_sample_smooth_noise(generator, size) * generator.uniform(0, 0.1) for size in (6, 50, 250)]
    return apply_gains(image, _encode_gains(np.sum(layers, 0)))


def sample_occluder_mask(generator: np.random.Generator) -> MatLike:
    """Return the mask of the poles and signs that stand in front of all objects."""
    mask = np.zeros((IMAGE_HEIGHT, IMAGE_WIDTH), np.uint8)
    for _ in range(generator.integers(5)):
        column, row, width = generator.integers((0, 0, 2), (IMAGE_WIDTH, IMAGE_HEIGHT, 28))
        mask[row : row + generator.integers(12, 30 + 500 // width), column : column + width] = 1
    return mask


class ImagingEffects:
    """Moving light, foliage, night, rain, shake, blur, sensor noise and compression of one camera."""

    def __init__(self, generator: np.random.Generator, *, is_night: bool) -> None:
        light_deviation = 0.005 + 0.1 * generator.random() ** 4
        light_fields = [
            light_deviation * _sample_smooth_noise(generator, size) for size in generator.integers(3, 10, 2)
        ]
        if generator.random() < 0.12:  # the shade of trees, which changes with the light
            is_shaded = _sample_smooth_noise(generator, 4) > generator.uniform(-0.2, 1)
            grid_size, contrast = int(generator.integers(20, 80)), generator.uniform(0.1, 0.4)
            for field in light_fields:
                field += is_shaded * contrast * np.tanh(3 * _sample_smooth_noise(generator, grid_size))
        self._light_fields = list(map(_encode_gains, light_fields))
        self._light_period_s = sample_log_uniform(generator, 15, 200)
        is_foliage = _sample_smooth_noise(generator, int(generator.integers(4, 16))) > generator.uniform(0.9, 3.5)
        self._foliage_mask = is_foliage.astype(np.uint8)
        for _ in range(generator.integers(3)):  # tapes, flags and cables in the wind
            start = generator.uniform(0, IMAGE_SIZE)
            ends = np.array([start, start + generator.normal(0, (100, 30))], np.int32)
            cv2.polylines(self._foliage_mask, [ends], False, (1,), int(generator.integers(1, 5)))
        self._foliage_gains = _encode_gains(
            _sample_smooth_noise(generator, 160, _PADDED_SIZE) * generator.uniform(0.03, 0.3)
        )
        self._gain = generator.uniform(0.3, 0.6) if is_night else generator.uniform(0.7, 1.1)
        self._rain_streak_count = int(generator.integers(50, 500)) if generator.random() < 0.1 else 0
        self._shake_pixels = sample_log_uniform(generator, 0.1, 1.2) if generator.random() < 0.25 else 0.0
        self._blur_pixels = generator.uniform(0.4, 1.0)
        self._noise_deviation = (0.5 + 4 * generator.random() ** 3) * (1.5 if is_night else 1)
        noise = generator.standard_normal((*_PADDED_SIZE[::-1], 4), np.float32)
        self._noise_codes = cv2.convertScaleAbs(0.5 * noise[..., :3] + 0.87 * noise[..., 3:], alpha=24, beta=128)
        self._jpeg_quality = int(generator.integers(35, 95)) if generator.random() < 0.35 else None

    def degrade_image(self, generator: np.random.Generator, image: MatLike, time_s: float) -> MatLike:
        cv2.copyTo(apply_gains(image, crop_at_random(generator, self._foliage_gains)), self._foliage_mask, image)
        weight = 0.5 + 0.5 * math.sin(2 * math.pi * time_s / self._light_period_s)
        image = apply_gains(image, cv2.addWeighted(self._light_fields[0], weight, self._light_fields[1], 1 - weight, 0))
        if self._rain_streak_count:
            starts = generator.uniform(0, IMAGE_SIZE, (self._rain_streak_count, 2))
            streaks = np.stack([starts, starts + generator.normal((2, 14), 2, starts.shape)], 1).astype(np.int32)
            image = cv2.addWeighted(image, 0.7, cv2.polylines(image.copy(), list(streaks), False, (235,) * 3), 0.3, 0)
        if self._shake_pixels:
            image = shift_image(image, *generator.normal(0, self._shake_pixels, 2))
        image = cv2.GaussianBlur(image, (3, 3), self._blur_pixels)
        noise_weight, noise_codes = self._noise_deviation / 24, crop_at_random(generator, self._noise_codes)
        image = cv2.addWeighted(image, self._gain, noise_codes, noise_weight, -128 * noise_weight)
        if self._jpeg_quality is None:
            return image
        _, content = cv2.imencode(".jpg", image, [cv2.IMWRITE_JPEG_QUALITY, self._jpeg_quality])
        return np.asarray(cv2.imdecode(content, cv2.IMREAD_COLOR))


def shift_image(image: MatLike, column_shift: float, row_shift: float) -> MatLike:
    translation = np.array([[1, 0, column_shift], [0, 1, row_shift]], np.float64)
    return cv2.warpAffine(image, translation, IMAGE_SIZE, borderMode=cv2.BORDER_REPLICATE)
