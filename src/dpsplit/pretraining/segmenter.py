"""Finds the pixels of boxed objects with a pretrained model: SAM 2.1 tiny (Apache 2.0), from the Hugging Face Hub."""

import functools
import importlib
from typing import Any

import numpy as np
import torch
import torch.nn.functional as F
from PIL import Image

from dpsplit.common.errors import DpsplitError
from dpsplit.detector.frames import Boxes, Pixels
from dpsplit.pretraining.teacher import get_fast_dtype, normalize_image

SEGMENTER_NAME = "facebook/sam2.1-hiera-tiny"
_INPUT_SIZE = 512  # half the size that the model was trained at, which is 5 times as fast


@functools.cache
def load_segmenter() -> Any:
    """Download the model (160 MB) unless it is cached. Call this before forking workers, which then share it."""
    transformers: Any = importlib.import_module("transformers")
    try:
        configuration = transformers.Sam2Config.from_pretrained(SEGMENTER_NAME)
        configuration.prompt_encoder_config.image_size = _INPUT_SIZE
        configuration.vision_config.backbone_feature_sizes = [[_INPUT_SIZE // stride] * 2 for stride in (4, 8, 16)]
        model = transformers.Sam2Model.from_pretrained(SEGMENTER_NAME, config=configuration)
    except OSError as error:
        raise DpsplitError(f"cannot download the segmenter {SEGMENTER_NAME}: {error}") from error
    return model.eval().requires_grad_(False)


@torch.inference_mode()
def segment_objects(image: Image.Image, labels: Boxes) -> Pixels:
    """Return for each pixel 1 + the index of its label, or 0. The boxes are in fractions of the image's size."""
    instances = np.zeros((image.height, image.width), np.uint8)
    if not len(labels):
        return instances
    inputs = normalize_image(image.resize((_INPUT_SIZE, _INPUT_SIZE), Image.Resampling.BICUBIC))
    with torch.autocast("cpu", torch.bfloat16, enabled=get_fast_dtype() == torch.bfloat16):
        boxes = torch.tensor(labels[None, :, 1:] * _INPUT_SIZE)
        logits = load_segmenter()(inputs, input_boxes=boxes, multimask_output=False).pred_masks[0].float()
    masks = (F.interpolate(logits, instances.shape, mode="bilinear")[:, 0] > 0).numpy()
    for index in np.argsort(-masks.sum((1, 2))):  # A small object is usually in front of a large one.
        instances[masks[index]] = index + 1
    return instances
