"""Reads photographs. Unlabelled ones get the teacher's labels, and masks from SAM 2.1 tiny (Apache 2.0)."""

import functools
import importlib
from pathlib import Path
from typing import Any

import numpy as np
import torch
import torch.nn.functional as F
from PIL import Image

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.parallel import ProgressCallback, map_in_processes
from dpsplit.detector.datasets.labelled_images import LabelledImage, list_images, read_image
from dpsplit.detector.frames import Boxes, Pixels
from dpsplit.tools.pretraining import teacher
from dpsplit.tools.pretraining.collages import Photograph

SEGMENTER_NAME = "facebook/sam2.1-hiera-tiny"
_SEGMENTER_SIZE = 512  # half the size that the model was trained at, which is 5 times as fast
_MAX_SIDE_PIXELS = 640
_TEACHER_PIXEL_COUNT = 800 * 600


def read_photograph(entry: LabelledImage) -> Photograph:
    """Return the image at a limited size, without instances."""
    image = read_image(entry.path)
    image.thumbnail((_MAX_SIDE_PIXELS, _MAX_SIDE_PIXELS), Image.Resampling.LANCZOS)
    scales, instances = np.array([1, *image.size * 2], np.float32), np.zeros(image.size[::-1], np.uint8)
    return Photograph(np.asarray(image), entry.labels * scales, entry.ignore_regions * scales, instances)


def label_photographs(directory: Path, on_progress: ProgressCallback) -> list[Photograph]:
    """Label every image below `directory`, at about one a second on each core. Each then takes 1.2 MB of memory."""
    if not (paths := sorted(list_images(directory))):
        raise InvalidInputError(f"{directory}: expected a directory with image files")
    teacher.load_teacher()
    _load_segmenter()
    return list(map_in_processes(_label_photograph, paths, on_progress))


def _label_photograph(path: Path) -> Photograph:
    detections = teacher.detect_objects(read_image(path), pixel_count=_TEACHER_PIXEL_COUNT)
    entry = LabelledImage(path, *teacher.split_detections(detections))
    photograph = read_photograph(entry)
    return photograph._replace(instances=_segment_objects(Image.fromarray(photograph.pixels), entry.labels))


@functools.cache
def _load_segmenter() -> Any:
    """Download the model (160 MB) unless it is cached. Call this before forking workers, which then share it."""
    transformers: Any = importlib.import_module("transformers")
    try:
        configuration = transformers.Sam2Config.from_pretrained(SEGMENTER_NAME)
        configuration.prompt_encoder_config.image_size = _SEGMENTER_SIZE
        configuration.vision_config.backbone_feature_sizes = [[_SEGMENTER_SIZE // stride] * 2 for stride in (4, 8, 16)]
        model = transformers.Sam2Model.from_pretrained(SEGMENTER_NAME, config=configuration)
    except OSError as error:
        raise DpsplitError(f"cannot download the segmenter {SEGMENTER_NAME}: {error}") from error
    return model.eval().requires_grad_(False)


@torch.inference_mode()
def _segment_objects(image: Image.Image, labels: Boxes) -> Pixels:
    """Return for each pixel 1 + the index of its label, or 0. The boxes are in fractions of the image's size."""
    instances = np.zeros((image.height, image.width), np.uint8)
    if not len(labels):
        return instances
    inputs = teacher.normalize_image(image.resize((_SEGMENTER_SIZE, _SEGMENTER_SIZE), Image.Resampling.BICUBIC))
    with torch.autocast("cpu", torch.bfloat16, enabled=teacher.get_fast_dtype() == torch.bfloat16):
        boxes = torch.tensor(labels[None, :, 1:] * _SEGMENTER_SIZE)
        logits = _load_segmenter()(inputs, input_boxes=boxes, multimask_output=False).pred_masks[0].float()
    masks = (F.interpolate(logits, instances.shape, mode="bilinear")[:, 0] > 0).numpy()
    for index in np.argsort(-masks.sum((1, 2))):  # A small object is usually in front of a large one.
        instances[masks[index]] = index + 1
    return instances
