"""The edge's reply: one byte with the activity in view, then one record per tracked box.

Every byte string is a valid reply. Absent trailing bytes are zeros, so the reply for an empty street has no bytes.
A record of score zero is no box: its other seven bytes are the high bits of the following records' track identifiers,
little-endian. A reply derives from releases alone.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, Boxes

MAX_BOX_COUNT = 32
TRACK_ID_MODULUS = 2**16
# One byte each: the score, the class index, the centre's x and y, and the logarithms of the width and the height.
FIELD_STEPS = np.array([1, 255, FRAME_WIDTH, FRAME_HEIGHT, math.log(FRAME_WIDTH), math.log(FRAME_HEIGHT)]) / 255
RECORD_DTYPE = np.dtype([("fields", "u1", len(FIELD_STEPS)), ("track_id", "<u2")])
RECORD_SIZE_BYTES = RECORD_DTYPE.itemsize
MAX_REPLY_SIZE_BYTES = 1 + MAX_BOX_COUNT * RECORD_SIZE_BYTES


class Reply(NamedTuple):
    """`boxes` are rows of (x0, y0, x1, y1, score, class index). A class index may exceed the model's."""

    boxes: Boxes
    track_ids: NDArray[np.int64]  # one per box
    activity: float  # the highest score of a track that does not stand still


def decode_reply(reply: bytes) -> Reply:
    content = reply[1:MAX_REPLY_SIZE_BYTES]
    records = np.frombuffer(content + bytes(-len(content) % RECORD_SIZE_BYTES), RECORD_DTYPE)
    id_prefix, track_ids = 0, []
    for word in records.view("<u8").tolist():
        if word & 255:
            track_ids.append((id_prefix * TRACK_ID_MODULUS + (word >> 48)) % 2**63)
        else:
            id_prefix = word >> 8
    fields = records["fields"]
    return Reply(decode_fields(fields[fields[:, 0] > 0]), np.array(track_ids, np.int64), get_activity(reply))


def decode_fields(codes: NDArray[np.uint8]) -> Boxes:
    fields = codes * FIELD_STEPS
    centers, half_sizes = fields[:, 2:4], np.exp(fields[:, 4:]) / 2
    return np.concatenate([centers - half_sizes, centers + half_sizes, fields[:, :2]], 1, dtype=np.float32)


def get_activity(reply: bytes) -> float:
    """Return `decode_reply(reply).activity`, without decoding the boxes."""
    return reply[0] / 255 if reply else 0.0
