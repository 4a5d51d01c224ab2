"""The edge's reply: its best candidates in descending order of score, and a context for the device's encoder.

Every byte string of `REPLY_SIZE` bytes is a valid reply, and all zeros mean no candidate and no context.
"""

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.geometry import MAX_OFFSET, MIN_SCORE, OUTPUT_SHAPE, POSITION_COUNT, select_boxes

CANDIDATE_COUNT = 56
CONTEXT_CHANNEL_COUNT = 8
CONTEXT_SIZE = CONTEXT_CHANNEL_COUNT * OUTPUT_SHAPE[0]
# One row of bytes each for the scores, classes, positions and four offsets; offsets and context are signed.
CANDIDATE_FIELD_COUNT = 7
CONTEXT_START = CANDIDATE_FIELD_COUNT * CANDIDATE_COUNT
REPLY_SIZE = CONTEXT_START + CONTEXT_SIZE
SCORE_STEPS = 255
SIGNED_STEPS = 127
_MIN_SCORE_CODE = round(MIN_SCORE * SCORE_STEPS)


def decode_reply(reply: bytes) -> NDArray[np.float32]:
    """Return the edge's boxes as rows of (x0, y0, x1, y1, score, class index). They derive from releases alone."""
    fields = np.frombuffer(reply, np.uint8, CONTEXT_START).reshape(CANDIDATE_FIELD_COUNT, -1)
    fields = fields[:, fields[0] >= _MIN_SCORE_CODE]
    offsets = fields[3:].view(np.int8).T * np.float32(MAX_OFFSET / SIGNED_STEPS)
    return select_boxes(fields[2] % POSITION_COUNT, offsets, fields[0] / np.float32(SCORE_STEPS), fields[1])


def get_class_scores(reply: bytes, class_count: int = 8) -> list[float]:
    """Return the highest score of each class."""
    indexes = (reply.find(class_index, CANDIDATE_COUNT, 2 * CANDIDATE_COUNT) for class_index in range(class_count))
    return [reply[index - CANDIDATE_COUNT] / SCORE_STEPS if index >= 0 else 0.0 for index in indexes]
