"""A frame's result: the device's own boxes, with the identifiers of the edge's tracks."""

import numpy as np

from dpsplit.detector.boxes import MIN_SCORE, merge_candidates
from dpsplit.detector.frames import Boxes
from dpsplit.detector.overlap import compute_iou
from dpsplit.detector.replies import decode_reply

NO_TRACK = -1
_MIN_OVERLAP = 0.15  # a reply's box is coarse: it has passed through the jitter and the grid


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
    affinities = overlaps * (overlaps >= _MIN_OVERLAP) * tracks[:, 4] * boxes[:, 4:5]
    for _ in range(min(affinities.shape)):
        box_index, track_index = divmod(int(affinities.argmax()), len(tracks))
        if affinities[box_index, track_index] <= 0:
            break
        affinities[box_index] = affinities[:, track_index] = 0
        boxes[box_index, 6] = track_ids[track_index]
    return boxes
