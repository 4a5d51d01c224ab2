"""Renders one procedural street at any time, with its labels."""

import math

import cv2
import numpy as np
from cv2.typing import MatLike

from dpsplit.detector.frames import FRAME_WIDTH, Boxes, LabelledFrame, Pixels
from dpsplit.scenes.sprites import VEHICLE
from dpsplit.scenes.street import imaging
from dpsplit.scenes.street.bodies import Color, Part
from dpsplit.scenes.street.camera import IMAGE_HEIGHT, IMAGE_WIDTH, MIN_PERSON_HEIGHT_PIXELS, Points, sample_camera
from dpsplit.scenes.street.traffic import TrafficSampler, transform_to_world

_SUBPIXEL_BITS = 3
_MIN_DEPTH_M = 1.0
_MIN_FRACTION_IN_VIEW, _MIN_UNOCCLUDED_FRACTION = 0.4, 0.12
_HEADLIGHT_BEAM = np.array([(2.5, -0.8, 0), (2.5, 0.8, 0), (7, 1.8, 0), (9, 0, 0), (7, -1.8, 0)])
_MASK_COLOR = (1.0,)


class StreetScene:
    """A random camera, street and traffic for the times from 0 to `duration_s`. Equal arguments give equal frames.

    A `background` of 512 x 384 pixels replaces the procedural one.
    """

    def __init__(
        self, seed: int, duration_s: float, background: Pixels | None = None, *, is_overhead: bool = False
    ) -> None:
        generator = np.random.default_rng(seed)
        self._seed = seed
        self.is_highway = generator.random() < 0.11 and not is_overhead
        self.camera = sample_camera(generator, is_highway=self.is_highway, is_overhead=is_overhead)
        self._background = imaging.sample_background(generator) if background is None else background
        self._occluder_mask = imaging.sample_occluder_mask(generator)
        self._object_texture = imaging.sample_object_texture(generator)
        self._is_night = generator.random() < 0.12
        self._effects = imaging.ImagingEffects(generator, is_night=self._is_night)
        shadow_opacity = generator.uniform(0.15, 0.65) if generator.random() < 0.35 else generator.uniform(0, 0.15)
        self._shaded_background = cv2.convertScaleAbs(self._background, alpha=1 - shadow_opacity)
        self._lit_background = cv2.convertScaleAbs(self._background, alpha=generator.uniform(1.1, 2))
        azimuth, length = generator.uniform(0, 2 * math.pi), generator.lognormal(-0.3, 0.5)
        self._shadow_projection = np.array(
            [[1, 0, 0], [0, 1, 0], [length * math.cos(azimuth), length * math.sin(azimuth), 0]]
        )
        traffic = TrafficSampler(generator, self.camera)
        self.actors = (traffic.sample_highway_actors if self.is_highway else traffic.sample_actors)(duration_s)

    def render_frame(self, time_s: float) -> LabelledFrame:
        generator = np.random.default_rng([self._seed, round(time_s * 1000)])
        shadow_mask, beam_mask = np.zeros((2, IMAGE_HEIGHT, IMAGE_WIDTH), np.uint8)
        objects, boxes = np.zeros((IMAGE_HEIGHT, IMAGE_WIDTH, 3), np.uint8), []
        states = [
            (actor, actor.compute_state(time_s)) for actor in self.actors if actor.start_s <= time_s < actor.end_s
        ]
        for actor, state in sorted(states, key=lambda item: -math.hypot(*item[1][:2])):
            points = transform_to_world(actor.get_pose(state), state)
            if (box := self._draw_parts(objects, points, actor.body.parts)) is None:
                continue
            boxes.append((actor.class_index, *box))
            self._draw_parts(shadow_mask, points @ self._shadow_projection, actor.body.parts, _MASK_COLOR)
            if self._is_night and actor.class_index == VEHICLE:
                beam = transform_to_world(_HEADLIGHT_BEAM, state)
                self._draw_parts(beam_mask, beam, [Part(slice(None), 0, _MASK_COLOR)])
        image = self._background.copy()
        cv2.copyTo(self._shaded_background, shadow_mask, image)
        cv2.copyTo(self._lit_background, beam_mask, image)
        texture = imaging.crop_at_random(generator, self._object_texture, 2)
        cv2.copyTo(imaging.apply_gains(objects, texture), objects, image)
        cv2.copyTo(self._background, self._occluder_mask, image)
        pixels = np.asarray(self._effects.degrade_image(generator, image, time_s), np.uint8)
        return LabelledFrame(pixels, *_split_labels(np.array(boxes, np.float32).reshape(-1, 5)))

    def _draw_parts(
        self, image: MatLike, points: Points, parts: list[Part], color: Color | None = None
    ) -> Points | None:
        """Draw a body and return its box. Draw nothing and return None if it touches the camera."""
        pixels, scales = self.camera.project_points(points)
        if scales.max() > self.camera.focal_length_pixels / _MIN_DEPTH_M:
            return None
        codes, point_scales = (pixels * 2**_SUBPIXEL_BITS).astype(np.int32), scales.tolist()
        radii = np.zeros((len(points), 1))
        for point_range, thickness_m, part_color in parts:
            if thickness_m:
                thickness = thickness_m * point_scales[point_range.start]
                radii[point_range] = thickness / 2
                # OpenCV draws a line about one pixel wider than its thickness.
                line_width = max(1, round(thickness - 0.7))
                cv2.polylines(image, [codes[point_range]], False, color or part_color, line_width, shift=_SUBPIXEL_BITS)
            else:
                cv2.fillConvexPoly(image, cv2.convexHull(codes[point_range]), color or part_color, shift=_SUBPIXEL_BITS)
        # Annotators leave a margin of a few centimetres beside an object.
        margins = radii + np.array([0.03, 0.02]) * point_scales[0]
        return np.concatenate([(pixels - margins).min(0), (pixels + margins).max(0)]) + 0.5


def _split_labels(boxes: Boxes) -> tuple[Boxes, Boxes]:
    """Return labels and ignore regions of `boxes`, farthest first. Tiny, truncated and hidden objects are ignored."""
    clipped = boxes.copy()
    clipped[:, 1:] = boxes[:, 1:].clip(0, (IMAGE_WIDTH, IMAGE_HEIGHT) * 2)
    sizes, full_sizes = clipped[:, 3:] - clipped[:, 1:3], boxes[:, 3:] - boxes[:, 1:3]
    is_in_view = sizes.min(1) >= 2
    is_scored = is_in_view & (sizes.prod(1) > _MIN_FRACTION_IN_VIEW * full_sizes.prod(1))
    is_scored &= sizes.max(1) >= MIN_PERSON_HEIGHT_PIXELS
    is_free = np.ones((IMAGE_HEIGHT, IMAGE_WIDTH), bool)
    for index in np.flatnonzero(is_in_view)[::-1]:
        left, top, right, bottom = clipped[index, 1:].astype(int).tolist()
        window = is_free[top:bottom, left:right]
        is_scored[index] &= np.count_nonzero(window) > _MIN_UNOCCLUDED_FRACTION * window.size
        window[:] = False
    clipped[:, 1:] *= FRAME_WIDTH / IMAGE_WIDTH
    return clipped[is_scored], clipped[is_in_view & ~is_scored]
