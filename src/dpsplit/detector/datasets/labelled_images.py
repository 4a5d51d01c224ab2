"""What the YOLO and COCO readers produce: image files with boxes in fractions of the image size."""

import contextlib
import logging
import os
import unicodedata
import urllib.parse
import warnings
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from PIL import ExifTags, Image, ImageFile, ImageOps

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import read_bounded_file
from dpsplit.detector.frames import INPUT_SCALE, Boxes, LabelledFrame, Letterbox

MAX_IMAGE_PIXEL_COUNT = 2**26
_MAX_DEPTH = 100  # of a path whose directories are matched by `normalize_file_name`
_IMAGE_SUFFIXES = {".avif", ".bmp", ".jpeg", ".jpg", ".png", ".ppm", ".tif", ".tiff", ".webp"}

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, eq=False)
class LabelledImage:
    """Rows of `labels` and `ignore_regions` are (class, x0, y0, x1, y1), in fractions of the width and height."""

    path: Path
    labels: Boxes
    ignore_regions: Boxes

    def read_frame(self) -> LabelledFrame:
        """Return the image as the detector's input, of `INPUT_SHAPE`."""
        image = read_image(self.path)
        letterbox = Letterbox(*image.size)
        boxes = map(letterbox.map_labels_to_input, (self.labels, self.ignore_regions))
        return LabelledFrame(letterbox.resize_image(image, INPUT_SCALE), *boxes)


class LabelledImages(NamedTuple):
    class_names: tuple[str, ...]
    images: list[LabelledImage]
    split: str | None


def build_boxes(rows: Sequence[Sequence[float]]) -> Boxes:
    """Clip boxes to the image, and drop duplicates."""
    boxes = np.array(list(dict.fromkeys(map(tuple, rows))), np.float32).reshape(-1, 5)
    boxes[:, 1:] = boxes[:, 1:].clip(0, 1)
    return boxes


def drop_empty_boxes(images: Sequence[LabelledImage]) -> list[LabelledImage]:
    """Drop the boxes that have no area inside their image, with one warning for all."""
    kept_images, dropped_counts = [], {}
    for image in images:
        labels, ignore_regions = (
            boxes[(boxes[:, 3:] > boxes[:, 1:3]).all(axis=1)] for boxes in (image.labels, image.ignore_regions)
        )
        kept_images.append(LabelledImage(image.path, labels, ignore_regions))
        if len(labels) < len(image.labels):
            dropped_counts[image.path] = len(image.labels) - len(labels)
    if dropped_counts:
        message = "dropped %d labels that have no area inside their image, the first of them in %s"
        _logger.warning(message, sum(dropped_counts.values()), next(iter(dropped_counts)))
    return kept_images


def compute_polygon_bounds(coordinates: Sequence[float]) -> tuple[float, float, float, float]:
    xs, ys = coordinates[::2], coordinates[1::2]
    return min(xs), min(ys), max(xs), max(ys)


def normalize_file_name(name: str) -> str:
    """Annotation tools percent-encode names, and file systems differ in letter case and Unicode composition."""
    return unicodedata.normalize("NFC", urllib.parse.unquote(name)).casefold()


class FileFinder:
    """Finds files by their exact names, or else by `normalize_file_name`. It lists each directory at most once."""

    def __init__(self) -> None:
        self._listings: dict[Path, dict[str, list[Path]]] = {}

    def list_directory(self, directory: Path) -> dict[str, list[Path]]:
        if directory not in self._listings:
            listing = self._listings.setdefault(directory, {})
            match = self.find_path([directory.parent], [directory.name]) if len(directory.parts) < _MAX_DEPTH else None
            for path in sorted(match.iterdir()) if match and os.path.isdir(match) else ():  # noqa: PTH112
                listing.setdefault(normalize_file_name(path.name), []).append(path)
        return self._listings[directory]

    def find_path(self, directories: Sequence[Path], names: Sequence[str]) -> Path | None:
        """Return the first of `names` that exists in one of `directories`. Names may use Windows separators."""
        candidates = [directory / name.replace("\\", "/") for name in names for directory in directories]
        # Unlike pathlib, os.path raises no error for a name that is too long.
        if (path := next(filter(os.path.exists, candidates), None)) is not None:
            return path
        for candidate in candidates:
            matches = self.list_directory(candidate.parent).get(normalize_file_name(candidate.name), [])
            if len(matches) > 1:
                raise InvalidInputError(f"{candidate}: could mean {matches[0].name} or {matches[1].name}")
            if matches:
                return matches[0]
        return None


