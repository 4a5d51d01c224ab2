"""Reads a COCO annotation file, as COCO itself, Roboflow, CVAT, Label Studio and FiftyOne lay it out."""

import math
from collections import defaultdict
from pathlib import Path, PureWindowsPath
from typing import Any

import msgspec

from dpsplit.common.errors import InvalidInputError
from dpsplit.detector.datasets.labelled_images import (
    FileFinder,
    LabelledImage,
    LabelledImages,
    build_boxes,
    compute_polygon_bounds,
    read_image_size,
    read_text,
)

MAX_FILE_BYTES = 512 * 2**20
_MAX_ASPECT_RATIO_ERROR = 0.02
_SIZE_MODE = 1  # Detectron2's XYWH_ABS


class _Image(msgspec.Struct):
    id: int | str
    file_name: str
    width: float | None = None
    height: float | None = None


class _Category(msgspec.Struct):
    id: int | str
    name: str
    supercategory: str | None = None


class _Attributes(msgspec.Struct):
    rotation: float | None = None  # CVAT: degrees about the centre of the box


class _Annotation(msgspec.Struct):
    image_id: int | str
    category_id: int | str
    bbox: list[float] | None = None
    bbox_mode: int = _SIZE_MODE
    segmentation: msgspec.Raw = msgspec.Raw(b"null")  # most of a file, and rarely needed
    attributes: _Attributes | list[Any] | None = None
    ignore: bool | float | None = False
    iscrowd: bool | float | None = False


class _Document(msgspec.Struct):
    images: list[_Image]
    categories: list[_Category]
    annotations: list[_Annotation]


def _compute_corners(annotation: _Annotation) -> tuple[float, float, float, float]:
    if annotation.bbox:
        if annotation.bbox_mode != _SIZE_MODE:
            raise ValueError(f"bbox_mode = {annotation.bbox_mode}: expected {_SIZE_MODE}, for [x, y, width, height]")
        if len(annotation.bbox) != 4 or not all(size >= 0 for size in annotation.bbox[2:]):
            raise ValueError(f"bbox = {annotation.bbox}: expected [x, y, width, height] without a negative size")
        x, y, width, height = annotation.bbox
        angle = math.radians(getattr(annotation.attributes, "rotation", None) or 0)
        sine, cosine = abs(math.sin(angle)), abs(math.cos(angle))
        x_margin, y_margin = (width * (cosine - 1) + height * sine) / 2, (height * (cosine - 1) + width * sine) / 2
        return x - x_margin, y - y_margin, x + width + x_margin, y + height + y_margin
    polygons = msgspec.json.decode(annotation.segmentation, type=list[list[float] | float] | dict[str, Any] | None)
    parts = polygons if isinstance(polygons, list) else []
    coordinates = [value for part in parts for value in (part if isinstance(part, list) else [part])]
    if len(coordinates) < 6:
        raise ValueError(f"bbox = {annotation.bbox}: expected [x, y, width, height], or a polygon in segmentation")
    return compute_polygon_bounds(coordinates)


def _list_categories(document: _Document) -> list[_Category]:
    """Omit the unused category that Roboflow adds as the parent of the real ones."""
    used_ids = {str(annotation.category_id) for annotation in document.annotations}
    parent_names = {
        category.supercategory for category in document.categories if category.supercategory != category.name
    }
    return [
        category
        for category in document.categories
        if str(category.id) in used_ids or category.name not in parent_names
    ]


def _find_image(finder: FileFinder, path: Path, index: int, file_name: str) -> Path:
    """If `path` is a symbolic link, look beside the link, and then beside its target."""
    subset, directories = path.stem.partition("_")[2] or path.stem, []
    for parent in dict.fromkeys([path.parent.resolve(), path.absolute().parent, path.resolve().parent]):
        directories += [parent, parent / "images", parent / "data", parent.parent / "images" / subset]
        directories += [parent.parent / subset, parent / subset, parent.parent / "images", parent.parent]
    image_path = finder.find_path(directories, [file_name, PureWindowsPath(file_name).name])
    if image_path is None:
        raise InvalidInputError(
            f"{path}: images[{index}].file_name = {file_name!r}: not found in {', '.join(map(str, directories))}"
        )
    return image_path


def _get_annotated_size(path: Path, index: int, image: _Image, image_path: Path) -> tuple[float, float]:
    """Return the size that the boxes refer to. The image may have been scaled since, but not rotated or cropped."""
    width, height = read_image_size(image_path)
    if not (image.width and image.height):
        return width, height
    if not math.isclose(image.width / image.height, width / height, rel_tol=_MAX_ASPECT_RATIO_ERROR):
        raise InvalidInputError(
            f"{path}: images[{index}] has width = {image.width:g} and height = {image.height:g}, but {image_path} is "
            f"{width} x {height} with its EXIF orientation applied; correct the size if the boxes fit that view, "
            f"or else remove the orientation tag"
        )
    return image.width, image.height


def read_coco(path: Path) -> LabelledImages:
    """Crowd annotations become ignore regions. Classes are numbered in the order of `categories`."""
    try:
        document = msgspec.json.decode(read_text(path, MAX_FILE_BYTES), type=_Document, strict=False)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InvalidInputError(f"{path}: {error}") from error
    categories = _list_categories(document)
    class_indexes = {str(category.id): index for index, category in enumerate(categories)}
    image_ids = {str(image.id) for image in document.images}
    if len(image_ids) < len(document.images) or len(class_indexes) < len(categories):
        raise InvalidInputError(f"{path}: two entries of images or of categories have the same id")

    rows = defaultdict(list)
    for index, annotation in enumerate(document.annotations):
        try:
            if str(annotation.image_id) not in image_ids:
                raise ValueError(f"image_id = {annotation.image_id!r}: not in images")
            if str(annotation.category_id) not in class_indexes:
                raise ValueError(f"category_id = {annotation.category_id!r}: not in categories")
            row = (class_indexes[str(annotation.category_id)], *_compute_corners(annotation))
        except (ValueError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"{path}: annotations[{index}].{error}") from error
        rows[str(annotation.image_id), bool(annotation.iscrowd)].append(row)

    if rows and all(max(row[3:]) <= 2 for image_rows in rows.values() for row in image_rows):
        raise InvalidInputError(
            f"{path}: every bbox ends within 2 pixels of the origin; expected pixels, not fractions"
        )

    images, finder, indexes_by_path = [], FileFinder(), dict[Path, int]()
    for index, image in enumerate(document.images):
        image_path = _find_image(finder, path, index, image.file_name)
        if (first_index := indexes_by_path.setdefault(image_path, index)) != index:
            raise InvalidInputError(
                f"{path}: images[{first_index}] and images[{index}] are both the file {image_path}; "
                "give each image its own file_name"
            )
        width, height = _get_annotated_size(path, index, image, image_path)
        labels, ignore_regions = (
            build_boxes(
                [
                    (class_index, x0 / width, y0 / height, x1 / width, y1 / height)
                    for class_index, x0, y0, x1, y1 in rows[str(image.id), is_crowd]
                ]
            )
            for is_crowd in (False, True)
        )
        images.append(LabelledImage(image_path, labels, ignore_regions))
    return LabelledImages(tuple(category.name.strip() for category in categories), images, None)
