"""Draws a street: buildings, pavement, road markings, and clutter that resembles the objects."""

import random

import numpy as np
from PIL import Image, ImageDraw

from dpsplit.detector.frames import FRAME_HEIGHT, Pixels
from dpsplit.scenes.sprites import SUPERSAMPLING, draw_bicycle, sample_color

BLOCK_WIDTH = 352
_CANVAS_BLOCK_WIDTH = BLOCK_WIDTH * SUPERSAMPLING
_CANVAS_HEIGHT = FRAME_HEIGHT * SUPERSAMPLING


def _draw_buildings(canvas: ImageDraw.ImageDraw, generator: random.Random, width: int, horizon: float) -> None:
    left = 0.0
    while left < width:
        right, roof = left + generator.uniform(60, 200), generator.uniform(-40, 0.7 * horizon)
        canvas.rectangle((left, roof, right, horizon), sample_color(generator, 0.4))
        glass_color, spacing = sample_color(generator, 0.3), generator.uniform(20, 44)
        for y in np.arange(roof + 8, horizon - spacing, 1.2 * spacing).tolist():
            for x in np.arange(left + 6, right - 0.6 * spacing, spacing).tolist():
                canvas.rectangle((x, y, x + 0.5 * spacing, y + 0.7 * spacing), glass_color)
        left = right


def _draw_crossing(canvas: ImageDraw.ImageDraw, generator: random.Random, block_left: int, horizon: float) -> None:
    y = generator.uniform(horizon + 40, _CANVAS_HEIGHT)
    start, end = (int(_CANVAS_BLOCK_WIDTH * generator.uniform(low, low + 0.5)) for low in (0, 0.5))
    for x in range(block_left + start, block_left + end, 44):
        canvas.polygon([(x, y), (x + 20, y), (x + 10, y + 50), (x - 14, y + 50)], (215, 215, 210))


def _draw_clutter(canvas: ImageDraw.ImageDraw, generator: random.Random, x: float, ground: float) -> None:
    size, color = generator.uniform(70, 170), sample_color(generator)
    match generator.choice(("lamp", "tree", "bin", "bicycle", "billboard")):
        case "lamp":
            canvas.line([(x, ground), (x, ground - size)], sample_color(generator, 0.2), int(0.06 * size))
            canvas.circle((x, ground - 1.01 * size), 0.09 * size, color)
        case "tree":
            canvas.line([(x, ground), (x, ground - size)], (80, 55, 35), int(0.1 * size))
            canvas.circle((x, ground - 1.05 * size), 0.35 * size, (40, generator.randint(70, 140), 45))
        case "bin":
            canvas.rounded_rectangle((x, ground - 0.55 * size, x + 0.28 * size, ground), 0.06 * size, color)
        case "bicycle":
            draw_bicycle(canvas, x, ground, size, color)
        case "billboard":
            right = x + generator.uniform(0.6, 1.3) * size
            canvas.rectangle((x, ground - 0.6 * size, right, ground - 0.1 * size), color)


def render_background(seed: int, horizon_y: float, block_count: int) -> Pixels:
    """Return uint8[192, block_count * BLOCK_WIDTH, 3]."""
    generator = random.Random(seed)
    width, horizon = block_count * _CANVAS_BLOCK_WIDTH, horizon_y * SUPERSAMPLING
    image = Image.new("RGB", (width, _CANVAS_HEIGHT), sample_color(generator, 0.3))
    canvas = ImageDraw.Draw(image)
    _draw_buildings(canvas, generator, width, horizon)
    kerb_y = horizon + generator.uniform(0.08, 0.2) * _CANVAS_HEIGHT
    canvas.rectangle((0, horizon, width, kerb_y), sample_color(generator, 0.15))
    canvas.rectangle((0, kerb_y, width, _CANVAS_HEIGHT), sample_color(generator, 0.08))
    block_lefts = range(0, width, _CANVAS_BLOCK_WIDTH)
    for block_left in block_lefts:
        _draw_crossing(canvas, generator, block_left, horizon)
    for block_left in block_lefts:
        for _ in range(generator.randint(5, 14)):
            # The two unused draws keep each seed's street equal to that of earlier releases, on which they were scored.
            x, _, _ = (block_left + generator.uniform(0, _CANVAS_BLOCK_WIDTH) for _ in range(3))
            _draw_clutter(canvas, generator, x, generator.uniform(horizon, 0.9 * _CANVAS_HEIGHT))
    return np.asarray(image.reduce(SUPERSAMPLING))
