"""Labelled data sets in the YOLO and COCO formats."""

import logging
import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import pydantic

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.names import normalize_name
from dpsplit.configuration.settings import Settings, load_settings
from dpsplit.detector.datasets.coco_format import read_coco
from dpsplit.detector.datasets.labelled_images import (
    LabelledImage,
    drop_empty_boxes,
    list_images,
    normalize_file_name,
    open_image,
)
from dpsplit.detector.datasets.yolo_format import read_label_file, read_yolo
from dpsplit.detector.frames import FRAME_RATE_HZ, Boxes, Letterbox
from dpsplit.detector.spec import list_duplicate_classes

SEQUENCES_FILE_NAME = "sequences.toml"

_logger = logging.getLogger(__name__)


class SequenceSettings(Settings):
    """`images` is a glob pattern for the end of an image's path, or of its directory's.

    A `reference` image implies `is_fixed`.
    """

    images: str = pydantic.Field(min_length=1)
    is_fixed: bool = False
    reference: Path | None = None
    frame_rate_hz: float = pydantic.Field(FRAME_RATE_HZ, gt=0)


class SequencesSettings(Settings):
    sequences: list[SequenceSettings]


def read_input_labels(label_path: Path, class_count: int, letterbox: Letterbox) -> Boxes:
    """Return the boxes of one YOLO label file, in input pixels."""
    return letterbox.map_labels_to_input(read_label_file(label_path, class_count))


def map_box_classes(boxes: Boxes, source_names: Sequence[str], target_names: Sequence[str]) -> Boxes:
    """Renumber labels by class name, in any letter case, and drop those of classes outside `target_names`."""
    indexes = {normalize_name(name).casefold(): index for index, name in enumerate(target_names)}
    source_indexes = [indexes.get(normalize_name(name).casefold(), -1) for name in source_names]
    mapped_boxes = boxes.copy()
    mapped_boxes[:, 0] = [source_indexes[int(index)] for index in boxes[:, 0]]
    return mapped_boxes[mapped_boxes[:, 0] >= 0]


@dataclass(frozen=True)
class ImageSequence:
    """Consecutive frames of one camera, or one still image."""

    images: list[LabelledImage]
    reference_path: Path | None = None
    frame_rate_hz: float = FRAME_RATE_HZ
    is_fixed: bool = False


@dataclass(frozen=True)
class Dataset:
    """`split` is the key of `data.yaml` that was read, and None for a COCO file."""

    path: Path
    split: str | None
    class_names: tuple[str, ...]
    sequences: list[ImageSequence]

    def map_classes(self, class_names: Sequence[str]) -> "Dataset":
        def map_image(image: LabelledImage) -> LabelledImage:
            labels, ignore_regions = (
                map_box_classes(boxes, self.class_names, class_names) for boxes in (image.labels, image.ignore_regions)
            )
            return LabelledImage(image.path, labels, ignore_regions)

        sequences = [replace(sequence, images=list(map(map_image, sequence.images))) for sequence in self.sequences]
        return replace(self, class_names=tuple(class_names), sequences=sequences)

    def count_labels(self) -> dict[str, int]:
        """Return the number of labels of each class that has any."""
        indexes = sorted(row[0] for sequence in self.sequences for image in sequence.images for row in image.labels)
        return dict(Counter(self.class_names[int(index)] for index in indexes))


def _compute_natural_key(image: LabelledImage) -> list[str | int]:
    """Order frame2 before frame10."""
    return [int(part) if index % 2 else part for index, part in enumerate(re.split(r"([0-9]+)", str(image.path)))]


def _match_pattern(path: Path, pattern: str, root: Path) -> bool:
    """A pattern for a directory matches the files below it, unless the directory is or contains `root`."""
    pattern = normalize_file_name(pattern)
    matches = (part for part in (path, *path.parents) if Path(normalize_file_name(str(part))).match(pattern))
    # Either path may be relative, or pass through a symbolic link.
    return any(not (root.is_relative_to(part) or root.resolve().is_relative_to(part.resolve())) for part in matches)


def _check_sizes(images: list[LabelledImage]) -> None:
    sizes = set()
    for entry in images:
        with open_image(entry.path) as image:  # This reads only the header, whereas a PNG's EXIF needs a decode.
            sizes.add(image.size)
        if len(sizes) > 1:
            raise InvalidInputError(f"{entry.path}: its size differs from that of {images[0].path}, in one sequence")


def _group_sequences(images: list[LabelledImage], settings_path: Path) -> list[ImageSequence]:
    declarations = load_settings(settings_path, SequencesSettings).sequences if settings_path.exists() else []
    root, sequences = settings_path.parent, []
    for index, declaration in enumerate(declarations):
        reference_path = settings_path.parent / declaration.reference if declaration.reference else None
        if reference_path and not reference_path.is_file():
            raise InvalidInputError(
                f"{settings_path}: sequences.{index}.reference = {str(declaration.reference)!r}: no such file"
            )
        members: list[LabelledImage] = []
        other_images: list[LabelledImage] = []
        for image in images:
            (members if _match_pattern(image.path, declaration.images, root) else other_images).append(image)
        images = other_images
        if members:
            members.sort(key=_compute_natural_key)
            _check_sizes(members)
            is_fixed = declaration.is_fixed or reference_path is not None
            sequences.append(ImageSequence(members, reference_path, declaration.frame_rate_hz, is_fixed))
        elif not any(_match_pattern(path, declaration.images, root) for path in list_images(root)):  # in any split
            _logger.warning("%s: sequences.%d.images = %r matches no image", settings_path, index, declaration.images)
    return sequences + [ImageSequence([image]) for image in images]


def load_dataset(path: Path, split: str | None = None) -> Dataset:
    """Read the labels of a YOLO `data.yaml` (or its directory) or a COCO `.json`, or raise InvalidInputError.

    `split` selects a key of `data.yaml`: by default the first of val, test and train. A COCO file is one split.
    Images are stills, unless a `sequences.toml` beside `path` declares them frames of a video.
    """
    if path.is_dir():
        path /= "data.yaml"
    if path.suffix.lower() not in (".json", ".yaml", ".yml"):
        raise InvalidInputError(f"{path}: expected a YOLO .yaml file or a COCO .json file")
    contents = read_coco(path) if path.suffix.lower() == ".json" else read_yolo(path, split)
    images = drop_empty_boxes(contents.images)
    if not any(len(image.labels) for image in images):
        raise InvalidInputError(f"{path}: none of its {len(contents.images)} images has a label")
    sequences = _group_sequences(images, path.with_name(SEQUENCES_FILE_NAME))
    dataset = Dataset(path, contents.split, tuple(map(normalize_name, contents.class_names)), sequences)
    if duplicate_names := list_duplicate_classes(dataset.class_names):
        _logger.warning("%s: classes with one name are merged: %s", path, ", ".join(duplicate_names))
        first_names: dict[str, str] = {}
        for name in dataset.class_names:
            first_names.setdefault(name.casefold(), name)
        return dataset.map_classes(list(first_names.values()))
    return dataset
