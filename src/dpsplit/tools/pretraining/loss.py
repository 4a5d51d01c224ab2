"""The detection loss, and the penalty on outputs that depend on a face or a plate."""

import torch
import torch.nn.functional as F
from torch import Tensor

from dpsplit.detector import geometry
from dpsplit.detector.geometry import BOX_VALUE_COUNT
from dpsplit.detector.targets import IGNORED

# A purely focal loss pulls clear objects and clutter towards a score of 0.5, where the emission is most sensitive.
_MIN_FOCAL_WEIGHT = 0.3
# The edge forms no track from scores below about 0.4, and it discards false boxes that do not persist.
_POSITIVE_WEIGHT = 1.3
_SENSITIVE_SCORES = (0.2, 0.7)  # the emission's ramp, with a margin
_STRIDES = torch.tensor(geometry.STRIDES[:, 0])


def _decode_boxes(predictions: Tensor) -> tuple[Tensor, Tensor, Tensor]:
    """Return the shifts, the log sizes, and the sizes without a gradient. Each is (frames, 2, positions)."""
    log_sizes = geometry.LOG_SIZE_GAIN * predictions[:, 2:BOX_VALUE_COUNT] + (geometry.BASE_SIZE * _STRIDES).log()
    sizes = log_sizes.detach().clamp(0, 6).exp()
    return predictions[:, :2] * (geometry.BASE_SHIFT * _STRIDES + geometry.RELATIVE_SHIFT * sizes), log_sizes, sizes


def compute_detection_losses(predictions: Tensor, targets: Tensor, negative_weights: Tensor | float = 1) -> Tensor:
    """Return the loss of each frame of `predictions` (frames, 4 + classes, positions).

    It is a quality focal loss whose target score rises steeply around an IoU of 0.5, plus an L1 loss relative to the
    box size. `negative_weights` scales each class's loss at the positions whose label is not that class.
    """
    target_sizes, classes, logits = targets[:, 2:4], targets[:, 4:], predictions[:, BOX_VALUE_COUNT:]
    shifts, log_sizes, sizes = _decode_boxes(predictions)
    center_errors = (shifts - targets[:, :2]).abs()
    box_errors = 1.5 * center_errors / (target_sizes + 2) + 0.75 * (log_sizes - target_sizes.log()).abs()

    overlaps = ((sizes + target_sizes) / 2 - center_errors.detach()).minimum(sizes.minimum(target_sizes)).clamp(min=0)
    intersections, areas, target_areas = (size[:, :1] * size[:, 1:] for size in (overlaps, sizes, target_sizes))
    qualities = (2 * (intersections / (areas + target_areas - intersections)) - 0.35).clamp(0.1, 1.0)
    is_positive = (classes == torch.arange(logits.shape[1])[:, None]).float()
    scores = qualities * is_positive
    weights = ((logits.sigmoid() - scores).square() + _MIN_FOCAL_WEIGHT) * (classes != IGNORED)
    weights = weights * (is_positive + (1 - is_positive) * negative_weights)
    score_losses = (_POSITIVE_WEIGHT * scores * F.softplus(-logits) + (1 - scores) * F.softplus(logits)) * weights
    return score_losses.sum((1, 2)) + (box_errors * (classes >= 0)).sum((1, 2))


def compute_distillation_losses(predictions: Tensor, teacher_predictions: Tensor) -> Tensor:
    """Return for each frame the divergence from the teacher's scores, plus the error of the boxes that it scores."""
    logits = predictions[:, BOX_VALUE_COUNT:]
    teacher_logits = teacher_predictions[:, BOX_VALUE_COUNT:]
    scores = teacher_logits.sigmoid()
    divergences = F.softplus(logits) - F.softplus(teacher_logits) - scores * (logits - teacher_logits)
    shifts, log_sizes, _ = _decode_boxes(predictions)
    teacher_shifts, teacher_log_sizes, sizes = _decode_boxes(teacher_predictions)
    box_errors = 1.5 * (shifts - teacher_shifts).abs() / (sizes + 2) + 0.75 * (log_sizes - teacher_log_sizes).abs()
    box_weights = (2 * scores.amax(1, keepdim=True) - 0.1).clamp(0, 1)
    return divergences.sum((1, 2)) + (box_errors * box_weights).sum((1, 2))


def compute_identity_losses(predictions: Tensor, other_predictions: Tensor) -> Tensor:
    """Return for each pair of frames how far its candidates differ: boxes relative to their size, and scores."""
    (shifts, log_sizes, sizes), (other_shifts, other_log_sizes, _) = map(
        _decode_boxes, (predictions, other_predictions)
    )
    scores, other_scores = (values[:, BOX_VALUE_COUNT:].sigmoid() for values in (predictions, other_predictions))
    differences = torch.cat([(shifts - other_shifts) / sizes, 0.8 * (log_sizes - other_log_sizes)], 1)
    box_distances = (differences.square().sum(1) + 1e-6).sqrt()
    weights = scores.maximum(other_scores).amax(1).detach().square()
    ramp_differences = scores.clamp(*_SENSITIVE_SCORES) - other_scores.clamp(*_SENSITIVE_SCORES)
    score_distances = 0.3 * (scores - other_scores).abs() + 2 * ramp_differences.abs()
    return (4 * box_distances * weights).sum(1) + score_distances.sum((1, 2))
