"""A pinhole camera above the ground plane. World points are (right, forward, up) in metres."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

Points: TypeAlias = NDArray[np.float64]
IMAGE_SIZE = IMAGE_WIDTH, IMAGE_HEIGHT = 512, 384
PERSON_HEIGHT_M = 1.75
MIN_PERSON_HEIGHT_PIXELS = 16
MAX_POLE_PITCH_RADIANS = 0.7
MIN_ELEVATED_HEIGHT_M = 2.6  # From this camera height on, the size of a person follows from its row.


@dataclass(frozen=True)
class PinholeCamera:
    height_m: float
    pitch_radians: float
    focal_length_pixels: float
    roll_radians: float = 0.0

    @cached_property
    def _rotation(self) -> Points:
        """Maps world directions, as rows, to (right, down, depth)."""
        sine, cosine = math.sin(self.pitch_radians), math.cos(self.pitch_radians)
        roll_sine, roll_cosine = math.sin(self.roll_radians), math.cos(self.roll_radians)
        pitch = np.array([[1, 0, 0], [0, -sine, cosine], [0, -cosine, -sine]])
        return pitch @ np.array([[roll_cosine, roll_sine, 0], [-roll_sine, roll_cosine, 0], [0, 0, 1]])

    def project_points(self, points: Points) -> tuple[Points, Points]:
        """Return the (column, row) and the pixels per metre of each point. Depths are clamped to 0.3 m or more."""
        offsets = (points - (0, 0, self.height_m)) @ self._rotation
        scales = self.focal_length_pixels / np.maximum(offsets[..., 2], 0.3)
        return offsets[..., :2] * scales[..., None] + (IMAGE_WIDTH / 2, IMAGE_HEIGHT / 2), scales

    def compute_ray(self, column: float, row: float) -> Points:
        """Return the world direction through a pixel, scaled to a depth of 1 m."""
        offsets = np.array([column - IMAGE_WIDTH / 2, row - IMAGE_HEIGHT / 2, self.focal_length_pixels])
        return self._rotation @ offsets / self.focal_length_pixels


def sample_log_uniform(generator: np.random.Generator, low: float, high: float) -> float:
    return math.exp(generator.uniform(math.log(low), math.log(high)))


def sample_camera(generator: np.random.Generator, *, is_highway: bool, is_overhead: bool = False) -> PinholeCamera:
    """Return a camera near head height, on a wall, on a pole or overhead. A highway's is on a high pole."""
    focal_length, roll = sample_log_uniform(generator, 380, 1300), generator.normal(0, 0.025)
    mounting = generator.choice(["head height", "wall", "pole", "overhead"], p=(0.05, 0.09, 0.75, 0.11))
    mounting = "overhead" if is_overhead else mounting
    if is_highway or mounting == "pole":
        horizon_distance = sample_log_uniform(generator, 130, 400 if is_highway else 600)
        pitch = min(MAX_POLE_PITCH_RADIANS, math.atan(horizon_distance / focal_length))
        person_height = generator.lognormal(math.log(48 if is_highway else 66), 0.35)
    elif mounting == "head height":
        pitch = math.atan(generator.uniform(-30, 130) / focal_length)
        return PinholeCamera(generator.uniform(1.1, 2.5), pitch, focal_length, roll)
    elif mounting == "wall":
        height_m, pitch, focal_length = generator.uniform((MIN_ELEVATED_HEIGHT_M, 0.25, 330), (4, 0.65, 650))
        return PinholeCamera(height_m, pitch, focal_length, roll)
    else:
        pitch = generator.uniform(MAX_POLE_PITCH_RADIANS, math.pi / 2)
        person_height = sample_log_uniform(generator, 45, 130)
    distance_m = focal_length * PERSON_HEIGHT_M / person_height
    return PinholeCamera(max(3.2, distance_m * math.sin(pitch)), pitch, focal_length, roll)
