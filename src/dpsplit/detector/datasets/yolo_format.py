"""Reads a YOLO `data.yaml` with its label files, as Ultralytics, Roboflow and CVAT lay them out."""

import logging
import re
import reprlib
from pathlib import Path
from typing import Any

import yaml

from dpsplit.common.errors import InvalidInputError
from dpsplit.detector.datasets.labelled_images import (
    FileFinder,
    LabelledImage,
    LabelledImages,
    build_boxes,
    compute_polygon_bounds,
    is_image_name,
    list_images,
    read_text,
)
from dpsplit.detector.frames import Boxes

_SPLIT_ALIASES = {"valid": "val", "validation": "val", "training": "train"}
_DEFAULT_SPLITS = ("val", "test", "train")
# Boxes may overhang the image. A value beyond this range is in pixels or percent.
_MIN_COORDINATE, _MAX_COORDINATE = -0.5, 1.5
_MAX_YAML_BYTES, _MAX_LABEL_BYTES, _MAX_LIST_BYTES = 2**18, 2**22, 2**26

_logger = logging.getLogger(__name__)
_formatter = reprlib.Repr()  # YAML's aliases can make a value exponentially larger than its file
_formatter.maxlevel, _formatter.maxstring = 2, 300


def _normalize_key(key: str) -> str:
    return _SPLIT_ALIASES.get(key.lower(), key.lower())


def _parse_class_names(path: Path, table: dict[str, Any]) -> tuple[str, ...]:
    names = table.get("names")
    if isinstance(names, dict) and set(names) == set(map(str, range(len(names)))):
        names = [names[str(index)] for index in range(len(names))]
    if not isinstance(names, list) or not names or not all(isinstance(name, str) for name in names):
        raise InvalidInputError(
            f"{path}: names = {_formatter.repr(names)}: expected a list of class names, or a mapping from 0, 1, ..."
        )
    if table.get("nc", str(len(names))) != str(len(names)):
        raise InvalidInputError(f"{path}: nc = {_formatter.repr(table['nc'])}: names has {len(names)} entries")
    return tuple(names)


def _find_images(finder: FileFinder, path: Path, key: str, entry: Any, roots: list[Path]) -> list[Path]:
    source = None
    if isinstance(entry, str):
        # For a directory beside data.yaml, Roboflow writes "../train/images" or "DATASET/train/images".
        own_prefix = f"{path.resolve().parent.name}/"
        names = [
            entry.removeprefix("../"),
            entry,
            f"/{entry}".replace("\\", "/").partition(f"/{own_prefix}")[2] or entry,
        ]
        source = finder.find_path(roots, names)
    if source is None:
        raise InvalidInputError(f"{path}: {key} = {_formatter.repr(entry)}: no such directory or list of images")
    if source.is_dir():
        return sorted(list_images(source))
    image_paths = []
    for line_number, line in enumerate(read_text(source, _MAX_LIST_BYTES).splitlines(), start=1):
        if name := line.strip():
            # CVAT prefixes each line with "data/".
            image_path = finder.find_path([source.parent, *roots], [name, name.removeprefix("data/")])
            if image_path is None:
                raise InvalidInputError(f"{source}: line {line_number} = {_formatter.repr(name)}: no such image")
            image_paths.append(image_path)
    return image_paths


def _list_label_directories(image_directory: Path) -> list[Path]:
    path = f"/{image_directory}/"
    # An exact `images` has priority over a subdirectory such as `Images`.
    match = re.fullmatch("(.*)/images/(.*)", path, re.DOTALL) or re.fullmatch("(?is)(.*)/images/(.*)", path)
    return [Path(f"{match[1]}/labels/{match[2]}"[1:]), image_directory] if match else [image_directory]


def _warn_of_unmatched_labels(finder: FileFinder, image_directories: set[Path]) -> None:
    unmatched_paths = []
    for image_directory in image_directories:
        names = map(Path, finder.list_directory(image_directory))
        expected_names = {"classes.txt", *(f"{name.stem}.txt" for name in filter(is_image_name, names))}
        for name, paths in finder.list_directory(_list_label_directories(image_directory)[0]).items():
            if name.endswith(".txt") and name[0] != "." and name not in expected_names:
                unmatched_paths += paths
    if unmatched_paths:
        _logger.warning("%d label files match no image, such as %s", len(unmatched_paths), min(unmatched_paths))


