"""Operations on detections, which are rows of (x0, y0, x1, y1, score, class index)."""

import operator

import numpy as np

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, Boxes
from dpsplit.detector.overlap import compute_iou
from dpsplit.detector.replies import TRACK_ID_MODULUS, decode_reply

MIN_SCORE = 0.03
MAX_OVERLAP = 0.45
NO_TRACK = -1
_MIN_TRACK_OVERLAP = 0.15  # a reply's box is coarse: it has passed through the jitter and the grid
_MAX_CORNERS = (FRAME_WIDTH, FRAME_HEIGHT) * 2  # the upper limits of (x0, y0, x1, y1)
# The IoU exceeds MAX_OVERLAP if the intersection exceeds this fraction of the sum of both areas.
_AREA_FACTOR = MAX_OVERLAP / (1 + MAX_OVERLAP)


def merge_candidates(candidates: Boxes) -> Boxes:
    """Apply greedy non-maximum suppression within each class, and return the clipped boxes by descending score.

    A box is the mean of the candidates that it suppresses, weighted by their squared scores, which must be positive.
    Plain Python takes half the time of NumPy's many calls on cold caches.
    """
    clusters: list[tuple[float, float, float, float, float, float, float, list[float]]] = []
    for x0, y0, x1, y1, score, class_index in sorted(candidates.tolist(), key=operator.itemgetter(4), reverse=True):
        area, weight = (x1 - x0) * (y1 - y0) * _AREA_FACTOR, score * score
        for left, top, right, bottom, _, leader_class, leader_area, sums in clusters:  # noqa: B007
            if x0 < right and left < x1 and y0 < bottom and top < y1 and class_index == leader_class:
                width = (x1 if x1 < right else right) - (x0 if x0 > left else left)
                if width * ((y1 if y1 < bottom else bottom) - (y0 if y0 > top else top)) > area + leader_area:
                    break
        else:
            clusters.append((x0, y0, x1, y1, score, class_index, area, sums := [0.0] * 5))
        sums[0] += weight * x0
        sums[1] += weight * y0
        sums[2] += weight * x1
        sums[3] += weight * y1
        sums[4] += weight
    rows = [
        [*(min(max(total / sums[4], 0), limit) for total, limit in zip(sums, _MAX_CORNERS, strict=False)), *labels]
        for _, _, _, _, *labels, _, sums in clusters
    ]
    return np.array(rows, np.float32).reshape(-1, 6)


def compute_local_boxes(candidates: Boxes) -> Boxes:
    """Return rows of (x0, y0, x1, y1, score, class index) by descending score. `candidates` may hold any values."""
    return merge_candidates(candidates[(candidates[:, 4] >= MIN_SCORE) & np.isfinite(candidates).all(1)])


def fuse_reply(local_boxes: Boxes, reply: bytes | None) -> Boxes:
    """Append a column of track identifiers to `local_boxes`. Each track names the one box that fits it best.

    The local boxes come from the clean frame, so no reply changes one. Raising the scores of tracked boxes lowered the
    accuracy on real cameras (journal/fusion.md).
    """
    boxes = np.full((len(local_boxes), 7), NO_TRACK, np.float32)
    boxes[:, :6] = local_boxes
    if not (reply and len(boxes)):
        return boxes
    tracks, track_ids, _ = decode_reply(reply)
    overlaps = compute_iou(boxes[:, None], tracks) * (boxes[:, 5:6] == tracks[:, 5])
    affinities = overlaps * (overlaps >= _MIN_TRACK_OVERLAP) * tracks[:, 4] * boxes[:, 4:5]
    for _ in range(min(affinities.shape)):
        box_index, track_index = divmod(int(affinities.argmax()), len(tracks))
        if affinities[box_index, track_index] <= 0:
            break
        affinities[box_index] = affinities[:, track_index] = 0
        boxes[box_index, 6] = track_ids[track_index] % TRACK_ID_MODULUS  # float32 cannot hold a whole one
    return boxes
