"""Boxes of a road in perspective, seen from a bridge or from a vehicle, with a model of the detector's errors.

The rendered streets have few fast cars and no driving camera. The errors follow those of the packaged detector: a
box is off by a slowly changing fraction of its size, and a score falls with a small size and with occlusion.
"""

import itertools
from typing import NamedTuple

import numpy as np
from scipy import signal, special

# By class: width, height and length in metres.
_SIZES_M = np.array([(0.6, 1.7, 0.5), (0.7, 1.7, 1.7), (1.8, 1.5, 4.3)])
_CORNERS = np.array(list(itertools.product((-0.5, 0.5), (0, 1), (-0.5, 0.5))))
_FRAME_LIMITS = np.array([256, 192] * 2)
_MIN_DEPTH_M, _MAX_DEPTH_M = 2.0, 160.0
_MIN_LABEL_EXTENT = 7
_BOX_DEVIATION, _ERROR_TIME_CONSTANT_S = 0.05, 0.3


class RoadFrame(NamedTuple):
    candidates: np.ndarray
    labels: np.ndarray
    ignore_regions: np.ndarray


def _draw_smooth_noise(
    generator: np.random.Generator, shape: tuple[int, ...], frames_per_time_constant: float
) -> np.ndarray:
    """Return noise of unit variance that is correlated along its first axis."""
    memory = np.exp(-1 / frames_per_time_constant)
    noise = generator.standard_normal(shape) * np.sqrt(1 - memory**2)
    noise[0] = generator.standard_normal(shape[1:])
    return signal.lfilter([1], [1, -memory], noise, 0)


def _draw_objects(generator: np.random.Generator, duration_s: float, *, is_driving: bool) -> np.ndarray:
    """Return rows of (class, lateral position, position along the road at time 0, speed)."""
    speed = generator.uniform(5, 14) if is_driving else generator.uniform(10, 32)
    lanes = [(2, -3.5 * lane - 3.5, -speed * generator.uniform(0.8, 1.1)) for lane in range(generator.integers(1, 3))]
    lanes += [
        (2, 3.5 * lane + 2.5 * is_driving, speed * generator.uniform(0.8, 1.1))
        for lane in range(generator.integers(1, 3))
    ]
    lanes += [(0, generator.uniform(7, 9), 1.4), (0, generator.uniform(-12, -10), -1.4), (1, 5.5 - 7 * is_driving, 5)]
    lanes += [(2, 6, 0)] * is_driving
    rows = []
    for class_index, lateral_m, lane_speed in lanes:
        mean_gap_m = generator.uniform(15, 90) if class_index == 2 else generator.uniform(25, 300)
        positions_m = np.cumsum(7 + generator.exponential(mean_gap_m, 200)) - 35 * duration_s
        positions_m = positions_m[positions_m < _MAX_DEPTH_M + 35 * duration_s]
        rows += [
            (class_index, lateral_m + generator.normal(0, 0.3), position_m, lane_speed) for position_m in positions_m
        ]
    return np.array(rows)


def generate_road(seed: int, frame_count: int, fps: float, *, is_driving: bool) -> list[RoadFrame]:
    generator, frames = np.random.default_rng(seed), []
    objects = _draw_objects(generator, frame_count / fps, is_driving=is_driving)
    classes, focal_length = objects[:, 0].astype(int), generator.uniform(180, 400)
    sizes_m = _SIZES_M[classes] * np.exp(generator.normal(0, 0.12, (len(objects), 3)))
    height_m, pitch = (generator.uniform(1.2, 2.5), 0) if is_driving else generator.uniform((5, 0.1), (10, 0.45))
    speeds = np.maximum(6 + 5 * _draw_smooth_noise(generator, (frame_count,), 10 * fps), 0) * is_driving
    shake = generator.choice([0.0003, 0.003]) * _draw_smooth_noise(generator, (frame_count, 2), 0.3 * fps)
    turns = _draw_smooth_noise(generator, (frame_count,), 3 * fps) * speeds * 0.008
    yaws = generator.normal(0, 0.05 if is_driving else 0.25) + shake[:, 0] + np.cumsum(turns - turns.mean()) / fps
    errors = _draw_smooth_noise(generator, (frame_count, len(objects), 5), _ERROR_TIME_CONSTANT_S * fps)
    offsets = generator.normal(generator.uniform(-0.5, 1), 0.7, len(objects))
    for index, travel_m in enumerate(np.cumsum(speeds) / fps):
        centers = np.column_stack([objects[:, 1], np.full(len(objects), -height_m), objects[:, 2] - travel_m])
        centers[:, 2] += objects[:, 3] * index / fps
        points = centers[:, None] + _CORNERS * sizes_m[:, None]
        ground = (points[..., 2] + 1j * points[..., 0]) * np.exp(1j * yaws[index])
        upright = (ground.real + 1j * points[..., 1]) * np.exp(1j * (pitch + shake[index, 1]))
        depths_m = upright.real.min(1)
        order = np.array([row for row in np.argsort(depths_m) if _MIN_DEPTH_M < depths_m[row] < _MAX_DEPTH_M], int)
        pixels = focal_length * np.stack([ground.imag, -upright.imag], 2)[order] / upright.real[order, :, None] + (
            128,
            96,
        )
        full_boxes = np.concatenate([pixels.min(1), pixels.max(1)], 1)
        boxes = full_boxes.clip(0, _FRAME_LIMITS)
        sizes = boxes[:, 2:] - boxes[:, :2]
        shared = (np.minimum(boxes[:, None, 2:], boxes[:, 2:]) - np.maximum(boxes[:, None, :2], boxes[:, :2])).clip(0)
        visible_areas = (sizes.prod(1) - np.tril(shared.prod(2), -1).sum(1)).clip(0)
        fractions, extents = visible_areas / (full_boxes[:, 2:] - full_boxes[:, :2]).prod(1), np.sqrt(sizes.prod(1))
        logits = np.minimum(2.2 * np.log(extents / 10 + 1e-3), 1) - 6 * np.maximum(0.7 - fractions, 0)
        scores = special.expit(logits + offsets[order] + 0.7 * errors[index, order, 4])
        noisy_boxes = boxes + errors[index, order, :4] * (_BOX_DEVIATION * np.tile(sizes, 2) + 0.3)
        is_shown, is_label = sizes.min(1) > 1, (fractions > 0.4) & (extents > _MIN_LABEL_EXTENT)
        candidates = np.column_stack([noisy_boxes, scores, classes[order]])[is_shown].astype(np.float32)
        rows = np.column_stack([classes[order], boxes]).astype(np.float32)
        frames.append(RoadFrame(candidates, rows[is_label], rows[is_shown & ~is_label]))
    return frames