def _parse_label(line: str, class_count: int, has_keypoints: bool) -> tuple[float, ...]:
    """Accept a box, a box with a confidence or track number, a box with keypoints, or a polygon."""
    class_index, *coordinates = map(float, line.split())
    if not (class_index.is_integer() and 0 <= class_index < class_count):
        raise ValueError(f"the class must be an integer from 0 to {class_count - 1}")
    if has_keypoints or len(coordinates) == 5:
        coordinates = coordinates[:4]
    if len(coordinates) < 4 or len(coordinates) % 2:
        raise ValueError("expected 'class x_center y_center width height' or 'class x1 y1 x2 y2 x3 y3 ...'")
    if not all(_MIN_COORDINATE <= value <= _MAX_COORDINATE for value in coordinates):
        raise ValueError("coordinates must be fractions of the image size, from 0 to 1")
    if len(coordinates) > 4:
        return class_index, *compute_polygon_bounds(coordinates)
    x, y, width, height = coordinates
    if min(width, height) < 0:
        raise ValueError("width and height must not be negative")
    return class_index, x - width / 2, y - height / 2, x + width / 2, y + height / 2


def read_label_file(label_path: Path, class_count: int, has_keypoints: bool = False) -> Boxes:
    rows = []
    for line_number, line in enumerate(read_text(label_path, _MAX_LABEL_BYTES).splitlines(), start=1):
        if content := line.partition("#")[0].strip():
            try:
                rows.append(_parse_label(content, class_count, has_keypoints))
            except ValueError as error:
                raise InvalidInputError(f"{label_path}: line {line_number} = {line[:80]!r}: {error}") from error
    return build_boxes(rows)


def read_yolo(path: Path, split: str | None) -> LabelledImages:
    """Read `split`, by default the first of val, test and train that `path` declares.

    An image without a label file shows no object.
    """
    try:
        # BaseLoader builds only strings, lists and mappings, so that a class named "no" or "1" stays text.
        document = yaml.load(read_text(path, _MAX_YAML_BYTES), yaml.BaseLoader)
    except (yaml.YAMLError, RecursionError) as error:
        raise InvalidInputError(f"{path}: {error}") from error
    if not isinstance(document, dict):
        raise InvalidInputError(f"{path}: expected a mapping with the keys names, train and val")
    table = {_normalize_key(key): value for key, value in document.items() if value not in ("", "null", "~", [])}
    class_names = _parse_class_names(path, table)
    split_names = [_normalize_key(split)] if split else _DEFAULT_SPLITS
    key = next((name for name in split_names if name in table), None)
    if key is None:
        raise InvalidInputError(f"{path}: missing key {' or '.join(split_names)}")

    if not isinstance(root := table.get("path", "."), str):
        raise InvalidInputError(f"{path}: path = {_formatter.repr(root)}: expected a directory")
    # `path` often names a directory of the machine that exported the data set.
    roots, finder = [path.parent / root, path.parent], FileFinder()
    entries = table[key] if isinstance(table[key], list) else [table[key]]
    image_paths = dict.fromkeys(image for entry in entries for image in _find_images(finder, path, key, entry, roots))
    label_paths = [
        finder.find_path(_list_label_directories(image.parent), [f"{image.stem}.txt"]) for image in image_paths
    ]
    if not any(label_paths):
        raise InvalidInputError(
            f"{path}: {key} = {table[key]!r}: found {len(image_paths)} images and no label file; "
            f"the labels of images/NAME.jpg belong in labels/NAME.txt"
        )
    _warn_of_unmatched_labels(finder, {image_path.parent for image_path in image_paths})
    images = []
    for image_path, label_path in zip(image_paths, label_paths, strict=True):
        labels = read_label_file(label_path, len(class_names), "kpt_shape" in table) if label_path else build_boxes([])
        images.append(LabelledImage(image_path, labels, build_boxes([])))
    return LabelledImages(class_names, images, key)
