"""A reference encoder of the edge's replies."""

import numpy as np

from dpsplit.detector.replies import FIELD_STEPS, MAX_BOX_COUNT, RECORD_DTYPE, TRACK_ID_MODULUS, Reply


def encode_reply(reply: Reply) -> bytes:
    """Return the bytes of the first MAX_BOX_COUNT boxes. The edge's head writes the same layout in compiled code."""
    boxes = reply.boxes[:MAX_BOX_COUNT]
    log_sizes = np.log(np.maximum(boxes[:, 2:4] - boxes[:, :2], 1))
    fields = np.column_stack([boxes[:, 4:6], (boxes[:, :2] + boxes[:, 2:4]) / 2, log_sizes])
    records = np.empty(len(boxes), RECORD_DTYPE)
    records["fields"] = np.rint(fields / FIELD_STEPS).clip(0, 255)
    records["track_id"] = reply.track_ids[:MAX_BOX_COUNT] % TRACK_ID_MODULUS
    return (bytes([min(round(reply.activity * 255), 255)]) + records.tobytes()).rstrip(b"\0")
