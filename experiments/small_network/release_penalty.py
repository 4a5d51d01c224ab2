"""A penalty on how far another head moves the release, with a differentiable copy of `detector.emission`.

The product's penalty compares the outputs at every position. But the emission reads only the best score of an object's
candidates, and their mean box, so most of those differences leak nothing. The rule for body parts is omitted.

It is rejected: see journal/pasted-heads.md. To try it, call `compute_release_distances` in
`distillation.score_predictions`, with loss weights of about 25.
"""

import math

import torch
import torch.nn.functional as F

from dpsplit.detector import emission, geometry
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH
from dpsplit.privacy.emission import JITTER_DEVIATIONS
from dpsplit.tools.pretraining.loss import _decode_boxes

CANDIDATE_COUNT = 96  # of a pair
TYPICAL_INFORMATION = 0.35  # of one cell about an offset, as in `audit.evidence`
DROPOUT_PROBABILITY = 0.03  # of a release at the default cap
MIN_DISTANCE = 0.01  # in deviations of a release's noise; the rounding of the activations gives about this
# A distant head leaks little, but is much of what shows its object. The penalty rises over these heights of a box.
NEAR_HEIGHTS = (20, 45)
CENTERS = torch.tensor(geometry.CENTERS.T)
MAX_CORNERS = torch.tensor([FRAME_WIDTH, FRAME_HEIGHT] * 2, dtype=torch.float32)
JITTER = torch.tensor(JITTER_DEVIATIONS, dtype=torch.float32)


def ramp_values(values, limits):
    return ((values - limits[0]) / (limits[1] - limits[0])).clamp(0, 1)


def decode_candidates(predictions):
    """Return the corners (frames, positions, 4) and the scores (frames, classes, positions)."""
    shifts, log_sizes, _ = _decode_boxes(predictions)
    centers, half_sizes = CENTERS.to(predictions.device) + shifts, log_sizes.clamp(0, 6).exp() / 2
    corners = torch.cat([centers - half_sizes, centers + half_sizes], 1).mT
    return corners, predictions[:, geometry.BOX_VALUE_COUNT :].sigmoid()


def compute_objects(corners, scores, classes):
    """Return for each candidate its chance to survive, its object's box, and that object's probability by class."""
    corners = corners.clamp(min=0).minimum(MAX_CORNERS.to(corners.device))
    extents = (corners[..., 2:] - corners[..., :2]).clamp(min=1).prod(2).sqrt()
    x0, y0, x1, y1 = corners.unbind(2)
    widths = (x1[:, None].minimum(x1[..., None]) - x0[:, None].maximum(x0[..., None])).clamp(min=0)
    heights = (y1[:, None].minimum(y1[..., None]) - y0[:, None].maximum(y0[..., None])).clamp(min=0)
    rivalries = ramp_values(widths * heights / (extents[:, None] * extents[..., None]), emission.OVERLAP_RANGE)
    rivalries = rivalries.maximum(torch.eye(CANDIDATE_COUNT, device=corners.device))
    weights = (scores - emission.MIN_CANDIDATE_SCORE).clamp(min=0)[..., None] ** 4 + 1e-7
    class_totals = rivalries @ (weights * classes)
    class_shares = (class_totals * classes).sum(2, keepdim=True) / class_totals.sum(2, keepdim=True)
    nearness = ramp_values(extents, emission.NEAR_EXTENT_RANGE).detach()
    weights = weights * class_shares.clamp(min=1e-3) ** (emission._NEAR_CLASS_EXPONENT * nearness[..., None]) + 1e-8
    totals = rivalries @ weights
    full_scores = emission.SCORE_RANGE[1] + nearness * (emission._NEAR_FULL_SCORE - emission.SCORE_RANGE[1])
    ramps = ramp_values((rivalries * scores[:, None]).amax(2), (emission.SCORE_RANGE[0], full_scores))
    probabilities = (ramps[..., None] * (math.pi / 2)).sin().square() * (rivalries @ (weights * classes)) / totals
    return (weights / totals)[..., 0], rivalries @ (weights * corners) / totals, probabilities


def compute_release_distances(predictions):
    """Take the first frames of the pairs and then the second ones. Return each pair's sum over its objects.

    An object's distance is that of `audit.evidence.compute_separation` for one frame.
    """
    corners, scores = decode_candidates(predictions)
    is_near = (corners[..., 3] - corners[..., 1] > 0.7 * NEAR_HEIGHTS[0])[:, None]
    indexes = torch.maximum(*(scores * is_near).chunk(2)).flatten(1).topk(CANDIDATE_COUNT).indices.repeat(2, 1)
    corners = corners.gather(1, (indexes % scores.shape[2])[..., None].expand(-1, -1, 4))
    classes = F.one_hot(indexes // scores.shape[2], scores.shape[1]).float()
    shares, boxes, probabilities = compute_objects(corners, scores.flatten(1).gather(1, indexes), classes)

    sizes = (boxes[..., 2:] - boxes[..., :2]).clamp(min=1)
    log_widths, log_heights = sizes.log().chunk(2, 2)
    mean_sizes, mean_shares, means = (sum(each.detach().chunk(2)) / 2 for each in (sizes, shares, probabilities))
    centers = (boxes[..., :2] + boxes[..., 2:]) / 2 / mean_sizes.repeat(2, 1, 1)
    states = torch.cat([centers, (log_widths + log_heights) / 2, log_widths - log_heights], 2)
    state_squares = (torch.sub(*states.chunk(2)) / JITTER.to(states.device)).square().sum(2)
    class_squares = torch.sub(*probabilities.chunk(2)).square() / (means * (1 - means) + DROPOUT_PROBABILITY)
    squares = (TYPICAL_INFORMATION * means.sum(2) * state_squares + class_squares.sum(2)) / 4
    distances = (squares + MIN_DISTANCE**2).sqrt() - MIN_DISTANCE
    return (mean_shares * ramp_values(mean_sizes[..., 1], NEAR_HEIGHTS) * distances).sum(1)
