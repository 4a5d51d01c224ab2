"""Reads photographs, and gives unlabelled ones the teacher's labels and the segmenter's masks."""

from pathlib import Path

import numpy as np
from PIL import Image

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.parallel import ProgressCallback, map_in_processes
from dpsplit.datasets.labelled_images import LabelledImage, list_images, read_image
from dpsplit.pretraining import segmenter, teacher
from dpsplit.pretraining.collages import Photograph

_MAX_SIDE_PIXELS = 640
_TEACHER_PIXEL_COUNT = 800 * 600


def read_photograph(entry: LabelledImage) -> Photograph:
    """Return the image at a limited size, without instances."""
    image = read_image(entry.path)
    image.thumbnail((_MAX_SIDE_PIXELS, _MAX_SIDE_PIXELS), Image.Resampling.LANCZOS)
    scales, instances = np.array([1, *image.size * 2], np.float32), np.zeros(image.size[::-1], np.uint8)
    return Photograph(np.asarray(image), entry.labels * scales, entry.ignore_regions * scales, instances)


def label_photographs(directory: Path, on_progress: ProgressCallback | None = None) -> list[Photograph]:
    """Label every image below `directory`, at about one a second on each core. Each then takes 1.2 MB of memory."""
    if not (paths := sorted(list_images(directory))):
        raise InvalidInputError(f"{directory}: expected a directory with image files")
    teacher.load_teacher()
    segmenter.load_segmenter()
    return list(map_in_processes(_label_photograph, paths, on_progress))


def _label_photograph(path: Path) -> Photograph:
    detections = teacher.detect_objects(read_image(path), pixel_count=_TEACHER_PIXEL_COUNT)
    entry = LabelledImage(path, *teacher.split_detections(detections))
    photograph = read_photograph(entry)
    return photograph._replace(instances=segmenter.segment_objects(Image.fromarray(photograph.pixels), entry.labels))
