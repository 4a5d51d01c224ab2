"""Labels images with a pretrained detector: DETR ResNet-50 (Apache 2.0), from the Hugging Face Hub."""

import functools
import importlib
from typing import Any

import numpy as np
import torch
from PIL import Image
from torch import Tensor, nn

from dpsplit.common.errors import DpsplitError
from dpsplit.detector.frames import Boxes
from dpsplit.detector.overlap import compute_iou
from dpsplit.scenes.sprites import CYCLIST, PEDESTRIAN, VEHICLE

TEACHER_NAME = "facebook/detr-resnet-50"
# A detection between these two scores becomes an ignore region.
MIN_DETECTION_SCORE, MIN_LABEL_SCORE = 0.5, 0.85
IMAGENET_MEAN, IMAGENET_DEVIATION = (123.7, 116.3, 103.5), (58.4, 57.1, 57.4)

_COCO_CLASS_COUNT = 91
# COCO's indexes of person; of bicycle and motorcycle; of car, bus and truck.
_COCO_GROUPS = ([1], [2, 4], [3, 6, 8])
_DEFAULT_PIXEL_COUNT = 512 * 384
_BACKBONE_STRIDE = 32
_MIN_RIDER_OVERLAP, _MAX_DUPLICATE_OVERLAP = 0.15, 0.55
# The checkpoint names its backbone as timm does. Transformers' own ResNet needs neither timm nor torchvision.
_STAGE_PREFIX = "backbone.model.encoder.stages"
_BACKBONE_NAMES = {
    r"backbone\.conv_encoder\.model\.conv1": "backbone.model.embedder.embedder.convolution",
    r"backbone\.conv_encoder\.model\.bn1": "backbone.model.embedder.embedder.normalization",
} | {
    rf"backbone\.conv_encoder\.model\.layer{stage + 1}\.(\d+)\.{source}": rf"{_STAGE_PREFIX}.{stage}.layers.\1.{target}"
    for stage in range(4)
    for source, target in (
        (r"downsample\.0", "shortcut.convolution"),
        (r"downsample\.1", "shortcut.normalization"),
        *((f"conv{index + 1}", f"layer.{index}.convolution") for index in range(3)),
        *((f"bn{index + 1}", f"layer.{index}.normalization") for index in range(3)),
    )
}


def get_fast_dtype() -> torch.dtype:
    """Return bfloat16 on a CPU that has instructions for it, and otherwise float32."""
    return torch.bfloat16 if torch.cpu.get_capabilities().get("avx512_bf16", False) else torch.float32


@functools.cache
def load_teacher() -> Any:
    """Download the teacher (160 MB) unless it is cached. Call this before forking workers, which then share it."""
    transformers: Any = importlib.import_module("transformers")  # slow to import, and incompletely annotated
    torch.set_num_threads(1)  # OpenMP's threads do not survive a fork
    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    backbone = transformers.ResNetConfig(out_features=["stage4"])
    configuration = transformers.DetrConfig(backbone_config=backbone, num_labels=_COCO_CLASS_COUNT)
    try:
        model, report = transformers.DetrForObjectDetection.from_pretrained(
            TEACHER_NAME, config=configuration, key_mapping=_BACKBONE_NAMES, output_loading_info=True
        )
    except OSError as error:
        raise DpsplitError(f"cannot download the teacher {TEACHER_NAME}: {error}") from error
    if report["missing_keys"]:
        raise DpsplitError(f"the checkpoint of {TEACHER_NAME} lacks the weight {min(report['missing_keys'])}")
    model.eval().requires_grad_(False)
    for layer in model.modules():
        if hasattr(layer, "normalization"):
            _fold_normalization(layer)
    model.model.to(get_fast_dtype(), memory_format=torch.channels_last)
    return model


def _fold_normalization(layer: Any) -> None:
    norm, convolution = layer.normalization, layer.convolution
    convolution.weight, convolution.bias = nn.utils.fuse_conv_bn_weights(
        convolution.weight, None, norm.running_mean, norm.running_var, 1e-5, norm.weight, norm.bias
    )
    layer.normalization = nn.Identity()


def normalize_image(image: Image.Image) -> Tensor:
    """Return (1, 3, rows, columns) with the statistics that pretrained models expect."""
    pixels = torch.tensor(np.asarray(image))
    return ((pixels - torch.tensor(IMAGENET_MEAN)) / torch.tensor(IMAGENET_DEVIATION))[None].permute(0, 3, 1, 2)


@torch.inference_mode()
def detect_objects(image: Image.Image, *, pixel_count: int = _DEFAULT_PIXEL_COUNT) -> Boxes:
    """Return rows of (x0, y0, x1, y1, score, class index), in fractions of the RGB `image`'s size.

    The teacher reads the image scaled to about `pixel_count` pixels; its cost is proportional to that.
    """
    model, scale = load_teacher(), (pixel_count / (image.width * image.height)) ** 0.5 / _BACKBONE_STRIDE
    width, height = (max(1, round(side * scale)) * _BACKBONE_STRIDE for side in image.size)
    inputs = normalize_image(image.resize((width, height), Image.Resampling.BICUBIC))
    hidden = model.model(inputs.to(get_fast_dtype())).last_hidden_state[0].float()
    probabilities = model.class_labels_classifier(hidden).softmax(1)
    centers, sizes = model.bbox_predictor(hidden).sigmoid().chunk(2, 1)
    corners = torch.cat([centers - sizes / 2, centers + sizes / 2], 1).clamp(0, 1)
    return merge_detections(corners, *(probabilities[:, group].sum(1) for group in _COCO_GROUPS))


def merge_detections(corners: Tensor, person_scores: Tensor, bicycle_scores: Tensor, vehicle_scores: Tensor) -> Boxes:
    """Join each person who is centred above a bicycle with it as a cyclist, and drop duplicates."""
    bicycles, candidates = corners[bicycle_scores >= MIN_DETECTION_SCORE], []
    for index in (person_scores >= MIN_DETECTION_SCORE).nonzero()[:, 0]:
        box, class_index = corners[index], PEDESTRIAN
        center_x = (box[0] + box[2]) / 2
        is_below = (bicycles[:, 0] < center_x) & (center_x < bicycles[:, 2]) & (bicycles[:, 1] > box[1])
        overlaps = compute_iou(box.numpy(), bicycles.numpy()) * is_below.numpy()
        if (overlaps > _MIN_RIDER_OVERLAP).any():
            bicycle, class_index = bicycles[int(overlaps.argmax())], CYCLIST
            box = torch.cat([box[:2].minimum(bicycle[:2]), box[2:].maximum(bicycle[2:])])
        candidates.append([*box.tolist(), person_scores[index].item(), class_index])
    for index in (vehicle_scores >= MIN_DETECTION_SCORE).nonzero()[:, 0]:
        candidates.append([*corners[index].tolist(), vehicle_scores[index].item(), VEHICLE])
    kept = np.empty((0, 6), np.float32)
    for row in np.array(sorted(candidates, key=lambda candidate: -candidate[4]), np.float32):
        if not (compute_iou(row, kept[kept[:, 5] == row[5]]) > _MAX_DUPLICATE_OVERLAP).any():
            kept = np.vstack([kept, row])
    return kept


def split_detections(detections: Boxes) -> tuple[Boxes, Boxes]:
    """Return the labels and the ignore regions of `detect_objects`' result, as rows of (class, x0, y0, x1, y1)."""
    rows, is_label = detections[:, [5, 0, 1, 2, 3]], detections[:, 4] >= MIN_LABEL_SCORE
    return rows[is_label], rows[~is_label]
