"""The background model, which gives the network its motion input."""

import math

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, PADDING_VALUE, Pixels, get_planes

FEATURE_COUNT = 4
_SAMPLE_COUNT = 11
# An object enters the median after half of the time that the samples span.
_MAX_SPAN_S, _MIN_SAMPLE_INTERVAL_S = 300.0, 0.3
_UNIT_GAIN_CODE, _MAX_GAIN_CODE_OFFSET = 128, 12
_CHANGE_THRESHOLD = 16
_VIEW_CHECK_INTERVAL_S, _VIEW_CHANGE_DURATION_S, _VIEW_CHANGE_BLOCK_FRACTION = 0.25, 2.0, 0.45


class BackgroundModel:
    """The per-pixel median of frames that are spread evenly over the time since the start or the last view change."""

    def __init__(self) -> None:
        self._samples = np.zeros((_SAMPLE_COUNT, 3, FRAME_HEIGHT, FRAME_WIDTH), np.uint8)
        self._sample_times_s: list[float] = []
        self._median = self._previous_frame = self._samples[0]
        self._start_s = self._last_match_s = self._view_check_s = 0.0

    def compute_features(self, pixels: Pixels, timestamp_s: float) -> Pixels:
        """Add an input frame of 512 x 384 pixels, and return the network's motion input, uint8[4, 192, 256].

        The planes are the difference to the background, its chroma, the difference to the previous frame, and half
        the signed difference of the green channel to the background, plus 128.
        """
        frame = get_planes(pixels).view("<u2")[:, ::2].astype(np.uint8)  # the even rows and columns
        if timestamp_s < max(self._sample_times_s, default=math.inf):
            self._sample_times_s = []
            self._median = self._previous_frame = frame
            self._start_s = self._last_match_s = self._view_check_s = timestamp_s
        gain_code = self._estimate_gain_code(frame)
        background = _scale_pixels(self._median, gain_code)
        differences = np.subtract(frame, background, dtype=np.int16)
        highest, lowest = differences.max(0), differences.min(0)
        contrast = np.maximum(highest, -lowest)
        motion = compute_contrast(frame, self._previous_frame)
        self._previous_frame = frame

        if timestamp_s >= self._view_check_s:
            self._view_check_s = timestamp_s + _VIEW_CHECK_INTERVAL_S
            if not _has_view_changed(contrast, motion):
                self._last_match_s = timestamp_s
            elif timestamp_s - self._last_match_s > _VIEW_CHANGE_DURATION_S:
                self._start_s = self._last_match_s = timestamp_s
        interval_s = max(_MIN_SAMPLE_INTERVAL_S, min(timestamp_s - self._start_s, _MAX_SPAN_S) / _SAMPLE_COUNT)
        if timestamp_s >= max(self._sample_times_s, default=-math.inf) + interval_s:
            self._add_sample(frame, timestamp_s, gain_code)
        features = np.empty((FEATURE_COUNT, FRAME_HEIGHT, FRAME_WIDTH), np.uint8)
        features[0], features[1] = contrast, (highest - lowest).clip(np.int16(0), np.int16(255))
        features[2], features[3] = motion, (differences[1] >> 1) + 128
        _compress_range(features[:3])
        return features

    def _estimate_gain_code(self, frame: Pixels) -> int:
        """Return the median ratio of the brightness of `frame` to the background's, without padding and masks."""
        current, expected = frame[1, 4::8, 4::8], self._median[1, 4::8, 4::8]
        ratios = np.sort(((current + 1.0) / (expected + 1.0))[current != PADDING_VALUE])
        ratio = float(ratios[len(ratios) // 2]) if len(ratios) else 1.0
        return round(_UNIT_GAIN_CODE * min(max(ratio, 0.25), 2))

    def _add_sample(self, frame: Pixels, timestamp_s: float, gain_code: int) -> None:
        """Store `frame` at the brightness of the other samples, or them at its brightness once the two differ much."""
        if abs(gain_code - _UNIT_GAIN_CODE) > _MAX_GAIN_CODE_OFFSET:
            self._samples, self._median = (_scale_pixels(part, gain_code) for part in (self._samples, self._median))
        else:
            frame = _scale_pixels(frame, round(_UNIT_GAIN_CODE**2 / gain_code))
        index = self._choose_sample_index(timestamp_s)
        self._samples[index], self._sample_times_s[index : index + 1] = frame, [timestamp_s]
        if len(self._sample_times_s) % 2:
            self._median = compute_median(self._samples[: len(self._sample_times_s)])

    def _choose_sample_index(self, timestamp_s: float) -> int:
        """Return a free index, or that of an expired sample, or that of the sample with the closest neighbours."""
        if len(self._sample_times_s) < _SAMPLE_COUNT:
            return len(self._sample_times_s)
        order, times_s = np.argsort(self._sample_times_s), np.sort([*self._sample_times_s, timestamp_s])
        if times_s[0] < max(self._start_s, timestamp_s - _MAX_SPAN_S):
            return int(order[0])
        return int(order[1 + np.argmin(times_s[2:] - times_s[:-2])])


def compute_contrast(planes: Pixels, other_planes: Pixels) -> Pixels:
    """Return each pixel's largest absolute difference in any plane."""
    return (np.maximum(planes, other_planes) - np.minimum(planes, other_planes)).max(0)


def stack_blocks(planes: Pixels) -> Pixels:
    """Rearrange `planes` to one position for each block of 4 x 4 pixels. Its channels are by plane, row and column."""
    plane_count, row_count, column_count = planes.shape
    words = planes.view(np.uint32).reshape(plane_count, row_count // 4, 4, column_count // 4)
    return words.transpose(1, 3, 0, 2).reshape(row_count // 4, column_count // 4, -1).view(np.uint8)


def _scale_pixels(pixels: Pixels, gain_code: int) -> Pixels:
    if gain_code == _UNIT_GAIN_CODE:
        return pixels
    products = pixels * np.uint16(gain_code)
    products += _UNIT_GAIN_CODE // 2
    products //= _UNIT_GAIN_CODE
    return products.clip(np.uint16(0), np.uint16(255)).astype(np.uint8)


def compute_median(samples: Pixels) -> Pixels:
    """A partial bubble sort of whole images, because `np.median` sorts each pixel on its own, without SIMD."""
    images = list(samples)
    for end in range(len(images) - 1, len(images) // 2 - 1, -1):
        for index in range(end):
            first, second = images[index : index + 2]
            images[index : index + 2] = np.minimum(first, second), np.maximum(first, second)
    return images[len(images) // 2].copy()


def _has_view_changed(contrast: NDArray[np.int16], motion: Pixels) -> bool:
    """Return whether still pixels differ from the background all over the frame, as they do after a shift."""
    is_changed = (contrast[::4, ::4] > _CHANGE_THRESHOLD) & (motion[::4, ::4] < _CHANGE_THRESHOLD // 2)
    changed_counts = is_changed.reshape(6, 8, 64).sum(1).reshape(-1, 8).sum(1)
    return bool(np.count_nonzero(changed_counts > 4) > _VIEW_CHANGE_BLOCK_FRACTION * len(changed_counts))


def _compress_range(magnitudes: Pixels) -> None:
    """Map 0, 32 and 127 or more to 0, 160 and 255, linearly in between, in place."""
    magnitudes.clip(np.uint8(0), np.uint8(127), out=magnitudes)
    low_parts = magnitudes.clip(np.uint8(0), np.uint8(32))
    low_parts *= np.uint8(4)
    magnitudes += low_parts
