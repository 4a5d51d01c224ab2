"""The faces and plates among which an attacker must choose."""

import functools
import random
import string
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal, TypeAlias, get_args

import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageDraw, ImageFont, ImageOps

from dpsplit.common.errors import InvalidInputError
from dpsplit.detector.datasets.labelled_images import open_image
from dpsplit.detector.frames import Pixels
from dpsplit.scenes import sprites

Subject: TypeAlias = Literal["face", "plate"]
SUBJECTS: tuple[Subject, ...] = get_args(Subject)
FACE_COUNT = 100
_PLATE_ALPHABET = string.ascii_uppercase + string.digits
_PLATE_SIZE, _PLATE_TEXT = (240, 90), "KA{}47"
_FACE_SIZE = 64


@dataclass(frozen=True, eq=False)
class Gallery:
    """RGBA images, of which one is the secret."""

    images: tuple[Image.Image, ...]

    def __len__(self) -> int:
        return len(self.images)

    def paste_entry(self, frame: Pixels, index: int, region: NDArray[np.int64], *, gain: float = 1) -> Pixels:
        """Return a copy of `frame` with the entry in (x0, y0, x1, y1). An empty region leaves it unchanged."""
        left, top, right, bottom = region.tolist()
        frame = frame.copy("K")
        if (area := frame[max(top, 0) : max(bottom, 0), max(left, 0) : max(right, 0)]).size:
            entry = _resize_image(self, index, (right - left, bottom - top))[max(-top, 0) :, max(-left, 0) :]
            entry = entry[: area.shape[0], : area.shape[1]]
            area[:] = np.rint(area + (gain * entry[..., :3] - area) * entry[..., 3:] / 255)
        return frame


@functools.lru_cache(maxsize=4096)
def _resize_image(gallery: Gallery, index: int, size: tuple[int, int]) -> NDArray[np.float32]:
    return np.asarray(gallery.images[index].resize(size, Image.Resampling.BOX), np.float32)


def render_faces(count: int = FACE_COUNT) -> Gallery:
    """Return synthetic heads that differ in skin, hair and marks. Training draws from 2^48 such identities."""
    person = sprites.sample_appearance(random.Random(0), sprites.PEDESTRIAN, round(_FACE_SIZE / sprites.FACE_FRACTION))
    images = (Image.fromarray(sprites.render_sprite(replace(person, face_identity=index))) for index in range(count))
    return Gallery(tuple(image.crop(person.identity_region) for image in images))


def render_plates() -> Gallery:
    """Return plates that differ in one character. The attacker knows the others."""
    images, font = [], ImageFont.load_default(_PLATE_SIZE[1] * 0.8)
    for character in _PLATE_ALPHABET:
        images.append(Image.new("RGBA", _PLATE_SIZE, (235, 235, 225)))
        for index, symbol in enumerate(text := _PLATE_TEXT.format(character)):
            position = _PLATE_SIZE[0] * (index + 0.5) / len(text), _PLATE_SIZE[1] / 2
            ImageDraw.Draw(images[-1]).text(position, symbol, (10, 10, 10), font, "mm", stroke_width=2)
    return Gallery(tuple(images))


def load_faces(directory: Path) -> Gallery:
    """Read the first `FACE_COUNT` PNG or JPEG files. Each shows one head, and is transparent around it if it can be."""
    paths = sorted(path for path in directory.glob("*") if path.suffix.lower() in (".png", ".jpg", ".jpeg"))
    if len(paths) < 2:
        raise InvalidInputError(f"{directory}: expected at least 2 PNG or JPEG files of heads, found {len(paths)}")
    return Gallery(tuple(map(_load_face, paths[:FACE_COUNT])))


def _load_face(path: Path) -> Image.Image:
    with open_image(path) as image:
        return ImageOps.exif_transpose(image).convert("RGBA").resize((_FACE_SIZE, _FACE_SIZE))
