"""The background model, which gives the network its motion input."""

import math

import numpy as np

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, Pixels, get_planes
from dpsplit.detector.motion_kernels import FEATURE_COUNT as FEATURE_COUNT
from dpsplit.detector.motion_kernels import (
    UNIT_GAIN_CODE,
    compute_motion,
    estimate_gain_code,
    find_medians,
    measure_view_change,
    scale_values,
)

_SAMPLE_COUNT = 11
# An object enters the median after half of the time that the samples span.
_MAX_SPAN_S, _MIN_SAMPLE_INTERVAL_S = 300.0, 0.3
_MAX_GAIN_CODE_OFFSET = 12
_VIEW_CHECK_INTERVAL_S, _VIEW_CHANGE_DURATION_S, _VIEW_CHANGE_BLOCK_FRACTION = 0.25, 2.0, 0.45


class BackgroundModel:
    """The per-pixel median of frames that are spread evenly over the time since the start or the last view change."""

    def __init__(self) -> None:
        self._samples = np.zeros((_SAMPLE_COUNT, 3, FRAME_HEIGHT, FRAME_WIDTH), np.uint8)
        self._sample_times_s: list[float] = []
        self._median = self._previous_frame = self._samples[0]
        self._start_s = self._last_match_s = self._view_check_s = 0.0

    @property
    def median(self) -> Pixels:
        """The background's planes, uint8[3, 192, 256]."""
        return self._median

    def skip_frame(self, frame: Pixels) -> None:
        """Add a frame on which the network does not run. It is only the previous frame of the next one."""
        self._previous_frame = frame

    def compute_features(self, pixels: Pixels, timestamp_s: float) -> Pixels:
        """Add an input frame of 256 x 192 pixels or a multiple, and return the motion input, uint8[4, 192, 256].

        The planes are the difference to the background, its chroma, the difference to the previous frame, and half
        the signed difference of the green channel to the background, plus 128.
        """
        return _unstack_blocks(self.add_frame(reduce_frame(pixels), timestamp_s))

    def add_frame(self, frame: Pixels, timestamp_s: float) -> Pixels:
        """Return `compute_features` after `stack_blocks`. The model keeps `frame`, uint8[3, 192, 256]."""
        if frame.shape != self._median.shape:
            raise ValueError(f"frame must have the shape {self._median.shape}, got {frame.shape}")
        if timestamp_s < max(self._sample_times_s, default=math.inf):
            self._sample_times_s = []
            self._median = self._previous_frame = frame
            self._start_s = self._last_match_s = self._view_check_s = timestamp_s
        gain_code = estimate_gain_code(frame, self._median)
        features: Pixels = compute_motion(frame, self._previous_frame, self._median, gain_code)
        self._previous_frame = frame

        if timestamp_s >= self._view_check_s:
            self._view_check_s = timestamp_s + _VIEW_CHECK_INTERVAL_S
            if measure_view_change(features) <= _VIEW_CHANGE_BLOCK_FRACTION:
                self._last_match_s = timestamp_s
            elif timestamp_s - self._last_match_s > _VIEW_CHANGE_DURATION_S:
                self._start_s = self._last_match_s = timestamp_s
        interval_s = max(_MIN_SAMPLE_INTERVAL_S, min(timestamp_s - self._start_s, _MAX_SPAN_S) / _SAMPLE_COUNT)
        if timestamp_s >= max(self._sample_times_s, default=-math.inf) + interval_s:
            self._add_sample(frame, timestamp_s, gain_code)
        return features

    def _add_sample(self, frame: Pixels, timestamp_s: float, gain_code: int) -> None:
        """Store `frame` at the brightness of the other samples, or them at its brightness once the two differ much."""
        if abs(gain_code - UNIT_GAIN_CODE) > _MAX_GAIN_CODE_OFFSET:
            self._samples, self._median = (_scale_pixels(part, gain_code) for part in (self._samples, self._median))
        else:
            frame = _scale_pixels(frame, round(UNIT_GAIN_CODE**2 / gain_code))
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


def reduce_frame(pixels: Pixels) -> Pixels:
    """Return a copy of the planes at every `step`-th row and column."""
    step = len(pixels) // FRAME_HEIGHT
    if pixels.shape != (step * FRAME_HEIGHT, step * FRAME_WIDTH, 3):
        raise ValueError(f"pixels must have a multiple of the shape {FRAME_HEIGHT, FRAME_WIDTH}, got {pixels.shape}")
    return get_planes(pixels).view(f"<u{step}")[:, ::step].astype(np.uint8)


def stack_blocks(planes: Pixels) -> Pixels:
    """Rearrange `planes` to one position for each block of 4 x 4 pixels. Its channels are by plane, row and column."""
    plane_count, row_count, column_count = planes.shape
    words = planes.view(np.uint32).reshape(plane_count, row_count // 4, 4, column_count // 4)
    return words.transpose(1, 3, 0, 2).reshape(row_count // 4, column_count // 4, -1).view(np.uint8)


def _unstack_blocks(blocks: Pixels) -> Pixels:
    row_count, column_count, _ = blocks.shape
    words = blocks.view(np.uint32).reshape(row_count, column_count, -1, 4)
    return words.transpose(2, 0, 3, 1).reshape(-1, 4 * row_count, column_count).view(np.uint8)


def _scale_pixels(pixels: Pixels, gain_code: int) -> Pixels:
    products: Pixels = scale_values(pixels.ravel(), gain_code)
    return products.reshape(pixels.shape)


def compute_median(samples: Pixels) -> Pixels:
    """Return the median of an odd number of images. `np.median` sorts each pixel on its own, without SIMD."""
    medians: Pixels = find_medians(samples.reshape(len(samples), -1, samples.shape[-1]))
    return medians.reshape(samples.shape[1:])
