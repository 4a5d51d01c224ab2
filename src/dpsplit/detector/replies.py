"""The edge's reply: one byte with the activity in view, then one record per tracked box.

Every byte string is a valid reply. Absent trailing bytes are zeros, so the reply for an empty street has no bytes.
A record of score zero is no box: its other seven bytes are the high bits of the following records' track identifiers,
little-endian. A reply derives from releases alone.
"""

import math
import struct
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
    fields = np.frombuffer(_pad_records(reply), RECORD_DTYPE)["fields"]
    track_ids = np.array(list_track_ids(reply), np.int64)
    return Reply(decode_fields(fields[fields[:, 0] > 0]), track_ids, get_activity(reply))


def list_track_ids(reply: bytes) -> list[int]:
    """Return `decode_reply(reply).track_ids`, without decoding the boxes."""
    id_prefix = 0
    track_ids = []
    for (word,) in struct.iter_unpack("<Q", _pad_records(reply)):
        if word & 255:
            track_ids.append((id_prefix * TRACK_ID_MODULUS + (word >> 48)) % 2**63)
        else:
            id_prefix = word >> 8
    return track_ids


def _pad_records(reply: bytes) -> bytes:
    content = reply[1:MAX_REPLY_SIZE_BYTES]
    return content + bytes(-len(content) % RECORD_SIZE_BYTES)


def decode_fields(codes: NDArray[np.uint8]) -> Boxes:
    fields = codes * FIELD_STEPS
    centers, half_sizes = fields[:, 2:4], np.exp(fields[:, 4:]) / 2
    return np.concatenate([centers - half_sizes, centers + half_sizes, fields[:, :2]], 1, dtype=np.float32)


def get_activity(reply: bytes) -> float:
    """Return `decode_reply(reply).activity`, without decoding the boxes."""
    return reply[0] / 255 if len(reply) else 0.0