def is_image_name(path: Path) -> bool:
    return path.suffix.lower() in _IMAGE_SUFFIXES and path.name[0] != "."


def list_images(directory: Path) -> Iterator[Path]:
    """Yield the images below `directory`. Follow symbolic links, but enter no directory twice, and no hidden one."""
    visited_directories = set()
    for parent, subdirectories, names in os.walk(directory, followlinks=True):
        if (real_parent := os.path.realpath(parent)) in visited_directories:
            subdirectories.clear()
        else:
            visited_directories.add(real_parent)
            subdirectories[:] = [name for name in subdirectories if name[0] != "."]
            yield from filter(is_image_name, (Path(parent, name) for name in names))


def read_text(path: Path, max_size_bytes: int) -> str:
    try:
        return read_bounded_file(path, max_size_bytes).decode("utf-8-sig")
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"{path}: cannot be read as UTF-8 text: {error}") from error


@contextlib.contextmanager
def open_image(path: Path) -> Iterator[ImageFile.ImageFile]:
    try:
        with (
            warnings.catch_warnings(action="ignore", category=Image.DecompressionBombWarning),
            Image.open(path) as image,
        ):
            if image.width * image.height > MAX_IMAGE_PIXEL_COUNT:
                raise ValueError(f"it has {image.width} x {image.height} pixels, more than {MAX_IMAGE_PIXEL_COUNT}")
            yield image
    except (OSError, ValueError, SyntaxError, Image.DecompressionBombError) as error:
        raise InvalidInputError(f"{path}: cannot be read as an image: {error}") from error


def read_image_size(path: Path) -> tuple[int, int]:
    """Return the (width, height) of `read_image(path)`."""
    with open_image(path) as image:
        is_transposed = image.getexif().get(ExifTags.Base.Orientation) in (5, 6, 7, 8) and image.format != "TIFF"
        return (image.height, image.width) if is_transposed else image.size


def read_image(path: Path) -> Image.Image:
    """Return the RGB image as annotation tools display it, with its EXIF orientation applied."""
    with open_image(path) as image:
        has_wide_samples = image.format in ("PNG", "TIFF") and any(";16" in str(tile.args) for tile in image.tile)
        if image.mode in ("I", "F"):
            raise ValueError(f"its mode is {image.mode}, expected 8 bits per sample, or a PNG or TIFF with 16")
        image.load()
        return ImageOps.exif_transpose(_scale_samples(path, image) if has_wide_samples else image).convert("RGB")


def _scale_samples(path: Path, image: Image.Image) -> Image.Image:
    """Cameras store 10, 12 or 14 bits in 16-bit samples. Pillow would saturate them, or keep only their high bytes."""
    samples = np.asarray(image).astype(np.uint16)
    if not image.mode.startswith("I;16"):
        with Image.open(path) as low_bytes:  # Decoding with the other byte order gives them.
            low_bytes.tile = [tile._replace(args=_swap_byte_order(tile.args)) for tile in low_bytes.tile]
            samples = (samples * 256 + np.asarray(low_bytes))[..., :3]
    bit_count = next(count for count in (8, 10, 12, 14, 16) if samples.max() < 2**count)
    scaled_image = Image.fromarray((samples // 2 ** (bit_count - 8)).astype(np.uint8))
    scaled_image.info["exif"] = image.getexif().tobytes()
    return scaled_image


def _swap_byte_order(arguments: Any) -> Any:
    """A decoder's `arguments` are a raw mode such as RGB;16B, or a tuple that begins with one."""
    if isinstance(arguments, tuple):
        return _swap_byte_order(arguments[0]), *arguments[1:]
    return arguments[:-1] + ("L" if arguments.endswith("B") else "B")
