"""Draws pedestrians, cyclists and vehicles. A face depends only on `face_identity`, a plate only on `plate_text`."""

import math
import random
from dataclasses import dataclass
from typing import TypeAlias

import numpy as np
from PIL import Image, ImageDraw

from dpsplit.detector.frames import Pixels

CLASS_NAMES = ("pedestrian", "cyclist", "vehicle")
PEDESTRIAN, CYCLIST, VEHICLE = range(3)
SUPERSAMPLING = 2
PHASE_COUNT = 14
PLATE_ALPHABET = "ABCD"
PLATE_LENGTH = 6
FACE_FRACTION = 0.135
TYRE_COLOR = (20, 20, 20)

Color: TypeAlias = tuple[int, int, int]
Region: TypeAlias = tuple[int, int, int, int]


@dataclass(frozen=True)
class Appearance:
    """Everything that determines an object's pixels. None for `face_identity` or `plate_text` draws it blank."""

    class_index: int
    width: int
    height: int
    upper_color: Color
    lower_color: Color
    bicycle_color: Color
    lean_fraction: float
    face_identity: int | None
    plate_text: str | None

    @property
    def identity_region(self) -> Region:
        """(x0, y0, x1, y1), in sprite pixels, of the face or plate. No other pixel depends on the identity."""
        if self.class_index == VEHICLE:
            center, half_width, top, bottom = self.width / 2, 0.15 * self.height, 0.66, 0.77
        else:
            center = self.width / 2 + self.lean_fraction * self.height
            half_width, top, bottom = 0.45 * FACE_FRACTION * self.height, 0.0, FACE_FRACTION
        left, right = int(center - half_width), int(center + half_width) + 1
        return left, int(top * self.height), right, int(bottom * self.height) + 1


def sample_color(generator: random.Random, saturation: float = 0.6) -> Color:
    gray = generator.uniform(25, 225)
    red, green, blue = (int((1 - saturation) * gray + saturation * generator.uniform(0, 255)) for _ in range(3))
    return red, green, blue


def sample_plate_text(generator: random.Random) -> str:
    return "".join(generator.choices(PLATE_ALPHABET, k=PLATE_LENGTH))


def sample_appearance(generator: random.Random, class_index: int, height: int) -> Appearance:
    aspect_ratio = (0.4, 0.96, generator.uniform(1.3, 2.3))[class_index]
    return Appearance(
        class_index=class_index,
        width=int(height * aspect_ratio),
        height=height,
        upper_color=sample_color(generator),
        lower_color=sample_color(generator, 0.3),
        bicycle_color=sample_color(generator),
        lean_fraction=generator.choice((-0.12, 0.12)) if class_index == CYCLIST else 0.0,
        face_identity=generator.getrandbits(48),
        plate_text=sample_plate_text(generator),
    )


def draw_bicycle(canvas: ImageDraw.ImageDraw, center: float, ground: float, rider_height: float, color: Color) -> None:
    radius = 0.19 * rider_height
    stroke = max(2, int(0.025 * rider_height))
    axle_y = ground - radius
    for direction in (-rider_height, rider_height):
        axle_x = center + 0.29 * direction
        canvas.circle((axle_x, axle_y), radius, outline=TYRE_COLOR, width=stroke)
        top_tube_end = (center + 0.13 * direction, ground - 0.48 * rider_height)
        canvas.line([(axle_x, axle_y), top_tube_end, (center, axle_y)], color, stroke)


def _draw_face(canvas: ImageDraw.ImageDraw, center: float, size: float, identity: int | None) -> None:
    head_bounds = (center - 0.42 * size, 0, center + 0.42 * size, size)
    if identity is None:
        canvas.ellipse(head_bounds, (165, 135, 115))
        return
    generator = random.Random(identity)
    brightness = generator.uniform(0.35, 1.0)
    canvas.ellipse(head_bounds, tuple(int(brightness * channel) for channel in (245, 200, 170)))
    hair_bounds = (center - 0.45 * size, 0, center + 0.45 * size, generator.uniform(0.4, 0.9) * size)
    canvas.pieslice(hair_bounds, 180, 360, sample_color(generator, 0.25))
    for _ in range(4):
        left, top = center + generator.uniform(-0.28, 0.2) * size, generator.uniform(0.4, 0.8) * size
        canvas.rectangle((left, top, left + 0.12 * size, top + 0.08 * size), (30, 20, 20))


