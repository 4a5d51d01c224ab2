"""Makes two versions of an example that differ only in their heads and plates, as two people in one place would.

The product's training repaints a head with a random texture. That is a far larger change than another head, and a
small network becomes invariant to it only by ignoring the best evidence of a near person.
"""

import itertools
import random

import cv2
import numpy as np
from PIL import Image, ImageDraw, ImageFont

from dpsplit.detector.background import reduce_frame
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, INPUT_SCALE
from dpsplit.detector.motion_kernels import compute_motion, estimate_gain_code
from dpsplit.scenes import sprites
from dpsplit.tools.pretraining.collages import cut_out_objects, cut_out_portraits
from dpsplit.tools.pretraining.examples import IdentityRegion

ENTRY_SIZE = 64
SYNTHETIC_ENTRY_COUNT = 2000
MIN_BODY_HEIGHT = 130  # of a whole person whose head is cut out
MIN_HEAD_FILL = 0.55  # of its rectangle
SEARCH_RADIUS = 14  # for a region's position in the previous frame
MAX_STILL_DIFFERENCE = 14  # mean levels between a region and the background, if the background contains the object
ORIGINAL_PROBABILITY = 0.25  # of a pair whose first version keeps its own heads
# A pasted entry must not become the sign of an object. So some regions keep their pixels, and some are at no object.
# A distant head leaks little, but is much of what shows its object, so it is rarely replaced.
PASTE_HALF_HEIGHTS = (2.2, 4)
PASTE_PROBABILITIES = (0.1, 0.75)
STRAY_PROBABILITY = 0.5
MIN_HALF_HEIGHT = 2  # of a pasted head


