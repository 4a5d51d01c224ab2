"""The detection loss."""

import torch
import torch.nn.functional as F
from torch import Tensor

from dpsplit.detector.geometry import BASE_SHIFT, BASE_SIZE, CLASS_COUNT, GRID, LOG_SIZE_GAIN, RELATIVE_SHIFT
from dpsplit.detector.overlap import compute_iou_from_sizes
from dpsplit.detector.targets import IGNORED


def mirror_targets(targets: Tensor) -> Tensor:
    """Return `targets` (..., 5, positions) of the horizontally flipped frames."""
    mirrored = targets.unflatten(-1, GRID).flip(-1).flatten(-2)
    mirrored[..., 0, :] *= -1
    return mirrored


def compute_detection_losses(predictions: Tensor, targets: Tensor, negative_weights: Tensor | float = 1) -> Tensor:
    """Return the loss of each frame of `predictions` (frames, 8, positions).

    It is a quality focal loss whose target score rises steeply around an IoU of 0.5, plus an L1 loss relative to the
    box size. `negative_weights` scales each class's loss at the positions whose label is not that class.
    """
    target_sizes, classes = targets[:, 2:4], targets[:, 4:]
    log_sizes = LOG_SIZE_GAIN * predictions[:, 2:4]
    base_sizes = torch.cat([torch.full_like(classes[:1, :, :1], size) for size in BASE_SIZE], 1)
    sizes = base_sizes * log_sizes.detach().clamp(-3, 3).exp()
    center_errors = (predictions[:, :2] * (BASE_SHIFT + RELATIVE_SHIFT * sizes) - targets[:, :2]).abs()
    box_errors = center_errors / (target_sizes + 2) + 0.5 * (log_sizes - (target_sizes / base_sizes).log()).abs()

    overlaps = ((sizes + target_sizes) / 2 - center_errors.detach()).minimum(sizes.minimum(target_sizes)).clamp(min=0)
    overlap_ratios = compute_iou_from_sizes(overlaps, sizes, target_sizes, axis=-2)
    qualities = (1.8 * overlap_ratios - 0.35).clamp(0.05, 1.0)
    is_positive = (classes == torch.arange(CLASS_COUNT)[:, None]).float()
    scores = qualities * is_positive
    logits = predictions[:, 4 : 4 + CLASS_COUNT]
    weights = ((logits.sigmoid() - scores).square() + 0.05) * (classes != IGNORED)
    weights = weights * (is_positive + (1 - is_positive) * negative_weights)
    score_losses = (F.softplus(logits) - logits * scores) * weights
    return 2 * score_losses.sum((1, 2)) + (box_errors * (classes >= 0)).sum((1, 2))