def _draw_person(canvas: ImageDraw.ImageDraw, appearance: Appearance, width: int, height: int, stride: float) -> None:
    hip_x = width / 2
    neck_x = hip_x + appearance.lean_fraction * height
    foot_y = float(height)
    if appearance.class_index == CYCLIST:
        draw_bicycle(canvas, hip_x, height - 1, height, appearance.bicycle_color)
        foot_y *= 0.85
    for direction in (-height, height):
        leg = [(hip_x + 0.04 * direction, 0.5 * height), (hip_x + (0.03 + stride) * direction, foot_y)]
        canvas.line(leg, appearance.lower_color, int(0.09 * height))
        hand_x = 2 * neck_x - hip_x + (0.14 - 0.3 * stride) * direction
        arm = [(neck_x + 0.11 * direction, 0.17 * height), (hand_x, 0.5 * height)]
        canvas.line(arm, appearance.upper_color, int(0.06 * height))
    canvas.line([(neck_x, 0.13 * height), (hip_x, 0.54 * height)], appearance.upper_color, int(0.22 * height))
    _draw_face(canvas, neck_x, FACE_FRACTION * height, appearance.face_identity)


def _draw_plate(canvas: ImageDraw.ImageDraw, center: float, height: int, text: str | None) -> None:
    """Each character is a column of two marks that spell its index in PLATE_ALPHABET in binary."""
    canvas.rectangle((center - 0.15 * height, 0.66 * height, center + 0.15 * height, 0.77 * height), (235, 235, 225))
    for column, character in enumerate(text or ""):
        for row in range(2):
            if PLATE_ALPHABET.index(character) >> row & 1:
                left, top = center + (0.047 * column - 0.14) * height, (0.675 + 0.042 * row) * height
                canvas.rectangle((left, top, left + 0.025 * height, top + 0.035 * height), (10, 10, 10))


def _draw_vehicle(canvas: ImageDraw.ImageDraw, appearance: Appearance, width: int, height: int) -> None:
    cabin = [(0.12, 0.42), (0.27, 0.0), (0.73, 0.0), (0.9, 0.42)]
    window = [(0.2, 0.38), (0.3, 0.07), (0.7, 0.07), (0.81, 0.38)]
    for outline, color in ((cabin, appearance.upper_color), (window, (45, 60, 75))):
        canvas.polygon([(x * width, y * height) for x, y in outline], color)
    canvas.rounded_rectangle((0, 0.38 * height, width - 1, 0.85 * height), 0.1 * height, appearance.upper_color)
    for axle_x in (0.2 * width, 0.8 * width):
        canvas.ellipse((axle_x - 0.17 * height, 0.66 * height, axle_x + 0.17 * height, height - 1), TYRE_COLOR)
    _draw_plate(canvas, width / 2, height, appearance.plate_text)


def render_sprite(appearance: Appearance, phase: int = 0) -> Pixels:
    """Return uint8[height, width, 4] RGBA, alpha not premultiplied, at gait `phase` (0 to PHASE_COUNT - 1)."""
    width, height = appearance.width * SUPERSAMPLING, appearance.height * SUPERSAMPLING
    image = Image.new("RGBA", (width, height))
    if appearance.class_index == VEHICLE:
        _draw_vehicle(ImageDraw.Draw(image), appearance, width, height)
    else:
        _draw_person(ImageDraw.Draw(image), appearance, width, height, 0.14 * math.sin(math.tau * phase / PHASE_COUNT))
    return np.asarray(image.reduce(SUPERSAMPLING))