def cut_out_head(person, estimate):
    """Return the head of an RGBA person. Its height follows from the width at the level of the eyes."""
    is_opaque = person[..., 3] > 127
    for _ in range(3):
        estimate = min(1.3 * is_opaque[min(round(0.4 * estimate), len(person) - 1)].sum(), 1.4 * estimate)
    columns = np.flatnonzero(is_opaque[: round(0.7 * estimate)].any(0))
    if len(columns) < 12 or not 0.6 < len(columns) / estimate < 1.1 or estimate > 0.7 * len(person):
        return None
    head = person[: round(estimate), columns[0] : columns[-1] + 1]
    head = cv2.resize(head, (ENTRY_SIZE, ENTRY_SIZE), interpolation=cv2.INTER_AREA)
    oval = cv2.circle(np.zeros_like(head[..., 3]), (ENTRY_SIZE // 2,) * 2, round(0.54 * ENTRY_SIZE), 1, cv2.FILLED)
    head[..., 3] *= oval
    return head if head[..., 3].mean() > 255 * MIN_HEAD_FILL else None


def render_synthetic_head(generator):
    person = sprites.sample_appearance(generator, sprites.PEDESTRIAN, round(ENTRY_SIZE / sprites.FACE_FRACTION))
    left, top, right, bottom = person.identity_region
    return sprites.render_sprite(person)[top:bottom, left:right].copy()


def render_plate(generator):
    background = generator.choice([(235, 235, 225), (235, 235, 225), (255, 255, 255), (230, 200, 60)])
    image, text = Image.new("RGBA", (96, 36), background), sprites.sample_plate_text(generator)
    for index, symbol in enumerate(text):
        position = (96 * (index + 0.5) / len(text), 18)
        ImageDraw.Draw(image).text(position, symbol, (10, 10, 10), ImageFont.load_default(27), "mm", stroke_width=1)
    return np.array(image)


def paste_entry(planes, entry, left, top):
    """Blend `entry`, which is float RGBA planes with an opacity from 0 to 1."""
    area = planes[:, max(top, 0) : max(top + entry.shape[1], 0), max(left, 0) : max(left + entry.shape[2], 0)]
    entry = entry[:, max(-top, 0) :, max(-left, 0) :][:, : area.shape[1], : area.shape[2]]
    area[:] = area + (entry[:3] - area) * entry[3] + 0.5


def find_previous_offset(frame, previous, box):
    """Return (x, y) from `box` to its best match in `previous`. All are in box coordinates."""
    left, top, right, bottom = np.maximum(np.add(box, (-2, -2, 2, 4)), 0).tolist()
    window_left, window_top = max(left - SEARCH_RADIUS, 0), max(top - SEARCH_RADIUS // 2, 0)
    window = previous[1, window_top : bottom + SEARCH_RADIUS // 2, window_left : right + SEARCH_RADIUS]
    x, y = cv2.minMaxLoc(cv2.matchTemplate(window, frame[1, top:bottom, left:right], cv2.TM_SQDIFF))[2]
    return window_left + x - left, window_top + y - top


def choose_regions(generator, regions):
    regions = [region for region in regions if region.is_plate or region.half_height > MIN_HALF_HEIGHT]
    probabilities = np.interp([region.half_height for region in regions], PASTE_HALF_HEIGHTS, PASTE_PROBABILITIES)
    regions = list(itertools.compress(regions, generator.random(len(regions)) < probabilities))
    if generator.random() < STRAY_PROBABILITY:
        is_plate, radius = generator.random() < 0.7, 2.5 * 3 ** generator.random()
        x, y = generator.uniform(0, (FRAME_WIDTH, FRAME_HEIGHT))
        regions.append(IdentityRegion(is_plate, x, y, 2.2 * radius, radius))
    return regions


class IdentityPainter:
    def __init__(self, photographs, synthetic_probability):
        bodies = [image for image in cut_out_objects(photographs)[sprites.PEDESTRIAN] if len(image) > MIN_BODY_HEIGHT]
        heads = [cut_out_head(image, len(image) / 6.5) for image in bodies]
        heads += [cut_out_head(image, 0.4 * image.shape[1]) for image in cut_out_portraits(photographs)]
        self.photographed_heads = [head for head in heads if head is not None]
        generator = random.Random()
        self.synthetic_heads = [render_synthetic_head(generator) for _ in range(SYNTHETIC_ENTRY_COUNT)]
        self.plates = [render_plate(generator) for _ in range(SYNTHETIC_ENTRY_COUNT // 4)]
        self.synthetic_probability = synthetic_probability

    def paint_pair(self, generator, observed):
        """Return two of (image planes, stacked motion planes) for an `ObservedFrame`."""
        versions = [[planes.copy() for planes in observed[:3]] for _ in range(2)]
        frame = reduce_frame(observed.image.transpose(1, 2, 0))
        is_synthetic = generator.random() < self.synthetic_probability
        heads = self.synthetic_heads if is_synthetic else self.photographed_heads
        keeps_original = generator.random() < ORIGINAL_PROBABILITY
        gain = np.clip(frame[:, 48:144:4, ::4].mean() / 100, 0.4, 1) * generator.uniform(0.85, 1.15)
        for is_plate, x, y, half_width, half_height in choose_regions(generator, observed.identity_regions):
            half_width = 0.6 * half_width if is_plate else half_height * generator.uniform(0.75, 1)
            half_height *= 0.6 if is_plate else 0.92
            corners = np.array([x - half_width, y - half_height, x + half_width, y + half_height])
            left, top, right, bottom = np.rint(INPUT_SCALE * corners).astype(int).tolist()
            box = (left // 2, top // 2, right // 2, bottom // 2)
            area = np.s_[:, max(box[1], 0) : max(box[3], 0), max(box[0], 0) : max(box[2], 0)]
            if not frame[area].size:
                continue
            offset_x, offset_y = find_previous_offset(frame, observed.previous, box)
            is_still = np.abs(frame[area] - observed.background[area].astype(np.int16)).mean() < MAX_STILL_DIFFERENCE
            entries = self.plates if is_plate else heads
            for image, previous, background in versions[keeps_original:]:
                entry = entries[generator.integers(len(entries))][:, :: 1 if is_plate else generator.choice([-1, 1])]
                entry = cv2.resize(entry, (right - left, bottom - top), interpolation=cv2.INTER_AREA)
                scales = np.float32([gain, gain, gain, 1 / 255])[:, None, None]
                entry = np.minimum(entry.transpose(2, 0, 1) * scales, 255)
                paste_entry(image, entry, left, top)
                entry, corner = entry[:, top % 2 :: 2, left % 2 :: 2], ((left + 1) // 2, (top + 1) // 2)
                paste_entry(previous, entry, corner[0] + offset_x, corner[1] + offset_y)
                if is_still:
                    paste_entry(background, entry, *corner)
        gain_code = estimate_gain_code(frame, observed.background)
        return [
            (image, compute_motion(reduce_frame(image.transpose(1, 2, 0)), previous, background, gain_code))
            for image, previous, background in versions
        ]
